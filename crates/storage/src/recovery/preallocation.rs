//! Allocates the preallocated blocks again, since a sparse copy of an image has holes there.
//!
//! `SEEK_HOLE` reports unwritten extents as holes too, so only the growth of a file shows a real one.

use mirrorvol_core::{block::BLOCK_LENGTH, id::VolumeId};

use super::{OpenError, RecoveredState, Recovery};
use crate::{
    config::StorageConfig,
    disk::{Disk, FileId, Operation},
    replicas::ReplicaState,
    space::ledger::compute_margin_bytes,
};

/// Bounds the number of steps on a full file system with a small margin.
const MIN_STEP_BYTES: u64 = 1 << 20;

impl<D: Disk> Recovery<'_, D> {
    /// A preallocation that does not fit above the margin is dropped, so that writes reserve space.
    pub(super) fn restore_preallocations(
        &mut self,
        state: &mut RecoveredState,
    ) -> Result<(), OpenError> {
        for (&volume, replica) in &mut state.replicas.states {
            if !state.damaged_volumes.contains(&volume)
                && !self.allocate_ranges(&state.config, volume, replica)?
            {
                replica.stored.preallocated = Default::default();
                state.needs_checkpoint = true;
            }
        }
        Ok(())
    }

    /// Returns false if the image is known to keep holes in its preallocated ranges.
    fn allocate_ranges(
        &mut self,
        config: &StorageConfig,
        volume: VolumeId,
        replica: &ReplicaState,
    ) -> Result<bool, OpenError> {
        // The next checkpoint allocates the ranges of the replayed log.
        let list_applied = |blocks| replica.active.zero_ranges.gaps(blocks);
        let ranges = replica.stored.preallocated.iterate_ranges().flat_map(list_applied);
        let ranges =
            Vec::from_iter(ranges.map(|it| it.start * BLOCK_LENGTH..it.end * BLOCK_LENGTH));
        if ranges.is_empty() {
            return Ok(true);
        }
        let total_bytes: u64 = ranges.iter().map(|range| range.end - range.start).sum();
        let mut space = self.measure_space(vec![volume])?;
        let initial_bytes = space.used_bytes[0];
        let margin_bytes = compute_margin_bytes(&space, config.max_margin_bytes);
        for mut remaining in ranges {
            while !remaining.is_empty() {
                let is_sparse = initial_bytes < total_bytes.max(space.used_bytes[0]);
                let room_bytes = space.available_bytes.saturating_sub(margin_bytes);
                if is_sparse && room_bytes < remaining.end - remaining.start {
                    return Ok(false);
                }
                let step_bytes = room_bytes.max(margin_bytes / 4).max(MIN_STEP_BYTES);
                let end =
                    remaining.end.min(remaining.start + step_bytes / BLOCK_LENGTH * BLOCK_LENGTH);
                let range = std::mem::replace(&mut remaining.start, end)..end;
                let operation = Operation::Allocate { file: FileId::Image(volume), range };
                // A file system may refuse the call even for allocated blocks.
                if self.disk.execute_operation(operation).is_err() {
                    return Ok(!is_sparse);
                }
                space = self.measure_space(vec![volume])?;
            }
        }
        Ok(true)
    }
}
