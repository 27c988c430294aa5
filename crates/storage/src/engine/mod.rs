//! The storage engine: appends to the log, serves reads and schedules checkpoints.
//!
//! Invariants: no file changes for an entry that is not durable in the log; and no file changes
//! or is removed under a read that expects its earlier content.

mod appends;
mod installs;
mod operations;
mod pacing;
mod punches;
mod reads;
mod scheduling;
mod space;

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    time::Duration,
};

use bytes::Bytes;
use mirrorvol_core::{
    bitmap::BlockSet,
    block::{BlockHasher, Extent},
    digest::DigestLevel,
    id::{DiskId, VolumeId},
    replica::{Replica, ReplicaRecord, Write},
    store::{
        LogIndex, ReadResult, ReadToken, StagedBlocks, Store, StoreHealth,
        space::{ReservationPurpose, is_margin_reached},
    },
};
use slab::Slab;

pub(crate) use self::space::Space;
use self::{
    installs::Installs,
    operations::{Operations, Purpose},
    pacing::CheckpointPacer,
    punches::Punches,
    reads::RunningRead,
    scheduling::RunningCheckpoint,
};
use crate::{
    checkpoint::{FrameHistory, Step},
    config::StorageConfig,
    disk::{Completion, Disk, DiskBatch, DiskError, FileId, Operation},
    format::{DiskLabel, log_entry::LogEntry},
    job::Job,
    log::LogWriter,
    overlay::AppliedBlocks,
    read::{
        start_block_read, start_checksum_read, start_digest_read, start_sample_read, start_search,
    },
    recovery::RecoveredState,
    replicas::{ReplicaMap, StampPolicy},
    traffic::DiskTraffic,
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StorageStatistics {
    pub log_bytes: u64,
    pub log_used_bytes: u64,
    /// The memory of the blocks that are not yet in their images.
    pub overlay_used_bytes: u64,
    pub commit_count: u64,
    pub committed_bytes: u64,
    pub checkpoint_count: u64,
    /// The bytes written to images.
    pub applied_bytes: u64,
    /// The part of `applied_bytes` that was not written to the log.
    pub direct_bytes: u64,
    pub read_error_count: u64,
    /// How often a page of checksums or digests was unreadable or did not have its digest.
    pub invalid_page_count: u64,
    /// The memory of the checksums that are not yet in their table files, as of the last checkpoint.
    pub table_backlog_bytes: u64,
    pub traffic: DiskTraffic,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ShutdownError {
    #[error(
        "the images are incomplete because the file system is full. The log keeps the data: free \
         some space and start the node again"
    )]
    Full,
    #[error("the images are incomplete because the disk failed: {0}")]
    Failed(String),
}

struct Deletion {
    volume: VolumeId,
    index: LogIndex,
    /// The reads from this one on do not use the replica's files.
    first_read_number: u64,
}

pub struct Engine {
    config: StorageConfig,
    label: DiskLabel,
    hasher: BlockHasher,
    seek_cost_bytes: u64,
    health: StoreHealth,
    replicas: ReplicaMap,
    space: Space,
    log: LogWriter,
    installs: Installs,
    punches: Punches,
    applied_blocks: AppliedBlocks,
    /// The log position at which the active overlays begin.
    active_position: u64,
    running: Option<RunningCheckpoint>,
    pacer: CheckpointPacer,
    next_checkpoint_number: u64,
    next_checkpoint_slot: u8,
    frame_history: FrameHistory,
    reads: BTreeMap<u64, RunningRead>,
    next_read_number: u64,
    completed_reads: VecDeque<(ReadToken, ReadResult)>,
    deletions: VecDeque<Deletion>,
    /// The files whose removal is running. It takes a minute for a fragmented image.
    removed_files: Vec<FileId>,
    operations: Operations,
    /// The running checkpoint's unfinished work on tables.
    table_jobs: Slab<(Job<Result<(), DiskError>>, Step)>,
    completion_count: u64,
    /// `replicas.active_bytes` at the previous `drive`.
    observed_active_bytes: u64,
    idle_deadline: Option<Duration>,
    /// The latest `idle_deadline`, once the active log has a trim.
    trim_deadline: Option<Duration>,
    retry_deadline: Option<Duration>,
    /// The checkpoints that must finish before the stamps that recovery deferred are valid again.
    restamp_checkpoint_count: u8,
    is_checkpoint_requested: bool,
    is_shutting_down: bool,
    has_merged_for_shutdown: bool,
    statistics: StorageStatistics,
}

