//! Loads the catalog from the directory, its copy, the headers and the record, whichever are readable.

use super::{
    block_read::{BlockRead, Contents, ReadError},
    catalog::{Catalog, Source},
    operations::SnapshotIo,
};
use crate::{
    block::ZERO_BLOCK,
    coordinator::interface::IoError,
    counter::{Epoch, Sequence},
    id::SnapshotId,
    record::VolumeRecord,
    snapshot::{
        DAMAGE_MARKER, Directory, DirectoryEntry, RevertIntent, Snapshot, SnapshotArea,
        SnapshotList, decode_header,
    },
};

#[derive(Clone, Hash)]
pub struct Loader {
    /// The contents of `SnapshotArea::get_directory_blocks`, once they are read.
    directory_blocks: Option<Contents>,
    read: BlockRead,
    /// `Window::get_inherited_sequence` at the start of the first read.
    inherited_sequence: Sequence,
    /// The directory may have been repaired since the start of the first read.
    is_outdated: bool,
}

/// Returns the slots whose headers are needed.
fn list_slots(area: &SnapshotArea, directory: Option<&Directory>) -> Vec<u16> {
    match directory {
        Some(directory) => {
            directory.0.iter().filter(|it| !it.is_deleted).map(|it| it.slot).collect()
        }
        None => (0..area.slot_count).collect(),
    }
}

impl Loader {
    pub fn start(io: &mut SnapshotIo) -> Self {
        Self {
            directory_blocks: None,
            read: BlockRead::start(io, io.area.get_directory_blocks()),
            inherited_sequence: io.volume.get_window().get_inherited_sequence(),
            is_outdated: false,
        }
    }

    pub fn mark_outdated(&mut self) {
        self.is_outdated = true;
    }

    /// Returns whether the catalog would lose a snapshot or its name without the blocks that the last
    /// read's `contents` lack, and no operator has accepted that by deleting every snapshot.
    fn needs_missing_block(&self, io: &SnapshotIo, contents: &Contents) -> bool {
        let published = &io.volume.get_record().snapshots.published;
        if !published.is_empty() && published.iter().all(|it| !io.is_snapshot_kept(it.id)) {
            return false;
        }
        let Some(blocks) = &self.directory_blocks else {
            return Directory::from_copies(&io.area, contents).is_none()
                && contents.iter().flatten().all(|it| it[..] != DAMAGE_MARKER);
        };
        let entries = Directory::from_copies(&io.area, blocks).unwrap_or_default().0;
        (entries.iter().filter(|entry| !entry.is_deleted).zip(contents))
            .any(|(entry, header)| header.is_none() && published.iter().all(|it| it.id != entry.id))
    }

    pub fn poll_catalog(&mut self, io: &mut SnapshotIo) -> Option<Result<Catalog, IoError>> {
        let area = io.area;
        let contents = match self.read.poll_contents(io)? {
            Ok(contents) => contents,
            Err(error) => return Some(Err(error)),
        };
        // A late member has added writes of the previous owner, so the blocks that were read may
        // belong to different positions.
        if self.is_outdated
            || self.inherited_sequence != io.volume.get_window().get_inherited_sequence()
        {
            *self = Self::start(io);
            return None;
        }
        if let Some(ReadError { block, node }) = self.read.get_read_error().cloned()
            && self.needs_missing_block(io, &contents)
        {
            return Some(Err(IoError::ReadFailed { block, node }));
        }
        let Some(blocks) = self.directory_blocks.take() else {
            let slots = list_slots(&area, Directory::from_copies(&area, &contents).as_ref());
            self.read = BlockRead::start(io, slots.into_iter().map(|it| area.get_header_block(it)));
            self.directory_blocks = Some(contents);
            return None;
        };
        let record = io.volume.get_record();
        let stored = Directory::from_copies(&area, &blocks);
        let slots = list_slots(&area, stored.as_ref());
        let is_lost = stored.is_none() && blocks.iter().flatten().all(|it| it[..] != DAMAGE_MARKER);
        let has_copy = blocks[1].as_ref().is_none_or(|it| it[..] != ZERO_BLOCK);
        let (directory, snapshots) = match stored {
            Some(directory) => join_headers(record, directory, &contents, has_copy),
            None => list_damaged_snapshots(&record.snapshots, &contents, is_lost),
        };
        let source = if is_lost && !snapshots.is_empty() { Source::Lost } else { Source::Stored };
        let mut catalog = Catalog::new(area, directory, snapshots, source, has_copy);
        catalog.revert_intent =
            Directory::select_copy(&blocks).and_then(|it| RevertIntent::from_directory_block(it));
        let headers = slots.into_iter().map(|slot| area.get_header_block(slot)).zip(contents);
        for (block, content) in area.get_directory_blocks().into_iter().zip(blocks).chain(headers) {
            catalog.compare_block(block, content);
        }
        Some(Ok(catalog))
    }
}

