//! Writes that wait to be sequenced, read-modify-write of partial blocks, and repair.
//!
//! A request of up to `MAX_ATOMIC_WRITE_BYTES` changes its blocks in one log record.
//!
//! Writes are sequenced in the order of their arrival, except that a client's write passes client
//! requests that wait for the pacer or for a fetch, unless it overlaps them. So no request is answered
//! before an earlier one that overlaps it, which the next owner would repeat over it.
//!
//! A block that a waiting write covers only
//! partly is pinned: its content is fetched once, and every later write to it updates the pin. So
//! the merge always starts from the newest content, and no write waits for a lock.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
};

use bytes::Bytes;

use super::{
    bulk_pacer::BulkPacer,
    reads::Reads,
    requests::{BLOCK_LENGTH, Requests, cover_bytes, split_bytes},
};
use crate::{
    block::{
        BLOCK_BYTES, Blocks, Extent, MAX_ATOMIC_WRITE_BYTES, MAX_MESSAGE_BLOCKS, MAX_WRITE_BLOCKS,
        ZERO_BLOCK,
    },
    coordinator::{
        interface::IoRequest,
        volume_access::VolumeAccess,
        window::{Origin, Serial},
    },
    counter::Sequence,
    format::Feature,
    id::Name,
    message::{MAX_RESERVED_BLOCKS, MIN_PACED_WRITE_BYTES},
    replica::{Content, Write},
};

/// Bounds the work of one log record.
const MAX_ZERO_BLOCKS: u64 = MAX_RESERVED_BLOCKS;
/// Callers of `start_repair` defer their work at this count. Only the inspections that are already
/// running can exceed it.
pub const MAX_REPAIR_COUNT: usize = 1024;
/// The longest write of NBD. Linux guests send shorter ones.
const MAX_COMMAND_BLOCKS: u64 = (32 << 20) / BLOCK_LENGTH;
/// Bounds the search for a write that may pass the earlier ones to this many scans of the queue.
const MAX_PASSING_CANDIDATES: usize = 16;

static ATOMIC_ZEROS: [u8; MAX_ATOMIC_WRITE_BYTES as usize] = [0; _];

#[derive(Clone, Hash)]
struct WaitingWrite {
    origin: Origin,
    extent: Extent,
    payload: Payload,
    /// The blocks of the request and of its earlier segments, including those of the parts that are sequenced.
    request_extent: Extent,
    /// It is a part of a large write, which waits for `BulkPacer`.
    is_paced: bool,
}

#[derive(Clone, Hash)]
enum Payload {
    /// `data` starts `offset_bytes` into the extent. A repair has none, and rewrites its block.
    Data {
        offset_bytes: usize,
        data: Bytes,
    },
    Zeros {
        keep_allocated: bool,
    },
}

/// Describes a client's write that needs space unless its blocks are allocated already.
#[derive(Clone, Copy)]
pub struct Allocation<'a> {
    pub serial: Serial,
    pub is_preallocation: bool,
    write: &'a WaitingWrite,
}

impl Allocation<'_> {
    /// Yields the blocks in which the write's data is all zeros. They need no space.
    pub fn list_zero_blocks(self) -> impl Iterator<Item = u64> {
        let WaitingWrite { extent, payload, .. } = self.write;
        extent.to_range().filter(move |block| {
            let Payload::Data { offset_bytes, data } = payload else { return false };
            let index = (block - extent.first_block) as usize;
            let start = (index * BLOCK_BYTES).saturating_sub(*offset_bytes);
            let end = ((index + 1) * BLOCK_BYTES - offset_bytes).min(data.len());
            data[start..end] == ZERO_BLOCK[..end - start]
        })
    }
}

impl WaitingWrite {
    fn new(origin: Origin, extent: Extent, payload: Payload) -> Self {
        Self { origin, extent, payload, request_extent: extent, is_paced: false }
    }

