//! Pulls: the target requests differing blocks, verifies them, and logs them.

use super::{Node, Operation, report_malformed_reply};
use crate::{
    block::{Blocks, Checksum, Extent, PLACEHOLDER_BLOCK, iterate_blocks},
    id::VolumeId,
    message::{NodeError, PeerRequest},
    node::pacer::{Direction, compute_cost},
    replica::ReplicaRecord,
    store::Store,
};

impl<S: Store> Node<S> {
    pub(super) fn start_pull(&mut self, volume: VolumeId, batch_blocks: u64) {
        let resync = self.get_resync(volume);
        let blocks = std::iter::from_fn(|| resync.unrequested_blocks.pop_first());
        let extents = Extent::merge_blocks(blocks.take(batch_blocks as usize));
        resync.requested_blocks.extend(iterate_blocks(&extents));
        let cost = compute_cost(&extents, false);
        let permit = self.pacer.take_permit(Direction::Incoming, cost);
        let id = self.add_operation(volume, Operation::Pull(extents.clone(), permit));
        self.send_to_source(volume, id, 0, PeerRequest::Pull { extents });
    }

    pub(super) fn install_blocks(
        &mut self,
        volume: VolumeId,
        extents: &[Extent],
        pulled: &Blocks,
        mut corrupt_blocks: Vec<u64>,
    ) -> Result<(), NodeError> {
        if !pulled.has_block_count(iterate_blocks(extents).count() as u64) {
            return Err(report_malformed_reply());
        }
        let hasher = &self.sessions[&volume].hasher;
        corrupt_blocks.extend(pulled.find_mismatches(hasher, iterate_blocks(extents)));
        let resync = self.resyncs.get_mut(&volume).expect("the resync is running");
        let mut installed = Vec::new();
        for (block, content) in iterate_blocks(extents).zip(pulled.iter()) {
            if !resync.requested_blocks.remove(&block) {
                continue;
            }
            if !corrupt_blocks.contains(&block) {
                installed.push((block, content));
            } else if let Some(Some(data)) = resync.plan.lost_blocks.get(&block) {
                installed.push((block, (hasher.compute_checksum(block, data), data)));
            } else if resync.plan.lost_blocks.contains_key(&block) {
                // The source's checksum still identifies a valid copy, should a replica return
                // with one. A zero checksum would store a valid block of zeros.
                let checksum = if content.0 == Checksum::ZERO { Checksum::LOST } else { content.0 };
                installed.push((block, (checksum, &PLACEHOLDER_BLOCK[..])));
            } else if !resync.rewritten_blocks.contains(&block) {
                resync.unavailable_blocks.push(block);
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
            resync.progress.copied_bytes += blocks.data.len() as u64;
            self.statistics.resync_copied_bytes += blocks.data.len() as u64;
            let extents = Extent::merge_blocks(installed.iter().map(|&(block, _)| block));
            self.store.append_record(volume, ReplicaRecord::Install { extents, blocks });
        }
        Ok(())
    }
}
