//! The specification of snapshots. A snapshot has the volume's content at the write that created it,
//! holds every write acknowledged before its request, and exists until an operator deletes it.

use std::collections::{BTreeMap, BTreeSet};

use mirrorvol_core::{
    bitmap::BlockSet,
    block::{Extent, iterate_blocks},
    id::SnapshotId,
    record::VolumeRecord,
    replica::{Content, Write},
    snapshot::{Snapshot, SnapshotRequest},
};

use super::{Operation, OperationKind, Oracle, ReplicaSnapshot, register::Register};
use crate::{
    content::{BLOCK_SECTORS, BlockStamps, Image, SECTOR_BYTES, Stamp},
    violation::{CheckResult, ensure, fail},
};

/// A directory entry starts with its id.
const DIRECTORY_ENTRY_BYTES: usize = 11;

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct SnapshotModel {
    /// The sequence of the creating write, and the content then. `Stamp::UNREADABLE` marks a sector
    /// that no replica has shown yet.
    creations: BTreeMap<SnapshotId, (u64, Image)>,
    /// The last client request and the registers at the time of each request, by its `created_millis`.
    requests: BTreeMap<u64, (Stamp, Vec<Register>)>,
    /// Published, with no deletion requested since.
    required: BTreeSet<SnapshotId>,
    deletion_requests: BTreeSet<SnapshotId>,
    /// An owner has confirmed their deletion.
    deleted: BTreeSet<SnapshotId>,
    /// The blocks of the snapshot area that some write has filled.
    written_blocks: BTreeSet<u64>,
    /// A write to these failed, or was in flight at a creation. So they may have been saved for a
    /// snapshot without changing before the next one.
    uncertain_blocks: BlockSet,
}

impl SnapshotModel {
    pub fn record_unfinished_operation(&mut self, Operation { kind, sectors }: &Operation) {
        if matches!(kind, OperationKind::Write | OperationKind::WriteZeros { .. })
            && !self.creations.is_empty()
        {
            let blocks = sectors.start / BLOCK_SECTORS..sectors.end.div_ceil(BLOCK_SECTORS);
            self.uncertain_blocks.insert_range(blocks);
        }
    }
}

impl Oracle {
    pub fn list_snapshot_blocks(&self) -> impl Iterator<Item = u64> {
        self.snapshots.written_blocks.iter().copied()
    }

    /// `after` is the replica that has just stored `write`.
    pub(super) fn record_snapshot_write(&mut self, write: &Write, after: &ReplicaSnapshot) {
        let (Some(area), Content::Data(blocks)) =
            (after.replica.volume.snapshot_area, &write.content)
        else {
            return;
        };
        if write.extent.first_block >= area.first_block {
            self.snapshots.written_blocks.extend(write.extent.to_range());
        }
        if write.extent.first_block != area.get_directory_block() {
            return;
        }
        for request in self.requests.values() {
            self.snapshots.record_unfinished_operation(&request.operation);
        }
        let entries = blocks.data.chunks_exact(DIRECTORY_ENTRY_BYTES);
        let ids = entries.filter_map(|entry| entry.first_chunk().copied().map(u64::from_le_bytes));
        for id in ids.take_while(|&id| id != 0).map(SnapshotId) {
            let create_entry = || (write.sequence, vec![Stamp::UNREADABLE; after.image.len()]);
            let (sequence, image) = self.snapshots.creations.entry(id).or_insert_with(create_entry);
            if *sequence == write.sequence && after.replica.summary.resync_epoch.is_none() {
                let pairs = image.iter_mut().zip(&after.image);
                pairs.filter(|it| *it.0 == Stamp::UNREADABLE).for_each(|(known, it)| *known = *it);
            }
        }
    }

    pub(super) fn record_snapshot_list(&mut self, previous: &VolumeRecord) {
        let (model, list) = (&mut self.snapshots, &self.record.snapshots);
        for request in &list.requests {
            match *request {
                SnapshotRequest::Create { created_millis, .. } => {
                    model
                        .requests
                        .entry(created_millis)
                        .or_insert_with(|| (Stamp(self.request_count), self.registers.clone()));
                }
                SnapshotRequest::Delete(id) => _ = model.deletion_requests.insert(id),
            }
        }
        if self.record.last_forced_epoch > previous.last_forced_epoch {
            // The operator has given up the history that the promoted replica lacks.
            model.requests.values_mut().for_each(|(_, registers)| registers.clear());
            (model.required, model.deleted) = Default::default();
        } else if previous.owner.is_some()
            && previous.epoch == self.record.epoch
            && previous.version < self.record.version
        {
            let [old, new] = [&previous.snapshots, list]
                .map(|list| BTreeSet::from_iter(list.published.iter().map(|it| it.id)));
            model.required.extend(&new - &old);
            let was_requested =
                |&id: &_| previous.snapshots.requests.contains(&SnapshotRequest::Delete(id));
            model.deleted.extend((&old - &new).into_iter().filter(was_requested));
        }
        model.required.retain(|id| !model.deletion_requests.contains(id));
    }

