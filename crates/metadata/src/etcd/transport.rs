//! Unary calls with failover, over one TLS channel per etcd member.
//!
//! A member that is frozen or cut off gives no error, and a follower silently drops a proposal that
//! it forwarded to a dead leader. So a call that has no answer yet is repeated on the next member at
//! intervals, while the earlier attempts stay open. The first answer wins, and its member is
//! preferred from then on. Every request must be safe to execute more than once.
//!
//! etcd's own linearizable reads can return old data. So `call_linearizable` and its variants accept
//! only transactions, and order each through etcd's log.

use std::{
    error::Error as _,
    future::ready,
    io,
    ops::RangeInclusive,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures_util::{
    StreamExt,
    future::{BoxFuture, join_all, select_ok},
    stream::{self, FuturesUnordered},
};
use hyper_util::rt::TokioIo;
use mirrorvol_core::{format::ActiveFormat, metadata_trust::DECISION_READ_PATH};
use mirrorvol_wire::{Role, credentials::Credentials};
use prometheus_client::{
    metrics::{counter::Counter, family::Family, gauge::Gauge},
    registry::Registry,
};
use prost::Message;
use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until, timeout, timeout_at},
};
use tonic::{
    Code, Request, Status,
    client::Grpc,
    codegen::http::uri::PathAndQuery,
    metadata::MetadataValue,
    transport::{Channel, Endpoint, Uri},
};
use tonic_prost::ProstCodec;

use super::{
    add_jitter,
    connections::ConnectionCounts,
    connector::{CONNECT_TIMEOUT, Connector, MemberCertificate},
    membership::Membership,
    messages::{
        Call, MEMBER_LIST_PATH, MemberListRequest, MemberListResponse, RangeRequest, RangeResponse,
        RequestOp, StatusRequest, TxnRequest, TxnResponse,
    },
    precondition::Precondition,
    regression::RegressionDetector,
    terms::TermTracker,
};
use crate::Error;

/// Starts the check of `Transport::precondition`, which may use only `call_unchecked`.
pub type StartCheck = fn(&Transport) -> BoxFuture<'_, Result<(), Error>>;

/// Nothing writes this key.
pub const PROBE_KEY: &str = "/mirrorvol/probe";
pub const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// The mean delay before each attempt to connect to one member while the others work.
const RECONNECT_DELAY: Duration = Duration::from_millis(500);
/// A controller's, for `FAST_RECONNECT_PERIOD` after a disconnection. It must know a restarted member
/// before the next one fails, or that counts as an etcd restart. A whole fleet would delay the member.
const FAST_RECONNECT_DELAY: Duration = Duration::from_millis(50);
const FAST_RECONNECT_PERIOD: Duration = Duration::from_secs(30);
/// The resolver waits 5 s for each of up to two silent name servers before the third.
const FIRST_LOOKUP_TIMEOUT: Duration = Duration::from_secs(12);
/// etcd closes a connection that pings more often than every 5 s.
const PING_INTERVAL: Duration = Duration::from_secs(10);
/// A watch that catches up receives up to 1,000 revisions in one message.
const MAX_MESSAGE_BYTES: usize = 256 << 20;

#[derive(Clone, Copy)]
pub enum Priority {
    /// Guest I/O may be waiting for the call.
    Urgent,
    /// Every process makes such calls, so frequent repetition would overload a slow etcd.
    Background,
}

impl Priority {
    /// `mean_latency` is that of recent calls. Repeating a call that is merely as slow as those
    /// would multiply the load of an overloaded etcd (journal/etcd-load.md).
    fn get_repeat_interval(self, elapsed: Duration, mean_latency: Duration) -> Duration {
        let (shortest, longest) = (Duration::from_millis(100), Duration::from_millis(700));
        match self {
            // An election ends within 2 s. A longer delay means overload or the loss of quorum.
            Self::Urgent if elapsed >= Duration::from_secs(2) => longest,
            Self::Urgent => (2 * mean_latency).clamp(shortest, longest),
            // Two repetitions of a keep-alive still fit into its lease.
            Self::Background => Duration::from_millis(fastrand::u64(1200..1800)),
        }
    }
}

pub struct Answer<T> {
    pub response: T,
    /// Another attempt of the same call may have been executed first.
    pub is_repeated: bool,
}

