//! A node's disk, and the driver that joins it to the storage engine.

use std::{collections::BTreeSet, time::Duration};

use mirrorvol_core::{
    block::{BLOCK_BYTES, Blocks, Extent, iterate_blocks},
    id::{ClusterId, VolumeId},
    store::{ReadResult, ReadToken, Store},
};
use mirrorvol_storage::{
    Disk, DiskError, Engine, FileId, NodeIdentity, OpenError, Operation, RecoveryReport,
    SimulatedDisk, StorageConfig,
};

use super::{Simulation, Step};
use crate::{
    cluster::Process,
    content::{BLOCK_SECTORS, SECTOR_BYTES, Stamp, list_unreadable_blocks},
    naming::{NodeIndex, VolumeIndex, get_node_name},
    oracle::ReplicaSnapshot,
    violation::{CheckResult, ensure, fail},
};

/// What makes one node slower than the others.
#[derive(Clone, Copy, Debug, Default)]
pub struct NodeDelay {
    /// Added to each disk operation.
    pub disk: Duration,
    /// Added to each request that the node receives.
    pub link: Duration,
    /// The least time between two requests of one connection, which limits its throughput.
    pub message_interval: Duration,
}

impl NodeDelay {
    pub fn from_disk(disk: Duration) -> Self {
        Self { disk, ..Self::default() }
    }

    pub fn from_message_interval(message_interval: Duration) -> Self {
        Self { message_interval, ..Self::default() }
    }

    pub fn from_link(link: Duration) -> Self {
        Self { link, ..Self::default() }
    }
}

/// The default size of each node's file system.
pub const DISK_BYTES: u64 = 16 << 20;
const WATERMARK_BYTES: u64 = 2 * BLOCK_BYTES as u64;

pub(super) fn create_disk(seed: u64, size_bytes: u64) -> SimulatedDisk {
    let mut disk = SimulatedDisk::new(seed);
    disk.set_size(size_bytes);
    disk
}

pub(super) struct Machine {
    pub disk: SimulatedDisk,
    /// An earlier copy of the disk.
    pub backup: Option<SimulatedDisk>,
    pub is_disk_hung: bool,
    pub are_writes_hung: bool,
    /// A fault may have taken the space of the reserve file, or prevented its allocation.
    pub has_lost_reserve: bool,
    /// No node has started on this disk yet, so formatting it may need space.
    pub is_disk_new: bool,
    pub delay: NodeDelay,
    /// Another program has taken a part of the free space.
    pub has_foreign_data: bool,
    /// The damage of these counts as a data loss when the process ends.
    pub damaged_files: BTreeSet<FileId>,
    /// A fault has damaged a file since the last start, so a recovery may have to allocate space.
    pub has_unrecovered_damage: bool,
    /// A fault has affected the watermark since the last start.
    pub has_damaged_watermark: bool,
    /// The stamps on `disk` and `backup` at the first start after each such fault. They may name
    /// checkpoints that the node's log and watermark have lost.
    abandoned_stamps: BTreeSet<Vec<u8>>,
    /// The pending disk operations that have a step to complete them.
    scheduled_operation_count: usize,
    /// A delivery is parked until the node accepts requests again.
    pub has_backpressure: bool,
}

impl Machine {
    pub fn new(seed: u64) -> Self {
        Self {
            disk: create_disk(seed, DISK_BYTES),
            backup: None,
            is_disk_hung: false,
            are_writes_hung: false,
            has_lost_reserve: false,
            is_disk_new: true,
            delay: NodeDelay::default(),
            has_foreign_data: false,
            damaged_files: BTreeSet::new(),
            has_unrecovered_damage: false,
            has_damaged_watermark: false,
            abandoned_stamps: BTreeSet::new(),
            scheduled_operation_count: 0,
            has_backpressure: false,
        }
    }

    /// Returns whether `file` in `backup` may have the stamp of an abandoned checkpoint.
    pub fn has_abandoned_stamp(&self, backup: &SimulatedDisk, file: FileId) -> bool {
        let mut stamps = backup.iterate_stamps(file);
        stamps.any(|stamp| self.has_damaged_watermark || self.abandoned_stamps.contains(&stamp))
    }

