//! Group snapshots: one point in time on several volumes, whose owners may be different processes.
//!
//! Invariants:
//! - A group snapshot holds no write that was sent after the acknowledgement of a write that it lacks.
//!   Each owner holds new writes from before it reports `Holding` until after it has seen `Released`,
//!   and creates its snapshot meanwhile. So all of them hold at the moment of the requester's change
//!   to `Released`. A snapshot has only writes from before that moment, and lacks none that was
//!   acknowledged before it. No clock is involved: a timeout only aborts.
//! - It exists on all volumes or on none. A record hides the snapshot while it has the request, and
//!   one transaction, the **commit**, replaces all requests by open creations. That needs `Taken` in
//!   each record, so any process may abort the request in any single one.
//! - A listed snapshot survives a restore of etcd. An owner deletes only a snapshot that is tentative
//!   in the directory, for a stored `Aborted`, and clears that flag before it lists the snapshot.
//! - No snapshot of a group is complete before every volume has listed its own. So a promotion,
//!   or a restore or loss of etcd, can split only a group whose snapshots are all unconfirmed.

use super::{
    Snapshot, SnapshotArea, SnapshotError, SnapshotList, SnapshotRequest, request_creation,
};
use crate::{
    format::Gated,
    id::{Name, SnapshotId, VolumeId},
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
    /// The changes are the commit.
    Committing,
    /// This member has given up the attempt. The next one should follow after a pause.
    Aborted {
        member_index: usize,
    },
    /// The records are unchanged, and show the commit. `GroupCreation::confirm_records` continues.
    Committed,
}

/// What `GroupCreation::confirm_records` has done.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ConfirmationStep {
    /// The records are unchanged, and this member's owner must change its directory next.
    Waiting { member_index: usize },
    /// The changes end the open creations.
    Confirming,
    /// The records are unchanged. Each snapshot is complete, and stays so after a loss of etcd.
    Confirmed,
}

/// One command's attempts to create a group snapshot.
#[derive(Clone, Debug)]
pub struct GroupCreation {
    pub group_id: Gated<u64>,
    pub created_millis: u64,
    /// Each volume, with the name of its snapshot.
    pub members: Vec<(VolumeId, Name)>,
    /// The snapshot of each member, once all have reported theirs in this attempt. After the loss of a
    /// request, an owner also lists the snapshot of an attempt whose hold has failed.
    taken_ids: Vec<SnapshotId>,
}

impl GroupCreation {
    pub fn new(group_id: Gated<u64>, created_millis: u64, members: Vec<(VolumeId, Name)>) -> Self {
        Self { group_id, created_millis, members, taken_ids: Vec::new() }
    }

