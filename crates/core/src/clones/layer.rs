//! The requests of a clone's clients, their order, and the passes that advance them and the copy.

use std::{collections::BTreeMap, ops::Range};

use super::{
    CloneHost, CloneState, CopyMode, CopyProgress, Handle, MapLayout, ParentError, ParentReply,
    admission::AdmissionQueue,
    allocation::AllocationQuery,
    flattener::Flattener,
    layer_io::{ClientWrites, CloneConfig, LayerIo},
    map::CloneMap,
    parent_access::ParentAccess,
    read::ClientRead,
    write::{ClientWrite, list_zeroed_blocks},
};
use crate::{
    block::{Extent, cover_bytes},
    coordinator::IoRequest,
};

#[derive(Clone, Hash)]
enum Operation {
    Read(ClientRead),
    Write(Box<ClientWrite>),
    Allocation(AllocationQuery),
}

impl Operation {
    fn is_waiting_write(&self) -> bool {
        matches!(self, Self::Write(write) if write.is_waiting())
    }

    fn cancel_request(&mut self, io: &mut LayerIo) {
        match self {
            Self::Read(read) => read.cancel_request(io),
            Self::Write(write) => write.cancel_request(io),
            Self::Allocation(query) => query.cancel_request(io),
        }
    }
}

fn overlap_ranges(first: &Range<u64>, second: &Range<u64>) -> bool {
    first.start < second.end && second.start < first.end
}

/// The layer of one ownership of a clone.
#[derive(Clone, Hash)]
pub struct CloneLayer {
    config: CloneConfig,
    map: CloneMap,
    parent: ParentAccess,
    writes: ClientWrites,
    /// Each with its bytes. Handles ascend in the order of arrival.
    operations: BTreeMap<Handle, (Range<u64>, Operation)>,
    /// The requests that follow `operations`.
    queue: AdmissionQueue<(Range<u64>, Operation)>,
    flattener: Flattener,
}

impl CloneLayer {
    pub fn new(layout: MapLayout, config: CloneConfig) -> Self {
        Self {
            config,
            map: CloneMap::new(layout),
            parent: ParentAccess::new(config.scan_blocks),
            writes: ClientWrites::default(),
            operations: BTreeMap::new(),
            queue: AdmissionQueue::new(),
            flattener: Flattener::default(),
        }
    }

    pub fn get_progress(&self) -> &CopyProgress {
        &self.flattener.progress
    }

    /// Replaces the first read of the map, if no block is unset.
    pub fn mark_flat(&mut self) {
        self.map.mark_flat();
        self.flattener.progress.cursor = self.map.get_cursor();
    }

    /// Returns whether the copy has work that has not failed.
    pub fn is_copying(&self) -> bool {
        (!self.map.is_flat() || self.map.is_header_stale()) && self.flattener.has_no_error()
    }

    /// Precedes each pass. `state` is that of the stored record.
    pub fn follow_record(&mut self, state: &CloneState) {
        self.map.follow_record(state);
    }

    pub fn get_layout(&self) -> MapLayout {
        self.map.layout
    }

    pub fn set_header_lost(&mut self, is_lost: bool) {
        self.map.is_header_lost = is_lost;
    }

    /// Returns whether a pass would have no effect.
    pub fn is_idle(&self) -> bool {
        self.map.is_flat()
            && self.operations.is_empty()
            && self.queue.is_empty()
            && self.map.is_idle()
    }

    /// Returns false if `request` may go to the volume directly.
    pub fn is_needed_for(&self, request: &IoRequest) -> bool {
        let bytes = &request.get_bytes();
        let may_need_marks = || {
            !self.map.is_flat()
                && matches!(request, IoRequest::Write { .. } | IoRequest::WriteZeros { .. })
                && list_zeroed_blocks(request).count_in_range(0..self.map.layout.block_count) > 0
        };
        let is_preceded = |(other, operation): &(Range<u64>, Operation)| {
            operation.is_waiting_write() && overlap_ranges(other, bytes)
        };
        !bytes.is_empty()
            && (self.map.is_ahead_of_cursor(cover_bytes(bytes).to_range())
                || may_need_marks()
                || self.queue.may_write_bytes(bytes)
                || self.operations.values().any(is_preceded))
    }

