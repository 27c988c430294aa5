//! `mirrorvol cluster upgrade`.

use anyhow::{Result, ensure};
use clap::Subcommand;
use mirrorvol_api::{FinalizeUpgrade, UpgradeStatus, routes};

use super::{
    Context,
    format::{build_row, format_count, format_list, format_names, render_table},
};

#[derive(Subcommand)]
pub enum UpgradeCommand {
    /// Check that the cluster, which may run any earlier release, is ready for an upgrade to this one
    Check,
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
    let fetch_status = || context.api.fetch_value(routes::GET_UPGRADE, &[]);
    match command {
        UpgradeCommand::Check => super::upgrade_check::check_upgrade(context).await,
        UpgradeCommand::Status => context.print_result(&fetch_status().await?, render_status),
        UpgradeCommand::Finalize { yes } => {
            finalize_upgrade(context, fetch_status().await?, yes).await
        }
    }
}

async fn finalize_upgrade(context: &Context, status: UpgradeStatus, yes: bool) -> Result<()> {
    let format = status.max_format;
    if !yes {
        context.print_result(&status, render_status)?;
    }
    ensure!(
        status.outdated_daemons.is_empty(),
        "nothing was changed: format {format} needs a later release on {}; upgrade or stop these \
         daemons first",
        format_names(&status.outdated_daemons)
    );
    ensure!(yes, "nothing was changed: add --yes to activate format {format} for good");
    let request = FinalizeUpgrade { format };
    let status = context.api.call_route(routes::FINALIZE_UPGRADE, &[], &request).await?;
    context.print_result(&status, render_status)?;
    ensure!(
        status.pending_daemons.is_empty(),
        "format {format} is active, but not stored yet by {}; their logs give the cause, and they \
         keep working in the former format until then",
        format_names(&status.pending_daemons)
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

fn render_status(status: &UpgradeStatus) -> String {
    let mut rows = vec![build_row!["Format:", describe_format(status)]];
    for (label, daemons) in [
        ("Former release:", &status.outdated_daemons),
        ("Not stored yet by:", &status.pending_daemons),
        ("Absent:", &status.absent_daemons),
    ] {
        rows.extend((!daemons.is_empty()).then(|| build_row![label, format_names(daemons)]));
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
