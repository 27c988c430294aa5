use super::*;
use crate::{
    block::ChecksumKey,
    counter::Epoch,
    id::{DiskId, Incarnation, InstanceId, VolumeId},
    lineage::{ChangeReason, Generation, Position, RETAINED_GENERATION_COUNT},
    replica::VolumeDescriptor,
};

fn build_member() -> Member {
    let node = "node-a".parse().unwrap();
    Member { node, disk_id: DiskId(1), incarnation: Incarnation(1), instance: InstanceId(1) }
}

/// Appends a generation in a new epoch. `nonce` tells apart siblings.
fn extend(
    lineage: &Lineage,
    start_sequence: Sequence,
    reason: ChangeReason,
    nonce: u64,
) -> Lineage {
    let (parent, mut extended) = (lineage.get_last(), lineage.clone());
    let epoch = parent.map_or(Epoch(1), |parent| parent.epoch.get_next());
    let members = vec![build_member()];
    extended.append_generation(Generation::new(
        parent,
        start_sequence,
        epoch,
        members,
        reason,
        nonce,
    ));
    extended
}

fn create_lineage() -> Lineage {
    extend(&Lineage::default(), Sequence::ZERO, ChangeReason::Created, 0)
}

fn build_record(ancestry: &Lineage) -> VolumeRecord {
    let volume = VolumeDescriptor::new(VolumeId(1), 4096, ChecksumKey(1));
    let forced = ancestry.iter().rfind(|entry| entry.is_forced());
    let mut record = VolumeRecord::new("volume".parse().unwrap(), volume, 2, [build_member().node]);
    record.membership.epoch = Epoch(10_000);
    record.membership.head = ancestry.get_last().cloned();
    record.membership.last_forced_epoch = forced.map_or(Epoch::ZERO, |entry| entry.epoch);
    record
}

fn build_summary(
    lineage: &Lineage,
    sequence: Sequence,
    acked_sequence: Sequence,
) -> ReplicaSummary {
    ReplicaSummary { lineage: lineage.clone(), sequence, acked_sequence, ..Default::default() }
}

fn classify_summary(ancestry: &Lineage, summary: &ReplicaSummary) -> Verdict {
    classify_replica(&build_record(ancestry), Some(ancestry), &build_member(), summary)
}

#[test]
fn writes_past_the_fork_diverge_only_if_acknowledged_or_forced() {
    let first = create_lineage();
    let ordinary = extend(&first, Sequence(8), ChangeReason::MemberRemoved, 0);
    let forced = extend(&first, Sequence(8), ChangeReason::Forced, 0);
    let diverged = Verdict::Diverged(Divergence::WritesPastFork { fork_sequence: Sequence(8) });

    let unacknowledged = build_summary(&first, Sequence(10), Sequence(8));
    assert_eq!(
        classify_summary(&ordinary, &unacknowledged),
        Verdict::Behind { common_sequence: Some(Sequence(8)) }
    );
    assert_eq!(
        classify_summary(&ordinary, &build_summary(&first, Sequence(10), Sequence(9))),
        diverged
    );
    assert_eq!(classify_summary(&forced, &unacknowledged), diverged);
    let before_fork = build_summary(&first, Sequence(8), Sequence(8));
    assert_eq!(classify_summary(&forced, &before_fork), Verdict::Behind { common_sequence: None });
}

#[test]
fn sibling_with_an_equal_number_diverges() {
    let first = create_lineage();
    let [ours, theirs] =
        [1, 2].map(|nonce| extend(&first, Sequence::ZERO, ChangeReason::OwnerChanged, nonce));
    let verdict = classify_summary(&ours, &build_summary(&theirs, Sequence::ZERO, Sequence::ZERO));
    assert_eq!(verdict, Verdict::Diverged(Divergence::NotAnAncestor));
}

#[test]
fn prepared_entry_is_activated_only_if_committed() {
    let first = create_lineage();
    let [committed, torn] =
        [1, 2].map(|nonce| extend(&first, Sequence(5), ChangeReason::OwnerChanged, nonce));
    let behind = Verdict::Behind { common_sequence: Some(Sequence(5)) };
    for (prepared, expected) in [(&committed, Verdict::HoldsHead), (&torn, behind)] {
        let mut summary = build_summary(&first, Sequence(5), Sequence(5));
        summary.prepared = prepared.get_last().cloned();
        settle_prepared(&build_record(&committed), Some(&committed), &mut summary);
        assert_eq!(classify_summary(&committed, &summary), expected);
    }
}

#[test]
fn nothing_diverges_without_the_ancestry() {
    let first = create_lineage();
    let record = build_record(&extend(&first, Sequence::ZERO, ChangeReason::Forced, 0));
    let verdict = classify_replica(
        &record,
        None,
        &build_member(),
        &build_summary(&first, Sequence(9), Sequence(9)),
    );
    assert_eq!(verdict, Verdict::Pending);
}

