//! The mapping of typed entries to etcd keys and values.
//!
//! A value is a format byte, a hash of the rest, and MessagePack with named fields. A reader drops the
//! fields that it does not know when it writes the value back. So the byte is the lowest format that
//! has all of the value's fields, and a daemon that lacks this format refuses the value.

use std::sync::LazyLock;

use bytes::Bytes;
use mirrorvol_core::{
    block::{BlockHasher, ChecksumKey},
    format::{Format, measure_format},
    id::Name,
};
use serde::{Serialize, de::DeserializeOwned};

use crate::{Error, etcd::messages::KeyValue};

pub const KEY_ROOT: &str = "/mirrorvol/";
pub const ENTRY_ROOT: &str = "/mirrorvol/entries/";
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
    let (payload, format) = measure_format(|| rmp_serde::to_vec_named(value));
    add_header(format, &payload.expect("entries are serializable"))
}

pub fn decode_value<T: DeserializeOwned>(pair: &KeyValue) -> Result<Stored<T>, Error> {
    let value = rmp_serde::from_slice(strip_header(pair)?).map_err(|error| {
        Error::InvalidValue { key: pair.key.clone(), reason: error.to_string() }
    })?;
    Ok(Stored { revision: pair.mod_revision, value })
}

/// Returns the value of `pair` with the same fields, and a header of at least `Format::OLDEST`.
pub fn convert_value(pair: &KeyValue) -> Result<Bytes, Error> {
    strip_header(pair).map(|payload| add_header(Format::OLDEST.max(Format(pair.value[0])), payload))
}

pub fn add_header(format: Format, payload: &[u8]) -> Bytes {
    static HASHER: LazyLock<BlockHasher> = LazyLock::new(|| BlockHasher::new(ChecksumKey(0)));
    [&[format.0], &HASHER.compute_digest(payload).to_le_bytes()[..], payload].concat().into()
}

fn strip_header(pair: &KeyValue) -> Result<&[u8], Error> {
    let reason = match pair.value.first() {
        Some(1) => return Ok(&pair.value[1..]),
        Some(version) if (2..=Format::NEWEST.0).contains(version) => {
            return Ok(pair.value.get(HEADER_BYTES..).unwrap_or_default());
        }
        Some(version) => {
            format!("its format version is {version}, and this build reads 1 to {}", Format::NEWEST)
        }
        None => "it is empty".into(),
    };
    Err(Error::InvalidValue { key: pair.key.clone(), reason })
}

#[cfg(test)]
mod tests;
