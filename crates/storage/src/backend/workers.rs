//! The threads that run a disk's blocking operations.
//!
//! An operation wakes at most one worker, and that is the most recently used one. So a steady load
//! keeps few threads, with their rings and warm caches, and the others exit.
//!
//! Invariants:
//! - Whoever adds the first element to `completions` signals `notifier` afterwards.
//! - At most one removal is queued or running. Each can take minutes, and would occupy a worker.

use std::{
    collections::VecDeque,
    io,
    os::fd::OwnedFd,
    sync::Arc,
    thread::{self, Thread},
    time::Duration,
};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};

use crate::disk::{Completion, DiskError, FileId, Operation, OperationId};

/// Bounds the worker threads of one disk. Further operations wait in the queue.
const MAX_WORKER_COUNT: usize = 64;
/// Any worker but the last exits after this long without an operation.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

type OperationRunner = Box<dyn Fn(Operation) -> Result<Bytes, DiskError> + Send + Sync>;

#[derive(Default)]
struct State {
    queue: VecDeque<(OperationId, Operation)>,
    /// The removals that follow the queued or running one, or `None` without such a one.
    waiting_removals: Option<VecDeque<(OperationId, Operation)>>,
    completions: Vec<Completion>,
    worker_count: usize,
    /// The parked workers, the most recently used last.
    idle_workers: Vec<Thread>,
    is_closed: bool,
}

impl State {
    /// Returns whether the caller must signal the notifier.
    fn add_completion(&mut self, completion: Completion) -> bool {
        self.completions.push(completion);
        self.completions.len() == 1
    }

    fn queue_next_removal(&mut self) {
        match self.waiting_removals.as_mut().and_then(VecDeque::pop_front) {
            Some(removal) => self.queue.push_back(removal),
            None => self.waiting_removals = None,
        }
    }
}

struct Context {
    run_operation: OperationRunner,
    notifier: Arc<OwnedFd>,
    state: Mutex<State>,
}

pub struct WorkerPool {
    context: Arc<Context>,
    /// The operations for the next `start_operations`.
    new_operations: Vec<(OperationId, Operation)>,
    /// The started operations whose completions have not been taken.
    unfinished_count: usize,
}

impl WorkerPool {
    /// Starts one worker, so that operations finish even if no further thread can be created.
    pub fn start(run_operation: OperationRunner, notifier: Arc<OwnedFd>) -> io::Result<Self> {
        let context = Arc::new(Context { run_operation, notifier, state: Mutex::default() });
        context.spawn_worker()?;
        Ok(Self { context, new_operations: Vec::new(), unfinished_count: 0 })
    }

    pub fn is_idle(&self) -> bool {
        self.unfinished_count == 0
    }

    /// Runs an operation that cannot block in the calling thread.
    pub fn run_inline(&mut self, id: OperationId, operation: Operation) {
        self.unfinished_count += 1;
        let result = (self.context.run_operation)(operation);
        let must_notify = self.context.state.lock().add_completion(Completion { id, result });
        self.context.notify_if(must_notify);
    }

    pub fn push_operation(&mut self, id: OperationId, operation: Operation) {
        self.new_operations.push((id, operation));
    }

    pub fn start_operations(&mut self) {
        for (id, operation) in self.new_operations.drain(..) {
            self.unfinished_count += 1;
            let mut state = self.context.state.lock();
            if matches!(operation, Operation::Remove(_)) {
                if let Some(removals) = &mut state.waiting_removals {
                    removals.push_back((id, operation));
                    continue;
                }
                state.waiting_removals = Some(VecDeque::new());
            }
            match operation.get_file() {
                // A commit must not wait behind reads or a checkpoint.
                Some(FileId::Log) => state.queue.push_front((id, operation)),
                _ => state.queue.push_back((id, operation)),
            }
            let (idle_worker, worker_count) = (state.idle_workers.pop(), state.worker_count);
            drop(state);
            match idle_worker {
                Some(worker) => worker.unpark(),
                // After a failure, one of the running workers takes the operation.
                None if worker_count < MAX_WORKER_COUNT => _ = self.context.spawn_worker(),
                None => {}
            }
        }
    }

    pub fn take_completions(&mut self, completions: &mut Vec<Completion>) {
        if !self.is_idle() {
            let mut state = self.context.state.lock();
            self.unfinished_count -= state.completions.len();
            completions.append(&mut state.completions);
        }
    }

