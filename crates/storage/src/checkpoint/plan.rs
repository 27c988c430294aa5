//! Plans what a checkpoint changes in one replica's files.

use std::sync::Arc;

use mirrorvol_core::{bitmap::BlockSet, block::BlockHasher};

use super::{
    Checkpoint, Stage, Task,
    step::{MIN_OPERATION_COST_BYTES, Step, Work},
};
use crate::{
    disk::{FileId, Operation},
    format::{
        checkpoint::FileState,
        stamp::{FileStamp, build_stamp_write, get_file_length, locate_blocks},
    },
    overlay::Overlay,
    replicas::{FrozenOverlay, ReplicaState, StampPolicy},
    table::{MergeQuota, TableWork},
};

/// Longer ranges that stay allocated are split, which bounds the space that one step may need.
const MAX_ZERO_BLOCKS: u64 = 1 << 18;
/// With a larger set of unpunched blocks, the checkpoint punches the new ones itself. Any set of
/// a volume of 250 GB fits.
const MAX_UNPUNCHED_SET_BYTES: usize = 8 << 20;

impl Checkpoint {
    /// Freezes the overlay of `state`, and plans the changes to its files. With `may_defer_punches`
    /// it leaves the holes of trimmed blocks to `engine/punches.rs`.
    pub fn add_replica(
        &mut self,
        state: &mut ReplicaState,
        hasher: &BlockHasher,
        quota: MergeQuota,
        may_defer_punches: bool,
    ) {
        let (mut snapshot, table) = (state.stored.clone(), state.table.clone());
        let (volume, block_count) = (table.volume, snapshot.replica.volume.get_block_count());
        let overlay = Arc::new(std::mem::take(&mut state.active));
        snapshot.unpunched_blocks = {
            let unpunched = &mut *table.unpunched_blocks.lock();
            overlay.remove_stored_blocks(unpunched);
            unpunched.clone()
        };
        let merges = table.plan_merges(block_count, quota);
        let updates = table.plan_updates(block_count, &overlay);
        if std::mem::take(&mut state.has_unsynced_punches)
            || !(overlay.is_empty() && merges.is_empty() && updates.is_empty())
            || state.stamp_policy != StampPolicy::IfChanged
        {
            let get_merged_number = |old: FileState| {
                if merges.is_empty() { old.merged_number } else { old.stamp.number }
            };
            let merged_number = snapshot.files.map_or(0, get_merged_number);
            // Only a merge changes the content of the table file.
            let is_table_kept = |old: &FileState| {
                merges.is_empty()
                    && old.block_count == block_count
                    && state.stamp_policy == StampPolicy::IfChanged
            };
            let table_stamp = snapshot
                .files
                .filter(is_table_kept)
                .map(|old| old.get_stamp(FileId::Table(volume)));
            let files = FileState {
                stamp: self.frames.header.stamp,
                block_count,
                merged_number,
                table_stamp,
                allows_direct_writes: false,
            };
            state.bytes_outside_image = 0;
            self.plan_file(FileId::Image(volume), state, hasher, files);
            if table_stamp.is_none() {
                self.plan_file(FileId::Table(volume), state, hasher, files);
            }
            merges.into_iter().for_each(|work| self.add_table_work(Stage::MergeTables, work));
            updates.into_iter().for_each(|work| self.add_table_work(Stage::UpdateTables, work));
            self.add_table_work(Stage::WriteBlocks, table.plan_journal_write(block_count));
            // The first new block of a grown image holds its old stamp.
            let defers_punches = may_defer_punches
                && snapshot.files.is_some_and(|old| old.block_count == block_count)
                && snapshot.unpunched_blocks.compress_to(MAX_UNPUNCHED_SET_BYTES);
            let deferred_blocks =
                self.plan_overlay(FileId::Image(volume), &overlay, defers_punches);
            snapshot.unpunched_blocks.insert_all(&deferred_blocks);
            snapshot.files = Some(files);
            let unpunched_blocks = snapshot.unpunched_blocks.clone();
            state.frozen =
                Some(FrozenOverlay { overlay, files, deferred_blocks, unpunched_blocks });
            state.stamp_policy = match state.stamp_policy {
                StampPolicy::Defer => StampPolicy::Always,
                _ => StampPolicy::IfChanged,
            };
        }
        if !self.frames.has_unwritten_frames() {
            self.add_task(Stage::WriteStamps, Task::WriteFrames);
        }
        self.frames.add_replica(snapshot, table);
    }

