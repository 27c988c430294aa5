//! A replica that is behind holds a snapshot whole, and the current ones have lost a part of it.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
    rc::Rc,
};

use mirrorvol_core::{
    block::Extent,
    message::{MIN_BATCH_REQUEST_ID, OwnerReply, OwnerRequest, Priority, Reply, Request},
};
use mirrorvol_sim::{
    cluster::{Message, Process},
    naming::{NodeIndex, get_node_name},
    simulation::{Corruption, DISK_BYTES, Fault, Query},
};

use crate::script::{A, B, BLOCKS, C, LONG_RUN_BLOCKS, SECOND, Script, get_owner_request};

impl Script {
    /// Leaves C stopped, as the only replica that holds block 1 of the snapshot.
    pub fn start_with_lost_entry() -> Self {
        let mut script = Self::start_with_snapshot();
        script.inject_fault(Fault::ShutDownNode(C));
        script.wait_until_in_sync(&[A, B]);
        script.lose_blocks_without_c(&[1]);
        script.start_nodes(&[A, B]);
        script.attach_writer();
        script.write_after_removal_of_c(1);
        script.wait_until("the report", |it| !it.get_record().snapshots.lost_ranges.is_empty());
        script
    }

    pub fn unassign_c(&mut self) {
        self.update_record(|record| {
            record.membership.assignments.retain(|it| it.node != get_node_name(C))
        });
    }

    /// The overwrite of a lost block waits for every assigned replica. C is assigned again afterwards.
    pub fn write_after_removal_of_c(&mut self, block: u64) {
        self.unassign_c();
        self.write_block(block);
        self.assign_node(C);
    }

    /// Returns whether C's resync has begun, or waits only for the writes of an absent member.
    fn has_checked_c(&self) -> bool {
        let mut reasons = self.get_record().status.report.replicas.iter().flat_map(|it| &it.reason);
        !self.get_summary(C).is_intact() || reasons.any(|it| it.contains("about to overwrite"))
    }

    fn hold_peer_requests(&mut self) {
        self.hold_messages(|_, message| matches!(message, Message::Request(Request::Peer { .. })));
    }

    /// Leaves every process stopped, with `blocks` corrupt on A and B.
    pub fn lose_blocks_without_c(&mut self, blocks: &[u64]) {
        self.release_writer();
        self.run_for(60 * SECOND);
        for (node, block) in blocks.iter().flat_map(|&block| [(A, block), (B, block)]) {
            let corruption = Corruption::DataBit;
            self.inject_fault(Fault::CorruptBlock { node, volume: 0, block, corruption });
        }
        self.cut_power(&[A, B]);
    }

    pub fn assert_snapshots_are_whole(&mut self) {
        self.wait_until_in_sync(&[A, B, C]);
        self.wait_until("no block is lost", |script| {
            let record = script.get_record();
            record.status.lost_blocks.extents.is_empty()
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
            let mut reasons =
                script.get_record().status.report.replicas.iter().flat_map(|it| &it.reason);
            reasons.any(|reason| reason.contains("lost the snapshot directory"))
        });
        self.run_for(20 * SECOND);
        assert!(self.are_in_sync(&[A, B]) && self.get_summary(C).is_intact());
    }

    /// Leaves every process stopped. C lacks the second snapshot, and A and B have no directory.
    pub fn start_with_lost_directory() -> Self {
        let mut script = Self::start_with_outdated_replica();
        script.request_snapshot("second");
        script.wait_for_snapshot_count(2);
        script.lose_blocks_without_c(&script.get_area().get_directory_blocks());
        script
    }

    /// Requires that C is reported as the only copy of the first snapshot, and stays intact.
    pub fn assert_only_copy_is_kept(&mut self) {
        self.wait_until("the reason", |script| {
            let mut reasons =
                script.get_record().status.report.replicas.iter().flat_map(|it| &it.reason);
            reasons.any(|it| it.contains("the only copy of a snapshot") && it.contains("@first)"))
        });
        self.run_for(20 * SECOND);
        assert!(!self.are_in_sync(&[A, B, C]) && self.get_summary(C).is_intact());
        assert_eq!(self.read_first_snapshot(Some(C)), Ok(()));
    }

    /// Leaves the volume read-only on A, whose changed map page is corrupt. B is stopped.
    fn start_with_lost_page() -> Self {
        let mut script = Self::start_with_outdated_replica();
        script.lose_blocks_without_c(&[script.list_dependencies()[1]]);
        script.start_nodes(&[A, C]);
        script.attach_writer();
        script
    }

    /// Leaves C stopped. It has the first snapshot's page, and lacks the second snapshot. Returns the
    /// block that was saved for that.
    fn start_with_unchanged_page() -> (Self, u64) {
        let mut script = Self::start_with_snapshot();
        script.write_block(0);
        let first_saved_block = script.get_first_saved_block();
        script.inject_fault(Fault::ShutDownNode(C));
        script.wait_until_in_sync(&[A, B]);
        script.request_snapshot("second");
        script.wait_for_snapshot_count(2);
        script.write_block(1);
        let pool = script.get_area().get_pool();
        let blocks = script.simulation.cluster.get_oracle(0).list_snapshot_blocks();
        let block = { blocks }.find(|it| pool.contains(it) && *it != first_saved_block).unwrap();
        (script, block)
    }

