//! Measures the storage engine without a network: one thread and one data directory per node.
//!
//! `cargo run --release -p mirrorvol-storage --example storage_bench -- --directory DIR`

mod eviction;
mod target;
mod usage;

use std::{
    collections::VecDeque,
    error::Error,
    iter::repeat_n,
    path::PathBuf,
    sync::Barrier,
    time::{Duration, Instant},
};

use clap::{Parser, ValueEnum};
use fastrand::Rng;
use hdrhistogram::Histogram;
use mirrorvol_core::block::{BLOCK_BYTES, Extent, MAX_MESSAGE_BLOCKS};
use mirrorvol_storage::{Backend, FileDisk, StorageConfig};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::{
    eviction::Evictor,
    target::{EngineTarget, InPlaceTarget, Target},
    usage::Usage,
};

type BenchResult<T> = Result<T, Box<dyn Error + Send + Sync>>;

/// Block counts, each with its percentage.
const MIXED_SIZES: [(u64, u8); 6] = [(1, 50), (2, 15), (4, 10), (8, 5), (16, 12), (32, 8)];

#[derive(Clone, Copy, ValueEnum)]
enum Pattern {
    Uniform,
    /// A Zipf distribution with exponent 1, scattered over each volume.
    Zipf,
    Sequential,
}

#[derive(Parser)]
struct Options {
    /// Temporary data directories are created here.
    #[arg(long)]
    directory: PathBuf,
    #[arg(long, default_value_t = 3)]
    node_count: usize,
    #[arg(long, default_value_t = 8)]
    volume_count: u64,
    #[arg(long, default_value_t = 1024)]
    volume_mib: u64,
    /// Writes every block before the measurement.
    #[arg(long)]
    prefill: bool,
    #[arg(long, value_enum, default_value_t = Pattern::Uniform)]
    pattern: Pattern,
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..=MAX_MESSAGE_BLOCKS))]
    write_blocks: u64,
    /// Draws each write's size from those of `mirrorvol bench --preset cloud`.
    #[arg(long, conflicts_with = "write_blocks")]
    mixed_sizes: bool,
    /// The most unfinished writes per node.
    #[arg(long, default_value_t = 128)]
    depth: usize,
    /// Poisson arrivals per second per node, with latency from the scheduled time. Default: closed loop.
    #[arg(long)]
    rate: Option<u32>,
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    /// Runs before the measurement, so that it starts with a checkpoint in progress.
    #[arg(long, default_value_t = 2)]
    warmup_seconds: u64,
    #[arg(long, default_value = "auto")]
    backend: Backend,
    #[arg(long, default_value_t = StorageConfig::default().log_bytes >> 20)]
    log_mib: u64,
    #[arg(long, default_value_t = StorageConfig::default().overlay_bytes >> 20)]
    overlay_mib: u64,
    #[arg(long, default_value_t = StorageConfig::default().table_backlog_bytes >> 10)]
    table_backlog_kib: u64,
    #[arg(long, default_value_t = StorageConfig::default().table_cache_bytes >> 10)]
    table_cache_kib: u64,
    #[arg(long, default_value_t = StorageConfig::default().commit_depth)]
    commit_depth: usize,
    #[arg(long, default_value_t = StorageConfig::default().apply_window_bytes >> 10)]
    apply_window_kib: u64,
    /// Measures in-place writes behind a synchronous bitmap instead of the engine.
    #[arg(long)]
    in_place: bool,
    /// Stores the blocks as the target of a resync does.
    #[arg(long)]
    install: bool,
    /// After the writes, measures verified reads of the same pattern and depth for as long.
    #[arg(long, conflicts_with = "in_place")]
    read: bool,
    /// Evicts the checksum tables and the index from the page cache 50 times per second.
    #[arg(long)]
    cold: bool,
}

impl Options {
    fn get_block_count(&self) -> u64 {
        (self.volume_mib << 20) / BLOCK_BYTES as u64
    }

    /// Returns the volume index and the extent of write number `index`.
    fn choose_extent(&self, index: u64, random: &mut Rng) -> (u64, Extent) {
        let block_count = self.choose_block_count(random);
        let slot_count = self.get_block_count() / block_count;
        let slot = match self.pattern {
            Pattern::Uniform => random.u64(0..slot_count),
            Pattern::Zipf => (slot_count as f64).powf(random.f64()) as u64 * 2_654_435_761,
            Pattern::Sequential => index / self.volume_count,
        };
        let first_block = slot % slot_count * block_count;
        (index % self.volume_count, Extent { first_block, block_count })
    }

    fn choose_block_count(&self, random: &mut Rng) -> u64 {
        let mut sizes =
            MIXED_SIZES.iter().flat_map(|&(count, share)| repeat_n(count, share.into()));
        sizes.nth(random.usize(0..100)).filter(|_| self.mixed_sizes).unwrap_or(self.write_blocks)
    }

    /// Returns the time between two writes of an open loop.
    fn choose_interval(&self, random: &mut Rng) -> Option<Duration> {
        Some(Duration::from_secs_f64(-(1.0 - random.f64()).ln() / f64::from(self.rate?)))
    }
}

fn wait_for_disk(disk: &FileDisk, timeout: Duration) -> BenchResult<()> {
    let (notifier, timeout) = (disk.get_notifier(), Timespec::try_from(timeout)?);
    rustix::io::retry_on_intr(|| {
        poll(&mut [PollFd::new(&notifier, PollFlags::IN)], Some(&timeout))
    })?;
    // This resets the counter, and fails after a timeout.
    let _ = rustix::io::read(&notifier, &mut [0; 8]);
    Ok(())
}

