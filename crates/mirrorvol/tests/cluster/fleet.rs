//! Queries and set-up that the tests of repair, moves and election share.

use std::fs;

use mirrorvol_api::{ClusterStatus, NodeStatus};

use crate::harness::{MIB, ReplicaState, TestCluster, Topology, VolumeStatus, wait_until};

pub const VOLUME: &str = "vm";
pub const VOLUME_BYTES: u64 = 64 * MIB;
/// Makes a full copy last long enough for a test to act during it.
pub const SLOW_RESYNC: &str = "node.resync_bytes_per_second=1MiB";

pub fn list_nodes(status: &VolumeStatus) -> Vec<String> {
    let mut nodes: Vec<_> = status.replicas.iter().map(|it| it.node.to_string()).collect();
    nodes.sort();
    nodes
}

impl TestCluster {
    /// `settings` are values for `local up --set`.
    pub fn start_with_settings(topology: Topology, settings: &[&str]) -> Self {
        let options: Vec<_> = settings.iter().flat_map(|setting| ["--set", setting]).collect();
        Self::start_with_options(topology, &options)
    }

    /// Creates `VOLUME` with `data_bytes` of verified data, detaches it and returns its nodes.
    pub fn create_filled_volume(&self, data_bytes: u64) -> Vec<String> {
        self.create_volume(VOLUME, VOLUME_BYTES);
        let disk = self.attach(VOLUME);
        disk.write(0..data_bytes);
        self.detach(VOLUME, disk);
        list_nodes(&self.wait_for_three_replicas(VOLUME, &[]))
    }

    /// Waits until `volume` has exactly three replicas, in sync and on none of `excluded_nodes`.
    #[track_caller]
    pub fn wait_for_three_replicas(&self, volume: &str, excluded_nodes: &[&str]) -> VolumeStatus {
        self.wait_for_status(volume, &format!("has three replicas off {excluded_nodes:?}"), |it| {
            it.replicas.len() == 3
                && it.replicas.iter().all(|replica| {
                    replica.state == ReplicaState::InSync
                        && !excluded_nodes.contains(&replica.node.as_str())
                })
        })
    }

    /// Returns the node that receives a copy of `VOLUME`, once some of it has arrived.
    #[track_caller]
    pub fn wait_for_copy(&self) -> String {
        wait_until("a replica is being copied", || {
            let status: VolumeStatus = self
                .query_json(&["volume", "status", VOLUME])
                .map_err(|error| error.to_string())?;
            let mut replicas = status.replicas.iter();
            let target = replicas.find(|it| it.progress.is_some_and(|it| it.copied_bytes > 0));
            target.map(|replica| replica.node.to_string()).ok_or_else(|| format!("{status:?}"))
        })
    }

    #[track_caller]
    pub fn wait_for_cluster(
        &self,
        condition: &str,
        predicate: impl Fn(&ClusterStatus) -> bool,
    ) -> ClusterStatus {
        wait_until(condition, || match self.query_json(&["cluster", "status"]) {
            Ok(status) if predicate(&status) => Ok(status),
            other => Err(Box::new(other)),
        })
    }

    pub fn list_node_statuses(&self) -> Vec<NodeStatus> {
        self.query_json(&["node", "list"]).unwrap()
    }

    #[track_caller]
    pub fn wait_until_images_are_deleted(&self, node: &str) {
        wait_until(&format!("{node} has no image"), || {
            let entries = fs::read_dir(self.get_process(node).get_data_dir()).unwrap();
            let mut paths = entries.map(|entry| entry.unwrap().path());
            paths.find(|path| path.extension().is_some_and(|it| it == "img")).map_or(Ok(()), Err)
        });
    }

    /// Reads every write of `VOLUME` back, and compares its images.
    #[track_caller]
    pub fn verify_volume(&self) {
        let disk = self.attach(VOLUME);
        disk.verify_writes();
        self.detach(VOLUME, disk);
        self.assert_images_converge(&[VOLUME]);
    }
}
