//! A volume's name, or `id:ID`.

use std::{fmt, str::FromStr};

use mirrorvol_core::id::{Name, NameError, VolumeId};

use crate::routes::VOLUME_ID_PREFIX;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum VolumeReference {
    Name(Name),
    Id(VolumeId),
}

pub fn parse_volume_id(text: &str) -> Option<VolumeId> {
    let is_valid = text.len() == 16 && text.bytes().all(|byte| byte.is_ascii_hexdigit());
    u64::from_str_radix(text, 16).ok().filter(|_| is_valid).map(VolumeId)
}

impl FromStr for VolumeReference {
    type Err = NameError;

    fn from_str(text: &str) -> Result<Self, NameError> {
        match text.strip_prefix(VOLUME_ID_PREFIX).and_then(parse_volume_id) {
            Some(id) => Ok(Self::Id(id)),
            None => text.parse().map(Self::Name),
        }
    }
}

impl fmt::Display for VolumeReference {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Name(name) => name.fmt(formatter),
            Self::Id(id) => write!(formatter, "{VOLUME_ID_PREFIX}{id}"),
        }
    }
}
