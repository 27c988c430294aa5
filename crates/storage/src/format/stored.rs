//! The stored form of replicas and log entries. Only a change of this file, or of the types that it
//! shares with the wire in `mirrorvol_core::format::stored`, changes their encoding.
//!
//! These types also decode every released format, which `version1_tests.rs` checks. The log stores
//! fields by position, and checkpoints by name. So never remove, rename or reorder a field or a
//! variant, and add a field only at the end, with `#[serde(default)]`. Where a domain type departs
//! from that, write its conversion with `define_conversion`.

use bytes::Bytes;
pub use mirrorvol_core::format::stored::StoredLineage;
use mirrorvol_core::{
    bitmap::{BlockSet, IntentBitmap, RegionSet},
    format::Gated,
    format::stored::{
        StoredArea, StoredBlocks, StoredCopyTarget, StoredDescriptor, StoredExtent, StoredFence,
        StoredGeneration, StoredLabel, StoredList, StoredPeerDirtySet, StoredSettings,
        StoredSummary, StoredWrite,
    },
    id::Name,
    replica::{Replica, ReplicaRecord},
};

use super::{
    conversion::{
        Pointee, StoredForm, define_conversion, define_stored_enum, define_stored_struct,
    },
    log_entry::{InstallOutcome, LogEntry},
};

define_stored_enum!(StoredEntry for LogEntry {
    Create(replica: Box<StoredState>),
    Delete(volume: u64),
    Record(volume: u64, record: StoredRecord),
    RetainedWrite(volume: u64, write: Pointee<StoredWrite>),
    UnloggedInstall(volume: u64, extents: Vec<StoredExtent>, checksums: Bytes),
    InstallData(volume: u64, extent: StoredExtent, data: Bytes),
    InstallEnd(volume: u64, extents: Vec<StoredExtent>, outcome: StoredOutcome),
});

define_stored_enum!(StoredOutcome for InstallOutcome {
    Written,
    Dropped,
    Zeroed,
    Lost,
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
    SetSettings(settings: Box<Gated<StoredSettings>>),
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
