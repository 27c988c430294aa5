//! The owner's knowledge of which blocks are unset, and its reads and writes of the map.
//!
//! No block ever becomes unset, so a block leaves `candidates` for good. That a candidate *is* unset
//! needs a read of it that returns zeros, and its page as the replicas have it (`poll_pages`).

use std::{collections::BTreeMap, ops::Range};

use super::{
    CloneHost, CloneState, Handle, MapLayout,
    host::{build_read, build_write, extract_data},
    layout::{PAGE_BLOCKS, decode_page, encode_header, encode_page, get_page_range},
};
use crate::{
    bitmap::BlockSet,
    block::{BLOCK_LENGTH, Extent},
    coordinator::{IoError, IoRequest},
};

#[derive(Clone, PartialEq, Hash)]
enum Transfer {
    ReadHeader,
    WriteHeader { cursor: u64, frees_pages: bool },
    ReadPage { page_index: u64 },
    WritePage { page_index: u64, new_marks: BlockSet },
}

impl Transfer {
    fn is_marking(&self, blocks: &BlockSet) -> bool {
        matches!(self, Self::WritePage { new_marks, .. } if new_marks.intersects(blocks))
    }
}

#[derive(Clone, Hash)]
pub struct CloneMap {
    pub layout: MapLayout,
    /// The acknowledged cursor. `None` until the header is read.
    cursor: Option<u64>,
    /// No member can read the header, so it is written again if the cursor is known.
    pub is_header_lost: bool,
    /// The header has a cursor that this owner has discarded, or the pages are yet to be freed.
    is_header_stale: bool,
    /// `CloneState::has_all_marks`.
    can_restart: bool,
    /// A replica was promoted, and no owner has checked its header since. If it was partly resynced,
    /// it may have a cursor without the blocks before it.
    is_header_unchecked: bool,
    /// The record shows the clone as flat, so no write needs a mark.
    is_flat: bool,
    /// The blocks that may be unset, and of which the parent may have data.
    candidates: BlockSet,
    /// The acknowledged marks.
    marks: BlockSet,
    /// The pages of which `marks` lacks nothing but a running write.
    loaded_pages: BlockSet,
    /// The marks that the present pass has requested.
    requested_marks: BlockSet,
    /// By block of the map.
    transfers: BTreeMap<u64, (Handle, Transfer)>,
    /// The transfers that have failed in the present pass.
    failures: Vec<(Transfer, IoError)>,
}

impl CloneMap {
    pub fn new(layout: MapLayout) -> Self {
        let mut candidates = BlockSet::default();
        candidates.insert_range(0..layout.block_count);
        Self {
            layout,
            cursor: None,
            is_header_lost: false,
            is_header_stale: false,
            can_restart: false,
            is_header_unchecked: false,
            is_flat: false,
            candidates,
            marks: BlockSet::default(),
            loaded_pages: BlockSet::default(),
            requested_marks: BlockSet::default(),
            transfers: BTreeMap::new(),
            failures: Vec::new(),
        }
    }

    pub fn get_cursor(&self) -> Option<u64> {
        self.cursor
    }

    pub fn is_flat(&self) -> bool {
        self.is_flat
    }

    pub fn mark_flat(&mut self) {
        self.store_cursor(self.layout.block_count);
        (self.is_flat, self.marks) = (true, BlockSet::default());
    }

    /// A record from before the acquisition may lack a promotion, but no header is read that early.
    pub fn follow_record(&mut self, state: &CloneState) {
        self.can_restart = state.has_all_marks.is_some_and(|it| *it);
        self.is_header_unchecked = state.progress.cursor.is_none();
        if !self.is_flat && state.is_flat() && self.cursor == Some(self.layout.block_count) {
            self.mark_flat();
            self.is_header_stale = true;
        }
    }

    pub fn is_header_stale(&self) -> bool {
        self.is_header_stale
    }

    /// Returns whether the cursor has yet to pass one of `blocks`.
    pub fn is_ahead_of_cursor(&self, blocks: Range<u64>) -> bool {
        !self.layout.clip_blocks(blocks, self.cursor.unwrap_or(0)).is_empty()
    }

    pub fn find_candidate(&self, blocks: Range<u64>) -> Option<u64> {
        self.candidates.iterate_from(blocks.start).next().filter(|&block| block < blocks.end)
    }

    pub fn list_candidates(&self, blocks: Range<u64>) -> BlockSet {
        let mut selected = BlockSet::default();
        selected.insert_range(blocks);
        self.retain_candidates(&mut selected);
        selected
    }

