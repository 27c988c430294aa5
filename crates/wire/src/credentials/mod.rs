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
mod revocation_file;
mod rotation;
mod token;
mod tree;
mod trust;
mod verifier;

use std::{
    collections::BTreeSet,
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

pub use authority::{Authority, DEFAULT_VALIDITY};
pub use certificate::{CertificateSummary, Serial};
use files::read_optional_file;
pub use files::{CA_CERTIFICATE_FILE, CERTIFICATE_FILE, KEY_FILE, REVOCATION_FILE, TOKEN_FILE};
pub use identity::{Identity, METADATA_CLIENT_HOST_NAME, Role};
use mirrorvol_core::{
    id::{ClusterId, Name},
    message::RevocationOffer,
};
use own_key::{KeyResolver, OwnKey};
pub use revocation::{RevocationList, Revocations};
pub use revocation_file::start_revocation_file;
pub use rotation::{Rotation, RotationStep};
use rustls::{
    ClientConfig, ServerConfig,
    client::Resumption,
    crypto::{CryptoProvider, ring},
    server::{WebPkiClientVerifier, danger::ClientCertVerifier},
};
pub use token::{ApiToken, TokenError, TokenVerifier};
use tokio::sync::watch;
pub use tree::CredentialsTree;
use trust::TrustBundle;
pub use trust::{AuthorityName, TrustProbe};
use verifier::PeerVerifier;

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
    #[error(
        "{CA_CERTIFICATE_FILE} lacks {0}, which issued {CERTIFICATE_FILE}: install all files of the \
         directory from the credentials tree"
    )]
    UntrustedIssuer(AuthorityName),
    #[error("cannot generate a certificate: {0}")]
    Generate(#[from] rcgen::Error),
}

/// Clones share the key, the trust bundle and the revocations.
#[derive(Clone, Debug)]
pub struct Credentials {
    directory: PathBuf,
    identity: Identity,
    provider: Arc<CryptoProvider>,
    verifier: Arc<PeerVerifier>,
    key: Arc<KeyResolver>,
    revocations: Arc<Revocations>,
}

impl Credentials {
    /// Loads a directory that `Authority::issue_credentials` wrote.
    pub fn load(directory: &Path) -> Result<Self, CredentialsError> {
        let provider = Arc::new(build_provider());
        let bundle = TrustBundle::load(directory, &provider)?;
        let key = OwnKey::load(directory, &provider)?;
        let revocations = Arc::<Revocations>::default();
        revocations.set_trusted_authorities(bundle.list_names());
        let verifier = PeerVerifier {
            revoked_servers: load_revoked_serials(directory, &bundle)?,
            bundle: watch::Sender::new(Arc::new(bundle)),
            algorithms: provider.signature_verification_algorithms,
        };
        Ok(Self {
            directory: directory.into(),
            identity: key.identity.clone(),
            provider,
            verifier: Arc::new(verifier),
            key: Arc::new(KeyResolver(watch::Sender::new(key))),
            revocations,
        })
    }

    /// Makes new connections use the directory's present certificate and trust bundle, and closes
    /// those of an authority that has left the bundle. Returns whether either is new.
    pub fn reload_files(&self) -> Result<bool, CredentialsError> {
        let key = OwnKey::load(&self.directory, &self.provider)?;
        let bundle = TrustBundle::load(&self.directory, &self.provider)?;
        let authorities = bundle.list_names();
        if key.identity != self.identity {
            let Identity { role, name, .. } = self.identity.clone();
            return Err(CredentialsError::WrongIdentity { actual: key.identity, role, name });
        }
        if !authorities.contains(&key.summary.issuer) {
            return Err(CredentialsError::UntrustedIssuer(key.summary.issuer));
        }
        self.revocations.set_trusted_authorities(authorities);
        let is_new_bundle = self.verifier.bundle.send_if_modified(|current| {
            std::mem::replace(current, Arc::new(bundle)).keys != current.keys
        });
        let is_new_key = (self.key.0)
            .send_if_modified(|current| std::mem::replace(current, key).summary != current.summary);
        Ok(is_new_bundle || is_new_key)
    }

