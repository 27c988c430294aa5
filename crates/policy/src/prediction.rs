//! The input of `proof::find_current_replica`, from a record and the registrations.
//!
//! The last owner's evidence applies to each node process that has not restarted since. Any other live
//! replica is assumed to be as the record describes it, until the next owner has asked it.

use std::collections::BTreeSet;

use mirrorvol_core::{
    continuity::{ConfirmationWait, NodeHistory, NodeSurvey},
    id::Name,
    proof::{
        Current, Evidence, HeadState, MissingProof, ProofKind, ReplicaEvidence, Unconfirmed, Wait,
        compute_acked_position, find_current_replica,
    },
    record::VolumeRecord,
    witness::WitnessCheck,
};

use crate::{
    observations::{find_current_report, find_unanswered_report, has_changed_disk, is_quarantined},
    view::View,
};

/// `None` stands for a volume without a generation, which needs no proof.
pub type Prediction = Result<Option<ProofKind>, Wait>;

/// Returns what an owner would decide now.
pub fn predict_proof(view: &View, record: &VolumeRecord) -> Prediction {
    predict_proof_without(view, record, &BTreeSet::new())
}

/// Returns why the unavailable volume of `record` waits, unless it lacks only an owner.
pub fn find_wait(view: &View, record: &VolumeRecord) -> Option<Wait> {
    let assigned = record.membership.assignments.iter().map(|assignment| &assignment.node);
    let (live_nodes, nodes): (Vec<_>, Vec<_>) =
        assigned.cloned().partition(|node| view.find_live_process(node).is_some());
    match predict_proof(view, record) {
        Ok(None) if !record.has_min_write_racks(live_nodes.iter()) => {
            let missing_proof = Some(MissingProof::NoFirstGeneration);
            Some(Wait { missing_proof, nodes, ..Wait::default() })
        }
        prediction => prediction.err(),
    }
}

/// Like `predict_proof`, if an operator also waives the witness checks of `waived_witnesses`.
pub fn predict_proof_without(
    view: &View,
    record: &VolumeRecord,
    waived_witnesses: &BTreeSet<Name>,
) -> Prediction {
    let has_live_owner =
        record.membership.owner.as_ref().is_some_and(|owner| view.is_owner_live(owner));
    let replicas = list_replicas(view, record, has_live_owner);
    let reported = record.status.report.evidence.as_ref();
    let waived_nodes = record.list_waived_nodes(Some(view.continuity));
    // A gateway that has its acked position's file publishes the acked position by itself.
    let is_absent = |gateway: &&Name| {
        view.gateways
            .get(*gateway)
            .is_none_or(|it| !record.matches_acked_position_file(it.acked_position_file_id))
    };
    let evidence = Evidence {
        record,
        confirmation: predict_confirmation(view, record, &replicas, waived_witnesses),
        replicas: &replicas,
        waived_nodes,
        awaited_gateway: record.find_awaited_gateway().filter(is_absent),
        is_acked_position_known_to_owner: has_live_owner
            && record
                .membership
                .head
                .as_ref()
                .is_some_and(|head| head.epoch == record.membership.epoch),
        recorded_acked_sequence: (reported
            .map(|it| it.recorded_acked_sequence)
            .unwrap_or_default())
        .max(compute_acked_position(record, &[])),
        stored_positions: &record.membership.stored_positions,
        has_lost_acked_position: reported.is_some_and(|it| it.has_lost_acked_position),
    };
    find_current_replica(&evidence).map(|current| match current {
        Current::Empty => None,
        Current::Member { proof, .. } => Some(proof),
    })
}

/// Yields the nodes that are down, while the witness check may need them. A hung disk stops a node's
/// check too.
pub fn iter_absent_witnesses(view: &View) -> impl Iterator<Item = &Name> {
    let is_incomplete = view.continuity.witness_check != WitnessCheck::Complete;
    let nodes = view.nodes.iter().take_while(move |_| is_incomplete);
    let absent = nodes.filter(|(_, node)| node.get_live_process().is_none() && !node.is_removed);
    absent.map(|(name, _)| name).filter(|name| !view.waived_witnesses.contains(name))
}

fn predict_confirmation(
    view: &View,
    record: &VolumeRecord,
    replicas: &[ReplicaEvidence],
    waived_witnesses: &BTreeSet<Name>,
) -> Result<(), Unconfirmed> {
    if view.continuity.covers_record(record) {
        return Ok(());
    }
    let mut survey = NodeSurvey::new(record);
    for ReplicaEvidence { node, disk_id, history, .. } in replicas {
        let is_lost = has_changed_disk(view, record, node);
        let assumed_history = if is_lost { NodeHistory::Lost } else { NodeHistory::Intact };
        survey.add_history(node, history.unwrap_or(assumed_history));
        survey.check_disk(node, *disk_id);
    }
    record.list_waived_nodes(Some(view.continuity)).iter().for_each(|node| survey.waive_node(node));
    let result = survey.confirm_record();
    let unconfirmed = Unconfirmed {
        lacks_answers: matches!(result, Err(ConfirmationWait::AbsentNodes(_))),
        lacks_histories: matches!(result, Err(ConfirmationWait::LostHistories(_))),
        lacks_witnesses: iter_absent_witnesses(view).any(|node| !waived_witnesses.contains(node)),
    };
    if unconfirmed == Unconfirmed::default() { Ok(()) } else { Err(unconfirmed) }
}

fn list_replicas(view: &View, record: &VolumeRecord, has_live_owner: bool) -> Vec<ReplicaEvidence> {
    let reported = record.status.report.evidence.iter().flat_map(|evidence| &evidence.replicas);
    let assumed_sequence = (reported.clone().map(|replica| replica.sequence))
        .chain(
            record.status.report.evidence.as_ref().map(|evidence| evidence.recorded_acked_sequence),
        )
        .chain(record.get_min_takeover_sequence())
        .chain(
            record
                .membership
                .stored_positions
                .iterate_sequences(record.get_head_id())
                .map(|it| it.1),
        )
        .fold(compute_acked_position(record, &[]), Ord::max);
    let assumed_sequence = assumed_sequence
        .min(record.get_max_takeover_sequence().unwrap_or(assumed_sequence))
        .max(compute_acked_position(record, &[]));
    let describe = |node: &Name| {
        let process = view.find_live_process(node)?;
        if has_live_owner && find_unanswered_report(record, node).is_some() {
            return None;
        }
        let known = reported.clone().find(|it| it.node == *node);
        if let Some(replica) = known.filter(|it| it.incarnation == process.incarnation) {
            return Some(replica.clone());
        }
        let member = record.membership.head.as_ref().and_then(|head| head.find_member(node));
        let is_member =
            member.is_some_and(|it| it.disk_id == process.disk_id) && !is_quarantined(record, node);
        let is_mixed = find_current_report(view, record, node).is_some_and(|it| it.is_mixed);
        Some(ReplicaEvidence {
            node: node.clone(),
            disk_id: process.disk_id,
            incarnation: process.incarnation,
            head_state: match (is_member, is_mixed) {
                (true, false) => HeadState::Intact,
                (true, true) => HeadState::Interrupted,
                (false, _) => HeadState::Missing,
            },
            sequence: assumed_sequence,
            lacks_retained_writes: false,
            loadable_sequence: is_member.then_some(assumed_sequence),
            is_intact: !is_mixed,
            history: None,
        })
    };
    record
        .membership
        .assignments
        .iter()
        .filter_map(|assignment| describe(&assignment.node))
        .collect()
}
