//! Client I/O: the queues of requests, reads, writes and inspections, and the calls between them.

mod bulk_pacer;
mod clone_host;
mod comparison;
mod held_reads;
mod inspection;
mod loss_tracker;
mod read_assembly;
mod reads;
mod requests;
mod reservation;
mod scrub;
mod session_batch;
mod snapshots;
mod state;
mod writes;

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;

pub use state::IoState;

use self::{
    comparison::Comparison,
    held_reads::HeldReads,
    inspection::{InspectionIo, Inspections},
    loss_tracker::LossTracker,
    reads::{Reads, UnreadableBlock},
    requests::{Requests, split_bytes},
    reservation::{Admission, Reservations},
    scrub::Scrubber,
    snapshots::{SnapshotIo, Snapshots},
    writes::Writes,
};
use super::{
    interface::{Action, Event, IoError, IoReply, IoRequest, RequestId, SessionFailure},
    volume_access::VolumeAccess,
    window::{Origin, Serial},
};
use crate::{
    block::{Blocks, Checksums, Extent, MAX_MESSAGE_BLOCKS},
    clones::{CloneLayer, Handle},
    counter::Sequence,
    lineage::GenerationId,
    lost_blocks::{LostBlocks, UnmarkedConflicts},
    message::{OwnerReply, OwnerRequest, SessionId},
    record::{ScrubProgress, ScrubResult, VolumeRecord},
    replica::{Content, Write},
    snapshot::SnapshotList,
};

#[derive(Clone, Default, Hash)]
pub struct Io {
    state: IoState,
    requests: Requests,
    reads: Reads,
    held_reads: HeldReads,
    writes: Writes,
    reservations: Reservations,
    inspections: Inspections,
    scrubber: Scrubber,
    losses: LossTracker,
    comparison: Comparison,
    snapshots: Snapshots,
    /// The clients' requests that wait until no revert can be running.
    deferred: VecDeque<(Serial, IoRequest)>,
    clone_layer: Option<Box<CloneLayer>>,
    /// The layer copies the parent in the background.
    is_copy_enabled: bool,
}

impl Io {
    pub fn set_state(&mut self, state: IoState) {
        self.state = state;
    }

    pub fn get_bulk_pacer(&mut self) -> &mut bulk_pacer::BulkPacer {
        &mut self.writes.pacer
    }

    pub fn is_suspended(&self) -> bool {
        matches!(self.state, IoState::Suspended)
    }

    pub fn has_requests(&self) -> bool {
        !self.requests.is_empty() || !self.held_reads.is_empty()
    }

    pub fn get_oldest_request_time(&self) -> Option<std::time::Duration> {
        self.requests.get_oldest_time()
    }

    pub fn has_reads(&self) -> bool {
        !self.reads.is_empty()
    }

    pub fn has_background_work(&self, record: &VolumeRecord) -> bool {
        let has_snapshot_work = record.volume.snapshot_area.is_some()
            && self.snapshots.has_work(&record.snapshots, &self.state);
        let has_loss_work = self.losses.is_check_pending()
            || !self.losses.get_unmarked_conflicts().exact.is_empty();
        self.scrubber.is_scrubbing()
            || self.comparison.is_running()
            || has_snapshot_work
            || record.snapshots.find_active_group().is_some()
            || self.is_copying()
            || (has_loss_work && matches!(self.state, IoState::Writable))
            || self.writes.get_repair_count() > 0
    }

    pub fn get_read_round(&self) -> u64 {
        self.reads.get_round()
    }

    pub fn get_last_read_block(&self) -> Option<u64> {
        self.reads.get_last_block()
    }

    pub fn has_compared_members(&self) -> bool {
        self.comparison.is_finished()
    }

    pub fn get_scrub_checkpoint(&self) -> Option<ScrubProgress> {
        self.scrubber.get_checkpoint()
    }

    pub fn get_scrub_result(&self) -> Option<ScrubResult> {
        self.scrubber.get_result()
    }

    /// Returns `None` while the record's value is still the previous owner's.
    pub fn summarize_lost_blocks(&self, head_id: GenerationId) -> Option<LostBlocks> {
        self.losses.build_summary(head_id)
    }

    pub fn get_unmarked_conflicts(&mut self, record: &VolumeRecord) -> &UnmarkedConflicts {
        self.losses.load_record(record);
        self.losses.get_unmarked_conflicts()
    }

