//! Starts a local cluster's processes and waits until they are ready.

use std::{fs, net::SocketAddr, path::Path, process::Command, time::Duration};

use anyhow::{Result, anyhow, bail, ensure};
use futures_util::{StreamExt, stream};
use mirrorvol_node::RECOVERY_REASON;
use mirrorvol_wire::Role;
use rustix::process::Signal;
use tokio::{
    net::TcpStream,
    time::{Instant, sleep},
};

use super::{
    etcd,
    manifest::{Manifest, Process, lock_directory},
    ports::list_listeners,
    process::{Handle, POLL_INTERVAL, has_open_socket},
};

const START_TIMEOUT: Duration = Duration::from_secs(120);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// How long `Readiness::Running` waits for a running daemon to become healthy as well.
const HEALTH_GRACE_PERIOD: Duration = Duration::from_secs(1);
/// Bounds the load that a large cluster's start puts on etcd and the disk.
const MAX_CONCURRENT_STARTS: usize = 64;
const LOG_TAIL_LINE_COUNT: usize = 5;

#[derive(Clone, Copy, PartialEq)]
pub enum Readiness {
    /// The process answers, and a node has recovered its log. That needs no other process.
    Running,
    /// The process is registered in etcd and serves requests.
    Healthy,
}

enum ProbeResult {
    Healthy,
    Unhealthy(String),
    NoAnswer,
}

/// Tries to start every process, and returns the first failure.
pub async fn start_processes(
    manifest: &Manifest,
    processes: &[&Process],
    program: &Path,
    readiness: Readiness,
) -> Result<()> {
    let http = reqwest::Client::builder().no_proxy().pool_max_idle_per_host(0);
    // The probes use plain HTTP, and the machine may have no CA certificates.
    let http = http.tls_certs_only([]).timeout(PROBE_TIMEOUT).build()?;
    let starter =
        Starter { manifest, program, http, readiness, deadline: Instant::now() + START_TIMEOUT };
    let starts = stream::iter(processes).map(|process| starter.start_process(process));
    let results: Vec<_> = starts.buffer_unordered(MAX_CONCURRENT_STARTS).collect().await;
    check_probed_ports(processes)?;
    results.into_iter().collect()
}

/// A probe also succeeds if another cluster's process listens on the port.
fn check_probed_ports(processes: &[&Process]) -> Result<()> {
    let listeners = list_listeners()?;
    for process in processes {
        let address: SocketAddr = get_probe_address(process).parse()?;
        ensure!(
            listeners.get(&address.port()).is_none_or(|&inode| has_open_socket(process, inode)),
            "{} cannot start, because another process listens on {address}: stop that process, \
             or create the cluster in a new directory",
            process.name
        );
    }
    Ok(())
}

fn get_probe_address(process: &Process) -> &str {
    match (process.role, &process.address) {
        (Role::Etcd, Some(address)) => address,
        _ => process.get_metrics_address(),
    }
}

struct Starter<'a> {
    manifest: &'a Manifest,
    program: &'a Path,
    http: reqwest::Client,
    readiness: Readiness,
    deadline: Instant,
}

impl Starter<'_> {
    async fn start_process(&self, process: &Process) -> Result<()> {
        loop {
            let lock = lock_directory(&self.manifest.directory)?;
            let existing = Handle::find_process(process)?;
            let was_running = existing.is_some();
            let handle = match existing {
                Some(handle) => handle,
                None => Handle::spawn_process(process, self.build_command(process)?)?,
            };
            drop(lock);
            handle.send_signal(Signal::CONT)?;
            if self.wait_until_ready(process, &handle).await? {
                return Ok(());
            }
            // A process that was found running may have been dying from an external signal.
            if !was_running {
                return Err(self.describe_exit(process));
            }
        }
    }

    fn build_command(&self, process: &Process) -> Result<Command> {
        let Some(config_file) = &process.config_file else {
            return etcd::build_command(self.manifest, process);
        };
        let mut command = Command::new(self.program);
        command.args(["serve", process.role.as_str(), "--config"]).arg(config_file);
        Ok(command)
    }

    /// Returns false if the process exits first.
    async fn wait_until_ready(&self, process: &Process, handle: &Handle) -> Result<bool> {
        let start = Instant::now();
        let mut first_answer_time = None;
        while !handle.has_exited() {
            let state = match self.probe_process(process).await {
                ProbeResult::Healthy => return Ok(true),
                ProbeResult::Unhealthy(reason) if reason == RECOVERY_REASON => reason,
                ProbeResult::Unhealthy(reason) => {
                    let elapsed = first_answer_time.get_or_insert_with(Instant::now).elapsed();
                    if self.readiness == Readiness::Running && elapsed >= HEALTH_GRACE_PERIOD {
                        return Ok(true);
                    }
                    reason
                }
                ProbeResult::NoAnswer => "it does not answer".into(),
            };
            if Instant::now() >= self.deadline {
                let (name, log_file) = (&process.name, &process.log_file);
                bail!("{name} is not ready after {START_TIMEOUT:?} ({state}): see {log_file:?}");
            }
            sleep((start.elapsed() / 10).clamp(POLL_INTERVAL, 20 * POLL_INTERVAL)).await;
        }
        Ok(false)
    }

    async fn probe_process(&self, process: &Process) -> ProbeResult {
        let address = get_probe_address(process);
        // Without a quorum, an etcd member listens but serves nothing.
        if process.role == Role::Etcd {
            let connection = TcpStream::connect(address).await;
            return connection.map_or(ProbeResult::NoAnswer, |_| ProbeResult::Healthy);
        }
        match self.http.get(format!("http://{address}/health")).send().await {
            Ok(response) if response.status().is_success() => ProbeResult::Healthy,
            Ok(response) => {
                ProbeResult::Unhealthy(response.text().await.unwrap_or_default().trim().into())
            }
            Err(_) => ProbeResult::NoAnswer,
        }
    }

    fn describe_exit(&self, process: &Process) -> anyhow::Error {
        let log = fs::read(&process.log_file).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<_> = log.lines().collect();
        anyhow!(
            "{} exited during its start. The end of {:?}:\n{}\nOther processes may be running: \
             `mirrorvol local down --dir {:?}` stops them",
            process.name,
            process.log_file,
            lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n"),
            self.manifest.directory
        )
    }
}
