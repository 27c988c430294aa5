//! Writes a process's entry, and writes it again whenever it changes or disappears.

use std::{collections::BTreeSet, pin::pin, time::Duration};

use mirrorvol_wire::credentials::{AuthorityName, CertificateSummary};
use serde::{Deserialize, Serialize};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use super::{
    ErrorLog, FieldGate, Registered,
    lease::report_expiry,
    predecessor::{LeaseObserver, LockId, NameLock},
};
use crate::{
    Client, Error, Version, WriteOutcome,
    entry::{decode_value, format_entry_key},
    etcd::{
        add_jitter,
        messages::{Compare, LeaseTimeToLiveRequest},
        subscribers::WatchedKeys,
        transport::Priority,
    },
};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_PREPARATION_AGE: Duration = Duration::from_secs(120);

/// The stored value. Other readers decode it as `T`.
#[derive(PartialEq, Serialize, Deserialize)]
struct ProcessEntry<T> {
    #[serde(flatten)]
    value: T,
    lock_id: Option<LockId>,
    /// `None` in format 1.
    certificate: Option<CertificateSummary>,
    #[serde(default)]
    trusted_authorities: BTreeSet<AuthorityName>,
    /// `None` in formats 1 and 2.
    version: Option<Version>,
}

pub struct Registrar<T, P> {
    client: Client,
    value: watch::Receiver<T>,
    set_gated_fields: FieldGate<T>,
    /// Precedes each write of the entry, unless the value `is_covered_by` a recently prepared one.
    prepare_write: P,
    name_lock: Option<NameLock>,
    predecessor_lease: LeaseObserver,
    /// The lease under which this process was last registered.
    registered_lease: Option<i64>,
    /// The revision of this process's last write of the entry, or 0 once another process has the name.
    written_revision: i64,
}

