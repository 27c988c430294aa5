//! Sessions: fencing, and the requests of a replica's owner.

use std::{sync::Arc, time::Duration};

use super::{
    ConnectionId, DurableAction, Node,
    admission::Admission,
    reads::{BackgroundRead, ReadJob, Requester},
    require,
};
use crate::{
    block::{BLOCK_BYTES, BlockHasher, Extent, MAX_VOLUME_BYTES},
    id::{InstanceId, VolumeId},
    lineage::Generation,
    message::{NodeError, OwnerReply, OwnerRequest, Reply, SessionId},
    replica::{
        Content, Fence, MAX_WINDOW_WRITES, Replica, ReplicaRecord, VolumeDescriptor, VolumeLabel,
        Write,
    },
    store::Store,
};

#[derive(Clone, Hash)]
pub struct Session {
    pub id: SessionId,
    pub connection: ConnectionId,
    pub hasher: BlockHasher,
    /// The owner was told that the replica takes no writes.
    pub is_full: bool,
    pub admission: Admission,
    pub is_resync_urgent: bool,
}

fn check_size(size_bytes: u64) -> Result<(), NodeError> {
    require((1..=MAX_VOLUME_BYTES).contains(&size_bytes), "size_bytes must be within the limit")
}

impl<S: Store> Node<S> {
    pub(super) fn handle_owner_request(
        &mut self,
        connection: ConnectionId,
        volume: VolumeId,
        session: SessionId,
        request: OwnerRequest,
    ) {
        let is_open = (self.sessions.get(&volume))
            .is_some_and(|open| open.id == session && open.connection == connection);
        let refusal = match request {
            OwnerRequest::Open { volume: descriptor, label, epoch } => {
                require(descriptor.id == volume, "the volume ids must be equal")
                    .and_then(|()| self.open_session(connection, session, descriptor, label, epoch))
            }
            OwnerRequest::Close if !is_open => Ok(()),
            _ if !is_open => Err(self.explain_closed_session(volume, session)),
            request => {
                let result = self.check_disk().and_then(|()| self.run_request(volume, request));
                if let Err(error) = result {
                    self.close_session(volume, Some(error));
                }
                Ok(())
            }
        };
        if let Err(error) = refusal {
            let body = OwnerReply::Closed(error);
            self.send_reply(connection, Reply::Owner { volume, session, body });
        }
    }

    fn explain_closed_session(&self, volume: VolumeId, session: SessionId) -> NodeError {
        match self.newest_sessions.get(&volume).zip(self.store.get_replica(volume)) {
            Some((newest, replica)) if newest.owner_id != session.owner_id => {
                NodeError::Fenced { epoch: replica.fence.epoch }
            }
            _ => NodeError::SessionClosed,
        }
    }

    fn open_session(
        &mut self,
        connection: ConnectionId,
        id: SessionId,
        descriptor: VolumeDescriptor,
        label: VolumeLabel,
        epoch: u64,
    ) -> Result<(), NodeError> {
        self.check_disk()?;
        check_size(descriptor.size_bytes)?;
        require(epoch < u64::MAX / 2, "the epoch must leave room for later owners")?;
        let volume = descriptor.id;
        if self.store.get_replica(volume).is_none() {
            self.check_space()?;
            let instance = InstanceId(self.allocate_serial());
            self.store.create_replica(Replica::new(descriptor, label, instance));
        }
        let replica = self.get_replica(volume)?;
        if replica.volume.checksum_key != descriptor.checksum_key {
            return Err(NodeError::Unrelated);
        }
        let fence = Fence { epoch, owner_id: id.owner_id };
        let is_same_owner = fence == replica.fence;
        if !is_same_owner && epoch <= replica.fence.epoch {
            return Err(NodeError::Fenced { epoch: replica.fence.epoch });
        }
        let newest = self.newest_sessions.get(&volume);
        if is_same_owner && newest.is_some_and(|newest| newest.number >= id.number) {
            return Err(NodeError::SessionClosed);
        }
        let is_full = self.check_space().is_err();
        let summary = Box::new(replica.summary.clone());
        let body = OwnerReply::Opened { member: self.get_member(replica), summary, is_full };

        self.close_session(volume, (!is_same_owner).then_some(NodeError::Fenced { epoch }));
        if !is_same_owner {
            self.store.append_record(volume, ReplicaRecord::Fence(fence));
        }
        let (hasher, admission) = (BlockHasher::new(descriptor.checksum_key), Admission::None);
        self.sessions.insert(
            volume,
            Session { id, connection, hasher, is_full, admission, is_resync_urgent: false },
        );
        self.newest_sessions.insert(volume, id);
        self.reply_when_durable(volume, body);
        Ok(())
    }

