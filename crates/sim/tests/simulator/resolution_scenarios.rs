//! What `volume resolve` waits for before it lists the histories to erase.

use mirrorvol_core::{record::Branch, store::Store};
use mirrorvol_policy::choice::is_finding_recorded;
use mirrorvol_sim::{naming::get_node_name, simulation::Fault};
use mirrorvol_storage::FileId;

use crate::script::{A, B, BLOCKS, C, SECOND, Script};

/// Leaves no owner. B and C are equal and quarantined on their disks, and the record lacks both
/// quarantines, as after the crash of the owner that sent them.
fn start_with_unrecorded_quarantines() -> Script {
    let mut script = Script::start(1);
    script.inject_fault(Fault::BackUpDisk(A));
    script.write_block(BLOCKS[0]);
    script.crash_writer();
    script.restart_from_backup(A);
    script.force_promote(A);
    script.wait_until_quarantined(&[B, C]);
    script.run_for(SECOND);
    script.release_writer();
    script.update_record(|record| record.membership.quarantined.clear());
    script
}

#[test]
fn report_of_a_commit_does_not_end_the_wait_for_a_quarantine() {
    let mut script = start_with_unrecorded_quarantines();
    let branch = Branch::from_summary(get_node_name(C), script.get_summary(C));
    script.force_promote(B);
    script.wait_until("the finding", |script| is_finding_recorded(script.get_record(), &branch));
    assert!(
        script.get_record().membership.quarantined.contains(&branch),
        "{:?}",
        script.get_record().status.report
    );
}

#[test]
fn absent_replica_ends_the_wait_for_its_quarantine() {
    let mut script = start_with_unrecorded_quarantines();
    let branch = Branch::from_summary(get_node_name(C), script.get_summary(C));
    script.cut_power(&[C]);
    script.force_promote(B);
    script.wait_until("the finding", |script| is_finding_recorded(script.get_record(), &branch));
    assert!(!script.get_record().membership.quarantined.contains(&branch));
}

/// The full disk keeps the checkpoint from replacing the table.
#[test]
fn recovery_marks_a_damaged_replica_again_after_its_history_is_discarded() {
    let mut script = Script::start(1);
    script.inject_fault(Fault::BackUpDisk(A));
    let stamp = script.write_block(BLOCKS[0]);
    script.inject_fault(Fault::ShutDownNode(B));
    script.crash_writer();
    script.inject_fault(Fault::RemoveFile(B, FileId::Table(script.get_record().volume.id)));
    script.inject_fault(Fault::SetDiskFull(B, true));
    script.restart_from_backup(A);
    script.start_nodes(&[B]);
    script.force_promote(A);
    script.wait_until_quarantined(&[B, C]);
    assert_eq!(script.get_stored_stamp(C, BLOCKS[0]), stamp);
    script
        .update_record(|record| record.membership.discards = record.membership.quarantined.clone());
    script.wait_until("the discard", |script| script.get_summary(B).resync_epoch.is_none());
    script.run_for(SECOND / 10);
    script.cut_power(&[B]);
    script.inject_fault(Fault::SetDiskFull(B, false));
    script.start_nodes(&[B]);
    assert!(script.get_summary(B).resync_epoch.is_some());
    script.wait_until_in_sync(&[A, B, C]);
}

#[test]
fn quarantine_of_an_unmounted_disk_ends_only_by_a_command() {
    for is_disk_removed in [false, true] {
        let mut script = start_with_unrecorded_quarantines();
        script.attach_writer();
        script
            .wait_until("the quarantines", |it| it.get_record().membership.quarantined.len() == 2);
        let expected = script.get_record().membership.quarantined.clone();
        script.inject_fault(Fault::WipeDisk(C));
        script.start_nodes(&[C]);
        script.run_for(10 * SECOND);
        assert_eq!(script.get_record().membership.quarantined, expected);

        let disk_id = script.simulation.cluster.get_node(C).unwrap().get_store().get_disk_id();
        if is_disk_removed {
            script.update_record(|record| record.remove_former_disk(&get_node_name(C), disk_id));
            script.wait_until_in_sync(&[A, C]);
        }
        script.update_record(|record| {
            record.membership.discards = record.membership.quarantined.clone()
        });
        script.wait_until_in_sync(&[A, B, C]);
        assert_eq!(script.get_record().membership.quarantined, []);
    }
}
