//! Distributes the revocation list, and keeps a daemon's own certificate and trust bundle up to date.

use std::{collections::BTreeSet, time::Duration};

use mirrorvol_core::id::Name;
use mirrorvol_wire::{
    Role,
    credentials::{AuthorityName, CertificateSummary, RevocationList},
};
use serde::Deserialize;
use tokio::time::sleep;

use crate::{
    Client, ControllerRegistration, Error, GatewayRegistration, NodeRegistration,
    client::{MAX_UPDATE_ATTEMPTS, create_contention_error},
    entry::{decode_value, format_entry_prefix},
    etcd::connector::MemberCertificate,
};

/// An empty value stands for no list.
pub(crate) const REVOCATIONS_KEY: &str = "/mirrorvol/revocations";
const RELOAD_INTERVAL: Duration = Duration::from_secs(5);

/// The certificate that a registered daemon presents on new connections.
#[derive(Clone, Debug, PartialEq)]
pub struct DaemonCertificate {
    /// `ROLE/NAME`.
    pub subject: String,
    pub certificate: CertificateSummary,
    pub trusted_authorities: BTreeSet<AuthorityName>,
}

impl Client {
    /// Returns each etcd member's endpoint and, if it runs, its certificate and trusted authorities.
    pub async fn probe_member_certificates(&self) -> Vec<(String, Option<MemberCertificate>)> {
        self.transport.probe_member_certificates().await
    }

    pub async fn list_daemon_certificates(&self) -> Result<Vec<DaemonCertificate>, Error> {
        #[derive(Deserialize)]
        struct Registration {
            name: Name,
            certificate: Option<CertificateSummary>,
            #[serde(default)]
            trusted_authorities: BTreeSet<AuthorityName>,
        }

        let mut certificates = Vec::new();
        for (role, prefix) in [
            (Role::Node, format_entry_prefix::<NodeRegistration>()),
            (Role::Gateway, format_entry_prefix::<GatewayRegistration>()),
            (Role::Controller, format_entry_prefix::<ControllerRegistration>()),
        ] {
            for pair in self.list_prefix(&prefix, false).await?.0 {
                let Registration { name, certificate, trusted_authorities } =
                    decode_value(&pair)?.value;
                let subject = format!("{role}/{name}");
                certificates.extend(certificate.map(|certificate| DaemonCertificate {
                    subject,
                    certificate,
                    trusted_authorities,
                }));
            }
        }
        Ok(certificates)
    }

    /// Writes `list` to etcd, and then enforces it. Returns false, and changes nothing, if `list` lacks
    /// a revocation of etcd's list or of this process's.
    pub async fn replace_revocations(&self, list: RevocationList) -> Result<bool, Error> {
        let revocations = self.credentials.get_revocations();
        for _ in 0..MAX_UPDATE_ATTEMPTS {
            let stored = self.read_revocation_list().await?;
            self.adopt_revocations(&stored.der);
            if !list.get_serials().is_superset(revocations.get_list().get_serials()) {
                return Ok(false);
            }
            if stored.der == list.get_der() {
                return Ok(true);
            }
            if self.swap_revocation_list(stored, list.get_der()).await? {
                revocations.extend_list(list);
                return Ok(true);
            }
        }
        Err(create_contention_error(REVOCATIONS_KEY))
    }

    /// Returns false if this process's list should replace `der`. A list that it cannot verify may be
    /// a later one, from an authority that its trust bundle lacks.
    fn adopt_revocations(&self, der: &[u8]) -> bool {
        let revocations = self.credentials.get_revocations();
        revocations.is_current_list(der)
            || match self.credentials.verify_revocation_list(der.into()) {
                Ok(list) => revocations.extend_list(list),
                Err(_) => !revocations.get_list().is_later_than(der),
            }
    }

    /// Enforces every revocation that etcd held when this was called.
    pub async fn load_revocations(&self) -> Result<(), Error> {
        self.adopt_revocations(&self.read_revocation_list().await?.der);
        Ok(())
    }

    /// Like `load_revocations`. It also writes this process's list to an etcd that has lost it.
    pub(crate) async fn synchronize_revocations(&self) -> Result<(), Error> {
        while !self.adopt_revocations(&self.read_revocation_list().await?.der) {
            self.replace_revocations(self.credentials.get_revocations().get_list()).await?;
        }
        Ok(())
    }

    /// Never returns.
    pub(crate) async fn follow_revocations(&self) {
        let mut lists = self.watch_value(REVOCATIONS_KEY.into());
        while let Some(stored) = lists.recv().await {
            let list = self.assemble_revocation_list(stored).await;
            let is_adopted = list.is_ok_and(|list| self.adopt_revocations(&list.der));
            while !is_adopted && self.synchronize_revocations().await.is_err() {
                self.wait_for_renewal().await;
            }
        }
    }

    /// Never returns.
    pub(crate) async fn reload_certificates(&self) {
        // etcd's list may have a signature that only the new trust bundle verifies.
        let mut needs_revocations = false;
        loop {
            self.transport
                .metrics
                .certificate_expiry
                .set(self.credentials.get_certificate().expiry_seconds);
            sleep(RELOAD_INTERVAL).await;
            match self.credentials.reload_files() {
                Ok(true) => {
                    tracing::info!("loaded a renewed certificate or trust bundle");
                    needs_revocations = true;
                }
                Ok(false) => {}
                Err(error) => {
                    tracing::warn!(%error, "keeping the present certificate and trust bundle")
                }
            }
            needs_revocations = needs_revocations && self.load_revocations().await.is_err();
        }
    }
}
