//! The threads of a daemon's data path.
//!
//! A hand-over between threads costs a wake-up and cold caches, which is more than a small request
//! itself. So each shard is a single-threaded runtime, which runs all tasks of a request. Only an
//! overloaded shard moves tasks to offload threads, which start on demand. The daemon's worker
//! threads run only handshakes and the control plane. See `journal/offload-threads.md`.

use std::{
    cell::RefCell,
    io,
    num::NonZeroUsize,
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering},
    },
    time::Instant,
};

use parking_lot::Mutex;
use tokio::{
    runtime::{Builder, Handle},
    sync::oneshot,
};
use tokio_util::task::AbortOnDropHandle;

use crate::{load::ThreadLoad, polling::BusyPoller};

const MAX_SHARD_COUNT: usize = 64;
/// A `ShardSet` also has at most one offload thread for every two cores.
const MAX_OFFLOAD_THREAD_COUNT: usize = 12;
/// The most task polls between two checks of the sockets.
const EVENT_INTERVAL: u32 = 8;

thread_local! {
    static CURRENT: RefCell<Option<Arc<ThreadState>>> = const { RefCell::new(None) };
}

/// A shard's thread, or an offload thread.
pub(crate) struct ThreadState {
    /// Unique within the process.
    pub id: usize,
    pub is_shard: bool,
    pub runtime: Handle,
    pub poller: BusyPoller,
    pub load: Mutex<ThreadLoad>,
    pub offload_threads: Weak<Mutex<OffloadThreads>>,
    workers: Handle,
}

/// Returns `None` on a thread that belongs to no `ShardSet`.
pub(crate) fn access_current<T>(operation: impl FnOnce(&Arc<ThreadState>) -> T) -> Option<T> {
    CURRENT.with_borrow(|current| current.as_ref().map(operation))
}

/// Dropping it ends the thread and its tasks.
struct RunningThread {
    state: Arc<ThreadState>,
    _stop: oneshot::Sender<()>,
}

/// A thread that has lost its tasks sleeps without a timer. It still owns the timers and tasks that
/// they created there, so it never exits. This is locked before any `ThreadState::load`.
pub(crate) struct OffloadThreads {
    threads: Vec<RunningThread>,
    max_count: usize,
}

impl OffloadThreads {
    pub fn iter_threads(&self) -> impl Iterator<Item = &Arc<ThreadState>> {
        self.threads.iter().map(|thread| &thread.state)
    }

    pub fn can_start_thread(&self) -> bool {
        self.threads.len() < self.max_count
    }

