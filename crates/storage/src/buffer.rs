//! Page-aligned memory for direct I/O.

use std::collections::VecDeque;

use bytes::{Buf, Bytes, BytesMut};

/// The unit of direct I/O, in memory and in files.
pub const PAGE_BYTES: usize = 4096;

/// Empties `buffer`, and moves its start to the next page boundary.
fn align_start(buffer: &mut BytesMut) {
    let padding_bytes = buffer.as_ptr().addr().wrapping_neg() % PAGE_BYTES;
    buffer.resize(padding_bytes, 0);
    buffer.advance(padding_bytes);
}

/// Returns an empty buffer that stays aligned while it holds at most `capacity_bytes`.
pub fn allocate_aligned(capacity_bytes: usize) -> BytesMut {
    let mut buffer = BytesMut::with_capacity(capacity_bytes + PAGE_BYTES);
    align_start(&mut buffer);
    buffer
}

/// Concatenates `parts` in aligned memory, and pads them with zeros to whole pages.
pub fn copy_to_pages(parts: &[&[u8]]) -> Bytes {
    let length = parts.iter().map(|part| part.len()).sum::<usize>().next_multiple_of(PAGE_BYTES);
    let mut buffer = allocate_aligned(length);
    parts.iter().for_each(|part| buffer.extend_from_slice(part));
    buffer.resize(length, 0);
    buffer.freeze()
}

/// Holds the only copy of unapplied blocks: the log write, the overlay and the image write share
/// it. Chunks are reused in order, which avoids a page fault for each block.
pub struct BlockArena {
    chunk_bytes: usize,
    current_chunk: Option<BytesMut>,
    used_chunks: VecDeque<BytesMut>,
}

impl BlockArena {
    pub fn new(overlay_bytes: u64) -> Self {
        let chunk_bytes = (overlay_bytes as usize / 32).min(4 << 20).next_multiple_of(PAGE_BYTES);
        Self { chunk_bytes, current_chunk: None, used_chunks: VecDeque::new() }
    }

    /// Copies `data`, which consists of whole pages, to aligned memory.
    pub fn copy_blocks(&mut self, data: &[u8]) -> Bytes {
        if data.is_empty() {
            return Bytes::new();
        }
        if data.len() > self.chunk_bytes / 4 {
            return copy_to_pages(&[data]);
        }
        if self.current_chunk.as_ref().is_none_or(|chunk| chunk.capacity() < data.len()) {
            self.replace_chunk();
        }
        let chunk = self.current_chunk.as_mut().expect("replace_chunk sets current_chunk");
        chunk.extend_from_slice(data);
        chunk.split().freeze()
    }

    /// Frees each chunk once its last block is dropped.
    pub fn release_chunks(&mut self) {
        self.current_chunk = None;
        self.used_chunks.clear();
    }

    fn replace_chunk(&mut self) {
        let capacity_bytes = self.chunk_bytes + PAGE_BYTES;
        let index = self.used_chunks.iter_mut().position(|chunk| chunk.try_reclaim(capacity_bytes));
        let reused = index.and_then(|index| self.used_chunks.remove(index));
        let mut chunk = reused.unwrap_or_else(|| BytesMut::with_capacity(capacity_bytes));
        align_start(&mut chunk);
        self.used_chunks.extend(self.current_chunk.replace(chunk));
    }
}
