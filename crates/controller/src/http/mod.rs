//! The HTTP server: its routes and authentication.

mod abandoned_imports;
mod access;
mod admission;
mod attachment_commands;
mod attachment_requests;
mod attachments;
mod backup_export;
mod backup_import;
mod backup_upload;
mod certificates;
mod choices;
mod clones;
mod cluster;
mod creation;
mod daemons;
mod deletion;
mod description;
mod events;
mod export;
mod export_parent;
mod failure_response;
mod idempotency;
mod io_limits;
mod key_history;
mod labels;
mod limits;
mod load;
mod maintenance;
mod nodes;
mod recovery;
mod rename;
mod replica_settings;
mod request_names;
mod resize;
mod revert;
mod snapshot_attachments;
mod snapshot_details;
mod snapshot_groups;
mod snapshot_list;
mod snapshot_requests;
mod snapshots;
mod unrecorded_replicas;
mod upgrade;
mod volume_pin;
mod volume_state;
mod volumes;

use std::{io, net::SocketAddr, sync::Arc};

use axum::{
    Extension, Json, Router,
    extract::{DefaultBodyLimit, FromRequestParts, Request, State},
    http::{HeaderValue, request::Parts},
    middleware::{self, Next},
    response::Response,
    routing::get,
};
use mirrorvol_api::{
    ErrorCode,
    routes::{
        ACTIVE_FORMAT_HEADER, KEY_PREFIX_HEADER, MAX_BODY_BYTES, MAX_FORMAT_HEADER, VERSION_HEADER,
    },
};
use mirrorvol_core::format::Format;
use mirrorvol_telemetry::serve_http;
use mirrorvol_wire::{Credentials, credentials::TokenVerifier};
use serde::de::DeserializeOwned;
use tokio::net::TcpListener;
use tokio_rustls::TlsAcceptor;
use utoipa::{OpenApi, openapi};
use utoipa_axum::router::OpenApiRouter;

pub use self::{
    abandoned_imports::collect_abandoned_imports, access::RunningChanges,
    replica_settings::convert_former_limits,
};
use self::{
    description::{ApiDescription, complete_description},
    failure_response::convert_rejection,
    key_history::{format_key_prefix, get_history_id},
    limits::{MAX_CONNECTIONS, apply_limits},
};
use crate::{context::Context, failure::Failure, silent_processes::survey_processes, web};

type ApiRouter = OpenApiRouter<Arc<Context>>;
type Reply<T> = Result<Json<T>, Failure>;

