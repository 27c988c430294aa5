//! What repeated failures cost: blocks copied and generations committed.

use std::time::Duration;

use mirrorvol_core::{
    bitmap::REGION_BLOCKS,
    block::{BLOCK_BYTES, Extent, MAX_MESSAGE_BLOCKS},
    id::VolumeId,
    message::{AdminRequest, PeerRequest, Request},
    node::Pacing,
};
use mirrorvol_sim::{
    cluster::{Message, Process},
    content::{BLOCK_SECTORS, Stamp},
    naming::NodeIndex,
    oracle::{Operation, OperationKind},
    simulation::{Corruption, Fault},
};

use mirrorvol_storage::FileId;

use crate::script::{A, B, BLOCKS, C, D, FAR_BLOCKS, LONG_RUN_BLOCKS, SECOND, Script};

/// Either A or B is the source. `None` stands for the owner.
#[test]
fn second_failure_during_a_resync_copies_nothing_twice() {
    for failed_node in [Some(A), Some(B), Some(C), None] {
        let mut script = Script::start(1);
        let stamp = script.start_partial_copy();
        let missing =
            (0..LONG_RUN_BLOCKS).filter(|&block| script.get_stored_stamp(C, block) != stamp);
        let missing_count = missing.count() as u64;
        assert!(
            (1..LONG_RUN_BLOCKS).contains(&missing_count),
            "{missing_count} blocks are missing"
        );
        match failed_node {
            Some(node) => {
                script.cut_power(&[node]);
                script.run_for(SECOND);
                script.start_nodes(&[node]);
            }
            None => {
                script.crash_writer();
                script.attach_writer();
            }
        }
        let count_copied_bytes = |script: &Script| -> u64 {
            [A, B, C].iter().map(|&node| script.get_statistics(node).resync_copied_bytes).sum()
        };
        let earlier_bytes = count_copied_bytes(&script);
        script.release_messages();
        script.wait_until_in_sync(&[A, B, C]);
        let copied_bytes = count_copied_bytes(&script) - earlier_bytes;
        assert_eq!(copied_bytes, missing_count * BLOCK_BYTES as u64, "{failed_node:?} failed");
        script.assert_converged(&[(0, stamp), (LONG_RUN_BLOCKS - 1, stamp)]);
    }
}

/// Only the target has data in the first block, and only the source in the second. The third is
/// written during the resync. Random runs have no volume with more than one group of regions.
#[test]
fn resync_skips_only_the_holes_that_both_replicas_have() {
    let [trimmed_block, written_block, streamed_block] = FAR_BLOCKS;
    let mut script = Script::start(1);
    script.update_record(|record| record.volume.size_bytes = 12 << 30);
    script.run_for(SECOND);
    script.write_block(trimmed_block);
    script.run_for(SECOND);
    script.cut_power(&[C]);
    // A whole region, so that the source's table gets a hole too.
    let sectors = trimmed_block * BLOCK_SECTORS..(trimmed_block + REGION_BLOCKS) * BLOCK_SECTORS;
    let trim = Operation { kind: OperationKind::WriteZeros { keep_allocated: false }, sectors };
    script.submit_operation(script.host, trim);
    let written = script.write_block(written_block);
    script.run_for(SECOND);
    script.start_nodes(&[C]);
    script.wait_until("the first comparison", |script| script.get_count("resync: comparison") == 1);
    let streamed = script.write_block(streamed_block);
    script.assert_converged(&[
        (trimmed_block, Stamp::ZERO),
        (written_block, written),
        (streamed_block, streamed),
    ]);
    // One for all groups, and at most two for each block: its group and its region.
    assert!(script.get_count("resync: comparison") <= 7);

    // Without a bitmap, only the comparison finds the blocks.
    script.inject_fault(Fault::WipeDisk(C));
    script.start_nodes(&[C]);
    script.assert_converged(&[(written_block, written), (streamed_block, streamed)]);
}

#[test]
fn changed_blocks_are_copied_without_comparing_their_regions() {
    let mut script = Script::start(1);
    script.cut_power(&[C]);
    let expected = BLOCKS.map(|block| (block, script.write_block(block)));
    script.start_nodes(&[C]);
    script.wait_until_in_sync(&[A, B, C]);
    assert_eq!(script.get_count("resync: comparison"), 1, "only the group digests are compared");
    script.assert_converged(&expected);
}

#[test]
fn resync_continues_from_the_other_source_if_the_target_cannot_reach_one() {
    for source in [A, B] {
        let mut script = Script::start(1);
        script.cut_power(&[C]);
        let stamp = script.write_block(BLOCKS[0]);
        script.inject_fault(Fault::BlockLinks(vec![(Process::Node(C), Process::Node(source))]));
        script.start_nodes(&[C]);
        script.wait_until_in_sync(&[A, B, C]);
        assert_eq!(script.get_count("resync: failed"), 0);
        script.assert_converged(&[(BLOCKS[0], stamp)]);
    }
}

