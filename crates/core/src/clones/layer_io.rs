//! What the operations of a clone's layer share during one pass.

use std::{collections::BTreeMap, num::NonZeroU64, time::Duration};

use super::{CloneHost, Handle, map::CloneMap, parent_access::ParentAccess};
use crate::{
    bitmap::BlockSet,
    block::{Extent, MAX_MESSAGE_BLOCKS},
    coordinator::IoError,
};

/// The clients' writes that the layer has given to the volume, and the fills that they race with.
#[derive(Clone, Default, Hash)]
pub struct ClientWrites {
    pub running: BTreeMap<Handle, Extent>,
    pub running_fills: BTreeMap<Handle, Extent>,
    /// Counts the writes and the fills with an unknown outcome.
    pub failure_count: u64,
}

impl ClientWrites {
    pub fn has_running_write(&self, blocks: &BlockSet) -> bool {
        overlaps_blocks(&self.running, blocks)
    }

    pub fn has_running_fill(&self, blocks: &BlockSet) -> bool {
        overlaps_blocks(&self.running_fills, blocks)
    }
}

fn overlaps_blocks(writes: &BTreeMap<Handle, Extent>, blocks: &BlockSet) -> bool {
    let Some(bounds) = blocks.find_bounds().map(Extent::from_range) else { return false };
    let mut nearby = writes.values().filter(|extent| extent.overlaps(bounds));
    nearby.any(|extent| blocks.count_in_range(extent.to_range()) > 0)
}

/// `Ok(None)` while the operation runs.
pub(super) type Poll<T> = Result<Option<T>, IoError>;

#[derive(Clone, Copy, Debug, Hash)]
pub struct CloneConfig {
    /// The reader of the parents enforces this, for the sum of a process's reads with `ParentPriority::Copy`.
    pub copy_bytes_per_second: NonZeroU64,
    /// The most blocks of one fill. It divides `MAX_MESSAGE_BLOCKS`.
    pub chunk_blocks: u64,
    /// The blocks of one scan for the parent's holes.
    pub scan_blocks: u64,
    /// The least time between two writes of the cursor, and so the work that a crash repeats.
    pub cursor_interval: Duration,
}

impl Default for CloneConfig {
    fn default() -> Self {
        Self {
            copy_bytes_per_second: NonZeroU64::new(100 << 20).expect("the rate is not 0"),
            chunk_blocks: MAX_MESSAGE_BLOCKS,
            scan_blocks: 1 << 18,
            cursor_interval: Duration::from_secs(1),
        }
    }
}

/// What the operations of one pass share.
pub(super) struct LayerIo<'a> {
    pub host: &'a mut dyn CloneHost,
    pub config: CloneConfig,
    pub map: &'a mut CloneMap,
    pub parent: &'a mut ParentAccess,
    pub writes: &'a mut ClientWrites,
}
