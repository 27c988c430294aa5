//! The error of an operation, in the form in which the API reports it.

use mirrorvol_api::{ApiError, ErrorCode};
use mirrorvol_core::{coordinator::CloseReason, format::FeatureDisabled};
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
    pub fn from_unknown_name(kind: &str, name: &impl std::fmt::Display) -> Self {
        Self::new(
            ErrorCode::NotFound,
            format!("there is no {kind} {name}; see `mirrorvol {kind} list`"),
        )
    }
}

impl From<metadata::Error> for Failure {
    fn from(error: metadata::Error) -> Self {
        let code = match error {
            metadata::Error::Uninitialized | metadata::Error::Outdated(_) => {
                ErrorCode::NeedsRebuild
            }
            metadata::Error::NoSpace => ErrorCode::EtcdFull,
            metadata::Error::Unavailable(_) => ErrorCode::EtcdUnavailable,
            metadata::Error::Overloaded(_) | metadata::Error::TooManyRequests => {
                ErrorCode::Overloaded
            }
            metadata::Error::Contended { .. } => ErrorCode::Contended,
            metadata::Error::AttemptSuperseded => ErrorCode::RequestInProgress,
            metadata::Error::Interrupted(_) => ErrorCode::Interrupted,
            _ => ErrorCode::Unavailable,
        };
        Self::new(code, error.to_string())
    }
}

impl From<FeatureDisabled> for Failure {
    fn from(error: FeatureDisabled) -> Self {
        Self::new(ErrorCode::NeedsFinalize, error.to_string())
    }
}

impl From<AdminError> for Failure {
    fn from(error: AdminError) -> Self {
        Self::new(ErrorCode::Unavailable, format!("{error}; see `mirrorvol node list`"))
    }
}

impl From<PlacementError> for Failure {
    fn from(error: PlacementError) -> Self {
        let code = match error {
            PlacementError::ImageTooLarge { .. } => ErrorCode::LimitExceeded,
            _ => ErrorCode::InsufficientCapacity,
        };
        Self::new(code, error.to_string())
    }
}

impl From<CloseReason> for Failure {
    fn from(reason: CloseReason) -> Self {
        let code = match reason {
            CloseReason::Deleted => ErrorCode::NotFound,
            CloseReason::MetadataOutdated => ErrorCode::NeedsRebuild,
            CloseReason::Released
            | CloseReason::Contended
            | CloseReason::Fenced
            | CloseReason::MetadataRestarted => ErrorCode::Contended,
            _ => ErrorCode::Conflict,
        };
        Self::new(code, format!("{reason}; see `mirrorvol volume status`"))
    }
}
