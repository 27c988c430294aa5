//! Space admission on the owner.
//!
//! A sequenced write cannot be withdrawn, so one that a member cannot store would hold up every
//! later write. While a node reports low space, a write that may allocate is therefore sequenced
//! only after that node has reserved its space. Otherwise the node's reserve covers the window, and
//! no message is exchanged. Allocating zero writes always ask, since the window does not bound them.

use std::time::Duration;

use super::{requests::Requests, writes::Allocation};
use crate::{
    bitmap::BlockSet,
    block::{BLOCK_BYTES, Extent},
    coordinator::{
        interface::SessionFailure, replica_view::ReplicaView, volume_access::VolumeAccess,
        window::Serial,
    },
    message::{MAX_RESERVED_EXTENTS, NodeError, OwnerRequest, SessionId},
    replica::MAX_WINDOW_BYTES,
};

/// A grant is unavailable to other volumes while the batch waits for its other nodes.
const MAX_BATCH_BLOCKS: u64 = (MAX_WINDOW_BYTES / BLOCK_BYTES) as u64;
/// Multiplies the ejection timeout for a replica that a preallocation can do without, since one
/// operation of a checkpoint takes longer than a commit.
const OPTIONAL_TIMEOUT_MULTIPLE: u32 = 4;
/// Bounds what one tick adds to a wait, so that a pause of this process ejects no member.
const MAX_TICK_DURATION: Duration = Duration::from_millis(20);
/// A node that has refused a sequenced write gets this long to find the space for it.
const FULL_MEMBER_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Hash)]
enum Answer {
    /// `stalled` is for how long this node alone has held up the writes without reporting progress.
    Missing {
        stalled: Duration,
    },
    Grants(Vec<bool>),
}

/// One `Reserve` request to each of several replicas.
#[derive(Clone, Hash)]
struct Batch {
    id: u64,
    /// The parts that are not sequenced yet, sorted by block.
    parts: Vec<(Serial, Extent)>,
    has_preallocation: bool,
    answers: Vec<(SessionId, Answer)>,
    is_decided: bool,
    last_tick: Duration,
}

pub enum Admission {
    Granted,
    Pending,
    /// These requests must fail for lack of space.
    Refused(Vec<Serial>),
}

#[derive(Clone, Default, Hash)]
pub struct Reservations {
    batch: Option<Batch>,
    batch_count: u64,
    /// The stalls in the last batch, if its requests timed out first. The next batch continues them,
    /// or a short `io_timeout` would keep a silent member from ever being ejected.
    unanswered: Vec<(SessionId, Answer)>,
    /// Since when full replicas have kept the volume below `min_write_replicas`.
    full_since: Option<Duration>,
}

/// A trailing replica that is short of space is asked too, or its writes would use up its margin.
fn must_ask(replica: &ReplicaView, has_preallocation: bool) -> bool {
    (replica.is_space_low() || has_preallocation)
        && ((replica.is_writable_follower() && (replica.is_space_low() || !replica.is_trailing()))
            || replica.is_resyncing())
}

impl Batch {
    fn find_answer(&self, replica: &ReplicaView) -> Option<&Answer> {
        self.answers
            .iter()
            .find(|(id, _)| *id == replica.get_session_id())
            .map(|(_, answer)| answer)
    }

    fn is_awaited(&self, replica: &ReplicaView) -> bool {
        must_ask(replica, self.has_preallocation)
            && matches!(self.find_answer(replica), Some(Answer::Missing { .. }))
    }

    /// Returns whether the decision must wait. Once enough followers have granted every part, a
    /// resync target or a silent node is not awaited, unless it is low on space: it reserves an
    /// unreserved preallocation itself, and can be ejected if it refuses.
    fn is_answer_needed(&self, volume: &VolumeAccess) -> bool {
        let has_granted = |replica: &ReplicaView| {
            replica.is_writable_follower()
                && !replica.is_space_low()
                && matches!(self.find_answer(replica), Some(Answer::Grants(it)) if !it.contains(&false))
        };
        let can_eject = !volume.is_metadata_failing()
            && volume.count_racks(has_granted) >= volume.get_min_member_count();
        let is_optional = |replica: &ReplicaView| {
            let timeout = OPTIONAL_TIMEOUT_MULTIPLE * replica.get_read_timeout();
            can_eject
                && !replica.is_space_low()
                && (replica.is_resyncing()
                    || matches!(self.find_answer(replica), Some(Answer::Missing { stalled }) if *stalled >= timeout))
        };
        volume.list_replicas().any(|replica| self.is_awaited(&replica) && !is_optional(&replica))
    }

