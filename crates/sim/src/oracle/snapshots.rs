//! The specification of snapshots. A snapshot has the volume's content at the write that created it,
//! holds every write acknowledged before its request, and exists until an operator deletes it.
//!
//! It is damaged exactly in the histories that promoted a partly resynced replica after its creation,
//! and may be if the directory is lost. A block of it is lost only if faults explain that.

mod reverts;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use mirrorvol_core::{
    bitmap::BlockSet,
    block::{BLOCK_BYTES, Extent, ZERO_BLOCK, iterate_blocks},
    counter::{Epoch, Sequence},
    id::OwnerId,
    id::SnapshotId,
    lineage::{Generation, GenerationId, Position},
    record::VolumeRecord,
    replica::{Content, Fence, Write},
    snapshot::{Snapshot, SnapshotArea, SnapshotRequest, decode_header, list_header_blocks},
};

use super::{Operation, OperationKind, Oracle, ReplicaSnapshot, register::Register};
use crate::{
    content::{BLOCK_SECTORS, BlockStamps, Image, SECTOR_BYTES, Stamp},
    naming::get_node_index,
    violation::{CheckResult, ensure, fail},
};

/// A directory entry starts with its id.
const DIRECTORY_ENTRY_BYTES: usize = 11;

/// One page of a map describes this many blocks.
const PAGE_BLOCKS: u64 = 1024;

/// A generation that the record has named.
#[derive(Clone, Debug, Hash)]
struct Head {
    fork: Position,
    epoch: Epoch,
    /// Epochs repeat after a restore. `None` if a rebuild has made a prepared entry the head.
    owner_id: Option<OwnerId>,
    /// The snapshots that had a header or a directory entry at its commit, if it is forced.
    inherited: Option<BTreeSet<SnapshotId>>,
    /// Its first member was partly resynced then. A damaged file can also make it so afterwards.
    /// `None` if a fault has made that member's state unknown.
    is_partial: Option<bool>,
}

/// What has ever depended on one block of the pool.
#[derive(Clone, Debug, Default, Hash)]
struct PoolBlock {
    /// The volume's blocks whose map entries have named it.
    blocks: BTreeSet<u64>,
    /// The snapshots that were created before its last write.
    snapshot_ids: BTreeSet<SnapshotId>,
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct SnapshotModel {
    heads: BTreeMap<GenerationId, Head>,
    /// The owner that sequenced each creating write, and those that have replayed it.
    creation_fences: BTreeMap<SnapshotId, Vec<Fence>>,
    /// The directory that each creating write stored. A promoted history can list the snapshot as
    /// damaged in another write of the same sequence.
    creation_directories: BTreeMap<SnapshotId, Bytes>,
    /// The sequence of the creating write, and the content then. `Stamp::UNREADABLE` marks a sector
    /// that no replica has shown yet.
    creations: BTreeMap<SnapshotId, (Sequence, Image)>,
    /// The owner and the sequence of the first write of the directory's copy that has each id.
    copy_writes: BTreeMap<SnapshotId, (Fence, Sequence)>,
    /// The writes that have zeroed that copy, since no snapshot remained.
    empty_copy_writes: Vec<(Fence, Sequence)>,
    /// The ids in the stored headers. A creation may end before it writes the directory.
    header_ids: BTreeSet<SnapshotId>,
    /// Those of them that were taken for a group.
    group_snapshot_ids: BTreeSet<SnapshotId>,
    /// The highest sequence of a write to each block of the volume, since the first creation.
    write_sequences: BTreeMap<u64, Sequence>,
    /// The blocks that a write has covered since the first creation, also the untracked ones.
    overwritten_blocks: BlockSet,
    /// The last client request and the registers at the time of each request, by its `created_millis`.
    requests: BTreeMap<u64, (Stamp, Vec<Register>)>,
    /// The `created_millis` of the last group request. Its command repeats an aborted attempt.
    last_group_millis: Option<u64>,
    /// Published by a writable owner or within the acked position, with no deletion requested since.
    required: BTreeSet<SnapshotId>,
    deletion_requests: BTreeSet<SnapshotId>,
    /// The snapshots that any record has listed.
    listed_ids: BTreeSet<SnapshotId>,
    /// The writes that have deleted the snapshot of an aborted group before any record listed it.
    abort_writes: BTreeMap<SnapshotId, Vec<(Fence, Sequence)>>,
    /// The next record derives from a backup, so its list does not follow from the previous one.
    pub(super) is_list_restored: bool,
    /// An owner has confirmed their deletion.
    deleted: BTreeSet<SnapshotId>,
    /// The count of the oracle's resets that `requests` and `deleted` reflect.
    reset_count: usize,
    /// The blocks of the snapshot area that some write has filled.
    written_blocks: BTreeSet<u64>,
    pool_blocks: BTreeMap<u64, PoolBlock>,
    /// A write to these failed, was in flight at a creation, or is missing from a later head. So
    /// they may have been saved for a snapshot without changing before the next one.
    uncertain_blocks: BlockSet,
    reverts: reverts::RevertModel,
}

impl SnapshotModel {
    /// Yields `head` and its ancestors, each with its last position in that history.
    fn iterate_ancestry(&self, head: GenerationId) -> impl Iterator<Item = (Position, &Head)> {
        let find_head = |end: Position| Some((end, self.heads.get(&end.generation)?));
        let newest = find_head(Position { generation: head, sequence: Sequence::MAX });
        std::iter::successors(newest, move |(_, head)| find_head(head.fork))
    }

