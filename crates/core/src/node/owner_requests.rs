//! The requests of a replica's owner.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;

use super::{
    DurableAction, Node, OwnerAddress,
    deferral::SessionRequest,
    interface::SaveRequester,
    read_job::{ReadJob, Requester},
    require,
    sessions::{OpenRequest, store_settings},
    verifier::has_valid_blocks,
};
use crate::{
    block::{BLOCK_BYTES, Blocks, ChecksumKey, Extent},
    counter::Sequence,
    id::VolumeId,
    lineage::Generation,
    message::{NodeError, OwnerReply, OwnerRequest, Priority},
    replica::{Content, MAX_WINDOW_WRITES, Replica, ReplicaRecord, VolumeDescriptor, Write},
    store::Store,
};

fn may_append_record(request: &OwnerRequest) -> bool {
    !matches!(
        request,
        OwnerRequest::Read { .. }
            | OwnerRequest::Inspect { .. }
            | OwnerRequest::ListChanges { .. }
            | OwnerRequest::Confirm { .. }
            | OwnerRequest::CheckFence { .. }
            | OwnerRequest::Reserve { .. }
            | OwnerRequest::Heartbeat
            | OwnerRequest::LoadRetainedWrites
    )
}

fn continues_replica(entry: &Generation, replica: &Replica) -> bool {
    replica.summary.lineage.can_append(entry)
        && entry.start_sequence == replica.summary.sequence
        && entry.epoch == replica.fence.epoch
}

/// The store extends an image only at a checkpoint, where EFBIG would fail the whole disk.
fn check_descriptor(descriptor: VolumeDescriptor, max_file_bytes: u64) -> Result<(), NodeError> {
    require(descriptor.is_well_formed(), "size_bytes and snapshot_area must be within the limits")?;
    let image_bytes = descriptor.get_image_bytes();
    if image_bytes > max_file_bytes {
        return Err(NodeError::ImageTooLarge { image_bytes, max_file_bytes });
    }
    Ok(())
}

impl<S: Store> Node<S> {
    pub(super) fn handle_owner_request(
        &mut self,
        owner: OwnerAddress,
        request: OwnerRequest,
        verified_key: Option<ChecksumKey>,
    ) {
        if let OwnerRequest::Open { .. } = request {
            self.announce_stop(owner);
        }
        let (context, is_open) = (&mut self.context, self.sessions.is_open(owner));
        let refusal = match request {
            OwnerRequest::Open { volume, label, epoch, intact_snapshots } => {
                self.space.announce_shortage(context, owner);
                let is_full = self.space.is_full(context, owner.volume);
                let result = check_descriptor(volume, self.max_file_bytes).and_then(|()| {
                    let request =
                        OpenRequest { descriptor: volume, label, epoch, intact_snapshots };
                    self.sessions.open_session(context, owner, request, is_full)
                });
                result.map(|()| self.cancel_session_work(owner.volume))
            }
            OwnerRequest::Close if !is_open => Ok(()),
            _ if !is_open => Err(self.sessions.explain_closed_session(context, owner)),
            request => {
                let request = SessionRequest { owner, request, verified_key };
                match self.deferred.admit_request(context, request) {
                    Ok(Some(request)) => self.run_session_request(request),
                    Ok(None) => {}
                    Err(error) => self.close_session(owner.volume, Some(error)),
                }
                Ok(())
            }
        };
        if let Err(error) = refusal {
            self.context.reply_to_owner(owner, OwnerReply::Closed(error));
        }
    }

    pub(super) fn run_deferred_requests(&mut self) {
        while self.can_run_request()
            && let Some(request) = self.deferred.poll_request(&mut self.context)
        {
            let volume = request.owner.volume;
            self.run_session_request(request);
            self.deferred.finish_request(&mut self.context, volume);
        }
    }

    fn run_session_request(
        &mut self,
        SessionRequest { owner, request, verified_key }: SessionRequest,
    ) {
        let result = self.context.check_disk();
        if let Err(error) = result.and_then(|()| self.run_request(owner, request, verified_key)) {
            self.close_session(owner.volume, Some(error));
        }
    }

