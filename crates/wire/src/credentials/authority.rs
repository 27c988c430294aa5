//! A cluster's certificate authority. Keys are ECDSA P-256, which Go, GnuTLS and OpenSSL accept.

use std::{
    collections::BTreeSet,
    path::Path,
    time::{Duration, SystemTime},
};

use mirrorvol_core::id::{ClusterId, Name};
use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, DistinguishedName,
    DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyIdMethod, KeyPair, KeyUsagePurpose,
    RevokedCertParams, SanType,
};

use super::{
    ApiToken, AuthorityName, CertificateSummary, CredentialsError, Identity,
    METADATA_CLIENT_HOST_NAME, ParseError, RevocationList, Role, Serial,
    certificate::RESERVED_DOMAIN,
    files::{self, create_files, parse_file, replace_files},
    generate_random_bytes,
    trust::AuthorityKey,
};

pub const DEFAULT_VALIDITY: Duration = Duration::from_hours(2 * 365 * 24);
const AUTHORITY_VALIDITY: Duration = Duration::from_hours(30 * 365 * 24);
/// Certificates are valid from this long before their issue, for machines whose clocks are behind.
const MAX_CLOCK_SKEW: Duration = Duration::from_hours(7 * 24);

/// The name and the content of each file of a credentials directory.
type DirectoryContents = Vec<(&'static str, String)>;

pub struct Authority {
    cluster_id: ClusterId,
    public_key: AuthorityKey,
    certificate_pem: String,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    /// Creates a new cluster: a random id and a CA.
    pub fn generate() -> Result<Self, CredentialsError> {
        let cluster_id = ClusterId(u64::from_le_bytes(generate_random_bytes()));
        Self::generate_with_name(cluster_id, &AuthorityName::default())
    }

    /// Creates another authority of the same cluster.
    pub(super) fn generate_successor(&self) -> Result<Self, CredentialsError> {
        let suffix = hex::encode(generate_random_bytes::<8>());
        let name = AuthorityName(format!("{} {suffix}", AuthorityName::default()));
        Self::generate_with_name(self.cluster_id, &name)
    }

    fn generate_with_name(
        cluster_id: ClusterId,
        name: &AuthorityName,
    ) -> Result<Self, CredentialsError> {
        let key = generate_key()?;
        let pem = build_ca_parameters(cluster_id, name).self_signed(&key)?.pem();
        Ok(Self::parse(cluster_id, &pem, key).expect("it was just encoded"))
    }

    fn parse(cluster_id: ClusterId, pem: &str, key: KeyPair) -> Result<Self, ParseError> {
        let public_key = AuthorityKey::parse_bundle(pem)?.swap_remove(0);
        let issuer = Issuer::new(build_ca_parameters(cluster_id, &public_key.name), key);
        Ok(Self { cluster_id, public_key, certificate_pem: pem.into(), issuer })
    }

    pub fn save(&self, directory: &Path) -> Result<(), CredentialsError> {
        create_files(directory, &self.build_files())
    }

    pub(super) fn overwrite(&self, directory: &Path) -> Result<(), CredentialsError> {
        replace_files(directory, &self.build_files())
    }

    fn build_files(&self) -> DirectoryContents {
        vec![
            (files::CA_KEY_FILE, self.issuer.key().serialize_pem()),
            (files::CA_CERTIFICATE_FILE, self.certificate_pem.clone()),
            (files::CLUSTER_ID_FILE, self.cluster_id.to_string()),
        ]
    }

    pub fn load(directory: &Path) -> Result<Self, CredentialsError> {
        let parse_id = |text: &str| u64::from_str_radix(text.trim(), 16).map(ClusterId);
        let cluster_id = parse_file(directory, files::CLUSTER_ID_FILE, parse_id)?;
        let key = parse_file(directory, files::CA_KEY_FILE, KeyPair::from_pem)?;
        parse_file(directory, files::CA_CERTIFICATE_FILE, |pem| Self::parse(cluster_id, pem, key))
    }

    pub fn get_name(&self) -> &AuthorityName {
        &self.public_key.name
    }

    pub(super) fn get_public_key(&self) -> &AuthorityKey {
        &self.public_key
    }

    pub(super) fn get_certificate_pem(&self) -> &str {
        &self.certificate_pem
    }

    pub fn get_cluster_id(&self) -> ClusterId {
        self.cluster_id
    }

    /// Writes a new credentials directory. `hosts` are additional DNS names and IP addresses.
    pub fn issue_credentials(
        &self,
        role: Role,
        name: &Name,
        hosts: &[String],
        directory: &Path,
    ) -> Result<(), CredentialsError> {
        let bundle_pem = self.certificate_pem.clone();
        let files = self.build_credentials(role, name, hosts, DEFAULT_VALIDITY, bundle_pem)?;
        create_files(directory, &files)
    }

    /// `bundle_pem` has the certificates of the authorities that the directory trusts. The certificate
    /// is the last file, so one of this authority shows that the others were written.
    pub(super) fn build_credentials(
        &self,
        role: Role,
        name: &Name,
        hosts: &[String],
        validity: Duration,
        bundle_pem: String,
    ) -> Result<DirectoryContents, CredentialsError> {
        let identity = Identity { cluster_id: self.cluster_id, role, name: name.clone() };
        let (mut parameters, key) = (build_leaf_parameters(&identity, hosts)?, generate_key()?);
        set_validity(&mut parameters, validity);
        let certificate = parameters.signed_by(&key, &self.issuer)?;
        let mut contents =
            vec![(files::CA_CERTIFICATE_FILE, bundle_pem), (files::KEY_FILE, key.serialize_pem())];
        match role {
            Role::Operator | Role::Viewer => {
                let summary =
                    CertificateSummary::parse(certificate.der()).expect("it was just encoded");
                let token = ApiToken::sign(&identity, &summary, self.issuer.key())?;
                contents.push((files::TOKEN_FILE, token.as_str().into()));
            }
            Role::NbdClient => contents.extend([
                (files::NBD_CERTIFICATE_FILE, certificate.pem()),
                (files::NBD_KEY_FILE, key.serialize_pem()),
            ]),
            Role::Node | Role::Gateway | Role::Controller | Role::Etcd => {}
        }
        contents.push((files::CERTIFICATE_FILE, certificate.pem()));
        Ok(contents)
    }

    pub fn sign_revocation_list(
        &self,
        serials: &BTreeSet<Serial>,
    ) -> Result<RevocationList, CredentialsError> {
        let now = SystemTime::now();
        let build_entry = |serial: &Serial| RevokedCertParams {
            serial_number: serial.to_number(),
            revocation_time: now.into(),
            reason_code: None,
            invalidity_date: None,
        };
        let parameters = CertificateRevocationListParams {
            this_update: now.into(),
            next_update: (now + AUTHORITY_VALIDITY).into(),
            crl_number: (serials.len() as u64).into(),
            issuing_distribution_point: None,
            revoked_certs: serials.iter().map(build_entry).collect(),
            key_identifier_method: KeyIdMethod::Sha256,
        };
        let der = parameters.signed_by(&self.issuer)?.der().to_vec();
        RevocationList::parse(der, [&self.public_key])
    }
}

fn build_subject(cluster_id: ClusterId, unit: &str, common_name: &str) -> DistinguishedName {
    let mut subject = DistinguishedName::new();
    subject.push(DnType::OrganizationName, format!("mirrorvol {cluster_id}"));
    subject.push(DnType::OrganizationalUnitName, unit);
    subject.push(DnType::CommonName, common_name);
    subject
}

/// The library's default is P-384, whose handshakes take milliseconds.
fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn set_validity(parameters: &mut CertificateParams, validity: Duration) {
    let now = SystemTime::now();
    parameters.not_before = (now - MAX_CLOCK_SKEW).into();
    parameters.not_after = (now + validity.min(AUTHORITY_VALIDITY)).into();
}

/// The subject depends only on the arguments, so that a loaded authority issues under the same one.
fn build_ca_parameters(cluster_id: ClusterId, name: &AuthorityName) -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name = build_subject(cluster_id, "authority", &name.0);
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    set_validity(&mut parameters, AUTHORITY_VALIDITY);
    parameters
}

