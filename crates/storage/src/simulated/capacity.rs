//! The finite capacity of a simulated disk.

use std::ops::Range;

use mirrorvol_core::id::VolumeId;

use super::SimulatedDisk;
use crate::{
    disk::{DiskError, FileId, Operation},
    space::SpaceMeasurement,
};

#[derive(Clone)]
pub(super) struct Capacity {
    size_bytes: u64,
    /// The space that orphans and other users of the file system occupy.
    pub foreign_bytes: u64,
    reserve_bytes: u64,
    file_system_id: u64,
    /// The submitted operations that found no space and have not succeeded since, each with the
    /// length of the reserve file at that time.
    refused_operations: Vec<(Operation, u64)>,
    /// The entries of `refused_operations` that have succeeded in the running checkpoint.
    retried_operations: Vec<(Operation, u64)>,
}

impl Capacity {
    pub fn new(file_system_id: u64) -> Self {
        Self {
            size_bytes: 1 << 50,
            foreign_bytes: 0,
            reserve_bytes: 0,
            file_system_id,
            refused_operations: Vec::new(),
            retried_operations: Vec::new(),
        }
    }
}

impl SimulatedDisk {
    pub fn set_size(&mut self, size_bytes: u64) {
        self.capacity.size_bytes = size_bytes;
    }

    /// Lets another user of the file system take or return space, so that `available_bytes` are
    /// left if this directory's own files permit that.
    pub fn set_available_bytes(&mut self, available_bytes: u64) {
        self.capacity.foreign_bytes = 0;
        self.capacity.foreign_bytes = self.get_available_bytes().saturating_sub(available_bytes);
    }

    pub fn get_reserve_bytes(&self) -> u64 {
        self.capacity.reserve_bytes
    }

    pub fn get_available_bytes(&self) -> u64 {
        let Capacity { size_bytes, foreign_bytes, reserve_bytes, .. } = self.capacity;
        let file_bytes: u64 = self.entries.keys().map(|&file| self.get_allocated_bytes(file)).sum();
        let available_bytes = size_bytes.saturating_sub(foreign_bytes + reserve_bytes + file_bytes);
        if self.faults.is_full { 0 } else { available_bytes }
    }

    /// Returns whether the reserve file has shrunk for an operation that has yet to be repeated,
    /// or whose allocation a power loss has undone.
    pub fn is_released_space_unused(&self) -> bool {
        let Capacity { refused_operations, reserve_bytes, .. } = &self.capacity;
        refused_operations.iter().any(|(_, earlier_bytes)| earlier_bytes > reserve_bytes)
    }

    pub(super) fn track_refusal(&mut self, operation: Operation, error: Option<&DiskError>) {
        let Capacity { refused_operations, retried_operations, reserve_bytes, .. } =
            &mut self.capacity;
        retried_operations.extend(refused_operations.extract_if(.., |it| it.0 == operation));
        if error == Some(&DiskError::NoSpace) {
            refused_operations.push((operation, *reserve_bytes));
        } else if matches!(operation, Operation::Sync(FileId::Checkpoint(_))) {
            retried_operations.clear();
        }
    }

    /// Runs `drop_changes`. The retried operations on files that it shrinks count as refused again.
    pub(super) fn track_undone_retries(&mut self, drop_changes: impl FnOnce(&mut Self)) {
        let measure_file = |disk: &Self, operation: &Operation| {
            operation.get_file().map(|file| disk.get_allocated_bytes(file))
        };
        let retries = std::mem::take(&mut self.capacity.retried_operations);
        let old_sizes = Vec::from_iter(retries.iter().map(|it| measure_file(self, &it.0)));
        drop_changes(self);
        for (retry, old_bytes) in retries.into_iter().zip(old_sizes) {
            if measure_file(self, &retry.0) < old_bytes {
                self.capacity.refused_operations.push(retry);
            }
        }
    }

    /// Fails unless the holes of `file` within `range` can be allocated.
    pub(super) fn check_space(&self, file: FileId, range: Range<u64>) -> Result<(), DiskError> {
        match self.get_file(file)?.count_hole_bytes(range) {
            hole_bytes @ 1.. if hole_bytes > self.get_available_bytes() => Err(DiskError::NoSpace),
            _ => Ok(()),
        }
    }

    pub(super) fn resize_reserve(
        &mut self,
        length: Option<u64>,
        volumes: &[VolumeId],
    ) -> SpaceMeasurement {
        let max_bytes = self.capacity.reserve_bytes + self.get_available_bytes();
        if let Some(length) = length.filter(|&length| length <= max_bytes) {
            // The reserve file grows only after the checkpoint, so the rest is never repeated.
            if length > self.capacity.reserve_bytes {
                self.capacity.refused_operations.clear();
            }
            self.capacity.reserve_bytes = length;
        }
        let measure_replica = |&volume| {
            FileId::list_for_volume(volume).into_iter().map(|it| self.get_allocated_bytes(it)).sum()
        };
        let Capacity { size_bytes, reserve_bytes, file_system_id, .. } = self.capacity;
        SpaceMeasurement {
            file_system_id,
            size_bytes,
            available_bytes: self.get_available_bytes(),
            reserve_bytes,
            slot_bytes: [0, 1].map(|slot| self.get_allocated_bytes(FileId::Checkpoint(slot))),
            used_bytes: volumes.iter().map(measure_replica).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::{Disk, OperationId};

    fn run_operation(disk: &mut SimulatedDisk, operation: Operation) -> bool {
        disk.submit_operations([(OperationId(0), operation)].into_iter());
        disk.complete_operation(0);
        disk.is_released_space_unused()
    }

    /// Returns a disk with an unsynced file, which has taken the space of the reserve file.
    fn retry_with_released_space(seed: u64) -> SimulatedDisk {
        let (mut disk, file, length) = (SimulatedDisk::new(seed), FileId::Log, 1 << 16);
        let resize = |length| Operation::ResizeReserve { length: Some(length), volumes: vec![] };
        run_operation(&mut disk, Operation::SetLength { file, length, discard: false });
        run_operation(&mut disk, resize(length));
        disk.set_available_bytes(0);
        let zero = Operation::Zero { file, range: 0..length, keep_allocated: true };
        let states = [zero.clone(), resize(0), zero].map(|it| run_operation(&mut disk, it));
        assert_eq!(states, [false, true, false]);
        disk
    }

    #[test]
    fn released_space_is_unused_until_the_retry_and_after_its_loss() {
        let cut_power = |seed| {
            let mut disk = retry_with_released_space(seed);
            disk.cut_power();
            assert_eq!(disk.is_released_space_unused(), disk.get_available_bytes() > 0);
            disk.is_released_space_unused()
        };
        let states = Vec::from_iter((0..16).map(cut_power));
        assert!(states.contains(&false) && states.contains(&true), "states={states:?}");
    }
}
