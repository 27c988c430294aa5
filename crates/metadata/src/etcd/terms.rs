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
    /// Counts the answers that came on a new connection or in a new term, or that joined terms.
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
        let known = connections[member_index].take();
        let mut is_changed = known.is_none() || is_new_term;
        let (first, last) = known.map_or((term, term), RangeInclusive::into_inner);
        // This member still runs, so the members that were connected later continue its history.
        for terms in connections.iter_mut().flatten().filter(|terms| *terms.start() > first) {
            (*terms, is_changed) = (first..=*terms.end(), true);
        }
        if is_changed {
            self.change_count.send_modify(|count| *count += 1);
        }
        connections[member_index].insert(first..=last.max(term)).clone()
    }

    /// Adds the terms from `first_term` on to the member's connection. Returns false unless `is_current`
    /// confirms that the caller's evidence is about the present connection.
    pub fn extend_connection(
        &self,
        member_index: usize,
        first_term: u64,
        is_current: impl FnOnce() -> bool,
    ) -> bool {
        let mut connections = self.connections.lock();
        let Some(terms) = connections[member_index].as_mut().filter(|_| is_current()) else {
            return false;
        };
        if first_term < *terms.start() {
            *terms = first_term..=*terms.end();
            self.change_count.send_modify(|count| *count += 1);
        }
        true
    }

    /// While this count is unchanged, no answer has come from a restored etcd.
    pub fn get_change_count(&self) -> u64 {
        *self.change_count.borrow()
    }

    /// Returns whether the member's present connection was known at `change_count`, and nothing has
    /// changed since. A new connection counts as a change, so that the next check includes it.
    pub fn check_connection(&self, member_index: usize, change_count: u64) -> bool {
        if self.connections.lock()[member_index].is_none() {
            self.change_count.send_modify(|count| *count += 1);
        }
        self.get_change_count() == change_count
    }

    pub fn subscribe_to_changes(&self) -> watch::Receiver<u64> {
        self.change_count.subscribe()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_connection_inherits_terms_only_from_a_member_that_answers_later() {
        let tracker = TermTracker::new(2);
        assert_eq!((tracker.record_term(0, 2), tracker.record_term(1, 2)), (2..=2, 2..=2));
        tracker.record_connection(0);
        assert_eq!(tracker.record_term(0, 3), 3..=3);
        assert_eq!(tracker.record_term(1, 2), 2..=2, "a member may lag");
        assert_eq!(tracker.record_term(0, 4), 2..=4);

        let change_count = tracker.get_change_count();
        (0..2).for_each(|index| tracker.record_connection(index));
        assert_eq!((tracker.record_term(0, 5), tracker.record_term(1, 5)), (5..=5, 5..=5));
        assert!(tracker.get_change_count() > change_count);
    }

    /// Known issue: journal/partial-restore-unnoticed.md.
    #[test]
    #[should_panic(expected = "a surviving minority hides the gap")]
    fn simultaneous_restart_of_a_majority_is_a_gap() {
        let tracker = TermTracker::new(3);
        (0..3).for_each(|index| _ = tracker.record_term(index, 2));
        (0..2).for_each(|index| tracker.record_connection(index));
        (0..3).for_each(|index| _ = tracker.record_term(index, 3));
        assert_eq!(tracker.record_term(0, 3), 3..=3, "a surviving minority hides the gap");
    }
}
