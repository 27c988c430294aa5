//! The owner's exact view of the blocks that `LostBlocks` summarizes in the record.
//!
//! A suspect block may lack a valid copy on some member. It stops being suspect only when a write
//! to it is acknowledged, or when it is verified on `REPLICA_COUNT` members.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use crate::{
    bitmap::BlockSet,
    block::{Checksum, Extent, MAX_MESSAGE_BLOCKS},
    lineage::GenerationId,
    lost_blocks::{
        Conflicts, LostBlocks, MAX_CLIENT_RUN_COUNT, MAX_EXACT_CONFLICT_BYTES,
        MAX_EXACT_CONFLICT_COUNT, cover_runs,
    },
    record::{REPLICA_COUNT, VolumeRecord},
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
}

#[derive(Clone, Default, Hash)]
pub struct LossTracker {
    suspect_blocks: BlockSet,
    /// A subset of `suspect_blocks`.
    lost_blocks: BlockSet,
    /// A subset of `suspect_blocks`.
    conflicts: Conflicts,
    /// See `LostBlocks::conflict_fingerprints`. Its blocks are in `conflicts`.
    fingerprints: BTreeMap<u64, BTreeSet<u32>>,
    /// The suspect blocks that the present check has yet to read.
    unchecked_blocks: BlockSet,
    /// The head of the present or last check. `None` until the record's extents are loaded.
    checked_head: Option<GenerationId>,
    inherited: InheritedLosses,
    /// Later blocks belong to the snapshots.
    client_block_count: u64,
    is_check_pending: bool,
    retry_interval: Duration,
    last_check_time: Duration,
}

impl LossTracker {
    /// Loads the record's extents once, and starts a check whenever the members have changed.
    pub fn follow_record(&mut self, record: &VolumeRecord) {
        self.client_block_count = record.volume.get_client_block_count();
        if self.checked_head.is_none() {
            record.lost_blocks.extents.iter().for_each(|&extent| self.mark_suspect(extent));
            self.conflicts = record.lost_blocks.collect_conflicts();
            self.fingerprints.clone_from(&record.lost_blocks.conflict_fingerprints);
            self.suspect_blocks.insert_all(&self.conflicts.possible);
            let (losses, inherited) = (&record.lost_blocks, &mut self.inherited);
            inherited.client_block_count = losses.count_client_blocks(self.client_block_count);
            inherited.area_block_count = losses.block_count - inherited.client_block_count;
            let runs = losses.client_runs.iter();
            runs.for_each(|run| inherited.listed_blocks.insert_range(run.to_range()));
        }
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
        let mut exact_conflicts = self.conflicts.exact.clone();
        while !exact_conflicts.compress_to(MAX_EXACT_CONFLICT_BYTES) {
            let runs = Vec::from_iter(exact_conflicts.iterate_ranges(0..u64::MAX));
            exact_conflicts.remove_range(runs[runs.len() * 3 / 4].start..u64::MAX);
        }
        let mut other_conflicts = self.conflicts.possible.clone();
        other_conflicts.remove_all(&exact_conflicts);
        Some(LostBlocks {
            block_count: count_blocks(0..client_end, self.inherited.client_block_count)
                + area_block_count,
            area_block_count,
            client_runs: client_runs.map(Extent::from_range).collect(),
            extents: cover_blocks(&self.suspect_blocks),
            exact_conflicts,
            conflicting_extents: cover_blocks(&other_conflicts),
            conflict_fingerprints: self.fingerprints.clone(),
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

    /// `checksums` are those of the valid copies.
    pub fn mark_conflicting(&mut self, block: u64, checksums: impl Iterator<Item = Checksum>) {
        // A known conflict without fingerprints may have had further copies.
        let is_new = !self.conflicts.possible.contains(block);
        if self.fingerprints.contains_key(&block)
            || (is_new && self.fingerprints.len() < MAX_EXACT_CONFLICT_COUNT)
        {
            self.fingerprints.entry(block).or_default().extend(checksums.map(|it| it.0 as u32));
        }
        self.mark_lost(Extent::from_block(block));
        self.conflicts.exact.insert_range(block..block + 1);
        self.conflicts.possible.insert_range(block..block + 1);
    }

    /// Notes that at least two members have a valid copy of `block`, and all those have `checksum`.
    /// If no conflicting copy had it, a write has ended the conflict. The block stays suspect.
    pub fn note_agreement(&mut self, block: u64, checksum: Checksum) {
        if self.fingerprints.get(&block).is_some_and(|it| !it.contains(&(checksum.0 as u32))) {
            self.fingerprints.remove(&block);
            self.conflicts.exact.remove_range(block..block + 1);
            self.conflicts.possible.remove_range(block..block + 1);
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
            self.fingerprints.retain(|block, _| !extent.to_range().contains(block));
            self.inherited.listed_blocks.remove_range(extent.to_range());
            let Self { suspect_blocks, lost_blocks, conflicts, unchecked_blocks, .. } = self;
            let Conflicts { exact, possible } = conflicts;
            for blocks in [suspect_blocks, lost_blocks, exact, possible, unchecked_blocks] {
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

    fn summarize_conflicts(blocks: impl Iterator<Item = u64>) -> Conflicts {
        let mut tracker =
            LossTracker { checked_head: Some(GenerationId::NONE), ..LossTracker::default() };
        blocks.for_each(|block| tracker.mark_conflicting(block, [2, 3].map(Checksum).into_iter()));
        tracker.build_summary(GenerationId::NONE).unwrap().collect_conflicts()
    }

    #[test]
    fn conflicts_in_the_record_include_no_intact_block() {
        let conflicts = summarize_conflicts((0..45_000).map(|index| index * 1024));
        assert_eq!((conflicts.exact.get_count(), conflicts.possible.get_count()), (45_000, 45_000));
    }

    #[test]
    fn conflicts_beyond_the_limit_stay_covered() {
        let mut blocks = (0..MAX_EXACT_CONFLICT_BYTES as u64).map(|index| index * 64);
        let conflicts = summarize_conflicts(blocks.clone());
        assert!(
            (MAX_EXACT_CONFLICT_BYTES / 2..=MAX_EXACT_CONFLICT_BYTES)
                .contains(&conflicts.exact.get_encoded_bytes())
        );
        assert!(blocks.all(|block| conflicts.possible.contains(block)));
    }

    /// Known issue: after a restore, only a fingerprint lets two members show that a write ended a conflict.
    #[test]
    #[should_panic(expected = "the overwritten block stays unreadable")]
    fn overwrite_ends_a_conflict_beyond_the_fingerprint_limit() {
        let (mut tracker, last_block) = (LossTracker::default(), MAX_EXACT_CONFLICT_COUNT as u64);
        (0..=last_block)
            .for_each(|it| tracker.mark_conflicting(it, [2, 3].map(Checksum).into_iter()));
        tracker.note_agreement(last_block, Checksum(4));
        let is_conflicting = tracker.get_conflicting_blocks().contains(last_block);
        assert!(!is_conflicting, "the overwritten block stays unreadable");
    }

    /// Known issue: the record has a size limit, so a new owner must also refuse the blocks in between.
    #[test]
    #[should_panic(expected = "the conflicts cover intact blocks")]
    fn conflicts_beyond_the_limit_cover_no_intact_block() {
        let block_count = MAX_EXACT_CONFLICT_BYTES as u64;
        let conflicts = summarize_conflicts((0..block_count).map(|index| index * 64));
        assert_eq!(
            conflicts.possible.get_count(),
            block_count,
            "the conflicts cover intact blocks"
        );
    }
}
