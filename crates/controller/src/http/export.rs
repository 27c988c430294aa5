//! The export of one replica as a stream of verified blocks, whatever its state.
//!
//! The checksum table says which blocks are zero, so holes are not read. The export fails if the
//! replica takes a write meanwhile, because the image would then mix two points in time.

use std::{convert::Infallible, pin::pin, sync::Arc};

use axum::{
    body::Body,
    extract::{Path, State},
    http::header::CONTENT_TYPE,
    response::IntoResponse,
};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use mirrorvol_api::{ErrorCode, export::ExportFrame, routes::EXPORT_REPLICA};
use mirrorvol_core::{
    block::{
        BLOCK_BYTES, BlockHasher, Blocks, Checksum, Extent, MAX_CHECKSUM_BLOCKS, MAX_MESSAGE_BLOCKS,
    },
    id::{Name, VolumeId},
    message::{AdminReply, AdminRequest, ReplicaDetails},
    record::{Branch, VolumeRecord},
    snapshot::RevertIntent,
};
use mirrorvol_policy::{choice::has_same_content, lineage::Answer};
use tokio::sync::mpsc;
use utoipa_axum::routes;

use super::{ApiRouter, export_parent::ParentBlocks};
use crate::{
    context::Context,
    failure::Failure,
    replicas::{call_node, query_replica, reject_reply},
};

/// The most reads in flight, scanned chunks that wait for them, and frames that wait for the client.
const WINDOW_COUNT: usize = 8;

pub fn build_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(export_replica))
}

/// Streams a replica's content as frames: a 4-byte big-endian length, and that much MessagePack.
#[utoipa::path(get, path = EXPORT_REPLICA.path, params(("volume" = String, Path), ("node" = String, Path)), responses((status = OK, content_type = "application/octet-stream")))]
async fn export_replica(
    State(context): State<Arc<Context>>,
    Path((name, node)): Path<(Name, Name)>,
) -> Result<impl IntoResponse, Failure> {
    let record = context.read_volume(&name).await?.record;
    if !context.watcher.read_state().view.nodes.contains_key(&node) {
        return Err(Failure::from_unknown_name("node", &node));
    }
    let details = read_details(&context, &node, record.volume.id).await?;
    if details.summary.lineage.get_last().is_none() {
        let message =
            format!("the replica on {node} is blank; see `mirrorvol volume lineage {name}`");
        return Err(Failure::new(ErrorCode::Conflict, message));
    }
    let (sender, mut receiver) = mpsc::channel(WINDOW_COUNT);
    let hasher = BlockHasher::new(details.volume.checksum_key);
    let mut export = Export { context, details, hasher, sender, parent: None };
    if let Some(parent) = export.details.label.get_parent() {
        let load = ParentBlocks::load_map(&export.context, parent, |it| export.read_map_block(it));
        export.parent = Some(load.await?);
    }
    tokio::spawn(async move {
        tokio::select! {
            () = export.sender.closed() => {}
            result = export.send_image(&record) => {
                let fail = |failure: Failure| ExportFrame::Failed { message: failure.to_string() };
                export.send_frame(result.map_or_else(fail, |()| ExportFrame::End)).await;
            }
        }
    });
    let frames =
        stream::poll_fn(move |context| receiver.poll_recv(context)).map(Ok::<_, Infallible>);
    Ok(([(CONTENT_TYPE, "application/octet-stream")], Body::from_stream(frames)))
}

async fn read_details(
    context: &Context,
    node: &Name,
    id: VolumeId,
) -> Result<Box<ReplicaDetails>, Failure> {
    match query_replica(context, node, id).await {
        Answer::Replica(details) => Ok(details),
        Answer::Missing => {
            let message =
                format!("{node} holds no replica of this volume; see `mirrorvol volume status`");
            Err(Failure::new(ErrorCode::NotFound, message))
        }
        Answer::Unreachable(cause) => {
            Err(Failure::new(ErrorCode::Unavailable, format!("{cause}; start it and try again")))
        }
    }
}

struct ScannedChunk {
    /// Ascending, each with whether it comes from a clone's parent.
    data_extents: Vec<(Extent, bool)>,
    end_bytes: u64,
}

struct Export {
    context: Arc<Context>,
    details: Box<ReplicaDetails>,
    hasher: BlockHasher,
    sender: mpsc::Sender<Bytes>,
    parent: Option<ParentBlocks>,
}

