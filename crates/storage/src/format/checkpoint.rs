//! Checkpoint files: a header page, a frame for each long lineage and each base, and one for each replica.

use std::collections::BTreeMap;

use bytes::Bytes;
use mirrorvol_core::{
    bitmap::BlockSet, id::VolumeId, index_set::IndexSet, lineage::Lineage, replica::Replica,
};
use serde::{Deserialize, Serialize};

use super::{
    DiskLabel, Stamp,
    conversion::StoredForm,
    frame::{self, BASE_FRAME_VERSION, FRAME_HEADER_BYTES, FrameError, Magic, UNKEYED_HASHER},
    stored::{StoredLineage, StoredState},
};
use crate::{
    buffer::PAGE_BYTES, disk::FileId, index::BlobAddress, space::preallocation::PreallocatedBlocks,
};

const HEADER_MAGIC: &Magic = b"MVOLCKPT";
const LINEAGE_MAGIC: &Magic = b"MVOLLINE";
const BASE_MAGIC: &Magic = b"MVOLBASE";
const REPLICA_MAGIC: &Magic = b"MVOLREPL";

/// A replica's image and checksum table, as of the checkpoint that last changed them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileState {
    pub stamp: Stamp,
    pub block_count: u64,
    /// The `merged_number` of their stamps.
    #[serde(default)]
    pub merged_number: u64,
    /// Set if an earlier checkpoint than `stamp` last changed the table.
    #[serde(default)]
    pub table_stamp: Option<Stamp>,
    /// The image may hold data in regions that the table says are zero. Only earlier releases set it.
    #[serde(default)]
    pub allows_direct_writes: bool,
}