    pub fn retain_candidates(&self, blocks: &mut BlockSet) {
        blocks.retain_all(&self.candidates);
    }

    /// Notes that the volume's content of `blocks` is the clone's, for every later write and read.
    pub fn remove_candidates(&mut self, blocks: &BlockSet) {
        self.candidates.remove_all(blocks);
    }

    pub fn remove_candidate_range(&mut self, blocks: Range<u64>) {
        self.candidates.remove_range(blocks);
    }

    pub fn is_idle(&self) -> bool {
        self.transfers.is_empty() && !self.is_header_lost && !self.is_header_stale
    }

    /// Begins a pass.
    pub fn poll_transfers(&mut self, host: &mut dyn CloneHost) {
        self.failures.clear();
        for (block, (handle, transfer)) in std::mem::take(&mut self.transfers) {
            match (host.poll_request(handle), transfer) {
                (None, transfer) => _ = self.transfers.insert(block, (handle, transfer)),
                (Some(Err(IoError::Corrupt { .. })), Transfer::ReadHeader) if self.can_restart => {
                    self.discard_cursor();
                }
                (Some(Ok(_)), Transfer::ReadHeader)
                    if self.can_restart && self.is_header_unchecked =>
                {
                    self.discard_cursor();
                }
                (Some(Err(error)), transfer) => {
                    self.forget_transfer(&transfer);
                    // A transfer is shared, and each client's request has its own timeout.
                    self.failures.extend((error != IoError::Timeout).then_some((transfer, error)));
                }
                (Some(Ok(reply)), Transfer::ReadHeader) => {
                    self.store_cursor(self.layout.decode_cursor(&extract_data(reply)));
                }
                (Some(Ok(_)), Transfer::WriteHeader { cursor, frees_pages }) => {
                    self.store_cursor(cursor);
                    self.is_header_stale = self.is_flat && !frees_pages;
                }
                (Some(Ok(reply)), Transfer::ReadPage { page_index }) => {
                    self.store_marks(&decode_page(page_index, &extract_data(reply)));
                    self.loaded_pages.insert_range(page_index..page_index + 1);
                }
                (Some(Ok(_)), Transfer::WritePage { new_marks, .. }) => {
                    self.store_marks(&new_marks);
                }
            }
        }
    }

    /// The outcome of a write of a page is unknown, and only a read shows it. A later cursor than the
    /// known one passes no candidate, so it changes nothing.
    fn forget_transfer(&mut self, transfer: &Transfer) {
        if let &Transfer::WritePage { page_index, .. } = transfer {
            self.loaded_pages.remove_range(page_index..page_index + 1);
        }
    }

    fn store_cursor(&mut self, cursor: u64) {
        self.cursor = Some(cursor);
        self.candidates.remove_range(0..cursor);
    }

    fn discard_cursor(&mut self) {
        (self.cursor, self.is_header_stale) = (Some(0), true);
    }

    fn store_marks(&mut self, marks: &BlockSet) {
        self.marks.insert_all(marks);
        self.candidates.remove_all(marks);
    }

    /// Forgets the header and the pages, because a write of an earlier owner has changed one.
    pub fn discard_cache(&mut self, host: &mut dyn CloneHost) {
        if self.is_flat {
            return;
        }
        (self.cursor, self.loaded_pages) = Default::default();
        for (handle, _) in std::mem::take(&mut self.transfers).into_values() {
            host.cancel_request(handle);
        }
    }

    fn start_read(
        &mut self,
        host: &mut dyn CloneHost,
        block: u64,
        transfer: Transfer,
    ) -> Result<(), IoError> {
        self.check_failures(|failed| *failed == transfer)?;
        let start_read = || (host.start_request(build_read(Extent::from_block(block))), transfer);
        self.transfers.entry(block).or_insert_with(start_read);
        Ok(())
    }

    fn check_failures(&self, is_selected: impl Fn(&Transfer) -> bool) -> Result<(), IoError> {
        let failure = self.failures.iter().find(|(transfer, _)| is_selected(transfer));
        failure.map_or(Ok(()), |(_, error)| Err(error.clone()))
    }

    /// Returns whether the cursor is known, and otherwise reads it.
    pub fn poll_header(&mut self, host: &mut dyn CloneHost) -> Result<bool, IoError> {
        if self.cursor.is_none() {
            self.start_read(host, self.layout.header_block, Transfer::ReadHeader)?;
        }
        Ok(self.cursor.is_some())
    }

