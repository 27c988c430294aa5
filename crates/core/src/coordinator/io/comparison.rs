//! Compares the members' checksums, once for each volume that an earlier format has written.
//!
//! Disk format 1 had no digests, so a replica that lost a block's write together with its checksum
//! holds an old copy that passes every local check. Only another member shows the difference.
//!
//! Invariant: while the record lacks `are_members_compared`, no block is read before all present
//! readers have been compared on it. The chunks that reads wait for go first, and a scan does the rest.

use std::{collections::BTreeMap, time::Duration};

use super::{loss_tracker::LossTracker, session_batch::SessionBatch};
use crate::{
    bitmap::BlockSet,
    block::{Checksum, Extent, MAX_CHECKSUM_BLOCKS, MAX_MESSAGE_BLOCKS},
    coordinator::{
        interface::SessionFailure, replica_view::ReplicaView, volume_access::VolumeAccess,
    },
    counter::Sequence,
    message::{OwnerReply, OwnerRequest, SessionId},
};

const CHUNK_BLOCKS: u64 = MAX_CHECKSUM_BLOCKS;
const MAX_RUNNING_COUNT: usize = 4;
/// Reads wait for every member's answer, so this is far below their own timeout.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);

/// The comparison of one chunk: of its checksums, and then of the blocks whose checksums differ.
/// A copy that does not match its own checksum is merely corrupt, and contradicts no other.
#[derive(Clone, Hash)]
struct ChunkComparison {
    /// `None` while the checksums are read.
    differing_blocks: Option<Vec<u64>>,
    /// The end of the hole that follows the chunk on every member.
    hole_end_block: u64,
    /// The writes that some answers may include and others not. They make the copies equal.
    written: Vec<Extent>,
    request: Request,
}

/// The same request to every reader.
#[derive(Clone, Hash)]
struct Request {
    extent: Extent,
    unanswered: Vec<SessionBatch>,
    /// An invalid copy has `Checksum::LOST`, unless it has a conflict mark.
    answers: Vec<Vec<Checksum>>,
}

/// Returns the checksums of `extent`, and the length of the hole that follows it.
fn parse_answer(extent: Extent, reply: OwnerReply) -> Option<(Vec<Checksum>, u64)> {
    let (checksums, corrupt_blocks, hole_block_count) = match reply {
        OwnerReply::Read { blocks, corrupt_blocks, .. } => (blocks.checksums, corrupt_blocks, 0),
        OwnerReply::Inspected { checksums, corrupt_blocks, hole_block_count, .. } => {
            (checksums, corrupt_blocks, hole_block_count)
        }
        _ => return None,
    };
    let mut checksums: Vec<_> = checksums.iter().collect();
    if checksums.is_empty() {
        checksums.resize(extent.block_count as usize, Checksum::ZERO);
    }
    for block in corrupt_blocks {
        let checksum = checksums.get_mut(block.wrapping_sub(extent.first_block) as usize)?;
        if *checksum != Checksum::CONFLICT {
            *checksum = Checksum::LOST;
        }
    }
    (checksums.len() as u64 == extent.block_count).then_some((checksums, hole_block_count))
}

impl ChunkComparison {
    /// A session that ends gives no answer, and `follow_readers` then drops the comparison.
    fn collect_answers(&mut self, volume: &mut VolumeAccess) {
        let Request { extent, unanswered, answers } = &mut self.request;
        unanswered.retain_mut(|batch| {
            let parse_reply = |_: &_, extent, reply| parse_answer(extent, reply);
            let Some(result) = batch.poll_replies(volume, parse_reply) else { return true };
            for (checksums, hole_block_count) in result.into_iter().flatten() {
                let hole_end_block = extent.get_end().saturating_add(hole_block_count);
                self.hole_end_block = self.hole_end_block.min(hole_end_block);
                answers.push(checksums);
            }
            false
        });
    }

    fn list_valid_checksums(&self, block: u64) -> impl Iterator<Item = Checksum> {
        let Request { extent, answers, .. } = &self.request;
        let copies = answers.iter().map(move |it| it[(block - extent.first_block) as usize]);
        copies.filter(|&checksum| checksum != Checksum::LOST)
    }

    /// Yields the blocks whose checksums differ, or that have a mark.
    fn list_differences(&self) -> impl Iterator<Item = u64> {
        self.request.extent.to_range().filter(move |&block| {
            let mut checksums = self.list_valid_checksums(block);
            let differs = |first| first == Checksum::CONFLICT || checksums.any(|it| it != first);
            self.list_valid_checksums(block).next().is_some_and(differs)
                && !self.written.iter().any(|write| write.to_range().contains(&block))
        })
    }
}

