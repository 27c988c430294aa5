//! `mirrorvol bench rack-outage`.

use std::{
    env, fs,
    io::{self, Write},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use mirrorvol_bench::{
    cores::CorePartition,
    local_cluster::{LocalCluster, Topology},
    rack_outage::{
        FailureKind, NeighborKind, Outcome, Runner, SUMMARY_LEGEND, Scenario, draw_plot,
        format_summary,
    },
    report::Operation,
    verifier::InitialContent,
};
use tempfile::TempDir;
use tokio::signal::unix::{SignalKind, signal};

use super::{
    output::{describe_verification, format_summaries},
    workload::{Preset, WorkloadOptions},
};
use crate::cli::{parse_duration, parse_size};

#[derive(Clone, Copy, clap::ValueEnum)]
enum Failure {
    /// SIGKILL: connections are reset
    Kill,
    /// SIGSTOP: the rack goes silent
    Stop,
    /// SIGKILL, and the nodes return with empty disks
    Wipe,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Neighbors {
    /// Two volumes take 1 MiB writes at depth 8
    Bulk,
    /// Six volumes take 50 MiB/s in batches of up to eight 1 MiB writes, and one trim of 32 MiB per second
    BulkTrim,
    /// One volume takes 125 MiB/s in writes of 128 KiB
    Stream,
    /// 32 volumes are read without pauses, in requests of 4 to 128 KiB
    BootStorm,
    /// 256 MiB of one volume are written and trimmed in turns
    Trim,
    /// Five measured volumes per second get a new snapshot, and lose their previous one
    Snapshots,
}

#[derive(clap::Args)]
#[group(skip)]
#[command(args_override_self = true)]
pub struct Options {
    /// Racks in the cluster; the first one fails
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u16).range(3..))]
    racks: u16,
    /// Nodes in each rack
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u16).range(1..))]
    nodes_per_rack: u16,
    /// Gateways, which share the volumes evenly
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u16).range(1..))]
    gateways: u16,
    /// The number of volumes
    #[arg(long, default_value_t = 24, value_parser = value_parser!(u16).range(1..))]
    volumes: u16,
    /// The size of each volume
    #[arg(long, default_value = "1GiB", value_parser = parse_size)]
    size: u64,
    /// Requests per second over all volumes, in an open loop
    #[arg(long, default_value_t = 2000.0)]
    rate: f64,
    /// The traffic that the workload options start from
    #[arg(long, value_enum, default_value = "cloud")]
    preset: Preset,
    /// How the rack fails
    #[arg(long, value_enum, default_value = "kill")]
    failure: Failure,
    /// How long the load runs before the failure
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = parse_duration)]
    healthy: Duration,
    /// How long the rack is away
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = parse_duration)]
    outage: Duration,
    /// Also write this share of each volume during the outage, which lasts until that is done
    #[arg(long, value_name = "SHARE", default_value_t = 0.0)]
    rewrite_share: f64,
    /// Fail if full redundancy takes longer than this
    #[arg(long, value_name = "DURATION", default_value = "10m", value_parser = parse_duration)]
    resync_timeout: Duration,
    /// Stop the load before the rack returns
    #[arg(long)]
    idle_resync: bool,
    /// After the recovery, run each of these request rates for --healthy, until one overloads the cluster
    #[arg(long, value_name = "RATE", value_delimiter = ',', value_parser = value_parser!(u32).range(1..), conflicts_with = "idle_resync")]
    rate_steps: Vec<u32>,
    /// Further traffic beside the measured load
    #[arg(long, value_enum, conflicts_with = "idle_resync")]
    neighbors: Option<Neighbors>,
    /// Keep the cluster off this many cores, and run the generator on them
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    generator_cores: usize,
    /// Run the cluster with this mirrorvol binary, such as another release [default: this one]
    #[arg(long, value_name = "FILE")]
    cluster_binary: Option<PathBuf>,
    /// Create the temporary cluster under this directory, whose disk is measured [default: $TMPDIR]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Keep the stopped cluster's directory; deleting fragmented images can take minutes
    #[arg(long)]
    keep: bool,
    /// Receives result.json, plot.svg and the daemons' logs
    #[arg(long, value_name = "DIR", default_value = "rack-outage")]
    output_dir: PathBuf,
    /// Options for `mirrorvol local up`
    #[arg(last = true)]
    local_up_options: Vec<String>,
    #[command(flatten)]
    workload: WorkloadOptions,
}

