//! Reads a clone's parent. The clones of one snapshot share a reader on each shard, and `ParentCache`.

use std::{
    collections::HashMap,
    ops::Range,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use futures_util::{
    FutureExt, TryFutureExt,
    future::{BoxFuture, try_join_all},
};
use mirrorvol_core::{
    bitmap::BlockSet,
    block::{BLOCK_BYTES, BLOCK_LENGTH, Extent, MAX_MESSAGE_BLOCKS},
    clones::{CloneParent, ParentError, ParentPriority, ParentQuery, ParentReply},
    id::{SnapshotId, VolumeId},
    record::VolumeRecord,
    snapshot::{ReadPriority, Snapshot, SnapshotReadError},
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    OwnerPool, SnapshotReader,
    parent_cache::{CacheKey, GUEST_UNIT_BLOCKS},
};

const RETRY_DELAY: Duration = Duration::from_millis(200);
/// The least time between two searches for the parent's record.
const OPEN_INTERVAL: Duration = Duration::from_secs(1);
/// A copy reports its error after this long, and then tries again by itself.
const COPY_RETRY_DURATION: Duration = Duration::from_secs(3);

pub type ParentReaders = Mutex<HashMap<(VolumeId, SnapshotId), Weak<ParentReader>>>;

/// The readers of one version of the parent's name.
struct OpenParent {
    snapshot: Snapshot,
    foreground: Arc<SnapshotReader>,
    background: Arc<SnapshotReader>,
    _watch: AbortOnDropHandle<()>,
}

#[derive(Clone)]
enum OpenError {
    /// etcd shows that the snapshot is gone.
    Lost,
    Unknown(String),
}

type OpenResult = Result<Arc<OpenParent>, OpenError>;

pub struct ParentReader {
    pool: OwnerPool,
    parent: CloneParent,
    /// The latest result of `open_parent`, and its time.
    opened: tokio::sync::Mutex<Option<(OpenResult, Instant)>>,
}

impl OwnerPool {
    pub fn get_parent_reader(&self, parent: &CloneParent) -> Arc<ParentReader> {
        let (mut readers, key) =
            (self.get_parent_readers().lock(), (parent.volume_id, parent.snapshot_id));
        readers.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let (pool, parent) = (self.clone(), parent.clone());
            let reader = Arc::new(ParentReader { pool, parent, opened: Default::default() });
            readers.retain(|_, reader| reader.strong_count() > 0);
            readers.insert(key, Arc::downgrade(&reader));
            reader
        })
    }
}

impl ParentReader {
    /// Reads the parent's record and the addresses of its nodes, so that reads need no etcd afterwards.
    pub async fn prepare_reads(&self) {
        while let Err(OpenError::Unknown(_)) = self.get_open_parent(false).await {
            sleep(OPEN_INTERVAL).await;
        }
    }

    pub async fn answer_query(&self, query: ParentQuery) -> Result<ParentReply, ParentError> {
        match query {
            ParentQuery::Read(extent, priority) => {
                self.read_cached(extent, priority).await.map(ParentReply::Data)
            }
            ParentQuery::FindData(blocks) => {
                let (scans, key) =
                    (&self.pool.get_process().parent_cache.scans, self.get_key(blocks.start));
                let scan =
                    async { self.find_data(blocks, ReadPriority::Foreground).await.map(Arc::new) };
                let found = self.limit_duration(scans.get_or_insert_async(&key, scan)).await?;
                Ok(ParentReply::Blocks(BlockSet::clone(&found)))
            }
        }
    }

    /// The readers that wait for a failing load would otherwise repeat it one after another.
    async fn limit_duration<T>(
        &self,
        load: impl Future<Output = Result<T, ParentError>>,
    ) -> Result<T, ParentError> {
        let duration = self.pool.get_process().config.io_timeout.max(COPY_RETRY_DURATION) * 2;
        let message = || format!("{} gave no answer within {duration:?}", self.parent);
        timeout(duration, load).await.map_err(|_| ParentError::Unavailable(message()))?
    }

    fn get_key(&self, block: u64) -> CacheKey {
        (self.parent.volume_id, self.parent.snapshot_id, block)
    }

    async fn read_cached(
        &self,
        extent: Extent,
        priority: ParentPriority,
    ) -> Result<Bytes, ParentError> {
        let cache = &self.pool.get_process().parent_cache;
        let (units, unit_blocks, read_priority) = match priority {
            ParentPriority::Foreground => {
                (&cache.guest_blocks, GUEST_UNIT_BLOCKS, ReadPriority::Foreground)
            }
            _ => (&cache.copy_blocks, MAX_MESSAGE_BLOCKS, ReadPriority::Background),
        };
        if priority == ParentPriority::Copy {
            let rate = self.pool.get_process().config.clones.copy_bytes_per_second;
            cache.wait_for_copy_rate(extent.block_count * BLOCK_LENGTH, rate).await;
        }
        let read_unit = |index: u64| async move {
            let start = index * unit_blocks;
            let unit = start..self.parent.get_layout().block_count.min(start + unit_blocks);
            let blocks = unit.start.max(extent.first_block)..unit.end.min(extent.get_end());
            let load = async {
                // The reply's buffer can be much larger than the unit.
                let data = self.read_extent(Extent::from_range(unit), read_priority).await?;
                Ok(Bytes::copy_from_slice(&data))
            };
            let to_index = |block: u64| (block - start) as usize * BLOCK_BYTES;
            match units.get_or_insert_async(&self.get_key(start), load).await {
                Ok(data) => Ok(data.slice(to_index(blocks.start)..to_index(blocks.end))),
                // The corrupt block may be another one of the unit.
                Err(ParentError::Corrupt) => {
                    self.read_extent(Extent::from_range(blocks), read_priority).await
                }
                Err(error) => Err(error),
            }
        };
        let indexes = extent.first_block / unit_blocks..extent.get_end().div_ceil(unit_blocks);
        let mut parts = self.limit_duration(try_join_all(indexes.map(read_unit))).await?;
        cache.served_bytes.inc_by(extent.block_count * BLOCK_LENGTH);
        Ok(if parts.len() == 1 { parts.remove(0) } else { parts.concat().into() })
    }

