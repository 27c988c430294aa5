//! The proof that a snapshot read needs, reads from replicas with corrupt blocks, reused names, and
//! creations whose requester has died.

use mirrorvol_core::{
    block::{Extent, MAX_MESSAGE_BLOCKS},
    lineage::WriteQuorum,
    message::{OwnerRequest, PeerRequest, Request},
    record::Availability,
    snapshot::{Creation, QueryError, Snapshot, SnapshotArea, SnapshotReadError, SnapshotRequest},
};
use mirrorvol_sim::{
    cluster::{Message, Process},
    content::{BLOCK_SECTORS, Stamp},
    naming::{HostIndex, NodeIndex},
    oracle::{Operation, OperationKind},
    simulation::{Corruption, Fault, Query, QueryOutcome, SnapshotReader},
};

use crate::script::{A, B, C, LONG_RUN_BLOCKS, SECOND, Script, get_owner_request};

/// No owner of these scenarios runs on it.
const READER_HOST: HostIndex = 5;
const FIRST_BLOCKS: Extent = Extent { first_block: 0, block_count: 8 };

impl Script {
    pub fn get_snapshot(&self, index: usize) -> Snapshot {
        self.get_record().snapshots.published[index].clone()
    }

    pub fn get_area(&self) -> SnapshotArea {
        self.get_record().volume.snapshot_area.unwrap()
    }

    pub fn start_query(&mut self, query: Query, only_node: Option<NodeIndex>) -> SnapshotReader {
        SnapshotReader::new(&mut self.simulation, (0, READER_HOST), query, only_node)
    }

    /// The oracle checks the result.
    pub fn run_query(&mut self, query: Query, only_node: Option<NodeIndex>) -> QueryOutcome {
        let reader = self.start_query(query, only_node);
        reader.wait_for_outcome(&mut self.simulation).unwrap()
    }

    pub fn read_first_snapshot(&mut self, only_node: Option<NodeIndex>) -> QueryOutcome {
        self.run_query(Query::Read(self.get_snapshot(0), FIRST_BLOCKS), only_node)
    }

    /// Releases the volume first, starts all nodes, and waits until their logs are applied.
    pub fn corrupt_copies(&mut self, copies: &[(NodeIndex, u64)], corruption: Corruption) {
        self.release_writer();
        self.corrupt_idle_copies(copies, corruption);
    }

    pub fn corrupt_idle_copies(&mut self, copies: &[(NodeIndex, u64)], corruption: Corruption) {
        self.start_nodes(&[A, B, C]);
        self.run_for(60 * SECOND);
        for &(node, block) in copies {
            self.inject_fault(Fault::CorruptBlock { node, volume: 0, block, corruption });
        }
        // A running node has its checksums in memory.
        self.cut_power(&[A, B, C]);
        self.start_nodes(&[A, B, C]);
        self.run_for(SECOND);
    }

    /// Returns the pool's block that holds block 0, which was saved first.
    pub fn get_first_saved_block(&self) -> u64 {
        let pool = self.get_area().get_pool();
        let mut blocks = self.simulation.cluster.get_oracle(0).list_snapshot_blocks();
        blocks.find(|block| pool.contains(block)).unwrap()
    }

    fn assert_corrupt_on_each_replica(&mut self) {
        for node in [A, B, C] {
            let outcome = self.read_first_snapshot(Some(node));
            assert!(
                matches!(outcome, Err(SnapshotReadError::Corrupt { .. })),
                "{node}: {outcome:?}"
            );
        }
    }

    /// Leaves C with the first snapshot at an earlier position than A and B, which have saved
    /// the first blocks since.
    pub fn start_with_outdated_replica() -> Self {
        let mut script = Self::start_with_snapshot();
        script.inject_fault(Fault::ShutDownNode(C));
        script.wait_until_in_sync(&[A, B]);
        let sectors = 0..LONG_RUN_BLOCKS * BLOCK_SECTORS;
        let id =
            script.submit_operation(script.host, Operation { kind: OperationKind::Write, sectors });
        assert!(script.wait_for_acknowledgement(id));
        script
    }
}

#[track_caller]
fn assert_refused(outcome: QueryOutcome, expected: &str) {
    let message = outcome.unwrap_err().to_string();
    assert!(message.contains(expected), "{message}");
}

