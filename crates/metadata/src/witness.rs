//! A counter with which a node detects that etcd lost writes, also across restarts.
//!
//! The node increments its counter in etcd first and in its data directory second. So the value in
//! etcd is never lower than the value in the file, unless etcd was rolled back. No other process
//! writes the counter, so later activity cannot hide a rollback.

use std::{fs, io::ErrorKind, path::Path, sync::Arc, time::Duration};

use mirrorvol_core::id::Name;
use mirrorvol_wire::durable_file::replace_file;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{Mutex, Notify, SetOnce},
    time::{Instant, sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Client, Error, WriteOutcome,
    cluster::{CLUSTER_KEY, ClusterRecord, require_trusted},
    entry::{encode_value, format_key},
    etcd::{
        add_jitter,
        messages::{Compare, RequestOp},
    },
};

pub(crate) const TABLE: &str = "witnesses";
const FILE_NAME: &str = "etcd-witness.json";
/// Every node advances its counter when this key changes.
const REQUEST_KEY: &str = "/mirrorvol/witness-request";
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

impl Client {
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
                    shared.follow_gaps(),
                    shared.follow_creations()
                )
            }
        });
        Self { shared, _task: AbortOnDropHandle::new(task) }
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
    counter: u64,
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

    /// Advances the counter after each gap, without the pause between advances: new owners wait for that.
    async fn follow_gaps(&self) {
        let mut continuity = self.client.cluster_monitor.continuity.subscribe();
        let mut gap_id = None;
        loop {
            let latest = *continuity.borrow_and_update();
            let is_due = latest.is_some_and(|latest| match gap_id.replace(latest.gap_id) {
                Some(previous_id) => previous_id != latest.gap_id,
                None => latest.has_unchecked_nodes,
            });
            if is_due && self.advance_counter().await.is_err() {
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
        loop {
            let interval = match self.advance_counter().await {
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
        }
    }

    fn format_counter_key(&self) -> String {
        format_key(TABLE, &self.node)
    }

    async fn verify_counter(&self, file: &WitnessFile) -> Result<VerifiedCounter, Error> {
        let stored = self.client.read_value::<u64>(&self.format_counter_key()).await?;
        let (counter, revision) = stored.map_or((0, 0), |stored| (stored.value, stored.revision));
        let add_evidence = |record: &mut ClusterRecord| {
            if (record.rebuilt_at_ms, counter) < (file.rebuilt_at_ms, file.counter) {
                record.mark_outdated(format!("node {} has seen a later state of it", self.node));
            }
        };
        let cluster = self.client.update_cluster_record(add_evidence).await?;
        let _ = self.first_check.set(());
        let cluster = require_trusted(cluster)?;
        Ok(VerifiedCounter {
            rebuilt_at_ms: cluster.value.rebuilt_at_ms,
            cluster_revision: cluster.revision,
            counter: counter.max(file.counter),
            revision,
        })
    }

    /// Returns `None` if the counter or the cluster record has changed since `verified`.
    async fn increment_counter(
        &self,
        verified: VerifiedCounter,
    ) -> Result<Option<VerifiedCounter>, Error> {
        let (key, counter) = (self.format_counter_key(), verified.counter + 1);
        let conditions = vec![
            Compare::new(&key, verified.revision),
            Compare::new(CLUSTER_KEY, verified.cluster_revision),
        ];
        Ok(match self.client.put_value(&key, &counter, 0, conditions).await? {
            WriteOutcome::Written { revision } => {
                Some(VerifiedCounter { counter, revision, ..verified })
            }
            WriteOutcome::Conflict(_) => None,
        })
    }

    /// Costs one request unless etcd has changed, because every node of the fleet repeats it.
    async fn advance_counter(&self) -> Result<(), Error> {
        let mut state = self.state.lock().await;
        let mut advanced = match state.last_advance.take() {
            Some(last_advance) => self.increment_counter(last_advance).await?,
            None => None,
        };
        if advanced.is_none() {
            advanced = self.increment_counter(self.verify_counter(&state.file).await?).await?;
        }
        let Some(VerifiedCounter { rebuilt_at_ms, counter, .. }) = advanced else {
            let key = self.format_counter_key();
            return Err(Error::Rejected(format!("{key} or {CLUSTER_KEY} changed concurrently")));
        };
        let file = WitnessFile { format_version: FORMAT_VERSION, rebuilt_at_ms, counter };
        *state = CounterState { file, last_advance: advanced };
        let data_dir = self.data_dir.clone();
        let store_file = move || {
            replace_file(&(*data_dir).as_ref().join(FILE_NAME), &serde_json::to_vec(&file)?)
        };
        let result = tokio::task::spawn_blocking(store_file).await;
        let result = result.unwrap_or_else(|error| Err(error.into()));
        result.map_err(|error| Error::from_witness_file(Path::new(FILE_NAME), error))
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
