//! Bugs that seeded runs or review found. Each is scripted, because a seed's meaning changes
//! whenever the simulator or the protocol does.

use mirrorvol_core::{
    bitmap::REGION_BLOCKS,
    block::BlockHasher,
    counter::Sequence,
    message::{OwnerReply, OwnerRequest, Reply, Request},
    record::{Availability, ReplicaState},
    replica::MAX_WINDOW_WRITES,
};
use mirrorvol_sim::{
    cluster::{Channel, Message, Process},
    content::{BLOCK_SECTORS, Stamp},
    naming::NodeIndex,
    oracle::{Operation, OperationKind},
    simulation::{Corruption, DISK_BYTES, Fault},
};
use mirrorvol_storage::FileId;

use crate::script::{A, B, BLOCKS, C, SECOND, Script, get_owner_request};

/// Waits until the overlay is applied, so that reads see the damage.
fn corrupt_image(script: &mut Script, node: NodeIndex, block: u64) {
    script.run_for(SECOND);
    script.inject_fault(Fault::CorruptBlock {
        node,
        volume: 0,
        block,
        corruption: Corruption::DataBit,
    });
}

#[test]
fn resync_copies_blocks_whose_checksums_neither_side_can_read() {
    let mut script = Script::start(1);
    script.write_block(BLOCKS[0]);
    script.run_for(SECOND);
    script.cut_power(&[C]);
    let newer = script.write_block(BLOCKS[0]);
    script.run_for(SECOND);
    script.start_nodes(&[C]);
    for percent in [100, 0] {
        for node in [A, B, C] {
            script.inject_fault(Fault::SetReadErrorPercent(node, percent));
        }
        script.run_for(SECOND / 20);
    }
    script.wait_until_in_sync(&[A, B, C]);
    assert_eq!(script.read_block(BLOCKS[0]), Some(newer));
}

#[test]
fn resync_finishes_although_the_only_copy_of_a_block_is_corrupt() {
    let mut script = Script::start(1);
    script.cut_power(&[C]);
    script.write_block(BLOCKS[0]);
    let intact = script.write_block(BLOCKS[1]);
    corrupt_image(&mut script, A, BLOCKS[0]);
    script.inject_fault(Fault::WipeDisk(B));
    script.start_nodes(&[B, C]);
    script.wait_until_in_sync(&[A, B, C]);
    assert_eq!(script.read_block(BLOCKS[0]), None);
    assert_eq!(script.get_count("request: no valid copy"), 1);

    let rewritten = script.write_block(BLOCKS[0]);
    script.assert_converged(&[(BLOCKS[0], rewritten), (BLOCKS[1], intact)]);
}

/// A's copy of `BLOCKS[0]` is corrupt, and B and C are down and empty. Returns the block's stamp.
fn start_with_content_only_in_a_repair() -> (Script, Stamp) {
    let mut script = Script::start_with(1, 3, 3);
    let stamp = script.write_block(BLOCKS[0]);
    corrupt_image(&mut script, A, BLOCKS[0]);
    script.inject_fault(Fault::WipeDisk(C));
    while script.get_count("corruption: found") == 0 {
        assert_eq!(script.read_block(BLOCKS[0]), Some(stamp));
    }
    // The owner now fetches the block from B. It then holds the only valid copy.
    script.run_for(SECOND);
    script.inject_fault(Fault::WipeDisk(B));
    (script, stamp)
}

#[test]
fn resync_does_not_wait_for_a_repair_that_waits_for_it() {
    let (mut script, stamp) = start_with_content_only_in_a_repair();
    script.start_nodes(&[B, C]);
    script.assert_converged(&[(BLOCKS[0], stamp)]);
}

#[test]
fn returning_replica_keeps_the_last_valid_copy_of_a_block() {
    let mut script = Script::start(1);
    let stamp = script.write_block(BLOCKS[0]);
    script.cut_power(&[C]);
    script.write_block(BLOCKS[1]);
    corrupt_image(&mut script, A, BLOCKS[0]);
    script.inject_fault(Fault::WipeDisk(B));
    script.start_nodes(&[B]);
    script.wait_until_in_sync(&[A, B]);
    assert_eq!(script.read_block(BLOCKS[0]), None);

    script.cut_power(&[A]);
    script.start_nodes(&[C]);
    script.wait_until_in_sync(&[B, C]);
    assert_eq!(script.read_block(BLOCKS[0]), Some(stamp));
}

