//! What this process has seen of etcd, between two reads of the cluster record.

use std::{sync::Arc, time::Duration};

use mirrorvol_core::continuity::Continuity;
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

use super::record::ClusterRecord;
use crate::{
    Error,
    etcd::{
        survey::{MemberAnswer, survey_members},
        terms::find_continuous_terms,
        transport::{CALL_TIMEOUT, Transport},
    },
};

/// How long a survey waits for further members. A takeover may be waiting for it.
const SURVEY_GRACE_PERIOD: Duration = Duration::from_millis(100);
/// How long a survey is repeated for a member that has outlasted an election, but refuses until
/// it knows the new leader. Without it, the election would count as an etcd restart until a later survey.
const SURVIVOR_TIMEOUT: Duration = Duration::from_secs(1);
const SURVIVOR_RETRY_DELAY: Duration = Duration::from_millis(20);
/// Applies while a member that has not answered may show that the last etcd restart was none.
const SURVEY_RETRY_DELAY: Duration = Duration::from_secs(1);

pub struct ClusterMonitor {
    transport: Arc<Transport>,
    state: Mutex<MonitorState>,
    /// Makes concurrent checks share one survey.
    survey_lock: tokio::sync::Mutex<()>,
    /// From the last read of the record.
    pub continuity: watch::Sender<Option<Continuity>>,
    /// When this process may list the witness counters again.
    pub next_listing_time: tokio::sync::Mutex<Instant>,
}

struct MonitorState {
    regressions: watch::Receiver<Option<String>>,
    /// The highest `rebuilt_at_ms` that this process has read, in etcd or in its witness file.
    known_rebuild_ms: u64,
    unreported_evidence: Option<String>,
    answers: Vec<MemberAnswer>,
    /// For an etcd restart that `answers` show. A full etcd stores none, and each check must derive
    /// the same.
    etcd_restart_id: u64,
    /// When the survey is due again although no connection or term has changed.
    retry_time: Option<Instant>,
    /// The `TermTracker`'s change counts for which `answers` and `continuity` are valid.
    surveyed_count: Option<u64>,
    checked_count: Option<u64>,
}

impl ClusterMonitor {
    pub fn new(transport: Arc<Transport>) -> Self {
        let state = Mutex::new(MonitorState {
            regressions: transport.regressions.subscribe_to_regressions(),
            known_rebuild_ms: 0,
            unreported_evidence: None,
            answers: Vec::new(),
            etcd_restart_id: 0,
            retry_time: None,
            surveyed_count: None,
            checked_count: None,
        });
        Self {
            transport,
            state,
            survey_lock: Default::default(),
            continuity: Default::default(),
            next_listing_time: Instant::now().into(),
        }
    }

    /// Surveys the members unless no connection or term has changed. Returns the change count.
    pub async fn update_survey(&self) -> Result<u64, Error> {
        let _guard = timeout(CALL_TIMEOUT, self.survey_lock.lock()).await;
        let change_count = self.transport.terms.get_change_count();
        let is_retry_due = self.state.lock().retry_time.is_some_and(|it| it <= Instant::now());
        if is_retry_due || self.state.lock().surveyed_count != Some(change_count) {
            let deadline = Instant::now() + SURVIVOR_TIMEOUT;
            let are_sufficient = |answers: &[MemberAnswer]| !self.lacks_survivor(answers);
            let run_survey =
                || survey_members(&self.transport, SURVEY_GRACE_PERIOD, are_sufficient);
            let mut answers = run_survey().await?;
            while self.lacks_survivor(&answers) && Instant::now() < deadline {
                sleep(SURVIVOR_RETRY_DELAY).await;
                answers = run_survey().await?;
            }
            self.extend_connections(&answers, change_count);
            let mut state = self.state.lock();
            if state.surveyed_count != Some(change_count) {
                state.etcd_restart_id = fastrand::u64(..);
            }
            state.retry_time = None;
            (state.answers, state.surveyed_count) = (answers, Some(change_count));
        }
        Ok(change_count)
    }

