//! The state of all replicas in memory, as a function of a checkpoint and the log after it.
//!
//! `apply_aligned_entry` is the only transition, for new entries and for replayed ones.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use mirrorvol_core::{
    bitmap::BlockSet,
    block::{BLOCK_BYTES, Blocks, Checksum, Checksums, Extent, iterate_blocks},
    counter::Sequence,
    id::VolumeId,
    replica::{Content, ReplicaRecord, Write},
};
use rangemap::RangeSet;

use crate::{
    arena::SharedArena,
    config::StorageConfig,
    format::{
        batch::lacks_data,
        checkpoint::{FileState, StoredReplica},
        log_entry::LogEntry,
    },
    overlay::Overlay,
    space::retention::Retention,
    table::{SharedTables, Table, TableAccess},
};

/// The memory of an overlay's block without its data.
const CHECKSUM_MEMORY_BYTES: u64 = 128;

/// What a block that bypasses the log adds to `active_bytes`. It bounds a checkpoint's work on tables.
const UNLOGGED_BLOCK_COST_BYTES: u64 = 512;

/// What the next checkpoint does with a replica's stamps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum StampPolicy {
    /// Writes them if blocks changed.
    #[default]
    IfChanged,
    Always,
    /// Leaves them invalid, because they are the only durable evidence of a fault: the
    /// `MarkFileDamaged` record comes after this checkpoint in the log.
    Defer,
}

pub struct FrozenOverlay {
    pub overlay: Arc<Overlay>,
    /// The files once it is applied.
    pub files: FileState,
    /// Its zero blocks that the checkpoint leaves unpunched.
    pub deferred_blocks: BlockSet,
    /// Those and the earlier ones, as the checkpoint stores them.
    pub unpunched_blocks: BlockSet,
}

/// A block's content comes from `active`, else from `frozen`, else from the files. There, an
/// unpunched block is zero.
pub struct ReplicaState {
    pub stored: StoredReplica,
    /// The changes since the newest checkpoint began.
    pub active: Overlay,
    /// The changes that the running checkpoint applies.
    pub frozen: Option<FrozenOverlay>,
    pub stamp_policy: StampPolicy,
    pub table: Arc<Table>,
    /// The space that the ledger holds for `active`.
    pub charged_bytes: u64,
    /// The data since the newest checkpoint began of the installs that were logged for lack of an image.
    pub bytes_outside_image: u64,
    /// The blocks that an unlogged install may still write.
    pub installing_blocks: RangeSet<u64>,
    /// The image has changed since the newest checkpoint began, whatever `active` holds.
    pub has_unsynced_punches: bool,
    /// The retained writes that the log holds without their data. Only recovery adds any: earlier
    /// releases of format 2 wrote clients' large writes directly too.
    pub unlogged_writes: Vec<Arc<Write>>,
    /// Recovery checks that the image has these.
    pub replayed_direct_extents: Vec<Extent>,
    /// The size before any replayed record.
    initial_block_count: u64,
}

impl ReplicaState {
    /// If the checkpoint that created the files is lost, the next one must not truncate them.
    fn assume_files(&mut self) -> &mut FileState {
        let block_count = self.initial_block_count;
        self.stored.files.get_or_insert(FileState { block_count, ..FileState::default() })
    }

    /// Older changes come first.
    pub fn iterate_overlays(&self) -> impl Iterator<Item = &Overlay> {
        self.frozen.iter().map(|frozen| &*frozen.overlay).chain([&self.active])
    }

    pub fn access_table(&self) -> TableAccess {
        TableAccess::new(self.table.clone(), self.stored.replica.volume.get_block_count())
    }
}

pub struct ReplicaMap {
    pub states: BTreeMap<VolumeId, ReplicaState>,
    pub arena: SharedArena,
    pub tables: Arc<SharedTables>,
    /// The memory of all `active` overlays, overwritten blocks included. A zero range counts as
    /// one block, because it costs a checkpoint at least as much.
    pub active_bytes: u64,
    /// The data in `active_bytes` of the replicas for which no checkpoint has planned files.
    pub new_replica_bytes: u64,
    pub retention: Retention,
}

