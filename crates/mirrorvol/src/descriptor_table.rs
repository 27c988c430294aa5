//! Grows the kernel's table of file descriptors before a daemon has threads.
//!
//! Linux doubles the table on demand. In a process with several threads that waits for an RCU grace
//! period, of 20 ms or more, and so does each thread that opens a file or a socket meanwhile.

use std::io;

use rustix::{
    io::fcntl_dupfd_cloexec,
    process::{Resource, getrlimit},
};

/// The table takes 8 bytes for each descriptor.
const DESCRIPTOR_COUNT: u64 = 16_384;

/// The table never shrinks, so one short-lived descriptor with a high number suffices.
pub fn preallocate_descriptor_table() -> io::Result<()> {
    let count = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(DESCRIPTOR_COUNT);
    fcntl_dupfd_cloexec(std::fs::File::open("/")?, count as i32 - 1)?;
    Ok(())
}
