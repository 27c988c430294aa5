//! The specification of reverts and imports.
//!
//! An intent ends only when the volume equals its snapshot, and an import starts only then. No client
//! but the importer gets a reply between the first change under an intent and its end. To the
//! registers, a revert is one write of every sector. The volume is zero past its size whenever its
//! directory is written without an active intent or a damaged snapshot.

use std::ops::Range;

use mirrorvol_core::{
    block::Extent,
    counter::{Epoch, Sequence},
    id::SnapshotId,
    lineage::GenerationId,
    record::VolumeRecord,
    replica::{Content, Fence, Write},
    snapshot::{
        GroupPhase, IntentState, RevertIntent, RevertObstacle, RevertOutcome, RevertStage,
        SnapshotRequest,
    },
};

use super::{DIRECTORY_ENTRY_BYTES, Oracle, PAGE_BLOCKS, ReplicaSnapshot};
use crate::{
    content::{BLOCK_SECTORS, SECTOR_BYTES, Stamp},
    oracle::{OperationKind, register::Instant, requests::PendingRequest},
    violation::{CheckResult, ensure},
};

/// No client's write has a stamp from this one on.
const FIRST_REVERT_STAMP: u32 = 1 << 31;
/// No revert has an id from this one on.
const FIRST_TAIL_ID: u64 = 1 << 30;

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Event {
    Directory(Option<RevertIntent>),
    /// A write to the volume's own blocks, under an intent that the owner of `epoch` has stored.
    Change {
        intent: RevertIntent,
        epoch: Epoch,
    },
}

#[derive(Clone, Debug, Default, Hash)]
pub struct RevertModel {
    /// Empty until the first intent. A replayed write has an item for each fence.
    events: Vec<(Sequence, Fence, Event)>,
    /// The write of each `Event::Change`, and each block that was saved for one.
    changed_extents: Vec<(Sequence, Extent)>,
    /// The owner's epoch, the image indexes and the time of each write that its client has abandoned.
    abandoned_writes: Vec<(Epoch, Range<usize>, Instant)>,
}

impl RevertModel {
    /// An owner defers its clients' writes until its revert has ended. So the revert of the owner of
    /// `epoch` counts as started when such a write of the sector `index` was abandoned.
    fn find_start_time(&self, epoch: Epoch, index: usize, now: Instant) -> Instant {
        let deferred =
            self.abandoned_writes.iter().filter(|it| it.0 == epoch && it.1.contains(&index));
        deferred.map(|it| it.2).fold(now, Instant::min)
    }
}

fn get_stamp(revert_id: u64) -> Stamp {
    Stamp(FIRST_REVERT_STAMP + u32::try_from(revert_id).expect("the simulator's ids are small"))
}

fn get_tail_stamp(sequence: Sequence) -> Stamp {
    get_stamp(FIRST_TAIL_ID + sequence.0)
}

impl Event {
    fn find_active_intent(self) -> Option<RevertIntent> {
        let Self::Directory(intent) = self else { return None };
        intent.filter(|it| !matches!(it.state, IntentState::Completed | IntentState::Undone))
    }
}

impl Oracle {
    /// Returns whether a revert or an import has written or saved `block` between the creations of `old` and `new`.
    pub(super) fn is_reverted_between(&self, block: u64, old: SnapshotId, new: SnapshotId) -> bool {
        let [start, end] = [old, new].map(|id| self.snapshots.creations[&id].0);
        self.snapshots.reverts.changed_extents.iter().any(|(sequence, extent)| {
            (start..end).contains(sequence) && extent.to_range().contains(&block)
        })
    }

    pub(in crate::oracle) fn record_abandoned_write(
        &mut self,
        request: &PendingRequest,
        now: Instant,
    ) {
        let is_write = matches!(
            request.operation.kind,
            OperationKind::Write | OperationKind::WriteZeros { .. }
        );
        if is_write && self.snapshots.has_creations() {
            let indexes = self.layout.find_indexes(request.operation.sectors.clone());
            self.snapshots.reverts.abandoned_writes.push((request.epoch, indexes, now));
        }
    }

