//! The error of an operation, in the form in which the API reports it.

use mirrorvol_api::{ApiError, ErrorCode};
use mirrorvol_core::{coordinator::CloseReason, id::Name};
use mirrorvol_metadata as metadata;
use mirrorvol_policy::placement::PlacementError;
use mirrorvol_wire::AdminError;

#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub struct Failure(pub ApiError);

impl Failure {
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self(code.with_message(message))
    }

    /// `kind` is "volume" or "node".
    pub fn from_unknown_name(kind: &str, name: &Name) -> Self {
        Self::new(
            ErrorCode::NotFound,
            format!("there is no {kind} {name}; see `mirrorvol {kind} list`"),
        )
    }
}

impl From<metadata::Error> for Failure {
    fn from(error: metadata::Error) -> Self {
        let is_outdated =
            matches!(error, metadata::Error::Uninitialized | metadata::Error::Outdated(_));
        Self::new(
            if is_outdated { ErrorCode::Conflict } else { ErrorCode::Unavailable },
            error.to_string(),
        )
    }
}

impl From<AdminError> for Failure {
    fn from(error: AdminError) -> Self {
        Self::new(ErrorCode::Unavailable, format!("{error}; see `mirrorvol node list`"))
    }
}

impl From<PlacementError> for Failure {
    fn from(error: PlacementError) -> Self {
        Self::new(ErrorCode::Conflict, error.to_string())
    }
}

impl From<CloseReason> for Failure {
    fn from(reason: CloseReason) -> Self {
        Self::new(ErrorCode::Conflict, format!("{reason}; see `mirrorvol volume status`"))
    }
}
