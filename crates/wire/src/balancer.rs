//! Runs movable tasks on as few shards as their load needs.
//!
//! One shard is the cheapest: one wake-up serves many sockets, and no request changes threads. So
//! a task with the number `n` runs on shard `n % active_count`, and `active_count` exceeds 1 only
//! while shards are busy. The tasks measure that themselves, so an idle process has no timer.
//! See `journal/sparse-links.md`.

use std::{
    cell::RefCell,
    future::poll_fn,
    ops::ControlFlow,
    panic::resume_unwind,
    pin::{Pin, pin},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::Poll,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

use crate::shard::{ShardError, ShardSet};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// A shard whose tasks run for a larger fraction of two consecutive samples doubles the number of
/// active shards. Below that, a higher load only makes its batches larger.
const MAX_UTILIZATION: f64 = 0.85;
/// The same requests take up to this many times as long on twice as many shards.
const MAX_SPREAD_COST: f64 = 1.6;
/// That number is halved once the load has fitted into the remaining shards for a delay. The delay
/// doubles whenever they are saturated again within `MIN_SHRINK_DELAY`.
const MIN_SHRINK_DELAY: Duration = Duration::from_millis(500);
const MAX_SHRINK_DELAY: Duration = Duration::from_secs(8);

thread_local! {
    static METER: RefCell<Option<LoadMeter>> = const { RefCell::new(None) };
}

/// Chooses the number of active shards.
#[derive(Debug)]
struct ScalingPolicy {
    /// For each shard, its last utilization and the end of that sample.
    samples: Vec<(f64, Instant)>,
    active_count: usize,
    last_change_time: Instant,
    /// When fewer shards were last insufficient.
    last_demand_time: Instant,
    last_shrink_time: Option<Instant>,
    shrink_delay: Duration,
}

impl ScalingPolicy {
    fn new(shard_count: usize, now: Instant) -> Self {
        Self {
            samples: vec![(0.0, now); shard_count],
            active_count: 1,
            last_change_time: now,
            last_demand_time: now,
            last_shrink_time: None,
            shrink_delay: MIN_SHRINK_DELAY,
        }
    }

    /// Returns the new number of active shards.
    fn record_sample(&mut self, shard_index: usize, utilization: f64, now: Instant) -> usize {
        let (previous, _) = std::mem::replace(&mut self.samples[shard_index], (utilization, now));
        // An idle shard reports nothing.
        let recent = self.samples.iter().filter(|(_, time)| now < *time + 2 * SAMPLE_INTERVAL);
        let total_utilization: f64 = recent.map(|(utilization, _)| utilization).sum();
        let is_saturated = utilization.min(previous) > MAX_UTILIZATION;
        let reduced_count = self.active_count.div_ceil(2);
        if is_saturated
            || total_utilization / MAX_SPREAD_COST > MAX_UTILIZATION * reduced_count as f64
        {
            self.last_demand_time = now;
        }
        // A sample that began before the last change describes another distribution.
        if is_saturated && now >= self.last_change_time + 2 * SAMPLE_INTERVAL {
            if let Some(shrink_time) = self.last_shrink_time.take() {
                self.shrink_delay = if now < shrink_time + MIN_SHRINK_DELAY {
                    (2 * self.shrink_delay).min(MAX_SHRINK_DELAY)
                } else {
                    MIN_SHRINK_DELAY
                };
            }
            self.set_active_count((2 * self.active_count).min(self.samples.len()), now);
        } else if self.active_count > 1
            && now >= self.last_demand_time.max(self.last_change_time) + self.shrink_delay
        {
            self.last_shrink_time = Some(now);
            self.set_active_count(reduced_count, now);
        }
        self.active_count
    }

    fn set_active_count(&mut self, active_count: usize, now: Instant) {
        if active_count != self.active_count {
            tracing::debug!(active_count, "changed the number of active shards");
            (self.active_count, self.last_change_time) = (active_count, now);
        }
    }
}

/// One shard's present sample.
struct LoadMeter {
    balancer: Balancer,
    shard_index: usize,
    start_time: Instant,
    start_cpu_time: Duration,
    poll_duration: Duration,
}

fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

impl LoadMeter {
    fn new(balancer: Balancer, shard_index: usize) -> Self {
        let (start_time, start_cpu_time) = (Instant::now(), read_thread_cpu_time());
        Self { balancer, shard_index, start_time, start_cpu_time, poll_duration: Duration::ZERO }
    }

    fn record_poll(&mut self, poll_start_time: Instant) {
        let now = Instant::now();
        self.poll_duration += now - poll_start_time;
        if now < self.start_time + SAMPLE_INTERVAL {
            return;
        }
        let ended = std::mem::replace(self, Self::new(self.balancer.clone(), self.shard_index));
        // The first includes preemptions, and the second busy polling. More shards help with neither.
        let busy_duration = ended.poll_duration.min(self.start_cpu_time - ended.start_cpu_time);
        let utilization = busy_duration.div_duration_f64(now - ended.start_time);
        let state = &self.balancer.0;
        let mut policy = state.policy.lock();
        state.active_count.store(policy.record_sample(self.shard_index, utilization, now), Relaxed);
    }
}

/// Counts the polls of `future` as load of the shard that runs it.
pub async fn measure_load<F: Future>(future: F) -> F::Output {
    let mut future = pin!(future);
    poll_fn(|context| measure_poll(|| future.as_mut().poll(context))).await
}

fn measure_poll<T>(poll: impl FnOnce() -> T) -> T {
    let start_time = Instant::now();
    let result = poll();
    METER.with_borrow_mut(|meter| meter.as_mut().map(|meter| meter.record_poll(start_time)));
    result
}

/// Returns `None` on a thread that no `Balancer` uses.
pub(crate) fn get_current_shard_index() -> Option<usize> {
    METER.with_borrow(|meter| meter.as_ref().map(|meter| meter.shard_index))
}

#[derive(Debug)]
struct BalancerState {
    runtimes: Vec<Handle>,
    /// A copy of the policy's, which every poll reads.
    active_count: AtomicUsize,
    policy: Mutex<ScalingPolicy>,
}

#[derive(Clone, Debug)]
pub struct Balancer(Arc<BalancerState>);

/// Dropping it ends a `Balancer`'s threads and their tasks.
pub struct ShardThreads {
    _shards: ShardSet<()>,
}

impl Balancer {
    /// Must be called within the tokio runtime of the worker threads.
    pub fn start(
        shard_count: usize,
        has_busy_polling: bool,
    ) -> Result<(Self, ShardThreads), ShardError> {
        let mut runtimes = Vec::new();
        let shards = ShardSet::start("shard", shard_count, has_busy_polling, || {
            runtimes.push(Handle::current());
            Ok(())
        })?;
        let policy = ScalingPolicy::new(shard_count, Instant::now()).into();
        let balancer = Self(Arc::new(BalancerState { runtimes, active_count: 1.into(), policy }));
        for (index, runtime) in balancer.0.runtimes.iter().enumerate() {
            let balancer = balancer.clone();
            runtime.spawn(async move { METER.set(Some(LoadMeter::new(balancer, index))) });
        }
        Ok((balancer, ShardThreads { _shards: shards }))
    }

    /// Returns the runtime of the shard that is always active.
    pub fn get_first_runtime(&self) -> &Handle {
        &self.0.runtimes[0]
    }

    fn select_shard(&self, task_number: usize) -> usize {
        task_number % self.0.active_count.load(Relaxed)
    }

    /// Runs `future` on the active shards, until it ends or the result is dropped. Tasks of similar
    /// load should have consecutive `task_number`s. Each socket should be a `MovableSocket`.
    pub async fn run_task<F>(&self, task_number: usize, future: F) -> F::Output
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let mut future = Box::pin(future);
        loop {
            let shard_index = self.select_shard(task_number);
            let task = self.clone().poll_until_moved(task_number, shard_index, future);
            match AbortOnDropHandle::new(self.0.runtimes[shard_index].spawn(task)).await {
                Ok(ControlFlow::Break(output)) => return output,
                Ok(ControlFlow::Continue(unfinished)) => future = unfinished,
                Err(error) if error.is_panic() => resume_unwind(error.into_panic()),
                // The shards are shutting down, and the process with them.
                Err(_) => return std::future::pending().await,
            }
        }
    }

    /// An idle task moves only when it is woken. The next shard's first poll then replaces its wakers.
    async fn poll_until_moved<F: Future>(
        self,
        task_number: usize,
        shard_index: usize,
        mut future: Pin<Box<F>>,
    ) -> ControlFlow<F::Output, Pin<Box<F>>> {
        let output = poll_fn(|context| {
            if self.select_shard(task_number) != shard_index {
                return Poll::Ready(None);
            }
            measure_poll(|| future.as_mut().poll(context)).map(Some)
        });
        match output.await {
            Some(output) => ControlFlow::Break(output),
            None => ControlFlow::Continue(future),
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::UnixStream,
    };

    use super::*;
    use crate::MovableSocket;

    /// Divides `total_utilization` among the active shards for `sample_count` intervals.
    fn apply_load(policy: &mut ScalingPolicy, total_utilization: f64, sample_count: u32) -> usize {
        for _ in 0..sample_count {
            let (active_count, now) = (policy.active_count, policy.samples[0].1 + SAMPLE_INTERVAL);
            let utilization = (total_utilization / active_count as f64).min(1.0);
            (0..active_count).for_each(|index| _ = policy.record_sample(index, utilization, now));
        }
        policy.active_count
    }

    #[test]
    fn active_shards_follow_the_load() {
        let policy = &mut ScalingPolicy::new(6, Instant::now());
        assert_eq!(apply_load(policy, 0.7, 100), 1);
        assert_eq!(apply_load(policy, 1.2, 1), 1, "a short burst moves no task");
        assert_eq!(apply_load(policy, 1.5, 100), 2);
        assert_eq!(apply_load(policy, 6.0, 2), 4);
        assert_eq!(apply_load(policy, 6.0, 2), 6);
        assert_eq!(apply_load(policy, 0.0, 4), 6, "a short pause moves no task");
        assert_eq!(apply_load(policy, 2.2, 2), 3);
        assert_eq!(apply_load(policy, 0.7, 100), 1);
    }

    #[test]
    fn load_that_saturates_one_shard_is_rarely_returned_to_it() {
        let policy = &mut ScalingPolicy::new(2, Instant::now());
        let active_counts = (0..1000).map(|_| apply_load(policy, 0.9, 1));
        assert!(active_counts.filter(|&count| count == 1).count() < 50);
    }

    #[test]
    fn last_sample_of_an_idle_shard_expires() {
        let policy = &mut ScalingPolicy::new(3, Instant::now());
        assert_eq!(apply_load(policy, 3.0, 10), 3);
        let now = policy.samples[0].1 + MIN_SHRINK_DELAY;
        assert_eq!(policy.record_sample(0, 0.5, now), 2);
    }

    #[tokio::test]
    async fn task_and_its_socket_move_with_the_active_count() {
        let (balancer, _threads) = Balancer::start(3, false).unwrap();
        // The policy would overwrite the counts of this test.
        for runtime in &balancer.0.runtimes {
            let postpone_sample = |meter: &mut Option<LoadMeter>| {
                meter.as_mut().unwrap().start_time += Duration::from_secs(3600);
            };
            runtime.spawn(async move { METER.with_borrow_mut(postpone_sample) }).await.unwrap();
        }
        let (mut client, server) = UnixStream::pair().unwrap();
        let report_shards = balancer.run_task(5, async {
            let mut server = MovableSocket::new(server);
            while server.read_u8().await.is_ok() {
                server.write_u8(get_current_shard_index().unwrap() as u8).await.unwrap();
            }
        });
        let query_shards = async {
            for (active_count, expected_index) in [(1, 0), (3, 2), (2, 1), (1, 0)] {
                balancer.0.active_count.store(active_count, Relaxed);
                // The first query may reach a poll that has read the previous count.
                for has_moved in [false, true] {
                    client.write_u8(0).await.unwrap();
                    let index = client.read_u8().await.unwrap();
                    assert!(!has_moved || index == expected_index, "it ran on shard {index}");
                    tokio::time::sleep(Duration::from_millis(1)).await;
                }
            }
            drop(client);
        };
        tokio::join!(report_shards, query_shards);
    }
}
