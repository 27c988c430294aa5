//! The storage node daemon: it connects `core::node::Node` to a disk, sockets and etcd.

mod cluster_format;
mod config;
mod daemon;
mod discarded_writes;
mod driver;
mod file_size_limit;
mod known_nodes;
mod metrics;
mod node_state;
mod planned_stop;
mod preparation;
mod publication;
mod requests;
mod space_reports;
mod status;
mod write_stages;

pub use config::{Config, ConfigError};
pub use daemon::{Error, run};
pub use mirrorvol_storage::{Backend, StorageConfig};
pub use status::RECOVERY_REASON;
