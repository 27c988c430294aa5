//! Group snapshots. `mirrorvol_core::snapshot::GroupCreation` decides each step.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use axum::{Json, extract::State};
use futures_util::future::{join_all, try_join_all};
use mirrorvol_api::{
    CreateSnapshotGroup, ErrorCode, SnapshotGroup, VolumeSnapshot, routes::CREATE_SNAPSHOT_GROUP,
};
use mirrorvol_core::{
    format::Feature,
    id::{Name, join_names},
    record::{StoredRecord, VolumeRecord},
    snapshot::{
        ConfirmationStep, GroupCreation, GroupPhase, GroupStep, MAX_GROUP_VOLUME_COUNT,
        SnapshotArea, SnapshotError,
    },
};
use mirrorvol_metadata::{Client, find_attempt, run_in_attempt};
use mirrorvol_wire::credentials::generate_random_bytes;
use tokio::time::{Instant, sleep, timeout_at};
use utoipa_axum::routes;

use super::{
    ApiRouter, Reply,
    idempotency::{get_request_time_millis, has_earlier_writes},
    snapshot_details::add_group_snapshots,
    snapshot_requests::REQUEST_TIMEOUT,
    snapshots::{check_requested_area, check_space, describe_snapshot},
    volume_state::{check_available, check_snapshot_list},
};
use crate::{
    actor::{edit_effects, run_until_client_exit},
    context::Context,
    failure::Failure,
    ownership::{Claim, Ownership},
};

/// The pause after an aborted attempt doubles between these, since each attempt delays writes.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// How long a failed request waits for the owners to delete its snapshots.
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(2);

pub fn build_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(create_snapshot_group))
}

/// Takes snapshots of up to 32 volumes at one point in time. They exist on all volumes or on none,
/// and the first attempt holds the volumes' writes for at most 50 ms. If etcd is too slow for that,
/// later attempts hold them for up to 1 s.
#[utoipa::path(post, path = CREATE_SNAPSHOT_GROUP.path, request_body = CreateSnapshotGroup, responses((status = OK, body = SnapshotGroup)))]
async fn create_snapshot_group(
    State(context): State<Arc<Context>>,
    Json(request): Json<CreateSnapshotGroup>,
) -> Reply<SnapshotGroup> {
    let mut command = GroupCommand::new(&context, request).await?;
    // The client may thaw its file systems when it exits, so no commit starts after that.
    let result = run_until_client_exit(command.run_attempts()).await;
    let result = result
        .unwrap_or_else(|| Err(Failure::new(ErrorCode::Unavailable, "the client has exited")));
    let result = match result {
        Ok(()) => Ok(()),
        Err(failure) => run_in_attempt(None, command.abort_requests(failure)).await,
    };
    let group = match result {
        Ok(()) => command.confirm_snapshots().await,
        Err(failure) => Err(failure),
    };
    join_all(command.ownerships.into_iter().map(Ownership::release)).await;
    group.map(Json)
}

/// A resumed request continues with the records as its earlier attempt has left them.
fn choose_group_id() -> u64 {
    let id = match find_attempt().as_ref().map(|attempt| attempt.get_record()) {
        Some(request) => request.fingerprint as u64 ^ request.started_millis,
        None => u64::from_le_bytes(generate_random_bytes()),
    };
    id.max(1)
}

struct GroupCommand<'a> {
    context: &'a Arc<Context>,
    creation: GroupCreation,
    /// The volume of each member.
    volumes: Vec<Name>,
    /// Of the volumes that had no owner.
    ownerships: Vec<Ownership>,
    /// It has sent the change that confirms the snapshots.
    may_be_confirmed: bool,
}

