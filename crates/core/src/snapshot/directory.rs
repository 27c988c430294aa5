//! The encoding of the directory and the headers. Integers are little-endian.
//!
//! The directory is one block, so the one write that changes it creates or deletes a snapshot.

use bytes::{Buf, BufMut, Bytes};

use super::{Snapshot, SnapshotArea};
use crate::{
    block::{BLOCK_BYTES, ZERO_BLOCK},
    counter::Epoch,
    format::Gated,
    id::SnapshotId,
};

/// An id of 8 bytes, a slot of 2, and flags. An id of 0 ends the directory.
const ENTRY_BYTES: usize = 11;
const DELETED_FLAG: u8 = 1;
const DAMAGED_FLAG: u8 = 2;
const UNCONFIRMED_FLAG: u8 = 4;
const LOSS_INTENT_FLAG: u8 = 8;
const TENTATIVE_FLAG: u8 = 16;
/// The position of `Snapshot::origin_id` in a header. It is 0 without one.
const ORIGIN_OFFSET: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct DirectoryEntry {
    pub id: SnapshotId,
    pub slot: u16,
    /// Its map still serves earlier snapshots, until it is merged into its predecessor's.
    pub is_deleted: bool,
    /// None of its content is known. The entries before it are damaged too.
    pub is_damaged: bool,
    /// Its `Creation` is open. The flag outlasts a loss of the record.
    pub is_unconfirmed: bool,
    /// A later write may give up an unreadable block or page. Every member has the flag before any
    /// has that write, so a successor knows of it even while the member with that write is absent.
    pub has_loss_intent: bool,
    /// It was taken for a group, and no writable owner has listed it. So the group's abort may delete it.
    pub is_tentative: bool,
}

/// The oldest entry comes first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Directory(pub Vec<DirectoryEntry>);

fn pad_block(mut data: Vec<u8>) -> Bytes {
    assert!(data.len() <= BLOCK_BYTES, "{} bytes do not fit in a block", data.len());
    data.resize(BLOCK_BYTES, 0);
    data.into()
}

/// Replaces the directory of a replica whose blocks are from different positions, when that is
/// promoted. It decodes as a directory without entries, and declares every snapshot damaged.
pub static DAMAGE_MARKER: [u8; BLOCK_BYTES] = {
    let mut data = [0; BLOCK_BYTES];
    data[BLOCK_BYTES - 1] = DAMAGED_FLAG;
    data
};

impl Directory {
    pub fn from_block(area: &SnapshotArea, data: &[u8]) -> Self {
        let decode_entry = |mut entry: &[u8]| {
            let (id, slot, flags) = (entry.get_u64_le(), entry.get_u16_le(), entry.get_u8());
            DirectoryEntry {
                id: SnapshotId(id),
                slot,
                is_deleted: flags & DELETED_FLAG != 0,
                is_damaged: flags & DAMAGED_FLAG != 0,
                is_unconfirmed: flags & UNCONFIRMED_FLAG != 0,
                has_loss_intent: flags & LOSS_INTENT_FLAG != 0,
                is_tentative: flags & TENTATIVE_FLAG != 0,
            }
        };
        let entries = data.chunks_exact(ENTRY_BYTES).take(area.slot_count.into()).map(decode_entry);
        Self(entries.take_while(|entry| entry.id.0 != 0 && entry.slot < area.slot_count).collect())
    }

    /// Decodes `SnapshotArea::get_directory_blocks`. Returns `None` if neither of them shows which
    /// maps form the snapshots.
    ///
    /// Nothing relies on a change until both are written. So a copy that differs by one change is as
    /// valid as the directory. A zero copy may never have been written.
    pub fn from_copies(area: &SnapshotArea, blocks: &[Option<Bytes>]) -> Option<Self> {
        Self::select_copy(blocks).map(|data| Self::from_block(area, data))
    }

