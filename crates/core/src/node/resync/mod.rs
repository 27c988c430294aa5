//! The resyncs of which this node is the target.
//!
//! A resync belongs to the session that began it, and ends with that session.

mod admission;
mod comparison;
mod target;

use std::collections::BTreeMap;

use bytes::Bytes;

pub use self::comparison::encode_differing_regions;
use self::{
    admission::{Admission, Rank},
    target::Resync,
};
use super::{Context, OwnerAddress, require};
use crate::{
    block::Extent,
    id::{Name, VolumeId},
    lineage::Lineage,
    message::{NodeError, Priority, Reply, ResyncPlan},
    store::{ReadResult, ReadToken, Store, space::ReservationPurpose},
};

#[derive(Clone, Hash)]
pub struct Resyncs {
    running: BTreeMap<VolumeId, Resync>,
    admission: Admission,
    /// Counts the started operations. It selects the resync that is offered the next permit.
    operation_count: usize,
}

impl Resyncs {
    pub fn new(slot_count: usize) -> Self {
        Self { running: BTreeMap::new(), admission: Admission::new(slot_count), operation_count: 0 }
    }

    fn list_copying(&self) -> impl Iterator<Item = (&VolumeId, &Resync)> {
        self.running.iter().filter(|(_, resync)| !resync.is_copied())
    }

    pub fn count_copying(&self) -> usize {
        self.list_copying().count()
    }

    pub fn count_queued(&self) -> usize {
        self.admission.count_requests()
    }

    pub fn count_remaining_regions(&self) -> u64 {
        self.list_copying().map(|(_, resync)| resync.count_remaining_regions()).sum()
    }

    pub fn is_running(&self, volume: VolumeId) -> bool {
        self.running.contains_key(&volume)
    }

    pub fn request_admission(&mut self, owner: OwnerAddress, rank: Rank) {
        self.admission.add_request(owner, rank);
    }

    pub fn admit_requests(&mut self, context: &mut Context<impl Store>) {
        self.admission.admit_requests(context, self.count_copying());
    }

    pub fn begin_resync(
        &mut self,
        context: &mut Context<impl Store>,
        owner: OwnerAddress,
        plan: ResyncPlan,
    ) -> Result<(), NodeError> {
        require(!self.is_running(owner.volume), "the replica must not be in a resync")?;
        self.running.insert(owner.volume, Resync::begin(context, owner, plan)?);
        self.admission.remove_volume(owner.volume);
        Ok(())
    }

    pub fn finish_resync(
        &mut self,
        context: &mut Context<impl Store>,
        volume: VolumeId,
        lineage: Lineage,
        acked_sequence: u64,
    ) -> Result<(), NodeError> {
        let is_copied = self.running.get(&volume).is_some_and(Resync::is_copied);
        require(is_copied && lineage.is_authentic(), "the copy and the lineage must be complete")?;
        let resync = self.running.remove(&volume).expect("the resync is running");
        resync.adopt_position(context, lineage, acked_sequence);
        Ok(())
    }

    /// Ends the resync of `volume`, or its wait for admission.
    pub fn cancel_resync(&mut self, context: &mut Context<impl Store>, volume: VolumeId) {
        self.admission.remove_volume(volume);
        if let Some(resync) = self.running.remove(&volume) {
            resync.return_permits(&mut context.scheduler);
            context.store.cancel_reservation(volume, ReservationPurpose::Install);
        }
    }

    pub fn set_priority(&mut self, volume: VolumeId, priority: Priority) {
        if let Some(resync) = self.running.get_mut(&volume) {
            resync.set_priority(priority);
        }
    }

    pub fn note_write(&mut self, volume: VolumeId, extent: Extent) {
        if let Some(resync) = self.running.get_mut(&volume) {
            resync.note_write(extent);
        }
    }

    pub fn install_repairs(
        &mut self,
        context: &mut Context<impl Store>,
        volume: VolumeId,
        repairs: Vec<(u64, Bytes)>,
    ) -> Result<(), NodeError> {
        require(self.is_running(volume), "the replica must be in a resync")?;
        self.running
            .get_mut(&volume)
            .expect("the resync is running")
            .install_repairs(context, repairs)
    }

    pub fn handle_peer_reply(
        &mut self,
        context: &mut Context<impl Store>,
        node: &Name,
        reply: Reply,
    ) {
        if let Reply::Peer { volume, id, sequence, body } = reply
            && let Some(resync) = self.running.get_mut(&volume)
        {
            resync.handle_peer_reply(context, node, id, sequence, body);
        }
    }

    pub fn handle_link_failure(&mut self, context: &mut Context<impl Store>, node: &Name) {
        self.running.values_mut().for_each(|resync| resync.handle_link_failure(context, node));
    }

    /// Ignores the result of a read whose resync has ended.
    pub fn finish_read(
        &mut self,
        context: &mut Context<impl Store>,
        token: ReadToken,
        result: ReadResult,
    ) {
        if let Some(resync) = self.running.values_mut().find(|resync| resync.has_token(token)) {
            resync.finish_read(context, token, result);
        }
    }

    /// Returns the resyncs that have failed. The caller must end their sessions.
    pub fn advance_resyncs(
        &mut self,
        context: &mut Context<impl Store>,
    ) -> Vec<(VolumeId, NodeError)> {
        let copying = self.running.iter_mut().filter(|(_, resync)| !resync.is_copied());
        let failures = copying.filter_map(|(&volume, resync)| {
            resync.advance(context).err().map(|error| (volume, error))
        });
        failures.collect()
    }

    /// Offers the scheduler's permits to the resyncs in round-robin order.
    pub fn start_operations(&mut self, context: &mut Context<impl Store>) {
        let mut copying: Vec<_> =
            self.running.iter_mut().filter(|(_, resync)| !resync.is_copied()).collect();
        let rotation = self.operation_count % copying.len().max(1);
        copying.rotate_left(rotation);
        while !copying.is_empty() && context.store.has_background_capacity() {
            copying.retain_mut(|(_, resync)| resync.start_operation(context));
            self.operation_count += copying.len();
        }
    }
}
