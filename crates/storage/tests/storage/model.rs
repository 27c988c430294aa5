//! An engine paired with a reference model that keeps the state after every log entry.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use fastrand::Rng;
use mirrorvol_core::{
    block::{
        BLOCK_BYTES, BlockHasher, Blocks, Checksum, ChecksumKey, Checksums, Extent, ZERO_BLOCK,
        iterate_blocks,
    },
    digest::{DigestLevel, PAGE_ENTRIES, Page},
    format::{ActiveFormat, Format},
    id::{ClusterId, InstanceId, VolumeId},
    replica::{Content, Replica, ReplicaRecord, VolumeDescriptor, VolumeLabel, Write},
    store::{ReadResult, ReadToken, Store, StoreHealth},
};
use mirrorvol_storage::{
    Disk, Engine, FileId, NodeIdentity, Operation, RecoveryReport, SimulatedDisk, StorageConfig,
};

#[derive(Clone, PartialEq)]
pub struct ModelReplica {
    pub replica: Replica,
    /// The blocks that are not zero.
    pub blocks: BTreeMap<u64, Bytes>,
    /// The blocks that ever had data. A comparison of a large replica reads only these.
    written_blocks: BTreeSet<u64>,
    /// What the installs of the running resync have replaced, oldest first. `None` is a torn block.
    replaced_blocks: BTreeMap<u64, Vec<Option<Bytes>>>,
    /// The blocks whose checksum a crash has lost during an install. They are not in `blocks`.
    pub torn_blocks: BTreeSet<u64>,
}

/// What a read asked for.
#[derive(Debug)]
enum Query {
    Extents(Vec<Extent>),
    Digests(DigestLevel, Range<u64>),
}

pub type ModelState = BTreeMap<VolumeId, Arc<ModelReplica>>;

pub struct TestStore<D = SimulatedDisk> {
    pub disk: D,
    pub engine: Engine,
    pub config: StorageConfig,
    pub report: RecoveryReport,
    pub random: Rng,
    pub now: Duration,
    /// The earlier writes that `append_write` leaves unacknowledged, and so retained.
    pub unacknowledged_count: u64,
    /// Reads may then report corrupt blocks and lost checksums, but still no wrong ones.
    pub may_lose_blocks: bool,
    /// The state after each `LogIndex`.
    history: Vec<ModelState>,
    reads: BTreeMap<ReadToken, (Arc<ModelReplica>, Query)>,
    next_token: u64,
}

pub fn build_identity() -> NodeIdentity {
    NodeIdentity { cluster: ClusterId(7), node: "node-0".parse().unwrap() }
}

/// Time stands still in these tests, so a checkpoint must not wait for it.
const UNLIMITED_RATE: u64 = u64::MAX;

pub fn build_default_config(log_bytes: u64) -> StorageConfig {
    StorageConfig { log_bytes, min_apply_bytes_per_second: UNLIMITED_RATE, ..Default::default() }
}

/// A checkpoint every few writes, and a log that wraps after about twenty.
pub fn build_small_config() -> StorageConfig {
    StorageConfig {
        log_bytes: 192 << 10,
        max_append_bytes: 64 << 10,
        active_format: ActiveFormat::default(),
        min_apply_bytes_per_second: UNLIMITED_RATE,
        ..StorageConfig::for_simulation()
    }
}

pub fn enable_unlogged_installs(config: StorageConfig) -> StorageConfig {
    StorageConfig { active_format: ActiveFormat::new(Format::NEWEST), ..config }
}

impl ModelReplica {
    pub fn get_block(&self, block: u64) -> &[u8] {
        self.blocks.get(&block).map_or(&ZERO_BLOCK, |data| data)
    }

    pub fn get_whole_extent(&self) -> Extent {
        Extent::from_range(0..self.replica.volume.get_block_count())
    }

    pub fn build_hasher(&self) -> BlockHasher {
        BlockHasher::new(self.replica.volume.checksum_key)
    }

