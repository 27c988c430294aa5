//! What the parts of a node share: the store, the clock, the scheduler and the outgoing messages.
//!
//! Invariant: a `DurableAction` runs only when every record appended before it is durable.

use std::{collections::VecDeque, time::Duration};

use super::{
    ConnectionId, DiscardedWrites, NodeAction, NodeStatistics, interface::SaveRequester,
    scheduler::Scheduler,
};
use crate::{
    block::{BlockHasher, Extent},
    counter::Sequence,
    id::{Incarnation, Name, VolumeId},
    lineage::Member,
    message::{NodeError, OwnerReply, Reply, Request, SessionId},
    replica::{Replica, ReplicaRecord},
    snapshot::DAMAGE_MARKER,
    store::{LogIndex, ReadToken, Store, StoreHealth},
};

/// The destination of a session's replies.
#[derive(Clone, Copy, PartialEq, Hash)]
pub struct OwnerAddress {
    pub volume: VolumeId,
    pub session: SessionId,
    pub connection: ConnectionId,
}

impl OwnerAddress {
    fn build_reply(self, body: OwnerReply) -> Reply {
        Reply::Owner { volume: self.volume, session: self.session, body }
    }
}

/// What to do once the records appended so far are durable.
#[derive(Clone, Hash)]
pub enum DurableAction {
    ConfirmWrite {
        owner: OwnerAddress,
        sequence: Sequence,
        start_time: Duration,
        /// The write carried no latency of its owner that includes this node's.
        is_timed: bool,
    },
    SendReply(ConnectionId, Box<Reply>),
}

#[derive(Clone, Hash)]
pub struct Context<S> {
    pub store: S,
    pub scheduler: Scheduler,
    pub statistics: NodeStatistics,
    pub name: Name,
    incarnation: Incarnation,
    now: Duration,
    deadline: Option<Duration>,
    actions: VecDeque<NodeAction>,
    discarded_writes: VecDeque<DiscardedWrites>,
    /// Numbers replica instances, peer requests and reads.
    next_serial: u64,
    /// Ordered by index.
    awaiting_durability: VecDeque<(LogIndex, DurableAction)>,
}

impl<S: Store> Context<S> {
    pub fn new(name: Name, incarnation: Incarnation, store: S, scheduler: Scheduler) -> Self {
        Self {
            store,
            scheduler,
            statistics: NodeStatistics::default(),
            name,
            incarnation,
            now: Duration::ZERO,
            deadline: None,
            actions: VecDeque::new(),
            discarded_writes: VecDeque::new(),
            next_serial: 0,
            awaiting_durability: VecDeque::new(),
        }
    }

    pub fn get_time(&self) -> Duration {
        self.now
    }

    pub fn advance_time(&mut self, now: Duration) {
        self.now = self.now.max(now);
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.deadline
    }

    pub fn clear_deadline(&mut self) {
        self.deadline = None;
    }

    pub fn schedule_advance(&mut self, deadline: Duration) {
        self.deadline = Some(self.deadline.map_or(deadline, |earlier| earlier.min(deadline)));
    }

    pub fn check_disk(&self) -> Result<(), NodeError> {
        match self.store.get_health() {
            StoreHealth::Failed(cause) => Err(NodeError::DiskFailed(cause.clone())),
            _ => Ok(()),
        }
    }

    pub fn check_space(&self) -> Result<(), NodeError> {
        match self.store.get_health() {
            StoreHealth::Full => Err(NodeError::DiskFull),
            _ => Ok(()),
        }
    }

    pub fn get_replica(&self, volume: VolumeId) -> Result<&Replica, NodeError> {
        self.store.get_replica(volume).ok_or(NodeError::NoSuchReplica)
    }

    pub fn get_member(&self, replica: &Replica) -> Member {
        Member {
            node: self.name.clone(),
            disk_id: self.store.get_disk_id(),
            incarnation: self.incarnation,
            instance: replica.summary.instance,
        }
    }