impl Engine {
    pub(crate) fn new(
        state: RecoveredState,
        space: Space,
        nonce: u64,
        seek_cost_bytes: u64,
    ) -> Self {
        let RecoveredState { config, label, replicas, tail_position, head, .. } = state;
        let hasher = BlockHasher::new(label.digest_key);
        let mut engine = Self {
            log: LogWriter::new(config.clone(), hasher.clone(), nonce, tail_position, head),
            installs: Installs::new(&config),
            punches: Punches::default(),
            applied_blocks: AppliedBlocks::default(),
            config,
            label,
            hasher,
            seek_cost_bytes,
            health: StoreHealth::Ready,
            replicas,
            space,
            active_position: tail_position,
            running: None,
            pacer: CheckpointPacer::default(),
            next_checkpoint_number: state.next_checkpoint_number,
            next_checkpoint_slot: state.next_checkpoint_slot,
            frame_history: FrameHistory::default(),
            reads: BTreeMap::new(),
            next_read_number: 0,
            completed_reads: VecDeque::new(),
            deletions: VecDeque::new(),
            removed_files: Vec::new(),
            operations: Operations::default(),
            table_jobs: Slab::new(),
            completion_count: 0,
            observed_active_bytes: 0,
            idle_deadline: None,
            trim_deadline: None,
            retry_deadline: None,
            restamp_checkpoint_count: if state.damaged_volumes.is_empty() { 0 } else { 2 },
            is_checkpoint_requested: false,
            is_shutting_down: false,
            has_merged_for_shutdown: false,
            statistics: StorageStatistics::default(),
        };
        engine.statistics.table_backlog_bytes = engine.replicas.get_backlog_bytes();
        if state.needs_checkpoint {
            engine.begin_checkpoint();
        }

        for entry in &state.install_ends {
            engine.log.append_entry(entry, Bytes::new());
        }
        for volume in state.damaged_volumes {
            engine.append_record(volume, ReplicaRecord::MarkFileDamaged);
        }
        for (&volume, state) in &mut engine.replicas.states {
            engine.punches.add_replica(volume);
            state.stored.has_exact_digests |= state.stored.replica.summary.resync_epoch.is_none();
        }
        engine
    }

    /// Handles completed disk operations and submits new ones, without blocking. The entries
    /// appended since the previous call are committed together.
    ///
    /// Returns whether the durable index, the reads, the capacity or the health may have changed.
    pub fn drive(&mut self, disk: &mut impl Disk, now: Duration) -> bool {
        let mut batch = DiskBatch::default();
        disk.take_completions(&mut batch.completions);
        let has_progressed = self.drive_batch(&mut batch, now);
        if !self.is_failed() {
            disk.submit_operations(batch.operations.into_iter());
        }
        has_progressed
    }

    /// Like `drive`, without system calls: it takes the completions of `batch`, and adds the
    /// operations that the caller must submit.
    pub fn drive_batch(&mut self, batch: &mut DiskBatch, now: Duration) -> bool {
        let had_capacity = self.has_capacity();
        let completions = &mut batch.completions;
        let has_completions = !completions.is_empty();
        self.completion_count += completions.len() as u64;
        completions.drain(..).for_each(|completion| self.handle_completion(completion, now));

        let was_failed = self.is_failed();
        if !was_failed {
            self.schedule_installs(now);
            self.schedule_checkpoint(now);
            self.maintain_reserve(now);
        }
        if self.is_failed() {
            self.operations.drop_queue();
            return has_completions || !was_failed;
        }
        while let Some((end_position, write)) = self.log.poll_commit(now) {
            self.submit_operation(write, Purpose::Commit { end_position });
        }
        self.continue_installs(now);
        self.remove_deleted_files();
        self.continue_checkpoint(now);
        self.operations.flush_queue(batch, now);
        has_completions || self.has_capacity() != had_capacity
    }

