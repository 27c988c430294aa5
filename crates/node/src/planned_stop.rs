//! Delays a stop until the owners have committed generations without this node.

use std::{
    task::Waker,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

use crate::node_state::NodeState;

/// After this long the owners of the remaining replicas treat the exit as a failure.
const HANDOFF_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// The driver and the listener must still run.
pub(crate) async fn hand_off_replicas(node: &Mutex<NodeState>) {
    let start_time = Instant::now();
    let wakers = node.lock().begin_handoff();
    wakers.into_iter().for_each(Waker::wake);
    loop {
        let replica_count = node.lock().count_pending_handoffs();
        if replica_count == 0 {
            return tracing::info!(duration = ?start_time.elapsed(), "handed off the replicas");
        }
        if start_time.elapsed() >= HANDOFF_TIMEOUT {
            return tracing::warn!(
                replica_count,
                "stopping without a handoff: the owner, etcd or another node is not available"
            );
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
