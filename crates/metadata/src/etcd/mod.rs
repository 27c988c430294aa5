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

use std::time::Duration;

/// Returns a random duration between a half and one and a half of `mean`, so that processes that
/// failed together do not retry together.
pub fn add_jitter(mean: Duration) -> Duration {
    mean.mul_f64(0.5 + fastrand::f64())
}
