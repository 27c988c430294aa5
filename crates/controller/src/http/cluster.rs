//! The cluster's summary, and the rebuild of the volume records from the replicas.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{Json, extract::State};
use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use mirrorvol_api::{
    ClusterStatus, ErrorCode, RebuildCluster, RebuildOutcome, RebuildReport,
    routes::{GET_CLUSTER, REBUILD_CLUSTER},
};
use mirrorvol_core::{
    id::{DiskId, Name, join_names},
    lineage::GenerationId,
    message::{AdminReply, AdminRequest, ReplicaDetails},
    record::{StoredRecord, VolumeRecord},
};
use mirrorvol_metadata::{Client, Error, NodeRecord, WriteOutcome, run_in_attempt};
use mirrorvol_policy::{
    assessment::is_marked_outdated,
    planner::update_racks,
    rebalance::count_planned_moves,
    rebuild_names::plan_renames,
    rebuild_plan::{FleetSurvey, RebuildStep, assume_fences, compute_min_epoch, plan_rebuild},
    summary::summarize_cluster,
};
use utoipa_axum::routes;

use super::{
    ApiRouter, Reply, snapshot_attachments::remove_attachments, upgrade::describe_versions,
};
use crate::{
    context::Context,
    failure::Failure,
    reconciler::MAX_CONCURRENT_WRITES,
    replicas::{MAX_CONCURRENT_NODES, call_node, list_replicas, query_node_replicas},
    saved_files::restore_reports,
    tombstone::Tombstone,
};

/// A failed rebuild leaves the cluster unusable, so conflicts end it only after both of these.
const MIN_ATTEMPT_COUNT: usize = 5;
const CONFLICT_TIMEOUT: Duration = Duration::from_secs(60);

pub fn build_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(get_cluster)).routes(routes!(rebuild_cluster))
}

/// Returns the cluster's summary.
#[utoipa::path(get, path = GET_CLUSTER.path, responses((status = OK, body = ClusterStatus)))]
async fn get_cluster(State(context): State<Arc<Context>>) -> Json<ClusterStatus> {
    crate::member_lag::survey_members(&context, |_| true).await;
    let elected_controller = context.leadership.get_leader();
    let state = context.watcher.read_state();
    let rates = state.resync_meter.get_rates(context.watcher.get_time());
    let mut status = summarize_cluster(&state.build_status_view(), rates);
    let planned_count = count_planned_moves(&state.view, context.policy.overcommit_ratio);
    status.moves = state.move_meter.summarize_moves(planned_count, context.watcher.get_time());
    status.warnings.splice(..0, state.etcd_health.list_warnings());
    status.advisories.extend(state.etcd_health.list_advisories());
    status.warnings.extend(state.certificate_warning.clone());
    let latency_target_micros = state.find_latency_target_micros();
    describe_versions(&context, &state, &mut status);
    Json(ClusterStatus { elected_controller, latency_target_micros, ..status })
}

/// Rebuilds the volume records from the replicas, after etcd was lost or restored from a backup.
#[utoipa::path(post, path = REBUILD_CLUSTER.path, request_body = RebuildCluster, responses((status = OK, body = RebuildReport)))]
async fn rebuild_cluster(
    State(context): State<Arc<Context>>,
    Json(request): Json<RebuildCluster>,
) -> Reply<RebuildReport> {
    let ids = request.kept_generations.iter().map(|id| id.parse::<GenerationId>());
    let kept_generations = (ids.collect::<Result<Vec<_>, _>>()).map_err(|error| {
        Failure::new(ErrorCode::InvalidRequest, format!("kept_generations: {error}"))
    })?;
    let _allocation_guard = context.allocation_lock.lock().await;
    if request.is_restored && !request.is_dry_run {
        context.metadata.mark_outdated("an operator reported a restore".into()).await?;
    }
    let mut rebuilt = Vec::new();
    let deadline = Instant::now() + CONFLICT_TIMEOUT;
    for _ in (0..).take_while(|&count| count < MIN_ATTEMPT_COUNT || Instant::now() < deadline) {
        // Each attempt derives its writes from the replicas, so none is replayed.
        let rebuild = attempt_rebuild(&context, &request, &kept_generations, &mut rebuilt);
        if let Some(report) = run_in_attempt(None, rebuild).await? {
            return Ok(Json(report));
        }
    }
    let message = "volume records keep changing during the rebuild; run it again";
    Err(Failure::new(ErrorCode::Contended, message))
}

