//! The cluster's events, and the cursor that follows them.

use std::sync::Arc;

use axum::{
    Json,
    extract::{Query, State},
};
use mirrorvol_api::{
    ClusterEvent, ErrorCode, EventQuery, MAX_EVENT_LIMIT, routes::LIST_CLUSTER_EVENTS,
};
use mirrorvol_metadata::{Event, EventPosition};
use utoipa_axum::routes;

use super::{ApiRouter, Reply};
use crate::{context::Context, failure::Failure};

pub fn build_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(list_cluster_events))
}

/// A restored etcd uses the lost revisions again. So a cursor from before the last rebuild, which was at
/// `rebuilt_at_ms`, selects all events.
fn parse_cursor(cursor: &str, rebuilt_at_ms: u64) -> Option<EventPosition> {
    if cursor.is_empty() {
        return Some(EventPosition::default());
    }
    let mut fields = cursor.splitn(3, '.');
    let is_current = fields.next()?.parse::<u64>().ok()? == rebuilt_at_ms;
    let position =
        EventPosition { revision: fields.next()?.parse().ok()?, name: fields.next()?.into() };
    Some(if is_current { position } else { EventPosition::default() })
}

/// Returns the newest events of all volumes and nodes and of the cluster, oldest first, or those that
/// follow a cursor.
#[utoipa::path(get, path = LIST_CLUSTER_EVENTS.path, params(EventQuery), responses((status = OK, body = Vec<ClusterEvent>)))]
async fn list_cluster_events(
    State(context): State<Arc<Context>>,
    Query(EventQuery { limit, after }): Query<EventQuery>,
) -> Reply<Vec<ClusterEvent>> {
    if !(1..=MAX_EVENT_LIMIT).contains(&limit) {
        let message = format!("limit is {limit}: choose 1 to {MAX_EVENT_LIMIT}");
        return Err(Failure::new(ErrorCode::InvalidRequest, message));
    }
    let rebuilt_at_ms = context.watcher.read_state().view.continuity.terms.last.rebuilt_at_ms;
    let events = match after {
        None => context.metadata.list_events(None, limit).await?,
        Some(cursor) => {
            let position = parse_cursor(&cursor, rebuilt_at_ms).ok_or_else(|| {
                let message = "after is invalid: give the cursor of an event, or an empty value";
                Failure::new(ErrorCode::InvalidRequest, message)
            })?;
            context.metadata.check_cluster().await?;
            context.metadata.list_events_after(&position, limit).await?
        }
    };
    let events = events.into_iter().map(|(EventPosition { revision, name }, event)| {
        let Event { time_ms, source, volume, node, actor, message, .. } = event;
        let cursor = format!("{rebuilt_at_ms}.{revision}.{name}");
        ClusterEvent { time_millis: time_ms, source, volume, node, actor, message, cursor }
    });
    Ok(Json(events.collect()))
}
