//! Registrations: entries that exist while their process is running.
//!
//! A registration is attached to an etcd lease. The process watches its own entry, so that it
//! registers again at once if the lease expires while it is alive. An unanswered keep-alive never
//! ends a lease here: a new etcd leader extends all leases, so they outlast a loss of quorum.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use mirrorvol_core::id::Incarnation;
use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Client, Entry, Error, NodeRecord, NodeRegistration, WriteOutcome,
    entry::{decode_value, format_entry_key},
    etcd::{
        add_jitter,
        messages::{Compare, LeaseGrantRequest, LeaseKeepAliveRequest, LeaseRevokeRequest},
        transport::Priority,
    },
};

/// A dead process is deregistered this long after its last keep-alive, or after an etcd election.
const LEASE_TTL: Duration = Duration::from_secs(7);
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_millis(2500);
const RETRY_DELAY: Duration = Duration::from_millis(300);
const REVOKE_TIMEOUT: Duration = Duration::from_secs(1);

pub trait Registered: Entry + PartialEq {
    fn get_incarnation(&self) -> Incarnation;
}

/// Keeps an entry registered in the background. If it is dropped, the entry expires.
pub struct Registration<T> {
    pub(crate) client: Client,
    pub(crate) value: watch::Sender<T>,
    /// The lease under which the entry is registered, as far as this process knows.
    lease: watch::Receiver<Option<i64>>,
    is_etcd_reachable: Arc<AtomicBool>,
    task: AbortOnDropHandle<()>,
    _observer: AbortOnDropHandle<()>,
}

impl<T: Registered> Registration<T> {
    /// Changes the entry. Changes that are made while one is being written are merged.
    pub fn update_value(&self, change: impl FnOnce(&mut T)) {
        self.value.send_if_modified(|value| {
            let original = value.clone();
            change(value);
            *value != original
        });
    }

    pub fn is_registered(&self) -> bool {
        self.lease.borrow().is_some()
    }

    /// Returns whether etcd answered the last grant or renewal of the lease.
    pub fn is_etcd_reachable(&self) -> bool {
        self.is_etcd_reachable.load(Ordering::Relaxed)
    }

    pub async fn wait_until_registered(&self) {
        let _ = self.lease.clone().wait_for(Option::is_some).await;
    }

    /// Removes the entry, or leaves it to expire if etcd does not answer within a second.
    pub async fn deregister(&self) {
        self.task.abort();
        let lease = *self.lease.borrow();
        if let Some(id) = lease {
            let revoke = self.client.transport.call(LeaseRevokeRequest { id }, Priority::Urgent);
            let _ = timeout(REVOKE_TIMEOUT, revoke).await;
        }
    }
}

impl Client {
    /// Registers a gateway or controller in the background, in place of any earlier incarnation.
    pub fn register_process<T: Registered>(&self, value: T) -> Registration<T> {
        self.start_registration(value, |_, _| async { Ok(()) })
    }

    /// Like `register_process`, and first creates or updates the node's `NodeRecord`.
    pub fn register_node(&self, value: NodeRegistration) -> Registration<NodeRegistration> {
        self.start_registration(value, Client::store_node_record)
    }

    async fn store_node_record(self, registration: NodeRegistration) -> Result<(), Error> {
        let change = |record: &mut NodeRecord| {
            // The operator's removal declared one disk lost, not every later one of that name.
            record.is_removed &= record.last_registration.disk_id == registration.disk_id;
            record.last_registration = registration.clone();
            Ok::<(), Error>(())
        };
        while self.update_entry(&registration.name, change).await?.is_none() {
            self.create_entry(&NodeRecord::new(registration.clone())).await?;
        }
        Ok(())
    }

    fn start_registration<T: Registered, F: Future<Output = Result<(), Error>> + Send>(
        &self,
        value: T,
        prepare: impl Fn(Client, T) -> F + Send + Sync + 'static,
    ) -> Registration<T> {
        let (value, value_receiver) = watch::channel(value);
        let (lease_sender, lease) = watch::channel(None);
        let is_etcd_reachable = Arc::<AtomicBool>::default();
        let mut registrar = Registrar {
            client: self.create_background_client(),
            value: value_receiver,
            registered_lease: lease_sender,
            is_etcd_reachable: is_etcd_reachable.clone(),
            lease: None,
            has_registered: false,
        };
        let observer = tokio::spawn(registrar.client.clone().report_observations());
        let task = tokio::spawn(async move {
            let mut last_error = String::new();
            loop {
                match registrar.maintain_entry(&prepare).await {
                    Ok(()) => last_error.clear(),
                    Err(Error::LeaseExpired) => registrar.handle_lease_expiry(),
                    Err(error) => {
                        if error.to_string() != last_error {
                            tracing::warn!(%error, "cannot register in etcd");
                            last_error = error.to_string();
                        }
                        sleep(add_jitter(RETRY_DELAY)).await;
                    }
                }
            }
        });
        Registration {
            client: self.clone(),
            value,
            lease,
            is_etcd_reachable,
            task: AbortOnDropHandle::new(task),
            _observer: AbortOnDropHandle::new(observer),
        }
    }
}