    /// Runs a request of the open session. An error ends the session.
    fn run_request(
        &mut self,
        owner: OwnerAddress,
        request: OwnerRequest,
        verified_key: Option<ChecksumKey>,
    ) -> Result<(), NodeError> {
        let volume = owner.volume;
        let replica = self.context.get_replica(volume)?;
        match request {
            OwnerRequest::Open { .. } => unreachable!("opening needs no session"),
            OwnerRequest::Heartbeat => {
                self.sessions.note_heartbeat(volume, self.context.get_time())
            }
            OwnerRequest::ReportLatencies(latencies) => {
                let now = self.context.get_time();
                self.context.scheduler.record_reported_latencies(&latencies, now)
            }
            OwnerRequest::Close => {
                // The session's last `Advance` is final evidence, so it is not deferred for long.
                self.context.store.limit_deferral();
                self.close_session(volume, None);
            }
            // An `Advance` only lets the replica discard state, so the session can do without it.
            OwnerRequest::Advance { .. } if !self.context.store.has_log_space() => {}
            OwnerRequest::Resize { size_bytes } if size_bytes <= replica.volume.size_bytes => {}
            OwnerRequest::AddSnapshotArea(area) if replica.volume.snapshot_area == Some(area) => {}
            OwnerRequest::SetSettings(settings) => {
                store_settings(&mut self.context, volume, Some(settings))?
            }
            OwnerRequest::RewriteBlock { id, block, data } => {
                let has_space = self.rewrite_block(volume, block, &data)?;
                self.context
                    .reply_when_durable(owner, OwnerReply::BlockRewritten { id, has_space });
            }
            request if !self.context.store.has_log_space() && may_append_record(&request) => {
                return Err(NodeError::DiskFull);
            }
            OwnerRequest::Reserve { id, extents, zero_blocks } => {
                self.space.start_reservation(&mut self.context, owner, id, extents, zero_blocks)?;
            }
            OwnerRequest::Write { write, acked_sequence, latency_micros } => {
                let (data_bytes, now) = (write.get_data_bytes(), self.context.get_time());
                // A bulk writer's many short parts would outweigh the latencies of the other volumes.
                let is_contended = self.contention.record_write(volume, data_bytes, now);
                // The owner's latency omits a resync target.
                let is_timed = latency_micros == 0 || replica.summary.resync_epoch.is_some();
                let is_timed = is_timed && !is_contended;
                let known_sequence =
                    replica.summary.acked_sequence.max(replica.summary.stream_acked_sequence);
                self.store_write(owner, write, acked_sequence, is_timed, verified_key)?;
                if is_contended {
                    let rate = self.context.scheduler.record_bulk_write(data_bytes, now);
                    if let Some(report) = self.contention.poll_report(volume, rate, now) {
                        // It then shares a packet with the write's confirmation.
                        self.context.reply_when_durable(owner, report);
                    }
                } else if latency_micros > 0 {
                    self.context.scheduler.record_write_latencies(
                        Duration::from_micros(latency_micros.into()),
                        acked_sequence.count_writes_since(known_sequence),
                        now,
                    );
                }
            }
            OwnerRequest::Read { id, extent } => {
                let job = self.create_owner_job(owner, extent, Requester::OwnerRead { id })?;
                self.context.statistics.read_count += 1;
                self.reads.start_foreground(&mut self.context, job);
            }
            OwnerRequest::Inspect { id, extent, verify } => {
                let (verified_blocks, now) = (&self.reads.verified_blocks, self.context.get_time());
                let verify = verify.filter(|&priority| {
                    priority == Priority::Scrub
                        || !verified_blocks.contains_extent(volume, extent, now)
                });
                let requester = Requester::Inspection { id, verify };
                let job = self.create_owner_job(owner, extent, requester)?;
                if let Some(priority) = verify {
                    self.reads.check_queue(volume, priority)?;
                    self.reads.queue_background(&mut self.context, job, priority, Sequence::ZERO);
                } else {
                    self.reads.start_foreground(&mut self.context, job);
                }
            }
            OwnerRequest::ListChanges { id, extent, sequence } => {
                let mut blocks = replica.bitmap.list_changes(extent, sequence);
                if let Some(area) = replica.volume.snapshot_area {
                    let (verified, now) =
                        (&mut self.reads.verified_blocks, self.context.get_time());
                    verified.filter_changes(
                        (volume, owner.session),
                        sequence,
                        area,
                        &mut blocks,
                        now,
                    );
                }
                self.context.reply_to_owner(owner, OwnerReply::Changes { id, blocks });
            }
            OwnerRequest::Confirm { round } => {
                self.context.reply_to_owner(owner, OwnerReply::Confirmed { round });
            }
            OwnerRequest::CheckFence { id } => {
                self.context.reply_to_owner(owner, OwnerReply::FenceChecked { id });
            }
            OwnerRequest::Advance { acked_sequence, base_limit } => {
                self.context
                    .store
                    .append_record(volume, ReplicaRecord::Advance { acked_sequence, base_limit });
            }
            OwnerRequest::Prepare(entry) => self.prepare_generation(owner, *entry)?,
            OwnerRequest::Activate(id) => {
                let prepared_id = replica.summary.prepared.as_ref().map(|entry| entry.id);
                require(prepared_id == Some(id), "the generation must be prepared")?;
                self.context.activate_generation(volume)?;
            }
            OwnerRequest::Abandon => {
                self.context.store.append_record(volume, ReplicaRecord::Abandon);
                self.context.reply_when_durable(owner, OwnerReply::Abandoned);
            }
            OwnerRequest::Probe { id } => {
                let fence = replica.fence;
                self.context.store.append_record(volume, ReplicaRecord::Fence(fence));
                self.context.reply_when_durable(owner, OwnerReply::Probed { id });
            }
            OwnerRequest::LoadRetainedWrites => {
                let writes = replica.retained_writes.iter().cloned().collect();
                self.context.reply_to_owner(owner, OwnerReply::RetainedWrites(writes));
            }
            OwnerRequest::SaveRetainedWrites { fork_sequence } => {
                let requester = SaveRequester::Owner(owner.session);
                self.context.save_retained_writes(
                    owner.connection,
                    requester,
                    volume,
                    fork_sequence,
                )?;
            }
            OwnerRequest::Resize { size_bytes } => {
                let descriptor = VolumeDescriptor { size_bytes, ..replica.volume };
                check_descriptor(descriptor, self.max_file_bytes)?;
                self.context.store.append_record(volume, ReplicaRecord::Resize { size_bytes });
            }
            OwnerRequest::AddSnapshotArea(area) => {
                require(replica.volume.snapshot_area.is_none(), "snapshot_area must not change")?;
                let descriptor = VolumeDescriptor { snapshot_area: Some(area), ..replica.volume };
                check_descriptor(descriptor, self.max_file_bytes)?;
                self.context.store.append_record(volume, ReplicaRecord::AddSnapshotArea(area));
            }
            OwnerRequest::BeginResync(plan) => {
                self.reads.verified_blocks.forget_volume(volume);
                self.resyncs.begin_resync(&mut self.context, owner, *plan)?
            }
            OwnerRequest::SetResyncPriority(priority) => {
                self.resyncs.set_priority(volume, priority)
            }
            OwnerRequest::InstallRepairs(repairs) => {
                self.resyncs.install_repairs(&mut self.context, volume, repairs)?;
            }
            OwnerRequest::FinishResync { lineage, acked_sequence } => {
                self.resyncs.finish_resync(&mut self.context, volume, lineage, acked_sequence)?;
                self.context.reply_when_durable(owner, OwnerReply::ResyncFinished);
            }
            OwnerRequest::Quarantine => {
                self.context.store.append_record(volume, ReplicaRecord::Quarantine)
            }
            OwnerRequest::DeleteEmpty => {
                require(replica.summary.lineage.get_last().is_none(), "the lineage must be empty")?;
                self.close_session(volume, Some(NodeError::SessionClosed));
                self.context.store.delete_replica(volume);
            }
            OwnerRequest::DiscardHistory => {
                self.context.store.append_record(volume, ReplicaRecord::DiscardHistory);
                self.close_session(volume, Some(NodeError::SessionClosed));
            }
        }
        Ok(())
    }

