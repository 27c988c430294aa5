use std::sync::Arc;

use mirrorvol_api::{AwaitedKind, RecoveryOutcome::*, RiskKind::*};
use mirrorvol_core::{
    counter::Sequence,
    lineage::{Position, WriteQuorum},
    proof::{HeadState, ReplicaEvidence, ReportedEvidence},
    record::Availability,
    witness::WitnessCheck,
};

use super::*;
use crate::{
    fixture::Fleet, resync_meter::ResyncRates, status::describe_volume, summary::summarize_cluster,
};

const NODES: [&str; 3] = ["node-0-0", "node-1-0", "node-2-0"];

fn parse_names(names: &[&str]) -> Vec<Name> {
    names.iter().map(|name| name.parse().unwrap()).collect()
}

/// Returns one volume that `gateway-0` served when every node restarted. `dead_names` stay down.
fn cut_power(dead_names: &[&str]) -> Fleet {
    let mut fleet = Fleet::with_one_volume(3, 1);
    fleet.attach_gateway();
    fleet.edit_record().membership.head.as_mut().unwrap().gateway = "gateway-0".parse().ok();
    fleet.view.gateways.values_mut().for_each(|gateway| gateway.incarnation.0 += 1);
    fleet.view.gateways.retain(|name, _| !dead_names.contains(&name.as_str()));
    for node in NODES {
        match dead_names.contains(&node) {
            true => fleet.stop_node(node),
            false => fleet.start_node(node),
        }
    }
    fleet
}

/// Applies the plan for `names`, and returns that of the first volume.
fn proceed_without(fleet: &mut Fleet, names: &[&str]) -> VolumePlan {
    let machines = Machines::resolve_names(&fleet.view, &parse_names(names)).unwrap();
    let plan = plan_recovery(&fleet.view, Some(&machines)).volumes.remove(0);
    plan.waiver.iter().for_each(|waiver| waiver.apply_to(fleet.edit_record()));
    plan
}

fn list_awaited_names(fleet: &Fleet) -> Vec<Name> {
    describe_volume(&fleet.view, &Assessment::new(&fleet.view, fleet.get_record())).waiting_for
}

#[test]
fn risk_depends_on_the_remaining_replicas_and_on_a_restart_of_etcd() {
    use WriteQuorum::{All, Majority};
    let table: [(&[&str], _, _, _, &[RiskKind]); _] = [
        (&["node-0-0"], All, false, Recoverable, &[RollbackOfAllRemaining]),
        (&["gateway-0"], All, false, Recoverable, &[RollbackOfAllRemaining]),
        (&["node-0-0"], All, true, Recoverable, &[RollbackOfAllRemaining, RestoredEtcd]),
        (&["node-0-0", "node-1-0"], All, true, Recoverable, &[OneRollback, RestoredEtcd]),
        (&["node-0-0"], Majority, false, Recoverable, &[OneRollback]),
        (&["node-0-0", "node-1-0"], Majority, false, Unrecoverable, &[]),
        (&NODES, All, false, Unrecoverable, &[]),
    ];
    for (names, quorum, has_etcd_restart, outcome, risks) in table {
        let mut fleet = cut_power(names);
        fleet.edit_record().membership.head.as_mut().unwrap().quorum = quorum;
        fleet.view.continuity.terms.first.raft_term = has_etcd_restart.into();
        let plan = proceed_without(&mut fleet, names);
        assert_eq!((plan.status.outcome, &plan.risks[..]), (outcome, risks), "{names:?} {quorum}");
        assert_eq!(plan.waiver.is_some(), outcome == Recoverable, "{names:?} {quorum}");
    }
}

#[test]
fn registered_node_that_the_owner_has_not_reached_does_not_count_as_lost() {
    let table = [(WriteQuorum::Majority, OneRollback), (WriteQuorum::All, RollbackOfAllRemaining)];
    for (quorum, risk) in table {
        let mut fleet = cut_power(&["node-0-0"]);
        fleet.view.gateways.values_mut().for_each(|gateway| gateway.incarnation.0 -= 1);
        let record = fleet.edit_record();
        record.membership.epoch += 1;
        record.membership.head.as_mut().unwrap().quorum = quorum;
        record.status.report.availability = Availability::Unavailable { waiting_for: Vec::new() };
        let report = &mut record.status.report.replicas[1];
        (report.state, report.incarnation) = (ReplicaState::Offline, None);
        let plan = proceed_without(&mut fleet, &["node-0-0"]);
        assert_eq!((plan.status.outcome, &plan.risks[..]), (Pending, &[risk][..]), "{quorum}");
        assert_eq!(plan.status.reason, "its owner has not reached node-1-0");
        let waived_nodes = fleet.get_record().list_waived_nodes(Some(fleet.view.continuity));
        assert_eq!(Vec::from_iter(waived_nodes.clone()), parse_names(&["node-0-0"]));
    }
}

