//! Finds the bulk writers that would delay the small writes of other volumes.
//!
//! The log commits in order, so a small write waits for every byte ahead of it. Holding bulk writes
//! back in the node would leave them ahead of it in the links. So the node tells their owners,
//! whichever gateways those are, and they pace them. See `journal/bulk-writers.md`.

use std::{
    collections::BTreeMap,
    hash::{Hash, Hasher},
    time::Duration,
};

use crate::{
    block::{BLOCK_BYTES, MAX_MESSAGE_BLOCKS},
    format::{ActiveFormat, Feature},
    id::VolumeId,
    message::{MIN_BULK_BYTES_PER_SECOND, MIN_PACED_WRITE_BYTES, OwnerReply},
};

/// For how long a small write protects its volume.
const SMALL_WRITER_TIME: Duration = Duration::from_millis(50);
/// A volume becomes a bulk writer with one write of the largest size, or once its large writes exceed
/// `MIN_BULK_BYTES_PER_SECOND` by this much. Pacing the bursts of an ordinary guest would lengthen its tail.
const BURST_BYTES: u64 = 16 << 20;
/// It remains one until they are this far below `EXIT_BYTES_PER_SECOND`, which no pacing causes.
const EXIT_BYTES: u64 = 2 << 20;
const EXIT_BYTES_PER_SECOND: u64 = MIN_BULK_BYTES_PER_SECOND / 4;
/// The rate changes at most half as often.
const REPORT_INTERVAL: Duration = Duration::from_millis(10);

/// A leaky bucket of one volume's writes of `MIN_PACED_WRITE_BYTES` or more.
#[derive(Clone, Copy, Default)]
struct LargeWrites {
    level_bytes: u64,
    last_write_time: Duration,
    is_bulk: bool,
    next_report_time: Duration,
}

impl LargeWrites {
    fn get_level(&self, now: Duration) -> u64 {
        let rate = if self.is_bulk { EXIT_BYTES_PER_SECOND } else { MIN_BULK_BYTES_PER_SECOND };
        let drained_bytes = (now - self.last_write_time).as_secs_f64() * rate as f64;
        self.level_bytes.saturating_sub(drained_bytes as u64)
    }

    fn add_write(&mut self, data_bytes: usize, now: Duration) {
        self.level_bytes = self.get_level(now) + data_bytes as u64;
        self.last_write_time = now;
        self.is_bulk |= self.level_bytes >= BURST_BYTES
            || data_bytes >= MAX_MESSAGE_BLOCKS as usize * BLOCK_BYTES;
        if self.is_bulk {
            self.level_bytes = self.level_bytes.min(EXIT_BYTES);
        }
    }
}

#[derive(Clone, Default)]
pub struct ContentionDetector {
    pub active_format: ActiveFormat,
    /// The last two volumes with small writes, newest first. At least one is not the bulk writer.
    small_writes: [Option<(VolumeId, Duration)>; 2],
    large_writes: BTreeMap<VolumeId, LargeWrites>,
}

/// Pacing only delays writes, so an exhaustive search need not tell these states apart.
impl Hash for ContentionDetector {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

impl ContentionDetector {
    /// Returns whether this is a bulk writer's write beside the small writes of another volume. A bulk
    /// writer's own short writes protect nothing, or two of them would slow each other down.
    pub fn record_write(&mut self, volume: VolumeId, data_bytes: usize, now: Duration) -> bool {
        if data_bytes >= MIN_PACED_WRITE_BYTES {
            self.large_writes.retain(|_, writes| writes.get_level(now) > 0);
            self.large_writes.entry(volume).or_default().add_write(data_bytes, now);
        }
        if self.large_writes.get(&volume).is_some_and(|it| it.is_bulk && it.get_level(now) > 0) {
            let mut small_writes = self.small_writes.iter().flatten();
            return small_writes
                .any(|&(other, time)| other != volume && now < time + SMALL_WRITER_TIME);
        }
        if (1..MIN_PACED_WRITE_BYTES).contains(&data_bytes) {
            let previous = self.small_writes[0].replace((volume, now));
            if previous.is_some_and(|(other, _)| other != volume) {
                self.small_writes[1] = previous;
            }
        }
        false
    }

    /// Returns the report for the owner of a contended `volume`, unless it has had a recent one.
    pub fn poll_report(
        &mut self,
        volume: VolumeId,
        bytes_per_second: u64,
        now: Duration,
    ) -> Option<OwnerReply> {
        let writes = self.large_writes.get_mut(&volume).filter(|it| now >= it.next_report_time)?;
        writes.next_report_time = now + REPORT_INTERVAL;
        let rate = self.active_format.gate_value(Feature::BulkRates, bytes_per_second);
        Some(rate.map_or(OwnerReply::Contended, OwnerReply::BulkRate))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::Format;

    #[test]
    fn only_recent_small_writes_of_another_volume_without_bulk_writes_are_contention() {
        let mut detector = ContentionDetector::default();
        for (millis, volume, data_kib, expected) in [
            (0, 1, 4, false),
            (1, 1, 256, false),
            (2, 2, 256, true),
            (60, 2, 256, false),
            (61, 2, 4, false),
            (62, 1, 256, false),
            (200, 1, 4, false),
            (201, 2, 4, false),
            (202, 2, 4, false),
            (203, 2, 256, true),
        ] {
            let now = Duration::from_millis(millis);
            let actual = detector.record_write(VolumeId(volume), data_kib << 10, now);
            assert_eq!(actual, expected, "at {now:?}");
        }
    }

    #[test]
    fn stream_of_medium_writes_is_bulk_from_the_minimum_rate_on_and_stays_so_when_paced() {
        let (mut detector, mut now) = (ContentionDetector::default(), Duration::ZERO);
        for (interval_millis, expected) in [(10, false), (1, true), (10, true), (100, false)] {
            let mut is_contended = false;
            for _ in 0..200 {
                now += Duration::from_millis(interval_millis);
                detector.record_write(VolumeId(1), 4 << 10, now);
                is_contended = detector.record_write(VolumeId(2), 128 << 10, now);
            }
            assert_eq!(is_contended, expected, "interval_millis={interval_millis}");
        }
    }

    #[test]
    fn burst_of_an_ordinary_guest_is_not_bulk() {
        let mut detector = ContentionDetector::default();
        for now in (0..100).map(Duration::from_millis) {
            detector.record_write(VolumeId(1), 4 << 10, now);
            assert!(!detector.record_write(VolumeId(2), 128 << 10, now), "at {now:?}");
        }
    }

    #[test]
    fn report_has_a_rate_only_in_the_format_that_can_hold_one() {
        let (mut detector, volume) = (ContentionDetector::default(), VolumeId(1));
        detector.record_write(volume, 256 << 10, Duration::ZERO);
        assert_eq!(detector.poll_report(volume, 7, Duration::ZERO), Some(OwnerReply::Contended));
        detector.active_format.raise(Format::NEWEST);
        assert_eq!(detector.poll_report(volume, 7, REPORT_INTERVAL / 2), None);
        let report = detector.poll_report(volume, 7, REPORT_INTERVAL);
        assert!(matches!(report, Some(OwnerReply::BulkRate(rate)) if *rate == 7), "{report:?}");
    }
}
