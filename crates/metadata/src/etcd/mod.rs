//! A client for the part of etcd's v3 gRPC API that the schema needs.

pub mod batch;
pub mod connections;
pub mod connector;
pub mod membership;
pub mod messages;
pub mod precondition;
pub mod probe;
pub mod regression;
pub mod release;
pub mod subscribers;
pub mod survey;
pub mod terms;
pub mod transport;
pub mod watch_stream;

use std::time::{Duration, SystemTime};

pub use mirrorvol_wire::add_jitter;
use tokio::time::Instant;

/// At the design point about 20 processes renew their leases in each slot.
const SLOT_DURATION: Duration = Duration::from_millis(50);

/// Rounds the `time` of a periodic request down to a slot of the wall clock, which the fleet shares.
/// etcd's cost is mostly wake-ups and Raft rounds, and simultaneous requests share both.
/// See `journal/etcd-load.md`.
pub fn align_to_slot(time: Instant) -> Instant {
    let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
        + time.saturating_duration_since(Instant::now());
    time - Duration::from_nanos((unix_time.as_nanos() % SLOT_DURATION.as_nanos()) as u64)
}
