//! A volume's I/O limits.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Null means unlimited.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct VolumeLimits {
    pub requests_per_second: Option<u64>,
    pub bytes_per_second: Option<u64>,
    /// Absent unless the volume may exceed `requests_per_second`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub burst: Option<BurstLimit>,
}

/// A volume earns credits while it stays below its sustained request limit, and spends them above it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BurstLimit {
    /// The limit while it has credits.
    pub requests_per_second: u64,
    /// For how long full credits allow that rate. One day at most.
    pub duration_seconds: u64,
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
    /// Null keeps the stored burst limit, for as long as the volume has a request limit.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub burst: Option<BurstLimit>,
    /// Removes the stored burst limit.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub removes_burst: bool,
}