    pub fn has_creations(&self) -> bool {
        !self.creations.is_empty()
    }

    /// A history has been given up, perhaps with acknowledged writes and deletions.
    fn forget_acknowledgements(&mut self) {
        self.requests.values_mut().for_each(|(_, registers)| registers.clear());
        self.deleted.clear();
    }

    /// A promoted replica at `start_sequence` may have a block's map entry without the client's write.
    fn record_discarded_writes(&mut self, start_sequence: Sequence) {
        for (block, _) in self.write_sequences.extract_if(.., |_, it| *it > start_sequence) {
            self.uncertain_blocks.insert_range(block..block + 1);
        }
    }

    fn is_created_in(&self, id: SnapshotId, head: GenerationId) -> bool {
        let Some(&(sequence, _)) = self.creations.get(&id) else { return false };
        self.creation_fences[&id].iter().any(|&fence| self.has_write(head, (fence, sequence)))
    }

    /// Returns whether the history of `head` has the write of the directory's copy that directly
    /// preceded the creating write of `id`, and so has the same content.
    fn has_copy_write(&self, id: SnapshotId, head: GenerationId) -> bool {
        self.copy_writes.get(&id).zip(self.creations.get(&id)).is_some_and(|(&write, creation)| {
            write.1.get_next() == creation.0 && self.has_write(head, write)
        })
    }

    /// Returns whether the history of `head` has deleted `id` and then zeroed the directory's copy,
    /// which equals a copy that was never written.
    fn has_empty_copy_after(&self, id: SnapshotId, head: GenerationId) -> bool {
        self.creations.get(&id).is_some_and(|&(sequence, _)| {
            self.deletion_requests.contains(&id)
                && self
                    .empty_copy_writes
                    .iter()
                    .any(|&it| it.1 > sequence && self.has_write(head, it))
        })
    }

    fn has_write(&self, head: GenerationId, (fence, sequence): (Fence, Sequence)) -> bool {
        self.iterate_ancestry(head).any(|(end, head)| {
            head.epoch == fence.epoch
                && head.owner_id.is_none_or(|owner_id| owner_id == fence.owner_id)
                && (head.fork.sequence.get_next()..=end.sequence).contains(&sequence)
        })
    }

