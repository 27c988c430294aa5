//! A simulation of one volume on nodes A, B and C, for scripted interleavings.
//!
//! The oracle checks every step, and any violation fails the test with the trace.

use std::time::Duration;

use fastrand::Rng;
use mirrorvol_core::{
    bitmap::REGION_BLOCKS,
    block::{BLOCK_BYTES, MAX_MESSAGE_BLOCKS},
    coordinator::{CoordinatorConfig, IoReply, RequestId},
    counter::Sequence,
    format::{ActiveFormat, Format},
    lineage::RETAINED_GENERATION_COUNT,
    message::{OwnerRequest, PeerRequest, Request},
    node::{NodeConfig, NodeStatistics},
    record::{Assignment, Availability, OwnerKind, ReplicaState, VolumeRecord},
    replica::{Replica, ReplicaSummary},
};
use mirrorvol_sim::{
    cluster::{Channel, ClusterConfig, Message, Process, create_record},
    content::{BLOCK_SECTORS, Layout, SECTOR_BYTES, Stamp},
    naming::{HostIndex, NodeIndex, get_node_index, get_node_name},
    oracle::{DataLoss, Operation, OperationKind},
    simulation::{Fault, SCRIPT_CLIENT, Simulation, Timing},
    trace::Trace,
    violation::CheckResult,
};

pub const A: NodeIndex = 0;
pub const B: NodeIndex = 1;
pub const C: NodeIndex = 2;
/// A spare node, if `node_count` is 4.
pub const D: NodeIndex = 3;
/// One block in each region.
pub const BLOCKS: [u64; 4] = [0, REGION_BLOCKS, 2 * REGION_BLOCKS, 3 * REGION_BLOCKS];
/// Blocks `0..LONG_RUN_BLOCKS` are tracked too. A resync needs several messages for them.
pub const LONG_RUN_BLOCKS: u64 = 130;
/// Tracked blocks that exist only after a resize, with long holes between them.
pub const FAR_BLOCKS: [u64; 3] = [3000 * REGION_BLOCKS, 6000 * REGION_BLOCKS, 9000 * REGION_BLOCKS];
pub const SECOND: Duration = Duration::from_secs(1);
const WAIT_TIMEOUT: Duration = Duration::from_secs(20);
const HOST_COUNT: usize = 8;

pub struct Script {
    pub simulation: Simulation,
    /// The host of the newest owner.
    pub host: HostIndex,
}

impl Drop for Script {
    fn drop(&mut self) {
        if std::thread::panicking() {
            println!("{}", self.simulation.trace.take_text());
        }
    }
}

pub fn expect_no_violation<T>(result: CheckResult<T>) -> T {
    result.unwrap_or_else(|violation| panic!("{violation}"))
}

/// Returns the request, if `message` is one from an owner to one of `nodes`.
pub fn get_owner_request<'a>(
    channel: Channel,
    message: &'a Message,
    nodes: &[NodeIndex],
) -> Option<&'a OwnerRequest> {
    match (channel, message) {
        (Channel::Requests(connection), Message::Request(Request::Owner { body, .. })) => {
            nodes.contains(&connection.node).then_some(body)
        }
        _ => None,
    }
}

fn list_links(host: HostIndex, others: &[Process]) -> Vec<(Process, Process)> {
    let host = Process::Host(host);
    others.iter().flat_map(|&other| [(host, other), (other, host)]).collect()
}

impl Script {
    /// Starts with an attached volume whose three replicas are in sync.
    pub fn start(seed: u64) -> Self {
        Self::start_with(seed, 2, 3)
    }

    pub fn start_with(seed: u64, min_write_replicas: usize, node_count: usize) -> Self {
        let mut script = Self::start_detached(seed, min_write_replicas, node_count);
        script.attach_writer();
        script.wait_until_in_sync(&[A, B, C]);
        script.run_for(Duration::from_millis(100));
        script
    }

    /// Starts with running nodes, and a volume that has never had an owner.
    pub fn start_detached(seed: u64, min_write_replicas: usize, node_count: usize) -> Self {
        let layout = Layout::new((0..LONG_RUN_BLOCKS).chain(BLOCKS).chain(FAR_BLOCKS));
        Self::start_with_layout(seed, min_write_replicas, node_count, layout)
    }

    /// Like `start_detached`, with the tracked blocks in `layout`.
    pub fn start_with_layout(
        seed: u64,
        min_write_replicas: usize,
        node_count: usize,
        layout: Layout,
    ) -> Self {
        let record = create_record(
            0,
            4 * REGION_BLOCKS * BLOCK_BYTES as u64,
            min_write_replicas,
            &[A, B, C],
        );
        Self::start_with_record(seed, node_count, record, layout)
    }

