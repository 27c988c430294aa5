//! The list of all volumes' snapshots.

use mirrorvol_core::id::Name;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::SnapshotStatus;

pub const MAX_SNAPSHOT_LIMIT: usize = 10_000;

#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct SnapshotQuery {
    /// Only the snapshots of volumes with each of these labels: `KEY=VALUE`, or `KEY` for any value.
    pub label: Vec<String>,
    /// `VOLUME@SNAPSHOT`: the last snapshot of the previous page.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub after: Option<String>,
    /// At most this many snapshots: 1 to 10,000. The default is 1,000.
    pub limit: usize,
}

impl Default for SnapshotQuery {
    fn default() -> Self {
        Self { label: Vec::new(), after: None, limit: 1000 }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct VolumeSnapshot {
    #[schema(value_type = String)]
    pub volume: Name,
    pub volume_id: String,
    pub snapshot: SnapshotStatus,
}
