//! Recovery of unlogged installs. `engine/installs.rs` has the order of their steps.
//!
//! The replay gives a block its installed checksum only at the entry that ends the install. Without
//! one, the block's content decides:
//!
//! | the block | outcome |
//! | --- | --- |
//! | has its earlier content | dropped |
//! | was zero before | zeroed again |
//! | has the installed content | written |
//! | had the installed checksum or a conflict mark before | dropped |
//! | is torn or unreadable | its checksum is lost |
//!
//! Such a replica is resyncing, and the next attempt copies every block whose checksum differs.
//! A torn block had other content than its source, so it was no valid copy.

use std::collections::BTreeMap;

use mirrorvol_core::{
    block::{Checksum, Extent, iterate_blocks},
    id::VolumeId,
    store::ReadResult,
};

use super::{Fault, OpenError, Recovery, stamps::StampSurvey};
use crate::{
    disk::{Disk, FileId, Operation},
    format::{
        log_entry::{InstallOutcome, LogEntry},
        stamp::locate_blocks,
    },
    job::Job,
    read::start_block_read,
    replicas::{ReplicaMap, ReplicaState, StampPolicy},
    table::TableView,
};

/// This many of a replica's last installed blocks are compared with its image.
const VERIFIED_BLOCK_COUNT: usize = 64;

#[derive(Default)]
struct ReplicaInstalls {
    /// The checksums of the installs that no entry has ended.
    unfinished: BTreeMap<u64, Checksum>,
    /// The blocks that installs have written, in that order, each with its checksum.
    written: Vec<(u64, Checksum)>,
    /// The checksums of all installs. The image may have had each of those blocks for a while.
    checksums: Vec<Checksum>,
}

/// The unlogged installs of the replayed entries.
#[derive(Default)]
pub struct ReplayedInstalls(BTreeMap<VolumeId, ReplicaInstalls>);

impl ReplayedInstalls {
    /// Applies any `entry` to `replicas`.
    pub fn replay_entry(&mut self, replicas: &mut ReplicaMap, entry: &LogEntry) {
        match *entry {
            LogEntry::UnloggedInstall(volume, ref extents, ref checksums) => {
                let installs = self.0.entry(volume).or_default();
                installs.checksums.extend(checksums.iter().filter(|&it| it != Checksum::ZERO));
                for (block, checksum) in iterate_blocks(extents).zip(checksums.iter()) {
                    match checksum {
                        Checksum::ZERO => installs.unfinished.remove(&block),
                        _ => installs.unfinished.insert(block, checksum),
                    };
                }
            }
            LogEntry::InstallData(volume, extent, ref data) => {
                let data = replicas.arena.copy_blocks(data);
                replicas.active_bytes += data.len() as u64;
                let Some(state) = replicas.states.get_mut(&volume) else { return };
                for (block, checksum) in self.take_unfinished(volume, extent) {
                    let file = FileId::Image(volume);
                    let index = block - extent.first_block;
                    let bytes = locate_blocks(file, index..index + 1);
                    let data = data.slice(bytes.start as usize..bytes.end as usize);
                    state.active.insert_block(block, checksum, Some(data));
                }
            }
            LogEntry::InstallEnd(volume, ref extents, outcome) => {
                let Some(state) = replicas.states.get_mut(&volume) else { return };
                extents.iter().for_each(|&extent| self.end_install(state, extent, outcome));
            }
            LogEntry::Delete(volume) => drop(self.0.remove(&volume)),
            _ => {
                if let Some((volume, extents)) = entry.get_extents() {
                    extents.iter().for_each(|&extent| drop(self.take_unfinished(volume, extent)));
                }
            }
        }
        replicas.replay_entry(entry);
    }

    /// The loaded checkpoint or a later entry has replaced the other blocks of `extent`.
    fn take_unfinished(&mut self, volume: VolumeId, extent: Extent) -> Vec<(u64, Checksum)> {
        let Some(installs) = self.0.get_mut(&volume) else { return Vec::new() };
        installs.unfinished.extract_if(extent.to_range(), |_, _| true).collect()
    }

    fn end_install(&mut self, state: &mut ReplicaState, extent: Extent, outcome: InstallOutcome) {
        let volume = state.table.volume;
        let blocks = self.take_unfinished(volume, extent);
        for &(block, checksum) in &blocks {
            match outcome {
                InstallOutcome::Written => {
                    // The checkpoint that omitted it from the set may be lost.
                    state.table.unpunched_blocks.lock().remove_range(block..block + 1);
                    state.active.insert_block(block, checksum, None);
                }
                InstallOutcome::Lost => state.active.insert_block(block, Checksum::LOST, None),
                InstallOutcome::Zeroed => state.active.insert_zeros(block..block + 1, false),
                InstallOutcome::Dropped => {}
            }
        }
        if let (Some(installs), InstallOutcome::Written) = (self.0.get_mut(&volume), outcome) {
            installs.written.extend(blocks);
        }
    }
}

