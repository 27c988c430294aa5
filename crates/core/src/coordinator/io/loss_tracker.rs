//! The owner's exact view of the blocks that `LostBlocks` summarizes in the record.
//!
//! A suspect block may lack a valid copy on some member. It stops being suspect only when a write
//! to it is acknowledged, or when it is verified on `REPLICA_COUNT` members.
//!
//! A conflict is a block whose valid copies disagree. The tracker holds it only until its
//! `Content::ConflictMark` is acknowledged. From then on it is a lost block like any other.

use std::{ops::Range, time::Duration};

use crate::{
    bitmap::BlockSet,
    block::{Extent, MAX_MESSAGE_BLOCKS},
    counter::Sequence,
    lineage::GenerationId,
    lost_blocks::{LostBlocks, MAX_CLIENT_RUN_COUNT, UnmarkedConflicts, cover_runs},
    record::{REPLICA_COUNT, VolumeRecord},
    replica::Write,
};

/// Lost blocks are read again, because a disk's read errors may be transient. The interval doubles.
const MIN_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(600);

/// The previous owner's findings. They apply until this owner's first check ends.
#[derive(Clone, Default, Hash)]
struct InheritedLosses {
    client_block_count: u64,
    area_block_count: u64,
    /// Those of `LostBlocks::client_runs` that have not been written or verified since.
    listed_blocks: BlockSet,
    mark_sequence: Option<Sequence>,
}

#[derive(Clone, Default, Hash)]
pub struct LossTracker {
    suspect_blocks: BlockSet,
    /// A subset of `suspect_blocks`.
    lost_blocks: BlockSet,
    /// A subset of `suspect_blocks`.
    conflicts: UnmarkedConflicts,
    /// Those of `conflicts.exact` that no write in the window covers.
    unsequenced_marks: BlockSet,
    /// Those of `conflicts` that came from the record.
    unmigrated_conflicts: UnmarkedConflicts,
    /// No mark that this owner has seen or acknowledged is later.
    mark_sequence: Option<Sequence>,
    is_loaded: bool,
    /// The suspect blocks that the present check has yet to read.
    unchecked_blocks: BlockSet,
    /// The head of the present or last check. `None` until `follow_record` has run.
    checked_head: Option<GenerationId>,
    inherited: InheritedLosses,
    /// Later blocks belong to the snapshots.
    client_block_count: u64,
    is_check_pending: bool,
    retry_interval: Duration,
    last_check_time: Duration,
}

impl LossTracker {
    /// Only the first call has an effect.
    pub fn load_record(&mut self, record: &VolumeRecord) {
        if std::mem::replace(&mut self.is_loaded, true) {
            return;
        }
        let losses = &record.status.lost_blocks;
        losses.extents.iter().for_each(|&extent| self.mark_suspect(extent));
        self.conflicts = losses.collect_unmigrated_conflicts();
        self.unmigrated_conflicts = self.conflicts.clone();
        self.unsequenced_marks = self.conflicts.exact.clone();
        self.suspect_blocks.insert_all(&self.conflicts.possible);
        let client_block_count = losses.count_client_blocks(record.volume.get_client_block_count());
        let mut listed_blocks = BlockSet::default();
        losses.client_runs.iter().for_each(|run| listed_blocks.insert_range(run.to_range()));
        self.inherited = InheritedLosses {
            client_block_count,
            area_block_count: losses.block_count - client_block_count,
            listed_blocks,
            mark_sequence: losses.mark_sequence,
        };
    }

    /// Starts a check whenever the members have changed.
    pub fn follow_record(&mut self, record: &VolumeRecord) {
        self.load_record(record);
        self.client_block_count = record.volume.get_client_block_count();
        if self.checked_head.replace(record.get_head_id()) != self.checked_head {
            self.unchecked_blocks.clone_from(&self.suspect_blocks);
            self.is_check_pending = !self.suspect_blocks.is_empty();
        }
    }