    fn apply_record(&mut self, record: &ReplicaRecord, has_unlogged_installs: bool) {
        self.replica.apply_record(record);
        if self.replica.summary.resync_epoch.is_none() {
            self.replaced_blocks.clear();
        }
        let (extents, blocks) = match record {
            ReplicaRecord::Install { extents, blocks } => (extents.clone(), blocks),
            ReplicaRecord::Write { write, .. } => match &write.content {
                Content::Data(blocks) => (vec![write.extent], blocks),
                Content::ConflictMark => return,
                Content::Zeros { .. } => {
                    let is_kept = |block: &u64| !write.extent.to_range().contains(block);
                    self.replaced_blocks.retain(|block, _| is_kept(block));
                    self.torn_blocks.retain(is_kept);
                    return self.blocks.retain(|block, _| is_kept(block));
                }
            },
            _ => return,
        };
        for (block, (checksum, data)) in iterate_blocks(&extents).zip(blocks.iter()) {
            self.written_blocks.insert(block);
            let is_torn = self.torn_blocks.remove(&block);
            let is_install = matches!(record, ReplicaRecord::Install { .. });
            if has_unlogged_installs && is_install && checksum != Checksum::ZERO {
                let replaced = (!is_torn).then(|| Bytes::copy_from_slice(self.get_block(block)));
                self.replaced_blocks.entry(block).or_default().push(replaced);
            } else {
                self.replaced_blocks.remove(&block);
            }
            match checksum {
                Checksum::ZERO => self.blocks.remove(&block),
                _ => self.blocks.insert(block, Bytes::copy_from_slice(data)),
            };
        }
    }

    fn compute_digest(&self, hasher: &BlockHasher, level: DigestLevel, index: u64) -> Checksum {
        let (mut page, block_count) = (Page::ZERO, level.get_block_count());
        let blocks = index * block_count..(index + 1) * block_count;
        if self.torn_blocks.range(blocks.clone()).next().is_some() {
            return Checksum::LOST;
        }
        for (&block, data) in self.blocks.range(blocks) {
            let child = block / (block_count / PAGE_ENTRIES as u64);
            let entry = match level {
                DigestLevel::Region => hasher.compute_checksum(block, data),
                DigestLevel::Group => self.compute_digest(hasher, DigestLevel::Region, child),
            };
            page.set_entry(child as usize % PAGE_ENTRIES, entry);
        }
        page.compute_digest(hasher, level)
    }

    fn matches_read(&self, query: &Query, result: &ReadResult, may_lose_blocks: bool) -> bool {
        let hasher = self.build_hasher();
        let compute_checksum = |block| match self.torn_blocks.contains(&block) {
            true => Checksum::LOST,
            false => hasher.compute_checksum(block, self.get_block(block)),
        };
        let (extents, expected): (&[_], Vec<_>) = match query {
            Query::Extents(extents) => {
                (extents, iterate_blocks(extents).map(compute_checksum).collect())
            }
            Query::Digests(level, indexes) => {
                (&[], indexes.clone().map(|it| self.compute_digest(&hasher, *level, it)).collect())
            }
        };
        let are_expected = |checksums: &Checksums| {
            checksums.get_count() == expected.len()
                && checksums.iter().zip(&expected).all(|(actual, &expected)| {
                    actual == expected || may_lose_blocks && actual == Checksum::LOST
                })
        };
        match result {
            ReadResult::Blocks { blocks, corrupt_blocks, .. } => {
                are_expected(&blocks.checksums)
                    && (may_lose_blocks
                        || corrupt_blocks.iter().all(|it| self.torn_blocks.contains(it)))
                    && iterate_blocks(extents).zip(blocks.iter()).all(|(block, (_, data))| {
                        corrupt_blocks.contains(&block) || data == self.get_block(block)
                    })
            }
            ReadResult::Checksums(checksums) => are_expected(checksums),
            ReadResult::NextData(block) => {
                *block <= self.replica.volume.get_block_count()
                    && self.blocks.range(extents[0].first_block..*block).next().is_none()
            }
        }
    }
}

impl<D: Disk> TestStore<D> {
    /// Opens `disk`, with an empty model.
    #[track_caller]
    pub fn open(mut disk: D, config: StorageConfig, seed: u64) -> Self {
        let mut random = Rng::with_seed(seed);
        let (engine, report) =
            Engine::open(&mut disk, config.clone(), &build_identity(), random.u128(..)).unwrap();
        let history = vec![ModelState::new(); engine.get_appended_index().0 as usize + 1];
        let (now, unacknowledged_count, may_lose_blocks, reads, next_token) = Default::default();
        Self {
            disk,
            engine,
            config,
            report,
            random,
            now,
            unacknowledged_count,
            may_lose_blocks,
            history,
            reads,
            next_token,
        }
    }

