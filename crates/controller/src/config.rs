//! The controller's settings.

use std::{
    net::{Ipv4Addr, SocketAddr},
    path::PathBuf,
    time::Duration,
};

use mirrorvol_core::id::Name;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The name in this controller's certificate.
    #[schemars(with = "String")]
    pub name: Name,
    /// The https://HOST:PORT of every etcd member.
    pub etcd_endpoints: Vec<String>,
    /// The directory with this controller's certificate, key and API token.
    pub credentials_dir: PathBuf,
    /// Serves HTTP on a loopback address, and HTTPS on any other.
    #[serde(default = "get_default_listen_address")]
    pub listen_address: SocketAddr,
    /// Serves HTTPS on a loopback address too, for a proxy that forwards connections unchanged.
    /// It is off because loopback traffic does not leave the host (journal/controller.md).
    #[serde(default)]
    pub loopback_https: bool,
    /// Serves /metrics and /health over HTTP.
    pub metrics_address: Option<SocketAddr>,
    /// The number of threads of the runtime.
    pub worker_threads: Option<usize>,
    /// Placement and repair.
    #[serde(default)]
    pub policy: Policy,
}

/// Give all controllers of a cluster the same values.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Policy {
    /// The sizes of a node's replicas may add up to this many times its capacity.
    pub overcommit_ratio: f64,
    /// How long a replica may be down, full or quarantined before it is replaced.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "String")]
    pub node_replacement_delay: Duration,
    /// How long a replica may be down while most nodes of its rack are down.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "String")]
    pub rack_replacement_delay: Duration,
    /// How long the set of usable nodes must be unchanged before replicas are rebalanced.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "String")]
    pub rebalance_delay: Duration,
    /// The time between two scrubs of a volume.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "String")]
    pub scrub_interval: Duration,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum PolicyError {
    #[error("policy.overcommit_ratio is {0}: set it to a positive number")]
    OvercommitRatio(f64),
    #[error("policy.rack_replacement_delay must be at least policy.node_replacement_delay")]
    RackDelay,
    #[error("the policy's delays must be at most 100 years")]
    DelayTooLong,
}

fn get_default_listen_address() -> SocketAddr {
    (Ipv4Addr::LOCALHOST, 7480).into()
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            overcommit_ratio: 2.0,
            node_replacement_delay: Duration::from_mins(30),
            rack_replacement_delay: Duration::from_hours(12),
            rebalance_delay: Duration::from_mins(1),
            scrub_interval: Duration::from_hours(14 * 24),
        }
    }
}

impl Policy {
    pub fn validate_values(&self) -> Result<(), PolicyError> {
        const MAX_DELAY: Duration = Duration::from_hours(100 * 366 * 24);
        if self.overcommit_ratio.is_nan() || self.overcommit_ratio <= 0.0 {
            Err(PolicyError::OvercommitRatio(self.overcommit_ratio))
        } else if self.rack_replacement_delay < self.node_replacement_delay {
            Err(PolicyError::RackDelay)
        } else if self.rack_replacement_delay.max(self.rebalance_delay) > MAX_DELAY {
            Err(PolicyError::DelayTooLong)
        } else {
            Ok(())
        }
    }
}
