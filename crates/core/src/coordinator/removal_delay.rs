//! Delays the removal of a member while no request waits for it.
//!
//! A rack's failure removes a member from hundreds of volumes, of which few have a request at that
//! moment. The others spread their generation changes over `SLOT_COUNT` slots, so that neither etcd
//! nor the nodes have a queue in front of a removal that a guest waits for. Nothing is acknowledged
//! during the delay, since any request ends it. See `journal/rack-failure-and-return.md`.

use std::time::Duration;

use super::{
    planner::{Plan, plan_change},
    selection::list_candidates,
    volume::OwnedVolume,
};
use crate::lineage::ChangeReason;

/// A process's volumes share its clock, so the removals of one slot share a transaction.
const SLOT_DURATION: Duration = Duration::from_millis(100);
const SLOT_COUNT: u64 = 5;

#[derive(Clone, Copy, Default, PartialEq, Hash)]
pub enum RemovalDelay {
    #[default]
    NoRemoval,
    Running {
        end_time: Duration,
    },
    Ended,
}

impl RemovalDelay {
    pub fn is_running(self) -> bool {
        matches!(self, Self::Running { .. })
    }

    /// Starts or ends the delay. `is_idle` means that the volume has no request and no other work.
    #[must_use]
    pub fn advance_state(self, volume: &mut OwnedVolume, is_idle: bool) -> Self {
        let end_time = match self {
            _ if !is_removal_planned(volume) => return Self::NoRemoval,
            Self::NoRemoval => compute_end_time(volume),
            Self::Running { end_time } => end_time,
            Self::Ended => return self,
        };
        let is_running = is_idle && !volume.context.poll_deadline(end_time);
        if is_running { Self::Running { end_time } } else { Self::Ended }
    }
}

/// Returns whether a gateway's next generation omits a member of its own head whose session has ended,
/// and can take writes. The ejection of a stalled member has its own delay.
fn is_removal_planned(volume: &OwnedVolume) -> bool {
    let (record, candidates) = (volume.record.get_stored(), list_candidates(volume));
    volume.owns_head()
        && volume.context.owner.get_gateway().is_some()
        && matches!(plan_change(record, &candidates), Plan::Change(change)
            if change.reason == ChangeReason::MemberRemoved
                && change.indexes.len() == candidates.len()
                && record.count_racks(candidates.iter().map(|it| &it.member.node)) >= volume.get_min_member_count())
}

fn compute_end_time(volume: &OwnedVolume) -> Duration {
    let next_slot = volume.context.get_time().div_duration_f64(SLOT_DURATION) as u64 + 1;
    SLOT_DURATION * (next_slot + volume.context.owner.id.0 % SLOT_COUNT) as u32
}
