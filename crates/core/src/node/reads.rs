//! Reads of the store on behalf of another process: validation, pacing and replies.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use super::{
    ConnectionId, Node,
    pacer::{Direction, Permit, compute_cost},
    require,
};
use crate::{
    block::{
        BLOCK_BYTES, CHECKSUM_BYTES, Checksums, Extent, MAX_CHECKSUM_BLOCKS, MAX_MESSAGE_BLOCKS,
    },
    id::VolumeId,
    message::{AdminReply, NodeError, OwnerReply, PeerReply, Reply, SessionId},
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
pub struct BackgroundRead {
    pub job: ReadJob,
    pub min_sequence: u64,
}

#[derive(Clone, Hash)]
enum RunningRead {
    Job {
        job: ReadJob,
        sequence: u64,
        start_time: Duration,
        permit: Option<Permit>,
    },
    /// One part of a resync target's own checksums, or its own search for data.
    Comparison {
        volume: VolumeId,
        id: u64,
        part_index: usize,
    },
}

#[derive(Clone, Default, Hash)]
pub struct Reads {
    next_token: u64,
    queued: VecDeque<BackgroundRead>,
    running: BTreeMap<ReadToken, RunningRead>,
    running_bytes: u64,
}

impl Reads {
    pub fn has_capacity(&self) -> bool {
        self.running_bytes < MAX_RUNNING_BYTES
    }

    pub fn is_running(&self) -> bool {
        self.running.values().any(|read| matches!(read, RunningRead::Job { permit: None, .. }))
    }

    pub fn queue_background(&mut self, read: BackgroundRead) -> Result<(), NodeError> {
        require(self.queued.len() < MAX_QUEUED_COUNT, "the background queue must have room")?;
        self.queued.push_back(read);
        Ok(())
    }

    pub fn forget_connection(&mut self, connection: ConnectionId) {
        self.queued.retain(|read| read.job.connection != connection);
    }

    pub fn register_comparison(
        &mut self,
        volume: VolumeId,
        id: u64,
        part_index: usize,
    ) -> ReadToken {
        self.register_read(RunningRead::Comparison { volume, id, part_index })
    }

    fn register_read(&mut self, read: RunningRead) -> ReadToken {
        self.next_token += 1;
        self.running.insert(ReadToken(self.next_token), read);
        ReadToken(self.next_token)
    }
}

impl<S: Store> Node<S> {
    /// Checks that `job` could start now.
    pub(super) fn check_job(&self, job: &ReadJob) -> Result<(), NodeError> {
        self.check_disk()?;
        let replica = self.get_replica(job.volume)?;
        if let Some(session) = job.session {
            if !self.is_session_open(job.volume, session) {
                return Err(NodeError::SessionClosed);
            }
            require(replica.summary.is_intact(), "the replica must be intact")?;
        }
        let limit = if job.is_table_read() { MAX_CHECKSUM_BLOCKS } else { MAX_MESSAGE_BLOCKS };
        require(
            job.count_blocks() <= limit
                && job.extents.is_empty() == matches!(job.requester, Requester::Bitmap { .. })
                && job.extents.iter().all(|&extent| replica.volume.contains_extent(extent))
                && job.extents.is_sorted_by(|left, right| left.get_end() <= right.first_block),
            "the extents must be ascending, inside the volume and within the size limit",
        )
    }

    pub(super) fn start_read(&mut self, job: ReadJob, permit: Option<Permit>) {
        let volume = job.volume;
        let replica = self.store.get_replica(volume).expect("the job was checked");
        let sequence = replica.summary.sequence;
        if let Requester::Bitmap { id } = job.requester {
            let (base, regions) = (replica.bitmap.get_base(), replica.bitmap.get_regions());
            let baseline_micros =
                self.pacer.feedback.get_baseline().as_micros().try_into().unwrap_or(u32::MAX);
            let body = PeerReply::Bitmap { base, regions, baseline_micros };
            return self.send_reply(job.connection, Reply::Peer { volume, id, sequence, body });
        }
        let token = ReadToken(self.reads.next_token + 1);
        if let Requester::HoleSearch { .. } = job.requester {
            self.store.find_data(token, volume, job.extents[0].first_block);
        } else if job.is_table_read() {
            self.store.read_checksums(token, volume, &job.extents);
        } else {
            self.store.read_blocks(token, volume, &job.extents);
        }
        self.reads.running_bytes += job.count_blocks() * job.get_entry_bytes();
        self.reads.register_read(RunningRead::Job { job, sequence, start_time: self.now, permit });
    }

    /// Starts the queued reads that are ready, in order, as far as the pacer permits.
    pub(super) fn start_background_reads(&mut self) {
        let mut index = 0;
        while let Some(BackgroundRead { job, min_sequence }) = self.reads.queued.get(index) {
            let result = self.check_job(job);
            let replica = self.store.get_replica(job.volume);
            if result.is_ok() && replica.is_some_and(|found| found.summary.sequence < *min_sequence)
            {
                index += 1;
                continue;
            }
            let mut permit = None;
            if result.is_ok() && !job.extents.is_empty() {
                let cost = compute_cost(&job.extents, job.is_table_read());
                if !self.can_start_background(job.volume, Direction::Outgoing) {
                    index += 1;
                    continue;
                }
                permit = Some(self.pacer.take_permit(Direction::Outgoing, cost));
            }
            let job = self.reads.queued.remove(index).expect("the index is valid").job;
            match result {
                Ok(()) => self.start_read(job, permit),
                Err(error) => self.refuse_job(job, error),
            }
        }
    }

    pub(super) fn refuse_job(&mut self, job: ReadJob, error: NodeError) {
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
        self.send_reply(job.connection, reply);
    }

    /// Handles the store's completed reads, and returns whether there were any.
    pub(super) fn finish_reads(&mut self) -> bool {
        let mut has_results = false;
        while let Some((token, result)) = self.store.poll_read() {
            has_results = true;
            if let ReadResult::Blocks { corrupt_blocks, .. } = &result {
                self.statistics.corrupt_block_count += corrupt_blocks.len() as u64;
            }
            match self.reads.running.remove(&token).expect("the store returns known tokens") {
                RunningRead::Comparison { volume, id, part_index } => {
                    self.handle_own_checksums(volume, id, part_index, result);
                }
                RunningRead::Job { job, sequence, start_time, permit }
                    if job.should_find_data(&result) && self.check_job(&job).is_ok() =>
                {
                    let (volume, first_block) = (job.volume, job.extents[0].get_end());
                    let read = RunningRead::Job { job, sequence, start_time, permit };
                    let token = self.reads.register_read(read);
                    self.store.find_data(token, volume, first_block);
                }
                RunningRead::Job { job, sequence, start_time, permit } => {
                    self.reads.running_bytes -= job.count_blocks() * job.get_entry_bytes();
                    match permit {
                        Some(permit) => self.pacer.return_permit(permit),
                        None => self.pacer.record_latency(self.now - start_time, self.now),
                    }
                    self.answer_job(job, sequence, result);
                }
            }
        }
        has_results
    }

    fn answer_job(&mut self, job: ReadJob, sequence: u64, result: ReadResult) {
        let volume = job.volume;
        if job.session.is_some_and(|session| !self.is_session_open(volume, session)) {
            return self.refuse_job(job, NodeError::SessionClosed);
        }
        let reply = match (job.requester, result) {
            (Requester::OwnerRead { id }, ReadResult::Blocks { blocks, corrupt_blocks }) => {
                self.statistics.read_bytes += job.extents[0].block_count * BLOCK_BYTES as u64;
                return self
                    .reply_to_owner(volume, OwnerReply::Read { id, blocks, corrupt_blocks });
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
                let body =
                    OwnerReply::Inspected { id, checksums, corrupt_blocks, hole_block_count };
                return self.reply_to_owner(volume, body);
            }
            (Requester::Comparison { id, digests }, ReadResult::Checksums(checksums)) => {
                let body = self.compare_regions(volume, &job.extents, &digests, &checksums);
                Reply::Peer { volume, id, sequence, body }
            }
            (Requester::Pull { id }, ReadResult::Blocks { blocks, corrupt_blocks }) => {
                Reply::Peer {
                    volume,
                    id,
                    sequence,
                    body: PeerReply::Pulled { blocks, corrupt_blocks },
                }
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
        self.send_reply(job.connection, reply);
    }
}
