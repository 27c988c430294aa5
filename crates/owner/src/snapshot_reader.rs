//! Drives `QueryRunner`s against real nodes, etcd and time, and reports the corrupt copies that
//! they find.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use futures_util::future::try_join_all;
use mirrorvol_core::{
    bitmap::BlockSet,
    block::{BLOCK_LENGTH, Extent, MAX_MESSAGE_BLOCKS, cover_bytes, iterate_blocks},
    clones::{CloneQuery, ParentError, list_parent_runs},
    coordinator::{AllocationRun, Event, IoRequest},
    format::Feature,
    id::Name,
    record::{Availability, VolumeRecord},
    snapshot::{
        MAP_PAGE_ENTRIES, MapCache, PageAddress, QueryError, QueryRunner, ReadPriority, RecordRead,
        RunnerStep, Snapshot, SnapshotQuery, SnapshotRead, SnapshotReadError, SnapshotScan,
        request_repair,
    },
};
use mirrorvol_metadata::{Error, get_unix_time_ms};
use mirrorvol_wire::credentials::generate_random_bytes;
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::{Instant, sleep},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    OwnerPool, ParentReader, parent_reader::replace_blocks, record_lookup::find_record,
    replica_selector::ReplicaSelector,
};

/// A read waits for at most this many loads by others: of the layers, the summary and the page.
const MAX_AWAITED_LOAD_COUNT: usize = 3;
/// One cached scan covers 1 GiB.
const SCAN_BLOCKS: u64 = 1 << 18;
/// The most runs in one answer to a request for the block status.
const MAX_RUN_COUNT: usize = 4096;
/// Bounds what one reader adds to a node's queue of background reads.
const MAX_RUNNING_QUERIES: usize = 32;
/// Applies to the calls of a round that outlasts its query's deadline.
const MIN_CALL_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// A reader reports each node at most this often. The scrub finds that node's other corrupt blocks.
const REPORT_INTERVAL: Duration = Duration::from_secs(60);
/// Applies while the record lacks `are_members_compared`, so that each query reads every replica.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);

/// What a read does if its block is corrupt on the replicas that answer, and another is absent.
#[derive(Clone, Copy, PartialEq)]
pub enum CorruptionPolicy {
    Wait,
    /// For a read of more blocks than its client needs.
    Fail,
}

struct Outage {
    time: Instant,
    failures: Vec<(Name, QueryError)>,
}

/// The right to run a query.
struct QueryPermit<'a> {
    _permit: SemaphorePermit<'a>,
    /// What the wait for the permit has left of the reader's.
    retry_duration: Duration,
}

pub struct SnapshotReader {
    pool: OwnerPool,
    record: Arc<Mutex<Arc<VolumeRecord>>>,
    /// Replaces a read of the record while etcd does not answer.
    watched_record: Mutex<Option<Arc<VolumeRecord>>>,
    next_refresh_time: Mutex<Instant>,
    /// For how long a query is repeated after its first failed round.
    retry_duration: Duration,
    priority: ReadPriority,
    selector: Mutex<ReplicaSelector>,
    /// Of a clone. It is opened by its first read, or by `parent_preparation`.
    parent: Option<Arc<ParentReader>>,
    parent_preparation: OnceLock<AbortOnDropHandle<()>>,
    permits: Semaphore,
    /// When a query last succeeded.
    success_time: Mutex<Instant>,
    /// When a query last gave up, and why.
    outage: Mutex<Option<Outage>>,
    report_times: Mutex<BTreeMap<Name, Instant>>,
}

impl SnapshotReader {
    /// Counts a client's request that is answered with an error.
    pub fn record_error(&self, request: &IoRequest) {
        self.pool.get_meter().record_error(request);
    }

    pub fn new(pool: OwnerPool, record: VolumeRecord, retry_duration: Duration) -> Self {
        let parent = record.clone_state.as_ref().map(|state| pool.get_parent_reader(&state.parent));
        Self {
            parent,
            ..Self::for_own_blocks(pool, record, retry_duration, ReadPriority::Background)
        }
    }

    /// Returns a reader for `read_own_blocks` and `find_own_data` only.
    pub(crate) fn for_own_blocks(
        pool: OwnerPool,
        record: VolumeRecord,
        retry_duration: Duration,
        priority: ReadPriority,
    ) -> Self {
        let first_index = u8::from_le_bytes(generate_random_bytes()).into();
        Self {
            parent: None,
            parent_preparation: OnceLock::new(),
            pool,
            record: Arc::new(Mutex::new(record.into())),
            watched_record: Mutex::default(),
            next_refresh_time: Mutex::new(Instant::now() + REFRESH_INTERVAL),
            retry_duration,
            priority,
            selector: Mutex::new(ReplicaSelector::new(first_index)),
            permits: Semaphore::new(MAX_RUNNING_QUERIES),
            success_time: Mutex::new(Instant::now()),
            outage: Mutex::default(),
            report_times: Mutex::default(),
        }
    }

