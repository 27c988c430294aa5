//! The thread of a daemon's data path.
//!
//! A hand-over between threads costs a wake-up and cold caches, which is more than a small request
//! itself. So all connections share one thread until it is saturated. Only then do they move to the
//! daemon's worker threads, which otherwise run just the control plane.
//! See `journal/threading-and-transport.md`.

use std::{
    cell::RefCell,
    future::poll_fn,
    io,
    pin::Pin,
    sync::Arc,
    task::Poll,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::{
    runtime::{Builder, Handle},
    sync::oneshot,
};
use tokio_util::task::AbortOnDropHandle;

use crate::polling::BusyPoller;

const LOAD_INTERVAL: Duration = Duration::from_millis(100);
/// Connections leave the thread above the first load, in cores, and return below the second. The
/// same work takes about twice the CPU time on several threads.
const OFFLOAD_LOAD: f64 = 0.82;
const RETURN_LOAD: f64 = 1.4;
/// Between those loads a return may saturate the thread at once. Each time it does, the next return
/// is delayed twice as long, up to this.
const MAX_RETURN_DELAY: Duration = Duration::from_secs(3);
/// The most task polls between two checks of the sockets.
const EVENT_INTERVAL: u32 = 8;

thread_local! {
    static CURRENT: RefCell<Option<Arc<ThreadState>>> = const { RefCell::new(None) };
}

pub(crate) struct ThreadState {
    pub poller: BusyPoller,
    workers: Handle,
    load: Mutex<LoadMeter>,
}

/// Returns `None` on any other thread than an `IoThread`.
pub(crate) fn access_current<T>(operation: impl FnOnce(&Arc<ThreadState>) -> T) -> Option<T> {
    CURRENT.with_borrow(|current| current.as_ref().map(operation))
}

/// Dropping it ends the thread and its tasks.
pub struct IoThread {
    pub runtime: Handle,
    _stop: oneshot::Sender<()>,
}

impl IoThread {
    /// Must be called within the tokio runtime of the worker threads.
    pub fn start(has_busy_polling: bool) -> io::Result<Self> {
        let runtime =
            Builder::new_current_thread().enable_all().event_interval(EVENT_INTERVAL).build()?;
        let load = LoadMeter::new(Instant::now()).into();
        let state =
            Arc::new(ThreadState { poller: BusyPoller::new(), workers: Handle::current(), load });
        if has_busy_polling {
            let state = state.clone();
            runtime.spawn(async move { state.poller.run_polls().await });
        }
        let (handle, (stop, stopped)) = (runtime.handle().clone(), oneshot::channel());
        std::thread::Builder::new().name("io".into()).spawn(move || {
            CURRENT.set(Some(state));
            let _ = runtime.block_on(stopped);
            runtime.shutdown_background();
        })?;
        Ok(Self { runtime: handle, _stop: stop })
    }

    /// Calls `create`, whose sockets, timers and tasks then belong to this thread.
    pub fn register<T>(&self, create: impl FnOnce() -> T) -> T {
        let _guard = self.runtime.enter();
        create()
    }
}

/// Sums the time that the data path's tasks run, on any thread.
struct LoadMeter {
    interval_start: Instant,
    busy_time: Duration,
    is_saturated: bool,
    /// When `is_saturated` last changed.
    change_time: Instant,
    return_delay: Duration,
}

impl LoadMeter {
    fn new(now: Instant) -> Self {
        Self {
            interval_start: now,
            busy_time: Duration::ZERO,
            is_saturated: false,
            change_time: now,
            return_delay: Duration::ZERO,
        }
    }

    /// Returns whether the work needs more than one thread.
    fn record_poll(&mut self, start: Instant, end: Instant) -> bool {
        self.busy_time += end - start;
        let elapsed = end - self.interval_start;
        if elapsed >= LOAD_INTERVAL {
            self.update_saturation(self.busy_time.div_duration_f64(elapsed), end);
            (self.interval_start, self.busy_time) = (end, Duration::ZERO);
        }
        self.is_saturated
    }

    fn update_saturation(&mut self, load: f64, now: Instant) {
        let may_return = self.is_saturated && now - self.change_time >= self.return_delay;
        let is_saturated = load > if may_return { RETURN_LOAD } else { OFFLOAD_LOAD };
        if is_saturated && !self.is_saturated {
            self.return_delay = if self.change_time == self.interval_start {
                (2 * self.return_delay).clamp(LOAD_INTERVAL, MAX_RETURN_DELAY)
            } else {
                Duration::ZERO
            };
        }
        if is_saturated != self.is_saturated {
            (self.is_saturated, self.change_time) = (is_saturated, now);
        }
    }
}

impl ThreadState {
    /// Returns `None` if the saturation becomes `stop_state` before `future` completes.
    async fn run_measured<F: Future>(
        &self,
        mut future: Pin<&mut F>,
        stop_state: Option<bool>,
    ) -> Option<F::Output> {
        poll_fn(|context| {
            let start = Instant::now();
            let output = future.as_mut().poll(context);
            let is_saturated = self.load.lock().record_poll(start, Instant::now());
            match output {
                Poll::Pending if Some(is_saturated) == stop_state => Poll::Ready(None),
                output => output.map(Some),
            }
        })
        .await
    }
}

/// Runs `future` on the calling I/O thread, and counts it toward that thread's load.
pub async fn run_pinned<F: Future>(future: F) -> F::Output {
    let Some(thread) = access_current(Arc::clone) else { return future.await };
    thread.run_measured(std::pin::pin!(future), None).await.expect("it has no stop state")
}

/// Runs `future` on a worker, so that its computation does not delay the calling I/O thread.
pub(crate) async fn run_offloaded<F>(future: F) -> F::Output
where
    F: Future<Output: Send> + Send + 'static,
{
    let workers = access_current(|thread| thread.workers.clone()).unwrap_or_else(Handle::current);
    match AbortOnDropHandle::new(workers.spawn(future)).await {
        Ok(output) => output,
        // The workers' runtime is shutting down, and the process with it.
        Err(_) => std::future::pending().await,
    }
}

/// Runs `future` on the calling I/O thread, and on a worker while that thread is saturated.
pub async fn run_offloadable<F>(future: F) -> F::Output
where
    F: Future<Output: Send> + Send + 'static,
{
    let mut future = Box::pin(future);
    let Some(thread) = access_current(Arc::clone) else { return future.await };
    loop {
        if let Some(output) = thread.run_measured(future.as_mut(), Some(true)).await {
            return output;
        }
        let state = thread.clone();
        let offloaded = run_offloaded(async move {
            state.run_measured(future.as_mut(), Some(false)).await.ok_or(future)
        });
        match offloaded.await {
            Ok(output) => return output,
            Err(unfinished) => future = unfinished,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn saturation_follows_the_load() {
        let mut now = Instant::now();
        let mut meter = LoadMeter::new(now);
        for (load, expected) in [(0.75, false), (0.9, true), (1.8, true), (1.2, false)] {
            now += LOAD_INTERVAL;
            assert_eq!(
                meter.record_poll(now - LOAD_INTERVAL.mul_f64(load), now),
                expected,
                "{load}"
            );
        }
    }

    #[test]
    fn return_that_saturates_the_thread_is_rarely_repeated() {
        let mut now = Instant::now();
        let mut meter = LoadMeter::new(now);
        let mut run_interval = |load| {
            now += LOAD_INTERVAL;
            meter.record_poll(now - LOAD_INTERVAL.mul_f64(load), now)
        };
        let return_count = (0..300).filter(|_| !run_interval(1.0)).count();
        assert!((5..20).contains(&return_count), "{return_count}");
        run_interval(1.0);
        assert!(!run_interval(0.5));
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn task_moves_to_a_worker_under_load_and_returns_afterwards() {
        let is_on_io_thread = || access_current(|_| ()).is_some();
        let thread = IoThread::start(false).unwrap();
        let task = thread.runtime.spawn(run_offloadable(async move {
            assert!(is_on_io_thread());
            while is_on_io_thread() {
                std::thread::sleep(LOAD_INTERVAL);
                tokio::task::yield_now().await;
            }
            while !is_on_io_thread() {
                tokio::time::sleep(LOAD_INTERVAL).await;
            }
        }));
        tokio::time::timeout(Duration::from_secs(60), task).await.unwrap().unwrap();
    }
}
