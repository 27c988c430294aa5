//! The value of the cluster record, and the rules by which it changes.

use std::collections::BTreeSet;

use mirrorvol_core::{
    continuity::{Continuity, Term, TermHistory, TermRange},
    id::Name,
    witness::WitnessCheck,
};

use crate::etcd::{survey::MemberAnswer, terms::find_continuous_terms};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct ClusterRecord {
    /// The Unix time of the last rebuild, or 0. It increases with each rebuild.
    pub rebuilt_at_ms: u64,
    pub rollback: Option<Rollback>,
    /// `None` in format 1.
    pub history: Option<EtcdHistory>,
}

/// The first evidence that etcd lost committed writes.
#[derive(Clone, Debug, PartialEq)]
pub struct Rollback {
    pub evidence: String,
}

/// etcd's history since the cluster's initialization or last rebuild.
#[derive(Clone, Debug, PartialEq)]
pub struct EtcdHistory {
    pub(crate) start: LogPosition,
    pub(crate) terms: TermHistory,
    /// A random number, which changes with the start of the latest range in `terms`.
    pub(crate) etcd_restart_id: u64,
    /// Only a daemon of 0.2.0 reads it: the members that it lets dismiss the last etcd restart alone.
    pub(crate) etcd_restart_member_ids: Option<BTreeSet<u64>>,
    /// It and `waived_nodes` apply to the last etcd restart.
    pub(crate) witness_check: WitnessCheck,
    pub waived_nodes: BTreeSet<Name>,
    /// Format 4 had this in place of `WitnessCheck::Pending`.
    pub(crate) unchecked_etcd_restart_revision: Option<i64>,
    pub(crate) attestation: Attestation,
}

/// Unused. A daemon of format 2 requires the field, and reads this record during an upgrade.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Attestation {
    pub(crate) etcd_restart_revision: i64,
    pub(crate) racks: BTreeSet<Name>,
    pub(crate) has_all_nodes: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LogPosition {
    pub raft_index: i64,
    pub revision: i64,
}

impl LogPosition {
    /// Each revision takes an entry of the Raft log. `snapshot restore` keeps or raises the revision
    /// but starts a new log, which leaves too few entries.
    fn can_precede(self, later: Self) -> bool {
        later.revision <= self.revision
            || later.raft_index - self.raft_index >= later.revision - self.revision
    }
}

impl EtcdHistory {
    /// `start.revision` must have been read linearizably, and after `start.raft_index`.
    pub fn new(start: LogPosition, terms: TermRange) -> Self {
        Self {
            start,
            terms: TermHistory::new(terms),
            etcd_restart_id: 0,
            etcd_restart_member_ids: None,
            witness_check: WitnessCheck::Complete,
            waived_nodes: BTreeSet::new(),
            unchecked_etcd_restart_revision: None,
            attestation: Attestation::default(),
        }
    }

    pub fn get_witness_check(&self) -> WitnessCheck {
        self.unchecked_etcd_restart_revision.map_or(self.witness_check, |_| WitnessCheck::Pending)
    }

    pub fn set_witness_check(&mut self, check: WitnessCheck) {
        (self.witness_check, self.unchecked_etcd_restart_revision) = (check, None);
    }
}

impl ClusterRecord {
    pub fn mark_outdated(&mut self, evidence: String) {
        self.rollback.get_or_insert(Rollback { evidence });
    }

    /// Returns `None` if the metadata is outdated.
    pub fn get_continuity(&self) -> Option<Continuity> {
        let history = self.history.as_ref().filter(|_| self.rollback.is_none())?;
        Some(Continuity {
            terms: history.terms.get_latest(),
            etcd_restart_id: history.etcd_restart_id,
            witness_check: history.get_witness_check(),
        })
    }

