//! The pages that expose an old copy of a file: the watermark, and the stamps in images and tables.

use std::ops::Range;

use mirrorvol_core::block::{BLOCK_BYTES, BlockHasher, CHECKSUM_BYTES};
use serde::{Deserialize, Serialize};

use super::{
    DiskLabel, LogCursor, Stamp,
    frame::{self, FrameError, Magic, UNKEYED_HASHER},
};
use crate::{
    buffer::PAGE_BYTES,
    disk::{FileId, Operation},
};

const WATERMARK_MAGIC: &Magic = b"MVOLMARK";
const STAMP_MAGIC: &Magic = b"MVOLSTMP";
/// Successive watermarks alternate between two pages, so a torn write leaves the previous one.
pub const WATERMARK_SLOT_COUNT: u64 = 2;
/// The page after those. Only a node that has had an unlogged install has it.
pub const INSTALL_WATERMARK_SLOT: u64 = WATERMARK_SLOT_COUNT;

/// No image or table holds a block from the log after `stamp.cursor`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watermark {
    pub label: DiskLabel,
    pub stamp: Stamp,
}

impl Watermark {
    pub fn build_write(&self) -> Operation {
        self.build_slot_write(self.stamp.number % WATERMARK_SLOT_COUNT)
    }

    fn build_slot_write(&self, slot: u64) -> Operation {
        let offset = slot * PAGE_BYTES as u64;
        let (page, _) = frame::encode_value(&UNKEYED_HASHER, WATERMARK_MAGIC, self);
        Operation::from_buffer(FileId::Watermark, offset, page, true)
    }

    pub fn decode_page(page: &[u8]) -> Result<Self, FrameError> {
        frame::decode_value(&UNKEYED_HASHER, WATERMARK_MAGIC, page)
    }
}

/// Returns the write after which images may hold the unlogged installs before `cursor`.
pub fn build_install_watermark_write(label: &DiskLabel, cursor: LogCursor) -> Operation {
    let watermark = Watermark { label: label.clone(), stamp: Stamp { number: 0, cursor } };
    watermark.build_slot_write(INSTALL_WATERMARK_SLOT)
}

/// Returns the bytes of the image or table `file` that belong to `blocks`.
pub fn locate_blocks(file: FileId, blocks: Range<u64>) -> Range<u64> {
    let (start, entry_bytes) = match file {
        FileId::Table(_) => (PAGE_BYTES as u64, CHECKSUM_BYTES as u64),
        _ => (0, BLOCK_BYTES as u64),
    };
    start + blocks.start * entry_bytes..start + blocks.end * entry_bytes
}

/// A stamp is a table's first page, and the page after an image's last block.
pub fn locate_stamp(file: FileId, block_count: u64) -> Range<u64> {
    let offset = match file {
        FileId::Table(_) => 0,
        _ => locate_blocks(file, 0..block_count).end,
    };
    offset..offset + PAGE_BYTES as u64
}

pub fn get_file_length(file: FileId, block_count: u64) -> u64 {
    locate_blocks(file, 0..block_count).end.max(locate_stamp(file, block_count).end)
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct FileStamp {
    /// The file holds every change of this checkpoint.
    pub applied: Stamp,
    /// The file may hold some changes of this later one.
    pub pending: Option<Stamp>,
    /// A table may hold the backlog of the checkpoint with this number. The digest tree of an
    /// earlier one does not cover those entries.
    #[serde(default)]
    pub merged_number: u64,
}

#[derive(Serialize, Deserialize)]
struct StampPage {
    file_name: String,
    stamp: FileStamp,
}

pub fn build_stamp_write(
    hasher: &BlockHasher,
    file: FileId,
    block_count: u64,
    stamp: FileStamp,
    is_durable: bool,
) -> Operation {
    let value = StampPage { file_name: file.to_string(), stamp };
    let (page, _) = frame::encode_value(hasher, STAMP_MAGIC, &value);
    Operation::from_buffer(file, locate_stamp(file, block_count).start, page, is_durable)
}

/// Returns whether `page` claims to be a stamp. Its digest is not verified.
#[cfg(feature = "simulation")]
pub fn has_stamp_magic(page: &[u8]) -> bool {
    frame::get_frame_length(STAMP_MAGIC, page).is_some()
}

pub fn decode_stamp(
    hasher: &BlockHasher,
    file: FileId,
    page: &[u8],
) -> Result<FileStamp, FrameError> {
    let value: StampPage = frame::decode_value(hasher, STAMP_MAGIC, page)?;
    (value.file_name == file.to_string()).then_some(value.stamp).ok_or(FrameError::Invalid)
}
