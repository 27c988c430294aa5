//! The transmission phase: a command reader and a reply writer that share one task.
//!
//! The reader decodes everything that one socket read returned and submits it as one batch. It
//! submits that batch before it waits for anything else, since the wait may depend on its replies.
//!
//! A suspension stops the reader before a command, or between two of its segments. It then puts the
//! rest of that command back into its buffer, as a shorter one with the same cookie. The commands that
//! the export does not finish soon are withdrawn, and precede it there.

use std::{io::IoSlice, ops::Range, pin::pin, sync::Arc, time::Duration};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use mirrorvol_core::coordinator::IoRequest;
use mirrorvol_session::{
    FirstAttempt, MAX_BATCH_BYTES, REQUEST_OVERHEAD_BYTES, SEGMENT_BYTES, SUSPENSION_TIMEOUT,
    Window, compute_segment_charge, split_range,
};
use parking_lot::Mutex;
use tokio::{
    io::{self, AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf},
    time::timeout,
};
use tokio_util::sync::CancellationToken;
use zerocopy::{FromBytes, FromZeros, IntoBytes};

use crate::{
    ConnectionError, Export, ReplyQueue, Submission, Suspension,
    command::{Command, validate_command},
    negotiation::{ClientStream, NegotiatedExport, Stream, get_plain_stream},
    protocol::*,
    reply::{MAX_EXTENT_COUNT, PendingRequest, ReplyBatch, ReplyFormat, RequestPart, SegmentGroup},
    state::{Backlog, CommandError, ConnectionState, Phase, TransmissionState},
};

const INPUT_BUFFER_BYTES: usize = 128 << 10;
/// The rest of a longer payload is read into its final buffer.
const MAX_BUFFERED_PAYLOAD_BYTES: usize = 32 << 10;
const CONNECTION_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// What a read of the socket fails with once a suspension is requested.
const SUSPENDED: io::ErrorKind = io::ErrorKind::Interrupted;

/// Serves commands until the client disconnects.
pub async fn serve_commands(
    mut stream: ClientStream<impl Stream>,
    session: NegotiatedExport<impl Export>,
    window: &Window<'_>,
    suspension: &impl Suspension,
) -> Result<(), ConnectionError> {
    let NegotiatedExport { mut export, replies, mut state, mut backlog, mut input } = session;
    loop {
        let suspension_request = get_plain_stream(&mut stream).follow_suspension(suspension);
        let has_unsent = get_plain_stream(&mut stream).has_unsent();
        let (read_half, mut output) = io::split(&mut stream as &mut dyn Stream);
        let mut buffer = BytesMut::with_capacity(INPUT_BUFFER_BYTES);
        buffer.extend_from_slice(&std::mem::take(&mut input));
        let reader = CommandReader {
            input: read_half,
            buffer,
            export: &mut export,
            batch: Vec::new(),
            batch_bytes: 0,
            replies: &replies,
            window,
            state: &mut state,
            backlog: &mut backlog,
            is_repeated: false,
            suspension_request,
            interrupted_group: None,
        };
        // The writer releases this once it has sent what the last suspension left.
        assert!(window.try_reserve(REQUEST_OVERHEAD_BYTES), "the window is empty");
        let unread = tokio::select! {
            result = reader.read_commands(has_unsent) => result?,
            Err(error) = write_replies(&mut output, &replies, window) => return Err(error),
        };
        let Some(unread) = unread else { return Ok(output.shutdown().await?) };
        input = unread;
        let phase = Phase::from_transmission(state.clone(), backlog.clone());
        let output = get_plain_stream(&mut stream).copy_unsent();
        suspension.hold_connection(ConnectionState { phase, input: input.clone(), output }).await;
    }
}

async fn write_replies(
    output: &mut WriteHalf<&mut dyn Stream>,
    replies: &ReplyQueue,
    window: &Window<'_>,
) -> Result<std::convert::Infallible, ConnectionError> {
    let mut batch = ReplyBatch { buffers: Vec::new(), charged_bytes: REQUEST_OVERHEAD_BYTES };
    loop {
        {
            let mut write = pin!(write_buffers(output, &batch.buffers));
            loop {
                match timeout(CONNECTION_CHECK_INTERVAL, &mut write).await {
                    Ok(result) => break result?,
                    Err(_) => replies.check_open()?,
                }
            }
        }
        batch.buffers.clear();
        window.release_bytes(std::mem::take(&mut batch.charged_bytes));
        replies.take_batch(&mut batch).await?;
    }
}

