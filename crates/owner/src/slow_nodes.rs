//! The process's `Health`, and the count of the writes that a replica was left out of.

use std::{sync::Arc, time::Duration};

use mirrorvol_core::{
    coordinator::Coordinator,
    health::Health,
    id::Name,
    record::{OwnerKind, REPLICA_COUNT, VolumeRecord},
};
use mirrorvol_wire::LinkPool;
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
        if record.membership.head.as_ref().is_some_and(|head| head.members.len() < REPLICA_COUNT) {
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
        links: &LinkPool,
        now: Duration,
    ) {
        let mut health = self.slow_nodes.health.lock();
        coordinator.exchange_latencies(&mut health, now);
        let (events, pings) = (health.take_events(), health.take_pings());
        drop(health);
        for node in pings {
            tokio::spawn(self.clone().ping_node(node, links.clone()));
        }
        if events.is_empty() {
            return;
        }
        let process = self.clone();
        // The caller holds its driver's lock.
        tokio::spawn(async move {
            for driver in process.list_drivers() {
                driver.apply_input(|state, now| {
                    process.exchange_latencies(&mut state.coordinator, driver.get_links(), now)
                });
            }
            events.into_iter().for_each(|event| process.events.report_node_event(event));
        });
    }

    async fn ping_node(self: Arc<Self>, node: Name, links: LinkPool) {
        if links.ping_node(&node).await {
            self.slow_nodes.health.lock().record_ping_reply(&node, self.start_time.elapsed());
        }
    }
}