    /// While etcd works, it also caches the address of each assigned node, and opens a clone's ancestors.
    pub fn store_watched_record(&self, record: VolumeRecord) {
        if let Some(parent) = self.parent.clone().filter(|_| record.needs_parent()) {
            let prepare_reads = async move { parent.prepare_reads().await };
            self.parent_preparation
                .get_or_init(|| AbortOnDropHandle::new(tokio::spawn(prepare_reads)));
        }
        record
            .membership
            .assignments
            .iter()
            .for_each(|it| self.pool.get_links().cache_address(&it.node));
        *self.watched_record.lock() = Some(record.into());
    }

    /// Returns the record that follows `known`. One that lacks `snapshots` counts only if it is current.
    async fn read_next_record(&self, known: &VolumeRecord, snapshots: &[Snapshot]) -> RecordRead {
        let has_snapshots = |record: &VolumeRecord| {
            let list = &record.snapshots;
            snapshots
                .iter()
                .all(|it| list.find_readable(&it.name).is_ok_and(|found| found.id == it.id))
        };
        // A watch can lag behind the read that returned `known`.
        let watched = self.watched_record.lock().clone();
        let later =
            watched.filter(|it| it.volume.id == known.volume.id && it.version > known.version);
        if let Some(record) = later.filter(|it| has_snapshots(it)) {
            return RecordRead::Found(record);
        }
        let is_expected = |it: &VolumeRecord| it.version >= known.version && has_snapshots(it);
        let is_list_unknown = |it: &VolumeRecord| {
            it.snapshots.is_unconfirmed
                || matches!(it.status.report.availability, Availability::MetadataOutdated { .. })
        };
        let metadata = &self.pool.get_process().metadata;
        match find_record(metadata, &known.name, known.volume.id, is_expected).await {
            Ok(Some(record)) if has_snapshots(&record) || !is_list_unknown(&record) => {
                RecordRead::Found(record.into())
            }
            Ok(None) => RecordRead::Missing,
            Ok(Some(_)) | Err(_) => RecordRead::Failed,
        }
    }

    /// Returns `bytes` of `snapshot`, in parts.
    pub async fn read_bytes(
        &self,
        snapshot: &Snapshot,
        Range { start, end }: Range<u64>,
    ) -> Result<Vec<Bytes>, SnapshotReadError> {
        const PART_BYTES: u64 = MAX_MESSAGE_BLOCKS * BLOCK_LENGTH;
        let indexes = if start < end { start / PART_BYTES..end.div_ceil(PART_BYTES) } else { 0..0 };
        let parts = indexes.map(|index| async move {
            let part = start.max(index * PART_BYTES)..end.min((index + 1) * PART_BYTES);
            let data =
                self.read_page_blocks(snapshot, cover_bytes(&part).to_range().collect()).await?;
            let start = (part.start % BLOCK_LENGTH) as usize;
            Ok(data.slice(start..start + (part.end - part.start) as usize))
        });
        try_join_all(parts).await
    }

    /// Returns the blocks of the ascending `extents`, concatenated.
    pub async fn read_extents(
        &self,
        snapshot: &Snapshot,
        extents: &[Extent],
    ) -> Result<Bytes, SnapshotReadError> {
        let blocks = Vec::from_iter(iterate_blocks(extents));
        let pages =
            blocks.chunk_by(|left, right| left / MAP_PAGE_ENTRIES == right / MAP_PAGE_ENTRIES);
        let parts = pages.flat_map(|page| page.chunks(MAX_MESSAGE_BLOCKS as usize));
        let reads = Vec::from_iter(parts.map(|part| self.read_page_blocks(snapshot, part.into())));
        let mut parts = try_join_all(reads).await?;
        Ok(if parts.len() == 1 { parts.remove(0) } else { parts.concat().into() })
    }