    /// A write has stored `data` at `address`, a block of `area`.
    fn record_area_block(&mut self, area: SnapshotArea, address: u64, data: &[u8]) {
        self.written_blocks.insert(address);
        if area.get_pool().contains(&address) {
            self.pool_blocks.entry(address).or_default().snapshot_ids.extend(self.creations.keys());
        }
        let Some(page_index) = area.find_page_index(address) else { return };
        for (block, &entry) in (page_index * PAGE_BLOCKS..).zip(data.as_chunks().0) {
            if let Some(pool_block) = self.pool_blocks.get_mut(&u32::from_le_bytes(entry).into()) {
                pool_block.blocks.insert(block);
            }
        }
    }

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
        if !self.snapshots.creations.is_empty() {
            self.snapshots.overwritten_blocks.insert_range(write.extent.to_range());
            let tracked_blocks =
                Vec::from_iter(iterate_blocks(&self.layout.list_extents(u64::MAX)));
            for block in
                tracked_blocks.into_iter().filter(|it| write.extent.to_range().contains(it))
            {
                let sequence = self.snapshots.write_sequences.entry(block).or_default();
                *sequence = write.sequence.max(*sequence);
            }
        }
        self.record_abort_write(write, after);
        let copy_block = after.replica.volume.snapshot_area.map(|it| it.get_directory_blocks()[1]);
        if copy_block == Some(write.extent.first_block)
            && matches!(write.content, Content::Zeros { .. })
        {
            self.snapshots.empty_copy_writes.push((after.replica.fence, write.sequence));
        }
        let (Some(area), Content::Data(blocks)) =
            (after.replica.volume.snapshot_area, &write.content)
        else {
            return;
        };
        // A clone's map precedes the area.
        if write.extent.first_block * BLOCK_BYTES as u64
            >= self.record.get_max_size_bytes().min(area.get_max_volume_bytes())
        {
            for (address, data) in write.extent.to_range().zip(blocks.data.chunks(BLOCK_BYTES)) {
                self.snapshots.record_area_block(area, address, data);
            }
        }
        if (area.get_header_block(0)..area.get_map(0).start).contains(&write.extent.first_block) {
            let id = blocks.data.first_chunk().copied().map(u64::from_le_bytes);
            self.snapshots.header_ids.extend(id.map(SnapshotId));
            let header = id.and_then(|_| decode_header(&blocks.data));
            let member = header.filter(|snapshot| snapshot.group_id.is_some());
            self.snapshots.group_snapshot_ids.extend(member.map(|snapshot| snapshot.id));
        }
        let entries = blocks.data.chunks_exact(DIRECTORY_ENTRY_BYTES);
        let ids = entries.filter_map(|entry| entry.first_chunk().copied().map(u64::from_le_bytes));
        let ids = ids.take_while(|&id| id != 0).map(SnapshotId);
        let [directory_block, copy_block] = area.get_directory_blocks();
        if write.extent.first_block == copy_block {
            for id in ids.clone() {
                self.snapshots
                    .copy_writes
                    .entry(id)
                    .or_insert((after.replica.fence, write.sequence));
            }
        }
        if write.extent.first_block != directory_block {
            return;
        }
        for request in self.requests.values() {
            self.snapshots.record_unfinished_operation(&request.operation);
        }
        for id in ids {
            let create_entry = || (write.sequence, vec![Stamp::UNREADABLE; after.image.len()]);
            let (sequence, image) = self.snapshots.creations.entry(id).or_insert_with(create_entry);
            let fences = self.snapshots.creation_fences.entry(id).or_default();
            let directory = self
                .snapshots
                .creation_directories
                .entry(id)
                .or_insert_with(|| blocks.data.clone());
            if (*sequence, &*directory) != (write.sequence, &blocks.data) {
                continue;
            }
            if !fences.contains(&after.replica.fence) {
                fences.push(after.replica.fence);
            }
            if after.replica.summary.resync_epoch.is_none() {
                for (index, (known, &stored)) in image.iter_mut().zip(&after.image).enumerate() {
                    if let (Stamp::UNREADABLE, (stamp, None)) =
                        (*known, self.parent.resolve_stamp(index, stored))
                    {
                        *known = stamp;
                    }
                }
            }
        }
    }

