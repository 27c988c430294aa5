//! Attachments: the clients that may use a volume.

use mirrorvol_core::id::Name;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Protocol {
    #[default]
    NbdUnix,
    NbdTcp,
    VhostUser,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AttachmentStatus {
    pub id: String,
    #[schema(value_type = String)]
    pub gateway: Name,
    /// Who may connect, such as "process 4711".
    pub client: String,
    pub protocol: Protocol,
    pub is_read_only: bool,
    /// `volume attach` has created it. Otherwise a process has opened the volume by its name.
    pub is_explicit: bool,
    /// Null unless it is explicit, and its gateway has listened for it.
    pub uri: Option<String>,
    /// The socket's path in `uri`, on the gateway's host. Null for TCP.
    pub socket: Option<String>,
    /// The export's name in `uri`. Null for vhost-user.
    pub export: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AttachVolume {
    #[schema(value_type = String)]
    pub gateway: Name,
    #[serde(default)]
    pub protocol: Protocol,
    #[serde(default)]
    pub is_read_only: bool,
    /// Adds it beside the attachments of another gateway, for a live migration.
    #[serde(default)]
    pub is_migration: bool,
    /// For `nbd-unix` and `vhost-user`, the only user besides root that can connect. Null means the
    /// gateway's user and group.
    pub owner_uid: Option<u32>,
    /// For `nbd-tcp`, the name in the only certificate that can connect. Null means loopback clients
    /// without TLS.
    #[schema(value_type = Option<String>)]
    pub certificate: Option<Name>,
    /// Up to 16 hexadecimal digits. A repetition with the same id changes nothing, and the id of an
    /// ended attachment makes its URI valid again. Null means a random id.
    pub id: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct EvacuatedGateway {
    /// The volumes that had an attachment on the gateway.
    pub volume_count: usize,
    pub snapshot_attachment_count: usize,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DetachVolume {
    /// The id of the attachment to end. The default is all attachments.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub attachment: Option<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DeleteVolume {
    /// Delete a volume that is attached or has snapshots too, and end its attachments.
    pub force: bool,
}
