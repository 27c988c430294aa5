//! A damaged target verifies its own blocks, because digests cover only its checksum table.
//!
//! Only recovery marks a replica as damaged, so a block that this process has verified is free of
//! that damage, and later attempts skip it. The comparison decides whether its content is current.

use std::collections::BTreeMap;

use super::pulls::Pulls;
use crate::{
    bitmap::BlockSet,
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

/// The state that one attempt passes to the next. It must not outlive the node's process.
#[derive(Clone, Default, Hash)]
pub struct ScanProgress {
    next_block: u64,
    /// The blocks that were corrupt, or whose read has not completed.
    unverified_blocks: BlockSet,
}

#[derive(Clone, Hash)]
pub struct Scan {
    volume: VolumeId,
    progress: ScanProgress,
    /// The `unverified_blocks` of the previous attempt that this one has not started to read.
    retry_blocks: BlockSet,
    /// 0 unless the replica is damaged.
    end_block: u64,
    /// The search for the end of a hole has no permit.
    reads: BTreeMap<ReadToken, Option<(Permit, Vec<Extent>)>>,
}

impl Scan {
    pub fn new(replica: &Replica, progress: ScanProgress) -> Self {
        let end_block =
            if replica.summary.is_damaged { replica.volume.get_block_count() } else { 0 };
        let mut retry_blocks = progress.unverified_blocks.clone();
        retry_blocks.remove_range(progress.next_block.min(end_block)..u64::MAX);
        Self {
            volume: replica.volume.id,
            progress,
            retry_blocks,
            end_block,
            reads: BTreeMap::new(),
        }
    }

    /// `invalidated_blocks` may have stopped matching their checksums since their verification.
    pub fn save_progress(&self, invalidated_blocks: &BlockSet) -> ScanProgress {
        let mut progress = self.progress.clone();
        progress.unverified_blocks.insert_all(invalidated_blocks);
        progress
    }

    fn has_unread_blocks(&self) -> bool {
        self.progress.next_block < self.end_block || !self.retry_blocks.is_empty()
    }

    pub fn is_finished(&self) -> bool {
        !self.has_unread_blocks() && self.reads.is_empty()
    }

    pub fn can_start(&self) -> bool {
        self.has_unread_blocks()
            && self.reads.len() < MAX_READ_COUNT
            && self.reads.values().all(Option::is_some)
    }

    pub fn has_token(&self, token: ReadToken) -> bool {
        self.reads.contains_key(&token)
    }

    pub fn into_permits(self) -> impl Iterator<Item = Permit> {
        self.reads.into_values().flatten().map(|(permit, _)| permit)
    }

    pub fn start_read(&mut self, context: &mut Context<impl Store>) {
        let extents = if self.retry_blocks.is_empty() {
            let ScanProgress { next_block, unverified_blocks } = &mut self.progress;
            let blocks = *next_block..self.end_block.min(*next_block + MAX_MESSAGE_BLOCKS);
            *next_block = blocks.end;
            unverified_blocks.insert_range(blocks.clone());
            vec![Extent::from_range(blocks)]
        } else {
            Extent::merge_blocks(self.retry_blocks.pop_first(MAX_MESSAGE_BLOCKS))
        };
        let permit =
            context.scheduler.take_permit(Direction::Incoming, compute_cost(&extents, false));
        let token = context.allocate_read_token();
        context.store.read_blocks(token, self.volume, &extents);
        self.reads.insert(token, Some((permit, extents)));
    }

    pub fn finish_read(
        &mut self,
        context: &mut Context<impl Store>,
        token: ReadToken,
        result: ReadResult,
        pulls: &mut Pulls,
    ) {
        if let Some((permit, extents)) = self.reads.remove(&token).flatten() {
            extents
                .iter()
                .for_each(|it| self.progress.unverified_blocks.remove_range(it.to_range()));
            context.scheduler.return_permit(permit);
        }
        match result {
            ReadResult::Blocks { blocks, corrupt_blocks, .. } => {
                for block in corrupt_blocks {
                    self.progress.unverified_blocks.insert_range(block..block + 1);
                    pulls.queue_block(block);
                }
                if blocks.checksums.is_all_zero()
                    && self.retry_blocks.is_empty()
                    && self.can_start()
                {
                    let token = context.allocate_read_token();
                    context.store.find_data(token, self.volume, self.progress.next_block);
                    self.reads.insert(token, None);
                }
            }
            ReadResult::NextData(block) => self.progress.next_block = block.min(self.end_block),
            ReadResult::Checksums(_) => unreachable!("the scan reads no checksums"),
        }
    }
}
