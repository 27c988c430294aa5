//! The client of the controllers' HTTP API.
//!
//! A query is repeated at further controllers until one answers. A change is sent once, to a
//! controller that has just answered a query, because a change without a response may have applied.
//!
//! The first response about a volume pins its name to its id. All later requests carry that id, so
//! no step of a command applies to a later volume of the same name.

mod upload;

use std::{
    collections::HashMap,
    sync::Mutex,
    time::{Duration, Instant},
};

use anyhow::{Context as _, Result, anyhow};
use futures_util::{StreamExt, stream::FuturesUnordered};
use mirrorvol_api::{
    ApiError, Empty,
    routes::{self, MAX_FORMAT_HEADER, Method, Route, VERSION_HEADER, VOLUME_ID_HEADER},
};
use mirrorvol_core::{format::Format, id::Name};
use mirrorvol_wire::{Credentials, credentials::ApiToken};
use reqwest::{RequestBuilder, Response, Url, header::IF_MATCH, redirect::Policy};
use serde::{Serialize, de::DeserializeOwned};

use super::cluster_file::ClusterFile;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const QUERY_TIMEOUT: Duration = Duration::from_secs(20);
/// The longest silence within any response. Bulk creation and rebuilds respond only when finished.
const READ_TIMEOUT: Duration = Duration::from_secs(600);
const POLL_OUTAGE_TIMEOUT: Duration = Duration::from_secs(60);
/// A query goes to each further controller after this much more time.
const FAILOVER_DELAY: Duration = Duration::from_millis(300);

const OWN_RELEASE: &str = env!("CARGO_PKG_VERSION");

#[derive(Debug, thiserror::Error)]
#[error(
    "this command is mirrorvol {OWN_RELEASE}, and the controller at {origin} is {controller}. \
     Use the binary of the cluster's release, or upgrade the cluster (docs/upgrades.md)"
)]
struct VersionMismatch {
    origin: String,
    controller: String,
}

pub struct ApiClient {
    http: reqwest::Client,
    controller_urls: Vec<Url>,
    token: ApiToken,
    volume_ids: Mutex<HashMap<Name, String>>,
}

fn configure_http_client(cluster_file: &ClusterFile) -> Result<reqwest::ClientBuilder> {
    let credentials = Credentials::load(&cluster_file.credentials_dir)?;
    Ok(reqwest::Client::builder()
        .tls_backend_preconfigured(credentials.build_client_config())
        .no_proxy()
        .redirect(Policy::none())
        .connect_timeout(CONNECT_TIMEOUT))
}

impl ApiClient {
    pub fn new(cluster_file: &ClusterFile) -> Result<Self> {
        let directory = &cluster_file.credentials_dir;
        let http = configure_http_client(cluster_file)?.read_timeout(READ_TIMEOUT).build()?;
        let urls = cluster_file.controller_urls.iter().map(|text| {
            let url = Url::parse(text).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
            url.with_context(|| format!("controller_urls has {text:?}; use https://HOST:PORT"))
        });
        let controller_urls = urls.collect::<Result<_>>()?;
        Ok(Self {
            http,
            controller_urls,
            token: ApiToken::load(directory)?,
            volume_ids: Mutex::default(),
        })
    }

    /// Has no effect if `volume` is pinned already.
    pub fn pin_volume(&self, volume: &Name, id: &str) {
        self.lock_volume_ids().entry(volume.clone()).or_insert_with(|| id.into());
    }

