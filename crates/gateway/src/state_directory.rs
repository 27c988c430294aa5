//! Keeps a gateway's clients, fences and snapshot bindings in `state_dir`, in case etcd loses them.
//!
//! A TCP client outlives a restart of the gateway's host, so a file that names one is synced. Files
//! are written in the background, and only new connections wait for the disk.

use std::{
    fs::{self, DirBuilder, File},
    io::{self, ErrorKind},
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use mirrorvol_core::id::Name;
use mirrorvol_wire::durable_file;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{
    sync::{Semaphore, watch},
    task::spawn_blocking,
    time::{sleep, timeout},
};
use tokio_util::task::TaskTracker;

use crate::host_file;

const DIRECTORY_MODE: u32 = 0o700;
const MARKER_FILE_NAME: &str = "state.marker";
pub const CLIENT_FILE_SUFFIX: &str = ".clients";
/// Bounds a new connection's wait for the disk. The negotiation as a whole has 30 s.
const SAVE_TIMEOUT: Duration = Duration::from_secs(15);
pub const SAVE_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A hung disk must leave blocking threads for the identification of new clients.
const MAX_CONCURRENT_WRITE_COUNT: usize = 64;

pub const UNSAVED_CLIENT: &str = "the gateway cannot save this client in its state_dir; see the \
    gateway's log, and repair that file system or free space on it";

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct StateMarker {
    /// The gateway has read its clients from a trusted etcd with this `state_dir`. A new or damaged
    /// directory lacks the marker, so its missing files prove nothing.
    is_complete: bool,
}

impl StateValue for StateMarker {
    fn has_tcp_client(&self) -> bool {
        self.is_complete
    }
}

pub struct StateDirectory {
    path: PathBuf,
    is_durable: bool,
    write_permits: Arc<Semaphore>,
    /// `None` in a runtime directory.
    marker: Option<StateFile<StateMarker>>,
    _lock: Option<File>,
}

impl StateDirectory {
    /// Creates the directory, and fails if another process uses it.
    pub fn open(path: &Path) -> io::Result<Self> {
        DirBuilder::new().recursive(true).mode(DIRECTORY_MODE).create(path)?;
        // The parent may deny reading, but then this process is unlikely to have created `path`.
        if let Ok(parent) = File::open(path.join("..")) {
            parent.sync_all().ok();
        }
        let lock = File::open(path)?;
        lock.try_lock().map_err(io::Error::other)?;
        let directory =
            Self { is_durable: true, _lock: Some(lock), ..Self::from_runtime_directory(path) };
        Ok(Self {
            marker: Some(directory.load_file(MARKER_FILE_NAME, &TaskTracker::new())),
            ..directory
        })
    }

    /// `path` exists, and a restart of the host may remove it. So nothing is synced.
    pub fn from_runtime_directory(path: &Path) -> Self {
        let write_permits = Semaphore::new(MAX_CONCURRENT_WRITE_COUNT).into();
        Self { path: path.into(), is_durable: false, write_permits, marker: None, _lock: None }
    }

    /// Returns whether the files have every client of this gateway.
    pub fn is_complete(&self) -> bool {
        self.marker.as_ref().is_some_and(|marker| marker.get_value().is_complete)
    }

    pub fn mark_complete(&self) {
        self.marker.iter().for_each(|marker| marker.edit_value(|it| it.is_complete = true));
    }

    pub async fn retry_marker_writes(&self) {
        if let Some(marker) = &self.marker {
            marker.retry_failed_writes().await;
        }
    }

    /// It blocks, so that the removal precedes any replacement of an unreadable file. Returns whether
    /// the removal is durable.
    pub fn remove_marker(&self) -> bool {
        let Some(marker) = &self.marker else { return false };
        marker.edit_value(|it| it.is_complete = false);
        write_file(&marker.path, &StateMarker::default(), true).is_ok()
    }

    /// A file must not be loaded again while its earlier `StateFile` is writing.
    pub fn load_file<T: StateValue>(&self, file_name: &str, tasks: &TaskTracker) -> StateFile<T> {
        let path = self.path.join(file_name);
        let stored: T = host_file::read_file(&path).unwrap_or_else(|error| {
            // Otherwise the file would remove the marker again at each start.
            if self.remove_marker() && error.kind() == ErrorKind::InvalidData {
                fs::rename(&path, path.with_added_extension("damaged")).ok();
            }
            T::default()
        });
        let state = FileState { latest: stored.clone(), stored, is_writing: false };
        let state = watch::Sender::new(state);
        let (is_durable, write_permits) = (self.is_durable, self.write_permits.clone());
        StateFile { path, is_durable, write_permits, state, tasks: tasks.clone() }
    }

    /// Returns the volumes that have a file with `CLIENT_FILE_SUFFIX`.
    pub fn list_saved_volumes(&self) -> Vec<Name> {
        let entries: Vec<_> = fs::read_dir(&self.path).and_then(Iterator::collect).unwrap_or_else(|error| {
            tracing::error!(path = ?self.path, %error, "cannot list the files of the gateway's clients");
            self.remove_marker();
            Vec::new()
        });
        entries
            .iter()
            .filter_map(|it| {
                it.file_name().to_str()?.strip_suffix(CLIENT_FILE_SUFFIX)?.parse().ok()
            })
            .collect()
    }
}

/// The default value has no file.
pub trait StateValue:
    Clone + Default + PartialEq + Serialize + DeserializeOwned + Send + Sync + 'static
{
    fn has_tcp_client(&self) -> bool;
}

struct FileState<T> {
    latest: T,
    stored: T,
    is_writing: bool,
}

#[derive(Clone)]
pub struct StateFile<T> {
    path: PathBuf,
    is_durable: bool,
    write_permits: Arc<Semaphore>,
    state: watch::Sender<FileState<T>>,
    /// The gateway's shutdown waits for the last write.
    tasks: TaskTracker,
}

impl<T: StateValue> StateFile<T> {
    pub fn get_value(&self) -> T {
        self.state.borrow().latest.clone()
    }

    /// Starts a write if the file differs from the result, also after a failure.
    pub fn edit_value(&self, edit: impl FnOnce(&mut T)) {
        self.state.send_modify(|state| {
            edit(&mut state.latest);
            if !state.is_writing && state.latest != state.stored {
                state.is_writing = true;
                let file = self.clone();
                self.tasks.spawn(async move {
                    let _permit = file.write_permits.clone().acquire_owned().await;
                    spawn_blocking(move || while file.write_latest_value() {}).await
                });
            }
        });
    }

    /// Never returns.
    pub async fn retry_failed_writes(&self) {
        let mut receiver = self.state.subscribe();
        while receiver.wait_for(|it| !it.is_writing && it.latest != it.stored).await.is_ok() {
            sleep(SAVE_RETRY_INTERVAL).await;
            self.edit_value(|_| {});
        }
    }

    pub fn is_writing(&self) -> bool {
        self.state.borrow().is_writing
    }

    pub fn is_outdated(&self) -> bool {
        let state = self.state.borrow();
        state.latest != state.stored
    }

    pub async fn wait_until_idle(&self) {
        self.state.subscribe().wait_for(|state| !state.is_writing).await.ok();
    }

    /// Returns false if the write fails or times out before the stored value meets `condition`.
    pub async fn wait_until_stored(&self, condition: impl Fn(&T) -> bool) -> bool {
        self.edit_value(|_| {});
        let mut receiver = self.state.subscribe();
        let completion = receiver.wait_for(|state| !state.is_writing || condition(&state.stored));
        timeout(SAVE_TIMEOUT, completion).await.ok();
        self.is_stored(condition)
    }

    pub fn is_stored(&self, condition: impl Fn(&T) -> bool) -> bool {
        condition(&self.state.borrow().stored)
    }

    /// Returns whether the value has changed during the write.
    fn write_latest_value(&self) -> bool {
        let value = self.get_value();
        let needs_sync =
            self.is_durable && (value.has_tcp_client() || self.is_stored(T::has_tcp_client));
        let result = write_file(&self.path, &value, needs_sync).inspect_err(
            |error| tracing::error!(path = ?self.path, %error, "cannot write to state_dir"),
        );
        let mut has_changed = false;
        self.state.send_modify(|state| {
            has_changed = state.latest != value;
            state.is_writing = has_changed;
            if result.is_ok() {
                state.stored = value;
            }
        });
        has_changed
    }
}

fn write_file<T: StateValue>(path: &Path, value: &T, needs_sync: bool) -> io::Result<()> {
    if *value != T::default() {
        return match needs_sync {
            true => durable_file::replace_file(path, &serde_json::to_vec(value)?),
            false => host_file::replace_file(path, value),
        };
    }
    match fs::remove_file(path) {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
        _ if needs_sync => File::open(path.parent().ok_or(ErrorKind::InvalidInput)?)?.sync_all(),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use rustix::fs::{CWD, FileType, Mode, mknodat};

    use super::*;

    impl StateValue for u64 {
        fn has_tcp_client(&self) -> bool {
            false
        }
    }

    /// The open of a FIFO without a reader blocks, as it does on a hung disk.
    #[test]
    fn hung_writes_do_not_exhaust_the_blocking_pool() {
        const THREAD_COUNT: usize = 100;
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_time().max_blocking_threads(THREAD_COUNT).build().unwrap();
        let path = tempfile::tempdir().unwrap();
        let (directory, tasks) = (StateDirectory::open(path.path()).unwrap(), TaskTracker::new());
        let result = runtime.block_on(async {
            for index in 0..THREAD_COUNT {
                let fifo_path = path.path().join(format!("{index}.new"));
                mknodat(CWD, &fifo_path, FileType::Fifo, Mode::RWXU, 0).unwrap();
                directory.load_file::<u64>(&index.to_string(), &tasks).edit_value(|it| *it = 1);
            }
            // The runtime starts its tasks in order, so this one follows the writes.
            timeout(SAVE_TIMEOUT, tokio::spawn(async { spawn_blocking(|| ()).await })).await
        });
        runtime.shutdown_background();
        assert!(result.is_ok(), "the hung writes occupy all {THREAD_COUNT} blocking threads");
    }
}
