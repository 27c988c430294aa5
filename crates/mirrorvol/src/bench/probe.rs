//! `mirrorvol bench probe` and `probe-server`: the latency that a set of machines allows.

use std::{net::TcpListener, path::PathBuf, time::Duration};

use anyhow::{Context, Result, anyhow};
use mirrorvol_bench::{
    replication_probe::{ReplicaAddresses, Server, run_client},
    verifier::InitialContent,
};

use super::{
    output::OutputOptions,
    workload::{Preset, WorkloadOptions},
};
use crate::cli::parse_duration;

#[derive(clap::Args)]
pub struct ClientOptions {
    /// The three probe servers of each volume
    #[arg(value_name = "HOST:PORT,HOST:PORT,HOST:PORT", required = true, value_parser = parse_addresses)]
    volumes: Vec<ReplicaAddresses>,
    /// How long the probe runs; Ctrl-C ends it early
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    duration: Duration,
    /// Requests per second over all volumes. Only the writes among them are sent
    #[arg(long)]
    rate: f64,
    /// The traffic that the other options start from
    #[arg(long, value_enum, default_value = "uniform")]
    preset: Preset,
    #[command(flatten)]
    workload: WorkloadOptions,
    #[command(flatten)]
    output: OutputOptions,
}

#[derive(clap::Args)]
pub struct ServerOptions {
    /// Where to listen. Clients are not authenticated
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7710")]
    listen_address: std::net::SocketAddr,
    /// A directory on the disk to measure, for a temporary file of 8 MiB
    #[arg(long)]
    dir: PathBuf,
}

fn parse_addresses(text: &str) -> Result<ReplicaAddresses> {
    let addresses: Vec<_> = text.split(',').map(str::to_owned).collect();
    addresses.try_into().map_err(|it: Vec<_>| anyhow!("expected 3 addresses, got {}", it.len()))
}

pub async fn run_client_command(options: ClientOptions, is_json: bool) -> Result<()> {
    let ClientOptions { volumes, duration, rate, preset, workload, output } = options;
    let config = workload.build_config(preset, Some(rate), InitialContent::Unknown, false);
    let output = output.open_output(is_json)?.omit_total();
    let stop = async move { tokio::time::timeout(duration, tokio::signal::ctrl_c()).await };
    let report = tokio::task::spawn_blocking(move || run_client(&volumes, &config, stop)).await??;
    output.write_report(&report, report.window_unix_ms.clone())
}

pub async fn run_server_command(options: ServerOptions) -> Result<()> {
    let ServerOptions { listen_address, dir } = options;
    let server =
        Server::new(&dir).with_context(|| format!("cannot create a file in {}", dir.display()))?;
    let listener = TcpListener::bind(listen_address)
        .with_context(|| format!("cannot listen at {listen_address}"))?;
    Ok(tokio::task::spawn_blocking(move || server.serve_listener(&listener)).await??)
}
