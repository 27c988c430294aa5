//! The node's configuration.

use std::{
    net::{Ipv4Addr, SocketAddr},
    path::PathBuf,
    time::{Duration, UNIX_EPOCH},
};

use mirrorvol_core::{
    id::Name,
    node::{NodeConfig, Pacing},
};
use mirrorvol_storage::{Backend, MIN_LOG_BYTES, MIN_OVERLAY_BYTES, StorageConfig};
use serde::{Deserialize, Serialize};

const DEFAULT_PORT: u16 = 7810;
const MIN_RESYNC_BYTES_PER_SECOND: u64 = 1 << 20;

#[derive(Clone, Debug, Serialize, Deserialize, schemars::JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// This node's name, as in its certificate.
    #[schemars(with = "String")]
    pub name: Name,
    /// The failure domain. A volume's replicas are in different racks.
    #[schemars(with = "String")]
    pub rack: Name,
    /// The machine, as a target of maintenance and drains. Defaults to the host name up to its first dot.
    #[schemars(with = "Option<String>")]
    pub host: Option<Name>,
    /// The directory of all durable state. It is created if it is missing.
    pub data_dir: PathBuf,
    /// The URLs of the etcd members.
    pub etcd_endpoints: Vec<String>,
    /// The directory of this node's certificate and key.
    pub credentials_dir: PathBuf,
    /// The address on which gateways, controllers and other nodes connect.
    #[serde(default = "get_default_listen_address")]
    pub listen_address: SocketAddr,
    /// The `HOST:PORT` that other processes connect to. Defaults to the bound address.
    pub advertised_address: Option<String>,
    /// The address of `/metrics` and `/health`.
    pub metrics_address: Option<SocketAddr>,
    /// The threads of the control plane and of TLS handshakes.
    pub worker_threads: Option<usize>,
    /// Ignored: a node adds threads when its load needs them.
    pub shard_count: Option<usize>,
    /// Poll instead of sleeping while a client sends one request at a time, without pauses. It
    /// takes one core, and applies only while at least half of 8 or more cores are idle.
    #[serde(default = "get_default_busy_polling")]
    pub busy_polling: bool,
    /// The size of the write-ahead log. Defaults to 512MiB. An existing log keeps its size.
    pub log_bytes: Option<u64>,
    /// The most logged data that is held in memory until it is applied to the images. Defaults to 320MiB.
    pub memory_bytes: Option<u64>,
    /// The capacity that placement assumes. Defaults to the size of `data_dir`'s file system.
    pub capacity_bytes: Option<u64>,
    /// Limits the free space in which no block is allocated, which is 5% of the file system.
    pub max_margin_bytes: Option<u64>,
    /// The foreground write p99 that background I/O yields to. Defaults to 10ms.
    #[serde(default, with = "humantime_serde")]
    #[schemars(with = "Option<String>")]
    pub latency_target: Option<Duration>,
    /// Gives background I/O a predictable rate. It is off because a fixed rate is either slower
    /// or more disruptive than feedback. Set it for links that are billed, or shared with other
    /// traffic. See `journal/resync-pacing.md`.
    pub resync_bytes_per_second: Option<u64>,
    /// `auto`, `io-uring` or `thread-pool`.
    #[serde(default)]
    #[schemars(with = "String")]
    pub disk_backend: Backend,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum ConfigError {
    #[error("listen_address {0} is a wildcard: set advertised_address to this node's HOST:PORT")]
    MissingAdvertisedAddress(SocketAddr),
    #[error("invalid advertised_address {0:?}: use the HOST:PORT at which others reach this node")]
    InvalidAdvertisedAddress(String),
    #[error("latency_target and resync_bytes_per_second are both set: remove one")]
    ConflictingPacing,
    #[error("latency_target is {0:?}: use a value between 100us and 60s")]
    InvalidLatencyTarget(Duration),
    #[error("resync_bytes_per_second is {0}: use at least {MIN_RESYNC_BYTES_PER_SECOND}")]
    InvalidResyncRate(u64),
    #[error("capacity_bytes is 0: use a positive size, or drain the node")]
    ZeroCapacity,
    #[error("{key} is {size_bytes}: use at least {} MiB", minimum_bytes >> 20)]
    SizeTooSmall { key: &'static str, size_bytes: u64, minimum_bytes: u64 },
}

fn get_default_busy_polling() -> bool {
    true
}

fn get_default_listen_address() -> SocketAddr {
    (Ipv4Addr::LOCALHOST, DEFAULT_PORT).into()
}

impl Config {
    pub fn validate_values(&self) -> Result<(), ConfigError> {
        for (key, size_bytes, minimum_bytes) in [
            ("log_bytes", self.log_bytes, MIN_LOG_BYTES),
            ("memory_bytes", self.memory_bytes, MIN_OVERLAY_BYTES),
        ] {
            if let Some(size_bytes) = size_bytes.filter(|&size_bytes| size_bytes < minimum_bytes) {
                return Err(ConfigError::SizeTooSmall { key, size_bytes, minimum_bytes });
            }
        }
        let has_host_and_port = |address: &str| {
            let (host, port) = address.rsplit_once(':').unwrap_or_default();
            let is_wildcard = address.parse().is_ok_and(|it: SocketAddr| it.ip().is_unspecified());
            let is_host = !host.is_empty() && !host.contains(['/', ' ']) && !is_wildcard;
            is_host && port.parse::<u16>().is_ok_and(|port| port != 0)
        };
        match &self.advertised_address {
            Some(address) if !has_host_and_port(address) => {
                Err(ConfigError::InvalidAdvertisedAddress(address.clone()))
            }
            None if self.listen_address.ip().is_unspecified() => {
                Err(ConfigError::MissingAdvertisedAddress(self.listen_address))
            }
            _ if self.capacity_bytes == Some(0) => Err(ConfigError::ZeroCapacity),
            _ => self.build_node_config().map(drop),
        }
    }

    pub(crate) fn build_node_config(&self) -> Result<NodeConfig, ConfigError> {
        let valid_targets = Duration::from_micros(100)..=Duration::from_secs(60);
        let defaults = NodeConfig::default();
        let pacing = match (self.latency_target, self.resync_bytes_per_second) {
            (None, None) => defaults.pacing,
            (Some(latency_target), None) if valid_targets.contains(&latency_target) => {
                Pacing::Feedback { latency_target }
            }
            (None, Some(bytes_per_second @ MIN_RESYNC_BYTES_PER_SECOND..)) => {
                Pacing::FixedRate { bytes_per_second }
            }
            (Some(target), None) => return Err(ConfigError::InvalidLatencyTarget(target)),
            (None, Some(rate)) => return Err(ConfigError::InvalidResyncRate(rate)),
            (Some(_), Some(_)) => return Err(ConfigError::ConflictingPacing),
        };
        let unix_time_origin = UNIX_EPOCH.elapsed().unwrap_or_default();
        Ok(NodeConfig { pacing, unix_time_origin, ..defaults })
    }

    pub(crate) fn build_storage_config(&self) -> StorageConfig {
        let defaults = StorageConfig::default();
        StorageConfig {
            log_bytes: self.log_bytes.unwrap_or(defaults.log_bytes),
            max_margin_bytes: self.max_margin_bytes.unwrap_or(defaults.max_margin_bytes),
            overlay_bytes: self.memory_bytes.unwrap_or(defaults.overlay_bytes),
            ..defaults
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const REQUIRED_KEYS: &str =
        "name = 'a'\nrack = 'r'\ndata_dir = 'd'\netcd_endpoints = []\ncredentials_dir = 'c'\n";

    fn parse_config(extra_keys: &str) -> Config {
        toml::from_str(&format!("{REQUIRED_KEYS}{extra_keys}")).unwrap()
    }

    #[test]
    fn defaults_are_valid_and_listen_on_loopback() {
        let config = parse_config("");
        assert_eq!(config.validate_values(), Ok(()));
        assert!(config.listen_address.ip().is_loopback());
    }

    #[test]
    fn invalid_value_is_named_in_error() {
        for (extra_keys, expected_text) in [
            ("listen_address = '0.0.0.0:1'", "set advertised_address"),
            ("advertised_address = 'host'", "invalid advertised_address"),
            ("advertised_address = '0.0.0.0:7810'", "invalid advertised_address"),
            ("advertised_address = '[::]:7810'", "invalid advertised_address"),
            ("advertised_address = 'https://store-4:7810'", "invalid advertised_address"),
            ("latency_target = '0s'", "latency_target is 0"),
            ("resync_bytes_per_second = 1", "resync_bytes_per_second is 1"),
            ("latency_target = '1ms'\nresync_bytes_per_second = 9000000", "both set"),
            ("memory_bytes = 0", "memory_bytes is 0: use at least 1 MiB"),
            ("log_bytes = 512", "log_bytes is 512"),
            ("capacity_bytes = 0", "capacity_bytes is 0"),
        ] {
            let error = parse_config(extra_keys).validate_values().unwrap_err().to_string();
            assert!(error.contains(expected_text), "{error}");
        }
    }
}
