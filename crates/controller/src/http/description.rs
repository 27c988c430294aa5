//! The parts of `/openapi.json` that all operations share.

use mirrorvol_api::{ApiError, ErrorCode};
use utoipa::{
    OpenApi, PartialSchema,
    openapi::{
        self, Content, Ref, RefOr, Required, ResponseBuilder,
        path::{Operation, Parameter, ParameterBuilder, ParameterIn},
        security::{Http, HttpAuthScheme, SecurityScheme},
    },
};

#[derive(OpenApi)]
#[openapi(
    info(title = "mirrorvol", description = "The control API of a mirrorvol cluster."),
    security(("operator_token" = [])),
    components(schemas(ApiError))
)]
pub struct ApiDescription;

/// Adds the security scheme, and each operation's error responses.
pub fn complete_description(description: &mut openapi::OpenApi) {
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    description.components.get_or_insert_default().add_security_scheme("operator_token", scheme);
    // `utoipa` takes it from the crate's manifest, which names none.
    description.info.license = None;
    for (path, item) in &mut description.paths.paths {
        let operations = [&mut item.get, &mut item.put, &mut item.post, &mut item.delete];
        for operation in operations.into_iter().flatten() {
            if path.contains("{volume}") {
                operation.parameters.get_or_insert_default().push(RefOr::T(describe_if_match()));
            }
            add_responses(path, operation);
        }
    }
}

fn describe_if_match() -> Parameter {
    ParameterBuilder::new()
        .name("If-Match")
        .parameter_in(ParameterIn::Header)
        .required(Required::False)
        .description(Some("The volume's id in double quotes. No other volume is read or changed."))
        .schema(Some(String::schema()))
        .build()
}

fn add_responses(path: &str, operation: &mut Operation) {
    let responses = &mut operation.responses.responses;
    if let Some(RefOr::T(success)) = responses.get_mut("200") {
        success.description = "The request succeeded.".into();
    }
    let has_body = operation.request_body.is_some();
    let has_input = has_body || operation.parameters.is_some();
    let errors = [
        (ErrorCode::InvalidRequest, has_input, "A parameter or the body is invalid."),
        (ErrorCode::Unauthorized, true, "The bearer token is missing, wrong, expired or revoked."),
        (ErrorCode::Forbidden, true, "The token's role does not permit the request."),
        (
            ErrorCode::NotFound,
            path.contains('{'),
            "The request names something that does not exist.",
        ),
        (ErrorCode::Conflict, has_input, "The cluster's state does not permit the request."),
        (
            ErrorCode::PreconditionFailed,
            path.contains("{volume}"),
            "The volume's id is not the one in If-Match.",
        ),
        (ErrorCode::TooLarge, has_body, "The body is too large."),
        (
            ErrorCode::Unavailable,
            true,
            "etcd or a node did not answer, or the controller is overloaded. A change may have \
             been applied.",
        ),
    ];
    for (code, _, text) in errors.into_iter().filter(|&(_, is_possible, _)| is_possible) {
        let content = Content::new(Some(Ref::from_schema_name("ApiError")));
        let response =
            ResponseBuilder::new().description(text).content("application/json", content);
        responses.insert(code.get_http_status().to_string(), response.into());
    }
}
