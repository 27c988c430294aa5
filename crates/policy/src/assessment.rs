//! The state of a volume and its replicas, from its record and the live registrations.
//!
//! A replica is in sync only if it is a member of the head, its node is up with a working disk and
//! has not restarted since, and a live owner reports it current or the record has a clean release.
//! A record from before an etcd restart shows none of that until it is confirmed.

use mirrorvol_api::{ReplicaState, VolumeState};
use mirrorvol_core::{
    id::Name,
    proof::Wait,
    record::{self, Availability, OwnerKind, REPLICA_COUNT, ReplicaReport, VolumeRecord},
};

pub use crate::observations::{find_report, is_marked_outdated, is_metadata_outdated};
use crate::{
    observations::{find_current_report, is_quarantined},
    prediction::{find_wait, predict_proof},
    space::is_node_full,
    view::{DiskState, View},
};

pub struct Assessment<'a> {
    pub record: &'a VolumeRecord,
    pub state: VolumeState,
    /// One per assignment, in order.
    pub replica_states: Vec<ReplicaState>,
    pub has_live_owner: bool,
    /// Why the volume is unavailable, unless its record is outdated or only an owner is missing.
    pub wait: Option<Wait>,
}

impl<'a> Assessment<'a> {
    pub fn new(view: &View, record: &'a VolumeRecord) -> Self {
        let has_live_owner =
            record.membership.owner.as_ref().is_some_and(|owner| view.is_owner_live(owner));
        let is_outdated = is_metadata_outdated(view, record);
        let may_be_restored = is_outdated || !view.continuity.covers_record(record);
        let states = record.membership.assignments.iter().map(|assignment| {
            match assess_replica(view, record, has_live_owner, &assignment.node) {
                ReplicaState::InSync if may_be_restored => ReplicaState::Unproven,
                ReplicaState::InSync if may_have_unreported_lag(view, record) => {
                    ReplicaState::Unproven
                }
                ReplicaState::InSync if view.is_member_unconfirmed(record, &assignment.node) => {
                    ReplicaState::Unproven
                }
                state => state,
            }
        });
        let state = VolumeState::Unavailable;
        let mut assessment =
            Self { record, state, replica_states: states.collect(), has_live_owner, wait: None };
        if !is_outdated {
            assessment.state = assessment.derive_volume_state(view);
            if assessment.state == VolumeState::Unavailable {
                assessment.wait = find_wait(view, record);
            }
        }
        assessment
    }

    pub fn iter_replicas(&self) -> impl Iterator<Item = (&'a record::Assignment, ReplicaState)> {
        self.record.membership.assignments.iter().zip(self.replica_states.iter().copied())
    }

    pub fn count_replicas(&self, state: ReplicaState) -> usize {
        self.replica_states.iter().filter(|&&actual| actual == state).count()
    }

    pub fn get_replica_state(&self, node: &Name) -> Option<ReplicaState> {
        self.iter_replicas().find(|(entry, _)| entry.node == *node).map(|(_, state)| state)
    }

