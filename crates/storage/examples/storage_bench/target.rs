//! The two designs that the benchmark compares.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::{Buf, Bytes};
use fastrand::Rng;
use hdrhistogram::Histogram;
use mirrorvol_core::{
    bitmap::REGION_BLOCKS,
    block::{BLOCK_BYTES, BlockHasher, Blocks, ChecksumKey, Extent, MAX_MESSAGE_BLOCKS},
    counter::Sequence,
    format::{ActiveFormat, Format},
    id::{ClusterId, InstanceId, VolumeId},
    replica::{Content, Replica, ReplicaRecord, VolumeDescriptor, VolumeLabel, Write},
    store::{ReadResult, ReadToken, Store, StoreHealth},
};
use mirrorvol_storage::{
    Disk, Engine, FileDisk, FileId, NodeIdentity, Operation, OperationId, Segment, StorageConfig,
};

use crate::{BenchResult, Options, usage::Usage};

const CHECKSUM_KEY: ChecksumKey = ChecksumKey(1);
/// One in this many blocks is read back after the run.
const SAMPLE_INTERVAL: u64 = 257;

pub trait Target {
    fn has_capacity(&self) -> bool;
    /// Returns the write's number. Numbers increase.
    fn begin_write(&mut self, volume_index: u64, extent: Extent) -> u64;
    /// Returns whether anything completed.
    fn drive(&mut self, disk: &mut FileDisk) -> BenchResult<bool>;
    /// Returns the number up to which all writes are durable.
    fn get_durable_number(&self) -> u64;
    /// Returns how soon `drive` is due without a completion.
    fn get_timeout(&self) -> Option<Duration> {
        None
    }
    fn verify_content(&mut self, _disk: &mut FileDisk) -> BenchResult<()> {
        Ok(())
    }
    /// Prints the result.
    fn measure_reads(&mut self, _options: &Options, _disk: &mut FileDisk) -> BenchResult<()> {
        Ok(())
    }
}

/// Incompressible data, of which each write takes a random window.
struct DataSource {
    pool: Bytes,
    random: Rng,
}

impl DataSource {
    fn new() -> Self {
        let (mut pool, mut random) = (vec![0; 8 << 20], Rng::new());
        random.fill(&mut pool);
        let mut pool = Bytes::from(pool);
        pool.advance(pool.as_ptr().addr().wrapping_neg() % BLOCK_BYTES);
        Self { pool, random }
    }

    fn take_blocks(&mut self, block_count: u64, alignment: usize) -> Bytes {
        let limit = self.pool.len() - MAX_MESSAGE_BLOCKS as usize * BLOCK_BYTES;
        let start = self.random.usize(0..limit / alignment) * alignment;
        self.pool.slice(start..start + block_count as usize * BLOCK_BYTES)
    }
}

pub struct EngineTarget {
    engine: Engine,
    origin: Instant,
    is_resyncing: bool,
    hasher: BlockHasher,
    source: DataSource,
    /// The latest data of the blocks whose index is a multiple of `SAMPLE_INTERVAL`.
    samples: BTreeMap<(VolumeId, u64), Bytes>,
}

impl EngineTarget {
    pub fn new(options: &Options, disk: &mut FileDisk) -> BenchResult<Self> {
        let config = StorageConfig {
            log_bytes: options.log_mib << 20,
            overlay_bytes: options.overlay_mib << 20,
            table_backlog_bytes: options.table_backlog_kib << 10,
            table_cache_bytes: options.table_cache_kib << 10,
            commit_depth: options.commit_depth,
            apply_window_bytes: options.apply_window_kib << 10,
            active_format: ActiveFormat::new(Format::NEWEST),
            ..StorageConfig::default()
        };
        let identity = NodeIdentity { cluster: ClusterId(1), node: "bench".parse()? };
        let (mut engine, _) = Engine::open(disk, config, &identity, fastrand::u128(..))?;
        for id in (0..options.volume_count).map(VolumeId) {
            let volume = VolumeDescriptor::new(id, options.volume_mib << 20, CHECKSUM_KEY);
            let label = VolumeLabel::new("bench".parse()?, 2);
            engine.create_replica(Replica::new(volume, label, InstanceId(1)));
            if options.install {
                engine.append_record(
                    id,
                    ReplicaRecord::BeginResync { stream_start: Sequence::ZERO, generation: None },
                );
            }
        }
        let (hasher, source) = (BlockHasher::new(CHECKSUM_KEY), DataSource::new());
        Ok(Self {
            engine,
            origin: Instant::now(),
            is_resyncing: options.install,
            hasher,
            source,
            samples: BTreeMap::new(),
        })
    }
}

