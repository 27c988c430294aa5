//! Decides whether a write may give up the blocks that the clone's own replicas have failed to supply.
//!
//! A snapshot needs them, so it may only once every replica has read each without a valid result.

use super::{Handle, layer_io::LayerIo};
use crate::{bitmap::BlockSet, coordinator::IoError};

#[derive(Clone, Default, Hash)]
pub struct LossCheck {
    unchecked_blocks: BlockSet,
    /// The block that is being read.
    read: Option<(u64, Handle)>,
}

impl LossCheck {
    pub fn queue_block(&mut self, block: u64) {
        self.unchecked_blocks.insert_range(block..block + 1);
    }

    /// Adds the lost blocks to `lost_blocks`, and returns whether all are checked. The others are
    /// readable again.
    pub fn poll_blocks(
        &mut self,
        io: &mut LayerIo,
        lost_blocks: &mut BlockSet,
    ) -> Result<bool, IoError> {
        // That write may be the one that gives them up.
        if io.writes.has_running_write(&self.unchecked_blocks) {
            return Ok(false);
        }
        io.map.retain_candidates(&mut self.unchecked_blocks);
        while let Some(block) = self.read.map(|it| it.0).or(self.unchecked_blocks.find_first()) {
            if io.host.has_unread_replica() {
                return Err(IoError::Corrupt { block });
            }
            let (_, handle) =
                *self.read.get_or_insert_with(|| (block, io.host.start_own_read(block)));
            match io.host.poll_request(handle) {
                None => return Ok(false),
                Some(Err(IoError::Corrupt { .. })) => lost_blocks.insert_range(block..block + 1),
                Some(Err(IoError::ReadFailed { .. })) => return Err(IoError::Corrupt { block }),
                Some(Ok(_) | Err(_)) => {}
            }
            self.read = None;
            self.unchecked_blocks.remove_range(block..block + 1);
        }
        Ok(true)
    }

    pub fn cancel_check(&mut self, io: &mut LayerIo) {
        std::mem::take(self).read.into_iter().for_each(|it| io.host.cancel_request(it.1));
    }
}
