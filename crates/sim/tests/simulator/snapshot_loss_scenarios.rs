//! Damaged snapshots, lost blocks of the snapshot area, and the guest's independence of both.

use std::{cell::Cell, collections::BTreeSet, rc::Rc};

use mirrorvol_core::{
    block::{Blocks, Checksum, Extent, MAX_MESSAGE_BLOCKS, ZERO_BLOCK},
    coordinator::IoError,
    counter::Epoch,
    message::{OwnerRequest, PeerRequest, Request},
    rebuild::{RebuildInput, rebuild_record},
    record::{Availability, ReplicaState},
    replica::ReplicaRecord,
    snapshot::{SnapshotArea, SnapshotReadError, request_creation},
    store::Store,
};
use mirrorvol_sim::{
    cluster::{Channel, Message, Process},
    content::BLOCK_SECTORS,
    naming::get_node_name,
    oracle::{Operation, OperationKind},
    simulation::{Corruption, Fault, NodeDelay, Query},
};

use crate::script::{A, B, C, SECOND, Script, expect_no_violation, get_owner_request};

/// The blocks that the first page of a map describes.
const FIRST_PAGE: Extent = Extent { first_block: 0, block_count: 1024 };

impl Script {
    /// Corrupts `blocks` on every node, and attaches a new writer.
    fn lose_blocks(&mut self, blocks: &[u64]) {
        let copies = blocks.iter().flat_map(|&block| [A, B, C].map(|node| (node, block)));
        self.corrupt_copies(&Vec::from_iter(copies), Corruption::DataBit);
        self.attach_writer();
        self.wait_until_in_sync(&[A, B, C]);
    }

    pub fn scrub_volume(&mut self) {
        self.update_record(|record| record.specification.scrub_request += 1);
        self.wait_until("the scrub", |script| {
            script.get_record().status.last_scrub.request
                == script.get_record().specification.scrub_request
        });
    }

    /// Returns the reported extents of each snapshot, once the owner is idle.
    fn list_lost_extents(&mut self) -> Vec<Vec<Extent>> {
        self.run_for(SECOND);
        let list = &self.get_record().snapshots;
        assert!(!list.is_unconfirmed, "{list:?}");
        expect_no_violation(self.simulation.cluster.get_oracle(0).check_snapshot_list());
        list.published.iter().map(|snapshot| list.list_lost_extents(snapshot)).collect()
    }

    fn list_damage(&mut self) -> Vec<bool> {
        self.list_lost_extents();
        let list = &self.get_record().snapshots;
        list.published.iter().map(|snapshot| list.is_damaged(snapshot)).collect()
    }

    /// Returns whether each of blocks 0 to 2 of the snapshot is readable. The oracle checks the data.
    fn list_readable_blocks(&mut self, index: usize) -> [bool; 3] {
        [0, 1, 2].map(|block| {
            let query = Query::Read(self.get_snapshot(index), Extent::from_block(block));
            match self.run_query(query, None) {
                Ok(()) => true,
                Err(SnapshotReadError::Corrupt { .. }) => false,
                Err(error) => panic!("block {block}: {error}"),
            }
        })
    }

    /// Deletes the only snapshot. The volume then has no lost block, and its next snapshot is whole.
    fn assert_deletion_recovers(&mut self) {
        let name = self.get_snapshot(0).name;
        self.request_snapshot_deletion(name.as_str());
        self.wait_for_snapshot_count(0);
        self.assert_next_snapshot_is_whole();
    }

    fn assert_next_snapshot_is_whole(&mut self) {
        self.request_snapshot("next");
        self.wait_for_snapshot_count(1);
        (0..3).for_each(|block| _ = self.write_block(block));
        self.scrub_volume();
        assert_eq!(self.list_lost_extents(), [[]]);
        assert_eq!(self.list_readable_blocks(0), [true; 3]);
        assert_eq!(self.get_record().status.lost_blocks.extents, []);
    }

    /// Crashes the writer, and replaces the record with one that only the replicas determine.
    pub fn rebuild_lost_record(&mut self) {
        self.crash_writer();
        self.update_record(|record| record.snapshots = Default::default());
        self.update_record(|record| record.snapshots.note_rebuild());
        self.attach_writer();
    }

    /// Leaves only C running, with the volume's new blocks but without their saved content.
    fn start_with_partial_replica() -> Self {
        let mut script = Self::start_with_outdated_replica();
        script.hold_messages(|_, message| match message {
            Message::Request(Request::Peer { body: PeerRequest::Pull { extents }, .. }) => {
                extents[0].first_block >= MAX_MESSAGE_BLOCKS
            }
            _ => false,
        });
        script.start_nodes(&[C]);
        script.run_for(2 * SECOND);
        script.cut_power(&[A, B]);
        script.abandon_writer();
        script
    }
}

