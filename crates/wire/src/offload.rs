//! Tasks that leave an overloaded shard for an offload thread, and return when the load has fallen.
//!
//! Invariant: one thread polls a task at a time, and a move happens between two polls. So a move
//! changes no order of requests or replies. See `journal/offload-threads.md`.

use std::{
    cell::Cell,
    future::poll_fn,
    panic::resume_unwind,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::{Duration, Instant},
};

use rustix::time::{ClockId, clock_gettime};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    load::{Destination, PollWork, TaskLoad, select_destination},
    shard::{ThreadState, access_current},
};

thread_local! {
    /// The write data that the present poll of a movable task has passed on or left queued.
    static WRITTEN_BYTES: Cell<usize> = const { Cell::new(0) };
}

/// Counts the data of write requests toward the batch of the calling task.
pub fn record_written_bytes(byte_count: usize) {
    WRITTEN_BYTES.set(WRITTEN_BYTES.get().wrapping_add(byte_count));
}

fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

/// Counts `operation`, which belongs to a task that cannot move, as load of the calling shard.
pub fn measure_load<T>(operation: impl FnOnce() -> T) -> T {
    let start_time = Instant::now();
    let output = operation();
    let now = Instant::now();
    access_current(|thread| {
        thread.load.lock().record_poll(now - start_time, 0.0, now, read_thread_cpu_time)
    });
    output
}

pub fn is_offload_thread() -> bool {
    access_current(|thread| !thread.is_shard).unwrap_or(false)
}

/// Runs `future` on the calling shard, or on an offload thread while that shard is overloaded.
/// Each of its busy sockets should be a `MovableSocket`. Outside a shard, `future` never moves.
pub async fn run_movable<F>(future: F) -> F::Output
where
    F: Future<Output: Send> + Send + 'static,
{
    let future = Box::pin(future);
    let Some(shard) = access_current(Arc::clone) else { return future.await };
    let mut task = MovableTask { future, shard, load: TaskLoad::new(Instant::now()) };
    let mut thread = task.shard.clone();
    loop {
        let is_on_shard = Arc::ptr_eq(&thread, &task.shard);
        let runtime = thread.runtime.clone();
        let residence = async move {
            let outcome = poll_fn(|context| task.poll_until_moved(&thread, context)).await;
            (task, outcome)
        };
        let outcome;
        (task, outcome) = if is_on_shard {
            residence.await
        } else {
            match AbortOnDropHandle::new(runtime.spawn(residence)).await {
                Ok(result) => result,
                Err(error) if error.is_panic() => resume_unwind(error.into_panic()),
                // The `ShardSet` was dropped, which ends the calling task too.
                Err(_) => std::future::pending().await,
            }
        };
        match outcome {
            Outcome::Finished(output) => return output,
            Outcome::Moved(destination) => thread = destination,
        }
    }
}

enum Outcome<T> {
    Finished(T),
    /// The first poll on that thread replaces the task's wakers.
    Moved(Arc<ThreadState>),
}

struct MovableTask<F> {
    future: Pin<Box<F>>,
    shard: Arc<ThreadState>,
    load: TaskLoad,
}

impl<F: Future> MovableTask<F> {
    fn poll_until_moved(
        &mut self,
        thread: &Arc<ThreadState>,
        context: &mut Context,
    ) -> Poll<Outcome<F::Output>> {
        let start_time = Instant::now();
        WRITTEN_BYTES.set(0);
        if let Poll::Ready(output) = self.future.as_mut().poll(context) {
            return Poll::Ready(Outcome::Finished(output));
        }
        let now = Instant::now();
        let work = PollWork {
            duration: now - start_time,
            written_bytes: WRITTEN_BYTES.get(),
            is_on_shard: thread.is_shard,
        };
        let batch_load = self.load.record_poll(work, now);
        let mut thread_load = thread.load.lock();
        thread_load.record_poll(now - start_time, batch_load, now, read_thread_cpu_time);
        let should_leave = thread_load.should_leave(&self.load);
        drop(thread_load);
        let destination = if should_leave {
            self.find_destination(thread, now)
        } else {
            let should_return = !Arc::ptr_eq(thread, &self.shard)
                && self.load.should_return(now, || self.shard.load.lock().get_load(now));
            should_return.then(|| self.shard.clone())
        };
        let Some(destination) = destination else { return Poll::Pending };
        let task_load = self.load.get_load(now);
        thread.load.lock().add_load(-task_load, now);
        destination.load.lock().add_load(task_load, now);
        self.load.record_move(now);
        Poll::Ready(Outcome::Moved(destination))
    }

