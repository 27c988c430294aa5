//! Recovery of the direct writes of earlier releases. They put installs and clients' large writes
//! into holes of the image, and then logged their records without the blocks.

use std::sync::Arc;

use bytes::Buf;
use mirrorvol_core::{
    block::{BLOCK_BYTES, Blocks},
    digest::GROUP_BLOCKS,
    replica::{Content, Write},
};
use rangemap::RangeSet;

use super::{Fault, OpenError, Recovery, stamps::StampSurvey};
use crate::{
    disk::{Disk, FileId, Operation},
    format::{batch::lacks_data, stamp::locate_blocks},
    job::Job,
    replicas::{ReplicaMap, ReplicaState, StampPolicy},
};

impl<D: Disk> Recovery<'_, D> {
    /// Reads the retained direct writes from the images. A replica whose image lacks a direct write
    /// is damaged: an old copy of the image can have the current stamp.
    pub(super) fn load_direct_writes(
        &mut self,
        replicas: &mut ReplicaMap,
        survey: &mut StampSurvey,
    ) -> Result<(), OpenError> {
        for (&volume, state) in &mut replicas.states {
            let is_complete = self.load_retained_writes(state)? & self.has_direct_blocks(state)?;
            if !is_complete && !survey.damaged_volumes.contains(&volume) {
                self.report.faults.push(Fault::DamagedFile(FileId::Image(volume)));
                state.stamp_policy = StampPolicy::Defer;
                survey.damaged_volumes.push(volume);
            }
        }
        Ok(())
    }

    /// Zeroes the blocks of the direct writes that did not reach the log, and returns their count.
    /// They can only be in regions that are zero in the checkpoint. With `has_later_checkpoint`, a
    /// lost one may have allowed them.
    pub(super) fn undo_direct_writes(
        &mut self,
        state: &mut ReplicaState,
        has_later_checkpoint: bool,
    ) -> Result<u64, OpenError> {
        if !state.stored.files.is_some_and(|files| {
            files.allows_direct_writes
                || has_later_checkpoint && state.stamp_policy == StampPolicy::Always
        }) {
            return Ok(0);
        }
        let (file, mut first_block, mut undone_count) = (FileId::Image(state.table.volume), 0, 0);
        let block_count = state.stored.replica.volume.get_block_count();
        loop {
            let data_block = self.find_image_block(state, first_block)?;
            if data_block >= block_count {
                return Ok(undone_count);
            }
            let (access, group) = (state.access_table(), data_block / GROUP_BLOCKS);
            first_block = (group + 1) * GROUP_BLOCKS;
            let job =
                Job::new(access.disk.clone(), async move { access.list_zero_regions(group).await });
            let mut holes: RangeSet<u64> = self.run_job(job)?.into_iter().collect();
            holes.remove(block_count..u64::MAX);
            state.active.visit_changes(data_block..first_block, |blocks, _| holes.remove(blocks));
            let unpunched_runs = state.table.list_unpunched_runs(data_block..first_block);
            unpunched_runs.into_iter().for_each(|blocks| holes.remove(blocks));
            let ranges = holes.into_iter().map(|blocks| locate_blocks(file, blocks)).collect();
            let mut offsets = self.run_operation(Operation::FindNonZeroPages { file, ranges })?;
            while let Ok(offset) = offsets.try_get_u64_le() {
                let block = offset / BLOCK_BYTES as u64;
                state.active.insert_zeros(block..block + 1, false);
                undone_count += 1;
            }
        }
    }

    /// Returns whether all of them match their checksums. Otherwise none is retained.
    fn load_retained_writes(&mut self, state: &mut ReplicaState) -> Result<bool, OpenError> {
        let (file, retained) =
            (FileId::Image(state.table.volume), &mut state.stored.replica.retained_writes);
        for write in retained.iter_mut() {
            let Content::Data(blocks) = &write.content else { continue };
            if !lacks_data(blocks) {
                continue;
            }
            let data = self.read_range(file, locate_blocks(file, write.extent.to_range()))?;
            let loaded = data
                .map(|data| Blocks::from_data(&state.table.hasher, write.extent.first_block, data));
            let Some(loaded) = loaded.filter(|loaded| loaded.checksums == blocks.checksums) else {
                retained.clear();
                return Ok(false);
            };
            *write = Arc::new(Write { content: Content::Data(loaded), ..**write });
            state.unlogged_writes.push(write.clone());
        }
        Ok(true)
    }

    /// Returns whether the first remaining block of each replayed direct write is allocated.
    fn has_direct_blocks(&mut self, state: &mut ReplicaState) -> Result<bool, OpenError> {
        for extent in std::mem::take(&mut state.replayed_direct_extents) {
            let is_in_image =
                |block: &u64| state.active.blocks.get(block).is_some_and(|it| it.data.is_none());
            if let Some(block) = extent.to_range().find(is_in_image)
                && self.find_image_block(state, block)? != block
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn find_image_block(
        &mut self,
        state: &ReplicaState,
        first_block: u64,
    ) -> Result<u64, OpenError> {
        let (access, file) = (state.access_table(), FileId::Image(state.table.volume));
        self.run_job(Job::new(access.disk.clone(), async move {
            access.find_allocated_block(file, first_block).await
        }))
    }
}
