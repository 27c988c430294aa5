//! The Raft terms that each connection has seen.
//!
//! A connection does not outlive its etcd process. So answers in two terms on one connection show
//! that this member was not restored between them. It may have been partitioned from a restored
//! majority, so that is certain for etcd as a whole only if such members intersect every quorum.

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
        let is_changed = known.is_none() || is_new_term;
        let (first, last) = known.map_or((term, term), RangeInclusive::into_inner);
        if is_changed {
            self.change_count.send_modify(|count| *count += 1);
        }
        connections[member_index].insert(first..=last.max(term)).clone()
    }

    pub fn get_first_term(&self, member_index: usize) -> Option<u64> {
        self.connections.lock()[member_index].as_ref().map(|terms| *terms.start())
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

/// Returns the terms up to `last_term` that one of `connections` in each quorum has outlasted.
/// `connections` must come from one survey: a closed one may have ended before a restore.
pub fn find_continuous_terms(
    connections: &[RangeInclusive<u64>],
    member_count: usize,
    last_term: u64,
) -> RangeInclusive<u64> {
    let current = connections.iter().filter(|terms| terms.contains(&last_term));
    let mut first_terms = Vec::from_iter(current.map(|terms| *terms.start()));
    first_terms.sort();
    first_terms.get(member_count.div_ceil(2) - 1).copied().unwrap_or(last_term)..=last_term
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Restarts the first `restart_count` members after term 2, and surveys all in `later_terms`.
    fn survey_after_restart(restart_count: usize, later_terms: &[u64]) -> RangeInclusive<u64> {
        let tracker = TermTracker::new(later_terms.len());
        (0..later_terms.len()).for_each(|index| _ = tracker.record_term(index, 2));
        let change_count = tracker.get_change_count();
        (0..restart_count).for_each(|index| tracker.record_connection(index));
        let answers = later_terms.iter().enumerate();
        let connections =
            Vec::from_iter(answers.map(|(index, &it)| tracker.record_term(index, it)));
        assert!(tracker.get_change_count() > change_count);
        find_continuous_terms(&connections, later_terms.len(), later_terms[0])
    }

    #[test]
    fn new_connection_inherits_terms_only_from_members_that_answer_in_its_term() {
        assert_eq!(survey_after_restart(1, &[3, 3]), 2..=3);
        assert_eq!(survey_after_restart(1, &[3, 3, 3]), 2..=3);
        assert_eq!(survey_after_restart(2, &[3; 5]), 2..=3);
        assert_eq!(survey_after_restart(1, &[3, 3, 2]), 3..=3, "a member may be partitioned");
        assert_eq!(survey_after_restart(2, &[5, 5]), 5..=5);
    }

    #[test]
    fn simultaneous_restart_of_a_majority_is_an_etcd_restart() {
        assert_eq!(
            survey_after_restart(2, &[3; 3]),
            3..=3,
            "a surviving minority hides the etcd restart"
        );
        assert_eq!(
            survey_after_restart(3, &[3; 5]),
            3..=3,
            "a surviving minority hides the etcd restart"
        );
    }
}