    pub fn publish_snapshots(&self, list: &mut SnapshotList) {
        self.snapshots.publish_snapshots(list);
    }

    pub fn withdraw_revert(&self, record: &mut VolumeRecord) {
        self.snapshots.revert.withdraw_request(record);
    }

    pub fn submit_request(&mut self, volume: &mut VolumeAccess, id: RequestId, request: IoRequest) {
        let (bytes, descriptor) = (request.get_bytes(), volume.get_record().volume);
        let revert = &self.snapshots.revert;
        if bytes.end > descriptor.size_bytes.max(revert.get_import_end_bytes()) {
            let result = Err(IoError::OutOfRange);
            let completion = Action::Complete { id, result, issue_time: None };
            return volume.get_context().push_action(completion);
        }
        let is_write = matches!(request, IoRequest::Write { .. } | IoRequest::WriteZeros { .. });
        let serial = self.requests.get_next_serial();
        if let Some(request) = self.held_reads.admit_request(&self.requests, id, request) {
            self.route_request(volume, id, request);
        }
        if is_write && !bytes.is_empty() {
            self.requests.record_client_write(serial, id.client, bytes);
        }
    }

    fn route_request(&mut self, volume: &mut VolumeAccess, id: RequestId, request: IoRequest) {
        if let Some(request) = self.submit_to_layer(volume, id, request) {
            self.start_request(volume, id, request);
        }
    }

    fn release_held_reads(&mut self, volume: &mut VolumeAccess) {
        for (id, request) in self.held_reads.release_reads(&self.requests) {
            self.route_request(volume, id, request);
            volume.get_context().request_io();
        }
    }

    fn start_request(
        &mut self,
        volume: &mut VolumeAccess,
        id: RequestId,
        request: IoRequest,
    ) -> Serial {
        let (bytes, descriptor) = (request.get_bytes(), volume.get_record().volume);
        let revert = &self.snapshots.revert;
        let serial = self.requests.allocate_serial();
        let must_defer = (descriptor.snapshot_area.is_some() && !revert.admits_clients())
            || !self.deferred.is_empty();
        let (part_count, reply) = if must_defer && !bytes.is_empty() {
            self.deferred.push_back((serial, request));
            (1, IoReply::Data(Vec::new()))
        } else {
            self.queue_request(volume, serial, request)
        };
        self.requests.insert_request(serial, Some(id), part_count, reply, volume.get_context());
        serial
    }

    fn release_deferred_requests(&mut self, volume: &mut VolumeAccess) {
        self.snapshots.revert.follow_record(volume.get_record());
        while self.snapshots.revert.admits_clients()
            && let Some((serial, request)) = self.deferred.pop_front()
        {
            let (part_count, reply) = self.queue_request(volume, serial, request);
            self.requests.set_parts(serial, part_count, reply);
            volume.get_context().request_io();
        }
    }

    /// Returns the number of parts, and the reply that they complete.
    fn queue_request(
        &mut self,
        volume: &mut VolumeAccess,
        serial: Serial,
        request: IoRequest,
    ) -> (usize, IoReply) {
        let (bytes, descriptor) = (request.get_bytes(), &volume.get_record().volume);
        // An outdated record may lack the volume's first snapshot.
        let may_have_snapshots = descriptor.snapshot_area.is_some() || !volume.is_record_current();
        let must_hold_write =
            (may_have_snapshots || self.snapshots.has_held_writes()) && !bytes.is_empty();
        let reads = &mut self.reads;
        match request {
            IoRequest::Write { .. } | IoRequest::WriteZeros { .. } if must_hold_write => {
                self.snapshots.hold_write(serial, request);
                (1, IoReply::Written)
            }
            IoRequest::Write { .. } | IoRequest::WriteZeros { .. } => {
                (self.writes.queue_request(volume, reads, serial, request), IoReply::Written)
            }
            IoRequest::Read { .. } => {
                let part_count = split_bytes(bytes, MAX_MESSAGE_BLOCKS)
                    .enumerate()
                    .map(|(index, part)| reads.queue_client_read(serial, index, part))
                    .count();
                (part_count, IoReply::Data(vec![Bytes::new(); part_count]))
            }
            IoRequest::ReadAllocation { .. } => {
                (self.inspections.queue_allocation(serial, bytes), IoReply::Allocation(Vec::new()))
            }
        }
    }

