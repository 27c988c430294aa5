//! The open files of a data directory.
//!
//! Invariant: a cached handle refers to the file that has its name now, never to a removed one.
//!
//! At most a quarter of `RLIMIT_NOFILE` stays open, however many replicas the node has.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    ops::Deref,
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::PathBuf,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use parking_lot::{Mutex, RwLock};
use rustix::{
    fs::{Advice, OFlags},
    io::Errno,
    process::{Resource, getrlimit},
};

use super::removed_files::RemovedFiles;
use crate::disk::FileId;

const DESCRIPTOR_RETRY_DELAY: Duration = Duration::from_millis(50);
/// Connections take another quarter, and each worker thread has a ring.
const DESCRIPTOR_LIMIT_DIVISOR: u64 = 4;

pub struct OpenFile {
    handle: File,
    /// Held by every system call that may change the length, and from a query of the length until
    /// the call that relies on its result.
    pub length_lock: Mutex<()>,
    /// Held by each durable write, if the file system has no direct I/O. Linux reports a write-back
    /// error once for each open file, so a concurrent write could take it from the one that failed.
    pub durable_write_lock: Option<Mutex<()>>,
    /// The value of `OpenFiles::use_count` at the last use.
    last_use: AtomicU64,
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
    /// Held from an `open` until its handle is cached, while a name is removed, and during an eviction.
    name_lock: Mutex<()>,
    use_count: AtomicU64,
    /// The failed sync of an evicted file. It consumed the error that a later sync would report.
    eviction_error: OnceLock<String>,
}

impl OpenFiles {
    pub fn new(directory: PathBuf) -> Self {
        let (handles, name_lock, use_count, eviction_error) = Default::default();
        Self { directory, handles, name_lock, use_count, eviction_error }
    }

    pub fn get_path(&self, file: FileId) -> PathBuf {
        self.directory.join(file.to_string())
    }

    /// Does not block.
    pub fn get_open_file(&self, file: FileId) -> Option<Arc<OpenFile>> {
        let handle = self.handles.read().get(&file).cloned()?;
        handle.last_use.store(self.use_count.fetch_add(1, Ordering::Relaxed), Ordering::Relaxed);
        Some(handle)
    }

    pub fn sync_file(&self, file: FileId) -> io::Result<()> {
        self.open_file(file, false)?.sync_data()?;
        self.eviction_error.get().map_or(Ok(()), |error| Err(io::Error::other(error.clone())))
    }

    /// Closes the least recently used files of replicas, until at most `max_count` files are open
    /// or all others are in use. The caller holds `name_lock`.
    fn evict_handles(&self, max_count: u64) {
        loop {
            let mut handles = self.handles.write();
            if handles.len() as u64 <= max_count {
                return;
            }
            let unused = handles.iter().filter(|(file, handle)| {
                file.get_volume().is_some() && Arc::strong_count(handle) == 1
            });
            let oldest = unused.min_by_key(|(_, handle)| handle.last_use.load(Ordering::Relaxed));
            let Some((&file, _)) = oldest else { return };
            let handle = handles.remove(&file).expect("the handle was just found");
            drop(handles);
            // The kernel may forget the write-back error of a file that nobody has open.
            if let Err(error) = handle.sync_data() {
                self.eviction_error.get_or_init(|| format!("sync of {file} failed: {error}"));
            }
        }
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

    /// Fails if another program has deleted or replaced an open file. Operations on its handle would
    /// succeed, and the next start would not find their result.
    pub fn check_links(&self) -> io::Result<()> {
        let files = Vec::from_iter(self.handles.read().keys().copied());
        for file in files {
            let Some(handle) = self.handles.read().get(&file).cloned() else { continue };
            // `remove_name` drops the cached handle before it removes the name.
            if handle.metadata()?.nlink() == 0
                && self.handles.read().get(&file).is_some_and(|it| Arc::ptr_eq(it, &handle))
            {
                return Err(io::Error::other(format!("{file} was deleted or replaced")));
            }
        }
        Ok(())
    }

    pub fn remove_file(&self, file: FileId, removed_files: &RemovedFiles) -> io::Result<()> {
        match self.remove_name(file, |path| removed_files.remove_file(path)) {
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
        let _guard = self.name_lock.lock();
        self.handles.write().remove(&file);
        remove(self.get_path(file))
    }

    fn cache_handle(&self, file: FileId, create: bool) -> io::Result<Arc<OpenFile>> {
        let _guard = self.name_lock.lock();
        if let Some(cached) = self.get_open_file(file) {
            return Ok(cached);
        }
        let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        self.evict_handles(descriptor_limit / DESCRIPTOR_LIMIT_DIVISOR);
        let mut options = File::options();
        let handle =
            options.read(true).write(true).create(create).mode(0o600).open(self.get_path(file))?;
        handle.lock_shared()?;
        let mut durable_write_lock = None;
        if file.is_buffered() {
            rustix::fs::fadvise(&handle, 0, None, Advice::Random)?;
        } else if !bypass_page_cache(&handle)? {
            durable_write_lock = Some(Mutex::default());
        }
        let last_use = self.use_count.fetch_add(1, Ordering::Relaxed).into();
        let opened = Arc::new(OpenFile {
            handle,
            length_lock: Mutex::default(),
            durable_write_lock,
            last_use,
        });
        self.handles.write().insert(file, opened.clone());
        Ok(opened)
    }
}

/// A file system without direct I/O gives the same guarantees through its cache, once that has
/// dropped its pages, such as those whose write-back failed in an earlier process.
/// Returns whether `handle` uses direct I/O.
fn bypass_page_cache(handle: &File) -> rustix::io::Result<bool> {
    match rustix::fs::fcntl_setfl(handle, OFlags::DIRECT) {
        Err(Errno::INVAL) => rustix::fs::fadvise(handle, 0, None, Advice::DontNeed).map(|()| false),
        result => result.map(|()| true),
    }
}
