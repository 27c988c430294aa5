//! Writes the parent's content to the unset blocks of one extent.
//!
//! No client waits for a fill that it does not need, so a fill takes no lock. It validates its read
//! when it queues its write instead. A block that was unset at the read still is, unless a client's
//! write to it has succeeded, is running or has failed since.

use std::time::Duration;

use bytes::Bytes;

use super::{
    Handle, ParentPriority, WritePolicy,
    host::build_write,
    layer_io::{LayerIo, Poll},
    list_zero_runs,
    read::{ExtentContent, ExtentRead},
};
use crate::{
    bitmap::BlockSet,
    block::{BLOCK_BYTES, Extent},
    coordinator::IoError,
};

#[derive(Clone, Hash)]
enum Stage {
    Idle,
    Reading,
    Validating { data: Bytes, blocks: BlockSet },
    Writing { handle: Handle, blocks: BlockSet, start_time: Duration },
}

#[derive(Clone, Hash)]
pub struct Fill {
    read: ExtentRead,
    /// `ClientWrites::failure_count` before the read.
    failure_count: u64,
    stage: Stage,
}

impl Fill {
    /// `extent` crosses no multiple of `MAX_MESSAGE_BLOCKS`.
    pub fn new(extent: Extent, priority: ParentPriority) -> Self {
        Self { read: ExtentRead::new(extent, priority), failure_count: 0, stage: Stage::Idle }
    }

    pub fn get_extent(&self) -> Extent {
        self.read.extent
    }

    /// Returns the latency of the write, if there was one, once the extent has no candidate. After an
    /// error, the caller must call `cancel_fill`.
    pub fn poll_fill(&mut self, io: &mut LayerIo) -> Poll<Option<Duration>> {
        loop {
            match self.advance_stage(io) {
                // The timeout that counts is that of a client's request, which may be later.
                Err(IoError::Timeout) => self.cancel_fill(io),
                result => return result,
            }
        }
    }

    fn advance_stage(&mut self, io: &mut LayerIo) -> Poll<Option<Duration>> {
        let extent = self.read.extent;
        loop {
            self.stage = match &mut self.stage {
                Stage::Idle if io.map.find_candidate(extent.to_range()).is_none() => {
                    return Ok(Some(None));
                }
                // Until the snapshots are known, an earlier owner's write may still be sequenced.
                Stage::Idle if io.host.get_write_policy() == WritePolicy::Wait => return Ok(None),
                Stage::Idle => {
                    self.failure_count = io.writes.failure_count;
                    Stage::Reading
                }
                Stage::Reading => match self.read.poll_read(io)? {
                    Some(ExtentContent { data, unset_blocks }) => {
                        Stage::Validating { data, blocks: unset_blocks }
                    }
                    None => return Ok(None),
                },
                Stage::Validating { .. } if self.failure_count != io.writes.failure_count => {
                    Stage::Idle
                }
                Stage::Validating { data, blocks } => {
                    io.map.retain_candidates(blocks);
                    if io.writes.has_running_write(blocks) || !io.map.poll_pages(io.host, blocks)? {
                        return Ok(None);
                    }
                    for run in list_zero_runs(extent.first_block, data, blocks) {
                        io.map.remove_candidate_range(run.to_range());
                        blocks.remove_range(run.to_range());
                    }
                    let to_index = |block: u64| (block - extent.first_block) as usize * BLOCK_BYTES;
                    let writes =
                        Vec::from_iter(blocks.iterate_ranges(extent.to_range()).map(|run| {
                            build_write(
                                run.start,
                                data.slice(to_index(run.start)..to_index(run.end)),
                            )
                        }));
                    if writes.is_empty() {
                        Stage::Idle
                    } else {
                        let (blocks, start_time) = (std::mem::take(blocks), io.host.get_time());
                        let handle = io.host.start_direct_writes(writes);
                        io.writes.running_fills.insert(handle, extent);
                        Stage::Writing { handle, blocks, start_time }
                    }
                }
                Stage::Writing { handle, blocks, start_time } => {
                    let Some(result) = io.host.poll_request(*handle) else { return Ok(None) };
                    result?;
                    io.writes.running_fills.remove(handle);
                    io.map.remove_candidates(blocks);
                    let latency = io.host.get_time() - *start_time;
                    self.stage = Stage::Idle;
                    return Ok(Some(Some(latency)));
                }
            };
        }
    }

    pub fn cancel_fill(&mut self, io: &mut LayerIo) {
        self.read.cancel_read(io);
        if let Stage::Writing { handle, .. } = std::mem::replace(&mut self.stage, Stage::Idle) {
            io.host.cancel_request(handle);
            io.writes.running_fills.remove(&handle);
            io.writes.failure_count += 1;
        }
    }
}
