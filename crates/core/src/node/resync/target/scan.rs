//! A damaged target verifies its own blocks, because digests cover only its checksum table.

use std::collections::BTreeMap;

use super::pulls::Pulls;
use crate::{
    block::{Extent, MAX_MESSAGE_BLOCKS},
    id::VolumeId,
    node::{
        Context,
        scheduler::{Direction, Permit, compute_cost},
    },
    replica::Replica,
    store::{ReadResult, ReadToken, Store},
};

const MAX_READ_COUNT: usize = 16;

#[derive(Clone, Hash)]
pub struct Scan {
    volume: VolumeId,
    next_block: u64,
    /// 0 unless the replica is damaged.
    end_block: u64,
    /// The search for the end of a hole has no permit.
    reads: BTreeMap<ReadToken, Option<Permit>>,
}

impl Scan {
    pub fn new(replica: &Replica) -> Self {
        let end_block =
            if replica.summary.is_damaged { replica.volume.get_block_count() } else { 0 };
        Self { volume: replica.volume.id, next_block: 0, end_block, reads: BTreeMap::new() }
    }

    pub fn is_finished(&self) -> bool {
        self.next_block >= self.end_block && self.reads.is_empty()
    }

    pub fn can_start(&self) -> bool {
        self.next_block < self.end_block
            && self.reads.len() < MAX_READ_COUNT
            && self.reads.values().all(Option::is_some)
    }

    pub fn has_token(&self, token: ReadToken) -> bool {
        self.reads.contains_key(&token)
    }

    pub fn into_permits(self) -> impl Iterator<Item = Permit> {
        self.reads.into_values().flatten()
    }

    pub fn start_read(&mut self, context: &mut Context<impl Store>) {
        let end_block = self.end_block.min(self.next_block + MAX_MESSAGE_BLOCKS);
        let extents = [Extent::from_range(self.next_block..end_block)];
        self.next_block = end_block;
        let permit =
            context.scheduler.take_permit(Direction::Incoming, compute_cost(&extents, false));
        let token = context.allocate_read_token();
        context.store.read_blocks(token, self.volume, &extents);
        self.reads.insert(token, Some(permit));
    }

    pub fn finish_read(
        &mut self,
        context: &mut Context<impl Store>,
        token: ReadToken,
        result: ReadResult,
        pulls: &mut Pulls,
    ) {
        if let Some(permit) = self.reads.remove(&token).flatten() {
            context.scheduler.return_permit(permit);
        }
        match result {
            ReadResult::Blocks { blocks, corrupt_blocks, .. } => {
                corrupt_blocks.into_iter().for_each(|block| _ = pulls.queue_block(block));
                if blocks.checksums.is_all_zero() && self.can_start() {
                    let token = context.allocate_read_token();
                    context.store.find_data(token, self.volume, self.next_block);
                    self.reads.insert(token, None);
                }
            }
            ReadResult::NextData(block) => self.next_block = block,
            ReadResult::Checksums(_) => unreachable!("the scan reads no checksums"),
        }
    }
}
