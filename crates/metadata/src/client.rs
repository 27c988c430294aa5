//! Reads and conditional writes of entries.

use std::{
    sync::{Arc, atomic::AtomicI64},
    time::Duration,
};

use bytes::Bytes;
use mirrorvol_core::id::Name;
use mirrorvol_wire::credentials::Credentials;
use prometheus_client::registry::Registry;
use serde::{Serialize, de::DeserializeOwned};
use tokio::sync::watch;

use crate::{
    Entry, Error, Stored,
    cluster::ClusterMonitor,
    cluster_format::{LocalFormat, establish_format},
    compaction::{SpaceUsage, start_compactor},
    entry::{KEY_ROOT, decode_value, format_entry_key, format_entry_prefix, format_key},
    etcd::{
        batch::{Batcher, OperationOptions},
        messages::{
            Compare, KeyValue, RangeRequest, RequestOp, ResponseOp, TxnRequest, get_prefix_end,
        },
        transport::{Priority, StartCheck, Transport},
        watch_stream::WatchStream,
    },
    event_queue::{EventQueue, create_event_queue},
    registration::LeaseState,
    requests::{TrackedWrite, WriteKind, find_attempt},
    snapshot_lists::{
        EncodedValue, LIST_PREFIX, build_reads, format_list_key, is_split_record, join_pairs,
        join_responses,
    },
};

const PAGE_KEY_COUNT: i64 = 2000;
/// A value can have 40 KB, and a page that takes over a second is requested again.
const PAGE_VALUE_COUNT: i64 = 128;
/// The status writes of one process fall due together, on several threads. Each keeps its volume's
/// commit waiting, so this is short.
const STATUS_LINGER: Duration = Duration::from_millis(3);
pub(crate) const MAX_UPDATE_ATTEMPTS: usize = 100;

/// The outcome of a conditional write. If it is unknown, the write returns an error instead.
#[derive(Clone, Debug, PartialEq)]
pub enum WriteOutcome<T> {
    Written {
        revision: i64,
    },
    /// Nothing was written. This is the entry at that moment, or `None` if there was none.
    Conflict(Option<Stored<T>>),
}

/// A handle to the metadata store. Clones share connections, batches and the watch stream.
#[derive(Clone)]
pub struct Client {
    pub(crate) transport: Arc<Transport>,
    pub(crate) watch_stream: Arc<WatchStream>,
    pub(crate) cluster_monitor: Arc<ClusterMonitor>,
    pub(crate) credentials: Credentials,
    pub(crate) local_format: Arc<LocalFormat>,
    /// The lease of this process's registration.
    pub(crate) lease: watch::Sender<LeaseState>,
    pub(crate) events: EventQueue,
    /// The last known revision of the key `commit-guard`.
    pub(crate) commit_guard_revision: Arc<AtomicI64>,
    pub(crate) space_usage: watch::Receiver<SpaceUsage>,
    reads: Arc<Batcher>,
    writes: Arc<Batcher>,
    status_writes: Arc<Batcher>,
    pub(crate) priority: Priority,
    /// Applies to conditional writes without a lease.
    write_options: OperationOptions,
    /// A conflict need not prove that no earlier attempt of the write was applied.
    is_idempotent: bool,
    /// Conditional writes also require it. See `start_allocation`.
    pub(crate) allocation_token: Option<u64>,
    /// Conditional writes belong to that attempt of an API request.
    pub(crate) tracked_write: Option<Arc<TrackedWrite>>,
}

impl Client {
    /// Connects on first use. Must be called in a tokio runtime.
    pub fn new(endpoints: &[String], credentials: &Credentials) -> Result<Self, Error> {
        let start_check: StartCheck = |transport| Box::pin(establish_format(transport));
        let transport = Arc::new(Transport::new(endpoints, credentials, start_check)?);
        let priority = Priority::Urgent;
        let client = Self {
            watch_stream: Arc::new(WatchStream::start(transport.clone())),
            cluster_monitor: Arc::new(ClusterMonitor::new(transport.clone())),
            credentials: credentials.clone(),
            local_format: Arc::default(),
            lease: watch::Sender::default(),
            events: create_event_queue().0,
            commit_guard_revision: Arc::default(),
            space_usage: start_compactor(&transport),
            reads: Arc::new(Batcher::start(transport.clone(), priority)),
            writes: Arc::new(Batcher::start(transport.clone(), priority)),
            status_writes: Batcher::start_with_linger(transport.clone(), priority, STATUS_LINGER)
                .into(),
            transport,
            priority,
            write_options: OperationOptions::default(),
            is_idempotent: false,
            allocation_token: None,
            tracked_write: None,
        };
        let (events, event_writer) = create_event_queue();
        tokio::spawn(event_writer.store_events(client.create_background_client()));
        Ok(Self { events, ..client })
    }

