//! The snapshot of an aborted group, which stays in the directory until its volume is writable.

use mirrorvol_core::{
    format::{ActiveFormat, Feature, Format},
    snapshot::{GroupCreation, GroupPhase, SnapshotArea},
};
use mirrorvol_sim::simulation::Fault;

use crate::script::{A, B, C, SECOND, Script};

/// Runs a group of this one volume until its owner has taken the snapshot.
pub fn take_group_snapshot(script: &mut Script, name: &str, area: SnapshotArea) {
    let group_id = ActiveFormat::new(Format::NEWEST).gate_value(Feature::GroupSnapshots, 1);
    let members = vec![(script.get_record().volume.id, name.parse().unwrap())];
    let mut creation = GroupCreation::new(group_id.unwrap(), 1, members);
    let is_taken = |script: &Script| {
        let group = script.get_record().snapshots.find_active_group();
        group.is_some_and(|it| matches!(it.phase, GroupPhase::Taken(_)))
    };
    while !is_taken(script) {
        let mut records = [script.get_record().clone()];
        creation.advance_records(&mut records, area).unwrap();
        let [record] = records;
        if record != *script.get_record() {
            script.update_record(|it| *it = record);
        }
        let previous = script.get_record().snapshots.group.clone();
        script.wait_until("the next phase", |it| it.get_record().snapshots.group != previous);
    }
}

/// Leaves all nodes stopped. Only C, which is behind, has the first snapshot's map page.
fn lose_page_without_c(script: &mut Script) {
    script.write_block(0);
    script.inject_fault(Fault::BackUpDisk(C));
    script.write_block(2);
    script.inject_fault(Fault::RestoreDisk(C));
    script.lose_blocks_without_c(&[script.get_area().get_map_block(0, 0)]);
}

/// The volume needs three replicas to write. C is behind, and A and B have lost the map page of a
/// snapshot that is no longer needed. Returns whether C is resynced.
fn is_replica_resynced(is_group: bool) -> bool {
    let mut script = Script::start_with(1, 3, 3);
    (0..2).for_each(|block| _ = script.write_block(block));
    let first_block = script.get_record().volume.get_block_count();
    let area = SnapshotArea { first_block, end_block: 4 * first_block, slot_count: 3 };
    if is_group {
        take_group_snapshot(&mut script, "first", area);
    } else {
        script.request_snapshot("first");
        script.wait_for_snapshot_count(1);
    }
    lose_page_without_c(&mut script);
    match is_group {
        true => script.update_record(|record| record.snapshots.abort_group()),
        false => script.request_snapshot_deletion("first"),
    }
    script.start_nodes(&[A, B, C]);
    script.attach_writer();
    script.run_for(60 * SECOND);
    script.are_in_sync(&[A, B, C])
}

#[test]
fn resync_does_not_preserve_the_snapshot_of_an_aborted_group() {
    assert!(is_replica_resynced(false));
    assert!(is_replica_resynced(true), "the resync waits for the aborted snapshot");
}

#[test]
fn unlisted_snapshot_that_delays_a_resync_is_listed_and_can_be_deleted() {
    let mut script = Script::start_with(1, 3, 3);
    (0..3).for_each(|block| _ = script.write_block(block));
    script.request_snapshot("first");
    script.wait_for_snapshot_count(1);
    lose_page_without_c(&mut script);
    // The creation's owner has ended before it could list the snapshot.
    script.update_record(|record| {
        let snapshot = record.snapshots.published.remove(0);
        record.snapshots.open_creations.insert(snapshot.name, snapshot.created_millis);
    });
    script.start_nodes(&[A, B, C]);
    script.attach_writer();
    script.wait_until("the list", |it| it.get_record().snapshots.published.len() == 1);
    assert!(script.get_summary(C).is_intact());
    script.request_snapshot_deletion("first");
    script.wait_until_in_sync(&[A, B, C]);
}
