//! The registrations and node records in etcd, from which a controller builds its `View`.
//!
//! A registration outlasts its process, or its link to etcd, until its lease expires.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use fastrand::Rng;
use mirrorvol_core::{
    id::{DiskId, Name},
    record::OwnerKind,
    store::{Store, StoreHealth},
};
use mirrorvol_policy::view::{DiskState, GatewayView, NodeProcess, NodeView, View};

use crate::{
    cluster::Process,
    naming::{NodeIndex, create_name, get_host_name, get_node_index, get_node_name},
    simulation::Simulation,
};

pub(super) struct Registry {
    /// Without the volumes.
    view: View,
    lease_duration: Duration,
    lease_deadlines: BTreeMap<Process, Duration>,
    /// The disk of each node's last registration.
    disk_ids: BTreeMap<NodeIndex, DiskId>,
}

enum Lease {
    Renewed,
    Unexpired,
    Expired,
}

impl Registry {
    /// The first three nodes are in different racks. Unequal capacities cause rebalancing.
    pub fn generate(rng: &mut Rng, node_count: usize, lease_duration: Duration) -> Self {
        let has_equal_capacities = rng.bool();
        let generate_node = |node: NodeIndex| {
            let rack = if node < 3 || rng.u8(..4) > 0 { node } else { rng.usize(..3) };
            let view = NodeView {
                rack: create_name(format!("rack{rack}")),
                capacity_bytes: 1 << if has_equal_capacities { 40 } else { rng.u32(40..43) },
                space: Default::default(),
                data_dir: PathBuf::new(),
                process: None,
                down_since: None,
                is_draining: false,
                is_in_maintenance: false,
                is_removed: false,
            };
            (get_node_name(node), view)
        };
        Self {
            view: View { nodes: (0..node_count).map(generate_node).collect(), ..View::default() },
            lease_duration,
            lease_deadlines: BTreeMap::new(),
            disk_ids: BTreeMap::new(),
        }
    }

    /// It does not use the record's `racks`, so that a wrong count of the owner excuses no outage.
    pub fn count_racks<'a>(&self, nodes: impl Iterator<Item = &'a Name>) -> usize {
        BTreeSet::from_iter(nodes.map(|node| &self.view.nodes[node].rack)).len()
    }

    pub fn copy_racks(&self, simulation: &mut Simulation) {
        for oracle in simulation.cluster.iterate_oracles_mut() {
            for (name, node) in &self.view.nodes {
                oracle.set_rack(get_node_index(name), node.rack.clone());
            }
        }
    }

    pub fn get_node_mut(&mut self, node: NodeIndex) -> &mut NodeView {
        self.view.nodes.get_mut(&get_node_name(node)).expect("every node has a record")
    }

    /// Renews the leases of the processes that reach etcd, and returns what etcd then holds.
    pub fn read_view(&mut self, simulation: &Simulation) -> View {
        let cluster = &simulation.cluster;
        (0..cluster.get_node_count()).for_each(|node| self.register_node(simulation, node));
        self.register_hosts(simulation);
        let records = cluster.list_existing_volumes().into_iter().map(|volume| {
            let stored = cluster.read_record(volume);
            (stored.record.name.clone(), Arc::new(stored))
        });
        View {
            volumes: records.collect(),
            outdated_reason: cluster.is_marked_outdated.then(String::new),
            continuity: cluster.continuity,
            ..self.view.clone()
        }
    }

    fn renew_lease(&mut self, simulation: &Simulation, process: Process) -> Lease {
        let now = simulation.get_time();
        if simulation.reaches_metadata(process) {
            self.lease_deadlines.insert(process, now + self.lease_duration);
            Lease::Renewed
        } else if self.lease_deadlines.get(&process).is_some_and(|&deadline| now < deadline) {
            Lease::Unexpired
        } else {
            Lease::Expired
        }
    }

    fn register_node(&mut self, simulation: &Simulation, node: NodeIndex) {
        let cluster = &simulation.cluster;
        match self.renew_lease(simulation, Process::Node(node)) {
            Lease::Renewed => {
                let store = cluster.get_node(node).expect("it renewed its lease").get_store();
                let disk_state = match store.get_health() {
                    StoreHealth::Ready => DiskState::Working,
                    StoreHealth::Full => DiskState::Full,
                    StoreHealth::Failed(_) => DiskState::Failed,
                };
                let (disk_id, incarnation) = (store.get_disk_id(), cluster.get_incarnation(node));
                let has_same_disk = self.disk_ids.insert(node, disk_id) == Some(disk_id);
                let view = self.get_node_mut(node);
                view.is_removed &= has_same_disk;
                view.space = store.inner.build_space_report();
                view.process =
                    Some(NodeProcess { disk_id, incarnation, disk_state, address: String::new() });
            }
            Lease::Unexpired => {}
            Lease::Expired => self.get_node_mut(node).process = None,
        }
    }

    fn register_hosts(&mut self, simulation: &Simulation) {
        for process in simulation.cluster.iterate_processes() {
            let Process::Host(host) = process else { continue };
            let (kind, incarnation) = simulation.cluster.get_host_identity(host);
            let name = get_host_name(host);
            match (self.renew_lease(simulation, process), kind) {
                (Lease::Renewed, OwnerKind::Controller) => {
                    self.view.controllers.insert(name, incarnation);
                }
                (Lease::Renewed, OwnerKind::Gateway) => {
                    let gateway = GatewayView { incarnation, ..GatewayView::default() };
                    self.view.gateways.insert(name, gateway);
                }
                (Lease::Unexpired, _) => {}
                (Lease::Expired, _) => {
                    self.view.controllers.remove(&name);
                    self.view.gateways.remove(&name);
                }
            }
        }
    }
}