#[derive(Clone, Default, Hash)]
pub struct Comparison {
    gate: Gate,
    readers: Vec<SessionId>,
    /// The indexes of the chunks on which `readers` have been compared.
    compared_chunks: BlockSet,
    /// Every earlier chunk is in `compared_chunks`.
    next_scan_chunk: u64,
    /// The sessions that have been compared on every chunk before `next_scan_chunk`.
    scanned_readers: Vec<SessionId>,
    /// By chunk index.
    running: BTreeMap<u64, ChunkComparison>,
    rejoin_deadline: Option<Duration>,
    /// The last write that was issued before the scan ended. Blocks that it changes were skipped.
    final_sequence: Option<Sequence>,
    is_finished: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
enum Gate {
    /// A member is about to answer.
    #[default]
    Closed,
    ComparedChunks,
    /// Like `ComparedChunks`, but no further chunk is compared until a second member returns.
    Paused,
    /// There is nothing to compare.
    Open,
}

fn cover_chunks(extent: Extent) -> std::ops::Range<u64> {
    extent.first_block / CHUNK_BLOCKS..extent.get_end().div_ceil(CHUNK_BLOCKS)
}

impl Comparison {
    /// Returns whether this owner has compared all members of a head on the whole volume.
    pub fn is_finished(&self) -> bool {
        self.is_finished
    }

    pub fn is_running(&self) -> bool {
        !self.running.is_empty()
    }

    pub fn can_read(&self, extent: Extent) -> bool {
        match self.gate {
            Gate::Closed => false,
            Gate::ComparedChunks | Gate::Paused => {
                cover_chunks(extent).all(|it| self.compared_chunks.contains(it))
            }
            Gate::Open => true,
        }
    }

    pub fn note_write(&mut self, extent: Extent) {
        for (chunk, comparison) in &mut self.running {
            if cover_chunks(extent).contains(chunk) {
                comparison.written.push(extent);
            }
        }
    }

    /// Call this before sending reads. `waiting_reads` are their extents.
    pub fn run_comparisons(
        &mut self,
        volume: &mut VolumeAccess,
        losses: &mut LossTracker,
        waiting_reads: impl Iterator<Item = Extent>,
    ) {
        if self.is_finished || volume.get_record().membership.are_members_compared {
            self.running.clear();
            self.gate = Gate::Open;
            return;
        }
        self.running.values_mut().for_each(|comparison| comparison.collect_answers(volume));
        self.follow_readers(volume);
        self.handle_complete_requests(volume, losses);
        if self.gate == Gate::ComparedChunks {
            for chunk in waiting_reads.flat_map(cover_chunks) {
                self.start_chunk(volume, chunk);
            }
        }
        let member_count =
            volume.get_record().membership.head.as_ref().map(|head| head.members.len());
        if member_count == Some(self.readers.len()) && self.poll_followers(volume) {
            self.continue_scan(volume, losses);
        }
    }

    fn follow_readers(&mut self, volume: &VolumeAccess) {
        let readers = volume.list_replicas().filter(ReplicaView::is_reader);
        let readers: Vec<_> = readers.map(|replica| replica.get_session_id()).collect();
        if readers.iter().any(|reader| !self.readers.contains(reader)) {
            let Self { next_scan_chunk, scanned_readers, .. } = std::mem::take(self);
            // Otherwise ejections that are more frequent than the scan's duration would never let it end.
            if readers.iter().all(|reader| scanned_readers.contains(reader)) {
                self.compared_chunks.insert_range(0..next_scan_chunk);
                (self.next_scan_chunk, self.scanned_readers) = (next_scan_chunk, scanned_readers);
            }
        } else if readers != self.readers {
            self.running.clear();
        }
        self.readers = readers;
        let is_expected = |it: ReplicaView| it.is_head_member() && it.is_answer_expected();
        let is_absent = |it: ReplicaView| it.is_head_member() && !it.is_open();
        self.gate = match self.readers.len() {
            2.. => Gate::ComparedChunks,
            _ if volume.get_record().needs_second_member()
                && volume.list_replicas().any(is_absent) =>
            {
                Gate::Paused
            }
            _ if volume.list_replicas().any(is_expected) => Gate::Closed,
            _ => Gate::Open,
        };
    }

    /// Returns whether every follower is a reader. An ejected one rejoins by replay, which compares
    /// nothing, so the scan waits for it. If it stays out it gets a resync, which does compare.
    fn poll_followers(&mut self, volume: &mut VolumeAccess) -> bool {
        let is_ejected =
            |it: ReplicaView| it.is_follower() && !self.readers.contains(&it.get_session_id());
        let Some(index) = volume.list_replicas().position(is_ejected) else {
            self.rejoin_deadline = None;
            return true;
        };
        let deadline = self.rejoin_deadline.get_or_insert(volume.get_time() + ANSWER_TIMEOUT);
        if volume.get_context().poll_deadline(*deadline) {
            volume.fail_session(index, SessionFailure::Lagged(ANSWER_TIMEOUT));
        }
        false
    }