    /// `write` stores the map page `page_index` under `intent`. The blocks that it has saved for the
    /// revert stay marked, even if their own writes never follow.
    fn record_saved_blocks(
        &mut self,
        write: &Write,
        page_index: u64,
        intent: RevertIntent,
        after: &ReplicaSnapshot,
    ) {
        let Content::Data(page) = &write.content else { return };
        for (block, entry) in (page_index * PAGE_BLOCKS..).zip(page.to_data().as_chunks::<4>().0) {
            if *entry != [0; 4]
                && self.layout.get_block_stamps(&after.image, block)
                    != self.get_snapshot_block(intent.snapshot_id, block)
            {
                let saved = (write.sequence, Extent::from_block(block));
                self.snapshots.reverts.changed_extents.push(saved);
            }
        }
    }

    /// Returns the events in the history of `head` before `end`, newest first.
    fn list_revert_events(&self, head: GenerationId, end: Sequence) -> Vec<(Epoch, Event)> {
        let mut events = self.snapshots.reverts.events.clone();
        events.retain(|&(sequence, fence, _)| {
            sequence < end && self.snapshots.has_write(head, (fence, sequence))
        });
        events.sort_by_key(|&(sequence, fence, _)| std::cmp::Reverse((sequence, fence.epoch)));
        events.into_iter().map(|(_, fence, event)| (fence.epoch, event)).collect()
    }

    /// `after` is the replica that has just stored `write`.
    pub(in crate::oracle) fn check_revert_write(
        &mut self,
        write: &Write,
        after: &ReplicaSnapshot,
    ) -> CheckResult {
        let Some(area) = after.replica.volume.snapshot_area else { return Ok(()) };
        let is_directory = write.extent.first_block == area.get_directory_block();
        let stored = match &write.content {
            Content::Data(blocks) if is_directory => {
                RevertIntent::from_directory_block(&blocks.to_data())
            }
            Content::ConflictMark => return Ok(()),
            _ => None,
        };
        let page_index = area.find_page_index(write.extent.first_block);
        if (self.snapshots.reverts.events.is_empty() && stored.is_none())
            || (write.extent.first_block >= area.first_block
                && !is_directory
                && page_index.is_none())
        {
            return Ok(());
        }
        let (fence, summary) = (after.replica.fence, &after.replica.summary);
        let is_mixed = summary.resync_epoch.is_some();
        let head = if is_mixed { self.record.get_head_id() } else { summary.lineage.get_last_id() };
        let earlier = self.list_revert_events(head, write.sequence);
        let mut directories =
            earlier.iter().filter(|(_, event)| matches!(event, Event::Directory(_)));
        let previous =
            directories.next().and_then(|&(epoch, it)| Some((epoch, it.find_active_intent()?)));
        if let Some(page_index) = page_index {
            previous.inspect(|it| self.record_saved_blocks(write, page_index, it.1, after));
            return Ok(());
        }
        let event = match (is_directory, previous) {
            (true, _) => Event::Directory(stored),
            (false, Some((epoch, intent))) => {
                let same = directories.take_while(|it| it.1 == Event::Directory(Some(intent)));
                Event::Change { intent, epoch: same.last().map_or(epoch, |it| it.0) }
            }
            (false, None) => {
                self.register_tail_zeros(write, after);
                return Ok(());
            }
        };
        if is_directory && !is_mixed && event.find_active_intent().is_none() {
            self.check_zero_tail(write, after)?;
        }
        if !self.snapshots.reverts.events.contains(&(write.sequence, fence, event)) {
            self.snapshots.reverts.events.push((write.sequence, fence, event));
            if !is_directory {
                self.snapshots.reverts.changed_extents.push((write.sequence, write.extent));
            }
        }
        match (event, previous.map(|it| it.1)) {
            (Event::Change { intent, epoch }, _)
                if intent.state != IntentState::Importing || epoch != fence.epoch =>
            {
                let blocks = write.extent.to_range();
                let sectors = blocks.start * BLOCK_SECTORS..blocks.end * BLOCK_SECTORS;
                self.register_revert(intent, after, self.layout.find_indexes(sectors));
            }
            _ if is_mixed => {}
            (Event::Directory(Some(new)), previous)
                if new.state == IntentState::Importing && previous != Some(new) =>
            {
                self.check_equal_content(new, after)?;
            }
            (Event::Directory(Some(new)), Some(previous))
                if event.find_active_intent().is_none()
                    && (new.revert_id, new.snapshot_id)
                        == (previous.revert_id, previous.snapshot_id) =>
            {
                self.check_equal_content(previous, after)?;
                self.register_revert(previous, after, 0..self.registers.len());
            }
            _ => {}
        }
        Ok(())
    }

