//! The stored form of replicas and log entries. Only a change of this file changes their encoding.
//!
//! These types also decode every released format, which `version1_tests.rs` checks. The log stores
//! fields by position, and checkpoints by name. So never remove, rename or reorder a field or a
//! variant, and add a field only at the end, with `#[serde(default)]`. Where a domain type departs
//! from that, write its conversion with `define_conversion`.

use bytes::Bytes;
use mirrorvol_core::{
    attachment::{Access, AttachmentList, ListEntry, ListVersion, Principal},
    bitmap::{BlockSet, ChangedBlocks, Changes, IntentBitmap, PeerDirtySet, RegionSet},
    block::{Blocks, Extent},
    id::Name,
    lineage::{ChangeReason, Generation, Lineage, Member, WriteQuorum},
    replica::{
        Content, CopyTarget, Fence, Replica, ReplicaRecord, ReplicaSummary, VolumeDescriptor,
        VolumeLabel, Write,
    },
    snapshot::SnapshotArea,
};

use super::{
    batch::LogEntry,
    conversion::{
        Pointee, StoredForm, define_conversion, define_stored_enum, define_stored_struct,
    },
};

define_stored_enum!(StoredEntry for LogEntry {
    Create(replica: Box<StoredState>),
    Delete(volume: u64),
    Record(volume: u64, record: StoredRecord),
    RetainedWrite(volume: u64, write: Pointee<StoredWrite>),
});

define_stored_enum!(StoredRecord for ReplicaRecord {
    Write { write: Pointee<StoredWrite>, acked_sequence: u64 },
    Install { extents: Vec<StoredExtent>, blocks: StoredBlocks },
    Fence(fence: StoredFence),
    Prepare(entry: StoredGeneration),
    Activate,
    Advance { acked_sequence: u64, base_limit: Option<u64> },
    Resize { size_bytes: u64 },
    BeginResync {
        stream_start: u64,
        #[serde(default)]
        generation: Option<u128>,
    },
    FinishResync {
        lineage: StoredLineage,
        acked_sequence: u64,
        source_base: u64,
        source_regions: StoredRegions,
        #[serde(default)]
        covers_stream: bool,
        #[serde(default, rename = "source_departures")]
        source_peer_dirty_sets: Vec<StoredPeerDirtySet>,
    },
    SetChecksums { extents: Vec<StoredExtent>, checksums: Bytes },
    Quarantine,
    DiscardHistory,
    MarkDamaged,
    AddSnapshotArea(area: StoredArea),
    Abandon,
    AddCopyTarget(target: StoredCopyTarget),
    Rename(name: Name),
    SetIntactSnapshotEpoch(epoch: u64),
    MarkFileDamaged,
    FenceWithList(fence: StoredFence, list: Box<StoredList>),
});

define_stored_struct!(StoredState for Replica {
    volume: StoredDescriptor,
    label: StoredLabel,
    fence: StoredFence,
    summary: StoredSummary,
    bitmap: StoredBitmap,
    stream_sequence: u64,
    retained_writes: Vec<Pointee<StoredWrite>>,
    #[serde(default)]
    majority_writes: Vec<StoredExtent>,
});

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
    #[serde(default = "build_empty_list")]
    attachments: StoredList,
});

fn build_empty_list() -> StoredList {
    StoredList::from_domain(&AttachmentList::default())
}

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

define_stored_struct!(StoredBitmap for IntentBitmap {
    base: u64,
    older: StoredRegions,
    split: u64,
    newer: StoredRegions,
    #[serde(default)]
    older_blocks: Option<BlockSet>,
    #[serde(default)]
    newer_blocks: Option<BlockSet>,
    #[serde(default, rename = "departures")]
    peer_dirty_sets: Vec<StoredPeerDirtySet>,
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

#[derive(serde::Serialize, serde::Deserialize)]
#[serde(untagged)]
pub enum StoredRegions {
    Compressed((RegionSet,)),
    /// Format 1 has one bit for each region.
    Bits(Bytes),
}

define_conversion!(StoredRegions, RegionSet, |set| Self::Compressed((set.clone(),)), |stored| {
    match stored {
        Self::Compressed((set,)) => set,
        Self::Bits(bytes) => RegionSet::from_bits(&bytes),
    }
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
