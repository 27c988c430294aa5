//! Requests at a fixed rate, and their latencies in simulated time.

use std::{collections::BTreeMap, time::Duration};

use mirrorvol_sim::{
    cluster::Notification,
    naming::{NodeIndex, get_node_index},
    oracle::{Operation, OperationKind},
};

use crate::script::{LONG_RUN_BLOCKS, Script};

pub const MILLISECOND: Duration = Duration::from_millis(1);
const REQUEST_INTERVAL: Duration = Duration::from_millis(4);

pub fn compute_p99(mut latencies: Vec<Duration>) -> Duration {
    latencies.sort_unstable();
    latencies[latencies.len() * 99 / 100]
}

impl Script {
    /// Sends `kinds` in turn for `duration`. Returns their latencies, rounded up to milliseconds. A
    /// request that is outstanding at the end counts with its age.
    pub fn run_open_loop(&mut self, kinds: &[OperationKind], duration: Duration) -> Vec<Duration> {
        let (mut start_times, mut latencies) = (BTreeMap::new(), Vec::new());
        let end_time = self.simulation.get_time() + duration;
        let (mut kinds, mut request_time) = (kinds.iter().cycle(), self.simulation.get_time());
        while self.simulation.get_time() < end_time {
            if self.simulation.get_time() >= request_time {
                let block =
                    request_time.div_duration_f64(REQUEST_INTERVAL) as u64 % LONG_RUN_BLOCKS;
                let operation = Operation::from_block(*kinds.next().unwrap(), block);
                start_times.insert(self.submit_operation(self.host, operation), request_time);
                request_time += REQUEST_INTERVAL;
            }
            self.run_for(MILLISECOND);
            for (_, notification) in self.simulation.take_notifications() {
                if let Notification::Completed { id, result } = notification {
                    result.unwrap();
                    latencies.extend(
                        start_times.remove(&id).map(|time| self.simulation.get_time() - time),
                    );
                }
            }
        }
        latencies.extend(start_times.into_values().map(|time| self.simulation.get_time() - time));
        latencies
    }

    pub fn list_slow_nodes(&self) -> Vec<NodeIndex> {
        self.simulation.monitors[&self.host].list_slow_nodes().map(get_node_index).collect()
    }
}
