//! The threads of a daemon's data path.
//!
//! A hand-over between threads costs a wake-up and cold caches, which is more than a small request
//! itself. So each shard is a single-threaded runtime, and a volume or connection stays on the shard
//! that it was assigned to. The daemon's worker threads run only handshakes and the control plane.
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

pub struct Shard<T> {
    pub runtime: Handle,
    pub state: T,
}

/// Dropping it ends the threads and their tasks.
pub struct ShardSet<T> {
    shards: Vec<(Arc<Shard<T>>, oneshot::Sender<()>)>,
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
        let mut shards = Vec::new();
        for index in 0..shard_count {
            let (runtime, stop) = start_thread(format!("{thread_name}-{index}"), has_busy_polling)?;
            let _guard = runtime.enter();
            shards.push((Shard { runtime: runtime.clone(), state: create_state()? }.into(), stop));
        }
        Ok(Self { shards })
    }

    pub(crate) fn get_first_state(&self) -> &T {
        &self.shards[0].0.state
    }

    /// Returns the shard with the fewest users. The caller is one until it drops the result.
    pub fn assign_shard(&self) -> Arc<Shard<T>> {
        let shards = self.shards.iter().map(|(shard, _)| shard);
        shards.min_by_key(|shard| Arc::strong_count(shard)).expect("there is a shard").clone()
    }
}

/// The thread ends when the sender is dropped.
fn start_thread(name: String, has_busy_polling: bool) -> io::Result<(Handle, oneshot::Sender<()>)> {
    let runtime =
        Builder::new_current_thread().enable_all().event_interval(EVENT_INTERVAL).build()?;
    let state = Arc::new(ThreadState { poller: BusyPoller::new(), workers: Handle::current() });
    if has_busy_polling {
        let state = state.clone();
        runtime.spawn(async move { state.poller.run_polls().await });
    }
    let (handle, (stop, stopped)) = (runtime.handle().clone(), oneshot::channel());
    std::thread::Builder::new().name(name).spawn(move || {
        CURRENT.set(Some(state));
        let _ = runtime.block_on(stopped);
        runtime.shutdown_background();
    })?;
    Ok((handle, stop))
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
