//! Runs [`mirrorvol_core::coordinator::Coordinator`]s against real nodes, etcd and time.
//!
//! An [`OwnerPool`] holds what a process's volumes share. It creates an [`OwnedVolume`] for each
//! takeover, and a [`VolumeClient`] submits one connection's I/O to that.

mod client;
mod contention;
mod driver;
mod events;
mod metrics;
mod pool;
mod volume;

pub use client::{ClientConnection, SubmitError, VolumeClient};
pub use events::describe_availability;
pub use pool::{OwnerIdentity, OwnerPool};
pub use volume::{OwnedVolume, VolumeStatus};
