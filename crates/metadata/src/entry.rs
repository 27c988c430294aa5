//! The mapping of typed entries to etcd keys and values.
//!
//! A value is a version byte, a hash of the rest, and MessagePack with named fields. A reader drops the
//! fields that it does not know when it writes the value back, so a release that adds a field raises
//! the version. Each added field has a default, which is its value in the older formats.

use std::sync::LazyLock;

use bytes::Bytes;
use mirrorvol_core::{
    block::{BlockHasher, ChecksumKey},
    id::Name,
};
use serde::{Serialize, de::DeserializeOwned};

use crate::{Error, etcd::messages::KeyValue};

pub const KEY_ROOT: &str = "/mirrorvol/";
pub const ENTRY_ROOT: &str = "/mirrorvol/entries/";
const FORMAT_VERSION: u8 = 2;
/// The version byte and the hash. Format 1 has no hash.
pub const HEADER_BYTES: usize = 17;

/// A value that is stored under the key `/mirrorvol/entries/TABLE/NAME`.
pub trait Entry: Clone + Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Unique among the implementations, and without `/`.
    const TABLE: &str;

    fn get_name(&self) -> &Name;

    /// Returns the empty keys that are written in the transaction that replaces `previous`.
    fn list_index_keys(&self, _previous: &Self) -> Vec<String> {
        Vec::new()
    }
}

/// A value with the revision of its last change, on which a compare-and-swap is conditional.
#[derive(Clone, Debug, PartialEq)]
pub struct Stored<T> {
    pub revision: i64,
    pub value: T,
}

pub fn format_entry_prefix<T: Entry>() -> String {
    format!("{ENTRY_ROOT}{}/", T::TABLE)
}

pub fn format_entry_key<T: Entry>(name: &Name) -> String {
    format!("{ENTRY_ROOT}{}/{name}", T::TABLE)
}

pub fn format_prefix(table: &str) -> String {
    format!("{KEY_ROOT}{table}/")
}

pub fn format_key(table: &str, name: impl std::fmt::Display) -> String {
    format!("{KEY_ROOT}{table}/{name}")
}

pub fn encode_value(value: &impl Serialize) -> Bytes {
    static HASHER: LazyLock<BlockHasher> = LazyLock::new(|| BlockHasher::new(ChecksumKey(0)));
    let mut bytes = vec![FORMAT_VERSION; HEADER_BYTES];
    rmp_serde::encode::write_named(&mut bytes, value).expect("entries are serializable");
    let hash = HASHER.compute_digest(&bytes[HEADER_BYTES..]);
    bytes[1..HEADER_BYTES].copy_from_slice(&hash.to_le_bytes());
    bytes.into()
}

pub fn decode_value<T: DeserializeOwned>(pair: &KeyValue) -> Result<Stored<T>, Error> {
    let value = match pair.value.split_first() {
        Some((version @ 1..=FORMAT_VERSION, _)) => {
            let bytes =
                pair.value.get(if *version == 1 { 1 } else { HEADER_BYTES }..).unwrap_or_default();
            rmp_serde::from_slice(bytes).map_err(|error| error.to_string())
        }
        Some((version, _)) => Err(format!(
            "its format version is {version}, and this build reads 1 to {FORMAT_VERSION}"
        )),
        None => Err("it is empty".into()),
    };
    let value = value.map_err(|reason| Error::InvalidValue { key: pair.key.clone(), reason })?;
    Ok(Stored { revision: pair.mod_revision, value })
}

#[cfg(test)]
mod tests;
