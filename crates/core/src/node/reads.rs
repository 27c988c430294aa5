//! Reads of the store on behalf of another process: validation, pacing and replies.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use super::{
    ConnectionId, Context, Sessions, require,
    resync::encode_differing_regions,
    scheduler::{Direction, Permit, compute_cost},
};
use crate::{
    block::{
        BLOCK_BYTES, CHECKSUM_BYTES, Checksums, Extent, MAX_CHECKSUM_BLOCKS, MAX_MESSAGE_BLOCKS,
    },
    id::VolumeId,
    message::{AdminReply, NodeError, OwnerReply, PeerReply, PeerRequest, Reply, SessionId},
    store::{ReadResult, ReadToken, Store},
};

/// The node accepts no requests while its running reads return this much.
const MAX_RUNNING_BYTES: u64 = 32 << 20;
/// Further background reads are refused.
const MAX_QUEUED_COUNT: usize = 4096;

#[derive(Clone, Hash)]
pub enum Requester {
    OwnerRead {
        id: u64,
    },
    Inspection {
        id: u64,
        verify: bool,
    },
    /// Needs no read, but must wait for `min_sequence` like one.
    Bitmap {
        id: u64,
    },
    Comparison {
        id: u64,
        digests: Checksums,
    },
    Pull {
        id: u64,
    },
    HoleSearch {
        id: u64,
    },
    Admin {
        id: u64,
        is_table_read: bool,
    },
}

#[derive(Clone, Hash)]
pub struct ReadJob {
    pub volume: VolumeId,
    /// The session that must be open when the read starts. It implies an intact replica.
    pub session: Option<SessionId>,
    pub connection: ConnectionId,
    pub extents: Vec<Extent>,
    pub requester: Requester,
}

impl ReadJob {
    /// The source of a resync keeps no state: each request of the target is one job.
    pub fn from_peer_request(
        connection: ConnectionId,
        volume: VolumeId,
        session: SessionId,
        id: u64,
        request: PeerRequest,
    ) -> Self {
        let (extents, requester) = match request {
            PeerRequest::ReadBitmap => (Vec::new(), Requester::Bitmap { id }),
            PeerRequest::Compare { extents, digests } => {
                (extents, Requester::Comparison { id, digests })
            }
            PeerRequest::Pull { extents } => (extents, Requester::Pull { id }),
            PeerRequest::FindData { first_block } => {
                (vec![Extent::from_block(first_block)], Requester::HoleSearch { id })
            }
        };
        Self { volume, session: Some(session), connection, extents, requester }
    }

    /// Checks that the job could start now.
    pub fn check_start(
        &self,
        context: &Context<impl Store>,
        sessions: &Sessions,
    ) -> Result<(), NodeError> {
        context.check_disk()?;
        let replica = context.get_replica(self.volume)?;
        if let Some(session) = self.session {
            if sessions.find_owner(self.volume, session).is_none() {
                return Err(NodeError::SessionClosed);
            }
            require(replica.summary.is_intact(), "the replica must be intact")?;
        }
        let limit = if self.is_table_read() { MAX_CHECKSUM_BLOCKS } else { MAX_MESSAGE_BLOCKS };
        require(
            self.count_blocks() <= limit
                && self.extents.is_empty() == matches!(self.requester, Requester::Bitmap { .. })
                && self.extents.iter().all(|&extent| replica.volume.contains_extent(extent))
                && self.extents.is_sorted_by(|left, right| left.get_end() <= right.first_block),
            "the extents must be ascending, inside the volume and within the size limit",
        )
    }

    fn is_table_read(&self) -> bool {
        matches!(
            self.requester,
            Requester::Inspection { verify: false, .. }
                | Requester::Comparison { .. }
                | Requester::Admin { is_table_read: true, .. }
        )
    }

    fn get_entry_bytes(&self) -> u64 {
        (if self.is_table_read() { CHECKSUM_BYTES } else { BLOCK_BYTES }) as u64
    }

    /// Returns whether the requester scans the volume, and `result` may be the start of a hole.
    fn should_find_data(&self, result: &ReadResult) -> bool {
        match (&self.requester, result) {
            (Requester::Inspection { .. }, ReadResult::Blocks { blocks, corrupt_blocks }) => {
                corrupt_blocks.is_empty() && blocks.checksums.is_all_zero()
            }
            (
                Requester::Inspection { .. } | Requester::Admin { .. },
                ReadResult::Checksums(checksums),
            ) => checksums.is_all_zero(),
            _ => false,
        }
    }

