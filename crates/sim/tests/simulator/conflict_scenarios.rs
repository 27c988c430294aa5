//! Blocks whose valid copies disagree: their marks on the replicas, and the migration of the lists
//! that earlier formats kept in the record.

use fastrand::Rng;
use mirrorvol_core::{
    block::{Checksums, Extent},
    message::OwnerRequest,
    replica::{Content, ReplicaRecord},
    snapshot::SnapshotReadError,
};
use mirrorvol_sim::{
    cluster::Process,
    content::{BLOCK_SECTORS, Stamp},
    naming::NodeIndex,
    oracle::{Operation, OperationKind},
    simulation::{Fault, Query},
};

use crate::{
    script::{A, B, BLOCKS, C, SECOND, Script, get_owner_request},
    scrub_scenarios::{
        BLOCK, apply_as_resync, install_verified_block, install_verified_copy,
        rebuild_from_replicas, record_conflict, start_with_migrated_volume,
    },
};

impl Script {
    /// Returns the bytes of `BLOCK` on each node that has marked it.
    pub fn list_marked_stamps(&self) -> [Option<Stamp>; 3] {
        [A, B, C].map(|node| self.simulation.cluster.get_oracle(0).find_marked_stamp(node, BLOCK))
    }

    fn hold_marks(&mut self, nodes: &'static [NodeIndex]) {
        self.hold_messages(move |channel, message| {
            matches!(get_owner_request(channel, message, nodes),
                Some(OwnerRequest::Write { write, .. }) if write.content == Content::ConflictMark)
        });
    }

    /// Attaches a writer, and stops as soon as the record names it.
    fn claim_volume(&mut self) {
        let epoch = self.get_record().membership.epoch;
        self.run_for(SECOND / 100);
        self.attach_writer();
        self.wait_until("the claim", |script| script.get_record().membership.epoch > epoch);
    }

    fn list_conflict_in_format_4(&mut self) {
        self.update_record(|record| {
            record.status.lost_blocks.block_count = 1;
            record.status.lost_blocks.extents = vec![Extent::from_block(BLOCK)];
            record.status.lost_blocks.format_4_conflicts.insert_range(BLOCK..BLOCK + 1);
        });
    }

    /// Restarts all nodes, so that `expected` is compared with their disks.
    #[track_caller]
    fn assert_conflict_remains(&mut self, expected: [Stamp; 3]) {
        self.wait_until_in_sync(&[A, B, C]);
        self.run_for(5 * SECOND);
        self.cut_power(&[A, B, C]);
        self.start_nodes(&[A, B, C]);
        self.wait_until_in_sync(&[A, B, C]);
        self.scrub_volume();
        record_conflict(self);
        assert_eq!(
            (self.read_block(BLOCK), self.get_record().status.lost_blocks.block_count),
            (None, 1)
        );
        assert_eq!(self.list_marked_stamps(), expected.map(Some));
    }

    #[track_caller]
    fn assert_overwrite_recovers(&mut self) {
        let stamp = self.write_block(BLOCK);
        self.wait_until("the recovery", |it| {
            it.get_record().status.lost_blocks == Default::default()
        });
        self.assert_converged(&[(BLOCK, stamp)]);
    }

    fn read_snapshot_block(
        &mut self,
        block: u64,
        node: Option<NodeIndex>,
    ) -> Result<(), SnapshotReadError> {
        self.run_query(Query::Read(self.get_snapshot(0), Extent::from_block(block)), node)
    }
}

/// Returns a volume on which A has an old `BLOCK`, and the stamps of the three copies.
fn start_with_hidden_conflict(seed: u64, is_old_block_zero: bool) -> (Script, [Stamp; 3]) {
    let mut script = Script::start(seed);
    let old = if is_old_block_zero { Stamp::ZERO } else { script.write_block(BLOCK) };
    let current = script.write_block(BLOCK);
    script.run_for(30 * SECOND);
    install_verified_block(&mut script, A, old);
    record_conflict(&mut script);
    (script, [old, current, current])
}

fn start_with_marked_conflict(is_old_block_zero: bool) -> (Script, [Stamp; 3]) {
    let (mut script, stamps) = start_with_hidden_conflict(1, is_old_block_zero);
    script.scrub_volume();
    script.run_for(30 * SECOND);
    (script, stamps)
}

