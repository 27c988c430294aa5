//! A metadata store that is unreachable, or restored from an old backup.

use mirrorvol_core::{
    counter::Epoch,
    message::{OwnerReply, OwnerRequest, Reply},
    record::Availability,
};
use mirrorvol_policy::assessment::is_marked_outdated;
use mirrorvol_sim::{
    cluster::{Channel, Message, Process},
    naming::get_node_name,
    simulation::Fault,
};

use crate::script::{A, B, BLOCKS, C, D, SECOND, Script, get_owner_request};

#[test]
fn healthy_volume_serves_io_without_the_metadata_store() {
    let mut script = Script::start(1);
    script.cut_off_host(script.host, &[Process::Metadata]);
    for _ in 0..3 {
        let stamp = script.write_block(BLOCKS[0]);
        script.run_for(20 * SECOND);
        assert_eq!(script.read_block(BLOCKS[0]), Some(stamp));
    }
}

/// The backup names C as a member, and C lacks a later write.
#[test]
fn takeover_from_an_old_record_is_refused() {
    for has_owner_changed in [false, true] {
        let mut script = Script::start(1);
        let backup = script.simulation.cluster.read_record(0);
        script.cut_power(&[C]);
        if has_owner_changed {
            script.attach_writer();
        }
        script.write_block(BLOCKS[0]);
        // Without the activation, a takeover rightly adopts the write into the old generation.
        script.wait_until("the activation", |it| it.get_summary(A).prepared.is_none());
        script.crash_writer();
        script.run_for(SECOND);
        script.simulation.cluster.restore_record(0, backup);
        script.start_nodes(&[C]);

        script.attach_writer();
        assert_eq!(script.read_block(BLOCKS[0]), None);
        let availability = &script.get_record().status.report.availability;
        assert!(matches!(availability, Availability::MetadataOutdated { .. }), "{availability:?}");

        // The record now refuses even an owner that would reach only C.
        script.cut_power(&[A, B]);
        script.attach_writer();
        assert!(script.simulation.cluster.get_coordinator(script.host).is_none());
    }
}

/// Like the test above, but the owner crashes as soon as the write is acknowledged.
#[test]
fn takeover_from_an_old_record_before_the_activation_serves_no_old_data() {
    let mut unactivated_count = 0;
    for (seed, has_owner_changed) in (1..=10).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut script = Script::start(seed);
        let backup = script.simulation.cluster.read_record(0);
        script.cut_power(&[C]);
        if has_owner_changed {
            script.attach_writer();
        }
        let stamp = script.write_block(BLOCKS[0]);
        script.crash_writer();
        script.run_for(SECOND);
        let is_activated = [A, B].iter().any(|&node| script.get_summary(node).prepared.is_none());
        unactivated_count += u32::from(!is_activated);
        script.simulation.cluster.restore_record(0, backup);
        script.start_nodes(&[C]);

        script.attach_writer();
        assert_eq!(script.read_block(BLOCKS[0]), (!is_activated).then_some(stamp), "seed {seed}");
    }
    assert!(unactivated_count > 0);
}

/// The second owner reads the record before the first marks it as outdated, and swaps afterwards.
#[test]
fn takeover_that_conflicts_with_the_outdated_mark_does_not_report_contention() {
    let mut script = Script::start(1);
    let backup = script.simulation.cluster.read_record(0);
    script.cut_power(&[C]);
    script.write_block(BLOCKS[0]);
    script.wait_until("the activation", |it| it.get_summary(A).prepared.is_none());
    script.crash_writer();
    script.run_for(SECOND);
    script.simulation.cluster.restore_record(0, backup);

    let epoch = script.get_record().membership.epoch.get_next();
    script.attach_writer();
    script.wait_until("the acquisition", |it| it.get_record().membership.epoch == epoch);
    script.attach_writer();
    let host = script.host;
    script.hold_messages(
        move |channel, _| matches!(channel, Channel::MetadataRequest(call) if call.host == host),
    );
    script.wait_until("the outdated mark", |it| is_marked_outdated(it.get_record()));
    assert!(script.simulation.cluster.get_coordinator(host).is_some());
    script.release_messages();
    script.wait_until("the close", |it| it.simulation.cluster.get_coordinator(host).is_none());
    assert_eq!(script.get_count("owner: contended"), 0);
    assert_eq!(script.get_record().membership.epoch, epoch);
    assert!(is_marked_outdated(script.get_record()));
}

