//! Publishes the certificates of open NBD connections, so that a rotation does not revoke them.

use std::collections::BTreeMap;

use mirrorvol_wire::credentials::Serial;
use parking_lot::Mutex;

use crate::daemon::Gateway;

/// The number of connections for each serial number and `ROLE/NAME`.
pub type CertificateCounts = Mutex<BTreeMap<(Serial, String), isize>>;

/// Keeps a certificate in the gateway's registration until it is dropped.
pub struct CertificateGuard<'a> {
    gateway: &'a Gateway,
    certificate: (Serial, String),
}

impl<'a> CertificateGuard<'a> {
    pub fn new(gateway: &'a Gateway, serial: Serial, subject: String) -> Self {
        let guard = Self { gateway, certificate: (serial, subject) };
        guard.adjust_count(1);
        guard
    }

    fn adjust_count(&self, difference: isize) {
        let mut counts = self.gateway.certificate_counts.lock();
        *counts.entry(self.certificate.clone()).or_default() += difference;
        counts.retain(|_, connection_count| *connection_count > 0);
        self.gateway.registration.update_value(|registration| {
            registration.client_certificates = counts.keys().cloned().collect();
        });
    }
}

impl Drop for CertificateGuard<'_> {
    fn drop(&mut self) {
        self.adjust_count(-1);
    }
}
