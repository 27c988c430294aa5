//! The cluster record, which says whether the rest of the metadata can be trusted.
//!
//! Only `initialize_cluster` and `finish_rebuild` create the record, so an etcd that lost its data
//! is never mistaken for an empty cluster. An etcd that was restored from a backup is detected by
//! any running process that has seen a later revision, and by any node's `Witness`. Either marks
//! the record, and the mark stays until `finish_rebuild`.

use mirrorvol_core::id::Name;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::{Client, Error, Stored, WriteOutcome, etcd::transport::Transport, get_unix_time_ms};

pub(crate) const CLUSTER_KEY: &str = "/mirrorvol/cluster";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClusterRecord {
    /// The Unix time of the last rebuild, or 0. It increases with each rebuild.
    pub rebuilt_at_ms: u64,
    pub rollback: Option<Rollback>,
}

/// The first evidence that etcd lost committed writes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rollback {
    /// The node whose witness found it, if one did.
    pub node: Option<Name>,
    pub evidence: String,
}

/// Tracks the revision regressions that this process has seen but not yet reported.
pub(crate) struct RollbackMonitor {
    state: Mutex<MonitorState>,
}

struct MonitorState {
    regressions: watch::Receiver<Option<String>>,
    /// `rebuilt_at_ms` as this process last read it.
    known_rebuild_ms: u64,
    unreported_evidence: Option<String>,
}

impl RollbackMonitor {
    pub fn new(transport: &Transport) -> Self {
        let regressions = transport.regressions.subscribe_to_regressions();
        let state = MonitorState { regressions, known_rebuild_ms: 0, unreported_evidence: None };
        Self { state: Mutex::new(state) }
    }

    /// Returns the evidence with which `record` has to be marked, if any.
    fn find_unreported_evidence(&self, record: &ClusterRecord) -> Option<String> {
        let mut state = self.state.lock();
        if state.regressions.has_changed().unwrap_or(false) {
            let evidence = state.regressions.borrow_and_update().clone();
            state.unreported_evidence = evidence;
        }
        // A rebuild that this process has not seen yet has already dealt with the regression.
        if record.rollback.is_some() || record.rebuilt_at_ms > state.known_rebuild_ms {
            state.unreported_evidence = None;
        }
        state.known_rebuild_ms = state.known_rebuild_ms.max(record.rebuilt_at_ms);
        state.unreported_evidence.clone()
    }
}

pub(crate) fn require_trusted(
    record: Option<Stored<ClusterRecord>>,
) -> Result<Stored<ClusterRecord>, Error> {
    let record = record.ok_or(Error::Uninitialized)?;
    match record.value.rollback {
        Some(rollback) => Err(Error::Outdated(rollback.evidence)),
        None => Ok(record),
    }
}

impl Client {
    /// Creates the record of a new cluster. Returns false if there is one already.
    pub async fn initialize_cluster(&self) -> Result<bool, Error> {
        let outcome = self.swap_value(CLUSTER_KEY, 0, &ClusterRecord::default()).await?;
        Ok(matches!(outcome, WriteOutcome::Written { .. }))
    }

    /// Fails with `Uninitialized` or `Outdated` unless the metadata can be trusted. Call it after
    /// reading the entries on which a takeover, a repair or a deletion of a replica is based.
    pub async fn check_cluster(&self) -> Result<(), Error> {
        require_trusted(self.report_rollback().await?).map(drop)
    }

    /// Marks the metadata as outdated, for evidence such as a replica that is ahead of its record.
    pub async fn mark_outdated(&self, evidence: String) -> Result<(), Error> {
        let rollback = Rollback { node: None, evidence };
        self.mark_cluster_record(|_| Some(rollback.clone())).await.map(drop)
    }

    /// Declares the metadata trustworthy, once the records have been rebuilt from the replicas.
    pub async fn finish_rebuild(&self) -> Result<(), Error> {
        let mut current = self.read_value::<ClusterRecord>(CLUSTER_KEY).await?;
        loop {
            let (revision, previous_ms) =
                current.map_or((0, 0), |stored| (stored.revision, stored.value.rebuilt_at_ms));
            let rebuilt_at_ms = get_unix_time_ms().max(previous_ms + 1);
            let record = ClusterRecord { rebuilt_at_ms, rollback: None };
            match self.swap_value(CLUSTER_KEY, revision, &record).await? {
                WriteOutcome::Written { .. } => return Ok(()),
                WriteOutcome::Conflict(latest) => current = latest,
            }
        }
    }

    /// Returns the record, after marking it if this process has seen etcd's revision decrease.
    pub(crate) async fn report_rollback(&self) -> Result<Option<Stored<ClusterRecord>>, Error> {
        self.mark_cluster_record(|_| None).await
    }

    /// Like `report_rollback`, and also marks the record if `find_other_rollback` has evidence.
    pub(crate) async fn mark_cluster_record(
        &self,
        find_other_rollback: impl Fn(&ClusterRecord) -> Option<Rollback>,
    ) -> Result<Option<Stored<ClusterRecord>>, Error> {
        let find_rollback = |record: &ClusterRecord| {
            let evidence = self.rollback_monitor.find_unreported_evidence(record);
            find_other_rollback(record)
                .or(evidence.map(|evidence| Rollback { node: None, evidence }))
        };
        let mut current = self.read_value::<ClusterRecord>(CLUSTER_KEY).await?;
        while let Some(Stored { revision, value }) = &current
            && let Some(rollback) = find_rollback(value)
            && value.rollback.is_none()
        {
            tracing::error!(error = %Error::Outdated(rollback.evidence.clone()));
            let value = ClusterRecord { rollback: Some(rollback), ..value.clone() };
            current = match self.swap_value(CLUSTER_KEY, *revision, &value).await? {
                WriteOutcome::Written { revision } => Some(Stored { revision, value }),
                WriteOutcome::Conflict(latest) => latest,
            };
        }
        Ok(current)
    }
}
