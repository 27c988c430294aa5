//! `mirrorvol node`.

use anyhow::{Result, bail, ensure};
use clap::Subcommand;
use mirrorvol_api::{Empty, NodeQuery, NodeSlowness, NodeStatus, SetEnabled, StopSafety, routes};
use mirrorvol_core::{id::Name, record::Slowness};

use super::{
    Context, POLL_INTERVAL,
    drain::{DrainOptions, drain_nodes},
    format::{
        build_row, build_state_cell, format_bytes, format_count, format_list, format_optional,
        format_seconds, render_table,
    },
};

#[derive(Subcommand)]
pub enum NodeCommand {
    /// List the storage nodes
    List {
        /// List only its nodes
        #[arg(value_name = "NODE_HOST_OR_RACK")]
        target: Option<Name>,
    },
    /// Move the replicas of a node, host or rack away without losing redundancy
    Drain(DrainOptions),
    /// Declare a node lost for good, and replace its replicas
    Remove {
        node: Name,
        /// Declare only its former disk lost. The node runs on a new one, and stays in service
        #[arg(long)]
        former_disk: bool,
        /// Confirm the removal
        #[arg(long)]
        yes: bool,
    },
    /// Hold off the replacement of the replicas of a node, host or rack while it is stopped
    #[command(subcommand)]
    Maintenance(MaintenanceCommand),
}

#[derive(Subcommand)]
pub enum MaintenanceCommand {
    /// Start maintenance. Fails if stopping the nodes now would interrupt writes
    Start {
        #[arg(value_name = "NODE_HOST_OR_RACK")]
        target: Name,
        /// Return when it is safe to stop the nodes
        #[arg(long)]
        wait: bool,
    },
    /// End maintenance
    End {
        #[arg(value_name = "NODE_HOST_OR_RACK")]
        target: Name,
    },
    /// Fail if stopping the nodes now would interrupt writes. Changes nothing
    Check {
        #[arg(value_name = "NODE_HOST_OR_RACK")]
        target: Name,
    },
}

pub async fn run_command(context: &Context, command: NodeCommand) -> Result<()> {
    match command {
        NodeCommand::List { target } => {
            let query = NodeQuery { target, ..NodeQuery::default() };
            let nodes = context.api.call_route(routes::LIST_NODES, &[], &query).await?;
            context.print_result(&nodes, |nodes| render_nodes(nodes))
        }
        NodeCommand::Drain(options) => drain_nodes(context, options).await,
        NodeCommand::Remove { node, former_disk: true, yes } => {
            remove_former_disk(context, &node, yes).await
        }
        NodeCommand::Remove { node, yes, .. } => remove_node(context, &node, yes).await,
        NodeCommand::Maintenance(command) => run_maintenance_command(context, command).await,
    }
}

fn render_nodes(nodes: &[NodeStatus]) -> String {
    let rows = nodes.iter().map(|node| {
        let notes = [
            node.down_seconds.map(|seconds| format!("for {}", format_seconds(seconds))),
            node.slowness.map(|NodeSlowness { latency_micros, peer_latency_micros }| {
                Slowness { latency_micros, peer_latency_micros }.to_string()
            }),
            node.is_in_maintenance.then(|| "in maintenance".into()),
            node.is_draining.then(|| "draining".into()),
            node.drain_blocked_reason.clone(),
            node.drain_delay_reason.clone(),
            (node.resyncing_replica_count > 0)
                .then(|| format!("{} resyncing", node.resyncing_replica_count)),
        ];
        build_row![
            &node.name,
            &node.rack,
            format_optional(node.host.as_ref()),
            build_state_cell(node.state),
            format!("{}/{}", node.in_sync_replica_count, node.replica_count),
            format_bytes(node.used_bytes),
            format_bytes(node.free_bytes),
            format_bytes(node.allocated_bytes),
            format_bytes(node.capacity_bytes),
            format_optional(node.address.as_ref()),
            format_list(notes.into_iter().flatten()),
        ]
    });
    let header = [
        "NAME",
        "RACK",
        "HOST",
        "STATE",
        "IN SYNC",
        "USED",
        "FREE",
        "ALLOCATED",
        "CAPACITY",
        "ADDRESS",
        "NOTES",
    ];
    render_table(&header, rows)
}

