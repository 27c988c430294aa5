//! `mirrorvol cluster recover`.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use clap::Args;
use mirrorvol_api::{
    AwaitedMachine, RecoverCluster, RecoveryOutcome, RecoveryReport, VolumeRecovery, routes,
};
use mirrorvol_core::id::Name;

use super::{
    Context,
    format::{build_row, format_count, format_list, format_optional, format_state, render_table},
};

const LINE_WIDTH: usize = 100;

#[derive(Args)]
pub struct RecoverOptions {
    /// Stopped nodes, racks or gateways to proceed without. A running node stands for its former disk
    #[arg(long, value_name = "NAME", num_args = 1..)]
    without: Vec<Name>,
    /// End the waits for those machines. Without it, the command only shows the plan
    #[arg(long, requires = "without")]
    yes: bool,
}

pub async fn recover_cluster(context: &Context, options: RecoverOptions) -> Result<()> {
    let RecoverOptions { without, yes } = options;
    if without.is_empty() {
        let report = context.api.fetch_value(routes::GET_RECOVERY_PLAN, &[]).await?;
        return context.print_result(&report, |it| render_report(it) + &render_next_step(it));
    }
    let request = RecoverCluster { without, is_dry_run: !yes };
    let report = context.api.call_route(routes::RECOVER_CLUSTER, &[], &request).await?;
    context.print_result(&report, render_report)?;
    ensure!(yes, "nothing was changed: add --yes to proceed without those machines");
    let count_affected = |outcome| {
        report.volumes.iter().filter(|it| it.is_affected && it.outcome == outcome).count()
    };
    let pending_count = count_affected(RecoveryOutcome::Pending);
    ensure!(
        pending_count == 0,
        "the waits have ended, but no owner has served {} yet; check that `mirrorvol cluster status` \
         shows an elected controller, and see `mirrorvol volume status`",
        format_count(pending_count, "volume")
    );
    let unrecoverable_count = count_affected(RecoveryOutcome::Unrecoverable);
    ensure!(
        unrecoverable_count == 0,
        "{} cannot proceed without those machines; `mirrorvol volume status` shows the options",
        format_count(unrecoverable_count, "volume")
    );
    Ok(())
}

pub fn render_awaited_machines(machines: &[AwaitedMachine]) -> String {
    let rows = machines.iter().map(|machine| {
        let (kind, rack) = (format_state(machine.kind), format_optional(machine.rack.as_ref()));
        build_row![&machine.name, kind, rack, machine.volume_count]
    });
    render_table(&["AWAITED", "KIND", "RACK", "VOLUMES WAITING"], rows)
}

fn render_report(report: &RecoveryReport) -> String {
    if report.volumes.is_empty() {
        return "No volume is unavailable, so none waits for a machine.".into();
    }
    let mut sections = Vec::new();
    if !report.awaited.is_empty() {
        sections.push(render_awaited_machines(&report.awaited));
    }
    let mut groups: BTreeMap<_, Vec<&VolumeRecovery>> = BTreeMap::new();
    for volume in &report.volumes {
        let is_served =
            matches!(volume.outcome, RecoveryOutcome::Recovered | RecoveryOutcome::ReadOnly);
        let reason = (!is_served).then_some(&volume.reason);
        groups.entry((volume.outcome, reason)).or_default().push(volume);
    }
    for ((outcome, reason), volumes) in groups {
        let count = format_count(volumes.len(), "volume");
        let reason = reason.map(|reason| format!(" Cause: {reason}.")).unwrap_or_default();
        let heading = format!("{}: {count}.{reason}", describe_outcome(outcome));
        let names = volumes.iter().map(|volume| match outcome {
            RecoveryOutcome::Waiting | RecoveryOutcome::Unrecoverable
                if !volume.waiting_for.is_empty() =>
            {
                format!("{} (waits for {})", volume.name, format_list(&volume.waiting_for))
            }
            _ => volume.name.to_string(),
        });
        sections.push(render_section(&heading, &format_list(names)));
    }
    sections.extend(report.risks.iter().map(|risk| {
        let count = format_count(risk.volumes.len(), "volume");
        let heading = format!("Risk for {count}: {}", risk.description);
        render_section(&heading, &format_list(&risk.volumes))
    }));
    sections.join("\n\n")
}

fn describe_outcome(outcome: RecoveryOutcome) -> &'static str {
    match outcome {
        RecoveryOutcome::Recoverable => "Can proceed",
        RecoveryOutcome::Recovered => "Served again",
        RecoveryOutcome::ReadOnly => "Readable again, and writable once a replica is added",
        RecoveryOutcome::Pending => "Waiting for an owner",
        RecoveryOutcome::Waiting => "Waiting for other machines",
        RecoveryOutcome::Unrecoverable => "Cannot proceed, and stays unavailable",
    }
}

fn render_next_step(report: &RecoveryReport) -> String {
    if report.volumes.iter().all(|volume| volume.outcome != RecoveryOutcome::Recoverable) {
        return String::new();
    }
    let names = Vec::from_iter(report.awaited.iter().map(|machine| machine.name.as_str()));
    format!(
        "\n\nBringing those machines back risks nothing. To proceed without them, and keep their data \
         for their return:\n  mirrorvol cluster recover --without {} --yes",
        names.join(" ")
    )
}

fn render_section(heading: &str, body: &str) -> String {
    format!("{}\n{}", wrap_text(heading, ""), wrap_text(body, "  "))
}

fn wrap_text(text: &str, indent: &str) -> String {
    let mut lines: Vec<String> = Vec::new();
    for word in text.split(' ') {
        match lines.last_mut() {
            Some(line) if line.len() + word.len() < LINE_WIDTH => line.extend([" ", word]),
            _ => lines.push(format!("{indent}{word}")),
        }
    }
    lines.join("\n")
}
