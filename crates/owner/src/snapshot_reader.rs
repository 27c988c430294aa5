//! Drives `QueryRunner`s against real nodes, etcd and time, and reports the corrupt copies that
//! they find.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use mirrorvol_core::{
    coordinator::{Event, IoRequest},
    id::Name,
    record::VolumeRecord,
    snapshot::{
        QueryRunner, RecordRead, RunnerStep, Snapshot, SnapshotQuery, SnapshotReadError,
        request_repair,
    },
};
use mirrorvol_metadata::{Error, get_unix_time_ms};
use mirrorvol_wire::credentials::generate_random_bytes;
use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep},
};

use crate::OwnerPool;

/// Bounds what one reader adds to a node's queue of background reads.
const MAX_RUNNING_QUERIES: usize = 32;
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// A reader reports each node at most this often. The scrub finds that node's other corrupt blocks.
const REPORT_INTERVAL: Duration = Duration::from_secs(60);
/// Applies while the record lacks `are_members_compared`, so that each query reads every replica.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);

pub struct SnapshotReader {
    pool: OwnerPool,
    record: Arc<Mutex<Arc<VolumeRecord>>>,
    /// Replaces a read of the record while etcd does not answer.
    watched_record: Mutex<Option<Arc<VolumeRecord>>>,
    next_refresh_time: Mutex<Instant>,
    /// For how long a query is repeated after its first failed round.
    retry_duration: Duration,
    /// Selects the assignment that is tried first. It starts at random, to spread the readers.
    preferred_index: AtomicUsize,
    permits: Semaphore,
    report_times: Mutex<BTreeMap<Name, Instant>>,
}

impl SnapshotReader {
    /// Counts a client's request that is answered with an error.
    pub fn record_error(&self, request: &IoRequest) {
        self.pool.get_meter().record_error(request);
    }

    pub fn new(pool: OwnerPool, record: VolumeRecord, retry_duration: Duration) -> Self {
        let preferred_index = usize::from(u8::from_le_bytes(generate_random_bytes())).into();
        Self {
            pool,
            record: Arc::new(Mutex::new(record.into())),
            watched_record: Mutex::default(),
            next_refresh_time: Mutex::new(Instant::now() + REFRESH_INTERVAL),
            retry_duration,
            preferred_index,
            permits: Semaphore::new(MAX_RUNNING_QUERIES),
            report_times: Mutex::default(),
        }
    }

    /// Also caches the address of each assigned node while etcd works.
    pub fn store_watched_record(&self, record: VolumeRecord) {
        record.assignments.iter().for_each(|it| self.pool.get_links().cache_address(&it.node));
        *self.watched_record.lock() = Some(record.into());
    }

    /// A watch can lag behind the read that returned `known`.
    fn find_later_record(&self, known: &VolumeRecord) -> RecordRead {
        let watched = self.watched_record.lock().clone();
        let later =
            watched.filter(|it| it.volume.id == known.volume.id && it.version > known.version);
        later.map_or(RecordRead::Failed, RecordRead::Found)
    }

    /// Runs the query that `create_query` returns, which reads `snapshots`.
    pub async fn run_query<Q: SnapshotQuery>(
        &self,
        snapshots: &[&Snapshot],
        create_query: impl FnOnce(&VolumeRecord) -> Q,
    ) -> Result<Q::Output, SnapshotReadError> {
        let mut retry_deadline = None;
        let _permit = self.permits.acquire().await;
        let record = self.record.lock().clone();
        if !record.are_members_compared {
            self.refresh_record(record.clone());
        }
        let snapshots = snapshots.iter().copied().cloned().collect();
        let first_index = self.preferred_index.load(Ordering::Relaxed);
        let mut runner = QueryRunner::new(create_query(&record), record, snapshots, first_index);
        let mut step = runner.start_round();
        loop {
            step = match step {
                RunnerStep::CallNode { node, request, timeout } => {
                    let call =
                        self.pool.get_links().call_admin_with_timeout(&node, request, timeout);
                    runner.handle_reply(call.await.map_err(|error| error.to_string()))
                }
                RunnerStep::ReadRecord => {
                    let deadline =
                        *retry_deadline.get_or_insert(Instant::now() + self.retry_duration);
                    sleep(RETRY_DELAY).await;
                    let metadata = &self.pool.get_process().metadata;
                    let read = match metadata.read_record(&runner.get_record().name).await {
                        Ok(Some(stored)) => RecordRead::Found(stored.record.into()),
                        Ok(None) => RecordRead::Missing,
                        Err(_) => self.find_later_record(runner.get_record()),
                    };
                    let step = runner.handle_record(read, Instant::now() >= deadline);
                    *self.record.lock() = runner.get_record().clone();
                    step
                }
                RunnerStep::Finish(result) => {
                    self.preferred_index.store(runner.get_assignment_index(), Ordering::Relaxed);
                    let copies = runner.take_corrupt_copies();
                    self.report_corruption(runner.get_record(), copies);
                    return result;
                }
            }
        }
    }

    /// Replaces `record` in the background, if an owner has compared the members since.
    fn refresh_record(&self, record: Arc<VolumeRecord>) {
        let (now, mut next_refresh_time) = (Instant::now(), self.next_refresh_time.lock());
        if now < *next_refresh_time {
            return;
        }
        *next_refresh_time = now + REFRESH_INTERVAL;
        let (metadata, shared) = (self.pool.get_process().metadata.clone(), self.record.clone());
        tokio::spawn(async move {
            if let Ok(Some(stored)) = metadata.read_record(&record.name).await
                && stored.record.are_members_compared
                && stored.record.volume.id == record.volume.id
                && stored.record.volume.can_follow(&record.volume)
            {
                *shared.lock() = stored.record.into();
            }
        });
    }

    fn report_corruption(&self, record: &VolumeRecord, mut copies: Vec<(Name, u64)>) {
        let (now, mut report_times) = (Instant::now(), self.report_times.lock());
        report_times.retain(|_, time| now < *time + REPORT_INTERVAL);
        copies.retain(|(node, block)| {
            !record.lost_blocks.contains_block(*block) && !report_times.contains_key(node)
        });
        if copies.is_empty() {
            return;
        }
        let process = self.pool.get_process();
        let blocks: Vec<_> = copies.iter().map(|&(_, block)| block).collect();
        for (node, block) in copies {
            if report_times.insert(node.clone(), now).is_none() {
                process.events.report_event(&record.name, Event::CorruptionFound { node, block });
            }
        }
        let (metadata, name) = (process.metadata.clone(), record.name.clone());
        tokio::spawn(async move {
            let change = |record: &mut VolumeRecord| {
                request_repair(record, &blocks, get_unix_time_ms());
                Ok::<_, Error>(())
            };
            if let Err(error) = metadata.update_record(&name, change).await {
                tracing::warn!(volume = %name, %error, "cannot request a scrub of corrupt blocks");
            }
        });
    }
}