    /// Returns whether the marks of `blocks` are known, and otherwise reads them. A mark that is being
    /// written is unknown.
    pub fn poll_pages(
        &mut self,
        host: &mut dyn CloneHost,
        blocks: &BlockSet,
    ) -> Result<bool, IoError> {
        if blocks.is_empty() {
            return Ok(true);
        }
        if !self.poll_header(host)? {
            return Ok(false);
        }
        let (mut is_known, mut remaining) = (true, 0..self.layout.block_count);
        while let Some(block) =
            blocks.iterate_from(remaining.start).next().filter(|it| remaining.contains(it))
        {
            let page_index = block / PAGE_BLOCKS;
            let page_block = self.layout.get_page_block(page_index);
            remaining.start = get_page_range(page_index).end;
            if !self.loaded_pages.contains(page_index) {
                self.start_read(host, page_block, Transfer::ReadPage { page_index })?;
                is_known = false;
            } else if let Some((_, transfer)) = self.transfers.get(&page_block) {
                is_known &= !transfer.is_marking(blocks);
            }
        }
        Ok(is_known)
    }

    /// Fails if a write of the mark of one of `blocks` has failed in this pass.
    pub fn check_marks(&self, blocks: &BlockSet) -> Result<(), IoError> {
        self.check_failures(|failed| failed.is_marking(blocks))
    }

    /// Returns whether `blocks` may be made zero, and otherwise requests their marks for this pass.
    pub fn poll_marks(
        &mut self,
        host: &mut dyn CloneHost,
        blocks: &BlockSet,
    ) -> Result<bool, IoError> {
        if self.is_flat {
            return Ok(true);
        }
        let mut unmarked = blocks.clone();
        unmarked.remove_range(self.layout.block_count..u64::MAX);
        unmarked.remove_all(&self.marks);
        if !unmarked.is_empty() && self.poll_pages(host, &unmarked)? {
            self.requested_marks.insert_all(&unmarked);
        }
        Ok(unmarked.is_empty())
    }

    /// Ends a pass. The marks of a page that is being written are requested again by a later one.
    pub fn write_marks(&mut self, host: &mut dyn CloneHost) {
        let (requested, mut first_block) = (std::mem::take(&mut self.requested_marks), 0);
        while let Some(block) = requested.iterate_from(first_block).next() {
            let page_index = block / PAGE_BLOCKS;
            let (page_block, page_range) =
                (self.layout.get_page_block(page_index), get_page_range(page_index));
            first_block = page_range.end;
            self.transfers.entry(page_block).or_insert_with(|| {
                let mut new_marks = BlockSet::default();
                requested.iterate_ranges(page_range).for_each(|run| new_marks.insert_range(run));
                let data = encode_page(page_index, [&self.marks, &new_marks]);
                let handle = host.start_direct_writes(vec![build_write(page_block, data)]);
                (handle, Transfer::WritePage { page_index, new_marks })
            });
        }
    }

    /// Withdraws the unsequenced marks of `blocks`, whose write has ended without them.
    pub fn cancel_marks(&mut self, host: &mut dyn CloneHost, blocks: &BlockSet) {
        let has_blocks = |_: &u64, entry: &mut (Handle, Transfer)| entry.1.is_marking(blocks);
        for (_, (handle, transfer)) in Vec::from_iter(self.transfers.extract_if(.., has_blocks)) {
            host.cancel_request(handle);
            self.forget_transfer(&transfer);
        }
    }

    /// Returns whether the header is being read or written.
    pub fn poll_header_transfer(&self) -> Result<bool, IoError> {
        self.check_failures(|failed| matches!(failed, Transfer::WriteHeader { .. }))?;
        Ok(self.transfers.contains_key(&self.layout.header_block))
    }

    /// Returns the first block that may be unset.
    pub fn compute_next_cursor(&self) -> u64 {
        self.candidates.find_first().unwrap_or(self.layout.block_count)
    }

    /// Requires that the header is not being read or written. For a flat clone it frees the pages too.
    pub fn write_cursor(&mut self, host: &mut dyn CloneHost, cursor: u64) {
        let (frees_pages, pages) = (self.is_flat, self.layout.get_pages());
        let mut writes = vec![build_write(self.layout.header_block, encode_header(cursor))];
        if frees_pages {
            writes.push(IoRequest::WriteZeros {
                offset_bytes: pages.start * BLOCK_LENGTH,
                length_bytes: (pages.end - pages.start) * BLOCK_LENGTH,
                keep_allocated: false,
            });
        }
        let transfer =
            (host.start_direct_writes(writes), Transfer::WriteHeader { cursor, frees_pages });
        self.transfers.insert(self.layout.header_block, transfer);
    }
}
