//! Evidence that the guest runs in this front end.
//!
//! A migration leaves two copies of the guest's memory, with the same unanswered requests. After a
//! reconnection QEMU starts the queues even of a paused copy, and never stops them. Any other start
//! comes from a running guest, and so does a change of the driver's indexes.
//!
//! A later process of the gateway needs that evidence too. It is a lock on each open file of the
//! guest's memory, which the front end shares. So it lasts as long as the front end, and no copy has it.

use std::{fs::File, os::fd::AsRawFd};

use mirrorvol_session::FirstAttempt;

use crate::{device::Device, queue::Queue};

/// Returns the type that `command` leaves in a description of the byte that stands for `attachment_id`.
#[expect(unsafe_code, reason = "rustix has no locks of open file descriptions")]
fn control_lock(file: &File, attachment_id: u64, command: i32, lock_type: i32) -> Option<i32> {
    let (l_type, l_whence) = (lock_type as i16, libc::SEEK_SET as i16);
    let l_start = (attachment_id >> 2) as i64;
    let mut lock = libc::flock { l_type, l_whence, l_start, l_len: 1, l_pid: 0 };
    // SAFETY: each lock command accesses one `struct flock`, and only during the call.
    let result = unsafe { libc::fcntl(file.as_raw_fd(), command, &raw mut lock) };
    (result == 0).then_some(lock.l_type.into())
}

impl Device {
    /// Examines the queues, and records that the guest runs.
    pub(crate) fn update_presence(&mut self) {
        if self.may_be_paused {
            let has_activity = |queue: &Queue| {
                let indexes = queue.read_driver_indexes(&self.memory, self.has_event_index);
                queue.kick.is_some()
                    && indexes.zip(queue.start_indexes).is_some_and(|(a, b)| a != b)
            };
            self.may_be_paused = !self.queues.iter().any(has_activity);
        }
        let is_running = !self.may_be_paused && self.migration.is_memory_current == Some(true);
        if is_running && !self.has_run && self.has_active_queue() {
            self.has_run = true;
            // Without the lock a later process only waits for other evidence.
            for (_, file) in self.memory.iter_regions() {
                control_lock(file, self.attachment_id, libc::F_OFD_SETLK, libc::F_RDLCK);
            }
        }
    }

    /// Adopts the evidence of an earlier connection.
    pub(crate) fn read_presence_lock(&mut self) {
        // `F_OFD_GETLK` would ignore the locks of this open file description.
        self.has_run |= self.memory.iter_regions().any(|(_, file)| {
            control_lock(file, self.attachment_id, libc::F_GETLK, libc::F_WRLCK)
                == Some(libc::F_RDLCK)
        });
    }

    /// Describes a request that the guest had before this connection.
    pub(crate) fn describe_inherited_request(&self) -> FirstAttempt {
        // QEMU keeps logging after its guest has left.
        match !self.may_be_paused || (self.has_run && !self.memory.is_logging) {
            true => FirstAttempt::Inherited,
            false => FirstAttempt::Unconfirmed,
        }
    }
}
