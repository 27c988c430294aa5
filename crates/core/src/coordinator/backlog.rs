//! The writes that a replica was sent and has not confirmed.
//!
//! Their data waits in the link's queue, from which a replica that was paused replays it. This bounds
//! that memory for each replica that acknowledgements do not wait for.

use std::collections::VecDeque;

use crate::{
    counter::Sequence,
    replica::{MAX_WINDOW_BYTES, MAX_WINDOW_WRITES, Write},
};

pub const MAX_WRITE_COUNT: usize = 2 * MAX_WINDOW_WRITES;
const MAX_DATA_BYTES: usize = 4 * MAX_WINDOW_BYTES;

#[derive(Clone, Default, Hash)]
pub struct Backlog {
    /// The sequence and data size of each write.
    writes: VecDeque<(Sequence, usize)>,
    data_bytes: usize,
}

impl Backlog {
    pub fn add_write(&mut self, write: &Write) {
        self.writes.push_back((write.sequence, write.get_data_bytes()));
        self.data_bytes += write.get_data_bytes();
    }

    pub fn confirm_writes(&mut self, durable_sequence: Sequence) {
        while let Some((_, bytes)) = self.writes.pop_front_if(|entry| entry.0 <= durable_sequence) {
            self.data_bytes -= bytes;
        }
    }

    pub fn is_full(&self) -> bool {
        self.writes.len() >= MAX_WRITE_COUNT || self.data_bytes >= MAX_DATA_BYTES
    }

    pub fn is_half_full(&self) -> bool {
        2 * self.writes.len() >= MAX_WRITE_COUNT || 2 * self.data_bytes >= MAX_DATA_BYTES
    }
}
