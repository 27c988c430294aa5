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

/// Returns the checksums of the regions whose digests differ from the target's.
pub fn encode_differing_regions(
    hasher: &BlockHasher,
    extents: &[Extent],
    target_digests: &Checksums,
    checksums: &Checksums,
) -> Vec<RegionChecksums> {
    let mut target_digests = target_digests.iter();
    split_regions(extents, checksums)
        .enumerate()
        .filter(|(_, (_, region))| target_digests.next() != Some(compute_digest(hasher, region)))
        .map(|(index, (_, region))| encode_region(index, region))
        .collect()
}

fn encode_region(index: usize, region: Checksums) -> RegionChecksums {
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

/// Returns `None` if `region` does not describe `block_count` blocks.
pub fn decode_region(region: &RegionChecksums, block_count: usize) -> Option<Checksums> {
    if region.presence.is_empty() {
        return (region.checksums.0.len() == block_count * CHECKSUM_BYTES)
            .then(|| region.checksums.clone());
    }
    let mut stored = region.checksums.iter();
    let decode_entry = |offset: usize| match region.presence.get(offset / 8)? >> (offset % 8) & 1 {
        0 => Some(Checksum::ZERO),
        _ => stored.next(),
    };
    let checksums = (0..block_count).map(decode_entry).collect::<Option<_>>();
    checksums.filter(|_| stored.next().is_none())
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Difference {
    /// One side could not read its checksum.
    Unreadable,
    Content,
}

/// Yields the offsets at which the regions may differ.
pub fn find_differences(
    source: &Checksums,
    target: &Checksums,
) -> impl Iterator<Item = (u64, Difference)> {
    (0..).zip(source.iter().zip(target.iter())).filter_map(|(offset, (source, target))| {
        let difference = match (source, target) {
            (Checksum::LOST, _) | (_, Checksum::LOST) => Difference::Unreadable,
            _ if source == target => return None,
            _ => Difference::Content,
        };
        Some((offset, difference))
    })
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
            vec![(0, Difference::Content), (1, Difference::Content), (8, Difference::Content)];
        let source = decode_region(&source, 9).unwrap();
        assert_eq!(find_differences(&source, &target).collect::<Vec<_>>(), expected);
    }

    #[test]
    fn unreadable_entries_are_not_equal() {
        let region = build_region(&[7, Checksum::LOST.0]);
        let hasher = BlockHasher::new(ChecksumKey(1));
        assert_ne!(compute_target_digest(&hasher, &region), compute_digest(&hasher, &region));
        assert_eq!(
            find_differences(&region, &region).collect::<Vec<_>>(),
            [(1, Difference::Unreadable)]
        );
    }

    #[test]
    fn region_of_another_length_is_malformed() {
        for (values, block_count) in [(&[7, 9][..], 1), (&[7, 9], 3), (&[7, 0, 9], 2), (&[0], 9)] {
            assert_eq!(decode_region(&encode_region(0, build_region(values)), block_count), None);
        }
    }
}
