//! The operations that the engine needs from a data directory.
//!
//! Submitted operations run in any order. Nothing is durable until a sync says so: a crash may
//! keep any subset of the unsynced 512-byte sectors, length changes and directory entries.
//! `tests/storage/conformance.rs` holds the real backends and the simulated disk to this contract.

use std::{collections::BTreeMap, fmt, ops::Range};

use bytes::Bytes;
use mirrorvol_core::id::VolumeId;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum FileId {
    Watermark,
    Log,
    /// Slot 0 or 1.
    Checkpoint(u8),
    /// The upper levels of every replica's digest tree, and the journals of their backlogs.
    Index,
    Image(VolumeId),
    Table(VolumeId),
}

impl FileId {
    pub(crate) const NODE_FILES: [Self; 5] =
        [Self::Watermark, Self::Log, Self::Checkpoint(0), Self::Checkpoint(1), Self::Index];

    pub(crate) fn list_for_volume(volume: VolumeId) -> [Self; 2] {
        [Self::Image(volume), Self::Table(volume)]
    }

    /// Returns `None` for a file that storage does not own.
    pub fn parse_name(name: &str) -> Option<Self> {
        let volume = name.get(..16).and_then(|digits| u64::from_str_radix(digits, 16).ok());
        let volume_files = volume.into_iter().flat_map(|id| Self::list_for_volume(VolumeId(id)));
        volume_files.chain(Self::NODE_FILES).find(|file| file.to_string() == name)
    }

    pub fn get_volume(self) -> Option<VolumeId> {
        match self {
            Self::Image(volume) | Self::Table(volume) => Some(volume),
            _ => None,
        }
    }

    /// Tables and the index use the page cache, and all other files direct I/O. Every write, and
    /// every direct read, consists of whole pages.
    pub fn is_buffered(self) -> bool {
        matches!(self, Self::Table(_) | Self::Index)
    }
}

/// The file's name in the data directory.
impl fmt::Display for FileId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Watermark => write!(formatter, "mirrorvol.watermark"),
            Self::Log => write!(formatter, "mirrorvol.wal"),
            Self::Checkpoint(slot) => write!(formatter, "mirrorvol.checkpoint-{slot}"),
            Self::Index => write!(formatter, "mirrorvol.index"),
            Self::Image(volume) => write!(formatter, "{volume}.img"),
            Self::Table(volume) => write!(formatter, "{volume}.checksums"),
        }
    }
}

/// Consecutive bytes of a file. Buffers for direct I/O are aligned to a page in memory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Segment {
    pub offset: u64,
    pub buffers: Vec<Bytes>,
}

impl Segment {
    pub fn from_buffer(offset: u64, buffer: Bytes) -> Self {
        Self { offset, buffers: vec![buffer] }
    }

    /// Adds `buffer` to the last of `segments` if that ends at `offset`, and else as a new one.
    pub fn append_buffer(segments: &mut Vec<Self>, offset: u64, buffer: Bytes) {
        match segments.last_mut().filter(|last| last.get_end() == offset) {
            Some(last) => last.buffers.push(buffer),
            None => segments.push(Self::from_buffer(offset, buffer)),
        }
    }

    pub fn get_length(&self) -> u64 {
        self.buffers.iter().map(|buffer| buffer.len() as u64).sum()
    }

