//! Which volumes the controller should own for a while, to cleanly release, resync or scrub them.
//!
//! After an attempt that left work undone, a volume is taken again only when one of its inputs
//! changes or, if the cause may be transient, after an exponential backoff.

use std::{
    collections::{HashMap, HashSet},
    hash::{DefaultHasher, Hash, Hasher},
    sync::Arc,
    time::Duration,
};

use mirrorvol_api::{ReplicaState, VolumeState};
use mirrorvol_core::{
    counter::Epoch,
    id::{Incarnation, VolumeId},
    record::{Assignment, Availability, OwnerKind, REPLICA_COUNT, StoredRecord, VolumeRecord},
};

use super::assessment::{Assessment, is_head_member, is_scrub_pending};
use crate::{
    observations::{find_current_report, is_metadata_outdated, is_quarantined},
    view::View,
};

/// The time for a gateway whose lease lapsed to register again, or for its client to reconnect.
const DEAD_GATEWAY_DELAY: Duration = Duration::from_secs(2);
const MIN_BACKOFF: Duration = Duration::from_secs(1);
const MAX_BACKOFF: Duration = Duration::from_secs(300);
/// A clone's copy also depends on its parent, whose return changes no input of the clone.
const MAX_COPY_BACKOFF: Duration = Duration::from_secs(30);
/// The most volumes that one controller owns in the background.
const MAX_OWNED_VOLUMES: usize = 1024;
/// The most clones that it acquires only to copy their parents, which can take hours.
const MAX_COPIED_VOLUMES: usize = 32;

struct Attempt {
    inputs: u64,
    /// The epoch that the attempt set. A different one shows that another owner came since.
    epoch: Epoch,
    backoff: Duration,
    /// `None` while the attempt runs.
    end_time: Option<Duration>,
    /// Set if the volume has no other work than a clone's copy: whether that is urgent.
    copy_urgency: Option<bool>,
}

pub struct OwnershipScheduler {
    incarnation: Incarnation,
    attempts: HashMap<VolumeId, Attempt>,
    dead_gateway_times: HashMap<VolumeId, Duration>,
}

impl OwnershipScheduler {
    pub fn new(incarnation: Incarnation) -> Self {
        Self { incarnation, attempts: HashMap::new(), dead_gateway_times: HashMap::new() }
    }

    /// Returns the volumes to acquire now. Each needs a call of `finish_attempt`.
    ///
    /// `in_use` are the volumes that this controller owns on behalf of a request. Unless it
    /// `is_elected`, it takes only volumes that it failed to release.
    pub fn select_volumes(
        &mut self,
        view: &View,
        in_use: &HashSet<VolumeId>,
        is_elected: bool,
        now: Duration,
    ) -> Vec<Arc<StoredRecord>> {
        let mut previous_attempts = std::mem::take(&mut self.attempts);
        self.attempts.extend(previous_attempts.extract_if(|_, attempt| attempt.end_time.is_none()));
        let free_count = MAX_OWNED_VOLUMES.saturating_sub(self.attempts.len());
        let previous_times = std::mem::take(&mut self.dead_gateway_times);
        let mut due = Vec::new();
        for stored in view.volumes.values() {
            let record = &stored.record;
            let id = record.volume.id;
            let is_own = record.membership.owner.as_ref().is_some_and(|owner| {
                owner.kind == OwnerKind::Controller && owner.incarnation == self.incarnation
            });
            let is_free = is_elected
                && record.membership.owner.as_ref().is_none_or(|owner| !view.is_owner_live(owner));
            if !(is_own || is_free) || in_use.contains(&id) || self.attempts.contains_key(&id) {
                continue;
            }
            let assessment = Assessment::new(view, record);
            let copy_urgency = match needs_owner(view, &assessment) {
                _ if is_metadata_outdated(view, record) => continue,
                true => None,
                false if can_copy_advance(&assessment) => {
                    record.clone_state.as_ref().map(|state| state.is_urgent)
                }
                false => continue,
            };
            if record
                .membership
                .owner
                .as_ref()
                .is_some_and(|owner| owner.kind == OwnerKind::Gateway)
            {
                let since = previous_times.get(&id).copied().unwrap_or(now);
                self.dead_gateway_times.insert(id, since);
                if now < since + DEAD_GATEWAY_DELAY {
                    continue;
                }
            }
            let inputs = hash_inputs(view, record);
            let mut backoff = MIN_BACKOFF;
            let previous = previous_attempts.remove(&id);
            if let Some(attempt) = previous
                .filter(|last| last.inputs == inputs && last.epoch >= record.membership.epoch)
            {
                let is_waiting = attempt.end_time.is_some_and(|time| now < time + attempt.backoff);
                let is_ineffective = attempt.epoch == record.membership.epoch
                    && is_retry_ineffective(view, &assessment);
                let max_backoff = copy_urgency.map_or(MAX_BACKOFF, |_| MAX_COPY_BACKOFF);
                backoff = max_backoff.min(attempt.backoff * 2);
                self.attempts.insert(id, attempt);
                if is_waiting || is_ineffective {
                    continue;
                }
            }
            let attempt = Attempt {
                inputs,
                epoch: record.membership.epoch.get_next(),
                backoff,
                end_time: None,
                copy_urgency,
            };
            due.push((assessment.state, stored, attempt));
        }
        due.sort_by_key(|entry| (entry.2.copy_urgency.is_some(), entry.0));
        let mut copy_counts = [false, true].map(|is_urgent| {
            let running = self.attempts.values().filter(|attempt| attempt.end_time.is_none());
            running.filter(|attempt| attempt.copy_urgency == Some(is_urgent)).count()
        });
        due.retain(|(_, _, attempt)| {
            attempt.copy_urgency.is_none_or(|is_urgent| {
                copy_counts[usize::from(is_urgent)] += 1;
                copy_counts[usize::from(is_urgent)] <= MAX_COPIED_VOLUMES
            })
        });
        let selected = due.into_iter().take(free_count).map(|(_, stored, attempt)| {
            self.attempts.insert(stored.record.volume.id, attempt);
            stored.clone()
        });
        selected.collect()
    }

