//! A `Store` whose changes are durable at once. A crash before a sync is then the same as a crash
//! before the request arrived, which the search also explores.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use bytes::Bytes;
use mirrorvol_core::{
    bitmap::BlockSet,
    block::{BlockHasher, Blocks, Checksum, Extent, ZERO_BLOCK, iterate_blocks},
    digest::{DigestLevel, PAGE_ENTRIES, Page, to_comparable_digest},
    id::{DiskId, VolumeId},
    replica::{Content, Replica, ReplicaRecord, Write},
    store::{LogIndex, ReadResult, ReadToken, Store, StoreHealth, space::ReservationPurpose},
};

use crate::{content::Layout, oracle::ReplicaSnapshot};

/// Holds at most one replica.
#[derive(Clone, Hash)]
pub struct MemoryStore {
    disk_id: DiskId,
    replica: Option<Replica>,
    blocks: BTreeMap<u64, (Checksum, Bytes)>,
    reads: VecDeque<(ReadToken, ReadResult)>,
}

impl MemoryStore {
    pub fn new(disk_id: DiskId) -> Self {
        Self { disk_id, replica: None, blocks: BTreeMap::new(), reads: VecDeque::new() }
    }

    pub fn create_snapshot(&self, layout: &Layout) -> Option<ReplicaSnapshot> {
        let (extents, mut image) = (layout.list_extents(u64::MAX), layout.create_image());
        layout.store_blocks(&mut image, iterate_blocks(&extents), &self.load_blocks(&extents));
        self.replica.clone().map(|replica| ReplicaSnapshot { replica, image })
    }

    fn load_blocks(&self, extents: &[Extent]) -> Blocks {
        let load_block = |block| match self.blocks.get(&block) {
            Some((checksum, data)) => (*checksum, &data[..]),
            None => (Checksum::ZERO, &ZERO_BLOCK[..]),
        };
        iterate_blocks(extents).map(load_block).collect()
    }

    fn compute_digest(&self, level: DigestLevel, index: u64) -> Checksum {
        let first_block = index * level.get_block_count();
        if self.blocks.range(first_block..first_block + level.get_block_count()).next().is_none() {
            return Checksum::ZERO;
        }
        let mut page = Page::ZERO;
        for (offset, child) in (0..PAGE_ENTRIES).zip(index * PAGE_ENTRIES as u64..) {
            let entry = match level {
                DigestLevel::Region => self.blocks.get(&child).map_or(Checksum::ZERO, |it| it.0),
                DigestLevel::Group => self.compute_digest(DigestLevel::Region, child),
            };
            page.set_entry(offset, entry);
        }
        let volume = self.replica.as_ref().expect("blocks belong to a replica").volume;
        page.compute_digest(&BlockHasher::new(volume.checksum_key), level)
    }

    fn store_blocks(&mut self, extents: &[Extent], blocks: &Blocks) {
        for (block, (checksum, data)) in iterate_blocks(extents).zip(blocks.iter()) {
            match checksum {
                Checksum::ZERO => self.blocks.remove(&block),
                _ => self.blocks.insert(block, (checksum, blocks.data.slice_ref(data))),
            };
        }
    }
}

impl Store for MemoryStore {
    fn get_disk_id(&self) -> DiskId {
        self.disk_id
    }

    fn get_health(&self) -> &StoreHealth {
        &StoreHealth::Ready
    }

    fn has_capacity(&self) -> bool {
        true
    }

    fn has_background_capacity(&self) -> bool {
        true
    }

    fn get_completion_count(&self) -> u64 {
        0
    }

    fn has_exact_digests(&self, _: VolumeId) -> bool {
        true
    }

    fn has_log_space(&self) -> bool {
        true
    }

    fn is_space_low(&self) -> bool {
        false
    }

    fn is_space_exhausted(&self) -> bool {
        false
    }

    fn can_store_write(&self, _: VolumeId, _: &Write) -> bool {
        true
    }

    fn poll_reservation(
        &mut self,
        _: VolumeId,
        _: ReservationPurpose,
        extents: &[Extent],
        _: &BlockSet,
    ) -> Option<Vec<bool>> {
        Some(vec![true; extents.len()])
    }

    fn cancel_reservation(&mut self, _: VolumeId, _: ReservationPurpose) {}

    fn get_replica(&self, _: VolumeId) -> Option<&Replica> {
        self.replica.as_ref()
    }

    fn get_used_bytes(&self, _: VolumeId) -> u64 {
        (self.blocks.len() * ZERO_BLOCK.len()) as u64
    }

    fn list_replicas(&self) -> impl Iterator<Item = &Replica> {
        self.replica.iter()
    }

    fn create_replica(&mut self, replica: Replica) {
        self.replica = Some(replica);
    }

    fn delete_replica(&mut self, _: VolumeId) {
        *self = Self::new(self.disk_id);
    }

    fn append_record(&mut self, _: VolumeId, record: ReplicaRecord) {
        self.replica.as_mut().expect("records belong to a replica").apply_record(&record);
        match &record {
            ReplicaRecord::Write { write, .. } => match &write.content {
                Content::Data(blocks) => self.store_blocks(&[write.extent], blocks),
                Content::ConflictMark => unreachable!("the search has no conflicting copies"),
                Content::Zeros { .. } => {
                    self.blocks.retain(|block, _| !write.extent.to_range().contains(block))
                }
            },
            ReplicaRecord::Install { extents, blocks } => self.store_blocks(extents, blocks),
            _ => {}
        }
    }

    fn limit_deferral(&mut self) {}

    fn get_appended_index(&self) -> LogIndex {
        LogIndex(0)
    }

    fn get_durable_index(&self) -> LogIndex {
        LogIndex(0)
    }

    fn read_blocks(&mut self, token: ReadToken, volume: VolumeId, extents: &[Extent]) {
        self.read_sample(token, volume, extents, &[]);
    }

    fn read_sample(
        &mut self,
        token: ReadToken,
        _: VolumeId,
        extents: &[Extent],
        checksum_extents: &[Extent],
    ) {
        let (blocks, corrupt_blocks) = (self.load_blocks(extents), Vec::new());
        let other_checksums = self.load_blocks(checksum_extents).checksums;
        self.reads.push_back((
            token,
            ReadResult::Blocks { blocks, corrupt_blocks, has_read_error: false, other_checksums },
        ));
    }

    fn read_checksums(&mut self, token: ReadToken, _: VolumeId, extents: &[Extent]) {
        self.reads.push_back((token, ReadResult::Checksums(self.load_blocks(extents).checksums)));
    }

    fn read_digests(
        &mut self,
        token: ReadToken,
        _: VolumeId,
        level: DigestLevel,
        indexes: Range<u64>,
    ) {
        let digests =
            indexes.map(|index| to_comparable_digest(self.compute_digest(level, index))).collect();
        self.reads.push_back((token, ReadResult::Checksums(digests)));
    }

    fn find_data(&mut self, token: ReadToken, _: VolumeId, first_block: u64) {
        self.reads.push_back((token, ReadResult::NextData(first_block)));
    }

    fn poll_read(&mut self) -> Option<(ReadToken, ReadResult)> {
        self.reads.pop_front()
    }
}
