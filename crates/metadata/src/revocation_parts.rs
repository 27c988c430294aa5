//! Stores a revocation list that exceeds etcd's limit on a request.
//!
//! `REVOCATIONS_KEY` then holds a reference to parts, which are written before it and never change.

use bytes::Bytes;
use mirrorvol_wire::credentials::generate_random_bytes;

use crate::{
    Client, Error, Stored, WriteOutcome,
    certificates::REVOCATIONS_KEY,
    client::{MAX_UPDATE_ATTEMPTS, create_contention_error},
    entry::{encode_value, format_key},
    etcd::messages::RequestOp,
};

const PART_BYTES: usize = 1 << 20;
/// A reference is `parts:ID/COUNT`. No list in DER starts with these bytes.
const REFERENCE_PREFIX: &str = "parts:";

#[derive(Default)]
pub(crate) struct StoredList {
    /// Empty if there is no list, or if a part is missing.
    pub der: Bytes,
    revision: i64,
    part_keys: Vec<String>,
}

/// Returns `None` unless `value` is a reference.
fn list_part_keys(value: &[u8]) -> Option<Vec<String>> {
    let reference = str::from_utf8(value.strip_prefix(REFERENCE_PREFIX.as_bytes())?).ok()?;
    let (id, part_count) = reference.split_once('/')?;
    let format_part_key = |index| format_key("revocation-parts", format_args!("{id}/{index}"));
    Some((0..part_count.parse::<u16>().ok()?).map(format_part_key).collect())
}

impl Client {
    pub(crate) async fn read_revocation_list(&self) -> Result<StoredList, Error> {
        self.assemble_revocation_list(self.read_value(REVOCATIONS_KEY).await?).await
    }

    /// Returns the list that `stored`, a value of `REVOCATIONS_KEY`, stands for, or a later one.
    pub(crate) async fn assemble_revocation_list(
        &self,
        mut stored: Option<Stored<Bytes>>,
    ) -> Result<StoredList, Error> {
        for _ in 0..MAX_UPDATE_ATTEMPTS {
            let Some(Stored { revision, value }) = stored else { return Ok(StoredList::default()) };
            let Some(part_keys) = list_part_keys(&value) else {
                return Ok(StoredList { der: value, revision, part_keys: Vec::new() });
            };
            if let Some(der) = self.read_parts(&part_keys).await? {
                return Ok(StoredList { der, revision, part_keys });
            }
            // The writer of a later list deletes these parts.
            stored = self.read_value(REVOCATIONS_KEY).await?;
            if stored.as_ref().is_some_and(|current| current.value == value) {
                return Ok(StoredList { der: Bytes::new(), revision, part_keys });
            }
        }
        Err(create_contention_error(REVOCATIONS_KEY))
    }

    /// Returns false, and changes nothing, if `previous` is no longer the stored list.
    pub(crate) async fn swap_revocation_list(
        &self,
        previous: StoredList,
        der: &[u8],
    ) -> Result<bool, Error> {
        let value = if der.len() <= PART_BYTES {
            Bytes::copy_from_slice(der)
        } else {
            let id = u64::from_le_bytes(generate_random_bytes());
            format!("{REFERENCE_PREFIX}{id:016x}/{}", der.len().div_ceil(PART_BYTES)).into()
        };
        let part_keys = list_part_keys(&value).unwrap_or_default();
        for (key, part) in part_keys.iter().zip(der.chunks(PART_BYTES)) {
            let part = encode_value(&Bytes::copy_from_slice(part));
            self.write_unconditionally(RequestOp::new_put(key, part, 0)).await?;
        }
        let outcome = self.swap_value(REVOCATIONS_KEY, previous.revision, &value).await?;
        let is_written = matches!(outcome, WriteOutcome::Written { .. });
        for key in if is_written { previous.part_keys } else { part_keys } {
            // A part without a reference only takes space.
            let _ = self.write_unconditionally(RequestOp::new_delete(&key)).await;
        }
        Ok(is_written)
    }

    /// Returns `None` if a part is missing.
    async fn read_parts(&self, part_keys: &[String]) -> Result<Option<Bytes>, Error> {
        let mut der = Vec::new();
        for key in part_keys {
            let Some(part) = self.read_value::<Bytes>(key).await? else { return Ok(None) };
            der.extend_from_slice(&part.value);
        }
        Ok(Some(der.into()))
    }
}
