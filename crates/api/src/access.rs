//! The revocation list and the cluster's events.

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

#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct EventQuery {
    pub limit: usize,
}

impl Default for EventQuery {
    fn default() -> Self {
        Self { limit: 100 }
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
}