#[test]
fn retried_reads_are_not_blocked_by_reads_that_wait_for_their_limit() {
    let mut script = Script::start(1);
    let read =
        Operation { kind: OperationKind::Read, sectors: 0..4 * REGION_BLOCKS * BLOCK_SECTORS };
    let ids: Vec<_> = (0..3).map(|_| script.submit_operation(script.host, read.clone())).collect();
    script.cut_power(&[A, B, C]);
    script.run_for(SECOND);
    script.start_nodes(&[A, B, C]);
    for id in ids {
        assert!(
            matches!(script.simulation.wait_for_reply(id), Ok(Some(Ok(_)))),
            "{id:?} was not served"
        );
    }
}

#[test]
fn two_resyncs_that_fail_in_turn_on_a_corrupt_block_finish() {
    let mut script = Script::start_with(1, 3, 3);
    script.write_block(BLOCKS[0]);
    corrupt_image(&mut script, A, BLOCKS[0]);
    script.inject_fault(Fault::WipeDisk(B));
    script.inject_fault(Fault::WipeDisk(C));
    script.start_nodes(&[B]);
    script.run_for(5 * SECOND);
    script.start_nodes(&[C]);
    script.wait_until_in_sync(&[A, B, C]);
}

#[test]
fn read_of_a_corrupt_block_waits_for_a_repair_that_has_its_content() {
    let (mut script, _) = start_with_content_only_in_a_repair();
    let id =
        script.submit_operation(script.host, Operation::from_block(OperationKind::Read, BLOCKS[0]));
    script.start_nodes(&[B, C]);
    assert!(matches!(script.simulation.wait_for_reply(id), Ok(Some(Ok(_)))));
}

/// B's retained writes fill the new owner's window, and A then adds more.
#[test]
fn late_member_may_extend_a_full_window() {
    let mut script = Script::start(1);
    let window_end = Sequence(MAX_WINDOW_WRITES as u64);
    script.hold_writes([(B, window_end), (C, window_end)]);
    let zeros =
        Operation::from_block(OperationKind::WriteZeros { keep_allocated: false }, BLOCKS[1]);
    for _ in 0..MAX_WINDOW_WRITES {
        script.submit_operation(script.host, zeros.clone());
    }
    let last = Stamp::from_request(script.submit_write(BLOCKS[0]));
    script.wait_until("a full window on B", |script| script.get_summary(B).sequence == window_end);
    script.wait_until("the last write on A", |script| script.get_summary(A).sequence > window_end);
    script.abandon_writer();

    script.cut_off_host(script.host + 1, &[A, C].map(Process::Node));
    script.attach_writer();
    script.run_for(SECOND);
    script.reconnect_host(script.host, &[Process::Node(A)]);
    script.wait_until_in_sync(&[A, B]);
    assert_eq!(script.read_block(BLOCKS[0]), Some(last));
}

#[test]
fn volume_starts_although_every_replica_was_damaged_before_generation_1() {
    let mut script = Script::start_detached(1, 2, 3);
    script.hold_messages(|channel, message| {
        matches!(get_owner_request(channel, message, &[A, B, C]), Some(OwnerRequest::Prepare(_)))
    });
    script.attach_writer();
    script.run_for(SECOND);
    for node in [A, B, C] {
        script.inject_fault(Fault::RemoveFile(node, FileId::Watermark));
    }
    script.release_messages();
    script.start_nodes(&[A, B, C]);
    assert!([A, B, C].iter().all(|&node| script.get_summary(node).is_damaged));
    let stamp = script.write_block(BLOCKS[0]);
    script.assert_converged(&[(BLOCKS[0], stamp), (BLOCKS[1], Stamp::ZERO)]);
}

#[test]
fn returning_member_replaces_a_change_whose_only_member_is_silent() {
    let mut script = Script::start_with(1, 1, 3);
    script.cut_power(&[C]);
    script.wait_until_in_sync(&[A, B]);
    script.cut_off_host(script.host, &[Process::Node(B)]);
    script.break_connection(script.host, A);
    script.write_block(BLOCKS[0]);
    script.wait_until_in_sync(&[A]);
}

