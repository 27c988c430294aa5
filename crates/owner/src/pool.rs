//! What the volumes of one process share: links, the etcd client, the clock and metrics.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use mirrorvol_core::{
    coordinator::{Coordinator, CoordinatorConfig},
    id::{Incarnation, Name, OwnerId},
    message::Reply,
    record::{Owner, OwnerKind, StoredRecord, VolumeRecord},
};
use mirrorvol_metadata::{Client, GatewayLoad};
use mirrorvol_wire::{
    Credentials, LinkConfig, LinkEvent, LinkPool, credentials::generate_random_bytes,
};
use parking_lot::RwLock;
use prometheus_client::registry::Registry;

use crate::{
    OwnedVolume, VolumeClients,
    contention::SmallWriteCounters,
    driver::Driver,
    events::EventReporter,
    metrics::Metrics,
    volume_load::{RecentSamples, SAMPLE_INTERVAL},
};

/// The process, as it is registered in etcd.
#[derive(Clone, Debug)]
pub struct OwnerIdentity {
    pub kind: OwnerKind,
    pub name: Name,
    pub incarnation: Incarnation,
}

/// Keyed by ownership, not by volume: a late reply must not reach a later coordinator.
type Drivers = RwLock<HashMap<OwnerId, Arc<Driver>>>;

pub struct PoolState {
    identity: OwnerIdentity,
    pub config: CoordinatorConfig,
    drivers: Arc<Drivers>,
    pub links: LinkPool,

    pub small_writes: SmallWriteCounters,
    pub metadata: Client,
    pub metrics: Metrics,
    pub events: EventReporter,
    /// The origin of the coordinators' time.
    pub start_time: Instant,
}

#[derive(Clone)]
pub struct OwnerPool(Arc<PoolState>);

impl OwnerPool {
    /// Must be called in a tokio runtime. It adds the prefix `mirrorvol` to its metrics itself.
    pub fn new(
        identity: OwnerIdentity,
        config: CoordinatorConfig,
        metadata: Client,
        credentials: &Credentials,
        registry: &mut Registry,
    ) -> Self {
        let drivers = Arc::<Drivers>::default();
        let (resolver, recipients) = (metadata.clone(), drivers.clone());
        let links = LinkPool::new(
            credentials,
            LinkConfig::default(),
            move |node| resolver.clone().resolve_node_address(node),
            move |node, event| match event {
                LinkEvent::Replies { replies, .. } => deliver_replies(&recipients, node, replies),
                LinkEvent::Failed(_) => deliver_link_failure(&recipients, node),
            },
        );
        let registry = registry.sub_registry_with_prefix("mirrorvol");
        let metrics = Metrics::register(registry);
        let events = EventReporter::new(identity.name.clone(), metadata.clone(), registry);
        let start_time = Instant::now();
        let state = PoolState {
            identity,
            config,
            drivers,
            links,
            small_writes: SmallWriteCounters::default(),
            metadata,
            metrics,
            events,
            start_time,
        };
        Self(Arc::new(state))
    }

    pub fn get_links(&self) -> &LinkPool {
        &self.0.links
    }

    /// Starts a takeover. The caller has decided that it may displace `stored.record.owner`.
    pub fn acquire(&self, stored: StoredRecord) -> OwnedVolume {
        self.start_driver(|config, owner, now| Coordinator::new(config, owner, stored, now))
    }

    /// Like `acquire`, and makes the changes of `record` in the same swap.
    pub fn acquire_with_change(&self, stored: StoredRecord, record: VolumeRecord) -> OwnedVolume {
        self.start_driver(|config, owner, now| {
            Coordinator::new(config, owner, stored, now).with_record_change(record.into())
        })
    }

    /// Like `acquire`, and makes the replica on `node` the head, whatever it lacks.
    pub fn promote(&self, stored: StoredRecord, node: Name) -> OwnedVolume {
        self.start_driver(|config, owner, now| {
            Coordinator::new_promotion(config, owner, stored, node, now)
        })
    }

    pub fn create_clients(&self) -> VolumeClients {
        VolumeClients::new(self.0.clone())
    }

    /// Describes the writes that completed since the previous call.
    pub fn take_recent_load(&self) -> GatewayLoad {
        self.0.metrics.take_recent_load()
    }

    /// Registers the per-volume metrics. The returned task updates them, and answers controllers'
    /// requests for the load.
    pub fn report_volume_loads(&self, registry: &mut Registry) -> impl Future<Output = ()> + use<> {
        let (pool, samples) = (self.0.clone(), RecentSamples::default());
        registry
            .sub_registry_with_prefix("mirrorvol")
            .register_collector(Box::new(samples.clone()));
        async move {
            let name = &pool.identity.name;
            let take_samples = async {
                loop {
                    let start_time = Instant::now();
                    tokio::time::sleep(SAMPLE_INTERVAL).await;
                    let drivers: Vec<_> = pool.drivers.read().values().cloned().collect();
                    let interval = start_time.elapsed();
                    *samples.0.lock() = drivers
                        .iter()
                        .filter_map(|driver| driver.take_load_sample(name, interval))
                        .collect();
                }
            };
            tokio::join!(
                take_samples,
                pool.metadata.answer_load_requests(name, || samples.list_loads())
            );
        }
    }

    fn start_driver(
        &self,
        create_coordinator: impl FnOnce(CoordinatorConfig, Owner, Duration) -> Coordinator,
    ) -> OwnedVolume {
        let OwnerIdentity { kind, name, incarnation } = self.0.identity.clone();
        let id = OwnerId(u64::from_le_bytes(generate_random_bytes()));
        let owner = Owner { kind, name, incarnation, id };
        let coordinator =
            create_coordinator(self.0.config.clone(), owner, self.0.start_time.elapsed());
        let driver = Arc::new(Driver::new(self.0.clone(), coordinator));
        self.0.drivers.write().insert(id, driver.clone());
        self.0.metrics.owned_volumes.inc();
        driver.apply_input(|_, _| {});
        let (pool, volume) = (self.0.clone(), OwnedVolume(driver.clone()));
        tokio::spawn(async move {
            driver.run_until_closed().await;
            pool.drivers.write().remove(&id);
            pool.metrics.owned_volumes.dec();
        });
        volume
    }
}

/// Gives each coordinator all of its replies as one batch, in their order.
fn deliver_replies(drivers: &Drivers, node: &Name, mut replies: Vec<Reply>) {
    let get_owner_id = |reply: &Reply| match reply {
        Reply::Owner { session, .. } => Some(session.owner_id),
        Reply::Peer { .. } | Reply::Admin { .. } => None,
    };
    replies.sort_by_key(get_owner_id);
    let mut replies = replies.into_iter().peekable();
    while let Some(owner_id) = replies.peek().map(get_owner_id) {
        let batch = std::iter::from_fn(|| replies.next_if(|reply| get_owner_id(reply) == owner_id));
        let Some(driver) = owner_id.and_then(|id| drivers.read().get(&id).cloned()) else {
            batch.for_each(drop);
            continue;
        };
        driver.apply_input(|state, now| {
            for reply in batch {
                if let Reply::Owner { session, body, .. } = reply {
                    state.coordinator.handle_reply(node, session, body, now);
                }
            }
        });
    }
}

fn deliver_link_failure(drivers: &Drivers, node: &Name) {
    let recipients: Vec<_> = drivers.read().values().cloned().collect();
    for driver in recipients {
        driver.apply_input(|state, now| state.coordinator.handle_link_failure(node, now));
    }
}
