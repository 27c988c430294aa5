//! Garbage collection: finds the replicas that no record assigns, and disposes of them.

use std::{collections::HashMap, sync::Arc, time::Duration};

use futures_util::{StreamExt, TryStreamExt, stream};
use mirrorvol_core::{
    discarded_writes::SavedFile,
    id::{Name, VolumeId},
    message::AdminReply,
};
use mirrorvol_metadata::get_unix_time_ms;
use mirrorvol_policy::{
    collection::{Collection, Decision, start_collection},
    lineage::Answer,
    planner::RecordUpdate,
};
use tokio::{task::JoinSet, time::sleep};

use crate::{
    context::Context,
    failure::Failure,
    http::collect_abandoned_imports,
    reconciler::{MAX_CONCURRENT_WRITES, apply_update},
    replicas::{
        MAX_CONCURRENT_NODES, MAX_CONCURRENT_REPLICAS, call_node, list_replicas, query_replica,
        query_replicas,
    },
    saved_files::report_saved_file,
    tombstone::{Tombstone, check_deletion},
};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A node's inventory is repeated after a delay that doubles from the first to the second.
const MIN_INTERVAL: Duration = Duration::from_secs(2);
const MAX_INTERVAL: Duration = Duration::from_mins(30);
/// For this long, a deleted volume's replica is recognized on a disk restored from a copy.
const TOMBSTONE_RETENTION: Duration = Duration::from_hours(7 * 24);
const PRUNE_INTERVAL: Duration = Duration::from_hours(1);

#[derive(Default)]
struct Schedule {
    due_time: Duration,
    interval: Duration,
    is_running: bool,
    /// The Unix time at which the last inventory began that left nothing to delete.
    clean_at_ms: u64,
}

#[derive(Default)]
struct Inventory {
    orphans: Vec<Name>,
    has_postponed: bool,
}

pub async fn collect_garbage(context: Arc<Context>) {
    loop {
        context.leadership.wait_for_leadership(true).await;
        tokio::select! {
            () = schedule_inventories(&context) => {}
            () = collect_abandoned_imports(&context) => {}
            () = context.leadership.wait_for_leadership(false) => {}
        }
        context.watcher.edit_state(|state| state.view.orphans.clear());
    }
}

async fn schedule_inventories(context: &Arc<Context>) {
    let mut schedules: HashMap<Name, Schedule> = HashMap::new();
    let mut tasks: JoinSet<(Name, u64, Result<Inventory, Failure>)> = JoinSet::new();
    let mut prune_time = context.watcher.get_time() + PRUNE_INTERVAL;
    loop {
        sleep(POLL_INTERVAL).await;
        let now = context.watcher.get_time();
        while let Some(result) = tasks.try_join_next() {
            let (node, start_ms, result) = result.expect("an inventory does not panic");
            let schedule = schedules.get_mut(&node).expect("a running inventory has a schedule");
            schedule.is_running = false;
            match result {
                Ok(Inventory { orphans, has_postponed }) => {
                    // After a change, one more inventory finds what a late request has recreated.
                    if !has_postponed && schedule.interval > MIN_INTERVAL {
                        (schedule.clean_at_ms, schedule.due_time) = (start_ms, now + MAX_INTERVAL);
                    }
                    context.watcher.edit_state(|state| state.view.orphans.insert(node, orphans));
                }
                Err(failure) => tracing::debug!(%node, %failure, "the inventory failed"),
            }
        }
        for node in context.watcher.take_changed_nodes() {
            let schedule = schedules.entry(node).or_default();
            (schedule.due_time, schedule.interval) = (now, Duration::ZERO);
        }
        start_inventories(context, &mut schedules, &mut tasks, now);
        if now >= prune_time {
            prune_time = now + PRUNE_INTERVAL;
            if let Err(failure) = prune_tombstones(context, &schedules).await {
                tracing::warn!(%failure, "cannot delete old tombstones");
            }
        }
    }
}

fn start_inventories(
    context: &Arc<Context>,
    schedules: &mut HashMap<Name, Schedule>,
    tasks: &mut JoinSet<(Name, u64, Result<Inventory, Failure>)>,
    now: Duration,
) {
    let state = context.watcher.read_state();
    if !state.is_loaded() || state.view.outdated_reason.is_some() {
        return;
    }
    let mut names_by_id = None;
    for (node, _) in state.view.nodes.iter().filter(|(_, node)| node.get_live_process().is_some()) {
        let schedule = schedules.entry(node.clone()).or_default();
        if schedule.is_running || now < schedule.due_time || tasks.len() >= MAX_CONCURRENT_NODES {
            continue;
        }
        schedule.is_running = true;
        schedule.interval = (schedule.interval * 2).clamp(MIN_INTERVAL, MAX_INTERVAL);
        schedule.due_time = now + schedule.interval;
        let names_by_id: &Arc<HashMap<_, _>> = names_by_id.get_or_insert_with(|| {
            let volumes = state.view.volumes.iter();
            Arc::new(
                volumes.map(|(name, stored)| (stored.record.volume.id, name.clone())).collect(),
            )
        });
        let (context, node, names_by_id) = (context.clone(), node.clone(), names_by_id.clone());
        tasks.spawn(async move {
            let start_ms = get_unix_time_ms();
            let result = take_inventory(&context, &node, &names_by_id).await;
            (node, start_ms, result)
        });
    }
}

