//! One checkpoint: applies the frozen overlays, then stores a snapshot of every replica.
//!
//! The work is a list of stages. A stage starts once all operations of the previous one have
//! completed. Every operation can be repeated, after a full disk or by the replay after a crash.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::RangeInclusive,
    sync::Arc,
};

use mirrorvol_core::{
    block::{BlockHasher, Checksums},
    id::VolumeId,
};

use crate::{
    buffer::PAGE_BYTES,
    disk::{FileId, Operation, Segment},
    format::{
        checkpoint::{CheckpointHeader, FileState, StoredReplica},
        stamp::{FileStamp, Watermark, build_stamp_write, get_file_length, locate_blocks},
    },
    overlay::{Overlay, OverlayBlock},
    replicas::{FrozenOverlay, ReplicaState, StampPolicy},
};

/// Progress and fill levels are in millionths.
pub const FULL: u64 = 1_000_000;
/// The cost of a zero range, or another operation that transfers little or no data.
const MIN_OPERATION_COST_BYTES: u64 = 32 << 10;
/// A sync writes the file's metadata and flushes the device, which delays every commit on it.
const SYNC_COST_BYTES: u64 = 128 << 10;
/// A write takes no more segments once it costs half of the window, within these limits.
const WRITE_COST_BYTES: RangeInclusive<u64> = 256 << 10..=1 << 20;
/// Longer zero ranges are split, because punching a hole locks the file against reads.
const MAX_ZERO_BLOCKS: u64 = 1 << 18;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    /// From here on recovery requires the log to reach the checkpoint, since files change.
    RaiseWatermark,
    SetLengths,
    /// A grown image gets its old stamp at the new end before the old end is zeroed. A table gets
    /// a pending stamp, so that old copies of the log and the watermark cannot hide its changes.
    PrepareStamps,
    ZeroRanges,
    WriteBlocks,
    SyncBlocks,
    /// After the blocks are durable, so that any copy of a file with the new stamp has them all.
    WriteStamps,
    SyncFiles,
    /// After the syncs, because the header allows the log to be overwritten.
    WriteHeader,
    SyncCheckpoint,
}

enum Task {
    Ready(Step),
    /// Writes the data or the checksums, depending on `file`, from `next_block` on.
    WriteBlocks {
        file: FileId,
        overlay: Arc<Overlay>,
        next_block: u64,
    },
    /// Encoded late and one at a time, since a long lineage takes a millisecond.
    WriteReplica(Box<StoredReplica>),
    WriteHeader,
}

#[derive(Clone)]
pub struct Step {
    pub operation: Operation,
    /// The size of a sequential write that occupies the disk for as long.
    pub cost_bytes: u64,
}

impl Step {
    pub fn get_volume(&self) -> Option<VolumeId> {
        self.operation.get_file()?.get_volume()
    }
}

impl From<Operation> for Step {
    fn from(operation: Operation) -> Self {
        let cost_bytes = match &operation {
            Operation::Write { is_durable: true, .. } => SYNC_COST_BYTES,
            Operation::Write { segments, .. } => segments.iter().map(Segment::get_length).sum(),
            operation if operation.is_sync() => SYNC_COST_BYTES,
            _ => 0,
        };
        Self { operation, cost_bytes: cost_bytes.max(MIN_OPERATION_COST_BYTES) }
    }
}

pub struct Checkpoint {
    header: CheckpointHeader,
    file: FileId,
    stages: BTreeMap<Stage, VecDeque<Task>>,
    seek_cost_bytes: u64,
    in_flight_bytes: u64,
    total_cost_bytes: u64,
    completed_cost_bytes: u64,
}

