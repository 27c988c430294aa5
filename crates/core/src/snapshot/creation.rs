//! Ties the creation of a snapshot to the command that requested it, without a clock.
//!
//! A creation is **open** from its request until its requester has seen the snapshot. Only that
//! proves that the snapshot was taken during the command, for example while a file system was frozen.
//!
//! - An owner that cannot write removes the requests for creations. A live requester repeats its own.
//! - An open creation is listed. Without a snapshot, it stays until an owner shows that none can appear.
//! - The snapshot of an open creation is never deleted automatically: a restored record may lack its end.

use super::{
    GroupPhase, Snapshot, SnapshotArea, SnapshotError, SnapshotList, SnapshotRequest,
    request_creation,
};
use crate::{
    id::{Name, SnapshotId},
    record::{Availability, VolumeRecord},
};

/// One command's attempt to create a snapshot.
pub struct Creation {
    pub name: Name,
    pub created_millis: u64,
}

impl Creation {
    /// Adds the request unless it is present or executed, and returns it.
    pub fn submit_request(
        &self,
        record: &mut VolumeRecord,
        new_area: SnapshotArea,
    ) -> Result<SnapshotRequest, SnapshotError> {
        let (name, created_millis) = (self.name.clone(), self.created_millis);
        let request = SnapshotRequest::Create { name: name.clone(), created_millis };
        let list = &record.snapshots;
        if list.requests.contains(&request) || self.find_listed_snapshot(list).is_some() {
            return Ok(request);
        }
        let max_count = record.volume.snapshot_area.unwrap_or(new_area).get_max_snapshot_count();
        if list.iterate_pending().filter(|it| *it.0 != name).count() >= max_count.into() {
            return Err(SnapshotError::TooMany(max_count));
        }
        request_creation(record, name.clone(), created_millis, new_area)?;
        record.snapshots.open_creations.insert(name, created_millis);
        Ok(request)
    }

    /// Returns the command's snapshot once a write quorum has stored it.
    pub fn find_snapshot<'a>(&self, list: &'a SnapshotList) -> Option<&'a Snapshot> {
        self.find_listed_snapshot(list).filter(|_| !list.is_provisional)
    }

    /// An earlier command's snapshot of this name is no result of this one.
    fn find_listed_snapshot<'a>(&self, list: &'a SnapshotList) -> Option<&'a Snapshot> {
        list.find_snapshot(&self.name).ok().filter(|it| it.created_millis == self.created_millis)
    }

    /// If the snapshot is published, returns it, ends the creation, and requests that of the directory.
    pub fn confirm_snapshot(&self, list: &mut SnapshotList) -> Option<Snapshot> {
        let snapshot = self.find_snapshot(list)?.clone();
        list.confirm_creation(&self.name, snapshot.id);
        Some(snapshot)
    }
}

/// The part of a first creation that a writable owner does in the record. An area limits the volume's
/// size for good, so the volume gets it only when the snapshot can be written at once, and the
/// other volumes of its group are writable too.
pub fn answer_area_request(record: &mut VolumeRecord, can_allocate_blocks: bool) {
    let VolumeRecord { volume, snapshots: list, .. } = record;
    // A takeover during the first request has set it, and no scan runs without an area.
    list.is_loss_scan_pending &= volume.snapshot_area.is_some();
    let mut is_approved =
        list.requests.iter().any(|it| matches!(it, SnapshotRequest::Create { .. }));
    if let Some(request) = &mut list.group {
        if request.phase == GroupPhase::Requested && can_allocate_blocks {
            request.phase = GroupPhase::Writable;
        }
        is_approved |= request.phase == GroupPhase::Approved;
    }
    let Some(area) = list.requested_area.take().filter(|_| volume.snapshot_area.is_none()) else {
        return;
    };
    if volume.size_bytes > area.get_max_volume_bytes() {
        list.withdraw_creations();
    }
    if list.list_requested_names().next().is_none() {
        list.remove_ended_creations();
    } else if can_allocate_blocks && is_approved {
        volume.snapshot_area = Some(area);
    } else {
        list.requested_area = Some(area);
    }
}

impl SnapshotList {
    /// Yields the name and the request's time of each open creation that has no snapshot.
    pub fn iterate_pending(&self) -> impl Iterator<Item = (&Name, &u64)> {
        self.open_creations.iter().filter(|(name, _)| self.find_snapshot(name).is_err())
    }

    /// Ends the open creation of the published snapshot `id`, and requests that of the directory.
    pub(super) fn confirm_creation(&mut self, name: &Name, id: SnapshotId) {
        self.open_creations.remove(name);
        if !self.requests.contains(&SnapshotRequest::Confirm(id)) {
            self.requests.push(SnapshotRequest::Confirm(id));
        }
    }

    pub fn withdraw_creation(&mut self, name: &Name) {
        self.requests.retain(
            |it| !matches!(it, SnapshotRequest::Create { name: other, .. } if other == name),
        );
    }

    /// Otherwise a dead requester's snapshot would be taken whenever the replicas return.
    pub fn withdraw_blocked_creations(&mut self, availability: &Availability) {
        if matches!(availability, Availability::ReadOnly | Availability::Unavailable { .. }) {
            self.withdraw_creations();
        }
    }

    fn withdraw_creations(&mut self) {
        self.requests.retain(|request| !matches!(request, SnapshotRequest::Create { .. }));
        self.abort_group();
    }

    /// Requires that `published` is the directory of a writable owner which is not changing it.
    pub fn remove_ended_creations(&mut self) {
        let mut creations = std::mem::take(&mut self.open_creations);
        creations.retain(|name, _| {
            self.find_snapshot(name).is_ok() || self.list_requested_names().any(|it| it == name)
        });
        self.open_creations = creations;
    }
}