#[test]
fn partly_resynced_replica_serves_no_snapshot_before_or_after_its_history_is_discarded() {
    let mut script = Script::start_with_outdated_replica();
    script.hold_messages(|_, message| match message {
        Message::Request(Request::Peer { body: PeerRequest::Pull { extents }, .. }) => {
            extents[0].first_block >= MAX_MESSAGE_BLOCKS
        }
        _ => false,
    });
    script.start_nodes(&[C]);
    script.run_for(2 * SECOND);
    assert_eq!(script.get_stored_stamp(C, 3), script.get_stored_stamp(A, 3));
    assert_refused(script.read_first_snapshot(Some(C)), "must be intact");

    script.abandon_writer();
    script.force_promote(A);
    script.wait_until_quarantined(&[C]);
    assert_refused(script.read_first_snapshot(Some(C)), "must be intact");

    script.hold_messages(|_, message| {
        matches!(
            message,
            Message::Request(Request::Owner { body: OwnerRequest::BeginResync(_), .. })
        )
    });
    script.simulation.discard_quarantined(0).unwrap();
    script.wait_until("C is blank", |script| script.get_summary(C).lineage.get_last().is_none());
    assert_refused(script.read_first_snapshot(Some(C)), "must have a history");
    let query = Query::FindData(script.get_snapshot(0));
    assert_refused(script.run_query(query, Some(C)), "must have a history");
    assert_eq!(script.read_first_snapshot(None), Ok(()));

    script.release_messages();
    script.wait_until_in_sync(&[A, B, C]);
    assert_eq!(script.read_first_snapshot(Some(C)), Ok(()));
}

/// Block 3 is zero on C at the scan's first request, and C has the snapshot at its second.
#[test]
fn lagging_member_reports_no_hole_from_before_the_snapshot() {
    let mut script = Script::start_with_snapshot();
    script.update_record(|record| record.specification.write_quorum = WriteQuorum::Majority);
    script.wait_until("a majority suffices", |script| script.get_record().has_majority_head());
    script.write_block(0);
    script.hold_writes([(C, script.get_summary(C).sequence)]);
    script.write_block(3);
    script.request_snapshot("second");
    script.wait_for_snapshot_count(2);
    let head = script.get_record().get_head_id();

    let mut reader = script.start_query(Query::FindData(script.get_snapshot(1)), Some(C));
    assert_eq!(reader.poll_query(&mut script.simulation).unwrap(), None);
    script.run_for(SECOND / 200);
    script.release_messages();
    script.wait_until("C has caught up", |it| {
        it.get_summary(C).sequence == it.get_summary(A).sequence
    });
    let outcome = reader.wait_for_outcome(&mut script.simulation).unwrap();
    assert_eq!(script.get_record().get_head_id(), head);
    let Err(SnapshotReadError::Unavailable(failures)) = outcome else { panic!("{outcome:?}") };
    assert_eq!(failures[0].1, QueryError::NotFound);
}

#[test]
fn scan_continues_after_a_change_of_the_owner() {
    for request_count in 1..4 {
        let mut script = Script::start_with_snapshot();
        script.write_block(0);
        let mut reader = script.start_query(Query::FindData(script.get_snapshot(0)), Some(C));
        for _ in 0..request_count {
            assert_eq!(reader.poll_query(&mut script.simulation).unwrap(), None);
            script.run_for(SECOND / 100);
        }
        let head_id = script.get_record().get_head_id();
        script.crash_writer();
        script.attach_writer();
        script.write_block(1);
        assert_ne!(script.get_summary(C).lineage.get_last_id(), head_id);
        let outcome = reader.wait_for_outcome(&mut script.simulation).unwrap();
        assert_eq!(outcome, Ok(()), "request_count={request_count}");
    }
}

/// The scan finds block 1 trimmed on C, and after the resync no map has an entry for it.
#[test]
fn scan_does_not_continue_after_a_takeover_that_discards_a_write() {
    let mut script = Script::start_with_snapshot();
    script.write_block(0);
    let sequence = script.get_summary(C).sequence;
    script.hold_messages(move |channel, message| {
        matches!(get_owner_request(channel, message, &[A, B]),
            Some(OwnerRequest::Write { write, .. }) if write.sequence > sequence)
    });
    let kind = OperationKind::WriteZeros { keep_allocated: false };
    script.submit_operation(script.host, Operation::from_block(kind, 1));
    script.wait_until("C has the trim", |it| it.get_stored_stamp(C, 1) == Stamp::ZERO);
    script.abandon_writer();
    let mut reader = script.start_query(Query::FindData(script.get_snapshot(0)), Some(C));
    for _ in 0..2 {
        assert_eq!(reader.poll_query(&mut script.simulation).unwrap(), None);
        script.run_for(SECOND / 100);
    }
    script.cut_off_host(script.host + 1, &[Process::Node(C)]);
    script.attach_writer();
    script.wait_until_in_sync(&[A, B]);
    (0..8).for_each(|_| _ = script.write_block(0));
    script.reconnect_host(script.host, &[Process::Node(C)]);
    script.wait_until_in_sync(&[A, B, C]);
    assert_refused(reader.wait_for_outcome(&mut script.simulation).unwrap(), "history");
}

