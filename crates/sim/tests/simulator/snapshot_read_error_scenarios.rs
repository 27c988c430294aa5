//! Disks fail reads although their data is intact. Only an operator gives up such blocks.

use mirrorvol_sim::{
    naming::{NodeIndex, get_node_name},
    simulation::{Corruption, Fault},
};

use crate::script::{A, B, C, SECOND, Script};

impl Script {
    fn set_read_error_percent(&mut self, nodes: &[NodeIndex], percent: u8) {
        for &node in nodes {
            self.inject_fault(Fault::SetReadErrorPercent(node, percent));
        }
    }

    /// Releases the volume and restarts the nodes with applied logs, so that reads reach the disks.
    fn clear_node_caches(&mut self) {
        self.corrupt_copies(&[], Corruption::DataBit);
    }

    fn load_directory_before_read_errors(&mut self, nodes: &[NodeIndex]) {
        self.attach_writer();
        self.wait_until_in_sync(&[A, B, C]);
        self.run_for(SECOND);
        self.set_read_error_percent(nodes, 100);
    }
}

#[test]
fn read_errors_of_the_directory_list_no_snapshot_as_damaged() {
    let mut script = Script::start_with_snapshot();
    script.clear_node_caches();
    script.set_read_error_percent(&[A, B, C], 100);
    script.attach_writer();
    script.run_for(3 * SECOND);
    assert_eq!(script.get_record().snapshots.damaged, [], "an intact snapshot is damaged");
    assert_eq!(script.get_record().snapshots.read_error_node, Some(get_node_name(A)));
    script.set_read_error_percent(&[B], 0);
    script.wait_until("the report", |it| it.get_record().snapshots.read_error_node.is_none());
}

#[test]
fn read_errors_after_a_loss_of_the_record_delete_no_snapshot() {
    let mut script = Script::start_with_snapshot();
    script.write_block(0);
    let expected = [script.get_snapshot(0)];
    script.clear_node_caches();
    script.set_read_error_percent(&[A, B, C], 100);
    script.rebuild_lost_record();
    script.run_for(6 * SECOND);
    script.set_read_error_percent(&[A, B, C], 0);
    script.assert_snapshots_are_whole();
    assert_eq!(script.get_record().snapshots.published, expected, "the snapshot was deleted");
}

#[test]
fn write_waits_until_the_read_errors_of_a_page_or_an_unsaved_block_end() {
    for (failing_nodes, corrupt_copies) in [(&[A, B, C][..], &[][..]), (&[C], &[(A, 1), (B, 1)])] {
        let mut script = Script::start_with_snapshot();
        script.write_block(0);
        script.corrupt_copies(corrupt_copies, Corruption::DataBit);
        script.load_directory_before_read_errors(failing_nodes);
        let id = script.submit_write(1);
        script.run_for(6 * SECOND);
        let reported_node = script.get_record().snapshots.read_error_node.clone();
        script.set_read_error_percent(failing_nodes, 0);
        assert!(script.wait_for_acknowledgement(id));
        assert_eq!(script.read_first_snapshot(None), Ok(()));
        script.assert_snapshots_are_whole();
        assert_eq!(reported_node, Some(get_node_name(failing_nodes[0])));
        assert_eq!(script.get_record().snapshots.read_error_node, None);
    }
}

#[test]
fn merge_gives_up_no_page_during_read_errors() {
    let mut script = Script::start_with_snapshot();
    script.request_snapshot("second");
    script.wait_for_snapshot_count(2);
    script.write_block(1);
    script.clear_node_caches();
    script.load_directory_before_read_errors(&[A, B, C]);
    script.request_snapshot_deletion("second");
    script.run_for(6 * SECOND);
    script.set_read_error_percent(&[A, B, C], 0);
    script.wait_for_snapshot_count(1);
    assert_eq!(script.read_first_snapshot(None), Ok(()));
}

#[test]
fn resync_waits_until_the_read_errors_of_the_last_copy_end() {
    let mut script = Script::start_with_lost_entry();
    script.start_nodes(&[C]);
    script.set_read_error_percent(&[C], 100);
    script.run_for(6 * SECOND);
    script.set_read_error_percent(&[C], 0);
    script.wait_until_in_sync(&[A, B, C]);
    assert_eq!(script.read_first_snapshot(None), Ok(()));
}

#[test]
fn read_errors_permit_no_resync_of_the_only_directory() {
    let mut script = Script::start_with_lost_directory();
    script.start_nodes(&[A, B, C]);
    script.set_read_error_percent(&[C], 100);
    script.attach_writer();
    script.run_for(6 * SECOND);
    script.set_read_error_percent(&[C], 0);
    script.assert_resync_waits_for_deletion();
}

/// The page belongs to the second snapshot, which C lacks and cannot restore.
#[test]
fn restoration_replaces_no_page_during_read_errors_of_the_sources() {
    let mut script = Script::start_with_snapshot();
    script.inject_fault(Fault::ShutDownNode(C));
    script.wait_until_in_sync(&[A, B]);
    script.write_block(0);
    script.request_snapshot("second");
    script.wait_for_snapshot_count(2);
    script.write_block(1);
    script.run_for(60 * SECOND);
    // The nodes then have the directory in memory.
    script.request_snapshot("third");
    script.wait_for_snapshot_count(3);
    script.set_read_error_percent(&[A, B], 100);
    script.start_nodes(&[C]);
    script.run_for(6 * SECOND);
    script.set_read_error_percent(&[A, B], 0);
    script.assert_snapshots_are_whole();
}

#[test]
fn only_the_deletion_of_every_snapshot_replaces_a_directory_with_read_errors() {
    let mut script = Script::start_with_snapshot();
    script.request_snapshot("second");
    script.wait_for_snapshot_count(2);
    script.clear_node_caches();
    script.set_read_error_percent(&[A, B, C], 100);
    script.attach_writer();
    let id = script.submit_write(0);
    script.request_snapshot_deletion("first");
    assert!(!script.wait_for_acknowledgement(id), "the write has damaged the second snapshot");
    script.request_snapshot_deletion("second");
    assert!(script.wait_for_acknowledgement(id));
    script.wait_until("the deletions", |it| it.get_record().snapshots.published.is_empty());
}
