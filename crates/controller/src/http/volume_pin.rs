//! Resolves the volume in a request's path to an id once, and evaluates `If-Match`.
//!
//! The id is the one in the path, that of the request's first attempt, or that of the first record that
//! the request reads.

use std::sync::Arc;

use axum::{
    extract::{RawPathParams, Request, State},
    http::{HeaderMap, Uri, header},
    middleware::Next,
    response::Response,
};
use mirrorvol_api::{
    ErrorCode, parse_volume_id,
    routes::{LIST_VOLUMES, VOLUME_ID_HEADER, VOLUME_ID_PREFIX},
};
use mirrorvol_core::{
    id::{Name, VolumeId},
    record::VolumeRecord,
};
use mirrorvol_metadata::{Attempt, Error, find_attempt};
use mirrorvol_wire::credentials::TokenVerifier;

use super::access::verify_bearer_token;
use crate::{context::Context, failure::Failure, pin::VolumePin};

/// The request's target as the client has sent it.
#[derive(Clone)]
pub struct RequestedTarget {
    pub uri: Uri,
    pub volume_id: Option<VolumeId>,
}

/// Returns the id in `/v1/volumes/id:ID...`, and the rest of the target. Clients may escape the colon.
fn split_volume_id(uri: &Uri) -> Option<(VolumeId, &str)> {
    let tail = uri.path_and_query()?.as_str().strip_prefix(LIST_VOLUMES.path)?.strip_prefix('/')?;
    let tail = [VOLUME_ID_PREFIX, "id%3A", "id%3a"].iter().find_map(|it| tail.strip_prefix(it))?;
    let (id, rest) = tail.split_at(tail.find(['/', '?']).unwrap_or(tail.len()));
    Some((parse_volume_id(id)?, rest))
}

/// Replaces a volume id in the path by that volume's name, before the routing. An unknown id stands in
/// for a name, so that a repeated deletion still finds its response.
pub async fn resolve_target(
    State((context, verifier)): State<(Arc<Context>, Arc<TokenVerifier>)>,
    mut request: Request,
    next: Next,
) -> Result<Response, Failure> {
    let uri = request.uri().clone();
    let volume = split_volume_id(&uri);
    if let Some((id, rest)) = volume {
        verify_bearer_token(&verifier, &request)?;
        context.synchronize_view().await?;
        let name = context.find_volume_name(id).map_or(id.to_string(), |name| name.to_string());
        let target = format!("{}/{name}{rest}", LIST_VOLUMES.path);
        *request.uri_mut() = target.parse().map_err(|error| {
            let message = format!("invalid request target with volume name {name}: {error}");
            Failure::new(ErrorCode::InvalidRequest, message)
        })?;
    }
    let volume_id = volume.map(|(id, _)| id);
    request.extensions_mut().insert(RequestedTarget { uri, volume_id });
    Ok(next.run(request).await)
}

pub fn find_parameter<'a>(parameters: &'a RawPathParams, key: &str) -> Option<&'a str> {
    parameters.iter().find(|entry| entry.0 == key).map(|(_, value)| value)
}

/// Returns `None` without the header, and for `*`.
fn parse_if_match(headers: &HeaderMap) -> Option<Vec<String>> {
    let mut tags = Vec::new();
    for value in headers.get_all(header::IF_MATCH) {
        let text = String::from_utf8_lossy(value.as_bytes());
        tags.extend(text.split(',').map(|tag| tag.trim().trim_matches('"').to_owned()));
    }
    (!tags.is_empty() && tags != ["*"]).then_some(tags)
}

/// The view must show every write that preceded the request.
pub async fn pin_volume(
    State(context): State<Arc<Context>>,
    parameters: RawPathParams,
    request: Request,
    next: Next,
) -> Result<Response, Failure> {
    let expected_tags = parse_if_match(request.headers());
    let Some(name) = find_parameter(&parameters, "volume") else {
        if expected_tags.is_none() {
            return Ok(next.run(request).await);
        }
        let message = "If-Match names a volume, and this route's path has none; omit the header";
        return Err(Failure::new(ErrorCode::PreconditionFailed, message));
    };
    let path_id = request.extensions().get::<RequestedTarget>().and_then(|it| it.volume_id);
    let id = path_id.or(find_attempt().and_then(|attempt| attempt.get_record().volume_id));
    let pin = VolumePin::new(expected_tags, id);
    // A handler may answer, or change another table, before it reads the record.
    if let (Ok(name), None) = (name.parse::<Name>(), find_removed_record(id)?) {
        let stored = context.watcher.read_state().view.volumes.get(&name).cloned();
        match stored {
            Some(stored) => pin.check_record(&stored.record)?,
            None if path_id.is_some() => return Err(context.explain_missing_volume(&name)),
            None => {}
        }
        // An attempt's writes are stored under the volume's name.
        let is_renamed =
            |attempt: Arc<Attempt>| attempt.has_write_to_other_entry::<VolumeRecord>(&name);
        if path_id.is_some() && find_attempt().is_some_and(is_renamed) {
            return Err(Error::Interrupted(format!("the volume was renamed to {name}")).into());
        }
    }
    let mut response = pin.clone().run_request(next.run(request)).await;
    if let Some(id) = pin.get_id() {
        let value = id.to_string().try_into().expect("an id consists of hexadecimal digits");
        response.headers_mut().insert(VOLUME_ID_HEADER, value);
    }
    Ok(response)
}

/// Returns the record of volume `id` that an earlier attempt has deleted or renamed.
pub fn find_removed_record(id: Option<VolumeId>) -> Result<Option<VolumeRecord>, Failure> {
    let Some(attempt) = find_attempt() else { return Ok(None) };
    let records = attempt.list_deleted_entries::<VolumeRecord>()?;
    Ok(records.into_iter().find(|record| Some(record.volume.id) == id))
}