    /// `blocks` meet the conditions of `SnapshotRead::for_blocks`.
    async fn read_page_blocks(
        &self,
        snapshot: &Snapshot,
        blocks: Vec<u64>,
    ) -> Result<Bytes, SnapshotReadError> {
        let (policy, mut retry_deadline) = (CorruptionPolicy::Wait, None);
        loop {
            let (data, unset_blocks) =
                self.read_own_blocks(snapshot, blocks.clone(), policy).await?;
            let runs = list_parent_runs(&blocks, &data, &unset_blocks);
            let Some(parent) = self.parent.as_ref().filter(|_| !runs.is_empty()) else {
                return Ok(data);
            };
            let parent_blocks = Vec::from_iter(runs.iter().flat_map(|run| run.1.to_range()));
            let deadline = *retry_deadline.get_or_insert(Instant::now() + self.retry_duration);
            match parent.read_blocks(&parent_blocks, self.priority, policy).await {
                Ok(parent_data) => {
                    let mut data = data.to_vec();
                    replace_blocks(&mut data, &blocks, &parent_blocks, &parent_data);
                    return Ok(data.into());
                }
                Err(error) => self.check_parent_error(error, deadline).await?,
            }
        }
    }

    /// Returns `error` unless the query should be repeated. The parent's reader gives up a background
    /// query sooner than `deadline`.
    async fn check_parent_error(
        &self,
        error: SnapshotReadError,
        deadline: Instant,
    ) -> Result<(), SnapshotReadError> {
        let is_temporary = matches!(error, SnapshotReadError::Parent(ParentError::Unavailable(_)));
        let should_repeat = self.adopt_flat_record().await == Some(true)
            || (is_temporary && Instant::now() < deadline);
        if should_repeat { Ok(()) } else { Err(error) }
    }

    pub(crate) fn needs_parent(&self) -> bool {
        self.record.lock().needs_parent()
    }

    /// Returns whether the clone has become flat, and so may have released its parent, or `None` if
    /// etcd cannot tell. Later queries then report no block as unset.
    pub(crate) async fn adopt_flat_record(&self) -> Option<bool> {
        let (metadata, known) = (&self.pool.get_process().metadata, self.record.lock().clone());
        let record = find_record(metadata, &known.name, known.volume.id, |_| true).await.ok()?;
        let Some(record) = record.filter(|it| !it.needs_parent()) else { return Some(false) };
        *self.record.lock() = record.into();
        Some(true)
    }

    /// Also returns the blocks whose zeros stand for the content of a clone's parent.
    pub(crate) async fn read_own_blocks(
        &self,
        snapshot: &Snapshot,
        blocks: Vec<u64>,
        policy: CorruptionPolicy,
    ) -> Result<(Bytes, BlockSet), SnapshotReadError> {
        let permit = self.acquire_permit().await?;
        let (process, record) = (self.pool.get_process(), self.get_record());
        let page_index = blocks[0] / MAP_PAGE_ENTRIES;
        let address = PageAddress { volume: record.volume.id, snapshot: snapshot.id, page_index };
        let uses_summaries =
            process.metadata.get_active_format().is_enabled(Feature::SnapshotIndexReads);
        let (cache, mut load) = (&process.snapshot_cache, None);
        let mut index = cache.lock_entries().load_index(address);
        for _ in 0..MAX_AWAITED_LOAD_COUNT {
            let key = address.find_missing_key(&index, uses_summaries);
            let Some(key) = key.filter(|_| load.is_none()) else { break };
            load = cache.begin_load(key).await;
            index = cache.lock_entries().load_index(address);
        }
        let range = blocks[0]..blocks[blocks.len() - 1] + 1;
        let query = SnapshotRead::for_blocks(&record, snapshot.id, blocks)
            .with_index(index.clone(), uses_summaries);
        let query = CloneQuery::new(query, &record, snapshot.id, range);
        let mut runner = self.create_runner(query, record, &[snapshot]);
        let result = self.drive_runner(&mut runner, &permit, policy).await;
        cache.lock_entries().store_index(
            address,
            &index,
            runner.get_query().get_query().get_index(),
        );
        result
    }

    /// Returns a superset of those of `blocks` that are not zero in `snapshot`.
    pub async fn find_data(
        &self,
        snapshot: &Snapshot,
        blocks: Range<u64>,
    ) -> Result<BlockSet, SnapshotReadError> {
        let mut retry_deadline = None;
        loop {
            let (mut found, unset_blocks) = self.find_own_data(snapshot, blocks.clone()).await?;
            let Some((parent, range)) = self.parent.as_ref().zip(unset_blocks.find_bounds()) else {
                return Ok(found);
            };
            let deadline = *retry_deadline.get_or_insert(Instant::now() + self.retry_duration);
            match parent.find_data(range, self.priority).await {
                Ok(mut parent_blocks) => {
                    parent_blocks.retain_all(&unset_blocks);
                    found.insert_all(&parent_blocks);
                    return Ok(found);
                }
                Err(error) => self.check_parent_error(error.into(), deadline).await?,
            }
        }
    }

