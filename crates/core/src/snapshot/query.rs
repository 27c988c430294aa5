//! What the readers of snapshots share. They need neither ownership nor a current replica.
//!
//! An intact replica has the content of some position. A snapshot's id is unique to the write that
//! created it, so a directory with that id proves that the replica holds the whole snapshot.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::{Directory, SnapshotArea};
use crate::{
    block::{BLOCK_BYTES, BlockHasher, Extent},
    lineage::Position,
    message::{AdminReply, AdminRequest},
    record::VolumeRecord,
    replica::VolumeDescriptor,
};

/// After any error, the caller may start the query again on another replica.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum QueryError {
    #[error("the replica does not hold the snapshot")]
    NotFound,
    #[error("block {block} of the replica is corrupt")]
    Corrupt { block: u64 },
    #[error("the replica's generation or its snapshots changed during the query")]
    Interrupted,
    #[error("the node sent an invalid reply")]
    InvalidReply,
}

/// A sequence of requests to one replica.
pub trait SnapshotQuery {
    type Output;

    fn build_request(&self) -> AdminRequest;

    /// Returns `None` if another request is needed.
    fn handle_reply(&mut self, reply: AdminReply) -> Result<Option<Self::Output>, QueryError>;
}

/// The volume that a query reads.
#[derive(Clone, Hash)]
pub(super) struct Source {
    volume: VolumeDescriptor,
    head_epoch: u64,
    pub area: SnapshotArea,
}

/// The valid blocks of one reply, which all belong to `position`.
pub(super) struct Sample {
    pub position: Position,
    pub directory: Directory,
    blocks: BTreeMap<u64, Bytes>,
}

impl Sample {
    pub fn get_block(&self, block: u64) -> Result<&Bytes, QueryError> {
        self.blocks.get(&block).ok_or(QueryError::Corrupt { block })
    }
}

impl Source {
    pub fn new(record: &VolumeRecord) -> Self {
        let (volume, head_epoch) = (record.volume, record.head.as_ref().map_or(0, |it| it.epoch));
        Self {
            volume,
            head_epoch,
            area: volume.snapshot_area.expect("a volume with a snapshot has an area"),
        }
    }

    /// `indexes` are ascending, and include the directory.
    pub fn build_block_request(&self, indexes: &[u64]) -> AdminRequest {
        self.build_request(Extent::merge_blocks(indexes.iter().copied()), false)
    }

    pub fn build_table_request(&self, extent: Extent) -> AdminRequest {
        self.build_request(vec![extent], true)
    }

    fn build_request(&self, extents: Vec<Extent>, is_table_read: bool) -> AdminRequest {
        let (volume, head_epoch) = (self.volume.id, self.head_epoch);
        AdminRequest::ReadIntact { volume, head_epoch, extents, is_table_read }
    }

    /// Verifies the reply to `build_block_request(indexes)`.
    pub fn decode_sample(&self, indexes: &[u64], reply: AdminReply) -> Result<Sample, QueryError> {
        let AdminReply::Intact { position, content } = reply else {
            return Err(QueryError::InvalidReply);
        };
        let blocks = match *content {
            AdminReply::Blocks { blocks, corrupt_blocks }
                if blocks.has_block_count(indexes.len() as u64) =>
            {
                let hasher = BlockHasher::new(self.volume.checksum_key);
                let mismatches = blocks.find_mismatches(&hasher, indexes.iter().copied());
                let mut data = blocks.to_data();
                let mut valid: BTreeMap<_, _> =
                    indexes.iter().map(|&block| (block, data.split_to(BLOCK_BYTES))).collect();
                for block in corrupt_blocks.iter().chain(&mismatches) {
                    valid.remove(block);
                }
                valid
            }
            _ => return Err(QueryError::InvalidReply),
        };
        let mut sample = Sample { position, directory: Directory::default(), blocks };
        sample.directory =
            Directory::from_block(&self.area, sample.get_block(self.area.get_directory_block())?);
        Ok(sample)
    }
}