/// Gives the records of `survey` the names that their replicas have. Returns false after a conflict.
async fn repeat_renames(
    context: &Context,
    metadata: &Client,
    survey: &mut FleetSurvey,
    is_dry_run: bool,
) -> Result<bool, Failure> {
    for (index, name) in plan_renames(survey) {
        let stored = &mut survey.records[index];
        let record = VolumeRecord { name, ..stored.record.clone() };
        if !is_dry_run {
            match metadata.create_idempotent_client().rename_record(stored, record.clone()).await {
                Ok(WriteOutcome::Written { revision }) => stored.revision = revision,
                Ok(WriteOutcome::Conflict(_)) | Err(Error::AllocationSuperseded) => {
                    return Ok(false);
                }
                Err(error) => return Err(error.into()),
            }
            let message =
                format!("the rebuild has renamed it to {}, as its replicas show", record.name);
            context.publish_volume_event(&stored.record.name, message);
        }
        stored.record = VolumeRecord { version: record.version + 1, ..record };
    }
    Ok(true)
}

/// Returns `None` if an owner changed a record, or etcd may have been restored, meanwhile.
/// `rebuilt` accumulates over the attempts.
async fn attempt_rebuild(
    context: &Context,
    request: &RebuildCluster,
    kept_generations: &[GenerationId],
    rebuilt: &mut Vec<RebuildOutcome>,
) -> Result<Option<RebuildReport>, Failure> {
    let change_count = context.metadata.get_change_count();
    let mut survey = survey_fleet(context, request).await?;
    survey.kept_generations.extend(kept_generations);
    if survey.answered_nodes.is_empty() {
        let message = "no node answered; start the nodes, and rebuild again";
        return Err(Failure::new(ErrorCode::Conflict, message));
    }
    check_lost_nodes(&survey)?;
    let Some(metadata) = confirm_orphans(context, &mut survey, request.is_dry_run).await? else {
        return Ok(None);
    };
    let metadata = &metadata;
    if !repeat_renames(context, metadata, &mut survey, request.is_dry_run).await? {
        return Ok(None);
    }
    if request.is_dry_run {
        assume_fences(&mut survey);
    }
    let (mut steps, unchanged_count) = plan_rebuild(&survey);
    for (_, record) in steps.iter_mut().filter(|it| it.result.is_ok()).flat_map(|it| &mut it.write)
    {
        update_racks(&context.watcher.read_state().view, &mut record.membership);
    }
    // It precedes the writes that make the volumes usable again.
    if !request.is_dry_run && (survey.is_outdated || steps.iter().any(|it| it.write.is_some())) {
        context.metadata.mark_requests_lost().await?;
    }
    let unchanged_volume_count = unchanged_count.saturating_sub(rebuilt.len());
    let apply = |step: RebuildStep| async move {
        let is_applied = request.is_dry_run || apply_step(context, metadata, &step).await?;
        Ok::<_, Failure>(is_applied.then_some(step))
    };
    let results = stream::iter(steps).map(apply).buffered(MAX_CONCURRENT_WRITES);
    let results: Vec<_> = results.try_collect().await?;
    let has_conflict = results.iter().any(Option::is_none);
    let mut refused = Vec::new();
    for RebuildStep { volume, result, .. } in results.into_iter().flatten() {
        match result {
            Ok(message) => rebuilt.push(RebuildOutcome { volume, message }),
            Err(message) => refused.push(RebuildOutcome { volume, message }),
        }
    }
    if has_conflict {
        return Ok(None);
    }
    let node_count = survey.answered_nodes.len();
    if !request.is_dry_run {
        let is_selected =
            |name: &Name| survey.is_outdated || rebuilt.iter().any(|it| it.volume == *name);
        restore_reports(context, &survey.answered_nodes, is_selected).await?;
        // An absent node may hold a volume that no other has. Its missing record must not count as a
        // deletion, nor its name as free, so the cluster keeps its mark.
        let awaited_nodes = &survey.absent_nodes - &survey.lost_nodes;
        if survey.is_outdated && !awaited_nodes.is_empty() && refused.is_empty() {
            let message = format!(
                "{} did not answer, and may hold volumes; start them and rebuild again, or add \
                 --lost-node for each that is lost for good",
                join_names(&awaited_nodes)
            );
            return Err(Failure::new(ErrorCode::Conflict, message));
        }
        // The refused volumes are now marked one by one, so the others can be used.
        if survey.is_outdated && awaited_nodes.is_empty() {
            // No replica shows which of a backup's snapshot attachments have ended since.
            remove_attachments(context, |_| true).await?;
            match context.metadata.finish_rebuild(change_count).await {
                Err(_) if context.metadata.get_change_count() != change_count => return Ok(None),
                result => result?,
            }
        }
        context.watcher.edit_state(|state| {
            state.view.orphans.clear();
            state.changed_nodes.extend(survey.answered_nodes);
        });
    }
    let (rebuilt, absent_nodes) = (std::mem::take(rebuilt), Vec::from_iter(survey.absent_nodes));
    Ok(Some(RebuildReport { node_count, absent_nodes, unchanged_volume_count, rebuilt, refused }))
}

