//! The rebuild of a record from replicas that the fleet fixture describes.

use std::{collections::BTreeSet, ops::Range};

use mirrorvol_core::{
    continuity::Term,
    counter::{Epoch, Sequence},
    id::{Name, OwnerId},
    lineage::{ChangeReason, Generation, GenerationId, Position},
    message::ReplicaDetails,
    rebuild::{RebuildInput, RebuildRefusal, rebuild_record},
    record::VolumeRecord,
    replica::{Fence, ReplicaSummary},
};

use crate::fixture::{Divergence, Fleet};

fn parse_names(names: &[&str]) -> BTreeSet<Name> {
    names.iter().map(|name| name.parse().unwrap()).collect()
}

fn rebuild_from_replicas(
    replicas: &[ReplicaDetails],
    lost_nodes: &[&str],
) -> Result<VolumeRecord, RebuildRefusal> {
    rebuild_with_absent_nodes(replicas, &[], lost_nodes)
}

/// Exactly the nodes of `replicas` answered.
fn rebuild_with_absent_nodes(
    replicas: &[ReplicaDetails],
    absent_nodes: &[&str],
    lost_nodes: &[&str],
) -> Result<VolumeRecord, RebuildRefusal> {
    let answered_nodes = &replicas.iter().map(|details| details.member.node.clone()).collect();
    rebuild_record(&RebuildInput {
        record: None,
        replicas,
        answered_nodes,
        absent_nodes: &parse_names(absent_nodes),
        lost_nodes: &parse_names(lost_nodes),
        kept_generations: &[],
        term: Term::default(),
        min_epoch: Default::default(),
    })
}

/// Every node has answered, and is named as lost.
fn rebuild_with_kept_generations(
    record: Option<&VolumeRecord>,
    replicas: &[ReplicaDetails],
    kept_generations: &[GenerationId],
) -> Result<VolumeRecord, RebuildRefusal> {
    let nodes = &replicas.iter().map(|details| details.member.node.clone()).collect();
    rebuild_record(&RebuildInput {
        record,
        replicas,
        answered_nodes: nodes,
        absent_nodes: &BTreeSet::new(),
        lost_nodes: nodes,
        kept_generations,
        term: Term::default(),
        min_epoch: Default::default(),
    })
}

/// Returns generation 1 and its three replicas.
fn build_replicas() -> (Generation, Vec<ReplicaDetails>) {
    let fleet = Fleet::with_one_volume(3, 1);
    let head = fleet.get_record().membership.head.clone().unwrap();
    let answers = ["node-0-0", "node-1-0", "node-2-0"]
        .map(|node| fleet.build_answer(node, std::slice::from_ref(&head), Sequence(7)));
    (head, answers.iter().map(|(_, answer)| answer.get_details().unwrap().clone()).collect())
}

#[test]
fn forced_branch_becomes_the_unreleased_head_above_every_fence() {
    let mut divergence = Divergence::new();
    divergence.edit_details("node-1-0").fence.epoch = Epoch(40);
    let replicas: Vec<_> =
        divergence.answers.values().filter_map(|answer| answer.get_details().cloned()).collect();
    let original = divergence.fleet.get_record();
    let rebuilt =
        rebuild_with_kept_generations(None, &replicas, &[original.get_head_id()]).unwrap();
    assert_eq!(
        (&rebuilt.membership.head, rebuilt.membership.last_forced_epoch),
        (&original.membership.head, original.membership.last_forced_epoch)
    );
    assert_eq!((rebuilt.membership.epoch, rebuilt.is_clean_release()), (Epoch(1_000_040), false));
    assert_eq!(
        (rebuilt.membership.assignments.len(), rebuilt.membership.quarantined.len()),
        (3, 2)
    );
}

#[test]
fn absent_member_blocks_the_rebuild_until_it_is_declared_lost() {
    let (_, replicas) = build_replicas();
    let expected = RebuildRefusal::AbsentNodes(parse_names(&["node-2-0"]));
    assert_eq!(rebuild_from_replicas(&replicas[..2], &[]), Err(expected));
    assert_eq!(
        rebuild_from_replicas(&replicas[..2], &["node-2-0"]).unwrap().membership.assignments.len(),
        2
    );
}

