//! The evidence of an unread dirty page log wherever the volume's record does not list the destination,
//! or cannot hold the evidence. Version 0.2.0 sets and checks only this.
//!
//! QEMU always sends the used rings after their device has stopped. **While a queue stores under this
//! evidence, its used ring's flags name the memory that it is in.** Only a stop that the device answers,
//! or the end of logging, clears them. So a marker in another memory proves that this memory may be
//! stale. It misses a gateway's death between that stop and QEMU's read of the log.

use std::{fs::read_to_string, io, os::unix::fs::MetadataExt};

use crate::{
    device::Device,
    error::{DeviceError, GuestError},
    memory::GuestMemory,
    migration::{LogEvidence, LogState},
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
        let Self { queues, memory, migration, has_inherited_requests, .. } = self;
        let queue = &mut queues[queue_index];
        let mut check_marker = |[_, _, address]: [u64; 3]| {
            let marker = memory.load_u16(address)? >> MARKER_SHIFT;
            if marker != 0 {
                queue.marker_address = Some(address);
                // Two memories can have the same marker, but a new device has set none.
                if !*has_inherited_requests || marker != compute_marker(memory, address)? {
                    migration.is_memory_current = Some(false);
                }
            }
            Ok(())
        };
        ignore_invalid_address(queue.addresses.map_or(Ok(()), &mut check_marker))
    }

    /// An earlier connection's marker stays until other evidence replaces it, or the log is complete.
    pub(crate) fn update_log_markers(&mut self) -> Result<(), DeviceError> {
        let Self { queues, memory, migration, .. } = self;
        let is_decided = migration.evidence.is_some()
            || !matches!(migration.log, LogState::Unknown | LogState::Storing(_));
        let needs_markers = migration.evidence == Some(LogEvidence::Marker);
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
