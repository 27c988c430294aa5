//! The probe's replica: one log file, and one thread for each connection.

use std::{
    fs::{self, File},
    io::{self, Read, Write},
    net::{TcpListener, TcpStream},
    os::unix::fs::FileExt,
    path::Path,
    sync::atomic::{AtomicUsize, Ordering},
    thread,
};

use rustix::fs::{OFlags, fcntl_setfl};

use super::BLOCK_BYTES;

const MAX_BATCH_BYTES: usize = 256 << 10;
const LOG_BYTES: usize = 8 << 20;

/// Direct I/O needs an aligned buffer.
#[repr(align(4096))]
struct BatchBuffer([u8; MAX_BATCH_BYTES]);

pub struct Server {
    log: File,
    appended_bytes: AtomicUsize,
}

impl Server {
    /// Creates an unlinked log in `directory`. It is written once, so a write allocates nothing.
    pub fn new(directory: &Path) -> io::Result<Self> {
        let path = directory.join(format!("probe-{:016x}.log", fastrand::u64(..)));
        let mut log = File::options().write(true).create_new(true).open(&path)?;
        fs::remove_file(path)?;
        log.write_all(&vec![1; LOG_BYTES])?;
        log.sync_data()?;
        // Without direct I/O the writes are still durable.
        let _ = fcntl_setfl(&log, OFlags::DIRECT);
        Ok(Self { log, appended_bytes: AtomicUsize::new(0) })
    }

    /// Returns only if `listener` fails. A connection's error closes it, which its client reports.
    pub fn serve_listener(&self, listener: &TcpListener) -> io::Result<()> {
        thread::scope(|scope| {
            loop {
                let stream = listener.accept()?.0;
                thread::Builder::new().spawn_scoped(scope, || self.serve_connection(stream))?;
            }
        })
    }

    pub(super) fn serve_connection(&self, mut stream: TcpStream) -> io::Result<()> {
        stream.set_nodelay(true)?;
        let mut buffer = Box::new(BatchBuffer([0; MAX_BATCH_BYTES]));
        loop {
            let received_bytes = stream.read(&mut buffer.0)?;
            if received_bytes == 0 {
                return Ok(());
            }
            let batch_bytes = received_bytes.next_multiple_of(BLOCK_BYTES);
            stream.read_exact(&mut buffer.0[received_bytes..batch_bytes])?;
            let offset_bytes = self.appended_bytes.fetch_add(batch_bytes, Ordering::Relaxed)
                % (LOG_BYTES - MAX_BATCH_BYTES);
            self.log.write_all_at(&buffer.0[..batch_bytes], offset_bytes as u64)?;
            // In rustix 1, `OFlags::DSYNC` is `O_SYNC`, which commits the file system's journal.
            self.log.sync_data()?;
            stream.write_all(&buffer.0[..batch_bytes / BLOCK_BYTES])?;
        }
    }
}
