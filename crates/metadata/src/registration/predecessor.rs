//! Tells a restart from a second process with the same name, such as that of a cloned machine.
//!
//! A daemon locks its credentials directory. Whoever gets the lock that a registration names knows
//! that its process has ended. Without that proof, only the lease shows whether the process lives.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::Path,
};

use serde::{Deserialize, Serialize};

use crate::etcd::messages::LeaseResponse;

/// One renewal may have been in transit when its process died.
const LIVE_RENEWAL_COUNT: usize = 2;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LockId {
    boot_id: String,
    device: u64,
    inode: u64,
}

pub struct NameLock {
    pub id: LockId,
    _directory: File,
}

impl NameLock {
    pub fn try_acquire(credentials_directory: &Path) -> io::Result<Self> {
        let directory = File::open(credentials_directory)?;
        directory.try_lock()?;
        let metadata = directory.metadata()?;
        let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id")?.trim().into();
        let id = LockId { boot_id, device: metadata.dev(), inode: metadata.ino() };
        Ok(Self { id, _directory: directory })
    }
}

/// Counts the renewals of another process's lease.
#[derive(Default)]
pub struct LeaseObserver {
    previous: Option<LeaseResponse>,
    renewal_count: usize,
}

impl LeaseObserver {
    /// Takes the lease's remaining time, and returns whether its holder is known to be running.
    pub fn observe_lease(&mut self, lease: LeaseResponse) -> bool {
        // An election extends every lease.
        let get_identity = |lease: &LeaseResponse| (lease.id, lease.header.raft_term);
        self.renewal_count = match &self.previous {
            Some(previous) if get_identity(previous) == get_identity(&lease) => {
                self.renewal_count + usize::from(lease.ttl_seconds > previous.ttl_seconds)
            }
            _ => 0,
        };
        self.previous = Some(lease);
        self.renewal_count >= LIVE_RENEWAL_COUNT
    }
}