    /// Zeros in a partly covered block leave it a hole, or else it was allocated before.
    fn get_allocation(&self) -> Option<Allocation<'_>> {
        let Origin::Client(serial) = self.origin else { return None };
        let is_preallocation = matches!(self.payload, Payload::Zeros { keep_allocated: true });
        let has_data = matches!(&self.payload, Payload::Data { data, .. }
            if data.chunks(BLOCK_BYTES).any(|chunk| *chunk != ZERO_BLOCK[..chunk.len()]));
        (is_preallocation || has_data).then_some(Allocation {
            serial,
            is_preallocation,
            write: self,
        })
    }

    /// Yields the blocks whose present content the write needs.
    fn list_partial_blocks(&self) -> impl Iterator<Item = u64> + use<> {
        let (is_first_partial, is_last_partial) = match &self.payload {
            Payload::Data { offset_bytes, data } => (
                *offset_bytes > 0 || data.len() < BLOCK_BYTES,
                self.extent.block_count > 1
                    && !(offset_bytes + data.len()).is_multiple_of(BLOCK_BYTES),
            ),
            Payload::Zeros { .. } => (false, false),
        };
        let first = is_first_partial.then_some(self.extent.first_block);
        first.into_iter().chain(is_last_partial.then_some(self.extent.get_end() - 1))
    }
}

#[derive(Clone, Hash)]
struct Pin {
    reference_count: usize,
    content: PinContent,
}

#[derive(Clone, Hash)]
enum PinContent {
    Fetching { read_id: u64 },
    Known(Bytes),
}

#[derive(Clone, Default, Hash)]
pub struct Writes {
    waiting: VecDeque<WaitingWrite>,
    last_request_extent: Option<Extent>,
    pins: BTreeMap<u64, Pin>,
    repairs: BTreeSet<u64>,
    pub pacer: BulkPacer,
    /// The sequence and the bytes of each paced part in the window.
    paced_parts: VecDeque<(Sequence, usize)>,
}

/// Requires a window that is not full.
fn can_enter_window(write: &WaitingWrite, volume: &VolumeAccess) -> bool {
    let conflicts = &volume.get_record().status.lost_blocks.format_4_conflicts;
    (matches!(write.payload, Payload::Zeros { .. })
        || volume.get_window().can_add_data(write.extent.block_count))
        // A successor would mark these blocks again.
        && conflicts.count_in_range(write.extent.to_range()) == 0
}

/// Returns `None` for a mark, after which the block has no valid content.
fn extract_block(write: &Write, block: u64) -> Option<Bytes> {
    let index = (block - write.extent.first_block) as usize;
    match &write.content {
        Content::Data(blocks) => Some(Bytes::copy_from_slice(
            blocks.iter().nth(index).expect("the write covers the block").1,
        )),
        Content::Zeros { .. } => Some(Bytes::from_static(&ZERO_BLOCK)),
        Content::ConflictMark => None,
    }
}

impl PinContent {
    /// `newest` is the last unacknowledged write to `block`.
    fn load(
        block: u64,
        newest: Option<&Write>,
        reads: &mut Reads,
        excluded_nodes: &[Name],
    ) -> Self {
        match newest.and_then(|write| extract_block(write, block)) {
            Some(content) => Self::Known(content),
            None => Self::Fetching { read_id: reads.queue_fetch(block, excluded_nodes) },
        }
    }
}

impl Writes {
    pub fn get_repair_count(&self) -> usize {
        self.repairs.len()
    }

    pub fn finish_repair(&mut self, block: u64) {
        self.repairs.remove(&block);
    }

    /// Yields the pinned blocks of `extent` whose content is known.
    pub fn list_known_blocks(&self, extent: Extent) -> impl Iterator<Item = (u64, Bytes)> {
        let pins = self.pins.range(extent.to_range());
        pins.filter_map(|(&block, _)| Some((block, self.get_pinned_block(block)?.clone())))
    }

    /// Returns whether a repair of `block` has its content, and waits only to be sequenced.
    pub fn is_repair_ready(&self, block: u64) -> bool {
        self.repairs.contains(&block)
            && self.pins.get(&block).is_some_and(|pin| matches!(pin.content, PinContent::Known(_)))
    }

    /// Returns whether a write other than a repair waits for the content of `block`.
    pub fn has_partial_write(&self, block: u64) -> bool {
        let repair_count = usize::from(self.repairs.contains(&block));
        self.pins.get(&block).is_some_and(|pin| pin.reference_count > repair_count)
    }

    /// Accounts for a write that is being sequenced.
    pub fn update_blocks(&mut self, write: &Write, reads: &mut Reads) {
        for (&block, pin) in self.pins.range_mut(write.extent.to_range()) {
            let content = PinContent::load(block, Some(write), reads, &[]);
            if let PinContent::Fetching { read_id } = std::mem::replace(&mut pin.content, content) {
                reads.cancel_read(read_id);
            }
        }
    }

