//! The authorities that a process trusts: one, or two while the authority's key is rotated.

use std::{
    collections::BTreeSet,
    fmt,
    path::Path,
    sync::{Arc, OnceLock},
};

use ring::signature::{ECDSA_P256_SHA256_ASN1, UnparsedPublicKey};
use rustls::{
    RootCertStore, SignatureScheme,
    client::{ResolvesClientCert, WebPkiServerVerifier},
    crypto::CryptoProvider,
    pki_types::{CertificateDer, pem::PemObject},
    server::{WebPkiClientVerifier, danger::ClientCertVerifier},
    sign::CertifiedKey,
};
use serde::{Deserialize, Serialize};
use x509_parser::{parse_x509_certificate, prelude::FromDer, x509::X509Name};

use super::{CA_CERTIFICATE_FILE, CredentialsError, ParseError, files::parse_file};

/// The common name of an authority. Each key has its own, and path validation compares it with a
/// certificate's issuer, so a verified certificate names the key that signed it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AuthorityName(pub String);

/// The name of every cluster's first authority.
impl Default for AuthorityName {
    fn default() -> Self {
        Self("mirrorvol CA".into())
    }
}

impl AuthorityName {
    pub(super) fn parse(name: &X509Name) -> Result<Self, ParseError> {
        let attribute = name.iter_common_name().next().ok_or("the issuer has no common name")?;
        Ok(Self(attribute.as_str()?.into()))
    }
}

impl fmt::Display for AuthorityName {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.pad(&self.0)
    }
}

/// An authority's public key, which verifies tokens and revocation lists.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct AuthorityKey {
    pub name: AuthorityName,
    public_key: Vec<u8>,
}

impl AuthorityKey {
    /// Parses each certificate of `pem`. There is at least one.
    pub fn parse_bundle(pem: &str) -> Result<Vec<Self>, ParseError> {
        let parse_key = |der: CertificateDer| {
            let (_, certificate) = parse_x509_certificate(&der)?;
            Ok(Self {
                name: AuthorityName::parse(certificate.subject())?,
                public_key: certificate.public_key().subject_public_key.data.to_vec(),
            })
        };
        let keys = CertificateDer::pem_slice_iter(pem.as_bytes()).map(|der| parse_key(der?));
        let keys: Vec<_> = keys.collect::<Result<_, ParseError>>()?;
        if keys.is_empty() { Err("it contains no certificate".into()) } else { Ok(keys) }
    }

    pub fn has_signed(&self, message: &[u8], signature: &[u8]) -> bool {
        let key = UnparsedPublicKey::new(&ECDSA_P256_SHA256_ASN1, &self.public_key);
        key.verify(message, signature).is_ok()
    }
}

/// The content of `CA_CERTIFICATE_FILE`.
#[derive(Debug)]
pub(super) struct TrustBundle {
    pub keys: Vec<AuthorityKey>,
    pub server_verifier: Arc<WebPkiServerVerifier>,
    pub client_verifier: Arc<dyn ClientCertVerifier>,
}

impl TrustBundle {
    pub fn load(
        directory: &Path,
        provider: &Arc<CryptoProvider>,
    ) -> Result<Self, CredentialsError> {
        parse_file(directory, CA_CERTIFICATE_FILE, |text| {
            let mut roots = RootCertStore::empty();
            for der in CertificateDer::pem_slice_iter(text.as_bytes()) {
                roots.add(der?)?;
            }
            let (keys, roots) = (AuthorityKey::parse_bundle(text)?, Arc::new(roots));
            let server =
                WebPkiServerVerifier::builder_with_provider(roots.clone(), provider.clone());
            let client = WebPkiClientVerifier::builder_with_provider(roots, provider.clone());
            Ok::<_, ParseError>(Self {
                keys,
                server_verifier: server.build()?,
                client_verifier: client.build()?,
            })
        })
    }

    pub fn list_names(&self) -> BTreeSet<AuthorityName> {
        self.keys.iter().map(|key| key.name.clone()).collect()
    }
}

/// Records the authorities in one server's request for a client certificate. etcd lists those that
/// it loaded at its start.
#[derive(Debug)]
pub struct TrustProbe {
    resolver: Arc<dyn ResolvesClientCert>,
    authorities: OnceLock<BTreeSet<AuthorityName>>,
}

impl TrustProbe {
    /// Makes the first handshake of `config` fill the result.
    pub fn install(config: &mut rustls::ClientConfig) -> Arc<Self> {
        let resolver = config.client_auth_cert_resolver.clone();
        let probe = Arc::new(Self { resolver, authorities: OnceLock::new() });
        config.client_auth_cert_resolver = probe.clone();
        probe
    }

    pub fn get_authorities(&self) -> BTreeSet<AuthorityName> {
        self.authorities.get().cloned().unwrap_or_default()
    }
}

impl ResolvesClientCert for TrustProbe {
    fn resolve(
        &self,
        subjects: &[&[u8]],
        schemes: &[SignatureScheme],
    ) -> Option<Arc<CertifiedKey>> {
        let parse_name = |der: &&[u8]| AuthorityName::parse(&X509Name::from_der(der).ok()?.1).ok();
        self.authorities.get_or_init(|| subjects.iter().filter_map(parse_name).collect());
        self.resolver.resolve(subjects, schemes)
    }

    fn has_certs(&self) -> bool {
        true
    }
}
