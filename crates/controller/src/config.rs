//! The controller's settings.

use std::{
    net::{Ipv4Addr, SocketAddr},
    num::NonZeroU64,
    path::PathBuf,
};

use mirrorvol_core::{clones::CloneConfig, id::Name};
use mirrorvol_policy::settings::Policy;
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
    /// Where the controller keeps the cluster's format. Defaults to systemd's $STATE_DIRECTORY, or
    /// else to CREDENTIALS_DIR/state.
    pub state_dir: Option<PathBuf>,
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
    /// The most bytes per second that this process copies from parents into all its clones together.
    /// `mirrorvol volume flatten` exempts a clone.
    #[serde(default = "get_default_clone_copy_rate")]
    pub clone_copy_bytes_per_second: NonZeroU64,
    /// Placement and repair.
    #[serde(default)]
    pub policy: Policy,
}

fn get_default_clone_copy_rate() -> NonZeroU64 {
    CloneConfig::default().copy_bytes_per_second
}

fn get_default_listen_address() -> SocketAddr {
    (Ipv4Addr::LOCALHOST, 7480).into()
}