    /// Call this once the view shows the attempt's last write.
    pub fn finish_attempt(&mut self, id: VolumeId, now: Duration) {
        if let Some(attempt) = self.attempts.get_mut(&id) {
            attempt.end_time = Some(now);
        }
    }
}

fn needs_owner(view: &View, assessment: &Assessment) -> bool {
    let record = assessment.record;
    let is_any_live = assessment.replica_states.iter().any(|&state| state != ReplicaState::Offline);
    let staying_count = assessment
        .iter_replicas()
        .filter(|(assignment, state)| *state == ReplicaState::InSync && !assignment.is_retiring)
        .count();
    let has_replica_work = assessment.iter_replicas().any(|(assignment, state)| {
        // Only an owner stores a quarantine on the replica, or replaces a report that outlasted it.
        if state == ReplicaState::Quarantined
            && (find_current_report(view, record, &assignment.node).is_none()
                || !is_quarantined(record, &assignment.node))
        {
            return true;
        }
        let is_member = is_head_member(record, &assignment.node);
        if assignment.is_retiring
            && staying_count >= REPLICA_COUNT
            && !record.requires_all_replicas()
        {
            return is_member;
        }
        matches!(state, ReplicaState::Behind | ReplicaState::Unproven)
    });
    let mut members = record.membership.head.iter().flat_map(|head| &head.members);
    let is_awaited_node_live = matches!(
        &record.status.report.availability,
        Availability::Unavailable { waiting_for }
            if waiting_for.iter().any(|node| view.find_live_process(node).is_some())
    );
    record.membership.owner.is_some()
        || is_awaited_node_live
        || is_any_live
            && (!record.is_clean_release()
                || !view.continuity.covers_record(record)
                || has_replica_work
                || record.attachments.is_converted
                || !record.membership.saved_acked_positions.is_empty()
                || record
                    .membership
                    .head
                    .as_ref()
                    .is_some_and(|head| head.is_importing != record.specification.is_importing)
                || is_scrub_pending(record)
                || record.snapshots.has_work()
                || record.status.lost_blocks.is_check_pending
                || members.any(|member| record.find_assignment(&member.node).is_none())
                || record
                    .membership
                    .discards
                    .iter()
                    .any(|entry| view.find_live_process(&entry.node).is_some()))
}

/// Returns whether the last owner heard from every live node, and they do not suffice for a new
/// generation. An owner that released the volume while it was `Starting` has not shown that. Nor
/// has one that left the record unconfirmed: its report does not show which `CheckFence` timed out.
fn is_retry_ineffective(view: &View, assessment: &Assessment) -> bool {
    let record = assessment.record;
    let usable_count = assessment.replica_states.len()
        - assessment.count_replicas(ReplicaState::Offline)
        - assessment.count_replicas(ReplicaState::Quarantined);
    record.membership.owner.is_none()
        && view.continuity.covers_record(record)
        && record.status.report.availability != Availability::Starting
        && (assessment.state == VolumeState::Unavailable
            || usable_count < record.specification.min_write_replicas)
        && assessment.iter_replicas().all(|(assignment, state)| {
            state == ReplicaState::Offline
                || find_current_report(view, record, &assignment.node).is_some()
        })
}

