//! The identity and the exit of a client process, from `/proc`.

use mirrorvol_core::attachment::ProcessIdentity;
use procfs::{
    ProcError, ProcResult,
    process::{Process, Stat, Task},
    sys::kernel::random,
};
use rustix::{
    io::Errno,
    process::{Pid, test_kill_process},
};
use tokio::task::spawn_blocking;

use crate::forwarder::find_own_parent;

/// The `start_ticks` of a process that `/proc` does not show.
const UNKNOWN_START_TICKS: u64 = 0;

/// Returns the `ProcessIdentity::parent` of a client.
pub type FindParent = fn(&Process, &Stat) -> Option<(i32, u64)>;

/// Returns `None` if no running process has `pid`.
fn read_identity(pid: i32, find_parent: FindParent) -> ProcResult<Option<ProcessIdentity>> {
    let boot_id = random::boot_id()?;
    match Process::new(pid).and_then(|process| Ok((process.stat()?, process))) {
        // A main thread that has exited shows as a zombie while other threads still run.
        Ok((stat, _)) if stat.state == 'Z' && stat.num_threads <= 1 => Ok(None),
        Ok((stat, process)) => {
            let parent = find_parent(&process, &stat);
            Ok(Some(ProcessIdentity { boot_id, pid, start_ticks: stat.starttime, parent }))
        }
        Err(ProcError::NotFound(_)) => Ok(None),
        Err(error) => Err(error),
    }
}

pub async fn identify_process(
    pid: i32,
    find_parent: FindParent,
) -> Result<ProcessIdentity, String> {
    let result = spawn_blocking(move || read_identity(pid, find_parent)).await;
    match result.map_err(|error| error.to_string())? {
        Ok(Some(identity)) => Ok(identity),
        Ok(None) => Err(format!("/proc has no process with the client's pid {pid}")),
        Err(error) => Err(error.to_string()),
    }
}

/// Like `identify_process`, and also accepts a peer that `/proc` hides. Those outside the gateway's
/// PID namespace all have the pid 0, so they cannot be distinguished and are refused.
pub async fn identify_peer(pid: i32) -> Result<ProcessIdentity, String> {
    if pid == 0 {
        return Err(
            "it is outside the gateway's PID namespace; run the gateway in the host's".into()
        );
    }
    let identify = move || match read_identity(pid, find_own_parent) {
        Ok(Some(identity)) => Ok(identity),
        Ok(None) | Err(ProcError::PermissionDenied(_)) => random::boot_id().map(|boot_id| {
            ProcessIdentity { boot_id, pid, start_ticks: UNKNOWN_START_TICKS, parent: None }
        }),
        Err(error) => Err(error),
    };
    let result = spawn_blocking(identify).await.map_err(|error| error.to_string())?;
    result.map_err(|error| error.to_string())
}

fn has_exited(process: &ProcessIdentity) -> bool {
    if process.start_ticks == UNKNOWN_START_TICKS {
        // With `hidepid`, only a signal distinguishes another user's process from a missing one.
        return random::boot_id().is_ok_and(|boot_id| boot_id != process.boot_id)
            || Pid::from_raw(process.pid)
                .is_none_or(|pid| test_kill_process(pid) == Err(Errno::SRCH));
    }
    read_identity(process.pid, |_, _| None)
        .is_ok_and(|present| present.is_none_or(|it| !it.is_same_process(process)))
}

fn has_client_exited(process: &ProcessIdentity) -> bool {
    let mut client = process.get_client();
    if process.has_lasting_parent() {
        client.start_ticks = UNKNOWN_START_TICKS;
    }
    has_exited(process) && (process.parent.is_none() || has_exited(&client))
}

/// Returns whether every thread has left the process's address space, which only its exit does.
pub fn have_all_threads_ended(pid: i32) -> bool {
    let has_ended = |task: ProcResult<Task>| {
        task.and_then(|task| task.stat()).is_ok_and(|stat| stat.vsize == 0)
    };
    let tasks = Process::new(pid).and_then(|process| process.tasks());
    tasks.is_ok_and(|tasks| tasks.map(has_ended).reduce(|a, b| a && b) == Some(true))
}

/// Returns the `processes` that have certainly exited, as have the forwarders of the workers.
pub async fn list_exited(processes: Vec<ProcessIdentity>) -> Vec<ProcessIdentity> {
    if processes.is_empty() {
        return Vec::new();
    }
    let select_exited = move || processes.into_iter().filter(has_client_exited).collect();
    spawn_blocking(select_exited).await.unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn process_that_proc_hides_has_exited_only_once_its_pid_is_free() {
        let mut child = std::process::Command::new("sleep").arg("1000").spawn().unwrap();
        let process = identify_peer(child.id() as i32).await.unwrap();
        let hidden = ProcessIdentity { start_ticks: UNKNOWN_START_TICKS, ..process };
        let was_running = !has_exited(&hidden);
        child.kill().unwrap();
        child.wait().unwrap();
        assert!(was_running && has_exited(&hidden));
    }

    #[tokio::test]
    async fn peer_outside_the_pid_namespace_has_no_identity() {
        assert!(identify_peer(0).await.unwrap_err().contains("PID namespace"));
    }
}
