//! The process-wide `tracing` subscriber. It writes one line per event to standard error.

use std::str::FromStr;

use serde::{Deserialize, Serialize};
use tracing_subscriber::{filter::Targets, fmt, prelude::*};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogFormat {
    #[default]
    Text,
    Json,
}

#[derive(Debug, thiserror::Error)]
pub enum LoggingError {
    #[error("invalid log format {0:?}: use \"text\" or \"json\"")]
    InvalidFormat(String),
    #[error(
        "invalid log filter {filter:?} ({cause}): use a level such as \"info\", or \"info,mirrorvol_wire=debug\""
    )]
    InvalidFilter { filter: String, cause: tracing_subscriber::filter::ParseError },
    #[error("logging is already initialized")]
    AlreadyInitialized,
}

impl FromStr for LogFormat {
    type Err = LoggingError;

    fn from_str(text: &str) -> Result<Self, LoggingError> {
        match text {
            "text" => Ok(Self::Text),
            "json" => Ok(Self::Json),
            _ => Err(LoggingError::InvalidFormat(text.into())),
        }
    }
}

/// `filter` is a comma-separated list of `level` and `target=level` entries.
pub fn initialize_logging(format: LogFormat, filter: &str) -> Result<(), LoggingError> {
    let targets: Targets = filter
        .parse()
        .map_err(|cause| LoggingError::InvalidFilter { filter: filter.into(), cause })?;
    let layer = fmt::layer().with_writer(std::io::stderr);
    let layer = match format {
        LogFormat::Text => layer.boxed(),
        LogFormat::Json => layer.json().flatten_event(true).boxed(),
    };
    let subscriber = tracing_subscriber::registry().with(layer).with(targets);
    subscriber.try_init().map_err(|_| LoggingError::AlreadyInitialized)
}
