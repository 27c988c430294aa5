//! A bounded history of what happened to each volume and node.
//!
//! The key is `events/SUBJECT/TIME-HASH`, with a hash of the source and the message. So one subject's
//! events are a range, and keys alone suffice to order them, find repetitions and trim them.

use std::{
    cmp::Reverse,
    collections::{HashMap, HashSet},
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
};

use futures_util::{StreamExt, TryStreamExt, stream};
use mirrorvol_core::id::Name;
use serde::{Deserialize, Serialize};

use crate::{
    Client, Error, RequestId,
    entry::{encode_value, format_key, format_prefix},
    etcd::messages::{KeyValue, RequestOp},
    get_unix_time_ms,
};

const TABLE: &str = "events";
pub const MAX_EVENTS_PER_SUBJECT: usize = 100;
pub const MAX_EVENT_COUNT: usize = 50_000;
const MAX_CONCURRENT_OPERATIONS: usize = 240;
/// The longest cycle of events whose repetitions are omitted.
const MAX_CYCLE_LENGTH: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EventLevel {
    Info,
    Warning,
    Error,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Event {
    /// Unix time, by the clock of `source`.
    pub time_ms: u64,
    pub level: EventLevel,
    /// The process that reports the event.
    pub source: Name,
    pub volume: Option<Name>,
    pub node: Option<Name>,
    pub message: String,
    /// The holder of the API token whose request caused the event.
    pub actor: Option<Name>,
}

/// Orders the events as etcd has stored them, which their sources' clocks do not.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct EventPosition {
    pub revision: i64,
    /// The key within the table. One transaction can store many events.
    pub name: String,
}

impl Event {
    pub fn new(level: EventLevel, source: Name, message: String) -> Self {
        Self {
            time_ms: get_unix_time_ms(),
            level,
            source,
            volume: None,
            node: None,
            message,
            actor: None,
        }
    }

    pub(crate) fn format_subject(&self) -> String {
        match (&self.volume, &self.node) {
            (Some(volume), _) => format!("volume:{volume}"),
            (None, Some(node)) => format!("node:{node}"),
            (None, None) => "cluster".into(),
        }
    }

    /// The hash of an operator's event includes its time, so it never counts as a repetition.
    pub(crate) fn compute_hash(&self) -> u32 {
        let request = self.actor.as_ref().map(|actor| (actor, self.time_ms));
        let fields = (&self.source, &self.message, request);
        BuildHasherDefault::<DefaultHasher>::new().hash_one(fields) as u32
    }

    fn format_key(&self) -> String {
        self.format_key_with_hash(self.compute_hash())
    }

    fn format_key_with_hash(&self, hash: u32) -> String {
        let (subject, time_ms) = (self.format_subject(), self.time_ms);
        format_key(TABLE, format_args!("{subject}/{time_ms:015}-{hash:08x}"))
    }

    fn build_put(&self) -> RequestOp {
        RequestOp::new_put(&self.format_key(), encode_value(self), 0)
    }
}

impl Client {
    /// Stores `event` in the background. It is lost if the process ends first.
    pub fn publish_event(&self, event: Event) {
        self.events.push_event(event);
    }

    /// Returns once etcd has `events` in place of `replaced_event`. After a failed write, that event
    /// remains, and the rest is stored in the background.
    pub async fn store_or_queue_events(&self, events: Vec<Event>, replaced_event: Option<Event>) {
        let writes =
            stream::iter(events.iter().map(|event| Ok(event.build_put())).collect::<Vec<_>>());
        let write = |put| self.write_unconditionally(put);
        if writes.try_for_each_concurrent(MAX_CONCURRENT_OPERATIONS, write).await.is_err() {
            events.into_iter().for_each(|event| self.publish_event(event));
        } else if let Some(event) = replaced_event {
            let _ = self.write_unconditionally(RequestOp::new_delete(&event.format_key())).await;
        }
    }

    /// Stores the `events` of the keyed request `id`. If it `is_resumed`, those are omitted that an
    /// earlier attempt has stored.
    pub async fn store_request_events(
        &self,
        id: RequestId,
        is_resumed: bool,
        events: &[Event],
    ) -> Result<(), Error> {
        let store_event = async |event: &Event| {
            let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one((id.0, &event.message));
            let key = event.format_key_with_hash(hash as u32);
            if is_resumed {
                let (pairs, _) = self.list_prefix(&format!("{}/", split_key(&key).0), true).await?;
                if pairs.iter().any(|pair| has_same_hash(&pair.key, &key)) {
                    return Ok(());
                }
            }
            self.write_unconditionally(RequestOp::new_put(&key, encode_value(event), 0)).await
        };
        let writes = stream::iter(Vec::from_iter(events.iter().map(store_event)));
        writes.buffer_unordered(MAX_CONCURRENT_OPERATIONS).try_collect().await
    }

    pub async fn store_event(&self, event: &Event) -> Result<(), Error> {
        self.write_unconditionally(event.build_put()).await
    }