    /// Returns a client for periodic work, whose batches never delay those of `self`.
    pub(crate) fn create_background_client(&self) -> Self {
        let priority = Priority::Background;
        let start_batcher = || Arc::new(Batcher::start(self.transport.clone(), priority));
        Self { reads: start_batcher(), writes: start_batcher(), priority, ..self.clone() }
    }

    /// Returns a client for writes that no guest waits for. They share no transaction with a commit.
    pub(crate) fn create_status_client(&self) -> Self {
        Self { writes: self.status_writes.clone(), ..self.clone() }
    }

    pub(crate) fn create_guarded_client(&self, change_count: u64) -> Self {
        let write_options = OperationOptions { guard: Some(change_count), ..self.write_options };
        Self { write_options, ..self.clone() }
    }

    pub(crate) fn create_expedited_client(&self, is_expedited: bool) -> Self {
        let write_options = OperationOptions { is_expedited, ..self.write_options };
        Self { write_options, ..self.clone() }
    }

    pub(crate) fn create_allocation_client(&self, token: u64) -> Self {
        Self { allocation_token: Some(token), ..self.clone() }
    }

    pub(crate) fn replace_tracked_write(&self, write: Option<TrackedWrite>) -> Self {
        Self { tracked_write: write.map(Arc::new), ..self.clone() }
    }

    /// Returns a client for changes that may be applied twice. If the transport repeats a write, an
    /// earlier attempt may have been applied and replaced. This client reports that as a conflict.
    pub fn create_idempotent_client(&self) -> Self {
        Self { is_idempotent: true, ..self.clone() }
    }

    /// Adds counters whose names start with `etcd_`, the certificate's expiry and the formats.
    pub fn register_metrics(&self, registry: &mut Registry) {
        self.transport.metrics.register(registry);
        self.local_format.register_metrics(registry);
    }

    pub fn get_credentials(&self) -> &Credentials {
        &self.credentials
    }

    pub async fn get_entry<T: Entry>(&self, name: &Name) -> Result<Option<Stored<T>>, Error> {
        self.read_value(&format_entry_key::<T>(name)).await
    }

    /// Returns all entries at one revision, ordered by name.
    pub async fn list_entries<T: Entry>(&self) -> Result<Vec<Stored<T>>, Error> {
        let (mut pairs, revision) = self.list_prefix(&format_entry_prefix::<T>(), false).await?;
        if pairs.iter().any(is_split_record) {
            let (lists, _) = self.read_pages(LIST_PREFIX, false, revision).await?;
            pairs = join_pairs([lists, pairs].concat())?;
        }
        pairs.iter().map(decode_value).collect()
    }

    /// Writes `entry` unless its name is in use.
    pub async fn create_entry<T: Entry>(&self, entry: &T) -> Result<WriteOutcome<T>, Error> {
        self.create_with_operations(entry, Vec::new()).await
    }

    /// `operations` take effect together with the creation.
    pub(crate) async fn create_with_operations<T: Entry>(
        &self,
        entry: &T,
        operations: Vec<RequestOp>,
    ) -> Result<WriteOutcome<T>, Error> {
        let name = entry.get_name();
        if let Some(attempt) = find_attempt()
            && let Some(Stored { revision, .. }) = attempt.replay_creation::<T>(name)?
        {
            let outcome =
                self.get_entry::<T>(name).await?.map(|_| WriteOutcome::Written { revision });
            return outcome.ok_or_else(|| Error::Interrupted(format!("{name} was deleted since")));
        }
        let client = self.create_tracked_client(WriteKind::Creation, entry, None);
        for _ in 0..MAX_UPDATE_ATTEMPTS {
            match client.attempt_creation(entry, Vec::new(), operations.clone()).await? {
                WriteOutcome::Conflict(None) => {}
                outcome => return Ok(outcome),
            }
        }
        Err(create_contention_error(entry.get_name().as_str()))
    }