#[derive(Default)]
pub struct Metrics {
    requests: Family<[(&'static str, &'static str); 1], Counter>,
    failed_calls: Counter,
    pub batched_operations: Counter,
    pub watch_events: Counter,
    pub watch_failures: Counter,
    pub expired_leases: Counter,
    pub certificate_expiry: Gauge,
}

impl Metrics {
    pub fn register(&self, registry: &mut Registry) {
        let help = "Requests sent to etcd, repetitions included";
        registry.register("etcd_requests", help, self.requests.clone());
        let help = "The Unix time at which this process's certificate expires";
        registry.register(
            "certificate_expiry_timestamp_seconds",
            help,
            self.certificate_expiry.clone(),
        );
        for (name, help, counter) in [
            ("etcd_failed_calls", "Calls that no etcd member answered", &self.failed_calls),
            ("etcd_operations", "Reads and swaps sent in batches", &self.batched_operations),
            ("etcd_watch_events", "Changes received from watches", &self.watch_events),
            ("etcd_watch_failures", "Watches that failed or lost an event", &self.watch_failures),
            ("etcd_expired_leases", "Leases of this process that expired", &self.expired_leases),
        ] {
            registry.register(name, help, counter.clone());
        }
    }
}

struct Member {
    endpoint: String,
    connector: Connector,
    channel: Channel,
}

pub struct Transport {
    members: Vec<Member>,
    connection_counts: ConnectionCounts,
    preferred_index: AtomicUsize,
    /// A moving average over the attempts that were answered.
    mean_latency_micros: AtomicU64,
    start_check: StartCheck,
    is_controller: bool,
    pub membership: Arc<Membership>,
    pub precondition: Precondition,
    /// The highest format that this process has seen.
    pub cluster_format: ActiveFormat,
    pub regressions: RegressionDetector,
    pub terms: Arc<TermTracker>,
    /// The total size of the transactions that were sent to store a value.
    pub written_bytes: watch::Sender<u64>,
    pub metrics: Metrics,
}

impl Transport {
    pub fn new(
        endpoints: &[String],
        credentials: &Credentials,
        start_check: StartCheck,
    ) -> Result<Self, Error> {
        if endpoints.is_empty() {
            return Err(Error::NoEndpoints);
        }
        let mut listed_endpoints = std::collections::BTreeSet::new();
        if let Some(endpoint) = endpoints.iter().find(|it| !listed_endpoints.insert(*it)) {
            return Err(Error::RepeatedEndpoint(endpoint.clone()));
        }
        let terms = Arc::new(TermTracker::new(endpoints.len()));
        let connection_counts = ConnectionCounts::new(endpoints.len());
        let members = endpoints.iter().enumerate().map(|(index, endpoint)| {
            create_member(endpoint, credentials, index, &terms, &connection_counts)
                .ok_or_else(|| Error::InvalidEndpoint(endpoint.clone()))
        });
        Ok(Self {
            members: members.collect::<Result<_, _>>()?,
            membership: Arc::new(Membership::new(endpoints, connection_counts.clone())),
            connection_counts,
            preferred_index: fastrand::usize(..endpoints.len()).into(),
            mean_latency_micros: 0.into(),
            start_check,
            is_controller: credentials.get_identity().role == Role::Controller,
            precondition: Precondition::default(),
            cluster_format: ActiveFormat::default(),
            regressions: RegressionDetector::default(),
            terms,
            written_bytes: watch::Sender::default(),
            metrics: Metrics::default(),
        })
    }

    /// Executes `request` after every write that was acknowledged before this call, and detects a
    /// rollback of etcd's data.
    pub async fn call_linearizable(
        &self,
        request: TxnRequest,
        priority: Priority,
    ) -> Result<Answer<TxnResponse>, Error> {
        self.call_guarded(request, priority, None).await
    }

    /// Like `call_linearizable`. With a `guard`, which is a change count of `terms`, the request is
    /// sent only on the connections that existed at that count, and so never to a restored etcd.
    pub async fn call_guarded(
        &self,
        request: TxnRequest,
        priority: Priority,
        guard: Option<u64>,
    ) -> Result<Answer<TxnResponse>, Error> {
        self.check_precondition().await?;
        self.execute_transaction(request, priority, guard).await
    }

