//! The fields of a certificate that renewal and revocation need.

use std::{fmt, net::IpAddr, path::Path};

use rustls::pki_types::{CertificateDer, pem::PemObject};
use serde::{Deserialize, Serialize};
use x509_parser::{extensions::GeneralName, parse_x509_certificate};

use super::{
    AuthorityName, CERTIFICATE_FILE, CredentialsError, ParseError, files::parse_file,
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
    #[serde(default)]
    pub issuer: AuthorityName,
}

impl CertificateSummary {
    /// Returns the certificate of the peer of a completed handshake.
    pub fn from_peer(connection: &rustls::CommonState) -> Option<Self> {
        Self::parse(connection.peer_certificates()?.first()?).ok()
    }

    pub(super) fn parse(der: &[u8]) -> Result<Self, ParseError> {
        let (_, certificate) = parse_x509_certificate(der)?;
        let expiry_seconds = certificate.validity().not_after.timestamp();
        let issuer = AuthorityName::parse(certificate.issuer())?;
        Ok(Self { serial: Serial::from_bytes(certificate.raw_serial()), expiry_seconds, issuer })
    }
}

/// Returns a directory's certificate, and the hosts for which it was issued.
pub(super) fn read_certificate(
    directory: &Path,
) -> Result<(CertificateSummary, Vec<String>), CredentialsError> {
    parse_file(directory, CERTIFICATE_FILE, |text| {
        let der = CertificateDer::from_pem_slice(text.as_bytes())?;
        let (_, certificate) = parse_x509_certificate(&der)?;
        let extension = certificate.subject_alternative_name()?;
        let names = extension.iter().flat_map(|extension| &extension.value.general_names);
        Ok::<_, ParseError>((
            CertificateSummary::parse(&der)?,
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
