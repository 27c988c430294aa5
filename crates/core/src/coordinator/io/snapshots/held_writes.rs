//! The client writes that wait until the blocks that they change are saved.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use super::operations::{Allocation, SnapshotIo};
use crate::{
    bitmap::BlockSet,
    block::{Extent, ZERO_BLOCK},
    coordinator::{
        interface::{IoError, IoRequest},
        io::requests::{BLOCK_LENGTH, Requests, cover_bytes},
        window::Serial,
    },
};

/// The most blocks in one copy. A longer write of zeros first searches for holes.
pub const MAX_COPY_BLOCKS: u64 = 256;
/// Precedes the next copy for a write that waits for a replica.
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// Only the oldest short writes are examined, which bounds the work of one pass. Long and retried
/// writes do not count, so that no other one waits for them.
const MAX_EXAMINED_COUNT: usize = 128;
/// Bounds a pass also if the writes are long or retried.
const MAX_VISITED_COUNT: usize = 256;
/// A longer queue than `MAX_VISITED_COUNT` has its timeouts restarted at most this often.
const EXTENSION_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Hash)]
pub struct HeldWrite {
    request: IoRequest,
    /// The blocks that the write may not change yet.
    pub unsaved: Range<u64>,
    /// A copy or a query is working on the start of `unsaved`.
    pub is_claimed: bool,
    /// The last copy found a block lost that another replica may have. None starts before this.
    pub retry_time: Duration,
    /// The blocks before this one need no search for holes.
    searched_end_block: u64,
    /// The blocks that the last search found to be no holes. `None` before the first search.
    data_blocks: Option<BlockSet>,
}

impl HeldWrite {
    fn new(request: IoRequest) -> Self {
        let unsaved = cover_bytes(&request.get_bytes()).to_range();
        let is_data = matches!(request, IoRequest::Write { .. });
        let searched_end_block = if is_data { unsaved.end } else { unsaved.start };
        Self {
            request,
            unsaved,
            is_claimed: false,
            retry_time: Duration::ZERO,
            searched_end_block,
            data_blocks: None,
        }
    }

    /// Returns whether the write may need several copies.
    pub fn is_long(&self) -> bool {
        cover_bytes(&self.request.get_bytes()).block_count > MAX_COPY_BLOCKS
    }

    fn may_wait_long(&self) -> bool {
        self.is_long() || self.retry_time > Duration::ZERO
    }

    pub fn needs_search(&self) -> bool {
        self.unsaved.start >= self.searched_end_block
            && self.unsaved.end - self.unsaved.start > MAX_COPY_BLOCKS
    }

    /// Zeros do not change a hole. If another write fills it first, that write saves the block.
    pub fn finish_search(&mut self, answer: Allocation) {
        let mut data_blocks = BlockSet::default();
        answer.data.into_iter().for_each(|run| data_blocks.insert_range(run));
        (self.searched_end_block, self.data_blocks) = (answer.end_block, Some(data_blocks));
        self.finish_claim(self.unsaved.start);
    }

    /// Notes that the blocks before `end_block` are saved, and skips the holes that follow them.
    pub fn finish_claim(&mut self, end_block: u64) {
        let next_block = match &self.data_blocks {
            Some(blocks) if end_block < self.searched_end_block => {
                blocks.iterate_from(end_block).next().unwrap_or(self.searched_end_block)
            }
            _ => end_block,
        };
        (self.unsaved.start, self.is_claimed) = (next_block.min(self.unsaved.end), false);
    }

    /// Returns the first unsaved blocks before `end_block`, without the holes at their end.
    pub fn claim_blocks(&mut self, end_block: u64) -> Range<u64> {
        let Range { start, end } = self.unsaved.start..end_block.min(self.unsaved.end);
        let last_run =
            self.data_blocks.as_ref().and_then(|it| it.iterate_ranges(start..end).last());
        self.is_claimed = true;
        start..last_run.map_or(end, |run| run.end)
    }

    /// The last block of a volume of `size_bytes` may be partial.
    pub fn covers_block(&self, block: u64, size_bytes: u64) -> bool {
        let bytes = self.request.get_bytes();
        bytes.start <= block * BLOCK_LENGTH
            && ((block + 1) * BLOCK_LENGTH).min(size_bytes) <= bytes.end
    }

