//! A connection's bounded send queue.
//!
//! Invariants: the messages of one volume leave in the order of their arrival, and once one has
//! been dropped, no later one leaves until the queue is reset. Between volumes, start-time fair
//! queueing shares the bytes equally, so a small writer's message overtakes a bulk backlog.

use std::{
    cmp::Ordering,
    collections::{BinaryHeap, HashMap},
    sync::Arc,
    task::{Context, Poll, Waker},
};

use bytes::Bytes;
use mirrorvol_core::{
    block::Blocks,
    id::VolumeId,
    message::{AdminReply, OwnerReply, OwnerRequest, PeerReply, PeerRequest, Reply, Request},
    replica::{Content, Write},
};
use parking_lot::Mutex;

use crate::LinkError;

/// Charged to every message, on top of its bulk data.
const MESSAGE_OVERHEAD_BYTES: usize = 128;
/// The capacity, in messages, that an empty queue keeps.
const IDLE_CAPACITY: usize = 32;

pub(crate) trait QueuedMessage {
    /// Returns `None` for administrative messages, which are ordered only among themselves.
    fn get_volume(&self) -> Option<VolumeId>;

    fn get_bulk_bytes(&self) -> usize;

    /// Returns the block data of a frequent message, which is sent without a copy into its frame.
    fn get_payload(&self) -> Option<&Bytes> {
        None
    }

    fn get_cost_bytes(&self) -> usize {
        MESSAGE_OVERHEAD_BYTES + self.get_bulk_bytes()
    }
}

impl QueuedMessage for Request {
    fn get_payload(&self) -> Option<&Bytes> {
        let Self::Owner { body: OwnerRequest::Write { write, .. }, .. } = self else { return None };
        let Content::Data(blocks) = &write.content else { return None };
        Some(&blocks.data)
    }

    fn get_volume(&self) -> Option<VolumeId> {
        match self {
            Self::Owner { volume, .. } | Self::Peer { volume, .. } => Some(*volume),
            Self::Admin { .. } => None,
        }
    }

    fn get_bulk_bytes(&self) -> usize {
        match self {
            Self::Owner { body: OwnerRequest::Write { write, .. }, .. } => write.get_data_bytes(),
            Self::Peer { body: PeerRequest::Compare { digests, .. }, .. } => digests.0.len(),
            _ => 0,
        }
    }
}

impl QueuedMessage for Reply {
    fn get_payload(&self) -> Option<&Bytes> {
        match self {
            Self::Owner { body: OwnerReply::Read { blocks, .. }, .. }
            | Self::Peer { body: PeerReply::Pulled { blocks, .. }, .. } => Some(&blocks.data),
            _ => None,
        }
    }

    fn get_volume(&self) -> Option<VolumeId> {
        match self {
            Self::Owner { volume, .. } | Self::Peer { volume, .. } => Some(*volume),
            Self::Admin { .. } => None,
        }
    }

    fn get_bulk_bytes(&self) -> usize {
        let get_block_bytes = |blocks: &Blocks| blocks.data.len() + blocks.checksums.0.len();
        match self {
            Self::Owner { body: OwnerReply::Read { blocks, .. }, .. }
            | Self::Peer { body: PeerReply::Pulled { blocks, .. }, .. }
            | Self::Admin { result: Ok(AdminReply::Blocks { blocks, .. }), .. } => {
                get_block_bytes(blocks)
            }
            Self::Owner { body: OwnerReply::Inspected { checksums, .. }, .. }
            | Self::Admin { result: Ok(AdminReply::Checksums(checksums)), .. } => checksums.0.len(),
            Self::Owner { body: OwnerReply::RetainedWrites(writes), .. } => {
                writes.iter().map(Arc::as_ref).map(Write::get_data_bytes).sum()
            }
            Self::Peer { body: PeerReply::Bitmap { changes, summary, .. }, .. } => {
                changes.get_encoded_bytes() + summary.get_encoded_bytes()
            }
            Self::Peer { body: PeerReply::Compared(regions), .. } => {
                regions.iter().map(|region| region.checksums.0.len()).sum()
            }
            _ => 0,
        }
    }
}

/// The producers' side. They hold its lock only to append.
pub(crate) struct QueueSender<T>(Arc<Mutex<SharedState<T>>>);

struct SharedState<T> {
    /// Each with its cost in bytes.
    arrivals: Vec<(T, usize)>,
    /// Includes the messages that the receiver has sorted but not released.
    queued_bytes: usize,
    limit_bytes: usize,
    has_overflowed: bool,
    waker: Option<Waker>,
}