#[test]
fn descendant_of_the_head_shows_outdated_metadata() {
    let first = create_lineage();
    let summary = build_summary(
        &extend(&first, Sequence::ZERO, ChangeReason::OwnerChanged, 0),
        Sequence::ZERO,
        Sequence::ZERO,
    );
    assert_eq!(classify_summary(&first, &summary), Verdict::MetadataOutdated);
    assert_eq!(classify_summary(&Lineage::default(), &summary), Verdict::MetadataOutdated);
}

#[test]
fn resyncing_member_does_not_hold_the_head() {
    let first = create_lineage();
    let summary = ReplicaSummary {
        resync_epoch: Some(Epoch(1)),
        ..build_summary(&first, Sequence(3), Sequence(3))
    };
    assert_eq!(
        classify_summary(&first, &summary),
        Verdict::Behind { common_sequence: Some(Sequence(3)) }
    );
    let forced = extend(&first, Sequence(3), ChangeReason::Forced, 0);
    assert_eq!(
        classify_summary(&forced, &summary),
        Verdict::Diverged(Divergence::ResyncBeforeForce)
    );
}

#[test]
fn replica_older_than_the_history_diverges_unless_the_record_has_its_fork() {
    let first = create_lineage();
    let mut ancestry = first.clone();
    for _ in 0..RETAINED_GENERATION_COUNT + 2 {
        let (parent, reason) = (ancestry.get_last(), ChangeReason::OwnerChanged);
        ancestry.append_generation(Generation::new(
            parent,
            Sequence::ZERO,
            Epoch(2),
            Vec::new(),
            reason,
            0,
        ));
    }
    let sibling = extend(&Lineage::default(), Sequence::ZERO, ChangeReason::Created, 1);
    let mut record = build_record(&ancestry);
    let classify_lineage = |record: &VolumeRecord, lineage| {
        let summary = build_summary(lineage, Sequence(9), Sequence(7));
        classify_replica(record, Some(&ancestry), &build_member(), &summary)
    };
    let diverged = Verdict::Diverged(Divergence::BeyondHistory);
    assert_eq!(classify_lineage(&record, &first), diverged);
    let fork = Position { generation: first.get_last_id(), sequence: Sequence(8) };
    record.membership.forks.insert(build_member().node, fork);
    let behind = Verdict::Behind { common_sequence: Some(Sequence(8)) };
    assert_eq!(classify_lineage(&record, &first), behind);
    assert_eq!(classify_lineage(&record, &sibling), diverged);

    let prepared = extend(&first, Sequence(8), ChangeReason::OwnerChanged, 0);
    let mut summary = build_summary(&first, Sequence(9), Sequence(7));
    summary.prepared = prepared.get_last().cloned();
    let fork = Position { generation: prepared.get_last_id(), ..fork };
    record.membership.forks.insert(build_member().node, fork);
    settle_prepared(&record, Some(&ancestry), &mut summary);
    assert_eq!(classify_replica(&record, Some(&ancestry), &build_member(), &summary), behind);

    let partial_copy = ReplicaSummary {
        resync_epoch: Some(Epoch(1)),
        stream_generation: Some(sibling.get_last_id()),
        ..Default::default()
    };
    let verdict = classify_summary(&ancestry, &partial_copy);
    assert_eq!(verdict, Verdict::Diverged(Divergence::ResyncFromOtherHistory));
}

#[test]
fn every_earlier_replica_diverges_from_an_incomplete_promotion() {
    let first = create_lineage();
    let forced = extend(&first, Sequence(8), ChangeReason::ForcedIncomplete, 0);
    let ancestry = extend(&forced, Sequence(8), ChangeReason::MemberAdded, 0);
    let diverged = Verdict::Diverged(Divergence::IncompletePromotion);
    for sequence in [Sequence(3), Sequence(8)] {
        assert_eq!(
            classify_summary(&ancestry, &build_summary(&first, sequence, sequence)),
            diverged
        );
    }
    let later = build_summary(&forced, Sequence(8), Sequence(8));
    assert!(matches!(classify_summary(&ancestry, &later), Verdict::Behind { .. }));
}

#[test]
fn resync_target_diverges_if_a_later_owner_lacks_its_acknowledged_writes() {
    let ancestry = extend(&create_lineage(), Sequence(8), ChangeReason::OwnerChanged, 0);
    for (stream_acked_sequence, expected) in [
        (Sequence(8), Verdict::Behind { common_sequence: None }),
        (Sequence(9), Verdict::Diverged(Divergence::WritesPastFork { fork_sequence: Sequence(8) })),
    ] {
        let summary = ReplicaSummary {
            resync_epoch: Some(Epoch(1)),
            stream_acked_sequence,
            ..Default::default()
        };
        assert_eq!(classify_summary(&ancestry, &summary), expected);
    }
}
