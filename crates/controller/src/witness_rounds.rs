//! The elected controller's witness rounds. One round serves all decisions that wait at its start.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures_util::{StreamExt, stream};
use mirrorvol_core::{
    id::Name,
    record::{Availability, VolumeRecord},
    witness::{PendingDecisions, WitnessCheck, Witnesses},
};
use mirrorvol_metadata::{Event, EventLevel, WitnessRound};
use mirrorvol_policy::{lineage::Answer, view::View};
use tokio::time::{Instant, sleep, timeout};

use crate::{context::Context, failure::Failure, reconciler::MAX_CONCURRENT_WRITES};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A listing of the counters grows with the fleet.
const POLL_INTERVAL_PER_NODE: Duration = Duration::from_micros(200);
/// A round costs two writes for each node. These pauses bound their mean rate at 400 a second, and at
/// 2,000 while a volume refuses writes.
const PAUSE_PER_NODE: Duration = Duration::from_millis(5);
const URGENT_PAUSE_PER_NODE: Duration = Duration::from_millis(1);

/// The result of the last round.
struct FinishedRound {
    /// `None` if `witnesses` were only read.
    end_time: Option<Instant>,
    /// `Term::rebuilt_at_ms` and `Continuity::etcd_restart_id`. `witnesses` may have changed with
    /// either.
    etcd_restart: (u64, u64),
    witnesses: Witnesses,
}

pub async fn run_rounds(context: Arc<Context>) {
    let mut changes = context.watcher.subscribe_to_changes();
    let mut last_round = None;
    loop {
        let _ = timeout(MAX_POLL_INTERVAL, changes.changed()).await;
        let poll_interval = compute_poll_interval(&context.watcher.read_state().view);
        sleep(poll_interval).await;
        changes.mark_unchanged();
        if !context.leadership.is_leader() || context.check_health().is_err() {
            last_round = None;
        } else if let Err(failure) = run_due_round(&context, &mut last_round).await {
            tracing::debug!(%failure, "a witness round failed");
            sleep(MAX_POLL_INTERVAL).await;
        }
    }
}

fn compute_poll_interval(view: &View) -> Duration {
    MIN_POLL_INTERVAL + POLL_INTERVAL_PER_NODE * view.nodes.len() as u32
}

fn is_removed(view: &View, node: &Name) -> bool {
    view.nodes.get(node).is_none_or(|node| node.is_removed)
}

fn list_decisions(
    view: &View,
    select: fn(&VolumeRecord) -> Option<PendingDecisions>,
) -> Vec<(Name, PendingDecisions)> {
    let volumes = view.volumes.iter();
    volumes
        .filter_map(|(name, stored)| select(&stored.record).map(|it| (name.clone(), it)))
        .collect()
}

fn get_etcd_restart(view: &View) -> (u64, u64) {
    (view.continuity.terms.last.rebuilt_at_ms, view.continuity.etcd_restart_id)
}

fn is_round_due(view: &View, last_round: Option<&FinishedRound>) -> bool {
    let records = view.volumes.values().map(|stored| &stored.record);
    let mut waiting = records.filter(|it| PendingDecisions::from_record(it).is_some()).peekable();
    let has_decision = waiting.peek().is_some();
    let is_urgent =
        waiting.any(|record| record.status.report.availability != Availability::Writable);
    let pause = if is_urgent { URGENT_PAUSE_PER_NODE } else { PAUSE_PER_NODE };
    let has_new_witnesses = || {
        let known = last_round.filter(|round| round.etcd_restart == get_etcd_restart(view));
        view.continuity.witness_check == WitnessCheck::Complete
            && known.is_none_or(|it| it.witnesses.propose_nodes(&view.list_witnesses()).is_some())
    };
    view.outdated_reason.is_none()
        && !view.nodes.is_empty()
        && last_round
            .and_then(|it| it.end_time)
            .is_none_or(|time| time.elapsed() >= pause * view.nodes.len() as u32)
        && (has_decision || has_new_witnesses())
}

async fn update_witness_check(context: &Context) -> Result<(), Failure> {
    if context
        .metadata
        .get_continuity()
        .is_some_and(|it| it.witness_check != WitnessCheck::Complete)
    {
        context.metadata.update_witness_check().await?;
        context.refresh_view().await?;
    }
    Ok(())
}

