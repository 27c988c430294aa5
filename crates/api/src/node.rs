//! Storage nodes: their status, drain and maintenance.

use mirrorvol_core::id::Name;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    Up,
    /// It answers much later than its peers, and writes do not wait for it where they can do without.
    Slow,
    /// It refuses writes that allocate blocks.
    DiskFull,
    DiskFailed,
    Down,
    /// An operator declared it lost.
    Removed,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    #[schema(value_type = String)]
    pub name: Name,
    #[schema(value_type = String)]
    pub rack: Name,
    /// Its machine. Null until the node has run with format 6.
    #[schema(value_type = Option<String>)]
    pub host: Option<Name>,
    pub state: NodeState,
    /// Null unless an owner of one of its volumes finds it slow.
    pub slowness: Option<NodeSlowness>,
    pub address: Option<String>,
    pub capacity_bytes: u64,
    /// The used space of its file system, as of its last report. It includes foreign files.
    pub used_bytes: u64,
    pub free_bytes: u64,
    /// The sum of the sizes of its replicas, which are sparse.
    pub allocated_bytes: u64,
    pub replica_count: usize,
    pub in_sync_replica_count: usize,
    pub resyncing_replica_count: usize,
    pub is_draining: bool,
    /// Why the drain cannot finish until the cluster changes.
    pub drain_blocked_reason: Option<String>,
    /// Why the drain is delayed. It finishes without an operator.
    pub drain_delay_reason: Option<String>,
    pub is_in_maintenance: bool,
    /// For how long it has been down or had a failed disk.
    pub down_seconds: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SetEnabled {
    pub is_enabled: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RemovedNode {
    /// The number of volumes that had a replica on the node, or that lacked the gateway's acked
    /// position.
    pub volume_count: usize,
}

/// What the removal of a node's former disks risks.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FormerDiskPreview {
    /// These volumes would continue without any write or snapshot block that only such a disk holds.
    #[schema(value_type = Vec<String>)]
    pub volumes: Vec<Name>,
}

/// Whether the nodes can be stopped now, and what their removal would risk.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct StopSafety {
    #[schema(value_type = Vec<String>)]
    pub nodes: Vec<Name>,
    /// All of `nodes` are in maintenance: their replicas are not replaced while they are down.
    pub is_in_maintenance: bool,
    /// Each of their volumes keeps `min_write_replicas` replicas in sync on other nodes.
    pub is_safe_to_stop: bool,
    pub blocking_volume_count: usize,
    /// The first 100 volumes that would not.
    #[schema(value_type = Vec<String>)]
    pub blocking_volumes: Vec<Name>,
    /// The nodes of those volumes that count as stopped, because their maintenance started earlier.
    #[schema(value_type = Vec<String>)]
    pub blocking_nodes: Vec<Name>,
    /// Why etcd might not record the ejection of their replicas. Stopping them is then unsafe.
    pub etcd_blocker: Option<String>,
    /// The targets of other maintenance requests that cover one of `nodes`.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub other_requests: Vec<Name>,
    /// The number of volumes of which `nodes` may hold the only copy of some data.
    pub last_copy_volume_count: usize,
    /// The first 100 of them.
    #[schema(value_type = Vec<String>)]
    pub last_copy_volumes: Vec<Name>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default)]
#[into_params(parameter_in = Query)]
pub struct NodeQuery {
    /// Only nodes whose name sorts after this: the last name of the previous page.
    pub after: String,
    /// Only the nodes of this host or rack, and the node of this name.
    #[param(value_type = Option<String>)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub target: Option<Name>,
    /// At most this many nodes.
    pub limit: Option<usize>,
}

/// The latency of one recent request on a slow node, and on the fastest other replica.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeSlowness {
    pub latency_micros: u64,
    pub peer_latency_micros: u64,
}
