//! The gateway's configuration.

use std::{net::SocketAddr, num::NonZeroU64, path::PathBuf, time::Duration};

use mirrorvol_core::{clones::CloneConfig, coordinator::CoordinatorConfig, id::Name};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// When clients of `nbd_address` must use STARTTLS with a certificate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum TlsMode {
    /// Unless the address is a loopback address, and the client runs as root or the gateway's user.
    #[default]
    Auto,
    Required,
    /// Whoever reaches the address can use every TCP attachment.
    Disabled,
}

impl TlsMode {
    pub fn is_required(
        self,
        address: SocketAddr,
        is_peer_privileged: impl FnOnce() -> bool,
    ) -> bool {
        match self {
            Self::Auto => !(address.ip().is_loopback() && is_peer_privileged()),
            Self::Required => true,
            Self::Disabled => false,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The gateway's name, as in its certificate.
    #[schemars(with = "String")]
    pub name: Name,
    /// The https://HOST:PORT of every etcd member.
    pub etcd_endpoints: Vec<String>,
    /// The directory with the gateway's certificate and key.
    pub credentials_dir: PathBuf,
    /// Where the gateway keeps the last acknowledged position of each volume. It must survive a
    /// restart of the host. Defaults to systemd's $STATE_DIRECTORY, or else to CREDENTIALS_DIR/state.
    pub state_dir: Option<PathBuf>,
    /// Where to serve /metrics and /health.
    pub metrics_address: Option<SocketAddr>,
    /// The threads of the control plane and of TLS handshakes.
    pub worker_threads: Option<usize>,
    /// The threads of the data path. Defaults to half of the cores, and at most 4.
    pub shard_count: Option<usize>,
    /// Poll instead of sleeping while a client sends one request at a time, without pauses. It
    /// takes one core, and applies only while at least half of 8 or more cores are idle.
    #[serde(default = "get_default_busy_polling")]
    pub busy_polling: bool,
    /// The path of a Unix socket for NBD clients. Its owner and group can use every volume.
    /// The sockets of `volume attach` are in the directory whose name adds ".d".
    pub nbd_socket: Option<PathBuf>,
    /// A TCP address for the clients of `volume attach --protocol nbd-tcp`.
    pub nbd_address: Option<SocketAddr>,
    /// Whether clients of nbd_address need STARTTLS and a certificate: auto (except root and the
    /// gateway's user on a loopback address), required or disabled.
    #[serde(default)]
    pub nbd_tls: TlsMode,
    /// Advertise NBD_FLAG_CAN_MULTI_CONN for read-only TCP exports.
    // It gives copy tools parallel connections. It is off because that gain was not measured. See
    // `journal/bugs/multi-conn-old-write.md`.
    #[serde(default)]
    pub tcp_multi_conn: bool,
    /// A TCP client whose host answers nothing for this long is disconnected.
    #[serde(default = "get_default_tcp_timeout", with = "humantime_serde")]
    #[schemars(with = "String")]
    pub tcp_timeout: Duration,
    /// A request that has waited this long for replicas fails with EIO.
    #[serde(default = "get_default_io_timeout", with = "humantime_serde")]
    #[schemars(with = "String")]
    pub io_timeout: Duration,
    /// The most bytes per second that this process copies from parents into all its clones together.
    /// `mirrorvol volume flatten` exempts a clone.
    #[serde(default = "get_default_clone_copy_rate")]
    pub clone_copy_bytes_per_second: NonZeroU64,
    /// The least time for which a replica must lag behind the others before it is ejected.
    #[serde(default = "get_default_eject_timeout", with = "humantime_serde")]
    #[schemars(with = "String")]
    pub eject_timeout: Duration,
    /// The most NBD and vhost-user connections. Further ones are closed at once.
    #[serde(default = "get_default_max_connections")]
    pub max_connections: usize,
}

fn get_default_busy_polling() -> bool {
    true
}

fn get_default_tcp_timeout() -> Duration {
    Duration::from_secs(30)
}

fn get_default_clone_copy_rate() -> NonZeroU64 {
    CloneConfig::default().copy_bytes_per_second
}

fn get_default_io_timeout() -> Duration {
    CoordinatorConfig::default().io_timeout
}

fn get_default_eject_timeout() -> Duration {
    CoordinatorConfig::default().eject_timeout
}

fn get_default_max_connections() -> usize {
    4096
}

impl Config {
    pub(crate) fn resolve_state_dir(&self) -> PathBuf {
        mirrorvol_wire::durable_file::resolve_state_dir(
            self.state_dir.clone(),
            &self.credentials_dir,
        )
    }

    /// Returns what is wrong with the configuration, if anything.
    pub fn find_problem(&self) -> Option<&'static str> {
        let valid_timeouts = Duration::from_millis(10)..=Duration::from_secs(7 * 24 * 3600);
        if self.nbd_socket.is_none() && self.nbd_address.is_none() {
            Some("set nbd_socket, nbd_address or both")
        } else if !(3..=3600).contains(&self.tcp_timeout.as_secs()) {
            Some("tcp_timeout must be between 3s and 1h")
        } else if !valid_timeouts.contains(&self.io_timeout) {
            Some("io_timeout must be between 10ms and 7days")
        } else if !valid_timeouts.contains(&self.eject_timeout) {
            Some("eject_timeout must be between 10ms and 7days")
        } else if !(1..=1_000_000).contains(&self.max_connections) {
            Some("max_connections must be between 1 and 1000000")
        } else {
            None
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tls_is_required_by_default_on_any_address_but_loopback() {
        let cases =
            [("127.0.0.1:1", false), ("[::1]:1", false), ("0.0.0.0:1", true), ("[::]:1", true)];
        for (address, expected) in cases {
            assert_eq!(TlsMode::default().is_required(address.parse().unwrap(), || true), expected);
            assert!(TlsMode::default().is_required(address.parse().unwrap(), || false));
        }
    }
}
