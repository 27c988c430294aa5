//! Keeps one listening socket for each of this gateway's snapshot attachments.
//!
//! After a rebuild, etcd may lack attachments, and have ended ones again. The sockets on which this
//! process listens then replace the entries that were written before the rebuild.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures_util::future::try_join_all;
use mirrorvol_core::id::AttachmentId;
use mirrorvol_metadata::{Entry, Error, SnapshotAttachment, SnapshotSocket, Stored};
use tokio::time::sleep;
use tokio_util::task::task_tracker::TaskTrackerToken;

use crate::{
    attachment_socket::{AttachedExport, VolumeSockets},
    daemon::Gateway,
};

const RETRY_DELAY: Duration = Duration::from_millis(500);

struct SnapshotSockets {
    gateway: Arc<Gateway>,
    sockets: VolumeSockets,
    /// The entries of `sockets`, as etcd last held them.
    known: BTreeMap<AttachmentId, SnapshotSocket>,
}

/// Each write causes a watch event, so a conflict needs no handling.
enum Write {
    Create(SnapshotSocket),
    Swap(Stored<SnapshotSocket>),
    Delete(Stored<SnapshotSocket>),
}

/// `startup_token` is dropped once the sockets that existed at the start are listening.
pub async fn follow_snapshot_attachments(gateway: Arc<Gateway>, startup_token: TaskTrackerToken) {
    let mut socket_watch = gateway.metadata.watch_snapshot_sockets(&gateway.name);
    let mut rebuild_watch = gateway.metadata.watch_rebuilds();
    let (sockets, known) = Default::default();
    let (mut state, mut startup_token) =
        (SnapshotSockets { gateway, sockets, known }, Some(startup_token));
    let mut has_failed = false;
    loop {
        tokio::select! {
            _ = socket_watch.recv() => while socket_watch.try_recv().is_ok() {},
            _ = rebuild_watch.recv() => state.gateway.snapshot_bindings.request_restoration(),
            () = sleep(RETRY_DELAY), if has_failed => {}
        }
        let result = state.reconcile_sockets().await;
        // `rebuild_watch` reports when etcd can be trusted again.
        has_failed = !matches!(result, Ok(()) | Err(Error::Uninitialized | Error::Outdated(_)));
        startup_token.take_if(|_| !matches!(result, Err(Error::Unavailable(_))));
        if let Err(error) = result {
            tracing::debug!(%error, "cannot update the sockets of snapshot attachments");
        }
    }
}

impl SnapshotSockets {
    async fn reconcile_sockets(&mut self) -> Result<(), Error> {
        let gateway = self.gateway.clone();
        let metadata = &gateway.metadata.create_idempotent_client();
        let entries = metadata.list_snapshot_sockets(Some(&gateway.name)).await?;
        let rebuilt_at_ms = metadata.read_last_rebuild().await?;
        let (mut former, mut writes) = (std::mem::take(&mut self.known), Vec::new());
        for stored in entries {
            let id = stored.value.target.attachment.id;
            let is_current = stored.value.rebuilt_at_ms == rebuilt_at_ms;
            let is_active = stored.value.target.attachment.is_active();
            let is_known = former.get(&id).is_some_and(|it| it.is_same_attachment(&stored.value));
            if !is_active || is_current || is_known {
                former.remove(&id);
            }
            if is_active && (is_current || is_known) {
                writes.extend(self.bind_socket(stored, rebuilt_at_ms).await);
            } else {
                writes.push(Write::Delete(stored));
            }
        }
        for (id, lost) in former.into_iter().filter(|(_, it)| it.rebuilt_at_ms != rebuilt_at_ms) {
            writes.push(Write::Create(SnapshotSocket::new(lost.target.clone(), rebuilt_at_ms)));
            self.known.insert(id, lost);
        }
        // This ends the connections before a deletion confirms that.
        self.sockets.retain_sockets(|id| self.known.contains_key(&id));
        let writes = writes.into_iter().map(async |write| match write {
            Write::Create(entry) => metadata.create_entry(&entry).await,
            Write::Swap(Stored { revision, value }) => metadata.swap_entry(revision, &value).await,
            Write::Delete(Stored { revision, value }) => {
                metadata.delete_entry(value.get_name(), revision).await
            }
        });
        try_join_all(writes).await.map(drop)
    }

    /// Returns the write that reports the socket's state, unless `stored` has it.
    async fn bind_socket(
        &mut self,
        stored: Stored<SnapshotSocket>,
        rebuilt_at_ms: u64,
    ) -> Option<Write> {
        let SnapshotAttachment { volume, snapshot, snapshot_id, attachment } = &stored.value.target;
        let mut export = AttachedExport::new(volume, attachment);
        export.snapshot = Some((snapshot.clone(), *snapshot_id));
        let mut value = SnapshotSocket::new(stored.value.target.clone(), rebuilt_at_ms);
        value.target.attachment.socket =
            Some(self.sockets.bind_socket(&self.gateway.socket_directory, export).await);
        self.known.insert(attachment.id, stored.value.clone());
        (value != stored.value).then_some(Write::Swap(Stored { value, ..stored }))
    }
}
