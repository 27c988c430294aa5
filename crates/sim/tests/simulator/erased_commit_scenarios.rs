//! A restore erases the commit of an entry that its members have prepared, but not activated.

use mirrorvol_core::{lineage::WriteQuorum, message::OwnerRequest, store::Store};
use mirrorvol_sim::{
    cluster::{Message, Process},
    content::Stamp,
    naming::{NodeIndex, get_node_name},
    simulation::Fault,
};

use crate::{
    script::{A, B, BLOCKS, C, D, SECOND, Script, expect_no_violation, get_owner_request},
    waiver_scenarios::waive_node,
};

/// Acknowledges a write on `members` by the commit that ejects the other nodes, which keep running.
/// Then erases that commit. No replica knows of the acknowledgement. Returns the write's stamp.
fn erase_ejection(script: &mut Script, members: &[NodeIndex]) -> Stamp {
    script.write_block(BLOCKS[0]);
    script.run_for(SECOND);
    let backup = script.simulation.cluster.read_record(0);
    script.hold_messages(|channel, message| {
        matches!(get_owner_request(channel, message, &[A, B, C]), Some(OwnerRequest::Activate(_)))
    });
    let ejected_nodes = [A, B, C].into_iter().filter(|node| !members.contains(node));
    script.cut_off_host(script.host, &Vec::from_iter(ejected_nodes.clone().map(Process::Node)));
    let id = script.submit_write(BLOCKS[0]);
    ejected_nodes.for_each(|node| script.break_connection(script.host, node));
    assert!(script.wait_for_acknowledgement(id));
    script.wait_until("the commit", |script| script.count_members() == members.len());
    script.abandon_writer();
    assert_eq!(script.get_summary(A).prepared, script.get_record().membership.head);
    script.simulation.cluster.restore_record(0, backup);
    Stamp::from_request(id)
}

/// Stops before the new owner learns that its confirmation is stored.
fn confirm_record(script: &mut Script) {
    script.attach_writer();
    script.wait_until("the confirmation", |script| {
        script.simulation.cluster.continuity.covers_record(script.get_record())
    });
    assert_eq!(script.count_members(), 3);
}

/// Cuts the power of `nodes`, and expects no service until they return.
fn assert_nodes_are_required(script: &mut Script, nodes: &[NodeIndex], stamp: Stamp) {
    script.cut_power(nodes);
    script.run_for(10 * SECOND);
    script.assert_unavailable();
    script.start_nodes(nodes);
    script.assert_converged(&[(BLOCKS[0], stamp)]);
}

#[test]
fn ejected_member_does_not_serve_alone_after_the_confirming_owner_crashes() {
    let mut script = Script::start(1);
    let stamp = erase_ejection(&mut script, &[A, B]);
    confirm_record(&mut script);
    script.abandon_writer();
    script.attach_writer();
    assert_nodes_are_required(&mut script, &[A, B], stamp);
}

#[test]
fn ejected_member_does_not_serve_alone_for_the_confirming_owner() {
    let mut script = Script::start(1);
    let stamp = erase_ejection(&mut script, &[A, B]);
    confirm_record(&mut script);
    script.cut_power(&[A, B]);
    [A, B].into_iter().for_each(|node| script.break_connection(script.host, node));
    assert_nodes_are_required(&mut script, &[A, B], stamp);
}

#[test]
fn ejected_member_does_not_serve_alone_after_a_confirmation_by_two_nodes() {
    let mut script = Script::start(1);
    let stamp = erase_ejection(&mut script, &[A, B]);
    script.cut_power(&[B]);
    script.remove_node(B);
    confirm_record(&mut script);
    script.abandon_writer();
    script.assign_node(B);
    script.attach_writer();
    assert_nodes_are_required(&mut script, &[A, B], stamp);
}

#[test]
fn two_ejected_members_do_not_serve_without_the_only_member() {
    for write_quorum in [WriteQuorum::All, WriteQuorum::Majority] {
        let mut script = Script::start_with(1, 1, 3);
        script.update_record(|record| record.specification.write_quorum = write_quorum);
        script.run_for(SECOND);
        let stamp = erase_ejection(&mut script, &[A]);
        confirm_record(&mut script);
        script.abandon_writer();
        script.attach_writer();
        assert_nodes_are_required(&mut script, &[A], stamp);
    }
}

#[test]
fn one_member_of_the_erased_generation_supplies_its_writes() {
    let mut script = Script::start(1);
    let stamp = erase_ejection(&mut script, &[A, B]);
    confirm_record(&mut script);
    script.abandon_writer();
    script.cut_power(&[A]);
    script.attach_writer();
    script.wait_until_in_sync(&[B, C]);
    assert_eq!(script.read_block(BLOCKS[0]), Some(stamp));
}

