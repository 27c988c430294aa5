//! Counts the engine's disk operations by the kind of their file.

use crate::disk::{FileId, Operation, Segment};

const FILE_KINDS: [&str; 6] = ["log", "image", "checksums", "index", "checkpoint", "watermark"];

/// A request is one contiguous transfer. The file system's own I/O does not count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FileTraffic {
    pub written_bytes: u64,
    pub write_count: u64,
    pub read_bytes: u64,
    pub read_count: u64,
    /// Includes the durable writes.
    pub sync_count: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskTraffic([FileTraffic; FILE_KINDS.len()]);

impl DiskTraffic {
    pub fn iterate_file_kinds(&self) -> impl Iterator<Item = (&'static str, &FileTraffic)> {
        FILE_KINDS.into_iter().zip(&self.0)
    }

    pub(crate) fn record_operation(&mut self, operation: &Operation) {
        let traffic = &mut self.0[match operation.get_file() {
            Some(FileId::Log) => 0,
            Some(FileId::Image(_)) => 1,
            Some(FileId::Table(_)) => 2,
            Some(FileId::Index) => 3,
            Some(FileId::Checkpoint(_)) => 4,
            Some(FileId::Watermark) => 5,
            None => return,
        }];
        match operation {
            Operation::Write { segments, is_durable, .. } => {
                traffic.written_bytes += segments.iter().map(Segment::get_length).sum::<u64>();
                traffic.write_count += segments.len() as u64;
                traffic.sync_count += u64::from(*is_durable);
            }
            Operation::Read { range, .. } | Operation::ReadUncached { range, .. } => {
                traffic.read_bytes += range.end - range.start;
                traffic.read_count += 1;
            }
            Operation::Sync(_) => traffic.sync_count += 1,
            _ => {}
        }
    }
}