    /// Many table pages are cached, adjacent or blank, so each costs a fraction of a seek.
    fn add_table_work(&mut self, stage: Stage, work: TableWork) {
        let cost_bytes = (work.page_count * self.seek_cost_bytes / 4).max(MIN_OPERATION_COST_BYTES);
        self.add_task(stage, Task::Ready(Step { work: Work::Table(work), cost_bytes }));
    }

    fn plan_file(
        &mut self,
        file: FileId,
        state: &ReplicaState,
        hasher: &BlockHasher,
        FileState { stamp: new_stamp, block_count, merged_number, .. }: FileState,
    ) {
        let (old_files, policy) = (state.stored.files, state.stamp_policy);
        let is_resized = old_files.is_some_and(|old| old.block_count != block_count);
        if old_files.is_none() || is_resized || policy != StampPolicy::IfChanged {
            // A file that no checkpoint names is left from a crash or an earlier replica.
            let (length, discard) = (get_file_length(file, block_count), old_files.is_none());
            self.add_operation(Stage::SetLengths, Operation::SetLength { file, length, discard });
            if self.stages[&Stage::SetLengths].len() == 1 {
                self.add_operation(Stage::SyncFiles, Operation::SyncDirectory);
            }
        }
        if policy != StampPolicy::Defer {
            if let Some(old) = old_files.filter(|_| is_resized || matches!(file, FileId::Table(_)))
            {
                let stamp = FileStamp {
                    applied: old.get_stamp(file),
                    pending: Some(new_stamp),
                    merged_number,
                };
                let write = build_stamp_write(hasher, file, block_count, stamp, true);
                self.add_operation(Stage::PrepareStamps, write);
            }
            let stamp = FileStamp { applied: new_stamp, pending: None, merged_number };
            let write = build_stamp_write(hasher, file, block_count, stamp, false);
            self.add_operation(Stage::WriteStamps, write);
        }
        self.add_operation(Stage::SyncFiles, Operation::Sync(file));
    }

    /// Returns the blocks whose punch it has deferred.
    fn plan_overlay(
        &mut self,
        file: FileId,
        overlay: &Arc<Overlay>,
        defers_punches: bool,
    ) -> BlockSet {
        let mut deferred_blocks = BlockSet::default();
        for (blocks, &keep_allocated) in overlay.zero_ranges.iter() {
            if defers_punches && !keep_allocated {
                deferred_blocks.insert_range(blocks.clone());
                let written = overlay.blocks.range(blocks.clone()).filter(|it| it.1.data.is_some());
                written.for_each(|(&block, _)| deferred_blocks.remove_range(block..block + 1));
                continue;
            }
            // One step punches a hole of any length, such as the new part of a grown image.
            let step_blocks = if keep_allocated { MAX_ZERO_BLOCKS } else { blocks.end };
            for start in blocks.clone().step_by(step_blocks as usize) {
                let range = locate_blocks(file, start..blocks.end.min(start + step_blocks));
                let zero = Operation::ZeroPrefix { file, ranges: vec![range], keep_allocated };
                self.add_operation(Stage::ZeroRanges, zero);
            }
        }
        if overlay.blocks.values().any(|block| block.data.is_some()) {
            let task = Task::WriteBlocks { file, overlay: overlay.clone(), next_block: 0 };
            self.add_task(Stage::WriteBlocks, task);
        }
        deferred_blocks
    }
}
