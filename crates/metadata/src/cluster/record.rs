//! The value of the cluster record, and the rules by which it changes.

use std::collections::BTreeSet;

use mirrorvol_core::{
    continuity::{Continuity, Term, TermHistory, TermRange},
    id::Name,
};
use serde::{Deserialize, Serialize};

use crate::etcd::survey::MemberAnswer;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClusterRecord {
    /// The Unix time of the last rebuild, or 0. It increases with each rebuild.
    pub rebuilt_at_ms: u64,
    pub rollback: Option<Rollback>,
    /// `None` in format 1.
    #[serde(default)]
    pub history: Option<EtcdHistory>,
}

/// The first evidence that etcd lost committed writes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rollback {
    pub evidence: String,
}

/// etcd's history since the cluster's initialization or last rebuild.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EtcdHistory {
    start: LogPosition,
    terms: TermHistory,
    /// A random number, which changes with the start of the latest range in `terms`.
    #[serde(default)]
    gap_id: u64,
    /// `Some` from a gap until every node has advanced its witness counter after this revision.
    #[serde(default)]
    pub unchecked_gap_revision: Option<i64>,
    #[serde(default)]
    attestation: Attestation,
}

/// Unused. A daemon of format 2 requires the field, and reads this record during an upgrade.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Attestation {
    gap_revision: i64,
    racks: BTreeSet<Name>,
    has_all_nodes: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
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
            gap_id: 0,
            unchecked_gap_revision: None,
            attestation: Attestation::default(),
        }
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
            gap_id: history.gap_id,
            has_unchecked_nodes: history.unchecked_gap_revision.is_some(),
        })
    }

    /// Extends the history by the member's terms, or marks the record if its log was replaced.
    pub fn apply_answer(&mut self, MemberAnswer { status, terms, .. }: &MemberAnswer) {
        let Self { rebuilt_at_ms, rollback: None, history: Some(history), .. } = self else {
            return;
        };
        let position =
            LogPosition { raft_index: status.raft_index, revision: status.header.revision };
        if !history.start.can_precede(position) {
            let LogPosition { raft_index, revision } = position;
            return self.mark_outdated(format!(
                "its Raft log was replaced: it has {raft_index} entries at revision {revision}"
            ));
        }
        let build_term = |&raft_term| Term { rebuilt_at_ms: *rebuilt_at_ms, raft_term };
        let previous = history.terms.get_latest();
        history.terms.add_range(TermRange {
            first: build_term(terms.start()),
            last: build_term(terms.end()),
        });
        if history.terms.get_latest().first != previous.first {
            (history.gap_id, history.attestation) = (fastrand::u64(..), Attestation::default());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
