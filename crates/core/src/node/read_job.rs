//! One read of the store for another process: its validation and its reply.

use std::ops::Range;

use super::{
    ConnectionId, Context, DurableAction, Sessions, require,
    resync::encode_differing_regions,
    scheduler::{DIGEST_COST, compute_cost},
};
use crate::{
    block::{
        BLOCK_BYTES, CHECKSUM_BYTES, Checksum, Checksums, Extent, MAX_CHECKSUM_BLOCKS,
        MAX_MESSAGE_BLOCKS,
    },
    counter::{Epoch, Sequence},
    digest::{DigestLevel, MAX_DIGEST_COUNT},
    format::Gated,
    id::{Name, VolumeId},
    lineage::Position,
    message::{
        AdminReply, IntactReadOptions, MAX_INTACT_READ_BLOCKS, NodeError, OwnerReply, PeerReply,
        PeerRequest, Priority, Reply, SessionId,
    },
    replica::ReplicaRecord,
    store::{ReadResult, Store},
};

#[derive(Clone, Hash)]
pub enum Requester {
    OwnerRead {
        id: u64,
    },
    Inspection {
        id: u64,
        verify: Option<Priority>,
    },
    /// Needs no read, but must wait for `min_sequence` like one.
    Bitmap {
        id: u64,
        node: Name,
        common_sequence: Sequence,
    },
    Comparison {
        id: u64,
        digests: Checksums,
    },
    Pull {
        id: u64,
    },
    DigestComparison {
        id: u64,
        level: DigestLevel,
        indexes: Range<u64>,
        digests: Checksums,
    },
    Admin {
        id: u64,
        is_table_read: bool,
        /// Set for `AdminRequest::ReadIntact`.
        head_epoch: Option<Epoch>,
        options: Option<Gated<IntactReadOptions>>,
    },
}

impl Requester {
    /// Returns the id of the request, if a resync target sent it.
    pub fn get_peer_id(&self) -> Option<u64> {
        match *self {
            Self::Bitmap { id, .. }
            | Self::Comparison { id, .. }
            | Self::Pull { id }
            | Self::DigestComparison { id, .. } => Some(id),
            Self::OwnerRead { .. } | Self::Inspection { .. } | Self::Admin { .. } => None,
        }
    }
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
            PeerRequest::ReadBitmap { node, common_sequence } => {
                (Vec::new(), Requester::Bitmap { id, node, common_sequence })
            }
            PeerRequest::Compare { extents, digests } => {
                (extents, Requester::Comparison { id, digests })
            }
            PeerRequest::Pull { extents } => (extents, Requester::Pull { id }),
            PeerRequest::CompareDigests { level, indexes, digests } => {
                (Vec::new(), Requester::DigestComparison { id, level, indexes, digests })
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
        if self.session.is_some_and(|it| sessions.find_owner(self.volume, it).is_none()) {
            return Err(NodeError::SessionClosed);
        }
        let is_intact_read = matches!(self.requester, Requester::Admin { head_epoch: Some(_), .. });
        if let Requester::Admin { head_epoch: Some(epoch), .. } = self.requester {
            // A replica whose history was discarded keeps its blocks, which may be partly resynced.
            require(
                replica.summary.lineage.get_last().is_some(),
                "the replica must have a history",
            )?;
            let mut later = replica.summary.lineage.iter().rev().take_while(|it| it.epoch > epoch);
            require(!later.any(|it| it.is_forced()), "head_epoch must cover every promotion")?;
        }
        if self.session.is_some() || is_intact_read {
            require(replica.summary.is_intact(), "the replica must be intact")?;
        }
        if let Requester::DigestComparison { level, indexes, .. } = &self.requester {
            let digest_count = replica.volume.get_block_count().div_ceil(level.get_block_count());
            let max_end = digest_count.min(indexes.start.saturating_add(MAX_DIGEST_COUNT));
            return require(
                !indexes.is_empty() && indexes.end <= max_end,
                "the digests must be inside the volume and within the size limit",
            );
        }
        let block_limit = if is_intact_read { MAX_INTACT_READ_BLOCKS } else { MAX_MESSAGE_BLOCKS };
        let limit = if self.is_table_read() { MAX_CHECKSUM_BLOCKS } else { block_limit };
        let is_valid = |extents: &[Extent], limit| {
            count_blocks(extents) <= limit
                && extents.iter().all(|&extent| replica.volume.contains_extent(extent))
                && extents.is_sorted_by(|left, right| left.get_end() <= right.first_block)
        };
        let checksum_extents = self.get_checksum_extents();
        let is_empty = self.extents.is_empty() && checksum_extents.is_empty();
        require(
            is_valid(&self.extents, limit)
                && is_valid(
                    checksum_extents,
                    if self.is_table_read() { 0 } else { MAX_CHECKSUM_BLOCKS },
                )
                && is_empty == matches!(self.requester, Requester::Bitmap { .. }),
            "the extents must be ascending, inside the volume and within the size limit",
        )
    }

