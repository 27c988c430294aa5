//! Checksummed, versioned MessagePack values.

use std::sync::LazyLock;

use bytes::Bytes;
use mirrorvol_core::block::{BlockHasher, ChecksumKey};
use serde::{Serialize, de::DeserializeOwned};

use crate::buffer::copy_to_pages;

/// The version of every frame that needs no later one.
pub const FORMAT_VERSION: u32 = 4;
/// The version of a log batch with an entry of an unlogged install.
pub const UNLOGGED_INSTALL_VERSION: u32 = 5;
/// The version of the header of a checkpoint with a base frame.
pub const BASE_FRAME_VERSION: u32 = 6;
pub const MAX_READABLE_VERSION: u32 = BASE_FRAME_VERSION;
/// Digest (16), magic (8), version (4) and payload length (4), all little-endian.
pub const FRAME_HEADER_BYTES: usize = 32;
const DIGEST_BYTES: usize = 16;

pub type Magic = [u8; 8];

/// For the frames that hold the directory's own key.
pub static UNKEYED_HASHER: LazyLock<BlockHasher> =
    LazyLock::new(|| BlockHasher::new(ChecksumKey(0)));

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    /// Torn, damaged, or not a frame of the expected kind.
    #[error("invalid magic number, length or digest")]
    Invalid,
    /// Intact, so written by another release. Treating this as damage would make a downgrade
    /// discard the data of every node.
    #[error("{0}")]
    Unsupported(String),
}

/// A frame whose digest is correct.
pub struct Frame<'a> {
    pub digest: u128,
    pub payload: &'a [u8],
}

/// Returns the frame and its digest.
pub fn encode_frame(
    hasher: &BlockHasher,
    magic: &Magic,
    version: u32,
    payload: &[u8],
) -> (Vec<u8>, u128) {
    let length = u32::try_from(payload.len()).expect("a frame is smaller than 4 GiB").to_le_bytes();
    let version = version.to_le_bytes();
    let mut frame = [&[0; DIGEST_BYTES][..], magic, &version, &length, payload].concat();
    let digest = hasher.compute_digest(&frame[DIGEST_BYTES..]);
    frame[..DIGEST_BYTES].copy_from_slice(&digest.to_le_bytes());
    (frame, digest)
}

/// Returns a frame in whole pages, and its digest. Fields are named, so that a later release can
/// add some.
pub fn encode_value(hasher: &BlockHasher, magic: &Magic, value: &impl Serialize) -> (Bytes, u128) {
    encode_versioned_value(hasher, magic, FORMAT_VERSION, value)
}

pub fn encode_versioned_value(
    hasher: &BlockHasher,
    magic: &Magic,
    version: u32,
    value: &impl Serialize,
) -> (Bytes, u128) {
    let payload = rmp_serde::to_vec_named(value).expect("stored types have an encoding");
    let (frame, digest) = encode_frame(hasher, magic, version, &payload);
    (copy_to_pages(&[&frame]), digest)
}

fn get_field(bytes: &[u8], offset: usize) -> Option<u32> {
    Some(u32::from_le_bytes(*bytes.get(offset..)?.first_chunk()?))
}

/// Returns the unpadded length of the frame that `bytes` claim to start with.
pub fn get_frame_length(magic: &Magic, bytes: &[u8]) -> Option<usize> {
    let payload_bytes = get_field(bytes, 28)? as usize;
    bytes[DIGEST_BYTES..].starts_with(magic).then_some(FRAME_HEADER_BYTES + payload_bytes)
}

/// Returns the format version of the frame that `bytes` start with.
pub fn get_version(bytes: &[u8]) -> Option<u32> {
    get_field(bytes, 24)
}

pub fn decode_frame<'a>(
    hasher: &BlockHasher,
    magic: &Magic,
    bytes: &'a [u8],
) -> Result<Frame<'a>, FrameError> {
    let frame = get_frame_length(magic, bytes).and_then(|length| bytes.get(..length));
    let frame = frame.ok_or(FrameError::Invalid)?;
    let digest = hasher.compute_digest(&frame[DIGEST_BYTES..]);
    if !frame.starts_with(&digest.to_le_bytes()) {
        return Err(FrameError::Invalid);
    }
    match get_version(frame).ok_or(FrameError::Invalid)? {
        1..=MAX_READABLE_VERSION => Ok(Frame { digest, payload: &frame[FRAME_HEADER_BYTES..] }),
        version => Err(FrameError::Unsupported(format!(
            "it has format version {version}, and this release reads versions 1 to {MAX_READABLE_VERSION}"
        ))),
    }
}

/// Decodes one value from the start of a verified payload, and advances past it.
pub fn take_value<T: DeserializeOwned>(payload: &mut &[u8]) -> Result<T, FrameError> {
    rmp_serde::from_read(payload).map_err(|error| FrameError::Unsupported(error.to_string()))
}

pub fn decode_value<T: DeserializeOwned>(
    hasher: &BlockHasher,
    magic: &Magic,
    bytes: &[u8],
) -> Result<T, FrameError> {
    take_value(&mut decode_frame(hasher, magic, bytes)?.payload)
}

/// Maps an invalid frame to `None`, and keeps the error for an unsupported one.
pub fn ignore_invalid<T>(result: Result<T, FrameError>) -> Result<Option<T>, FrameError> {
    match result {
        Err(FrameError::Invalid) => Ok(None),
        other => other.map(Some),
    }
}
