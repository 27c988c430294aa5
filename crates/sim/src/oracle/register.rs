//! The client-visible history of one sector, checked for linearizability as it grows.
//!
//! Each write and the reads of its value form a group. The history is linearizable unless two
//! groups each have an operation that finished before one of the other group started.

use crate::content::Stamp;

/// A logical time. It advances at each client event and each commit.
pub type Instant = u32;
const NEVER: Instant = Instant::MAX;

#[derive(Clone, Debug, Hash)]
struct Version {
    write: Stamp,
    value: Stamp,
    write_start: Instant,
    /// The maximum over the write and the reads that returned its value.
    latest_start: Instant,
    /// The write has taken effect by then, or never will.
    earliest_finish: Instant,
    /// When the client stopped waiting. The write must precede every write that starts later.
    abandoned_at: Instant,
    is_acknowledged: bool,
    /// When a read that followed `abandoned_at` had returned another write.
    passed_at: Instant,
    /// The exemption has dropped it, and evidence of its acknowledgement may bring it back.
    may_return: bool,
}

impl Version {
    fn precedes(&self, other: &Self) -> bool {
        self.earliest_finish < other.latest_start
            || (self.abandoned_at < other.write_start && other.is_acknowledged)
    }
}

#[derive(Clone, Debug, Hash)]
pub struct Register {
    versions: Vec<Version>,
}

impl Register {
    pub fn new(value: Stamp) -> Self {
        let mut register = Self { versions: Vec::new() };
        register.start_write(Stamp::ZERO, value, 0);
        register.versions[0].earliest_finish = 0;
        register
    }

    pub fn start_write(&mut self, write: Stamp, value: Stamp, now: Instant) {
        self.versions.push(Version {
            write,
            value,
            write_start: now,
            latest_start: now,
            earliest_finish: NEVER,
            abandoned_at: NEVER,
            is_acknowledged: false,
            passed_at: NEVER,
            may_return: false,
        });
    }

    /// For a write that began at `start`, and that several replicas show from `now` on.
    pub fn start_write_once(&mut self, write: Stamp, value: Stamp, start: Instant, now: Instant) {
        if self.versions.iter().all(|version| (version.write, version.value) != (write, value)) {
            self.start_write(write, value, now);
            self.versions.last_mut().expect("a version was just added").write_start = start;
        }
    }

    /// Makes `value` the only acknowledged one. The unfinished writes, and those of `later_values`,
    /// may still take effect.
    pub fn reset_value(
        &mut self,
        value: Stamp,
        later_values: impl Iterator<Item = Stamp>,
        now: Instant,
    ) {
        let versions = std::mem::replace(self, Self::new(value)).versions.into_iter();
        self.versions.extend(versions.filter(|version| {
            version.earliest_finish == NEVER && (version.value != value || value == Stamp::ZERO)
        }));
        for later_value in later_values.filter(|&it| it != value && it != Stamp::UNREADABLE) {
            // `Stamp::ZERO` identifies the first version.
            let write = if later_value == Stamp::ZERO { Stamp::INVALID } else { later_value };
            if self.versions.iter().all(|version| version.write != write) {
                self.start_write(write, later_value, now);
                self.abandon_write(write, now);
            }
        }
        self.versions.iter_mut().for_each(|version| version.may_return = true);
    }

    pub fn abandon_write(&mut self, write: Stamp, now: Instant) {
        if let Some(version) = self.versions.iter_mut().rfind(|version| version.write == write) {
            version.abandoned_at = now;
        }
    }

    pub fn acknowledge_write(&mut self, write: Stamp, start: Instant, now: Instant) {
        for version in &mut self.versions {
            version.is_acknowledged |= version.write == write;
            if version.write == write || version.abandoned_at < start {
                version.earliest_finish = version.earliest_finish.min(now);
            }
        }
    }

    /// Yields the versions that a read which starts at `start` and returns `value` can have seen.
    fn find_candidates(&self, value: Stamp, start: Instant) -> impl Iterator<Item = usize> {
        (0..self.versions.len()).rev().filter(move |&index| {
            let version = &self.versions[index];
            version.value.matches(value)
                && !self.versions.iter().rev().any(|other| {
                    other.write != version.write
                        && (other.earliest_finish < start || other.precedes(version))
                        && version.precedes(other)
                })
        })
    }

    /// Returns whether an acknowledged or committed write has replaced `value`.
    pub fn is_stale(&self, value: Stamp) -> bool {
        self.find_candidates(value, NEVER - 1).next().is_none()
    }

