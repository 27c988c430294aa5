//! The daemons' versions, and the cluster's format. Each daemon is named `ROLE/NAME`.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct VersionStatus {
    pub release: String,
    /// The range of formats that this build can write.
    pub min_format: u8,
    pub max_format: u8,
    /// Each is `ROLE/NAME`.
    pub daemons: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct UpgradeStatus {
    /// The format that the daemons write.
    pub active_format: u8,
    /// The newest format that any registered daemon supports.
    pub max_format: u8,
    /// The registered daemons.
    pub daemon_count: usize,
    /// The registered daemons that do not support `max_format`. Each prevents the finalization.
    pub outdated_daemons: Vec<String>,
    /// The registered daemons that have not stored `active_format` yet.
    pub pending_daemons: Vec<String>,
    /// The stopped nodes, and the stopped gateways that have attachments.
    pub absent_daemons: Vec<String>,
    /// What the finalization enables, as far as the controller's release knows.
    pub disabled_features: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FinalizeUpgrade {
    /// The new active format. One that is not higher than the present one changes nothing.
    pub format: u8,
}
