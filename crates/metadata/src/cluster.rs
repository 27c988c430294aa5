//! The cluster record, which says whether the rest of the metadata can be trusted.
//!
//! Only `initialize_cluster` and `finish_rebuild` create the record, so an etcd that lost its data
//! is never mistaken for an empty cluster. Any process with evidence of a restore marks the record,
//! and the mark stays until `finish_rebuild`. The record also lists the etcd restarts, in
//! which a restore could have happened without evidence.

mod member_processes;
mod monitor;
pub(crate) mod record;
mod witness_check;
pub(crate) mod witness_round;

use mirrorvol_core::{
    continuity::{Continuity, Term, TermRange},
    format::Format,
    record::VolumeRecord,
};

use self::record::{EtcdHistory, LogPosition};
pub use self::witness_round::WitnessRound;
pub(crate) use self::{monitor::ClusterMonitor, record::ClusterRecord};
use crate::{
    Client, Error, Stored, WriteOutcome,
    client::{MAX_UPDATE_ATTEMPTS, create_contention_error},
    etcd::{messages::StatusRequest, transport::Priority},
    get_unix_time_ms,
};

pub(crate) const CLUSTER_KEY: &str = "/mirrorvol/cluster";
/// The highest `rebuilt_at_ms` that a process has seen and that the cluster record has lost.
const LOST_REBUILD_KEY: &str = "/mirrorvol/lost-rebuild";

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
    /// Creates the record of a new cluster of `format`. Returns false if there is one already.
    pub async fn initialize_cluster(&self, format: Format) -> Result<bool, Error> {
        if self.read_key(CLUSTER_KEY).await?.0.is_none() {
            self.raise_format(format).await?;
        }
        let outcome = self.swap_value(CLUSTER_KEY, 0, &self.build_trusted_record(0).await?).await?;
        Ok(matches!(outcome, WriteOutcome::Written { .. }))
    }

    /// Fails with `Uninitialized` or `Outdated` unless the metadata can be trusted. Call it after
    /// reading the entries on which a takeover, a repair or a deletion of a replica is based.
    pub async fn check_cluster(&self) -> Result<Continuity, Error> {
        let stored = require_trusted(self.update_cluster_record(|_| {}).await?)?;
        let stored = self.poll_witness_check(stored).await?;
        Ok(stored.value.get_continuity().expect("an updated, unmarked record has a history"))
    }

    /// Returns the result of the last check, or `None` if etcd may have been restored since.
    pub fn get_continuity(&self) -> Option<Continuity> {
        self.cluster_monitor.get_continuity()
    }

    /// Checks the cluster again unless the last check covers `record`. Another process may have
    /// shown since then that an election was no etcd restart.
    pub async fn refresh_continuity(&self, record: &VolumeRecord) -> Result<(), Error> {
        if !self.get_continuity().is_some_and(|continuity| continuity.covers_record(record)) {
            self.check_cluster().await?;
        }
        Ok(())
    }

    /// Returns a client whose writes reach only an etcd that covers `record`, if the present one does.
    pub(crate) fn create_continuous_client(&self, record: &VolumeRecord) -> Option<Self> {
        let (change_count, continuity) = self.cluster_monitor.get_last_check()?;
        continuity.covers_record(record).then(|| self.create_guarded_client(change_count))
    }

    /// Marks the metadata as outdated, and returns once the mark is stored.
    pub async fn mark_outdated(&self, evidence: String) -> Result<(), Error> {
        self.update_cluster_record(|record| record.mark_outdated(evidence.clone())).await.map(drop)
    }

    /// Makes the next check mark the metadata as outdated, unless it finds a new rebuild.
    pub fn report_rolled_back_record(&self, lost: &VolumeRecord) {
        let evidence =
            format!("it lost version {} of the record of volume {}", lost.version, lost.name);
        self.transport.regressions.report_evidence(evidence);
    }

    /// Returns the Unix time, or a higher value if that does not exceed every known `rebuilt_at_ms`.
    pub async fn compute_rebuild_time_ms(&self) -> Result<u64, Error> {
        let record = self.read_value::<ClusterRecord>(CLUSTER_KEY).await?;
        let previous_ms = record.map_or(0, |stored| stored.value.rebuilt_at_ms);
        let lost_ms = self.read_value::<u64>(LOST_REBUILD_KEY).await?.map_or(0, |it| it.value);
        Ok(get_unix_time_ms().max(previous_ms.max(lost_ms) + 1))
    }

    /// Returns a number that changes whenever an answer may have come from a restored etcd.
    pub fn get_change_count(&self) -> u64 {
        self.transport.terms.get_change_count()
    }

    /// Declares the metadata trustworthy, once the records have been rebuilt from the replicas.
    ///
    /// `change_count` precedes the first read of those records. The call fails if it has changed, since
    /// etcd may then hold records of another restore.
    pub async fn finish_rebuild(&self, change_count: u64) -> Result<(), Error> {
        let guarded = self.create_guarded_client(change_count);
        let mut current = self.read_value::<ClusterRecord>(CLUSTER_KEY).await?;
        loop {
            let revision = current.map_or(0, |stored| stored.revision);
            let record = self.build_trusted_record(self.compute_rebuild_time_ms().await?).await?;
            match guarded.swap_value(CLUSTER_KEY, revision, &record).await? {
                WriteOutcome::Written { .. } => return Ok(()),
                WriteOutcome::Conflict(latest) => current = latest,
            }
        }
    }

    /// Raises the value of `LOST_REBUILD_KEY` to `rebuilt_at_ms`.
    async fn report_lost_rebuild(&self, rebuilt_at_ms: u64) -> Result<(), Error> {
        let mut current = self.read_value::<u64>(LOST_REBUILD_KEY).await?;
        while current.as_ref().is_none_or(|stored| stored.value < rebuilt_at_ms) {
            let revision = current.map_or(0, |stored| stored.revision);
            match self.swap_value(LOST_REBUILD_KEY, revision, &rebuilt_at_ms).await {
                // Queries must keep working on a full etcd. Every later check repeats the report.
                Ok(WriteOutcome::Written { .. }) | Err(Error::NoSpace) => break,
                Ok(WriteOutcome::Conflict(latest)) => current = latest,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Returns a record whose history has no etcd restart, and so covers every volume record.
    async fn build_trusted_record(&self, rebuilt_at_ms: u64) -> Result<ClusterRecord, Error> {
        let (start, last) = self.read_log_position(rebuilt_at_ms).await?;
        let history = EtcdHistory::new(start, TermRange { first: Term::default(), last });
        Ok(ClusterRecord { rebuilt_at_ms, rollback: None, history: Some(history) })
    }

    async fn read_log_position(&self, rebuilt_at_ms: u64) -> Result<(LogPosition, Term), Error> {
        let status = self.transport.call(StatusRequest {}, Priority::Urgent).await?.response;
        let position =
            LogPosition { raft_index: status.raft_index, revision: self.get_revision().await? };
        Ok((position, Term { rebuilt_at_ms, raft_term: status.header.raft_term }))
    }

    /// Updates the record after each new connection, election and regression. It never returns.
    pub(crate) async fn report_observations(&self) {
        let mut terms = self.transport.terms.subscribe_to_changes();
        let mut regressions = self.transport.regressions.subscribe_to_regressions();
        loop {
            while self.update_cluster_record(|_| {}).await.is_err() {
                self.wait_for_renewal().await;
            }
            tokio::select! {
                _ = terms.changed() => {}
                _ = regressions.changed() => {}
            }
        }
    }

    /// Applies this process's observations and `change` to the record, and returns the result.
    pub(crate) async fn update_cluster_record(
        &self,
        change: impl Fn(&mut ClusterRecord),
    ) -> Result<Option<Stored<ClusterRecord>>, Error> {
        let monitor = &self.cluster_monitor;
        for _ in 0..MAX_UPDATE_ATTEMPTS {
            let change_count = self.transport.terms.get_change_count();
            let known_rebuild_ms = monitor.get_known_rebuild_ms();
            let current = self.read_value::<ClusterRecord>(CLUSTER_KEY).await?;
            if current.as_ref().map_or(0, |stored| stored.value.rebuilt_at_ms) < known_rebuild_ms {
                self.report_lost_rebuild(known_rebuild_ms).await?;
            }
            // Otherwise the record and the survey may come from different sides of a restore.
            if monitor.update_survey().await? != change_count {
                continue;
            }
            let Some(mut stored) = current else {
                monitor.store_continuity(change_count, None);
                return Ok(None);
            };
            let mut value = stored.value.clone();
            if value.history.is_none() {
                let (start, term) = self.read_log_position(value.rebuilt_at_ms).await?;
                value.history =
                    Some(EtcdHistory::new(start, TermRange { first: term, last: term }));
            }
            monitor.apply_observations(&mut value);
            change(&mut value);
            if value != stored.value {
                let revision = match self.swap_value(CLUSTER_KEY, stored.revision, &value).await {
                    Ok(WriteOutcome::Written { revision }) => revision,
                    Ok(WriteOutcome::Conflict(_)) => continue,
                    // Queries must keep working. Every later check derives the same value again.
                    Err(Error::NoSpace) => stored.revision,
                    Err(error) => return Err(error),
                };
                if let (None, Some(rollback)) = (&stored.value.rollback, &value.rollback) {
                    tracing::error!(error = %Error::Outdated(rollback.evidence.clone()));
                }
                stored = Stored { revision, value };
            }
            monitor.store_continuity(change_count, stored.value.get_continuity());
            return Ok(Some(stored));
        }
        Err(create_contention_error(CLUSTER_KEY))
    }
}
