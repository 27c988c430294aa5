//! `mirrorvol gateway`.

use anyhow::{Result, ensure};
use clap::Subcommand;
use mirrorvol_api::{Empty, routes};
use mirrorvol_core::id::Name;

use super::{Context, format::format_count};

#[derive(Subcommand)]
pub enum GatewayCommand {
    /// End all attachments of a gateway, also of a dead one, so that its guests can start elsewhere
    Evacuate {
        gateway: Name,
        /// Confirm that its guests lose their volumes
        #[arg(long)]
        yes: bool,
    },
    /// Remove a retired gateway from the cluster's status. It is listed again if it starts
    Remove { gateway: Name },
}

pub async fn run_command(context: &Context, command: GatewayCommand) -> Result<()> {
    match command {
        GatewayCommand::Evacuate { gateway, yes } => evacuate_gateway(context, gateway, yes).await,
        GatewayCommand::Remove { gateway } => {
            let result =
                context.api.call_route(routes::REMOVE_GATEWAY, &[&gateway], &Empty {}).await?;
            context.print_result(&result, |_| format!("Removed gateway {gateway}."))
        }
    }
}

async fn evacuate_gateway(context: &Context, gateway: Name, yes: bool) -> Result<()> {
    ensure!(
        yes,
        "this would end every attachment on {gateway}, so the I/O of its guests would stop. Nothing \
         was changed: add --yes to confirm"
    );
    let result = context.api.call_route(routes::EVACUATE_GATEWAY, &[&gateway], &Empty {}).await?;
    context.print_result(&result, |result| {
        if *result == Default::default() {
            return format!("There is no attachment on a gateway named {gateway}.");
        }
        format!(
            "Detached {} from {gateway}, and ended {}.",
            format_count(result.volume_count, "volume"),
            format_count(result.snapshot_attachment_count, "snapshot attachment")
        )
    })
}