    pub fn set_fetched_block(&mut self, block: u64, content: Bytes) {
        let pin = self.pins.get_mut(&block).expect("unpinning cancels the fetch");
        pin.content = PinContent::Known(content);
    }

    pub fn discard_orphans(&mut self, requests: &Requests, reads: &mut Reads) {
        self.remove_waiting(
            reads,
            |write| matches!(write.origin, Origin::Client(serial) if !requests.contains(serial)),
        );
    }

    fn remove_waiting(
        &mut self,
        reads: &mut Reads,
        is_removed: impl Fn(&WaitingWrite) -> bool,
    ) -> VecDeque<WaitingWrite> {
        let removed: VecDeque<_>;
        (removed, self.waiting) = self.waiting.drain(..).partition(is_removed);
        removed.iter().for_each(|write| self.unpin_blocks(write, reads));
        removed
    }

    fn unpin_blocks(&mut self, write: &WaitingWrite, reads: &mut Reads) {
        for block in write.list_partial_blocks() {
            let pin = self.pins.get_mut(&block).expect("a waiting write pins its partial blocks");
            pin.reference_count -= 1;
            if pin.reference_count == 0
                && let Some(Pin { content: PinContent::Fetching { read_id }, .. }) =
                    self.pins.remove(&block)
            {
                reads.cancel_read(read_id);
            }
        }
    }

    fn get_pinned_block(&self, block: u64) -> Option<&Bytes> {
        match &self.pins[&block].content {
            PinContent::Known(content) => Some(content),
            PinContent::Fetching { .. } => None,
        }
    }

    /// Returns the whole blocks of `write`, whose payload is `data` at `offset_bytes`.
    fn merge_blocks(&self, write: &WaitingWrite, offset_bytes: usize, data: &Bytes) -> Bytes {
        let length = write.extent.block_count as usize * BLOCK_BYTES;
        if data.len() == length {
            return data.clone();
        }
        let mut merged = vec![0; length];
        for block in write.list_partial_blocks() {
            let start = (block - write.extent.first_block) as usize * BLOCK_BYTES;
            let content = self.get_pinned_block(block).expect("the write waited for its blocks");
            merged[start..start + BLOCK_BYTES].copy_from_slice(content);
        }
        merged[offset_bytes..offset_bytes + data.len()].copy_from_slice(data);
        merged.into()
    }

    /// Returns the number of parts. `request` must change blocks.
    pub fn queue_request(
        &mut self,
        volume: &mut VolumeAccess,
        reads: &mut Reads,
        serial: Serial,
        request: IoRequest,
    ) -> usize {
        let first_index = self.waiting.len();
        let request_extent = self.join_segments(cover_bytes(&request.get_bytes()));
        self.last_request_extent = Some(request_extent);
        let part_count = match request {
            IoRequest::Write { offset_bytes, data } => {
                let is_paced = data.len() >= MIN_PACED_WRITE_BYTES;
                self.queue_write(volume, reads, serial, offset_bytes, data, is_paced)
            }
            IoRequest::WriteZeros { keep_allocated, .. } => {
                self.queue_zeros(volume, reads, serial, request.get_bytes(), keep_allocated)
            }
            _ => unreachable!("{request:?} is not a write"),
        };
        self.waiting.range_mut(first_index..).for_each(|part| part.request_extent = request_extent);
        part_count
    }

    /// Returns `extent` with the earlier segments of its command. A frontend cuts a long command into
    /// requests at multiples of `MAX_MESSAGE_BLOCKS`, and a client repeats an unanswered one whole.
    fn join_segments(&self, extent: Extent) -> Extent {
        if !extent.first_block.is_multiple_of(MAX_MESSAGE_BLOCKS) {
            return extent;
        }
        let waiting = self.waiting.iter().rev().map(|write| write.request_extent);
        let mut earlier = self.last_request_extent.into_iter().chain(waiting);
        earlier.find(|it| it.get_end() == extent.first_block).map_or(extent, |previous| {
            let limit = extent.first_block.saturating_sub(MAX_COMMAND_BLOCKS);
            Extent::from_range(previous.first_block.max(limit)..extent.get_end())
        })
    }

