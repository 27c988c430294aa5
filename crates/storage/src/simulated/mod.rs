//! A deterministic disk in memory, with crashes and faults.
//!
//! A submitted operation has no effect until the caller completes it, in any order. A disk whose
//! operations are never completed is hung. A clone is a cheap snapshot of the directory.

mod capacity;
mod file;
mod silent_faults;

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use fastrand::Rng;

pub use self::silent_faults::{SilentFaultKind, SilentFaults};
use self::{
    capacity::Capacity,
    file::{Change, FileContent, SimulatedFile},
    silent_faults::SilentDamage,
};
use crate::{
    buffer::PAGE_BYTES,
    disk::{Completion, Disk, DiskError, FileId, Operation, OperationId, Segment},
};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Faults {
    /// Creating a file or allocating a page fails with `DiskError::NoSpace`, whatever is freed.
    pub is_full: bool,
    /// The next write stores a part of its data and fails.
    pub fail_next_write: bool,
    /// The next sync loses a part of the unsynced data and fails.
    pub fail_next_sync: bool,
    pub read_error_percent: u8,
    /// Each read that includes this offset of this file fails.
    pub bad_sector: Option<(FileId, u64)>,
    /// The search for data finds no holes, as on a file system without `SEEK_DATA`.
    pub reports_no_holes: bool,
    /// Every operation after this many more fails without effect. It interrupts recovery.
    pub remaining_operation_count: Option<u64>,
    pub silent: Option<SilentFaults>,
}

#[derive(Clone)]
pub struct SimulatedDisk {
    pub faults: Faults,
    random: Rng,
    capacity: Capacity,
    inodes: BTreeMap<u64, SimulatedFile>,
    next_inode: u64,
    entries: BTreeMap<FileId, u64>,
    durable_entries: BTreeMap<FileId, u64>,
    /// Links, and unlinks as `None`, since the last directory sync.
    unsynced_entries: Vec<(FileId, Option<u64>)>,
    pending: Vec<(OperationId, Operation)>,
    completions: Vec<Completion>,
    silent_damage: SilentDamage,
    cached_files: BTreeMap<FileId, FileContent>,
}

impl SimulatedDisk {
    /// Returns an empty directory. `seed` determines the outcome of every crash and fault.
    pub fn new(seed: u64) -> Self {
        Self {
            faults: Faults::default(),
            random: Rng::with_seed(seed),
            capacity: Capacity::new(seed),
            inodes: BTreeMap::new(),
            next_inode: 0,
            entries: BTreeMap::new(),
            durable_entries: BTreeMap::new(),
            unsynced_entries: Vec::new(),
            pending: Vec::new(),
            completions: Vec::new(),
            silent_damage: SilentDamage::default(),
            cached_files: BTreeMap::new(),
        }
    }

    /// Lets clones of one disk crash in different ways.
    pub fn set_seed(&mut self, seed: u64) {
        self.random.seed(seed);
    }

    pub fn get_pending_count(&self) -> usize {
        self.pending.len()
    }

    /// Returns the submitted operations that have not run, oldest first.
    pub fn list_pending_operations(&self) -> impl Iterator<Item = &Operation> {
        self.pending.iter().map(|(_, operation)| operation)
    }

    /// Runs the pending operation at `index`. The next `Engine::drive` sees its completion.
    pub fn complete_operation(&mut self, index: usize) {
        let (id, operation) = self.pending.remove(index);
        let result = self.execute_operation(operation.clone());
        self.track_refusal(operation, result.as_ref().err());
        self.completions.push(Completion { id, result });
    }

    /// Returns whether an operation was pending.
    pub fn complete_random_operation(&mut self) -> bool {
        let index = self.random.choice(0..self.pending.len());
        index.map(|index| self.complete_operation(index)).is_some()
    }

    pub fn complete_all_operations(&mut self) {
        while self.complete_random_operation() {}
    }

    /// Runs some pending operations in part, and drops the rest. Unsynced changes stay visible,
    /// and stay unsynced. The engine must be dropped.
    pub fn kill_process(&mut self) {
        let mut pending = std::mem::take(&mut self.pending);
        self.random.shuffle(&mut pending);
        for (_, mut operation) in pending {
            if let Operation::Write { segments, is_durable, .. } = &mut operation {
                segments.retain_mut(|segment| match self.random.u8(0..8) {
                    0 | 1 => false,
                    2 => shorten_segment(segment, &mut self.random),
                    _ => true,
                });
                *is_durable = false;
            }
            if self.random.bool() {
                // No process is left to see an error.
                let _ = self.execute_operation(operation);
            }
        }
        self.completions.clear();
    }

