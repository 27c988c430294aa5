//! The versions of this build, and those of the registered daemons.

use std::{collections::BTreeMap, fmt};

use mirrorvol_wire::WIRE_VERSION;
use serde::{Deserialize, Serialize};

use crate::{
    Error, StoreUpdate,
    entry::{ETCD_FORMAT, decode_value},
    etcd::messages::KeyValue,
};

/// The keys of all registrations continue with `ROLEs/NAME`.
pub(crate) const REGISTRATION_PREFIX: &str = "/mirrorvol/entries/live-";

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version {
    /// The newest one that the build supports.
    pub etcd_format: u8,
    pub wire_version: u8,
    pub release: String,
}

impl Version {
    pub fn get_current() -> Self {
        let release = env!("CARGO_PKG_VERSION").into();
        Self { etcd_format: ETCD_FORMAT, wire_version: WIRE_VERSION, release }
    }

    pub(crate) fn from_registration(pair: &KeyValue) -> Result<Self, Error> {
        #[derive(Deserialize)]
        struct Registration {
            version: Option<Version>,
        }

        // The builds of formats 1 and 2 register no version, and both call themselves 0.1.0.
        Ok(decode_value::<Registration>(pair)?.value.version.unwrap_or_else(|| Self {
            etcd_format: pair.value[0],
            wire_version: pair.value[0],
            release: "0.1.0".into(),
        }))
    }

    /// Returns whether such a daemon cannot read what this build writes to etcd.
    pub fn has_older_format(&self) -> bool {
        self.etcd_format < ETCD_FORMAT
    }
}

impl fmt::Display for Version {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { release, etcd_format, wire_version } = self;
        write!(formatter, "{release} (etcd format {etcd_format}, wire version {wire_version})")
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
