//! Steps for tests that restore a node to an earlier state of the head generation.

use std::{fmt::Display, fs, path::PathBuf};

use super::TestCluster;

/// A `--set` option that keeps a member in the head however long it stalls.
pub const NO_EJECTION: &str = "gateway.eject_timeout=1min";
/// The durable file of saved acked positions has this header before the content of the runtime file.
pub const ACKED_POSITION_HEADER_BYTES: usize = 256;
const ACKED_POSITION_COUNT_OFFSET: usize = 24;

impl TestCluster {
    /// Starts the default topology with `VOLUME`, whose generation changes only with its owner or
    /// when a node stops.
    pub fn start_without_ejections() -> Self {
        let mut cluster = Self::start_with_volume(&["--set", NO_EJECTION]);
        cluster.has_damaged_files = true;
        cluster
    }

    /// Returns the runtime file and the durable file with the positions that `gateway` has acknowledged.
    pub fn list_acked_position_files(&self, gateway: impl Display) -> [PathBuf; 2] {
        let socket = self.get_process(&gateway.to_string()).nbd_socket.as_ref().unwrap();
        let state_dir = self.get_credentials_dir(&format!("gateway/{gateway}")).join("state");
        [socket.with_added_extension("d"), state_dir].map(|directory| directory.join("floors"))
    }

    /// Reverts the stopped gateways' saved acked positions to those of their first start, as a
    /// power loss does before the first copy to `state_dir`.
    pub fn clear_saved_acked_positions(&self) {
        for gateway in self.select_processes("gateway") {
            let [runtime_path, durable_path] = self.list_acked_position_files(&gateway.name);
            fs::remove_file(runtime_path).ok();
            if let Ok(mut content) = fs::read(&durable_path) {
                content.truncate(ACKED_POSITION_COUNT_OFFSET);
                content.resize(ACKED_POSITION_HEADER_BYTES, 0);
                fs::write(durable_path, content).unwrap();
            }
        }
    }

    /// Copies the files of a running node as of one instant, and returns the path of the copy.
    /// A copy that overlaps a checkpoint would be a damaged replica instead of an old one.
    pub fn snapshot_data_dir(&self, node: &str) -> String {
        self.pause(&[node]);
        let backup = self.back_up_data_dir(node);
        self.resume(&[node]);
        backup
    }
}
