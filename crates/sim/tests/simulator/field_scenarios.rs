//! Failures of other storage systems, reduced to exact interleavings.
//!
//! Every acknowledged write is durable, so "flush" means waiting for the acknowledgement. The oracle
//! fails any quarantine without a forced promotion, so no test needs to assert that there is none.

use std::time::Duration;

use mirrorvol_core::{
    block::BLOCK_BYTES,
    counter::Sequence,
    id::VolumeId,
    message::{OwnerRequest, PeerReply, Reply},
    record::{Availability, Branch, ReplicaState},
};
use mirrorvol_sim::{
    cluster::{Channel, Message, Process},
    content::Stamp,
    naming::get_node_name,
    simulation::Fault,
};
use mirrorvol_storage::FileId;

use crate::script::{A, B, BLOCKS, C, LONG_RUN_BLOCKS, SECOND, Script, get_owner_request};

#[test]
fn f1a_replica_one_generation_behind_refuses_io_alone() {
    let mut script = Script::start(1);
    script.cut_off_host(script.host, &[Process::Node(C)]);
    let stamp = script.write_block(BLOCKS[0]);
    script.wait_until_in_sync(&[A, B]);
    script.crash_writer();
    script.cut_power(&[A, B, C]);

    script.start_nodes(&[C]);
    script.attach_writer();
    script.assert_unavailable();
    script.start_nodes(&[A, B]);
    script.assert_converged(&[(BLOCKS[0], stamp)]);
}

#[test]
fn f1b_generation_that_reached_one_replica_is_dropped() {
    let mut script = Script::start(1);
    let stamp = script.write_block(BLOCKS[0]);
    script.hold_messages(|channel, message| {
        matches!(get_owner_request(channel, message, &[B, C]), Some(OwnerRequest::Prepare(_)))
    });
    script.attach_writer();
    script.wait_until("A to prepare", |script| script.get_summary(A).prepared.is_some());
    script.run_for(SECOND / 100);
    script.cut_power(&[A, B, C]);
    script.crash_writer();
    script.release_messages();

    script.start_nodes(&[A, B, C]);
    let torn = script.get_summary(A).prepared.clone().expect("the entry is durable on A");
    assert_eq!((&script.get_summary(B).prepared, &script.get_summary(C).prepared), (&None, &None));
    script.attach_writer();
    script.assert_converged(&[(BLOCKS[0], stamp)]);
    assert!(!script.get_summary(A).lineage.contains(&torn));
}

/// The stamps that each side wrote to `BLOCKS[0]`.
struct Divergence {
    script: Script,
    old_side: Stamp,
    forced_side: Stamp,
}

/// A and B have one history. C has another, which is the head, and also wrote `BLOCKS[1]`.
fn create_divergence() -> Divergence {
    let mut script = Script::start_with(2, 1, 3);
    script.cut_power(&[C]);
    let old_side = script.write_block(BLOCKS[0]);
    script.write_block(BLOCKS[2]);
    script.crash_writer();
    script.cut_power(&[A, B]);
    script.start_nodes(&[C]);
    script.attach_writer();
    script.assert_unavailable();

    script.crash_writer();
    script.force_promote(C);
    let forced_side = script.write_block(BLOCKS[0]);
    script.write_block(BLOCKS[1]);
    script.start_nodes(&[A, B]);
    script.wait_until_quarantined(&[A, B]);
    Divergence { script, old_side, forced_side }
}

#[test]
fn f2_diverged_replicas_with_equal_counts_are_quarantined() {
    let Divergence { mut script, old_side, forced_side } = create_divergence();
    let get_counts = |node| {
        let summary = script.get_summary(node);
        (summary.lineage.get_last().map(|last| last.number), summary.sequence)
    };
    assert_eq!(get_counts(A), get_counts(C));

    script.run_for(SECOND);
    script.crash_writer();
    script.cut_power(&[A, B, C]);
    script.start_nodes(&[A, B, C]);
    assert!(script.get_summary(A).is_quarantined && script.get_summary(B).is_quarantined);
    script.attach_writer();
    script.run_for(5 * SECOND);
    assert_eq!(script.list_nodes(ReplicaState::Quarantined), [A, B]);
    let stamps = [A, B, C].map(|node| script.get_stored_stamp(node, BLOCKS[0]));
    assert_eq!(stamps, [old_side, old_side, forced_side]);
}

