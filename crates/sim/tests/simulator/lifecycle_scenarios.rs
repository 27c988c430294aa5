//! Operations that change a volume's size, owner or replicas. Seeded runs combine them with faults.

use mirrorvol_core::block::BLOCK_BYTES;
use mirrorvol_sim::{cluster::Process, content::Stamp};

use crate::script::{A, B, BLOCKS, C, D, SECOND, Script, expect_no_violation};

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
        assert!(script.get_record().is_sealed());
        script.attach_writer();
        assert_eq!(script.read_block(block), Some(Stamp::from_request(id)));
    }
    assert_eq!(script.get_count("resync: started"), 0);
}

#[test]
fn drained_replica_stays_a_member_until_its_replacement_is_one() {
    let mut script = Script::start_with(1, 2, 4);
    let stamp = script.write_block(BLOCKS[0]);
    script.update_record(|record| record.assignments[A].is_retiring = true);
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
    assert_eq!((&record.owner, record.floor), (&None, backup.record.floor));
    script.attach_writer();
    assert_eq!(script.read_block(BLOCKS[0]), Some(stamp));
}