    /// Yields the replicas that can substitute for another: registered, in sync and not retiring.
    pub fn iter_substitutes(&self) -> impl Iterator<Item = &'a record::Assignment> {
        let replicas = self.iter_replicas();
        replicas.filter_map(|(entry, state)| {
            (state == ReplicaState::InSync && !entry.is_retiring).then_some(entry)
        })
    }

    /// Returns whether the volume may be using its replica on `node`. A node without a registration
    /// may have lost only its connection to etcd, so only a live owner can show that it is offline.
    pub fn is_replica_needed(&self, view: &View, node: &Name) -> bool {
        let record = self.record;
        let report = find_report(record, node).filter(|_| self.has_live_owner);
        record.find_assignment(node).is_some()
            && match (view.get_disk_state(node), report) {
                (Some(state), _) => state != DiskState::Failed,
                (None, Some(report)) => report.state != record::ReplicaState::Offline,
                (None, None) => is_head_member(record, node),
            }
    }

    /// Returns the gateway to which a client is connected.
    pub fn get_attached_gateway(&self) -> Option<&'a Name> {
        let owner = self.record.membership.owner.as_ref().filter(|_| self.has_live_owner)?;
        (owner.kind == OwnerKind::Gateway).then_some(&owner.name)
    }

    pub fn has_quarantined_replica(&self) -> bool {
        self.record
            .membership
            .assignments
            .iter()
            .any(|entry| is_quarantined(self.record, &entry.node))
    }

    /// Returns whether the volume is healthy, but in fewer than `REPLICA_COUNT` racks.
    pub fn lacks_rack_diversity(&self, view: &View) -> bool {
        let in_sync = self.iter_replicas().filter(|(_, state)| *state == ReplicaState::InSync);
        self.state == VolumeState::Healthy
            && view.select_distinct_racks(in_sync.map(|(entry, _)| entry)).len() < REPLICA_COUNT
    }

    pub fn needs_attention(&self, view: &View) -> bool {
        self.state != VolumeState::Healthy
            || self.record.specification.is_importing
            || crate::reverts::find_obstacle(self.record).is_some()
            || crate::clones::find_copy_error(view, self.record).is_some()
            || self.has_lost_blocks()
            || self.record.iter_unreadable_snapshots().next().is_some()
            || self.record.snapshots.is_pool_unreadable
            || !self.record.status.discarded_writes.is_empty()
            || self.has_quarantined_replica()
            || self.lacks_rack_diversity(view)
    }

    pub fn has_lost_blocks(&self) -> bool {
        self.record.status.lost_blocks.block_count > 0
    }

    pub fn is_moving(&self) -> bool {
        self.record.membership.assignments.iter().any(|assignment| assignment.is_retiring)
    }

    /// A replica on a full disk is `Offline`, but serves reads.
    fn has_live_member(&self, view: &View) -> bool {
        self.iter_replicas().any(|(assignment, state)| {
            let is_full = view.get_disk_state(&assignment.node) == Some(DiskState::Full);
            (is_full || state != ReplicaState::Offline)
                && state != ReplicaState::Quarantined
                && is_head_member(self.record, &assignment.node)
        })
    }

    /// Until an owner has reported on the present processes, this predicts that report, so that a
    /// volume does not appear unavailable during an ordinary takeover.
    fn derive_volume_state(&self, view: &View) -> VolumeState {
        let record = self.record;
        let iter_nodes = |expected| {
            self.iter_replicas().filter(move |it| it.1 == expected).map(|(entry, _)| &entry.node)
        };
        if self.count_replicas(ReplicaState::InSync) >= REPLICA_COUNT
            && record.has_min_write_racks(iter_nodes(ReplicaState::InSync))
        {
            let with_space = self.iter_replicas().filter(|(entry, state)| {
                *state == ReplicaState::InSync && !is_node_full(view, &entry.node)
            });
            let is_healthy = with_space.count() >= REPLICA_COUNT;
            return if is_healthy { VolumeState::Healthy } else { VolumeState::Degraded };
        }
        let is_report_current = self.has_live_owner
            || record.membership.owner.is_none()
                && record.membership.assignments.iter().all(|assignment| {
                    view.find_live_process(&assignment.node).is_none()
                        || find_current_report(view, record, &assignment.node).is_some()
                });
        let mut usable = Vec::from_iter(
            iter_nodes(ReplicaState::InSync).chain(iter_nodes(ReplicaState::Unproven)),
        );
        let has_proof = match &record.status.report.availability {
            Availability::Unavailable { .. } if is_report_current => false,
            Availability::ReadOnly if is_report_current && self.has_live_member(view) => {
                return VolumeState::ReadOnly;
            }
            Availability::Writable if self.has_live_owner => {
                // Any member of a majority may be reported without the last writes.
                let is_lagging = |(entry, state): &(&record::Assignment, ReplicaState)| {
                    *state == ReplicaState::Behind
                        && record.has_majority_head()
                        && is_head_member(record, &entry.node)
                        && find_current_report(view, record, &entry.node).is_some()
                };
                usable
                    .extend(self.iter_replicas().filter(is_lagging).map(|(entry, _)| &entry.node));
                usable.extend(iter_unregistered_members(view, record));
                true
            }
            _ => predict_proof(view, record).is_ok(),
        };
        match record.count_racks(usable.into_iter()) {
            count if count == 0 || !has_proof => VolumeState::Unavailable,
            count if count < record.specification.min_write_replicas => VolumeState::ReadOnly,
            _ => VolumeState::Degraded,
        }
    }
}