    /// Appends the prepared entry, which is committed, to the lineage.
    ///
    /// A promotion makes a partly resynced replica intact, but its snapshots mix blocks of different
    /// positions. The mark precedes that in the log, so the new history never exists without it.
    pub fn activate_generation(&mut self, volume: VolumeId) -> Result<(), NodeError> {
        let Replica { volume: descriptor, summary, .. } = self.get_replica(volume)?;
        let is_forced = summary.prepared.as_ref().is_some_and(|entry| entry.is_forced());
        if let Some(area) = descriptor.snapshot_area
            && is_forced
            && summary.resync_epoch.is_some()
        {
            let (hasher, indexes) =
                (BlockHasher::new(descriptor.checksum_key), area.get_directory_blocks());
            let build_block =
                |it| (hasher.compute_checksum(it, &DAMAGE_MARKER), &DAMAGE_MARKER[..]);
            let blocks = indexes.into_iter().map(build_block).collect();
            let extents = Extent::merge_blocks(indexes);
            self.store.append_record(volume, ReplicaRecord::Install { extents, blocks });
        }
        self.store.append_record(volume, ReplicaRecord::Activate);
        Ok(())
    }

    pub fn allocate_serial(&mut self) -> u64 {
        self.next_serial += 1;
        self.incarnation.0.wrapping_add(self.next_serial)
    }

    pub fn allocate_read_token(&mut self) -> ReadToken {
        self.next_serial += 1;
        ReadToken(self.next_serial)
    }

    pub fn send_request(&mut self, node: Name, request: Request) {
        self.actions.push_back(NodeAction::Send { node, request });
    }

    pub fn send_reply(&mut self, connection: ConnectionId, reply: Reply) {
        self.actions.push_back(NodeAction::Reply { connection, reply });
    }

    pub fn reply_to_owner(&mut self, owner: OwnerAddress, body: OwnerReply) {
        self.send_reply(owner.connection, owner.build_reply(body));
    }

    pub fn reply_when_durable(&mut self, owner: OwnerAddress, body: OwnerReply) {
        let reply = Box::new(owner.build_reply(body));
        self.await_durability(DurableAction::SendReply(owner.connection, reply));
    }

    /// Sends a reply that has waited for a commit, unless it answers a read of a replica whose resync
    /// or quarantine has begun meanwhile. The owner has abandoned that read.
    pub fn send_delayed_reply(&mut self, connection: ConnectionId, reply: Reply) {
        if let Reply::Owner { volume, body: OwnerReply::Read { .. }, .. } = reply
            && self.store.get_replica(volume).is_some_and(|it| !it.summary.is_intact())
        {
            return;
        }
        self.send_reply(connection, reply);
    }

    /// Has the retained writes past `fork_sequence` saved, if there are any.
    pub fn save_retained_writes(
        &mut self,
        connection: ConnectionId,
        requester: SaveRequester,
        volume: VolumeId,
        fork_sequence: Sequence,
    ) -> Result<(), NodeError> {
        let replica = self.get_replica(volume)?;
        let (position, resync_epoch) =
            (replica.summary.get_position(), replica.summary.resync_epoch);
        let retained = replica.retained_writes.iter();
        let writes: Vec<_> =
            retained.filter(|write| write.sequence > fork_sequence).cloned().collect();
        if !writes.is_empty() {
            let writes =
                DiscardedWrites { connection, volume, requester, position, resync_epoch, writes };
            self.discarded_writes.push_back(writes);
        } else {
            self.send_reply(connection, requester.build_reply(volume, Ok(None)));
        }
        Ok(())
    }

    pub fn poll_discarded_writes(&mut self) -> Option<DiscardedWrites> {
        self.discarded_writes.pop_front()
    }

    pub fn poll_action(&mut self) -> Option<NodeAction> {
        self.actions.pop_front()
    }

    pub fn await_durability(&mut self, action: DurableAction) {
        self.store.limit_deferral();
        self.awaiting_durability.push_back((self.store.get_appended_index(), action));
    }

    pub fn has_durable_action(&self) -> bool {
        let durable_index = self.store.get_durable_index();
        self.awaiting_durability.front().is_some_and(|&(index, _)| index <= durable_index)
    }

    pub fn poll_durable_action(&mut self) -> Option<DurableAction> {
        let is_durable = self.has_durable_action();
        self.awaiting_durability.pop_front_if(|_| is_durable).map(|(_, action)| action)
    }

    /// Returns whether an owner's write waits for the disk.
    pub fn has_unconfirmed_write(&self) -> bool {
        let is_write = |entry: &_| matches!(entry, &(_, DurableAction::ConfirmWrite { .. }));
        self.awaiting_durability.iter().any(is_write)
    }
}