    pub fn cancel_queued_operations(&mut self) {
        let mut state = self.context.state.lock();
        self.unfinished_count -= state.queue.drain(..).count();
        self.unfinished_count -= state.waiting_removals.take().map_or(0, |it| it.len());
    }
}

impl Drop for WorkerPool {
    fn drop(&mut self) {
        let mut state = self.context.state.lock();
        state.is_closed = true;
        state.idle_workers.drain(..).for_each(|worker| worker.unpark());
    }
}

impl Context {
    fn spawn_worker(self: &Arc<Self>) -> io::Result<()> {
        self.state.lock().worker_count += 1;
        let context = self.clone();
        let result = thread::Builder::new().name("disk".into()).spawn(move || context.run_worker());
        result.map(drop).inspect_err(|_| self.state.lock().worker_count -= 1)
    }

    fn notify_if(&self, must_notify: bool) {
        if must_notify {
            // This fails only if the counter overflows, and then the eventfd is readable.
            let _ = rustix::io::write(&self.notifier, &1u64.to_ne_bytes());
        }
    }

    /// The worker is idle before it signals a completion, so it gets the operation that follows.
    fn run_worker(&self) {
        let (worker, mut state) = (thread::current(), self.state.lock());
        let (mut must_notify, mut has_timed_out) = (false, false);
        loop {
            if let Some((id, operation)) = state.queue.pop_front() {
                let is_removal = matches!(operation, Operation::Remove(_));
                let result = MutexGuard::unlocked(&mut state, || {
                    self.notify_if(must_notify);
                    (self.run_operation)(operation)
                });
                must_notify = state.add_completion(Completion { id, result });
                has_timed_out = false;
                if is_removal {
                    state.queue_next_removal();
                }
            } else if state.is_closed || has_timed_out && state.worker_count > 1 {
                state.worker_count -= 1;
                return;
            } else {
                state.idle_workers.push(worker.clone());
                MutexGuard::unlocked(&mut state, || {
                    self.notify_if(std::mem::take(&mut must_notify));
                    thread::park_timeout(IDLE_TIMEOUT);
                });
                let index = state.idle_workers.iter().position(|idle| idle.id() == worker.id());
                has_timed_out = index.map(|index| state.idle_workers.remove(index)).is_some();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use mirrorvol_core::id::VolumeId;
    use rustix::event::{EventfdFlags, eventfd};

    use super::*;

    const TEST_TIMEOUT: Duration = Duration::from_secs(30);

    fn wait_for_completions(pool: &mut WorkerPool, count: usize) -> Vec<OperationId> {
        let (mut completions, deadline) = (Vec::new(), Instant::now() + TEST_TIMEOUT);
        while completions.len() < count {
            assert!(Instant::now() < deadline, "{} of {count} completions", completions.len());
            thread::sleep(Duration::from_millis(1));
            pool.take_completions(&mut completions);
        }
        completions.iter().map(|completion| completion.id).collect()
    }

    #[test]
    fn slow_removals_delay_no_other_operation() {
        const REMOVAL_COUNT: usize = 2 * MAX_WORKER_COUNT;
        let removal_lock = Arc::new(Mutex::new(()));
        let (guard, worker_lock) = (removal_lock.lock(), removal_lock.clone());
        let run_operation = move |operation| {
            let _guard = matches!(operation, Operation::Remove(_)).then(|| worker_lock.lock());
            Ok(Bytes::new())
        };
        let notifier = Arc::new(eventfd(0, EventfdFlags::NONBLOCK).unwrap());
        let mut pool = WorkerPool::start(Box::new(run_operation), notifier).unwrap();
        for index in 0..REMOVAL_COUNT {
            let file = FileId::Image(VolumeId(index as u64));
            pool.push_operation(OperationId(index), Operation::Remove(file));
        }
        pool.push_operation(OperationId(REMOVAL_COUNT), Operation::SyncDirectory);
        pool.start_operations();
        assert_eq!(wait_for_completions(&mut pool, 1), [OperationId(REMOVAL_COUNT)]);

        drop(guard);
        wait_for_completions(&mut pool, REMOVAL_COUNT);
        pool.push_operation(OperationId(0), Operation::Remove(FileId::Table(VolumeId(0))));
        pool.start_operations();
        wait_for_completions(&mut pool, 1);
        assert!(pool.is_idle());
    }
}
