//! Direct writes: a resync's large installs store their blocks in holes of the image, and are
//! logged without. Clients' writes always pass through the log.
//!
//! A record enters the log only after its blocks are durable, and later entries wait behind it. A
//! crash before that leaves data in a hole, which `recovery/direct.rs` removes. Whenever waiting is
//! not possible, the waiting records are logged with their blocks instead.
//!
//! Invariant: a direct write changes only regions that are zero in the last durable checkpoint and
//! in the running one, and only if both allow direct writes for that replica.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use mirrorvol_core::{
    bitmap::REGION_BLOCKS,
    block::{BLOCK_BYTES, Extent, iterate_blocks},
    id::VolumeId,
    replica::ReplicaRecord,
    store::StoreHealth,
};

use super::{Engine, Purpose};
use crate::{
    BlockStager, StagedBlocks,
    arena::BlockArena,
    buffer::PAGE_BYTES,
    config::StorageConfig,
    disk::{DiskError, FileId, Operation, Segment},
    format::{batch::LogEntry, stamp::locate_blocks},
    replicas::{DIRECT_BLOCK_COST_BYTES, ReplicaState},
};

/// A write takes no more records once it has this size.
const MAX_WRITE_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Progress {
    /// The entry is logged with its blocks, if it has any.
    Logged,
    Unsubmitted,
    Running,
    Written,
}

struct WaitingEntry {
    entry: LogEntry,
    /// An aligned copy of the entry's data.
    data: Bytes,
    progress: Progress,
}

impl WaitingEntry {
    /// Returns an upper bound of the log space that it takes with its blocks.
    fn get_log_bytes(&self) -> u64 {
        (self.data.len() + self.data.len() / 64 + PAGE_BYTES) as u64
    }
}

pub(super) struct DirectWrites {
    /// Its chunks are reused within milliseconds, so they must not hold blocks of the overlays.
    pub arena: BlockArena,
    /// The appended entries that are not in the log yet. They are numbered from `first_number` on.
    waiting: VecDeque<WaitingEntry>,
    first_number: u64,
    /// The sum of `get_log_bytes` over `waiting`.
    pub waiting_bytes: u64,
    /// The length of each running write, by the number of its first entry.
    running: BTreeMap<u64, u64>,
}

impl DirectWrites {
    pub fn new(config: &StorageConfig) -> Self {
        let (waiting, first_number, waiting_bytes, running) = Default::default();
        let arena = BlockArena::new(config.overlay_bytes);
        Self { arena, waiting, first_number, waiting_bytes, running }
    }

    pub fn get_waiting_count(&self) -> u64 {
        self.waiting.len() as u64
    }

    /// Returns whether a write is running for a record that was logged with its blocks after all.
    /// It could overwrite what a checkpoint writes.
    pub fn has_abandoned_writes(&self) -> bool {
        self.running.first_key_value().is_some_and(|(&number, _)| number < self.first_number)
    }
}

impl Engine {
    pub fn create_stager(&self) -> BlockStager {
        BlockStager::new(self.replicas.arena.clone(), self.hasher.clone())
    }

    /// A record with these blocks is then appended without a copy or a pass over its bytes.
    pub fn set_staged_blocks(&mut self, staged: Option<StagedBlocks>) {
        self.log.open_batch.staged = staged;
    }

    pub(super) fn append_entry(&mut self, entry: LogEntry) {
        self.log_overwritten_writes(&entry);
        let (data, progress) = if self.choose_direct_write(&entry) {
            (self.direct.arena.copy_blocks(entry.get_data()), Progress::Unsubmitted)
        } else if let Some(staged) = self.log.open_batch.find_staged(entry.get_data()) {
            (staged.data.clone(), Progress::Logged)
        } else {
            (self.replicas.arena.copy_blocks(entry.get_data()), Progress::Logged)
        };
        let has_known_size = matches!(
            entry,
            LogEntry::Record(
                _,
                ReplicaRecord::Write { .. }
                    | ReplicaRecord::Install { .. }
                    | ReplicaRecord::Advance { .. }
            )
        );
        if !has_known_size {
            self.log_waiting_entries();
        }
        self.replicas.apply_aligned_entry(&entry, data.clone());
        if progress == Progress::Logged && self.direct.waiting.is_empty() {
            return self.log.append_entry(&entry, data);
        }
        let waiting = WaitingEntry { entry, data, progress };
        self.direct.waiting_bytes += waiting.get_log_bytes();
        self.direct.waiting.push_back(waiting);
    }