#[test]
fn f3_interrupted_full_copy_is_not_a_source() {
    let mut script = Script::start(3);
    let (stamp, last_block) = (script.start_partial_copy(), LONG_RUN_BLOCKS - 1);
    script.crash_writer();
    script.cut_power(&[A, B, C]);
    script.release_messages();

    script.start_nodes(&[C]);
    assert_eq!(
        [0, last_block].map(|block| script.get_stored_stamp(C, block)),
        [stamp, Stamp::ZERO]
    );
    script.attach_writer();
    script.assert_unavailable();
    script.start_nodes(&[A, B]);
    script.assert_converged(&[(0, stamp), (last_block, stamp)]);
}

#[test]
fn f4_power_loss_after_generation_change_needs_only_dirty_regions() {
    let mut script = Script::start(4);
    script.write_block(BLOCKS[3]);
    script.run_for(3 * SECOND);
    script.attach_writer();
    let first = script.write_block(BLOCKS[0]);
    script.cut_power(&[C]);
    let second = script.write_block(BLOCKS[1]);

    script.start_nodes(&[C]);
    script.wait_until_in_sync(&[A, B, C]);
    assert_eq!(script.get_count("resync: by bitmap, audited"), 1);
    assert_eq!(script.get_count("resync: all regions"), 0);
    assert_eq!(script.get_statistics(C).resync_copied_bytes, BLOCK_BYTES as u64);
    script.assert_converged(&[(BLOCKS[0], first), (BLOCKS[1], second)]);
}

#[test]
fn f5_partly_delivered_overwrites_read_the_same_from_every_replica() {
    let mut script = Script::start(5);
    let flushed = script.write_block(BLOCKS[2]);
    let sequence = script.get_summary(A).sequence;
    // A gets both overwrites, B gets the first, and C gets none.
    script.hold_writes([(B, sequence.get_next()), (C, sequence)]);
    script.submit_write(BLOCKS[0]);
    script.submit_write(BLOCKS[1]);
    script.run_for(SECOND / 100);
    script.abandon_writer();
    assert_eq!([A, B, C].map(|node| script.get_summary(node).sequence - sequence), [2, 1, 0]);

    script.attach_writer();
    let first_values = BLOCKS.map(|block| script.read_block(block));
    assert_eq!(first_values[2], Some(flushed));
    for node in [A, B, C] {
        script.cut_power(&[node]);
        assert_eq!(
            BLOCKS.map(|block| script.read_block(block)),
            first_values,
            "without node {node}"
        );
        script.start_nodes(&[node]);
        script.wait_until_in_sync(&[A, B, C]);
    }
}

/// The oracle fails any audit mismatch, so the bitmaps alone must cover every changed block.
#[test]
fn f6_bitmap_covers_every_change_after_a_failed_or_torn_update() {
    for (seed, step_count) in (0..4).flat_map(|seed| (0..12).map(move |count| (seed, count))) {
        let mut script = Script::start(seed);
        script.cut_power(&[C]);
        let flushed = script.write_block(BLOCKS[0]);
        match seed {
            0 => script.inject_fault(Fault::FailNextWrite(A)),
            1 => script.inject_fault(Fault::FailNextSync(A)),
            _ => {}
        }
        script.submit_write(BLOCKS[1]);
        script.submit_write(BLOCKS[2]);
        script.run_for(Duration::from_micros(100) * step_count);
        script.cut_power(&[A]);
        script.crash_writer();

        script.start_nodes(&[A, C]);
        script.attach_writer();
        script.assert_converged(&[(BLOCKS[0], flushed)]);
    }
}

