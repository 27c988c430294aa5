//! Merges concurrent operations into transactions.
//!
//! An operation is sent at once if no transaction is outstanding, so batches form only under load.
//! A transaction starts after all of its operations were submitted, which keeps batched reads
//! linearizable. A batch of reads costs one entry of etcd's log.
//!
//! etcd's cost is mostly per transaction, so expedited operations are batched too. But they are first
//! in the queue, and wait only for an outstanding transaction that has an expedited operation.

use std::{
    collections::{HashSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures_util::{FutureExt, StreamExt, stream::FuturesUnordered};
use prost::Message;
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, sleep, sleep_until},
};

use super::{
    messages::{RequestOp, ResponseOp, TxnRequest, UNWRITTEN_KEY},
    transport::{Priority, Transport},
};
use crate::Error;

const MAX_QUEUED_OPERATIONS: usize = 65_536;
const MAX_BATCHES_IN_FLIGHT: usize = 3;
/// A batch that is not full waits for the outstanding ones, or a mass operation would make many
/// small transactions (journal/etcd-load.md). They may get no answer, so the wait ends after twice
/// the mean latency, within these bounds.
const MIN_BATCH_TIMEOUT: Duration = Duration::from_millis(50);
const MAX_BATCH_TIMEOUT: Duration = Duration::from_millis(700);
/// etcd's default. It counts a batch's operations, and adds those of its largest nested transaction.
const MAX_TRANSACTION_OPERATIONS: usize = 128;
pub const MAX_BATCH_OPERATIONS: usize = 120;
/// Each batch scans this many. Later operations stay in the queue, in their order of arrival.
const MAX_BACKLOG_OPERATIONS: usize = 8 * MAX_BATCH_OPERATIONS;
/// etcd allows 1.5 MiB per request by default.
const MAX_BATCH_BYTES: usize = 512 << 10;

pub struct OperationResult {
    pub response: ResponseOp,
    /// etcd's revision after the transaction.
    pub revision: i64,
    pub is_repeated: bool,
}

#[derive(Clone, Copy, Default)]
pub struct OperationOptions {
    /// See `Transport::call_guarded`.
    pub guard: Option<u64>,
    pub is_expedited: bool,
}

struct Pending {
    operation: RequestOp,
    options: OperationOptions,
    reply: oneshot::Sender<Result<OperationResult, Error>>,
}

pub struct Batcher {
    queue: mpsc::Sender<Pending>,
}

impl Batcher {
    pub fn start(transport: Arc<Transport>, priority: Priority) -> Self {
        Self::start_with_linger(transport, priority, Duration::ZERO)
    }

    /// An operation that finds the queue empty waits for `linger`, so that others can join it.
    pub fn start_with_linger(
        transport: Arc<Transport>,
        priority: Priority,
        linger: Duration,
    ) -> Self {
        let (queue, receiver) = mpsc::channel(MAX_QUEUED_OPERATIONS);
        tokio::spawn(run_batches(transport, priority, linger, receiver));
        Self { queue }
    }

    pub async fn execute_operation(&self, operation: RequestOp) -> Result<OperationResult, Error> {
        self.execute_with(operation, OperationOptions::default()).await
    }

    pub async fn execute_with(
        &self,
        operation: RequestOp,
        options: OperationOptions,
    ) -> Result<OperationResult, Error> {
        let (reply, receiver) = oneshot::channel();
        let overloaded = Error::Overloaded(MAX_QUEUED_OPERATIONS);
        self.queue.try_send(Pending { operation, options, reply }).map_err(|_| overloaded)?;
        receiver.await.map_err(|_| Error::Unavailable("the transaction was abandoned".into()))?
    }
}

/// The operations that have not been sent, and the counts that decide when they are.
#[derive(Default)]
struct Backlog {
    /// The expedited ones are first.
    operations: VecDeque<Pending>,
    outstanding_count: usize,
    outstanding_expedited_count: usize,
}

impl Backlog {
    fn push_operation(&mut self, pending: Pending) {
        let index = match pending.options.is_expedited {
            true => self.operations.partition_point(|it| it.options.is_expedited),
            false => self.operations.len(),
        };
        self.operations.insert(index, pending);
    }

