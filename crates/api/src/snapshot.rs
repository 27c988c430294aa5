//! Snapshots of a volume.

use mirrorvol_core::id::Name;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{AttachmentStatus, ByteRange, VolumeSnapshot};

/// The most ranges in one response of `DIFF_SNAPSHOTS`.
pub const MAX_DIFF_RANGE_COUNT: usize = 100_000;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum CreationState {
    /// It was taken during its request.
    Complete,
    /// It is not listed by a writable owner of the volume yet, and may never be.
    Pending,
    /// Its request has not succeeded, so it may hold writes from after that request's end.
    Unconfirmed,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SnapshotStatus {
    #[schema(value_type = String)]
    pub name: Name,
    /// A name can be reused; an id never is. A pending snapshot has none, unless it is imported.
    pub id: String,
    /// The id that it shares with its imported copies, and by which a delta names its base.
    #[serde(default)]
    pub content_id: String,
    /// The volume's size when the snapshot was taken.
    pub size_bytes: u64,
    /// The space on each replica of the old blocks that were saved for it and for no later snapshot.
    /// It is null while the measurement runs, if no replica answers, and in the answer to a creation.
    #[serde(default)]
    pub used_bytes: Option<u64>,
    /// The snapshots of one group share it.
    #[serde(default)]
    pub group_id: Option<String>,
    /// The other snapshots of its group that still exist, as `VOLUME@SNAPSHOT`.
    #[serde(default)]
    pub group_snapshots: Vec<String>,
    /// The Unix time of the request.
    pub created_millis: u64,
    pub creation: CreationState,
    /// An incomplete replica was promoted since, or the snapshot directory is lost. Nothing of the
    /// snapshot is readable.
    pub is_damaged: bool,
    /// They cover the blocks whose reads fail, and may cover intact ones.
    #[serde(default)]
    pub lost_ranges: Vec<ByteRange>,
    pub attachments: Vec<AttachmentStatus>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateSnapshot {
    #[schema(value_type = String)]
    pub name: Name,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateSnapshotGroup {
    /// 1 to 32, each of another volume.
    pub snapshots: Vec<CreateGroupMember>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateGroupMember {
    #[schema(value_type = String)]
    pub volume: Name,
    /// Like `If-Match`: the request fails with 412 if the volume has another id.
    pub volume_id: Option<String>,
    #[schema(value_type = String)]
    pub name: Name,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SnapshotGroup {
    /// In the order of the request.
    pub snapshots: Vec<VolumeSnapshot>,
}

#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DiffSnapshots {
    /// The earlier snapshot.
    #[param(value_type = String)]
    pub base: Name,
    /// Omits the blocks before this offset. After a response with 100,000 ranges, pass its end.
    #[serde(default)]
    pub offset_bytes: u64,
    /// The expected id of `base`. Pass both ids with each page, because a name can be reused.
    pub base_id: Option<String>,
    /// The expected id of the later snapshot.
    pub snapshot_id: Option<String>,
}