    /// Like `find_data`, without a clone's parent. Also returns the blocks that may be unset.
    pub(crate) async fn find_own_data(
        &self,
        snapshot: &Snapshot,
        blocks: Range<u64>,
    ) -> Result<(BlockSet, BlockSet), SnapshotReadError> {
        let create_query = |record: &VolumeRecord| {
            let scan = SnapshotScan::for_data(record, snapshot.id, blocks.clone());
            CloneQuery::new(scan, record, snapshot.id, blocks)
        };
        self.run_query(&[snapshot], create_query).await
    }

    /// Returns those of `blocks` that a write changed between `old` and the later `new`.
    pub async fn find_changes(
        &self,
        old: &Snapshot,
        new: &Snapshot,
        blocks: Range<u64>,
    ) -> Result<BlockSet, SnapshotReadError> {
        let create_query = |record: &_| SnapshotScan::for_changes(record, old.id, new.id, blocks);
        self.run_query(&[old, new], create_query).await
    }

    /// Describes a prefix of `bytes`, which are within `snapshot`. Only the first request for each
    /// `SCAN_BLOCKS` reads from a node.
    pub async fn read_allocation(
        &self,
        snapshot: &Snapshot,
        bytes: Range<u64>,
    ) -> Result<Vec<AllocationRun>, SnapshotReadError> {
        let (cache, index) =
            (&self.pool.get_process().snapshot_cache, bytes.start / BLOCK_LENGTH / SCAN_BLOCKS);
        let block_count = snapshot.size_bytes.div_ceil(BLOCK_LENGTH);
        let blocks = index * SCAN_BLOCKS..block_count.min((index + 1) * SCAN_BLOCKS);
        let bytes = bytes.start..bytes.end.min(blocks.end * BLOCK_LENGTH);
        let key = MapCache::get_data_key(self.record.lock().volume.id, snapshot.id, index);
        let mut load = None;
        for attempt in 0..=MAX_AWAITED_LOAD_COUNT {
            let cached = cache.lock_entries().load_data_blocks(key);
            if let Some(found) = cached {
                return Ok(build_runs(&found, bytes));
            }
            if load.is_none() && attempt < MAX_AWAITED_LOAD_COUNT {
                load = cache.begin_load(key).await;
            }
        }
        let found = Arc::new(self.find_data(snapshot, blocks).await?);
        cache.lock_entries().store_data_blocks(key, found.clone());
        Ok(build_runs(&found, bytes))
    }

    /// Runs the query that `create_query` returns, which reads `snapshots`.
    pub async fn run_query<Q: SnapshotQuery>(
        &self,
        snapshots: &[&Snapshot],
        create_query: impl FnOnce(&VolumeRecord) -> Q,
    ) -> Result<Q::Output, SnapshotReadError> {
        let permit = self.acquire_permit().await?;
        let record = self.get_record();
        let mut runner = self.create_runner(create_query(&record), record, snapshots);
        self.drive_runner(&mut runner, &permit, CorruptionPolicy::Wait).await
    }