    fn record_abort_write(&mut self, write: &Write, after: &ReplicaSnapshot) {
        let is_directory =
            |area: &SnapshotArea| area.get_directory_block() == write.extent.first_block;
        let Some(area) = after.replica.volume.snapshot_area.filter(is_directory) else { return };
        let data = match &write.content {
            Content::Data(blocks) => blocks.to_data(),
            Content::ConflictMark => return,
            _ => Bytes::from_static(&ZERO_BLOCK),
        };
        let stored = list_header_blocks(&area, &[Some(data), None]).unwrap_or_default();
        let model = &mut self.snapshots;
        for (&id, &(sequence, _)) in &model.creations {
            if !model.listed_ids.contains(&id)
                && sequence < write.sequence
                && model.group_snapshot_ids.contains(&id)
                && stored.iter().all(|&(other, _)| other != id)
            {
                model
                    .abort_writes
                    .entry(id)
                    .or_default()
                    .push((after.replica.fence, write.sequence));
            }
        }
    }

    fn follow_resets(&mut self) {
        if std::mem::replace(&mut self.snapshots.reset_count, self.resets.len()) < self.resets.len()
        {
            self.snapshots.forget_acknowledgements();
        }
    }

    fn describe_head(&self, head: &Generation) -> Head {
        let node = get_node_index(&head.members[0].node);
        let summary = self.find_intact_snapshot(node).map(|it| &it.replica.summary);
        let ids = self.snapshots.creations.keys().chain(&self.snapshots.header_ids);
        Head {
            fork: Position { generation: head.parent_id, sequence: head.start_sequence },
            epoch: head.epoch,
            owner_id: self.record.membership.owner.as_ref().map(|owner| owner.id),
            inherited: head.is_forced().then(|| ids.copied().collect()),
            is_partial: summary.map(|it| it.resync_epoch.is_some()),
        }
    }

    /// Takes every stored `record`, since an owner also executes the requests of an outdated one.
    pub fn record_snapshot_deletions(&mut self, record: &VolumeRecord) {
        for request in &record.snapshots.requests {
            if let SnapshotRequest::Delete(id) = request {
                self.snapshots.deletion_requests.insert(*id);
            }
        }
    }

    pub(super) fn record_snapshot_list(&mut self, previous: &VolumeRecord) {
        // After a restore, a promotion can repeat the epoch of an earlier one.
        let mut is_promotion =
            self.record.membership.last_forced_epoch > previous.membership.last_forced_epoch;
        if let Some(head) = &self.record.membership.head
            && !self.snapshots.heads.contains_key(&head.id)
        {
            self.snapshots.heads.insert(head.id, self.describe_head(head));
            if head.is_forced() {
                is_promotion = true;
                self.snapshots.record_discarded_writes(head.start_sequence);
            }
        }
        self.follow_resets();
        let (model, list) = (&mut self.snapshots, &self.record.snapshots);
        model.listed_ids.extend(list.published.iter().map(|snapshot| snapshot.id));
        let request_times = list.requests.iter().filter_map(|request| match *request {
            SnapshotRequest::Create { created_millis, .. } => Some(created_millis),
            _ => None,
        });
        let group_millis = list.group.as_ref().map(|it| it.created_millis);
        model.last_group_millis = group_millis.or(model.last_group_millis);
        for created_millis in request_times.chain(group_millis) {
            model
                .requests
                .entry(created_millis)
                .or_insert_with(|| (Stamp(self.request_count), self.registers.clone()));
        }
        let is_list_restored = std::mem::take(&mut model.is_list_restored);
        if is_promotion {
            // The operator has given up the history that the promoted replica lacks.
            model.forget_acknowledgements();
        } else if previous.membership.owner.is_some()
            && previous.membership.epoch == self.record.membership.epoch
            && previous.version < self.record.version
        {
            let [old, new] = [&previous.snapshots, list]
                .map(|list| BTreeSet::from_iter(list.published.iter().map(|it| it.id)));
            let acked_position = self.record.membership.acked_position.position;
            // A read-only owner may list a creation that was never acknowledged.
            let is_acknowledged = |id: &SnapshotId| {
                !list.is_provisional
                    || model.is_created_in(*id, acked_position.generation)
                        && model.creations[id].0 <= acked_position.sequence
            };
            let is_confirmation = previous.snapshots.is_provisional && !list.is_provisional;
            let added = if is_confirmation { new.clone() } else { &new - &old };
            let added = Vec::from_iter(added.into_iter().filter(is_acknowledged));
            model.required.extend(added);
            // A deletion's command returns once its request has left the record.
            let answered = previous.snapshots.requests.iter().filter_map(|request| match request {
                SnapshotRequest::Delete(id) if !list.requests.contains(request) => Some(*id),
                _ => None,
            });
            // A rebuild can repeat the last owner's epoch, and no owner has published its list.
            if !list.is_unconfirmed && !is_list_restored {
                model.deleted.extend(answered.filter(|id| !new.contains(id)));
            }
        }
        model.required.retain(|id| !model.deletion_requests.contains(id));
    }

