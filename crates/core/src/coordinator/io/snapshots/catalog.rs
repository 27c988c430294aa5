//! The directory with its headers, and the change that they or the record's requests need next.

use std::collections::BTreeSet;

use bytes::Bytes;

use super::{
    operations::{build_trim, build_write},
    reclaimer::Goal,
};
use crate::{
    bitmap::BlockSet,
    block::{Extent, ZERO_BLOCK},
    coordinator::interface::IoRequest,
    format::Gated,
    id::{Name, SnapshotId},
    record::VolumeRecord,
    snapshot::{
        Directory, DirectoryEntry, GroupRequest, ImportedSnapshot, IntentState, Revert,
        RevertIntent, RevertStage, Snapshot, SnapshotArea, SnapshotList, SnapshotRequest,
        encode_header,
    },
};

/// Bounds the work and the writes of one repair. Client writes wait for them.
const MAX_EXAMINED_COUNT: usize = 1024;

#[derive(Clone, Copy, PartialEq, Hash)]
pub enum Source {
    Stored,
    /// No member has a valid directory, so every snapshot counts as damaged. An absent replica may
    /// have one, so that is not made permanent until a client's write or a request needs it.
    Lost,
}

#[derive(Clone, Hash)]
pub struct Catalog {
    area: SnapshotArea,
    pub directory: Directory,
    /// It is stored in the directory's block.
    pub revert_intent: Option<RevertIntent>,
    /// One for each entry that is not deleted.
    snapshots: Vec<Snapshot>,
    pub source: Source,
    /// Format 2 wrote no copy. A change of its own adds one, so that no deletion or write needs that space.
    has_copy: bool,
    /// The blocks whose stored content is not that of `build_block`.
    stale_blocks: BTreeSet<u64>,
}

pub enum Change {
    Create {
        name: Name,
        created_millis: u64,
        slot: u16,
        /// The import that it completes, and that import's id.
        import: Option<(u64, ImportedSnapshot)>,
        group_id: Option<Gated<u64>>,
    },
    Delete(SnapshotId),
    Confirm(SnapshotId),
    /// Clears `DirectoryEntry::is_tentative`.
    Keep(SnapshotId),
    /// Removes a deleted entry whose map is empty.
    FreeSlot(u16),
    RewriteDirectory,
    RewriteStaleBlocks,
    AddCopy,
    SetLossIntent(bool),
    SetRevertIntent(RevertIntent),
}

impl Catalog {
    pub fn new(
        area: SnapshotArea,
        directory: Directory,
        snapshots: Vec<Snapshot>,
        source: Source,
        has_copy: bool,
    ) -> Self {
        let (revert_intent, stale_blocks) = Default::default();
        Self { area, directory, revert_intent, snapshots, source, has_copy, stale_blocks }
    }

    pub fn list_snapshots(&self) -> &[Snapshot] {
        &self.snapshots
    }

    /// Returns the content that `block` must have, unless it belongs to a used map or to the pool.
    fn build_block(&self, block: u64) -> Option<Bytes> {
        let (area, entries) = (&self.area, &self.directory.0);
        let [directory_block, copy_block] = area.get_directory_blocks();
        if block == directory_block || (block == copy_block && self.has_copy) {
            let mut data = Vec::from(self.directory.to_block());
            self.revert_intent.inspect(|intent| intent.write_to_directory_block(&mut data));
            return Some(data.into());
        }
        let entry = entries.iter().find(|entry| area.get_header_block(entry.slot) == block);
        let snapshot = entry.and_then(|entry| self.snapshots.iter().find(|it| it.id == entry.id));
        let is_used = |entry: &DirectoryEntry| {
            area.get_map(entry.slot).contains(&block) || area.get_pool().contains(&block)
        };
        let zeros = (!entries.iter().any(is_used)).then(|| Bytes::from_static(&ZERO_BLOCK));
        snapshot.map(encode_header).or(zeros)
    }

    /// Notes the stored `content` of `block`, which is `None` if it is lost.
    pub fn compare_block(&mut self, block: u64, content: Option<Bytes>) {
        if self.build_block(block).is_some_and(|expected| Some(expected) != content) {
            self.stale_blocks.insert(block);
        }
    }

