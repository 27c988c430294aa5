//! Appends an entry to the log and to the replicas' state.

use mirrorvol_core::{block::Extent, replica::ReplicaRecord};

use super::Engine;
use crate::{BlockStager, format::log_entry::LogEntry};

impl Engine {
    pub fn create_stager(&self) -> BlockStager {
        BlockStager::new(self.replicas.arena.clone(), self.hasher.clone())
    }

    pub(super) fn append_entry(&mut self, entry: LogEntry) {
        self.log_overwritten_writes(&entry);
        self.end_installs_before(&entry);
        self.installs.update_credit(&entry);
        if let LogEntry::Record(volume, ReplicaRecord::Install { extents, blocks }) = &entry
            && self.choose_unlogged_install(*volume, extents, blocks)
        {
            return self.append_unlogged_install(*volume, extents, blocks);
        }
        let data = match self.log.open_batch.find_staged(entry.get_data()) {
            Some(staged) => staged.data.clone(),
            None => self.replicas.arena.copy_blocks(entry.get_data()),
        };
        self.replicas.apply_aligned_entry(&entry, data.clone());
        self.log.append_entry(&entry, data);
    }

    /// Logs the `unlogged_writes` that `entry` overwrites. The next owner may need their data, which
    /// only the image holds.
    fn log_overwritten_writes(&mut self, entry: &LogEntry) {
        let Some((volume, extents)) = entry.get_extents() else { return };
        let state = self.replicas.states.get_mut(&volume).expect("a record has a replica");
        let is_overwritten = |old: Extent| extents.iter().any(|extent| extent.overlaps(old));
        for write in state.unlogged_writes.extract_if(.., |write| is_overwritten(write.extent)) {
            let entry = LogEntry::RetainedWrite(volume, write);
            self.log.append_entry(&entry, self.replicas.arena.copy_blocks(entry.get_data()));
        }
    }
}
