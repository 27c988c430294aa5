//! A client's write to a clone: its fills, then its marks, then the write itself.
//!
//! The mark of an unset block makes it zero at once. So an atomic write of several blocks has those
//! that it zeroes filled first, and only the write itself changes their content. One that the parent
//! has lost gets a conflict mark instead, and so stays unreadable until the write.
//!
//! A block that a snapshot needs, and that the clone itself has lost, gets that mark too. The snapshot
//! then saves it as lost, and never as the zeros of an unset block. A parent's failure may be a read
//! error, so it makes no snapshot lose a block.

use std::ops::Range;

use super::{
    Handle, ParentPriority, WritePolicy,
    layer_io::{LayerIo, Poll},
    loss_check::LossCheck,
    range_fill::{FillEvent, RangeFill},
};
use crate::{
    bitmap::BlockSet,
    block::{BLOCK_LENGTH, Extent, MAX_MESSAGE_BLOCKS, ZERO_BLOCK, cover_bytes, split_bytes},
    coordinator::{IoError, IoReply, IoRequest},
};

/// The most fills that one write runs at once.
const MAX_FILL_COUNT: usize = 4;

#[derive(Clone, Hash)]
pub struct ClientWrite {
    request: IoRequest,
    extent: Extent,
    /// The blocks in which the request writes only zeros.
    zeroed_blocks: BlockSet,
    /// The blocks that are filled only to keep the write atomic. An unreadable one is removed, since
    /// the write must be able to replace it.
    preserved_blocks: BlockSet,
    /// The blocks that need a conflict mark instead of a fill. They were lost while
    /// `ClientWrites::failure_count` was `failure_count`.
    lost_blocks: BlockSet,
    /// Some of them are unreadable only in the parent.
    has_parent_losses: bool,
    /// Those that have got it.
    marked_blocks: BlockSet,
    loss_check: LossCheck,
    failure_count: u64,
    fill: Option<RangeFill>,
    /// The policy under which the write fails if `fill` skips a block.
    required_by: Option<WritePolicy>,
    has_requested_marks: bool,
    handle: Option<Handle>,
}

pub fn list_zeroed_blocks(request: &IoRequest) -> BlockSet {
    let (bytes, mut blocks) = (request.get_bytes(), BlockSet::default());
    let IoRequest::Write { data, .. } = request else {
        blocks.insert_range(cover_bytes(&bytes).to_range());
        return blocks;
    };
    for part in split_bytes(bytes.clone(), 1) {
        let content = &data[(part.start - bytes.start) as usize..(part.end - bytes.start) as usize];
        if *content == ZERO_BLOCK[..content.len()] {
            blocks.insert_range(cover_bytes(&part).to_range());
        }
    }
    blocks
}

impl ClientWrite {
    pub fn new(request: IoRequest) -> Self {
        let bytes = request.get_bytes();
        let (extent, zeroed_blocks) = (cover_bytes(&bytes), list_zeroed_blocks(&request));
        let is_atomic = bytes.end - bytes.start <= MAX_MESSAGE_BLOCKS * BLOCK_LENGTH;
        let can_tear = is_atomic && extent.block_count > 1;
        Self {
            request,
            extent,
            preserved_blocks: if can_tear { zeroed_blocks.clone() } else { BlockSet::default() },
            zeroed_blocks,
            lost_blocks: BlockSet::default(),
            has_parent_losses: false,
            marked_blocks: BlockSet::default(),
            loss_check: LossCheck::default(),
            failure_count: 0,
            fill: None,
            required_by: None,
            has_requested_marks: false,
            handle: None,
        }
    }

    /// Returns whether the volume has not got the write yet.
    pub fn is_waiting(&self) -> bool {
        self.handle.is_none()
    }

    /// Returns a range with a candidate whose content the write or a snapshot needs.
    fn find_needed_blocks(&self, io: &LayerIo, policy: WritePolicy) -> Option<Range<u64>> {
        let Range { start, end } = self.request.get_bytes();
        let ranges = match policy {
            WritePolicy::Overwrite => {
                [start, end].map(|it| it / BLOCK_LENGTH..it.div_ceil(BLOCK_LENGTH))
            }
            _ => [self.extent.to_range(), 0..0],
        };
        ranges.into_iter().find(|blocks| {
            let find_next = |&block: &u64| io.map.find_candidate(block + 1..blocks.end);
            std::iter::successors(io.map.find_candidate(blocks.clone()), find_next)
                .any(|block| !self.is_given_up(block))
        })
    }

    fn covers_block(&self, block: u64) -> bool {
        let Range { start, end } = self.request.get_bytes();
        start <= block * BLOCK_LENGTH && (block + 1) * BLOCK_LENGTH <= end
    }

    fn is_given_up(&self, block: u64) -> bool {
        (self.lost_blocks.contains(block) || self.marked_blocks.contains(block))
            && self.covers_block(block)
    }

