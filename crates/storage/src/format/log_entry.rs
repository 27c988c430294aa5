//! The entries of a log batch.

use std::sync::Arc;

use bytes::Bytes;
use mirrorvol_core::{
    block::{Blocks, Checksums, Extent},
    id::VolumeId,
    replica::{Content, Replica, ReplicaRecord, Write},
};

use super::frame;

#[derive(Clone, Debug, PartialEq)]
pub enum LogEntry {
    Create(Box<Replica>),
    Delete(VolumeId),
    /// The blocks of a direct write have no data in the log.
    Record(VolumeId, ReplicaRecord),
    /// Repeats a client's write that an earlier release logged without its data. It has no `LogIndex`.
    RetainedWrite(VolumeId, Arc<Write>),
    /// A `ReplicaRecord::Install` whose data is written to the image. Each of its blocks that is not
    /// zero takes effect at one of the next two entries, which have no `LogIndex`.
    UnloggedInstall(VolumeId, Vec<Extent>, Checksums),
    /// The data of blocks of an `UnloggedInstall` that must not wait for the image.
    InstallData(VolumeId, Extent, Bytes),
    InstallEnd(VolumeId, Vec<Extent>, InstallOutcome),
}

impl LogEntry {
    pub fn get_blocks(&self) -> Option<&Blocks> {
        match self {
            Self::Record(_, ReplicaRecord::Install { blocks, .. }) => Some(blocks),
            Self::Record(_, ReplicaRecord::Write { write, .. }) | Self::RetainedWrite(_, write) => {
                let Content::Data(blocks) = &write.content else { return None };
                Some(blocks)
            }
            _ => None,
        }
    }

    pub fn get_data(&self) -> &[u8] {
        match self {
            Self::InstallData(_, _, data) => data,
            _ => self.get_blocks().map_or(&[], |blocks| &blocks.data),
        }
    }

    /// Returns whether the entry counts in `LogIndex`. The engine appends the others by itself.
    pub fn has_index(&self) -> bool {
        !matches!(self, Self::RetainedWrite(..) | Self::InstallData(..) | Self::InstallEnd(..))
    }

    pub fn get_format_version(&self) -> u32 {
        match self {
            Self::UnloggedInstall(..) | Self::InstallData(..) | Self::InstallEnd(..) => {
                frame::UNLOGGED_INSTALL_VERSION
            }
            _ => frame::FORMAT_VERSION,
        }
    }

    /// Returns the blocks that this entry changes.
    pub fn get_extents(&self) -> Option<(VolumeId, &[Extent])> {
        let Self::Record(volume, record) = self else { return None };
        match record {
            ReplicaRecord::Write { write, .. } => {
                Some((*volume, std::slice::from_ref(&write.extent)))
            }
            ReplicaRecord::Install { extents, .. }
            | ReplicaRecord::SetChecksums { extents, .. } => Some((*volume, extents)),
            _ => None,
        }
    }

    /// Returns a copy with `data` as its blocks' data, or `None` if this entry has no blocks.
    pub fn replace_data(&self, data: Bytes) -> Option<Self> {
        if let Self::InstallData(volume, extent, _) = *self {
            return Some(Self::InstallData(volume, extent, data));
        }
        let blocks = Blocks { checksums: self.get_blocks()?.checksums.clone(), data };
        let build_write =
            |write: &Write, blocks| Arc::new(Write { content: Content::Data(blocks), ..*write });
        match *self {
            Self::Record(volume, ReplicaRecord::Install { ref extents, .. }) => Some(Self::Record(
                volume,
                ReplicaRecord::Install { extents: extents.clone(), blocks },
            )),
            Self::Record(volume, ReplicaRecord::Write { ref write, acked_sequence }) => {
                let write = build_write(write, blocks);
                Some(Self::Record(volume, ReplicaRecord::Write { write, acked_sequence }))
            }
            Self::RetainedWrite(volume, ref write) => {
                Some(Self::RetainedWrite(volume, build_write(write, blocks)))
            }
            _ => None,
        }
    }
}

/// What became of the blocks of an unlogged install. Only recovery chooses any but the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum InstallOutcome {
    /// They are durable in the image.
    Written,
    /// They keep their earlier checksums.
    Dropped,
    /// They were zero, and must be punched again.
    Zeroed,
    /// They have neither the earlier nor the installed content.
    Lost,
}
