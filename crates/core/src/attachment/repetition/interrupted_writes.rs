//! Keeps a repeated write from replacing what another connection of the same gateway has written since.
//!
//! A write that has timed out or was withdrawn may have taken effect. Its frontend repeats it, perhaps
//! only after a long pause of its guest. Another client may have read and replaced it by then.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

/// A guest that resets its device abandons its writes. Beyond this count they become one range.
const MAX_RANGE_COUNT: usize = 4096;

/// The interrupted writes of one connection.
#[derive(Default)]
struct ConnectionWrites {
    ranges: BTreeSet<(u64, u64)>,
    /// Those that another connection has written to, and when it last has.
    replace_times: BTreeMap<(u64, u64), Duration>,
}

/// By `RequestId::client`. It is empty unless writes have stalled.
#[derive(Default)]
pub struct InterruptedWrites(BTreeMap<u64, ConnectionWrites>);

fn has_overlap((start, end): (u64, u64), bytes: &Range<u64>) -> bool {
    start < bytes.end && bytes.start < end
}

impl InterruptedWrites {
    pub fn add_write(&mut self, client: u64, bytes: Range<u64>) {
        let writes = self.0.entry(client).or_default();
        if writes.ranges.len() >= MAX_RANGE_COUNT {
            let last_time = writes.replace_times.values().copied().max();
            writes.ranges = [(0, u64::MAX)].into();
            writes.replace_times =
                last_time.map(|time| ((0, u64::MAX), time)).into_iter().collect();
        }
        writes.ranges.insert((bytes.start, bytes.end));
    }

    pub fn remove_client(&mut self, client: u64) {
        self.0.remove(&client);
    }

    /// Returns whether another connection has written to `bytes` since `attempt_time`.
    pub fn is_replaced(&self, client: u64, bytes: &Range<u64>, attempt_time: Duration) -> bool {
        let mut times = self.0.get(&client).into_iter().flat_map(|it| &it.replace_times);
        times.any(|(&range, &time)| time >= attempt_time && has_overlap(range, bytes))
    }

    /// Follows the end of the write's interruption, by its repetition or its failure.
    pub fn remove_write(&mut self, client: u64, bytes: &Range<u64>) {
        let Some(writes) = self.0.get_mut(&client) else { return };
        writes.ranges.remove(&(bytes.start, bytes.end));
        writes.replace_times.remove(&(bytes.start, bytes.end));
        if writes.ranges.is_empty() {
            self.remove_client(client);
        }
    }

    /// Follows `add_write`, for each outstanding write of another connection that has arrived later.
    pub fn note_later_write(
        &mut self,
        client: u64,
        bytes: Range<u64>,
        later: &Range<u64>,
        time: Duration,
    ) {
        let range = (bytes.start, bytes.end);
        if let Some(writes) = self.0.get_mut(&client).filter(|_| has_overlap(range, later)) {
            let replace_time = writes.replace_times.entry(range).or_default();
            *replace_time = time.max(*replace_time);
        }
    }

    /// Precedes each write of `client` that goes to the owner.
    pub fn note_write(&mut self, client: u64, bytes: &Range<u64>, now: Duration) {
        for (_, writes) in self.0.iter_mut().filter(|(other, _)| **other != client) {
            let replaced = writes.ranges.iter().filter(|&&range| has_overlap(range, bytes));
            writes.replace_times.extend(replaced.map(|&range| (range, now)));
        }
    }
}
