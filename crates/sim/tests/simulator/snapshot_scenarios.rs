//! Snapshots under random faults and operator commands.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
    ops::Range,
    rc::Rc,
};

use mirrorvol_core::{
    block::{BLOCK_LENGTH, Extent},
    coordinator::{IoError, RequestId},
    format::{ActiveFormat, Format},
    message::{OwnerReply, OwnerRequest, Reply, Request},
    replica::Write,
    snapshot::SnapshotError,
    snapshot::{SnapshotArea, request_creation, request_deletion},
    store::Store,
};
use mirrorvol_sim::{
    cluster::{Channel, Message},
    content::{BLOCK_SECTORS, Layout},
    naming::get_node_name,
    oracle::{Operation, OperationKind},
    simulation::{Corruption, DISK_BYTES, Fault, NodeDelay, Query},
    swarm::{run_seeds, run_snapshot_seed},
};

use crate::script::{A, B, C, SECOND, Script, get_owner_request};

const SEED_COUNT: u64 = 1500;

/// If the seeds stop reaching one of these, the checks no longer cover it.
const EXPECTED_STATES: &[&str] = &[
    "commit: forced",
    "controller: rebalancing move",
    "controller: replacement",
    "corruption: repaired",
    "ejection: disk full",
    "group: aborted",
    "group: committed",
    "metadata: lost",
    "metadata: rebuilt",
    "resolve: history discarded",
    "snapshot: area freed",
    "snapshot: corrupt on the replica",
    "snapshot: damaged",
    "snapshot: lost range",
    "snapshot: not on the replica",
    "snapshot: read",
    "snapshot: scan interrupted",
    "snapshot: scanned",
];

fn get_write(message: &Message) -> Option<&Write> {
    match message {
        Message::Request(Request::Owner { body: OwnerRequest::Write { write, .. }, .. }) => {
            Some(write)
        }
        _ => None,
    }
}

impl Script {
    /// Blocks 0 to 2 have data from before the snapshot.
    pub fn start_with_snapshot() -> Self {
        let mut script = Self::start(1);
        (0..3).for_each(|block| _ = script.write_block(block));
        script.request_snapshot("first");
        script.wait_for_snapshot_count(1);
        script
    }

    pub fn request_snapshot(&mut self, name: &str) {
        let first_block = self.get_record().volume.get_block_count();
        let area = SnapshotArea { first_block, end_block: 4 * first_block, slot_count: 3 };
        self.update_record(|record| {
            request_creation(record, name.parse().unwrap(), 0, area).unwrap()
        });
    }

    pub fn request_snapshot_deletion(&mut self, name: &str) {
        self.update_record(|record| _ = request_deletion(record, &name.parse().unwrap()).unwrap());
    }

    pub fn wait_for_snapshot_count(&mut self, expected: usize) {
        self.wait_until("the requests are answered", |script| {
            !script.get_record().snapshots.has_work()
        });
        assert_eq!(self.get_record().snapshots.published.len(), expected);
    }
}

#[test]
fn first_overwrite_does_not_wait_for_the_commit_of_its_copy() {
    let mut script = Script::start_with_snapshot();
    // The first copy also searches for free blocks.
    script.write_block(0);
    let (old_sequence, old_stamp) = (script.get_summary(A).sequence, script.get_stored_stamp(A, 1));
    script.hold_messages(|_, message| {
        matches!(message, Message::Reply(Reply::Owner { body: OwnerReply::Durable { .. }, .. }))
    });
    script.submit_write(1);
    script.run_for(SECOND / 10);
    assert_ne!(script.get_stored_stamp(A, 1), old_stamp);
    assert_eq!(script.get_summary(A).acked_sequence, old_sequence);
}

#[test]
fn write_that_reaches_a_new_owner_before_the_first_snapshot_saves_its_block() {
    let mut script = Script::start(1);
    script.write_block(0);
    let new_host = script.host + 1;
    script.hold_messages(move |channel, _| matches!(channel, Channel::MetadataRequest(call) if call.host == new_host));
    script.simulation.start_owner(new_host, None).unwrap();
    let id = script.submit_operation(new_host, Operation::from_block(OperationKind::Write, 0));
    script.request_snapshot("first");
    script.wait_for_snapshot_count(1);
    script.release_messages();
    assert!(script.wait_for_acknowledgement(id));

    let pool = script.get_record().volume.snapshot_area.unwrap().get_pool();
    let written_blocks = script.simulation.cluster.get_oracle(0).list_snapshot_blocks();
    assert_eq!(written_blocks.filter(|block| pool.contains(block)).count(), 1);
}

