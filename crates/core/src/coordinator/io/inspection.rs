//! Inspections ask every member for the checksums of an extent. They serve allocation queries and
//! scrubs. A hole that follows the extent on every member is skipped, so the time that a scan takes
//! depends on the data and not on the size of the volume.
//!
//! A hole search is the owner's own allocation query. Like a read, it trusts one member. It needs no
//! proof that the owner is not fenced, since only the owner's later writes depend on it.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    time::Duration,
};

use super::{
    loss_tracker::LossTracker,
    reads::Reads,
    requests::{Requests, cover_bytes, split_bytes},
    state::IoState,
    writes::Writes,
};
use crate::{
    block::{BLOCK_BYTES, CHECKSUM_BYTES, Checksum, Checksums, Extent, MAX_CHECKSUM_BLOCKS},
    coordinator::{
        interface::{AllocationRun, IoError, IoReply, SessionFailure},
        volume_access::VolumeAccess,
        window::Serial,
    },
    id::Name,
    message::{OwnerRequest, Priority, SessionId},
};

pub const MAX_INSPECTION_COUNT: usize = 8;
/// One page of a checksum table.
const MIN_QUERY_BLOCKS: u64 = (BLOCK_BYTES / CHECKSUM_BYTES) as u64;
/// After this, an allocation query reports its whole range as allocated.
const ALLOCATION_TIMEOUT: Duration = Duration::from_secs(1);
/// After this, a member that has neither answered nor deferred a scrub is presumed
/// to have a hung disk.
const SCRUB_TIMEOUT: Duration = Duration::from_secs(60);

/// One member's copy of a block.
#[derive(Clone, Copy, Hash)]
pub struct StoredCopy {
    pub checksum: Checksum,
    /// The data matches `checksum`, or was not read.
    pub is_valid: bool,
}

#[derive(Clone, Hash)]
pub struct Inspection {
    extent: Extent,
    /// The end of the hole that follows `extent` in all answers so far, and that no write touches.
    hole_end_block: u64,
    /// The request and its range, for an allocation query.
    query: Option<(Serial, Range<u64>)>,
    is_hole_search: bool,
    /// `poll_unanswered_queries` has reported it.
    is_overdue: bool,
    deadline: Duration,
    waiting: Vec<SessionId>,
    answers: Vec<(Name, Vec<StoredCopy>)>,
    is_incomplete: bool,
    /// Writes that some answers may include and others not.
    written: Vec<Extent>,
}

fn get_scrub_deadline(volume: &VolumeAccess, session: SessionId) -> Duration {
    let deferral_time = volume.find_replica(session).and_then(|it| it.get_deferral_time());
    deferral_time.map_or(Duration::ZERO, |time| time + SCRUB_TIMEOUT)
}

impl Inspection {
    /// A scrub does not time out on a node that defers it in favor of other background I/O.
    fn compute_deadline(&self, volume: &VolumeAccess) -> Duration {
        let deadlines = self.waiting.iter().map(|&session| get_scrub_deadline(volume, session));
        deadlines.min().filter(|_| self.query.is_none()).unwrap_or_default().max(self.deadline)
    }

    fn note_write(&mut self, extent: Extent) {
        if self.extent.overlaps(extent) && !self.written.contains(&extent) {
            self.written.push(extent);
        }
        if extent.get_end() > self.extent.get_end() {
            self.end_hole_at(extent.first_block);
        }
    }

    fn end_hole_at(&mut self, block: u64) {
        self.hole_end_block = block.clamp(self.extent.get_end(), self.hole_end_block);
    }

    /// Returns the end of `extent` if no hole follows it.
    pub fn get_hole_end(&self) -> u64 {
        if self.is_incomplete { self.extent.get_end() } else { self.hole_end_block }
    }

    pub fn get_extent(&self) -> Extent {
        self.extent
    }

    /// Returns whether every member answered.
    pub fn is_complete(&self) -> bool {
        !self.is_incomplete
    }

    pub fn count_answers(&self) -> usize {
        self.answers.len()
    }

    pub fn has_answer_from(&self, node: &Name) -> bool {
        self.answers.iter().any(|(answered, _)| answered == node)
    }