    pub fn get_checksum_extents(&self) -> &[Extent] {
        match &self.requester {
            Requester::Admin { options: Some(options), .. } => &options.checksum_extents,
            _ => &[],
        }
    }

    pub fn is_table_read(&self) -> bool {
        matches!(
            self.requester,
            Requester::Inspection { verify: None, .. }
                | Requester::Comparison { .. }
                | Requester::Admin { is_table_read: true, .. }
        )
    }

    /// Returns the cost for the scheduler, or `None` if the job needs no permit.
    pub fn compute_cost(&self) -> Option<u64> {
        match self.requester {
            Requester::Bitmap { .. } => None,
            Requester::DigestComparison { .. } => Some(DIGEST_COST),
            _ => Some(
                compute_cost(&self.extents, self.is_table_read())
                    + count_blocks(self.get_checksum_extents()) * CHECKSUM_BYTES as u64,
            ),
        }
    }

    pub fn get_entry_bytes(&self) -> u64 {
        (if self.is_table_read() { CHECKSUM_BYTES } else { BLOCK_BYTES }) as u64
    }

    /// Returns whether the requester scans the volume, and `result` may be the start of a hole.
    pub fn should_find_data(&self, result: &ReadResult) -> bool {
        match (&self.requester, result) {
            (Requester::Inspection { .. }, ReadResult::Blocks { blocks, corrupt_blocks, .. }) => {
                corrupt_blocks.is_empty() && blocks.checksums.is_all_zero()
            }
            (
                Requester::Inspection { .. } | Requester::Admin { .. },
                ReadResult::Checksums(checksums),
            ) => checksums.is_all_zero(),
            _ => false,
        }
    }

    pub fn count_blocks(&self) -> u64 {
        count_blocks(&self.extents)
    }
}

fn count_blocks(extents: &[Extent]) -> u64 {
    extents.iter().fold(0, |sum, extent| sum.saturating_add(extent.block_count))
}

pub fn refuse_job(context: &mut Context<impl Store>, job: ReadJob, error: NodeError) {
    let volume = job.volume;
    let reply = match job.requester {
        // A queued job of an owner fails only if its session has ended.
        Requester::OwnerRead { .. } | Requester::Inspection { .. } => return,
        Requester::Bitmap { id, .. }
        | Requester::Comparison { id, .. }
        | Requester::Pull { id }
        | Requester::DigestComparison { id, .. } => {
            Reply::Peer { volume, id, sequence: Sequence::ZERO, body: PeerReply::Refused(error) }
        }
        Requester::Admin { id, .. } => Reply::Admin { id, result: Err(error) },
    };
    context.send_reply(job.connection, reply);
}