impl Export {
    async fn send_frame(&self, frame: ExportFrame) {
        // The task ends as soon as the client is gone.
        let _ = self.sender.send(frame.encode_frame()).await;
    }

    /// Returns whether the replica's own directory has an active intent, or `None` if it has no
    /// readable directory. The replica may have missed the start or the end of the record's revert.
    async fn read_revert_state(&self) -> Option<bool> {
        let mut copies = Vec::new();
        for block in self.details.volume.snapshot_area?.get_directory_blocks() {
            copies.push(self.read_map_block(block).await.ok());
        }
        RevertIntent::is_active_in_copies(&copies)
    }

    async fn send_image(&self, record: &VolumeRecord) -> Result<(), Failure> {
        let ReplicaDetails { member, volume, summary, .. } = &*self.details;
        let mut warnings = Vec::from_iter(summary.resync_epoch.map(|_| {
            "the replica is partly resynced or damaged: its blocks are from different points in time"
        }));
        // A replica that has missed the end of the import shows that in its last generation.
        if record.specification.is_importing
            || summary.lineage.get_last().is_some_and(|last| last.is_importing)
        {
            warnings
                .push("the import has not finished on this replica: missing data reads as zeros");
        }
        let has_revert = record.snapshots.find_active_revert().is_some();
        if self.read_revert_state().await.unwrap_or(has_revert) {
            warnings.push(
                "a revert or an import has not ended on this replica: its blocks are from different \
                 points in time",
            );
        }
        let parent_warning = self.parent.as_ref().and_then(ParentBlocks::get_warning);
        warnings.extend(parent_warning.as_deref());
        let warning = (!warnings.is_empty()).then(|| warnings.join("; "));
        // A replica that missed a resize has not reached the record's size.
        let size_bytes = record.volume.size_bytes.max(volume.size_bytes);
        self.send_frame(ExportFrame::Start { size_bytes, warning }).await;
        let (sender, receiver) = mpsc::channel(WINDOW_COUNT);
        tokio::try_join!(self.scan_checksums(sender), self.send_chunks(receiver))?;
        let after = read_details(&self.context, &member.node, volume.id).await?;
        let [before, after] =
            [summary, &after.summary].map(|it| Branch::from_summary(member.node.clone(), it));
        if !has_same_content(&before, &after) {
            let message = "the replica changed during the export; stop the volume's client, let a clone finish \
                 its copy with `mirrorvol volume flatten --wait`, and try again";
            return Err(Failure::new(ErrorCode::Contended, message));
        }
        Ok(())
    }

    /// Runs ahead of `send_chunks`: with scattered data, the scan takes as long as the reads.
    async fn scan_checksums(&self, chunks: mpsc::Sender<ScannedChunk>) -> Result<(), Failure> {
        let (mut next_block, block_count) = (0, self.details.volume.get_client_block_count());
        while next_block < block_count {
            let chunk =
                Extent::from_range(next_block..block_count.min(next_block + MAX_CHECKSUM_BLOCKS));
            let (data_extents, hole_block_count) = self.find_data_extents(chunk).await?;
            next_block = block_count.min(chunk.get_end().saturating_add(hole_block_count));
            let unset_extents = (self.parent.iter())
                .flat_map(|it| it.list_unset_extents(chunk.first_block..next_block, &data_extents))
                .flat_map(|extent| split_extent(extent, MAX_MESSAGE_BLOCKS));
            let own_extents = data_extents.iter().map(|&extent| (extent, false));
            let mut data_extents =
                Vec::from_iter(own_extents.chain(unset_extents.map(|it| (it, true))));
            data_extents.sort_by_key(|(extent, _)| extent.first_block);
            let end_bytes = self.details.volume.size_bytes.min(next_block * BLOCK_BYTES as u64);
            // The receiver is dropped only together with this future.
            let _ = chunks.send(ScannedChunk { data_extents, end_bytes }).await;
        }
        Ok(())
    }

