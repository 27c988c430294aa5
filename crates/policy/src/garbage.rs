//! What to do with a replica that its volume's record does not assign.
//!
//! It is deleted only if its lineage shows that it has not diverged and three other replicas
//! confirm that they hold the head. The record alone proves nothing: it may be from a backup.
//! A partial copy needs only two, since it may occupy the space for the third.
//! The members are scrubbed first: see `verification`.

use mirrorvol_api::VolumeState;
use mirrorvol_core::{
    classification::Verdict,
    id::Name,
    message::ReplicaDetails,
    record::{REPLICA_COUNT, VolumeRecord},
};

use super::{
    assessment::{Assessment, is_scrub_pending},
    lineage::{Survey, is_newer_than_record},
};
use crate::{observations::is_metadata_outdated, verification::are_members_verified, view::View};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disposal {
    Delete,
    /// Assign it again, as quarantined, so that the operator sees it.
    Quarantine,
    /// Assign it again, so that the operator can promote it if the members are lost, or so that
    /// its resync recovers lost blocks.
    Reassign,
    /// Scrub the volume first, since this replica may hold blocks that the members have lost.
    Scrub,
    /// Look again later.
    Postpone,
}

/// `survey` has the answers of the assigned nodes, and `surplus` is one more answer in it.
pub fn decide_disposal(view: &View, survey: &Survey, surplus: &ReplicaDetails) -> Disposal {
    let record = survey.record;
    if record.find_assignment(&surplus.member.node).is_some()
        || is_metadata_outdated(view, record)
        || survey.iter_replicas().any(|details| is_newer_than_record(record, details))
    {
        return Disposal::Postpone;
    }
    let assessment = Assessment::new(view, record);
    let scrub = if is_scrub_pending(record) { Disposal::Postpone } else { Disposal::Scrub };
    let verified_deletion =
        if are_members_verified(record, &surplus.member.node) { Disposal::Delete } else { scrub };
    match survey.classify_details(surplus) {
        Verdict::Diverged(_) => Disposal::Quarantine,
        Verdict::Blank | Verdict::Behind { .. } if record.requires_all_replicas() => {
            let is_removed =
                view.nodes.get(&surplus.member.node).is_none_or(|node| node.is_removed);
            if is_removed { Disposal::Postpone } else { Disposal::Reassign }
        }
        Verdict::Blank | Verdict::Behind { .. } if record.has_unknown_lost_blocks() => scrub,
        Verdict::Blank | Verdict::Behind { .. }
            if surplus.summary.lineage.get_last().is_some()
                && survey.iter_current(&assessment).count() >= REPLICA_COUNT =>
        {
            verified_deletion
        }
        Verdict::Blank | Verdict::Behind { .. }
            if surplus.summary.lineage.get_last().is_none()
                && survey.iter_current(&assessment).count() >= REPLICA_COUNT - 1 =>
        {
            verified_deletion
        }
        // A report from before its first generation can make a complete replica pass for a partial copy.
        Verdict::Behind { .. }
            if surplus.summary.lineage.get_last().is_some()
                && fills_missing_rack(view, record, &surplus.member.node) =>
        {
            Disposal::Reassign
        }
        Verdict::Pending if assessment.state == VolumeState::Unavailable => Disposal::Reassign,
        _ => Disposal::Postpone,
    }
}

