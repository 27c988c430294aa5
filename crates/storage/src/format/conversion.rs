//! Conversions between the stored types of `stored.rs` and the domain types of `mirrorvol-core`.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use mirrorvol_core::{
    block::{ChecksumKey, Checksums},
    counter::{Epoch, Sequence},
    id::{
        AckedPositionFileId, AttachmentId, DiskId, Incarnation, InstanceId, Name, OwnerId, VolumeId,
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
macro_rules! define_conversion {
    ($stored:ty, $domain:ty, |$value:ident| $encode:expr, |$this:ident| $decode:expr) => {
        impl StoredForm<$domain> for $stored {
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
macro_rules! define_stored_struct {
    ($name:ident for $domain:ident {
        $($(#[$attribute:meta])* $field:ident: $type:ty,)*
    }) => {
        #[derive(serde::Serialize, serde::Deserialize)]
        pub struct $name {
            $($(#[$attribute])* $field: $type,)*
        }

        define_conversion!(
            $name,
            $domain,
            |value| Self { $($field: StoredForm::from_domain(&value.$field),)* },
            |stored| $domain { $($field: stored.$field.into_domain(),)* }
        );
    };
}

/// Like `define_stored_struct`, for an enum. The fields of a tuple variant need names.
macro_rules! define_stored_enum {
    ($(#[$enum_attribute:meta])* $name:ident for $domain:ident {$(
        $variant:ident
        $(($($inner:ident: $inner_type:ty),*))?
        $({ $($(#[$attribute:meta])* $field:ident: $type:ty),* $(,)? })?,
    )*}) => {
        #[derive(serde::Serialize, serde::Deserialize)]
        $(#[$enum_attribute])*
        pub enum $name {
            $($variant $(($($inner_type),*))? $({ $($(#[$attribute])* $field: $type,)* })?,)*
        }

        define_conversion!(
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

pub(super) use {define_conversion, define_stored_enum, define_stored_struct};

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

define_identities!(bool, i32, u16, u32, u64, usize, Bytes, Name, IndexSet);
define_newtypes!(u64: AttachmentId, DiskId, Epoch, AckedPositionFileId, Incarnation, InstanceId, OwnerId, Sequence, VolumeId);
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
    ($($container:ident),*) => {$(
        impl<Domain, Stored: StoredForm<Domain>> StoredForm<$container<Domain>> for Vec<Stored> {
            fn from_domain(values: &$container<Domain>) -> Self {
                values.iter().map(Stored::from_domain).collect()
            }

            fn into_domain(self) -> $container<Domain> {
                self.into_iter().map(Stored::into_domain).collect()
            }
        }
    )*};
}

define_sequences!(Vec, VecDeque);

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