#[test]
fn damage_survives_a_repeated_promotion_and_a_rebuild() {
    let mut script = Script::start_with_partial_replica();
    let snapshot = script.get_snapshot(0);
    script.force_promote(C);
    script.wait_until("C is intact", |script| script.get_summary(C).is_intact());
    script.crash_writer();
    script.run_for(SECOND);
    script.inject_fault(Fault::KillNode(C));
    script.start_nodes(&[C]);
    let query = Query::Read(snapshot, Extent::from_block(0));
    assert!(script.run_query(query, Some(C)).is_err());

    script.force_promote(C);
    assert_eq!(script.list_damage(), [true]);
    script.rebuild_lost_record();
    assert_eq!(script.list_damage(), [true]);

    script.start_nodes(&[A, B]);
    script.wait_until_quarantined(&[A, B]);
    expect_no_violation(script.simulation.discard_quarantined(0));
    script.wait_until_in_sync(&[A, B, C]);
    script.write_block(0);
    script.rebuild_lost_record();
    assert_eq!(script.list_damage(), [true]);
    script.assert_deletion_recovers();
}

/// The owner has no session with C when it repeats the swap that commits the promotion. After a
/// restart of etcd it repeats no swap, and the operator's second promotion is the first to commit.
#[test]
fn damage_is_recorded_although_etcd_and_the_node_restart_during_the_promotion() {
    for restarts_etcd in [false, true] {
        let mut script = Script::start_with_partial_replica();
        script.host += 1;
        // An unanswered earlier swap would keep the owner from sending the commit.
        script.hold_messages(|channel, message| {
            matches!(get_owner_request(channel, message, &[C]), Some(OwnerRequest::Prepare(_)))
        });
        expect_no_violation(script.simulation.start_owner(script.host, Some(C)));
        script.run_for(SECOND / 10);
        script.release_messages();
        script.wait_until("the proposal", |script| script.get_summary(C).prepared.is_some());
        script.cut_off_host(script.host, &[Process::Metadata]);
        script.run_for(SECOND / 10);
        script.inject_fault(Fault::KillNode(C));
        if restarts_etcd {
            script.simulation.cluster.restart_metadata();
        }
        script.run_for(10 * SECOND);
        script.reconnect_host(script.host, &[Process::Metadata]);
        script.run_for(5 * SECOND);
        script.start_nodes(&[C]);
        script.run_for(5 * SECOND);
        assert_eq!(script.get_record().membership.last_forced_epoch > Epoch::ZERO, !restarts_etcd);
        script.crash_writer();
        script.force_promote(C);
        assert_eq!(script.list_damage(), [true]);
    }
}

/// The promoted node can fail before any owner has read its directory.
#[test]
fn commit_that_promotes_a_partial_replica_lists_its_snapshots_as_damaged() {
    let mut script = Script::start_with_partial_replica();
    script.host += 1;
    script.simulation.start_owner(script.host, Some(C)).unwrap();
    script.wait_until("the commit", |script| {
        script.get_record().membership.last_forced_epoch > Epoch::ZERO
    });
    script.cut_power(&[C]);
    script.run_for(10 * SECOND);
    let list = &script.get_record().snapshots;
    assert!(list.is_damaged(&list.published[0]), "the damaged snapshot is listed as ready");

    script.start_nodes(&[C]);
    script.abandon_writer();
    script.force_promote(C);
    assert_eq!(script.list_damage(), [true]);
}

/// Outside the fault model: a resync overwrites its target in place, so no intact replica remains.
#[test]
fn loss_of_all_sources_during_a_resync_makes_snapshot_reads_fail() {
    let mut script = Script::start_with_partial_replica();
    script.force_promote(C);
    assert_eq!(script.list_damage(), [true]);
    assert!(script.read_first_snapshot(None).is_err());
}

#[test]
fn snapshot_stays_intact_in_a_rebuild_past_the_retained_generations() {
    let mut script = Script::start_with_snapshot();
    script.release_writer();
    script.attach_writer();
    script.wait_until_in_sync(&[A, B, C]);
    script.release_writer();
    let replicas = [A, B, C].map(|node| {
        let node = script.simulation.cluster.get_node(node).unwrap();
        let mut details = node.describe_replica(script.get_record().volume.id).unwrap();
        // This is the lineage after 4,096 generations, which would take seconds to simulate.
        details.summary.lineage = details.summary.lineage.iter().skip(1).cloned().collect();
        details
    });
    let input = RebuildInput {
        min_epoch: Default::default(),
        kept_generations: &[],
        term: Default::default(),
        record: None,
        replicas: &replicas,
        answered_nodes: &[A, B, C].map(get_node_name).into(),
        absent_nodes: &BTreeSet::new(),
        lost_nodes: &BTreeSet::new(),
    };
    let rebuilt = rebuild_record(&input).unwrap();
    script.update_record(|record| record.snapshots = rebuilt.snapshots);
    script.attach_writer();
    assert_eq!(script.list_damage(), [false]);
    assert_eq!(script.list_readable_blocks(0), [true; 3]);
}

