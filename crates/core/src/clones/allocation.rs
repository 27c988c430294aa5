//! Block status of a clone: a block is zero if it is zero in the volume, and was no candidate before.

use std::ops::Range;

use super::{
    Handle,
    layer_io::{LayerIo, Poll},
};
use crate::{
    bitmap::BlockSet,
    block::{BLOCK_LENGTH, cover_bytes},
    coordinator::{AllocationRun, IoError, IoReply, IoRequest},
};

#[derive(Clone, Hash)]
pub struct AllocationQuery {
    bytes: Range<u64>,
    /// The query of the volume, and the candidates before it.
    running: Option<(Handle, BlockSet)>,
}

impl AllocationQuery {
    pub fn new(bytes: Range<u64>) -> Self {
        Self { bytes, running: None }
    }

    pub fn poll_reply(&mut self, io: &mut LayerIo) -> Poll<IoReply> {
        // After an error the candidates count as data, and a read of them reports it.
        if self.running.is_none() && self.poll_candidates(io).unwrap_or(true) {
            let Range { start, end } = self.bytes;
            let request =
                IoRequest::ReadAllocation { offset_bytes: start, length_bytes: end - start };
            let candidates = io.map.list_candidates(cover_bytes(&self.bytes).to_range());
            self.running = Some((io.host.start_request(request), candidates));
        }
        let Some((handle, candidates)) = &self.running else { return Ok(None) };
        Ok(io.host.poll_request(*handle).transpose()?.map(|reply| match reply {
            IoReply::Allocation(runs) => {
                IoReply::Allocation(add_data_blocks(self.bytes.start, &runs, candidates))
            }
            reply => unreachable!("an allocation query completed with {reply:?}"),
        }))
    }

    /// Limits the query to one scan, and returns whether the holes and the marks there are known.
    fn poll_candidates(&mut self, io: &mut LayerIo) -> Result<bool, IoError> {
        if !io.map.poll_header(io.host)? {
            return Ok(false);
        }
        let Some(block) = io.map.find_candidate(cover_bytes(&self.bytes).to_range()) else {
            return Ok(true);
        };
        self.bytes.end = self.bytes.end.min(io.parent.get_window(io.map, block).end * BLOCK_LENGTH);
        if !io.parent.poll_scan(io.host, io.map, block)? {
            return Ok(false);
        }
        let candidates = io.map.list_candidates(cover_bytes(&self.bytes).to_range());
        io.map.poll_pages(io.host, &candidates)
    }

    pub fn cancel_request(&mut self, io: &mut LayerIo) {
        self.running.iter().for_each(|(handle, _)| io.host.cancel_request(*handle));
    }
}

/// Returns `runs`, which start at `offset_bytes`, with `blocks` as data.
fn add_data_blocks(
    mut offset_bytes: u64,
    runs: &[AllocationRun],
    blocks: &BlockSet,
) -> Vec<AllocationRun> {
    let mut result: Vec<AllocationRun> = Vec::new();
    for run in runs {
        let bytes = offset_bytes..offset_bytes + run.length_bytes;
        let mut append_run = |end_bytes: u64, is_zero: bool| {
            let length_bytes = end_bytes.clamp(offset_bytes, bytes.end) - offset_bytes;
            offset_bytes += length_bytes;
            match result.last_mut() {
                Some(last) if last.is_zero == is_zero => last.length_bytes += length_bytes,
                _ if length_bytes > 0 => result.push(AllocationRun { length_bytes, is_zero }),
                _ => {}
            }
        };
        for data_blocks in blocks.iterate_ranges(cover_bytes(&bytes).to_range()) {
            append_run(data_blocks.start * BLOCK_LENGTH, run.is_zero);
            append_run(data_blocks.end * BLOCK_LENGTH, false);
        }
        append_run(bytes.end, run.is_zero);
    }
    result
}
