//! The layer over a volume in memory, with a parent of several map pages and scans. The simulator has
//! the faults, but its volumes fit into one page, and it seldom reaches the races here.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    time::Duration,
};

use bytes::Bytes;

use super::*;
use crate::{
    bitmap::BlockSet,
    block::{BLOCK_BYTES, BLOCK_LENGTH, Extent, cover_bytes},
    coordinator::{AllocationRun, IoError, IoReply, IoRequest},
    counter::Sequence,
    format::{ActiveFormat, Format},
    id::{Name, SnapshotId, VolumeId},
};

const LAYOUT: MapLayout = MapLayout { header_block: 1 << 30, block_count: 1 << 30 };
/// The first run crosses a page, and the second a scan.
const PARENT_RUNS: [Range<u64>; 3] = [
    PAGE_BLOCKS - 100..PAGE_BLOCKS + 100,
    (1 << 18) - 3..(1 << 18) + 3,
    LAYOUT.block_count - 2..LAYOUT.block_count,
];
const PARENT_BYTE: u8 = 7;
const FIRST_BLOCK: u64 = PARENT_RUNS[0].start;

#[derive(Default)]
struct MemoryHost {
    now: Duration,
    /// The blocks that are not zero.
    blocks: BTreeMap<u64, Vec<u8>>,
    request_count: u64,
    parent_read_block_count: u64,
    /// Writes take effect, but their results wait in `held_writes`.
    holds_writes: bool,
    held_writes: Vec<Handle>,
    holds_queries: bool,
    lost_parent_block: Option<u64>,
    /// A read of it fails until it is written.
    lost_block: Option<u64>,
    /// They become results before the next pass.
    held_errors: Vec<(Handle, IoError)>,
    absent_node: Option<Name>,
    may_have_snapshot: bool,
    is_parent_lost: bool,
    results: BTreeMap<Handle, Result<IoReply, IoError>>,
    client_result: Option<Result<IoReply, IoError>>,
    queries: VecDeque<(u64, ParentQuery)>,
}

impl MemoryHost {
    fn execute_request(&mut self, request: IoRequest) -> IoReply {
        let (bytes, blocks) = (request.get_bytes(), cover_bytes(&request.get_bytes()).to_range());
        match request {
            IoRequest::Read { .. } => {
                let read_block = |it| self.blocks.get(&it).cloned().unwrap_or(vec![0; BLOCK_BYTES]);
                return IoReply::Data(blocks.map(read_block).map(Bytes::from).collect());
            }
            IoRequest::ReadAllocation { length_bytes, .. } => {
                let is_zero = self.blocks.range(blocks).next().is_none();
                return IoReply::Allocation(vec![AllocationRun { length_bytes, is_zero }]);
            }
            IoRequest::WriteZeros { .. } => self.blocks.retain(|block, _| !blocks.contains(block)),
            IoRequest::Write { data, .. } => {
                self.lost_block.take_if(|block| blocks.contains(block));
                for (offset, &byte) in bytes.zip(&data) {
                    let block = self
                        .blocks
                        .entry(offset / BLOCK_LENGTH)
                        .or_insert_with(|| vec![0; BLOCK_BYTES]);
                    block[offset as usize % BLOCK_BYTES] = byte;
                }
            }
        }
        IoReply::Written
    }

    fn answer_query(&mut self, query: ParentQuery) -> Result<ParentReply, ParentError> {
        Ok(match query {
            _ if self.is_parent_lost => return Err(ParentError::Lost("parent".into())),
            ParentQuery::Read(extent, _)
                if self.lost_parent_block.is_some_and(|it| extent.to_range().contains(&it)) =>
            {
                return Err(ParentError::Corrupt);
            }
            ParentQuery::Read(extent, _) => {
                self.parent_read_block_count += extent.block_count;
                let has_data = |block| PARENT_RUNS.iter().any(|run| run.contains(&block));
                let read_block = |block| [PARENT_BYTE * u8::from(has_data(block)); BLOCK_BYTES];
                ParentReply::Data(extent.to_range().flat_map(read_block).collect())
            }
            ParentQuery::FindData(_) => {
                let mut found = BlockSet::default();
                PARENT_RUNS.into_iter().for_each(|run| found.insert_range(run));
                ParentReply::Blocks(found)
            }
        })
    }
}

