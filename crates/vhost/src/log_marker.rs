//! The evidence of an unread dirty page log that travels with the guest, and so outlasts a loss of etcd.
//! Version 0.2.0 sets and checks only this.
//!
//! QEMU always sends the used rings after their device has stopped. **While a queue stores under
//! logging, its used ring's flags name the memory that it is in.** Only a stop that the device answers,
//! or the end of logging, clears them. So a marker in another memory proves that this memory may be
//! stale. The last marker is cleared only once this process's death cannot prevent QEMU's read of the
//! log, or the volume's record would show that death.

use std::{
    fs::read_to_string,
    io,
    os::{fd::AsFd, unix::fs::MetadataExt},
};

use rustix::net::{Shutdown, shutdown};

use crate::{
    channel::send_config_change,
    device::Device,
    error::{DeviceError, GuestError},
    memory::GuestMemory,
    migration::{LogEvidence, LogState},
    queue::Queue,
    ring::RingMemory,
};

/// Drivers read only the lowest flag, `VRING_USED_F_NO_NOTIFY`.
const MARKER_SHIFT: u32 = 1;
const MARKER_COUNT: u64 = (u16::MAX >> MARKER_SHIFT) as u64;
/// Replaces the removal of the record's evidence, which a source without etcd cannot make. Its driver
/// sends no notification meanwhile, and the next start of the queue reads the ring anyway.
const COMPLETION_FLAGS: u16 = 1;

/// It is not 0. A later release must compute the same value for the same file.
fn compute_marker(memory: &GuestMemory, address: u64) -> Result<u16, DeviceError> {
    let file = memory.find_file(address).ok_or(GuestError::InvalidAddress(address))?;
    let boot_id = read_to_string("/proc/sys/kernel/random/boot_id")?;
    let host_number = u64::from_str_radix(boot_id.split('-').next().unwrap_or_default(), 16);
    let sum = file.metadata()?.ino().wrapping_add(host_number.map_err(io::Error::other)?);
    Ok((sum % MARKER_COUNT + 1) as u16)
}

/// The guest may have removed the memory of a ring.
fn ignore_invalid_address(result: Result<(), DeviceError>) -> Result<(), DeviceError> {
    match result {
        Err(DeviceError::Guest(error)) => Ok(error.require_recoverable().map(drop)?),
        result => result,
    }
}

impl Device {
    /// Precedes the first start of a queue on this connection.
    pub(crate) fn check_log_marker(&mut self, queue_index: usize) -> Result<(), DeviceError> {
        let Self { queues, memory, migration, has_inherited_requests, .. } = self;
        let queue = &mut queues[queue_index];
        let mut check_marker = |[_, _, address]: [u64; 3]| {
            let marker = memory.load_u16(address)? >> MARKER_SHIFT;
            if marker != 0 {
                queue.marker_address = Some(address);
                // Two memories can have the same marker, but a new device has set none.
                if !*has_inherited_requests || marker != compute_marker(memory, address)? {
                    migration.has_foreign_marker = true;
                }
            }
            Ok(())
        };
        ignore_invalid_address(queue.addresses.map_or(Ok(()), &mut check_marker))
    }

    /// Like `update_migration`, for the reply to a queue's stop, which must follow at once.
    ///
    /// QEMU reads the log after the last such reply, unless it sees the connection closed first. It does
    /// not read its second channel in between, so a descriptor that is queued there keeps the connection
    /// open until then. A death before the reply leaves QEMU waiting, and the migration incomplete.
    pub(crate) async fn finish_queue_stop(&mut self) -> Result<(), DeviceError> {
        let is_last = self.memory.is_logging && self.queues.iter().all(|it| it.kick.is_none());
        let Some(channel) = self.backend_channel.clone().filter(|_| is_last) else {
            return self.update_migration();
        };
        let needs_completion_marker = !self.migration.can_remove_record().await;
        let is_recorded = self.migration.evidence == Some(LogEvidence::Record);
        if !needs_completion_marker
            && (is_recorded || self.queues.iter().all(|it| it.marker_address.is_none()))
        {
            return self.update_migration();
        }
        send_config_change(&channel, &[self.socket.as_fd()]);
        let result = self.update_migration().and_then(|()| match needs_completion_marker {
            true => self.store_completion_marker(),
            false => Ok(()),
        });
        result.inspect_err(|_| _ = shutdown(&self.socket, Shutdown::Both))
    }

