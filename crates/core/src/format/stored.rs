//! The stored types that the disk, the wire and etcd share. `docs/internals/formats.md` has the rules for a change.
//!
//! They also decode every released disk format. The log and the wire store fields by position, and
//! checkpoints by name.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::{
    Gated,
    conversion::{
        StoredForm, build_default, define_conversion, define_stored_enum, define_stored_struct,
    },
};
use crate::{
    attachment::{Access, AttachmentList, ListEntry, ListVersion, Principal, UnlistedState},
    bitmap::{BlockSet, ChangedBlocks, Changes, PeerDirtySet, RegionSet},
    block::{Blocks, Extent},
    clones::CloneParent,
    id::Name,
    lineage::{ChangeReason, Generation, Lineage, Member, Position, WriteQuorum},
    record::{IoLimits, RequestBurst},
    replica::{Content, CopyTarget, Fence, ReplicaSummary, VolumeDescriptor, VolumeLabel, Write},
    settings::{VolumeProperties, VolumeSettings},
    snapshot::SnapshotArea,
};

define_stored_struct!(StoredDescriptor for VolumeDescriptor {
    id: u64,
    size_bytes: u64,
    checksum_key: u128,
    #[serde(default)]
    snapshot_area: Option<StoredArea>,
});

define_stored_struct!(StoredArea for SnapshotArea {
    first_block: u64,
    end_block: u64,
    slot_count: u16,
});

define_stored_struct!(StoredLabel for VolumeLabel {
    name: Name,
    min_write_replicas: usize,
    #[serde(default = "build_default::<AttachmentList, _>")]
    attachments: StoredList,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    settings: Option<Box<Gated<StoredSettings>>>,
});

define_stored_struct!(StoredSettings for VolumeSettings {
    properties: StoredProperties,
    limits: StoredIoLimits,
    parent: Option<StoredCloneParent>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    unlisted: Option<Gated<StoredUnlistedState, 7>>,
});

define_stored_struct!(StoredUnlistedState for UnlistedState {
    readers: Vec<StoredListEntry>,
    reserved_gateway: Option<Name>,
});

define_stored_struct!(StoredProperties for VolumeProperties {
    version: u64,
    created_millis: Option<u64>,
    labels: BTreeMap<String, String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    reader_versions: Option<Gated<Vec<StoredListVersion>, 7>>,
});

define_stored_struct!(StoredCloneParent for CloneParent {
    volume_id: u64,
    volume_name: Name,
    snapshot_id: u64,
    snapshot_name: Name,
    size_bytes: u64,
    map_block: u64,
});

define_stored_struct!(StoredList for AttachmentList {
    epoch: u64,
    is_shared: bool,
    entries: Vec<StoredListEntry>,
    #[serde(default)]
    ancestors: Vec<StoredListVersion>,
});

define_stored_struct!(StoredListVersion for ListVersion {
    epoch: u64,
    digest: u32,
});

define_stored_struct!(StoredListEntry for ListEntry {
    id: u64,
    gateway: Name,
    principal: StoredPrincipal,
    access: StoredAccess,
    alias: Option<Name>,
    listed_epoch: u64,
});

define_stored_enum!(StoredPrincipal for Principal {
    Process { pid: i32 },
    User { uid: Option<u32> },
    Certificate { name: Option<Name> },
    VhostUser(uid: Gated<Option<u32>>),
});

define_stored_enum!(StoredAccess for Access {
    ReadOnly,
    ReadWrite,
});

define_stored_struct!(StoredFence for Fence {
    epoch: u64,
    owner_id: u64,
});

define_stored_struct!(StoredSummary for ReplicaSummary {
    instance: u64,
    lineage: StoredLineage,
    prepared: Option<StoredGeneration>,
    sequence: u64,
    acked_sequence: u64,
    resync_epoch: Option<u64>,
    is_damaged: bool,
    is_quarantined: bool,
    #[serde(default)]
    stream_acked_sequence: u64,
    #[serde(default)]
    stream_generation: Option<u128>,
    #[serde(default)]
    copy_targets: Vec<StoredCopyTarget>,
    #[serde(default)]
    intact_snapshot_epoch: Option<u64>,
    #[serde(default)]
    entry_before_damage: Option<u128>,
});

define_stored_struct!(StoredCopyTarget for CopyTarget {
    node: Name,
    epoch: u64,
});

define_stored_struct!(StoredPeerDirtySet for PeerDirtySet {
    node: Option<Name>,
    last_writes: Vec<StoredExtent>,
    changes: StoredChanges,
    #[serde(default)]
    disk_id: Option<u64>,
});

define_stored_struct!(StoredChanges for Changes {
    base: u64,
    regions: RegionSet,
    blocks: Option<BlockSet>,
});

define_conversion!(Option<BlockSet>, ChangedBlocks, |it| it.0.clone(), |it| ChangedBlocks(it));

pub type StoredLineage = Vec<StoredGeneration>;

define_conversion!(
    StoredLineage,
    Lineage,
    |lineage| lineage.iter().map(StoredForm::from_domain).collect(),
    |entries| entries.into_iter().map(StoredGeneration::into_domain).collect()
);

define_stored_struct!(StoredGeneration for Generation {
    id: u128,
    number: u64,
    parent_id: u128,
    start_sequence: u64,
    epoch: u64,
    members: Vec<StoredMember>,
    reason: StoredReason,
    nonce: u64,
    #[serde(default)]
    quorum: StoredQuorum,
    #[serde(default)]
    is_importing: bool,
    #[serde(default)]
    is_compared: bool,
    #[serde(default)]
    gateway: Option<Name>,
    #[serde(default)]
    keeps_clients: bool,
    #[serde(default, rename = "floor_file_id")]
    acked_position_file_id: Option<u64>,
    #[serde(default, rename = "min_floor_epoch")]
    min_acked_position_epoch: Option<u64>,
});

#[derive(Default, serde::Serialize, serde::Deserialize)]
#[serde(transparent)]
pub struct StoredQuorum {
    is_majority: bool,
}

define_conversion!(
    StoredQuorum,
    WriteQuorum,
    |quorum| Self { is_majority: *quorum == WriteQuorum::Majority },
    |stored| if stored.is_majority { WriteQuorum::Majority } else { WriteQuorum::All }
);

define_stored_struct!(StoredMember for Member {
    node: Name,
    disk_id: u64,
    incarnation: u64,
    instance: u64,
});

define_stored_enum!(#[serde(rename_all = "snake_case")] StoredReason for ChangeReason {
    Created,
    OwnerChanged,
    MemberRemoved,
    MemberAdded,
    MemberRestarted,
    Forced,
    ForcedIncomplete,
});

define_stored_struct!(StoredWrite for Write {
    sequence: u64,
    extent: StoredExtent,
    content: StoredContent,
});

define_stored_enum!(StoredContent for Content {
    Data(blocks: StoredBlocks),
    Zeros { keep_allocated: bool },
    ConflictMark,
});

define_stored_struct!(StoredExtent for Extent {
    first_block: u64,
    block_count: u64,
});

define_stored_struct!(StoredBlocks for Blocks {
    checksums: Bytes,
    data: Bytes,
});

define_stored_struct!(StoredPosition for Position {
    generation: u128,
    sequence: u64,
});

define_stored_struct!(StoredIoLimits for IoLimits {
    requests_per_second: Option<u64>,
    bytes_per_second: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    burst: Option<Gated<StoredRequestBurst>>,
});

define_stored_struct!(StoredRequestBurst for RequestBurst {
    requests_per_second: u64,
    duration_seconds: u64,
});
