//! Reads: the overlays as of the read's start, over what the files hold.
//!
//! The files are stable under a read. The running checkpoint changes only blocks that the read
//! took from its overlay, and the next checkpoint waits for the read.

use std::ops::Range;

use bytes::{Buf, Bytes};
use mirrorvol_core::{
    block::{
        BLOCK_BYTES, BlockHasher, Blocks, CHECKSUM_BYTES, Checksum, Checksums, Extent, ZERO_BLOCK,
        iterate_blocks,
    },
    id::VolumeId,
    store::ReadResult,
};

use crate::{
    disk::{DiskError, FileId, Operation},
    format::stamp::locate_blocks,
    overlay::Overlay,
    replicas::ReplicaState,
};

/// The part of a read that one disk operation supplies. Indexes count the read's blocks from 0.
#[derive(Clone, Debug)]
pub enum ReadPart {
    Checksums(TableRun),
    /// The blocks that have a zero entry in the table, but not zeros in the image.
    NonZeroBlocks(TableRun),
    Data(Range<usize>),
    /// A search for data in `file`, from the volume's block `first_block` on.
    NextData {
        file: FileId,
        first_block: u64,
    },
}

/// Consecutive entries of a checksum table.
#[derive(Clone, Debug)]
pub struct TableRun {
    volume: VolumeId,
    first_block: u64,
    indexes: Range<usize>,
}

impl TableRun {
    /// Returns the operation that checks the zero entries against the image, if there are any.
    /// A zeroed sector of the table would otherwise pass for a hole in a resync or an export.
    fn plan_zero_check(self, entries: &Checksums) -> Option<(ReadPart, Operation)> {
        let file = FileId::Image(self.volume);
        let zero_blocks = (self.first_block..)
            .zip(entries.iter())
            .filter_map(|(block, entry)| (entry == Checksum::ZERO).then_some(block));
        let runs = Extent::merge_blocks(zero_blocks).into_iter();
        let ranges: Vec<_> = runs.map(|run| locate_blocks(file, run.to_range())).collect();
        (!ranges.is_empty()).then_some((
            ReadPart::NonZeroBlocks(self),
            Operation::FindNonZeroPages { file, ranges },
        ))
    }
}

/// Where each block's data comes from.
#[derive(Clone)]
enum BlockSource {
    Overlay(Bytes),
    /// `None` before the read completes, or if it failed.
    Image(Option<Bytes>),
}

/// The state of a read of blocks that a read of checksums does not need.
struct BlockRead {
    hasher: BlockHasher,
    blocks: Vec<u64>,
    sources: Vec<BlockSource>,
}

#[derive(Default)]
pub struct PendingRead {
    /// Little-endian entries, one for each block.
    checksums: Vec<u8>,
    /// Replace entries of `checksums`, in this order.
    overlay_checksums: Vec<(Range<usize>, Checksum)>,
    block_read: Option<BlockRead>,
    /// For a search, the first block that any source so far has not shown to be in a hole.
    next_data_block: Option<u64>,
    pending_count: usize,
}

impl PendingRead {
    /// Returns the read and its disk operations. With a `hasher` it reads and verifies data too.
    pub fn new(
        state: &ReplicaState,
        extents: &[Extent],
        hasher: Option<BlockHasher>,
    ) -> (Self, Vec<(ReadPart, Operation)>) {
        let block_count = extents.iter().map(|extent| extent.block_count as usize).sum();
        let has_files = state.stored.files.is_some();
        let source = if has_files { BlockSource::Image(None) } else { get_zero_source() };
        let mut read = Self {
            checksums: vec![0; block_count * CHECKSUM_BYTES],
            block_read: hasher.map(|hasher| BlockRead {
                hasher,
                blocks: iterate_blocks(extents).collect(),
                sources: vec![source; block_count],
            }),
            ..Self::default()
        };
        let (mut operations, mut first_index) = (Vec::new(), 0);
        for &extent in extents {
            read.copy_overlays(state, extent, first_index);
            if has_files {
                read.plan_operations(state, extent, first_index, &mut operations);
            }
            first_index += extent.block_count as usize;
        }
        read.pending_count = operations.len();
        (read, operations)
    }

    /// Returns a search for the first block from `first_block` on that is in an overlay or is
    /// allocated in a file, and its disk operations.
    pub fn new_search(
        state: &ReplicaState,
        first_block: u64,
    ) -> (Self, Vec<(ReadPart, Operation)>) {
        let volume = state.stored.replica.volume;
        let overlay_blocks = iterate_overlays(state)
            .filter_map(|overlay| Some(*overlay.blocks.range(first_block..).next()?.0));
        let next_data_block = Some(overlay_blocks.fold(volume.get_block_count(), u64::min));
        let files = state.stored.files.iter().flat_map(|_| FileId::list_for_volume(volume.id));
        let build_search = |file| {
            let offset = locate_blocks(file, first_block..first_block).start;
            (ReadPart::NextData { file, first_block }, Operation::FindData { file, offset })
        };
        let operations: Vec<_> = files.map(build_search).collect();
        (Self { next_data_block, pending_count: operations.len(), ..Self::default() }, operations)
    }

    pub fn is_complete(&self) -> bool {
        self.pending_count == 0
    }