    pub fn list_copies(&self, block: u64) -> impl Iterator<Item = (&Name, StoredCopy)> {
        let index = (block - self.extent.first_block) as usize;
        self.answers.iter().map(move |(node, copies)| (node, copies[index]))
    }

    pub fn is_written(&self, block: u64) -> bool {
        self.written.iter().any(|extent| extent.to_range().contains(&block))
    }

    /// Returns whether no answer so far has the checksum of `block`.
    fn lacks_checksum(&self, block: u64) -> bool {
        self.list_copies(block).all(|(_, copy)| !copy.is_valid)
    }

    fn is_finished(&self) -> bool {
        self.waiting.is_empty()
            || (self.is_hole_search && !self.extent.to_range().any(|it| self.lacks_checksum(it)))
    }

    /// A client is told of a zero block only if every member reports one, so that one damaged table
    /// hides no data.
    fn is_zero(&self, block: u64) -> bool {
        let copies = self.list_copies(block).filter(|(_, it)| it.is_valid || !self.is_hole_search);
        !self.is_incomplete
            && !self.is_written(block)
            && copies.map(|(_, copy)| copy.checksum == Checksum::ZERO).min() == Some(true)
    }

    fn build_runs(&self, bytes: Range<u64>) -> Vec<AllocationRun> {
        let [extent_end, hole_end] = [self.extent.get_end(), self.get_hole_end()]
            .map(|block| bytes.end.min(block * BLOCK_BYTES as u64));
        let parts = split_bytes(bytes.start..extent_end, 1)
            .enumerate()
            .map(|(index, part)| (part, self.is_zero(self.extent.first_block + index as u64)));
        let hole = (extent_end < hole_end).then_some((extent_end..hole_end, true));
        let mut runs: Vec<AllocationRun> = Vec::new();
        for (part, is_zero) in parts.chain(hole) {
            let length_bytes = part.end - part.start;
            match runs.last_mut() {
                Some(last) if last.is_zero == is_zero => last.length_bytes += length_bytes,
                _ => runs.push(AllocationRun { length_bytes, is_zero }),
            }
        }
        runs
    }
}

/// The parts of the coordinator through which inspections answer queries and start repairs.
pub struct InspectionIo<'a, 'b> {
    pub volume: &'a mut VolumeAccess<'b>,
    pub state: &'a IoState,
    pub requests: &'a mut Requests,
    pub reads: &'a mut Reads,
    pub writes: &'a mut Writes,
    pub losses: &'a mut LossTracker,
}

#[derive(Clone, Default, Hash)]
pub struct Inspections {
    next_id: u64,
    queries: VecDeque<(Serial, Range<u64>)>,
    /// They never wait for `queries`, which may be waiting for a silent member.
    hole_searches: Vec<(Serial, Range<u64>)>,
    /// The bytes that the last answer to a query described.
    answered_bytes: Range<u64>,
    /// The most checksums that the last query read.
    query_block_count: Option<u64>,
    /// Until then, `queries` wait for the end of the present generation change.
    change_deadline: Option<Duration>,
    running: BTreeMap<u64, Inspection>,
}

impl Inspections {
    pub fn count_running(&self) -> usize {
        self.running.len()
    }

    pub fn is_verifying(&self) -> bool {
        self.running.values().any(|inspection| inspection.query.is_none())
    }

    /// Returns the number of parts: 1, or 0 for an empty range.
    pub fn queue_allocation(&mut self, serial: Serial, bytes: Range<u64>) -> usize {
        if bytes.is_empty() {
            return 0;
        }
        self.queries.push_back((serial, bytes));
        1
    }

    /// `bytes` must not be empty. The request fails if no member answers.
    pub fn queue_hole_search(&mut self, serial: Serial, bytes: Range<u64>) {
        self.hole_searches.push((serial, bytes));
    }

    /// Returns the blocks whose checksums a query reads. QEMU uses only the first run of an answer
    /// and then asks again, so a query within the last answer reads little. Others read twice as
    /// much as the one before.
    fn choose_query_extent(&mut self, bytes: &Range<u64>) -> Extent {
        let block_count = match self.query_block_count {
            _ if self.answered_bytes.contains(&bytes.start) => MIN_QUERY_BLOCKS,
            Some(last_count) => MAX_CHECKSUM_BLOCKS.min(2 * last_count),
            None => MAX_CHECKSUM_BLOCKS,
        };
        self.query_block_count = Some(block_count);
        let extent = cover_bytes(bytes);
        Extent { block_count: extent.block_count.min(block_count), ..extent }
    }

