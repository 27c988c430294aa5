//! Measures how busy threads and tasks are, and decides when a task changes its thread.
//!
//! A load is the fraction of the time that is spent in polls. It omits busy polling and the event
//! loop, so a saturated thread has about 0.9. See `journal/offload-threads.md`.

use std::time::{Duration, Instant};

/// The time constant of the moving averages.
const AVERAGING_TIME: Duration = Duration::from_millis(40);
/// A thread must be overloaded for this long before a task leaves it.
const SAMPLE_DURATION: Duration = Duration::from_millis(50);
/// Below this load, more requests only make a thread's batches larger.
const MAX_LOAD: f64 = 0.8;
/// Tasks leave an overloaded thread until it has this load, and join a thread only up to it.
const TARGET_LOAD: f64 = 0.6;
/// A move must lower the load of the busier thread by this much.
const MIN_LOAD_GAIN: f64 = 0.1;
/// A move adds wake-ups to each batch, which cost more than a small batch saves its thread. So a poll
/// must find this much write data, which 32 writes of 4 KiB do not have. Reads do not count: their
/// limit is the shard's own work, and a move made them slower.
const MIN_BATCH_BYTES: usize = 144 << 10;
/// An offloaded task keeps up with its input, so its batches are smaller.
const MIN_OFFLOADED_BATCH_BYTES: usize = 16 << 10;
/// A poll of this length counts too, whatever its work is.
const MIN_BATCH_DURATION: Duration = Duration::from_micros(200);
/// The load in such polls with which a task may leave. With less than half of it, the task returns.
const MIN_BATCH_LOAD: f64 = 0.08;
/// A task returns once it has fitted into its shard, or has had only small batches, for this long.
const RETURN_DELAY: Duration = Duration::from_millis(500);

/// A moving average of a load.
#[derive(Clone, Copy, Debug)]
struct LoadMeter {
    load: f64,
    time: Instant,
}

impl LoadMeter {
    fn new(now: Instant) -> Self {
        Self { load: 0.0, time: now }
    }

    fn record_poll(&mut self, duration: Duration, now: Instant) {
        let total_time = AVERAGING_TIME + now.saturating_duration_since(self.time);
        let busy_seconds = self.load * AVERAGING_TIME.as_secs_f64() + duration.as_secs_f64();
        *self = Self { load: busy_seconds / total_time.as_secs_f64(), time: now };
    }

    fn get_load(mut self, now: Instant) -> f64 {
        self.record_poll(Duration::ZERO, now);
        self.load
    }
}

/// A period in which a thread's load has stayed above `MAX_LOAD`.
#[derive(Debug)]
struct OverloadSample {
    start_time: Instant,
    start_cpu_time: Duration,
    max_batch_load: f64,
}

#[derive(Debug)]
pub(crate) struct ThreadLoad {
    meter: LoadMeter,
    sample: Option<OverloadSample>,
    /// After a sample that confirmed an overload, tasks with this load in large batches may leave.
    min_leaving_load: Option<f64>,
}

impl ThreadLoad {
    pub fn new(now: Instant) -> Self {
        Self { meter: LoadMeter::new(now), sample: None, min_leaving_load: None }
    }

    pub fn get_load(&self, now: Instant) -> f64 {
        self.meter.get_load(now)
    }

    /// Accounts for a task that joins the thread, or leaves it if `load` is negative.
    pub fn add_load(&mut self, load: f64, now: Instant) {
        self.meter = LoadMeter { load: (self.get_load(now) + load).max(0.0), time: now };
    }

    /// `batch_load` is 0 for a task that cannot move. `read_cpu_time` is called only in an overload.
    pub fn record_poll(
        &mut self,
        duration: Duration,
        batch_load: f64,
        now: Instant,
        read_cpu_time: impl FnOnce() -> Duration,
    ) {
        self.meter.record_poll(duration, now);
        if self.meter.load <= TARGET_LOAD {
            self.min_leaving_load = None;
        }
        if self.meter.load <= MAX_LOAD {
            self.sample = None;
            return;
        }
        if let Some(sample) = &mut self.sample {
            sample.max_batch_load = sample.max_batch_load.max(batch_load);
            if now < sample.start_time + SAMPLE_DURATION {
                return;
            }
        }
        let start_cpu_time = read_cpu_time();
        let next_sample = OverloadSample { start_time: now, start_cpu_time, max_batch_load: 0.0 };
        // Polls include preemptions. A thread that waits for a core gains nothing from another.
        self.min_leaving_load = self.sample.replace(next_sample).and_then(|sample| {
            let cpu_time = start_cpu_time - sample.start_cpu_time;
            let cpu_share = cpu_time.div_duration_f64(now - sample.start_time);
            (cpu_share > MAX_LOAD).then_some(MIN_BATCH_LOAD.max(sample.max_batch_load / 2.0))
        });
    }

