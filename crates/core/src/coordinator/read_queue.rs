//! The reads that one session has outstanding, which show for how long a bulk load queues.

use std::{collections::VecDeque, time::Duration};

/// A load with this much data in flight is a bulk load.
pub const MIN_BULK_BYTES: usize = 128 << 10;
/// The reads of a hung disk outlive their requests. Beyond this count the oldest is forgotten.
const MAX_READ_COUNT: usize = 4096;

#[derive(Clone)]
struct QueuedRead {
    id: u64,
    sent_time: Duration,
    data_bytes: usize,
}

#[derive(Clone, Default)]
pub struct ReadQueue {
    reads: VecDeque<QueuedRead>,
    data_bytes: usize,
}

impl ReadQueue {
    pub fn add_read(&mut self, id: u64, data_bytes: usize, now: Duration) {
        if self.reads.len() == MAX_READ_COUNT {
            self.remove_read(self.reads[0].id);
        }
        self.reads.push_back(QueuedRead { id, sent_time: now, data_bytes });
        self.data_bytes += data_bytes;
    }

    /// Returns when the read was sent, if it was part of a bulk load.
    pub fn remove_read(&mut self, id: u64) -> Option<Duration> {
        let read = self.reads.remove(self.reads.iter().position(|read| read.id == id)?)?;
        let is_bulk = self.data_bytes >= MIN_BULK_BYTES;
        self.data_bytes -= read.data_bytes;
        is_bulk.then_some(read.sent_time)
    }
}
