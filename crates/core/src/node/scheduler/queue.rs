//! The background reads that wait for the scheduler, by priority and then by arrival.

use std::collections::BTreeMap;

use crate::message::Priority;

#[derive(Clone, Hash)]
pub struct PriorityQueue<T> {
    entries: BTreeMap<(Priority, u64), T>,
    arrival_count: u64,
}

impl<T> Default for PriorityQueue<T> {
    fn default() -> Self {
        Self { entries: BTreeMap::new(), arrival_count: 0 }
    }
}

impl<T> PriorityQueue<T> {
    pub fn push_entry(&mut self, priority: Priority, entry: T) {
        self.arrival_count += 1;
        self.entries.insert((priority, self.arrival_count), entry);
    }

    pub fn iter(&self) -> impl Iterator<Item = (Priority, &T)> {
        self.entries.iter().map(|(&(priority, _), entry)| (priority, entry))
    }

    pub fn retain_entries(&mut self, is_retained: impl Fn(&T) -> bool) {
        self.entries.retain(|_, entry| is_retained(entry));
    }

    pub fn extract_entries(&mut self, is_extracted: impl Fn(&T) -> bool) -> Vec<T> {
        self.entries.extract_if(.., |_, entry| is_extracted(entry)).map(|(_, it)| it).collect()
    }

    pub fn pop_first_if(
        &mut self,
        is_ready: impl Fn(Priority, &T) -> bool,
    ) -> Option<(Priority, T)> {
        let first =
            self.entries.extract_if(.., |&(priority, _), entry| is_ready(priority, entry)).next();
        first.map(|((priority, _), entry)| (priority, entry))
    }
}
