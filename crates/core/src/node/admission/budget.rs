//! Bounds the writes that are in the log but not yet durable, since every later write waits for them.

use std::{collections::VecDeque, time::Duration};

use super::REQUEST_OVERHEAD_BYTES;
use crate::{id::VolumeId, store::LogIndex};

/// One batch of the log that is being written and one that is ready, so the disk never idles.
const MAX_LIMIT_BYTES: u64 = 2 << 20;
const MIN_LIMIT_BYTES: u64 = 256 << 10;
/// Beside light writes, the limit is what the disk commits in this time.
const TARGET_DELAY: Duration = Duration::from_millis(50);
/// A light write keeps that limit in force for this long.
const LIGHT_WRITER_TIME: Duration = Duration::from_secs(5);

/// Each has its own limit, so that none uses up another's.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Class {
    /// Any request but a write or a read. It has no limit.
    Control,
    /// A write of a volume that has few uncommitted bytes, this write included.
    Light,
    Bulk,
    /// It appends nothing, and is limited by the node's running reads.
    Read,
}

impl Class {
    pub const ALL: [Self; 4] = [Self::Control, Self::Light, Self::Bulk, Self::Read];
}

#[derive(Clone)]
struct UncommittedWrite {
    index: LogIndex,
    volume: VolumeId,
    class: Class,
    cost_bytes: u64,
    /// The uncommitted bytes up to and including this write, at `append_time`.
    backlog_bytes: u64,
    append_time: Duration,
}

#[derive(Clone)]
pub struct CommitBudget {
    /// In the order of the log.
    writes: VecDeque<UncommittedWrite>,
    class_bytes: [u64; Class::ALL.len()],
    /// What the disk commits in `TARGET_DELAY`, within the bounds of the limit.
    measured_limit_bytes: u64,
    last_light_write: Option<(VolumeId, Duration)>,
}

impl Default for CommitBudget {
    fn default() -> Self {
        let (writes, class_bytes, last_light_write) = Default::default();
        Self { writes, class_bytes, measured_limit_bytes: MAX_LIMIT_BYTES, last_light_write }
    }
}

impl CommitBudget {
    /// Smaller commits cost throughput on a disk with a long flush, so bulk writes get the measured
    /// limit only while it helps another volume.
    pub fn has_room(&self, class: Class, volume: Option<VolumeId>, now: Duration) -> bool {
        let is_contended = class == Class::Bulk
            && (self.last_light_write)
                .is_some_and(|(it, time)| Some(it) != volume && now < time + LIGHT_WRITER_TIME);
        let limit_bytes = if is_contended { self.measured_limit_bytes } else { MAX_LIMIT_BYTES };
        self.class_bytes[class as usize] < limit_bytes
    }

    pub fn add_write(
        &mut self,
        index: LogIndex,
        volume: VolumeId,
        class: Class,
        cost_bytes: u64,
        now: Duration,
    ) {
        if class == Class::Light && cost_bytes > REQUEST_OVERHEAD_BYTES {
            self.last_light_write = Some((volume, now));
        }
        self.class_bytes[class as usize] += cost_bytes;
        let (backlog_bytes, append_time) = (self.class_bytes.iter().sum(), now);
        let write =
            UncommittedWrite { index, volume, class, cost_bytes, backlog_bytes, append_time };
        self.writes.push_back(write);
    }

    /// Removes the oldest write if it is durable, and returns its volume and its cost.
    pub fn pop_durable_write(
        &mut self,
        durable_index: LogIndex,
        now: Duration,
    ) -> Option<(VolumeId, u64)> {
        let write = self.writes.pop_front_if(|write| write.index <= durable_index)?;
        self.class_bytes[write.class as usize] -= write.cost_bytes;
        // Only the last write of a commit has waited for no later bytes.
        if self.writes.front().is_none_or(|next| next.index > durable_index) {
            self.measure_rate(write.backlog_bytes, now - write.append_time);
        }
        Some((write.volume, write.cost_bytes))
    }

    /// A timely commit of a short backlog shows only a lower bound of the disk's rate.
    fn measure_rate(&mut self, backlog_bytes: u64, delay: Duration) {
        let bytes = (backlog_bytes as f64 * TARGET_DELAY.div_duration_f64(delay)) as u64;
        let bytes = if delay > TARGET_DELAY { bytes } else { bytes.max(self.measured_limit_bytes) };
        self.measured_limit_bytes = bytes.clamp(MIN_LIMIT_BYTES, MAX_LIMIT_BYTES);
    }
}
