//! The revocation list, the certificates in use, and the cluster's events.

use mirrorvol_core::id::Name;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

pub const MAX_EVENT_LIMIT: usize = 10_000;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Revocations {
    /// In hexadecimal. A certificate and the token that was issued with it have one serial number.
    pub serials: Vec<String>,
    /// The bytes of an X.509 revocation list in DER, or null if nothing is revoked.
    pub crl: Option<Vec<u8>>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SetRevocations {
    /// The bytes of an X.509 revocation list in DER, signed by the cluster's authority.
    pub crl: Vec<u8>,
    /// Accept the list even if it revokes the certificate of a running daemon.
    #[serde(default)]
    pub is_forced: bool,
    /// Unless `is_forced`, also refuse the list if it revokes the certificate of an open NBD connection.
    #[serde(default)]
    pub is_rotation: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CertificateUsage {
    /// The daemons that are registered in etcd.
    pub daemons: Vec<ServerUsage>,
    pub etcd_members: Vec<ServerUsage>,
    pub clients: Vec<ClientCertificate>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ServerUsage {
    /// A daemon's `ROLE/NAME`, or an etcd member's endpoint.
    pub name: String,
    /// Null for an etcd member that completes no handshake.
    pub certificate: Option<ServerCertificate>,
}

/// What a process uses for new connections.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ServerCertificate {
    /// In hexadecimal.
    pub serial: String,
    /// The common name of an authority.
    pub issuer: String,
    pub trusted_authorities: Vec<String>,
}

/// The certificate of an open NBD connection, or of an attached client that may reconnect.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ClientCertificate {
    /// In hexadecimal. It is `unknown` if the client has not connected since a rebuild.
    pub serial: String,
    /// The client's name, if `serial` is unknown. It may use any certificate of that name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub client_name: Option<String>,
    /// Who uses the certificate, as a clause.
    pub usage: String,
    /// How to end that use.
    pub remedy: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct EventQuery {
    pub limit: usize,
    /// The `cursor` of the last event that the caller has, or empty for the start. With it, the result
    /// is the events that were stored next, in that order.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub after: Option<String>,
}

impl Default for EventQuery {
    fn default() -> Self {
        Self { limit: 100, after: None }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ClusterEvent {
    /// A Unix time in milliseconds.
    pub time_millis: u64,
    /// The process that reported the event.
    #[schema(value_type = String)]
    pub source: Name,
    #[schema(value_type = Option<String>)]
    pub volume: Option<Name>,
    #[schema(value_type = Option<String>)]
    pub node: Option<Name>,
    /// The operator whose request caused the event.
    #[schema(value_type = Option<String>)]
    pub actor: Option<Name>,
    pub message: String,
    /// An opaque value for `after`.
    #[serde(default)]
    #[schema(required)]
    pub cursor: String,
}
