//! The permissions of a local cluster's directories, and the directories that all clusters share.

use std::{
    fs::{self, DirBuilder, Permissions},
    io,
    os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};

pub const PRIVATE_MODE: u32 = 0o700;
/// The user of `volume attach --owner` can reach its socket below such a directory, but not list it.
pub const SEARCHABLE_MODE: u32 = 0o711;

/// Creates `path` and its missing ancestors with `mode`, whatever the umask. Others keep theirs.
pub fn create_directories(path: &Path, mode: u32) -> io::Result<()> {
    let is_missing = |path: &&Path| !path.as_os_str().is_empty() && !path.exists();
    let missing_paths: Vec<_> = path.ancestors().take_while(is_missing).collect();
    DirBuilder::new().recursive(true).mode(mode).create(path)?;
    (missing_paths.into_iter())
        .try_for_each(|path| fs::set_permissions(path, Permissions::from_mode(mode)))
}

/// Returns a private directory, which all of this user's clusters share.
pub fn open_state_directory() -> Result<PathBuf> {
    open_user_directory("", PRIVATE_MODE)
}

/// Returns a directory with a short path, for the sockets of all of this user's clusters.
pub fn open_socket_directory() -> Result<PathBuf> {
    open_user_directory("-run", SEARCHABLE_MODE)
}

fn open_user_directory(suffix: &str, mode: u32) -> Result<PathBuf> {
    let user_id = rustix::process::geteuid().as_raw();
    let path = PathBuf::from(format!("/var/tmp/mirrorvol-{user_id}{suffix}"));
    create_directories(&path, mode).with_context(|| format!("cannot create {path:?}"))?;
    let metadata = fs::symlink_metadata(&path)?;
    let is_private =
        metadata.is_dir() && metadata.uid() == user_id && metadata.mode() & 0o077 & !mode == 0;
    ensure!(is_private, "{path:?} is not a private directory of user {user_id}: remove it");
    Ok(path)
}
