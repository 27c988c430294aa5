//! A replica that is behind holds a snapshot whole, and the current ones have lost a part of it.

use std::{cell::Cell, rc::Rc};

use mirrorvol_core::{
    block::Extent,
    message::{OwnerRequest, Priority, Request},
};
use mirrorvol_sim::{
    cluster::{Message, Process},
    simulation::{Corruption, DISK_BYTES, Fault, Query},
};

use crate::script::{
    A, B, C, LONG_RUN_BLOCKS, SECOND, Script, expect_no_violation, get_owner_request,
};

impl Script {
    /// Leaves C stopped, as the only replica that holds block 1 of the snapshot.
    fn start_with_lost_entry() -> Self {
        let mut script = Self::start_with_snapshot();
        script.inject_fault(Fault::ShutDownNode(C));
        script.wait_until_in_sync(&[A, B]);
        script.lose_blocks_without_c(&[1]);
        script.start_nodes(&[A, B]);
        script.attach_writer();
        script.write_block(1);
        script.wait_until("the report", |it| !it.get_record().snapshots.lost_ranges.is_empty());
        script
    }

    fn hold_peer_requests(&mut self) {
        self.hold_messages(|_, message| matches!(message, Message::Request(Request::Peer { .. })));
    }

    /// Leaves every process stopped, with `blocks` corrupt on A and B.
    fn lose_blocks_without_c(&mut self, blocks: &[u64]) {
        self.release_writer();
        self.run_for(60 * SECOND);
        for (node, block) in blocks.iter().flat_map(|&block| [(A, block), (B, block)]) {
            let corruption = Corruption::DataBit;
            self.inject_fault(Fault::CorruptBlock { node, volume: 0, block, corruption });
        }
        self.cut_power(&[A, B]);
    }

    fn assert_snapshots_are_whole(&mut self) {
        self.wait_until_in_sync(&[A, B, C]);
        self.wait_until("no block is lost", |script| {
            let record = script.get_record();
            record.lost_blocks.extents.is_empty()
                && record.snapshots.lost_ranges.is_empty()
                && !record.snapshots.has_work()
        });
        for snapshot in self.get_record().snapshots.published.clone() {
            for node in [A, B, C] {
                let query = Query::Read(snapshot.clone(), Extent::from_range(0..3));
                assert_eq!(self.run_query(query, Some(node)), Ok(()), "node {node}");
            }
        }
    }

    /// C holds the first snapshot, and the other replicas have lost their directory.
    pub fn assert_resync_waits_for_deletion(&mut self) {
        self.wait_until("the reason", |script| {
            let mut reasons = script.get_record().report.replicas.iter().flat_map(|it| &it.reason);
            reasons.any(|reason| reason.contains("lost the snapshot directory"))
        });
        self.run_for(20 * SECOND);
        assert!(self.are_in_sync(&[A, B]) && self.get_summary(C).is_intact());
    }

    /// Leaves every process stopped. C lacks the second snapshot, and A and B have no directory.
    fn start_with_lost_directory() -> Self {
        let mut script = Self::start_with_outdated_replica();
        script.request_snapshot("second");
        script.wait_for_snapshot_count(2);
        script.lose_blocks_without_c(&script.get_area().get_directory_blocks());
        script
    }

    /// Leaves a saved block only in the owner's memory, and holds the resync of C, which writes need.
    fn start_with_deferred_block() -> Self {
        let mut script = Self::start_with_outdated_replica();
        script.lose_blocks_without_c(&[script.get_first_saved_block()]);
        script.hold_peer_requests();
        script.start_nodes(&[A, C]);
        script.attach_writer();
        script.wait_until("the resync", |script| !script.get_summary(C).is_intact());
        script
    }

    fn list_dependencies(&self) -> [u64; 3] {
        let area = self.get_area();
        [area.get_directory_block(), area.get_map_block(0, 0), self.get_first_saved_block()]
    }
}