pub fn answer_job(
    context: &mut Context<impl Store>,
    sessions: &Sessions,
    job: ReadJob,
    position: Position,
    result: ReadResult,
) {
    let (volume, sequence) = (job.volume, position.sequence);
    let owner = job.session.and_then(|session| sessions.find_owner(volume, session));
    if job.session.is_some() && owner.is_none() {
        return refuse_job(context, job, NodeError::SessionClosed);
    }
    // The owner abandons its running reads of a replica when it starts that replica's resync.
    let is_intact = context.store.get_replica(volume).is_some_and(|it| it.summary.is_intact());
    if matches!(job.requester, Requester::OwnerRead { .. }) && !is_intact {
        return;
    }
    let has_unreadable_blocks = match &result {
        ReadResult::Blocks { corrupt_blocks, .. } => !corrupt_blocks.is_empty(),
        ReadResult::Checksums(checksums) => checksums.iter().any(|it| it == Checksum::LOST),
        ReadResult::NextData(_) => false,
    };
    let build_owner_reply =
        |body| Reply::Owner { volume, session: job.session.expect("an owner has a session"), body };
    let mut compare_checksums = |id, extents: &[Extent], digests: &_, checksums: &_| {
        let regions =
            encode_differing_regions(sessions.get_hasher(volume), extents, digests, checksums);
        context.scheduler.charge_checksums(&regions);
        Reply::Peer { volume, id, sequence, body: PeerReply::Compared(regions) }
    };
    let reply = match (job.requester, result) {
        (
            Requester::OwnerRead { id },
            ReadResult::Blocks { blocks, corrupt_blocks, has_read_error, .. },
        ) => {
            context.statistics.read_bytes += job.extents[0].block_count * BLOCK_BYTES as u64;
            build_owner_reply(OwnerReply::Read { id, blocks, corrupt_blocks, has_read_error })
        }
        (Requester::Inspection { id, .. }, result) => {
            let (checksums, corrupt_blocks, hole_block_count) = match result {
                ReadResult::Blocks { blocks, corrupt_blocks, .. } => {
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
            compare_checksums(id, &job.extents, &digests, &checksums)
        }
        (Requester::DigestComparison { id, indexes, digests, .. }, ReadResult::Checksums(own)) => {
            compare_checksums(id, &[Extent::from_range(indexes)], &digests, &own)
        }
        (Requester::Pull { id }, ReadResult::Blocks { blocks, corrupt_blocks, .. }) => {
            context.scheduler.refund_zero_blocks(&blocks);
            Reply::Peer { volume, id, sequence, body: PeerReply::Pulled { blocks, corrupt_blocks } }
        }
        (Requester::Admin { id, head_epoch, options, .. }, result) => {
            let mut checksums = None;
            let mut body = match result {
                ReadResult::Blocks { blocks, corrupt_blocks, other_checksums, .. } => {
                    checksums = options.map(|options| options.map(|_| other_checksums));
                    AdminReply::Blocks { blocks, corrupt_blocks }
                }
                ReadResult::Checksums(checksums) => AdminReply::Checksums(checksums),
                ReadResult::NextData(block) => {
                    AdminReply::Zeros { hole_block_count: block - job.extents[0].get_end() }
                }
            };
            if head_epoch.is_some() {
                body = AdminReply::Intact { position, content: Box::new(body), checksums };
            }
            Reply::Admin { id, result: Ok(body) }
        }
        (_, result) => unreachable!("the store returned the wrong kind of result: {result:?}"),
    };
    // An owner or a resync target may take such blocks for lost. A disk that fails every operation
    // may return with all its data, so the reply follows a commit.
    if has_unreadable_blocks
        && owner.is_some()
        && context.store.has_log_space()
        && let Some(fence) = context.store.get_replica(volume).map(|it| it.fence)
    {
        context.store.append_record(volume, ReplicaRecord::Fence(fence));
        return context.await_durability(DurableAction::SendReply(job.connection, reply.into()));
    }
    context.send_reply(job.connection, reply);
}
