//! The command-line options of a run.

use std::{path::PathBuf, time::Duration};

use anyhow::{Result, ensure};
use clap::ValueEnum;

use crate::FaultKind;

#[derive(clap::Parser)]
pub struct Options {
    /// The mirrorvol executable
    #[arg(long)]
    pub binary: PathBuf,
    /// A new directory for the cluster, its logs and history.jsonl
    #[arg(long)]
    pub directory: PathBuf,
    /// Decides the faults, their targets and their durations, but not the processes' timing
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// Inject at least this many faults. Every kind occurs once before any repeats
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u64).range(1..))]
    pub fault_count: u64,
    /// Inject faults for at least this long
    #[arg(long, default_value = "0s", value_parser = humantime::parse_duration)]
    pub duration: Duration,
    /// The kinds of faults, separated by commas [default: all that --racks allows]
    #[arg(long, value_delimiter = ',', value_name = "KINDS")]
    pub faults: Vec<FaultKind>,
    /// The longest time for which a fault lasts. Registrations expire after 7s
    #[arg(long, default_value = "12s", value_parser = humantime::parse_duration)]
    pub max_fault_duration: Duration,
    /// Use plain directories, and omit the faults that need FUSE: power loss and disk errors
    #[arg(long)]
    pub no_fuse: bool,
    /// Start at this former format, and finalize the upgrade during a fault in the middle of the run
    #[arg(long, value_name = "N")]
    pub cluster_format: Option<u32>,
    /// How the clients reach their gateways. vhost-user needs the newest format
    #[arg(long, default_value = "nbd-unix", value_parser = ["nbd-unix", "vhost-user"])]
    pub protocol: String,
    /// The site power losses need at least four racks, and the other scenarios three
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(3..))]
    pub racks: u8,
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u16).range(2..))]
    pub nodes_per_rack: u16,
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u16).range(1..))]
    pub volume_count: u16,
    /// The initial size of each volume
    #[arg(long, default_value_t = 32, value_parser = clap::value_parser!(u64).range(1..=1024))]
    pub volume_mib: u64,
    /// The mean wait between a reply and the next request, in each of a client's six writing slots
    #[arg(long, default_value = "10ms", value_parser = humantime::parse_duration)]
    pub request_interval: Duration,
}

impl Options {
    pub(crate) fn get_history_path(&self) -> PathBuf {
        self.directory.join("history.jsonl")
    }

    pub(crate) fn list_fault_kinds(&self) -> Result<Vec<FaultKind>> {
        let racks = self.racks;
        for kind in &self.faults {
            let expected = if racks == 3 { "4 or more" } else { "3" };
            ensure!(
                kind.supports_rack_count(racks),
                "{kind:?} needs --racks {expected}, not {racks}"
            );
        }
        let all_kinds = FaultKind::value_variants();
        let mut kinds = if self.faults.is_empty() { all_kinds.into() } else { self.faults.clone() };
        kinds
            .retain(|kind| kind.supports_rack_count(racks) && !(self.no_fuse && kind.needs_fuse()));
        kinds.retain(|kind| *kind != FaultKind::CloneCopy || self.cluster_format.is_none());
        ensure!(!kinds.is_empty(), "--no-fuse or --cluster-format excludes all of --faults");
        Ok(kinds)
    }
}
