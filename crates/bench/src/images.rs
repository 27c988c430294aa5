//! Compares and checksums raw images without reading their holes.

use std::{fs::File, io, os::unix::fs::FileExt, path::Path};

use rustix::{
    fs::{Advice, SeekFrom, fadvise, seek},
    io::Errno,
};

use twox_hash::XxHash3_128;

use crate::verifier::BLOCK_BYTES;

const CHUNK_BYTES: u64 = 64 << 10;

/// Returns the offset of the first of `size_bytes` bytes that differs, if any.
pub fn find_first_difference(paths: [&Path; 2], size_bytes: u64) -> io::Result<Option<u64>> {
    let files = [open_image(paths[0])?, open_image(paths[1])?];
    let mut buffers = [Vec::new(), Vec::new()];
    let mut offset_bytes = 0;
    loop {
        offset_bytes = find_data(&files[0], offset_bytes)?.min(find_data(&files[1], offset_bytes)?);
        if offset_bytes >= size_bytes {
            return Ok(None);
        }
        let end_bytes =
            find_chunk_end(&files[0], offset_bytes)?.max(find_chunk_end(&files[1], offset_bytes)?);
        for (file, buffer) in files.iter().zip(&mut buffers) {
            buffer.resize((end_bytes.min(size_bytes) - offset_bytes) as usize, 0);
            file.read_exact_at(buffer, offset_bytes)?;
        }
        if buffers[0] != buffers[1] {
            let equal_count =
                buffers[0].iter().zip(&buffers[1]).take_while(|(a, b)| a == b).count();
            return Ok(Some(offset_bytes + equal_count as u64));
        }
        offset_bytes = end_bytes;
    }
}

/// Returns a checksum of the first `size_bytes` bytes, in which a hole equals written zeros.
pub fn compute_checksum(path: &Path, size_bytes: u64) -> io::Result<u64> {
    let file = open_image(path)?;
    let (mut buffer, mut checksum) = (Vec::new(), 0);
    let mut offset_bytes = find_data(&file, 0)?;
    while offset_bytes < size_bytes {
        let end_bytes = find_chunk_end(&file, offset_bytes)?.min(size_bytes);
        offset_bytes -= offset_bytes % BLOCK_BYTES;
        buffer.resize((end_bytes - offset_bytes) as usize, 0);
        file.read_exact_at(&mut buffer, offset_bytes)?;
        for block in buffer.chunks(BLOCK_BYTES as usize) {
            if block.iter().any(|&byte| byte != 0) {
                checksum = XxHash3_128::oneshot_with_seed(checksum ^ offset_bytes, block) as u64;
            }
            offset_bytes += block.len() as u64;
        }
        offset_bytes = find_data(&file, offset_bytes)?;
    }
    Ok(checksum)
}

fn open_image(path: &Path) -> io::Result<File> {
    let file = File::open(path)?;
    // Readahead would fill the page cache with the holes' zeros.
    fadvise(&file, 0, None, Advice::Random)?;
    Ok(file)
}

/// Returns the end of one read from `offset_bytes`: one block if a hole follows it, or else a chunk.
fn find_chunk_end(file: &File, offset_bytes: u64) -> io::Result<u64> {
    // A search for the hole would cross a whole dense image for each chunk.
    let next_block_bytes = (offset_bytes + 1).next_multiple_of(BLOCK_BYTES);
    let is_isolated = find_data(file, next_block_bytes)? > next_block_bytes;
    Ok(next_block_bytes + if is_isolated { 0 } else { CHUNK_BYTES - BLOCK_BYTES })
}

fn find_data(file: &File, offset_bytes: u64) -> io::Result<u64> {
    match seek(file, SeekFrom::Data(offset_bytes)) {
        Err(Errno::NXIO) => Ok(u64::MAX),
        result => Ok(result?),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holes_equal_zeros_and_one_differing_byte_is_found() {
        let size_bytes = 200 << 30;
        let files = [(); 2].map(|()| tempfile::NamedTempFile::new().unwrap());
        let compare =
            || find_first_difference([files[0].path(), files[1].path()], size_bytes).unwrap();
        files.iter().for_each(|file| file.as_file().set_len(size_bytes).unwrap());
        files[0].as_file().write_all_at(&[0; 4096], 1 << 30).unwrap();
        assert_eq!(compare(), None);
        let compute = |index: usize| compute_checksum(files[index].path(), size_bytes).unwrap();
        assert_eq!(compute(0), compute(1));
        files[1].as_file().write_all_at(&[1], size_bytes - 1).unwrap();
        assert_eq!(compare(), Some(size_bytes - 1));
        assert_ne!(compute(0), compute(1));
    }
}