async fn run_due_round(
    context: &Context,
    last_round: &mut Option<FinishedRound>,
) -> Result<(), Failure> {
    update_witness_check(context).await?;
    if !is_round_due(&context.watcher.read_state().view, last_round.as_ref()) {
        return Ok(());
    }
    let (start_time, change_count) = (Instant::now(), context.metadata.get_change_count());
    context.refresh_view().await?;
    let (etcd_restart, nodes, decisions) = {
        let view = &context.watcher.read_state().view;
        (
            get_etcd_restart(view),
            view.list_witnesses(),
            list_decisions(view, PendingDecisions::from_record),
        )
    };
    if decisions.is_empty()
        && let Some(witnesses) = context.metadata.get_witnesses().await?
        && witnesses.propose_nodes(&nodes).is_none()
    {
        *last_round = Some(FinishedRound { end_time: None, etcd_restart, witnesses });
        return Ok(());
    }
    let round = context.metadata.start_witness_round(change_count, &nodes).await?;
    if !wait_for_quorum(context, change_count, &round).await? {
        return Ok(());
    }
    let (volume_count, duration) = (decisions.len(), start_time.elapsed());
    tracing::info!(volume_count, ?duration, "a witness quorum has recorded a round");
    let mark_volume = |(name, decisions): (Name, PendingDecisions)| async move {
        context.metadata.mark_witnessed(change_count, &name, &decisions).await
    };
    let results = stream::iter(decisions).map(mark_volume).buffer_unordered(MAX_CONCURRENT_WRITES);
    let results: Vec<_> = results.collect().await;
    let witnesses = round.finish_change().await?;
    *last_round = Some(FinishedRound { end_time: Some(Instant::now()), etcd_restart, witnesses });
    results.into_iter().collect::<Result<(), _>>()?;
    context.synchronize_view().await
}

/// Returns `false` if another controller is elected first.
async fn wait_for_quorum(
    context: &Context,
    change_count: u64,
    round: &WitnessRound,
) -> Result<bool, Failure> {
    let mut interval = compute_poll_interval(&context.watcher.read_state().view);
    while context.leadership.is_leader() {
        sleep(interval).await;
        interval = MAX_POLL_INTERVAL.min(interval * 3 / 2);
        let recording_nodes = round.list_recording_nodes().await?;
        let forced_promotions = {
            let view = &context.watcher.read_state().view;
            let has_quorum = |is_counted: &dyn Fn(&Name) -> bool| {
                round.get_nodes().has_quorum(is_counted, |node| is_removed(view, node))
            };
            if has_quorum(&|node| recording_nodes.contains(node)) {
                return Ok(true);
            }
            let is_possible =
                has_quorum(&|node| view.nodes.get(node).is_some_and(|it| it.is_writable()));
            if is_possible {
                Vec::new()
            } else {
                list_decisions(view, PendingDecisions::from_promotion)
            }
        };
        for (name, promotion) in forced_promotions {
            force_promotion(context, change_count, name, &promotion).await?;
        }
        update_witness_check(context).await?;
    }
    Ok(false)
}

/// The operator has accepted a loss of data, and the running nodes cannot form a quorum.
async fn force_promotion(
    context: &Context,
    change_count: u64,
    name: Name,
    promotion: &PendingDecisions,
) -> Result<(), Failure> {
    tracing::warn!(volume = %name, "{UNWITNESSED_PROMOTION_WARNING}");
    let event =
        Event::new(EventLevel::Warning, context.name.clone(), UNWITNESSED_PROMOTION_WARNING.into());
    context.metadata.store_event(&Event { volume: Some(name.clone()), ..event }).await?;
    context.metadata.mark_witnessed(change_count, &name, promotion).await?;
    context.synchronize_view().await
}

const UNWITNESSED_PROMOTION_WARNING: &str = "Too few nodes are up to record the promotion. If etcd is \
    restored from an earlier backup, a former gateway that still runs may revert it: stop that gateway.";

/// Returns the warning for the preview of a promotion, if the running nodes form no quorum. A node in
/// `answers` may have stopped too recently for its registration to have expired.
pub fn find_promotion_warning(view: &View, answers: &BTreeMap<Name, Answer>) -> Option<String> {
    let is_writable = |node: &Name| {
        view.nodes[node].is_writable() && !matches!(answers.get(node), Some(Answer::Unreachable(_)))
    };
    (!view.list_witnesses().has_quorum(is_writable, |_| false))
        .then(|| UNWITNESSED_PROMOTION_WARNING.into())
}
