use super::*;
use crate::{
    block::ChecksumKey,
    id::{DiskId, Incarnation, InstanceId, VolumeId},
    lineage::{
        ChangeReason,
        WriteQuorum::{self, All, Majority},
    },
    replica::VolumeDescriptor,
};

pub const OWNER_EPOCH: Epoch = Epoch(2);

/// The disk id is `index`.
pub fn create_member(index: usize) -> Member {
    Member {
        node: format!("node-{index}").parse().unwrap(),
        disk_id: DiskId(index as u64),
        incarnation: Incarnation(1),
        instance: InstanceId(0),
    }
}

/// It starts after write 10.
pub fn create_generation(indexes: &[usize], quorum: WriteQuorum) -> Generation {
    let members = indexes.iter().copied().map(create_member).collect();
    Generation::new(None, Sequence(10), OWNER_EPOCH, members, ChangeReason::Created, 0)
        .with_quorum(quorum)
}

fn get_value<T: Copy>(values: &[T], member: &Member) -> T {
    values[member.disk_id.0 as usize]
}

#[test]
fn stored_sequence_is_that_of_the_write_quorum() {
    for (quorum, sequences, expected) in [
        (All, [Some(13), Some(11), Some(12)], Some(11)),
        (All, [Some(13), None, Some(12)], None),
        (Majority, [Some(13), Some(11), Some(12)], Some(12)),
        (Majority, [Some(13), Some(11), None], Some(11)),
        (Majority, [Some(13), None, None], None),
    ] {
        let head = create_generation(&[0, 1, 2], quorum);
        let actual = find_stored_sequence(&head, |it| get_value(&sequences, it).map(Sequence));
        assert_eq!(actual, expected.map(Sequence), "{quorum} of {sequences:?}");
    }
}

#[test]
fn write_after_a_proposal_needs_the_quorum_of_each_generation() {
    let (two, three, moved) = (&[0, 1][..], &[0, 1, 2][..], &[0, 1, 3][..]);
    for (head, proposal, sequences, expected) in [
        ((two, All), (three, All), [Some(14), Some(13), Some(12), None], Some(12)),
        ((two, All), (three, All), [Some(14), Some(13), Some(7), None], Some(10)),
        ((two, All), (three, All), [Some(9), Some(8), None, None], Some(8)),
        ((two, All), (three, Majority), [Some(14), Some(13), None, None], Some(13)),
        ((two, All), (three, Majority), [Some(14), Some(11), Some(14), None], Some(11)),
        ((three, All), (two, All), [Some(14), Some(13), Some(12), None], Some(12)),
        ((three, All), (two, All), [Some(14), Some(13), None, None], None),
        ((three, Majority), (two, All), [Some(14), Some(11), Some(14), None], Some(11)),
        ((three, All), (moved, All), [Some(14), Some(14), Some(13), Some(12)], Some(12)),
    ] {
        let get_sequence = |member: &Member| get_value(&sequences, member).map(Sequence);
        let actual = find_acknowledged_sequence(
            &create_generation(head.0, head.1),
            Some(&create_generation(proposal.0, proposal.1)),
            get_sequence,
            get_sequence,
        );
        assert_eq!(actual, expected.map(Sequence), "{head:?}, {proposal:?}, {sequences:?}");
    }
}

#[test]
fn only_a_subset_of_a_head_that_needs_all_members_adds_no_requirement() {
    for (quorum, indexes, expected) in
        [(All, [0, 1], true), (All, [0, 3], false), (Majority, [0, 1], false)]
    {
        let head = create_generation(&[0, 1, 2], quorum);
        assert_eq!(includes_quorum(&head, indexes.map(create_member).iter()), expected);
    }
}

#[test]
fn write_quorum_is_at_least_min_write_replicas() {
    for (quorum, min_write_replicas, can_store, expected) in [
        (All, 2, [true, true, true], true),
        (All, 2, [true, true, false], false),
        (Majority, 2, [true, true, false], true),
        (Majority, 3, [true, true, false], false),
        (Majority, 1, [true, false, false], false),
    ] {
        let head = create_generation(&[0, 1, 2], quorum);
        let volume = VolumeDescriptor::new(VolumeId(1), 4096, ChecksumKey(1));
        let record = VolumeRecord::new("volume".parse().unwrap(), volume, min_write_replicas, []);
        let actual = has_write_quorum(&head, &record, |it| get_value(&can_store, it));
        assert_eq!(actual, expected, "{quorum}, {min_write_replicas}, {can_store:?}");
    }
}

#[test]
fn majority_confirms_only_the_owner_that_committed_it() {
    for (quorum, owner_epoch, rounds, expected) in [
        (All, OWNER_EPOCH, [Some(3), Some(2), Some(1)], Some(1)),
        (Majority, OWNER_EPOCH, [Some(3), Some(2), None], Some(2)),
        (Majority, Epoch(3), [Some(3), Some(2), Some(1)], Some(1)),
        (Majority, Epoch(3), [Some(3), Some(2), None], None),
    ] {
        let head = create_generation(&[0, 1, 2], quorum);
        let actual = find_confirmed_round(&head, owner_epoch, |it| get_value(&rounds, it));
        assert_eq!(actual, expected, "{quorum}, {owner_epoch:?}, {rounds:?}");
    }
}

#[test]
fn every_fence_quorum_meets_every_takeover_quorum() {
    for (member_count, quorum) in (1..=4).flat_map(|count| [(count, All), (count, Majority)]) {
        let head = create_generation(&Vec::from_iter(0..member_count), quorum);
        let total_count = count_fence_quorum(&head, OWNER_EPOCH) + head.count_takeover_quorum();
        assert!(total_count > member_count, "{quorum} of {member_count}");
    }
}
