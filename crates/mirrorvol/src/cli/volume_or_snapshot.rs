//! The argument `VOLUME` or `VOLUME@SNAPSHOT`.

use std::{fmt, str::FromStr};

use anyhow::Result;
use mirrorvol_core::{
    id::Name,
    snapshot::{SnapshotError, SnapshotName},
};

/// An argument that accepts `VOLUME` or `VOLUME@SNAPSHOT`.
#[derive(Clone)]
pub enum VolumeOrSnapshot {
    Volume(Name),
    Snapshot(SnapshotName),
}

impl FromStr for VolumeOrSnapshot {
    type Err = SnapshotError;

    fn from_str(text: &str) -> Result<Self, SnapshotError> {
        Ok(if text.contains('@') {
            Self::Snapshot(text.parse()?)
        } else {
            Self::Volume(text.parse()?)
        })
    }
}

impl fmt::Display for VolumeOrSnapshot {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Volume(name) => name.fmt(formatter),
            Self::Snapshot(name) => name.fmt(formatter),
        }
    }
}
