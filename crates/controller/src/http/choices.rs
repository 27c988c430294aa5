//! The operator's choice between histories: its preview, forced promotion and resolution.
//!
//! A choice applies only to the positions that its preview showed. It is checked against the
//! replicas, and the takeover is conditional on the epoch at which they were queried.
//!
//! Keeping the history that is being served changes nothing that a client sees. So it needs no detach,
//! and a gateway that owns the volume erases the other histories itself.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use axum::{
    Json,
    extract::{Path, State},
};
use mirrorvol_api::{
    ChoicePreview, ConfirmChoice, ErrorCode, VolumeStatus,
    routes::{FORCE_PROMOTE, PREVIEW_CHOICE, RESOLVE_VOLUME},
};
use mirrorvol_core::{
    coordinator::CloseReason,
    counter::Epoch,
    id::{Name, join_names},
    lineage::Generation,
    record::{Availability, Branch, OwnerKind, StoredRecord, VolumeRecord},
};
use mirrorvol_policy::{
    assessment::Assessment,
    choice::{Choice, ChoiceError, evaluate_choice, has_same_content, is_finding_recorded},
    clones::find_clone_loss_warning,
    lineage::{Answer, Survey},
};
use tokio::time::{Instant, sleep};
use utoipa_axum::routes;

use super::{
    ApiRouter, Reply,
    volume_state::{check_detached, read_detached_volume, read_status, wait_for_record},
};
use crate::{
    context::Context,
    failure::Failure,
    ownership::{OwnerLiveness, Ownership, STEP_TIMEOUT, build_step_timeout, read_owner_liveness},
    replicas::{query_replica, read_snapshot_names, survey_volume},
    witness_rounds::find_promotion_warning,
};

const MAX_TAKEOVER_ATTEMPTS: usize = 5;
const ACTIVATION_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Whether the volume may have clients during a choice. A promotion never permits any.
#[derive(Clone, Copy, PartialEq)]
enum ClientPolicy {
    Keep,
    Refuse,
}

/// The owner that carries out a choice.
enum Executor {
    Controller(Ownership),
    /// The live owner of this record, from which the choice was derived.
    Gateway(Box<VolumeRecord>),
}

impl Executor {
    /// Returns the executor's epoch once the record meets `condition`. See `Ownership::wait_for_step`.
    async fn wait_for_step(
        &self,
        context: &Context,
        step: &str,
        condition: impl Fn(&VolumeRecord) -> bool,
    ) -> Result<Result<Epoch, CloseReason>, Failure> {
        match self {
            Self::Controller(ownership) => {
                let status = ownership.wait_for_step(step, |it| condition(&it.record)).await?;
                Ok(status.map(|status| status.record.membership.epoch))
            }
            Self::Gateway(surveyed) => {
                let find_epoch = |record: &VolumeRecord| {
                    (record.volume.id == surveyed.volume.id
                        && record.version >= surveyed.version
                        && condition(record))
                    .then_some(surveyed.membership.epoch)
                };
                let epoch =
                    wait_for_record(context, &surveyed.name, STEP_TIMEOUT, find_epoch).await;
                epoch.map(Ok).ok_or_else(|| build_step_timeout(step, &surveyed.name))
            }
        }
    }

    async fn release_volume(self) {
        if let Self::Controller(ownership) = self {
            ownership.release().await;
        }
    }
}

pub fn build_routes() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(preview_choice))
        .routes(routes!(force_promote))
        .routes(routes!(resolve_volume))
}

/// Shows what keeping this replica's history discards.
#[utoipa::path(get, path = PREVIEW_CHOICE.path, params(("volume" = String, Path), ("node" = String, Path)), responses((status = OK, body = ChoicePreview)))]
async fn preview_choice(
    State(context): State<Arc<Context>>,
    Path((name, node)): Path<(Name, Name)>,
) -> Reply<ChoicePreview> {
    Ok(Json(read_choice(&context, &name, &node, ClientPolicy::Keep).await?.1.preview))
}

