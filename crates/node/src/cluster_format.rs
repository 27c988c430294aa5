//! Keeps a data directory unchanged until the cluster's format is known.
//!
//! Recovery may convert the directory, after which an older release cannot open it. The directory
//! stores the format, so that later starts do not depend on etcd.

use std::{path::Path, time::Duration};

use mirrorvol_metadata::{Client, Error, FormatFileState};
use tokio::time::sleep;

use crate::status::Status;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Returns when `data_dir` may be recovered. `is_empty` means that it has no storage files.
pub(crate) async fn wait_for_cluster_format(
    client: &Client,
    status: &Status,
    data_dir: impl AsRef<Path> + Send + Sync + 'static,
    is_empty: bool,
) -> Result<(), Error> {
    match client.load_format(data_dir)? {
        // It belongs to no cluster yet, and a restart after an interrupted format needs no etcd.
        _ if is_empty => {}
        FormatFileState::Stored(_) => return Ok(()),
        // Recovery checks the directory's identity before anything replaces that file.
        FormatFileState::OfOtherCluster => {
            wait_for_etcd(client, status).await;
            return Ok(());
        }
        FormatFileState::Unknown => wait_for_etcd(client, status).await,
    }
    client.store_format().await;
    Ok(())
}

async fn wait_for_etcd(client: &Client, status: &Status) {
    while let Err(error) = client.confirm_format().await {
        let reason = format!("data_dir is not opened until the cluster's format is known: {error}");
        if status.replace_startup_error(Some(reason.clone())).as_ref() != Some(&reason) {
            tracing::warn!("{reason}");
        }
        sleep(POLL_INTERVAL).await;
    }
    status.replace_startup_error(None);
}
