//! The faults that change what a disk holds, and what the oracle is told about each.

use std::ops::Range;

use mirrorvol_core::{
    block::{BLOCK_BYTES, CHECKSUM_BYTES},
    id::VolumeId,
};
use mirrorvol_storage::{FileId, SimulatedDisk};

use super::Simulation;
use crate::{
    content::SECTOR_BYTES,
    naming::{NodeIndex, VolumeIndex},
    oracle::{ALL_BLOCKS, DataLoss},
    violation::CheckResult,
};

const PAGE_BYTES: u64 = BLOCK_BYTES as u64;
const TABLE_HEADER_BYTES: u64 = PAGE_BYTES;

#[derive(Clone, Copy, Debug)]
pub enum Corruption {
    DataBit,
    ChecksumBit,
    /// Replaces the table entry.
    ChecksumValue(u128),
    /// Fills the sector that holds the table entry with random bytes.
    ChecksumSector,
    /// Takes the block and its table entry from the copy of `Fault::BackUpDisk`.
    Revert,
}

/// Returns the blocks whose checksums share a page of a table with `range`. One digest covers a page.
fn find_table_blocks(range: Range<u64>) -> Range<u64> {
    let find_block = |page| (page * PAGE_BYTES - TABLE_HEADER_BYTES) / CHECKSUM_BYTES as u64;
    find_block(range.start / PAGE_BYTES)..find_block(range.end.div_ceil(PAGE_BYTES))
}

impl Simulation {
    /// Returns whether the next recovery of `node` will find a damaged file.
    pub fn has_pending_loss(&self, node: NodeIndex) -> bool {
        !self.machines[node].damaged_files.is_empty()
    }

    pub(super) fn damage_file(
        &mut self,
        node: NodeIndex,
        file: FileId,
        damage: impl FnOnce(&mut SimulatedDisk),
    ) -> CheckResult {
        self.record_file_damage(node, file);
        self.cut_power(node)?;
        damage(&mut self.machines[node].disk);
        Ok(())
    }

    /// Replaces `file` with its copy in `backup`. A stamp of an abandoned checkpoint makes the
    /// watermark or the log look old, which damages every replica.
    pub(super) fn restore_file(
        &mut self,
        node: NodeIndex,
        file: FileId,
        backup: &SimulatedDisk,
    ) -> CheckResult {
        if self.machines[node].has_abandoned_stamp(backup, file) {
            self.record_file_damage(node, FileId::Watermark);
        }
        self.damage_file(node, file, |disk| disk.restore_file(backup, file))
    }

    fn record_stamp_damage(&mut self, node: NodeIndex, file: FileId) {
        if let FileId::Image(volume) = file {
            self.cluster.get_oracle_mut(volume.0 as usize).record_damaged_trailer(node);
        }
        self.record_file_damage(node, file);
    }

    fn record_file_damage(&mut self, node: NodeIndex, file: FileId) {
        for volume in self.list_affected_volumes(file) {
            self.cluster.get_oracle_mut(volume).record_block_fault(node, ALL_BLOCKS);
        }
        self.machines[node].has_damaged_watermark |= file == FileId::Watermark;
        self.machines[node].damaged_files.insert(file);
        self.machines[node].has_unrecovered_damage = true;
    }

    fn list_affected_volumes(&self, file: FileId) -> Range<VolumeIndex> {
        match file.get_volume() {
            Some(VolumeId(volume)) => volume as usize..volume as usize + 1,
            None => 0..self.cluster.get_volume_count(),
        }
    }