/// Seed 502005 of `restores`. C has no snapshot, so the copy of its directory is zero.
#[test]
fn corrupt_directory_of_a_promoted_replica_revives_no_snapshot_of_the_replaced_history() {
    let mut script = Script::start_with_snapshot();
    script.request_snapshot_deletion("first");
    script.wait_for_snapshot_count(0);
    script.run_for(60 * SECOND);
    let (block, corruption) = (script.get_area().get_directory_block(), Corruption::DataBit);
    script.inject_fault(Fault::CorruptBlock { node: C, volume: 0, block, corruption });
    script.inject_fault(Fault::ShutDownNode(C));
    script.wait_until_in_sync(&[A, B]);
    script.request_snapshot("second");
    script.wait_for_snapshot_count(1);
    script.cut_power(&[A, B]);
    script.abandon_writer();
    script.start_nodes(&[C]);
    script.force_promote(C);
    assert_eq!(script.list_damage(), [false; 0]);
}

#[test]
fn damage_leaves_with_the_discarded_history() {
    let mut script = Script::start_with_partial_replica();
    script.force_promote(C);
    assert_eq!(script.list_damage(), [true]);
    script.start_nodes(&[A, B]);
    script.wait_until_quarantined(&[A, B]);
    script.crash_writer();
    script.force_promote(A);
    assert_eq!(script.list_damage(), [false]);

    script.wait_until_quarantined(&[B, C]);
    expect_no_violation(script.simulation.discard_quarantined(0));
    script.wait_until_in_sync(&[A, B, C]);
    assert_eq!(script.read_first_snapshot(Some(C)), Ok(()));
}

#[test]
fn damage_in_a_record_of_format_2_moves_to_the_directory() {
    let mut script = Script::start_with_snapshot();
    script.release_writer();
    script.attach_writer();
    script.request_snapshot("second");
    script.wait_for_snapshot_count(2);
    script.release_writer();
    let list_damage = |script: &Script| {
        let list = &script.get_record().snapshots;
        Vec::from_iter(list.published.iter().map(|snapshot| list.is_damaged(snapshot)))
    };
    script.update_record(|record| record.snapshots.format_2_damage_epoch = record.membership.epoch);
    assert_eq!(list_damage(&script), [true, false]);

    script.attach_writer();
    script.wait_for_snapshot_count(2);
    assert_eq!(script.get_record().snapshots.format_2_damage_epoch, Epoch::ZERO);
    script.rebuild_lost_record();
    script.wait_for_snapshot_count(2);
    assert_eq!(list_damage(&script), [true, false]);
    script.write_block(0);
    script.request_snapshot_deletion("first");
    script.wait_for_snapshot_count(1);
    assert_eq!(script.list_readable_blocks(0), [true; 3]);
}

/// Format 2 kept the damage of C's promotion in the record.
#[test]
fn damage_in_a_record_of_format_2_leaves_with_the_discarded_history() {
    let mut script = Script::start_with_partial_replica();
    script.force_promote(C);
    script.start_nodes(&[A, B]);
    script.wait_until_quarantined(&[A, B]);
    script.crash_writer();
    script.update_record(|it| it.snapshots.format_2_damage_epoch = it.membership.last_forced_epoch);
    script.force_promote(A);
    assert_eq!(script.list_damage(), [false]);
}

/// Promotes the intact replica C alone, which leaves the volume read-only.
fn promote_intact_replica(script: &mut Script) {
    script.release_writer();
    script.cut_power(&[A, B]);
    script.force_promote(C);
    script.run_for(SECOND);
    script.crash_writer();
}

/// Format 2 wrote no copy of the directory, and only its record showed whether C was intact. With
/// `has_upgraded_owner`, an owner of this format has opened C before the loss of that record.
fn count_damaged_snapshots_after_rebuild(
    mut script: Script,
    is_format_2: bool,
    has_upgraded_owner: bool,
) -> usize {
    promote_intact_replica(&mut script);
    let volume = script.get_record().volume.id;
    if is_format_2 {
        let extents = vec![Extent::from_block(script.get_area().get_directory_blocks()[1])];
        let blocks = Blocks::from_iter([(Checksum::ZERO, &ZERO_BLOCK[..])]);
        let store = script.simulation.cluster.get_store_mut(C).unwrap();
        store.append_record(volume, ReplicaRecord::Install { extents, blocks });
    }
    let mut details =
        script.simulation.cluster.get_node(C).unwrap().describe_replica(volume).unwrap();
    details.summary.intact_snapshot_epoch.take_if(|_| !has_upgraded_owner);
    let rebuilt = rebuild_record(&RebuildInput {
        min_epoch: Default::default(),
        kept_generations: &[],
        term: Default::default(),
        record: None,
        replicas: &[details],
        answered_nodes: &[get_node_name(C)].into(),
        absent_nodes: &BTreeSet::new(),
        lost_nodes: &[A, B].map(get_node_name).into(),
    });
    script.update_record(|record| record.snapshots = rebuilt.unwrap().snapshots);
    script.attach_writer();
    script.wait_until("the list", |script| !script.get_record().snapshots.is_unconfirmed);
    script.get_record().snapshots.damaged.len()
}