    /// Like `kill_process`, and then keeps a random subset of the unsynced sectors, length changes
    /// and directory entries.
    pub fn cut_power(&mut self) {
        self.kill_process();
        self.track_undone_retries(Self::drop_unsynced_changes);
    }

    fn drop_unsynced_changes(&mut self) {
        self.unsynced_entries.retain(|_| self.random.bool());
        self.sync_directory();
        self.entries = self.durable_entries.clone();
        for file in self.inodes.values_mut() {
            file.drop_unsynced_changes(&mut self.random, false);
        }
    }

    pub fn get_file_ids(&self) -> Vec<FileId> {
        self.entries.keys().copied().collect()
    }

    /// Returns the bytes that the file occupies, or 0 if it is missing.
    pub fn get_allocated_bytes(&self, file: FileId) -> u64 {
        self.get_file(file).map_or(0, SimulatedFile::get_allocated_bytes)
    }

    /// Reads without faults. A missing file reads as zeros.
    pub fn read_bytes(&self, file: FileId, range: Range<u64>) -> Bytes {
        let missing = SimulatedFile::default();
        self.get_file(file).unwrap_or(&missing).visible.read_range(range)
    }

    /// Returns whether `file` reads the same on both disks, or is missing on both.
    pub fn has_same_file(&self, other: &Self, file: FileId) -> bool {
        self.get_file(file).map(|file| &file.visible)
            == other.get_file(file).map(|file| &file.visible)
    }

    /// Durably replaces `file` with what it reads as in `snapshot`, or removes it if it is missing
    /// there. No engine may be running on this disk.
    pub fn restore_file(&mut self, snapshot: &Self, file: FileId) {
        self.remove_file(file);
        if let Ok(source) = snapshot.get_file(file) {
            let inode = self.create_inode(SimulatedFile::from_content(source.visible.clone()));
            self.entries.insert(file, inode);
            self.durable_entries.insert(file, inode);
        }
    }

    /// Durably removes `file`. No engine may be running on this disk.
    pub fn remove_file(&mut self, file: FileId) {
        self.entries.remove(&file);
        self.durable_entries.remove(&file);
        self.unsynced_entries.retain(|(other, _)| *other != file);
    }

    /// Durably inverts one bit of the byte at `offset`, if the file exists.
    pub fn flip_bit(&mut self, file: FileId, offset: u64) {
        let bit = self.random.u8(0..8);
        if let Ok(file) = self.get_file_mut(file) {
            file.flip_bit(offset, bit);
        }
    }

    /// Until the next write to `file`, `Operation::Read` returns its present content, also after
    /// `flip_bit` or `overwrite_bytes`.
    pub fn fill_page_cache(&mut self, file: FileId) {
        if let Ok(content) = self.get_file(file).map(|file| file.visible.clone()) {
            self.cached_files.insert(file, content);
        }
    }

    /// Returns whether `file` exists and has no holes.
    pub fn is_allocated(&self, file: FileId) -> bool {
        self.get_file(file).is_ok_and(|file| file.visible.is_allocated(0..file.visible.length))
    }

    /// Durably replaces the bytes at `offset`, if the file exists.
    pub fn overwrite_bytes(&mut self, file: FileId, offset: u64, data: &[u8]) {
        if let Ok(file) = self.get_file_mut(file) {
            file.apply_change(Change::Write { offset, data: Bytes::copy_from_slice(data) }, true);
        }
    }

    /// Inverts one random bit in an allocated page of `file`, and returns its byte offset.
    pub fn corrupt_file(&mut self, file: FileId) -> Option<u64> {
        let content = self.get_file(file).ok()?.visible.clone();
        let start = self.random.choice(content.pages.keys())? * PAGE_BYTES as u64;
        let offset = self.random.u64(start..content.length.min(start + PAGE_BYTES as u64));
        self.flip_bit(file, offset);
        Some(offset)
    }

    fn get_file(&self, file: FileId) -> Result<&SimulatedFile, DiskError> {
        self.entries.get(&file).map(|inode| &self.inodes[inode]).ok_or(DiskError::NotFound)
    }

