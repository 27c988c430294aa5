//! Blocks, extents and keyed block checksums.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_128;

pub const BLOCK_BYTES: usize = 4096;
pub const BLOCK_LENGTH: u64 = BLOCK_BYTES as u64;
pub const CHECKSUM_BYTES: usize = 16;
/// The most data blocks in one read or resync message, and in one aligned write.
pub const MAX_MESSAGE_BLOCKS: u64 = 64;
/// A client's write of up to this length is one log record, so it takes effect wholly or not at all.
pub const MAX_ATOMIC_WRITE_BYTES: u64 = MAX_MESSAGE_BLOCKS * BLOCK_LENGTH;
/// The blocks that such a write touches if it is not aligned. See `Feature::UnalignedRecords`.
pub const MAX_WRITE_BLOCKS: u64 = MAX_MESSAGE_BLOCKS + 1;
/// The most checksums in one table read.
pub const MAX_CHECKSUM_BLOCKS: u64 = 16 * 1024;
/// Just below the largest file that ext4 supports.
pub const MAX_VOLUME_BYTES: u64 = 15 << 40;

pub static ZERO_BLOCK: [u8; BLOCK_BYTES] = [0; BLOCK_BYTES];

/// A range of whole blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Extent {
    pub first_block: u64,
    pub block_count: u64,
}

impl Extent {
    pub fn from_block(block: u64) -> Self {
        Self { first_block: block, block_count: 1 }
    }

    pub fn from_range(blocks: Range<u64>) -> Self {
        Self { first_block: blocks.start, block_count: blocks.end - blocks.start }
    }

    /// Merges ascending block indexes into extents.
    pub fn merge_blocks(blocks: impl IntoIterator<Item = u64>) -> Vec<Self> {
        let mut extents: Vec<Self> = Vec::new();
        for block in blocks {
            match extents.last_mut() {
                Some(last) if last.get_end() == block => last.block_count += 1,
                _ => extents.push(Self::from_block(block)),
            }
        }
        extents
    }

    /// Saturates, so that an extent from a peer can be checked against a volume's size.
    pub fn get_end(self) -> u64 {
        self.first_block.saturating_add(self.block_count)
    }

    pub fn to_range(self) -> Range<u64> {
        self.first_block..self.get_end()
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.first_block < other.get_end() && other.first_block < self.get_end()
    }
}

/// Returns the blocks that `bytes` touches.
pub fn cover_bytes(bytes: &Range<u64>) -> Extent {
    Extent::from_range(bytes.start / BLOCK_LENGTH..bytes.end.div_ceil(BLOCK_LENGTH))
}

/// Splits `bytes` at block boundaries into ranges that touch at most `max_block_count` blocks.
pub fn split_bytes(
    bytes: Range<u64>,
    max_block_count: u64,
) -> impl Iterator<Item = Range<u64>> + use<> {
    let step = max_block_count * BLOCK_LENGTH;
    let first =
        if bytes.is_empty() { bytes.end } else { bytes.start / BLOCK_LENGTH * BLOCK_LENGTH };
    (first..bytes.end)
        .step_by(step as usize)
        .map(move |start| start.max(bytes.start)..(start + step).min(bytes.end))
}

/// Iterates over the block indexes of `extents`, in order.
pub fn iterate_blocks(extents: &[Extent]) -> impl Iterator<Item = u64> + '_ {
    extents.iter().flat_map(|extent| extent.to_range())
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Checksum(pub u128);

impl Checksum {
    /// The checksum of an all-zero block, and of no other. It keeps checksum tables sparse.
    pub const ZERO: Self = Self(0);
    /// Stands for a checksum that is unknown. It matches no data, so reads of it fail.
    pub const LOST: Self = Self(1);
    /// Marks a block whose valid copies disagreed. It matches no data. Unlike `LOST` it is a known
    /// value, so a resync copies it and no other copy of the block can repair it.
    pub const CONFLICT: Self = Self(2);
}

/// Consecutive little-endian checksums, as in a checksum table.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Checksums(pub Bytes);

impl Checksums {
    pub fn get_count(&self) -> usize {
        self.0.len() / CHECKSUM_BYTES
    }

    pub fn from_conflicts(block_count: u64) -> Self {
        (0..block_count).map(|_| Checksum::CONFLICT).collect()
    }

    /// Yields those of `blocks`, whose checksums these are, that have `Checksum::CONFLICT`.
    pub fn list_marked_blocks(
        &self,
        blocks: impl IntoIterator<Item = u64>,
    ) -> impl Iterator<Item = u64> {
        blocks.into_iter().zip(self.iter()).filter(|it| it.1 == Checksum::CONFLICT).map(|it| it.0)
    }

    pub fn is_all_zero(&self) -> bool {
        self.iter().all(|checksum| checksum == Checksum::ZERO)
    }