    pub fn discard_orphans(&mut self, requests: &Requests) {
        self.queries.retain(|&(serial, _)| requests.contains(serial));
    }

    pub fn forget_session(&mut self, session: SessionId) {
        for inspection in self.running.values_mut() {
            inspection.is_incomplete |= inspection.waiting.contains(&session);
            inspection.waiting.retain(|&waiting| waiting != session);
        }
    }

    pub fn note_write(&mut self, extent: Extent) {
        for inspection in self.running.values_mut() {
            inspection.note_write(extent);
        }
    }

    /// Answers and starts allocation queries. Returns the verifications that have ended.
    pub fn run_inspections(&mut self, io: &mut InspectionIo) -> Vec<Inspection> {
        let is_finished = |_: &u64, inspection: &mut Inspection| inspection.is_finished();
        let finished: Vec<_> = self.running.extract_if(.., is_finished).collect();
        let finished = finished.into_iter().map(|(_, inspection)| inspection);
        let verifications = finished.filter_map(|it| self.answer_query(io, it)).collect();
        for search in std::mem::take(&mut self.hole_searches) {
            let extent = cover_bytes(&search.1);
            let extent =
                Extent { block_count: extent.block_count.min(MAX_CHECKSUM_BLOCKS), ..extent };
            let inspection = self.start_inspection(io, extent, Some(search));
            inspection.is_hole_search = true;
            // One member's valid copy of such a block proves nothing.
            let conflicts = io.losses.get_conflicting_blocks();
            for run in conflicts.iterate_ranges(extent.first_block..u64::MAX) {
                inspection.note_write(Extent::from_range(run));
            }
        }
        // A change lasts as long as an outage of the metadata store.
        let now = io.volume.get_time();
        if !io.state.is_changing() {
            self.change_deadline = None;
        } else if !self.queries.is_empty() {
            self.change_deadline.get_or_insert(now + ALLOCATION_TIMEOUT);
        }
        while self.running.len() < MAX_INSPECTION_COUNT
            && self.change_deadline.is_none_or(|deadline| deadline <= now)
            && let Some(query) = self.queries.pop_front()
        {
            let extent = self.choose_query_extent(&query.1);
            let inspection = self.start_inspection(io, extent, Some(query));
            // The client of a waiting write may have given up unnoticed.
            io.requests.iterate_written_extents().for_each(|it| inspection.note_write(it));
            if io.state.is_changing() {
                // Either generation may be the head, so the whole range is reported as allocated.
                inspection.is_incomplete = true;
            }
        }
        verifications
    }

    /// Reads and verifies `extent` on every member, as background I/O.
    pub fn start_verification(&mut self, io: &mut InspectionIo, extent: Extent) {
        self.start_inspection(io, extent, None);
    }

    fn start_inspection(
        &mut self,
        io: &mut InspectionIo,
        extent: Extent,
        query: Option<(Serial, Range<u64>)>,
    ) -> &mut Inspection {
        let verify = query.is_none();
        let block_count = io.volume.get_record().volume.get_block_count();
        let mut inspection = Inspection {
            extent,
            hole_end_block: block_count,
            query,
            is_hole_search: false,
            is_overdue: false,
            deadline: io.volume.get_time()
                + if verify { SCRUB_TIMEOUT } else { ALLOCATION_TIMEOUT },
            waiting: Vec::new(),
            answers: Vec::new(),
            // Only answers from all members show that this owner is not fenced.
            is_incomplete: !io.volume.can_acknowledge(),
            written: Vec::new(),
        };
        for write in io
            .volume
            .get_window()
            .list_overlapping(Extent::from_range(extent.first_block..block_count))
        {
            inspection.note_write(write.extent);
        }
        if inspection.is_incomplete {
            io.volume.get_context().request_io();
        }
        self.next_id += 1;
        let id = self.next_id;
        for index in io.volume.list_indexes(|it| !inspection.is_incomplete && it.is_reader()) {
            inspection.waiting.push(io.volume.get_replica(index).get_session_id());
            let verify = verify.then_some(Priority::Scrub);
            io.volume.send_request(index, OwnerRequest::Inspect { id, extent, verify });
        }
        self.running.entry(id).or_insert(inspection)
    }

