//! Finds free blocks in the pool. A saved block is never zero, so the free ones are the holes.
//!
//! Each owner starts at a random address. The pool is sparse, so it need not pass the used blocks.
//! If lost checksums hide all holes, it uses the lost blocks that no map names.

use std::ops::Range;

use super::operations::SnapshotIo;
use crate::{bitmap::BlockSet, coordinator::window::Serial};

const QUERY_BLOCKS: u64 = 2048;
/// The next query starts below this, so that a copy rarely waits for it.
pub const MIN_FREE_BLOCKS: u64 = 512;
/// An allocation fails after this many answers without a hole, each from a random address. A pool
/// that is 80% full gives that result with a probability below one in a million.
const MAX_MISS_COUNT: u32 = 64;

#[derive(Clone, Hash)]
struct Query {
    serial: Serial,
    first_block: u64,
    /// The answer may report these as holes, although a copy has taken them by then.
    claimed_blocks: BlockSet,
}

#[derive(Clone, Copy, Hash)]
pub enum Exhaustion {
    Full,
    /// Some of the searched blocks are unreadable, so nothing shows whether they are free.
    Unreadable,
}

#[derive(Clone, Default, Hash)]
pub struct Pool {
    free_blocks: BlockSet,
    /// Allocated blocks whose writes are not sequenced yet.
    unwritten_blocks: BlockSet,
    /// No copy has allocated these since the start of the running `LossScan`, nor was writing them then.
    scanned_blocks: BlockSet,
    /// The last `LossScan` has found no entry for these, and no copy has allocated them since its start.
    unreferenced_blocks: BlockSet,
    next_block: Option<u64>,
    query: Option<Query>,
    /// The answers without a hole since an allocation began to wait, or `None` if none waits.
    miss_count: Option<u32>,
    /// One of them had a suspect block.
    has_met_suspect_block: bool,
}

impl Pool {
    /// Returns `count` ascending addresses, or `None` while the search for them continues.
    pub fn poll_allocation(&mut self, count: u64) -> Option<Result<Vec<u64>, Exhaustion>> {
        if self.miss_count >= Some(MAX_MISS_COUNT) {
            let blocks = std::mem::take(&mut self.unreferenced_blocks);
            self.query.iter_mut().for_each(|query| query.claimed_blocks.insert_all(&blocks));
            self.free_blocks.insert_all(&blocks);
        }
        let result = if self.free_blocks.get_count() >= count {
            let addresses = self.free_blocks.pop_first(count);
            for &address in &addresses {
                self.unwritten_blocks.insert_range(address..address + 1);
                self.scanned_blocks.remove_range(address..address + 1);
                self.unreferenced_blocks.remove_range(address..address + 1);
            }
            Ok(addresses)
        } else if *self.miss_count.get_or_insert(0) < MAX_MISS_COUNT {
            return None;
        } else {
            Err(if self.has_met_suspect_block { Exhaustion::Unreadable } else { Exhaustion::Full })
        };
        (self.miss_count, self.has_met_suspect_block) = (None, false);
        Some(result)
    }

    /// The writes to `addresses` are sequenced, or never will be.
    pub fn finish_allocation(&mut self, addresses: &[u64]) {
        addresses.iter().for_each(|&it| self.unwritten_blocks.remove_range(it..it + 1));
    }

    /// Must precede the first read of a `LossScan`. A later owner could refuse to read a block that
    /// was saved over an unmarked conflict, so those are excluded.
    pub fn start_scan(&mut self, io: &SnapshotIo) {
        self.scanned_blocks = BlockSet::default();
        let runs = io.losses.get_lost_blocks().iterate_ranges(io.area.get_pool());
        runs.for_each(|run| self.scanned_blocks.insert_range(run));
        self.scanned_blocks.remove_all(io.losses.get_conflicting_blocks());
        self.scanned_blocks.remove_all(&self.unwritten_blocks);
    }

    /// Notes that a map may have entries for `blocks`.
    pub fn mark_referenced(&mut self, blocks: Range<u64>) {
        self.scanned_blocks.remove_range(blocks);
    }

    /// Requires that the scan has read every map, the newest first. A merge adds an entry to the
    /// earlier map before it removes that entry, so this order misses none.
    pub fn finish_scan(&mut self) {
        self.unreferenced_blocks = std::mem::take(&mut self.scanned_blocks);
    }

    pub fn finish_query(&mut self, io: &mut SnapshotIo) {
        let Some(query) = &self.query else { return };
        let Some(answer) = io.poll_query(query.serial, query.first_block) else { return };
        let (searched, mut found) = (query.first_block..answer.end_block, BlockSet::default());
        answer.holes.into_iter().for_each(|hole| found.insert_range(hole));
        found.remove_all(&query.claimed_blocks);
        self.free_blocks.insert_all(&found);
        self.next_block =
            Some(searched.end).filter(|it| !found.is_empty() && io.area.get_pool().contains(it));
        if let Some(count) = &mut self.miss_count
            && found.is_empty()
            && !searched.is_empty()
        {
            *count += 1;
            self.has_met_suspect_block |= io.losses.has_suspect_block(searched);
        }
        self.query = None;
    }

    pub fn refill_blocks(&mut self, io: &mut SnapshotIo) {
        // Only a waiting allocation starts at a new address, so that every search ends.
        let is_needed = self.miss_count.is_some() || self.next_block.is_some();
        if !is_needed || self.query.is_some() || self.free_blocks.get_count() >= MIN_FREE_BLOCKS {
            return;
        }
        let pool = io.area.get_pool();
        let first_block = (self.next_block)
            .unwrap_or_else(|| pool.start + io.generate_number() % (pool.end - pool.start));
        let serial = io.start_query(first_block..pool.end.min(first_block + QUERY_BLOCKS));
        let mut claimed_blocks = self.free_blocks.clone();
        claimed_blocks.insert_all(&self.unwritten_blocks);
        self.query = Some(Query { serial, first_block, claimed_blocks });
    }
}