    fn count_blocks(&self) -> u64 {
        self.extents.iter().fold(0, |sum, extent| sum.saturating_add(extent.block_count))
    }
}

#[derive(Clone, Hash)]
struct BackgroundRead {
    job: ReadJob,
    min_sequence: u64,
}

#[derive(Clone, Hash)]
struct RunningRead {
    job: ReadJob,
    sequence: u64,
    start_time: Duration,
    permit: Option<Permit>,
}

#[derive(Clone, Default, Hash)]
pub struct Reads {
    queued: VecDeque<BackgroundRead>,
    running: BTreeMap<ReadToken, RunningRead>,
    running_bytes: u64,
}

impl Reads {
    pub fn has_capacity(&self) -> bool {
        self.running_bytes < MAX_RUNNING_BYTES
    }

    pub fn is_running(&self) -> bool {
        self.running.values().any(|read| read.permit.is_none())
    }

    pub fn has_token(&self, token: ReadToken) -> bool {
        self.running.contains_key(&token)
    }

    pub fn check_queue(&self) -> Result<(), NodeError> {
        require(self.queued.len() < MAX_QUEUED_COUNT, "the background queue must have room")
    }

    /// Starts `job` when the replica has reached `min_sequence` and the scheduler permits.
    pub fn queue_background(
        &mut self,
        context: &mut Context<impl Store>,
        job: ReadJob,
        min_sequence: u64,
    ) {
        match self.check_queue() {
            Ok(()) => self.queued.push_back(BackgroundRead { job, min_sequence }),
            Err(error) => refuse_job(context, job, error),
        }
    }

    pub fn forget_connection(&mut self, connection: ConnectionId) {
        self.queued.retain(|read| read.job.connection != connection);
    }

    pub fn start_foreground(&mut self, context: &mut Context<impl Store>, job: ReadJob) {
        self.start_read(context, job, None);
    }

    fn start_read(
        &mut self,
        context: &mut Context<impl Store>,
        job: ReadJob,
        permit: Option<Permit>,
    ) {
        let volume = job.volume;
        let replica = context.store.get_replica(volume).expect("the job was checked");
        let sequence = replica.summary.sequence;
        if let Requester::Bitmap { id } = job.requester {
            let (base, regions) = (replica.bitmap.get_base(), replica.bitmap.get_regions());
            let baseline_micros =
                context.scheduler.get_baseline().as_micros().try_into().unwrap_or(u32::MAX);
            let body = PeerReply::Bitmap { base, regions, baseline_micros };
            return context.send_reply(job.connection, Reply::Peer { volume, id, sequence, body });
        }
        let token = context.allocate_read_token();
        if let Requester::HoleSearch { .. } = job.requester {
            context.store.find_data(token, volume, job.extents[0].first_block);
        } else if job.is_table_read() {
            context.store.read_checksums(token, volume, &job.extents);
        } else {
            context.store.read_blocks(token, volume, &job.extents);
        }
        self.running_bytes += job.count_blocks() * job.get_entry_bytes();
        let start_time = context.get_time();
        self.running.insert(token, RunningRead { job, sequence, start_time, permit });
    }

    /// Starts the queued reads that are ready, in order, as far as the scheduler permits.
    pub fn start_background(&mut self, context: &mut Context<impl Store>, sessions: &Sessions) {
        let mut index = 0;
        while let Some(BackgroundRead { job, min_sequence }) = self.queued.get(index) {
            let result = job.check_start(context, sessions);
            let replica = context.store.get_replica(job.volume);
            if result.is_ok() && replica.is_some_and(|found| found.summary.sequence < *min_sequence)
            {
                index += 1;
                continue;
            }
            let mut permit = None;
            if result.is_ok() && !job.extents.is_empty() {
                let cost = compute_cost(&job.extents, job.is_table_read());
                let priority = sessions.get_resync_priority(job.volume);
                if !context.scheduler.can_start(Direction::Outgoing, priority, context.get_time()) {
                    index += 1;
                    continue;
                }
                permit = Some(context.scheduler.take_permit(Direction::Outgoing, cost));
            }
            let job = self.queued.remove(index).expect("the index is valid").job;
            match result {
                Ok(()) => self.start_read(context, job, permit),
                Err(error) => refuse_job(context, job, error),
            }
        }
    }

