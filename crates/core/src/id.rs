//! Identifiers.

use std::{fmt, str::FromStr, sync::Arc};

use serde::{Deserialize, Serialize};

macro_rules! define_random_ids {
    ($($(#[$doc:meta])* $name:ident,)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub u64);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
                write!(formatter, "{:016x}", self.0)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
                fmt::Display::fmt(self, formatter)
            }
        }
    )*};
}

define_random_ids! {
    /// Random per cluster.
    ClusterId,
    /// Random per volume. A name can be reused; an id never is.
    VolumeId,
    /// Random per formatted data directory.
    DiskId,
    /// Random per durable file of a gateway's saved acked positions.
    AckedPositionFileId,
    /// Random per process start.
    Incarnation,
    /// Distinguishes successive replicas of one volume on one node.
    InstanceId,
    /// Random per attempt to own a volume.
    OwnerId,
    /// Random per attachment.
    AttachmentId,
    /// Unique to the write that creates a snapshot.
    SnapshotId,
}

impl OwnerId {
    /// Stands in a fence that a rebuild has set.
    pub const NONE: Self = Self(0);
}

pub const MAX_NAME_LENGTH: usize = 63;

/// The name of a volume, node, rack, gateway or controller. It is safe in a path, URI or label.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Name(Arc<str>);

#[derive(Debug, PartialEq, thiserror::Error)]
#[error(
    "invalid name {0:?}: use 1 to {MAX_NAME_LENGTH} ASCII letters, digits, '-', '_' or '.', \
     starting with a letter or digit"
)]
pub struct NameError(String);

impl Name {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for Name {
    type Error = NameError;

    fn try_from(text: String) -> Result<Self, NameError> {
        let is_valid = text.len() <= MAX_NAME_LENGTH
            && text.starts_with(|first: char| first.is_ascii_alphanumeric())
            && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
        if is_valid { Ok(Self(text.into())) } else { Err(NameError(text)) }
    }
}

impl FromStr for Name {
    type Err = NameError;

    fn from_str(text: &str) -> Result<Self, NameError> {
        text.to_owned().try_into()
    }
}

impl fmt::Display for Name {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.pad(&self.0)
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.pad(&self.0)
    }
}

pub fn join_names<'a>(names: impl IntoIterator<Item = &'a Name>) -> String {
    names.into_iter().map(Name::as_str).collect::<Vec<_>>().join(", ")
}
