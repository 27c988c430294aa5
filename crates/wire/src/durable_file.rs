//! Replaces a small file so that readers, also after a power loss, see it whole or not at all.

use std::{
    env,
    fs::File,
    io::{self, ErrorKind, Write},
    path::{Path, PathBuf},
};

use tempfile::NamedTempFile;

/// Only the file's owner can read the new file.
pub fn replace_file(path: &Path, content: &[u8]) -> io::Result<()> {
    let directory = path.parent().ok_or(ErrorKind::InvalidInput)?;
    let mut temporary = NamedTempFile::new_in(directory)?;
    temporary.write_all(content)?;
    temporary.as_file().sync_all()?;
    temporary.persist(path)?;
    File::open(directory)?.sync_all()
}

/// Returns a daemon's `state_dir`, which defaults to systemd's, or else to one in `credentials_dir`.
pub fn resolve_state_dir(state_dir: Option<PathBuf>, credentials_dir: &Path) -> PathBuf {
    let from_systemd = || env::split_paths(&env::var_os("STATE_DIRECTORY")?).next();
    state_dir.or_else(from_systemd).unwrap_or_else(|| credentials_dir.join("state"))
}
