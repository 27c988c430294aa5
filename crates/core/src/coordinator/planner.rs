//! The next generation, as a pure function of the record and of the replicas that can be members.

use super::session::LatencyState;
use crate::{
    lineage::{ChangeReason, Generation, Member, WriteQuorum},
    record::VolumeRecord,
};

/// A replica that can be a member.
#[derive(Clone, Copy)]
pub struct Candidate<'a> {
    /// The index of its session.
    pub index: usize,
    pub member: &'a Member,
    /// The health verdict, which has already been charged to the gateway's ejection budget.
    pub latency_state: LatencyState,
    /// It has been resynced since the head was committed.
    pub is_resynced: bool,
}

#[derive(Debug, PartialEq)]
pub enum Plan {
    Keep,
    /// The head acknowledges on a majority without its absent member, which may still return.
    Shrink(Change),
    Change(Change),
}

#[derive(Debug, PartialEq)]
pub struct Change {
    /// Of the members' sessions, ascending. They may be fewer than `min_write_replicas`.
    pub indexes: Vec<usize>,
    pub reason: ChangeReason,
}

/// Returns the fewest members in distinct racks that slowness may leave. It never leaves a single copy.
pub fn get_min_member_count(record: &VolumeRecord) -> usize {
    record.specification.min_write_replicas.max(2)
}

/// Returns the candidates, without the slow, stopping and stalled ones that writes can do without.
pub fn select_members<'a>(
    record: &VolumeRecord,
    candidates: &[Candidate<'a>],
) -> Vec<Candidate<'a>> {
    let mut selected = candidates.to_vec();
    let min_count = get_min_member_count(record);
    let count_racks = |set: &[Candidate]| record.count_racks(set.iter().map(|it| &it.member.node));
    let is_majority = record.select_quorum(selected.len()) == WriteQuorum::Majority;
    // If several nodes stop together, all stay members, so that any of them can return first.
    let lasting = selected.iter().filter(|it| it.latency_state < LatencyState::Stopping);
    if is_majority || record.count_racks(lasting.map(|it| &it.member.node)) < min_count {
        let stopping = selected.iter_mut().filter(|it| it.latency_state == LatencyState::Stopping);
        stopping.for_each(|it| it.latency_state = LatencyState::Normal);
    }
    // A majority hides a slow member, and omitting it would turn that rule off.
    if is_majority {
        let slow = selected.iter_mut().filter(|it| it.latency_state == LatencyState::Slow);
        slow.for_each(|it| it.latency_state = LatencyState::Normal);
    }
    selected.sort_by_key(|it| {
        (it.latency_state, is_new_node(record.membership.head.as_ref(), it.member))
    });
    let normal_count = selected.partition_point(|it| it.latency_state == LatencyState::Normal);
    let mut needed = selected[..normal_count].to_vec();
    for &candidate in &selected[normal_count..] {
        let rack_count = count_racks(&needed);
        if rack_count < min_count && candidate.latency_state != LatencyState::Stalled {
            needed.push(candidate);
            needed.truncate(needed.len() - usize::from(count_racks(&needed) == rack_count));
        }
    }
    // While writes wait for one stalled replica, ejecting another would gain nothing.
    if count_racks(&needed) >= min_count {
        selected = needed;
    }
    selected.sort_unstable_by_key(|it| it.index);
    selected
}

/// Plans the next change of the owner that `record` names.
pub fn plan_change(record: &VolumeRecord, candidates: &[Candidate]) -> Plan {
    let selected = select_members(record, candidates);
    let mut members: Vec<_> = selected.iter().map(|it| it.member.clone()).collect();
    members.sort();
    let change = Change {
        indexes: selected.iter().map(|it| it.index).collect(),
        reason: find_reason(record.membership.head.as_ref(), &members),
    };
    let own_head = record.membership.head.as_ref().filter(|head| {
        head.epoch == record.membership.epoch
            && head.quorum == record.select_quorum(head.members.len())
            && (head.is_compared || !record.can_trust_one_member())
            && head.is_importing == record.specification.is_importing
    });
    match own_head {
        // No write waits for a member that lags, and omitting it would turn that rule off.
        Some(head) if head.has_majority_quorum() => {
            if candidates.iter().any(|it| it.is_resynced || !head.members.contains(it.member)) {
                Plan::Change(change)
            } else if candidates.len() < head.members.len() {
                Plan::Shrink(change)
            } else {
                Plan::Keep
            }
        }
        Some(head) if head.members == members => Plan::Keep,
        _ => Plan::Change(change),
    }
}

fn is_new_node(head: Option<&Generation>, member: &Member) -> bool {
    head.is_none_or(|head| head.find_member(&member.node).is_none())
}

fn find_reason(head: Option<&Generation>, members: &[Member]) -> ChangeReason {
    match head {
        None => ChangeReason::Created,
        Some(_) if members.iter().any(|it| is_new_node(head, it)) => ChangeReason::MemberAdded,
        Some(head) if members.len() < head.members.len() => ChangeReason::MemberRemoved,
        Some(head) if members != head.members => ChangeReason::MemberRestarted,
        Some(_) => ChangeReason::OwnerChanged,
    }
}

#[cfg(test)]
mod tests;
