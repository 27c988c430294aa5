//! One state of the search, and its transitions.

use std::time::Duration;

use mirrorvol_core::{
    bitmap::REGION_BLOCKS,
    block::BLOCK_BYTES,
    coordinator::CoordinatorConfig,
    id::DiskId,
    lineage::WriteQuorum,
    message::{OwnerRequest, Request},
    node::{NodeConfig, Pacing},
    rebuild::RebuildRefusal,
    record::{Availability, OwnerKind, REPLICA_COUNT, StoredRecord},
    witness::{PendingDecisions, WitnessCheck},
};
use mirrorvol_policy::assessment::is_marked_outdated;

use super::{Bounds, Start, memory_store::MemoryStore};
use crate::{
    cluster::{Call, Channel, Cluster, ClusterConfig, Connection, Message, Process, create_record},
    content::Layout,
    descriptions::describe_record,
    naming::{HostIndex, NodeIndex, get_host_name},
    oracle::{DataLoss, Operation, OperationKind},
    simulation::switch_quorum,
    trace::Trace,
    violation::{CheckResult, fail},
};

const HOST_COUNT: usize = 4;
/// Exceeds every timeout and reconnection delay.
const TIME_STEP: Duration = Duration::from_secs(3);
const MAX_RECOVERY_ROUNDS: usize = 6;
/// The failure detector needs one tick to note a replica's progress, and one to find it unchanged.
const TICKS_PER_TIME_STEP: u32 = 2;

#[derive(Clone, Copy, Debug)]
pub enum Transition {
    /// Delivers a message and, unless earlier replies are in transit, the reply to it.
    Deliver(Channel),
    /// Delivers a request and leaves the reply in transit.
    DelayReply(Channel),
    Write(HostIndex),
    Read(HostIndex),
    /// A new owner displaces the present one, which keeps running.
    TakeOver,
    ReplaceOwner,
    ForcePromote(NodeIndex),
    /// The operator chooses the other write quorum, and the newest owner learns of it.
    SwitchQuorum,
    Release(HostIndex),
    RestartNode(NodeIndex),
    WipeNode(NodeIndex),
    /// Restores the disk as it was before the last write of the start state.
    RollBackNode(NodeIndex),
    RestoreRecord,
    RebuildRecord,
    BreakConnection(Connection),
    /// The caller gets an unknown outcome. The request can still take effect.
    TimeOutCall(Call),
    /// All timers of the owner expire.
    AdvanceTime(HostIndex),
}

#[derive(Clone, Hash)]
pub struct State {
    pub cluster: Cluster<MemoryStore>,
    /// What may still happen.
    budget: Bounds,
    newest_host: HostIndex,
}

pub struct Backups {
    /// The disks of the start state, before its last write.
    disks: Vec<MemoryStore>,
    record: StoredRecord,
}

impl State {
    pub fn create(bounds: Bounds) -> CheckResult<(Self, Backups)> {
        let timeout = Duration::from_millis(1);
        let mut record = create_record(0, (REGION_BLOCKS + 1) * BLOCK_BYTES as u64, 2, &[0, 1, 2]);
        if bounds.majority {
            record.specification.write_quorum = WriteQuorum::Majority;
        }
        let cluster = Cluster::new(ClusterConfig {
            node_count: REPLICA_COUNT,
            volumes: vec![(record, Layout::new([0, REGION_BLOCKS]))],
            hosts: vec![(OwnerKind::Gateway, 0); HOST_COUNT],
            coordinator: CoordinatorConfig {
                io_timeout: Duration::from_secs(3600),
                eject_timeout: timeout,
                takeover_timeout: timeout,
                acked_position_interval: Duration::from_secs(3600),
                ..CoordinatorConfig::default()
            },
            node: NodeConfig {
                pacing: Pacing::FixedRate { bytes_per_second: u64::MAX },
                resync_slot_count: 1,
                ..NodeConfig::default()
            },
        });
        let mut state = Self { cluster, budget: bounds, newest_host: 0 };
        let trace = Trace::default();
        state.cluster.now = TIME_STEP;
        for node in 0..REPLICA_COUNT {
            state.start_node(node, MemoryStore::new(DiskId(node as u64)))?;
        }
        state.cluster.start_owner(0, None)?;
        if bounds.start == Start::Created {
            let record = state.cluster.read_record(0);
            return Ok((state, Backups { disks: Vec::new(), record }));
        }
        state.deliver_all_messages(&trace)?;
        let disks: Vec<_> = (0..REPLICA_COUNT).map(|node| state.copy_disk(node)).collect();
        if bounds.start != Start::Healthy {
            state.cluster.stop_node(2, |_| 0)?;
        }
        state.submit_operation(0, OperationKind::Write, REGION_BLOCKS)?;
        state.deliver_all_messages(&trace)?;
        if bounds.start != Start::Healthy {
            state.start_node(2, disks[2].clone())?;
            state.advance_time(0)?;
        }
        while bounds.start == Start::Joining && !state.has_proposal_in_transit() {
            let channel = state.cluster.network.iterate_channels().next();
            state.deliver_message(channel.expect("the rejoin needs no timer"), &trace)?;
        }
        state.discard_outputs();
        let record = state.cluster.read_record(0);
        Ok((state, Backups { disks, record }))
    }

