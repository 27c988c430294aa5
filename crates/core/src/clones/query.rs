//! Reads of a clone's snapshots.

use std::ops::Range;

use super::{
    MapLayout,
    layout::{PAGE_BLOCKS, decode_page, encode_header, get_page_range},
};
use crate::{
    bitmap::BlockSet,
    block::{BLOCK_BYTES, BlockHasher, Checksum, Extent, MAX_MESSAGE_BLOCKS, ZERO_BLOCK},
    id::SnapshotId,
    lineage::{Lineage, Position},
    message::AdminReply,
    record::VolumeRecord,
    snapshot::{QueryError, ReplicaRead, Sample, SnapshotArea, SnapshotQuery},
};

/// Returns those of `blocks` that are zero in `data`, which starts at `first_block`.
pub fn list_zero_runs(first_block: u64, data: &[u8], blocks: &BlockSet) -> Vec<Extent> {
    let contents = (first_block..).zip(data.chunks_exact(BLOCK_BYTES));
    let zeros =
        contents.filter(|&(block, content)| blocks.contains(block) && content == ZERO_BLOCK);
    Extent::merge_blocks(zeros.map(|(block, _)| block))
}

/// Replaces the blocks of `data` from `block_index` on.
pub fn copy_blocks(data: &mut [u8], block_index: u64, content: &[u8]) {
    data[block_index as usize * BLOCK_BYTES..][..content.len()].copy_from_slice(content);
}

#[derive(Clone)]
enum MapCheck {
    /// The record shows that the clone is flat, so its parent may be gone. A replica that is behind
    /// holds the snapshot only if its header has this checksum too.
    Flat(Checksum),
    /// The marks of this page are read too. Without one, marked blocks count as unset.
    Unfinished { page_index: Option<u64> },
}

/// Runs a query of a snapshot, and finds the blocks whose zeros in its result may be the parent's data.
///
/// The map has no snapshots, so each reply has the map of the replica's present position. Once the
/// snapshot exists, a block is filled before it leaves the unset ones. So a block is right in a reply
/// that shows it as set. If it is zero and any such reply shows it as unset, its content is the parent's.
pub struct CloneQuery<Q> {
    query: Q,
    snapshot: SnapshotId,
    /// `None` unless the volume is a clone, and some of `blocks` are within its parent.
    map: Option<(SnapshotArea, MapLayout, MapCheck)>,
    blocks: Range<u64>,
    unset_blocks: BlockSet,
}

impl<Q> CloneQuery<Q> {
    /// `query` reads only from `blocks`. The result is exact if they belong to one page of the map.
    pub fn new(query: Q, record: &VolumeRecord, snapshot: SnapshotId, blocks: Range<u64>) -> Self {
        let state = record.clone_state.as_ref().zip(record.volume.snapshot_area);
        let map = state.and_then(|(state, area)| {
            let layout = state.parent.get_layout();
            let Range { start, end } = layout.clip_blocks(blocks.clone(), 0);
            let check = if state.is_flat() {
                let (hasher, header) = (
                    BlockHasher::new(record.volume.checksum_key),
                    encode_header(layout.block_count),
                );
                MapCheck::Flat(hasher.compute_checksum(layout.header_block, &header))
            } else {
                let page_index = start / PAGE_BLOCKS;
                let is_single_page = end <= get_page_range(page_index).end;
                MapCheck::Unfinished { page_index: is_single_page.then_some(page_index) }
            };
            (start < end).then_some((area, layout, check))
        });
        Self { query, snapshot, map, blocks, unset_blocks: BlockSet::default() }
    }

    pub fn get_query(&self) -> &Q {
        &self.query
    }

    fn check_map(&mut self, sample: &Sample) -> Result<(), QueryError> {
        match self.map {
            None => {}
            Some((_, layout, MapCheck::Flat(expected))) => {
                let checksum = sample.get_checksum(layout.header_block);
                checksum.filter(|it| *it == expected).ok_or(QueryError::NotFound)?;
            }
            Some((area, layout, MapCheck::Unfinished { page_index })) => {
                // Before the snapshot, a block can be zeroed without a fill.
                let directory = sample.read_directory(&area)?;
                directory.find_layers(self.snapshot).ok_or(QueryError::NotFound)?;
                let cursor = layout.decode_cursor(sample.get_block(layout.header_block)?);
                let mut unset_blocks = BlockSet::default();
                unset_blocks.insert_range(layout.clip_blocks(self.blocks.clone(), cursor));
                if let Some(index) = page_index.filter(|_| !unset_blocks.is_empty()) {
                    let page = sample.get_block(layout.get_page_block(index))?;
                    unset_blocks.remove_all(&decode_page(index, page));
                }
                self.unset_blocks.insert_all(&unset_blocks);
            }
        }
        Ok(())
    }
}

impl<Q: SnapshotQuery> SnapshotQuery for CloneQuery<Q> {
    /// The result of the query, and the unset blocks.
    type Output = (Q::Output, BlockSet);

    fn needs_all_replicas(&self) -> bool {
        self.query.needs_all_replicas()
    }

    fn restart_query(&mut self) {
        self.query.restart_query();
    }

    fn get_next_read(&self) -> ReplicaRead {
        let mut read = self.query.get_next_read();
        if let (ReplicaRead::Blocks(selection), Some((area, layout, check))) =
            (&mut read, &self.map)
        {
            match *check {
                MapCheck::Flat(_) => selection.checksum_indexes.push(layout.header_block),
                MapCheck::Unfinished { page_index } => {
                    selection.indexes.extend(area.get_directory_blocks());
                    selection.indexes.push(layout.header_block);
                    selection.indexes.extend(page_index.map(|index| layout.get_page_block(index)));
                }
            }
            selection.sort_indexes();
        }
        read
    }

    fn handle_blocks(&mut self, sample: &Sample) -> Result<Option<Self::Output>, QueryError> {
        self.check_map(sample)?;
        Ok(self.query.handle_blocks(sample)?.map(|output| (output, self.unset_blocks.clone())))
    }

    fn handle_checksums(
        &mut self,
        position: Position,
        reply: AdminReply,
    ) -> Result<(), QueryError> {
        self.query.handle_checksums(position, reply)
    }

    fn handle_lineage(&mut self, lineage: &Lineage) -> Result<(), QueryError> {
        self.query.handle_lineage(lineage)
    }
}

/// Returns the runs that the parent must supply of `data`, which has the ascending `blocks`. Each comes
/// with the index of its first block in `data`, and crosses no multiple of `MAX_MESSAGE_BLOCKS`.
pub fn list_parent_runs(
    blocks: &[u64],
    data: &[u8],
    unset_blocks: &BlockSet,
) -> Vec<(u64, Extent)> {
    let mut runs: Vec<(u64, Extent)> = Vec::new();
    for ((index, &block), content) in (0..).zip(blocks).zip(data.chunks_exact(BLOCK_BYTES)) {
        if unset_blocks.contains(block) && content == ZERO_BLOCK {
            match runs.last_mut() {
                Some((_, run)) if run.get_end() == block && block % MAX_MESSAGE_BLOCKS != 0 => {
                    run.block_count += 1;
                }
                _ => runs.push((index, Extent::from_block(block))),
            }
        }
    }
    runs
}