/// A second trim could destroy the block after a later snapshot has reused it.
#[test]
fn block_that_an_interrupted_merge_left_in_two_maps_is_trimmed_once() {
    let mut script = Script::start_with_snapshot();
    script.request_snapshot("second");
    script.wait_for_snapshot_count(2);
    script.write_block(0);
    script.request_snapshot("third");
    script.wait_for_snapshot_count(3);
    let area = script.get_record().volume.snapshot_area.unwrap();
    script.hold_messages(move |_, message| {
        get_write(message).is_some_and(|write| area.get_map(1).contains(&write.extent.first_block))
    });
    script.request_snapshot_deletion("second");
    script.run_for(SECOND / 10);
    script.abandon_writer();

    script.request_snapshot_deletion("first");
    let trim_sequences = Rc::new(RefCell::new(BTreeSet::new()));
    let sequences = trim_sequences.clone();
    script.hold_messages(move |_, message| {
        let trim = get_write(message).filter(|it| area.get_pool().contains(&it.extent.first_block));
        sequences.borrow_mut().extend(trim.map(|write| write.sequence));
        false
    });
    script.attach_writer();
    script.wait_for_snapshot_count(1);
    assert_eq!(trim_sequences.borrow().len(), 1);
}

#[test]
fn full_nodes_refuse_only_the_first_change_of_a_block_until_the_snapshot_is_deleted() {
    let mut script = Script::start_with_snapshot();
    script.write_block(0);
    let expected = script.read_block(1);
    for node in [A, B, C] {
        script.inject_fault(Fault::SetAvailableBytes(node, DISK_BYTES / 100));
        script.simulation.measure_space(node).unwrap();
    }
    script.run_for(SECOND);
    for kind in [OperationKind::Write, OperationKind::WriteZeros { keep_allocated: false }] {
        let id = script.submit_operation(script.host, Operation::from_block(kind, 1));
        assert_eq!(script.simulation.wait_for_reply(id).unwrap(), Some(Err(IoError::NoSpace)));
    }
    assert_eq!(script.read_block(1), expected);
    script.write_block(0);

    script.request_snapshot_deletion("first");
    script.wait_for_snapshot_count(0);
    script.write_block(1);
}

#[test]
fn snapshots_keep_their_content_under_random_faults() {
    let (failures, coverage) = run_seeds(run_snapshot_seed, 0..SEED_COUNT, 1);
    if let Some((seed, violation)) = failures.first() {
        panic!(
            "seed {seed}: {violation}. `mirrorvol-sim trace --snapshots {seed}` prints the trace"
        );
    }
    for state in EXPECTED_STATES {
        assert!(coverage.get_count(state) > 0, "no seed reached {state:?}");
    }
}

/// Returns a volume of `block_count` blocks with a snapshot, in which `runs` have data.
fn start_with_data(block_count: u64, runs: &[Range<u64>]) -> Script {
    let mut script =
        Script::start_with_layout(1, 2, 3, Layout::new(runs.iter().cloned().flatten()));
    script.update_record(|record| record.volume.size_bytes = block_count * BLOCK_LENGTH);
    script.attach_writer();
    script.wait_until_in_sync(&[A, B, C]);
    for run in runs {
        let id = submit_blocks(&mut script, OperationKind::Write, run.clone());
        assert!(script.wait_for_acknowledgement(id));
    }
    script.request_snapshot("first");
    script.wait_for_snapshot_count(1);
    script.run_for(30 * SECOND);
    script
}

fn submit_blocks(script: &mut Script, kind: OperationKind, blocks: Range<u64>) -> RequestId {
    let sectors = blocks.start * BLOCK_SECTORS..blocks.end * BLOCK_SECTORS;
    script.submit_operation(script.host, Operation { kind, sectors })
}

const TRIM: OperationKind = OperationKind::WriteZeros { keep_allocated: false };

/// Counts the blocks before `end_block` that owners read from now on.
fn count_read_blocks(script: &mut Script, end_block: u64) -> Rc<Cell<u64>> {
    let count = Rc::new(Cell::new(0));
    let (filter_count, ids) = (count.clone(), RefCell::new(BTreeSet::new()));
    script.hold_messages(move |channel, message| {
        if let Some(&OwnerRequest::Read { id, extent }) =
            get_owner_request(channel, message, &[A, B, C])
            && extent.first_block < end_block
            && ids.borrow_mut().insert(id)
        {
            filter_count.set(filter_count.get() + extent.block_count);
        }
        false
    });
    count
}

