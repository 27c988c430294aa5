//! etcd is lost or restarted after a read-only owner has served from A, while C has a later write.

use mirrorvol_core::{
    counter::Sequence,
    message::{NodeError, OwnerRequest},
    rebuild::RebuildRefusal,
    record::{Availability, VolumeRecord},
};
use mirrorvol_sim::{cluster::Message, content::Stamp, naming::NodeIndex, simulation::Fault};

use crate::script::{A, B, BLOCKS, C, SECOND, Script, expect_no_violation, get_owner_request};

pub fn rebuild_record(script: &mut Script, lost_nodes: &[NodeIndex]) {
    let cluster = &mut script.simulation.cluster;
    if let Err(RebuildRefusal::UnfencedOwner { epoch }) = cluster.derive_record(lost_nodes) {
        cluster.send_fences(7, epoch);
        script.run_for(SECOND);
    }
    let rebuilt = script.simulation.cluster.derive_record(lost_nodes).unwrap();
    script.update_record(|record| *record = VolumeRecord { version: record.version, ..rebuilt });
}

/// Ends with every node running, and without an owner.
fn serve_read_from_one_member(is_full: bool) -> Script {
    let mut script = Script::start_with(1, 3, 3);
    script.inject_fault(Fault::SetDiskFull(A, is_full));
    script.write_block(BLOCKS[1]);
    script.hold_writes([(A, Sequence(1)), (B, Sequence(1))]);
    script.submit_write(BLOCKS[0]);
    script.run_for(SECOND / 100);
    script.abandon_writer();
    script.cut_power(&[B, C]);
    script.run_for(10 * SECOND);
    script.attach_writer();
    assert_eq!(script.read_block(BLOCKS[0]), Some(Stamp::ZERO));
    script.run_for(SECOND);
    let report = &script.get_record().status.report;
    let mut reasons = report.replicas.iter().filter_map(|replica| replica.reason.as_ref());
    let has_full_member = reasons.any(|it| *it == NodeError::DiskFull.to_string());
    assert_eq!((&report.availability, has_full_member), (&Availability::ReadOnly, is_full));
    script.crash_writer();
    script.inject_fault(Fault::SetDiskFull(A, false));
    script.start_nodes(&[B, C]);
    script
}

#[test]
fn rebuild_keeps_the_position_that_a_full_member_has_served() {
    let mut script = serve_read_from_one_member(true);
    rebuild_record(&mut script, &[]);
    script.attach_writer();
    script.assert_converged(&[(BLOCKS[0], Stamp::ZERO)]);
}

/// The proposal of A and B replaces the entry that A has prepared for the read, and never reaches B.
#[test]
fn rebuild_keeps_the_position_that_was_read_although_a_torn_proposal_has_replaced_its_entry() {
    let mut script = Script::start(1);
    script.hold_writes([(A, Sequence::ZERO), (B, Sequence::ZERO)]);
    script.submit_write(BLOCKS[0]);
    script.run_for(SECOND / 100);
    script.abandon_writer();
    script.cut_power(&[B, C]);
    script.attach_writer();
    assert_eq!(script.read_block(BLOCKS[0]), Some(Stamp::ZERO));
    script.hold_messages(|channel, message| {
        matches!(get_owner_request(channel, message, &[B]), Some(OwnerRequest::Prepare(_)))
    });
    script.start_nodes(&[B]);
    script.wait_until("the proposal", |script| {
        script.get_summary(A).prepared.as_ref().is_some_and(|entry| entry.members.len() == 2)
    });
    script.run_for(SECOND / 100);
    script.abandon_writer();
    script.start_nodes(&[C]);
    rebuild_record(&mut script, &[]);
    script.attach_writer();
    script.assert_converged(&[(BLOCKS[0], Stamp::ZERO)]);
}

#[test]
fn failed_promotion_does_not_stop_a_takeover_at_the_position_that_was_read() {
    let mut script = serve_read_from_one_member(false);
    let head_id = script.get_record().get_head_id();
    script.hold_messages(move |_, message| {
        matches!(message, Message::SwapRecord { record, .. } if record.get_head_id() != head_id)
    });
    script.host += 1;
    expect_no_violation(script.simulation.start_owner(script.host, Some(C)));
    script.wait_until("the promotion's entry", |script| script.get_summary(C).prepared.is_some());
    script.run_for(SECOND / 100);
    script.crash_writer();
    script.simulation.cluster.restart_metadata();
    let epoch = script.get_record().membership.epoch;
    script.attach_writer();
    script.wait_until("the takeover", |script| script.get_record().membership.epoch > epoch);
    script.release_messages();
    script.assert_converged(&[(BLOCKS[0], Stamp::ZERO)]);
}

/// Known issue: B and C are as in a run without the read. See `journal/final-position.md`.
#[test]
#[should_panic(expected = "StaleRead")]
fn rebuild_keeps_the_position_that_a_lost_member_has_served() {
    let mut script = serve_read_from_one_member(false);
    script.inject_fault(Fault::WipeDisk(A));
    script.start_nodes(&[A]);
    rebuild_record(&mut script, &[A]);
    script.attach_writer();
    script.assert_converged(&[(BLOCKS[0], Stamp::ZERO)]);
}
