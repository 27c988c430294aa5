//! The HTTP server: its routes, authentication and limits.

mod choices;
mod cluster;
mod creation;
mod export;
mod lifecycle;
mod nodes;
mod volumes;

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use axum::{
    Json, Router,
    body::to_bytes,
    extract::{DefaultBodyLimit, Request, State},
    http::{HeaderValue, StatusCode, header},
    middleware::{self, Next},
    response::{IntoResponse, Response},
    routing::get,
};
use axum_server::tls_rustls::RustlsConfig;
use hyper_util::rt::TokioTimer;
use mirrorvol_api::{ApiError, ErrorCode, routes::MAX_BODY_BYTES};
use mirrorvol_wire::{Credentials, credentials::OperatorToken};
use tokio::{net::TcpListener, sync::Semaphore};
use utoipa::{
    OpenApi,
    openapi::{
        self,
        security::{Http, HttpAuthScheme, SecurityScheme},
    },
};
use utoipa_axum::router::OpenApiRouter;

use crate::{context::Context, failure::Failure, web};

const MAX_CONCURRENT_REQUESTS: usize = 256;
const HEADER_TIMEOUT: Duration = Duration::from_secs(30);

type ApiRouter = OpenApiRouter<Arc<Context>>;
type Reply<T> = Result<Json<T>, Failure>;

#[derive(OpenApi)]
#[openapi(
    info(title = "mirrorvol", description = "The control API of a mirrorvol cluster."),
    security(("operator_token" = [])),
    components(schemas(ApiError))
)]
struct ApiDescription;

pub struct Server {
    listener: std::net::TcpListener,
    address: SocketAddr,
    tls: Option<RustlsConfig>,
}

impl Server {
    pub async fn bind(
        address: SocketAddr,
        loopback_https: bool,
        credentials: &Credentials,
    ) -> io::Result<Self> {
        let listener = TcpListener::bind(address).await?.into_std()?;
        let build_tls =
            || RustlsConfig::from_config(Arc::new(credentials.build_https_server_config()));
        let tls = (loopback_https || !address.ip().is_loopback()).then(build_tls);
        Ok(Self { address: listener.local_addr()?, listener, tls })
    }

    pub fn get_url(&self) -> String {
        format!("{}://{}", if self.tls.is_some() { "https" } else { "http" }, self.address)
    }

    pub async fn serve(self, context: Arc<Context>, token: OperatorToken) -> io::Result<()> {
        let service = build_router(context, token).into_make_service();
        let mut server = axum_server::from_tcp(self.listener)?.http1_only();
        server.http_builder().http1().timer(TokioTimer::new()).header_read_timeout(HEADER_TIMEOUT);
        match self.tls {
            Some(tls) => {
                server
                    .acceptor(axum_server::tls_rustls::RustlsAcceptor::new(tls))
                    .serve(service)
                    .await
            }
            None => server.serve(service).await,
        }
    }
}

fn build_api() -> (Router<Arc<Context>>, openapi::OpenApi) {
    let (router, mut description) = ApiRouter::with_openapi(ApiDescription::openapi())
        .merge(volumes::build_routes())
        .merge(creation::build_routes())
        .merge(lifecycle::build_routes())
        .merge(choices::build_routes())
        .merge(export::build_routes())
        .merge(nodes::build_routes())
        .merge(cluster::build_routes())
        .split_for_parts();
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    description.components.get_or_insert_default().add_security_scheme("operator_token", scheme);
    let content = openapi::Content::new(Some(openapi::Ref::from_schema_name("ApiError")));
    let failure = openapi::ResponseBuilder::new().description("The request failed.");
    let failure = failure.content("application/json", content).build();
    for item in description.paths.paths.values_mut() {
        for operation in
            [&mut item.get, &mut item.put, &mut item.post, &mut item.delete].into_iter().flatten()
        {
            operation.responses.responses.insert("default".into(), failure.clone().into());
        }
    }
    (router, description)
}

fn build_router(context: Arc<Context>, token: OperatorToken) -> Router {
    let (api, description) = build_api();
    let permits = Semaphore::new(MAX_CONCURRENT_REQUESTS);
    let admission = Arc::new(Admission { context: context.clone(), token, permits });
    api.route_layer(middleware::from_fn_with_state(admission, admit_request))
        .route("/openapi.json", get(async move || Json(description)))
        .route("/health", get(get_health))
        .with_state(context)
        .merge(web::build_router())
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .layer(middleware::map_response(convert_rejection))
}

async fn get_health(State(context): State<Arc<Context>>) -> Result<&'static str, Failure> {
    context.check_health().map_err(|reason| Failure::new(ErrorCode::Unavailable, reason))?;
    Ok("ok\n")
}

struct Admission {
    context: Arc<Context>,
    token: OperatorToken,
    permits: Semaphore,
}

async fn admit_request(
    State(admission): State<Arc<Admission>>,
    request: Request,
    next: Next,
) -> Result<Response, Failure> {
    let header = request.headers().get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    let is_authorized =
        header.and_then(|value| value.split_once(' ')).is_some_and(|(scheme, token)| {
            scheme.eq_ignore_ascii_case("Bearer") && admission.token.matches_token(token)
        });
    if !is_authorized {
        let message = "the bearer token is missing or wrong; use the file api-token of this \
                       cluster's operator credentials";
        return Err(Failure::new(ErrorCode::Unauthorized, message));
    }
    let _permit = admission.permits.try_acquire().map_err(|_| {
        let message = format!("{MAX_CONCURRENT_REQUESTS} requests are already running; try again");
        Failure::new(ErrorCode::Unavailable, message)
    })?;
    admission.context.refresh_view().await?;
    Ok(next.run(request).await)
}

/// Gives axum's own plain-text errors, such as those for malformed JSON, the API's error format.
async fn convert_rejection(response: Response) -> Response {
    let content_type = response.headers().get(header::CONTENT_TYPE);
    let status = response.status();
    if !status.is_client_error() || content_type.is_some_and(|value| value == "application/json") {
        return response;
    }
    let failure = match status {
        StatusCode::NOT_FOUND | StatusCode::METHOD_NOT_ALLOWED => {
            Failure::new(ErrorCode::NotFound, "there is no such route; see /openapi.json")
        }
        StatusCode::PAYLOAD_TOO_LARGE => {
            let message = format!("the body exceeds {MAX_BODY_BYTES} bytes; split the request");
            Failure::new(ErrorCode::TooLarge, message)
        }
        _ => {
            let text = to_bytes(response.into_body(), MAX_BODY_BYTES).await.unwrap_or_default();
            Failure::new(ErrorCode::InvalidRequest, String::from_utf8_lossy(&text))
        }
    };
    failure.into_response()
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.0.code.get_http_status()).expect("codes are valid");
        let mut response = (status, Json(self.0)).into_response();
        if status == StatusCode::UNAUTHORIZED {
            response
                .headers_mut()
                .insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}