    fn get_file_mut(&mut self, file: FileId) -> Result<&mut SimulatedFile, DiskError> {
        self.entries
            .get(&file)
            .and_then(|inode| self.inodes.get_mut(inode))
            .ok_or(DiskError::NotFound)
    }

    fn create_inode(&mut self, file: SimulatedFile) -> u64 {
        self.next_inode += 1;
        self.inodes.insert(self.next_inode, file);
        self.next_inode
    }

    fn unlink_file(&mut self, file: FileId) {
        self.entries.remove(&file);
        self.unsynced_entries.push((file, None));
    }

    fn sync_directory(&mut self) {
        for (file, inode) in self.unsynced_entries.drain(..) {
            match inode {
                Some(inode) => self.durable_entries.insert(file, inode),
                None => self.durable_entries.remove(&file),
            };
        }
        let linked: Vec<_> = self.entries.values().chain(self.durable_entries.values()).collect();
        self.inodes.retain(|inode, _| linked.contains(&inode));
    }

    fn write_segments(
        &mut self,
        file: FileId,
        mut segments: Vec<Segment>,
        is_durable: bool,
    ) -> Result<(), DiskError> {
        // io_uring issues the segments concurrently, so an error leaves any subset of them.
        self.random.shuffle(&mut segments);
        let is_failing = std::mem::take(&mut self.faults.fail_next_write);
        for Segment { mut offset, buffers } in segments {
            for data in buffers {
                let end = offset + data.len() as u64;
                let is_aligned = [offset as usize, data.len(), data.as_ptr().addr()]
                    .iter()
                    .all(|value| value % PAGE_BYTES == 0);
                assert!(
                    file.is_buffered() || is_aligned,
                    "unaligned direct write to {file} at {offset}"
                );
                if is_failing && self.random.bool() {
                    return Err(DiskError::Device);
                }
                self.check_space(file, offset..end)?;
                // A copy, since `data` would keep a whole chunk of the overlay allocated.
                let data = Bytes::copy_from_slice(&data);
                let change = Change::Write { offset, data };
                self.store_change(file, offset..end, change, is_durable && !is_failing)?;
                offset = end;
            }
        }
        if is_failing { Err(DiskError::Device) } else { Ok(()) }
    }

    fn set_length(&mut self, file: FileId, length: u64, discard: bool) -> Result<(), DiskError> {
        if !self.entries.contains_key(&file) {
            if self.faults.is_full {
                return Err(DiskError::NoSpace);
            }
            let inode = self.create_inode(SimulatedFile::default());
            self.entries.insert(file, inode);
            self.unsynced_entries.push((file, Some(inode)));
        }
        let target = self.get_file_mut(file)?;
        if discard {
            target.apply_change(Change::SetLength(0), false);
            target.set_preallocated(0..u64::MAX, false);
        }
        if length <= target.visible.length {
            target.set_preallocated(length..u64::MAX, false);
        }
        target.apply_change(Change::SetLength(length), false);
        Ok(())
    }

    fn sync_file(&mut self, file: FileId) -> Result<(), DiskError> {
        let mut random = self.random.fork();
        let is_failing = std::mem::take(&mut self.faults.fail_next_sync);
        let target = self.get_file_mut(file)?;
        if is_failing {
            target.drop_unsynced_changes(&mut random, file.is_buffered());
            return Err(DiskError::Device);
        }
        target.sync_changes();
        Ok(())
    }
}

/// A fatal signal ends a write through the page cache after any page. Returns whether one is left.
fn shorten_segment(segment: &mut Segment, random: &mut Rng) -> bool {
    let mut remaining_bytes =
        random.usize(..=segment.get_length() as usize) / PAGE_BYTES * PAGE_BYTES;
    segment.buffers.retain_mut(|buffer| {
        buffer.truncate(remaining_bytes);
        remaining_bytes -= buffer.len();
        !buffer.is_empty()
    });
    !segment.buffers.is_empty()
}

impl SimulatedDisk {
    fn zero_range(
        &mut self,
        file: FileId,
        range: Range<u64>,
        keep_allocated: bool,
    ) -> Result<(), DiskError> {
        self.store_change(file, range.clone(), Change::Zero(range.clone()), false)?;
        self.get_file_mut(file)?.set_preallocated(range.clone(), false);
        if keep_allocated {
            self.check_space(file, range.clone())?;
            self.get_file_mut(file)?.set_preallocated(range, true);
        }
        Ok(())
    }

