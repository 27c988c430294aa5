//! Upper bounds of the space that a checkpoint allocates for a change.

use mirrorvol_core::{
    block::{BLOCK_BYTES, Checksum, Checksums, Extent},
    id::VolumeId,
    replica::{Content, Write},
};

use crate::{buffer::PAGE_BYTES, disk::FileId, format::stamp::locate_blocks, overlay::Overlay};

/// Returns the cost of writing `extent` if none of its pages is allocated in any file.
pub fn estimate_extent_bytes(extent: Extent) -> u64 {
    let page_bytes = PAGE_BYTES as u64;
    // The layout of a file does not depend on the volume's id.
    let ranges =
        FileId::list_for_volume(VolumeId(0)).map(|it| locate_blocks(it, extent.to_range()));
    let page_counts = ranges.iter().map(|it| it.end.div_ceil(page_bytes) - it.start / page_bytes);
    page_counts.sum::<u64>() * page_bytes
}

pub fn estimate_write_bytes(write: &Write) -> u64 {
    match &write.content {
        Content::Zeros { keep_allocated: false } => 0,
        Content::Data(blocks) if blocks.data.is_empty() => 0,
        _ => estimate_extent_bytes(write.extent),
    }
}

/// Returns the cost of applying `overlay` if none of its pages is allocated in any file.
pub fn estimate_overlay_bytes(overlay: &Overlay) -> u64 {
    let preallocated = overlay.zero_ranges.iter().filter(|(_, keep_allocated)| **keep_allocated);
    let preallocated = preallocated.map(|(blocks, _)| Extent::from_range(blocks.clone()));
    let written = Extent::merge_blocks(overlay.blocks.keys().copied());
    preallocated.chain(written).map(estimate_extent_bytes).sum()
}

/// Returns the cost of writing each of `extents`, whose present `checksums` are known.
///
/// A block with a valid checksum is allocated in all files, or the write that allocates it has
/// been charged already.
pub fn compute_extent_costs(
    extents: &[Extent],
    checksums: &Checksums,
    needs_no_space: impl Fn(u64) -> bool,
) -> Vec<u64> {
    let mut checksums = checksums.iter();
    let compute_cost = |&extent: &Extent| {
        let allocated = extent.to_range().zip(&mut checksums).filter(|&(block, checksum)| {
            !matches!(checksum, Checksum::ZERO | Checksum::LOST | Checksum::CONFLICT)
                || needs_no_space(block)
        });
        match allocated.count() as u64 {
            count if count == extent.block_count => 0,
            count => estimate_extent_bytes(extent) - count * BLOCK_BYTES as u64,
        }
    };
    extents.iter().map(compute_cost).collect()
}
