//! The cluster, role and name that a certificate asserts.
//!
//! They form one URI subject alternative name, `mirrorvol://CLUSTER/ROLE/NAME`. A DNS name would
//! not do: it is case-insensitive, and not every `Name` is a valid label.

use std::{fmt, str::FromStr};

use mirrorvol_core::id::{ClusterId, Name};
use rustls::pki_types::{CertificateDer, ServerName};
use serde::{Deserialize, Serialize};

use super::CredentialsError;

const URI_PREFIX: &str = "mirrorvol://";

/// A DNS name in the certificate of every role that may use etcd, for etcd's
/// `--client-cert-allowed-hostname`. Viewers and NBD clients lack it.
pub const METADATA_CLIENT_HOST_NAME: &str = "metadata-client.mirrorvol.internal";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    Node,
    Gateway,
    Controller,
    Operator,
    /// May only query the HTTP API, and read no volume's data.
    Viewer,
    Etcd,
    NbdClient,
}

impl Role {
    pub const ALL: [Self; 7] = [
        Self::Node,
        Self::Gateway,
        Self::Controller,
        Self::Operator,
        Self::Viewer,
        Self::Etcd,
        Self::NbdClient,
    ];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Node => "node",
            Self::Gateway => "gateway",
            Self::Controller => "controller",
            Self::Operator => "operator",
            Self::Viewer => "viewer",
            Self::Etcd => "etcd",
            Self::NbdClient => "nbd-client",
        }
    }

    /// Returns the DNS name that every certificate of this role has.
    pub fn get_host_name(self) -> String {
        format!("{self}.mirrorvol.internal")
    }

    /// Returns the TLS server name that accepts any server of this role, at any address.
    pub fn get_server_name(self) -> ServerName<'static> {
        self.get_host_name().try_into().expect("a role's host name is a valid DNS name")
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

impl FromStr for Role {
    type Err = CredentialsError;

    fn from_str(text: &str) -> Result<Self, CredentialsError> {
        let role = Self::ALL.into_iter().find(|role| role.as_str() == text);
        role.ok_or_else(|| CredentialsError::UnknownRole(text.into()))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Identity {
    pub cluster_id: ClusterId,
    pub role: Role,
    pub name: Name,
}

impl Identity {
    /// Returns the identity of the peer of a completed handshake, which verified its certificate.
    pub fn from_peer(connection: &rustls::CommonState) -> Option<Self> {
        Self::from_certificate(connection.peer_certificates()?.first()?)
    }

    pub(super) fn from_certificate(certificate: &CertificateDer) -> Option<Self> {
        let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
        let path = certificate.valid_uri_names().find_map(|uri| uri.strip_prefix(URI_PREFIX))?;
        let mut parts = path.splitn(3, '/');
        Some(Self {
            cluster_id: ClusterId(u64::from_str_radix(parts.next()?, 16).ok()?),
            role: parts.next()?.parse().ok()?,
            name: parts.next()?.parse().ok()?,
        })
    }

    pub(super) fn to_uri(&self) -> String {
        format!("{URI_PREFIX}{}/{}/{}", self.cluster_id, self.role, self.name)
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{} {} of cluster {}", self.role, self.name, self.cluster_id)
    }
}