#[test]
fn snapshot_survives_the_loss_of_a_dependency_and_of_a_disk() {
    for index in 0..3 {
        let mut script = Script::start_with_outdated_replica();
        script.request_snapshot("second");
        script.wait_for_snapshot_count(2);
        script.lose_blocks_without_c(&[script.list_dependencies()[index]]);
        script.inject_fault(Fault::WipeDisk(B));
        script.start_nodes(&[A, B, C]);
        script.attach_writer();
        script.assert_snapshots_are_whole();
    }
}

#[test]
fn block_that_a_later_snapshot_saved_is_restored_for_both() {
    let mut script = Script::start_with_snapshot();
    script.inject_fault(Fault::ShutDownNode(C));
    script.wait_until_in_sync(&[A, B]);
    script.request_snapshot("second");
    script.wait_for_snapshot_count(2);
    script.write_block(0);
    script.lose_blocks_without_c(&[script.get_first_saved_block()]);
    script.start_nodes(&[A, B, C]);
    script.attach_writer();
    script.assert_snapshots_are_whole();
}

#[test]
fn lost_ranges_that_a_guest_left_are_restored() {
    for is_map_lost in [false, true] {
        let mut script = Script::start_with_snapshot();
        script.inject_fault(Fault::ShutDownNode(C));
        script.wait_until_in_sync(&[A, B]);
        script.write_block(0);
        script.lose_blocks_without_c(&[if is_map_lost {
            script.list_dependencies()[1]
        } else {
            1
        }]);
        script.start_nodes(&[A, B]);
        script.attach_writer();
        script.write_block(1);
        script.wait_until("the report", |it| !it.get_record().snapshots.lost_ranges.is_empty());
        script.start_nodes(&[C]);
        script.assert_snapshots_are_whole();
    }
}

#[test]
fn only_copy_is_kept_while_another_replica_is_about_to_make_the_volume_writable() {
    let mut script = Script::start_with_outdated_replica();
    script.lose_blocks_without_c(&[script.get_first_saved_block()]);
    script.inject_fault(Fault::WipeDisk(B));
    script.hold_peer_requests();
    script.start_nodes(&[A, B, C]);
    script.attach_writer();
    script.wait_until("the reason", |script| {
        let mut reasons = script.get_record().report.replicas.iter().flat_map(|it| &it.reason);
        reasons.any(|reason| reason.contains("the only copy of a snapshot"))
    });
    assert!(script.get_summary(C).is_intact());
    script.abandon_writer();
    script.attach_writer();
    script.assert_snapshots_are_whole();
}

#[test]
fn writes_do_not_wait_for_a_restoration_that_needs_the_resync() {
    for index in 1..3 {
        let mut script = Script::start_with_outdated_replica();
        script.run_for(60 * SECOND);
        let (block, corruption) = (script.list_dependencies()[index], Corruption::DataBit);
        script.inject_fault(Fault::CorruptBlock { node: A, volume: 0, block, corruption });
        script.inject_fault(Fault::KillNode(B));
        script.start_nodes(&[C]);
        script.write_block(0);
        script.run_for(SECOND);
        assert_eq!(script.read_first_snapshot(Some(C)), Ok(()));
        script.start_nodes(&[B]);
        script.assert_snapshots_are_whole();
    }
}

#[test]
fn owner_with_deferred_blocks_has_work_while_the_volume_is_read_only() {
    let mut script = Script::start_with_deferred_block();
    script.inject_fault(Fault::KillNode(C));
    script.run_for(10 * SECOND);
    assert!(!script.simulation.cluster.get_coordinator(script.host).unwrap().is_settled());
    script.release_messages();
    script.start_nodes(&[B, C]);
    script.assert_snapshots_are_whole();
}

