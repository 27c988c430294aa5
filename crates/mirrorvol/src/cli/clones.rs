//! `mirrorvol volume flatten`, and a clone's status as text.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Args;
use futures_util::{StreamExt, TryStreamExt, stream};
use mirrorvol_api::{CloneStatus, Empty, VolumeState, VolumeStatus, routes};
use mirrorvol_core::id::Name;

use super::{
    Context, POLL_INTERVAL,
    format::{format_bytes, format_count, format_percent, start_transfer_bar},
};

/// The wait fails once a copy has been unable to advance for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_CONCURRENT_CALLS: usize = 16;

#[derive(Args)]
pub struct FlattenOptions {
    #[arg(required = true, value_name = "NAME")]
    names: Vec<Name>,
    /// Return once the volumes no longer need their parents
    #[arg(long)]
    wait: bool,
}

pub fn render_clone(clone: &CloneStatus) -> String {
    let CloneStatus { source, total_bytes, .. } = clone;
    match clone.finished_bytes {
        _ if clone.is_flat => format!("{source}, no longer needed"),
        Some(finished_bytes) => {
            let percent = format_percent(finished_bytes, *total_bytes);
            format!("{source}, {percent} of {} copied", format_bytes(*total_bytes))
        }
        None => format!("{source}, progress unknown until the volume is writable"),
    }
}

fn find_unfinished_clone(volume: &VolumeStatus) -> Option<&CloneStatus> {
    volume.clone.as_ref().filter(|clone| !clone.is_flat)
}

pub async fn flatten_volumes(context: &Context, options: FlattenOptions) -> Result<()> {
    let requests = stream::iter(&options.names).map(|name| async move {
        context.api.call_route(routes::FLATTEN_VOLUME, &[name], &Empty {}).await
    });
    let mut volumes: Vec<_> = requests.buffered(MAX_CONCURRENT_CALLS).try_collect().await?;
    if options.wait {
        wait_until_flat(context, &mut volumes).await?;
    }
    context.print_result(&volumes, |volumes| {
        match volumes.iter().filter_map(find_unfinished_clone).count() {
            0 => format!("No parent is needed by {}.", format_count(volumes.len(), "volume")),
            count => format!(
                "Copying into {} without a rate limit. `mirrorvol volume status` shows the progress.",
                format_count(count, "clone")
            ),
        }
    })
}

/// Polls only the first unfinished volumes, so that many names cost no more than a few.
async fn wait_until_flat(context: &Context, volumes: &mut [VolumeStatus]) -> Result<()> {
    let sum_bytes = |volumes: &[VolumeStatus], get_bytes: fn(&CloneStatus) -> u64| {
        volumes.iter().filter_map(|volume| volume.clone.as_ref()).map(get_bytes).sum()
    };
    let bar = start_transfer_bar(sum_bytes(volumes, |clone| clone.total_bytes));
    let mut progress_time = Instant::now();
    loop {
        let is_unfinished = |volume: &&mut VolumeStatus| find_unfinished_clone(volume).is_some();
        let (mut polled_count, mut stall_reason) = (0, None);
        for volume in volumes.iter_mut().filter(is_unfinished) {
            let status = context.api.fetch_value(routes::GET_VOLUME, &[&volume.name]).await?;
            ensure!(status.id == volume.id, "volume {} was replaced during its copy", volume.name);
            let is_blocked = find_unfinished_clone(&status)
                .map(|clone| clone.error.is_some() || status.state < VolumeState::Degraded);
            *volume = status;
            match is_blocked {
                None => continue,
                Some(true) => {
                    _ = stall_reason.get_or_insert((volume.name.clone(), volume.reason.clone()))
                }
                Some(false) => progress_time = Instant::now(),
            }
            polled_count += 1;
            if polled_count == MAX_CONCURRENT_CALLS {
                break;
            }
        }
        bar.set_position(sum_bytes(volumes, |clone| clone.finished_bytes.unwrap_or(0)));
        if polled_count == 0 {
            return Ok(());
        }
        if let Some((name, reason)) = stall_reason {
            ensure!(
                progress_time.elapsed() < STALL_TIMEOUT,
                "the copy into {name} has not advanced for {STALL_TIMEOUT:?}: {}. See `mirrorvol \
                 volume status {name}`; the copy resumes by itself",
                reason.unwrap_or_default()
            );
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
