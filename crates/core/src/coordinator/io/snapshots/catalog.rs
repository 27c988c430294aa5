//! The directory with its headers, and the change that the record's requests need next.

use super::reclaimer::Goal;
use crate::{
    block::BLOCK_BYTES,
    id::{Name, SnapshotId},
    record::VolumeRecord,
    snapshot::{
        Directory, DirectoryEntry, Snapshot, SnapshotArea, SnapshotList, SnapshotRequest,
        decode_header,
    },
};

#[derive(Clone, Hash)]
pub struct Catalog {
    pub directory: Directory,
    /// One for each entry that is not deleted.
    snapshots: Vec<Snapshot>,
    slot_count: u16,
}

pub enum Change {
    Create {
        name: Name,
        created_millis: u64,
        slot: u16,
    },
    Delete(SnapshotId),
    /// Removes a deleted entry whose map is empty.
    FreeSlot(u16),
}

impl Catalog {
    /// `headers` has a block for each entry that is not deleted. A header is missing only after the
    /// promotion of a partly resynced replica. Such a snapshot has no name, and counts as deleted.
    pub fn new(area: &SnapshotArea, mut directory: Directory, headers: &[u8]) -> Self {
        let entries = directory.0.iter_mut().filter(|entry| !entry.is_deleted);
        let snapshots = entries.zip(headers.chunks(BLOCK_BYTES)).filter_map(|(entry, header)| {
            let snapshot = decode_header(header).filter(|snapshot| snapshot.id == entry.id);
            entry.is_deleted = snapshot.is_none();
            snapshot
        });
        Self { snapshots: snapshots.collect(), directory, slot_count: area.slot_count }
    }

    /// A damaged map may name free pool blocks, which its deletion would trim under a new snapshot.
    /// So a creation is refused until all damaged snapshots are deleted and the area is swept.
    fn is_answered(&self, list: &SnapshotList, request: &SnapshotRequest) -> bool {
        match request {
            SnapshotRequest::Create { name, .. } => {
                self.snapshots.len() >= self.slot_count.into()
                    || self.snapshots.iter().any(|it| it.name == *name || list.is_damaged(it))
            }
            SnapshotRequest::Delete(id) => self.snapshots.iter().all(|it| it.id != *id),
        }
    }

    pub fn publish_snapshots(&self, list: &mut SnapshotList) {
        let mut requests = std::mem::take(&mut list.requests);
        requests.retain(|request| !self.is_answered(list, request));
        (list.requests, list.is_unconfirmed) = (requests, false);
        list.published.clone_from(&self.snapshots);
    }

    /// `reached_goal` is the goal of the reclaimer, if that has finished.
    pub fn choose_change(&self, list: &SnapshotList, reached_goal: Option<Goal>) -> Option<Change> {
        let entries = &self.directory.0;
        if let Some(entry) = entries.first().filter(|_| self.snapshots.is_empty()) {
            return Some(Change::Delete(entry.id));
        }
        if let Some(Goal::Merge { slot, .. }) = reached_goal {
            return Some(Change::FreeSlot(slot));
        }
        // A new snapshot needs an empty map.
        let is_swept = !entries.is_empty() || reached_goal == Some(Goal::Sweep);
        let is_free = |&slot: &u16| is_swept && entries.iter().all(|entry| entry.slot != slot);
        let mut requests = list.requests.iter().filter(|request| !self.is_answered(list, request));
        requests.find_map(|request| match request.clone() {
            SnapshotRequest::Create { name, created_millis } => Some(Change::Create {
                name,
                created_millis,
                slot: (0..self.slot_count).find(is_free)?,
            }),
            SnapshotRequest::Delete(id) => Some(Change::Delete(id)),
        })
    }

    /// Returns the slot and the snapshot that a creation adds, which gets `new_id`.
    pub fn apply_change(
        &mut self,
        change: Change,
        record: &VolumeRecord,
        new_id: SnapshotId,
    ) -> Option<(u16, &Snapshot)> {
        let entries = &mut self.directory.0;
        match change {
            Change::Create { name, created_millis, slot } => {
                let (size_bytes, epoch) = (record.volume.size_bytes, record.epoch);
                entries.push(DirectoryEntry {
                    id: new_id,
                    slot,
                    is_deleted: false,
                    is_damaged: false,
                });
                self.snapshots.push(Snapshot {
                    id: new_id,
                    name,
                    size_bytes,
                    created_millis,
                    epoch,
                });
                return Some(slot).zip(self.snapshots.last());
            }
            Change::Delete(id) => {
                self.snapshots.retain(|snapshot| snapshot.id != id);
                entries.iter_mut().for_each(|entry| entry.is_deleted |= entry.id == id);
                if self.snapshots.is_empty() {
                    entries.clear();
                }
            }
            Change::FreeSlot(slot) => entries.retain(|entry| entry.slot != slot),
        }
        None
    }
}
