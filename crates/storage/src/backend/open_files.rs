//! The open files of a data directory.
//!
//! Invariant: a cached handle refers to the file that has its name now, never to a removed one.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    ops::Deref,
    os::unix::fs::OpenOptionsExt,
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use parking_lot::{Mutex, RwLock};
use rustix::{
    fs::{Advice, OFlags},
    io::Errno,
};

use crate::disk::FileId;

const DESCRIPTOR_RETRY_DELAY: Duration = Duration::from_millis(50);

pub struct OpenFile {
    handle: File,
    /// Held by every system call that may change the length, and from a query of the length until
    /// the call that relies on its result.
    pub length_lock: Mutex<()>,
}

impl Deref for OpenFile {
    type Target = File;

    fn deref(&self) -> &File {
        &self.handle
    }
}

pub struct OpenFiles {
    directory: PathBuf,
    handles: RwLock<BTreeMap<FileId, Arc<OpenFile>>>,
    /// Held from an `open` until its handle is cached, and while a name is removed.
    name_lock: Mutex<()>,
}

impl OpenFiles {
    pub fn new(directory: PathBuf) -> Self {
        Self { directory, handles: RwLock::default(), name_lock: Mutex::default() }
    }

    pub fn get_path(&self, file: FileId) -> PathBuf {
        self.directory.join(file.to_string())
    }

    /// Does not block.
    pub fn get_open_file(&self, file: FileId) -> Option<Arc<OpenFile>> {
        self.handles.read().get(&file).cloned()
    }

    pub fn open_file(&self, file: FileId, create: bool) -> io::Result<Arc<OpenFile>> {
        self.retry_open(|| {
            self.get_open_file(file).map_or_else(|| self.cache_handle(file, create), Ok)
        })
    }

    /// Returns a handle of its own, whose reads of whole pages bypass the page cache.
    pub fn open_uncached(&self, file: FileId) -> io::Result<File> {
        let handle = self.retry_open(|| File::open(self.get_path(file)))?;
        bypass_page_cache(&handle)?;
        Ok(handle)
    }

    /// A lack of file descriptors says nothing about the disk. While it lasts, the operation looks
    /// like one on a hung disk, from which the node recovers by itself.
    fn retry_open<T>(&self, open: impl Fn() -> io::Result<T>) -> io::Result<T> {
        let lacks_descriptor = |error: &io::Error| {
            matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE))
        };
        loop {
            match open() {
                Err(error) if lacks_descriptor(&error) => {
                    std::thread::sleep(DESCRIPTOR_RETRY_DELAY)
                }
                result => return result,
            }
        }
    }

    pub fn remove_file(&self, file: FileId) -> io::Result<()> {
        match self.remove_name(file, fs::remove_file) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    pub fn orphan_file(&self, file: FileId) -> io::Result<()> {
        // A rename replaces its target, which may be the only complete copy.
        let mut target = self.get_path(file).with_added_extension("orphaned");
        while target.try_exists()? {
            target.add_extension("orphaned");
        }
        self.remove_name(file, |path| fs::rename(path, target))
    }

    fn remove_name(
        &self,
        file: FileId,
        remove: impl FnOnce(PathBuf) -> io::Result<()>,
    ) -> io::Result<()> {
        // The last reference frees the blocks, which can take a minute. These two outlive the lock.
        let _reference = File::open(self.get_path(file));
        let _cached;
        let _guard = self.name_lock.lock();
        _cached = self.handles.write().remove(&file);
        remove(self.get_path(file))
    }

    fn cache_handle(&self, file: FileId, create: bool) -> io::Result<Arc<OpenFile>> {
        let _guard = self.name_lock.lock();
        if let Some(cached) = self.get_open_file(file) {
            return Ok(cached);
        }
        let mut options = File::options();
        let handle =
            options.read(true).write(true).create(create).mode(0o600).open(self.get_path(file))?;
        handle.lock_shared()?;
        if file.is_buffered() {
            rustix::fs::fadvise(&handle, 0, None, Advice::Random)?;
        } else {
            bypass_page_cache(&handle)?;
        }
        let opened = Arc::new(OpenFile { handle, length_lock: Mutex::default() });
        self.handles.write().insert(file, opened.clone());
        Ok(opened)
    }
}

/// A file system without direct I/O gives the same guarantees through its cache, once that has
/// dropped its pages, such as those whose write-back failed in an earlier process.
fn bypass_page_cache(handle: &File) -> rustix::io::Result<()> {
    match rustix::fs::fcntl_setfl(handle, OFlags::DIRECT) {
        Err(Errno::INVAL) => rustix::fs::fadvise(handle, 0, None, Advice::DontNeed),
        result => result,
    }
}
