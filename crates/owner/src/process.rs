//! What all pools of one process share: its identity, the etcd client, the clock and the reports.

use std::{
    sync::{Arc, Weak},
    time::Instant,
};

use mirrorvol_core::{
    coordinator::CoordinatorConfig,
    id::{Incarnation, Name},
    record::OwnerKind,
    resync_latencies::ResyncLatencies,
};
use mirrorvol_metadata::{AddressResolver, Client, GatewayLoad};
use parking_lot::Mutex;
use prometheus_client::registry::Registry;

use crate::{
    driver::{Driver, Drivers},
    ended_owners::EndedOwners,
    events::EventReporter,
    metrics::Metrics,
    parent_cache::ParentCache,
    reconnection::Reconnector,
    saved_acked_positions::SavedAckedPositions,
    slow_nodes::SlowNodes,
    snapshot_cache::SnapshotCache,
    volume_load::{RecentSamples, SAMPLE_INTERVAL},
};

/// The process, as it is registered in etcd.
#[derive(Clone, Debug)]
pub struct OwnerIdentity {
    pub kind: OwnerKind,
    pub name: Name,
    pub incarnation: Incarnation,
}

pub struct OwnerProcess {
    pub(crate) identity: OwnerIdentity,
    pub config: CoordinatorConfig,
    /// One entry for each pool.
    pub(crate) drivers: Mutex<Vec<Weak<Drivers>>>,
    pub(crate) ended_owners: Mutex<EndedOwners>,
    pub(crate) metadata: Client,
    pub(crate) metrics: Metrics,
    pub(crate) events: EventReporter,
    pub(crate) parent_cache: ParentCache,
    pub(crate) resolver: AddressResolver,
    pub(crate) reconnector: Arc<Reconnector>,
    /// Locked after a driver.
    pub(crate) resync_latencies: Mutex<ResyncLatencies>,
    pub(crate) slow_nodes: SlowNodes,
    pub(crate) snapshot_cache: SnapshotCache,
    /// `None` for a controller, which acknowledges no client's write.
    pub(crate) saved_acked_positions: Option<Arc<SavedAckedPositions>>,
    /// The origin of the coordinators' time.
    pub(crate) start_time: Instant,
}

impl OwnerProcess {
    /// Must be called in a tokio runtime. It adds the prefix `mirrorvol` to its metrics itself.
    pub fn new(
        identity: OwnerIdentity,
        config: CoordinatorConfig,
        metadata: Client,
        saved_acked_positions: Option<Arc<SavedAckedPositions>>,
        registry: &mut Registry,
    ) -> Arc<Self> {
        let registry = registry.sub_registry_with_prefix("mirrorvol");
        Arc::new(Self {
            slow_nodes: SlowNodes::new(identity.kind, config.eject_timeout, registry),
            metrics: Metrics::register(registry),
            events: EventReporter::new(identity.name.clone(), metadata.clone(), registry),
            parent_cache: ParentCache::new(registry),
            identity,
            config: CoordinatorConfig {
                active_format: metadata.get_active_format().clone(),
                ..config
            },
            resync_latencies: Mutex::default(),
            drivers: Mutex::default(),
            ended_owners: Mutex::default(),
            resolver: AddressResolver::new(&metadata),
            reconnector: Arc::default(),
            snapshot_cache: SnapshotCache::default(),
            metadata,
            saved_acked_positions,
            start_time: Instant::now(),
        })
    }

    /// Describes the requests that completed since the previous call, and those that are stalled.
    pub fn take_recent_load(&self) -> GatewayLoad {
        let stalled_count = self.list_drivers().iter().filter(|driver| driver.is_stalled()).count();
        self.metrics.take_recent_load(stalled_count as u64)
    }

    /// Registers the per-volume metrics. The returned task updates them, and answers controllers'
    /// requests for the load.
    pub fn report_volume_loads(
        self: &Arc<Self>,
        registry: &mut Registry,
    ) -> impl Future<Output = ()> + use<> {
        let (process, samples) = (self.clone(), RecentSamples::default());
        registry
            .sub_registry_with_prefix("mirrorvol")
            .register_collector(Box::new(samples.clone()));
        async move {
            let name = &process.identity.name;
            let take_samples = async {
                loop {
                    let start_time = Instant::now();
                    tokio::time::sleep(SAMPLE_INTERVAL).await;
                    let (drivers, interval) = (process.list_drivers(), start_time.elapsed());
                    *samples.0.lock() = drivers
                        .iter()
                        .filter_map(|driver| driver.take_load_sample(name, interval))
                        .collect();
                }
            };
            tokio::join!(
                take_samples,
                process.metadata.answer_load_requests(name, || samples.list_loads())
            );
        }
    }

    pub(crate) fn list_drivers(&self) -> Vec<Arc<Driver>> {
        let mut all_drivers = Vec::new();
        for drivers in self.drivers.lock().iter().filter_map(Weak::upgrade) {
            all_drivers.extend(drivers.read().values().cloned());
        }
        all_drivers
    }
}
