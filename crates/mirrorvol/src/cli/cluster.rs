//! `mirrorvol cluster`.

use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use clap::Subcommand;
use console::Term;
use mirrorvol_api::{
    ClusterEvent, ClusterStatus, DaemonRole, EventQuery, MoveSummary, RebuildCluster,
    RebuildReport, ResyncSummary, VersionStatus, routes,
};
use mirrorvol_core::id::Name;

use super::{
    Context,
    client::is_transient,
    format::{
        build_row, build_state_cell, format_bytes, format_count, format_list, format_optional,
        format_percent, format_seconds, format_time, print_line, render_table,
    },
    recovery::{RecoverOptions, recover_cluster, render_awaited_machines},
    upgrade::{self, UpgradeCommand, describe_format},
};

const WATCH_INTERVAL: Duration = Duration::from_secs(1);
const BAR_WIDTH: u64 = 20;

#[derive(Subcommand)]
pub enum ClusterCommand {
    /// Show volumes by state, racks, gateways, controllers, progress and foreground latency
    Status {
        /// Refresh every second until interrupted. With --json, print one object per line
        #[arg(long)]
        watch: bool,
    },
    /// Show the newest events of the whole cluster, and which operator caused each
    Events {
        /// How many events to show
        #[arg(long, default_value_t = EventQuery::default().limit)]
        limit: usize,
        /// Show the events that follow the one with this cursor, which --json prints. "" is the start
        #[arg(long, value_name = "CURSOR")]
        after: Option<String>,
    },
    /// Show what the unavailable volumes wait for, or proceed without those machines
    Recover(RecoverOptions),
    /// Show the progress of a rolling upgrade, or finalize it
    #[command(subcommand)]
    Upgrade(UpgradeCommand),
    /// Rebuild the volume records from the replicas, after etcd was lost or restored from a backup
    Rebuild {
        /// Write the records. Without it, the command only shows what it would write
        #[arg(long)]
        yes: bool,
        /// Check every record, even if no process has noticed that etcd was restored from a backup
        #[arg(long)]
        restored: bool,
        /// Give up the data that this node held, and any write that only it had. May be repeated
        #[arg(long = "lost-node", value_name = "NODE")]
        lost_nodes: Vec<Name>,
        /// Keep this one of a volume's divergent histories, and quarantine the others. May be repeated
        #[arg(long = "keep-generation", value_name = "ID")]
        kept_generations: Vec<String>,
    },
}

pub async fn run_command(context: &Context, command: ClusterCommand) -> Result<()> {
    match command {
        ClusterCommand::Status { watch: true } => watch_status(context).await,
        ClusterCommand::Status { watch: false } => {
            let status = context.api.fetch_value(routes::GET_CLUSTER, &[]).await?;
            context.print_result(&status, render_status)
        }
        ClusterCommand::Events { limit, after } => {
            let events = context
                .api
                .call_route(routes::LIST_CLUSTER_EVENTS, &[], &EventQuery { limit, after })
                .await?;
            context.print_result(&events, |events| render_events(events))
        }
        ClusterCommand::Recover(options) => recover_cluster(context, options).await,
        ClusterCommand::Upgrade(command) => upgrade::run_command(context, command).await,
        ClusterCommand::Rebuild { yes, restored, lost_nodes, kept_generations } => {
            let request = RebuildCluster {
                is_dry_run: !yes,
                is_restored: restored,
                lost_nodes,
                kept_generations,
            };
            let report = context.api.call_route(routes::REBUILD_CLUSTER, &[], &request).await?;
            context.print_result(&report, |report| render_rebuild(report, yes))?;
            ensure!(yes, "nothing was changed: add --yes to write these records");
            ensure!(
                report.refused.is_empty(),
                "the rebuild refused {}: follow the steps above, then repeat it",
                format_count(report.refused.len(), "volume")
            );
            Ok(())
        }
    }
}

/// Redraws a terminal. A pipe or a file gets one line per interval.
async fn watch_status(context: &Context) -> Result<()> {
    let terminal = Term::stdout();
    loop {
        let result = context.api.fetch_value(routes::GET_CLUSTER, &[]).await;
        let time = humantime::format_rfc3339_seconds(SystemTime::now());
        match result {
            Ok(status) if terminal.is_term() && !context.is_json => {
                let text = format!("{time}\n\n{}", render_status(&status));
                let line_count = usize::from(terminal.size().0).saturating_sub(1);
                terminal.clear_screen()?;
                print_line(&text.lines().take(line_count).collect::<Vec<_>>().join("\n"))?;
            }
            Ok(status) => context.print_result(&status, |status| {
                let (volumes, resync) = (describe_volumes(status), describe_resync(&status.resync));
                format!("{time}  volumes: {volumes} | resync: {resync} | {}", describe_load(status))
            })?,
            Err(error) if is_transient(&error) => eprintln!("{time}  {error:#}"),
            Err(error) => return Err(error),
        }
        tokio::time::sleep(WATCH_INTERVAL).await;
    }
}

