//! Detects a shortage that delays many nodes, such as one of CPU time or of network capacity.
//!
//! A failed rack answers nothing. If several nodes answer, but very late, the next late one is likely
//! to answer too, and ejecting them all would add a load on etcd and resyncs to the shortage.

use std::time::Duration;

use crate::id::Name;

/// This many nodes must have lagged, each within `MIN_VALIDITY` or its tolerated lag.
const NODE_COUNT: usize = 5;
const MIN_VALIDITY: Duration = Duration::from_secs(1);
const TOLERANCE_MULTIPLE: u32 = 3;
const MAX_TOLERATED_LAG: Duration = Duration::from_secs(8);

struct LateNode {
    node: Name,
    tolerated_lag: Duration,
    expiry_time: Duration,
}

#[derive(Default)]
pub struct WidespreadLag {
    /// The distinct nodes with the longest recent lags, longest first.
    late_nodes: Vec<LateNode>,
}

impl WidespreadLag {
    /// `node` has answered a request after an unusual `lag`.
    pub fn record_lag(&mut self, node: &Name, lag: Duration, now: Duration) {
        let tolerated_lag = (lag * TOLERANCE_MULTIPLE).min(MAX_TOLERATED_LAG);
        self.late_nodes.retain(|late| {
            now < late.expiry_time && (late.node != *node || late.tolerated_lag > tolerated_lag)
        });
        if self.late_nodes.iter().all(|late| late.node != *node) {
            let index = self.late_nodes.partition_point(|late| late.tolerated_lag > tolerated_lag);
            let expiry_time = now + tolerated_lag.max(MIN_VALIDITY);
            self.late_nodes
                .insert(index, LateNode { node: node.clone(), tolerated_lag, expiry_time });
            // The others take over when one expires.
            self.late_nodes.truncate(4 * NODE_COUNT);
        }
    }

    pub fn get_tolerated_lag(&self, now: Duration) -> Duration {
        let mut valid = self.late_nodes.iter().filter(|late| now < late.expiry_time);
        valid.nth(NODE_COUNT - 1).map_or(Duration::ZERO, |late| late.tolerated_lag)
    }
}