    fn queue_write(
        &mut self,
        volume: &mut VolumeAccess,
        reads: &mut Reads,
        serial: Serial,
        offset_bytes: u64,
        data: Bytes,
        is_paced: bool,
    ) -> usize {
        let bytes = offset_bytes..offset_bytes + data.len() as u64;
        let is_one_record = data.len() as u64 <= MAX_ATOMIC_WRITE_BYTES
            && volume.get_context().config.active_format.is_enabled(Feature::UnalignedRecords);
        split_bytes(bytes, if is_one_record { MAX_WRITE_BLOCKS } else { MAX_MESSAGE_BLOCKS })
            .map(|part| {
                let indexes =
                    (part.start - offset_bytes) as usize..(part.end - offset_bytes) as usize;
                let offset_bytes = (part.start % BLOCK_LENGTH) as usize;
                let mut data = data.slice(indexes);
                // The last block is zero past the volume's end, so the write needs no fetch for that.
                let padding_bytes = part.end.next_multiple_of(BLOCK_LENGTH) - part.end;
                if part.end == volume.get_record().volume.size_bytes && padding_bytes > 0 {
                    data = [&data[..], &ZERO_BLOCK[..padding_bytes as usize]].concat().into();
                }
                let payload = Payload::Data { offset_bytes, data };
                let (origin, extent) = (Origin::Client(serial), cover_bytes(&part));
                let write = WaitingWrite { is_paced, ..WaitingWrite::new(origin, extent, payload) };
                self.push_waiting(volume, reads, write, &[]);
            })
            .count()
    }

    fn queue_zeros(
        &mut self,
        volume: &mut VolumeAccess,
        reads: &mut Reads,
        serial: Serial,
        bytes: Range<u64>,
        keep_allocated: bool,
    ) -> usize {
        let start = bytes.start.next_multiple_of(BLOCK_LENGTH).min(bytes.end);
        let end = (bytes.end / BLOCK_LENGTH * BLOCK_LENGTH).max(start);
        // Only a data record can change partial and whole blocks together. It stores no zero block,
        // so an allocation follows in a second record, which changes no content.
        let is_one_data_record =
            bytes != (start..end) && bytes.end - bytes.start <= MAX_ATOMIC_WRITE_BYTES;
        let (data_ranges, whole_blocks) = if is_one_data_record {
            ([bytes, 0..0], if keep_allocated { start..end } else { 0..0 })
        } else {
            ([bytes.start..start, end..bytes.end], start..end)
        };
        let mut part_count = 0;
        for range in data_ranges {
            let zeros = Bytes::from_static(&ATOMIC_ZEROS[..(range.end - range.start) as usize]);
            part_count += self.queue_write(volume, reads, serial, range.start, zeros, false);
        }
        for part in split_bytes(whole_blocks, MAX_ZERO_BLOCKS) {
            let (origin, extent) = (Origin::Client(serial), cover_bytes(&part));
            let payload = Payload::Zeros { keep_allocated };
            self.push_waiting(volume, reads, WaitingWrite::new(origin, extent, payload), &[]);
            part_count += 1;
        }
        part_count
    }

    /// Rewrites `block` on all members, from a valid copy that is not on `excluded_nodes`.
    pub fn start_repair(
        &mut self,
        volume: &mut VolumeAccess,
        reads: &mut Reads,
        block: u64,
        excluded_nodes: Vec<Name>,
    ) {
        let extent = Extent::from_block(block);
        if volume.get_record().volume.contains_extent(extent) && self.repairs.insert(block) {
            let payload = Payload::Data { offset_bytes: 0, data: Bytes::new() };
            let write = WaitingWrite::new(Origin::Repair, extent, payload);
            self.push_waiting(volume, reads, write, &excluded_nodes);
        }
    }

    fn push_waiting(
        &mut self,
        volume: &mut VolumeAccess,
        reads: &mut Reads,
        write: WaitingWrite,
        excluded_nodes: &[Name],
    ) {
        for block in write.list_partial_blocks() {
            let pin = self.pins.entry(block).or_insert_with(|| {
                let newest = volume.get_window().list_overlapping(Extent::from_block(block)).next();
                let content = PinContent::load(block, newest, reads, excluded_nodes);
                Pin { reference_count: 0, content }
            });
            pin.reference_count += 1;
        }
        self.waiting.push_back(write);
        volume.get_context().request_io();
    }

    /// Removes and returns the waiting writes that need `block`, which has no valid copy.
    pub fn remove_writes_to(&mut self, block: u64, reads: &mut Reads) -> Vec<(Origin, Extent)> {
        let needs_block = |write: &WaitingWrite| write.list_partial_blocks().any(|b| b == block);
        let removed = self.remove_waiting(reads, needs_block);
        removed.into_iter().map(|write| (write.origin, write.extent)).collect()
    }