#[test]
fn check_reads_only_the_blocks_that_were_saved_during_the_absence() {
    let mut script = Script::start_with_outdated_replica();
    script.start_nodes(&[C]);
    script.wait_until_in_sync(&[A, B, C]);
    script.run_for(10 * SECOND);
    script.inject_fault(Fault::ShutDownNode(C));
    script.wait_until_in_sync(&[A, B]);
    script.write_block(crate::script::BLOCKS[1]);
    let verified_count = Rc::new(Cell::new(0));
    let count = verified_count.clone();
    script.hold_messages(move |channel, message| {
        if let Some(OwnerRequest::Inspect { extent, verify: Some(Priority::Normal), .. }) =
            get_owner_request(channel, message, &[A, B])
        {
            count.set(extent.block_count.max(count.get()));
        }
        false
    });
    script.start_nodes(&[C]);
    script.wait_until_in_sync(&[A, B, C]);
    assert_eq!(verified_count.get(), 1, "{LONG_RUN_BLOCKS} earlier writes need no check");
}

#[test]
fn restored_blocks_wait_for_the_resync_that_makes_the_pool_readable() {
    let mut script = Script::start_with_lost_entry();
    script.release_writer();
    let pool = Extent::from_range(script.get_area().get_pool());
    script.update_record(|record| record.lost_blocks.conflicting_extents = vec![pool]);
    script.attach_writer();
    script.hold_peer_requests();
    script.start_nodes(&[C]);
    script.wait_until("the resync", |script| !script.get_summary(C).is_intact());
    script.run_for(2 * SECOND);
    script.release_messages();
    script.assert_snapshots_are_whole();
}

#[test]
fn restoration_without_space_backs_off_and_keeps_the_replica() {
    let mut script = Script::start_with_lost_entry();
    script.set_available_bytes(&[A, B], 0);
    script.start_nodes(&[C]);
    script.run_for(10 * SECOND);
    let read_count = Rc::new(Cell::new(0));
    let count = read_count.clone();
    script.hold_messages(move |channel, message| {
        let request = get_owner_request(channel, message, &[C]);
        count.set(count.get() + u32::from(matches!(request, Some(OwnerRequest::Read { .. }))));
        false
    });
    script.run_for(10 * SECOND);
    assert!((1..50).contains(&read_count.get()), "{} reads of C", read_count.get());
    assert_eq!(script.read_first_snapshot(Some(C)), Ok(()));
    script.set_available_bytes(&[A, B], DISK_BYTES);
    script.assert_snapshots_are_whole();
}

#[test]
fn restoration_without_space_does_not_delay_the_resync_that_replaces_a_full_member() {
    let mut script = Script::start_with_lost_entry();
    script.set_available_bytes(&[B], 0);
    script.start_nodes(&[C]);
    script.run_for(5 * SECOND);
    script.write_block(2);
    script.set_available_bytes(&[B], DISK_BYTES);
    script.assert_snapshots_are_whole();
}

#[test]
fn full_replica_keeps_the_last_copy_while_a_member_is_full() {
    for available_bytes in [0, 1 << 20] {
        let mut script = Script::start_with_lost_entry();
        script.set_available_bytes(&[B], 0);
        script.inject_fault(Fault::SetAvailableBytes(C, available_bytes));
        script.start_nodes(&[C]);
        script.run_for(10 * SECOND);
        script.crash_writer();
        script.set_available_bytes(&[B, C], DISK_BYTES);
        script.attach_writer();
        script.assert_snapshots_are_whole();
    }
}

#[test]
fn saved_block_is_restored_although_no_source_can_read_the_directory() {
    let mut script = Script::start_with_outdated_replica();
    let [directory, copy] = script.get_area().get_directory_blocks();
    script.lose_blocks_without_c(&[directory, copy, script.get_first_saved_block()]);
    script.start_nodes(&[A, B, C]);
    script.attach_writer();
    script.assert_snapshots_are_whole();
}

#[test]
fn block_that_only_a_paused_replica_can_read_is_restored_after_its_overwrite() {
    for is_ejected in [false, true] {
        let mut script = Script::start_with_snapshot();
        script.corrupt_copies(&[(A, 1), (B, 1)], Corruption::DataBit);
        script.attach_writer();
        script.wait_until_in_sync(&[A, B, C]);
        script.inject_fault(Fault::SetPaused(Process::Node(C), true));
        if is_ejected {
            script.write_block(0);
        }
        script.write_block(1);
        script.inject_fault(Fault::SetPaused(Process::Node(C), false));
        script.run_for(SECOND);
        script.assert_snapshots_are_whole();
    }
}