#[test]
fn rebuild_treats_a_snapshot_of_format_2_as_damaged_by_a_promotion() {
    let count_damaged = |is_format_2| {
        count_damaged_snapshots_after_rebuild(Script::start_with_snapshot(), is_format_2, false)
    };
    assert_eq!([false, true].map(count_damaged), [0, 1]);
}

#[test]
fn rebuild_keeps_an_intact_snapshot_of_format_2_after_a_promotion() {
    let damaged_count =
        count_damaged_snapshots_after_rebuild(Script::start_with_snapshot(), true, true);
    assert_eq!(damaged_count, 0, "an intact snapshot is listed as damaged");
}

/// Format 2 left equal metadata on the replica after an intact and after a mixed promotion.
#[test]
fn rebuild_before_the_first_upgraded_owner_refuses_the_snapshot_of_a_format_2_promotion() {
    let damaged_count =
        count_damaged_snapshots_after_rebuild(Script::start_with_snapshot(), true, false);
    assert_eq!(damaged_count, 1);
}

/// The first promotion precedes any `intact_snapshot_epoch`, like one of format 2.
#[test]
fn rebuild_follows_the_lost_record_about_a_promotion_of_format_2() {
    for is_damaged in [false, true] {
        let mut script = Script::start(1);
        script.release_writer();
        script.force_promote(C);
        script.wait_until_in_sync(&[A, B, C]);
        script.request_snapshot("first");
        script.wait_for_snapshot_count(1);
        script.release_writer();
        script.cut_power(&[A, B]);
        assert_eq!(script.get_summary(C).intact_snapshot_epoch, None);
        if is_damaged {
            script.update_record(|it| {
                it.snapshots.format_2_damage_epoch = it.membership.epoch.get_next()
            });
        }
        script.attach_writer();
        script.run_for(10 * SECOND);
        let damaged_count = count_damaged_snapshots_after_rebuild(script, true, true);
        assert_eq!(damaged_count, usize::from(is_damaged), "is_damaged={is_damaged}");
    }
}

#[test]
fn read_only_volume_lists_its_snapshots_after_a_rebuild() {
    let mut script = Script::start_with_snapshot();
    script.release_writer();
    script.cut_power(&[B, C]);
    script.rebuild_lost_record();
    assert_eq!(script.list_damage(), [false]);
    assert_eq!(script.get_record().status.report.availability, Availability::ReadOnly);
    assert_eq!(script.list_readable_blocks(0), [true; 3]);
}

#[test]
fn lost_directory_and_header_are_restored() {
    let mut script = Script::start_with_snapshot();
    script.write_block(0);
    let (area, expected) = (script.get_area(), script.get_snapshot(0));
    script.lose_blocks(&[area.get_directory_block(), area.get_header_block(0)]);
    script.write_block(1);
    script.rebuild_lost_record();
    assert_eq!(script.list_lost_extents(), [[]]);
    assert_eq!(script.get_snapshot(0), expected);
    assert_eq!(script.list_readable_blocks(0), [true; 3]);
}

#[test]
fn snapshot_without_header_and_record_keeps_its_content() {
    let mut script = Script::start_with_snapshot();
    let block = script.get_area().get_header_block(0);
    script.corrupt_copies(&[A, B, C].map(|node| (node, block)), Corruption::DataBit);
    script.rebuild_lost_record();
    script.write_block(1);
    assert_eq!(script.list_lost_extents(), [[]]);
    assert!(script.get_snapshot(0).name.as_str().starts_with("recovered-"));
    assert_eq!(script.list_readable_blocks(0), [true; 3]);
}

#[test]
fn writes_continue_without_the_directory_and_its_copy() {
    let mut script = Script::start_with_snapshot();
    script.lose_blocks(&script.get_area().get_directory_blocks());
    assert_eq!(script.list_damage(), [true]);
    script.write_block(0);
    script.rebuild_lost_record();
    assert_eq!(script.list_damage(), [true]);
    script.assert_deletion_recovers();
}

#[test]
fn snapshot_survives_transient_read_errors_on_all_members() {
    let mut script = Script::start_with_snapshot();
    // Applies the logs and restarts the nodes, so that reads reach the disks.
    script.corrupt_copies(&[], Corruption::DataBit);
    assert_eq!(script.read_first_snapshot(Some(A)), Ok(()));
    for node in [A, B, C] {
        script.inject_fault(Fault::SetReadErrorPercent(node, 100));
    }
    script.attach_writer();
    script.submit_write(3);
    script.run_for(6 * SECOND);
    for node in [A, B, C] {
        script.inject_fault(Fault::SetReadErrorPercent(node, 0));
    }
    script.wait_until_in_sync(&[A, B, C]);
    script.write_block(2);
    script.scrub_volume();
    let outcome = script.read_first_snapshot(None);
    assert_eq!(outcome, Ok(()), "the snapshot is unreadable after the read errors ended");
}

