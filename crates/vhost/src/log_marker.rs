//! Detects a migration whose source lost its dirty page log.
//!
//! QEMU discards the log of a closed connection unread, and still completes the migration. The
//! destination then lacks the data of reads that the guest has seen answered. But QEMU always sends
//! the used rings after their device has stopped.
//!
//! **While a running guest's queue logs, its used ring's flags name the memory that it is in.** Only a stop that the
//! device answers, or the end of logging, clears them. So a marker in another memory proves that
//! this memory may be stale. See `journal/bugs/lost-dirty-page-log.md`.

use std::{fs::read_to_string, io, os::unix::fs::MetadataExt};

use crate::{
    device::Device,
    error::{DeviceError, GuestError},
    memory::GuestMemory,
    ring::RingMemory,
};

/// Drivers read only the lowest flag, `VRING_USED_F_NO_NOTIFY`.
const MARKER_SHIFT: u32 = 1;
const MARKER_COUNT: u64 = (u16::MAX >> MARKER_SHIFT) as u64;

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
        let Self { queues, memory, has_stale_memory, has_inherited_requests, .. } = self;
        let queue = &mut queues[queue_index];
        let mut check_marker = |[_, _, address]: [u64; 3]| {
            let marker = memory.load_u16(address)? >> MARKER_SHIFT;
            if marker != 0 {
                queue.marker_address = Some(address);
                // Two memories can have the same marker, but a new device has set none.
                *has_stale_memory |=
                    !*has_inherited_requests || marker != compute_marker(memory, address)?;
            }
            Ok(())
        };
        ignore_invalid_address(queue.addresses.map_or(Ok(()), &mut check_marker))
    }

    /// Precedes each reply and the first logged store, and follows the end of the stopped rings.
    pub(crate) fn update_log_markers(&mut self) -> Result<(), DeviceError> {
        let can_store = self.can_store();
        let Self { queues, memory, .. } = self;
        for queue in queues.iter_mut().filter(|_| can_store) {
            let addresses = queue.addresses.filter(|_| memory.is_logging && queue.kick.is_some());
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