impl Target for EngineTarget {
    fn has_capacity(&self) -> bool {
        if self.is_resyncing {
            self.engine.has_background_capacity()
        } else {
            self.engine.has_capacity()
        }
    }

    fn begin_write(&mut self, volume_index: u64, extent: Extent) -> u64 {
        let (volume, data) =
            (VolumeId(volume_index), self.source.take_blocks(extent.block_count, 1));
        for (index, block) in
            extent.to_range().enumerate().filter(|(_, block)| block % SAMPLE_INTERVAL == 0)
        {
            self.samples.insert(
                (volume, block),
                data.slice(index * BLOCK_BYTES..(index + 1) * BLOCK_BYTES),
            );
        }
        let acked_sequence = self
            .engine
            .get_replica(volume)
            .map_or(Sequence::ZERO, |replica| replica.stream_sequence);
        let blocks = Blocks::from_data(&self.hasher, extent.first_block, data);
        let record = if self.is_resyncing {
            ReplicaRecord::Install { extents: vec![extent], blocks }
        } else {
            let write = Write {
                sequence: acked_sequence.get_next(),
                extent,
                content: Content::Data(blocks),
            };
            ReplicaRecord::Write { write: Arc::new(write), acked_sequence }
        };
        self.engine.append_record(volume, record);
        self.engine.get_appended_index().0
    }

    fn drive(&mut self, disk: &mut FileDisk) -> BenchResult<bool> {
        let has_changed = self.engine.drive(disk, self.origin.elapsed());
        match self.engine.get_health() {
            StoreHealth::Ready => Ok(has_changed),
            health => Err(format!("the store is {health:?}").into()),
        }
    }

    fn get_durable_number(&self) -> u64 {
        self.engine.get_durable_index().0
    }

    fn get_timeout(&self) -> Option<Duration> {
        Some(self.engine.get_deadline()?.saturating_sub(self.origin.elapsed()))
    }

    fn measure_reads(&mut self, options: &Options, disk: &mut FileDisk) -> BenchResult<()> {
        // The last checkpoint must not compete with the reads.
        self.engine.shut_down(disk)?;
        let (mut histogram, mut random, mut read_count) =
            (Histogram::<u64>::new(3)?, Rng::new(), 0);
        let (start_usage, origin) = (Usage::measure_usage(&options.directory)?, Instant::now());
        let get_micros = || origin.elapsed().as_micros() as u64;
        while origin.elapsed().as_secs() < options.seconds {
            while read_count - histogram.len() < options.depth as u64 {
                let (volume_index, extent) = options.choose_extent(read_count, &mut random);
                self.engine.read_blocks(ReadToken(get_micros()), VolumeId(volume_index), &[extent]);
                read_count += 1;
            }
            let old_count = histogram.len();
            self.drive(disk)?;
            while let Some((ReadToken(start_micros), result)) = self.engine.poll_read() {
                if !matches!(result, ReadResult::Blocks { corrupt_blocks, .. } if corrupt_blocks.is_empty())
                {
                    return Err("a read found a corrupt block".into());
                }
                histogram.record(get_micros() - start_micros)?;
            }
            if histogram.len() == old_count {
                disk.wait_for_completion();
            }
        }
        println!(
            "{} reads/s; latency in us: p50 {}, p99 {}; per read: {}",
            histogram.len() / options.seconds,
            histogram.value_at_quantile(0.5),
            histogram.value_at_quantile(0.99),
            Usage::measure_usage(&options.directory)?
                .format_increase(&start_usage, histogram.len())
        );
        Ok(())
    }

