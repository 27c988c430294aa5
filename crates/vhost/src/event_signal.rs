//! Increments an eventfd without ever blocking.
//!
//! `write` blocks if the counter is full and the file is blocking, and the front end controls both.
//! The kernel's own increment saturates instead. Linux AIO makes one for each completed request.

use std::{fs::File, io, os::fd::AsRawFd, sync::OnceLock};

use parking_lot::Mutex;

/// The completions that a context can hold until they are discarded.
const COMPLETION_CAPACITY: usize = 256;
const IOCB_CMD_PREAD: u16 = 0;
const IOCB_FLAG_RESFD: u32 = 1;

/// `struct iocb` of `linux/aio_abi.h`.
#[derive(Default)]
#[repr(C)]
struct ControlBlock {
    data: u64,
    key_and_flags: u64,
    opcode: u16,
    priority: i16,
    descriptor: u32,
    buffer: u64,
    length_bytes: u64,
    offset_bytes: i64,
    reserved: u64,
    flags: u32,
    event_descriptor: u32,
}
const _: () = assert!(size_of::<ControlBlock>() == 64);

/// Its requests read no bytes of `/dev/null`, and so complete within their submission.
struct AioContext {
    id: libc::c_ulong,
    null_file: File,
}

static CONTEXT: OnceLock<AioContext> = OnceLock::new();

/// Must succeed before a device gets its disk. It can be repeated after a failure.
pub fn prepare_signals() -> io::Result<()> {
    static CREATION: Mutex<()> = Mutex::new(());
    let _guard = CREATION.lock();
    if CONTEXT.get().is_none() {
        CONTEXT.set(AioContext::create_context()?).ok();
    }
    Ok(())
}

fn check_result(result: libc::c_long) -> io::Result<()> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

#[expect(unsafe_code, reason = "rustix has no wrappers for Linux AIO")]
impl AioContext {
    fn create_context() -> io::Result<Self> {
        let (mut id, null_file) = (0, File::open("/dev/null")?);
        // SAFETY: the kernel writes one `aio_context_t`, which is the type of `id`.
        check_result(unsafe {
            libc::syscall(libc::SYS_io_setup, COMPLETION_CAPACITY, &raw mut id)
        })?;
        Ok(Self { id, null_file })
    }

    fn submit_request(&self, event_file: &File) -> io::Result<()> {
        let mut block = ControlBlock {
            opcode: IOCB_CMD_PREAD,
            descriptor: self.null_file.as_raw_fd() as u32,
            flags: IOCB_FLAG_RESFD,
            event_descriptor: event_file.as_raw_fd() as u32,
            ..ControlBlock::default()
        };
        let blocks = [&raw mut block];
        // SAFETY: the kernel accesses `block` only during the call, and the request has no buffer.
        check_result(unsafe {
            libc::syscall(libc::SYS_io_submit, self.id, blocks.len(), blocks.as_ptr())
        })
    }

    fn discard_completions(&self) -> io::Result<()> {
        let mut events = [[0_u64; 4]; COMPLETION_CAPACITY];
        let (min_count, timeout) = (0_usize, std::ptr::null::<libc::timespec>());
        // SAFETY: `events` has room for that many `struct io_event`, of 32 bytes each.
        check_result(unsafe {
            let (count, events) = (events.len(), events.as_mut_ptr());
            libc::syscall(libc::SYS_io_getevents, self.id, min_count, count, events, timeout)
        })
    }

    fn signal_event(&self, event_file: &File) -> io::Result<()> {
        loop {
            match self.submit_request(event_file) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    self.discard_completions()?;
                }
                result => return result,
            }
        }
    }
}

/// Returns false after a failure, as when the kernel lacks memory.
pub fn signal_event(event_file: &File) -> bool {
    CONTEXT.get().is_some_and(|context| context.signal_event(event_file).is_ok())
}

#[cfg(test)]
mod tests {
    use std::{
        io::Read,
        os::{fd::OwnedFd, unix::net::UnixStream},
        sync::mpsc,
        thread,
        time::Duration,
    };

    use rustix::{
        event::{EventfdFlags, eventfd},
        io::write,
    };

    use super::*;

    fn create_blocking_file() -> File {
        prepare_signals().unwrap();
        eventfd(0, EventfdFlags::CLOEXEC).unwrap().into()
    }

    #[test]
    fn each_signal_increments_the_counter() {
        let (mut file, mut counter) = (create_blocking_file(), [0; 8]);
        (0..10_000).for_each(|_| assert!(signal_event(&file)));
        file.read_exact(&mut counter).unwrap();
        assert_eq!(u64::from_ne_bytes(counter), 10_000);
    }

    /// AIO refuses a socket, and a write to this one would block.
    #[test]
    fn failure_of_aio_is_reported_without_a_write() {
        prepare_signals().unwrap();
        let ((socket, _peer), (sender, receiver)) = (UnixStream::pair().unwrap(), mpsc::channel());
        socket.set_nonblocking(true).unwrap();
        while write(&socket, &[0; 8]).is_ok() {}
        socket.set_nonblocking(false).unwrap();
        thread::spawn(move || sender.send(signal_event(&OwnedFd::from(socket).into())));
        assert_eq!(receiver.recv_timeout(Duration::from_secs(60)), Ok(false));
    }

    #[test]
    fn full_counter_of_a_blocking_file_blocks_no_signal() {
        let (file, (sender, receiver)) = (create_blocking_file(), mpsc::channel());
        write(&file, &(u64::MAX - 1).to_ne_bytes()).unwrap();
        thread::spawn(move || {
            (0..2).for_each(|_| assert!(signal_event(&file)));
            sender.send(())
        });
        receiver.recv_timeout(Duration::from_secs(60)).expect("a signal has blocked");
    }
}
