//! Checks the source's checksums against those of a second current replica.
//!
//! If the source's disk lost the write of a table sector, its old entries equal the target's, and
//! the comparison misses those blocks. A pull of them fails, which makes the owner repair them.

use super::{
    Context, Operation, Resync,
    comparisons::{ComparedRegion, Comparison, WrittenExtents},
};
use crate::{
    bitmap::REGION_BLOCKS,
    block::{Checksum, Extent},
    message::{PeerRequest, RegionChecksums},
    node::resync::comparison::{compute_digest, decode_region},
    store::Store,
};

#[derive(Clone, Hash)]
pub struct CrossCheck {
    pub extents: Vec<Extent>,
    regions: Vec<ComparedRegion>,
    pub written: WrittenExtents,
}

impl ComparedRegion {
    /// Yields each checksum that is taken on trust, and `None` for the other blocks: a differing
    /// block is verified by its pull, and a zero entry by the source's store.
    fn iterate_unverified(&self) -> impl Iterator<Item = Option<Checksum>> {
        let pairs = self.source.iter().zip(self.target.iter());
        pairs.map(|(source, target)| {
            (source == target && ![Checksum::ZERO, Checksum::LOST].contains(&source))
                .then_some(source)
        })
    }
}

impl Resync {
    /// Queues the blocks on which the two sources disagree. Returns `None` for a malformed reply.
    pub(super) fn finish_cross_check(
        &mut self,
        check: &CrossCheck,
        differing: &[RegionChecksums],
    ) -> Option<()> {
        for encoded in differing {
            let region = check.regions.get(encoded.index)?;
            let second = decode_region(encoded, region.source.get_count())?;
            let entries = region.iterate_unverified().zip(second.iter());
            for (block, (unverified, second)) in (region.first_block..).zip(entries) {
                if unverified.is_some_and(|checksum| checksum != second)
                    && second != Checksum::LOST
                    && !check.written.contains(block)
                    && self.plan.lost_blocks.get(&block).is_none_or(Option::is_some)
                {
                    self.unrequested_blocks.insert(block);
                }
            }
        }
        Some(())
    }

    /// Continues with the source alone, since a failed second source must not stop the resync.
    /// Returns whether a check was outstanding.
    pub(super) fn abandon_cross_checks(&mut self) -> bool {
        self.plan.second_source = None;
        let checks =
            self.operations.extract_if(.., |_, entry| matches!(entry, Operation::CrossCheck(_)));
        let ids: Vec<_> = checks.map(|(id, _)| id).collect();
        self.replies.retain(|(id, ..)| !ids.contains(id));
        !ids.is_empty()
    }

    /// Sends the digests of the source's checksums, so the reply is usually empty. In a clean
    /// region the bitmaps are the second evidence.
    pub(super) fn start_cross_check(
        &mut self,
        context: &mut Context<impl Store>,
        comparison: Comparison,
        mut regions: Vec<ComparedRegion>,
    ) {
        let Some(second_source) = self.plan.second_source.clone() else { return };
        regions.retain(|region| {
            !self.is_region_clean(region.first_block)
                && region.iterate_unverified().any(|entry| entry.is_some())
        });
        if regions.is_empty() {
            return;
        }
        let extents =
            self.merge_regions(regions.iter().map(|region| region.first_block / REGION_BLOCKS));
        let hasher = &self.hasher;
        let digests = regions.iter().map(|region| compute_digest(hasher, &region.source)).collect();
        let check = CrossCheck { extents: extents.clone(), regions, written: comparison.written };
        let id = self.add_operation(context, Operation::CrossCheck(check));
        self.send_to_peer(
            context,
            second_source,
            id,
            comparison.sequence,
            PeerRequest::Compare { extents, digests },
        );
    }
}
