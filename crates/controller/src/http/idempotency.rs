//! `Idempotency-Key`: executes a change once, and gives every repetition of it the same response.
//!
//! This layer decides which attempt runs. `mirrorvol_metadata::Attempt` makes the handler of a resumed
//! request skip the writes that it has made before.

use std::{sync::Arc, time::Duration};

use axum::{
    body::{Bytes, to_bytes},
    extract::{MatchedPath, RawPathParams, Request, State},
    http::{HeaderMap, HeaderValue, StatusCode, header, request::Parts},
    middleware::Next,
    response::{IntoResponse, Response},
};
use mirrorvol_api::{
    ApiError, ErrorCode,
    routes::{IDEMPOTENCY_KEY_HEADER, MAX_IDEMPOTENCY_KEY_BYTES, REPLAY_HEADER, VOLUME_ID_HEADER},
};
use mirrorvol_core::{
    format::{Feature, Gated},
    id::Name,
};
use mirrorvol_metadata::{
    Attempt, RequestId, RequestRecord, RequestState, find_attempt, get_unix_time_ms,
};
use mirrorvol_wire::credentials::generate_random_bytes;
use tokio::time::{Instant, sleep};

use super::{
    backup_upload::Upload,
    failure_response::convert_rejection,
    key_history::{check_key_history, get_history_id},
    limits::{has_streamed_body, read_buffered_body},
    request_names::RequestNames,
    volume_pin::{RequestedTarget, find_parameter},
};
use crate::{
    actor::{edit_effects, get_actor_name},
    context::Context,
    failure::Failure,
    pin::run_with_targets,
};

/// How long a repetition waits for a running attempt. It covers the lease of a crashed controller.
const WAIT_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A restored etcd can name an ended attempt of a live controller. The replacement of a running one is
/// safe too, since that can then write nothing.
const MAX_ATTEMPT_DURATION: Duration = Duration::from_mins(30);
/// etcd accepts 1.5 MiB in a transaction, which may have 512 KiB of other operations.
const MAX_STORED_BODY_BYTES: usize = 768 << 10;
const STORE_RETRY_DELAY: Duration = Duration::from_secs(1);

/// Returns a random number that all attempts of the present request share.
pub fn get_request_random_id() -> u64 {
    find_attempt().map_or_else(generate_nonce, |attempt| attempt.get_random_id())
}

/// Returns the Unix time of the present request's first attempt.
pub fn get_request_time_millis() -> u64 {
    find_attempt().map_or_else(get_unix_time_ms, |attempt| attempt.get_record().started_millis)
}

pub fn is_request_resumed() -> bool {
    find_attempt().is_some_and(|attempt| attempt.is_resumed())
}

/// Returns whether an earlier attempt of the present request has changed anything.
pub fn has_earlier_writes() -> bool {
    find_attempt().is_some_and(|attempt| attempt.has_earlier_writes())
}

fn generate_nonce() -> u64 {
    u64::from_le_bytes(generate_random_bytes())
}

fn hash_fields<'a>(fields: impl IntoIterator<Item = &'a [u8]>) -> u128 {
    let mut hasher = blake3::Hasher::new();
    for field in fields {
        hasher.update(&(field.len() as u64).to_le_bytes()).update(field);
    }
    let mut hash = [0; 16];
    hasher.finalize_xof().fill(&mut hash);
    u128::from_le_bytes(hash)
}

/// The header's value may have the double quotes of a structured field.
fn parse_key(headers: &HeaderMap) -> Result<Option<String>, Failure> {
    let mut values = headers.get_all(IDEMPOTENCY_KEY_HEADER).iter();
    let Some(value) = values.next() else { return Ok(None) };
    let key = value.to_str().unwrap_or_default();
    let key = key.strip_prefix('"').and_then(|it| it.strip_suffix('"')).unwrap_or(key);
    if !(1..=MAX_IDEMPOTENCY_KEY_BYTES).contains(&key.len()) || values.next().is_some() {
        let message = format!(
            "invalid Idempotency-Key: give one value of 1 to {MAX_IDEMPOTENCY_KEY_BYTES} printable \
             ASCII characters, such as a random UUID"
        );
        return Err(Failure::new(ErrorCode::InvalidRequest, message));
    }
    Ok(Some(key.into()))
}