/// Fails the link to C 200 times, 300 ms apart. Every write must succeed meanwhile.
fn check_flapping_link(fail_link: fn(&mut Script)) {
    let mut script = Script::start(1);
    for _ in 0..200 {
        let id = script.submit_write(BLOCKS[0]);
        fail_link(&mut script);
        assert!(script.wait_for_acknowledgement(id));
        script.reconnect_host(script.host, &[Process::Node(C)]);
        script.run_for(Duration::from_millis(300));
    }
    // Without a backoff, each failure would cost an ejection and a rejoin.
    let generation_count =
        script.get_record().membership.head.as_ref().map_or(0, |head| head.number);
    assert!((3..40).contains(&generation_count), "{generation_count} generations");
    let stamp = script.write_block(BLOCKS[0]);
    script.run_for(10 * SECOND);
    script.assert_converged(&[(BLOCKS[0], stamp)]);
}

#[test]
fn link_that_keeps_breaking_causes_few_generations() {
    check_flapping_link(|script| script.break_connection(script.host, C));
}

#[test]
fn link_that_keeps_stalling_causes_few_generations() {
    check_flapping_link(|script| script.cut_off_host(script.host, &[Process::Node(C)]));
}

/// D keeps an unreadable block under the right checksum, so its second resync finds no difference.
#[test]
fn owner_that_ends_before_it_records_a_lost_block_leaves_a_scrub_required() {
    let mut script = Script::start_with(1, 2, 4);
    script.write_block(BLOCKS[0]);
    script.run_for(3 * SECOND);
    let corruption = Corruption::DataBit;
    script.inject_fault(Fault::CorruptBlock { node: C, volume: 0, block: BLOCKS[0], corruption });
    script.cut_power(&[A, B]);
    script.assign_node(D);
    script.wait_until("D lacks the block", |script| {
        script.get_stored_stamp(D, BLOCKS[0]) == Stamp::UNREADABLE
    });
    script.crash_writer();
    assert!(!script.get_record().requires_all_replicas());

    script.attach_writer();
    script.wait_until_in_sync(&[C, D]);
    assert!(script.get_record().has_unknown_lost_blocks());
}

/// A detached volume needs a takeover for each scrub, so a scrub for each takeover would never end.
#[test]
fn abandoned_resync_requires_one_scrub_however_many_owners_follow() {
    let mut script = Script::start_with(1, 2, 4);
    script.write_block(BLOCKS[0]);
    script.update_record(|record| record.specification.scrub_request += 1);
    script.run_for(SECOND);
    script.hold_messages(|_, message| matches!(message, Message::Request(Request::Peer { .. })));
    script.assign_node(D);
    script.run_for(SECOND);
    assert_eq!(script.get_summary(D).resync_epoch, Some(script.get_record().membership.epoch));
    script.update_record(|record| record.membership.assignments[D].is_retiring = true);
    for is_scrub_required in [true, false, false] {
        script.release_writer();
        script.attach_writer();
        script.run_for(SECOND);
        assert_eq!(script.get_record().has_unknown_lost_blocks(), is_scrub_required);
        script.update_record(|record| record.specification.scrub_request += 1);
        script.run_for(SECOND);
        assert!(!script.get_record().has_unknown_lost_blocks());
    }
}

/// The request of D waits on A behind paced reads, while A becomes a resync target itself.
#[test]
fn former_source_refuses_its_queued_reads_instead_of_deferring_them() {
    let mut script = Script::start_with(1, 2, 4);
    let pacing = Pacing::FixedRate { bytes_per_second: 64 << 10 };
    let default_pacing =
        std::mem::replace(&mut script.simulation.cluster.node_config.pacing, pacing);
    script.cut_power(&[A]);
    script.start_nodes(&[A]);
    script.simulation.cluster.node_config.pacing = default_pacing;
    script.run_for(5 * SECOND);
    script.wait_until_in_sync(&[A, B, C]);
    let volume = script.get_record().volume.id;
    let extent = Extent::from_range(0..MAX_MESSAGE_BLOCKS);
    for _ in 0..3 {
        let request = AdminRequest::ReadBlocks { volume, extent };
        script.simulation.cluster.send_admin_request(script.host + 1, A, request);
    }
    script.assign_node(D);
    script.wait_until("the resync of D", |script| {
        script.simulation.cluster.get_replica(D, 0).is_some_and(|it| !it.summary.is_intact())
    });
    script.run_for(SECOND / 10);
    assert!(!script.get_summary(D).is_intact(), "D must wait for the bitmap of A");

    // D keeps its session and its request, and A misses more writes than a replay can supply.
    script.break_connection(script.host, A);
    script.cut_off_host(script.host, &[Process::Node(A)]);
    let stamp = script.write_block(BLOCKS[0]);
    script.run_for(SECOND);
    script.reconnect_host(script.host, &[Process::Node(A)]);
    script.wait_until("the resync of A", |script| !script.get_summary(A).is_intact());
    script.wait_until_in_sync(&[A, B, C, D]);
    assert_eq!(script.get_stored_stamp(D, BLOCKS[0]), stamp);
}

