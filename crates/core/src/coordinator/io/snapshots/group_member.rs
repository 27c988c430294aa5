//! The owner's part in a group snapshot. `snapshot::group` has the protocol and its invariants.

use std::time::Duration;

use super::{
    catalog::{Catalog, Change},
    reclaimer::Goal,
};
use crate::{
    coordinator::volume_access::VolumeAccess,
    snapshot::{GroupPhase, GroupRequest, SnapshotList},
};

/// Leaves 5 ms of the promised 50 for the resolution of timers.
const FIRST_HOLD_TIMEOUT: Duration = Duration::from_millis(45);
/// Two writes to etcd must fit into a hold. So after each one that has expired, the next attempt of
/// that group gets this multiple of its timeout, up to `MAX_HOLD_TIMEOUT`.
const HOLD_TIMEOUT_FACTOR: u32 = 4;
const MAX_HOLD_TIMEOUT: Duration = Duration::from_secs(1);
/// A request that stays in one phase for this long is aborted. A live requester repeats it.
const PHASE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Default, PartialEq, Hash)]
enum Hold {
    #[default]
    Idle,
    /// No client write has been queued since its start.
    Active {
        end_time: Duration,
    },
    /// It lasted until the snapshot was durable and the record had `GroupPhase::Released`.
    Completed,
    Failed,
}

#[derive(Clone, Default, Hash)]
pub struct GroupMember {
    hold: Hold,
    /// The record's request, and the end of its `PHASE_TIMEOUT`.
    request: Option<(GroupRequest, Duration)>,
    is_overdue: bool,
    /// The snapshot could be created at once.
    is_ready: bool,
    /// The group of the last hold that has expired, and the timeout of its next one.
    retry_timeout: Option<(u64, Duration)>,
}

fn is_hold_phase(phase: &GroupPhase) -> bool {
    matches!(phase, GroupPhase::HoldRequested | GroupPhase::Holding | GroupPhase::Released)
}

impl GroupMember {
    pub fn is_holding_writes(&self) -> bool {
        matches!(self.hold, Hold::Active { .. })
    }

    /// Must run in each pass, also for a volume without a snapshot area.
    pub fn follow_record(&mut self, volume: &mut VolumeAccess) {
        let request = volume.get_record().snapshots.find_active_group();
        if request != self.request.as_ref().map(|(request, _)| request) {
            if !request.is_some_and(|request| is_hold_phase(&request.phase)) {
                self.hold = Hold::Idle;
            }
            self.request = request.map(|it| (it.clone(), volume.get_time() + PHASE_TIMEOUT));
            (self.is_overdue, self.is_ready) = (false, false);
            volume.get_context().request_control();
        }
        if let Some((_, end_time)) = self.request
            && !self.is_overdue
            && volume.get_context().poll_deadline(end_time)
        {
            self.is_overdue = true;
            volume.get_context().request_control();
        }
    }

    /// Starts and ends the hold, and returns the change that the group needs. Writes also wait while
    /// no `catalog` is known, so the hold cannot end between two calls.
    pub fn advance_member(
        &mut self,
        volume: &mut VolumeAccess,
        catalog: &Catalog,
        reached_goal: Option<Goal>,
        may_start: bool,
    ) -> Option<Change> {
        let record = volume.get_record();
        let request = record.snapshots.group.as_deref()?;
        let snapshot_id = catalog.find_hidden_snapshot(request).map(|snapshot| snapshot.id);
        if request.phase == GroupPhase::Aborted {
            let is_stored = catalog.is_directory_stored();
            return snapshot_id
                .map(|id| if is_stored { Change::Delete(id) } else { Change::RewriteDirectory });
        }
        let creation = (may_start && record.membership.are_members_compared)
            .then(|| catalog.plan_group_creation(&record.snapshots, reached_goal))
            .flatten();
        let (phase, now) = (request.phase.clone(), volume.get_time());
        let group_id = request.group_id;
        let timeout =
            self.retry_timeout.filter(|it| it.0 == group_id).map_or(FIRST_HOLD_TIMEOUT, |it| it.1);
        let hold = match (self.hold, &phase) {
            (Hold::Idle, GroupPhase::HoldRequested) if creation.is_some() => {
                Hold::Active { end_time: now + timeout }
            }
            // The others are holding, and a snapshot from an earlier owner's hold proves nothing.
            (Hold::Idle, GroupPhase::HoldRequested) => Hold::Failed,
            (Hold::Active { .. }, GroupPhase::Released) if snapshot_id.is_some() => Hold::Completed,
            (hold, _) => hold,
        };
        let hold = match hold {
            Hold::Active { end_time } if volume.get_context().poll_deadline(end_time) => {
                self.retry_timeout =
                    Some((group_id, MAX_HOLD_TIMEOUT.min(timeout * HOLD_TIMEOUT_FACTOR)));
                Hold::Failed
            }
            hold => hold,
        };
        let is_ready = phase == GroupPhase::Approved && creation.is_some();
        if (hold, is_ready) != (self.hold, self.is_ready) {
            (self.hold, self.is_ready) = (hold, is_ready);
            volume.get_context().request_control();
        }
        creation.filter(|_| self.is_holding_writes())
    }

    /// `catalog` is that of a writable owner, unless it is unknown or being changed.
    pub fn publish_phase(&self, list: &mut SnapshotList, catalog: Option<&Catalog>) {
        let Some(request) = list.group.as_deref() else { return };
        let snapshot = catalog.map(|catalog| catalog.find_hidden_snapshot(request));
        let is_followed = self.request.as_ref().is_some_and(|(followed, _)| followed == request);
        let phase = match (&request.phase, self.hold, snapshot) {
            (GroupPhase::Aborted, _, Some(None)) => return list.group = None,
            _ if !is_followed => return,
            _ if self.is_overdue => return list.abort_group(),
            (_, Hold::Failed, _) => return list.abort_group(),
            // An earlier owner has held the writes, and this one has not.
            (GroupPhase::Holding | GroupPhase::Released, Hold::Idle, _) => {
                return list.abort_group();
            }
            (GroupPhase::Taken(_), _, Some(None)) => return list.abort_group(),
            (GroupPhase::Approved, ..) if self.is_ready => GroupPhase::Ready,
            (GroupPhase::HoldRequested, Hold::Active { .. }, _) => GroupPhase::Holding,
            (GroupPhase::Released, Hold::Completed, Some(Some(snapshot))) => {
                GroupPhase::Taken(snapshot.clone())
            }
            _ => return,
        };
        list.group.iter_mut().for_each(|request| request.phase = phase.clone());
    }
}
