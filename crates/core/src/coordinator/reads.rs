//! Reads: one member returns the data, and the others confirm that this owner is not fenced.
//!
//! A read sees every write that was sequenced before it was sent. Its reply waits until those that
//! it overlaps are acknowledged, so that it exposes nothing that a takeover could drop.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    time::Duration,
};

use bytes::Bytes;

use super::{
    Coordinator, Event, IoError, IoReply, SessionFailure,
    requests::{BLOCK_LENGTH, Requests, Serial, cover_bytes},
    session::{OpenSession, Session},
};
use crate::{
    block::{BLOCK_BYTES, Blocks, Extent},
    id::Name,
    lineage::Generation,
    message::{OwnerRequest, SessionId},
};

/// Bounds the replies that one volume can have queued on its nodes.
const MAX_SENT_BLOCKS: u64 = 2048;
/// A read is repeated after this fraction of the ejection timeout. The ejection of a silent replica
/// only starts then, so a longer wait would add to the stall.
const READ_RETRY_DIVISOR: u32 = 5;
/// For how long reads avoid a replica after it was slow to answer one.
const SLOW_REPLICA_DELAY: Duration = Duration::from_secs(2);

#[derive(Clone, Hash)]
enum Purpose {
    /// `bytes` is the part of the extent that the client asked for.
    Client { serial: Serial, part_index: usize, bytes: Range<usize> },
    /// The content of a pinned block. The write that follows is itself subject to fencing.
    Fetch,
}

#[derive(Clone, Hash)]
struct Read {
    purpose: Purpose,
    extent: Extent,
    /// The first confirmation round that began after the read arrived. 0 until it is sent.
    round: u64,
    /// The newest write that the data may contain and that was unacknowledged, repairs aside.
    barrier: u64,
    /// The sessions whose answer is outstanding.
    attempts: Vec<SessionId>,
    sent_time: Duration,
    /// The nodes that have no valid copy of `missing_blocks`.
    excluded_nodes: Vec<Name>,
    /// The answers so far, of which `missing_blocks` are invalid.
    partial_data: Option<Bytes>,
    missing_blocks: Vec<u64>,
    /// Every member has failed once, and is being asked again.
    is_last_pass: bool,
}

#[derive(Clone, Default, Hash)]
pub struct Reads {
    next_id: u64,
    /// The reads that have no valid data yet.
    pending: BTreeMap<u64, Read>,
    /// Those of `pending` that need another attempt. Retries come first: they count toward
    /// `sent_block_count`, so a first attempt that waits for that limit must not block them.
    unsent: VecDeque<u64>,
    sent_block_count: u64,
    /// Client reads with their data, waiting for their round and barrier.
    answered: Vec<(Read, Bytes)>,
    round: u64,
    round_confirmed_by_record: u64,
}

impl Reads {
    pub fn is_empty(&self) -> bool {
        self.pending.is_empty() && self.answered.is_empty()
    }

    pub fn get_round(&self) -> u64 {
        self.round
    }

    pub fn confirm_by_record(&mut self, round: u64) {
        self.round_confirmed_by_record = round;
    }

    pub fn queue_client_read(&mut self, serial: Serial, part_index: usize, bytes: Range<u64>) {
        let start = (bytes.start % BLOCK_LENGTH) as usize;
        let indexes = start..start + (bytes.end - bytes.start) as usize;
        self.queue_read(
            Purpose::Client { serial, part_index, bytes: indexes },
            cover_bytes(&bytes),
            &[],
        );
    }

    pub fn queue_fetch(&mut self, block: u64, excluded_nodes: &[Name]) -> u64 {
        self.queue_read(Purpose::Fetch, Extent::from_block(block), excluded_nodes)
    }

    fn queue_read(&mut self, purpose: Purpose, extent: Extent, excluded_nodes: &[Name]) -> u64 {
        self.next_id += 1;
        let read = Read {
            purpose,
            extent,
            round: 0,
            barrier: 0,
            attempts: Vec::new(),
            sent_time: Duration::MAX,
            excluded_nodes: excluded_nodes.to_vec(),
            partial_data: None,
            missing_blocks: Vec::new(),
            is_last_pass: false,
        };
        self.pending.insert(self.next_id, read);
        self.unsent.push_back(self.next_id);
        self.next_id
    }

