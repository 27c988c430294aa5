//! The backup stream. `docs/internals/backups.md` specifies its bytes.
//!
//! Each frame's checksum covers the previous one, so a reader that verifies a frame has verified the
//! whole stream up to it. Only a stream that ends with `BackupFrame::End` is complete.

#[cfg(test)]
mod tests;

use std::{fmt, str::FromStr};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use mirrorvol_core::{
    block::{BLOCK_BYTES, BLOCK_LENGTH, Extent},
    id::{Name, SnapshotId},
    snapshot::SnapshotArea,
};

pub const MAGIC: &[u8; 8] = b"MVBACKUP";
const VERSION: u32 = 1;
const PREAMBLE_BYTES: usize = MAGIC.len() + size_of::<u32>();
/// The most blocks that one frame describes.
pub const MAX_FRAME_BLOCKS: u64 = 256;
/// A frame's kind, and the length of its payload.
const PREFIX_BYTES: usize = 5;
const CHECKSUM_BYTES: usize = 16;
const RUN_PREFIX_BYTES: usize = 13;
const MAX_PAYLOAD_BYTES: usize = MAX_FRAME_BLOCKS as usize * (RUN_PREFIX_BYTES + BLOCK_BYTES);
/// The end of the year 9999.
const MAX_UNIX_MILLIS: u64 = 253_402_300_799_999;
const HEADER_KIND: u8 = 1;
const BLOCKS_KIND: u8 = 2;
const END_KIND: u8 = 3;

#[derive(Clone, Debug, PartialEq)]
pub struct BackupSnapshot {
    /// `Snapshot::get_content_id`.
    pub id: SnapshotId,
    pub name: Name,
}

#[derive(Clone, Debug, PartialEq)]
pub struct BackupHeader {
    /// The exported volume. It serves only in messages.
    pub volume: Name,
    pub snapshot: BackupSnapshot,
    /// `None` in a full backup, whose other blocks are zero.
    pub base: Option<BackupSnapshot>,
    pub size_bytes: u64,
    pub created_millis: u64,
    /// The number of blocks that the stream is expected to describe. It serves only to show progress.
    pub block_count: u64,
}

#[derive(Clone, Debug, PartialEq)]
pub struct BlockRun {
    pub extent: Extent,
    /// Whole blocks, or `None` for zeros.
    pub data: Option<Bytes>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum BackupFrame {
    Header(BackupHeader),
    /// Ascending, and after the runs of all earlier frames.
    Blocks(Vec<BlockRun>),
    End,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum StreamError {
    #[error("the input is empty; check the command that produces it")]
    Empty,
    #[error(
        "the input is no backup stream, which starts with MVBACKUP. Decompress or decrypt it \
         first, or use `mirrorvol volume import` for a raw image"
    )]
    WrongMagic,
    #[error(
        "the backup stream has version {0}, and this release reads version {VERSION}; use the \
         release that exported it"
    )]
    UnknownVersion(u32),
    #[error(
        "the backup stream is truncated: it ends after {length_bytes} bytes, without its end frame"
    )]
    Truncated { length_bytes: u64 },
    #[error("the backup stream is corrupt: the frame at byte {offset_bytes} {problem}")]
    Corrupt { offset_bytes: u64, problem: &'static str },
    #[error(
        "more data follows the end of the backup stream at byte {offset_bytes}; import one backup \
         at a time"
    )]
    TrailingData { offset_bytes: u64 },
}

/// What a stream's next frame depends on. Its text form lets an interrupted export continue.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct StreamPosition {
    pub snapshot_id: SnapshotId,
    pub base_id: Option<SnapshotId>,
    /// The earlier frames describe the blocks before this one.
    pub next_block: u64,
    checksum: u128,
}

impl fmt::Display for StreamPosition {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { snapshot_id, base_id, next_block, checksum } = self;
        let (snapshot_id, base_id) = (snapshot_id.0, base_id.map_or(0, |id| id.0));
        write!(formatter, "{snapshot_id:x}-{base_id:x}-{next_block:x}-{checksum:032x}")
    }
}

