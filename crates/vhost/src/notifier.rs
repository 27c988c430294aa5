//! The eventfds with which the driver and the device notify each other.

use std::{
    fs::{File, read_link},
    io,
    os::fd::AsRawFd,
    sync::Arc,
    task::{Context, Poll},
    thread::ThreadId,
};

use rustix::io::ioctl_fionbio;
use tokio::io::{Interest, unix::AsyncFd};

use crate::{error::DeviceError, event_signal::signal_event};

pub struct Notifier {
    file: Arc<File>,
    /// In the epoll set of the thread that has polled it last.
    registration: Option<(ThreadId, AsyncFd<Arc<File>>)>,
}

#[expect(unsafe_code, reason = "tokio cannot know that the descriptor stays open")]
fn register_file(file: Arc<File>) -> io::Result<AsyncFd<Arc<File>>> {
    // SAFETY: the result holds `file`, which always has the same open descriptor.
    Ok(unsafe { AsyncFd::register_with_interest(file, Interest::READABLE) }?)
}

impl Notifier {
    /// Refuses any other kind of file, since an access to it could block the shard.
    pub fn from_file(file: Arc<File>) -> Result<Self, DeviceError> {
        let target = read_link(format!("/proc/self/fd/{}", file.as_raw_fd()))?;
        if target.as_os_str() != "anon_inode:[eventfd]" {
            return Err(DeviceError::InvalidMessage(format!("{target:?} is not an eventfd")));
        }
        ioctl_fionbio(&file, true).map_err(io::Error::from)?;
        Ok(Self { file, registration: None })
    }

    /// Returns false after a failure.
    pub fn send_notification(&self) -> bool {
        signal_event(&self.file)
    }

    /// Returns whether a notification has arrived since the last call. Each one is a new edge for
    /// epoll, so the counter is never read.
    pub fn poll_notification(
        &mut self,
        thread: ThreadId,
        context: &mut Context,
    ) -> io::Result<bool> {
        self.registration.take_if(|(registered, _)| *registered != thread);
        let (_, descriptor) = match &mut self.registration {
            Some(registration) => registration,
            empty => empty.insert((thread, register_file(self.file.clone())?)),
        };
        let Poll::Ready(mut readiness) = descriptor.poll_read_ready(context)? else {
            return Ok(false);
        };
        readiness.clear_ready();
        Ok(true)
    }
}
