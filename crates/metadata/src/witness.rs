//! A counter with which a node detects that etcd lost writes, also across restarts.
//!
//! The node increments its counter in etcd first and in its data directory second. So the value in
//! etcd is never lower than the value in the file, unless etcd was rolled back. No other process
//! writes the counter, so later activity cannot hide a rollback.
//!
//! In a round, the node then writes the counter's key again, to report that the value is on its disk.

use std::{collections::BTreeMap, fs, io::ErrorKind, path::Path, sync::Arc, time::Duration};

use mirrorvol_core::{id::Name, witness::WitnessCheck};
use mirrorvol_wire::durable_file::replace_preallocated_file;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{Mutex, Notify, SetOnce},
    time::{Instant, sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Client, Error, WriteOutcome,
    cluster::{CLUSTER_KEY, ClusterRecord, require_trusted},
    entry::{decode_value, encode_value, format_key, format_prefix},
    etcd::{
        add_jitter,
        messages::{Compare, RequestOp},
    },
};

const TABLE: &str = "witnesses";
const FILE_NAME: &str = "etcd-witness.json";
const FILE_CAPACITY_BYTES: u64 = 4096;
/// Every node advances its counter when this key changes.
const REQUEST_KEY: &str = "/mirrorvol/witness-request";
/// Every node advances its counter without a pause when this key changes, and reports that.
pub(crate) const ROUND_KEY: &str = "/mirrorvol/witness-round";
/// The cluster record changes a few times after an etcd restart, and each change fails an advance.
const MAX_ADVANCE_ATTEMPTS: usize = 5;
const FORMAT_VERSION: u32 = 1;
const ADVANCE_INTERVAL: Duration = Duration::from_secs(60);
/// After one advance for a new replica, the next waits until none has been created for this long.
/// Otherwise every node would keep writing throughout a mass creation, which lasts longer in a larger fleet.
const CREATION_QUIET_PERIOD: Duration = Duration::from_secs(8);
/// The pause after an advance doubles while failures or requests continue, since every node of the
/// fleet has them at the same time.
const MIN_PAUSE: Duration = Duration::from_secs(1);
const MAX_PAUSE: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct WitnessFile {
    format_version: u32,
    /// From the cluster record. A later rebuild makes `counter` irrelevant.
    rebuilt_at_ms: u64,
    counter: u64,
}

/// The value of a node's key.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct WitnessCounter {
    pub(crate) counter: u64,
    /// The last etcd restart, when the node found etcd as recent as its file.
    pub checked_etcd_restart_id: Option<u64>,
    /// The file was missing or old at that check, so the check proves nothing.
    pub is_blank: bool,
    /// The revision of an advance whose counter is on the node's disk.
    pub durable_revision: i64,
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum StoredCounter {
    Format4(u64),
    Current(WitnessCounter),
}

impl From<StoredCounter> for WitnessCounter {
    fn from(stored: StoredCounter) -> Self {
        match stored {
            StoredCounter::Format4(counter) => Self { counter, ..Self::default() },
            StoredCounter::Current(value) => value,
        }
    }
}

impl Client {
    pub(crate) async fn list_witness_counters(
        &self,
    ) -> Result<BTreeMap<Name, WitnessCounter>, Error> {
        let prefix = format_prefix(TABLE);
        let mut counters = BTreeMap::new();
        for pair in self.list_prefix(&prefix, false).await?.0 {
            let value = decode_value::<StoredCounter>(&pair)?.value.into();
            counters.extend(pair.key[prefix.len()..].parse().map(|node| (node, value)));
        }
        Ok(counters)
    }

    /// Makes every node advance its counter, so that any of them detects the loss of the writes that
    /// etcd has committed so far.
    pub async fn request_witness_advance(&self) -> Result<(), Error> {
        self.write_unconditionally(RequestOp::new_put(REQUEST_KEY, encode_value(&()), 0)).await
    }
}

/// Advances the counter at start, periodically and on request, until it is dropped.
pub struct Witness {
    shared: Arc<SharedState>,
    _task: AbortOnDropHandle<()>,
}

