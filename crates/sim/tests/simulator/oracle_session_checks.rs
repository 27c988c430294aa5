//! The oracle credits an owner only with what its present sessions have told it.

use mirrorvol_core::{
    continuity::{Continuity, Term},
    coordinator::{Event, IoError, RequestId},
    message::{OwnerReply, OwnerRequest, SessionId},
    record::VolumeRecord,
    replica::VolumeLabel,
};
use mirrorvol_sim::{
    cluster::Process,
    naming::{NodeIndex, get_node_name},
    oracle::{Operation, OperationKind, OwnerKnowledge},
    simulation::{Corruption, Fault},
    violation::Check,
};

use crate::script::{A, B, C, SECOND, Script, get_owner_request};

fn create_session(number: u64) -> SessionId {
    SessionId { number, ..SessionId::default() }
}

/// Returns the knowledge of an owner that has sent `Open` to A, B and C in session 2.
fn open_sessions(record: &VolumeRecord) -> OwnerKnowledge {
    let label = VolumeLabel::new(record.name.clone(), record.specification.min_write_replicas);
    let request = OwnerRequest::Open {
        volume: record.volume,
        label,
        epoch: record.membership.epoch,
        intact_snapshots: None,
    };
    let mut knowledge = OwnerKnowledge::default();
    for node in [A, B, C] {
        knowledge.record_request(node, create_session(2), &request);
    }
    knowledge
}

fn build_answer(script: &Script, node: NodeIndex) -> OwnerReply {
    let head = script.get_record().membership.head.as_ref().unwrap();
    OwnerReply::Opened {
        member: head.find_member(&get_node_name(node)).unwrap().clone(),
        summary: Box::new(script.get_summary(node).clone()),
        stream_sequence: Default::default(),
        is_full: false,
    }
}

#[test]
fn answer_in_an_earlier_session_confirms_no_record() {
    let script = Script::start(1);
    let (oracle, previous) = (script.simulation.cluster.get_oracle(0), script.get_record());
    let confirmed_term = Term { rebuilt_at_ms: u64::MAX, ..previous.membership.confirmed_term };
    let mut record = previous.clone();
    record.membership.confirmed_term = confirmed_term;
    for (number, expected) in [(1, Some(Check::StaleReplicaUsed)), (2, None)] {
        let mut knowledge = open_sessions(previous);
        for (node, number) in [(A, 2), (B, number)] {
            knowledge.record_reply(
                oracle,
                node,
                create_session(number),
                &build_answer(&script, node),
            );
        }
        let violation = knowledge.check_confirmation(previous, &record).err();
        assert_eq!(violation.map(|it| it.check), expected, "number={number}");
    }
}

#[test]
fn one_history_confirms_a_record_only_while_every_other_member_is_waived() {
    let script = Script::start(1);
    let (oracle, continuity) =
        (script.simulation.cluster.get_oracle(0), script.simulation.cluster.continuity);
    let restarted = Continuity { etcd_restart_id: continuity.etcd_restart_id + 1, ..continuity };
    for (nodes, known_continuity, is_valid) in
        [(&[B, C][..], continuity, true), (&[C], continuity, false), (&[B, C], restarted, false)]
    {
        let mut previous = script.get_record().clone();
        nodes.iter().for_each(|&node| previous.waive_node(&get_node_name(node), continuity));
        let mut record = previous.clone();
        record.membership.confirmed_term.rebuilt_at_ms = u64::MAX;
        let mut knowledge = open_sessions(&previous);
        knowledge.record_continuity(Some(known_continuity));
        knowledge.record_reply(oracle, A, create_session(2), &build_answer(&script, A));
        let result = knowledge.check_confirmation(&previous, &record);
        assert_eq!(result.is_ok(), is_valid, "nodes={nodes:?}, {known_continuity:?}");
    }
}

/// No `Ejected` event follows if the session ends before the node is a member.
#[test]
fn member_whose_session_ended_during_the_commit_need_not_supply_a_block() {
    let mut script = Script::start(1);
    script.write_block(0);
    script.corrupt_copies(&[(A, 0), (B, 0)], Corruption::DataBit);
    let record = script.get_record();
    let head = record.membership.head.clone().unwrap();
    for (is_closed, expected) in [(false, Some(Check::UnrecoveredBlock)), (true, None)] {
        let mut oracle = script.simulation.cluster.get_oracle(0).clone();
        let (mut knowledge, session) = (open_sessions(record), create_session(2));
        for node in [A, B, C] {
            knowledge.record_request(node, session, &OwnerRequest::Prepare(Box::new(head.clone())));
        }
        if is_closed {
            knowledge.record_request(C, session, &OwnerRequest::Close);
        }
        oracle.record_event(&mut knowledge, &Event::GenerationCommitted(head.clone().into()));
        let read = Operation::from_block(OperationKind::Read, 0);
        let id =
            RequestId { client: 0, tag: oracle.start_request(read, record.membership.epoch).0 };
        let result = Err(IoError::Corrupt { block: 0 });
        let violation = oracle.check_reply(&knowledge, id, &result).err();
        assert_eq!(violation.map(|it| it.check), expected, "is_closed={is_closed}");
    }
}

/// A reply that names a corrupt block waits for a commit, and a successor can fence the node meanwhile.
#[test]
fn late_read_reply_belongs_to_the_owner_of_its_session() {
    let mut script = Script::start(1);
    script.write_block(0);
    script.corrupt_copies(&[(A, 0), (B, 0), (C, 0)], Corruption::DataBit);
    script.attach_writer();
    script.wait_until_in_sync(&[A, B, C]);
    let (epoch, read_bytes) =
        (script.get_record().membership.epoch, script.get_statistics(C).read_bytes);
    script.submit_operation(script.host, Operation::from_block(OperationKind::Read, 0));
    script.wait_until("the read on C", |script| script.get_statistics(C).read_bytes > read_bytes);
    script.inject_fault(Fault::SetDiskHung(C, true));
    script.cut_off_host(script.host, &[Process::Node(C)]);
    script.write_block(1);
    script.hold_messages(|channel, message| {
        matches!(get_owner_request(channel, message, &[A, B]), Some(OwnerRequest::Prepare(_)))
    });
    script.attach_writer();
    script.wait_until("the fence on C", |script| script.get_replica(C).fence.epoch > epoch);
    script.inject_fault(Fault::SetDiskHung(C, false));
    script.run_for(SECOND / 100);
    script.release_messages();
    script.wait_until_in_sync(&[A, B, C]);
}
