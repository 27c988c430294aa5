//! After a power cut, the operator proceeds without a node that stays down.

use std::collections::BTreeSet;

use mirrorvol_core::{counter::Sequence, message::OwnerRequest};
use mirrorvol_sim::{
    cluster::Process,
    content::Stamp,
    naming::{NodeIndex, get_node_name},
    oracle::DataLoss,
    simulation::Fault,
};

use crate::script::{A, B, BLOCKS, C, D, SECOND, Script, get_owner_request};

/// Has the effect of `cluster recover --without`, and tells the oracle nothing.
pub fn waive_node(script: &mut Script, node: NodeIndex) {
    let (name, continuity) = (get_node_name(node), script.simulation.cluster.continuity);
    script.simulation.witnesses.waive_nodes(&BTreeSet::from([name.clone()]));
    script.update_record(|record| record.waive_node(&name, continuity));
}

/// Stops every process after a write, and starts only `nodes`. Returns the write's stamp.
fn cut_power_after_write(script: &mut Script, nodes: &[NodeIndex]) -> Stamp {
    let stamp = script.write_block(BLOCKS[0]);
    script.crash_writer();
    script.cut_power(&[A, B, C]);
    script.start_nodes(nodes);
    stamp
}

#[test]
fn volume_proceeds_without_a_dead_node_which_is_resynced_on_its_return() {
    let mut script = Script::start(1);
    let first_stamp = cut_power_after_write(&mut script, &[A, B]);
    script.simulation.cluster.restart_metadata();
    script.attach_writer();
    script.assert_awaited(&[C]);
    waive_node(&mut script, C);
    script.wait_until_in_sync(&[A, B]);
    assert_eq!(script.get_record().membership.waiver, None);
    let second_stamp = script.write_block(BLOCKS[1]);
    script.start_nodes(&[C]);
    script.assert_converged(&[(BLOCKS[0], first_stamp), (BLOCKS[1], second_stamp)]);
}

/// C is the only replica with the write, and has not learned of its acknowledgement.
#[test]
fn waived_node_with_a_later_write_is_quarantined_even_if_it_was_replaced_or_is_very_old() {
    for is_older_than_history in [false, true] {
        let mut script = Script::start(1);
        [A, B].into_iter().for_each(|node| script.inject_fault(Fault::BackUpDisk(node)));
        let stamp = cut_power_after_write(&mut script, &[]);
        [A, B].into_iter().for_each(|node| script.restart_from_backup(node));
        script.attach_writer();
        script.assert_awaited(&[C]);
        // The oracle excuses the loss of the write only if C is given up.
        script.simulation.cluster.get_oracle_mut(0).record_data_loss(C, DataLoss::Detectable);
        waive_node(&mut script, C);
        script.wait_until_in_sync(&[A, B]);
        script.unassign_node(C);
        if is_older_than_history {
            script.replace_retained_history();
        }
        script.assign_node(C);
        script.start_nodes(&[C]);
        script.wait_until_quarantined(&[C]);
        assert_eq!(script.get_stored_stamp(C, BLOCKS[0]), stamp);
        script.discard_quarantined(&[C]);
        script.assert_converged(&[(BLOCKS[0], Stamp::ZERO)]);
    }
}

#[test]
fn blank_copy_target_does_not_stop_the_confirmation_without_a_dead_member() {
    let mut script = Script::start_with(1, 2, 4);
    let stamp = cut_power_after_write(&mut script, &[A, B]);
    script.assign_node(D);
    script.simulation.cluster.restart_metadata();
    script.attach_writer();
    script.assert_awaited(&[C]);
    waive_node(&mut script, C);
    assert_eq!(script.read_block(BLOCKS[0]), Some(stamp));
}

#[test]
fn waiver_covers_no_other_node() {
    let mut script = Script::start(1);
    script.inject_fault(Fault::BackUpDisk(A));
    let stamp = cut_power_after_write(&mut script, &[]);
    script.restart_from_backup(A);
    script.attach_writer();
    waive_node(&mut script, C);
    script.assert_awaited(&[B, C]);
    script.start_nodes(&[B]);
    assert_eq!(script.read_block(BLOCKS[0]), Some(stamp));
}

#[test]
fn waiver_does_not_lower_the_acked_position() {
    let mut script = Script::start(1);
    [A, B].into_iter().for_each(|node| script.inject_fault(Fault::BackUpDisk(node)));
    let stamp = script.write_block(BLOCKS[0]);
    script.run_for(11 * SECOND);
    script.crash_writer();
    script.cut_power(&[C]);
    [A, B].into_iter().for_each(|node| script.restart_from_backup(node));
    script.attach_writer();
    waive_node(&mut script, C);
    script.assert_awaited(&[C]);
    script.start_nodes(&[C]);
    script.assert_converged(&[(BLOCKS[0], stamp)]);
}

