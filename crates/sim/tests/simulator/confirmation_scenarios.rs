//! What owners and rebuilds may conclude from a restored record.

use mirrorvol_core::{
    message::{OwnerRequest, Request},
    rebuild::RebuildRefusal,
    record::Availability,
};
use mirrorvol_sim::{
    cluster::{Channel, Message, Process},
    content::Stamp,
    naming::get_node_name,
    simulation::Fault,
};
use mirrorvol_storage::FileId;

use crate::script::{A, B, BLOCKS, C, D, SECOND, Script, get_owner_request};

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
    script.assign_node(D);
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

/// The record would otherwise name a head that no replica holds.
#[test]
fn owner_that_a_restore_has_erased_replaces_no_entry_whose_commit_is_in_transit() {
    let (mut script, nodes) = (Script::start(1), [A, B, C].map(Process::Node));
    let stamp = script.write_block(BLOCKS[0]);
    script.release_writer();
    let (backup, erased_host) = (script.simulation.cluster.read_record(0), script.host + 1);
    script.update_record(|record| record.membership.epoch += 2);
    script.cut_off_host(erased_host, &nodes);
    script.attach_writer();
    script.run_for(SECOND / 100);
    script.cut_off_host(erased_host, &[Process::Metadata]);

    script.simulation.cluster.restore_record(0, backup);
    script.hold_messages(|_, message| {
        matches!(message, Message::SwapRecord { expected, record } if expected.membership.head != record.membership.head)
    });
    script.attach_writer();
    script.run_for(SECOND / 20);
    script.reconnect_host(erased_host, &nodes);
    script.run_for(SECOND / 20);
    script.inject_fault(Fault::CrashHost(erased_host));
    script.release_messages();
    script.run_for(SECOND);
    assert_eq!(script.get_stored_stamp(A, BLOCKS[0]), stamp);
    assert_eq!(script.get_summary(A).prepared, script.get_record().membership.head);
}

/// A answers late with another owner's prepared entry, while the change to B alone gets no answer.
#[test]
fn generation_does_not_omit_a_member_that_awaits_verification() {
    let mut script = Script::start_with(1, 1, 3);
    script.release_writer();
    script.hold_messages(|_, message| {
        matches!(message, Message::SwapRecord { expected, record } if expected.membership.head != record.membership.head)
    });
    script.attach_writer();
    script.run_for(SECOND / 10);
    assert!(script.get_summary(A).prepared.is_some());
    script.cut_off_host(script.host, &[Process::Metadata]);
    script.abandon_writer();

    script.cut_power(&[C]);
    script.hold_messages(|channel, message| {
        matches!(get_owner_request(channel, message, &[B]), Some(OwnerRequest::Prepare(_)))
    });
    script.cut_off_host(script.host + 1, &[Process::Node(A)]);
    script.attach_writer();
    script.run_for(SECOND);
    script.reconnect_host(script.host, &[Process::Node(A)]);
    let id = script.submit_write(BLOCKS[0]);
    assert!(script.wait_for_acknowledgement(id), "the takeover waits for the silent member alone");
}

/// Only naming A as lost gives up the record's head, and that alone would give up A's promotion too.
#[test]
fn rebuild_can_select_a_promotion_of_a_member_of_the_erased_head() {
    let mut script = Script::start(1);
    script.release_writer();
    let first_backup = script.simulation.cluster.read_record(0);
    script.cut_power(&[C]);
    script.hold_messages(|channel, message| {
        matches!(get_owner_request(channel, message, &[A, B]), Some(OwnerRequest::Activate(_)))
    });
    script.attach_writer();
    script.wait_until("the commit", |script| script.count_members() == 2);
    let second_backup = script.simulation.cluster.read_record(0);
    script.abandon_writer();
    script.inject_fault(Fault::WipeDisk(B));
    for (node, other, epoch_step) in [(C, A, 2), (A, C, 4)] {
        script.simulation.cluster.restore_record(0, first_backup.clone());
        script.update_record(|record| record.membership.epoch += epoch_step);
        script.cut_power(&[other]);
        script.start_nodes(&[node]);
        script.force_promote(node);
        script.run_for(SECOND);
        script.abandon_writer();
    }
    let expected = script.get_record().membership.head.clone();
    script.start_nodes(&[B, C]);
    script.simulation.cluster.restore_record(0, second_backup);
    let cluster = &script.simulation.cluster;
    let Err(RebuildRefusal::DivergentBranches(branches)) = cluster.derive_record(&[B]) else {
        panic!("the rebuild must refuse the divergent histories");
    };
    let branch = branches.iter().find(|it| it.nodes.contains(&get_node_name(A)));
    let rebuilt = cluster.derive_selected_record(&[B], &[branch.unwrap().generation_id]).unwrap();
    assert_eq!(rebuilt.membership.head, expected);
}