#[test]
fn snapshot_can_be_deleted_without_the_directory_and_its_copy() {
    let mut script = Script::start_with_snapshot();
    script.lose_blocks(&script.get_area().get_directory_blocks());
    script.assert_deletion_recovers();
}

#[test]
fn directory_that_is_lost_after_the_last_deletion_stops_no_write() {
    let mut script = Script::start_with_snapshot();
    script.request_snapshot_deletion("first");
    script.wait_for_snapshot_count(0);
    let block = script.get_area().get_directory_block();
    script.corrupt_copies(&[A, B, C].map(|node| (node, block)), Corruption::ChecksumSector);
    script.attach_writer();
    script.write_block(0);
    script.assert_next_snapshot_is_whole();
}

/// C is absent, and holds the only valid copies of `blocks`.
fn start_with_absent_copies(list_blocks: impl Fn(&Script) -> Vec<u64>) -> Script {
    let mut script = Script::start_with_snapshot();
    script.write_block(0);
    let copies = list_blocks(&script).into_iter().flat_map(|it| [(A, it), (B, it)]);
    script.corrupt_copies(&Vec::from_iter(copies), Corruption::DataBit);
    script.cut_power(&[C]);
    script.attach_writer();
    script.wait_until_in_sync(&[A, B]);
    script
}

#[test]
fn lost_directory_is_recovered_unless_a_write_has_needed_it() {
    for has_write in [false, true] {
        let mut script = start_with_absent_copies(|it| it.get_area().get_directory_blocks().into());
        assert_eq!(script.list_damage(), [true]);
        if has_write {
            script.write_block(1);
        }
        script.start_nodes(&[C]);
        if has_write {
            script.assert_resync_waits_for_deletion();
        } else {
            script.wait_until_in_sync(&[A, B, C]);
        }
        assert_eq!(script.list_damage(), [has_write]);
        assert_eq!(script.read_first_snapshot(Some(A)).is_err(), has_write);
        assert_eq!(script.read_first_snapshot(Some(C)), Ok(()));
    }
}

/// The page on C lacks the entry for block 1, so its recovery would expose the new content. The
/// blocks come from C's whole snapshot instead.
#[test]
fn write_under_a_lost_page_replaces_that_page() {
    let mut script = start_with_absent_copies(|it| vec![it.get_area().get_map_block(0, 0)]);
    script.write_after_removal_of_c(1);
    assert_eq!(script.list_lost_extents(), [[FIRST_PAGE]]);
    script.start_nodes(&[C]);
    script.wait_until_in_sync(&[A, B, C]);
    script.scrub_volume();
    assert_eq!(script.list_readable_blocks(0), [true; 3]);
    assert_eq!(script.list_lost_extents(), [[]]);
    script.assert_deletion_recovers();
}

#[test]
fn deletion_passes_a_lost_page_to_the_earlier_snapshot() {
    let mut script = Script::start_with_snapshot();
    script.write_block(0);
    script.request_snapshot("second");
    script.wait_for_snapshot_count(2);
    script.write_block(1);
    script.lose_blocks(&[script.get_area().get_map_block(1, 0)]);
    script.scrub_volume();
    let unsaved = Extent::from_range(1..FIRST_PAGE.get_end());
    assert_eq!(script.list_lost_extents(), [[unsaved], [FIRST_PAGE]]);

    script.request_snapshot_deletion("second");
    script.wait_for_snapshot_count(1);
    assert_eq!(script.list_lost_extents(), [[unsaved]]);
    assert_eq!(script.list_readable_blocks(0), [true, false, false]);
    script.assert_deletion_recovers();
}

/// The page is a hole to the merge's search, which ends before the write replaces that page.
#[test]
fn deletion_merges_a_page_that_a_write_replaces_after_the_search() {
    let mut script = Script::start_with_snapshot();
    script.request_snapshot("second");
    script.wait_for_snapshot_count(2);
    script.lose_blocks(&[script.get_area().get_map_block(1, 0)]);
    let sequence = script.get_summary(A).sequence;
    script.hold_writes([A, B, C].map(|node| (node, sequence)));
    script.request_snapshot_deletion("second");
    script.run_for(SECOND / 10);
    let id = script.submit_write(1);
    script.release_messages();
    assert!(script.wait_for_acknowledgement(id));
    script.wait_for_snapshot_count(1);
    assert_eq!(script.list_readable_blocks(0), [false; 3]);
    assert_eq!(script.list_lost_extents(), [[FIRST_PAGE]]);
    script.assert_deletion_recovers();
}

/// Only C has the deletion. It answers after the new owner has read the directory from A.
#[test]
fn deletion_from_a_late_member_damages_no_snapshot() {
    let mut script = Script::start_with(1, 3, 3);
    load_catalog_during_late_deletion(&mut script);
    // A later owner could drop the deletion until B has it.
    script.run_for(SECOND);
    assert!(script.get_record().snapshots.is_unconfirmed);
    script.start_nodes(&[B]);
    assert_eq!(script.list_damage(), [false; 0]);
}

