//! The process's `Health`, and the count of the writes that a replica was left out of.

use std::{sync::Arc, time::Duration};

use mirrorvol_core::{
    coordinator::Coordinator,
    health::Health,
    record::{OwnerKind, REPLICA_COUNT, VolumeRecord},
};
use parking_lot::Mutex;
use prometheus_client::{metrics::counter::Counter, registry::Registry};

use crate::{
    OwnerProcess,
    metrics::{Operation, RequestSample},
};

pub struct SlowNodes {
    /// Locked after a driver, whose healthy requests need it at most 25 times a second.
    health: Mutex<Health>,
    degraded_writes: Counter,
}

impl SlowNodes {
    pub fn new(kind: OwnerKind, min_eject_timeout: Duration, registry: &mut Registry) -> Self {
        let degraded_writes = Counter::default();
        let help = "Writes acknowledged in a generation of fewer than three members";
        registry.register("degraded_writes", help, degraded_writes.clone());
        Self { health: Mutex::new(Health::new(kind, min_eject_timeout)), degraded_writes }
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

impl OwnerProcess {
    /// Reports the latencies of `coordinator`. If that changes a verdict, all volumes adopt it in one
    /// sweep, so that their generation changes reach etcd together.
    pub(crate) fn exchange_latencies(
        self: &Arc<Self>,
        coordinator: &mut Coordinator,
        now: Duration,
    ) {
        let mut health = self.slow_nodes.health.lock();
        coordinator.exchange_latencies(&mut health, now);
        let events = health.take_events();
        drop(health);
        if events.is_empty() {
            return;
        }
        let process = self.clone();
        // The caller holds its driver's lock.
        tokio::spawn(async move {
            for driver in process.list_drivers() {
                driver.apply_input(|state, now| {
                    process.exchange_latencies(&mut state.coordinator, now)
                });
            }
            events.into_iter().for_each(|event| process.events.report_node_event(event));
        });
    }
}
