//! The metadata store answers reads, and refuses swaps.

use std::cell::Cell;

use mirrorvol_core::{counter::Sequence, message::OwnerRequest, record::SwapOutcome};
use mirrorvol_sim::{
    cluster::{Channel, Message, Process},
    content::Stamp,
};

use crate::script::{A, B, BLOCKS, C, SECOND, Script, get_owner_request};

fn start_without_third_member(seed: u64) -> Script {
    let mut script = Script::start(seed);
    script.cut_power(&[C]);
    script.write_block(BLOCKS[0]);
    script.wait_until_in_sync(&[A, B]);
    script
}

#[test]
fn refused_commit_of_a_returning_replica_stops_no_write() {
    let mut script = start_without_third_member(1);
    script.simulation.cluster.is_metadata_full = true;
    script.start_nodes(&[C]);
    let mut stamp = Stamp::ZERO;
    for _ in 0..20 {
        script.run_for(SECOND / 3);
        stamp = script.write_block(BLOCKS[0]);
        assert_eq!(script.read_block(BLOCKS[0]), Some(stamp));
    }
    assert_eq!(script.count_members(), 2);
    script.simulation.cluster.is_metadata_full = false;
    script.assert_converged(&[(BLOCKS[0], stamp)]);
}

/// C fails during the commit that adds it. With some seeds that commit stays in transit after its timeout.
#[test]
fn commit_without_an_answer_stops_writes_only_until_a_refusal_cancels_it() {
    (1..=8).for_each(cancel_unanswered_commit);
}

fn cancel_unanswered_commit(seed: u64) {
    let mut script = start_without_third_member(seed);
    let first_commit = Cell::new(None);
    script.hold_messages(move |channel, message| match (channel, message) {
        (Channel::MetadataRequest(_), Message::SwapRecord { expected, record })
            if expected.membership.head != record.membership.head =>
        {
            first_commit.set(first_commit.get().or(Some(channel)));
            first_commit.get() == Some(channel)
        }
        _ => false,
    });
    script.start_nodes(&[C]);
    script.wait_until("the new entry", |script| script.get_summary(C).prepared.is_some());
    script.run_for(SECOND / 50);
    script.simulation.cluster.is_metadata_full = true;
    script.cut_off_host(script.host, &[Process::Node(C)]);
    let stamp = script.write_block(BLOCKS[0]);
    assert_eq!(script.count_members(), 2);
    script.simulation.cluster.is_metadata_full = false;
    script.release_messages();
    script.run_for(SECOND / 50);
    script.reconnect_host(script.host, &[Process::Node(C)]);
    script.assert_converged(&[(BLOCKS[0], stamp)]);
}

#[test]
fn refused_ejection_stops_writes_only_until_the_member_answers() {
    let mut script = Script::start(1);
    script.write_block(BLOCKS[0]);
    script.run_for(SECOND);
    script.simulation.cluster.is_metadata_full = true;
    script.hold_writes([(C, Sequence(1))]);
    script.submit_write(BLOCKS[1]);
    script.wait_until("the new entry", |script| script.get_summary(A).prepared.is_some());
    script.run_for(SECOND / 10);
    script.release_messages();
    let stamp = script.write_block(BLOCKS[0]);
    script.simulation.cluster.is_metadata_full = false;
    script.assert_converged(&[(BLOCKS[0], stamp)]);
}

/// etcd may have applied the refused commit, and a restore may have erased it before the owner's read.
#[test]
fn refusal_that_follows_an_etcd_restart_does_not_settle_the_commit() {
    let mut script = Script::start(1);
    script.write_block(BLOCKS[0]);
    script.run_for(SECOND);
    script.simulation.cluster.is_metadata_full = true;
    script.hold_messages(|channel, message| {
        matches!(message, Message::SwapOutcome(SwapOutcome::Refused))
            || matches!(get_owner_request(channel, message, &[C]), Some(OwnerRequest::Write { .. }))
    });
    script.submit_write(BLOCKS[1]);
    script.wait_until("the new entry", |script| script.get_summary(A).prepared.is_some());
    script.run_for(SECOND / 10);
    script.simulation.cluster.restart_metadata();
    script.release_messages();
    let id = script.submit_write(BLOCKS[0]);
    assert!(!script.wait_for_acknowledgement(id), "a write passed an unsettled commit");
    script.simulation.cluster.is_metadata_full = false;
    script
        .wait_until("the owner's release", |script| script.get_record().membership.owner.is_none());
    script.attach_writer();
    let stamp = script.write_block(BLOCKS[0]);
    script.assert_converged(&[(BLOCKS[0], stamp)]);
}
