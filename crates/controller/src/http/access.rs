//! Authentication, the audit trail, and the revocation of credentials.

use std::{collections::BTreeSet, sync::Arc, time::SystemTime};

use axum::{
    Extension, Json,
    body::{Body, Bytes, HttpBody},
    extract::{MatchedPath, RawPathParams, Request, State, rejection::RawPathParamsRejection},
    http::header,
    middleware::Next,
    response::{IntoResponse, Response},
};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use mirrorvol_api::{
    Empty, ErrorCode, Revocations, SetRevocations,
    routes::{EXPORT_BACKUP, EXPORT_REPLICA, GET_REVOCATIONS, SET_REVOCATIONS},
};
use mirrorvol_core::id::Name;
use mirrorvol_metadata::{Event, EventLevel};
use mirrorvol_wire::{
    Role,
    credentials::{CertificateSummary, TokenVerifier},
};
use tokio_util::{sync::CancellationToken, task::TaskTracker};
use utoipa_axum::routes;

use super::{
    ApiRouter, Reply,
    certificates::{list_clients, list_daemons, list_etcd_members},
    limits::has_streamed_body,
};
use crate::{
    actor::{edit_effects, run_as_actor},
    context::Context,
    failure::Failure,
};

pub fn build_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(get_revocations, set_revocations))
}

/// The tasks that execute changes. A stopping controller interrupts them, and waits for their events.
#[derive(Clone, Default)]
pub struct RunningChanges {
    tasks: TaskTracker,
    interruption: CancellationToken,
}

impl RunningChanges {
    pub async fn interrupt_changes(&self) {
        self.interruption.cancel();
        self.tasks.close();
        self.tasks.wait().await;
    }

    async fn run_handler(&self, next: Next, request: Request) -> Response {
        self.interruption.run_until_cancelled(next.run(request)).await.unwrap_or_else(|| {
            edit_effects(|effects| effects.has_record_write = true);
            let message = "the controller is stopping, and the change may have been applied";
            Failure::new(ErrorCode::ControllerStopping, message).into_response()
        })
    }
}

/// Checks the token and its role, and makes sure that each change leaves an event with its actor.
pub async fn authorize_request(
    State((context, verifier)): State<(Arc<Context>, Arc<TokenVerifier>)>,
    Extension(changes): Extension<RunningChanges>,
    route: MatchedPath,
    parameters: Result<RawPathParams, RawPathParamsRejection>,
    mut request: Request,
    next: Next,
) -> Result<Response, Failure> {
    let (role, actor, _) = verify_bearer_token(&verifier, &request)?;
    let (is_query, description) =
        (request.method().is_safe(), format!("{} {}", request.method(), request.uri().path()));
    if is_query && ![EXPORT_REPLICA.path, EXPORT_BACKUP.path].contains(&route.as_str()) {
        return Ok(next.run(request).await);
    }
    if role != Role::Operator {
        let message = format!(
            "{role} {actor} may not change the cluster or read a volume's data; use an operator's credentials"
        );
        return Err(Failure::new(ErrorCode::Forbidden, message));
    }
    let volume = parameters.iter().flatten().find(|(key, _)| *key == "volume");
    let volume = volume.and_then(|(_, value)| value.parse::<Name>().ok());
    let message = format!("{description} has started, and may have taken effect");
    request.extensions_mut().insert(ProvisionalEvent(Event {
        volume: volume.clone(),
        actor: Some(actor.clone()),
        ..Event::new(EventLevel::Info, context.name.clone(), message)
    }));
    // A closed connection cancels this future, but not the task.
    let client_exit = CancellationToken::new();
    let _client_guard = client_exit.clone().drop_guard();
    let task = changes.tasks.clone().spawn(async move {
        let (response, mut effects) =
            run_as_actor(actor.clone(), client_exit.clone(), changes.run_handler(next, request))
                .await;
        let provisional_event = effects.provisional_event.take();
        let is_success = response.status().is_success() && !effects.is_replay;
        if effects.events.is_empty()
            && !effects.has_stored_events
            && (is_success || effects.has_record_write)
        {
            let suffix = if is_success { "" } else { " failed, but may have taken effect" };
            let publish =
                async { context.publish_event(volume.as_ref(), None, description + suffix) };
            effects = run_as_actor(actor, client_exit, publish).await.1;
        }
        context.metadata.store_or_queue_events(effects.events, provisional_event).await;
        response
    });
    task.await.map_err(|error| Failure::new(ErrorCode::Unavailable, error.to_string()))
}

/// Stands for a change until its own events are stored, and remains if the controller crashes.
#[derive(Clone)]
struct ProvisionalEvent(Event);

