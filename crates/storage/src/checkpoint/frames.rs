//! Writes the replicas' frames to a checkpoint slot, except the lineage segments that it already holds.
//!
//! A slot starts with its lineage frames, and later checkpoints only append to them. So a generation
//! change writes at most two segments, however long the lineage is.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use bytes::Bytes;
use mirrorvol_core::{
    id::VolumeId,
    lineage::{GenerationId, Lineage},
};

use crate::{
    disk::{FileId, Operation, Segment},
    format::checkpoint::{CheckpointHeader, StoredReplica},
    table::Table,
};

/// A lineage with more generations exceeds a page, and gets frames of its own.
const MAX_INLINE_GENERATIONS: usize = 8;
/// The frames are rewritten after this many reuses, so that damage to both slots does not accumulate.
const MAX_REUSE_COUNT: u8 = 32;
/// They are also rewritten once more than one byte in this many belongs to no replica.
const UNUSED_SHARE_DIVISOR: u64 = 4;
/// A write takes no more frames once it has this size. A long lineage takes a millisecond to encode.
const WRITE_BYTES: u64 = 128 << 10;

/// The first and the last id of a chain. The last one authenticates every generation from the first on.
type ChainIds = (Option<GenerationId>, GenerationId);

fn get_ids(lineage: &Lineage) -> ChainIds {
    (lineage.get_first().map(|first| first.id), lineage.get_last_id())
}

#[derive(Clone, Copy)]
struct LineageFrame {
    ids: ChainIds,
    /// Among the slot's lineage frames.
    index: usize,
    length_bytes: u64,
}

/// The lineage frames that this process has written to one slot.
#[derive(Default)]
pub struct SlotLineages {
    /// The frames that its last checkpoint uses, oldest generations first.
    used_frames: BTreeMap<VolumeId, Vec<LineageFrame>>,
    frame_count: usize,
    total_bytes: u64,
    /// The header's `replicas_digest` after the last frame.
    digest: u128,
    reuse_count: u8,
}

impl SlotLineages {
    fn is_reusable(&self) -> bool {
        let used_bytes: u64 = self.used_frames.values().flatten().map(|it| it.length_bytes).sum();
        self.reuse_count < MAX_REUSE_COUNT
            && (self.total_bytes - used_bytes) * UNUSED_SHARE_DIVISOR <= self.total_bytes
    }
}

pub struct FrameWriter {
    pub header: CheckpointHeader,
    pub slot: u8,
    pub new_lineages: SlotLineages,
    old_frames: BTreeMap<VolumeId, Vec<LineageFrame>>,
    /// The segments of the lineages that have changed.
    segments: VecDeque<(VolumeId, Lineage)>,
    replicas: VecDeque<(StoredReplica, Arc<Table>)>,
}

impl FrameWriter {
    pub fn new(mut header: CheckpointHeader, slot: u8, old_lineages: SlotLineages) -> Self {
        let mut new_lineages = SlotLineages::default();
        if old_lineages.frame_count > 0 && old_lineages.is_reusable() {
            header.length += old_lineages.total_bytes;
            header.replicas_digest = old_lineages.digest;
            new_lineages =
                SlotLineages { reuse_count: old_lineages.reuse_count + 1, ..old_lineages };
        }
        let old_frames = std::mem::take(&mut new_lineages.used_frames);
        let (segments, replicas) = Default::default();
        Self { header, slot, new_lineages, old_frames, segments, replicas }
    }

    pub fn add_replica(&mut self, mut stored: StoredReplica, table: Arc<Table>) {
        let (volume, lineage) = (table.volume, &mut stored.replica.summary.lineage);
        if lineage.iter().nth(MAX_INLINE_GENERATIONS).is_some() {
            let lineage = std::mem::take(lineage);
            let old_frames = self.old_frames.entry(volume).or_default();
            let old_ids =
                old_frames.first().zip(old_frames.last()).map(|it| (it.0.ids.0, it.1.ids.1));
            if old_ids == Some(get_ids(&lineage)) {
                self.new_lineages.used_frames.insert(volume, std::mem::take(old_frames));
            } else {
                self.segments.extend(lineage.iter_segments().map(|segment| (volume, segment)));
            }
        }
        self.replicas.push_back((stored, table));
    }

    pub fn has_unwritten_frames(&self) -> bool {
        !self.replicas.is_empty()
    }

    /// Returns a write of the next frames. The journals of all tables must have been written.
    pub fn build_frame_write(&mut self) -> Operation {
        let (mut segments, mut length_bytes) = (Vec::new(), 0);
        while length_bytes < WRITE_BYTES && self.has_unwritten_frames() {
            let offset = self.header.length;
            let Some(pages) = self.encode_next_frame() else { continue };
            length_bytes += pages.len() as u64;
            Segment::append_buffer(&mut segments, offset, pages);
        }
        Operation::Write { file: FileId::Checkpoint(self.slot), segments, is_durable: false }
    }

    pub fn build_header_write(&self) -> Operation {
        Operation::from_buffer(FileId::Checkpoint(self.slot), 0, self.header.encode_header(), false)
    }

    /// Returns `None` if the slot already has the frame.
    fn encode_next_frame(&mut self) -> Option<Bytes> {
        let lineages = &mut self.new_lineages;
        let Some((volume, segment)) = self.segments.pop_front() else {
            let (mut stored, table) = self.replicas.pop_front()?;
            stored.journal = Some(table.list_segments());
            let frames = lineages.used_frames.get(&table.volume).into_iter().flatten();
            return Some(self.header.add_replica(&stored, frames.map(|it| it.index).collect()));
        };
        let (ids, frames) = (get_ids(&segment), lineages.used_frames.entry(volume).or_default());
        if let Some(&frame) = self.old_frames[&volume].iter().find(|frame| frame.ids == ids) {
            frames.push(frame);
            return None;
        }
        let pages = self.header.add_lineage(volume, &segment);
        let length_bytes = pages.len() as u64;
        frames.push(LineageFrame { ids, index: lineages.frame_count, length_bytes });
        lineages.frame_count += 1;
        lineages.total_bytes += length_bytes;
        lineages.digest = self.header.replicas_digest;
        Some(pages)
    }
}
