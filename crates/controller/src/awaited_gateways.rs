//! Lists the gateways that must restore their clients and fences after `cluster rebuild`.

use std::{collections::BTreeSet, time::Duration};

use futures_util::{StreamExt, TryStreamExt, stream};
use mirrorvol_api::{ErrorCode, RebuildCluster};
use mirrorvol_core::{
    attachment::PendingRestoration,
    id::{Name, join_names},
    message::{AdminReply, AdminRequest},
};
use mirrorvol_metadata::{
    AwaitedGateway, Client, Error, GatewayRegistration, KnownGateway, WriteOutcome,
};
use tokio::time::{Instant, sleep};

use crate::{
    context::Context,
    failure::Failure,
    reconciler::MAX_CONCURRENT_WRITES,
    replicas::{MAX_CONCURRENT_NODES, call_node},
    watcher::WatchedState,
};

const RESTORATION_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Returns once no running gateway has clients of `volume` to restore.
pub async fn wait_for_restoration(metadata: &Client, volume: &Name) -> Result<(), Failure> {
    let deadline = Instant::now() + RESTORATION_TIMEOUT;
    while let Some(gateway) = find_restoring_gateway(metadata, volume).await? {
        if deadline <= Instant::now() {
            let message =
                format!("cannot attach volume {volume}: {}", PendingRestoration::Running(gateway));
            return Err(Failure::new(ErrorCode::Conflict, message));
        }
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

async fn find_restoring_gateway(metadata: &Client, volume: &Name) -> Result<Option<Name>, Error> {
    for stored in metadata.list_entries::<AwaitedGateway>().await? {
        let AwaitedGateway { name, pending_volumes, .. } = stored.value;
        if pending_volumes.is_none_or(|names| names.contains(volume))
            && metadata.get_entry::<GatewayRegistration>(&name).await?.is_some()
        {
            return Ok(Some(name));
        }
    }
    Ok(None)
}

fn needs_operator(entry: &AwaitedGateway, is_live: bool) -> bool {
    !is_live || (entry.is_state_missing && entry.pending_volumes.is_some())
}

pub fn build_gateway_warning(state: &WatchedState) -> Option<String> {
    let names: BTreeSet<_> = (state.awaited_gateways.values())
        .filter(|entry| needs_operator(entry, state.view.gateways.contains_key(&entry.name)))
        .map(|entry| &entry.name)
        .collect();
    (!names.is_empty()).then(|| {
        format!(
            "New TCP clients, and Unix clients that started before the rebuild, are refused without \
             the fences of {}. Start each with its state_dir, or stop its clients and run `mirrorvol \
             cluster rebuild --yes --lost-gateway GATEWAY`.",
            join_names(names)
        )
    })
}

/// Ends the wait for `request.lost_gateways`. With `is_outdated`, it awaits every other gateway that etcd
/// or one of `nodes` knows. Returns the awaited gateways that need an operator.
pub async fn update_awaited_gateways(
    context: &Context,
    request: &RebuildCluster,
    nodes: &BTreeSet<Name>,
    is_outdated: bool,
) -> Result<Vec<Name>, Failure> {
    let metadata = &context.metadata.create_idempotent_client();
    let lost = BTreeSet::from_iter(request.lost_gateways.clone());
    for name in lost.iter().filter(|_| !request.is_dry_run) {
        while let Some(stored) = metadata.get_entry::<AwaitedGateway>(name).await? {
            metadata.delete_entry::<AwaitedGateway>(name, stored.revision).await?;
        }
        context.publish_event(
            None,
            None,
            format!("an operator gave up the fences of gateway {name}"),
        );
    }
    let live = metadata.list_names::<GatewayRegistration>().await?;
    if !is_outdated {
        let entries = metadata.list_entries::<AwaitedGateway>().await?.into_iter();
        let names = entries
            .map(|it| it.value)
            .filter(|it| needs_operator(it, live.contains(&it.name)))
            .map(|it| it.name);
        return Ok(names.filter(|name| !lost.contains(name)).collect());
    }
    let known = &list_known_gateways(context, nodes).await? - &lost;
    if !request.is_dry_run {
        let writes = stream::iter(&known | &live).map(|name| {
            let is_state_missing = known.contains(&name);
            write_entry(metadata, AwaitedGateway { name, is_state_missing, pending_volumes: None })
        });
        writes.buffer_unordered(MAX_CONCURRENT_WRITES).try_collect::<()>().await?;
    }
    Ok(Vec::from_iter(&known - &live))
}

/// Returns every gateway that a rebuild awaits, or could await.
pub async fn list_gateway_names(
    context: &Context,
    nodes: &BTreeSet<Name>,
) -> Result<BTreeSet<Name>, Failure> {
    let mut names = list_known_gateways(context, nodes).await?;
    names.extend(context.metadata.list_names::<AwaitedGateway>().await?);
    names.extend(context.metadata.list_names::<GatewayRegistration>().await?);
    Ok(names)
}

async fn list_known_gateways(
    context: &Context,
    nodes: &BTreeSet<Name>,
) -> Result<BTreeSet<Name>, Failure> {
    let queries = stream::iter(nodes.clone()).map(|node| async move {
        match call_node(context, &node, AdminRequest::ListKnownGateways).await {
            Ok(AdminReply::KnownGateways(names)) => Ok(names),
            _ => {
                let message = format!("node {node} did not list the known gateways; rebuild again");
                Err(Failure::new(ErrorCode::Conflict, message))
            }
        }
    });
    let mut known = context.metadata.list_names::<KnownGateway>().await?;
    known.extend(queries.buffer_unordered(MAX_CONCURRENT_NODES).try_concat().await?);
    Ok(known)
}

async fn write_entry(metadata: &Client, entry: AwaitedGateway) -> Result<(), Error> {
    let mut outcome = WriteOutcome::Conflict(None);
    loop {
        outcome = match outcome {
            WriteOutcome::Written { .. } => return Ok(()),
            WriteOutcome::Conflict(None) => metadata.create_entry(&entry).await?,
            WriteOutcome::Conflict(Some(stored)) => {
                metadata.swap_entry(stored.revision, &entry).await?
            }
        };
    }
}
