//! Volumes: their status, and the requests that change them.

use mirrorvol_core::{counter::Epoch, id::Name, labels::Labels, lineage::WriteQuorum};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{ApiError, VolumeLimits};

pub const DEFAULT_MIN_WRITE_REPLICAS: usize = 2;

/// A request or response without fields.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Empty {}

/// Ordered by urgency, the most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum VolumeState {
    /// No reachable replica is proven current. I/O is refused.
    Unavailable,
    /// Fewer than `min_write_replicas` replicas are in sync.
    ReadOnly,
    Degraded,
    /// Three replicas are in sync.
    Healthy,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaState {
    InSync,
    Behind,
    Resyncing,
    Unproven,
    Offline,
    Quarantined,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct VolumeStatus {
    #[schema(value_type = String)]
    pub name: Name,
    pub id: String,
    /// A Unix time. Null for a volume that was created before format 6.
    #[serde(default)]
    pub created_millis: Option<u64>,
    #[serde(default)]
    #[schema(value_type = std::collections::BTreeMap<String, String>, required)]
    pub labels: Labels,
    pub size_bytes: u64,
    /// The space that each replica occupies, without writes that are only in a log.
    pub used_bytes: u64,
    pub state: VolumeState,
    /// The gateway to which a client is connected.
    #[schema(value_type = Option<String>)]
    pub owner: Option<Name>,
    /// The number of the head generation, or 0 before the first.
    pub generation: u64,
    #[schema(value_type = u64)]
    pub epoch: Epoch,
    pub min_write_replicas: usize,
    /// `all` or `majority`: the members that store a write before it is acknowledged.
    #[serde(default)]
    #[schema(value_type = String)]
    pub write_quorum: WriteQuorum,
    /// The head generation's. It is `all` unless the volume has exactly three replicas, in three racks.
    #[serde(default)]
    #[schema(value_type = String)]
    pub active_write_quorum: WriteQuorum,
    pub replicas: Vec<ReplicaStatus>,
    /// Why the volume needs attention.
    pub reason: Option<String>,
    /// The nodes and the gateway whose return would make an unavailable or read-only volume writable.
    #[schema(value_type = Vec<String>)]
    pub waiting_for: Vec<Name>,
    /// What the operator can do, one sentence each, the safest first.
    pub options: Vec<String>,
    /// It is not `healthy`, or has a fault such as lost blocks or a damaged snapshot.
    #[serde(default)]
    pub needs_attention: bool,
    pub limits: VolumeLimits,
    /// The only gateway that may attach next, after a takeover.
    #[schema(value_type = Option<String>)]
    pub reserved_gateway: Option<Name>,
    /// The clients that may use the volume, connected or not. Oldest first.
    pub attachments: Vec<crate::AttachmentStatus>,
    /// Several clients of one gateway may write.
    pub is_shared: bool,
    /// How often sharing or a migration has been permitted.
    #[serde(default)]
    pub writer_permit_count: u64,
    /// Its import has not finished, so it is `unavailable`.
    #[serde(default)]
    pub is_importing: bool,
    #[serde(default)]
    pub revert: Option<crate::RevertStatus>,
    /// Null unless the volume was created from a snapshot.
    pub clone: Option<crate::CloneStatus>,
    pub is_scrub_pending: bool,
    pub last_scrub: Option<ScrubStatus>,
    /// The volume's own 4 KiB blocks that have no valid copy on a replica in sync. Reads of them fail.
    pub lost_block_count: u64,
    /// The first 256 runs of those blocks. They include no intact block.
    pub lost_ranges: Vec<ByteRange>,
    /// The lost blocks of the snapshots' storage. No write to the volume repairs them.
    #[serde(default)]
    pub lost_snapshot_block_count: u64,
    /// The snapshots that are damaged or incomplete.
    #[serde(default)]
    pub unreadable_snapshots: Vec<UnreadableSnapshot>,
    /// The volume's owner has yet to update the lost ranges of the volume or its snapshots.
    #[serde(default)]
    pub is_loss_check_pending: bool,
    /// The newest 16 files of writes that the volume has dropped, and that the guest may have
    /// flushed. The volume needs attention until they are acknowledged.
    pub discarded_writes: Vec<DiscardedWrites>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DiscardedWrites {
    #[schema(value_type = String)]
    pub node: Name,
    /// The file on that node that keeps the writes.
    pub path: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AcknowledgeWrites {
    /// Entries of the volume's status. One that has appeared since stays.
    pub discarded_writes: Vec<DiscardedWrites>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ByteRange {
    pub offset_bytes: u64,
    pub length_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct UnreadableSnapshot {
    #[schema(value_type = String)]
    pub name: Name,
    /// Ranges of the snapshot, not of the volume. They cover its lost blocks, and maybe intact ones.
    pub lost_ranges: Vec<ByteRange>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ReplicaStatus {
    #[schema(value_type = String)]
    pub node: Name,
    /// Null, like `image_path`, for a node that has not registered since the metadata was rebuilt.
    #[schema(value_type = Option<String>)]
    pub rack: Option<Name>,
    pub state: ReplicaState,
    pub image_path: Option<String>,
    /// It is deleted once three other replicas are in sync.
    pub is_retiring: bool,
    /// Its history has diverged. This stays set while its node is down.
    pub is_quarantined: bool,
    /// An operator chose another history, so it is erased as soon as its node answers.
    pub is_discarded: bool,
    /// Why it is not in sync.
    pub reason: Option<String>,
    pub progress: Option<ResyncProgress>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ResyncProgress {
    /// The size of the blocks that differ. It is an estimate until the resync ends.
    pub total_bytes: u64,
    pub finished_bytes: u64,
    /// `total_bytes` and `finished_bytes` in MiB, rounded up and down.
    pub region_count: u64,
    pub finished_region_count: u64,
    pub copied_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ScrubStatus {
    /// When it was requested, as a Unix time in milliseconds.
    pub request: u64,
    /// The fewest replicas on which any block was read.
    pub replica_count: u64,
    /// The replicas that were not read whole. The scrub verified the volume only if this is empty.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub unread_nodes: Vec<Name>,
    pub repaired_block_count: u64,
    /// Blocks of the volume and its snapshots without a valid copy. They were not repaired.
    pub lost_block_count: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct VolumeQuery {
    /// Only volumes that are not healthy, or have lost blocks or a quarantined replica, the most
    /// urgent first.
    pub needs_attention: bool,
    /// Only volumes with a replica on this node, host or rack.
    #[param(value_type = Option<String>)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub node: Option<Name>,
    /// Only volumes with an attachment on this gateway.
    #[param(value_type = Option<String>)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub gateway: Option<Name>,
    /// Only volumes with each of these labels: `KEY=VALUE`, or `KEY` for any value.
    pub label: Vec<String>,
    /// Only volumes whose name contains this text, in any case. An equal name comes first.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub search: Option<String>,
    /// Only volumes whose name sorts after this: the last name of the previous page, or empty for
    /// the first page. With it, the order is always by name.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub after: Option<String>,
    /// At most this many volumes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub limit: Option<usize>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateVolumes {
    #[schema(value_type = Vec<String>)]
    pub names: Vec<Name>,
    /// A positive multiple of 512. With `source` it is at least the snapshot's, which is the default.
    pub size_bytes: Option<u64>,
    /// `VOLUME@SNAPSHOT`. The volumes are clones, which start with that snapshot's content.
    pub source: Option<String>,
    /// 1 to 3. The default is 2.
    pub min_write_replicas: Option<usize>,
    #[serde(default)]
    pub limits: VolumeLimits,
    /// At most 32, with 2,048 bytes in all.
    #[serde(default, skip_serializing_if = "Labels::is_empty")]
    #[schema(value_type = std::collections::BTreeMap<String, String>)]
    pub labels: Labels,
    /// The volumes are `unavailable`, and open only by id, until their import is confirmed.
    #[serde(default)]
    pub is_import: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CreatedVolumes {
    pub volume_count: usize,
    /// In the order of the request's names.
    pub ids: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DeleteVolumes {
    /// Each is a name, or `id:` and an id.
    pub volumes: Vec<String>,
    /// Also deletes volumes that are attached or have snapshots.
    #[serde(default)]
    pub force: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct DeletedVolumes {
    pub deleted_count: usize,
    /// The other volumes, in the request's order.
    pub failures: Vec<DeletionFailure>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct DeletionFailure {
    /// As in the request.
    pub volume: String,
    pub error: ApiError,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RenameVolume {
    #[schema(value_type = String)]
    pub name: Name,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ChangeLabels {
    /// Adds or replaces these labels.
    #[schema(value_type = std::collections::BTreeMap<String, String>)]
    pub set: Labels,
    /// Removes the labels with these keys, if they exist.
    pub remove: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ResizeVolume {
    /// A multiple of 512, and at least the present size.
    pub size_bytes: u64,
    /// Close each client's connection at its next request, so that it reconnects and sees the size.
    /// A client that does not reconnect loses its disk.
    #[serde(default)]
    pub reconnect: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SetWriteQuorum {
    /// `all` or `majority`.
    #[schema(value_type = String)]
    pub write_quorum: WriteQuorum,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TakeOverVolume {
    #[schema(value_type = String)]
    pub gateway: Name,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct StartedScrub {
    pub request: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct VolumeEvent {
    /// A Unix time in milliseconds.
    pub time_millis: u64,
    /// The operator whose request caused the event.
    #[schema(value_type = Option<String>)]
    pub actor: Option<Name>,
    pub message: String,
}