async fn write_buffers(
    output: &mut WriteHalf<&mut dyn Stream>,
    buffers: &[Bytes],
) -> io::Result<()> {
    if let [buffer] = buffers {
        output.write_all(buffer).await?;
        return output.flush().await;
    }
    let mut slices: Vec<_> = buffers.iter().map(|buffer| IoSlice::new(buffer)).collect();
    let mut remaining = &mut slices[..];
    while !remaining.is_empty() {
        match output.write_vectored(remaining).await? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            written_bytes => IoSlice::advance_slices(&mut remaining, written_bytes),
        }
    }
    output.flush().await
}

struct CommandReader<'a, E> {
    input: ReadHalf<&'a mut dyn Stream>,
    buffer: BytesMut,
    export: &'a mut E,
    batch: Vec<Submission>,
    /// The memory that is reserved for `batch`.
    batch_bytes: usize,
    replies: &'a ReplyQueue,
    window: &'a Window<'a>,
    state: &'a mut TransmissionState,
    backlog: &'a mut Backlog,
    /// The export has had the present command before a suspension.
    is_repeated: bool,
    suspension_request: CancellationToken,
    /// The submitted segments of the command within which the reader was suspended.
    interrupted_group: Option<Arc<Mutex<SegmentGroup>>>,
}

