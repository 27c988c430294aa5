//! What a source has verified for the check that precedes the resync of a volume with snapshots.
//!
//! Each owner starts that check again. If a change of the owner has interrupted it, the source omits
//! the blocks that it has verified for the earlier owners, and that no write has changed since. So the
//! check ends however often the owner changes. Any other check starts from nothing.

use std::{collections::BTreeMap, time::Duration};

use crate::{
    bitmap::BlockSet, block::Extent, counter::Sequence, id::VolumeId, message::SessionId,
    snapshot::SnapshotArea, store::ReadResult,
};

/// A check that has made no request for this long has ended.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Default, Hash)]
struct Check {
    /// The last session that has listed the changes of each target, by that target's common sequence.
    sessions: BTreeMap<Option<Sequence>, SessionId>,
    /// The listed blocks that no verification has read.
    unread_blocks: BlockSet,
    /// Each has matched its checksum since its last write.
    verified_blocks: BlockSet,
    end_time: Duration,
}

#[derive(Clone, Default, Hash)]
pub struct VerifiedBlocks {
    checks: BTreeMap<VolumeId, Check>,
}

impl VerifiedBlocks {
    /// Removes the verified blocks of the pool from the `changes` after `sequence`. The owner uses the
    /// others for more than their verification, so they remain.
    pub fn filter_changes(
        &mut self,
        (volume, session): (VolumeId, SessionId),
        sequence: Option<Sequence>,
        area: SnapshotArea,
        changes: &mut BlockSet,
        now: Duration,
    ) {
        self.checks.retain(|_, check| now < check.end_time && !check.unread_blocks.is_empty());
        let check = self.checks.entry(volume).or_default();
        check.end_time = now + IDLE_TIMEOUT;
        if check.sessions.insert(sequence, session).is_none_or(|former| former == session) {
            check.verified_blocks = BlockSet::default();
        }
        check
            .verified_blocks
            .iterate_ranges(area.get_pool())
            .for_each(|it| changes.remove_range(it));
        check.unread_blocks.insert_all(changes);
        check.unread_blocks.remove_all(&check.verified_blocks);
        check.unread_blocks.remove_range(0..area.get_map(0).start);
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
        let (blocks, corrupt_blocks) = match result {
            ReadResult::Blocks { corrupt_blocks, .. } => (extent.to_range(), &corrupt_blocks[..]),
            ReadResult::NextData(block) => (extent.first_block..*block, &[][..]),
            ReadResult::Checksums(_) => unreachable!("a verification reads blocks"),
        };
        check.unread_blocks.remove_range(blocks.clone());
        check.verified_blocks.insert_range(blocks);
        corrupt_blocks.iter().for_each(|&it| check.verified_blocks.remove_range(it..it + 1));
    }

    pub fn note_write(&mut self, volume: VolumeId, extent: Extent) {
        if let Some(check) = self.checks.get_mut(&volume) {
            check.verified_blocks.remove_range(extent.to_range());
        }
    }

    /// The replica's own resync replaces its blocks.
    pub fn forget_volume(&mut self, volume: VolumeId) {
        self.checks.remove(&volume);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::id::OwnerId;

    const VOLUME: VolumeId = VolumeId(1);

    /// Returns how many of the pool's first three blocks the owner `number` must verify.
    fn count_listed_blocks(verified: &mut VerifiedBlocks, number: u64) -> u64 {
        let (area, mut changes) = (SnapshotArea::DEFAULT, BlockSet::default());
        changes.insert_range(area.get_pool().start..area.get_pool().start + 3);
        let session = SessionId { owner_id: OwnerId(number), number: 1 };
        verified.filter_changes((VOLUME, session), None, area, &mut changes, Duration::ZERO);
        changes.get_count()
    }

    fn verify_blocks(verified: &mut VerifiedBlocks, block_count: u64) -> Extent {
        let extent = Extent { first_block: SnapshotArea::DEFAULT.get_pool().start, block_count };
        let result = ReadResult::NextData(extent.get_end());
        verified.record_result(VOLUME, extent, &result, Duration::ZERO);
        extent
    }

    #[test]
    fn only_a_later_owner_of_an_unfinished_check_omits_unchanged_verified_blocks() {
        let verified = &mut VerifiedBlocks::default();
        assert_eq!(count_listed_blocks(verified, 1), 3);
        let extent = verify_blocks(verified, 2);
        assert_eq!(count_listed_blocks(verified, 2), 1);
        verified.note_write(VOLUME, Extent::from_block(extent.first_block));
        assert_eq!(count_listed_blocks(verified, 3), 2, "a block was saved again");
        assert_eq!(count_listed_blocks(verified, 3), 3, "the same owner has begun another check");
        verify_blocks(verified, 3);
        assert_eq!(count_listed_blocks(verified, 4), 3, "the check had ended");
    }
}