impl CloneHost for MemoryHost {
    fn get_time(&self) -> Duration {
        self.now
    }

    fn poll_deadline(&mut self, deadline: Duration) -> bool {
        deadline <= self.now
    }

    fn request_pass(&mut self) {}

    fn get_write_policy(&self) -> WritePolicy {
        if self.may_have_snapshot { WritePolicy::Save } else { WritePolicy::Overwrite }
    }

    fn is_writable(&self) -> bool {
        true
    }

    fn get_issued_sequence(&self) -> Sequence {
        Sequence(self.request_count)
    }

    fn find_replicated_sequence(&self) -> Result<Sequence, Name> {
        self.absent_node.clone().map_or(Ok(self.get_issued_sequence()), Err)
    }

    fn start_request(&mut self, request: IoRequest) -> Handle {
        if let Some(block) =
            self.lost_block.filter(|it| it * BLOCK_LENGTH == request.get_bytes().start)
        {
            self.request_count += 1;
            self.held_errors.push((Handle(self.request_count), IoError::Corrupt { block }));
            return Handle(self.request_count);
        }
        self.start_direct_writes(vec![request])
    }

    fn start_own_read(&mut self, block: u64) -> Handle {
        self.start_request(host::build_read(Extent::from_block(block)))
    }

    fn has_unread_replica(&self) -> bool {
        self.absent_node.is_some()
    }

    fn start_direct_writes(&mut self, writes: Vec<IoRequest>) -> Handle {
        let mut replies = Vec::from_iter(writes.into_iter().map(|it| self.execute_request(it)));
        self.request_count += 1;
        match replies.remove(0) {
            IoReply::Written if self.holds_writes => {
                self.held_writes.push(Handle(self.request_count))
            }
            reply => _ = self.results.insert(Handle(self.request_count), Ok(reply)),
        }
        Handle(self.request_count)
    }

    /// No test expects this content, so each fails unless a write replaces it.
    fn mark_unreadable(&mut self, block: u64) {
        self.blocks.insert(block, vec![0xbd; BLOCK_BYTES]);
    }

    fn poll_request(&mut self, handle: Handle) -> Option<Result<IoReply, IoError>> {
        self.results.remove(&handle)
    }

    fn cancel_request(&mut self, handle: Handle) {
        self.results.remove(&handle);
    }

    fn complete_client_request(&mut self, _: Handle, result: Result<IoReply, IoError>) {
        self.client_result = Some(result);
    }

    fn note_progress(&mut self, _: Handle) {}

    fn query_parent(&mut self, id: u64, query: ParentQuery) {
        self.queries.push_back((id, query));
    }
}

fn build_trim(blocks: Range<u64>) -> IoRequest {
    let [offset_bytes, length_bytes] =
        [blocks.start, blocks.end - blocks.start].map(|it| it * BLOCK_LENGTH);
    IoRequest::WriteZeros { offset_bytes, length_bytes, keep_allocated: false }
}

struct Fixture {
    host: MemoryHost,
    layer: CloneLayer,
    /// That of the record.
    state: CloneState,
}

impl Fixture {
    fn new() -> Self {
        let name: Name = "parent".parse().unwrap();
        let parent = CloneParent {
            volume_id: VolumeId(1),
            volume_name: name.clone(),
            snapshot_id: SnapshotId(1),
            snapshot_name: name,
            size_bytes: LAYOUT.block_count * BLOCK_LENGTH,
            map_block: LAYOUT.header_block,
        };
        Self {
            host: MemoryHost::default(),
            layer: CloneLayer::new(LAYOUT, CloneConfig::default()),
            state: CloneState::for_new_clone(parent, &ActiveFormat::new(Format::NEWEST)),
        }
    }

