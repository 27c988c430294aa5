//! When a node's registration in etcd gets a new space report.
//!
//! Usage changes with every checkpoint. Changes that affect the controller's decisions are
//! published at once, and the others rarely, so that 900 busy nodes do not load etcd.

use std::time::Duration;

use mirrorvol_core::store::space::{ReplicaUsage, SpaceReport};

/// The least age of a report before a minor change replaces it.
const MINOR_CHANGE_INTERVAL: Duration = Duration::from_secs(20);
/// A new set of replicas is published once it has lasted this long. Otherwise every node would report
/// once a second throughout a mass creation.
const REPLICA_QUIET_PERIOD: Duration = Duration::from_secs(2);
/// A change is major if it exceeds the replica's usage, or the free space, divided by this.
const MAJOR_CHANGE_DIVISOR: u64 = 16;
/// Some file systems' sizes vary with their metadata, by less than the size divided by this.
const RESIZE_DIVISOR: u64 = 256;

/// This many reports in a row can follow the major changes of replicas, and then one in each
/// `MINOR_CHANGE_INTERVAL`. Every write is a major change to a replica that is nearly empty.
const MAX_BURST_COUNT: u32 = 4;

/// A token bucket for the reports of one node.
#[derive(Default)]
pub(crate) struct ReportBudget {
    /// The time that the bucket needed to refill after the last report.
    refill_duration: Duration,
}

impl ReportBudget {
    /// Here and below, `age` is that of the last report.
    pub fn record_report(&mut self, age: Duration) {
        self.refill_duration = (self.refill_duration.saturating_sub(age) + MINOR_CHANGE_INTERVAL)
            .min(MINOR_CHANGE_INTERVAL * MAX_BURST_COUNT);
    }

    fn has_token(&self, age: Duration) -> bool {
        self.refill_duration <= age + MINOR_CHANGE_INTERVAL * (MAX_BURST_COUNT - 1)
    }
}

/// Returns whether `current` must replace `published`, which is `age` old. The node has had its
/// present set of replicas for `quiet_time`.
pub(crate) fn is_report_due(
    published: &SpaceReport,
    current: &SpaceReport,
    age: Duration,
    quiet_time: Duration,
    budget: &ReportBudget,
) -> bool {
    let is_major_change = |(old, new): (&ReplicaUsage, &ReplicaUsage)| {
        old.used_bytes.abs_diff(new.used_bytes) > old.used_bytes / MAJOR_CHANGE_DIVISOR
    };
    !published.has_same_level(current)
        || published.size_bytes.abs_diff(current.size_bytes) > published.size_bytes / RESIZE_DIVISOR
        || published.free_bytes.abs_diff(current.free_bytes)
            > current.free_bytes.max(current.margin_bytes) / MAJOR_CHANGE_DIVISOR
        || if published.has_same_replicas(current) {
            budget.has_token(age)
                && published.replicas.iter().zip(&current.replicas).any(is_major_change)
        } else {
            quiet_time >= REPLICA_QUIET_PERIOD
        }
        || (published.replicas != current.replicas && age >= MINOR_CHANGE_INTERVAL)
}

#[cfg(test)]
mod tests {
    use mirrorvol_core::id::VolumeId;

    use super::*;

    fn build_report(free_bytes: u64, used_bytes: u64) -> SpaceReport {
        let replicas = vec![ReplicaUsage { volume: VolumeId(1), used_bytes, is_blank: false }];
        SpaceReport { free_bytes, margin_bytes: 1600, replicas, ..SpaceReport::default() }
    }

    #[test]
    fn new_replicas_are_published_after_a_quiet_period_or_the_minor_interval() {
        let current = build_report(10_000, 0);
        let published = SpaceReport { replicas: Vec::new(), ..current.clone() };
        let is_due = |age, quiet_time| {
            is_report_due(&published, &current, age, quiet_time, &ReportBudget::default())
        };
        assert!(!is_due(REPLICA_QUIET_PERIOD, Duration::ZERO));
        assert!(is_due(REPLICA_QUIET_PERIOD, REPLICA_QUIET_PERIOD));
        assert!(is_due(MINOR_CHANGE_INTERVAL, Duration::ZERO));
    }

    #[test]
    fn replica_that_doubles_every_second_is_reported_at_the_minor_interval_after_a_burst() {
        let (mut budget, mut report_seconds) = (ReportBudget::default(), vec![0]);
        for second in 1..=45 {
            let last_second = report_seconds[report_seconds.len() - 1];
            let [published, current] = [last_second, second].map(|it| build_report(9000, 1 << it));
            let age = Duration::from_secs(second - last_second);
            if is_report_due(&published, &current, age, age, &budget) {
                budget.record_report(age);
                report_seconds.push(second);
            }
        }
        assert_eq!(report_seconds, [0, 1, 2, 3, 4, 21, 41]);
    }

    #[test]
    fn new_size_of_the_file_system_is_published_at_once() {
        let published = SpaceReport { size_bytes: 100_000, ..build_report(50_000, 0) };
        for (size_bytes, expected) in [(100_100, false), (101_000, true), (99_000, true)] {
            let current = SpaceReport { size_bytes, ..published.clone() };
            assert_eq!(
                is_report_due(
                    &published,
                    &current,
                    Duration::ZERO,
                    Duration::ZERO,
                    &ReportBudget::default()
                ),
                expected
            );
        }
    }

    #[test]
    fn only_major_changes_are_published_at_once() {
        let published = build_report(4810, 16_000);
        for (free_bytes, used_bytes, age_seconds, expected) in [
            (4805, 16_000, 999, false),
            (4805, 16_005, 1, false),
            (4805, 16_005, 20, true),
            (4799, 16_000, 1, true),
            (6000, 16_000, 1, true),
            (4810, 18_000, 1, true),
        ] {
            let (current, age) =
                (build_report(free_bytes, used_bytes), Duration::from_secs(age_seconds));
            assert_eq!(
                is_report_due(&published, &current, age, age, &ReportBudget::default()),
                expected,
                "{current:?}, {age:?}"
            );
        }
    }
}