#[test]
fn absent_nodes_that_could_hold_a_disjoint_generation_block_the_rebuild() {
    let (_, mut replicas) = build_replicas();
    let (d, e, f) = ("node-3-0", "node-4-0", "node-5-0");
    // Each row has `min_write_replicas`, then the absent nodes, the lost nodes, and the nodes that
    // the refusal names.
    let rows: [(usize, [&[&str]; 3]); 9] = [
        (1, [&[], &[], &[]]),
        (1, [&[d], &[], &[d]]),
        (2, [&[d], &[], &[d]]),
        (2, [&[d, e], &[], &[d, e]]),
        (2, [&[d, e], &[d], &[e]]),
        (2, [&[e], &[d], &[e]]),
        (2, [&[d, e], &[d, e], &[]]),
        (3, [&[d, e], &[], &[d, e]]),
        (3, [&[d, e, f], &[], &[d, e, f]]),
    ];
    for row @ (min_write_replicas, [absent_nodes, lost_nodes, expected_nodes]) in rows {
        for details in &mut replicas {
            details.label.min_write_replicas = min_write_replicas;
        }
        let expected = (!expected_nodes.is_empty())
            .then(|| RebuildRefusal::AbsentNodes(parse_names(expected_nodes)));
        let refusal = rebuild_with_absent_nodes(&replicas, absent_nodes, lost_nodes).err();
        assert_eq!(refusal, expected, "{row:?}");
    }
}

#[test]
fn any_blank_member_may_have_shared_later_writes_with_any_absent_node() {
    let (_, mut replicas) = build_replicas();
    assert!(rebuild_from_replicas(&replicas, &[]).is_ok());
    replicas[0].summary = ReplicaSummary::default();
    let rebuild = |lost_nodes| rebuild_with_absent_nodes(&replicas, &["node-3-0"], lost_nodes);
    assert_eq!(
        rebuild(&["node-3-0"]),
        Err(RebuildRefusal::BlankMembers(parse_names(&["node-0-0"])))
    );
    assert_eq!(
        rebuild(&["node-0-0"]),
        Err(RebuildRefusal::AbsentNodes(parse_names(&["node-3-0"])))
    );
    assert!(rebuild(&["node-0-0", "node-3-0"]).is_ok());
    replicas[1].summary = ReplicaSummary::default();
    let expected = RebuildRefusal::BlankMembers(parse_names(&["node-0-0", "node-1-0"]));
    assert_eq!(rebuild_from_replicas(&replicas, &[]), Err(expected));
}

#[test]
fn prepared_entry_is_the_head_only_if_all_its_members_have_it() {
    let (first, mut replicas) = build_replicas();
    let members = first.members[..2].to_vec();
    let second = Generation::new(
        Some(&first),
        Sequence(7),
        first.epoch,
        members,
        ChangeReason::MemberRemoved,
        0,
    );
    replicas[0].summary.prepared = Some(second.clone());
    assert_eq!(rebuild_from_replicas(&replicas, &[]).unwrap().membership.head, Some(first));
    replicas[1].summary.prepared = Some(second.clone());
    assert_eq!(rebuild_after_fence(&mut replicas, &[]).unwrap().membership.head, Some(second));
}

/// Asserts that the rebuild asks for a fence, and repeats it with that fence.
fn rebuild_after_fence(
    replicas: &mut [ReplicaDetails],
    lost_nodes: &[&str],
) -> Result<VolumeRecord, RebuildRefusal> {
    replicas[2].fence = Fence { epoch: Epoch(5), owner_id: OwnerId(1) };
    assert_eq!(
        rebuild_from_replicas(replicas, lost_nodes),
        Err(RebuildRefusal::UnfencedOwner { epoch: Epoch(6) })
    );
    replicas
        .iter_mut()
        .for_each(|details| details.fence = Fence { epoch: Epoch(6), owner_id: OwnerId::NONE });
    rebuild_from_replicas(replicas, lost_nodes)
}

fn build_child(
    parent: &Generation,
    start_sequence: Sequence,
    members: Range<usize>,
) -> Option<Generation> {
    let (members, reason) = (parent.members[members].to_vec(), ChangeReason::MemberRemoved);
    Some(Generation::new(Some(parent), start_sequence, parent.epoch, members, reason, 0))
}

