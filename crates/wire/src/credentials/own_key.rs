//! A process's own certificate and key, which it can replace while it runs.

use std::{path::Path, sync::Arc};

use rustls::{
    SignatureScheme,
    client::ResolvesClientCert,
    crypto::CryptoProvider,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    server::{ClientHello, ResolvesServerCert},
    sign::CertifiedKey,
};
use tokio::sync::watch;

use super::{
    CERTIFICATE_FILE, CertificateSummary, CredentialsError, Identity, KEY_FILE, ParseError,
    files::parse_file,
};

#[derive(Debug)]
pub(super) struct OwnKey {
    pub identity: Identity,
    pub summary: CertificateSummary,
    key: Arc<CertifiedKey>,
}

impl OwnKey {
    pub fn load(directory: &Path, provider: &CryptoProvider) -> Result<Self, CredentialsError> {
        let (identity, summary, certificate) = parse_file(directory, CERTIFICATE_FILE, |text| {
            let certificate = CertificateDer::from_pem_slice(text.as_bytes())?;
            let identity =
                Identity::from_certificate(&certificate).ok_or("it has no mirrorvol identity")?;
            Ok::<_, ParseError>((identity, CertificateSummary::parse(&certificate)?, certificate))
        })?;
        let key = parse_file(directory, KEY_FILE, |text| {
            let key = PrivateKeyDer::from_pem_slice(text.as_bytes())?;
            Ok::<_, ParseError>(CertifiedKey::from_der(vec![certificate], key, provider)?)
        })?;
        Ok(Self { identity, summary, key: Arc::new(key) })
    }
}

/// Gives each handshake the key that is current at that time.
#[derive(Debug)]
pub(super) struct KeyResolver(pub watch::Sender<OwnKey>);

impl ResolvesClientCert for KeyResolver {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(self.0.borrow().key.clone())
    }

    fn has_certs(&self) -> bool {
        true
    }
}

impl ResolvesServerCert for KeyResolver {
    fn resolve(&self, _: ClientHello) -> Option<Arc<CertifiedKey>> {
        Some(self.0.borrow().key.clone())
    }
}
