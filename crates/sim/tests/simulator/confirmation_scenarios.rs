//! A restored record that no process recognizes as outdated, and that the nodes cannot confirm.

use mirrorvol_core::{coordinator::CoordinatorConfig, record::Assignment};
use mirrorvol_sim::{
    cluster::{Channel, Process},
    naming::get_node_name,
    simulation::Fault,
};
use mirrorvol_storage::FileId;

use crate::script::{A, B, BLOCKS, C, D, SECOND, Script};

#[test]
fn restored_record_confirms_no_read_of_a_displaced_read_only_owner() {
    let mut script = Script::start(1);
    let (old_host, stamp) = (script.host, script.write_block(BLOCKS[0]));
    script.cut_off_host(old_host, &[B, C].map(Process::Node));
    [B, C].into_iter().for_each(|node| script.break_connection(old_host, node));
    script.run_for(20 * SECOND);
    assert_eq!(script.read_block(BLOCKS[0]), Some(stamp));
    let backup = script.simulation.cluster.read_record(0);
    script.cut_off_host(old_host, &[Process::Metadata]);
    script.hold_messages(move |channel, _| channel == Channel::Watch(old_host));
    script.cut_off_host(old_host + 1, &[Process::Node(A)]);
    script.attach_writer();
    script.write_block(BLOCKS[0]);
    script.crash_writer();

    script.simulation.cluster.restore_record(0, backup);
    script.reconnect_host(old_host, &[Process::Metadata]);
    assert_eq!(script.read_block_on(old_host, BLOCKS[0]), None);
}

#[test]
fn blank_replacement_in_a_restored_record_counts_as_a_possible_member() {
    let mut script = Script::start_with(1, 2, 4);
    script.write_block(BLOCKS[0]);
    [C, D].into_iter().for_each(|node| script.inject_fault(Fault::BackUpDisk(node)));
    script.crash_writer();
    script.simulation.cluster.restart_metadata();
    let gap_term = Some(script.simulation.cluster.continuity.terms.first);
    let assignment = Assignment { gap_term, ..Assignment::new(get_node_name(D)) };
    script.update_record(|record| record.assignments.push(assignment));
    let backup = script.simulation.cluster.read_record(0);
    // C and D may have formed a generation before the restore, and have lost every trace of it.
    [C, D].into_iter().for_each(|node| script.inject_fault(Fault::RestoreDisk(node)));
    script.inject_fault(Fault::RemoveFile(C, FileId::Log));
    script.start_nodes(&[C, D]);

    script.simulation.cluster.restore_record(0, backup);
    script.attach_writer();
    script.run_for(20 * SECOND);
    script.assert_unavailable();
}

/// A restore may have erased the promotion of the absent replica.
#[test]
fn serving_owner_awaits_an_absent_replica_before_it_confirms_its_record() {
    let is_confirmed =
        |it: &Script| it.simulation.cluster.continuity.covers_record(it.get_record());
    let mut script = Script::start(1);
    script.cut_power(&[C]);
    script.write_block(BLOCKS[0]);
    script.simulation.cluster.restart_metadata();
    script.simulation.cluster.resume_watches();
    script.run_for(CoordinatorConfig::default().get_absent_node_timeout() - SECOND);
    assert!(!is_confirmed(&script));
    script.wait_until("the confirmation", is_confirmed);
}