/// The connection task's side.
pub(crate) struct QueueReceiver<T> {
    shared: Arc<Mutex<SharedState<T>>>,
    spare_arrivals: Vec<(T, usize)>,
    backlog: BinaryHeap<Entry<T>>,
    /// Per volume, the virtual time at which its last message in `backlog` ends.
    finish_times: HashMap<Option<VolumeId>, u64>,
    virtual_time: u64,
    arrival_count: u64,
    backlog_bytes: usize,
    /// Popped since the shared count was last updated.
    popped_bytes: usize,
}

pub(crate) fn create_queue<T>(limit_bytes: usize) -> (QueueSender<T>, QueueReceiver<T>) {
    let shared = Arc::new(Mutex::new(SharedState {
        arrivals: Vec::new(),
        queued_bytes: 0,
        limit_bytes,
        has_overflowed: false,
        waker: None,
    }));
    let receiver = QueueReceiver {
        shared: shared.clone(),
        spare_arrivals: Vec::new(),
        backlog: BinaryHeap::new(),
        finish_times: HashMap::new(),
        virtual_time: 0,
        arrival_count: 0,
        backlog_bytes: 0,
        popped_bytes: 0,
    };
    (QueueSender(shared), receiver)
}

impl<T: QueuedMessage> QueueSender<T> {
    pub fn push_message(&self, message: T) {
        if let Some(waker) = self.push_without_waking(message) {
            waker.wake();
        }
    }

    /// The caller must wake the result.
    pub fn push_without_waking(&self, message: T) -> Option<Waker> {
        let cost_bytes = message.get_cost_bytes();
        let mut shared = self.0.lock();
        shared.has_overflowed |= shared.queued_bytes + cost_bytes > shared.limit_bytes;
        if !shared.has_overflowed {
            shared.queued_bytes += cost_bytes;
            shared.arrivals.push((message, cost_bytes));
        }
        shared.waker.take()
    }
}

impl<T: QueuedMessage> QueueReceiver<T> {
    /// Sorts the arrivals into the backlog, and is ready if that is not empty. In either case the
    /// next arrival wakes the task.
    pub fn poll_backlog(&mut self, context: &mut Context) -> Poll<Result<(), LinkError>> {
        let mut shared = self.shared.lock();
        if shared.has_overflowed {
            return Poll::Ready(Err(LinkError::QueueFull { limit_bytes: shared.limit_bytes }));
        }
        shared.queued_bytes -= std::mem::take(&mut self.popped_bytes);
        shared.waker = Some(context.waker().clone());
        std::mem::swap(&mut shared.arrivals, &mut self.spare_arrivals);
        drop(shared);
        for (message, cost_bytes) in self.spare_arrivals.drain(..) {
            let finish_time = self.finish_times.entry(message.get_volume()).or_default();
            let start_time = self.virtual_time.max(*finish_time);
            *finish_time = start_time + cost_bytes as u64;
            self.arrival_count += 1;
            self.backlog_bytes += cost_bytes;
            self.backlog.push(Entry {
                order: (start_time, self.arrival_count),
                cost_bytes,
                message,
            });
        }
        self.spare_arrivals.shrink_to(IDLE_CAPACITY);
        if self.backlog.is_empty() { Poll::Pending } else { Poll::Ready(Ok(())) }
    }

    pub fn pop_message(&mut self) -> Option<T> {
        let Entry { order: (start_time, _), cost_bytes, message } = self.backlog.pop()?;
        self.virtual_time = start_time;
        self.backlog_bytes -= cost_bytes;
        self.popped_bytes += cost_bytes;
        if self.backlog.is_empty() {
            self.finish_times.clear();
            self.finish_times.shrink_to(IDLE_CAPACITY);
            self.backlog.shrink_to(IDLE_CAPACITY);
        }
        Some(message)
    }

    pub fn get_backlog_bytes(&self) -> usize {
        self.backlog_bytes
    }

    /// Drops all messages, and accepts new ones.
    pub fn reset_queue(&mut self) {
        let mut shared = self.shared.lock();
        let _arrivals = std::mem::take(&mut shared.arrivals);
        (shared.queued_bytes, shared.has_overflowed) = (0, false);
        drop(shared);
        (self.backlog, self.finish_times) = Default::default();
        (self.backlog_bytes, self.popped_bytes) = (0, 0);
    }
}