    fn record_recovery(&mut self) {
        (self.is_disk_new, self.has_unrecovered_damage) = (false, false);
        if std::mem::take(&mut self.has_damaged_watermark) {
            for disk in self.backup.iter_mut().chain([&mut self.disk]) {
                for file in disk.list_files().expect("listing cannot fail").into_keys() {
                    self.abandoned_stamps.extend(disk.iterate_stamps(file));
                }
            }
        }
    }

    /// Returns whether a recovery must create the log or the watermark again, and neither the free
    /// space nor the reserve file can hold them.
    fn lacks_space_for_lost_files(&self, log_bytes: u64) -> bool {
        let count_missing_bytes =
            |file, length: u64| length.saturating_sub(self.disk.get_allocated_bytes(file));
        count_missing_bytes(FileId::Log, log_bytes)
            + count_missing_bytes(FileId::Watermark, WATERMARK_BYTES)
            > self.disk.get_available_bytes() + self.disk.get_reserve_bytes()
    }

    /// Returns whether `error` is a write to the index that found no space, even in the reserve file.
    fn lacks_index_space(&self, error: &OpenError) -> bool {
        self.disk.get_reserve_bytes() == 0
            && matches!(error, OpenError::Disk { operation, error: DiskError::NoSpace }
                if *operation == format!("write to {}", FileId::Index))
    }

    /// Returns whether `error` is a lack of space to replace a damaged file, after a fault has taken
    /// the whole reserve file.
    fn lacks_space_for_damaged_files(&self, error: &OpenError) -> bool {
        self.has_unrecovered_damage
            && self.has_lost_reserve
            && self.disk.get_reserve_bytes() == 0
            && matches!(error, OpenError::Disk { error: DiskError::NoSpace, .. })
    }

    fn find_pending_read(&self) -> Option<usize> {
        let mut operations = self.disk.list_pending_operations();
        operations.position(|it| matches!(it, Operation::Read { .. }))
    }

    pub fn is_completion_blocked(&self) -> bool {
        self.is_disk_hung || (self.are_writes_hung && self.find_pending_read().is_none())
    }

    pub fn complete_operation(&mut self) {
        self.scheduled_operation_count -= 1;
        match self.are_writes_hung.then(|| self.find_pending_read()).flatten() {
            Some(index) => self.disk.complete_operation(index),
            None => _ = self.disk.complete_random_operation(),
        }
    }
}

fn open_engine(
    disk: &mut SimulatedDisk,
    node: NodeIndex,
    config: &StorageConfig,
    seed: u128,
) -> Result<(Engine, RecoveryReport), OpenError> {
    let identity = NodeIdentity { cluster: ClusterId(1), node: get_node_name(node) };
    Engine::open(disk, config.clone(), &identity, seed)
}

/// Returns the content and the corrupt blocks of `extents`, from an engine that no `Node` uses.
fn read_blocks(
    engine: &mut Engine,
    disk: &mut SimulatedDisk,
    volume: VolumeId,
    extents: &[Extent],
    now: Duration,
) -> Option<(Blocks, Vec<u64>)> {
    engine.read_blocks(ReadToken(0), volume, extents);
    while engine.drive(disk, now) || disk.get_pending_count() > 0 {
        disk.complete_all_operations();
    }
    match engine.poll_read()? {
        (_, ReadResult::Blocks { blocks, corrupt_blocks, .. }) => Some((blocks, corrupt_blocks)),
        _ => None,
    }
}