impl<E: Export> CommandReader<'_, E> {
    /// Returns `Ok` once no request is outstanding: with the unread input after a suspension, and with
    /// `None` after `CMD_DISC`. With `has_unsent`, it first waits for the last suspension's replies.
    async fn read_commands(mut self, has_unsent: bool) -> Result<Option<Bytes>, ConnectionError> {
        match self.start_commands(has_unsent).await {
            Ok(disconnect_header) => {
                self.export.note_disconnect_command(self.state.has_writes);
                self.wait_unless_suspended(self.window.wait_until_empty()).await.ok();
                // Only a suspension empties the window without sending its replies.
                if !self.suspension_request.is_cancelled() {
                    return Ok(None);
                }
                self.unread_bytes(disconnect_header.as_bytes());
            }
            Err(ConnectionError::Io(error)) if error.kind() == SUSPENDED => {}
            Err(error) => return Err(error),
        }
        self.withdraw_commands().await;
        Ok(Some(self.buffer.freeze()))
    }

    /// Returns once no request is at the export.
    async fn withdraw_stalled_requests(&mut self) {
        if self.wait_for(timeout(SUSPENSION_TIMEOUT, self.window.wait_until_empty())).await.is_err()
        {
            self.replies.start_withdrawal();
            self.export.withdraw_requests();
            self.replies.finish_withdrawal().await;
        }
    }

    /// Empties the window. The commands that have not finished in time return to the buffer.
    async fn withdraw_commands(&mut self) {
        self.withdraw_stalled_requests().await;
        if let Some(group) = self.interrupted_group.take() {
            let mut group = group.lock();
            let (error, is_withdrawn) = (group.take_error(), group.has_unanswered_requests());
            // The rest of the command fails, or joins its withdrawn segments.
            if self.is_repeated && (error.is_some() || is_withdrawn) {
                self.backlog.commands.pop_front();
            }
            if error.is_some() {
                self.backlog.commands.push_front(error);
            } else if is_withdrawn {
                self.buffer.advance(size_of::<RequestHeader>());
            }
        }
        let commands = self.replies.take_withdrawn_commands();
        self.unread_bytes(&commands.input);
        (0..commands.command_count).for_each(|_| self.backlog.commands.push_front(None));
        self.window.release_bytes(commands.charged_bytes);
        self.wait_for(self.window.wait_until_empty()).await;
    }

    /// Returns the header of `CMD_DISC`.
    async fn start_commands(&mut self, has_unsent: bool) -> Result<RequestHeader, ConnectionError> {
        if has_unsent || !self.backlog.streamed_range.is_empty() {
            self.wait_unless_suspended(self.window.wait_until_empty()).await?;
            self.continue_stream().await?;
        }
        while !self.suspension_request.is_cancelled() {
            let header = self.read_header().await?;
            let earlier = self.backlog.commands.pop_front();
            self.is_repeated = earlier == Some(None);
            let command = match earlier.flatten() {
                Some(error) => Err(error),
                None => validate_command(&header, self.state.parameters),
            };
            self.state.has_writes |=
                matches!(command, Ok(Command::Write | Command::WriteZeros { .. }));
            let result = match command.clone() {
                Ok(Command::Disconnect) => return Ok(header),
                Ok(Command::NoOperation) => self.answer_command(&header, None).await,
                Ok(command) => self.start_command(&header, command).await,
                Err(error) => self.answer_command(&header, Some(error)).await,
            };
            if result.is_err() && (self.is_repeated || command.is_err()) {
                self.backlog.commands.push_front(command.err());
            }
            result?;
            self.continue_stream().await?;
            if self.is_repeated && self.backlog.commands.is_empty() {
                // This frees the allocation that has held the withdrawn payloads.
                self.unread_bytes(&[]);
            }
        }
        Err(io::Error::from(SUSPENDED).into())
    }

    fn unread_bytes(&mut self, bytes: &[u8]) {
        self.buffer = [bytes, &self.buffer].concat()[..].into();
    }

    /// Puts back the command of `header`, without the first `consumed_bytes` of its range.
    fn unread_command(&mut self, header: &RequestHeader, consumed_bytes: u64) {
        self.unread_bytes(header.skip_bytes(consumed_bytes).as_bytes());
    }

    async fn read_header(&mut self) -> Result<RequestHeader, ConnectionError> {
        self.fill_buffer(size_of::<RequestHeader>()).await?;
        let (header, _) = RequestHeader::read_from_prefix(&self.buffer).expect("it is buffered");
        self.buffer.advance(size_of::<RequestHeader>());
        if header.magic != REQUEST_MAGIC {
            let (expected, actual) = (REQUEST_MAGIC.into(), header.magic.get().into());
            return Err(ConnectionError::InvalidMagic { expected, actual });
        }
        Ok(header)
    }

    /// Answers a command without the export.
    async fn answer_command(
        &mut self,
        header: &RequestHeader,
        error: Option<CommandError>,
    ) -> io::Result<()> {
        self.reserve_memory(REQUEST_OVERHEAD_BYTES)
            .await
            .inspect_err(|_| self.unread_command(header, 0))?;
        if header.command == CMD_WRITE {
            let result = self.discard_payload(header).await;
            result.inspect_err(|_| self.window.release_bytes(REQUEST_OVERHEAD_BYTES))?;
        }
        self.replies.push_status(header.cookie.get(), self.select_format(header), error);
        Ok(())
    }

    async fn start_command(&mut self, header: &RequestHeader, command: Command) -> io::Result<()> {
        let range = header.offset.get()..header.offset.get() + u64::from(header.length.get());
        let is_long = range.end - range.start > SEGMENT_BYTES;
        match command {
            Command::Write | Command::Read { is_contiguous: false } if is_long => {
                let segments = split_range(range);
                let group = SegmentGroup::new(segments.len());
                for segment in segments {
                    let part = RequestPart::Segment(group.clone());
                    let result = self.start_request(header, command, segment, part).await;
                    result.inspect_err(|_| self.interrupted_group = Some(group.clone()))?;
                }
                Ok(())
            }
            Command::BlockStatus { .. } => {
                let allocation = self.state.parameters.has_allocation_context.then_some(None);
                let bitmaps = (0..self.state.parameters.bitmap_count).map(Some);
                let contexts: Vec<_> = allocation.into_iter().chain(bitmaps).collect();
                let group = SegmentGroup::new(contexts.len());
                for (index, bitmap_index) in contexts.into_iter().enumerate() {
                    let part = RequestPart::Context(group.clone(), bitmap_index);
                    if index == 0 {
                        self.start_request(header, command, range.clone(), part).await?;
                        continue;
                    }
                    // No shorter command has only the remaining contexts.
                    while !self.window.try_reserve(compute_charge(command, &range)) {
                        self.replies.release_contexts(&group);
                        self.wait_for(self.window.wait_for_release()).await;
                    }
                    self.push_request(header, command, range.clone(), part).await?;
                }
                Ok(())
            }
            Command::Read { .. } if is_long => {
                while !self.window.try_reserve(compute_charge(command, &range)) {
                    if self.window.is_empty() {
                        return self.start_stream(header, range).await;
                    }
                    let result = self.wait_unless_suspended(self.window.wait_for_release()).await;
                    result.inspect_err(|_| self.unread_command(header, 0))?;
                }
                self.push_request(header, command, range, RequestPart::Whole).await
            }
            _ => self.start_request(header, command, range, RequestPart::Whole).await,
        }
    }

    /// Begins a contiguous reply for which the pool has no room. It is sent one segment at a time. The
    /// window is empty before each, so no other reply comes between them.
    async fn start_stream(&mut self, header: &RequestHeader, range: Range<u64>) -> io::Result<()> {
        self.backlog.streamed_range = range;
        let total_bytes = header.length.get() as usize;
        let result = self.stream_segment(header, RequestPart::StreamStart { total_bytes }).await;
        if result.is_err() || !self.replies.is_stream_started() {
            self.backlog.streamed_range = Range::default();
        }
        result.inspect_err(|_| self.unread_command(header, 0))
    }

    async fn continue_stream(&mut self) -> io::Result<()> {
        while !self.backlog.streamed_range.is_empty() {
            if self.suspension_request.is_cancelled() {
                return Err(SUSPENDED.into());
            }
            // These segments have no reply header.
            self.stream_segment(&RequestHeader::new_zeroed(), RequestPart::StreamContinuation)
                .await?;
        }
        Ok(())
    }

    /// Fails if a suspension has withdrawn the segment, which is then the next one again.
    async fn stream_segment(
        &mut self,
        header: &RequestHeader,
        part: RequestPart,
    ) -> io::Result<()> {
        let segment =
            split_range(self.backlog.streamed_range.clone()).next().expect("it is not empty");
        let command = Command::Read { is_contiguous: true };
        self.backlog.streamed_range.start = segment.end;
        assert!(self.window.try_reserve(compute_charge(command, &segment)), "the window is empty");
        self.push_request(header, command, segment.clone(), part)
            .await
            .expect("a read has no payload");
        if self.wait_unless_suspended(self.window.wait_until_empty()).await.is_err() {
            self.withdraw_stalled_requests().await;
            let charged_bytes = self.replies.discard_withdrawn_segment();
            if charged_bytes > 0 {
                self.window.release_bytes(charged_bytes);
                self.backlog.streamed_range.start = segment.start;
                return Err(SUSPENDED.into());
            }
        }
        self.wait_for(self.window.wait_until_empty()).await;
        Ok(())
    }

    async fn start_request(
        &mut self,
        header: &RequestHeader,
        command: Command,
        range: Range<u64>,
        part: RequestPart,
    ) -> io::Result<()> {
        let result = self.reserve_memory(compute_charge(command, &range)).await;
        result.inspect_err(|_| self.unread_command(header, range.start - header.offset.get()))?;
        self.push_request(header, command, range, part).await
    }

    /// The caller has reserved the request's memory.
    async fn push_request(
        &mut self,
        header: &RequestHeader,
        command: Command,
        range: Range<u64>,
        part: RequestPart,
    ) -> io::Result<()> {
        let (offset_bytes, length_bytes) = (range.start, range.end - range.start);
        let charged_bytes = compute_charge(command, &range);
        let mut format = self.select_format(header);
        let request = match command {
            Command::Read { .. } => IoRequest::Read { offset_bytes, length_bytes },
            Command::Write => match self.read_payload(length_bytes as usize).await {
                Ok(data) => IoRequest::Write { offset_bytes, data },
                Err(error) => {
                    self.window.release_bytes(charged_bytes);
                    self.unread_command(header, offset_bytes - header.offset.get());
                    return Err(error);
                }
            },
            Command::WriteZeros { keep_allocated } => {
                IoRequest::WriteZeros { offset_bytes, length_bytes, keep_allocated }
            }
            Command::BlockStatus { is_single_extent } => {
                let max_extent_count = if is_single_extent { 1 } else { MAX_EXTENT_COUNT };
                format = ReplyFormat::BlockStatus { max_extent_count };
                IoRequest::ReadAllocation { offset_bytes, length_bytes }
            }
            Command::NoOperation | Command::Disconnect => unreachable!("{command:?} is no request"),
        };
        let payload = match &request {
            IoRequest::Write { data, .. } => data.clone(),
            _ => Bytes::new(),
        };
        let bitmap_index = part.get_bitmap_index();
        let pending =
            PendingRequest { header: *header, format, offset_bytes, payload, charged_bytes, part };
        let tag = self.replies.register_request(pending);
        let is_continuation = header.offset != offset_bytes;
        self.batch.push(Submission {
            tag,
            request,
            is_continuation,
            bitmap_index,
            first_attempt: self.is_repeated.then_some(FirstAttempt::Inherited),
        });
        self.batch_bytes += charged_bytes;
        if self.batch_bytes >= MAX_BATCH_BYTES {
            self.submit_batch().await;
        }
        Ok(())
    }

    /// Commands without reply data get the shorter simple reply in either mode.
    fn select_format(&self, header: &RequestHeader) -> ReplyFormat {
        let has_data = matches!(header.command.get(), CMD_READ | CMD_BLOCK_STATUS);
        if has_data && self.state.parameters.has_structured_replies {
            ReplyFormat::Structured
        } else {
            ReplyFormat::Simple
        }
    }

    async fn reserve_memory(&mut self, size_bytes: usize) -> io::Result<()> {
        // During a suspension the writer keeps all replies, so the window would bound nothing.
        while self.suspension_request.is_cancelled() || !self.window.try_reserve(size_bytes) {
            self.wait_unless_suspended(self.window.wait_for_release()).await?;
        }
        Ok(())
    }

    async fn wait_unless_suspended(&mut self, event: impl Future<Output = ()>) -> io::Result<()> {
        let request = self.suspension_request.clone();
        self.wait_for(request.run_until_cancelled(event)).await;
        // A suspension also empties the window.
        if request.is_cancelled() { Err(SUSPENDED.into()) } else { Ok(()) }
    }

    async fn wait_for<T>(&mut self, event: impl Future<Output = T>) -> T {
        self.submit_batch().await;
        let mut event = pin!(event);
        loop {
            match timeout(CONNECTION_CHECK_INTERVAL, &mut event).await {
                Ok(value) => return value,
                Err(_) => self.export.check_connection(),
            }
        }
    }

    async fn submit_batch(&mut self) {
        if !self.batch.is_empty() {
            self.export.submit_batch(&mut self.batch).await;
            self.batch_bytes = 0;
        }
    }

    /// Copies the payload, so that a waiting write does not keep the input buffer allocated.
    /// After a failure, the buffer has what was read of it.
    async fn read_payload(&mut self, length: usize) -> io::Result<Bytes> {
        if length <= MAX_BUFFERED_PAYLOAD_BYTES {
            self.fill_buffer(length).await?;
        }
        let buffered_length = length.min(self.buffer.len());
        let mut payload = Vec::with_capacity(length);
        payload.extend_from_slice(&self.buffer[..buffered_length]);
        self.buffer.advance(buffered_length);
        while payload.len() < length {
            self.submit_batch().await;
            let missing_length = length - payload.len();
            let buffer = &mut (&mut payload).limit(missing_length);
            if let Err(error) = read_input(&mut self.input, buffer, &self.suspension_request).await
            {
                self.unread_bytes(&payload);
                return Err(error);
            }
        }
        Ok(payload.into())
    }

    async fn discard_payload(&mut self, header: &RequestHeader) -> io::Result<()> {
        let mut length = header.length.get() as usize;
        while length > 0 {
            if let Err(error) = self.fill_buffer(1).await {
                self.unread_command(header, (header.length.get() - length as u32).into());
                return Err(error);
            }
            let buffered_length = length.min(self.buffer.len());
            self.buffer.advance(buffered_length);
            length -= buffered_length;
        }
        Ok(())
    }

    async fn fill_buffer(&mut self, length: usize) -> io::Result<()> {
        while self.buffer.len() < length {
            self.submit_batch().await;
            // Moves the unread bytes to the front of the allocation once half of it is consumed.
            self.buffer.reserve(INPUT_BUFFER_BYTES / 2);
            read_input(&mut self.input, &mut self.buffer, &self.suspension_request).await?;
        }
        Ok(())
    }
}

/// Returns the memory that a request for `range` occupies until its reply is written.
fn compute_charge(command: Command, range: &Range<u64>) -> usize {
    match command {
        Command::Read { .. } | Command::Write => compute_segment_charge(range, true),
        Command::WriteZeros { .. } => compute_segment_charge(range, false),
        Command::BlockStatus { .. } => {
            REQUEST_OVERHEAD_BYTES + MAX_EXTENT_COUNT * size_of::<[u32; 2]>()
        }
        _ => REQUEST_OVERHEAD_BYTES,
    }
}

async fn read_input(
    input: &mut ReadHalf<&mut dyn Stream>,
    buffer: &mut impl BufMut,
    suspension_request: &CancellationToken,
) -> io::Result<()> {
    match suspension_request.run_until_cancelled(input.read_buf(buffer)).await.transpose()? {
        None => Err(SUSPENDED.into()),
        Some(0) => Err(io::ErrorKind::UnexpectedEof.into()),
        Some(_) => Ok(()),
    }
}