/// Otherwise a rebuild makes it the head, and A's later writes are then past the fork.
#[test]
fn write_in_the_old_generation_drops_an_abandoned_entry() {
    let mut script = Script::start(1);
    let head_id = script.get_record().get_head_id();
    script.break_connection_until_proposal(A, B);
    script.hold_messages(|_, message| {
        matches!(message, Message::Reply(Reply::Owner { body: OwnerReply::Prepared(_), .. }))
    });
    script.run_for(SECOND / 5);
    script.release_messages();
    script.write_block(BLOCKS[0]);
    assert_eq!(script.get_record().get_head_id(), head_id);
    assert_eq!([B, C].map(|node| script.get_summary(node).prepared.clone()), [None, None]);
}

#[test]
fn takeover_does_not_report_slow_nodes_as_unavailable() {
    let mut script = Script::start(1);
    let stamp = script.write_block(BLOCKS[0]);
    script.release_writer();
    script.hold_messages(|channel, message| {
        get_owner_request(channel, message, &[A, B, C]).is_some()
    });
    script.attach_writer();
    script.run_for(2 * SECOND);
    assert_eq!(script.get_record().status.report.availability, Availability::Starting);
    script.release_messages();
    assert_eq!(script.read_block(BLOCKS[0]), Some(stamp));
}

#[test]
fn resync_by_a_later_owner_drops_an_abandoned_entry() {
    let mut script = Script::start(1);
    script.cut_power(&[C]);
    script.write_block(BLOCKS[0]);
    script.start_nodes(&[C]);
    script.wait_until("the entry", |script| script.get_summary(C).prepared.is_some());
    script.crash_writer();
    script.attach_writer();
    script.wait_until("the resync", |script| script.get_summary(C).resync_epoch.is_some());
    assert_eq!(script.get_summary(C).prepared, None);
}

#[test]
fn unreadable_checksums_are_not_counted_as_audit_mismatches() {
    for faulty_nodes in [&[A, B][..], &[C]] {
        let mut script = Script::start(1);
        script.cut_power(&[C]);
        script.write_block(BLOCKS[0]);
        script.run_for(SECOND);
        script.start_nodes(&[C]);
        for percent in [100, 0] {
            for node in faulty_nodes {
                script.inject_fault(Fault::SetReadErrorPercent(*node, percent));
            }
            script.run_for(SECOND / 2);
        }
        script.wait_until_in_sync(&[A, B, C]);
        let mismatch_count = script.get_statistics(C).bitmap_audit_mismatch_count;
        assert_eq!(mismatch_count, 0, "faulty_nodes={faulty_nodes:?}");
    }
}

/// B is inside the new owner's window, but takes no replayed writes.
#[test]
fn full_member_that_lacks_an_acknowledged_write_serves_no_read() {
    let mut script = Script::start(1);
    let stamp = script.write_block(BLOCKS[0]);
    script.inject_fault(Fault::BackUpDisk(B));
    script.write_block(BLOCKS[1]);
    script.crash_writer();
    script.cut_power(&[C]);
    script.restart_from_backup(B);
    script.inject_fault(Fault::SetDiskFull(B, true));
    script.run_for(SECOND);
    script.attach_writer();
    for _ in 0..3 {
        assert_eq!(script.read_block(BLOCKS[0]), Some(stamp));
    }
}

/// Leaves the head as [A, C], with `BLOCKS[0]` corrupt on A. B is down with a valid copy.
/// C must be down. `stop_fault` stops A.
fn crash_owner_before_its_repair(
    script: &mut Script,
    stop_fault: Fault,
    corruptions: &[Corruption],
) -> Stamp {
    let stamp = script.write_block(BLOCKS[0]);
    script.run_for(SECOND);
    script.inject_fault(stop_fault);
    script.run_for(SECOND / 10);
    // This partial write fetches the block from B, and waits because the volume is read-only.
    let first_sector = BLOCKS[0] * BLOCK_SECTORS + 1;
    let write = Operation { kind: OperationKind::Write, sectors: first_sector..first_sector + 1 };
    script.submit_operation(script.host, write);
    script.run_for(SECOND / 10);
    script.cut_power(&[B]);
    script.start_nodes(&[A]);
    for &corruption in corruptions {
        script.inject_fault(Fault::CorruptBlock {
            node: A,
            volume: 0,
            block: BLOCKS[0],
            corruption,
        });
    }
    let sequence = script.get_summary(A).sequence;
    script.hold_writes([(A, sequence), (C, sequence)]);
    script.start_nodes(&[C]);
    script.wait_until("C is a member", |script| {
        let mut members = script.get_record().membership.head.iter().flat_map(|head| &head.members);
        members.any(|member| mirrorvol_sim::naming::get_node_index(&member.node) == C)
    });
    script.abandon_writer();
    script.attach_writer();
    script.run_for(SECOND);
    stamp
}

