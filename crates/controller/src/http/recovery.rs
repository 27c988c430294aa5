//! `cluster recover`: the plan, the waivers, and the wait for their result.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::Duration,
};

use axum::{Json, extract::State};
use futures_util::{StreamExt, TryStreamExt, stream};
use mirrorvol_api::{
    DaemonRole, ErrorCode, RecoverCluster, RecoveryOutcome, RecoveryReport,
    routes::{GET_RECOVERY_PLAN, RECOVER_CLUSTER},
};
use mirrorvol_core::{
    counter::Epoch,
    id::{Name, join_names},
    record::{Availability, VolumeRecord},
};
use mirrorvol_policy::{
    recovery::{Machines, NameError, RecoveryPlan, VolumePlan, build_report, plan_recovery},
    view::{NodeProcess, View},
};
use tokio::time::{Instant, sleep, timeout};
use utoipa_axum::routes;

use super::{ApiRouter, Reply, nodes::PROBE_TIMEOUT};
use crate::{
    context::Context,
    failure::Failure,
    reconciler::MAX_CONCURRENT_WRITES,
    replicas::{MAX_CONCURRENT_NODES, list_replicas},
};

/// A registration outlasts its process by less than this.
const REGISTRATION_TIMEOUT: Duration = Duration::from_secs(9);
/// The request ends when no further volume has been settled for this long.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub fn build_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(get_recovery_plan, recover_cluster))
}

/// Returns what the unavailable volumes wait for, and what proceeding without all of it risks.
#[utoipa::path(get, path = GET_RECOVERY_PLAN.path, responses((status = OK, body = RecoveryReport)))]
async fn get_recovery_plan(State(context): State<Arc<Context>>) -> Reply<RecoveryReport> {
    context.metadata.check_cluster().await?;
    let state = context.watcher.read_state();
    let view = &state.build_status_view();
    let plan = plan_recovery(view, None);
    Ok(Json(build_report(view, &plan.counts, plan.volumes)))
}

/// Ends the waits for the named machines. Returns when each of their volumes is served or refused.
#[utoipa::path(post, path = RECOVER_CLUSTER.path, request_body = RecoverCluster, responses((status = OK, body = RecoveryReport)))]
async fn recover_cluster(
    State(context): State<Arc<Context>>,
    Json(request): Json<RecoverCluster>,
) -> Reply<RecoveryReport> {
    if request.without.is_empty() {
        let message = "`without` is empty: name at least one node, rack or gateway";
        return Err(Failure::new(ErrorCode::InvalidRequest, message));
    }
    let etcd_restart_id = context.metadata.check_cluster().await?.etcd_restart_id;
    let selection = Selection::resolve_names(&context, &request.without).await?;
    if request.is_dry_run {
        let view = selection.read_view(&context);
        let plan = plan_recovery(&view, Some(&selection.machines));
        return Ok(Json(build_report(&view, &plan.counts, plan.volumes)));
    }
    let message = format!("proceeding without {}", join_names(&request.without));
    context.publish_event(None, None, message);
    let mut progress = Progress::default();
    let (mut max_settled_count, mut deadline) = (0, Instant::now() + PROGRESS_TIMEOUT);
    loop {
        context.refresh_view().await?;
        let view = selection.read_view(&context);
        if view.continuity.etcd_restart_id != etcd_restart_id || view.outdated_reason.is_some() {
            let message = "etcd has restarted during the recovery; check the plan, and repeat it";
            return Err(Failure::new(ErrorCode::Conflict, message));
        }
        let plan = plan_recovery(&view, Some(&selection.machines));
        let has_written = apply_plan(&context, etcd_restart_id, &plan).await?;
        let volumes = progress.update_volumes(&view, plan.volumes);
        let affected = volumes.iter().filter(|it| it.status.is_affected);
        let settled_count =
            affected.clone().filter(|it| it.status.outcome != RecoveryOutcome::Pending).count();
        if settled_count > max_settled_count {
            (max_settled_count, deadline) = (settled_count, Instant::now() + PROGRESS_TIMEOUT);
        }
        if (!has_written && settled_count == affected.count()) || Instant::now() > deadline {
            return Ok(Json(build_report(&view, &plan.counts, volumes)));
        }
        sleep(POLL_INTERVAL).await;
    }
}

struct Selection {
    machines: Machines,
    /// The processes of the named nodes that are registered, and did not answer a probe.
    silent_processes: HashMap<Name, NodeProcess>,
}