#[test]
fn running_owner_keeps_its_generation_but_commits_no_other_on_an_old_record() {
    let mut script = Script::start(1);
    let backup = script.simulation.cluster.read_record(0);
    script.attach_writer();
    script.write_block(BLOCKS[0]);
    script.run_for(SECOND);
    script.simulation.cluster.restore_record(0, backup);
    script.run_for(20 * SECOND);
    let stamp = script.write_block(BLOCKS[0]);
    assert_eq!(script.read_block(BLOCKS[0]), Some(stamp));

    script.cut_power(&[C]);
    let id = script.submit_write(BLOCKS[1]);
    assert!(!script.wait_for_acknowledgement(id));
}

/// Nothing but the etcd restart distinguishes the stale replicas from current survivors.
#[test]
fn replicas_that_match_a_restored_record_are_not_served() {
    for (min_write_replicas, stale, current) in [(2, &[A][..], &[B, C][..]), (1, &[A, B], &[C])] {
        let mut script = Script::start_with(1, min_write_replicas, 3);
        script.write_block(BLOCKS[0]);
        script.release_writer();
        let backup = script.simulation.cluster.read_record(0);
        script.cut_power(stale);
        script.attach_writer();
        script.write_block(BLOCKS[0]);
        script.crash_writer();
        script.cut_power(current);
        script.run_for(SECOND);
        script.simulation.cluster.restore_record(0, backup);
        script.start_nodes(stale);
        // The first, failed takeover must not make the record trustworthy for the second.
        for _ in 0..2 {
            script.attach_writer();
            script.assert_unavailable();
        }
    }
}

#[test]
fn lone_survivor_is_served_once_the_other_replicas_have_confirmed_the_record() {
    let mut script = Script::start(1);
    let stamp = script.write_block(BLOCKS[0]);
    script.release_writer();
    script.cut_power(&[B, C]);
    script.simulation.cluster.restart_metadata();
    script.attach_writer();
    script.assert_unavailable();
    script.start_nodes(&[B]);
    script.assert_awaited(&[C]);
    script.start_nodes(&[C]);
    script.wait_until_in_sync(&[A, B, C]);
    script.release_writer();
    script.cut_power(&[B, C]);
    script.attach_writer();
    assert_eq!(script.read_block(BLOCKS[0]), Some(stamp));
}

#[test]
fn record_from_before_the_first_generation_needs_every_node() {
    let mut script = Script::start_detached(1, 2, 3);
    let backup = script.simulation.cluster.read_record(0);
    script.cut_power(&[C]);
    script.attach_writer();
    script.write_block(BLOCKS[0]);
    script.crash_writer();
    script.cut_power(&[A]);
    script.inject_fault(Fault::WipeDisk(B));
    script.simulation.cluster.restore_record(0, backup);
    script.start_nodes(&[B, C]);
    script.attach_writer();
    script.assert_unavailable();
}

#[test]
fn takeover_from_a_record_without_the_last_resize_is_refused() {
    let mut script = Script::start(1);
    let backup = script.simulation.cluster.read_record(0);
    script.update_record(|record| record.volume.size_bytes *= 2);
    script.run_for(SECOND);
    script.crash_writer();
    script.simulation.cluster.restore_record(0, backup);
    script.attach_writer();
    assert_eq!(script.read_block(BLOCKS[0]), None);
    assert!(is_marked_outdated(script.get_record()));
}

#[test]
fn members_with_a_prepared_successor_do_not_confirm_a_restored_record() {
    let mut script = Script::start_with(1, 1, 3);
    script.cut_power(&[C]);
    script.write_block(BLOCKS[0]);
    let backup = script.simulation.cluster.read_record(0);
    script.start_nodes(&[C]);
    script.wait_until("C is a member", |script| script.count_members() == 3);
    script.cut_power(&[A, B]);
    script.write_block(BLOCKS[0]);
    script.crash_writer();
    script.cut_power(&[C]);
    script.simulation.cluster.restore_record(0, backup);
    script.start_nodes(&[A, B]);
    script.attach_writer();
    script.assert_unavailable();
}

#[test]
fn torn_generation_does_not_block_a_takeover_after_a_restart_of_the_metadata_store() {
    let mut script = Script::start(1);
    let stamp = script.write_block(BLOCKS[0]);
    script.release_writer();
    script.hold_messages(|_, message| {
        matches!(message, Message::Reply(Reply::Owner { body: OwnerReply::Prepared(_), .. }))
    });
    script.attach_writer();
    script.wait_until("all members have prepared", |script| {
        [A, B, C].into_iter().all(|node| script.get_replica(node).summary.prepared.is_some())
    });
    script.crash_writer();
    script.release_messages();
    script.simulation.cluster.restart_metadata();
    script.attach_writer();
    assert_eq!(script.read_block(BLOCKS[0]), Some(stamp));
}

