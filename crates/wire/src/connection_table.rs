//! The bound on a listener's connections.
//!
//! A connection is evictable until its listener protects it, which the listener does once the peer
//! is authorized and has work. When the table is full, a new connection replaces the oldest
//! evictable one of the source that has the most. So idle connections never lock out a client.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap},
    net::IpAddr,
    sync::Arc,
};

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::CancellationToken;

/// A table's connections use at most one in this many of the process's file descriptors.
const DESCRIPTOR_LIMIT_DIVISOR: u64 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ConnectionSource {
    Address(IpAddr),
    /// The peer of a Unix socket.
    Process(Option<i32>),
}

pub struct ConnectionTable {
    capacity: usize,
    permits: Arc<Semaphore>,
    state: Mutex<TableState>,
}

#[derive(Default)]
struct TableState {
    next_id: u64,
    protected_count: usize,
    evictable: HashMap<ConnectionSource, BTreeMap<u64, CancellationToken>>,
}

impl TableState {
    fn insert_evictable(&mut self, slot: &ConnectionSlot) {
        self.evictable.entry(slot.source).or_default().insert(slot.id, slot.eviction.clone());
    }

    fn remove_evictable(&mut self, source: ConnectionSource, id: u64) -> Option<CancellationToken> {
        let connections = self.evictable.get_mut(&source)?;
        let eviction = connections.remove(&id);
        if connections.is_empty() {
            self.evictable.remove(&source);
        }
        eviction
    }

    /// Returns `None` if every connection is protected.
    fn evict_connection(&mut self) -> Option<()> {
        let (&source, connections) = (self.evictable.iter()).max_by_key(|(_, connections)| {
            (connections.len(), Reverse(connections.keys().next()))
        })?;
        let id = *connections.keys().next()?;
        self.remove_evictable(source, id).map(|eviction| eviction.cancel())
    }
}

impl ConnectionTable {
    /// The capacity is less than `max_connections` if the limit on file descriptors is low.
    pub fn new(max_connections: usize) -> Arc<Self> {
        let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let capacity = max_connections.min((descriptor_limit / DESCRIPTOR_LIMIT_DIVISOR) as usize);
        if capacity < max_connections {
            tracing::warn!(descriptor_limit, max_connections, capacity, "RLIMIT_NOFILE is low");
        }
        let permits = Arc::new(Semaphore::new(capacity));
        Arc::new(Self { capacity, permits, state: Mutex::default() })
    }

    /// Returns `None` if the table is full of protected connections. It waits only until an evicted
    /// connection has dropped its slot.
    pub async fn admit_connection(
        self: &Arc<Self>,
        source: ConnectionSource,
    ) -> Option<Arc<ConnectionSlot>> {
        let permit = match self.permits.clone().try_acquire_owned() {
            Ok(permit) => permit,
            Err(_) => {
                self.state.lock().evict_connection()?;
                self.permits.clone().acquire_owned().await.expect("the semaphore is never closed")
            }
        };
        let mut state = self.state.lock();
        state.next_id += 1;
        let (table, id, eviction) = (self.clone(), state.next_id, CancellationToken::new());
        let slot = ConnectionSlot { table, source, id, eviction, _permit: permit };
        state.insert_evictable(&slot);
        Some(Arc::new(slot))
    }

    /// Returns how many more connections can be protected.
    pub fn count_available_slots(&self) -> usize {
        self.capacity.saturating_sub(self.state.lock().protected_count)
    }
}

/// One connection's entry in a `ConnectionTable`.
pub struct ConnectionSlot {
    table: Arc<ConnectionTable>,
    source: ConnectionSource,
    id: u64,
    eviction: CancellationToken,
    _permit: OwnedSemaphorePermit,
}

impl ConnectionSlot {
    /// Returns `None` if the connection is evicted. The caller must then close it.
    pub async fn run_until_evicted<T>(&self, service: impl Future<Output = T>) -> Option<T> {
        self.eviction.run_until_cancelled(service).await
    }

    /// A connection has at most one guard at a time.
    pub fn prevent_eviction(self: &Arc<Self>) -> EvictionGuard {
        let mut state = self.table.state.lock();
        state.remove_evictable(self.source, self.id);
        state.protected_count += 1;
        EvictionGuard(self.clone())
    }
}

impl Drop for ConnectionSlot {
    fn drop(&mut self) {
        self.table.state.lock().remove_evictable(self.source, self.id);
    }
}

/// Protects a connection until it is dropped.
pub struct EvictionGuard(Arc<ConnectionSlot>);

impl Drop for EvictionGuard {
    fn drop(&mut self) {
        let mut state = self.0.table.state.lock();
        state.protected_count -= 1;
        state.insert_evictable(&self.0);
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn oldest_unprotected_connection_of_the_largest_source_is_evicted() {
        let table = ConnectionTable::new(4);
        let admit = |pid| table.admit_connection(ConnectionSource::Process(Some(pid)));
        let mut slots = Vec::new();
        for pid in [1, 2, 2, 2] {
            slots.push(admit(pid).await.unwrap());
        }
        let guard = slots[1].prevent_eviction();
        let mut admission = pin!(admit(3));
        assert!(admission.as_mut().now_or_never().is_none());
        let evictions: Vec<_> = slots.iter().map(|slot| slot.eviction.is_cancelled()).collect();
        assert_eq!(evictions, [false, false, true, false]);
        drop((slots.remove(2), guard));
        slots.push(admission.await.unwrap());

        let guards: Vec<_> = slots.iter().map(ConnectionSlot::prevent_eviction).collect();
        assert_eq!(table.count_available_slots(), 0);
        assert!(admit(4).await.is_none());
        drop((slots, guards));
        assert!(table.state.lock().evictable.is_empty());
    }
}
