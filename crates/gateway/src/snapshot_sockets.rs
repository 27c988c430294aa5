//! Publishes one export for each of this gateway's snapshot attachments.
//!
//! No replica stores those attachments, and a rebuild deletes them from etcd. So this process stores
//! the ones that it has served until then again.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures_util::future::try_join_all;
use mirrorvol_core::{attachment::AttachmentState, id::AttachmentId};
use mirrorvol_metadata::{Entry, Error, SnapshotAttachment, SnapshotSocket, Stored};
use tokio::time::sleep;
use tokio_util::task::task_tracker::TaskTrackerToken;

use crate::{
    attached_exports::{AttachedExport, PublishedExports},
    daemon::Gateway,
};

const RETRY_DELAY: Duration = Duration::from_millis(500);

struct SnapshotSockets {
    gateway: Arc<Gateway>,
    exports: PublishedExports,
    /// The entries of `exports`, each with the last rebuild before etcd held it.
    known: BTreeMap<AttachmentId, (SnapshotSocket, u64)>,
}

/// Each write causes a watch event, so a conflict needs no handling.
enum Write {
    Create(SnapshotSocket),
    Swap(Stored<SnapshotSocket>),
    Delete(Stored<SnapshotSocket>),
}

/// `startup_token` is dropped once the attachments that existed at the start are published.
pub async fn follow_snapshot_attachments(gateway: Arc<Gateway>, startup_token: TaskTrackerToken) {
    let mut watch = gateway.metadata.watch_snapshot_sockets(&gateway.name);
    let (exports, known) = Default::default();
    let (mut state, mut startup_token) =
        (SnapshotSockets { gateway, exports, known }, Some(startup_token));
    let mut has_failed = false;
    loop {
        tokio::select! {
            _ = watch.recv() => while watch.try_recv().is_ok() {},
            () = sleep(RETRY_DELAY), if has_failed => {}
        }
        let result = state.reconcile_exports().await;
        has_failed = result.is_err();
        startup_token.take_if(|_| !matches!(result, Err(Error::Unavailable(_))));
        if let Err(error) = result {
            tracing::debug!(%error, "cannot update the exports of snapshot attachments");
        }
    }
}

impl SnapshotSockets {
    async fn reconcile_exports(&mut self) -> Result<(), Error> {
        let gateway = self.gateway.clone();
        let metadata = &gateway.metadata.create_idempotent_client();
        let read_last_rebuild =
            async || metadata.check_cluster().await.map(|it| it.terms.last.rebuilt_at_ms);
        // A listing from before a rebuild may have attachments that a restore has revived.
        let (entries, rebuilt_at_ms) = loop {
            let rebuilt_at_ms = read_last_rebuild().await?;
            let entries = metadata.list_snapshot_sockets(Some(&gateway.name)).await?;
            if read_last_rebuild().await? == rebuilt_at_ms {
                break (entries, rebuilt_at_ms);
            }
        };
        let (mut missing, mut writes) = (std::mem::take(&mut self.known), Vec::new());
        for stored in entries {
            let attachment = &stored.value.target.attachment;
            missing.remove(&attachment.id);
            if attachment.state == AttachmentState::Ended {
                writes.push(Write::Delete(stored));
            } else {
                self.known.insert(attachment.id, (stored.value.clone(), rebuilt_at_ms));
                writes.extend(self.publish_export(stored).await);
            }
        }
        missing.retain(|_, (_, known_rebuild)| *known_rebuild != rebuilt_at_ms);
        writes.extend(missing.values().map(|(entry, _)| Write::Create(entry.clone())));
        self.known.append(&mut missing);
        // This ends the connections before a deletion confirms that.
        self.exports.retain_exports(|id| self.known.contains_key(&id));
        let writes = writes.into_iter().map(async |write| match write {
            Write::Create(entry) => metadata.create_entry(&entry).await,
            Write::Swap(Stored { revision, value }) => metadata.swap_entry(revision, &value).await,
            Write::Delete(Stored { revision, value }) => {
                metadata.delete_entry(value.get_name(), revision).await
            }
        });
        try_join_all(writes).await.map(drop)
    }

    /// Returns the write that reports the export's address, unless `stored` has it.
    async fn publish_export(&mut self, mut stored: Stored<SnapshotSocket>) -> Option<Write> {
        let SnapshotAttachment { volume, snapshot, snapshot_id, attachment } =
            &mut stored.value.target;
        let mut export = AttachedExport::new(volume, attachment);
        export.snapshot = Some((snapshot.clone(), *snapshot_id));
        let state = self.exports.publish_export(&self.gateway.export_directory, export).await;
        (attachment.socket.replace(state.clone()) != Some(state)).then_some(Write::Swap(stored))
    }
}
