//! The check that a write of up to `MAX_ATOMIC_WRITE_BYTES` takes effect in all its sectors or in none.
//!
//! The first log record with a write's data must have all of it, since a crash can follow any record.
//! Zeros identify no write in a record, and a clone's content also depends on its map. So the clients'
//! reads are checked too: once a read has returned a write, no later read may precede it in any sector.

use std::{collections::BTreeMap, ops::Range};

use mirrorvol_core::block::{Extent, MAX_ATOMIC_WRITE_BYTES, MAX_MESSAGE_BLOCKS, cover_bytes};

use super::{Operation, OperationKind, Oracle, register::Instant};
use crate::{
    content::{BLOCK_SECTORS, Image, SECTOR_BYTES, Stamp},
    violation::{CheckResult, fail},
};

#[derive(Clone, Debug, Hash)]
struct AtomicWrite {
    /// The image indexes of its tracked sectors.
    indexes: Range<usize>,
    /// A node has logged its data. Later records may repeat any part of that.
    is_logged: bool,
    /// The end of the first read that returned it.
    first_read_time: Option<Instant>,
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct AtomicWrites {
    writes: BTreeMap<Stamp, AtomicWrite>,
    /// The active format has no record of more than `MAX_MESSAGE_BLOCKS` blocks.
    lacks_unaligned_records: bool,
}

impl AtomicWrites {
    /// The exemption may have erased any write that a read has returned.
    pub fn forget_reads(&mut self) {
        self.writes.values_mut().for_each(|write| write.first_read_time = None);
    }
}

impl Oracle {
    pub fn set_unaligned_record_support(&mut self, is_supported: bool) {
        self.atomic_writes.lacks_unaligned_records = !is_supported;
    }

    /// Adds the request `stamp` to the checked writes, if it must be atomic.
    pub(super) fn record_atomic_write(&mut self, stamp: Stamp, operation: &Operation) {
        let bytes = operation.sectors.start * SECTOR_BYTES..operation.sectors.end * SECTOR_BYTES;
        let is_write =
            !matches!(operation.kind, OperationKind::Read | OperationKind::ReadAllocation);
        let exceeds_record = self.atomic_writes.lacks_unaligned_records
            && cover_bytes(&bytes).block_count > MAX_MESSAGE_BLOCKS;
        if is_write && bytes.end - bytes.start <= MAX_ATOMIC_WRITE_BYTES && !exceeds_record {
            let indexes = self.layout.find_indexes(operation.sectors.clone());
            let write = AtomicWrite { indexes, is_logged: false, first_read_time: None };
            self.atomic_writes.writes.insert(stamp, write);
        }
    }

    /// Checks the `image` of a replica that has just logged a write to `extent`.
    pub(super) fn check_logged_write(&mut self, extent: Extent, image: &Image) -> CheckResult {
        let sectors = extent.first_block * BLOCK_SECTORS..extent.get_end() * BLOCK_SECTORS;
        for index in self.layout.find_indexes(sectors) {
            let stamp = image[index];
            if let Some(write) = self.atomic_writes.writes.get_mut(&stamp)
                && write.indexes.contains(&index)
                && !std::mem::replace(&mut write.is_logged, true)
                && let Some(index) = write.indexes.clone().find(|&index| image[index] != stamp)
            {
                let sector = self.layout.describe_sector(index);
                fail!(TornWrite, "the first record of {stamp:?} omits {sector}");
            }
        }
        Ok(())
    }

    /// Checks that a read which started at `start` has found the write `returned` at `index`, and not
    /// one that an atomic write had replaced by then.
    pub(super) fn check_atomic_read(
        &mut self,
        index: usize,
        returned: Stamp,
        start: Instant,
    ) -> CheckResult {
        let writes = &mut self.atomic_writes.writes;
        let is_visible = |stamp: &Stamp| {
            writes.get(stamp).and_then(|write| write.first_read_time).is_some_and(|it| it < start)
        };
        if let Some(stamp) = self.registers[index].list_later_writes(returned).find(is_visible) {
            let sector = self.layout.describe_sector(index);
            fail!(TornWrite, "a read has returned {stamp:?}, but {sector} precedes that write");
        }
        if let Some(write) = writes.get_mut(&returned) {
            write.first_read_time.get_or_insert(self.clock);
        }
        Ok(())
    }
}