    /// Returns the block that `from_copies` decodes.
    pub fn select_copy(blocks: &[Option<Bytes>]) -> Option<&Bytes> {
        let data = blocks[0].as_ref().or(blocks[1].as_ref().filter(|it| it[..] != ZERO_BLOCK))?;
        (data[..] != DAMAGE_MARKER).then_some(data)
    }

    pub fn to_block(&self) -> Bytes {
        let mut data = Vec::new();
        for entry in &self.0 {
            data.put_u64_le(entry.id.0);
            data.put_u16_le(entry.slot);
            let deleted_flag = if entry.is_deleted { DELETED_FLAG } else { 0 };
            let damaged_flag = if entry.is_damaged { DAMAGED_FLAG } else { 0 };
            let unconfirmed_flag = if entry.is_unconfirmed { UNCONFIRMED_FLAG } else { 0 };
            let intent_flag = if entry.has_loss_intent { LOSS_INTENT_FLAG } else { 0 };
            let tentative_flag = if entry.is_tentative { TENTATIVE_FLAG } else { 0 };
            data.put_u8(
                deleted_flag | damaged_flag | unconfirmed_flag | intent_flag | tentative_flag,
            );
        }
        pad_block(data)
    }

    /// Returns the entries whose maps define snapshot `id`: its own, and all later ones. A
    /// damaged snapshot has none.
    pub fn find_layers(&self, id: SnapshotId) -> Option<&[DirectoryEntry]> {
        let index = self.0.iter().position(|entry| entry.id == id && !entry.is_deleted)?;
        (!self.0[index].is_damaged).then(|| &self.0[index..])
    }

    /// Returns the layers of the newest snapshot that is not deleted.
    pub fn find_newest_layers(&self) -> Option<&[DirectoryEntry]> {
        self.find_layers(self.0.iter().rfind(|entry| !entry.is_deleted)?.id)
    }
}

/// Returns the id and the header's block of each readable snapshot, from the contents of
/// `SnapshotArea::get_directory_blocks`. Returns `None` if those hold no directory.
pub fn list_header_blocks(
    area: &SnapshotArea,
    blocks: &[Option<Bytes>],
) -> Option<Vec<(SnapshotId, u64)>> {
    let entries = Directory::from_copies(area, blocks)?.0.into_iter();
    let readable = entries.filter(|entry| !entry.is_deleted && !entry.is_damaged);
    Some(readable.map(|entry| (entry.id, area.get_header_block(entry.slot))).collect())
}

/// Four integers, the name's length in one byte, and the name.
pub fn encode_header(snapshot: &Snapshot) -> Bytes {
    let Snapshot { id, name, size_bytes, created_millis, epoch, origin_id, group_id } = snapshot;
    let mut data = Vec::new();
    for value in [id.0, *size_bytes, *created_millis, epoch.0] {
        data.put_u64_le(value);
    }
    data.put_u8(name.as_str().len() as u8);
    data.put_slice(name.as_str().as_bytes());
    data.resize(ORIGIN_OFFSET, 0);
    data.put_u64_le(origin_id.map_or(0, |id| id.0));
    data.put_u64_le(group_id.map_or(0, |id| *id));
    pad_block(data)
}

pub fn decode_header(mut data: &[u8]) -> Option<Snapshot> {
    let mut additions = &data[ORIGIN_OFFSET..];
    let [origin_id, group_id] = [(); 2]
        .map(|()| Some(additions.get_u64_le()).filter(|&id| id != 0).map(Gated::from_decoded));
    let origin_id = origin_id.map(|id| id.map(SnapshotId));
    let [id, size_bytes, created_millis, epoch] = [(); 4].map(|()| data.get_u64_le());
    let length = usize::from(data.get_u8());
    let name = str::from_utf8(&data[..length]).ok()?.parse().ok()?;
    Some(Snapshot {
        id: SnapshotId(id),
        name,
        size_bytes,
        created_millis,
        epoch: Epoch(epoch),
        origin_id,
        group_id,
    })
}