#[test]
fn resync_that_ended_before_its_commit_is_not_copied_again() {
    let mut script = Script::start(1);
    script.inject_fault(Fault::ShutDownNode(C));
    script.wait_until_in_sync(&[A, B]);
    script.write_block(0);
    script.release_writer();
    script.attach_writer();
    script.wait_until_in_sync(&[A, B]);
    script.run_for(5 * SECOND);
    script.hold_messages(|channel, message| {
        let request = crate::script::get_owner_request(channel, message, &[A, B, C]);
        matches!(request, Some(mirrorvol_core::message::OwnerRequest::Prepare(_)))
    });
    script.start_nodes(&[C]);
    script.wait_until("the resync", |script| script.get_statistics(C).finished_resync_count == 1);
    let expected_bytes = script.get_statistics(C).resync_copied_bytes;
    script.abandon_writer();
    script.attach_writer();
    script.wait_until_in_sync(&[A, B, C]);
    assert_eq!(script.get_statistics(C).resync_copied_bytes, expected_bytes);
}

#[test]
fn target_that_is_absent_for_longer_than_the_retained_history_is_resynced() {
    let mut script = Script::start(1);
    let stamp = script.start_partial_copy();
    script.cut_power(&[C]);
    script.release_messages();
    script.replace_retained_history();
    script.start_nodes(&[C]);
    script.assert_converged(&[(0, stamp), (LONG_RUN_BLOCKS - 1, stamp)]);
}

/// No write reaches A, the only source, so nothing else shows that its disk has failed.
#[test]
fn source_whose_disk_fails_every_operation_reports_no_lost_block() {
    let mut script = Script::start(1);
    script.cut_power(&[C]);
    let expected = BLOCKS.map(|block| (block, script.write_block(block)));
    script.inject_fault(Fault::WipeDisk(B));
    script.inject_fault(Fault::ShutDownNode(A));
    script.hold_messages(|_, message| {
        matches!(message, Message::Request(Request::Peer { body: PeerRequest::Pull { .. }, .. }))
    });
    script.start_nodes(&[A, B, C]);
    script.run_for(SECOND);
    script.inject_fault(Fault::SetReadErrorPercent(A, 100));
    script.inject_fault(Fault::FailNextWrite(A));
    script.release_messages();
    script.run_for(5 * SECOND);
    assert!([B, C].iter().all(|&node| !script.get_summary(node).is_intact()), "a copy has ended");
    assert!(script.get_record().status.lost_blocks.extents.is_empty());
    script.inject_fault(Fault::SetReadErrorPercent(A, 0));
    script.start_nodes(&[A]);
    script.assert_converged(&expected);
}

/// B and C join without any block, because A cannot read. `damage` then restarts A as damaged.
fn read_after_damage_of_unreadable_source(damage: Fault) -> [Option<Stamp>; 2] {
    let mut script = Script::start(1);
    script.write_block(0);
    script.inject_fault(Fault::ShutDownNode(A));
    script.inject_fault(Fault::BackUpDisk(A));
    script.start_nodes(&[A]);
    script.run_for(60 * SECOND);
    script.cut_power(&[C]);
    let expected = script.write_block(0);
    script.inject_fault(Fault::WipeDisk(B));
    script.inject_fault(Fault::ShutDownNode(A));
    script.start_nodes(&[A]);
    script.inject_fault(Fault::SetReadErrorPercent(A, 100));
    script.start_nodes(&[B, C]);
    script.wait_until_in_sync(&[A, B, C]);
    assert_eq!(script.read_block(0), None);
    script.inject_fault(damage);
    script.inject_fault(Fault::SetReadErrorPercent(A, 0));
    script.write_block(BLOCKS[1]);
    script.start_nodes(&[A]);
    assert!(script.get_summary(A).is_damaged);
    script.wait_until_in_sync(&[A, B, C]);
    [script.read_block(0), Some(expected)]
}