    /// Returns a further disk operation that the read needs.
    pub fn handle_part(
        &mut self,
        part: ReadPart,
        result: Result<Bytes, DiskError>,
    ) -> Option<(ReadPart, Operation)> {
        self.pending_count -= 1;
        match (part, result) {
            (ReadPart::Checksums(run), Ok(entries)) => {
                self.get_entries(run.indexes.clone()).as_flattened_mut().copy_from_slice(&entries);
                if self.block_read.is_none() {
                    let check = run.plan_zero_check(&Checksums(entries));
                    return check.inspect(|_| self.pending_count += 1);
                }
            }
            (ReadPart::NonZeroBlocks(run), Ok(mut offsets)) => {
                while let Ok(offset) = offsets.try_get_u64_le() {
                    let block = offset / BLOCK_BYTES as u64;
                    let index = run.indexes.start + (block - run.first_block) as usize;
                    self.fill_checksums(index..index + 1, Checksum::LOST);
                }
            }
            (ReadPart::Checksums(run) | ReadPart::NonZeroBlocks(run), Err(_)) => {
                self.fill_checksums(run.indexes, Checksum::LOST);
            }
            (ReadPart::Data(indexes), Ok(mut data)) => {
                let block_read = self.block_read.as_mut().expect("only a block read has data");
                for source in &mut block_read.sources[indexes] {
                    *source = BlockSource::Image(Some(data.split_to(BLOCK_BYTES)));
                }
            }
            (ReadPart::Data(_), Err(_)) => {}
            (ReadPart::NextData { file, first_block }, result) => {
                let entry = locate_blocks(file, first_block..first_block + 1);
                let offset = result.map_or(entry.start, |mut offset| offset.get_u64_le());
                let hole_block_count = (offset - entry.start) / (entry.end - entry.start);
                self.next_data_block =
                    self.next_data_block.min(Some(first_block + hole_block_count));
            }
        }
        None
    }

    pub fn into_result(mut self) -> ReadResult {
        if let Some(block) = self.next_data_block {
            return ReadResult::NextData(block);
        }
        for (indexes, checksum) in std::mem::take(&mut self.overlay_checksums) {
            self.fill_checksums(indexes, checksum);
        }
        let checksums = Checksums(self.checksums.into());
        match self.block_read {
            Some(block_read) => block_read.verify_blocks(checksums),
            None => ReadResult::Checksums(checksums),
        }
    }

    fn copy_overlays(&mut self, state: &ReplicaState, extent: Extent, first_index: usize) {
        let get_index = |block| first_index + (block - extent.first_block) as usize;
        for overlay in iterate_overlays(state) {
            overlay.visit_changes(extent.to_range(), |blocks, content| {
                let indexes = get_index(blocks.start)..get_index(blocks.end);
                if let Some(block_read) = &mut self.block_read {
                    let source = content.map(|content| BlockSource::Overlay(content.data.clone()));
                    block_read.sources[indexes.clone()]
                        .fill(source.unwrap_or_else(get_zero_source));
                }
                let checksum = content.map_or(Checksum::ZERO, |content| content.checksum);
                self.overlay_checksums.push((indexes, checksum));
            });
        }
    }

    fn plan_operations(
        &self,
        state: &ReplicaState,
        extent: Extent,
        first_index: usize,
        operations: &mut Vec<(ReadPart, Operation)>,
    ) {
        let volume = state.stored.replica.volume.id;
        let get_index = |block| first_index + (block - extent.first_block) as usize;
        let get_indexes = |run: Extent| get_index(run.first_block)..get_index(run.get_end());
        let build_read = |file, run: Extent| Operation::Read {
            file,
            range: locate_blocks(file, run.to_range()),
        };
        if let Some(BlockRead { sources, .. }) = &self.block_read {
            let is_in_image =
                |block: &u64| matches!(sources[get_index(*block)], BlockSource::Image(_));
            let runs = Extent::merge_blocks(extent.to_range().filter(is_in_image));
            if runs.is_empty() {
                return;
            }
            let image = FileId::Image(volume);
            operations.extend(
                runs.into_iter()
                    .map(|run| (ReadPart::Data(get_indexes(run)), build_read(image, run))),
            );
        }
        let table_read = build_read(FileId::Table(volume), extent);
        let run =
            TableRun { volume, first_block: extent.first_block, indexes: get_indexes(extent) };
        operations.push((ReadPart::Checksums(run), table_read));
    }

    fn get_entries(&mut self, indexes: Range<usize>) -> &mut [[u8; CHECKSUM_BYTES]] {
        &mut self.checksums.as_chunks_mut().0[indexes]
    }

    fn fill_checksums(&mut self, indexes: Range<usize>, checksum: Checksum) {
        self.get_entries(indexes).fill(checksum.0.to_le_bytes());
    }
}

impl BlockRead {
    /// A block with a zero checksum is verified too, since the image must be a correct raw image.
    fn verify_blocks(self, checksums: Checksums) -> ReadResult {
        let mut corrupt_blocks = Vec::new();
        let mut stored = Vec::with_capacity(self.sources.len());
        for ((block, source), checksum) in
            self.blocks.iter().zip(self.sources).zip(checksums.iter())
        {
            let data = match source {
                BlockSource::Overlay(data) => Some(data),
                BlockSource::Image(data) => data,
            };
            if data
                .as_ref()
                .is_none_or(|data| self.hasher.compute_checksum(*block, data) != checksum)
            {
                corrupt_blocks.push(*block);
            }
            if checksum != Checksum::ZERO {
                stored.push(data.unwrap_or(Bytes::from_static(&ZERO_BLOCK)));
            }
        }
        // A copy, so that a slow peer's replies reference no chunk of the overlay.
        let data = stored.concat().into();
        ReadResult::Blocks { blocks: Blocks { checksums, data }, corrupt_blocks }
    }
}

/// Older changes come first.
fn iterate_overlays(state: &ReplicaState) -> impl Iterator<Item = &Overlay> {
    state.frozen.iter().map(|frozen| &*frozen.overlay).chain([&state.active])
}

fn get_zero_source() -> BlockSource {
    BlockSource::Overlay(Bytes::from_static(&ZERO_BLOCK))
}