impl Checkpoint {
    /// `watermark` has this checkpoint's number, and a cursor at or after `header`'s.
    pub fn new(
        header: CheckpointHeader,
        slot: u8,
        watermark: &Watermark,
        seek_cost_bytes: u64,
    ) -> Self {
        let file = FileId::Checkpoint(slot);
        let mut checkpoint = Self {
            header,
            file,
            stages: BTreeMap::new(),
            seek_cost_bytes,
            in_flight_bytes: 0,
            total_cost_bytes: 0,
            completed_cost_bytes: 0,
        };
        checkpoint.add_operation(Stage::RaiseWatermark, watermark.build_write());
        checkpoint.add_task(Stage::WriteHeader, Task::WriteHeader);
        checkpoint.add_operation(Stage::SyncCheckpoint, Operation::Sync(file));
        checkpoint
    }

    /// Freezes the overlay of `state`, and plans the changes to its files.
    pub fn add_replica(&mut self, state: &mut ReplicaState, hasher: &BlockHasher) {
        let mut snapshot = state.stored.clone();
        if !state.active.is_empty() || state.stamp_policy != StampPolicy::IfChanged {
            let overlay = Arc::new(std::mem::take(&mut state.active));
            let block_count = snapshot.replica.volume.get_block_count();
            for file in FileId::list_for_volume(snapshot.replica.volume.id) {
                self.plan_file(file, state, hasher);
                self.plan_overlay(file, &overlay);
            }
            let files = FileState { stamp: self.header.stamp, block_count };
            snapshot.files = Some(files);
            state.frozen = Some(FrozenOverlay { overlay, files });
            state.stamp_policy = match state.stamp_policy {
                StampPolicy::Defer => StampPolicy::Always,
                _ => StampPolicy::IfChanged,
            };
        }
        self.add_task(Stage::WriteStamps, Task::WriteReplica(Box::new(snapshot)));
    }

    pub fn get_header(&self) -> &CheckpointHeader {
        &self.header
    }

    /// Returns the completed fraction of the work, up to `FULL`.
    pub fn get_progress(&self) -> u64 {
        self.completed_cost_bytes.min(self.total_cost_bytes) * FULL / self.total_cost_bytes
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
        self.in_flight_bytes += step.cost_bytes;
        Some(step)
    }

    pub fn complete_step(&mut self, step: &Step) {
        self.in_flight_bytes -= step.cost_bytes;
        self.completed_cost_bytes += step.cost_bytes;
    }

    /// Makes `step`, which failed, the next one.
    pub fn retry_step(&mut self, step: Step) {
        self.in_flight_bytes -= step.cost_bytes;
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
            Task::WriteBlocks { file, overlay, .. } => {
                let costs = iterate_costs(*file, overlay, 0, self.seek_cost_bytes);
                costs.map(|(_, _, cost_bytes)| cost_bytes).sum()
            }
            Task::WriteReplica(_) | Task::WriteHeader => MIN_OPERATION_COST_BYTES,
        };
        self.stages.entry(stage).or_default().push_back(task);
    }

    fn add_operation(&mut self, stage: Stage, operation: Operation) {
        self.add_task(stage, Task::Ready(operation.into()));
    }

    fn plan_file(&mut self, file: FileId, state: &ReplicaState, hasher: &BlockHasher) {
        let (old_files, policy) = (state.stored.files, state.stamp_policy);
        let block_count = state.stored.replica.volume.get_block_count();
        let is_resized = old_files.is_some_and(|old| old.block_count != block_count);
        if old_files.is_none() || is_resized || policy != StampPolicy::IfChanged {
            // A file that no checkpoint names is left from a crash or an earlier replica.
            let (length, discard) = (get_file_length(file, block_count), old_files.is_none());
            self.add_operation(Stage::SetLengths, Operation::SetLength { file, length, discard });
            if self.stages[&Stage::SetLengths].len() == 1 {
                self.add_operation(Stage::SyncFiles, Operation::SyncDirectory);
            }
        }
        if policy != StampPolicy::Defer {
            if let Some(old) = old_files.filter(|_| is_resized || matches!(file, FileId::Table(_)))
            {
                let stamp = FileStamp { applied: old.stamp, pending: Some(self.header.stamp) };
                let write = build_stamp_write(hasher, file, block_count, stamp, true);
                self.add_operation(Stage::PrepareStamps, write);
            }
            let write =
                build_stamp_write(hasher, file, block_count, self.header.stamp.into(), false);
            self.add_operation(Stage::SyncBlocks, Operation::Sync(file));
            self.add_operation(Stage::WriteStamps, write);
        }
        self.add_operation(Stage::SyncFiles, Operation::Sync(file));
    }

    fn plan_overlay(&mut self, file: FileId, overlay: &Arc<Overlay>) {
        for (blocks, &keep_allocated) in overlay.zero_ranges.iter() {
            for start in blocks.clone().step_by(MAX_ZERO_BLOCKS as usize) {
                let range = locate_blocks(file, start..blocks.end.min(start + MAX_ZERO_BLOCKS));
                self.add_operation(
                    Stage::ZeroRanges,
                    Operation::Zero { file, range, keep_allocated },
                );
            }
        }
        if !overlay.blocks.is_empty() {
            let task = Task::WriteBlocks { file, overlay: overlay.clone(), next_block: 0 };
            self.add_task(Stage::WriteBlocks, task);
        }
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
            Task::WriteReplica(replica) => {
                let (offset, pages) = self.header.add_replica(&replica);
                Operation::from_buffer(self.file, offset, pages, false).into()
            }
            Task::WriteHeader => {
                Operation::from_buffer(self.file, 0, self.header.encode_header(), false).into()
            }
        }
    }
}