    /// Runs a request of the open session. An error ends the session.
    fn run_request(&mut self, volume: VolumeId, request: OwnerRequest) -> Result<(), NodeError> {
        let replica = self.get_replica(volume)?;
        match request {
            OwnerRequest::Open { .. } => unreachable!("opening needs no session"),
            OwnerRequest::Close => self.close_session(volume, None),
            OwnerRequest::Write { write, acked_sequence, latency_micros } => {
                self.store_write(volume, write, acked_sequence)?;
                if latency_micros > 0 {
                    self.pacer
                        .record_latency(Duration::from_micros(latency_micros.into()), self.now);
                }
            }
            OwnerRequest::Read { id, extent } => {
                let job = self.create_owner_job(volume, extent, Requester::OwnerRead { id })?;
                self.pacer.record_foreground_request(extent.block_count * BLOCK_BYTES as u64);
                self.statistics.read_count += 1;
                self.start_read(job, None);
            }
            OwnerRequest::Inspect { id, extent, verify } => {
                let job =
                    self.create_owner_job(volume, extent, Requester::Inspection { id, verify })?;
                if verify {
                    self.reads.queue_background(BackgroundRead { job, min_sequence: 0 })?;
                } else {
                    self.start_read(job, None);
                }
            }
            OwnerRequest::Confirm { round } => {
                self.reply_to_owner(volume, OwnerReply::Confirmed { round });
            }
            OwnerRequest::Advance { acked_sequence, base_limit } => {
                self.store
                    .append_record(volume, ReplicaRecord::Advance { acked_sequence, base_limit });
            }
            OwnerRequest::Prepare(entry) => self.prepare_generation(volume, *entry)?,
            OwnerRequest::Activate(id) => {
                let prepared_id = replica.summary.prepared.as_ref().map(|entry| entry.id);
                require(prepared_id == Some(id), "the generation must be prepared")?;
                self.store.append_record(volume, ReplicaRecord::Activate);
            }
            OwnerRequest::LoadRetainedWrites => {
                let writes = replica.retained_writes.iter().cloned().collect();
                self.reply_to_owner(volume, OwnerReply::RetainedWrites(writes));
            }
            OwnerRequest::Resize { size_bytes } if size_bytes > replica.volume.size_bytes => {
                check_size(size_bytes)?;
                self.store.append_record(volume, ReplicaRecord::Resize { size_bytes });
            }
            OwnerRequest::Resize { .. } => {}
            OwnerRequest::RequestResync {
                current_replica_count,
                missed_write_count,
                is_urgent,
            } => {
                self.request_admission(
                    volume,
                    (!is_urgent, current_replica_count, missed_write_count),
                );
            }
            OwnerRequest::BeginResync(plan) => self.begin_resync(volume, *plan)?,
            OwnerRequest::SetResyncUrgency { is_urgent } => {
                self.sessions.get_mut(&volume).expect("the session is open").is_resync_urgent =
                    is_urgent;
            }
            OwnerRequest::FinishResync { lineage, acked_sequence } => {
                self.finish_resync(volume, lineage, acked_sequence)?;
            }
            OwnerRequest::Quarantine => self.store.append_record(volume, ReplicaRecord::Quarantine),
            OwnerRequest::DeleteEmpty => {
                require(replica.summary.lineage.get_last().is_none(), "the lineage must be empty")?;
                self.close_session(volume, Some(NodeError::SessionClosed));
                self.store.delete_replica(volume);
            }
            OwnerRequest::DiscardHistory => {
                self.store.append_record(volume, ReplicaRecord::DiscardHistory);
                self.close_session(volume, Some(NodeError::SessionClosed));
            }
        }
        Ok(())
    }

