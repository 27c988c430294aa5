//! The creation of volumes: placement, the records, and generation 1.
//!
//! A slow etcd only delays it. It ends when no volume has made progress for `STALL_TIMEOUT`.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use axum::{
    Json,
    extract::{Path, State},
};
use futures_util::{StreamExt, stream};
use mirrorvol_api::{
    CreateVolumes, CreatedVolumes, DEFAULT_MIN_WRITE_REPLICAS, ErrorCode, VolumeStatus,
    routes::{CONFIRM_IMPORT, CREATE_VOLUMES, MAX_CREATE_COUNT},
};
use mirrorvol_core::{
    block::ChecksumKey,
    format::Feature,
    id::{Name, VolumeId, join_names},
    labels::check_labels,
    record::{REPLICA_COUNT, StoredRecord, VolumeRecord},
    replica::VolumeDescriptor,
    snapshot::SnapshotArea,
};
use mirrorvol_metadata::{self as metadata, WriteOutcome, find_attempt, get_unix_time_ms};
use mirrorvol_policy::placement::Placer;
use mirrorvol_wire::credentials::generate_random_bytes;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use utoipa_axum::routes;

use super::{
    ApiRouter, Reply,
    clones::Source,
    deletion::delete_record,
    idempotency::is_request_resumed,
    io_limits::validate_limits,
    resize::check_size,
    volume_state::{check_backup_complete, wait_for_record},
};
use crate::{
    allocation::lock_allocations,
    context::Context,
    failure::Failure,
    ownership::{Claim, Ownership, STEP_TIMEOUT},
    reconciler::MAX_CONCURRENT_WRITES,
};

const STALL_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_millis(200);

pub fn build_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(create_volumes)).routes(routes!(confirm_import))
}

/// Declares the content of an imported volume complete, so that clients can open it by name.
#[utoipa::path(post, path = CONFIRM_IMPORT.path, params(("volume" = String, Path)), responses((status = OK, body = VolumeStatus)))]
pub async fn confirm_import(
    State(context): State<Arc<Context>>,
    Path(name): Path<Name>,
) -> Reply<VolumeStatus> {
    context.metadata.check_cluster().await?;
    let confirm = |record: &mut VolumeRecord| {
        check_backup_complete(record)?;
        record.specification.is_importing = false;
        Ok(())
    };
    context.update_volume(&name, confirm).await?;
    context.publish_volume_event(&name, "import confirmed".into());
    // A rebuild takes the state of the import from the head.
    let find_confirmed = |record: &VolumeRecord| {
        let is_stored = record.membership.head.as_ref().is_none_or(|head| !head.is_importing);
        (is_stored && !record.specification.is_importing).then(|| record.clone())
    };
    let record = wait_for_record(&context, &name, STEP_TIMEOUT, find_confirmed).await;
    let record = record.ok_or_else(|| {
        let message = format!(
            "the import of volume {name} is confirmed in etcd, but not yet on its replicas; see \
             `mirrorvol volume status {name}`"
        );
        Failure::new(ErrorCode::Unavailable, message)
    })?;
    Ok(Json(context.describe_volume(&record)))
}