    /// Returns when `drive` must be called even without input. An idle engine has no deadline.
    pub fn get_deadline(&self) -> Option<Duration> {
        let deadline = self.running.as_ref().map_or(self.idle_deadline, |running| running.deadline);
        let deadlines = [
            self.retry_deadline.or(deadline),
            self.log.get_deadline(),
            self.installs.get_deadline(),
            self.punches.deadline,
        ];
        deadlines.into_iter().flatten().min().filter(|_| !self.is_failed())
    }

    pub fn has_running_operations(&self) -> bool {
        self.operations.iterate_running().next().is_some()
    }

    /// Returns when the oldest unfinished disk operation was submitted, which exposes a hung disk.
    /// Removals do not count: they free extents one by one, for minutes, while other I/O continues.
    pub fn get_oldest_operation_time(&self) -> Option<Duration> {
        let running = self.operations.iterate_running();
        running.filter(|it| !matches!(it.0, Purpose::Removal(_))).map(|(_, time)| time).min()
    }

    /// Makes `drive` test the data directory. Without this call an idle engine does not notice that
    /// its disk has failed or hangs, and no engine notices that its files were deleted.
    pub fn request_probe(&mut self) {
        if !self.is_failed() && !self.operations.has_probe() {
            self.submit_operation(Operation::Probe, Purpose::Probe);
        }
    }

    pub fn get_statistics(&self) -> StorageStatistics {
        let frozen_bytes = self.running.as_ref().map_or(0, |running| running.overlay_bytes);
        StorageStatistics {
            log_bytes: self.config.log_bytes,
            log_used_bytes: self.log.get_used_bytes().min(self.config.log_bytes),
            overlay_used_bytes: self.replicas.active_bytes
                + frozen_bytes
                + self.installs.unfinished_bytes,
            traffic: self.operations.traffic,
            ..self.statistics
        }
    }

    /// Makes `drive` apply everything, until `is_shut_down`. Nothing may be appended afterwards.
    pub fn begin_shutdown(&mut self) {
        self.is_shutting_down = true;
        self.log.close_entries();
        self.retry_deadline = None;
        if self.health == StoreHealth::Full {
            self.health = StoreHealth::Ready;
        }
        // This creates the missing images, and outdates every copy taken while the node ran.
        for state in self.replicas.states.values_mut() {
            state.stamp_policy = StampPolicy::Always;
        }
    }

    pub fn is_shut_down(&self) -> bool {
        self.is_shutting_down
            && self.running.is_none()
            && self.operations.is_empty()
            && self.deletions.is_empty()
            && self.punches.is_finished()
            && !self.has_shutdown_work()
    }

    /// Blocks until every replica's image is a complete and durable raw image.
    pub fn shut_down(&mut self, disk: &mut impl Disk) -> Result<(), ShutdownError> {
        self.begin_shutdown();
        loop {
            self.drive(disk, Duration::ZERO);
            match &self.health {
                StoreHealth::Failed(reason) => return Err(ShutdownError::Failed(reason.clone())),
                StoreHealth::Full => return Err(ShutdownError::Full),
                StoreHealth::Ready if self.is_shut_down() => return Ok(()),
                StoreHealth::Ready => disk.wait_for_completion(),
            }
        }
    }

    fn is_failed(&self) -> bool {
        matches!(self.health, StoreHealth::Failed(_))
    }

    fn has_unapplied_changes(&self) -> bool {
        let mut states = self.replicas.states.values();
        states.any(|state| {
            !state.active.is_empty()
                || state.has_unsynced_punches
                || state.stamp_policy != StampPolicy::IfChanged
        })
    }

    fn submit_operation(&mut self, operation: Operation, purpose: Purpose) {
        self.operations.submit_operation(operation, purpose);
    }

