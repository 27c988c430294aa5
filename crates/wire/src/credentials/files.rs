//! The files of a credentials directory. Only their owner can read them.

use std::{fs::DirBuilder, io, os::unix::fs::DirBuilderExt, path::Path};

use super::CredentialsError;
use crate::durable_file::replace_file;

pub const CA_CERTIFICATE_FILE: &str = "ca-cert.pem";
pub const CERTIFICATE_FILE: &str = "cert.pem";
pub const KEY_FILE: &str = "key.pem";
pub const TOKEN_FILE: &str = "api-token";
/// In DER, which every release of etcd reads.
pub const REVOCATION_FILE: &str = "revoked.crl";
pub(super) const CA_KEY_FILE: &str = "ca-key.pem";
pub(super) const CLUSTER_ID_FILE: &str = "cluster-id";
/// QEMU and libnbd look for these two names.
pub(super) const NBD_CERTIFICATE_FILE: &str = "client-cert.pem";
pub(super) const NBD_KEY_FILE: &str = "client-key.pem";

pub(super) fn read_file(directory: &Path, name: &str) -> Result<String, CredentialsError> {
    let path = directory.join(name);
    std::fs::read_to_string(&path).map_err(|cause| CredentialsError::Read { path, cause })
}

pub(super) fn read_optional_file(path: &Path) -> Result<Option<Vec<u8>>, CredentialsError> {
    match std::fs::read(path) {
        Ok(bytes) => Ok(Some(bytes)),
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(cause) => Err(CredentialsError::Read { path: path.into(), cause }),
    }
}

/// Reads a file and parses it with `parse`, naming the file in either error.
pub(super) fn parse_file<T, E: ToString>(
    directory: &Path,
    name: &str,
    parse: impl FnOnce(&str) -> Result<T, E>,
) -> Result<T, CredentialsError> {
    parse(&read_file(directory, name)?).map_err(|cause| CredentialsError::Invalid {
        path: directory.join(name),
        reason: cause.to_string(),
    })
}

/// Creates `directory` and the given `(name, content)` files, unless one of them exists.
pub(super) fn create_files(
    directory: &Path,
    files: &[(&str, impl AsRef<[u8]>)],
) -> Result<(), CredentialsError> {
    match files.iter().map(|(name, _)| directory.join(name)).find(|path| path.exists()) {
        Some(path) => Err(CredentialsError::AlreadyExists { path }),
        None => replace_files(directory, files),
    }
}

/// A running daemon sees each file either whole or not at all.
pub(super) fn replace_files(
    directory: &Path,
    files: &[(&str, impl AsRef<[u8]>)],
) -> Result<(), CredentialsError> {
    let write_all = || -> io::Result<()> {
        DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
        files
            .iter()
            .try_for_each(|(name, content)| replace_file(&directory.join(name), content.as_ref()))
    };
    write_all().map_err(|cause| CredentialsError::Write { path: directory.into(), cause })
}