    pub fn start_with_record(
        seed: u64,
        node_count: usize,
        record: VolumeRecord,
        layout: Layout,
    ) -> Self {
        let config = ClusterConfig {
            node_count,
            volumes: vec![(record, layout)],
            hosts: vec![(OwnerKind::Gateway, 0); HOST_COUNT],
            coordinator: CoordinatorConfig {
                active_format: ActiveFormat::new(Format::NEWEST),
                ..CoordinatorConfig::default()
            },
            node: NodeConfig::default(),
        };
        let simulation =
            Simulation::new(config, Timing::default(), Rng::with_seed(seed), Trace::new());
        let mut script = Self { simulation, host: 0 };
        script.start_nodes(&Vec::from_iter(0..node_count));
        script
    }

    pub fn inject_fault(&mut self, fault: Fault) {
        expect_no_violation(self.simulation.inject_fault(fault));
    }

    pub fn cut_power(&mut self, nodes: &[NodeIndex]) {
        nodes.iter().for_each(|&node| self.inject_fault(Fault::CutPower(node)));
    }

    pub fn start_nodes(&mut self, nodes: &[NodeIndex]) {
        nodes.iter().for_each(|&node| self.inject_fault(Fault::StartNode(node)));
    }

    pub fn crash_writer(&mut self) {
        self.inject_fault(Fault::CrashHost(self.host));
    }

    /// Crashes the writer and ends the hold on messages. Those that it sent still do not arrive.
    pub fn abandon_writer(&mut self) {
        self.crash_writer();
        self.cut_off_host(self.host, &[A, B, C].map(Process::Node));
        self.release_messages();
    }

    /// Stops the node, and starts it on the copy that `Fault::BackUpDisk` took.
    pub fn restart_from_backup(&mut self, node: NodeIndex) {
        self.inject_fault(Fault::RestoreDisk(node));
        self.start_nodes(&[node]);
    }

    /// Stalls both directions between `host` and each of `others`.
    pub fn cut_off_host(&mut self, host: HostIndex, others: &[Process]) {
        self.inject_fault(Fault::BlockLinks(list_links(host, others)));
    }

    pub fn reconnect_host(&mut self, host: HostIndex, others: &[Process]) {
        self.inject_fault(Fault::UnblockLinks(list_links(host, others)));
    }

    /// Drops everything in transit between `host` and `node`.
    pub fn break_connection(&mut self, host: HostIndex, node: NodeIndex) {
        let network = &mut self.simulation.cluster.network;
        let ends = (Process::Host(host), node);
        let connection = network
            .iterate_connections()
            .find(|connection| (connection.client, connection.node) == ends);
        connection.inspect(|&connection| network.break_connection(connection, |_| 0));
    }

    /// Holds back each node's writes after the sequence that it is paired with.
    pub fn hold_writes<const COUNT: usize>(&mut self, limits: [(NodeIndex, Sequence); COUNT]) {
        self.hold_messages(move |channel, message| {
            limits.iter().any(|&(node, limit)| {
                let request = get_owner_request(channel, message, &[node]);
                matches!(request, Some(OwnerRequest::Write { write, .. }) if write.sequence > limit)
            })
        });
    }

    /// Writes the long run, wipes C, and stalls its resync halfway. Returns the run's stamp.
    pub fn start_partial_copy(&mut self) -> Stamp {
        let sectors = 0..LONG_RUN_BLOCKS * BLOCK_SECTORS;
        let id =
            self.submit_operation(self.host, Operation { kind: OperationKind::Write, sectors });
        assert!(self.wait_for_acknowledgement(id));
        self.hold_messages(|_, message| match message {
            Message::Request(Request::Peer { body: PeerRequest::Pull { extents }, .. }) => {
                extents[0].first_block >= MAX_MESSAGE_BLOCKS
            }
            _ => false,
        });
        self.inject_fault(Fault::WipeDisk(C));
        self.start_nodes(&[C]);
        self.run_for(2 * SECOND);
        Stamp::from_request(id)
    }

    pub fn assign_node(&mut self, node: NodeIndex) {
        let assignment = Assignment::new(get_node_name(node));
        self.update_record(|record| record.membership.assignments.push(assignment));
    }

    /// Unassigns a node that is no member, as the controller does once its replacement is in sync.
    pub fn unassign_node(&mut self, node: NodeIndex) {
        let name = get_node_name(node);
        self.update_record(|record| record.membership.assignments.retain(|it| it.node != name));
    }