/// The prepared entry may be uncommitted, and node-2-0 may have formed a generation with node-3-0.
#[test]
fn prepared_entry_does_not_exempt_a_blank_member_of_its_parent() {
    let (first, mut replicas) = build_replicas();
    let child = build_child(&first, Sequence(7), 0..2);
    replicas[..2].iter_mut().for_each(|details| details.summary.prepared = child.clone());
    replicas[2].summary = ReplicaSummary::default();
    replicas.iter_mut().for_each(|details| details.fence.owner_id = OwnerId::NONE);
    let rebuild = |lost_nodes| rebuild_with_absent_nodes(&replicas, &["node-3-0"], lost_nodes);
    assert_eq!(
        rebuild(&["node-3-0"]),
        Err(RebuildRefusal::BlankMembers(parse_names(&["node-2-0"])))
    );
    assert_eq!(
        rebuild(&["node-2-0"]),
        Err(RebuildRefusal::AbsentNodes(parse_names(&["node-3-0"])))
    );
    assert_eq!(rebuild(&["node-2-0", "node-3-0"]).unwrap().membership.head, child);
}

#[test]
fn rolled_back_member_does_not_disprove_a_prepared_entry() {
    let (first, mut replicas) = build_replicas();
    replicas[0].summary.prepared = build_child(&first, Sequence(7), 0..2);
    (replicas[1].summary.sequence, replicas[1].summary.acked_sequence) = (Sequence(3), Sequence(3));
    let rebuilt = rebuild_after_fence(&mut replicas, &["node-1-0"]).unwrap();
    assert_eq!(rebuilt.membership.head, build_child(&first, Sequence(7), 0..2));
}

#[test]
fn later_of_two_prepared_attempts_is_the_head() {
    let (first, mut replicas) = build_replicas();
    replicas[0].summary.prepared = build_child(&first, Sequence(6), 0..1);
    replicas[1].summary.prepared = build_child(&first, Sequence(7), 1..2);
    replicas[2].summary.prepared = build_child(&first, Sequence(7), 2..3);
    assert_eq!(
        rebuild_after_fence(&mut replicas, &[]).unwrap().membership.head.unwrap().start_sequence,
        Sequence(7)
    );
}

#[test]
fn prepared_entry_is_not_the_head_if_its_parent_has_later_writes() {
    let (first, mut replicas) = build_replicas();
    let members = first.members[..1].to_vec();
    let reason = ChangeReason::MemberRemoved;
    replicas[0].summary.prepared =
        Some(Generation::new(Some(&first), Sequence(7), first.epoch, members, reason, 0));
    (replicas[1].summary.sequence, replicas[1].summary.acked_sequence) = (Sequence(9), Sequence(8));
    let rebuilt = rebuild_from_replicas(&replicas, &[]).unwrap();
    assert_eq!(
        rebuilt.get_head_acked_position().map(|acked_position| acked_position.position.sequence),
        Some(Sequence(8))
    );
    assert_eq!(rebuilt.membership.head, Some(first));
}

#[test]
fn blank_replicas_do_not_become_an_empty_volume() {
    let (_, mut replicas) = build_replicas();
    replicas.iter_mut().for_each(|details| details.summary = ReplicaSummary::default());
    assert_eq!(rebuild_from_replicas(&replicas, &[]), Err(RebuildRefusal::NoHistory));
}

#[test]
fn entry_that_a_restored_owner_prepared_is_not_the_head_beside_a_committed_sibling() {
    let (first, mut replicas) = build_replicas();
    let committed = build_child(&first, Sequence(7), 2..3);
    replicas[2].summary.lineage.append_generation(committed.clone().unwrap());
    let (members, reason) = (first.members[..1].to_vec(), ChangeReason::MemberRemoved);
    replicas[0].summary.prepared = Some(Generation::new(
        Some(&first),
        Sequence(7),
        first.epoch.get_next(),
        members,
        reason,
        0,
    ));
    let rebuilt = rebuild_from_replicas(&replicas, &[]).unwrap();
    assert_eq!(rebuilt.membership.head, committed);
    assert!(rebuilt.has_unknown_lost_blocks());
}

/// Appends a child of the last generation in `epoch`, whose only member is the replica itself.
fn append_generation(
    details: &mut ReplicaDetails,
    epoch: Epoch,
    reason: ChangeReason,
) -> Generation {
    let (parent, members) = (details.summary.lineage.get_last(), vec![details.member.clone()]);
    let entry = Generation::new(parent, Sequence(7), epoch, members, reason, 0);
    details.summary.lineage.append_generation(entry.clone());
    entry
}

