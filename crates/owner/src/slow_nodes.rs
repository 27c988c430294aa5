//! The process's `NodeMonitor`, and the count of the writes that a replica was left out of.

use std::time::Duration;

use mirrorvol_core::{
    coordinator::Coordinator,
    node_monitor::NodeMonitor,
    record::{OwnerKind, REPLICA_COUNT, VolumeRecord},
};
use parking_lot::Mutex;
use prometheus_client::{metrics::counter::Counter, registry::Registry};

use crate::{
    events::EventReporter,
    metrics::{Operation, RequestSample},
};

pub struct SlowNodes {
    /// Locked after a driver, once per tick of that driver.
    monitor: Mutex<NodeMonitor>,
    degraded_writes: Counter,
}

impl SlowNodes {
    pub fn new(kind: OwnerKind, min_eject_timeout: Duration, registry: &mut Registry) -> Self {
        let degraded_writes = Counter::default();
        let help = "Writes acknowledged in a generation of fewer than three members";
        registry.register("degraded_writes", help, degraded_writes.clone());
        let monitor = NodeMonitor::for_owner(kind, min_eject_timeout);
        Self { monitor: Mutex::new(monitor), degraded_writes }
    }

    pub fn exchange_latencies(
        &self,
        coordinator: &mut Coordinator,
        reporter: &EventReporter,
        now: Duration,
    ) {
        let mut monitor = self.monitor.lock();
        coordinator.exchange_latencies(&mut monitor, now);
        let events = monitor.take_events();
        drop(monitor);
        events.into_iter().for_each(|event| reporter.report_node_event(event));
    }

    pub fn count_degraded_writes(&self, record: &VolumeRecord, samples: &[RequestSample]) {
        if record.head.as_ref().is_some_and(|head| head.members.len() < REPLICA_COUNT) {
            let is_acknowledged_write = |sample: &&RequestSample| {
                sample.operation == Operation::Write && sample.error.is_none()
            };
            self.degraded_writes
                .inc_by(samples.iter().filter(is_acknowledged_write).count() as u64);
        }
    }
}
