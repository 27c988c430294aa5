//! The fields of a certificate that renewal and revocation need.

use std::{fmt, net::IpAddr, path::Path};

use ring::signature::{ECDSA_P256_SHA256_ASN1, UnparsedPublicKey};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use serde::{Deserialize, Serialize};
use x509_parser::{extensions::GeneralName, parse_x509_certificate};

use super::{
    CA_CERTIFICATE_FILE, CERTIFICATE_FILE, CredentialsError, ParseError, files::parse_file,
    generate_random_bytes,
};

pub(super) const RESERVED_DOMAIN: &str = ".mirrorvol.internal";

/// Identifies one issue of a credentials directory: its certificate and its token.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Serial(Vec<u8>);

impl Serial {
    pub(super) fn generate() -> Self {
        Self::from_bytes(&generate_random_bytes::<16>())
    }

    /// Stands for the token that version 0.1.0 gave to all operators.
    pub fn for_shared_token() -> Self {
        Self(vec![1])
    }

    /// Returns the serial number of the peer of a completed handshake.
    pub fn from_peer(connection: &rustls::CommonState) -> Option<Self> {
        Some(CertificateSummary::parse(connection.peer_certificates()?.first()?).ok()?.serial)
    }

    /// `bytes` are a big-endian number.
    pub(super) fn from_bytes(bytes: &[u8]) -> Self {
        Self(bytes.iter().copied().skip_while(|&byte| byte == 0).collect())
    }

    pub fn from_hex(text: &str) -> Option<Self> {
        Some(Self::from_bytes(&hex::decode(text).ok()?))
    }

    pub(super) fn to_number(&self) -> rcgen::SerialNumber {
        rcgen::SerialNumber::from_slice(&self.0)
    }
}

impl fmt::Display for Serial {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.pad(&hex::encode(&self.0))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CertificateSummary {
    pub serial: Serial,
    /// A Unix time.
    pub expiry_seconds: i64,
}

impl CertificateSummary {
    pub(super) fn parse(der: &[u8]) -> Result<Self, ParseError> {
        let (_, certificate) = parse_x509_certificate(der)?;
        let expiry_seconds = certificate.validity().not_after.timestamp();
        Ok(Self { serial: Serial::from_bytes(certificate.raw_serial()), expiry_seconds })
    }
}

/// Returns the serial number of a directory's certificate, and the hosts for which it was issued.
pub(super) fn read_certificate(
    directory: &Path,
) -> Result<(Serial, Vec<String>), CredentialsError> {
    parse_file(directory, CERTIFICATE_FILE, |text| {
        let der = CertificateDer::from_pem_slice(text.as_bytes())?;
        let (_, certificate) = parse_x509_certificate(&der)?;
        let extension = certificate.subject_alternative_name()?;
        let names = extension.iter().flat_map(|extension| &extension.value.general_names);
        Ok::<_, ParseError>((
            Serial::from_bytes(certificate.raw_serial()),
            names.filter_map(format_host).collect(),
        ))
    })
}

fn format_host(name: &GeneralName) -> Option<String> {
    match *name {
        GeneralName::DNSName(name) if !name.ends_with(RESERVED_DOMAIN) => Some(name.into()),
        GeneralName::IPAddress(bytes) => {
            let version_4 = <[u8; 4]>::try_from(bytes).map(IpAddr::from);
            Some(version_4.or(<[u8; 16]>::try_from(bytes).map(IpAddr::from)).ok()?.to_string())
        }
        _ => None,
    }
}

/// The CA's public key, which verifies tokens and revocation lists.
#[derive(Clone, Debug)]
pub(super) struct AuthorityKey(pub Vec<u8>);

impl AuthorityKey {
    pub fn load(directory: &Path) -> Result<Self, CredentialsError> {
        parse_file(directory, CA_CERTIFICATE_FILE, |text| {
            let der = CertificateDer::from_pem_slice(text.as_bytes())?;
            let (_, certificate) = parse_x509_certificate(&der)?;
            Ok::<_, ParseError>(Self(certificate.public_key().subject_public_key.data.to_vec()))
        })
    }

    pub fn has_signed(&self, message: &[u8], signature: &[u8]) -> bool {
        UnparsedPublicKey::new(&ECDSA_P256_SHA256_ASN1, &self.0).verify(message, signature).is_ok()
    }
}