impl<D: Disk> Recovery<'_, D> {
    /// Ends the unfinished installs, and returns the entries that make those outcomes durable. A
    /// replica whose image lacks a written install is damaged: an old copy can have the current stamp.
    pub(super) fn resolve_installs(
        &mut self,
        mut installs: ReplayedInstalls,
        replicas: &mut ReplicaMap,
        survey: &mut StampSurvey,
    ) -> Result<Vec<LogEntry>, OpenError> {
        let mut entries = Vec::new();
        for (&volume, replica_installs) in &installs.0 {
            let state = replicas.states.get_mut(&volume).expect("a deletion ends the installs");
            if !survey.damaged_volumes.contains(&volume)
                && self.has_earlier_content(state, replica_installs)?
            {
                self.report.faults.push(Fault::OldFile(FileId::Image(volume)));
                state.stamp_policy = StampPolicy::Defer;
                survey.damaged_volumes.push(volume);
            }
            for (outcome, blocks) in self.choose_outcomes(state, &replica_installs.unfinished)? {
                entries.push(LogEntry::InstallEnd(volume, Extent::merge_blocks(blocks), outcome));
            }
        }
        entries.iter().for_each(|entry| installs.replay_entry(replicas, entry));
        Ok(entries)
    }

    fn choose_outcomes(
        &mut self,
        state: &ReplicaState,
        unfinished: &BTreeMap<u64, Checksum>,
    ) -> Result<BTreeMap<InstallOutcome, Vec<u64>>, OpenError> {
        let mut outcomes = BTreeMap::<_, Vec<_>>::new();
        if unfinished.is_empty() {
            return Ok(outcomes);
        }
        // A killed process may have left the blocks only in a volatile cache.
        let file = FileId::Image(state.table.volume);
        if self.lengths.contains_key(&file) {
            self.run_operation(Operation::Sync(file))?;
        }
        let extents = Extent::merge_blocks(unfinished.keys().copied());
        let ReadResult::Blocks { blocks, corrupt_blocks, .. } =
            self.run_job(start_block_read(state, &extents, true))?
        else {
            unreachable!("a read of blocks returns blocks");
        };
        for ((&block, &installed), (earlier, data)) in unfinished.iter().zip(blocks.iter()) {
            let checksum = state.table.hasher.compute_checksum(block, data);
            let outcome = match earlier {
                _ if corrupt_blocks.binary_search(&block).is_err() => InstallOutcome::Dropped,
                Checksum::ZERO => InstallOutcome::Zeroed,
                _ if installed == checksum => InstallOutcome::Written,
                _ if [installed, Checksum::CONFLICT].contains(&earlier) => InstallOutcome::Dropped,
                _ => InstallOutcome::Lost,
            };
            outcomes.entry(outcome).or_default().push(block);
        }
        Ok(outcomes)
    }

    /// Returns whether the image has a block of `written` with the content that an install has
    /// replaced. Any other corruption is found when the block is read.
    fn has_earlier_content(
        &mut self,
        state: &ReplicaState,
        ReplicaInstalls { unfinished, written, checksums }: &ReplicaInstalls,
    ) -> Result<bool, OpenError> {
        let file = FileId::Image(state.table.volume);
        let is_unchanged = |(block, checksum): &&(u64, Checksum)| {
            let content = state.active.blocks.get(block);
            content.is_some_and(|it| it.data.is_none() && it.checksum == *checksum)
                && !unfinished.contains_key(block)
        };
        for &(block, installed) in
            written.iter().rev().filter(is_unchanged).take(VERIFIED_BLOCK_COUNT)
        {
            let range = locate_blocks(file, block..block + 1);
            let Some(data) = self.read_range(file, range)? else { continue };
            let checksum = state.table.hasher.compute_checksum(block, &data);
            if checksum == installed {
                continue;
            }
            let extents = [Extent::from_block(block)];
            let view = TableView::for_extents(state.access_table(), &extents);
            let job = Job::new(view.access.disk.clone(), async move {
                view.read_entries(&extents, false).await
            });
            if checksums.contains(&checksum) || self.run_job(job)? == [checksum] {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
