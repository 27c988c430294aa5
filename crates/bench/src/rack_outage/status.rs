//! The parts of the command line's JSON that the scenario reads.
//!
//! They are not the API's types, so that the cluster can run another release.

use std::path::{Path, PathBuf};

use serde::Deserialize;

#[derive(Deserialize)]
pub struct VolumeStatus {
    pub name: String,
    pub size_bytes: u64,
    replicas: Vec<ReplicaStatus>,
}

#[derive(Deserialize)]
struct ReplicaStatus {
    rack: Option<String>,
    image_path: Option<PathBuf>,
}

#[derive(Deserialize)]
pub struct ClusterStatus {
    racks: Vec<RackStatus>,
    pub resync: ResyncStatus,
}

#[derive(Deserialize)]
struct RackStatus {
    replica_count: usize,
    in_sync_replica_count: usize,
}

#[derive(Deserialize)]
pub struct ResyncStatus {
    pub remaining_seconds: Option<u64>,
}

impl VolumeStatus {
    pub fn has_replica_in(&self, rack: &str) -> bool {
        self.replicas.iter().any(|replica| replica.rack.as_deref() == Some(rack))
    }

    pub fn list_image_paths(&self) -> Vec<&Path> {
        let paths = self.replicas.iter().map(|replica| replica.image_path.as_deref());
        paths.map(|path| path.unwrap_or(Path::new(""))).collect()
    }
}

impl ClusterStatus {
    pub fn count_out_of_sync_replicas(&self) -> usize {
        let racks = self.racks.iter();
        racks.map(|rack| rack.replica_count.saturating_sub(rack.in_sync_replica_count)).sum()
    }
}