fn render_status(status: &ClusterStatus) -> String {
    let node_count: usize = status.racks.iter().map(|rack| rack.node_count).sum();
    let up_node_count: usize = status.racks.iter().map(|rack| rack.up_node_count).sum();
    let count_daemons = |role, up_count: usize| {
        let total_count = status.daemons.iter().filter(|daemon| daemon.role == role).count();
        // A controller of the former release lists no daemons.
        format!("{up_count} of {} up", total_count.max(up_count))
    };
    let gateways = count_daemons(DaemonRole::Gateway, status.gateways.len());
    let controllers = count_daemons(DaemonRole::Controller, status.controllers.len());
    let elected = format_optional(status.elected_controller.as_ref());
    let (allocated, capacity) =
        (format_bytes(status.allocated_bytes), format_bytes(status.capacity_bytes));
    let [used, free] = [status.used_bytes, status.free_bytes].map(format_bytes);
    let attached = format_count(status.volumes.with_attachments, "volume");
    let mut fields = vec![
        build_row!["Volumes:", describe_volumes(status)],
        build_row!["Resync:", describe_resync(&status.resync)],
        build_row!["Moves:", describe_moves(&status.moves)],
        build_row!["Foreground:", describe_load(status)],
        build_row!["Nodes:", format!("{up_node_count} of {node_count} up")],
        build_row!["Gateways:", format!("{gateways}, {attached} attached")],
        build_row!["Controllers:", format!("{controllers}, elected: {elected}")],
        build_row!["Format:", describe_format(&status.upgrade)],
        build_row![
            "Space:",
            format!("{used} used, {free} free; {allocated} allocated, {capacity} capacity")
        ],
    ];
    fields.extend(status.versions.iter().map(|version| {
        let VersionStatus { release, min_format, max_format, daemons } = version;
        let count = format_count(daemons.len(), "daemon");
        let formats = format!("formats {min_format} to {max_format}");
        build_row!["Version:", format!("{release} ({formats}) on {count}")]
    }));
    fields.extend(status.warnings.iter().map(|warning| build_row!["Warning:", warning]));

    let mut racks: Vec<_> = status.racks.iter().collect();
    // Racks with a fault come first, so that a short terminal shows them.
    racks.sort_by_key(|rack| {
        rack.up_node_count == rack.node_count && rack.in_sync_replica_count == rack.replica_count
    });
    let racks = racks.into_iter().map(|rack| {
        build_row![
            &rack.name,
            format!("{}/{}", rack.up_node_count, rack.node_count),
            format!("{}/{}", rack.in_sync_replica_count, rack.replica_count),
            format_bytes(rack.allocated_bytes),
            format_bytes(rack.capacity_bytes),
        ]
    });
    let header = ["RACK", "NODES UP", "REPLICAS IN SYNC", "ALLOCATED", "CAPACITY"];
    let mut tables = vec![render_table(&[], fields), render_table(&header, racks)];
    if !status.awaited.is_empty() {
        tables.push(render_awaited_machines(&status.awaited));
    }
    tables.push(render_daemons(status));
    tables.join("\n\n")
}

fn render_daemons(status: &ClusterStatus) -> String {
    let rows = status.daemons.iter().map(|daemon| {
        let is_gateway = daemon.role == DaemonRole::Gateway;
        let load = status.gateways.iter().find(|it| is_gateway && it.name == daemon.name);
        build_row![
            &daemon.name,
            daemon.role,
            build_state_cell(if daemon.is_up { "up" } else { "down" }),
            format_optional(is_gateway.then_some(daemon.attachment_count)),
            format_optional(is_gateway.then_some(daemon.snapshot_attachment_count)),
            format_optional(load.map(|load| load.writes_per_second)),
        ]
    });
    let header = ["DAEMON", "ROLE", "STATE", "ATTACHMENTS", "SNAPSHOT ATTACHMENTS", "WRITES/S"];
    render_table(&header, rows)
}