fn fills_missing_rack(view: &View, record: &VolumeRecord, node: &Name) -> bool {
    let locations = view.select_distinct_racks(record.membership.assignments.iter());
    record.membership.assignments.len() < REPLICA_COUNT
        && view.nodes.get(node).is_some_and(|node| {
            node.accepts_replicas() && locations.iter().all(|&(_, rack)| *rack != node.rack)
        })
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeMap, time::Duration};

    use mirrorvol_core::{
        block::Extent,
        counter::{Epoch, Sequence},
        id::{Name, SnapshotId},
        record::{Assignment, StoredRecord},
        replica::ReplicaSummary,
    };

    use super::*;
    use crate::{
        assessment::is_head_member,
        collection::{Collection, Decision, start_collection},
        fixture::Fleet,
        lineage::Answer,
        planner::Planner,
        settings::Policy,
        verification::request_surplus_scrub,
    };

    /// Replaces a replica that stopped at sequence 0, and returns everybody's answers.
    fn replace_replica() -> (Fleet, Name, BTreeMap<Name, Answer>) {
        replace_replica_in(Fleet::with_one_volume(4, 1))
    }

    fn replace_replica_in(mut fleet: Fleet) -> (Fleet, Name, BTreeMap<Name, Answer>) {
        let old_node = fleet.get_record().membership.assignments[0].node.clone();
        let mut lineage = vec![fleet.get_record().membership.head.clone().unwrap()];
        let mut answers =
            BTreeMap::from([fleet.build_answer(old_node.as_str(), &lineage, Sequence::ZERO)]);
        let spare =
            fleet.view.nodes.keys().find(|node| fleet.get_record().find_assignment(node).is_none());
        let spare = spare.cloned().unwrap();
        fleet.edit_record().membership.assignments[0].node = spare;
        fleet.settle_volumes();
        request_surplus_scrub(fleet.edit_record(), [old_node.clone()]);
        fleet.finish_scrubs();
        lineage.extend(fleet.get_record().membership.head.clone());
        let assignments = fleet.get_record().membership.assignments.iter();
        answers.extend(
            assignments
                .map(|entry| fleet.build_answer(entry.node.as_str(), &lineage, Sequence::ZERO)),
        );
        (fleet, old_node, answers)
    }

    fn decide_after(edit: impl FnOnce(&mut Answer, &mut Answer)) -> Disposal {
        let (fleet, old_node, mut answers) = replace_replica();
        let mut surplus = answers.remove(&old_node).unwrap();
        edit(&mut surplus, answers.values_mut().next().unwrap());
        answers.insert(old_node.clone(), surplus);
        let survey = Survey::new(fleet.get_record(), answers);
        decide_disposal(&fleet.view, &survey, survey.answers[&old_node].get_details().unwrap())
    }

    #[test]
    fn stale_replica_is_deleted_only_beside_three_current_ones() {
        assert_eq!(decide_after(|_, _| {}), Disposal::Delete);
        assert_eq!(decide_after(|_, member| *member = Answer::Missing), Disposal::Postpone);
    }

    #[test]
    fn stale_replica_of_a_volume_with_lost_blocks_is_assigned_again() {
        let (mut fleet, old_node, answers) = replace_replica();
        fleet.edit_record().status.lost_blocks.extents.push(Extent::from_block(0));
        let survey = Survey::new(fleet.get_record(), answers);
        let surplus = survey.answers[&old_node].get_details().unwrap();
        assert_eq!(decide_disposal(&fleet.view, &survey, surplus), Disposal::Reassign);
    }

    #[test]
    fn stale_replica_is_assigned_again_while_a_snapshot_has_lost_ranges() {
        let (mut fleet, old_node, answers) = replace_replica();
        fleet
            .edit_record()
            .snapshots
            .lost_ranges
            .insert(SnapshotId(1), vec![Extent::from_block(0)]);
        let survey = Survey::new(fleet.get_record(), answers);
        let surplus = survey.answers[&old_node].get_details().unwrap();
        assert_eq!(decide_disposal(&fleet.view, &survey, surplus), Disposal::Reassign);
    }

    #[test]
    fn replica_with_a_history_is_assigned_again_if_its_volume_has_only_two() {
        let (mut fleet, old_node, mut answers) = replace_replica();
        answers.remove(&fleet.edit_record().membership.assignments.remove(0).node);
        let survey = Survey::new(fleet.get_record(), answers);
        let surplus = survey.answers[&old_node].get_details().unwrap();
        assert_eq!(decide_disposal(&fleet.view, &survey, surplus), Disposal::Reassign);
    }

    #[test]
    fn partial_copy_is_deleted_beside_two_current_replicas() {
        let disposal = decide_after(|surplus, member| {
            surplus.edit_details().summary = Default::default();
            surplus.edit_details().summary.resync_epoch = Some(Epoch(1));
            *member = Answer::Missing;
        });
        assert_eq!(disposal, Disposal::Delete);
    }

    #[test]
    fn partial_copy_of_a_read_only_volume_is_not_deleted_without_a_scrub() {
        let (mut fleet, old_node, mut answers) = replace_replica();
        let summary = &mut answers.get_mut(&old_node).unwrap().edit_details().summary;
        *summary = ReplicaSummary { resync_epoch: Some(Epoch(1)), ..Default::default() };
        let record = fleet.edit_record();
        (record.specification.min_write_replicas, record.specification.surplus_scrub) = (3, None);
        let member = record.membership.assignments[0].node.clone();
        fleet.stop_node(member.as_str());
        answers.insert(member, Answer::Missing);
        assert_eq!(Assessment::new(&fleet.view, fleet.get_record()).state, VolumeState::ReadOnly);
        let survey = Survey::new(fleet.get_record(), answers);
        let surplus = survey.answers[&old_node].get_details().unwrap();
        assert_eq!(decide_disposal(&fleet.view, &survey, surplus), Disposal::Scrub);
    }

    #[test]
    fn replica_with_acknowledged_writes_past_the_fork_is_quarantined() {
        let disposal = decide_after(|surplus, _| {
            let summary = &mut surplus.edit_details().summary;
            (summary.sequence, summary.acked_sequence) = (Sequence(5), Sequence(5));
        });
        assert_eq!(disposal, Disposal::Quarantine);
    }

    #[test]
    fn replica_that_is_assigned_again_counts_for_its_rack() {
        let (mut fleet, old_node, mut answers) = replace_replica();
        let details = answers.remove(&old_node).unwrap().edit_details().clone();
        let member = fleet.get_record().membership.assignments[0].node.clone();
        fleet.edit_node(old_node.as_str()).rack = fleet.view.nodes[&member].rack.clone();
        fleet.edit_record().status.lost_blocks.extents.push(Extent::from_block(1));
        let record = fleet.get_record().clone();
        let Collection::NeedsSurvey(surplus) =
            start_collection(details, Some(record.clone()), false)
        else {
            panic!("an unassigned replica needs a survey");
        };
        let stored = Some(StoredRecord { revision: 1, record });
        let decision = surplus.finish_collection(&fleet.view, answers, stored);
        let Decision::Update(update) = decision else { panic!("decision={decision:?}") };
        assert!(update.record.find_assignment(&old_node).is_some());
        assert_eq!(update.record.count_racks([&old_node, &member].into_iter()), 1);
    }

    #[test]
    fn writes_past_a_fork_of_restarted_members_are_quarantined_unless_it_is_recorded() {
        let mut fleet = Fleet::with_one_volume(4, 1);
        for node in Vec::from_iter(fleet.view.nodes.keys().cloned()) {
            fleet.start_node(node.as_str());
        }
        let (fleet, old_node, mut answers) = replace_replica_in(fleet);
        let mut details = answers.remove(&old_node).unwrap().edit_details().clone();
        details.summary.sequence = Sequence(5);
        let decide_collection = |record: VolumeRecord| {
            let Collection::NeedsSurvey(surplus) =
                start_collection(details.clone(), Some(record.clone()), false)
            else {
                panic!("an unassigned replica needs a survey");
            };
            let stored = StoredRecord { revision: 1, record };
            surplus.finish_collection(&fleet.view, answers.clone(), Some(stored))
        };
        let mut record = fleet.get_record().clone();
        let decision = decide_collection(record.clone());
        let Decision::Update(update) = decision else { panic!("{decision:?}") };
        assert_eq!(update.record.membership.quarantined[0].node, old_node);

        record.membership.forks.insert(old_node, details.summary.get_position());
        let decision = decide_collection(record);
        assert!(matches!(decision, Decision::Delete { save_request: Some(_), .. }), "{decision:?}");
    }

    #[test]
    fn rebuilt_volume_is_scrubbed_before_its_stale_replica_is_deleted() {
        let (mut fleet, old_node, answers) = replace_replica();
        for (requested, finished, expected) in
            [(0, 0, Disposal::Scrub), (1, 0, Disposal::Postpone), (1, 1, Disposal::Delete)]
        {
            let record = fleet.edit_record();
            record.specification.required_scrub_request = 1;
            (record.specification.scrub_request, record.status.last_scrub.request) =
                (requested, finished);
            let survey = Survey::new(fleet.get_record(), answers.clone());
            let surplus = survey.answers[&old_node].get_details().unwrap();
            assert_eq!(decide_disposal(&fleet.view, &survey, surplus), expected);
        }
    }

    #[test]
    fn surplus_scrub_from_before_a_rebuild_permits_no_deletion() {
        let (mut fleet, old_node, answers) = replace_replica();
        let record = fleet.edit_record();
        record.specification.required_scrub_request = record.status.last_scrub.request + 1;
        assert!(are_members_verified(record, &old_node));
        let survey = Survey::new(fleet.get_record(), answers);
        let surplus = survey.answers[&old_node].get_details().unwrap();
        assert_eq!(decide_disposal(&fleet.view, &survey, surplus), Disposal::Scrub);
    }

    /// An unassigned replica is a candidate for deletion.
    #[test]
    fn surplus_replica_is_unassigned_only_after_it_has_left_the_head() {
        let (mut fleet, old_node, _) = replace_replica();
        fleet.edit_record().membership.assignments.push(Assignment::new(old_node.clone()));
        fleet.settle_volumes();
        fleet.edit_record().membership.assignments[3].is_retiring = true;
        assert!(is_head_member(fleet.get_record(), &old_node));
        assert!(are_members_verified(fleet.get_record(), &old_node));
        let mut planner = Planner::new(Policy::default(), 1, fleet.now);
        for is_assignment_expected in [true, false] {
            fleet.run_planner(&mut planner, Duration::from_secs(1));
            let assignment = fleet.get_record().find_assignment(&old_node);
            assert_eq!(assignment.is_some(), is_assignment_expected);
            fleet.settle_volumes();
        }
    }

    #[test]
    fn scrub_from_before_the_replica_became_surplus_permits_no_deletion() {
        let (mut fleet, old_node, answers) = replace_replica();
        fleet.edit_record().specification.surplus_scrub = None;
        let survey = Survey::new(fleet.get_record(), answers);
        let surplus = survey.answers[&old_node].get_details().unwrap();
        assert_eq!(decide_disposal(&fleet.view, &survey, surplus), Disposal::Scrub);
    }

    #[test]
    fn nothing_is_deleted_if_any_replica_has_seen_a_later_epoch() {
        assert_eq!(
            decide_after(|surplus, _| surplus.edit_details().fence.epoch += 9),
            Disposal::Postpone
        );
        assert_eq!(
            decide_after(|_, member| member.edit_details().fence.epoch += 9),
            Disposal::Postpone
        );
    }
}