    /// Schedules a repair of those `lost_blocks` whose content the catalog determines.
    pub fn note_lost_blocks(&mut self, lost_blocks: &BlockSet) {
        let [_, copy_block] = self.area.get_directory_blocks();
        let examined = lost_blocks.iterate_from(self.area.first_block).take(MAX_EXAMINED_COUNT);
        for block in examined.chain(lost_blocks.iterate_from(copy_block)) {
            self.compare_block(block, None);
        }
    }

    /// No block of the volume or of a map may change while this is false.
    pub fn is_directory_stored(&self) -> bool {
        self.area.get_directory_blocks().iter().all(|block| !self.stale_blocks.contains(block))
    }

    pub fn needs_repair(&self) -> bool {
        self.source == Source::Stored && !self.stale_blocks.is_empty()
    }

    pub fn needs_copy(&self) -> bool {
        self.source == Source::Stored
            && !self.has_copy
            && self.directory.find_newest_layers().is_some()
    }

    /// Returns whether some entry's `has_loss_intent` differs from `expected`.
    pub fn needs_intent_change(&self, expected: bool) -> bool {
        self.directory.0.iter().any(|entry| entry.has_loss_intent != expected)
    }

    /// A damaged map may name free pool blocks, which its deletion would trim under a new snapshot.
    /// So a creation is refused until all damaged snapshots are deleted and the area is swept.
    fn is_answered(&self, request: &SnapshotRequest) -> bool {
        match request {
            SnapshotRequest::Create { name, .. } => {
                self.snapshots.len() >= self.area.get_max_snapshot_count().into()
                    || self.snapshots.iter().any(|it| it.name == *name)
                    || self.list_damaged().next().is_some()
            }
            SnapshotRequest::Delete(id) => self.snapshots.iter().all(|it| it.id != *id),
            SnapshotRequest::Confirm(id) => self.list_unconfirmed().all(|it| it.id != *id),
        }
    }

    /// After a rebuild or a promotion, `list` may lack the revert, or show damage that this history lacks.
    fn awaits_revert(&self, list: &SnapshotList, request: &SnapshotRequest) -> bool {
        let is_needed = |RevertIntent { revert_id, snapshot_id, .. }| {
            list.find_active_revert().is_none_or(|revert| revert.id != revert_id)
                || (*request == SnapshotRequest::Delete(snapshot_id)
                    && self.directory.find_layers(snapshot_id).is_some())
        };
        // Without its intent, a revert that is only requested counts as cancelled once its damaged
        // snapshot is gone, although it may have changed blocks.
        let hides_outcome = |revert: &Revert| {
            matches!(revert.stage, RevertStage::Requested { .. })
                && revert.goal.get_snapshot_id().map(SnapshotRequest::Delete).as_ref()
                    == Some(request)
        };
        list.conflicts_with_revert(request)
            || list.find_active_revert().is_some_and(hides_outcome)
            || self.revert_intent.filter(RevertIntent::is_active).is_some_and(is_needed)
    }

    pub fn list_damaged(&self) -> impl Iterator<Item = SnapshotId> {
        self.directory.0.iter().filter(|it| it.is_damaged && !it.is_deleted).map(|it| it.id)
    }

    fn list_unconfirmed(&self) -> impl Iterator<Item = &Snapshot> {
        self.select_snapshots(|entry| entry.is_unconfirmed)
    }

    fn select_snapshots(
        &self,
        is_selected: fn(&DirectoryEntry) -> bool,
    ) -> impl Iterator<Item = &Snapshot> {
        let entries = self.directory.0.iter().filter(move |entry| is_selected(entry));
        entries.filter_map(|entry| self.snapshots.iter().find(|snapshot| snapshot.id == entry.id))
    }

    /// Returns the snapshot that was created for `request`, and that no writable owner has listed.
    pub fn find_hidden_snapshot(&self, request: &GroupRequest) -> Option<&Snapshot> {
        self.select_snapshots(|entry| entry.is_tentative).find(|it| request.matches_snapshot(it))
    }

