//! The checks that a run can fail.

use std::{
    fmt,
    panic::{AssertUnwindSafe, catch_unwind},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Check {
    /// P1: an intact member, or a committed generation, lacks an acknowledged write.
    LostWrite,
    /// P1: a restart lost state that the node had reported as durable.
    LostDurableState,
    /// P1: a resync or the controller removed a valid copy of a block that the members lack.
    LastCopyRemoved,
    /// P1: a block is unreadable although a copy of it can be proven valid.
    UnrecoveredBlock,
    /// P2: the reads and writes of a sector are not linearizable.
    StaleRead,
    /// A write of at most `MAX_ATOMIC_WRITE_BYTES` has taken effect in part.
    TornWrite,
    /// P3: a replica that is not current was chosen for a read or as a resync source.
    StaleReplicaUsed,
    /// P4: a diverged history was overwritten without an operator's choice.
    SilentDiscard,
    /// P5: replicas at one position differ, or a replica is wrongly reported in sync.
    ContentMismatch,
    /// A snapshot has wrong content, is lost, returns after its deletion, or keeps its space.
    WrongSnapshot,
    /// A revert or an import was seen half done, or has ended with other content than it reports.
    WrongRevert,
    /// A client reached a volume that it had lost, or a second volume through one name.
    ForeignAccess,
    /// A node logged a write for which its checkpoint finds no space.
    MissingSpace,
    /// A generation became the head before all its members had prepared it.
    UnpreparedCommit,
    /// A replica was quarantined although no promotion was forced.
    FalseQuarantine,
    /// The audit found a difference in a clean region although no file was damaged.
    BitmapAudit,
    /// A request or an owner failed in a way that the injected faults do not explain.
    UnexpectedError,
    /// One faulty node stopped the service of a volume whose other replicas suffice.
    Unavailable,
    /// The volume did not recover after the faults stopped.
    NoConvergence,
    /// An assertion failed.
    Panic,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Violation {
    pub check: Check,
    pub detail: String,
    /// The format string of `detail`. A panic has none.
    pub template: Option<&'static str>,
}

impl Violation {
    /// Returns the check and its message without the varying values, to group the failures of
    /// many seeds.
    pub fn get_signature(&self) -> String {
        let text = self.template.or(self.detail.lines().next()).unwrap_or_default();
        let is_value = |word: &str| word.contains(|it: char| it == '{' || it.is_ascii_digit());
        let words = text.split_whitespace().map(|word| if is_value(word) { "_" } else { word });
        format!("{:?}: {}", self.check, Vec::from_iter(words).join(" "))
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:?}: {}", self.check, self.detail)
    }
}

pub type CheckResult<T = ()> = Result<T, Violation>;

/// Reports a panic in `run` as a violation.
pub fn catch_panic<T>(run: impl FnOnce() -> CheckResult<T>) -> CheckResult<T> {
    catch_unwind(AssertUnwindSafe(run)).unwrap_or_else(|payload| {
        let text = payload.downcast_ref::<String>().map(String::as_str);
        let detail = text.or(payload.downcast_ref().copied()).unwrap_or_default().into();
        Err(Violation { check: Check::Panic, detail, template: None })
    })
}

/// Returns a `Violation` of `$check` from the enclosing function.
macro_rules! fail {
    ($check:ident, $template:literal $($arguments:tt)*) => {
        return Err($crate::violation::Violation {
            check: $crate::violation::Check::$check,
            detail: format!($template $($arguments)*),
            template: Some($template),
        })
    };
}

/// Fails `$check` unless `$condition` holds.
macro_rules! ensure {
    ($condition:expr, $check:ident, $($detail:tt)*) => {
        if !$condition {
            $crate::violation::fail!($check, $($detail)*);
        }
    };
}

pub(crate) use {ensure, fail};
