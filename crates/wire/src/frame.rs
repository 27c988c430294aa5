//! Frames: a little-endian 32-bit body length, then one MessagePack message.
//!
//! The decoder accepts any bytes without panicking. Between frames it holds no memory.

use std::io::{self, IoSlice};

use serde::{Serialize, de::DeserializeOwned};

pub const HEADER_BYTES: usize = 4;
/// The largest body. The largest real messages are a window of retained writes (2 MiB), the
/// bitmap of the largest volume (2 MiB) and a lineage.
pub const MAX_BODY_BYTES: usize = 16 << 20;
/// The most memory that a header reserves before its body has arrived.
const MAX_RESERVED_BYTES: usize = 512 << 10;
/// glibc copies longer slices with `rep movsb`, which is slow between unaligned addresses on some
/// processors. See `journal/shards.md`.
const MAX_SLICE_BYTES: usize = 2048;
/// Bounds the recursion that skips unknown fields.
const MAX_NESTING_DEPTH: usize = 32;

#[derive(Debug, thiserror::Error)]
pub enum FrameError {
    #[error("a frame of {0} bytes exceeds the maximum of {MAX_BODY_BYTES}")]
    TooLarge(usize),
    #[error("malformed message: {0}")]
    Malformed(#[from] rmp_serde::decode::Error),
}

/// Appends one frame to `output`, or nothing on error.
pub fn encode_frame(message: &impl Serialize, output: &mut Vec<u8>) -> Result<(), FrameError> {
    let mut encoder = FrameEncoder::new(Vec::new());
    encoder.add_frame(message, None)?;
    output.append(&mut encoder.encoded);
    Ok(())
}

/// Encodes frames without copying their block data. It must not be used after an error.
pub(crate) struct FrameEncoder<'a> {
    encoded: Vec<u8>,
    /// Each follows that offset of `encoded`.
    payloads: Vec<(usize, &'a [u8])>,
    payload_bytes: usize,
    next_payload: Option<&'a [u8]>,
}

impl<'a> FrameEncoder<'a> {
    /// `buffer` is empty.
    pub fn new(buffer: Vec<u8>) -> Self {
        Self { encoded: buffer, payloads: Vec::new(), payload_bytes: 0, next_payload: None }
    }

    pub fn get_length(&self) -> usize {
        self.encoded.len() + self.payload_bytes
    }

    /// `payload` is the field of `message` that is not copied.
    pub fn add_frame(
        &mut self,
        message: &impl Serialize,
        payload: Option<&'a [u8]>,
    ) -> Result<(), FrameError> {
        let (header_offset, old_length) = (self.encoded.len(), self.get_length());
        self.next_payload = payload;
        self.encoded.extend_from_slice(&[0; HEADER_BYTES]);
        rmp_serde::encode::write(self, message).expect("messages serialize into memory");
        self.next_payload = None;
        let body_bytes = self.get_length() - old_length - HEADER_BYTES;
        if body_bytes > MAX_BODY_BYTES {
            return Err(FrameError::TooLarge(body_bytes));
        }
        self.encoded[header_offset..][..HEADER_BYTES]
            .copy_from_slice(&(body_bytes as u32).to_le_bytes());
        Ok(())
    }

    /// Returns the frames' bytes, in order.
    pub fn list_slices(&self) -> Vec<IoSlice<'_>> {
        let (mut slices, mut start) = (Vec::with_capacity(3 * self.payloads.len() + 1), 0);
        for (end, payload) in &self.payloads {
            slices.push(IoSlice::new(&self.encoded[std::mem::replace(&mut start, *end)..*end]));
            slices.extend(payload.chunks(MAX_SLICE_BYTES).map(IoSlice::new));
        }
        slices.push(IoSlice::new(&self.encoded[start..]));
        slices
    }

    /// Returns the emptied buffer.
    pub fn into_buffer(mut self) -> Vec<u8> {
        self.encoded.clear();
        self.encoded.shrink_to(MAX_RESERVED_BYTES);
        self.encoded
    }
}

impl io::Write for FrameEncoder<'_> {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        if let Some(payload) = self.next_payload.take_if(|it| std::ptr::eq(*it, bytes)) {
            self.payload_bytes += payload.len();
            self.payloads.push((self.encoded.len(), payload));
        } else {
            self.encoded.extend_from_slice(bytes);
        }
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Decoded messages, in order.
#[derive(Debug)]
pub struct Batch<T> {
    pub messages: Vec<T>,
    /// The total size of their frames.
    pub frame_bytes: u64,
}

impl<T> Default for Batch<T> {
    fn default() -> Self {
        Self { messages: Vec::new(), frame_bytes: 0 }
    }
}

/// Reassembles frames from a byte stream. It must not be used after an error.
#[derive(Default)]
pub struct FrameDecoder {
    partial_frame: Vec<u8>,
}

impl FrameDecoder {
    /// Appends the messages that `input` completes to `batch`. Only a frame that spans several
    /// inputs is buffered.
    pub fn decode_frames<T: DeserializeOwned>(
        &mut self,
        mut input: &[u8],
        batch: &mut Batch<T>,
    ) -> Result<(), FrameError> {
        while !input.is_empty() {
            if self.partial_frame.is_empty()
                && let Some(frame) = input.split_off(..get_required_bytes(input)?)
            {
                decode_frame(frame, batch)?;
                continue;
            }
            let missing_bytes = get_required_bytes(&self.partial_frame)? - self.partial_frame.len();
            let (head, tail) = input.split_at(missing_bytes.min(input.len()));
            self.partial_frame.reserve(missing_bytes.min(MAX_RESERVED_BYTES));
            self.partial_frame.extend_from_slice(head);
            input = tail;
            if self.partial_frame.len() == get_required_bytes(&self.partial_frame)? {
                decode_frame(&std::mem::take(&mut self.partial_frame), batch)?;
            }
        }
        Ok(())
    }
}

/// Returns the size of the frame that starts with `prefix`, or of a header if that is incomplete.
fn get_required_bytes(prefix: &[u8]) -> Result<usize, FrameError> {
    match prefix.first_chunk().map_or(0, |header| u32::from_le_bytes(*header) as usize) {
        body_bytes @ ..=MAX_BODY_BYTES => Ok(HEADER_BYTES + body_bytes),
        body_bytes => Err(FrameError::TooLarge(body_bytes)),
    }
}

fn decode_frame<T: DeserializeOwned>(frame: &[u8], batch: &mut Batch<T>) -> Result<(), FrameError> {
    let mut deserializer = rmp_serde::Deserializer::from_read_ref(&frame[HEADER_BYTES..]);
    deserializer.set_max_depth(MAX_NESTING_DEPTH);
    batch.messages.push(T::deserialize(&mut deserializer)?);
    batch.frame_bytes += frame.len() as u64;
    Ok(())
}