    /// Reads a range without a log entry, at a revision that is not lower than any that this process
    /// saw before the call. After a linearizable call, the result is therefore as recent as that call.
    pub async fn read_monotonically(&self, request: RangeRequest) -> Result<RangeResponse, Error> {
        loop {
            let baseline = self.regressions.get_baseline();
            let response = self.call(request.clone(), Priority::Background).await?.response;
            if !baseline.is_later_than(response.header.revision) {
                return Ok(response);
            }
            // This reports a regression if etcd has lost writes, and otherwise selects a current member.
            self.call_linearizable(TxnRequest::default(), Priority::Background).await?;
        }
    }

    pub fn is_guard_expired(&self, guard: Option<u64>) -> bool {
        guard.is_some_and(|change_count| change_count != self.terms.get_change_count())
    }

    /// A read that is sent in this way may return old data.
    pub async fn call<C: Call>(
        &self,
        request: C,
        priority: Priority,
    ) -> Result<Answer<C::Response>, Error> {
        self.check_precondition().await?;
        self.execute_call(request, priority, false, None).await
    }

    /// Like `call_linearizable`, without the precondition.
    pub async fn call_unchecked(&self, request: TxnRequest) -> Result<TxnResponse, Error> {
        Ok(self.execute_transaction(request, Priority::Background, None).await?.response)
    }

    pub async fn check_precondition(&self) -> Result<(), Error> {
        let start_check = async || {
            // The first lookups can take longer than a call may. A failure shows in that call.
            let lookups = self.members.iter().map(|it| Box::pin(it.connector.resolve_addresses()));
            let _ = timeout(FIRST_LOOKUP_TIMEOUT, select_ok(lookups)).await;
            (self.start_check)(self).await
        };
        self.precondition.check_once(start_check).await
    }

    async fn execute_transaction(
        &self,
        request: TxnRequest,
        priority: Priority,
        guard: Option<u64>,
    ) -> Result<Answer<TxnResponse>, Error> {
        if request.success.iter().any(RequestOp::has_put) {
            self.written_bytes.send_modify(|bytes| *bytes += request.encoded_len() as u64);
        }
        self.execute_call(request.with_read_path(DECISION_READ_PATH), priority, true, guard).await
    }

    async fn execute_call<C: Call>(
        &self,
        request: C,
        priority: Priority,
        is_linearizable: bool,
        guard: Option<u64>,
    ) -> Result<Answer<C::Response>, Error> {
        let (start, baseline) = (Instant::now(), self.regressions.get_baseline());
        let first_index = self.preferred_index.load(Relaxed);
        let mut attempts = FuturesUnordered::new();
        let mut attempt_count = 0;
        let mut next_attempt = start;
        let mut cause = format!("no answer within {CALL_TIMEOUT:?}");
        loop {
            let now = Instant::now();
            if now >= start + CALL_TIMEOUT {
                self.metrics.failed_calls.inc();
                return Err(Error::Unavailable(cause));
            }
            if now >= next_attempt {
                if self.is_guard_expired(guard) {
                    return Err(Error::Unavailable("it has restarted or elected a leader".into()));
                }
                let index = (first_index + attempt_count) % self.members.len();
                let request = request.clone();
                attempts.push(async move {
                    (index, now, self.send_request(index, request, guard).await)
                });
                attempt_count += 1;
                next_attempt =
                    now + priority.get_repeat_interval(now - start, self.get_mean_latency());
            }
            let (index, attempt_start, result) = tokio::select! {
                biased;
                Some(finished) = attempts.next() => finished,
                () = sleep_until(next_attempt.min(start + CALL_TIMEOUT)) => continue,
            };
            match result {
                Ok(response) => {
                    self.record_latency(attempt_start.elapsed());
                    // An answer of `first_index` must not undo a concurrent call's failover.
                    if index != first_index {
                        self.preferred_index.store(index, Relaxed);
                    }
                    let header = C::get_header(&response);
                    self.terms.record_term(index, header.raft_term);
                    self.regressions.record_revision(baseline, header.revision, is_linearizable);
                    return Ok(Answer { response, is_repeated: attempt_count > 1 });
                }
                Err(status) => {
                    classify_status(&status).map_err(|error| match attempt_count {
                        1 => error,
                        _ => error.into_unknown_outcome(),
                    })?;
                    cause = format!("{}: {}", self.members[index].endpoint, get_cause(&status));
                    // During an election every member refuses, and trying each at once would
                    // connect the whole fleet to all of them.
                    let is_refused = status.source().is_none();
                    if !is_refused && attempt_count % self.members.len() != 0 {
                        next_attempt = now;
                    }
                }
            }
        }
    }

