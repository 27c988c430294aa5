//! The cluster's summary, and the rebuild of its metadata.

use mirrorvol_core::id::Name;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{AwaitedMachine, UpgradeStatus, VersionStatus};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ClusterStatus {
    pub volumes: VolumeCounts,
    pub resync: ResyncSummary,
    #[serde(default)]
    pub moves: MoveSummary,
    pub racks: Vec<RackStatus>,
    /// The live gateways.
    pub gateways: Vec<GatewayStatus>,
    /// The live controllers.
    #[schema(value_type = Vec<String>)]
    pub controllers: Vec<Name>,
    #[schema(value_type = Option<String>)]
    pub elected_controller: Option<Name>,
    /// The gateways and controllers that no operator has removed, those that are down first.
    #[serde(default)]
    pub daemons: Vec<DaemonStatus>,
    pub capacity_bytes: u64,
    /// The used space of the nodes' file systems. One that several nodes share counts once.
    pub used_bytes: u64,
    pub free_bytes: u64,
    /// The sum of the sizes of all replicas.
    pub allocated_bytes: u64,
    /// The highest of the gateways' recent write p99, or null without load.
    pub write_p99_micros: Option<u64>,
    /// The lowest of the nodes' `latency_target`, or null if all resync at a fixed rate.
    pub latency_target_micros: Option<u64>,
    /// The builds that the live daemons run, oldest first.
    pub versions: Vec<VersionStatus>,
    pub upgrade: UpgradeStatus,
    /// The machines that unavailable volumes wait for, those with the most volumes first.
    #[serde(default)]
    pub awaited: Vec<AwaitedMachine>,
    /// Conditions that need an operator, one sentence each.
    pub warnings: Vec<String>,
    /// Those of `warnings` that affect no volume.
    #[serde(default)]
    pub advisories: Vec<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct VolumeCounts {
    pub total: usize,
    pub healthy: usize,
    pub degraded: usize,
    pub read_only: usize,
    pub unavailable: usize,
    /// Volumes with a quarantined replica, in any state.
    pub quarantined: usize,
    /// Volumes with a block that has no valid copy, in any state.
    pub with_lost_blocks: usize,
    /// Volumes with discarded writes that no operator has acknowledged, in any state.
    pub with_discarded_writes: usize,
    /// The unavailable volumes whose import has not finished.
    #[serde(default)]
    pub importing: usize,
    /// Volumes that are not healthy, or have a fault such as lost blocks or a damaged snapshot.
    #[serde(default)]
    pub needing_attention: usize,
    /// Volumes to which a client is connected.
    pub attached: usize,
    /// Volumes that have an attachment, or a snapshot with one, even if no client is connected.
    #[serde(default)]
    pub with_attachments: usize,
    /// Volumes with a retiring replica.
    pub moving: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ResyncSummary {
    /// Replicas that are resyncing.
    pub running_count: usize,
    /// Replicas on live nodes that are behind.
    pub waiting_count: usize,
    /// The sums over the running resyncs.
    pub total_bytes: u64,
    pub finished_bytes: u64,
    pub region_count: u64,
    pub finished_region_count: u64,
    pub copied_bytes: u64,
    /// Over the last few seconds, from the owners' progress reports.
    pub bytes_per_second: u64,
    /// An estimate for the node that will finish last, or null without recent progress.
    pub remaining_seconds: Option<u64>,
}

/// The moves of rebalancing and of drains. All counts are 0 if none is running or planned.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct MoveSummary {
    /// Since the moves began, or since this controller's start if that is later.
    pub finished_count: usize,
    pub running_count: usize,
    /// An estimate of the moves that rebalancing has yet to start.
    pub planned_count: usize,
    /// At the mean rate so far, or null before the first move has finished.
    pub remaining_seconds: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RackStatus {
    #[schema(value_type = String)]
    pub name: Name,
    pub node_count: usize,
    pub up_node_count: usize,
    pub replica_count: usize,
    pub in_sync_replica_count: usize,
    pub capacity_bytes: u64,
    pub allocated_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct GatewayStatus {
    #[schema(value_type = String)]
    pub name: Name,
    pub volume_count: usize,
    /// Both write figures leave out failed writes.
    pub writes_per_second: u64,
    pub write_p99_micros: Option<u64>,
    pub failed_requests_per_second: u64,
    /// Volumes with a request that has been unanswered for a second.
    pub stalled_volume_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DaemonRole {
    Controller,
    Gateway,
}

impl std::fmt::Display for DaemonRole {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str(match self {
            Self::Controller => "controller",
            Self::Gateway => "gateway",
        })
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DaemonStatus {
    pub role: DaemonRole,
    #[schema(value_type = String)]
    pub name: Name,
    /// It is registered in etcd.
    pub is_up: bool,
    /// A gateway's attachments of volumes, and of snapshots. A client need not be connected.
    pub attachment_count: usize,
    pub snapshot_attachment_count: usize,
}

impl DaemonStatus {
    pub fn has_attachments(&self) -> bool {
        self.attachment_count + self.snapshot_attachment_count > 0
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct RebuildCluster {
    /// Report what would be written, and write nothing.
    pub is_dry_run: bool,
    /// etcd was restored from a backup. No record is trusted, even if no process has noticed that.
    pub is_restored: bool,
    /// Nodes whose former data is lost for good. The rebuild does not wait for them, and any
    /// writes that only they held are given up.
    #[schema(value_type = Vec<String>)]
    pub lost_nodes: Vec<Name>,
    /// For each volume with divergent histories, the id that its refusal gives for the history to
    /// keep. The other histories are quarantined.
    pub kept_generations: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RebuildReport {
    /// The nodes that answered.
    pub node_count: usize,
    #[schema(value_type = Vec<String>)]
    pub absent_nodes: Vec<Name>,
    /// Volumes whose record already agrees with their replicas.
    pub unchanged_volume_count: usize,
    pub rebuilt: Vec<RebuildOutcome>,
    /// Volumes that were left alone. The rebuild is complete when this is empty.
    pub refused: Vec<RebuildOutcome>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RebuildOutcome {
    #[schema(value_type = String)]
    pub volume: Name,
    /// What was done or, for a refusal, the cause and the next step.
    pub message: String,
}
