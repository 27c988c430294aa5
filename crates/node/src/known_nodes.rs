//! Keeps the names of the cluster's nodes and gateways in the data directory.
//!
//! An etcd that was lost or restored does not know those that are down, and any of them may hold a volume's
//! newest generation or a client's fence. So `cluster rebuild` asks the running nodes for these names.

use std::{collections::BTreeSet, fs, io, path::Path, time::Duration};

use mirrorvol_core::id::{DiskId, Name};
use mirrorvol_metadata::Client;
use mirrorvol_storage::PinnedDirectory;
use mirrorvol_wire::durable_file::replace_file;
use tokio::{sync::watch, task::spawn_blocking, time::sleep};
use tokio_util::task::AbortOnDropHandle;

/// Each file has one name on each line.
const NODE_FILE_NAME: &str = "known-nodes";
const GATEWAY_FILE_NAME: &str = "known-gateways";
const RETRY_DELAY: Duration = Duration::from_secs(60);

/// No name is ever removed.
type Names = watch::Receiver<BTreeSet<Name>>;

#[derive(Clone)]
pub(crate) struct KnownNodes {
    pub nodes: Names,
    pub gateways: Names,
    /// The disk on which they are saved.
    pub disk_id: DiskId,
}

/// Loads the saved names, and adds and saves those in etcd until the task is dropped.
pub(crate) fn start_known_nodes(
    client: &Client,
    data_dir: PinnedDirectory,
    disk_id: DiskId,
) -> (KnownNodes, AbortOnDropHandle<()>) {
    let [(node_sender, nodes), (gateway_sender, gateways)] = [NODE_FILE_NAME, GATEWAY_FILE_NAME]
        .map(|file_name| watch::channel(load_names(data_dir.as_ref(), file_name)));
    let known_nodes = KnownNodes { nodes, gateways, disk_id };
    let (client, KnownNodes { nodes, gateways, .. }) = (client.clone(), known_nodes.clone());
    let task = tokio::spawn(async move {
        tokio::join!(
            client.follow_node_names(|node_names, gateway_names| {
                add_names(&node_sender, node_names);
                add_names(&gateway_sender, gateway_names);
            }),
            save_changes(nodes, &data_dir, NODE_FILE_NAME),
            save_changes(gateways, &data_dir, GATEWAY_FILE_NAME),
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

async fn save_changes(mut changes: Names, data_dir: &PinnedDirectory, file_name: &'static str) {
    while changes.changed().await.is_ok() {
        let text: String = changes.borrow_and_update().iter().map(|it| format!("{it}\n")).collect();
        let data_dir = data_dir.clone();
        let save_names = move || replace_file(&data_dir.as_ref().join(file_name), text.as_bytes());
        if let Ok(Err(error)) = spawn_blocking(save_names).await {
            tracing::warn!(%error, "cannot write {file_name} in data_dir");
            sleep(RETRY_DELAY).await;
            changes.mark_changed();
        }
    }
}

/// An unreadable file does not stop the node, because etcd and every other node have the names.
fn load_names(data_dir: &Path, file_name: &str) -> BTreeSet<Name> {
    let text = fs::read_to_string(data_dir.join(file_name)).unwrap_or_else(|error| {
        if error.kind() != io::ErrorKind::NotFound {
            tracing::warn!(%error, "ignoring {file_name} in data_dir");
        }
        String::new()
    });
    text.lines().filter_map(|line| line.parse().ok()).collect()
}