struct SharedState {
    client: Client,
    node: Name,
    /// Each write holds a reference, since the path may be valid only while this value exists.
    data_dir: Arc<dyn AsRef<Path> + Send + Sync>,
    state: Mutex<CounterState>,
    advance_request: Notify,
    replica_creation: Notify,
    /// Set once etcd has answered a check of the counter.
    first_check: SetOnce<()>,
}

struct CounterState {
    file: WitnessFile,
    /// `None` unless the last advance succeeded.
    last_advance: Option<VerifiedCounter>,
}

impl Witness {
    /// `data_dir` must exist, and be locked by the caller.
    pub fn start(
        client: &Client,
        node: Name,
        data_dir: impl AsRef<Path> + Send + Sync + 'static,
    ) -> Self {
        let path = data_dir.as_ref().join(FILE_NAME);
        let file = read_file(&path).unwrap_or_else(|error| {
            tracing::warn!(%error, "this node cannot detect an earlier rollback of etcd");
            WitnessFile::default()
        });
        client.cluster_monitor.record_rebuild(file.rebuilt_at_ms);
        let client = client.create_background_client();
        let state = Mutex::new(CounterState { file, last_advance: None });
        let shared = Arc::new(SharedState {
            client,
            node,
            data_dir: Arc::new(data_dir),
            state,
            advance_request: Notify::new(),
            replica_creation: Notify::new(),
            first_check: SetOnce::new(),
        });
        let task = tokio::spawn({
            let shared = shared.clone();
            async move {
                _ = tokio::join!(
                    shared.run_advances(),
                    shared.follow_requests(),
                    shared.follow_rounds(),
                    shared.follow_etcd_restarts(),
                    shared.follow_creations()
                )
            }
        });
        Self { shared, _task: AbortOnDropHandle::new(task) }
    }

    pub fn get_client(&self) -> &Client {
        &self.shared.client
    }

    /// Call this when a replica is created, so that an etcd without its volume is detected.
    pub fn request_advance(&self) {
        self.shared.replica_creation.notify_one();
    }

    /// Compares the counter with etcd's, unless that has been done since the start.
    pub(crate) async fn complete_first_check(&self) -> Result<(), Error> {
        tokio::select! {
            biased;
            _ = self.shared.first_check.wait() => Ok(()),
            result = self.confirm_metadata() => result.or_else(|error| self.shared.first_check.get().copied().ok_or(error)),
        }
    }

    /// Succeeds if etcd is as recent as this node has ever seen it, and no other process has marked
    /// it as outdated. Call this before deleting a replica.
    pub async fn confirm_metadata(&self) -> Result<(), Error> {
        let state = self.shared.state.lock().await;
        self.shared.verify_counter(&state.file).await.map(drop)
    }

    /// Confirms the metadata, and records its present state. Call this before a clean stop.
    pub async fn advance_counter(&self) -> Result<(), Error> {
        self.shared.advance_counter().await
    }
}

/// The counter and the cluster record, as they were when both agreed with the file.
#[derive(Clone, Copy)]
struct VerifiedCounter {
    rebuilt_at_ms: u64,
    cluster_revision: i64,
    value: WitnessCounter,
    revision: i64,
}

impl SharedState {
    /// Requests an advance when another process asks for one.
    async fn follow_requests(&self) {
        let mut requests = self.client.watch_value::<()>(REQUEST_KEY.into());
        let mut last_request = None;
        while let Some(request) = requests.recv().await {
            if last_request.replace(request.clone()).is_some_and(|last| last != request) {
                tracing::info!("an owner asked for a witness advance");
                self.advance_request.notify_one();
            }
        }
    }

