//! When an answer of the metadata store may decide anything.
//!
//! The store's log is trusted, between restores. Its other paths are not: a deposed leader can
//! answer a read with old data, and a watch can lose or repeat events.

mod record_checks;
mod watch_audit;

pub use self::{
    record_checks::{
        AnswerRequirement, SwapPreparation, filter_watch_event, list_answer_requirements,
        may_send_swap, select_swap_preparation, shows_rollback,
    },
    watch_audit::{AUDIT_INTERVAL, LostEvent, WatchAudit},
};

/// How the store orders a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadPath {
    /// The read is an entry of the Raft log, so it follows every write that was acknowledged before it.
    Log,
    /// The leader confirms its term with a heartbeat. The answer shows one revision, which may be old.
    ReadIndex,
}

/// The path of every read on which a decision is based (journal/stale-etcd-reads.md).
pub const DECISION_READ_PATH: ReadPath = ReadPath::Log;
