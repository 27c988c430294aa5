//! Writes the replicas' frames to a checkpoint slot, except those that it already holds.
//!
//! A degraded replica's bitmap has megabytes, of which few change between two checkpoints. So large
//! sets get a frame of their own, the *base*, and the replica's frame has only their difference.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use mirrorvol_core::{
    format::{ActiveFormat, Feature},
    id::VolumeId,
    index_set::IndexSet,
    lineage::{GenerationId, Lineage},
};

use crate::{
    disk::{FileId, Operation, Segment},
    format::checkpoint::{CheckpointHeader, StoredReplica, encode_base, encode_lineage},
    table::Table,
};

/// A lineage with more generations exceeds a page, and gets a frame of its own.
const MAX_INLINE_GENERATIONS: usize = 8;
/// A replica whose sets are smaller in all gets no base, and its frame is always rewritten.
const MIN_LARGE_SET_BYTES: usize = 64 << 10;
/// A frame is rewritten after this many reuses, so that damage to both slots does not accumulate.
const MAX_REUSE_COUNT: u8 = 32;
/// A step takes no more frames once it has encoded or compared this much, which bounds its CPU time.
const STEP_BYTES: usize = 128 << 10;

/// A base is encoded before its replica, whose sets it changes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum FrameKind {
    Lineage,
    Base,
    Replica,
}

type FrameKey = (FrameKind, VolumeId);

/// The last content of a frame.
struct FrameState {
    digest: u128,
    length: usize,
    /// The checkpoint that last changed it. Older ones come first, so that their offsets stay.
    change_number: u64,
    /// For each slot that has this content, its offset and how often it was reused.
    copies: [Option<(u64, u8)>; 2],
}

struct Base {
    sets: Vec<IndexSet>,
    /// The sum of the differences that checkpoints have stored.
    difference_bytes: usize,
}

/// What the last checkpoint of this process stored. It has no entry for a frame that one omitted.
#[derive(Default)]
pub struct FrameHistory {
    frames: BTreeMap<FrameKey, FrameState>,
    /// The first and the last id, which authenticates every generation from the first on.
    lineage_ids: BTreeMap<VolumeId, (Option<GenerationId>, GenerationId)>,
    bases: BTreeMap<VolumeId, Base>,
}

pub struct FrameWriter {
    pub header: CheckpointHeader,
    pub slot: u8,
    pub history: FrameHistory,
    old_history: FrameHistory,
    has_bases: bool,
    /// The unwritten frames, by kind and `change_number`.
    queue: BTreeSet<(FrameKind, u64, VolumeId)>,
    replicas: BTreeMap<VolumeId, (StoredReplica, Arc<Table>)>,
    /// The pages of the next write, and the work that it has taken.
    segments: Vec<Segment>,
    step_bytes: usize,
}

fn sum_encoded_bytes<'a>(sets: impl IntoIterator<Item = &'a IndexSet>) -> usize {
    sets.into_iter().map(IndexSet::get_encoded_bytes).sum()
}

impl FrameWriter {
    pub fn new(
        header: CheckpointHeader,
        slot: u8,
        old_history: FrameHistory,
        active_format: &ActiveFormat,
    ) -> Self {
        let has_bases = active_format.is_enabled(Feature::BitmapBases);
        let (history, queue, replicas, segments, step_bytes) = Default::default();
        Self {
            header,
            slot,
            history,
            old_history,
            has_bases,
            queue,
            replicas,
            segments,
            step_bytes,
        }
    }

    pub fn add_replica(&mut self, stored: StoredReplica, table: Arc<Table>) {
        for kind in [FrameKind::Lineage, FrameKind::Base, FrameKind::Replica] {
            let old = self.old_history.frames.get(&(kind, table.volume));
            self.queue.insert((kind, old.map_or(u64::MAX, |it| it.change_number), table.volume));
        }
        self.replicas.insert(table.volume, (stored, table));
    }

    pub fn has_unwritten_frames(&self) -> bool {
        !self.queue.is_empty()
    }

