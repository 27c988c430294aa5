//! Operations that change a volume's size, owner or replicas. Seeded runs combine them with faults.

use mirrorvol_core::{block::BLOCK_BYTES, message::OwnerRequest};
use mirrorvol_sim::{
    cluster::Process,
    content::{BLOCK_SECTORS, Layout, Stamp},
    naming::get_node_name,
    oracle::{Operation, OperationKind},
};

use crate::script::{A, B, BLOCKS, C, D, SECOND, Script, expect_no_violation, get_owner_request};

#[test]
fn replica_that_missed_a_resize_grows_and_reads_zeros() {
    let mut script = Script::start(1);
    let stamp = script.write_block(BLOCKS[0]);
    script.run_for(SECOND);
    script.cut_power(&[C]);
    let old_bytes = script.get_record().volume.size_bytes;
    script.update_record(|record| record.volume.size_bytes = 2 * old_bytes);
    script.write_block(BLOCKS[1]);
    script.start_nodes(&[C]);
    script.wait_until_in_sync(&[A, B, C]);
    script.run_for(SECOND);
    script.cut_power(&[A, B]);
    // The image's stamp was in this block.
    assert_eq!(script.read_block(old_bytes / BLOCK_BYTES as u64), Some(Stamp::ZERO));
    script.start_nodes(&[A, B]);
    script.assert_converged(&[(BLOCKS[0], stamp)]);
}

#[test]
fn handover_answers_outstanding_writes_and_needs_no_resync() {
    let mut script = Script::start(1);
    for block in BLOCKS {
        let id = script.submit_write(block);
        script.release_writer();
        assert!(script.wait_for_acknowledgement(id));
        assert!(script.get_record().is_clean_release());
        script.attach_writer();
        assert_eq!(script.read_block(block), Some(Stamp::from_request(id)));
    }
    assert_eq!(script.get_count("resync: started"), 0);
}

#[test]
fn drained_replica_stays_a_member_until_its_replacement_is_one() {
    let mut script = Script::start_with(1, 2, 4);
    let stamp = script.write_block(BLOCKS[0]);
    script.update_record(|record| record.membership.assignments[A].is_retiring = true);
    script.run_for(SECOND);
    script.assign_node(D);
    script.wait_until("the replacement", |script| {
        assert_eq!(script.count_members(), 3);
        script.are_in_sync(&[B, C, D])
    });
    assert_eq!(script.get_stored_stamp(D, BLOCKS[0]), stamp);
}

#[test]
fn owner_of_a_deleted_volume_ends_when_it_reaches_the_metadata_store() {
    let mut script = Script::start(1);
    script.cut_off_host(script.host, &[Process::Metadata]);
    script.simulation.delete_volume(0, None);
    script.cut_power(&[C]);
    let id = script.submit_write(BLOCKS[0]);
    script.run_for(SECOND);
    script.reconnect_host(script.host, &[Process::Metadata]);
    assert!(!script.wait_for_acknowledgement(id));
    assert_eq!(script.get_count("owner: volume deleted"), 1);
}

#[test]
fn gateway_releases_a_restored_record_only_if_its_owner_has_ended() {
    let mut script = Script::start(1);
    let stamp = script.write_block(BLOCKS[0]);
    let backup = script.simulation.cluster.read_record(0);
    expect_no_violation(script.simulation.release_ended_owner(0));
    assert_eq!(*script.get_record(), backup.record);

    script.release_writer();
    script.wait_until("the owner's end", |it| {
        it.simulation.cluster.get_coordinator(it.host).is_none()
    });
    script.simulation.cluster.restore_record(0, backup.clone());
    expect_no_violation(script.simulation.release_ended_owner(0));
    let record = script.get_record();
    assert_eq!(
        (&record.membership.owner, record.membership.acked_position),
        (&None, backup.record.membership.acked_position)
    );
    script.attach_writer();
    assert_eq!(script.read_block(BLOCKS[0]), Some(stamp));
}