pub async fn store_provisional_event(
    State(context): State<Arc<Context>>,
    mut request: Request,
    next: Next,
) -> Result<Response, Failure> {
    if let Some(ProvisionalEvent(event)) = request.extensions_mut().remove() {
        edit_effects(|effects| effects.provisional_event = Some(event.clone()));
        match context.metadata.store_event(&event).await {
            // A full etcd must not prevent an export or a deletion.
            Ok(()) | Err(mirrorvol_metadata::Error::NoSpace) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(next.run(request).await)
}

/// Checks the token again with etcd's present revocation list, which a controller lacks after its
/// start and while its watch lags. A revocation also ends a streamed request or response.
pub async fn enforce_revocations(
    State((context, verifier)): State<(Arc<Context>, Arc<TokenVerifier>)>,
    route: MatchedPath,
    mut request: Request,
    next: Next,
) -> Result<Response, Failure> {
    context.metadata.load_revocations().await?;
    let (_, _, certificate) = verify_bearer_token(&verifier, &request)?;
    if has_streamed_body(&route) {
        request = request.map(|body| guard_upload(context.clone(), certificate.clone(), body));
    }
    let response = next.run(request).await;
    if response.body().size_hint().exact().is_some() {
        return Ok(response);
    }
    Ok(response.map(|body| Body::from_stream(read_until_revocation(&context, certificate, body))))
}

fn read_until_revocation(
    context: &Context,
    certificate: CertificateSummary,
    body: Body,
) -> impl Stream<Item = Result<Bytes, axum::Error>> + use<> {
    let revocations = context.metadata.get_credentials().get_revocations().clone();
    let revocation = async move { revocations.wait_for_revocation(certificate).await };
    body.into_data_stream().take_until(revocation)
}

/// Returns a body that ends with a `Failure` if `certificate` is revoked before its last byte. The end
/// reads the list from etcd, so a lagging watch lets no import commit.
fn guard_upload(context: Arc<Context>, certificate: CertificateSummary, body: Body) -> Body {
    let chunks = read_until_revocation(&context, certificate.clone(), body);
    let check_certificate = async move {
        context.metadata.load_revocations().await?;
        if context.metadata.get_credentials().get_revocations().is_revoked(&certificate) {
            let message = "the bearer token was revoked during the upload";
            return Err(Failure::new(ErrorCode::Unauthorized, message));
        }
        Ok(Bytes::new())
    };
    let end = stream::once(check_certificate).map_err(axum::Error::new);
    Body::from_stream(chunks.chain(end))
}

pub fn verify_bearer_token(
    verifier: &TokenVerifier,
    request: &Request,
) -> Result<(Role, Name, CertificateSummary), Failure> {
    let header = request.headers().get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    let bearer = header
        .and_then(|value| value.split_once(' '))
        .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("Bearer"));
    verifier
        .verify_token(bearer.map_or("", |(_, token)| token), SystemTime::now())
        .map_err(|error| Failure::new(ErrorCode::Unauthorized, error.to_string()))
}

/// Returns the list of revoked certificates and tokens.
#[utoipa::path(get, path = GET_REVOCATIONS.path, responses((status = OK, body = Revocations)))]
async fn get_revocations(State(context): State<Arc<Context>>) -> Json<Revocations> {
    let list = context.metadata.get_credentials().get_revocations().get_list();
    let serials: Vec<_> = list.get_serials().iter().map(ToString::to_string).collect();
    Json(Revocations { crl: (!serials.is_empty()).then(|| list.get_der().into()), serials })
}

/// Replaces the revocation list with a longer one, and closes the connections that it revokes.
#[utoipa::path(put, path = SET_REVOCATIONS.path, request_body = SetRevocations, responses((status = OK, body = Empty)))]
async fn set_revocations(
    State(context): State<Arc<Context>>,
    Json(request): Json<SetRevocations>,
) -> Reply<Empty> {
    let credentials = context.metadata.get_credentials();
    let list = credentials
        .verify_revocation_list(request.crl)
        .map_err(|error| Failure::new(ErrorCode::InvalidRequest, error.to_string()))?;
    let added_serials = list.get_serials() - credentials.get_revocations().get_list().get_serials();
    let added_serials: BTreeSet<_> = added_serials.iter().map(ToString::to_string).collect();
    if !request.is_forced {
        check_daemon_certificates(&context, &added_serials).await?;
    }
    if request.is_rotation && !request.is_forced {
        check_client_certificates(&context, &added_serials).await?;
    }
    if !context.metadata.replace_revocations(list).await? {
        let message = "the list lacks an earlier revocation; repeat the command";
        return Err(Failure::new(ErrorCode::Conflict, message));
    }
    context.publish_event(
        None,
        None,
        format!("revoked {} certificates and their tokens", added_serials.len()),
    );
    Ok(Json(Empty {}))
}

/// Fails if a running daemon or etcd member presents one of `serials`.
async fn check_daemon_certificates(
    context: &Context,
    serials: &BTreeSet<String>,
) -> Result<(), Failure> {
    let daemons = list_daemons(context).await?.into_iter().map(|it| (it.name, it.certificate));
    let members = list_etcd_members(context).await.into_iter();
    let mut servers =
        daemons.chain(members.map(|it| (format!("the etcd member {}", it.name), it.certificate)));
    let Some((subject, _)) =
        servers.find(|(_, it)| it.as_ref().is_some_and(|it| serials.contains(&it.serial)))
    else {
        return Ok(());
    };
    let message = format!(
        "{subject} is running with a certificate that this would revoke; stop it, install its \
         renewed credentials, or add --force to disconnect it"
    );
    Err(Failure::new(ErrorCode::InUse, message))
}

/// Fails if an open NBD connection or an attached client uses one of `serials`.
async fn check_client_certificates(
    context: &Context,
    serials: &BTreeSet<String>,
) -> Result<(), Failure> {
    let clients = list_clients(context).await?;
    let Some(client) = clients.iter().find(|client| serials.contains(&client.serial)) else {
        return Ok(());
    };
    let message = format!(
        "{} with a certificate that this would revoke; {}, or add --force to lock it out",
        client.usage, client.remedy
    );
    Err(Failure::new(ErrorCode::InUse, message))
}