/// All members of the head store the deletion, so the owner publishes its list without a commit.
#[test]
fn deletion_from_a_late_member_damages_no_snapshot_of_a_read_only_volume() {
    let mut script = Script::start(1);
    script.cut_power(&[B]);
    load_catalog_during_late_deletion(&mut script);
    script.wait_until("the list", |script| !script.get_record().snapshots.is_unconfirmed);
    assert_eq!(script.get_record().snapshots.published, []);
}

/// Only C has stored a deletion, and it answers after the next owner has read the directory from A.
fn load_catalog_during_late_deletion(script: &mut Script) {
    script.write_block(0);
    script.request_snapshot("first");
    script.wait_for_snapshot_count(1);
    script.run_for(SECOND);
    let sequence = script.get_summary(A).sequence;
    script.hold_writes([(A, sequence), (B, sequence)]);
    script.request_snapshot_deletion("first");
    script.run_for(SECOND / 10);
    script.abandon_writer();
    script.cut_power(&[B]);

    let directory_block = script.get_area().get_directory_block();
    let is_read_sent = Rc::new(Cell::new(false));
    let filter_flag = is_read_sent.clone();
    script.hold_messages(move |channel, message| {
        let request = get_owner_request(channel, message, &[A]);
        if matches!(request, Some(OwnerRequest::Read { extent, .. }) if extent.first_block == directory_block) {
            filter_flag.set(true);
        }
        get_owner_request(channel, message, &[C]).is_some()
    });
    script.update_record(|record| {
        (record.snapshots.is_unconfirmed, record.specification.min_write_replicas) = (true, 3)
    });
    script.attach_writer();
    script.wait_until("the read of the directory", |_| is_read_sent.get());
    // The read completes only when etcd has confirmed the owner.
    script.hold_messages(|channel, _| matches!(channel, Channel::MetadataRequest(_)));
    script.run_for(SECOND / 100);
    assert!(script.get_record().snapshots.is_unconfirmed);
    script.release_messages();
}

#[test]
fn lost_pool_block_is_reported_in_the_snapshots_that_need_it() {
    let mut script = Script::start_with_snapshot();
    script.request_snapshot("second");
    script.wait_for_snapshot_count(2);
    script.write_block(1);
    script.request_snapshot("third");
    script.wait_for_snapshot_count(3);
    script.lose_blocks(&[script.get_first_saved_block()]);
    script.scrub_volume();
    script.write_block(1);
    let lost = vec![Extent::from_block(1)];
    assert_eq!(script.list_lost_extents(), [lost.clone(), lost, Vec::new()]);
    assert_eq!(script.list_readable_blocks(0), [true, false, true]);
    assert_eq!(script.list_readable_blocks(2), [true; 3]);
}

#[test]
fn overwrite_of_a_lost_block_loses_only_that_block_of_the_snapshot() {
    let mut script = Script::start_with_snapshot();
    script.write_block(1);
    script.lose_blocks(&[1, 2]);
    let sectors = 2 * BLOCK_SECTORS..2 * BLOCK_SECTORS + 1;
    let id =
        script.submit_operation(script.host, Operation { kind: OperationKind::Write, sectors });
    let result = expect_no_violation(script.simulation.wait_for_reply(id));
    assert_eq!(result, Some(Err(IoError::Corrupt { block: 2 })));

    let operation = Operation { kind: OperationKind::Write, sectors: 0..3 * BLOCK_SECTORS };
    let id = script.submit_operation(script.host, operation);
    assert!(script.wait_for_acknowledgement(id));
    assert_eq!(script.list_lost_extents(), [[Extent::from_block(2)]]);
    script.rebuild_lost_record();
    assert_eq!(script.list_lost_extents(), [[Extent::from_block(2)]]);
    assert_eq!(script.list_readable_blocks(0), [true, true, false]);
    script.assert_deletion_recovers();
}

#[test]
fn write_waits_if_no_block_of_the_pool_is_known_to_be_free() {
    let mut script = Script::start_with_snapshot();
    let pool = script.get_area().get_pool();
    script.corrupt_copies(&[A, B, C].map(|node| (node, pool.start)), Corruption::DataBit);
    // No member's copy of these blocks is trusted, and only three members can verify them.
    script.cut_power(&[C]);
    script.update_record(|record| {
        record.status.lost_blocks.format_3_conflicts = vec![Extent::from_range(pool)];
    });
    script.attach_writer();
    let id = script.submit_write(0);
    assert!(!script.wait_for_acknowledgement(id), "the write has replaced an unsaved block");
    assert!(script.get_record().snapshots.is_pool_unreadable);
    assert_eq!(script.list_lost_extents(), [[]]);
    assert_eq!(script.list_readable_blocks(0), [true; 3]);
    // A block of zeros is saved without the pool.
    script.write_block(3);

    script.start_nodes(&[C]);
    let id = script.submit_write(2);
    script.request_snapshot_deletion("first");
    assert!(script.wait_for_acknowledgement(id));
    script.wait_until_in_sync(&[A, B, C]);
    script.wait_for_snapshot_count(0);
    assert!(!script.get_record().snapshots.is_pool_unreadable);
    script.assert_next_snapshot_is_whole();
}

