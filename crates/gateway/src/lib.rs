//! The gateway daemon: it exports volumes over NBD and vhost-user-blk, and owns one while a client uses it.

mod attached_exports;
mod client_certificates;
mod config;
mod connection;
mod daemon;
mod dirty_logs;
mod export;
mod former_fences;
mod forwarder;
mod host_table;
mod incoming_qemu;
mod limiter;
mod listener;
mod loopback_peer;
mod process;
mod provider;
mod quota;
mod refusal;
mod restart;
mod restoration;
mod snapshot_bindings;
mod snapshot_export;
mod snapshot_sockets;
mod socket;
mod suspension;
mod tcp_endpoint;
mod vhost_user;
mod volume;
mod volume_list;

pub use config::{Config, TlsMode};
pub use daemon::{Error, run};
pub use restart::request::{RestartError, restart_gateway};