    /// Logs every waiting entry, with its blocks unless they are durable in the image.
    pub(super) fn log_waiting_entries(&mut self) {
        while !self.direct.waiting.is_empty() {
            self.log_first_entry();
        }
    }

    /// Starts writes while less than twice `apply_window_bytes` are running.
    pub(super) fn submit_direct_writes(&mut self) {
        while self.direct.running.values().sum::<u64>() <= 2 * self.config.apply_window_bytes {
            let (mut file, mut length, mut numbers, mut segments) =
                (None, 0, Vec::new(), Vec::new());
            for (number, waiting) in (self.direct.first_number..).zip(&mut self.direct.waiting) {
                let Some((volume, extents)) = waiting.entry.get_extents() else { continue };
                let image = FileId::Image(volume);
                if waiting.progress != Progress::Unsubmitted || *file.get_or_insert(image) != image
                {
                    continue;
                }
                let mut data = waiting.data.clone();
                for range in extents.iter().map(|extent| locate_blocks(image, extent.to_range())) {
                    let buffer = data.split_to((range.end - range.start) as usize);
                    Segment::append_buffer(&mut segments, range.start, buffer);
                }
                waiting.progress = Progress::Running;
                numbers.push(number);
                length += waiting.data.len() as u64;
                if length >= MAX_WRITE_BYTES {
                    break;
                }
            }
            let Some(file) = file else { return };
            self.direct.running.insert(numbers[0], length);
            let write = Operation::Write { file, segments, is_durable: true };
            self.submit_operation(write, Purpose::DirectWrite { file, numbers });
        }
    }

    pub(super) fn handle_direct_write(
        &mut self,
        file: FileId,
        numbers: &[u64],
        error: Option<DiskError>,
    ) {
        let length = self.direct.running.remove(&numbers[0]).expect("the write was running");
        let progress = match error {
            None => Progress::Written,
            // A checkpoint can take the space from the reserve file.
            Some(DiskError::NoSpace) => Progress::Logged,
            Some(error) => {
                return self.health = StoreHealth::Failed(format!("write to {file}: {error}"));
            }
        };
        self.statistics.applied_bytes += length * u64::from(progress == Progress::Written);
        for index in numbers.iter().filter_map(|it| it.checked_sub(self.direct.first_number)) {
            self.direct.waiting[index as usize].progress = progress;
        }
        let is_ready =
            |it: &WaitingEntry| matches!(it.progress, Progress::Logged | Progress::Written);
        while self.direct.waiting.front().is_some_and(is_ready) {
            self.log_first_entry();
        }
    }

    fn log_first_entry(&mut self) {
        let waiting = self.direct.waiting.pop_front().expect("an entry is waiting");
        self.direct.first_number += 1;
        self.direct.waiting_bytes -= waiting.get_log_bytes();
        let WaitingEntry { entry, data, progress } = waiting;
        let Some((volume, extents)) = entry.get_extents().filter(|_| progress == Progress::Written)
        else {
            return self.log.append_entry(&entry, data);
        };
        let state = self
            .replicas
            .states
            .get_mut(&volume)
            .expect("a deletion logs the waiting entries first");
        for (block, written) in iterate_blocks(extents).zip(data.chunks(BLOCK_BYTES)) {
            // No waiting entry overlaps another, so the overlay still has these blocks.
            let released = state.active.blocks.get_mut(&block).and_then(|it| it.data.take());
            assert!(
                released.is_some_and(|it| it.as_ptr() == written.as_ptr()),
                "block {block} changed"
            );
            self.replicas.active_bytes -= BLOCK_BYTES as u64 - DIRECT_BLOCK_COST_BYTES;
        }
        self.statistics.direct_bytes += data.len() as u64;
        self.log.append_entry(&entry, Bytes::new());
    }