impl Simulation {
    /// Runs the node and its storage engine until neither can proceed.
    pub(super) fn drive_node(&mut self, node: NodeIndex) -> CheckResult {
        let now = self.cluster.now;
        loop {
            self.cluster.flush_process(Process::Node(node))?;
            let Some(engine) = self.cluster.get_store_mut(node) else { return Ok(()) };
            if !engine.drive(&mut self.machines[node].disk, now) {
                break;
            }
        }
        self.check_reserved_space(node)?;
        self.update_space_shortage(node);
        while let machine = &mut self.machines[node]
            && machine.scheduled_operation_count < machine.disk.get_pending_count()
        {
            machine.scheduled_operation_count += 1;
            let time = now + machine.delay.disk + self.timing.disk.sample_delay(&mut self.rng);
            self.schedule_step(time, Step::CompleteDiskOperation(node));
        }
        let is_accepting = self.cluster.get_node(node).is_some_and(|node| node.can_accept());
        if is_accepting && std::mem::take(&mut self.machines[node].has_backpressure) {
            self.coverage.count_state("node: backpressure ended");
            self.unpark_steps();
        }
        Ok(())
    }

    /// Recovers the disk and starts the node, unless it is running or its disk prevents that.
    pub(super) fn start_node(&mut self, node: NodeIndex) -> CheckResult {
        let machine = &mut self.machines[node];
        if self.cluster.get_node(node).is_some() || machine.is_disk_hung {
            return Ok(());
        }
        // Injected errors end with the process, so that the oracle can read what the disk holds.
        let is_full = std::mem::take(&mut machine.disk.faults).is_full;
        machine.disk.faults.is_full = is_full;
        let lacks_space =
            machine.is_disk_new && machine.disk.get_available_bytes() < DISK_BYTES / 8;
        machine.has_lost_reserve |= lacks_space;
        let lacks_file_space = machine.lacks_space_for_lost_files(self.storage_config.log_bytes);
        let is_index_lost = machine.disk.get_allocated_bytes(FileId::Index) == 0;
        let mut engine =
            match open_engine(&mut machine.disk, node, &self.storage_config, self.rng.u128(..)) {
                Ok((engine, report)) => {
                    machine.record_recovery();
                    self.trace
                        .record_line(self.cluster.now, format_args!("node {node}: {report:?}"));
                    engine
                }
                Err(error) => {
                    let is_explained = is_full
                        || lacks_space
                        || lacks_file_space
                        || machine.lacks_space_for_damaged_files(&error)
                        || (is_index_lost && machine.lacks_index_space(&error));
                    ensure!(is_explained, LostDurableState, "node {node} does not start: {error}");
                    self.trace.record_line(self.cluster.now, format_args!("node {node}: {error}"));
                    self.coverage.count_state("node: refused to start");
                    return Ok(());
                }
            };
        let recovered = (0..self.cluster.get_volume_count())
            .map(|volume| self.read_replica(&mut engine, node, volume))
            .collect::<CheckResult<_>>()?;
        self.cluster.start_node(node, engine, recovered)?;
        self.drive_node(node)
    }

    pub(super) fn interrupt_recovery(&mut self, node: NodeIndex, operation_count: u64) {
        if self.cluster.get_node(node).is_some() {
            return;
        }
        let machine = &mut self.machines[node];
        machine.disk.faults.read_error_percent = 0;
        machine.disk.faults.remaining_operation_count = Some(operation_count);
        if open_engine(&mut machine.disk, node, &self.storage_config, self.rng.u128(..)).is_err() {
            self.coverage.count_state("node: recovery interrupted");
        }
        machine.disk.faults.remaining_operation_count = None;
        machine.disk.cut_power();
        self.record_silent_damage(node);
    }