/// D is assigned when the backup is taken. The owner then keeps only A and
/// B, and a successor commits C and D and writes. With `is_commit_sent`, the owner has tried to commit.
fn restore_beside_a_displaced_owner(is_commit_sent: bool) -> Script {
    let mut script = Script::start_with(1, 2, 4);
    script.write_block(BLOCKS[0]);
    let old_host = script.host;
    script.cut_off_host(old_host, &[Process::Node(D)]);
    script.assign_node(D);
    script.run_for(20 * SECOND);
    let backup = script.simulation.cluster.read_record(0);
    script.cut_off_host(old_host, &[Process::Node(C)]);
    if is_commit_sent {
        script.hold_messages(|_, message| {
            matches!(message, Message::SwapRecord { expected, record } if expected.membership.head != record.membership.head)
        });
        script.submit_write(BLOCKS[1]);
        script.run_for(5 * SECOND);
        assert!(script.get_summary(A).prepared.is_some());
        assert_eq!(script.get_record(), &backup.record);
    }
    script.cut_off_host(old_host, &[Process::Metadata]);
    script.hold_messages(move |channel, _| channel == Channel::Watch(old_host));
    script.cut_off_host(old_host + 1, &[Process::Node(A), Process::Node(B)]);
    script.attach_writer();
    script.write_block(BLOCKS[0]);
    script.simulation.cluster.restore_record(0, backup);
    script.reconnect_host(old_host, &[Process::Metadata]);
    script.host = old_host;
    script
}

#[test]
fn displaced_owner_neither_commits_nor_reads_after_a_restore() {
    for is_commit_sent in [true, false] {
        let mut script = restore_beside_a_displaced_owner(is_commit_sent);
        let head = script.get_record().membership.head.clone();
        assert_eq!(script.read_block(BLOCKS[0]), None);
        if script.simulation.cluster.get_coordinator(script.host).is_some() {
            let id = script.submit_write(BLOCKS[2]);
            assert!(!script.wait_for_acknowledgement(id));
        }
        script.run_for(20 * SECOND);
        assert_eq!(script.get_record().membership.owner, None, "is_commit_sent={is_commit_sent}");

        // The gateway's next takeover reaches the same nodes.
        script.host += 1;
        script.cut_off_host(script.host + 1, &[Process::Node(C), Process::Node(D)]);
        script.attach_writer();
        script.run_for(20 * SECOND);
        script.assert_unavailable();
        assert_eq!(script.get_record().membership.head, head);
    }
}

#[test]
fn stale_replica_and_two_blank_ones_do_not_confirm_a_restored_record() {
    let mut script = Script::start(1);
    script.write_block(BLOCKS[0]);
    script.release_writer();
    let backup = script.simulation.cluster.read_record(0);
    script.cut_power(&[A]);
    script.attach_writer();
    script.write_block(BLOCKS[0]);
    script.crash_writer();
    [B, C].into_iter().for_each(|node| script.inject_fault(Fault::WipeDisk(node)));
    script.simulation.cluster.restore_record(0, backup);
    script.start_nodes(&[A, B, C]);
    script.attach_writer();
    script.run_for(20 * SECOND);
    script.assert_unavailable();
}

#[test]
fn two_members_confirm_a_record_only_once_the_third_answers_or_is_removed() {
    for (has_owner_crashed, is_removed) in
        [(true, true), (true, false), (false, true), (false, false)]
    {
        let mut script = Script::start(1);
        let stamp = script.write_block(BLOCKS[0]);
        script.cut_off_host(script.host, &[Process::Metadata]);
        script.cut_power(&[C]);
        script.simulation.cluster.restart_metadata();
        if has_owner_crashed {
            script.crash_writer();
            script.cut_power(&[A, B]);
            script.start_nodes(&[A, B]);
        } else {
            script.run_for(SECOND);
            script.reconnect_host(script.host, &[Process::Metadata]);
            script
                .wait_until("the release", |script| script.get_record().membership.owner.is_none());
        }
        script.attach_writer();
        script.assert_awaited(&[C]);
        if is_removed {
            script.remove_node(C);
            script.wait_until_in_sync(&[A, B]);
        } else {
            script.start_nodes(&[C]);
            script.wait_until_in_sync(&[A, B, C]);
        }
        assert_eq!(script.read_block(BLOCKS[0]), Some(stamp));
    }
}

