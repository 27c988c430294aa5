//! The nodes' finite disks, and the check that a node can apply every write that it has logged.

use mirrorvol_core::{
    node::Node,
    store::{Store, StoreHealth},
};

use super::{DISK_BYTES, Simulation};
use crate::{
    cluster::Process,
    naming::NodeIndex,
    violation::{CheckResult, ensure},
};

impl Simulation {
    pub fn get_available_bytes(&self, node: NodeIndex) -> u64 {
        self.machines[node].disk.get_available_bytes()
    }

    /// Stands for the daemon's periodic measurement of its file system.
    pub fn measure_space(&mut self, node: NodeIndex) -> CheckResult {
        let Some(engine) = self.cluster.get_store_mut(node) else { return Ok(()) };
        engine.request_space_measurement();
        self.request_flush(Process::Node(node))
    }

    /// Tells the oracles whether `node` may refuse space: during a fault, and afterwards until its
    /// store has measured ample space.
    pub(super) fn update_space_shortage(&mut self, node: NodeIndex) {
        let machine = &mut self.machines[node];
        let lacks_space = machine.disk.faults.is_full || machine.has_foreign_data;
        let has_ample_space =
            self.cluster.get_node(node).map(Node::get_store).is_some_and(|store| {
                !store.is_space_low() && *store.get_health() != StoreHealth::Full
            });
        if lacks_space || has_ample_space && machine.disk.get_pending_count() == 0 {
            machine.has_lost_reserve &= lacks_space;
            self.cluster
                .iterate_oracles_mut()
                .for_each(|it| it.set_space_shortage(node, lacks_space));
        }
    }

    /// Gives each node a file system of `size_bytes`, with the margin of `DISK_BYTES`. It must follow a
    /// change of `storage_config`, and precede the first start.
    pub fn enlarge_disks(&mut self, size_bytes: u64) {
        self.storage_config.max_margin_bytes = DISK_BYTES / 100 * 5;
        self.disk_bytes = size_bytes;
        self.machines.iter_mut().for_each(|machine| machine.disk.set_size(size_bytes));
    }

    /// A checkpoint may run out of space only after a fault has taken the node's reserve.
    pub(super) fn check_reserved_space(&mut self, node: NodeIndex) -> CheckResult {
        let health = self.cluster.get_node(node).map(|node| node.get_store().get_health());
        ensure!(
            health != Some(&StoreHealth::Full) || self.machines[node].has_lost_reserve,
            MissingSpace,
            "node {node} has no space to apply the writes in its log"
        );
        Ok(())
    }
}
