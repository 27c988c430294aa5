//! Checkpoint files: a header page, a frame for each long lineage, and one for each replica.

use std::collections::BTreeMap;

use bytes::Bytes;
use mirrorvol_core::{bitmap::BlockSet, id::VolumeId, lineage::Lineage, replica::Replica};
use serde::{Deserialize, Serialize};

use super::{
    DiskLabel, Stamp,
    conversion::StoredForm,
    frame::{self, FRAME_HEADER_BYTES, FrameError, Magic, UNKEYED_HASHER},
    stored::{StoredLineage, StoredState},
};
use crate::{
    buffer::PAGE_BYTES, disk::FileId, index::BlobAddress, space::preallocation::PreallocatedBlocks,
};

const HEADER_MAGIC: &Magic = b"MVOLCKPT";
const LINEAGE_MAGIC: &Magic = b"MVOLLINE";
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

#[derive(Clone, Copy)]
pub struct FrameAddress {
    pub offset: u64,
    pub length: usize,
    pub digest: u128,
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

    /// Returns the address and the bytes of the next frame.
    pub fn add_replica(&mut self, stored: &StoredReplica) -> (FrameAddress, Bytes) {
        let value = ReplicaFrame {
            replica: StoredForm::from_domain(&stored.replica),
            files: stored.files,
            journal: stored.journal.clone(),
            preallocated: stored.preallocated.clone(),
            has_exact_digests: stored.has_exact_digests,
            unpunched_blocks: stored.unpunched_blocks.clone(),
        };
        let (pages, digest) = frame::encode_value(&UNKEYED_HASHER, REPLICA_MAGIC, &value);
        (self.add_frame(pages.len(), digest), pages)
    }

    /// Like `add_replica`, for a lineage that the replica's later frame omits.
    pub fn add_lineage(&mut self, volume: VolumeId, lineage: &Lineage) -> (FrameAddress, Bytes) {
        let value = (volume.0, StoredLineage::from_domain(lineage));
        let (pages, digest) = frame::encode_value(&UNKEYED_HASHER, LINEAGE_MAGIC, &value);
        (self.add_frame(pages.len(), digest), pages)
    }

    pub fn encode_header(&self) -> Bytes {
        frame::encode_value(&UNKEYED_HASHER, HEADER_MAGIC, self).0
    }

    pub fn decode_header(page: &[u8]) -> Result<Self, FrameError> {
        frame::decode_value(&UNKEYED_HASHER, HEADER_MAGIC, page)
    }

    /// `file` holds the first `self.length` bytes of the checkpoint.
    pub fn decode_replicas(&self, file: &[u8]) -> Result<Vec<StoredReplica>, FrameError> {
        let mut decoded = Self::new(self.label.clone(), self.stamp);
        let (mut lineage_payloads, mut payloads) = (Vec::new(), Vec::new());
        while decoded.length < self.length {
            let bytes = file.get(decoded.length as usize..).ok_or(FrameError::Invalid)?;
            let (frame, payloads) = match frame::decode_frame(&UNKEYED_HASHER, LINEAGE_MAGIC, bytes)
            {
                Err(FrameError::Invalid) => {
                    (frame::decode_frame(&UNKEYED_HASHER, REPLICA_MAGIC, bytes)?, &mut payloads)
                }
                result => (result?, &mut lineage_payloads),
            };
            decoded.add_frame(FRAME_HEADER_BYTES + frame.payload.len(), frame.digest);
            payloads.push(frame.payload);
        }
        if decoded != *self {
            return Err(FrameError::Invalid);
        }
        let lineages = lineage_payloads.iter_mut().map(frame::take_value::<(u64, StoredLineage)>);
        let mut lineages = lineages.collect::<Result<BTreeMap<_, _>, _>>()?;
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
            Ok(StoredReplica {
                replica,
                files,
                journal,
                preallocated,
                has_exact_digests,
                unpunched_blocks,
            })
        };
        payloads.iter_mut().map(decode_replica).collect()
    }

    pub fn add_frame(&mut self, length: usize, digest: u128) -> FrameAddress {
        let digests = [self.replicas_digest, digest].map(u128::to_le_bytes);
        self.replicas_digest = UNKEYED_HASHER.compute_digest(digests.as_flattened());
        let offset = self.length;
        self.length += length.next_multiple_of(PAGE_BYTES) as u64;
        FrameAddress { offset, length, digest }
    }
}
