//! A snapshot as a read-only NBD export. It neither owns nor attaches the volume.

mod lease;

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use futures_util::future::{OptionFuture, join};
use mirrorvol_core::{
    attachment::ClientConnection,
    bitmap::BlockSet,
    block::BLOCK_LENGTH,
    coordinator::{AllocationRun, IoError, IoReply, IoRequest},
    id::{Name, SnapshotId, VolumeId},
    record::{Availability, VolumeRecord},
    snapshot::{Snapshot, SnapshotError, SnapshotName, SnapshotReadError},
};
use mirrorvol_metadata::Client;
use mirrorvol_nbd::{Export, Refusal, Submission};
use mirrorvol_owner::{OwnerPool, SnapshotReader, build_runs, find_record};
use mirrorvol_wire::Shard;
use tokio::{
    runtime::Handle,
    sync::Mutex,
    task::JoinSet,
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use self::lease::AttachmentLease;
pub use self::lease::is_attachment_stored;
use crate::{
    attached_exports::AttachedExport,
    connection::Connection,
    daemon::Gateway,
    refusal::{describe_missing_volume, describe_outage},
    snapshot_bindings::BoundConnection,
};

/// One scan covers 4 GiB. QEMU uses one run of each reply, so its next requests reuse the scan.
const CHANGE_SCAN_BLOCKS: u64 = 1 << 20;
const LEASE_WAIT_TIMEOUT: Duration = Duration::from_secs(30);
const DELETION_CHECK_RETRY_DELAY: Duration = Duration::from_secs(1);
const DETACHED: &str = "the client's attachment has ended";

/// A snapshot, as of one read of its volume's record.
pub struct FoundSnapshot {
    pub record: VolumeRecord,
    pub snapshot: Snapshot,
}

impl FoundSnapshot {
    pub async fn find_snapshot(gateway: &Gateway, name: &SnapshotName) -> Result<Self, Refusal> {
        let volume = &name.volume;
        let stored = gateway.metadata.read_snapshot_record(volume).await;
        let stored = stored.map_err(|error| describe_outage(volume, error))?;
        let record = stored.ok_or_else(|| describe_missing_volume(volume))?.record;
        let snapshot =
            record.resolve_snapshot(&name.snapshot).cloned().map_err(|error| match error {
                SnapshotError::OutdatedRecord | SnapshotError::UnconfirmedList => {
                    describe_outage(volume, error)
                }
                _ => Refusal::NotFound(format!("{error}; see `mirrorvol snapshot list {volume}`")),
            })?;
        Ok(Self { record, snapshot })
    }

    /// Each of these is the base of one dirty bitmap.
    pub fn list_earlier_snapshots(&self) -> Vec<Snapshot> {
        let published = self.record.snapshots.published.iter();
        published.take_while(|other| other.id != self.snapshot.id).cloned().collect()
    }
}

/// The metadata context that reports the changes since `base`.
struct DirtyBitmap {
    base_id: SnapshotId,
    /// `None` if it was deleted before a reload. The client can still read.
    base: Option<Snapshot>,
    /// The blocks that the last scan covered, and those that it found.
    last_scan: Mutex<(Range<u64>, BlockSet)>,
}

struct Source {
    snapshot: Snapshot,
    reader: SnapshotReader,
    connection: Connection,
    /// A replica that has missed the deletion would still answer.
    is_deleted: AtomicBool,
    /// Cancelled when the client's attachment ends.
    removal: CancellationToken,
    /// `None` for a plain name.
    lease: Option<AttachmentLease>,
}

pub struct SnapshotExport {
    /// All snapshots of a volume share one memory limit, apart from that of the volume's guest.
    group_name: String,
    source: Arc<Source>,
    dirty_bitmaps: Vec<Arc<DirtyBitmap>>,
    shard: Arc<Shard<OwnerPool>>,
    requests: JoinSet<()>,
    /// Ends the outstanding requests.
    withdrawal: CancellationToken,
    /// Those of a process that has opened the plain name, and of its parent if it is a forked worker.
    pub bindings: Vec<BoundConnection>,
}

impl SnapshotExport {
    pub fn new(
        gateway: &Gateway,
        found: FoundSnapshot,
        base_ids: &[SnapshotId],
        connection: Connection,
        attached: Option<Arc<AttachedExport>>,
    ) -> Self {
        let earlier_snapshots = found.list_earlier_snapshots();
        let select_bitmap = |&base_id: &SnapshotId| {
            let base = earlier_snapshots.iter().find(|base| base.id == base_id).cloned();
            DirtyBitmap { base_id, base, last_scan: Mutex::default() }.into()
        };
        let dirty_bitmaps = base_ids.iter().map(select_bitmap).collect();
        let shard = gateway.shards.assign_shard();
        let FoundSnapshot { record, snapshot } = found;
        let group_name = format!("{}@", record.name);
        let (name, id) = (record.name.clone(), record.volume.id);
        let removal = attached.as_ref().map(|it| it.removal.clone()).unwrap_or_default();
        let lease = attached.map(|it| {
            AttachmentLease::new(gateway.metadata.clone(), shard.state.clone(), it, &record)
        });
        let reader =
            SnapshotReader::new(shard.state.clone(), record, gateway.owners.config.io_timeout);
        let source = Arc::new(Source {
            snapshot,
            reader,
            connection,
            is_deleted: false.into(),
            removal,
            lease,
        });
        let (mut requests, watched) = (JoinSet::new(), source.clone());
        let metadata = gateway.metadata.clone();
        requests.spawn(async move {
            let follow_head = OptionFuture::from(watched.lease.as_ref().map(|it| it.follow_head()));
            let follow = join(watched.follow_record(&metadata, name, id), follow_head);
            watched.removal.run_until_cancelled(follow).await;
            watched.connection.close_connection(DETACHED);
        });
        let withdrawal = CancellationToken::new();
        Self {
            group_name,
            source,
            dirty_bitmaps,
            shard,
            requests,
            withdrawal,
            bindings: Vec::new(),
        }
    }

    pub fn get_runtime(&self) -> &Handle {
        &self.shard.runtime
    }
}

impl Export for SnapshotExport {
    fn get_volume_name(&self) -> &str {
        &self.group_name
    }

    async fn submit_batch(&mut self, batch: &mut Vec<Submission>) {
        while self.requests.try_join_next().is_some() {}
        for Submission { tag, request, bitmap_index, .. } in batch.drain(..) {
            let bitmap = bitmap_index.map(|index| self.dirty_bitmaps[index].clone());
            let (source, withdrawal) = (self.source.clone(), self.withdrawal.clone());
            self.requests.spawn(async move {
                let answer = source.answer_request(tag, request, bitmap.as_deref());
                if withdrawal.run_until_cancelled(answer).await.is_none() {
                    source.connection.complete_request(tag, Err(IoError::Timeout));
                }
            });
        }
    }

    fn withdraw_requests(&mut self) {
        std::mem::take(&mut self.withdrawal).cancel();
    }

    fn check_connection(&self) {
        self.source.connection.close_if_disconnected();
    }

    fn note_disconnect_command(&mut self, _has_writes: bool) {
        self.bindings.drain(..).for_each(BoundConnection::finish_connection);
    }
}

impl Source {
    /// Passes each record to `reader`, and sets `is_deleted` while a trusted one shows the deletion.
    /// It follows a rename of the volume, and never returns.
    async fn follow_record(&self, metadata: &Client, mut name: Name, id: VolumeId) {
        let may_exist = |record: Option<&VolumeRecord>| {
            record.is_some_and(|VolumeRecord { volume, snapshots, status, .. }| {
                let is_listed = snapshots.published.iter().any(|it| it.id == self.snapshot.id);
                matches!(status.report.availability, Availability::MetadataOutdated { .. })
                    || (volume.id == id && (is_listed || snapshots.is_unconfirmed))
            })
        };
        let mut watch = metadata.watch_entry::<VolumeRecord>(&name);
        loop {
            // The watch ends only when the runtime stops.
            let Some(stored) = watch.recv().await else { return std::future::pending().await };
            let mut is_deleted = !may_exist(stored.as_ref().map(|stored| &stored.value));
            if let Some(stored) = stored {
                self.reader.store_watched_record(stored.value);
            }
            while is_deleted {
                if let Ok(record) = find_record(metadata, &name, id, |_| false).await {
                    is_deleted = !may_exist(record.as_ref());
                    if let Some(record) = record.filter(|it| it.name != name) {
                        name = record.name;
                        watch = metadata.watch_entry(&name);
                    }
                    break;
                }
                sleep(DELETION_CHECK_RETRY_DELAY).await;
            }
            self.is_deleted.store(is_deleted, Ordering::Relaxed);
        }
    }

    async fn answer_request(&self, tag: u64, request: IoRequest, bitmap: Option<&DirtyBitmap>) {
        if self.removal.is_cancelled() {
            return self.connection.close_connection(DETACHED);
        }
        let (reader, snapshot, bytes) = (&self.reader, &self.snapshot, request.get_bytes());
        let result = match request {
            _ if self.is_deleted.load(Ordering::Relaxed) => {
                Err(SnapshotError::NotFound(self.snapshot.name.clone()).into())
            }
            IoRequest::Read { .. } => reader.read_bytes(snapshot, bytes).await.map(IoReply::Data),
            IoRequest::ReadAllocation { .. } => match bitmap {
                Some(bitmap) => self.read_changes(bitmap, bytes).await,
                None => reader.read_allocation(snapshot, bytes).await,
            }
            .map(IoReply::Allocation),
            _ => unreachable!("the server refuses writes to a read-only export"),
        };
        let error = match result {
            Ok(_) if !self.wait_for_lease().await => IoError::Timeout,
            Ok(reply) => return self.connection.complete_request(tag, Ok(reply)),
            Err(SnapshotReadError::Corrupt { block }) => IoError::Corrupt { block },
            // A client whose snapshot is deleted stays connected, and so can end with `NBD_CMD_DISC`.
            Err(cause) => {
                tracing::warn!(snapshot = %self.snapshot.name, "{cause}");
                match cause {
                    SnapshotReadError::Parent(error) => error.into(),
                    SnapshotReadError::Removed(
                        SnapshotError::NotFound(_) | SnapshotError::Damaged(_),
                    ) => IoError::Corrupt { block: request.get_bytes().start / BLOCK_LENGTH },
                    _ => IoError::Timeout,
                }
            }
        };
        if !self.connection.repeats_request(&error) {
            self.reader.record_error(&request);
        }
        self.connection.complete_request(tag, Err(error));
    }

    /// Returns false if the attachment may have ended.
    async fn wait_for_lease(&self) -> bool {
        let Some(lease) = &self.lease else { return true };
        let is_valid = timeout(LEASE_WAIT_TIMEOUT, lease.wait_until_valid()).await.is_ok();
        if !is_valid {
            let reason = "neither etcd nor the volume's members confirm the client's attachment";
            tracing::warn!(snapshot = %self.snapshot.name, "{reason}");
        }
        is_valid
    }

    async fn read_changes(
        &self,
        DirtyBitmap { base_id, base, last_scan }: &DirtyBitmap,
        bytes: Range<u64>,
    ) -> Result<Vec<AllocationRun>, SnapshotReadError> {
        let Some(base) = base else {
            let name = base_id.to_string().parse().expect("an id is a valid name");
            return Err(SnapshotError::NotFound(name).into());
        };
        let first_block = bytes.start / BLOCK_LENGTH;
        let mut last_scan = last_scan.lock().await;
        if !last_scan.0.contains(&first_block) {
            let block_count = self.snapshot.size_bytes.div_ceil(BLOCK_LENGTH);
            let blocks = first_block..block_count.min(first_block + CHANGE_SCAN_BLOCKS);
            let found = self.reader.find_changes(base, &self.snapshot, blocks.clone()).await?;
            *last_scan = (blocks, found);
        }
        let (scanned, found) = &*last_scan;
        Ok(build_runs(found, bytes.start..bytes.end.min(scanned.end * BLOCK_LENGTH)))
    }
}
