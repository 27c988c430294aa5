//! The client-visible history of one sector, checked for linearizability as it grows.
//!
//! Each write and the reads of its value form a group. The history is linearizable unless two
//! groups each have an operation that finished before one of the other group started.
//!
//! A read-only volume may expose an unacknowledged write of an earlier owner, and drop it at the next
//! takeover. So a read of such a write constrains only later reads through the same owner.

use crate::content::Stamp;

/// A logical time. It advances at each client event and each commit.
pub type Instant = u32;
const NEVER: Instant = Instant::MAX;

#[derive(Clone, Debug, Hash)]
struct Version {
    write: Stamp,
    value: Stamp,
    /// The epoch of the owner that received the write.
    epoch: u64,
    latest_start: Instant,
    /// The write has taken effect by then, or never will.
    earliest_finish: Instant,
    /// When the client stopped waiting. The write must precede every write that starts later.
    abandoned_at: Instant,
    /// The epoch of the last owner that returned this value, and when it first did.
    exposure: Option<(u64, Instant)>,
}

impl Version {
    fn get_finish(&self, epoch: Option<u64>) -> Instant {
        match self.exposure {
            Some((exposing_epoch, time)) if Some(exposing_epoch) == epoch => {
                self.earliest_finish.min(time)
            }
            _ => self.earliest_finish,
        }
    }
}

/// Who observes a value.
#[derive(Clone, Copy)]
pub struct Observer {
    /// The epoch of the owner that serves the read, or `None` for the start of a generation.
    pub epoch: Option<u64>,
    /// No takeover may drop the value.
    pub is_permanent: bool,
}

impl Observer {
    pub const COMMIT: Self = Self { epoch: None, is_permanent: true };
}

#[derive(Clone, Debug, Hash)]
pub struct Register {
    versions: Vec<Version>,
}

impl Register {
    pub fn new(value: Stamp) -> Self {
        let mut register = Self { versions: Vec::new() };
        register.start_write(Stamp::ZERO, value, 0, 0);
        register.versions[0].earliest_finish = 0;
        register
    }

    pub fn start_write(&mut self, write: Stamp, value: Stamp, epoch: u64, now: Instant) {
        self.versions.push(Version {
            write,
            value,
            epoch,
            latest_start: now,
            earliest_finish: NEVER,
            abandoned_at: NEVER,
            exposure: None,
        });
    }

    pub fn abandon_write(&mut self, write: Stamp, now: Instant) {
        if let Some(version) = self.versions.iter_mut().rfind(|version| version.write == write) {
            version.abandoned_at = now;
        }
    }

    pub fn acknowledge_write(&mut self, write: Stamp, start: Instant, now: Instant) {
        for version in &mut self.versions {
            if version.write == write || version.abandoned_at < start {
                version.earliest_finish = version.earliest_finish.min(now);
            }
        }
    }

    /// Yields the versions that a read which starts at `start` and returns `value` can have seen.
    fn find_candidates(
        &self,
        value: Stamp,
        start: Instant,
        epoch: Option<u64>,
    ) -> impl Iterator<Item = usize> {
        (0..self.versions.len()).rev().filter(move |&index| {
            let version = &self.versions[index];
            version.value.matches(value)
                && !self.versions.iter().rev().any(|other| {
                    other.write != version.write
                        && version.get_finish(epoch) < other.latest_start
                        && other.get_finish(epoch) < version.latest_start.max(start)
                })
        })
    }

    /// Returns whether an acknowledged or committed write has replaced `value`.
    pub fn is_stale(&self, value: Stamp) -> bool {
        self.find_candidates(value, NEVER - 1, None).next().is_none()
    }

    /// Records an observation of `value` between `start` and `now`. Returns whether it is valid.
    pub fn observe_value(
        &mut self,
        value: Stamp,
        observer: Observer,
        start: Instant,
        now: Instant,
    ) -> bool {
        let Observer { epoch, is_permanent } = observer;
        let candidates: Vec<_> = self.find_candidates(value, start, epoch).take(2).collect();
        // Zeros do not identify their write. An ambiguous observation constrains nothing.
        if let [index] = candidates[..] {
            let version = &mut self.versions[index];
            version.latest_start = version.latest_start.max(start);
            if is_permanent || epoch == Some(version.epoch) {
                version.earliest_finish = version.earliest_finish.min(now);
            } else if version.get_finish(epoch) == NEVER {
                version.exposure = epoch.map(|epoch| (epoch, now));
            }
        }
        !candidates.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: Stamp = Stamp(1);
    const SECOND: Stamp = Stamp(2);
    const WRITER_EPOCH: u64 = 1;
    const OWNER: Observer = Observer { epoch: Some(2), is_permanent: false };

    fn create_register_with_pending_write() -> Register {
        let mut register = Register::new(Stamp::ZERO);
        register.start_write(FIRST, FIRST, WRITER_EPOCH, 1);
        register
    }

    #[test]
    fn read_after_acknowledgement_must_return_the_write() {
        let mut register = create_register_with_pending_write();
        register.acknowledge_write(FIRST, 1, 3);
        assert!(register.observe_value(Stamp::ZERO, OWNER, 2, 4), "the read was concurrent");
        assert!(!register.observe_value(Stamp::ZERO, OWNER, 5, 6));
        assert!(!register.observe_value(SECOND, OWNER, 5, 6), "nobody wrote this value");
        assert!(register.observe_value(FIRST, OWNER, 5, 6));
    }

    #[test]
    fn inherited_write_may_vanish_only_under_another_owner() {
        let mut register = create_register_with_pending_write();
        assert!(register.observe_value(FIRST, OWNER, 2, 3));
        assert!(!register.observe_value(Stamp::ZERO, OWNER, 4, 5));
        assert!(register.observe_value(Stamp::ZERO, Observer { epoch: Some(3), ..OWNER }, 4, 5));
    }

    #[test]
    fn write_that_its_own_owner_exposed_is_permanent() {
        let mut register = create_register_with_pending_write();
        let writer = Observer { epoch: Some(WRITER_EPOCH), ..OWNER };
        assert!(register.observe_value(FIRST, writer, 2, 3));
        assert!(register.is_stale(Stamp::ZERO));
    }

    #[test]
    fn committed_write_is_permanent() {
        let mut register = create_register_with_pending_write();
        assert!(register.observe_value(FIRST, Observer::COMMIT, 2, 2));
        assert!(register.is_stale(Stamp::ZERO));
    }

    #[test]
    fn abandoned_write_must_not_replace_a_later_write() {
        let mut register = create_register_with_pending_write();
        register.abandon_write(FIRST, 2);
        register.start_write(SECOND, SECOND, WRITER_EPOCH, 3);
        register.acknowledge_write(SECOND, 3, 4);
        assert!(register.observe_value(SECOND, OWNER, 5, 6));
        assert!(!register.observe_value(FIRST, OWNER, 7, 8));
    }
}
