//! One process's certificate and key, and the TLS configurations built from them.
//!
//! Each cluster has its own CA, so a verified certificate belongs to the same cluster. The
//! configurations verify only that: a server must then check `Identity::from_peer` for the role.

mod authority;
mod certificate;
mod files;
mod identity;
mod own_key;
mod revocation;
mod token;
mod tree;

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

pub use authority::{Authority, DEFAULT_VALIDITY};
use certificate::AuthorityKey;
pub use certificate::{CertificateSummary, Serial};
pub use files::{CA_CERTIFICATE_FILE, CERTIFICATE_FILE, KEY_FILE, REVOCATION_FILE, TOKEN_FILE};
use files::{parse_file, read_optional_file};
pub use identity::{Identity, METADATA_CLIENT_HOST_NAME, Role};
use mirrorvol_core::id::{ClusterId, Name};
use own_key::{KeyResolver, OwnKey};
pub use revocation::{RevocationList, Revocations};
use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    client::{Resumption, WebPkiServerVerifier},
    crypto::{CryptoProvider, ring},
    pki_types::{CertificateDer, pem::PemObject},
    server::{WebPkiClientVerifier, danger::ClientCertVerifier},
};
pub use token::{ApiToken, TokenError, TokenVerifier};
use tokio::sync::watch;
pub use tree::CredentialsTree;

type ParseError = Box<dyn std::error::Error>;

const REISSUE_HINT: &str = "issue the directory with `mirrorvol credentials`";

#[derive(Debug, thiserror::Error)]
pub enum CredentialsError {
    #[error("cannot read {path:?} ({cause}): check its permissions, or {REISSUE_HINT}")]
    Read { path: PathBuf, cause: io::Error },
    #[error("cannot write credentials to {path:?}: {cause}")]
    Write { path: PathBuf, cause: io::Error },
    #[error("{path:?} already exists: choose a new directory")]
    AlreadyExists { path: PathBuf },
    #[error("{path:?} is invalid ({reason}): {REISSUE_HINT}")]
    Invalid { path: PathBuf, reason: String },
    #[error("the credentials are those of {actual}, not of {role} {name}: {REISSUE_HINT}")]
    WrongIdentity { actual: Identity, role: Role, name: Name },
    #[error(
        "unknown role {0:?}: use node, gateway, controller, operator, viewer, etcd or nbd-client"
    )]
    UnknownRole(String),
    #[error("invalid host {0:?}: use an IP address, or a DNS name outside mirrorvol.internal")]
    InvalidHost(String),
    #[error("the revocation list is malformed, or this cluster's authority has not signed it")]
    InvalidRevocationList,
    #[error("the authority has issued no credentials to {role}/{name}")]
    NotIssued { role: Role, name: Name },
    #[error("cannot generate a certificate: {0}")]
    Generate(#[from] rcgen::Error),
}

/// Clones share the key and the revocations.
#[derive(Clone, Debug)]
pub struct Credentials {
    directory: PathBuf,
    identity: Identity,
    provider: Arc<CryptoProvider>,
    roots: Arc<RootCertStore>,
    server_verifier: Arc<WebPkiServerVerifier>,
    authority_key: AuthorityKey,
    key: Arc<KeyResolver>,
    revocations: Arc<Revocations>,
}

impl Credentials {
    /// Loads a directory that `Authority::issue_credentials` wrote.
    pub fn load(directory: &Path) -> Result<Self, CredentialsError> {
        let provider = Arc::new(build_provider());
        let roots = parse_file(directory, CA_CERTIFICATE_FILE, |text| {
            let mut roots = RootCertStore::empty();
            roots.add(CertificateDer::from_pem_slice(text.as_bytes())?)?;
            Ok::<_, ParseError>(Arc::new(roots))
        })?;
        let key = OwnKey::load(directory, &provider)?;
        Ok(Self {
            directory: directory.into(),
            identity: key.identity.clone(),
            server_verifier: load_server_verifier(directory, &roots, &provider)?,
            provider,
            roots,
            authority_key: AuthorityKey::load(directory)?,
            key: Arc::new(KeyResolver(watch::Sender::new(key))),
            revocations: Arc::default(),
        })
    }

    /// Makes new connections use the directory's present certificate. Returns whether it is new.
    pub fn reload_certificate(&self) -> Result<bool, CredentialsError> {
        let key = OwnKey::load(&self.directory, &self.provider)?;
        if key.identity != self.identity {
            let Identity { role, name, .. } = self.identity.clone();
            return Err(CredentialsError::WrongIdentity { actual: key.identity, role, name });
        }
        Ok(self
            .key
            .0
            .send_if_modified(|current| std::mem::replace(current, key).summary != current.summary))
    }