/// Yields the members that the owner reports in sync, although their nodes have no registration.
/// Unless they are silent, they have lost only etcd. During an alarm of etcd, the owner cannot report their failure.
fn iter_unregistered_members<'a>(
    view: &'a View,
    record: &'a VolumeRecord,
) -> impl Iterator<Item = &'a Name> {
    let is_counted = |report: &&ReplicaReport| {
        report.state == record::ReplicaState::InSync
            && view.find_live_process(&report.node).is_none()
            && !view.is_node_silent(&report.node)
            && record.find_assignment(&report.node).is_some()
            && !view.has_metadata_alarm
    };
    record.status.report.replicas.iter().filter(is_counted).map(|report| &report.node)
}

/// Returns whether a majority may be acknowledging writes while its owner cannot report who lacks them.
pub fn may_have_unreported_lag(view: &View, record: &VolumeRecord) -> bool {
    view.has_metadata_alarm && record.has_majority_head() && record.membership.owner.is_some()
}

pub fn is_discarded(record: &VolumeRecord, node: &Name) -> bool {
    record.membership.discards.iter().any(|branch| branch.node == *node)
}

pub fn is_head_member(record: &VolumeRecord, node: &Name) -> bool {
    record.membership.head.as_ref().is_some_and(|head| head.find_member(node).is_some())
}

pub fn is_scrub_pending(record: &VolumeRecord) -> bool {
    record.specification.scrub_request > record.status.last_scrub.request
}

fn assess_replica(
    view: &View,
    record: &VolumeRecord,
    has_live_owner: bool,
    node: &Name,
) -> ReplicaState {
    let Some(process) = view.find_live_process(node) else { return ReplicaState::Offline };
    if is_quarantined(record, node) {
        return ReplicaState::Quarantined;
    }
    let member = record.membership.head.as_ref().and_then(|head| head.find_member(node));
    let member = member.filter(|member| member.disk_id == process.disk_id);
    let has_not_restarted = member.is_some_and(|member| member.incarnation == process.incarnation);
    let is_starting = record.status.report.availability == Availability::Starting;
    let report = find_report(record, node).filter(|report| match report.incarnation {
        Some(incarnation) => incarnation == process.incarnation,
        None => has_live_owner && !is_starting,
    });
    let reason = report.and_then(|report| report.reason.as_deref());
    match report.map(|report| report.state) {
        // An operator has ended that quarantine since the report.
        _ if reason == Some(record::ABSENT_QUARANTINE_REASON) => ReplicaState::Behind,
        Some(record::ReplicaState::Quarantined) => ReplicaState::Quarantined,
        Some(record::ReplicaState::Offline) if has_live_owner && !is_starting => {
            ReplicaState::Offline
        }
        Some(record::ReplicaState::Resyncing) if has_live_owner => ReplicaState::Resyncing,
        Some(record::ReplicaState::Resyncing | record::ReplicaState::Behind) => {
            ReplicaState::Behind
        }
        Some(record::ReplicaState::InSync) if has_not_restarted && has_live_owner => {
            ReplicaState::InSync
        }
        Some(record::ReplicaState::InSync) if has_not_restarted && record.is_clean_release() => {
            ReplicaState::InSync
        }
        // A majority records a clean release although the third member lacks writes. A saved acked
        // position can show that all members lack one, and each takeover erases the report that
        // says so.
        None if has_not_restarted
            && record.is_clean_release()
            && !record.has_majority_head()
            && record.membership.saved_acked_positions.is_empty() =>
        {
            ReplicaState::InSync
        }
        _ if member.is_some() || record.membership.head.is_none() => ReplicaState::Unproven,
        _ => ReplicaState::Behind,
    }
}

