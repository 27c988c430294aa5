//! The type of every addition of a format after `Format::OLDEST` to a message, an etcd value or a log record.

use std::{
    cell::Cell,
    ops::{Deref, DerefMut},
};

use serde::{Deserialize, Serialize, Serializer};

use super::{ActiveFormat, Feature, FeatureDisabled, Format, conversion::StoredForm};

thread_local! {
    /// A `Serializer` has no other way to return a second result.
    static MEASURED_FORMAT: Cell<Format> = const { Cell::new(Format::OLDEST) };
}

/// A value that the formats below `FORMAT` lack. Only `ActiveFormat::gate_value` and decoding create
/// one, so no daemon can write it before the finalization.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Deserialize)]
#[serde(transparent)]
pub struct Gated<T, const FORMAT: u8 = 6>(T);

impl ActiveFormat {
    /// Panics unless `feature` belongs to `FORMAT`.
    pub fn gate_value<T, const FORMAT: u8>(
        &self,
        feature: Feature,
        value: T,
    ) -> Result<Gated<T, FORMAT>, FeatureDisabled> {
        assert_eq!(feature.get_format(), Format(FORMAT), "{feature:?} gates another format");
        self.require_feature(feature).map(|()| Gated(value))
    }
}

impl<T, const FORMAT: u8> Gated<T, FORMAT> {
    /// A gated value proves that the format is active, so it can give rise to another.
    pub fn map<U>(self, convert: impl FnOnce(T) -> U) -> Gated<U, FORMAT> {
        Gated(convert(self.0))
    }
}

impl<T, const FORMAT: u8> DerefMut for Gated<T, FORMAT> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.0
    }
}

impl<T, const FORMAT: u8> Deref for Gated<T, FORMAT> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T, const FORMAT: u8> Gated<T, FORMAT> {
    /// For a value from a replica's blocks, which a daemon has stored there after the finalization.
    pub(crate) fn from_decoded(value: T) -> Self {
        Self(value)
    }
}

impl<T: Serialize, const FORMAT: u8> Serialize for Gated<T, FORMAT> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        MEASURED_FORMAT.set(MEASURED_FORMAT.get().max(Format(FORMAT)));
        self.0.serialize(serializer)
    }
}

impl<Domain, Stored: StoredForm<Domain>, const FORMAT: u8> StoredForm<Gated<Domain, FORMAT>>
    for Gated<Stored, FORMAT>
{
    fn from_domain(value: &Gated<Domain, FORMAT>) -> Self {
        Self(Stored::from_domain(&value.0))
    }

    fn into_domain(self) -> Gated<Domain, FORMAT> {
        Gated(self.0.into_domain())
    }
}

/// Returns the result of `serialize`, and the lowest format that can hold what it has serialized.
pub fn measure_format<R>(serialize: impl FnOnce() -> R) -> (R, Format) {
    MEASURED_FORMAT.set(Format::OLDEST);
    let result = serialize();
    (result, MEASURED_FORMAT.get())
}
