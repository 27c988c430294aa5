//! The results of a load run.
//!
//! A request belongs to the interval in which it was scheduled. Intervals are aligned to Unix time,
//! so reports from several machines merge, and any window can be summarized afterwards.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use serde::{Deserialize, Serialize};

use crate::histogram::Histogram;

pub const FORMAT_VERSION: u32 = 1;
/// Fine enough to separate the phases of a resync that takes about a second.
pub const INTERVAL_MS: u64 = 100;
/// Requests up to this size are also reported by themselves.
const MAX_SMALL_REQUEST_BYTES: u32 = 16 << 10;
const MAX_MESSAGE_COUNT: usize = 10;

pub fn get_unix_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    Write,
    Read,
    Trim,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Statistics {
    pub latency: Histogram,
    /// Of the requests of at most 16 KiB.
    #[serde(default)]
    pub small_latency: Histogram,
    pub completed_bytes: u64,
    /// The longest time for which one volume had such requests outstanding and completed none.
    pub longest_stall_us: u64,
}

impl Statistics {
    /// `latency` is `None` for a request that failed.
    pub fn record_request(&mut self, length_bytes: u32, latency: Option<Duration>) {
        let small = (length_bytes <= MAX_SMALL_REQUEST_BYTES).then_some(&mut self.small_latency);
        for histogram in small.into_iter().chain([&mut self.latency]) {
            match latency {
                Some(latency) => histogram.record_latency(latency),
                None => histogram.record_failure(),
            }
        }
        self.completed_bytes += latency.map_or(0, |_| length_bytes.into());
    }

    fn merge(&mut self, other: &Self) {
        self.latency.merge(&other.latency);
        self.small_latency.merge(&other.small_latency);
        self.completed_bytes = self.completed_bytes.saturating_add(other.completed_bytes);
        self.longest_stall_us = self.longest_stall_us.max(other.longest_stall_us);
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Interval {
    /// How late the generator itself issued requests. Latencies include it.
    pub scheduling_lag: Histogram,
    pub groups: BTreeMap<Arc<str>, BTreeMap<Operation, Statistics>>,
}

impl Interval {
    pub fn get_statistics_mut(
        &mut self,
        group: &Arc<str>,
        operation: Operation,
    ) -> &mut Statistics {
        self.groups.entry(group.clone()).or_default().entry(operation).or_default()
    }
}

/// A count, with the messages of the first few occurrences.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ErrorLog {
    pub count: u64,
    pub first_messages: Vec<String>,
}

impl ErrorLog {
    pub fn record_error(&mut self, message: String) {
        self.merge(Self { count: 1, first_messages: vec![message] });
    }

    fn merge(&mut self, other: Self) {
        self.count = self.count.saturating_add(other.count);
        self.first_messages.extend(other.first_messages);
        self.first_messages.truncate(MAX_MESSAGE_COUNT);
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub format_version: u32,
    /// When the load ran.
    pub window_unix_ms: Range<u64>,
    pub wrong_answers: ErrorLog,
    /// Requests that failed or never finished, the read-back included.
    pub failures: ErrorLog,
    /// Sectors that were read before their first write, with unknown initial content.
    pub unverified_sector_count: u64,
    pub read_back_bytes: u64,
    /// By start, in Unix milliseconds.
    pub intervals: BTreeMap<u64, Interval>,
}

/// A latency is infinite, and null in JSON, if that quantile is a failed request.
#[derive(Clone, Debug, Serialize)]
pub struct Summary {
    pub completed_count: u64,
    pub failed_count: u64,
    pub requests_per_second: f64,
    pub bytes_per_second: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    /// Of the requests of at most 16 KiB.
    pub small_p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
    pub worst_second_p99_ms: f64,
    pub longest_stall_ms: f64,
}

#[derive(Debug, thiserror::Error)]
pub enum LoadFailure {
    #[error("{} reads returned wrong data:\n  {}", .0.count, .0.first_messages.join("\n  "))]
    WrongAnswers(ErrorLog),
    #[error("{} requests failed or did not finish:\n  {}", .0.count, .0.first_messages.join("\n  "))]
    FailedRequests(ErrorLog),
}

impl Report {
    pub fn new(window_unix_ms: Range<u64>) -> Self {
        Self {
            format_version: FORMAT_VERSION,
            window_unix_ms,
            wrong_answers: ErrorLog::default(),
            failures: ErrorLog::default(),
            unverified_sector_count: 0,
            read_back_bytes: 0,
            intervals: BTreeMap::new(),
        }
    }

    pub fn get_interval_mut(&mut self, unix_ms: u64) -> &mut Interval {
        self.intervals.entry(unix_ms - unix_ms % INTERVAL_MS).or_default()
    }

    pub fn merge(&mut self, other: Self) {
        self.window_unix_ms.start = self.window_unix_ms.start.min(other.window_unix_ms.start);
        self.window_unix_ms.end = self.window_unix_ms.end.max(other.window_unix_ms.end);
        self.wrong_answers.merge(other.wrong_answers);
        self.failures.merge(other.failures);
        self.unverified_sector_count =
            self.unverified_sector_count.saturating_add(other.unverified_sector_count);
        self.read_back_bytes = self.read_back_bytes.saturating_add(other.read_back_bytes);
        for (unix_ms, source) in other.intervals {
            let interval = self.get_interval_mut(unix_ms);
            interval.scheduling_lag.merge(&source.scheduling_lag);
            for (group, operations) in source.groups {
                for (operation, statistics) in operations {
                    interval.get_statistics_mut(&group, operation).merge(&statistics);
                }
            }
        }
    }

