//! The write side of the circular log: group commit.
//!
//! Invariants: `tail_position <= durable_position <= head.position`, and no write overlaps the
//! log after `tail_position`. A batch that does not fit waits in memory for a checkpoint.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use mirrorvol_core::{block::BlockHasher, replica::ReplicaRecord, store::LogIndex};

use crate::{
    config::{MAX_OVERLAPPED_BYTES, StorageConfig},
    disk::{FileId, Operation, Segment},
    format::{LogCursor, batch::BatchBuilder, log_entry::LogEntry},
};

/// Records that no request waits for share a later commit, for at most this long and this size.
/// Each commit flushes the device, which delays the commits of foreground writes.
const MAX_DEFERRAL: Duration = Duration::from_millis(10);
/// Replaces `MAX_DEFERRAL` for a batch of `Advance` records, until `limit_deferral`.
const MAX_ADVANCE_DEFERRAL: Duration = Duration::from_secs(1);
const MAX_DEFERRED_BYTES: u64 = 128 << 10;

/// A batch that is closed but not yet durable along with all earlier ones.
struct ClosedBatch {
    end: LogCursor,
    last_index: LogIndex,
    /// `None` once submitted.
    write: Option<Operation>,
    is_written: bool,
}

pub struct LogWriter {
    config: StorageConfig,
    hasher: BlockHasher,
    nonce: u64,
    pub open_batch: BatchBuilder,
    /// When `open_batch` must be committed. `poll_commit` sets it if all entries are deferrable.
    commit_deadline: Option<Duration>,
    /// `open_batch` waits for at most `MAX_DEFERRAL`.
    is_deferral_limited: bool,
    closed_batches: VecDeque<ClosedBatch>,
    /// The number of `closed_batches`, from the front, that have been submitted.
    submitted_count: usize,
    /// The end of the last closed batch.
    head: LogCursor,
    durable_cursor: LogCursor,
    /// The position of the newest durable checkpoint.
    tail_position: u64,
    appended_index: LogIndex,
    durable_index: LogIndex,
}

impl LogWriter {
    pub fn new(
        config: StorageConfig,
        hasher: BlockHasher,
        nonce: u64,
        tail_position: u64,
        head: LogCursor,
    ) -> Self {
        Self {
            config,
            hasher,
            nonce,
            open_batch: BatchBuilder::default(),
            commit_deadline: None,
            is_deferral_limited: false,
            closed_batches: VecDeque::new(),
            submitted_count: 0,
            head,
            durable_cursor: head,
            tail_position,
            appended_index: LogIndex(0),
            durable_index: LogIndex(0),
        }
    }

    pub fn get_appended_index(&self) -> LogIndex {
        self.appended_index
    }

    pub fn get_durable_index(&self) -> LogIndex {
        self.durable_index
    }

    pub fn get_durable_position(&self) -> u64 {
        self.durable_cursor.position
    }

    pub fn get_durable_cursor(&self) -> LogCursor {
        self.durable_cursor
    }

    /// Returns the position after the last appended entry.
    pub fn get_end_position(&self) -> u64 {
        let open_bytes = if self.open_batch.is_empty() { 0 } else { self.open_batch.get_length() };
        self.head.position + open_bytes
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.get_end_position() - self.tail_position
    }

    /// `data` is an aligned copy of the entry's data.
    pub fn append_entry(&mut self, entry: &LogEntry, data: Bytes) {
        self.open_batch.add_entry(&self.hasher, entry, data);
        self.appended_index.0 += u64::from(entry.has_index());
        self.is_deferral_limited |=
            !matches!(entry, LogEntry::Record(_, ReplicaRecord::Advance { .. }));
        let is_deferrable = matches!(
            entry,
            LogEntry::Record(_, ReplicaRecord::Advance { .. } | ReplicaRecord::Install { .. })
                | LogEntry::UnloggedInstall(..)
                | LogEntry::InstallData(..)
                | LogEntry::InstallEnd(..)
        );
        if !is_deferrable || self.open_batch.get_length() >= MAX_DEFERRED_BYTES {
            self.request_commit();
        }
        if self.open_batch.get_length() >= self.config.batch_bytes {
            self.close_batch();
        }
    }

    /// Ends the deferral of the appended entries.
    pub fn request_commit(&mut self) {
        if !self.open_batch.is_empty() {
            self.commit_deadline = Some(Duration::ZERO);
        }
    }