#[test]
fn serving_owner_confirms_its_record_without_a_new_generation() {
    let mut script = Script::start(1);
    let head = script.get_record().membership.head.clone();
    script.simulation.cluster.restart_metadata();
    script.hold_messages(|channel, message| {
        let request = get_owner_request(channel, message, &[B, C]);
        matches!(request, Some(OwnerRequest::CheckFence { .. }))
    });
    let is_confirmed =
        |script: &Script| script.simulation.cluster.continuity.covers_record(script.get_record());
    script.update_record(|_| {});
    script.run_for(20 * SECOND);
    assert!(!is_confirmed(&script), "answers from before the etcd restart were used");
    script.release_messages();
    script.wait_until("the confirmation", is_confirmed);
    assert_eq!(script.get_record().membership.head, head);
    script.cut_power(&[C]);
    script.write_block(BLOCKS[0]);
}

/// A and B match the restored record, and C's promotion forks before its head.
#[test]
fn replica_with_a_lost_promotion_marks_the_record_although_its_epoch_is_reached() {
    let mut script = Script::start(1);
    script.cut_power(&[C]);
    script.write_block(BLOCKS[0]);
    script.release_writer();
    let mut backup = script.simulation.cluster.read_record(0);
    script.cut_power(&[A, B]);
    script.start_nodes(&[C]);
    script.force_promote(C);
    script.run_for(SECOND);
    script.crash_writer();
    // Failed takeovers raise the epoch like this.
    backup.record.membership.epoch += 2;
    script.simulation.cluster.restore_record(0, backup);
    script.start_nodes(&[A, B]);
    script.attach_writer();
    script.wait_until("the mark", |script| is_marked_outdated(script.get_record()));
}

fn has_owner_ended(script: &Script) -> bool {
    script.simulation.cluster.get_coordinator(script.host).is_none()
}

/// The restore has erased the owner's acquisition, so its ejection of C can never be committed.
#[test]
fn owner_whose_commit_meets_an_older_record_ends() {
    let mut script = Script::start(1);
    let backup = script.simulation.cluster.read_record(0);
    script.attach_writer();
    script.write_block(BLOCKS[0]);
    script.run_for(SECOND);
    // A restore that no process recognizes as an etcd restart.
    let continuity = script.simulation.cluster.continuity;
    script.simulation.cluster.restore_record(0, backup);
    script.simulation.cluster.continuity = continuity;
    script.cut_power(&[C]);
    script.submit_write(BLOCKS[1]);
    script.wait_until("the owner's end", has_owner_ended);
}

/// The restored record names the owner, and would keep the controller away from the volume.
#[test]
fn owner_that_an_erased_successor_has_fenced_marks_its_record() {
    let mut script = Script::start(1);
    let (old_host, nodes) = (script.host, [A, B, C].map(Process::Node));
    script.run_for(20 * SECOND);
    let backup = script.simulation.cluster.read_record(0);
    script.cut_off_host(old_host, &nodes);
    script.cut_off_host(old_host, &[Process::Metadata]);
    script.attach_writer();
    script.write_block(BLOCKS[0]);
    script.release_writer();
    script.simulation.cluster.restore_record(0, backup);
    script.reconnect_host(old_host, &[Process::Metadata]);
    script.run_for(SECOND);
    script.reconnect_host(old_host, &nodes);
    script.wait_until("the mark", |script| is_marked_outdated(script.get_record()));
}

/// The rebuild has refused and marked the volume. The owner still has the record from before it.
#[test]
fn rebuild_confirms_no_record_that_an_owner_read_before_it() {
    let mut script = Script::start_detached(1, 1, 3);
    let backup = script.simulation.cluster.read_record(0);
    script.cut_power(&[C]);
    script.attach_writer();
    script.write_block(BLOCKS[0]);
    script.crash_writer();
    script.cut_power(&[A, B]);
    script.start_nodes(&[C]);
    script.simulation.cluster.restore_record(0, backup.clone());
    script.attach_writer();
    script.assert_unavailable();

    script.simulation.cluster.restore_record(0, backup);
    script.simulation.cluster.finish_rebuild();
    script.wait_until("the owner's end", has_owner_ended);
    script.run_for(SECOND);
    assert_eq!(script.get_summary(C).prepared, None);
}