    /// Returns whether the write changes `block`, if that has `content`.
    pub fn changes_block(&self, block: u64, content: &[u8]) -> bool {
        let (bytes, block_start) = (self.request.get_bytes(), block * BLOCK_LENGTH);
        let start = bytes.start.max(block_start);
        let length = (bytes.end.min(block_start + BLOCK_LENGTH) - start) as usize;
        let written = match &self.request {
            IoRequest::Write { data, .. } => &data[(start - bytes.start) as usize..],
            _ => &ZERO_BLOCK[..],
        };
        written[..length] != content[(start - block_start) as usize..][..length]
    }
}

#[derive(Clone, Default, Hash)]
pub struct HeldWrites {
    writes: BTreeMap<Serial, HeldWrite>,
    next_extension_time: Duration,
}

impl HeldWrites {
    pub fn insert_write(&mut self, serial: Serial, request: IoRequest) {
        self.writes.insert(serial, HeldWrite::new(request));
    }

    pub fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }

    pub fn pop_write(&mut self) -> Option<(Serial, IoRequest)> {
        self.writes.pop_first().map(|(serial, write)| (serial, write.request))
    }

    pub fn find_write(&mut self, serial: Serial) -> Option<&mut HeldWrite> {
        self.writes.get_mut(&serial)
    }

    pub fn iterate_unclaimed(&mut self) -> impl Iterator<Item = (Serial, &mut HeldWrite)> {
        let mut short_count = 0;
        let oldest =
            self.writes.iter_mut().take(MAX_VISITED_COUNT).take_while(move |(_, write)| {
                short_count += usize::from(!write.may_wait_long());
                short_count <= MAX_EXAMINED_COUNT
            });
        oldest
            .filter(|(_, it)| !it.is_claimed && !it.unsaved.is_empty())
            .map(|(&key, it)| (key, it))
    }

    /// Restarts the timeout of each write, which may be waiting for a long one that has advanced.
    pub fn extend_deadlines(&mut self, io: &mut SnapshotIo) {
        let now = io.volume.get_time();
        if self.writes.len() <= MAX_VISITED_COUNT || now >= self.next_extension_time {
            self.next_extension_time = now + EXTENSION_INTERVAL;
            self.writes.keys().for_each(|&serial| io.requests.note_progress(serial, now));
        }
    }

    pub fn discard_orphans(&mut self, requests: &Requests) {
        self.writes.retain(|&serial, _| requests.contains(serial));
    }

    /// Blocks that are saved for one snapshot are not saved for the next.
    pub fn restart_writes(&mut self) {
        for write in self.writes.values_mut() {
            *write = HeldWrite::new(write.request.clone());
        }
    }

    pub fn postpone_write(&mut self, io: &SnapshotIo, serial: Serial) {
        if let Some(write) = self.find_write(serial) {
            (write.is_claimed, write.retry_time) = (false, io.volume.get_time() + RETRY_DELAY);
        }
    }

    pub fn fail_write(&mut self, io: &mut SnapshotIo, serial: Serial, error: &IoError) {
        if self.writes.remove(&serial).is_some() {
            io.requests.fail_request(serial, error.clone(), io.volume.get_context());
        }
    }

    /// Queues the writes that `is_ready` selects. Overlapping writes keep their order of arrival.
    pub fn release_writes(&mut self, io: &mut SnapshotIo, is_ready: impl Fn(&HeldWrite) -> bool) {
        let mut waiting_extents: Vec<Extent> = Vec::new();
        let (mut ready_serials, mut short_count) = (Vec::new(), 0);
        for (&serial, write) in &self.writes {
            let extent = cover_bytes(&write.request.get_bytes());
            if is_ready(write) && !waiting_extents.iter().any(|it| it.overlaps(extent)) {
                ready_serials.push(serial);
            } else if short_count < MAX_EXAMINED_COUNT && waiting_extents.len() < MAX_VISITED_COUNT
            {
                short_count += usize::from(!write.may_wait_long());
                waiting_extents.push(extent);
            } else {
                break;
            }
        }
        for serial in ready_serials {
            let request = self.writes.remove(&serial).expect("the write is held").request;
            let part_count = io.writes.queue_request(io.volume, io.reads, serial, request);
            io.requests.set_part_count(serial, part_count);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pass_visits_a_bounded_number_of_long_writes() {
        let (mut held, length_bytes) = (HeldWrites::default(), 2 * MAX_COPY_BLOCKS * BLOCK_LENGTH);
        for index in 0..10_000 {
            let offset_bytes = index * length_bytes;
            let trim = IoRequest::WriteZeros { offset_bytes, length_bytes, keep_allocated: false };
            held.insert_write(Serial(index), trim);
        }
        assert_eq!(held.iterate_unclaimed().count(), MAX_VISITED_COUNT);
    }
}