    fn find_destination(
        &self,
        source: &Arc<ThreadState>,
        now: Instant,
    ) -> Option<Arc<ThreadState>> {
        let threads = source.offload_threads.upgrade()?;
        let mut threads = threads.lock();
        let get_load = |thread: &ThreadState| thread.load.lock().get_load(now);
        let least_loaded = (threads.iter_threads().chain([&self.shard]))
            .filter(|thread| !Arc::ptr_eq(thread, source))
            .map(|thread| (get_load(thread), thread))
            .min_by(|first, second| first.0.total_cmp(&second.0));
        let (task_load, min_load) = (self.load.get_load(now), least_loaded.map(|(load, _)| load));
        match select_destination(task_load, get_load(source), min_load, threads.can_start_thread())?
        {
            Destination::LeastLoadedThread => least_loaded.map(|(_, thread)| thread.clone()),
            Destination::NewThread => threads.start_thread(source),
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::UnixStream,
        task::JoinHandle,
        time::{sleep, timeout},
    };

    use super::*;
    use crate::{MovableSocket, ShardSet};

    const TEST_TIMEOUT: Duration = Duration::from_secs(60);

    /// A movable task that answers each byte with that byte and with `is_offload_thread`.
    struct EchoTask {
        client: UnixStream,
        shard: Arc<ThreadState>,
        task: JoinHandle<()>,
        _shards: ShardSet<()>,
    }

    impl EchoTask {
        async fn start() -> Self {
            let shards = ShardSet::start("shard", 1, false, || Ok(())).unwrap();
            let runtime = shards.assign_shard().runtime.clone();
            let shard = runtime.spawn(async { access_current(Arc::clone).unwrap() }).await.unwrap();
            let (client, server) = UnixStream::pair().unwrap();
            let task = runtime.spawn(run_movable(async {
                let mut server = MovableSocket::new(server);
                while let Ok(byte) = server.read_u8().await {
                    server.write_all(&[byte, is_offload_thread().into()]).await.unwrap();
                }
            }));
            Self { client, shard, task, _shards: shards }
        }

        async fn wait_for_thread(&mut self, is_offloaded: bool) {
            let queries = async {
                for byte in (0..=u8::MAX).cycle() {
                    self.shard.load.lock().add_load(f64::MIN, Instant::now());
                    if is_offloaded {
                        self.shard.load.lock().simulate_overload(Instant::now());
                    }
                    self.client.write_u8(byte).await.unwrap();
                    let [echo, flag] = self.client.read_u16().await.unwrap().to_be_bytes();
                    assert_eq!(echo, byte);
                    if flag == u8::from(is_offloaded) {
                        return;
                    }
                    sleep(Duration::from_millis(1)).await;
                }
            };
            timeout(TEST_TIMEOUT, queries).await.unwrap();
        }
    }

    #[tokio::test]
    async fn task_and_socket_leave_an_overloaded_shard_and_return() {
        let mut echo = EchoTask::start().await;
        let threads = echo.shard.offload_threads.upgrade().unwrap();
        echo.wait_for_thread(false).await;
        assert_eq!(threads.lock().iter_threads().count(), 0);
        for is_offloaded in [true, false, true] {
            echo.wait_for_thread(is_offloaded).await;
        }
        assert_eq!(threads.lock().iter_threads().count(), 1);
        drop(echo.client);
        timeout(TEST_TIMEOUT, echo.task).await.unwrap().unwrap();
    }

    #[tokio::test]
    async fn abort_closes_the_socket_of_an_offloaded_task() {
        let mut echo = EchoTask::start().await;
        echo.wait_for_thread(true).await;
        echo.task.abort();
        assert_eq!(timeout(TEST_TIMEOUT, echo.client.read(&mut [0])).await.unwrap().unwrap(), 0);
    }
}