    fn replace_owner(&mut self) {
        self.layer = Self::new().layer;
        self.host.queries.clear();
    }

    fn run_pass(&mut self, mode: CopyMode) {
        self.host.now += Duration::from_millis(1);
        while !self.host.holds_queries
            && let Some((id, query)) = self.host.queries.pop_front()
        {
            self.layer.handle_parent_reply(id, self.host.answer_query(query));
        }
        self.host.results.extend(self.host.held_errors.drain(..).map(|it| (it.0, Err(it.1))));
        self.layer.follow_record(&self.state);
        self.layer.run_pass(&mut self.host, mode);
        if *self.layer.get_progress() != CopyProgress::default() {
            self.state.store_progress(self.layer.get_progress().clone());
        }
    }

    fn execute_request(&mut self, request: IoRequest) -> IoReply {
        if !self.layer.is_needed_for(&request) {
            return self.host.execute_request(request);
        }
        self.layer.submit_request(Handle(0), request);
        while self.host.client_result.is_none() {
            self.run_pass(CopyMode::Stopped);
        }
        self.host.client_result.take().unwrap().unwrap()
    }

    fn trim_blocks(&mut self, blocks: Range<u64>) {
        self.execute_request(build_trim(blocks));
    }

    /// Returns the first byte of each block.
    fn read_blocks(&mut self, blocks: Range<u64>) -> Vec<u8> {
        let request = host::build_read(Extent::from_range(blocks));
        host::extract_data(self.execute_request(request))
            .iter()
            .copied()
            .step_by(BLOCK_BYTES)
            .collect()
    }

    fn run_passes(&mut self, mode: CopyMode) {
        (0..10).for_each(|_| self.run_pass(mode));
    }

    /// Runs the copy until it has read the first run's start as unset, and waits for the parent.
    fn pause_first_fill(&mut self) {
        while !matches!(self.host.queries.front(), Some((_, ParentQuery::Read(..)))) {
            self.run_pass(CopyMode::Paced);
        }
        self.host.holds_queries = true;
    }

    /// Submits `request`, and runs it until it has a write without a result.
    fn start_held_write(&mut self, handle: Handle, request: IoRequest, mode: CopyMode) {
        self.host.holds_writes = true;
        self.layer.submit_request(handle, request);
        self.run_passes(mode);
        self.host.holds_writes = false;
    }

    fn finish_held_writes(&mut self, result: Result<IoReply, IoError>) {
        let handles = self.host.held_writes.drain(..);
        self.host.results.extend(handles.map(|handle| (handle, result.clone())));
    }

    fn get_stored_cursor(&self) -> u64 {
        self.host.blocks.get(&LAYOUT.header_block).map_or(0, |it| LAYOUT.decode_cursor(it))
    }

    /// Copies up to the parent's last block, and then trims `FIRST_BLOCK`, which is below the cursor.
    fn trim_copied_block(&mut self) {
        self.host.lost_parent_block = Some(LAYOUT.block_count - 1);
        while self.get_stored_cursor() < LAYOUT.block_count - 1 {
            self.run_pass(CopyMode::Paced);
        }
        self.host.lost_parent_block = None;
        self.trim_blocks(FIRST_BLOCK..FIRST_BLOCK + 1);
    }

    /// Checks the blocks around the trimmed one, before and after the end of the copy.
    fn assert_trim_is_retained(&mut self) {
        for _ in 0..2 {
            self.replace_owner();
            assert_eq!(self.read_blocks(FIRST_BLOCK..FIRST_BLOCK + 2), [0, PARENT_BYTE]);
            self.finish_copy();
        }
        assert!(self.state.is_flat(), "the copy has stopped with {:?}", self.state.progress);
    }

    fn finish_copy(&mut self) {
        while self.layer.is_copying() {
            self.run_pass(CopyMode::Paced);
        }
    }
}

