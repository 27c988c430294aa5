//! Sequences of disk operations, written as `async` functions.
//!
//! A job needs no runtime and is deterministic: its owner polls it once at the start, and then each
//! time that all the operations it has submitted are complete.

use std::{
    future::poll_fn,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker},
};

use bytes::Bytes;
use parking_lot::Mutex;
use slab::Slab;

use crate::disk::{DiskError, Operation};

pub type OperationResult = Result<Bytes, DiskError>;

#[derive(Default)]
struct Exchange {
    /// Each with its key in `results`.
    unsubmitted: Vec<(usize, Operation)>,
    results: Slab<Option<OperationResult>>,
    has_error: bool,
}

/// A job's access to the disk.
#[derive(Clone, Default)]
pub struct JobDisk(Arc<Mutex<Exchange>>);

impl JobDisk {
    /// The operation starts when the job next waits for any result. Its own must be awaited.
    pub fn submit_operation(
        &self,
        operation: Operation,
    ) -> impl Future<Output = OperationResult> + '_ {
        let mut exchange = self.0.lock();
        let key = exchange.results.insert(None);
        exchange.unsubmitted.push((key, operation));
        poll_fn(move |_| {
            let results = &mut self.0.lock().results;
            let Some(result) = results[key].take() else { return Poll::Pending };
            results.remove(key);
            Poll::Ready(result)
        })
    }

    /// Returns whether an operation on an existing file has failed, and so may succeed later.
    pub fn has_error(&self) -> bool {
        self.0.lock().has_error
    }

    /// Lets the thread serve requests in the middle of a long computation.
    pub async fn yield_thread(&self) {
        // The operation has no effect, so its failure has none either.
        let _ = self.submit_operation(Operation::Yield).await;
    }
}

pub struct Job<T> {
    future: Pin<Box<dyn Future<Output = T> + Send>>,
    disk: JobDisk,
    running_count: usize,
}

impl<T> Job<T> {
    /// `future` submits its operations to `disk`.
    pub fn new(disk: JobDisk, future: impl Future<Output = T> + Send + 'static) -> Self {
        Self { future: Box::pin(future), disk, running_count: 0 }
    }

    /// Returns the job's result, or passes its next operations to `submit`, each with a key.
    pub fn poll_result(&mut self, mut submit: impl FnMut(usize, Operation)) -> Option<T> {
        if self.running_count > 0 {
            return None;
        }
        let poll = self.future.as_mut().poll(&mut Context::from_waker(Waker::noop()));
        let operations = &mut self.disk.0.lock().unsubmitted;
        assert_eq!(poll.is_ready(), operations.is_empty(), "a job waits for all its operations");
        self.running_count = operations.len();
        operations.drain(..).for_each(|(key, operation)| submit(key, operation));
        match poll {
            Poll::Ready(result) => Some(result),
            Poll::Pending => None,
        }
    }

    pub fn complete_operation(&mut self, key: usize, result: OperationResult) {
        let mut exchange = self.disk.0.lock();
        exchange.has_error |= result.as_ref().is_err_and(|error| *error != DiskError::NotFound);
        exchange.results[key] = Some(result);
        self.running_count -= 1;
    }
}

/// Runs `futures` of one job concurrently. The combinators of `futures-util` need a real waker.
pub async fn join_all<F: Future>(futures: Vec<F>) -> Vec<F::Output> {
    let mut slots: Vec<_> = futures.into_iter().map(|future| (Box::pin(future), None)).collect();
    poll_fn(|context| {
        let mut poll = Poll::Ready(());
        for (future, output) in slots.iter_mut().filter(|(_, output)| output.is_none()) {
            match future.as_mut().poll(context) {
                Poll::Ready(value) => *output = Some(value),
                Poll::Pending => poll = Poll::Pending,
            }
        }
        poll
    })
    .await;
    slots.into_iter().filter_map(|(_, output)| output).collect()
}
