//! Runs the queries of one snapshot against its volume's nodes. It needs etcd only after all of
//! them have failed, to learn of a move, a promotion or the snapshot's deletion.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use mirrorvol_core::{
    id::Name,
    record::VolumeRecord,
    snapshot::{QueryError, Snapshot, SnapshotError, SnapshotQuery},
};
use mirrorvol_metadata::Client;
use mirrorvol_wire::{AdminError, credentials::generate_random_bytes};
use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{Instant, error::Elapsed, sleep, timeout},
};

use crate::OwnerPool;

/// Bounds what one reader adds to a node's queue of background reads.
const MAX_RUNNING_QUERIES: usize = 32;
/// A silent node is skipped after this long. Each round over the nodes waits that much longer.
const REPLY_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(200);

#[derive(Debug, thiserror::Error)]
pub enum SnapshotReadError {
    #[error(transparent)]
    Removed(#[from] SnapshotError),
    #[error("block {block} is corrupt on every replica")]
    Corrupt { block: u64 },
    #[error("no replica served the snapshot: {0}")]
    Unavailable(String),
}

#[derive(Debug, thiserror::Error)]
#[error(transparent)]
enum AttemptError {
    Query(#[from] QueryError),
    Node(#[from] AdminError),
    Timeout(#[from] Elapsed),
}

pub struct SnapshotReader {
    pool: OwnerPool,
    metadata: Client,
    record: Mutex<Arc<VolumeRecord>>,
    /// For how long a query is repeated.
    retry_duration: Duration,
    /// Selects the assignment that is tried first. It starts at random, to spread the readers.
    preferred_index: AtomicUsize,
    permits: Semaphore,
}

impl SnapshotReader {
    pub fn new(
        pool: OwnerPool,
        metadata: Client,
        record: VolumeRecord,
        retry_duration: Duration,
    ) -> Self {
        let preferred_index = usize::from(u8::from_le_bytes(generate_random_bytes())).into();
        let (record, permits) = (Mutex::new(record.into()), Semaphore::new(MAX_RUNNING_QUERIES));
        Self { pool, metadata, record, retry_duration, preferred_index, permits }
    }

    /// Runs the query that `create_query` returns, which reads `snapshots`, on one node after another.
    pub async fn run_query<Q: SnapshotQuery>(
        &self,
        snapshots: &[&Snapshot],
        create_query: impl Fn(&VolumeRecord) -> Q,
    ) -> Result<Q::Output, SnapshotReadError> {
        let deadline = Instant::now() + self.retry_duration;
        let _permit = self.permits.acquire().await;
        let mut reply_timeout = REPLY_TIMEOUT;
        loop {
            let record = self.record.lock().clone();
            let (first_index, count) =
                (self.preferred_index.load(Ordering::Relaxed), record.assignments.len());
            let (mut causes, mut corrupt_blocks) = (Vec::new(), Vec::new());
            for index in (first_index..first_index + count).map(|index| index % count) {
                let node = &record.assignments[index].node;
                match self.query_node(node, create_query(&record), reply_timeout).await {
                    Ok(output) => {
                        self.preferred_index.store(index, Ordering::Relaxed);
                        return Ok(output);
                    }
                    Err(AttemptError::Query(QueryError::Corrupt { block })) => {
                        corrupt_blocks.push(block);
                    }
                    Err(error) => causes.push(format!("{node}: {error}")),
                }
            }
            if let (Some(&block), true) = (corrupt_blocks.first(), causes.is_empty()) {
                return Err(SnapshotReadError::Corrupt { block });
            }
            self.reload_record(&record, snapshots).await?;
            if Instant::now() >= deadline {
                return Err(SnapshotReadError::Unavailable(causes.join("; ")));
            }
            reply_timeout += REPLY_TIMEOUT;
            sleep(RETRY_DELAY).await;
        }
    }

    async fn query_node<Q: SnapshotQuery>(
        &self,
        node: &Name,
        mut query: Q,
        reply_timeout: Duration,
    ) -> Result<Q::Output, AttemptError> {
        loop {
            let call = self.pool.get_links().call_admin(node, query.build_request());
            if let Some(output) = query.handle_reply(timeout(reply_timeout, call).await??)? {
                return Ok(output);
            }
        }
    }

    /// Compares whole snapshots, so that a reused name never leads to other content.
    async fn reload_record(
        &self,
        known: &VolumeRecord,
        snapshots: &[&Snapshot],
    ) -> Result<(), SnapshotError> {
        let Ok(stored) = self.metadata.read_record(&known.name).await else { return Ok(()) };
        let record = stored.map(|it| it.record).filter(|it| it.volume.id == known.volume.id);
        for &snapshot in snapshots {
            let found = record.as_ref().map(|it| it.snapshots.find_readable(&snapshot.name));
            if found.transpose()? != Some(snapshot) {
                return Err(SnapshotError::NotFound(snapshot.name.clone()));
            }
        }
        if let Some(record) = record {
            *self.record.lock() = record.into();
        }
        Ok(())
    }
}
