//! The memory of unapplied blocks.

use std::{collections::VecDeque, ops::RangeInclusive, sync::Arc};

use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;

use crate::buffer::{PAGE_BYTES, copy_to_pages};

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Chunks of this size consist of huge pages, and are prefaulted.
const MAX_CHUNK_BYTES: usize = 2 * HUGE_PAGE_BYTES;
/// While the arena grows, this many chunks are prefaulted ahead of their use.
const SPARE_CHUNK_COUNT: usize = 2;

/// Holds the only copy of unapplied blocks: the log write, the overlay and the image write share
/// it. Chunks are reused in order, which avoids a page fault for each block.
pub struct BlockArena {
    chunk_bytes: usize,
    current_chunk: Option<BytesMut>,
    used_chunks: VecDeque<BytesMut>,
    spare_chunks: Arc<Mutex<Vec<BytesMut>>>,
    /// Includes those that a worker is still prefaulting.
    spare_count: usize,
}

impl BlockArena {
    pub fn new(overlay_bytes: u64) -> Self {
        let chunk_bytes = (overlay_bytes as usize / 32).next_multiple_of(PAGE_BYTES);
        Self::with_chunk_size(chunk_bytes.min(MAX_CHUNK_BYTES))
    }

    fn with_chunk_size(chunk_bytes: usize) -> Self {
        let (current_chunk, used_chunks, spare_chunks, spare_count) = Default::default();
        Self { chunk_bytes, current_chunk, used_chunks, spare_chunks, spare_count }
    }

    /// Copies `data`, which consists of whole pages, to aligned memory.
    pub fn copy_blocks(&mut self, data: &[u8]) -> Bytes {
        if data.is_empty() {
            return Bytes::new();
        }
        let Some(mut memory) = self.reserve_memory(data.len()..=data.len()) else {
            return copy_to_pages(&[data]);
        };
        memory.extend_from_slice(data);
        memory.freeze()
    }

    /// Returns an empty buffer with a capacity in `lengths`, unless that is too much for a chunk.
    fn reserve_memory(&mut self, lengths: RangeInclusive<usize>) -> Option<BytesMut> {
        if *lengths.start() > self.chunk_bytes / 4 {
            return None;
        }
        if self.current_chunk.as_ref().is_none_or(|chunk| chunk.capacity() < *lengths.start()) {
            let chunk = self.reclaim_chunk().unwrap_or_else(|| self.allocate_chunk());
            self.used_chunks.extend(self.current_chunk.replace(chunk));
        }
        let chunk = self.current_chunk.as_mut().expect("current_chunk was just set");
        let remainder = chunk.split_off(chunk.capacity().min(*lengths.end()));
        Some(std::mem::replace(chunk, remainder))
    }

    /// Frees each chunk once its last block is dropped.
    pub fn release_chunks(&mut self) {
        *self = Self::with_chunk_size(self.chunk_bytes);
    }

    fn reclaim_chunk(&mut self) -> Option<BytesMut> {
        let capacity_bytes = get_capacity(self.chunk_bytes);
        let index = self.used_chunks.iter_mut().position(|it| it.try_reclaim(capacity_bytes))?;
        Some(align_chunk(self.used_chunks.remove(index)?, self.chunk_bytes))
    }

    fn allocate_chunk(&mut self) -> BytesMut {
        let spare_chunk = self.spare_chunks.lock().pop();
        self.spare_count -= usize::from(spare_chunk.is_some());
        while self.chunk_bytes == MAX_CHUNK_BYTES && self.spare_count < SPARE_CHUNK_COUNT {
            self.spare_count += 1;
            let spare_chunks = self.spare_chunks.clone();
            blocking::unblock(move || {
                let chunk = prefault_chunk(create_chunk(MAX_CHUNK_BYTES));
                spare_chunks.lock().push(chunk);
            })
            .detach();
        }
        spare_chunk.unwrap_or_else(|| create_chunk(self.chunk_bytes))
    }
}

/// An arena that the engine shares with each `BlockStager`.
#[derive(Clone)]
pub struct SharedArena(Arc<Mutex<BlockArena>>);

impl SharedArena {
    pub fn new(overlay_bytes: u64) -> Self {
        Self(Arc::new(BlockArena::new(overlay_bytes).into()))
    }

    pub fn copy_blocks(&self, data: &[u8]) -> Bytes {
        self.0.lock().copy_blocks(data)
    }

    pub fn reserve_memory(&self, lengths: RangeInclusive<usize>) -> Option<BytesMut> {
        self.0.lock().reserve_memory(lengths)
    }

    pub fn release_chunks(&self) {
        self.0.lock().release_chunks();
    }
}

fn get_alignment(chunk_bytes: usize) -> usize {
    if chunk_bytes == MAX_CHUNK_BYTES { HUGE_PAGE_BYTES } else { PAGE_BYTES }
}

fn get_capacity(chunk_bytes: usize) -> usize {
    chunk_bytes + get_alignment(chunk_bytes)
}

fn create_chunk(chunk_bytes: usize) -> BytesMut {
    align_chunk(BytesMut::with_capacity(get_capacity(chunk_bytes)), chunk_bytes)
}

/// Returns `chunk_bytes` of the empty `buffer`. The padding is never touched, so it is not resident.
fn align_chunk(mut buffer: BytesMut, chunk_bytes: usize) -> BytesMut {
    let padding_bytes = buffer.as_ptr().addr().wrapping_neg() % get_alignment(chunk_bytes);
    let mut chunk = buffer.split_off(padding_bytes);
    drop(chunk.split_off(chunk_bytes));
    chunk
}

/// Takes the page faults, and any compaction for huge pages, off the path of writes. A write from
/// a huge page is also one segment for the device, instead of one for each block.
#[expect(unsafe_code)]
fn prefault_chunk(mut chunk: BytesMut) -> BytesMut {
    let memory = chunk.spare_capacity_mut();
    // SAFETY: `chunk` owns the range, and this advice does not change its content. Without huge
    // pages the call fails, and small ones are used.
    unsafe { libc::madvise(memory.as_mut_ptr().cast(), memory.len(), libc::MADV_HUGEPAGE) };
    chunk.resize(chunk.capacity(), 0);
    chunk.clear();
    chunk
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_stay_intact_and_aligned_while_chunks_are_reused() {
        const LIVE_COUNT: usize = 100;
        let mut arena = BlockArena::new(256 << 20);
        let build_data = |index: usize| vec![index as u8; 24 * PAGE_BYTES];
        let mut copies = VecDeque::new();
        for index in 0..20 * LIVE_COUNT {
            copies.push_back((index, arena.copy_blocks(&build_data(index))));
            if copies.len() > LIVE_COUNT {
                let (index, copy) = copies.pop_front().unwrap();
                assert!(copy == build_data(index) && copy.as_ptr().addr() % PAGE_BYTES == 0);
            }
        }
        assert!(arena.used_chunks.len() <= 4, "{} chunks", arena.used_chunks.len());
    }
}