    pub fn get_certificate(&self) -> CertificateSummary {
        self.key.0.borrow().summary.clone()
    }

    pub fn list_trusted_authorities(&self) -> BTreeSet<AuthorityName> {
        self.verifier.get_bundle().list_names()
    }

    /// The result completes once a reload after this call has replaced the certificate or the bundle.
    pub fn subscribe_to_reloads(&self) -> impl Future<Output = ()> + use<> {
        let (mut keys, mut bundles) = (self.key.0.subscribe(), self.verifier.bundle.subscribe());
        async move {
            tokio::select! {
                _ = keys.changed() => {}
                _ = bundles.changed() => {}
            }
        }
    }

    pub fn get_revocations(&self) -> &Arc<Revocations> {
        &self.revocations
    }

    pub fn verify_revocation_list(&self, der: Vec<u8>) -> Result<RevocationList, CredentialsError> {
        RevocationList::parse(der, &self.verifier.get_bundle().keys)
    }

    /// Enforces the list in `offer`, if it has a valid one, and returns the offer for its sender.
    pub fn answer_revocation_offer(&self, offer: &RevocationOffer) -> RevocationOffer {
        if offer.serial_count > self.revocations.build_offer(u64::MAX).serial_count
            && let Ok(list) = self.verify_revocation_list(offer.der.to_vec())
        {
            self.revocations.extend_list(list);
        }
        self.revocations.build_offer(offer.serial_count)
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

    /// Returns a TLS 1.3 client that presents this certificate and trusts only the bundle's authorities.
    pub fn build_client_config(&self) -> ClientConfig {
        let mut config = ClientConfig::builder_with_provider(self.provider.clone())
            .with_safe_default_protocol_versions()
            .expect("the provider supports the default versions")
            .dangerous()
            .with_custom_certificate_verifier(self.verifier.clone())
            .with_client_cert_resolver(self.key.clone());
        // All servers of a role share one server name, so their tickets would be confused.
        config.resumption = Resumption::disabled();
        config
    }

    /// Returns a server that requires a client certificate of this cluster.
    pub fn build_server_config(&self) -> ServerConfig {
        self.build_server_config_with(self.verifier.clone())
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
        // A resumed session skips the verifier, and so would outlast its client's certificate.
        config.send_tls13_tickets = 0;
        config.session_storage = Arc::new(rustls::server::NoServerSessionStorage {});
        config
    }
}

/// Returns the serial numbers in the `REVOCATION_FILE` of `directory`, if that exists.
fn load_revoked_serials(
    directory: &Path,
    bundle: &TrustBundle,
) -> Result<BTreeSet<Serial>, CredentialsError> {
    let path = directory.join(REVOCATION_FILE);
    let Some(der) = read_optional_file(&path)? else { return Ok(BTreeSet::new()) };
    match RevocationList::parse(der, &bundle.keys) {
        Ok(list) => Ok(list.get_serials().clone()),
        Err(cause) => Err(CredentialsError::Invalid { path, reason: cause.to_string() }),
    }
}

/// Puts AES-128-GCM first, the fastest suite on processors with AES instructions. It omits P-384,
/// which a server would prefer, and which costs more than all the rest of a handshake.
#[expect(
    deprecated,
    reason = "ring has no post-quantum key exchange, but builds with only a C compiler"
)]
fn build_provider() -> CryptoProvider {
    let mut provider = ring::default_provider();
    let preferred = rustls::CipherSuite::TLS13_AES_128_GCM_SHA256;
    provider.cipher_suites.sort_by_key(|suite| suite.suite() != preferred);
    provider.kx_groups.retain(|group| group.name() != rustls::NamedGroup::secp384r1);
    provider
}

/// Returns bytes from the operating system's cryptographic generator.
pub fn generate_random_bytes<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    build_provider().secure_random.fill(&mut bytes).expect("getrandom succeeds");
    bytes
}
