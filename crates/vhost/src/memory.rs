//! The guest's memory by its physical addresses, and the log of the pages that the device changes.

use std::{
    fs::File,
    sync::{
        Arc,
        atomic::{AtomicU8, Ordering},
    },
};

use tokio::sync::{Semaphore, SemaphorePermit};
use vhost::vhost_user::message::VhostUserMemoryRegion;
use vm_memory::{AtomicAccess, Bytes, VolatileMemory, VolatileSlice};

use crate::{
    error::{DeviceError, GuestError},
    mapping::{SharedMapping, append_slice},
};

const LOG_PAGE_BYTES: u64 = 4096;
/// Covers 64 TiB of guest addresses.
const MAX_LOG_BYTES: u64 = 2 << 30;
/// Each guest may have this many times the host's memory and swap space. Sparse files could otherwise
/// use up the gateway's address space.
const OVERCOMMIT_FACTOR: u64 = 4;
/// A guest may have this much more, for the unplugged part of a virtio-mem region.
const MAX_SPARSE_BYTES: u64 = 8 << 40;
const SPARSE_UNIT_BYTES: u64 = 1 << 30;
/// What all guests together may map beyond their own allowances: a quarter of the address space.
static SPARSE_UNITS: Semaphore = Semaphore::const_new(((32 << 40) / SPARSE_UNIT_BYTES) as usize);

struct Region {
    description: VhostUserMemoryRegion,
    mapping: SharedMapping,
    _sparse_units: SemaphorePermit<'static>,
}

#[derive(Default)]
pub struct GuestMemory {
    /// Disjoint, and ordered by guest address.
    regions: Vec<Region>,
    /// One bit for each page.
    log: Option<SharedMapping>,
    pub is_logging: bool,
}

fn compute_allowance_bytes() -> u64 {
    let host = rustix::system::sysinfo();
    (host.totalram + host.totalswap) * u64::from(host.mem_unit) * OVERCOMMIT_FACTOR
}

impl GuestMemory {
    /// Requires that `description.is_valid()`, so that no sum overflows.
    pub fn add_region(
        &mut self,
        description: VhostUserMemoryRegion,
        file: Arc<File>,
    ) -> Result<(), DeviceError> {
        let VhostUserMemoryRegion { guest_phys_addr: start, memory_size, mmap_offset, .. } =
            description;
        let refuse = |reason| {
            let message = format!("the region of {memory_size} bytes at {start:#x} {reason}");
            Err(DeviceError::InvalidMemory(message))
        };
        let index = self.regions.partition_point(|it| it.get_end() <= start);
        let mapped_bytes: u64 = self.regions.iter().map(|it| it.mapping.get_length()).sum();
        if self.regions.get(index).is_some_and(|next| next.get_start() < start + memory_size) {
            return refuse("overlaps another");
        }
        let excess_bytes =
            mapped_bytes.saturating_add(memory_size).saturating_sub(compute_allowance_bytes());
        if excess_bytes > MAX_SPARSE_BYTES {
            return refuse("makes the guest much larger than this host");
        }
        let unit_count = excess_bytes.min(memory_size).div_ceil(SPARSE_UNIT_BYTES);
        let Ok(_sparse_units) = SPARSE_UNITS.try_acquire_many(unit_count as u32) else {
            return refuse("does not fit beside the sparse regions of the other guests");
        };
        let mapping = SharedMapping::map_file(file, mmap_offset, memory_size)?;
        self.regions.insert(index, Region { description, mapping, _sparse_units });
        Ok(())
    }

    pub fn clear_regions(&mut self) {
        self.regions.clear();
    }

    pub fn iter_regions(&self) -> impl Iterator<Item = (VhostUserMemoryRegion, &Arc<File>)> {
        self.regions.iter().map(|region| (region.description, region.mapping.get_file()))
    }

    pub fn set_log(
        &mut self,
        file: Arc<File>,
        offset: u64,
        length: u64,
    ) -> Result<(), DeviceError> {
        if length > MAX_LOG_BYTES {
            let message = format!("its dirty page log has {length} bytes, above {MAX_LOG_BYTES}");
            return Err(DeviceError::InvalidMemory(message));
        }
        let previous = self.log.replace(SharedMapping::map_file(file, offset, length)?);
        // This connection began during a migration. QEMU has discarded the last one's log unread.
        if self.is_logging && previous.is_none() {
            for region in &self.regions {
                self.log_pages(region.get_start(), region.mapping.get_length() as usize)?;
            }
        }
        Ok(())
    }

    /// A front end may ask for logging before it has sent the log.
    pub fn has_log(&self) -> bool {
        self.log.is_some()
    }

    /// Returns the guest address for an address of the front end's process.
    pub fn translate_address(&self, user_address: u64) -> Option<u64> {
        self.regions.iter().find_map(|region| {
            let offset = user_address.checked_sub(region.description.user_addr)?;
            (offset < region.mapping.get_length()).then(|| region.get_start() + offset)
        })
    }

    pub fn find_file(&self, address: u64) -> Option<&File> {
        let region =
            self.regions.iter().find(|it| (it.get_start()..it.get_end()).contains(&address));
        Some(region?.mapping.get_file())
    }

    /// Calls `visit` with the mapping, the offset and the length of each part of a range.
    #[inline]
    fn visit_parts(
        &self,
        mut address: u64,
        mut length: usize,
        mut visit: impl FnMut(&SharedMapping, u64, usize) -> Result<(), GuestError>,
    ) -> Result<(), GuestError> {
        while length > 0 {
            let region =
                self.regions.get(self.regions.partition_point(|it| it.get_end() <= address));
            let region = region.filter(|region| region.get_start() <= address);
            let region = region.ok_or(GuestError::InvalidAddress(address))?;
            let part_length = length.min((region.get_end() - address) as usize);
            visit(&region.mapping, address - region.get_start(), part_length)?;
            (address, length) = (address + part_length as u64, length - part_length);
        }
        Ok(())
    }

