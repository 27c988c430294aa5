//! The transmission phase: a command reader and a reply writer that share one task.
//!
//! The reader decodes everything that one socket read returned and submits it as one batch. It
//! submits that batch before it waits for anything else, since the wait may depend on its replies.

use std::{io::IoSlice, ops::Range, pin::pin, time::Duration};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use mirrorvol_core::{
    block::{BLOCK_BYTES, BLOCK_LENGTH},
    coordinator::IoRequest,
};
use tokio::{
    io::{self, AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf},
    time::timeout,
};
use zerocopy::FromBytes;

use crate::{
    ConnectionError, Export, ReplyQueue, Submission,
    command::{Command, CommandError, split_range, validate_command},
    memory::{REQUEST_OVERHEAD_BYTES, SEGMENT_BYTES, Window},
    negotiation::{NegotiatedExport, SessionParameters, Stream},
    protocol::*,
    reply::{MAX_EXTENT_COUNT, PendingRequest, ReplyBatch, ReplyFormat, RequestPart, SegmentGroup},
};

const INPUT_BUFFER_BYTES: usize = 128 << 10;
/// The rest of a longer payload is read into its final buffer.
const MAX_BUFFERED_PAYLOAD_BYTES: usize = 32 << 10;
/// A batch is submitted once it has this much memory reserved. A volume's rate limit delays the
/// submission, so this bounds what a throttled connection holds of the shared pool.
const MAX_BATCH_BYTES: usize = 1 << 20;
const CONNECTION_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Serves commands until the client disconnects.
pub async fn serve_commands<E: Export>(
    stream: Box<dyn Stream>,
    session: NegotiatedExport<E>,
    window: &Window<'_>,
) -> Result<(), ConnectionError> {
    let NegotiatedExport { export, replies, parameters, .. } = session;
    let (input, mut output) = io::split(stream);
    let reader = CommandReader {
        input,
        buffer: BytesMut::with_capacity(INPUT_BUFFER_BYTES),
        export,
        batch: Vec::new(),
        batch_bytes: 0,
        replies: &replies,
        window,
        parameters,
    };
    tokio::select! {
        result = reader.read_commands() => result?,
        Err(error) = write_replies(&mut output, &replies, window) => return Err(error),
    }
    Ok(output.shutdown().await?)
}

async fn write_replies(
    output: &mut WriteHalf<Box<dyn Stream>>,
    replies: &ReplyQueue,
    window: &Window<'_>,
) -> Result<std::convert::Infallible, ConnectionError> {
    let mut batch = ReplyBatch::default();
    loop {
        replies.take_batch(&mut batch).await?;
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
    }
}

async fn write_buffers(
    output: &mut WriteHalf<Box<dyn Stream>>,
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
    input: ReadHalf<Box<dyn Stream>>,
    buffer: BytesMut,
    export: E,
    batch: Vec<Submission>,
    /// The memory that is reserved for `batch`.
    batch_bytes: usize,
    replies: &'a ReplyQueue,
    window: &'a Window<'a>,
    parameters: SessionParameters,
}