    fn handle_completion(&mut self, Completion { id, result }: Completion, now: Duration) {
        let (purpose, start_time) = self.operations.finish_operation(id);
        if self.is_failed() {
            return;
        }
        match (purpose, result) {
            (Purpose::Read { number, key, .. }, result) => self.handle_read(number, key, result),
            (Purpose::Install(step), result) => self.handle_install_step(step, result.err()),
            (Purpose::TableJob { job_key, key }, result) => {
                self.table_jobs[job_key].0.complete_operation(key, result);
                if let Some((step, result)) = self.poll_table_job(job_key) {
                    self.handle_step(step, result.map(|()| Bytes::new()), now);
                }
            }
            (Purpose::Commit { end_position }, Ok(_)) => {
                let old_position = self.log.get_durable_position();
                self.log.handle_commit(end_position);
                self.pacer.record_commit(now.saturating_sub(start_time), now);
                self.statistics.commit_count += 1;
                self.statistics.committed_bytes += self.log.get_durable_position() - old_position;
            }
            (Purpose::Commit { .. }, Err(error)) => {
                self.health = StoreHealth::Failed(format!("write to {}: {error}", FileId::Log));
            }
            (Purpose::Checkpoint(step), result) => self.handle_step(step, result, now),
            (Purpose::DropBlocks, _) => self.drop_applied_blocks(),
            (Purpose::Punch, result) => self.handle_punch(result, now),
            (Purpose::Reserve, result) => self.handle_measurement(result),
            (Purpose::Probe, Ok(_)) => {}
            (Purpose::FailedRead { number, key }, Ok(_)) => {
                self.deliver_read_result(number, key, Err(DiskError::Device));
            }
            (Purpose::Probe | Purpose::FailedRead { .. }, Err(error)) => {
                self.health = StoreHealth::Failed(format!("{}: {error}", Operation::Probe));
            }
            (Purpose::Removal(file), Ok(_)) => {
                let index = self.removed_files.iter().position(|&removed| removed == file);
                self.removed_files.swap_remove(index.expect("the removal was running"));
                self.request_space_measurement();
            }
            (Purpose::Removal(file), Err(error)) => {
                self.health = StoreHealth::Failed(format!("removal of {file}: {error}"));
            }
        }
    }

    /// Does not wait for a checkpoint, so that a deletion frees space on a full file system.
    fn remove_deleted_files(&mut self) {
        while let Some(&Deletion { volume, index, first_read_number }) = self.deletions.front() {
            if self.log.get_durable_index() < index
                || self.has_reads_before(first_read_number)
                || self.installs.has_batches_up_to(index)
                || self.punches.is_punching(volume)
            {
                return;
            }
            // A checkpoint that began after the deletion has only a later replica of the volume.
            if let Some(running) =
                self.running.as_mut().filter(|running| running.last_index < index)
            {
                running.checkpoint.cancel_volume(volume);
            }
            let table_steps = self.table_jobs.iter().map(|(_, (_, step))| step);
            if self
                .operations
                .iterate_steps()
                .chain(table_steps)
                .any(|it| it.get_volume() == Some(volume))
            {
                return;
            }
            self.deletions.pop_front();
            for file in FileId::list_for_volume(volume) {
                self.removed_files.push(file);
                self.submit_operation(Operation::Remove(file), Purpose::Removal(file));
            }
        }
    }

    fn begin_block_read(
        &mut self,
        token: ReadToken,
        volume: VolumeId,
        extents: &[Extent],
        uses_cache: bool,
    ) {
        let job = start_block_read(&self.replicas.states[&volume], extents, uses_cache);
        self.begin_read(Some(token), job);
    }
}

impl Store for Engine {
    fn get_disk_id(&self) -> DiskId {
        self.label.disk_id
    }

    fn get_health(&self) -> &StoreHealth {
        &self.health
    }

    fn has_capacity(&self) -> bool {
        self.can_admit_record()
    }

    fn set_staged_blocks(&mut self, staged: Option<StagedBlocks>) {
        self.log.open_batch.staged = staged;
    }

    fn is_replacing_damaged_files(&self) -> bool {
        self.restamp_checkpoint_count > 0 && self.health == StoreHealth::Ready
    }

    fn has_background_capacity(&self) -> bool {
        self.can_admit_install()
    }

    fn poll_install_durability(&mut self, volume: VolumeId) -> bool {
        self.poll_finished_installs(volume)
    }

    fn count_unfinished_install_bytes(&self) -> u64 {
        self.installs.count_closed_bytes()
    }

    fn defer_checkpoints(&mut self) {
        self.pacer.record_resync_io();
    }