pub async fn run_command(options: Options, is_json: bool) -> Result<()> {
    // The daemons are detached, so a signal must end the scenario through its cleanup.
    let is_interrupted = Arc::new(AtomicBool::new(false));
    for kind in [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()] {
        let (mut signals, is_interrupted) = (signal(kind)?, is_interrupted.clone());
        tokio::spawn(async move {
            signals.recv().await;
            is_interrupted.store(true, Ordering::Relaxed);
        });
    }
    let directory = &options.output_dir.clone();
    fs::create_dir_all(directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    let outcome =
        tokio::task::spawn_blocking(move || run_scenario(&options, &is_interrupted)).await??;

    let json = serde_json::to_string(&outcome)?;
    fs::write(directory.join("result.json"), &json)?;
    fs::write(directory.join("plot.svg"), draw_plot(&outcome)?)?;
    writeln!(io::stdout(), "{}", if is_json { json } else { format_outcome(&outcome, directory) })?;

    outcome.report.check_success()?;
    ensure!(
        outcome.redundancy_seconds.is_some(),
        "the resync exceeded --resync-timeout; see the logs in {}",
        directory.display()
    );
    ensure!(outcome.image_differences.is_empty(), "{}", outcome.image_differences.join("\n"));
    ensure!(
        outcome.audit_mismatch_count == 0,
        "the bitmap audit found {} differing blocks",
        outcome.audit_mismatch_count
    );
    Ok(())
}

fn run_scenario(options: &Options, is_interrupted: &AtomicBool) -> Result<Outcome> {
    let share = options.rewrite_share;
    ensure!((0.0..=1.0).contains(&share), "--rewrite-share {share} is not between 0 and 1");
    let scenario = Scenario {
        topology: Topology {
            racks: options.racks.into(),
            nodes_per_rack: options.nodes_per_rack.into(),
            gateways: options.gateways.into(),
            etcd_members: 3,
        },
        volume_count: options.volumes.into(),
        volume_bytes: options.size,
        load: options.workload.build_config(
            options.preset,
            Some(options.rate),
            InitialContent::Zeros,
            true,
        ),
        failure: match options.failure {
            Failure::Kill => FailureKind::Kill,
            Failure::Stop => FailureKind::Stop,
            Failure::Wipe => FailureKind::Wipe,
        },
        healthy_duration: options.healthy,
        outage_duration: options.outage,
        rewrite_share: options.rewrite_share,
        resync_timeout: options.resync_timeout,
        is_resync_idle: options.idle_resync,
        rate_steps: options.rate_steps.iter().copied().map(f64::from).collect(),
        neighbors: options.neighbors.map(|neighbors| match neighbors {
            Neighbors::Bulk => NeighborKind::Bulk,
            Neighbors::BulkTrim => NeighborKind::BulkTrim,
            Neighbors::Stream => NeighborKind::Stream,
            Neighbors::BootStorm => NeighborKind::BootStorm,
            Neighbors::Trim => NeighborKind::Trim,
            Neighbors::Snapshots => NeighborKind::Snapshots,
        }),
    };
    let cores = CorePartition::new(options.generator_cores).context("invalid --generator-cores")?;
    let binary = options.cluster_binary.clone().map_or_else(env::current_exe, Ok)?;
    let started_at = Instant::now();
    let log_progress =
        |message| eprintln!("[{:5.1} s] {message}", started_at.elapsed().as_secs_f64());
    log_progress(format!(
        "Starting {} racks of {} nodes, with etcd, a controller and the gateways.",
        options.racks, options.nodes_per_rack
    ));

    let parent = options.dir.clone().unwrap_or_else(env::temp_dir);
    let directory = TempDir::with_prefix_in("mirrorvol-", &parent)
        .with_context(|| format!("cannot create a directory in {}", parent.display()))?;
    let up_options: Vec<_> = options.local_up_options.iter().map(String::as_str).collect();
    let cluster = cores.cluster.run_pinned(|| {
        LocalCluster::start(&binary, directory.path(), scenario.topology, &up_options)
    })??;
    let outcome = Runner {
        scenario: &scenario,
        cluster: &cluster,
        cores,
        is_interrupted,
        log_progress: &log_progress,
    }
    .run_scenario();
    for process in cluster.get_processes() {
        fs::copy(&process.log_file, options.output_dir.join(format!("{}.log", process.name)))?;
    }
    if options.keep {
        log_progress(format!("Keeping {}.", directory.keep().display()));
        return Ok(outcome?);
    }
    log_progress("Removing the cluster.".into());
    cluster.control_processes("kill", &["node"])?;
    cluster.wipe_nodes("node")?;
    Ok(outcome?)
}

fn format_outcome(outcome: &Outcome, directory: &Path) -> String {
    let writes =
        outcome.phases.iter().map(|phase| (phase.name.to_owned(), Operation::Write, &phase.write));
    let reads =
        outcome.phases.iter().map(|phase| (phase.name.to_owned(), Operation::Read, &phase.read));
    let rows = writes
        .chain(reads)
        .filter(|(_, _, summary)| summary.completed_count + summary.failed_count > 0);
    let to_mib = |bytes: u64| bytes as f64 / f64::from(1 << 20);
    let volume_count = outcome.affected_volume_count;
    [
        format!("\nThe {volume_count} volumes with a replica in the failed rack:"),
        format_summaries(rows.collect()),
        describe_verification(&outcome.report, &outcome.report.window_unix_ms),
        match outcome.redundancy_seconds.zip(outcome.catch_up_ratio) {
            Some((seconds, ratio)) => format!(
                "Full redundancy {seconds:.1} s after the rack returned: a catch-up ratio of \
                 {ratio:.1}. Ejections: {}.",
                outcome.ejection_count
            ),
            None => "Full redundancy was not reached.".to_owned(),
        },
        format!(
            "Resync copied {:.1} MiB; {:.1} MiB changed during the outage ({:.2}x).",
            to_mib(outcome.copied_bytes),
            to_mib(outcome.changed_bytes),
            outcome.copied_bytes as f64 / outcome.changed_bytes.max(1) as f64,
        ),
        format!(
            "Images: all replicas are identical in {} of {volume_count} volumes.",
            volume_count - outcome.image_differences.len()
        ),
        format!("Plot: {}", directory.join("plot.svg").display()),
        format!("\n{SUMMARY_LEGEND}\n{}", format_summary(outcome)),
    ]
    .join("\n")
}
