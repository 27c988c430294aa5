//! Keeps the names of the cluster's nodes in the data directory.
//!
//! An etcd that was lost or restored does not know those that are down, and any of them may hold a volume's
//! newest generation. So `cluster rebuild` asks the running nodes for these names.

use std::{collections::BTreeSet, fs, io, path::Path, time::Duration};

use mirrorvol_core::id::{DiskId, Name};
use mirrorvol_metadata::Client;
use mirrorvol_storage::PinnedDirectory;
use mirrorvol_wire::durable_file::replace_preallocated_file;
use tokio::{sync::watch, task::spawn_blocking, time::sleep};
use tokio_util::task::AbortOnDropHandle;

/// The file has one name on each line.
const FILE_NAME: &str = "known-nodes";
const RETRY_DELAY: Duration = Duration::from_secs(60);

/// No name is ever removed.
type Names = watch::Receiver<BTreeSet<Name>>;

#[derive(Clone)]
pub(crate) struct KnownNodes {
    pub nodes: Names,
    /// The disk on which they are saved.
    pub disk_id: DiskId,
}

/// Loads the saved names, and adds and saves those in etcd until the task is dropped.
pub(crate) fn start_known_nodes(
    client: &Client,
    data_dir: PinnedDirectory,
    disk_id: DiskId,
) -> (KnownNodes, AbortOnDropHandle<()>) {
    let (sender, nodes) = watch::channel(load_names(data_dir.as_ref()));
    let (client, known_nodes) = (client.clone(), KnownNodes { nodes: nodes.clone(), disk_id });
    let task = tokio::spawn(async move {
        tokio::join!(
            client.follow_node_names(|names| add_names(&sender, names)),
            save_changes(nodes, &data_dir),
        );
    });
    (known_nodes, AbortOnDropHandle::new(task))
}

fn add_names(sender: &watch::Sender<BTreeSet<Name>>, names: BTreeSet<Name>) {
    sender.send_if_modified(|known_names| {
        let previous_count = known_names.len();
        known_names.extend(names);
        known_names.len() > previous_count
    });
}

async fn save_changes(mut changes: Names, data_dir: &PinnedDirectory) {
    while changes.changed().await.is_ok() {
        let text: String = changes.borrow_and_update().iter().map(|it| format!("{it}\n")).collect();
        let data_dir = data_dir.clone();
        let save_names = move || {
            let (path, capacity_bytes) = (data_dir.as_ref().join(FILE_NAME), 2 * text.len() as u64);
            replace_preallocated_file(&path, text.as_bytes(), capacity_bytes)
        };
        if let Ok(Err(error)) = spawn_blocking(save_names).await {
            tracing::warn!(%error, "cannot write {FILE_NAME} in data_dir");
            sleep(RETRY_DELAY).await;
            changes.mark_changed();
        }
    }
}

/// An unreadable file does not stop the node, because etcd and every other node have the names.
fn load_names(data_dir: &Path) -> BTreeSet<Name> {
    let text = fs::read_to_string(data_dir.join(FILE_NAME)).unwrap_or_else(|error| {
        if error.kind() != io::ErrorKind::NotFound {
            tracing::warn!(%error, "ignoring {FILE_NAME} in data_dir");
        }
        String::new()
    });
    text.lines().filter_map(|line| line.parse().ok()).collect()
}
