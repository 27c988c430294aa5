//! A mapping of a file that another process can change or truncate at any time.
//!
//! An access to a page that the file has lost raises SIGBUS. The handler then replaces the mapping by
//! anonymous memory, so the access finishes, and is reported as failed. Its zeros are never used.

#![expect(unsafe_code, reason = "it handles SIGBUS, and copies into uninitialized memory")]

use std::{
    cell::Cell,
    fs::File,
    mem::MaybeUninit,
    ptr,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering, compiler_fence},
    },
};

use libc::{c_int, c_void, siginfo_t};
use rustix::fs::{fstat, fstatfs};
use tokio::runtime::Handle;
use vm_memory::{FileOffset, MmapRegion, VolatileMemory, VolatileSlice};

use crate::error::{DeviceError, GuestError};

/// The values of `statfs.f_type` for tmpfs, which includes memfd, and for hugetlbfs.
const MEMORY_FILE_SYSTEMS: [u32; 2] = [0x0102_1994, 0x9584_58f6];

thread_local! {
    /// The mapping that this thread is accessing, or null.
    static ACCESSED_MAPPING: Cell<*const SharedMapping> = const { Cell::new(ptr::null()) };
}

static PREVIOUS_ACTION: OnceLock<libc::sigaction> = OnceLock::new();

pub struct SharedMapping {
    /// It starts and ends at page boundaries of the file. It is `None` only during the drop.
    region: Option<MmapRegion>,
    /// Where the requested range starts in `region`.
    start: usize,
    length: usize,
    is_lost: AtomicBool,
}

impl SharedMapping {
    pub fn map_file(file: Arc<File>, offset: u64, length: u64) -> Result<Self, DeviceError> {
        let refuse = |reason: String| DeviceError::InvalidMemory(reason);
        let file_system = fstatfs(&file).map_err(|error| refuse(error.to_string()))?;
        // A page fault on any other file could block all volumes of the shard.
        if !MEMORY_FILE_SYSTEMS.contains(&(file_system.f_type as u32)) {
            return Err(refuse("it is not in a memfd, or on tmpfs or hugetlbfs".into()));
        }
        let file_bytes = fstat(&file).map_err(|error| refuse(error.to_string()))?.st_size as u64;
        let end = offset.checked_add(length).filter(|&end| length > 0 && end <= file_bytes);
        let end = end.ok_or_else(|| {
            refuse(format!("{length} bytes at offset {offset} are not within its {file_bytes}"))
        })?;
        let page_bytes = file_system.f_bsize as u64;
        let first_page = offset - offset % page_bytes;
        let mapped_bytes = (end.next_multiple_of(page_bytes) - first_page) as usize;
        PREVIOUS_ACTION.get_or_init(install_signal_handler);
        let region = MmapRegion::from_file(FileOffset::from_arc(file, first_page), mapped_bytes)
            .map_err(|error| refuse(error.to_string()))?;
        // SAFETY: the range is exactly the new mapping, and this advice changes no content.
        unsafe { libc::madvise(region.as_ptr().cast(), region.size(), libc::MADV_DONTDUMP) };
        let (start, length) = ((offset - first_page) as usize, length as usize);
        Ok(Self { region: Some(region), start, length, is_lost: false.into() })
    }

    fn get_region(&self) -> &MmapRegion {
        self.region.as_ref().expect("it is mapped")
    }

    pub fn get_file(&self) -> &Arc<File> {
        self.get_region().file_offset().expect("it maps a file").arc()
    }

    pub fn get_length(&self) -> u64 {
        self.length as u64
    }

    /// Runs `access` on a range that the caller has checked against `get_length`.
    #[inline]
    pub fn access_range<T>(
        &self,
        offset: u64,
        length: usize,
        access: impl FnOnce(VolatileSlice) -> T,
    ) -> Result<T, GuestError> {
        let slice = self.get_region().get_slice(self.start + offset as usize, length);
        let slice = slice.expect("the range is within the mapping");
        ACCESSED_MAPPING.set(self);
        compiler_fence(Ordering::SeqCst);
        let output = access(slice);
        compiler_fence(Ordering::SeqCst);
        ACCESSED_MAPPING.set(ptr::null());
        if self.is_lost.load(Ordering::Relaxed) { Err(GuestError::MemoryLost) } else { Ok(output) }
    }
}

pub fn append_slice(source: VolatileSlice, destination: &mut Vec<u8>) {
    destination.reserve(source.len());
    let spare = destination.spare_capacity_mut().as_mut_ptr().cast::<u8>();
    // SAFETY: `source` is mapped and is no part of `destination`, which has room for it. The copy
    // initializes the bytes that `set_len` adds.
    unsafe {
        ptr::copy_nonoverlapping(source.ptr_guard().as_ptr(), spare, source.len());
        destination.set_len(destination.len() + source.len());
    }
}

impl Drop for SharedMapping {
    /// After a guest's exit this frees its memory, which can take seconds.
    fn drop(&mut self) {
        if let (Some(region), Ok(runtime)) = (self.region.take(), Handle::try_current()) {
            runtime.spawn_blocking(move || drop(region));
        }
    }
}

/// Returns the action that it replaces.
fn install_signal_handler() -> libc::sigaction {
    // SAFETY: zeros are a valid `sigaction` with an empty mask, and the handler has the signature
    // that `SA_SIGINFO` requires. A successful call initializes `previous`.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = handle_bus_error as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
        let mut previous = MaybeUninit::uninit();
        assert_eq!(libc::sigaction(libc::SIGBUS, &action, previous.as_mut_ptr()), 0);
        previous.assume_init()
    }
}

/// The return repeats the access. After any other fault, that reaches the previous action.
extern "C" fn handle_bus_error(_: c_int, info: *mut siginfo_t, _: *mut c_void) {
    // SAFETY: the kernel passes a valid `info`. `ACCESSED_MAPPING` is set only while this thread
    // borrows that mapping, whose range holds no Rust object. Both system calls are signal-safe.
    unsafe {
        if let Some(mapping) = ACCESSED_MAPPING.get().as_ref() {
            let (start, size) = (mapping.get_region().as_ptr(), mapping.get_region().size());
            let protection = libc::PROT_READ | libc::PROT_WRITE;
            let flags =
                libc::MAP_FIXED | libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
            if (*info).si_addr().addr().wrapping_sub(start.addr()) < size
                && libc::mmap(start.cast(), size, protection, flags, -1, 0) != libc::MAP_FAILED
            {
                return mapping.is_lost.store(true, Ordering::Relaxed);
            }
        }
        if let Some(previous) = PREVIOUS_ACTION.get() {
            libc::sigaction(libc::SIGBUS, previous, ptr::null_mut());
        }
    }
}