    /// Makes the appended entries wait for at most `MAX_DEFERRAL`.
    pub fn limit_deferral(&mut self) {
        self.is_deferral_limited |= !self.open_batch.is_empty();
    }

    /// Ends the current batch, and returns the cursor after all appended entries.
    pub fn close_entries(&mut self) -> LogCursor {
        if !self.open_batch.is_empty() {
            self.close_batch();
        }
        self.head
    }

    /// Adds an empty batch if it fits, and returns the cursor after it. A checkpoint requires the
    /// log to reach this anchor, so a copy of the log from before the checkpoint is detected.
    pub fn append_anchor(&mut self) -> LogCursor {
        self.close_entries();
        if self.get_used_bytes() + self.open_batch.get_length() <= self.config.log_bytes {
            self.close_batch();
        }
        self.head
    }

    /// Returns when `poll_commit` is due, unless a completion will make it so.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.commit_deadline.filter(|_| self.closed_batches.is_empty())
    }

    /// Returns the next write to submit, and the end position that identifies it.
    pub fn poll_commit(&mut self, now: Duration) -> Option<(u64, Operation)> {
        let last_submitted = self.closed_batches.range(..self.submitted_count).next_back();
        let running_bytes =
            last_submitted.map_or(0, |batch| batch.end.position - self.durable_cursor.position);
        if self.submitted_count >= self.config.commit_depth || running_bytes >= MAX_OVERLAPPED_BYTES
        {
            return None;
        }
        if self.submitted_count == self.closed_batches.len()
            && !self.open_batch.is_empty()
            && self.update_deadline(now) <= now
        {
            self.close_batch();
        }
        let batch = self.closed_batches.get_mut(self.submitted_count)?;
        if batch.end.position - self.tail_position > self.config.log_bytes {
            return None;
        }
        self.submitted_count += 1;
        Some((batch.end.position, batch.write.take().expect("a batch is submitted once")))
    }

    pub fn handle_commit(&mut self, end_position: u64) {
        let batch = self.closed_batches.iter_mut().find(|batch| batch.end.position == end_position);
        batch.expect("a batch is kept until it is written").is_written = true;
        while let Some(batch) = self.closed_batches.pop_front_if(|batch| batch.is_written) {
            self.submitted_count -= 1;
            (self.durable_cursor, self.durable_index) = (batch.end, batch.last_index);
        }
    }

    /// Frees the log before `position`, which a durable checkpoint covers.
    pub fn trim_log(&mut self, position: u64) {
        assert!((self.tail_position..=self.durable_cursor.position).contains(&position));
        self.tail_position = position;
    }

    fn update_deadline(&mut self, now: Duration) -> Duration {
        let deadline =
            now + if self.is_deferral_limited { MAX_DEFERRAL } else { MAX_ADVANCE_DEFERRAL };
        *self.commit_deadline.insert(self.commit_deadline.map_or(deadline, |it| it.min(deadline)))
    }

    fn close_batch(&mut self) {
        let start = self.head;
        let (buffers, end) = self.open_batch.finish_batch(
            &self.hasher,
            start,
            self.durable_cursor.position,
            self.nonce,
        );
        let segments = wrap_buffers(start.position, buffers, self.config.log_bytes);
        self.closed_batches.push_back(ClosedBatch {
            end,
            last_index: self.appended_index,
            write: Some(Operation::Write { file: FileId::Log, segments, is_durable: true }),
            is_written: false,
        });
        (self.head, self.commit_deadline, self.is_deferral_limited) = (end, None, false);
    }
}

/// Returns one segment, or two if `buffers` cross the end of the file.
fn wrap_buffers(position: u64, mut buffers: Vec<Bytes>, log_bytes: u64) -> Vec<Segment> {
    let offset = position % log_bytes;
    let mut remaining_bytes = (log_bytes - offset) as usize;
    for index in 0..buffers.len() {
        if buffers[index].len() > remaining_bytes {
            let mut wrapped = buffers.split_off(index);
            if remaining_bytes > 0 {
                buffers.push(wrapped[0].split_to(remaining_bytes));
            }
            return vec![Segment { offset, buffers }, Segment { offset: 0, buffers: wrapped }];
        }
        remaining_bytes -= buffers[index].len();
    }
    vec![Segment { offset, buffers }]
}
