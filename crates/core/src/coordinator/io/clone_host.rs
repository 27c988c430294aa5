//! Connects a clone's layer to the queues of its owner.

use std::time::Duration;

use super::{Io, requests::LAYER_CLIENT, snapshots::has_unread_replica};
use crate::{
    block::{BLOCK_LENGTH, Extent},
    clones::{
        CloneHost, CloneLayer, CopyMode, Handle, ParentError, ParentQuery, ParentReply, WritePolicy,
    },
    coordinator::{
        interface::{Action, IoError, IoReply, IoRequest, RequestId},
        volume_access::VolumeAccess,
        window::Serial,
    },
    counter::Sequence,
    id::Name,
    record::{OwnerKind, VolumeRecord},
};

const LAYER_REQUEST_ID: RequestId = RequestId { client: LAYER_CLIENT, tag: 0 };

struct Host<'a, 'b> {
    io: &'a mut Io,
    volume: &'a mut VolumeAccess<'b>,
}

impl CloneHost for Host<'_, '_> {
    fn get_time(&self) -> Duration {
        self.volume.get_time()
    }

    fn poll_deadline(&mut self, deadline: Duration) -> bool {
        self.volume.get_context().poll_deadline(deadline)
    }

    fn request_pass(&mut self) {
        self.volume.get_context().request_io();
    }

    fn get_write_policy(&self) -> WritePolicy {
        match self.io.snapshots.revert.admits_clients() && self.io.deferred.is_empty() {
            true => self.io.snapshots.get_write_policy(),
            false => WritePolicy::Wait,
        }
    }

    fn is_writable(&self) -> bool {
        self.io.state.is_writable()
    }

    fn get_issued_sequence(&self) -> Sequence {
        self.volume.get_window().get_issued_sequence()
    }

    /// A quarantined replica gets no writes, and pins the parent by itself.
    fn find_replicated_sequence(&self) -> Result<Sequence, Name> {
        let membership = &self.volume.get_record().membership;
        let nodes = membership.assignments.iter().map(|assignment| &assignment.node);
        let mut nodes =
            nodes.filter(|&node| membership.quarantined.iter().all(|it| it.node != *node));
        nodes.try_fold(self.volume.get_window().get_acked_sequence(), |sequence, node| {
            let mut followers = self.volume.list_replicas().filter(|it| it.is_follower());
            let progress =
                followers.find(|it| it.get_node() == node).and_then(|it| it.get_progress());
            Ok(sequence.min(progress.ok_or_else(|| node.clone())?.durable_sequence))
        })
    }

    fn start_request(&mut self, request: IoRequest) -> Handle {
        self.request_pass();
        Handle(self.io.start_request(self.volume, LAYER_REQUEST_ID, request).0)
    }

    fn start_own_read(&mut self, block: u64) -> Handle {
        self.request_pass();
        let serial = self.io.requests.allocate_serial();
        let read =
            IoRequest::Read { offset_bytes: block * BLOCK_LENGTH, length_bytes: BLOCK_LENGTH };
        let (part_count, reply) = self.io.queue_request(self.volume, serial, read);
        self.io.requests.insert_request(serial, None, part_count, reply, self.volume.get_context());
        Handle(serial.0)
    }

    fn has_unread_replica(&self) -> bool {
        has_unread_replica(self.volume)
    }

    fn start_direct_writes(&mut self, writes: Vec<IoRequest>) -> Handle {
        let Io { requests, reads, writes: queue, .. } = &mut *self.io;
        let serial = requests.allocate_serial();
        let queue_write = |write| queue.queue_request(self.volume, reads, serial, write);
        let part_count = writes.into_iter().map(queue_write).sum();
        let context = self.volume.get_context();
        requests.insert_request(
            serial,
            Some(LAYER_REQUEST_ID),
            part_count,
            IoReply::Written,
            context,
        );
        Handle(serial.0)
    }

    fn mark_unreadable(&mut self, block: u64) {
        self.io.losses.add_conflict(block);
        // Equal answers to a running verification would cancel a mark that is not sequenced yet.
        self.io.inspections.note_write(Extent::from_block(block));
        self.request_pass();
    }

    fn poll_request(&mut self, handle: Handle) -> Option<Result<IoReply, IoError>> {
        self.io.requests.take_own_result(Serial(handle.0))
    }

    fn cancel_request(&mut self, handle: Handle) {
        self.io.fail_request(self.volume, Serial(handle.0), IoError::Timeout);
        self.poll_request(handle);
    }

    fn complete_client_request(&mut self, handle: Handle, result: Result<IoReply, IoError>) {
        let (serial, context) = (Serial(handle.0), self.volume.get_context());
        match result {
            Ok(reply) => self.io.requests.complete_part(serial, context, |it| *it = reply),
            Err(error) => _ = self.io.requests.fail_request(serial, error, context),
        }
    }

    fn note_progress(&mut self, handle: Handle) {
        self.io.requests.note_progress(Serial(handle.0), self.volume.get_time());
    }

    fn query_parent(&mut self, id: u64, query: ParentQuery) {
        self.volume.get_context().push_action(Action::QueryParent { id, query });
    }
}

fn is_gateway(volume: &mut VolumeAccess) -> bool {
    volume.get_context().owner.kind == OwnerKind::Gateway
}

