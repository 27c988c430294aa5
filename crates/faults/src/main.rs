//! `mirrorvol-faults`: the fault runner's command line.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use clap::Parser;
use fastrand::Rng;
use mirrorvol_bench::client::NbdUri;
use mirrorvol_faults::{
    checker::check_history,
    history::{Recorder, read_history},
    latency::{LatencyOptions, measure_latency},
    options::Options,
    run::run_faults,
    workload::{Clients, Progress, Volume},
};

/// Checks mirrorvol's promises under faults. See docs/internals/fault-model.md.
#[derive(Parser)]
enum Command {
    /// Start a local cluster, inject faults under load, and check the result
    Run(Options),
    /// Put load on an existing cluster, whose faults come from elsewhere, and check the history
    Load(LoadOptions),
    /// Start a local cluster, impair a node or a rack under load, and measure the latency
    Latency(LatencyOptions),
    /// Check a history file
    Check { history: PathBuf },
}

#[derive(clap::Args)]
struct LoadOptions {
    /// A new volume, which is overwritten: its NBD URI at each gateway, separated by commas
    #[arg(required = true, value_name = "URIS")]
    volumes: Vec<String>,
    /// The history file to create
    #[arg(long)]
    history: PathBuf,
    /// For how long to send requests. Afterwards every volume must be readable
    #[arg(long, value_parser = humantime::parse_duration)]
    duration: Duration,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The mean wait between a reply and the next request, in each of a client's six writing slots
    #[arg(long, default_value = "10ms", value_parser = humantime::parse_duration)]
    request_interval: Duration,
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Run(options) => print_json(&run_faults(options)?),
        Command::Load(options) => run_load(&options),
        Command::Latency(options) => print_json(&measure_latency(options)?),
        Command::Check { history } => check_file(&history),
    }
}

fn print_json(value: &impl serde::Serialize) -> Result<()> {
    println!("{}", serde_json::to_string(value)?);
    Ok(())
}

fn check_file(path: &Path) -> Result<()> {
    print_json(&check_history(&read_history(path)?)?)
}

fn run_load(options: &LoadOptions) -> Result<()> {
    let recorder = Arc::new(Recorder::create(&options.history)?);
    let mut volumes = Vec::new();
    for (index, uris) in (0..).zip(&options.volumes) {
        let uris: Result<Vec<NbdUri>, _> = uris.split(',').map(str::parse).collect();
        volumes.push(Arc::new(Volume {
            index,
            uris: uris.with_context(|| format!("volume {index} has an invalid URI"))?,
            recorder: recorder.clone(),
            request_interval: options.request_interval,
            progress: Progress::default(),
        }));
    }
    let mut random = Rng::with_seed(options.seed);
    let clients: Vec<_> =
        volumes.iter().map(|volume| Clients::start(volume, &mut random)).collect();
    thread::sleep(options.duration);
    clients.iter().for_each(Clients::request_stop);
    drop(clients);
    let result = volumes.iter().try_for_each(|volume| volume.read_all_sectors().map(drop));
    recorder.flush_file()?;
    check_file(&options.history).and(result)
}
