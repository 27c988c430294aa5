//! The timer of one coordinator, which any task can move without waking the task that waits for it.
//!
//! Each request makes the deadline early, for the case that it becomes overdue, and its reply makes
//! it late again. A timer that stayed early would cost a sparse request a further wake-up.

use std::{
    pin::Pin,
    task::{Context, Poll, Waker},
    time::{Duration, Instant},
};

use tokio::{
    runtime::Handle,
    time::{Sleep, sleep_until},
};

/// Keeps the deadline of a closed coordinator, `Duration::MAX`, from overflowing an `Instant`.
const MAX_DURATION: Duration = Duration::from_secs(3600);
/// Distant deadlines are rounded up to a multiple of this, so that idle volumes share a wake-up.
const ALIGNMENT: Duration = Duration::from_millis(100);
/// For a stream of requests, one needless wake-up costs less than a timer update for each.
const MIN_POSTPONEMENT_INTERVAL: Duration = Duration::from_millis(1);

pub(crate) struct Timer {
    /// The origin of all times.
    start_time: Instant,
    runtime: Handle,
    sleep: Pin<Box<Sleep>>,
    /// When `sleep` ends, or `Duration::MAX` once `poll_expiry` has reported that.
    deadline: Duration,
    next_postponement_time: Duration,
    waker: Waker,
}

impl Timer {
    /// Returns an expired timer. It belongs to the runtime of the caller.
    pub fn new(start_time: Instant) -> Self {
        Self {
            start_time,
            runtime: Handle::current(),
            sleep: Box::pin(sleep_until(start_time.into())),
            deadline: Duration::ZERO,
            next_postponement_time: Duration::ZERO,
            waker: Waker::noop().clone(),
        }
    }

    /// After `Ready`, the caller must call `set_deadline`.
    pub fn poll_expiry(&mut self, context: &mut Context) -> Poll<()> {
        self.waker.clone_from(context.waker());
        self.sleep.as_mut().poll(context).map(|()| self.deadline = Duration::MAX)
    }

    /// Makes the timer expire at `deadline`. It may expire earlier, unless the volume `is_idle`.
    pub fn set_deadline(&mut self, deadline: Duration, is_idle: bool, now: Duration) {
        let mut deadline = deadline.min(now + MAX_DURATION);
        if deadline > now + 8 * ALIGNMENT {
            let millis = deadline.as_millis().next_multiple_of(ALIGNMENT.as_millis());
            deadline = Duration::from_millis(millis as u64);
        }
        if deadline < self.deadline {
            self.deadline = deadline;
            self.sleep.as_mut().reset((self.start_time + deadline).into());
        } else if is_idle && self.can_postpone(deadline, now) {
            self.postpone_expiry(deadline);
            self.next_postponement_time = now + MIN_POSTPONEMENT_INTERVAL;
        }
    }

    fn can_postpone(&self, deadline: Duration, now: Duration) -> bool {
        now >= self.next_postponement_time
            && (now..now + ALIGNMENT).contains(&self.deadline)
            && deadline > self.deadline + ALIGNMENT
    }

    /// After a `reset` to a later time, tokio would still wake its thread at the earlier one.
    fn postpone_expiry(&mut self, deadline: Duration) {
        let _guard = self.runtime.enter();
        self.deadline = deadline;
        self.sleep.set(sleep_until((self.start_time + deadline).into()));
        // If the caller's task has used up its budget, this wakes the waiting task instead.
        if self.sleep.as_mut().poll(&mut Context::from_waker(&self.waker)).is_ready() {
            self.waker.wake_by_ref();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{future::poll_fn, sync::Arc};

    use parking_lot::Mutex;

    use super::*;

    #[tokio::test]
    async fn postponed_timer_wakes_the_waiting_task_at_the_later_deadline() {
        // The origin is in the future, so that no delay of this test lets the first deadline pass.
        let start_time = Instant::now() + Duration::from_secs(1);
        let (early, late) = (ALIGNMENT / 2, ALIGNMENT * 3);
        let timer =
            Arc::new(Mutex::new(Timer { deadline: Duration::MAX, ..Timer::new(start_time) }));
        timer.lock().set_deadline(early, false, Duration::ZERO);
        let shared = timer.clone();
        let task = tokio::spawn(poll_fn(move |context| shared.lock().poll_expiry(context)));
        tokio::task::yield_now().await;
        timer.lock().set_deadline(late, true, Duration::ZERO);
        task.await.unwrap();
        assert!(Instant::now() >= start_time + late);
    }
}
