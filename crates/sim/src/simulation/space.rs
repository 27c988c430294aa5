//! The nodes' finite disks, and the check that a node can apply every write that it has logged.

use mirrorvol_core::store::{Store, StoreHealth};

use super::Simulation;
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
