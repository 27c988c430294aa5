//! The limits on authorized requests. A slow client holds nothing that a small request needs.

use std::{sync::Arc, time::Duration};

use axum::{
    body::{Body, Bytes, HttpBody, to_bytes},
    extract::{DefaultBodyLimit, FromRequest, MatchedPath, Request, State},
    middleware::Next,
    response::{IntoResponse, Response},
};
use http_body_util::BodyExt;
use mirrorvol_api::{
    ErrorCode,
    routes::{EXPORT_BACKUP, IMPORT_BACKUP, SET_REVOCATIONS},
};
use mirrorvol_wire::ConnectionSlot;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::timeout,
};

use crate::failure::Failure;

pub const MAX_CONNECTIONS: usize = 512;
const MAX_CONCURRENT_REQUESTS: usize = 256;
/// They last long and buffer up to 20 MiB each, so they do not count as requests.
const MAX_CONCURRENT_BACKUPS: usize = 64;
/// Holds a revocation list of 450,000 entries of 36 bytes, as an array of JSON numbers.
const MAX_REVOCATION_BODY_BYTES: usize = 64 << 20;
const BODY_TIMEOUT: Duration = Duration::from_secs(10);
/// A longer response counts against `MAX_UNSENT_BYTES` until its client has read it.
const MAX_SMALL_RESPONSE_BYTES: u64 = 1 << 20;
const MAX_UNSENT_BYTES: usize = 256 << 20;

pub struct Limits {
    requests: Arc<Semaphore>,
    backups: Arc<Semaphore>,
    unsent_bytes: Arc<Semaphore>,
}

impl Default for Limits {
    fn default() -> Self {
        let [requests, backups, unsent_bytes] =
            [MAX_CONCURRENT_REQUESTS, MAX_CONCURRENT_BACKUPS, MAX_UNSENT_BYTES]
                .map(|count| Arc::new(Semaphore::new(count)));
        Self { requests, backups, unsent_bytes }
    }
}

struct ChargedBytes {
    bytes: Bytes,
    _permit: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for ChargedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Returns whether the body of a request is unbounded, so that only its handler may read it.
pub fn has_streamed_body(route: &MatchedPath) -> bool {
    route.as_str() == IMPORT_BACKUP.path
}

/// A request counts as running from the end of its body to the end of its response's production.
pub async fn apply_limits(
    State(limits): State<Arc<Limits>>,
    route: MatchedPath,
    mut request: Request,
    next: Next,
) -> Result<Response, Failure> {
    if route.as_str() == SET_REVOCATIONS.path && !request.method().is_safe() {
        DefaultBodyLimit::max(MAX_REVOCATION_BODY_BYTES).apply(&mut request);
    }
    let (parts, mut body) = request.into_parts();
    if !has_streamed_body(&route) {
        let bytes = Bytes::from_request(Request::from_parts(parts.clone(), body), &());
        body = match timeout(BODY_TIMEOUT, bytes).await {
            Ok(Ok(bytes)) => bytes.into(),
            Ok(Err(rejection)) => return Ok(rejection.into_response()),
            Err(_) => {
                let message = format!("the request's body did not arrive within {BODY_TIMEOUT:?}");
                return Err(Failure::new(ErrorCode::InvalidRequest, message));
            }
        };
    }
    let (permits, max_count, noun) =
        match [IMPORT_BACKUP.path, EXPORT_BACKUP.path].contains(&route.as_str()) {
            true => (&limits.backups, MAX_CONCURRENT_BACKUPS, "backup streams"),
            false => (&limits.requests, MAX_CONCURRENT_REQUESTS, "requests"),
        };
    let permit = permits.clone().try_acquire_owned().map_err(|_| {
        let message = format!("{max_count} {noun} are already running; try again");
        Failure::new(ErrorCode::Overloaded, message)
    })?;
    let slot: &Arc<ConnectionSlot> = parts.extensions.get().expect("`serve_http` adds the slot");
    let guards = (permit, slot.prevent_eviction());
    let (parts, body) = next.run(Request::from_parts(parts, body)).await.into_parts();
    let body = match body.size_hint().exact() {
        Some(..=MAX_SMALL_RESPONSE_BYTES) => body,
        Some(_) => limits.charge_response(body).await?,
        // The closure owns the guards, so they last as long as the stream.
        None => Body::new(body.map_frame(move |frame| {
            let _guards = &guards;
            frame
        })),
    };
    Ok(Response::from_parts(parts, body))
}

/// Returns the bytes of a body that is in memory.
pub async fn read_buffered_body(body: Body) -> Result<Bytes, Failure> {
    let max_bytes = body.size_hint().exact().unwrap_or_default() as usize;
    to_bytes(body, max_bytes).await.map_err(|error| {
        Failure::new(ErrorCode::Unavailable, format!("cannot read a buffered body: {error}"))
    })
}

impl Limits {
    async fn charge_response(&self, body: Body) -> Result<Body, Failure> {
        let bytes = read_buffered_body(body).await?;
        let permit = self.unsent_bytes.clone().try_acquire_many_owned(bytes.len() as u32);
        let _permit = permit.map_err(|_| {
            let message = "too many long responses are unread; request a page with `limit`";
            Failure::new(ErrorCode::Overloaded, message)
        })?;
        Ok(Bytes::from_owner(ChargedBytes { bytes, _permit }).into())
    }
}