    /// Returns the image indexes of the sectors past the volume's size.
    fn find_tail_indexes(&self, after: &ReplicaSnapshot) -> Range<usize> {
        let size_bytes = self.record.volume.size_bytes.max(after.replica.volume.size_bytes);
        self.layout.find_indexes(size_bytes / SECTOR_BYTES..u64::MAX)
    }

    /// A partly resynced replica may have an import's blocks without its intent.
    fn register_tail_zeros(&mut self, write: &Write, after: &ReplicaSnapshot) {
        let (stamp, blocks) = (get_tail_stamp(write.sequence), write.extent.to_range());
        for index in self.find_tail_indexes(after) {
            if blocks.contains(&self.layout.get_block(index))
                && self.registers[index].is_stale(Stamp::ZERO)
            {
                let now = self.advance_clock();
                self.registers[index].start_write(stamp, Stamp::ZERO, now);
                self.registers[index].abandon_write(stamp, now);
            }
        }
    }

    /// `write` stores a directory without an active intent.
    fn check_zero_tail(&self, write: &Write, after: &ReplicaSnapshot) -> CheckResult {
        if let Content::Data(blocks) = &write.content {
            let mut entries = blocks.data.as_chunks::<DIRECTORY_ENTRY_BYTES>().0.iter();
            // The last byte has the flags: 1 if the snapshot is deleted, and 2 if it is damaged.
            if entries.by_ref().take_while(|it| it[..8] != [0; 8]).any(|it| it[10] & 3 == 2) {
                return Ok(());
            }
        }
        for index in self.find_tail_indexes(after) {
            let (stamp, sector) = (after.image[index], || self.layout.describe_sector(index));
            ensure!(
                stamp.matches(Stamp::ZERO),
                WrongRevert,
                "{} is past the size, but {stamp:?}",
                sector()
            );
        }
        Ok(())
    }

    fn register_revert(
        &mut self,
        intent: RevertIntent,
        after: &ReplicaSnapshot,
        indexes: Range<usize>,
    ) {
        // A rebuilt record accepts a creation before it shows the revert, which then precedes that.
        for request in &self.record.snapshots.requests {
            if let SnapshotRequest::Create { created_millis, .. } = request {
                self.snapshots.requests.entry(*created_millis).and_modify(|it| it.1.clear());
            }
        }
        // A revert can run between two attempts of a group, and the next one is checked from its own start.
        // A rebuilt record also accepts a group first, which is then checked from the revert's end.
        let list = &self.record.snapshots;
        let is_preparing = |phase: &GroupPhase| {
            matches!(phase, GroupPhase::Requested | GroupPhase::Writable | GroupPhase::Approved)
        };
        if let Some(created_millis) = self.snapshots.last_group_millis
            && list.group.as_ref().is_none_or(|it| is_preparing(&it.phase))
            && list.open_creations.values().all(|&it| it != created_millis)
            && list.published.iter().all(|it| it.created_millis != created_millis)
        {
            self.snapshots.requests.remove(&created_millis);
        }
        let now = self.advance_clock();
        let (stamp, image) =
            (get_stamp(intent.revert_id), &self.snapshots.creations[&intent.snapshot_id].1);
        for index in indexes {
            let stored = after.image[index];
            let is_unset = self.parent.resolve_stamp(index, stored).0 != stored;
            // In a clone, zeros without a mark stand for the parent's content.
            let values = match is_unset {
                true if intent.state == IntentState::RevertingWithZeros => {
                    self.parent.record_zeroing(index..index + 1);
                    vec![Stamp::ZERO, Stamp::PARENT]
                }
                true => vec![image[index]],
                false => vec![stored],
            };
            let start =
                self.snapshots.reverts.find_start_time(after.replica.fence.epoch, index, now);
            for value in values {
                self.registers[index].start_write_once(stamp, value, start, now);
            }
        }
    }