#[test]
fn replica_with_the_only_directory_is_resynced_after_the_deletion_of_its_snapshots() {
    for (has_write, is_wiped) in [(false, false), (true, false), (false, true)] {
        let mut script = Script::start_with_lost_directory();
        if is_wiped {
            script.inject_fault(Fault::WipeDisk(B));
        }
        script.start_nodes(&[A, B, C]);
        script.attach_writer();
        script.assert_resync_waits_for_deletion();
        if has_write {
            script.write_block(0);
            script.assert_resync_waits_for_deletion();
        }
        script.request_snapshot_deletion("first");
        script.wait_until_in_sync(&[A, B, C]);
    }
}

#[test]
fn writes_do_not_wait_for_the_deletion_of_snapshots_without_a_directory() {
    for is_full in [false, true] {
        let mut script = Script::start_with_lost_directory();
        script.start_nodes(&[A, B, C]);
        script.attach_writer();
        script.assert_resync_waits_for_deletion();
        if is_full {
            script.set_available_bytes(&[B], 0);
        } else {
            script.inject_fault(Fault::KillNode(B));
        }
        script.run_for(5 * SECOND);
        script.write_block(crate::script::BLOCKS[1]);
    }
}

#[test]
fn release_writes_the_deferred_blocks_first() {
    let mut script = Script::start_with_deferred_block();
    expect_no_violation(script.simulation.release_owner(script.host));
    script.run_for(SECOND / 2);
    script.release_messages();
    script.wait_until("the release", |script| script.get_record().owner.is_none());
    for node in [A, C] {
        assert_eq!(script.read_first_snapshot(Some(node)), Ok(()), "node {node}");
    }
}

#[test]
fn release_does_not_wait_for_a_stalled_resync() {
    let mut script = Script::start_with_deferred_block();
    script.inject_fault(Fault::KillNode(C));
    script.release_writer();
}

#[test]
fn lost_entry_that_a_crashed_owner_did_not_publish_is_reported_and_restored() {
    for is_reported_first in [false, true] {
        let mut script = Script::start_with_lost_entry();
        script.crash_writer();
        script.update_record(|record| {
            record.snapshots.lost_ranges.clear();
            record.snapshots.is_loss_scan_pending = false;
            record.lost_blocks = Default::default();
        });
        script.attach_writer();
        if is_reported_first {
            script.wait_until("the report", |it| !it.get_record().snapshots.lost_ranges.is_empty());
        }
        script.start_nodes(&[C]);
        script.assert_snapshots_are_whole();
    }
}

#[test]
fn readers_use_the_copy_of_a_directory_that_is_corrupt_on_every_replica() {
    let mut script = Script::start_with_snapshot();
    script.write_block(0);
    script.request_snapshot("second");
    script.wait_for_snapshot_count(2);
    let block = script.get_area().get_directory_block();
    script.corrupt_copies(&[A, B, C].map(|node| (node, block)), Corruption::DataBit);
    assert_eq!(script.read_first_snapshot(None), Ok(()));
    let query = Query::FindChanges(script.get_snapshot(0), script.get_snapshot(1));
    assert_eq!(script.run_query(query, None), Ok(()));
}

#[test]
fn promotion_of_the_replica_with_the_only_directory_restores_its_snapshot() {
    let mut script = Script::start_with_lost_directory();
    script.start_nodes(&[A, B, C]);
    script.attach_writer();
    script.assert_resync_waits_for_deletion();
    script.release_writer();
    script.force_promote(C);
    script.wait_until("the list", |script| !script.get_record().snapshots.is_unconfirmed);
    assert_eq!(script.get_record().snapshots.damaged, []);
    assert_eq!(script.read_first_snapshot(Some(C)), Ok(()));
}
