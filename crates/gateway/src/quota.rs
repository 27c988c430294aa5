//! The gateway's limits on connections and socket buffers, which no volume can use up.

use std::{
    collections::HashMap,
    io,
    os::fd::BorrowedFd,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use mirrorvol_session::Refusal;
use mirrorvol_wire::{ConnectionSlot, ConnectionSource, ConnectionTable, EvictionGuard};
use parking_lot::Mutex;
use rustix::net::sockopt::{set_socket_recv_buffer_size, set_socket_send_buffer_size};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const MAX_CONNECTIONS_PER_VOLUME: usize = 128;
/// This many connections at a time have large socket buffers. TCP's are sized by the kernel.
const LARGE_BUFFER_COUNT: usize = 32;
/// Lets a Unix socket's client take several long read replies without a context switch for each.
const LARGE_BUFFER_BYTES: usize = 2 << 20;
/// The kernel doubles it, so the buffer holds about one segment of a reply.
const SMALL_BUFFER_BYTES: usize = 128 << 10;

pub struct Quotas {
    table: Arc<ConnectionTable>,
    large_buffers: Arc<Semaphore>,
    connection_counts: Mutex<HashMap<String, usize>>,
}

/// What one connection holds of the `Quotas`, until it is dropped.
pub struct ConnectionQuota {
    quotas: Arc<Quotas>,
    pub slot: Arc<ConnectionSlot>,
    source: ConnectionSource,
    is_inherited: AtomicBool,
}

/// Counts one connection for the volume `name`, until it is dropped.
pub struct VolumeCharge {
    quotas: Arc<Quotas>,
    name: String,
    _eviction_guard: EvictionGuard,
    _buffer_permit: Option<OwnedSemaphorePermit>,
}

impl Quotas {
    pub fn new(max_connections: usize) -> Arc<Self> {
        Arc::new(Self {
            table: ConnectionTable::new(max_connections),
            large_buffers: Arc::new(Semaphore::new(LARGE_BUFFER_COUNT)),
            connection_counts: Mutex::default(),
        })
    }

    /// Returns `None` if `max_connections` connections have opened a volume.
    pub async fn admit_connection(
        self: &Arc<Self>,
        source: ConnectionSource,
    ) -> Option<ConnectionQuota> {
        let slot = self.table.admit_connection(source).await?;
        Some(ConnectionQuota { quotas: self.clone(), slot, source, is_inherited: false.into() })
    }
}

impl ConnectionQuota {
    /// A predecessor has admitted the connection. It keeps its share, in any order of the restoration.
    pub fn mark_inherited(&self) {
        self.is_inherited.store(true, Ordering::Relaxed);
    }

    /// Counts the connection for the volume `name`, protects it from eviction, and sizes the buffers
    /// of its `socket`. A volume gets another connection only while it has fewer than remain
    /// available, so the last slots go to the first connections of other volumes.
    pub fn charge_volume(&self, name: &str, socket: BorrowedFd) -> Result<VolumeCharge, Refusal> {
        let mut counts = self.quotas.connection_counts.lock();
        let count = counts.get(name).copied().unwrap_or(0);
        if count >= MAX_CONNECTIONS_PER_VOLUME.min(self.quotas.table.count_available_slots())
            && !self.is_inherited.load(Ordering::Relaxed)
        {
            return Err(Refusal::Denied(format!(
                "volume {name} has {count} connections, which is its share of this gateway: close \
                 some of them"
            )));
        }
        let buffer_permit = self.quotas.large_buffers.clone().try_acquire_owned().ok();
        self.set_buffer_sizes(socket, buffer_permit.is_some())
            .map_err(|error| Refusal::Denied(format!("cannot size the socket buffers: {error}")))?;
        counts.insert(name.to_owned(), count + 1);
        Ok(VolumeCharge {
            quotas: self.quotas.clone(),
            name: name.to_owned(),
            _eviction_guard: self.slot.prevent_eviction(),
            _buffer_permit: buffer_permit,
        })
    }

    fn set_buffer_sizes(&self, socket: BorrowedFd, is_large: bool) -> io::Result<()> {
        if !is_large {
            set_socket_send_buffer_size(socket, SMALL_BUFFER_BYTES)?;
            set_socket_recv_buffer_size(socket, SMALL_BUFFER_BYTES)?;
        } else if let ConnectionSource::Process(_) = self.source {
            set_socket_send_buffer_size(socket, LARGE_BUFFER_BYTES)?;
        }
        Ok(())
    }
}

impl Drop for VolumeCharge {
    fn drop(&mut self) {
        let name = std::mem::take(&mut self.name);
        let mut counts = self.quotas.connection_counts.lock();
        if let Some(count @ 2..) = counts.remove(&name) {
            counts.insert(name, count - 1);
        }
    }
}
