//! The resyncs of which this node is the target.
//!
//! Each receives the stream of new writes from its start, so its backlog only shrinks. A few at a
//! time copy blocks: the least redundant volumes first, and among those the fewest missed writes.
//! A resync belongs to the session that began it, and ends with that session.

mod comparison;
mod target;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;

use self::target::{Rank, Resync, ScanProgress};
pub use self::{comparison::encode_differing_regions, target::invalidate_streamed_headers};
use super::{Context, OwnerAddress, require};
use crate::{
    block::Extent,
    counter::Sequence,
    id::{Name, VolumeId},
    lineage::Lineage,
    message::{NodeError, Priority, Reply, ResyncPlan},
    replica::ReplicaRecord,
    store::{ReadResult, ReadToken, Store, space::ReservationPurpose},
};

/// How often every resync checks its timeouts and reports its progress.
const TICK_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Default, Hash)]
pub struct Resyncs {
    slot_count: usize,
    running: BTreeMap<VolumeId, Resync>,
    /// The progress of the last cancelled attempt of each damaged replica.
    interrupted_scans: BTreeMap<VolumeId, ScanProgress>,
    /// The resyncs that have an input to handle.
    pending_volumes: BTreeSet<VolumeId>,
    /// The resyncs that may have an operation to start.
    ready_volumes: BTreeSet<(Rank, VolumeId)>,
    next_tick: Duration,
}

impl Resyncs {
    pub fn new(slot_count: usize) -> Self {
        Self { slot_count, ..Self::default() }
    }

    fn list_copying(&self) -> impl Iterator<Item = &Resync> {
        self.running.values().filter(|resync| !resync.is_copied())
    }

    pub fn count_copying(&self) -> usize {
        self.list_copying().filter(|resync| resync.has_started()).count()
    }

    pub fn count_queued(&self) -> usize {
        self.list_copying().filter(|resync| !resync.has_started()).count()
    }

    pub fn count_remaining_bytes(&self) -> u64 {
        self.list_copying().map(|resync| resync.get_progress().get_remaining_bytes()).sum()
    }

    pub fn is_running(&self, volume: VolumeId) -> bool {
        self.running.contains_key(&volume)
    }

    pub fn begin_resync(
        &mut self,
        context: &mut Context<impl Store>,
        owner: OwnerAddress,
        plan: ResyncPlan,
    ) -> Result<(), NodeError> {
        require(!self.is_running(owner.volume), "the replica must not be in a resync")?;
        let scan_progress = self.interrupted_scans.get(&owner.volume).cloned().unwrap_or_default();
        self.running.insert(owner.volume, Resync::begin(context, owner, plan, scan_progress)?);
        self.interrupted_scans.remove(&owner.volume);
        Ok(())
    }

    pub fn finish_resync(
        &mut self,
        context: &mut Context<impl Store>,
        volume: VolumeId,
        lineage: Lineage,
        acked_sequence: Sequence,
    ) -> Result<(), NodeError> {
        let is_copied = self.running.get(&volume).is_some_and(Resync::is_copied);
        require(is_copied && lineage.is_authentic(), "the copy and the lineage must be complete")?;
        let resync = self.remove_resync(volume).expect("the resync is running");
        resync.adopt_position(context, lineage, acked_sequence);
        Ok(())
    }

    pub fn cancel_resync(&mut self, context: &mut Context<impl Store>, volume: VolumeId) {
        if let Some(resync) = self.remove_resync(volume) {
            self.interrupted_scans.insert(volume, resync.save_scan_progress());
            self.interrupted_scans.retain(|&volume, _| {
                context.store.get_replica(volume).is_some_and(|it| it.summary.is_damaged)
            });
            resync.return_permits(&mut context.scheduler);
            for purpose in ReservationPurpose::INSTALLS {
                context.store.cancel_reservation(volume, purpose);
            }
        }
    }

    fn remove_resync(&mut self, volume: VolumeId) -> Option<Resync> {
        let resync = self.running.remove(&volume)?;
        self.pending_volumes.remove(&volume);
        self.ready_volumes.remove(&(resync.get_rank(), volume));
        Some(resync)
    }

