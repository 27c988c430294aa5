//! Repairs corrupt blocks of the snapshot area in place on one source, from an outdated replica.
//!
//! Invariant: a block is rewritten only with content that matches the source's checksum for it or,
//! if that is lost, with content that the caller has proven. The source's content at its position
//! stays the same, so this needs no sequence and no writable volume.

use super::{operations::SnapshotIo, replica_read::BlockMap};
use crate::{
    block::{BlockHasher, Checksum, Extent},
    coordinator::io::session_batch::{SessionBatch, SessionEnded},
    message::{OwnerReply, OwnerRequest, SessionId},
};

/// What the running batch does.
#[derive(Clone, Hash)]
enum Stage {
    /// The replica's copies of these blocks are the source's, unless they have changed since.
    ReadingReplica(Vec<u64>),
    ReadingChecksums,
    Rewriting,
}

#[derive(Clone, Hash)]
pub struct SourceRepair {
    /// What the source's corrupt blocks may have contained.
    candidates: BlockMap,
    /// The `candidates` that are known to be the source's content.
    pub proven_blocks: Vec<u64>,
    stage: Stage,
    batch: SessionBatch,
}

impl SourceRepair {
    /// The session at `replica_index` supplies the candidates for `map_blocks`.
    pub fn start(
        io: &mut SnapshotIo,
        replica_index: usize,
        map_blocks: Vec<u64>,
        candidates: BlockMap,
    ) -> Self {
        let batch = SessionBatch::start_read(io.volume, replica_index, &map_blocks);
        Self {
            candidates,
            proven_blocks: Vec::new(),
            stage: Stage::ReadingReplica(map_blocks),
            batch,
        }
    }

    pub fn handle_reply(&mut self, session: SessionId, id: u64, reply: &OwnerReply) {
        self.batch.handle_reply(session, id, reply);
    }

    /// A write that follows the inspections may change the checksums.
    pub fn note_write(&mut self, extent: Extent) {
        self.candidates.retain(|block, _| !extent.to_range().contains(block));
    }

    pub fn take_candidates(&mut self) -> BlockMap {
        std::mem::take(&mut self.candidates)
    }

    /// Returns whether the source has durably rewritten any block.
    pub fn poll_result(&mut self, io: &mut SnapshotIo) -> Option<Result<bool, SessionEnded>> {
        let volume = &mut *io.volume;
        loop {
            (self.stage, self.batch) = match &self.stage {
                Stage::ReadingReplica(blocks) => {
                    let Ok(contents) = self.batch.poll_contents(volume)? else {
                        return Some(Err(SessionEnded));
                    };
                    let pairs = blocks.iter().zip(contents);
                    self.candidates.extend(pairs.filter_map(|(&block, data)| Some((block, data?))));
                    let Some(index) = volume.find_fastest_source() else {
                        return Some(Err(SessionEnded));
                    };
                    let extents = self.candidates.keys().copied().map(Extent::from_block);
                    let build_request =
                        |id, extent| OwnerRequest::Inspect { id, extent, verify: None };
                    let batch = SessionBatch::start(volume, index, extents, build_request);
                    (Stage::ReadingChecksums, batch)
                }
                Stage::ReadingChecksums => {
                    let find_match = |hasher: &BlockHasher, extent: Extent, reply| {
                        let OwnerReply::Inspected { checksums, .. } = reply else { return None };
                        let block = extent.first_block;
                        let Some(data) = self.candidates.get(&block) else { return Some(None) };
                        let checksum = hasher.compute_checksum(block, data);
                        let stored_checksum = checksums.iter().next().unwrap_or(Checksum::ZERO);
                        let is_proven = stored_checksum == Checksum::LOST
                            && self.proven_blocks.contains(&block);
                        Some((stored_checksum == checksum || is_proven).then_some(extent))
                    };
                    let Ok(matches) = self.batch.poll_replies(volume, find_match)? else {
                        return Some(Err(SessionEnded));
                    };
                    let source = volume.find_replica(self.batch.get_session());
                    let index = source.expect("the source has answered").get_index();
                    let build_request =
                        |id, Extent { first_block: block, .. }| OwnerRequest::RewriteBlock {
                            id,
                            block,
                            data: self.candidates[&block].clone(),
                        };
                    let extents = matches.into_iter().flatten();
                    (Stage::Rewriting, SessionBatch::start(volume, index, extents, build_request))
                }
                Stage::Rewriting => {
                    let parse_reply = |_: &_, _, reply| match reply {
                        OwnerReply::BlockRewritten { has_space, .. } => Some(has_space),
                        _ => None,
                    };
                    let results = self.batch.poll_replies(volume, parse_reply)?;
                    return Some(results.map(|it| it.contains(&true)));
                }
            };
        }
    }
}
