//! The digest tree over a replica's block checksums.
//!
//! A region digest covers the checksums of one region, and a group digest covers the digests of
//! `GROUP_REGIONS` regions. The digest of all-zero content is zero, so no digest depends on the
//! volume's size. The lowest bit of a digest is set if it covers a `Checksum::LOST`.

use crate::{
    bitmap::REGION_BLOCKS,
    block::{BlockHasher, CHECKSUM_BYTES, Checksum, ZERO_BLOCK},
};

pub const GROUP_REGIONS: u64 = PAGE_ENTRIES as u64;
pub const GROUP_BLOCKS: u64 = GROUP_REGIONS * REGION_BLOCKS;
/// The most digests in one call of `Store::read_digests`.
pub const MAX_DIGEST_COUNT: u64 = 256;
/// The children of one node of the tree.
pub const PAGE_ENTRIES: usize = REGION_BLOCKS as usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum DigestLevel {
    Region,
    Group,
}

impl DigestLevel {
    /// Returns the number of blocks that one digest covers.
    pub fn get_block_count(self) -> u64 {
        match self {
            Self::Region => REGION_BLOCKS,
            Self::Group => GROUP_BLOCKS,
        }
    }
}

/// The checksums of one region, or the region digests of one group, in little-endian order.
#[derive(Clone, PartialEq, Eq)]
pub struct Page([[u8; CHECKSUM_BYTES]; PAGE_ENTRIES]);

impl Page {
    pub const ZERO: Self = Self([[0; CHECKSUM_BYTES]; PAGE_ENTRIES]);

    /// `bytes` has the size of a block.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self(bytes.as_chunks().0.try_into().expect("a page has PAGE_ENTRIES entries"))
    }

    pub fn as_bytes(&self) -> &[u8] {
        self.0.as_flattened()
    }

    pub fn get_entry(&self, index: usize) -> Checksum {
        Checksum(u128::from_le_bytes(self.0[index]))
    }

    pub fn set_entry(&mut self, index: usize, entry: Checksum) {
        self.0[index] = entry.0.to_le_bytes();
    }

    /// Returns the digest at `level` that covers these entries.
    pub fn compute_digest(&self, hasher: &BlockHasher, level: DigestLevel) -> Checksum {
        if self.as_bytes() == ZERO_BLOCK {
            return Checksum::ZERO;
        }
        let has_lost_entry = match level {
            DigestLevel::Region => self.0.contains(&Checksum::LOST.0.to_le_bytes()),
            DigestLevel::Group => self.0.iter().any(|digest| digest[0] & 1 == 1),
        };
        let hash = hasher.compute_digest(self.as_bytes()).max(Checksum::LOST.0 + 1);
        Checksum(hash & !1 | u128::from(has_lost_entry))
    }
}

/// Returns `Checksum::LOST` for a digest that covers a lost checksum. Two replicas that have lost
/// the same checksums may hold different blocks.
pub fn to_comparable_digest(digest: Checksum) -> Checksum {
    if digest.0 & 1 == 1 { Checksum::LOST } else { digest }
}