/// The pool has four blocks, which are lost on all replicas. One has held block 0.
/// With `is_page_lost`, the map page that shows this is corrupt too.
fn start_with_lost_pool(is_page_lost: bool) -> Script {
    let mut script = Script::start(1);
    (0..5).for_each(|block| _ = script.write_block(block));
    // The pool then shares no region with the directory or a used map.
    let area = SnapshotArea { first_block: 1024, end_block: 1286, slot_count: 128 };
    assert_eq!(area.get_pool().count(), 4);
    script.update_record(|it| request_creation(it, "first".parse().unwrap(), 0, area).unwrap());
    script.wait_for_snapshot_count(1);
    script.write_block(0);
    script.request_snapshot("second");
    script.wait_for_snapshot_count(2);
    let copies = [A, B, C].map(|node| (node, script.get_first_saved_block()));
    script.corrupt_copies(&copies, Corruption::ChecksumSector);
    let page = is_page_lost.then(|| area.get_map_block(0, 0));
    for (node, block) in copies {
        for block in page.into_iter().chain([block]) {
            let corruption = Corruption::DataBit;
            script.inject_fault(Fault::CorruptBlock { node, volume: 0, block, corruption });
        }
    }
    script.attach_writer();
    script.scrub_volume();
    assert!(area.get_pool().all(|it| script.get_record().status.lost_blocks.contains_block(it)));
    script
}

#[test]
fn write_saves_its_block_in_a_lost_pool_block_that_no_map_names() {
    let mut script = start_with_lost_pool(false);
    for block in 1..4 {
        let id = script.submit_write(block);
        assert!(script.wait_for_acknowledgement(id), "the write to block {block} finds no pool");
    }
    let id = script.submit_write(4);
    assert!(!script.wait_for_acknowledgement(id), "two entries name one block of the pool");
    assert_eq!(script.list_readable_blocks(0), [false, true, true]);
    assert_eq!(script.list_readable_blocks(1), [true; 3]);
}

#[test]
fn lost_pool_block_is_not_reused_while_an_absent_replica_may_have_a_map_page() {
    let mut script = start_with_lost_pool(true);
    script.inject_fault(Fault::ShutDownNode(C));
    script.wait_until_in_sync(&[A, B]);
    let id = script.submit_write(1);
    assert!(!script.wait_for_acknowledgement(id), "the unreadable page may name the block");
    assert!(script.get_record().snapshots.is_pool_unreadable);
}

/// An allocation query that needs every member takes a second of simulated time.
#[test]
fn saving_a_block_does_not_wait_for_a_paused_member() {
    let trim = OperationKind::WriteZeros { keep_allocated: false };
    for (kind, block_count) in [(OperationKind::Write, 1), (trim, 1024)] {
        let mut script = Script::start_with_snapshot();
        script.inject_fault(Fault::SetPaused(Process::Node(C), true));
        let start_time = script.simulation.get_time();
        let operation = Operation { kind, sectors: 0..block_count * BLOCK_SECTORS };
        let id = script.submit_operation(script.host, operation);
        assert!(script.wait_for_acknowledgement(id));
        assert!(script.simulation.get_time() - start_time < SECOND / 2);
        assert_eq!(script.list_readable_blocks(0), [true; 3]);
    }
}

#[test]
fn overwrite_of_a_lost_block_waits_for_a_paused_replica_only_until_its_removal() {
    let mut script = Script::start_with_snapshot();
    script.lose_blocks(&[1]);
    script.inject_fault(Fault::SetPaused(Process::Node(C), true));
    script.write_block(0);
    let id = script.submit_write(1);
    script.write_block(2);
    assert!(!script.wait_for_acknowledgement(id));
    let start_time = script.simulation.get_time();
    script.write_after_removal_of_c(1);
    assert!(script.wait_for_acknowledgement(id));
    assert!(script.simulation.get_time() - start_time < 2 * SECOND);
    assert_eq!(script.list_lost_extents(), [[Extent::from_block(1)]]);
}

/// Such members still confirm reads, so the failure detector does not eject them before a write.
#[test]
fn overwrite_of_a_corrupt_block_ejects_members_with_hung_disks() {
    let mut script = Script::start_with_snapshot();
    script.lose_blocks(&[1]);
    script.write_block(0);
    for node in [B, C] {
        script.inject_fault(Fault::SetDiskHung(node, true));
    }
    let id = script.submit_write(1);
    script.wait_until("the ejections", |it| it.list_nodes(ReplicaState::InSync) == [A]);
    for node in [B, C] {
        script.inject_fault(Fault::SetDiskHung(node, false));
    }
    assert!(script.wait_for_acknowledgement(id));
}

