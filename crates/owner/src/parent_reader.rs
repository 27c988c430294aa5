//! Reads a clone's parent. The clones of one snapshot share a reader on each shard, and `ParentCache`.
//!
//! The parent may be a snapshot of a clone too. A query then walks the chain of ancestors in a loop.

use std::{
    collections::HashMap,
    ops::Range,
    sync::{Arc, Weak},
};

use bytes::Bytes;
use futures_util::future::try_join_all;
use mirrorvol_core::{
    bitmap::BlockSet,
    block::{BLOCK_BYTES, BLOCK_LENGTH, Extent, MAX_MESSAGE_BLOCKS},
    clones::{
        CloneParent, ParentError, ParentPriority, ParentQuery, ParentReply, copy_blocks,
        list_parent_runs,
    },
    id::{SnapshotId, VolumeId},
    snapshot::{ReadPriority, SnapshotReadError},
};
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::{
    OwnerPool,
    ancestor::{Ancestor, COPY_RETRY_DURATION},
    parent_cache::{CacheKey, GUEST_UNIT_BLOCKS},
    snapshot_reader::CorruptionPolicy,
};

type SharedValues<T> = Mutex<HashMap<(VolumeId, SnapshotId), Weak<T>>>;

#[derive(Default)]
pub struct ParentReaders {
    readers: SharedValues<ParentReader>,
    ancestors: SharedValues<Ancestor>,
}

fn get_or_create_shared<T>(
    values: &SharedValues<T>,
    parent: &CloneParent,
    create_value: impl FnOnce() -> T,
) -> Arc<T> {
    let (mut values, key) = (values.lock(), (parent.volume_id, parent.snapshot_id));
    values.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
        let value = Arc::new(create_value());
        values.retain(|_, value| value.strong_count() > 0);
        values.insert(key, Arc::downgrade(&value));
        value
    })
}

/// `error` is that of `Ancestor::run_query`.
fn convert_error(error: SnapshotReadError) -> ParentError {
    match error {
        SnapshotReadError::Corrupt { .. } => ParentError::Corrupt,
        SnapshotReadError::Parent(error) => error,
        error => ParentError::Unavailable(error.to_string()),
    }
}

pub struct ParentReader {
    pool: OwnerPool,
    parent: CloneParent,
    /// The parent, its parent and so on, as far as a query has needed them.
    ancestors: Mutex<Vec<Arc<Ancestor>>>,
}

impl OwnerPool {
    pub fn get_parent_reader(&self, parent: &CloneParent) -> Arc<ParentReader> {
        get_or_create_shared(&self.get_parent_readers().readers, parent, || ParentReader {
            pool: self.clone(),
            parent: parent.clone(),
            ancestors: Mutex::default(),
        })
    }
}

impl ParentReader {
    /// Requires that the ancestor at `depth - 1` has a parent.
    fn get_ancestor(&self, depth: usize) -> Arc<Ancestor> {
        let mut ancestors = self.ancestors.lock();
        if depth == ancestors.len() {
            let source = ancestors.last().map_or(&self.parent, |it| it.get_parent());
            let create_ancestor = || Ancestor::new(self.pool.clone(), source.clone());
            let shared = &self.pool.get_parent_readers().ancestors;
            let ancestor = get_or_create_shared(shared, source, create_ancestor);
            ancestors.push(ancestor);
        }
        ancestors[depth].clone()
    }

