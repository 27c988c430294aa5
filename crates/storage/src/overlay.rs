//! One replica's logged changes that its image and checksum table do not hold yet.

use std::{
    collections::{BTreeMap, btree_map},
    ops::Range,
    sync::Arc,
};

use bytes::Bytes;
use mirrorvol_core::{
    bitmap::BlockSet,
    block::{BLOCK_BYTES, Checksum, Checksums},
};
use rangemap::RangeMap;

#[derive(Clone)]
pub struct OverlayBlock {
    /// Never `Checksum::ZERO`.
    pub checksum: Checksum,
    /// `None` if the block keeps the bytes that it had before this overlay, or in its zero range.
    pub data: Option<Bytes>,
}

/// The blocks of applied overlays. Dropping all of them at once would stop the thread for 4 ms.
#[derive(Default)]
pub struct AppliedBlocks(Vec<btree_map::IntoIter<u64, OverlayBlock>>);

impl AppliedBlocks {
    /// A step takes about 0.15 ms.
    const STEP_BLOCK_COUNT: usize = 1024;

    pub fn add_overlay(&mut self, overlay: Arc<Overlay>) {
        self.0.extend(Arc::into_inner(overlay).map(|overlay| overlay.blocks.into_iter()));
    }

    /// Returns whether any remain.
    pub fn drop_some(&mut self) -> bool {
        let mut remaining_count = Self::STEP_BLOCK_COUNT;
        while remaining_count > 0
            && let Some(blocks) = self.0.last_mut()
        {
            remaining_count -= blocks.take(remaining_count).count();
            self.0.pop_if(|blocks| blocks.len() == 0);
        }
        !self.0.is_empty()
    }
}

/// `blocks` are newer than the `zero_ranges` that they overlap.
#[derive(Default)]
pub struct Overlay {
    pub blocks: BTreeMap<u64, OverlayBlock>,
    /// The value is `keep_allocated`.
    pub zero_ranges: RangeMap<u64, bool>,
}

impl Overlay {
    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty() && self.zero_ranges.is_empty()
    }

    pub fn has_changes(&self, blocks: Range<u64>) -> bool {
        self.zero_ranges.overlaps(&blocks) || self.blocks.range(blocks).next().is_some()
    }

    /// `data` has one block for each checksum other than `Checksum::ZERO`, or is empty if the image
    /// already has the blocks. A block of zeros becomes a hole unless `keep_allocated` selects it.
    pub fn insert_blocks(
        &mut self,
        blocks: impl Iterator<Item = u64>,
        checksums: &Checksums,
        mut data: Bytes,
        keep_allocated: impl Fn(u64) -> bool,
    ) {
        for (block, checksum) in blocks.zip(checksums.iter()) {
            if checksum == Checksum::ZERO {
                self.insert_zeros(block..block + 1, keep_allocated(block));
            } else {
                let data = (!data.is_empty()).then(|| data.split_to(BLOCK_BYTES));
                self.insert_block(block, checksum, data);
            }
        }
    }

    /// Without `data`, the image has the block's bytes.
    pub fn insert_block(&mut self, block: u64, checksum: Checksum, data: Option<Bytes>) {
        if data.is_none() {
            self.zero_ranges.remove(block..block + 1);
        }
        self.blocks.insert(block, OverlayBlock { checksum, data });
    }

    /// Drops the data of those `blocks` that is part of `written`, which the image now has.
    pub fn release_data(&mut self, blocks: Range<u64>, written: &[u8]) {
        for (_, content) in self.blocks.range_mut(blocks) {
            content.data.take_if(|data| written.as_ptr_range().contains(&data.as_ptr()));
        }
    }

    /// Replaces checksums, none of them `Checksum::ZERO`, and keeps the blocks' bytes.
    pub fn set_checksums(&mut self, blocks: impl Iterator<Item = u64>, checksums: &Checksums) {
        for (block, checksum) in blocks.zip(checksums.iter()) {
            assert_ne!(checksum, Checksum::ZERO, "zero checksum for block {block} without zeros");
            self.blocks.entry(block).or_insert(OverlayBlock { checksum, data: None }).checksum =
                checksum;
        }
    }

    pub fn insert_zeros(&mut self, blocks: Range<u64>, keep_allocated: bool) {
        if !blocks.is_empty() {
            self.blocks.extract_if(blocks.clone(), |_, _| true).for_each(drop);
            self.zero_ranges.insert(blocks, keep_allocated);
        }
    }

    /// Removes from `blocks` those whose bytes this overlay replaces.
    pub fn remove_stored_blocks(&self, blocks: &mut BlockSet) {
        if !blocks.is_empty() {
            self.zero_ranges.iter().for_each(|(zeros, _)| blocks.remove_range(zeros.clone()));
            let written = self.blocks.iter().filter(|(_, content)| content.data.is_some());
            written.for_each(|(&block, _)| blocks.remove_range(block..block + 1));
        }
    }

    /// Calls `visit` for the changes within `blocks`, older ones first. `None` stands for zeros.
    pub fn visit_changes(
        &self,
        blocks: Range<u64>,
        mut visit: impl FnMut(Range<u64>, Option<&OverlayBlock>),
    ) {
        for (zeros, _) in self.zero_ranges.overlapping(&blocks) {
            visit(zeros.start.max(blocks.start)..zeros.end.min(blocks.end), None);
        }
        for (&block, content) in self.blocks.range(blocks) {
            visit(block..block + 1, Some(content));
        }
    }
}