    fn find_phase<'a>(&self, record: &'a VolumeRecord) -> Option<&'a GroupPhase> {
        let request = record.snapshots.group.as_deref()?;
        (request.group_id == *self.group_id).then_some(&request.phase)
    }

    /// Returns the snapshot that the record of a member lists for the commit.
    pub fn find_snapshot<'a>(&self, record: &'a VolumeRecord) -> Option<&'a Snapshot> {
        record.snapshots.published.iter().find(|snapshot| {
            snapshot.group_id == Some(self.group_id)
                && (self.taken_ids.is_empty() || self.taken_ids.contains(&snapshot.id))
        })
    }

    /// Returns whether `record` has the commit of a `GroupStep::Committing`.
    pub fn shows_commit(&self, record: &VolumeRecord) -> bool {
        let member = self.members.iter().find(|(id, _)| *id == record.volume.id);
        let is_open = member.is_some_and(|(_, name)| {
            record.snapshots.open_creations.get(name) == Some(&self.created_millis)
        });
        !self.taken_ids.is_empty()
            && !self.has_request(record)
            && (is_open || self.find_snapshot(record).is_some())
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
        &mut self,
        records: &mut [VolumeRecord],
        new_area: SnapshotArea,
    ) -> Result<GroupStep, (usize, SnapshotError)> {
        // A user may already have deleted the snapshots of the others.
        if records.iter().any(|record| self.shows_commit(record)) {
            return Ok(GroupStep::Committed);
        }
        let is_active = |record: &VolumeRecord| {
            self.find_phase(record).is_some_and(|it| *it != GroupPhase::Aborted)
        };
        if !records.iter().any(is_active) {
            self.taken_ids.clear();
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
        self.taken_ids.clear();
        for VolumeRecord { snapshots: list, .. } in records {
            let request = list.group.as_mut().expect("each request is active");
            if let Some(phase) = request.phase.get_successor() {
                request.phase = phase;
            } else if let GroupPhase::Taken(snapshot) = request.phase.clone() {
                list.group = None;
                list.open_creations.insert(snapshot.name, self.created_millis);
                self.taken_ids.push(snapshot.id);
            }
        }
        Ok(if self.taken_ids.is_empty() { GroupStep::Advanced } else { GroupStep::Committing })
    }

    /// Like `advance_records`, for a command whose commit is stored. It fails if a snapshot is gone.
    pub fn confirm_records(
        &self,
        records: &mut [VolumeRecord],
    ) -> Result<ConfirmationStep, (usize, SnapshotError)> {
        let (mut open_ids, mut awaited_index) = (Vec::new(), None);
        for (member_index, (record, (_, name))) in records.iter().zip(&self.members).enumerate() {
            let list = &record.snapshots;
            let is_open = list.open_creations.contains_key(name);
            let is_current = !list.is_unconfirmed && !list.is_provisional;
            match self.find_snapshot(record).filter(|_| is_current) {
                Some(snapshot)
                    if is_open && list.requests.contains(&SnapshotRequest::Delete(snapshot.id)) =>
                {
                    return Err((member_index, SnapshotError::NotFound(name.clone())));
                }
                Some(snapshot) if is_open => open_ids.push((member_index, snapshot.id)),
                Some(snapshot)
                    if list.requests.contains(&SnapshotRequest::Confirm(snapshot.id)) =>
                {
                    awaited_index.get_or_insert(member_index);
                }
                Some(_) => {}
                None if is_open || !is_current => {
                    return Ok(ConfirmationStep::Waiting { member_index });
                }
                None => return Err((member_index, SnapshotError::NotFound(name.clone()))),
            }
        }
        for &(member_index, id) in &open_ids {
            records[member_index].snapshots.confirm_creation(&self.members[member_index].1, id);
        }
        Ok(match awaited_index {
            _ if !open_ids.is_empty() => ConfirmationStep::Confirming,
            Some(member_index) => ConfirmationStep::Waiting { member_index },
            None => ConfirmationStep::Confirmed,
        })
    }

    /// Requests the deletion of the committed snapshots, for a command that fails before any
    /// `ConfirmationStep::Confirming`. `records` are those of the members that still exist. Returns
    /// false, without a change, if the snapshots are unknown or one of them is complete or needed.
    pub fn withdraw_snapshots(&self, records: &mut [VolumeRecord]) -> bool {
        let find_id = |record: &VolumeRecord| {
            let index = self.members.iter().position(|(id, _)| *id == record.volume.id)?;
            let id = *self.taken_ids.get(index)?;
            let is_open = record.snapshots.open_creations.contains_key(&self.members[index].1);
            let is_complete = !is_open && self.find_snapshot(record).is_some();
            (!is_complete && !record.refuses_deletion(id)).then_some(id)
        };
        let Some(ids) = records.iter().map(find_id).collect::<Option<Vec<_>>>() else {
            return false;
        };
        for (VolumeRecord { snapshots: list, .. }, id) in records.iter_mut().zip(ids) {
            // An owner that has answered the request has ended the creation too.
            let is_open = list.open_creations.values().any(|&it| it == self.created_millis);
            if is_open && !list.requests.contains(&SnapshotRequest::Delete(id)) {
                list.requests.push(SnapshotRequest::Delete(id));
            }
        }
        true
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