    pub fn cancel_client(&mut self, volume: &mut VolumeAccess, client: u64) {
        self.requests.cancel_client(client);
        self.discard_layer_orphans(volume);
        self.discard_orphaned_parts();
        self.held_reads.cancel_client(client);
        self.release_held_reads(volume);
    }

    pub fn restart_timeouts(&mut self, now: std::time::Duration) {
        self.requests.restart_timeouts(now);
    }

    pub fn expire_requests(&mut self, volume: &mut VolumeAccess) {
        if self.requests.expire_requests(volume.get_context()) {
            self.discard_layer_orphans(volume);
            self.discard_orphaned_parts();
        }
        self.release_held_reads(volume);
    }

    /// Stops waiting for the members that are slow to answer a read or an inspection.
    pub fn expire_attempts(&mut self, volume: &mut VolumeAccess) {
        self.forget_ended_sessions(volume);
        self.reads.retry_slow_reads(volume);
        if self.inspections.poll_unanswered_queries() {
            self.reads.start_empty_round(volume, &self.state);
        }
        let hung_nodes = self.inspections.expire_inspections(volume);
        self.scrubber.note_timeouts(hung_nodes);
        self.reservations.expire_answers(volume);
    }

    pub fn forget_ended_sessions(&mut self, volume: &mut VolumeAccess) {
        while let Some(session) = volume.pop_ended_session() {
            self.reads.forget_session(session);
            self.inspections.forget_session(session);
        }
    }

    fn fail_request(&mut self, volume: &mut VolumeAccess, serial: Serial, error: IoError) {
        if self.requests.fail_request(serial, error, volume.get_context()) {
            self.discard_orphaned_parts();
        }
    }

    /// An unsequenced write must not take effect after its client has been told of a failure.
    fn discard_orphaned_parts(&mut self) {
        self.writes.discard_orphans(&self.requests, &mut self.reads);
        self.reads.discard_orphans(&self.requests);
        self.snapshots.discard_orphans(&self.requests);
        self.deferred.retain(|&(serial, _)| self.requests.contains(serial));
        self.inspections.discard_orphans(&self.requests);
    }

    /// Handles the report of the resync target at `index`. The record has the extents no later than
    /// the generation that adds the target, so nothing takes that target for a valid copy of them.
    pub fn handle_corrupt_source(
        &mut self,
        volume: &mut VolumeAccess,
        index: usize,
        extents: Vec<Extent>,
        is_lost: bool,
    ) -> Result<(), SessionFailure> {
        let record = volume.get_record();
        if !extents.iter().all(|&extent| record.volume.contains_extent(extent)) {
            return Err(SessionFailure::InvalidReply);
        }
        for &extent in &extents {
            self.losses.mark_suspect(extent);
            if is_lost {
                self.losses.mark_lost(extent);
            }
        }
        // A repair may be waiting for this target to join, and only this process holds its content.
        let repairs = extents.iter().flat_map(|&extent| self.writes.list_known_blocks(extent));
        let request =
            OwnerRequest::InstallRepairs(repairs.take(MAX_MESSAGE_BLOCKS as usize).collect());
        volume.send_request(index, request);
        volume.get_context().request_control();
        Ok(())
    }

    pub fn handle_read_reply(
        &mut self,
        volume: &mut VolumeAccess,
        index: usize,
        id: u64,
        blocks: Blocks,
        corrupt_blocks: Vec<u64>,
        has_read_error: bool,
    ) -> Result<(), SessionFailure> {
        if has_read_error {
            self.reads.record_read_error(id, volume.get_replica(index).get_node());
        }
        let conflicts = self.losses.get_conflicting_blocks();
        let findings =
            self.reads.handle_read_reply(volume, index, id, blocks, corrupt_blocks, conflicts)?;
        if let Some((block, content)) = findings.fetched_block {
            self.writes.set_fetched_block(block, content);
        }
        for block in findings.marked_blocks {
            // A repair could take another member's copy, if that lacks the mark.
            if !self.losses.has_suspect_block(block..block + 1) {
                self.losses.mark_suspect(Extent::from_block(block));
            }
        }
        for block in findings.invalid_blocks {
            let node = volume.get_replica(index).get_node().clone();
            volume
                .get_context()
                .report_event(Event::CorruptionFound { node, blocks: block.into() });
            if self.writes.get_repair_count() < writes::MAX_REPAIR_COUNT {
                self.writes.start_repair(volume, &mut self.reads, block, Vec::new());
            } else {
                self.losses.mark_suspect(Extent::from_block(block));
            }
        }
        Ok(())
    }

