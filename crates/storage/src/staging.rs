//! The work on a write's bytes that needs no engine: the copy into the arena, and the digest
//! for the log. The thread that received the write does it while the bytes are in its cache.

use bytes::{Bytes, BytesMut};
use mirrorvol_core::{block::BlockHasher, store::StagedBlocks};

use crate::{arena::SharedArena, buffer::PAGE_BYTES};

/// A thread locks the arena once for this many bytes.
const RESERVATION_BYTES: usize = 256 << 10;

/// Each thread has a clone.
#[derive(Clone)]
pub struct BlockStager {
    arena: SharedArena,
    hasher: BlockHasher,
    reserved: BytesMut,
}

impl BlockStager {
    pub(crate) fn new(arena: SharedArena, hasher: BlockHasher) -> Self {
        Self { arena, hasher, reserved: BytesMut::new() }
    }

    /// Replaces `data` with a copy in the arena. Returns `None` if the engine must copy it itself.
    pub fn stage_blocks(&mut self, data: &mut Bytes) -> Option<StagedBlocks> {
        let length = data.len();
        if length == 0 || !length.is_multiple_of(PAGE_BYTES) {
            return None;
        }
        if self.reserved.capacity() == 0 {
            self.reserved = self.arena.reserve_memory(length..=length.max(RESERVATION_BYTES))?;
        }
        // A remainder that is too short serves later writes, so no memory of the arena is wasted.
        let memory = match self.reserved.capacity() < length {
            true => &mut self.arena.reserve_memory(length..=length)?,
            false => &mut self.reserved,
        };
        memory.extend_from_slice(data);
        *data = memory.split().freeze();
        Some(StagedBlocks { digest: self.hasher.compute_digest(data), data: data.clone() })
    }
}
