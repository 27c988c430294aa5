//! The settings of placement and repair.

use std::time::Duration;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// Give all controllers of a cluster the same values.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Policy {
    /// The sizes of a node's replicas may add up to this many times its capacity.
    pub overcommit_ratio: f64,
    /// How long a replica may be down, full or quarantined before it is replaced.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "String")]
    pub node_replacement_delay: Duration,
    /// How long a replica may be down while most nodes of its rack are down.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "String")]
    pub rack_replacement_delay: Duration,
    /// How long the set of usable nodes must be unchanged before replicas are rebalanced.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "String")]
    pub rebalance_delay: Duration,
    /// The time between two scrubs of a volume.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "String")]
    pub scrub_interval: Duration,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum PolicyError {
    #[error("policy.overcommit_ratio is {0}: set it to a positive number")]
    OvercommitRatio(f64),
    #[error("policy.rack_replacement_delay must be at least policy.node_replacement_delay")]
    RackDelay,
    #[error("the policy's delays must be at most 100 years")]
    DelayTooLong,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            overcommit_ratio: 2.0,
            node_replacement_delay: Duration::from_mins(30),
            rack_replacement_delay: Duration::from_hours(12),
            rebalance_delay: Duration::from_mins(1),
            scrub_interval: Duration::from_hours(14 * 24),
        }
    }
}

impl Policy {
    pub fn validate_values(&self) -> Result<(), PolicyError> {
        const MAX_DELAY: Duration = Duration::from_hours(100 * 366 * 24);
        if self.overcommit_ratio.is_nan() || self.overcommit_ratio <= 0.0 {
            Err(PolicyError::OvercommitRatio(self.overcommit_ratio))
        } else if self.rack_replacement_delay < self.node_replacement_delay {
            Err(PolicyError::RackDelay)
        } else if self.rack_replacement_delay.max(self.rebalance_delay) > MAX_DELAY {
            Err(PolicyError::DelayTooLong)
        } else {
            Ok(())
        }
    }
}
