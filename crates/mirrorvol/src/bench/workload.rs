//! The options that describe traffic.

use std::time::Duration;

use anyhow::{Result, anyhow};
use mirrorvol_bench::{
    load::{Bursts, LoadConfig, Pattern},
    verifier::InitialContent,
};

use crate::cli::{parse_duration, parse_size};

/// In an open loop the depth only bounds memory, so it is far above a guest's.
const OPEN_LOOP_DEPTH: u32 = 1024;
/// KiB and weights, with a mean of 40 KiB.
const WRITEBACK_SIZES: [(u32, f64); 8] =
    [(4, 40.0), (8, 15.0), (16, 15.0), (32, 10.0), (64, 9.0), (128, 6.0), (256, 3.0), (512, 2.0)];

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Preset {
    /// 4 KiB writes, without skew or bursts
    Uniform,
    /// 80% writes of 4 to 128 KiB, Zipf 0.9 across and within volumes, 5% misaligned, a fifth of the volumes bursty
    Cloud,
    /// 80% writes: a flushed log beside batches of up to 12 writes of 4 to 512 KiB, Zipf 1.1 across volumes, bursts of seconds
    Bursty,
}

impl Preset {
    /// Returns the pattern, the skew across volumes and the bursts.
    fn get_traffic(self) -> (Pattern, f64, Bursts) {
        let convert_sizes = |sizes: &[(u32, f64)]| {
            sizes.iter().map(|(size_kib, weight)| (size_kib << 10, *weight)).collect()
        };
        let bursts = Bursts {
            volume_share: 0.0,
            rate_factor: 10.0,
            mean_duration: Duration::from_millis(100),
        };
        let skewed = Pattern { read_share: 0.2, block_skew: 0.9, ..Pattern::default() };
        match self {
            Self::Uniform => (Pattern::default(), 0.0, bursts),
            Self::Cloud => {
                let sizes = [(4, 50.0), (8, 15.0), (16, 10.0), (32, 5.0), (64, 12.0), (128, 8.0)];
                let pattern =
                    Pattern { sizes: convert_sizes(&sizes), misaligned_share: 0.05, ..skewed };
                (pattern, 0.9, Bursts { volume_share: 0.2, ..bursts })
            }
            Self::Bursty => {
                let sizes = convert_sizes(&WRITEBACK_SIZES);
                let pattern = Pattern { sizes, log_share: 0.36, max_batch_count: 12, ..skewed };
                let mean_duration = Duration::from_secs(2);
                (pattern, 1.1, Bursts { volume_share: 0.3, rate_factor: 5.0, mean_duration })
            }
        }
    }
}

#[derive(clap::Args)]
#[command(next_help_heading = "Workload")]
pub struct WorkloadOptions {
    /// Outstanding requests per volume [default: 16; in an open loop, at most 1024]
    #[arg(long)]
    depth: Option<u32>,
    /// Request sizes with optional weights, such as 4K:3,64K:1
    #[arg(long, value_name = "SIZE[:WEIGHT]", value_delimiter = ',', value_parser = parse_weighted_size)]
    sizes: Option<Vec<(u32, f64)>>,
    /// The share of requests that are reads, from 0 to 1
    #[arg(long, value_name = "SHARE")]
    read_share: Option<f64>,
    /// The share of requests that append 4 or 8 KiB to a log and flush it
    #[arg(long, value_name = "SHARE")]
    log_share: Option<f64>,
    /// In an open loop, submit the other writes in batches of 1 to this many
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..=1024))]
    max_batch: Option<u32>,
    /// The share of requests that are aligned to 512 bytes but not to 4 KiB
    #[arg(long, value_name = "SHARE")]
    misaligned_share: Option<f64>,
    /// The Zipf exponent across volumes; 0 is uniform
    #[arg(long, value_name = "EXPONENT")]
    volume_skew: Option<f64>,
    /// The Zipf exponent within each volume; 0 is uniform
    #[arg(long, value_name = "EXPONENT")]
    block_skew: Option<f64>,
    /// The share of volumes whose open-loop traffic has bursts
    #[arg(long, value_name = "SHARE")]
    bursty_share: Option<f64>,
    /// A burst's rate, relative to its volume's mean [default: 10; 5 in the preset bursty]
    #[arg(long, value_name = "FACTOR")]
    burst_factor: Option<f64>,
    /// The mean length of a burst [default: 100ms; 2s in the preset bursty]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    burst_duration: Option<Duration>,
    /// Use consecutive offsets
    #[arg(long, conflicts_with = "block_skew")]
    sequential: bool,
    /// Follow each write with a flush, and include it in the write's latency
    #[arg(long)]
    flush: bool,
    /// Touch only this much of each volume
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    working_set: Option<u64>,
    /// Spread the working set evenly over the volume, in extents of this size
    #[arg(long, value_name = "SIZE", value_parser = parse_size, requires = "working_set")]
    extent_size: Option<u64>,
    /// Write the working set before the run
    #[arg(long)]
    prefill: bool,
    /// How long requests wait for a reconnection, and for completion after the run
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = parse_duration)]
    timeout: Duration,
    /// Generator threads; each volume belongs to one
    #[arg(long, value_name = "COUNT", default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..=1024))]
    threads: u16,
    /// Determines the traffic, but not the data
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

fn parse_weighted_size(text: &str) -> Result<(u32, f64)> {
    let (size, weight) = text.split_once(':').unwrap_or((text, "1"));
    Ok((parse_size(size).map_err(|error| anyhow!(error))?.try_into()?, weight.parse()?))
}

impl WorkloadOptions {
    /// `initial_content` applies without `--prefill`.
    pub fn build_config(
        &self,
        preset: Preset,
        rate: Option<f64>,
        initial_content: InitialContent,
        reads_back: bool,
    ) -> LoadConfig {
        let (pattern, volume_skew, bursts) = preset.get_traffic();
        LoadConfig {
            rate,
            depth: self
                .depth
                .or(rate.and(Some(OPEN_LOOP_DEPTH)))
                .unwrap_or(LoadConfig::default().depth),
            volume_skew: self.volume_skew.unwrap_or(volume_skew),
            bursts: Some(Bursts {
                volume_share: self.bursty_share.unwrap_or(bursts.volume_share),
                rate_factor: self.burst_factor.unwrap_or(bursts.rate_factor),
                mean_duration: self.burst_duration.unwrap_or(bursts.mean_duration),
            }),
            pattern: Pattern {
                sizes: self.sizes.clone().unwrap_or(pattern.sizes),
                read_share: self.read_share.unwrap_or(pattern.read_share),
                log_share: self.log_share.unwrap_or(pattern.log_share),
                trim_share: pattern.trim_share,
                max_batch_count: self.max_batch.unwrap_or(pattern.max_batch_count),
                misaligned_share: self.misaligned_share.unwrap_or(pattern.misaligned_share),
                block_skew: self.block_skew.unwrap_or(pattern.block_skew),
                is_sequential: self.sequential,
                working_set_bytes: self.working_set,
                extent_bytes: self.extent_size,
            },
            flushes_each_write: self.flush,
            initial_content: if self.prefill { InitialContent::Prefilled } else { initial_content },
            reads_back,
            timeout: self.timeout,
            thread_count: self.threads.into(),
            seed: self.seed,
        }
    }
}