/// `headers` has one item for each entry that is not deleted. A lost header costs no data.
fn join_headers(
    record: &VolumeRecord,
    mut directory: Directory,
    headers: &Contents,
    has_copy: bool,
) -> (Directory, Vec<Snapshot>) {
    let (mut snapshots, mut damaged_count) = (Vec::new(), 0);
    let entries = directory.0.iter().enumerate().filter(|(_, entry)| !entry.is_deleted);
    for ((index, entry), header) in entries.zip(headers) {
        let decoded = header.as_deref().and_then(decode_header).filter(|it| it.id == entry.id);
        // A valid block with another header shows blocks of different positions.
        let is_mismatch = header.is_some() && decoded.is_none();
        let published = record.snapshots.published.iter().find(|it| it.id == entry.id).cloned();
        let snapshot = decoded.or(published).unwrap_or_else(|| name_snapshot(record, entry.id));
        let may_be_damaged =
            !has_copy && Some(snapshot.epoch) < record.snapshots.unknown_damage_epoch;
        if may_be_damaged || is_mismatch || record.snapshots.is_damaged_in_format_2(&snapshot) {
            damaged_count = index + 1;
        }
        snapshots.push(snapshot);
    }
    directory.0[..damaged_count].iter_mut().for_each(|entry| entry.is_damaged = true);
    (directory, snapshots)
}

/// Describes a snapshot whose header and record are both lost. It is zero past its former size.
fn name_snapshot(record: &VolumeRecord, id: SnapshotId) -> Snapshot {
    let name = format!("recovered-{id}").parse().expect("an id forms a valid name");
    Snapshot {
        id,
        name,
        size_bytes: record.volume.size_bytes,
        created_millis: 0,
        epoch: Epoch::ZERO,
        origin_id: None,
        group_id: None,
    }
}

/// Builds a directory of damaged entries, so that the operator learns which snapshots are gone.
/// `headers` has one item for each slot. With `is_consistent`, all blocks are of one position.
fn list_damaged_snapshots(
    list: &SnapshotList,
    headers: &Contents,
    is_consistent: bool,
) -> (Directory, Vec<Snapshot>) {
    let are_headers_complete = is_consistent && !headers.contains(&None);
    let headers = Vec::from_iter(headers.iter().map(|it| it.as_deref().and_then(decode_header)));
    let mut snapshots = list.published.clone();
    // An unconfirmed list may belong to a replaced history. A header precedes its directory entry
    // and outlasts it, so a snapshot without one does not exist in this history.
    if list.is_unconfirmed && are_headers_complete {
        let has_header = |id| headers.iter().flatten().any(|header| header.id == id);
        snapshots.retain(|it| has_header(it.id) || list.is_damaged(it));
    }
    // Format 2 left the header of a deleted snapshot in place, so a confirmed list is preferred.
    for header in headers.iter().flatten().filter(|_| list.is_unconfirmed) {
        if snapshots.len() < headers.len() && snapshots.iter().all(|it| it.name != header.name) {
            snapshots.push(header.clone());
        }
    }
    let is_free = |&slot: &usize| headers[slot].as_ref().is_none_or(|it| !snapshots.contains(it));
    let mut free_slots = (0..headers.len()).filter(is_free);
    let entries = snapshots.iter().filter_map(|snapshot| {
        let slot = headers.iter().position(|header| header.as_ref() == Some(snapshot));
        let slot = slot.or_else(|| free_slots.next())? as u16;
        Some(DirectoryEntry {
            id: snapshot.id,
            slot,
            is_deleted: false,
            is_damaged: true,
            is_unconfirmed: false,
            has_loss_intent: false,
            is_tentative: false,
        })
    });
    (Directory(entries.collect()), snapshots)
}