#[test]
fn trim_reads_no_long_holes() {
    let runs = Vec::from_iter((0..8).map(|index| index * 2048..index * 2048 + 1));
    let mut script = start_with_data(8 * 2048, &runs);
    let read_count = count_read_blocks(&mut script, 8 * 2048);
    let id = submit_blocks(&mut script, TRIM, 0..8 * 2048);
    assert!(script.wait_for_acknowledgement(id));
    assert_eq!(read_count.get(), 8);
    for run in runs {
        let query = Query::Read(script.get_snapshot(0), Extent::from_range(run));
        assert_eq!(script.run_query(query, None), Ok(()));
    }
}

#[test]
fn write_does_not_wait_for_the_copies_of_long_trims() {
    let blocks = (0..=16).flat_map(|index| [index * 256, index * 256 + 255]);
    let mut script = start_with_data(5 * 1024, &Vec::from_iter(blocks.map(|it| it..it + 1)));
    let read_count = count_read_blocks(&mut script, 4096);
    for first_block in (0..4096).step_by(1024) {
        submit_blocks(&mut script, TRIM, first_block..first_block + 1024);
    }
    script.wait_until("the first copies", |_| read_count.get() >= 1024);
    script.write_block(4096);
    assert!(read_count.get() < 4096, "the write has waited for all copies of the trims");
}

#[test]
fn trim_does_not_time_out_while_its_copies_advance() {
    let runs = Vec::from_iter((0..160).map(|index| index * 256..index * 256 + 1));
    let mut script = start_with_data(160 * 256, &runs);
    for node in [A, B, C] {
        script.inject_fault(Fault::SetNodeDelay(node, NodeDelay::from_disk(SECOND / 4)));
    }
    let id = submit_blocks(&mut script, TRIM, 0..160 * 256);
    let start_time = script.simulation.get_time();
    assert!((0..60).any(|_| script.wait_for_acknowledgement(id)));
    assert!(script.simulation.get_time() > start_time + 30 * SECOND, "no timeout was exceeded");
}

/// Each failed write reloads the directory and restarts the sweep of the empty area.
#[test]
fn creation_without_space_reports_no_progress() {
    let mut script = Script::start(1);
    script.set_available_bytes(&[A, B, C], 0);
    script.run_for(5 * SECOND);
    script.request_snapshot("first");
    let end_time = script.simulation.get_time() + 10 * SECOND;
    while script.simulation.get_time() < end_time {
        script.run_steps(1);
        assert_eq!(script.get_record().snapshots.reclaim_progress, None);
    }
    assert_eq!(script.get_record().snapshots.published, []);
}

#[test]
fn first_creation_without_replicas_or_space_adds_no_area() {
    for is_full in [false, true] {
        let mut script = Script::start(1);
        script.write_block(0);
        if is_full {
            for node in [A, B, C] {
                script.inject_fault(Fault::SetAvailableBytes(node, 0));
            }
        } else {
            script.cut_power(&[B, C]);
        }
        script.run_for(5 * SECOND);
        script.request_snapshot("first");
        script.run_for(15 * SECOND);
        assert_eq!(script.get_record().volume.snapshot_area, None, "is_full={is_full}");
    }
}

/// Requests a snapshot while all nodes are low on space, but not full. Returns whether it is published.
fn create_snapshot_near_margin(script: &mut Script) -> bool {
    script.write_block(0);
    script.set_available_bytes(&[A, B, C], DISK_BYTES / 15);
    script.run_for(5 * SECOND);
    for node in [A, B, C] {
        let store = script.simulation.cluster.get_store_mut(node).unwrap();
        let report = store.build_space_report();
        assert!(store.is_space_low() && !report.is_full(), "node {node}: {report:?}");
    }
    script.request_snapshot("near-margin");
    script.run_for(15 * SECOND);
    script.get_record().snapshots.find_snapshot(&"near-margin".parse().unwrap()).is_ok()
}

#[test]
fn second_creation_succeeds_near_the_margin() {
    let mut script = Script::start(1);
    script.request_snapshot("first");
    script.wait_for_snapshot_count(1);
    assert!(create_snapshot_near_margin(&mut script));
}

#[test]
fn first_creation_succeeds_near_the_margin() {
    assert!(create_snapshot_near_margin(&mut Script::start(1)), "the first creation times out");
}

