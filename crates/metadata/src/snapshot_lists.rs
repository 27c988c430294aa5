//! Stores a long list of snapshots beside its volume's record, so that a commit or an acked position
//! does not rewrite it. Outside this crate, a record is always whole.
//!
//! `entries/snapshot-lists/NAME` holds the encoded field `snapshots.published`, and the record's key
//! holds a `SplitRecord`. That names the list by its header, and one transaction writes both. So a
//! condition on the record's key covers the list, and a reader never joins two different versions.

use std::{collections::HashMap, ops::Range};

use bytes::Bytes;
use mirrorvol_core::format::{ActiveFormat, Feature, Gated};
use serde::{Deserialize, Serialize, de::IgnoredAny};

use crate::{
    Error,
    entry::{HEADER_BYTES, add_header, encode_value},
    etcd::messages::{Compare, KeyValue, RequestOp, ResponseOp},
};

pub const RECORD_PREFIX: &str = "/mirrorvol/entries/volumes/";
/// It sorts before `RECORD_PREFIX`, so a listing of both has the order that `ListJoiner` needs.
pub const LIST_PREFIX: &str = "/mirrorvol/entries/snapshot-lists/";
/// About the size of the rest of a record. A shorter list does not repay the second read.
const MIN_LIST_BYTES: usize = 2048;

/// The encoded record is `before_list`, the list and `after_list`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SplitRecord {
    list_header: Bytes,
    before_list: Bytes,
    after_list: Bytes,
}

/// Returns `None` unless `key` is that of a volume's record.
pub fn format_list_key(key: &str) -> Option<String> {
    Some(format!("{LIST_PREFIX}{}", key.strip_prefix(RECORD_PREFIX)?))
}

/// Returns the reads of `key` and of its list, for `join_responses`.
pub fn build_reads(key: &str) -> Vec<RequestOp> {
    format_list_key(key).as_deref().into_iter().chain([key]).map(RequestOp::new_get).collect()
}

/// Returns the values that `build_reads` has found, with whole records and without the lists.
pub fn join_responses(responses: Vec<ResponseOp>) -> Result<Vec<KeyValue>, Error> {
    join_pairs(responses.into_iter().filter_map(ResponseOp::into_key_value).collect())
}

/// Like `join_responses`. Each list precedes its record in `pairs`.
pub fn join_pairs(mut pairs: Vec<KeyValue>) -> Result<Vec<KeyValue>, Error> {
    let mut joiner = ListJoiner::default();
    pairs.iter_mut().try_for_each(|pair| joiner.process_pair(pair))?;
    pairs.retain(|pair| !pair.key.starts_with(LIST_PREFIX));
    Ok(pairs)
}

pub fn is_split_record(pair: &KeyValue) -> bool {
    decode_split_record(pair).is_some()
}

/// A whole record fails at its first field.
fn decode_split_record(pair: &KeyValue) -> Option<SplitRecord> {
    let payload = pair.value.get(HEADER_BYTES..).filter(|_| pair.key.starts_with(RECORD_PREFIX))?;
    rmp_serde::from_slice(payload).ok()
}

/// A value as etcd stores it.
pub struct EncodedValue<'a> {
    pub key: &'a str,
    pub value: Bytes,
    list: Option<Bytes>,
}

impl<'a> EncodedValue<'a> {
    pub fn new(key: &'a str, value: &impl Serialize, format: &ActiveFormat) -> Self {
        let value = encode_value(value);
        let parts = key.starts_with(RECORD_PREFIX).then(|| split_record(&value, format));
        match parts.flatten() {
            Some((record, list)) => Self { key, value: encode_value(&record), list: Some(list) },
            None => Self { key, value, list: None },
        }
    }

    /// Requires that etcd holds this value.
    pub fn build_conditions(&self) -> Vec<Compare> {
        Compare::for_value_prefix(self.key, &self.value[..HEADER_BYTES])
    }

    /// With `previous`, the transaction must have the conditions of that value.
    pub fn build_writes(&self, previous: Option<&Self>, lease: i64) -> Vec<RequestOp> {
        let is_list_stored = previous.is_some_and(|previous| previous.list == self.list);
        let list_key = format_list_key(self.key).filter(|_| !is_list_stored);
        let list_write = list_key.map(|key| match &self.list {
            Some(list) => RequestOp::new_put(&key, list.clone(), 0),
            None => RequestOp::new_delete(&key),
        });
        let put = RequestOp::new_put(self.key, self.value.clone(), lease);
        list_write.into_iter().chain([put]).collect()
    }
}

/// Returns the values of the record's key and of its list's key, unless `value` stays whole.
fn split_record(value: &Bytes, format: &ActiveFormat) -> Option<(Gated<SplitRecord, 7>, Bytes)> {
    let gate = format.gate_value(Feature::SeparateSnapshotLists, ()).ok()?;
    let payload = Some(value.slice(HEADER_BYTES..)).filter(|it| it.len() >= MIN_LIST_BYTES)?;
    let snapshots_offset = find_field(&payload, 0, "snapshots")?.start;
    let range = find_field(&payload, snapshots_offset, "published")?;
    (range.len() >= MIN_LIST_BYTES).then(|| {
        let list = add_header(Feature::SeparateSnapshotLists.get_format(), &payload[range.clone()]);
        let record = SplitRecord {
            list_header: list.slice(..HEADER_BYTES),
            before_list: payload.slice(..range.start),
            after_list: payload.slice(range.end..),
        };
        (gate.map(|()| record), list)
    })
}