    /// Leaves no owner. A's changed map page is corrupt, and so is block 1 on `corrupt_node`.
    fn start_with_two_outdated_replicas(corrupt_node: Option<NodeIndex>) -> Self {
        let mut script = Self::start_with(1, 1, 3);
        (0..3).for_each(|block| _ = script.write_block(block));
        script.request_snapshot("first");
        script.wait_for_snapshot_count(1);
        script.run_for(60 * SECOND);
        for node in [B, C] {
            script.inject_fault(Fault::ShutDownNode(node));
        }
        script.wait_until_in_sync(&[A]);
        (0..3).for_each(|block| _ = script.write_block(block));
        script.release_writer();
        script.update_record(|record| record.specification.min_write_replicas = 2);
        script.run_for(60 * SECOND);
        let page = script.list_dependencies()[1];
        for (node, block) in corrupt_node.map(|node| (node, 1)).into_iter().chain([(A, page)]) {
            let corruption = Corruption::DataBit;
            script.inject_fault(Fault::CorruptBlock { node, volume: 0, block, corruption });
        }
        script.cut_power(&[A]);
        script.start_nodes(&[A, B, C]);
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
        script.write_after_removal_of_c(1);
        script.wait_until("the report", |it| !it.get_record().snapshots.lost_ranges.is_empty());
        script.start_nodes(&[C]);
        script.assert_snapshots_are_whole();
    }
}

/// Leaves only A running. Only B has the overwrite of block 1 and its lost entry, and only C has
/// that block's old content. With `is_page_changed`, A's map page differs from C's.
fn start_with_lost_entry_on_absent_member(is_page_changed: bool) -> Script {
    let mut script = Script::start_with_snapshot();
    script.inject_fault(Fault::ShutDownNode(C));
    script.wait_until_in_sync(&[A, B]);
    if is_page_changed {
        script.write_block(0);
    }
    script.lose_blocks_without_c(&[1]);
    script.start_nodes(&[A, B]);
    script.attach_writer();
    script.wait_until("the takeover", |it| it.get_record().membership.owner.is_some());
    script.run_for(SECOND);
    let sequence = script.get_summary(A).sequence;
    // The first two writes put the loss intent into the directory and its copy.
    script.hold_writes([(A, sequence + 2)]);
    script.unassign_c();
    script.submit_write(1);
    script.wait_until("the overwrite on B", |it| it.get_summary(B).sequence >= sequence + 4);
    script.run_for(SECOND / 100);
    script.abandon_writer();
    script.cut_power(&[B]);
    script.assign_node(C);
    script
}

/// Lets B answer the takeover while the request of C's check with `held_index` is in transit.
/// Returns false if the check sends fewer requests.
fn start_member_during_check(script: &mut Script, held_index: usize) -> bool {
    let (request_ids, is_adopted) =
        (Rc::new(RefCell::new(BTreeSet::new())), Rc::new(Cell::new(false)));
    let (filter_ids, filter_flag) = (request_ids.clone(), is_adopted.clone());
    script.hold_messages(move |channel, message| {
        match get_owner_request(channel, message, &[A, B, C]) {
            Some(
                &(OwnerRequest::ListChanges { id, .. }
                | OwnerRequest::Inspect { id, .. }
                | OwnerRequest::Read { id, .. }),
            ) if id >= MIN_BATCH_REQUEST_ID => {
                filter_ids.borrow_mut().insert(id);
                filter_ids.borrow().iter().nth(held_index) == Some(&id)
            }
            request => {
                filter_flag
                    .set(filter_flag.get() || matches!(request, Some(OwnerRequest::Prepare(_))));
                false
            }
        }
    });
    script.start_nodes(&[C]);
    script.attach_writer();
    let is_held = || request_ids.borrow().len() > held_index;
    script
        .wait_until("a held request or the end of the check", |it| is_held() || it.has_checked_c());
    if !is_held() {
        return false;
    }
    script.start_nodes(&[B]);
    script.wait_until("the adoption of B's writes", |_| is_adopted.get());
    script.release_messages();
    true
}

#[test]
fn lost_entry_from_a_late_member_is_restored() {
    for (is_page_changed, min_request_count) in [(false, 3), (true, 10)] {
        for held_index in 0.. {
            let mut script = start_with_lost_entry_on_absent_member(is_page_changed);
            if !start_member_during_check(&mut script, held_index) {
                assert!(held_index >= min_request_count, "the check sent {held_index} requests");
                break;
            }
            script.assert_snapshots_are_whole();
        }
    }
}

/// B's writes would reach C in the stream of a resync whose check has already ended.
#[test]
fn lost_entry_from_a_member_that_answers_during_the_resync_is_restored() {
    let mut script = start_with_lost_entry_on_absent_member(false);
    script.hold_peer_requests();
    script.start_nodes(&[C]);
    script.attach_writer();
    script.wait_until("the end of the check", Script::has_checked_c);
    let sequence = script.get_summary(A).sequence;
    script.start_nodes(&[B]);
    script.wait_until("B's writes", |script| script.get_summary(A).sequence > sequence);
    script.release_messages();
    script.wait_until_in_sync(&[A, B, C]);
    script.run_for(5 * SECOND);
    assert!(script.get_record().snapshots.lost_ranges.is_empty(), "the snapshot has lost a block");
    script.assert_snapshots_are_whole();
}

