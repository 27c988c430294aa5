//! The client-visible history of one sector, checked for linearizability as it grows.
//!
//! Each write and the reads of its value form a group. The history is linearizable unless two
//! groups each have an operation that finished before one of the other group started.
//!
//! A read-only volume may expose an unacknowledged write of an earlier owner, and drop it at the next
//! takeover. So a read of such a write constrains only later reads through the same owner.

use mirrorvol_core::counter::Epoch;

use crate::content::Stamp;

/// A logical time. It advances at each client event and each commit.
pub type Instant = u32;
const NEVER: Instant = Instant::MAX;

/// Summarizes the observations of one version through one owner.
#[derive(Clone, Debug, Hash)]
struct Observations {
    epoch: Epoch,
    latest_start: Instant,
    earliest_finish: Instant,
}

#[derive(Clone, Debug, Hash)]
struct Version {
    write: Stamp,
    value: Stamp,
    /// The epoch of the owner that received the write.
    epoch: Epoch,
    write_start: Instant,
    /// The maximum over the write and `observations`.
    latest_start: Instant,
    observations: Vec<Observations>,
    /// The write has taken effect by then, or never will.
    earliest_finish: Instant,
    /// When the client stopped waiting. The write must precede every write that starts later.
    abandoned_at: Instant,
    is_acknowledged: bool,
    /// The epoch of the last owner that returned this value, and when it first did.
    exposure: Option<(Epoch, Instant)>,
}

impl Version {
    fn get_finish(&self, epoch: Option<Epoch>) -> Instant {
        match self.exposure {
            Some((exposing_epoch, time)) if Some(exposing_epoch) == epoch => {
                self.earliest_finish.min(time)
            }
            _ => self.earliest_finish,
        }
    }

    /// Returns whether this version precedes `other` for a read that starts at `start` on the owner
    /// of `epoch`. A later owner may drop an exposed write while that read is outstanding.
    fn precedes(&self, other: &Self, start: Instant, epoch: Option<Epoch>) -> bool {
        let finish = self.get_finish(epoch);
        let is_binding = |observations: &Observations| {
            finish < observations.latest_start
                && (Some(observations.epoch) <= epoch || observations.earliest_finish < start)
        };
        self.earliest_finish < other.latest_start
            || finish < other.write_start
            || (self.abandoned_at < other.write_start && other.is_acknowledged)
            || other.observations.iter().any(is_binding)
    }

    fn record_observation(&mut self, epoch: Epoch, start: Instant, now: Instant) {
        self.latest_start = self.latest_start.max(start);
        match self.observations.iter_mut().rfind(|observations| observations.epoch == epoch) {
            Some(observations) => observations.latest_start = observations.latest_start.max(start),
            None => self.observations.push(Observations {
                epoch,
                latest_start: start,
                earliest_finish: now,
            }),
        }
    }
}

/// Who observes a value.
#[derive(Clone, Copy)]
pub struct Observer {
    /// The epoch of the owner that serves the read or commits the generation.
    pub epoch: Epoch,
    /// No takeover may drop the value.
    pub is_permanent: bool,
}

#[derive(Clone, Debug, Hash)]
pub struct Register {
    versions: Vec<Version>,
}

impl Register {
    pub fn new(value: Stamp) -> Self {
        let mut register = Self { versions: Vec::new() };
        register.start_write(Stamp::ZERO, value, Epoch::ZERO, 0);
        register.versions[0].earliest_finish = 0;
        register
    }