fn check_lost_nodes(survey: &FleetSurvey) -> Result<(), Failure> {
    let known = list_node_names(survey);
    let Some(name) = survey.lost_nodes.difference(&known).next() else { return Ok(()) };
    let message = format!(
        "neither etcd nor a node that answered knows a node {name}; correct or omit `--lost-node \
         {name}`"
    );
    Err(Failure::new(ErrorCode::NotFound, message))
}

/// Includes every node that a refusal can name.
fn list_node_names(survey: &FleetSurvey) -> BTreeSet<Name> {
    let records = survey.records.iter().map(|stored| &stored.record);
    let summaries = survey.replicas.values().flatten().map(|details| &details.summary);
    let generations = (summaries.clone().flat_map(|it| it.lineage.iter().chain(&it.prepared)))
        .chain(records.clone().flat_map(|record| &record.membership.head));
    (generations.flat_map(|entry| &entry.members).map(|member| &member.node))
        .chain(summaries.flat_map(|it| &it.copy_targets).map(|target| &target.node))
        .chain(records.flat_map(|record| &record.membership.assignments).map(|entry| &entry.node))
        .chain(survey.answered_nodes.union(&survey.absent_nodes))
        .cloned()
        .collect()
}

/// Reads the records first: if one changes during the queries, the write that replaces it fails.
async fn survey_fleet(context: &Context, request: &RebuildCluster) -> Result<FleetSurvey, Failure> {
    context.refresh_view().await?;
    let is_outdated =
        request.is_restored || context.watcher.read_state().view.outdated_reason.is_some();
    let term = context.watcher.read_state().view.continuity.terms.last;
    let records = context.metadata.list_entries::<VolumeRecord>().await?;
    let nodes = context.metadata.list_entries::<NodeRecord>().await?;
    let rebuild_ms = context.metadata.compute_rebuild_time_ms().await?;
    let mut survey = FleetSurvey {
        is_outdated,
        records: records.into_iter().map(StoredRecord::from).collect(),
        replicas: BTreeMap::new(),
        answered_nodes: BTreeSet::new(),
        answered_disks: BTreeMap::new(),
        absent_nodes: BTreeSet::new(),
        lost_nodes: request.lost_nodes.iter().cloned().collect(),
        kept_generations: Vec::new(),
        min_epoch: compute_min_epoch(rebuild_ms),
        term,
    };
    let queries = stream::iter(nodes).map(|node| async move {
        let name = node.value.last_registration.name;
        let answer = query_node(context, &name).await;
        (name, answer)
    });
    let mut known_nodes = BTreeSet::new();
    for (node, answer) in queries.buffered(MAX_CONCURRENT_NODES).collect::<Vec<_>>().await {
        let Some((disk_id, replicas, node_names)) = answer else {
            survey.absent_nodes.insert(node);
            continue;
        };
        survey.answered_disks.insert(node.clone(), disk_id);
        survey.answered_nodes.insert(node);
        known_nodes.extend(node_names);
        for details in replicas {
            survey.replicas.entry(details.volume.id).or_default().push(details);
        }
    }
    survey.absent_nodes.extend(&known_nodes - &survey.answered_nodes);
    Ok(survey)
}