    /// Returns a write of the next frames. The journals of all tables must have been written.
    pub fn build_frame_write(&mut self) -> Operation {
        self.step_bytes = 0;
        while self.step_bytes < STEP_BYTES
            && let Some((kind, _, volume)) = self.queue.pop_first()
        {
            let (mut stored, table) = self.replicas.remove(&volume).expect("a frame has a replica");
            match kind {
                FrameKind::Lineage => self.add_lineage(volume, &mut stored.replica.summary.lineage),
                FrameKind::Base => self.add_base(volume, &mut stored),
                FrameKind::Replica => {
                    stored.journal = Some(table.list_segments());
                    self.add_frame((kind, volume), false, || stored.encode_frame());
                    if sum_encoded_bytes(stored.iterate_sets().map(|set| &*set))
                        < MIN_LARGE_SET_BYTES
                    {
                        self.history.frames.remove(&(kind, volume));
                    }
                    continue;
                }
            }
            self.replicas.insert(volume, (stored, table));
        }
        match std::mem::take(&mut self.segments) {
            segments if segments.is_empty() => Operation::Yield,
            segments => Operation::Write {
                file: FileId::Checkpoint(self.slot),
                segments,
                is_durable: false,
            },
        }
    }

    pub fn build_header_write(&self) -> Operation {
        let page = match self.history.bases.is_empty() {
            true => self.header.encode_header(),
            false => self.header.encode_header_for_bases(),
        };
        Operation::from_buffer(FileId::Checkpoint(self.slot), 0, page, false)
    }

    /// Moves a long `lineage` to a frame of its own.
    fn add_lineage(&mut self, volume: VolumeId, lineage: &mut Lineage) {
        if lineage.iter().nth(MAX_INLINE_GENERATIONS).is_some() {
            let lineage = std::mem::take(lineage);
            let ids = (lineage.get_first().map(|first| first.id), lineage.get_last_id());
            let is_unchanged = self.old_history.lineage_ids.get(&volume) == Some(&ids);
            let key = (FrameKind::Lineage, volume);
            self.add_frame(key, is_unchanged, || encode_lineage(volume, &lineage));
            self.history.lineage_ids.insert(volume, ids);
        }
    }

    /// Replaces large sets of `stored` with their differences from a base. The base is renewed once
    /// its differences have cost as much as writing it to both slots.
    fn add_base(&mut self, volume: VolumeId, stored: &mut StoredReplica) {
        let sets = Vec::from_iter(stored.iterate_sets().map(|set| set.clone()));
        let (set_bytes, old_base) =
            (sum_encoded_bytes(&sets), self.old_history.bases.remove(&volume));
        if !self.has_bases || set_bytes < MIN_LARGE_SET_BYTES {
            return;
        }
        self.step_bytes += set_bytes;
        let kept_base = old_base.and_then(|mut base| {
            let mut differences = sets.clone();
            differences.iter_mut().zip(&base.sets).for_each(|(it, base)| it.toggle_all(base));
            let length = sum_encoded_bytes(&differences);
            base.difference_bytes += length;
            (length < set_bytes && base.difference_bytes < 2 * set_bytes)
                .then_some((base, differences))
        });
        let is_unchanged = kept_base.is_some();
        let (base, differences) = kept_base.unwrap_or_else(|| {
            let differences = vec![IndexSet::default(); sets.len()];
            (Base { sets, difference_bytes: 0 }, differences)
        });
        stored.iterate_sets().zip(differences).for_each(|(set, difference)| *set = difference);
        self.add_frame((FrameKind::Base, volume), is_unchanged, || encode_base(volume, &base.sets));
        self.history.bases.insert(volume, base);
    }

    /// Appends a frame, and writes it unless the slot has it at that offset. `is_unchanged` saves
    /// the encoding in that case.
    fn add_frame(
        &mut self,
        key: FrameKey,
        is_unchanged: bool,
        encode: impl FnOnce() -> (Bytes, u128),
    ) {
        let (offset, slot) = (self.header.length, usize::from(self.slot));
        let old = self.old_history.frames.remove(&key);
        let reuse_count = old
            .as_ref()
            .and_then(|old| old.copies[slot])
            .and_then(|(at, count)| (at == offset && count < MAX_REUSE_COUNT).then_some(count + 1));
        let frame = match old {
            Some(mut old) if is_unchanged && reuse_count.is_some() => {
                old.copies[slot] = reuse_count.map(|count| (offset, count));
                old
            }
            old => {
                let (pages, digest) = encode();
                self.step_bytes += pages.len();
                let old = old.filter(|old| old.digest == digest);
                let reuse_count = reuse_count.filter(|_| old.is_some());
                let (length, change_number) = (pages.len(), self.header.stamp.number);
                let mut frame =
                    old.unwrap_or(FrameState { digest, length, change_number, copies: [None; 2] });
                frame.copies[slot] = Some((offset, reuse_count.unwrap_or(0)));
                if reuse_count.is_none() {
                    Segment::append_buffer(&mut self.segments, offset, pages);
                }
                frame
            }
        };
        self.header.add_frame(frame.length, frame.digest);
        self.history.frames.insert(key, frame);
    }
}