    fn check_equal_content(&self, intent: RevertIntent, after: &ReplicaSnapshot) -> CheckResult {
        let (id, (_, image)) = (intent.snapshot_id, &self.snapshots.creations[&intent.snapshot_id]);
        for (index, (&actual, &expected)) in after.image.iter().zip(image).enumerate() {
            ensure!(
                actual.matches(expected)
                    || self.parent.resolve_stamp(index, actual).0 == expected
                    || intent.state == IntentState::RevertingWithZeros
                        && actual == Stamp::ZERO
                        && self.may_lose_snapshot_block(id, self.layout.get_block(index)),
                WrongRevert,
                "{intent:?} finds {actual:?}, not {expected:?}, in {}",
                self.layout.describe_sector(index)
            );
        }
        Ok(())
    }

    /// Returns the last change in the head's history, unless the end of its intent follows it.
    fn find_unfinished_change(&self) -> Option<(Epoch, Event)> {
        let mut events =
            self.list_revert_events(self.record.get_head_id(), Sequence::MAX).into_iter();
        let last = events.find(|(_, event)| event.find_active_intent().is_none());
        last.filter(|(_, event)| matches!(event, Event::Change { .. }))
    }

    /// Checks the successful reply to a request that the owner of `request_epoch` received.
    pub(in crate::oracle) fn check_revert_reply(&self, request_epoch: Epoch) -> CheckResult {
        let Some((_, Event::Change { intent, epoch })) = self.find_unfinished_change() else {
            return Ok(());
        };
        let is_importer = intent.state == IntentState::Importing && request_epoch == epoch;
        // Without both the record and the directory, nothing shows the revert.
        let has_no_trace = self.record.snapshots.find_active_revert().is_none()
            && (self.may_be_damaged(intent.snapshot_id));
        ensure!(
            request_epoch < epoch || is_importer || has_no_trace,
            WrongRevert,
            "a client of {request_epoch:?} was served during {intent:?}"
        );
        Ok(())
    }

    /// Checks what an owner has published, and acknowledges a revert that has ended.
    pub(in crate::oracle) fn check_revert_stage(&mut self, previous: &VolumeRecord) -> CheckResult {
        let (old, new) =
            (previous.snapshots.revert.as_deref(), self.record.snapshots.revert.as_deref());
        let is_published = self.record.membership.owner.is_some()
            && previous.membership.epoch == self.record.membership.epoch
            && previous.version < self.record.version;
        let Some(revert) = new.filter(|_| old != new && is_published).cloned() else {
            return Ok(());
        };
        let events = self.list_revert_events(self.record.get_head_id(), Sequence::MAX);
        let state = events.iter().find_map(|&(_, event)| match event {
            Event::Directory(Some(intent)) if intent.revert_id == revert.id => Some(intent.state),
            _ => None,
        });
        let has_changes = events.iter().any(|(_, event)| matches!(event, Event::Change { intent, .. } if intent.revert_id == revert.id));
        let target = revert.goal.get_snapshot_id().expect("the simulator imports only deltas");
        let is_valid = match revert.stage {
            RevertStage::Ended(RevertOutcome::Completed) => state == Some(IntentState::Completed),
            RevertStage::Ended(RevertOutcome::Cancelled | RevertOutcome::BaseChanged(_)) => {
                !has_changes || state == Some(IntentState::Undone) || self.is_restored()
            }
            RevertStage::Reverting(progress) => match progress.obstacle {
                Some(RevertObstacle::LostBlock(block)) => {
                    self.may_lose_snapshot_block(target, block) || self.has_corruption()
                }
                Some(RevertObstacle::DamagedSnapshot) => self.may_be_damaged(target),
                _ => true,
            },
            _ => true,
        };
        ensure!(is_valid, WrongRevert, "{revert:?} is published, and its intent is {state:?}");
        if matches!(revert.stage, RevertStage::Ended(_))
            && matches!(state, Some(IntentState::Completed | IntentState::Undone))
        {
            let now = self.advance_clock();
            self.registers
                .iter_mut()
                .for_each(|it| it.acknowledge_write(get_stamp(revert.id), 0, now));
        }
        Ok(())
    }
}