    fn find_area(&self) -> SnapshotArea {
        self.record.volume.snapshot_area.expect("a volume with a snapshot has an area")
    }

    /// Returns whether the head's history promoted a partly resynced replica after the creation of `id`.
    pub fn must_be_damaged(&self, id: SnapshotId) -> bool {
        let mut ancestry = self.snapshots.iterate_ancestry(self.record.get_head_id());
        ancestry.any(|(_, head)| {
            head.is_partial == Some(true)
                && head.inherited.as_ref().is_some_and(|it| it.contains(&id))
        })
    }

    pub fn is_deletion_requested(&self, id: SnapshotId) -> bool {
        self.snapshots.deletion_requests.contains(&id)
    }

    fn may_be_damaged(&self, id: SnapshotId) -> bool {
        let mut ancestry = self.snapshots.iterate_ancestry(self.record.get_head_id());
        let [directory, copy] = self.find_area().get_directory_blocks();
        // A marked directory gets the record's names, also those from the replaced history.
        let is_foreign = !self.snapshots.is_created_in(id, self.record.get_head_id());
        let may_be_partial = |head: &Head| head.is_partial != Some(false) || self.has_file_damage();
        let is_affected =
            |head: &Head| head.inherited.as_ref().is_some_and(|it| is_foreign || it.contains(&id));
        ancestry.any(|(_, head)| may_be_partial(head) && is_affected(head))
            || self.may_be_lost(directory)
                && (self.may_be_lost(copy)
                    || !self.snapshots.written_blocks.contains(&copy)
                    || self.snapshots.has_empty_copy_after(id, self.record.get_head_id()))
    }

    pub fn has_pending_write(&self, block: u64) -> bool {
        let sectors = block * BLOCK_SECTORS..(block + 1) * BLOCK_SECTORS;
        self.requests.values().map(|request| &request.operation).any(|operation| {
            matches!(operation.kind, OperationKind::Write | OperationKind::WriteZeros { .. })
                && operation.sectors.start < sectors.end
                && sectors.start < operation.sectors.end
        })
    }

    pub(super) fn may_have_lost_page(&self, block: u64) -> bool {
        let area = self.find_area();
        let mut slots = 0..area.slot_count;
        slots.any(|slot| self.may_be_lost(area.get_map_block(slot, block / PAGE_BLOCKS)))
    }

    /// Returns whether the faults explain that no member can read `block` of the snapshot `id`.
    pub fn may_lose_snapshot_block(&self, id: SnapshotId, block: u64) -> bool {
        self.may_be_lost(block)
            || self.may_have_lost_page(block)
            || self.snapshots.pool_blocks.iter().any(|(&address, it)| {
                it.blocks.contains(&block)
                    && it.snapshot_ids.contains(&id)
                    && self.may_be_lost(address)
            })
    }