    fn create_owner_job(
        &self,
        volume: VolumeId,
        extent: Extent,
        requester: Requester,
    ) -> Result<ReadJob, NodeError> {
        let Session { id, connection, .. } = self.sessions[&volume];
        let job =
            ReadJob { volume, session: Some(id), connection, extents: vec![extent], requester };
        self.check_job(&job)?;
        Ok(job)
    }

    fn store_write(
        &mut self,
        volume: VolumeId,
        write: Arc<Write>,
        acked_sequence: u64,
    ) -> Result<(), NodeError> {
        self.check_space()?;
        let (replica, session) = (self.get_replica(volume)?, &self.sessions[&volume]);
        let sequence = write.sequence;
        require(
            sequence.checked_sub(1) == Some(replica.stream_sequence),
            "write sequences must be consecutive",
        )?;
        require(write.is_well_formed(&replica.volume), "the write must fit its extent and volume")?;
        require(
            acked_sequence < sequence && sequence - acked_sequence <= MAX_WINDOW_WRITES as u64,
            "the write must be inside the window",
        )?;
        require(
            replica.summary.is_intact() || self.resyncs.contains_key(&volume),
            "the replica must be intact or in a resync",
        )?;
        if let Content::Data(blocks) = &write.content {
            let mismatches = blocks.find_mismatches(&session.hasher, write.extent.to_range());
            require(mismatches.is_empty(), "the blocks must match their checksums")?;
        }
        let (session, start_time) = (session.id, self.now);
        if let Some(resync) = self.resyncs.get_mut(&volume) {
            resync.note_write(write.extent);
        }
        self.pacer.record_foreground_request(write.get_data_bytes() as u64);
        self.statistics.write_count += 1;
        self.statistics.written_bytes += write.get_data_bytes() as u64;
        self.store.append_record(volume, ReplicaRecord::Write { write, acked_sequence });
        self.await_durability(DurableAction::ConfirmWrite {
            volume,
            session,
            sequence,
            start_time,
        });
        Ok(())
    }

    fn prepare_generation(&mut self, volume: VolumeId, entry: Generation) -> Result<(), NodeError> {
        let replica = self.get_replica(volume)?;
        let summary = &replica.summary;
        require(
            summary.lineage.can_append(&entry)
                && entry.start_sequence == summary.sequence
                && entry.epoch == replica.fence.epoch
                && entry.members.contains(&self.get_member(replica))
                && (summary.is_intact() || entry.is_forced()),
            "the generation must name the replica and start at its position",
        )?;
        let id = entry.id;
        self.store.append_record(volume, ReplicaRecord::Prepare(entry));
        self.reply_when_durable(volume, OwnerReply::Prepared(id));
        Ok(())
    }

    pub(super) fn is_session_open(&self, volume: VolumeId, id: SessionId) -> bool {
        self.sessions.get(&volume).is_some_and(|session| session.id == id)
    }

    pub(super) fn reply_to_owner(&mut self, volume: VolumeId, body: OwnerReply) {
        let Session { id: session, connection, .. } = self.sessions[&volume];
        self.send_reply(connection, Reply::Owner { volume, session, body });
    }

    fn reply_when_durable(&mut self, volume: VolumeId, body: OwnerReply) {
        let Session { id: session, connection, .. } = self.sessions[&volume];
        let reply = Box::new(Reply::Owner { volume, session, body });
        self.await_durability(DurableAction::SendReply(connection, reply));
    }

    /// Ends the replica's session, if any, and with it its resync. `error` is sent to its owner.
    pub(super) fn close_session(&mut self, volume: VolumeId, error: Option<NodeError>) {
        if let Some(error) = error.filter(|_| self.sessions.contains_key(&volume)) {
            self.reply_to_owner(volume, OwnerReply::Closed(error));
        }
        self.sessions.remove(&volume);
        if let Some(resync) = self.resyncs.remove(&volume) {
            resync.return_permits(&mut self.pacer);
        }
    }

    pub(super) fn close_sessions(
        &mut self,
        is_selected: impl Fn(&Session) -> bool,
        error: Option<NodeError>,
    ) {
        let selected = self.sessions.iter().filter(|(_, session)| is_selected(session));
        for volume in selected.map(|(&volume, _)| volume).collect::<Vec<_>>() {
            self.close_session(volume, error.clone());
        }
    }
}