#[test]
fn cleanly_released_volume_waits_only_after_a_restart_of_etcd() {
    let mut fleet = cut_power(&["node-0-0"]);
    let record = fleet.edit_record();
    (record.membership.owner, record.membership.acked_position.is_clean_release) = (None, true);
    assert!(plan_recovery(&fleet.view, None).volumes.is_empty());
    fleet.view.continuity.terms.first.raft_term = 1;
    assert_eq!(proceed_without(&mut fleet, &["rack-0"]).risks, [RestoredEtcd]);
}

#[test]
fn waits_end_one_machine_at_a_time_and_return_with_the_next_etcd_restart() {
    let mut fleet = cut_power(&["node-0-0", "gateway-0"]);
    assert_eq!(list_awaited_names(&fleet), parse_names(&["node-0-0", "gateway-0"]));
    assert_eq!(proceed_without(&mut fleet, &["node-0-0"]).status.outcome, Waiting);
    assert_eq!(list_awaited_names(&fleet), parse_names(&["gateway-0"]));
    assert_eq!(proceed_without(&mut fleet, &["gateway-0"]).status.outcome, Recoverable);
    assert_eq!(list_awaited_names(&fleet), []);
    fleet.view.continuity.etcd_restart_id += 1;
    assert_eq!(list_awaited_names(&fleet), parse_names(&["node-0-0"]));
}

/// Stores the refusal of a released owner, to which all nodes but the first have shown write 4.
fn report_refusal(fleet: &mut Fleet, recorded_acked_sequence: Sequence) {
    let replicas = parse_names(&NODES[1..]).into_iter().map(|node| {
        let process = fleet.view.find_live_process(&node).unwrap();
        ReplicaEvidence {
            node,
            disk_id: process.disk_id,
            incarnation: process.incarnation,
            head_state: HeadState::Intact,
            sequence: Sequence(4),
            lacks_retained_writes: false,
            loadable_sequence: Some(Sequence(4)),
            is_intact: true,
            history: None,
        }
    });
    let replicas = replicas.collect();
    let record = fleet.edit_record();
    record.membership.owner = None;
    record.status.report.availability = Availability::Unavailable { waiting_for: Vec::new() };
    record.status.report.evidence =
        Some(ReportedEvidence { replicas, recorded_acked_sequence, ..Default::default() });
}

#[test]
fn waiver_gives_up_a_position_that_only_its_node_has_shown_to_the_confirmation() {
    for required_sequence in [None, Some(Sequence(5))] {
        let mut fleet = cut_power(&["node-0-0"]);
        report_refusal(&mut fleet, Sequence(4));
        let record = fleet.edit_record();
        let generation = record.get_head_id();
        record.membership.min_takeover_position =
            required_sequence.map(|sequence| Position { generation, sequence });
        let sequences = parse_names(&NODES).into_iter().zip([6, 4, 4].map(Sequence));
        record.raise_min_takeover_position(&sequences.collect());
        let plan = proceed_without(&mut fleet, &["node-0-0"]);
        let expected = match required_sequence {
            None => (Recoverable, vec![RollbackOfAllRemaining, RestoredEtcd]),
            Some(_) => (Unrecoverable, Vec::new()),
        };
        assert_eq!((plan.status.outcome, plan.risks), expected, "{required_sequence:?}");
    }
}

#[test]
fn ownerless_volume_without_a_member_at_its_acked_position_gets_no_waiver() {
    let mut fleet = cut_power(&["node-0-0"]);
    report_refusal(&mut fleet, Sequence(5));
    let plan = proceed_without(&mut fleet, &["node-0-0"]);
    assert_eq!((plan.status.outcome, plan.waiver), (Unrecoverable, None));
    assert_eq!(plan.status.reason, "no reachable member has every acknowledged write");
}

#[test]
fn unfinished_creation_names_the_nodes_that_it_needs() {
    let mut fleet = cut_power(&NODES);
    fleet.edit_record().membership.head = None;
    assert_eq!(list_awaited_names(&fleet), parse_names(&NODES));
    assert_eq!(proceed_without(&mut fleet, &NODES).status.outcome, Unrecoverable);
}