struct Registrar<T> {
    client: Client,
    value: watch::Receiver<T>,
    registered_lease: watch::Sender<Option<i64>>,
    is_etcd_reachable: Arc<AtomicBool>,
    lease: Option<i64>,
    has_registered: bool,
}

impl<T: Registered> Registrar<T> {
    /// Writes the entry and keeps it alive. Returns when its state has to be read again.
    async fn maintain_entry<F: Future<Output = Result<(), Error>>>(
        &mut self,
        prepare: &impl Fn(Client, T) -> F,
    ) -> Result<(), Error> {
        let lease = self.renew_lease().await?;
        let mut value = self.value.borrow_and_update().clone();
        let key = format_entry_key::<T>(value.get_name());
        let (current, read_revision) = self.client.read_key(&key).await?;
        self.client.update_cluster_record(|_| {}).await?;
        let holder = current.as_ref().and_then(|pair| decode_value::<T>(pair).ok());
        if let Some(holder) = &holder
            && self.has_registered
            && holder.value.get_incarnation() != value.get_incarnation()
        {
            self.registered_lease.send_replace(None);
            return Err(Error::Rejected(format!("another process has registered as {key}")));
        }
        let mut revision = current.as_ref().map_or(0, |pair| pair.mod_revision);
        let is_current = current.is_some_and(|pair| pair.lease == lease)
            && holder.is_some_and(|holder| holder.value == value);
        let mut needs_write = !is_current;
        let stream = &self.client.watch_stream;
        let mut changes = stream.subscribe_to_range(
            key.clone(),
            String::new(),
            read_revision,
            Priority::Background,
        );
        let mut next_renewal = Instant::now() + add_jitter(KEEP_ALIVE_INTERVAL / 2);
        loop {
            if needs_write {
                prepare(self.client.clone(), value.clone()).await?;
                let conditions = vec![Compare::new(&key, revision)];
                match self.client.put_value(&key, &value, lease, conditions).await? {
                    WriteOutcome::Written { revision: written } => revision = written,
                    WriteOutcome::Conflict(_) => return Ok(()),
                }
                needs_write = false;
            }
            if self.registered_lease.send_replace(Some(lease)).is_none() {
                tracing::info!(key, "registered in etcd");
            }
            self.has_registered = true;
            tokio::select! {
                () = sleep_until(next_renewal) => {
                    next_renewal = Instant::now() + KEEP_ALIVE_INTERVAL;
                    self.renew_lease().await?;
                }
                Ok(()) = self.value.changed() => {
                    value = self.value.borrow_and_update().clone();
                    needs_write = true;
                }
                events = changes.recv() => match events {
                    Some(events) if events.iter().all(|e| e.kv.mod_revision <= revision) => {}
                    Some(_) => return Ok(()),
                    // An election ends every process's watch at once. Renewals are spread evenly.
                    None => {
                        tokio::select! {
                            () = sleep_until(next_renewal) => {}
                            _ = self.value.changed() => {}
                        }
                        return Ok(());
                    }
                },
            }
        }
    }

    /// Renews the lease, or grants one if there is none.
    async fn renew_lease(&mut self) -> Result<i64, Error> {
        let (transport, priority) = (&self.client.transport, Priority::Background);
        let answer = match self.lease {
            Some(id) => transport.call(LeaseKeepAliveRequest { id }, priority).await,
            None => {
                let ttl_seconds = LEASE_TTL.as_secs() as i64;
                transport.call(LeaseGrantRequest { ttl_seconds }, priority).await
            }
        };
        self.is_etcd_reachable.store(answer.is_ok(), Ordering::Relaxed);
        let answer = answer?;
        if answer.response.ttl_seconds <= 0 {
            return Err(Error::LeaseExpired);
        }
        Ok(*self.lease.insert(answer.response.id))
    }

    fn handle_lease_expiry(&mut self) {
        tracing::warn!("the etcd lease expired; registering again");
        self.client.transport.metrics.expired_leases.inc();
        self.lease = None;
        self.registered_lease.send_replace(None);
    }
}