#[test]
fn lost_entry_from_a_member_that_answers_a_later_owner_is_restored() {
    for is_page_changed in [false, true] {
        let mut script = start_with_lost_entry_on_absent_member(is_page_changed);
        script.hold_peer_requests();
        script.start_nodes(&[C]);
        script.attach_writer();
        script.wait_until("the end of the check", Script::has_checked_c);
        script.abandon_writer();
        script.start_nodes(&[B]);
        script.attach_writer();
        script.assert_snapshots_are_whole();
    }
}

#[test]
fn removal_or_deletion_ends_the_wait_for_an_unsettled_loss() {
    for is_removal in [false, true] {
        let mut script = start_with_lost_entry_on_absent_member(false);
        script.start_nodes(&[C]);
        script.attach_writer();
        script.wait_until("the end of the check", Script::has_checked_c);
        script.run_for(20 * SECOND);
        assert!(!script.are_in_sync(&[A, C]));
        if is_removal {
            script.update_record(|it| {
                it.membership.assignments.retain(|it| it.node != get_node_name(B))
            });
        } else {
            script.request_snapshot_deletion("first");
        }
        script.write_block(2);
        if is_removal {
            assert_eq!(script.read_first_snapshot(Some(C)), Ok(()));
        }
    }
}

#[test]
fn release_directly_after_a_lost_entry_leaves_no_loss_intent() {
    let mut script = Script::start_with_snapshot();
    script.corrupt_copies(&[(A, 1), (B, 1), (C, 1)], Corruption::DataBit);
    script.attach_writer();
    script.wait_until_in_sync(&[A, B, C]);
    script.inject_fault(Fault::ShutDownNode(C));
    script.write_after_removal_of_c(1);
    script.release_writer();
    script.inject_fault(Fault::ShutDownNode(B));
    script.start_nodes(&[C]);
    script.attach_writer();
    script.write_block(2);
}

#[test]
fn only_copy_is_kept_while_another_replica_is_about_to_make_the_volume_writable() {
    let mut script = Script::start_with_outdated_replica();
    script.lose_blocks_without_c(&[script.list_dependencies()[1]]);
    script.inject_fault(Fault::WipeDisk(B));
    script.hold_peer_requests();
    script.start_nodes(&[A, B, C]);
    script.attach_writer();
    script.wait_until("the reason", |script| {
        let mut reasons =
            script.get_record().status.report.replicas.iter().flat_map(|it| &it.reason);
        reasons.any(|reason| reason.contains("the only copy of a snapshot"))
    });
    assert!(script.get_summary(C).is_intact());
    script.abandon_writer();
    script.attach_writer();
    script.assert_snapshots_are_whole();
}

#[test]
fn writes_do_not_wait_for_a_corrupt_saved_block_of_the_only_source() {
    let mut script = Script::start_with_outdated_replica();
    script.run_for(60 * SECOND);
    let (block, corruption) = (script.get_first_saved_block(), Corruption::DataBit);
    script.inject_fault(Fault::CorruptBlock { node: A, volume: 0, block, corruption });
    script.inject_fault(Fault::KillNode(B));
    script.start_nodes(&[C]);
    script.write_block(0);
    script.run_for(SECOND);
    assert_eq!(script.read_first_snapshot(Some(C)), Ok(()));
    script.start_nodes(&[B]);
    script.assert_snapshots_are_whole();
}

#[test]
fn write_waits_for_a_second_source_if_the_changed_page_of_the_only_one_is_corrupt() {
    let mut script = Script::start_with_outdated_replica();
    script.run_for(60 * SECOND);
    let (block, corruption) = (script.list_dependencies()[1], Corruption::DataBit);
    script.inject_fault(Fault::CorruptBlock { node: A, volume: 0, block, corruption });
    script.inject_fault(Fault::KillNode(B));
    script.start_nodes(&[C]);
    let id = script.submit_write(0);
    assert!(!script.wait_for_acknowledgement(id));
    assert_eq!(script.read_first_snapshot(Some(C)), Ok(()));
    script.start_nodes(&[B]);
    assert!(script.wait_for_acknowledgement(id));
    script.assert_snapshots_are_whole();
}

#[test]
fn lost_saved_block_survives_a_crash_of_the_owner_while_a_wiped_replica_is_copied() {
    let mut script = Script::start_with_outdated_replica();
    script.lose_blocks_without_c(&[script.get_first_saved_block()]);
    script.inject_fault(Fault::WipeDisk(B));
    script.hold_peer_requests();
    script.start_nodes(&[A, B, C]);
    script.attach_writer();
    script.wait_until("the end of the check", Script::has_checked_c);
    script.abandon_writer();
    script.attach_writer();
    script.assert_snapshots_are_whole();
}

/// C cannot read block 2. Only its page shows that the first snapshot has the members' block.
#[test]
fn restoration_keeps_the_last_copy_of_an_unchanged_page() {
    for has_load in [false, true] {
        let mut script = Script::start_with_snapshot();
        script.write_block(0);
        script.corrupt_copies(&[(C, 2)], Corruption::DataBit);
        script.inject_fault(Fault::ShutDownNode(C));
        script.attach_writer();
        script.request_snapshot("second");
        script.wait_for_snapshot_count(2);
        script.write_block(0);
        script.lose_blocks_without_c(&[script.list_dependencies()[1]]);
        script.start_nodes(&[A, B]);
        script.attach_writer();
        script.write_block(0);
        script.scrub_volume();
        script.start_nodes(&[C]);
        let deadline = script.simulation.get_time() + 2 * SECOND;
        while has_load && script.get_summary(C).is_intact() {
            assert!(script.simulation.get_time() < deadline, "the resync has not started");
            script.submit_write(0);
            script.run_for(SECOND / 2000);
        }
        script.wait_until_in_sync(&[A, B, C]);
        assert_eq!(script.read_first_snapshot(None), Ok(()));
        script.scrub_volume();
        script.assert_snapshots_are_whole();
    }
}

