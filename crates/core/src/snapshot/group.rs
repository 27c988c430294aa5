//! Group snapshots: one point in time on several volumes, whose owners may be different processes.
//!
//! Invariants:
//! - A group snapshot holds no write that was sent after the acknowledgement of a write that it lacks.
//!   Each owner holds new writes from before it reports `Holding` until after it has seen `Released`,
//!   and creates its snapshot meanwhile. So all of them hold at the moment of the requester's change
//!   to `Released`. A snapshot has only writes from before that moment, and lacks none that was
//!   acknowledged before it. No clock is involved: a timeout only aborts.
//! - It exists on all volumes or on none. A record hides the snapshot while it has the request, and
//!   one transaction lists it in all records. That needs `Taken` in each, so any process may abort
//!   the request in any single record. An owner deletes a snapshot only for a stored `Aborted`.

use super::{
    Snapshot, SnapshotArea, SnapshotError, SnapshotList, SnapshotRequest, request_creation,
};
use crate::{
    format::Gated,
    id::{Name, VolumeId},
    record::VolumeRecord,
};

/// One transaction of etcd has at most 128 conditions, and each record needs three.
pub const MAX_GROUP_VOLUME_COUNT: usize = 32;

/// The requester and the owner take turns, in this order. The requester changes all records at once.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum GroupPhase {
    Requested,
    /// The owner can write.
    Writable,
    /// The volume may get its snapshot area, which limits its size for good.
    Approved,
    /// The owner could create the snapshot at once.
    Ready,
    HoldRequested,
    Holding,
    Released,
    /// The snapshot is durable, and writes were held until `Released`.
    Taken(Snapshot),
    /// The owner deletes the snapshot, if there is one, and then removes the request.
    Aborted,
}

impl GroupPhase {
    /// Returns the requester's answer, if the owner has reported this phase.
    fn get_successor(&self) -> Option<Self> {
        match self {
            Self::Writable => Some(Self::Approved),
            Self::Ready => Some(Self::HoldRequested),
            Self::Holding => Some(Self::Released),
            _ => None,
        }
    }

    /// Returns whether no owner can have begun the snapshot.
    fn precedes_hold(&self) -> bool {
        matches!(self, Self::Requested | Self::Writable | Self::Approved | Self::Ready)
    }
}

/// One volume's part in a group snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct GroupRequest {
    pub group_id: u64,
    pub name: Name,
    pub created_millis: u64,
    pub phase: GroupPhase,
}

impl GroupRequest {
    pub fn matches_snapshot(&self, snapshot: &Snapshot) -> bool {
        snapshot.group_id.as_deref() == Some(&self.group_id)
    }
}

impl SnapshotList {
    /// Returns the group's request, unless it is aborted.
    pub fn find_active_group(&self) -> Option<&GroupRequest> {
        self.group.as_deref().filter(|request| request.phase != GroupPhase::Aborted)
    }

    pub fn abort_group(&mut self) {
        let is_removed = self.group.take_if(|request| request.phase.precedes_hold()).is_some();
        self.group.iter_mut().for_each(|request| request.phase = GroupPhase::Aborted);
        if is_removed && self.list_requested_names().next().is_none() {
            self.requested_area = None;
        }
    }
}

/// What `GroupCreation::advance_records` has done.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum GroupStep {
    /// The records are unchanged, and this member must change next.
    Waiting {
        member_index: usize,
    },
    Submitted,
    Advanced,
    /// The changes list the snapshots.
    Committing,
    /// This member has given up the attempt. The next one should follow after a pause.
    Aborted {
        member_index: usize,
    },
    /// The records are unchanged, and list the snapshots.
    Committed,
}

/// One command's attempts to create a group snapshot. It has no state besides the records.
#[derive(Clone, Debug)]
pub struct GroupCreation {
    pub group_id: Gated<u64>,
    pub created_millis: u64,
    /// Each volume, with the name of its snapshot.
    pub members: Vec<(VolumeId, Name)>,
}

