//! Runs [`mirrorvol_core::coordinator::Coordinator`]s against real nodes, etcd and time.
//!
//! An [`OwnerPool`] holds what a process's volumes share. It creates an [`OwnedVolume`] for each
//! takeover, and [`VolumeClients`] gives the connections' requests to each in turn.

mod client;
mod contention;
mod driver;
mod events;
mod metrics;
mod pool;
mod volume;
mod volume_load;

pub use client::VolumeClients;
pub use events::describe_availability;
pub use pool::{OwnerIdentity, OwnerPool};
pub use volume::{OwnedVolume, VolumeStatus};
