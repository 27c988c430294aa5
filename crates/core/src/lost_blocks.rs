//! The record of the blocks that may have no valid copy on a volume's members.
//!
//! Invariant: while it has extents, no automatic action excludes, unassigns or deletes a replica,
//! because any replica may hold the last valid copy of such a block.

use std::{cmp::Reverse, ops::Range};

use serde::{Deserialize, Serialize};

use crate::block::Extent;

/// Bounds the size of the volume record.
pub const MAX_LOST_EXTENT_COUNT: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LostBlocks {
    /// The blocks that no member could read, or on which the members' valid copies disagree.
    pub block_count: u64,
    /// Ascending and disjoint. They cover those blocks, and the blocks that a resync found corrupt
    /// until those are verified or rewritten. They may cover intact blocks too.
    pub extents: Vec<Extent>,
    /// An owner has yet to verify `extents` on the present members.
    pub is_check_pending: bool,
}

impl LostBlocks {
    /// Returns whether every replica must be kept.
    pub fn requires_all_replicas(&self) -> bool {
        !self.extents.is_empty()
    }
}

/// Covers the ascending, disjoint `runs` with at most `MAX_LOST_EXTENT_COUNT` extents, by closing
/// the shortest gaps.
pub fn cover_runs(runs: &[Range<u64>]) -> Vec<Extent> {
    let mut boundaries: Vec<usize> = (1..runs.len()).collect();
    boundaries.sort_by_key(|&index| Reverse(runs[index].start - runs[index - 1].end));
    boundaries.truncate(MAX_LOST_EXTENT_COUNT - 1);
    boundaries.extend([0, runs.len()]);
    boundaries.sort_unstable();
    boundaries.dedup();
    let to_extent = |pair: &[usize]| Extent::from_range(runs[pair[0]].start..runs[pair[1] - 1].end);
    boundaries.windows(2).map(to_extent).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_within_the_limit_stay_exact() {
        assert_eq!(cover_runs(&[]), []);
        assert_eq!(cover_runs(&[1..2, 7..9]), [1..2, 7..9].map(Extent::from_range));
    }

    #[test]
    fn runs_beyond_the_limit_merge_across_the_shortest_gaps() {
        let cluster_starts = (0..MAX_LOST_EXTENT_COUNT as u64).map(|index| index * 1_000_000);
        let blocks = cluster_starts.clone().flat_map(|start| (start..start + 9_999).step_by(2));
        let runs: Vec<_> = blocks.map(|block| block..block + 1).collect();
        let expected: Vec<_> =
            cluster_starts.map(|start| Extent::from_range(start..start + 9_999)).collect();
        assert_eq!(cover_runs(&runs), expected);
    }
}
