//! The target's side of a comparison: it reads its own checksums, and queues the differing blocks.

use super::{Context, Operation, Resync, report_malformed_reply};
use crate::{
    bitmap::REGION_BLOCKS,
    block::{Checksum, Checksums, Extent, MAX_CHECKSUM_BLOCKS, MAX_MESSAGE_BLOCKS},
    message::{NodeError, PeerRequest, RegionChecksums},
    node::{
        resync::comparison::{
            Difference, compute_target_digest, decode_region, find_differences, split_regions,
        },
        scheduler::{Direction, compute_cost},
    },
    store::{ReadResult, Store},
};

#[derive(Clone, Hash)]
pub struct Comparison {
    pub extents: Vec<Extent>,
    /// The stream's position when the target's checksums were read.
    pub sequence: u64,
    /// The target's checksums, in the parts in which they are read.
    parts: Vec<Option<Checksums>>,
    pub written: WrittenExtents,
}

/// What the stream has written to the compared extents since the target read its checksums.
#[derive(Clone, Default, Hash)]
pub struct WrittenExtents(Vec<Extent>);

impl WrittenExtents {
    pub fn note_write(&mut self, compared: &[Extent], extent: Extent) {
        if compared.iter().any(|other| other.overlaps(extent)) && !self.0.contains(&extent) {
            self.0.push(extent);
        }
    }

    pub fn contains(&self, block: u64) -> bool {
        self.0.iter().any(|extent| extent.to_range().contains(&block))
    }
}

#[derive(Clone, Hash)]
pub struct ComparedRegion {
    pub first_block: u64,
    pub target: Checksums,
    pub source: Checksums,
}

impl Resync {
    fn take_regions(&mut self, max_count: u64) -> Vec<Extent> {
        let regions = std::iter::from_fn(|| {
            self.seek_region().then(|| {
                self.next_region += 1;
                self.next_region - 1
            })
        });
        let regions: Vec<_> = regions.take(max_count as usize).collect();
        self.merge_regions(regions)
    }

    /// Returns the blocks of ascending `regions`.
    pub(super) fn merge_regions(&self, regions: impl IntoIterator<Item = u64>) -> Vec<Extent> {
        let to_blocks = |regions: Extent| {
            let end = (regions.get_end() * REGION_BLOCKS).min(self.block_count);
            Extent::from_range(regions.first_block * REGION_BLOCKS..end)
        };
        Extent::merge_blocks(regions).into_iter().map(to_blocks).collect()
    }

    pub(super) fn is_region_clean(&self, first_block: u64) -> bool {
        self.scope.as_ref().is_some_and(|scope| !scope.is_dirty(first_block / REGION_BLOCKS))
    }

    /// Queues the blocks that may differ. Returns how many do in regions that the bitmaps call clean.
    fn queue_differences(&mut self, region: &ComparedRegion, written: &WrittenExtents) -> u64 {
        let is_clean = self.is_region_clean(region.first_block);
        let mut audit_mismatch_count = 0;
        for (offset, difference) in find_differences(&region.source, &region.target) {
            let block = region.first_block + offset;
            // The target has the content that the source lost, and may have its last valid copy.
            let is_kept = (is_clean || difference == Difference::FlippedBits)
                && self.plan.lost_blocks.get(&block).is_some_and(Option::is_none);
            let is_skipped = self.lacks_space
                && region.source.iter().nth(offset as usize) != Some(Checksum::ZERO);
            if !is_kept && !is_skipped && !written.contains(block) {
                self.unrequested_blocks.insert(block);
                audit_mismatch_count += u64::from(is_clean && difference != Difference::Unreadable);
            }
        }
        audit_mismatch_count
    }

    /// Reads the target's checksums. A damaged replica verifies its blocks against them too.
    pub(super) fn start_comparison(
        &mut self,
        context: &mut Context<impl Store>,
        batch_blocks: u64,
    ) {
        let replica =
            context.store.get_replica(self.owner.volume).expect("a session implies a replica");
        let (is_damaged, sequence) = (replica.summary.is_damaged, replica.stream_sequence);
        // A region's checksums are as large as one block.
        let max_count = MAX_CHECKSUM_BLOCKS / REGION_BLOCKS;
        let region_count =
            if self.is_mostly_equal { max_count } else { batch_blocks.min(max_count) };
        let extents = self.take_regions(if is_damaged { 1 } else { region_count });

        let permit =
            context.scheduler.take_permit(Direction::Incoming, compute_cost(&extents, !is_damaged));
        let part_count =
            if is_damaged { extents[0].block_count.div_ceil(MAX_MESSAGE_BLOCKS) } else { 1 };
        let parts = vec![None; part_count as usize];
        let comparison = Comparison {
            extents: extents.clone(),
            sequence,
            parts,
            written: WrittenExtents::default(),
        };
        let id = self.add_operation(context, Operation::Comparison(comparison, permit));
        for part_index in 0..part_count {
            let token = self.register_read(context, id, part_index as usize);
            if is_damaged {
                let start = extents[0].first_block + part_index * MAX_MESSAGE_BLOCKS;
                let part = Extent::from_range(
                    start..(start + MAX_MESSAGE_BLOCKS).min(extents[0].get_end()),
                );
                context.store.read_blocks(token, self.owner.volume, &[part]);
            } else {
                context.store.read_checksums(token, self.owner.volume, &extents);
            }
        }
    }

    pub(super) fn handle_own_checksums(
        &mut self,
        context: &mut Context<impl Store>,
        id: u64,
        part_index: usize,
        result: ReadResult,
    ) {
        let operation = self.operations.get_mut(&id);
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
        let (hasher, extents) = (&self.hasher, comparison.extents.clone());
        let checksums = comparison.parts[0].as_ref().expect("all parts were read");
        let regions = split_regions(&extents, checksums);
        let digests = regions.map(|(_, region)| compute_target_digest(hasher, &region)).collect();
        let min_sequence = comparison.sequence;
        self.send_to_source(context, id, min_sequence, PeerRequest::Compare { extents, digests });
    }

    /// `differing` are the source's checksums of the regions whose digests differ.
    pub(super) fn finish_comparison(
        &mut self,
        context: &mut Context<impl Store>,
        comparison: Comparison,
        differing: &[RegionChecksums],
    ) -> Result<(), NodeError> {
        let [Some(checksums)] = &comparison.parts[..] else { return Err(report_malformed_reply()) };
        let mut regions: Vec<_> = split_regions(&comparison.extents, checksums)
            .map(|(first_block, target)| ComparedRegion {
                first_block,
                source: target.clone(),
                target,
            })
            .collect();
        for encoded in differing {
            let region = regions.get_mut(encoded.index).ok_or_else(report_malformed_reply)?;
            region.source = decode_region(encoded, region.target.get_count())
                .ok_or_else(report_malformed_reply)?;
            context.statistics.bitmap_audit_mismatch_count +=
                self.queue_differences(region, &comparison.written);
        }
        self.progress.finished_region_count += regions.len() as u64;
        let sent_count: usize = differing.iter().map(|region| region.checksums.get_count()).sum();
        self.is_mostly_equal = sent_count * 4 < checksums.get_count();
        if differing.is_empty() && checksums.is_all_zero() {
            self.start_hole_search(context);
        } else {
            self.start_cross_check(context, comparison, regions);
        }
        Ok(())
    }
}
