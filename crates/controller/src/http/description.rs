//! The parts of `/openapi.json` that all operations share.

use std::collections::BTreeMap;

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
    let is_possible = |status| match status {
        400 | 409 => has_input,
        404 => has_input || path.contains('{'),
        412 => path.contains("{volume}"),
        413 => has_body,
        _ => true,
    };
    let mut texts_by_status = BTreeMap::<_, String>::new();
    for code in ErrorCode::ALL.iter().filter(|code| is_possible(code.get_http_status())) {
        let name = serde_json::to_value(code).expect("a code is a string");
        *texts_by_status.entry(code.get_http_status()).or_default() +=
            &format!("- {name}: {}\n", code.get_description());
    }
    for (status, text) in texts_by_status {
        let content = Content::new(Some(Ref::from_schema_name("ApiError")));
        let response =
            ResponseBuilder::new().description(text).content("application/json", content);
        responses.insert(status.to_string(), response.into());
    }
}
