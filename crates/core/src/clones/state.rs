//! A clone's parent and progress in the volume record.
//!
//! The map on the replicas is the authority. The record's progress decides only whether the parent
//! may be deleted, and whether an owner needs the layer. A promotion and a rebuild forget it.

use super::MapLayout;
use crate::{
    block::BLOCK_LENGTH,
    format::{ActiveFormat, Feature, Gated},
    id::{Name, SnapshotId, VolumeId},
    record::{Availability, VolumeRecord},
    snapshot::{Snapshot, SnapshotArea},
};

/// It never changes, and each replica stores it from its creation.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct CloneParent {
    pub volume_id: VolumeId,
    /// The name at the clone's creation. Only `volume_id` identifies the volume.
    pub volume_name: Name,
    pub snapshot_id: SnapshotId,
    pub snapshot_name: Name,
    pub size_bytes: u64,
    /// The first block of the clone's map. The clone can grow up to it.
    pub map_block: u64,
}

impl CloneParent {
    /// Returns the parent of a new clone of `snapshot`, and that clone's snapshot area. The map takes
    /// the start of `area`, so the clone can be as large as any volume with that area.
    pub fn new(
        volume: &VolumeRecord,
        snapshot: &Snapshot,
        area: SnapshotArea,
    ) -> (Self, SnapshotArea) {
        let parent = Self {
            volume_id: volume.volume.id,
            volume_name: volume.name.clone(),
            snapshot_id: snapshot.id,
            snapshot_name: snapshot.name.clone(),
            size_bytes: snapshot.size_bytes,
            map_block: area.first_block,
        };
        let first_block = parent.get_layout().get_pages().end;
        (parent, SnapshotArea { first_block, ..area })
    }

    pub fn get_layout(&self) -> MapLayout {
        let block_count = self.size_bytes.div_ceil(BLOCK_LENGTH);
        MapLayout { header_block: self.map_block, block_count }
    }

    pub fn get_max_clone_bytes(&self) -> u64 {
        self.map_block * BLOCK_LENGTH
    }

    /// Returns whether `record`, which is of the parent's volume, shows the snapshot as gone or damaged.
    pub fn is_lost(&self, record: &VolumeRecord) -> bool {
        let list = &record.snapshots;
        let is_outdated =
            matches!(record.status.report.availability, Availability::MetadataOutdated { .. });
        !list.is_unconfirmed
            && !is_outdated
            && self.find_snapshot(record).is_none_or(|snapshot| list.is_damaged(snapshot))
    }

    /// Returns the snapshot among those that `record` lists.
    pub fn find_snapshot<'a>(&self, record: &'a VolumeRecord) -> Option<&'a Snapshot> {
        let mut snapshots = record.snapshots.published.iter();
        snapshots.find(|it| record.volume.id == self.volume_id && it.id == self.snapshot_id)
    }
}

impl std::fmt::Display for CloneParent {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{}@{}", self.volume_name, self.snapshot_name)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct CopyProgress {
    /// No block before this one is unset. `None` until an owner has read the map. It stays at the
    /// last block until every assigned replica has the whole copy.
    pub cursor: Option<u64>,
    /// Why the copy waits, or has skipped blocks.
    pub error: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct CloneState {
    pub parent: CloneParent,
    /// An operator waits for the copy, so no rate limits it.
    pub is_urgent: bool,
    /// The owner changes this.
    pub progress: CopyProgress,
    /// Every block that a client has zeroed has its mark, so the copy can restart at block 0. Owners of
    /// format 6 omit the marks below the cursor, and a flat clone's pages are freed.
    pub has_all_marks: Option<Gated<bool, 7>>,
}

impl CloneState {
    /// Returns the state of a clone whose progress is unknown.
    pub fn new(parent: CloneParent) -> Self {
        Self { parent, is_urgent: false, progress: CopyProgress::default(), has_all_marks: None }
    }

    /// Returns the state of a clone that has never had an owner.
    pub fn for_new_clone(parent: CloneParent, format: &ActiveFormat) -> Self {
        Self {
            progress: CopyProgress { cursor: Some(0), error: None },
            has_all_marks: format.gate_value(Feature::CompleteZeroMarks, true).ok(),
            ..Self::new(parent)
        }
    }

    pub fn store_progress(&mut self, progress: CopyProgress) {
        self.progress = progress;
        if self.is_flat() {
            self.has_all_marks = None;
        }
    }

    /// Returns whether the copy is flat, or waits for a replica, or lacks only its last block.
    pub fn is_at_last_block(&self) -> bool {
        self.progress.cursor >= Some(self.parent.get_layout().block_count - 1)
    }

    pub fn is_flat(&self) -> bool {
        self.progress.cursor >= Some(self.parent.get_layout().block_count)
    }
}

impl VolumeRecord {
    /// Returns whether the volume is a clone that may have unset blocks.
    pub fn needs_parent(&self) -> bool {
        self.clone_state.as_ref().is_some_and(|state| !state.is_flat())
    }

    /// Returns whether the parent must not be deleted. A quarantined replica may have unset blocks, and
    /// an operator can still keep its history.
    pub fn is_parent_pinned(&self) -> bool {
        self.needs_parent()
            || (self.clone_state.is_some() && !self.membership.quarantined.is_empty())
    }

    /// Returns the size up to which the volume can grow.
    pub fn get_max_size_bytes(&self) -> u64 {
        match &self.clone_state {
            Some(state) => state.parent.get_max_clone_bytes(),
            None => self.volume.get_max_size_bytes(),
        }
    }
}