    /// Repeats takeovers until the members' lineages have none of the present generations.
    pub fn replace_retained_history(&mut self) {
        for _ in 0..RETAINED_GENERATION_COUNT + 2 {
            let head_id = self.get_record().get_head_id();
            self.crash_writer();
            expect_no_violation(self.simulation.start_owner(self.host, None));
            self.wait_until("the commit", |script| script.get_record().get_head_id() != head_id);
        }
    }

    /// Has the effect of `node remove`: the operator gives up what `node` has stored.
    pub fn remove_node(&mut self, node: NodeIndex) {
        self.simulation.cluster.get_oracle_mut(0).record_data_loss(node, DataLoss::Detectable);
        self.simulation.witnesses.remove_node(node);
        let name = get_node_name(node);
        self.update_record(|record| {
            record.membership.assignments.retain(|assignment| assignment.node != name);
            let member = record.membership.head.as_ref().and_then(|head| head.find_member(&name));
            record.membership.removed_members.extend(member.map(|member| member.node.clone()));
        });
    }

    /// Removes `node`, and assigns it again, as the controller does when it returns with an empty disk.
    pub fn replace_disk(&mut self, node: NodeIndex) {
        self.remove_node(node);
        self.assign_node(node);
    }

    /// Requires that the volume still refuses I/O after every timeout, and waits for `nodes`.
    pub fn assert_awaited(&mut self, nodes: &[NodeIndex]) {
        self.run_for(15 * SECOND);
        self.assert_unavailable();
        let waiting_for = nodes.iter().copied().map(get_node_name).collect();
        assert_eq!(
            self.get_record().status.report.availability,
            Availability::Unavailable { waiting_for }
        );
    }

    pub fn discard_quarantined(&mut self, nodes: &[NodeIndex]) {
        self.wait_until_quarantined(nodes);
        self.run_for(SECOND);
        self.update_record(|record| {
            record.membership.discards = record.membership.quarantined.clone()
        });
    }

    pub fn hold_messages(&mut self, filter: impl Fn(Channel, &Message) -> bool + 'static) {
        self.simulation.hold_messages(Some(Box::new(filter)));
    }

    pub fn release_messages(&mut self) {
        self.simulation.hold_messages(None);
    }

    pub fn update_record(&mut self, update: impl FnOnce(&mut VolumeRecord)) {
        expect_no_violation(self.simulation.update_record(0, "script", update));
    }

    /// Starts a takeover on the next host.
    pub fn attach_writer(&mut self) {
        self.host += 1;
        expect_no_violation(self.simulation.start_owner(self.host, None));
    }

    pub fn release_writer(&mut self) {
        expect_no_violation(self.simulation.release_owner(self.host));
        self.wait_until("the release", |script| script.get_record().membership.owner.is_none());
    }

    pub fn force_promote(&mut self, node: NodeIndex) {
        self.host += 1;
        expect_no_violation(self.simulation.start_owner(self.host, Some(node)));
        let epoch = self.get_record().membership.epoch.get_next();
        self.wait_until("the promotion", |script| {
            script.get_record().membership.last_forced_epoch == epoch
        });
    }

    pub fn run_for(&mut self, duration: Duration) {
        let limit = self.simulation.get_time() + duration;
        while expect_no_violation(self.simulation.run_step(limit)) {}
    }

    pub fn run_steps(&mut self, step_count: usize) {
        for _ in 0..step_count {
            let limit = self.simulation.get_time() + WAIT_TIMEOUT;
            expect_no_violation(self.simulation.run_step(limit));
        }
    }

    /// Stops at the first step after which `condition` holds.
    pub fn wait_until(&mut self, description: &str, condition: impl Fn(&Self) -> bool) {
        let limit = self.simulation.get_time() + WAIT_TIMEOUT;
        while !condition(self) {
            let is_running = expect_no_violation(self.simulation.run_step(limit));
            assert!(is_running, "timeout while waiting for {description}");
        }
    }

    /// Waits until exactly `nodes` are the head's members and are reported in sync.
    pub fn wait_until_in_sync(&mut self, nodes: &[NodeIndex]) {
        self.wait_until("the replicas to be in sync", |script| script.are_in_sync(nodes));
    }

    pub fn are_in_sync(&self, nodes: &[NodeIndex]) -> bool {
        let (cluster, record) = (&self.simulation.cluster, self.get_record());
        let mut members = record.membership.head.iter().flat_map(|head| &head.members);
        self.list_nodes(ReplicaState::InSync) == nodes
            && self.count_members() == nodes.len()
            && members.all(|member| cluster.is_member_running(member))
            && cluster.get_coordinator(self.host).is_some_and(|owner| {
                owner.get_record().membership.epoch == record.membership.epoch
                    && owner.get_availability() == Availability::Writable
                    && owner.get_record().membership.head == record.membership.head
            })
    }

