//! Pings the nodes, since a registration shows only that a node reaches etcd.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use futures_util::future::join_all;
use mirrorvol_core::{
    id::{Incarnation, Name},
    record::ReplicaState,
};
use mirrorvol_policy::view::View;
use mirrorvol_wire::add_jitter;
use tokio::time::{Instant, sleep};

use crate::context::Context;

/// For a node that has answered. Any other is pinged in each round.
const PING_INTERVAL: Duration = Duration::from_secs(10);
const ROUND_INTERVAL: Duration = Duration::from_millis(500);
/// One failure can be a short stall, or the address that the node had before its restart.
const SILENT_FAILURE_COUNT: usize = 3;

struct NodeProbe {
    /// `None` for a node without a registration.
    incarnation: Option<Incarnation>,
    failure_count: usize,
    next_time: Instant,
}

/// Returns the registered nodes, and those that an owner still reports in sync.
fn list_probed_nodes(view: &View) -> HashMap<Name, Option<Incarnation>> {
    let mut nodes: HashSet<_> =
        view.nodes.keys().filter(|node| view.find_live_process(node).is_some()).collect();
    if nodes.len() < view.nodes.len() {
        let records = view.volumes.values().map(|stored| &stored.record);
        let owned = records.filter(|record| record.membership.owner.is_some());
        let reports = owned.flat_map(|record| &record.status.report.replicas);
        nodes.extend(reports.filter(|it| it.state == ReplicaState::InSync).map(|it| &it.node));
    }
    let find_incarnation = |node| view.find_live_process(node).map(|process| process.incarnation);
    nodes.into_iter().map(|node| (node.clone(), find_incarnation(node))).collect()
}

/// Keeps `View::silent_nodes` up to date. It never returns.
pub async fn probe_nodes(context: Arc<Context>) {
    let mut probes: HashMap<Name, NodeProbe> = HashMap::new();
    loop {
        sleep(ROUND_INTERVAL).await;
        let now = Instant::now();
        let mut previous = std::mem::take(&mut probes);
        for (node, incarnation) in list_probed_nodes(&context.watcher.read_state().view) {
            let failure_count = match previous.remove(&node) {
                Some(probe) if probe.incarnation == incarnation => {
                    probes.insert(node, probe);
                    continue;
                }
                Some(probe) if incarnation.is_none() => probe.failure_count,
                _ => 0,
            };
            probes.insert(node, NodeProbe { incarnation, failure_count, next_time: now });
        }
        let due = probes.iter_mut().filter(|(_, probe)| probe.next_time <= now);
        join_all(due.map(async |(node, probe)| {
            match context.owners.get_links().ping_node(node).await {
                true => {
                    (probe.failure_count, probe.next_time) = (0, now + add_jitter(PING_INTERVAL))
                }
                false => probe.failure_count += 1,
            }
        }))
        .await;
        let silent = probes.iter().filter(|(_, probe)| probe.failure_count >= SILENT_FAILURE_COUNT);
        let silent_nodes = silent.map(|(node, probe)| (node.clone(), probe.incarnation)).collect();
        if context.watcher.read_state().view.silent_nodes != silent_nodes {
            context.watcher.edit_state(|state| state.view.silent_nodes = silent_nodes);
        }
    }
}
