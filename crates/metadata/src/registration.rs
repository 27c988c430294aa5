//! Registrations: entries that exist while their process is running.
//!
//! A registration is attached to an etcd lease. The process watches its own entry, so that it
//! registers again at once if the lease expires while it is alive.

mod lease;
mod predecessor;
mod registrar;

use std::{sync::Arc, time::Duration};

use mirrorvol_core::{
    format::{ActiveFormat, Feature},
    id::Incarnation,
};
use tokio::{
    sync::{SetOnce, watch},
    time::timeout,
};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

pub(crate) use self::lease::LeaseState;
use self::{lease::keep_lease_alive, registrar::Registrar};
use crate::{
    Client, Entry, Error, Event, EventLevel, Host, NodeRecord, NodeRegistration, Witness,
    etcd::{messages::LeaseRevokeRequest, transport::Priority},
};

const REVOKE_TIMEOUT: Duration = Duration::from_secs(1);

/// Sets the fields of an entry that need a feature, if the format has it.
type FieldGate<T> = Box<dyn Fn(&mut T, &ActiveFormat) + Send + Sync>;

pub trait Registered: Entry + PartialEq {
    fn get_incarnation(&self) -> Incarnation;

    /// Returns whether a durable copy of `earlier` can stand for this value for a while.
    fn is_covered_by(&self, _earlier: &Self) -> bool {
        false
    }
}

/// Keeps an entry registered in the background. If it is dropped, the entry expires.
pub struct Registration<T> {
    pub(crate) client: Client,
    pub(crate) value: watch::Sender<T>,
    refusal: Arc<SetOnce<Error>>,
    task: AbortOnDropHandle<()>,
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
        self.client.lease.borrow().is_registered
    }

    /// Returns whether etcd answered the last grant or renewal of the lease.
    pub fn is_etcd_reachable(&self) -> bool {
        self.client.lease.borrow().renewal_time.is_some()
    }

    pub async fn wait_until_registered(&self) {
        let _ = self.client.lease.subscribe().wait_for(|state| state.is_registered).await;
    }

    /// Waits for `shutdown`. If another running process had the name first, or the cluster's format
    /// is too new for this build, it cancels that and fails.
    pub async fn wait_for_shutdown(&self, shutdown: &CancellationToken) -> Result<(), Error> {
        let refusal = shutdown.run_until_cancelled(self.refusal.wait()).await;
        shutdown.cancel();
        refusal.cloned().map_or(Ok(()), Err)
    }

    /// Lets another process of this machine replace the entry, which stays until then.
    pub async fn release_name(&self) {
        self.task.abort();
        while !self.task.is_finished() {
            tokio::task::yield_now().await;
        }
    }

    /// Removes the entry, or leaves it to expire if etcd does not answer within a second.
    pub async fn deregister(&self) {
        self.task.abort();
        let lease = self.client.lease.borrow().id;
        if let Some(id) = lease {
            let revoke = self.client.transport.call(LeaseRevokeRequest { id }, Priority::Urgent);
            let _ = timeout(REVOKE_TIMEOUT, revoke).await;
        }
    }
}

impl Client {
    /// Registers a gateway or controller in the background, in place of a dead predecessor.
    pub fn register_process<T: Registered>(&self, value: T) -> Registration<T> {
        self.start_registration(value, Box::new(|_, _| {}), |_, _| async { Ok(()) })
    }

    /// Like `register_process`. It first lets `witness` check etcd, so that no live node hides
    /// evidence of a restore, and creates or updates the node's `NodeRecord`.
    pub fn register_node(
        &self,
        value: NodeRegistration,
        host: Host,
        witness: Arc<Witness>,
    ) -> Registration<NodeRegistration> {
        let set_host = move |value: &mut NodeRegistration, format: &ActiveFormat| {
            value.host = format.gate_value(Feature::Inventory, host.clone()).ok();
        };
        self.start_registration(value, Box::new(set_host), move |client, value| {
            let witness = witness.clone();
            async move {
                witness.complete_first_check().await?;
                client.store_node_record(value).await
            }
        })
    }

    /// Returns whether others may see this process as unregistered, now or within seconds.
    pub fn is_registration_at_risk(&self) -> bool {
        self.lease.borrow().is_at_risk()
    }

    /// Waits for the next renewal of this process's lease. Renewals are spread evenly over the
    /// fleet, so retries that wait for them add no load to an etcd that is down or has just returned.
    pub(crate) async fn wait_for_renewal(&self) {
        let known_time = self.lease.borrow().renewal_time;
        let _ = self.lease.subscribe().wait_for(|state| state.renewal_time > known_time).await;
    }

    /// Returns at once, unless this process has a lease whose last renewal has failed. The renewal is
    /// then its only call to an etcd that is down.
    pub(crate) async fn wait_while_renewals_fail(&self) {
        let mut states = self.lease.subscribe();
        let _ = states.wait_for(|state| state.id.is_none() || state.renewal_time.is_some()).await;
    }

    async fn store_node_record(self, registration: NodeRegistration) -> Result<(), Error> {
        let change = |record: &mut NodeRecord| {
            // The operator's removal declared one disk lost, not every later one of that name.
            record.is_removed &= record.last_registration.disk_id == registration.disk_id;
            record.last_registration = registration.clone();
            Ok::<(), Error>(())
        };
        while self.update_entry(&registration.name, change).await?.is_none() {
            self.create_node_record(&NodeRecord::new(registration.clone())).await?;
        }
        Ok(())
    }

    fn start_registration<T: Registered, F: Future<Output = Result<(), Error>> + Send>(
        &self,
        value: T,
        set_gated_fields: FieldGate<T>,
        prepare_write: impl Fn(Client, T) -> F + Send + Sync + 'static,
    ) -> Registration<T> {
        let (name, client) = (value.get_name().clone(), self.create_background_client());
        let (value, refusal) = (watch::Sender::new(value), Arc::<SetOnce<Error>>::default());
        let mut registrar =
            Registrar::new(client.clone(), value.subscribe(), set_gated_fields, prepare_write);
        let task_refusal = refusal.clone();
        let task = tokio::spawn(async move {
            let error = tokio::select! {
                error = registrar.run_until_refused() => error,
                error = client.follow_format() => error,
                () = keep_lease_alive(&client.transport, &client.lease) => unreachable!("it never returns"),
                () = client.follow_revocations() => unreachable!("it never returns"),
                () = client.reload_certificates() => unreachable!("it never returns"),
                () = client.transport.maintain_connections() => unreachable!("it never returns"),
                () = client.report_observations() => unreachable!("it never returns"),
            };
            if let Error::DuplicateName(_) = error {
                let message =
                    format!("refused a second process named {name}; check for a cloned machine");
                let _ = client.store_event(&Event::new(EventLevel::Error, name, message)).await;
            }
            let _ = task_refusal.set(error);
        });
        Registration { client: self.clone(), value, refusal, task: AbortOnDropHandle::new(task) }
    }
}

/// Logs an error once, until another result follows it.
#[derive(Default)]
struct ErrorLog(Option<String>);

impl ErrorLog {
    fn log_result<T>(&mut self, result: &Result<T, Error>) {
        let error = result.as_ref().err().filter(|error| !matches!(error, Error::LeaseExpired));
        let text = error.map(Error::to_string);
        if let Some(error) = text.as_ref().filter(|_| text != self.0) {
            tracing::warn!(%error, "cannot register in etcd");
        }
        self.0 = text;
    }
}
