//! The `MapCache` that all snapshot readers of a process share.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    time::Duration,
};

use mirrorvol_core::snapshot::{CacheKey, MapCache};
use parking_lot::{Mutex, MutexGuard};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

/// The load may be paced, or wait for a silent node, while the waiting read would not.
const MAX_LOAD_WAIT: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct SnapshotCache {
    entries: Mutex<MapCache>,
    loads: Mutex<BTreeMap<CacheKey, CancellationToken>>,
}

/// The right to load one entry. Its end wakes the readers that wait for that entry.
pub struct LoadGuard<'a> {
    cache: &'a SnapshotCache,
    key: CacheKey,
}

impl Drop for LoadGuard<'_> {
    fn drop(&mut self) {
        let end = self.cache.loads.lock().remove(&self.key);
        end.inspect(|end| end.cancel());
    }
}

impl SnapshotCache {
    pub fn lock_entries(&self) -> MutexGuard<'_, MapCache> {
        self.entries.lock()
    }

    /// Returns `None` after another reader's load of `key` has ended, with or without a result, or
    /// after `MAX_LOAD_WAIT`.
    pub async fn begin_load(&self, key: CacheKey) -> Option<LoadGuard<'_>> {
        let end = match self.loads.lock().entry(key) {
            Entry::Occupied(entry) => entry.get().clone(),
            Entry::Vacant(entry) => {
                entry.insert(CancellationToken::new());
                return Some(LoadGuard { cache: self, key });
            }
        };
        _ = timeout(MAX_LOAD_WAIT, end.cancelled()).await;
        None
    }
}
