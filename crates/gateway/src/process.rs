//! The identity and the exit of a client process, from `/proc`.

use mirrorvol_core::{
    attachment::{Attachment, ClientIdentity, ProcessIdentity},
    id::AttachmentId,
};
use procfs::{ProcError, ProcResult, process::Process, sys::kernel::random};
use tokio::task::spawn_blocking;

/// Returns `None` if no running process has `pid`.
fn read_identity(pid: i32) -> ProcResult<Option<ProcessIdentity>> {
    let boot_id = random::boot_id()?;
    match Process::new(pid).and_then(|process| process.stat()) {
        // A main thread that has exited shows as a zombie while other threads still run.
        Ok(stat) if stat.state == 'Z' && stat.num_threads <= 1 => Ok(None),
        Ok(stat) => Ok(Some(ProcessIdentity { boot_id, pid, start_ticks: stat.starttime })),
        Err(ProcError::NotFound(_)) => Ok(None),
        Err(error) => Err(error),
    }
}

pub async fn identify_process(pid: i32) -> Result<ProcessIdentity, String> {
    let result = spawn_blocking(move || read_identity(pid)).await;
    match result.map_err(|error| error.to_string())? {
        Ok(Some(identity)) => Ok(identity),
        Ok(None) => Err(format!("/proc has no process with the client's pid {pid}")),
        Err(error) => Err(error.to_string()),
    }
}

/// Returns the attachments whose clients are processes that have certainly exited.
pub async fn list_exited(attachments: Vec<Attachment>) -> Vec<AttachmentId> {
    let has_exited = |entry: &Attachment| match &entry.client {
        ClientIdentity::Process(process) => {
            read_identity(process.pid).is_ok_and(|present| present.as_ref() != Some(process))
        }
        ClientIdentity::Explicit { .. } | ClientIdentity::Network { .. } => false,
    };
    if attachments.is_empty() {
        return Vec::new();
    }
    let list_ids =
        move || attachments.into_iter().filter(has_exited).map(|entry| entry.id).collect();
    spawn_blocking(list_ids).await.unwrap_or_default()
}
