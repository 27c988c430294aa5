//! Bounds on the memory that commands occupy, from their arrival until their reply is written.
//!
//! Commands are split into segments, and each connection has a window. A window may always hold
//! `RESERVED_BYTES`, so no connection ever waits for another. Beyond that the windows of one volume
//! may hold a fraction of what remains free in the shared pool, so stalled volumes cannot take all
//! of the pool, however many connections they have.

use std::{
    collections::HashMap,
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::SEGMENT_BYTES;

/// A batch is submitted once it has this much memory reserved. A volume's rate limit delays the
/// submission, so this bounds what a throttled connection holds of the shared pool.
pub const MAX_BATCH_BYTES: usize = 1 << 20;
/// Charged for each request in addition to its data.
pub const REQUEST_OVERHEAD_BYTES: usize = 512;
const RESERVED_BYTES: usize = SEGMENT_BYTES as usize + REQUEST_OVERHEAD_BYTES;
/// Only a window that holds a single request can be larger.
const MAX_WINDOW_BYTES: usize = 16 << 20;
const SHARED_POOL_BYTES: usize = 192 << 20;
/// The pool counts only whole units of a window, so that few requests write to its shared counter.
const POOL_UNIT_BYTES: usize = 128 << 10;
/// A volume may hold the pool's free bytes divided by this.
const VOLUME_SHARE_DIVISOR: usize = 4;

/// Shared by all connections of a gateway.
#[derive(Default)]
pub struct MemoryPool {
    used_bytes: AtomicUsize,
    used_bytes_by_volume: Mutex<HashMap<String, Weak<AtomicUsize>>>,
}

impl MemoryPool {
    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes.load(Relaxed)
    }

    pub fn open_window(&self, volume_name: &str) -> Window<'_> {
        let mut counters = self.used_bytes_by_volume.lock();
        counters.retain(|_, counter| counter.strong_count() > 0);
        let volume_bytes = counters.get(volume_name).and_then(Weak::upgrade).unwrap_or_default();
        counters.insert(volume_name.to_owned(), Arc::downgrade(&volume_bytes));
        Window {
            pool: self,
            volume_bytes,
            used_bytes: AtomicUsize::new(0),
            released: Notify::new(),
        }
    }
}

/// One connection's share of the pool.
pub struct Window<'a> {
    pool: &'a MemoryPool,
    /// The sum of `used_bytes` over the volume's windows.
    volume_bytes: Arc<AtomicUsize>,
    used_bytes: AtomicUsize,
    released: Notify,
}

impl Window<'_> {
    /// For one segment and its overhead this fails only while the window holds other requests,
    /// whose release ends `wait_for_release`.
    pub fn try_reserve(&self, size_bytes: usize) -> bool {
        let window_bytes = self.used_bytes.load(Relaxed) + size_bytes;
        let volume_bytes = self.volume_bytes.load(Relaxed) + size_bytes;
        let free_bytes = SHARED_POOL_BYTES.saturating_sub(self.pool.used_bytes.load(Relaxed));
        let has_room = window_bytes <= RESERVED_BYTES
            || window_bytes <= MAX_WINDOW_BYTES.max(size_bytes)
                && volume_bytes <= free_bytes / VOLUME_SHARE_DIVISOR;
        if has_room {
            self.set_used_bytes(window_bytes);
        }
        has_room
    }

    pub fn release_bytes(&self, size_bytes: usize) {
        self.set_used_bytes(self.used_bytes.load(Relaxed) - size_bytes);
        self.released.notify_one();
    }

    pub fn is_empty(&self) -> bool {
        self.used_bytes.load(Relaxed) == 0
    }

    pub async fn wait_for_release(&self) {
        self.released.notified().await;
    }

    pub async fn wait_until_empty(&self) {
        while !self.is_empty() {
            self.wait_for_release().await;
        }
    }

    /// Only the connection's task calls this. A wrapped difference subtracts.
    fn set_used_bytes(&self, new_bytes: usize) {
        let old_bytes = self.used_bytes.swap(new_bytes, Relaxed);
        self.volume_bytes.fetch_add(new_bytes.wrapping_sub(old_bytes), Relaxed);
        let [old_bytes, new_bytes] = [old_bytes, new_bytes].map(|it| it - it % POOL_UNIT_BYTES);
        if new_bytes != old_bytes {
            self.pool.used_bytes.fetch_add(new_bytes.wrapping_sub(old_bytes), Relaxed);
        }
    }
}

impl Drop for Window<'_> {
    fn drop(&mut self) {
        self.release_bytes(self.used_bytes.load(Relaxed));
    }
}