    /// Opens `disk`, and requires it to hold one of `candidates` without any damage.
    #[track_caller]
    pub fn recover(disk: D, config: StorageConfig, seed: u64, candidates: &[ModelState]) -> Self {
        Self::open(disk, config, seed).adopt_candidate(candidates)
    }

    #[track_caller]
    fn adopt_candidate(mut self, candidates: &[ModelState]) -> Self {
        assert_eq!(self.report.damaged_volumes, [], "faults: {:?}", self.report.faults);
        let state = candidates.iter().find_map(|state| self.find_matching_state(state));
        self.history = vec![state.expect("the recovered state is not a durable prefix")];
        self
    }

    pub fn get_state(&self) -> &ModelState {
        self.history.last().unwrap()
    }

    pub fn get_history(&self) -> &[ModelState] {
        &self.history
    }

    /// Returns the states that a crash may leave.
    pub fn get_candidates(&self) -> &[ModelState] {
        &self.history[self.engine.get_durable_index().0 as usize..]
    }

    pub fn create_replica(&mut self, volume: VolumeId, block_count: u64) {
        let checksum_key = ChecksumKey(self.random.u128(..));
        let size_bytes = block_count * BLOCK_BYTES as u64;
        let label = VolumeLabel::new("disk".parse().unwrap(), 2);
        let descriptor = VolumeDescriptor::new(volume, size_bytes, checksum_key);
        let replica = Replica::new(descriptor, label, InstanceId(self.random.u64(..)));
        self.engine.create_replica(replica.clone());
        self.push_state().insert(
            volume,
            Arc::new(ModelReplica {
                replica,
                blocks: BTreeMap::new(),
                written_blocks: BTreeSet::new(),
                replaced_blocks: BTreeMap::new(),
                torn_blocks: BTreeSet::new(),
            }),
        );
    }

    pub fn delete_replica(&mut self, volume: VolumeId) {
        self.engine.delete_replica(volume);
        self.push_state().remove(&volume);
    }

    pub fn append_record(&mut self, volume: VolumeId, record: ReplicaRecord) {
        let has_unlogged_installs = self.config.has_unlogged_installs();
        let model = Arc::make_mut(self.push_state().get_mut(&volume).unwrap());
        model.apply_record(&record, has_unlogged_installs);
        self.engine.append_record(volume, record);
    }

    /// Returns new data for `extents`, in which `zero_percent` of the blocks are zero.
    pub fn generate_blocks(
        &mut self,
        volume: VolumeId,
        extents: &[Extent],
        zero_percent: u8,
    ) -> Blocks {
        let hasher = self.get_state()[&volume].build_hasher();
        let blocks: Vec<_> = iterate_blocks(extents)
            .map(|block| {
                let word =
                    if self.random.u8(0..100) < zero_percent { 0 } else { self.random.u64(1..) };
                let data = word.to_le_bytes().repeat(BLOCK_BYTES / 8);
                (hasher.compute_checksum(block, &data), data)
            })
            .collect();
        blocks.iter().map(|(checksum, data)| (*checksum, &data[..])).collect()
    }

    pub fn append_write(&mut self, volume: VolumeId, extent: Extent, content: Content) {
        let last_sequence = self.get_state()[&volume].replica.stream_sequence;
        let acked_sequence = last_sequence.saturating_sub(self.unacknowledged_count);
        let write = Arc::new(Write { sequence: last_sequence.get_next(), extent, content });
        self.append_record(volume, ReplicaRecord::Write { write, acked_sequence });
    }

    /// Waits for capacity, then writes new data without waiting for its commit.
    pub fn write_blocks(&mut self, volume: VolumeId, blocks: std::ops::Range<u64>) {
        self.run_until(Engine::has_capacity);
        let extent = Extent::from_range(blocks);
        let blocks = self.generate_blocks(volume, &[extent], 0);
        self.append_write(volume, extent, Content::Data(blocks));
    }