    /// Returns a tentative snapshot whose request was committed or lost. A writable owner publishes no
    /// list until it has cleared that flag, since a restore of etcd can bring the request back.
    pub fn find_snapshot_to_keep(&self, list: &SnapshotList) -> Option<SnapshotId> {
        let mut tentative = self.select_snapshots(|entry| entry.is_tentative);
        let is_hidden = |it: &Snapshot| list.group.iter().any(|group| group.matches_snapshot(it));
        tentative.find(|snapshot| !is_hidden(snapshot)).map(|snapshot| snapshot.id)
    }

    pub fn publish_snapshots(&self, list: &mut SnapshotList) {
        let hidden_id = list.group.as_ref().and_then(|it| Some(self.find_hidden_snapshot(it)?.id));
        list.published.clone_from(&self.snapshots);
        list.published.retain(|snapshot| Some(snapshot.id) != hidden_id);
        for Snapshot { id, name, created_millis, .. } in self.list_unconfirmed() {
            if !list.requests.contains(&SnapshotRequest::Confirm(*id)) && Some(*id) != hidden_id {
                list.open_creations.entry(name.clone()).or_insert(*created_millis);
            }
        }
        (list.damaged, list.is_unconfirmed) = (self.list_damaged().collect(), false);
        list.lost_ranges.retain(|&id, _| self.directory.find_layers(id).is_some());
    }

    pub fn remove_answered_requests(&self, list: &mut SnapshotList) {
        list.requests.retain(|request| !self.is_answered(request));
        list.remove_ended_creations();
    }

    /// `reached_goal` is the goal of the reclaimer, if that has finished.
    fn find_free_slot(&self, reached_goal: Option<Goal>) -> Option<u16> {
        let entries = &self.directory.0;
        // A new snapshot needs an empty map.
        let is_swept = !entries.is_empty() || reached_goal == Some(Goal::Sweep);
        (0..self.area.slot_count).find(|&slot| is_swept && entries.iter().all(|it| it.slot != slot))
    }

    /// Returns `None` if the snapshot of the list's group exists, or cannot be created now.
    pub fn plan_group_creation(
        &self,
        list: &SnapshotList,
        reached_goal: Option<Goal>,
    ) -> Option<Change> {
        let group = list.group.as_ref()?;
        let (name, created_millis) = (group.name.clone(), group.created_millis);
        let request = SnapshotRequest::Create { name: name.clone(), created_millis };
        let is_possible = self.is_directory_stored()
            && !self.is_answered(&request)
            && !self.awaits_revert(list, &request);
        let slot = self.find_free_slot(reached_goal).filter(|_| is_possible)?;
        let group_id = Some(group.clone().map(|request| request.group_id));
        Some(Change::Create { name, created_millis, slot, import: None, group_id })
    }

    pub fn choose_change(
        &self,
        list: &SnapshotList,
        reached_goal: Option<Goal>,
        has_client_writes: bool,
        has_loss_intent: bool,
        revert_change: Option<&RevertChange>,
    ) -> Option<Change> {
        let mut requests = list
            .requests
            .iter()
            .filter(|it| !self.is_answered(it) && !self.awaits_revert(list, it))
            .peekable();
        if !self.is_directory_stored() {
            let is_needed = self.needs_repair() || has_client_writes || requests.peek().is_some();
            return is_needed.then_some(Change::RewriteDirectory);
        }
        if self.needs_intent_change(has_loss_intent) {
            return Some(Change::SetLossIntent(has_loss_intent));
        }
        if let Some(id) = self.find_snapshot_to_keep(list) {
            return Some(Change::Keep(id));
        }
        if let Some(Goal::Merge { slot, .. }) = reached_goal {
            return Some(Change::FreeSlot(slot));
        }
        let find_slot = || self.find_free_slot(reached_goal);
        let requested = requests.find_map(|request| match request.clone() {
            SnapshotRequest::Create { name, created_millis } => Some(Change::Create {
                name,
                created_millis,
                slot: find_slot()?,
                group_id: None,
                import: None,
            }),
            SnapshotRequest::Delete(id) => Some(Change::Delete(id)),
            SnapshotRequest::Confirm(id) => Some(Change::Confirm(id)),
        });
        let requested = requested.or_else(|| match revert_change?.clone() {
            RevertChange::SetIntent(intent) => Some(Change::SetRevertIntent(intent)),
            RevertChange::CommitImport(id, snapshot) => Some(Change::Create {
                name: snapshot.name.clone(),
                created_millis: snapshot.created_millis,
                slot: find_slot()?,
                group_id: None,
                import: Some((id, snapshot)),
            }),
        });
        let repair = self.needs_repair().then_some(Change::RewriteStaleBlocks);
        requested.or(repair).or(self.needs_copy().then_some(Change::AddCopy))
    }

