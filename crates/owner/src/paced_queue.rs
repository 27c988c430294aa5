//! Spreads a burst of background work over a bounded time, so that no request waits behind all of it.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::sleep;

/// Each interval handles one item, or as many as empty the queue in this many intervals.
const MAX_INTERVAL_COUNT: usize = 20;

pub struct PacedQueue<T> {
    interval: Duration,
    handle_item: fn(T),
    /// `Some` while a task handles the items.
    backlog: Mutex<Option<Backlog<T>>>,
}

impl<T: Send + 'static> PacedQueue<T> {
    pub fn new(interval: Duration, handle_item: fn(T)) -> Arc<Self> {
        Arc::new(Self { interval, handle_item, backlog: Mutex::default() })
    }

    /// The items of different calls alternate.
    pub fn push_items(self: &Arc<Self>, items: impl Iterator<Item = T>) {
        let mut backlog = self.backlog.lock();
        let backlog = backlog.get_or_insert_with(|| {
            tokio::spawn(self.clone().handle_items());
            Backlog::default()
        });
        backlog.push_items(items);
    }

    async fn handle_items(self: Arc<Self>) {
        while let Some(items) = self.take_batch() {
            items.into_iter().for_each(self.handle_item);
            sleep(self.interval).await;
        }
    }

    fn take_batch(&self) -> Option<Vec<T>> {
        let mut backlog = self.backlog.lock();
        backlog.take_if(|backlog| backlog.items.is_empty());
        backlog.as_mut().map(Backlog::take_batch)
    }
}

struct Backlog<T> {
    /// Each with its index within its group, by which they are sorted.
    items: VecDeque<(usize, T)>,
    batch_size: usize,
}

impl<T> Default for Backlog<T> {
    fn default() -> Self {
        Self { items: VecDeque::new(), batch_size: 0 }
    }
}

impl<T> Backlog<T> {
    fn push_items(&mut self, items: impl Iterator<Item = T>) {
        self.items.extend(items.enumerate());
        self.items.make_contiguous().sort_by_key(|(index, _)| *index);
        self.batch_size = self.batch_size.max(self.items.len().div_ceil(MAX_INTERVAL_COUNT));
    }

    fn take_batch(&mut self) -> Vec<T> {
        self.items.drain(..self.batch_size.min(self.items.len())).map(|(_, item)| item).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sessions_of_different_nodes_alternate() {
        let mut queue = Backlog::default();
        ["aa", "bb"].into_iter().for_each(|sessions| queue.push_items(sessions.chars()));
        assert_eq!([(); 4].map(|()| queue.take_batch()).concat(), ['a', 'b', 'a', 'b']);
    }

    #[test]
    fn queue_of_any_length_is_admitted_evenly_within_the_interval_limit() {
        for (item_count, expected_batch_size) in [(1, 1), (20, 1), (600, 30)] {
            let mut queue = Backlog::default();
            queue.push_items(0..item_count);
            let batches = [(); MAX_INTERVAL_COUNT].map(|()| queue.take_batch());
            assert_eq!(batches.iter().map(Vec::len).max(), Some(expected_batch_size));
            assert_eq!(batches.concat(), Vec::from_iter(0..item_count));
        }
    }
}
