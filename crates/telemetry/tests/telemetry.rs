//! The endpoint over a loopback socket, and the validation of logging options.

use std::{
    net::SocketAddr,
    sync::atomic::{AtomicBool, Ordering},
};

use mirrorvol_telemetry::{Endpoint, LogFormat, LoggingError, initialize_logging};
use prometheus_client::{metrics::counter::Counter, registry::Registry};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};
use tokio_util::sync::CancellationToken;

async fn fetch_path(address: SocketAddr, path: &str) -> String {
    let mut socket = TcpStream::connect(address).await.unwrap();
    socket.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await.unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).await.unwrap();
    response
}

#[tokio::test]
async fn endpoint_serves_current_values_until_shutdown() {
    static IS_HEALTHY: AtomicBool = AtomicBool::new(false);
    let get_health = || IS_HEALTHY.load(Ordering::Relaxed).then_some(()).ok_or("no disk".into());
    let (mut registry, counter) = (Registry::default(), Counter::<u64>::default());
    registry.register("writes", "Writes", counter.clone());
    let endpoint = Endpoint::bind("127.0.0.1:0".parse().unwrap()).await.unwrap();
    let (address, shutdown) = (endpoint.get_address(), CancellationToken::new());
    let task = tokio::spawn(endpoint.serve(registry, get_health, shutdown.clone()));

    assert!(fetch_path(address, "/metrics").await.contains("\nwrites_total 0\n"));
    let response = fetch_path(address, "/health").await;
    assert!(response.starts_with("HTTP/1.0 503") && response.ends_with("no disk\n"), "{response}");
    counter.inc();
    IS_HEALTHY.store(true, Ordering::Relaxed);
    assert!(fetch_path(address, "/metrics").await.contains("\nwrites_total 1\n"));
    assert!(fetch_path(address, "/health").await.starts_with("HTTP/1.0 200"));

    let error = Endpoint::bind(address).await.err().unwrap();
    assert!(error.to_string().contains("metrics_address"), "{error}");
    shutdown.cancel();
    task.await.unwrap();
}

#[test]
fn invalid_logging_options_are_refused() {
    assert!(matches!("xml".parse::<LogFormat>(), Err(LoggingError::InvalidFormat(_))));
    for filter in ["mirrorvol=loud", "inof"] {
        let result = initialize_logging(LogFormat::Text, filter);
        assert!(matches!(result, Err(LoggingError::InvalidFilter { .. })), "{filter}");
    }
}