#[test]
fn write_of_whole_blocks_needs_neither_the_parent_nor_the_map() {
    let mut fixture = Fixture::new();
    fixture.execute_request(host::build_write(PAGE_BLOCKS, vec![1; 2 * BLOCK_BYTES].into()));
    assert_eq!((fixture.host.request_count, fixture.host.parent_read_block_count), (1, 0));
    fixture.replace_owner();
    assert_eq!(fixture.read_blocks(PAGE_BLOCKS..PAGE_BLOCKS + 3), [1, 1, PARENT_BYTE]);
}

#[test]
fn long_write_needs_no_parent_before_the_header_of_a_flat_clone_is_read() {
    let mut fixture = Fixture::new();
    fixture.finish_copy();
    fixture.state = CloneState::new(fixture.state.parent.clone());
    fixture.replace_owner();
    (fixture.host.may_have_snapshot, fixture.host.is_parent_lost) = (true, true);
    fixture.trim_blocks(FIRST_BLOCK..FIRST_BLOCK + 100);
}

#[test]
fn block_that_the_parent_had_lost_gets_no_conflict_mark_while_the_copy_fills_it() {
    let mut fixture = Fixture::new();
    fixture.pause_first_fill();
    let (id, query) = fixture.host.queries.pop_front().unwrap();
    let reply = fixture.host.answer_query(query);
    fixture.host.lost_parent_block = Some(FIRST_BLOCK);
    fixture.layer.submit_request(Handle(0), build_trim(FIRST_BLOCK - 1..FIRST_BLOCK + 1));
    fixture.host.holds_queries = false;
    let reads_lost_block = |(_, query): &(u64, ParentQuery)| matches!(query, ParentQuery::Read(extent, _) if *extent == Extent::from_block(FIRST_BLOCK));
    while !fixture.host.queries.iter().any(reads_lost_block) {
        fixture.run_pass(CopyMode::Paced);
    }
    (fixture.host.holds_queries, fixture.host.holds_writes) = (true, true);
    fixture.layer.handle_parent_reply(id, reply);
    fixture.run_passes(CopyMode::Paced);
    assert_eq!(fixture.host.blocks[&FIRST_BLOCK][0], PARENT_BYTE);
    fixture.host.holds_queries = false;
    fixture.run_passes(CopyMode::Paced);
    assert_eq!(fixture.host.blocks[&FIRST_BLOCK][0], PARENT_BYTE);
}

#[test]
fn trim_across_two_pages_survives_a_new_owner_and_the_copy() {
    let mut fixture = Fixture::new();
    fixture.trim_blocks(PAGE_BLOCKS - 1..PAGE_BLOCKS + 1);
    fixture.replace_owner();
    fixture.trim_blocks(PAGE_BLOCKS + 2..PAGE_BLOCKS + 3);
    let expected = [PARENT_BYTE, 0, 0, PARENT_BYTE, 0];
    for _ in 0..2 {
        fixture.replace_owner();
        assert_eq!(fixture.read_blocks(PAGE_BLOCKS - 2..PAGE_BLOCKS + 3), expected);
        fixture.finish_copy();
    }
}

#[test]
fn copy_reads_only_the_data_of_the_parent_and_frees_the_pages() {
    let mut fixture = Fixture::new();
    fixture.trim_blocks(PAGE_BLOCKS..PAGE_BLOCKS + 70);
    fixture.finish_copy();
    let expected_count = PARENT_RUNS.iter().map(|run| run.end - run.start).sum::<u64>() - 70;
    assert_eq!(fixture.host.parent_read_block_count, expected_count);
    assert_eq!(fixture.host.blocks.len() as u64, expected_count + 1, "only the header remains");
}