/// One read of B takes longer than the first timeout for a silent replica.
#[test]
fn required_member_with_a_slow_disk_is_not_ejected_without_end() {
    let mut script = Script::start_with_snapshot();
    script.corrupt_copies(&[(A, 1)], Corruption::DataBit);
    script.attach_writer();
    script.wait_until_in_sync(&[A, B, C]);
    script.inject_fault(Fault::WipeDisk(C));
    script.wait_until_in_sync(&[A, B]);
    script.inject_fault(Fault::SetDiskHung(B, true));
    let id = script.submit_write(1);
    script.run_for(3 * SECOND);
    script.inject_fault(Fault::SetNodeDelay(B, NodeDelay::from_disk(SECOND * 9 / 10)));
    script.inject_fault(Fault::SetDiskHung(B, false));
    script.run_for(22 * SECOND);
    assert!(script.wait_for_acknowledgement(id));
    assert!(script.get_record().snapshots.lost_ranges.is_empty());
}

#[test]
fn required_member_with_a_hung_disk_keeps_the_last_copy_of_a_snapshot_block() {
    for has_replacement in [false, true] {
        let mut script = Script::start_with_snapshot();
        script.corrupt_copies(&[(A, 1)], Corruption::DataBit);
        script.attach_writer();
        script.wait_until_in_sync(&[A, B, C]);
        script.inject_fault(Fault::WipeDisk(C));
        script.wait_until_in_sync(&[A, B]);
        script.inject_fault(Fault::SetDiskHung(B, true));
        let id = script.submit_write(1);
        script.run_for(3 * SECOND);
        if has_replacement {
            script.start_nodes(&[C]);
            assert!(!script.wait_for_acknowledgement(id));
        }
        script.inject_fault(Fault::SetDiskHung(B, false));
        assert!(script.wait_for_acknowledgement(id));
        script.wait_until("B is in sync", |it| it.list_nodes(ReplicaState::InSync).contains(&B));
        assert_eq!(script.list_lost_extents(), [[]]);
        assert_eq!(script.list_readable_blocks(0), [true; 3]);
    }
}

#[test]
fn lost_page_without_entries_is_reported() {
    let mut script = Script::start_with_snapshot();
    let page = script.get_area().get_map_block(0, 0);
    script.lose_blocks(&[page]);
    script.scrub_volume();
    assert_eq!(script.list_readable_blocks(0), [false; 3]);
    assert_eq!(script.list_lost_extents(), [[FIRST_PAGE]]);
}

#[test]
fn copy_of_the_directory_has_every_snapshot() {
    let mut script = Script::start_with_snapshot();
    script.request_snapshot("second");
    script.wait_for_snapshot_count(2);
    script.write_block(0);
    script.lose_blocks(&[script.get_area().get_directory_block()]);
    assert_eq!(script.list_damage(), [false; 2]);
    assert_eq!(script.list_readable_blocks(0), [true; 3]);
}

/// From seed 94824404: block 0 is corrupt on A while the owner awaits the commit that adds B.
#[test]
fn snapshot_lists_no_loss_of_a_block_that_a_joining_member_holds() {
    let mut script = Script::start_with(1, 1, 3);
    script.write_block(0);
    script.request_snapshot("first");
    script.wait_for_snapshot_count(1);
    script.cut_power(&[B, C]);
    script.write_block(1);
    script.run_for(60 * SECOND);
    script.start_nodes(&[B]);
    script.wait_until("the commit", |script| script.count_members() == 2);
    script.cut_off_host(script.host, &[Process::Metadata]);
    let corruption = Corruption::DataBit;
    script.inject_fault(Fault::CorruptBlock { node: A, volume: 0, block: 0, corruption });
    script.submit_operation(script.host, Operation { kind: OperationKind::Write, sectors: 0..1 });
    script.run_for(SECOND / 100);
    script.reconnect_host(script.host, &[Process::Metadata]);
    let deadline = script.simulation.get_time() + 5 * SECOND;
    script.wait_until("the deadline", |script| {
        let lost_ranges = &script.get_record().snapshots.lost_ranges;
        assert!(lost_ranges.is_empty(), "the snapshot has a lost range: {lost_ranges:?}");
        script.simulation.get_time() >= deadline
    });
}

/// The lost page may name any block of the pool, so none is free until that page is given up.
#[test]
fn write_proceeds_although_the_pool_and_a_map_page_are_lost() {
    let is_write_acknowledged = |is_page_lost| {
        let mut script = start_with_lost_pool(is_page_lost);
        let id = script.submit_write(1);
        script.run_for(20 * SECOND);
        script.wait_for_acknowledgement(id)
    };
    assert!(is_write_acknowledged(false));
    assert!(is_write_acknowledged(true), "the write waits for the lost pool");
}
