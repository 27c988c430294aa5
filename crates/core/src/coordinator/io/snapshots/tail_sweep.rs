//! Zeroes the **tail**: the bytes from the volume's size up to its maximum size, which a growth exposes.
//!
//! Only an import writes there. The snapshots' maps may be unable to name those blocks, so the sweep
//! asks a replica for them. No client's write can be in the tail, since an owner refuses a record
//! whose size is below that of a replica.

use std::time::Duration;

use super::{
    block_read::BlockRead,
    operations::{SnapshotIo, build_trim},
};
use crate::{
    block::{BLOCK_LENGTH, Extent},
    coordinator::{interface::IoRequest, window::Serial},
};

/// Follows a failed read or write.
const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Default, Hash)]
enum Stage {
    #[default]
    Unstarted,
    /// The volume's size is within this block.
    ReadingLastBlock(BlockRead, u64),
    Idle {
        next_block: u64,
    },
    Searching {
        serial: Serial,
        first_block: u64,
    },
    Writing {
        serial: Serial,
        next_block: u64,
    },
    Failed {
        retry_time: Duration,
    },
    Finished,
}

#[derive(Clone, Default, Hash)]
pub struct TailSweep {
    stage: Stage,
    has_failed: bool,
}

impl TailSweep {
    pub fn is_finished(&self) -> bool {
        matches!(self.stage, Stage::Finished)
    }

    /// A sweep that has failed does not count, since it may be waiting for space or for an operator.
    pub fn has_work(&self) -> bool {
        !self.has_failed && !matches!(self.stage, Stage::Unstarted | Stage::Finished)
    }

    /// Starts operations only if `may_start`.
    pub fn advance_sweep(&mut self, io: &mut SnapshotIo, may_start: bool) {
        while let Some(stage) = self.poll_next_stage(io, may_start) {
            self.has_failed |= matches!(stage, Stage::Failed { .. });
            self.stage = stage;
        }
    }

    /// The volume may grow at any time, so each write is clipped to the size at its start.
    fn poll_next_stage(&mut self, io: &mut SnapshotIo, may_start: bool) -> Option<Stage> {
        let record = io.volume.get_record();
        let (size_bytes, block_count) =
            (record.volume.size_bytes, record.volume.get_client_block_count());
        let end_block = record.get_max_size_bytes().div_ceil(BLOCK_LENGTH);
        let failed = Stage::Failed { retry_time: io.volume.get_time() + RETRY_DELAY };
        Some(match &mut self.stage {
            Stage::Finished => return None,
            _ if !may_start => return None,
            Stage::Unstarted if size_bytes % BLOCK_LENGTH == 0 => Stage::Idle { next_block: 0 },
            Stage::Unstarted => {
                Stage::ReadingLastBlock(BlockRead::start(io, [block_count - 1]), block_count - 1)
            }
            Stage::ReadingLastBlock(read, block) => {
                let Ok(contents) = read.poll_contents(io)? else { return Some(failed) };
                // No client can read a lost block, and its repair zeroes the rest of it.
                let offset = size_bytes - *block * BLOCK_LENGTH;
                let tail = contents[0].as_ref().and_then(|data| data.get(offset as usize..));
                match tail.filter(|tail| tail.iter().any(|&byte| byte != 0)) {
                    Some(tail) => {
                        let zeros = IoRequest::WriteZeros {
                            offset_bytes: size_bytes,
                            length_bytes: tail.len() as u64,
                            keep_allocated: false,
                        };
                        Stage::Writing { serial: io.start_writes([zeros]), next_block: 0 }
                    }
                    None => Stage::Idle { next_block: 0 },
                }
            }
            Stage::Idle { next_block } => match block_count.max(*next_block) {
                first_block if first_block < end_block => {
                    Stage::Searching { serial: io.start_query(first_block..end_block), first_block }
                }
                _ => {
                    io.volume.get_context().request_control();
                    Stage::Finished
                }
            },
            Stage::Searching { serial, first_block } => {
                let answer = io.poll_query(*serial, *first_block)?;
                let runs = answer.data.into_iter().map(|it| it.start.max(block_count)..it.end);
                let runs = runs.filter(|run| !run.is_empty());
                let trims = Vec::from_iter(runs.map(|run| build_trim(Extent::from_range(run))));
                match answer.end_block {
                    next_block if next_block == *first_block => failed,
                    next_block if trims.is_empty() => Stage::Idle { next_block },
                    next_block => Stage::Writing { serial: io.start_writes(trims), next_block },
                }
            }
            Stage::Writing { serial, next_block } => match io.poll_writes(*serial)? {
                Ok(()) => Stage::Idle { next_block: *next_block },
                Err(_) => failed,
            },
            Stage::Failed { retry_time } => {
                io.volume.get_context().poll_deadline(*retry_time).then_some(Stage::Unstarted)?
            }
        })
    }
}