    /// Requires `is_needed_for`, and a `handle` above the earlier ones. A pass must follow.
    pub fn submit_request(&mut self, handle: Handle, request: IoRequest) {
        let bytes = request.get_bytes();
        let operation = match request {
            IoRequest::Read { .. } => Operation::Read(ClientRead::new(bytes.clone())),
            IoRequest::Write { .. } | IoRequest::WriteZeros { .. } => {
                Operation::Write(ClientWrite::new(request).into())
            }
            IoRequest::ReadAllocation { .. } => {
                Operation::Allocation(AllocationQuery::new(bytes.clone()))
            }
        };
        let written_bytes = operation.is_waiting_write().then_some(&bytes);
        self.queue.push_request(handle, (bytes.clone(), operation), written_bytes);
    }

    /// A pass must follow.
    pub fn handle_parent_reply(&mut self, id: u64, result: Result<ParentReply, ParentError>) {
        self.parent.store_result(id, result);
    }

    /// Handles a write of an earlier owner that is sequenced only now.
    pub fn note_inherited_write(&mut self, host: &mut dyn CloneHost, extent: Extent) {
        let layout = self.map.layout;
        if extent.overlaps(Extent::from_range(layout.header_block..layout.get_pages().end)) {
            self.map.discard_cache(host);
        }
    }

    /// Returns whether the write `handle` stores only the content that its blocks have already.
    pub fn is_fill(&self, handle: Handle) -> bool {
        self.writes.running_fills.contains_key(&handle)
    }

    pub fn list_requests(&self) -> impl Iterator<Item = Handle> {
        self.operations.keys().copied().chain(self.queue.list_requests())
    }

    /// Ends a client's request without a result. No part of it is sequenced afterwards.
    pub fn cancel_request(&mut self, host: &mut dyn CloneHost, handle: Handle) {
        let Self { config, map, parent, writes, operations, queue, .. } = self;
        queue.remove_request(handle);
        if let Some((_, mut operation)) = operations.remove(&handle) {
            operation.cancel_request(&mut LayerIo { host, config: *config, map, parent, writes });
            host.request_pass();
        }
    }

    /// Advances every request, and then the copy.
    pub fn run_pass(&mut self, host: &mut dyn CloneHost, mode: CopyMode) {
        let Self { config, map, parent, writes, operations, queue, flattener } = self;
        operations.extend(std::iter::from_fn(|| queue.admit_request(host)));
        map.poll_transfers(host);
        parent.poll_scans(map);
        let io = &mut LayerIo { host, config: *config, map, parent, writes };
        // Overlapping writes reach the volume in their order of arrival, and ahead of later reads.
        let mut waiting_writes: Vec<Range<u64>> = Vec::new();
        let operation_count = operations.len();
        operations.retain(|&handle, (bytes, operation)| {
            let poll = match operation {
                _ if waiting_writes.iter().any(|other| overlap_ranges(other, bytes)) => Ok(None),
                Operation::Read(read) => read.poll_reply(io, handle),
                Operation::Write(write) => write.poll_reply(io, handle),
                Operation::Allocation(query) => query.poll_reply(io),
            };
            let Some(result) = poll.transpose() else {
                waiting_writes.extend(operation.is_waiting_write().then(|| bytes.clone()));
                return true;
            };
            if result.is_err() {
                operation.cancel_request(io);
            }
            io.host.complete_client_request(handle, result);
            queue.remove_request(handle);
            false
        });
        io.map.write_marks(io.host);
        flattener.run_pass(io, mode);
        // An earlier operation may have waited for one that has ended.
        if operations.len() < operation_count && !(operations.is_empty() && queue.is_empty()) {
            io.host.request_pass();
        }
    }
}