#[test]
fn divergent_branches_are_refused_until_one_is_kept() {
    for forced_epoch in [4, 5, 6].map(Epoch) {
        let (_, mut replicas) = build_replicas();
        append_generation(&mut replicas[0], Epoch(5), ChangeReason::MemberRemoved);
        let old = append_generation(&mut replicas[0], Epoch(5), ChangeReason::MemberRestarted);
        let forced = append_generation(&mut replicas[1], forced_epoch, ChangeReason::Forced);
        let refusal = rebuild_from_replicas(&replicas, &[]).unwrap_err().to_string();
        for branch in
            ["generation 3 with write 7 on node-0-0", "generation 2 with write 7 on node-1-0"]
        {
            assert!(refusal.contains(branch), "forced_epoch={forced_epoch}: {refusal}");
        }
        for lost_node in ["node-0-0", "node-1-0"] {
            assert!(rebuild_from_replicas(&replicas, &[lost_node]).is_err(), "{lost_node}");
        }
        assert!(rebuild_with_kept_generations(None, &replicas, &[old.id, forced.id]).is_err());
        for kept in [old, forced] {
            let rebuilt = rebuild_with_kept_generations(None, &replicas, &[kept.id]);
            assert_eq!(rebuilt.unwrap().membership.head, Some(kept));
        }
        replicas[0].summary.is_quarantined = true;
        assert!(rebuild_from_replicas(&replicas, &[]).is_err());
    }
}

/// The other replicas hold no later generation, so the promotion is the only head.
#[test]
fn promotion_is_refused_beside_the_writes_that_it_gave_up_until_it_is_kept() {
    for is_quarantined in [false, true] {
        let (_, mut replicas) = build_replicas();
        let forced = append_generation(&mut replicas[2], Epoch(5), ChangeReason::Forced);
        assert_eq!(
            rebuild_from_replicas(&replicas, &[]).unwrap().membership.head.as_ref(),
            Some(&forced)
        );
        replicas[0].summary.sequence = Sequence(8);
        replicas[0].summary.is_quarantined = is_quarantined;
        let refusal = rebuild_with_kept_generations(None, &replicas, &[]).unwrap_err().to_string();
        assert!(refusal.starts_with("the history on node-0-0 differs"), "{refusal}");
        assert!(refusal.contains(&forced.id.to_string()), "{refusal}");
        let rebuilt = rebuild_with_kept_generations(None, &replicas, &[forced.id]);
        assert_eq!(rebuilt.unwrap().membership.head, Some(forced));
    }
}

#[test]
fn trace_of_a_promotion_makes_the_rebuild_wait_for_every_node() {
    let traces: [fn(&mut ReplicaDetails); 2] = [
        |details| details.summary.is_quarantined = true,
        |details| details.fence = Fence { epoch: Epoch(9), owner_id: OwnerId(1) },
    ];
    for add_trace in traces {
        let (_, mut replicas) = build_replicas();
        add_trace(&mut replicas[0]);
        let expected = RebuildRefusal::AbsentNodes(parse_names(&["node-3-0"]));
        assert_eq!(rebuild_with_absent_nodes(&replicas, &["node-3-0"], &[]), Err(expected));
    }
}

#[test]
fn damaged_member_does_not_confirm_the_head() {
    let (_, mut replicas) = build_replicas();
    replicas[0].summary.is_damaged = true;
    let expected = RebuildRefusal::BlankMembers(parse_names(&["node-0-0"]));
    assert_eq!(rebuild_from_replicas(&replicas, &[]), Err(expected));
}

#[test]
fn restored_first_generation_that_no_replica_holds_yields_to_their_own_once_that_is_kept() {
    let record = Fleet::with_one_volume(3, 1).get_record().clone();
    let (lost, mut replicas) = build_replicas();
    let prepared =
        Generation::new(None, Sequence::ZERO, Epoch(1), lost.members, ChangeReason::Created, 99);
    for details in &mut replicas {
        let instance = details.summary.instance;
        details.summary =
            ReplicaSummary { instance, prepared: Some(prepared.clone()), ..Default::default() };
        details.fence.owner_id = OwnerId::NONE;
    }
    assert!(rebuild_with_kept_generations(Some(&record), &replicas, &[]).is_err());
    let rebuilt = rebuild_with_kept_generations(Some(&record), &replicas, &[prepared.id]);
    assert_eq!(rebuilt.unwrap().membership.head, Some(prepared));
}

