//! Structured logging, histograms, the HTTP server and the monitoring endpoint, shared by the daemons.

mod endpoint;
mod http_server;
mod latency;
mod log_limit;
mod logging;
mod readiness;

pub use endpoint::{Endpoint, EndpointError, Health};
pub use http_server::serve_http;
pub use latency::{LatencyHistogram, encode_write_stages};
pub use logging::{LogFormat, LoggingError, initialize_logging};
pub use readiness::{notify_main_pid, notify_ready};
