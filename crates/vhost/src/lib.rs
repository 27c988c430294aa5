//! The back end of a vhost-user-blk device. Its front end, such as QEMU, shares the guest's memory.
//!
//! A [`Device`] answers the front end's messages, and turns the requests in the guest's queues into
//! those of a session. [`protocol`] holds the layouts, which a driver can use too.
//!
//! Invariants:
//! - Guest memory is untrusted, and can change or shrink at any time. Each value is read once, and
//!   a write's data is copied before anything examines it.
//! - Guest memory alone shows which requests are unanswered. So any later process continues them,
//!   on this host or after a migration. See `ring`.
//! - A guest gets no error for a failure that can end. The request is repeated instead. The export
//!   decides whether a write may run again, from what `presence` has observed.
//! - A guest whose memory a migration may have left stale does not start. See `migration`.

mod channel;
mod device;
mod error;
mod event_signal;
mod executor;
mod log_marker;
mod mapping;
mod memory;
mod migration;
mod notifier;
mod presence;
pub mod protocol;
mod queue;
mod repetition;
mod replies;
mod request;
mod ring;
mod service;
mod state;
#[cfg(test)]
mod tests;

pub use device::Device;
pub use error::DeviceError;
pub use event_signal::prepare_signals;
pub use migration::{LogEvidence, LogState, MigrationDecisions, MigrationStatus};
pub use replies::ReplyQueue;
pub use service::Disk;
pub use state::DeviceState;
