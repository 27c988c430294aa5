//! What the queries of snapshots share. They need neither ownership nor a current replica.
//!
//! The proof of a query has two parts. The node answers only if its replica has a history and the
//! content of its position. A snapshot's id is unique to the write that created it, so a directory
//! with that id shows that this position, and each later one, holds the whole snapshot.
//!
//! Disk format 1 had no digests, so a migrated replica can hold an old block that passes every local
//! check. Until the record has `are_members_compared`, and so such blocks have marks, a query that depends
//! on the volume's own blocks runs on every replica. A snapshot is equal at all their positions.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;

use super::{Directory, SnapshotArea};
use crate::{
    block::{BLOCK_BYTES, BlockHasher, Checksum, Checksums, Extent, ZERO_BLOCK},
    lineage::{Lineage, Position},
    message::AdminReply,
    record::VolumeRecord,
};

/// Why one replica did not answer a query.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum QueryError {
    #[error("the replica does not hold the snapshot")]
    NotFound,
    #[error("block {block} of the replica is corrupt")]
    Corrupt { block: u64 },
    #[error("block {block} of the snapshot differs from another replica's copy")]
    Conflict { block: u64 },
    #[error("the replica's history or its snapshots changed during the query")]
    Interrupted,
    #[error("the node sent an invalid reply")]
    InvalidReply,
    /// The node refused a request, or did not answer it.
    #[error("{0}")]
    Node(String),
}

/// The blocks of one request. Each list is ascending, and no block is in both.
#[derive(Clone, Default)]
pub struct BlockSelection {
    pub indexes: Vec<u64>,
    /// The query needs only their checksums.
    pub checksum_indexes: Vec<u64>,
}

impl BlockSelection {
    pub fn from_indexes(indexes: Vec<u64>) -> Self {
        Self { indexes, checksum_indexes: Vec::new() }
    }

    /// Restores the invariant after additions.
    pub fn sort_indexes(&mut self) {
        for indexes in [&mut self.indexes, &mut self.checksum_indexes] {
            indexes.sort();
            indexes.dedup();
        }
        self.checksum_indexes.retain(|block| self.indexes.binary_search(block).is_err());
    }

    pub fn has_data(&self, block: u64) -> bool {
        self.indexes.binary_search(&block).is_ok()
    }

    pub fn has_checksum(&self, block: u64) -> bool {
        self.has_data(block) || self.checksum_indexes.binary_search(&block).is_ok()
    }
}

/// One request of a query.
pub enum ReplicaRead {
    Blocks(BlockSelection),
    /// The extents are ascending.
    Checksums(Vec<Extent>),
    Lineage,
}

/// A sequence of requests to one replica. `QueryRunner` chooses the replicas.
pub trait SnapshotQuery {
    type Output;

    /// Returns whether the query must continue on the other replicas after an output. Each output
    /// then includes the earlier ones.
    fn needs_all_replicas(&self) -> bool;

    /// Forgets all that is specific to one replica.
    fn restart_query(&mut self);

    fn get_next_read(&self) -> ReplicaRead;

    /// Returns `None` if another request is needed. After `QueryError::Corrupt`, it may be called
    /// again with a more complete sample of the same reply.
    fn handle_blocks(&mut self, sample: &Sample) -> Result<Option<Self::Output>, QueryError>;

    fn handle_checksums(&mut self, _: Position, _: AdminReply) -> Result<(), QueryError> {
        Err(QueryError::InvalidReply)
    }

    fn handle_lineage(&mut self, _: &Lineage) -> Result<(), QueryError> {
        Err(QueryError::InvalidReply)
    }
}

/// The blocks of one reply, which all belong to `position`.
pub struct Sample {
    pub(super) position: Position,
    valid_blocks: BTreeMap<u64, (Checksum, Bytes)>,
    corrupt_blocks: BTreeMap<u64, Checksum>,
    /// The valid ones of `BlockSelection::checksum_indexes`.
    checksums: Vec<(u64, Checksum)>,
}

