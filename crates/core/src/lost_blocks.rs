//! The record of the blocks that may have no valid copy on a volume's members.
//!
//! Invariant: while it has extents, no automatic action excludes, unassigns or deletes a replica,
//! because any replica may hold the last valid copy of such a block.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use serde::{Deserialize, Serialize};

use crate::{
    bitmap::BlockSet, block::Extent, counter::Epoch, lineage::Member, record::VolumeRecord,
    replica::ReplicaSummary,
};

/// Bounds the size of the volume record.
pub const MAX_LOST_EXTENT_COUNT: usize = 32;
/// Bounds `LostBlocks::client_runs`.
pub const MAX_CLIENT_RUN_COUNT: usize = 256;
/// Bounds the encoding of `LostBlocks::exact_conflicts`.
pub const MAX_EXACT_CONFLICT_BYTES: usize = 100_000;
/// Bounds `LostBlocks::conflict_fingerprints` to about 40 kB.
pub const MAX_EXACT_CONFLICT_COUNT: usize = 2048;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LostBlocks {
    /// The blocks that no member could read, or on which the members' valid copies disagree.
    pub block_count: u64,
    /// Those of `block_count` that are in the snapshot area.
    #[serde(default)]
    pub area_block_count: u64,
    /// The first runs of the others. They include no intact block, since operators overwrite them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub client_runs: Vec<Extent>,
    /// Ascending and disjoint. They cover those blocks, and the blocks that a resync found corrupt
    /// until those are verified or rewritten. They may cover intact blocks too.
    pub extents: Vec<Extent>,
    /// The blocks with different valid copies. A new owner must know those before its first
    /// read, because each copy passes its checksum and one of them is old.
    #[serde(default, skip_serializing_if = "BlockSet::is_empty")]
    pub exact_conflicts: BlockSet,
    /// They cover the other such blocks, and maybe intact ones. Format 3 had only these.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub conflicting_extents: Vec<Extent>,
    /// For at most `MAX_EXACT_CONFLICT_COUNT` conflicting blocks, the low bits of each copy's checksum.
    /// They show a later write of the block if a restore brings this record back.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub conflict_fingerprints: BTreeMap<u64, BTreeSet<u32>>,
    /// An owner has yet to verify `extents` on the present members.
    pub is_check_pending: bool,
}

impl LostBlocks {
    pub fn contains_block(&self, block: u64) -> bool {
        self.extents.iter().any(|extent| extent.to_range().contains(&block))
    }

    /// Counts the lost blocks among the first `client_block_count`. Format 4 had no
    /// `area_block_count`, so `extents` bound the result.
    pub fn count_client_blocks(&self, client_block_count: u64) -> u64 {
        let count_covered =
            |it: &Extent| it.get_end().min(client_block_count).saturating_sub(it.first_block);
        let covered_count = self.extents.iter().map(count_covered).sum();
        self.block_count.saturating_sub(self.area_block_count).min(covered_count)
    }

    pub fn has_conflicts(&self) -> bool {
        !self.exact_conflicts.is_empty() || !self.conflicting_extents.is_empty()
    }

    pub fn has_exact_conflict(&self, extent: Extent) -> bool {
        self.exact_conflicts.count_in_range(extent.to_range()) > 0
    }

    pub fn collect_conflicts(&self) -> Conflicts {
        let mut possible = self.exact_conflicts.clone();
        self.conflicting_extents.iter().for_each(|it| possible.insert_range(it.to_range()));
        Conflicts { exact: self.exact_conflicts.clone(), possible }
    }
}

/// The blocks whose valid copies disagree. No read returns them, and no resync chooses a copy.
#[derive(Clone, Debug, Default, PartialEq, Hash, Serialize, Deserialize)]
pub struct Conflicts {
    pub exact: BlockSet,
    /// A superset of `exact`, which may include intact blocks.
    pub possible: BlockSet,
}

/// Returns the epoch of an earlier owner that began a resync of the replica, and did not make it a member.
/// That owner may not have recorded the blocks which no source could supply. They have their correct
/// checksums, so no later resync finds them. Any scrub that a later owner starts does, so each
/// such resync requires one scrub, however many owners find the replica in that state.
pub fn find_unverified_resync_epoch(
    record: &VolumeRecord,
    member: &Member,
    summary: &ReplicaSummary,
) -> Option<Epoch> {
    let finished_epoch = (summary
        .prepared
        .as_ref()
        .filter(|entry| entry.id == record.get_head_id()))
    .or(summary.lineage.get_last())
    .filter(|entry| entry.find_member(&member.node).is_none_or(|it| it.instance != member.instance))
    .map(|entry| entry.epoch);
    let unscrubbed_epochs = record.last_scrub.epoch..record.epoch;
    let epoch = summary.resync_epoch.or(finished_epoch);
    epoch.filter(|epoch| !summary.is_damaged && unscrubbed_epochs.contains(epoch))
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
