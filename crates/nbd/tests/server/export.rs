//! Exports in memory, whose requests a test can hold back or fail.

use std::sync::Arc;

use bytes::Bytes;
use mirrorvol_core::coordinator::{AllocationRun, IoError, IoReply, IoRequest};
use mirrorvol_nbd::{
    Export, ExportInfo, ExportProvider, Refusal, ReplyQueue, ReplySink, Server, Submission,
};
use parking_lot::Mutex;

pub const SIZE_BYTES: u64 = 40 << 20;
/// Holds `State::content`.
pub const DISK: &str = "disk";
/// Its requests wait in `State::held`. Each name `stalled-SUFFIX` is another such volume.
pub const STALLED: &str = "stalled";
/// Has the dirty bitmap `old`.
pub const WITH_BITMAP: &str = "stalled-bitmap";
pub const BUSY: &str = "busy";

#[derive(Default)]
pub struct Fixture {
    pub server: Server,
    pub state: Arc<Mutex<State>>,
}

#[derive(Default)]
pub struct State {
    pub content: Vec<u8>,
    pub open_count: usize,
    /// Requests that contain this offset fail.
    pub failing_offset: Option<u64>,
    /// Requests that contain one of these offsets are held.
    pub stalled_offsets: Vec<u64>,
    /// The largest input and output of a suspension.
    pub max_suspended_bytes: usize,
    pub is_bitmap_stalled: bool,
    pub withdrawn_count: usize,
    pub held: Vec<(Arc<ReplyQueue>, Submission)>,
    pub is_client_disconnected: bool,
}

impl State {
    /// Completes the held requests, the newest first.
    pub fn complete_held(&mut self) {
        while let Some((replies, submission)) = self.held.pop() {
            replies.complete_request(submission.tag, self.execute_request(submission.request));
        }
    }

    fn execute_request(&mut self, request: IoRequest) -> Result<IoReply, IoError> {
        let (offset, length) = match &request {
            IoRequest::Write { offset_bytes, data } => (*offset_bytes, data.len() as u64),
            IoRequest::Read { offset_bytes, length_bytes }
            | IoRequest::WriteZeros { offset_bytes, length_bytes, .. }
            | IoRequest::ReadAllocation { offset_bytes, length_bytes } => {
                (*offset_bytes, *length_bytes)
            }
        };
        assert!(length > 0);
        if self.failing_offset.is_some_and(|failing| (offset..offset + length).contains(&failing)) {
            return Err(IoError::Timeout);
        }
        if self.content.is_empty() {
            self.content = vec![0; SIZE_BYTES as usize];
        }
        let content = &mut self.content[offset as usize..][..length as usize];
        match request {
            IoRequest::Write { data, .. } => content.copy_from_slice(&data),
            IoRequest::WriteZeros { .. } => content.fill(0),
            IoRequest::Read { .. } => {
                let parts = content.chunks(100_000).map(Bytes::copy_from_slice);
                return Ok(IoReply::Data(parts.collect()));
            }
            IoRequest::ReadAllocation { .. } => {
                let runs = content.chunk_by(|a, b| (*a == 0) == (*b == 0)).map(|run| {
                    AllocationRun { length_bytes: run.len() as u64, is_zero: run[0] == 0 }
                });
                return Ok(IoReply::Allocation(runs.collect()));
            }
        }
        Ok(IoReply::Written)
    }
}

pub struct MemoryExport {
    state: Arc<Mutex<State>>,
    replies: Arc<ReplyQueue>,
    name: String,
}

impl ExportProvider for Fixture {
    type Export = MemoryExport;

    fn authorize_client(&self, _: &tokio_rustls::rustls::ServerConnection) -> Result<(), Refusal> {
        Ok(())
    }

    async fn list_exports(&self) -> Result<Arc<[String]>, Refusal> {
        Ok([DISK.to_owned(), STALLED.to_owned()].into())
    }

    async fn describe_export(&self, name: &str) -> Result<ExportInfo, Refusal> {
        match name.split('-').next().unwrap() {
            DISK | STALLED => {
                Ok(ExportInfo { size_bytes: SIZE_BYTES, can_multi_conn: true, is_read_only: false })
            }
            BUSY => Err(Refusal::Denied("another gateway owns it".to_owned())),
            _ => Err(Refusal::NotFound(format!("no export {name}"))),
        }
    }

    async fn list_dirty_bitmaps(&self, name: &str) -> Result<Vec<String>, Refusal> {
        Ok(Vec::from_iter(name.ends_with("-bitmap").then(|| "old".to_owned())))
    }

    async fn open_export(
        &self,
        name: &str,
        _: &[String],
        replies: Arc<ReplyQueue>,
    ) -> Result<(ExportInfo, MemoryExport), Refusal> {
        let info = self.describe_export(name).await?;
        self.state.lock().open_count += 1;
        Ok((info, MemoryExport { state: self.state.clone(), replies, name: name.to_owned() }))
    }
}

impl Export for MemoryExport {
    fn get_volume_name(&self) -> &str {
        &self.name
    }

    async fn submit_batch(&mut self, batch: &mut Vec<Submission>) {
        let mut state = self.state.lock();
        for submission in batch.drain(..) {
            let range = submission.request.get_bytes();
            if self.name.starts_with(STALLED)
                || (state.is_bitmap_stalled && submission.bitmap_index.is_some())
                || state.stalled_offsets.iter().any(|it| range.contains(it))
            {
                state.held.push((self.replies.clone(), submission));
            } else {
                self.replies
                    .complete_request(submission.tag, state.execute_request(submission.request));
            }
        }
    }

    fn withdraw_requests(&mut self) {
        let State { held, withdrawn_count, .. } = &mut *self.state.lock();
        for (_, submission) in held.extract_if(.., |it| Arc::ptr_eq(&it.0, &self.replies)) {
            *withdrawn_count += 1;
            self.replies.complete_request(submission.tag, Err(IoError::Timeout));
        }
    }

    fn check_connection(&self) {
        if self.state.lock().is_client_disconnected {
            self.replies.close_session("the client disconnected".to_owned());
        }
    }
}