    fn store_completion_marker(&self) -> Result<(), DeviceError> {
        let layout = self.queues.iter().filter(|it| it.was_started).find_map(Queue::get_layout);
        let result = layout.map_or(Ok(()), |it| self.memory.store_u16(it.used, COMPLETION_FLAGS));
        ignore_invalid_address(result.map_err(Into::into))
    }

    /// Accompanies each start of a queue.
    pub(crate) fn read_completion_marker(&mut self, queue_index: usize) {
        let queue = &mut self.queues[queue_index];
        let flags = queue.addresses.map(|[_, _, used]| self.memory.load_u16(used));
        queue.has_completion_marker = flags == Some(Ok(COMPLETION_FLAGS));
    }

    /// Precedes every other store, since the marker says nothing of a later log.
    fn clear_completion_markers(&mut self) -> Result<(), DeviceError> {
        let Self { queues, memory, migration, .. } = self;
        if migration.is_memory_current == Some(true) && (!memory.is_logging || memory.has_log()) {
            for queue in queues {
                let has_marker = std::mem::take(&mut queue.has_completion_marker);
                if let Some([_, _, used]) = queue.addresses.filter(|_| has_marker) {
                    ignore_invalid_address(memory.store_u16(used, 0).map_err(Into::into))?;
                }
            }
        }
        Ok(())
    }

    /// An earlier connection's marker stays until this one's replaces it, or the log is complete.
    pub(crate) fn update_log_markers(&mut self) -> Result<(), DeviceError> {
        self.clear_completion_markers()?;
        let Self { queues, memory, migration, .. } = self;
        let is_decided = migration.evidence.is_some()
            || !matches!(migration.log, LogState::Unknown | LogState::Storing(_));
        let needs_markers = migration.evidence.is_some();
        for queue in
            queues.iter_mut().filter(|_| is_decided && (!memory.is_logging || memory.has_log()))
        {
            let addresses = queue.addresses.filter(|_| needs_markers && queue.kick.is_some());
            let address = addresses.map(|[_, _, used]| used);
            if address == queue.marker_address {
                continue;
            }
            if let Some(former_address) = std::mem::replace(&mut queue.marker_address, address) {
                ignore_invalid_address(memory.store_u16(former_address, 0).map_err(Into::into))?;
            }
            let store_marker = |address| {
                Ok(memory.store_u16(address, compute_marker(memory, address)? << MARKER_SHIFT)?)
            };
            ignore_invalid_address(address.map_or(Ok(()), store_marker))?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::{fs::File, os::fd::OwnedFd, sync::Arc};

    use tokio::net::UnixStream;

    use super::*;

    /// Known issue: no system call both passes a descriptor on one socket and replies on another.
    #[tokio::test]
    #[should_panic(expected = "QEMU waits for the reply")]
    async fn death_before_the_last_reply_closes_the_connection() {
        let [(socket, qemu_socket), (channel, _qemu_channel)] =
            [(); 2].map(|()| UnixStream::pair().unwrap());
        let mut device = Device::new(socket, 1, false);
        let channel = OwnedFd::from(channel.into_std().unwrap());
        device.backend_channel = Some(Arc::new(File::from(channel)));
        device.memory.is_logging = true;
        device.queues.push(Queue { marker_address: Some(0), ..Queue::default() });
        device.finish_queue_stop().await.unwrap();
        drop(device);
        assert!(Device::new(qemu_socket, 1, false).has_hangup(), "QEMU waits for the reply");
    }
}
