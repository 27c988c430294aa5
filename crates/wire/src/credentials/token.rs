//! The bearer token of the HTTP API.

use std::path::Path;

use super::{
    CredentialsError,
    files::{TOKEN_FILE, parse_file},
    generate_random_bytes,
};

const MIN_TOKEN_LENGTH: usize = 32;

#[derive(Clone)]
pub struct OperatorToken(String);

impl OperatorToken {
    pub(super) fn generate() -> Self {
        Self(generate_random_bytes::<32>().iter().map(|byte| format!("{byte:02x}")).collect())
    }

    /// Reads the token of a controller's or an operator's credentials directory.
    pub fn load(directory: &Path) -> Result<Self, CredentialsError> {
        parse_file(directory, TOKEN_FILE, |text| match text.trim() {
            token if token.len() >= MIN_TOKEN_LENGTH => Ok(Self(token.into())),
            _ => Err(format!("the token is shorter than {MIN_TOKEN_LENGTH} characters")),
        })
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Compares in constant time, as `blake3::Hash` does.
    pub fn matches_token(&self, presented_token: &str) -> bool {
        blake3::hash(self.0.as_bytes()) == blake3::hash(presented_token.as_bytes())
    }
}