async fn take_inventory(
    context: &Context,
    node: &Name,
    names_by_id: &HashMap<VolumeId, Name>,
) -> Result<Inventory, Failure> {
    let mut inventory = Inventory::default();
    let mut results = stream::iter(list_replicas(context, node).await?)
        .map(|id| inspect_replica(context, node, id, names_by_id))
        .buffer_unordered(MAX_CONCURRENT_REPLICAS);
    while let Some(Inventory { orphans, has_postponed }) = results.try_next().await? {
        inventory.orphans.extend(orphans);
        inventory.has_postponed |= has_postponed;
    }
    inventory.orphans.sort();
    Ok(inventory)
}

/// Disposes of the replica `id` if no record assigns it, and returns its part of the inventory.
async fn inspect_replica(
    context: &Context,
    node: &Name,
    id: VolumeId,
    names_by_id: &HashMap<VolumeId, Name>,
) -> Result<Inventory, Failure> {
    let mut inventory = Inventory::default();
    let known_name = names_by_id.get(&id);
    let stored =
        known_name.and_then(|name| context.watcher.read_state().view.volumes.get(name).cloned());
    if stored
        .is_some_and(|it| it.record.volume.id == id && it.record.find_assignment(node).is_some())
    {
        return Ok(inventory);
    }
    let details = match query_replica(context, node, id).await {
        Answer::Replica(details) => details,
        Answer::Missing => return Ok(inventory),
        Answer::Unreachable(_) => {
            inventory.has_postponed = true;
            return Ok(inventory);
        }
    };
    let name = &known_name.unwrap_or(&details.label.name).clone();
    let stored = context.metadata.read_record(name).await?;
    let tombstone = context.metadata.get_entry::<Tombstone>(&Tombstone::format_key(id)).await?;
    let record = stored.map(|stored| stored.record);
    let is_deleted = match tombstone {
        Some(stored) => check_deletion(context, stored.value, &details).await?,
        None => false,
    };
    let collection = start_collection(*details, record, is_deleted);
    // One replica that cannot be deleted now must not hold up the node's others.
    if let Err(failure) =
        collect_replica(context, node, (id, name), collection, &mut inventory).await
    {
        tracing::info!(volume = %name, %failure, "a deletion is postponed");
        inventory.has_postponed = true;
    }
    Ok(inventory)
}

async fn collect_replica(
    context: &Context,
    node: &Name,
    (id, name): (VolumeId, &Name),
    collection: Collection,
    inventory: &mut Inventory,
) -> Result<(), Failure> {
    let decision = match collection {
        Collection::Decided(decision) => decision,
        Collection::NeedsSurvey(surplus) => {
            let answers = query_replicas(context, surplus.list_nodes(), id).await;
            let stored = context.metadata.read_record(name).await?;
            surplus.finish_collection(&context.watcher.read_state().view, answers, stored)
        }
    };
    match decision {
        Decision::Keep => {}
        Decision::Postpone => inventory.has_postponed = true,
        Decision::ReportOrphan => {
            tracing::warn!(volume = %name, %node, %id, "a replica has no volume record");
            inventory.orphans.push(name.clone());
        }
        Decision::Delete { request, is_surplus, save_request, quarantine } => {
            if let Some(request) = save_request
                && let AdminReply::RetainedWritesSaved { path: Some(path) } =
                    call_node(context, node, request).await?
            {
                if let Some(update) = quarantine {
                    apply_collection_update(context, inventory, *update).await;
                    return Ok(());
                }
                let message = format!(
                    "the surplus replica on {node} holds writes that the members lack after their \
                     restart, and {path} on that node keeps a copy"
                );
                report_saved_file(context, name, id, SavedFile { node: node.clone(), path })
                    .await?;
                context.publish_volume_event(name, message);
            }
            context.metadata.check_cluster().await?;
            call_node(context, node, request).await?;
            context.counters.deleted_replicas.inc();
            tracing::info!(volume = %name, %id, %node, "deleted a replica");
            if is_surplus {
                context
                    .publish_volume_event(name, format!("deleted the surplus replica on {node}"));
            }
        }
        Decision::Update(update) => apply_collection_update(context, inventory, *update).await,
    }
    Ok(())
}

async fn apply_collection_update(
    context: &Context,
    inventory: &mut Inventory,
    update: RecordUpdate,
) {
    inventory.has_postponed = true;
    let view_revision = context.watcher.read_state().get_revision();
    apply_update(context, update, view_revision).await;
}

/// Deletes the old tombstones that every node has acted on. A node that is down retains them all.
async fn prune_tombstones(
    context: &Context,
    schedules: &HashMap<Name, Schedule>,
) -> Result<(), Failure> {
    let mut limit_ms = get_unix_time_ms().saturating_sub(TOMBSTONE_RETENTION.as_millis() as u64);
    for (name, node) in &context.watcher.read_state().view.nodes {
        if !node.is_removed {
            limit_ms = limit_ms.min(schedules.get(name).map_or(0, |schedule| schedule.clean_at_ms));
        }
    }
    let mut tombstones = context.metadata.list_entries::<Tombstone>().await?;
    tombstones.retain(|stored| stored.value.deleted_at_ms < limit_ms);
    let deletions = stream::iter(tombstones).map(|stored| async move {
        context.metadata.delete_entry::<Tombstone>(&stored.value.key, stored.revision).await
    });
    let results: Vec<_> = deletions.buffer_unordered(MAX_CONCURRENT_WRITES).collect().await;
    Ok(results.into_iter().try_for_each(|result| result.map(drop))?)
}