    pub fn cancel_read(&mut self, id: u64) {
        self.remove_read(id);
    }

    fn remove_read(&mut self, id: u64) -> Option<Read> {
        let read = self.pending.remove(&id)?;
        if read.round > 0 {
            self.sent_block_count -= read.extent.block_count;
        }
        Some(read)
    }

    pub fn discard_orphans(&mut self, requests: &Requests) {
        let is_orphan = |read: &Read| matches!(read.purpose, Purpose::Client { serial, .. } if !requests.contains(serial));
        self.answered.retain(|(read, _)| !is_orphan(read));
        let orphans = self.pending.iter().filter(|(_, read)| is_orphan(read));
        for id in orphans.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.remove_read(id);
        }
        self.unsent.retain(|id| self.pending.contains_key(id));
    }

    pub fn forget_session(&mut self, session: SessionId) {
        for (&id, read) in &mut self.pending {
            if read.end_attempt(session) && read.schedule_retry() {
                self.unsent.push_front(id);
            }
        }
    }
}

impl Read {
    fn end_attempt(&mut self, session: SessionId) -> bool {
        let index = self.attempts.iter().position(|&attempt| attempt == session);
        index.map(|index| self.attempts.swap_remove(index)).is_some()
    }

    /// Returns whether the read must be added to `unsent`, where it is not yet.
    fn schedule_retry(&mut self) -> bool {
        std::mem::replace(&mut self.sent_time, Duration::MAX) != Duration::MAX
    }

    /// Combines an answer with the earlier ones, and returns the data once all of it is valid.
    fn merge_answer(&mut self, mut data: Bytes, invalid_blocks: &[u64]) -> Option<Bytes> {
        if let Some(earlier) = self.partial_data.take() {
            let mut merged = Vec::from(data);
            for block in invalid_blocks {
                let start = (block - self.extent.first_block) as usize * BLOCK_BYTES;
                merged[start..][..BLOCK_BYTES].copy_from_slice(&earlier[start..][..BLOCK_BYTES]);
            }
            data = merged.into();
            self.missing_blocks.retain(|block| invalid_blocks.contains(block));
        } else {
            self.missing_blocks = invalid_blocks.to_vec();
        }
        if self.missing_blocks.is_empty() {
            return Some(data);
        }
        self.partial_data = Some(data);
        None
    }
}

