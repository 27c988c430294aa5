//! What all clones of one process share of their parents: recent blocks, scans and the copy's budget.
//!
//! A snapshot never changes and its id is never reused, so no entry needs invalidation.

use std::{num::NonZeroU64, sync::Arc, time::Duration};

use bytes::Bytes;
use mirrorvol_core::{
    bitmap::BlockSet,
    id::{SnapshotId, VolumeId},
};
use parking_lot::Mutex;
use prometheus_client::{metrics::counter::Counter, registry::Registry};
use quick_cache::{Weighter, sync::Cache};
use tokio::time::{Instant, sleep_until};

/// The unit in which guests' reads are fetched and cached.
pub const GUEST_UNIT_BLOCKS: u64 = 16;
const GUEST_CACHE_BYTES: u64 = 128 << 20;
const COPY_CACHE_BYTES: u64 = 32 << 20;
const SCAN_CACHE_BYTES: u64 = 16 << 20;
const MAX_COPY_CREDIT: Duration = Duration::from_millis(10);

/// A snapshot and the first block of an entry.
pub type CacheKey = (VolumeId, SnapshotId, u64);

#[derive(Clone)]
pub struct ByteWeighter;

impl Weighter<CacheKey, Bytes> for ByteWeighter {
    fn weight(&self, _: &CacheKey, data: &Bytes) -> u64 {
        data.len() as u64
    }
}

impl Weighter<CacheKey, Arc<BlockSet>> for ByteWeighter {
    fn weight(&self, _: &CacheKey, blocks: &Arc<BlockSet>) -> u64 {
        blocks.get_encoded_bytes() as u64 + 256
    }
}

pub struct ParentCache {
    pub guest_blocks: Cache<CacheKey, Bytes, ByteWeighter>,
    /// Apart from `guest_blocks`, so that a copy evicts nothing there and no guest waits for its reads.
    pub copy_blocks: Cache<CacheKey, Bytes, ByteWeighter>,
    pub scans: Cache<CacheKey, Arc<BlockSet>, ByteWeighter>,
    pub served_bytes: Counter,
    pub fetched_bytes: Counter,
    /// When the granted bytes of the paced copies are due.
    copy_end_time: Mutex<Instant>,
}

impl ParentCache {
    pub fn new(registry: &mut Registry) -> Self {
        let (served_bytes, fetched_bytes): (Counter, Counter) = Default::default();
        registry.register(
            "clone_parent_served_bytes",
            "Bytes of parent snapshots that clones have read, for guests or for their copy",
            served_bytes.clone(),
        );
        registry.register(
            "clone_parent_fetched_bytes",
            "Bytes of parent snapshots that were read from nodes, because the cache lacked them",
            fetched_bytes.clone(),
        );
        Self {
            guest_blocks: Cache::with_weighter(2048, GUEST_CACHE_BYTES, ByteWeighter),
            copy_blocks: Cache::with_weighter(128, COPY_CACHE_BYTES, ByteWeighter),
            scans: Cache::with_weighter(128, SCAN_CACHE_BYTES, ByteWeighter),
            served_bytes,
            fetched_bytes,
            copy_end_time: Mutex::new(Instant::now()),
        }
    }

    /// Waits until the paced copies may write `length_bytes` more.
    pub async fn wait_for_copy_rate(&self, length_bytes: u64, bytes_per_second: NonZeroU64) {
        let duration = Duration::from_secs_f64(length_bytes as f64 / bytes_per_second.get() as f64);
        let end_time = {
            let (mut end_time, now) = (self.copy_end_time.lock(), Instant::now());
            // Otherwise the time between two reads of one clone would count for nothing.
            *end_time = now.checked_sub(MAX_COPY_CREDIT).unwrap_or(now).max(*end_time) + duration;
            *end_time
        };
        sleep_until(end_time).await;
    }
}
