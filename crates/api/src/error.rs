//! The body of every failed response.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// 400: a parameter is malformed or out of range.
    InvalidRequest,
    /// 401: the bearer token is missing, wrong, expired or revoked.
    Unauthorized,
    /// 403: a viewer's token was used for a change, or to read a volume's data.
    Forbidden,
    /// 404: no such volume, node, rack, gateway or route.
    NotFound,
    /// 409: the cluster's present state does not permit the request.
    Conflict,
    /// 412: `If-Match` does not name the id of the volume in the path. Nothing was changed.
    PreconditionFailed,
    /// 413: the body exceeds `MAX_BODY_BYTES`.
    TooLarge,
    /// 503: etcd or a node did not answer, or the controller is overloaded. A change may have
    /// been applied.
    Unavailable,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct ApiError {
    pub code: ErrorCode,
    /// The cause and the next step.
    pub message: String,
}

impl ErrorCode {
    pub fn get_http_status(self) -> u16 {
        match self {
            Self::InvalidRequest => 400,
            Self::Unauthorized => 401,
            Self::Forbidden => 403,
            Self::NotFound => 404,
            Self::Conflict => 409,
            Self::PreconditionFailed => 412,
            Self::TooLarge => 413,
            Self::Unavailable => 503,
        }
    }

    pub fn with_message(self, message: impl Into<String>) -> ApiError {
        ApiError { code: self, message: message.into() }
    }
}