/// Returns the range of the value of `name`, in the MessagePack map that starts at `map_offset`.
fn find_field(payload: &[u8], map_offset: usize, name: &str) -> Option<Range<usize>> {
    let mut rest = &payload[map_offset..];
    for _ in 0..rmp::decode::read_map_len(&mut rest).ok()? {
        let (field, value) = rmp::decode::read_str_from_slice(rest).ok()?;
        rest = value;
        rmp_serde::from_read::<_, IgnoredAny>(&mut rest).ok()?;
        if field == name {
            return Some(payload.len() - value.len()..payload.len() - rest.len());
        }
    }
    None
}

/// Holds the last value of each list's key that it has processed.
#[derive(Default)]
pub struct ListJoiner(HashMap<String, Bytes>);

impl ListJoiner {
    /// Remembers a list, and makes a split record whole. A deletion has an empty value. It fails if
    /// the record names another list than the remembered one.
    pub fn process_pair(&mut self, pair: &mut KeyValue) -> Result<(), Error> {
        if let Some(name) = pair.key.strip_prefix(LIST_PREFIX) {
            match pair.value.len() {
                0..HEADER_BYTES => self.0.remove(name),
                // A slice would keep the buffer of its whole response allocated.
                _ => self.0.insert(name.into(), Bytes::copy_from_slice(&pair.value)),
            };
        } else if let Some(record) = decode_split_record(pair) {
            let list = self.0.get(&pair.key[RECORD_PREFIX.len()..]);
            let Some(list) = list.filter(|it| it[..HEADER_BYTES] == record.list_header) else {
                let reason = format!("its list of snapshots is not stored under {LIST_PREFIX}");
                return Err(Error::InvalidValue { key: pair.key.clone(), reason });
            };
            let (header, list) = (&pair.value[..HEADER_BYTES], &list[HEADER_BYTES..]);
            pair.value = [header, &record.before_list, list, &record.after_list].concat().into();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use mirrorvol_core::{format::Format, record::VolumeRecord, snapshot::Snapshot};
    use mirrorvol_fixtures::{Encoding, Sampler, check_fixtures};

    use super::*;
    use crate::entry::{decode_value, format_entry_key};

    fn build_record(seed: u64, snapshot_count: u64) -> Option<VolumeRecord> {
        let mut record: VolumeRecord = Sampler::new(seed).build_value()?;
        let build_snapshot = |index| Snapshot {
            id: mirrorvol_core::id::SnapshotId(index),
            name: format!("published-{index}").parse().unwrap(),
            size_bytes: 1 << 30,
            created_millis: index,
            epoch: record.membership.epoch,
            origin_id: None,
            group_id: None,
        };
        record.snapshots.published = (0..snapshot_count).map(build_snapshot).collect();
        Some(record)
    }

    fn list_stored_pairs(record: &VolumeRecord, format: Format) -> Vec<KeyValue> {
        let key = format_entry_key::<VolumeRecord>(&record.name);
        let encoded = EncodedValue::new(&key, record, &ActiveFormat::new(format));
        let puts = encoded.build_writes(None, 0).into_iter().filter_map(|write| write.put);
        puts.map(|put| KeyValue { key: put.key, value: put.value, ..KeyValue::default() }).collect()
    }

    #[test]
    fn etcd_value_matches_its_format_fixtures() {
        check_fixtures::<Gated<SplitRecord, 7>>("etcd-split-volume", Encoding::Named);
    }

    #[test]
    fn only_a_long_list_of_format_7_is_split_and_joining_restores_the_record() {
        for (snapshot_count, format, expected_count) in [(256, 7, 2), (256, 6, 1), (3, 7, 1)] {
            let records =
                Vec::from_iter((0..200).filter_map(|it| build_record(it, snapshot_count)));
            assert!(!records.is_empty());
            for record in records {
                let pairs = list_stored_pairs(&record, Format(format));
                assert_eq!(pairs.len(), expected_count);
                let [pair] = &join_pairs(pairs).unwrap()[..] else { panic!("expected one record") };
                assert_eq!(decode_value::<VolumeRecord>(pair).unwrap().value, record);
            }
        }
    }

    #[test]
    fn record_is_not_joined_with_another_version_of_its_list() {
        let [earlier, later] = [255, 256].map(|count| {
            let record = (0..).find_map(|seed| build_record(seed, count)).unwrap();
            list_stored_pairs(&record, Format(7))
        });
        assert!(join_pairs(vec![earlier[0].clone(), later[1].clone()]).is_err());
        assert!(join_pairs(vec![later[1].clone()]).is_err());
        assert!(decode_value::<VolumeRecord>(&later[1]).is_err());
    }
}
