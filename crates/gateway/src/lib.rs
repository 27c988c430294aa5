//! The gateway daemon: it exports every volume over NBD, and owns one while a client uses it.

mod attachment_socket;
mod client_certificates;
mod config;
mod connection;
mod daemon;
mod export;
mod host_file;
mod limiter;
mod listener;
mod loopback_peer;
mod process;
mod quota;
mod refusal;
mod restoration;
mod snapshot_clients;
mod snapshot_export;
mod snapshot_sockets;
mod socket;
mod state_directory;
mod volume;
mod volume_list;

pub use config::{Config, TlsMode};
pub use daemon::{Error, run};