    /// `drive` compares the result with the state as of this call.
    pub fn start_read(&mut self, volume: VolumeId, extents: Vec<Extent>) {
        let token = ReadToken(self.next_token);
        self.next_token += 1;
        let mut query = Query::Extents(extents.clone());
        match (self.random.u8(0..6), extents.first()) {
            (0, Some(first)) => self.engine.find_data(token, volume, first.first_block),
            (1 | 2, _) => self.engine.read_checksums(token, volume, &extents),
            (5, Some(first)) => {
                let level = self.random.choice([DigestLevel::Region, DigestLevel::Group]).unwrap();
                let index = first.first_block / level.get_block_count();
                let indexes = index.saturating_sub(2)..index + 1;
                self.engine.read_digests(token, volume, level, indexes.clone());
                query = Query::Digests(level, indexes);
            }
            _ => self.engine.read_blocks(token, volume, &extents),
        }
        self.reads.insert(token, (self.get_state()[&volume].clone(), query));
    }

    pub fn drive(&mut self) {
        self.engine.drive(&mut self.disk, self.now);
        while let Some((token, result)) = self.engine.poll_read() {
            let (expected, query) = self.reads.remove(&token).unwrap();
            assert!(
                expected.matches_read(&query, &result, self.may_lose_blocks),
                "wrong result for {query:?}"
            );
        }
    }

    #[track_caller]
    pub fn run_until(&mut self, condition: impl Fn(&Engine) -> bool) {
        self.drive();
        while !condition(&self.engine) {
            assert!(self.engine.has_running_operations(), "{:?}", self.engine.get_health());
            self.disk.wait_for_completion();
            self.drive();
        }
    }

    pub fn complete_operations(&mut self) {
        self.run_until(|engine| !engine.has_running_operations());
        assert!(
            self.reads.is_empty() || matches!(self.engine.get_health(), StoreHealth::Failed(_))
        );
    }

    /// Lets the idle timeout or the retry interval pass, and completes the resulting checkpoint.
    pub fn run_checkpoint(&mut self) {
        self.complete_operations();
        self.now += self.config.idle_timeout;
        self.complete_operations();
    }

    /// Requires that no read from `start_read` is running.
    pub fn read_blocks(&mut self, volume: VolumeId, extent: Extent) -> ReadResult {
        self.engine.read_blocks(ReadToken(u64::MAX), volume, &[extent]);
        self.wait_for_read()
    }

    /// Requires that no read from `start_read` is running.
    pub fn read_checksums(&mut self, volume: VolumeId, extent: Extent) -> ReadResult {
        self.engine.read_checksums(ReadToken(u64::MAX), volume, &[extent]);
        self.wait_for_read()
    }

    pub fn list_corrupt_blocks(&mut self, volume: VolumeId, extents: &[Extent]) -> Vec<u64> {
        self.engine.read_blocks(ReadToken(u64::MAX), volume, extents);
        let ReadResult::Blocks { corrupt_blocks, .. } = self.wait_for_read() else {
            panic!("a read of blocks returned checksums");
        };
        corrupt_blocks
    }

    pub fn list_lost_checksums(&mut self, volume: VolumeId, extent: Extent) -> Vec<u64> {
        let ReadResult::Checksums(checksums) = self.read_checksums(volume, extent) else {
            panic!("a read of checksums returned blocks");
        };
        let entries = extent.to_range().zip(checksums.iter());
        entries
            .filter(|(_, checksum)| *checksum == Checksum::LOST)
            .map(|(block, _)| block)
            .collect()
    }

    pub fn wait_for_read(&mut self) -> ReadResult {
        loop {
            self.engine.drive(&mut self.disk, self.now);
            match self.engine.poll_read() {
                Some((_, result)) => return result,
                None => self.disk.wait_for_completion(),
            }
        }
    }

    /// Returns `expected` without the unlogged installs that a crash has undone or torn.
    fn undo_installs(&mut self, expected: &Arc<ModelReplica>) -> Arc<ModelReplica> {
        let (volume, mut undone) = (expected.replica.volume.id, expected.clone());
        if self.engine.get_replica(volume) != Some(&expected.replica) {
            return undone;
        }
        let (hasher, model) = (expected.build_hasher(), Arc::make_mut(&mut undone));
        for (&block, replaced) in &expected.replaced_blocks {
            let result = self.read_checksums(volume, Extent::from_block(block));
            let ReadResult::Checksums(checksums) = result else { panic!("{result:?}") };
            let found = checksums.iter().next().unwrap();
            let can_tear = |old: &Option<Bytes>| {
                old.as_ref().is_none_or(|it| **it != ZERO_BLOCK && it != expected.get_block(block))
            };
            let mut earlier = replaced.iter().flatten();
            if let Some(data) = earlier.find(|it| hasher.compute_checksum(block, it) == found) {
                model.blocks.insert(block, data.clone());
                model.blocks.retain(|&other, _| other != block || found != Checksum::ZERO);
            } else if found == Checksum::LOST
                && !self.may_lose_blocks
                && replaced.iter().any(can_tear)
            {
                model.blocks.remove(&block);
                model.torn_blocks.insert(block);
            }
        }
        // A later recovery must find the same.
        model.replaced_blocks.clear();
        undone
    }