#[test]
fn unfinished_creation_names_an_absent_node_if_the_others_share_a_rack() {
    let mut fleet = cut_power(&NODES[..1]);
    fleet.attach_gateway();
    fleet.edit_record().status.report.availability =
        Availability::Unavailable { waiting_for: Vec::new() };
    let membership = &mut fleet.edit_record().membership;
    membership.head = None;
    membership.racks = parse_names(&NODES).into_iter().zip(parse_names(&["a", "b", "b"])).collect();
    assert_eq!(list_awaited_names(&fleet), parse_names(&NODES[..1]));
    assert_eq!(proceed_without(&mut fleet, &NODES[..1]).status.outcome, Unrecoverable);
}

#[test]
fn unknown_and_running_names_are_refused() {
    let mut fleet = cut_power(&["node-0-0"]);
    let resolve = |fleet: &Fleet, name| Machines::resolve_names(&fleet.view, &parse_names(&[name]));
    assert!(matches!(resolve(&fleet, "node-9"), Err(NameError::Unknown(_))));
    for name in ["node-1-0", "rack-1", "gateway-0"] {
        assert!(matches!(resolve(&fleet, name), Err(NameError::Running(_))), "{name}");
    }
    fleet.edit_node("node-1-0").process.as_mut().unwrap().disk_id.0 += 1;
    assert_eq!(Vec::from_iter(resolve(&fleet, "rack-1").unwrap().nodes), parse_names(&NODES[1..2]));
}

#[test]
fn waiver_does_not_apply_to_a_namesake() {
    let mut fleet = cut_power(&["node-0-0"]);
    let waiver = plan_recovery(&fleet.view, None).volumes.remove(0).waiver.unwrap();
    fleet.edit_record().volume.id.0 += 1;
    waiver.apply_to(fleet.edit_record());
    assert_eq!(fleet.get_record().membership.waiver, None);
}

#[test]
fn summary_counts_the_volumes_of_each_awaited_machine() {
    let mut fleet = cut_power(&["node-0-0", "gateway-0"]);
    let mut other = (**fleet.view.volumes.values().next().unwrap()).clone();
    other.record.name = "volume-1".parse().unwrap();
    other.record.membership.head.as_mut().unwrap().gateway = None;
    fleet.view.volumes.insert(other.record.name.clone(), Arc::new(other));
    let status = summarize_cluster(&fleet.view, ResyncRates::default());
    let awaited = status.awaited.iter().map(|it| (it.name.as_str(), it.kind, it.volume_count));
    assert_eq!(
        Vec::from_iter(awaited),
        [("node-0-0", AwaitedKind::Node, 2), ("gateway-0", AwaitedKind::Gateway, 1)]
    );
    let warning = &status.warnings[0];
    assert!(
        warning.starts_with("2 unavailable volumes wait for node-0-0, gateway-0."),
        "{warning}"
    );
    assert!(warning.contains("`mirrorvol cluster recover`"), "{warning}");
}

/// The witness check serves every volume, so its waiver also ends the wait of one that gets no other.
#[test]
fn waived_witness_is_a_risk_for_a_volume_that_cannot_proceed_yet() {
    let mut fleet = cut_power(&NODES);
    fleet.view.continuity.terms.first.raft_term = 1;
    fleet.view.continuity.witness_check = WitnessCheck::Pending;
    let plan = proceed_without(&mut fleet, &["node-0-0"]);
    assert_eq!((plan.status.outcome, &plan.risks[..]), (Unrecoverable, &[RestoredEtcd][..]));
}

/// The registrations from before a power cut outlast it by a lease.
#[test]
fn rollback_risk_is_listed_while_the_members_appear_not_to_have_restarted() {
    let mut fleet = Fleet::with_one_volume(3, 1);
    fleet.attach_gateway();
    fleet.view.gateways.values_mut().for_each(|gateway| gateway.incarnation.0 += 1);
    fleet.view.continuity.terms.first.raft_term = 1;
    NODES[..2].iter().for_each(|node| fleet.stop_node(node));
    proceed_without(&mut fleet, &NODES[..1]);
    let plan = proceed_without(&mut fleet, &NODES[1..2]);
    fleet.start_node(NODES[2]);
    let proof = crate::prediction::predict_proof(&fleet.view, fleet.get_record());
    assert_eq!(proof, Ok(Some(ProofKind::SoleSurvivor)));
    assert_eq!(plan.risks, [OneRollback, RestoredEtcd]);
}

#[test]
fn preview_lists_the_risk_of_a_volume_that_still_appears_available() {
    let mut fleet = Fleet::with_one_volume(3, 1);
    fleet.attach_gateway();
    fleet.stop_node(NODES[0]);
    let plan = proceed_without(&mut fleet, &NODES[..1]);
    assert_eq!((plan.status.outcome, plan.waiver), (Pending, None));
    assert_eq!(plan.risks, [RollbackOfAllRemaining]);
}
