//! The blocks that allocating zero writes have provisioned. Their checksums are zero, like those of
//! holes, but a write to them needs no space.

use std::ops::Range;

use mirrorvol_core::{
    block::{Checksum, iterate_blocks},
    replica::{Content, ReplicaRecord},
};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

/// Bounds a replica's checkpoint frame. The blocks of a dropped range count as holes again.
const MAX_RANGE_COUNT: usize = 1024;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct PreallocatedBlocks(RangeSet<u64>);

impl PreallocatedBlocks {
    pub fn contains(&self, block: u64) -> bool {
        self.0.contains(&block)
    }

    pub fn iterate_ranges(&self) -> impl Iterator<Item = &Range<u64>> {
        self.0.iter()
    }

    pub fn apply_record(&mut self, record: &ReplicaRecord) {
        let (extents, blocks) = match record {
            ReplicaRecord::Write { write, .. } => {
                if let Content::Zeros { keep_allocated } = write.content {
                    self.set_range(write.extent.to_range(), keep_allocated);
                }
                return;
            }
            ReplicaRecord::Install { extents, blocks } => (extents, blocks),
            // The image may be missing, truncated or an old copy.
            ReplicaRecord::MarkDamaged | ReplicaRecord::MarkFileDamaged => return self.0.clear(),
            _ => return,
        };
        if self.0.is_empty() {
            return;
        }
        // The source may have trimmed a block of zeros, so a checkpoint punches a hole for it.
        for (block, checksum) in iterate_blocks(extents).zip(blocks.checksums.iter()) {
            if checksum == Checksum::ZERO {
                self.set_range(block..block + 1, false);
            }
        }
    }

    fn set_range(&mut self, blocks: Range<u64>, is_allocated: bool) {
        if is_allocated {
            self.0.insert(blocks);
        } else {
            self.0.remove(blocks);
        }
        if self.0.len() > MAX_RANGE_COUNT
            && let Some(shortest) = self.0.iter().min_by_key(|range| range.end - range.start)
        {
            self.0.remove(shortest.clone());
        }
    }
}

impl From<Vec<(u64, u64)>> for PreallocatedBlocks {
    fn from(ranges: Vec<(u64, u64)>) -> Self {
        Self(
            ranges.into_iter().map(|(start, end)| start..end).filter(|it| !it.is_empty()).collect(),
        )
    }
}

impl From<PreallocatedBlocks> for Vec<(u64, u64)> {
    fn from(blocks: PreallocatedBlocks) -> Self {
        blocks.0.into_iter().map(|range| (range.start, range.end)).collect()
    }
}