#[test]
fn block_status_has_the_data_of_the_parent_without_the_trimmed_blocks() {
    let mut fixture = Fixture::new();
    fixture.trim_blocks(PAGE_BLOCKS..PAGE_BLOCKS + 90);
    fixture.replace_owner();
    let request = IoRequest::ReadAllocation {
        offset_bytes: 512,
        length_bytes: 2 * PAGE_BLOCKS * BLOCK_LENGTH,
    };
    let IoReply::Allocation(runs) = fixture.execute_request(request) else { panic!("no runs") };
    let actual = Vec::from_iter(runs.iter().map(|it| (it.length_bytes / 512, it.is_zero)));
    let hole_sectors = (PAGE_BLOCKS - 100) * 8;
    assert_eq!(
        actual,
        [
            (hole_sectors - 1, true),
            (800, false),
            (720, true),
            (80, false),
            (hole_sectors + 1, true)
        ]
    );
}

#[test]
fn flat_clone_writes_its_lost_header_again() {
    let mut fixture = Fixture::new();
    fixture.layer.mark_flat();
    fixture.layer.set_header_lost(true);
    assert!(!fixture.layer.is_idle());
    fixture.run_pass(CopyMode::Paced);
    assert_eq!(
        LAYOUT.decode_cursor(&fixture.host.blocks[&LAYOUT.header_block]),
        LAYOUT.block_count
    );
}

#[test]
fn copy_keeps_a_write_that_failed_during_its_read_of_the_parent() {
    let mut fixture = Fixture::new();
    fixture.pause_first_fill();
    let write = host::build_write(FIRST_BLOCK, vec![1; BLOCK_BYTES].into());
    fixture.start_held_write(Handle(1), write, CopyMode::Paced);
    fixture.finish_held_writes(Err(IoError::Timeout));
    fixture.run_passes(CopyMode::Paced);
    fixture.host.holds_queries = false;
    fixture.finish_copy();
    assert_eq!(fixture.host.blocks[&FIRST_BLOCK][0], 1);
}

#[test]
fn copy_does_not_fill_a_block_behind_its_running_mark() {
    let mut fixture = Fixture::new();
    fixture.pause_first_fill();
    fixture.start_held_write(Handle(1), build_trim(FIRST_BLOCK..FIRST_BLOCK + 1), CopyMode::Paced);
    fixture.host.holds_queries = false;
    fixture.run_passes(CopyMode::Paced);
    assert!(!fixture.host.blocks.contains_key(&FIRST_BLOCK), "the zeroed block has data again");
}

#[test]
fn owners_agree_on_a_mark_whose_write_was_cancelled() {
    let mut fixture = Fixture::new();
    fixture.start_held_write(
        Handle(1),
        build_trim(FIRST_BLOCK..FIRST_BLOCK + 1),
        CopyMode::Stopped,
    );
    fixture.layer.cancel_request(&mut fixture.host, Handle(1));
    assert_eq!(fixture.read_blocks(FIRST_BLOCK..FIRST_BLOCK + 2), [0, PARENT_BYTE]);
}

#[test]
fn write_does_not_overtake_a_trim_that_waits_for_its_mark() {
    let mut fixture = Fixture::new();
    fixture.start_held_write(
        Handle(1),
        build_trim(FIRST_BLOCK..FIRST_BLOCK + 1),
        CopyMode::Stopped,
    );
    fixture
        .layer
        .submit_request(Handle(2), host::build_write(FIRST_BLOCK, vec![1; BLOCK_BYTES].into()));
    fixture.run_passes(CopyMode::Stopped);
    fixture.finish_held_writes(Ok(IoReply::Written));
    fixture.run_passes(CopyMode::Stopped);
    assert_eq!(fixture.host.blocks.get(&FIRST_BLOCK).map(|block| block[0]), Some(1));
}

#[test]
fn read_sees_a_mark_that_an_earlier_owner_wrote_after_the_page_was_cached() {
    let (mut fixture, mut earlier) = (Fixture::new(), Fixture::new());
    assert_eq!(fixture.read_blocks(FIRST_BLOCK..FIRST_BLOCK + 1), [PARENT_BYTE]);
    earlier.trim_blocks(FIRST_BLOCK..FIRST_BLOCK + 1);
    fixture.host.blocks = earlier.host.blocks;
    fixture
        .layer
        .note_inherited_write(&mut fixture.host, Extent::from_block(LAYOUT.get_page_block(0)));
    assert_eq!(fixture.read_blocks(FIRST_BLOCK..FIRST_BLOCK + 1), [0]);
}