/// A corrupt copy stays until a read or a scrub reaches it, but reads must succeed before the scrub.
fn assert_converged_after_scrub(mut script: Script, stamp: Stamp) {
    script.wait_until_in_sync(&[A, B, C]);
    assert_eq!(script.read_block(BLOCKS[0]), Some(stamp), "the read before the scrub");
    script.update_record(|record| record.specification.scrub_request = 1);
    script.wait_until("the scrub", |script| script.get_record().status.last_scrub.request == 1);
    script.assert_converged(&[(BLOCKS[0], stamp)]);
}

#[test]
fn target_with_low_space_waits_for_the_reservation_of_a_repair() {
    let mut script = Script::start(1);
    // With low space, C grants a reservation only after it has read this block's table page.
    script.write_block(BLOCKS[0] + 2);
    script.inject_fault(Fault::ShutDownNode(C));
    script.inject_fault(Fault::SetAvailableBytes(C, DISK_BYTES / 20 + (500 << 10)));
    // The install of this block consumes the reservation of the pull.
    script.write_block(BLOCKS[0] + 1);
    let corruptions = [Corruption::DataBit, Corruption::ChecksumSector];
    let stamp = crash_owner_before_its_repair(&mut script, Fault::ShutDownNode(A), &corruptions);
    assert_eq!(script.read_block(BLOCKS[0]), Some(stamp));
}

#[test]
fn repair_survives_a_crash_of_its_owner_after_the_valid_copy_has_left() {
    for corruption in [Corruption::DataBit, Corruption::ChecksumBit] {
        let mut script = Script::start(1);
        script.cut_power(&[C]);
        let stamp = crash_owner_before_its_repair(&mut script, Fault::CutPower(A), &[corruption]);
        assert_eq!(script.get_stored_stamp(C, BLOCKS[0]), stamp);
        script.start_nodes(&[B]);
        assert_converged_after_scrub(script, stamp);
    }
}

#[test]
fn returning_replica_keeps_the_last_valid_copy_after_checksum_corruption() {
    // With the second block, the bitmaps cannot show that the first is unchanged.
    for missed_block in [REGION_BLOCKS, BLOCKS[0] + 1] {
        let mut script = Script::start(1);
        let stamp = script.write_block(BLOCKS[0]);
        script.run_for(3 * SECOND);
        script.cut_power(&[C]);
        script.write_block(missed_block);
        script.run_for(SECOND);
        let block = BLOCKS[0];
        script.inject_fault(Fault::CorruptBlock {
            node: A,
            volume: 0,
            block,
            corruption: Corruption::ChecksumBit,
        });
        script.inject_fault(Fault::WipeDisk(B));
        script.start_nodes(&[B]);
        script.wait_until_in_sync(&[A, B]);
        assert_eq!(script.read_block(block), Some(stamp));
        script.start_nodes(&[C]);
        assert_converged_after_scrub(script, stamp);
    }
}

#[test]
fn overwritten_checksum_of_the_last_copy_never_yields_old_data() {
    for value in [0, 0x1000, u128::MAX] {
        let mut script = Script::start(1);
        script.cut_power(&[C]);
        let block = BLOCKS[0];
        let stamp = script.write_block(block);
        script.run_for(3 * SECOND);
        let corruption = Corruption::ChecksumValue(value);
        script.inject_fault(Fault::CorruptBlock { node: A, volume: 0, block, corruption });
        script.inject_fault(Fault::WipeDisk(B));
        script.start_nodes(&[B, C]);
        script.wait_until_in_sync(&[A, B, C]);
        assert_eq!(script.read_block(block), Some(stamp), "the checksum became {value:#x}");
    }
}

#[test]
fn resync_copies_a_block_whose_checksum_was_zeroed_on_the_source() {
    for node in [A, B] {
        let mut script = Script::start(1);
        script.cut_power(&[C]);
        let block = BLOCKS[0];
        let stamp = script.write_block(block);
        script.run_for(3 * SECOND);
        let corruption = Corruption::ChecksumValue(0);
        script.inject_fault(Fault::CorruptBlock { node, volume: 0, block, corruption });
        script.start_nodes(&[C]);
        script.wait_until_in_sync(&[A, B, C]);
        assert_eq!(script.get_stored_stamp(C, block), stamp);
    }
}

