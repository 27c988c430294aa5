//! The parent of a clone: its content comes from the oracle, after a delay or not at all.
//!
//! The workloads with snapshots check that a reader returns a snapshot's content or an error, whatever
//! happens to its volume. So delays and errors stand for a degraded, diverged or damaged parent.

use std::{collections::BTreeMap, time::Duration};

use mirrorvol_core::clones::{ParentError, ParentPriority, ParentQuery, ParentReply};

use super::{Simulation, Step};
use crate::{
    cluster::{ParentCall, Process},
    violation::CheckResult,
};

#[derive(Clone, Debug, Default)]
pub struct ParentBehavior {
    pub max_guest_delay: Duration,
    /// A long delay stretches the copy over many faults.
    pub max_copy_delay: Duration,
    pub error_percent: u8,
    /// Reads of it fail with `ParentError::Corrupt`.
    pub corrupt_block: Option<u64>,
}

#[derive(Default)]
pub struct ParentDriver {
    pub behavior: ParentBehavior,
    call_count: u64,
    calls: BTreeMap<u64, ParentCall>,
}

impl Simulation {
    pub(super) fn schedule_parent_replies(&mut self) {
        for call in std::mem::take(&mut self.cluster.parent_calls) {
            let max_delay = match call.query {
                ParentQuery::Read(_, ParentPriority::Copy) => self.parent.behavior.max_copy_delay,
                _ => self.parent.behavior.max_guest_delay,
            };
            let delay = Duration::from_micros(self.rng.u64(..=max_delay.as_micros() as u64));
            self.parent.call_count += 1;
            let step = Step::AnswerParentCall(call.host, self.parent.call_count);
            self.schedule_step(self.cluster.now + delay, step);
            self.parent.calls.insert(self.parent.call_count, call);
        }
    }

    pub(super) fn answer_parent_call(&mut self, number: u64) -> CheckResult {
        let Some(call) = self.parent.calls.remove(&number) else { return Ok(()) };
        let ParentBehavior { error_percent, corrupt_block, .. } = self.parent.behavior;
        let oracle = self.cluster.get_oracle_mut(self.cluster.get_host_volume(call.host));
        let result = match call.query.clone() {
            _ if self.rng.u8(..100) < error_percent => {
                Err(ParentError::Unavailable("a fault".into()))
            }
            ParentQuery::Read(extent, _) => match corrupt_block {
                Some(block) if extent.to_range().contains(&block) => Err(ParentError::Corrupt),
                _ => Ok(ParentReply::Data(oracle.read_parent(extent))),
            },
            ParentQuery::FindData(blocks) => {
                let mut found = oracle.find_parent_data(blocks.clone());
                let hole = self.rng.u64(blocks);
                found.insert_range(hole..hole + 1);
                Ok(ParentReply::Blocks(found))
            }
        };
        if result.is_err() {
            oracle.record_parent_failure();
        }
        if let (Err(ParentError::Corrupt), Some(block)) = (&result, corrupt_block) {
            oracle.record_lost_parent_block(block);
        }
        self.coverage.count_state(match (&call.query, &result) {
            (_, Err(_)) => "clone: parent failed",
            (ParentQuery::Read(_, ParentPriority::Foreground), _) => {
                "clone: parent read for a guest"
            }
            (ParentQuery::Read(..), _) => "clone: parent read for the copy",
            (ParentQuery::FindData(_), _) => "clone: parent scanned",
        });
        let line = format_args!("{call:?} is answered, is_ok={}", result.is_ok());
        self.trace.record_line(self.cluster.now, line);
        self.cluster.answer_parent_call(&call, result);
        self.request_flush(Process::Host(call.host))
    }
}
