//! Direct writes: a client's large write into a hole goes to the image only.
//!
//! Its entry takes its position in the log at once, and reserves the space of its blocks there. The
//! batch is committed only after the blocks are durable in the image or, if the file system is full,
//! in that space. A crash before the commit leaves data in a hole, which `recovery/direct.rs` zeroes.
//!
//! Invariants:
//! - A direct write changes only regions that are zero in the last durable checkpoint and in the
//!   running one, and only if both allow direct writes for that replica.
//! - Whatever waits for a later entry to be durable thereby waits for the direct write too.

use std::collections::BTreeMap;

use bytes::Bytes;
use mirrorvol_core::{
    bitmap::REGION_BLOCKS,
    block::{BLOCK_LENGTH, Extent},
    format::Feature,
    id::VolumeId,
    replica::Write,
    store::{LogIndex, StoreHealth},
};

use super::{Engine, Purpose};
use crate::{
    disk::{DiskError, FileId, Operation, Segment},
    format::stamp::locate_blocks,
    replicas::ReplicaState,
};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Progress {
    Unsubmitted,
    /// The image had no space for it.
    Refused,
    Running,
}

struct DirectWrite {
    volume: VolumeId,
    extent: Extent,
    data: Bytes,
    progress: Progress,
}

/// The direct writes whose blocks are not yet durable, by the index of their entries.
#[derive(Default)]
pub(super) struct DirectWrites(BTreeMap<LogIndex, DirectWrite>);

impl DirectWrites {
    /// `data` is the aligned copy that the overlay holds.
    pub fn add_write(&mut self, index: LogIndex, volume: VolumeId, extent: Extent, data: Bytes) {
        self.0.insert(index, DirectWrite { volume, extent, data, progress: Progress::Unsubmitted });
    }

    /// Returns the first entry that must not be committed yet.
    pub fn get_first_index(&self) -> Option<LogIndex> {
        self.0.keys().next().copied()
    }
}

impl Engine {
    /// Returns whether `write` can bypass the log. If it only lacks a checkpoint that allows this,
    /// the next one will.
    pub(super) fn choose_direct_write(&mut self, volume: VolumeId, write: &Write) -> bool {
        let (extent, data_bytes) = (write.extent, write.get_data_bytes() as u64);
        if data_bytes < self.config.min_direct_write_bytes
            || data_bytes != extent.block_count * BLOCK_LENGTH
            || !self.config.active_format.is_enabled(Feature::DirectWrites)
        {
            return false;
        }
        let is_read = self.has_block_read(volume, extent);
        let state = self.replicas.states.get_mut(&volume).expect("a write has a replica");
        if !is_hole(state, extent) {
            return false;
        }
        state.hole_write_bytes += data_bytes;
        let planned_files = state.frozen.as_ref().map(|it| it.files).or(state.stored.files);
        if !planned_files.is_some_and(|files| files.allows_direct_writes) {
            self.is_checkpoint_requested |=
                state.hole_write_bytes >= self.config.get_early_checkpoint_bytes();
            return false;
        }
        let retained_bytes: usize =
            state.unlogged_writes.iter().map(|it| it.get_data_bytes()).sum();
        (state.stored.files).is_some_and(|files| {
            files.allows_direct_writes && extent.get_end() <= files.block_count
        }) && !is_read
            && retained_bytes as u64 + data_bytes <= self.config.get_max_unlogged_bytes()
            && self.health == StoreHealth::Ready
            && !self.space.ledger.is_low()
    }

    /// Submits one write for each replica that has none running, since a file system allocates in
    /// one file at a time. The writes that arrive meanwhile share the next sync.
    pub(super) fn submit_direct_writes(&mut self) {
        let Self { direct_writes: DirectWrites(writes), operations, log, .. } = self;
        let running = writes.values().filter(|write| write.progress == Progress::Running);
        let busy_volumes: Vec<_> = running.map(|write| write.volume).collect();
        let mut groups = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
        for (&index, write) in writes {
            match write.progress {
                Progress::Unsubmitted if !busy_volumes.contains(&write.volume) => {
                    let file = FileId::Image(write.volume);
                    let (indexes, segments) = groups.entry(file).or_default();
                    let offset = locate_blocks(file, write.extent.to_range()).start;
                    Segment::append_buffer(segments, offset, write.data.clone());
                    indexes.push(index);
                }
                Progress::Refused => {
                    let Some(operation) = log.build_reserved_write(index, &write.data) else {
                        continue;
                    };
                    let purpose = Purpose::DirectWrite { file: FileId::Log, indexes: vec![index] };
                    operations.submit_operation(operation, purpose);
                }
                _ => continue,
            }
            write.progress = Progress::Running;
        }
        for (file, (indexes, mut segments)) in groups {
            segments.sort_by_key(|segment| segment.offset);
            let operation = Operation::Write { file, segments, is_durable: true };
            operations.submit_operation(operation, Purpose::DirectWrite { file, indexes });
        }
    }

    pub(super) fn handle_direct_write(
        &mut self,
        file: FileId,
        indexes: &[LogIndex],
        error: Option<DiskError>,
    ) {
        for index in indexes {
            let mut write = self.direct_writes.0.remove(index).expect("the write was running");
            match (&error, file) {
                // The overlay keeps the blocks, and a checkpoint takes their space from the reserve.
                (None, FileId::Log) => {}
                (None, _) => {
                    if let Some(state) = self.replicas.states.get_mut(&write.volume) {
                        state.active.release_data(write.extent.to_range(), &write.data);
                    }
                    self.statistics.applied_bytes += write.data.len() as u64;
                    self.statistics.direct_bytes += write.data.len() as u64;
                }
                (Some(DiskError::NoSpace), FileId::Image(_)) => {
                    write.progress = Progress::Refused;
                    self.direct_writes.0.insert(*index, write);
                }
                (Some(error), _) => {
                    self.health = StoreHealth::Failed(format!("write to {file}: {error}"));
                }
            }
        }
    }
}

/// Returns whether a recovery would search `extent` for data and zero it, and nothing else may be
/// writing it.
fn is_hole(state: &ReplicaState, extent: Extent) -> bool {
    let (blocks, summary) = (extent.to_range(), &state.stored.replica.summary);
    let regions =
        blocks.start / REGION_BLOCKS * REGION_BLOCKS..blocks.end.next_multiple_of(REGION_BLOCKS);
    !summary.is_damaged
        && summary.resync_epoch.is_none()
        && state.table.are_regions_zero(blocks.clone())
        && !state.frozen.as_ref().is_some_and(|frozen| frozen.overlay.has_changes(regions))
        && !state.active.has_changes(blocks.clone())
        && state.stored.unpunched_blocks.count_in_range(blocks.clone()) == 0
        && !blocks.into_iter().any(|block| state.stored.preallocated.contains(block))
}