/// The owner's fence reaches A after the rebuild's survey, so the rebuilt epoch is not above it.
#[test]
fn read_only_owner_ends_if_a_rebuild_has_left_an_older_record() {
    let mut script = Script::start(1);
    script.write_block(BLOCKS[0]);
    script.release_writer();
    let backup = script.simulation.cluster.read_record(0);
    script.cut_power(&[B, C]);
    script.attach_writer();
    assert!(script.read_block(BLOCKS[0]).is_some());
    script.simulation.cluster.restore_record(0, backup);
    script.simulation.cluster.finish_rebuild();
    script.wait_until("the owner's end", has_owner_ended);
}

/// Only C has seen the resize, and it returns after the others have formed a generation.
#[test]
fn late_replica_with_a_lost_resize_marks_the_record() {
    let mut script = Script::start(1);
    let backup = script.simulation.cluster.read_record(0);
    script.cut_power(&[A, B]);
    script.update_record(|record| record.volume.size_bytes *= 2);
    script.run_for(SECOND);
    script.crash_writer();
    script.cut_power(&[C]);
    script.simulation.cluster.restore_record(0, backup);
    script.start_nodes(&[A, B]);
    script.attach_writer();
    script.assert_awaited(&[C]);
    script.remove_node(C);
    script.wait_until_in_sync(&[A, B]);
    script.assign_node(C);
    script.start_nodes(&[C]);
    script.wait_until("the mark", |script| is_marked_outdated(script.get_record()));
}

/// A restore erases the running owner of A and B. An operator then promotes C in a lower epoch, and
/// the erased owner reaches C. Without `is_activated`, C has only prepared the committed promotion.
fn promote_beside_an_erased_owner(is_activated: bool) -> Script {
    let mut script = Script::start(1);
    script.cut_power(&[C]);
    script.write_block(BLOCKS[0]);
    let backup = script.simulation.cluster.read_record(0);
    for _ in 0..2 {
        script.attach_writer();
        script.wait_until_in_sync(&[A, B]);
    }
    let erased_host = script.host;
    script.cut_off_host(erased_host, &[Process::Node(C)]);
    script.cut_off_host(erased_host + 1, &[Process::Node(A), Process::Node(B)]);
    script.hold_messages(move |channel, message| {
        let request = get_owner_request(channel, message, &[C]);
        !is_activated && matches!(request, Some(OwnerRequest::Activate(_)))
    });
    script.simulation.cluster.restore_record(0, backup);
    script.start_nodes(&[C]);
    script.force_promote(C);
    script.run_for(SECOND / 10);
    script.crash_writer();
    script.reconnect_host(erased_host, &[Process::Node(C)]);
    script.run_for(3 * SECOND);
    assert_eq!(script.get_replica(C).fence.epoch, Epoch(3), "the erased owner has not opened C");
    script
}

#[test]
fn erased_owner_does_not_quarantine_a_promoted_replica() {
    let script = promote_beside_an_erased_owner(true);
    assert_eq!(
        script.get_summary(C).lineage.get_last(),
        script.get_record().membership.head.as_ref()
    );
    assert!(!script.get_summary(C).is_quarantined);
}

#[test]
fn erased_owner_does_not_resync_a_replica_with_a_prepared_promotion() {
    let script = promote_beside_an_erased_owner(false);
    assert_eq!(script.get_summary(C).prepared, script.get_record().membership.head);
    assert_eq!(script.get_summary(C).resync_epoch, None);
}

/// The promotion's only member is wiped, so the restored head is served again. D shares its write.
#[test]
fn resync_from_a_restored_head_discards_none_of_its_writes() {
    let mut script = Script::start_with(1, 2, 4);
    script.cut_power(&[C]);
    let stamp = script.write_block(BLOCKS[0]);
    script.assign_node(D);
    script.wait_until_in_sync(&[A, B, D]);
    script.cut_power(&[D]);
    script.write_block(BLOCKS[1]);
    script.release_writer();
    let mut backup = script.simulation.cluster.read_record(0);
    script.cut_power(&[A, B]);
    script.start_nodes(&[C]);
    script.force_promote(C);
    script.crash_writer();
    script.inject_fault(Fault::WipeDisk(C));
    // With B absent, no generation can be committed before the resync of D.
    script.start_nodes(&[A, C, D]);
    backup.record.membership.assignments.retain(|assignment| assignment.node != get_node_name(C));
    script.simulation.cluster.restore_record(0, backup);
    script.attach_writer();
    script.assert_awaited(&[B]);
    script.remove_node(B);
    script.wait_until_in_sync(&[A, D]);
    assert_eq!(script.read_block(BLOCKS[0]), Some(stamp));
}
