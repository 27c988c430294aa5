//! Fixed-size summaries of one node's recent requests.

use std::time::Duration;

pub const SLOT_DURATION: Duration = Duration::from_millis(64);
const SLOT_COUNT: u32 = u128::BITS;
/// Pairs of a window's length in slots and the late slots in it that make a node an outlier among
/// punctual peers. The short window detects within a second, and the long one finds sparse stalls.
const WINDOWS: [(u32, u32); 2] = [(12, 4), (SLOT_COUNT, 6)];
/// Each late slot of a peer raises those thresholds by this many.
const PEER_MULTIPLE: u32 = 4;

pub fn get_slot(time: Duration) -> u64 {
    (time.as_millis() / SLOT_DURATION.as_millis()) as u64
}

/// Occasional short lags satisfy no class: on shared hosts, some healthy node always has more.
#[derive(Clone, Copy)]
pub enum Severity {
    /// The lag reached half of the least ejection timeout. It takes one in two thirds of the slots.
    Frequent,
    /// The lag reached the ejection timeout.
    Long,
    /// Several requests in a row were late.
    Persistent,
}

/// For each severity, one bit per slot in which a late request ended. Bit 0 is the present slot.
#[derive(Default)]
pub struct LateSlots([u128; 3]);

impl LateSlots {
    pub fn advance_slots(&mut self, slot_count: u64) {
        let shift = slot_count.try_into().unwrap_or(u32::MAX);
        self.0 = self.0.map(|bits| bits.unbounded_shl(shift));
    }

    /// One request marks at most half of a window's threshold, so no single pause makes a node slow.
    pub fn mark_slots(&mut self, severity: Severity, lag: Duration) {
        self.0[severity as usize] |= match get_slot(lag) {
            ..4 => 0b1,
            4..16 => 0b11,
            16.. => 0b11 | 1 << 16,
        };
    }

    fn count_slots(&self, severity_index: usize, window: u32) -> u32 {
        (self.0[severity_index] << (SLOT_COUNT - window)).count_ones()
    }

    /// Compares with the worst peer or, if there are more than two, with the second worst. So two
    /// slow nodes do not hide each other, and the three nodes of a busy volume are no outliers.
    /// A node that `was_recently_slow` needs half as many late slots.
    pub fn exceeds_peers(&self, peers: &[&Self], was_recently_slow: bool) -> bool {
        let is_outlier = |severity_index, (window, min_count): (u32, u32)| {
            let estimate_count = |peer: &&Self| {
                let mean_count =
                    peer.count_slots(severity_index, SLOT_COUNT) * window * PEER_MULTIPLE
                        / SLOT_COUNT;
                mean_count.max(peer.count_slots(severity_index, window) * PEER_MULTIPLE)
            };
            let mut allowances: Vec<u32> = peers.iter().map(estimate_count).collect();
            allowances.sort_unstable();
            let allowance = allowances.iter().rev().nth(usize::from(peers.len() > 2));
            let min_count = if severity_index == Severity::Frequent as usize {
                window * 2 / 3
            } else {
                min_count >> u32::from(was_recently_slow)
            };
            allowance.is_some_and(|allowance| {
                self.count_slots(severity_index, window) >= min_count + allowance
            })
        };
        (0..self.0.len()).any(|index| WINDOWS.into_iter().any(|window| is_outlier(index, window)))
    }
}

/// Counts of lags by whole milliseconds. The last bucket also holds all longer ones.
pub struct LagHistogram {
    counts: [u32; 64],
    total_count: u32,
}

impl Default for LagHistogram {
    fn default() -> Self {
        Self { counts: [0; _], total_count: 0 }
    }
}

impl LagHistogram {
    /// All counts are halved at this total, so that old lags lose their weight.
    const MAX_TOTAL_COUNT: u32 = 16_384;

    pub fn record_lag(&mut self, lag: Duration) {
        self.counts[(lag.as_millis() as usize).min(self.counts.len() - 1)] += 1;
        self.total_count += 1;
        if self.total_count >= Self::MAX_TOTAL_COUNT {
            self.counts = self.counts.map(|count| count / 2);
            self.total_count = self.counts.iter().sum();
        }
    }

    pub fn compute_p999(&self) -> Duration {
        let mut longer_count = 0;
        let index = self.counts.iter().rposition(|count| {
            longer_count += count;
            longer_count > self.total_count / 1000
        });
        Duration::from_millis(index.unwrap_or(0) as u64)
    }
}