    /// Returns `None` until `follow_record` has run. A release can precede the start of the check
    /// for `head_id`, which then stays pending for the next owner.
    pub fn build_summary(&self, head_id: GenerationId) -> Option<LostBlocks> {
        let is_check_due = self.checked_head? != head_id && !self.suspect_blocks.is_empty();
        let cover_blocks =
            |blocks: &BlockSet| cover_runs(&blocks.iterate_ranges(0..u64::MAX).collect::<Vec<_>>());
        let count_blocks = |blocks: Range<u64>, inherited_count: u64| {
            let inherited_count =
                inherited_count.min(self.suspect_blocks.count_in_range(blocks.clone()));
            self.lost_blocks.count_in_range(blocks).max(inherited_count)
        };
        let client_end = self.client_block_count;
        let area_block_count = count_blocks(client_end..u64::MAX, self.inherited.area_block_count);
        let mut listed_blocks = self.inherited.listed_blocks.clone();
        listed_blocks.insert_all(&self.lost_blocks);
        let client_runs = listed_blocks.iterate_ranges(0..client_end).take(MAX_CLIENT_RUN_COUNT);
        let UnmarkedConflicts { exact, mut possible } = self.unmigrated_conflicts.clone();
        possible.remove_all(&exact);
        let mark_sequence = self.mark_sequence.max(self.inherited.mark_sequence);
        Some(LostBlocks {
            block_count: count_blocks(0..client_end, self.inherited.client_block_count)
                + area_block_count,
            area_block_count,
            client_runs: client_runs.map(Extent::from_range).collect(),
            extents: cover_blocks(&self.suspect_blocks),
            mark_sequence: mark_sequence.filter(|_| !self.suspect_blocks.is_empty()),
            format_4_conflicts: exact,
            format_3_conflicts: cover_blocks(&possible),
            is_check_pending: self.is_check_pending || is_check_due,
        })
    }

    pub fn count_lost_blocks(&self) -> u64 {
        self.lost_blocks.get_count()
    }

    pub fn is_lost(&self, block: u64) -> bool {
        self.lost_blocks.contains(block)
    }

    pub fn get_lost_blocks(&self) -> &BlockSet {
        &self.lost_blocks
    }

    pub fn has_suspect_block(&self, blocks: Range<u64>) -> bool {
        self.suspect_blocks.count_in_range(blocks) > 0
    }

    pub fn get_conflicting_blocks(&self) -> &BlockSet {
        &self.conflicts.possible
    }

    pub fn get_unmarked_conflicts(&self) -> &UnmarkedConflicts {
        &self.conflicts
    }

    pub fn is_check_pending(&self) -> bool {
        self.is_check_pending
    }

    pub fn mark_suspect(&mut self, extent: Extent) {
        self.suspect_blocks.insert_range(extent.to_range());
        self.unchecked_blocks.insert_range(extent.to_range());
        self.is_check_pending = true;
    }

    pub fn mark_lost(&mut self, extent: Extent) {
        if self.lost_blocks.count_in_range(extent.to_range()) < extent.block_count {
            self.retry_interval = MIN_RETRY_INTERVAL;
        }
        self.suspect_blocks.insert_range(extent.to_range());
        self.lost_blocks.insert_range(extent.to_range());
    }

    /// Queues the mark of `block`, whose valid copies disagree. No write to it may be in the window.
    pub fn add_conflict(&mut self, block: u64) {
        self.mark_lost(Extent::from_block(block));
        let UnmarkedConflicts { exact, possible } = &mut self.conflicts;
        for blocks in [exact, possible, &mut self.unsequenced_marks] {
            blocks.insert_range(block..block + 1);
        }
    }

    pub fn has_unsequenced_marks(&self) -> bool {
        !self.unsequenced_marks.is_empty()
    }

    pub fn find_unsequenced_mark(&self) -> Option<Extent> {
        let first_block = self.unsequenced_marks.iterate_from(0).next()?;
        let blocks = first_block..first_block + MAX_MESSAGE_BLOCKS;
        self.unsequenced_marks.iterate_ranges(blocks).next().map(Extent::from_range)
    }

    /// Any write makes the copies agree, so no mark may follow it.
    pub fn note_sequenced_write(&mut self, extent: Extent) {
        if self.has_unsequenced_marks() {
            self.unsequenced_marks.remove_range(extent.to_range());
        }
    }

    pub fn note_acknowledged_mark(&mut self, write: &Write) {
        self.mark_sequence = Some(write.sequence);
        self.note_stored_mark(write.extent, write.sequence);
    }

    /// Notes that the members have the mark of `extent`, which is not later than `sequence`.
    pub fn note_stored_mark(&mut self, extent: Extent, sequence: Sequence) {
        self.mark_sequence.get_or_insert(sequence);
        self.mark_lost(extent);
        self.remove_conflicts(extent);
    }

    fn remove_conflicts(&mut self, extent: Extent) {
        self.unsequenced_marks.remove_range(extent.to_range());
        for conflicts in [&mut self.conflicts, &mut self.unmigrated_conflicts] {
            conflicts.exact.remove_range(extent.to_range());
            conflicts.possible.remove_range(extent.to_range());
        }
    }

