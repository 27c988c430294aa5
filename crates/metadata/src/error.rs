//! Failures of metadata operations.

use std::{io, path::PathBuf};

use mirrorvol_core::{format::Format, id::Name};

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    #[error("invalid etcd endpoint {0:?}: expected https://HOST:PORT")]
    InvalidEndpoint(String),
    #[error("etcd_endpoints is empty: list the https://HOST:PORT of every etcd member")]
    NoEndpoints,
    #[error("etcd_endpoints has {0:?} twice: list every etcd member exactly once")]
    RepeatedEndpoint(String),
    /// A write that fails in this way may have happened, or may still happen.
    #[error("etcd is unavailable ({0}); check that a majority of its members is running")]
    Unavailable(String),
    #[error("etcd rejected the request: {0}")]
    Rejected(String),
    #[error("{key} changed during each of {attempt_count} attempts to write it; try again")]
    Contended { key: String, attempt_count: usize },
    /// The write will not happen later. The one that exceeds the quota may have been applied.
    #[error(
        "etcd has exceeded its space quota and refuses writes; compact and defragment it, and run \
         `etcdctl alarm disarm` (runbook: \"etcd is full\")"
    )]
    NoSpace,
    #[error(
        "another running process is registered as {0}; stop it, or give this one a name and \
         credentials of its own"
    )]
    DuplicateName(Name),
    #[error(
        "waiting for the daemons of an older release to stop: {0}. This build changes nothing \
         until then, because they cannot read format {oldest}. Stop them, or run their release here \
         (docs/upgrades.md: \"From format 4 or earlier\")",
        oldest = Format::OLDEST
    )]
    OlderDaemons(String),
    #[error(
        "the cluster has format {0}, and this build supports formats up to {newest}; install the \
         release that the other machines run",
        newest = Format::NEWEST
    )]
    LaterFormat(Format),
    #[error(
        "format {format} needs a later release on {}; upgrade or stop these daemons first",
        if daemons.is_empty() { "this machine".into() } else { daemons.join(", ") }
    )]
    UnsupportedFormat { format: Format, daemons: Vec<String> },
    /// The write has not happened, and never will.
    #[error("a later request has checked the overcommit limit before this one ended; try again")]
    AllocationSuperseded,
    /// The write has not happened, and never will.
    #[error("a later attempt of this request has replaced this one; repeat it to get its result")]
    AttemptSuperseded,
    #[error(
        "an earlier attempt of this request was interrupted, and may have taken effect; check the \
         state, and use a new Idempotency-Key for what remains. This attempt has failed: {0}"
    )]
    Interrupted(String),
    #[error(
        "etcd holds too many recent requests with an Idempotency-Key; try again in some minutes"
    )]
    TooManyRequests,
    #[error("the etcd lease expired")]
    LeaseExpired,
    #[error("the requested etcd revision was compacted")]
    Compacted,
    #[error("{0} etcd requests are already queued; try again later")]
    Overloaded(usize),
    #[error("the value of etcd key {key} is invalid: {reason}")]
    InvalidValue { key: String, reason: String },
    #[error(
        "etcd holds no cluster record; run `mirrorvol init` for a new cluster, \
         or `mirrorvol cluster rebuild` if etcd lost its data"
    )]
    Uninitialized,
    #[error(
        "etcd was restored from an old backup or lost data ({0}); run `mirrorvol cluster rebuild`"
    )]
    Outdated(String),
    #[error("cannot use the witness file {path}: {reason}")]
    WitnessFile { path: PathBuf, reason: String },
}

impl Error {
    /// Returns the error of a request whose earlier attempt has got no answer.
    pub(crate) fn into_unknown_outcome(self) -> Self {
        match self {
            Self::NoSpace => Self::Unavailable(self.to_string()),
            error => error,
        }
    }

    /// Returns whether it is `NoSpace`, or what `into_unknown_outcome` makes of that.
    pub(crate) fn is_caused_by_quota(&self) -> bool {
        match self {
            Self::Unavailable(cause) => *cause == Self::NoSpace.to_string(),
            error => matches!(error, Self::NoSpace),
        }
    }

    pub(crate) fn from_witness_file(path: impl Into<PathBuf>, error: impl Into<io::Error>) -> Self {
        Self::WitnessFile { path: path.into(), reason: error.into().to_string() }
    }
}
