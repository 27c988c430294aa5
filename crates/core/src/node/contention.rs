//! Finds the bulk writers that would delay the small writes of other volumes.
//!
//! The log commits in order, so a small write waits for every byte ahead of it. Holding bulk writes
//! back in the node would leave them ahead of it in the links. So the node tells their owners,
//! whichever gateways those are, and they pace them. See `journal/bulk-writers.md`.

use std::{collections::BTreeMap, time::Duration};

use crate::{id::VolumeId, message::PACED_PART_BYTES};

/// For how long a small write protects its volume.
const SMALL_WRITER_TIME: Duration = Duration::from_millis(50);
/// For how long after a bulk write a volume's small writes do not count. Otherwise two bulk writers
/// would slow each other down with the short ends of their requests.
const BULK_WRITER_TIME: Duration = Duration::from_millis(50);

#[derive(Clone, Default, Hash)]
pub struct ContentionDetector {
    /// The last two volumes with small writes, newest first. At least one is not the bulk writer.
    small_writes: [Option<(VolumeId, Duration)>; 2],
    bulk_write_times: BTreeMap<VolumeId, Duration>,
}

impl ContentionDetector {
    /// Returns whether this is a bulk write beside the small writes of another volume.
    pub fn record_write(&mut self, volume: VolumeId, data_bytes: usize, now: Duration) -> bool {
        let is_bulk_time = |time: Duration| now < time + BULK_WRITER_TIME;
        if data_bytes >= PACED_PART_BYTES {
            self.bulk_write_times.retain(|_, time| is_bulk_time(*time));
            self.bulk_write_times.insert(volume, now);
            let mut small_writes = self.small_writes.iter().flatten();
            return small_writes
                .any(|&(other, time)| other != volume && now < time + SMALL_WRITER_TIME);
        }
        if data_bytes > 0 && !self.bulk_write_times.get(&volume).copied().is_some_and(is_bulk_time)
        {
            let previous = self.small_writes[0].replace((volume, now));
            if previous.is_some_and(|(other, _)| other != volume) {
                self.small_writes[1] = previous;
            }
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
            (203, 2, 64, true),
        ] {
            let now = Duration::from_millis(millis);
            let actual = detector.record_write(VolumeId(volume), data_kib << 10, now);
            assert_eq!(actual, expected, "at {now:?}");
        }
    }
}