    fn has_refused(&self, replica: &ReplicaView, part_index: usize) -> bool {
        replica.is_open()
            && matches!(self.find_answer(replica), Some(Answer::Grants(it)) if !it[part_index])
    }

    /// Gives up the replicas that refused if enough others have room. Otherwise the requests fail
    /// and the volume keeps its redundancy, since the other members would be full soon after.
    fn decide_parts(&mut self, volume: &mut VolumeAccess) -> Admission {
        let part_indexes = 0..self.parts.len();
        let has_refused_any = |replica: &ReplicaView| {
            part_indexes.clone().any(|index| self.has_refused(replica, index))
        };
        let followers = || volume.list_replicas().filter(ReplicaView::is_writable_follower);
        let spare_count = volume.count_racks(|it| {
            it.is_writable_follower() && !it.is_space_low() && !has_refused_any(it)
        });
        let can_eject = spare_count >= volume.get_record().specification.min_write_replicas
            && !volume.is_metadata_failing();
        let is_refused = |&index: &usize| followers().any(|it| self.has_refused(&it, index));
        let refused_indexes = part_indexes.clone().filter(|index| !can_eject && is_refused(index));
        let refused: Vec<_> = refused_indexes.map(|index| self.parts[index].0).collect();
        let mut has_failed_session = false;
        for index in 0..volume.count_replicas() {
            let mut remaining =
                part_indexes.clone().filter(|&it| !refused.contains(&self.parts[it].0));
            if remaining.any(|part_index| self.has_refused(&volume.get_replica(index), part_index))
            {
                volume.fail_session(index, SessionFailure::Node(NodeError::DiskFull));
                has_failed_session = true;
            }
        }
        self.is_decided = true;
        if refused.is_empty() && !has_failed_session {
            return Admission::Granted;
        }
        volume.get_context().request_io();
        Admission::Refused(refused)
    }
}

impl Reservations {
    /// Decides whether the first of the `waiting` writes may be sequenced now.
    pub fn admit_first<'a>(
        &mut self,
        volume: &mut VolumeAccess,
        waiting: impl Iterator<Item = (Extent, Option<Allocation<'a>>)> + Clone,
    ) -> Admission {
        let Some((extent, Some(allocation))) = waiting.clone().next() else {
            return Admission::Granted;
        };
        let asked =
            || volume.list_replicas().filter(|it| must_ask(it, allocation.is_preallocation));
        let found = self.batch.as_mut().and_then(|batch| {
            let index = batch.parts.iter().position(|&part| part == (allocation.serial, extent))?;
            asked().all(|replica| batch.find_answer(&replica).is_some()).then_some((batch, index))
        });
        let Some((batch, index)) = found else {
            if asked().next().is_none() {
                return Admission::Granted;
            }
            self.start_batch(volume, waiting);
            return Admission::Pending;
        };
        if !batch.is_decided {
            if batch.is_answer_needed(volume) {
                return Admission::Pending;
            }
            if let refusal @ Admission::Refused(_) = batch.decide_parts(volume) {
                return refusal;
            }
        }
        batch.parts.remove(index);
        Admission::Granted
    }

    /// A batch ends before a write that overlaps an earlier one, which may free its blocks.
    fn start_batch<'a>(
        &mut self,
        volume: &mut VolumeAccess,
        waiting: impl Iterator<Item = (Extent, Option<Allocation<'a>>)>,
    ) {
        self.cancel_batch(volume);
        let (mut parts, mut earlier_extents) = (Vec::new(), Vec::new());
        let (mut has_preallocation, mut block_count) = (false, 0);
        let mut zero_blocks = BlockSet::default();
        for (extent, allocation) in waiting.take(MAX_RESERVED_EXTENTS) {
            block_count += allocation.map_or(0, |_| extent.block_count);
            if (block_count > MAX_BATCH_BLOCKS && !parts.is_empty())
                || earlier_extents.iter().any(|&earlier| extent.overlaps(earlier))
            {
                break;
            }
            earlier_extents.push(extent);
            parts.extend(allocation.map(|allocation| (allocation.serial, extent)));
            has_preallocation |= allocation.is_some_and(|allocation| allocation.is_preallocation);
            for block in allocation.into_iter().flat_map(Allocation::list_zero_blocks) {
                zero_blocks.insert_range(block..block + 1);
            }
        }
        parts.sort_by_key(|(_, extent)| extent.first_block);
        self.batch_count += 1;
        let (id, mut answers) = (self.batch_count, Vec::new());
        for index in volume.list_indexes(|it| must_ask(it, has_preallocation)) {
            let session = volume.get_replica(index).get_session_id();
            let extents = parts.iter().map(|&(_, extent)| extent).collect();
            let zero_blocks = zero_blocks.clone();
            volume.send_request(index, OwnerRequest::Reserve { id, extents, zero_blocks });
            let earlier = self.unanswered.iter().find(|(id, _)| *id == session).cloned();
            answers.push(earlier.unwrap_or((session, Answer::Missing { stalled: Duration::ZERO })));
        }
        let (is_decided, last_tick) = (false, volume.get_time());
        self.batch = Some(Batch { id, parts, has_preallocation, answers, is_decided, last_tick });
    }