    /// `Conflict(None)` means that one of `conditions` failed, or that a deletion intervened.
    pub(crate) async fn attempt_creation<T: Entry>(
        &self,
        entry: &T,
        mut conditions: Vec<Compare>,
        operations: Vec<RequestOp>,
    ) -> Result<WriteOutcome<T>, Error> {
        let key = format_entry_key::<T>(entry.get_name());
        // "Absent" is a condition that can become true again, so a delayed copy of this request
        // could recreate a deleted entry. Deletions also write the guard key, which prevents that.
        let guard_key = format_deletion_guard_key(&key);
        let guard_revision = self.read_key(&guard_key).await?.0.map_or(0, |g| g.mod_revision);
        conditions.extend([Compare::new(&key, 0), Compare::new(&guard_key, guard_revision)]);
        self.put_with_operations(&key, entry, 0, conditions, operations).await
    }

    /// Replaces the entry if it equals `previous`, and writes the index keys that it newly needs.
    /// The condition is the value's hash, because a restored etcd uses the lost revisions again.
    /// If `extra_condition` fails, the conflict may hold `previous`.
    pub(crate) async fn replace_entry<T: Entry + PartialEq>(
        &self,
        expected_revision: i64,
        previous: &T,
        entry: &T,
        extra_condition: Option<Compare>,
    ) -> Result<WriteOutcome<T>, Error> {
        let key = format_entry_key::<T>(entry.get_name());
        let index_keys = entry.list_index_keys(previous);
        let [encoded, encoded_previous] =
            [entry, previous].map(|it| EncodedValue::new(&key, it, self.get_active_format()));
        let put_entry = |mut conditions: Vec<Compare>, previous| {
            conditions.extend(extra_condition.clone());
            let puts = index_keys.iter().map(|key| RequestOp::new_put(key, Bytes::new(), 0));
            self.put_encoded_value(&encoded, previous, 0, conditions, puts.collect())
        };
        match put_entry(encoded_previous.build_conditions(), Some(&encoded_previous)).await? {
            // The stored value has an older format.
            WriteOutcome::Conflict(Some(current)) if current.value == *previous => {
                put_entry(vec![Compare::new(&key, expected_revision)], None).await
            }
            outcome => Ok(outcome),
        }
    }

    /// Replaces the entry if it was last changed at `expected_revision`.
    pub async fn swap_entry<T: Entry>(
        &self,
        expected_revision: i64,
        entry: &T,
    ) -> Result<WriteOutcome<T>, Error> {
        self.swap_value(&format_entry_key::<T>(entry.get_name()), expected_revision, entry).await
    }

    /// Deletes the entry if it was last changed at `expected_revision`. An entry that is already
    /// absent gives `Conflict(None)`, which a repeated attempt of this call can cause too.
    pub async fn delete_entry<T: Entry>(
        &self,
        name: &Name,
        expected_revision: i64,
    ) -> Result<WriteOutcome<T>, Error> {
        let Some(attempt) = find_attempt() else {
            return self.execute_deletion(name, expected_revision, Vec::new()).await;
        };
        if let Some(Stored { revision, .. }) = attempt.replay_deletion::<T>(name)? {
            return Ok(WriteOutcome::Written { revision });
        }
        let Some(stored) = self.get_entry::<T>(name).await? else {
            return Ok(WriteOutcome::Conflict(None));
        };
        let client = self.create_tracked_client(WriteKind::Deletion, &stored.value, None);
        client.execute_deletion(name, expected_revision, Vec::new()).await
    }

    pub(crate) async fn execute_deletion<T: Entry>(
        &self,
        name: &Name,
        expected_revision: i64,
        mut success: Vec<RequestOp>,
    ) -> Result<WriteOutcome<T>, Error> {
        let key = format_entry_key::<T>(name);
        let mut compare = vec![Compare::new(&key, expected_revision)];
        compare.extend(self.build_allocation_conditions());
        success.extend(build_deletion(&key));
        self.tracked_write.as_ref().inspect(|it| it.extend_transaction(&mut compare, &mut success));
        let txn = TxnRequest { compare, success, failure: build_reads(&key) };
        let result = self.writes.execute_operation(RequestOp::new_txn(txn)).await?;
        let response = result.response.txn.unwrap_or_default();
        if response.succeeded {
            return Ok(WriteOutcome::Written { revision: result.revision });
        }
        self.check_tracked_write().await?;
        let current = join_responses(response.responses)?.pop();
        Ok(WriteOutcome::Conflict(current.as_ref().map(decode_value).transpose()?))
    }