    /// Applies the log. Each image must then be a raw copy of its replica.
    pub(super) fn shut_down_storage(&mut self, node: NodeIndex) -> CheckResult {
        self.drive_node(node)?;
        let disk = &mut self.machines[node].disk;
        if self.cluster.get_store_mut(node).is_none_or(|engine| engine.shut_down(disk).is_err()) {
            return Ok(());
        }
        self.record_silent_damage(node);
        let disk = &mut self.machines[node].disk;
        disk.faults.read_error_percent = 0;
        for volume in 0..self.cluster.get_volume_count() {
            let Some(replica) = self.cluster.get_replica(node, volume) else { continue };
            let oracle = self.cluster.get_oracle(volume);
            let extents = oracle.get_layout().list_extents(replica.volume.get_block_count());
            for block in
                iterate_blocks(&extents).filter(|&block| !oracle.may_be_corrupt(node, block))
            {
                let (file, offset) = (FileId::Image(replica.volume.id), block * BLOCK_BYTES as u64);
                let data = disk.execute_operation(Operation::Read {
                    file,
                    range: offset..offset + SECTOR_BYTES,
                });
                let actual = data.map(|data| Stamp::decode_sector(block * BLOCK_SECTORS, &data));
                let expected = oracle.get_stored_stamp(node, block);
                ensure!(
                    actual == Ok(expected),
                    ContentMismatch,
                    "block {block} of {file} on node {node} is {actual:?}, not {expected:?}"
                );
            }
        }
        self.coverage.count_state("node: raw images checked");
        Ok(())
    }

    /// Recovers a copy of the disk of `node`, and returns the tracked blocks that it cannot read.
    pub(super) fn probe_corrupt_blocks(
        &self,
        node: NodeIndex,
        volume: VolumeIndex,
    ) -> Option<Vec<u64>> {
        let layout = self.cluster.get_oracle(volume).get_layout();
        Some(self.probe_blocks(node, volume, |block_count| layout.list_extents(block_count))?.1)
    }

    /// Recovers a copy of the disk, and returns the blocks and the indexes of the corrupt ones.
    /// `list_extents` gets the replica's block count.
    pub fn probe_blocks(
        &self,
        node: NodeIndex,
        volume: VolumeIndex,
        list_extents: impl FnOnce(u64) -> Vec<Extent>,
    ) -> Option<(Blocks, Vec<u64>)> {
        let (mut disk, id) = (self.machines[node].disk.clone(), VolumeId(volume as u64));
        disk.faults = Default::default();
        disk.set_available_bytes(u64::MAX);
        disk.kill_process();
        let (mut engine, _) = open_engine(&mut disk, node, &self.storage_config, 0).ok()?;
        let block_count = engine.get_replica(id)?.volume.get_block_count();
        read_blocks(&mut engine, &mut disk, id, &list_extents(block_count), self.cluster.now)
    }

    /// Reads the tracked blocks through an engine that no `Node` uses yet.
    fn read_replica(
        &mut self,
        engine: &mut Engine,
        node: NodeIndex,
        volume: VolumeIndex,
    ) -> CheckResult<Option<ReplicaSnapshot>> {
        let Some(replica) = engine.get_replica(VolumeId(volume as u64)).cloned() else {
            self.cluster.get_oracle_mut(volume).record_unreadable_blocks(node, Default::default());
            return Ok(None);
        };
        let layout = self.cluster.get_oracle(volume).get_layout();
        let extents = layout.list_extents(replica.volume.get_block_count());
        let (disk, now) = (&mut self.machines[node].disk, self.cluster.now);
        let Some((blocks, corrupt_blocks)) =
            read_blocks(engine, disk, replica.volume.id, &extents, now)
        else {
            let health = engine.get_health();
            fail!(LostDurableState, "node {node} cannot read after its recovery: {health:?}");
        };
        let mut image = layout.create_image();
        layout.store_blocks(&mut image, iterate_blocks(&extents), &blocks);
        for &block in &corrupt_blocks {
            layout.fill_extent(&mut image, Extent::from_block(block), Stamp::UNREADABLE);
        }
        let unreadable_blocks =
            list_unreadable_blocks(replica.volume.checksum_key, &extents, &blocks);
        // `blocks` has no data for the checksum of zeros, so `unreadable_blocks` lacks those blocks.
        let stray_blocks =
            corrupt_blocks.into_iter().filter(|it| !unreadable_blocks.contains_key(it));
        let oracle = self.cluster.get_oracle_mut(volume);
        oracle.record_stray_blocks(node, stray_blocks.collect());
        oracle.record_unreadable_blocks(node, unreadable_blocks);
        Ok(Some(ReplicaSnapshot { replica, image }))
    }
}
