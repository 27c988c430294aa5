use super::{Confirmation::*, NodeHistory::*, *};
use crate::{
    block::ChecksumKey,
    id::VolumeId,
    lineage::{ChangeReason, Generation, Member},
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
    let head = Generation::new(None, 0, 1, members.collect(), ChangeReason::Created, 0);
    let volume = VolumeDescriptor::new(VolumeId(1), 4096, ChecksumKey(1));
    let assigned_nodes = nodes[..assigned_count].iter().cloned();
    VolumeRecord {
        head: Some(head),
        confirmed_term: build_range(3, 3).first,
        ..VolumeRecord::new("vm".parse().unwrap(), volume, min_write_replicas, assigned_nodes)
    }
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

#[test]
fn lone_replica_is_trusted_only_without_a_gap() {
    let confirm = |terms: Option<TermRange>| {
        let continuity = terms.map(|terms| Continuity { terms, is_attested: true });
        let get_history = |node: &Name| if node.as_str() == "a" { Intact } else { Unknown };
        confirm_record(&build_record(2, 3), continuity, get_history)
    };
    assert_eq!(confirm(Some(build_range(3, 9))), Some(Continuous));
    assert_eq!(confirm(Some(build_range(4, 9))), None);
    assert_eq!(confirm(None), None);
}

#[test]
fn record_from_before_a_gap_needs_its_nodes() {
    // Each row has `min_write_replicas`, the history of each assigned node, and `is_attested`.
    let rows: [(usize, &[NodeHistory], bool, Option<Confirmation>); 11] = [
        (2, &[Intact, Intact, Unknown], false, Some(IntactHistories)),
        (2, &[Intact, Lost, Unknown], true, None),
        (2, &[Intact, Lost, Lost], false, None),
        (2, &[Intact, Lost, Lost], true, Some(Attested)),
        (2, &[Intact, Intact, Lost, Unknown], true, None),
        (2, &[Intact, Unknown], true, None),
        (2, &[Intact], false, Some(RemovedNodes)),
        (1, &[Intact, Intact, Unknown], true, None),
        (1, &[Intact, Intact, Intact], false, Some(IntactHistories)),
        (3, &[Intact, Unknown, Unknown], true, None),
        (3, &[Intact, Intact, Unknown], false, Some(IntactHistories)),
    ];
    for row @ (min_write_replicas, histories, is_attested, expected) in rows {
        let record = build_record(min_write_replicas, histories.len());
        let get_history = |node: &Name| {
            let index = NODES.iter().position(|name| *name == node.as_str()).unwrap();
            histories.get(index).copied().unwrap_or(Unknown)
        };
        let continuity = Continuity { terms: build_range(4, 4), is_attested };
        assert_eq!(confirm_record(&record, Some(continuity), get_history), expected, "{row:?}");
    }
}

#[test]
fn all_members_confirm_a_record_whatever_its_other_nodes_lack() {
    let get_history = |node: &Name| if node.as_str() == "d" { Lost } else { Intact };
    assert_eq!(confirm_record(&build_record(1, 4), None, get_history), Some(IntactHistories));
}

#[test]
fn wiped_member_has_lost_its_history_although_its_resync_has_begun() {
    let summary = ReplicaSummary { resync_epoch: Some(1), ..ReplicaSummary::default() };
    assert_eq!(
        NodeHistory::from_summary(&build_record(2, 3), &"b".parse().unwrap(), &summary),
        Lost
    );
}
