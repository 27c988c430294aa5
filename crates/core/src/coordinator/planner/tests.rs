use super::{
    LatencyState::{Normal, Slow, Stalled},
    *,
};
use crate::{
    block::ChecksumKey,
    coordinator::quorum::tests::{OWNER_EPOCH, create_generation, create_member},
    id::VolumeId,
    lineage::{
        ChangeReason::{MemberAdded, MemberRemoved, OwnerChanged},
        WriteQuorum::{self, All, Majority},
    },
    replica::VolumeDescriptor,
};

fn create_record(head_indexes: &[usize], write_quorum: WriteQuorum) -> VolumeRecord {
    let volume = VolumeDescriptor::new(VolumeId(1), 4096, ChecksumKey(1));
    let nodes = [0, 1, 2].map(|index| create_member(index).node);
    let mut record = VolumeRecord::new("volume".parse().unwrap(), volume, 2, nodes);
    record.membership.epoch = OWNER_EPOCH;
    record.specification.write_quorum = write_quorum;
    let head = create_generation(head_indexes, record.select_quorum(head_indexes.len()));
    record.membership.head = Some(head.with_comparison_state(true));
    record
}

/// Replica `index` is a candidate if `latency_states` has that index.
fn plan_with_paces(record: &VolumeRecord, latency_states: &[LatencyState]) -> Plan {
    let members: Vec<_> = (0..latency_states.len()).map(create_member).collect();
    let candidates =
        members.iter().zip(latency_states).enumerate().map(|(index, (member, &latency_state))| {
            Candidate { index, member, latency_state, is_resynced: false }
        });
    plan_change(record, &Vec::from_iter(candidates))
}

fn create_change(indexes: &[usize], reason: ChangeReason) -> Change {
    Change { indexes: indexes.to_vec(), reason }
}

#[test]
fn plan_follows_the_health_of_the_candidates() {
    let add = |indexes| Plan::Change(create_change(indexes, MemberAdded));
    let remove = |indexes| Plan::Change(create_change(indexes, MemberRemoved));
    let shrink = |indexes| Plan::Shrink(create_change(indexes, MemberRemoved));
    let cases: [(&[usize], WriteQuorum, &[LatencyState], Plan); 14] = [
        (&[0, 1, 2], All, &[Normal, Normal, Normal], Plan::Keep),
        (&[0, 1, 2], All, &[Normal, Normal], remove(&[0, 1])),
        (&[0, 1, 2], All, &[Stalled, Normal, Normal], remove(&[1, 2])),
        (&[0, 1, 2], All, &[Stalled, Slow, Normal], remove(&[1, 2])),
        (&[0, 1, 2], All, &[Stalled, Stalled, Normal], Plan::Keep),
        (&[0, 1], All, &[Normal, Normal, Normal], add(&[0, 1, 2])),
        (&[0, 1], All, &[Normal, Normal, Slow], Plan::Keep),
        (&[0, 1], All, &[Slow, Normal, Slow], Plan::Keep),
        (&[0, 1], All, &[Stalled, Normal, Normal], add(&[1, 2])),
        (&[0, 1], Majority, &[Normal, Normal, Normal], add(&[0, 1, 2])),
        (&[0, 1], Majority, &[Normal, Normal, Slow], add(&[0, 1, 2])),
        (&[0, 1], Majority, &[Normal, Normal, Stalled], Plan::Keep),
        (&[0, 1, 2], Majority, &[Normal, Normal, Stalled], Plan::Keep),
        (&[0, 1, 2], Majority, &[Normal, Normal], shrink(&[0, 1])),
    ];
    for (head_indexes, quorum, latency_states, expected) in cases {
        let actual = plan_with_paces(&create_record(head_indexes, quorum), latency_states);
        assert_eq!(actual, expected, "head {head_indexes:?}, {quorum}");
    }
}

#[test]
fn new_owner_or_new_quorum_needs_a_generation() {
    let record = create_record(&[0, 1, 2], All);
    let (mut new_owner, mut new_quorum) = (record.clone(), record);
    new_owner.membership.epoch = OWNER_EPOCH.get_next();
    new_quorum.specification.write_quorum = Majority;
    for record in [new_owner, new_quorum] {
        let expected = Plan::Change(create_change(&[0, 1, 2], OwnerChanged));
        assert_eq!(plan_with_paces(&record, &[Normal; 3]), expected);
    }
}
