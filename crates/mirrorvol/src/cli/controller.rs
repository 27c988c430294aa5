//! `mirrorvol controller`.

use anyhow::Result;
use clap::Subcommand;
use mirrorvol_api::{Empty, routes};
use mirrorvol_core::id::Name;

use super::Context;

#[derive(Subcommand)]
pub enum ControllerCommand {
    /// Remove a retired controller from the cluster's status. It is listed again if it starts
    Remove { controller: Name },
}

pub async fn run_command(context: &Context, command: ControllerCommand) -> Result<()> {
    let ControllerCommand::Remove { controller } = command;
    let result =
        context.api.call_route(routes::REMOVE_CONTROLLER, &[&controller], &Empty {}).await?;
    context.print_result(&result, |_| format!("Removed controller {controller}."))
}