/// A JSON body counts by its value, since a client may order the fields of each attempt differently.
fn compute_fingerprint(parts: &Parts, body: &[u8]) -> u128 {
    let json = serde_json::from_slice::<serde_json::Value>(body).ok().map(|mut json| {
        json.sort_all_objects();
        json.to_string()
    });
    let actor = get_actor_name().expect("a change has an actor");
    let RequestedTarget { uri, .. } = parts.extensions.get().expect("`resolve_target` adds it");
    let target = uri.path_and_query().map_or("", |target| target.as_str());
    let fields = [actor.as_str(), parts.method.as_str(), target].map(str::as_bytes).into_iter();
    let preconditions = parts.headers.get_all(header::IF_MATCH).iter().map(HeaderValue::as_bytes);
    hash_fields(fields.chain([json.as_ref().map_or(body, String::as_bytes)]).chain(preconditions))
}

/// The view must show every write that preceded the request.
pub async fn execute_once(
    State(context): State<Arc<Context>>,
    route: MatchedPath,
    parameters: RawPathParams,
    request: Request,
    next: Next,
) -> Result<Response, Failure> {
    if request.method().is_safe() {
        return Ok(next.run(request).await);
    }
    let Some(key) = parse_key(request.headers())? else { return Ok(next.run(request).await) };
    if has_streamed_body(&route) {
        drop(Upload::new(request.into_body()));
        let message = "a backup import takes no Idempotency-Key, because no fingerprint can cover its \
                       stream in advance. Nothing was changed: omit the header";
        return Err(Failure::new(ErrorCode::InvalidRequest, message));
    }
    let id = RequestId(hash_fields([key.as_bytes()]));
    let (parts, body) = request.into_parts();
    let body = read_buffered_body(body).await?;
    let names = RequestNames::parse(&parts.method, route.as_str(), &parameters, &body);
    let targets = names.resolve_targets(&context).await?;
    let path_id = parts.extensions.get::<RequestedTarget>().and_then(|target| target.volume_id);
    let named_id =
        find_parameter(&parameters, "volume").and_then(|_| *targets.volume_ids.first()?);
    let record = RequestRecord {
        fingerprint: compute_fingerprint(&parts, &body),
        started_millis: get_unix_time_ms(),
        history_id: get_history_id(&context),
        volume_id: path_id.or(named_id),
        targets,
        state: build_running_state(&context),
    };
    let record =
        context.metadata.get_active_format().gate_value(Feature::IdempotencyKeys, record)?;
    let (mut response, is_replay) = match claim_request(&context, id, record).await {
        Ok(Claim::Granted { record, is_resumed }) => {
            let handler = async {
                check_key_history(&context, route.as_str(), &key).await?;
                Ok(next.run(Request::from_parts(parts, body.into())).await)
            };
            (run_attempt(&context, id, record, is_resumed, names.volumes, handler).await, false)
        }
        Ok(Claim::Finished(response)) => (response, true),
        Err(failure) => (failure.into_response(), false),
    };
    edit_effects(|effects| effects.is_replay = is_replay);
    let flag = HeaderValue::from_static(if is_replay { "true" } else { "false" });
    response.headers_mut().insert(REPLAY_HEADER, flag);
    Ok(response)
}

fn build_running_state(context: &Context) -> RequestState {
    RequestState::Running {
        controller: context.name.clone(),
        incarnation: context.incarnation,
        nonce: generate_nonce(),
        since_millis: get_unix_time_ms(),
    }
}

fn replace_state(record: &Gated<RequestRecord>, state: RequestState) -> Gated<RequestRecord> {
    record.clone().map(|record| match state {
        RequestState::Finished { .. } => {
            RequestRecord { state, targets: Default::default(), ..record }
        }
        _ => RequestRecord { state, ..record },
    })
}

