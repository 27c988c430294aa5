//! A client's write to a clone: its fills, then its marks, then the write itself.
//!
//! The mark of an unset block makes it zero at once. So an atomic write of several blocks has those
//! that it zeroes filled first, and only the write itself changes their content. One that the parent
//! has lost gets a conflict mark instead, and so stays unreadable until the write.

use std::ops::Range;

use super::{
    Handle, ParentPriority, WritePolicy,
    layer_io::{LayerIo, Poll},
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
    /// The zeroed blocks that were unset and lost in the parent, while `ClientWrites::failure_count` was
    /// `failure_count`.
    lost_blocks: BlockSet,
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
        ranges.into_iter().find(|blocks| io.map.find_candidate(blocks.clone()).is_some())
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
        }
        loop {
            if let Some(fill) = &mut self.fill {
                let result = fill.advance_fills(io, ParentPriority::Foreground, MAX_FILL_COUNT);
                for event in result? {
                    match event {
                        FillEvent::Filled(_) => io.host.note_progress(client),
                        FillEvent::Skipped(block, error) if self.required_by.is_none() => {
                            if matches!(error, IoError::Parent(_))
                                && self.zeroed_blocks.contains(block)
                            {
                                self.lost_blocks.insert_range(block..block + 1);
                            }
                            self.preserved_blocks.remove_range(block..block + 1);
                        }
                        FillEvent::Skipped(_, error) => return Err(error),
                    }
                }
                if !fill.is_finished() {
                    return Ok(false);
                }
            }
            self.fill = None;
            if policy == WritePolicy::Wait {
                return Ok(false);
            }
            let needed_blocks = self.find_needed_blocks(io, policy);
            self.required_by = needed_blocks.is_some().then_some(policy);
            // A failed write may have set one of them.
            if std::mem::replace(&mut self.failure_count, io.writes.failure_count)
                != self.failure_count
            {
                self.preserved_blocks.insert_all(&std::mem::take(&mut self.lost_blocks));
            }
            io.map.retain_candidates(&mut self.preserved_blocks);
            self.fill = (needed_blocks.map(RangeFill::new))
                .or_else(|| self.preserved_blocks.find_bounds().map(RangeFill::new_optional));
            if self.fill.is_none() {
                break;
            }
        }
        // The mark of an unset block makes it zero at once, which must not precede an earlier write.
        let mut unset_blocks = self.zeroed_blocks.clone();
        io.map.retain_candidates(&mut unset_blocks);
        if io.writes.has_running_write(&unset_blocks) {
            return Ok(false);
        }
        let mut lost_blocks = std::mem::take(&mut self.lost_blocks);
        lost_blocks.retain_all(&unset_blocks);
        lost_blocks.iterate_from(0).for_each(|block| io.host.mark_unreadable(block));
        // Before its first request, a failure is that of an earlier write to these blocks.
        if std::mem::replace(&mut self.has_requested_marks, true) {
            io.map.check_marks(&self.zeroed_blocks)?;
        }
        io.map.poll_marks(io.host, &self.zeroed_blocks)
    }

    pub fn cancel_request(&mut self, io: &mut LayerIo) {
        self.fill.iter_mut().for_each(|fill| fill.cancel_fills(io));
        if let Some(handle) = self.handle {
            io.host.cancel_request(handle);
            io.writes.running.remove(&handle);
            io.writes.failure_count += 1;
        } else if self.has_requested_marks {
            io.map.cancel_marks(io.host, &self.zeroed_blocks);
        }
    }
}