    /// Returns `inspection` if it is a verification.
    fn answer_query(
        &mut self,
        io: &mut InspectionIo,
        mut inspection: Inspection,
    ) -> Option<Inspection> {
        let Some((serial, bytes)) = inspection.query.clone() else { return Some(inspection) };
        if inspection.is_hole_search {
            if inspection.answers.is_empty() {
                io.requests.fail_request(serial, IoError::Timeout, io.volume.get_context());
                return None;
            }
            inspection.is_incomplete = false;
            for block in inspection.extent.to_range().filter(|&it| inspection.lacks_checksum(it)) {
                if !io.losses.has_suspect_block(block..block + 1) {
                    io.losses.mark_suspect(Extent::from_block(block));
                }
            }
        }
        let runs = inspection.build_runs(bytes.clone());
        if !inspection.is_hole_search {
            let length_bytes: u64 = runs.iter().map(|run| run.length_bytes).sum();
            self.answered_bytes = bytes.start..bytes.start + length_bytes;
        }
        io.requests.complete_part(serial, io.volume.get_context(), |reply| {
            *reply = IoReply::Allocation(runs)
        });
        None
    }

    pub fn handle_inspected(
        &mut self,
        volume: &mut VolumeAccess,
        index: usize,
        id: u64,
        checksums: Checksums,
        corrupt_blocks: Vec<u64>,
        hole_block_count: u64,
    ) -> Result<(), SessionFailure> {
        let replica = volume.get_replica(index);
        let session = replica.get_session_id();
        let Some(inspection) = self.running.get_mut(&id) else { return Ok(()) };
        let Extent { first_block, block_count } = inspection.extent;
        let mut checksums: Vec<Checksum> = checksums.iter().collect();
        if checksums.is_empty() {
            checksums.resize(block_count as usize, Checksum::ZERO);
        }
        if checksums.len() as u64 != block_count || !inspection.waiting.contains(&session) {
            return Err(SessionFailure::InvalidReply);
        }
        let to_copy = |checksum| StoredCopy { checksum, is_valid: checksum != Checksum::LOST };
        let mut copies: Vec<_> = checksums.into_iter().map(to_copy).collect();
        for block in corrupt_blocks {
            let copy = copies.get_mut(block.wrapping_sub(first_block) as usize);
            copy.ok_or(SessionFailure::InvalidReply)?.is_valid = false;
        }
        inspection.waiting.retain(|&waiting| waiting != session);
        inspection.end_hole_at(inspection.extent.get_end().saturating_add(hole_block_count));
        inspection.answers.push((replica.get_node().clone(), copies));
        Ok(())
    }

    /// Returns whether only some members have answered a client's query, once for each such query.
    /// The duration of an answer depends on the extent, so it is no evidence of a silent member.
    pub fn poll_unanswered_queries(&mut self) -> bool {
        let mut has_new_query = false;
        for inspection in self.running.values_mut() {
            if inspection.query.is_some()
                && !inspection.is_hole_search
                && !inspection.answers.is_empty()
                && !inspection.is_finished()
            {
                has_new_query |= !std::mem::replace(&mut inspection.is_overdue, true);
            }
        }
        has_new_query
    }

    /// Returns the nodes on which a verification has timed out.
    pub fn expire_inspections(&mut self, volume: &mut VolumeAccess) -> Vec<Name> {
        let mut hung_sessions = Vec::new();
        for inspection in self.running.values_mut() {
            if inspection.compute_deadline(volume) <= volume.get_time() {
                inspection.is_incomplete = true;
                let waiting = std::mem::take(&mut inspection.waiting);
                hung_sessions.extend(waiting.into_iter().filter(|&session| {
                    inspection.query.is_none()
                        && get_scrub_deadline(volume, session) <= volume.get_time()
                }));
            }
        }
        let mut hung_nodes = Vec::new();
        for index in volume.list_indexes(|it| hung_sessions.contains(&it.get_session_id())) {
            hung_nodes.push(volume.get_replica(index).get_node().clone());
            volume.fail_session(index, SessionFailure::Lagged(SCRUB_TIMEOUT));
        }
        hung_nodes
    }
}