    /// Takes part in each round. The last one before the node's start may be unfinished too.
    async fn follow_rounds(&self) {
        let mut rounds = self.client.watch_value::<u64>(ROUND_KEY.into());
        let (mut recorded_round, mut is_first) = (None, true);
        while let Some(mut round) = rounds.recv().await {
            while let Ok(later_round) = rounds.try_recv() {
                round = later_round;
            }
            // After a power cut, every node would otherwise repeat a finished round.
            if std::mem::take(&mut is_first)
                && let (Some(stored), Ok(advanced)) = (&round, self.ensure_advance().await)
                && advanced.value.durable_revision > stored.revision
            {
                recorded_round.clone_from(&round);
            }
            let mut pause = MIN_PAUSE;
            while round != recorded_round && self.record_round().await.is_err() {
                sleep(add_jitter(pause)).await;
                pause = MAX_PAUSE.min(2 * pause);
                self.client.wait_while_renewals_fail().await;
            }
            recorded_round = round;
        }
    }

    /// Advances the counter after each etcd restart and rebuild, without the pause between
    /// advances: owners wait for that.
    async fn follow_etcd_restarts(&self) {
        let mut continuity = self.client.cluster_monitor.continuity.subscribe();
        loop {
            let is_known = continuity.borrow_and_update().is_some();
            if is_known && self.ensure_advance().await.is_err() {
                self.advance_request.notify_one();
            }
            if continuity.changed().await.is_err() {
                return;
            }
        }
    }

    /// Requests one advance at the start of a series of creations, and one at its end.
    async fn follow_creations(&self) {
        loop {
            self.replica_creation.notified().await;
            self.advance_request.notify_one();
            let mut has_later_replicas = false;
            while timeout(CREATION_QUIET_PERIOD, self.replica_creation.notified()).await.is_ok() {
                has_later_replicas = true;
            }
            if has_later_replicas {
                self.advance_request.notify_one();
            }
        }
    }

    async fn run_advances(&self) {
        let mut pause = MIN_PAUSE;
        let mut result = self.ensure_advance().await.map(drop);
        loop {
            let interval = match result {
                Ok(()) => ADVANCE_INTERVAL,
                Err(error @ Error::WitnessFile { .. }) => {
                    tracing::warn!(%error);
                    ADVANCE_INTERVAL
                }
                Err(_) => Duration::ZERO,
            };
            sleep(add_jitter(pause)).await;
            let pause_end = Instant::now();
            let _ = timeout(add_jitter(interval), self.advance_request.notified()).await;
            pause = if pause_end.elapsed() < pause { MAX_PAUSE.min(2 * pause) } else { MIN_PAUSE };
            self.client.wait_while_renewals_fail().await;
            result = self.advance_counter().await;
        }
    }

    fn format_counter_key(&self) -> String {
        format_key(TABLE, &self.node)
    }

    async fn verify_counter(&self, file: &WitnessFile) -> Result<VerifiedCounter, Error> {
        let key = self.format_counter_key();
        let stored = self.client.read_value::<StoredCounter>(&key).await?;
        let (stored, revision): (WitnessCounter, _) =
            stored.map(|it| (it.value.into(), it.revision)).unwrap_or_default();
        let add_evidence = |record: &mut ClusterRecord| {
            if (record.rebuilt_at_ms, stored.counter) < (file.rebuilt_at_ms, file.counter) {
                record.mark_outdated(format!("node {} has seen a later state of it", self.node));
            }
        };
        let cluster = self.client.update_cluster_record(add_evidence).await?;
        let _ = self.first_check.set(());
        let cluster = require_trusted(cluster)?;
        let continuity =
            cluster.value.get_continuity().expect("an updated, unmarked record has a history");
        // A crash between the two writes of an advance leaves the file one behind.
        let is_file_lost = stored.counter > file.counter + u64::from(file.counter > 0);
        let value = WitnessCounter {
            counter: stored.counter.max(file.counter),
            checked_etcd_restart_id: Some(continuity.etcd_restart_id),
            is_blank: (is_file_lost || stored.is_blank)
                && continuity.witness_check != WitnessCheck::Complete,
            durable_revision: stored.durable_revision,
        };
        let rebuilt_at_ms = cluster.value.rebuilt_at_ms;
        Ok(VerifiedCounter { rebuilt_at_ms, cluster_revision: cluster.revision, value, revision })
    }