impl Selection {
    async fn resolve_names(context: &Context, names: &[Name]) -> Result<Self, Failure> {
        let processes: HashMap<_, _> = {
            let view = &context.watcher.read_state().view;
            let nodes = names.iter().flat_map(|name| view.find_target_nodes(name));
            nodes
                .filter_map(|it| Some((it.clone(), view.find_live_process(&it)?.clone())))
                .collect()
        };
        let probes = stream::iter(processes).map(|(node, process)| async move {
            let answer = timeout(PROBE_TIMEOUT, list_replicas(context, &node)).await;
            (!matches!(answer, Ok(Ok(_)))).then_some((node, process))
        });
        let results: Vec<_> = probes.buffer_unordered(MAX_CONCURRENT_NODES).collect().await;
        let silent_processes = results.into_iter().flatten().collect();
        let mut selection = Self { machines: Machines::default(), silent_processes };
        // A gateway answers no probe, so only the expiry of its lease shows that it has stopped.
        let deadline = Instant::now() + REGISTRATION_TIMEOUT;
        let gateways = context.watcher.read_state().view.gateways.clone();
        loop {
            let mut view = selection.read_view(context);
            // Format 5 has no record of a gateway whose registration has expired.
            view.recorded_daemons
                .extend(gateways.keys().map(|it| (DaemonRole::Gateway, it.clone())));
            match Machines::resolve_names(&view, names) {
                Ok(machines) => {
                    selection.machines = machines;
                    return Ok(selection);
                }
                Err(NameError::Running(name))
                    if view.gateways.contains_key(&name) && Instant::now() < deadline => {}
                Err(error @ NameError::Running(_)) => {
                    return Err(Failure::new(ErrorCode::InUse, error.to_string()));
                }
                Err(error) => return Err(Failure::new(ErrorCode::NotFound, error.to_string())),
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns the controller's view, in which the silent processes are down.
    fn read_view(&self, context: &Context) -> View {
        let mut view = context.watcher.read_state().view.clone();
        for (name, node) in &mut view.nodes {
            node.process.take_if(|it| self.silent_processes.get(name) == Some(it));
        }
        view
    }
}

/// Returns whether `plan` had anything to write.
async fn apply_plan(
    context: &Context,
    etcd_restart_id: u64,
    plan: &RecoveryPlan,
) -> Result<bool, Failure> {
    let waivers = plan.volumes.iter().filter_map(|it| Some((&it.status, it.waiver.as_ref()?)));
    let writes = waivers.map(|(status, waiver)| async move {
        let change = |record: &mut VolumeRecord| {
            waiver.apply_to(record);
            Ok::<_, Failure>(())
        };
        context.metadata.update_record(&status.name, change).await?;
        context.publish_volume_event(&status.name, format!("proceeds without {waiver}"));
        Ok::<_, Failure>(())
    });
    let writes = Vec::from_iter(writes);
    let has_written = !writes.is_empty() || !plan.waived_witnesses.is_empty();
    stream::iter(writes).buffer_unordered(MAX_CONCURRENT_WRITES).try_collect::<()>().await?;
    if !plan.waived_witnesses.is_empty() {
        context.metadata.waive_witnesses(etcd_restart_id, &plan.waived_witnesses).await?;
    }
    Ok(has_written)
}

/// The volumes that the request has affected so far.
#[derive(Default)]
struct Progress {
    /// Each has its first plan, and the first epoch whose report can show the result.
    affected: BTreeMap<Name, (VolumePlan, Epoch)>,
}

impl Progress {
    /// Returns the state of each volume that is unavailable in `view`, or was affected earlier.
    fn update_volumes(&mut self, view: &View, plans: Vec<VolumePlan>) -> Vec<VolumePlan> {
        let mut volumes =
            BTreeMap::from_iter(plans.into_iter().map(|it| (it.status.name.clone(), it)));
        for (name, plan) in volumes.iter().filter(|entry| entry.1.status.is_affected) {
            let record = &view.volumes[name].record;
            let entry = self.affected.entry(name.clone()).or_insert((plan.clone(), Epoch::ZERO));
            // An owner that died leaves its last report, until a successor raises the epoch.
            if plan.waiver.is_some() && find_reported_outcome(record).is_some() {
                entry.1 = record.membership.epoch.get_next();
            }
        }
        for (name, (first, min_epoch)) in &mut self.affected {
            let Some(stored) = view.volumes.get(name) else { continue };
            let plan = volumes.entry(name.clone()).or_insert_with(|| {
                let record = &stored.record;
                let is_observed =
                    record.membership.epoch >= *min_epoch && view.continuity.covers_record(record);
                let outcome = find_reported_outcome(record).filter(|_| is_observed);
                let mut plan = first.clone();
                plan.status.outcome = outcome.unwrap_or(RecoveryOutcome::Pending);
                plan.status.waiting_for.clear();
                plan
            });
            first.risks.append(&mut plan.risks);
            first.risks.sort();
            first.risks.dedup();
            (plan.status.is_affected, plan.risks) = (true, first.risks.clone());
            if plan.status.outcome == RecoveryOutcome::Recoverable {
                plan.status.outcome = RecoveryOutcome::Pending;
            }
        }
        volumes.into_values().collect()
    }
}

fn find_reported_outcome(record: &VolumeRecord) -> Option<RecoveryOutcome> {
    match record.status.report.availability {
        Availability::Writable => Some(RecoveryOutcome::Recovered),
        Availability::ReadOnly => Some(RecoveryOutcome::ReadOnly),
        _ => None,
    }
}
