//! Snapshots under a record that lacks the snapshot area, or the comparison of the members.

use mirrorvol_core::{block::Extent, record::StoredRecord, snapshot::SnapshotReadError};
use mirrorvol_policy::assessment::is_marked_outdated;
use mirrorvol_sim::{cluster::Process, content::Stamp, naming::NodeIndex, simulation::Query};

use crate::{
    clone_scenarios::{finish_copy_without_c, start_unfinished_clone},
    script::{A, B, C, SECOND, Script},
    scrub_scenarios::{BLOCK, install_verified_block},
};

/// Returns a volume with a snapshot, the record from before that snapshot, and the stamp of block 0.
fn start_with_backup_before_snapshot() -> (Script, StoredRecord, Stamp) {
    let mut script = Script::start(1);
    let stamp = script.write_block(0);
    script.run_for(SECOND);
    let backup = script.simulation.cluster.read_record(0);
    script.request_snapshot("first");
    script.wait_for_snapshot_count(1);
    (script, backup, stamp)
}

fn count_saved_blocks(script: &Script) -> usize {
    let pool = script.get_replica(A).volume.snapshot_area.unwrap().get_pool();
    let written_blocks = script.simulation.cluster.get_oracle(0).list_snapshot_blocks();
    written_blocks.filter(|block| pool.contains(block)).count()
}

#[test]
fn nodes_refuse_a_new_owner_whose_record_lacks_the_snapshot_area() {
    let (mut script, backup, stamp) = start_with_backup_before_snapshot();
    script.crash_writer();
    script.simulation.cluster.restore_record(0, backup);
    script.attach_writer();
    let id = script.submit_write(0);
    assert!(!script.wait_for_acknowledgement(id));
    assert!(is_marked_outdated(script.get_record()));
    assert_eq!([A, B, C].map(|node| script.get_stored_stamp(node, 0)), [stamp; 3]);
}

/// The record regains the area before the new owner reaches a node, so no node refuses that owner.
#[test]
fn write_that_arrives_while_the_record_lacks_the_snapshot_area_saves_its_block() {
    let (mut script, backup, _) = start_with_backup_before_snapshot();
    let area = script.get_area();
    script.crash_writer();
    script.simulation.cluster.restore_record(0, backup);
    script.cut_power(&[A, B, C]);
    script.attach_writer();
    script.run_for(SECOND / 10);
    let id = script.submit_write(0);
    script.run_for(SECOND / 10);
    script.update_record(|record| record.volume.snapshot_area = Some(area));
    script.run_for(SECOND / 10);
    script.start_nodes(&[A, B, C]);
    assert!(script.wait_for_acknowledgement(id));
    assert_eq!(count_saved_blocks(&script), 1);
    script.wait_for_snapshot_count(1);
    assert_eq!(script.read_first_snapshot(None), Ok(()));
}

/// The restored record names the same owner and head, and other changes raise its version.
#[test]
fn running_owner_saves_blocks_although_a_later_record_lacks_the_snapshot_area() {
    let (mut script, backup, _) = start_with_backup_before_snapshot();
    let version = script.get_record().version;
    script.cut_off_host(script.host, &[Process::Metadata]);
    script.simulation.cluster.restore_record(0, backup);
    while script.get_record().version <= version {
        script.update_record(|_| {});
    }
    script.reconnect_host(script.host, &[Process::Metadata]);
    script.run_for(SECOND);
    script.write_block(0);
    assert_eq!(count_saved_blocks(&script), 1);
}

/// Returns a detached volume of format 2 with a snapshot. Before that snapshot, `node` has lost the
/// last of `write_count` writes to `BLOCK`, together with its checksum.
fn start_with_migrated_snapshot(node: NodeIndex, write_count: usize) -> Script {
    let mut script = Script::start(1);
    let mut old = Stamp::ZERO;
    (1..write_count).for_each(|_| old = script.write_block(BLOCK));
    script.write_block(BLOCK);
    script.request_snapshot("first");
    script.wait_for_snapshot_count(1);
    script.run_for(3 * SECOND);
    script.release_writer();
    install_verified_block(&mut script, node, old);
    // No process can know which copy is current, so the oracle must accept a failed read.
    for node in [A, B, C] {
        script.simulation.cluster.get_oracle_mut(0).record_corruption(node, BLOCK);
    }
    script.update_record(|record| record.membership.are_members_compared = false);
    script
}

fn read_snapshot_block(script: &mut Script, block: u64) -> Result<(), SnapshotReadError> {
    let extent = Extent::from_block(block);
    script.run_query(Query::Read(script.get_snapshot(0), extent), None)
}

#[test]
fn snapshot_read_fails_on_a_block_that_differs_between_uncompared_members() {
    for (node, write_count) in [(A, 1), (A, 2), (B, 2), (C, 2)] {
        let mut script = start_with_migrated_snapshot(node, write_count);
        let expected = Err(SnapshotReadError::Corrupt { block: BLOCK });
        assert_eq!(read_snapshot_block(&mut script, BLOCK), expected, "node={node}");
        assert_eq!(read_snapshot_block(&mut script, BLOCK + 1), Ok(()));
        assert!(
            script.get_record().specification.scrub_request
                > script.get_record().status.last_scrub.request
        );

        script.cut_power(&[(node + 1) % 3]);
        assert_eq!(read_snapshot_block(&mut script, BLOCK), expected, "node={node}");
        assert_eq!(read_snapshot_block(&mut script, BLOCK + 1), Ok(()));

        script.start_nodes(&[A, B, C]);
        script.attach_writer();
        script.wait_until("the comparison", |script| {
            script.get_record().membership.are_members_compared
        });
        assert_eq!(read_snapshot_block(&mut script, BLOCK), expected, "node={node}");
    }
}