    pub fn start_write(&mut self, write: Stamp, value: Stamp, epoch: Epoch, now: Instant) {
        self.versions.push(Version {
            write,
            value,
            epoch,
            write_start: now,
            latest_start: now,
            observations: Vec::new(),
            earliest_finish: NEVER,
            abandoned_at: NEVER,
            is_acknowledged: false,
            exposure: None,
        });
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
                self.start_write(write, later_value, Epoch::ZERO, now);
                self.abandon_write(write, now);
            }
        }
    }

    pub fn forget_exposures(&mut self) {
        self.versions.iter_mut().for_each(|version| version.exposure = None);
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
    fn find_candidates(
        &self,
        value: Stamp,
        start: Instant,
        epoch: Option<Epoch>,
    ) -> impl Iterator<Item = usize> {
        (0..self.versions.len()).rev().filter(move |&index| {
            let version = &self.versions[index];
            version.value.matches(value)
                && !self.versions.iter().rev().any(|other| {
                    other.write != version.write
                        && (other.get_finish(epoch) < start
                            || other.precedes(version, start, epoch))
                        && version.precedes(other, start, epoch)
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
        let candidates: Vec<_> = self.find_candidates(value, start, Some(epoch)).take(2).collect();
        // Zeros do not identify their write. An ambiguous observation constrains nothing.
        if let [index] = candidates[..] {
            let version = &mut self.versions[index];
            version.record_observation(epoch, start, now);
            if is_permanent || epoch == version.epoch {
                version.earliest_finish = version.earliest_finish.min(now);
            } else if version.get_finish(Some(epoch)) == NEVER {
                version.exposure = Some((epoch, now));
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
    const WRITER_EPOCH: Epoch = Epoch(1);
    const OWNER: Observer = Observer { epoch: Epoch(2), is_permanent: false };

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
        assert!(register.observe_value(Stamp::ZERO, Observer { epoch: Epoch(3), ..OWNER }, 4, 5));
    }

    #[test]
    fn dropped_write_is_returned_only_by_a_read_that_was_already_outstanding() {
        let mut register = create_register_with_pending_write();
        assert!(register.observe_value(FIRST, OWNER, 2, 3));
        assert!(register.observe_value(Stamp::ZERO, Observer { epoch: Epoch(3), ..OWNER }, 5, 6));
        assert!(register.observe_value(FIRST, OWNER, 4, 7));
        assert!(!register.observe_value(FIRST, OWNER, 8, 9));
    }

    #[test]
    fn write_that_its_own_owner_exposed_is_permanent() {
        let mut register = create_register_with_pending_write();
        let writer = Observer { epoch: WRITER_EPOCH, ..OWNER };
        assert!(register.observe_value(FIRST, writer, 2, 3));
        assert!(register.is_stale(Stamp::ZERO));
    }

    #[test]
    fn committed_write_is_permanent() {
        let mut register = create_register_with_pending_write();
        assert!(register.observe_value(FIRST, Observer { is_permanent: true, ..OWNER }, 2, 2));
        assert!(register.is_stale(Stamp::ZERO));
    }

    #[test]
    fn reset_allows_the_adopted_value_and_later_ones_until_the_next_write() {
        let (third, fourth) = (Stamp(3), Stamp(4));
        let mut register = Register::new(Stamp::ZERO);
        for (write, start) in [(FIRST, 1), (SECOND, 3), (third, 5)] {
            register.start_write(write, write, WRITER_EPOCH, start);
            register.acknowledge_write(write, start, start + 1);
        }
        register.reset_value(SECOND, [SECOND, third].into_iter(), 7);
        assert_eq!([FIRST, SECOND, third].map(|it| register.is_stale(it)), [true, false, false]);
        register.start_write(fourth, fourth, OWNER.epoch, 8);
        register.acknowledge_write(fourth, 8, 9);
        assert_eq!([SECOND, third, fourth].map(|it| register.is_stale(it)), [true, true, false]);
    }

    #[test]
    fn abandoned_write_must_not_replace_a_later_write() {
        let mut register = create_register_with_pending_write();
        register.abandon_write(FIRST, 2);
        register.start_write(SECOND, SECOND, WRITER_EPOCH, 3);
        register.acknowledge_write(SECOND, 3, 4);
        assert!(register.is_stale(FIRST));
        assert!(register.observe_value(SECOND, OWNER, 5, 6));
        assert!(!register.observe_value(FIRST, OWNER, 7, 8));
    }
}