fn start_with_format_4_conflict() -> (Script, [Stamp; 3]) {
    let (mut script, stamps) = start_with_hidden_conflict(1, false);
    script.release_writer();
    script.list_conflict_in_format_4();
    (script, stamps)
}

#[test]
fn resync_keeps_the_copy_of_a_conflicting_block() {
    let (mut script, stamps) = start_with_marked_conflict(false);
    script.inject_fault(Fault::ShutDownNode(B));
    script.write_block(BLOCKS[1]);
    script.inject_fault(Fault::ShutDownNode(C));
    script.start_nodes(&[B]);
    script.write_block(BLOCKS[1]);
    script.start_nodes(&[C]);
    script.assert_conflict_remains(stamps);
}

#[test]
fn replica_that_missed_the_mark_gets_it_and_keeps_its_copy() {
    let (mut script, stamps) = start_with_hidden_conflict(1, false);
    script.cut_power(&[C]);
    script.write_block(BLOCKS[1]);
    script.scrub_volume();
    script.release_writer();
    script.start_nodes(&[C]);
    script.attach_writer();
    script.assert_conflict_remains(stamps);
}

#[test]
fn replacement_of_disks_does_not_end_a_conflict() {
    for is_old_block_zero in [false, true] {
        let (mut script, [old, ..]) = start_with_marked_conflict(is_old_block_zero);
        for node in [B, C] {
            script.inject_fault(Fault::WipeDisk(node));
        }
        script.start_nodes(&[B, C]);
        script.assert_conflict_remains([old, Stamp::ZERO, Stamp::ZERO]);
        script.assert_overwrite_recovers();
    }
}

/// As after a resync whose owner has crashed before it could sequence the mark.
#[test]
fn mark_on_one_member_spreads_and_is_not_repaired() {
    let mut script = Script::start(1);
    let stamp = script.write_block(BLOCK);
    script.run_for(3 * SECOND);
    let (extents, checksums) = (vec![Extent::from_block(BLOCK)], Checksums::from_conflicts(1));
    apply_as_resync(&mut script, B, ReplicaRecord::SetChecksums { extents, checksums });
    script.simulation.cluster.get_oracle_mut(0).record_old_copy(B, BLOCK, stamp);
    record_conflict(&mut script);
    // The reads rotate among the members.
    assert!((0..6).any(|_| script.read_block(BLOCK).is_none()));
    script.wait_until("the marks", |it| it.list_marked_stamps() == [Some(stamp); 3]);
}

#[test]
fn partial_write_of_a_marked_block_fails() {
    let (mut script, stamps) = start_with_marked_conflict(false);
    let sectors = BLOCK * BLOCK_SECTORS..BLOCK * BLOCK_SECTORS + 1;
    let id =
        script.submit_operation(script.host, Operation { kind: OperationKind::Write, sectors });
    assert!(!script.wait_for_acknowledgement(id));
    script.assert_conflict_remains(stamps);
}

#[test]
fn overwrite_of_a_conflict_needs_no_metadata_and_outlasts_its_owner() {
    let (mut script, _) = start_with_marked_conflict(false);
    script.inject_fault(Fault::WipeDisk(A));
    script.write_block(BLOCKS[1]);
    script.cut_off_host(script.host, &[Process::Metadata]);
    let stamp = script.write_block(BLOCK);
    script.crash_writer();
    script.start_nodes(&[A]);
    script.attach_writer();
    script.assert_converged(&[(BLOCK, stamp)]);
}

#[test]
fn resync_copies_an_overwritten_conflict_that_the_record_still_lists() {
    let (mut script, _) = start_with_marked_conflict(false);
    script.inject_fault(Fault::WipeDisk(A));
    script.write_block(BLOCKS[1]);
    script.cut_off_host(script.host, &[Process::Metadata]);
    let id = script.submit_write(BLOCK);
    script.run_for(SECOND);
    script.start_nodes(&[A]);
    script.wait_until("the resync", |script| script.get_count("resync: started") > 0);
    script.run_for(SECOND);
    assert_eq!(script.get_stored_stamp(A, BLOCK), Stamp::from_request(id));
}

