//! The size of the system calls that free a file's blocks.
//!
//! A file system frees extents one by one while it locks the file against reads, and a `discard`
//! mount sends a request to the device for each. One call for a fragmented gigabyte takes seconds.
//! So each call covers as much data as earlier ones freed in `CALL_TIME`, and any adjacent hole.

use std::{
    io,
    ops::RangeInclusive,
    time::{Duration, Instant},
};

const CALL_TIME: Duration = Duration::from_micros(500);

/// The data of one call. The maximum bounds a call that reaches fragmented data after contiguous data.
const CHUNK_BYTES: RangeInclusive<u64> = 64 << 10..=2 << 20;

pub struct ChunkSize(pub u64);

impl ChunkSize {
    pub fn new() -> Self {
        Self(*CHUNK_BYTES.start())
    }

    /// Runs `call`, adjusts the size to its duration, and returns that.
    pub fn measure_call(&mut self, call: impl FnOnce() -> io::Result<()>) -> io::Result<Duration> {
        let start_time = Instant::now();
        call()?;
        let duration = start_time.elapsed();
        let bytes = if duration < CALL_TIME { self.0 * 2 } else { self.0 / 4 };
        self.0 = bytes.clamp(*CHUNK_BYTES.start(), *CHUNK_BYTES.end());
        Ok(duration)
    }
}