    fn handle_skipped_block(&mut self, block: u64, error: IoError) -> Result<(), IoError> {
        self.preserved_blocks.remove_range(block..block + 1);
        let is_lost = match (self.required_by, &error) {
            (None, _) => matches!(error, IoError::Parent(_)) && self.zeroed_blocks.contains(block),
            _ if !self.covers_block(block) => return Err(error),
            _ if error == IoError::Corrupt { block } => {
                if !self.is_given_up(block) {
                    self.loss_check.queue_block(block);
                }
                false
            }
            _ => return Err(error),
        };
        if is_lost {
            self.has_parent_losses = true;
            self.lost_blocks.insert_range(block..block + 1);
        }
        Ok(())
    }

    /// Requires that no earlier write to these blocks `is_waiting`.
    pub fn poll_reply(&mut self, io: &mut LayerIo, client: Handle) -> Poll<IoReply> {
        if self.handle.is_none() && self.poll_preparation(io, client)? {
            // Only a direct write is sure to precede a snapshot that is created after this pass.
            let handle = match io.host.get_write_policy() {
                WritePolicy::Overwrite => io.host.start_direct_writes(vec![self.request.clone()]),
                _ => io.host.start_request(self.request.clone()),
            };
            io.writes.running.insert(handle, self.extent);
            self.handle = Some(handle);
        }
        let Some(handle) = self.handle else { return Ok(None) };
        // The volume's timeout applies from here on, which a long write restarts as it advances.
        io.host.note_progress(client);
        let Some(reply) = io.host.poll_request(handle).transpose()? else { return Ok(None) };
        io.writes.running.remove(&handle);
        io.map.remove_candidate_range(self.extent.to_range());
        Ok(Some(reply))
    }

    fn poll_preparation(&mut self, io: &mut LayerIo, client: Handle) -> Result<bool, IoError> {
        let policy = io.host.get_write_policy();
        // `Save` also holds while a directory without snapshots is being repaired.
        if policy != WritePolicy::Save && self.required_by == Some(WritePolicy::Save) {
            self.fill.take().iter_mut().for_each(|fill| fill.cancel_fills(io));
            self.loss_check.cancel_check(io);
        }
        loop {
            if let Some(fill) = &mut self.fill {
                let result = fill.advance_fills(io, ParentPriority::Foreground, MAX_FILL_COUNT);
                let (events, is_finished) = (result?, fill.is_finished());
                for event in events {
                    match event {
                        FillEvent::Filled(_) => io.host.note_progress(client),
                        FillEvent::Skipped(block, error) => {
                            self.handle_skipped_block(block, error)?
                        }
                    }
                }
                if !is_finished {
                    return Ok(false);
                }
            }
            self.fill = None;
            if policy == WritePolicy::Wait
                || !self.loss_check.poll_blocks(io, &mut self.lost_blocks)?
            {
                return Ok(false);
            }
            // A failed write may have set one of them.
            if std::mem::replace(&mut self.failure_count, io.writes.failure_count)
                != self.failure_count
                || (policy == WritePolicy::Save && std::mem::take(&mut self.has_parent_losses))
            {
                self.preserved_blocks.insert_all(&std::mem::take(&mut self.lost_blocks));
            }
            let needed_blocks = self.find_needed_blocks(io, policy);
            self.required_by = needed_blocks.is_some().then_some(policy);
            io.map.retain_candidates(&mut self.preserved_blocks);
            self.fill = (needed_blocks.map(RangeFill::new))
                .or_else(|| self.preserved_blocks.find_bounds().map(RangeFill::new_optional));
            if self.fill.is_none() {
                break;
            }
        }
        // The mark of an unset block makes it zero at once, which must not precede an earlier write.
        let mut unset_blocks = self.zeroed_blocks.clone();
        unset_blocks.insert_all(&self.lost_blocks);
        io.map.retain_candidates(&mut unset_blocks);
        if io.writes.has_running_write(&unset_blocks) {
            return Ok(false);
        }
        self.lost_blocks.retain_all(&unset_blocks);
        // A mark would destroy the result of a fill, and has an effect even before it is sequenced.
        if io.writes.has_running_fill(&self.lost_blocks)
            || !(self.lost_blocks.is_empty() || io.host.is_writable())
        {
            return Ok(false);
        }
        let lost_blocks = std::mem::take(&mut self.lost_blocks);
        lost_blocks.iterate_from(0).for_each(|block| io.host.mark_unreadable(block));
        self.marked_blocks.insert_all(&lost_blocks);
        // Before its first request, a failure is that of an earlier write to these blocks.
        if std::mem::replace(&mut self.has_requested_marks, true) {
            io.map.check_marks(&self.zeroed_blocks)?;
        }
        io.map.poll_marks(io.host, &self.zeroed_blocks)
    }

    pub fn cancel_request(&mut self, io: &mut LayerIo) {
        self.fill.iter_mut().for_each(|fill| fill.cancel_fills(io));
        self.loss_check.cancel_check(io);
        if let Some(handle) = self.handle {
            io.host.cancel_request(handle);
            io.writes.running.remove(&handle);
            io.writes.failure_count += 1;
        } else if self.has_requested_marks {
            io.map.cancel_marks(io.host, &self.zeroed_blocks);
        }
    }
}
