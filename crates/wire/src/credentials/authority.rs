//! A cluster's certificate authority. Keys are ECDSA P-256, which Go, GnuTLS and OpenSSL accept.

use std::path::Path;

use mirrorvol_core::id::{ClusterId, Name};
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, SanType,
};

use super::{
    CredentialsError, Identity, METADATA_CLIENT_HOST_NAME, OperatorToken, Role,
    files::{self, parse_file, read_file, write_files},
    generate_random_bytes,
};

pub struct Authority {
    cluster_id: ClusterId,
    certificate_pem: String,
    issuer: Issuer<'static, KeyPair>,
    token: OperatorToken,
}

impl Authority {
    /// Creates a new cluster: a random id, a CA and an operator token.
    pub fn generate() -> Result<Self, CredentialsError> {
        let cluster_id = ClusterId(u64::from_le_bytes(generate_random_bytes()));
        let (parameters, key) = (build_ca_parameters(cluster_id), generate_key()?);
        Ok(Self {
            cluster_id,
            certificate_pem: parameters.self_signed(&key)?.pem(),
            issuer: Issuer::new(parameters, key),
            token: OperatorToken::generate(),
        })
    }

    pub fn save(&self, directory: &Path) -> Result<(), CredentialsError> {
        write_files(
            directory,
            &[
                (files::CA_KEY_FILE, &self.issuer.key().serialize_pem()),
                (files::CA_CERTIFICATE_FILE, &self.certificate_pem),
                (files::CLUSTER_ID_FILE, &self.cluster_id.to_string()),
                (files::TOKEN_FILE, self.token.as_str()),
            ],
        )
    }

    pub fn load(directory: &Path) -> Result<Self, CredentialsError> {
        let parse_id = |text: &str| u64::from_str_radix(text.trim(), 16).map(ClusterId);
        let cluster_id = parse_file(directory, files::CLUSTER_ID_FILE, parse_id)?;
        let key = parse_file(directory, files::CA_KEY_FILE, KeyPair::from_pem)?;
        Ok(Self {
            cluster_id,
            certificate_pem: read_file(directory, files::CA_CERTIFICATE_FILE)?,
            issuer: Issuer::new(build_ca_parameters(cluster_id), key),
            token: OperatorToken::load(directory)?,
        })
    }

    pub fn get_cluster_id(&self) -> ClusterId {
        self.cluster_id
    }

    /// Writes a new credentials directory. `hosts` are additional DNS names and IP addresses.
    /// Controllers and operators also get the operator token.
    pub fn issue_credentials(
        &self,
        role: Role,
        name: &Name,
        hosts: &[String],
        directory: &Path,
    ) -> Result<(), CredentialsError> {
        let identity = Identity { cluster_id: self.cluster_id, role, name: name.clone() };
        let key = generate_key()?;
        let certificate = build_leaf_parameters(&identity, hosts)?.signed_by(&key, &self.issuer)?;
        let (certificate_pem, key_pem) = (certificate.pem(), key.serialize_pem());
        let mut contents = vec![
            (files::CA_CERTIFICATE_FILE, self.certificate_pem.as_str()),
            (files::CERTIFICATE_FILE, &certificate_pem),
            (files::KEY_FILE, &key_pem),
        ];
        match role {
            Role::Controller | Role::Operator => {
                contents.push((files::TOKEN_FILE, self.token.as_str()));
            }
            Role::NbdClient => contents.extend([
                (files::NBD_CERTIFICATE_FILE, certificate_pem.as_str()),
                (files::NBD_KEY_FILE, &key_pem),
            ]),
            Role::Node | Role::Gateway | Role::Etcd => {}
        }
        write_files(directory, &contents)
    }
}

fn build_subject(cluster_id: ClusterId, unit: &str, common_name: &str) -> DistinguishedName {
    let mut subject = DistinguishedName::new();
    subject.push(DnType::OrganizationName, format!("mirrorvol {cluster_id}"));
    subject.push(DnType::OrganizationalUnitName, unit);
    subject.push(DnType::CommonName, common_name);
    subject
}

/// Depends only on `cluster_id`, so that a loaded authority issues under the same subject.
/// The library's default is P-384, whose handshakes take milliseconds.
fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn build_ca_parameters(cluster_id: ClusterId) -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name = build_subject(cluster_id, "authority", "mirrorvol CA");
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    parameters
}

/// Keeps rcgen's validity period (1975 to 4096): expiry or a wrong clock must not stop disk I/O.
fn build_leaf_parameters(
    identity: &Identity,
    hosts: &[String],
) -> Result<CertificateParams, CredentialsError> {
    // A host name in the reserved domain would let this certificate pass for another role.
    let is_invalid = |host: &&String| {
        host.to_ascii_lowercase().trim_end_matches('.').ends_with(".mirrorvol.internal")
            || rustls::pki_types::ServerName::try_from(host.as_str()).is_err()
    };
    if let Some(host) = hosts.iter().find(is_invalid) {
        return Err(CredentialsError::InvalidHost(host.clone()));
    }
    let role = identity.role;
    let mut host_names = [hosts, &[role.get_host_name()]].concat();
    if role != Role::NbdClient {
        host_names.push(METADATA_CLIENT_HOST_NAME.into());
    }
    let mut parameters = CertificateParams::new(host_names)?;
    parameters.subject_alt_names.push(SanType::URI(identity.to_uri().try_into()?));
    parameters.distinguished_name =
        build_subject(identity.cluster_id, role.as_str(), identity.name.as_str());
    parameters.is_ca = IsCa::ExplicitNoCa;
    parameters.use_authority_key_identifier_extension = true;
    parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
    if !matches!(role, Role::Operator | Role::NbdClient) {
        parameters.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
    }
    Ok(parameters)
}
