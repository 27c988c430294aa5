//! Detects a decrease of etcd's revision, which shows that it lost committed writes.
//!
//! Only an answer from etcd's log is evidence. Any other may come from a member that lags.

use parking_lot::Mutex;
use tokio::sync::watch;

/// What this process has seen of etcd at one instant.
#[derive(Clone, Copy, Default)]
pub struct Baseline {
    /// etcd reports only committed revisions, so no later linearizable answer has a lower one.
    highest_revision: i64,
    regression_count: u64,
}

impl Baseline {
    pub fn is_later_than(self, revision: i64) -> bool {
        revision < self.highest_revision
    }
}

#[derive(Default)]
pub struct RegressionDetector {
    baseline: Mutex<Baseline>,
    /// Describes the latest regression.
    evidence: watch::Sender<Option<String>>,
}

impl RegressionDetector {
    pub fn get_baseline(&self) -> Baseline {
        *self.baseline.lock()
    }

    pub fn subscribe_to_regressions(&self) -> watch::Receiver<Option<String>> {
        self.evidence.subscribe()
    }

    /// Reports a lost write that the revision does not show.
    pub fn report_evidence(&self, evidence: String) {
        self.evidence.send_replace(Some(evidence));
    }

    /// Records the `revision` in the answer to a call that began at `start`.
    pub fn record_revision(&self, start: Baseline, revision: i64, is_linearizable: bool) {
        let mut baseline = self.baseline.lock();
        // A second report of one regression could arrive after the rebuild, and would undo it.
        if baseline.regression_count != start.regression_count {
            return;
        }
        if is_linearizable && start.is_later_than(revision) {
            let text = format!("its revision fell from {} to {revision}", start.highest_revision);
            self.evidence.send_replace(Some(text));
            *baseline = Baseline {
                highest_revision: revision,
                regression_count: start.regression_count + 1,
            };
        } else {
            baseline.highest_revision = baseline.highest_revision.max(revision);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn calls_that_began_before_a_regression_do_not_report_it_again() {
        let detector = RegressionDetector::default();
        let mut evidence = detector.subscribe_to_regressions();
        let mut is_reported = |start, revision, is_linearizable| {
            detector.record_revision(start, revision, is_linearizable);
            evidence.borrow_and_update().has_changed()
        };
        assert!(!is_reported(detector.get_baseline(), 100, true));
        let before_loss = detector.get_baseline();
        assert!(!is_reported(before_loss, 90, false), "a member may lag");
        assert!(is_reported(before_loss, 5, true));

        assert!(!is_reported(before_loss, 6, true), "a repeated call");
        assert!(!is_reported(before_loss, 101, true), "a delayed answer from before the loss");
        assert!(!is_reported(detector.get_baseline(), 7, true));
        assert!(is_reported(detector.get_baseline(), 1, true), "a second loss");
    }
}