    async fn send_chunks(&self, mut chunks: mpsc::Receiver<ScannedChunk>) -> Result<(), Failure> {
        while let Some(ScannedChunk { data_extents, end_bytes }) = chunks.recv().await {
            let reads = stream::iter(data_extents).map(|(extent, is_unset)| async move {
                match self.parent.as_ref().filter(|_| is_unset) {
                    Some(parent) => parent.read_frames(extent).await,
                    None => self.read_frames(extent).await,
                }
            });
            let mut reads = pin!(reads.buffered(WINDOW_COUNT));
            while let Some(frames) = reads.next().await {
                for frame in frames? {
                    self.send_frame(frame).await;
                }
            }
            self.send_frame(ExportFrame::Progress { offset_bytes: end_bytes }).await;
        }
        Ok(())
    }

    /// Also returns the number of blocks after `chunk` that are known to be zero.
    async fn find_data_extents(&self, chunk: Extent) -> Result<(Vec<Extent>, u64), Failure> {
        let (node, volume) = (&self.details.member.node, self.details.volume.id);
        let checksums = match call_node(
            &self.context,
            node,
            AdminRequest::ReadChecksums { volume, extent: chunk },
        )
        .await?
        {
            AdminReply::Checksums(checksums)
                if checksums.get_count() as u64 == chunk.block_count =>
            {
                checksums
            }
            AdminReply::Zeros { hole_block_count } => return Ok((Vec::new(), hole_block_count)),
            _ => return Err(reject_reply(node)),
        };
        let blocks =
            chunk.to_range().zip(checksums.iter()).filter(|&(_, entry)| entry != Checksum::ZERO);
        let extents = Extent::merge_blocks(blocks.map(|(block, _)| block)).into_iter();
        Ok((extents.flat_map(|extent| split_extent(extent, MAX_MESSAGE_BLOCKS)).collect(), 0))
    }

    async fn read_map_block(&self, block: u64) -> Result<Bytes, Failure> {
        let (blocks, corrupt_blocks) = self.read_blocks(Extent::from_block(block)).await?;
        corrupt_blocks.is_empty().then(|| blocks.to_data()).ok_or_else(|| {
            let message = "the replica's map of the blocks that the clone has copied is corrupt; \
                           scrub the volume, or export another replica";
            Failure::new(ErrorCode::Conflict, message)
        })
    }

    /// Also returns the blocks that do not match their checksums.
    async fn read_blocks(&self, extent: Extent) -> Result<(Blocks, Vec<u64>), Failure> {
        let (node, volume) = (&self.details.member.node, self.details.volume);
        let request = AdminRequest::ReadBlocks { volume: volume.id, extent };
        let (blocks, mut corrupt_blocks) = match call_node(&self.context, node, request).await? {
            AdminReply::Blocks { blocks, corrupt_blocks }
                if blocks.has_block_count(extent.block_count) =>
            {
                (blocks, corrupt_blocks)
            }
            _ => return Err(reject_reply(node)),
        };
        corrupt_blocks.extend(blocks.find_mismatches(&self.hasher, extent.to_range()));
        Ok((blocks, corrupt_blocks))
    }

    async fn read_frames(&self, extent: Extent) -> Result<Vec<ExportFrame>, Failure> {
        let (volume, (blocks, corrupt_blocks)) =
            (self.details.volume, self.read_blocks(extent).await?);
        let marked_blocks = Vec::from_iter(blocks.checksums.list_marked_blocks(extent.to_range()));
        let data = blocks.to_data();
        let indexes: Vec<_> = extent.to_range().collect();
        let is_valid = |block: &u64| !corrupt_blocks.contains(block);
        let frames =
            indexes.chunk_by(|first, second| is_valid(first) && is_valid(second)).map(|run| {
                let offset_bytes = run[0] * BLOCK_BYTES as u64;
                let start = (run[0] - extent.first_block) as usize * BLOCK_BYTES;
                let length = (volume.size_bytes - offset_bytes)
                    .min((run.len() * BLOCK_BYTES) as u64) as usize;
                match is_valid(&run[0]) {
                    true => {
                        ExportFrame::Data { offset_bytes, data: data.slice(start..start + length) }
                    }
                    false if marked_blocks.contains(&run[0]) => {
                        let data = data.slice(start..start + length);
                        ExportFrame::Conflicting { offset_bytes, data }
                    }
                    false => ExportFrame::Corrupt { offset_bytes },
                }
            });
        Ok(frames.collect())
    }
}

fn split_extent(extent: Extent, max_block_count: u64) -> impl Iterator<Item = Extent> {
    let starts = extent.to_range().step_by(max_block_count as usize);
    starts
        .map(move |start| Extent::from_range(start..extent.get_end().min(start + max_block_count)))
}