    /// Applies `change` to the latest value until a swap succeeds, and returns the new entry, or
    /// `None` if there is no such entry. An error from `change` ends the attempt without a write.
    pub async fn update_entry<T: Entry + PartialEq, E: From<Error>>(
        &self,
        name: &Name,
        mut change: impl FnMut(&mut T) -> Result<(), E>,
    ) -> Result<Option<Stored<T>>, E> {
        let attempt = find_attempt();
        if let Some(attempt) = &attempt
            && let Some(stored) = attempt.replay_update(name, &mut change)?
        {
            return Ok(Some(stored));
        }
        let write_number = attempt.map(|attempt| attempt.allocate_write_number());
        let mut current = self.get_entry::<T>(name).await?;
        for _ in 0..MAX_UPDATE_ATTEMPTS {
            let Some(stored) = current else { return Ok(None) };
            let mut value = stored.value.clone();
            change(&mut value)?;
            if value == stored.value {
                return Ok(Some(stored));
            }
            // An entry can return to an earlier value, so the hash alone would let a delayed
            // duplicate of this write apply again.
            let is_unchanged = Some(Compare::new(&format_entry_key::<T>(name), stored.revision));
            let client = self.create_tracked_client(WriteKind::Update, &stored.value, write_number);
            match client.replace_entry(stored.revision, &stored.value, &value, is_unchanged).await?
            {
                WriteOutcome::Written { revision } => return Ok(Some(Stored { revision, value })),
                WriteOutcome::Conflict(latest) => current = latest,
            }
        }
        Err(create_contention_error(name.as_str()).into())
    }

    /// Returns the revision of the latest committed write.
    pub async fn get_revision(&self) -> Result<i64, Error> {
        Ok(self.read_key(KEY_ROOT).await?.1)
    }

    /// Returns the key's value, and etcd's revision at the time of the read.
    pub(crate) async fn read_key(&self, key: &str) -> Result<(Option<KeyValue>, i64), Error> {
        let result = self.reads.execute_operation(RequestOp::new_get(key)).await?;
        let pair = result.response.into_key_value();
        if !pair.as_ref().is_some_and(is_split_record) {
            return Ok((pair, result.revision));
        }
        let reads = TxnRequest { success: build_reads(key), ..TxnRequest::default() };
        let result = self.reads.execute_operation(RequestOp::new_txn(reads)).await?;
        let responses = result.response.txn.unwrap_or_default().responses;
        Ok((join_responses(responses)?.pop(), result.revision))
    }

    pub(crate) async fn read_value<T: DeserializeOwned>(
        &self,
        key: &str,
    ) -> Result<Option<Stored<T>>, Error> {
        self.read_key(key).await?.0.as_ref().map(decode_value).transpose()
    }

    /// Returns the keys under `prefix` in order, and the one revision at which they were read. Only the
    /// first request is in etcd's log, where a large range would delay the writes behind it.
    pub(crate) async fn list_prefix(
        &self,
        prefix: &str,
        keys_only: bool,
    ) -> Result<(Vec<KeyValue>, i64), Error> {
        self.get_revision().await?;
        self.read_pages(prefix, keys_only, 0).await
    }

    /// Reads at `revision`. With 0, it uses one that is not lower than any that this process has seen.
    async fn read_pages(
        &self,
        prefix: &str,
        keys_only: bool,
        revision: i64,
    ) -> Result<(Vec<KeyValue>, i64), Error> {
        let mut request = RangeRequest {
            key: prefix.into(),
            range_end: get_prefix_end(prefix),
            limit: if keys_only { PAGE_KEY_COUNT } else { PAGE_VALUE_COUNT },
            revision,
            keys_only,
        };
        let mut pairs = Vec::new();
        loop {
            let page = self.transport.read_monotonically(request.clone()).await?;
            if request.revision == 0 {
                request.revision = page.header.revision;
            }
            pairs.extend(page.kvs);
            match pairs.last() {
                Some(last) if page.more => request.key = format!("{}\0", last.key),
                _ => return Ok((pairs, request.revision)),
            }
        }
    }

