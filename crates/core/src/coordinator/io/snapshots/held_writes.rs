//! The client writes that wait until the blocks that they change are saved.

use std::{collections::BTreeMap, ops::Range};

use super::operations::SnapshotIo;
use crate::{
    block::{Extent, ZERO_BLOCK},
    coordinator::{
        interface::{IoError, IoRequest},
        io::requests::{BLOCK_LENGTH, Requests, cover_bytes},
        window::Serial,
    },
};

/// Only the oldest writes are examined, which bounds the work of one pass.
const MAX_EXAMINED_COUNT: usize = 128;

#[derive(Clone, Hash)]
pub struct HeldWrite {
    request: IoRequest,
    /// The blocks that the write may not change yet.
    pub unsaved: Range<u64>,
    /// A copy or a query is working on the start of `unsaved`.
    pub is_claimed: bool,
    /// The blocks before this one need no search for holes.
    pub data_end_block: u64,
}

impl HeldWrite {
    fn new(request: IoRequest) -> Self {
        let unsaved = cover_bytes(&request.get_bytes()).to_range();
        let is_data = matches!(request, IoRequest::Write { .. });
        let data_end_block = if is_data { unsaved.end } else { unsaved.start };
        Self { request, unsaved, is_claimed: false, data_end_block }
    }

    pub fn covers_block(&self, block: u64) -> bool {
        let bytes = self.request.get_bytes();
        bytes.start <= block * BLOCK_LENGTH && (block + 1) * BLOCK_LENGTH <= bytes.end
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
pub struct HeldWrites(BTreeMap<Serial, HeldWrite>);

impl HeldWrites {
    pub fn insert_write(&mut self, serial: Serial, request: IoRequest) {
        self.0.insert(serial, HeldWrite::new(request));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn pop_write(&mut self) -> Option<(Serial, IoRequest)> {
        self.0.pop_first().map(|(serial, write)| (serial, write.request))
    }

    pub fn find_write(&mut self, serial: Serial) -> Option<&mut HeldWrite> {
        self.0.get_mut(&serial)
    }

    pub fn iterate_unclaimed(&mut self) -> impl Iterator<Item = (Serial, &mut HeldWrite)> {
        let oldest = self.0.iter_mut().take(MAX_EXAMINED_COUNT);
        oldest
            .filter(|(_, it)| !it.is_claimed && !it.unsaved.is_empty())
            .map(|(&key, it)| (key, it))
    }

    pub fn discard_orphans(&mut self, requests: &Requests) {
        self.0.retain(|&serial, _| requests.contains(serial));
    }

    /// Blocks that are saved for one snapshot are not saved for the next.
    pub fn restart_writes(&mut self) {
        for write in self.0.values_mut() {
            *write = HeldWrite::new(write.request.clone());
        }
    }

    pub fn fail_write(&mut self, io: &mut SnapshotIo, serial: Serial, error: &IoError) {
        if self.0.remove(&serial).is_some() {
            io.requests.fail_request(serial, error.clone(), io.volume.get_context());
        }
    }

    /// Queues the writes that `is_ready` selects. Overlapping writes keep their order of arrival.
    pub fn release_writes(&mut self, io: &mut SnapshotIo, is_ready: impl Fn(&HeldWrite) -> bool) {
        let mut waiting_extents: Vec<Extent> = Vec::new();
        let mut ready_serials = Vec::new();
        for (&serial, write) in &self.0 {
            let extent = cover_bytes(&write.request.get_bytes());
            if is_ready(write) && !waiting_extents.iter().any(|it| it.overlaps(extent)) {
                ready_serials.push(serial);
            } else if waiting_extents.len() < MAX_EXAMINED_COUNT {
                waiting_extents.push(extent);
            } else {
                break;
            }
        }
        for serial in ready_serials {
            let request = self.0.remove(&serial).expect("the write is held").request;
            let part_count = io.writes.queue_request(io.volume, io.reads, serial, request);
            io.requests.set_part_count(serial, part_count);
        }
    }
}