#[test]
fn retiring_replica_stays_a_member_while_the_others_are_in_two_racks() {
    let mut script = Script::start_with(1, 2, 4);
    script.write_block(BLOCKS[0]);
    let list_racks = |racks: [&str; 4]| {
        let nodes = [A, B, C, D].map(get_node_name).into_iter();
        nodes.zip(racks.map(|rack| rack.parse().unwrap())).collect()
    };
    script.assign_node(D);
    script.wait_until_in_sync(&[A, B, C, D]);
    script.update_record(|record| {
        record.membership.assignments[A].is_retiring = true;
        record.membership.racks = list_racks(["a", "b", "c", "c"]);
    });
    script.run_for(5 * SECOND);
    assert_eq!(script.count_members(), 4, "the only replica in its rack was dropped");
    script.update_record(|record| record.membership.racks = list_racks(["a", "b", "c", "a"]));
    script.wait_until_in_sync(&[B, C, D]);
}

const SCRUBBED_BLOCK_COUNT: u64 = 2048;

/// Returns once an owner has recorded a part of a scrub, and has crashed.
fn interrupt_scrub() -> (Script, u64) {
    let mut script = Script::start_with_layout(1, 2, 4, Layout::new(0..SCRUBBED_BLOCK_COUNT));
    script.update_record(|record| {
        record.volume.size_bytes = SCRUBBED_BLOCK_COUNT * BLOCK_BYTES as u64
    });
    script.attach_writer();
    script.wait_until_in_sync(&[A, B, C]);
    for block in (0..SCRUBBED_BLOCK_COUNT).step_by(64) {
        let sectors = block * BLOCK_SECTORS..(block + 64) * BLOCK_SECTORS;
        script.submit_operation(script.host, Operation { kind: OperationKind::Write, sectors });
    }
    script.run_for(15 * SECOND);
    script.hold_messages(|channel, message| {
        matches!(get_owner_request(channel, message, &[A]), Some(OwnerRequest::Inspect { .. }))
    });
    script.update_record(|record| record.specification.scrub_request = 1);
    script.run_for(SECOND * 3 / 20);
    script.release_messages();
    script.wait_until("a checkpoint", |script| script.get_record().status.scrub_progress.is_some());
    script.crash_writer();
    let next_block = script.get_record().status.scrub_progress.as_ref().unwrap().next_block;
    assert!((1..SCRUBBED_BLOCK_COUNT).contains(&next_block), "next_block={next_block}");
    (script, next_block)
}

/// Runs the pending scrub under a new owner, and returns the first block that it reads.
fn finish_scrub(script: &mut Script) -> u64 {
    let first_block = std::rc::Rc::new(std::cell::Cell::new(u64::MAX));
    let observed = first_block.clone();
    script.hold_messages(move |channel, message| {
        if let Some(OwnerRequest::Inspect { extent, verify: Some(_), .. }) =
            get_owner_request(channel, message, &[A, B, C])
        {
            observed.set(observed.get().min(extent.first_block));
        }
        false
    });
    script.attach_writer();
    script.wait_until("the scrub", |script| script.get_record().status.last_scrub.request > 0);
    assert_eq!(script.get_record().status.scrub_progress, None);
    first_block.get()
}

#[test]
fn next_owner_resumes_a_scrub() {
    let (mut script, next_block) = interrupt_scrub();
    script.run_for(SECOND);
    assert_eq!(finish_scrub(&mut script), next_block, "the scrub has restarted");
    assert_eq!(script.get_record().status.last_scrub.replica_count, 3);
}

#[test]
fn scrub_restarts_for_a_later_request_or_a_restarted_member() {
    for is_restarted in [false, true] {
        let (mut script, _) = interrupt_scrub();
        script.run_for(SECOND);
        if is_restarted {
            script.cut_power(&[C]);
            script.start_nodes(&[C]);
        } else {
            script.update_record(|record| record.specification.scrub_request = 2);
        }
        assert_eq!(finish_scrub(&mut script), 0, "is_restarted={is_restarted}");
    }
}