    /// Logs the blocks that `entry` overwrites, if only the image would hold them: those of waiting
    /// installs, and those of `unlogged_writes`, which the next owner may need.
    fn log_overwritten_writes(&mut self, entry: &LogEntry) {
        let Some((volume, extents)) = entry.get_extents() else { return };
        let is_overwritten = |it: &WaitingEntry| {
            it.progress != Progress::Logged
                && it
                    .entry
                    .get_extents()
                    .is_some_and(|old| old.0 == volume && have_overlap(old.1, extents))
        };
        if self.direct.waiting.iter().any(is_overwritten) {
            self.log_waiting_entries();
        }
        let state = self.replicas.states.get_mut(&volume).expect("a record has a replica");
        let overwritten: Vec<_> = state
            .unlogged_writes
            .extract_if(.., |it| have_overlap(&[it.extent], extents))
            .collect();
        for write in overwritten {
            self.log_waiting_entries();
            let entry = LogEntry::RetainedWrite(volume, write);
            self.log.append_entry(&entry, self.direct.arena.copy_blocks(entry.get_data()));
        }
    }

    /// Returns whether `entry` becomes a direct write. If it only could, a checkpoint will allow
    /// direct writes for its replica.
    fn choose_direct_write(&mut self, entry: &LogEntry) -> bool {
        let data_bytes = entry.get_data().len() as u64;
        let &LogEntry::Record(volume, ReplicaRecord::Install { ref extents, .. }) = entry else {
            return false;
        };
        if data_bytes / (extents.len().max(1) as u64) < self.config.min_direct_write_bytes
            || iterate_blocks(extents).count() * BLOCK_BYTES != data_bytes as usize
        {
            return false;
        }
        let is_read = self.has_block_read(volume, extents);
        let state = self.replicas.states.get_mut(&volume).expect("a record has a replica");
        if !extents.iter().all(|extent| state.table.are_regions_zero(extent.to_range()))
            || iterate_blocks(extents).any(|block| state.stored.preallocated.contains(block))
        {
            return false;
        }
        state.hole_write_bytes += data_bytes;
        let newest_files = state.frozen.as_ref().map(|frozen| frozen.files).or(state.stored.files);
        let is_allowed = newest_files.is_some_and(|files| files.allows_direct_writes);
        state.needs_direct_writes =
            is_allowed || state.hole_write_bytes >= self.config.get_early_checkpoint_bytes();
        self.is_checkpoint_requested |= state.needs_direct_writes && !is_allowed;
        is_allowed
            && !is_read
            && self.health == StoreHealth::Ready
            && extents.iter().all(|&extent| can_write_directly(state, extent))
    }

    /// Returns whether a running read expects the present content of the image in `extents`.
    fn has_block_read(&self, volume: VolumeId, extents: &[Extent]) -> bool {
        let mut spans = self.reads.values().filter_map(|read| read.image_span);
        spans.any(|(id, span)| id == volume && have_overlap(&[span], extents))
    }
}

/// The table has shown that the regions of `extent` are zero.
fn can_write_directly(state: &ReplicaState, extent: Extent) -> bool {
    let regions = extent.first_block / REGION_BLOCKS * REGION_BLOCKS
        ..extent.get_end().next_multiple_of(REGION_BLOCKS);
    !state.stored.replica.summary.is_damaged
        && state.stored.files.is_some_and(|files| {
            files.allows_direct_writes && extent.get_end() <= files.block_count
        })
        && !state.frozen.as_ref().is_some_and(|frozen| frozen.overlay.has_changes(regions))
        && !state.active.has_changes(extent.to_range())
}

/// Both lists are ascending.
fn have_overlap(left: &[Extent], right: &[Extent]) -> bool {
    left.iter().any(|&extent| {
        let index = right.partition_point(|other| other.get_end() <= extent.first_block);
        right.get(index).is_some_and(|other| other.overlaps(extent))
    })
}
