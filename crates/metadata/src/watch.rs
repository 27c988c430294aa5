//! Watches that outlast member failures and compaction.
//!
//! Each watch reads its keys, follows the changes after that read, and starts again on any failure.
//! A lost event is such a failure, so a consumer sees it as a delay.

use std::{collections::BTreeMap, time::Duration};

use mirrorvol_core::id::Name;
use serde::de::DeserializeOwned;
use tokio::{sync::mpsc, time::sleep};

use crate::{
    Client, Entry, Error, Stored,
    entry::{ENTRY_ROOT, decode_value, format_entry_key, format_entry_prefix},
    etcd::{
        add_jitter,
        messages::{KeyValue, WatchEvent},
        subscribers::WatchedKeys,
        transport::Priority,
    },
    snapshot_lists::{ListJoiner, RECORD_PREFIX, format_list_key},
};

const RESTART_DELAY: Duration = Duration::from_millis(500);
const MAX_QUEUED_CHANGES: usize = 1024;

#[derive(Clone, Debug, PartialEq)]
pub enum Change<T> {
    Put(Stored<T>),
    Delete(Name),
}

/// A change of a key of any type.
pub struct EncodedChange(pub(crate) WatchEvent);

impl EncodedChange {
    /// Returns `None` if the key is not an entry of type `T`. An invalid value is logged and
    /// skipped, so that it does not hide the other entries.
    pub fn decode_as<T: Entry>(&self) -> Option<Change<T>> {
        let WatchEvent { is_deletion, kv } = &self.0;
        let name = kv.key.strip_prefix(ENTRY_ROOT)?.strip_prefix(T::TABLE)?.strip_prefix('/')?;
        if *is_deletion {
            return name.parse().ok().map(Change::Delete);
        }
        decode_value(kv).inspect_err(|error| tracing::error!(%error)).ok().map(Change::Put)
    }
}

/// The changes of one or more whole transactions, in order.
pub struct StoreUpdate {
    /// `changes` holds all watched entries, and replaces everything before it. This is so for the
    /// first update and after each interruption.
    pub is_snapshot: bool,
    /// The revision of the last change, or of the snapshot.
    pub revision: i64,
    pub changes: Vec<EncodedChange>,
}

impl StoreUpdate {
    /// Brings a copy of all entries of type `T` up to `revision`.
    pub fn apply_to_table<T: Entry>(&self, table: &mut BTreeMap<Name, Stored<T>>) {
        if self.is_snapshot {
            table.clear();
        }
        for change in self.changes.iter().filter_map(EncodedChange::decode_as::<T>) {
            match change {
                Change::Put(stored) => table.insert(stored.value.get_name().clone(), stored),
                Change::Delete(name) => table.remove(&name),
            };
        }
    }
}

/// The successive values of one entry, starting with the present one. Values may be repeated, and
/// are skipped during an interruption. Dropping it ends the watch.
pub type EntryWatch<T> = mpsc::Receiver<Option<Stored<T>>>;

impl Client {
    pub fn watch_entry<T: Entry>(&self, name: &Name) -> EntryWatch<T> {
        self.watch_value(format_entry_key::<T>(name))
    }