    pub fn iter(&self) -> impl Iterator<Item = Checksum> + '_ {
        self.0.as_chunks().0.iter().map(|bytes| Checksum(u128::from_le_bytes(*bytes)))
    }
}

impl FromIterator<Checksum> for Checksums {
    fn from_iter<I: IntoIterator<Item = Checksum>>(checksums: I) -> Self {
        let entries: Vec<_> = checksums.into_iter().map(|entry| entry.0.to_le_bytes()).collect();
        Self(entries.into_flattened().into())
    }
}

/// A volume's random secret. Without it a guest cannot construct blocks with equal checksums.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ChecksumKey(pub u128);

impl std::fmt::Debug for ChecksumKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("ChecksumKey(..)")
    }
}

/// Computes one volume's block checksums: XXH3-128 with a secret, bound to the block index.
#[derive(Clone, Hash)]
pub struct BlockHasher {
    secret: [u8; 192],
}

impl BlockHasher {
    pub fn new(key: ChecksumKey) -> Self {
        let mut secret = [0; 192];
        let mut hasher = blake3::Hasher::new_derive_key("mirrorvol block checksum 1");
        hasher.update(&key.0.to_le_bytes()).finalize_xof().fill(&mut secret);
        Self { secret }
    }

    pub fn compute_checksum(&self, block: u64, data: &[u8]) -> Checksum {
        const INDEX_MULTIPLIER: u128 = 0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835;
        if data == ZERO_BLOCK {
            return Checksum::ZERO;
        }
        let hash = self.compute_digest(data) ^ u128::from(block).wrapping_mul(INDEX_MULTIPLIER);
        Checksum(hash.max(Checksum::CONFLICT.0 + 1))
    }

    pub fn compute_digest(&self, data: &[u8]) -> u128 {
        XxHash3_128::oneshot_with_secret(&self.secret, data).expect("the secret has 192 bytes")
    }
}

/// The content of a list of blocks. `data` omits the blocks whose checksum is `Checksum::ZERO`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Blocks {
    pub checksums: Checksums,
    pub data: Bytes,
}

impl Blocks {
    /// Checksums `data`, which consists of whole blocks. It is copied only if it has zero blocks.
    pub fn from_data(hasher: &BlockHasher, first_block: u64, data: Bytes) -> Self {
        let checksums: Checksums = (first_block..)
            .zip(data.chunks_exact(BLOCK_BYTES))
            .map(|(block, content)| hasher.compute_checksum(block, content))
            .collect();
        if checksums.iter().any(|checksum| checksum == Checksum::ZERO) {
            return checksums.iter().zip(data.chunks_exact(BLOCK_BYTES)).collect();
        }
        Self { checksums, data }
    }

    /// Returns whether `checksums` and `data` have the lengths that `block_count` blocks need.
    pub fn has_block_count(&self, block_count: u64) -> bool {
        let stored_count = self.checksums.iter().filter(|&entry| entry != Checksum::ZERO).count();
        self.checksums.0.len() as u64 == block_count.saturating_mul(CHECKSUM_BYTES as u64)
            && self.data.len() == stored_count * BLOCK_BYTES
    }

    /// Yields each block's checksum and content. Requires `has_block_count`.
    pub fn iter(&self) -> impl Iterator<Item = (Checksum, &[u8])> {
        let mut stored = self.data.chunks_exact(BLOCK_BYTES);
        self.checksums.iter().map(move |checksum| match checksum {
            Checksum::ZERO => (checksum, &ZERO_BLOCK[..]),
            _ => (checksum, stored.next().expect("data has one block per non-zero checksum")),
        })
    }

    /// Returns the indexes, taken from `blocks`, whose content does not match its checksum.
    pub fn find_mismatches(
        &self,
        hasher: &BlockHasher,
        blocks: impl IntoIterator<Item = u64>,
    ) -> Vec<u64> {
        let pairs = blocks.into_iter().zip(self.iter());
        pairs
            .filter(|&(block, (checksum, data))| {
                checksum != Checksum::ZERO && hasher.compute_checksum(block, data) != checksum
            })
            .map(|(block, _)| block)
            .collect()
    }

    /// Returns the content with its zero blocks.
    pub fn to_data(&self) -> Bytes {
        if self.data.len() == self.checksums.get_count() * BLOCK_BYTES {
            return self.data.clone();
        }
        self.iter().map(|(_, data)| data).collect::<Vec<_>>().concat().into()
    }
}

impl<'a> FromIterator<(Checksum, &'a [u8])> for Blocks {
    fn from_iter<I: IntoIterator<Item = (Checksum, &'a [u8])>>(blocks: I) -> Self {
        let blocks: Vec<_> = blocks.into_iter().collect();
        let stored = blocks.iter().filter(|(checksum, _)| *checksum != Checksum::ZERO);
        Self {
            checksums: blocks.iter().map(|&(checksum, _)| checksum).collect(),
            data: stored.map(|&(_, data)| data).collect::<Vec<_>>().concat().into(),
        }
    }
}