    pub fn get_end(&self) -> u64 {
        self.offset + self.get_length()
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Operation {
    /// Bytes past the end of the file are zeros.
    Read {
        file: FileId,
        range: Range<u64>,
    },
    /// Like `Read`, but from the device, whatever the page cache holds. `range` starts at a page.
    ReadUncached {
        file: FileId,
        range: Range<u64>,
    },
    /// Returns, as 8 little-endian bytes, the first offset from `offset` on that may not be in a
    /// hole, or `u64::MAX`.
    FindData {
        file: FileId,
        offset: u64,
    },
    /// Returns, as 8 little-endian bytes each, the offsets of the pages in `ranges` that are
    /// unreadable or not zero. `ranges` are ascending and consist of whole pages.
    FindNonZeroPages {
        file: FileId,
        ranges: Vec<Range<u64>>,
    },
    /// `segments` are disjoint, and share no page with a concurrent write. In a table they are
    /// ascending. With `is_durable` they, and the length, are synced on completion.
    Write {
        file: FileId,
        segments: Vec<Segment>,
        is_durable: bool,
    },
    /// Punches a hole, and allocates it again if `keep_allocated` is set.
    Zero {
        file: FileId,
        range: Range<u64>,
        keep_allocated: bool,
    },
    /// Like `Zero` for the ascending `ranges` of whole pages, but stops after about 2 ms. Returns, as
    /// 8 little-endian bytes, the offset up to which it has zeroed them, which is after their start.
    ZeroPrefix {
        file: FileId,
        ranges: Vec<Range<u64>>,
        keep_allocated: bool,
    },
    /// Allocates the holes in `range`. The content and the length stay the same.
    Allocate {
        file: FileId,
        range: Range<u64>,
    },
    /// Writes zeros to the holes of a file whose length is a multiple of a page, and syncs them.
    FillHoles(FileId),
    /// Creates the file if it is missing. `discard` first drops all of its content.
    SetLength {
        file: FileId,
        length: u64,
        discard: bool,
    },
    /// Makes the content and the length durable, but not the directory entry.
    Sync(FileId),
    SyncDirectory,
    /// Fails if the file system takes no durable write, or an open file has been deleted. A full
    /// file system is no failure.
    Probe,
    /// Has no effect. It ends one part of a long computation.
    Yield,
    /// Succeeds if the file is missing. Its space may become free only later.
    Remove(FileId),
    /// Renames the file to `NAME.orphaned`, which storage never touches again.
    Orphan(FileId),
    /// Sets the allocated length of the reserve file, if `length` is given and the file system has
    /// the space. Then returns a `SpaceMeasurement`.
    ResizeReserve {
        length: Option<u64>,
        volumes: Vec<VolumeId>,
    },
}

impl Operation {
    pub(crate) fn from_buffer(file: FileId, offset: u64, buffer: Bytes, is_durable: bool) -> Self {
        Self::Write { file, segments: vec![Segment::from_buffer(offset, buffer)], is_durable }
    }

    pub fn get_file(&self) -> Option<FileId> {
        match *self {
            Self::Read { file, .. }
            | Self::ReadUncached { file, .. }
            | Self::FindData { file, .. }
            | Self::FindNonZeroPages { file, .. }
            | Self::Write { file, .. }
            | Self::Zero { file, .. }
            | Self::ZeroPrefix { file, .. }
            | Self::Allocate { file, .. }
            | Self::SetLength { file, .. }
            | Self::FillHoles(file)
            | Self::Sync(file)
            | Self::Remove(file)
            | Self::Orphan(file) => Some(file),
            Self::SyncDirectory | Self::Probe | Self::Yield | Self::ResizeReserve { .. } => None,
        }
    }

    pub fn is_sync(&self) -> bool {
        matches!(self, Self::Sync(_) | Self::SyncDirectory)
    }
}

/// Describes the operation for an error message.
impl fmt::Display for Operation {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Read { file, range } | Self::ReadUncached { file, range } => {
                write!(formatter, "read of bytes {range:?} of {file}")
            }
            Self::FindData { file, .. } | Self::FindNonZeroPages { file, .. } => {
                write!(formatter, "search for data in {file}")
            }
            Self::Write { file, .. } => write!(formatter, "write to {file}"),
            Self::Zero { file, range, .. } => write!(formatter, "zeroing of {range:?} in {file}"),
            Self::ZeroPrefix { file, .. } => write!(formatter, "zeroing in {file}"),
            Self::SetLength { file, length, .. } => {
                write!(formatter, "resize of {file} to {length} bytes")
            }
            Self::FillHoles(file) | Self::Allocate { file, .. } => {
                write!(formatter, "allocation of the holes in {file}")
            }
            Self::Sync(file) => write!(formatter, "sync of {file}"),
            Self::SyncDirectory => write!(formatter, "sync of the data directory"),
            Self::Probe => write!(formatter, "probe of the data directory"),
            Self::Yield => write!(formatter, "empty operation"),
            Self::Remove(file) => write!(formatter, "removal of {file}"),
            Self::ResizeReserve { .. } => write!(formatter, "resize of the reserve file"),
            Self::Orphan(file) => write!(formatter, "renaming of {file}"),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DiskError {
    #[error("no space left on the file system")]
    NoSpace,
    #[error("no such file")]
    NotFound,
    /// The device or the file system lost or could not store data.
    #[error("input/output error")]
    Device,
    /// Permissions, resource limits and other causes that say nothing about the stored data.
    #[error("{0}")]
    Other(String),
}

/// Chosen by the engine, and returned with the result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct OperationId(pub usize);

#[derive(Clone, Debug)]
pub struct Completion {
    pub id: OperationId,
    /// The data of a read, and empty otherwise.
    pub result: Result<Bytes, DiskError>,
}

/// What passes between the engine and a disk in one step.
#[derive(Default)]
pub struct DiskBatch {
    pub completions: Vec<Completion>,
    pub operations: Vec<(OperationId, Operation)>,
}

/// The `Disk::get_seek_cost_bytes` of a solid-state disk.
pub const DEVICE_SEEK_COST_BYTES: u64 = 32 << 10;

pub trait Disk {
    /// Returns the size of a sequential write that takes as long as a random write of one page.
    fn get_seek_cost_bytes(&self) -> u64 {
        DEVICE_SEEK_COST_BYTES
    }

    /// Returns the length of each file that storage owns.
    fn list_files(&mut self) -> Result<BTreeMap<FileId, u64>, DiskError>;

    /// Runs `operation` and waits for it. Only recovery calls this.
    fn execute_operation(&mut self, operation: Operation) -> Result<Bytes, DiskError>;

    /// Starts `operations` without blocking.
    fn submit_operations(&mut self, operations: impl Iterator<Item = (OperationId, Operation)>);

    /// Moves all completions into `completions` without blocking.
    fn take_completions(&mut self, completions: &mut Vec<Completion>);

    /// Blocks until `take_completions` may have a result. An operation must be in flight.
    fn wait_for_completion(&mut self);
}
