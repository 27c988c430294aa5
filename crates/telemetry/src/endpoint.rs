//! The HTTP endpoint for `/metrics` and `/health`. It has no timers, so it is free when idle.

use std::{io, net::SocketAddr, sync::Arc};

use axum::{
    Router,
    http::{StatusCode, header::CONTENT_TYPE},
    response::{IntoResponse, Response},
    routing::get,
};
use prometheus_client::{encoding::text::encode, registry::Registry};
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;

use crate::serve_http;

const MAX_CONNECTIONS: usize = 32;
const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// `Err` holds the reason, which `/health` returns with status 503.
pub type Health = Result<(), String>;

#[derive(Debug, thiserror::Error)]
#[error("cannot listen on metrics_address {address} ({cause}): choose a free local address")]
pub struct EndpointError {
    address: SocketAddr,
    cause: io::Error,
}

pub struct Endpoint {
    listener: TcpListener,
    address: SocketAddr,
}

impl Endpoint {
    pub async fn bind(address: SocketAddr) -> Result<Self, EndpointError> {
        let wrap_error = |cause| EndpointError { address, cause };
        let listener = TcpListener::bind(address).await.map_err(wrap_error)?;
        Ok(Self { address: listener.local_addr().map_err(wrap_error)?, listener })
    }

    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// Serves until `shutdown` is cancelled.
    pub async fn serve(
        self,
        registry: Registry,
        get_health: impl Fn() -> Health + Send + Sync + 'static,
        shutdown: CancellationToken,
    ) {
        let (registry, get_health) = (Arc::new(registry), Arc::new(get_health));
        let router = Router::new()
            .route("/metrics", get(move || async move { render_metrics(&registry) }))
            .route("/health", get(move || async move { render_health(get_health()) }));
        shutdown
            .run_until_cancelled(serve_http(self.listener, None, router, MAX_CONNECTIONS))
            .await;
    }
}

fn render_metrics(registry: &Registry) -> Response {
    let mut text = String::new();
    match encode(&mut text, registry) {
        Ok(()) => ([(CONTENT_TYPE, METRICS_CONTENT_TYPE)], text).into_response(),
        Err(error) => (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()).into_response(),
    }
}

fn render_health(health: Health) -> (StatusCode, String) {
    match health {
        Ok(()) => (StatusCode::OK, "ok\n".into()),
        Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, reason + "\n"),
    }
}