#[test]
fn damaged_replica_with_its_digest_tree_keeps_the_blocks_that_its_sources_lack() {
    for file in [FileId::Watermark, FileId::Table(VolumeId(0))] {
        let [actual, expected] = read_after_damage_of_unreadable_source(Fault::RemoveFile(A, file));
        assert_eq!(actual, expected, "the resync invalidated the last copy, file={file}");
    }
}

#[test]
fn damaged_replica_with_old_files_serves_no_old_block() {
    for index in [None, Some(FileId::Index)] {
        let files = [FileId::Image(VolumeId(0)), FileId::Table(VolumeId(0))]
            .into_iter()
            .chain(index)
            .collect();
        let [actual, _] = read_after_damage_of_unreadable_source(Fault::RestoreFiles(A, files));
        assert_eq!(actual, None);
    }
}

/// Restarts `node` with a background rate of one message of blocks in 2 s.
fn restart_with_low_rate(script: &mut Script, node: NodeIndex, fault: Fault) {
    let bytes_per_second = MAX_MESSAGE_BLOCKS * BLOCK_BYTES as u64 / 2;
    let pacing = Pacing::FixedRate { bytes_per_second };
    let default_pacing =
        std::mem::replace(&mut script.simulation.cluster.node_config.pacing, pacing);
    script.inject_fault(fault);
    script.start_nodes(&[node]);
    script.simulation.cluster.node_config.pacing = default_pacing;
}

/// Changes the owner every second, and returns whether C rejoins within 120 changes.
fn is_resynced_during_owner_changes(script: &mut Script) -> bool {
    (0..120).any(|_| {
        script.release_writer();
        script.crash_writer();
        script.host %= 2;
        script.attach_writer();
        script.run_for(SECOND);
        script.are_in_sync(&[A, B, C])
    })
}

fn write_long_run(script: &mut Script) -> Stamp {
    let sectors = 0..LONG_RUN_BLOCKS * BLOCK_SECTORS;
    let id =
        script.submit_operation(script.host, Operation { kind: OperationKind::Write, sectors });
    assert!(script.wait_for_acknowledgement(id));
    Stamp::from_request(id)
}

#[test]
fn damaged_replica_is_resynced_during_periodic_owner_changes() {
    let mut script = Script::start(1);
    let stamp = write_long_run(&mut script);
    restart_with_low_rate(&mut script, C, Fault::RemoveFile(C, FileId::Watermark));
    assert!(script.get_summary(C).is_damaged);
    assert!(is_resynced_during_owner_changes(&mut script), "owner changes starve the scan");
    script.assert_converged(&[(0, stamp)]);
}

/// The checksum of the corrupt block is current, so no comparison finds it.
#[test]
fn interrupted_scan_skips_no_corrupt_block() {
    for step_count in (0..150).step_by(3) {
        let mut script = Script::start(1);
        let stamp = write_long_run(&mut script);
        script.inject_fault(Fault::ShutDownNode(C));
        script.inject_fault(Fault::RemoveFile(C, FileId::Watermark));
        script.hold_messages(|_, message| {
            matches!(
                message,
                Message::Request(Request::Peer { body: PeerRequest::Pull { .. }, .. })
            )
        });
        script.start_nodes(&[C]);
        let corruption = Corruption::DataBit;
        script.inject_fault(Fault::CorruptBlock { node: C, volume: 0, block: 1, corruption });
        script.wait_until("the resync", |it| it.get_summary(C).stream_generation.is_some());
        script.run_steps(step_count);
        script.crash_writer();
        script.attach_writer();
        script.run_for(SECOND);
        script.release_messages();
        script.wait_until_in_sync(&[A, B, C]);
        let copied_bytes = script.get_statistics(C).resync_copied_bytes;
        assert_eq!(copied_bytes, BLOCK_BYTES as u64, "step_count={step_count}");
        assert_eq!(script.get_stored_stamp(C, 1), stamp);
    }
}

#[test]
fn replica_with_a_snapshot_is_resynced_during_periodic_owner_changes() {
    let mut script = Script::start(1);
    write_long_run(&mut script);
    script.request_snapshot("first");
    script.wait_for_snapshot_count(1);
    script.inject_fault(Fault::ShutDownNode(C));
    write_long_run(&mut script);
    for node in [A, B] {
        restart_with_low_rate(&mut script, node, Fault::ShutDownNode(node));
        script.run_for(5 * SECOND);
        script.wait_until_in_sync(&[A, B]);
    }
    script.start_nodes(&[C]);
    let is_resynced = is_resynced_during_owner_changes(&mut script);
    // One owner completes both the check and the resync in half that time.
    script.run_for(60 * SECOND);
    assert!(script.are_in_sync(&[A, B, C]));
    assert!(is_resynced, "owner changes starve the dependency check");
}
