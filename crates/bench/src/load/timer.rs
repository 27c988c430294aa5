//! A timerfd, because tokio's timers round up to 1 ms, which would count as latency.

use std::{io, os::fd::OwnedFd, time::Instant};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::{Interest, unix::AsyncFd};

pub struct PreciseTimer(AsyncFd<OwnedFd>);

impl PreciseTimer {
    #[allow(unsafe_code)]
    pub fn new() -> io::Result<Self> {
        let timer = timerfd_create(
            TimerfdClockId::Monotonic,
            TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC,
        )?;
        // SAFETY: the `AsyncFd` owns `timer`, so the descriptor stays open and unchanged.
        Ok(Self(unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?))
    }

    /// Always lets other tasks run, and may return early.
    pub async fn sleep_until(&self, deadline: Instant) -> io::Result<()> {
        let delay = deadline.saturating_duration_since(Instant::now());
        if delay.is_zero() {
            tokio::task::yield_now().await;
            return Ok(());
        }
        let it_value = delay.try_into().map_err(io::Error::other)?;
        let setting = Itimerspec { it_interval: Timespec::default(), it_value };
        // Setting the timer resets its expiration count, so it never has to be read.
        timerfd_settime(self.0.get_ref(), TimerfdTimerFlags::empty(), &setting)?;
        self.0.readable().await?.clear_ready();
        Ok(())
    }
}
