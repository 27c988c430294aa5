//! The cluster's active format, and how daemons agree on it. See `docs/upgrades.md`.
//!
//! Invariants:
//! - A process sends no other request to etcd until it has read a format that it supports.
//! - `raise_format` succeeds only at a revision at which every registered daemon supports the new
//!   format, and a daemon registers only at a revision at which it supports the cluster's.
//! - A process that knows a higher format than etcd holds writes it back.
//! - A daemon writes a format only after its file holds it.

mod file;
mod full_stop;

use std::{
    path::Path,
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use mirrorvol_core::format::{ActiveFormat, Format};
use prometheus_client::{metrics::gauge::Gauge, registry::Registry};
use tokio::{
    sync::{Mutex, watch},
    task::spawn_blocking,
    time::timeout,
};

pub use self::file::FormatFileState;
use self::{
    file::{read_format_file, write_format_file},
    full_stop::{build_conversion, check_registrations, read_key},
};
use crate::{
    Client, Error, Version,
    client::{MAX_UPDATE_ATTEMPTS, create_contention_error},
    etcd::{
        messages::{Compare, KeyValue, RequestOp, TxnRequest},
        subscribers::WatchedKeys,
        transport::{Priority, Transport},
    },
    version::{REGISTRATION_PREFIX, parse_daemon_name},
};

/// Its value is a decimal number without a header, so that every release can read it.
const FORMAT_KEY: &str = "/mirrorvol/format";
/// Each new registration writes it. A condition on the registrations themselves would rarely hold,
/// because daemons report their load and space in them.
const REGISTRATION_GUARD_KEY: &str = "/mirrorvol/registration-guard";
/// Bounds the wait for a renewal, since a process that is too old never gets a lease.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);

type Directory = Arc<dyn AsRef<Path> + Send + Sync>;

/// The format that this process writes. It follows `Transport::cluster_format`.
#[derive(Default)]
pub(crate) struct LocalFormat {
    active: ActiveFormat,
    /// Only a daemon has one.
    directory: OnceLock<Directory>,
    /// The content of the directory's file. The lock serializes the writes of that file.
    stored: Mutex<Option<Format>>,
    pub changes: watch::Sender<()>,
    gauge: Gauge,
}

impl LocalFormat {
    fn activate_format(&self, format: Format) {
        if self.active.raise(format) {
            tracing::info!(%format, "activated the cluster's format");
            self.changes.send_replace(());
        }
        self.gauge.set(self.active.get_format().0.into());
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        self.activate_format(Format::OLDEST);
        registry.register(
            "active_format",
            "The format that this daemon writes",
            self.gauge.clone(),
        );
        let max_format = Gauge::<i64>::default();
        max_format.set(Format::NEWEST.0.into());
        registry.register("max_format", "The newest format that this daemon supports", max_format);
    }
}

impl Client {
    /// Returns the format that this process writes. That of a daemon rises with the cluster's.
    pub fn get_active_format(&self) -> &ActiveFormat {
        &self.local_format.active
    }

    /// Returns the highest format that this process has seen in etcd or in its file.
    pub fn get_cluster_format(&self) -> Format {
        self.transport.cluster_format.get_format()
    }

    /// Adopts the format that `directory` stores, and selects it for `store_format`. A daemon calls
    /// this once, before it uses etcd. It fails if the format is too new for this build.
    pub fn load_format(
        &self,
        directory: impl AsRef<Path> + Send + Sync + 'static,
    ) -> Result<FormatFileState, Error> {
        let state = read_format_file(directory.as_ref(), self.credentials.get_cluster_id());
        if let FormatFileState::Stored(format) = state {
            if format > Format::NEWEST {
                return Err(Error::LaterFormat(format));
            }
            *self.local_format.stored.try_lock().expect("no write has started") = Some(format);
            self.transport.cluster_format.raise(format);
            self.local_format.activate_format(format);
        }
        self.local_format.directory.get_or_init(|| Arc::new(directory));
        Ok(state)
    }

    /// Stores `get_cluster_format` durably, and then activates it. After a failure, which it logs,
    /// the process keeps its format: every daemon reads that too.
    pub async fn store_format(&self) -> bool {
        let Some(directory) = self.local_format.directory.get().cloned() else { return true };
        let mut stored = self.local_format.stored.lock().await;
        let (format, cluster) = (self.get_cluster_format(), self.credentials.get_cluster_id());
        if *stored != Some(format) {
            let write = move || write_format_file((*directory).as_ref(), cluster, format);
            if let Err(error) = spawn_blocking(write).await.unwrap_or_else(|it| Err(it.into())) {
                tracing::warn!(%error, %format, "cannot store the cluster's format; retrying");
                return false;
            }
            *stored = Some(format);
            self.local_format.activate_format(format);
        }
        true
    }

    /// Succeeds if the cluster has a format that this build supports.
    pub async fn confirm_format(&self) -> Result<(), Error> {
        self.transport.check_precondition().await
    }

    /// Succeeds if etcd answers, and its format is not too new. It writes nothing.
    pub async fn probe_format(&self) -> Result<(), Error> {
        let stored = read_key(&self.transport, FORMAT_KEY).await?;
        stored.map_or(Ok(()), |pair| adopt_format(&self.transport, &pair).map(drop))
    }

    /// Returns the cluster's present format, after restoring it in an etcd that has lost it.
    pub async fn synchronize_format(&self) -> Result<Format, Error> {
        self.read_current_format().await.map(|_| self.get_cluster_format())
    }

    /// Returns the format's key, and the revision at which it was read.
    async fn read_current_format(&self) -> Result<(KeyValue, i64), Error> {
        for _ in 0..MAX_UPDATE_ATTEMPTS {
            match self.read_key(FORMAT_KEY).await? {
                (Some(pair), revision) if adopt_format(&self.transport, &pair)? => {
                    return Ok((pair, revision));
                }
                _ => establish_format(&self.transport).await?,
            }
        }
        Err(create_contention_error(FORMAT_KEY))
    }

    /// Activates each format that the cluster reaches. Returns only if one is too new for this build.
    pub(crate) async fn follow_format(&self) -> Error {
        loop {
            match self.wait_for_format_change().await {
                Ok(true) => {}
                Err(error @ Error::LaterFormat(_)) => return error,
                // An election ends every process's watch at once. Renewals are spread evenly.
                _ => {
                    let _ = timeout(MAX_RETRY_DELAY, self.wait_for_renewal()).await;
                    self.wait_while_renewals_fail().await;
                }
            }
        }
    }

    /// Returns false if the watch or the write of the file has failed.
    async fn wait_for_format_change(&self) -> Result<bool, Error> {
        let (pair, revision) = self.read_current_format().await?;
        let (keys, priority) = (WatchedKeys::Key(FORMAT_KEY), Priority::Background);
        let mut changes = self.watch_stream.subscribe_to_keys(keys, &[pair], revision, priority);
        Ok(self.store_format().await && changes.recv().await.is_some())
    }

    /// Returns the condition and the operation that accompany the first write of a registration.
    pub(crate) fn build_registration_guard(&self) -> (Compare, RequestOp) {
        let condition = Compare::for_value(FORMAT_KEY, encode_format(self.get_cluster_format()));
        (condition, RequestOp::new_put(REGISTRATION_GUARD_KEY, Bytes::new(), 0))
    }

    /// Raises the cluster's format to `format`. Returns false if it already was that high.
    pub async fn raise_format(&self, format: Format) -> Result<bool, Error> {
        let mut is_raised = false;
        for _ in 0..MAX_UPDATE_ATTEMPTS {
            let (_, revision) = self.read_current_format().await?;
            if self.get_cluster_format() >= format {
                return Ok(is_raised);
            }
            let (registrations, _) = self.list_prefix(REGISTRATION_PREFIX, false).await?;
            let mut daemons = Vec::new();
            for pair in &registrations {
                if Version::from_registration(pair)?.max_format < format {
                    daemons.extend(parse_daemon_name(&pair.key));
                }
            }
            if !daemons.is_empty() || format > Format::NEWEST {
                return Err(Error::UnsupportedFormat { format, daemons });
            }
            let condition =
                Compare::for_value(FORMAT_KEY, encode_format(self.get_cluster_format()));
            let raise = TxnRequest {
                compare: vec![
                    condition,
                    Compare::for_unmodified_key(REGISTRATION_GUARD_KEY, revision),
                ],
                success: vec![RequestOp::new_put(FORMAT_KEY, encode_format(format).into(), 0)],
                failure: Vec::new(),
            };
            let answer = self.transport.call_linearizable(raise, self.priority).await?;
            is_raised |= answer.response.succeeded || answer.is_repeated;
        }
        Err(create_contention_error(REGISTRATION_GUARD_KEY))
    }

    /// Returns why this process does not use etcd, if the cluster's format is the cause.
    pub fn get_format_error(&self) -> Option<Error> {
        let error = self.transport.precondition.get_last_error();
        error.filter(|error| matches!(error, Error::OlderDaemons(_) | Error::LaterFormat(_)))
    }
}

/// The precondition of every other call of `transport`.
pub(crate) async fn establish_format(transport: &Transport) -> Result<(), Error> {
    for _ in 0..MAX_UPDATE_ATTEMPTS {
        let stored = read_key(transport, FORMAT_KEY).await?;
        if stored.as_ref().map_or(Ok(false), |pair| adopt_format(transport, pair))? {
            return Ok(());
        }
        let format = transport.cluster_format.get_format();
        let mut compare =
            vec![Compare::new(FORMAT_KEY, stored.as_ref().map_or(0, |it| it.mod_revision))];
        // A higher format was finalized, so it applies whichever daemons are registered.
        if format == Format::OLDEST {
            let revision = check_registrations(transport).await?;
            compare.push(Compare::for_unmodified_prefix(REGISTRATION_PREFIX, revision));
        }
        let mut raise = match stored.as_ref().map(parse_format).transpose()? {
            Some(stored_format) if stored_format >= Format::OLDEST => TxnRequest::default(),
            _ => build_conversion(transport).await?,
        };
        raise.compare.extend(compare);
        raise.success.push(RequestOp::new_put(FORMAT_KEY, encode_format(format).into(), 0));
        if transport.call_unchecked(raise).await?.succeeded {
            tracing::info!(%format, "set the cluster's format");
            return Ok(());
        }
    }
    Err(create_contention_error(FORMAT_KEY))
}

/// Returns false if `pair` holds a lower format than this process knows.
fn adopt_format(transport: &Transport, pair: &KeyValue) -> Result<bool, Error> {
    let format = parse_format(pair)?;
    if format > Format::NEWEST {
        return Err(Error::LaterFormat(format));
    }
    transport.cluster_format.raise(format);
    Ok(format == transport.cluster_format.get_format())
}

fn encode_format(format: Format) -> Vec<u8> {
    format.to_string().into()
}

fn parse_format(pair: &KeyValue) -> Result<Format, Error> {
    let text = String::from_utf8_lossy(&pair.value);
    let format = text.parse().ok().map(Format).filter(|it| encode_format(*it) == pair.value);
    format.ok_or_else(|| Error::InvalidValue {
        key: pair.key.clone(),
        reason: format!("{text:?} is not a format number"),
    })
}
