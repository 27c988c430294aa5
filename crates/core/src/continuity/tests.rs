use super::{NodeHistory::*, *};
use crate::{
    block::ChecksumKey,
    counter::{Epoch, Sequence},
    id::VolumeId,
    lineage::{ChangeReason, Generation, Lineage, Member, Position},
    replica::VolumeDescriptor,
};

const NODES: [&str; 4] = ["a", "b", "c", "d"];

fn build_range(first: u64, last: u64) -> TermRange {
    let build_term = |raft_term| Term { rebuilt_at_ms: 0, raft_term };
    TermRange { first: build_term(first), last: build_term(last) }
}

/// Returns a record that was confirmed in term 3, whose head has the first three nodes.
fn build_record(min_write_replicas: usize, assigned_count: usize) -> VolumeRecord {
    let nodes = NODES.map(|node| node.parse::<Name>().unwrap());
    let members = nodes[..3].iter().map(|node| Member {
        node: node.clone(),
        disk_id: Default::default(),
        incarnation: Default::default(),
        instance: Default::default(),
    });
    let head = Generation::new(
        None,
        Sequence::ZERO,
        Epoch(1),
        members.collect(),
        ChangeReason::Created,
        0,
    );
    let volume = VolumeDescriptor::new(VolumeId(1), 4096, ChecksumKey(1));
    let assigned_nodes = nodes[..assigned_count].iter().cloned();
    let mut record =
        VolumeRecord::new("vm".parse().unwrap(), volume, min_write_replicas, assigned_nodes);
    record.membership.head = Some(head);
    record.membership.confirmed_term = build_range(3, 3).first;
    record
}

#[test]
fn ranges_are_joined_only_if_they_share_a_term() {
    let mut history = TermHistory::new(build_range(0, 4));
    // Each step has the added range and the expected latest one.
    let steps =
        [((4, 6), (0, 6)), ((7, 7), (7, 7)), ((9, 9), (9, 9)), ((5, 7), (9, 9)), ((7, 9), (0, 9))];
    for (added, expected) in steps {
        history.add_range(build_range(added.0, added.1));
        assert_eq!(history.get_latest(), build_range(expected.0, expected.1), "after {added:?}");
    }
}

/// The assigned nodes of `record` have `histories`.
fn build_survey<'a>(record: &'a VolumeRecord, histories: &[NodeHistory]) -> NodeSurvey<'a> {
    let mut survey = NodeSurvey::new(record);
    for (assignment, &history) in record.membership.assignments.iter().zip(histories) {
        if history != Unknown {
            survey.add_history(&assignment.node, history);
        }
    }
    survey
}

fn confirm_histories(record: &VolumeRecord, histories: &[NodeHistory]) -> bool {
    build_survey(record, histories).confirm_record().is_ok()
}

fn build_summary(record: &VolumeRecord) -> ReplicaSummary {
    ReplicaSummary {
        lineage: record.membership.head.iter().cloned().collect(),
        ..ReplicaSummary::default()
    }
}

#[test]
fn record_is_covered_only_without_an_etcd_restart() {
    let is_covered =
        |terms| Continuity { terms, ..Continuity::default() }.covers_record(&build_record(2, 3));
    assert!(is_covered(build_range(3, 9)));
    assert!(!is_covered(build_range(4, 9)));
}

#[test]
fn record_from_before_an_etcd_restart_needs_its_nodes() {
    // Each row has `min_write_replicas`, and the history of each assigned node.
    let rows: [(usize, &[NodeHistory], bool); 14] = [
        (2, &[Intact, Intact, Unknown], false),
        (2, &[Intact, Intact, Lost], true),
        (2, &[Intact, Unknown, Unknown], false),
        (2, &[Intact, Lost, Unknown], false),
        (2, &[Intact, Lost, Lost], false),
        (2, &[Intact, Intact, Lost, Unknown], false),
        (2, &[Intact, Intact], true),
        (2, &[Intact], true),
        (1, &[Intact, Intact, Lost], false),
        (1, &[Intact, Intact, Intact], true),
        (1, &[Intact, Intact, Intact, Lost], true),
        (1, &[Intact, Intact, Intact, Unknown], false),
        (3, &[Intact, Unknown, Unknown], false),
        (3, &[Intact, Intact, Unknown], false),
    ];
    for row @ (min_write_replicas, histories, expected) in rows {
        let record = build_record(min_write_replicas, histories.len());
        assert_eq!(confirm_histories(&record, histories), expected, "{row:?}");
    }
}

#[test]
fn wait_names_the_absent_nodes_before_those_without_a_history() {
    let record = build_record(2, 4);
    let parse_names = |names: &[&str]| names.iter().map(|name| name.parse().unwrap()).collect();
    let confirm = |histories| build_survey(&record, histories).confirm_record();
    let absent = ConfirmationWait::AbsentNodes(parse_names(&["d"]));
    assert_eq!(confirm(&[Intact, Intact, Lost, Unknown]), Err(absent));
    let lost = ConfirmationWait::LostHistories(parse_names(&["c", "d"]));
    assert_eq!(confirm(&[Intact, Intact, Lost, Lost]), Err(lost));
}