    pub fn handle_inspected(
        &mut self,
        volume: &mut VolumeAccess,
        index: usize,
        id: u64,
        checksums: Checksums,
        corrupt_blocks: Vec<u64>,
        hole_block_count: u64,
    ) -> Result<(), SessionFailure> {
        self.inspections.handle_inspected(
            volume,
            index,
            id,
            checksums,
            corrupt_blocks,
            hole_block_count,
        )
    }

    pub fn handle_batch_reply(&mut self, session: SessionId, id: u64, reply: &OwnerReply) {
        self.comparison.handle_batch_reply(session, id, reply);
        self.snapshots.handle_batch_reply(session, id, reply);
    }

    pub fn handle_reserved(
        &mut self,
        session: SessionId,
        id: u64,
        grants: Option<Vec<bool>>,
    ) -> Result<(), SessionFailure> {
        self.reservations.handle_answer(session, id, grants)
    }

    /// Advances every queue as far as the state permits.
    pub fn run_queues(&mut self, volume: &mut VolumeAccess) {
        self.forget_ended_sessions(volume);
        self.losses.follow_record(volume.get_record());
        self.acknowledge_writes(volume);
        self.release_deferred_requests(volume);
        self.snapshots.group.follow_record(volume);
        if let Some(area) = volume.get_record().volume.snapshot_area {
            let Self { state, requests, reads, writes, inspections, losses, snapshots, .. } = self;
            let io = &mut SnapshotIo { area, volume, requests, reads, writes, inspections, losses };
            snapshots.run_operations(io, state);
        } else if volume.is_record_current() {
            while let Some((serial, request)) = self.snapshots.pop_held_write() {
                let part_count =
                    self.writes.queue_request(volume, &mut self.reads, serial, request);
                self.requests.set_part_count(serial, part_count);
            }
        }
        self.run_clone_layer(volume);
        self.sequence_conflict_marks(volume);
        self.writes.postpone_repairs();
        self.sequence_writes(volume);
        self.dispatch_reads(volume);
        let Self { state, requests, reads, writes, inspections, scrubber, losses, .. } = self;
        reads.complete_reads(volume, state, requests);
        let io = &mut InspectionIo { volume, state, requests, reads, writes, losses };
        for inspection in inspections.run_inspections(io) {
            scrubber.finish_verification(io, &inspection);
        }
        scrubber.start_verifications(io, inspections);
        self.sequence_conflict_marks(volume);
        self.release_held_reads(volume);
    }

    /// Marks precede the waiting writes, since a repair among those would choose one copy.
    fn sequence_conflict_marks(&mut self, volume: &mut VolumeAccess) {
        while self.losses.has_unsequenced_marks()
            && self.state.is_writable()
            && !volume.get_window().is_full()
            && !volume.poll_full_backlogs()
        {
            let sequence = volume.get_window().get_issued_sequence().get_next();
            let extent = self.losses.find_unsequenced_mark().expect("a mark is unsequenced");
            let write = Write { sequence, extent, content: Content::ConflictMark };
            self.issue_write(volume, Arc::new(write), Some(Origin::ConflictMark));
            volume.get_context().request_io();
        }
    }

    fn sequence_writes(&mut self, volume: &mut VolumeAccess) {
        let mut refused = Vec::new();
        while self.state.is_writable()
            && !self.losses.has_unsequenced_marks()
            && self.writes.poll_next_write(volume, &self.requests)
            && !volume.poll_full_backlogs()
        {
            match self.reservations.admit_first(volume, self.writes.list_allocations()) {
                Admission::Granted => {}
                Admission::Pending => break,
                Admission::Refused(serials) => {
                    refused = serials;
                    break;
                }
            }
            let (write, mut origin) = self.writes.sequence_next(volume, &mut self.reads);
            if let Origin::Client(serial) = origin
                && self.snapshots.is_copy_write(serial)
            {
                self.requests.complete_part(serial, volume.get_context(), |_| {});
                origin = Origin::SnapshotCopy;
            } else if let Origin::Client(serial) = origin
                && self.clone_layer.as_ref().is_some_and(|it| it.is_fill(Handle(serial.0)))
            {
                origin = Origin::Fill(serial);
            }
            self.issue_write(volume, Arc::new(write), Some(origin));
        }
        if self.reservations.poll_exhaustion(volume) {
            refused = self.requests.list_writes();
        }
        for serial in refused {
            self.fail_request(volume, serial, IoError::NoSpace);
        }
        self.reservations.finish_batch(volume, &self.requests);
    }