    fn create_owner_job(
        &self,
        owner: OwnerAddress,
        extent: Extent,
        requester: Requester,
    ) -> Result<ReadJob, NodeError> {
        let OwnerAddress { volume, session, connection } = owner;
        let job = ReadJob {
            volume,
            session: Some(session),
            connection,
            extents: vec![extent],
            requester,
        };
        job.check_start(&self.context, &self.sessions)?;
        Ok(job)
    }

    fn store_write(
        &mut self,
        owner: OwnerAddress,
        write: Arc<Write>,
        acked_sequence: Sequence,
        is_timed: bool,
        verified_key: Option<ChecksumKey>,
    ) -> Result<(), NodeError> {
        let (volume, sequence) = (owner.volume, write.sequence);
        let replica = self.context.get_replica(volume)?;
        require(
            sequence.count_writes_since(replica.stream_sequence) == 1,
            "write sequences must be consecutive",
        )?;
        require(write.is_well_formed(&replica.volume), "the write must fit its extent and volume")?;
        require(
            acked_sequence < sequence && sequence - acked_sequence <= MAX_WINDOW_WRITES as u64,
            "the write must be inside the window",
        )?;
        require(
            replica.summary.is_intact() || self.resyncs.is_running(volume),
            "the replica must be intact or in a resync",
        )?;
        require(
            verified_key == Some(replica.volume.checksum_key)
                || has_valid_blocks(&write, self.sessions.get_hasher(volume)),
            "the blocks must match their checksums",
        )?;
        self.space.admit_write(&mut self.context, volume, &write)?;
        self.reads.verified_blocks.note_write(volume, write.extent);
        self.context.statistics.write_count += 1;
        self.context.statistics.written_bytes += write.get_data_bytes() as u64;
        let (extent, record) = (write.extent, ReplicaRecord::Write { write, acked_sequence });
        self.resyncs.append_write(&mut self.context, volume, extent, record);
        let start_time = self.context.get_time();
        let action = DurableAction::ConfirmWrite { owner, sequence, start_time, is_timed };
        self.context.await_durability(action);
        Ok(())
    }

