//! Opening a data directory: formatting, log replay, and the detection of old and damaged files.
//!
//! The first matching row applies. The last three rows apply to each replica.
//!
//! | finding | result |
//! | --- | --- |
//! | a header names another node or cluster, or has another format version | refuse |
//! | a read of the log, the index, the watermark, a checkpoint or a rebuilt table keeps failing | refuse |
//! | no valid checkpoint | format with a new disk id; images become orphans |
//! | the watermark is missing, invalid, or older than a checkpoint or a stamp | all damaged |
//! | the log is missing or has the wrong size | all damaged |
//! | the replay does not pass the watermark or a stamp | all damaged |
//! | a later batch shows that the first invalid batch was durable | all damaged |
//! | an image or table is missing, short, unstamped or older than the checkpoint | damaged |
//! | a segment of its journal is invalid, or its table is newer than the checkpoint | damaged |
//! | anything else, including a torn tail, or an unusable checkpoint that the log covers | intact |
//!
//! Invariant: the evidence of a fault stays on disk until the damage mark is durable.

mod direct;
mod headers;
mod installs;
mod preallocation;
mod replay;
mod short_log;
mod stamps;
mod tables;

use std::collections::BTreeMap;

use bytes::Bytes;
use mirrorvol_core::{
    block::{BlockHasher, ChecksumKey},
    id::{ClusterId, DiskId, Name, VolumeId},
    replica::ReplicaRecord,
};

use self::headers::{Headers, LoadedCheckpoint};
use crate::{
    buffer::{PAGE_BYTES, copy_to_pages},
    config::{ConfigError, MIN_LOG_BYTES, StorageConfig},
    disk::{Disk, DiskError, FileId, Operation},
    engine::{Engine, Space},
    format::{
        DiskLabel, LogCursor, NodeIdentity, Stamp,
        batch::BatchHeader,
        checkpoint::CheckpointHeader,
        frame::{FrameError, ignore_invalid},
        log_entry::LogEntry,
        stamp::{WATERMARK_SLOT_COUNT, Watermark},
    },
    replicas::{ReplicaMap, StampPolicy},
    space::SpaceMeasurement,
};

/// The size of the reads and writes that cover the whole log.
/// Larger transfers delay the commits of other nodes on the same device by tens of milliseconds.
const LOG_CHUNK_BYTES: u64 = 128 << 10;
/// What the reserve file gives up each time that an operation finds the file system full.
const RESERVE_STEP_BYTES: u64 = 64 << 10;
/// How often a read is repeated after `DiskError::Device`.
const READ_RETRY_COUNT: u32 = 3;

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(
        "the data directory belongs to node {node} of cluster {cluster}, according to {file}. \
         Start this node on its own directory, or on an empty one"
    )]
    ForeignDirectory { file: FileId, cluster: ClusterId, node: Name },
    #[error("cannot use {file}: {reason}. Start the release that wrote it")]
    UnsupportedFormat { file: FileId, reason: String },
    /// The error may be temporary, and a recovery without the file would discard its data for good.
    #[error(
        "cannot read {0}: input/output error. It may hold the last copy of acknowledged writes, so \
         nothing was discarded. Fix the disk and start the node again. If the file has bad sectors, \
         replace the disk, or replace the file with a copy from `dd bs=4096 conv=noerror,sync,sparse`; \
         keep the original until the node's volumes are healthy"
    )]
    UnreadableFile(FileId),
    #[error(
        "{operation} failed: {error}. Check the disk, its free space and the permissions of the \
         data directory, or start the node on an empty directory"
    )]
    Disk { operation: String, error: DiskError },
}

/// Something that no crash can cause, except where noted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    #[error("neither checkpoint is valid, so the node starts blank")]
    NoCheckpoint,
    /// A crash during a checkpoint has this result too, and loses nothing.
    #[error(
        "checkpoint {expected_number} is incomplete, old or damaged; the log was replayed from checkpoint {number}"
    )]
    OlderCheckpointUsed { number: u64, expected_number: u64 },
    #[error("{0} is missing, unreadable or damaged")]
    DamagedFile(FileId),
    #[error("the digests of volume {0} in {index} are missing, old or damaged", index = FileId::Index)]
    DamagedIndex(VolumeId),
    #[error("{0} is an old copy")]
    OldFile(FileId),
    #[error(
        "the log ends at position {end_position}, but was durable up to {durable_position}: it or a checkpoint is old or damaged"
    )]
    TruncatedLog { end_position: u64, durable_position: u64 },
    #[error(
        "{0} belongs to no known replica and was renamed to {0}.orphaned; it may be the last \
         copy of its volume, so delete it only once that volume is healthy or was deleted"
    )]
    OrphanedFile(FileId),
    #[error(
        "the log was replaced on a full file system, and has {MIN_LOG_BYTES} bytes instead of {log_bytes}, which slows writes; restart the node when twice that size is free"
    )]
    ShortLog { log_bytes: u64 },
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RecoveryReport {
    pub is_formatted: bool,
    pub replayed_bytes: u64,
    /// The replicas of disk format 1, for which this recovery built digest trees.
    pub migrated_replica_count: usize,
    pub faults: Vec<Fault>,
    /// The replicas that this recovery marked as damaged.
    pub damaged_volumes: Vec<VolumeId>,
}

