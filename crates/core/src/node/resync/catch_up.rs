//! The least work that a node's resyncs must do, whatever the foreground latency.
//!
//! Each new write to a volume that was behind requires the copy of what `MIN_CATCH_UP_PERCENT` of
//! a write changed during the outage. Under an unchanged load the resyncs therefore take less than
//! half as long as the outage did, and no process needs to know when that began.

use std::collections::BTreeSet;

use crate::{id::VolumeId, node::scheduler::OPERATION_COST, replica::Write};

/// Above 200, to cover the node's start and the pauses of the scheduler.
const MIN_CATCH_UP_PERCENT: u64 = 300;

/// Covers the resyncs since the node last had none, so it does not shrink as they finish.
#[derive(Clone, Default, Hash)]
pub struct CatchUp {
    volumes: BTreeSet<VolumeId>,
    missed_write_count: u64,
    cost: u64,
    new_write_count: u64,
    new_write_cost: u64,
}

impl CatchUp {
    /// `cost` is that of copying the blocks that the missed writes changed.
    pub fn add_volume(&mut self, volume: VolumeId, missed_write_count: u64, cost: u64) {
        if self.volumes.insert(volume) {
            self.missed_write_count = self.missed_write_count.saturating_add(missed_write_count);
            self.cost += cost;
        }
    }

    /// A write counts for at most the mean of the new ones, so a bulk load that has ended does not
    /// raise the minimum.
    pub fn compute_required_cost(&mut self, volume: VolumeId, write: &Write) -> u64 {
        if !self.volumes.contains(&volume) {
            return 0;
        }
        self.new_write_count += 1;
        self.new_write_cost += OPERATION_COST + write.get_data_bytes() as u64;
        let mean_cost = self.cost / self.missed_write_count.max(1);
        mean_cost.min(self.new_write_cost / self.new_write_count) * MIN_CATCH_UP_PERCENT / 100
    }
}
