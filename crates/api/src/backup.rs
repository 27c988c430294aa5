//! Reverts and backups.

use mirrorvol_core::id::Name;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RevertSnapshot {
    /// Writes zeros in place of the blocks that the snapshot has lost.
    #[serde(default)]
    pub skip_corrupt_blocks: bool,
    /// The snapshot's expected id, because a name can be reused.
    pub snapshot_id: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RevertState {
    /// The volume's owner has yet to store its intent. An import compares the volume with its base.
    Starting,
    Importing,
    /// It continues without its requester. For an import, this undoes its writes.
    Reverting,
    /// It is `reverting`, and needs what the volume's `reason` and `options` name.
    Blocked,
    Completed,
    /// The volume has its former content.
    Cancelled,
    /// An operator has given it up, by a promotion or by deleting its damaged snapshot.
    Abandoned,
}

/// The last revert or backup import of a volume. No client can use the volume before it has ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RevertStatus {
    pub id: String,
    pub is_import: bool,
    /// The snapshot whose content the volume gets, unless it was deleted.
    #[schema(value_type = Option<String>)]
    pub snapshot: Option<Name>,
    pub state: RevertState,
    /// The finished share of a `reverting` or `blocked` one. It restarts with each new owner.
    pub percent: u8,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ExportBackup {
    /// An earlier snapshot. The stream then has only the blocks that have changed since.
    #[param(value_type = Option<String>)]
    pub since: Option<Name>,
    /// Continues an interrupted stream after its last complete frame. `docs/internals/backups.md` has the syntax.
    pub position: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ImportedBackup {
    /// The snapshot that the import has created.
    #[schema(value_type = String)]
    pub snapshot: Name,
    /// The volume's snapshot to which a delta was applied.
    #[schema(value_type = Option<String>)]
    pub base: Option<Name>,
    pub size_bytes: u64,
    /// The bytes of the written blocks that are not zero.
    pub data_bytes: u64,
}

impl RevertState {
    pub fn has_ended(self) -> bool {
        matches!(self, Self::Completed | Self::Cancelled | Self::Abandoned)
    }
}
