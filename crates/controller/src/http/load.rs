//! The recent load of each volume, which is collected from the gateways on demand.

use std::{sync::Arc, time::Duration};

use axum::{
    Extension, Json,
    extract::{Query, State},
};
use mirrorvol_api::{ClusterLoad, LoadQuery, routes::GET_LOAD};
use tokio::{sync::Mutex, time::Instant};
use utoipa_axum::routes;

use super::{ApiRouter, Reply};
use crate::{context::Context, failure::Failure};

/// Requests within this time of a collection share its result, which bounds the writes to etcd.
const CACHE_DURATION: Duration = Duration::from_secs(2);

type Cache = Arc<Mutex<Option<(Instant, ClusterLoad)>>>;

pub fn build_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(get_load)).layer(Extension(Cache::default()))
}

/// Returns the rates and latencies of the active volumes, the busiest first.
#[utoipa::path(get, path = GET_LOAD.path, params(LoadQuery), responses((status = OK, body = ClusterLoad)))]
async fn get_load(
    State(context): State<Arc<Context>>,
    Extension(cache): Extension<Cache>,
    Query(LoadQuery { sort, search, limit }): Query<LoadQuery>,
) -> Reply<ClusterLoad> {
    let mut load = collect_load(&context, &cache).await?;
    load.volumes.retain(|volume| volume.name.as_str().contains(search.as_deref().unwrap_or("")));
    sort.sort_volumes(&mut load.volumes);
    load.volumes.truncate(limit.unwrap_or(usize::MAX));
    Ok(Json(load))
}

async fn collect_load(context: &Context, cache: &Cache) -> Result<ClusterLoad, Failure> {
    let mut cache = cache.lock().await;
    if let Some((_, load)) = cache.as_ref().filter(|(time, _)| time.elapsed() < CACHE_DURATION) {
        return Ok(load.clone());
    }
    let mut gateways = context.watcher.read_state().view.gateways.keys().cloned().collect();
    let reports = context.metadata.collect_load_reports(&mut gateways).await?;
    let load = ClusterLoad { volumes: reports.concat(), silent_gateways: Vec::from_iter(gateways) };
    Ok(cache.insert((Instant::now(), load)).1.clone())
}
