//! The record of the blocks that may have no valid copy on a volume's members.
//!
//! Invariant: while it has extents, no automatic action excludes, unassigns or deletes a replica,
//! because any replica may hold the last valid copy of such a block.

use std::{cmp::Reverse, ops::Range};

use crate::{
    bitmap::BlockSet,
    block::Extent,
    counter::{Epoch, Sequence},
    lineage::{Generation, Member},
    record::VolumeRecord,
    replica::ReplicaSummary,
};

/// Bounds the size of the volume record.
pub const MAX_LOST_EXTENT_COUNT: usize = 32;
/// Bounds `LostBlocks::client_runs`.
pub const MAX_CLIENT_RUN_COUNT: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct LostBlocks {
    /// The blocks that no member could read, or on which the members' valid copies disagree.
    pub block_count: u64,
    /// Those of `block_count` that are in the snapshot area.
    pub area_block_count: u64,
    /// The first runs of the others. They include no intact block, since operators overwrite them.
    pub client_runs: Vec<Extent>,
    /// Ascending and disjoint. They cover those blocks, and the blocks that a resync found corrupt
    /// until those are verified or rewritten. They may cover intact blocks too.
    pub extents: Vec<Extent>,
    /// A replica before this position may lack a conflict mark in `extents`, and so hold an old
    /// copy that passes its checksum.
    pub mark_sequence: Option<Sequence>,
    /// The conflicts that format 4 kept here. The first writable owner marks them on the replicas.
    pub format_4_conflicts: BlockSet,
    /// With these, formats 3 and 4 covered further conflicts and maybe intact blocks. A block stays
    /// here until it is marked, written, or equal on three members.
    pub format_3_conflicts: Vec<Extent>,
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

    /// Drops the lists whose blocks the guest may have overwritten since `recorded_head`. A second
    /// mark would make that data unreadable, and an operator would overwrite it.
    pub(crate) fn note_rebuild(&mut self, recorded_head: Option<&Generation>, head: &Generation) {
        self.client_runs.clear();
        // Such a head began after the migration of all conflicts.
        if head.is_compared && recorded_head.is_some_and(|own| own.number < head.number) {
            (self.format_4_conflicts, self.format_3_conflicts) = Default::default();
        }
    }

    pub fn has_unmigrated_conflicts(&self) -> bool {
        !self.format_4_conflicts.is_empty() || !self.format_3_conflicts.is_empty()
    }

    pub fn collect_unmigrated_conflicts(&self) -> UnmarkedConflicts {
        let mut possible = self.format_4_conflicts.clone();
        self.format_3_conflicts.iter().for_each(|it| possible.insert_range(it.to_range()));
        UnmarkedConflicts { exact: self.format_4_conflicts.clone(), possible }
    }

    /// Returns the blocks for which a valid checksum on a replica at `sequence` proves nothing.
    pub fn collect_untrusted_blocks(&self, sequence: Sequence) -> BlockSet {
        let mut blocks = self.collect_unmigrated_conflicts().possible;
        if Some(sequence) < self.mark_sequence {
            self.extents.iter().for_each(|extent| blocks.insert_range(extent.to_range()));
        }
        blocks
    }
}

impl VolumeRecord {
    /// Returns whether the members have been compared, and carry the mark of each known conflict.
    pub fn can_trust_one_member(&self) -> bool {
        !self.needs_second_member() && !self.status.lost_blocks.has_unmigrated_conflicts()
    }
}

/// The blocks whose valid copies disagree, until their `Content::ConflictMark` is acknowledged.
/// No read returns them, and no resync chooses a copy.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct UnmarkedConflicts {
    pub exact: BlockSet,
    /// `exact`, and what remains of `LostBlocks::format_3_conflicts`.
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
    let unscrubbed_epochs = record.status.last_scrub.epoch..record.membership.epoch;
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
    use crate::{
        counter::{Epoch, Sequence},
        lineage::ChangeReason,
    };

    #[test]
    fn rebuild_drops_unmarked_conflicts_only_for_a_later_compared_head() {
        let build_head = |parent| {
            Generation::new(parent, Sequence::ZERO, Epoch(1), Vec::new(), ChangeReason::Created, 0)
                .with_comparison_state(true)
        };
        let recorded = build_head(None);
        let later = build_head(Some(&recorded));
        let uncompared = later.clone().with_comparison_state(false);
        for (head, expected) in [(&recorded, true), (&uncompared, true), (&later, false)] {
            let mut losses = LostBlocks::default();
            losses.format_4_conflicts.insert_range(7..8);
            losses.note_rebuild(Some(&recorded), head);
            assert_eq!(losses.has_unmigrated_conflicts(), expected, "{head:?}");
        }
    }

    #[test]
    fn conflicts_of_format_4_are_decoded_without_their_fingerprints() {
        let mut exact = BlockSet::default();
        exact.insert_range(7..8);
        let stored = serde_json::json!({
            "block_count": 1,
            "extents": [],
            "exact_conflicts": exact,
            "conflicting_extents": [{"first_block": 20, "block_count": 4}],
            "conflict_fingerprints": {"7": [2, 3]},
            "is_check_pending": false,
        });
        let losses: LostBlocks = serde_json::from_str(&stored.to_string()).unwrap();
        let conflicts = losses.collect_unmigrated_conflicts();
        assert_eq!((conflicts.exact, conflicts.possible.get_count()), (exact, 5));
    }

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