/// Yields the blocks from `first_block` on, each with what it adds to the cost of a write to `file`.
/// A checksum in the same page as the previous one adds nothing.
fn iterate_costs(
    file: FileId,
    overlay: &Overlay,
    first_block: u64,
    seek_cost_bytes: u64,
) -> impl Iterator<Item = (u64, &OverlayBlock, u64)> {
    let get_page = move |block| locate_blocks(file, block..block).start / PAGE_BYTES as u64;
    let previous_block = overlay.blocks.range(..first_block).next_back();
    let mut previous_page = previous_block.map(|(&block, _)| get_page(block));
    overlay.blocks.range(first_block..).map(move |(&block, content)| {
        let page = get_page(block);
        let cost_bytes = match previous_page.replace(page).map(|previous| page - previous) {
            Some(0) => 0,
            Some(1) => PAGE_BYTES as u64,
            _ => seek_cost_bytes,
        };
        (block, content, cost_bytes)
    })
}

/// Returns a write of the data or checksums from `first_block` on, and the first block that did
/// not fit. Two writes never share a page.
fn build_block_write(
    file: FileId,
    overlay: &Overlay,
    first_block: u64,
    seek_cost_bytes: u64,
    max_cost_bytes: u64,
) -> (Step, Option<u64>) {
    let mut runs: Vec<(u64, Vec<&OverlayBlock>)> = Vec::new();
    let (mut cost_bytes, mut remainder) = (0, None);
    for (block, content, added_bytes) in iterate_costs(file, overlay, first_block, seek_cost_bytes)
    {
        if added_bytes > 0 && cost_bytes >= max_cost_bytes {
            remainder = Some(block);
            break;
        }
        cost_bytes += added_bytes;
        match runs.last_mut().filter(|(start, run)| start + run.len() as u64 == block) {
            Some((_, run)) => run.push(content),
            None => runs.push((block, vec![content])),
        }
    }
    let build_segment = |(start, run): (u64, Vec<&OverlayBlock>)| Segment {
        offset: locate_blocks(file, start..start).start,
        buffers: match file {
            FileId::Table(_) => {
                vec![Checksums::from_iter(run.iter().map(|block| block.checksum)).0]
            }
            _ => run.iter().map(|block| block.data.clone()).collect(),
        },
    };
    let segments = runs.into_iter().map(build_segment).collect();
    let operation = Operation::Write { file, segments, is_durable: false };
    (Step { operation, cost_bytes }, remainder)
}