    /// Half of the operations stop at a random page.
    fn choose_prefix_end(&mut self, ranges: &[Range<u64>]) -> u64 {
        let [start, end] = [ranges[0].start, ranges[ranges.len() - 1].end];
        let page_count = (end - start) / PAGE_BYTES as u64;
        match self.random.bool() {
            true => start + self.random.u64(1..=page_count) * PAGE_BYTES as u64,
            false => end,
        }
    }
}

impl Disk for SimulatedDisk {
    fn list_files(&mut self) -> Result<BTreeMap<FileId, u64>, DiskError> {
        Ok(self
            .entries
            .iter()
            .map(|(&file, inode)| (file, self.inodes[inode].visible.length))
            .collect())
    }

    fn execute_operation(&mut self, operation: Operation) -> Result<Bytes, DiskError> {
        if let Some(count) = &mut self.faults.remaining_operation_count {
            *count = count.checked_sub(1).ok_or_else(|| DiskError::Other("interrupted".into()))?;
        }
        match operation {
            Operation::Read { .. } | Operation::ReadUncached { .. }
                if self.random.u8(0..100) < self.faults.read_error_percent =>
            {
                return Err(DiskError::Device);
            }
            Operation::Read { file, range } | Operation::ReadUncached { file, range }
                if self
                    .faults
                    .bad_sector
                    .is_some_and(|it| it.0 == file && range.contains(&it.1)) =>
            {
                return Err(DiskError::Device);
            }
            Operation::Read { file, range } if self.cached_files.contains_key(&file) => {
                return Ok(self.cached_files[&file].read_range(range));
            }
            Operation::Read { file, range } | Operation::ReadUncached { file, range } => {
                return Ok(self.get_file(file)?.visible.read_range(range));
            }
            Operation::FindData { file, offset } => {
                let content = &self.get_file(file)?.visible;
                let is_data = self.faults.reports_no_holes && offset < content.length;
                let data_offset = if is_data { offset } else { content.find_data(offset) };
                return Ok(Bytes::copy_from_slice(&data_offset.to_le_bytes()));
            }
            Operation::FindNonZeroPages { file, ranges } => {
                let content = &self.get_file(file)?.visible;
                let offsets =
                    ranges.into_iter().flat_map(|range| content.find_non_zero_pages(range));
                return Ok(offsets.flat_map(u64::to_le_bytes).collect());
            }
            Operation::Write { file, segments, is_durable } => {
                self.cached_files.remove(&file);
                self.write_segments(file, segments, is_durable)?;
            }
            Operation::Zero { file, range, keep_allocated } => {
                self.zero_range(file, range, keep_allocated)?;
            }
            Operation::ZeroPrefix { file, ranges, keep_allocated } => {
                let end = self.choose_prefix_end(&ranges);
                for range in ranges.into_iter().filter(|range| range.start < end) {
                    let range = range.start..range.end.min(end);
                    self.zero_range(file, range, keep_allocated)?;
                }
                return Ok(Bytes::copy_from_slice(&end.to_le_bytes()));
            }
            Operation::Allocate { file, range } => {
                self.check_space(file, range.clone())?;
                self.get_file_mut(file)?.set_preallocated(range, true);
            }
            Operation::SetLength { file, length, discard } => {
                self.set_length(file, length, discard)?
            }
            Operation::ResizeReserve { length, volumes } => {
                return Ok(self.resize_reserve(length, &volumes).to_bytes());
            }
            Operation::Sync(file) => self.sync_file(file)?,
            Operation::Probe if self.faults.fail_next_write => return Err(DiskError::Device),
            Operation::Probe => _ = self.get_file(FileId::Log)?,
            // Only a sparse copy has holes, and `restore_file` keeps the allocation.
            Operation::FillHoles(_) | Operation::Yield => {}
            Operation::SyncDirectory => self.sync_directory(),
            Operation::Remove(file) => self.unlink_file(file),
            Operation::Orphan(file) => {
                self.capacity.foreign_bytes += self.get_file(file)?.get_allocated_bytes();
                self.unlink_file(file);
            }
        }
        Ok(Bytes::new())
    }

    fn submit_operations(&mut self, operations: impl Iterator<Item = (OperationId, Operation)>) {
        self.pending.extend(operations);
    }

    fn take_completions(&mut self, completions: &mut Vec<Completion>) {
        completions.append(&mut self.completions);
    }

    fn wait_for_completion(&mut self) {
        assert!(self.complete_random_operation(), "waiting for a disk with no pending operation");
    }
}