/// What the engine starts from.
pub(crate) struct RecoveredState {
    pub config: StorageConfig,
    pub label: DiskLabel,
    pub replicas: ReplicaMap,
    pub tail_position: u64,
    pub head: LogCursor,
    pub next_checkpoint_number: u64,
    pub next_checkpoint_slot: u8,
    pub needs_checkpoint: bool,
    /// These still need a `MarkFileDamaged` record in the log.
    pub damaged_volumes: Vec<VolumeId>,
    /// The ends of the installs that a crash interrupted. They are applied, and not yet logged.
    pub install_ends: Vec<LogEntry>,
}

impl Engine {
    /// Recovers or formats the directory, and blocks until that is done. `random_seed` must be
    /// new and secret for each call.
    pub fn open(
        disk: &mut impl Disk,
        config: StorageConfig,
        identity: &NodeIdentity,
        random_seed: u128,
    ) -> Result<(Self, RecoveryReport), OpenError> {
        let config = config.validate_for_log(config.log_bytes)?;
        let generator = BlockHasher::new(ChecksumKey(random_seed));
        let [disk_id, digest_key, nonce] =
            [0, 1, 2].map(|index| generator.compute_digest(&[index]));
        let lengths = disk.list_files().map_err(|error| OpenError::Disk {
            operation: "listing of the data directory".into(),
            error,
        })?;
        let mut recovery = Recovery { disk, lengths, report: RecoveryReport::default() };
        let mut headers = recovery.read_headers(identity)?;
        let state = match headers.checkpoint.take() {
            Some(checkpoint) => recovery.recover_state(&config, checkpoint, &headers)?,
            None => {
                let label = DiskLabel {
                    identity: identity.clone(),
                    disk_id: DiskId(disk_id as u64),
                    digest_key: ChecksumKey(digest_key),
                    log_bytes: config.log_bytes,
                };
                recovery.format_directory(config, label, &headers)?
            }
        };
        let run_operation = |operation| recovery.run_operation(operation);
        let space = Space::open(&state.config, &state.replicas, run_operation)?;
        let engine = Self::new(state, space, nonce as u64, recovery.disk.get_seek_cost_bytes());
        Ok((engine, recovery.report))
    }
}

struct Recovery<'a, D> {
    disk: &'a mut D,
    /// The files as they were found.
    lengths: BTreeMap<FileId, u64>,
    report: RecoveryReport,
}

