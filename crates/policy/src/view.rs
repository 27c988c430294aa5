//! The controller's in-memory copy of the metadata store.
//!
//! The view may lag behind the store. Every change that is decided from it is therefore a
//! compare-and-swap on the revision that it shows.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use mirrorvol_api::DaemonRole;
use mirrorvol_core::{
    continuity::Continuity,
    id::{AckedPositionFileId, DiskId, Incarnation, Name, VolumeId},
    record::{Assignment, Owner, OwnerKind, StoredRecord, VolumeRecord},
    store::space::SpaceReport,
    witness::WitnessSet,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum DiskState {
    Working,
    Full,
    Failed,
}

/// A registered node process.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct NodeProcess {
    pub disk_id: DiskId,
    pub incarnation: Incarnation,
    pub disk_state: DiskState,
    pub address: String,
}

#[derive(Clone, Debug)]
pub struct NodeView {
    pub rack: Name,
    pub capacity_bytes: u64,
    /// From the last registration, if the node is down.
    pub space: SpaceReport,
    pub data_dir: PathBuf,
    pub process: Option<NodeProcess>,
    /// Since when this controller has seen it without a live process.
    pub down_since: Option<Duration>,
    pub is_draining: bool,
    pub is_in_maintenance: bool,
    pub is_removed: bool,
}

impl NodeView {
    /// Returns the process if it can serve its replicas.
    pub fn get_live_process(&self) -> Option<&NodeProcess> {
        let is_live = |process: &&NodeProcess| process.disk_state != DiskState::Failed;
        self.process.as_ref().filter(is_live).filter(|_| !self.is_removed)
    }

    pub fn is_writable(&self) -> bool {
        self.get_live_process().is_some_and(|process| process.disk_state == DiskState::Working)
    }

    pub fn accepts_replicas(&self) -> bool {
        self.accepts_urgent_replicas() && !self.is_in_maintenance
    }

    pub fn accepts_urgent_replicas(&self) -> bool {
        self.is_writable() && !self.is_draining
    }
}

#[derive(Clone, Debug)]
pub struct HostView {
    pub name: Name,
    pub may_run_etcd: bool,
}

#[derive(Clone, Debug, Default)]
pub struct GatewayView {
    pub incarnation: Incarnation,
    pub acked_position_file_id: Option<AckedPositionFileId>,
    pub writes_per_second: u64,
    pub write_p99_micros: Option<u64>,
    pub failed_requests_per_second: u64,
    pub stalled_volume_count: u64,
}

#[derive(Clone, Debug)]
pub struct SnapshotAttachmentView {
    pub volume: Name,
    pub gateway: Name,
}

/// A node and its rack.
pub type Location<'a> = (&'a Name, &'a Name);

#[derive(Clone, Debug, Default)]
pub struct View {
    pub volumes: BTreeMap<Name, Arc<StoredRecord>>,
    pub nodes: HashMap<Name, NodeView>,
    /// The maximum file size of each node that has registered one.
    pub max_file_bytes: HashMap<Name, u64>,
    /// The machine of each node that has registered one.
    pub hosts: HashMap<Name, HostView>,
    /// The gateways and controllers that have a record, whether or not they are registered.
    pub recorded_daemons: BTreeSet<(DaemonRole, Name)>,
    pub gateways: HashMap<Name, GatewayView>,
    /// The active ones, by the name of their entry.
    pub snapshot_attachments: HashMap<Name, SnapshotAttachmentView>,
    pub controllers: HashMap<Name, Incarnation>,
    /// Per node, the volumes that have a replica there, but neither a record nor a tombstone.
    pub orphans: HashMap<Name, Vec<Name>>,
    /// Why the metadata store cannot be trusted, if it was lost or restored from a backup.
    pub outdated_reason: Option<String>,
    pub continuity: Continuity,
    /// An operator proceeds without their checks, while `continuity` lacks a complete one.
    pub waived_witnesses: BTreeSet<Name>,
    /// The metadata store takes no writes, but still renews leases.
    pub has_metadata_alarm: bool,
    /// Members of a majority whose nodes have not shown every acknowledged write, when last asked.
    pub unconfirmed_members: BTreeSet<(VolumeId, Name)>,
    /// The nodes that have not answered this controller's last pings, each with its registration then.
    pub silent_nodes: HashMap<Name, Option<Incarnation>>,
}

impl View {
    pub fn is_member_unconfirmed(&self, record: &VolumeRecord, node: &Name) -> bool {
        record.has_majority_head()
            && self.unconfirmed_members.contains(&(record.volume.id, node.clone()))
    }

    /// The result applies until the node answers, or registers another process.
    pub fn is_node_silent(&self, node: &Name) -> bool {
        self.silent_nodes.get(node).is_some_and(|&silent| {
            self.find_live_process(node).is_none_or(|it| Some(it.incarnation) == silent)
        })
    }

    pub fn find_live_process(&self, node: &Name) -> Option<&NodeProcess> {
        self.nodes.get(node)?.get_live_process()
    }

    /// Returns the nodes that should count toward the witness quorum.
    pub fn list_witnesses(&self) -> WitnessSet {
        let nodes = self.nodes.iter().filter(|(_, node)| !node.is_removed);
        nodes.map(|(name, node)| (name.clone(), node.rack.clone())).collect()
    }

    /// Returns `None` if the node is down.
    pub fn get_disk_state(&self, node: &Name) -> Option<DiskState> {
        Some(self.nodes.get(node)?.process.as_ref()?.disk_state)
    }

    pub fn is_owner_live(&self, owner: &Owner) -> bool {
        let registered = match owner.kind {
            OwnerKind::Gateway => self.gateways.get(&owner.name).map(|entry| entry.incarnation),
            OwnerKind::Controller => self.controllers.get(&owner.name).copied(),
        };
        registered == Some(owner.incarnation)
    }

    /// Keeps the first of `assignments` in each rack. A node of unknown rack counts as its own.
    pub fn select_distinct_racks<'a>(
        &'a self,
        assignments: impl Iterator<Item = &'a Assignment>,
    ) -> Vec<Location<'a>> {
        let mut selected: Vec<Location> = Vec::new();
        for Assignment { node, .. } in assignments {
            let rack = self.nodes.get(node).map_or(node, |node| &node.rack);
            if selected.iter().all(|location| location.1 != rack) {
                selected.push((node, rack));
            }
        }
        selected
    }
}
