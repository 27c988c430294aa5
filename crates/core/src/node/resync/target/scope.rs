//! What the bitmaps of the target and a source prove about the target's blocks.

use crate::{
    bitmap::{BitmapSummary, BlockSet, Changes, REGION_BLOCKS, list_departed_members},
    block::Checksum,
    counter::Sequence,
    id::Name,
    lineage::Lineage,
    lost_blocks::UnmarkedConflicts,
    message::{PeerRequest, ResyncPlan},
    replica::Replica,
};

#[derive(Clone, Hash)]
pub struct Scope {
    node: Name,
    /// The last write that both replicas hold. `None` if the bitmaps prove nothing.
    common_sequence: Option<Sequence>,
    /// The target may lack any block, so the bitmaps do not bound the differences.
    is_damaged: bool,
    stream_start: Sequence,
    /// As of the start of this attempt.
    target_changes: Changes,
    source_changes: Option<Changes>,
    source_summary: Option<BitmapSummary>,
    conflicts: UnmarkedConflicts,
    /// The target is blank or damaged, so its copy of a conflicting block is not an independent one.
    lacks_own_copies: bool,
}

impl Scope {
    /// `replica` has just been marked as resyncing for this attempt. See `Store::has_exact_digests`.
    pub fn new(node: Name, replica: &Replica, has_exact_digests: bool, plan: &ResyncPlan) -> Self {
        let is_damaged = replica.summary.is_damaged;
        let mut conflicts = plan.conflicts.clone();
        conflicts.exact.remove_range(replica.volume.get_block_count()..u64::MAX);
        Self {
            conflicts,
            lacks_own_copies: is_damaged || replica.summary.lineage.get_last().is_none(),
            node,
            common_sequence: plan.common_sequence.filter(|_| !is_damaged || has_exact_digests),
            is_damaged,
            stream_start: plan.stream_start,
            target_changes: replica
                .bitmap
                .list_changes_since(plan.common_sequence.unwrap_or_default()),
            source_changes: None,
            source_summary: None,
        }
    }

    pub fn build_bitmap_request(&self) -> PeerRequest {
        let common_sequence = self.common_sequence.unwrap_or_default();
        PeerRequest::ReadBitmap { node: self.node.clone(), common_sequence }
    }

    pub fn set_source_bitmap(&mut self, changes: Changes, summary: BitmapSummary) {
        (self.source_changes, self.source_summary) = (Some(changes), Some(summary));
    }

    /// Returns the target's bitmap for the end of the resync, when it has the history `lineage`.
    pub fn into_summary(self, streamed_blocks: BlockSet, lineage: &Lineage) -> BitmapSummary {
        let mut summary =
            self.source_summary.expect("the copy starts after the source's bitmap has arrived");
        let departed_members = (lineage.iter().zip(lineage.iter().skip(1)))
            .filter(|(_, entry)| entry.start_sequence >= self.stream_start)
            .flat_map(|(parent, entry)| list_departed_members(parent, entry))
            .filter(|member| member.node != self.node);
        summary.add_stream(
            &Changes::from_blocks(self.stream_start, streamed_blocks),
            departed_members,
        );
        summary
    }

    /// Returns both bitmaps if they cover every change since the common position.
    fn get_valid_changes(&self) -> Option<[&Changes; 2]> {
        let (source, target) = (self.source_changes.as_ref()?, &self.target_changes);
        (!self.is_damaged && source.base.max(target.base) <= self.common_sequence?)
            .then_some([source, target])
    }

    /// Returns the blocks that only the source has changed, if they are known. The target's own changes
    /// include what an earlier attempt copied, and its writes past the common position.
    pub fn list_missed_blocks(&self) -> Option<BlockSet> {
        let [source, target] = self.get_valid_changes()?;
        // The source's set may reach back before the common position, although no write was missed.
        if self.common_sequence == Some(self.stream_start) {
            return Some(BlockSet::default());
        }
        let mut blocks = source.blocks.clone()?;
        blocks.remove_all(target.blocks.as_ref()?);
        Some(blocks)
    }

    /// Returns an upper bound of the differing blocks, if the bitmaps give one.
    pub fn count_dirty_blocks(&self) -> Option<u64> {
        Some(
            self.get_valid_changes()?.iter().map(|it| it.regions.get_count() * REGION_BLOCKS).sum(),
        )
    }

    /// Returns whether neither replica has changed `block` since their common position.
    pub fn is_unchanged(&self, block: u64) -> bool {
        self.get_valid_changes().is_some_and(|[source, target]| {
            !source.may_contain(block) && !target.may_contain(block)
        })
    }

    /// Returns whether the target holds the current content of a `block` that the stream has not
    /// written, provided that it matches its checksum.
    fn is_current(&self, block: u64) -> bool {
        let Some(common_sequence) = self.common_sequence else { return false };
        let excludes_block =
            |changes: &Changes| changes.base <= common_sequence && !changes.may_contain(block);
        excludes_block(&self.target_changes)
            && (common_sequence == self.stream_start
                || self.source_changes.as_ref().is_some_and(excludes_block))
    }

    /// Returns whether no source's copy of `block` may replace the target's. The conflict would
    /// otherwise end once every member had the same, possibly old, copy.
    pub fn is_conflicting(&self, block: u64) -> bool {
        self.conflicts.exact.contains(block)
            || (self.conflicts.possible.contains(block)
                && !self.lacks_own_copies
                && self.is_current(block))
    }

    /// Returns the blocks that get a conflict mark on the target, even if they equal a source's
    /// copy. The owner may be unable to sequence that mark until this target has joined.
    pub fn get_blocks_to_mark(&self) -> &BlockSet {
        &self.conflicts.exact
    }

    /// Returns the target's new checksum for a `block` that is corrupt on every source and that the
    /// stream has not written, or `None` to keep its own.
    ///
    /// The target's data is never replaced, because it may be the last valid copy. It is readable
    /// afterwards only if it matches `source_checksum`, or if the bitmaps prove it current.
    pub fn choose_checksum(
        &self,
        block: u64,
        source_checksum: Option<Checksum>,
    ) -> Option<Checksum> {
        let is_current = self.is_current(block);
        source_checksum.or((!is_current).then_some(Checksum::LOST))
    }
}
