//! The machine on which a node runs.

use std::{
    net::{SocketAddr, UdpSocket},
    time::Duration,
};

use futures_util::future::join_all;
use mirrorvol_core::id::Name;
use tokio::{net::lookup_host, time::timeout};
use tonic::transport::Uri;

const LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);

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
        let name = configured_name
            .or_else(|| parse_host_name(rustix::system::uname().nodename().to_str().ok()?))
            .unwrap_or_else(|| node.clone());
        let may_run_etcd = may_run_etcd(etcd_endpoints, &name, is_address_local).await;
        Self { name, may_run_etcd }
    }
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
    let uri: Uri = endpoint.parse().ok()?;
    let endpoint_host = uri.host()?.trim_matches(['[', ']']);
    // A node in a container lacks the addresses of its machine.
    if endpoint_host == host.as_str() || parse_host_name(endpoint_host).as_ref() == Some(host) {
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