    fn has_proposal_in_transit(&self) -> bool {
        let network = &self.cluster.network;
        network.iterate_channels().filter_map(|it| network.peek_message(it)).any(|message| {
            matches!(
                message,
                Message::Request(Request::Owner { body: OwnerRequest::Prepare(_), .. })
            )
        })
    }

    pub fn list_transitions(&self) -> Vec<Transition> {
        let (network, budget) = (&self.cluster.network, &self.budget);
        let mut transitions: Vec<_> = network.iterate_channels().map(Transition::Deliver).collect();
        let mut add = |count: u8, transition| transitions.extend((count > 0).then_some(transition));
        add(budget.takeovers, Transition::TakeOver);
        add(budget.crashes, Transition::ReplaceOwner);
        add(budget.restores, Transition::RestoreRecord);
        add(budget.rebuilds, Transition::RebuildRecord);
        add(budget.quorum_switches, Transition::SwitchQuorum);
        for host in (0..HOST_COUNT).filter(|&host| self.cluster.get_coordinator(host).is_some()) {
            add(budget.timeouts, Transition::AdvanceTime(host));
            if !self.cluster.is_releasing(host) {
                add(budget.writes, Transition::Write(host));
                add(budget.reads, Transition::Read(host));
                add(budget.releases, Transition::Release(host));
            }
        }
        for node in 0..REPLICA_COUNT {
            add(budget.restarts, Transition::RestartNode(node));
            add(budget.wipes, Transition::WipeNode(node));
            add(budget.rollbacks, Transition::RollBackNode(node));
            add(budget.promotions, Transition::ForcePromote(node));
        }
        for connection in network.iterate_connections() {
            add(budget.link_failures, Transition::BreakConnection(connection));
        }
        for channel in network.iterate_channels() {
            if self.find_idle_reply_channel(channel).is_some() {
                add(budget.delayed_replies, Transition::DelayReply(channel));
            }
            if let Channel::MetadataRequest(call) | Channel::MetadataReply(call) = channel
                && self.cluster.is_call_awaited(call)
            {
                add(budget.metadata_timeouts, Transition::TimeOutCall(call));
            }
        }
        transitions
    }

    pub fn apply_transition(
        &mut self,
        transition: Transition,
        backups: &Backups,
        trace: &Trace,
    ) -> CheckResult {
        let budget = &mut self.budget;
        *match transition {
            Transition::Deliver(channel) => return self.exchange_messages(channel, trace),
            Transition::DelayReply(_) => &mut budget.delayed_replies,
            Transition::Write(_) => &mut budget.writes,
            Transition::Read(_) => &mut budget.reads,
            Transition::TakeOver => &mut budget.takeovers,
            Transition::SwitchQuorum => &mut budget.quorum_switches,
            Transition::ForcePromote(_) => &mut budget.promotions,
            Transition::Release(_) => &mut budget.releases,
            Transition::RestartNode(_) => &mut budget.restarts,
            Transition::WipeNode(_) => &mut budget.wipes,
            Transition::RollBackNode(_) => &mut budget.rollbacks,
            Transition::ReplaceOwner => &mut budget.crashes,
            Transition::RestoreRecord => &mut budget.restores,
            Transition::RebuildRecord => &mut budget.rebuilds,
            Transition::BreakConnection(_) => &mut budget.link_failures,
            Transition::TimeOutCall(_) => &mut budget.metadata_timeouts,
            Transition::AdvanceTime(_) => &mut budget.timeouts,
        } -= 1;
        trace.record_line(self.cluster.now, format_args!("{transition:?}"));
        match transition {
            Transition::Deliver(_) => unreachable!("deliveries have no budget"),
            Transition::DelayReply(channel) => self.deliver_message(channel, trace)?,
            Transition::Write(host) => self.submit_operation(host, OperationKind::Write, 0)?,
            Transition::Read(host) => self.submit_operation(host, OperationKind::Read, 0)?,
            Transition::TakeOver => self.start_owner(None)?,
            Transition::SwitchQuorum => {
                self.cluster.update_record(0, switch_quorum)?;
                let watch = Channel::Watch(self.newest_host);
                if self.cluster.network.peek_message(watch).is_some() {
                    self.deliver_message(watch, trace)?;
                }
            }
            Transition::ForcePromote(node) => self.start_owner(Some(node))?,
            Transition::Release(host) => self.cluster.release_owner(host)?,
            Transition::RestartNode(node) => self.restart_node(node, self.copy_disk(node), None)?,
            Transition::WipeNode(node) => {
                let disk =
                    MemoryStore::new(DiskId(u64::from(self.budget.wipes + 1) << 8 | node as u64));
                self.restart_node(node, disk, Some(DataLoss::Detectable))?;
            }
            Transition::RollBackNode(node) => {
                self.restart_node(node, backups.disks[node].clone(), Some(DataLoss::Rollback))?;
            }
            Transition::ReplaceOwner => {
                self.crash_hosts(trace)?;
                self.cluster.start_owner(self.newest_host, None)?;
            }
            Transition::RestoreRecord => self.cluster.restore_record(0, backups.record.clone()),
            Transition::RebuildRecord => {
                self.crash_hosts(trace)?;
                self.cluster.restore_record(0, backups.record.clone());
                self.rebuild_record(trace)?;
            }
            Transition::BreakConnection(connection) => {
                self.cluster.network.break_connection(connection, |count| count);
            }
            Transition::TimeOutCall(call) => self.cluster.time_out_call(call)?,
            Transition::AdvanceTime(host) => self.advance_time(host)?,
        }
        self.deliver_eager_messages(trace)
    }

