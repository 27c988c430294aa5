//! The index file: immutable blobs that checkpoints reference, each by its location and digest.
//!
//! Invariant: the space of a blob is reused only when neither checkpoint slot references it.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use mirrorvol_core::block::BlockHasher;
use parking_lot::Mutex;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use crate::{
    buffer::PAGE_BYTES,
    disk::{DiskError, FileId, Operation},
    job::JobDisk,
    table::TableAccess,
};

/// A longer blob is written in parts, one at a time, so that it does not delay commits.
const MAX_WRITE_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlobAddress {
    offset: u64,
    length: u64,
    /// Keyed by the volume that owns the blob.
    pub digest: u128,
}

impl BlobAddress {
    fn get_pages(&self) -> Range<u64> {
        self.offset..self.offset + self.length.next_multiple_of(PAGE_BYTES as u64)
    }

    /// Returns `None` if the blob is unreadable or does not have its digest.
    pub async fn read_blob(&self, access: &TableAccess) -> Option<Bytes> {
        let result =
            access.submit_read(FileId::Index, self.offset..self.offset + self.length).await;
        result.ok().filter(|data| access.table.hasher.compute_digest(data) == self.digest)
    }
}

/// Owns the space of a blob.
pub struct Blob {
    pub address: BlobAddress,
    index: IndexFile,
}

impl Drop for Blob {
    fn drop(&mut self) {
        self.index.0.lock().dropped.push(self.address.get_pages());
    }
}

struct Space {
    free: RangeSet<u64>,
    /// The blobs dropped since the last checkpoint finished. The running one may reference them.
    dropped: Vec<Range<u64>>,
    /// The blobs that the running checkpoint does not reference, but the last one may.
    expiring: Vec<Range<u64>>,
}

/// Allocates the space of the index file. Clones share it.
#[derive(Clone)]
pub struct IndexFile(Arc<Mutex<Space>>);

impl Default for IndexFile {
    fn default() -> Self {
        let free = RangeSet::from_iter(std::iter::once(0..u64::MAX));
        Self(Arc::new(Mutex::new(Space { free, dropped: Vec::new(), expiring: Vec::new() })))
    }
}

impl IndexFile {
    /// Takes the space at `address`. Recovery does so for every blob before any is written.
    pub fn reserve_blob(&self, address: BlobAddress) -> Blob {
        self.0.lock().free.remove(address.get_pages());
        Blob { address, index: self.clone() }
    }

    /// Writes `data`, which is not empty, to free space. It is durable after a sync of the file.
    pub async fn write_blob(
        &self,
        disk: &JobDisk,
        hasher: &BlockHasher,
        mut data: Vec<u8>,
    ) -> Result<Blob, DiskError> {
        let (length, digest) = (data.len() as u64, hasher.compute_digest(&data));
        let blob =
            self.reserve_blob(BlobAddress { offset: self.find_space(length), length, digest });
        // The kernel would read a partly written page first.
        data.resize(data.len().next_multiple_of(PAGE_BYTES), 0);
        let (mut data, mut offset) = (Bytes::from(data), blob.address.offset);
        while !data.is_empty() {
            let part = data.split_to(data.len().min(MAX_WRITE_BYTES));
            disk.submit_operation(Operation::from_buffer(FileId::Index, offset, part, false))
                .await?;
            offset += MAX_WRITE_BYTES as u64;
        }
        Ok(blob)
    }

    /// Called when a checkpoint has become durable.
    pub fn free_expired_blobs(&self) {
        let Space { free, dropped, expiring } = &mut *self.0.lock();
        free.extend(std::mem::replace(expiring, std::mem::take(dropped)));
    }

    fn find_space(&self, length: u64) -> u64 {
        let space = self.0.lock();
        let range = space.free.iter().find(|range| range.end - range.start >= length);
        range.expect("the last free range has no end").start
    }
}
