//! The export of a snapshot, or of its changes since an earlier one, as a backup stream.
//!
//! A failure after the response's start closes the connection. The client then asks for the rest of
//! the stream, and a failure that persists is that request's error.

use std::{io, sync::Arc};

use axum::{
    body::Body,
    extract::{Path, Query, State},
    http::header::{CACHE_CONTROL, CONTENT_TYPE},
    response::IntoResponse,
};
use bytes::Bytes;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use mirrorvol_api::{
    ErrorCode, ExportBackup,
    backup_stream::{BackupHeader, BackupSnapshot, MAX_FRAME_BLOCKS, StreamPosition},
    routes::EXPORT_BACKUP,
};
use mirrorvol_core::{
    bitmap::BlockSet,
    block::{BLOCK_LENGTH, Extent},
    id::Name,
    record::VolumeRecord,
    snapshot::{Snapshot, SnapshotReadError},
};
use mirrorvol_owner::SnapshotReader;
use tokio_util::task::AbortOnDropHandle;
use utoipa_axum::routes;

use super::{ApiRouter, snapshot_requests::REQUEST_TIMEOUT};
use crate::{context::Context, failure::Failure};

/// The frames that are read ahead of the client.
const WINDOW_FRAME_COUNT: usize = 16;
/// A generation change restarts a scan, so each covers only this many blocks.
const SCAN_BLOCKS: u64 = 1 << 24;
const CONCURRENT_SCAN_COUNT: usize = 8;

pub fn build_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(export_backup))
}

struct Source {
    volume: Name,
    reader: SnapshotReader,
    snapshot: Snapshot,
    base: Option<Snapshot>,
}

fn resolve_snapshot(record: &VolumeRecord, name: &Name) -> Result<Snapshot, Failure> {
    let snapshot = record.resolve_snapshot(name)?;
    if record.snapshots.open_creations.contains_key(name) {
        let message = format!(
            "snapshot {name} is unconfirmed, so it may be from after its command; delete it, and take another"
        );
        return Err(Failure::new(ErrorCode::Conflict, message));
    }
    Ok(snapshot.clone())
}

fn check_base(record: &VolumeRecord, base: &Snapshot, snapshot: &Snapshot) -> Result<(), Failure> {
    let mut later = record.snapshots.published.iter().skip_while(|it| it.id != base.id).skip(1);
    let problem = match later.any(|it| it.id == snapshot.id) {
        false => "not older",
        true if base.size_bytes > snapshot.size_bytes => "larger",
        true => return Ok(()),
    };
    let message = format!(
        "snapshot {} is {problem} than {}, so it cannot be the base; see `mirrorvol snapshot list {}`",
        base.name, snapshot.name, record.name
    );
    Err(Failure::new(ErrorCode::InvalidRequest, message))
}

impl Source {
    fn explain_error(&self, error: SnapshotReadError) -> Failure {
        let Self { volume, snapshot: Snapshot { name, .. }, .. } = self;
        match error {
            SnapshotReadError::Removed(cause) => cause.into(),
            SnapshotReadError::Corrupt { .. } => Failure::new(
                ErrorCode::SnapshotDamaged,
                format!(
                    "{volume}@{name} needs a lost block: {error}. Run `mirrorvol volume scrub {volume}`, \
                     or save the rest with `mirrorvol volume export {volume}@{name} --output FILE \
                     --skip-corrupt-blocks`"
                ),
            ),
            _ => Failure::new(ErrorCode::Unavailable, error.to_string()),
        }
    }

    /// Returns the blocks from `first_block` on that the stream must describe.
    async fn find_blocks(&self, first_block: u64) -> Result<BlockSet, Failure> {
        let end_block = self.snapshot.size_bytes.div_ceil(BLOCK_LENGTH);
        let starts = (first_block..end_block).step_by(SCAN_BLOCKS as usize);
        let scans = stream::iter(starts).map(|start| async move {
            let blocks = start..end_block.min(start + SCAN_BLOCKS);
            match &self.base {
                Some(base) => self.reader.find_changes(base, &self.snapshot, blocks).await,
                None => self.reader.find_data(&self.snapshot, blocks).await,
            }
        });
        let add_blocks = |mut all: BlockSet, found| async move {
            all.insert_all(&found);
            Ok(all)
        };
        let blocks =
            scans.buffer_unordered(CONCURRENT_SCAN_COUNT).try_fold(BlockSet::default(), add_blocks);
        blocks.await.map_err(|error| self.explain_error(error))
    }

