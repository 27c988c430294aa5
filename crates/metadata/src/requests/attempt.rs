//! One execution of a request's handler, and the replay of the writes that earlier ones have made.
//!
//! The handler runs again from its start. While an entry has an earlier write that was not replayed,
//! each change of the entry is evaluated on the value that this write replaced, and is not stored. The
//! first change that modifies this value is that write. So the handler takes the same path, gets the
//! same results, and reverts nothing that another request has done since.

use std::{
    collections::{HashMap, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use mirrorvol_core::{format::Gated, id::Name};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{RequestId, RequestRecord, build_record_conditions};
use crate::{
    Client, Entry, Error, Stored,
    entry::{decode_value, encode_value},
    etcd::messages::{Compare, KeyValue, RequestOp, TxnRequest},
};

/// A handler that repeats a change this often without reaching its earlier write has left its path.
const MAX_UNMATCHED_CHANGE_COUNT: usize = 8;

tokio::task_local! {
    static ATTEMPT: Option<Arc<Attempt>>;
}

/// With `None`, the writes of `future` are neither recorded nor replayed. That suits locks and probes,
/// which every attempt must repeat.
pub fn run_in_attempt<F: Future>(
    attempt: Option<Arc<Attempt>>,
    future: F,
) -> impl Future<Output = F::Output> {
    ATTEMPT.scope(attempt, future)
}

/// Returns the attempt that the present task executes, until it has ended.
pub fn find_attempt() -> Option<Arc<Attempt>> {
    ATTEMPT.try_with(Clone::clone).ok().flatten().filter(|it| !it.has_ended.load(Relaxed))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum WriteKind {
    Creation,
    Update,
    Deletion,
}

#[derive(Serialize, Deserialize)]
pub(super) struct WriteRecord {
    kind: WriteKind,
    /// The encoded entry: after a creation, and before an update or a deletion.
    value: Bytes,
    random_id: u64,
}

struct EarlierWrite {
    /// Has the revision of the write, and the value of its `WriteRecord`.
    pair: KeyValue,
    unmatched_change_count: usize,
}

pub struct Attempt {
    id: RequestId,
    record: Gated<RequestRecord>,
    /// They require `record`. A bulk request has a large record and many writes, so it is encoded once.
    conditions: Gated<Vec<Compare>>,
    is_resumed: bool,
    random_id: u64,
    has_earlier_writes: bool,
    /// Those that were not replayed, by the entry's prefix, oldest first.
    earlier_writes: Mutex<HashMap<(String, WriteKind), VecDeque<EarlierWrite>>>,
    next_write_number: AtomicU64,
    has_ended: AtomicBool,
}

/// What an attempt adds to the transaction of one write.
pub(crate) struct TrackedWrite {
    attempt: Arc<Attempt>,
    put: RequestOp,
}

impl Attempt {
    pub(super) fn new(id: RequestId, record: Gated<RequestRecord>, is_resumed: bool) -> Self {
        Self {
            id,
            conditions: record.clone().map(|_| build_record_conditions(id, &record)),
            record,
            is_resumed,
            random_id: fastrand::u64(..),
            has_earlier_writes: false,
            earlier_writes: Mutex::default(),
            next_write_number: fastrand::u64(..).into(),
            has_ended: false.into(),
        }
    }

    pub(super) async fn load_writes(&mut self, client: &Client) -> Result<(), Error> {
        let (mut pairs, _) = client.list_prefix(&self.format_writes_prefix(), false).await?;
        pairs.sort_by_key(|pair| pair.mod_revision);
        for pair in pairs {
            let write = decode_value::<Gated<WriteRecord>>(&pair)?.value;
            (self.random_id, self.has_earlier_writes) = (write.random_id, true);
            let prefix = pair.key.trim_end_matches(|last| last != '/').to_owned();
            let pair = KeyValue { value: write.value.clone(), ..pair };
            let writes = self.earlier_writes.get_mut().entry((prefix, write.kind)).or_default();
            writes.push_back(EarlierWrite { pair, unmatched_change_count: 0 });
        }
        Ok(())
    }

    pub fn get_record(&self) -> &Gated<RequestRecord> {
        &self.record
    }

    /// Returns whether an earlier attempt has run, with or without a write.
    pub fn is_resumed(&self) -> bool {
        self.is_resumed
    }

    pub fn has_earlier_writes(&self) -> bool {
        self.has_earlier_writes
    }

    /// Returns a random number. It is that of the earlier attempts if any of their writes remains.
    pub fn get_random_id(&self) -> u64 {
        self.random_id
    }

    /// Later writes of the tasks that the handler has spawned are no part of the request.
    pub fn mark_ended(&self) {
        self.has_ended.store(true, Relaxed);
    }

    fn format_writes_prefix(&self) -> String {
        self.id.format_prefix() + "writes/"
    }

    fn format_table_prefix<T: Entry>(&self) -> String {
        format!("{}{}/", self.format_writes_prefix(), T::TABLE)
    }

    fn format_entry_prefix<T: Entry>(&self, name: &Name) -> String {
        format!("{}{name}/", self.format_table_prefix::<T>())
    }

    /// Returns the result of `change` in an earlier attempt, or `None` if it must be applied now.
    pub fn replay_update<T: Entry + PartialEq, E>(
        &self,
        name: &Name,
        change: impl FnOnce(&mut T) -> Result<(), E>,
    ) -> Result<Option<Stored<T>>, Error> {
        let key = (self.format_entry_prefix::<T>(name), WriteKind::Update);
        let pair =
            self.earlier_writes.lock().get(&key).and_then(|it| Some(it.front()?.pair.clone()));
        let Some(pair) = pair else { return Ok(None) };
        let former = decode_value::<T>(&pair)?;
        let mut value = former.value.clone();
        let mut has_diverged = change(&mut value).is_err();
        if let Some(writes) = self.earlier_writes.lock().get_mut(&key)
            && writes.pop_front_if(|_| value != former.value).is_none()
            && let Some(write) = writes.front_mut()
        {
            write.unmatched_change_count += 1;
            has_diverged |= write.unmatched_change_count > MAX_UNMATCHED_CHANGE_COUNT;
        }
        if has_diverged {
            return Err(Error::Interrupted(format!("its change of {name} cannot be completed")));
        }
        Ok(Some(Stored { revision: former.revision, value }))
    }

    pub fn has_unreplayed_update<T: Entry>(&self, name: &Name) -> bool {
        let key = (self.format_entry_prefix::<T>(name), WriteKind::Update);
        self.earlier_writes.lock().get(&key).is_some_and(|writes| !writes.is_empty())
    }

    /// Returns the entry as an earlier attempt has created it.
    pub fn replay_creation<T: Entry>(&self, name: &Name) -> Result<Option<Stored<T>>, Error> {
        self.replay_write(name, WriteKind::Creation)
    }

    /// Returns the entry as it was when an earlier attempt deleted it.
    pub fn replay_deletion<T: Entry>(&self, name: &Name) -> Result<Option<Stored<T>>, Error> {
        self.replay_write(name, WriteKind::Deletion)
    }

    fn replay_write<T: Entry>(
        &self,
        name: &Name,
        kind: WriteKind,
    ) -> Result<Option<Stored<T>>, Error> {
        let key = (self.format_entry_prefix::<T>(name), kind);
        let write = self.earlier_writes.lock().get_mut(&key).and_then(VecDeque::pop_front);
        write.map(|write| decode_value(&write.pair)).transpose()
    }

    /// Returns the entries that earlier attempts have deleted, as they were then. It replays nothing.
    pub fn list_deleted_entries<T: Entry>(&self) -> Result<Vec<T>, Error> {
        let (table_prefix, writes) = (self.format_table_prefix::<T>(), self.earlier_writes.lock());
        let deletions = writes.iter().filter(|((prefix, kind), _)| {
            *kind == WriteKind::Deletion && prefix.starts_with(&table_prefix)
        });
        deletions.flat_map(|(_, it)| it).map(|write| Ok(decode_value(&write.pair)?.value)).collect()
    }

    /// Returns whether an earlier write that was not replayed concerns another entry of `name`'s table.
    pub fn has_write_to_other_entry<T: Entry>(&self, name: &Name) -> bool {
        let (table_prefix, entry_prefix) =
            (self.format_table_prefix::<T>(), self.format_entry_prefix::<T>(name));
        (self.earlier_writes.lock().keys())
            .any(|(prefix, _)| prefix.starts_with(&table_prefix) && *prefix != entry_prefix)
    }

    /// Identifies one write, which may take several transactions until one succeeds.
    pub(crate) fn allocate_write_number(&self) -> u64 {
        self.next_write_number.fetch_add(1, Relaxed)
    }
}

impl TrackedWrite {
    pub(crate) fn extend_transaction(
        &self,
        conditions: &mut Vec<Compare>,
        puts: &mut Vec<RequestOp>,
    ) {
        conditions.extend(self.attempt.conditions.iter().cloned());
        puts.push(self.put.clone());
    }
}

impl Client {
    /// Returns a client for one update that replaces `former`, which another task may send.
    pub fn create_update_client<T: Entry>(&self, former: &T) -> Self {
        self.create_tracked_client(WriteKind::Update, former, None)
    }

    /// Returns a client whose next conditional write belongs to the present attempt, if there is one.
    pub(crate) fn create_tracked_client<T: Entry>(
        &self,
        kind: WriteKind,
        entry: &T,
        write_number: Option<u64>,
    ) -> Self {
        self.replace_tracked_write(find_attempt().map(|attempt| {
            let write =
                WriteRecord { kind, value: encode_value(entry), random_id: attempt.random_id };
            let value = encode_value(&attempt.conditions.clone().map(|_| write));
            let number = write_number.unwrap_or_else(|| attempt.allocate_write_number());
            let key =
                format!("{}{number:016x}", attempt.format_entry_prefix::<T>(entry.get_name()));
            TrackedWrite { put: RequestOp::new_put(&key, value, 0), attempt }
        }))
    }

    /// Fails if this client's write belongs to an attempt that is no longer the request's.
    pub(crate) async fn check_tracked_write(&self) -> Result<(), Error> {
        let Some(TrackedWrite { attempt, .. }) = self.tracked_write.as_deref() else {
            return Ok(());
        };
        let is_current = self.read_request(attempt.id).await?.as_ref() == Some(&attempt.record);
        is_current.then_some(()).ok_or(Error::AttemptSuperseded)
    }

    /// Lets the next attempt change the entry again. The caller has seen that the request's changes of
    /// it were refused or reverted.
    pub async fn forget_writes<T: Entry>(&self, name: &Name) -> Result<(), Error> {
        let Some(attempt) = find_attempt() else { return Ok(()) };
        let txn = TxnRequest {
            compare: attempt.conditions.to_vec(),
            success: vec![RequestOp::new_prefix_deletion(&attempt.format_entry_prefix::<T>(name))],
            failure: Vec::new(),
        };
        self.write_unconditionally(RequestOp::new_txn(txn)).await
    }

    /// Requires that the request's response is stored.
    pub async fn delete_writes(&self, attempt: &Attempt) -> Result<(), Error> {
        self.write_unconditionally(RequestOp::new_prefix_deletion(&attempt.format_writes_prefix()))
            .await
    }
}
