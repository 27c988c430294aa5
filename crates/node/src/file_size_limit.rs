//! The maximum file size of a data directory's file system.

use std::{
    fs::File,
    io::{self, Seek, SeekFrom},
    path::Path,
};

use mirrorvol_storage::FileId;

/// Runs a binary search over the offsets of the log file, which must exist.
///
/// `lseek` fails with EINVAL beyond the limit. Unlike `ftruncate`, it changes no file.
pub(crate) fn measure_max_file_bytes(data_dir: &Path) -> io::Result<u64> {
    let mut file = File::open(data_dir.join(FileId::Log.to_string()))?;
    let (mut valid_bytes, mut invalid_bytes) = (0, i64::MAX as u64);
    while valid_bytes + 1 < invalid_bytes {
        let offset = u64::midpoint(valid_bytes, invalid_bytes);
        match file.seek(SeekFrom::Start(offset)) {
            Ok(_) => valid_bytes = offset,
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => invalid_bytes = offset,
            Err(error) => return Err(error),
        }
    }
    Ok(valid_bytes)
}
