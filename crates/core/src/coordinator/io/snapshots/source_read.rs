//! A read of the snapshot area from the resync sources. Unlike a read of the volume, it waits for no
//! absent member, and returns only content that is durable on the source.

use std::time::Duration;

use super::{block_read::Contents, operations::SnapshotIo};
use crate::{
    block::Extent,
    coordinator::{
        io::session_batch::{SessionBatch, SessionEnded},
        replica_view::ReplicaView,
    },
    message::{OwnerReply, SessionId},
};

/// A source is not asked for the corrupt blocks of another for this long after it has timed out.
const TIMED_OUT_SOURCE_DELAY: Duration = Duration::from_secs(60);

#[derive(Clone, Hash)]
pub struct SourceRead {
    blocks: Vec<u64>,
    /// `None` until the first source has answered.
    contents: Option<Contents>,
    asked_sessions: Vec<SessionId>,
    batch: SessionBatch,
}

fn start_batch(io: &mut SnapshotIo, index: usize, blocks: &[u64]) -> SessionBatch {
    let mut batch = SessionBatch::start_read(io.volume, index, blocks);
    batch.await_sent_writes(io.volume.get_replica(index));
    batch
}

impl SourceRead {
    /// Returns `None` while no replica is a source.
    pub fn start(io: &mut SnapshotIo, blocks: Vec<u64>) -> Option<Self> {
        let index = io.volume.find_fastest_source()?;
        let (batch, session) =
            (start_batch(io, index, &blocks), io.volume.get_replica(index).get_session_id());
        Some(Self { blocks, contents: None, asked_sessions: vec![session], batch })
    }

    pub fn handle_reply(&mut self, session: SessionId, id: u64, reply: &OwnerReply) {
        self.batch.handle_reply(session, id, reply);
    }

    /// Returns the blocks that the last source has answered with a conflict mark.
    pub fn get_marked_blocks(&self) -> &[u64] {
        self.batch.get_marked_blocks()
    }

    /// A block is `None` if no source has supplied it. Each corrupt copy becomes suspect, so that
    /// the members repair it.
    pub fn poll_contents(&mut self, io: &mut SnapshotIo) -> Option<Result<Contents, SessionEnded>> {
        let contents = match (self.batch.poll_contents(io.volume)?, self.contents.take()) {
            (Err(error), None) => return Some(Err(error)),
            (Ok(contents), None) | (Err(SessionEnded), Some(contents)) => contents,
            (Ok(new), Some(old)) => {
                old.into_iter().zip(new).map(|(old, new)| old.or(new)).collect()
            }
        };
        for (&block, content) in self.blocks.iter().zip(&contents) {
            if content.is_none() && !io.losses.has_suspect_block(block..block + 1) {
                io.losses.mark_suspect(Extent::from_block(block));
                io.volume.get_context().request_control();
            }
        }
        let now = io.volume.get_time();
        let is_usable = |source: &ReplicaView| {
            !self.asked_sessions.contains(&source.get_session_id())
                && source
                    .get_batch_timeout_time()
                    .is_none_or(|it| now > it + TIMED_OUT_SOURCE_DELAY)
        };
        let next_index = io.volume.list_sources().find(is_usable).map(|it| it.get_index());
        let Some(index) = next_index.filter(|_| contents.contains(&None)) else {
            return Some(Ok(contents));
        };
        self.asked_sessions.push(io.volume.get_replica(index).get_session_id());
        (self.contents, self.batch) = (Some(contents), start_batch(io, index, &self.blocks));
        None
    }
}