    /// Returns whether the open connections could show that the last term continues an earlier one,
    /// and `answers` do not.
    fn lacks_survivor(&self, answers: &[MemberAnswer]) -> bool {
        let member_count = self.transport.iter_endpoints().len();
        let answered = Vec::from_iter(answers.iter().map(|answer| answer.terms.clone()));
        let last_term = answered.iter().map(|terms| *terms.end()).max().unwrap_or_default();
        let open = (0..member_count).filter_map(|index| {
            self.transport.get_connection_number(index)?;
            Some(self.transport.terms.get_first_term(index)?..=last_term)
        });
        let is_continued = |connections: &[_]| {
            *find_continuous_terms(connections, member_count, last_term).start() < last_term
        };
        !is_continued(&answered) && is_continued(&Vec::from_iter(open))
    }

    /// A full etcd stores no terms, so the connections keep them through a rolling restart.
    fn extend_connections(&self, answers: &[MemberAnswer], change_count: u64) {
        let (tracker, member_count) =
            (&self.transport.terms, self.transport.iter_endpoints().len());
        let connections = Vec::from_iter(answers.iter().map(|answer| answer.terms.clone()));
        for answer in answers {
            let terms = find_continuous_terms(&connections, member_count, *answer.terms.end());
            let is_current = || tracker.get_change_count() == change_count;
            tracker.extend_connection(answer.member_index, *terms.start(), is_current);
        }
    }

    pub fn get_known_rebuild_ms(&self) -> u64 {
        self.state.lock().known_rebuild_ms
    }

    pub fn record_rebuild(&self, rebuilt_at_ms: u64) {
        let mut state = self.state.lock();
        state.known_rebuild_ms = state.known_rebuild_ms.max(rebuilt_at_ms);
    }

    /// Adds the last survey and any unreported evidence of lost writes to `record`.
    pub fn apply_observations(&self, record: &mut ClusterRecord) {
        let state = &mut *self.state.lock();
        if state.regressions.has_changed().unwrap_or(false) {
            state.unreported_evidence = state.regressions.borrow_and_update().clone();
        }
        // A rebuild that this process has not seen yet has already dealt with the regression.
        if record.rollback.is_some() || record.rebuilt_at_ms > state.known_rebuild_ms {
            state.unreported_evidence = None;
        }
        state.known_rebuild_ms = state.known_rebuild_ms.max(record.rebuilt_at_ms);
        if let Some(evidence) = &state.unreported_evidence {
            record.mark_outdated(evidence.clone());
        }
        record.apply_survey(
            &state.answers,
            self.transport.iter_endpoints().len(),
            state.etcd_restart_id,
        );
        let etcd_restart_term = record.get_continuity().map_or(0, |it| it.terms.first.raft_term);
        let may_dismiss_etcd_restart = (0..self.transport.iter_endpoints().len()).any(|index| {
            self.transport.get_connection_number(index).is_some()
                && self
                    .transport
                    .terms
                    .get_first_term(index)
                    .is_some_and(|it| it < etcd_restart_term)
                && state
                    .answers
                    .iter()
                    .all(|it| it.member_index != index || *it.terms.end() < etcd_restart_term)
        });
        let retry_time = state.retry_time.unwrap_or(Instant::now() + SURVEY_RETRY_DELAY);
        state.retry_time = may_dismiss_etcd_restart.then_some(retry_time);
    }

    pub fn store_continuity(&self, change_count: u64, continuity: Option<Continuity>) {
        let mut state = self.state.lock();
        state.checked_count = Some(change_count);
        self.continuity
            .send_if_modified(|known| std::mem::replace(known, continuity) != continuity);
    }

    /// Returns `None` if etcd may have been restored since the last read of the record.
    pub fn get_continuity(&self) -> Option<Continuity> {
        self.get_last_check().map(|(_, continuity)| continuity)
    }

    /// Like `get_continuity`, with the `TermTracker`'s change count for which it is valid.
    pub fn get_last_check(&self) -> Option<(u64, Continuity)> {
        let state = self.state.lock();
        let change_count = self.transport.terms.get_change_count();
        state.checked_count.filter(|&count| count == change_count).zip(*self.continuity.borrow())
    }
}