    /// Returns whether the store had the space. A refusal keeps the session, which serves reads.
    fn rewrite_block(
        &mut self,
        volume: VolumeId,
        block: u64,
        data: &Bytes,
    ) -> Result<bool, NodeError> {
        let Replica { volume: descriptor, summary, .. } = self.context.get_replica(volume)?;
        let is_in_area = descriptor
            .snapshot_area
            .is_some_and(|it| (it.first_block..it.end_block).contains(&block));
        require(
            summary.is_intact() && is_in_area && data.len() == BLOCK_BYTES,
            "a rewritten block must be one whole block of an intact replica's snapshot area",
        )?;
        let checksum = self.sessions.get_hasher(volume).compute_checksum(block, data);
        let (extent, blocks) =
            (Extent::from_block(block), Blocks::from_iter([(checksum, &data[..])]));
        let write =
            Write { sequence: Sequence::ZERO, extent, content: Content::Data(blocks.clone()) };
        let has_space = self.context.check_space().is_ok()
            && self.context.store.can_store_write(volume, &write);
        if has_space {
            let record = ReplicaRecord::Install { extents: vec![extent], blocks };
            self.context.store.append_record(volume, record);
        }
        Ok(has_space)
    }

    fn prepare_generation(
        &mut self,
        owner: OwnerAddress,
        entry: Generation,
    ) -> Result<(), NodeError> {
        let replica = self.context.get_replica(owner.volume)?;
        let member = self.context.get_member(replica);
        let named_member = entry.find_member(&member.node);
        require(
            continues_replica(&entry, replica)
                && named_member.map_or(!entry.is_forced(), |named| *named == member)
                && (replica.summary.is_intact() || entry.is_forced()),
            "the generation must start at the replica's position, and name no other on its node",
        )?;
        let id = entry.id;
        self.context.store.append_record(owner.volume, ReplicaRecord::Prepare(entry));
        self.context.reply_when_durable(owner, OwnerReply::Prepared(id));
        Ok(())
    }
}
