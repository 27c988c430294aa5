//! The threads of a daemon's data path.
//!
//! A hand-over between threads costs a wake-up and cold caches, which is more than a small request
//! itself. So each shard is a single-threaded runtime, which steals no tasks.
//! The daemon's worker threads run only handshakes and the control plane.
//! See `journal/shards.md`.

use std::{cell::RefCell, io, num::NonZeroUsize, sync::Arc};

use tokio::{
    runtime::{Builder, Handle},
    sync::oneshot,
};
use tokio_util::task::AbortOnDropHandle;

use crate::polling::BusyPoller;

const MAX_SHARD_COUNT: usize = 64;
/// The most task polls between two checks of the sockets.
const EVENT_INTERVAL: u32 = 8;

thread_local! {
    static CURRENT: RefCell<Option<Arc<ThreadState>>> = const { RefCell::new(None) };
}

pub(crate) struct ThreadState {
    pub poller: BusyPoller,
    workers: Handle,
}

/// Returns `None` on any other thread than a shard's.
pub(crate) fn access_current<T>(operation: impl FnOnce(&ThreadState) -> T) -> Option<T> {
    CURRENT.with_borrow(|current| current.as_deref().map(operation))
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

pub(crate) fn check_shard_count(shard_count: usize) -> Result<(), ShardError> {
    let is_valid = (1..=MAX_SHARD_COUNT).contains(&shard_count);
    if is_valid { Ok(()) } else { Err(ShardError::InvalidCount(shard_count)) }
}

/// Dropping it ends the thread and its tasks.
pub struct Shard {
    pub runtime: Handle,
    _stop_sender: oneshot::Sender<()>,
}

impl Shard {
    /// Must be called within the tokio runtime of the worker threads.
    pub fn start(thread_name: String, has_busy_polling: bool) -> io::Result<Self> {
        let runtime =
            Builder::new_current_thread().enable_all().event_interval(EVENT_INTERVAL).build()?;
        let state = Arc::new(ThreadState { poller: BusyPoller::new(), workers: Handle::current() });
        if has_busy_polling {
            let state = state.clone();
            runtime.spawn(async move { state.poller.run_polls().await });
        }
        let (handle, (_stop_sender, stopped)) = (runtime.handle().clone(), oneshot::channel());
        std::thread::Builder::new().name(thread_name).spawn(move || {
            CURRENT.set(Some(state));
            let _ = runtime.block_on(stopped);
            runtime.shutdown_background();
        })?;
        Ok(Self { runtime: handle, _stop_sender })
    }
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

    #[test]
    fn shard_count_out_of_range_is_refused() {
        for count in [0, MAX_SHARD_COUNT + 1] {
            let error = check_shard_count(count).unwrap_err();
            assert_eq!(error.to_string(), format!("shard_count is {count}: use 1 to 64"));
        }
    }
}
