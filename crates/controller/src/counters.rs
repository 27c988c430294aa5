//! The controller's counters.

use prometheus_client::{metrics::counter::Counter, registry::Registry};

#[derive(Default)]
pub struct Counters {
    pub record_updates: Counter,
    pub deleted_replicas: Counter,
}

impl Counters {
    pub fn new(registry: &mut Registry) -> Self {
        let counters = Self::default();
        let help = "Volume records changed for repair, rebalancing or a periodic scrub";
        registry.register("reassignments", help, counters.record_updates.clone());
        let help = "Surplus replicas and replicas of deleted volumes that were deleted";
        registry.register("deleted_replicas", help, counters.deleted_replicas.clone());
        counters
    }
}