#[test]
fn read_only_owner_does_not_expose_its_own_unacknowledged_write() {
    let mut script = Script::start(1);
    let stamps = [script.write_block(BLOCKS[0]), script.write_block(BLOCKS[1])];
    let sequence = script.get_summary(A).sequence;
    script.hold_writes([(A, sequence), (B, sequence)]);
    script.submit_write(BLOCKS[0]);
    script.run_for(SECOND / 100);
    script.cut_power(&[A, B]);
    script.run_for(SECOND);
    assert_eq!(script.read_block(BLOCKS[0]), None);
    assert_eq!(script.read_block(BLOCKS[1]), Some(stamps[1]));
    script.abandon_writer();
    script.cut_power(&[C]);
    script.release_messages();
    script.start_nodes(&[A, B]);
    script.attach_writer();
    script.assert_awaited(&[C]);
    script.remove_node(C);
    script.wait_until_in_sync(&[A, B]);
    assert_eq!(script.read_block(BLOCKS[0]), Some(stamps[0]));
}

#[test]
fn resync_finishes_although_an_unacknowledged_write_is_corrupt_on_the_source() {
    let mut script = Script::start(1);
    script.cut_power(&[C]);
    script.write_block(BLOCKS[1]);
    let sequence = script.get_summary(B).sequence;
    script.hold_writes([(B, sequence)]);
    let block = BLOCKS[0];
    let stamp = Stamp::from_request(script.submit_write(block));
    script.run_for(SECOND / 100);
    script.inject_fault(Fault::WipeDisk(B));
    script.release_messages();
    script.run_for(SECOND);
    let corruption = Corruption::ChecksumBit;
    script.inject_fault(Fault::CorruptBlock { node: A, volume: 0, block, corruption });
    script.start_nodes(&[B, C]);
    assert_converged_after_scrub(script, stamp);
}

/// C returns with the last valid copy of `BLOCKS[0]`. Returns whether a read of that block succeeds.
fn is_last_copy_kept(is_written: bool, is_region_dirty: bool, corruption: Corruption) -> bool {
    let mut script = Script::start(1);
    let block = BLOCKS[0];
    let stamp = if is_written { script.write_block(block) } else { Stamp::ZERO };
    script.write_block(block + 2);
    script.run_for(3 * SECOND);
    script.cut_power(&[C]);
    script.write_block(if is_region_dirty { block + 1 } else { BLOCKS[1] });
    script.run_for(SECOND);
    script.inject_fault(Fault::CorruptBlock { node: A, volume: 0, block, corruption });
    script.inject_fault(Fault::WipeDisk(B));
    script.start_nodes(&[B]);
    script.wait_until_in_sync(&[A, B]);
    script.start_nodes(&[C]);
    script.wait_until_in_sync(&[A, B, C]);
    script.read_block(block).inspect(|&actual| assert_eq!(actual, stamp)).is_some()
}

/// The other cases are a limit in docs/internals/fault-model.md: the read may fail, but returns no wrong data.
#[test]
fn last_valid_copy_is_kept_if_the_bitmaps_or_the_checksums_prove_it_current() {
    use Corruption::{ChecksumBit, ChecksumValue, DataBit};
    for corruption in [DataBit, ChecksumBit, ChecksumValue(0), ChecksumValue(u128::MAX)] {
        for is_written in [false, true] {
            assert!(is_last_copy_kept(is_written, false, corruption), "{corruption:?}");
            let is_kept = is_last_copy_kept(is_written, true, corruption);
            let is_provable = is_written && matches!(corruption, DataBit | ChecksumBit);
            assert!(is_kept || !is_provable, "{corruption:?} in a dirty region");
        }
    }
}

#[test]
fn resync_copies_a_block_whose_checksum_reverted_on_the_source() {
    let mut script = Script::start(1);
    let block = BLOCKS[0];
    let old_data = script.write_block(block).encode_sectors(0..BLOCK_SECTORS);
    let hasher = BlockHasher::new(script.get_record().volume.checksum_key);
    let corruption = Corruption::ChecksumValue(hasher.compute_checksum(block, &old_data).0);
    script.run_for(3 * SECOND);
    script.cut_power(&[C]);
    let stamp = script.write_block(block);
    script.run_for(3 * SECOND);
    script.inject_fault(Fault::CorruptBlock { node: A, volume: 0, block, corruption });
    script.start_nodes(&[C]);
    script.wait_until_in_sync(&[A, B, C]);
    assert_eq!(script.get_stored_stamp(C, block), stamp);
}

