//! Decodes the attachments of the present etcd format, and converts those of formats 1 to 4.
//!
//! Those formats identified a client by its process or address, and kept fenced clients as entries.
//! Explicit attachments and active TCP clients with a client name remain; all other entries end.

use std::collections::BTreeSet;

use serde::Deserialize;

use super::{Attachment, AttachmentState, Attachments, Principal};
use crate::{
    counter::Epoch,
    format::{
        Gated,
        conversion::StoredForm,
        stored::{StoredAccess, StoredListVersion, StoredPrincipal},
        volume_record::{
            StoredAttachment, StoredAttachmentState, StoredAttachments, StoredSocketState,
            StoredUnreadLog,
        },
    },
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
    principal: Option<StoredPrincipal>,
    client: Option<FormerClient>,
    access: StoredAccess,
    alias: Option<Name>,
    listed_epoch: Option<Epoch>,
    state: StoredAttachmentState,
    socket: Option<StoredSocketState>,
    #[serde(default)]
    certificate_serials: BTreeSet<String>,
    #[serde(default)]
    unread_logs: Vec<Gated<StoredUnreadLog, 7>>,
    is_unlisted: Option<Gated<bool, 7>>,
}

impl TryFrom<DecodedAttachment> for StoredAttachment {
    type Error = String;

    fn try_from(decoded: DecodedAttachment) -> Result<Self, String> {
        let DecodedAttachment { id, gateway, access, socket, certificate_serials, .. } = decoded;
        let (access, socket) = (access.into_domain(), socket.into_domain());
        let state = decoded.state.into_domain();
        let (principal, alias, state) = match (decoded.principal, decoded.client) {
            (Some(principal), _) => (principal.into_domain(), decoded.alias, state),
            (None, Some(FormerClient::Explicit { owner_uid: uid })) => {
                (Principal::User { uid }, None, state)
            }
            (None, Some(FormerClient::Process { pid })) => {
                (Principal::Process { pid }, None, AttachmentState::Ended)
            }
            (None, Some(FormerClient::Network { certificate: name, client_name })) => {
                let state = client_name.as_ref().map_or(AttachmentState::Ended, |_| state);
                (Principal::Certificate { name }, client_name, state)
            }
            (None, None) => return Err(format!("attachment {id} has no principal")),
        };
        let listed_epoch = decoded.listed_epoch.unwrap_or(CONVERTED_LIST_EPOCH);
        Ok(Self::from_domain(&Attachment {
            id,
            gateway,
            principal,
            access,
            alias,
            listed_epoch,
            state,
            socket,
            certificate_serials,
            unread_logs: decoded.unread_logs.into_domain(),
            is_unlisted: decoded.is_unlisted,
        }))
    }
}

#[derive(Deserialize)]
pub struct DecodedAttachments {
    epoch: Option<Epoch>,
    entries: Vec<StoredAttachment>,
    #[serde(default)]
    ancestors: Vec<StoredListVersion>,
    is_shared: bool,
    #[serde(default)]
    detached_ids: Vec<AttachmentId>,
    #[serde(default, alias = "unconfirmed_size_gateways")]
    unconfirmed_gateways: BTreeSet<Name>,
    #[serde(default)]
    is_converted: bool,
    reader_end_epoch: Option<Gated<Epoch, 7>>,
    #[serde(default)]
    unread_logs: Vec<Gated<StoredUnreadLog, 7>>,
}

impl From<DecodedAttachments> for StoredAttachments {
    fn from(decoded: DecodedAttachments) -> Self {
        let DecodedAttachments {
            epoch,
            entries,
            ancestors,
            is_shared,
            detached_ids,
            unconfirmed_gateways,
            is_converted,
            reader_end_epoch,
            unread_logs,
        } = decoded;
        let mut entries: Vec<Attachment> = entries.into_domain();
        entries.retain(|entry| epoch.is_some() || entry.state != AttachmentState::Ended);
        let is_converted = is_converted || (epoch.is_none() && (is_shared || !entries.is_empty()));
        let epoch = epoch.unwrap_or(CONVERTED_LIST_EPOCH);
        Self::from_domain(&Attachments {
            epoch,
            entries,
            ancestors: ancestors.into_domain(),
            is_shared,
            detached_ids,
            unconfirmed_gateways,
            is_converted,
            reader_end_epoch,
            unread_logs: unread_logs.into_domain(),
        })
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;
    use crate::attachment::{Access, AttachmentList};

    fn decode_entry(client: Value, state: &str) -> Attachments {
        let entry = json!({
            "id": 7, "gateway": "local", "client": client, "access": "ReadWrite", "state": state,
            "socket": {"Listening": {"path": "/7.sock"}}, "writers": [], "is_from_backup": true,
        });
        let attachments = json!({
            "entries": [entry], "is_shared": false, "rebuild_epoch": null, "last_rebuild_epoch": 0,
        });
        serde_json::from_value(attachments).unwrap()
    }

    fn build_tcp_client(client_name: Option<&str>) -> Value {
        json!({"Network": {"address": "10.0.0.1", "certificate": "host", "client_name": client_name}})
    }

    #[test]
    fn explicit_attachments_and_named_tcp_clients_keep_their_export_names() {
        let certificate = Principal::Certificate { name: Some("host".parse().unwrap()) };
        let explicit = json!({"Explicit": {"id": 7, "owner_uid": 64055}});
        for (client, principal, export_name) in [
            (explicit, Principal::User { uid: Some(64055) }, "volume.0000000000000007"),
            (build_tcp_client(Some("guest")), certificate, "volume/guest"),
        ] {
            let attachments = decode_entry(client, "Active");
            let entry = attachments.find_by_id(AttachmentId(7)).unwrap();
            assert_eq!((&entry.principal, entry.access), (&principal, Access::ReadWrite));
            assert_eq!(entry.format_export_name(&"volume".parse().unwrap()), export_name);
            assert!(attachments.is_converted);
            assert!(attachments.build_list().can_follow(&AttachmentList::default()));
            let text = serde_json::to_string(&attachments).unwrap();
            assert_eq!(serde_json::from_str::<Attachments>(&text).unwrap(), attachments);
        }
    }

    #[test]
    fn processes_anonymous_clients_and_fences_are_dropped() {
        for (client, state) in [
            (json!({"Process": {"boot_id": "b", "pid": 1, "start_ticks": 1}}), "Active"),
            (json!({"Network": {"address": "10.0.0.1", "certificate": null}}), "Active"),
            (json!({"Explicit": {"id": 7, "owner_uid": null}}), "Suspended"),
            (build_tcp_client(Some("guest")), "Suspended"),
            (build_tcp_client(Some("guest")), "Fenced"),
        ] {
            assert_eq!(decode_entry(client.clone(), state).entries, [], "{client} {state}");
        }
    }
}
