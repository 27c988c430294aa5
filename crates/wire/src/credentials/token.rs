//! The bearer tokens of the HTTP API.
//!
//! A token is `ROLE/NAME/SERIAL/EXPIRY/SIGNATURE`, signed by the CA. So controllers store no tokens,
//! and an operator can still sign in to rebuild a lost etcd.

use std::{
    path::Path,
    time::{SystemTime, UNIX_EPOCH},
};

use mirrorvol_core::id::Name;
use rcgen::{KeyPair, SigningKey};

use super::{
    CertificateSummary, Credentials, CredentialsError, Identity, Role, Serial,
    files::{TOKEN_FILE, parse_file},
};

const MIN_TOKEN_LENGTH: usize = 32;
/// Keeps a token's signature from being valid for anything else that the CA signs.
const SIGNATURE_PREFIX: &str = "mirrorvol API token ";
const SHARED_TOKEN_NAME: &str = "shared-token";

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum TokenError {
    #[error(
        "the bearer token is missing or wrong; use the file api-token of this cluster's operator \
         or viewer credentials"
    )]
    Invalid,
    #[error(
        "the token of {0} has expired; replace it with `mirrorvol credentials renew --dir DIR`"
    )]
    Expired(Name),
    #[error("the token of {0} was revoked")]
    Revoked(Name),
}

#[derive(Clone)]
pub struct ApiToken(String);

impl ApiToken {
    pub(super) fn sign(
        Identity { role, name, .. }: &Identity,
        CertificateSummary { serial, expiry_seconds, .. }: &CertificateSummary,
        key: &KeyPair,
    ) -> Result<Self, CredentialsError> {
        let claims = format!("{role}/{name}/{serial}/{expiry_seconds}");
        let signature = key.sign(format!("{SIGNATURE_PREFIX}{claims}").as_bytes())?;
        Ok(Self(format!("{claims}/{}", hex::encode(signature))))
    }

    pub fn load(directory: &Path) -> Result<Self, CredentialsError> {
        parse_file(directory, TOKEN_FILE, |text| match text.trim() {
            token if token.len() >= MIN_TOKEN_LENGTH => Ok(Self(token.into())),
            _ => Err(format!("the token is shorter than {MIN_TOKEN_LENGTH} characters")),
        })
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }
}

pub struct TokenVerifier {
    credentials: Credentials,
    /// Only a controller's directory from version 0.1.0 has one.
    shared_token: Option<ApiToken>,
}

impl TokenVerifier {
    pub fn new(credentials: &Credentials) -> Result<Self, CredentialsError> {
        let directory = credentials.get_directory();
        let shared_token = directory.join(TOKEN_FILE).exists().then(|| ApiToken::load(directory));
        Ok(Self { credentials: credentials.clone(), shared_token: shared_token.transpose()? })
    }

    /// Returns the role and the name of the token's holder, and the certificate that was issued with it.
    pub fn verify_token(
        &self,
        token: &str,
        now: SystemTime,
    ) -> Result<(Role, Name, CertificateSummary), TokenError> {
        let (role, name, summary) = self.parse_token(token).ok_or(TokenError::Invalid)?;
        let now_seconds = now.duration_since(UNIX_EPOCH).map_or(0, |time| time.as_secs() as i64);
        if self.credentials.get_revocations().is_revoked(&summary) {
            Err(TokenError::Revoked(name))
        } else if now_seconds > summary.expiry_seconds {
            Err(TokenError::Expired(name))
        } else {
            Ok((role, name, summary))
        }
    }

    fn parse_token(&self, token: &str) -> Option<(Role, Name, CertificateSummary)> {
        // `blake3::Hash` compares in constant time.
        let hash_text = |text: &str| blake3::hash(text.as_bytes());
        if self.shared_token.as_ref().is_some_and(|shared| hash_text(&shared.0) == hash_text(token))
        {
            let summary = CertificateSummary {
                serial: Serial::for_shared_token(),
                expiry_seconds: i64::MAX,
                ..self.credentials.get_certificate()
            };
            return Some((Role::Operator, SHARED_TOKEN_NAME.parse().ok()?, summary));
        }
        let (claims, signature) = token.rsplit_once('/')?;
        let message = format!("{SIGNATURE_PREFIX}{claims}");
        let (bundle, signature) =
            (self.credentials.verifier.get_bundle(), hex::decode(signature).ok()?);
        let key = bundle.keys.iter().find(|key| key.has_signed(message.as_bytes(), &signature))?;
        let [role, name, serial, expiry] = Vec::from_iter(claims.split('/')).try_into().ok()?;
        let summary = CertificateSummary {
            serial: Serial::from_hex(serial)?,
            expiry_seconds: expiry.parse().ok()?,
            issuer: key.name.clone(),
        };
        Some((role.parse().ok()?, name.parse().ok()?, summary))
    }
}
