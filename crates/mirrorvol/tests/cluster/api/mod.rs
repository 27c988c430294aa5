//! The HTTP API, as a control plane uses it.

mod contention;
mod crashes;
mod idempotency;
mod labels;
mod lost_keys;
mod preconditions;
mod queries;
mod refused_records;
mod rename;
mod resolved_names;
mod streams;

use std::fs;

use serde_json::{Value, json};

use crate::harness::{MIB, TIMEOUT, TestCluster, wait_until};

#[derive(Clone)]
struct Request {
    method: String,
    path: String,
    body: Value,
    headers: Vec<(&'static str, String)>,
}

impl Request {
    fn new(method: &str, path: impl Into<String>, body: Value) -> Self {
        Self { method: method.into(), path: path.into(), body, headers: Vec::new() }
    }

    fn new_creation(name: &str) -> Self {
        Self::new("POST", "/v1/volumes", json!({"names": [name], "size_bytes": MIB}))
    }

    /// `suffix` follows the volume's path.
    fn for_volume(method: &str, volume: &str, suffix: &str, body: Value) -> Self {
        Self::new(method, format!("/v1/volumes/{volume}{suffix}"), body)
    }

    fn add_header(mut self, name: &'static str, value: &str) -> Self {
        self.headers.push((name, value.into()));
        self
    }

    /// Only a rebuild accepts such a key.
    fn add_unprefixed_key(self) -> Self {
        self.add_header("Idempotency-Key", &fastrand::u128(..).to_string())
    }
}

#[derive(Clone, Debug, PartialEq)]
struct Response {
    status: u16,
    body: Value,
}

impl Response {
    fn get_error(&self) -> (u16, &str) {
        (self.status, self.body["code"].as_str().unwrap_or_default())
    }
}

/// A client of one controller.
#[derive(Clone)]
struct Api {
    url: String,
    token: String,
    /// The shared socket of `gateway-0`.
    nbd_socket: String,
}

impl Api {
    fn new(cluster: &TestCluster, controller: &str) -> Self {
        Self::for_operator(cluster, controller, "admin")
    }

    fn for_operator(cluster: &TestCluster, controller: &str, operator: &str) -> Self {
        let path = cluster.get_credentials_dir(&format!("operator/{operator}")).join("api-token");
        let token = fs::read_to_string(path).unwrap().trim().into();
        Self {
            url: cluster.read_manifest_field(controller, "url"),
            token,
            nbd_socket: cluster.read_manifest_field("gateway-0", "nbd_socket"),
        }
    }

    /// Fails if the controller does not complete its response.
    fn try_send(&self, request: &Request) -> Result<Response, ureq::Error> {
        let mut response = self.open_response(request)?;
        let body = serde_json::from_str(&response.body_mut().read_to_string()?).unwrap();
        Ok(Response { status: response.status().as_u16(), body })
    }

    fn open_response(
        &self,
        request: &Request,
    ) -> Result<ureq::http::Response<ureq::Body>, ureq::Error> {
        let mut builder = ureq::http::Request::builder()
            .method(request.method.as_str())
            .uri(format!("{}{}", self.url, request.path))
            .header("Authorization", format!("Bearer {}", self.token));
        if request.headers.iter().all(|(name, _)| *name != "Content-Type") {
            builder = builder.header("Content-Type", "application/json");
        }
        for (name, value) in &request.headers {
            builder = builder.header(*name, value);
        }
        let body = if request.body.is_null() { String::new() } else { request.body.to_string() };
        let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
        let agent = config.timeout_global(Some(TIMEOUT)).build().new_agent();
        agent.run(builder.body(body).unwrap())
    }

    fn read_key_prefix(&self) -> String {
        let query = Request::new("GET", "/v1/cluster/upgrade", Value::Null);
        let response = wait_until("the controller answers", || match self.open_response(&query) {
            Ok(response) if response.status() == 200 => Ok(response),
            other => Err(other),
        });
        response.headers()["mirrorvol-key-prefix"].to_str().unwrap().into()
    }

    /// Gives `request` a random key that starts with the controller's present prefix.
    fn add_prefixed_key(&self, request: Request) -> Request {
        let key = format!("{}{}", self.read_key_prefix(), fastrand::u128(..));
        request.add_header("Idempotency-Key", &key)
    }

    #[track_caller]
    fn send(&self, request: &Request) -> Response {
        self.try_send(request).unwrap()
    }

    /// Repeats `request` until it has a result that is not retryable.
    #[track_caller]
    fn send_until_final(&self, request: &Request) -> Response {
        wait_until("the request has a final result", || match self.try_send(request) {
            Ok(response) if response.body["is_retryable"] != true => Ok(response),
            other => Err(other),
        })
    }

    /// Returns the body of a request that must succeed.
    #[track_caller]
    fn execute(&self, request: Request) -> Value {
        let response = self.send_until_final(&self.add_prefixed_key(request));
        assert_eq!(response.status, 200, "{}", response.body);
        response.body
    }

    /// Returns the body of a query, which may be an error.
    #[track_caller]
    fn query(&self, path: &str) -> Value {
        self.send_until_final(&Request::new("GET", path, Value::Null)).body
    }
}

/// Returns the value at the JSON pointer `pointer` in each element of `array`.
#[track_caller]
fn list_fields(array: &Value, pointer: &str) -> Vec<Value> {
    let elements = array.as_array().unwrap_or_else(|| panic!("not an array: {array}"));
    elements.iter().map(|element| element.pointer(pointer).unwrap().clone()).collect()
}