#[test]
fn read_assembles_blocks_that_no_replica_has_together_and_requests_their_repair() {
    // Without its checksum, only an equal position proves that another copy of a block is equal.
    for has_checksums in [true, false] {
        let mut script = Script::start_with_snapshot();
        let copies = [(A, 0), (B, 1), (C, 2)];
        script.corrupt_copies(&copies, Corruption::DataBit);
        if !has_checksums {
            script.corrupt_copies(&copies[..1], Corruption::ChecksumBit);
        }
        assert_eq!(
            script.read_first_snapshot(Some(A)),
            Err(SnapshotReadError::Corrupt { block: 0 })
        );
        for _ in 0..8 {
            assert_eq!(script.read_first_snapshot(None), Ok(()));
        }
        script.attach_writer();
        script.wait_until("the scrub", |script| {
            script.get_record().status.last_scrub.request
                == script.get_record().specification.scrub_request
        });
        for node in [A, B, C] {
            assert_eq!(script.read_first_snapshot(Some(node)), Ok(()));
        }
    }
}

#[test]
fn queries_combine_the_directory_the_map_and_the_pool_of_different_replicas() {
    let mut script = Script::start_with_snapshot();
    script.write_block(0);
    script.request_snapshot("second");
    script.wait_for_snapshot_count(2);
    let area = script.get_area();
    let [directory, page, saved] =
        [area.get_directory_block(), area.get_map(0).start, script.get_first_saved_block()];
    let copies = [(B, directory), (C, directory), (A, page), (C, page), (A, saved), (B, saved)];
    script.corrupt_copies(&copies, Corruption::DataBit);
    script.assert_corrupt_on_each_replica();
    let [first, second] = [0, 1].map(|index| script.get_snapshot(index));
    assert_eq!(script.read_first_snapshot(None), Ok(()));
    assert_eq!(script.run_query(Query::FindData(first.clone()), None), Ok(()));
    assert_eq!(script.run_query(Query::FindChanges(first, second), None), Ok(()));
}

/// Unlike a read, a scan keeps nothing from a failed attempt, so it needs the copies of other replicas.
#[test]
fn scan_combines_map_pages_that_no_replica_has_together() {
    let mut script = Script::start_with_snapshot();
    for (block, name) in [(0, "second"), (1, "third")] {
        script.write_block(block);
        script.request_snapshot(name);
        script.wait_for_snapshot_count(block as usize + 2);
    }
    let pages = [0, 1].map(|slot| script.get_area().get_map_block(slot, 0));
    script.corrupt_copies(&[(A, pages[0]), (B, pages[1]), (C, pages[0])], Corruption::DataBit);
    let [first, third] = [0, 2].map(|index| script.get_snapshot(index));
    let list_queries =
        || [Query::FindData(first.clone()), Query::FindChanges(first.clone(), third.clone())];
    for (node, block) in [(A, pages[0]), (B, pages[1]), (C, pages[0])] {
        for query in list_queries() {
            assert_eq!(
                script.run_query(query, Some(node)),
                Err(SnapshotReadError::Corrupt { block })
            );
        }
    }
    for query in list_queries() {
        assert_eq!(script.run_query(query, None), Ok(()));
    }
}

/// C's map page is zero, and its blocks 0 to 2 are the snapshot's. On A and B they are in the pool.
#[test]
fn read_combines_replicas_at_different_positions_only_by_blocks_of_the_snapshot() {
    let mut script = Script::start_with_outdated_replica();
    let saved = script.get_first_saved_block();
    script.corrupt_copies(&[(A, saved), (B, saved), (C, 1)], Corruption::DataBit);
    script.assert_corrupt_on_each_replica();
    for _ in 0..8 {
        assert_eq!(script.read_first_snapshot(None), Ok(()));
    }

    let corruption = Corruption::DataBit;
    script.inject_fault(Fault::CorruptBlock { node: C, volume: 0, block: 0, corruption });
    let outcome = script.read_first_snapshot(None);
    assert!(matches!(outcome, Err(SnapshotReadError::Corrupt { .. })), "{outcome:?}");
}

impl Script {
    fn submit_creation(&mut self, created_millis: u64) -> Creation {
        let (creation, area) =
            (Creation { name: "late".parse().unwrap(), created_millis }, self.get_area());
        self.update_record(|record| _ = creation.submit_request(record, area).unwrap());
        creation
    }

    fn wait_until_read_only(&mut self) {
        self.wait_until("the volume is read-only", |script| {
            script.get_record().status.report.availability == Availability::ReadOnly
        });
    }
}

