//! `mirrorvol volume scrub`.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use mirrorvol_api::{Empty, ReplicaState, ScrubStatus, VolumeState, VolumeStatus, routes};
use mirrorvol_core::{
    id::{Name, join_names},
    record::REPLICA_COUNT,
};
use tokio::time::{Instant, sleep};

use super::{
    Context, POLL_INTERVAL,
    format::{format_count, format_state},
    losses::{render_snapshot_losses, render_volume_losses},
    volume_view::render_scrub,
};

/// The time for an owner to reconnect to a node that has just started.
const REJOIN_DELAY: Duration = Duration::from_secs(3);
const LOSS_CHECK_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_ATTEMPT_COUNT: usize = 3;

pub async fn scrub_volume(context: &Context, name: &Name, should_wait: bool) -> Result<()> {
    if !should_wait {
        let started = context.api.call_route(routes::START_SCRUB, &[name], &Empty {}).await?;
        return context.print_result(&started, |_| {
            format!("Requested a scrub. `mirrorvol volume status {name}` will show its result.")
        });
    }
    let mut result = run_scrub(context, name).await?;
    for _ in 1..MAX_ATTEMPT_COUNT {
        if !has_missed_replica(context, name, &result).await? {
            break;
        }
        let earlier_count = result.repaired_block_count;
        result = run_scrub(context, name).await?;
        result.repaired_block_count += earlier_count;
    }
    context
        .print_result(&result, |result| format!("Scrubbed {name}: {}.", render_scrub(result)))?;
    let mut errors = Vec::new();
    if !result.unread_nodes.is_empty() {
        errors.push(format!(
            "the scrub of {name} could not read the replica on {}: see `mirrorvol volume status \
             {name}`, and scrub again when every replica is in sync",
            join_names(&result.unread_nodes)
        ));
    } else if result.replica_count < REPLICA_COUNT as u64 {
        eprintln!("warning: {name} has only {}", format_count(result.replica_count, "replica"));
    }
    if result.lost_block_count > 0 {
        errors.push(describe_losses(&fetch_checked_status(context, name).await?));
    }
    ensure!(errors.is_empty(), "{}", errors.join("\n"));
    Ok(())
}

/// Returns the status once it has the snapshots' lost ranges, or else after `LOSS_CHECK_TIMEOUT`.
async fn fetch_checked_status(context: &Context, name: &Name) -> Result<VolumeStatus> {
    let deadline = Instant::now() + LOSS_CHECK_TIMEOUT;
    loop {
        let status: VolumeStatus = context.api.poll_value(routes::GET_VOLUME, &[name]).await?;
        if !status.is_loss_check_pending || Instant::now() >= deadline {
            return Ok(status);
        }
        sleep(POLL_INTERVAL).await;
    }
}

fn describe_losses(status: &VolumeStatus) -> String {
    let name = &status.name;
    let mut lines = vec![match render_volume_losses(status) {
        Some(losses) => format!("{name} has lost {losses}"),
        None => format!("no block of {name} itself is lost, so do not overwrite or restore it"),
    }];
    lines.extend(render_snapshot_losses(status).map(|it| format!("Lost in its snapshots: {it}")));
    lines.push(format!("`mirrorvol volume status {name}` lists the remedies, the safest first."));
    lines.join("\n")
}

/// Returns whether a replica that the scrub did not read is usable now, as after a node's restart.
async fn has_missed_replica(context: &Context, name: &Name, result: &ScrubStatus) -> Result<bool> {
    if result.unread_nodes.is_empty() {
        return Ok(false);
    }
    sleep(REJOIN_DELAY).await;
    let status: VolumeStatus = context.api.poll_value(routes::GET_VOLUME, &[name]).await?;
    let mut unread = status.replicas.iter().filter(|it| result.unread_nodes.contains(&it.node));
    Ok(unread.any(|it| !matches!(it.state, ReplicaState::Offline | ReplicaState::Quarantined)))
}

async fn run_scrub(context: &Context, name: &Name) -> Result<ScrubStatus> {
    let started = context.api.call_route(routes::START_SCRUB, &[name], &Empty {}).await?;
    let mut blocked_duration = Duration::ZERO;
    loop {
        let status = context.api.poll_value(routes::GET_VOLUME, &[name]).await?;
        if let Some(result) = status.last_scrub.filter(|scrub| scrub.request >= started.request) {
            return Ok(result);
        }
        let is_blocked = matches!(status.state, VolumeState::ReadOnly | VolumeState::Unavailable);
        blocked_duration =
            if is_blocked { blocked_duration + POLL_INTERVAL } else { Duration::ZERO };
        if blocked_duration > REJOIN_DELAY {
            let replicas = status.replicas.iter().filter(|it| it.state != ReplicaState::InSync);
            bail!(
                "volume {name} is {}, so its scrub stays pending until it takes writes again; see \
                 `mirrorvol volume status {name}` for the replicas on [{}]",
                format_state(status.state),
                join_names(replicas.map(|it| &it.node))
            );
        }
        sleep(POLL_INTERVAL).await;
    }
}