    /// Extends the history by the terms of `answers`, or marks the record if a member's log was replaced.
    /// A single running member proves nothing, since it may have missed writes that a restored one lost.
    /// `etcd_restart_id` applies if the last etcd restart changes.
    pub fn apply_survey(
        &mut self,
        answers: &[MemberAnswer],
        member_count: usize,
        etcd_restart_id: u64,
    ) {
        let Self { rebuilt_at_ms, rollback: None, history: Some(history), .. } = self else {
            return;
        };
        for MemberAnswer { status, .. } in answers {
            let (raft_index, revision) = (status.raft_index, status.header.revision);
            if !history.start.can_precede(LogPosition { raft_index, revision }) {
                return self.mark_outdated(format!(
                    "its Raft log was replaced: it has {raft_index} entries at revision {revision}"
                ));
            }
        }
        let build_term = |&raft_term: &u64| Term { rebuilt_at_ms: *rebuilt_at_ms, raft_term };
        let previous_first = history.terms.get_latest().first;
        let connections = Vec::from_iter(answers.iter().map(|answer| answer.terms.clone()));
        for connection in &connections {
            let terms = find_continuous_terms(&connections, member_count, *connection.end());
            let (first, last) = (build_term(terms.start()), build_term(terms.end()));
            history.terms.add_range(TermRange { first, last });
        }
        if history.terms.get_latest().first != previous_first {
            (history.etcd_restart_id, history.attestation) =
                (etcd_restart_id, Attestation::default());
            history.etcd_restart_member_ids = Some(BTreeSet::new());
        }
        if history.terms.get_latest().first > previous_first {
            history.set_witness_check(WitnessCheck::Pending);
            history.waived_nodes.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::RangeInclusive;

    use super::*;
    use crate::etcd::messages::StatusResponse;

    /// Returns the first term after the last etcd restart, once a history up to term 2 has the
    /// `surveys` of three members.
    fn find_etcd_restart_term(surveys: &[&[(usize, RangeInclusive<u64>)]]) -> u64 {
        let terms =
            TermRange { last: Term { rebuilt_at_ms: 0, raft_term: 2 }, ..Default::default() };
        let history = Some(EtcdHistory::new(LogPosition { raft_index: 0, revision: 0 }, terms));
        let mut record = ClusterRecord { history, ..Default::default() };
        for survey in surveys {
            let answers = survey.iter().cloned().map(|(member_index, terms)| {
                let mut status = StatusResponse::default();
                status.header.member_id = member_index as u64;
                MemberAnswer { member_index, status, terms }
            });
            record.apply_survey(&Vec::from_iter(answers), 3, 1);
        }
        record.get_continuity().unwrap().terms.first.raft_term
    }

    #[test]
    fn member_outside_a_restarted_quorum_never_dismisses_its_etcd_restart() {
        let later_survey = &[(1, 3..=4), (2, 2..=4)];
        assert_eq!(
            find_etcd_restart_term(&[&[(0, 3..=3), (1, 3..=3)], &[(2, 2..=3)], later_survey]),
            3
        );
        let full_survey = &[(0, 3..=3), (1, 3..=3), (2, 2..=3)];
        assert_eq!(find_etcd_restart_term(&[full_survey, later_survey]), 3);
        assert_eq!(
            find_etcd_restart_term(&[full_survey, &[(2, 4..=4)], later_survey, later_survey]),
            3
        );
    }

    #[test]
    fn surviving_members_dismiss_the_etcd_restart_that_a_new_process_has_recorded() {
        let new_survey = &[(0, 3..=3), (1, 3..=3)];
        assert_eq!(find_etcd_restart_term(&[new_survey, &[(0, 2..=3), (1, 2..=3)]]), 0);
        let other_survey = &[(0, 3..=3), (2, 3..=3)];
        assert_eq!(
            find_etcd_restart_term(&[new_survey, other_survey, &[(1, 2..=3), (2, 2..=3)]]),
            0
        );
    }

    /// Member 0 may be restored, and member 2 may have missed the writes that 0 and 1 committed.
    #[test]
    fn restart_of_one_member_while_another_is_down_is_an_etcd_restart() {
        let survey = &[(0, 3..=3), (2, 2..=3)];
        assert_eq!(find_etcd_restart_term(&[survey]), 3);
        assert_eq!(find_etcd_restart_term(&[survey, &[(2, 2..=3)]]), 3);
    }

    #[test]
    fn only_a_replaced_log_has_fewer_entries_than_revisions() {
        let start = LogPosition { raft_index: 110, revision: 100 };
        let can_precede =
            |raft_index, revision| start.can_precede(LogPosition { raft_index, revision });
        assert!(can_precede(210, 200) && can_precede(900, 200));
        assert!(can_precede(95, 90), "a member may lag");
        assert!(!can_precede(9, 200), "a restored snapshot");
        assert!(!can_precede(5000, 1_000_000), "a bumped revision, and later activity");
    }
}