fn build_leaf_parameters(
    identity: &Identity,
    hosts: &[String],
) -> Result<CertificateParams, CredentialsError> {
    // A host name in the reserved domain would let this certificate pass for another role.
    let is_invalid = |host: &&String| {
        host.to_ascii_lowercase().trim_end_matches('.').ends_with(RESERVED_DOMAIN)
            || rustls::pki_types::ServerName::try_from(host.as_str()).is_err()
    };
    if let Some(host) = hosts.iter().find(is_invalid) {
        return Err(CredentialsError::InvalidHost(host.clone()));
    }
    let role = identity.role;
    let mut host_names = [hosts, &[role.get_host_name()]].concat();
    if !matches!(role, Role::NbdClient | Role::Viewer) {
        host_names.push(METADATA_CLIENT_HOST_NAME.into());
    }
    let mut parameters = CertificateParams::new(host_names)?;
    parameters.subject_alt_names.push(SanType::URI(identity.to_uri().try_into()?));
    parameters.distinguished_name =
        build_subject(identity.cluster_id, role.as_str(), identity.name.as_str());
    parameters.serial_number = Some(Serial::generate().to_number());
    parameters.is_ca = IsCa::ExplicitNoCa;
    parameters.use_authority_key_identifier_extension = true;
    parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
    if !matches!(role, Role::Operator | Role::Viewer | Role::NbdClient) {
        parameters.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
    }
    Ok(parameters)
}
