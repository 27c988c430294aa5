//! `mirrorvol volume scrub`.

use std::time::Duration;

use anyhow::{Result, ensure};
use mirrorvol_api::{Empty, ReplicaState, ScrubStatus, VolumeState, VolumeStatus, routes};
use mirrorvol_core::{id::Name, record::REPLICA_COUNT};
use tokio::time::sleep;

use super::{
    Context, POLL_INTERVAL,
    format::{format_count, format_state},
    volume_view::render_scrub,
};

/// The time for an owner to reconnect to a node that has just started.
const REJOIN_DELAY: Duration = Duration::from_secs(3);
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
    if result.replica_count < REPLICA_COUNT as u64 {
        eprintln!(
            "warning: only the replicas in sync were read; see `mirrorvol volume status {name}`"
        );
    }
    ensure!(
        result.lost_block_count == 0,
        "{name} has {} without a valid copy: overwrite them, or restore the volume from a backup",
        format_count(result.lost_block_count, "block")
    );
    Ok(())
}

/// Returns whether more replicas are usable than the scrub read, as after a node's restart.
async fn has_missed_replica(context: &Context, name: &Name, result: &ScrubStatus) -> Result<bool> {
    if result.replica_count >= REPLICA_COUNT as u64 {
        return Ok(false);
    }
    sleep(REJOIN_DELAY).await;
    let status: VolumeStatus = context.api.poll_value(routes::GET_VOLUME, &[name]).await?;
    let usable = (status.replicas.iter()).filter(|replica| {
        !matches!(replica.state, ReplicaState::Offline | ReplicaState::Quarantined)
    });
    Ok(usable.count() as u64 > result.replica_count)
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
        ensure!(
            blocked_duration <= REJOIN_DELAY,
            "volume {name} is {}, so its scrub stays pending until it takes writes again; see \
             `mirrorvol volume status {name}`",
            format_state(status.state)
        );
        sleep(POLL_INTERVAL).await;
    }
}
