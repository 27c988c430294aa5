//! Tells a volume whether other volumes of this process send small writes to its nodes. Its bulk
//! writes would delay those in the links, the logs and the disks.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use mirrorvol_core::{coordinator::BULK_WRITE_BYTES, id::Name};
use parking_lot::Mutex;

use crate::metrics::{Operation, RequestSample};

/// For how long one small write counts.
const CONTENTION_TIME: Duration = Duration::from_millis(50);

/// The number of small writes that all volumes have sent to each node.
#[derive(Default)]
pub struct SmallWriteCounters(Mutex<HashMap<Name, Arc<AtomicU64>>>);

#[derive(Default)]
pub struct ContentionDetector {
    /// One for each of the volume's nodes.
    counters: Vec<Arc<AtomicU64>>,
    /// Their sum, unless other volumes have raised it.
    expected_count: u64,
    last_check: Duration,
    contention_end: Duration,
}

impl ContentionDetector {
    pub fn set_nodes(&mut self, counters: &SmallWriteCounters, nodes: impl Iterator<Item = Name>) {
        let mut by_node = counters.0.lock();
        self.counters = nodes.map(|node| by_node.entry(node).or_default().clone()).collect();
        self.expected_count = self.sum_counters();
    }

    fn sum_counters(&self) -> u64 {
        self.counters.iter().map(|counter| counter.load(Relaxed)).sum()
    }

    pub fn record_requests(&mut self, samples: &[RequestSample]) {
        let is_small_write = |sample: &&RequestSample| {
            sample.operation == Operation::Write && sample.length_bytes < BULK_WRITE_BYTES as u64
        };
        if let count @ 1.. = samples.iter().filter(is_small_write).count() as u64 {
            for counter in &self.counters {
                counter.fetch_add(count, Relaxed);
                self.expected_count += count;
            }
        }
    }

    pub fn check_contention(&mut self, now: Duration) -> bool {
        let (count, last_check) =
            (self.sum_counters(), std::mem::replace(&mut self.last_check, now));
        if std::mem::replace(&mut self.expected_count, count) != count {
            self.contention_end = last_check + CONTENTION_TIME;
        }
        now < self.contention_end
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_recent_small_writes_of_other_volumes_on_a_shared_node_are_contention() {
        let counters = SmallWriteCounters::default();
        let [mut writer, mut neighbor, mut remote] =
            [["a", "b"], ["b", "c"], ["c", "d"]].map(|nodes| {
                let mut detector = ContentionDetector::default();
                detector.set_nodes(&counters, nodes.into_iter().map(|node| node.parse().unwrap()));
                detector
            });
        let build_write = |length_bytes| {
            let (operation, latency) = (Operation::Write, Duration::ZERO);
            [RequestSample { operation, length_bytes, latency, error: None }]
        };
        writer.record_requests(&build_write(1 << 20));
        assert!(!neighbor.check_contention(Duration::ZERO));
        writer.record_requests(&build_write(4096));
        assert!(
            !writer.check_contention(Duration::ZERO) && !remote.check_contention(Duration::ZERO)
        );
        assert!(neighbor.check_contention(CONTENTION_TIME / 2));
        assert!(!neighbor.check_contention(CONTENTION_TIME));
    }
}
