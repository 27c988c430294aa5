//! Skips the regions that are holes on both the target and the source.
//!
//! The source searches at a position no earlier than the target's search, and its reply is used
//! once the stream has passed that position. So the stream delivers every change to those regions.

use super::{Context, Operation, Resync, report_malformed_reply};
use crate::{
    bitmap::REGION_BLOCKS,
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

    /// Called after a comparison that found only zeros.
    pub(super) fn start_hole_search(&mut self, context: &mut Context<impl Store>) {
        let replica =
            context.store.get_replica(self.owner.volume).expect("a session implies a replica");
        let (is_damaged, sequence) = (replica.summary.is_damaged, replica.stream_sequence);
        if is_damaged
            || self.count_remaining_regions() < 2 * MIN_HOLE_REGIONS
            || self.operations.values().any(|entry| matches!(entry, Operation::HoleSearch(_)))
            || !self.seek_region()
        {
            return;
        }
        let first_block = self.next_region * REGION_BLOCKS;
        let search = HoleSearch { first_block, sequence, end_block: None };
        let id = self.add_operation(context, Operation::HoleSearch(search));
        let token = self.register_read(context, id, 0);
        context.store.find_data(token, self.owner.volume, first_block);
    }

    pub(super) fn handle_own_hole(
        &mut self,
        context: &mut Context<impl Store>,
        id: u64,
        end_block: u64,
    ) {
        let Some(Operation::HoleSearch(search)) = self.operations.get_mut(&id) else { return };
        search.end_block = Some(end_block);
        let HoleSearch { first_block, sequence, .. } = *search;
        if end_block < first_block + MIN_HOLE_REGIONS * REGION_BLOCKS {
            self.operations.remove(&id);
        } else {
            self.send_to_source(context, id, sequence, PeerRequest::FindData { first_block });
        }
    }
}
