//! The HTTP/1 server of the monitoring endpoint and of the controller's API.
//!
//! Each request carries its connection's `Arc<ConnectionSlot>` as an extension. The connection is
//! evictable unless a handler protects it.

use std::{error::Error, sync::Arc, time::Duration};

use axum::{Router, extract::Request, serve::Listener};
use hyper::{
    server::conn::http1,
    service::{Service, service_fn},
};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use mirrorvol_wire::{ConnectionSlot, ConnectionSource, ConnectionTable};
use tokio::{
    net::{TcpListener, TcpStream},
    time::timeout,
};
use tokio_rustls::TlsAcceptor;
use tokio_util::either::Either;

/// Applies to the TLS handshake and to each request's header, and so ends idle connections.
const HEADER_TIMEOUT: Duration = Duration::from_secs(30);
/// The kernel ends a connection whose client accepts no byte of a response for this long.
const RESPONSE_TIMEOUT_MILLIS: u32 = 60_000;
const MAX_HEADER_BYTES: usize = 64 << 10;

/// Serves `router` until this future is dropped.
pub async fn serve_http(
    mut listener: TcpListener,
    tls: Option<TlsAcceptor>,
    router: Router,
    max_connections: usize,
) {
    let table = ConnectionTable::new(max_connections);
    loop {
        // This `accept` retries after an error.
        let (socket, address) = Listener::accept(&mut listener).await;
        let Some(slot) = table.admit_connection(ConnectionSource::Address(address.ip())).await
        else {
            continue;
        };
        let service = serve_connection(socket, tls.clone(), router.clone(), slot.clone());
        tokio::spawn(async move {
            if let Some(Err(error)) = slot.run_until_evicted(service).await {
                tracing::debug!(%address, %error, "an HTTP connection failed");
            }
        });
    }
}

async fn serve_connection(
    socket: TcpStream,
    tls: Option<TlsAcceptor>,
    router: Router,
    slot: Arc<ConnectionSlot>,
) -> Result<(), Box<dyn Error + Send + Sync>> {
    rustix::net::sockopt::set_tcp_user_timeout(&socket, RESPONSE_TIMEOUT_MILLIS)?;
    let stream = match tls {
        Some(acceptor) => Either::Left(timeout(HEADER_TIMEOUT, acceptor.accept(socket)).await??),
        None => Either::Right(socket),
    };
    let router = TowerToHyperService::new(router);
    let service = service_fn(move |mut request: Request<_>| {
        request.extensions_mut().insert(slot.clone());
        router.call(request)
    });
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(HEADER_TIMEOUT);
    Ok(builder
        .max_buf_size(MAX_HEADER_BYTES)
        .serve_connection(TokioIo::new(stream), service)
        .await?)
}
