//! The machine on which a node runs.

use std::{
    net::{SocketAddr, UdpSocket},
    time::Duration,
};

use futures_util::future::join_all;
use mirrorvol_core::id::Name;
use tokio::{net::lookup_host, time::timeout};
use tonic::transport::Uri;

use crate::NodeRegistration;

const LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);
/// `PROC_UTS_INIT_INO` of Linux.
const INITIAL_UTS_NAMESPACE_INODE: u64 = 0xEFFF_FFFE;

#[derive(Clone, Debug, PartialEq)]
pub struct Host {
    pub name: Name,
    /// False only if every etcd endpoint is known to belong to another machine.
    pub may_run_etcd: bool,
}

impl Host {
    /// Without `configured_name`, it takes the kernel's host name, or else `node`.
    pub async fn detect(
        configured_name: Option<Name>,
        node: &Name,
        etcd_endpoints: &[String],
    ) -> Self {
        let uts_inode = rustix::fs::stat("/proc/self/ns/uts").ok().map(|status| status.st_ino);
        Self::detect_in_namespace(configured_name, node, etcd_endpoints, uts_inode).await
    }

    async fn detect_in_namespace(
        configured_name: Option<Name>,
        node: &Name,
        etcd_endpoints: &[String],
        uts_inode: Option<u64>,
    ) -> Self {
        // A container has neither the name nor the addresses of its machine.
        let is_machine_unknown =
            configured_name.is_none() && uts_inode != Some(INITIAL_UTS_NAMESPACE_INODE);
        let name = configured_name
            .or_else(|| parse_host_name(rustix::system::uname().nodename().to_str().ok()?))
            .unwrap_or_else(|| node.clone());
        let may_run_etcd =
            is_machine_unknown || may_run_etcd(etcd_endpoints, &name, is_address_local).await;
        Self { name, may_run_etcd }
    }
}

impl NodeRegistration {
    /// Returns whether the etcd `endpoint` names this node's host, or the host of its address.
    pub fn is_on_machine_of(&self, endpoint: &str) -> bool {
        parse_address_host(endpoint).is_some_and(|endpoint_host| {
            self.host.as_ref().is_some_and(|host| is_host_named(&endpoint_host, &host.name))
                || parse_address_host(&self.address) == Some(endpoint_host)
        })
    }
}

/// Returns the host of the URL or `HOST:PORT` in `address`.
fn parse_address_host(address: &str) -> Option<String> {
    Some(address.parse::<Uri>().ok()?.host()?.trim_matches(['[', ']']).into())
}

/// Returns whether `address_host` is the name of `host`, with or without a domain.
fn is_host_named(address_host: &str, host: &Name) -> bool {
    address_host == host.as_str() || parse_host_name(address_host).as_ref() == Some(host)
}

/// Returns the first label of `text`, unless that is invalid or identifies no machine.
fn parse_host_name(text: &str) -> Option<Name> {
    text.split('.').next().filter(|&label| label != "localhost")?.parse().ok()
}

async fn may_run_etcd(endpoints: &[String], host: &Name, is_local: fn(SocketAddr) -> bool) -> bool {
    let checks = endpoints.iter().map(|endpoint| is_endpoint_local(endpoint, host, is_local));
    join_all(checks).await.iter().any(|result| result.unwrap_or(true))
}

/// Returns `None` if the endpoint's addresses are unknown. It sends nothing to the endpoint.
async fn is_endpoint_local(
    endpoint: &str,
    host: &Name,
    is_local: fn(SocketAddr) -> bool,
) -> Option<bool> {
    let endpoint_host = parse_address_host(endpoint)?;
    // A node in a container lacks the addresses of its machine.
    if is_host_named(&endpoint_host, host) {
        return Some(true);
    }
    let mut addresses =
        timeout(LOOKUP_TIMEOUT, lookup_host((endpoint_host, 0))).await.ok()?.ok()?;
    Some(addresses.any(is_local))
}

fn is_address_local(address: SocketAddr) -> bool {
    UdpSocket::bind(address)
        .err()
        .is_none_or(|it| it.kind() != std::io::ErrorKind::AddrNotAvailable)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn default_name_is_the_first_label_of_a_distinctive_host_name() {
        assert_eq!(parse_host_name("m5.example.com").unwrap().as_str(), "m5");
        for text in ["localhost", "localhost.localdomain", "(none)", ""] {
            assert_eq!(parse_host_name(text), None, "{text}");
        }
    }

    #[tokio::test]
    async fn container_excludes_etcd_only_with_the_name_of_its_machine() {
        let (endpoints, node) = (["https://192.0.2.1:2379".into()], "node".parse().unwrap());
        for (host, uts_inode, expected) in [
            (None, Some(INITIAL_UTS_NAMESPACE_INODE), false),
            (None, Some(0xF000_0100), true),
            (None, None, true),
            ("m5".parse().ok(), Some(0xF000_0100), false),
        ] {
            let actual = Host::detect_in_namespace(host, &node, &endpoints, uts_inode).await;
            assert_eq!(actual.may_run_etcd, expected, "uts_inode={uts_inode:?}");
        }
    }

    #[tokio::test]
    async fn etcd_is_excluded_only_if_every_endpoint_is_known_to_be_remote() {
        assert!(is_address_local(([127, 0, 0, 1], 0).into()));
        let is_local = |address: SocketAddr| address.ip() == std::net::Ipv4Addr::LOCALHOST;
        for (endpoints, expected) in [
            (["https://127.0.0.2:2379", "https://127.0.0.3:2379"], false),
            (["https://127.0.0.2:2379", "https://127.0.0.1:2379"], true),
            (["https://127.0.0.2:2379", "https://m5.example.com:2379"], true),
            (["https://127.0.0.2:2379", "not a URI"], true),
        ] {
            let (endpoints, host) = (endpoints.map(String::from), "m5".parse().unwrap());
            assert_eq!(may_run_etcd(&endpoints, &host, is_local).await, expected, "{endpoints:?}");
        }
    }
}
