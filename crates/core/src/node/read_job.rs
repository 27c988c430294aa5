//! One read of the store for another process: its validation and its reply.

use super::{ConnectionId, Context, Sessions, require, resync::encode_differing_regions};
use crate::{
    block::{
        BLOCK_BYTES, CHECKSUM_BYTES, Checksums, Extent, MAX_CHECKSUM_BLOCKS, MAX_MESSAGE_BLOCKS,
    },
    id::VolumeId,
    message::{AdminReply, NodeError, OwnerReply, PeerReply, PeerRequest, Reply, SessionId},
    store::{ReadResult, Store},
};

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

impl Requester {
    /// Returns the id of the request, if a resync target sent it.
    pub fn get_peer_id(&self) -> Option<u64> {
        match *self {
            Self::Bitmap { id }
            | Self::Comparison { id, .. }
            | Self::Pull { id }
            | Self::HoleSearch { id } => Some(id),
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

    pub fn is_table_read(&self) -> bool {
        matches!(
            self.requester,
            Requester::Inspection { verify: false, .. }
                | Requester::Comparison { .. }
                | Requester::Admin { is_table_read: true, .. }
        )
    }

    pub fn get_entry_bytes(&self) -> u64 {
        (if self.is_table_read() { CHECKSUM_BYTES } else { BLOCK_BYTES }) as u64
    }

    /// Returns whether the requester scans the volume, and `result` may be the start of a hole.
    pub fn should_find_data(&self, result: &ReadResult) -> bool {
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

    pub fn count_blocks(&self) -> u64 {
        self.extents.iter().fold(0, |sum, extent| sum.saturating_add(extent.block_count))
    }
}

pub fn refuse_job(context: &mut Context<impl Store>, job: ReadJob, error: NodeError) {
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

pub fn answer_job(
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
