//! The loop that applies the planner's updates, and owns the volumes that need work.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use futures_util::{StreamExt, stream};
use mirrorvol_api::ErrorCode;
use mirrorvol_core::{
    id::Name,
    record::{StoredRecord, SwapOutcome, VolumeRecord},
};
use mirrorvol_metadata::get_unix_time_ms;
use mirrorvol_policy::{
    ownership::OwnershipScheduler,
    planner::{Planner, RecordUpdate},
};
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

use crate::{
    context::Context,
    failure::Failure,
    ownership::{OwnerLiveness, Ownership, read_owner_liveness},
};

const MIN_PASS_INTERVAL: Duration = Duration::from_millis(50);
const MAX_PASS_INTERVAL: Duration = Duration::from_secs(1);
/// The pause after a pass, as a multiple of its duration. It bounds the loop's share of one core.
const PAUSE_FACTOR: u32 = 20;
pub const MAX_CONCURRENT_WRITES: usize = 256;

pub async fn reconcile_volumes(context: Arc<Context>) {
    let mut changes = context.watcher.subscribe_to_changes();
    let mut scheduler = OwnershipScheduler::new(context.incarnation);
    let mut planner = None;
    let mut attempts = JoinSet::new();
    let mut pause = Duration::ZERO;
    loop {
        let _ = timeout(MAX_PASS_INTERVAL, changes.changed()).await;
        sleep(pause).await;
        changes.mark_unchanged();
        if context.refresh_view().await.is_err() || context.check_health().is_err() {
            pause = MIN_PASS_INTERVAL;
            continue;
        }
        let (start, now) = (Instant::now(), context.watcher.get_time());
        while let Some(result) = attempts.try_join_next() {
            scheduler.finish_attempt(result.expect("an attempt does not panic"), now);
        }
        let is_elected = context.leadership.is_leader();
        if is_elected != planner.is_some() {
            tracing::info!(is_elected, "the election changed");
            planner =
                is_elected.then(|| Planner::new(context.policy.clone(), fastrand::u64(..), now));
        }
        let view_revision = context.watcher.read_state().get_revision();
        let (updates, due) = {
            let view = &context.watcher.read_state().view;
            let claimed = context.claims.lock().keys().copied().collect();
            let updates =
                planner.as_mut().map(|planner| planner.plan_updates(view, now, get_unix_time_ms()));
            (updates.unwrap_or_default(), scheduler.select_volumes(view, &claimed, is_elected, now))
        };
        pause = (start.elapsed() * PAUSE_FACTOR).clamp(MIN_PASS_INTERVAL, MAX_PASS_INTERVAL);
        for stored in due {
            let context = context.clone();
            attempts.spawn(async move {
                if let Err(failure) = settle_volume(&context, &stored).await {
                    tracing::warn!(volume = %stored.record.name, %failure, "cannot take the volume over");
                }
                stored.record.volume.id
            });
        }
        let apply = |update| apply_update(&context, update, view_revision);
        stream::iter(updates).for_each_concurrent(MAX_CONCURRENT_WRITES, apply).await;
    }
}

/// `update` was planned at `view_revision`. After a conflict or an unknown outcome, a later pass decides again.
pub async fn apply_update(context: &Context, update: RecordUpdate, view_revision: i64) {
    let RecordUpdate { expected_revision, record, reasons } = update;
    // A drain that starts after the plan must not end before this write assigns its node.
    let mut added_nodes =
        Vec::from_iter(record.membership.assignments.iter().map(|it| it.node.clone()));
    if let Some(previous) = context.watcher.read_state().view.volumes.get(&record.name) {
        added_nodes.retain(|node| previous.record.find_assignment(node).is_none());
    } else {
        return;
    }
    let swap =
        context.metadata.swap_assignments(expected_revision, &record, &added_nodes, view_revision);
    if let SwapOutcome::Written { .. } = swap.await {
        context.counters.record_updates.inc();
        reasons.into_iter().for_each(|reason| context.publish_volume_event(&record.name, reason));
    }
}

/// Waits while `owner` is unregistered but works: a fault of etcd must not stop its guest.
async fn wait_for_owner(
    context: &Context,
    record: &VolumeRecord,
    owner: &Name,
) -> Result<OwnerLiveness, Failure> {
    let mut liveness = read_owner_liveness(context, record).await?;
    if liveness == OwnerLiveness::HeardByNodes {
        let message = format!(
            "{owner} has lost its etcd lease, but keeps the volume: the nodes still hear from it"
        );
        context.publish_volume_event(&record.name, message);
    }
    while liveness == OwnerLiveness::HeardByNodes {
        sleep(MAX_PASS_INTERVAL).await;
        liveness = read_owner_liveness(context, record).await?;
    }
    Ok(liveness)
}

async fn settle_volume(context: &Arc<Context>, stored: &StoredRecord) -> Result<(), Failure> {
    if let Some(owner) = &stored.record.membership.owner
        && owner.incarnation != context.incarnation
    {
        match wait_for_owner(context, &stored.record, &owner.name).await? {
            OwnerLiveness::Absent => {}
            OwnerLiveness::Unknown => {
                let message =
                    format!("no member has answered whether it hears from {}", owner.name);
                return Err(Failure::new(ErrorCode::Unavailable, message));
            }
            OwnerLiveness::Registered | OwnerLiveness::HeardByNodes => return Ok(()),
        }
    }
    context.metadata.check_cluster().await?;
    let ownership = Ownership::acquire(context, stored.clone());
    ownership.get_volume().enable_clone_copy();
    // An early end needs no handling: the successor does the work, or a later pass sees it undone.
    let _ = ownership.get_volume().wait_until(|status| status.is_settled).await;
    ownership.release().await;
    Ok(())
}