    pub fn list_allocations(
        &self,
    ) -> impl Iterator<Item = (Extent, Option<Allocation<'_>>)> + Clone {
        self.waiting.iter().map(|write| (write.extent, write.get_allocation()))
    }

    /// Moves the repairs that wait for their fetch from the front of the queue to its back. A repair
    /// changes no content, so no other write needs to wait for it.
    pub fn postpone_repairs(&mut self) {
        let is_fetching = |write: &&WaitingWrite| {
            matches!(write.origin, Origin::Repair)
                && self.get_pinned_block(write.extent.first_block).is_none()
        };
        self.waiting.rotate_left(self.waiting.iter().take_while(is_fetching).count());
    }

    /// Returns whether the first waiting write can be sequenced. While it waits for the pacer or for
    /// a fetch, a write that may pass it becomes the first.
    pub fn poll_next_write(&mut self, volume: &mut VolumeAccess, requests: &Requests) -> bool {
        let (now, acked_sequence) = (volume.get_time(), volume.get_window().get_acked_sequence());
        while self.paced_parts.pop_front_if(|part| part.0 <= acked_sequence).is_some() {}
        let is_next_paced = self.waiting.front().is_some_and(|write| write.is_paced);
        self.pacer.record_activity(is_next_paced || !self.paced_parts.is_empty(), now);
        if self.waiting.is_empty() || volume.get_window().is_full() {
            return false;
        }
        let in_flight_bytes = self.paced_parts.iter().map(|part| part.1).sum();
        let part_time = self.pacer.get_part_time(in_flight_bytes, now);
        // Otherwise the next acknowledgement is the clock, which bounds the parts in flight.
        if now < part_time && in_flight_bytes == 0 {
            volume.get_context().schedule_control(part_time);
        }
        let index = self.find_next_write(part_time <= now, requests);
        let Some(index) = index.filter(|&it| can_enter_window(&self.waiting[it], volume)) else {
            return false;
        };
        let write = self.waiting.remove(index).expect("the index is that of a waiting write");
        self.waiting.push_front(write);
        true
    }

    /// Returns the index of the first write that waits for nothing and may precede the earlier ones.
    /// Snapshots rely on the position of the owner's own writes among all others.
    fn find_next_write(&self, is_part_due: bool, requests: &Requests) -> Option<usize> {
        let is_of_client = |write: &WaitingWrite| matches!(write.origin, Origin::Client(serial) if requests.is_of_client(serial));
        let is_ready = |(_, write): &(usize, &WaitingWrite)| {
            (is_part_due || !write.is_paced)
                && write.list_partial_blocks().all(|block| self.get_pinned_block(block).is_some())
        };
        let may_pass = |&(index, write): &(usize, &WaitingWrite)| {
            let mut earlier = self.waiting.range(..index);
            index == 0
                || (earlier.clone().all(|it| !it.request_extent.overlaps(write.request_extent))
                    && is_of_client(write)
                    && earlier.all(is_of_client))
        };
        let candidates = self.waiting.iter().enumerate().filter(is_ready);
        candidates.take(MAX_PASSING_CANDIDATES).find(may_pass).map(|(index, _)| index)
    }

    /// Gives the first waiting write the next sequence. Requires `poll_next_write`.
    pub fn sequence_next(&mut self, volume: &VolumeAccess, reads: &mut Reads) -> (Write, Origin) {
        let next = self.waiting.pop_front().expect("the queue has a first write");
        let sequence = volume.get_window().get_issued_sequence().get_next();
        if next.is_paced {
            let part_bytes = next.extent.block_count as usize * BLOCK_BYTES;
            self.pacer.record_part(part_bytes, volume.get_time());
            self.paced_parts.push_back((sequence, part_bytes));
        }
        let content = match &next.payload {
            Payload::Data { offset_bytes, data } => {
                let data = self.merge_blocks(&next, *offset_bytes, data);
                Content::Data(Blocks::from_data(volume.get_hasher(), next.extent.first_block, data))
            }
            &Payload::Zeros { keep_allocated } => Content::Zeros { keep_allocated },
        };
        self.unpin_blocks(&next, reads);
        self.postpone_repairs();
        (Write { sequence, extent: next.extent, content }, next.origin)
    }
}