impl<'a> GroupCommand<'a> {
    async fn new(
        context: &'a Arc<Context>,
        CreateSnapshotGroup { snapshots }: CreateSnapshotGroup,
    ) -> Result<Self, Failure> {
        let volumes = Vec::from_iter(snapshots.iter().map(|member| member.volume.clone()));
        if !(1..=MAX_GROUP_VOLUME_COUNT).contains(&volumes.len()) {
            let count = volumes.len();
            let message = format!("a group has 1 to {MAX_GROUP_VOLUME_COUNT} volumes, not {count}");
            return Err(Failure::new(ErrorCode::InvalidRequest, message));
        }
        let mut seen = BTreeSet::new();
        if let Some(volume) = volumes.iter().find(|volume| !seen.insert(*volume)) {
            let message =
                format!("volume {volume} is named twice; a group has one snapshot of each");
            return Err(Failure::new(ErrorCode::InvalidRequest, message));
        }
        let format = context.metadata.get_active_format();
        let group_id = format.gate_value(Feature::GroupSnapshots, choose_group_id())?;
        try_join_all(volumes.iter().map(|it| context.metadata.read_snapshot_record(it))).await?;
        let records =
            try_join_all(volumes.iter().map(|volume| context.read_volume(volume))).await?;
        let mut members = Vec::new();
        for (member, StoredRecord { record, revision }) in snapshots.into_iter().zip(records) {
            let id = record.volume.id;
            if let Some(expected) = member.volume_id.filter(|it| *it != id.to_string()) {
                let message = format!("volume {} has id {id}, not {expected}", record.name);
                return Err(Failure::new(ErrorCode::PreconditionFailed, message));
            }
            context.watcher.wait_for_revision(revision).await?;
            members.push((id, member.name));
        }
        let creation = GroupCreation::new(group_id, get_request_time_millis(), members);
        Ok(Self { context, creation, volumes, ownerships: Vec::new(), may_be_confirmed: false })
    }

    /// The view shows one revision. Each member has `None` if its volume is gone or renamed.
    fn list_records(&self) -> Vec<Option<Arc<StoredRecord>>> {
        let volumes = &self.context.watcher.read_state().view.volumes;
        let find_record = |(name, (id, _)): (&Name, &(_, _))| {
            volumes.get(name).filter(|stored| stored.record.volume.id == *id).cloned()
        };
        self.volumes.iter().zip(&self.creation.members).map(find_record).collect()
    }

    fn get_records(&self) -> Result<Vec<Arc<StoredRecord>>, Failure> {
        let pairs = self.list_records().into_iter().zip(&self.volumes);
        pairs
            .map(|(it, name)| it.ok_or_else(|| Failure::from_unknown_name("volume", name)))
            .collect()
    }

    fn describe_refusal(&self, (member_index, error): (usize, SnapshotError)) -> Failure {
        let mut failure = Failure::from(error);
        failure.0.message = format!("{}: {}", self.volumes[member_index], failure.0.message);
        failure
    }

    /// Returns once the view shows the commit.
    async fn run_attempts(&mut self) -> Result<(), Failure> {
        let (context, metadata, mut retry_delay) =
            (self.context, &self.context.metadata, MIN_RETRY_DELAY);
        let mut changes = context.watcher.subscribe_to_changes();
        let (mut deadline, mut progress) = (Instant::now() + REQUEST_TIMEOUT, Vec::new());
        let mut obstacle = String::new();
        // Only the commit counts as a write of the request.
        if has_earlier_writes() {
            return Ok(());
        }
        while Instant::now() < deadline {
            changes.mark_unchanged();
            let stored = self.get_records()?;
            let mut records = Vec::from_iter(stored.iter().map(|it| it.record.clone()));
            let new_area = SnapshotArea::for_format(metadata.get_active_format());
            let step = self.creation.advance_records(&mut records, new_area);
            match step.map_err(|refusal| self.describe_refusal(refusal))? {
                GroupStep::Committed => return Ok(()),
                GroupStep::Waiting { member_index } => {
                    // A wait for the slot or the blocks of a deleted snapshot lasts while it advances.
                    let latest =
                        Vec::from_iter(records.iter().map(|it| it.snapshots.reclaim_progress));
                    if latest.iter().any(Option::is_some) && latest != progress {
                        (deadline, progress) = (Instant::now() + REQUEST_TIMEOUT, latest);
                    }
                    if obstacle.is_empty() || is_awaited_long(&records[member_index]) {
                        obstacle = describe_wait(&self.volumes[member_index]);
                    }
                    _ = timeout_at(deadline, changes.changed()).await;
                }
                GroupStep::Submitted => self.submit_requests(&stored, &records).await?,
                GroupStep::Advanced => self.store_records(metadata, &stored, &records).await?,
                GroupStep::Committing => {
                    let tracked = metadata.create_update_client(&stored[0].record);
                    self.store_records(&tracked, &stored, &records).await?
                }
                GroupStep::Aborted { member_index } => {
                    obstacle = describe_abort(&stored[member_index].record);
                    self.store_records(metadata, &stored, &records).await?;
                    sleep(retry_delay).await;
                    retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
                }
            }
        }
        let message = format!("no snapshot was created within {REQUEST_TIMEOUT:?}: {obstacle}");
        Err(Failure::new(ErrorCode::Unavailable, message))
    }

