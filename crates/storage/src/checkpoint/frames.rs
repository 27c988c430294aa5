//! Writes the replicas' frames to a checkpoint slot, except the long lineages that it already holds.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use bytes::Bytes;
use mirrorvol_core::{id::VolumeId, lineage::Lineage};

use crate::{
    disk::{FileId, Operation, Segment},
    format::checkpoint::{CheckpointHeader, FrameAddress, StoredReplica},
    table::Table,
};

/// A lineage with more generations exceeds a page, and gets a frame of its own.
const MAX_INLINE_GENERATIONS: usize = 8;
/// A frame is rewritten after this many reuses, so that damage to both slots does not accumulate.
const MAX_REUSE_COUNT: u8 = 32;
/// A write takes no more frames once it has this size. A long lineage takes a millisecond to encode.
const WRITE_BYTES: u64 = 128 << 10;

struct LineageFrame {
    lineage: Lineage,
    address: FrameAddress,
    reuse_count: u8,
}

/// The lineage frames that this process last wrote to one slot.
#[derive(Default)]
pub struct SlotLineages(BTreeMap<VolumeId, LineageFrame>);

pub struct FrameWriter {
    pub header: CheckpointHeader,
    pub slot: u8,
    pub new_lineages: SlotLineages,
    old_lineages: SlotLineages,
    /// These come first in the file, so that their offsets rarely change.
    lineages: VecDeque<(VolumeId, Lineage)>,
    replicas: VecDeque<(StoredReplica, Arc<Table>)>,
}

impl FrameWriter {
    pub fn new(header: CheckpointHeader, slot: u8, old_lineages: SlotLineages) -> Self {
        let (new_lineages, lineages, replicas) = Default::default();
        Self { header, slot, new_lineages, old_lineages, lineages, replicas }
    }

    pub fn add_replica(&mut self, mut stored: StoredReplica, table: Arc<Table>) {
        let lineage = &mut stored.replica.summary.lineage;
        if lineage.iter().nth(MAX_INLINE_GENERATIONS).is_some() {
            self.lineages.push_back((table.volume, std::mem::take(lineage)));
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

    /// Returns `None` if the slot already has the frame at its offset.
    fn encode_next_frame(&mut self) -> Option<Bytes> {
        let Some((volume, lineage)) = self.lineages.pop_front() else {
            let (mut stored, table) = self.replicas.pop_front()?;
            stored.journal = Some(table.list_segments());
            return Some(self.header.add_replica(&stored).1);
        };
        // The last id authenticates every generation from the first on.
        let get_ids = |it: &Lineage| (it.get_first().map(|first| first.id), it.get_last_id());
        let reusable = self.old_lineages.0.remove(&volume).filter(|old| {
            old.address.offset == self.header.length
                && old.reuse_count < MAX_REUSE_COUNT
                && get_ids(&old.lineage) == get_ids(&lineage)
        });
        let (address, reuse_count, pages) = match reusable {
            Some(old) => (
                self.header.add_frame(old.address.length, old.address.digest),
                old.reuse_count + 1,
                None,
            ),
            None => {
                let (address, pages) = self.header.add_lineage(volume, &lineage);
                (address, 0, Some(pages))
            }
        };
        self.new_lineages.0.insert(volume, LineageFrame { lineage, address, reuse_count });
        pages
    }
}
