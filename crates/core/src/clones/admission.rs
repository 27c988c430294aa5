//! Limits the requests that each pass polls, so that a pass costs the same at any queue depth.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use super::{CloneHost, Handle};
use crate::{bitmap::BlockSet, block::cover_bytes};

const MAX_RECENT_COUNT: usize = 128;
/// An older request waits for the parent or a slow replica, which later ones may not need.
const RECENT_DURATION: Duration = Duration::from_millis(250);
const MAX_RUNNING_COUNT: usize = 1024;

#[derive(Clone, Hash)]
pub struct AdmissionQueue<T> {
    waiting: BTreeMap<Handle, T>,
    /// Together a superset of the blocks of the waiting writes. The first has those up to `boundary`.
    written_blocks: [BlockSet; 2],
    boundary: Handle,
    /// When each running request was admitted.
    start_times: BTreeMap<Handle, Duration>,
}

impl<T> AdmissionQueue<T> {
    pub fn new() -> Self {
        let (waiting, written_blocks, start_times) = Default::default();
        Self { waiting, written_blocks, boundary: Handle(0), start_times }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn list_requests(&self) -> impl Iterator<Item = Handle> {
        self.waiting.keys().copied()
    }

    pub fn may_write_bytes(&self, bytes: &Range<u64>) -> bool {
        let blocks = cover_bytes(bytes).to_range();
        !self.is_empty()
            && self.written_blocks.iter().any(|it| it.count_in_range(blocks.clone()) > 0)
    }

    /// Requires a `handle` above the earlier ones.
    pub fn push_request(&mut self, handle: Handle, request: T, written_bytes: Option<&Range<u64>>) {
        self.waiting.insert(handle, request);
        if let Some(bytes) = written_bytes {
            self.written_blocks[1].insert_range(cover_bytes(bytes).to_range());
        }
    }

    /// Ends a waiting or a running request.
    pub fn remove_request(&mut self, handle: Handle) {
        self.waiting.remove(&handle);
        self.start_times.remove(&handle);
    }

    /// Returns the oldest waiting request if it may run, and otherwise makes a pass follow in time.
    pub fn admit_request(&mut self, host: &mut dyn CloneHost) -> Option<(Handle, T)> {
        let (&handle, _) = self.waiting.first_key_value()?;
        if self.start_times.len() >= MAX_RECENT_COUNT {
            let start_time = *self.start_times.values().nth_back(MAX_RECENT_COUNT - 1)?;
            if self.start_times.len() >= MAX_RUNNING_COUNT
                || !host.poll_deadline(start_time + RECENT_DURATION)
            {
                return None;
            }
        }
        if handle > self.boundary {
            self.boundary = *self.waiting.last_key_value()?.0;
            self.written_blocks =
                [std::mem::take(&mut self.written_blocks[1]), BlockSet::default()];
        }
        self.start_times.insert(handle, host.get_time());
        self.waiting.pop_first()
    }
}