    fn dispatch_reads(&mut self, volume: &mut VolumeAccess) {
        self.comparison.run_comparisons(volume, &mut self.losses, self.reads.list_unsent_extents());
        let can_read = |extent| self.comparison.can_read(extent);
        let conflicts = self.losses.get_conflicting_blocks();
        for id in self.reads.send_reads(volume, can_read, conflicts).into_iter().rev() {
            match self.reads.defer_read(
                volume,
                id,
                &self.state,
                &self.requests,
                |block| self.writes.is_repair_ready(block),
                |block| self.writes.has_partial_write(block),
            ) {
                None => {}
                Some(UnreadableBlock::Client { serial, error }) => {
                    self.fail_request(volume, serial, error);
                }
                Some(UnreadableBlock::Fetch { block }) => {
                    self.losses.mark_lost(Extent::from_block(block));
                    volume.get_context().request_control();
                    for (origin, extent) in self.writes.remove_writes_to(block, &mut self.reads) {
                        self.finish_write(volume, origin, extent, Err(IoError::Corrupt { block }));
                    }
                }
            }
        }
        self.reads.request_confirmations(volume, &self.state);
    }

    /// Appends `write` to the total order, and sends it. `origin` is `None` for an inherited write.
    pub fn issue_write(
        &mut self,
        volume: &mut VolumeAccess,
        write: Arc<Write>,
        origin: Option<Origin>,
    ) {
        self.writes.update_blocks(&write, &mut self.reads);
        self.losses.note_sequenced_write(write.extent);
        self.inspections.note_write(write.extent);
        self.comparison.note_write(write.extent);
        self.snapshots.note_write(write.extent);
        if origin.is_none() {
            self.reads.restart_reads(write.extent);
            self.snapshots.restart_dependency_checks(volume);
            self.note_inherited_write(volume, write.extent);
        }
        if let Some(Origin::Client(serial)) = origin {
            self.requests.note_issue(serial, volume.get_context().get_time());
        }
        volume.send_write(write, origin);
    }

    fn acknowledge_writes(&mut self, volume: &mut VolumeAccess) {
        if let Some(sequence) = volume.poll_durable_sequence(self.state.get_proposal()) {
            self.complete_writes(volume, sequence);
        }
    }

    pub fn complete_writes(&mut self, volume: &mut VolumeAccess, durable_sequence: Sequence) {
        while let Some((write, origin)) = volume.pop_write(durable_sequence) {
            if write.content == Content::ConflictMark {
                self.losses.note_acknowledged_mark(&write);
                volume.get_context().request_control();
            } else if self.losses.clear_extent(write.extent) {
                volume.get_context().request_control();
            }
            if let Some(origin) = origin {
                self.finish_write(volume, origin, write.extent, Ok(()));
            }
        }
    }

    fn finish_write(
        &mut self,
        volume: &mut VolumeAccess,
        origin: Origin,
        extent: Extent,
        result: Result<(), IoError>,
    ) {
        match (origin, result) {
            (Origin::Client(serial) | Origin::Fill(serial), Ok(())) => {
                self.requests.complete_part(serial, volume.get_context(), |_| {})
            }
            (Origin::Client(serial) | Origin::Fill(serial), Err(error)) => {
                self.fail_request(volume, serial, error)
            }
            (Origin::SnapshotCopy | Origin::ConflictMark, _) => {}
            (Origin::Repair, result) => {
                let block = extent.first_block;
                self.writes.finish_repair(block);
                if result.is_ok() {
                    self.scrubber.note_repair();
                    volume
                        .get_context()
                        .report_event(Event::BlockRepaired { blocks: block.into() });
                }
            }
        }
    }
}