/// Creates volumes, and returns when they are usable.
#[utoipa::path(post, path = CREATE_VOLUMES.path, request_body = CreateVolumes, responses((status = OK, body = CreatedVolumes)))]
pub async fn create_volumes(
    State(context): State<Arc<Context>>,
    Json(request): Json<CreateVolumes>,
) -> Reply<CreatedVolumes> {
    let CreateVolumes { names, size_bytes, source, min_write_replicas, limits, labels, is_import } =
        request;
    check_labels(&labels)?;
    if !labels.is_empty() {
        context.metadata.get_active_format().require_feature(Feature::VolumeSettings)?;
    }
    let limits = validate_limits(&context, limits)?;
    let min_write_replicas = min_write_replicas.unwrap_or(DEFAULT_MIN_WRITE_REPLICAS);
    size_bytes.map_or(Ok(()), check_size)?;
    if !(1..=REPLICA_COUNT).contains(&min_write_replicas) {
        let message =
            format!("min_write_replicas is {min_write_replicas}: choose 1 to {REPLICA_COUNT}");
        return Err(Failure::new(ErrorCode::InvalidRequest, message));
    }
    if !(1..=MAX_CREATE_COUNT).contains(&names.len()) {
        let message =
            format!("the request has {} names: give 1 to {MAX_CREATE_COUNT}", names.len());
        return Err(Failure::new(ErrorCode::InvalidRequest, message));
    }
    context.metadata.check_cluster().await?;
    let (size_bytes, source) = match (size_bytes, source) {
        (_, Some(name)) if !is_import => {
            let source = Source::resolve_name(&context, &name).await?;
            (source.choose_size(size_bytes)?, Some(source))
        }
        (Some(size_bytes), None) => (size_bytes, None),
        _ => {
            let message = "give size_bytes or source; with is_import, give only size_bytes";
            return Err(Failure::new(ErrorCode::InvalidRequest, message));
        }
    };

    let creation = Creation { context: &context, progress_time: Mutex::new(Instant::now()) };
    let build_records = |names: &[Name]| {
        let state = source.as_ref().map(|source| source.check_unchanged(&context)).transpose()?;
        let area = source.as_ref().map(|source| source.area);
        let mut records = place_volumes(&context, names, size_bytes, area, min_write_replicas)?;
        for record in &mut records {
            (record.specification.limits, record.specification.is_importing) = (limits, is_import);
            record.clone_state.clone_from(&state);
            record.specification.properties.iter_mut().for_each(|it| it.labels.clone_from(&labels));
        }
        Ok(records)
    };
    let written = creation.write_records(&names, build_records).await?;
    let ids = written.iter().flatten().map(|(it, _)| it.record.volume.id.to_string()).collect();

    let attempts = stream::iter(written).map(|result| async {
        let (stored, _claim) = result?;
        context.publish_volume_event(&stored.record.name, "created".into());
        Ok(creation.initialize_volume(stored).await)
    });
    let attempted: Vec<Result<_, Failure>> =
        attempts.buffer_unordered(MAX_CONCURRENT_WRITES).collect().await;
    let unfinished = attempted.into_iter().filter_map(Result::transpose);
    let waits =
        stream::iter(unfinished).map(|result| async { creation.wait_for_head(result?).await });
    let results: Vec<_> = waits.buffer_unordered(MAX_CONCURRENT_WRITES).collect().await;

    let mut failures = results.into_iter().filter_map(Result::err);
    let Some(mut failure) = failures.next() else {
        return Ok(Json(CreatedVolumes { volume_count: names.len(), ids }));
    };
    if names.len() > 1 {
        let (failed_count, total_count) = (failures.count() + 1, names.len());
        failure.0.message += &format!(
            " ({failed_count} of {total_count} volumes failed; `mirrorvol volume create \
             --skip-existing` creates the missing ones)"
        );
    }
    Err(failure)
}

fn place_volumes(
    context: &Context,
    names: &[Name],
    size_bytes: u64,
    snapshot_area: Option<SnapshotArea>,
    min_write_replicas: usize,
) -> Result<Vec<VolumeRecord>, Failure> {
    let view = &context.watcher.read_state().view;
    let mut placer = Placer::new(view, context.policy.overcommit_ratio, fastrand::u64(..));
    let mut seen_names = HashSet::new();
    let records = names.iter().map(|name| {
        if !seen_names.insert(name) {
            let message = format!("volume {name} is named twice; name each volume once");
            return Err(Failure::new(ErrorCode::InvalidRequest, message));
        }
        if view.volumes.contains_key(name) {
            return Err(reject_taken_name(name));
        }
        let id = generate_volume_id();
        let checksum_key = ChecksumKey(u128::from_le_bytes(generate_random_bytes()));
        let volume = VolumeDescriptor { id, size_bytes, checksum_key, snapshot_area };
        let nodes = placer.place_image(size_bytes, volume.get_image_bytes())?;
        let mut record = VolumeRecord::new(name.clone(), volume, min_write_replicas, nodes);
        record.membership.confirmed_term = view.continuity.terms.last;
        // The first periodic scrub is due one interval from now.
        record.specification.scrub_request = get_unix_time_ms();
        record.status.last_scrub.request = record.specification.scrub_request;
        if let Ok(properties) = record.edit_properties(context.metadata.get_active_format()) {
            properties.created_millis = Some(get_unix_time_ms());
        }
        Ok(record)
    });
    records.collect()
}

