//! The production coordinators and nodes, joined by a network and a metadata store.
//!
//! A `Cluster` makes no choices. The seeded simulation, the scripted scenarios and the exhaustive
//! search decide which message is delivered next, how time passes, and which fault occurs.

mod hosts;
mod metadata;
mod metadata_faults;
mod network;
mod nodes;

use std::{
    collections::BTreeMap,
    hash::{Hash, Hasher},
    time::Duration,
};

use mirrorvol_core::{
    block::ChecksumKey,
    clones::{CloneParent, CloneState, ParentQuery},
    continuity::Continuity,
    coordinator::{CloseReason, CoordinatorConfig, Event, IoError, IoReply, RequestId},
    format::{ActiveFormat, Feature, Format},
    id::{OwnerId, SnapshotId, VolumeId},
    node::NodeConfig,
    record::{OwnerKind, VolumeRecord},
    replica::VolumeDescriptor,
    snapshot::{Snapshot, SnapshotArea},
    store::Store,
};

use self::{hosts::Host, metadata_faults::FaultyMember, nodes::NodeProcess};
pub use self::{
    metadata_faults::MemberFault,
    network::{Call, Channel, Connection, Message, Network, Process},
};
use crate::{
    content::Layout,
    naming::{HostIndex, NodeIndex, VolumeIndex, create_name, get_node_name},
    oracle::{Operation, Oracle},
    violation::CheckResult,
};

#[derive(Clone, Debug)]
pub struct ClusterConfig {
    pub node_count: usize,
    /// The id of each volume must be its index.
    pub volumes: Vec<(VolumeRecord, Layout)>,
    /// Each host owns at most one volume, always the same.
    pub hosts: Vec<(OwnerKind, VolumeIndex)>,
    pub coordinator: CoordinatorConfig,
    pub node: NodeConfig,
}

pub fn create_record(
    volume: VolumeIndex,
    size_bytes: u64,
    min_write_replicas: usize,
    nodes: &[NodeIndex],
) -> VolumeRecord {
    let id = VolumeId(volume as u64);
    let descriptor = VolumeDescriptor::new(id, size_bytes, ChecksumKey(id.0.into()));
    let nodes = nodes.iter().map(|&node| get_node_name(node));
    VolumeRecord::new(create_name(format!("volume{volume}")), descriptor, min_write_replicas, nodes)
}

/// Makes the new volume of `record` a clone of a snapshot of `parent_bytes`, which the oracle models.
pub fn convert_to_clone(record: &mut VolumeRecord, parent_bytes: u64, area: SnapshotArea) {
    let (id, name) = (SnapshotId(1), create_name("base".into()));
    let snapshot = Snapshot {
        id,
        name,
        size_bytes: parent_bytes,
        created_millis: 0,
        epoch: record.membership.epoch,
        origin_id: None,
        group_id: None,
    };
    let (parent, area) =
        CloneParent::new(&create_record(usize::MAX, parent_bytes, 1, &[]), &snapshot, area);
    let format = ActiveFormat::new(Format::NEWEST);
    record.edit_properties(&format).expect("the format is the newest");
    record.volume.snapshot_area = Some(area);
    record.clone_state = format.gate_value(Feature::Clones, CloneState::new(parent)).ok();
}

/// A query of a clone's parent.
#[derive(Clone, Debug)]
pub struct ParentCall {
    pub host: HostIndex,
    owner_id: OwnerId,
    id: u64,
    pub query: ParentQuery,
}

/// What a host's clients and its operator observe.
#[derive(Clone, Debug)]
pub enum Notification {
    Completed {
        id: RequestId,
        result: Result<IoReply, IoError>,
    },
    /// The owner has ended, and so have its clients' connections. `reason` is `None` for a crash.
    Closed {
        reason: Option<CloseReason>,
        unanswered: Vec<(RequestId, Operation)>,
    },
    Reported(Event),
}

#[derive(Clone, Debug, Hash)]
struct Volume {
    /// It holds the record.
    oracle: Oracle,
    /// Replaces the oracle's record while a restored metadata store names an earlier head.
    outdated_record: Option<VolumeRecord>,
    revision: i64,
    is_deleted: bool,
    /// The volume that was created under the same name after the deletion.
    successor: Option<VolumeIndex>,
}

#[derive(Clone)]
pub struct Cluster<S: Store> {
    pub now: Duration,
    pub network: Network,
    /// For the scheduler to drain.
    pub notifications: Vec<(HostIndex, Notification)>,
    /// For the scheduler to drain and answer.
    pub parent_calls: Vec<ParentCall>,
    pub coordinator_config: CoordinatorConfig,
    pub continuity: Continuity,
    /// Some process has found that the store was restored, and no rebuild has finished since.
    pub is_marked_outdated: bool,
    /// The metadata store refuses the owners' swaps.
    pub is_metadata_full: bool,
    /// A node reads this when it starts.
    pub node_config: NodeConfig,
    volumes: Vec<Volume>,
    hosts: Vec<Host>,
    faulty_members: BTreeMap<HostIndex, FaultyMember>,
    nodes: Vec<NodeProcess<S>>,
}

