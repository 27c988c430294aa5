//! Bounds the requests' records.
//!
//! A record's age is the time since this process first saw its last change. So no wall clock shortens
//! the retention, and a new election only extends it.

use std::{
    cmp::Reverse,
    collections::HashMap,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};

use super::{OVERFLOW_KEY, TABLE};
use crate::{
    Client, Error,
    entry::format_prefix,
    etcd::messages::{Compare, KeyValue, RequestOp, TxnRequest},
};

const MAX_CONCURRENT_OPERATIONS: usize = 240;
/// New keys are refused while the records exceed this multiple of a bound.
const OVERFLOW_FACTOR: usize = 2;

#[derive(Clone, Copy)]
pub struct RequestRetention {
    pub max_age: Duration,
    /// No younger record is deleted.
    pub min_age: Duration,
    /// The oldest records beyond either bound are deleted before `max_age`.
    pub max_count: usize,
    pub max_bytes: usize,
}

impl Default for RequestRetention {
    fn default() -> Self {
        Self {
            max_age: Duration::from_hours(24),
            min_age: Duration::from_mins(10),
            max_count: 50_000,
            max_bytes: 64 << 20,
        }
    }
}

#[derive(Clone, Copy)]
struct Usage {
    revision: i64,
    seen_time: Instant,
    bytes: usize,
}

#[derive(Default)]
pub struct RequestExpiry {
    retention: RequestRetention,
    usage_by_key: HashMap<String, Usage>,
}

impl RequestExpiry {
    pub fn new(retention: RequestRetention) -> Self {
        Self { retention, ..Self::default() }
    }

    pub async fn delete_expired_requests(&mut self, client: &Client) -> Result<(), Error> {
        let (pairs, revision) = client.list_prefix(&format_prefix(TABLE), true).await?;
        self.update_usage(client, pairs).await?;
        let (expired_prefixes, has_overflow) = self.select_expired_requests(Instant::now());
        // A request that was repeated after the listing stays.
        let deletions = expired_prefixes.into_iter().map(|prefix| {
            Ok(RequestOp::new_txn(TxnRequest {
                compare: vec![Compare::for_unmodified_prefix(prefix, revision)],
                success: vec![RequestOp::new_prefix_deletion(prefix)],
                failure: Vec::new(),
            }))
        });
        let delete = |deletion| client.write_unconditionally(deletion);
        stream::iter(Vec::from_iter(deletions))
            .try_for_each_concurrent(MAX_CONCURRENT_OPERATIONS, delete)
            .await?;
        match (client.read_key(OVERFLOW_KEY).await?.0, has_overflow) {
            (None, true) => {
                client
                    .write_unconditionally(RequestOp::new_put(OVERFLOW_KEY, Bytes::new(), 0))
                    .await
            }
            (Some(_), false) => {
                client.write_unconditionally(RequestOp::new_delete(OVERFLOW_KEY)).await
            }
            _ => Ok(()),
        }
    }

    /// Reads only the values that have changed, for their sizes.
    async fn update_usage(&mut self, client: &Client, pairs: Vec<KeyValue>) -> Result<(), Error> {
        let known = &self.usage_by_key;
        let reads = stream::iter(pairs).map(|KeyValue { key, mod_revision, .. }| async move {
            if let Some(&usage) = known.get(&key).filter(|usage| usage.revision == mod_revision) {
                return Ok::<_, Error>((key, usage));
            }
            let bytes = key.len() + client.read_key(&key).await?.0.map_or(0, |it| it.value.len());
            Ok((key, Usage { revision: mod_revision, seen_time: Instant::now(), bytes }))
        });
        self.usage_by_key = reads.buffer_unordered(MAX_CONCURRENT_OPERATIONS).try_collect().await?;
        Ok(())
    }

    /// Returns the prefixes of the requests to delete, and whether the others are too many.
    fn select_expired_requests(&self, now: Instant) -> (Vec<&str>, bool) {
        let prefix_length = super::RequestId(0).format_prefix().len();
        let mut usage_by_prefix = HashMap::<&str, Usage>::new();
        for (key, usage) in &self.usage_by_key {
            let Some(prefix) = key.get(..prefix_length).filter(|it| it.ends_with('/')) else {
                continue;
            };
            let total = usage_by_prefix.entry(prefix).or_insert(Usage { bytes: 0, ..*usage });
            total.revision = total.revision.max(usage.revision);
            total.seen_time = total.seen_time.max(usage.seen_time);
            total.bytes += usage.bytes;
        }
        let mut requests = Vec::from_iter(usage_by_prefix);
        requests.sort_by_key(|(_, usage)| Reverse(usage.revision));
        let RequestRetention { max_age, min_age, max_count, max_bytes } = self.retention;
        let (mut expired_prefixes, mut kept_count, mut kept_bytes) = (Vec::new(), 0, 0);
        for (prefix, usage) in requests {
            let has_room = kept_count < max_count && kept_bytes + usage.bytes <= max_bytes;
            if now - usage.seen_time < if has_room { max_age } else { min_age } {
                (kept_count, kept_bytes) = (kept_count + 1, kept_bytes + usage.bytes);
            } else {
                expired_prefixes.push(prefix);
            }
        }
        let has_overflow =
            kept_count > OVERFLOW_FACTOR * max_count || kept_bytes > OVERFLOW_FACTOR * max_bytes;
        (expired_prefixes, has_overflow)
    }
}

#[cfg(test)]
mod tests {
    use super::{super::RequestId, *};

    /// `requests` has the age in minutes and the size of each, oldest first. Returns the indexes of the
    /// expired ones, and whether there is an overflow.
    fn select_expired(requests: &[(u64, usize)]) -> (Vec<usize>, bool) {
        let retention = RequestRetention { max_count: 2, max_bytes: 100, ..Default::default() };
        let (mut expiry, now) =
            (RequestExpiry::new(retention), Instant::now() + Duration::from_hours(48));
        let get_prefix = |index: usize| RequestId(index as u128).format_prefix();
        for (index, &(age_minutes, bytes)) in requests.iter().enumerate() {
            let seen_time = now - Duration::from_mins(age_minutes);
            let usage = Usage { revision: index as i64, seen_time, bytes: bytes / 2 };
            for suffix in ["record", "writes/volumes/vm/1"] {
                expiry.usage_by_key.insert(get_prefix(index) + suffix, usage);
            }
        }
        let (prefixes, has_overflow) = expiry.select_expired_requests(now);
        let indexes = (0..requests.len()).filter(|&it| prefixes.contains(&get_prefix(it).as_str()));
        (indexes.collect(), has_overflow)
    }

    #[test]
    fn records_expire_after_a_day_or_beyond_a_bound() {
        assert_eq!(select_expired(&[(24 * 60, 2), (24 * 60 - 1, 2)]), (vec![0], false));
        assert_eq!(select_expired(&[(13, 2), (12, 2), (11, 2), (10, 2)]), (vec![0, 1], false));
        assert_eq!(select_expired(&[(12, 60), (11, 60)]), (vec![0], false));
    }

    #[test]
    fn young_records_stay_and_cause_an_overflow() {
        assert_eq!(select_expired(&[(9, 2); 4]), (vec![], false));
        assert_eq!(select_expired(&[(9, 2); 5]), (vec![], true));
        assert_eq!(select_expired(&[(9, 102); 2]), (vec![], true));
    }
}