enum Claim {
    Granted { record: Gated<RequestRecord>, is_resumed: bool },
    Finished(Response),
}

/// Makes `initial.state` the request's state, unless the request has finished.
async fn claim_request(
    context: &Arc<Context>,
    id: RequestId,
    initial: Gated<RequestRecord>,
) -> Result<Claim, Failure> {
    let (deadline, mut poll_interval) = (Instant::now() + WAIT_TIMEOUT, MIN_POLL_INTERVAL);
    let mut stored = None;
    loop {
        if stored.as_deref().is_none_or(|it| is_abandoned(context, it)) {
            let record = replace_state(stored.as_ref().unwrap_or(&initial), initial.state.clone());
            let is_resumed = stored.is_some();
            let result = context.metadata.swap_request(id, stored.as_ref(), &record).await;
            if let Err(mirrorvol_metadata::Error::Unavailable(_)) = result {
                tokio::spawn(cancel_claim(context.clone(), id, stored, record.clone()));
            }
            stored = result?;
            if stored.as_ref() == Some(&record) {
                return Ok(Claim::Granted { record, is_resumed });
            }
        } else if Instant::now() < deadline {
            sleep(poll_interval).await;
            poll_interval = MAX_POLL_INTERVAL.min(poll_interval * 2);
            stored = context.metadata.read_request(id).await?;
        } else {
            return Err(describe_running_attempt());
        }
        let Some(record) = &stored else { continue };
        if record.fingerprint != initial.fingerprint {
            let message = "this Idempotency-Key belongs to another request or caller. Nothing was \
                           changed: use a new key for each request";
            return Err(Failure::new(ErrorCode::IdempotencyKeyReused, message));
        }
        if let RequestState::Finished { status, body } = &record.state {
            return Ok(Claim::Finished(build_stored_response(record, *status, body.clone())));
        }
        // The attempt's controller may have registered after the view's last update.
        if is_abandoned(context, record) {
            context.synchronize_view().await?;
        }
    }
}

fn is_abandoned(context: &Context, record: &RequestRecord) -> bool {
    let RequestState::Running { controller, incarnation, since_millis, .. } = &record.state else {
        return true;
    };
    let duration = Duration::from_millis(get_unix_time_ms().saturating_sub(*since_millis));
    let is_live = *incarnation == context.incarnation
        || context.watcher.read_state().view.controllers.get(controller) == Some(incarnation);
    !is_live || duration > MAX_ATTEMPT_DURATION
}

/// Releases a claim whose outcome is unknown, and that no task will execute. A write over `previous`
/// keeps it from arriving later.
async fn cancel_claim(
    context: Arc<Context>,
    id: RequestId,
    previous: Option<Gated<RequestRecord>>,
    claim: Gated<RequestRecord>,
) {
    let released = replace_state(&claim, RequestState::Released { nonce: generate_nonce() });
    for expected in [previous.as_ref(), Some(&claim)] {
        swap_until_answered(&context, id, expected, &released).await;
    }
}

/// Repetitions wait for a live controller's attempt, so its end must reach etcd.
async fn swap_until_answered(
    context: &Context,
    id: RequestId,
    previous: Option<&Gated<RequestRecord>>,
    record: &Gated<RequestRecord>,
) {
    let deadline = Instant::now() + MAX_ATTEMPT_DURATION;
    while context.metadata.swap_request(id, previous, record).await.is_err()
        && Instant::now() < deadline
    {
        sleep(STORE_RETRY_DELAY).await;
    }
}

fn describe_running_attempt() -> Failure {
    let message = "another attempt of this request is running; repeat it with the same \
                   Idempotency-Key to get its result";
    Failure::new(ErrorCode::RequestInProgress, message)
}