#[cfg(test)]
mod tests {
    use mirrorvol_api::{ReplicaState::*, VolumeState::*};
    use mirrorvol_core::lineage::WriteQuorum;

    use super::*;
    use crate::fixture::Fleet;

    fn assess_first(fleet: &Fleet) -> (VolumeState, Vec<ReplicaState>) {
        let assessment = Assessment::new(&fleet.view, fleet.get_record());
        (assessment.state, assessment.replica_states)
    }

    #[test]
    fn dead_restarted_and_failed_nodes_are_never_in_sync() {
        let mut fleet = Fleet::with_one_volume(3, 1);
        assert_eq!(assess_first(&fleet), (Healthy, vec![InSync; 3]));
        fleet.stop_node("node-0-0");
        assert_eq!(assess_first(&fleet), (Degraded, vec![Offline, InSync, InSync]));
        fleet.start_node("node-0-0");
        assert_eq!(assess_first(&fleet), (Degraded, vec![Unproven, InSync, InSync]));
        fleet.set_disk_state("node-1-0", DiskState::Failed);
        fleet.stop_node("node-0-0");
        assert_eq!(assess_first(&fleet), (ReadOnly, vec![Offline, Offline, InSync]));
    }

    /// Each takeover of a refused volume starts with an empty report.
    #[test]
    fn cleanly_released_members_without_a_report_are_unproven_while_a_saved_acked_position_is_pending()
     {
        let mut fleet = Fleet::with_one_volume(3, 1);
        fleet.edit_record().status.report = Default::default();
        assert_eq!(assess_first(&fleet), (Healthy, vec![InSync; 3]));
        fleet.edit_record().membership.saved_acked_positions.push(Default::default());
        assert_eq!(assess_first(&fleet), (Degraded, vec![Unproven; 3]));
    }

    #[test]
    fn absent_member_of_a_cleanly_released_majority_is_unproven() {
        let mut fleet = Fleet::with_one_volume(3, 1);
        let record = fleet.edit_record();
        record.membership.head.as_mut().unwrap().quorum = WriteQuorum::Majority;
        assert_eq!(assess_first(&fleet), (Healthy, vec![InSync; 3]));
        let report = &mut fleet.edit_record().status.report.replicas[0];
        (report.state, report.incarnation) = (record::ReplicaState::Offline, None);
        assert_eq!(assess_first(&fleet), (Degraded, vec![Unproven, InSync, InSync]));
    }

    #[test]
    fn writable_majority_with_unconfirmed_writes_on_every_member_is_available() {
        let mut fleet = Fleet::with_one_volume(3, 1);
        fleet.attach_gateway();
        let record = fleet.edit_record();
        record.membership.head.as_mut().unwrap().quorum = WriteQuorum::Majority;
        record
            .status
            .report
            .replicas
            .iter_mut()
            .for_each(|it| it.state = record::ReplicaState::Behind);
        assert_eq!(assess_first(&fleet), (Degraded, vec![Behind; 3]));
    }

    #[test]
    fn members_of_an_owned_majority_are_unproven_while_etcd_takes_no_report() {
        let mut fleet = Fleet::with_one_volume(3, 1);
        fleet.attach_gateway();
        fleet.view.has_metadata_alarm = true;
        assert_eq!(assess_first(&fleet), (Healthy, vec![InSync; 3]));
        fleet.edit_record().membership.head.as_mut().unwrap().quorum = WriteQuorum::Majority;
        assert_eq!(assess_first(&fleet), (Degraded, vec![Unproven; 3]));
    }