impl FileState {
    pub fn get_stamp(&self, file: FileId) -> Stamp {
        self.table_stamp.filter(|_| matches!(file, FileId::Table(_))).unwrap_or(self.stamp)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredReplica {
    pub replica: Replica,
    /// `None` until a checkpoint creates the files. Until then all applied blocks are zeros.
    pub files: Option<FileState>,
    /// The root of the digest tree: the segments of the table's journal. Format 1 has none.
    pub journal: Option<Vec<BlobAddress>>,
    pub preallocated: PreallocatedBlocks,
    /// No recovery has rebuilt the digest tree from the files, which may be old copies, since the
    /// replica was last intact. It is false in the checkpoints of earlier formats.
    pub has_exact_digests: bool,
    /// `Table::unpunched_blocks` as of the checkpoint.
    pub unpunched_blocks: BlockSet,
}

impl From<Replica> for StoredReplica {
    fn from(replica: Replica) -> Self {
        Self {
            replica,
            files: None,
            journal: Some(Vec::new()),
            preallocated: PreallocatedBlocks::default(),
            has_exact_digests: true,
            unpunched_blocks: BlockSet::default(),
        }
    }
}

impl StoredReplica {
    /// Yields the sets in the order of a base frame. Which ones exist does not depend on their content.
    pub fn iterate_sets(&mut self) -> impl Iterator<Item = &mut IndexSet> {
        let bitmap = &mut self.replica.bitmap;
        let changes = bitmap.peer_dirty_sets.iter_mut().map(|it| &mut it.changes);
        [&mut self.unpunched_blocks, &mut bitmap.older, &mut bitmap.newer]
            .into_iter()
            .chain(&mut bitmap.newer_blocks.0)
            .chain(&mut bitmap.older_blocks.0)
            .chain(changes.flat_map(|it| [&mut it.regions].into_iter().chain(&mut it.blocks)))
    }

    /// Returns the frame in whole pages, and its digest, like the next two functions.
    pub fn encode_frame(&self) -> (Bytes, u128) {
        let value = ReplicaFrame {
            replica: StoredForm::from_domain(&self.replica),
            files: self.files,
            journal: self.journal.clone(),
            preallocated: self.preallocated.clone(),
            has_exact_digests: self.has_exact_digests,
            unpunched_blocks: self.unpunched_blocks.clone(),
        };
        frame::encode_value(&UNKEYED_HASHER, REPLICA_MAGIC, &value)
    }
}

/// The replica's frame omits `lineage`.
pub fn encode_lineage(volume: VolumeId, lineage: &Lineage) -> (Bytes, u128) {
    let value = (volume.0, StoredLineage::from_domain(lineage));
    frame::encode_value(&UNKEYED_HASHER, LINEAGE_MAGIC, &value)
}

/// The replica's frame has the symmetric difference of each of its sets from that in `sets`, if any.
pub fn encode_base(volume: VolumeId, sets: &[IndexSet]) -> (Bytes, u128) {
    frame::encode_value(&UNKEYED_HASHER, BASE_MAGIC, &(volume.0, sets))
}

#[derive(Serialize, Deserialize)]
struct ReplicaFrame {
    replica: StoredState,
    files: Option<FileState>,
    #[serde(default)]
    journal: Option<Vec<BlobAddress>>,
    #[serde(default)]
    preallocated: PreallocatedBlocks,
    #[serde(default)]
    has_exact_digests: bool,
    #[serde(default, skip_serializing_if = "BlockSet::is_empty")]
    unpunched_blocks: BlockSet,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointHeader {
    pub label: DiskLabel,
    pub stamp: Stamp,
    /// The end of the last replica's frame. The file may be longer.
    pub length: u64,
    /// Chains the digests of the replicas' frames.
    pub replicas_digest: u128,
}

impl CheckpointHeader {
    pub fn new(label: DiskLabel, stamp: Stamp) -> Self {
        Self { label, stamp, length: PAGE_BYTES as u64, replicas_digest: 0 }
    }

    pub fn encode_header(&self) -> Bytes {
        frame::encode_value(&UNKEYED_HASHER, HEADER_MAGIC, self).0
    }

    /// An earlier release refuses this header. It would take a base frame for damage.
    pub fn encode_header_for_bases(&self) -> Bytes {
        frame::encode_versioned_value(&UNKEYED_HASHER, HEADER_MAGIC, BASE_FRAME_VERSION, self).0
    }

    pub fn decode_header(page: &[u8]) -> Result<Self, FrameError> {
        frame::decode_value(&UNKEYED_HASHER, HEADER_MAGIC, page)
    }

    /// `file` holds the first `self.length` bytes of the checkpoint.
    pub fn decode_replicas(&self, file: &[u8]) -> Result<Vec<StoredReplica>, FrameError> {
        let mut decoded = Self::new(self.label.clone(), self.stamp);
        let [mut lineage_payloads, mut base_payloads, mut payloads] = [(); 3].map(|()| Vec::new());
        while decoded.length < self.length {
            let bytes = file.get(decoded.length as usize..).ok_or(FrameError::Invalid)?;
            let has_magic = |magic| frame::get_frame_length(magic, bytes).is_some();
            let (magic, payloads) = if has_magic(LINEAGE_MAGIC) {
                (LINEAGE_MAGIC, &mut lineage_payloads)
            } else if has_magic(BASE_MAGIC) {
                (BASE_MAGIC, &mut base_payloads)
            } else {
                (REPLICA_MAGIC, &mut payloads)
            };
            let frame = frame::decode_frame(&UNKEYED_HASHER, magic, bytes)?;
            decoded.add_frame(FRAME_HEADER_BYTES + frame.payload.len(), frame.digest);
            payloads.push(frame.payload);
        }
        if decoded != *self {
            return Err(FrameError::Invalid);
        }
        let lineages = lineage_payloads.iter_mut().map(frame::take_value::<(u64, StoredLineage)>);
        let mut lineages = lineages.collect::<Result<BTreeMap<_, _>, _>>()?;
        let bases = base_payloads.iter_mut().map(frame::take_value::<(u64, Vec<IndexSet>)>);
        let mut bases = bases.collect::<Result<BTreeMap<_, _>, _>>()?;
        let decode_replica = |payload| {
            let ReplicaFrame {
                replica,
                files,
                journal,
                preallocated,
                has_exact_digests,
                unpunched_blocks,
            } = frame::take_value(payload)?;
            let mut replica = replica.into_domain();
            if let Some(lineage) = lineages.remove(&replica.volume.id.0) {
                replica.summary.lineage = lineage.into_domain();
            }
            let base = bases.remove(&replica.volume.id.0).unwrap_or_default();
            let mut stored = StoredReplica {
                replica,
                files,
                journal,
                preallocated,
                has_exact_digests,
                unpunched_blocks,
            };
            stored.iterate_sets().zip(&base).for_each(|(set, base)| set.toggle_all(base));
            Ok(stored)
        };
        payloads.iter_mut().map(decode_replica).collect()
    }

    pub fn add_frame(&mut self, length: usize, digest: u128) {
        let digests = [self.replicas_digest, digest].map(u128::to_le_bytes);
        self.replicas_digest = UNKEYED_HASHER.compute_digest(digests.as_flattened());
        self.length += length.next_multiple_of(PAGE_BYTES) as u64;
    }
}