/// Removes from `survey` the replicas of deleted volumes, and of those that another controller has
/// created since `survey.records` were read. Returns `None` if such a record needs another survey.
///
/// The writes of the returned client fail after any later creation of a record.
async fn confirm_orphans(
    context: &Context,
    survey: &mut FleetSurvey,
    is_dry_run: bool,
) -> Result<Option<Client>, Failure> {
    let recorded_ids = BTreeSet::from_iter(survey.records.iter().map(|it| it.record.volume.id));
    let orphan_ids = &BTreeSet::from_iter(survey.replicas.keys().copied()) - &recorded_ids;
    let mut metadata = context.metadata.clone();
    if orphan_ids.is_empty() {
        return Ok(Some(metadata));
    }
    if !is_dry_run {
        metadata = metadata.start_allocation().await?;
    }
    // A tombstone replaces its record, so this order of the listings finds one of the two.
    let records = context.metadata.list_entries::<VolumeRecord>().await?;
    let tombstones = context.metadata.list_entries::<Tombstone>().await?;
    for record in records.iter().map(|it| &it.value).filter(|it| orphan_ids.contains(&it.volume.id))
    {
        if survey.is_outdated || is_marked_outdated(record) {
            return Ok(None);
        }
        survey.replicas.remove(&record.volume.id);
    }
    let continuity = match survey.is_outdated {
        true => None,
        false => Some(context.metadata.check_cluster().await?),
    };
    let tombstones = BTreeMap::from_iter(tombstones.iter().map(|it| (&it.value.key, &it.value)));
    survey.replicas.retain(|id, replicas| {
        if orphan_ids.contains(id)
            && let Some(tombstone) = tombstones.get(&Tombstone::format_key(*id))
        {
            replicas.retain(|details| !tombstone.covers_replica(details, continuity));
        }
        !replicas.is_empty()
    });
    Ok(Some(metadata))
}

/// Returns the disk of `node`, its replicas, and the names of the nodes that it knows.
async fn query_node(
    context: &Context,
    node: &Name,
) -> Option<(DiskId, Vec<ReplicaDetails>, Vec<Name>)> {
    context.watcher.read_state().view.find_live_process(node)?;
    let query_disk = || async {
        match call_node(context, node, AdminRequest::ListKnownNodes).await {
            Ok(AdminReply::KnownNodes { names, disk_id }) => Some((disk_id, names)),
            _ => None,
        }
    };
    let (initial_disk_id, _) = query_disk().await?;
    let volumes = list_replicas(context, node).await.ok()?;
    let replicas = query_node_replicas(context, node, volumes).await.ok()?;
    let (disk_id, names) = query_disk().await?;
    (disk_id == initial_disk_id).then_some((disk_id, replicas, names))
}

/// Returns false if the volume needs another survey.
async fn apply_step(
    context: &Context,
    metadata: &Client,
    step: &RebuildStep,
) -> Result<bool, Failure> {
    if !step.fences.is_empty() {
        let calls =
            step.fences.iter().map(|(node, request)| call_node(context, node, request.clone()));
        // After a failure, the volume is marked and refused like any other.
        if try_join_all(calls).await.is_ok() {
            return Ok(false);
        }
    }
    let Some((expected_revision, record)) = &step.write else { return Ok(true) };
    // A conflict only repeats the survey, so it may also stand for a write whose outcome is unknown.
    let metadata = metadata.create_idempotent_client();
    let result = match *expected_revision {
        Some(revision) => metadata.swap_rebuilt_record(revision, record).await,
        None => metadata.create_record(record).await,
    };
    let is_written = match result {
        Err(Error::AllocationSuperseded) => false,
        result => matches!(result?, WriteOutcome::Written { .. }),
    };
    if is_written {
        let message = step.result.clone().unwrap_or_else(|cause| format!("not rebuilt: {cause}"));
        context.publish_volume_event(&step.volume, message);
    }
    Ok(is_written)
}
