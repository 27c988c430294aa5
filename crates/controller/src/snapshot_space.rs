//! Measures the space of snapshots on request, by counting the pool blocks in their maps.
//!
//! Only the newest snapshot's count changes with the volume's writes, so the others are cached.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
    time::Duration,
};

use futures_util::future::join_all;
use mirrorvol_core::{
    block::BLOCK_LENGTH,
    id::{SnapshotId, VolumeId},
    record::VolumeRecord,
    snapshot::{Snapshot, SnapshotScan},
};
use mirrorvol_owner::{OwnerPool, SnapshotReader};
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, watch},
    time::{Instant, timeout_at},
};

use crate::watcher::Watcher;

/// A request waits this long. A measurement that ends later serves a later request.
const WAIT_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_RUNNING_COUNT: usize = 16;
/// Bounds the memory, and the work that one request can queue.
const MAX_ENTRY_COUNT: usize = 1 << 18;
/// For a count that cannot change.
const FINAL_VALIDITY: Duration = Duration::from_secs(24 * 3600);
/// Any other result is reused only if it took this long, and then for `VALIDITY_FACTOR` times its duration.
const MIN_CACHED_DURATION: Duration = Duration::from_millis(250);
const VALIDITY_FACTOR: u32 = 20;

/// The maps between two snapshots. A running merge may still free some of their blocks.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Key {
    volume: VolumeId,
    snapshot: SnapshotId,
    next: Option<SnapshotId>,
    is_reclaiming: bool,
}

#[derive(Clone, Copy)]
struct Measurement {
    /// `None` if no replica could serve the maps.
    used_bytes: Option<u64>,
    end_time: Instant,
}

/// It has `None` while the measurement runs.
type Entry = watch::Receiver<Option<Measurement>>;

fn is_valid(entry: &Entry, now: Instant) -> bool {
    entry.borrow().is_none_or(|measurement| now < measurement.end_time)
}

/// A period in which some measurement is unfinished at all times. Each of them holds it.
struct Backlog {
    deadline: Instant,
}

pub struct SnapshotSpace {
    owners: OwnerPool,
    watcher: Arc<Watcher>,
    entries: Mutex<HashMap<Key, Entry>>,
    backlog: Mutex<Weak<Backlog>>,
    permits: Arc<Semaphore>,
}

impl SnapshotSpace {
    pub fn new(owners: OwnerPool, watcher: Arc<Watcher>) -> Self {
        let permits = Arc::new(Semaphore::new(MAX_RUNNING_COUNT));
        Self { owners, watcher, entries: Mutex::default(), backlog: Mutex::default(), permits }
    }

    /// Returns the space on each replica of those snapshots of `record` that `is_selected` accepts.
    /// It omits a damaged snapshot, and one that could not be measured within `WAIT_TIMEOUT`. With
    /// `is_paged`, that starts with the `Backlog`, so that the pages of one listing share it.
    pub async fn measure_snapshots(
        &self,
        record: &VolumeRecord,
        is_selected: impl Fn(&Snapshot) -> bool,
        is_paged: bool,
    ) -> HashMap<SnapshotId, u64> {
        let list = &record.snapshots;
        let (mut shared_reader, mut entries, backlog) = (None, Vec::new(), self.join_backlog());
        for (index, snapshot) in list.published.iter().enumerate() {
            if list.is_damaged(snapshot) || !is_selected(snapshot) {
                continue;
            }
            let next = list.published.get(index + 1).map(|next| next.id);
            let (volume, is_reclaiming) = (record.volume.id, list.is_reclaiming);
            let key = Key { volume, snapshot: snapshot.id, next, is_reclaiming };
            let (entry, sender) = self.find_entry(key);
            entries.push((snapshot.id, entry));
            let Some(sender) = sender else { continue };
            let reader = shared_reader.get_or_insert_with(|| self.create_reader(record)).clone();
            let (snapshot, permits, backlog) =
                (snapshot.clone(), self.permits.clone(), backlog.clone());
            tokio::spawn(async move {
                let _permit = permits.acquire().await;
                let measurement = measure_snapshot(&reader, &snapshot, key).await;
                drop(backlog);
                sender.send_replace(Some(measurement));
            });
        }
        let deadline = if is_paged { backlog.deadline } else { Instant::now() + WAIT_TIMEOUT };
        drop(backlog);
        let results = entries.into_iter().map(|(id, mut entry)| async move {
            let measurement =
                *timeout_at(deadline, entry.wait_for(Option::is_some)).await.ok()?.ok()?;
            Some((id, measurement?.used_bytes?))
        });
        join_all(results).await.into_iter().flatten().collect()
    }

    /// The reader asks no node that is known to be down.
    fn create_reader(&self, record: &VolumeRecord) -> Arc<SnapshotReader> {
        let mut record = record.clone();
        let view = &self.watcher.read_state().view;
        record
            .membership
            .assignments
            .retain(|assignment| view.find_live_process(&assignment.node).is_some());
        Arc::new(SnapshotReader::new(self.owners.clone(), record, Duration::ZERO))
    }

    fn join_backlog(&self) -> Arc<Backlog> {
        let mut current = self.backlog.lock();
        let create_backlog = || Arc::new(Backlog { deadline: Instant::now() + WAIT_TIMEOUT });
        let backlog = current.upgrade().unwrap_or_else(create_backlog);
        *current = Arc::downgrade(&backlog);
        backlog
    }

    /// Returns the valid entry for `key`, or a new one with the sender of its result.
    fn find_entry(&self, key: Key) -> (Entry, Option<watch::Sender<Option<Measurement>>>) {
        let (mut entries, now) = (self.entries.lock(), Instant::now());
        if let Some(entry) = entries.get(&key).filter(|entry| is_valid(entry, now)) {
            return (entry.clone(), None);
        }
        if entries.len() == entries.capacity() {
            let is_full = entries.len() >= MAX_ENTRY_COUNT;
            entries.retain(|_, it| is_valid(it, now) && (!is_full || it.borrow().is_none()));
        }
        let (sender, entry) = watch::channel(None);
        entries.insert(key, entry.clone());
        (entry, Some(sender))
    }
}

async fn measure_snapshot(reader: &SnapshotReader, snapshot: &Snapshot, key: Key) -> Measurement {
    let start_time = Instant::now();
    let create_query = |record: &_| SnapshotScan::for_pooled_blocks(record, key.snapshot, key.next);
    let blocks = reader.run_query(&[snapshot], create_query).await;
    let used_bytes = blocks.ok().map(|blocks| blocks.get_count() * BLOCK_LENGTH);
    let duration = start_time.elapsed();
    let validity = match used_bytes {
        Some(_) if key.next.is_some() && !key.is_reclaiming => FINAL_VALIDITY,
        Some(_) if duration >= MIN_CACHED_DURATION => duration * VALIDITY_FACTOR,
        _ => Duration::ZERO,
    };
    Measurement { used_bytes, end_time: Instant::now() + validity }
}
