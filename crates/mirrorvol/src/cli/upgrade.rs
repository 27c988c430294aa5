//! `mirrorvol cluster upgrade`.

use anyhow::{Result, ensure};
use clap::Subcommand;
use mirrorvol_api::{FinalizeUpgrade, UpgradeStatus, routes};

use super::{
    Context,
    format::{build_row, format_count, format_list, render_table},
};

/// The JSON output has all of them.
const MAX_LISTED_DAEMONS: usize = 20;

#[derive(Subcommand)]
pub enum UpgradeCommand {
    /// Show the active format, and the daemons that still run the former release
    Status,
    /// Activate the newest format. No daemon can return to the former release afterwards
    Finalize {
        /// Activate it. Without it, the command only shows the status
        #[arg(long)]
        yes: bool,
    },
}

pub async fn run_command(context: &Context, command: UpgradeCommand) -> Result<()> {
    let status = context.api.fetch_value(routes::GET_UPGRADE, &[]).await?;
    let UpgradeCommand::Finalize { yes } = command else {
        return context.print_result(&status, render_status);
    };
    let format = status.max_format;
    if !yes {
        context.print_result(&status, render_status)?;
    }
    ensure!(
        status.outdated_daemons.is_empty(),
        "nothing was changed: format {format} needs a later release on {}; upgrade or stop these \
         daemons first",
        list_daemons(&status.outdated_daemons)
    );
    ensure!(yes, "nothing was changed: add --yes to activate format {format} for good");
    let request = FinalizeUpgrade { format };
    let status = context.api.call_route(routes::FINALIZE_UPGRADE, &[], &request).await?;
    context.print_result(&status, render_status)?;
    ensure!(
        status.pending_daemons.is_empty(),
        "format {format} is active, but not stored yet by {}; their logs give the cause, and they \
         keep working in the former format until then",
        list_daemons(&status.pending_daemons)
    );
    Ok(())
}

pub fn describe_format(status: &UpgradeStatus) -> String {
    let UpgradeStatus { active_format, max_format, daemon_count, .. } = *status;
    if active_format < max_format {
        let upgraded_count = daemon_count - status.outdated_daemons.len();
        let daemons = format_count(daemon_count, "daemon");
        format!(
            "{active_format}; upgrade to {max_format} installed on {upgraded_count} of {daemons}, not finalized"
        )
    } else {
        active_format.to_string()
    }
}

fn list_daemons(daemons: &[String]) -> String {
    let names = format_list(daemons.iter().take(MAX_LISTED_DAEMONS));
    match daemons.len().saturating_sub(MAX_LISTED_DAEMONS) {
        0 => names,
        omitted_count => format!("{names} and {omitted_count} more"),
    }
}

fn render_status(status: &UpgradeStatus) -> String {
    let mut rows = vec![build_row!["Format:", describe_format(status)]];
    for (label, daemons) in [
        ("Former release:", &status.outdated_daemons),
        ("Not stored yet by:", &status.pending_daemons),
        ("Absent:", &status.absent_daemons),
    ] {
        rows.extend((!daemons.is_empty()).then(|| build_row![label, list_daemons(daemons)]));
    }
    if !status.disabled_features.is_empty() {
        rows.push(build_row!["Finalizing enables:", format_list(&status.disabled_features)]);
    }
    let mut lines = vec![render_table(&[], rows)];
    let (max_format, is_finalized) = (status.max_format, status.active_format == status.max_format);
    if !status.absent_daemons.is_empty() {
        lines.push(format!(
            "{} absent daemon starts only with a release that supports format {max_format}. It \
             keeps its data.",
            if is_finalized { "An" } else { "After the finalization, an" }
        ));
    }
    if !is_finalized {
        lines.push("Until `mirrorvol cluster upgrade finalize`, any daemon can return to the former release.".into());
    }
    lines.join("\n")
}
