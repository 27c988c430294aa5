//! Pulls: the target requests differing blocks, verifies them, and logs them.

use super::{Context, Operation, Resync, report_malformed_reply};
use crate::{
    block::{Blocks, Checksum, Extent, PLACEHOLDER_BLOCK, iterate_blocks},
    message::{NodeError, PeerRequest},
    node::scheduler::{Direction, compute_cost},
    replica::ReplicaRecord,
    store::Store,
};

impl Resync {
    pub(super) fn start_pull(&mut self, context: &mut Context<impl Store>, batch_blocks: u64) {
        let blocks = std::iter::from_fn(|| self.unrequested_blocks.pop_first());
        let extents = Extent::merge_blocks(blocks.take(batch_blocks as usize));
        self.requested_blocks.extend(iterate_blocks(&extents));
        let cost = compute_cost(&extents, false);
        let permit = context.scheduler.take_permit(Direction::Incoming, cost);
        let id = self.add_operation(context, Operation::Pull(extents.clone(), permit));
        self.send_to_source(context, id, 0, PeerRequest::Pull { extents });
    }

    pub(super) fn install_blocks(
        &mut self,
        context: &mut Context<impl Store>,
        extents: &[Extent],
        pulled: &Blocks,
        mut corrupt_blocks: Vec<u64>,
    ) -> Result<(), NodeError> {
        if !pulled.has_block_count(iterate_blocks(extents).count() as u64) {
            return Err(report_malformed_reply());
        }
        let hasher = &self.hasher;
        corrupt_blocks.extend(pulled.find_mismatches(hasher, iterate_blocks(extents)));
        let mut installed = Vec::new();
        for (block, content) in iterate_blocks(extents).zip(pulled.iter()) {
            if !self.requested_blocks.remove(&block) {
                continue;
            }
            if !corrupt_blocks.contains(&block) {
                installed.push((block, content));
            } else if let Some(Some(data)) = self.plan.lost_blocks.get(&block) {
                installed.push((block, (hasher.compute_checksum(block, data), data)));
            } else if self.plan.lost_blocks.contains_key(&block) {
                // The source's checksum still identifies a valid copy, should a replica return
                // with one. A zero checksum would store a valid block of zeros.
                let checksum = if content.0 == Checksum::ZERO { Checksum::LOST } else { content.0 };
                installed.push((block, (checksum, &PLACEHOLDER_BLOCK[..])));
            } else if !self.rewritten_blocks.contains(&block) {
                self.unavailable_blocks.push(block);
            }
        }
        if !installed.is_empty() {
            let is_unchanged =
                installed.len() == pulled.checksums.get_count() && corrupt_blocks.is_empty();
            let blocks: Blocks = if is_unchanged {
                pulled.clone()
            } else {
                installed.iter().map(|&(_, content)| content).collect()
            };
            self.progress.copied_bytes += blocks.data.len() as u64;
            context.statistics.resync_copied_bytes += blocks.data.len() as u64;
            let extents = Extent::merge_blocks(installed.iter().map(|&(block, _)| block));
            context
                .store
                .append_record(self.owner.volume, ReplicaRecord::Install { extents, blocks });
        }
        Ok(())
    }
}