    /// Notes that all of `member_count` members have the same valid copy of `block`.
    pub fn note_verified(&mut self, block: u64, member_count: usize) {
        if member_count >= REPLICA_COUNT {
            self.clear_extent(Extent::from_block(block));
        } else if self.conflicts.exact.contains(block) {
            self.mark_lost(Extent::from_block(block));
        } else if !self.conflicts.possible.contains(block) {
            self.lost_blocks.remove_range(block..block + 1);
            self.inherited.listed_blocks.remove_range(block..block + 1);
        }
    }

    /// Notes that `blocks` are a hole on all of `member_count` members. Lost and conflicting blocks
    /// are left to `note_verified`.
    pub fn note_hole(&mut self, blocks: Range<u64>, member_count: usize) {
        let find_first = |set: &BlockSet| set.iterate_from(blocks.start).next();
        let limits = [&self.lost_blocks, &self.conflicts.exact].into_iter().filter_map(find_first);
        let verified = blocks.start..limits.fold(blocks.end, u64::min);
        if member_count >= REPLICA_COUNT {
            self.clear_extent(Extent::from_range(verified));
        } else {
            self.unchecked_blocks.remove_range(verified);
        }
    }

    /// Notes that `extent` is valid on every member. Returns whether any of it was suspect.
    pub fn clear_extent(&mut self, extent: Extent) -> bool {
        let is_suspect = self.has_suspect_block(extent.to_range());
        if is_suspect {
            self.remove_conflicts(extent);
            let Self { suspect_blocks, lost_blocks, unchecked_blocks, inherited, .. } = self;
            for blocks in
                [suspect_blocks, lost_blocks, unchecked_blocks, &mut inherited.listed_blocks]
            {
                blocks.remove_range(extent.to_range());
            }
        }
        is_suspect
    }

    /// Returns the next extent that the check must read.
    pub fn take_unchecked_extent(&mut self) -> Option<Extent> {
        let first_block = self.unchecked_blocks.iterate_from(0).next()?;
        let runs =
            self.unchecked_blocks.iterate_ranges(first_block..first_block + MAX_MESSAGE_BLOCKS);
        let blocks = first_block..runs.last()?.end;
        self.unchecked_blocks.remove_range(blocks.clone());
        Some(Extent::from_range(blocks))
    }

    /// Makes the check read the suspect blocks of `extent` again, after a member did not answer.
    pub fn repeat_extent(&mut self, extent: Extent) {
        let runs = self.suspect_blocks.iterate_ranges(extent.to_range());
        runs.for_each(|run| self.unchecked_blocks.insert_range(run));
    }

    /// Queues the lost blocks for another check if that is due.
    pub fn retry_lost_blocks(&mut self, now: Duration) {
        if !self.unchecked_blocks.is_empty() || self.is_check_pending || self.lost_blocks.is_empty()
        {
            self.last_check_time = now;
        } else if now >= self.last_check_time + self.retry_interval {
            self.unchecked_blocks.clone_from(&self.lost_blocks);
            (self.last_check_time, self.retry_interval) =
                (now, MAX_RETRY_INTERVAL.min(self.retry_interval * 2));
        }
    }

    /// Requires that no verification and no repair is running. Returns whether a check has ended.
    pub fn finish_check(&mut self) -> bool {
        let is_finished = self.is_check_pending && self.unchecked_blocks.is_empty();
        if is_finished {
            (self.is_check_pending, self.inherited) = (false, InheritedLosses::default());
        }
        is_finished
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::Content;

    #[test]
    fn any_number_of_conflicts_is_marked_exactly_and_leaves_no_intact_block_unreadable() {
        let mut tracker =
            LossTracker { checked_head: Some(GenerationId::NONE), ..LossTracker::default() };
        let conflicts = Vec::from_iter((0..100_000).map(|index| index * 64));
        conflicts.iter().for_each(|&block| tracker.add_conflict(block));
        let (mut marked_blocks, mut sequence) = (Vec::new(), Sequence::ZERO);
        while let Some(extent) = tracker.find_unsequenced_mark() {
            sequence = sequence.get_next();
            tracker.note_sequenced_write(extent);
            tracker.note_acknowledged_mark(&Write {
                sequence,
                extent,
                content: Content::ConflictMark,
            });
            marked_blocks.extend(extent.to_range());
        }
        assert_eq!(marked_blocks, conflicts);
        assert!(tracker.get_conflicting_blocks().is_empty());
        let summary = tracker.build_summary(GenerationId::NONE).unwrap();
        assert!(summary.collect_untrusted_blocks(sequence).is_empty());
    }
}