impl Coordinator {
    /// Returns the session's state if it may serve reads: it is a proven member of the head.
    pub(super) fn get_reader<'a>(&self, session: &'a Session) -> Option<&'a OpenSession> {
        session.get_follower().filter(|_| self.is_head_member(session))
    }

    /// Picks a reader for `read`. All reads of a round prefer the same one.
    fn select_reader(&self, read: &Read, min_sequence: u64, round: u64) -> Option<usize> {
        let count = self.sessions.len();
        let rotation = (0..count).map(|offset| (round as usize % count + offset) % count);
        let eligible = rotation.filter_map(|index| {
            let session = &self.sessions[index];
            let open = self.get_reader(session)?;
            // A full replica is sent no writes, so it may lack inherited ones.
            let is_eligible = open.sent_sequence
                >= min_sequence.max(self.window.get_inherited_sequence())
                && !read.attempts.contains(&session.id)
                && !read.excluded_nodes.contains(&session.node);
            is_eligible.then_some((index, open.slow_until > self.now))
        });
        eligible.min_by_key(|&(_, is_slow)| is_slow).map(|(index, _)| index)
    }

    /// Sends the unsent reads as one round, and asks the members to confirm it.
    pub(super) fn dispatch_reads(&mut self) {
        let round = self.reads.round + 1;
        // The sessions that serve this round's client reads, as a bit mask.
        let mut readers = 0u64;
        let mut unserved_ids = Vec::new();
        while let Some(id) = self.reads.unsent.pop_front() {
            let Some(read) = self.reads.pending.get(&id) else { continue };
            if read.round == 0 && self.reads.sent_block_count >= MAX_SENT_BLOCKS {
                self.reads.unsent.push_front(id);
                break;
            }
            let newest = self.window.list_overlapping(read.extent).next();
            let min_sequence = newest.map_or(0, |write| write.sequence);
            let barrier = newest.map_or(0, |_| self.window.find_last_change(read.extent));
            let Some(index) = self.select_reader(read, min_sequence, round) else {
                unserved_ids.push(id);
                continue;
            };
            let (read, session) = (self.reads.pending.get_mut(&id), &self.sessions[index]);
            let read = read.expect("the read is pending");
            if read.round == 0 {
                read.round = round;
                self.reads.sent_block_count += read.extent.block_count;
            }
            (read.barrier, read.sent_time) = (read.barrier.max(barrier), self.now);
            read.attempts.push(session.id);
            self.outbox.send_request(session, OwnerRequest::Read { id, extent: read.extent });
            if let Purpose::Client { .. } = read.purpose {
                readers |= 1 << index.min(63);
            }
        }
        unserved_ids.into_iter().rev().for_each(|id| self.defer_read(id));
        if readers != 0 {
            self.reads.round = round;
        }
        // Each read's own reply confirms it, so a round's only reader needs no `Confirm`.
        if readers.is_power_of_two()
            && let Some(open) = self.sessions[readers.ilog2() as usize].get_open_mut()
            && open.sent_round + 1 == round
        {
            open.sent_round = round;
        }
        self.request_confirmations();
    }

    /// Keeps a read that no member can serve now, or fails it if none ever will.
    fn defer_read(&mut self, id: u64) {
        let Some(read) = self.reads.pending.get(&id) else { return };
        let may_have_copy = |session: &Session| {
            self.is_head_member(session)
                && !read.excluded_nodes.contains(&session.node)
                && !self.is_waiting_for_resync(session)
        };
        if read.excluded_nodes.is_empty() || self.sessions.iter().any(may_have_copy) {
            return self.reads.unsent.push_front(id);
        }
        let block = read.missing_blocks.first().copied().unwrap_or(read.extent.first_block);
        // A repair or a write may have replaced the block since the first member answered.
        if let Purpose::Client { .. } = read.purpose {
            let is_repair_ready = self.writes.is_repair_ready(block);
            let read = self.reads.pending.get_mut(&id).expect("the read is pending");
            if is_repair_ready || !read.is_last_pass {
                read.is_last_pass = !is_repair_ready;
                if read.is_last_pass {
                    read.excluded_nodes.clear();
                    self.has_new_input = true;
                }
                return self.reads.unsent.push_front(id);
            }
        }
        let read = self.reads.remove_read(id).expect("the read is pending");
        match read.purpose {
            Purpose::Client { serial, .. } => self.fail_request(serial, IoError::Corrupt { block }),
            Purpose::Fetch => self.fail_writes_to(block),
        }
        self.has_new_input = true;
    }

    /// While a commit's outcome is unknown, a successor could start from either member set.
    fn list_confirming_generations(&self) -> impl Iterator<Item = &Generation> {
        let change = self.change.as_ref().filter(|change| change.is_commit_sent);
        self.stored.record.head.iter().chain(change.map(|change| &change.entry))
    }

    fn request_confirmations(&mut self) {
        if self.reads.is_empty() {
            return;
        }
        let round = self.reads.round;
        for index in 0..self.sessions.len() {
            let is_needed = self.sessions[index].get_open().is_some_and(|open| {
                open.sent_round < round
                    && self
                        .list_confirming_generations()
                        .any(|entry| entry.members.contains(&open.member))
            });
            let session = &mut self.sessions[index];
            if let Some(open) = session.get_open_mut().filter(|_| is_needed) {
                (open.sent_round, open.expected_round) = (round, round);
                self.outbox.send_request(session, OwnerRequest::Confirm { round });
            }
        }
    }

    pub(super) fn handle_read_reply(
        &mut self,
        index: usize,
        id: u64,
        blocks: Blocks,
        mut invalid_blocks: Vec<u64>,
    ) -> Result<(), SessionFailure> {
        let session = &mut self.sessions[index];
        let Some(read) = self.reads.pending.get_mut(&id) else { return Ok(()) };
        let range = read.extent.to_range();
        if !blocks.has_block_count(read.extent.block_count)
            || !invalid_blocks.iter().all(|block| range.contains(block))
            || !read.end_attempt(session.id)
        {
            return Err(SessionFailure::InvalidReply);
        }
        if let (Purpose::Client { .. }, Some(open)) = (&read.purpose, session.get_open_mut()) {
            open.confirmed_round = open.confirmed_round.max(read.round);
        }
        invalid_blocks.extend(blocks.find_mismatches(&self.hasher, range));
        if let Some(data) = read.merge_answer(blocks.to_data(), &invalid_blocks) {
            let read = self.reads.remove_read(id).expect("the read is pending");
            match read.purpose {
                Purpose::Client { .. } => self.reads.answered.push((read, data)),
                Purpose::Fetch => self.writes.set_fetched_block(read.extent.first_block, data),
            }
        } else {
            read.excluded_nodes.push(session.node.clone());
            if read.schedule_retry() {
                self.reads.unsent.push_front(id);
            }
        }
        for block in invalid_blocks {
            let node = self.sessions[index].node.clone();
            self.outbox.report_event(Event::CorruptionFound { node, block });
            self.start_repair(block, Vec::new());
        }
        Ok(())
    }

    /// Also asks another member for each read that has waited too long. The first answer counts.
    pub(super) fn retry_slow_reads(&mut self) {
        let Some(threshold) = self.now.checked_sub(self.get_eject_timeout() / READ_RETRY_DIVISOR)
        else {
            return;
        };
        for (&id, read) in &mut self.reads.pending {
            if read.sent_time <= threshold && read.schedule_retry() {
                self.reads.unsent.push_front(id);
                let slow = self.sessions.iter_mut().filter(|s| read.attempts.contains(&s.id));
                for open in slow.filter_map(Session::get_open_mut) {
                    open.slow_until = self.now + SLOW_REPLICA_DELAY;
                }
            }
        }
    }

    pub(super) fn complete_reads(&mut self) {
        if self.reads.answered.is_empty() {
            return;
        }
        // Only the named incarnation counts: a restarted node may have lost its fence with its disk.
        let round_confirmed_by_members = (self.list_confirming_generations())
            .flat_map(|entry| &entry.members)
            .map(|member| self.find_open(member).map(|open| open.confirmed_round))
            .min()
            .flatten();
        let confirmed_round =
            round_confirmed_by_members.unwrap_or(0).max(self.reads.round_confirmed_by_record);
        let exposed_sequence =
            if self.count_writable_followers() < self.stored.record.min_write_replicas {
                // An inherited write may have been acknowledged, and no commit is coming to settle
                // that, so it waits only for a proven replica. This owner's own writes were not.
                let readers = self.sessions.iter().filter_map(|session| self.get_reader(session));
                readers
                    .map(|open| open.durable_sequence.min(self.window.get_inherited_sequence()))
                    .max()
                    .max(Some(self.window.get_acked_sequence()))
            } else {
                // Until this owner's first commit, a late member can still raise the position.
                self.owns_head().then(|| self.window.get_acked_sequence())
            };
        let mut answered = std::mem::take(&mut self.reads.answered);
        let is_complete = |(read, _): &mut (Read, Bytes)| {
            read.round <= confirmed_round && Some(read.barrier) <= exposed_sequence
        };
        for (read, data) in answered.extract_if(.., is_complete) {
            if let Purpose::Client { serial, part_index, bytes } = read.purpose {
                self.complete_part(serial, |reply| {
                    if let IoReply::Data(parts) = reply {
                        parts[part_index] = data.slice(bytes);
                    }
                });
            }
        }
        let is_unconfirmed = answered.iter().any(|(read, _)| read.round > confirmed_round);
        self.reads.answered = answered;
        if is_unconfirmed && round_confirmed_by_members.is_none() {
            self.read_record();
        }
    }
}
