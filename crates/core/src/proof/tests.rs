use super::*;
use crate::{
    block::ChecksumKey,
    classification::classify_replica,
    counter::Epoch,
    id::{DiskId, Incarnation, InstanceId, VolumeId},
    lineage::{ChangeReason, Generation, Lineage, Position, WriteQuorum},
    record::AckedPosition,
    replica::VolumeDescriptor,
};

const RECORDED_ACKED_SEQUENCE: Sequence = Sequence(10);

/// The state of one member. The number is its sequence.
#[derive(Clone, Copy, Debug)]
enum MemberState {
    Running(u64),
    Restarted(u64),
    Resyncing(u64),
    Damaged(u64),
    /// Damaged, and its log shows that its last write was acknowledged.
    DamagedAfterAcknowledgement(u64),
    Blank,
    /// Blank, on another disk.
    Unmounted,
    /// The same, after an operator has removed the former disk.
    Replaced,
    Absent,
    Removed,
    /// Absent, after `cluster recover --without`.
    Waived,
    /// `Unmounted`, after that command.
    WaivedDisk,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum AckedPositionState {
    Published,
    CleanRelease,
    KnownToOwner,
}

use AckedPositionState::{CleanRelease, KnownToOwner, Published};
use MemberState::{
    Absent, Blank, Damaged, DamagedAfterAcknowledgement, Removed, Replaced, Restarted, Resyncing,
    Running, Unmounted, Waived, WaivedDisk,
};

fn create_member(index: usize, incarnation: u64) -> Member {
    Member {
        node: format!("node-{index}").parse().unwrap(),
        disk_id: DiskId(1),
        incarnation: Incarnation(incarnation),
        instance: InstanceId(0),
    }
}

fn create_summary(state: MemberState, lineage: &Lineage) -> Option<ReplicaSummary> {
    match state {
        Absent | Removed | Waived => None,
        Blank | Unmounted | Replaced | WaivedDisk => Some(ReplicaSummary::default()),
        DamagedAfterAcknowledgement(acked_sequence) => Some(ReplicaSummary {
            acked_sequence: Sequence(acked_sequence),
            ..create_summary(Damaged(acked_sequence), lineage)?
        }),
        Running(sequence) | Restarted(sequence) | Resyncing(sequence) | Damaged(sequence) => {
            Some(ReplicaSummary {
                lineage: lineage.clone(),
                sequence: Sequence(sequence),
                resync_epoch: matches!(state, Resyncing(_) | Damaged(_)).then_some(Epoch(1)),
                is_damaged: matches!(state, Damaged(_)),
                ..ReplicaSummary::default()
            })
        }
    }
}

/// Returns the proof for the first of `states`.
fn prove_first_member(
    states: [MemberState; 3],
    acked_position_state: AckedPositionState,
    quorum: WriteQuorum,
) -> Option<ProofKind> {
    let members: Vec<Member> = (0..states.len()).map(|index| create_member(index, 1)).collect();
    let head =
        Generation::new(None, Sequence::ZERO, Epoch(1), members.clone(), ChangeReason::Created, 0)
            .with_quorum(quorum);
    let mut lineage = Lineage::default();
    lineage.append_generation(head.clone());
    let volume = VolumeDescriptor::new(VolumeId(1), 4096, ChecksumKey(1));
    let assigned = members.iter().zip(states).filter(|(_, state)| !matches!(state, Removed));
    let nodes = assigned.map(|(member, _)| member.node.clone());
    let mut record = VolumeRecord::new("volume".parse().unwrap(), volume, 2, nodes);
    let replaced = members.iter().zip(states).filter(|(_, state)| matches!(state, Replaced));
    record.membership.removed_members.extend(replaced.map(|(member, _)| member.node.clone()));
    let position = Position { generation: head.id, sequence: RECORDED_ACKED_SEQUENCE };
    record.membership.acked_position =
        AckedPosition { position, is_clean_release: acked_position_state == CleanRelease };
    (record.membership.epoch, record.membership.head) = (Epoch(2), Some(head));

    let replicas: Vec<(Member, ReplicaSummary)> = (states.into_iter().enumerate())
        .filter_map(|(index, state)| {
            let incarnation = if matches!(state, Running(_)) { 1 } else { 2 };
            let disk_id =
                DiskId(if matches!(state, Unmounted | Replaced | WaivedDisk) { 2 } else { 1 });
            let member = Member { disk_id, ..create_member(index, incarnation) };
            Some((member, create_summary(state, &lineage)?))
        })
        .collect();
    let answers: Vec<Answer> = (replicas.iter())
        .map(|(member, summary)| {
            let verdict = classify_replica(&record, Some(&lineage), member, summary);
            // The start of a resync clears the retained writes.
            let lacks_retained_writes = summary.resync_epoch.is_some() && !summary.is_damaged;
            Answer { member, summary, verdict, lacks_retained_writes }
        })
        .collect();
    let recorded_acked_sequence = compute_acked_position(&record, &answers);
    let replicas = answers.iter().map(|&answer| {
        ReplicaEvidence::from_answer(&record, answer, Some(answer.summary.sequence))
    });
    let waived = members.iter().zip(states).filter(|it| matches!(it.1, Waived | WaivedDisk));
    let evidence = Evidence {
        record: &record,
        confirmation: Ok(()),
        replicas: &Vec::from_iter(replicas),
        waived_nodes: &waived.map(|(member, _)| member.node.clone()).collect(),
        awaited_gateway: None,
        is_acked_position_known_to_owner: acked_position_state == KnownToOwner,
        recorded_acked_sequence,
        stored_positions: &record.membership.stored_positions,
        has_lost_acked_position: false,
    };
    let proof =
        evidence.find_proof(record.membership.head.as_ref().unwrap(), &evidence.replicas[0]).ok();
    assert!(proof.is_none() || find_current_replica(&evidence).is_ok(), "states={states:?}");
    proof
}

#[test]
fn proof_follows_the_decision_table() {
    let table = [
        ([Running(10), Absent, Absent], Published, Some(ProofKind::NotRestarted)),
        ([Running(9), Running(9), Running(9)], Published, None),
        ([Restarted(12), Absent, Absent], Published, None),
        ([Restarted(10), Absent, Absent], CleanRelease, Some(ProofKind::ExactAckedPosition)),
        ([Restarted(9), Absent, Absent], CleanRelease, None),
        ([Restarted(10), Absent, Absent], KnownToOwner, Some(ProofKind::ExactAckedPosition)),
        ([Restarted(12), Restarted(12), Absent], Published, None),
        ([Restarted(12), Restarted(12), Unmounted], Published, None),
        ([Restarted(12), Restarted(12), Blank], Published, Some(ProofKind::HighestOfSeveral)),
        ([Restarted(12), Restarted(12), Removed], Published, Some(ProofKind::HighestOfSeveral)),
        ([Restarted(12), Restarted(12), Replaced], Published, Some(ProofKind::HighestOfSeveral)),
        ([Restarted(12), Replaced, Replaced], Published, Some(ProofKind::SoleSurvivor)),
        ([Restarted(12), Unmounted, Replaced], Published, None),
        ([Restarted(12), Restarted(11), Restarted(13)], Published, None),
        ([Restarted(12), Resyncing(12), Blank], Published, Some(ProofKind::HighestOfSeveral)),
        ([Restarted(12), Resyncing(13), Blank], Published, None),
        ([Restarted(12), Damaged(12), Absent], Published, None),
        ([Restarted(12), Blank, Absent], Published, None),
        ([Restarted(12), Blank, Damaged(12)], Published, None),
        ([Restarted(12), Removed, Removed], Published, Some(ProofKind::SoleSurvivor)),
        ([Restarted(9), Removed, Removed], Published, None),
        ([Restarted(12), Blank, DamagedAfterAcknowledgement(13)], Published, None),
        ([Restarted(12), Restarted(12), DamagedAfterAcknowledgement(13)], Published, None),
        ([Restarted(12), Absent, DamagedAfterAcknowledgement(13)], KnownToOwner, None),
        ([Restarted(12), Removed, Resyncing(13)], Published, None),
        ([Restarted(12), Restarted(12), Resyncing(13)], Published, None),
        ([Restarted(12), Blank, Damaged(13)], Published, None),
        ([Running(12), Blank, Resyncing(13)], Published, Some(ProofKind::NotRestarted)),
        ([Restarted(12), Restarted(12), Waived], Published, Some(ProofKind::HighestOfSeveral)),
        ([Restarted(12), Restarted(12), WaivedDisk], Published, Some(ProofKind::HighestOfSeveral)),
        ([Restarted(12), Waived, WaivedDisk], Published, Some(ProofKind::SoleSurvivor)),
        ([Restarted(12), Waived, Absent], Published, None),
        ([Restarted(12), Waived, Blank], Published, None),
        ([Restarted(9), Restarted(9), Waived], Published, None),
        ([Restarted(9), Waived, Waived], CleanRelease, None),
        ([Damaged(12), Blank, Blank], CleanRelease, None),
        ([Resyncing(12), Restarted(12), Blank], KnownToOwner, None),
    ];
    for (states, acked_position_state, expected) in table {
        let actual = prove_first_member(states, acked_position_state, WriteQuorum::All);
        assert_eq!(
            actual, expected,
            "states={states:?}, acked_position_state={acked_position_state:?}"
        );
    }
}

#[test]
fn proof_under_a_majority_quorum_follows_the_decision_table() {
    let table = [
        ([Running(12), Absent, Absent], Published, None),
        ([Running(12), Running(10), Absent], Published, Some(ProofKind::NotRestarted)),
        ([Running(12), Running(13), Absent], Published, None),
        ([Restarted(12), Running(12), Running(11)], Published, Some(ProofKind::NotRestarted)),
        ([Running(12), Restarted(12), Absent], Published, None),
        ([Restarted(12), Restarted(12), Absent], Published, None),
        ([Restarted(12), Restarted(12), Removed], Published, Some(ProofKind::HighestOfSeveral)),
        (
            [Restarted(12), Restarted(3), Resyncing(12)],
            Published,
            Some(ProofKind::HighestOfSeveral),
        ),
        ([Restarted(12), Restarted(3), Blank], Published, None),
        ([Running(12), Restarted(12), Blank], Published, None),
        ([Restarted(12), Resyncing(3), Damaged(12)], Published, None),
        ([Restarted(12), Restarted(12), Restarted(13)], Published, None),
        ([Running(12), Blank, Damaged(12)], Published, None),
        ([Restarted(12), Restarted(11), Waived], Published, Some(ProofKind::HighestOfSeveral)),
        ([Restarted(12), Waived, Waived], Published, None),
        ([Running(12), Removed, Removed], Published, None),
        ([Restarted(10), Absent, Absent], CleanRelease, Some(ProofKind::ExactAckedPosition)),
        ([Running(9), Running(9), Absent], CleanRelease, None),
    ];
    for (states, acked_position_state, expected) in table {
        let actual = prove_first_member(states, acked_position_state, WriteQuorum::Majority);
        assert_eq!(
            actual, expected,
            "states={states:?}, acked_position_state={acked_position_state:?}"
        );
    }
}

/// A power cut during the addition of a replica can leave it blank.
#[test]
fn waiver_confirms_a_record_whose_prepared_generation_names_a_blank_replica() {
    let members = Vec::from_iter((0..4).map(|index| create_member(index, 1)));
    let create_generation = |parent, member_count: usize, reason| {
        Generation::new(parent, Sequence::ZERO, Epoch(1), members[..member_count].into(), reason, 0)
    };
    let head = create_generation(None, 2, ChangeReason::Created);
    let prepared = Some(create_generation(Some(&head), 3, ChangeReason::MemberAdded));
    let mut summary = ReplicaSummary { prepared, ..ReplicaSummary::default() };
    summary.lineage.append_generation(head.clone());
    let volume = VolumeDescriptor::new(VolumeId(1), 4096, ChecksumKey(1));
    let nodes = members.iter().map(|member| member.node.clone());
    let mut record = VolumeRecord::new("volume".parse().unwrap(), volume, 1, nodes);
    (record.membership.epoch, record.membership.head) = (Epoch(1), Some(head));

    let blank_summary = ReplicaSummary::default();
    let mut survey = crate::continuity::NodeSurvey::new(&record);
    members[..2].iter().for_each(|member| survey.add_answer(&member.node, &summary));
    survey.add_answer(&members[2].node, &blank_summary);
    survey.waive_node(&members[3].node);
    let result = survey.confirm_record();
    assert!(result.is_ok(), "a blank member of a prepared generation prevents the confirmation");
}