async fn remove_node(context: &Context, node: &Name, is_confirmed: bool) -> Result<()> {
    if !is_confirmed {
        let status = context.api.fetch_value(routes::GET_NODE, &[node]).await?;
        // Its host can have the same name. A name that is too long for the prefix selects both.
        let target = format!("node.{node}").parse().unwrap_or_else(|_| node.clone());
        let safety = context.api.fetch_value(routes::CHECK_STOP_SAFETY, &[&target]).await?;
        let risk = if safety.last_copy_volume_count == 0 {
            "Each of its volumes has enough replicas in sync on other nodes.".into()
        } else {
            format!(
                "It may hold the only copy of some writes of {} ({}); see `mirrorvol volume status`.",
                format_count(safety.last_copy_volume_count, "volume"),
                format_volumes(&safety.last_copy_volumes, safety.last_copy_volume_count)
            )
        };
        bail!(
            "this would declare {node} lost, with {}. {risk} Nothing was changed: add --yes to \
             confirm",
            format_count(status.replica_count, "assigned replica")
        );
    }
    let removed = context.api.call_route(routes::REMOVE_NODE, &[node], &Empty {}).await?;
    context.print_result(&removed, |removed| {
        format!("Removed {node} from {}.", format_count(removed.volume_count, "volume"))
    })
}

async fn remove_former_disk(context: &Context, node: &Name, is_confirmed: bool) -> Result<()> {
    if !is_confirmed {
        let volumes = context.api.fetch_value(routes::PREVIEW_FORMER_DISK, &[node]).await?.volumes;
        let risk = match volumes.len() {
            0 => "No volume depends on it.".into(),
            count => format!(
                "{} ({}) would continue without any write or snapshot block that only it holds.",
                format_count(count, "volume"),
                format_list(&volumes)
            ),
        };
        bail!(
            "this would declare the former disk of {node} lost. {risk} If it is merely not mounted, \
             mount it and restart the node instead. Nothing was changed: add --yes to confirm"
        );
    }
    let removed = context.api.call_route(routes::REMOVE_FORMER_DISK, &[node], &Empty {}).await?;
    context.print_result(&removed, |removed| {
        let volumes = format_count(removed.volume_count, "volume");
        format!("Removed the former disk of {node} from {volumes}.")
    })
}

async fn run_maintenance_command(context: &Context, command: MaintenanceCommand) -> Result<()> {
    let api = &context.api;
    let (target, safety) = match command {
        MaintenanceCommand::End { target } => {
            let request = SetEnabled { is_enabled: false };
            let safety = api.call_route(routes::SET_MAINTENANCE, &[&target], &request).await?;
            return context.print_result(&safety, |safety| match &safety.other_requests[..] {
                [] => format!("{target} is not in maintenance."),
                others => format!(
                    "Ended the request for {target}. The maintenance of {} continues.",
                    format_list(others)
                ),
            });
        }
        MaintenanceCommand::Start { target, wait } => {
            let request = SetEnabled { is_enabled: true };
            let mut safety = api.call_route(routes::SET_MAINTENANCE, &[&target], &request).await?;
            if wait && !safety.is_safe_to_stop {
                eprintln!("Waiting, because {}.", describe_blockers(&safety));
            }
            while wait && !safety.is_safe_to_stop {
                tokio::time::sleep(POLL_INTERVAL).await;
                safety = api.poll_value(routes::CHECK_STOP_SAFETY, &[&target]).await?;
                ensure!(
                    safety.is_in_maintenance,
                    "the maintenance of {target} was ended during the wait; start it again"
                );
            }
            (target, safety)
        }
        MaintenanceCommand::Check { target } => {
            let safety = api.fetch_value(routes::CHECK_STOP_SAFETY, &[&target]).await?;
            (target, safety)
        }
    };
    context.print_result(&safety, |safety| {
        format!(
            "{target} ({}) is {}in maintenance, and is {}safe to stop.",
            format_count(safety.nodes.len(), "node"),
            if safety.is_in_maintenance { "" } else { "not " },
            if safety.is_safe_to_stop { "" } else { "NOT " },
        )
    })?;
    ensure!(
        safety.is_safe_to_stop,
        "{}. {} first; `mirrorvol node maintenance start {target} --wait` returns when it \
         is safe",
        describe_blockers(&safety),
        if safety.etcd_blocker.is_some() { "Resolve that" } else { "Restore their other replicas" }
    );
    Ok(())
}

fn format_volumes(names: &[Name], total_count: usize) -> String {
    format!("{}{}", format_list(names), if total_count > names.len() { ", ..." } else { "" })
}

fn describe_blockers(safety: &StopSafety) -> String {
    if let Some(blocker) = &safety.etcd_blocker {
        return blocker.clone();
    }
    let condition = match &safety.blocking_nodes[..] {
        [] => String::new(),
        nodes => format!(" until the maintenance of {} is ended", format_list(nodes)),
    };
    format!(
        "{} would have too few replicas in sync ({}){condition}",
        format_count(safety.blocking_volume_count, "volume"),
        format_volumes(&safety.blocking_volumes, safety.blocking_volume_count)
    )
}
