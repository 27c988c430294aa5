//! What the bitmaps of the target and a source prove about the target's blocks.

use crate::{
    bitmap::{BlockSet, REGION_BLOCKS},
    block::Checksum,
    message::{Changes, ResyncPlan},
    replica::Replica,
};

#[derive(Clone, Hash)]
pub struct Scope {
    /// The last write that both replicas hold. `None` if the bitmaps prove nothing.
    common_sequence: Option<u64>,
    /// The target was intact and at the common position, so it has changed nothing since.
    is_at_common_position: bool,
    stream_start: u64,
    /// As of the start of this attempt.
    target_changes: Changes,
    source_changes: Option<Changes>,
}

impl Scope {
    /// `replica` has not been marked as resyncing for this attempt yet.
    pub fn new(replica: &Replica, plan: &ResyncPlan) -> Self {
        let summary = &replica.summary;
        Self {
            common_sequence: plan.common_sequence,
            is_at_common_position: summary.is_intact()
                && plan.common_sequence == Some(summary.sequence),
            stream_start: plan.stream_start,
            target_changes: Changes::from_bitmap(&replica.bitmap),
            source_changes: None,
        }
    }

    pub fn set_source_changes(&mut self, changes: Changes) {
        self.source_changes = Some(changes);
    }

    pub fn into_source_changes(self) -> Changes {
        self.source_changes.expect("the copy starts after the source's bitmap has arrived")
    }

    /// Returns both bitmaps if they cover every change since the common position.
    fn get_valid_changes(&self) -> Option<[&Changes; 2]> {
        let (source, target) = (self.source_changes.as_ref()?, &self.target_changes);
        (source.base.max(target.base) <= self.common_sequence?).then_some([source, target])
    }

    /// Returns the blocks that only the source has changed, if they are known. The target's own changes
    /// include what an earlier attempt copied, and the last writes before it left.
    pub fn list_missed_blocks(&self) -> Option<BlockSet> {
        let [source, target] = self.get_valid_changes()?;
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

    fn may_source_have_changed(&self, block: u64) -> bool {
        let (Some(common_sequence), Some(changes)) = (self.common_sequence, &self.source_changes)
        else {
            return true;
        };
        common_sequence != self.stream_start
            && (changes.base > common_sequence || changes.may_contain(block))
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
        let is_current = self.is_unchanged(block)
            || (self.is_at_common_position && !self.may_source_have_changed(block));
        source_checksum.or((!is_current).then_some(Checksum::LOST))
    }
}
