//! Paces a volume's bulk writes while a node reports that they delay other volumes.
//!
//! They go in whole log records, the parts, at no more than the lowest rate that a node has reported. Up to that rate
//! a part is sent when all earlier writes are acknowledged, or earlier if the volume would otherwise
//! get less than `OVERLAP_BYTES_PER_SECOND`.

use std::time::Duration;

use crate::message::{MIN_BULK_BYTES_PER_SECOND, MIN_PACED_WRITE_BYTES, SessionId};

/// For how long a node's report applies. It outlasts the pauses of a writer that works in bursts.
const CONTENTION_TIME: Duration = Duration::from_millis(500);
const OVERLAP_BYTES_PER_SECOND: u64 = 140 << 20;
/// After a pause, a part and at most this much more are sent at once.
const MAX_BURST_BYTES: usize = 9 * MIN_PACED_WRITE_BYTES / 2;

#[derive(Clone, Default, Hash)]
pub struct BulkPacer {
    /// The last rate of each session, and the end of its validity.
    reports: Vec<(SessionId, u64, Duration)>,
    /// When the next part is due at the reported rate, and at `OVERLAP_BYTES_PER_SECOND`.
    next_part_times: [Duration; 2],
}

impl BulkPacer {
    pub fn record_report(&mut self, session: SessionId, bytes_per_second: u64, now: Duration) {
        self.reports.retain(|&(other, _, end_time)| other != session && now < end_time);
        let rate = bytes_per_second.max(MIN_BULK_BYTES_PER_SECOND);
        self.reports.push((session, rate, now + CONTENTION_TIME));
    }

    pub fn clear_reports(&mut self) {
        self.reports.clear();
    }

    /// Returns `None` without contention.
    pub fn get_rate(&self, now: Duration) -> Option<u64> {
        self.reports.iter().filter(|report| now < report.2).map(|report| report.1).min()
    }

    pub fn get_part_time(&self, has_unacknowledged_writes: bool) -> Duration {
        let [rate_time, overlap_time] = self.next_part_times;
        if has_unacknowledged_writes { rate_time.max(overlap_time) } else { rate_time }
    }

    pub fn record_part(&mut self, part_bytes: usize, now: Duration) {
        let rates = [self.get_rate(now).unwrap_or(u64::MAX), OVERLAP_BYTES_PER_SECOND];
        for (time, rate) in self.next_part_times.iter_mut().zip(rates) {
            let to_duration = |bytes| Duration::from_nanos(bytes as u64 * 1_000_000_000 / rate);
            let earliest_time = now.saturating_sub(to_duration(MAX_BURST_BYTES));
            *time = (*time).clamp(earliest_time, now) + to_duration(part_bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the MiB that one second sends, and the most parts in flight.
    fn run_writer(round_trip_micros: usize, rates: &[u64]) -> (usize, usize) {
        let (mut pacer, mut part_counts) = (BulkPacer::default(), Vec::new());
        for now in (0..1_000_000).step_by(round_trip_micros).map(Duration::from_micros) {
            for (number, &rate) in (0..).zip(rates) {
                pacer.record_report(SessionId { number, ..SessionId::default() }, rate, now);
            }
            let mut part_count = 0;
            while pacer.get_part_time(part_count > 0) <= now {
                pacer.record_part(MIN_PACED_WRITE_BYTES, now);
                part_count += 1;
            }
            part_counts.push(part_count);
        }
        let sent_mib = (part_counts.iter().sum::<usize>() * MIN_PACED_WRITE_BYTES) >> 20;
        (sent_mib, part_counts.into_iter().max().unwrap())
    }

    #[test]
    fn writer_keeps_the_minimum_rate_with_the_fewest_parts_in_flight() {
        for (round_trip_micros, expected_max_count) in [(200, 1), (800, 2), (2000, 5)] {
            let (sent_mib, max_count) = run_writer(round_trip_micros, &[u64::MAX]);
            assert!(sent_mib >= 139, "sent_mib={sent_mib}");
            assert_eq!(max_count, expected_max_count);
        }
    }

    #[test]
    fn lowest_reported_rate_applies_down_to_the_minimum() {
        for (rates, expected_mib) in [([40 << 20, u64::MAX], 40), ([90 << 20, 0], 16)] {
            for round_trip_micros in [200, 5000] {
                let sent_mib = run_writer(round_trip_micros, &rates).0;
                assert!(sent_mib.abs_diff(expected_mib) <= 1, "sent_mib={sent_mib}");
            }
        }
    }
}