    pub fn get_certificate(&self) -> CertificateSummary {
        self.key.0.borrow().summary.clone()
    }

    /// Waits until a reload has replaced the certificate with this serial number.
    pub async fn wait_for_renewal(&self, serial: &Serial) {
        let _ = self.key.0.subscribe().wait_for(|key| key.summary.serial != *serial).await;
    }

    pub fn get_revocations(&self) -> &Arc<Revocations> {
        &self.revocations
    }

    pub fn verify_revocation_list(&self, der: Vec<u8>) -> Result<RevocationList, CredentialsError> {
        RevocationList::parse(der, &self.authority_key)
    }

    /// Loads a daemon's credentials, and checks that they were issued for `role` and `name`.
    pub fn load_for(directory: &Path, role: Role, name: &Name) -> Result<Self, CredentialsError> {
        let credentials = Self::load(directory)?;
        let actual = credentials.identity.clone();
        if (actual.role, &actual.name) != (role, name) {
            return Err(CredentialsError::WrongIdentity { actual, role, name: name.clone() });
        }
        Ok(credentials)
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Returns the DNS names and IP addresses for which the certificate was issued.
    pub fn read_hosts(&self) -> Result<Vec<String>, CredentialsError> {
        Ok(certificate::read_certificate(self.get_directory())?.1)
    }

    pub fn get_identity(&self) -> &Identity {
        &self.identity
    }

    pub fn get_cluster_id(&self) -> ClusterId {
        self.identity.cluster_id
    }

    /// Returns a TLS 1.3 client that presents this certificate and trusts only the cluster's CA.
    pub fn build_client_config(&self) -> ClientConfig {
        let mut config = ClientConfig::builder_with_provider(self.provider.clone())
            .with_safe_default_protocol_versions()
            .expect("the provider supports the default versions")
            .with_webpki_verifier(self.server_verifier.clone())
            .with_client_cert_resolver(self.key.clone());
        // All servers of a role share one server name, so their tickets would be confused.
        config.resumption = Resumption::disabled();
        config
    }

    /// Returns a server that requires a client certificate of this cluster.
    pub fn build_server_config(&self) -> ServerConfig {
        let builder =
            WebPkiClientVerifier::builder_with_provider(self.roots.clone(), self.provider.clone());
        self.build_server_config_with(builder.build().expect("there is one root certificate"))
    }

    /// Returns a server that requests no client certificate, for browsers and bearer tokens.
    pub fn build_https_server_config(&self) -> ServerConfig {
        self.build_server_config_with(WebPkiClientVerifier::no_client_auth())
    }

    fn build_server_config_with(&self, verifier: Arc<dyn ClientCertVerifier>) -> ServerConfig {
        let mut config = ServerConfig::builder_with_provider(self.provider.clone())
            .with_safe_default_protocol_versions()
            .expect("the provider supports the default versions")
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(self.key.clone());
        config.ignore_client_order = true;
        config.send_tls13_tickets = 0;
        config
    }
}

/// The verifier refuses the servers in the `REVOCATION_FILE` of `directory`, if that exists.
fn load_server_verifier(
    directory: &Path,
    roots: &Arc<RootCertStore>,
    provider: &Arc<CryptoProvider>,
) -> Result<Arc<WebPkiServerVerifier>, CredentialsError> {
    let path = directory.join(REVOCATION_FILE);
    WebPkiServerVerifier::builder_with_provider(roots.clone(), provider.clone())
        .with_crls(read_optional_file(&path)?.map(Into::into))
        .build()
        .map_err(|cause| CredentialsError::Invalid { path, reason: cause.to_string() })
}

/// Puts AES-128-GCM first, the fastest suite on processors with AES instructions.
#[expect(
    deprecated,
    reason = "ring has no post-quantum key exchange, but builds with only a C compiler"
)]
fn build_provider() -> CryptoProvider {
    let mut provider = ring::default_provider();
    let preferred = rustls::CipherSuite::TLS13_AES_128_GCM_SHA256;
    provider.cipher_suites.sort_by_key(|suite| suite.suite() != preferred);
    provider
}

/// Returns bytes from the operating system's cryptographic generator.
pub fn generate_random_bytes<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    build_provider().secure_random.fill(&mut bytes).expect("getrandom succeeds");
    bytes
}
