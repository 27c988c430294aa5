//! When a node's registration in etcd gets a new space report.
//!
//! Usage changes with every checkpoint. Changes that affect the controller's decisions are
//! published at once, and the others rarely, so that 900 busy nodes do not load etcd.

use std::time::Duration;

use mirrorvol_core::store::space::{ReplicaUsage, SpaceReport, SpaceThreshold};

/// The least age of a report before a minor change replaces it.
const MINOR_CHANGE_INTERVAL: Duration = Duration::from_secs(20);
/// A new set of replicas is published once it has lasted this long. Otherwise every node would report
/// once a second throughout a mass creation.
const REPLICA_QUIET_PERIOD: Duration = Duration::from_secs(2);
/// A change is major if it exceeds the replica's usage, or the free space, divided by this.
const MAJOR_CHANGE_DIVISOR: u64 = 16;

pub(crate) fn have_same_replicas(first: &SpaceReport, second: &SpaceReport) -> bool {
    let get_identity = |usage: &ReplicaUsage| (usage.volume, usage.is_blank);
    first.replicas.iter().map(get_identity).eq(second.replicas.iter().map(get_identity))
}

/// Returns whether `current` must replace `published`, which is `age` old. The node has had its
/// present set of replicas for `quiet_time`.
pub(crate) fn is_report_due(
    published: &SpaceReport,
    current: &SpaceReport,
    age: Duration,
    quiet_time: Duration,
) -> bool {
    let get_level = |report: &SpaceReport| {
        let thresholds = [SpaceThreshold::NewReplica, SpaceThreshold::Warning];
        (report.is_full(), thresholds.map(|threshold| report.is_below(threshold)))
    };
    let is_major_change = |(old, new): (&ReplicaUsage, &ReplicaUsage)| {
        old.used_bytes.abs_diff(new.used_bytes) > old.used_bytes / MAJOR_CHANGE_DIVISOR
    };
    get_level(published) != get_level(current)
        || published.free_bytes.abs_diff(current.free_bytes)
            > current.free_bytes.max(current.margin_bytes) / MAJOR_CHANGE_DIVISOR
        || if have_same_replicas(published, current) {
            published.replicas.iter().zip(&current.replicas).any(is_major_change)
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
        let is_due = |age, quiet_time| is_report_due(&published, &current, age, quiet_time);
        assert!(!is_due(REPLICA_QUIET_PERIOD, Duration::ZERO));
        assert!(is_due(REPLICA_QUIET_PERIOD, REPLICA_QUIET_PERIOD));
        assert!(is_due(MINOR_CHANGE_INTERVAL, Duration::ZERO));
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
                is_report_due(&published, &current, age, age),
                expected,
                "{current:?}, {age:?}"
            );
        }
    }
}
