//! Runs [`mirrorvol_core::coordinator::Coordinator`]s against real nodes, etcd and time.
//!
//! An [`OwnerPool`] holds what a shard's volumes share. It creates an [`OwnedVolumeHandle`] for each
//! takeover, and [`VolumeClients`] gives the connections' requests to each in turn.

mod ancestor;
mod client;
mod driver;
mod ended_owners;
mod events;
mod latency_reporter;
mod metrics;
mod parent_cache;
mod parent_reader;
mod pool;
mod process;
mod reconnection;
mod record_lookup;
mod replica_selector;
mod revocation_exchange;
mod saved_acked_positions;
mod slow_nodes;
mod snapshot_cache;
mod snapshot_reader;
mod timer;
mod volume;
mod volume_load;

pub use client::VolumeClients;
pub use events::describe_availability;
pub use parent_reader::ParentReader;
pub use pool::OwnerPool;
pub use process::{OwnerIdentity, OwnerProcess};
pub use record_lookup::find_record;
pub use saved_acked_positions::SavedAckedPositions;
pub use snapshot_reader::{SnapshotReader, build_runs};
pub use volume::{OwnedVolumeHandle, VolumeStatus};