/// A copy that has passed all blocks waits for the offline replicas. Another owner would only read
/// the clone again.
fn can_copy_advance(assessment: &Assessment) -> bool {
    let record = assessment.record;
    let awaits_replicas =
        record.clone_state.iter().any(|it| it.is_at_last_block() && it.progress.error.is_some())
            && assessment.iter_replicas().any(|(_, state)| state == ReplicaState::Offline);
    record.needs_parent() && assessment.state >= VolumeState::Degraded && !awaits_replicas
}

/// Hashes everything that can give an owner new work.
fn hash_inputs(view: &View, record: &VolumeRecord) -> u64 {
    let mut hasher = DefaultHasher::new();
    (&record.membership.discards, record.specification.scrub_request, record.volume)
        .hash(&mut hasher);
    (
        &record.snapshots.requests,
        &record.membership.removed_members,
        &record.membership.saved_acked_positions,
    )
        .hash(&mut hasher);
    record.snapshots.group.hash(&mut hasher);
    (view.continuity.terms.first, view.continuity.witness_check).hash(&mut hasher);
    let clone_state = record.clone_state.as_ref();
    clone_state.map(|state| (state.is_urgent, state.progress.cursor)).hash(&mut hasher);
    (record.find_awaited_gateway(), &record.membership.waiver).hash(&mut hasher);
    for assignment in &record.membership.assignments {
        // Each owner that starts a resync changes `stream_origin`.
        Assignment { stream_origin: None, ..assignment.clone() }.hash(&mut hasher);
        view.find_live_process(&assignment.node).hash(&mut hasher);
        // The end of a link's fault changes no registration.
        view.is_node_silent(&assignment.node).hash(&mut hasher);
    }
    hasher.finish()
}

#[cfg(test)]
mod tests {
    use mirrorvol_core::record;

    use super::*;
    use crate::fixture::Fleet;

    /// Runs one pass per second. Each attempt raises the epoch and changes nothing else.
    fn count_attempts(
        fleet: &mut Fleet,
        scheduler: &mut OwnershipScheduler,
        seconds: u64,
    ) -> usize {
        let mut attempt_count = 0;
        for _ in 0..seconds {
            fleet.now += Duration::from_secs(1);
            for stored in scheduler.select_volumes(&fleet.view, &HashSet::new(), true, fleet.now) {
                fleet.edit_record().membership.epoch += 1;
                scheduler.finish_attempt(stored.record.volume.id, fleet.now);
                attempt_count += 1;
            }
        }
        attempt_count
    }

    #[test]
    fn converted_attachments_are_sent_to_the_replicas() {
        let mut fleet = Fleet::with_one_volume(3, 1);
        let mut scheduler = OwnershipScheduler::new(Incarnation(1));
        assert_eq!(count_attempts(&mut fleet, &mut scheduler, 1), 0);
        fleet.edit_record().attachments.is_converted = true;
        assert_eq!(count_attempts(&mut fleet, &mut scheduler, 1), 1);
    }

    #[test]
    fn cleanly_released_and_attached_volumes_are_left_alone() {
        let mut fleet = Fleet::with_one_volume(3, 1);
        let mut scheduler = OwnershipScheduler::new(Incarnation(1));
        fleet.stop_node("node-0-0");
        assert_eq!(count_attempts(&mut fleet, &mut scheduler, 10), 0);
        fleet.attach_gateway();
        fleet.start_node("node-0-0");
        assert_eq!(count_attempts(&mut fleet, &mut scheduler, 10), 0);
        fleet.view.gateways.clear();
        assert_eq!(count_attempts(&mut fleet, &mut scheduler, 2), 0);
        assert_eq!(count_attempts(&mut fleet, &mut scheduler, 1), 1);
    }

    /// Otherwise only etcd knows of the quarantine, and a rebuild finds two histories to choose from.
    #[test]
    fn quarantine_that_the_controller_assigned_gets_an_owner_to_store_it() {
        let mut fleet = Fleet::with_one_volume(4, 1);
        let mut nodes = fleet.view.nodes.keys();
        let node =
            nodes.find(|it| fleet.get_record().find_assignment(it).is_none()).unwrap().clone();
        let record = fleet.edit_record();
        record
            .membership
            .quarantined
            .push(record::Branch::from_summary(node.clone(), &Default::default()));
        record
            .membership
            .assignments
            .push(record::Assignment { is_retiring: true, ..record::Assignment::new(node) });
        let mut scheduler = OwnershipScheduler::new(Incarnation(1));
        assert_eq!(count_attempts(&mut fleet, &mut scheduler, 1), 1);
    }

    #[test]
    fn quarantine_that_only_the_report_shows_gets_an_owner() {
        let mut fleet = Fleet::with_one_volume(3, 1);
        fleet.edit_record().status.report.replicas[0].state = record::ReplicaState::Quarantined;
        let mut scheduler = OwnershipScheduler::new(Incarnation(1));
        assert_eq!(count_attempts(&mut fleet, &mut scheduler, 1), 1);
    }

