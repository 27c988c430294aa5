//! The latencies of the writes to the volumes that are being resynced, for the nodes' pacers.
//!
//! One node sees too few writes to estimate their p99, and a volume with bursts distorts it. So each
//! node gets the latencies of all these volumes, also of those that it does not store.

use std::{collections::BTreeMap, time::Duration};

use crate::{id::Name, latency_counts::LatencyCounts};

/// A node gets a report at most this often.
const REPORT_INTERVAL: Duration = Duration::from_millis(40);
/// A node that has had no report for this long gets no older latencies with its next one.
const MAX_REPORT_AGE: Duration = Duration::from_secs(1);
/// The reports end after no volume has had a resync for this long. An idle volume shows its resync
/// at least once a second.
const RESYNC_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct ResyncLatencies {
    totals: LatencyCounts,
    end_time: Duration,
    /// The time of each node's last report, and `totals` at that time.
    reports: BTreeMap<Name, (Duration, LatencyCounts)>,
}

impl ResyncLatencies {
    /// Adds the `latencies` of a volume that has a resync, or has had one recently.
    pub fn add_latencies(&mut self, latencies: &LatencyCounts, has_resync: bool, now: Duration) {
        if now >= self.end_time {
            self.reports.clear();
        }
        if has_resync {
            self.end_time = self.end_time.max(now + RESYNC_TIMEOUT);
        }
        self.totals.add_counts(latencies);
    }

    /// Returns the latencies since the last report to `node`, if another one is due.
    pub fn poll_report(&mut self, node: &Name, now: Duration) -> Option<LatencyCounts> {
        let last_time = self.reports.get(node).map(|&(time, _)| time);
        if now >= self.end_time || last_time.is_some_and(|time| now < time + REPORT_INTERVAL) {
            return None;
        }
        let (time, totals) = self.reports.insert(node.clone(), (now, self.totals.clone()))?;
        let latencies = self.totals.subtract_counts(&totals);
        (now < time + MAX_REPORT_AGE && !latencies.is_empty()).then_some(latencies)
    }
}
