//! The owner's state for a replica that is being resynced.

use std::{collections::VecDeque, time::Duration};

use crate::{
    id::join_names,
    message::{Priority, ResyncSource},
    record::ResyncProgress,
    replica::{MAX_WINDOW_BYTES, MAX_WINDOW_WRITES, Write},
};

/// The writes sent to a resync target. Acknowledgements do not wait for them.
#[derive(Clone, Hash)]
pub struct Stream {
    pub sources: Vec<ResyncSource>,
    /// What the target was last told.
    pub priority: Priority,
    pub progress: Option<ResyncProgress>,
    pub last_report: Duration,
    pub is_copied: bool,
    /// The sequence and data size of each write that the target has not confirmed.
    backlog: VecDeque<(u64, usize)>,
    backlog_bytes: usize,
}

impl Stream {
    pub fn new(sources: Vec<ResyncSource>, priority: Priority, now: Duration) -> Self {
        Self {
            sources,
            priority,
            progress: None,
            last_report: now,
            is_copied: false,
            backlog: VecDeque::new(),
            backlog_bytes: 0,
        }
    }

    pub fn describe_sources(&self) -> String {
        join_names(self.sources.iter().map(|source| &source.node))
    }

    pub fn add_write(&mut self, write: &Write) {
        self.backlog.push_back((write.sequence, write.get_data_bytes()));
        self.backlog_bytes += write.get_data_bytes();
    }

    pub fn confirm_writes(&mut self, durable_sequence: u64) {
        while let Some((_, bytes)) = self.backlog.pop_front_if(|entry| entry.0 <= durable_sequence)
        {
            self.backlog_bytes -= bytes;
        }
    }

    /// A full stream holds new writes back. Abandoning it instead would let a bulk writer that is
    /// faster than the target prevent the resync for ever.
    pub fn is_full(&self) -> bool {
        self.backlog.len() >= 2 * MAX_WINDOW_WRITES || self.backlog_bytes >= 4 * MAX_WINDOW_BYTES
    }
}
