//! One checkpoint: applies the frozen overlays, then stores a snapshot of every replica.
//!
//! The work is a list of stages. A stage starts once all operations of the previous one have
//! completed. Every operation can be repeated, after a full disk or by the replay after a crash.

use std::{
    collections::{BTreeMap, VecDeque},
    fmt,
    ops::RangeInclusive,
    sync::Arc,
};

use bytes::Bytes;
use mirrorvol_core::{block::BlockHasher, id::VolumeId};

use crate::{
    buffer::PAGE_BYTES,
    disk::{FileId, Operation, Segment},
    format::{
        checkpoint::{CheckpointHeader, FileState, StoredReplica},
        stamp::{FileStamp, Watermark, build_stamp_write, get_file_length, locate_blocks},
    },
    overlay::Overlay,
    replicas::{FrozenOverlay, ReplicaState, StampPolicy},
    table::{MergeQuota, Table, TableWork},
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
    /// Before the updates, since a table file may hold only entries of a durable backlog.
    MergeTables,
    /// Before the image changes, since a wrong table page is rebuilt from the old blocks.
    UpdateTables,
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
    /// Writes the blocks from `next_block` on to the image `file`.
    WriteBlocks {
        file: FileId,
        overlay: Arc<Overlay>,
        next_block: u64,
    },
    /// Encoded late and one at a time, since a long lineage takes a millisecond.
    WriteReplica(Box<StoredReplica>, Arc<Table>),
    WriteHeader,
}

#[derive(Clone)]
pub enum Work {
    Operation(Operation),
    Table(TableWork),
}

/// Describes the work for an error message.
impl fmt::Display for Work {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Operation(operation) => operation.fmt(formatter),
            Self::Table(work) => {
                write!(
                    formatter,
                    "write to {} or {}",
                    FileId::Table(work.table.volume),
                    FileId::Index
                )
            }
        }
    }
}

#[derive(Clone)]
pub struct Step {
    pub work: Work,
    /// The size of a sequential write that occupies the disk for as long.
    pub cost_bytes: u64,
}

impl Step {
    pub fn get_volume(&self) -> Option<VolumeId> {
        match &self.work {
            Work::Operation(operation) => operation.get_file()?.get_volume(),
            Work::Table(work) => Some(work.table.volume),
        }
    }

    pub fn is_sync(&self) -> bool {
        matches!(&self.work, Work::Operation(operation) if operation.is_sync())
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
        Self {
            work: Work::Operation(operation),
            cost_bytes: cost_bytes.max(MIN_OPERATION_COST_BYTES),
        }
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
        checkpoint.add_operation(Stage::SyncFiles, Operation::Sync(FileId::Index));
        checkpoint.add_task(Stage::WriteHeader, Task::WriteHeader);
        checkpoint.add_operation(Stage::SyncCheckpoint, Operation::Sync(file));
        checkpoint
    }

