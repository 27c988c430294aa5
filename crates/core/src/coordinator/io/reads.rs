//! Reads: one member returns the data, and the others confirm that this owner is not fenced.
//!
//! A read sees every write that was sequenced before it was sent. Its reply waits until those that
//! it overlaps are acknowledged, so that it exposes nothing that a takeover could drop.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    time::Duration,
};

use bytes::Bytes;

use super::{
    read_assembly::ReadAssembly,
    requests::{BLOCK_LENGTH, Requests, cover_bytes},
    state::IoState,
};
use crate::{
    bitmap::BlockSet,
    block::{Blocks, Extent},
    coordinator::{
        failure_detector::TRAILING_TIMEOUT,
        interface::{IoError, IoReply, SessionFailure},
        replica_view::ReplicaView,
        volume_access::VolumeAccess,
        window::Serial,
    },
    counter::Sequence,
    id::Name,
    message::SessionId,
};

/// Bounds the replies that one volume can have queued on its nodes.
const MAX_SENT_BLOCKS: u64 = 2048;
/// For how long reads avoid a replica after it was slow to answer one.
const SLOW_REPLICA_DELAY: Duration = Duration::from_secs(2);
/// A read of a corrupt block that delays writes waits this many failure timeouts for a silent
/// replica, which may have the last copy. The read then ejects that replica.
const SILENT_REPLICA_MULTIPLE: u32 = 4;
/// It waits at most this fraction of the I/O timeout, since one copy can need several such reads.
const IO_TIMEOUT_DIVISOR: u32 = 8;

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
    /// The newest write that the data may contain and that was unacknowledged. See `find_barrier`.
    barrier: Sequence,
    /// The sessions whose answer is outstanding.
    attempts: Vec<SessionId>,
    sent_time: Duration,
    /// The nodes that have no valid copy of the missing blocks.
    excluded_nodes: Vec<Name>,
    /// The first by name of the `excluded_nodes` whose disks have failed the read.
    read_error_node: Option<Name>,
    assembly: ReadAssembly,
    /// Some member has answered with their conflict mark, so no other's copy is valid.
    marked_blocks: BTreeSet<u64>,
    /// The unmarked conflicts when `attempts` were sent. An answer may precede the write that ends one.
    sent_conflicts: Vec<u64>,
    /// Every member has failed once, and is being asked again.
    is_last_pass: bool,
    /// Since when the read has delayed writes, with an invalid answer and no other member to ask.
    exhaustion_time: Option<Duration>,
    /// Twice the timeout after which the read last ejected a required replica, which may only be slow.
    min_silence_timeout: Duration,
}

/// A block of which no member has a valid copy, and what needed it.
pub enum UnreadableBlock {
    Client { serial: Serial, error: IoError },
    Fetch { block: u64 },
}

/// What a member's answer means for the waiting writes.
#[derive(Default)]
pub struct ReadFindings {
    /// The index and the content of a pinned block.
    pub fetched_block: Option<(u64, Bytes)>,
    /// The blocks that are corrupt on that member.
    pub invalid_blocks: Vec<u64>,
    pub marked_blocks: BTreeSet<u64>,
}

#[derive(Clone, Default, Hash)]
pub struct Reads {
    next_id: u64,
    /// The reads that have no valid data yet.
    pending: BTreeMap<u64, Read>,
    /// Those of `pending` that need another attempt. Retries come first: one that frees a part of
    /// `sent_block_count` must not be behind a first attempt that waits for that limit.
    unsent: VecDeque<u64>,
    /// The blocks of the reads with an outstanding attempt. A read that waits for an absent member
    /// does not count, or it would block the reads that another member can serve.
    sent_block_count: u64,
    /// Client reads with their data, waiting for their round and barrier.
    answered: Vec<(Read, Bytes)>,
    round: u64,
    last_block: Option<u64>,
}

/// Returns the last unacknowledged write that a read of `extent` must not expose, or 0.
///
/// A clone has the same content with or without a write of its cursor or of its copy. A controller
/// writes no other blocks of a client, except in a revert or an import, and an owner that finds one of
/// those active admits no client.
fn find_barrier(volume: &VolumeAccess, extent: Extent) -> Sequence {
    let (record, sequence) = (volume.get_record(), volume.get_window().find_last_change(extent));
    let Some(state) = &record.clone_state else { return sequence };
    let is_inherited_from_controller = !volume.is_record_current()
        && record.membership.head.as_ref().is_some_and(|head| head.gateway.is_none());
    let is_neutral = extent == Extent::from_block(state.parent.map_block)
        || (is_inherited_from_controller && extent.get_end() <= state.parent.map_block);
    if is_neutral { Sequence::ZERO } else { sequence }
}

