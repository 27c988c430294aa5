//! What `/proc` shows of a QEMU that loads its guest from a migration or a file.
//!
//! vhost-user has no message for that, and a front end shares no memory before its guest starts. Every
//! user can read these files. With `hidepid`, no front end counts as incoming.

use std::{future::pending, time::Duration};

use procfs::{ProcResult, process::Process};
use tokio::{task::spawn_blocking, time::sleep};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(100);

async fn inspect_process<T: Send + 'static>(
    pid: i32,
    inspect: fn(Process) -> ProcResult<T>,
) -> Option<T> {
    spawn_blocking(move || Process::new(pid).and_then(inspect)).await.ok()?.ok()
}

/// QEMU loads a guest only with this option, and then never boots one first.
pub async fn is_incoming(pid: i32) -> bool {
    let arguments = inspect_process(pid, |it| it.cmdline()).await.unwrap_or_default();
    arguments.iter().any(|it| matches!(it.as_str(), "-incoming" | "--incoming"))
}

/// Returns once an incoming QEMU has touched further pages of its shared memory. It never does if that
/// memory is preallocated.
pub async fn wait_for_received_memory(pid: i32) {
    let read_resident_kib = |process: Process| {
        process.status().map(|it| it.rssshmem.unwrap_or(0) + it.hugetlbpages.unwrap_or(0))
    };
    let initial_kib = inspect_process(pid, read_resident_kib).await;
    if initial_kib.is_none() || !is_incoming(pid).await {
        return pending().await;
    }
    let mut delay = MIN_POLL_INTERVAL;
    while inspect_process(pid, read_resident_kib).await <= initial_kib {
        sleep(delay).await;
        delay = (delay * 2).min(MAX_POLL_INTERVAL);
    }
}