impl Sample {
    /// Verifies the answer to `ReplicaRead::Blocks(selection)`. No copy of a block on which the members
    /// disagree is valid.
    pub(super) fn decode_reply(
        record: &VolumeRecord,
        BlockSelection { indexes, checksum_indexes }: &BlockSelection,
        position: Position,
        content: AdminReply,
        checksums: Checksums,
    ) -> Result<Self, QueryError> {
        let AdminReply::Blocks { blocks, corrupt_blocks: mut invalid_blocks } = content else {
            return Err(QueryError::InvalidReply);
        };
        if !blocks.has_block_count(indexes.len() as u64)
            || checksums.get_count() != checksum_indexes.len()
        {
            return Err(QueryError::InvalidReply);
        }
        let hasher = BlockHasher::new(record.volume.checksum_key);
        let untrusted = record.status.lost_blocks.collect_untrusted_blocks(position.sequence);
        invalid_blocks.extend(indexes.iter().filter(|&&block| untrusted.contains(block)));
        invalid_blocks.extend(blocks.find_mismatches(&hasher, indexes.iter().copied()));
        let (mut data, mut valid_blocks, mut corrupt_blocks) =
            (blocks.data, BTreeMap::new(), BTreeMap::new());
        for (&block, checksum) in indexes.iter().zip(blocks.checksums.iter()) {
            let content = match checksum {
                Checksum::ZERO => Bytes::from_static(&ZERO_BLOCK),
                _ => data.split_to(BLOCK_BYTES),
            };
            if invalid_blocks.contains(&block) {
                corrupt_blocks.insert(block, checksum);
            } else {
                valid_blocks.insert(block, (checksum, content));
            }
        }
        let is_valid = |&(block, checksum): &(u64, Checksum)| {
            ![Checksum::LOST, Checksum::CONFLICT].contains(&checksum) && !untrusted.contains(block)
        };
        let checksums =
            checksum_indexes.iter().copied().zip(checksums.iter()).filter(is_valid).collect();
        Ok(Self { position, valid_blocks, corrupt_blocks, checksums })
    }

    /// Returns `None` unless the reply has a valid block, or a valid checksum without the data.
    pub(crate) fn get_checksum(&self, block: u64) -> Option<Checksum> {
        match self.checksums.binary_search_by_key(&block, |it| it.0) {
            Ok(index) => Some(self.checksums[index].1),
            Err(_) => self.valid_blocks.get(&block).map(|it| it.0),
        }
    }

    /// Yields those of `blocks` that were requested without their data, and are known to be zero.
    pub(super) fn list_zero_checksums(&self, blocks: Range<u64>) -> impl Iterator<Item = u64> {
        let rest = &self.checksums[self.checksums.partition_point(|it| it.0 < blocks.start)..];
        let entries = rest.iter().take_while(move |it| it.0 < blocks.end);
        entries.filter(|it| it.1 == Checksum::ZERO).map(|it| it.0)
    }

    pub(crate) fn get_block(&self, block: u64) -> Result<&Bytes, QueryError> {
        self.valid_blocks.get(&block).map(|(_, data)| data).ok_or(QueryError::Corrupt { block })
    }

    pub(super) fn has_mark(&self, block: u64) -> bool {
        self.corrupt_blocks.get(&block) == Some(&Checksum::CONFLICT)
    }

    pub(crate) fn read_directory(&self, area: &SnapshotArea) -> Result<Directory, QueryError> {
        let copies = area.get_directory_blocks().map(|block| self.get_block(block).ok().cloned());
        // A readable directory without a result is `DAMAGE_MARKER`, which holds no snapshot.
        Directory::from_copies(area, &copies).map_or_else(
            || self.get_block(area.get_directory_block()).map(|_| Directory::default()),
            Ok,
        )
    }

    pub(super) fn list_corrupt_blocks(&self) -> Vec<u64> {
        self.corrupt_blocks.keys().copied().collect()
    }

    /// Replaces corrupt blocks by the copies in `other` that are proven equal to them, by an equal
    /// position or an equal checksum. A zero checksum on a corrupt block proves nothing.
    pub(super) fn replace_corrupt_blocks(&mut self, other: Self) {
        for (block, (checksum, data)) in other.valid_blocks {
            let is_equal = |&expected: &Checksum| {
                other.position == self.position
                    || expected == checksum && expected != Checksum::ZERO
            };
            if self.corrupt_blocks.get(&block).is_some_and(is_equal) {
                self.corrupt_blocks.remove(&block);
                self.valid_blocks.insert(block, (checksum, data));
            }
        }
    }
}
