//! The sockets that `volume attach` has created for snapshots. They need no ownership and exclude no
//! other client, so they are stored by gateway and not in the volume's record.

use mirrorvol_core::{
    attachment::Attachment,
    id::{Name, SnapshotId},
};
use serde::{Deserialize, Serialize};

use crate::Entry;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SnapshotAttachment {
    pub volume: Name,
    pub snapshot: Name,
    /// The socket never reaches a later snapshot of the same name.
    pub snapshot_id: SnapshotId,
    pub attachment: Attachment,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SnapshotAttachments {
    pub gateway: Name,
    pub entries: Vec<SnapshotAttachment>,
}

impl Entry for SnapshotAttachments {
    const TABLE: &str = "snapshot-attachments";

    fn get_name(&self) -> &Name {
        &self.gateway
    }
}
