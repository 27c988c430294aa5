//! Finds the registrations that have outlived their processes in a power cut.
//!
//! etcd renews every lease when it starts, so for some seconds a registration shows nothing, however
//! long ago its process has died. Status therefore asks each node and gateway once after an etcd restart.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    sync::Arc,
    time::{Duration, Instant},
};

use futures_util::future::join_all;
use mirrorvol_core::{
    id::{Incarnation, Name},
    message::AdminRequest,
};
use mirrorvol_wire::AdminError;
use tokio::time::{sleep, timeout};

use crate::{context::Context, replicas::call_node};

/// A registration that exists this long after an etcd restart has been renewed by its process.
const EXPIRY_TIMEOUT: Duration = Duration::from_secs(20);
const NODE_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(250);

/// Returns once `WatchedState::silent_processes` applies to the last etcd restart. A task then removes
/// each process that answers later, or loses its registration.
pub async fn survey_processes(context: &Arc<Context>) {
    let Some(restart_time) = find_recent_restart(context) else { return };
    let mut surveyed_time = context.surveyed_restart_time.lock().await;
    if *surveyed_time == Some(restart_time) {
        return;
    }
    let mut silent = list_silent_processes(context, |_| true).await;
    context.watcher.edit_state(|state| state.silent_processes.clone_from(&silent));
    *surveyed_time = Some(restart_time);
    let context = context.clone();
    tokio::spawn(async move {
        while !silent.is_empty() {
            sleep(RETRY_DELAY).await;
            silent = match find_recent_restart(&context) == Some(restart_time) {
                true => list_silent_processes(&context, |it| silent.contains(&it)).await,
                false => HashSet::new(),
            };
            let surveyed_time = context.surveyed_restart_time.lock().await;
            if *surveyed_time != Some(restart_time) {
                break;
            }
            context.watcher.edit_state(|state| state.silent_processes.clone_from(&silent));
        }
    });
}

fn find_recent_restart(context: &Context) -> Option<Instant> {
    context.watcher.read_state().etcd_restart_time.filter(|it| it.elapsed() < EXPIRY_TIMEOUT)
}

async fn list_silent_processes(
    context: &Context,
    is_selected: impl Fn(Incarnation) -> bool,
) -> HashSet<Incarnation> {
    let (mut nodes, gateways): (HashMap<_, _>, HashMap<_, _>) = {
        let view = &context.watcher.read_state().view;
        let nodes = view.nodes.iter();
        (
            nodes
                .filter_map(|(name, it)| Some((name.clone(), it.get_live_process()?.incarnation)))
                .collect(),
            view.gateways.iter().map(|(name, it)| (name.clone(), it.incarnation)).collect(),
        )
    };
    nodes.retain(|_, incarnation| is_selected(*incarnation));
    let probes = nodes
        .iter()
        .map(|(name, &it)| async move { is_node_silent(context, name).await.then_some(it) });
    let probe_gateways = async {
        // The collection counts the reports, so it must await those of all gateways.
        let mut names = BTreeSet::from_iter(gateways.keys().cloned());
        if !gateways.values().any(|&it| is_selected(it))
            || context.metadata.collect_load_reports(&mut names).await.is_err()
        {
            names.clear();
        }
        names.into_iter().map(|name| gateways[&name]).filter(|&it| is_selected(it))
    };
    let (silent_nodes, silent_gateways) = tokio::join!(join_all(probes), probe_gateways);
    silent_nodes.into_iter().flatten().chain(silent_gateways).collect()
}

async fn is_node_silent(context: &Context, node: &Name) -> bool {
    let probe = call_node(context, node, AdminRequest::QuerySequences { volumes: Vec::new() });
    !matches!(timeout(NODE_TIMEOUT, probe).await, Ok(Ok(_) | Err(AdminError::Refused { .. })))
}
