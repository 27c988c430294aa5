//! Adds the files in which nodes have saved discarded writes to the volume records.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::{StreamExt, stream};
use mirrorvol_core::{
    discarded_writes::SavedFile,
    id::{Name, VolumeId},
    message::{AdminReply, AdminRequest},
    record::VolumeRecord,
};

use crate::{
    context::Context,
    failure::Failure,
    replicas::{MAX_CONCURRENT_NODES, call_node},
};

/// Does nothing if `name` now belongs to a volume other than `id`.
pub async fn report_saved_file(
    context: &Context,
    name: &Name,
    id: VolumeId,
    file: SavedFile,
) -> Result<(), Failure> {
    let add_file = |record: &mut VolumeRecord| {
        if record.volume.id == id {
            record.status.discarded_writes.add_file(file.clone());
        }
        Ok(())
    };
    context.update_unchecked_volume(&context.metadata, name, add_file).await.map(drop)
}

/// Reports every file on `nodes` whose volume `is_selected`. The files outlive a loss of etcd, and
/// nothing on a node shows whether an operator has acknowledged one.
pub async fn restore_reports(
    context: &Context,
    nodes: &BTreeSet<Name>,
    is_selected: impl Fn(&Name) -> bool,
) -> Result<(), Failure> {
    let records = context.metadata.list_entries::<VolumeRecord>().await?.into_iter();
    let names: BTreeMap<_, _> = records.map(|it| (it.value.volume.id, it.value.name)).collect();
    let listings = stream::iter(nodes.clone()).map(|node| async move {
        match call_node(context, &node, AdminRequest::ListSavedFiles).await {
            Ok(AdminReply::SavedFiles(files)) => (node, files),
            // One node's failure must not keep the rebuild from returning the volumes to service.
            result => {
                tracing::warn!(%node, ?result, "cannot list the files of discarded writes");
                (node, Vec::new())
            }
        }
    });
    for (node, files) in listings.buffered(MAX_CONCURRENT_NODES).collect::<Vec<_>>().await {
        for (id, path) in files {
            if let Some(name) = names.get(&id).filter(|name| is_selected(name)) {
                let file = SavedFile { node: node.clone(), path };
                report_saved_file(context, name, id, file).await?;
            }
        }
    }
    Ok(())
}