#[test]
fn silent_second_source_does_not_delay_the_resync_that_writes_wait_for() {
    let mut script = Script::start(1);
    let stamp = script.write_block(BLOCKS[0]);
    script.cut_power(&[C]);
    script.write_block(BLOCKS[0] + 1);
    script.hold_messages(|_, message| matches!(message, Message::Reply(Reply::Peer { .. })));
    script.start_nodes(&[C]);
    script.wait_until("the resync", |script| script.get_summary(C).resync_epoch.is_some());
    script.inject_fault(Fault::SetPaused(Process::Node(B), true));
    script.release_messages();
    script.run_for(SECOND / 10);
    assert!(!script.are_in_sync(&[A, B, C]), "C waits for the checksums of B");
    script.submit_write(BLOCKS[1]);
    script.run_for(2 * SECOND);
    assert!(script.are_in_sync(&[A, C]));
    assert_eq!(script.get_stored_stamp(C, BLOCKS[0]), stamp);
}

#[test]
fn read_does_not_wait_for_an_unacknowledged_repair() {
    let mut script = Script::start(1);
    let stamp = script.write_block(BLOCKS[0]);
    corrupt_image(&mut script, A, BLOCKS[0]);
    corrupt_image(&mut script, B, BLOCKS[0]);
    let sequence = script.get_summary(A).sequence;
    script.hold_writes([(A, sequence), (B, sequence)]);
    script.update_record(|record| record.specification.scrub_request = 1);
    script.wait_until("the repair", |script| script.get_summary(C).sequence > sequence);
    script.cut_power(&[A, B]);
    script.run_for(SECOND);
    assert_eq!(script.read_block(BLOCKS[0]), Some(stamp));
}

#[test]
fn proof_survives_an_owner_change_during_the_resync_of_its_witness() {
    let mut script = Script::start(1);
    script.write_block(BLOCKS[0]);
    script.inject_fault(Fault::BackUpDisk(C));
    script.write_block(BLOCKS[0]);
    let stamp = script.write_block(BLOCKS[0]);
    script.abandon_writer();
    script.cut_power(&[A, B]);
    script.restart_from_backup(C);
    script.start_nodes(&[A]);
    script.hold_messages(|_, message| matches!(message, Message::Reply(Reply::Peer { .. })));
    script.attach_writer();
    script.assert_awaited(&[B]);
    script.remove_node(B);
    script.wait_until("the resync", |script| script.get_summary(C).resync_epoch.is_some());
    script.abandon_writer();
    script.attach_writer();
    script.release_messages();
    script.wait_until_in_sync(&[A, C]);
    assert_eq!(script.read_block(BLOCKS[0]), Some(stamp));
}

#[test]
fn change_whose_members_go_silent_is_replaced_once_others_have_caught_up() {
    let mut script = Script::start_with(1, 1, 3);
    script.hold_messages(|channel, message| {
        matches!(get_owner_request(channel, message, &[A, B]), Some(OwnerRequest::Prepare(_)))
    });
    script.inject_fault(Fault::SetPaused(Process::Node(C), true));
    script.submit_write(BLOCKS[0]);
    script.run_for(SECOND / 10);
    script.inject_fault(Fault::SetPaused(Process::Node(C), false));
    script.write_block(BLOCKS[1]);
}

#[test]
fn urgent_resync_repeats_the_requests_of_a_silent_source() {
    let mut script = Script::start(1);
    script.cut_power(&[C]);
    let stamp = script.write_block(BLOCKS[0]);
    script.release_writer();
    script.update_record(|record| record.specification.min_write_replicas = 3);
    script.hold_messages(|channel, message| {
        matches!(channel, Channel::Requests(connection) if connection.node == A)
            && matches!(message, Message::Request(Request::Peer { .. }))
    });
    script.start_nodes(&[C]);
    script.attach_writer();
    script.run_for(SECOND / 2);
    assert_eq!(script.list_nodes(ReplicaState::Resyncing), [C]);
    script.run_for(2 * SECOND);
    assert!(script.are_in_sync(&[A, B, C]));
    assert_eq!(script.get_stored_stamp(C, BLOCKS[0]), stamp);
}
