//! A read of several blocks that succeeds although some of them have no valid copy.

use bytes::Bytes;

use super::operations::SnapshotIo;
pub use crate::coordinator::io::session_batch::Contents;
use crate::{
    block::{BLOCK_BYTES, Extent},
    coordinator::{interface::IoError, window::Serial},
    id::Name,
};

/// No member has supplied `block`, but the disk of `node` has failed its read. That may be transient,
/// so nothing may replace the block or record its loss.
#[derive(Clone, PartialEq, Hash)]
pub struct ReadError {
    pub block: u64,
    pub node: Name,
}

#[derive(Clone, Hash)]
pub enum BlockRead {
    Combined {
        serial: Serial,
        blocks: Vec<u64>,
    },
    /// The combined read has met a lost block, so each block has a read of its own.
    Separate {
        serials: Vec<Serial>,
        results: Vec<Result<Option<Bytes>, IoError>>,
        read_error: Option<ReadError>,
    },
}

impl BlockRead {
    pub fn start(io: &mut SnapshotIo, blocks: impl IntoIterator<Item = u64>) -> Self {
        let blocks = Vec::from_iter(blocks);
        Self::Combined { serial: io.start_read(Extent::merge_blocks(blocks.clone())), blocks }
    }

    /// Returns `Some` if a `None` in the result of `poll_contents` may stand for an intact block.
    pub fn get_read_error(&self) -> Option<&ReadError> {
        match self {
            Self::Combined { .. } => None,
            Self::Separate { read_error, .. } => read_error.as_ref(),
        }
    }

    /// The error is never `IoError::Corrupt` or `IoError::ReadFailed`.
    pub fn poll_contents(&mut self, io: &mut SnapshotIo) -> Option<Result<Contents, IoError>> {
        match self {
            Self::Combined { serial, blocks } => match io.poll_read(*serial)? {
                Ok(mut data) => {
                    Some(Ok(blocks.iter().map(|_| Some(data.split_to(BLOCK_BYTES))).collect()))
                }
                Err(IoError::Corrupt { .. } | IoError::ReadFailed { .. }) => {
                    let serials = blocks.iter().map(|&it| io.start_read([Extent::from_block(it)]));
                    *self = Self::Separate {
                        serials: serials.collect(),
                        results: Vec::new(),
                        read_error: None,
                    };
                    None
                }
                Err(error) => Some(Err(error)),
            },
            Self::Separate { serials, results, read_error } => {
                while let Some(&serial) = serials.get(results.len()) {
                    results.push(match io.poll_read(serial)? {
                        Err(IoError::Corrupt { .. }) => Ok(None),
                        Err(IoError::ReadFailed { block, node }) => {
                            *read_error = Some(ReadError { block, node });
                            Ok(None)
                        }
                        result => result.map(Some),
                    });
                }
                Some(results.drain(..).collect())
            }
        }
    }
}