    /// The wait counts towards `retry_duration` while no query succeeds. So in an outage the waiting
    /// queries fail with the running ones, and not one batch after another.
    async fn acquire_permit(&self) -> Result<QueryPermit<'_>, SnapshotReadError> {
        let arrival_time = Instant::now();
        let _permit = self.permits.acquire().await.expect("the semaphore is never closed");
        let start_time = arrival_time.max(*self.success_time.lock());
        let retry_duration = self.retry_duration.saturating_sub(start_time.elapsed());
        match &*self.outage.lock() {
            Some(Outage { time, failures }) if *time > start_time && retry_duration.is_zero() => {
                Err(SnapshotReadError::Unavailable(failures.clone()))
            }
            _ => Ok(QueryPermit { _permit, retry_duration }),
        }
    }

    fn get_record(&self) -> Arc<VolumeRecord> {
        let record = self.record.lock().clone();
        if !record.membership.are_members_compared {
            self.refresh_record(record.clone());
        }
        record
    }

    fn create_runner<Q: SnapshotQuery>(
        &self,
        query: Q,
        record: Arc<VolumeRecord>,
        snapshots: &[&Snapshot],
    ) -> QueryRunner<Q> {
        let snapshots = snapshots.iter().copied().cloned().collect();
        let watched = self.watched_record.lock().clone();
        let head = watched.as_ref().unwrap_or(&record).membership.head.as_ref();
        let first_index = self.selector.lock().select_index(&record, head, Instant::now());
        let format = self.pool.get_process().metadata.get_active_format();
        QueryRunner::new(query, record, snapshots, first_index).with_options(format, self.priority)
    }

    async fn drive_runner<Q: SnapshotQuery>(
        &self,
        runner: &mut QueryRunner<Q>,
        permit: &QueryPermit<'_>,
        policy: CorruptionPolicy,
    ) -> Result<Q::Output, SnapshotReadError> {
        let mut retry_deadline: Option<Instant> = None;
        let mut step = runner.start_round();
        loop {
            step = match step {
                RunnerStep::CallNode { node, request, timeout } => {
                    let remaining = retry_deadline.map(|it| it - Instant::now());
                    let timeout = timeout.min(remaining.unwrap_or(timeout).max(MIN_CALL_TIMEOUT));
                    let call =
                        self.pool.get_links().call_admin_with_timeout(&node, request, timeout);
                    runner.handle_reply(call.await.map_err(|error| error.to_string()))
                }
                RunnerStep::ReadRecord
                    if policy == CorruptionPolicy::Fail
                        && let Some(block) = runner.find_corrupt_block() =>
                {
                    RunnerStep::Finish(Err(SnapshotReadError::Corrupt { block }))
                }
                RunnerStep::ReadRecord => {
                    let deadline =
                        *retry_deadline.get_or_insert(Instant::now() + permit.retry_duration);
                    sleep(RETRY_DELAY).await;
                    let read =
                        self.read_next_record(runner.get_record(), runner.get_snapshots()).await;
                    let step = runner.handle_record(read, Instant::now() >= deadline);
                    *self.record.lock() = runner.get_record().clone();
                    step
                }
                RunnerStep::Finish(result) => {
                    match &result {
                        Ok(_) => *self.success_time.lock() = Instant::now(),
                        Err(SnapshotReadError::Unavailable(failures)) => {
                            let (time, failures) = (Instant::now(), failures.clone());
                            *self.outage.lock() = Some(Outage { time, failures });
                        }
                        Err(_) => {}
                    }
                    self.record_outcome(runner, result.is_ok());
                    let copies = runner.take_corrupt_copies();
                    self.report_corruption(runner.get_record(), copies);
                    return result;
                }
            }
        }
    }

    /// A corrupt block says nothing about the node's other blocks.
    fn record_outcome<Q: SnapshotQuery>(&self, runner: &QueryRunner<Q>, has_succeeded: bool) {
        let mut selector = self.selector.lock();
        let assignment =
            runner.get_record().membership.assignments.get(runner.get_assignment_index());
        if let Some(assignment) = assignment.filter(|_| has_succeeded) {
            selector.record_success(&assignment.node);
        }
        for (node, error) in runner.list_failures() {
            if matches!(error, QueryError::Node(_) | QueryError::NotFound) {
                selector.record_failure(node, Instant::now());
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
                && stored.record.membership.are_members_compared
                && stored.record.volume.id == record.volume.id
                && stored.record.volume.can_follow(&record.volume)
            {
                *shared.lock() = stored.record.into();
            }
        });
    }

    fn report_corruption(&self, record: &VolumeRecord, mut copies: Vec<(Name, u64)>) {
        if copies.is_empty() {
            return;
        }
        let (now, mut report_times) = (Instant::now(), self.report_times.lock());
        report_times.retain(|_, time| now < *time + REPORT_INTERVAL);
        copies.retain(|(node, block)| {
            !record.status.lost_blocks.contains_block(*block) && !report_times.contains_key(node)
        });
        if copies.is_empty() {
            return;
        }
        let process = self.pool.get_process();
        let blocks: Vec<_> = copies.iter().map(|&(_, block)| block).collect();
        for (node, block) in copies {
            if report_times.insert(node.clone(), now).is_none() {
                process.events.report_event(
                    &record.name,
                    Event::CorruptionFound { node, blocks: block.into() },
                );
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

/// Describes a prefix of `bytes`. The runs outside `found` have `is_zero`.
pub fn build_runs(found: &BlockSet, bytes: Range<u64>) -> Vec<AllocationRun> {
    let ends = (found.iterate_ranges(cover_bytes(&bytes).to_range()))
        .flat_map(|run| [(run.start * BLOCK_LENGTH, true), (run.end * BLOCK_LENGTH, false)]);
    let mut offset_bytes = bytes.start;
    let runs = ends.chain([(bytes.end, true)]).filter_map(|(end, is_zero)| {
        let length_bytes = end.clamp(bytes.start, bytes.end) - offset_bytes;
        offset_bytes += length_bytes;
        (length_bytes > 0).then_some(AllocationRun { length_bytes, is_zero })
    });
    runs.take(MAX_RUN_COUNT).collect()
}