#[test]
fn f6_replica_with_a_damaged_file_is_verified() {
    let (image, table) = (FileId::Image(VolumeId(0)), FileId::Table(VolumeId(0)));
    let files = [
        FileId::Watermark,
        FileId::Log,
        FileId::Checkpoint(0),
        FileId::Checkpoint(1),
        image,
        table,
    ];
    let faults = files.map(|file| [Fault::CorruptFile(A, file), Fault::RemoveFile(A, file)]);
    for fault in faults.into_iter().flatten() {
        let mut script = Script::start(6);
        script.cut_power(&[C]);
        let expected = BLOCKS.map(|block| (block, script.write_block(block)));
        script.run_for(3 * SECOND);
        script.inject_fault(fault);
        script.simulation.heal_faults().expect("every node starts");
        script.wait_until_in_sync(&[A, B, C]);
        script.update_record(|record| record.specification.scrub_request = 1);
        script.wait_until("the scrub", |script| script.get_record().status.last_scrub.request == 1);
        script.assert_converged(&expected);
    }
}

#[test]
fn f7_copy_that_finishes_before_the_stream_is_not_in_sync() {
    let mut script = Script::start(7);
    script.cut_power(&[C]);
    script.write_block(BLOCKS[0]);
    script.hold_writes([(C, Sequence::ZERO)]);
    script.start_nodes(&[C]);
    script.wait_until("the resync", |script| script.get_summary(C).resync_epoch.is_some());
    let id = script.submit_write(BLOCKS[1]);
    script.run_for(SECOND);
    assert!(script.wait_for_acknowledgement(id));
    assert_eq!(script.list_nodes(ReplicaState::InSync), [A, B]);

    script.release_messages();
    script.assert_converged(&[(BLOCKS[1], Stamp::from_request(id))]);
}

#[test]
fn f7_resync_data_in_transit_does_not_replace_a_newer_write() {
    let is_pulled = |message: &Message| {
        matches!(message, Message::Reply(Reply::Peer { body: PeerReply::Pulled { .. }, .. }))
    };
    let mut script = Script::start(7);
    script.cut_power(&[C]);
    script.write_block(BLOCKS[0]);
    script.hold_messages(move |_, message| is_pulled(message));
    script.start_nodes(&[C]);
    script.wait_until("the old block to be in transit", |script| {
        let network = &script.simulation.cluster.network;
        network
            .iterate_channels()
            .filter_map(|channel| network.peek_message(channel))
            .any(is_pulled)
    });
    let newer = script.write_block(BLOCKS[0]);
    script.wait_until("the stream", |script| script.get_stored_stamp(C, BLOCKS[0]) == newer);

    script.release_messages();
    script.assert_converged(&[(BLOCKS[0], newer)]);
    assert_eq!(script.get_count("resync: failed"), 0);
}

#[test]
fn f8_resolving_an_old_divergence_replaces_every_differing_block() {
    let Divergence { mut script, old_side, .. } = create_divergence();
    script.crash_writer();
    script.force_promote(A);
    script.wait_until_quarantined(&[B, C]);
    script.update_record(|record| {
        let is_kept_side = |branch: &&Branch| branch.node == get_node_name(B);
        record.membership.discards =
            record.membership.quarantined.iter().filter(is_kept_side).cloned().collect();
    });
    let mut latest = Stamp::ZERO;
    for node in [B, A, B] {
        script.wait_until_in_sync(&[A, B]);
        script.cut_power(&[node]);
        latest = script.write_block(BLOCKS[3]);
        script.start_nodes(&[node]);
    }
    script.wait_until_in_sync(&[A, B]);
    script.wait_until("cleared bitmaps", |script| script.are_bitmaps_clear(&[A, B]));

    script
        .update_record(|record| record.membership.discards = record.membership.quarantined.clone());
    script.assert_converged(&[
        (BLOCKS[0], old_side),
        (BLOCKS[1], Stamp::ZERO),
        (BLOCKS[3], latest),
    ]);
}

