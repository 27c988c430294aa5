//! The Raft terms that each connection has seen.
//!
//! A connection does not outlive its etcd process. So answers in two terms on one connection show
//! that etcd was not restored between them.

use std::ops::RangeInclusive;

use parking_lot::Mutex;
use tokio::sync::watch;

pub struct TermTracker {
    /// For each member. `None` until its present connection has carried an answer.
    connections: Mutex<Vec<Option<RangeInclusive<u64>>>>,
    /// Counts the answers that came on a new connection or in a new term.
    change_count: watch::Sender<u64>,
}

impl TermTracker {
    pub fn new(member_count: usize) -> Self {
        Self { connections: vec![None; member_count].into(), change_count: Default::default() }
    }

    pub fn record_connection(&self, member_index: usize) {
        self.connections.lock()[member_index] = None;
    }

    /// Returns the terms of the member's connection, including `term`.
    pub fn record_term(&self, member_index: usize, term: u64) -> RangeInclusive<u64> {
        let mut connections = self.connections.lock();
        let is_new_term = connections.iter().flatten().all(|terms| *terms.end() < term);
        let known = &mut connections[member_index];
        if known.is_none() || is_new_term {
            self.change_count.send_modify(|count| *count += 1);
        }
        let (first, last) = known.take().map_or((term, term), RangeInclusive::into_inner);
        known.insert(first..=last.max(term)).clone()
    }

    /// While this count is unchanged, no answer has come from a restored etcd.
    pub fn get_change_count(&self) -> u64 {
        *self.change_count.borrow()
    }

    pub fn subscribe_to_changes(&self) -> watch::Receiver<u64> {
        self.change_count.subscribe()
    }
}
