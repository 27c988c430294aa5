//! Gives every failed response the API's error format.

use axum::{
    Extension, Json,
    body::to_bytes,
    http::{HeaderValue, StatusCode, header},
    response::{IntoResponse, Response},
};
use mirrorvol_api::{ErrorCode, routes::MAX_BODY_BYTES};

use crate::failure::Failure;

/// Gives axum's own plain-text errors, such as those for malformed JSON, the API's error format.
pub async fn convert_rejection(response: Response) -> Response {
    let content_type = response.headers().get(header::CONTENT_TYPE);
    let status = response.status();
    if !status.is_client_error() || content_type.is_some_and(|value| value == "application/json") {
        return response;
    }
    let failure = match status {
        StatusCode::NOT_FOUND | StatusCode::METHOD_NOT_ALLOWED => {
            Failure::new(ErrorCode::UnknownRoute, "there is no such route; see /openapi.json")
        }
        StatusCode::PAYLOAD_TOO_LARGE => {
            let message = format!("the body exceeds {MAX_BODY_BYTES} bytes; split the request");
            Failure::new(ErrorCode::TooLarge, message)
        }
        _ => {
            let text = to_bytes(response.into_body(), MAX_BODY_BYTES).await.unwrap_or_default();
            Failure::new(ErrorCode::InvalidRequest, String::from_utf8_lossy(&text))
        }
    };
    failure.into_response()
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.0.code.get_http_status()).expect("codes are valid");
        let mut response = (status, Extension(self.0.clone()), Json(self.0)).into_response();
        if status == StatusCode::UNAUTHORIZED {
            response
                .headers_mut()
                .insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}