impl ReplicaMap {
    pub fn new(replicas: Vec<StoredReplica>, config: &StorageConfig) -> Self {
        let arena = SharedArena::new(config.overlay_bytes);
        let tables = Arc::new(SharedTables::new(config.table_cache_bytes));
        let mut map = Self {
            states: BTreeMap::new(),
            arena,
            tables,
            active_bytes: 0,
            new_replica_bytes: 0,
            retention: Retention::default(),
        };
        replicas.into_iter().for_each(|stored| map.insert_replica(stored));
        map
    }

    pub fn get_backlog_bytes(&self) -> u64 {
        self.states.values().map(|state| state.table.get_backlog_bytes()).sum()
    }

    pub fn replay_entry(&mut self, entry: &LogEntry) {
        if let Some((volume, extents)) = entry.get_extents()
            && entry.get_blocks().is_some_and(lacks_data)
            && let Some(state) = self.states.get_mut(&volume)
        {
            state.assume_files().allows_direct_writes = true;
            state.replayed_direct_extents.extend(extents);
            self.active_bytes += iterate_blocks(extents).count() as u64 * UNLOGGED_BLOCK_COST_BYTES;
        }
        let data = entry.get_blocks().map(|blocks| self.arena.copy_blocks(&blocks.data));
        let data = data.unwrap_or_default();
        self.apply_aligned_entry(entry, data);
    }

    /// `data` is an aligned copy of the entry's data.
    pub fn apply_aligned_entry(&mut self, entry: &LogEntry, data: Bytes) {
        match entry {
            LogEntry::Create(replica) => self.insert_replica((**replica).clone().into()),
            LogEntry::Delete(volume) => {
                self.states.remove(volume);
                self.retention.remove_replica(*volume);
            }
            LogEntry::Record(volume, record) => self.apply_record(*volume, record, data),
            LogEntry::UnloggedInstall(volume, extents, checksums) => {
                self.apply_unlogged_install(*volume, extents, checksums, data);
            }
            // Only recovery applies these, to the blocks that it has left out.
            LogEntry::InstallData(..) | LogEntry::InstallEnd(..) => {}
            LogEntry::RetainedWrite(volume, write) => {
                let replica =
                    &mut self.states.get_mut(volume).expect("a write has a replica").stored.replica;
                let retained = replica.retained_writes.iter_mut();
                retained
                    .filter(|it| it.sequence == write.sequence)
                    .for_each(|it| *it = write.clone());
            }
        }
    }

    fn insert_replica(&mut self, stored: StoredReplica) {
        let volume = stored.replica.volume.id;
        self.retention.update_replica(&stored.replica, stored.replica.retained_writes.len());
        let (active, stamp_policy, bytes_outside_image, installing_blocks, unlogged_writes) =
            Default::default();
        let table = Arc::new(Table::new(&stored.replica.volume, self.tables.clone()));
        *table.unpunched_blocks.lock() = stored.unpunched_blocks.clone();
        let state = ReplicaState {
            initial_block_count: stored.replica.volume.get_block_count(),
            stored,
            active,
            frozen: None,
            stamp_policy,
            table,
            charged_bytes: 0,
            bytes_outside_image,
            installing_blocks,
            has_unsynced_punches: false,
            unlogged_writes,
            replayed_direct_extents: Vec::new(),
        };
        assert!(self.states.insert(volume, state).is_none(), "replica {volume} already exists");
    }

