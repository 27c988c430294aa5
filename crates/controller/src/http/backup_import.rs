//! The import of a backup stream. This controller owns the volume meanwhile, and is its only client.
//!
//! A full backup goes into a new volume, which is deleted if the import fails. A delta is written
//! under a durable intent, and whichever owner follows an unfinished import reverts it.

use std::{sync::Arc, time::Duration};

use axum::{
    Json,
    body::Body,
    extract::{Path, Query, State},
};
use mirrorvol_api::{
    CreateVolumes, DeleteVolume, ErrorCode, ImportedBackup, ResizeVolume, VolumeReference,
    backup_stream::{BackupFrame, BackupHeader},
    routes::IMPORT_BACKUP,
};
use mirrorvol_core::{
    block::BLOCK_LENGTH,
    format::Feature,
    id::Name,
    record::VolumeRecord,
    snapshot::{ImportedSnapshot, RevertGoal, RevertOutcome, RevertStage, Snapshot, SnapshotArea},
};
use mirrorvol_policy::placement::check_file_size_limits;
use tokio::time::timeout;
use utoipa_axum::routes;

use super::{
    ApiRouter, Reply,
    abandoned_imports::remove_interrupted_import,
    backup_upload::{Upload, write_blocks},
    creation::{confirm_import, create_volumes},
    deletion::delete_volume,
    resize::execute_resize,
    revert::{find_stage, start_revert},
    volume_state::{check_snapshot_list, read_confirmed_volume, wait_for_record},
};
use crate::{
    actor::run_until_client_exit,
    context::Context,
    failure::Failure,
    ownership::{Ownership, STEP_TIMEOUT},
    pin::{has_expected_tags, reset_pinned_id},
};

/// The snapshot may wait for the slot of a deleted one.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(120);

pub fn build_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(import_backup))
}

struct Import<'a> {
    context: &'a Arc<Context>,
    volume: &'a Name,
    header: BackupHeader,
    id: u64,
}

/// Creates a volume from a full backup, or applies a delta to a detached volume that equals the
/// delta's base. Either also creates the backup's snapshot. A failure changes nothing.
#[utoipa::path(put, path = IMPORT_BACKUP.path, params(("volume" = String, Path)), request_body(content = String, content_type = "application/octet-stream"), responses((status = OK, body = ImportedBackup)))]
async fn import_backup(
    State(context): State<Arc<Context>>,
    Path(volume): Path<Name>,
    body: Body,
) -> Reply<ImportedBackup> {
    let mut upload = Upload::new(body);
    context.metadata.get_active_format().require_feature(Feature::Reverts)?;
    let Some(BackupFrame::Header(header)) = upload.read_frame().await? else {
        unreachable!("the decoder requires a header");
    };
    let import = Import { context: &context, volume: &volume, header, id: fastrand::u64(..) };
    let imported = match import.header.base {
        Some(_) => import.apply_delta(&mut upload).await?,
        None => import.create_volume(&mut upload).await?,
    };
    let message = format!(
        "snapshot {} imported from a backup of {}",
        imported.snapshot, import.header.volume
    );
    context.publish_volume_event(&volume, message);
    Ok(Json(imported))
}

fn append_message(mut failure: Failure, sentence: &str) -> Failure {
    failure.0.message += &format!(". {sentence}");
    failure
}

