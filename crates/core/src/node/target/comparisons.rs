//! The target's side of a comparison: it reads its own checksums, and queues the differing blocks.

use super::{Node, Operation, Resync};
use crate::{
    bitmap::REGION_BLOCKS,
    block::{Checksum, Checksums, Extent, MAX_CHECKSUM_BLOCKS, MAX_MESSAGE_BLOCKS},
    id::VolumeId,
    message::{PeerRequest, RegionChecksums},
    node::{
        comparison::{Difference, compute_target_digest, find_differences, split_regions},
        pacer::{Direction, compute_cost},
    },
    store::{ReadResult, Store},
};

#[derive(Clone, Hash)]
pub struct Comparison {
    extents: Vec<Extent>,
    /// The stream's position when the target's checksums were read.
    sequence: u64,
    /// The target's checksums, in the parts in which they are read.
    parts: Vec<Option<Checksums>>,
    written: Vec<Extent>,
}

impl Comparison {
    pub fn note_write(&mut self, extent: Extent) {
        if self.extents.iter().any(|compared| compared.overlaps(extent))
            && !self.written.contains(&extent)
        {
            self.written.push(extent);
        }
    }

    pub fn is_all_zero(&self) -> bool {
        self.parts.iter().flatten().all(Checksums::is_all_zero)
    }
}

impl Resync {
    fn take_regions(&mut self, max_count: u64) -> Vec<Extent> {
        let regions = std::iter::from_fn(|| {
            self.seek_region().then(|| {
                self.next_region += 1;
                self.next_region - 1
            })
        });
        let merged = Extent::merge_blocks(regions.take(max_count as usize));
        let to_blocks = |regions: Extent| {
            let end = (regions.get_end() * REGION_BLOCKS).min(self.block_count);
            Extent::from_range(regions.first_block * REGION_BLOCKS..end)
        };
        merged.into_iter().map(to_blocks).collect()
    }

    /// Queues the blocks that may differ. Returns how many do in regions that the bitmaps call clean.
    pub(super) fn queue_differences(
        &mut self,
        comparison: &Comparison,
        source_regions: &[RegionChecksums],
    ) -> Option<u64> {
        let checksums =
            comparison.parts.first()?.as_ref().filter(|_| comparison.parts.len() == 1)?;
        let regions: Vec<_> = split_regions(&comparison.extents, checksums).collect();
        let mut audit_mismatch_count = 0;
        for source in source_regions {
            let (first_block, target) = regions.get(source.index)?;
            let is_clean = !self.scope.as_ref()?.is_dirty(first_block / REGION_BLOCKS);
            for (offset, difference) in find_differences(source, target)? {
                let block = first_block + offset;
                // The target has the content that the source lost, and may have its last valid copy.
                let is_kept = (is_clean || difference == Difference::FlippedBits)
                    && self.plan.lost_blocks.get(&block).is_some_and(Option::is_none);
                if !is_kept
                    && !comparison.written.iter().any(|extent| extent.to_range().contains(&block))
                {
                    self.unrequested_blocks.insert(block);
                    audit_mismatch_count +=
                        u64::from(is_clean && difference != Difference::Unreadable);
                }
            }
        }
        self.progress.finished_region_count += regions.len() as u64;
        let sent_count: usize =
            source_regions.iter().map(|region| region.checksums.get_count()).sum();
        self.is_mostly_equal = sent_count * 4 < checksums.get_count();
        Some(audit_mismatch_count)
    }
}

impl<S: Store> Node<S> {
    /// Reads the target's checksums. A damaged replica verifies its blocks against them too.
    pub(super) fn start_comparison(&mut self, volume: VolumeId, batch_blocks: u64) {
        let replica = self.store.get_replica(volume).expect("a session implies a replica");
        let (is_damaged, sequence) = (replica.summary.is_damaged, replica.stream_sequence);
        let resync = self.get_resync(volume);
        // A region's checksums are as large as one block.
        let max_count = MAX_CHECKSUM_BLOCKS / REGION_BLOCKS;
        let region_count =
            if resync.is_mostly_equal { max_count } else { batch_blocks.min(max_count) };
        let extents = resync.take_regions(if is_damaged { 1 } else { region_count });

        let permit =
            self.pacer.take_permit(Direction::Incoming, compute_cost(&extents, !is_damaged));
        let part_count =
            if is_damaged { extents[0].block_count.div_ceil(MAX_MESSAGE_BLOCKS) } else { 1 };
        let parts = vec![None; part_count as usize];
        let comparison =
            Comparison { extents: extents.clone(), sequence, parts, written: Vec::new() };
        let id = self.add_operation(volume, Operation::Comparison(comparison, permit));
        for part_index in 0..part_count {
            let token = self.reads.register_comparison(volume, id, part_index as usize);
            if is_damaged {
                let start = extents[0].first_block + part_index * MAX_MESSAGE_BLOCKS;
                let part = Extent::from_range(
                    start..(start + MAX_MESSAGE_BLOCKS).min(extents[0].get_end()),
                );
                self.store.read_blocks(token, volume, &[part]);
            } else {
                self.store.read_checksums(token, volume, &extents);
            }
        }
    }

    pub(in crate::node) fn handle_own_checksums(
        &mut self,
        volume: VolumeId,
        id: u64,
        part_index: usize,
        result: ReadResult,
    ) {
        if let ReadResult::NextData(block) = result {
            return self.handle_own_hole(volume, id, block);
        }
        let operation =
            self.resyncs.get_mut(&volume).and_then(|resync| resync.operations.get_mut(&id));
        let Some(Operation::Comparison(comparison, _)) = operation else { return };
        comparison.parts[part_index] = Some(match result {
            ReadResult::Checksums(checksums) => checksums,
            ReadResult::NextData(_) => unreachable!("a comparison reads blocks or checksums"),
            ReadResult::Blocks { blocks, corrupt_blocks } => {
                let first_block =
                    comparison.extents[0].first_block + part_index as u64 * MAX_MESSAGE_BLOCKS;
                let entries = (first_block..).zip(blocks.checksums.iter());
                entries
                    .map(
                        |(block, entry)| {
                            if corrupt_blocks.contains(&block) { Checksum::LOST } else { entry }
                        },
                    )
                    .collect()
            }
        });
        if comparison.parts.contains(&None) {
            return;
        }
        if comparison.parts.len() > 1 {
            let joined = comparison.parts.iter().flatten().flat_map(Checksums::iter).collect();
            comparison.parts = vec![Some(joined)];
        }
        let (hasher, extents) = (&self.sessions[&volume].hasher, comparison.extents.clone());
        let checksums = comparison.parts[0].as_ref().expect("all parts were read");
        let regions = split_regions(&extents, checksums);
        let digests = regions.map(|(_, region)| compute_target_digest(hasher, &region)).collect();
        let min_sequence = comparison.sequence;
        self.send_to_source(volume, id, min_sequence, PeerRequest::Compare { extents, digests });
    }
}