    /// Returns once the view shows the outcome.
    async fn store_records(
        &self,
        metadata: &Client,
        stored: &[Arc<StoredRecord>],
        records: &[VolumeRecord],
    ) -> Result<(), Failure> {
        edit_effects(|effects| effects.has_record_write = true);
        let previous = Vec::from_iter(stored.iter().map(|it| &**it));
        let revision = metadata.replace_records(&previous, records).await?;
        self.context.watcher.wait_for_revision(revision).await
    }

    async fn submit_requests(
        &mut self,
        stored: &[Arc<StoredRecord>],
        records: &[VolumeRecord],
    ) -> Result<(), Failure> {
        let context = self.context;
        for record in records {
            check_snapshot_list(context, record)?;
            check_available(context, record)?;
            check_space(context, record)?;
            check_requested_area(context, record)?;
        }
        // The reconciler must acquire a volume whose owner ends later, so the claims end here.
        let _claims = Vec::from_iter(records.iter().map(|it| Claim::new(context, it.volume.id)));
        self.ownerships.retain(|it| it.get_volume().get_status().close_reason.is_none());
        self.store_records(&context.metadata, stored, records).await?;
        for stored in self.get_records()? {
            let is_acquiring = |it: &Ownership| {
                it.get_volume().get_status().record.volume.id == stored.record.volume.id
            };
            if stored.record.membership.owner.is_none()
                && self.creation.has_request(&stored.record)
                && !self.ownerships.iter().any(is_acquiring)
            {
                self.ownerships.push(Ownership::acquire(context, StoredRecord::clone(&stored)));
            }
        }
        Ok(())
    }

    /// Makes a commit impossible, and returns `failure` unless one has happened.
    async fn abort_requests(&self, mut failure: Failure) -> Result<(), Failure> {
        let metadata = self.context.metadata.create_idempotent_client();
        let abort_request = |record: &mut VolumeRecord| {
            self.creation.abort_request(record);
            Ok::<_, Failure>(())
        };
        let results =
            self.volumes.iter().map(|volume| metadata.update_record(volume, abort_request));
        let records = Vec::from_iter(join_all(results).await.into_iter().flatten().flatten());
        let is_member = |it: &&StoredRecord| {
            self.creation.members.iter().any(|(id, _)| *id == it.record.volume.id)
        };
        let Some(latest) = records.iter().filter(is_member).max_by_key(|it| it.revision) else {
            let volumes = join_names(&self.volumes);
            failure.0.message += &format!(
                ". The snapshots exist on all of {volumes} or on none; see `mirrorvol snapshot list`"
            );
            return Err(failure);
        };
        self.context.watcher.wait_for_revision(latest.revision).await?;
        if records.iter().any(|it| self.creation.shows_commit(&it.record)) {
            return Ok(());
        }
        self.wait_for_cleanup(|record| !self.creation.has_request(record)).await;
        Err(failure)
    }

    async fn wait_for_cleanup(&self, is_clean: impl Fn(&VolumeRecord) -> bool) {
        let mut changes = self.context.watcher.subscribe_to_changes();
        let is_met = || self.list_records().iter().flatten().all(|it| is_clean(&it.record));
        let wait = async { while !is_met() && changes.changed().await.is_ok() {} };
        _ = timeout_at(Instant::now() + CLEANUP_TIMEOUT, wait).await;
    }

