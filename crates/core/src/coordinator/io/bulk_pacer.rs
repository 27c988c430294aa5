//! Paces a volume's bulk writes while a node reports that they delay other volumes.
//!
//! They go in short parts. A part is sent when all earlier writes are acknowledged, or earlier if
//! the volume would otherwise get less than `MIN_BYTES_PER_SECOND`.

use std::time::Duration;

use crate::message::PACED_PART_BYTES;

/// For how long a node's report applies. It outlasts the pauses of a writer that works in bursts.
const CONTENTION_TIME: Duration = Duration::from_millis(500);
const MIN_BYTES_PER_SECOND: u64 = 140 << 20;
const PART_INTERVAL: Duration =
    Duration::from_nanos(PACED_PART_BYTES as u64 * 1_000_000_000 / MIN_BYTES_PER_SECOND);
/// After a slow acknowledgement, the parts of at most this much time are sent at once.
const MAX_BURST_TIME: Duration = Duration::from_millis(2);

#[derive(Clone, Default, Hash)]
pub struct BulkPacer {
    contention_end: Duration,
    next_part_time: Duration,
}

impl BulkPacer {
    pub fn set_contended(&mut self, is_contended: bool, now: Duration) {
        self.contention_end = if is_contended { now + CONTENTION_TIME } else { Duration::ZERO };
    }

    pub fn is_contended(&self, now: Duration) -> bool {
        now < self.contention_end
    }

    /// Returns whether a part may be sent although earlier writes are unacknowledged.
    pub fn is_part_due(&self, now: Duration) -> bool {
        self.next_part_time <= now
    }

    pub fn record_part(&mut self, now: Duration) {
        self.next_part_time =
            self.next_part_time.clamp(now.saturating_sub(MAX_BURST_TIME), now) + PART_INTERVAL;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writer_keeps_the_minimum_rate_with_the_fewest_parts_in_flight() {
        for (round_trip_micros, expected_max_count) in [(200, 1), (800, 2), (2000, 5)] {
            let (mut pacer, mut part_counts) = (BulkPacer::default(), Vec::new());
            for now in (0..1_000_000).step_by(round_trip_micros).map(Duration::from_micros) {
                let mut part_count = 0;
                while part_count == 0 || pacer.is_part_due(now) {
                    pacer.record_part(now);
                    part_count += 1;
                }
                part_counts.push(part_count);
            }
            assert!(part_counts.iter().sum::<usize>() * PACED_PART_BYTES >= 139 << 20);
            assert_eq!(part_counts.into_iter().max(), Some(expected_max_count));
        }
    }
}
