//! The recent load of each volume.

use std::cmp::Reverse;

use mirrorvol_core::id::Name;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// The requests of one kind that completed in a gateway's last interval of 2 s. A command above
/// 256 KiB counts as several. The latency excludes any wait for the volume's limits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct OperationLoad {
    /// Successful requests only, like `bytes_per_second`.
    pub requests_per_second: u64,
    pub bytes_per_second: u64,
    pub errors_per_second: u64,
    pub mean_latency_micros: u64,
    pub p99_latency_micros: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct VolumeLoad {
    #[schema(value_type = String)]
    pub name: Name,
    #[schema(value_type = String)]
    pub gateway: Name,
    /// Includes block status, as requests without bytes.
    pub read: OperationLoad,
    /// Includes trim and write-zeroes, as requests without bytes.
    pub write: OperationLoad,
    /// The share of the interval in which a request waited for the volume's limits. Null until the
    /// cluster has format 6.
    pub throttled_percent: Option<u8>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum LoadOrder {
    #[default]
    Requests,
    Bytes,
    Latency,
    Throttled,
}

impl LoadOrder {
    /// Puts the highest values first.
    pub fn sort_volumes(self, volumes: &mut [VolumeLoad]) {
        volumes.sort_by_key(|VolumeLoad { name, read, write, throttled_percent, .. }| {
            let value = match self {
                Self::Requests => read.requests_per_second + write.requests_per_second,
                Self::Bytes => read.bytes_per_second + write.bytes_per_second,
                Self::Latency => read.p99_latency_micros.max(write.p99_latency_micros),
                Self::Throttled => throttled_percent.unwrap_or(0).into(),
            };
            (Reverse(value), name.clone())
        });
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct LoadQuery {
    #[param(inline)]
    pub sort: LoadOrder,
    /// Only volumes whose name contains this text.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub search: Option<String>,
    /// At most this many volumes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub limit: Option<usize>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ClusterLoad {
    /// Volumes that completed no request are omitted.
    pub volumes: Vec<VolumeLoad>,
    /// The gateways that did not answer, whose volumes are missing.
    #[schema(value_type = Vec<String>)]
    pub silent_gateways: Vec<Name>,
}