impl Import<'_> {
    fn describe_result(&self, base: Option<Name>, data_bytes: u64) -> ImportedBackup {
        let (snapshot, size_bytes) = (self.header.snapshot.name.clone(), self.header.size_bytes);
        ImportedBackup { snapshot, base, size_bytes, data_bytes }
    }

    fn build_goal(&self, base: Option<&Snapshot>) -> RevertGoal {
        RevertGoal::Import(ImportedSnapshot {
            base_id: base.map(|base| base.id),
            origin_id: self.header.snapshot.id,
            name: self.header.snapshot.name.clone(),
            size_bytes: self.header.size_bytes,
            created_millis: self.header.created_millis,
        })
    }

    fn check_not_imported(&self, record: &VolumeRecord) -> Result<(), Failure> {
        check_snapshot_list(self.context, record)?;
        let (volume, published) = (self.volume, &record.snapshots.published);
        let copy = published.iter().find(|it| it.get_content_id() == self.header.snapshot.id);
        if copy.is_some_and(|copy| record.snapshots.may_drop_import(copy)) {
            let message = format!(
                "an earlier import of this backup is pending until volume {volume} is writable; see \
                 `mirrorvol volume status {volume}`"
            );
            return Err(Failure::new(ErrorCode::VolumeUnavailable, message));
        }
        let message = match (copy, record.specification.is_importing) {
            (Some(_), true) => format!(
                "volume {volume} has this backup, and lacks only its confirmation; run `mirrorvol \
                 volume confirm-import {volume} --yes`"
            ),
            (None, true) => format!(
                "an import of volume {volume} has not finished. If it was interrupted, run `mirrorvol \
                 volume delete {} --force --yes`, and import the full backup again",
                VolumeReference::Id(record.volume.id)
            ),
            (Some(Snapshot { name, .. }), false) => format!(
                "volume {volume} already has this backup, as snapshot {name}. To get that content, run \
                 `mirrorvol snapshot revert {volume}@{name} --yes`"
            ),
            (None, false) => return Ok(()),
        };
        Err(Failure::new(ErrorCode::AlreadyExists, message))
    }

    fn find_base<'a>(&self, record: &'a VolumeRecord) -> Result<&'a Snapshot, Failure> {
        self.check_not_imported(record)?;
        let (BackupHeader { volume: source, size_bytes, .. }, volume) = (&self.header, self.volume);
        let (expected, list) =
            (self.header.base.as_ref().expect("a delta has a base"), &record.snapshots);
        let problem = match list.published.iter().find(|it| it.get_content_id() == expected.id) {
            Some(base) if base.size_bytes <= *size_bytes => {
                return Ok(record.resolve_snapshot(&base.name)?);
            }
            Some(_) => "the delta is smaller than that snapshot".into(),
            None if list.find_snapshot(&expected.name).is_ok() => {
                format!(
                    "{volume}@{} is another snapshot of that name; import a full backup as a new volume",
                    expected.name
                )
            }
            None => format!(
                "volume {volume} has no copy of it; import the earlier backups first, and see \
                 `mirrorvol snapshot list {volume}`"
            ),
        };
        let message = format!(
            "the backup is a delta to {source}@{} (id {}), but {problem}",
            expected.name, expected.id
        );
        Err(Failure::new(ErrorCode::BaseMismatch, message))
    }

    async fn apply_delta(&self, upload: &mut Upload) -> Result<ImportedBackup, Failure> {
        let Self { context, volume, id, .. } = *self;
        let record =
            read_confirmed_volume(context, volume).await.map_err(|failure| {
                match failure.0.code {
                    ErrorCode::NotFound => append_message(
                        failure,
                        "The backup is a delta: import its full backup first",
                    ),
                    _ => failure,
                }
            })?;
        let base = self.find_base(&record)?.name.clone();
        let build_goal = |record: &VolumeRecord| Ok(self.build_goal(Some(self.find_base(record)?)));
        let ownership = start_revert(context, volume, id, build_goal).await?;
        let (data_bytes, result) = self.write_snapshot(ownership, upload).await;
        // The reconciler acquires the volume, and its owner decides the outcome.
        let find_outcome = |record: &VolumeRecord| match find_stage(record, id) {
            Some(RevertStage::Ended(outcome)) => Some(Some(outcome)),
            stage => stage.is_none().then_some(None),
        };
        let outcome = wait_for_record(context, volume, STEP_TIMEOUT, find_outcome).await.flatten();
        let sentence = match (outcome, &result) {
            (_, Ok(())) | (Some(RevertOutcome::Completed), _) => {
                return Ok(self.describe_result(Some(base), data_bytes));
            }
            (Some(RevertOutcome::BaseChanged(block)), _) => {
                let message = format!(
                    "volume {volume} has changed since the delta's base {volume}@{base}: the block at \
                     offset {} differs or is unreadable. To discard those changes, run `mirrorvol \
                     snapshot revert {volume}@{base} --yes`, and import the delta again",
                    block * BLOCK_LENGTH
                );
                return Err(Failure::new(ErrorCode::BaseMismatch, message));
            }
            (Some(RevertOutcome::Cancelled), _) => {
                format!("Volume {volume} has its former content")
            }
            _ => format!(
                "Unless it has the new snapshot, volume {volume} returns to its former content; see \
                 `mirrorvol volume status {volume}`"
            ),
        };
        Err(append_message(result.expect_err("a success has returned"), &sentence))
    }

    async fn create_volume(&self, upload: &mut Upload) -> Result<ImportedBackup, Failure> {
        let Self { context, volume, id, .. } = *self;
        if let Some(stored) = context.metadata.read_snapshot_record(volume).await?
            && (has_expected_tags() || !remove_interrupted_import(context, &stored.record).await?)
        {
            self.check_not_imported(&context.read_volume(volume).await?.record)?;
            let message = format!(
                "volume {volume} exists, and a full backup needs a new one; choose another name"
            );
            return Err(Failure::new(ErrorCode::AlreadyExists, message));
        }
        if has_expected_tags() {
            let message = format!(
                "the volume {volume} that If-Match names does not exist, and none was created"
            );
            return Err(Failure::new(ErrorCode::PreconditionFailed, message));
        }
        reset_pinned_id();
        let (state, path) = (|| State(context.clone()), || Path(volume.clone()));
        let request = CreateVolumes {
            labels: Default::default(),
            names: vec![volume.clone()],
            size_bytes: Some(self.header.size_bytes),
            source: None,
            min_write_replicas: None,
            limits: Default::default(),
            is_import: true,
        };
        let created = create_volumes(state(), Json(request)).await?;
        // This read pins the name to that id, for all later steps.
        if created.ids != [context.read_volume(volume).await?.record.volume.id.to_string()] {
            let message = format!("volume {volume} was deleted and replaced during the import");
            return Err(Failure::new(ErrorCode::Contended, message));
        }
        let build_goal = |record: &VolumeRecord| {
            let mut extended = record.clone();
            extended.volume.snapshot_area = Some(SnapshotArea::DEFAULT);
            check_file_size_limits(&context.watcher.read_state().view, &extended)?;
            Ok(self.build_goal(None))
        };
        let (data_bytes, result) = match start_revert(context, volume, id, build_goal).await {
            Ok(ownership) => self.write_snapshot(ownership, upload).await,
            Err(failure) => (0, Err(failure)),
        };
        if let Err(failure) = result {
            let sentence = match self.delete_incomplete_volume().await {
                // The elected controller may have deleted it first.
                Err(Failure(error)) if error.code != ErrorCode::NotFound => format!(
                    "An incomplete volume may remain; see `mirrorvol volume status {volume}`"
                ),
                _ => format!("Volume {volume} was not created"),
            };
            return Err(append_message(failure, &sentence));
        }
        let advice =
            format!("The backup is stored: run `mirrorvol volume confirm-import {volume} --yes`");
        let _status =
            confirm_import(state(), path()).await.map_err(|it| append_message(it, &advice))?;
        Ok(self.describe_result(None, data_bytes))
    }

    /// An operator who has confirmed the import meanwhile may be using the volume.
    async fn delete_incomplete_volume(&self) -> Result<(), Failure> {
        if !self.context.read_volume(self.volume).await?.record.specification.is_importing {
            return Err(Failure::new(ErrorCode::Conflict, "the import was confirmed"));
        }
        let (state, path) = (State(self.context.clone()), Path(self.volume.clone()));
        delete_volume(state, path, Query(DeleteVolume { force: true })).await.map(drop)
    }

    /// Writes the blocks and the snapshot, and releases the volume. Also returns the bytes of data.
    async fn write_snapshot(
        &self,
        ownership: Ownership,
        upload: &mut Upload,
    ) -> (u64, Result<(), Failure>) {
        let mut data_bytes = 0;
        let steps = async {
            self.wait_for_start(&ownership).await?;
            let is_new_volume = self.header.base.is_none();
            data_bytes =
                write_blocks(self.context, ownership.get_volume(), upload, is_new_volume).await?;
            self.commit_snapshot(&ownership).await
        };
        let result = steps.await;
        ownership.release().await;
        (data_bytes, result)
    }

    /// The comparison with the base has no time limit, but needs a writable volume.
    async fn wait_for_start(&self, ownership: &Ownership) -> Result<(), Failure> {
        let is_requested =
            |record: &_| matches!(find_stage(record, self.id), Some(RevertStage::Requested { .. }));
        let wait =
            ownership.get_volume().wait_until(|it| it.is_settled || !is_requested(&it.record));
        match run_until_client_exit(wait).await.transpose()? {
            Some(status) if find_stage(&status.record, self.id) == Some(RevertStage::Importing) => {
                Ok(())
            }
            _ => Err(self.describe_refusal("start")),
        }
    }

    async fn commit_snapshot(&self, ownership: &Ownership) -> Result<(), Failure> {
        let Self { context, volume, id, header: BackupHeader { size_bytes, .. } } = *self;
        if ownership.get_volume().get_status().record.volume.size_bytes < size_bytes {
            let request = ResizeVolume { size_bytes, reconnect: false };
            let _status =
                execute_resize(context.clone(), volume.clone(), request, Some(id)).await?;
        }
        let request_commit = |record: &mut VolumeRecord| match record.request_import_commit(id) {
            true => Ok(()),
            false => Err(self.describe_refusal("finish")),
        };
        let stored = context.update_volume(volume, request_commit).await?;
        ownership.get_volume().update_record(Some(stored));
        let has_ended = |record: &_| {
            matches!(
                find_stage(record, id),
                None | Some(RevertStage::Ended(_) | RevertStage::Reverting(_))
            )
        };
        let wait = ownership.get_volume().wait_until(|status| has_ended(&status.record));
        let status = timeout(COMMIT_TIMEOUT, wait).await.ok().transpose()?;
        match status.and_then(|status| find_stage(&status.record, id)) {
            Some(RevertStage::Ended(RevertOutcome::Completed)) => Ok(()),
            _ => Err(self.describe_refusal("finish")),
        }
    }

    fn describe_refusal(&self, verb: &str) -> Failure {
        let message = format!(
            "the import could not {verb}: volume {} must be writable, have free space, and stay with this controller",
            self.volume
        );
        Failure::new(ErrorCode::VolumeUnavailable, message)
    }
}
