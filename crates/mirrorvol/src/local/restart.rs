//! Restarts a local cluster's processes as the packaged units do.

use std::{path::Path, process::Command, sync::OnceLock};

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use mirrorvol_wire::Role;
use rustix::process::Pid;
use tokio::time::sleep;

use super::{
    manifest::{Manifest, Process},
    process::{Handle, POLL_INTERVAL, StopMethod, stop_processes},
    startup::{Readiness, start_processes},
};

/// All `processes` restart at once. A stopped one is started.
pub async fn restart_processes(
    manifest: &Manifest,
    processes: &[&Process],
    program: &Path,
) -> Result<()> {
    let output = Command::new(program).arg("--version").output();
    let output = output.with_context(|| format!("cannot run {program:?}: check --binary"))?;
    ensure!(output.stdout.starts_with(b"mirrorvol "), "{program:?} is not a mirrorvol program");
    let (mut reloads, mut others) = (Vec::new(), Vec::new());
    for &process in processes {
        match (Handle::find_process(process)?, &process.nbd_socket) {
            (Some(handle), Some(socket)) if process.role == Role::Gateway => {
                reloads.push(reload_gateway(process, handle, socket, program));
            }
            _ => others.push(process),
        }
    }
    let restart_others = async {
        stop_processes(&others, StopMethod::Terminate).await?;
        start_processes(manifest, &others, program, Readiness::Running).await
    };
    let (results, result) = tokio::join!(join_all(reloads), restart_others);
    results.into_iter().chain([result]).collect()
}

async fn reload_gateway(
    process: &Process,
    predecessor: Handle,
    socket: &Path,
    program: &Path,
) -> Result<()> {
    let successor = OnceLock::new();
    let restart = mirrorvol_gateway::restart_gateway(socket, program.to_owned(), |pid| {
        let pid = pid.try_into().ok().and_then(Pid::from_raw);
        successor.get_or_init(|| Some((pid?, Handle::open_process(pid?)?)));
    });
    let record_successor = || match successor.get() {
        Some(Some((pid, handle))) if predecessor.has_exited() && !handle.has_exited() => {
            Handle::record_process(process, *pid).map(|_| true)
        }
        _ => Ok(false),
    };
    // Other commands must find the successor while it waits for etcd.
    let record_early = async {
        while !record_successor().unwrap_or(false) {
            sleep(POLL_INTERVAL).await;
        }
        std::future::pending().await
    };
    let result = tokio::select! {
        result = restart => result,
        never = record_early => never,
    };
    // The kernel may still be freeing its memory.
    while result.is_ok() && !predecessor.has_exited() {
        sleep(POLL_INTERVAL).await;
    }
    record_successor()?;
    result.with_context(|| format!("cannot restart {} (log {:?})", process.name, process.log_file))
}