    /// Freezes the overlay of `state`, and plans the changes to its files.
    pub fn add_replica(
        &mut self,
        state: &mut ReplicaState,
        hasher: &BlockHasher,
        quota: MergeQuota,
    ) {
        let (mut snapshot, table) = (state.stored.clone(), state.table.clone());
        let (volume, block_count) = (table.volume, snapshot.replica.volume.get_block_count());
        let overlay = Arc::new(std::mem::take(&mut state.active));
        let merges = table.plan_merges(block_count, quota);
        let updates = table.plan_updates(block_count, &overlay);
        if !(overlay.is_empty() && merges.is_empty() && updates.is_empty())
            || state.stamp_policy != StampPolicy::IfChanged
        {
            let get_merged_number = |old: FileState| {
                if merges.is_empty() { old.merged_number } else { old.stamp.number }
            };
            let merged_number = snapshot.files.map_or(0, get_merged_number);
            let files = FileState { stamp: self.header.stamp, block_count, merged_number };
            for file in FileId::list_for_volume(volume) {
                self.plan_file(file, state, hasher, files);
            }
            merges.into_iter().for_each(|work| self.add_table_work(Stage::MergeTables, work));
            updates.into_iter().for_each(|work| self.add_table_work(Stage::UpdateTables, work));
            self.add_table_work(Stage::WriteBlocks, table.plan_journal_write(block_count));
            self.plan_overlay(FileId::Image(volume), &overlay);
            snapshot.files = Some(files);
            state.frozen = Some(FrozenOverlay { overlay, files });
            state.stamp_policy = match state.stamp_policy {
                StampPolicy::Defer => StampPolicy::Always,
                _ => StampPolicy::IfChanged,
            };
        }
        self.add_task(Stage::WriteStamps, Task::WriteReplica(Box::new(snapshot), table));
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
            Task::WriteBlocks { overlay, .. } => {
                let costs = iterate_costs(overlay, 0, self.seek_cost_bytes);
                costs.map(|(_, _, cost_bytes)| cost_bytes).sum()
            }
            Task::WriteReplica(..) | Task::WriteHeader => MIN_OPERATION_COST_BYTES,
        };
        self.stages.entry(stage).or_default().push_back(task);
    }

    fn add_operation(&mut self, stage: Stage, operation: Operation) {
        self.add_task(stage, Task::Ready(operation.into()));
    }

    /// Many table pages are cached, adjacent or blank, so each costs a fraction of a seek.
    fn add_table_work(&mut self, stage: Stage, work: TableWork) {
        let cost_bytes = (work.page_count * self.seek_cost_bytes / 4).max(MIN_OPERATION_COST_BYTES);
        self.add_task(stage, Task::Ready(Step { work: Work::Table(work), cost_bytes }));
    }

    fn plan_file(
        &mut self,
        file: FileId,
        state: &ReplicaState,
        hasher: &BlockHasher,
        FileState { block_count, merged_number, .. }: FileState,
    ) {
        let (old_files, policy) = (state.stored.files, state.stamp_policy);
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
                let stamp = FileStamp {
                    applied: old.stamp,
                    pending: Some(self.header.stamp),
                    merged_number,
                };
                let write = build_stamp_write(hasher, file, block_count, stamp, true);
                self.add_operation(Stage::PrepareStamps, write);
            }
            let stamp = FileStamp { applied: self.header.stamp, pending: None, merged_number };
            let write = build_stamp_write(hasher, file, block_count, stamp, false);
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
        if overlay.blocks.values().any(|block| block.data.is_some()) {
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
            Task::WriteReplica(mut replica, table) => {
                replica.journal = Some(table.list_segments());
                let (offset, pages) = self.header.add_replica(&replica);
                Operation::from_buffer(self.file, offset, pages, false).into()
            }
            Task::WriteHeader => {
                Operation::from_buffer(self.file, 0, self.header.encode_header(), false).into()
            }
        }
    }
}

/// Yields the blocks with data from `first_block` on, each with what it adds to the cost of a write.
fn iterate_costs(
    overlay: &Overlay,
    first_block: u64,
    seek_cost_bytes: u64,
) -> impl Iterator<Item = (u64, &Bytes, u64)> {
    let mut previous_block =
        overlay.blocks.range(..first_block).next_back().map(|(&block, _)| block);
    overlay.blocks.range(first_block..).filter_map(move |(&block, content)| {
        let is_adjacent =
            previous_block.replace(block).is_some_and(|previous| previous + 1 == block);
        let cost_bytes = if is_adjacent { PAGE_BYTES as u64 } else { seek_cost_bytes };
        Some((block, content.data.as_ref()?, cost_bytes))
    })
}

/// Returns a write of the blocks from `first_block` on, and the first block that did not fit.
fn build_block_write(
    file: FileId,
    overlay: &Overlay,
    first_block: u64,
    seek_cost_bytes: u64,
    max_cost_bytes: u64,
) -> (Step, Option<u64>) {
    let mut segments = Vec::new();
    let (mut cost_bytes, mut remainder) = (0, None);
    for (block, data, added_bytes) in iterate_costs(overlay, first_block, seek_cost_bytes) {
        if cost_bytes >= max_cost_bytes {
            remainder = Some(block);
            break;
        }
        cost_bytes += added_bytes;
        Segment::append_page(&mut segments, locate_blocks(file, block..block).start, data.clone());
    }
    let work = Work::Operation(Operation::Write { file, segments, is_durable: false });
    (Step { work, cost_bytes }, remainder)
}