fn describe_volumes(status: &ClusterStatus) -> String {
    let counts = &status.volumes;
    let others = [
        (counts.degraded, "degraded"),
        (counts.read_only, "read-only"),
        (counts.unavailable, "unavailable"),
        (counts.quarantined, "with a quarantined replica"),
        (counts.with_discarded_writes, "with discarded writes"),
        (counts.moving, "moving"),
    ];
    let others = others.into_iter().filter(|(count, _)| *count > 0);
    let others: String = others.map(|(count, label)| format!(", {count} {label}")).collect();
    format!("{} of {} healthy{others}", counts.healthy, counts.total)
}

fn describe_resync(resync: &ResyncSummary) -> String {
    let ResyncSummary { running_count, waiting_count, total_bytes, finished_bytes, .. } = *resync;
    if running_count + waiting_count == 0 {
        return "idle".into();
    }
    format!(
        "{} of {running_count} running, {waiting_count} waiting, {}/s, {}",
        format_progress(finished_bytes, total_bytes),
        format_bytes(resync.bytes_per_second),
        format_estimate(resync.remaining_seconds)
    )
}

fn describe_moves(moves: &MoveSummary) -> String {
    let MoveSummary { finished_count, running_count, planned_count, remaining_seconds } = *moves;
    if running_count + planned_count == 0 {
        return "idle".into();
    }
    let total_count = finished_count + running_count + planned_count;
    format!(
        "{}, {finished_count} of {total_count} replicas moved, {running_count} moving, {}",
        format_progress(finished_count as u64, total_count as u64),
        format_estimate(remaining_seconds)
    )
}

fn format_progress(finished: u64, total: u64) -> String {
    let bar = "#".repeat((finished * BAR_WIDTH).checked_div(total).unwrap_or(0) as usize);
    format!("[{bar:.<width$}] {}", format_percent(finished, total), width = BAR_WIDTH as usize)
}

fn format_estimate(remaining_seconds: Option<u64>) -> String {
    remaining_seconds.map_or_else(
        || "no estimate yet".into(),
        |seconds| format!("about {} remaining", format_seconds(seconds)),
    )
}

fn describe_load(status: &ClusterStatus) -> String {
    let write_rate: u64 = status.gateways.iter().map(|gateway| gateway.writes_per_second).sum();
    let p99 = status.write_p99_micros.map(|micros| format!("{:.2} ms", micros as f64 / 1000.0));
    format!("{write_rate} writes/s, write p99 {}", format_optional(p99))
}

fn render_events(events: &[ClusterEvent]) -> String {
    let rows = events.iter().map(|event| {
        let subject = event.volume.as_ref().or(event.node.as_ref()).unwrap_or(&event.source);
        build_row![
            format_time(event.time_millis),
            subject,
            format_optional(event.actor.as_ref()),
            &event.message
        ]
    });
    render_table(&["TIME", "SUBJECT", "ACTOR", "EVENT"], rows)
}

fn render_rebuild(report: &RebuildReport, is_applied: bool) -> String {
    let action = if is_applied { "rebuilt" } else { "to rebuild" };
    let mut lines = vec![format!(
        "{} answered. Volumes: {} unchanged, {} {action}, {} refused.",
        format_count(report.node_count, "node"),
        report.unchanged_volume_count,
        report.rebuilt.len(),
        report.refused.len()
    )];
    if !report.absent_nodes.is_empty() {
        lines.push(format!("No answer from {}.", format_list(&report.absent_nodes)));
    }
    let rebuilt = report.rebuilt.iter().map(|outcome| (outcome, action));
    let outcomes = rebuilt.chain(report.refused.iter().map(|outcome| (outcome, "refused")));
    let rows: Vec<_> = outcomes
        .map(|(outcome, action)| build_row![&outcome.volume, action, &outcome.message])
        .collect();
    if !rows.is_empty() {
        lines.push(format!("\n{}", render_table(&["VOLUME", "OUTCOME", "DETAIL"], rows)));
    }
    lines.join("\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn moves_line_shows_overall_progress() {
        let moves = MoveSummary {
            finished_count: 50,
            running_count: 30,
            planned_count: 120,
            remaining_seconds: Some(75),
        };
        let expected = "[#####...............] 25%, 50 of 200 replicas moved, 30 moving, about 1m 15s remaining";
        assert_eq!(describe_moves(&moves), expected);
    }

    #[test]
    fn resync_line_shows_progress_rate_and_remaining_time() {
        let resync = ResyncSummary {
            running_count: 4,
            waiting_count: 9,
            total_bytes: 200,
            finished_bytes: 50,
            bytes_per_second: 3 << 20,
            remaining_seconds: Some(75),
            ..ResyncSummary::default()
        };
        let expected = "[#####...............] 25% of 4 running, 9 waiting, 3.00 MiB/s, about 1m 15s remaining";
        assert_eq!(describe_resync(&resync), expected);
    }
}