#[test]
fn restored_head_that_no_replica_holds_causes_a_refusal_and_is_never_kept() {
    let (first, replicas) = build_replicas();
    let lost = build_child(&first, Sequence(7), 0..2).unwrap();
    for recorded_acked_sequence in [Sequence(7), Sequence(8)] {
        let mut record = Fleet::with_one_volume(3, 1).get_record().clone();
        record.membership.head = Some(lost.clone());
        record.membership.acked_position.position =
            Position { generation: lost.id, sequence: recorded_acked_sequence };
        let rebuild = |kept| rebuild_with_kept_generations(Some(&record), &replicas, &[kept]);
        assert!(matches!(rebuild(lost.id), Err(RebuildRefusal::MissingGeneration { .. })));
        assert_eq!(rebuild(first.id).unwrap().membership.head.as_ref(), Some(&first));
    }
}

#[test]
fn restored_record_supplies_settings_and_no_decision_about_its_history() {
    let (first, replicas) = build_replicas();
    let mut record = Fleet::with_one_volume(3, 1).get_record().clone();
    record.specification.limits.requests_per_second = Some(500);
    (record.membership.last_forced_epoch, record.membership.min_acked_position_epoch) =
        (Epoch(4), Some(Epoch(4)));
    record.membership.final_acked_position_generation = Some(first.id);
    let rebuilt = rebuild_with_kept_generations(Some(&record), &replicas, &[]).unwrap();
    assert_eq!(rebuilt.specification.limits, record.specification.limits);
    let decisions = (
        rebuilt.membership.last_forced_epoch,
        rebuilt.membership.min_acked_position_epoch,
        rebuilt.membership.final_acked_position_generation,
    );
    assert_eq!(decisions, (Epoch::ZERO, None, None));
}

/// node-2-0 may have been promoted and have shared later writes with a replacement, known or not.
#[test]
fn wiped_former_member_blocks_the_rebuild_until_it_is_declared_lost() {
    let (first, mut replicas) = build_replicas();
    let child = build_child(&first, Sequence(7), 0..2).unwrap();
    replicas[..2].iter_mut().for_each(|it| it.summary.lineage.append_generation(child.clone()));
    assert!(rebuild_from_replicas(&replicas, &[]).is_ok());
    replicas[2].summary = ReplicaSummary::default();
    let expected = Err(RebuildRefusal::BlankMembers(parse_names(&["node-2-0"])));
    assert_eq!(rebuild_from_replicas(&replicas, &[]), expected);
    let rebuild = |lost_nodes| rebuild_with_absent_nodes(&replicas, &["node-3-0"], lost_nodes);
    assert_eq!(
        rebuild(&["node-2-0"]),
        Err(RebuildRefusal::AbsentNodes(parse_names(&["node-3-0"])))
    );
    assert_eq!(rebuild(&["node-2-0", "node-3-0"]).unwrap().membership.head, Some(child));
}

#[test]
fn refusal_does_not_locate_a_history_on_nodes_that_lack_it() {
    let (first, mut replicas) = build_replicas();
    let mut record = Fleet::with_one_volume(3, 1).get_record().clone();
    let discarded = build_child(&first, Sequence(7), 0..2).unwrap();
    record.membership.acked_position.position =
        Position { generation: discarded.id, sequence: Sequence(8) };
    record.membership.head = Some(discarded);
    let forced = append_generation(&mut replicas[2], Epoch(5), ChangeReason::Forced);
    replicas[..2].iter_mut().for_each(|it| it.summary.lineage.append_generation(forced.clone()));
    let input = RebuildInput {
        record: Some(&record),
        replicas: &replicas,
        answered_nodes: &replicas.iter().map(|details| details.member.node.clone()).collect(),
        absent_nodes: &BTreeSet::new(),
        lost_nodes: &BTreeSet::new(),
        kept_generations: &[],
        term: Term::default(),
        min_epoch: Default::default(),
    };
    let refusal = rebuild_record(&input).unwrap_err().to_string();
    assert!(refusal.contains("names generation 2, formerly on node-0-0"), "{refusal}");
}