    /// Makes one attempt. Returns the response, and the Raft terms that its connection has seen.
    pub async fn call_member<C: Call>(
        &self,
        index: usize,
        request: C,
    ) -> Option<(C::Response, RangeInclusive<u64>)> {
        let response =
            timeout(CALL_TIMEOUT, self.send_request(index, request, None)).await.ok()?.ok()?;
        let terms = self.terms.record_term(index, C::get_header(&response).raft_term);
        Some((response, terms))
    }

    /// Connects again to each member that has restarted. It never returns.
    pub async fn maintain_connections(&self) {
        join_all((0..self.members.len()).map(|index| self.maintain_connection(index))).await;
    }

    async fn maintain_connection(&self, index: usize) {
        loop {
            let disconnection_time = Instant::now();
            loop {
                let is_recent = disconnection_time.elapsed() < FAST_RECONNECT_PERIOD;
                let (delay, refusal_delay) = match (self.is_controller, is_recent) {
                    (true, true) => (FAST_RECONNECT_DELAY, Duration::ZERO),
                    (true, false) => (RECONNECT_DELAY, Duration::ZERO),
                    (false, _) => (RECONNECT_DELAY, CALL_TIMEOUT),
                };
                // These attempts must add no load while all of etcd is down.
                self.connection_counts.wait_for_any_connection().await;
                sleep(add_jitter(delay)).await;
                let start_time = Instant::now();
                // The answer gives the connection its first term.
                if self.call_member(index, StatusRequest {}).await.is_some() {
                    break;
                }
                // A member without a leader refuses at once, and keeps the connection.
                let disconnection = self.connection_counts.wait_for_disconnection(index);
                let _ = timeout_at(start_time + refusal_delay, disconnection).await;
            }
            tracing::info!(endpoint = self.members[index].endpoint, "connected to an etcd member");
            self.connection_counts.wait_for_disconnection(index).await;
        }
    }

    pub async fn probe_member_certificates(&self) -> Vec<(String, Option<MemberCertificate>)> {
        let probe_member = async |member: &Member| {
            (member.endpoint.clone(), member.connector.probe_certificate().await)
        };
        join_all(self.members.iter().map(probe_member)).await
    }

    /// Returns why this process does not use a member that accepts connections.
    pub fn find_refusal(&self, member_index: usize) -> Option<String> {
        match self.members[member_index].connector.check_revocation() {
            Err(error) => Some(error.to_string()),
            Ok(()) => Some(self.membership.get_result(member_index)?.err()?.to_string()),
        }
    }

    pub fn iter_endpoints(&self) -> impl ExactSizeIterator<Item = &String> {
        self.members.iter().map(|member| &member.endpoint)
    }

    pub fn get_connection_number(&self, member_index: usize) -> Option<u64> {
        self.connection_counts.get_connection_number(member_index)
    }

    pub async fn read_member_metrics(&self, member_index: usize) -> io::Result<String> {
        self.members[member_index].connector.read_metrics().await
    }

    pub fn get_mean_latency(&self) -> Duration {
        Duration::from_micros(self.mean_latency_micros.load(Relaxed))
    }

    fn record_latency(&self, latency: Duration) {
        let mean_micros = self.mean_latency_micros.load(Relaxed);
        self.mean_latency_micros.store((3 * mean_micros + latency.as_micros() as u64) / 4, Relaxed);
    }