    pub fn wait_until_quarantined(&mut self, nodes: &[NodeIndex]) {
        self.wait_until("the quarantine", |script| {
            script.list_nodes(ReplicaState::Quarantined) == nodes
        });
    }

    pub fn are_bitmaps_clear(&self, nodes: &[NodeIndex]) -> bool {
        nodes.iter().all(|&node| self.get_replica(node).bitmap.get_regions().get_count() == 0)
    }

    pub fn get_record(&self) -> &VolumeRecord {
        self.simulation.cluster.get_record(0)
    }

    pub fn count_members(&self) -> usize {
        self.get_record().membership.head.as_ref().map_or(0, |head| head.members.len())
    }

    /// Returns the nodes that the record reports in `state`.
    pub fn list_nodes(&self, state: ReplicaState) -> Vec<NodeIndex> {
        let reports =
            self.get_record().status.report.replicas.iter().filter(|report| report.state == state);
        let mut nodes: Vec<_> = reports.map(|report| get_node_index(&report.node)).collect();
        nodes.sort_unstable();
        nodes
    }

    pub fn get_replica(&self, node: NodeIndex) -> &Replica {
        self.simulation.cluster.get_replica(node, 0).expect("the node is running and has a replica")
    }

    pub fn get_summary(&self, node: NodeIndex) -> &ReplicaSummary {
        &self.get_replica(node).summary
    }

    pub fn get_statistics(&self, node: NodeIndex) -> NodeStatistics {
        self.simulation.cluster.get_node(node).expect("the node is running").get_statistics()
    }

    pub fn get_count(&self, state: &str) -> u64 {
        self.simulation.coverage.get_count(state)
    }

    /// Returns what the replica on `node` holds in `block`, even while it is down.
    pub fn get_stored_stamp(&self, node: NodeIndex, block: u64) -> Stamp {
        self.simulation.cluster.get_oracle(0).get_stored_stamp(node, block)
    }

    pub fn submit_operation(&mut self, host: HostIndex, operation: Operation) -> RequestId {
        expect_no_violation(self.simulation.submit_operation(host, SCRIPT_CLIENT, operation))
    }

    pub fn submit_write(&mut self, block: u64) -> RequestId {
        self.submit_operation(self.host, Operation::from_block(OperationKind::Write, block))
    }

    /// Returns whether the write is acknowledged within five seconds.
    pub fn wait_for_acknowledgement(&mut self, id: RequestId) -> bool {
        expect_no_violation(self.simulation.wait_for_reply(id)) == Some(Ok(IoReply::Written))
    }

    pub fn write_block(&mut self, block: u64) -> Stamp {
        let id = self.submit_write(block);
        assert!(
            self.wait_for_acknowledgement(id),
            "the write to block {block} was not acknowledged"
        );
        Stamp::from_request(id)
    }

    /// Returns `None` if `host` does not serve the read within five seconds.
    pub fn read_block_on(&mut self, host: HostIndex, block: u64) -> Option<Stamp> {
        let id = self.submit_operation(host, Operation::from_block(OperationKind::Read, block));
        match expect_no_violation(self.simulation.wait_for_reply(id))? {
            Ok(IoReply::Data(parts)) => Some(Stamp::decode_sector(
                block * BLOCK_SECTORS,
                &parts[0][..SECTOR_BYTES as usize],
            )),
            _ => None,
        }
    }

    pub fn read_block(&mut self, block: u64) -> Option<Stamp> {
        self.read_block_on(self.host, block)
    }

    pub fn assert_unavailable(&mut self) {
        assert_eq!(self.read_block(BLOCKS[0]), None);
        let availability = &self.get_record().status.report.availability;
        assert!(matches!(availability, Availability::Unavailable { .. }), "{availability:?}");
        assert_eq!(self.list_nodes(ReplicaState::InSync), Vec::<NodeIndex>::new());
    }

    /// Waits for three replicas in sync, and checks `expected` through the owner and on each disk.
    pub fn assert_converged(&mut self, expected: &[(u64, Stamp)]) {
        self.wait_until_in_sync(&[A, B, C]);
        for &(block, stamp) in expected {
            assert_eq!(self.read_block(block), Some(stamp), "block {block}");
        }
        self.run_for(Duration::from_millis(100));
        self.cut_power(&[A, B, C]);
        self.start_nodes(&[A, B, C]);
        expect_no_violation(self.simulation.cluster.get_oracle(0).check_identical_members());
        for &(block, stamp) in expected {
            assert_eq!(self.get_stored_stamp(C, block), stamp, "block {block} on node C");
        }
    }
}