impl Reads {
    pub fn is_empty(&self) -> bool {
        self.pending.is_empty() && self.answered.is_empty()
    }

    pub fn get_round(&self) -> u64 {
        self.round
    }

    /// Returns the first block of the last read that was sent.
    pub fn get_last_block(&self) -> Option<u64> {
        self.last_block
    }

    pub fn list_unsent_extents(&self) -> impl Iterator<Item = Extent> {
        self.unsent.iter().filter_map(|id| Some(self.pending.get(id)?.extent))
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
            barrier: Sequence::ZERO,
            attempts: Vec::new(),
            sent_time: Duration::MAX,
            excluded_nodes: excluded_nodes.to_vec(),
            read_error_node: None,
            assembly: ReadAssembly::default(),
            marked_blocks: BTreeSet::new(),
            sent_conflicts: Vec::new(),
            is_last_pass: false,
            exhaustion_time: None,
            min_silence_timeout: Duration::ZERO,
        };
        self.pending.insert(self.next_id, read);
        self.unsent.push_back(self.next_id);
        self.next_id
    }

    /// Starts the clients' reads of `extent` again, after a late member has supplied an earlier owner's
    /// write to it. Their data may precede that write, and their replies would follow it.
    pub fn restart_reads(&mut self, extent: Extent) {
        let is_affected = |read: &Read| {
            matches!(read.purpose, Purpose::Client { .. }) && read.extent.overlaps(extent)
        };
        let answered = self.answered.extract_if(.., |(read, _)| is_affected(read));
        let mut reads = Vec::from_iter(answered.map(|(read, _)| read));
        let sent = self.pending.iter().filter(|(_, read)| read.round > 0 && is_affected(read));
        for id in Vec::from_iter(sent.map(|(&id, _)| id)) {
            reads.extend(self.remove_read(id));
        }
        for read in reads {
            self.queue_read(read.purpose, read.extent, &[]);
        }
    }

    pub fn cancel_read(&mut self, id: u64) {
        self.remove_read(id);
    }

    fn remove_read(&mut self, id: u64) -> Option<Read> {
        let read = self.pending.remove(&id)?;
        if !read.attempts.is_empty() {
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
            if read.end_attempt(session, &mut self.sent_block_count) && read.schedule_retry() {
                self.unsent.push_front(id);
            }
        }
    }

    /// Picks a reader for `read`. All reads of a round prefer the same one.
    fn select_reader(
        volume: &VolumeAccess,
        read: &Read,
        min_sequence: Sequence,
        round: u64,
    ) -> Option<usize> {
        let count = volume.count_replicas();
        let rotation = (0..count).map(|offset| (round as usize % count + offset) % count);
        // A full replica is sent no writes, so it may lack inherited ones.
        let min_sequence = min_sequence.max(volume.get_window().get_inherited_sequence());
        let is_retry = !read.excluded_nodes.is_empty();
        let eligible = rotation.map(|index| volume.get_replica(index)).filter(|replica| {
            (replica.is_reader() || (is_retry && replica.is_fallback_reader()))
                && replica.get_progress().is_some_and(|it| it.sent_sequence >= min_sequence)
                && !read.attempts.contains(&replica.get_session_id())
                && !read.excluded_nodes.contains(replica.get_node())
        });
        eligible.min_by_key(ReplicaView::get_read_cost).map(|replica| replica.get_index())
    }

    /// Sends the unsent reads as one round. Returns the ids of those that no member can serve now.
    /// A read stays unsent until `can_read` accepts its extent.
    pub fn send_reads(
        &mut self,
        volume: &mut VolumeAccess,
        can_read: impl Fn(Extent) -> bool,
        conflicting_blocks: &BlockSet,
    ) -> Vec<u64> {
        let round = self.round + 1;
        // The sessions that serve this round's client reads, as a bit mask.
        let mut readers = 0u64;
        let (mut unserved_ids, mut held_ids) = (Vec::new(), Vec::new());
        while let Some(id) = self.unsent.pop_front() {
            let Some(read) = self.pending.get(&id) else { continue };
            if !can_read(read.extent) {
                held_ids.push(id);
                continue;
            }
            if read.attempts.is_empty() && self.sent_block_count >= MAX_SENT_BLOCKS {
                held_ids.push(id);
                if read.round == 0 {
                    break;
                }
                continue;
            }
            let newest = volume.get_window().list_overlapping(read.extent).next();
            let min_sequence = newest.map_or(Sequence::ZERO, |write| write.sequence);
            let barrier = newest.map_or(Sequence::ZERO, |_| find_barrier(volume, read.extent));
            let Some(index) = Self::select_reader(volume, read, min_sequence, round) else {
                unserved_ids.push(id);
                continue;
            };
            let read = self.pending.get_mut(&id).expect("the read is pending");
            if read.round == 0 {
                read.round = round;
            }
            if read.attempts.is_empty() {
                self.sent_block_count += read.extent.block_count;
                read.sent_conflicts.clear();
            }
            read.sent_conflicts
                .extend(conflicting_blocks.iterate_ranges(read.extent.to_range()).flatten());
            (read.barrier, read.sent_time) = (read.barrier.max(barrier), volume.get_time());
            read.attempts.push(volume.get_replica(index).get_session_id());
            self.last_block = Some(read.extent.first_block);
            volume.send_read(index, id, read.extent);
            if let Purpose::Client { .. } = read.purpose {
                readers |= 1 << index.min(63);
            }
        }
        held_ids.into_iter().rev().for_each(|id| self.unsent.push_front(id));
        if readers != 0 {
            self.round = round;
        }
        if readers.is_power_of_two() {
            volume.skip_confirmation(readers.ilog2() as usize, round);
        }
        unserved_ids
    }

    /// Keeps a read that no member can serve now, or removes it if none ever will.
    pub fn defer_read(
        &mut self,
        volume: &mut VolumeAccess,
        id: u64,
        state: &IoState,
        requests: &Requests,
        is_repair_ready: impl Fn(u64) -> bool,
        has_partial_write: impl Fn(u64) -> bool,
    ) -> Option<UnreadableBlock> {
        let (read, now) = (self.pending.get_mut(&id)?, volume.get_time());
        // While writes wait for this read, none is sent, so the failure detector sees no lag. A
        // partial write fails without its block, so it waits as long as that detector would.
        let (delays_writes, min_timeout) = match read.purpose {
            Purpose::Client { serial, .. } => (requests.is_own(serial), Duration::ZERO),
            Purpose::Fetch => (has_partial_write(read.extent.first_block), TRAILING_TIMEOUT),
        };
        if !delays_writes {
            read.exhaustion_time = None;
        } else if !read.excluded_nodes.is_empty() && volume.can_acknowledge() {
            read.exhaustion_time.get_or_insert(now);
        }
        let timeout = (volume.get_failure_timeout() * SILENT_REPLICA_MULTIPLE)
            .max(min_timeout)
            .max(read.min_silence_timeout)
            .min(volume.get_io_timeout() / IO_TIMEOUT_DIVISOR);
        let is_overdue = read.exhaustion_time.is_some_and(|time| now >= time + timeout)
            && volume.can_acknowledge();
        // A resync can depend on the owner's own reads, so only a guest's request waits for one.
        let is_for_guest = match read.purpose {
            Purpose::Client { serial, .. } => !requests.is_own(serial),
            Purpose::Fetch => delays_writes,
        };
        // A failed fetch marks its block as lost, and etcd may already name the member that has it.
        let is_fetch = matches!(read.purpose, Purpose::Fetch);
        let may_be_member = |node: &Name| {
            state.list_possible_heads(volume.get_record()).any(|it| it.find_member(node).is_some())
        };
        let mut silent_indexes = volume.list_indexes(|replica| {
            let is_awaited = match replica.is_head_member() {
                true => is_for_guest || !replica.is_waiting_for_resync(),
                false => {
                    replica.is_fallback_reader()
                        || (is_for_guest && replica.is_follower() && replica.is_joining())
                        || (is_fetch && replica.is_follower() && may_be_member(replica.get_node()))
                }
            };
            is_awaited && !read.excluded_nodes.contains(replica.get_node())
        });
        if read.excluded_nodes.is_empty() || (!silent_indexes.is_empty() && !is_overdue) {
            self.unsent.push_front(id);
            return None;
        }
        let block = read.assembly.get_missing_block().unwrap_or(read.extent.first_block);
        // A repair or a write may have replaced the block since the first member answered, and a
        // member's read errors may have ended. A fetch awaits no repair, since a repair needs it.
        let is_client_read = matches!(read.purpose, Purpose::Client { .. });
        if is_client_read || delays_writes {
            // A read-only owner sequences no repair, and its resyncs may depend on its own reads.
            let awaits_repair = is_for_guest || !matches!(state, IoState::ReadOnly);
            let is_repair_ready = is_client_read && awaits_repair && is_repair_ready(block);
            let read = self.pending.get_mut(&id).expect("the read is pending");
            if is_repair_ready || !read.is_last_pass {
                read.is_last_pass = !is_repair_ready;
                if read.is_last_pass {
                    read.excluded_nodes.clear();
                    read.read_error_node = None;
                    volume.get_context().request_io();
                }
                self.unsent.push_front(id);
                return None;
            }
        }
        // A follower would replay the write that destroys its copy. A resync first restores from it.
        silent_indexes.retain(|&index| volume.get_replica(index).is_follower());
        for &index in &silent_indexes {
            volume.fail_session(index, SessionFailure::Lagged(timeout));
        }
        // A required replica may return before the write is sequenced, and then has a longer timeout.
        if !silent_indexes.is_empty() && !volume.can_acknowledge() {
            let read = self.pending.get_mut(&id).expect("the read is pending");
            (read.exhaustion_time, read.min_silence_timeout) = (None, timeout * 2);
            self.unsent.push_front(id);
            return None;
        }
        let read = self.remove_read(id).expect("the read is pending");
        volume.get_context().request_io();
        Some(match read.purpose {
            Purpose::Client { serial, .. } => {
                let error = match read.read_error_node.filter(|_| requests.is_own(serial)) {
                    Some(node) => IoError::ReadFailed { block, node },
                    None => IoError::Corrupt { block },
                };
                UnreadableBlock::Client { serial, error }
            }
            Purpose::Fetch => UnreadableBlock::Fetch { block },
        })
    }

    /// Starts a round without a read, so that the failure detector times every member.
    pub fn start_empty_round(&mut self, volume: &mut VolumeAccess, state: &IoState) {
        self.round += 1;
        self.send_confirmations(volume, state);
    }

    pub fn request_confirmations(&mut self, volume: &mut VolumeAccess, state: &IoState) {
        if !self.is_empty() {
            self.send_confirmations(volume, state);
        }
    }

    fn send_confirmations(&self, volume: &mut VolumeAccess, state: &IoState) {
        for index in 0..volume.count_replicas() {
            let is_needed = volume.get_replica(index).get_member().is_some_and(|member| {
                state
                    .list_possible_heads(volume.get_record())
                    .any(|entry| entry.members.contains(member))
            });
            if is_needed {
                volume.request_confirmation(index, self.round);
            }
        }
    }

    pub fn record_read_error(&mut self, id: u64, node: &Name) {
        if let Some(read) = self.pending.get_mut(&id) {
            read.read_error_node = read.read_error_node.iter().chain([node]).min().cloned();
        }
    }

    pub fn handle_read_reply(
        &mut self,
        volume: &mut VolumeAccess,
        index: usize,
        id: u64,
        blocks: Blocks,
        mut invalid_blocks: Vec<u64>,
        conflicting_blocks: &BlockSet,
    ) -> Result<ReadFindings, SessionFailure> {
        let Some(read) = self.pending.get_mut(&id) else { return Ok(ReadFindings::default()) };
        let (range, session) = (read.extent.to_range(), volume.get_replica(index).get_session_id());
        if !blocks.has_block_count(read.extent.block_count)
            || !invalid_blocks.iter().all(|block| range.contains(block))
            || !read.end_attempt(session, &mut self.sent_block_count)
        {
            return Err(SessionFailure::InvalidReply);
        }
        if let Purpose::Client { .. } = read.purpose {
            volume.record_confirmation(index, read.round);
        }
        read.marked_blocks.extend(blocks.checksums.list_marked_blocks(range.clone()));
        let marked_blocks = read.marked_blocks.clone();
        let unmarked_blocks = conflicting_blocks.iterate_ranges(range.clone()).flatten();
        let unusable_blocks: Vec<_> = unmarked_blocks
            .chain(marked_blocks.iter().chain(&read.sent_conflicts).copied())
            .collect();
        invalid_blocks.extend(&unusable_blocks);
        invalid_blocks.extend(blocks.find_mismatches(volume.get_hasher(), range));
        let mut fetched_block = None;
        if let Some(data) = read.assembly.add_answer(
            volume.get_hasher(),
            read.extent.first_block,
            &blocks,
            &invalid_blocks,
            &unusable_blocks,
        ) {
            let read = self.remove_read(id).expect("the read is pending");
            match read.purpose {
                Purpose::Client { .. } => self.answered.push((read, data)),
                Purpose::Fetch => fetched_block = Some((read.extent.first_block, data)),
            }
        } else {
            read.excluded_nodes.push(volume.get_replica(index).get_node().clone());
            if read.schedule_retry() {
                self.unsent.push_front(id);
            }
        }
        invalid_blocks.retain(|block| !marked_blocks.contains(block));
        Ok(ReadFindings { fetched_block, invalid_blocks, marked_blocks })
    }

    /// Also asks another member for each read that has waited too long. The first answer counts.
    pub fn retry_slow_reads(&mut self, volume: &mut VolumeAccess) {
        let now = volume.get_time();
        for (&id, read) in &mut self.pending {
            let is_asked = |it: &ReplicaView| read.attempts.contains(&it.get_session_id());
            let readers = volume.list_replicas().filter(is_asked);
            let Some(timeout) = readers.map(|replica| replica.get_read_timeout()).max() else {
                continue;
            };
            if now.saturating_sub(read.sent_time) >= timeout && read.schedule_retry() {
                for index in volume.list_indexes(|it| read.attempts.contains(&it.get_session_id()))
                {
                    volume.demote_reader(index, now + SLOW_REPLICA_DELAY);
                }
                self.unsent.push_front(id);
            }
        }
    }

    pub fn complete_reads(
        &mut self,
        volume: &mut VolumeAccess,
        state: &IoState,
        requests: &mut Requests,
    ) {
        if self.answered.is_empty() {
            return;
        }
        let heads = state.list_possible_heads(volume.get_record());
        let round_confirmed_by_members = volume.find_member_round(heads);
        let confirmed_round =
            round_confirmed_by_members.unwrap_or(0).max(volume.get_metadata_round());
        let exposed_sequence = if !volume.has_enough_followers() {
            // An inherited write may have been acknowledged, so the older data must not be returned.
            // But a later owner may drop it, unless a quorum has it or the record requires it. This
            // owner's own were not.
            let inherited_sequence = volume.get_window().get_inherited_sequence();
            let sequence = (volume.find_stored_sequence())
                .max(volume.get_record().get_required_sequence())
                .max(volume.get_record().find_max_acked_sequence())
                .map(|sequence| sequence.min(inherited_sequence))
                .max(Some(volume.get_window().get_acked_sequence()));
            let mut barriers = self.answered.iter().map(|(read, _)| read.barrier);
            if barriers.any(|it| Some(it) > sequence && it <= inherited_sequence) {
                volume.request_inherited_writes();
            }
            sequence
        } else {
            // Until this owner's first commit, a late member can still raise the position.
            volume.is_record_current().then(|| volume.get_window().get_acked_sequence())
        };
        let mut answered = std::mem::take(&mut self.answered);
        let is_complete = |(read, _): &mut (Read, Bytes)| {
            read.round <= confirmed_round && Some(read.barrier) <= exposed_sequence
        };
        for (read, data) in answered.extract_if(.., is_complete) {
            if let Purpose::Client { serial, part_index, bytes } = read.purpose {
                requests.complete_part(serial, volume.get_context(), |reply| {
                    if let IoReply::Data(parts) = reply {
                        parts[part_index] = data.slice(bytes);
                    }
                });
            }
        }
        let is_unconfirmed = answered.iter().any(|(read, _)| read.round > confirmed_round);
        self.answered = answered;

        if is_unconfirmed
            && (round_confirmed_by_members.is_none() || volume.is_waiting_for_stalled_replica())
        {
            volume.request_metadata_confirmation(self.round);
        }
    }
}

impl Read {
    /// Returns whether `session` had an attempt. The last one reduces `sent_block_count`.
    fn end_attempt(&mut self, session: SessionId, sent_block_count: &mut u64) -> bool {
        let Some(index) = self.attempts.iter().position(|&it| it == session) else { return false };
        self.attempts.swap_remove(index);
        if self.attempts.is_empty() {
            *sent_block_count -= self.extent.block_count;
        }
        true
    }

    /// Returns whether the read must be added to `unsent`, where it is not yet.
    fn schedule_retry(&mut self) -> bool {
        std::mem::replace(&mut self.sent_time, Duration::MAX) != Duration::MAX
    }
}
