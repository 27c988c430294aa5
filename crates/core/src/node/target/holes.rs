//! Skips the regions that are holes on both the target and the source.
//!
//! The source searches at a position no earlier than the target's search, and its reply is used
//! once the stream has passed that position. So the stream delivers every change to those regions.

use super::{Node, Operation, Resync, report_malformed_reply};
use crate::{
    bitmap::REGION_BLOCKS,
    id::VolumeId,
    message::{NodeError, PeerRequest},
    store::Store,
};

/// A search costs as much as a few comparisons, so a shorter hole is compared.
const MIN_HOLE_REGIONS: u64 = 1024;

#[derive(Clone, Hash)]
pub struct HoleSearch {
    first_block: u64,
    /// The stream's position when the target searched.
    sequence: u64,
    /// The end of the target's hole, once known.
    end_block: Option<u64>,
}

impl Resync {
    pub(super) fn skip_hole(
        &mut self,
        search: &HoleSearch,
        source_end_block: u64,
    ) -> Result<(), NodeError> {
        let end_block = search.end_block.ok_or_else(report_malformed_reply)?;
        let end_region = end_block.min(source_end_block).min(self.block_count) / REGION_BLOCKS;
        self.progress.finished_region_count +=
            self.count_compared_regions(self.next_region..end_region);
        self.next_region = self.next_region.max(end_region);
        Ok(())
    }
}

impl<S: Store> Node<S> {
    /// Called after a comparison that found only zeros.
    pub(super) fn start_hole_search(&mut self, volume: VolumeId) {
        let replica = self.store.get_replica(volume).expect("a session implies a replica");
        let (is_damaged, sequence) = (replica.summary.is_damaged, replica.stream_sequence);
        let resync = self.get_resync(volume);
        if is_damaged
            || resync.count_remaining_regions() < 2 * MIN_HOLE_REGIONS
            || resync.operations.values().any(|entry| matches!(entry, Operation::HoleSearch(_)))
            || !resync.seek_region()
        {
            return;
        }
        let first_block = resync.next_region * REGION_BLOCKS;
        let search = HoleSearch { first_block, sequence, end_block: None };
        let id = self.add_operation(volume, Operation::HoleSearch(search));
        let token = self.reads.register_comparison(volume, id, 0);
        self.store.find_data(token, volume, first_block);
    }

    pub(super) fn handle_own_hole(&mut self, volume: VolumeId, id: u64, end_block: u64) {
        let Some(resync) = self.resyncs.get_mut(&volume) else { return };
        let Some(Operation::HoleSearch(search)) = resync.operations.get_mut(&id) else { return };
        search.end_block = Some(end_block);
        let HoleSearch { first_block, sequence, .. } = *search;
        if end_block < first_block + MIN_HOLE_REGIONS * REGION_BLOCKS {
            resync.operations.remove(&id);
        } else {
            self.send_to_source(volume, id, sequence, PeerRequest::FindData { first_block });
        }
    }
}
