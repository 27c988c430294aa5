//! Paces a volume's large writes while a node reports that they delay other volumes.
//!
//! They go in whole log records, the parts. A part is sent when the earlier ones are acknowledged, or
//! beside a few of them while the volume stays within `OVERLAP_BYTES_PER_SECOND`.
//!
//! The rate that the nodes report applies only to a saturated volume, which nearly always has large
//! writes outstanding. Any other sends no more than its guest needs, so a lower rate would only queue
//! its writes. See `journal/bulk-writers.md`.

use std::time::Duration;

use crate::message::{MIN_BULK_BYTES_PER_SECOND, SessionId};

/// For how long a node's rate applies.
const CONTENTION_TIME: Duration = Duration::from_millis(500);
/// For how much longer parts are spaced. A report arrives only with a burst's first acknowledgement,
/// so it must outlast the pause before the next burst.
const BURST_INTERVAL: Duration = Duration::from_secs(2);
const OVERLAP_BYTES_PER_SECOND: u64 = 140 << 20;
/// After a pause, this much may exceed the reported rate, and `OVERLAP_BYTES_PER_SECOND`. The first
/// keeps a writer from making up for a disk's stall, and the second covers a batch of writeback.
const MAX_BURST_BYTES: [usize; 2] = [288 << 10, 1 << 20];
/// No part is sent beside this much. A small write of another volume can wait behind all of it.
const MAX_IN_FLIGHT_BYTES: usize = 512 << 10;
/// A volume is saturated while its busy time exceeds `IDLE_TIME_WEIGHT` times its idle time by this.
const SATURATION_TIME: Duration = Duration::from_millis(200);
const IDLE_TIME_WEIGHT: u32 = 2;

#[derive(Clone, Default, Hash)]
pub struct BulkPacer {
    /// The last rate of each session, and the end of its validity.
    reports: Vec<(SessionId, u64, Duration)>,
    /// When the next part is due at the reported rate, and at `OVERLAP_BYTES_PER_SECOND`.
    next_part_times: [Duration; 2],
    /// A leaky bucket of the time in which large writes were outstanding.
    busy_time: Duration,
    /// Whether they were outstanding at the last update of `busy_time`, and when that was.
    last_activity: (bool, Duration),
}

impl BulkPacer {
    pub fn record_report(&mut self, session: SessionId, bytes_per_second: u64, now: Duration) {
        self.reports
            .retain(|&(other, _, end_time)| other != session && now < end_time + BURST_INTERVAL);
        let rate = bytes_per_second.max(MIN_BULK_BYTES_PER_SECOND);
        self.reports.push((session, rate, now + CONTENTION_TIME));
    }

    pub fn clear_reports(&mut self) {
        self.reports.clear();
    }

    /// Returns `None` without contention.
    fn get_rate(&self, now: Duration) -> Option<u64> {
        self.reports.iter().filter(|report| now < report.2).map(|report| report.1).min()
    }

    /// Notes whether large writes are outstanding from `now` on.
    pub fn record_activity(&mut self, is_busy: bool, now: Duration) {
        let (was_busy, time) = self.last_activity;
        self.busy_time = match was_busy {
            true => (self.busy_time + (now - time)).min(2 * SATURATION_TIME),
            false => self.busy_time.saturating_sub((now - time) * IDLE_TIME_WEIGHT),
        };
        let is_reset = !is_busy && self.busy_time.is_zero();
        self.last_activity = (is_busy, if is_reset { Duration::ZERO } else { now });
    }

    /// Returns whether a reported rate applies to the volume.
    pub fn is_rate_limited(&self, now: Duration) -> bool {
        self.busy_time >= SATURATION_TIME && self.get_rate(now).is_some()
    }

