//! Verifies each handshake against the trust bundle that is current at that time.
//!
//! Intermediate certificates are ignored, so the issuer of a verified certificate is in the bundle.

use std::{collections::BTreeSet, sync::Arc};

use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, SignatureScheme,
    client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    crypto::{WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature},
    pki_types::{CertificateDer, ServerName, UnixTime},
    server::danger::{ClientCertVerified, ClientCertVerifier},
};
use tokio::sync::watch;

use super::{CertificateSummary, Serial, trust::TrustBundle};

#[derive(Debug)]
pub(super) struct PeerVerifier {
    pub bundle: watch::Sender<Arc<TrustBundle>>,
    /// The serial numbers in the directory's `REVOCATION_FILE`.
    pub revoked_servers: BTreeSet<Serial>,
    pub algorithms: WebPkiSupportedAlgorithms,
}

impl PeerVerifier {
    pub fn get_bundle(&self) -> Arc<TrustBundle> {
        self.bundle.borrow().clone()
    }
}

/// The methods that the traits for servers and for clients have in common.
macro_rules! define_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_tls12_signature(message, certificate, signature, &self.algorithms)
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_tls13_signature(message, certificate, signature, &self.algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.algorithms.supported_schemes()
        }
    };
}

impl ServerCertVerifier for PeerVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        _intermediates: &[CertificateDer],
        name: &ServerName,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let verifier = &self.get_bundle().server_verifier;
        let verified = verifier.verify_server_cert(certificate, &[], name, ocsp_response, now)?;
        if self.revoked_servers.contains(&parse_summary(certificate)?.serial) {
            return Err(CertificateError::Revoked.into());
        }
        Ok(verified)
    }

    define_signature_methods!();
}

impl ClientCertVerifier for PeerVerifier {
    /// A client has one certificate, so it needs no hint.
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer,
        _intermediates: &[CertificateDer],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        let verified =
            self.get_bundle().client_verifier.verify_client_cert(certificate, &[], now)?;
        parse_summary(certificate).map(|_| verified)
    }

    define_signature_methods!();
}

fn parse_summary(certificate: &CertificateDer) -> Result<CertificateSummary, Error> {
    CertificateSummary::parse(certificate).map_err(|_| CertificateError::BadEncoding.into())
}