impl<D: Disk> Recovery<'_, D> {
    fn run_operation(&mut self, operation: Operation) -> Result<Bytes, OpenError> {
        let result = self.execute_with_reserve(&operation);
        result.map_err(|error| OpenError::Disk { operation: operation.to_string(), error })
    }

    /// Like a checkpoint, takes the space from the reserve file if the file system is full.
    fn execute_with_reserve(&mut self, operation: &Operation) -> Result<Bytes, DiskError> {
        loop {
            let result = self.execute_with_retries(operation);
            if result != Err(DiskError::NoSpace) || operation.is_sync() {
                return result;
            }
            let mut resize_reserve = |length| {
                let resize = Operation::ResizeReserve { length, volumes: Vec::new() };
                self.disk.execute_operation(resize).map(SpaceMeasurement::from_bytes)
            };
            match resize_reserve(None)?.reserve_bytes {
                0 => return result,
                length => resize_reserve(Some(length.saturating_sub(RESERVE_STEP_BYTES)))?,
            };
        }
    }

    /// Repeats only reads, since a successful retry of a sync proves nothing.
    fn execute_with_retries(&mut self, operation: &Operation) -> Result<Bytes, DiskError> {
        let mut retry_count = find_read_file(operation).map_or(0, |_| READ_RETRY_COUNT);
        loop {
            match self.disk.execute_operation(operation.clone()) {
                Err(DiskError::Device) if retry_count > 0 => retry_count -= 1,
                result => return result,
            }
        }
    }

    /// Returns `None` if `file` is missing, or is an unreadable file of one replica. That replica
    /// then counts as damaged, and keeps its blocks and checksums.
    fn read_range(
        &mut self,
        file: FileId,
        range: std::ops::Range<u64>,
    ) -> Result<Option<Bytes>, OpenError> {
        match self.run_operation(Operation::Read { file, range }) {
            Err(OpenError::Disk { error: DiskError::Device, .. })
                if file.get_volume().is_none() =>
            {
                Err(OpenError::UnreadableFile(file))
            }
            Err(OpenError::Disk { error: DiskError::NotFound | DiskError::Device, .. }) => Ok(None),
            result => result.map(Some),
        }
    }

    /// Creates `file` from `length` bytes of repeated `content`. They are really written, so that
    /// later writes need no allocation and no metadata sync. Until they are durable the file is too
    /// long, so that no recovery takes a file with holes for a complete one.
    fn preallocate_file(
        &mut self,
        file: FileId,
        length: u64,
        content: &[u8],
    ) -> Result<(), OpenError> {
        let provisional_length = length + PAGE_BYTES as u64;
        self.run_operation(Operation::SetLength {
            file,
            length: provisional_length,
            discard: true,
        })?;
        self.run_operation(Operation::Sync(file))?;
        let content = copy_to_pages(&[content]);
        for offset in (0..length).step_by(content.len()) {
            let chunk = content.slice(..content.len().min((length - offset) as usize));
            self.run_operation(Operation::from_buffer(file, offset, chunk, false))?;
        }
        self.run_operation(Operation::Sync(file))?;
        self.run_operation(Operation::SetLength { file, length, discard: false })?;
        self.run_operation(Operation::Sync(file)).map(drop)
    }

    fn create_log(&mut self, label: &DiskLabel) -> Result<(), OpenError> {
        self.preallocate_file(FileId::Log, label.log_bytes, &build_unused_chunk(label))
    }

    fn create_watermark(&mut self, label: &DiskLabel, stamp: Stamp) -> Result<(), OpenError> {
        self.preallocate_file(
            FileId::Watermark,
            WATERMARK_SLOT_COUNT * PAGE_BYTES as u64,
            &[0; PAGE_BYTES],
        )?;
        self.run_operation(Watermark { label: label.clone(), stamp }.build_write())?;
        self.run_operation(Operation::SyncDirectory).map(drop)
    }

    /// Disposes of the images and tables that no replica names. After a fault they may be the
    /// last copy of a volume, so they are renamed instead of removed.
    ///
    /// Without a fault, that includes the files of a replica's interrupted first checkpoint. The
    /// reserve file then takes their space, which a later truncation would free for any program. So
    /// only these are freed at once.
    fn remove_unknown_files(&mut self, replicas: &ReplicaMap, keep: bool) -> Result<(), OpenError> {
        let is_unknown = |volume| {
            replicas.states.get(&volume).is_none_or(|state| !keep && state.stored.files.is_none())
        };
        let files = self.lengths.keys().filter(|file| file.get_volume().is_some_and(is_unknown));
        for file in files.copied().collect::<Vec<_>>() {
            if keep && matches!(file, FileId::Image(_)) {
                self.run_operation(Operation::Orphan(file))?;
                // If a crash undid the rename, a recovery without a fault would remove the file.
                self.run_operation(Operation::SyncDirectory)?;
                self.report.faults.push(Fault::OrphanedFile(file));
            } else {
                if file.get_volume().is_some_and(|volume| replicas.states.contains_key(&volume)) {
                    self.run_operation(Operation::SetLength { file, length: 0, discard: true })?;
                }
                self.run_operation(Operation::Remove(file))?;
            }
        }
        Ok(())
    }

    /// A directory counts as formatted once it has a checkpoint, so that is written last.
    fn format_directory(
        &mut self,
        config: StorageConfig,
        label: DiskLabel,
        headers: &Headers,
    ) -> Result<RecoveredState, OpenError> {
        self.report.is_formatted = true;
        if headers.watermark.is_some_and(|stamp| stamp.number > 0)
            || self.lengths.keys().any(|file| file.get_volume().is_some())
        {
            self.report.faults.push(Fault::NoCheckpoint);
        }
        let replicas = ReplicaMap::new(Vec::new(), &config);
        self.remove_unknown_files(&replicas, true)?;
        let slots = [0, 1].map(FileId::Checkpoint);
        for file in slots {
            self.preallocate_file(file, PAGE_BYTES as u64, &[0; PAGE_BYTES])?;
        }
        self.create_index()?;
        self.create_log(&label)?;
        self.create_watermark(&label, Stamp::default())?;
        let header = CheckpointHeader::new(label.clone(), Stamp::default()).encode_header();
        for file in slots {
            self.run_operation(Operation::from_buffer(file, 0, header.clone(), true))?;
        }
        Ok(RecoveredState {
            config,
            label,
            replicas,
            tail_position: 0,
            head: LogCursor::default(),
            next_checkpoint_number: 1,
            next_checkpoint_slot: 1,
            needs_checkpoint: false,
            damaged_volumes: Vec::new(),
            install_ends: Vec::new(),
        })
    }

    fn recover_state(
        &mut self,
        config: &StorageConfig,
        LoadedCheckpoint { slot, header, replicas, is_fallback }: LoadedCheckpoint,
        &Headers { watermark, install_cursor, .. }: &Headers,
    ) -> Result<RecoveredState, OpenError> {
        let CheckpointHeader { label, stamp: start, .. } = header;
        let config = config.validate_for_log(self.read_log_size(&label)?)?;
        let hasher = BlockHasher::new(label.digest_key);
        let mut replicas = ReplicaMap::new(replicas, &config);
        let is_short = config.log_bytes != label.log_bytes;
        let replay = self.replay_log(&hasher, &config, is_short, start.cursor, &mut replicas)?;
        let mut survey = self.check_stamps(&hasher, &replay, &mut replicas)?;
        self.open_tables(&config, &mut replicas, &mut survey)?;
        self.load_direct_writes(&mut replicas, &mut survey)?;
        let install_ends = self.resolve_installs(replay.installs, &mut replicas, &mut survey)?;
        let end_position = replay.end.position;
        self.report.replayed_bytes = end_position - start.cursor.position;

        let known_stamps = || survey.newer_stamps.iter().chain(&watermark);
        let last_number = known_stamps().map(|stamp| stamp.number).fold(start.number, u64::max);
        let install_cursor = install_cursor.filter(|it| it.position > start.cursor.position);
        let known_cursors = known_stamps().map(|stamp| stamp.cursor).chain(install_cursor);
        let unreached = known_cursors.filter(|cursor| !replay.cursors.contains(cursor));
        let durable_position =
            unreached.map(|cursor| cursor.position).chain(replay.lost_position).max();
        let node_fault = match (watermark, durable_position) {
            (None, _) => Some(Fault::DamagedFile(FileId::Watermark)),
            (Some(stamp), _) if stamp.number < last_number => {
                Some(Fault::OldFile(FileId::Watermark))
            }
            _ if !replay.is_readable => Some(Fault::DamagedFile(FileId::Log)),
            (_, Some(durable_position)) => {
                Some(Fault::TruncatedLog { end_position, durable_position })
            }
            _ => None,
        };
        if last_number > start.number {
            let (number, expected_number) = (start.number, last_number);
            self.report.faults.push(Fault::OlderCheckpointUsed { number, expected_number });
        }

        let mut state = RecoveredState {
            config,
            label,
            replicas,
            tail_position: start.cursor.position,
            head: replay.end,
            next_checkpoint_number: last_number + 1,
            next_checkpoint_slot: slot ^ 1,
            needs_checkpoint: node_fault.is_some()
                || last_number > start.number
                || self.report.migrated_replica_count > 0,
            damaged_volumes: survey.damaged_volumes,
            install_ends,
        };
        self.sync_node_files(state.next_checkpoint_slot)?;
        if is_fallback {
            // The next checkpoint could make the rejected one valid again, by writing an equal frame.
            self.erase_header(FileId::Checkpoint(slot ^ 1), 0)?;
        }
        if let Some(fault) = &node_fault {
            self.report.faults.push(fault.clone());
            self.abandon_log(&mut state, durable_position.unwrap_or(0).max(end_position))?;
        } else {
            if replay.has_torn_batch {
                // An owner resends the same writes, whose blocks could complete the rejected batch.
                self.erase_header(FileId::Log, end_position % state.config.log_bytes)?;
            }
            // The image of a damaged replica may hold the last copy of writes that its log lost.
            for (volume, replica) in &mut state.replicas.states {
                if !state.damaged_volumes.contains(volume)
                    && !replica.stored.replica.summary.is_damaged
                {
                    state.needs_checkpoint |=
                        self.undo_direct_writes(replica, last_number > start.number)? > 0;
                }
            }
            state.needs_checkpoint |= !state.damaged_volumes.is_empty();
            self.report.damaged_volumes.clone_from(&state.damaged_volumes);
        }
        self.remove_unknown_files(&state.replicas, node_fault.is_some())?;
        self.extend_short_log(&mut state)?;
        // In a sparse copy of the log, a commit would allocate, and fail on a full file system.
        self.run_operation(Operation::FillHoles(FileId::Log))?;
        self.restore_preallocations(&mut state)?;
        Ok(state)
    }

    fn measure_space(&mut self, volumes: Vec<VolumeId>) -> Result<SpaceMeasurement, OpenError> {
        let operation = Operation::ResizeReserve { length: None, volumes };
        self.run_operation(operation).map(SpaceMeasurement::from_bytes)
    }

    fn erase_header(&mut self, file: FileId, offset: u64) -> Result<(), OpenError> {
        let zeros = copy_to_pages(&[&[0; PAGE_BYTES]]);
        self.run_operation(Operation::from_buffer(file, offset, zeros, true)).map(drop)
    }

    /// A killed process may have left what recovery read only in a volatile cache.
    fn sync_node_files(&mut self, next_slot: u8) -> Result<(), OpenError> {
        for file in FileId::NODE_FILES {
            if self.lengths.contains_key(&file) {
                self.run_operation(Operation::Sync(file))?;
            } else if file == FileId::Checkpoint(next_slot) {
                self.run_operation(Operation::SetLength { file, length: 0, discard: false })?;
            }
        }
        self.run_operation(Operation::SyncDirectory).map(drop)
    }

    /// Marks every replica as damaged, and continues the log past every batch that the file may
    /// hold. The new watermark is unreachable from the old checkpoints, so each recovery finds
    /// the fault again until a checkpoint has stored the marks. No commit fits before then.
    fn abandon_log(
        &mut self,
        state: &mut RecoveredState,
        last_position: u64,
    ) -> Result<(), OpenError> {
        let log_bytes = state.label.log_bytes;
        let is_lost = self.lengths.get(&FileId::Log) != Some(&log_bytes);
        // From the middle of the file on, `extend_short_log` can copy the batches.
        let position = match last_position + 2 * log_bytes {
            position if is_lost => {
                position.next_multiple_of(log_bytes)
                    + (log_bytes / 2).next_multiple_of(PAGE_BYTES as u64)
            }
            position => position,
        };
        state.head = LogCursor { position, digest: 0 };
        let stamp = Stamp { number: state.next_checkpoint_number, cursor: state.head };
        state.next_checkpoint_number += 1;
        self.create_watermark(&state.label, stamp)?;
        if is_lost {
            self.replace_log(state)?;
            self.run_operation(Operation::SyncDirectory)?;
        }
        state.damaged_volumes.clear();
        self.report.damaged_volumes = state.replicas.states.keys().copied().collect();
        for &volume in &self.report.damaged_volumes {
            state.replicas.replay_entry(&LogEntry::Record(volume, ReplicaRecord::MarkFileDamaged));
        }
        for replica in state.replicas.states.values_mut() {
            replica.stamp_policy = StampPolicy::Always;
            // These blocks may hold the last copy of writes that the log has lost.
            *replica.table.unpunched_blocks.lock() = Default::default();
        }
        Ok(())
    }
}

fn find_read_file(operation: &Operation) -> Option<FileId> {
    match *operation {
        Operation::Read { file, .. } | Operation::ReadUncached { file, .. } => Some(file),
        _ => None,
    }
}

fn build_unused_chunk(label: &DiskLabel) -> Vec<u8> {
    let mut chunk = BatchHeader::encode_unused_marker(&BlockHasher::new(label.digest_key)).to_vec();
    chunk.resize(LOG_CHUNK_BYTES as usize, 0);
    chunk
}

/// Returns `None` for an invalid frame, and an error for one from another release.
fn check_frame<T>(file: FileId, result: Result<T, FrameError>) -> Result<Option<T>, OpenError> {
    ignore_invalid(result)
        .map_err(|error| OpenError::UnsupportedFormat { file, reason: error.to_string() })
}