/// Like `Query`, and a repeated parameter fills a `Vec`.
struct RepeatedQuery<T>(T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for RepeatedQuery<T> {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Failure> {
        serde_html_form::from_str(parts.uri.query().unwrap_or_default()).map(Self).map_err(
            |error| {
                Failure::new(ErrorCode::InvalidRequest, format!("invalid query string: {error}"))
            },
        )
    }
}

pub struct Server {
    listener: TcpListener,
    address: SocketAddr,
    tls: Option<TlsAcceptor>,
}

impl Server {
    pub async fn bind(
        address: SocketAddr,
        loopback_https: bool,
        credentials: &Credentials,
    ) -> io::Result<Self> {
        let listener = TcpListener::bind(address).await?;
        let build_tls = || TlsAcceptor::from(Arc::new(credentials.build_https_server_config()));
        let tls = (loopback_https || !address.ip().is_loopback()).then(build_tls);
        Ok(Self { address: listener.local_addr()?, listener, tls })
    }

    pub fn get_url(&self) -> String {
        format!("{}://{}", if self.tls.is_some() { "https" } else { "http" }, self.address)
    }

    pub async fn serve(
        self,
        context: Arc<Context>,
        verifier: TokenVerifier,
        changes: RunningChanges,
    ) {
        let router = build_router(context, verifier).layer(Extension(changes));
        serve_http(self.listener, self.tls, router, MAX_CONNECTIONS).await
    }
}

fn build_api() -> (Router<Arc<Context>>, openapi::OpenApi) {
    let (router, mut description) = ApiRouter::with_openapi(ApiDescription::openapi())
        .merge(volumes::build_routes())
        .merge(attachments::build_routes())
        .merge(creation::build_routes())
        .merge(clones::build_routes())
        .merge(io_limits::build_routes())
        .merge(resize::build_routes())
        .merge(deletion::build_routes())
        .merge(rename::build_routes())
        .merge(labels::build_routes())
        .merge(snapshots::build_routes())
        .merge(snapshot_list::build_routes())
        .merge(snapshot_groups::build_routes())
        .merge(snapshot_attachments::build_routes())
        .merge(revert::build_routes())
        .merge(backup_export::build_routes())
        .merge(backup_import::build_routes())
        .merge(choices::build_routes())
        .merge(export::build_routes())
        .merge(load::build_routes())
        .merge(maintenance::build_routes())
        .merge(nodes::build_routes())
        .merge(daemons::build_routes())
        .merge(access::build_routes())
        .merge(events::build_routes())
        .merge(certificates::build_routes())
        .merge(cluster::build_routes())
        .merge(recovery::build_routes())
        .merge(upgrade::build_routes())
        .split_for_parts();
    complete_description(&mut description);
    (router, description)
}

fn build_router(context: Arc<Context>, verifier: TokenVerifier) -> Router {
    let (api, description) = build_api();
    let access_state = (context.clone(), Arc::new(verifier));
    // A request passes the last layer first.
    let router = api
        .route_layer(middleware::from_fn_with_state(context.clone(), volume_pin::pin_volume))
        .route_layer(middleware::from_fn_with_state(
            context.clone(),
            access::store_provisional_event,
        ))
        .route_layer(middleware::from_fn_with_state(context.clone(), idempotency::execute_once))
        .route_layer(middleware::from_fn_with_state(
            access_state.clone(),
            access::enforce_revocations,
        ))
        .route_layer(middleware::from_fn_with_state(context.clone(), refresh_view))
        .route_layer(middleware::from_fn_with_state(
            (context.clone(), Arc::default()),
            admission::admit_command,
        ))
        .route_layer(middleware::from_fn_with_state(Arc::default(), apply_limits))
        .route_layer(middleware::from_fn_with_state(
            access_state.clone(),
            access::authorize_request,
        ))
        .route("/openapi.json", get(async move || Json(description)))
        .route("/health", get(get_health))
        .with_state(context.clone())
        .merge(web::build_router());
    Router::new()
        .fallback_service(router)
        .layer(middleware::from_fn_with_state(access_state, volume_pin::resolve_target))
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .layer(middleware::map_response(convert_rejection))
        .layer(middleware::map_response_with_state(context, add_common_headers))
}

async fn add_common_headers(
    State(context): State<Arc<Context>>,
    mut response: Response,
) -> Response {
    let release = HeaderValue::from_static(env!("CARGO_PKG_VERSION"));
    response.headers_mut().insert(VERSION_HEADER, release);
    response.headers_mut().insert(MAX_FORMAT_HEADER, u16::from(Format::NEWEST.0).into());
    let active_format = context.metadata.get_active_format().get_format();
    response.headers_mut().insert(ACTIVE_FORMAT_HEADER, u16::from(active_format.0).into());
    let prefix = format_key_prefix(get_history_id(&context));
    response.headers_mut().insert(KEY_PREFIX_HEADER, prefix.try_into().expect("it is ASCII"));
    response
}

async fn get_health(State(context): State<Arc<Context>>) -> Result<&'static str, Failure> {
    context.check_health().map_err(|reason| Failure::new(ErrorCode::Unavailable, reason))?;
    Ok("ok\n")
}

async fn refresh_view(
    State(context): State<Arc<Context>>,
    request: Request,
    next: Next,
) -> Result<Response, Failure> {
    context.refresh_view().await?;
    if request.method().is_safe() {
        survey_processes(&context).await;
    }
    Ok(next.run(request).await)
}
