//! Bounds on the memory that commands occupy, from their arrival until their reply is written.
//!
//! Commands are split into segments, and each connection has a window. It may always hold
//! `RESERVED_BYTES`, so it never waits for another connection. Beyond that it may hold no more than
//! remains free in the shared pool, so stalled connections cannot take all of the pool.
//!
//! Only a long read that needs a contiguous reply cannot be split. Those use a pool of their own,
//! of which one export can hold a third.

use std::{
    collections::HashMap,
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use mirrorvol_core::block::{BLOCK_BYTES, MAX_MESSAGE_BLOCKS};
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

use crate::protocol::MAX_PAYLOAD_BYTES;

pub const SEGMENT_BYTES: u64 = MAX_MESSAGE_BLOCKS * BLOCK_BYTES as u64;
/// Charged for each request in addition to its data.
pub const REQUEST_OVERHEAD_BYTES: usize = 512;
const RESERVED_BYTES: usize = SEGMENT_BYTES as usize + REQUEST_OVERHEAD_BYTES;
const MAX_WINDOW_BYTES: usize = 16 << 20;
const SHARED_POOL_BYTES: usize = 96 << 20;
const CONTIGUOUS_POOL_BYTES: usize = 3 * MAX_PAYLOAD_BYTES as usize;

/// Shared by all connections of a server.
pub struct MemoryPool {
    used_bytes: AtomicUsize,
    contiguous_bytes: Arc<Semaphore>,
    contiguous_bytes_by_export: Mutex<HashMap<String, Weak<Semaphore>>>,
}

impl Default for MemoryPool {
    fn default() -> Self {
        Self {
            used_bytes: AtomicUsize::new(0),
            contiguous_bytes: Arc::new(Semaphore::new(CONTIGUOUS_POOL_BYTES)),
            contiguous_bytes_by_export: Mutex::default(),
        }
    }
}

impl MemoryPool {
    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes.load(Relaxed) + CONTIGUOUS_POOL_BYTES
            - self.contiguous_bytes.available_permits()
    }

    pub fn open_window(&self, export_name: &str) -> Window<'_> {
        let mut semaphores = self.contiguous_bytes_by_export.lock();
        semaphores.retain(|_, semaphore| semaphore.strong_count() > 0);
        let export_contiguous_bytes = semaphores
            .get(export_name)
            .and_then(Weak::upgrade)
            .unwrap_or_else(|| Arc::new(Semaphore::new(MAX_PAYLOAD_BYTES as usize)));
        semaphores.insert(export_name.to_owned(), Arc::downgrade(&export_contiguous_bytes));
        Window {
            pool: self,
            used_bytes: AtomicUsize::new(0),
            released: Notify::new(),
            export_contiguous_bytes,
        }
    }
}

/// Memory for one long contiguous read.
pub struct ContiguousPermit {
    _permits: [OwnedSemaphorePermit; 2],
}

/// One connection's share of the pool.
pub struct Window<'a> {
    pool: &'a MemoryPool,
    used_bytes: AtomicUsize,
    released: Notify,
    export_contiguous_bytes: Arc<Semaphore>,
}

impl Window<'_> {
    /// `size_bytes` is at most one segment and its overhead. So this fails only while the window
    /// holds other requests, whose release ends `wait_for_release`.
    pub fn try_reserve(&self, size_bytes: usize) -> bool {
        let window_bytes = self.used_bytes.load(Relaxed) + size_bytes;
        let free_bytes = SHARED_POOL_BYTES.saturating_sub(self.pool.used_bytes.load(Relaxed));
        if window_bytes > free_bytes.clamp(RESERVED_BYTES, MAX_WINDOW_BYTES) {
            return false;
        }
        self.used_bytes.fetch_add(size_bytes, Relaxed);
        self.pool.used_bytes.fetch_add(size_bytes, Relaxed);
        true
    }

    pub fn release_bytes(&self, size_bytes: usize) {
        self.used_bytes.fetch_sub(size_bytes, Relaxed);
        self.pool.used_bytes.fetch_sub(size_bytes, Relaxed);
        self.released.notify_one();
    }

    pub async fn wait_for_release(&self) {
        self.released.notified().await;
    }

    pub async fn wait_until_empty(&self) {
        while self.used_bytes.load(Relaxed) > 0 {
            self.wait_for_release().await;
        }
    }

    pub async fn reserve_contiguous(&self, size_bytes: u32) -> ContiguousPermit {
        let acquire = async |semaphore: Arc<Semaphore>| {
            semaphore.acquire_many_owned(size_bytes).await.expect("the semaphore is never closed")
        };
        let export_permit = acquire(self.export_contiguous_bytes.clone()).await;
        let pool_permit = acquire(self.pool.contiguous_bytes.clone()).await;
        ContiguousPermit { _permits: [export_permit, pool_permit] }
    }
}

impl Drop for Window<'_> {
    fn drop(&mut self) {
        self.pool.used_bytes.fetch_sub(*self.used_bytes.get_mut(), Relaxed);
    }
}
