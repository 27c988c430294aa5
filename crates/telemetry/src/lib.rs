//! Structured logging and the monitoring endpoint, shared by the daemons.

mod endpoint;
mod logging;

pub use endpoint::{Endpoint, EndpointError, Health};
pub use logging::{LogFormat, LoggingError, initialize_logging};