    /// Checks the list of a volume whose owner has published its directory.
    pub fn check_snapshot_list(&self) -> CheckResult {
        let published = BTreeSet::from_iter(self.record.snapshots.published.iter().map(|it| it.id));
        let SnapshotModel { required, deleted, .. } = &self.snapshots;
        ensure!(
            self.has_reached_limit
                || required.is_subset(&published) && deleted.is_disjoint(&published),
            WrongSnapshot,
            "{published:?} exist, but {required:?} were created and {deleted:?} were deleted"
        );
        Ok(())
    }

    pub fn check_snapshot_read(
        &mut self,
        snapshot: &Snapshot,
        extent: Extent,
        data: &[u8],
    ) -> CheckResult {
        let SnapshotModel { creations, requests, .. } = &mut self.snapshots;
        let Some((_, image)) = creations.get_mut(&snapshot.id) else {
            fail!(WrongSnapshot, "no write has created {snapshot:?}");
        };
        let sectors = extent.first_block * BLOCK_SECTORS..extent.get_end() * BLOCK_SECTORS;
        let expected_bytes = (sectors.end - sectors.start) * SECTOR_BYTES;
        ensure!(
            data.len() as u64 == expected_bytes,
            WrongSnapshot,
            "{extent:?} has the wrong size"
        );
        for (sector, content) in sectors.zip(data.chunks(SECTOR_BYTES as usize)) {
            let actual = Stamp::decode_sector(sector, content);
            let index = self.layout.find_indexes(sector..sector + 1).next();
            let expected =
                index.map_or(Stamp::ZERO, |it| std::mem::replace(&mut image[it], actual));
            ensure!(
                actual != Stamp::INVALID && expected.matches(actual),
                WrongSnapshot,
                "sector {sector} of {snapshot:?} is {actual:?}, not {expected:?}"
            );
            // A later write may be in the snapshot, and zeros do not show which write they are from.
            let request = requests
                .get(&snapshot.created_millis)
                .filter(|(last, _)| (Stamp(1)..=*last).contains(&actual));
            let register = request.zip(index).and_then(|((_, registers), it)| registers.get(it));
            ensure!(
                self.has_reached_limit || register.is_none_or(|it| !it.is_stale(actual)),
                WrongSnapshot,
                "sector {sector} of {snapshot:?} is {actual:?}, which was replaced before its request"
            );
        }
        Ok(())
    }

    /// Returns `None` if the block is not tracked, or its content is unknown.
    fn get_snapshot_block(&self, id: SnapshotId, block: u64) -> Option<BlockStamps> {
        let stamps = self.layout.get_block_stamps(&self.snapshots.creations.get(&id)?.1, block)?;
        (!stamps.contains(&Stamp::UNREADABLE)).then_some(stamps)
    }

    /// `found` must be the blocks that changed from `old` to `new`. Without `new`, it must cover the
    /// data of `old`.
    pub fn check_snapshot_scan(
        &self,
        old: SnapshotId,
        new: Option<SnapshotId>,
        found: &BlockSet,
    ) -> CheckResult {
        let mut untracked = found.clone();
        for block in iterate_blocks(&self.layout.list_extents(u64::MAX)) {
            untracked.remove_range(block..block + 1);
            let after = new.map_or(Some([Stamp::ZERO; _]), |id| self.get_snapshot_block(id, block));
            let Some((before, after)) = self.get_snapshot_block(old, block).zip(after) else {
                continue;
            };
            // Stamps are unique, so only a zero sector can return to an earlier value.
            let is_valid = match found.contains(block) {
                true => {
                    before != after
                        || before.contains(&Stamp::ZERO)
                        || self.snapshots.uncertain_blocks.contains(block)
                }
                false => before == after,
            };
            ensure!(is_valid, WrongSnapshot, "{old:?} to {new:?}: block {block} in {found:?}");
        }
        // A lost checksum counts as data.
        let is_explained = untracked.is_empty() || new.is_none() && self.has_corruption();
        ensure!(is_explained, WrongSnapshot, "no write has changed the blocks {untracked:?}");
        Ok(())
    }
}
