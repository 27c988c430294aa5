//! Finds free blocks in the pool. A saved block is never zero, so the free ones are the holes.
//!
//! Each owner starts at a random address. The pool is sparse, so it need not pass the used blocks.

use std::time::Duration;

use super::operations::{SnapshotIo, build_trim};
use crate::{bitmap::BlockSet, block::Extent, coordinator::window::Serial};

const QUERY_BLOCKS: u64 = 2048;
/// The next query starts below this, so that a copy rarely waits for it.
pub const MIN_FREE_BLOCKS: u64 = 512;
/// Follows a query that found nothing.
const RETRY_DELAY: Duration = Duration::from_millis(5);

#[derive(Clone, Hash)]
struct Query {
    serial: Serial,
    first_block: u64,
    /// The answer may report these as holes, although a copy has taken them by then.
    claimed_blocks: BlockSet,
}

#[derive(Clone, Default, Hash)]
pub struct Pool {
    free_blocks: BlockSet,
    /// Allocated blocks whose writes are not sequenced yet.
    unwritten_blocks: BlockSet,
    next_block: Option<u64>,
    query: Option<Query>,
    /// A query needs every member's answer, but only a write ejects a member whose disk is hung.
    probe_write: Option<Serial>,
    retry_time: Duration,
}

impl Pool {
    /// Returns `count` ascending addresses, or `None` if too few are known.
    pub fn allocate_blocks(&mut self, count: u64) -> Option<Vec<u64>> {
        let addresses =
            (self.free_blocks.get_count() >= count).then(|| self.free_blocks.pop_first(count))?;
        addresses.iter().for_each(|&it| self.unwritten_blocks.insert_range(it..it + 1));
        Some(addresses)
    }

    /// The writes to `addresses` are sequenced, or never will be.
    pub fn finish_allocation(&mut self, addresses: &[u64]) {
        addresses.iter().for_each(|&it| self.unwritten_blocks.remove_range(it..it + 1));
    }

    pub fn finish_query(&mut self, io: &mut SnapshotIo) {
        self.probe_write.take_if(|serial| io.poll_writes(*serial).is_some());
        let Some(query) = &self.query else { return };
        let Some(answer) = io.poll_query(query.serial, query.first_block) else { return };
        let mut found = BlockSet::default();
        answer.holes.into_iter().for_each(|hole| found.insert_range(hole));
        found.remove_all(&query.claimed_blocks);
        self.free_blocks.insert_all(&found);
        self.next_block = Some(answer.end_block).filter(|&block| block < io.area.end_block);
        if found.is_empty() {
            (self.next_block, self.retry_time) = (None, io.volume.context.get_time() + RETRY_DELAY);
        }
        self.query = None;
    }

    pub fn refill_blocks(&mut self, io: &mut SnapshotIo) {
        if self.query.is_some()
            || self.free_blocks.get_count() >= MIN_FREE_BLOCKS
            || !io.volume.context.poll_deadline(self.retry_time)
        {
            return;
        }
        let (pool, probe) = (io.area.get_pool(), Extent::from_block(io.area.get_probe_block()));
        self.probe_write.get_or_insert_with(|| io.start_writes([build_trim(probe)]));
        let first_block = (self.next_block)
            .unwrap_or_else(|| pool.start + io.generate_number() % (pool.end - pool.start));
        let serial = io.start_query(first_block..pool.end.min(first_block + QUERY_BLOCKS));
        let mut claimed_blocks = self.free_blocks.clone();
        claimed_blocks.insert_all(&self.unwritten_blocks);
        self.query = Some(Query { serial, first_block, claimed_blocks });
    }
}
