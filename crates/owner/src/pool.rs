//! What the volumes of one shard share: links and request counters.

use std::{sync::Arc, time::Duration};

use mirrorvol_core::{
    coordinator::{CloseReason, Coordinator, CoordinatorConfig},
    id::{Name, OwnerId},
    message::Reply,
    record::{Owner, StoredRecord, VolumeRecord},
};
use mirrorvol_wire::{
    Credentials, LinkConfig, LinkEvent, LinkPool, credentials::generate_random_bytes,
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    OwnedVolumeHandle, OwnerIdentity, OwnerProcess, VolumeClients, VolumeStatus,
    driver::{Driver, Drivers, ListChange},
    metrics::RequestMeter,
    parent_reader::ParentReaders,
    reconnection::Reconnector,
    revocation_exchange::{ExchangeTrigger, run_exchanges},
};

pub struct PoolState {
    pub process: Arc<OwnerProcess>,
    drivers: Arc<Drivers>,
    pub links: LinkPool,
    pub meter: Arc<RequestMeter>,
    pub exchange_trigger: Arc<ExchangeTrigger>,
    parent_readers: ParentReaders,
}

#[derive(Clone)]
pub struct OwnerPool(pub(crate) Arc<PoolState>);

impl OwnerProcess {
    /// Must be called in a tokio runtime, which then runs the pool's links.
    pub fn create_pool(self: &Arc<Self>, credentials: &Credentials) -> OwnerPool {
        let drivers = Arc::<Drivers>::default();
        self.drivers.lock().push(Arc::downgrade(&drivers));
        let (resolver, recipients) = (self.resolver.clone_for_pool(), drivers.clone());
        let reconnector = self.reconnector.clone();
        let (exchange_trigger, exchange_nodes) = ExchangeTrigger::create();
        let exchange_trigger = Arc::new(exchange_trigger);
        let trigger = exchange_trigger.clone();
        let links = LinkPool::new(
            credentials,
            LinkConfig::default(),
            move |node| resolver.clone().resolve_address(node),
            move |node, event| match event {
                LinkEvent::Replies { replies, .. } => {
                    trigger.note_reply(node);
                    deliver_replies(&recipients, node, replies)
                }
                LinkEvent::Failed(_) => deliver_link_failure(&recipients, &reconnector, node),
            },
        );
        let meter = self.metrics.create_meter();
        let state = Arc::new(PoolState {
            process: self.clone(),
            drivers,
            links,
            meter,
            exchange_trigger,
            parent_readers: Default::default(),
        });
        tokio::spawn(run_exchanges(Arc::downgrade(&state), exchange_nodes));
        OwnerPool(state)
    }
}

impl OwnerPool {
    pub fn get_links(&self) -> &LinkPool {
        &self.0.links
    }

    pub(crate) fn get_meter(&self) -> &RequestMeter {
        &self.0.meter
    }

    pub(crate) fn get_parent_readers(&self) -> &ParentReaders {
        &self.0.parent_readers
    }

    pub(crate) fn get_process(&self) -> &OwnerProcess {
        &self.0.process
    }

    /// Starts a takeover. The caller has decided that it may displace `stored.record.owner`.
    pub fn acquire(&self, stored: StoredRecord) -> OwnedVolumeHandle {
        self.start_driver(None, |config, owner, now| Coordinator::new(config, owner, stored, now))
    }

    /// Like `acquire`, and makes the changes of `record` in the same swap.
    pub fn acquire_with_change(
        &self,
        stored: StoredRecord,
        record: VolumeRecord,
    ) -> OwnedVolumeHandle {
        let client = self.0.process.metadata.create_update_client(&stored.record);
        self.start_driver(Some((record.attachments.build_list(), client)), |config, owner, now| {
            Coordinator::new(config, owner, stored, now).with_record_change(record.into())
        })
    }

    /// Like `acquire`, and makes the replica on `node` the head, whatever it lacks.
    pub fn promote(&self, stored: StoredRecord, node: Name) -> OwnedVolumeHandle {
        self.start_driver(None, |config, owner, now| {
            Coordinator::new_promotion(config, owner, stored, node, now)
        })
    }

    pub fn create_clients(&self) -> VolumeClients {
        VolumeClients::new(self.0.clone())
    }

    fn start_driver(
        &self,
        list_change: Option<ListChange>,
        create_coordinator: impl FnOnce(CoordinatorConfig, Owner, Duration) -> Coordinator,
    ) -> OwnedVolumeHandle {
        let OwnerIdentity { kind, name, incarnation } = self.0.process.identity.clone();
        let id = OwnerId(u64::from_le_bytes(generate_random_bytes()));
        let owner = Owner { kind, name, incarnation, id };
        let coordinator = create_coordinator(
            self.0.process.config.clone(),
            owner,
            self.0.process.start_time.elapsed(),
        );
        let driver = Arc::new(Driver::new(self.0.clone(), coordinator, list_change));
        self.0.drivers.write().insert(id, driver.clone());
        self.0.process.metrics.owned_volumes.inc();
        driver.apply_input(|_, _| {});
        let (pool, volume) = (self.0.clone(), OwnedVolumeHandle(driver.clone()));
        tokio::spawn(async move {
            let status = OwnedVolumeHandle(driver.clone()).watch_status();
            let queued_inputs =
                AbortOnDropHandle::new(tokio::spawn(driver.clone().run_queued_inputs()));
            driver.run_until_closed().await;
            drop(queued_inputs);
            pool.drivers.write().remove(&id);
            let VolumeStatus { record, close_reason, .. } = status.borrow().clone();
            let acked_positions = pool.process.saved_acked_positions.as_ref();
            let is_recorded = close_reason == Some(CloseReason::Released)
                && acked_positions.is_none_or(|acked_positions| {
                    !acked_positions.has_unrecorded_acked_position(record.volume.id)
                });
            pool.process.ended_owners.lock().record_close(&record.name, is_recorded);
            pool.process.metrics.owned_volumes.dec();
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
    while let Some(owner_id) = replies.last().map(get_owner_id) {
        let batch = match replies.partition_point(|reply| get_owner_id(reply) < owner_id) {
            0 => std::mem::take(&mut replies),
            index => replies.split_off(index),
        };
        let Some(driver) = owner_id.and_then(|id| drivers.read().get(&id).cloned()) else {
            continue;
        };
        let node = node.clone();
        driver.submit_input(move |state, now| {
            for reply in batch {
                if let Reply::Owner { session, body, .. } = reply {
                    state.coordinator.handle_reply(&node, session, body, now);
                }
            }
        });
    }
}

fn deliver_link_failure(drivers: &Drivers, reconnector: &Arc<Reconnector>, node: &Name) {
    let mut recipients: Vec<_> = drivers.read().values().cloned().collect();
    recipients
        .retain(|driver| driver.inspect_coordinator(|it| it.find_live_session(node).is_some()));
    for driver in recipients {
        let is_suspended = driver.apply_input(|state, now| {
            state.coordinator.handle_link_failure(node, now);
            state.coordinator.suspend_session(node)
        });
        if is_suspended {
            reconnector.add_suspended_session(node, &driver);
        }
    }
}
