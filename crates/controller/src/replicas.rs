//! Administrative requests to nodes.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures_util::{
    StreamExt, TryStreamExt,
    future::{join_all, try_join_all},
    stream,
};
use mirrorvol_api::ErrorCode;
use mirrorvol_core::{
    block::{BlockHasher, Extent},
    id::{Name, VolumeId},
    message::{AdminReply, AdminRequest, NodeError, ReplicaDetails},
    record::StoredRecord,
    snapshot::{decode_header, list_header_blocks},
};
use mirrorvol_policy::{
    choice::SnapshotNames,
    lineage::{Answer, is_survey_consistent},
};
use mirrorvol_wire::AdminError;

use crate::{context::Context, failure::Failure};

/// The most nodes that one operation queries at a time.
pub const MAX_CONCURRENT_NODES: usize = 64;
/// The most replicas of one node that it queries at a time.
pub const MAX_CONCURRENT_REPLICAS: usize = 8;

pub async fn call_node(
    context: &Context,
    node: &Name,
    request: AdminRequest,
) -> Result<AdminReply, AdminError> {
    context.owners.get_links().call_admin(node, request).await
}

pub fn reject_reply(node: &Name) -> Failure {
    let message = format!("node {node} sent an invalid reply; check that it runs the same version");
    Failure::new(ErrorCode::Unavailable, message)
}

pub async fn list_replicas(context: &Context, node: &Name) -> Result<Vec<VolumeId>, Failure> {
    match call_node(context, node, AdminRequest::ListReplicas).await? {
        AdminReply::Replicas(replicas) => Ok(replicas.into_iter().map(|(id, _)| id).collect()),
        _ => Err(reject_reply(node)),
    }
}

pub async fn query_replica(context: &Context, node: &Name, volume: VolumeId) -> Answer {
    if context.watcher.read_state().view.nodes.get(node).is_none_or(|node| node.process.is_none()) {
        return Answer::Unreachable(format!("node {node} is down"));
    }
    match call_node(context, node, AdminRequest::QueryReplica { volume }).await {
        Ok(AdminReply::Replica(details))
            if details.member.node == *node
                && details.volume.id == volume
                && details.summary.lineage.is_authentic()
                && details
                    .summary
                    .prepared
                    .iter()
                    .all(|entry| details.summary.lineage.can_append(entry)) =>
        {
            Answer::Replica(details)
        }
        Ok(_) => Answer::Unreachable(reject_reply(node).to_string()),
        Err(AdminError::Refused { cause: NodeError::NoSuchReplica, .. }) => Answer::Missing,
        Err(error) => Answer::Unreachable(error.to_string()),
    }
}

pub async fn query_replicas(
    context: &Context,
    nodes: Vec<Name>,
    volume: VolumeId,
) -> BTreeMap<Name, Answer> {
    let answers = join_all(nodes.iter().map(|node| query_replica(context, node, volume))).await;
    nodes.into_iter().zip(answers).collect()
}

/// Returns those of `volumes` of which `node` has a replica.
pub async fn query_node_replicas(
    context: &Context,
    node: &Name,
    volumes: Vec<VolumeId>,
) -> Result<Vec<ReplicaDetails>, Failure> {
    let answers = stream::iter(volumes).map(|id| query_replica(context, node, id));
    let replicas =
        answers.buffered(MAX_CONCURRENT_REPLICAS).filter_map(async |answer| match answer {
            Answer::Replica(details) => Some(Ok(*details)),
            Answer::Missing => None,
            Answer::Unreachable(_) => Some(Err(reject_reply(node))),
        });
    replicas.try_collect().await
}

/// Returns `None` if the block is corrupt.
async fn read_block(
    context: &Context,
    details: &ReplicaDetails,
    block: u64,
) -> Result<Option<Bytes>, Failure> {
    let (node, extent) = (&details.member.node, Extent::from_block(block));
    let request = AdminRequest::ReadBlocks { volume: details.volume.id, extent };
    match call_node(context, node, request).await? {
        AdminReply::Blocks { blocks, mut corrupt_blocks } if blocks.has_block_count(1) => {
            let hasher = BlockHasher::new(details.volume.checksum_key);
            corrupt_blocks.extend(blocks.find_mismatches(&hasher, extent.to_range()));
            Ok(corrupt_blocks.is_empty().then(|| blocks.to_data()))
        }
        _ => Err(reject_reply(node)),
    }
}

/// Returns the readable snapshots in the replica's own directory, or `None` if that is lost.
pub async fn read_snapshot_names(
    context: &Context,
    details: &ReplicaDetails,
) -> Result<Option<SnapshotNames>, Failure> {
    let mut names = SnapshotNames::new();
    let Some(area) = details.volume.snapshot_area else { return Ok(Some(names)) };
    let reads = area.get_directory_blocks().map(|block| read_block(context, details, block));
    let Some(entries) = list_header_blocks(&area, &try_join_all(reads).await?) else {
        return Ok(None);
    };
    let reads = entries.iter().map(|&(_, block)| read_block(context, details, block));
    for (&(id, _), header) in entries.iter().zip(try_join_all(reads).await?) {
        let snapshot = header.as_deref().and_then(decode_header).filter(|it| it.id == id);
        names.insert(id, snapshot.map_or_else(|| id.to_string(), |it| it.name.to_string()));
    }
    Ok(Some(names))
}

/// Queries the volume's assigned nodes, and returns their answers with a record that was read after
/// them. It starts again a few times if the owner or the head changed in between.
pub async fn survey_volume(
    context: &Context,
    name: &Name,
) -> Result<(StoredRecord, BTreeMap<Name, Answer>), Failure> {
    const MAX_ATTEMPTS: usize = 10;
    let mut before = context.read_volume(name).await?.record;
    for _ in 0..MAX_ATTEMPTS {
        let nodes = before
            .membership
            .assignments
            .iter()
            .map(|assignment| assignment.node.clone())
            .collect();
        let answers = query_replicas(context, nodes, before.volume.id).await;
        let stored = context.read_volume(name).await?;
        if is_survey_consistent(&before, &stored.record) {
            return Ok((stored, answers));
        }
        before = stored.record;
    }
    let message = format!("volume {name} changed during each of {MAX_ATTEMPTS} queries; try again");
    Err(Failure::new(ErrorCode::Contended, message))
}