    fn get_completion_count(&self) -> u64 {
        self.completion_count
    }

    fn has_exact_digests(&self, volume: VolumeId) -> bool {
        self.replicas.states[&volume].stored.has_exact_digests
    }

    fn has_log_space(&self) -> bool {
        self.can_log_record()
    }

    fn is_space_low(&self) -> bool {
        self.space.ledger.is_low()
    }

    fn is_space_exhausted(&self) -> bool {
        is_margin_reached(self.space.ledger.get_free_bytes(), self.space.ledger.get_margin_bytes())
    }

    fn can_store_write(&self, volume: VolumeId, write: &Write) -> bool {
        self.space.can_store_write(volume, write)
    }

    fn poll_reservation(
        &mut self,
        volume: VolumeId,
        purpose: ReservationPurpose,
        extents: &[Extent],
        zero_blocks: &BlockSet,
    ) -> Option<Vec<bool>> {
        self.poll_grants(volume, purpose, extents, zero_blocks)
    }

    fn cancel_reservation(&mut self, volume: VolumeId, purpose: ReservationPurpose) {
        self.space.cancel_reservation(volume, purpose);
    }

    fn get_replica(&self, volume: VolumeId) -> Option<&Replica> {
        self.replicas.states.get(&volume).map(|state| &state.stored.replica)
    }

    fn get_used_bytes(&self, volume: VolumeId) -> u64 {
        self.space.get_used_bytes(volume)
    }

    fn list_replicas(&self) -> impl Iterator<Item = &Replica> {
        self.replicas.states.values().map(|state| &state.stored.replica)
    }

    fn create_replica(&mut self, replica: Replica) {
        self.append_entry(LogEntry::Create(Box::new(replica)));
    }

    fn delete_replica(&mut self, volume: VolumeId) {
        self.append_entry(LogEntry::Delete(volume));
        self.space.remove_replica(volume);
        self.statistics.table_backlog_bytes = self.replicas.get_backlog_bytes();
        let (index, first_read_number) = (self.log.get_appended_index(), self.next_read_number);
        self.deletions.push_back(Deletion { volume, index, first_read_number });
    }

    fn append_record(&mut self, volume: VolumeId, record: ReplicaRecord) {
        let state = self.replicas.states.get_mut(&volume).expect("a record has a replica");
        self.space.charge_record(state, &record);
        self.append_entry(LogEntry::Record(volume, record));
    }

    fn limit_deferral(&mut self) {
        self.log.limit_deferral();
    }

    fn get_appended_index(&self) -> LogIndex {
        self.log.get_appended_index()
    }

    fn get_durable_index(&self) -> LogIndex {
        self.log.get_durable_index()
    }

    fn read_blocks(&mut self, token: ReadToken, volume: VolumeId, extents: &[Extent]) {
        self.begin_block_read(token, volume, extents, true);
    }

    fn read_sample(
        &mut self,
        token: ReadToken,
        volume: VolumeId,
        extents: &[Extent],
        checksum_extents: &[Extent],
    ) {
        let job =
            start_sample_read(&self.replicas.states[&volume], extents, checksum_extents, true);
        self.begin_read(Some(token), job);
    }

    fn verify_blocks(&mut self, token: ReadToken, volume: VolumeId, extents: &[Extent]) {
        self.begin_block_read(token, volume, extents, false);
    }

    fn read_checksums(&mut self, token: ReadToken, volume: VolumeId, extents: &[Extent]) {
        self.begin_read(Some(token), start_checksum_read(&self.replicas.states[&volume], extents));
    }

    fn read_digests(
        &mut self,
        token: ReadToken,
        volume: VolumeId,
        level: DigestLevel,
        indexes: Range<u64>,
    ) {
        self.begin_read(
            Some(token),
            start_digest_read(&self.replicas.states[&volume], level, indexes),
        );
    }

    fn find_data(&mut self, token: ReadToken, volume: VolumeId, first_block: u64) {
        self.begin_read(Some(token), start_search(&self.replicas.states[&volume], first_block));
    }

    fn poll_read(&mut self) -> Option<(ReadToken, ReadResult)> {
        self.completed_reads.pop_front().filter(|_| !self.is_failed())
    }
}
