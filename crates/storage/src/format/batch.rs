//! Log batches: a header frame and the entries, padded to whole pages, then the entries' blocks.
//!
//! The blocks come last so that they stay page-aligned and are never copied again.

use bytes::Bytes;
use mirrorvol_core::{
    block::{BlockHasher, Blocks},
    replica::ReplicaRecord,
    store::StagedBlocks,
};
use serde::{Deserialize, Serialize};

use super::{
    LogCursor,
    conversion::StoredForm,
    frame::{self, FrameError, Magic},
    log_entry::LogEntry,
    stored::StoredEntry,
};
use crate::buffer::{PAGE_BYTES, copy_to_pages};

const BATCH_MAGIC: &Magic = b"MVOLBTCH";
/// The header's frame is padded to this size, so that it can be verified without the entries.
const ENTRIES_OFFSET: usize = 160;

/// Returns whether `blocks` are those of a replayed direct write.
pub fn lacks_data(blocks: &Blocks) -> bool {
    blocks.data.is_empty() && !blocks.checksums.is_all_zero()
}

/// Gives the `entries` of `batch` the meaning that they had in its format. Before format 3, every
/// write also dropped the replica's prepared generation.
pub fn upgrade_entries(batch: &[u8], entries: Vec<LogEntry>) -> Vec<LogEntry> {
    if frame::get_version(batch) >= Some(3) {
        return entries;
    }
    let upgrade_entry = |entry: LogEntry| match entry {
        LogEntry::Record(volume, ReplicaRecord::Write { .. }) => {
            vec![LogEntry::Record(volume, ReplicaRecord::Abandon), entry]
        }
        _ => vec![entry],
    };
    entries.into_iter().flat_map(upgrade_entry).collect()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchHeader {
    pub start: LogCursor,
    /// The log was durable up to here before this batch was written. An invalid batch before
    /// this position is therefore damage, and not a torn tail.
    pub durable_position: u64,
    /// Random per process start. A batch that is written again after a crash gets another digest,
    /// so the batches that followed its torn predecessor stay invalid.
    pub nonce: u64,
    pub entries_bytes: u64,
    /// Covers the blocks too, since each entry holds the digest of its blocks.
    pub entries_digest: u128,
    pub data_bytes: u64,
}

#[derive(Default)]
pub struct BatchBuilder {
    entries: Vec<u8>,
    data: Vec<Bytes>,
    data_bytes: u64,
    /// The format that `entries` need, or 0 without any.
    version: u32,
    /// The blocks that the next entry is expected to have.
    pub staged: Option<StagedBlocks>,
}

impl BatchBuilder {
    /// `staged` keeps its memory allocated and unchanged, so an equal address means equal bytes.
    pub fn find_staged(&self, data: &[u8]) -> Option<&StagedBlocks> {
        self.staged.as_ref().filter(|staged| std::ptr::eq(&*staged.data, data))
    }

    /// `data` is an aligned copy of the entry's data.
    pub fn add_entry(&mut self, hasher: &BlockHasher, entry: &LogEntry, data: Bytes) {
        let without_data = entry.replace_data(Bytes::new());
        let stored = StoredEntry::from_domain(without_data.as_ref().unwrap_or(entry));
        let digest =
            self.find_staged(&data).map_or_else(|| hasher.compute_digest(&data), |it| it.digest);
        let value = (stored, data.len(), digest);
        rmp_serde::encode::write(&mut self.entries, &value).expect("log entries have an encoding");
        self.data_bytes += data.len() as u64;
        self.version = self.version.max(entry.get_format_version());
        if !data.is_empty() {
            self.data.push(data);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn get_length(&self) -> u64 {
        (ENTRIES_OFFSET + self.entries.len()).next_multiple_of(PAGE_BYTES) as u64 + self.data_bytes
    }

    /// Returns the batch's buffers and the cursor after it, and empties the builder.
    pub fn finish_batch(
        &mut self,
        hasher: &BlockHasher,
        start: LogCursor,
        durable_position: u64,
        nonce: u64,
    ) -> (Vec<Bytes>, LogCursor) {
        let position = start.position + self.get_length();
        let header = BatchHeader {
            start,
            durable_position,
            nonce,
            entries_bytes: self.entries.len() as u64,
            entries_digest: hasher.compute_digest(&self.entries),
            data_bytes: std::mem::take(&mut self.data_bytes),
        };
        let payload = rmp_serde::to_vec(&header).expect("a batch header has an encoding");
        let version = std::mem::take(&mut self.version).max(frame::FORMAT_VERSION);
        let (mut frame, digest) = frame::encode_frame(hasher, BATCH_MAGIC, version, &payload);
        assert!(frame.len() <= ENTRIES_OFFSET, "batch header of {} bytes", frame.len());
        frame.resize(ENTRIES_OFFSET, 0);
        let pages = copy_to_pages(&[&frame, &self.entries]);
        self.entries.clear();
        let buffers = std::iter::once(pages).chain(self.data.drain(..)).collect();
        (buffers, LogCursor { position, digest })
    }
}

impl BatchHeader {
    /// Returns a page that shows that the log has not been written there: a batch whose position
    /// is that of no page.
    pub fn encode_unused_marker(hasher: &BlockHasher) -> Bytes {
        let start = LogCursor { position: 1, digest: 0 };
        BatchBuilder::default().finish_batch(hasher, start, 0, 0).0.remove(0)
    }

    /// Returns the header at the start of `page`, and the cursor after its batch.
    pub fn decode_header(
        hasher: &BlockHasher,
        page: &[u8],
    ) -> Result<(Self, LogCursor), FrameError> {
        let mut frame = frame::decode_frame(hasher, BATCH_MAGIC, page)?;
        let header: Self = frame::take_value(&mut frame.payload)?;
        let position = (header.entries_bytes.checked_add(ENTRIES_OFFSET as u64))
            .and_then(|length| length.checked_next_multiple_of(PAGE_BYTES as u64))
            .and_then(|length| length.checked_add(header.data_bytes))
            .and_then(|length| length.checked_add(header.start.position))
            .ok_or(FrameError::Invalid)?;
        Ok((header, LogCursor { position, digest: frame.digest }))
    }

    /// Verifies the whole `batch`, and returns its entries with copies of their data.
    pub fn decode_entries(
        &self,
        hasher: &BlockHasher,
        batch: &[u8],
    ) -> Result<Vec<LogEntry>, FrameError> {
        let entries_end = ENTRIES_OFFSET + self.entries_bytes as usize;
        let mut encoded = batch
            .get(ENTRIES_OFFSET..entries_end)
            .filter(|encoded| hasher.compute_digest(encoded) == self.entries_digest)
            .ok_or(FrameError::Invalid)?;
        let mut data = batch.get(entries_end.next_multiple_of(PAGE_BYTES)..).unwrap_or_default();
        let mut entries = Vec::new();
        while !encoded.is_empty() {
            let (stored, length, digest): (StoredEntry, usize, u128) =
                frame::take_value(&mut encoded)?;
            let entry = stored.into_domain();
            let entry_data = data
                .split_off(..length)
                .filter(|entry_data| hasher.compute_digest(entry_data) == digest)
                .ok_or(FrameError::Invalid)?;
            entries.push(entry.replace_data(Bytes::copy_from_slice(entry_data)).unwrap_or(entry));
        }
        Ok(entries)
    }
}