#[test]
fn writes_do_not_wait_for_a_corrupt_page_that_the_replica_has_too() {
    let (mut script, saved_block) = Script::start_with_unchanged_page();
    script.lose_blocks_without_c(&[script.list_dependencies()[1], saved_block]);
    script.start_nodes(&[A, C]);
    script.attach_writer();
    script.write_block(2);
    script.start_nodes(&[B]);
    script.assert_snapshots_are_whole();
}

#[test]
fn only_copy_of_a_lost_page_outlives_its_owners_until_another_replica_returns() {
    let mut script = Script::start_with_lost_page();
    script.assert_only_copy_is_kept();
    script.crash_writer();
    script.attach_writer();
    script.assert_only_copy_is_kept();
    script.release_writer();
    script.attach_writer();
    script.inject_fault(Fault::WipeDisk(B));
    script.start_nodes(&[B]);
    script.write_block(0);
    script.assert_snapshots_are_whole();
}

#[test]
fn deletion_of_the_snapshot_starts_the_resync_that_writes_need() {
    let mut script = Script::start_with_lost_page();
    script.assert_only_copy_is_kept();
    script.request_snapshot_deletion("first");
    script.write_block(0);
    script.wait_for_snapshot_count(0);
}

/// With a corrupt block on B or C, only the resync of that replica loses nothing.
#[test]
fn one_of_two_outdated_replicas_is_resynced_while_the_other_keeps_the_snapshot() {
    for corrupt_node in [None, Some(B), Some(C)] {
        let mut script = Script::start_with_two_outdated_replicas(corrupt_node);
        script.attach_writer();
        script.assert_snapshots_are_whole();
    }
}