    /// Checks the faults that the record reports. This holds at any time.
    pub fn check_snapshot_faults(&self) -> CheckResult {
        let list = &self.record.snapshots;
        for snapshot in list.published.iter().filter(|_| !list.is_unconfirmed) {
            let id = snapshot.id;
            if list.is_damaged(snapshot) {
                ensure!(self.may_be_damaged(id), WrongSnapshot, "the intact {id:?} is damaged");
                continue;
            }
            ensure!(
                !self.must_be_damaged(id),
                WrongSnapshot,
                "{id:?} is ready, although a partly resynced replica was promoted"
            );
            for extent in list.list_lost_extents(snapshot) {
                let ends = [extent.first_block, extent.get_end() - 1];
                let is_explained =
                    ends.iter().all(|&block| self.may_lose_snapshot_block(id, block));
                ensure!(is_explained, WrongSnapshot, "no fault explains {extent:?} of {id:?}");
            }
        }
        Ok(())
    }

    /// Checks the list of a volume whose owner has published its directory.
    pub fn check_snapshot_list(&self) -> CheckResult {
        self.check_snapshot_faults()?;
        let (model, list, head) =
            (&self.snapshots, &self.record.snapshots, self.record.get_head_id());
        // A damaged snapshot is listed from its header, which may be lost or outdated.
        for snapshot in list.published.iter().filter(|it| !list.is_damaged(it)) {
            let is_created = model.is_created_in(snapshot.id, head)
                || model.has_copy_write(snapshot.id, head)
                    && self.may_be_lost(self.find_area().get_directory_block());
            ensure!(
                is_created && !model.deleted.contains(&snapshot.id),
                WrongSnapshot,
                "{snapshot:?} was deleted, or belongs to another history"
            );
        }
        let has_other_histories =
            self.record.membership.last_forced_epoch > Epoch::ZERO || self.has_reached_limit();
        for &id in &model.required {
            // Only a history that lacks the deletion can have listed it.
            let mut abort_writes = model.abort_writes.get(&id).into_iter().flatten();
            ensure!(
                list.published.iter().any(|snapshot| snapshot.id == id)
                    || has_other_histories && abort_writes.any(|&it| model.has_write(head, it))
                    || has_other_histories && !model.is_created_in(id, head)
                    || (has_other_histories || self.is_restored()) && self.may_be_damaged(id),
                WrongSnapshot,
                "{id:?} is missing, although no operator has deleted it"
            );
        }
        Ok(())
    }

    pub fn check_snapshot_read(
        &mut self,
        snapshot: &Snapshot,
        extent: Extent,
        data: &[u8],
    ) -> CheckResult {
        self.follow_resets();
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
            let request = requests.get(&snapshot.created_millis).filter(|(last, _)| {
                (Stamp(1)..=*last).contains(&actual) || actual == Stamp::PARENT
            });
            let register = request.zip(index).and_then(|((_, registers), it)| registers.get(it));
            ensure!(
                register.is_none_or(|it| !it.is_stale(actual)),
                WrongSnapshot,
                "sector {sector} of {snapshot:?} is {actual:?}, which was replaced before its request"
            );
        }
        Ok(())
    }

    /// Returns `None` if the block is not tracked, or its content is unknown.
    pub fn get_snapshot_block(&self, id: SnapshotId, block: u64) -> Option<BlockStamps> {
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
            // Stamps are unique, so without a revert only a zero sector can return to an earlier value.
            let is_valid = match found.contains(block) {
                true => {
                    before != after
                        || before.contains(&Stamp::ZERO)
                        || self.snapshots.uncertain_blocks.contains(block)
                        || new.is_some_and(|new| self.is_reverted_between(block, old, new))
                        || self.may_be_lost(block)
                        || self.may_have_lost_page(block)
                }
                false => before == after,
            };
            ensure!(is_valid, WrongSnapshot, "{old:?} to {new:?}: block {block} in {found:?}");
        }
        // A lost checksum counts as data, and each block of a lost page as changed. So does a lost
        // block that a write of zeros has covered, since the owner cannot know that it was zero.
        let is_explained = |block| {
            new.is_none() && self.has_corruption()
                || self.may_have_lost_page(block)
                || self.snapshots.overwritten_blocks.contains(block) && self.may_be_lost(block)
        };
        let unexplained = untracked.iterate_from(0).find(|&block| !is_explained(block));
        ensure!(unexplained.is_none(), WrongSnapshot, "no write has changed block {unexplained:?}");
        Ok(())
    }
}
