//! Replaces a small file so that readers, also after a power loss, see it whole or not at all.

use std::{
    env,
    fs::File,
    io::{self, ErrorKind, Write},
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use rustix::{
    fs::{CWD, FallocateFlags, RenameFlags, fallocate, renameat_with},
    io::Errno,
};
use tempfile::NamedTempFile;

const FILE_MODE: u32 = 0o600;
const SPARE_EXTENSION: &str = "spare";

/// Only the file's owner can read the new file.
pub fn replace_file(path: &Path, content: &[u8]) -> io::Result<()> {
    let directory = path.parent().ok_or(ErrorKind::InvalidInput)?;
    let mut temporary = NamedTempFile::new_in(directory)?;
    temporary.write_all(content)?;
    temporary.as_file().sync_all()?;
    temporary.persist(path)?;
    File::open(directory)?.sync_all()
}

/// Like `replace_file`, for a file that a full file system must still take. It overwrites the file
/// `PATH.spare` and exchanges the two, so a later call needs no block for up to `capacity_bytes`.
///
/// Calls for one `path` must not overlap, and no reader may keep the file open across two of them.
pub fn replace_preallocated_file(
    path: &Path,
    content: &[u8],
    capacity_bytes: u64,
) -> io::Result<()> {
    let directory = File::open(path.parent().ok_or(ErrorKind::InvalidInput)?)?;
    let spare_path = path.with_added_extension(SPARE_EXTENSION);
    // Until the last exchange is durable, a power loss makes the spare file the current one again.
    directory.sync_all()?;
    let spare = open_for_overwrite(&spare_path)?;
    spare.write_all_at(content, 0)?;
    // A truncation frees the preallocated blocks, even if it keeps the length.
    if spare.metadata()?.len() > content.len() as u64 {
        spare.set_len(content.len() as u64)?;
    }
    preallocate_file(&spare, capacity_bytes);
    spare.sync_all()?;
    match renameat_with(CWD, &spare_path, CWD, path, RenameFlags::EXCHANGE) {
        // `path` does not exist yet, or the file system has no exchange.
        Err(Errno::NOENT | Errno::INVAL) => std::fs::rename(&spare_path, path)?,
        result => result?,
    }
    if let Ok(spare) = open_for_overwrite(&spare_path) {
        preallocate_file(&spare, capacity_bytes);
    }
    directory.sync_all()
}

/// Creates the file if it is missing, and keeps its content. Only its owner can read a new file.
pub fn open_for_overwrite(path: &Path) -> io::Result<File> {
    File::options().write(true).create(true).truncate(false).mode(FILE_MODE).open(path)
}

/// Keeps the length. A failure shows only once a write needs the blocks.
pub fn preallocate_file(file: &File, capacity_bytes: u64) {
    fallocate(file, FallocateFlags::KEEP_SIZE, 0, capacity_bytes).ok();
}

/// Returns a daemon's `state_dir`, which defaults to systemd's, or else to one in `credentials_dir`.
pub fn resolve_state_dir(state_dir: Option<PathBuf>, credentials_dir: &Path) -> PathBuf {
    let from_systemd = || env::split_paths(&env::var_os("STATE_DIRECTORY")?).next();
    state_dir.or_else(from_systemd).unwrap_or_else(|| credentials_dir.join("state"))
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeSet, fs, os::unix::fs::MetadataExt};

    use super::*;

    #[test]
    fn preallocated_file_alternates_between_two_inodes_that_keep_their_capacity() {
        const CAPACITY_BYTES: u64 = 64 << 10;
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("state.json");
        fs::write(&path, "from a release without a spare file").unwrap();
        let mut inodes = BTreeSet::new();
        for (index, length) in [9000, 5, 0, 9000, 9001, 3].into_iter().enumerate() {
            let content = vec![index as u8; length];
            replace_preallocated_file(&path, &content, CAPACITY_BYTES).unwrap();
            assert_eq!(fs::read(&path).unwrap(), content);
            for entry in directory.path().read_dir().unwrap() {
                let metadata = entry.unwrap().metadata().unwrap();
                assert!(metadata.blocks() * 512 >= CAPACITY_BYTES, "index={index}");
                inodes.insert(metadata.ino());
            }
        }
        assert_eq!(inodes.len(), 2);
    }
}
