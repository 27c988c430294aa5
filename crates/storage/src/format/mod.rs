//! The encodings of everything but blocks and checksums. `docs/internals/disk-format.md` has the layouts.
//!
//! Every structure is a frame: a magic number, the format version, a length and a digest, then a
//! MessagePack value. Decoders accept arbitrary bytes.

pub mod batch;
pub mod checkpoint;
pub mod frame;
pub mod log_entry;
pub mod stamp;
mod stored;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod version1_tests;

use mirrorvol_core::{
    block::ChecksumKey,
    format::conversion,
    id::{ClusterId, DiskId, Name},
};
use serde::{Deserialize, Serialize};

/// The node that a data directory belongs to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeIdentity {
    pub cluster: ClusterId,
    pub node: Name,
}

/// Fixed when a directory is formatted. The watermark and both checkpoints hold a copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskLabel {
    pub identity: NodeIdentity,
    pub disk_id: DiskId,
    /// Keys the digests in the log and in stamps, so that a guest cannot write valid frames.
    pub digest_key: ChecksumKey,
    pub log_bytes: u64,
}

/// A boundary between two log batches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogCursor {
    /// Counts bytes since the format. The offset in the file is this modulo the log's size.
    pub position: u64,
    /// The digest of the preceding batch, and so of the whole log before `position`.
    pub digest: u128,
}

/// Identifies one attempt at a checkpoint.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// Increases with each attempt, also after a crash.
    pub number: u64,
    /// The checkpoint covers the log before this cursor.
    pub cursor: LogCursor,
}
