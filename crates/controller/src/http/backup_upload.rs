//! Reads a backup stream from a request's body, and writes its blocks to a volume that this controller owns.

use std::{error::Error, iter::successors, sync::Arc, time::Duration};

use axum::body::{Body, BodyDataStream};
use futures_util::StreamExt;
use mirrorvol_api::{
    ErrorCode,
    backup_stream::{BackupDecoder, BackupFrame, BlockRun, StreamError},
};
use mirrorvol_core::{
    attachment::{ClientConnection, ConnectionId},
    block::BLOCK_LENGTH,
    coordinator::{IoError, IoReply, IoRequest},
    record::VolumeRecord,
    snapshot::RevertStage,
};
use mirrorvol_owner::OwnedVolumeHandle;
use tokio::{sync::mpsc, time::timeout};

use crate::{context::Context, failure::Failure};

/// The volume accepts no client while its import waits for the stream.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);
/// Closing a connection with unread data resets it, and the client could lose the response.
const LINGER_TIMEOUT: Duration = Duration::from_secs(2);
/// No frame is read while this many blocks are unacknowledged.
const WINDOW_BLOCKS: u64 = 2048;
const CONNECTION_ID: ConnectionId = ConnectionId(0);

pub struct Upload {
    body: BodyDataStream,
    decoder: BackupDecoder,
}

impl From<StreamError> for Failure {
    fn from(error: StreamError) -> Self {
        Self::new(ErrorCode::InvalidBackup, error.to_string())
    }
}

impl Upload {
    pub fn new(body: Body) -> Self {
        Self { body: body.into_data_stream(), decoder: BackupDecoder::default() }
    }

    /// Returns `None` at the end of a body that is exactly one complete stream. It is cancel-safe.
    pub async fn read_frame(&mut self) -> Result<Option<BackupFrame>, Failure> {
        loop {
            if let Some((frame, _)) = self.decoder.decode_frame()? {
                return Ok(Some(frame));
            }
            let message = match timeout(IDLE_TIMEOUT, self.body.next()).await {
                Ok(Some(Ok(chunk))) => {
                    self.decoder.push_chunk(&chunk);
                    continue;
                }
                Ok(None) => return Ok(self.decoder.check_end().map(|()| None)?),
                Ok(Some(Err(error))) => {
                    let mut causes = successors(error.source(), |&cause| cause.source());
                    if let Some(Failure(refusal)) = causes.find_map(|it| it.downcast_ref()) {
                        return Err(Failure(refusal.clone()));
                    }
                    format!("the connection failed during the backup stream: {error}")
                }
                Err(_) => format!("the backup stream has stalled for {IDLE_TIMEOUT:?}"),
            };
            return Err(Failure::new(ErrorCode::InvalidBackup, message));
        }
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        let body = std::mem::replace(&mut self.body, Body::empty().into_data_stream());
        tokio::spawn(timeout(LINGER_TIMEOUT, body.all(|chunk| async move { chunk.is_ok() })));
    }
}

/// A request's tag is its number of blocks.
struct Completions(mpsc::UnboundedSender<Result<u64, IoError>>);

impl ClientConnection for Completions {
    fn complete_request(&self, tag: u64, result: Result<IoReply, IoError>) {
        // The import has failed if its receiver is gone.
        let _ = self.0.send(result.map(|_| tag));
    }

    fn is_disconnected(&self) -> bool {
        self.0.is_closed()
    }

    fn close_connection(&self, _reason: &str) {}
}

fn build_request(BlockRun { extent, data }: BlockRun) -> (u64, IoRequest) {
    let (offset_bytes, length_bytes) =
        (extent.first_block * BLOCK_LENGTH, extent.block_count * BLOCK_LENGTH);
    let request = match data {
        Some(data) => IoRequest::Write { offset_bytes, data },
        None => IoRequest::WriteZeros { offset_bytes, length_bytes, keep_allocated: false },
    };
    (extent.block_count, request)
}

fn is_importing(record: &VolumeRecord) -> bool {
    record.snapshots.find_active_revert().is_some_and(|it| it.stage == RevertStage::Importing)
}

fn explain_write_error(error: IoError) -> Failure {
    let code = if error == IoError::NoSpace {
        ErrorCode::InsufficientCapacity
    } else {
        ErrorCode::VolumeUnavailable
    };
    Failure::new(code, format!("a write of the import failed: {error}"))
}

/// Returns the bytes of data once the stream has ended and all its blocks are acknowledged.
pub async fn write_blocks(
    context: &Context,
    volume: &OwnedVolumeHandle,
    upload: &mut Upload,
    is_new_volume: bool,
) -> Result<u64, Failure> {
    let (clients, (sender, mut completions)) =
        (context.owners.create_clients(), mpsc::unbounded_channel());
    clients.add_connection(CONNECTION_ID, Arc::new(Completions(sender)));
    clients.start_forwarding(volume);
    let transfer = async {
        let (mut data_bytes, mut running_count, mut has_ended) = (0, 0, false);
        while !has_ended || running_count > 0 {
            tokio::select! {
                biased;
                Some(result) = completions.recv() => running_count -= result.map_err(explain_write_error)?,
                frame = upload.read_frame(), if !has_ended && running_count < WINDOW_BLOCKS => match frame? {
                    Some(BackupFrame::Blocks(mut runs)) => {
                        runs.retain(|run| run.data.is_some() || !is_new_volume);
                        data_bytes += runs.iter().flat_map(|run| &run.data).map(|it| it.len() as u64).sum::<u64>();
                        running_count += runs.iter().map(|run| run.extent.block_count).sum::<u64>();
                        clients.submit_batch(CONNECTION_ID, runs.into_iter().map(build_request));
                    }
                    frame => has_ended = frame.is_none(),
                },
            }
        }
        Ok(data_bytes)
    };
    let result = tokio::select! {
        result = transfer => result,
        end = volume.wait_until(|status| !is_importing(&status.record)) => Err(end.map_or_else(Failure::from, |_| {
            Failure::new(ErrorCode::SnapshotDamaged, "the delta's base has become damaged")
        })),
    };
    clients.remove_connection(CONNECTION_ID);
    result
}
