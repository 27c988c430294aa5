//! Keeps a data directory unchanged until the cluster has this build's format.
//!
//! Recovery may convert the directory, after which an older release cannot open it. A marker file
//! records that the wait is over, so that later starts do not depend on etcd.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
    time::Duration,
};

use mirrorvol_metadata::{Client, ETCD_FORMAT};
use mirrorvol_storage::DISK_FORMAT;
use tokio::time::sleep;

use crate::status::Status;

const MARKER_FILE_NAME: &str = "cluster-format";
const POLL_INTERVAL: Duration = Duration::from_secs(1);

// Only a raise of the etcd format makes a node wait, so a new disk format needs one.
const _: () = assert!(DISK_FORMAT <= ETCD_FORMAT as u32);

/// Returns when `data_dir` may be recovered. `is_empty` means that it has no storage files.
pub(crate) async fn wait_for_cluster_format(
    client: &Client,
    status: &Status,
    data_dir: &Path,
    is_empty: bool,
) {
    if has_current_marker(data_dir) {
        return;
    }
    if is_empty {
        // It belongs to no cluster yet, and a restart after an interrupted format needs no etcd.
        return record_cluster_format(data_dir);
    }
    while let Err(error) = client.confirm_format().await {
        let reason = format!("data_dir is not opened until the cluster's format is known: {error}");
        if status.replace_startup_error(Some(reason.clone())).as_ref() != Some(&reason) {
            tracing::warn!("{reason}");
        }
        sleep(POLL_INTERVAL).await;
    }
    status.replace_startup_error(None);
}

/// `data_dir` must be empty, or recovery must have accepted its identity. The marker would otherwise
/// end the wait of a node whose cluster still has an older format.
pub(crate) fn record_cluster_format(data_dir: &Path) {
    if !has_current_marker(data_dir)
        && let Err(error) = write_marker(data_dir)
    {
        tracing::warn!(%error, "cannot write {MARKER_FILE_NAME}, so the next start needs etcd");
    }
}

fn has_current_marker(data_dir: &Path) -> bool {
    let text = fs::read_to_string(data_dir.join(MARKER_FILE_NAME)).unwrap_or_default();
    text.trim().parse().is_ok_and(|format: u8| format >= ETCD_FORMAT)
}

/// A torn marker counts as none.
fn write_marker(data_dir: &Path) -> io::Result<()> {
    let mut file = File::create(data_dir.join(MARKER_FILE_NAME))?;
    writeln!(file, "{ETCD_FORMAT}")?;
    file.sync_all()?;
    File::open(data_dir)?.sync_all()
}
