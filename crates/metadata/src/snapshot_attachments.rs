//! The sockets that `volume attach` has created for snapshots. They need no ownership and exclude no
//! other client, so each has its own entry, outside the volume's record.
//!
//! `volume detach` ends the entry's attachment. The gateway confirms that by deleting the entry.

use mirrorvol_core::{
    attachment::{Attachment, AttachmentState},
    block::{BlockHasher, ChecksumKey},
    id::{Name, SnapshotId},
};
use tokio::sync::mpsc;

use crate::{
    Client, Entry, Error, StoreUpdate, Stored, WriteOutcome,
    client::{MAX_UPDATE_ATTEMPTS, create_contention_error},
    entry::{decode_value, format_entry_key, format_entry_prefix},
    etcd::messages::Compare,
};

#[derive(Clone, Debug, PartialEq)]
pub struct SnapshotAttachment {
    pub volume: Name,
    pub snapshot: Name,
    /// The socket never reaches a later snapshot of the same name.
    pub snapshot_id: SnapshotId,
    pub attachment: Attachment,
}

#[derive(Clone, Debug, PartialEq)]
pub struct SnapshotSocket {
    /// A hash of the gateway's name, and the attachment's id.
    pub(crate) key: Name,
    pub target: SnapshotAttachment,
}

fn hash_gateway_name(gateway: &Name) -> String {
    format!("{:032x}", BlockHasher::new(ChecksumKey(0)).compute_digest(gateway.as_str().as_bytes()))
}

fn format_gateway_prefix(gateway: &Name) -> String {
    format!("{}{}-", format_entry_prefix::<SnapshotSocket>(), hash_gateway_name(gateway))
}

impl SnapshotSocket {
    /// How long a gateway serves the attachment after the start of its last confirmation.
    pub const LEASE_DURATION: std::time::Duration = std::time::Duration::from_secs(1);

    /// Returns how many members must still have `head` to confirm an attachment without etcd.
    pub fn count_lease_quorum(head: &mirrorvol_core::lineage::Generation) -> usize {
        head.members.len() / 2 + 1
    }

    pub fn new(target: SnapshotAttachment) -> Self {
        let Attachment { id, gateway, .. } = &target.attachment;
        let key = format!("{}-{id}", hash_gateway_name(gateway));
        Self { key: key.parse().expect("a hash and an id form a name"), target }
    }

    pub fn is_detached(&self) -> bool {
        self.target.attachment.state == AttachmentState::Ended
    }

    /// Compares all but the gateway's report on the socket, and the time of the addition.
    pub fn is_same_attachment(&self, other: &Self) -> bool {
        let mut target = other.target.clone();
        target.attachment.socket.clone_from(&self.target.attachment.socket);
        target.attachment.listed_epoch = self.target.attachment.listed_epoch;
        self.target == target
    }
}

impl Entry for SnapshotSocket {
    const TABLE: &str = "snapshot-sockets";

    fn get_name(&self) -> &Name {
        &self.key
    }
}

/// Formats 2 and 3 keep all of a gateway's attachments in one entry.
#[derive(Clone, Debug, PartialEq)]
pub struct SnapshotAttachments {
    pub(crate) gateway: Name,
    pub(crate) entries: Vec<SnapshotAttachment>,
}

impl Entry for SnapshotAttachments {
    const TABLE: &str = "snapshot-attachments";

    fn get_name(&self) -> &Name {
        &self.gateway
    }
}

impl Client {
    /// Returns whether the socket with `key` is attached to `snapshot_id`, in an etcd that has lost nothing.
    pub async fn has_snapshot_attachment(
        &self,
        key: &Name,
        snapshot_id: SnapshotId,
    ) -> Result<bool, Error> {
        let stored = self.get_entry::<SnapshotSocket>(key).await?;
        self.check_cluster().await?;
        Ok(stored.is_some_and(|it| {
            !it.value.is_detached() && it.value.target.snapshot_id == snapshot_id
        }))
    }

    /// Returns the sockets of `gateway`, or of all gateways.
    pub async fn list_snapshot_sockets(
        &self,
        gateway: Option<&Name>,
    ) -> Result<Vec<Stored<SnapshotSocket>>, Error> {
        let (former_entries, prefix) = match gateway {
            Some(name) => {
                (Vec::from_iter(self.get_entry(name).await?), format_gateway_prefix(name))
            }
            None => (self.list_entries().await?, format_entry_prefix::<SnapshotSocket>()),
        };
        for stored in former_entries {
            self.create_idempotent_client().convert_attachments(stored).await?;
        }
        self.list_prefix(&prefix, false).await?.0.iter().map(decode_value).collect()
    }

    /// No attachment is ended before the former entry is deleted, so none is created again.
    async fn convert_attachments(&self, stored: Stored<SnapshotAttachments>) -> Result<(), Error> {
        let Stored { revision, value: SnapshotAttachments { gateway, entries } } = stored;
        let key = format_entry_key::<SnapshotAttachments>(&gateway);
        'entries: for target in entries {
            let socket = SnapshotSocket::new(target);
            for _ in 0..MAX_UPDATE_ATTEMPTS {
                let conditions = vec![Compare::new(&key, revision)];
                let outcome = self.attempt_creation(&socket, conditions, Vec::new()).await?;
                if outcome != WriteOutcome::Conflict(None) {
                    continue 'entries;
                }
                if self.get_entry::<SnapshotAttachments>(&gateway).await?.is_none() {
                    return Ok(());
                }
            }
            return Err(create_contention_error(&key));
        }
        self.delete_entry::<SnapshotAttachments>(&gateway, revision).await.map(drop)
    }

    pub fn watch_snapshot_sockets(&self, gateway: &Name) -> mpsc::Receiver<StoreUpdate> {
        self.watch_prefix(format_gateway_prefix(gateway))
    }
}
