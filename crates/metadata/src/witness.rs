//! A counter with which a node detects that etcd lost writes, also across restarts.
//!
//! The node increments its counter in etcd first and in its data directory second. So the value in
//! etcd is never lower than the value in the file, unless etcd was rolled back. No other process
//! writes the counter, so later activity cannot hide a rollback.

use std::{
    collections::HashMap,
    fs::{self, File},
    io::{self, ErrorKind, Write},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use mirrorvol_core::{continuity::Term, id::Name};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;
use tokio::{
    sync::{Mutex, Notify, SetOnce},
    time::{Instant, sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Client, Entry, Error, NodeRecord, WriteOutcome,
    cluster::{CLUSTER_KEY, ClusterRecord, require_trusted},
    entry::{encode_value, format_key, format_prefix},
    etcd::{
        add_jitter,
        messages::{Compare, RequestOp},
    },
};

const TABLE: &str = "witnesses";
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
    /// The term of the counter's first advance.
    #[serde(default)]
    first_term: Term,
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
    rack: Name,
    path: PathBuf,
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
    pub fn start(client: &Client, node: Name, rack: Name, data_dir: &Path) -> Self {
        let path = data_dir.join(FILE_NAME);
        let file = read_file(&path).unwrap_or_else(|error| {
            tracing::warn!(%error, "this node cannot attest to etcd's earlier state");
            WitnessFile::default()
        });
        let client = client.create_background_client();
        let state = Mutex::new(CounterState { file, last_advance: None });
        let shared = Arc::new(SharedState {
            client,
            node,
            rack,
            path,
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
    term: Term,
    cluster_revision: i64,
    counter: u64,
    revision: i64,
}

impl SharedState {
    /// Requests an advance when another process asks for one, and when a gap lacks attestations.
    async fn follow_requests(&self) {
        let mut requests = self.client.watch_value::<()>(REQUEST_KEY.into());
        let mut continuity = self.client.cluster_monitor.continuity.subscribe();
        let mut last_request = None;
        loop {
            let is_requested = tokio::select! {
                Some(request) = requests.recv() => {
                    let is_new = last_request.replace(request.clone()).is_some_and(|last| last != request);
                    if is_new {
                        tracing::info!("an owner asked for a witness advance");
                    }
                    is_new
                }
                _ = continuity.changed() => continuity.borrow().is_some_and(|it| it.needs_attestation()),
            };
            if is_requested {
                self.advance_request.notify_one();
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
            } else if file.counter > 0 {
                record.add_attestation(&self.rack, file.first_term);
            }
        };
        let cluster = self.client.update_cluster_record(add_evidence).await?;
        let _ = self.first_check.set(());
        let cluster = require_trusted(cluster)?;
        let continuity = cluster.value.get_continuity().expect("a trusted record has a history");
        Ok(VerifiedCounter {
            term: continuity.terms.last,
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
        let Some(VerifiedCounter { term, counter, .. }) = advanced else {
            let key = self.format_counter_key();
            return Err(Error::Rejected(format!("{key} or {CLUSTER_KEY} changed concurrently")));
        };
        let first_term = if state.file.counter == 0 { term } else { state.file.first_term };
        let file = WitnessFile {
            format_version: FORMAT_VERSION,
            rebuilt_at_ms: term.rebuilt_at_ms,
            counter,
            first_term,
        };
        *state = CounterState { file, last_advance: advanced };
        let path = self.path.clone();
        let result = tokio::task::spawn_blocking(move || write_file(&path, &file)).await;
        let result = result.unwrap_or_else(|error| Err(error.into()));
        result.map_err(|error| Error::from_witness_file(&self.path, error))?;
        if self.client.get_continuity().is_some_and(|it| it.needs_attestation()) {
            self.report_oldest_advance().await?;
        }
        Ok(())
    }

    /// Completes the attestation of a cluster in which all racks but one have lost their counters.
    async fn report_oldest_advance(&self) -> Result<(), Error> {
        let (counters, _) = self.client.list_prefix(&format_prefix(TABLE), true).await?;
        let revisions: HashMap<_, _> =
            counters.into_iter().map(|pair| (pair.key, pair.mod_revision)).collect();
        let get_revision = |node: NodeRecord| {
            revisions.get(&format_key(TABLE, node.get_name())).copied().unwrap_or(0)
        };
        let nodes =
            self.client.list_entries::<NodeRecord>().await?.into_iter().map(|stored| stored.value);
        let revision = nodes.filter(|node| !node.is_removed).map(get_revision).min().unwrap_or(0);
        self.client
            .update_cluster_record(|record| record.note_oldest_advance(revision))
            .await
            .map(drop)
    }
}

fn read_file(path: &Path) -> Result<WitnessFile, Error> {
    match fs::read(path) {
        Ok(bytes) => serde_json::from_slice(&bytes).map_err(|e| Error::from_witness_file(path, e)),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(WitnessFile::default()),
        Err(error) => Err(Error::from_witness_file(path, error)),
    }
}

fn write_file(path: &Path, contents: &WitnessFile) -> io::Result<()> {
    let directory = path.parent().ok_or(ErrorKind::InvalidInput)?;
    let mut temporary = NamedTempFile::new_in(directory)?;
    temporary.write_all(&serde_json::to_vec(contents)?)?;
    temporary.as_file().sync_all()?;
    temporary.persist(path)?;
    File::open(directory)?.sync_all()
}