    fn build_header(&self, block_count: u64) -> BackupHeader {
        let describe =
            |it: &Snapshot| BackupSnapshot { id: it.get_content_id(), name: it.name.clone() };
        BackupHeader {
            volume: self.volume.clone(),
            snapshot: describe(&self.snapshot),
            base: self.base.as_ref().map(describe),
            size_bytes: self.snapshot.size_bytes,
            created_millis: self.snapshot.created_millis,
            block_count,
        }
    }

    fn parse_position(&self, text: &str) -> Result<StreamPosition, Failure> {
        let position: StreamPosition =
            text.parse().map_err(|message| Failure::new(ErrorCode::InvalidRequest, message))?;
        let base_id = self.base.as_ref().map(Snapshot::get_content_id);
        if (position.snapshot_id, position.base_id) != (self.snapshot.get_content_id(), base_id) {
            let message = "the snapshot or its base was replaced during the export; start it again";
            return Err(Failure::new(ErrorCode::PreconditionFailed, message));
        }
        Ok(position)
    }
}

/// Yields the frames for `blocks`, and then the last one.
fn stream_frames(
    source: Arc<Source>,
    mut blocks: BlockSet,
    mut position: StreamPosition,
) -> impl Stream<Item = Result<Bytes, Failure>> {
    let batches = std::iter::from_fn(move || {
        (!blocks.is_empty()).then(|| Extent::merge_blocks(blocks.pop_first(MAX_FRAME_BLOCKS)))
    });
    // A read that only the response polled would time out while a slow client holds that up.
    let reads = stream::iter(batches).map(move |extents| {
        let source = source.clone();
        AbortOnDropHandle::new(tokio::spawn(async move {
            let data = source.reader.read_extents(&source.snapshot, &extents).await;
            Ok::<_, Failure>((extents, data.map_err(|error| source.explain_error(error))?))
        }))
    });
    let results = reads.buffered(WINDOW_FRAME_COUNT).map(Some).chain(stream::iter([None]));
    results.map(move |result| {
        let Some(result) = result else { return Ok(position.encode_end()) };
        let (extents, data) =
            result.map_err(|error| Failure::new(ErrorCode::Unavailable, error.to_string()))??;
        Ok(position.encode_blocks(&extents, &data))
    })
}

/// Streams a full or incremental backup of a snapshot. An incomplete one lacks its end frame, and its
/// connection is closed.
#[utoipa::path(get, path = EXPORT_BACKUP.path, params(("volume" = String, Path), ("snapshot" = String, Path), ExportBackup), responses((status = OK, content_type = "application/octet-stream")))]
async fn export_backup(
    State(context): State<Arc<Context>>,
    Path((volume, name)): Path<(Name, Name)>,
    Query(ExportBackup { since, position }): Query<ExportBackup>,
) -> Result<impl IntoResponse, Failure> {
    context.metadata.read_snapshot_record(&volume).await?;
    let record = context.read_volume(&volume).await?.record;
    let snapshot = resolve_snapshot(&record, &name)?;
    let base = since.map(|since| record.resolve_snapshot(&since).cloned()).transpose()?;
    base.iter().try_for_each(|base| check_base(&record, base, &snapshot))?;
    let reader = SnapshotReader::new(context.owners.clone(), record, REQUEST_TIMEOUT);
    let source = Arc::new(Source { volume, reader, snapshot, base });
    let position = position.map(|text| source.parse_position(&text)).transpose()?;
    let blocks = source.find_blocks(position.map_or(0, |position| position.next_block)).await?;
    let (header, position) = match position {
        Some(position) => (Bytes::new(), position),
        None => source.build_header(blocks.get_count()).encode_header(),
    };
    let mut frames = Box::pin(stream_frames(source, blocks, position));
    let first_frame = frames.try_next().await?.expect("a stream has an end frame");
    let body = stream::iter([Ok(header), Ok(first_frame)]).chain(frames).map_err(io::Error::other);
    Ok((
        [(CONTENT_TYPE, "application/octet-stream"), (CACHE_CONTROL, "no-store")],
        Body::from_stream(body),
    ))
}
