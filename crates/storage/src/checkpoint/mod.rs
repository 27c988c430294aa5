//! One checkpoint: applies the frozen overlays, then stores a snapshot of every replica.
//!
//! The work is a list of stages. A stage starts once all operations of the previous one have
//! completed. Every operation can be repeated, after a full disk or by the replay after a crash.

mod frames;
mod plan;
mod step;

use std::{
    collections::{BTreeMap, VecDeque},
    ops::RangeInclusive,
    sync::Arc,
};

use bytes::Bytes;
use mirrorvol_core::id::VolumeId;

use self::step::{MIN_OPERATION_COST_BYTES, build_block_write, iterate_costs};
pub use self::{
    frames::{FrameHistory, FrameWriter},
    step::{Step, Work},
};
use crate::{
    disk::{FileId, Operation},
    format::stamp::Watermark,
    overlay::Overlay,
};

/// Progress and fill levels are in millionths.
pub const FULL: u64 = 1_000_000;
/// A write takes no more segments once it costs half of the window, within these limits.
const WRITE_COST_BYTES: RangeInclusive<u64> = 256 << 10..=1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    /// From here on recovery requires the log to reach the checkpoint, since files change.
    RaiseWatermark,
    SetLengths,
    /// A grown image gets its old stamp at the new end before the old end is zeroed. A table gets
    /// a pending stamp, so that old copies of the log and the watermark cannot hide its changes.
    PrepareStamps,
    /// Before the updates, since a table file may hold only entries of a durable backlog.
    MergeTables,
    /// Before the image changes, since a wrong table page is rebuilt from the old blocks.
    UpdateTables,
    ZeroRanges,
    WriteBlocks,
    /// After the blocks, so that a copy of a file that starts with the new stamp has them all.
    WriteStamps,
    SyncFiles,
    /// After the syncs, because the header allows the log to be overwritten.
    WriteHeader,
    SyncCheckpoint,
}

enum Task {
    Ready(Step),
    /// Writes the blocks from `next_block` on to the image `file`.
    WriteBlocks {
        file: FileId,
        overlay: Arc<Overlay>,
        next_block: u64,
    },
    WriteFrames,
    WriteHeader,
}

pub struct Checkpoint {
    pub frames: FrameWriter,
    stages: BTreeMap<Stage, VecDeque<Task>>,
    seek_cost_bytes: u64,
    in_flight_bytes: u64,
    total_cost_bytes: u64,
    completed_cost_bytes: u64,
}

impl Checkpoint {
    /// `watermark` has this checkpoint's number, and a cursor at or after its header's.
    pub fn new(frames: FrameWriter, watermark: &Watermark, seek_cost_bytes: u64) -> Self {
        let file = FileId::Checkpoint(frames.slot);
        let mut checkpoint = Self {
            frames,
            stages: BTreeMap::new(),
            seek_cost_bytes,
            in_flight_bytes: 0,
            total_cost_bytes: 0,
            completed_cost_bytes: 0,
        };
        checkpoint.add_operation(Stage::RaiseWatermark, watermark.build_write());
        checkpoint.add_operation(Stage::SyncFiles, Operation::Sync(FileId::Index));
        checkpoint.add_task(Stage::WriteHeader, Task::WriteHeader);
        checkpoint.add_operation(Stage::SyncCheckpoint, Operation::Sync(file));
        checkpoint
    }

    /// Returns the completed fraction of the work, up to `FULL`.
    pub fn get_progress(&self) -> u64 {
        self.completed_cost_bytes.min(self.total_cost_bytes) * FULL / self.total_cost_bytes
    }

    pub fn get_total_cost_bytes(&self) -> u64 {
        self.total_cost_bytes
    }

    pub fn has_steps_in_flight(&self) -> bool {
        self.in_flight_bytes > 0
    }

    pub fn is_complete(&self) -> bool {
        self.in_flight_bytes == 0 && self.stages.values().all(VecDeque::is_empty)
    }

    /// Returns the next operation, unless `window_bytes` are in flight or the stage must finish.
    pub fn poll_step(&mut self, window_bytes: u64) -> Option<Step> {
        if self.in_flight_bytes >= window_bytes {
            return None;
        }
        let task = loop {
            let mut stage = self.stages.first_entry()?;
            match stage.get_mut().pop_front() {
                Some(task) => break task,
                None if self.in_flight_bytes > 0 => return None,
                None => stage.remove(),
            };
        };
        let max_cost_bytes =
            (window_bytes / 2).clamp(*WRITE_COST_BYTES.start(), *WRITE_COST_BYTES.end());
        let step = self.build_step(task, max_cost_bytes);
        self.in_flight_bytes += step.get_in_flight_bytes();
        Some(step)
    }

    pub fn complete_step(&mut self, step: &Step, result: Bytes) {
        self.in_flight_bytes -= step.get_in_flight_bytes();
        self.completed_cost_bytes += step.cost_bytes;
        if let Some(remainder) = step.build_remainder(result) {
            self.completed_cost_bytes -= remainder.cost_bytes;
            self.stages.entry(Stage::ZeroRanges).or_default().push_back(Task::Ready(remainder));
        }
    }

    /// Makes `step`, which failed, the next one.
    pub fn retry_step(&mut self, step: Step) {
        self.in_flight_bytes -= step.get_in_flight_bytes();
        let mut stage = self.stages.first_entry().expect("a stage outlives its operations");
        stage.get_mut().push_front(Task::Ready(step));
    }

    /// Drops the remaining changes to the files of a deleted replica. The snapshot still names
    /// the new stamp, so the replica counts as damaged if the log ever loses the deletion.
    pub fn cancel_volume(&mut self, volume: VolumeId) {
        for tasks in self.stages.values_mut() {
            tasks.retain(|task| match task {
                Task::Ready(step) => step.get_volume() != Some(volume),
                Task::WriteBlocks { file, .. } => file.get_volume() != Some(volume),
                _ => true,
            });
        }
    }

    fn add_task(&mut self, stage: Stage, task: Task) {
        self.total_cost_bytes += match &task {
            Task::Ready(step) => step.cost_bytes,
            Task::WriteBlocks { overlay, .. } => {
                let costs = iterate_costs(overlay, 0, self.seek_cost_bytes);
                costs.map(|(_, _, cost_bytes)| cost_bytes).sum()
            }
            Task::WriteFrames | Task::WriteHeader => MIN_OPERATION_COST_BYTES,
        };
        self.stages.entry(stage).or_default().push_back(task);
    }

    fn add_operation(&mut self, stage: Stage, operation: Operation) {
        self.add_task(stage, Task::Ready(operation.into()));
    }

    fn build_step(&mut self, task: Task, max_cost_bytes: u64) -> Step {
        match task {
            Task::Ready(step) => step,
            Task::WriteBlocks { file, overlay, next_block } => {
                let (step, remainder) = build_block_write(
                    file,
                    &overlay,
                    next_block,
                    self.seek_cost_bytes,
                    max_cost_bytes,
                );
                if let Some(next_block) = remainder {
                    // Files take turns, since a file system serializes allocation within one.
                    let task = Task::WriteBlocks { file, overlay, next_block };
                    self.stages.entry(Stage::WriteBlocks).or_default().push_back(task);
                }
                step
            }
            Task::WriteFrames => {
                let write = self.frames.build_frame_write();
                if self.frames.has_unwritten_frames() {
                    self.add_task(Stage::WriteStamps, Task::WriteFrames);
                }
                write.into()
            }
            Task::WriteHeader => self.frames.build_header_write().into(),
        }
    }
}