    #[test]
    fn failing_resync_is_retried_with_backoff() {
        let mut fleet = Fleet::with_one_volume(3, 1);
        fleet.start_node("node-0-0");
        let mut scheduler = OwnershipScheduler::new(Incarnation(1));
        // At 0, 1, 3, 7, ..., 511 s, and then every 300 s.
        assert_eq!(count_attempts(&mut fleet, &mut scheduler, 1200), 12);
    }

    #[test]
    fn return_of_a_silent_node_ends_the_backoff() {
        let mut fleet = Fleet::with_one_volume(3, 1);
        fleet.start_node("node-0-0");
        let node = "node-0-0".parse().unwrap();
        let incarnation = fleet.view.find_live_process(&node).map(|process| process.incarnation);
        fleet.view.silent_nodes.insert(node, incarnation);
        let mut scheduler = OwnershipScheduler::new(Incarnation(1));
        count_attempts(&mut fleet, &mut scheduler, 280);
        fleet.view.silent_nodes.clear();
        assert_eq!(count_attempts(&mut fleet, &mut scheduler, 1), 1);
    }

    #[test]
    fn recorded_start_of_a_resync_does_not_reset_the_backoff() {
        let mut fleet = Fleet::with_one_volume(3, 1);
        fleet.start_node("node-0-0");
        let mut scheduler = OwnershipScheduler::new(Incarnation(1));
        let mut attempt_count = 0;
        for _ in 0..1200 {
            attempt_count += count_attempts(&mut fleet, &mut scheduler, 1);
            let record = fleet.edit_record();
            record.membership.assignments[0].stream_origin =
                Some((record.get_head_id(), record.membership.epoch));
        }
        assert_eq!(attempt_count, 12);
    }

    /// A gateway won the epoch of the controller's attempt, and left while it was `Starting`.
    #[test]
    fn takeover_that_ended_while_starting_is_retried() {
        let mut fleet = Fleet::with_one_volume(3, 1);
        let record = fleet.edit_record();
        (record.membership.head, record.status.report.availability) =
            (None, Availability::Starting);
        record
            .status
            .report
            .replicas
            .iter_mut()
            .for_each(|it| it.state = record::ReplicaState::Behind);
        let mut scheduler = OwnershipScheduler::new(Incarnation(1));
        // At 0, 1, 3 and 7 s.
        assert_eq!(count_attempts(&mut fleet, &mut scheduler, 10), 4);
    }

    /// A node opened its session, but answered `CheckFence` only after the owner's timeout.
    #[test]
    fn takeover_that_left_the_record_unconfirmed_is_retried() {
        let mut fleet = Fleet::with_one_volume(3, 1);
        fleet.view.continuity.terms.first.raft_term += 1;
        let record = fleet.edit_record();
        record.membership.head = None;
        record.status.report.availability = Availability::Unavailable { waiting_for: Vec::new() };
        record
            .status
            .report
            .replicas
            .iter_mut()
            .for_each(|it| it.state = record::ReplicaState::Behind);
        let mut scheduler = OwnershipScheduler::new(Incarnation(1));
        // At 0, 1, 3 and 7 s.
        assert_eq!(count_attempts(&mut fleet, &mut scheduler, 10), 4);
    }

    /// An owner cleanly released the volume before any node had answered.
    #[test]
    fn cleanly_released_volume_is_acquired_if_its_report_waits_for_a_live_node() {
        let mut fleet = Fleet::with_one_volume(3, 1);
        let mut scheduler = OwnershipScheduler::new(Incarnation(1));
        assert_eq!(count_attempts(&mut fleet, &mut scheduler, 1), 0);
        let record = fleet.edit_record();
        let waiting_for = vec![record.membership.assignments[0].node.clone()];
        record.status.report.availability = Availability::Unavailable { waiting_for };
        assert_eq!(count_attempts(&mut fleet, &mut scheduler, 1), 1);
    }

    #[test]
    fn unavailable_volume_is_retried_only_when_a_node_returns() {
        let mut fleet = Fleet::with_one_volume(3, 1);
        fleet.stop_node("node-1-0");
        fleet.stop_node("node-2-0");
        let report = &mut fleet.edit_record().status.report;
        report.availability = Availability::Unavailable { waiting_for: Vec::new() };
        report.replicas[0].state = record::ReplicaState::Behind;
        let mut scheduler = OwnershipScheduler::new(Incarnation(1));
        assert_eq!(count_attempts(&mut fleet, &mut scheduler, 1200), 1);
        fleet.start_node("node-1-0");
        assert_eq!(count_attempts(&mut fleet, &mut scheduler, 1), 1);
    }
}
