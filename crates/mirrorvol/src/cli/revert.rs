//! `mirrorvol snapshot revert`.

use anyhow::{Context as _, Result, bail, ensure};
use clap::Args;
use mirrorvol_api::{RevertSnapshot, RevertState, routes};
use mirrorvol_core::snapshot::SnapshotName;

use super::{Context, POLL_INTERVAL, format::start_progress_bar, volume_view::render_status};

#[derive(Args)]
pub struct RevertOptions {
    #[arg(value_name = "NAME@SNAPSHOT")]
    name: SnapshotName,
    /// Write zeros in place of the blocks that the snapshot has lost
    #[arg(long)]
    skip_corrupt_blocks: bool,
    /// Confirm that the volume's writes since its newest snapshot are discarded
    #[arg(long)]
    yes: bool,
}

pub async fn revert_volume(context: &Context, options: RevertOptions) -> Result<()> {
    let RevertOptions { name, skip_corrupt_blocks, yes } = options;
    let volume = &name.volume;
    ensure!(
        yes,
        "this would give {volume} the content of {name}, and permanently discard the writes that no \
         snapshot holds. Nothing was changed: add --yes to confirm, after `mirrorvol snapshot create \
         {volume}@NAME` if you want to keep them"
    );
    let request = RevertSnapshot { skip_corrupt_blocks, snapshot_id: None };
    let mut revert = context
        .api
        .call_route(routes::REVERT_SNAPSHOT, &[volume, &name.snapshot], &request)
        .await?;
    let (id, bar) = (revert.id.clone(), start_progress_bar(100, "{percent}%, {eta} remaining"));
    while !revert.state.has_ended() {
        bar.set_position(revert.percent.into());
        tokio::time::sleep(POLL_INTERVAL).await;
        let status = context.api.poll_value(routes::GET_VOLUME, &[volume]).await;
        let status = status.context("the revert continues without this command")?;
        revert = status.revert.clone().filter(|revert| revert.id == id).with_context(|| {
            format!("{volume} no longer lists this revert; see `mirrorvol volume status {volume}`")
        })?;
        if revert.state == RevertState::Blocked
            || (!revert.state.has_ended() && !status.waiting_for.is_empty())
        {
            bail!(
                "the revert is blocked, and continues by itself once the cause ends.\n{}",
                render_status(&status)
            );
        }
    }
    ensure!(
        revert.state == RevertState::Completed,
        "an operator has given the revert up; see `mirrorvol volume status {volume}`, and repeat it"
    );
    context.print_result(&revert, |_| format!("Reverted {volume} to {name}."))
}