    /// The scan has one request at a time, which bounds its share of the nodes' disks.
    fn continue_scan(&mut self, volume: &mut VolumeAccess, losses: &LossTracker) {
        let block_count = volume.get_record().volume.get_block_count();
        let chunks = self.next_scan_chunk..u64::MAX;
        if let Some(run) = self.compared_chunks.iterate_ranges(chunks).next()
            && run.start == self.next_scan_chunk
        {
            self.next_scan_chunk = run.end;
            self.scanned_readers.clone_from(&self.readers);
        }
        if self.next_scan_chunk * CHUNK_BLOCKS < block_count {
            return self.start_chunk(volume, self.next_scan_chunk);
        }
        let sequence =
            *self.final_sequence.get_or_insert(volume.get_window().get_issued_sequence());
        // A successor finds the conflicts that have no mark only by its own comparison.
        let has_marked_all = losses.get_unmarked_conflicts().exact.is_empty();
        if volume.get_window().get_acked_sequence() >= sequence && has_marked_all {
            self.is_finished = true;
            volume.get_context().request_control();
        }
    }

    fn start_chunk(&mut self, volume: &mut VolumeAccess, chunk: u64) {
        if self.compared_chunks.contains(chunk)
            || self.running.contains_key(&chunk)
            || self.running.len() == MAX_RUNNING_COUNT
        {
            return;
        }
        let block_count = volume.get_record().volume.get_block_count();
        let first_block = chunk * CHUNK_BLOCKS;
        let extent = Extent::from_range(first_block..block_count.min(first_block + CHUNK_BLOCKS));
        let comparison = ChunkComparison {
            differing_blocks: None,
            hole_end_block: block_count,
            written: volume
                .get_window()
                .list_overlapping(extent)
                .map(|write| write.extent)
                .collect(),
            request: self.send_request(volume, extent, |id, extent| OwnerRequest::Inspect {
                id,
                extent,
                verify: None,
            }),
        };
        self.running.insert(chunk, comparison);
    }

    fn send_request(
        &self,
        volume: &mut VolumeAccess,
        extent: Extent,
        build_request: impl Fn(u64, Extent) -> OwnerRequest,
    ) -> Request {
        let batches = self.readers.iter().filter_map(|&reader| {
            let index = volume.find_replica(reader)?.get_index();
            let mut batch = SessionBatch::start(volume, index, [extent], &build_request);
            batch.set_reply_timeout(ANSWER_TIMEOUT);
            Some(batch)
        });
        Request { extent, unanswered: batches.collect(), answers: Vec::new() }
    }

    fn handle_complete_requests(&mut self, volume: &mut VolumeAccess, losses: &mut LossTracker) {
        let is_complete =
            |_: &u64, it: &mut ChunkComparison| it.request.answers.len() == self.readers.len();
        for (chunk, mut comparison) in Vec::from_iter(self.running.extract_if(.., is_complete)) {
            let differences: Vec<_> = comparison.list_differences().collect();
            for &block in differences.iter().filter(|_| comparison.differing_blocks.is_some()) {
                let checksums = comparison.list_valid_checksums(block);
                if checksums.filter(|&it| it == Checksum::CONFLICT).count() == self.readers.len() {
                    let sequence = volume.get_window().get_acked_sequence();
                    losses.note_stored_mark(Extent::from_block(block), sequence);
                } else {
                    losses.add_conflict(block);
                }
            }
            let blocks = match &mut comparison.differing_blocks {
                None => comparison.differing_blocks.insert(differences),
                Some(blocks) => {
                    volume.get_context().request_control();
                    blocks.retain(|&block| block >= comparison.request.extent.get_end());
                    blocks
                }
            };
            if let (Some(&first), Some(&last)) = (blocks.first(), blocks.last()) {
                let extent = Extent::from_range(first..(last + 1).min(first + MAX_MESSAGE_BLOCKS));
                comparison.request = self
                    .send_request(volume, extent, |id, extent| OwnerRequest::Read { id, extent });
                self.running.insert(chunk, comparison);
            } else {
                let end = (comparison.hole_end_block / CHUNK_BLOCKS).max(chunk + 1);
                self.compared_chunks.insert_range(chunk..end);
            }
        }
    }

    pub fn handle_batch_reply(&mut self, session: SessionId, id: u64, reply: &OwnerReply) {
        let batches = self.running.values_mut().flat_map(|it| &mut it.request.unanswered);
        batches.for_each(|batch| batch.handle_reply(session, id, reply));
    }
}
