//! The two counters that order a volume's history: `Sequence` for writes, and `Epoch` for owners.
//!
//! Each is a type of its own, so that neither can be compared with the other, with a count, or with
//! a version. Both are serialized and printed as their number.

use std::{
    fmt,
    ops::{Add, AddAssign, Sub},
};

use serde::{Deserialize, Serialize};

macro_rules! define_counters {
    ($($(#[$doc:meta])* $name:ident,)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub u64);

        impl $name {
            pub const ZERO: Self = Self(0);

            #[must_use]
            pub const fn get_next(self) -> Self {
                Self(self.0 + 1)
            }
        }

        impl Add<u64> for $name {
            type Output = Self;

            fn add(self, count: u64) -> Self {
                Self(self.0 + count)
            }
        }

        impl AddAssign<u64> for $name {
            fn add_assign(&mut self, count: u64) {
                self.0 += count;
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
                fmt::Display::fmt(&self.0, formatter)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
                fmt::Debug::fmt(&self.0, formatter)
            }
        }
    )*};
}

define_counters! {
    /// The number of a write in a volume's total order. `ZERO` precedes the first write.
    Sequence,
    /// The number of an owner of a volume. `ZERO` precedes the first owner.
    Epoch,
}

impl Sequence {
    pub const MAX: Self = Self(u64::MAX);

    /// Returns the number of writes after `earlier`, up to and including `self`. It is 0 if
    /// `earlier` is the later one.
    pub const fn count_writes_since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }

    /// Yields the sequences after `self`, up to and including `last`.
    pub fn iterate_until(self, last: Self) -> impl Iterator<Item = Self> {
        (self.0 + 1..=last.0).map(Self)
    }

    /// Returns the sequence that is `write_count` writes earlier, or `ZERO` if there is none.
    #[must_use]
    pub const fn saturating_sub(self, write_count: u64) -> Self {
        Self(self.0.saturating_sub(write_count))
    }
}

/// Like `count_writes_since`, but it overflows if `earlier` is the later one.
impl Sub for Sequence {
    type Output = u64;

    fn sub(self, earlier: Self) -> u64 {
        self.0 - earlier.0
    }
}

impl Epoch {
    /// A node refuses a fence at or above this epoch, which leaves room for later owners.
    pub const LIMIT: Self = Self(u64::MAX / 2);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counters_are_serialized_and_printed_as_numbers() {
        let counters = (Sequence(7), Epoch(3));
        assert_eq!(serde_json::to_string(&counters).unwrap(), "[7,3]");
        assert_eq!(serde_json::from_str::<(Sequence, Epoch)>("[7,3]").unwrap(), counters);
        assert_eq!(format!("{counters:?} {:>3}", counters.0), "(7, 3)   7");
    }

    #[test]
    fn sequence_arithmetic_saturates_at_zero() {
        let (earlier, later) = (Sequence(4), Sequence(4) + 3);
        assert_eq!((later - earlier, later.count_writes_since(earlier)), (3, 3));
        assert_eq!(earlier.count_writes_since(later), 0);
        assert_eq!((later.saturating_sub(3), later.saturating_sub(8)), (earlier, Sequence::ZERO));
    }

    #[test]
    fn iteration_excludes_the_start_and_includes_the_last_sequence() {
        assert_eq!(Vec::from_iter(Sequence(4).iterate_until(Sequence(6))), [5, 6].map(Sequence));
        assert_eq!(Sequence(4).iterate_until(Sequence(4)).count(), 0);
    }
}
