//! The process-wide `tracing` subscriber. It writes one line per event to standard error.

use std::str::FromStr;

use serde::{Deserialize, Serialize};
use tracing_subscriber::{filter::Targets, fmt, prelude::*};

use crate::log_limit::LogLimit;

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
    InvalidFilter { filter: String, cause: String },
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
    let wrap_error = |cause| LoggingError::InvalidFilter { filter: filter.into(), cause };
    let targets = filter.parse::<Targets>().map_err(|error| wrap_error(error.to_string()))?;
    // A misspelled level parses as a target, and would silence all other logs.
    if targets.default_level().is_none() {
        return Err(wrap_error("it has no default level".into()));
    }
    let layer = fmt::layer().with_writer(std::io::stderr);
    let layer = match format {
        LogFormat::Text => layer.boxed(),
        LogFormat::Json => layer.json().flatten_event(true).boxed(),
    };
    let subscriber =
        tracing_subscriber::registry().with(layer).with(LogLimit::default()).with(targets);
    subscriber.try_init().map_err(|_| LoggingError::AlreadyInitialized)
}