/// The replay of B's last write drops the entry on A, and the second restore erases the
/// confirmation that had seen it. After the removal of B, no replica shows the erased commit.
#[test]
fn ejected_member_does_not_serve_alone_after_two_restores() {
    let mut script = Script::start(1);
    script.write_block(BLOCKS[0]);
    script.run_for(SECOND);
    let backup = script.simulation.cluster.read_record(0);
    let sequence = script.get_summary(A).sequence + 1;
    script.hold_messages(move |channel, message| {
        match get_owner_request(channel, message, &[A, B]) {
            Some(OwnerRequest::Write { write, .. }) => {
                write.sequence > sequence && get_owner_request(channel, message, &[A]).is_some()
            }
            request => matches!(request, Some(OwnerRequest::Activate(_))),
        }
    });
    script.cut_off_host(script.host, &[Process::Node(C)]);
    let id = script.submit_write(BLOCKS[0]);
    script.break_connection(script.host, C);
    // The activation would delay every later request on its connection.
    script.wait_until("the commit", |script| script.count_members() == 2);
    script.submit_write(BLOCKS[1]);
    assert!(script.wait_for_acknowledgement(id));
    script.run_for(SECOND / 100);
    assert_eq!(script.get_summary(B).sequence, sequence + 1);
    script.abandon_writer();

    script.simulation.cluster.restore_record(0, backup.clone());
    script.hold_messages(|channel, message| {
        let request = get_owner_request(channel, message, &[A, B, C]);
        let is_for_c = get_owner_request(channel, message, &[C]).is_some();
        matches!(request, Some(OwnerRequest::Prepare(_)))
            || (is_for_c && matches!(request, Some(OwnerRequest::Write { .. })))
            || matches!(request, Some(OwnerRequest::BeginResync(_)))
    });
    script.attach_writer();
    script.wait_until("the replay", |script| script.get_summary(A).prepared.is_none());
    script.run_for(SECOND / 100);
    script.abandon_writer();

    script.simulation.cluster.restore_record(0, backup);
    // This backup follows the takeover, and precedes its confirmation.
    script.update_record(|record| record.membership.epoch += 1);
    script.cut_power(&[B]);
    script.remove_node(B);
    confirm_record(&mut script);
    script.abandon_writer();
    script.assign_node(B);
    script.attach_writer();
    assert_nodes_are_required(&mut script, &[A, B], Stamp::from_request(id));
}

#[test]
fn removal_of_one_member_of_the_erased_generation_leaves_the_other_required() {
    let mut script = Script::start(1);
    let stamp = erase_ejection(&mut script, &[A, B]);
    confirm_record(&mut script);
    script.abandon_writer();
    script.cut_power(&[A, B]);
    script.remove_node(A);
    script.attach_writer();
    script.assert_awaited(&[B]);
    script.start_nodes(&[B]);
    script.wait_until_in_sync(&[B, C]);
    assert_eq!(script.read_block(BLOCKS[0]), Some(stamp));
}

#[test]
fn removal_of_the_only_member_of_the_erased_generation_ends_the_wait() {
    let mut script = Script::start_with(1, 1, 3);
    erase_ejection(&mut script, &[A]);
    confirm_record(&mut script);
    script.abandon_writer();
    script.cut_power(&[A]);
    script.remove_node(A);
    script.attach_writer();
    script.run_for(20 * SECOND);
    assert!(script.read_block(BLOCKS[1]).is_some(), "the volume is unavailable after the removal");
}

/// A, B and C have only prepared the entry that adds D, which then continues alone. The restored
/// record does not assign D, but no operator has removed it.
#[test]
fn members_do_not_serve_without_an_unassigned_member_of_their_prepared_entry() {
    let mut script = Script::start_with(1, 1, 4);
    script.write_block(BLOCKS[0]);
    script.run_for(20 * SECOND);
    let backup = script.simulation.cluster.read_record(0);
    script.hold_messages(|channel, message| {
        matches!(get_owner_request(channel, message, &[A, B, C]), Some(OwnerRequest::Activate(_)))
    });
    script.assign_node(D);
    script.wait_until("the commit", |script| script.count_members() == 4);
    script.run_for(SECOND / 100);
    script.cut_off_host(script.host, &[A, B, C].map(Process::Node));
    script.write_block(BLOCKS[0]);
    assert_eq!(script.count_members(), 1);
    script.abandon_writer();
    script.cut_power(&[D]);

    script.simulation.cluster.restore_record(0, backup);
    script.attach_writer();
    script.run_for(20 * SECOND);
    script.assert_unavailable();
}

