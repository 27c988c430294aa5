//! `cluster upgrade`: the daemons' versions, and the raise of the cluster's format.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use axum::{Json, extract::State};
use mirrorvol_api::{
    ClusterStatus, ErrorCode, FinalizeUpgrade, UpgradeStatus, VersionStatus,
    routes::{FINALIZE_UPGRADE, GET_UPGRADE},
};
use mirrorvol_core::format::{Feature, Format};
use mirrorvol_metadata::{Error, Version};
use mirrorvol_policy::{summary::abbreviate_names, view::View};
use utoipa_axum::routes;

use super::{
    ApiRouter, Reply,
    replica_settings::{list_unconverted_volumes, store_former_limits},
};
use crate::{context::Context, failure::Failure, watcher::WatchedState};

/// Longer than a dead daemon stays registered.
const ACTIVATION_TIMEOUT: Duration = Duration::from_secs(20);

pub fn build_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(get_upgrade, finalize_upgrade))
}

/// Returns the active format, and the daemons that an upgrade waits for.
#[utoipa::path(get, path = GET_UPGRADE.path, responses((status = OK, body = UpgradeStatus)))]
async fn get_upgrade(State(context): State<Arc<Context>>) -> Reply<UpgradeStatus> {
    let active_format = context.metadata.synchronize_format().await?;
    Ok(Json(describe_upgrade(active_format, &context.watcher.read_state())))
}

/// Raises the format for good. Returns when every registered daemon has stored it, or after 20 s.
#[utoipa::path(post, path = FINALIZE_UPGRADE.path, request_body = FinalizeUpgrade, responses((status = OK, body = UpgradeStatus)))]
async fn finalize_upgrade(
    State(context): State<Arc<Context>>,
    Json(request): Json<FinalizeUpgrade>,
) -> Reply<UpgradeStatus> {
    // An empty or outdated etcd does not show which daemons exist.
    context.metadata.check_cluster().await?;
    let unconverted_volumes = list_unconverted_volumes(&context);
    match context.metadata.raise_format(Format(request.format)).await {
        Ok(true) => {
            let message = format!("finalized the upgrade to format {}", request.format);
            context.publish_event(None, None, message);
        }
        Ok(false) => {}
        Err(error @ Error::UnsupportedFormat { .. }) => {
            return Err(Failure::new(ErrorCode::Conflict, error.to_string()));
        }
        Err(error) => return Err(error.into()),
    }
    context.synchronize_view().await?;
    let active_format = context.metadata.get_cluster_format();
    let is_activated = |state: &WatchedState| {
        !state.daemon_versions.values().any(|version| is_pending(version, active_format))
    };
    context.watcher.wait_until(ACTIVATION_TIMEOUT, is_activated).await;
    store_former_limits(&context, unconverted_volumes).await?;
    Ok(Json(describe_upgrade(active_format, &context.watcher.read_state())))
}

/// Adds `versions`, `upgrade` and their warnings to `status`.
pub fn describe_versions(context: &Context, state: &WatchedState, status: &mut ClusterStatus) {
    let active_format = context.metadata.get_cluster_format();
    let mut daemons_by_version: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for (daemon, version) in &state.daemon_versions {
        let build = Version { active_format: None, ..version.clone() };
        daemons_by_version.entry(build).or_default().push(daemon.clone());
    }
    for (version, daemons) in daemons_by_version {
        if version.max_format < active_format {
            status.warnings.push(format!(
                "Version {version} cannot work in this cluster. Upgrade {}.",
                abbreviate_names(daemons.iter().map(String::as_str))
            ));
        }
        let (min_format, max_format) = (version.get_min_format().0, version.max_format.0);
        let release = version.release;
        status.versions.push(VersionStatus { release, min_format, max_format, daemons });
    }
    status.upgrade = describe_upgrade(active_format, state);
}

fn is_pending(version: &Version, active_format: Format) -> bool {
    version.active_format < Some(active_format)
}

fn describe_upgrade(active_format: Format, state: &WatchedState) -> UpgradeStatus {
    let versions = &state.daemon_versions;
    let max_format = versions.values().map(|it| it.max_format).fold(Format::NEWEST, Ord::max);
    let list_daemons = |predicate: &dyn Fn(&Version) -> bool| {
        versions.iter().filter(|(_, it)| predicate(it)).map(|(name, _)| name.clone()).collect()
    };
    let is_disabled = |feature: &&Feature| {
        active_format < feature.get_format() && feature.get_format() <= max_format
    };
    UpgradeStatus {
        active_format: active_format.0,
        max_format: max_format.0,
        daemon_count: versions.len(),
        outdated_daemons: list_daemons(&|version| version.max_format < max_format),
        pending_daemons: list_daemons(&|version| is_pending(version, active_format)),
        absent_daemons: list_absent_daemons(&state.view),
        disabled_features: (Feature::ALL.iter().filter(is_disabled))
            .map(|feature| feature.get_description().into())
            .collect(),
    }
}

/// Format 5 has no record of a stopped controller, or of a stopped gateway without attachments.
fn list_absent_daemons(view: &View) -> Vec<String> {
    let nodes = view.nodes.iter().filter(|(_, node)| node.process.is_none() && !node.is_removed);
    let daemons =
        mirrorvol_policy::daemons::list_daemons(view).into_iter().filter(|daemon| !daemon.is_up);
    let names = (nodes.map(|(name, _)| format!("node/{name}")))
        .chain(daemons.map(|daemon| format!("{}/{}", daemon.role, daemon.name)));
    Vec::from_iter(BTreeSet::from_iter(names))
}
