//! The gateway's TCP address as its clients see it, and how they authenticate there.

use std::{
    net::{Ipv6Addr, SocketAddr},
    sync::Arc,
};

use mirrorvol_nbd::{TlsAcceptor, TlsOffer};
use mirrorvol_wire::{Credentials, CredentialsError};
use tokio::net::TcpStream;

use crate::{config::TlsMode, loopback_peer::is_peer_privileged};

pub struct TcpEndpoint {
    mode: TlsMode,
    bound_address: SocketAddr,
    acceptor: TlsAcceptor,
    /// The `HOST:PORT` of the attachments' URIs.
    pub client_address: String,
}

/// A TLS client verifies its host against `certificate_hosts`, and cannot connect to a wildcard.
fn format_client_address(
    bound: SocketAddr,
    certificate_hosts: &[String],
    host_name: &str,
) -> String {
    let bound_host = bound.ip().to_string();
    let host = match certificate_hosts.first() {
        _ if bound.ip().is_loopback() || certificate_hosts.contains(&bound_host) => &bound_host,
        Some(host) => host,
        None if bound.ip().is_unspecified() => host_name,
        None => &bound_host,
    };
    match host.parse::<Ipv6Addr>() {
        Ok(_) => format!("[{host}]:{}", bound.port()),
        Err(_) => format!("{host}:{}", bound.port()),
    }
}

impl TcpEndpoint {
    pub fn new(
        mode: TlsMode,
        bound_address: SocketAddr,
        credentials: &Credentials,
    ) -> Result<Self, CredentialsError> {
        let acceptor = Arc::new(credentials.build_server_config()).into();
        let host_name = rustix::system::uname().nodename().to_string_lossy().into_owned();
        let client_address =
            format_client_address(bound_address, &credentials.read_hosts()?, &host_name);
        Ok(Self { mode, bound_address, acceptor, client_address })
    }

    /// Fails if no client could use an attachment that `has_certificate`, or lacks one.
    pub fn check_authentication(&self, has_certificate: bool) -> Result<(), &'static str> {
        if has_certificate && self.mode == TlsMode::Disabled {
            Err("its nbd_tls is disabled; change that, or omit --certificate")
        } else if !has_certificate && self.mode.is_required(self.bound_address, || true) {
            Err("its nbd_address requires TLS; name the client's certificate with --certificate")
        } else {
            Ok(())
        }
    }

    pub fn select_tls_offer(&self, stream: &TcpStream) -> Option<TlsOffer> {
        let report_error = |error: &_| tracing::warn!(%error, "cannot identify a local client");
        let check_peer = || is_peer_privileged(stream).inspect_err(report_error).unwrap_or(false);
        let is_required = self.mode.is_required(self.bound_address, check_peer);
        (self.mode != TlsMode::Disabled)
            .then(|| TlsOffer { acceptor: self.acceptor.clone(), is_required })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn client_address_is_one_that_the_certificate_names() {
        let cases: [(_, &[&str], _); 6] = [
            ("127.0.0.1:9", &["store"], "127.0.0.1:9"),
            ("10.0.0.3:9", &["store", "10.0.0.3"], "10.0.0.3:9"),
            ("10.0.0.3:9", &["store"], "store:9"),
            ("10.0.0.3:9", &[], "10.0.0.3:9"),
            ("[::]:9", &["fd00::3"], "[fd00::3]:9"),
            ("0.0.0.0:9", &[], "machine:9"),
        ];
        for (bound, hosts, expected) in cases {
            let hosts = Vec::from_iter(hosts.iter().map(|host| host.to_string()));
            assert_eq!(format_client_address(bound.parse().unwrap(), &hosts, "machine"), expected);
        }
    }
}