impl<T, P, F> Registrar<T, P>
where
    T: Registered,
    P: Fn(Client, T) -> F,
    F: Future<Output = Result<(), Error>>,
{
    pub fn new(
        client: Client,
        value: watch::Receiver<T>,
        set_gated_fields: FieldGate<T>,
        prepare_write: P,
    ) -> Self {
        let predecessor_lease = LeaseObserver::default();
        Self {
            client,
            value,
            set_gated_fields,
            prepare_write,
            name_lock: None,
            predecessor_lease,
            registered_lease: None,
            written_revision: 0,
        }
    }

    /// Returns only if another running process had the name first.
    pub async fn run_until_refused(&mut self) -> Error {
        let (mut states, mut error_log) = (self.client.lease.subscribe(), ErrorLog::default());
        loop {
            let granted =
                states.wait_for(|state| state.id.is_some()).await.ok().and_then(|it| it.id);
            let result = self.maintain_entry(granted.expect("the client holds the sender")).await;
            error_log.log_result(&result);
            match result {
                Ok(()) => {}
                Err(error @ Error::DuplicateName(_)) if self.registered_lease.is_none() => {
                    return error;
                }
                Err(Error::LeaseExpired) => {
                    report_expiry(&self.client.transport, &self.client.lease, granted)
                }
                Err(_) => self.client.wait_for_renewal().await,
            }
        }
    }

    /// Returns when the entry has to be read again.
    async fn maintain_entry(&mut self, lease: i64) -> Result<(), Error> {
        if self.name_lock.is_none() {
            self.name_lock = NameLock::try_acquire(self.client.credentials.get_directory()).ok();
        }
        let lock_id = self.name_lock.as_ref().map(|lock| lock.id.clone());
        if self.registered_lease.is_none() {
            self.client.synchronize_revocations().await?;
            self.client.store_format().await;
        }
        let mut format_changes = self.client.local_format.changes.subscribe();
        let active_format = Some(self.client.get_active_format().get_format());
        let mut reload = pin!(self.client.credentials.subscribe_to_reloads());
        let mut entry = ProcessEntry {
            value: self.read_value(),
            lock_id,
            certificate: Some(self.client.credentials.get_certificate()),
            trusted_authorities: self.client.credentials.list_trusted_authorities(),
            version: Some(Version { active_format, ..Version::get_current() }),
        };
        let key = format_entry_key::<T>(entry.value.get_name());
        let (current, read_revision) = self.client.read_key(&key).await?;
        let (mut revision, holder_lease) =
            current.as_ref().map_or((0, 0), |pair| (pair.mod_revision, pair.lease));
        let holder = current
            .as_ref()
            .map(decode_value::<ProcessEntry<T>>)
            .transpose()?
            .map(|stored| stored.value);
        // A restore of etcd can bring back a predecessor: an entry from before this process's own, or a
        // holder of this lock. If the latter has replaced this process under the present lease, it runs
        // on a clone of this machine.
        if let Some(holder) = &holder
            && holder.value.get_incarnation() != entry.value.get_incarnation()
            && revision >= self.written_revision
            && (entry.lock_id.is_none()
                || holder.lock_id != entry.lock_id
                || self.registered_lease == Some(lease))
        {
            self.written_revision = 0;
            self.set_registered(lease, false);
            return self.poll_predecessor(holder_lease).await;
        }
        self.set_registered(lease, holder_lease == lease);
        let mut needs_write = holder_lease != lease || holder.as_ref() != Some(&entry);
        let stream = &self.client.watch_stream;
        let (keys, pairs) = (WatchedKeys::Key(&key), current.as_slice());
        let mut changes =
            stream.subscribe_to_keys(keys, pairs, read_revision, Priority::Background);
        let mut states = self.client.lease.subscribe();
        // Each later write replaces this process's own entry, which a raise of the format has seen.
        let mut guard = needs_write.then(|| self.client.build_registration_guard());
        let mut prepared: Option<(T, Instant)> = None;
        loop {
            if std::mem::take(&mut needs_write) {
                if !prepared.as_ref().is_some_and(|(value, time)| {
                    entry.value.is_covered_by(value) && time.elapsed() < MAX_PREPARATION_AGE
                }) {
                    (self.prepare_write)(self.client.clone(), entry.value.clone()).await?;
                    prepared = Some((entry.value.clone(), Instant::now()));
                }
                let (condition, operation) = guard.take().unzip();
                let conditions =
                    Vec::from_iter(condition.into_iter().chain([Compare::new(&key, revision)]));
                let operations = Vec::from_iter(operation);
                match self
                    .client
                    .put_with_operations(&key, &entry, lease, conditions, operations)
                    .await?
                {
                    WriteOutcome::Written { revision: written } => revision = written,
                    WriteOutcome::Conflict(_) => {
                        return self.client.synchronize_format().await.map(drop);
                    }
                }
                self.set_registered(lease, true);
            }
            self.written_revision = revision;
            let wait_for_change = async {
                while let Some(events) = changes.recv().await {
                    if events.iter().any(|event| event.kv.mod_revision > revision) {
                        return;
                    }
                }
                // An election ends every process's watch at once. Renewals are spread evenly.
                self.client.wait_for_renewal().await;
            };
            tokio::select! {
                () = wait_for_change => return Ok(()),
                () = &mut reload => return Ok(()),
                _ = format_changes.changed() => return Ok(()),
                _ = states.wait_for(|state| state.id != Some(lease)) => return Ok(()),
                Ok(()) = self.value.changed() => {}
            }
            if changes.is_closed() {
                return Ok(());
            }
            (entry.value, needs_write) = (self.read_value(), true);
        }
    }

    fn read_value(&mut self) -> T {
        let mut value = self.value.borrow_and_update().clone();
        (self.set_gated_fields)(&mut value, self.client.get_active_format());
        value
    }

    /// Fails once the process that holds the name, under lease `id`, is known to be running.
    async fn poll_predecessor(&mut self, id: i64) -> Result<(), Error> {
        let request = LeaseTimeToLiveRequest { id };
        let lease = self.client.transport.call(request, Priority::Background).await?.response;
        if self.predecessor_lease.observe_lease(lease) {
            return Err(Error::DuplicateName(self.value.borrow().get_name().clone()));
        }
        sleep(add_jitter(POLL_INTERVAL)).await;
        Ok(())
    }

    fn set_registered(&mut self, lease: i64, is_registered: bool) {
        if is_registered {
            self.registered_lease = Some(lease);
        }
        let is_changed = self.client.lease.send_if_modified(|state| {
            state.id == Some(lease)
                && std::mem::replace(&mut state.is_registered, is_registered) != is_registered
        });
        if is_changed && is_registered {
            tracing::info!(name = %self.value.borrow().get_name(), "registered in etcd");
        }
    }
}

#[cfg(test)]
mod fixture_tests {
    use mirrorvol_fixtures::{Encoding, check_samples};

    use super::*;

    #[test]
    fn etcd_value_matches_its_format_fixtures() {
        fn check_registration<T: Registered>(name: &str) {
            check_samples(name, Encoding::Named, |sampler| {
                let (value, lock_id, certificate, trusted_authorities, version) =
                    sampler.build_value()?;
                Some(ProcessEntry::<T> {
                    value,
                    lock_id,
                    certificate,
                    trusted_authorities,
                    version,
                })
            });
        }

        check_registration::<crate::NodeRegistration>("etcd-live-node");
        check_registration::<crate::GatewayRegistration>("etcd-live-gateway");
        check_registration::<crate::ControllerRegistration>("etcd-live-controller");
    }
}