    /// Returns the newest `limit` events of one volume or of the whole cluster, oldest first.
    pub async fn list_events(
        &self,
        volume: Option<&Name>,
        limit: usize,
    ) -> Result<Vec<(EventPosition, Event)>, Error> {
        let prefix = match volume {
            Some(volume) => format_key(TABLE, format_args!("volume:{volume}/")),
            None => format_prefix(TABLE),
        };
        let mut positions = self.list_event_positions(&prefix).await?;
        positions.truncate(limit);
        positions.reverse();
        self.read_events(positions).await
    }

    /// Returns the first `limit` events that were stored after the one at `position`, in that order.
    pub async fn list_events_after(
        &self,
        position: &EventPosition,
        limit: usize,
    ) -> Result<Vec<(EventPosition, Event)>, Error> {
        let mut positions = self.list_event_positions(&format_prefix(TABLE)).await?;
        positions.retain(|other| other > position);
        positions.sort();
        positions.truncate(limit);
        self.read_events(positions).await
    }

    /// Returns them newest first, without repetitions.
    async fn list_event_positions(&self, prefix: &str) -> Result<Vec<EventPosition>, Error> {
        let keys = self.list_event_keys(prefix).await?.into_iter();
        let prefix_length = format_prefix(TABLE).len();
        let build_position = |(pair, _): (KeyValue, _)| EventPosition {
            revision: pair.create_revision,
            name: pair.key[prefix_length..].into(),
        };
        Ok(keys.filter(|(_, is_repetition)| !is_repetition).map(build_position).collect())
    }

    /// Omits the events that were deleted after the listing.
    async fn read_events(
        &self,
        positions: Vec<EventPosition>,
    ) -> Result<Vec<(EventPosition, Event)>, Error> {
        let reads = stream::iter(positions).map(|position| async move {
            let stored = self.read_value::<Event>(&format_key(TABLE, &position.name)).await?;
            Ok(stored.map(|stored| (position, stored.value)))
        });
        let events = reads.buffered(MAX_CONCURRENT_OPERATIONS);
        events.try_filter_map(|event| async { Ok(event) }).try_collect().await
    }

    /// Deletes repetitions, and the oldest events beyond `MAX_EVENTS_PER_SUBJECT` and `MAX_EVENT_COUNT`.
    pub async fn trim_events(&self) -> Result<(), Error> {
        let keys = self.list_event_keys(&format_prefix(TABLE)).await?;
        let mut counts_by_subject = HashMap::new();
        let mut kept_count = 0;
        let mut deletions = Vec::new();
        for (KeyValue { key, .. }, is_repetition) in &keys {
            let count = counts_by_subject.entry(split_key(key).0).or_insert(0);
            if !is_repetition && *count < MAX_EVENTS_PER_SUBJECT && kept_count < MAX_EVENT_COUNT {
                *count += 1;
                kept_count += 1;
            } else {
                deletions.push(Ok(RequestOp::new_delete(key)));
            }
        }
        let delete = |deletion| self.write_unconditionally(deletion);
        stream::iter(deletions).try_for_each_concurrent(MAX_CONCURRENT_OPERATIONS, delete).await
    }

    /// Returns the keys newest first, each with whether it is a repetition. Events of one
    /// millisecond are in the order of their writes.
    async fn list_event_keys(&self, prefix: &str) -> Result<Vec<(KeyValue, bool)>, Error> {
        let (mut pairs, _) = self.list_prefix(prefix, true).await?;
        pairs.sort_by_cached_key(|pair| Reverse((split_key(&pair.key).1, pair.create_revision)));
        let repetitions = find_repetitions(pairs.iter().map(|pair| pair.key.as_str()));
        Ok(pairs.iter().map(|pair| (pair.clone(), repetitions.contains(&*pair.key))).collect())
    }
}

/// Returns those of the ordered `keys` that have an equal event shortly before and shortly after
/// them. That leaves the first and the last round of a loop, such as a client's repeated refusal.
fn find_repetitions<'a>(keys: impl Iterator<Item = &'a str>) -> HashSet<&'a str> {
    let mut keys_by_subject: HashMap<_, Vec<_>> = HashMap::new();
    keys.for_each(|key| keys_by_subject.entry(split_key(key).0).or_default().push(key));
    let mut repetitions = HashSet::new();
    for keys in keys_by_subject.values() {
        for (index, key) in keys.iter().enumerate() {
            let is_equal = |other: &&str| has_same_hash(other, key);
            if keys[..index].iter().rev().take(MAX_CYCLE_LENGTH).any(is_equal)
                && keys[index + 1..].iter().take(MAX_CYCLE_LENGTH).any(is_equal)
            {
                repetitions.insert(*key);
            }
        }
    }
    repetitions
}

fn has_same_hash(key: &str, other_key: &str) -> bool {
    key.rsplit('-').next() == other_key.rsplit('-').next()
}

/// Returns the subject's prefix and the time.
fn split_key(key: &str) -> (&str, u64) {
    let (subject, suffix) = key.rsplit_once('/').unwrap_or_default();
    (subject, suffix.split('-').next().and_then(|time| time.parse().ok()).unwrap_or(0))
}