/// The oracle requires the result to include `BLOCK`. Each query begins with a random replica.
#[test]
fn search_for_data_reports_a_block_that_one_uncompared_member_holds_as_a_hole() {
    for node in [A, B, C] {
        let mut script = start_with_migrated_snapshot(node, 1);
        for _ in 0..8 {
            assert_eq!(script.run_query(Query::FindData(script.get_snapshot(0)), None), Ok(()));
        }
    }
}

#[test]
fn single_uncompared_member_serves_no_snapshot() {
    let mut script = start_with_migrated_snapshot(A, 2);
    script.cut_power(&[B, C]);
    let outcome = read_snapshot_block(&mut script, BLOCK);
    assert!(matches!(outcome, Err(SnapshotReadError::Unavailable(_))), "{outcome:?}");
}

/// A limit of the upgrade: the overwrite has replaced the copies that differed, and all saved copies
/// are equal and valid.
#[test]
fn snapshot_keeps_an_old_block_that_format_2_has_saved() {
    // The owner reads the block from one of the nodes.
    let violations = [A, B, C].into_iter().filter_map(|node| {
        let mut script = start_with_migrated_snapshot(node, 2);
        // An owner of format 2 compares no members before it saves a block.
        script.update_record(|record| record.membership.are_members_compared = true);
        script.attach_writer();
        script.write_block(BLOCK);
        script.release_writer();

        script.update_record(|record| record.membership.are_members_compared = false);
        script.attach_writer();
        script.wait_until("the comparison", |script| {
            script.get_record().membership.are_members_compared
        });
        script.scrub_volume();
        let query = Query::Read(script.get_snapshot(0), Extent::from_block(BLOCK));
        script.start_query(query, None).wait_for_outcome(&mut script.simulation).err()
    });
    let details: Vec<_> = violations.map(|violation| violation.detail).collect();
    assert!(!details.is_empty(), "no owner has saved the old block");
    assert!(details.iter().all(|it| it.contains("is Stamp(1), not Stamp(2)")), "{details:?}");
}

/// Both records have the same epoch, and the restored one the higher version. No owner has deleted the
/// snapshot, so the oracle must not take its absence from the second list for a confirmed deletion.
#[test]
fn restore_of_a_list_without_a_snapshot_confirms_no_deletion() {
    let (mut script, mut backup, _) = start_with_backup_before_snapshot();
    script.crash_writer();
    script.request_snapshot_deletion("first");
    backup.record.version = script.get_record().version;
    let area = script.get_area();
    script.simulation.cluster.restore_record(0, backup);
    script.update_record(|record| record.volume.snapshot_area = Some(area));
    script.attach_writer();
    script.wait_until("the list", |script| !script.get_record().snapshots.published.is_empty());
    assert_eq!(script.simulation.cluster.get_oracle(0).check_snapshot_list(), Ok(()));
}

/// The copy of an empty directory is zero, as that of format 2 is.
#[test]
fn partial_creation_after_the_last_deletion_is_not_taken_for_format_2() {
    let mut script = Script::start_with_snapshot();
    script.request_snapshot_deletion("first");
    script.wait_for_snapshot_count(0);
    script.run_for(SECOND);
    // The header, and one of the two directory blocks.
    let sequence = script.get_summary(A).sequence + 2;
    script.hold_writes([A, B, C].map(|node| (node, sequence)));
    script.request_snapshot("second");
    script.run_for(SECOND / 100);
    assert_eq!(script.get_summary(C).sequence, sequence);
    script.abandon_writer();
    let backup = script.simulation.cluster.read_record(0);
    script.cut_power(&[A, B]);
    script.force_promote(C);
    script.run_for(SECOND);
    script.abandon_writer();
    script.start_nodes(&[A, B]);
    script.simulation.cluster.restore_record(0, backup);
    script.simulation.cluster.finish_rebuild();
    let rebuilt = script.simulation.cluster.derive_record(&[]).unwrap();
    script.update_record(|record| *record = rebuilt);
    script.attach_writer();
    script.wait_until("the list", |script| !script.get_record().snapshots.has_work());
    assert!(script.get_record().snapshots.damaged.is_empty());
}

/// A rebuild after a loss of etcd leaves every record without `are_members_compared`.
#[test]
fn replica_that_has_missed_a_fill_contradicts_no_snapshot_of_an_uncompared_clone() {
    let mut script = start_unfinished_clone();
    finish_copy_without_c(&mut script);
    script.release_writer();
    script.start_nodes(&[C]);
    script.update_record(|record| {
        record.membership.are_members_compared = false;
        record.clone_state.iter_mut().for_each(|state| state.progress = Default::default());
    });
    assert_eq!(read_snapshot_block(&mut script, 1), Ok(()));
}
