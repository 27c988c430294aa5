//! The units of a checkpoint's work, and their costs.

use std::fmt;

use bytes::{Buf, Bytes};
use mirrorvol_core::id::VolumeId;

use crate::{
    buffer::PAGE_BYTES,
    disk::{FileId, Operation, Segment},
    format::stamp::locate_blocks,
    overlay::Overlay,
    table::TableWork,
};

/// The cost of an operation that transfers little or no data.
pub const MIN_OPERATION_COST_BYTES: u64 = 32 << 10;
/// A sync writes the file's metadata and flushes the device, which delays every commit on it.
const SYNC_COST_BYTES: u64 = 128 << 10;
/// A zero range costs this fraction of its length, since most of it is usually contiguous or a hole.
const ZERO_COST_DIVISOR: u64 = 1024;
/// Work on a table or a zero range proceeds in parts, one at a time, which cost at most this much.
const PART_COST_BYTES: u64 = 256 << 10;

#[derive(Clone)]
pub enum Work {
    Operation(Operation),
    Table(TableWork),
}

/// Describes the work for an error message.
impl fmt::Display for Work {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Operation(operation) => operation.fmt(formatter),
            Self::Table(work) => {
                write!(
                    formatter,
                    "write to {} or {}",
                    FileId::Table(work.table.volume),
                    FileId::Index
                )
            }
        }
    }
}

#[derive(Clone)]
pub struct Step {
    pub work: Work,
    /// The size of a sequential write that occupies the disk for as long.
    pub cost_bytes: u64,
}

impl Step {
    pub fn get_volume(&self) -> Option<VolumeId> {
        match &self.work {
            Work::Operation(operation) => operation.get_file()?.get_volume(),
            Work::Table(work) => Some(work.table.volume),
        }
    }

    /// Returns the part of its cost that is at the device at any time.
    pub fn get_in_flight_bytes(&self) -> u64 {
        match self.work {
            Work::Table(_) => self.cost_bytes.min(PART_COST_BYTES),
            Work::Operation(Operation::ZeroPrefix { .. }) => {
                self.cost_bytes.clamp(MIN_OPERATION_COST_BYTES, PART_COST_BYTES)
            }
            _ => self.cost_bytes,
        }
    }

    /// Returns the part of its cost that one submission incurs. A zero range returns after a short
    /// time, however long it is.
    pub fn get_paced_bytes(&self) -> u64 {
        match self.work {
            Work::Operation(Operation::ZeroPrefix { .. }) => self.get_in_flight_bytes(),
            _ => self.cost_bytes,
        }
    }

    /// Returns what remains of a step that has completed with `result`, with its share of the cost.
    pub fn build_remainder(&self, mut result: Bytes) -> Option<Self> {
        let Work::Operation(Operation::ZeroPrefix { file, ref ranges, keep_allocated }) = self.work
        else {
            return None;
        };
        let [range] = &ranges[..] else { unreachable!("a checkpoint zeroes one range at a time") };
        let remainder = Some(result.get_u64_le()..range.end).filter(|it| !it.is_empty())?;
        let cost_bytes = u128::from(self.cost_bytes) * u128::from(remainder.end - remainder.start)
            / u128::from(range.end - range.start);
        let zero = Operation::ZeroPrefix { file, ranges: vec![remainder], keep_allocated };
        Some(Self { work: Work::Operation(zero), cost_bytes: cost_bytes as u64 })
    }

    pub fn is_sync(&self) -> bool {
        matches!(&self.work, Work::Operation(operation) if operation.is_sync())
    }
}

impl From<Operation> for Step {
    fn from(operation: Operation) -> Self {
        let cost_bytes = match &operation {
            Operation::Write { is_durable: true, .. } => SYNC_COST_BYTES,
            Operation::Write { segments, .. } => segments.iter().map(Segment::get_length).sum(),
            Operation::ZeroPrefix { ranges, .. } => {
                (ranges[0].end - ranges[0].start) / ZERO_COST_DIVISOR
            }
            operation if operation.is_sync() => SYNC_COST_BYTES,
            _ => 0,
        };
        Self {
            work: Work::Operation(operation),
            cost_bytes: cost_bytes.max(MIN_OPERATION_COST_BYTES),
        }
    }
}

/// Yields the blocks with data from `first_block` on, each with what it adds to the cost of a write.
pub fn iterate_costs(
    overlay: &Overlay,
    first_block: u64,
    seek_cost_bytes: u64,
) -> impl Iterator<Item = (u64, &Bytes, u64)> {
    let mut previous_block =
        overlay.blocks.range(..first_block).next_back().map(|(&block, _)| block);
    overlay.blocks.range(first_block..).filter_map(move |(&block, content)| {
        let is_adjacent =
            previous_block.replace(block).is_some_and(|previous| previous + 1 == block);
        let cost_bytes = if is_adjacent { PAGE_BYTES as u64 } else { seek_cost_bytes };
        Some((block, content.data.as_ref()?, cost_bytes))
    })
}

/// Returns a write of the blocks from `first_block` on, and the first block that did not fit.
pub fn build_block_write(
    file: FileId,
    overlay: &Overlay,
    first_block: u64,
    seek_cost_bytes: u64,
    max_cost_bytes: u64,
) -> (Step, Option<u64>) {
    let mut segments = Vec::new();
    let (mut cost_bytes, mut remainder) = (0, None);
    for (block, data, added_bytes) in iterate_costs(overlay, first_block, seek_cost_bytes) {
        if cost_bytes >= max_cost_bytes {
            remainder = Some(block);
            break;
        }
        cost_bytes += added_bytes;
        Segment::append_buffer(
            &mut segments,
            locate_blocks(file, block..block).start,
            data.clone(),
        );
    }
    let work = Work::Operation(Operation::Write { file, segments, is_durable: false });
    (Step { work, cost_bytes }, remainder)
}
