//! Experiment: large writes log only their intent, and write their blocks in place.
//!
//! The intent is durable before the image changes, and the durable index passes it only once the
//! blocks are durable too. The blocks also stay in the overlay, which serves reads and gives the
//! next checkpoint their checksums.

use bytes::Bytes;
use mirrorvol_core::{
    block::{BLOCK_BYTES, Extent},
    id::VolumeId,
    replica::ReplicaRecord,
    store::{LogIndex, StoreHealth},
};

use super::{Engine, Purpose};
use crate::{
    disk::{FileId, Operation, Segment},
    format::batch::LogEntry,
    replicas::StampPolicy,
};

pub(super) struct InPlaceWrite {
    file: FileId,
    index: LogIndex,
    /// The reads from this one on take the blocks from the overlay.
    first_read_number: u64,
    offset: u64,
    data: Bytes,
}

impl Engine {
    /// Returns the extent of `record` if it bypasses the log. A write that overlaps an overlay is
    /// logged, so neither a checkpoint nor another in-place write changes these blocks meanwhile,
    /// and the table holds their old checksums.
    pub(super) fn find_bypass_extent(
        &self,
        volume: VolumeId,
        record: &ReplicaRecord,
    ) -> Option<Extent> {
        let ReplicaRecord::Write { write, .. } = record else { return None };
        let (extent, data_bytes) = (write.extent, write.get_data_bytes() as u64);
        if data_bytes < self.config.min_bypass_bytes {
            return None;
        }
        let state = self.replicas.states.get(&volume)?;
        let frozen = state.frozen.iter().map(|frozen| &*frozen.overlay);
        let can_bypass = data_bytes == extent.block_count * BLOCK_BYTES as u64
            && self.health == StoreHealth::Ready
            && self.restamp_checkpoint_count == 0
            && state.stamp_policy == StampPolicy::IfChanged
            && !state.stored.replica.summary.is_damaged
            && state.stored.files?.block_count == state.stored.replica.volume.get_block_count()
            && !frozen.chain([&state.active]).any(|overlay| overlay.overlaps(extent.to_range()));
        can_bypass.then_some(extent)
    }

    pub(super) fn append_intent(
        &mut self,
        volume: VolumeId,
        record: ReplicaRecord,
        extent: Extent,
    ) {
        let entry = LogEntry::Intent(volume, record);
        let data = self.replicas.apply_entry(&entry);
        self.log.append_entry(&entry, Bytes::new());
        self.in_place_writes.push_back(InPlaceWrite {
            file: FileId::Image(volume),
            index: self.log.get_appended_index(),
            first_read_number: self.next_read_number,
            offset: extent.first_block * BLOCK_BYTES as u64,
            data,
        });
    }

    /// Recovery reads a retained write's data from the image, unless `record` overwrites it there.
    pub(super) fn log_retained_copies(&mut self, volume: VolumeId, record: &ReplicaRecord) {
        let (extents, acked_sequence) = match record {
            ReplicaRecord::Write { write, acked_sequence } => {
                (std::slice::from_ref(&write.extent), *acked_sequence)
            }
            ReplicaRecord::Install { extents, .. } => (&extents[..], 0),
            _ => return,
        };
        let Some(state) = self.replicas.states.get(&volume) else { return };
        let overwritten = state.bypassed_writes.iter().filter(|write| {
            write.sequence > acked_sequence
                && extents.iter().any(|extent| extent.overlaps(write.extent))
        });
        for write in overwritten.cloned().collect::<Vec<_>>() {
            self.append_entry(&LogEntry::RetainedCopy(volume, write));
        }
    }

    /// Merges adjacent writes up to `batch_bytes`, so that they share a flush.
    pub(super) fn submit_in_place_writes(&mut self) {
        let written_index = self.log.get_written_index();
        let oldest_read_number = self.reads.keys().next().copied().unwrap_or(u64::MAX);
        let is_ready = |write: &InPlaceWrite| {
            write.index <= written_index && write.first_read_number <= oldest_read_number
        };
        let is_serial = self.config.is_bypass_serial;
        let is_in_place =
            |(_, (purpose, _)): (_, &(Purpose, _))| matches!(purpose, Purpose::InPlaceWrite { .. });
        while !(is_serial && self.operations.iter().any(is_in_place))
            && let Some(first) = self.in_place_writes.pop_front_if(|write| is_ready(write))
        {
            let (file, mut indexes) = (first.file, vec![first.index]);
            let mut segment = Segment::from_buffer(first.offset, first.data);
            while !is_serial
                && segment.get_length() < self.config.batch_bytes
                && let Some(next) = self.in_place_writes.pop_front_if(|write| {
                    is_ready(write) && (write.file, write.offset) == (file, segment.get_end())
                })
            {
                indexes.push(next.index);
                segment.buffers.push(next.data);
            }
            let length_bytes = segment.get_length();
            self.submit_operation(
                Operation::Write { file, segments: vec![segment], is_durable: true },
                Purpose::InPlaceWrite { file, indexes, length_bytes },
            );
        }
    }
}
