//! Keeps a gateway's clients, fences and snapshot bindings in `state_dir`, in case etcd loses them.
//!
//! A TCP client outlives a restart of the gateway's host, so a file that names one is synced. Files
//! are written in the background, and only new connections wait for the disk.

use std::{
    fs::{self, DirBuilder, File},
    io::{self, ErrorKind},
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    time::Duration,
};

use mirrorvol_core::{attachment::SavedClients, id::Name};
use mirrorvol_wire::durable_file;
use serde::{Serialize, de::DeserializeOwned};
use tokio::{sync::watch, time::timeout};
use tokio_util::task::TaskTracker;

use crate::host_file::{self, HostFile};

const DIRECTORY_MODE: u32 = 0o700;
const CLIENT_FILE_SUFFIX: &str = ".clients";
/// Bounds a new connection's wait for the disk. The negotiation as a whole has 30 s.
const SAVE_TIMEOUT: Duration = Duration::from_secs(15);

pub const UNSAVED_CLIENT: &str = "the gateway cannot save this client in its state_dir; see the \
    gateway's log, and repair that file system or free space on it";

pub struct StateDirectory {
    path: PathBuf,
    _lock: File,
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
        Ok(Self { path: path.into(), _lock: lock })
    }

    /// A file must not be loaded again while its earlier `StateFile` is writing.
    pub fn load_file<T: StateValue>(&self, file_name: &str, tasks: &TaskTracker) -> StateFile<T> {
        let stored: T = HostFile::new(Some(&self.path), file_name).load_value();
        let state = FileState { latest: stored.clone(), stored, is_writing: false };
        let (path, state) = (self.path.join(file_name), watch::Sender::new(state));
        StateFile { path, state, tasks: tasks.clone() }
    }

    pub fn load_client_file(&self, volume: &Name, tasks: &TaskTracker) -> StateFile<SavedClients> {
        self.load_file(&format!("{volume}{CLIENT_FILE_SUFFIX}"), tasks)
    }

    /// Returns the volumes that have a file for `load_client_file`.
    pub fn list_saved_volumes(&self) -> Vec<Name> {
        let entries = fs::read_dir(&self.path).into_iter().flatten().flatten();
        entries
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

impl StateValue for SavedClients {
    fn has_tcp_client(&self) -> bool {
        self.iter_clients().any(|client| client.is_tcp())
    }
}

struct FileState<T> {
    latest: T,
    stored: T,
    is_writing: bool,
}

#[derive(Clone)]
pub struct StateFile<T> {
    path: PathBuf,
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
                self.tasks.spawn_blocking(move || while file.write_latest_value() {});
            }
        });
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
        let needs_sync = value.has_tcp_client() || self.is_stored(T::has_tcp_client);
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