    /// Writes `verified.value`. Returns `None` if the counter or the cluster record has changed.
    async fn swap_counter(
        &self,
        verified: VerifiedCounter,
    ) -> Result<Option<VerifiedCounter>, Error> {
        let key = self.format_counter_key();
        let conditions = vec![
            Compare::new(&key, verified.revision),
            Compare::new(CLUSTER_KEY, verified.cluster_revision),
        ];
        let value = StoredCounter::Current(verified.value);
        Ok(match self.client.put_value(&key, &value, 0, conditions).await? {
            WriteOutcome::Written { revision } => Some(VerifiedCounter { revision, ..verified }),
            WriteOutcome::Conflict(_) => None,
        })
    }

    async fn advance_counter(&self) -> Result<(), Error> {
        self.advance_locked_counter(&mut *self.state.lock().await).await.map(drop)
    }

    /// Advances the counter, unless that has been done since the start and the last etcd restart.
    async fn ensure_advance(&self) -> Result<VerifiedCounter, Error> {
        let mut state = self.state.lock().await;
        match state.last_advance.filter(|it| self.is_from_last_etcd_restart(it)) {
            Some(advanced) => Ok(advanced),
            None => self.advance_locked_counter(&mut state).await,
        }
    }

    /// Two restores of one backup may store their etcd restarts at the same revision, which a swap
    /// cannot detect.
    fn is_from_last_etcd_restart(&self, verified: &VerifiedCounter) -> bool {
        self.client.cluster_monitor.continuity.borrow().is_some_and(|latest| {
            verified.value.checked_etcd_restart_id == Some(latest.etcd_restart_id)
                && verified.rebuilt_at_ms == latest.terms.last.rebuilt_at_ms
        })
    }

    /// Costs one request unless etcd has changed, because every node of the fleet repeats it.
    async fn advance_locked_counter(
        &self,
        state: &mut CounterState,
    ) -> Result<VerifiedCounter, Error> {
        let mut cached = state.last_advance.take().filter(|it| self.is_from_last_etcd_restart(it));
        for _ in 0..MAX_ADVANCE_ATTEMPTS {
            let mut verified = match cached.take() {
                Some(verified) => verified,
                None => self.verify_counter(&state.file).await?,
            };
            verified.value.counter += 1;
            let Some(advanced) = self.swap_counter(verified).await? else { continue };
            let (rebuilt_at_ms, counter) = (advanced.rebuilt_at_ms, advanced.value.counter);
            let file = WitnessFile { format_version: FORMAT_VERSION, rebuilt_at_ms, counter };
            *state = CounterState { file, last_advance: Some(advanced) };
            return self.store_file(file).await.map(|()| advanced);
        }
        Err(self.create_conflict_error())
    }

    /// Advances the counter, and then reports that it is durable.
    async fn record_round(&self) -> Result<(), Error> {
        let mut state = self.state.lock().await;
        let mut advanced = self.advance_locked_counter(&mut state).await?;
        advanced.value.durable_revision = advanced.revision;
        state.last_advance = self.swap_counter(advanced).await?;
        state.last_advance.map(drop).ok_or_else(|| self.create_conflict_error())
    }

    async fn store_file(&self, file: WitnessFile) -> Result<(), Error> {
        let data_dir = self.data_dir.clone();
        let store_file = move || {
            let path = (*data_dir).as_ref().join(FILE_NAME);
            replace_preallocated_file(&path, &serde_json::to_vec(&file)?, FILE_CAPACITY_BYTES)
        };
        let result = tokio::task::spawn_blocking(store_file).await;
        let result = result.unwrap_or_else(|error| Err(error.into()));
        result.map_err(|error| Error::from_witness_file(Path::new(FILE_NAME), error))
    }

    fn create_conflict_error(&self) -> Error {
        let key = self.format_counter_key();
        Error::Rejected(format!("{key} or {CLUSTER_KEY} changed concurrently"))
    }
}

fn read_file(path: &Path) -> Result<WitnessFile, Error> {
    match fs::read(path) {
        Ok(bytes) => serde_json::from_slice(&bytes)
            .map_err(|e| Error::from_witness_file(Path::new(FILE_NAME), e)),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(WitnessFile::default()),
        Err(error) => Err(Error::from_witness_file(Path::new(FILE_NAME), error)),
    }
}
