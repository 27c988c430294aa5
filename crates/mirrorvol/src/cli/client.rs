//! The client of the controllers' HTTP API.
//!
//! A query is repeated at further controllers until one answers. A change goes to a controller that has
//! just answered a query. It has an `Idempotency-Key`, and is repeated while its outcome is unknown.
//! Format 5 has no such keys, so there it is sent once.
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
    ApiError, Empty, ErrorCode,
    routes::{
        self, ACTIVE_FORMAT_HEADER, IDEMPOTENCY_KEY_HEADER, KEY_PREFIX_HEADER, MAX_FORMAT_HEADER,
        Method, REPLAY_HEADER, Route, VERSION_HEADER, VOLUME_ID_HEADER,
    },
};
use mirrorvol_core::{
    format::{Feature, Format},
    id::Name,
};
use mirrorvol_wire::{
    Credentials,
    credentials::{ApiToken, generate_random_bytes},
    resolve_host,
};
use reqwest::{RequestBuilder, Response, Url, dns, header::IF_MATCH, redirect::Policy};
use serde::{Serialize, de::DeserializeOwned};

use super::cluster_file::ClusterFile;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const QUERY_TIMEOUT: Duration = Duration::from_secs(20);
/// The longest silence within any response. Bulk creation and rebuilds respond only when finished.
const READ_TIMEOUT: Duration = Duration::from_secs(600);
const POLL_OUTAGE_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a change with an unknown outcome is repeated. It covers the restart of a controller.
const RESOLUTION_TIMEOUT: Duration = Duration::from_secs(20);
/// A query goes to each further controller after this much more time.
const FAILOVER_DELAY: Duration = Duration::from_millis(300);
/// How often a change gets a new key because the controller's prefix was outdated.
const MAX_KEY_RENEWAL_COUNT: usize = 5;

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

#[derive(Debug, thiserror::Error)]
#[error("the connection ended before the controller's response")]
pub struct InterruptedRequest;

/// What one attempt shows about a change.
enum Outcome<T> {
    Answered(Result<T>),
    /// This attempt has failed before the controller accepted its key, so it shows nothing about others.
    NotStarted(anyhow::Error),
    Running,
    Unknown(anyhow::Error),
}

pub struct ApiClient {
    http: reqwest::Client,
    controller_urls: Vec<Url>,
    token: ApiToken,
    volume_ids: Mutex<HashMap<Name, String>>,
}

/// Gives `reqwest` the addresses that `resolve_url` has found.
struct HostResolver;

impl dns::Resolve for HostResolver {
    fn resolve(&self, name: dns::Name) -> dns::Resolving {
        Box::pin(
            async move { Ok(Box::new(resolve_host(name.as_str(), 0).await?.into_iter()) as _) },
        )
    }
}

/// Keeps a slow lookup out of `CONNECT_TIMEOUT`. A failure shows in the request.
async fn resolve_url(url: &Url) {
    let _ = resolve_host(url.host_str().unwrap_or_default(), 0).await;
}

