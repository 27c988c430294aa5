//! Fills a range of blocks in ascending order, with several fills at once and without the parent's holes.

use std::{ops::Range, time::Duration};

use super::{ParentError, ParentPriority, fill::Fill, layer_io::LayerIo};
use crate::{block::Extent, coordinator::IoError};

pub enum FillEvent {
    /// A fill has ended, and its write, if any, had this latency.
    Filled(Option<Duration>),
    /// The block is unreadable, and remains a candidate. The other blocks continue.
    Skipped(u64, IoError),
}

#[derive(Clone, Hash)]
pub struct RangeFill {
    remaining: Range<u64>,
    block_count: u64,
    /// Each unset block is skipped if the whole parent is lost.
    is_optional: bool,
    /// The blocks of failed fills, which are repeated one by one.
    single_blocks: Vec<u64>,
    running: Vec<Fill>,
}

impl RangeFill {
    pub fn new(blocks: Range<u64>) -> Self {
        let block_count = blocks.end - blocks.start;
        Self {
            remaining: blocks,
            block_count,
            is_optional: false,
            single_blocks: Vec::new(),
            running: Vec::new(),
        }
    }

    /// Requires few `blocks`, because it does not ask the parent for its holes.
    pub fn new_optional(blocks: Range<u64>) -> Self {
        Self { is_optional: true, ..Self::new(blocks) }
    }

    fn is_block_error(&self, error: &IoError) -> bool {
        matches!(error, IoError::Corrupt { .. } | IoError::Parent(ParentError::Corrupt))
            || (self.is_optional && matches!(error, IoError::Parent(ParentError::Lost(_))))
    }

    pub fn is_finished(&self) -> bool {
        self.remaining.is_empty() && self.single_blocks.is_empty() && self.running.is_empty()
    }

    /// Starts fills until `max_count` are running, and advances them. After an error, the caller must
    /// call `cancel_fills`.
    pub fn advance_fills(
        &mut self,
        io: &mut LayerIo,
        priority: ParentPriority,
        max_count: usize,
    ) -> Result<Vec<FillEvent>, IoError> {
        while self.running.len() < max_count
            && let Some(extent) = self.poll_next_extent(io)?
        {
            self.running.push(Fill::new(extent, priority));
        }
        let mut events = Vec::new();
        for index in (0..self.running.len()).rev() {
            let extent = self.running[index].get_extent();
            match self.running[index].poll_fill(io) {
                Ok(None) => continue,
                Ok(Some(latency)) => events.push(FillEvent::Filled(latency)),
                Err(error) if !self.is_block_error(&error) => return Err(error),
                // Without its page, no zero block of the extent can be filled.
                Err(error @ IoError::Corrupt { block }) if block >= io.map.layout.header_block => {
                    events.push(FillEvent::Skipped(extent.first_block, error));
                }
                Err(_) if extent.block_count > 1 => self.single_blocks.extend(extent.to_range()),
                Err(error) => events.push(FillEvent::Skipped(extent.first_block, error)),
            }
            self.running.swap_remove(index).cancel_fill(io);
            io.host.request_pass();
        }
        Ok(events)
    }

    /// Returns the candidates of the next chunk, from its first to its last.
    fn poll_next_extent(&mut self, io: &mut LayerIo) -> Result<Option<Extent>, IoError> {
        if let Some(block) = self.single_blocks.pop() {
            return Ok(Some(Extent::from_block(block)));
        }
        let needs_scan = !self.is_optional && self.block_count > io.config.chunk_blocks;
        // The header may show that the clone is flat, and its parent may be gone.
        if needs_scan && io.map.poll_header(io.host) == Ok(false) {
            return Ok(None);
        }
        let Some(first_block) = io.map.find_candidate(self.remaining.clone()) else {
            self.remaining.start = self.remaining.end;
            return Ok(None);
        };
        if needs_scan && !io.parent.poll_scan(io.host, io.map, first_block)? {
            return Ok(None);
        }
        let chunk_end = (first_block + 1).next_multiple_of(io.config.chunk_blocks);
        self.remaining.start = chunk_end.min(self.remaining.end);
        let candidates = io.map.list_candidates(first_block..self.remaining.start);
        let last_run = candidates.iterate_ranges(first_block..chunk_end).last();
        Ok(last_run.map(|run| Extent::from_range(first_block..run.end)))
    }

    pub fn cancel_fills(&mut self, io: &mut LayerIo) {
        self.running.drain(..).for_each(|mut fill| fill.cancel_fill(io));
    }
}