    fn is_expedited(&self) -> bool {
        self.operations.front().is_some_and(|pending| pending.options.is_expedited)
    }

    /// Returns the number of outstanding transactions that the next one has to consider.
    fn count_predecessors(&self) -> usize {
        if self.is_expedited() { self.outstanding_expedited_count } else { self.outstanding_count }
    }

    fn can_send(&self) -> bool {
        !self.operations.is_empty() && self.count_predecessors() < MAX_BATCHES_IN_FLIGHT
    }

    /// Returns whether a batch starts without waiting for the batch timeout.
    fn is_due(&self) -> bool {
        self.can_send()
            && (self.count_predecessors() == 0 || self.operations.len() >= MAX_BATCH_OPERATIONS)
    }

    /// Returns the next batch, and whether it is expedited.
    fn start_batch(&mut self) -> (Vec<Pending>, bool) {
        let is_expedited = self.is_expedited();
        self.outstanding_count += 1;
        self.outstanding_expedited_count += usize::from(is_expedited);
        (take_batch(&mut self.operations), is_expedited)
    }

    fn finish_batch(&mut self, is_expedited: bool) {
        self.outstanding_count -= 1;
        self.outstanding_expedited_count -= usize::from(is_expedited);
    }
}

async fn run_batches(
    transport: Arc<Transport>,
    priority: Priority,
    linger: Duration,
    mut receiver: mpsc::Receiver<Pending>,
) {
    let mut backlog = Backlog::default();
    let mut in_flight = FuturesUnordered::new();
    let mut send_deadline = Instant::now();
    loop {
        while backlog.operations.len() < MAX_BACKLOG_OPERATIONS
            && let Ok(pending) = receiver.try_recv()
        {
            backlog.push_operation(pending);
        }
        let can_send = backlog.can_send();
        if backlog.is_due() || (can_send && Instant::now() >= send_deadline) {
            send_deadline = Instant::now()
                + (2 * transport.get_mean_latency()).clamp(MIN_BATCH_TIMEOUT, MAX_BATCH_TIMEOUT);
            let (batch, is_expedited) = backlog.start_batch();
            in_flight
                .push(send_batch(&transport, priority, batch).map(move |it| (it, is_expedited)));
            continue;
        }
        let has_room = backlog.operations.len() < MAX_BACKLOG_OPERATIONS;
        tokio::select! {
            Some((result, is_expedited)) = in_flight.next() => {
                backlog.finish_batch(is_expedited);
                // Otherwise the operations behind this batch would each wait for several timeouts.
                if let Err(error @ Error::Unavailable(_)) = result {
                    let queued = std::iter::from_fn(|| receiver.try_recv().ok());
                    fail_operations(backlog.operations.drain(..).chain(queued), &error);
                }
            }
            () = sleep_until(send_deadline), if can_send => {}
            pending = receiver.recv(), if has_room => match pending {
                Some(pending) => {
                    if !linger.is_zero() && in_flight.is_empty() {
                        sleep(linger).await;
                    }
                    backlog.push_operation(pending);
                }
                None => return,
            },
        }
    }
}

/// Removes operations that write distinct keys, since etcd rejects any other transaction. Deletions
/// get batches without puts, which a full etcd still accepts.
fn take_batch(backlog: &mut VecDeque<Pending>) -> Vec<Pending> {
    let mut batch = Vec::new();
    let (mut batch_bytes, mut max_nested_count) = (0, 0);
    let mut written_keys = HashSet::new();
    let has_put = backlog.front().is_some_and(|pending| pending.operation.has_put());
    for pending in std::mem::take(backlog) {
        let keys = pending.operation.get_written_keys();
        let nested_count = pending.operation.count_nested_operations().max(max_nested_count);
        let is_full = batch.len() == MAX_BATCH_OPERATIONS
            || batch_bytes >= MAX_BATCH_BYTES
            || (!batch.is_empty() && batch.len() + nested_count >= MAX_TRANSACTION_OPERATIONS);
        if is_full
            || pending.operation.has_put() != has_put
            || keys.iter().any(|key| written_keys.contains(*key))
        {
            backlog.push_back(pending);
        } else {
            written_keys.extend(keys.into_iter().map(str::to_owned));
            max_nested_count = nested_count;
            batch_bytes += pending.operation.encoded_len();
            batch.push(pending);
        }
    }
    batch
}