/// With `min_write_replicas` 1, A may have acknowledged writes alone before it lost its history.
#[test]
fn two_replicas_confirm_no_restored_record_if_the_third_may_have_written_alone() {
    for (min_write_replicas, is_confirmed) in [(2, true), (1, false)] {
        let mut script = Script::start_with(1, min_write_replicas, 3);
        script.inject_fault(Fault::BackUpDisk(A));
        let stamp = script.write_block(BLOCKS[0]);
        script.release_writer();
        let backup = script.simulation.cluster.read_record(0);
        script.restart_from_backup(A);

        script.simulation.cluster.restore_record(0, backup);
        script.attach_writer();
        script.run_for(20 * SECOND);
        let expected = is_confirmed.then_some(stamp);
        assert_eq!(
            script.read_block(BLOCKS[0]),
            expected,
            "min_write_replicas={min_write_replicas}"
        );
    }
}

/// The first owner crashes before its commit, so each replica awaits a read of the record.
#[test]
fn new_volume_is_not_unavailable_while_its_replicas_await_verification() {
    let mut script = Script::start_detached(1, 2, 3);
    script.hold_messages(|_, message| {
        matches!(message, Message::SwapRecord { expected, record } if expected.membership.head != record.membership.head)
    });
    script.attach_writer();
    script.run_for(SECOND / 10);
    assert!(script.get_summary(A).prepared.is_some());
    script.cut_off_host(script.host, &[Process::Metadata]);
    script.abandon_writer();

    script.attach_writer();
    script.wait_until("the first generation", |script| {
        let owner = script.simulation.cluster.get_coordinator(script.host).unwrap();
        let availability = owner.get_availability();
        assert!(!matches!(availability, Availability::Unavailable { .. }), "{availability:?}");
        script.are_in_sync(&[A, B, C])
    });
}

/// From seed 94934527: the former owner lacks the saved acked position of a generation that a
/// restore has erased.
#[test]
fn oracle_explains_a_missing_saved_acked_position_after_a_restore() {
    let mut script = Script::start(1);
    let (former_host, backup) = (script.host, script.simulation.cluster.read_record(0));
    script.cut_off_host(former_host, &[A, B, C].map(Process::Node));
    script.cut_off_host(former_host, &[Process::Metadata]);
    script.attach_writer();
    script.write_block(BLOCKS[0]);
    script.crash_writer();

    script.simulation.cluster.restore_record(0, backup);
    script.simulation.publish_saved_acked_positions(0).unwrap();
    let (oracle, record) = (script.simulation.cluster.get_oracle(0), script.get_record());
    let sequence = record.membership.saved_acked_positions[0].sequence;
    assert!(
        !oracle.lacks_erased_acked_position(record, sequence, sequence),
        "the owner has that write"
    );
    script.reconnect_host(former_host, &[Process::Metadata]);
    script.run_for(SECOND);
    assert!(script.simulation.cluster.get_coordinator(former_host).is_none());
}