    /// Makes the next movable task leave, whatever CPU time the test gets.
    #[cfg(test)]
    pub fn simulate_overload(&mut self, now: Instant) {
        let (start_time, start_cpu_time) = (now + Duration::from_secs(3600), Duration::ZERO);
        self.meter = LoadMeter { load: 1000.0, time: now };
        self.sample = Some(OverloadSample { start_time, start_cpu_time, max_batch_load: 0.0 });
        self.min_leaving_load = Some(0.0);
    }

    /// Returns whether `task`, which was just polled, should leave this thread.
    pub fn should_leave(&self, task: &TaskLoad) -> bool {
        self.min_leaving_load.is_some_and(|min_load| task.batch_meter.load >= min_load)
            && self.meter.load > TARGET_LOAD.max(task.meter.load + MIN_LOAD_GAIN)
    }
}

#[derive(Debug, PartialEq)]
pub(crate) enum Destination {
    LeastLoadedThread,
    NewThread,
}

/// `min_load` is the least load of the other threads that may run the task, if there are any.
pub(crate) fn select_destination(
    task_load: f64,
    source_load: f64,
    min_load: Option<f64>,
    can_start_thread: bool,
) -> Option<Destination> {
    let max_load = if can_start_thread { TARGET_LOAD } else { source_load - MIN_LOAD_GAIN };
    if min_load.is_some_and(|load| load < MIN_LOAD_GAIN || load + task_load <= max_load) {
        return Some(Destination::LeastLoadedThread);
    }
    can_start_thread.then_some(Destination::NewThread)
}

/// The work of one poll of a task.
#[derive(Clone, Copy)]
pub(crate) struct PollWork {
    pub duration: Duration,
    pub written_bytes: usize,
    pub is_on_shard: bool,
}

#[derive(Debug)]
pub(crate) struct TaskLoad {
    meter: LoadMeter,
    /// Counts only the polls with large batches.
    batch_meter: LoadMeter,
    /// When the task last needed another thread than its shard.
    last_excess_time: Instant,
    next_check_time: Instant,
}

impl TaskLoad {
    pub fn new(now: Instant) -> Self {
        let meter = LoadMeter::new(now);
        Self { meter, batch_meter: meter, last_excess_time: now, next_check_time: now }
    }

    pub fn get_load(&self, now: Instant) -> f64 {
        self.meter.get_load(now)
    }

    /// Returns the load in large batches.
    pub fn record_poll(&mut self, work: PollWork, now: Instant) -> f64 {
        let PollWork { duration, written_bytes, is_on_shard } = work;
        self.meter.record_poll(duration, now);
        let min_bytes = if is_on_shard { MIN_BATCH_BYTES } else { MIN_OFFLOADED_BATCH_BYTES };
        let is_large = written_bytes >= min_bytes || duration >= MIN_BATCH_DURATION;
        self.batch_meter.record_poll(if is_large { duration } else { Duration::ZERO }, now);
        self.batch_meter.load
    }

    pub fn record_move(&mut self, now: Instant) {
        self.last_excess_time = now;
    }