    fn find_idle_reply_channel(&self, channel: Channel) -> Option<Channel> {
        let reply_channel = match channel {
            Channel::Requests(connection) => Channel::Replies(connection),
            Channel::MetadataRequest(call) => Channel::MetadataReply(call),
            _ => return None,
        };
        self.cluster.network.peek_message(reply_channel).is_none().then_some(reply_channel)
    }

    fn exchange_messages(&mut self, channel: Channel, trace: &Trace) -> CheckResult {
        let reply_channel = self.find_idle_reply_channel(channel);
        self.deliver_message(channel, trace)?;
        while let Some(channel) =
            reply_channel.filter(|&channel| self.cluster.network.peek_message(channel).is_some())
        {
            self.deliver_message(channel, trace)?;
        }
        self.deliver_eager_messages(trace)
    }

    /// Delivers housekeeping messages as soon as they are first in their channel, and so any
    /// message to a host whose coordinator has ended. Delaying them multiplies the state count.
    fn deliver_eager_messages(&mut self, trace: &Trace) -> CheckResult {
        self.discard_outputs();
        self.run_witnesses(trace)?;
        loop {
            let network = &self.cluster.network;
            let is_eager =
                |&channel: &Channel| match (channel.get_ends().1, network.peek_message(channel)) {
                    (Process::Host(host), _) => self.cluster.get_coordinator(host).is_none(),
                    (_, Some(Message::Request(Request::Owner { body, .. }))) => matches!(
                        body,
                        OwnerRequest::Resize { .. }
                            | OwnerRequest::Advance { .. }
                            | OwnerRequest::Close
                    ),
                    (_, Some(Message::Closed)) => matches!(channel, Channel::Requests(_)),
                    _ => false,
                };
            let Some(channel) = network.iterate_channels().find(is_eager) else { return Ok(()) };
            self.deliver_message(channel, trace)?;
        }
    }

    /// Watch events are only hints. The search explores the case in which none ever arrives.
    fn discard_outputs(&mut self) {
        for channel in std::mem::take(&mut self.cluster.network.enqueued) {
            if let Channel::Watch(_) = channel {
                self.cluster.network.pop_message(channel);
            }
        }
        self.cluster.notifications.clear();
    }

    fn deliver_message(&mut self, channel: Channel, trace: &Trace) -> CheckResult {
        if let Some(message) = self.cluster.network.peek_message(channel) {
            trace.record_message(self.cluster.now, channel, message);
        }
        self.cluster.deliver_message(channel)?;
        self.cluster.flush_process(channel.get_ends().1)?;
        self.discard_outputs();
        Ok(())
    }

    fn deliver_all_messages(&mut self, trace: &Trace) -> CheckResult {
        loop {
            let Some(channel) = self.cluster.network.iterate_channels().next() else {
                return Ok(());
            };
            self.deliver_message(channel, trace)?;
        }
    }

    fn submit_operation(
        &mut self,
        host: HostIndex,
        kind: OperationKind,
        block: u64,
    ) -> CheckResult {
        self.cluster.submit_operation(host, 0, Operation::from_block(kind, block));
        self.cluster.flush_process(Process::Host(host))
    }