#[test]
fn owner_outlasts_the_pause_of_a_required_member_after_an_etcd_restart() {
    let mut script = Script::start(1);
    script.cut_power(&[C]);
    script.write_block(BLOCKS[0]);
    script.wait_until_in_sync(&[A, B]);
    script.simulation.cluster.restart_metadata();
    script.simulation.cluster.resume_watches();
    script.inject_fault(Fault::SetPaused(Process::Node(B), true));
    script.submit_write(BLOCKS[1]);
    script.run_for(15 * SECOND);
    script.inject_fault(Fault::SetPaused(Process::Node(B), false));
    if script.simulation.cluster.get_coordinator(script.host).is_none() {
        script.simulation.start_owner(script.host, None).unwrap();
    }
    script.run_for(20 * SECOND);
    assert!(script.read_block(BLOCKS[0]).is_some(), "the volume waits for its absent node");
}

/// From seed 180023390. C and D were blank when they answered, and their resyncs cannot end before
/// the confirmation.
#[test]
fn first_copy_that_the_owner_has_begun_counts_toward_its_confirmation() {
    let mut script = Script::start_with(1, 2, 4);
    let stamp = script.write_block(BLOCKS[0]);
    script.crash_writer();
    script.inject_fault(Fault::WipeDisk(C));
    script.start_nodes(&[C]);
    script.replace_disk(C);
    script.assign_node(D);
    script.hold_messages(|channel, message| match message {
        Message::Request(Request::Peer { .. }) => true,
        _ => matches!(get_owner_request(channel, message, &[B]), Some(OwnerRequest::Prepare(_))),
    });
    script.attach_writer();
    script.wait_until("the resync of D", |script| {
        let replica = script.simulation.cluster.get_replica(D, 0);
        replica.is_some_and(|it| it.summary.resync_epoch.is_some())
    });
    script.simulation.cluster.restart_metadata();
    script.update_record(|_| {});
    script.run_for(SECOND / 100);
    script.release_messages();
    script.wait_until_in_sync(&[A, B, C, D]);
    assert_eq!(script.read_block(BLOCKS[0]), Some(stamp));
}

/// Returns a detached volume with the only member A and the blank replica D, and its last write.
fn start_with_blank_replacement() -> (Script, Stamp) {
    let mut script = Script::start_with(1, 1, 4);
    script.cut_power(&[B, C]);
    let stamp = script.write_block(BLOCKS[0]);
    script.release_writer();
    [B, C].into_iter().for_each(|node| script.remove_node(node));
    script.assign_node(D);
    script.run_for(SECOND);
    (script, stamp)
}

/// D continues alone, and is then rolled back. Only A's list of copy targets shows that.
#[test]
fn sole_member_does_not_confirm_its_record_beside_a_blank_replica_that_it_has_supplied() {
    let (mut script, _) = start_with_blank_replacement();
    script.inject_fault(Fault::BackUpDisk(D));
    script.hold_messages(|channel, message| {
        matches!(get_owner_request(channel, message, &[D]), Some(OwnerRequest::Open { .. }))
    });
    script.attach_writer();
    script.write_block(BLOCKS[1]);
    script.run_for(20 * SECOND);
    let backup = script.simulation.cluster.read_record(0);
    script.hold_messages(|channel, message| {
        matches!(get_owner_request(channel, message, &[A]), Some(OwnerRequest::Prepare(_)))
    });
    script.wait_until("the entry", |script| {
        script.simulation.cluster.get_replica(D, 0).is_some_and(|it| it.summary.prepared.is_some())
    });
    script.cut_power(&[A]);
    script.wait_until_in_sync(&[D]);
    script.write_block(BLOCKS[0]);
    script.abandon_writer();
    script.restart_from_backup(D);
    script.start_nodes(&[A]);
    script.simulation.cluster.restore_record(0, backup);
    script.attach_writer();
    script.run_for(20 * SECOND);
    assert!(!script.simulation.cluster.continuity.covers_record(script.get_record()));
}

#[test]
fn sole_member_confirms_its_record_beside_a_blank_replica() {
    let (mut script, stamp) = start_with_blank_replacement();
    script.simulation.cluster.restart_metadata();
    script.attach_writer();
    let result = script.read_block(BLOCKS[0]);
    assert_eq!(result, Some(stamp), "the sole member does not confirm the record");
}