    /// Returns the resync of `volume`, and makes the next `advance_resyncs` advance it.
    fn wake_resync(&mut self, volume: VolumeId) -> Option<&mut Resync> {
        self.running.get_mut(&volume).inspect(|_| _ = self.pending_volumes.insert(volume))
    }

    pub fn set_priority(&mut self, volume: VolumeId, priority: Priority) {
        if let Some(resync) = self.wake_resync(volume) {
            let rank = resync.get_rank();
            resync.set_priority(priority);
            self.ready_volumes.remove(&(rank, volume));
        }
    }

    /// Appends `record`, which is an owner's write to `extent`.
    pub fn append_write(
        &mut self,
        context: &mut Context<impl Store>,
        volume: VolumeId,
        extent: Extent,
        record: ReplicaRecord,
    ) {
        match self.running.get_mut(&volume) {
            Some(resync) => resync.append_write(context, extent, record),
            None => context.store.append_record(volume, record),
        }
    }

    pub fn install_repairs(
        &mut self,
        context: &mut Context<impl Store>,
        volume: VolumeId,
        repairs: Vec<(u64, Bytes)>,
    ) -> Result<(), NodeError> {
        require(self.is_running(volume), "the replica must be in a resync")?;
        self.wake_resync(volume).expect("the resync is running").install_repairs(context, repairs)
    }

    pub fn handle_peer_reply(
        &mut self,
        context: &mut Context<impl Store>,
        node: &Name,
        reply: Reply,
    ) {
        if let Reply::Peer { volume, id, sequence, body } = reply
            && let Some(resync) = self.wake_resync(volume)
        {
            resync.handle_peer_reply(context, node, id, sequence, body);
        }
    }

    pub fn handle_link_failure(&mut self, context: &mut Context<impl Store>, node: &Name) {
        self.running.values_mut().for_each(|resync| resync.handle_link_failure(context, node));
        self.pending_volumes.extend(self.running.keys());
    }

    /// Ignores the result of a read whose resync has ended.
    pub fn finish_read(
        &mut self,
        context: &mut Context<impl Store>,
        token: ReadToken,
        result: ReadResult,
    ) {
        if let Some((&volume, resync)) =
            self.running.iter_mut().find(|(_, resync)| resync.has_token(token))
        {
            resync.finish_read(context, token, result);
            self.pending_volumes.insert(volume);
        }
    }

    /// Returns the resyncs that have failed. The caller must end their sessions.
    pub fn advance_resyncs(
        &mut self,
        context: &mut Context<impl Store>,
    ) -> Vec<(VolumeId, NodeError)> {
        let mut failures = Vec::new();
        if self.list_copying().next().is_none() {
            return failures;
        }
        let is_tick = context.get_time() >= self.next_tick;
        if is_tick {
            self.next_tick = context.get_time() + TICK_INTERVAL;
            self.pending_volumes.extend(self.running.keys());
        }
        context.schedule_advance(self.next_tick);
        self.pending_volumes.retain(|&volume| {
            let resync = self.running.get_mut(&volume).expect("a pending resync is running");
            if let Err(error) = resync.advance(context, is_tick) {
                failures.push((volume, error));
            }
            self.ready_volumes.insert((resync.get_rank(), volume));
            resync.is_waiting_for_store()
        });
        failures
    }

    /// Gives each permit to the least busy of the first resyncs, so that a slow source delays only
    /// its own volume.
    pub fn start_operations(&mut self, context: &mut Context<impl Store>) {
        if !self.ready_volumes.is_empty() {
            let bytes = context.store.count_unfinished_install_bytes();
            context.scheduler.set_unfinished_install_bytes(bytes);
        }
        while let Some(&((priority, ..), _)) = self.ready_volumes.first()
            && context.store.has_background_capacity()
        {
            let candidates = self.ready_volumes.iter().take_while(|(rank, _)| rank.0 == priority);
            let least_busy = candidates
                .take(self.slot_count)
                .min_by_key(|(_, volume)| self.running[volume].count_pulls());
            let (rank, volume) = *least_busy.expect("resync_slot_count is positive");
            let resync = self.running.get_mut(&volume).expect("a ready resync is running");
            if !resync.has_operation() {
                self.ready_volumes.remove(&(rank, volume));
            } else if !resync.start_operation(context) {
                return;
            }
        }
    }
}