#[test]
fn overwritten_conflict_is_readable_after_a_restore_and_a_new_disk() {
    let (mut script, _) = start_with_marked_conflict(false);
    let backup = script.simulation.cluster.read_record(0);
    let stamp = script.write_block(BLOCK);
    script.run_for(SECOND);
    script.crash_writer();
    script.inject_fault(Fault::WipeDisk(A));
    script.simulation.cluster.restore_record(0, backup);
    script.replace_disk(A);
    script.start_nodes(&[A]);
    script.attach_writer();
    script.wait_until_in_sync(&[A, B, C]);
    script.run_for(5 * SECOND);
    assert_eq!(script.get_record().status.lost_blocks.extents, [], "the overwritten block is lost");
    script.assert_converged(&[(BLOCK, stamp)]);
}

#[test]
fn single_member_serves_no_conflict_after_a_loss_of_the_metadata() {
    let (mut script, _) = start_with_marked_conflict(false);
    let intact = script.write_block(BLOCKS[1]);
    script.wait_for_announcement(&[A]);
    script.abandon_writer();
    rebuild_from_replicas(&mut script, None);
    script.cut_power(&[B, C]);
    script.attach_writer();
    assert_eq!((script.read_block(BLOCK), script.read_block(BLOCKS[1])), (None, Some(intact)));
}

#[test]
fn comparison_is_repeated_if_its_owner_crashes_before_the_mark_is_stored() {
    let (mut script, _) = start_with_migrated_volume(A);
    script.hold_marks(&[A, B, C]);
    script.attach_writer();
    script.run_for(SECOND);
    assert!(!script.get_record().membership.are_members_compared);
    script.abandon_writer();
    script.attach_writer();
    assert_eq!(script.read_block(BLOCK), None);
    script.wait_until("the marks", |it| it.list_marked_stamps().iter().all(Option::is_some));
}

#[test]
fn conflict_of_format_4_is_marked_although_only_its_old_copy_remains() {
    let (mut script, [old, ..]) = start_with_format_4_conflict();
    for node in [B, C] {
        script.inject_fault(Fault::WipeDisk(node));
    }
    script.start_nodes(&[B, C]);
    script.attach_writer();
    assert_eq!(script.read_block(BLOCK), None);
    script.assert_conflict_remains([old, Stamp::ZERO, Stamp::ZERO]);
    assert!(!script.get_record().status.lost_blocks.has_unmigrated_conflicts());
    script.assert_overwrite_recovers();
}

/// No mark can be sequenced until B has been resynced from A, which has the old copy.
#[test]
fn resync_of_a_read_only_volume_keeps_the_copy_of_an_unmarked_conflict() {
    let (mut script, stamps) = start_with_hidden_conflict(1, false);
    script.cut_power(&[B]);
    script.write_block(BLOCKS[1]);
    script.release_writer();
    script.list_conflict_in_format_4();
    script.cut_power(&[C]);
    script.start_nodes(&[B]);
    script.attach_writer();
    script.wait_until_in_sync(&[A, B]);
    script.start_nodes(&[C]);
    script.assert_conflict_remains(stamps);
}

#[test]
fn overwrite_of_a_format_4_conflict_waits_until_the_record_lacks_it() {
    let (mut script, _) = start_with_format_4_conflict();
    script.hold_marks(&[A, B, C]);
    script.attach_writer();
    script.wait_until_in_sync(&[A, B, C]);
    script.cut_off_host(script.host, &[Process::Metadata]);
    script.release_messages();
    let id = script.submit_write(BLOCK);
    assert!(!script.wait_for_acknowledgement(id));
    script.reconnect_host(script.host, &[Process::Metadata]);
    assert!(script.wait_for_acknowledgement(id));
    script.crash_writer();
    script.attach_writer();
    script.assert_converged(&[(BLOCK, Stamp::from_request(id))]);
}

#[test]
fn rebuild_from_a_backup_of_format_4_marks_no_overwritten_block() {
    let (mut script, _) = start_with_format_4_conflict();
    let backup = script.get_record().clone();
    script.attach_writer();
    let stamp = script.write_block(BLOCK);
    script.run_for(SECOND);
    script.abandon_writer();
    rebuild_from_replicas(&mut script, Some(&backup));
    script.attach_writer();
    script.assert_converged(&[(BLOCK, stamp)]);
}