async fn send_batch(
    transport: &Transport,
    priority: Priority,
    mut batch: Vec<Pending>,
) -> Result<(), Error> {
    transport.metrics.batched_operations.inc_by(batch.len() as u64);
    let mut is_resent = false;
    let answer = loop {
        let guard = batch.iter().filter_map(|pending| pending.options.guard).min();
        let success = batch.iter().map(|pending| pending.operation.clone()).collect();
        let request = build_transaction(success);
        match transport.call_guarded(request, priority, guard).await {
            Ok(answer) => break answer,
            Err(error) if transport.is_guard_expired(guard) => {
                let is_expired =
                    |pending: &mut Pending| transport.is_guard_expired(pending.options.guard);
                fail_operations(batch.extract_if(.., is_expired), &error);
                if batch.is_empty() {
                    return Ok(());
                }
                is_resent = true;
            }
            Err(error) => {
                let error = if is_resent { error.into_unknown_outcome() } else { error };
                fail_operations(batch, &error);
                return Err(error);
            }
        }
    };
    let (revision, is_repeated) =
        (answer.response.header.revision, answer.is_repeated || is_resent);
    for (pending, response) in batch.into_iter().zip(answer.response.responses) {
        let _ = pending.reply.send(Ok(OperationResult { response, revision, is_repeated }));
    }
    Ok(())
}

/// etcd before 3.5.33 applies its quota and its alarm only to puts that are not nested. A put in the
/// branch that never runs makes every release refuse the same transactions.
fn build_transaction(success: Vec<RequestOp>) -> TxnRequest {
    let has_put = success.iter().any(RequestOp::has_put);
    let failure = has_put.then(|| RequestOp::new_put(UNWRITTEN_KEY, Bytes::new(), 0));
    TxnRequest { compare: Vec::new(), success, failure: Vec::from_iter(failure) }
}

fn fail_operations(operations: impl IntoIterator<Item = Pending>, error: &Error) {
    for pending in operations {
        let _ = pending.reply.send(Err(error.clone()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn push_put(backlog: &mut Backlog, key: &str, is_expedited: bool) {
        backlog.push_operation(Pending {
            operation: RequestOp::new_put(key, Bytes::new(), 0),
            options: OperationOptions { guard: None, is_expedited },
            reply: oneshot::channel().0,
        });
    }

    fn start_due_batch(backlog: &mut Backlog) -> Vec<String> {
        assert!(backlog.is_due());
        let (batch, _) = backlog.start_batch();
        batch.iter().map(|pending| pending.operation.get_written_keys().concat()).collect()
    }

    #[test]
    fn batch_leaves_room_for_the_operations_of_its_largest_transaction() {
        let mut backlog = Backlog::default();
        (0..MAX_BATCH_OPERATIONS).for_each(|it| push_put(&mut backlog, &it.to_string(), false));
        let puts = (0..20).map(|it| RequestOp::new_put(&format!("nested-{it}"), Bytes::new(), 0));
        let txn = TxnRequest { success: puts.collect(), ..TxnRequest::default() };
        backlog.operations[1].operation = RequestOp::new_txn(txn);
        assert_eq!(start_due_batch(&mut backlog).len(), MAX_TRANSACTION_OPERATIONS - 20);
    }

    #[test]
    fn commit_waits_for_no_report_and_later_commits_share_a_transaction() {
        let mut backlog = Backlog::default();
        for index in 0..(MAX_BATCHES_IN_FLIGHT + 1) * MAX_BATCH_OPERATIONS {
            push_put(&mut backlog, &format!("report-{index}"), false);
        }
        (0..MAX_BATCHES_IN_FLIGHT).for_each(|_| drop(start_due_batch(&mut backlog)));
        assert!(!backlog.can_send());
        push_put(&mut backlog, "commit-0", true);
        assert_eq!(start_due_batch(&mut backlog)[0], "commit-0");

        ["commit-1", "commit-2"].into_iter().for_each(|key| push_put(&mut backlog, key, true));
        assert!(!backlog.is_due());
        backlog.finish_batch(true);
        assert_eq!(start_due_batch(&mut backlog)[..2], ["commit-1", "commit-2"]);
    }
}
