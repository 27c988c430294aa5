//! Punches the holes of trimmed blocks in the background, one short operation at a time.
//!
//! That takes minutes for a large fragmented image, so no checkpoint waits for it. A checkpoint
//! only stores the set of unpunched blocks, which read as zeros whatever the image holds.
//!
//! Invariants:
//! - A block is punched only after the checkpoint that zeroed it is durable.
//! - A checkpoint removes a block from the set before it writes that block, and waits for a running
//!   punch of it. No unlogged install writes a block of the stored set.
//! - A checkpoint omits a punched block from the stored set only if it syncs the image.

use std::{ops::Range, time::Duration};

use bytes::Buf;
use mirrorvol_core::{block::BLOCK_LENGTH, id::VolumeId, store::StoreHealth};

use super::{Engine, Purpose};
use crate::{
    checkpoint::Work,
    disk::{DiskError, FileId, Operation},
    format::stamp::locate_blocks,
    job::OperationResult,
    replicas::ReplicaMap,
};

const MAX_RANGE_COUNT: usize = 64;
/// While the disk has other work, a punch is followed by a pause of this multiple of its duration.
const PAUSE_MULTIPLE: u32 = 3;
const MAX_PAUSE: Duration = Duration::from_millis(500);

struct RunningPunch {
    volume: VolumeId,
    /// The runs of unpunched blocks as of its start.
    runs: Vec<Range<u64>>,
    start_time: Duration,
    is_blocking_checkpoint: bool,
}

#[derive(Default)]
pub(super) struct Punches {
    /// The replicas that may have unpunched blocks. They take turns.
    queue: Vec<VolumeId>,
    running: Option<RunningPunch>,
    /// The end of the pause.
    pub deadline: Option<Duration>,
    /// `Engine::completion_count` after the last punch.
    completion_count: u64,
}

impl Punches {
    pub fn add_replica(&mut self, volume: VolumeId) {
        if !self.queue.contains(&volume) {
            self.queue.push(volume);
        }
    }

    pub fn is_finished(&self) -> bool {
        self.queue.is_empty() && self.running.is_none()
    }

    pub fn is_punching(&self, volume: VolumeId) -> bool {
        self.running.as_ref().is_some_and(|running| running.volume == volume)
    }

    /// Makes `is_blocking_checkpoint` true while the running punch could erase a block that the
    /// checkpoint, which has just begun, stores.
    pub fn note_checkpoint(&mut self, replicas: &ReplicaMap) {
        if let Some(running) = &mut self.running
            && let Some(state) = replicas.states.get(&running.volume)
        {
            let unpunched = state.table.unpunched_blocks.lock();
            let is_replaced =
                |run: &Range<u64>| unpunched.count_in_range(run.clone()) < run.end - run.start;
            running.is_blocking_checkpoint = running.runs.iter().any(is_replaced);
        }
    }

    pub fn is_blocking_checkpoint(&self) -> bool {
        self.running.as_ref().is_some_and(|running| running.is_blocking_checkpoint)
    }
}

impl Engine {
    pub(super) fn continue_punches(&mut self, now: Duration) {
        let punches = &mut self.punches;
        punches.deadline.take_if(|deadline| *deadline <= now || self.is_shutting_down);
        while punches.running.is_none()
            && punches.deadline.is_none()
            && !self.space.ledger.is_releasing()
            && let Some(&volume) = punches.queue.first()
        {
            let runs = self.replicas.states.get(&volume).map_or_else(Vec::new, |state| {
                let unpunched = state.table.unpunched_blocks.lock();
                unpunched.iterate_ranges(0..u64::MAX).take(MAX_RANGE_COUNT).collect()
            });
            if runs.is_empty() {
                punches.queue.remove(0);
                continue;
            }
            punches.queue.rotate_left(1);
            let file = FileId::Image(volume);
            let ranges = runs.iter().map(|run| locate_blocks(file, run.clone())).collect();
            let punch = Operation::ZeroPrefix { file, ranges, keep_allocated: false };
            self.operations.submit_operation(punch, Purpose::Punch);
            punches.running =
                Some(RunningPunch { volume, runs, start_time: now, is_blocking_checkpoint: false });
            self.space.ledger.set_freeing(true);
        }
        if punches.is_finished() {
            self.space.ledger.set_freeing(false);
        }
    }

    pub(super) fn handle_punch(&mut self, result: OperationResult, now: Duration) {
        let RunningPunch { volume, runs, start_time, .. } =
            self.punches.running.take().expect("a punch was running");
        let end_block = match result {
            Ok(mut offset) => offset.get_u64_le() / BLOCK_LENGTH,
            // Recovery has marked the replica as damaged, and a checkpoint creates an empty image.
            Err(DiskError::NotFound) => u64::MAX,
            // A file system may need a block to split an extent.
            Err(DiskError::NoSpace) => {
                if !self.space.release_for_work(&Work::Operation(Operation::Yield)) {
                    self.punches.deadline = Some(now + self.config.retry_interval);
                    self.space.ledger.set_freeing(false);
                    if self.is_shutting_down {
                        self.health = StoreHealth::Full;
                    }
                }
                return;
            }
            Err(error) => {
                let file = FileId::Image(volume);
                return self.health = StoreHealth::Failed(format!("zeroing in {file}: {error}"));
            }
        };
        if let Some(state) = self.replicas.states.get_mut(&volume) {
            let mut unpunched = state.table.unpunched_blocks.lock();
            runs.into_iter()
                .for_each(|run| unpunched.remove_range(run.start..run.end.min(end_block)));
            state.has_unsynced_punches = true;
        }
        let old_count =
            std::mem::replace(&mut self.punches.completion_count, self.completion_count);
        if self.completion_count > old_count + 1 && !self.space.ledger.is_low() {
            let pause = (now.saturating_sub(start_time) * PAUSE_MULTIPLE).min(MAX_PAUSE);
            self.punches.deadline = Some(now + pause);
        }
    }
}