    /// Every node runs and has lost its witness counter, so each check and round ends at once.
    fn run_witnesses(&mut self, trace: &Trace) -> CheckResult {
        self.cluster.continuity.witness_check = WitnessCheck::Complete;
        let Some(host) = self.cluster.find_owner(0) else { return Ok(()) };
        let known = self.cluster.get_coordinator(host).map(|owner| owner.get_record());
        let Some(promotion) = known.and_then(PendingDecisions::from_promotion) else {
            return Ok(());
        };
        self.cluster.update_record(0, |record| promotion.mark_witnessed(record))?;
        self.deliver_message(Channel::Watch(host), trace)
    }

    fn start_owner(&mut self, promoted_node: Option<NodeIndex>) -> CheckResult {
        self.newest_host += 1;
        self.cluster.start_owner(self.newest_host, promoted_node)
    }

    fn advance_time(&mut self, host: HostIndex) -> CheckResult {
        for _ in 0..TICKS_PER_TIME_STEP {
            self.cluster.now += TIME_STEP / TICKS_PER_TIME_STEP;
            self.cluster.tick_process(Process::Host(host))?;
        }
        Ok(())
    }

    fn copy_disk(&self, node: NodeIndex) -> MemoryStore {
        self.cluster.get_node(node).expect("the node is running").get_store().inner.clone()
    }

    fn start_node(&mut self, node: NodeIndex, disk: MemoryStore) -> CheckResult {
        let snapshot = disk.create_snapshot(self.cluster.get_oracle(0).get_layout());
        self.cluster.start_node(node, disk, vec![snapshot])
    }

    /// Replies in transit still arrive, as late as any other message.
    fn restart_node(
        &mut self,
        node: NodeIndex,
        disk: MemoryStore,
        loss: Option<DataLoss>,
    ) -> CheckResult {
        self.cluster.stop_node(node, |count| count)?;
        if let Some(loss) = loss {
            self.cluster.get_oracle_mut(0).record_data_loss(node, loss);
        }
        self.start_node(node, disk)
    }

    /// The requests in transit to nodes are lost.
    fn crash_hosts(&mut self, trace: &Trace) -> CheckResult {
        for host in 0..HOST_COUNT {
            self.cluster.crash_host(host, |_| 0);
        }
        self.deliver_all_messages(trace)
    }

    /// The operator gives up what the nodes have lost, so only divergent histories are refused.
    fn rebuild_record(&mut self, trace: &Trace) -> CheckResult {
        let nodes = Vec::from_iter(0..REPLICA_COUNT);
        if let Err(RebuildRefusal::UnfencedOwner { epoch }) = self.cluster.derive_record(&nodes) {
            self.cluster.send_fences(HOST_COUNT - 1, epoch);
            self.deliver_all_messages(trace)?;
        }
        match self.cluster.derive_record(&nodes) {
            Ok(rebuilt) => {
                self.cluster.finish_rebuild();
                self.cluster.update_record(0, |record| *record = rebuilt)
            }
            Err(refusal) => fail!(NoConvergence, "the rebuild is refused: {refusal}"),
        }
    }

    /// Crashes all owners. If a member of the head is intact, a new owner must then make every
    /// replica a member, with no operator but to rebuild the record and discard histories.
    pub fn check_recovery(mut self, trace: &Trace) -> CheckResult {
        trace.record_line(self.cluster.now, format_args!("all owners crash, and a new one starts"));
        self.crash_hosts(trace)?;
        let has_head = self.cluster.get_record(0).membership.head.is_some();
        if has_head && !self.cluster.get_oracle(0).has_provable_head() {
            return Ok(());
        }
        self.cluster.start_owner(0, None)?;
        for _ in 0..MAX_RECOVERY_ROUNDS {
            self.deliver_all_messages(trace)?;
            let record = self.cluster.get_record(0);
            if record.status.report.availability == Availability::Writable
                && record
                    .membership
                    .head
                    .as_ref()
                    .is_some_and(|head| head.members.len() == REPLICA_COUNT)
            {
                return self.cluster.get_oracle(0).check_identical_members();
            }
            if is_marked_outdated(record) {
                self.rebuild_record(trace)?;
                self.cluster.start_owner(0, None)?;
                continue;
            }
            let acked_position_answer = self.cluster.find_acked_position_answer(0);
            self.cluster.update_record(0, |record| {
                record.membership.discards = record.membership.quarantined.clone();
                if let Some((host, acked_position)) = acked_position_answer {
                    record.add_final_acked_position(&get_host_name(host), acked_position);
                }
            })?;
            self.deliver_message(Channel::Watch(0), trace)?;
            self.advance_time(0)?;
        }
        fail!(NoConvergence, "{}", describe_record(self.cluster.get_record(0)))
    }
}
