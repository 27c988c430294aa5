//! The body of every failed response.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Each row is `Code = HTTP status, is_retryable, description;`.
macro_rules! define_error_codes {
    ($($(#[$attribute:meta])* $name:ident = $status:literal, $is_retryable:literal, $text:literal;)*) => {
        /// The cause of a failure. A later release may add codes.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
        #[serde(rename_all = "snake_case")]
        pub enum ErrorCode {
            $(#[doc = $text] $(#[$attribute])* $name,)*
        }

        impl ErrorCode {
            pub const ALL: &[Self] = &[$(Self::$name),*];

            pub fn get_http_status(self) -> u16 {
                match self {
                    $(Self::$name => $status,)*
                }
            }

            /// Returns whether the same request may succeed later, without another command.
            pub fn is_retryable(self) -> bool {
                match self {
                    $(Self::$name => $is_retryable,)*
                }
            }

            pub fn get_description(self) -> &'static str {
                match self {
                    $(Self::$name => $text,)*
                }
            }
        }
    };
}

define_error_codes! {
    InvalidRequest = 400, false, "A parameter is malformed or out of range.";
    InvalidBackup = 400, false, "The body is no complete and intact backup stream.";
    Unauthorized = 401, false, "The bearer token is missing, wrong, expired or revoked.";
    Forbidden = 403, false, "The token's role does not permit the request.";
    NotFound = 404, false, "The named volume, snapshot, attachment, node or rack does not exist.";
    UnknownRoute = 404, false, "The API has no such method and path.";
    AlreadyExists = 409, false, "The name or the attachment id is taken.";
    Attached = 409, false, "A client of the volume prevents the request.";
    HasSnapshots = 409, false, "The volume has snapshots.";
    InUse = 409, false, "The node is running, or the certificate is in use.";
    LimitExceeded = 409, false, "The request would exceed a maximum count or size.";
    InsufficientCapacity = 409, false, "Too few racks have a node with room for it.";
    SnapshotDamaged = 409, false, "The snapshot cannot be read.";
    BaseMismatch = 409, false, "The volume is not an unchanged copy of the delta's base.";
    PreviewOutdated = 409, false, "The replicas have changed since the preview.";
    NeedsFinalize = 409, false, "The feature needs `mirrorvol cluster upgrade finalize`.";
    NeedsRebuild = 409, false, "etcd was lost or restored, and needs `mirrorvol cluster rebuild`.";
    VolumeUnavailable = 409, true, "The volume waits for nodes or a gateway. Its status names them.";
    Contended = 409, true, "Concurrent changes have prevented the request.";
    RequestInProgress = 409, true, "Another attempt with this `Idempotency-Key` is running.";
    Interrupted = 409, false, "An earlier attempt has made changes, and cannot be completed. Check the state.";
    IdempotencyKeyOutdated = 409, false, "etcd may have lost an earlier attempt with this key. This one has changed nothing. Check the state, and start a new key with the header `mirrorvol-key-prefix`.";
    PreconditionFailed = 412, false, "`If-Match` does not name the volume's id. Nothing was changed.";
    TooLarge = 413, false, "The body is too large.";
    IdempotencyKeyReused = 422, false, "The key belongs to another request or caller. Nothing was changed.";
    EtcdUnavailable = 503, true, "etcd did not answer. A change may have been applied.";
    ControllerStopping = 503, true, "The controller is stopping. A change may have been applied.";
    Unavailable = 503, true, "A node or an owner did not answer. A change may have been applied.";
    GatewayUnavailable = 503, true, "The gateway is not running, or did not answer.";
    Overloaded = 503, true, "The controller has too many requests.";
    EtcdFull = 503, false, "etcd has exceeded its quota. A change may have been applied.";
    #[serde(other)]
    Conflict = 409, false, "The cluster's state prevents the request for another reason.";
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct ApiError {
    pub code: ErrorCode,
    /// The cause and the next step.
    pub message: String,
    /// The same request may succeed later, without another command.
    #[serde(default)]
    #[schema(required)]
    pub is_retryable: bool,
}

impl ErrorCode {
    pub fn with_message(self, message: impl Into<String>) -> ApiError {
        ApiError { code: self, message: message.into(), is_retryable: self.is_retryable() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn error_of_a_later_release_keeps_its_message_and_retry_flag() {
        let body = r#"{"code": "later_code", "message": "text", "is_retryable": true}"#;
        let expected = ApiError { is_retryable: true, ..ErrorCode::Conflict.with_message("text") };
        assert_eq!(serde_json::from_str::<ApiError>(body).unwrap(), expected);
    }
}
