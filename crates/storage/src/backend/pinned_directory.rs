//! A directory whose path is resolved once.

use std::{
    fs::File,
    io,
    os::fd::AsRawFd,
    path::{Path, PathBuf},
    sync::Arc,
};

/// `as_ref` returns a path that names the opened directory even after a mount or rename has given
/// its original path to another one. That path is valid only while a clone of this value exists.
#[derive(Clone)]
pub struct PinnedDirectory {
    pub(super) handle: Arc<File>,
    descriptor_path: PathBuf,
    display_path: PathBuf,
}

impl PinnedDirectory {
    pub(super) fn open(path: PathBuf) -> io::Result<Self> {
        let handle = Arc::new(File::open(&path)?);
        let descriptor_path = format!("/proc/self/fd/{}", handle.as_raw_fd()).into();
        Ok(Self { handle, descriptor_path, display_path: path })
    }

    /// Returns the original path. It is for messages, and must not be used to access a file.
    pub fn get_display_path(&self) -> &Path {
        &self.display_path
    }
}

impl AsRef<Path> for PinnedDirectory {
    fn as_ref(&self) -> &Path {
        &self.descriptor_path
    }
}