/// Omits the configuration and the outputs that the scheduler drains.
impl<S: Store + Hash> Hash for Cluster<S> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (self.now, &self.network, &self.volumes, &self.hosts, &self.nodes).hash(hasher);
    }
}

impl<S: Store> Cluster<S> {
    /// No node and no owner is running yet.
    pub fn new(config: ClusterConfig) -> Self {
        let ClusterConfig { node_count, volumes, hosts, coordinator, node } = config;
        let has_unaligned_records = coordinator.active_format.is_enabled(Feature::UnalignedRecords);
        let create_volume = |(record, layout)| {
            let mut oracle = Oracle::new(layout, record, node_count);
            oracle.set_unaligned_record_support(has_unaligned_records);
            Volume {
                oracle,
                outdated_record: None,
                revision: 1,
                is_deleted: false,
                successor: None,
            }
        };
        Self {
            continuity: Continuity::default(),
            is_marked_outdated: false,
            is_metadata_full: false,
            now: Duration::ZERO,
            network: Network::default(),
            notifications: Vec::new(),
            parent_calls: Vec::new(),
            coordinator_config: coordinator,
            node_config: node,
            volumes: volumes.into_iter().map(create_volume).collect(),
            hosts: hosts.into_iter().map(|(kind, volume)| Host::new(kind, volume)).collect(),
            faulty_members: BTreeMap::new(),
            nodes: (0..node_count).map(|_| NodeProcess::default()).collect(),
        }
    }

    pub fn get_oracle(&self, volume: VolumeIndex) -> &Oracle {
        &self.volumes[volume].oracle
    }

    pub fn iterate_oracles_mut(&mut self) -> impl Iterator<Item = &mut Oracle> {
        self.volumes.iter_mut().map(|volume| &mut volume.oracle)
    }

    pub fn get_oracle_mut(&mut self, volume: VolumeIndex) -> &mut Oracle {
        &mut self.volumes[volume].oracle
    }

    pub fn get_volume_count(&self) -> usize {
        self.volumes.len()
    }

    pub fn is_deleted(&self, volume: VolumeIndex) -> bool {
        self.volumes[volume].is_deleted
    }

    pub fn list_existing_volumes(&self) -> Vec<VolumeIndex> {
        (0..self.volumes.len()).filter(|&volume| !self.is_deleted(volume)).collect()
    }

    pub fn iterate_processes(&self) -> impl Iterator<Item = Process> + use<S> {
        (0..self.hosts.len()).map(Process::Host).chain((0..self.nodes.len()).map(Process::Node))
    }

    /// Returns whether the receiver applies backpressure to `channel`.
    pub fn is_backpressured(&self, channel: Channel) -> bool {
        let Channel::Requests(connection) = channel else { return false };
        self.get_node(connection.node).is_some_and(|node| !node.can_accept())
    }

    /// Hands the first message of `channel` to its receiver. `flush_process` must follow.
    pub fn deliver_message(&mut self, channel: Channel) -> CheckResult {
        let Some(message) = self.network.pop_message(channel) else { return Ok(()) };
        match (channel, channel.get_ends().1) {
            (Channel::MetadataRequest(call), _) => return self.execute_call(call, message),
            (_, Process::Host(host)) => self.deliver_to_host(host, channel, message),
            (_, Process::Node(node)) => self.deliver_to_node(node, channel, message),
            (_, Process::Metadata) => {
                unreachable!("{channel:?} does not end at the metadata store")
            }
        }
        Ok(())
    }

    pub fn get_deadline(&self, process: Process) -> Option<Duration> {
        match process {
            Process::Host(host) => self.get_host_deadline(host),
            Process::Node(node) => self.get_node(node)?.get_deadline(),
            Process::Metadata => None,
        }
    }

    /// Runs the timers of `process`, whose deadline has passed.
    pub fn tick_process(&mut self, process: Process) -> CheckResult {
        if let Process::Host(host) = process {
            self.tick_host(host);
        }
        self.flush_process(process)
    }

    /// Performs and checks the actions that `process` has emitted since its last flush.
    pub fn flush_process(&mut self, process: Process) -> CheckResult {
        match process {
            Process::Host(host) => self.flush_host(host),
            Process::Node(node) => self.flush_node(node),
            Process::Metadata => Ok(()),
        }
    }
}
