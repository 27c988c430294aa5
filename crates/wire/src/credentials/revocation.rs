//! Revoked credentials: the CA's signed list, and a process's copy of it.

use std::collections::{BTreeSet, HashMap};

use futures_util::FutureExt;
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};
use x509_parser::parse_x509_crl;

use super::{CredentialsError, Serial, certificate::AuthorityKey};

/// An X.509 certificate revocation list whose signature has been verified.
#[derive(Clone, Debug, Default)]
pub struct RevocationList {
    der: Vec<u8>,
    serials: BTreeSet<Serial>,
}

impl RevocationList {
    pub(super) fn parse(der: Vec<u8>, key: &AuthorityKey) -> Result<Self, CredentialsError> {
        let list = parse_x509_crl(&der).ok().map(|(_, list)| list);
        let list = list
            .filter(|list| key.has_signed(list.tbs_cert_list.as_ref(), &list.signature_value.data));
        let list = list.ok_or(CredentialsError::InvalidRevocationList)?;
        let serials = list
            .iter_revoked_certificates()
            .map(|it| Serial::from_bytes(it.raw_serial()))
            .collect();
        Ok(Self { der, serials })
    }

    pub fn get_der(&self) -> &[u8] {
        &self.der
    }

    pub fn get_serials(&self) -> &BTreeSet<Serial> {
        &self.serials
    }
}

/// The revocations that this process has seen. No revocation is ever withdrawn, so neither a
/// restored etcd nor a writer of etcd can undo one.
#[derive(Debug, Default)]
pub struct Revocations(Mutex<State>);

#[derive(Debug, Default)]
struct State {
    list: RevocationList,
    /// The union of all lists that this process has seen.
    serials: BTreeSet<Serial>,
    /// One per open connection. Dropping the sender wakes that connection's task.
    waiters: HashMap<u64, (Serial, oneshot::Sender<()>)>,
    waiter_count: u64,
    list_changes: watch::Sender<()>,
}

struct Waiter<'a> {
    revocations: &'a Revocations,
    id: u64,
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.revocations.0.lock().waiters.remove(&self.id);
    }
}

impl Revocations {
    pub fn get_list(&self) -> RevocationList {
        self.0.lock().list.clone()
    }

    /// The receiver is notified whenever the result of `get_list` may have changed.
    pub fn subscribe_to_list(&self) -> watch::Receiver<()> {
        self.0.lock().list_changes.subscribe()
    }

    pub fn is_revoked(&self, serial: &Serial) -> bool {
        self.0.lock().serials.contains(serial)
    }

    pub fn is_current_list(&self, der: &[u8]) -> bool {
        self.0.lock().list.der == der
    }

    /// Enforces `list` in addition to all earlier ones. Returns false, and keeps the present list,
    /// if `list` is a proper subset of it.
    pub fn extend_list(&self, list: RevocationList) -> bool {
        let mut state = self.0.lock();
        let is_outdated = list.serials.len() < state.list.serials.len()
            && list.serials.is_subset(&state.list.serials);
        if !is_outdated {
            state.waiters.retain(|_, (serial, _)| !list.serials.contains(serial));
            state.serials.extend(list.serials.iter().cloned());
            state.list = list;
            state.list_changes.send_replace(());
        }
        !is_outdated
    }

    /// Returns `None` if `serial` is revoked first. It never polls `future` after that.
    pub async fn run_until_revoked<T>(
        &self,
        serial: Serial,
        future: impl Future<Output = T>,
    ) -> Option<T> {
        tokio::select! {
            biased;
            () = self.wait_for_revocation(serial) => None,
            output = future => Some(output),
        }
    }

    /// Returns at once if `serial` is revoked. A poll takes no lock, so it suits the I/O path.
    pub async fn wait_for_revocation(&self, serial: Serial) {
        let (sender, receiver) = oneshot::channel();
        let _waiter = {
            let mut state = self.0.lock();
            if state.serials.contains(&serial) {
                return;
            }
            state.waiter_count += 1;
            let id = state.waiter_count;
            state.waiters.insert(id, (serial, sender));
            Waiter { revocations: self, id }
        };
        receiver.map(drop).await;
    }
}