#[test]
fn waiver_replaces_only_a_missing_answer() {
    let record = build_record(2, 3);
    let rows = [
        ([Intact, Unknown, Unknown], true),
        ([Intact, Lost, Unknown], false),
        ([Intact, Lost, Lost], false),
    ];
    for (histories, expected) in rows {
        let mut survey = build_survey(&record, &histories);
        record
            .membership
            .assignments
            .iter()
            .for_each(|assignment| survey.waive_node(&assignment.node));
        assert_eq!(survey.confirm_record().is_ok(), expected, "{histories:?}");
    }
}

#[test]
fn member_on_another_disk_is_absent_until_it_is_removed() {
    let mut record = build_record(2, 3);
    let node = record.membership.assignments[2].node.clone();
    for expected in [false, true] {
        let mut survey = NodeSurvey::new(&record);
        for (assignment, history) in
            record.membership.assignments.iter().zip([Intact, Intact, Lost])
        {
            survey.add_history(&assignment.node, history);
        }
        survey.check_disk(&node, DiskId(7));
        assert_eq!(survey.confirm_record().is_ok(), expected);
        record.membership.removed_members.insert(node.clone());
    }
}

#[test]
fn one_of_two_assigned_members_does_not_confirm_a_record() {
    let mut record = build_record(2, 2);
    record.membership.head.as_mut().unwrap().members.truncate(2);
    assert!(!confirm_histories(&record, &[Intact, Lost]));
    assert!(!confirm_histories(&record, &[Intact, Unknown]));
}

#[test]
fn record_without_a_head_needs_an_answer_from_every_node() {
    let mut record = build_record(2, 3);
    record.membership.head = None;
    assert!(!confirm_histories(&record, &[Lost, Lost, Unknown]));
    assert!(confirm_histories(&record, &[Lost, Lost, Lost]));
}

#[test]
fn members_of_a_prepared_child_must_be_intact_too() {
    let record = build_record(1, 4);
    let head = record.membership.head.as_ref().unwrap();
    let added = Member { node: "d".parse().unwrap(), ..head.members[0].clone() };
    let members = vec![head.members[0].clone(), added];
    let child = Generation::new(
        Some(head),
        Sequence::ZERO,
        Epoch(1),
        members,
        ChangeReason::MemberAdded,
        0,
    );
    for (prepared, expected) in [(None, true), (Some(child), false)] {
        let summary = ReplicaSummary { prepared, ..build_summary(&record) };
        let mut survey = NodeSurvey::new(&record);
        head.members.iter().for_each(|member| survey.add_answer(&member.node, &summary));
        survey.add_history(&record.membership.assignments[3].node, Lost);
        assert_eq!(survey.confirm_record().is_ok(), expected);
    }
}

#[test]
fn history_follows_the_decision_table() {
    let mut record = build_record(2, 4);
    let head = record.membership.head.clone().unwrap();
    record.membership.acked_position.position =
        Position { generation: head.id, sequence: Sequence(5) };
    let current = ReplicaSummary { sequence: Sequence(5), ..build_summary(&record) };
    let first_copy = ReplicaSummary { resync_epoch: Some(Epoch(1)), ..ReplicaSummary::default() };
    let forced = Generation::new(
        None,
        Sequence::ZERO,
        Epoch(1),
        head.members.clone(),
        ChangeReason::Forced,
        0,
    );
    let promoted = ReplicaSummary { lineage: Lineage::from_iter([forced]), ..current.clone() };
    let members = head.members.clone();
    let child =
        Generation::new(Some(&head), Sequence(5), Epoch(2), members, ChangeReason::MemberAdded, 0);
    let lineage = Lineage::from_iter([head.clone(), child]);
    // Node b is a member, and node d is not.
    let rows = [
        ("b", current.clone(), Intact),
        ("b", ReplicaSummary { lineage, ..current.clone() }, Later),
        ("b", ReplicaSummary { sequence: Sequence(4), ..current.clone() }, Lost),
        ("b", ReplicaSummary { is_damaged: true, ..current }, Lost),
        ("b", first_copy.clone(), Lost),
        ("d", first_copy, Intact),
        ("d", ReplicaSummary::default(), Lost),
        ("d", promoted.clone(), Later),
        ("d", ReplicaSummary { is_quarantined: true, ..promoted }, Intact),
    ];
    for (node, summary, expected) in rows {
        let actual = NodeHistory::from_summary(&record, &node.parse().unwrap(), &summary);
        assert_eq!(actual, expected, "node={node}, summary={summary:?}");
    }
}