#[test]
fn extent_of_format_3_leaves_a_mark_only_on_its_conflict() {
    let (mut script, stamps) = start_with_hidden_conflict(1, false);
    let intact = script.write_block(BLOCK + 1);
    script.release_writer();
    let extent = Extent::from_range(BLOCK..BLOCK + 8);
    script.update_record(|record| record.status.lost_blocks.format_3_conflicts = vec![extent]);
    script.attach_writer();
    assert_eq!(script.read_block(BLOCK), None);
    script.assert_conflict_remains(stamps);
    assert_eq!(script.read_block(BLOCK + 1), Some(intact));
    assert!(!script.get_record().status.lost_blocks.has_unmigrated_conflicts());
}

/// A and C have lost the write of the snapshot's `BLOCK`. C misses the mark.
#[test]
fn replica_without_the_mark_neither_serves_nor_restores_the_old_block_of_a_snapshot() {
    for (is_saved, is_old_block_zero) in [(false, false), (false, true), (true, false)] {
        let mut script = Script::start(1);
        let old = if is_old_block_zero { Stamp::ZERO } else { script.write_block(BLOCK) };
        script.write_block(BLOCK);
        script.request_snapshot("first");
        script.wait_for_snapshot_count(1);
        let mut address = BLOCK;
        if is_saved {
            script.write_block(BLOCK);
            address = script.get_first_saved_block();
        }
        script.run_for(3 * SECOND);
        [A, C].into_iter().for_each(|node| install_verified_copy(&mut script, node, address, old));
        record_conflict(&mut script);
        script.write_block(BLOCKS[1]);
        script.run_for(30 * SECOND);
        script.cut_power(&[C]);
        // The restoration examines the map pages that have changed since.
        script.write_block(BLOCK + 2);
        script.scrub_volume();
        script.release_writer();
        script.start_nodes(&[C]);

        let expected = Err(SnapshotReadError::Corrupt { block: BLOCK });
        // Each query begins with a random replica. The oracle requires `BLOCK` among the data.
        for _ in 0..8 {
            assert_eq!(script.read_snapshot_block(BLOCK, None), expected);
            assert_eq!(script.run_query(Query::FindData(script.get_snapshot(0)), None), Ok(()));
        }
        assert_eq!(script.read_snapshot_block(BLOCK + 1, Some(C)), Ok(()));
        script.attach_writer();
        script.wait_until_in_sync(&[A, B, C]);
        script.scrub_volume();
        assert_eq!(script.read_snapshot_block(BLOCK, None), expected);
    }
}

/// One fault at a time strikes at a random step of the marking or the recovery from the last one.
#[test]
fn conflict_stays_unreadable_and_keeps_its_copies_under_random_faults() {
    for seed in 0..150 {
        let mut random = Rng::with_seed(seed);
        let (mut script, stamps) = start_with_hidden_conflict(seed, random.bool());
        script.release_writer();
        match seed % 3 {
            0 => script.update_record(|record| record.membership.are_members_compared = false),
            1 => script.list_conflict_in_format_4(),
            _ => {
                script.attach_writer();
                script.scrub_volume();
                script.release_writer();
            }
        }
        script.claim_volume();
        for _ in 0..5 {
            script.run_for(SECOND / 10_000 * random.u32(0..100));
            // An uncompared volume needs the only old copy to find its conflict.
            let node = random.usize(if seed % 3 == 0 { B } else { A }..=C);
            match random.u8(0..4) {
                0 => {
                    script.abandon_writer();
                    script.claim_volume();
                }
                1 => script.break_connection(script.host, node),
                choice => {
                    script.cut_power(&[node]);
                    if choice == 2 {
                        script.submit_write(BLOCKS[1]);
                        script.run_for(SECOND / 10);
                    }
                    script.start_nodes(&[node]);
                }
            }
            record_conflict(&mut script);
            if random.bool() {
                assert_eq!(script.read_block(BLOCK), None, "seed={seed}");
            }
        }
        println!("seed={seed}");
        script.assert_conflict_remains(stamps);
        script.assert_overwrite_recovers();
    }
}
