//! TLS connections to one etcd member, which end when its certificate is revoked.

use std::{
    collections::BTreeSet,
    io,
    net::{Shutdown, SocketAddr},
    os::fd::AsFd,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use mirrorvol_wire::{
    Role, connect_to_any_address,
    credentials::{AuthorityName, CertificateSummary, Credentials, Revocations, TrustProbe},
    resolve_host,
};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};
use tokio_rustls::{TlsConnector, client::TlsStream};
use tokio_util::{io::InspectReader, task::AbortOnDropHandle};
use tonic::transport::Uri;

use super::connections::enable_keepalive;

pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);
const MAX_METRICS_BYTES: u64 = 16 << 20;

#[derive(Debug, thiserror::Error)]
#[error(
    "the member's certificate is revoked; run `mirrorvol credentials renew --dir DIR etcd/NAME`, \
    and install the new files"
)]
pub struct RevokedMember;

pub type MemberCertificate = (CertificateSummary, BTreeSet<AuthorityName>);

#[derive(Clone)]
pub struct Connector {
    address: (String, u16),
    tls_connector: TlsConnector,
    /// Offers no ALPN protocol, which selects HTTP/1.
    metrics_connector: TlsConnector,
    revocations: Arc<Revocations>,
    /// The last attempt to connect ended with a revoked certificate.
    is_revoked: Arc<AtomicBool>,
}

impl Connector {
    /// Returns `None` unless `uri` is `https://HOST:PORT`.
    pub fn new(uri: &Uri, credentials: &Credentials) -> Option<Self> {
        if uri.scheme_str() != Some("https") || uri.path() != "/" {
            return None;
        }
        let mut tls_config = credentials.build_client_config();
        tls_config.alpn_protocols = vec![b"h2".to_vec()];
        Some(Self {
            address: (uri.host()?.trim_matches(['[', ']']).to_owned(), uri.port_u16()?),
            tls_connector: Arc::new(tls_config).into(),
            metrics_connector: Arc::new(credentials.build_client_config()).into(),
            revocations: credentials.get_revocations().clone(),
            is_revoked: Arc::default(),
        })
    }

    pub async fn resolve_addresses(&self) -> io::Result<Vec<SocketAddr>> {
        resolve_host(&self.address.0, self.address.1).await
    }

    /// Fails if the last attempt to connect found the member's certificate revoked.
    pub fn check_revocation(&self) -> Result<(), RevokedMember> {
        if self.is_revoked.load(Relaxed) { Err(RevokedMember) } else { Ok(()) }
    }

    pub async fn open_stream(&self) -> io::Result<impl AsyncRead + AsyncWrite + use<>> {
        let result = self.complete_handshake(&self.tls_connector).await;
        let is_revoked =
            result.as_ref().is_ok_and(|(_, certificate)| self.revocations.is_revoked(certificate));
        self.is_revoked.store(is_revoked, Relaxed);
        if is_revoked {
            return Err(io::Error::other(RevokedMember));
        }
        let (stream, certificate) = result?;
        let socket = std::net::TcpStream::from(stream.get_ref().0.as_fd().try_clone_to_owned()?);
        let revocations = self.revocations.clone();
        let shutdown_task = AbortOnDropHandle::new(tokio::spawn(async move {
            revocations.wait_for_revocation(certificate).await;
            socket.shutdown(Shutdown::Both)
        }));
        // The callback only owns the task.
        Ok(InspectReader::new(stream, move |_| _ = &shutdown_task))
    }

    /// Returns the certificate that the member presents to a new connection, if it accepts one, and
    /// the authorities that it trusts.
    pub async fn probe_certificate(&self) -> Option<MemberCertificate> {
        let mut config = rustls::ClientConfig::clone(self.tls_connector.config());
        let probe = TrustProbe::install(&mut config);
        let connector = Arc::new(config).into();
        let result = timeout(CONNECT_TIMEOUT, self.complete_handshake(&connector)).await;
        Some((result.ok()?.ok()?.1, probe.get_authorities()))
    }

    /// Returns the member's HTTP response to `GET /metrics`, from a new connection.
    pub async fn read_metrics(&self) -> io::Result<String> {
        let (mut stream, certificate) = self.complete_handshake(&self.metrics_connector).await?;
        if self.revocations.is_revoked(&certificate) {
            return Err(io::Error::other(RevokedMember));
        }
        // The response to HTTP/1.0 is not chunked, and ends with the connection.
        stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await?;
        stream.flush().await?;
        let mut response = String::new();
        stream.take(MAX_METRICS_BYTES).read_to_string(&mut response).await?;
        Ok(response)
    }

    async fn complete_handshake(
        &self,
        connector: &TlsConnector,
    ) -> io::Result<(TlsStream<TcpStream>, CertificateSummary)> {
        let stream = connect_to_any_address(&self.resolve_addresses().await?).await?;
        stream.set_nodelay(true)?;
        enable_keepalive(&stream)?;
        let stream = connector.connect(Role::Etcd.get_server_name(), stream).await?;
        let certificate =
            CertificateSummary::from_peer(stream.get_ref().1).ok_or(io::ErrorKind::InvalidData)?;
        Ok((stream, certificate))
    }
}