    pub fn check_success(&self) -> Result<(), LoadFailure> {
        if self.wrong_answers.count > 0 {
            Err(LoadFailure::WrongAnswers(self.wrong_answers.clone()))
        } else if self.failures.count > 0 {
            Err(LoadFailure::FailedRequests(self.failures.clone()))
        } else {
            Ok(())
        }
    }

    /// Returns each group and operation that has requests.
    pub fn list_series(&self) -> Vec<(&str, Operation)> {
        let groups = self.intervals.values().flat_map(|interval| &interval.groups);
        let series: std::collections::BTreeSet<_> = groups
            .flat_map(|(group, operations)| {
                operations.keys().map(|operation| (&**group, *operation))
            })
            .collect();
        series.into_iter().collect()
    }

    /// Summarizes the intervals that overlap the window, for one group or, with `None`, for all.
    pub fn summarize(
        &self,
        window_unix_ms: &Range<u64>,
        group: Option<&str>,
        operation: Operation,
    ) -> Summary {
        let mut seconds: BTreeMap<u64, Statistics> = BTreeMap::new();
        for (unix_ms, interval) in self.select_intervals(window_unix_ms) {
            let second =
                seconds.entry(unix_ms.saturating_sub(window_unix_ms.start) / 1000).or_default();
            let groups = interval
                .groups
                .iter()
                .filter(|(name, _)| group.is_none_or(|group| group == &***name));
            groups
                .filter_map(|(_, operations)| operations.get(&operation))
                .for_each(|statistics| second.merge(statistics));
        }
        let mut total = Statistics::default();
        seconds.values().for_each(|second| total.merge(second));

        let start_ms = (window_unix_ms.start - window_unix_ms.start % INTERVAL_MS)
            .max(self.window_unix_ms.start);
        let end_ms = window_unix_ms
            .end
            .min(self.window_unix_ms.end)
            .div_ceil(INTERVAL_MS)
            .saturating_mul(INTERVAL_MS);
        let duration_seconds =
            end_ms.min(self.window_unix_ms.end).saturating_sub(start_ms).max(1) as f64 / 1000.0;
        let completed_count = total.latency.get_completed_count();
        Summary {
            completed_count,
            failed_count: total.latency.get_failed_count(),
            requests_per_second: completed_count as f64 / duration_seconds,
            bytes_per_second: total.completed_bytes as f64 / duration_seconds,
            p50_ms: total.latency.get_quantile_ms(0.5),
            p99_ms: total.latency.get_quantile_ms(0.99),
            small_p99_ms: total.small_latency.get_quantile_ms(0.99),
            p999_ms: total.latency.get_quantile_ms(0.999),
            max_ms: total.latency.get_quantile_ms(1.0),
            worst_second_p99_ms: seconds
                .values()
                .map(|second| second.latency.get_quantile_ms(0.99))
                .fold(0.0, f64::max),
            longest_stall_ms: total.longest_stall_us as f64 / 1000.0,
        }
    }

    pub fn get_scheduling_lag(&self, window_unix_ms: &Range<u64>) -> Histogram {
        let mut total = Histogram::default();
        self.select_intervals(window_unix_ms)
            .for_each(|(_, interval)| total.merge(&interval.scheduling_lag));
        total
    }

    fn select_intervals(
        &self,
        window_unix_ms: &Range<u64>,
    ) -> impl Iterator<Item = (&u64, &Interval)> {
        let start_ms = window_unix_ms.start - window_unix_ms.start % INTERVAL_MS;
        self.intervals.range(start_ms..window_unix_ms.end.max(start_ms))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_reports_are_summarized_by_window_and_group() {
        let create_report = |group: &str, unix_ms, latency_ms| {
            let mut report = Report::new(10_000..12_000);
            let statistics = report
                .get_interval_mut(unix_ms)
                .get_statistics_mut(&group.into(), Operation::Write);
            statistics.latency.record_latency(Duration::from_millis(latency_ms));
            serde_json::from_str::<Report>(&serde_json::to_string(&report).unwrap()).unwrap()
        };
        let mut report = create_report("a", 10_050, 1);
        report.merge(create_report("b", 10_060, 2));
        report.merge(create_report("a", 11_500, 9));

        let summarize = |window, group| {
            let summary = report.summarize(&window, group, Operation::Write);
            (summary.requests_per_second, summary.p50_ms.floor(), summary.worst_second_p99_ms)
        };
        assert_eq!(summarize(0..u64::MAX, None), (1.5, 2.0, 9.0));
        assert_eq!(summarize(10_000..11_000, None), (2.0, 1.0, 2.0));
        assert_eq!(summarize(10_000..11_000, Some("a")), (1.0, 1.0, 1.0));
        assert_eq!(report.summarize(&(0..u64::MAX), None, Operation::Read).completed_count, 0);
    }
}
