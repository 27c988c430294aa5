//! The gateway daemon: it exports every volume over NBD, and owns one while a client uses it.

mod admission;
mod attachment;
mod config;
mod connection;
mod daemon;
mod export;
mod limiter;
mod listener;
mod quota;
mod socket;
mod takeover;
mod volume_list;

pub use config::{Config, TlsMode};
pub use daemon::{Error, run};