    #[inline]
    fn access_parts(
        &self,
        address: u64,
        length: usize,
        mut access: impl FnMut(VolatileSlice),
    ) -> Result<(), GuestError> {
        self.visit_parts(address, length, |mapping, offset, length| {
            mapping.access_range(offset, length, &mut access)
        })
    }

    pub fn check_range(&self, address: u64, length: usize) -> Result<(), GuestError> {
        self.visit_parts(address, length, |_, _, _| Ok(()))
    }

    #[inline]
    pub fn read_bytes(&self, address: u64, output: &mut [u8]) -> Result<(), GuestError> {
        let mut offset = 0;
        self.access_parts(address, output.len(), |part| {
            offset += part.copy_to(&mut output[offset..])
        })
    }

    pub fn append_bytes(
        &self,
        address: u64,
        length: usize,
        output: &mut Vec<u8>,
    ) -> Result<(), GuestError> {
        self.access_parts(address, length, |part| append_slice(part, output))
    }

    pub fn write_bytes(&self, address: u64, mut data: &[u8]) -> Result<(), GuestError> {
        let length = data.len();
        self.access_parts(address, length, |part| {
            part.copy_from(data);
            data = &data[part.len()..];
        })?;
        self.log_pages(address, length)
    }

    #[inline]
    pub fn load_value<T: AtomicAccess>(&self, address: u64) -> Result<T, GuestError> {
        let mut value = None;
        self.access_parts(address, size_of::<T>(), |it| {
            value = it.load(0, Ordering::Acquire).ok()
        })?;
        value.ok_or(GuestError::InvalidAddress(address))
    }

    #[inline]
    pub fn store_value<T: AtomicAccess>(&self, address: u64, value: T) -> Result<(), GuestError> {
        let mut result = None;
        self.access_parts(address, size_of::<T>(), |part| {
            result = part.store(value, 0, Ordering::Release).ok();
        })?;
        result.ok_or(GuestError::InvalidAddress(address))?;
        self.log_pages(address, size_of::<T>())
    }

    pub fn is_page_logged(&self, address: u64) -> Result<bool, GuestError> {
        let page = address / LOG_PAGE_BYTES;
        let log = self.log.as_ref().filter(|log| page / 8 < log.get_length());
        log.ok_or(GuestError::LogTooShort(address))?.access_range(page / 8, 1, |bytes| {
            let byte: u8 = bytes.load(0, Ordering::SeqCst).expect("a byte is aligned");
            byte >> (page % 8) & 1 == 1
        })
    }

    /// Follows the change, since the front end may send a page and clear its bit at any time.
    #[inline]
    pub fn log_pages(&self, address: u64, length: usize) -> Result<(), GuestError> {
        if !self.is_logging || length == 0 {
            return Ok(());
        }
        let pages = address / LOG_PAGE_BYTES..=(address + length as u64 - 1) / LOG_PAGE_BYTES;
        let (first_byte, last_byte) = (pages.start() / 8, pages.end() / 8);
        let log = self.log.as_ref().filter(|log| last_byte < log.get_length());
        let log = log.ok_or(GuestError::LogTooShort(address))?;
        log.access_range(first_byte, (last_byte - first_byte) as usize + 1, |bytes| {
            for index in 0..bytes.len() {
                let first_page = (first_byte + index as u64) * 8;
                let mask = u8::MAX << pages.start().saturating_sub(first_page)
                    & u8::MAX >> (first_page + 7).saturating_sub(*pages.end());
                let byte: &AtomicU8 = bytes.get_atomic_ref(index).expect("a byte is aligned");
                byte.fetch_or(mask, Ordering::SeqCst);
            }
        })
    }
}

impl Region {
    fn get_start(&self) -> u64 {
        self.description.guest_phys_addr
    }

    fn get_end(&self) -> u64 {
        self.get_start() + self.mapping.get_length()
    }
}

#[cfg(test)]
mod tests {
    use rustix::fs::{MemfdFlags, memfd_create};

    use super::*;

    fn map_sparse_region(size_bytes: u64) -> Result<GuestMemory, DeviceError> {
        let file = File::from(memfd_create("sparse", MemfdFlags::CLOEXEC).unwrap());
        file.set_len(size_bytes).unwrap();
        let (mut memory, description) =
            (GuestMemory::default(), VhostUserMemoryRegion::new(0, size_bytes, 0, 0));
        memory.add_region(description, file.into()).map(|()| memory)
    }

    #[test]
    fn sparse_region_may_be_much_larger_than_the_host() {
        let allowance_bytes = compute_allowance_bytes();
        map_sparse_region(2 * allowance_bytes).expect("the sparse region is refused");
        let max_bytes = allowance_bytes + MAX_SPARSE_BYTES;
        assert!(map_sparse_region(max_bytes + 4096).is_err());

        // Guests that have used up the shared part take nothing from an ordinary one.
        let guests = Vec::from_iter((0..8).map_while(|_| map_sparse_region(max_bytes).ok()));
        assert!((1..=4).contains(&guests.len()), "{} guests fit", guests.len());
        map_sparse_region(allowance_bytes).unwrap();
        drop(guests);
        map_sparse_region(max_bytes).unwrap();
    }
}
