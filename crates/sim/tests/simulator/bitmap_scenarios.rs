//! Resyncs that depend on one rule of the bitmaps. The oracle fails any audit mismatch.

use mirrorvol_core::{
    bitmap::REGION_BLOCKS,
    counter::Sequence,
    message::{PeerRequest, Request},
};
use mirrorvol_sim::{
    cluster::{Message, Process},
    content::{BLOCK_SECTORS, Stamp},
    oracle::{Operation, OperationKind},
    simulation::{DISK_BYTES, Fault},
};

use crate::script::{A, B, BLOCKS, C, SECOND, Script};

/// The write is past the fork and in no other bitmap. The first attempt streams acknowledged
/// writes and fails, which must not make that write look acknowledged.
#[test]
fn write_that_only_the_target_holds_is_undone() {
    let mut script = Script::start(1);
    script.hold_writes([(A, Sequence::ZERO), (B, Sequence::ZERO)]);
    script.submit_write(BLOCKS[1]);
    script.run_for(SECOND / 100);
    script.abandon_writer();
    script.cut_power(&[C]);
    script.attach_writer();
    script.wait_until_in_sync(&[A, B]);
    script.hold_messages(|channel, _| {
        matches!(channel.get_ends(), (Process::Node(_), Process::Node(_)))
    });
    script.start_nodes(&[C]);
    script.wait_until("the resync", |script| script.get_summary(C).resync_epoch.is_some());
    script.write_block(BLOCKS[0]);
    let stamp = script.write_block(BLOCKS[0]);
    script.run_for(SECOND / 100);
    script.break_connection(script.host, C);
    script.release_messages();
    script.assert_converged(&[(BLOCKS[0], stamp), (BLOCKS[1], Stamp::ZERO)]);
}

/// After one advance of the base the write's bit is still set. After two the base is past it.
#[test]
fn replica_that_is_rolled_back_while_bits_are_cleared_gets_the_write() {
    for is_bit_cleared in [false, true] {
        let mut script = Script::start(1);
        script.write_block(BLOCKS[0]);
        script.run_for(3 * SECOND);
        script.inject_fault(Fault::BackUpDisk(C));
        let stamp = script.write_block(BLOCKS[1]);
        script.wait_until("the advance", |script| {
            script.get_summary(A).acked_sequence == Sequence(2)
        });
        script.run_for(if is_bit_cleared { 2 * SECOND } else { SECOND / 100 });
        script.restart_from_backup(C);
        script.assert_converged(&[(BLOCKS[1], stamp)]);
    }
}

#[test]
fn resynced_replica_has_the_bitmap_that_a_third_one_needs() {
    let mut script = Script::start_with(1, 1, 3);
    script.cut_power(&[B, C]);
    let stamp = script.write_block(BLOCKS[1]);
    script.start_nodes(&[C]);
    script.wait_until_in_sync(&[A, C]);
    script.cut_power(&[A]);
    script.start_nodes(&[B]);
    script.wait_until_in_sync(&[B, C]);
    assert_eq!(script.get_stored_stamp(B, BLOCKS[1]), stamp);
}

/// C stores a write during the commit that adds it, and A and B refuse that write. Its resync then
/// compares the blocks before the stream repeats the write.
#[test]
fn target_that_is_ahead_of_its_full_sources_passes_the_audit() {
    let mut script = Script::start(1);
    script.cut_power(&[C]);
    script.write_block(BLOCKS[0]);
    script.wait_until_in_sync(&[A, B]);
    script.start_nodes(&[C]);
    script.wait_until("the new entry", |script| script.get_summary(C).prepared.is_some());
    script.cut_off_host(script.host, &[Process::Metadata]);
    let sequence = script.get_summary(A).sequence;
    script.hold_writes([(A, sequence), (B, sequence)]);
    // The preallocation exceeds the space that A and B have reserved.
    let kind = OperationKind::WriteZeros { keep_allocated: true };
    script.submit_operation(script.host, Operation { kind, sectors: 0..800 * BLOCK_SECTORS });
    script.run_for(SECOND / 100);
    let stamp = Stamp::from_request(script.submit_write(BLOCKS[1]));
    script.wait_until("the write", |script| script.get_stored_stamp(C, BLOCKS[1]) == stamp);
    script.run_for(SECOND / 100);
    script.abandon_writer();
    script.set_available_bytes(&[A, B], 0);
    script.hold_writes([(C, sequence)]);
    script.attach_writer();
    script.wait_until("the resync", |script| script.get_summary(C).resync_epoch.is_some());
    script.run_for(SECOND / 10);
    assert!([A, B].iter().all(|&node| script.get_stored_stamp(node, BLOCKS[1]) != stamp));
    script.release_messages();
    script.set_available_bytes(&[A, B], DISK_BYTES);
    script.assert_converged(&[(BLOCKS[1], stamp)]);
}

/// Released formats do not record whether a promoted replica was partly resynced.
#[test]
fn replica_from_before_a_promotion_is_compared_in_all_regions() {
    let mut script = Script::start(1);
    script.cut_power(&[C]);
    let stamp = script.write_block(BLOCKS[0]);
    script.release_writer();
    script.force_promote(A);
    script.start_nodes(&[C]);
    script.assert_converged(&[(BLOCKS[0], stamp)]);
    assert_eq!(script.get_count("resync: by bitmap, audited"), 0);
}

/// The last block is the only one that differs, and follows the first pull of zeros in its group.
#[test]
fn resync_does_not_pull_the_scattered_trims_of_holes() {
    let mut script = Script::start(1);
    script.cut_power(&[C]);
    for block in (1..BLOCKS[3]).step_by(2) {
        let kind = OperationKind::WriteZeros { keep_allocated: false };
        let id = script.submit_operation(script.host, Operation::from_block(kind, block));
        assert!(script.wait_for_acknowledgement(id));
    }
    let stamp = script.write_block(BLOCKS[3]);
    let skipped_blocks = 2 * REGION_BLOCKS..BLOCKS[3];
    script.hold_messages(move |_, message| {
        matches!(message, Message::Request(Request::Peer { body: PeerRequest::Pull { extents }, .. })
            if extents.iter().any(|extent| skipped_blocks.contains(&extent.first_block)))
    });
    script.start_nodes(&[C]);
    script.wait_until_in_sync(&[A, B, C]);
    script.assert_converged(&[(BLOCKS[3], stamp)]);
}