    /// Tells the oracles about the writes that the disk of `node` has lost or misdirected. A running
    /// process still has in memory what only recovery reads, so it is intact until it ends.
    pub(super) fn record_silent_damage(&mut self, node: NodeIndex) {
        for (file, range) in self.machines[node].disk.take_damaged_ranges() {
            self.coverage.count_state("disk: confirmed write lost");
            let line = format_args!("DAMAGE node {node}: {file} {range:?}");
            self.trace.record_line(self.cluster.now, line);
            match file {
                FileId::Image(volume) => {
                    let oracle = self.cluster.get_oracle_mut(volume.0 as usize);
                    for block in range.start / PAGE_BYTES..range.end.div_ceil(PAGE_BYTES) {
                        oracle.record_changed_block(node, block);
                    }
                }
                FileId::Table(volume) if range.start >= TABLE_HEADER_BYTES => {
                    let blocks = find_table_blocks(range);
                    self.cluster.get_oracle_mut(volume.0 as usize).record_block_fault(node, blocks);
                }
                _ => self.record_file_damage(node, file),
            }
        }
        for file in self.machines[node].disk.take_damaged_stamps() {
            self.record_stamp_damage(node, file);
        }
        if self.cluster.get_node(node).is_some() {
            return;
        }
        for file in std::mem::take(&mut self.machines[node].damaged_files) {
            // An old log is an old disk if no checkpoint has run since, and damage at its end looks
            // like a torn tail.
            let loss = if file == FileId::Log { DataLoss::Rollback } else { DataLoss::Detectable };
            for volume in self.list_affected_volumes(file) {
                self.cluster.get_oracle_mut(volume).record_data_loss(node, loss);
            }
        }
    }

    /// Tells the oracles which of the blocks that faults may have changed are corrupt. It must
    /// precede the next step or fault.
    pub(super) fn verify_changed_blocks(&mut self) {
        for volume in 0..self.cluster.get_volume_count() {
            for node in 0..self.machines.len() {
                if self.cluster.get_oracle(volume).has_unverified_blocks(node) {
                    let blocks = self.probe_corrupt_blocks(node, volume).unwrap_or_default();
                    self.cluster.get_oracle_mut(volume).record_verified_blocks(node, &blocks);
                }
            }
        }
    }

    pub(super) fn corrupt_block(
        &mut self,
        node: NodeIndex,
        volume: VolumeIndex,
        block: u64,
        corruption: Corruption,
    ) {
        let replica = self.cluster.get_replica(node, volume);
        // An offset beyond the volume would extend the file.
        if replica.is_none_or(|replica| block >= replica.volume.get_block_count()) {
            return;
        }
        let id = VolumeId(volume as u64);
        let (image, table) = (FileId::Image(id), FileId::Table(id));
        let data = block * PAGE_BYTES..(block + 1) * PAGE_BYTES;
        let entry_offset = TABLE_HEADER_BYTES + block * CHECKSUM_BYTES as u64;
        let entry = entry_offset..entry_offset + CHECKSUM_BYTES as u64;
        let (machine, oracle) = (&mut self.machines[node], self.cluster.get_oracle_mut(volume));
        let disk = &mut machine.disk;
        match corruption {
            Corruption::DataBit => {
                // Until a checkpoint has grown the image, the first new block holds its stamp.
                let is_stamp = disk.has_stamp(image, &data);
                disk.flip_bit(image, self.rng.u64(data));
                oracle.record_changed_block(node, block);
                if is_stamp {
                    self.record_stamp_damage(node, image);
                }
                return;
            }
            Corruption::ChecksumBit => disk.flip_bit(table, self.rng.u64(entry.clone())),
            Corruption::ChecksumValue(value) => {
                disk.overwrite_bytes(table, entry_offset, &value.to_le_bytes());
            }
            Corruption::ChecksumSector => {
                let mut sector = [0; SECTOR_BYTES as usize];
                self.rng.fill(&mut sector);
                disk.overwrite_bytes(table, entry_offset / SECTOR_BYTES * SECTOR_BYTES, &sector);
            }
            Corruption::Revert => {
                let Some(backup) = &machine.backup else { return };
                disk.restore_range(backup, image, data);
                disk.restore_range(backup, table, entry.clone());
            }
        }
        oracle.record_block_fault(node, find_table_blocks(entry));
    }
}