    pub(crate) async fn swap_value<T: Serialize + DeserializeOwned>(
        &self,
        key: &str,
        expected_revision: i64,
        value: &T,
    ) -> Result<WriteOutcome<T>, Error> {
        self.put_value(key, value, 0, vec![Compare::new(key, expected_revision)]).await
    }

    pub(crate) async fn put_value<T: Serialize + DeserializeOwned>(
        &self,
        key: &str,
        value: &T,
        lease: i64,
        compare: Vec<Compare>,
    ) -> Result<WriteOutcome<T>, Error> {
        self.put_with_operations(key, value, lease, compare, Vec::new()).await
    }

    /// The operations of `success` take effect together with the write of `value`.
    pub(crate) async fn put_with_operations<T: Serialize + DeserializeOwned>(
        &self,
        key: &str,
        value: &T,
        lease: i64,
        compare: Vec<Compare>,
        success: Vec<RequestOp>,
    ) -> Result<WriteOutcome<T>, Error> {
        let encoded = EncodedValue::new(key, value, self.get_active_format());
        self.put_encoded_value(&encoded, None, lease, compare, success).await
    }

    /// With `previous`, `compare` has the conditions of that value.
    async fn put_encoded_value<T: DeserializeOwned>(
        &self,
        encoded: &EncodedValue<'_>,
        previous: Option<&EncodedValue<'_>>,
        lease: i64,
        mut compare: Vec<Compare>,
        mut success: Vec<RequestOp>,
    ) -> Result<WriteOutcome<T>, Error> {
        compare.extend(self.build_allocation_conditions());
        self.tracked_write.as_ref().inspect(|it| it.extend_transaction(&mut compare, &mut success));
        let EncodedValue { key, value, .. } = encoded;
        success.extend(encoded.build_writes(previous, lease));
        let txn = TxnRequest { compare, success, failure: build_reads(key) };
        let (response, revision, is_repeated) = if lease == 0 {
            let result =
                self.writes.execute_with(RequestOp::new_txn(txn), self.write_options).await?;
            (result.response.txn.unwrap_or_default(), result.revision, result.is_repeated)
        } else {
            // An expired lease would fail every other operation of a batch.
            let answer = self.transport.call_linearizable(txn, self.priority).await?;
            let revision = answer.response.header.revision;
            (answer.response, revision, answer.is_repeated)
        };
        if response.succeeded {
            return Ok(WriteOutcome::Written { revision });
        }
        match response.responses.last().cloned().and_then(ResponseOp::into_key_value) {
            Some(current) if is_repeated && current.value == value && current.lease == lease => {
                Ok(WriteOutcome::Written { revision: current.mod_revision })
            }
            // An earlier attempt may have succeeded, and then been overwritten or deleted.
            _ if is_repeated && !self.is_idempotent => {
                Err(Error::Unavailable(format!("the outcome of a write to {key} is unknown")))
            }
            _ => {
                self.check_tracked_write().await?;
                self.check_allocation_token().await?;
                let current = join_responses(response.responses)?.pop();
                Ok(WriteOutcome::Conflict(current.as_ref().map(decode_value).transpose()?))
            }
        }
    }

    /// For keys that are written at most once, so that a repetition changes nothing.
    pub(crate) async fn write_unconditionally(&self, operation: RequestOp) -> Result<(), Error> {
        self.writes.execute_operation(operation).await.map(drop)
    }
}

/// Deletes the entry at `key`, and keeps a delayed creation from restoring it.
pub(crate) fn build_deletion(key: &str) -> Vec<RequestOp> {
    let guard_put = RequestOp::new_put(&format_deletion_guard_key(key), Bytes::new(), 0);
    let list_deletion = format_list_key(key).map(|key| RequestOp::new_delete(&key));
    [RequestOp::new_delete(key), guard_put].into_iter().chain(list_deletion).collect()
}

/// Maps `key` to one of 256 keys, so that their number is bounded. The hash is part of the format.
fn format_deletion_guard_key(key: &str) -> String {
    let bucket = key.bytes().fold(0u8, |hash, byte| hash.wrapping_mul(31).wrapping_add(byte));
    format_key("deletion-guards", bucket)
}

pub(crate) fn create_contention_error(key: &str) -> Error {
    Error::Contended { key: key.into(), attempt_count: MAX_UPDATE_ATTEMPTS }
}
