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

const IF_MATCH: (&str, &str) =
    ("If-Match", "The volume's id in double quotes. No other volume is read or changed.");
const IDEMPOTENCY_KEY: (&str, &str) = (
    "Idempotency-Key",
    "A unique value of up to 255 characters. All requests with it have one effect and one response. \
     It must start with the header `mirrorvol-key-prefix` of a recent response.",
);

/// Adds the security scheme, and each operation's error responses.
pub fn complete_description(description: &mut openapi::OpenApi) {
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    description.components.get_or_insert_default().add_security_scheme("operator_token", scheme);
    // `utoipa` takes it from the crate's manifest, which names none.
    description.info.license = None;
    for (path, item) in &mut description.paths.paths {
        let changes = [&mut item.put, &mut item.post, &mut item.delete].map(|it| (it, true));
        for (operation, is_change) in [(&mut item.get, false)].into_iter().chain(changes) {
            let Some(operation) = operation else { continue };
            let is_stream = matches!(&operation.request_body, Some(RefOr::T(body))
                if !body.content.contains_key("application/json"));
            let has_key = is_change && !is_stream;
            let headers = [(path.contains("{volume}"), IF_MATCH), (has_key, IDEMPOTENCY_KEY)];
            for (_, (name, text)) in headers.into_iter().filter(|(is_accepted, _)| *is_accepted) {
                operation
                    .parameters
                    .get_or_insert_default()
                    .push(RefOr::T(describe_header(name, text)));
            }
            for parameter in operation.parameters.iter_mut().flatten() {
                if let RefOr::T(parameter) = parameter
                    && (parameter.name == "volume" && parameter.parameter_in == ParameterIn::Path)
                {
                    parameter.description = Some("The volume's name, or `id:` and its id.".into());
                }
            }
            add_responses(path, operation, has_key);
        }
    }
}

fn describe_header(name: &str, text: &str) -> Parameter {
    ParameterBuilder::new()
        .name(name)
        .parameter_in(ParameterIn::Header)
        .required(Required::False)
        .description(Some(text))
        .schema(Some(String::schema()))
        .build()
}

fn add_responses(path: &str, operation: &mut Operation, has_key: bool) {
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
        422 => has_key,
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
