//! Test data. Every sector identifies the write that produced it, and its own index.
//!
//! Clients write data only to a few tracked blocks, so a volume's content is one stamp per tracked
//! sector. All other sectors must be zero.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use mirrorvol_core::{
    block::{BLOCK_BYTES, BlockHasher, Blocks, Checksum, ChecksumKey, Extent, iterate_blocks},
    coordinator::RequestId,
};

pub const SECTOR_BYTES: u64 = 512;
pub const BLOCK_SECTORS: u64 = BLOCK_BYTES as u64 / SECTOR_BYTES;

/// Identifies one client write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Stamp(pub u32);

impl Stamp {
    pub const ZERO: Self = Self(0);
    /// The block is known to be corrupt or lost. It matches every stamp.
    pub const UNREADABLE: Self = Self(u32::MAX);
    /// No client wrote these bytes to this sector.
    pub const INVALID: Self = Self(u32::MAX - 1);
    /// The data of a clone's parent.
    pub const PARENT: Self = Self(u32::MAX - 2);

    pub fn from_request(id: RequestId) -> Self {
        Self(id.tag as u32)
    }

    pub fn matches(self, other: Self) -> bool {
        self == other || self == Self::UNREADABLE || other == Self::UNREADABLE
    }

    pub fn encode_sectors(self, sectors: Range<u64>) -> Bytes {
        let mut data = Vec::with_capacity(((sectors.end - sectors.start) * SECTOR_BYTES) as usize);
        for sector in sectors {
            let word = (u64::from(self.0) << 32 | sector).to_le_bytes();
            data.extend_from_slice([word; SECTOR_BYTES as usize / 8].as_flattened());
        }
        data.into()
    }

    pub fn decode_sector(sector: u64, data: &[u8]) -> Self {
        let word = u64::from_le_bytes(*data.first_chunk().expect("a sector has 512 bytes"));
        let is_uniform = data[8..] == data[..data.len() - 8];
        match word {
            0 if is_uniform => Self::ZERO,
            _ if is_uniform && word as u32 == sector as u32 => Self((word >> 32) as u32),
            _ => Self::INVALID,
        }
    }
}

/// One stamp per sector of a block.
pub type BlockStamps = [Stamp; BLOCK_SECTORS as usize];

/// What a store holds for a block whose bytes and checksum do not match.
#[derive(Clone, Copy, Debug, Hash)]
pub struct UnreadableBlock {
    pub stamps: BlockStamps,
    pub checksum: Checksum,
}

pub fn encode_block(block: u64, stamps: BlockStamps) -> Vec<u8> {
    let sectors = (block * BLOCK_SECTORS..).zip(stamps).map(|(sector, stamp)| match stamp {
        Stamp::ZERO => vec![0; SECTOR_BYTES as usize].into(),
        _ => stamp.encode_sectors(sector..sector + 1),
    });
    sectors.flatten().collect()
}

fn decode_block(block: u64, data: &[u8]) -> BlockStamps {
    let (sectors, _) = data.as_chunks::<{ SECTOR_BYTES as usize }>();
    std::array::from_fn(|index| {
        Stamp::decode_sector(block * BLOCK_SECTORS + index as u64, &sectors[index])
    })
}

/// Returns those of `blocks`, the content of `extents`, that do not match their checksums.
pub fn list_unreadable_blocks(
    key: ChecksumKey,
    extents: &[Extent],
    blocks: &Blocks,
) -> BTreeMap<u64, UnreadableBlock> {
    let hasher = BlockHasher::new(key);
    (iterate_blocks(extents).zip(blocks.iter()))
        .filter(|&(block, (checksum, data))| hasher.compute_checksum(block, data) != checksum)
        .map(|(block, (checksum, data))| {
            (block, UnreadableBlock { stamps: decode_block(block, data), checksum })
        })
        .collect()
}

/// One stamp per tracked sector.
pub type Image = Vec<Stamp>;

/// The tracked blocks of one volume.
#[derive(Clone, Debug, Hash)]
pub struct Layout {
    blocks: Vec<u64>,
}

impl Layout {
    pub fn new(blocks: impl IntoIterator<Item = u64>) -> Self {
        let mut blocks: Vec<_> = blocks.into_iter().collect();
        blocks.sort_unstable();
        blocks.dedup();
        Self { blocks }
    }

    /// Returns the maximal runs of tracked blocks below `block_count`.
    pub fn list_extents(&self, block_count: u64) -> Vec<Extent> {
        Extent::merge_blocks(self.blocks.iter().copied().filter(|&block| block < block_count))
    }

    pub fn create_image(&self) -> Image {
        vec![Stamp::ZERO; self.blocks.len() * BLOCK_SECTORS as usize]
    }

    pub fn get_block(&self, index: usize) -> u64 {
        self.blocks[index / BLOCK_SECTORS as usize]
    }

    pub fn describe_sector(&self, index: usize) -> String {
        format!("sector {} of block {}", index as u64 % BLOCK_SECTORS, self.get_block(index))
    }

    /// Returns the image indexes of the tracked sectors among `sectors`.
    pub fn find_indexes(&self, sectors: Range<u64>) -> Range<usize> {
        let count_below = |sector: u64| {
            let (Ok(rank) | Err(rank)) = self.blocks.binary_search(&(sector / BLOCK_SECTORS));
            let is_tracked = self.blocks.get(rank) == Some(&(sector / BLOCK_SECTORS));
            rank * BLOCK_SECTORS as usize
                + usize::from(is_tracked) * (sector % BLOCK_SECTORS) as usize
        };
        count_below(sectors.start)..count_below(sectors.end)
    }

    /// Returns `None` if `block` is not tracked.
    pub fn get_block_stamps(&self, image: &Image, block: u64) -> Option<BlockStamps> {
        image[self.find_indexes(block * BLOCK_SECTORS..(block + 1) * BLOCK_SECTORS)].try_into().ok()
    }

    pub fn fill_extent(&self, image: &mut Image, extent: Extent, stamp: Stamp) {
        let sectors = extent.first_block * BLOCK_SECTORS..extent.get_end() * BLOCK_SECTORS;
        image[self.find_indexes(sectors)].fill(stamp);
    }

    /// Decodes `blocks`, whose block indexes are `indexes`, into `image`.
    pub fn store_blocks(
        &self,
        image: &mut Image,
        indexes: impl IntoIterator<Item = u64>,
        blocks: &Blocks,
    ) {
        for (block, (_, data)) in indexes.into_iter().zip(blocks.iter()) {
            let sectors = block * BLOCK_SECTORS..(block + 1) * BLOCK_SECTORS;
            let stamps = decode_block(block, data);
            self.find_indexes(sectors).zip(stamps).for_each(|(index, stamp)| image[index] = stamp);
        }
    }
}
