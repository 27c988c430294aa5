//! Decodes the attachments of the present etcd format, and converts those of formats 1 to 4.
//!
//! Those formats identified a client by its process or address, and kept fenced clients as entries.
//! Explicit attachments and active TCP clients with a client name remain; all other entries end.

use std::collections::BTreeSet;

use serde::Deserialize;

use super::{Access, Attachment, AttachmentState, Attachments, Principal, SocketState};
use crate::{
    counter::Epoch,
    id::{AttachmentId, Name},
};

/// It exceeds the epoch of the empty list that a replica of an earlier disk format has.
const CONVERTED_LIST_EPOCH: Epoch = Epoch(1);

#[derive(Deserialize)]
enum FormerClient {
    Explicit { owner_uid: Option<u32> },
    Process { pid: i32 },
    Network { certificate: Option<Name>, client_name: Option<Name> },
}

#[derive(Deserialize)]
pub struct DecodedAttachment {
    id: AttachmentId,
    gateway: Name,
    principal: Option<Principal>,
    client: Option<FormerClient>,
    access: Access,
    alias: Option<Name>,
    state: AttachmentState,
    socket: Option<SocketState>,
    #[serde(default)]
    certificate_serials: BTreeSet<String>,
}

impl TryFrom<DecodedAttachment> for Attachment {
    type Error = String;

    fn try_from(decoded: DecodedAttachment) -> Result<Self, String> {
        let DecodedAttachment { id, gateway, access, socket, certificate_serials, .. } = decoded;
        let (principal, alias, state) = match (decoded.principal, decoded.client) {
            (Some(principal), _) => (principal, decoded.alias, decoded.state),
            (None, Some(FormerClient::Explicit { owner_uid: uid })) => {
                (Principal::User { uid }, None, decoded.state)
            }
            (None, Some(FormerClient::Process { pid })) => {
                (Principal::Process { pid }, None, AttachmentState::Ended)
            }
            (None, Some(FormerClient::Network { certificate: name, client_name })) => {
                let state = client_name.as_ref().map_or(AttachmentState::Ended, |_| decoded.state);
                (Principal::Certificate { name }, client_name, state)
            }
            (None, None) => return Err(format!("attachment {id} has no principal")),
        };
        Ok(Self { id, gateway, principal, access, alias, state, socket, certificate_serials })
    }
}

#[derive(Deserialize)]
pub struct DecodedAttachments {
    epoch: Option<Epoch>,
    entries: Vec<Attachment>,
    is_shared: bool,
    #[serde(default)]
    detached_ids: Vec<AttachmentId>,
    #[serde(default, alias = "unconfirmed_size_gateways")]
    unconfirmed_gateways: BTreeSet<Name>,
}

impl From<DecodedAttachments> for Attachments {
    fn from(decoded: DecodedAttachments) -> Self {
        let DecodedAttachments {
            epoch,
            mut entries,
            is_shared,
            detached_ids,
            unconfirmed_gateways,
        } = decoded;
        entries.retain(|entry| epoch.is_some() || entry.state != AttachmentState::Ended);
        let epoch = epoch.unwrap_or(CONVERTED_LIST_EPOCH);
        Self { epoch, entries, is_shared, detached_ids, unconfirmed_gateways }
    }
}