    pub fn finish_read(
        &mut self,
        context: &mut Context<impl Store>,
        sessions: &Sessions,
        token: ReadToken,
        result: ReadResult,
    ) {
        let read = self.running.remove(&token).expect("the store returns known tokens");
        let job = &read.job;
        if job.should_find_data(&result) && job.check_start(context, sessions).is_ok() {
            let token = context.allocate_read_token();
            context.store.find_data(token, job.volume, job.extents[0].get_end());
            self.running.insert(token, read);
            return;
        }
        self.running_bytes -= job.count_blocks() * job.get_entry_bytes();
        let now = context.get_time();
        match read.permit {
            Some(permit) => context.scheduler.return_permit(permit),
            None => context.scheduler.record_latency(now - read.start_time, now),
        }
        answer_job(context, sessions, read.job, read.sequence, result);
    }
}

fn refuse_job(context: &mut Context<impl Store>, job: ReadJob, error: NodeError) {
    let volume = job.volume;
    let reply = match job.requester {
        // A queued job of an owner fails only if its session has ended.
        Requester::OwnerRead { .. } | Requester::Inspection { .. } => return,
        Requester::Bitmap { id }
        | Requester::Comparison { id, .. }
        | Requester::Pull { id }
        | Requester::HoleSearch { id } => {
            Reply::Peer { volume, id, sequence: 0, body: PeerReply::Refused(error) }
        }
        Requester::Admin { id, .. } => Reply::Admin { id, result: Err(error) },
    };
    context.send_reply(job.connection, reply);
}

fn answer_job(
    context: &mut Context<impl Store>,
    sessions: &Sessions,
    job: ReadJob,
    sequence: u64,
    result: ReadResult,
) {
    let volume = job.volume;
    let owner = job.session.and_then(|session| sessions.find_owner(volume, session));
    if job.session.is_some() && owner.is_none() {
        return refuse_job(context, job, NodeError::SessionClosed);
    }
    let build_owner_reply =
        |body| Reply::Owner { volume, session: job.session.expect("an owner has a session"), body };
    let reply = match (job.requester, result) {
        (Requester::OwnerRead { id }, ReadResult::Blocks { blocks, corrupt_blocks }) => {
            context.statistics.read_bytes += job.extents[0].block_count * BLOCK_BYTES as u64;
            build_owner_reply(OwnerReply::Read { id, blocks, corrupt_blocks })
        }
        (Requester::Inspection { id, .. }, result) => {
            let (checksums, corrupt_blocks, hole_block_count) = match result {
                ReadResult::Blocks { blocks, corrupt_blocks } => {
                    (blocks.checksums, corrupt_blocks, 0)
                }
                ReadResult::Checksums(checksums) => (checksums, Vec::new(), 0),
                ReadResult::NextData(block) => {
                    (Checksums::default(), Vec::new(), block - job.extents[0].get_end())
                }
            };
            let body = OwnerReply::Inspected { id, checksums, corrupt_blocks, hole_block_count };
            build_owner_reply(body)
        }
        (Requester::Comparison { id, digests }, ReadResult::Checksums(checksums)) => {
            let hasher = sessions.get_hasher(volume);
            let regions = encode_differing_regions(hasher, &job.extents, &digests, &checksums);
            context.scheduler.charge_checksums(&regions);
            Reply::Peer { volume, id, sequence, body: PeerReply::Compared(regions) }
        }
        (Requester::Pull { id }, ReadResult::Blocks { blocks, corrupt_blocks }) => {
            Reply::Peer { volume, id, sequence, body: PeerReply::Pulled { blocks, corrupt_blocks } }
        }
        (Requester::HoleSearch { id }, ReadResult::NextData(block)) => {
            Reply::Peer { volume, id, sequence, body: PeerReply::NextData(block) }
        }
        (Requester::Admin { id, .. }, ReadResult::Blocks { blocks, corrupt_blocks }) => {
            Reply::Admin { id, result: Ok(AdminReply::Blocks { blocks, corrupt_blocks }) }
        }
        (Requester::Admin { id, .. }, ReadResult::Checksums(checksums)) => {
            Reply::Admin { id, result: Ok(AdminReply::Checksums(checksums)) }
        }
        (Requester::Admin { id, .. }, ReadResult::NextData(block)) => {
            let hole_block_count = block - job.extents[0].get_end();
            Reply::Admin { id, result: Ok(AdminReply::Zeros { hole_block_count }) }
        }
        (_, result) => unreachable!("the store returned the wrong kind of result: {result:?}"),
    };
    context.send_reply(job.connection, reply);
}