fn configure_http_client(cluster_file: &ClusterFile) -> Result<reqwest::ClientBuilder> {
    let credentials = Credentials::load(&cluster_file.credentials_dir)?;
    Ok(reqwest::Client::builder()
        .tls_backend_preconfigured(credentials.build_client_config())
        .no_proxy()
        .dns_resolver(HostResolver)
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

    fn format_if_match(&self, volume: &Name) -> Option<String> {
        self.lock_volume_ids().get(volume).map(|id| format!("\"{id}\""))
    }

    fn pin_from_response(&self, volume: Option<&Name>, response: &Response) {
        let id = response.headers().get(VOLUME_ID_HEADER).and_then(|id| id.to_str().ok());
        volume.zip(id).inspect(|(volume, id)| self.pin_volume(volume, id));
    }

    /// `volume` is the volume in the request's path.
    async fn send_request(
        &self,
        mut request: RequestBuilder,
        volume: Option<&Name>,
    ) -> reqwest::Result<Response> {
        if let Some(if_match) = volume.and_then(|volume| self.format_if_match(volume)) {
            request = request.header(IF_MATCH, if_match);
        }
        request.send().await.inspect(|response| self.pin_from_response(volume, response))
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
            resolve_url(url).await;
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
        let (mut key, mut renewal_count) = (None, 0);
        // It is part of the key's fingerprint, so no response to this change may alter it.
        let volume = route.find_volume(names);
        let if_match = volume.and_then(|volume| self.format_if_match(volume));
        let mut unknown_outcome: Option<(Instant, anyhow::Error)> = None;
        loop {
            let attempt = async {
                let (url, key_prefix) = self.select_controller().await?;
                let mut request = self.build_request(url, &route, names, request);
                key = key.take().or_else(|| key_prefix.map(generate_key));
                if let Some(key) = &key {
                    request = request.header(IDEMPOTENCY_KEY_HEADER, key);
                }
                anyhow::Ok((
                    self.send_change(url, request, volume, if_match.as_deref()).await,
                    key.is_some(),
                ))
            };
            match (attempt.await, &unknown_outcome) {
                // No earlier attempt has had this key, so none can have taken effect.
                (Ok((Outcome::Answered(Err(error)), _)), None)
                    if is_key_outdated(&error) && renewal_count < MAX_KEY_RENEWAL_COUNT =>
                {
                    (key, renewal_count) = (None, renewal_count + 1);
                }
                (Ok((Outcome::Answered(Err(error)), _)), Some(_)) if is_key_outdated(&error) => {
                    let error = anyhow!("etcd was restarted or rebuilt during the request");
                    return Err(explain_unknown_outcome(error));
                }
                (Ok((Outcome::Answered(result), _)), _) => return result,
                (Ok((Outcome::Unknown(error), true)), None) => {
                    eprintln!(
                        "The outcome is unknown ({}). Repeating the request.",
                        error.root_cause()
                    );
                    unknown_outcome = Some((Instant::now() + RESOLUTION_TIMEOUT, error));
                }
                (Ok((Outcome::Unknown(error), false)), None) => {
                    return Err(explain_unknown_outcome(error));
                }
                (Ok((Outcome::NotStarted(error), _)) | Err(error), None) => return Err(error),
                (Ok((Outcome::Running, _)), _) => {
                    let error = anyhow!("an earlier attempt has not ended");
                    unknown_outcome = Some((Instant::now() + RESOLUTION_TIMEOUT, error));
                }
                (_, Some(_)) => {}
            }
            if let Some((_, error)) =
                unknown_outcome.take_if(|(deadline, _)| Instant::now() >= *deadline)
            {
                return Err(explain_unknown_outcome(error));
            }
            tokio::time::sleep(FAILOVER_DELAY).await;
        }
    }

    async fn send_change<T: DeserializeOwned>(
        &self,
        url: &Url,
        mut request: RequestBuilder,
        volume: Option<&Name>,
        if_match: Option<&str>,
    ) -> Outcome<T> {
        if let Some(if_match) = if_match {
            request = request.header(IF_MATCH, if_match);
        }
        let response = request.send().await.inspect(|it| self.pin_from_response(volume, it));
        let is_started = response.as_ref().is_ok_and(|it| it.headers().contains_key(REPLAY_HEADER));
        let error = match decode_response(response).await {
            Ok(value) => return Outcome::Answered(Ok(value)),
            Err(error) => error,
        };
        match error.downcast_ref::<ApiError>().map(|error| error.code) {
            Some(ErrorCode::RequestInProgress) => Outcome::Running,
            Some(ErrorCode::ControllerStopping) => Outcome::Unknown(error),
            Some(ErrorCode::EtcdUnavailable) if is_started => Outcome::Unknown(error),
            Some(_) if is_started => Outcome::Answered(Err(error)),
            Some(_) => Outcome::NotStarted(error),
            None if error.downcast_ref().is_some_and(reqwest::Error::is_connect) => {
                Outcome::NotStarted(describe_outage(&[(url, error)]))
            }
            None => Outcome::Unknown(anyhow!(
                "the controller at {url} did not complete its response ({})",
                error.root_cause()
            )),
        }
    }

    /// Returns a successful response whose body has not been read.
    pub async fn open_stream<Request: Serialize, T>(
        &self,
        route: Route<Request, T>,
        names: &[&Name],
        request: &Request,
    ) -> Result<Response> {
        let (url, _) = self.select_controller().await?;
        let request = self.build_request(url, &route, names, request);
        let response = self.send_request(request, route.find_volume(names)).await;
        let describe_error = |error: reqwest::Error| match error.is_connect() {
            true => describe_outage(&[(url, error.into())]),
            false => describe_outage(&[(url, error.into())]).context(InterruptedRequest),
        };
        check_status(response.map_err(describe_error)?).await
    }

    /// Also returns the prefix for a new `Idempotency-Key`, if the controller supports those.
    async fn select_controller(&self) -> Result<(&Url, Option<String>)> {
        let url = match self.controller_urls.as_slice() {
            [url] => url,
            _ => self.query_controllers(&routes::GET_CLUSTER, &[], &Empty {}).await?.0,
        };
        resolve_url(url).await;
        let mut health_url = url.clone();
        health_url.set_path("/health");
        let response = self.http.get(health_url).timeout(QUERY_TIMEOUT).send().await;
        let response = response.map_err(|error| describe_outage(&[(url, error.into())]))?;
        // A controller of another version must not get the change.
        check_version(&response)?;
        let format = parse_format(&response, ACTIVE_FORMAT_HEADER);
        let has_keys = format >= Some(Feature::IdempotencyKeys.get_format());
        let prefix = response.headers().get(KEY_PREFIX_HEADER).and_then(|it| it.to_str().ok());
        Ok((url, has_keys.then(|| prefix.unwrap_or_default().into())))
    }

    async fn query_controllers<Request: Serialize, T: DeserializeOwned>(
        &self,
        route: &Route<Request, T>,
        names: &[&Name],
        request: &Request,
    ) -> Result<(&Url, T)> {
        let attempts = self.controller_urls.iter().zip(0..).map(|(url, index)| async move {
            tokio::time::sleep(FAILOVER_DELAY * index).await;
            resolve_url(url).await;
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
        if let Method::Get | Method::Delete = route.method {
            let query = serde_html_form::to_string(request).expect("a query has no nested value");
            url.set_query(Some(query.as_str()).filter(|query| !query.is_empty()));
        }
        let builder = match route.method {
            Method::Get => self.http.get(url),
            Method::Delete => self.http.delete(url),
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

fn generate_key(prefix: String) -> String {
    format!("{prefix}{:032x}", u128::from_le_bytes(generate_random_bytes()))
}

fn is_key_outdated(error: &anyhow::Error) -> bool {
    error.downcast_ref::<ApiError>().is_some_and(|it| it.code == ErrorCode::IdempotencyKeyOutdated)
}

fn explain_unknown_outcome(error: anyhow::Error) -> anyhow::Error {
    match error.is::<ApiError>() {
        true => error,
        false => anyhow!(
            "{error}. The change may have been applied: check the status before repeating the command"
        ),
    }
}

fn parse_format(response: &Response, header: &str) -> Option<Format> {
    response.headers().get(header)?.to_str().ok()?.parse().ok().map(Format)
}

/// Releases with the same major and minor version have the same API.
fn check_version(response: &Response) -> Result<(), VersionMismatch> {
    let release = response.headers().get(VERSION_HEADER).and_then(|value| value.to_str().ok());
    // During a rolling upgrade, the command and the controller may be of adjacent releases.
    let max_format = parse_format(response, MAX_FORMAT_HEADER);
    let controller = match release {
        _ if max_format.is_some_and(|it| it.0.abs_diff(Format::NEWEST.0) <= 1) => return Ok(()),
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
