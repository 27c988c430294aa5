//! Sparse raw image files.

use std::{
    cell::Cell,
    fs::File,
    io::{self, Seek, SeekFrom},
    ops::Range,
    os::unix::fs::{FileExt, FileTypeExt},
    path::{Path, PathBuf},
    time::SystemTime,
};

use anyhow::Result;
use bytes::Bytes;
use mirrorvol_core::block::BLOCK_BYTES;
use rustix::io::Errno;
use serde::Serialize;

use super::{
    Context,
    format::format_bytes,
    output::{Output, OutputOptions, STANDARD_STREAM, print_export_result},
};

#[derive(Serialize)]
pub struct TransferSummary {
    pub path: PathBuf,
    pub size_bytes: u64,
    /// The bytes in blocks that are not all zero.
    pub data_bytes: u64,
}

impl TransferSummary {
    pub fn format_sizes(&self) -> String {
        format!("{}, with {} of data", format_bytes(self.size_bytes), format_bytes(self.data_bytes))
    }
}

pub struct OutputImage {
    output: Output,
    size_bytes: u64,
    data_bytes: u64,
}

impl OutputImage {
    pub fn create(options: OutputOptions) -> Result<Self> {
        Ok(Self { output: Output::create(options)?, size_bytes: 0, data_bytes: 0 })
    }

    pub fn set_size(&mut self, size_bytes: u64) -> Result<()> {
        self.size_bytes = size_bytes;
        self.output.set_file_size(size_bytes)
    }

    /// Requires ascending offsets. Leaves blocks of zeros as holes, and ignores bytes past the image's size.
    pub async fn write_data(&mut self, offset_bytes: u64, data: Bytes) -> Result<()> {
        let length = self.size_bytes.saturating_sub(offset_bytes).min(data.len() as u64);
        for range in find_nonzero_ranges(&data[..length as usize]) {
            self.data_bytes += range.len() as u64;
            self.output.skip_to_offset(offset_bytes + range.start as u64).await?;
            self.output.append_data(data.slice(range)).await?;
        }
        Ok(())
    }

    /// `subject` names what was exported.
    pub async fn commit_image(self, context: &Context, subject: &str) -> Result<()> {
        let Self { mut output, size_bytes, data_bytes } = self;
        output.skip_to_offset(size_bytes).await?;
        let summary =
            TransferSummary { path: output.commit_output().await?, size_bytes, data_bytes };
        print_export_result(context, &summary, (subject, &summary.path, &summary.format_sizes()))
    }
}

pub struct InputImage {
    file: File,
    pub size_bytes: u64,
    /// Block devices do not support `SEEK_DATA`.
    is_block_device: bool,
    /// The start of the hole that follows the last read. Reads never go back past a hole.
    data_end_bytes: Cell<u64>,
    modification_time: SystemTime,
}

impl InputImage {
    pub fn open(path: &Path) -> io::Result<Self> {
        let path = if path.as_os_str() == STANDARD_STREAM { Path::new("/dev/stdin") } else { path };
        let file_type = path.metadata()?.file_type();
        let is_block_device = file_type.is_block_device();
        if !file_type.is_file() && !is_block_device {
            return Err(io::Error::other(
                "it is neither a regular file nor a block device, so nothing would show that the image is \
                 complete; `mirrorvol backup` works with pipes",
            ));
        }
        let mut file = File::open(path)?;
        let size_bytes = file.seek(SeekFrom::End(0))?;
        let modification_time = file.metadata()?.modified()?;
        Ok(Self {
            size_bytes,
            file,
            is_block_device,
            data_end_bytes: Cell::new(0),
            modification_time,
        })
    }

    fn check_unchanged(&self) -> io::Result<()> {
        let metadata = self.file.metadata()?;
        if self.is_block_device
            || (metadata.len(), metadata.modified()?) == (self.size_bytes, self.modification_time)
        {
            return Ok(());
        }
        Err(io::Error::other("it changed during the import; stop its writer, and import it again"))
    }

    /// Skips the hole at `offset_bytes`, if any, and returns the next offset and up to
    /// `max_bytes` from there, as far as the next hole. Returns `None` if no data follows.
    /// Fails if the file has changed since `open`.
    pub fn read_data(
        &self,
        offset_bytes: u64,
        max_bytes: u32,
    ) -> io::Result<Option<(u64, Vec<u8>)>> {
        let result = self.read_next_extent(offset_bytes, max_bytes);
        self.check_unchanged().and(result)
    }

    fn read_next_extent(
        &self,
        mut offset_bytes: u64,
        max_bytes: u32,
    ) -> io::Result<Option<(u64, Vec<u8>)>> {
        let mut end_bytes = self.size_bytes;
        if !self.is_block_device {
            match rustix::fs::seek(&self.file, rustix::fs::SeekFrom::Data(offset_bytes)) {
                Ok(data_offset) => offset_bytes = data_offset,
                Err(Errno::NXIO) => return Ok(None),
                Err(errno) => return Err(errno.into()),
            }
            // The search for a hole takes time in proportion to the distance on some file systems.
            if offset_bytes >= self.data_end_bytes.get() {
                let hole = rustix::fs::seek(&self.file, rustix::fs::SeekFrom::Hole(offset_bytes))?;
                self.data_end_bytes.set(hole);
            }
            end_bytes = end_bytes.min(self.data_end_bytes.get());
        }
        let length = end_bytes.saturating_sub(offset_bytes).min(max_bytes.into());
        let data = self.read_range(offset_bytes..offset_bytes + length)?;
        Ok((length > 0).then_some((offset_bytes, data)))
    }

    pub fn read_range(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let mut data = vec![0; (range.end - range.start) as usize];
        self.file.read_exact_at(&mut data, range.start)?;
        Ok(data)
    }
}

/// Returns the maximal runs of blocks that are not all zero.
pub fn find_nonzero_ranges(data: &[u8]) -> Vec<Range<usize>> {
    let mut ranges = Vec::<Range<usize>>::new();
    for (block, start) in data.chunks(BLOCK_BYTES).zip((0..).step_by(BLOCK_BYTES)) {
        if block == &[0; BLOCK_BYTES][..block.len()] {
            continue;
        }
        match ranges.last_mut() {
            Some(last) if last.end == start => last.end += block.len(),
            _ => ranges.push(start..start + block.len()),
        }
    }
    ranges
}

#[cfg(test)]
mod tests {
    use tempfile::NamedTempFile;

    use super::*;

    #[test]
    fn nonzero_ranges_merge_adjacent_blocks_and_include_a_partial_one() {
        let mut data = vec![0; 4 * BLOCK_BYTES + 10];
        for index in [BLOCK_BYTES, 3 * BLOCK_BYTES - 1, 4 * BLOCK_BYTES + 9] {
            data[index] = 1;
        }
        let expected = [BLOCK_BYTES..3 * BLOCK_BYTES, 4 * BLOCK_BYTES..data.len()];
        assert_eq!(find_nonzero_ranges(&data), expected);
    }

    #[test]
    fn input_that_is_truncated_while_it_is_read_is_an_error() {
        let file = NamedTempFile::new().unwrap();
        std::fs::write(&file, [7; 2 * BLOCK_BYTES]).unwrap();
        let image = InputImage::open(file.path()).unwrap();
        assert_eq!(image.read_data(2 * BLOCK_BYTES as u64, 1).unwrap(), None);
        file.as_file().set_len(BLOCK_BYTES as u64).unwrap();
        let error = image.read_data(BLOCK_BYTES as u64, 1).unwrap_err();
        assert!(error.to_string().contains("changed during the import"), "{error}");
    }
}