/// Like `erase_ejection`, but the metadata store only restarts, before the commit has reached it.
fn interrupt_ejection(script: &mut Script, members: &[NodeIndex]) {
    script.write_block(BLOCKS[0]);
    script.run_for(SECOND);
    script.hold_messages(|_, message| matches!(message, Message::SwapRecord { .. }));
    let ejected_nodes = [A, B, C].into_iter().filter(|node| !members.contains(node));
    script.cut_off_host(script.host, &Vec::from_iter(ejected_nodes.clone().map(Process::Node)));
    script.submit_write(BLOCKS[0]);
    ejected_nodes.for_each(|node| script.break_connection(script.host, node));
    script.wait_until("the prepared ejection", |script| {
        members.iter().all(|&node| {
            script
                .get_summary(node)
                .prepared
                .as_ref()
                .is_some_and(|it| it.members.len() == members.len())
        })
    });
    script.cut_off_host(script.host, &[Process::Metadata]);
    script.abandon_writer();
    script.simulation.cluster.restart_metadata();
}

/// So a new owner must refuse in both cases, or lose the acknowledged write in one.
#[test]
fn restart_before_a_commit_equals_a_restore_after_it() {
    for members in [&[A, B][..], &[A]] {
        let [mut restarted, mut restored] =
            [(); 2].map(|()| Script::start_with(1, members.len(), 3));
        interrupt_ejection(&mut restarted, members);
        erase_ejection(&mut restored, members);
        assert_eq!(restarted.get_record(), restored.get_record());
        for node in [A, B, C] {
            assert_eq!(restarted.get_replica(node), restored.get_replica(node), "node {node}");
        }
    }
}

/// Only A has the last write, which was not acknowledged. It gets `fault` after the confirmation.
fn fail_only_member_of_interrupted_ejection(fault: Fault) -> Script {
    let mut script = Script::start_with(1, 1, 3);
    interrupt_ejection(&mut script, &[A]);
    confirm_record(&mut script);
    script.abandon_writer();
    script.inject_fault(fault);
    script.attach_writer();
    script
}

/// Known issue: the write may have been acknowledged by a commit that a restore has erased.
#[test]
#[should_panic(expected = "one failed node has stopped the volume")]
fn one_faulty_node_stops_no_volume_after_an_etcd_restart_during_a_generation_change() {
    let mut script = fail_only_member_of_interrupted_ejection(Fault::CutPower(A));
    script.run_for(20 * SECOND);
    assert!(script.read_block(BLOCKS[1]).is_some(), "one failed node has stopped the volume");
}

#[test]
fn waiver_ends_the_wait_for_a_node_that_failed_after_it_had_answered_the_confirmation() {
    for fault in [Fault::CutPower(A), Fault::WipeDisk(A)] {
        let is_wiped = matches!(fault, Fault::WipeDisk(_));
        let mut script = fail_only_member_of_interrupted_ejection(fault);
        script.start_nodes(if is_wiped { &[A] } else { &[] });
        script.run_for(20 * SECOND);
        script.assert_unavailable();
        waive_node(&mut script, A);
        let stamp = script.write_block(BLOCKS[1]);
        script.start_nodes(if is_wiped { &[] } else { &[A] });
        script.assert_converged(&[(BLOCKS[1], stamp)]);
    }
}

#[test]
fn removal_of_the_former_disk_ends_the_wait_after_an_etcd_restart_during_a_generation_change() {
    let mut script = fail_only_member_of_interrupted_ejection(Fault::WipeDisk(A));
    script.start_nodes(&[A]);
    script.run_for(20 * SECOND);
    script.assert_unavailable();
    let disk_id = script.simulation.cluster.get_node(A).unwrap().get_store().get_disk_id();
    script.update_record(|record| record.remove_former_disk(&get_node_name(A), disk_id));
    script.assert_converged(&[]);
}

/// Known issue: the promotion may have replaced an entry whose commit a restore has erased.
#[test]
#[should_panic(expected = "one failed node has stopped the volume")]
fn one_faulty_node_stops_no_volume_after_an_etcd_restart_during_its_promotion() {
    let mut script = Script::start(1);
    script.cut_off_host(script.host, &[B, C].map(Process::Node));
    let sequence = script.get_summary(A).sequence;
    script.submit_write(BLOCKS[0]);
    script.wait_until("the write", |script| script.get_summary(A).sequence > sequence);
    script.abandon_writer();
    script.host += 1;
    expect_no_violation(script.simulation.start_owner(script.host, Some(A)));
    script.wait_until("the prepared promotion", |script| script.get_summary(A).prepared.is_some());
    script.abandon_writer();
    script.simulation.cluster.restart_metadata();
    confirm_record(&mut script);
    script.abandon_writer();
    script.cut_power(&[A]);
    script.attach_writer();
    script.run_for(20 * SECOND);
    assert!(script.read_block(BLOCKS[1]).is_some(), "one failed node has stopped the volume");
}
