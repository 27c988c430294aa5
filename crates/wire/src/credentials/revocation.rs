//! Revoked credentials: the CA's signed list, and a process's copy of it.

use std::collections::{BTreeSet, HashMap};

use futures_util::FutureExt;
use mirrorvol_core::message::RevocationOffer;
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};
use x509_parser::parse_x509_crl;

use super::{AuthorityName, CertificateSummary, CredentialsError, Serial, trust::AuthorityKey};

/// A longer list, of over about 25,000 serial numbers, would delay the I/O on its link.
const MAX_OFFERED_BYTES: usize = 1 << 20;

/// An X.509 certificate revocation list whose signature has been verified.
#[derive(Clone, Debug, Default)]
pub struct RevocationList {
    der: Vec<u8>,
    serials: BTreeSet<Serial>,
    issuer: AuthorityName,
}

impl RevocationList {
    /// Fails unless one of `keys` has signed the list.
    pub(super) fn parse<'a>(
        der: Vec<u8>,
        keys: impl IntoIterator<Item = &'a AuthorityKey>,
    ) -> Result<Self, CredentialsError> {
        let (_, list) =
            parse_x509_crl(&der).map_err(|_| CredentialsError::InvalidRevocationList)?;
        let (message, signature) = (list.tbs_cert_list.as_ref(), &list.signature_value.data);
        let key = keys.into_iter().find(|key| key.has_signed(message, signature));
        let issuer = key.ok_or(CredentialsError::InvalidRevocationList)?.name.clone();
        let serials = list
            .iter_revoked_certificates()
            .map(|it| Serial::from_bytes(it.raw_serial()))
            .collect();
        Ok(Self { der, serials, issuer })
    }

    /// Returns whether this list may replace `der`, whose signature need not be valid here. That
    /// order is the same in every process, so processes with different trust bundles agree on it.
    pub fn is_later_than(&self, der: &[u8]) -> bool {
        let get_order = |der| {
            let (_, list) = parse_x509_crl(der).ok()?;
            Some((list.iter_revoked_certificates().count(), list.last_update().timestamp()))
        };
        get_order(&self.der) > get_order(der)
    }

    pub fn get_issuer(&self) -> &AuthorityName {
        &self.issuer
    }

    pub fn get_der(&self) -> &[u8] {
        &self.der
    }

    pub fn get_serials(&self) -> &BTreeSet<Serial> {
        &self.serials
    }
}

/// The revocations that this process has seen. No revocation is ever withdrawn, so neither a
/// restored etcd nor a writer of etcd can undo one. A certificate also counts as revoked while its
/// issuer is missing from the trust bundle.
#[derive(Debug, Default)]
pub struct Revocations(Mutex<State>);

#[derive(Debug, Default)]
struct State {
    list: RevocationList,
    /// The union of all lists that this process has seen.
    serials: BTreeSet<Serial>,
    trusted_authorities: BTreeSet<AuthorityName>,
    /// One per open connection. Dropping the sender wakes that connection's task.
    waiters: HashMap<u64, (CertificateSummary, oneshot::Sender<()>)>,
    waiter_count: u64,
    list_changes: watch::Sender<()>,
}

impl State {
    fn is_revoked(&self, certificate: &CertificateSummary) -> bool {
        self.serials.contains(&certificate.serial)
            || !self.trusted_authorities.contains(&certificate.issuer)
    }

    fn wake_revoked_waiters(&mut self) {
        let mut waiters = std::mem::take(&mut self.waiters);
        waiters.retain(|_, (certificate, _)| !self.is_revoked(certificate));
        self.waiters = waiters;
    }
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

    /// The result includes the list if that has more than `peer_serial_count` entries.
    pub fn build_offer(&self, peer_serial_count: u64) -> RevocationOffer {
        let RevocationList { der, serials, .. } = &self.0.lock().list;
        let serial_count = serials.len() as u64;
        let is_included = serial_count > peer_serial_count && der.len() <= MAX_OFFERED_BYTES;
        RevocationOffer {
            serial_count,
            der: if is_included { der.clone() } else { Vec::new() }.into(),
        }
    }

    /// The receiver is notified whenever the result of `get_list` may have changed.
    pub fn subscribe_to_list(&self) -> watch::Receiver<()> {
        self.0.lock().list_changes.subscribe()
    }

    pub fn is_revoked(&self, certificate: &CertificateSummary) -> bool {
        self.0.lock().is_revoked(certificate)
    }

    /// Closes the connections whose certificates another authority has issued.
    pub(super) fn set_trusted_authorities(&self, names: BTreeSet<AuthorityName>) {
        let mut state = self.0.lock();
        state.trusted_authorities = names;
        state.wake_revoked_waiters();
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
            state.serials.extend(list.serials.iter().cloned());
            state.wake_revoked_waiters();
            state.list = list;
            state.list_changes.send_replace(());
        }
        !is_outdated
    }

    /// Returns `None` if `certificate` is revoked first. It never polls `future` after that.
    pub async fn run_until_revoked<T>(
        &self,
        certificate: CertificateSummary,
        future: impl Future<Output = T>,
    ) -> Option<T> {
        tokio::select! {
            biased;
            () = self.wait_for_revocation(certificate) => None,
            output = future => Some(output),
        }
    }

    /// Returns at once if `certificate` is revoked. A poll takes no lock, so it suits the I/O path.
    pub async fn wait_for_revocation(&self, certificate: CertificateSummary) {
        let (sender, receiver) = oneshot::channel();
        let _waiter = {
            let mut state = self.0.lock();
            if state.is_revoked(&certificate) {
                return;
            }
            state.waiter_count += 1;
            let id = state.waiter_count;
            state.waiters.insert(id, (certificate, sender));
            Waiter { revocations: self, id }
        };
        receiver.map(drop).await;
    }
}