    /// Bypasses the cache. The future is boxed because the parent may be a snapshot of a clone too.
    pub fn read_extent(
        &self,
        extent: Extent,
        priority: ReadPriority,
    ) -> BoxFuture<'_, Result<Bytes, ParentError>> {
        let read = self.run_query(priority, move |reader, snapshot| async move {
            reader.read_extents(&snapshot, &[extent]).await
        });
        let fetched_bytes = &self.pool.get_process().parent_cache.fetched_bytes;
        read.inspect_ok(|data| _ = fetched_bytes.inc_by(data.len() as u64)).boxed()
    }

    /// Returns a superset of those of `blocks` that are not zero. It bypasses the cache.
    pub fn find_data(
        &self,
        blocks: Range<u64>,
        priority: ReadPriority,
    ) -> BoxFuture<'_, Result<BlockSet, ParentError>> {
        let scan = self.run_query(priority, move |reader, snapshot| {
            let blocks = blocks.clone();
            async move { reader.find_data(&snapshot, blocks).await }
        });
        scan.boxed()
    }

    /// A reader finds no record after a rename, and none with the snapshot for a while after a loss of
    /// etcd. Only `open_parent` tells those from a deletion.
    async fn run_query<T, F: Future<Output = Result<T, SnapshotReadError>>>(
        &self,
        priority: ReadPriority,
        query: impl Fn(Arc<SnapshotReader>, Snapshot) -> F,
    ) -> Result<T, ParentError> {
        let (deadline, mut has_failed) =
            (Instant::now() + self.get_retry_duration(priority), false);
        loop {
            let cause = match self.get_open_parent(has_failed).await {
                Ok(open) => {
                    let reader = match priority {
                        ReadPriority::Foreground => open.foreground.clone(),
                        ReadPriority::Background => open.background.clone(),
                    };
                    match query(reader, open.snapshot.clone()).await {
                        Ok(output) => return Ok(output),
                        Err(SnapshotReadError::Corrupt { .. }) => return Err(ParentError::Corrupt),
                        Err(SnapshotReadError::Parent(error)) => return Err(error),
                        Err(error) => error.to_string(),
                    }
                }
                Err(OpenError::Lost) => {
                    let message = format!("{} is missing or damaged", self.parent);
                    return Err(ParentError::Unavailable(message));
                }
                Err(OpenError::Unknown(cause)) => cause,
            };
            if Instant::now() >= deadline {
                return Err(ParentError::Unavailable(format!("{}: {cause}", self.parent)));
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
    async fn get_open_parent(&self, has_failed: bool) -> OpenResult {
        let mut opened = self.opened.lock().await;
        if let Some((result, time)) = &*opened
            && (time.elapsed() < OPEN_INTERVAL || (result.is_ok() && !has_failed))
        {
            return result.clone();
        }
        let result = match (self.open_parent().await, opened.as_ref()) {
            (Err(OpenError::Unknown(_)), Some((Ok(former), _))) => Ok(former.clone()),
            (result, _) => result,
        };
        opened.insert((result, Instant::now())).0.clone()
    }

    async fn find_record(&self) -> Result<Option<VolumeRecord>, mirrorvol_metadata::Error> {
        let (metadata, id) = (&self.pool.get_process().metadata, self.parent.volume_id);
        let stored = metadata.read_record(&self.parent.volume_name).await?;
        if let Some(stored) = stored.filter(|stored| stored.record.volume.id == id) {
            return Ok(Some(stored.record));
        }
        // A rebuild rewrites the records before it clears the cluster's mark.
        metadata.check_cluster().await?;
        let records = metadata.list_entries::<VolumeRecord>().await?.into_iter();
        Ok(records.map(|stored| stored.value).find(|record| record.volume.id == id))
    }

    async fn open_parent(&self) -> OpenResult {
        let record = self.find_record().await.map_err(|it| OpenError::Unknown(it.to_string()))?;
        let record = record.filter(|it| !self.parent.is_lost(it)).ok_or(OpenError::Lost)?;
        let unlisted = || OpenError::Unknown("its volume's snapshots are not listed yet".into());
        let snapshot = self.parent.find_snapshot(&record).ok_or_else(unlisted)?.clone();
        let [foreground, background] =
            [ReadPriority::Foreground, ReadPriority::Background].map(|it| {
                let reader = SnapshotReader::new(
                    self.pool.clone(),
                    record.clone(),
                    self.get_retry_duration(it),
                );
                reader.store_watched_record(record.clone());
                Arc::new(reader.with_priority(it))
            });
        let mut watch = self.pool.get_process().metadata.watch_entry::<VolumeRecord>(&record.name);
        let readers = [foreground.clone(), background.clone()];
        let watch_record = async move {
            while let Some(entry) = watch.recv().await {
                if let Some(stored) = entry.filter(|it| it.value.volume.id == record.volume.id) {
                    readers.iter().for_each(|it| it.store_watched_record(stored.value.clone()));
                }
            }
        };
        let _watch = AbortOnDropHandle::new(tokio::spawn(watch_record));
        Ok(Arc::new(OpenParent { snapshot, foreground, background, _watch }))
    }
}
