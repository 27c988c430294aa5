//! A volume's I/O limits.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Null means unlimited.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct VolumeLimits {
    pub requests_per_second: Option<u64>,
    pub bytes_per_second: Option<u64>,
}

/// Replaces each limit that it does not keep. Null means unlimited.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct SetLimits {
    pub requests_per_second: Option<u64>,
    pub bytes_per_second: Option<u64>,
    /// Keeps the stored limit instead of `requests_per_second`.
    pub keeps_request_limit: bool,
    /// Keeps the stored limit instead of `bytes_per_second`.
    pub keeps_byte_limit: bool,
}
