//! The machines that unavailable volumes wait for, and proceeding without them.

use mirrorvol_core::id::Name;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum AwaitedKind {
    Node,
    /// The node runs, on another disk than the one that has the replicas.
    FormerDisk,
    /// It is down, or runs without the `state_dir` that has its saved acked positions.
    Gateway,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AwaitedMachine {
    #[schema(value_type = String)]
    pub name: Name,
    pub kind: AwaitedKind,
    #[schema(value_type = Option<String>)]
    pub rack: Option<Name>,
    /// The unavailable volumes that wait for it. A volume can wait for several machines.
    pub volume_count: usize,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RecoverCluster {
    /// Nodes, racks and gateways. A running node stands for its former disk.
    #[schema(value_type = Vec<String>)]
    pub without: Vec<Name>,
    /// Report what would happen, and write nothing.
    #[serde(default)]
    pub is_dry_run: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RecoveryOutcome {
    /// Only in a plan: it would be served again.
    Recoverable,
    /// An owner has proved a replica, and takes writes.
    Recovered,
    /// An owner has proved a replica, but too few can take writes.
    ReadOnly,
    /// It awaits no machine, and no owner has proved a replica yet.
    Pending,
    /// It also awaits machines that the request does not name.
    Waiting,
    /// The replicas that remain cannot be proven, so it stays unavailable.
    Unrecoverable,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct VolumeRecovery {
    #[schema(value_type = String)]
    pub name: Name,
    pub outcome: RecoveryOutcome,
    /// It waits or waited for a machine that the request names.
    pub is_affected: bool,
    /// Its own nodes and its gateway, as far as it still awaits them or would proceed without them.
    #[schema(value_type = Vec<String>)]
    pub waiting_for: Vec<Name>,
    /// Why it waits or waited.
    pub reason: String,
}

/// The condition under which proceeding loses data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RiskKind {
    OneRollback,
    RollbackOfAllRemaining,
    RestoredEtcd,
    UncomparedBlocks,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RecoveryRisk {
    pub kind: RiskKind,
    pub description: String,
    #[schema(value_type = Vec<String>)]
    pub volumes: Vec<Name>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RecoveryReport {
    /// The machines that are awaited now.
    pub awaited: Vec<AwaitedMachine>,
    /// Each volume that is unavailable, or was until this request.
    pub volumes: Vec<VolumeRecovery>,
    /// Each volume that proceeds is in at least one.
    pub risks: Vec<RecoveryRisk>,
}
