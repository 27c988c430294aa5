//! The space that the replicas' retained writes take in a checkpoint slot.

use std::collections::{BTreeMap, VecDeque};

use mirrorvol_core::{
    block::BLOCK_BYTES,
    id::VolumeId,
    replica::{Content, MAX_WINDOW_BYTES, Replica, Write},
};

/// Bounds the header and the checksum that a slot stores with each block, or with a zero write.
const OVERHEAD_BYTES: u64 = BLOCK_BYTES as u64 / 16;
/// The space of a full window of retained writes in one slot.
pub const WINDOW_SLOT_BYTES: u64 =
    (MAX_WINDOW_BYTES / BLOCK_BYTES) as u64 * (BLOCK_BYTES as u64 + OVERHEAD_BYTES);

/// A running sum, since adding up all retained writes for each commit would be too slow.
#[derive(Default)]
pub struct Retention {
    /// One entry for each element of a replica's `retained_writes`.
    write_bytes: BTreeMap<VolumeId, VecDeque<u64>>,
    total_bytes: u64,
}

fn estimate_slot_bytes(write: &Write) -> u64 {
    match write.content {
        Content::Data(_) => write.extent.block_count * (BLOCK_BYTES as u64 + OVERHEAD_BYTES),
        Content::Zeros { .. } | Content::ConflictMark => OVERHEAD_BYTES,
    }
}

impl Retention {
    pub fn get_total_bytes(&self) -> u64 {
        self.total_bytes
    }

    /// `replica` has appended `added_count` writes since the previous call, and may have removed
    /// its oldest ones.
    pub fn update_replica(&mut self, replica: &Replica, added_count: usize) {
        let (writes, sizes) =
            (&replica.retained_writes, self.write_bytes.entry(replica.volume.id).or_default());
        for write in writes.range(writes.len().saturating_sub(added_count)..) {
            let size_bytes = estimate_slot_bytes(write);
            sizes.push_back(size_bytes);
            self.total_bytes += size_bytes;
        }
        self.total_bytes -= sizes.drain(..sizes.len().saturating_sub(writes.len())).sum::<u64>();
    }

    pub fn remove_replica(&mut self, volume: VolumeId) {
        self.total_bytes -= self.write_bytes.remove(&volume).into_iter().flatten().sum::<u64>();
    }
}
