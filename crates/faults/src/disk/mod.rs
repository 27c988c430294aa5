//! A FUSE file system in memory that loses unsynced writes, returns errors, fills up and hangs.
//!
//! It has one directory, and bypasses the page cache. Mounting needs root or `fusermount3`.

mod file;
mod fuse;
mod state;

use std::{
    fs, io,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use anyhow::{Result, ensure};
use fastrand::Rng;
use fuser::{BackgroundSession, Config};
use parking_lot::Mutex;

use self::state::State;
use crate::wait_until;

const CLOSE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum DiskFault {
    /// Reads, writes and syncs wait until the fault is cleared.
    Hang,
    /// Allocating a page fails with ENOSPC.
    Full,
    /// Reads fail with EIO.
    ReadErrors,
    /// Writes fail with EIO.
    WriteErrors,
    /// Syncs and `O_DSYNC` writes fail with EIO, and lose some of the file's unsynced sectors.
    SyncErrors,
}

/// Selects writes by file name and data. A sync has no data.
pub type OperationFilter = fn(&str, &[u8]) -> bool;

/// A loss of power to all disks that share it, during one write or sync.
pub struct PowerCut {
    remaining_count: AtomicU64,
    filter: OperationFilter,
}

impl PowerCut {
    /// Occurs during the `operation_count`th operation that `filter` selects. Zero means at once.
    pub fn new(operation_count: u64, filter: OperationFilter) -> Arc<Self> {
        Arc::new(Self { remaining_count: operation_count.into(), filter })
    }

    pub fn has_occurred(&self) -> bool {
        self.remaining_count.load(Ordering::SeqCst) == 0
    }

    fn count_operation(&self, file_name: &str, data: &[u8]) {
        if (self.filter)(file_name, data) {
            let decrement = |count: u64| count.checked_sub(1);
            let _ =
                self.remaining_count.fetch_update(Ordering::SeqCst, Ordering::SeqCst, decrement);
        }
    }
}

/// Dropping it unmounts it, and discards its files. No process may have one open then.
pub struct FaultyDisk {
    state: Arc<Mutex<State>>,
    _session: BackgroundSession,
}

impl FaultyDisk {
    /// Creates `directory` if it is missing. Its files become the disk's durable content.
    pub fn mount(directory: &Path) -> io::Result<Self> {
        fs::create_dir_all(directory)?;
        let mut state = State::default();
        for entry in fs::read_dir(directory)? {
            let entry = entry?;
            let inode = state.create_file(&entry.file_name().to_string_lossy());
            state.get_file(inode).write_data(0, &fs::read(entry.path())?);
        }
        state.sync_everything();
        let state = Arc::new(Mutex::new(state));
        let session =
            fuser::spawn_mount(fuse::Handler(state.clone()), directory, &Config::default())?;
        Ok(Self { state, _session: session })
    }

    /// Clear `DiskFault::Hang` before waiting for a process to exit.
    pub fn set_fault(&self, fault: Option<DiskFault>) {
        let mut state = self.state.lock();
        state.fault = fault;
        state.run_held_operations();
    }

    /// Makes each later read, write and sync take `delay` longer.
    pub fn set_delay(&self, delay: Duration) {
        self.state.lock().delay = delay;
    }

    /// Makes every file durable, for example after restoring a copy.
    pub fn sync_all_files(&self) {
        self.state.lock().sync_everything();
    }

    /// Once `cut` has occurred, no operation completes. Send SIGKILL to the disk's processes, then
    /// call [`Self::restore_power`].
    pub fn schedule_power_cut(&self, cut: Arc<PowerCut>) {
        self.state.lock().power_cut = Some(cut);
    }

    /// Waits until all files are closed, and loses none, some or all of the unsynced sectors,
    /// lengths and directory entries. Returns the number of sectors that changed.
    pub fn restore_power(&self, random: &mut Rng) -> Result<u64> {
        self.state.lock().fail_held_operations();
        wait_until("all files are closed", CLOSE_TIMEOUT, || {
            ensure!(!self.state.lock().has_open_files(), "a process has a file open");
            Ok(())
        })?;
        Ok(self.state.lock().restore_power(random))
    }
}

impl Drop for FaultyDisk {
    fn drop(&mut self) {
        self.state.lock().fail_held_operations();
    }
}