    pub fn matches_replica(&mut self, expected: &Arc<ModelReplica>) -> bool {
        let expected = self.undo_installs(expected);
        let (volume, extent) = (expected.replica.volume.id, expected.get_whole_extent());
        if self.engine.get_replica(volume) != Some(&expected.replica) {
            return false;
        }
        let extents = match extent.block_count {
            ..=20_000 => vec![extent],
            _ => Extent::merge_blocks(expected.written_blocks.iter().copied()),
        };
        let (token, level) = (ReadToken(u64::MAX), DigestLevel::Group);
        let groups = 0..extent.block_count.div_ceil(level.get_block_count());
        self.engine.read_blocks(token, volume, &extents);
        let blocks = self.wait_for_read();
        self.engine.read_digests(token, volume, level, groups.clone());
        let digests = self.wait_for_read();
        expected.matches_read(&Query::Extents(extents), &blocks, self.may_lose_blocks)
            && expected.matches_read(&Query::Digests(level, groups), &digests, self.may_lose_blocks)
    }

    pub fn matches_state(&mut self, state: &ModelState) -> bool {
        self.find_matching_state(state).is_some()
    }

    fn find_matching_state(&mut self, state: &ModelState) -> Option<ModelState> {
        if !self.engine.list_replicas().eq(state.values().map(|expected| &expected.replica)) {
            return None;
        }
        let state: ModelState =
            state.iter().map(|(&id, it)| (id, self.undo_installs(it))).collect();
        state.values().all(|expected| self.matches_replica(expected)).then_some(state)
    }

    /// Shuts down, and compares each raw image with the model.
    pub fn verify_shutdown(&mut self) {
        self.complete_operations();
        self.engine.shut_down(&mut self.disk).unwrap();
        let lengths = self.disk.list_files().unwrap();
        let state = self.get_state().clone();
        assert_eq!(lengths.len(), 5 + 2 * state.len(), "files: {lengths:?}");
        for (&volume, expected) in &state {
            let (file, size_bytes) = (FileId::Image(volume), expected.replica.volume.size_bytes);
            assert!(lengths[&file] >= size_bytes);
            let image = self.disk.execute_operation(Operation::Read { file, range: 0..size_bytes });
            for (block, data) in (0..).zip(image.unwrap().chunks(BLOCK_BYTES)) {
                let is_torn = expected.torn_blocks.contains(&block);
                assert!(
                    is_torn || data == expected.get_block(block),
                    "wrong block {block} in {file}"
                );
            }
        }
    }

    fn push_state(&mut self) -> &mut ModelState {
        self.history.push(self.get_state().clone());
        self.history.last_mut().unwrap()
    }
}

impl TestStore {
    /// An odd `seed` enables unlogged installs.
    pub fn format(seed: u64) -> Self {
        println!("seed {seed}");
        let config = build_small_config();
        let config = if seed % 2 == 1 { enable_unlogged_installs(config) } else { config };
        Self::open(SimulatedDisk::new(seed), config, seed)
    }

    /// Returns a copy of the disk after a power loss, or after a kill of the process.
    pub fn crash_copy(&mut self) -> SimulatedDisk {
        let mut disk = self.disk.clone();
        disk.set_seed(self.random.u64(..));
        disk.faults = Default::default();
        if self.random.u8(0..3) == 0 {
            disk.kill_process()
        } else {
            disk.cut_power()
        }
        disk
    }

    /// Crashes a copy of this store, and returns it after a verified recovery.
    #[track_caller]
    pub fn recover_copy(&mut self) -> Self {
        let (disk, seed) = (self.crash_copy(), self.random.u64(..));
        let store = Self::open(disk, self.config.clone(), seed);
        Self { may_lose_blocks: self.may_lose_blocks, ..store }
            .adopt_candidate(self.get_candidates())
    }
}
