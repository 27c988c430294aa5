//! Replays the log after a checkpoint, and tells damage from a torn tail.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use mirrorvol_core::{block::BlockHasher, id::VolumeId, replica::ReplicaRecord};

use super::{LOG_CHUNK_BYTES, OpenError, Recovery, check_frame, installs::ReplayedInstalls};
use crate::{
    buffer::PAGE_BYTES,
    config::StorageConfig,
    disk::{Disk, FileId},
    format::{
        LogCursor,
        batch::{BatchHeader, upgrade_entries},
        log_entry::LogEntry,
    },
    replicas::ReplicaMap,
};

pub struct Replay {
    /// The end of the last valid batch.
    pub end: LogCursor,
    /// Every batch boundary from the checkpoint to `end`.
    pub cursors: BTreeSet<LogCursor>,
    /// Set if a batch after `end` shows that the log was durable up to this later position.
    pub lost_position: Option<u64>,
    pub is_readable: bool,
    /// The batch at `end` has a valid header, and invalid content.
    pub has_torn_batch: bool,
    pub installs: ReplayedInstalls,
    /// The sizes that replayed records gave each volume. Its image's stamp may be at any of them.
    pub block_counts: BTreeMap<VolumeId, Vec<u64>>,
}

/// Reads the circular file by log position, through a cache of one chunk.
struct LogReader<'a, 'b, D> {
    recovery: &'a mut Recovery<'b, D>,
    log_bytes: u64,
    chunk_offset: u64,
    chunk: Bytes,
    is_readable: bool,
}

impl<D: Disk> LogReader<'_, '_, D> {
    /// Returns between one page and `length` bytes. Unreadable bytes are zeros.
    fn read_prefix(&mut self, position: u64, length: u64) -> Result<Bytes, OpenError> {
        let offset = position % self.log_bytes;
        if !(self.chunk_offset..self.chunk_offset + self.chunk.len() as u64).contains(&offset) {
            let end = self.log_bytes.min(offset + LOG_CHUNK_BYTES);
            let chunk = self.recovery.read_range(FileId::Log, offset..end)?;
            self.is_readable &= chunk.is_some();
            self.chunk = chunk.unwrap_or_else(|| vec![0; (end - offset) as usize].into());
            self.chunk_offset = offset;
        }
        let start = (offset - self.chunk_offset) as usize;
        Ok(self.chunk.slice(start..self.chunk.len().min(start + length as usize)))
    }

    fn read_bytes(&mut self, position: u64, length: u64) -> Result<Vec<u8>, OpenError> {
        let mut bytes = Vec::new();
        while let Some(remaining @ 1..) = length.checked_sub(bytes.len() as u64) {
            bytes.extend_from_slice(&self.read_prefix(position + bytes.len() as u64, remaining)?);
        }
        Ok(bytes)
    }

    fn read_header(
        &mut self,
        hasher: &BlockHasher,
        position: u64,
    ) -> Result<Option<(BatchHeader, LogCursor)>, OpenError> {
        let page = self.read_prefix(position, PAGE_BYTES as u64)?;
        check_frame(FileId::Log, BatchHeader::decode_header(hasher, &page))
    }

    fn read_batch(
        &mut self,
        hasher: &BlockHasher,
        start: LogCursor,
    ) -> Result<Option<(Vec<LogEntry>, LogCursor)>, OpenError> {
        let header = self.read_header(hasher, start.position)?;
        let Some((header, end)) = header.filter(|(header, _)| header.start == start) else {
            return Ok(None);
        };
        let length = self.log_bytes.min(end.position - start.position);
        let batch = self.read_bytes(start.position, length)?;
        let entries = check_frame(FileId::Log, header.decode_entries(hasher, &batch))?;
        Ok(entries.map(|entries| (upgrade_entries(&batch, entries), end)))
    }

    /// Returns the highest durable position in any batch header within `positions`.
    ///
    /// A valid header with another position is from an earlier pass over the file, or from the
    /// format. No commit completed there, so the log ends at most `in_flight_bytes` later. Damage
    /// leaves no valid header, so the search continues through any amount of it.
    fn find_durable_position(
        &mut self,
        hasher: &BlockHasher,
        positions: std::ops::Range<u64>,
        in_flight_bytes: u64,
    ) -> Result<u64, OpenError> {
        let (mut durable_position, mut end_position) = (0, u64::MAX);
        for position in positions.step_by(PAGE_BYTES) {
            if position > end_position {
                break;
            }
            if let Some((header, _)) = self.read_header(hasher, position)? {
                durable_position = durable_position.max(header.durable_position);
                end_position = match header.start.position == position {
                    true => u64::MAX,
                    false => end_position.min(position + in_flight_bytes),
                };
            }
        }
        Ok(durable_position)
    }
}

impl<D: Disk> Recovery<'_, D> {
    pub(super) fn replay_log(
        &mut self,
        hasher: &BlockHasher,
        config: &StorageConfig,
        is_short: bool,
        start: LogCursor,
        replicas: &mut ReplicaMap,
    ) -> Result<Replay, OpenError> {
        let log_bytes = config.log_bytes;
        let is_readable = is_short || self.lengths.get(&FileId::Log) == Some(&log_bytes);
        let mut reader = LogReader {
            recovery: self,
            log_bytes,
            chunk_offset: 0,
            chunk: Bytes::new(),
            is_readable,
        };
        let (mut end, mut cursors) = (start, BTreeSet::from([start]));
        let mut block_counts: BTreeMap<_, Vec<_>> = BTreeMap::new();
        let mut installs = ReplayedInstalls::default();
        while let Some((entries, batch_end)) = reader.read_batch(hasher, end)? {
            for entry in entries {
                installs.replay_entry(replicas, &entry);
                if let LogEntry::Record(
                    volume,
                    ReplicaRecord::Resize { .. } | ReplicaRecord::AddSnapshotArea(_),
                ) = entry
                {
                    let descriptor = replicas.states[&volume].stored.replica.volume;
                    block_counts.entry(volume).or_default().push(descriptor.get_block_count());
                }
            }
            end = batch_end;
            cursors.insert(end);
        }
        let has_torn_batch = reader
            .read_header(hasher, end.position)?
            .is_some_and(|(header, _)| header.start == end);
        let positions = end.position..start.position + log_bytes;
        let durable_position =
            reader.find_durable_position(hasher, positions, config.get_in_flight_bytes())?;
        let lost_position = Some(durable_position).filter(|&position| position > end.position);
        Ok(Replay {
            end,
            cursors,
            lost_position,
            is_readable: reader.is_readable,
            has_torn_batch,
            installs,
            block_counts,
        })
    }
}