/// Returns whether this owner is a gateway, and no other has an attachment.
fn is_only_gateway(volume: &mut VolumeAccess) -> bool {
    let Some(name) = volume.get_context().owner.get_gateway().cloned() else { return false };
    volume.get_record().attachments.list_gateways().iter().all(|it| **it == name)
}

impl Io {
    /// Runs `operation` if the volume has a layer.
    fn access_layer(
        &mut self,
        volume: &mut VolumeAccess,
        operation: impl FnOnce(&mut CloneLayer, &mut Host),
    ) {
        if let Some(mut layer) = self.clone_layer.take() {
            operation(&mut layer, &mut Host { io: self, volume });
            self.clone_layer = Some(layer);
        }
    }

    /// A flat clone gets a layer too: a promotion can commit between this record and the acquired one.
    pub fn create_clone_layer(&mut self, volume: &mut VolumeAccess) {
        let config = volume.get_context().config.clones;
        // In a migration the copy starts with a client's write. Before that, the other gateway may have
        // the guest, and any write here would fail those that it has to repeat.
        self.is_copy_enabled =
            is_gateway(volume) && !volume.get_record().attachments.is_migrating();
        let state = volume.get_record().clone_state.as_ref();
        self.clone_layer = state.map(|it| CloneLayer::new(it.parent.get_layout(), config).into());
    }

    /// Spares a flat clone the read of its map. `record` is the acquired one of an owner that does not
    /// promote. Any later promotion or rebuild raises the epoch, and so ends this owner.
    pub fn adopt_copy_progress(&mut self, record: &VolumeRecord) {
        if let Some(layer) = self.clone_layer.as_mut().filter(|_| !record.needs_parent()) {
            layer.mark_flat();
        }
    }

    pub fn enable_copy(&mut self) {
        self.is_copy_enabled = true;
    }

    pub fn is_copying(&self) -> bool {
        self.is_copy_enabled
            && self.state.is_writable()
            && self.clone_layer.as_ref().is_some_and(|layer| layer.is_copying())
    }

    pub fn publish_copy_progress(&self, record: &mut VolumeRecord) {
        let progress = self.clone_layer.as_ref().map(|layer| layer.get_progress());
        if let Some((state, progress)) = record.clone_state.as_mut().zip(progress)
            && *progress != Default::default()
            // An earlier owner's error applies until the cursor moves.
            && (progress.error.is_some() || progress.cursor != state.progress.cursor)
        {
            state.store_progress(progress.clone());
        }
    }

    pub fn handle_parent_reply(&mut self, id: u64, result: Result<ParentReply, ParentError>) {
        if let Some(layer) = &mut self.clone_layer {
            layer.handle_parent_reply(id, result);
        }
    }

    /// Returns `request` unless the layer has taken it.
    pub(super) fn submit_to_layer(
        &mut self,
        volume: &mut VolumeAccess,
        id: RequestId,
        request: IoRequest,
    ) -> Option<IoRequest> {
        let is_write = matches!(request, IoRequest::Write { .. } | IoRequest::WriteZeros { .. });
        self.is_copy_enabled |= is_write && is_gateway(volume);
        let Some(layer) = self.clone_layer.as_mut().filter(|layer| layer.is_needed_for(&request))
        else {
            return Some(request);
        };
        // The layer replaces this reply, which keeps `Requests::list_writes` from naming the request.
        let (serial, reply) = (self.requests.allocate_serial(), IoReply::Data(Vec::new()));
        self.requests.insert_request(serial, Some(id), 1, reply, volume.get_context());
        layer.submit_request(Handle(serial.0), request);
        None
    }

    /// Ends the layer's work for the requests that have failed or lost their client.
    pub(super) fn discard_layer_orphans(&mut self, volume: &mut VolumeAccess) {
        self.access_layer(volume, |layer, host| {
            let is_orphan = |handle: &Handle| !host.io.requests.contains(Serial(handle.0));
            for handle in Vec::from_iter(layer.list_requests().filter(is_orphan)) {
                layer.cancel_request(host, handle);
            }
        });
    }

    pub(super) fn note_inherited_write(&mut self, volume: &mut VolumeAccess, extent: Extent) {
        self.access_layer(volume, |layer, host| layer.note_inherited_write(host, extent));
    }

    pub(super) fn run_clone_layer(&mut self, volume: &mut VolumeAccess) {
        let Some(layer) = &mut self.clone_layer else { return };
        layer.set_header_lost(self.losses.is_lost(layer.get_layout().header_block));
        volume.get_record().clone_state.iter().for_each(|state| layer.follow_record(state));
        if layer.is_idle() {
            return;
        }
        let is_urgent = volume.get_record().clone_state.as_ref().is_some_and(|it| it.is_urgent);
        let can_write = self.state.is_writable() && volume.is_record_current();
        self.is_copy_enabled = self.is_copy_enabled || is_only_gateway(volume);
        let mode = if !can_write || volume.is_draining() {
            CopyMode::Stopped
        } else if !self.is_copy_enabled {
            if is_urgent && is_gateway(volume) { CopyMode::Migrating } else { CopyMode::Stopped }
        } else if volume.list_replicas().any(|replica| replica.is_space_low()) {
            CopyMode::LowSpace
        } else if is_urgent {
            CopyMode::Urgent
        } else {
            CopyMode::Paced
        };
        self.access_layer(volume, |layer, host| {
            let former_progress = layer.get_progress().clone();
            layer.run_pass(host, mode);
            if *layer.get_progress() != former_progress {
                host.volume.get_context().request_control();
            }
        });
    }
}
