//! A node's storage: one write-ahead log, and a raw image and a checksum table for each replica.
//!
//! [`Engine`] implements `mirrorvol_core::store::Store`. It is deterministic and does its I/O
//! through the [`Disk`] trait, so the daemon ([`FileDisk`]) and the simulator run the same code.
//! `docs/internals/disk-format.md` describes the files and the order in which they change.

mod arena;
mod backend;
mod buffer;
mod checkpoint;
mod config;
mod disk;
mod engine;
mod format;
mod index;
mod job;
mod log;
mod overlay;
mod read;
mod recovery;
mod replicas;
#[cfg(feature = "simulation")]
pub mod simulated;
mod space;
mod staging;
mod table;
mod traffic;

pub use backend::{Backend, DirectoryError, FileDisk, PinnedDirectory, get_image_path};
pub use config::{ConfigError, MIN_LOG_BYTES, MIN_OVERLAY_BYTES, StorageConfig};
pub use disk::{Completion, Disk, DiskBatch, DiskError, FileId, Operation, OperationId, Segment};
pub use engine::{Engine, ShutdownError, StorageStatistics};
pub use format::NodeIdentity;
pub use recovery::{Fault, OpenError, RecoveryReport};
#[cfg(feature = "simulation")]
pub use simulated::SimulatedDisk;
pub use staging::BlockStager;
pub use traffic::{DiskTraffic, FileTraffic};