    /// Returns the write that a read of `value` at `start` has seen, if only one is possible.
    pub fn identify_write(&self, value: Stamp, start: Instant) -> Option<Stamp> {
        let mut candidates = self.find_candidates(value, start);
        let write = self.versions[candidates.next()?].write;
        candidates.next().is_none().then_some(write)
    }

    /// Records that a client's read between `start` and `now` has returned `write`. Returns false if that
    /// is an abandoned write which an earlier read has not returned.
    pub fn check_read_order(&mut self, write: Stamp, start: Instant, now: Instant) -> bool {
        for other in self.versions.iter_mut().filter(|it| it.write != write) {
            if other.abandoned_at < start {
                other.passed_at = other.passed_at.min(now);
            }
        }
        self.versions.iter().any(|it| it.write == write && (it.may_return || start < it.passed_at))
    }

    /// Yields the writes that started after `write` had taken effect.
    pub fn list_later_writes(&self, write: Stamp) -> impl Iterator<Item = Stamp> {
        let versions = self.versions.iter().filter(|version| version.write == write);
        let finish = versions.map(|version| version.earliest_finish).max().unwrap_or(NEVER);
        let later = self.versions.iter().filter(move |version| finish < version.write_start);
        later.map(|version| version.write)
    }

    /// Records an observation of `value` between `start` and `now`. Returns whether it is valid.
    pub fn observe_value(&mut self, value: Stamp, start: Instant, now: Instant) -> bool {
        let candidates: Vec<_> = self.find_candidates(value, start).take(2).collect();
        // Zeros do not identify their write. An ambiguous observation constrains nothing.
        if let [index] = candidates[..] {
            let version = &mut self.versions[index];
            version.latest_start = version.latest_start.max(start);
            version.earliest_finish = version.earliest_finish.min(now);
        }
        !candidates.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: Stamp = Stamp(1);
    const SECOND: Stamp = Stamp(2);

    fn create_register_with_pending_write() -> Register {
        let mut register = Register::new(Stamp::ZERO);
        register.start_write(FIRST, FIRST, 1);
        register
    }

    #[test]
    fn read_after_acknowledgement_must_return_the_write() {
        let mut register = create_register_with_pending_write();
        register.acknowledge_write(FIRST, 1, 3);
        assert!(register.observe_value(Stamp::ZERO, 2, 4), "the read was concurrent");
        assert!(!register.observe_value(Stamp::ZERO, 5, 6));
        assert!(!register.observe_value(SECOND, 5, 6), "nobody wrote this value");
        assert!(register.observe_value(FIRST, 5, 6));
    }

    #[test]
    fn unacknowledged_write_that_was_read_is_permanent() {
        let mut register = create_register_with_pending_write();
        assert!(!register.is_stale(Stamp::ZERO));
        assert!(register.observe_value(FIRST, 2, 3));
        assert!(register.is_stale(Stamp::ZERO));
        assert!(!register.observe_value(Stamp::ZERO, 4, 5));
    }

    #[test]
    fn reset_allows_the_adopted_value_and_later_ones_until_the_next_write() {
        let (third, fourth) = (Stamp(3), Stamp(4));
        let mut register = Register::new(Stamp::ZERO);
        for (write, start) in [(FIRST, 1), (SECOND, 3), (third, 5)] {
            register.start_write(write, write, start);
            register.acknowledge_write(write, start, start + 1);
        }
        register.reset_value(SECOND, [SECOND, third].into_iter(), 7);
        assert_eq!([FIRST, SECOND, third].map(|it| register.is_stale(it)), [true, false, false]);
        register.start_write(fourth, fourth, 8);
        register.acknowledge_write(fourth, 8, 9);
        assert_eq!([SECOND, third, fourth].map(|it| register.is_stale(it)), [true, true, false]);
    }

    #[test]
    fn abandoned_write_may_follow_only_a_revert_that_began_before_its_abandonment() {
        let is_stale_after_revert = |revert_start| {
            let mut register = create_register_with_pending_write();
            register.abandon_write(FIRST, 3);
            register.start_write_once(SECOND, SECOND, revert_start, 5);
            register.acknowledge_write(SECOND, 0, 6);
            register.is_stale(FIRST)
        };
        assert_eq!([2, 4].map(is_stale_after_revert), [false, true]);
    }

    #[test]
    fn abandoned_write_must_not_replace_a_later_write() {
        let mut register = create_register_with_pending_write();
        register.abandon_write(FIRST, 2);
        register.start_write(SECOND, SECOND, 3);
        register.acknowledge_write(SECOND, 3, 4);
        assert!(register.is_stale(FIRST));
        assert!(register.observe_value(SECOND, 5, 6));
        assert!(!register.observe_value(FIRST, 7, 8));
    }
}