impl<E: Export> CommandReader<'_, E> {
    /// Returns `Ok` once every command before `CMD_DISC` is answered.
    async fn read_commands(mut self) -> Result<(), ConnectionError> {
        let mut has_writes = false;
        loop {
            let header = self.read_header().await?;
            let command = validate_command(&header, self.parameters);
            has_writes |= matches!(command, Ok(Command::Write | Command::WriteZeros { .. }));
            match command {
                Ok(Command::Disconnect) => break,
                Ok(Command::NoOperation) => self.answer_command(&header, None).await?,
                Ok(command) => self.start_command(&header, command).await?,
                Err(error) => self.answer_command(&header, Some(error)).await?,
            }
        }
        self.export.note_disconnect_command(has_writes);
        self.wait_for(self.window.wait_until_empty()).await;
        Ok(())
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
        if header.command == CMD_WRITE {
            self.discard_payload(header.length.get() as usize).await?;
        }
        self.reserve_memory(REQUEST_OVERHEAD_BYTES).await;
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
                    self.start_request(header, command, segment, part).await?;
                }
                Ok(())
            }
            Command::BlockStatus { .. } => {
                let allocation = self.parameters.has_allocation_context.then_some(None);
                let bitmaps = (0..self.parameters.bitmap_count).map(Some);
                let contexts: Vec<_> = allocation.into_iter().chain(bitmaps).collect();
                let group = SegmentGroup::new(contexts.len());
                for bitmap_index in contexts {
                    let part = RequestPart::Context(group.clone(), bitmap_index);
                    self.start_request(header, command, range.clone(), part).await?;
                }
                Ok(())
            }
            Command::Read { .. } if is_long => {
                while !self.window.try_reserve(compute_charge(command, &range)) {
                    if self.window.is_empty() {
                        return self.stream_read(header, command, range).await;
                    }
                    self.wait_for(self.window.wait_for_release()).await;
                }
                self.push_request(header, command, range, RequestPart::Whole).await
            }
            _ => self.start_request(header, command, range, RequestPart::Whole).await,
        }
    }

    /// Sends a contiguous reply for which the pool has no room, one segment at a time. The window
    /// is empty before each segment, so no other reply comes between them.
    async fn stream_read(
        &mut self,
        header: &RequestHeader,
        command: Command,
        range: Range<u64>,
    ) -> io::Result<()> {
        let mut part = RequestPart::StreamStart { total_bytes: header.length.get() as usize };
        for segment in split_range(range) {
            self.start_request(header, command, segment, part).await?;
            self.wait_for(self.window.wait_until_empty()).await;
            if !self.replies.is_stream_started() {
                break;
            }
            part = RequestPart::StreamContinuation;
        }
        Ok(())
    }

    async fn start_request(
        &mut self,
        header: &RequestHeader,
        command: Command,
        range: Range<u64>,
        part: RequestPart,
    ) -> io::Result<()> {
        self.reserve_memory(compute_charge(command, &range)).await;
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
            Command::Write => {
                let data = self.read_payload(length_bytes as usize).await?;
                IoRequest::Write { offset_bytes, data }
            }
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
        let (cookie, bitmap_index) = (header.cookie.get(), part.get_bitmap_index());
        let pending = PendingRequest { cookie, format, offset_bytes, charged_bytes, part };
        let tag = self.replies.register_request(pending);
        let is_continuation = header.offset != offset_bytes;
        self.batch.push(Submission { tag, request, is_continuation, bitmap_index });
        self.batch_bytes += charged_bytes;
        if self.batch_bytes >= MAX_BATCH_BYTES {
            self.submit_batch().await;
        }
        Ok(())
    }

    /// Commands without reply data get the shorter simple reply in either mode.
    fn select_format(&self, header: &RequestHeader) -> ReplyFormat {
        let has_data = matches!(header.command.get(), CMD_READ | CMD_BLOCK_STATUS);
        if has_data && self.parameters.has_structured_replies {
            ReplyFormat::Structured
        } else {
            ReplyFormat::Simple
        }
    }

    async fn reserve_memory(&mut self, size_bytes: usize) {
        while !self.window.try_reserve(size_bytes) {
            self.wait_for(self.window.wait_for_release()).await;
        }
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
            expect_data(self.input.read_buf(&mut (&mut payload).limit(missing_length)).await?)?;
        }
        Ok(payload.into())
    }

    async fn discard_payload(&mut self, mut length: usize) -> io::Result<()> {
        while length > 0 {
            self.fill_buffer(1).await?;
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
            expect_data(self.input.read_buf(&mut self.buffer).await?)?;
        }
        Ok(())
    }
}

/// Returns the memory that a request for `range` occupies until its reply is written.
fn compute_charge(command: Command, range: &Range<u64>) -> usize {
    // The owner holds a whole block for each unaligned end of `range`.
    let unaligned_ends = [range.start, range.end].into_iter().filter(|it| it % BLOCK_LENGTH != 0);
    let partial_block_bytes = unaligned_ends.count() * BLOCK_BYTES;
    REQUEST_OVERHEAD_BYTES
        + match command {
            // A sum could exceed the one segment that every window may hold.
            Command::Read { .. } | Command::Write => {
                partial_block_bytes.max((range.end - range.start) as usize)
            }
            Command::WriteZeros { .. } => partial_block_bytes,
            Command::BlockStatus { .. } => MAX_EXTENT_COUNT * size_of::<[u32; 2]>(),
            _ => 0,
        }
}

fn expect_data(read_length: usize) -> io::Result<()> {
    if read_length == 0 { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(()) }
}