    /// `data` is empty in a replay. The blocks that are not zero then keep their earlier content.
    fn apply_unlogged_install(
        &mut self,
        volume: VolumeId,
        extents: &[Extent],
        checksums: &Checksums,
        mut data: Bytes,
    ) {
        let state = self.states.get_mut(&volume).expect("an install has a replica");
        let blocks = Blocks { checksums: checksums.clone(), data: Bytes::new() };
        let record = ReplicaRecord::Install { extents: extents.to_vec(), blocks };
        state.assume_files();
        state.stored.replica.apply_record(&record);
        state.stored.preallocated.apply_record(&record);
        let old_zero_count = state.active.zero_ranges.len();
        for (block, checksum) in iterate_blocks(extents).zip(checksums.iter()) {
            if checksum == Checksum::ZERO {
                let keep_allocated = state.stored.preallocated.contains(block);
                state.active.insert_zeros(block..block + 1, keep_allocated);
            } else if !data.is_empty() {
                // No checkpoint may punch the block once the log says that the image has it.
                state.active.zero_ranges.remove(block..block + 1);
                state.active.insert_block(block, checksum, Some(data.split_to(BLOCK_BYTES)));
            }
        }
        let new_zero_count = state.active.zero_ranges.len().saturating_sub(old_zero_count);
        self.active_bytes += checksums.get_count() as u64 * UNLOGGED_BLOCK_COST_BYTES
            + (new_zero_count * BLOCK_BYTES) as u64;
    }

    fn apply_record(&mut self, volume: VolumeId, record: &ReplicaRecord, data: Bytes) {
        let Some(state) = self.states.get_mut(&volume) else {
            panic!("record for replica {volume}, which does not exist");
        };
        let (replica, overlay) = (&mut state.stored.replica, &mut state.active);
        let old_block_count = replica.volume.get_block_count();
        replica.apply_record(record);
        let is_write = matches!(record, ReplicaRecord::Write { .. });
        self.retention.update_replica(replica, usize::from(is_write));
        state.stored.preallocated.apply_record(record);
        let first_retained =
            replica.retained_writes.front().map_or(Sequence::MAX, |it| it.sequence);
        state.unlogged_writes.retain(|write| write.sequence >= first_retained);

        let (old_zero_count, data_bytes) = (overlay.zero_ranges.len(), data.len());
        let mut insert_blocks = |extents, checksums: &Checksums| {
            let keep_allocated = |block| state.stored.preallocated.contains(block);
            overlay.insert_blocks(iterate_blocks(extents), checksums, data.clone(), keep_allocated);
        };
        match record {
            ReplicaRecord::Write { write, .. } => match &write.content {
                Content::Data(blocks) => {
                    insert_blocks(std::slice::from_ref(&write.extent), &blocks.checksums);
                }
                Content::Zeros { keep_allocated } => {
                    overlay.insert_zeros(write.extent.to_range(), *keep_allocated);
                }
                Content::ConflictMark => {
                    let checksums = Checksums::from_conflicts(write.extent.block_count);
                    overlay.set_checksums(write.extent.to_range(), &checksums);
                    self.active_bytes += write.extent.block_count * CHECKSUM_MEMORY_BYTES;
                }
            },
            ReplicaRecord::Install { extents, blocks } => insert_blocks(extents, &blocks.checksums),
            ReplicaRecord::SetChecksums { extents, checksums } => {
                overlay.set_checksums(iterate_blocks(extents), checksums);
                self.active_bytes += checksums.get_count() as u64 * CHECKSUM_MEMORY_BYTES;
            }
            // The image's stamp is in the first new block.
            ReplicaRecord::Resize { .. } => {
                overlay.insert_zeros(old_block_count..replica.volume.get_block_count(), false);
            }
            // Punching all of the area would take thousands of operations.
            ReplicaRecord::AddSnapshotArea(_) => {
                overlay.insert_zeros(old_block_count..old_block_count + 1, false);
            }
            ReplicaRecord::FinishResync { .. } => state.stored.has_exact_digests = true,
            _ => {}
        }
        let new_zero_count = overlay.zero_ranges.len().saturating_sub(old_zero_count);
        self.active_bytes += (data_bytes + new_zero_count * BLOCK_BYTES) as u64;
        if state.stored.files.is_none() && state.frozen.is_none() {
            self.new_replica_bytes += data_bytes as u64;
        }
    }
}