    async fn send_request<C: Call>(
        &self,
        index: usize,
        request: C,
        guard: Option<u64>,
    ) -> Result<C::Response, Status> {
        let mut grpc = self.prepare_call(index, C::PATH).await?;
        let path = PathAndQuery::from_static(C::PATH);
        // The channel reconnects by itself, and polls the body only once it has a connection. So
        // these checks cover the connection that carries the request. etcd rejects an empty body.
        let (terms, membership) = (self.terms.clone(), self.membership.clone());
        let body = stream::iter([request])
            .filter(move |_| ready(guard.is_none_or(|count| terms.check_connection(index, count))))
            .filter(move |_| ready(membership.is_accepted(index)));
        let call = grpc.client_streaming(require_leader(body), path, ProstCodec::default());
        Ok(call.await?.into_inner())
    }

    pub async fn prepare_call(
        &self,
        index: usize,
        path: &'static str,
    ) -> Result<Grpc<Channel>, Status> {
        if !self.membership.is_accepted(index) {
            self.check_membership(index).await?;
        }
        self.create_grpc_client(index, path).await
    }

    async fn check_membership(&self, index: usize) -> Result<(), Status> {
        let mut grpc = self.create_grpc_client(index, MEMBER_LIST_PATH).await?;
        let connection_number = Arc::new(AtomicU64::default());
        let (counts, sent_number) = (self.connection_counts.clone(), connection_number.clone());
        let body = stream::iter([MemberListRequest {}]).inspect(move |_| {
            sent_number.store(counts.get_connection_number(index).unwrap_or_default(), Relaxed);
        });
        let path = PathAndQuery::from_static(MEMBER_LIST_PATH);
        let call = grpc.client_streaming(require_leader(body), path, ProstCodec::default());
        let MemberListResponse { members } = call.await?.into_inner();
        (self.membership.record_member_count(index, connection_number.load(Relaxed), members.len()))
            .map_err(|error| Status::from_error(error.into()))
    }

    async fn create_grpc_client(
        &self,
        index: usize,
        path: &'static str,
    ) -> Result<Grpc<Channel>, Status> {
        let method = path.rsplit('/').next().unwrap_or(path);
        self.metrics.requests.get_or_create(&[("method", method)]).inc();
        let channel = self.members[index].channel.clone();
        let mut grpc = Grpc::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES);
        grpc.ready().await.map_err(|error| Status::from_error(error.into()))?;
        Ok(grpc)
    }

    pub fn get_preferred_index(&self) -> usize {
        self.preferred_index.load(Relaxed)
    }
}

/// A member without a leader then rejects the request, or ends the stream, instead of stalling.
pub fn require_leader<T>(message: T) -> Request<T> {
    let mut request = Request::new(message);
    request.metadata_mut().insert("hasleader", MetadataValue::from_static("true"));
    request
}

/// Returns an error if every member would give this status.
fn classify_status(status: &Status) -> Result<(), Error> {
    let message = status.message();
    match status.code() {
        Code::NotFound => Err(Error::LeaseExpired),
        Code::OutOfRange => Err(Error::Compacted),
        Code::ResourceExhausted if message.contains("database space exceeded") => {
            Err(Error::NoSpace)
        }
        Code::InvalidArgument | Code::PermissionDenied | Code::Unauthenticated => {
            Err(Error::Rejected(message.into()))
        }
        _ => Ok(()),
    }
}

fn get_cause(status: &Status) -> String {
    let sources = std::iter::successors(status.source(), |error| (*error).source());
    sources.last().map_or_else(|| status.message().into(), ToString::to_string)
}

fn create_member(
    endpoint: &str,
    credentials: &Credentials,
    member_index: usize,
    terms: &Arc<TermTracker>,
    counts: &ConnectionCounts,
) -> Option<Member> {
    let uri: Uri = endpoint.parse().ok()?;
    let connector = Connector::new(&uri, credentials)?;
    let state = (connector.clone(), terms.clone(), counts.clone());
    let connect = tower::service_fn(move |_: Uri| {
        let (connector, terms, counts) = state.clone();
        async move {
            let stream = connector.open_stream().await?;
            terms.record_connection(member_index);
            io::Result::Ok(TokioIo::new(counts.track_stream(member_index, stream)))
        }
    });
    let channel = Endpoint::from(uri)
        .connect_timeout(CONNECT_TIMEOUT)
        .http2_keep_alive_interval(PING_INTERVAL)
        .keep_alive_timeout(CALL_TIMEOUT)
        .connect_with_connector_lazy(connect);
    Some(Member { endpoint: endpoint.into(), connector, channel })
}
