//! `mirrorvol bench`: the load generator, its reports and the rack outage scenario.

mod output;
mod probe;
mod rack_outage;
mod workload;

use std::{
    convert::Infallible,
    fs,
    io::Write,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use mirrorvol_bench::{
    images::compute_checksum,
    load::{LoadRun, Target},
    report::{FORMAT_VERSION, Report},
    verifier::InitialContent,
};

use self::{
    output::OutputOptions,
    workload::{Preset, WorkloadOptions},
};
use crate::{cli::parse_duration, text_file::read_text_file};

/// Generate load on NBD servers, verify every read and report latency
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, arg_required_else_help = true)]
pub struct Options {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    load: LoadOptions,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Measure a rack's failure and return under load, on a temporary local cluster
    RackOutage(Box<rack_outage::Options>),
    /// Measure the least latency of a durable three-way write, with plain TCP and no cluster
    Probe(Box<probe::ClientOptions>),
    /// Store and answer the writes of `bench probe`
    ProbeServer(probe::ServerOptions),
    /// Merge saved reports, and summarize any time window
    Report(ReportOptions),
    /// Print a checksum of each sparse raw image, to compare replicas on different machines
    ChecksumImages {
        /// The volume's size. The rest of a file is ignored
        #[arg(long, value_parser = crate::cli::parse_size)]
        size: u64,
        #[arg(required = true)]
        files: Vec<PathBuf>,
    },
}

#[derive(clap::Args)]
struct LoadOptions {
    /// The volumes, whose data is OVERWRITTEN: nbd://HOST[:PORT]/EXPORT, nbd+unix:///EXPORT?socket=PATH or vhost-user:///PATH
    #[arg(value_name = "[GROUP=]URI", value_parser = parse_target)]
    targets: Vec<Target>,
    /// Read more volumes from this file, one [GROUP=]URI per line
    #[arg(long, value_name = "FILE")]
    uri_file: Option<PathBuf>,
    /// How long the load runs; Ctrl-C ends it early
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    duration: Duration,
    /// Requests per second over all volumes, in an open loop [default: a closed loop]
    #[arg(long)]
    rate: Option<f64>,
    /// Multiply the rate by FACTOR from TIME after the command's start, such as 60s=2,70s=4
    #[arg(long, value_name = "TIME=FACTOR", value_delimiter = ',', requires = "rate", value_parser = parse_rate_step)]
    rate_steps: Vec<(Duration, f64)>,
    /// The traffic that the other options start from
    #[arg(long, value_enum, default_value = "uniform")]
    preset: Preset,
    /// The volumes are new, so unwritten sectors must read as zeros
    #[arg(long, conflicts_with = "prefill")]
    expect_zeros: bool,
    /// After the run, read and verify everything that was written
    #[arg(long)]
    read_back: bool,
    #[command(flatten)]
    workload: WorkloadOptions,
    #[command(flatten)]
    output: OutputOptions,
}

#[derive(clap::Args)]
struct ReportOptions {
    /// Files that `mirrorvol bench --output` wrote
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// The start of the window, in Unix milliseconds
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// The end of the window, in Unix milliseconds
    #[arg(long)]
    to: Option<u64>,
    #[command(flatten)]
    output: OutputOptions,
}

pub async fn run_command(options: Options, is_json: bool) -> Result<()> {
    match options.command {
        None => run_load(options.load, is_json).await,
        Some(Command::RackOutage(options)) => rack_outage::run_command(*options, is_json).await,
        Some(Command::Probe(options)) => probe::run_client_command(*options, is_json).await,
        Some(Command::ProbeServer(options)) => probe::run_server_command(options).await,
        Some(Command::Report(options)) => merge_reports(&options, is_json),
        Some(Command::ChecksumImages { size, files }) => files.iter().try_for_each(|path| {
            let checksum = compute_checksum(path, size)
                .with_context(|| format!("cannot read {size} bytes of {}", path.display()))?;
            Ok(writeln!(std::io::stdout(), "{checksum:016x} {}", path.display())?)
        }),
    }
}

fn parse_target(text: &str) -> Result<Target> {
    let (group, uri) =
        text.split_once('=').filter(|(group, _)| !group.contains(':')).unwrap_or(("default", text));
    ensure!(group != output::TOTAL_GROUP, "the group name {group:?} is reserved for the total");
    Ok(Target { uri: uri.parse()?, group: group.to_owned() })
}

fn parse_rate_step(text: &str) -> Result<(Duration, f64)> {
    let (time, factor) = text.split_once('=').context("expected TIME=FACTOR")?;
    let factor = factor.parse()?;
    ensure!((1e-3..=1e3).contains(&factor), "factor {factor} is not between 0.001 and 1,000");
    Ok((parse_duration(time).map_err(anyhow::Error::msg)?, factor))
}

async fn apply_rate_steps(
    run: &LoadRun,
    start: Instant,
    mut steps: Vec<(Duration, f64)>,
) -> Infallible {
    steps.sort_by_key(|(time, _)| *time);
    for (time, factor) in steps {
        tokio::time::sleep(time.saturating_sub(start.elapsed())).await;
        run.set_rate_factor(factor);
    }
    std::future::pending().await
}

async fn run_load(mut options: LoadOptions, is_json: bool) -> Result<()> {
    let start = Instant::now();
    if let Some(path) = &options.uri_file {
        let text =
            read_text_file(path).with_context(|| format!("cannot read {}", path.display()))?;
        for line in text.lines().map(str::trim).filter(|line| !line.is_empty()) {
            options.targets.push(parse_target(line)?);
        }
    }
    let initial_content =
        if options.expect_zeros { InitialContent::Zeros } else { InitialContent::Unknown };
    let config = options.workload.build_config(
        options.preset,
        options.rate,
        initial_content,
        options.read_back,
    );
    let output = options.output.open_output(is_json)?;
    let run = LoadRun::start(&options.targets, &config)?;
    tokio::select! {
        () = tokio::time::sleep(options.duration) => {}
        result = tokio::signal::ctrl_c() => result?,
        never = apply_rate_steps(&run, start, options.rate_steps) => match never {},
    }
    let report = tokio::select! {
        report = tokio::task::spawn_blocking(|| run.stop()) => report??,
        _ = tokio::signal::ctrl_c() => std::process::exit(130),
    };
    output.write_report(&report, report.window_unix_ms.clone())
}

fn merge_reports(options: &ReportOptions, is_json: bool) -> Result<()> {
    let read_report = |path: &PathBuf| -> Result<Report> {
        let report: Report = serde_json::from_slice(&fs::read(path)?)?;
        ensure!(
            report.format_version == FORMAT_VERSION,
            "format_version {} is not {FORMAT_VERSION}",
            report.format_version
        );
        Ok(report)
    };
    let mut reports = (options.files.iter()).map(|path| {
        read_report(path).with_context(|| format!("cannot read the report {}", path.display()))
    });
    let mut total = reports.next().context("no report was given")??;
    for report in reports {
        total.merge(report?);
    }
    let run_window = &total.window_unix_ms;
    let window =
        options.from.max(run_window.start)..options.to.unwrap_or(u64::MAX).min(run_window.end);
    ensure!(
        !window.is_empty(),
        "--from and --to select nothing of the run, which covers Unix milliseconds {run_window:?}"
    );
    options.output.open_output(is_json)?.write_report(&total, window)
}
