//! The memory of unapplied blocks.
//!
//! Only a fast stream of writes gets huge pages, which make each commit a few segments for the
//! device. In a virtual machine the first touch of one takes about 10 ms, without preemption.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;

use crate::buffer::{PAGE_BYTES, copy_to_pages};

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Only chunks of this size can consist of huge pages.
const MAX_CHUNK_BYTES: usize = 2 * HUGE_PAGE_BYTES;
/// Writes that fill a chunk within this time, which is 100 MiB/s, get huge pages.
const FAST_FILL_TIME: Duration = Duration::from_millis(40);
/// This many chunks of huge pages are prefaulted ahead of their use.
const SPARE_CHUNK_COUNT: usize = 2;

struct Chunk {
    memory: BytesMut,
    has_huge_pages: bool,
}

/// Holds the only copy of unapplied blocks: the log write, the overlay and the image write share
/// it. Chunks are reused in order, which avoids a page fault for each block.
pub struct BlockArena {
    chunk_bytes: usize,
    /// `None` during recovery.
    pub now: Option<Duration>,
    /// When `current_chunk` was empty.
    start_time: Option<Duration>,
    current_chunk: Option<Chunk>,
    used_chunks: VecDeque<Chunk>,
    spare_chunks: Arc<Mutex<Vec<Chunk>>>,
    /// Includes those that a worker is still prefaulting.
    spare_count: usize,
}

impl BlockArena {
    pub fn new(overlay_bytes: u64) -> Self {
        let chunk_bytes = (overlay_bytes as usize / 32).next_multiple_of(PAGE_BYTES);
        Self::with_chunk_size(chunk_bytes.min(MAX_CHUNK_BYTES))
    }

    fn with_chunk_size(chunk_bytes: usize) -> Self {
        let (now, start_time, current_chunk, used_chunks, spare_chunks, spare_count) =
            Default::default();
        Self { chunk_bytes, now, start_time, current_chunk, used_chunks, spare_chunks, spare_count }
    }

    /// Copies `data`, which consists of whole pages, to aligned memory.
    pub fn copy_blocks(&mut self, data: &[u8]) -> Bytes {
        if data.is_empty() {
            return Bytes::new();
        }
        if data.len() > self.chunk_bytes / 4 {
            return copy_to_pages(&[data]);
        }
        if self.current_chunk.as_ref().is_none_or(|chunk| chunk.memory.capacity() < data.len()) {
            let chunk = self.take_chunk();
            self.used_chunks.extend(self.current_chunk.replace(chunk));
        }
        let memory = &mut self.current_chunk.as_mut().expect("current_chunk was just set").memory;
        memory.extend_from_slice(data);
        memory.split().freeze()
    }

    /// Frees each chunk once its last block is dropped.
    pub fn release_chunks(&mut self) {
        *self = Self::with_chunk_size(self.chunk_bytes);
    }

    fn take_chunk(&mut self) -> Chunk {
        let times = std::mem::replace(&mut self.start_time, self.now).zip(self.now);
        let is_fast = times.is_some_and(|(start_time, now)| now < start_time + FAST_FILL_TIME);
        if let Some(chunk) = self.reclaim_chunk(true) {
            return chunk;
        }
        let spare_chunk = self.spare_chunks.lock().pop();
        self.spare_count -= usize::from(spare_chunk.is_some());
        while is_fast && self.chunk_bytes == MAX_CHUNK_BYTES && self.spare_count < SPARE_CHUNK_COUNT
        {
            self.spare_count += 1;
            let (spare_chunks, chunk) = (self.spare_chunks.clone(), self.take_small_pages());
            blocking::unblock(move || {
                let chunk = Chunk { memory: map_huge_pages(chunk.memory), has_huge_pages: true };
                spare_chunks.lock().push(chunk);
            })
            .detach();
        }
        spare_chunk.unwrap_or_else(|| self.take_small_pages())
    }

    fn take_small_pages(&mut self) -> Chunk {
        self.reclaim_chunk(false).unwrap_or_else(|| {
            let buffer = BytesMut::with_capacity(get_capacity(self.chunk_bytes));
            Chunk { memory: align_chunk(buffer, self.chunk_bytes), has_huge_pages: false }
        })
    }

    fn reclaim_chunk(&mut self, has_huge_pages: bool) -> Option<Chunk> {
        let capacity_bytes = get_capacity(self.chunk_bytes);
        let index = self.used_chunks.iter_mut().position(|chunk| {
            chunk.has_huge_pages == has_huge_pages && chunk.memory.try_reclaim(capacity_bytes)
        })?;
        let memory = align_chunk(self.used_chunks.remove(index)?.memory, self.chunk_bytes);
        Some(Chunk { memory, has_huge_pages })
    }
}

fn get_alignment(chunk_bytes: usize) -> usize {
    if chunk_bytes == MAX_CHUNK_BYTES { HUGE_PAGE_BYTES } else { PAGE_BYTES }
}

fn get_capacity(chunk_bytes: usize) -> usize {
    chunk_bytes + get_alignment(chunk_bytes)
}

/// Returns `chunk_bytes` of the empty `buffer`. The padding is never touched, so it is not resident.
fn align_chunk(mut buffer: BytesMut, chunk_bytes: usize) -> BytesMut {
    let padding_bytes = buffer.as_ptr().addr().wrapping_neg() % get_alignment(chunk_bytes);
    let mut chunk = buffer.split_off(padding_bytes);
    drop(chunk.split_off(chunk_bytes));
    chunk
}

/// Replaces the pages of the empty `chunk`, and touches the new ones.
fn map_huge_pages(mut chunk: BytesMut) -> BytesMut {
    /// `libc` defines it for glibc only.
    const MADV_COLLAPSE: libc::c_int = 25;
    advise_kernel(&mut chunk, libc::MADV_DONTNEED);
    advise_kernel(&mut chunk, libc::MADV_HUGEPAGE);
    chunk.resize(chunk.capacity(), 0);
    chunk.clear();
    // A kernel that keeps the page tables of discarded small pages has mapped small ones again.
    advise_kernel(&mut chunk, MADV_COLLAPSE);
    chunk
}

/// Without huge pages the call fails, and small ones are used.
#[expect(unsafe_code)]
fn advise_kernel(chunk: &mut BytesMut, advice: libc::c_int) {
    let memory = chunk.spare_capacity_mut();
    // SAFETY: `chunk` owns the range, which consists of whole pages and has no initialized content.
    unsafe { libc::madvise(memory.as_mut_ptr().cast(), memory.len(), advice) };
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

    #[test]
    fn only_fast_writes_get_huge_pages_and_those_replace_the_small_ones() {
        let (mut arena, data) = (BlockArena::new(256 << 20), vec![1; MAX_CHUNK_BYTES / 4]);
        let mut fill_chunks = |fill_time: Duration| {
            let mut copies = Vec::new();
            for _ in 0..4 * 8 {
                arena.now = Some(arena.now.unwrap_or_default() + fill_time / 4);
                copies.push(arena.copy_blocks(&data));
                while arena.spare_chunks.lock().len() < arena.spare_count {
                    std::thread::yield_now();
                }
            }
            assert!(copies.iter().all(|copy| *copy == data));
            let huge_count = arena.used_chunks.iter().filter(|it| it.has_huge_pages).count();
            (huge_count, arena.used_chunks.len() - huge_count)
        };
        assert_eq!(fill_chunks(FAST_FILL_TIME), (0, 7));
        assert_eq!(fill_chunks(FAST_FILL_TIME / 2), (6, 1));
    }
}
