//! `mirrorvol gateway`.

use anyhow::{Result, ensure};
use clap::Subcommand;
use mirrorvol_api::{Empty, routes};
use mirrorvol_core::id::Name;

use super::{Context, format::format_count};

#[derive(Subcommand)]
pub enum GatewayCommand {
    /// Let the volumes that wait for a stopped gateway continue without it
    Remove {
        gateway: Name,
        /// Confirm the removal
        #[arg(long)]
        yes: bool,
    },
}

pub async fn run_command(context: &Context, command: GatewayCommand) -> Result<()> {
    let GatewayCommand::Remove { gateway, yes } = command;
    ensure!(
        yes,
        "this would let the volumes of {gateway} continue without its record of their last writes. \
         If every disk that stored such a write was rolled back, old data is served, and that volume \
         stops when {gateway} returns. Nothing was changed: add --yes to confirm"
    );
    let removed = context.api.call_route(routes::REMOVE_GATEWAY, &[&gateway], &Empty {}).await?;
    context.print_result(&removed, |removed| match removed.volume_count {
        0 => format!("No volume waits for a gateway named {gateway}."),
        count => format!("Removed {gateway} from {}.", format_count(count, "volume")),
    })
}
