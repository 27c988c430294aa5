//! The versions of this build, and those of the registered daemons.

use std::{collections::BTreeMap, fmt};

use mirrorvol_core::format::Format;
use serde::Deserialize;

use crate::{Error, StoreUpdate, entry::decode_value, etcd::messages::KeyValue};

/// The keys of all registrations continue with `ROLEs/NAME`.
pub(crate) const REGISTRATION_PREFIX: &str = "/mirrorvol/entries/live-";

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Version {
    pub max_format: Format,
    /// The builds before format 5 register none, and write only their `max_format`.
    pub min_format: Option<Format>,
    pub release: String,
    /// The format that the daemon has stored and writes. `None` before format 5.
    pub active_format: Option<Format>,
}

impl Version {
    /// Returns the version of this build, without an `active_format`.
    pub fn get_current() -> Self {
        Self {
            max_format: Format::NEWEST,
            min_format: Some(Format::OLDEST),
            release: env!("CARGO_PKG_VERSION").into(),
            active_format: None,
        }
    }

    pub(crate) fn from_registration(pair: &KeyValue) -> Result<Self, Error> {
        #[derive(Deserialize)]
        struct Registration {
            version: Option<Version>,
        }

        // The builds of formats 1 and 2 register no version, and both call themselves 0.1.0.
        Ok(decode_value::<Registration>(pair)?.value.version.unwrap_or_else(|| Self {
            max_format: Format(pair.value[0]),
            min_format: None,
            release: "0.1.0".into(),
            active_format: None,
        }))
    }

    pub fn get_min_format(&self) -> Format {
        self.min_format.unwrap_or(self.max_format)
    }
}

impl fmt::Display for Version {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let (release, min_format, max_format) =
            (&self.release, self.get_min_format(), self.max_format);
        write!(formatter, "{release} (formats {min_format} to {max_format})")
    }
}

/// Returns `ROLE/NAME` if `key` is that of a registration.
pub(crate) fn parse_daemon_name(key: &str) -> Option<String> {
    let (role, name) = key.strip_prefix(REGISTRATION_PREFIX)?.split_once("s/")?;
    Some(format!("{role}/{name}"))
}

impl StoreUpdate {
    /// Brings the version of each registered daemon, by `ROLE/NAME`, up to `revision`.
    pub fn apply_to_versions(&self, versions: &mut BTreeMap<String, Version>) {
        if self.is_snapshot {
            versions.clear();
        }
        for pair in self.changes.iter().map(|change| &change.0.kv) {
            let Some(daemon) = parse_daemon_name(&pair.key) else { continue };
            // A deletion has an empty value, which is invalid.
            match Version::from_registration(pair) {
                Ok(version) => versions.insert(daemon, version),
                Err(_) => versions.remove(&daemon),
            };
        }
    }
}