#[test]
fn trim_does_not_inherit_the_failure_of_an_earlier_trim_of_its_block() {
    let mut fixture = Fixture::new();
    let trim = build_trim(FIRST_BLOCK..FIRST_BLOCK + 1);
    fixture.start_held_write(Handle(1), trim.clone(), CopyMode::Stopped);
    fixture.layer.submit_request(Handle(2), trim);
    fixture.finish_held_writes(Err(IoError::NoSpace));
    fixture.run_pass(CopyMode::Stopped);
    assert_eq!(fixture.host.client_result.take(), Some(Err(IoError::NoSpace)));
    fixture.run_passes(CopyMode::Stopped);
    assert_eq!(fixture.host.client_result, Some(Ok(IoReply::Written)));
}

#[test]
fn write_with_a_zero_block_is_atomic_whenever_its_owner_crashes() {
    let build_write = |bytes: [u8; 2]| {
        host::build_write(PAGE_BLOCKS - 1, bytes.map(|it| [it; BLOCK_BYTES]).concat().into())
    };
    let blocks = PAGE_BLOCKS - 1..PAGE_BLOCKS + 1;
    let cases = [
        (build_write([1, 0]), [1, 0]),
        (build_write([0, 0]), [0, 0]),
        (build_trim(blocks.clone()), [0, 0]),
    ];
    for ((request, new_bytes), pass_count) in
        cases.iter().flat_map(|case| (0..12).map(move |count| (case, count)))
    {
        let mut fixture = Fixture::new();
        fixture.execute_request(host::build_write(blocks.start, vec![2; BLOCK_BYTES].into()));
        fixture.layer.submit_request(Handle(1), request.clone());
        (0..pass_count).for_each(|_| fixture.run_pass(CopyMode::Stopped));
        let is_acknowledged = fixture.host.client_result.take().is_some();
        assert!(is_acknowledged || pass_count < 11, "the write needs more passes");
        fixture.replace_owner();
        let actual = fixture.read_blocks(blocks.clone());
        assert!(
            actual == new_bytes || (!is_acknowledged && actual == [2, PARENT_BYTE]),
            "a write of {new_bytes:?} left {actual:?} after {pass_count} passes"
        );
    }
}

#[test]
fn atomic_write_of_zeros_replaces_a_lost_block_of_the_parent() {
    let mut fixture = Fixture::new();
    fixture.host.lost_parent_block = Some(FIRST_BLOCK + 1);
    fixture.trim_blocks(FIRST_BLOCK..FIRST_BLOCK + 3);
    assert_eq!(fixture.read_blocks(FIRST_BLOCK..FIRST_BLOCK + 4), [0, 0, 0, PARENT_BYTE]);
}

#[test]
fn copy_restarts_after_the_loss_of_the_header_and_keeps_a_trim_below_the_cursor() {
    let mut fixture = Fixture::new();
    fixture.trim_copied_block();
    fixture.host.lost_block = Some(LAYOUT.header_block);
    fixture.assert_trim_is_retained();
}

#[test]
fn copy_does_not_restart_if_an_owner_of_format_6_may_have_omitted_marks() {
    let mut fixture = Fixture::new();
    fixture.state = CloneState::for_new_clone(fixture.state.parent, &ActiveFormat::new(Format(6)));
    fixture.host.lost_block = Some(LAYOUT.header_block);
    fixture.finish_copy();
    assert_eq!((fixture.state.progress.cursor, fixture.host.blocks.len()), (None, 0));
}

#[test]
fn promoted_replica_that_has_the_cursor_without_a_copied_block_reads_the_parent() {
    let mut fixture = Fixture::new();
    fixture.trim_copied_block();
    fixture.host.blocks.remove(&(FIRST_BLOCK + 1));
    fixture.state.progress = CopyProgress::default();
    // This owner ends before it has rewritten the header.
    fixture.replace_owner();
    (0..2).for_each(|_| fixture.run_pass(CopyMode::LowSpace));
    fixture.host.blocks.insert(LAYOUT.header_block, layout::encode_header(PAGE_BLOCKS).into());
    fixture.assert_trim_is_retained();
}