    /// Opens every ancestor that a read can need, so that reads need no etcd afterwards.
    pub async fn prepare_reads(&self) {
        let mut depth = 0;
        while self.get_ancestor(depth).prepare_queries().await {
            depth += 1;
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
                let (unit, policy) = (Vec::from_iter(unit), CorruptionPolicy::Fail);
                let data = self.read_blocks(&unit, read_priority, policy).await;
                // The reply's buffer can be much larger than the unit.
                Ok(Bytes::copy_from_slice(&data.map_err(convert_error)?))
            };
            let to_index = |block: u64| (block - start) as usize * BLOCK_BYTES;
            match units.get_or_insert_async(&self.get_key(start), load).await {
                Ok(data) => Ok(data.slice(to_index(blocks.start)..to_index(blocks.end))),
                // The corrupt block may be another one of the unit, or an absent replica may have it.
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

    /// Bypasses the cache.
    pub async fn read_extent(
        &self,
        extent: Extent,
        priority: ReadPriority,
    ) -> Result<Bytes, ParentError> {
        let blocks = Vec::from_iter(extent.to_range());
        let parts = blocks.chunk_by(|_, next| !next.is_multiple_of(MAX_MESSAGE_BLOCKS));
        let reads =
            Vec::from_iter(parts.map(|it| self.read_blocks(it, priority, CorruptionPolicy::Wait)));
        let mut parts = try_join_all(reads).await.map_err(convert_error)?;
        Ok(if parts.len() == 1 { parts.remove(0) } else { parts.concat().into() })
    }

    /// Bypasses the cache. `blocks` meet the conditions of `SnapshotRead::for_blocks`.
    pub(crate) async fn read_blocks(
        &self,
        blocks: &[u64],
        priority: ReadPriority,
        policy: CorruptionPolicy,
    ) -> Result<Bytes, SnapshotReadError> {
        let (mut data, mut depth, mut missing_blocks) = (Vec::new(), 0, blocks.to_vec());
        loop {
            let ancestor = self.get_ancestor(depth);
            let read = ancestor.run_query(priority, |reader, snapshot| {
                let blocks = missing_blocks.clone();
                async move { reader.read_own_blocks(&snapshot, blocks, policy).await }
            });
            let (part, unset_blocks) = match read.await {
                Ok(output) => output,
                Err(error) => {
                    self.find_flat_ancestor(depth, priority, error).await?;
                    (depth, missing_blocks) = (0, blocks.to_vec());
                    continue;
                }
            };
            let runs = list_parent_runs(&missing_blocks, &part, &unset_blocks);
            if depth == 0 {
                self.pool.get_process().parent_cache.fetched_bytes.inc_by(part.len() as u64);
                if runs.is_empty() {
                    return Ok(part);
                }
                data = part.to_vec();
            } else {
                replace_blocks(&mut data, blocks, &missing_blocks, &part);
                if runs.is_empty() {
                    return Ok(data.into());
                }
            }
            missing_blocks = runs.iter().flat_map(|run| run.1.to_range()).collect();
            depth += 1;
        }
    }

    /// Returns a superset of those of `blocks` that are not zero. It bypasses the cache.
    pub async fn find_data(
        &self,
        blocks: Range<u64>,
        priority: ReadPriority,
    ) -> Result<BlockSet, ParentError> {
        let mut all_blocks = BlockSet::default();
        all_blocks.insert_range(blocks);
        let (mut found, mut depth, mut unknown_blocks) =
            (BlockSet::default(), 0, all_blocks.clone());
        while let Some(bounds) = unknown_blocks.find_bounds() {
            let ancestor = self.get_ancestor(depth);
            let scan = ancestor.run_query(priority, |reader, snapshot| {
                let blocks = bounds.clone();
                async move { reader.find_own_data(&snapshot, blocks).await }
            });
            match scan.await {
                Ok((mut data_blocks, unset_blocks)) => {
                    data_blocks.retain_all(&unknown_blocks);
                    found.insert_all(&data_blocks);
                    unknown_blocks.retain_all(&unset_blocks);
                    depth += 1;
                }
                Err(error) => {
                    self.find_flat_ancestor(depth, priority, error).await.map_err(convert_error)?;
                    (depth, unknown_blocks) = (0, all_blocks.clone());
                }
            }
        }
        Ok(found)
    }

    /// Returns `error`, which is that of the ancestor at `depth`, unless a nearer one has become flat
    /// and so may have released it.
    async fn find_flat_ancestor(
        &self,
        depth: usize,
        priority: ReadPriority,
        error: SnapshotReadError,
    ) -> Result<(), SnapshotReadError> {
        let may_be_released = matches!(error, SnapshotReadError::Parent(_));
        for nearer_depth in (0..depth).rev().filter(|_| may_be_released) {
            match self.get_ancestor(nearer_depth).adopt_flat_record(priority).await {
                Some(true) => return Ok(()),
                Some(false) => {}
                None => break,
            }
        }
        Err(error)
    }
}

/// Replaces `new_blocks` by `new_data` in `data`, which has `blocks`. Both lists ascend.
pub fn replace_blocks(data: &mut [u8], blocks: &[u64], new_blocks: &[u64], new_data: &[u8]) {
    for (block, content) in new_blocks.iter().zip(new_data.chunks_exact(BLOCK_BYTES)) {
        copy_blocks(data, blocks.partition_point(|it| it < block) as u64, content);
    }
}
