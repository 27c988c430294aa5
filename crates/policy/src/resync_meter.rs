//! Derives the resync rates, and the time remaining, from the successive reports in the records.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use mirrorvol_core::{
    id::Name,
    record::{ReplicaReport, ReplicaState, VolumeRecord},
};

use crate::observations::find_report;

const WINDOW_SECONDS: u64 = 10;

/// One node's progress in one second.
#[derive(Clone, Copy, Debug)]
struct Sample {
    second: u64,
    finished_bytes: u64,
    copied_bytes: u64,
}

#[derive(Debug, Default)]
pub struct ResyncMeter {
    samples: BTreeMap<Name, VecDeque<Sample>>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct ResyncRates {
    copied_bytes_per_second: f64,
    /// For each target node with recent progress.
    finished_bytes_per_second: BTreeMap<Name, f64>,
}

/// A replica whose resync has ended is behind until a generation names it. Unlike one whose resync
/// has failed, it has a session that is not idle.
fn is_following(report: &ReplicaReport) -> bool {
    report.state == ReplicaState::InSync
        || (report.state == ReplicaState::Behind
            && report.incarnation.is_some()
            && report.last_sequence.is_none())
}

impl ResyncMeter {
    pub fn record_change(&mut self, old: &VolumeRecord, new: &VolumeRecord, now: Duration) {
        let second = now.as_secs();
        for report in &new.status.report.replicas {
            let before =
                find_report(old, &report.node).and_then(|it| it.progress).unwrap_or_default();
            let (finished_bytes, copied_bytes) = match report.progress {
                Some(after) => (
                    after.finished_bytes.saturating_sub(before.finished_bytes),
                    after.copied_bytes.saturating_sub(before.copied_bytes),
                ),
                // No report covers the last part of a resync.
                None if is_following(report) => {
                    (before.get_remaining_bytes(), before.get_remaining_bytes())
                }
                None => (0, 0),
            };
            if finished_bytes == 0 {
                continue;
            }
            let samples = self.samples.entry(report.node.clone()).or_default();
            samples.retain(|sample| sample.second + WINDOW_SECONDS > second);
            match samples.back_mut().filter(|sample| sample.second == second) {
                Some(sample) => {
                    sample.finished_bytes += finished_bytes;
                    sample.copied_bytes += copied_bytes;
                }
                None => samples.push_back(Sample { second, finished_bytes, copied_bytes }),
            }
        }
    }

    pub fn get_rates(&self, now: Duration) -> ResyncRates {
        let mut rates = ResyncRates::default();
        for (node, samples) in &self.samples {
            let recent =
                samples.iter().filter(|sample| sample.second + WINDOW_SECONDS > now.as_secs());
            let Some(first) = recent.clone().next() else { continue };
            let seconds = (now.as_secs_f64() - first.second as f64).max(1.0);
            let compute_rate = |get_bytes: fn(&Sample) -> u64| {
                recent.clone().map(get_bytes).sum::<u64>() as f64 / seconds
            };
            rates.copied_bytes_per_second += compute_rate(|sample| sample.copied_bytes);
            rates
                .finished_bytes_per_second
                .insert(node.clone(), compute_rate(|sample| sample.finished_bytes));
        }
        rates
    }
}

impl ResyncRates {
    pub fn get_copied_bytes_per_second(&self) -> u64 {
        self.copied_bytes_per_second as u64
    }

    /// Nodes copy in parallel, so the slowest decides. One without progress gets the mean rate.
    pub fn estimate_seconds(&self, remaining_bytes: &BTreeMap<&Name, u64>) -> Option<u64> {
        let rates = Some(&self.finished_bytes_per_second).filter(|rates| !rates.is_empty())?;
        let mean_rate = rates.values().sum::<f64>() / rates.len() as f64;
        let seconds = remaining_bytes.iter().map(|(&node, &bytes)| {
            (bytes as f64 / rates.get(node).unwrap_or(&mean_rate)).ceil() as u64
        });
        seconds.max()
    }
}

#[cfg(test)]
mod tests {
    use mirrorvol_core::{counter::Sequence, record::ResyncProgress};

    use super::*;
    use crate::{fixture::Fleet, summary::summarize_cluster};

    #[test]
    fn last_part_of_a_resync_counts_before_its_generation_unless_it_has_failed() {
        for (last_sequence, expected_rate) in [(None, 16_000), (Some(Sequence::ZERO), 0)] {
            let mut fleet = Fleet::with_one_volume(3, 1);
            fleet.attach_gateway();
            let mut old = fleet.get_record().clone();
            old.status.report.replicas[0].progress =
                Some(ResyncProgress { total_bytes: 32_000, ..ResyncProgress::default() });
            let report = &mut fleet.edit_record().status.report.replicas[0];
            (report.state, report.last_sequence) = (ReplicaState::Behind, last_sequence);
            let mut meter = ResyncMeter::default();
            meter.record_change(&old, fleet.get_record(), Duration::from_secs(100));
            let rates = meter.get_rates(Duration::from_secs(102));
            assert_eq!(rates.get_copied_bytes_per_second(), expected_rate);
        }
    }

    #[test]
    fn remaining_time_is_that_of_the_node_that_finishes_last() {
        let mut fleet = Fleet::with_one_volume(3, 1);
        fleet.attach_gateway();
        let old = fleet.get_record().clone();
        for (report, finished_bytes) in
            fleet.edit_record().status.report.replicas.iter_mut().zip([8000, 30_000])
        {
            report.state = ReplicaState::Resyncing;
            report.progress = Some(ResyncProgress {
                total_bytes: 32_000,
                finished_bytes,
                copied_bytes: finished_bytes,
            });
        }
        let mut meter = ResyncMeter::default();
        meter.record_change(&old, fleet.get_record(), Duration::from_secs(100));
        let resync =
            summarize_cluster(&fleet.view, meter.get_rates(Duration::from_secs(102))).resync;
        assert_eq!((resync.bytes_per_second, resync.remaining_seconds), (19_000, Some(6)));
        assert_eq!(meter.get_rates(Duration::from_secs(110)), ResyncRates::default());
    }
}