fn generate_volume_id() -> VolumeId {
    VolumeId(u64::from_le_bytes(generate_random_bytes()))
}

fn reject_taken_name(name: &Name) -> Failure {
    Failure::new(
        ErrorCode::AlreadyExists,
        format!("volume {name} already exists; choose another name"),
    )
}

struct Creation<'a> {
    context: &'a Arc<Context>,
    /// When any volume of the request last finished a step.
    progress_time: Mutex<Instant>,
}

impl Creation<'_> {
    fn record_progress(&self) {
        *self.progress_time.lock() = Instant::now();
    }

    fn is_stalled(&self) -> bool {
        self.progress_time.lock().elapsed() >= STALL_TIMEOUT
    }

    /// Returns the results in the order of `names`. If this controller loses the allocation lock, it
    /// places the unwritten volumes again.
    async fn write_records(
        &self,
        names: &[Name],
        build_records: impl Fn(&[Name]) -> Result<Vec<VolumeRecord>, Failure>,
    ) -> Result<Vec<Result<(StoredRecord, Claim), Failure>>, Failure> {
        let mut results = HashMap::new();
        for name in names {
            if let Some(attempt) = find_attempt()
                && let Some(stored) = attempt.replay_creation::<VolumeRecord>(name)?
            {
                let claim = Claim::new(self.context, stored.value.volume.id);
                results.insert(name.clone(), Ok((stored.into(), claim)));
            }
        }
        if results.is_empty() {
            self.attempt_writes(names, &build_records, &mut results).await?;
        }
        while results.len() < names.len() {
            let unwritten = names.iter().filter(|name| !results.contains_key(*name));
            let unwritten = Vec::from_iter(unwritten.cloned());
            let result = match self.is_stalled() {
                true => Err(metadata::Error::AllocationSuperseded.into()),
                false => self.attempt_writes(&unwritten, &build_records, &mut results).await,
            };
            if let Err(Failure(error)) = result {
                results.extend(unwritten.into_iter().map(|it| (it, Err(Failure(error.clone())))));
            }
        }
        Ok(names.iter().filter_map(|name| results.remove(name)).collect())
    }

    /// Adds nothing to `results` for a volume whose allocation is superseded.
    async fn attempt_writes(
        &self,
        names: &[Name],
        build_records: &impl Fn(&[Name]) -> Result<Vec<VolumeRecord>, Failure>,
        results: &mut HashMap<Name, Result<(StoredRecord, Claim), Failure>>,
    ) -> Result<(), Failure> {
        let wait_start = Instant::now();
        let guard = lock_allocations(self.context).await?;
        // The wait for other requests does not count toward `STALL_TIMEOUT`.
        *self.progress_time.lock() += wait_start.elapsed();
        let writes = stream::iter(build_records(names)?).map(|record| async {
            let name = record.name.clone();
            self.write_record(&guard.metadata, record).await.transpose().map(|it| (name, it))
        });
        let written: Vec<_> = writes.buffer_unordered(MAX_CONCURRENT_WRITES).collect().await;
        results.extend(written.into_iter().flatten());
        while self.context.synchronize_view().await.is_err() && !self.is_stalled() {
            sleep(RETRY_DELAY).await;
        }
        Ok(())
    }

    /// Returns `None` if the allocation of `client` was superseded before the write.
    async fn write_record(
        &self,
        client: &metadata::Client,
        mut record: VolumeRecord,
    ) -> Result<Option<(StoredRecord, Claim)>, Failure> {
        while !self.is_stalled() {
            let claim = Claim::new(self.context, record.volume.id);
            let outcome = match client.create_record(&record).await {
                Err(metadata::Error::AllocationSuperseded) => {
                    client.get_entry(&record.name).await.map(WriteOutcome::Conflict)
                }
                outcome => outcome,
            };
            let stored = match outcome {
                Ok(WriteOutcome::Written { revision }) => StoredRecord { revision, record },
                // An earlier attempt succeeded without an answer. The key is random.
                Ok(WriteOutcome::Conflict(Some(stored)))
                    if stored.value.volume.checksum_key == record.volume.checksum_key =>
                {
                    stored.into()
                }
                Ok(WriteOutcome::Conflict(Some(_))) => return Err(reject_taken_name(&record.name)),
                Ok(WriteOutcome::Conflict(None)) => return Ok(None),
                Err(metadata::Error::Unavailable(_) | metadata::Error::Overloaded(_)) => {
                    // The volume may have been created and deleted, and its id must not return.
                    record.volume.id = generate_volume_id();
                    sleep(RETRY_DELAY).await;
                    continue;
                }
                Err(error) => return Err(error.into()),
            };
            self.record_progress();
            return Ok(Some((stored, claim)));
        }
        Err(metadata::Error::Unavailable(format!("no write within {STALL_TIMEOUT:?}")).into())
    }

    /// Tries once to commit and cleanly release generation 1. Returns the record if that is left to
    /// the next owner, which is a gateway or the elected controller.
    async fn initialize_volume(&self, stored: StoredRecord) -> Option<VolumeRecord> {
        let record = stored.record.clone();
        if self.is_stalled() || record.membership.owner.is_some() {
            return Some(record);
        }
        // An earlier attempt of the request has created it, and another request has removed it.
        let is_present = |it: &Arc<StoredRecord>| it.record.volume.id == record.volume.id;
        if is_request_resumed()
            && !self
                .context
                .watcher
                .read_state()
                .view
                .volumes
                .get(&record.name)
                .is_some_and(is_present)
        {
            return None;
        }
        let ownership = Ownership::acquire(self.context, stored);
        let result = ownership.wait_for_step("the creation", |status| status.is_settled).await;
        ownership.release().await;
        if !matches!(result, Ok(Ok(status)) if status.record.membership.head.is_some()) {
            return Some(record);
        }
        self.record_progress();
        None
    }

    /// Deletes the volume if it has no head when the creation stalls.
    async fn wait_for_head(&self, record: VolumeRecord) -> Result<(), Failure> {
        let name = &record.name;
        while !self.is_stalled() {
            let stored = self.context.watcher.read_state().view.volumes.get(name).cloned();
            match stored.as_ref().map(|stored| &stored.record) {
                Some(other) if other.volume.id != record.volume.id => break,
                Some(record) if record.membership.head.is_some() => {
                    self.record_progress();
                    return Ok(());
                }
                _ => {}
            }
            sleep(RETRY_DELAY).await;
        }
        let stored = self.context.read_volume(name).await?;
        if stored.record.volume.id != record.volume.id {
            let message = format!("volume {name} was deleted and replaced during its creation");
            return Err(Failure::new(ErrorCode::Conflict, message));
        }
        if stored.record.membership.head.is_some() {
            return Ok(());
        }
        // The deletion is conditional on a revision at which no write was possible yet.
        let outcome = if delete_record(self.context, &stored).await? {
            self.context.metadata.forget_writes::<VolumeRecord>(name).await?;
            "was not created"
        } else {
            "is still being created"
        };
        let nodes =
            join_names(stored.record.membership.assignments.iter().map(|entry| &entry.node));
        let message = format!(
            "volume {name} {outcome}: too few of {nodes} answered within {STALL_TIMEOUT:?}; see \
             `mirrorvol node list`, and try again"
        );
        Err(Failure::new(ErrorCode::Unavailable, message))
    }
}
