//! The loop that applies the planner's updates, and owns the volumes that need work.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use futures_util::{StreamExt, stream};
use mirrorvol_core::record::{StoredRecord, SwapOutcome};
use mirrorvol_metadata::get_unix_time_ms;
use mirrorvol_policy::{
    ownership::OwnershipScheduler,
    planner::{Planner, RecordUpdate},
};
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

use crate::{context::Context, failure::Failure, ownership::Ownership};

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
        let apply = |update| apply_update(&context, update);
        stream::iter(updates).for_each_concurrent(MAX_CONCURRENT_WRITES, apply).await;
    }
}

/// After a conflict or an unknown outcome, a later pass decides again.
pub async fn apply_update(context: &Context, update: RecordUpdate) {
    let RecordUpdate { expected_revision, record, reasons } = update;
    if let SwapOutcome::Written { .. } =
        context.metadata.swap_record(expected_revision, &record).await
    {
        context.counters.record_updates.inc();
        reasons.into_iter().for_each(|reason| context.publish_volume_event(&record.name, reason));
    }
}

async fn settle_volume(context: &Arc<Context>, stored: &StoredRecord) -> Result<(), Failure> {
    // The owner may have registered again since the pass.
    if let Some(owner) = &stored.record.owner
        && owner.incarnation != context.incarnation
        && context.metadata.is_owner_live(owner).await?
    {
        return Ok(());
    }
    context.metadata.check_cluster().await?;
    let ownership = Ownership::acquire(context, stored.clone());
    // An early end needs no handling: the successor does the work, or a later pass sees it undone.
    let _ = ownership.get_volume().wait_until(|status| status.is_settled).await;
    ownership.release().await;
    Ok(())
}