#[test]
fn evidence_of_a_rollback_stays_in_the_record_throughout_the_next_takeover() {
    let mut script = Script::start(1);
    [A, B].into_iter().for_each(|node| script.inject_fault(Fault::BackUpDisk(node)));
    let stamp = script.write_block(BLOCKS[0]);
    script.run_for(11 * SECOND);
    script.crash_writer();
    script.cut_power(&[C]);
    [A, B].into_iter().for_each(|node| script.restart_from_backup(node));
    script.attach_writer();
    script.assert_awaited(&[C]);
    let (epoch, evidence) =
        (script.get_record().membership.epoch, script.get_record().status.report.evidence.clone());
    assert!(evidence.is_some());

    script.crash_writer();
    script.attach_writer();
    script.wait_until("the takeover", |script| script.get_record().membership.epoch > epoch);
    assert_eq!(script.get_record().status.report.evidence, evidence);
    script.start_nodes(&[C]);
    script.assert_converged(&[(BLOCKS[0], stamp)]);
    assert_eq!(script.get_record().status.report.evidence, None);
}

#[test]
fn waiver_ends_when_its_node_answers() {
    let mut script = Script::start(1);
    let gateway = script.host;
    script.simulation.cluster.enable_acked_position_publication();
    script.cut_off_host(gateway, &[Process::Metadata]);
    let stamp = cut_power_after_write(&mut script, &[A, B]);
    script.attach_writer();
    waive_node(&mut script, C);
    script.assert_awaited(&[C]);
    script.start_nodes(&[C]);
    script.assert_awaited(&[]);
    script.cut_power(&[C]);
    script.run_for(SECOND);
    script.reconnect_host(gateway, &[Process::Metadata]);
    script.assert_awaited(&[C]);
    script.start_nodes(&[C]);
    script.assert_converged(&[(BLOCKS[0], stamp)]);
}

#[test]
fn waiver_in_a_restored_record_does_not_apply() {
    let mut script = Script::start(1);
    cut_power_after_write(&mut script, &[]);
    waive_node(&mut script, C);
    [A, B].into_iter().for_each(|node| script.inject_fault(Fault::BackUpDisk(node)));
    let backup = script.simulation.cluster.read_record(0);
    script.start_nodes(&[A, B, C]);
    script.attach_writer();
    script.wait_until_in_sync(&[A, B, C]);
    cut_power_after_write(&mut script, &[]);

    script.simulation.cluster.restore_record(0, backup);
    script.simulation.witnesses.remove_node(C);
    [A, B].into_iter().for_each(|node| script.restart_from_backup(node));
    script.attach_writer();
    script.assert_awaited(&[C]);
}

/// D is blank, so it cannot show that it did not continue from the entry that names it.
#[test]
fn waiver_ends_the_wait_if_a_prepared_generation_names_a_blank_node() {
    let mut script = Script::start_with(1, 2, 4);
    script.cut_power(&[C]);
    let stamp = script.write_block(BLOCKS[0]);
    script.inject_fault(Fault::BackUpDisk(D));
    script.assign_node(D);
    script.wait_until("the entry", |script| {
        let prepared = &script.get_summary(A).prepared;
        prepared.as_ref().is_some_and(|entry| entry.find_member(&get_node_name(D)).is_some())
    });
    script.abandon_writer();
    script.run_for(SECOND);
    script.cut_power(&[A, B]);
    script.start_nodes(&[A, B]);
    script.restart_from_backup(D);
    script.simulation.cluster.restart_metadata();
    script.attach_writer();
    script.assert_awaited(&[C]);
    waive_node(&mut script, C);
    script.run_for(10 * SECOND);
    assert_eq!(script.read_block(BLOCKS[0]), Some(stamp), "the volume waits for the dead node");
}

/// C has an unacknowledged write past a fork of restarted members, which the record covers. It answers
/// the next takeover, which lacks D.
#[test]
fn replica_that_answered_a_takeover_keeps_its_fork() {
    let mut script = Script::start_with(1, 2, 4);
    script.hold_writes([(A, Sequence::ZERO), (B, Sequence::ZERO)]);
    script.submit_write(BLOCKS[0]);
    script.run_for(SECOND / 100);
    script.abandon_writer();
    script.cut_power(&[B, C, D]);
    script.attach_writer();
    assert_eq!(script.read_block(BLOCKS[0]), Some(Stamp::ZERO));
    script.cut_power(&[A]);
    script.start_nodes(&[A, B]);
    script.assign_node(D);
    script.wait_until_in_sync(&[A, B]);

    script.crash_writer();
    script.cut_power(&[A, B]);
    script.start_nodes(&[A, B, C]);
    // No resync begins before the commit.
    script.hold_messages(|channel, message| {
        let request = get_owner_request(channel, message, &[C]);
        matches!(request, Some(OwnerRequest::SaveRetainedWrites { .. }))
    });
    script.attach_writer();
    script.assert_awaited(&[D]);
    waive_node(&mut script, D);
    script.wait_until_in_sync(&[A, B]);
    script.release_messages();
    script.unassign_node(D);
    script.assert_converged(&[(BLOCKS[0], Stamp::ZERO)]);
}
