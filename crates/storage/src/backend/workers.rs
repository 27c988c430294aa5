//! The threads that run a disk's blocking operations.
//!
//! An operation wakes at most one worker, and that is the most recently used one. So a steady load
//! keeps few threads, with their rings and warm caches, and the others exit.
//!
//! Invariant: whoever adds the first element to `completions` signals `notifier` afterwards.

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
                let result = MutexGuard::unlocked(&mut state, || {
                    self.notify_if(must_notify);
                    (self.run_operation)(operation)
                });
                must_notify = state.add_completion(Completion { id, result });
                has_timed_out = false;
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
