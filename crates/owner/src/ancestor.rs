//! One snapshot in the chain of a clone's parents: its record, and the readers of its own blocks.
//!
//! An ancestor holds no reference to the next one, so no call and no drop recurses along a chain.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use mirrorvol_core::{
    clones::{CloneParent, ParentError},
    record::VolumeRecord,
    snapshot::{ReadPriority, Snapshot, SnapshotReadError},
};
use mirrorvol_metadata::Client;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::{OwnerPool, SnapshotReader, record_lookup::find_record};

const RETRY_DELAY: Duration = Duration::from_millis(200);
/// The least time between two searches for the record.
const OPEN_INTERVAL: Duration = Duration::from_secs(1);
/// A copy reports its error after this long, and then tries again by itself.
pub const COPY_RETRY_DURATION: Duration = Duration::from_secs(3);

/// The result of one search for the record.
struct Readers {
    snapshot: Snapshot,
    foreground: Arc<SnapshotReader>,
    background: Arc<SnapshotReader>,
    _watch: AbortOnDropHandle<()>,
}

impl Readers {
    fn get_reader(&self, priority: ReadPriority) -> &Arc<SnapshotReader> {
        match priority {
            ReadPriority::Foreground => &self.foreground,
            ReadPriority::Background => &self.background,
        }
    }
}

#[derive(Clone)]
enum OpenError {
    /// etcd shows that the snapshot is gone.
    Lost,
    Unknown(String),
}

type OpenResult = Result<Arc<Readers>, OpenError>;

pub struct Ancestor {
    pool: OwnerPool,
    source: CloneParent,
    /// Set once a record has shown the volume as a clone.
    parent: OnceLock<CloneParent>,
    /// The latest result of `open_readers`, and its time.
    opened: tokio::sync::Mutex<Option<(OpenResult, Instant)>>,
}

impl Ancestor {
    pub fn new(pool: OwnerPool, source: CloneParent) -> Self {
        Self { pool, source, parent: OnceLock::new(), opened: Default::default() }
    }

    /// Reads the record and the addresses of its nodes, so that queries need no etcd afterwards.
    /// Returns whether the volume needs its own parent.
    pub async fn prepare_queries(&self) -> bool {
        loop {
            match self.get_readers(false).await {
                Err(OpenError::Unknown(_)) => sleep(OPEN_INTERVAL).await,
                result => return result.is_ok_and(|it| it.foreground.needs_parent()),
            }
        }
    }

    /// Requires that a query has returned unset blocks, or that `prepare_queries` has returned true.
    pub fn get_parent(&self) -> &CloneParent {
        self.parent.get().expect("only a clone has unset blocks")
    }

    /// See `SnapshotReader::adopt_flat_record`.
    pub async fn adopt_flat_record(&self, priority: ReadPriority) -> Option<bool> {
        self.get_readers(false).await.ok()?.get_reader(priority).adopt_flat_record().await
    }

    /// Fails with `Corrupt` or `Parent`.
    pub async fn run_query<T, F: Future<Output = Result<T, SnapshotReadError>>>(
        &self,
        priority: ReadPriority,
        query: impl Fn(Arc<SnapshotReader>, Snapshot) -> F,
    ) -> Result<T, SnapshotReadError> {
        let (deadline, mut has_failed) =
            (Instant::now() + self.get_retry_duration(priority), false);
        loop {
            let cause = match self.get_readers(has_failed).await {
                Ok(it) => match query(it.get_reader(priority).clone(), it.snapshot.clone()).await {
                    result @ (Ok(_) | Err(SnapshotReadError::Corrupt { .. })) => return result,
                    Err(error) => error.to_string(),
                },
                Err(OpenError::Lost) => {
                    return Err(ParentError::Lost(self.source.to_string()).into());
                }
                Err(OpenError::Unknown(cause)) => cause,
            };
            if Instant::now() >= deadline {
                return Err(ParentError::Unavailable(format!("{}: {cause}", self.source)).into());
            }
            has_failed = true;
            sleep(RETRY_DELAY).await;
        }
    }

    fn get_retry_duration(&self, priority: ReadPriority) -> Duration {
        match priority {
            ReadPriority::Foreground => self.pool.get_process().config.io_timeout,
            ReadPriority::Background => COPY_RETRY_DURATION,
        }
    }

    /// With `has_failed` it searches for the record again, and keeps the readers if etcd cannot tell.
    async fn get_readers(&self, has_failed: bool) -> OpenResult {
        let mut opened = self.opened.lock().await;
        if let Some((result, time)) = &*opened
            && (time.elapsed() < OPEN_INTERVAL || (result.is_ok() && !has_failed))
        {
            return result.clone();
        }
        let result = match (self.open_readers().await, opened.as_ref()) {
            (Err(OpenError::Unknown(_)), Some((Ok(former), _))) => Ok(former.clone()),
            (result, _) => result,
        };
        opened.insert((result, Instant::now())).0.clone()
    }

    async fn open_readers(&self) -> OpenResult {
        let (metadata, source) = (&self.pool.get_process().metadata, &self.source);
        let is_intact = |record: &VolumeRecord| !source.is_lost(record);
        let record = find_record(metadata, &source.volume_name, source.volume_id, is_intact).await;
        let record = record.map_err(|error| OpenError::Unknown(error.to_string()))?;
        let record = record.filter(is_intact).ok_or(OpenError::Lost)?;
        let unlisted = || OpenError::Unknown("its volume's snapshots are not listed yet".into());
        let snapshot = source.find_snapshot(&record).ok_or_else(unlisted)?.clone();
        record.clone_state.iter().for_each(|state| _ = self.parent.set(state.parent.clone()));
        let [foreground, background] =
            [ReadPriority::Foreground, ReadPriority::Background].map(|priority| {
                let (pool, duration) = (self.pool.clone(), self.get_retry_duration(priority));
                let reader =
                    SnapshotReader::for_own_blocks(pool, record.clone(), duration, priority);
                reader.store_watched_record(record.clone());
                Arc::new(reader)
            });
        let readers = [foreground.clone(), background.clone()];
        let watch = tokio::spawn(follow_record(metadata.clone(), record, readers));
        Ok(Arc::new(Readers {
            snapshot,
            foreground,
            background,
            _watch: AbortOnDropHandle::new(watch),
        }))
    }
}

/// Passes each version of `record` to `readers`, also after a rename.
async fn follow_record(metadata: Client, record: VolumeRecord, readers: [Arc<SnapshotReader>; 2]) {
    let (mut name, id) = (record.name, record.volume.id);
    let mut watch = metadata.watch_entry::<VolumeRecord>(&name);
    while let Some(entry) = watch.recv().await {
        if let Some(stored) = entry.filter(|it| it.value.volume.id == id) {
            readers.iter().for_each(|it| it.store_watched_record(stored.value.clone()));
            continue;
        }
        let found = loop {
            match find_record(&metadata, &name, id, |_| true).await {
                Ok(found) => break found,
                Err(_) => sleep(OPEN_INTERVAL).await,
            }
        };
        if let Some(renamed) = found.filter(|it| it.name != name) {
            name = renamed.name;
            watch = metadata.watch_entry::<VolumeRecord>(&name);
        }
    }
}
