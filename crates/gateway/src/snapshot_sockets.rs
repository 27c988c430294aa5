//! Keeps one listening socket for each of this gateway's snapshot attachments.

use std::sync::Arc;

use mirrorvol_metadata::{Error, SnapshotAttachments};
use tokio_util::task::task_tracker::TaskTrackerToken;

use crate::{
    attachment_socket::{AttachedExport, VolumeSockets},
    daemon::Gateway,
};

/// `startup_token` is dropped once the sockets that existed at the start are listening.
pub async fn follow_snapshot_attachments(gateway: Arc<Gateway>, startup_token: TaskTrackerToken) {
    let Gateway { name, metadata, socket_directory, .. } = &*gateway;
    let (mut sockets, mut startup_token) = (VolumeSockets::default(), Some(startup_token));
    let mut watch = metadata.watch_entry::<SnapshotAttachments>(name);
    while let Some(stored) = watch.recv().await {
        let mut entries = stored.map(|stored| stored.value.entries).unwrap_or_default();
        sockets.retain_sockets(|id| entries.iter().any(|entry| entry.attachment.id == id));
        let mut has_new_state = false;
        for entry in &mut entries {
            let mut export = AttachedExport::new(&entry.volume, &entry.attachment);
            export.snapshot = Some((entry.snapshot.clone(), entry.snapshot_id));
            let state = Some(sockets.bind_socket(socket_directory, export).await);
            has_new_state |= entry.attachment.socket != state;
            entry.attachment.socket = state;
        }
        startup_token.take();
        let report_states = |stored: &mut SnapshotAttachments| {
            for old in &mut stored.entries {
                if let Some(new) = entries.iter().find(|it| it.attachment.id == old.attachment.id) {
                    old.attachment.socket.clone_from(&new.attachment.socket);
                }
            }
            Ok::<_, Error>(())
        };
        if has_new_state && let Err(error) = metadata.update_entry(name, report_states).await {
            tracing::warn!(%error, "cannot report the sockets of snapshot attachments");
        }
    }
}