    /// Lets the nodes free the space of the parts that will not be sequenced.
    fn cancel_batch(&mut self, volume: &mut VolumeAccess) {
        let Some(batch) = self.batch.take() else { return };
        let is_unused =
            |answer: &Answer| !batch.parts.is_empty() || !matches!(answer, Answer::Grants(_));
        for index in
            volume.list_indexes(|it| it.is_open() && batch.find_answer(it).is_some_and(is_unused))
        {
            let (extents, zero_blocks) = Default::default();
            volume
                .send_request(index, OwnerRequest::Reserve { id: batch.id, extents, zero_blocks });
        }
        self.unanswered = batch.answers;
        self.unanswered.retain(|(_, answer)| matches!(answer, Answer::Missing { .. }));
    }

    /// Ends the batch once each of its parts is sequenced, or belongs to no pending request.
    pub fn finish_batch(&mut self, volume: &mut VolumeAccess, requests: &Requests) {
        let is_waiting = |&(serial, _): &(Serial, Extent)| requests.contains(serial);
        if self.batch.as_ref().is_some_and(|batch| !batch.parts.iter().any(is_waiting)) {
            self.cancel_batch(volume);
        }
    }

    pub fn handle_answer(
        &mut self,
        session: SessionId,
        id: u64,
        grants: Option<Vec<bool>>,
    ) -> Result<(), SessionFailure> {
        self.unanswered.retain(|(asked, _)| *asked != session || grants.is_none());
        let batch = self.batch.as_mut().filter(|batch| batch.id == id && !batch.is_decided);
        let Some(Batch { parts, answers, .. }) = batch else { return Ok(()) };
        let entry = answers.iter_mut().find(|(asked, _)| *asked == session);
        entry.ok_or(SessionFailure::InvalidReply)?.1 = match grants {
            None => Answer::Missing { stalled: Duration::ZERO },
            Some(grants) if grants.len() == parts.len() => Answer::Grants(grants),
            Some(_) => return Err(SessionFailure::InvalidReply),
        };
        Ok(())
    }

    /// Ejects a replica whose answer alone is holding up the writes.
    pub fn expire_answers(&mut self, volume: &mut VolumeAccess) {
        let Some(batch) = self.batch.as_mut().filter(|batch| !batch.is_decided) else { return };
        let now = volume.get_time();
        let last_tick = std::mem::replace(&mut batch.last_tick, now);
        let elapsed = (now - last_tick).min(MAX_TICK_DURATION);
        let is_ready = |it: ReplicaView| it.is_writable_follower() && !batch.is_awaited(&it);
        if !volume.list_replicas().any(is_ready) {
            return;
        }
        for (session, answer) in &mut batch.answers {
            if let (Answer::Missing { stalled }, Some(replica)) =
                (answer, volume.find_replica(*session))
                && must_ask(&replica, batch.has_preallocation)
            {
                let is_working = replica.get_deferral_time() > Some(last_tick);
                *stalled = if is_working { Duration::ZERO } else { *stalled + elapsed };
                let timeout = replica.get_awaited_timeout();
                if *stalled >= timeout {
                    volume.fail_session(replica.get_index(), SessionFailure::Lagged(timeout));
                }
            }
        }
    }

    /// Returns whether writes must fail, because replicas that take none are required for them.
    pub fn poll_exhaustion(&mut self, volume: &VolumeAccess) -> bool {
        let min_count = volume.get_record().specification.min_write_replicas;
        let is_full = !volume.has_enough_followers()
            && volume.count_racks(|it| it.is_follower()) >= min_count;
        let now = volume.get_time();
        self.full_since = is_full.then(|| self.full_since.unwrap_or(now));
        let timeout = FULL_MEMBER_TIMEOUT.min(volume.get_io_timeout() / 2);
        self.full_since.is_some_and(|since| now >= since + timeout)
    }
}