    /// Returns when a part is due, beside unacknowledged parts with `in_flight_bytes`.
    pub fn get_part_time(&self, in_flight_bytes: usize, now: Duration) -> Duration {
        if self.reports.iter().all(|report| now >= report.2 + BURST_INTERVAL) {
            return Duration::ZERO;
        }
        let [rate_time, overlap_time] = self.next_part_times;
        let rate_time = if self.is_rate_limited(now) { rate_time } else { Duration::ZERO };
        match in_flight_bytes {
            0 => rate_time,
            1..MAX_IN_FLIGHT_BYTES => rate_time.max(overlap_time),
            _ => Duration::MAX,
        }
    }

    pub fn record_part(&mut self, part_bytes: usize, now: Duration) {
        let rates = [self.get_rate(now).unwrap_or(u64::MAX), OVERLAP_BYTES_PER_SECOND];
        let limits = rates.into_iter().zip(MAX_BURST_BYTES);
        for (time, (rate, burst_bytes)) in self.next_part_times.iter_mut().zip(limits) {
            let to_duration = |bytes| Duration::from_nanos(bytes as u64 * 1_000_000_000 / rate);
            let earliest_time = now.saturating_sub(to_duration(burst_bytes));
            *time = (*time).clamp(earliest_time, now) + to_duration(part_bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PART_BYTES: usize = 64 << 10;

    /// Runs a guest that submits `batch_bytes` every 20 ms. Returns the MiB that the last of 3 seconds
    /// sends, and the most bytes in flight and waiting in that second.
    fn run_writer(round_trip_micros: usize, rates: &[u64], batch_bytes: usize) -> [usize; 3] {
        let (mut pacer, mut waiting_bytes, mut totals) = (BulkPacer::default(), 0, [0; 3]);
        for micros in (0..3_000_000).step_by(round_trip_micros) {
            let now = Duration::from_micros(micros);
            for (number, &rate) in (0..).zip(rates) {
                pacer.record_report(SessionId { number, ..SessionId::default() }, rate, now);
            }
            waiting_bytes += if micros % 20_000 == 0 { batch_bytes } else { 0 };
            pacer.record_activity(waiting_bytes > 0, now);
            let mut sent_bytes = 0;
            while waiting_bytes > 0 && pacer.get_part_time(sent_bytes, now) <= now {
                pacer.record_part(PART_BYTES, now);
                (sent_bytes, waiting_bytes) = (sent_bytes + PART_BYTES, waiting_bytes - PART_BYTES);
            }
            if micros >= 2_000_000 {
                totals = [
                    totals[0] + sent_bytes,
                    totals[1].max(sent_bytes),
                    totals[2].max(waiting_bytes),
                ];
            }
        }
        [totals[0] >> 20, totals[1], totals[2]]
    }

    #[test]
    fn writer_keeps_the_minimum_rate_with_the_fewest_parts_in_flight() {
        for (round_trip_micros, expected_max_count) in [(200, 1), (800, 2), (2000, 5)] {
            let [sent_mib, in_flight_bytes, _] =
                run_writer(round_trip_micros, &[u64::MAX], 8 << 20);
            assert!(sent_mib >= 139, "sent_mib={sent_mib}");
            assert_eq!(in_flight_bytes, expected_max_count * PART_BYTES);
        }
    }

    #[test]
    fn lowest_reported_rate_applies_down_to_the_minimum() {
        for (rates, expected_mib) in [([40 << 20, u64::MAX], 40), ([90 << 20, 0], 16)] {
            for round_trip_micros in [200, 5000] {
                let [sent_mib, ..] = run_writer(round_trip_micros, &rates, 8 << 20);
                assert!(sent_mib.abs_diff(expected_mib) <= 1, "sent_mib={sent_mib}");
            }
        }
    }

    #[test]
    fn reported_rate_does_not_queue_the_batches_of_a_volume_that_is_mostly_idle() {
        let expected = [50, MAX_IN_FLIGHT_BYTES, (1 << 20) - MAX_IN_FLIGHT_BYTES];
        assert_eq!(run_writer(2000, &[0], 1 << 20), expected);
    }

    #[test]
    fn reported_rate_applies_to_the_same_batches_on_a_disk_that_they_saturate() {
        assert_eq!(run_writer(10_000, &[0], 1 << 20)[0], 16);
    }
}
