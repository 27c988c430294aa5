//! Pulls: the target requests differing blocks, verifies them, and logs them.

use super::{Context, Operation, Resync, report_malformed_reply};
use crate::{
    block::{Blocks, Checksum, Extent, PLACEHOLDER_BLOCK, iterate_blocks},
    message::{NodeError, PeerReply, PeerRequest},
    node::{
        scheduler::{Direction, compute_cost},
        space::poll_install_space,
    },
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

    /// Returns whether the first of `replies` can be used without waiting for a reservation.
    pub(super) fn poll_pull_space(
        &mut self,
        context: &mut Context<impl Store>,
    ) -> Result<bool, NodeError> {
        let Some((id, _, PeerReply::Pulled { blocks, .. })) = self.replies.front() else {
            return Ok(true);
        };
        let Some(Operation::Pull(extents, _)) = self.operations.get(id) else { return Ok(true) };
        match poll_install_space(context, self.owner.volume, extents, blocks) {
            Some(false) => {}
            is_granted => return Ok(is_granted.is_some()),
        }
        if context.get_replica(self.owner.volume)?.summary.lineage.get_last().is_none() {
            return Err(NodeError::DiskFull);
        }
        self.lacks_space = true;
        for (block, checksum) in iterate_blocks(extents).zip(blocks.checksums.iter()) {
            if checksum != Checksum::ZERO {
                self.requested_blocks.remove(&block);
            }
        }
        Ok(true)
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