    fn lock_volume_ids(&self) -> std::sync::MutexGuard<'_, HashMap<Name, String>> {
        self.volume_ids.lock().expect("no holder of the lock panics")
    }

    /// `volume` is the volume in the request's path.
    async fn send_request(
        &self,
        mut request: RequestBuilder,
        volume: Option<&Name>,
    ) -> reqwest::Result<Response> {
        let Some(volume) = volume else { return request.send().await };
        if let Some(id) = self.lock_volume_ids().get(volume) {
            request = request.header(IF_MATCH, format!("\"{id}\""));
        }
        let response = request.send().await?;
        if let Some(Ok(id)) = response.headers().get(VOLUME_ID_HEADER).map(|id| id.to_str()) {
            self.pin_volume(volume, id);
        }
        Ok(response)
    }

    pub async fn fetch_value<T: DeserializeOwned>(
        &self,
        route: Route<Empty, T>,
        names: &[&Name],
    ) -> Result<T> {
        self.call_route(route, names, &Empty {}).await
    }

    /// Sends a query to a controller of any release. `T` must tolerate their differences.
    pub async fn fetch_from_any_release<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        let mut failures = Vec::new();
        for url in &self.controller_urls {
            let request = self.http.get(url.join(path)?).bearer_auth(self.token.as_str());
            let response = request.timeout(QUERY_TIMEOUT).send().await;
            match response.and_then(Response::error_for_status) {
                Ok(response) => return Ok(response.json().await?),
                Err(error) => failures.push((url, error.into())),
            }
        }
        Err(describe_outage(&failures))
    }

    /// For commands that wait: retries for `POLL_OUTAGE_TIMEOUT` while no controller answers.
    pub async fn poll_value<T: DeserializeOwned>(
        &self,
        route: Route<Empty, T>,
        names: &[&Name],
    ) -> Result<T> {
        let deadline = Instant::now() + POLL_OUTAGE_TIMEOUT;
        loop {
            match self.query_controllers(&route, names, &Empty {}).await {
                Err(error) if is_transient(&error) && Instant::now() < deadline => {
                    tokio::time::sleep(FAILOVER_DELAY).await;
                }
                result => return Ok(result?.1),
            }
        }
    }

    pub async fn call_route<Request: Serialize, T: DeserializeOwned>(
        &self,
        route: Route<Request, T>,
        names: &[&Name],
        request: &Request,
    ) -> Result<T> {
        if route.method == Method::Get {
            return Ok(self.query_controllers(&route, names, request).await?.1);
        }
        let url = self.select_controller().await?;
        let request = self.build_request(url, &route, names, request);
        let response = self.send_request(request, route.find_volume(names)).await;
        decode_response(response).await.map_err(|error| {
            let is_unsent = error.downcast_ref().is_some_and(reqwest::Error::is_connect);
            if error.is::<ApiError>() {
                error
            } else if is_unsent {
                describe_outage(&[(url, error)])
            } else {
                anyhow!(
                    "the controller at {url} did not complete its response ({}). The change may \
                     have been applied: check the status before repeating the command",
                    error.root_cause()
                )
            }
        })
    }

    /// Returns a successful response whose body has not been read.
    pub async fn open_stream<Request: Serialize, T>(
        &self,
        route: Route<Request, T>,
        names: &[&Name],
        request: &Request,
    ) -> Result<Response> {
        let url = self.select_controller().await?;
        let request = self.build_request(url, &route, names, request);
        let response = self.send_request(request, route.find_volume(names)).await;
        check_status(response.map_err(|error| describe_outage(&[(url, error.into())]))?).await
    }

    async fn select_controller(&self) -> Result<&Url> {
        match self.controller_urls.as_slice() {
            [url] => {
                // A controller of another version must not get the change.
                let mut health_url = url.clone();
                health_url.set_path("/health");
                let response = self.http.get(health_url).timeout(QUERY_TIMEOUT).send().await;
                check_version(&response.map_err(|error| describe_outage(&[(url, error.into())]))?)?;
                Ok(url)
            }
            _ => Ok(self.query_controllers(&routes::GET_CLUSTER, &[], &Empty {}).await?.0),
        }
    }

    async fn query_controllers<Request: Serialize, T: DeserializeOwned>(
        &self,
        route: &Route<Request, T>,
        names: &[&Name],
        request: &Request,
    ) -> Result<(&Url, T)> {
        let attempts = self.controller_urls.iter().zip(0..).map(|(url, index)| async move {
            tokio::time::sleep(FAILOVER_DELAY * index).await;
            let request = self.build_request(url, route, names, request).timeout(QUERY_TIMEOUT);
            (url, decode_response(self.send_request(request, route.find_volume(names)).await).await)
        });
        let mut attempts: FuturesUnordered<_> = attempts.collect();
        let mut failures = Vec::new();
        while let Some((url, result)) = attempts.next().await {
            match result {
                Ok(value) => return Ok((url, value)),
                Err(error) if is_transient(&error) || error.is::<VersionMismatch>() => {
                    failures.push((url, error));
                }
                Err(error) => return Err(error),
            }
        }
        if failures.iter().all(|(_, error)| error.is::<VersionMismatch>())
            && let Some((_, error)) = failures.pop()
        {
            return Err(error);
        }
        Err(describe_outage(&failures))
    }

    fn build_request<Request: Serialize, T>(
        &self,
        controller_url: &Url,
        route: &Route<Request, T>,
        names: &[&Name],
        request: &Request,
    ) -> RequestBuilder {
        let mut url = controller_url.clone();
        url.set_path(&route.format_path(names));
        let builder = match route.method {
            Method::Get => self.http.get(url).query(request),
            Method::Delete => self.http.delete(url).query(request),
            Method::Post => self.http.post(url).json(request),
            Method::Put => self.http.put(url).json(request),
        };
        builder.bearer_auth(self.token.as_str())
    }
}

/// Returns whether another controller, or a later attempt, may succeed.
pub fn is_transient(error: &anyhow::Error) -> bool {
    !error.is::<VersionMismatch>()
        && error.downcast_ref::<ApiError>().is_none_or(|error| error.code.get_http_status() == 503)
}

/// Releases with the same major and minor version have the same API.
fn check_version(response: &Response) -> Result<(), VersionMismatch> {
    let release = response.headers().get(VERSION_HEADER).and_then(|value| value.to_str().ok());
    // During a rolling upgrade, the command and the controller may be of adjacent releases.
    let max_format = response.headers().get(MAX_FORMAT_HEADER);
    let max_format = max_format.and_then(|value| value.to_str().ok()?.parse::<u8>().ok());
    let controller = match release {
        _ if max_format.is_some_and(|it| it.abs_diff(Format::NEWEST.0) <= 1) => return Ok(()),
        Some(release) if release.split('.').take(2).eq(OWN_RELEASE.split('.').take(2)) => {
            return Ok(());
        }
        Some(release) => format!("mirrorvol {release}"),
        None => "older than 0.2, or is another program".into(),
    };
    Err(VersionMismatch { origin: response.url().origin().ascii_serialization(), controller })
}

fn describe_outage(failures: &[(&Url, anyhow::Error)]) -> anyhow::Error {
    let causes = failures.iter().map(|(url, error)| format!("\n  {url}: {}", error.root_cause()));
    anyhow!(
        "no controller could serve the request:{}\nCheck that a controller and etcd are running, \
         and that controller_urls in the cluster file is correct. Attached volumes do not depend \
         on the controllers.",
        causes.collect::<String>()
    )
}

async fn check_status(response: Response) -> Result<Response> {
    check_version(&response)?;
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    Err(match response.json::<ApiError>().await {
        Ok(error) => error.into(),
        Err(_) => anyhow!("HTTP status {status} without a mirrorvol error in the body"),
    })
}

async fn decode_response<T: DeserializeOwned>(response: reqwest::Result<Response>) -> Result<T> {
    Ok(check_status(response?).await?.json().await?)
}
