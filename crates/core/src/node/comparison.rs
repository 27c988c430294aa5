//! Comparison of checksums, region by region. Equal regions cost one digest on the network, and
//! zero blocks one bit.

use bytes::Bytes;

use crate::{
    bitmap::REGION_BLOCKS,
    block::{BlockHasher, CHECKSUM_BYTES, Checksum, Checksums, Extent},
    message::RegionChecksums,
};

/// Splits the checksums of `extents` into regions, each with its first block.
pub fn split_regions<'a>(
    extents: &'a [Extent],
    checksums: &'a Checksums,
) -> impl Iterator<Item = (u64, Checksums)> + 'a {
    let mut remaining = checksums.0.clone();
    let regions = extents.iter().flat_map(|extent| {
        let first_blocks = extent.to_range().step_by(REGION_BLOCKS as usize);
        first_blocks.map(|first| (first, REGION_BLOCKS.min(extent.get_end() - first)))
    });
    regions.map(move |(first_block, block_count)| {
        (first_block, Checksums(remaining.split_to(block_count as usize * CHECKSUM_BYTES)))
    })
}

pub fn compute_digest(hasher: &BlockHasher, region: &Checksums) -> Checksum {
    Checksum(hasher.compute_digest(&region.0))
}

/// Returns the digest that a target sends. An unreadable entry is `Checksum::LOST` whatever the
/// block holds, so a region with one must not match the source's.
pub fn compute_target_digest(hasher: &BlockHasher, region: &Checksums) -> Checksum {
    let is_readable = region.iter().all(|checksum| checksum != Checksum::LOST);
    if is_readable { compute_digest(hasher, region) } else { Checksum::LOST }
}

pub fn encode_region(index: usize, region: Checksums) -> RegionChecksums {
    if region.iter().all(|checksum| checksum != Checksum::ZERO) {
        return RegionChecksums { index, presence: Bytes::new(), checksums: region };
    }
    let mut presence = vec![0; region.get_count().div_ceil(8)];
    for (offset, checksum) in region.iter().enumerate() {
        presence[offset / 8] |= u8::from(checksum != Checksum::ZERO) << (offset % 8);
    }
    let checksums = region.iter().filter(|&checksum| checksum != Checksum::ZERO).collect();
    RegionChecksums { index, presence: presence.into(), checksums }
}

/// Checksums of different contents are this close with a probability below 2^-60.
const MAX_CORRUPT_BIT_COUNT: u32 = 16;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Difference {
    /// One side could not read its checksum.
    Unreadable,
    /// The checksums are nearly equal, so they describe the same content, and one is corrupt.
    FlippedBits,
    Content,
}

/// Returns the offsets at which the regions may differ, or `None` if `source` is malformed.
pub fn find_differences(
    source: &RegionChecksums,
    target: &Checksums,
) -> Option<Vec<(u64, Difference)>> {
    let mut stored = source.checksums.iter();
    let mut offsets = Vec::new();
    for (offset, checksum) in target.iter().enumerate() {
        let is_stored =
            source.presence.is_empty() || source.presence.get(offset / 8)? >> (offset % 8) & 1 == 1;
        let source_checksum = if is_stored { stored.next()? } else { Checksum::ZERO };
        let difference = match (checksum.0 ^ source_checksum.0).count_ones() {
            _ if checksum == Checksum::LOST || source_checksum == Checksum::LOST => {
                Difference::Unreadable
            }
            0 => continue,
            // `Checksum::ZERO` is no hash, so an entry near it may have lost any value.
            1..=MAX_CORRUPT_BIT_COUNT if checksum != Checksum::ZERO => Difference::FlippedBits,
            _ => Difference::Content,
        };
        offsets.push((offset as u64, difference));
    }
    stored.next().is_none().then_some(offsets)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::block::ChecksumKey;

    fn build_region(values: &[u128]) -> Checksums {
        values.iter().map(|&value| Checksum(value)).collect()
    }

    #[test]
    fn sparse_region_omits_zero_checksums() {
        let source = encode_region(0, build_region(&[0, 7, 0, 0, 0, 0, 0, 0, 9]));
        assert_eq!(source.checksums, build_region(&[7, 9]));
        let target = build_region(&[u128::MAX, 6, 0, 0, 0, 0, 0, 0, 0]);
        let expected =
            vec![(0, Difference::Content), (1, Difference::FlippedBits), (8, Difference::Content)];
        assert_eq!(find_differences(&source, &target), Some(expected));
    }

    #[test]
    fn unreadable_entries_are_not_equal() {
        let region = build_region(&[7, Checksum::LOST.0]);
        let hasher = BlockHasher::new(ChecksumKey(1));
        assert_ne!(compute_target_digest(&hasher, &region), compute_digest(&hasher, &region));
        assert_eq!(
            find_differences(&encode_region(0, region.clone()), &region),
            Some(vec![(1, Difference::Unreadable)])
        );
    }

    #[test]
    fn region_of_another_length_is_malformed() {
        let source = encode_region(0, build_region(&[7, 9]));
        assert_eq!(find_differences(&source, &build_region(&[7])), None);
        assert_eq!(find_differences(&source, &build_region(&[7, 9, 0])), None);
    }
}