#[test]
fn creation_that_finds_the_volume_unwritable_runs_only_if_it_is_repeated() {
    let mut script = Script::start_with_snapshot();
    script.cut_power(&[B, C]);
    script.wait_until_read_only();
    script.submit_creation(1);
    script.run_for(SECOND);
    assert_eq!(script.get_record().snapshots.requests, []);
    script.start_nodes(&[B, C]);
    script.wait_until_in_sync(&[A, B, C]);
    script.run_for(SECOND);
    script.wait_for_snapshot_count(1);
    assert!(script.get_record().snapshots.open_creations.is_empty());

    let creation = script.submit_creation(1);
    script.wait_for_snapshot_count(2);
    script.update_record(|it| assert!(creation.confirm_snapshot(&mut it.snapshots).is_some()));
    assert!(script.get_record().snapshots.open_creations.is_empty());
}

#[test]
fn creation_that_was_in_flight_at_an_outage_stays_listed_and_unconfirmed() {
    let mut script = Script::start_with_snapshot();
    let sequence = script.get_summary(A).sequence;
    script.hold_writes([(B, sequence), (C, sequence)]);
    script.submit_creation(1);
    script.wait_until("A has the directory", |it| it.get_summary(A).sequence > sequence.get_next());
    script.cut_power(&[B, C]);
    script.release_messages();
    script.wait_until_read_only();
    script.run_for(SECOND);
    let list = &script.get_record().snapshots;
    assert_eq!((list.requests.len(), list.iterate_pending().count()), (0, 1));

    let retry = script.submit_creation(2);
    script.start_nodes(&[B, C]);
    script.wait_for_snapshot_count(2);
    script.update_record(|it| assert_eq!(retry.confirm_snapshot(&mut it.snapshots), None));
    assert!(script.get_record().snapshots.open_creations.contains_key(&retry.name));
}

/// Only A has the creation, and a read-only owner loads the directory after a rebuild.
#[test]
fn creation_that_a_read_only_owner_inherits_succeeds_only_once_a_write_quorum_has_it() {
    for (nodes, absent_node, expected_count) in [([B, C], A, 1), ([A, B], C, 2)] {
        let mut script = Script::start_with_snapshot();
        let sequence = script.get_summary(A).sequence;
        script.hold_writes([(B, sequence), (C, sequence)]);
        let creation = script.submit_creation(1);
        script.run_for(SECOND / 200);
        assert_eq!(script.get_summary(A).sequence.0, sequence.0 + 3);
        script.abandon_writer();
        script.cut_power(&[B, C]);
        script.update_record(|record| record.snapshots.note_rebuild());
        script.attach_writer();
        script.run_for(5 * SECOND);
        assert_eq!(script.get_record().snapshots.published.len(), 1);
        script.submit_creation(1);
        script.update_record(|it| assert_eq!(creation.confirm_snapshot(&mut it.snapshots), None));
        script.wait_until("the refusal", |it| it.get_record().snapshots.requests.is_empty());

        script.abandon_writer();
        script.cut_power(&[A]);
        script.start_nodes(&nodes);
        script.remove_node(absent_node);
        script.attach_writer();
        script.wait_for_snapshot_count(expected_count);
        let is_created = creation.find_snapshot(&script.get_record().snapshots).is_some();
        assert_eq!(is_created, expected_count == 2);
        script.simulation.cluster.get_oracle(0).check_snapshot_list().unwrap();
    }
}

/// The rebuilt record has the last owner's epoch, and the list of a backup without the snapshot.
#[test]
fn rebuild_cancels_a_deletion_that_no_owner_has_executed() {
    let mut script = Script::start_with_snapshot();
    let id = script.get_record().snapshots.published[0].id;
    script.abandon_writer();
    script.update_record(|record| record.snapshots.requests.push(SnapshotRequest::Delete(id)));
    script.update_record(|record| {
        record.membership.owner = None;
        record.snapshots.published.clear();
        record.snapshots.note_rebuild();
    });
    script.attach_writer();
    script.wait_for_snapshot_count(1);
    script.simulation.cluster.get_oracle(0).check_snapshot_list().unwrap();
}

#[test]
fn list_of_a_read_only_owner_confirms_no_creation() {
    let mut script = Script::start_with_snapshot();
    script.hold_messages(|channel, _| {
        channel.get_ends().1 == mirrorvol_sim::cluster::Process::Metadata
    });
    let creation = script.submit_creation(1);
    script.run_for(SECOND);
    script.wait_for_announcement(&[A]);
    script.update_record(|record| record.snapshots.note_rebuild());
    script.abandon_writer();
    script.cut_power(&[B, C]);
    script.attach_writer();
    script.wait_until("the list", |script| script.get_record().snapshots.published.len() == 2);
    assert_eq!(creation.find_snapshot(&script.get_record().snapshots), None);
    script.start_nodes(&[B]);
    script.wait_until("the creation", |it| {
        creation.find_snapshot(&it.get_record().snapshots).is_some()
    });
}
