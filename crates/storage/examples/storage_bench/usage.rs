//! The CPU time and the device I/O of the whole machine, kernel threads and interrupts included.

use std::{fs, os::unix::fs::MetadataExt, path::Path};

use mirrorvol_core::block::BLOCK_BYTES;
use rustix::fs::{major, minor};

use crate::BenchResult;

/// The unit of `/proc/stat`.
const TICK_MICROS: f64 = 10_000.0;
const SECTOR_BLOCKS: f64 = 512.0 / BLOCK_BYTES as f64;

/// Counters and their names.
pub struct Usage(Vec<(&'static str, f64)>);

fn read_numbers(path: &str) -> BenchResult<Vec<f64>> {
    Ok(fs::read_to_string(path)?.split_whitespace().flat_map(str::parse).collect())
}

impl Usage {
    /// A file system without a block device, such as tmpfs, has no I/O counters.
    pub fn measure_usage(directory: &Path) -> BenchResult<Self> {
        let ticks = read_numbers("/proc/stat")?;
        let busy_ticks: f64 = [0, 1, 2, 5, 6].iter().map(|&index| ticks[index]).sum();
        let mut counters = vec![("us of CPU", busy_ticks * TICK_MICROS)];
        let device = fs::metadata(directory)?.dev();
        if major(device) != 0 {
            let io =
                read_numbers(&format!("/sys/dev/block/{}:{}/stat", major(device), minor(device)))?;
            counters.extend([
                ("blocks written", io[6] * SECTOR_BLOCKS),
                ("blocks read", io[2] * SECTOR_BLOCKS),
                ("writes", io[4]),
                ("reads", io[0]),
                ("flushes", io[15]),
            ]);
        }
        Ok(Self(counters))
    }

    /// Describes the increase since `start`, divided by `divisor`.
    pub fn format_increase(&self, start: &Self, divisor: u64) -> String {
        let pairs = self.0.iter().zip(&start.0);
        let parts = pairs.map(|((name, end), (_, start))| {
            format!("{:.3} {name}", (end - start) / divisor as f64)
        });
        parts.collect::<Vec<_>>().join(", ")
    }
}
