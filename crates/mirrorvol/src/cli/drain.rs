//! `mirrorvol node drain`.

use anyhow::{Result, bail};
use clap::Args;
use mirrorvol_api::{NodeState, NodeStatus, SetEnabled, routes};
use mirrorvol_core::id::Name;

use super::{
    Context, POLL_INTERVAL,
    format::{format_count, start_progress_bar},
};

#[derive(Args)]
pub struct DrainOptions {
    #[arg(value_name = "NODE_HOST_OR_RACK")]
    target: Name,
    /// Return when the nodes hold no replica
    #[arg(long)]
    wait: bool,
    /// End the drain, so that the nodes take replicas again
    #[arg(long, conflicts_with = "wait")]
    cancel: bool,
    /// Select only the node, if a host or rack has the same name
    #[arg(long)]
    node_only: bool,
}

/// The JSON result is a node's status, or an array of them for a host or rack.
pub async fn drain_nodes(context: &Context, options: DrainOptions) -> Result<()> {
    let DrainOptions { target, wait, cancel, node_only } = options;
    let request = SetEnabled { is_enabled: !cancel };
    let mut nodes = match node_only {
        true => vec![context.api.call_route(routes::SET_DRAIN, &[&target], &request).await?],
        false => context.api.call_route(routes::SET_TARGET_DRAIN, &[&target], &request).await?,
    };
    if wait {
        nodes = wait_for_drain(context, &target, node_only, nodes).await?;
    }
    match &nodes[..] {
        [node] if node.name == target => context.print_result(node, describe_drain),
        _ => context.print_result(&nodes, |nodes| {
            nodes.iter().map(describe_drain).collect::<Vec<_>>().join("\n")
        }),
    }
}

fn describe_drain(node: &NodeStatus) -> String {
    let (name, replicas) = (&node.name, format_count(node.replica_count, "replica"));
    match node.drain_blocked_reason.as_ref().or(node.drain_delay_reason.as_ref()) {
        _ if !node.is_draining => format!("{name} is not draining, and holds {replicas}."),
        _ if node.replica_count == 0 => format!("{name} is drained: it holds no replica."),
        Some(reason) => format!("{name} is draining, but keeps {replicas} for now: {reason}"),
        None => format!("{name} is draining: {replicas} left to move."),
    }
}

async fn wait_for_drain(
    context: &Context,
    target: &Name,
    is_node_only: bool,
    mut nodes: Vec<NodeStatus>,
) -> Result<Vec<NodeStatus>> {
    let count_replicas =
        |nodes: &[NodeStatus]| nodes.iter().map(|node| node.replica_count as u64).sum::<u64>();
    let initial_count = count_replicas(&nodes);
    let bar = start_progress_bar(initial_count, "{pos} of {len} replicas moved");
    let mut printed_reason = None;
    while count_replicas(&nodes) > 0 {
        for NodeStatus { name, drain_blocked_reason, .. } in &nodes {
            if let Some(reason) = drain_blocked_reason {
                bail!(
                    "the drain of {name} cannot finish: {reason}\nIt resumes when that changes. To \
                     end it, run `mirrorvol node drain {target} --cancel`."
                );
            }
        }
        let delay_reason = nodes.iter().find_map(|node| node.drain_delay_reason.clone());
        if let Some(reason) = delay_reason.as_ref().filter(|_| delay_reason != printed_reason) {
            bar.suspend(|| eprintln!("The drain of {target} is delayed: {reason}."));
        }
        printed_reason = delay_reason;
        bar.set_position(initial_count.saturating_sub(count_replicas(&nodes)));
        tokio::time::sleep(POLL_INTERVAL).await;
        nodes = context.api.poll_value(routes::GET_TARGET_DRAIN, &[target]).await?;
        nodes.retain(|node| !is_node_only || node.name == *target);
        if let Some(NodeStatus { name, .. }) =
            nodes.iter().find(|node| !node.is_draining && node.state != NodeState::Removed)
        {
            bail!(
                "the drain of {name} was cancelled, or that node has joined its host or rack since: repeat \
                 the command to continue"
            );
        }
    }
    Ok(nodes)
}