    fn verify_content(&mut self, disk: &mut FileDisk) -> BenchResult<()> {
        for ((volume, block), expected) in std::mem::take(&mut self.samples) {
            self.engine.read_blocks(ReadToken(0), volume, &[Extent::from_block(block)]);
            let result = loop {
                self.drive(disk)?;
                match self.engine.poll_read() {
                    Some((_, result)) => break result,
                    None => disk.wait_for_completion(),
                }
            };
            if !matches!(result, ReadResult::Blocks { blocks, corrupt_blocks, .. }
                if corrupt_blocks.is_empty() && blocks.data == expected)
            {
                return Err(format!("wrong data in block {block} of volume {volume}").into());
            }
        }
        Ok(())
    }
}

/// A synchronous bitmap write for a clean region, then a synchronous write to the image. It stores
/// no checksums or position and never clears a bit, so it is an upper bound for that design.
pub struct InPlaceTarget {
    source: DataSource,
    dirty_regions: BTreeSet<(u64, u64)>,
    /// Image writes that wait for the next bitmap write, and for the running one.
    waiting_writes: Vec<(OperationId, Operation)>,
    blocked_writes: Vec<(OperationId, Operation)>,
    ready_writes: Vec<(OperationId, Operation)>,
    unfinished_numbers: BTreeSet<usize>,
    last_number: usize,
}

const BITMAP_WRITE: OperationId = OperationId(0);

fn build_durable_write(file: FileId, offset: u64, data: Bytes) -> Operation {
    Operation::Write { file, segments: vec![Segment::from_buffer(offset, data)], is_durable: true }
}

impl InPlaceTarget {
    pub fn new(options: &Options, disk: &mut FileDisk) -> BenchResult<Self> {
        let images = (0..options.volume_count)
            .map(|id| (FileId::Image(VolumeId(id)), options.volume_mib << 20));
        for (file, length) in images.chain([(FileId::Log, 0)]) {
            disk.execute_operation(Operation::SetLength { file, length, discard: true })?;
        }
        Ok(Self {
            source: DataSource::new(),
            dirty_regions: BTreeSet::new(),
            waiting_writes: Vec::new(),
            blocked_writes: Vec::new(),
            ready_writes: Vec::new(),
            unfinished_numbers: BTreeSet::new(),
            last_number: 0,
        })
    }
}

impl Target for InPlaceTarget {
    fn has_capacity(&self) -> bool {
        self.unfinished_numbers.len() < 128
    }

    fn begin_write(&mut self, volume_index: u64, extent: Extent) -> u64 {
        self.last_number += 1;
        self.unfinished_numbers.insert(self.last_number);
        let (file, offset) =
            (FileId::Image(VolumeId(volume_index)), extent.first_block * BLOCK_BYTES as u64);
        let write = build_durable_write(
            file,
            offset,
            self.source.take_blocks(extent.block_count, BLOCK_BYTES),
        );
        let is_clean =
            self.dirty_regions.insert((volume_index, extent.first_block / REGION_BLOCKS));
        let queue = if is_clean { &mut self.waiting_writes } else { &mut self.ready_writes };
        queue.push((OperationId(self.last_number), write));
        self.last_number as u64
    }

    fn drive(&mut self, disk: &mut FileDisk) -> BenchResult<bool> {
        let mut completions = Vec::new();
        disk.take_completions(&mut completions);
        for completion in &completions {
            completion.result.clone()?;
            if completion.id == BITMAP_WRITE {
                self.ready_writes.append(&mut self.blocked_writes);
            }
            self.unfinished_numbers.remove(&completion.id.0);
        }
        if self.blocked_writes.is_empty() && !self.waiting_writes.is_empty() {
            self.blocked_writes.append(&mut self.waiting_writes);
            let page = self.source.take_blocks(1, BLOCK_BYTES);
            self.ready_writes.push((BITMAP_WRITE, build_durable_write(FileId::Log, 0, page)));
        }
        disk.submit_operations(self.ready_writes.drain(..));
        Ok(!completions.is_empty())
    }

    fn get_durable_number(&self) -> u64 {
        self.unfinished_numbers.first().map_or(self.last_number, |number| number - 1) as u64
    }
}