/// A and B are too close to their margin for an ejection of C, so no write can allocate.
#[test]
fn first_creation_near_the_margin_adds_no_area_until_a_full_member_has_space() {
    let mut script = Script::start(1);
    script.write_block(0);
    script.set_available_bytes(&[A, B], DISK_BYTES / 15);
    script.set_available_bytes(&[C], DISK_BYTES / 100);
    script.run_for(5 * SECOND);
    script.request_snapshot("first");
    script.run_for(15 * SECOND);
    assert_eq!(script.get_record().volume.snapshot_area, None);

    script.set_available_bytes(&[C], DISK_BYTES / 15);
    script.run_for(2 * SECOND);
    assert_eq!(script.get_record().snapshots.published.len(), 1);
}

#[test]
fn creation_at_the_maximum_count_does_not_wait_for_the_merge_of_a_deleted_snapshot() {
    let mut script = Script::start(1);
    let first_block = script.get_record().volume.get_block_count();
    let area = SnapshotArea::for_format(&ActiveFormat::new(Format::NEWEST));
    let area = SnapshotArea { first_block, end_block: 4 * first_block, ..area };
    let create_snapshot = |script: &mut Script, index: usize| {
        let name = format!("s{index}").parse().unwrap();
        script.update_record(|record| request_creation(record, name, 0, area).unwrap());
        script.wait_until("the creation", |it| it.get_record().snapshots.requests.is_empty());
    };
    create_snapshot(&mut script, 0);
    script.write_block(0);
    (1..256).for_each(|index| create_snapshot(&mut script, index));
    // The merge of this page waits for C.
    let page = area.get_map_block(0, 0);
    script.corrupt_copies(&[(A, page), (B, page)], Corruption::DataBit);
    script.inject_fault(Fault::ShutDownNode(C));
    script.attach_writer();
    script.request_snapshot_deletion("s0");
    script.wait_until("the deletion", |it| it.get_record().snapshots.requests.is_empty());
    script.request_snapshot("s256");
    script.run_for(15 * SECOND);
    let list = &script.get_record().snapshots;
    assert!(list.is_reclaiming);
    assert_eq!(list.published.len(), 256, "the creation waits for the merge");
    let result =
        request_creation(&mut script.get_record().clone(), "s257".parse().unwrap(), 0, area);
    assert_eq!(result, Err(SnapshotError::TooMany(256)));
}

#[test]
fn overwrite_of_a_lost_block_is_refused_until_an_unmounted_disk_returns_or_is_removed() {
    for is_removed in [false, true] {
        let mut script = Script::start(1);
        (0..3).for_each(|block| _ = script.write_block(block));
        script.corrupt_copies(&[(A, 1), (B, 1)], Corruption::DataBit);
        script.inject_fault(Fault::ShutDownNode(C));
        script.inject_fault(Fault::BackUpDisk(C));
        script.inject_fault(Fault::WipeDisk(C));
        script.start_nodes(&[C]);
        script.attach_writer();
        script.request_snapshot("first");
        script.wait_for_snapshot_count(1);
        script.wait_until_in_sync(&[A, B, C]);
        let (id, start_time) = (script.submit_write(1), script.simulation.get_time());
        let error = IoError::FormerDiskNeeded { block: 1, node: get_node_name(C) };
        assert!(error.to_string().contains("`mirrorvol node remove c --former-disk`"));
        assert_eq!(script.simulation.wait_for_reply(id).unwrap(), Some(Err(error)));
        assert!(script.simulation.get_time() - start_time < SECOND);
        let expected = [script.get_snapshot(0).id];
        assert_eq!(script.get_record().snapshots.blocking_snapshots, expected);
        if is_removed {
            let (node, head) =
                (get_node_name(C), script.get_record().membership.head.clone().unwrap());
            let disk_id = head.find_member(&node).unwrap().disk_id;
            script.update_record(|record| record.remove_former_disk(&node, disk_id));
        } else {
            script.inject_fault(Fault::RestoreDisk(C));
            script.start_nodes(&[C]);
        }
        script.write_block(1);
        assert_eq!(script.read_first_snapshot(None).is_ok(), !is_removed);
    }
}

/// Known issue: nothing removes an area.
#[test]
#[should_panic(expected = "the volume keeps its size limit")]
fn crash_of_the_owner_during_the_first_creation_leaves_no_area() {
    let mut script = Script::start(1);
    script.write_block(0);
    script.request_snapshot("first");
    script.wait_until("the area", |it| it.get_record().volume.snapshot_area.is_some());
    script.crash_writer();
    script.update_record(|record| record.snapshots.withdraw_creation(&"first".parse().unwrap()));
    script.attach_writer();
    script.write_block(0);
    script.wait_for_snapshot_count(0);
    assert_eq!(script.get_record().volume.snapshot_area, None, "the volume keeps its size limit");
}