impl FromStr for StreamPosition {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse_fields = || {
            let [snapshot_id, base_id, next_block, checksum] =
                Vec::from_iter(text.split('-')).try_into().ok()?;
            let parse_number = |field| u64::from_str_radix(field, 16).ok();
            Some(Self {
                snapshot_id: SnapshotId(parse_number(snapshot_id)?),
                base_id: Some(SnapshotId(parse_number(base_id)?)).filter(|id| id.0 != 0),
                next_block: parse_number(next_block)?,
                checksum: u128::from_str_radix(checksum, 16).ok()?,
            })
        };
        parse_fields()
            .ok_or_else(|| format!("invalid position {text:?}: expected four hexadecimal fields"))
    }
}

fn compute_checksum(previous: u128, bytes: &[u8]) -> u128 {
    let hash = blake3::Hasher::new().update(&previous.to_be_bytes()).update(bytes).finalize();
    u128::from_be_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// Appends a frame to `bytes`, and returns its checksum, which also covers what `bytes` had.
fn append_frame(
    bytes: &mut BytesMut,
    previous_checksum: u128,
    kind: u8,
    write_payload: impl FnOnce(&mut BytesMut),
) -> u128 {
    bytes.put_u8(kind);
    bytes.put_u32_le(0);
    let start = bytes.len();
    write_payload(bytes);
    let length = (bytes.len() - start) as u32;
    bytes[start - size_of::<u32>()..start].copy_from_slice(&length.to_le_bytes());
    let checksum = compute_checksum(previous_checksum, bytes);
    bytes.put_u128(checksum);
    checksum
}

impl BackupHeader {
    /// Returns the start of a stream, and the position after it.
    pub fn encode_header(&self) -> (Bytes, StreamPosition) {
        let mut bytes = BytesMut::from(&MAGIC[..]);
        bytes.put_u32_le(VERSION);
        let checksum = append_frame(&mut bytes, 0, HEADER_KIND, |payload| {
            let base_id = self.base.as_ref().map_or(0, |base| base.id.0);
            for value in [
                self.snapshot.id.0,
                base_id,
                self.size_bytes,
                self.created_millis,
                self.block_count,
            ] {
                payload.put_u64_le(value);
            }
            let base_name = self.base.as_ref().map(|base| &base.name);
            for name in [&self.volume, &self.snapshot.name].into_iter().chain(base_name) {
                payload.put_u8(name.as_str().len() as u8);
                payload.put_slice(name.as_str().as_bytes());
            }
        });
        (bytes.freeze(), self.build_position(checksum))
    }

    fn build_position(&self, checksum: u128) -> StreamPosition {
        let base_id = self.base.as_ref().map(|base| base.id);
        StreamPosition { snapshot_id: self.snapshot.id, base_id, next_block: 0, checksum }
    }

    fn decode_header(mut payload: Bytes) -> Option<Self> {
        let [id, base_id, size_bytes, created_millis, block_count] =
            [(); 5].map(|()| payload.try_get_u64_le().ok());
        let mut decode_name = || {
            let length = payload.try_get_u8().ok()?.into();
            str::from_utf8(&split_prefix(&mut payload, length)?).ok()?.parse::<Name>().ok()
        };
        let (volume, name) = (decode_name()?, decode_name()?);
        let base = match base_id? {
            0 => None,
            base_id => Some(BackupSnapshot { id: SnapshotId(base_id), name: decode_name()? }),
        };
        let is_size = |bytes: &u64| {
            (1..=SnapshotArea::DEFAULT.get_max_volume_bytes()).contains(bytes)
                && bytes.is_multiple_of(512)
        };
        let size_bytes = size_bytes.filter(is_size)?;
        let header = Self {
            volume,
            snapshot: BackupSnapshot {
                id: SnapshotId(id.filter(|&it| it != 0 && id != base_id)?),
                name,
            },
            base,
            size_bytes,
            created_millis: created_millis.filter(|&millis| millis <= MAX_UNIX_MILLIS)?,
            block_count: block_count.filter(|&count| count <= size_bytes.div_ceil(BLOCK_LENGTH))?,
        };
        payload.is_empty().then_some(header)
    }
}

fn split_prefix(bytes: &mut Bytes, length: usize) -> Option<Bytes> {
    (length <= bytes.len()).then(|| bytes.split_to(length))
}

impl StreamPosition {
    /// Returns the frame for `extents`, whose concatenated content is `data`. They must be ascending,
    /// and have at most `MAX_FRAME_BLOCKS`.
    pub fn encode_blocks(&mut self, extents: &[Extent], data: &[u8]) -> Bytes {
        let mut bytes = BytesMut::with_capacity(data.len() + BLOCK_BYTES);
        let mut blocks = data.as_chunks::<BLOCK_BYTES>().0;
        self.checksum = append_frame(&mut bytes, self.checksum, BLOCKS_KIND, |payload| {
            let is_zero = |block: &[u8; BLOCK_BYTES]| *block == [0; BLOCK_BYTES];
            for extent in extents {
                assert!(extent.first_block >= self.next_block, "{extent:?} is not ascending");
                self.next_block = extent.first_block;
                let own =
                    blocks.split_off(..extent.block_count as usize).expect("data covers extents");
                for run in own.chunk_by(|first, second| is_zero(first) == is_zero(second)) {
                    payload.put_u64_le(self.next_block);
                    payload.put_u32_le(run.len() as u32);
                    payload.put_u8((!is_zero(&run[0])).into());
                    if !is_zero(&run[0]) {
                        payload.put_slice(run.as_flattened());
                    }
                    self.next_block += run.len() as u64;
                }
            }
        });
        bytes.freeze()
    }

    pub fn encode_end(self) -> Bytes {
        let mut bytes = BytesMut::new();
        append_frame(&mut bytes, self.checksum, END_KIND, |_| {});
        bytes.freeze()
    }

    fn decode_runs(&mut self, mut payload: Bytes, size_bytes: u64) -> Option<Vec<BlockRun>> {
        let (mut runs, mut remaining_count) = (Vec::new(), MAX_FRAME_BLOCKS);
        while !payload.is_empty() {
            let first_block = payload.try_get_u64_le().ok().filter(|&it| it >= self.next_block)?;
            let block_count = u64::from(payload.try_get_u32_le().ok().filter(|&it| it > 0)?);
            remaining_count = remaining_count.checked_sub(block_count)?;
            let is_within_size = |&end: &u64| end <= size_bytes.div_ceil(BLOCK_LENGTH);
            self.next_block = first_block.checked_add(block_count).filter(is_within_size)?;
            let data = match payload.try_get_u8().ok()? {
                0 => None,
                1 => Some(split_prefix(&mut payload, block_count as usize * BLOCK_BYTES)?),
                _ => return None,
            };
            // Bytes past the snapshot's end would appear when the volume grows.
            let padding_bytes =
                (self.next_block * BLOCK_LENGTH).saturating_sub(size_bytes) as usize;
            if data.iter().flat_map(|data| data.iter().rev().take(padding_bytes)).any(|&it| it != 0)
            {
                return None;
            }
            runs.push(BlockRun { extent: Extent { first_block, block_count }, data });
        }
        Some(runs)
    }
}

/// Verifies a stream that arrives in chunks of any length. It buffers at most one frame and one chunk.
#[derive(Default)]
pub struct BackupDecoder {
    buffer: BytesMut,
    /// The length of the frames that it has returned.
    offset_bytes: u64,
    /// The position and the snapshot's size, once the header is decoded.
    state: Option<(StreamPosition, u64)>,
    has_ended: bool,
}

impl BackupDecoder {
    pub fn push_chunk(&mut self, chunk: &[u8]) {
        self.buffer.extend_from_slice(chunk);
    }

    /// Drops an incomplete frame. Returns the position at which the next chunk must start, or `None`
    /// for the start of the stream.
    pub fn discard_partial_frame(&mut self) -> Option<StreamPosition> {
        self.buffer.clear();
        self.state.map(|(position, _)| position)
    }

    /// Returns the next frame with its bytes, or `None` if that needs another chunk. No call may follow an error.
    pub fn decode_frame(&mut self) -> Result<Option<(BackupFrame, Bytes)>, StreamError> {
        let offset_bytes = self.offset_bytes;
        let reject = |problem| StreamError::Corrupt { offset_bytes, problem };
        if self.has_ended && !self.buffer.is_empty() {
            return Err(StreamError::TrailingData { offset_bytes });
        }
        let start = if self.state.is_none() { self.check_preamble()? } else { 0 };
        let Some(mut prefix) = self.buffer.get(start..start + PREFIX_BYTES) else {
            return Ok(None);
        };
        let (kind, length) = (prefix.get_u8(), prefix.get_u32_le() as usize);
        if length > MAX_PAYLOAD_BYTES {
            return Err(reject("has an impossible length"));
        }
        let payload = start + PREFIX_BYTES..start + PREFIX_BYTES + length;
        let missing_bytes = (payload.end + CHECKSUM_BYTES).saturating_sub(self.buffer.len());
        if missing_bytes > 0 {
            self.buffer.reserve(missing_bytes);
            return Ok(None);
        }
        let bytes = self.buffer.split_to(payload.end + CHECKSUM_BYTES).freeze();
        let previous_checksum = self.state.map_or(0, |(position, _)| position.checksum);
        let checksum = compute_checksum(previous_checksum, &bytes[..payload.end]);
        if checksum != (&bytes[payload.end..]).get_u128() {
            return Err(reject("fails its checksum, so it was changed or does not belong there"));
        }
        let payload = bytes.slice(payload);
        let frame = match (kind, &mut self.state) {
            (HEADER_KIND, None) => {
                let header =
                    BackupHeader::decode_header(payload).ok_or(reject("is no valid header"))?;
                self.state = Some((header.build_position(checksum), header.size_bytes));
                BackupFrame::Header(header)
            }
            (BLOCKS_KIND, Some((position, size_bytes))) => {
                position.checksum = checksum;
                let runs = position.decode_runs(payload, *size_bytes);
                BackupFrame::Blocks(runs.ok_or(reject("has an invalid run of blocks"))?)
            }
            (END_KIND, Some(_)) if payload.is_empty() => {
                self.has_ended = true;
                BackupFrame::End
            }
            _ => return Err(reject("is of an unexpected kind")),
        };
        self.offset_bytes += bytes.len() as u64;
        Ok(Some((frame, bytes)))
    }

    /// Checks as much of the preamble as has arrived, and returns its whole length.
    fn check_preamble(&self) -> Result<usize, StreamError> {
        if self.buffer.iter().zip(MAGIC).any(|(actual, expected)| actual != expected) {
            return Err(StreamError::WrongMagic);
        }
        match self.buffer.get(MAGIC.len()..PREAMBLE_BYTES).map(|mut field| field.get_u32_le()) {
            Some(version) if version != VERSION => Err(StreamError::UnknownVersion(version)),
            _ => Ok(PREAMBLE_BYTES),
        }
    }

    /// Follows the last chunk, once `decode_frame` has returned `None`.
    pub fn check_end(&self) -> Result<(), StreamError> {
        match self.offset_bytes + self.buffer.len() as u64 {
            _ if self.has_ended => Ok(()),
            0 => Err(StreamError::Empty),
            length_bytes => Err(StreamError::Truncated { length_bytes }),
        }
    }
}