    /// `source` is any thread of the same `ShardSet`. After a failure, no further thread starts.
    pub fn start_thread(&mut self, source: &ThreadState) -> Option<Arc<ThreadState>> {
        let name = format!("offload-{}", self.threads.len());
        match start_thread(
            name,
            false,
            false,
            source.workers.clone(),
            source.offload_threads.clone(),
        ) {
            Ok(thread) => Some(self.threads.push_mut(thread).state.clone()),
            Err(error) => {
                tracing::warn!(%error, "cannot start an offload thread");
                self.max_count = self.threads.len();
                None
            }
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum ShardError {
    #[error("shard_count is {0}: use 1 to {MAX_SHARD_COUNT}")]
    InvalidCount(usize),
    #[error("cannot start a shard: {0}")]
    Start(#[from] io::Error),
}

/// Returns the number of cores that this process may use.
pub fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, NonZeroUsize::get)
}

pub struct Shard<T> {
    pub runtime: Handle,
    pub state: T,
}

/// Dropping it ends the threads and their tasks.
pub struct ShardSet<T> {
    shards: Vec<(Arc<Shard<T>>, RunningThread)>,
    _offload_threads: Arc<Mutex<OffloadThreads>>,
}

impl<T> ShardSet<T> {
    /// Must be called within the tokio runtime of the worker threads. The sockets, timers and tasks
    /// that `create_state` creates belong to the new shard.
    pub fn start(
        thread_name: &str,
        shard_count: usize,
        has_busy_polling: bool,
        mut create_state: impl FnMut() -> io::Result<T>,
    ) -> Result<Self, ShardError> {
        if !(1..=MAX_SHARD_COUNT).contains(&shard_count) {
            return Err(ShardError::InvalidCount(shard_count));
        }
        let max_count = (count_cores() / 2).clamp(1, MAX_OFFLOAD_THREAD_COUNT);
        let offload_threads =
            Arc::new(Mutex::new(OffloadThreads { threads: Vec::new(), max_count }));
        let (mut shards, workers) = (Vec::new(), Handle::current());
        for index in 0..shard_count {
            let (name, siblings) =
                (format!("{thread_name}-{index}"), Arc::downgrade(&offload_threads));
            let thread = start_thread(name, true, has_busy_polling, workers.clone(), siblings)?;
            let runtime = thread.state.runtime.clone();
            let _guard = runtime.enter();
            shards
                .push((Shard { runtime: runtime.clone(), state: create_state()? }.into(), thread));
        }
        Ok(Self { shards, _offload_threads: offload_threads })
    }

    /// Returns the shard with the fewest users. The caller is one until it drops the result.
    pub fn assign_shard(&self) -> Arc<Shard<T>> {
        let shards = self.shards.iter().map(|(shard, _)| shard);
        shards.min_by_key(|shard| Arc::strong_count(shard)).expect("there is a shard").clone()
    }
}

fn start_thread(
    name: String,
    is_shard: bool,
    has_busy_polling: bool,
    workers: Handle,
    offload_threads: Weak<Mutex<OffloadThreads>>,
) -> io::Result<RunningThread> {
    static NEXT_ID: AtomicUsize = AtomicUsize::new(0);
    let runtime =
        Builder::new_current_thread().enable_all().event_interval(EVENT_INTERVAL).build()?;
    let state = Arc::new(ThreadState {
        id: NEXT_ID.fetch_add(1, Ordering::Relaxed),
        is_shard,
        runtime: runtime.handle().clone(),
        poller: BusyPoller::new(),
        load: ThreadLoad::new(Instant::now()).into(),
        offload_threads,
        workers,
    });
    if has_busy_polling {
        let state = state.clone();
        runtime.spawn(async move { state.poller.run_polls().await });
    }
    let (_stop, stopped) = oneshot::channel();
    let thread = RunningThread { state: state.clone(), _stop };
    std::thread::Builder::new().name(name).spawn(move || {
        CURRENT.set(Some(state));
        let _ = runtime.block_on(stopped);
        runtime.shutdown_background();
    })?;
    Ok(thread)
}

/// Runs `future` on a worker, so that its computation does not delay the calling shard.
pub(crate) async fn run_on_worker<F>(future: F) -> F::Output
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

#[cfg(test)]
mod tests {
    use super::*;

    async fn get_thread_name(shard: &Shard<()>) -> String {
        shard.runtime.spawn(async { std::thread::current().name().unwrap().into() }).await.unwrap()
    }

    #[tokio::test]
    async fn new_user_gets_the_shard_with_the_fewest_users() {
        let shards = ShardSet::start("shard", 3, false, || Ok(())).unwrap();
        let mut users: Vec<_> = (0..6).map(|_| shards.assign_shard()).collect();
        for (index, user) in users.iter().enumerate() {
            assert_eq!(get_thread_name(user).await, format!("shard-{}", index % 3));
        }
        users.remove(4);
        assert_eq!(get_thread_name(&shards.assign_shard()).await, "shard-1");
    }

    #[tokio::test]
    async fn shard_count_out_of_range_is_refused() {
        for count in [0, MAX_SHARD_COUNT + 1] {
            let error = ShardSet::start("shard", count, false, || Ok(())).err().unwrap();
            assert_eq!(error.to_string(), format!("shard_count is {count}: use 1 to 64"));
        }
    }
}