    #[test]
    fn dead_owner_leaves_replicas_unproven_but_the_volume_available() {
        let mut fleet = Fleet::with_one_volume(3, 1);
        fleet.attach_gateway();
        assert_eq!(assess_first(&fleet), (Healthy, vec![InSync; 3]));
        fleet.view.gateways.clear();
        assert_eq!(assess_first(&fleet), (Degraded, vec![Unproven; 3]));
        assert_eq!(Assessment::new(&fleet.view, fleet.get_record()).get_attached_gateway(), None);
    }

    #[test]
    fn restarted_members_of_a_volume_without_a_clean_release_are_unavailable_until_all_have_started()
     {
        let mut fleet = Fleet::with_one_volume(3, 1);
        fleet.attach_gateway();
        fleet.view.gateways.clear();
        fleet.stop_node("node-1-0");
        fleet.stop_node("node-2-0");
        assert_eq!(assess_first(&fleet).0, ReadOnly);
        fleet.start_node("node-0-0");
        assert_eq!(assess_first(&fleet), (Unavailable, vec![Unproven, Offline, Offline]));
        fleet.start_node("node-1-0");
        assert_eq!(assess_first(&fleet).0, Unavailable);
        fleet.start_node("node-2-0");
        assert_eq!(assess_first(&fleet).0, Degraded);
    }

    #[test]
    fn blank_replica_needs_a_resync_once_its_former_disk_is_given_up() {
        let mut fleet = Fleet::with_one_volume(3, 1);
        let report = &mut fleet.edit_record().status.report.replicas[0];
        report.state = record::ReplicaState::Quarantined;
        report.reason = Some(record::ABSENT_QUARANTINE_REASON.into());
        assert_eq!(assess_first(&fleet), (Degraded, vec![Behind, InSync, InSync]));
    }

    /// The nodes may have lost only their connections to etcd.
    #[test]
    fn writable_volume_is_available_although_its_nodes_have_no_registration() {
        let mut fleet = Fleet::with_one_volume(3, 1);
        fleet.attach_gateway();
        ["node-0-0", "node-1-0", "node-2-0"].into_iter().for_each(|node| fleet.stop_node(node));
        assert_eq!(fleet.get_record().status.report.availability, Availability::Writable);
        assert_eq!(assess_first(&fleet).0, Degraded, "the owner reports the volume as writable");
        fleet.view.has_metadata_alarm = true;
        assert_eq!(assess_first(&fleet).0, Unavailable);
    }

    #[test]
    fn unregistered_members_that_do_not_answer_make_an_idle_volume_unavailable() {
        let mut fleet = Fleet::with_one_volume(3, 1);
        fleet.attach_gateway();
        for (node, expected) in
            [("node-0-0", Degraded), ("node-1-0", VolumeState::ReadOnly), ("node-2-0", Unavailable)]
        {
            fleet.stop_node(node);
            fleet.view.silent_nodes.insert(node.parse().unwrap(), None);
            assert_eq!(assess_first(&fleet).0, expected, "node={node}");
        }
    }

    #[test]
    fn ejected_replica_alone_is_unavailable() {
        let fleet = Fleet::with_only_ejected_replica();
        assert_eq!(assess_first(&fleet), (Unavailable, vec![Behind, Offline, Offline]));
    }

    #[test]
    fn record_from_before_an_etcd_restart_shows_no_replica_in_sync() {
        let mut fleet = Fleet::with_one_volume(3, 1);
        fleet.view.continuity.terms.first.raft_term = 5;
        assert_eq!(assess_first(&fleet), (Degraded, vec![Unproven; 3]));
        fleet.attach_gateway();
        assert_eq!(assess_first(&fleet), (Degraded, vec![Unproven; 3]));
        fleet.edit_record().membership.confirmed_term.raft_term = 5;
        assert_eq!(assess_first(&fleet), (Healthy, vec![InSync; 3]));
    }

    #[test]
    fn outdated_metadata_withdraws_in_sync() {
        let mut fleet = Fleet::with_one_volume(3, 1);
        let node = "node-0-0".parse().unwrap();
        fleet.edit_record().status.report.availability = Availability::MetadataOutdated { node };
        assert_eq!(assess_first(&fleet), (Unavailable, vec![Unproven; 3]));
    }
}