/// Makes this replica the head. The writes that it lacks are given up.
#[utoipa::path(post, path = FORCE_PROMOTE.path, params(("volume" = String, Path), ("node" = String, Path)), request_body = ConfirmChoice, responses((status = OK, body = VolumeStatus)))]
async fn force_promote(
    State(context): State<Arc<Context>>,
    Path((name, node)): Path<(Name, Name)>,
    Json(request): Json<ConfirmChoice>,
) -> Reply<VolumeStatus> {
    let (executor, choice) =
        apply_choice(&context, &name, &node, &request.token, ClientPolicy::Refuse).await?;
    executor.release_volume().await;
    if !choice.preview.needs_promotion && !choice.is_current {
        let message = format!(
            "{node} was not promoted: another replica of volume {name} is current, and {node} is \
             resynced from it without any loss; see `mirrorvol volume status {name}`"
        );
        return Err(Failure::new(ErrorCode::Conflict, message));
    }
    read_status(&context, &name).await
}

/// Keeps this replica's history, and erases every history that diverged from it.
#[utoipa::path(post, path = RESOLVE_VOLUME.path, params(("volume" = String, Path), ("node" = String, Path)), request_body = ConfirmChoice, responses((status = OK, body = VolumeStatus)))]
async fn resolve_volume(
    State(context): State<Arc<Context>>,
    Path((name, node)): Path<(Name, Name)>,
    Json(request): Json<ConfirmChoice>,
) -> Reply<VolumeStatus> {
    let (executor, Choice { preview, discards, lossless_discards, .. }) =
        apply_choice(&context, &name, &node, &request.token, ClientPolicy::Keep).await?;
    let is_chosen = |branch: &&Branch| {
        discards.iter().chain(&lossless_discards).any(|chosen| has_same_content(chosen, branch))
    };
    let is_recorded = |record: &VolumeRecord| {
        let is_quarantined = |chosen| {
            record.membership.quarantined.iter().any(|branch| has_same_content(chosen, branch))
        };
        discards.iter().all(is_quarantined)
            && lossless_discards.iter().all(|branch| is_finding_recorded(record, branch))
    };
    let epoch = executor.wait_for_step(&context, "the quarantine", is_recorded).await??;

    let add_discards = |record: &mut VolumeRecord| {
        if record.membership.epoch != epoch {
            return Err(CloseReason::Fenced.into());
        }
        record.membership.discards =
            record.membership.quarantined.iter().filter(is_chosen).cloned().collect();
        Ok(())
    };
    let stored = context.update_volume(&name, add_discards).await?;
    let nodes = join_names(discards.iter().map(|branch| &branch.node));
    context.publish_volume_event(
        &name,
        format!(
            "an operator kept the history of {node}, and discarded [{nodes}]{}",
            describe_lost_snapshots(&preview)
        ),
    );

    // A replica that did not answer is erased when it returns.
    let answered = preview.discarded.iter().filter(|history| history.position.is_some());
    let lossless = lossless_discards.iter().map(|branch| &branch.node);
    let answered: Vec<_> = answered.map(|history| &history.node).chain(lossless).collect();
    let is_erased = |record: &VolumeRecord| {
        record.version >= stored.record.version
            && !record.membership.discards.iter().any(|branch| answered.contains(&&branch.node))
    };
    // A later owner finishes the discards.
    let _ = executor.wait_for_step(&context, "the resolution", is_erased).await?;
    executor.release_volume().await;
    read_status(&context, &name).await
}

/// Returns a clause to append to the event of a choice.
fn describe_lost_snapshots(preview: &ChoicePreview) -> String {
    match &preview.lost_snapshots[..] {
        [] => String::new(),
        names => format!("; snapshots given up: {}", names.join(", ")),
    }
}

async fn read_choice(
    context: &Context,
    name: &Name,
    node: &Name,
    clients: ClientPolicy,
) -> Result<(StoredRecord, Choice), Failure> {
    context.metadata.check_cluster().await?;
    if clients == ClientPolicy::Keep {
        let (stored, choice) = survey_choice(context, name, node).await?;
        if !choice.preview.needs_promotion {
            return Ok((stored, choice));
        }
    }
    read_detached_volume(context, name).await?;
    let (stored, choice) = survey_choice(context, name, node).await?;
    check_detached(context, &stored.record).await?;
    Ok((stored, choice))
}