    /// Returns the writes that store the change. A created snapshot gets `new_id`.
    pub fn apply_change(
        &mut self,
        change: Change,
        record: &VolumeRecord,
        new_id: SnapshotId,
    ) -> Vec<IoRequest> {
        let (area, entries) = (self.area, &mut self.directory.0);
        let mut blocks = area.get_directory_blocks().to_vec();
        match change {
            Change::Create { name, created_millis, slot, import, group_id } => {
                let (id, size_bytes, epoch) =
                    (new_id, record.volume.size_bytes, record.membership.epoch);
                let is_unconfirmed =
                    group_id.is_some() || record.snapshots.open_creations.contains_key(&name);
                entries.push(DirectoryEntry {
                    id,
                    slot,
                    is_deleted: false,
                    is_damaged: false,
                    is_unconfirmed,
                    has_loss_intent: false,
                    is_tentative: group_id.is_some(),
                });
                let mut snapshot = Snapshot {
                    id,
                    name,
                    size_bytes,
                    created_millis,
                    epoch,
                    origin_id: None,
                    group_id,
                };
                if let Some((revert_id, import)) = import {
                    snapshot.size_bytes = import.size_bytes;
                    snapshot.origin_id = Some(Gated::from_decoded(import.origin_id));
                    let state = IntentState::Completed;
                    self.revert_intent = Some(RevertIntent { revert_id, snapshot_id: id, state });
                }
                self.snapshots.push(snapshot);
                // A directory with snapshots and without a copy must imply format 2. The copy of an
                // empty directory is zero, which looks like none.
                if !std::mem::replace(&mut self.has_copy, true) || entries.len() == 1 {
                    blocks.reverse();
                }
                blocks.insert(0, area.get_header_block(slot));
                // This is the last time at which all of them are known to be unused.
                blocks.splice(..0, self.stale_blocks.iter().copied());
            }
            Change::Delete(id) => {
                self.snapshots.retain(|snapshot| snapshot.id != id);
                for entry in entries.iter_mut().filter(|entry| entry.id == id) {
                    entry.is_deleted = true;
                    blocks.push(area.get_header_block(entry.slot));
                }
                if self.snapshots.is_empty() {
                    entries.clear();
                }
                self.revert_intent.take_if(|intent| intent.snapshot_id == id);
            }
            Change::Confirm(id) => {
                entries
                    .iter_mut()
                    .filter(|it| it.id == id)
                    .for_each(|it| it.is_unconfirmed = false);
            }
            Change::Keep(id) => {
                entries.iter_mut().filter(|it| it.id == id).for_each(|it| it.is_tentative = false);
            }
            Change::SetLossIntent(value) => {
                entries.iter_mut().for_each(|it| it.has_loss_intent = value)
            }
            Change::SetRevertIntent(intent) => self.revert_intent = Some(intent),
            Change::FreeSlot(slot) => entries.retain(|entry| entry.slot != slot),
            Change::AddCopy => (self.has_copy, blocks) = (true, blocks.split_off(1)),
            Change::RewriteDirectory => self.source = Source::Stored,
            Change::RewriteStaleBlocks => blocks = self.stale_blocks.iter().copied().collect(),
        }
        self.stale_blocks.retain(|block| !blocks.contains(block));
        let build_request = |block| match self.build_block(block) {
            Some(data) if data[..] != ZERO_BLOCK => build_write(block, data),
            _ => build_trim(Extent::from_block(block)),
        };
        blocks.into_iter().map(build_request).collect()
    }
}

/// A change of the directory.
#[derive(Clone, PartialEq, Hash)]
pub enum RevertChange {
    SetIntent(RevertIntent),
    CommitImport(u64, ImportedSnapshot),
}