#[test]
fn cursor_and_parent_wait_for_an_absent_replica() {
    let mut fixture = Fixture::new();
    fixture.host.absent_node = Some("node-c".parse().unwrap());
    fixture.finish_copy();
    assert!(fixture.state.is_at_last_block() && !fixture.state.is_flat());
    assert!(fixture.state.progress.error.as_ref().is_some_and(|it| it.contains("node-c")));
    assert_eq!(fixture.get_stored_cursor(), 0);
    fixture.host.absent_node = None;
    fixture.run_passes(CopyMode::Paced);
    assert!(fixture.state.is_flat());
}

/// Submits reads of `FIRST_BLOCK`, which wait for the parent.
fn start_with_blocked_reads(read_count: u64) -> Fixture {
    let mut fixture = Fixture::new();
    fixture.host.holds_queries = true;
    for index in 0..read_count {
        let read = host::build_read(Extent::from_block(FIRST_BLOCK));
        fixture.layer.submit_request(Handle(index), read);
    }
    fixture
}

#[test]
fn deep_queue_runs_a_bounded_number_of_requests_and_keeps_their_order() {
    let mut fixture = start_with_blocked_reads(5000);
    let last_write = host::build_write(LAYOUT.block_count - 1, vec![1; BLOCK_BYTES].into());
    fixture.layer.submit_request(Handle(5000), last_write.clone());
    for _ in 0..20 {
        fixture.host.now += Duration::from_secs(1);
        fixture.run_passes(CopyMode::Stopped);
    }
    assert_eq!(fixture.host.queries.len(), 1024);
    fixture.layer.mark_flat();
    assert!(fixture.layer.is_needed_for(&last_write), "a write can overtake a queued one");

    fixture.host.holds_queries = false;
    while !fixture.layer.is_idle() {
        fixture.run_pass(CopyMode::Stopped);
    }
    assert_eq!(fixture.host.blocks[&(LAYOUT.block_count - 1)][0], 1);
    assert!(!fixture.layer.is_needed_for(&last_write));
}

#[test]
fn write_passes_hundreds_of_reads_that_wait_for_the_parent() {
    let mut fixture = start_with_blocked_reads(500);
    fixture.layer.submit_request(Handle(500), host::build_write(0, vec![1; BLOCK_BYTES].into()));
    (0..100).for_each(|_| fixture.run_passes(CopyMode::Stopped));
    assert_eq!(fixture.host.client_result, Some(Ok(IoReply::Written)));
}

#[test]
fn write_stops_needing_a_lost_block_once_no_snapshot_can() {
    let mut fixture = Fixture::new();
    (fixture.host.lost_block, fixture.host.may_have_snapshot) = (Some(FIRST_BLOCK), true);
    fixture
        .layer
        .submit_request(Handle(1), host::build_write(FIRST_BLOCK, vec![1; BLOCK_BYTES].into()));
    fixture.run_pass(CopyMode::Stopped);
    fixture.host.may_have_snapshot = false;
    fixture.run_passes(CopyMode::Stopped);
    assert_eq!(fixture.host.client_result, Some(Ok(IoReply::Written)));
}

#[test]
fn whole_blocks_of_data_and_zeros_replace_those_of_a_lost_parent() {
    let mut fixture = Fixture::new();
    fixture.host.is_parent_lost = true;
    let data = [[1; BLOCK_BYTES], [0; BLOCK_BYTES]].concat();
    fixture.execute_request(host::build_write(FIRST_BLOCK, data.into()));
    fixture.trim_blocks(FIRST_BLOCK + 2..FIRST_BLOCK + 4);
    assert_eq!(fixture.read_blocks(FIRST_BLOCK..FIRST_BLOCK + 4), [1, 0, 0, 0]);
}