async fn survey_choice(
    context: &Context,
    name: &Name,
    node: &Name,
) -> Result<(StoredRecord, Choice), Failure> {
    let (stored, answers) = survey_volume(context, name).await?;
    context.check_record_current(&stored.record)?;
    let mut directories = BTreeMap::new();
    for (node, answer) in &answers {
        if let Some(details) = answer.get_details()
            && let Some(names) = read_snapshot_names(context, details).await?
        {
            directories.insert(node.clone(), names);
        }
    }
    let assessment = Assessment::new(&context.watcher.read_state().view, &stored.record);
    let quorum_warning = find_promotion_warning(&context.watcher.read_state().view, &answers);
    let mut choice =
        evaluate_choice(&Survey::new(&stored.record, answers), &assessment, &directories, node)
            .map_err(|error| {
                let code = if error == ChoiceError::NotAssigned {
                    ErrorCode::NotFound
                } else {
                    ErrorCode::Conflict
                };
                Failure::new(
                    code,
                    format!("the replica of volume {name} on {node} cannot be kept: {error}"),
                )
            })?;
    if choice.preview.needs_promotion {
        choice.preview.warnings.extend(quorum_warning);
    }
    let (view, id) = (&context.watcher.read_state().view, stored.record.volume.id);
    choice.preview.warnings.extend(find_clone_loss_warning(view, id, &choice.lost_snapshot_ids));
    Ok((stored, choice))
}

/// Takes the volume over unless a live gateway owns it and, if necessary, commits the forced generation.
async fn apply_choice(
    context: &Arc<Context>,
    name: &Name,
    node: &Name,
    token: &str,
    clients: ClientPolicy,
) -> Result<(Executor, Choice), Failure> {
    for _ in 0..MAX_TAKEOVER_ATTEMPTS {
        let (stored, choice) = read_choice(context, name, node, clients).await?;
        if choice.preview.token != token {
            let message =
                format!("the replicas of volume {name} changed after the preview; review it again");
            return Err(Failure::new(ErrorCode::PreviewOutdated, message));
        }
        let record = &stored.record;
        if !choice.preview.needs_promotion
            && record.membership.owner.as_ref().is_some_and(|it| it.kind == OwnerKind::Gateway)
            && read_owner_liveness(context, record).await? != OwnerLiveness::Absent
        {
            return Ok((Executor::Gateway(Box::new(stored.record)), choice));
        }
        let ownership = match choice.preview.needs_promotion {
            true => Ownership::promote(context, stored, node.clone()),
            false => Ownership::acquire(context, stored),
        };
        match ownership
            .wait_for_step("the takeover", |status| status.availability != Availability::Starting)
            .await?
        {
            Ok(status) => {
                if choice.preview.needs_promotion {
                    wait_for_activation(context, &status.record, node).await?;
                    let loss = describe_lost_snapshots(&choice.preview);
                    let message = format!("an operator force-promoted {node}{loss}");
                    context.publish_volume_event(name, message);
                }
                return Ok((Executor::Controller(ownership), choice));
            }
            Err(CloseReason::Contended) => {}
            Err(reason) => return Err(reason.into()),
        }
    }
    Err(CloseReason::Contended.into())
}

/// Waits until `node` has durably activated the promotion in `record`. Until then its replica looks
/// like that of a failed promotion, so a restore of etcd would revert the promotion without a trace.
async fn wait_for_activation(
    context: &Context,
    record: &VolumeRecord,
    node: &Name,
) -> Result<(), Failure> {
    let is_promotion = |entry: &Generation| {
        entry.is_forced() && entry.epoch == record.membership.last_forced_epoch
    };
    let deadline = Instant::now() + STEP_TIMEOUT;
    while let Answer::Replica(details) = query_replica(context, node, record.volume.id).await
        && Instant::now() < deadline
    {
        if details.summary.lineage.iter().any(is_promotion) {
            return Ok(());
        }
        sleep(ACTIVATION_POLL_INTERVAL).await;
    }
    let name = &record.name;
    let message = format!(
        "the promotion of {node} is recorded in etcd, but that node has not confirmed it; start \
         {node}, and check `mirrorvol volume status {name}`"
    );
    Err(Failure::new(ErrorCode::Unavailable, message))
}