impl GroupCreation {
    fn find_phase<'a>(&self, record: &'a VolumeRecord) -> Option<&'a GroupPhase> {
        let request = record.snapshots.group.as_deref()?;
        (request.group_id == *self.group_id).then_some(&request.phase)
    }

    /// Returns the command's snapshot of the volume, once it is committed.
    pub fn find_snapshot<'a>(&self, record: &'a VolumeRecord) -> Option<&'a Snapshot> {
        let list = &record.snapshots;
        let snapshot = list.published.iter().find(|it| it.group_id == Some(self.group_id))?;
        // After a loss of the request, an owner lists the snapshot of any attempt as open.
        (!list.open_creations.contains_key(&snapshot.name)).then_some(snapshot)
    }

    pub fn has_request(&self, record: &VolumeRecord) -> bool {
        self.find_phase(record).is_some()
    }

    pub fn abort_request(&self, record: &mut VolumeRecord) {
        if self.has_request(record) {
            record.snapshots.abort_group();
        }
    }

    /// Takes the requester's next step. `records` has one for each member, and the caller stores
    /// their changes in one transaction. The error has the index of the member that refuses.
    pub fn advance_records(
        &self,
        records: &mut [VolumeRecord],
        new_area: SnapshotArea,
    ) -> Result<GroupStep, (usize, SnapshotError)> {
        // A user may already have deleted the snapshots of the others.
        if records.iter().any(|record| self.find_snapshot(record).is_some()) {
            return Ok(GroupStep::Committed);
        }
        let is_active = |record: &VolumeRecord| {
            self.find_phase(record).is_some_and(|it| *it != GroupPhase::Aborted)
        };
        if !records.iter().any(is_active) {
            return self.submit_requests(records, new_area);
        }
        if let Some(member_index) = records.iter().position(|record| !is_active(record)) {
            records.iter_mut().for_each(|record| self.abort_request(record));
            return Ok(GroupStep::Aborted { member_index });
        }
        let is_reported = |phase: &GroupPhase| {
            phase.get_successor().is_some() || matches!(phase, GroupPhase::Taken(_))
        };
        let awaited = records.iter().position(|it| !self.find_phase(it).is_some_and(is_reported));
        if let Some(member_index) = awaited {
            return Ok(GroupStep::Waiting { member_index });
        }
        let mut step = GroupStep::Advanced;
        for VolumeRecord { snapshots: list, .. } in records {
            let request = list.group.as_mut().expect("each request is active");
            if let Some(phase) = request.phase.get_successor() {
                request.phase = phase;
            } else if let GroupPhase::Taken(snapshot) = request.phase.clone() {
                list.requests.push(SnapshotRequest::Confirm(snapshot.id));
                list.published.push(snapshot);
                (list.group, step) = (None, GroupStep::Committing);
            }
        }
        Ok(step)
    }

    fn submit_requests(
        &self,
        records: &mut [VolumeRecord],
        new_area: SnapshotArea,
    ) -> Result<GroupStep, (usize, SnapshotError)> {
        if let Some(member_index) = records.iter().position(|it| it.snapshots.group.is_some()) {
            return Ok(GroupStep::Waiting { member_index });
        }
        for (index, (record, (_, name))) in records.iter_mut().zip(&self.members).enumerate() {
            let (name, created_millis) = (name.clone(), self.created_millis);
            request_creation(record, name.clone(), created_millis, new_area)
                .map_err(|error| (index, error))?;
            // The group's request replaces that of a single snapshot, and has the same conditions.
            record.snapshots.requests.pop();
            let phase = GroupPhase::Requested;
            record.snapshots.group = Some(self.group_id.map(|group_id| GroupRequest {
                group_id,
                name,
                created_millis,
                phase,
            }));
        }
        Ok(GroupStep::Submitted)
    }
}