    /// Returns whether every volume has the request to delete its committed snapshot.
    async fn withdraw_snapshots(&self) -> bool {
        let (metadata, deadline) =
            (self.context.metadata.create_idempotent_client(), Instant::now() + CLEANUP_TIMEOUT);
        loop {
            let stored = Vec::from_iter(self.list_records().into_iter().flatten());
            let mut records = Vec::from_iter(stored.iter().map(|it| it.record.clone()));
            if self.may_be_confirmed || !self.creation.withdraw_snapshots(&mut records) {
                return false;
            }
            if stored.iter().map(|it| &it.record).eq(&records) {
                return true;
            }
            let previous = Vec::from_iter(stored.iter().map(|it| &**it));
            let store = async {
                let revision = metadata.replace_records(&previous, &records).await?;
                self.context.watcher.wait_for_revision(revision).await
            };
            if Instant::now() >= deadline || store.await.is_err() {
                return false;
            }
        }
    }

    /// Follows the commit. Returns the records once every owner has stored its confirmation.
    async fn wait_for_confirmations(&mut self) -> Result<Vec<VolumeRecord>, Failure> {
        let mut changes = self.context.watcher.subscribe_to_changes();
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        loop {
            changes.mark_unchanged();
            let stored = self.get_records()?;
            let mut records = Vec::from_iter(stored.iter().map(|it| it.record.clone()));
            let step = self.creation.confirm_records(&mut records);
            match step.map_err(|refusal| self.describe_refusal(refusal))? {
                ConfirmationStep::Confirmed => return Ok(records),
                ConfirmationStep::Confirming => {
                    self.may_be_confirmed = true;
                    self.store_records(&self.context.metadata, &stored, &records).await?
                }
                ConfirmationStep::Waiting { member_index } if Instant::now() >= deadline => {
                    let volume = &self.volumes[member_index];
                    let message = format!(
                        "volume {volume} did not confirm its snapshot within {REQUEST_TIMEOUT:?}; see \
                         `mirrorvol volume status {volume}`"
                    );
                    return Err(Failure::new(ErrorCode::Unavailable, message));
                }
                ConfirmationStep::Waiting { .. } => {
                    _ = timeout_at(deadline, changes.changed()).await
                }
            }
        }
    }

    async fn clean_up_commit(&self, mut failure: Failure) -> Failure {
        failure.0.message += if self.withdraw_snapshots().await {
            self.wait_for_cleanup(|record| self.creation.find_snapshot(record).is_none()).await;
            ". The group is withdrawn, and each volume deletes its snapshot once it is writable"
        } else {
            ". The group's snapshots were taken. Unless `mirrorvol snapshot list` shows each as \
             ready, delete them and take another group"
        };
        failure
    }

    async fn confirm_snapshots(&mut self) -> Result<SnapshotGroup, Failure> {
        let records = match self.wait_for_confirmations().await {
            Ok(records) => records,
            Err(failure) => return Err(run_in_attempt(None, self.clean_up_commit(failure)).await),
        };
        let mut snapshots = Vec::new();
        for record in &records {
            let snapshot = self.creation.find_snapshot(record).expect("it is confirmed");
            let message = format!("snapshot {} created, in a group", snapshot.name);
            self.context.publish_volume_event(&record.name, message);
            let snapshot = describe_snapshot(&record.snapshots, snapshot, &[]);
            snapshots.push(VolumeSnapshot {
                volume: record.name.clone(),
                volume_id: record.volume.id.to_string(),
                snapshot,
            });
        }
        let mut statuses =
            Vec::from_iter(snapshots.iter_mut().map(|it| (&it.volume, &mut it.snapshot)));
        add_group_snapshots(self.context, &mut statuses);
        Ok(SnapshotGroup { snapshots })
    }
}

/// The other phases are steps of an attempt, whose abort describes the obstacle better.
fn is_awaited_long(record: &VolumeRecord) -> bool {
    let request = record.snapshots.group.as_deref();
    request.is_some_and(|it| matches!(it.phase, GroupPhase::Requested | GroupPhase::Approved))
}

fn describe_wait(volume: &Name) -> String {
    format!(
        "volume {volume} must be writable and have free space; see `mirrorvol volume status {volume}`"
    )
}

fn describe_abort(record: &VolumeRecord) -> String {
    if record.snapshots.group.is_none() {
        return describe_wait(&record.name);
    }
    format!(
        "volume {} ended its hold before all owners had reported theirs, so etcd, a node or \
         an owner is slow; see `mirrorvol cluster status`",
        record.name
    )
}
