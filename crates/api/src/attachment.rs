//! Attachments: the clients that may use a volume, and those that have lost it.

use mirrorvol_core::id::Name;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AttachmentStatus {
    pub id: String,
    #[schema(value_type = String)]
    pub gateway: Name,
    /// A description of the client, such as "process 4711".
    pub client: String,
    pub is_read_only: bool,
    /// The client is listed among the fenced ones, but may still reconnect and resume.
    #[serde(default)]
    pub is_suspended: bool,
    /// Valid on the gateway's host. Null for a client that opened the volume by its name.
    pub uri: Option<String>,
    /// The socket's path in `uri`.
    pub socket: Option<String>,
    /// The export's name in `uri`.
    pub export: Option<String>,
}

impl crate::VolumeStatus {
    /// Returns the attached and the suspended clients.
    pub fn iter_clients(&self) -> impl Iterator<Item = &AttachmentStatus> {
        self.attachments.iter().chain(self.fenced_clients.iter().filter(|it| it.is_suspended))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AttachVolume {
    #[schema(value_type = String)]
    pub gateway: Name,
    #[serde(default)]
    pub is_read_only: bool,
    /// The only user, besides root, that can connect. Null means the gateway's user and group.
    pub owner_uid: Option<u32>,
    /// The id of an ended attachment, whose URI becomes valid again. Null means a new id.
    pub id: Option<String>,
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
    /// Delete a volume that is attached or has snapshots too, and fence its clients.
    pub force: bool,
}