    pub(crate) fn watch_value<T: DeserializeOwned + Send + 'static>(
        &self,
        key: String,
    ) -> EntryWatch<T> {
        let client = self.clone();
        spawn_watch(move |sender| {
            let (client, key) = (client.clone(), key.clone());
            async move {
                let result = client.follow_entry(key, sender).await;
                if let Priority::Background = client.priority {
                    client.wait_for_renewal().await;
                }
                result
            }
        })
    }

    /// Watches all entries of type `T`, until the receiver is dropped.
    pub fn watch_entries<T: Entry>(&self) -> mpsc::Receiver<StoreUpdate> {
        let prefix = format_entry_prefix::<T>();
        assert_ne!(prefix, RECORD_PREFIX, "only `watch_store` also follows the lists of snapshots");
        self.watch_prefix(prefix)
    }

    pub(crate) fn watch_prefix(&self, prefix: String) -> mpsc::Receiver<StoreUpdate> {
        let client = self.clone();
        spawn_watch(move |sender| {
            let (client, prefix) = (client.clone(), prefix.clone());
            async move { client.follow_keys(WatchedKeys::Prefix(&prefix), sender).await }
        })
    }

    /// Like `watch_prefix`, without the listing: each snapshot is empty, and a lost event is not detected.
    pub(crate) fn watch_changes(&self, prefix: String) -> mpsc::Receiver<StoreUpdate> {
        let client = self.clone();
        spawn_watch(move |sender| {
            let (client, prefix) = (client.clone(), prefix.clone());
            async move { client.follow_keys(WatchedKeys::Unlisted(&prefix), sender).await }
        })
    }

    /// Watches the entries of all types, until the receiver is dropped. Every write to etcd causes
    /// an update, so the updates reach each revision that `get_revision` returns, and skip none.
    pub fn watch_store(&self) -> mpsc::Receiver<StoreUpdate> {
        let client = self.clone();
        spawn_watch(move |sender| {
            let (client, keys) = (client.clone(), WatchedKeys::All { listed_prefix: ENTRY_ROOT });
            async move { client.follow_keys(keys, sender).await }
        })
    }

    async fn follow_entry<T: DeserializeOwned>(
        &self,
        key: String,
        sender: mpsc::Sender<Option<Stored<T>>>,
    ) -> Result<(), Error> {
        let (current, revision) = self.read_key(&key).await?;
        let (keys, pairs) = (WatchedKeys::Key(&key), current.as_slice());
        let mut changes = self.watch_stream.subscribe_to_keys(keys, pairs, revision, self.priority);
        let _ = sender.send(current.as_ref().map(decode_value).transpose()?).await;
        let mut joiner = ListJoiner::default();
        while let Some(events) = changes.recv().await {
            for WatchEvent { is_deletion, mut kv } in events {
                // If the list has changed again, a later event has the record that names it.
                if !self.join_snapshot_list(&mut joiner, &mut kv).await? {
                    continue;
                }
                let _ =
                    sender.send(if is_deletion { None } else { Some(decode_value(&kv)?) }).await;
            }
        }
        Ok(())
    }

    /// Returns whether `pair` is whole now. It reads the list unless `joiner` has the right one.
    async fn join_snapshot_list(
        &self,
        joiner: &mut ListJoiner,
        pair: &mut KeyValue,
    ) -> Result<bool, Error> {
        if joiner.process_pair(pair).is_ok() {
            return Ok(true);
        }
        let key = format_list_key(&pair.key).expect("only a record can lack its list");
        if let (Some(mut list), _) = self.read_key(&key).await? {
            joiner.process_pair(&mut list)?;
        }
        Ok(joiner.process_pair(pair).is_ok())
    }

    async fn follow_keys(
        &self,
        keys: WatchedKeys<'_>,
        sender: mpsc::Sender<StoreUpdate>,
    ) -> Result<(), Error> {
        let (mut pairs, revision) = match keys.get_listed_prefix() {
            Some(prefix) => self.list_prefix(prefix, false).await?,
            None => (Vec::new(), self.get_revision().await?),
        };
        let mut responses =
            self.watch_stream.subscribe_to_keys(keys, &pairs, revision, Priority::Urgent);
        let mut joiner = ListJoiner::default();
        // `decode_as` reports a record that stays split, like any invalid value.
        pairs.iter_mut().for_each(|pair| _ = joiner.process_pair(pair));
        let puts = pairs.into_iter().map(|kv| EncodedChange(WatchEvent { is_deletion: false, kv }));
        let _ =
            sender.send(StoreUpdate { is_snapshot: true, revision, changes: puts.collect() }).await;
        while let Some(mut events) = responses.recv().await {
            events.iter_mut().try_for_each(|event| joiner.process_pair(&mut event.kv))?;
            let revision = events.last().map_or(revision, |event| event.kv.mod_revision);
            let changes = events.into_iter().map(EncodedChange).collect();
            let _ = sender.send(StoreUpdate { is_snapshot: false, revision, changes }).await;
        }
        Ok(())
    }
}

/// Repeats `follow` until the returned receiver is dropped.
fn spawn_watch<T: Send + 'static, F: Future<Output = Result<(), Error>> + Send>(
    follow: impl Fn(mpsc::Sender<T>) -> F + Send + 'static,
) -> mpsc::Receiver<T> {
    let (sender, receiver) = mpsc::channel(MAX_QUEUED_CHANGES);
    tokio::spawn(async move {
        loop {
            tokio::select! {
                () = sender.closed() => return,
                result = follow(sender.clone()) => {
                    if let Err(error @ Error::InvalidValue { .. }) = result {
                        tracing::error!(%error, "cannot watch etcd");
                    }
                }
            }
            sleep(add_jitter(RESTART_DELAY)).await;
        }
    });
    receiver
}