#[test]
fn f9_write_waits_until_the_exclusion_is_durable() {
    for is_commit_applied in [false, true] {
        let mut script = Script::start(9);
        let older = script.write_block(BLOCKS[0]);
        script.wait_for_announcement(&[C]);
        let first_host = script.host;
        script.cut_off_host(first_host, &[Process::Node(C)]);
        let head = script.get_record().membership.head.clone();
        script.hold_messages(move |channel, message| match channel {
            // The read that precedes the commit is answered.
            _ if matches!(message, Message::ReadRecord) => false,
            _ if matches!(message, Message::Record(Some(it)) if it.record.membership.head == head) => false,
            Channel::MetadataRequest(call) => call.host == first_host && !is_commit_applied,
            Channel::MetadataReply(call) => call.host == first_host,
            _ => channel == Channel::Watch(first_host),
        });
        let id = script.submit_write(BLOCKS[0]);
        assert!(!script.wait_for_acknowledgement(id));
        assert_eq!(script.count_members(), if is_commit_applied { 2 } else { 3 });

        script.crash_writer();
        script.cut_off_host(first_host + 1, &[Process::Node(A), Process::Node(B)]);
        script.attach_writer();
        // C may serve the older value only while it is a member.
        assert_eq!(script.read_block(BLOCKS[0]), (!is_commit_applied).then_some(older));
        script.simulation.heal_faults().expect("every node is running");
        // The unacknowledged write must not replace a value that was read.
        let expected = if is_commit_applied { Stamp::from_request(id) } else { older };
        script.assert_converged(&[(BLOCKS[0], expected)]);
    }
}

#[test]
fn f10_volume_recovers_from_the_member_that_kept_its_data() {
    for min_write_replicas in [2, 1] {
        let mut script = Script::start_with(10, min_write_replicas, 3);
        script.cut_power(&[A]);
        let stamp = script.write_block(BLOCKS[0]);
        script.cut_power(&[B]);
        script.run_for(SECOND);
        script.crash_writer();
        script.inject_fault(Fault::WipeDisk(C));
        script.start_nodes(&[A, B, C]);
        script.attach_writer();
        script.assert_awaited(&[]);
        script.replace_disk(C);

        // With a minimum of 1, C could have acknowledged writes alone.
        if min_write_replicas == 1 {
            script.assert_awaited(&[]);
            assert_eq!(script.get_stored_stamp(B, BLOCKS[0]), stamp);
            script.crash_writer();
            script.force_promote(B);
        }
        script.assert_converged(&[(BLOCKS[0], stamp)]);
    }
}

#[test]
fn f12_full_disks_stop_writes_and_lose_nothing() {
    let mut script = Script::start(12);
    let flushed = script.write_block(BLOCKS[0]);
    script.inject_fault(Fault::SetDiskFull(C, true));
    script.write_block(BLOCKS[1]);
    script.run_for(5 * SECOND);
    let without_c = script.write_block(BLOCKS[1]);
    assert_eq!(script.list_nodes(ReplicaState::InSync), [A, B]);

    script.inject_fault(Fault::SetDiskFull(A, true));
    script.inject_fault(Fault::SetDiskFull(B, true));
    // The preallocated log holds this write durably. Its image blocks find no space.
    let logged = script.write_block(BLOCKS[2]);
    script.run_for(5 * SECOND);
    let refused = script.submit_write(BLOCKS[3]);
    assert!(!script.wait_for_acknowledgement(refused));
    assert_eq!(script.get_record().status.report.availability, Availability::ReadOnly);
    assert_eq!(script.read_block(BLOCKS[0]), Some(flushed));

    [A, B, C].into_iter().for_each(|node| script.inject_fault(Fault::SetDiskFull(node, false)));
    script.wait_until_in_sync(&[A, B, C]);
    let stamps = [flushed, without_c, logged, script.write_block(BLOCKS[3])];
    script.assert_converged(&Vec::from_iter(BLOCKS.into_iter().zip(stamps)));
}
