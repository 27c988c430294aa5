//! What a source has verified for the check that precedes the resync of a volume with snapshots.
//!
//! Each owner starts that check again. The source omits the work that it has done for earlier owners,
//! so the check ends however often the owner changes. As under one owner, it does not cover the blocks
//! that are saved after its start.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use crate::{bitmap::BlockSet, block::Extent, counter::Sequence, id::VolumeId, store::ReadResult};

/// A check that has made no request for this long has ended.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// A volume has fewer outdated replicas than this.
const MAX_TARGET_COUNT: usize = 8;

#[derive(Clone, Default, Hash)]
struct Check {
    /// The first list of changes for each target, by that target's common sequence.
    first_lists: Vec<(Option<Sequence>, BlockSet)>,
    /// Each has matched its checksum since the newest of `first_lists`.
    verified_blocks: BlockSet,
    end_time: Duration,
}

#[derive(Clone, Default, Hash)]
pub struct VerifiedBlocks {
    checks: BTreeMap<VolumeId, Check>,
}

impl VerifiedBlocks {
    /// Removes those of the `changes` after `sequence` that the check no longer needs. The owner uses
    /// the blocks outside `pool` for more than their verification, so they remain.
    pub fn filter_changes(
        &mut self,
        volume: VolumeId,
        sequence: Option<Sequence>,
        pool: Range<u64>,
        changes: &mut BlockSet,
        now: Duration,
    ) {
        self.checks.retain(|_, check| now < check.end_time);
        let check = self.checks.entry(volume).or_default();
        check.end_time = now + IDLE_TIMEOUT;
        if let Some((_, first_list)) = check.first_lists.iter().find(|it| it.0 == sequence) {
            let mut needed_blocks = first_list.clone();
            needed_blocks.remove_all(&check.verified_blocks);
            changes.remove_range(pool.clone());
            needed_blocks.iterate_ranges(pool).for_each(|run| changes.insert_range(run));
        } else {
            check.first_lists.insert(0, (sequence, changes.clone()));
            check.first_lists.truncate(MAX_TARGET_COUNT);
            check.verified_blocks = BlockSet::default();
        }
    }

    pub fn contains_extent(&self, volume: VolumeId, extent: Extent, now: Duration) -> bool {
        self.checks.get(&volume).is_some_and(|check| {
            now < check.end_time
                && check.verified_blocks.count_in_range(extent.to_range()) == extent.block_count
        })
    }

    /// `result` is that of the check's verification of `extent`.
    pub fn record_result(
        &mut self,
        volume: VolumeId,
        extent: Extent,
        result: &ReadResult,
        now: Duration,
    ) {
        let Some(check) = self.checks.get_mut(&volume).filter(|it| now < it.end_time) else {
            return;
        };
        check.end_time = now + IDLE_TIMEOUT;
        let blocks = &mut check.verified_blocks;
        match result {
            ReadResult::Blocks { corrupt_blocks, .. } => {
                blocks.insert_range(extent.to_range());
                corrupt_blocks.iter().for_each(|&block| blocks.remove_range(block..block + 1));
            }
            ReadResult::NextData(block) => blocks.insert_range(extent.first_block..*block),
            ReadResult::Checksums(_) => unreachable!("a verification reads blocks"),
        }
    }

    /// The replica's own resync replaces its blocks.
    pub fn forget_volume(&mut self, volume: VolumeId) {
        self.checks.remove(&volume);
    }
}