/// The greatest entry has the least `order`, which is its start time and its arrival number.
struct Entry<T> {
    order: (u64, u64),
    cost_bytes: usize,
    message: T,
}

impl<T> Ord for Entry<T> {
    fn cmp(&self, other: &Self) -> Ordering {
        other.order.cmp(&self.order)
    }
}

impl<T> PartialOrd for Entry<T> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T> PartialEq for Entry<T> {
    fn eq(&self, other: &Self) -> bool {
        self.order == other.order
    }
}

impl<T> Eq for Entry<T> {}

#[cfg(test)]
mod tests {
    use std::{
        sync::atomic::{AtomicBool, Ordering::Relaxed},
        task::Wake,
    };

    use proptest::prelude::*;

    use super::*;

    #[derive(Clone, Debug, PartialEq)]
    struct TestMessage {
        volume: u64,
        index: usize,
        bulk_bytes: usize,
    }

    impl QueuedMessage for TestMessage {
        fn get_volume(&self) -> Option<VolumeId> {
            Some(VolumeId(self.volume))
        }

        fn get_bulk_bytes(&self) -> usize {
            self.bulk_bytes
        }
    }

    fn pop_next(queue: &mut QueueReceiver<TestMessage>) -> Result<Option<TestMessage>, LinkError> {
        let _ = queue.poll_backlog(&mut Context::from_waker(Waker::noop()))?;
        Ok(queue.pop_message())
    }

    #[test]
    fn small_message_overtakes_bulk_backlog() {
        let (sender, mut receiver) = create_queue(usize::MAX);
        for index in 0..16 {
            sender.push_message(TestMessage { volume: 1, index, bulk_bytes: 256 << 10 });
        }
        for index in 0..8 {
            assert_eq!(pop_next(&mut receiver).unwrap().unwrap().volume, 1);
            let small_message = TestMessage { volume: 2, index, bulk_bytes: 4096 };
            sender.push_message(small_message.clone());
            assert_eq!(pop_next(&mut receiver).unwrap(), Some(small_message));
        }
    }

    #[test]
    fn arrival_wakes_the_task_that_polled_last() {
        struct Flag(AtomicBool);
        impl Wake for Flag {
            fn wake(self: Arc<Self>) {
                self.0.store(true, Relaxed);
            }
        }
        let (sender, mut receiver) = create_queue(usize::MAX);
        assert_eq!(pop_next(&mut receiver).unwrap(), None);
        let flag = Arc::new(Flag(AtomicBool::new(false)));
        assert!(receiver.poll_backlog(&mut Context::from_waker(&flag.clone().into())).is_pending());
        sender.push_message(TestMessage { volume: 1, index: 0, bulk_bytes: 0 });
        assert!(flag.0.load(Relaxed));
    }

    #[test]
    fn overflow_drops_later_messages_until_reset() {
        let (sender, mut receiver) = create_queue(10_000);
        let build_message = |index, bulk_bytes| TestMessage { volume: 1, index, bulk_bytes };
        for index in 0..10 {
            sender.push_message(build_message(index, 6000));
            assert_eq!(pop_next(&mut receiver).unwrap().unwrap().index, index);
            assert_eq!(pop_next(&mut receiver).unwrap(), None);
        }
        for bulk_bytes in [6000, 6000, 0] {
            sender.push_message(build_message(0, bulk_bytes));
        }
        assert!(matches!(pop_next(&mut receiver), Err(LinkError::QueueFull { .. })));
        receiver.reset_queue();
        sender.push_message(build_message(7, 6000));
        assert_eq!(pop_next(&mut receiver).unwrap().unwrap().index, 7);
    }

    proptest! {
        #[test]
        fn each_volume_keeps_its_order(
            steps in prop::collection::vec((0..4u64, 0..300_000usize, any::<bool>()), 0..200),
        ) {
            let (sender, mut receiver) = create_queue(usize::MAX);
            let (mut expected, mut actual) = (Vec::new(), Vec::new());
            for (index, (volume, bulk_bytes, should_pop)) in steps.into_iter().enumerate() {
                expected.push(TestMessage { volume, index, bulk_bytes });
                sender.push_message(expected[index].clone());
                if should_pop {
                    actual.extend(pop_next(&mut receiver).unwrap());
                }
            }
            actual.extend(std::iter::from_fn(|| pop_next(&mut receiver).unwrap()));
            expected.sort_by_key(|message| message.volume);
            actual.sort_by_key(|message| message.volume);
            prop_assert_eq!(actual, expected);
        }
    }
}
