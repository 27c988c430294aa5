//! Conversions between the domain types and the stored types, which alone define each encoding.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    path::PathBuf,
    sync::Arc,
};

use bytes::Bytes;

use super::Format;
use crate::{
    block::{ChecksumKey, Checksums},
    counter::{Epoch, Sequence},
    id::{
        AckedPositionFileId, AttachmentId, DiskId, Incarnation, InstanceId, Name, OwnerId,
        SnapshotId, VolumeId,
    },
    index_set::IndexSet,
    lineage::GenerationId,
};

/// Implemented by the type in which a `Domain` value is stored.
pub trait StoredForm<Domain> {
    fn from_domain(value: &Domain) -> Self;

    fn into_domain(self) -> Domain;
}

/// Implements `StoredForm` from two expressions.
#[macro_export]
macro_rules! define_conversion {
    ($stored:ty, $domain:ty, |$value:ident| $encode:expr, |$this:ident| $decode:expr) => {
        impl $crate::format::conversion::StoredForm<$domain> for $stored {
            fn from_domain($value: &$domain) -> Self {
                $encode
            }

            fn into_domain(self) -> $domain {
                let $this = self;
                $decode
            }
        }
    };
}

/// Defines a stored struct that has the fields of a domain struct. A change of the domain struct
/// does not compile until the stored struct handles it.
#[macro_export]
macro_rules! define_stored_struct {
    ($(#[$struct_attribute:meta])* $name:ident for $domain:ident {
        $($(#[$attribute:meta])* $field:ident: $type:ty,)*
    }) => {
        #[derive(serde::Serialize, serde::Deserialize)]
        $(#[$struct_attribute])*
        pub struct $name {
            $($(#[$attribute])* $field: $type,)*
        }

        $crate::define_conversion!(
            $name,
            $domain,
            |value| Self { $($field: StoredForm::from_domain(&value.$field),)* },
            |stored| $domain { $($field: stored.$field.into_domain(),)* }
        );
    };
}

/// Implements `StoredForm` for a stored struct that has the fields of a domain struct and of its parts
/// side by side. A change of either side does not compile until the conversion names it.
macro_rules! define_flat_conversion {
    ($stored:ident for $domain:ident {
        $($field:ident),*;
        $($part:ident: $part_type:ident { $($part_field:ident,)* },)*
    }) => {
        $crate::define_conversion!(
            $stored,
            $domain,
            |value| Self {
                $($field: StoredForm::from_domain(&value.$field),)*
                $($($part_field: StoredForm::from_domain(&value.$part.$part_field),)*)*
            },
            |stored| $domain {
                $($field: stored.$field.into_domain(),)*
                $($part: $part_type { $($part_field: stored.$part_field.into_domain(),)* },)*
            }
        );
    };
}
pub(super) use define_flat_conversion;

/// Like `define_stored_struct`, for an enum. The fields of a tuple variant need names.
#[macro_export]
macro_rules! define_stored_enum {
    ($(#[$enum_attribute:meta])* $name:ident for $domain:ident {$(
        $(#[$variant_attribute:meta])*
        $variant:ident
        $(($($inner:ident: $inner_type:ty),*))?
        $({ $($(#[$attribute:meta])* $field:ident: $type:ty),* $(,)? })?,
    )*}) => {
        #[derive(serde::Serialize, serde::Deserialize)]
        $(#[$enum_attribute])*
        pub enum $name {
            $(
                $(#[$variant_attribute])*
                $variant $(($($inner_type),*))? $({ $($(#[$attribute])* $field: $type,)* })?,
            )*
        }

        $crate::define_conversion!(
            $name,
            $domain,
            |value| match value {$(
                $domain::$variant $(($($inner),*))? $({ $($field,)* })? => Self::$variant
                    $(($(StoredForm::from_domain($inner)),*))?
                    $({ $($field: StoredForm::from_domain($field),)* })?,
            )*},
            |stored| match stored {$(
                Self::$variant $(($($inner),*))? $({ $($field,)* })? => $domain::$variant
                    $(($($inner.into_domain()),*))?
                    $({ $($field: $field.into_domain(),)* })?,
            )*}
        );
    };
}

/// Gives each domain type the encoding of its stored type. For whole messages and etcd values.
#[macro_export]
macro_rules! serialize_as {
    ($($domain:ty => $stored:ty,)*) => {$(
        impl serde::Serialize for $domain {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                <$stored as StoredForm<Self>>::from_domain(self).serialize(serializer)
            }
        }

        impl<'de> serde::Deserialize<'de> for $domain {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                <$stored>::deserialize(deserializer).map(StoredForm::into_domain)
            }
        }
    )*};
}

pub use crate::{define_conversion, define_stored_enum, define_stored_struct, serialize_as};

macro_rules! define_identities {
    ($($type:ty),*) => {$(
        define_conversion!($type, $type, |value| Clone::clone(value), |stored| stored);
    )*};
}

macro_rules! define_newtypes {
    ($stored:ty: $($domain:ident),*) => {$(
        define_conversion!($stored, $domain, |value| Clone::clone(&value.0), |stored| $domain(stored));
    )*};
}

define_identities!(
    bool,
    i32,
    i64,
    u16,
    u32,
    u64,
    usize,
    Range<u64>,
    String,
    PathBuf,
    Bytes,
    Name,
    IndexSet
);
define_newtypes!(u8: Format);
define_newtypes!(u64: AttachmentId, DiskId, Epoch, AckedPositionFileId, Incarnation, InstanceId, OwnerId, Sequence, SnapshotId, VolumeId);
define_newtypes!(u128: ChecksumKey, GenerationId);
define_newtypes!(Bytes: Checksums);

impl<Domain, Stored: StoredForm<Domain>> StoredForm<Option<Domain>> for Option<Stored> {
    fn from_domain(value: &Option<Domain>) -> Self {
        value.as_ref().map(Stored::from_domain)
    }

    fn into_domain(self) -> Option<Domain> {
        self.map(Stored::into_domain)
    }
}

macro_rules! define_sequences {
    ($($container:ident $(: $bound:ident)?),*) => {$(
        impl<Domain $(: $bound)?, Stored: StoredForm<Domain>> StoredForm<$container<Domain>> for Vec<Stored> {
            fn from_domain(values: &$container<Domain>) -> Self {
                values.iter().map(Stored::from_domain).collect()
            }

            fn into_domain(self) -> $container<Domain> {
                self.into_iter().map(Stored::into_domain).collect()
            }
        }
    )*};
}

define_sequences!(Vec, VecDeque, BTreeSet: Ord);

impl<Key: Ord, Value, StoredKey: StoredForm<Key> + Ord, StoredValue: StoredForm<Value>>
    StoredForm<BTreeMap<Key, Value>> for BTreeMap<StoredKey, StoredValue>
{
    fn from_domain(map: &BTreeMap<Key, Value>) -> Self {
        map.iter()
            .map(|(key, it)| (StoredKey::from_domain(key), StoredValue::from_domain(it)))
            .collect()
    }

    fn into_domain(self) -> BTreeMap<Key, Value> {
        self.into_iter().map(|(key, value)| (key.into_domain(), value.into_domain())).collect()
    }
}

impl<A, B, StoredA: StoredForm<A>, StoredB: StoredForm<B>> StoredForm<(A, B)>
    for (StoredA, StoredB)
{
    fn from_domain((a, b): &(A, B)) -> Self {
        (StoredA::from_domain(a), StoredB::from_domain(b))
    }

    fn into_domain(self) -> (A, B) {
        (self.0.into_domain(), self.1.into_domain())
    }
}

impl<T, E, StoredT: StoredForm<T>, StoredE: StoredForm<E>> StoredForm<Result<T, E>>
    for Result<StoredT, StoredE>
{
    fn from_domain(value: &Result<T, E>) -> Self {
        value.as_ref().map(StoredT::from_domain).map_err(StoredE::from_domain)
    }

    fn into_domain(self) -> Result<T, E> {
        self.map(StoredT::into_domain).map_err(StoredE::into_domain)
    }
}

/// The stored form of a type that defines its own encoding.
#[derive(serde::Serialize, serde::Deserialize)]
#[serde(transparent)]
pub struct Verbatim<T>(T);

impl<T: Clone> StoredForm<T> for Verbatim<T> {
    fn from_domain(value: &T) -> Self {
        Self(value.clone())
    }

    fn into_domain(self) -> T {
        self.0
    }
}

/// The stored form of a value behind an `Arc`. It has the encoding of `Stored`.
#[derive(serde::Serialize, serde::Deserialize)]
#[serde(transparent)]
pub struct Pointee<Stored>(Stored);

impl<Domain, Stored: StoredForm<Domain>> StoredForm<Arc<Domain>> for Pointee<Stored> {
    fn from_domain(value: &Arc<Domain>) -> Self {
        Self(Stored::from_domain(value))
    }

    fn into_domain(self) -> Arc<Domain> {
        Arc::new(self.0.into_domain())
    }
}

impl<Domain, Stored: StoredForm<Domain>> StoredForm<Box<Domain>> for Box<Stored> {
    fn from_domain(value: &Box<Domain>) -> Self {
        Box::new(Stored::from_domain(value))
    }

    fn into_domain(self) -> Box<Domain> {
        Box::new((*self).into_domain())
    }
}

/// For `#[serde(default = "...")]`: the stored form of the domain type's default.
pub fn build_default<Domain: Default, Stored: StoredForm<Domain>>() -> Stored {
    Stored::from_domain(&Domain::default())
}
