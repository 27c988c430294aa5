//! A `Store` that reports every change to the oracle.

use std::hash::{Hash, Hasher};

use std::ops::Range;

use mirrorvol_core::{
    bitmap::BlockSet,
    block::Extent,
    digest::DigestLevel,
    id::{DiskId, VolumeId},
    replica::{Replica, ReplicaRecord, Write},
    store::{LogIndex, ReadResult, ReadToken, Store, StoreHealth, space::ReservationPurpose},
};

#[derive(Clone, Debug)]
pub struct StoreChange {
    pub volume: VolumeId,
    pub index: LogIndex,
    /// `None` for a creation or a deletion.
    pub record: Option<ReplicaRecord>,
    /// The state after the change.
    pub replica: Option<Replica>,
}

#[derive(Clone, Debug)]
pub struct ObservedStore<S> {
    pub inner: S,
    pub changes: Vec<StoreChange>,
}

/// Omits `changes`, which the driver drains after each step.
impl<S: Hash> Hash for ObservedStore<S> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.inner.hash(hasher);
    }
}

impl<S: Store> ObservedStore<S> {
    pub fn new(inner: S) -> Self {
        Self { inner, changes: Vec::new() }
    }

    fn record_change(&mut self, volume: VolumeId, record: Option<ReplicaRecord>) {
        let index = self.inner.get_appended_index();
        let replica = self.inner.get_replica(volume).cloned();
        self.changes.push(StoreChange { volume, index, record, replica });
    }
}

impl<S: Store> Store for ObservedStore<S> {
    fn get_disk_id(&self) -> DiskId {
        self.inner.get_disk_id()
    }

    fn get_health(&self) -> &StoreHealth {
        self.inner.get_health()
    }

    fn has_capacity(&self) -> bool {
        self.inner.has_capacity()
    }

    fn has_background_capacity(&self) -> bool {
        self.inner.has_background_capacity()
    }

    fn poll_install_durability(&mut self, volume: VolumeId) -> bool {
        self.inner.poll_install_durability(volume)
    }

    fn count_unfinished_install_bytes(&self) -> u64 {
        self.inner.count_unfinished_install_bytes()
    }

    fn defer_checkpoints(&mut self) {
        self.inner.defer_checkpoints();
    }

    fn get_completion_count(&self) -> u64 {
        self.inner.get_completion_count()
    }

    fn has_exact_digests(&self, volume: VolumeId) -> bool {
        self.inner.has_exact_digests(volume)
    }

    fn is_replacing_damaged_files(&self) -> bool {
        self.inner.is_replacing_damaged_files()
    }

    fn has_log_space(&self) -> bool {
        self.inner.has_log_space()
    }

    fn is_space_low(&self) -> bool {
        self.inner.is_space_low()
    }

    fn is_space_exhausted(&self) -> bool {
        self.inner.is_space_exhausted()
    }

    fn can_store_write(&self, volume: VolumeId, write: &Write) -> bool {
        self.inner.can_store_write(volume, write)
    }

    fn poll_reservation(
        &mut self,
        volume: VolumeId,
        purpose: ReservationPurpose,
        extents: &[Extent],
        zero_blocks: &BlockSet,
    ) -> Option<Vec<bool>> {
        self.inner.poll_reservation(volume, purpose, extents, zero_blocks)
    }

    fn cancel_reservation(&mut self, volume: VolumeId, purpose: ReservationPurpose) {
        self.inner.cancel_reservation(volume, purpose);
    }

    fn get_replica(&self, volume: VolumeId) -> Option<&Replica> {
        self.inner.get_replica(volume)
    }

    fn get_used_bytes(&self, volume: VolumeId) -> u64 {
        self.inner.get_used_bytes(volume)
    }

    fn list_replicas(&self) -> impl Iterator<Item = &Replica> {
        self.inner.list_replicas()
    }

    fn create_replica(&mut self, replica: Replica) {
        let volume = replica.volume.id;
        self.inner.create_replica(replica);
        self.record_change(volume, None);
    }

    fn delete_replica(&mut self, volume: VolumeId) {
        self.inner.delete_replica(volume);
        self.record_change(volume, None);
    }

    fn append_record(&mut self, volume: VolumeId, record: ReplicaRecord) {
        self.inner.append_record(volume, record.clone());
        self.record_change(volume, Some(record));
    }

    fn limit_deferral(&mut self) {
        self.inner.limit_deferral();
    }

    fn get_appended_index(&self) -> LogIndex {
        self.inner.get_appended_index()
    }

    fn get_durable_index(&self) -> LogIndex {
        self.inner.get_durable_index()
    }

    fn read_blocks(&mut self, token: ReadToken, volume: VolumeId, extents: &[Extent]) {
        self.inner.read_blocks(token, volume, extents);
    }

    fn read_sample(
        &mut self,
        token: ReadToken,
        volume: VolumeId,
        extents: &[Extent],
        checksum_extents: &[Extent],
    ) {
        self.inner.read_sample(token, volume, extents, checksum_extents);
    }

    fn verify_blocks(&mut self, token: ReadToken, volume: VolumeId, extents: &[Extent]) {
        self.inner.verify_blocks(token, volume, extents);
    }

    fn read_checksums(&mut self, token: ReadToken, volume: VolumeId, extents: &[Extent]) {
        self.inner.read_checksums(token, volume, extents);
    }

    fn read_digests(
        &mut self,
        token: ReadToken,
        volume: VolumeId,
        level: DigestLevel,
        indexes: Range<u64>,
    ) {
        self.inner.read_digests(token, volume, level, indexes);
    }

    fn find_data(&mut self, token: ReadToken, volume: VolumeId, first_block: u64) {
        self.inner.find_data(token, volume, first_block);
    }

    fn poll_read(&mut self) -> Option<(ReadToken, ReadResult)> {
        self.inner.poll_read()
    }
}