fn build_stored_response(record: &RequestRecord, status: u16, body: Bytes) -> Response {
    let status = StatusCode::from_u16(status).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
    let volume_id = record.volume_id.filter(|_| status.is_success());
    let id_header = volume_id.map(|id| [(VOLUME_ID_HEADER, id.to_string())]);
    (status, id_header, [(header::CONTENT_TYPE, "application/json")], body).into_response()
}

async fn run_attempt(
    context: &Arc<Context>,
    id: RequestId,
    record: Gated<RequestRecord>,
    is_resumed: bool,
    volume_names: Vec<Name>,
    handler: impl Future<Output = Result<Response, Failure>>,
) -> Response {
    let attempt = context.metadata.start_attempt(id, record.clone(), is_resumed).await;
    let response = match &attempt {
        Ok(attempt) => {
            let response = run_with_targets(attempt.clone(), volume_names, handler).await;
            attempt.mark_ended();
            explain_interruption(attempt, convert_rejection(response.into_response()).await)
        }
        Err(error) => Failure::from(error.clone()).into_response(),
    };
    store_events(context, id, is_resumed).await;
    let (parts, body) = response.into_parts();
    let body = to_bytes(body, usize::MAX).await.expect("the response of a change is in memory");
    let ended = replace_state(&record, build_final_state(&parts, &body));
    match context.metadata.swap_request(id, Some(&record), &ended).await {
        // A rebuild or the expiry may have removed the record.
        Ok(Some(stored)) if stored != ended => return describe_running_attempt().into_response(),
        Ok(_) => {
            if let (RequestState::Finished { .. }, Ok(attempt)) = (&ended.state, attempt) {
                let context = context.clone();
                // After a failure, they expire with the record.
                tokio::spawn(async move { context.metadata.delete_writes(&attempt).await });
            }
        }
        Err(_) => {
            let context = context.clone();
            tokio::spawn(
                async move { swap_until_answered(&context, id, Some(&record), &ended).await },
            );
        }
    }
    Response::from_parts(parts, body.into())
}

/// Precedes the end of the attempt, since no repetition of a finished request has its events. After a
/// failure, they are stored like those of a request without a key.
async fn store_events(context: &Context, id: RequestId, is_resumed: bool) {
    let mut events = Vec::new();
    edit_effects(|effects| events.clone_from(&effects.events));
    if !events.is_empty()
        && context.metadata.store_request_events(id, is_resumed, &events).await.is_ok()
    {
        edit_effects(|effects| (effects.events, effects.has_stored_events) = (Vec::new(), true));
    }
}

/// A refusal would tell the client that nothing has changed, although an earlier attempt has.
fn explain_interruption(attempt: &Attempt, response: Response) -> Response {
    let Some(error) = response.extensions().get::<ApiError>() else { return response };
    // A promotion has no recorded write. Its preview keeps it from being applied twice.
    let may_have_effect = attempt.has_earlier_writes()
        || (attempt.is_resumed() && error.code == ErrorCode::PreviewOutdated);
    if !may_have_effect || error.code == ErrorCode::Interrupted || !is_final(error) {
        return response;
    }
    Failure::from(mirrorvol_metadata::Error::Interrupted(error.message.clone())).into_response()
}

fn is_final(error: &ApiError) -> bool {
    !error.is_retryable && error.code != ErrorCode::EtcdFull
}

fn build_final_state(parts: &axum::http::response::Parts, body: &Bytes) -> RequestState {
    if parts.extensions.get::<ApiError>().is_some_and(|error| !is_final(error)) {
        return RequestState::Released { nonce: generate_nonce() };
    }
    if body.len() <= MAX_STORED_BODY_BYTES {
        return RequestState::Finished { status: parts.status.as_u16(), body: body.clone() };
    }
    let error = ErrorCode::Interrupted.with_message(format!(
        "the request has ended with status {}, but its response exceeded {MAX_STORED_BODY_BYTES} \
         bytes and was not kept",
        parts.status
    ));
    let body = serde_json::to_vec(&error).expect("an error is serializable").into();
    RequestState::Finished { status: error.code.get_http_status(), body }
}
