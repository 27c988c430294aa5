//! The type of every addition of the newest format to a message, an etcd value or a log record.

use std::{
    cell::Cell,
    ops::{Deref, DerefMut},
};

use serde::{Deserialize, Serialize, Serializer};

use super::{ActiveFormat, Feature, FeatureDisabled, Format, conversion::StoredForm};

thread_local! {
    /// A `Serializer` has no other way to return a second result.
    static HAS_GATED_VALUE: Cell<bool> = const { Cell::new(false) };
}

/// A value that `Format::OLDEST` lacks. Only `ActiveFormat::gate_value` and decoding create one, so
/// no daemon can write it before the finalization.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Deserialize)]
#[serde(transparent)]
pub struct Gated<T>(T);

impl ActiveFormat {
    pub fn gate_value<T>(&self, feature: Feature, value: T) -> Result<Gated<T>, FeatureDisabled> {
        self.require_feature(feature).map(|()| Gated(value))
    }
}

impl<T> Gated<T> {
    /// A gated value proves that the format is active, so it can give rise to another.
    pub fn map<U>(self, convert: impl FnOnce(T) -> U) -> Gated<U> {
        Gated(convert(self.0))
    }
}

impl<T> DerefMut for Gated<T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.0
    }
}

impl<T> Deref for Gated<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T> Gated<T> {
    /// For a value from a replica's blocks, which a daemon has stored there after the finalization.
    pub(crate) fn from_decoded(value: T) -> Self {
        Self(value)
    }
}

impl<T: Serialize> Serialize for Gated<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        HAS_GATED_VALUE.set(true);
        self.0.serialize(serializer)
    }
}

impl<Domain, Stored: StoredForm<Domain>> StoredForm<Gated<Domain>> for Gated<Stored> {
    fn from_domain(value: &Gated<Domain>) -> Self {
        Self(Stored::from_domain(&value.0))
    }

    fn into_domain(self) -> Gated<Domain> {
        Gated(self.0.into_domain())
    }
}

/// Returns the result of `serialize`, and the lowest format that can hold what it has serialized.
pub fn measure_format<R>(serialize: impl FnOnce() -> R) -> (R, Format) {
    HAS_GATED_VALUE.set(false);
    let result = serialize();
    (result, if HAS_GATED_VALUE.get() { Format::NEWEST } else { Format::OLDEST })
}