/// With `min_write_replicas` 3 no write can repair the page, and only B can supply it.
#[test]
fn corrupt_page_of_one_source_delays_no_resync() {
    for min_write_replicas in [2, 3] {
        let (mut script, saved_block) = Script::start_with_unchanged_page();
        let page = script.get_area().get_map_block(1, 0);
        script.release_writer();
        script.update_record(|record| record.specification.min_write_replicas = min_write_replicas);
        script.run_for(60 * SECOND);
        for block in [page, saved_block] {
            let corruption = Corruption::DataBit;
            script.inject_fault(Fault::CorruptBlock { node: A, volume: 0, block, corruption });
        }
        script.cut_power(&[A]);
        script.start_nodes(&[A]);
        script.attach_writer();
        script.run_for(SECOND);
        script.start_nodes(&[C]);
        script.assert_snapshots_are_whole();
    }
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
fn only_copy_is_kept_while_the_pool_has_conflicts() {
    let mut script = Script::start_with_lost_entry();
    script.release_writer();
    let pool = Extent::from_range(script.get_area().get_pool());
    script.update_record(|record| record.status.lost_blocks.format_3_conflicts = vec![pool]);
    script.attach_writer();
    script.start_nodes(&[C]);
    script.assert_only_copy_is_kept();
    let sequence = script.get_summary(A).sequence;
    script.run_for(10 * SECOND);
    assert_eq!(script.get_summary(A).sequence, sequence, "a failed restoration must not write");
    // A block of zeros is saved without the pool.
    script.write_block(3);
    script.request_snapshot_deletion("first");
    script.wait_until_in_sync(&[A, B, C]);
}

#[test]
fn release_does_not_wait_for_a_stalled_resync_and_keeps_its_saved_block() {
    for is_target_killed in [false, true] {
        let mut script = Script::start_with_outdated_replica();
        script.lose_blocks_without_c(&[script.get_first_saved_block()]);
        script.hold_peer_requests();
        script.start_nodes(&[A, C]);
        script.attach_writer();
        script.wait_until("the resync", |script| !script.get_summary(C).is_intact());
        if is_target_killed {
            script.inject_fault(Fault::KillNode(C));
        }
        script.release_writer();
        script.release_messages();
        script.start_nodes(&[B, C]);
        script.attach_writer();
        script.assert_snapshots_are_whole();
    }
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
fn only_copy_is_kept_until_a_full_member_has_space() {
    let mut script = Script::start_with_lost_entry();
    script.set_available_bytes(&[B], 0);
    script.start_nodes(&[C]);
    script.assert_only_copy_is_kept();
    script.set_available_bytes(&[B], DISK_BYTES);
    script.assert_snapshots_are_whole();
    script.write_block(2);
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
fn overwrite_of_a_block_that_only_a_paused_replica_can_read_waits_for_it() {
    for is_ejected in [false, true] {
        let mut script = Script::start_with_snapshot();
        script.corrupt_copies(&[(A, 1), (B, 1)], Corruption::DataBit);
        script.attach_writer();
        script.wait_until_in_sync(&[A, B, C]);
        script.inject_fault(Fault::SetPaused(Process::Node(C), true));
        if is_ejected {
            script.write_block(0);
        }
        let id = script.submit_write(1);
        assert!(!script.wait_for_acknowledgement(id));
        script.inject_fault(Fault::SetPaused(Process::Node(C), false));
        assert!(script.wait_for_acknowledgement(id));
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
fn resync_that_writes_need_waits_for_the_deletion_of_snapshots_without_a_directory() {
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
        script.submit_write(crate::script::BLOCKS[1]);
        script.run_for(40 * SECOND);
        assert_eq!(script.read_first_snapshot(Some(C)), Ok(()));
        script.request_snapshot_deletion("first");
        script.run_for(5 * SECOND);
        script.write_block(crate::script::BLOCKS[1]);
    }
}

#[test]
fn write_during_the_resync_does_not_replace_a_directory_that_the_target_had() {
    let mut script = Script::start_with_outdated_replica();
    script.lose_blocks_without_c(&script.get_area().get_directory_blocks());
    script.start_nodes(&[A, B]);
    script.attach_writer();
    script.wait_until("the damage", |it| !it.get_record().snapshots.damaged.is_empty());
    script.run_for(60 * SECOND);
    script.hold_peer_requests();
    script.start_nodes(&[C]);
    script.wait_until("the resync", |script| !script.get_summary(C).is_intact());
    script.write_block(2);
    script.release_messages();
    script.assert_snapshots_are_whole();
}

#[test]
fn lost_entry_that_a_crashed_owner_did_not_publish_is_reported_and_restored() {
    for is_reported_first in [false, true] {
        let mut script = Script::start_with_lost_entry();
        script.crash_writer();
        script.update_record(|record| {
            record.snapshots.lost_ranges.clear();
            record.snapshots.is_loss_scan_pending = false;
            record.status.lost_blocks = Default::default();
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

#[test]
fn saved_block_survives_a_crash_of_the_owner_during_the_resync_that_writes_need() {
    let mut script = Script::start_with_outdated_replica();
    script.lose_blocks_without_c(&[script.get_first_saved_block()]);
    script.start_nodes(&[A, C]);
    script.attach_writer();
    script.wait_until("the resync", |script| !script.get_summary(C).is_intact());
    script.crash_writer();
    script.cut_power(&[A]);
    script.start_nodes(&[A, B]);
    script.attach_writer();
    script.assert_snapshots_are_whole();
}

/// The members' disks hang when the first restored block reaches them, and then lose power.
#[test]
fn resync_waits_for_the_last_write_of_a_restoration_on_slow_disks() {
    let mut script = Script::start_with_lost_entry();
    script.request_snapshot("second");
    script.wait_for_snapshot_count(2);
    script.write_block(2);
    for node in [A, B] {
        let delay =
            mirrorvol_sim::simulation::NodeDelay { disk: SECOND / 100, ..Default::default() };
        script.inject_fault(Fault::SetNodeDelay(node, delay));
    }
    script.start_nodes(&[C]);
    script.wait_until("the resync", |script| !script.get_summary(C).is_intact());
    let expected = [A, B].map(|node| script.get_summary(node).sequence);
    script.abandon_writer();
    script.cut_power(&[A, B]);
    script.start_nodes(&[A, B]);
    assert_eq!(
        [A, B].map(|node| script.get_summary(node).sequence).iter().max(),
        expected.iter().max()
    );
    script.attach_writer();
    script.assert_snapshots_are_whole();
}

#[test]
fn restored_entry_is_durable_before_the_resync() {
    let mut script = Script::start_with_lost_entry();
    script.request_snapshot("second");
    script.wait_for_snapshot_count(2);
    script.write_block(2);
    let (has_write, has_later_read) = (Rc::new(Cell::new(false)), Rc::new(Cell::new(false)));
    let (flag, read_flag) = (has_write.clone(), has_later_read.clone());
    // The restoration's last write is its map page, which follows the durable block in the pool.
    let area = script.get_area();
    script.hold_messages(move |channel, message| {
        if let Some(OwnerRequest::Write { write, .. }) =
            get_owner_request(channel, message, &[A, B])
        {
            flag.set(flag.get() || area.find_page_index(write.extent.first_block).is_some());
        }
        if let Message::Reply(Reply::Owner { body: OwnerReply::Read { id, .. }, .. }) = message {
            let is_from_source = channel.get_ends().0 != Process::Node(C);
            let is_later_read = flag.get() && is_from_source && *id >= MIN_BATCH_REQUEST_ID;
            read_flag.set(read_flag.get() || is_later_read);
        }
        false
    });
    script.start_nodes(&[C]);
    let outdated_position = script.get_summary(C).get_position();
    script.wait_until("the restoration", |_| has_write.get());
    for node in [A, B] {
        script.inject_fault(Fault::SetWritesHung(node, true));
    }
    script.run_for(2 * SECOND);
    assert!(has_later_read.get(), "no source has answered a read after the restoration's write");
    // A finished resync would leave C intact too.
    let summary = script.get_summary(C);
    assert!(
        summary.is_intact() && summary.get_position() == outdated_position,
        "the resync precedes the durable restoration"
    );
    script.crash_writer();
    script.cut_power(&[A, B]);
    for node in [A, B] {
        script.inject_fault(Fault::SetWritesHung(node, false));
    }
    script.start_nodes(&[A, B]);
    script.attach_writer();
    script.assert_snapshots_are_whole();
}

/// The check of one replica reads the other, whose disk hangs after `read_count` reads.
#[test]
fn read_of_an_outdated_replica_is_canceled_by_its_resync() {
    for (node, read_count) in (1..=20).flat_map(|count| [(B, count), (C, count)]) {
        let mut script = Script::start_with_two_outdated_replicas(None);
        let read_ids = Rc::new(RefCell::new(BTreeSet::new()));
        let seen_ids = read_ids.clone();
        script.hold_messages(move |channel, message| {
            if let Some(OwnerRequest::Read { id, .. }) =
                get_owner_request(channel, message, &[node])
            {
                seen_ids.borrow_mut().insert(*id);
            }
            false
        });
        script.attach_writer();
        script.wait_until("the reads", |script| {
            read_ids.borrow().len() >= read_count || script.are_in_sync(&[A, B, C])
        });
        script.inject_fault(Fault::SetDiskHung(node, true));
        script.run_for(SECOND / 10);
        script.inject_fault(Fault::SetDiskHung(node, false));
        script.assert_snapshots_are_whole();
    }
}

/// Without a directory the sources can store no restored block.
#[test]
fn lost_page_beside_a_lost_directory_delays_no_resync_after_a_deletion_or_a_promotion() {
    for is_promoted in [false, true] {
        let mut script = Script::start_with_outdated_replica();
        script.request_snapshot("second");
        script.wait_for_snapshot_count(2);
        let [directory, copy] = script.get_area().get_directory_blocks();
        script.lose_blocks_without_c(&[directory, copy, script.list_dependencies()[1]]);
        script.start_nodes(&[A]);
        if is_promoted {
            script.force_promote(A);
            script.start_nodes(&[B, C]);
            script.wait_until_in_sync(&[A, B, C]);
        } else {
            script.start_nodes(&[C]);
            script.attach_writer();
            let id = script.submit_write(2);
            assert!(!script.wait_for_acknowledgement(id));
            script.run_for(30 * SECOND);
            assert_eq!(script.read_first_snapshot(Some(C)), Ok(()));
            script.request_snapshot_deletion("first");
        }
        script.write_block(2);
    }
}

#[test]
fn unchanged_directory_is_repaired_so_that_a_lost_page_can_be_restored() {
    let mut script = Script::start_with_outdated_replica();
    let [directory, copy] = script.get_area().get_directory_blocks();
    script.lose_blocks_without_c(&[directory, copy, script.list_dependencies()[1]]);
    script.start_nodes(&[A, B, C]);
    script.attach_writer();
    script.assert_snapshots_are_whole();
    assert_eq!(script.get_record().snapshots.damaged, []);
}

/// Only C can read block 1. It has left before the snapshot, or its resync has begun.
#[test]
fn overwrite_of_a_lost_block_waits_for_the_replica_with_its_last_copy() {
    for is_resyncing in [false, true] {
        let mut script = Script::start(1);
        (0..3).for_each(|block| _ = script.write_block(block));
        script.inject_fault(Fault::ShutDownNode(C));
        script.wait_until_in_sync(&[A, B]);
        script.request_snapshot("first");
        script.wait_for_snapshot_count(1);
        script.lose_blocks_without_c(&[1]);
        script.start_nodes(&[A, B]);
        script.attach_writer();
        if is_resyncing {
            script.hold_peer_requests();
            script.start_nodes(&[C]);
            script.wait_until("the resync", |script| !script.get_summary(C).is_intact());
        }
        let id = script.submit_write(1);
        script.write_block(2);
        script.run_for(2 * SECOND);
        script.release_messages();
        script.start_nodes(&[C]);
        assert!(script.wait_for_acknowledgement(id));
        script.assert_snapshots_are_whole();
    }
}

#[test]
fn deletion_of_the_snapshot_ends_the_wait_for_an_absent_replica() {
    let mut script = Script::start_with_snapshot();
    script.inject_fault(Fault::ShutDownNode(C));
    script.lose_blocks_without_c(&[1]);
    script.start_nodes(&[A, B]);
    script.attach_writer();
    let id = script.submit_write(1);
    assert!(!script.wait_for_acknowledgement(id));
    assert_eq!(script.get_record().snapshots.blocking_snapshots, [script.get_snapshot(0).id]);
    script.request_snapshot_deletion("first");
    assert!(script.wait_for_acknowledgement(id));
}

#[test]
fn status_names_all_snapshots_that_block_a_write_and_no_other() {
    let mut script = Script::start_with_snapshot();
    script.write_block(1);
    for (name, count) in [("second", 2), ("third", 3)] {
        script.request_snapshot(name);
        script.wait_for_snapshot_count(count);
    }
    script.inject_fault(Fault::ShutDownNode(C));
    script.lose_blocks_without_c(&[1]);
    script.start_nodes(&[A, B]);
    script.attach_writer();
    let id = script.submit_write(1);
    script.wait_until("the report", |it| !it.get_record().snapshots.blocking_snapshots.is_empty());
    let actual = BTreeSet::from_iter(script.get_record().snapshots.blocking_snapshots.clone());
    assert_eq!(actual, [1, 2].map(|index| script.get_snapshot(index).id).into());
    ["second", "third"].into_iter().for_each(|name| script.request_snapshot_deletion(name));
    assert!(script.wait_for_acknowledgement(id));
    script.start_nodes(&[C]);
    script.assert_snapshots_are_whole();
}

/// Seed 312003184 of `disk-faults`. Only C has the newest map's page, which both snapshots need.
#[test]
fn status_names_all_snapshots_for_whose_lost_page_a_resync_waits() {
    let mut script = Script::start_with_snapshot();
    script.request_snapshot("second");
    script.wait_for_snapshot_count(2);
    script.inject_fault(Fault::ShutDownNode(C));
    script.wait_until_in_sync(&[A, B]);
    script.write_block(0);
    script.lose_blocks_without_c(&[script.get_area().get_map_block(1, 0)]);
    script.start_nodes(&[A, C]);
    script.attach_writer();
    script.assert_only_copy_is_kept();
    let replicas = &script.get_record().status.report.replicas;
    let reasons = String::from_iter(replicas.iter().flat_map(|it| it.reason.clone()));
    assert!(reasons.contains("@second)"), "{reasons}");
    ["first", "second"].into_iter().for_each(|name| script.request_snapshot_deletion(name));
    script.wait_until_in_sync(&[A, C]);
}

#[test]
fn status_names_all_snapshots_for_whose_lost_directory_a_resync_waits() {
    let mut script = Script::start_with_snapshot();
    script.request_snapshot("second");
    script.wait_for_snapshot_count(2);
    script.inject_fault(Fault::ShutDownNode(C));
    script.wait_until_in_sync(&[A, B]);
    script.write_block(0);
    script.request_snapshot("third");
    script.wait_for_snapshot_count(3);
    script.lose_blocks_without_c(&script.get_area().get_directory_blocks());
    script.start_nodes(&[A, B, C]);
    script.attach_writer();
    script.assert_resync_waits_for_deletion();
    let replicas = &script.get_record().status.report.replicas;
    let reasons = String::from_iter(replicas.iter().flat_map(|it| it.reason.clone()));
    let has_all_names = reasons.contains("@first") && reasons.contains("@second");
    assert!(has_all_names, "the reason omits a snapshot: {reasons}");
}

/// Known issue: the write would replace the snapshot's last copy of the block, which C has.
#[test]
#[should_panic(expected = "the write waits for the absent replica")]
fn overwrite_of_a_lost_block_needs_no_absent_replica() {
    let mut script = Script::start_with_snapshot();
    script.inject_fault(Fault::ShutDownNode(C));
    script.lose_blocks_without_c(&[1]);
    script.start_nodes(&[A, B]);
    script.attach_writer();
    let id = script.submit_write(1);
    assert!(script.wait_for_acknowledgement(id), "the write waits for the absent replica");
    script.start_nodes(&[C]);
    script.assert_snapshots_are_whole();
}

#[test]
fn disks_that_fail_every_operation_until_their_restart_lose_no_map_page() {
    let mut script = Script::start_with_snapshot();
    script.write_block(0);
    script.unassign_c();
    script.inject_fault(Fault::WipeDisk(C));
    script.run_for(60 * SECOND);
    for node in [A, B] {
        script.inject_fault(Fault::SetReadErrorPercent(node, 100));
        script.inject_fault(Fault::FailNextWrite(node));
    }
    let id = script.submit_write(1);
    script.run_for(SECOND);
    for node in [A, B] {
        script.inject_fault(Fault::KillNode(node));
        script.inject_fault(Fault::SetReadErrorPercent(node, 0));
    }
    script.start_nodes(&[A, B]);
    assert!(script.wait_for_acknowledgement(id));
    script.assign_node(C);
    script.start_nodes(&[C]);
    script.assert_snapshots_are_whole();
}

#[test]
fn writes_that_wait_for_an_absent_replica_block_no_other_write() {
    let mut script = Script::start_with_snapshot();
    script.inject_fault(Fault::ShutDownNode(C));
    script.lose_blocks_without_c(&[1]);
    script.start_nodes(&[A, B]);
    script.attach_writer();
    (0..200).for_each(|_| _ = script.submit_write(1));
    script.write_block(2);
}

/// Leaves a writable volume on A and B, and C stopped. `loss_index` selects what only C can read: a
/// changed map page, a saved block, or a block that was not saved.
fn start_before_restoration(loss_index: usize) -> Script {
    if loss_index == 2 {
        return Script::start_with_lost_entry();
    }
    let mut script = Script::start_with_outdated_replica();
    script.lose_blocks_without_c(&[script.list_dependencies()[1 + loss_index]]);
    script.start_nodes(&[A, B]);
    script.attach_writer();
    script.wait_until_in_sync(&[A, B]);
    script
}

#[test]
fn restoration_survives_a_power_loss_of_its_holder_or_a_source() {
    for (loss_index, node) in (0..3).flat_map(|index| [(index, C), (index, A)]) {
        for step_count in (0..).step_by(5) {
            let mut script = start_before_restoration(loss_index);
            let has_started = Rc::new(Cell::new(false));
            let flag = has_started.clone();
            script.hold_messages(move |channel, message| {
                let request = get_owner_request(channel, message, &[C]);
                flag.set(flag.get() || matches!(request, Some(OwnerRequest::Read { .. })));
                false
            });
            script.start_nodes(&[C]);
            script.wait_until("the first read of C", |_| has_started.get());
            script.run_steps(step_count);
            let is_last = !script.get_summary(C).is_intact();
            script.cut_power(&[node]);
            if step_count % 3 == 0 {
                script.crash_writer();
                script.attach_writer();
            }
            // Each write may wait for C, or replace a block whose entry is still lost.
            BLOCKS.into_iter().chain([1, 2]).for_each(|block| _ = script.submit_write(block));
            script.run_for(2 * SECOND);
            script.start_nodes(&[node]);
            script.assert_snapshots_are_whole();
            for block in BLOCKS {
                let query = Query::Read(script.get_snapshot(0), Extent::from_block(block));
                assert_eq!(script.run_query(query, None), Ok(()), "step_count={step_count}");
            }
            if is_last {
                break;
            }
        }
    }
}

/// Leaves C stopped, and the first snapshot's page and its checksum corrupt on A and B.
fn lose_page_and_checksum(script: &mut Script) {
    script.request_snapshot("second");
    script.wait_for_snapshot_count(2);
    // These writes make the nodes merge the page's checksum into their tables.
    (3..LONG_RUN_BLOCKS).for_each(|block| _ = script.write_block(block));
    script.release_writer();
    script.run_for(60 * SECOND);
    let block = script.get_area().get_map_block(0, 0);
    for node in [A, B] {
        for corruption in [Corruption::DataBit, Corruption::ChecksumBit] {
            script.inject_fault(Fault::CorruptBlock { node, volume: 0, block, corruption });
        }
    }
    script.cut_power(&[A, B]);
    script.start_nodes(&[A, B]);
    script.attach_writer();
    script.wait_until_in_sync(&[A, B]);
    script.scrub_volume();
    assert!(script.get_record().status.lost_blocks.extents.contains(&Extent::from_block(block)));
}

/// C cannot read block 2, so only its page shows that the snapshot has the volume's block.
#[test]
fn restoration_keeps_an_unchanged_page_whose_checksum_the_sources_have_lost() {
    let mut script = Script::start_with_snapshot();
    script.write_block(0);
    script.corrupt_copies(&[(C, 2)], Corruption::DataBit);
    script.inject_fault(Fault::ShutDownNode(C));
    script.attach_writer();
    lose_page_and_checksum(&mut script);
    script.start_nodes(&[C]);
    script.wait_until_in_sync(&[A, B, C]);
    script.scrub_volume();
    assert_eq!(script.read_first_snapshot(None), Ok(()));
    script.assert_snapshots_are_whole();
}

/// The page of C lacks the entry of block 1, so it would give the snapshot a later write.
#[test]
fn restoration_does_not_revert_a_changed_page_whose_checksum_the_sources_have_lost() {
    let mut script = Script::start_with_snapshot();
    script.write_block(0);
    script.run_for(60 * SECOND);
    script.inject_fault(Fault::ShutDownNode(C));
    script.write_block(1);
    lose_page_and_checksum(&mut script);
    script.start_nodes(&[C]);
    script.assert_snapshots_are_whole();
}

/// Seed 94206628. B stays down, so writes need the resync of C.
#[test]
fn writes_do_not_wait_for_a_saved_block_whose_checksum_the_only_source_has_lost() {
    let mut script = Script::start_with_outdated_replica();
    // The checksums of these saved blocks are not in the table page of the directory and the maps.
    let area = script.get_area();
    let addresses = area.first_block + 256..area.end_block - 256;
    let blocks = script.simulation.cluster.get_oracle(0).list_snapshot_blocks();
    let block = { blocks }.find(|block| addresses.contains(block)).unwrap();
    script.release_writer();
    script.run_for(60 * SECOND);
    for corruption in [Corruption::DataBit, Corruption::ChecksumBit] {
        script.inject_fault(Fault::CorruptBlock { node: A, volume: 0, block, corruption });
    }
    script.cut_power(&[A, B]);
    script.start_nodes(&[A, C]);
    script.attach_writer();
    script.run_for(10 * SECOND);
    assert!(script.are_in_sync(&[A, C]), "the resync of C waits for B");
    script.write_block(0);
    script.scrub_volume();
    for (node, block) in (0..LONG_RUN_BLOCKS).flat_map(|block| [(A, block), (C, block)]) {
        let query = Query::Read(script.get_snapshot(0), Extent::from_block(block));
        assert_eq!(script.run_query(query, Some(node)), Ok(()), "node={node}, block={block}");
    }
    script.start_nodes(&[B]);
    script.assert_snapshots_are_whole();
}

/// The crashed owner's write supplies a repair of the directory, which no read-only owner can send.
/// Until the snapshots are listed, none can be deleted for a resync that writes need.
#[test]
fn read_only_owner_lists_the_snapshots_while_a_repair_of_the_directory_is_queued() {
    let mut script = Script::start_with_outdated_replica();
    script.run_for(SECOND);
    // A creation writes the header, the directory and its copy.
    let end_sequence = script.get_summary(A).sequence + 3;
    script.request_snapshot("second");
    script.wait_until("the creation is stored", |script| {
        [A, B].iter().all(|&node| script.get_summary(node).sequence >= end_sequence)
    });
    script.crash_writer();
    script.run_for(60 * SECOND);
    let (block, corruption) = (script.get_area().get_directory_block(), Corruption::DataBit);
    for node in [A, B] {
        script.inject_fault(Fault::CorruptBlock { node, volume: 0, block, corruption });
    }
    script.update_record(|record| record.specification.min_write_replicas = 3);
    script.rebuild_lost_record();
    script.wait_until("the snapshots are listed", |it| !it.get_record().snapshots.is_unconfirmed);
    let list = &script.get_record().snapshots;
    assert_eq!((list.published.len(), list.damaged.len(), list.is_provisional), (2, 0, true));
}
