//! Reads of a clone: first the volume, then the parent for the blocks that are unset.

use std::ops::Range;

use bytes::Bytes;

use super::{
    Handle, ParentPriority, copy_blocks,
    host::{build_read, extract_data},
    layer_io::{LayerIo, Poll},
    list_zero_runs,
};
use crate::{
    bitmap::BlockSet,
    block::{BLOCK_LENGTH, Extent, MAX_MESSAGE_BLOCKS, cover_bytes},
    coordinator::IoReply,
};

/// Yields the parts of `blocks` between multiples of `MAX_MESSAGE_BLOCKS`.
fn split_blocks(blocks: Range<u64>) -> impl Iterator<Item = Extent> {
    let starts = (blocks.start - blocks.start % MAX_MESSAGE_BLOCKS..blocks.end)
        .step_by(MAX_MESSAGE_BLOCKS as usize);
    starts.map(move |start| {
        Extent::from_range(start.max(blocks.start)..blocks.end.min(start + MAX_MESSAGE_BLOCKS))
    })
}

#[derive(Clone, Hash)]
enum Stage {
    Idle,
    /// `candidates` are those before the read.
    ReadingVolume {
        handle: Handle,
        candidates: BlockSet,
    },
    /// `zero_blocks` are unset unless the map shows otherwise.
    ReadingMap {
        data: Bytes,
        zero_blocks: BlockSet,
    },
    ReadingParent {
        data: Vec<u8>,
        unset_blocks: BlockSet,
        queries: Vec<(u64, u64)>,
    },
}

/// The content of an extent, and its blocks that were unset at some moment during the read.
pub struct ExtentContent {
    pub data: Bytes,
    pub unset_blocks: BlockSet,
}

#[derive(Clone, Hash)]
pub struct ExtentRead {
    pub extent: Extent,
    priority: ParentPriority,
    stage: Stage,
}

impl ExtentRead {
    /// `extent` crosses no multiple of `MAX_MESSAGE_BLOCKS`.
    pub fn new(extent: Extent, priority: ParentPriority) -> Self {
        Self { extent, priority, stage: Stage::Idle }
    }

    /// After an error, the caller must call `cancel_read`. After a result, the next call reads again.
    pub fn poll_read(&mut self, io: &mut LayerIo) -> Poll<ExtentContent> {
        let Extent { first_block, .. } = self.extent;
        loop {
            self.stage = match &mut self.stage {
                Stage::Idle => Stage::ReadingVolume {
                    candidates: io.map.list_candidates(self.extent.to_range()),
                    handle: io.host.start_request(build_read(self.extent)),
                },
                Stage::ReadingVolume { handle, candidates } => {
                    let Some(result) = io.host.poll_request(*handle) else { return Ok(None) };
                    let (data, mut zero_blocks) = (extract_data(result?), BlockSet::default());
                    for run in list_zero_runs(first_block, &data, candidates) {
                        zero_blocks.insert_range(run.to_range());
                    }
                    candidates.remove_all(&zero_blocks);
                    io.map.remove_candidates(candidates);
                    Stage::ReadingMap { data, zero_blocks }
                }
                Stage::ReadingMap { data, zero_blocks } => {
                    let mut unset_blocks = zero_blocks.clone();
                    io.map.retain_candidates(&mut unset_blocks);
                    if unset_blocks != *zero_blocks {
                        // The block may have been filled since the read, so its zeros mean nothing.
                        Stage::Idle
                    } else if unset_blocks.is_empty() {
                        let data = std::mem::take(data);
                        self.stage = Stage::Idle;
                        return Ok(Some(ExtentContent { data, unset_blocks }));
                    } else if io.map.poll_pages(io.host, &unset_blocks)? {
                        let start_read = |run: Range<u64>| {
                            let extent = Extent::from_range(run);
                            let id = io.parent.start_read(io.host, extent, self.priority);
                            (extent.first_block, id)
                        };
                        let runs = unset_blocks.iterate_ranges(self.extent.to_range());
                        let queries = runs.map(start_read).collect();
                        Stage::ReadingParent { data: data.to_vec(), unset_blocks, queries }
                    } else {
                        return Ok(None);
                    }
                }
                Stage::ReadingParent { data, unset_blocks, queries } => {
                    while let Some(&(run_block, id)) = queries.last() {
                        let Some(result) = io.parent.poll_read(id) else { return Ok(None) };
                        copy_blocks(data, run_block - first_block, &result?);
                        queries.pop();
                    }
                    let (data, unset_blocks) =
                        (std::mem::take(data).into(), std::mem::take(unset_blocks));
                    self.stage = Stage::Idle;
                    return Ok(Some(ExtentContent { data, unset_blocks }));
                }
            };
        }
    }

    pub fn cancel_read(&mut self, io: &mut LayerIo) {
        match std::mem::replace(&mut self.stage, Stage::Idle) {
            Stage::ReadingVolume { handle, .. } => io.host.cancel_request(handle),
            Stage::ReadingParent { queries, .. } => {
                queries.into_iter().for_each(|(_, id)| io.parent.cancel_query(id));
            }
            Stage::Idle | Stage::ReadingMap { .. } => {}
        }
    }
}

#[derive(Clone, Hash)]
pub struct ClientRead {
    bytes: Range<u64>,
    parts: Vec<(ExtentRead, Option<Bytes>)>,
}

impl ClientRead {
    pub fn new(bytes: Range<u64>) -> Self {
        let extents = split_blocks(cover_bytes(&bytes).to_range());
        let parts = extents.map(|it| (ExtentRead::new(it, ParentPriority::Foreground), None));
        Self { bytes, parts: parts.collect() }
    }

    pub fn poll_reply(&mut self, io: &mut LayerIo, client: Handle) -> Poll<IoReply> {
        for (read, result) in self.parts.iter_mut().filter(|(_, result)| result.is_none()) {
            if let Some(ExtentContent { data, .. }) = read.poll_read(io)? {
                let offset_bytes = read.extent.first_block * BLOCK_LENGTH;
                let start = self.bytes.start.saturating_sub(offset_bytes) as usize;
                let end = data.len().min((self.bytes.end - offset_bytes) as usize);
                *result = Some(data.slice(start..end));
                io.host.note_progress(client);
            }
        }
        let is_complete = self.parts.iter().all(|(_, result)| result.is_some());
        Ok(is_complete.then(|| IoReply::Data(self.parts.drain(..).filter_map(|it| it.1).collect())))
    }

    pub fn cancel_request(&mut self, io: &mut LayerIo) {
        self.parts.iter_mut().for_each(|(read, _)| read.cancel_read(io));
    }
}