    /// Returns whether a task on an offload thread should return to its shard.
    pub fn should_return(&mut self, now: Instant, get_shard_load: impl FnOnce() -> f64) -> bool {
        if now < self.next_check_time {
            return false;
        }
        self.next_check_time = now + SAMPLE_DURATION;
        if self.batch_meter.load >= MIN_BATCH_LOAD / 2.0
            && get_shard_load() + self.get_load(now) > TARGET_LOAD
        {
            self.last_excess_time = now;
        }
        now >= self.last_excess_time + RETURN_DELAY
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD: Duration = Duration::from_millis(1);

    /// Polls each task once in each of `period_count` periods. The thread gets `cpu_share` of a core
    /// during its polls. Returns the indexes of the tasks that leave.
    fn list_leaving_tasks(
        pinned_load: f64,
        task_loads: &[f64],
        cpu_share: f64,
        period_count: u32,
    ) -> Vec<usize> {
        let (mut now, mut cpu_time) = (Instant::now(), Duration::ZERO);
        let (mut thread, mut leaving) = (ThreadLoad::new(now), Vec::new());
        let mut tasks: Vec<_> = task_loads.iter().map(|_| TaskLoad::new(now)).collect();
        for _ in 0..period_count {
            now += PERIOD;
            cpu_time += PERIOD.mul_f64(pinned_load * cpu_share);
            thread.record_poll(PERIOD.mul_f64(pinned_load), 0.0, now, || cpu_time);
            for (index, task) in tasks.iter_mut().enumerate() {
                if leaving.contains(&index) {
                    continue;
                }
                let duration = PERIOD.mul_f64(task_loads[index]);
                cpu_time += duration.mul_f64(cpu_share);
                let work = PollWork { duration, written_bytes: 0, is_on_shard: true };
                let batch_load = task.record_poll(work, now);
                thread.record_poll(duration, batch_load, now, || cpu_time);
                if thread.should_leave(task) {
                    thread.add_load(-task.get_load(now), now);
                    leaving.push(index);
                }
            }
        }
        leaving
    }

    #[test]
    fn only_a_sustained_overload_moves_a_task() {
        assert_eq!(list_leaving_tasks(0.3, &[0.35], 1.0, 5000), []);
        assert_eq!(list_leaving_tasks(0.5, &[0.45], 1.0, 80), []);
        assert_eq!(list_leaving_tasks(0.5, &[0.45], 1.0, 200), [0]);
    }

    #[test]
    fn bulk_task_leaves_and_small_task_stays() {
        assert_eq!(list_leaving_tasks(0.3, &[0.02, 0.6, 0.02], 1.0, 5000), [1]);
    }

    #[test]
    fn tasks_with_small_batches_stay_on_a_saturated_thread() {
        assert_eq!(list_leaving_tasks(0.0, &[0.01; 95], 1.0, 5000), []);
        assert_eq!(list_leaving_tasks(0.5, &[0.12; 4], 1.0, 5000), []);
    }

    #[test]
    fn tasks_leave_only_until_the_target_load() {
        assert_eq!(list_leaving_tasks(0.0, &[0.24; 4], 1.0, 5000).len(), 2);
    }

    #[test]
    fn preempted_thread_keeps_its_tasks() {
        assert_eq!(list_leaving_tasks(0.5, &[0.45], 0.5, 5000), []);
    }

    #[test]
    fn only_task_of_a_thread_stays() {
        assert_eq!(list_leaving_tasks(0.0, &[0.95], 1.0, 5000), []);
    }

    #[test]
    fn thread_starts_only_if_no_other_has_capacity() {
        use Destination::{LeastLoadedThread, NewThread};
        assert_eq!(select_destination(0.3, 0.9, None, true), Some(NewThread));
        assert_eq!(select_destination(0.3, 0.9, Some(0.15), true), Some(LeastLoadedThread));
        assert_eq!(select_destination(0.6, 0.9, Some(0.01), true), Some(LeastLoadedThread));
        assert_eq!(select_destination(0.3, 0.9, Some(0.4), true), Some(NewThread));
        assert_eq!(select_destination(0.3, 0.9, Some(0.4), false), Some(LeastLoadedThread));
        assert_eq!(select_destination(0.3, 0.9, Some(0.6), false), None);
    }

    /// Returns whether a task with one poll of `poll_micros` in each period returns in time.
    fn is_returning(poll_micros: u64, shard_load: f64, duration: Duration) -> bool {
        let start_time = Instant::now();
        let mut task = TaskLoad::new(start_time);
        (1..=duration.as_millis() as u32).map(|index| start_time + PERIOD * index).any(|now| {
            let duration = Duration::from_micros(poll_micros);
            task.record_poll(PollWork { duration, written_bytes: 0, is_on_shard: false }, now);
            task.should_return(now, || shard_load)
        })
    }

    #[test]
    fn short_polls_of_a_fast_processor_count_by_their_bytes() {
        for (written_kib, is_on_shard, expected) in
            [(192, true, true), (128, true, false), (24, false, true), (8, false, false)]
        {
            let (now, duration) = (Instant::now(), Duration::from_micros(80));
            let work = PollWork { duration, written_bytes: written_kib << 10, is_on_shard };
            let batch_load = TaskLoad::new(now).record_poll(work, now + duration);
            assert_eq!(batch_load > 0.0, expected, "written_kib={written_kib}");
        }
    }

    #[test]
    fn task_returns_once_it_has_fitted_or_had_small_batches_for_the_delay() {
        assert!(!is_returning(400, 0.1, RETURN_DELAY / 2));
        assert!(is_returning(400, 0.1, RETURN_DELAY * 2));
        assert!(!is_returning(400, 0.5, RETURN_DELAY * 10));
        assert!(is_returning(100, 0.9, RETURN_DELAY * 2));
    }
}