fn prefill_volumes(
    options: &Options,
    target: &mut dyn Target,
    disk: &mut FileDisk,
) -> BenchResult<()> {
    for first_block in (0..options.get_block_count()).step_by(MAX_MESSAGE_BLOCKS as usize) {
        for volume_index in 0..options.volume_count {
            while !target.has_capacity() {
                wait_for_disk(disk, Duration::from_millis(1))?;
                target.drive(disk)?;
            }
            target
                .begin_write(volume_index, Extent { first_block, block_count: MAX_MESSAGE_BLOCKS });
            target.drive(disk)?;
        }
    }
    Ok(())
}

/// Returns the latencies in microseconds and the written blocks of each measured second.
fn run_node(options: &Options, barrier: &Barrier) -> BenchResult<Vec<(Histogram<u64>, u64)>> {
    let directory = tempfile::tempdir_in(&options.directory)?;
    let mut disk = FileDisk::open(directory.path(), options.backend)?;
    let mut target: Box<dyn Target> = match options.in_place {
        true => Box::new(InPlaceTarget::new(options, &mut disk)?),
        false => Box::new(EngineTarget::new(options, &mut disk)?),
    };
    if options.prefill {
        prefill_volumes(options, &mut *target, &mut disk)?;
    }
    let _evictor = options.cold.then(|| Evictor::start(directory.path().into()));
    barrier.wait();

    let mut histograms =
        vec![(Histogram::new(3)?, 0); (options.warmup_seconds + options.seconds) as usize];
    let (origin, mut random, mut write_count) = (Instant::now(), Rng::new(), 0);
    let mut start_times = VecDeque::new();
    let mut due_time = options.choose_interval(&mut random);
    while let Some((histogram, block_count)) =
        histograms.get_mut(origin.elapsed().as_secs() as usize)
    {
        let old_count = write_count;
        let now = origin.elapsed();
        while start_times.len() < options.depth
            && target.has_capacity()
            && due_time.is_none_or(|due_time| due_time <= now)
        {
            let (volume_index, extent) = options.choose_extent(write_count, &mut random);
            let number = target.begin_write(volume_index, extent);
            start_times.push_back((number, due_time.unwrap_or(now)));
            due_time = due_time.zip(options.choose_interval(&mut random)).map(|it| it.0 + it.1);
            *block_count += extent.block_count;
            write_count += 1;
        }
        let has_changed = target.drive(&mut disk)?;
        let (durable_number, now) = (target.get_durable_number(), origin.elapsed());
        while let Some((_, start_time)) =
            start_times.pop_front_if(|(number, _)| *number <= durable_number)
        {
            histogram.record((now - start_time).as_micros() as u64)?;
        }
        if !has_changed && write_count == old_count {
            let can_write = start_times.len() < options.depth && target.has_capacity();
            let timeout = due_time.filter(|_| can_write).map(|time| time.saturating_sub(now));
            let timeouts = timeout.into_iter().chain(target.get_timeout());
            wait_for_disk(&disk, timeouts.fold(Duration::from_millis(100), Duration::min))?;
        }
    }
    // Deleting one node's files would disturb the other nodes' last second.
    barrier.wait();
    target.verify_content(&mut disk)?;
    if options.read {
        target.measure_reads(options, &mut disk)?;
    }
    Ok(histograms.split_off(options.warmup_seconds as usize))
}

fn main() -> BenchResult<()> {
    let options = Options::parse();
    let barrier = Barrier::new(options.node_count + 1);
    let (seconds, [start, end]): (Vec<_>, _) = std::thread::scope(|scope| {
        // The other nodes would wait at the barrier forever.
        let run_or_exit = || {
            run_node(&options, &barrier).unwrap_or_else(|error| {
                eprintln!("benchmark failed: {error}");
                std::process::exit(1)
            })
        };
        let threads: Vec<_> = (0..options.node_count).map(|_| scope.spawn(run_or_exit)).collect();
        barrier.wait();
        let usages = [options.warmup_seconds, options.seconds].map(|seconds| {
            std::thread::sleep(Duration::from_secs(seconds));
            Usage::measure_usage(&options.directory)
        });
        barrier.wait();
        (
            threads
                .into_iter()
                .flat_map(|thread| thread.join().expect("a node panicked"))
                .collect(),
            usages,
        )
    });
    let (seconds, block_counts): (Vec<Histogram<u64>>, Vec<u64>) = seconds.into_iter().unzip();
    let block_count: u64 = block_counts.iter().sum();
    let mut total = Histogram::<u64>::new(3)?;
    seconds.iter().try_for_each(|second| total.add(second))?;
    let rate = total.len() / seconds.len() as u64;
    println!(
        "per node: {rate} writes/s, {} MiB/s, slowest second {}; \
         latency in us: p50 {}, p99 {}, p99.9 {}, worst second's p99 {}",
        (block_count * BLOCK_BYTES as u64 / seconds.len() as u64) >> 20,
        seconds.iter().map(Histogram::len).min().unwrap_or(0),
        total.value_at_quantile(0.5),
        total.value_at_quantile(0.99),
        total.value_at_quantile(0.999),
        seconds.iter().map(|second| second.value_at_quantile(0.99)).max().unwrap_or(0),
    );
    let mut merged = vec![Histogram::<u64>::new(3)?; options.seconds as usize];
    for (index, second) in seconds.iter().enumerate() {
        merged[index % options.seconds as usize].add(second)?;
    }
    let quantiles: Vec<_> = merged.iter().map(|second| second.value_at_quantile(0.99)).collect();
    println!("p99 of all nodes in each second: {quantiles:?}");
    let (start, end) = (start?, end?);
    println!("per block: {}", end.format_increase(&start, block_count));
    println!("per write: {}", end.format_increase(&start, total.len()));
    Ok(())
}
