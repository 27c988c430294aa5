//! A run's disruptions as a list, of which any subset can be replayed.
//!
//! Each entry stores the random generator's state. That state determines the disruption, and the
//! workload until the next one, so an entry keeps its meaning when earlier entries are removed.

use std::{collections::VecDeque, fmt};

use fastrand::Rng;

use super::disruptions::Disruption;

#[derive(Clone, Debug)]
pub struct Entry {
    /// The position in the seed's complete list.
    pub index: u32,
    rng_state: u64,
    /// `None` for the last entry, which starts the convergence.
    disruption: Option<Disruption>,
}

impl fmt::Display for Entry {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self.disruption {
            Some(disruption) => write!(formatter, "{}: {disruption:?}", self.index),
            None => write!(formatter, "{}: all faults end", self.index),
        }
    }
}

#[derive(Default)]
pub(super) struct Schedule {
    /// The entries that remain to be replayed. Without a list, the seed generates them.
    replayed: Option<VecDeque<Entry>>,
    pub executed: Vec<Entry>,
}

impl Schedule {
    pub fn from_entries(entries: &[Entry]) -> Self {
        Self { replayed: Some(entries.iter().cloned().collect()), executed: Vec::new() }
    }

    /// Returns the index of the next entry, and sets `rng` to its state. Returns `None` after the
    /// last entry of a replayed list.
    pub fn begin_entry(&mut self, rng: &mut Rng) -> Option<u32> {
        let (index, rng_state) = match &mut self.replayed {
            Some(entries) => entries.pop_front().map(|entry| (entry.index, entry.rng_state))?,
            None => (self.executed.len() as u32, rng.get_seed()),
        };
        rng.seed(rng_state);
        self.executed.push(Entry { index, rng_state, disruption: None });
        Some(index)
    }

    pub fn record_disruption(&mut self, disruption: Disruption) -> &Entry {
        let entry = self.executed.last_mut().expect("begin_entry precedes each disruption");
        entry.disruption = Some(disruption);
        entry
    }
}

/// Removes ranges of `items`, long ones first, while `is_failing` holds for the rest. No single
/// item can be removed from the result.
pub(super) fn minimize_list<T: Clone>(
    mut items: Vec<T>,
    mut is_failing: impl FnMut(&[T]) -> bool,
) -> Vec<T> {
    loop {
        let count = items.len();
        let mut candidates = (1..=count).rev().flat_map(|length| {
            let items = &items;
            (0..=count - length)
                .map(move |start| [&items[..start], &items[start + length..]].concat())
        });
        match candidates.find(|candidate| is_failing(candidate)) {
            Some(candidate) => items = candidate,
            None => return items,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::minimize_list;

    #[test]
    fn minimized_list_keeps_only_the_items_that_the_failure_needs() {
        let is_failing = |items: &[u32]| [3, 4, 17].iter().all(|item| items.contains(item));
        assert_eq!(minimize_list((0..24).collect(), is_failing), [3, 4, 17]);
    }
}
