//! Finds the blocks that changed between two snapshots, or those that a snapshot may have data in.
//!
//! The checksums of a map show its pages that are not zero, and holes are skipped. So the time of
//! a scan depends on what it finds, and not on the size of the volume.
//!
//! Writes move a block's content from the volume to a map, and merges move it to an earlier map.
//! The scan visits them in the same order, so it misses no block while the position advances.
//! That holds only after the snapshot's creation, so the scan begins with the directory.

use std::ops::Range;

use super::{
    Directory, DirectoryEntry, MAP_PAGE_ENTRIES, MapPage, QueryError, SavedBlock, SnapshotArea,
    SnapshotQuery,
    query::{ReplicaRead, Sample},
};
use crate::{
    bitmap::BlockSet,
    block::{Checksum, Extent, MAX_CHECKSUM_BLOCKS, MAX_MESSAGE_BLOCKS},
    id::SnapshotId,
    lineage::Position,
    lost_blocks::LostBlocks,
    message::AdminReply,
    record::VolumeRecord,
};

pub struct SnapshotScan {
    area: SnapshotArea,
    snapshot: SnapshotId,
    /// The later snapshot of a search for changes.
    end_snapshot: Option<SnapshotId>,
    blocks: Range<u64>,
    needs_all_replicas: bool,
    lost_blocks: LostBlocks,
    /// `None` until a reply has shown that the replica holds the snapshots.
    position: Option<Position>,
    /// `None` until the volume's own blocks are scanned, and the directory has been read after them.
    layers: Option<Vec<DirectoryEntry>>,
    /// The index in `layers` of the map that is being scanned.
    layer_index: usize,
    /// The replica's blocks whose checksums are yet to be read.
    unscanned: Range<u64>,
    /// The replica's blocks that are unread pages of the present map.
    unread_pages: BlockSet,
    result: BlockSet,
}

impl SnapshotScan {
    /// Finds those of `blocks` whose content a write changed between `old` and the later `new`.
    pub fn for_changes(
        record: &VolumeRecord,
        old: SnapshotId,
        new: SnapshotId,
        blocks: Range<u64>,
    ) -> Self {
        // Only maps are read, and disk format 1 had none.
        let needs_all_replicas = false;
        Self { end_snapshot: Some(new), needs_all_replicas, ..Self::for_data(record, old, blocks) }
    }

    /// Finds a superset of those of `blocks` that are not zero in `snapshot`.
    pub fn for_data(record: &VolumeRecord, snapshot: SnapshotId, blocks: Range<u64>) -> Self {
        Self {
            area: record.volume.snapshot_area.expect("a volume with a snapshot has an area"),
            snapshot,
            end_snapshot: None,
            unscanned: 0..0,
            blocks,
            needs_all_replicas: !record.are_members_compared,
            lost_blocks: record.lost_blocks.clone(),
            position: None,
            layers: None,
            layer_index: 0,
            unread_pages: BlockSet::default(),
            result: BlockSet::default(),
        }
    }

    fn find_table_extent(&self) -> Option<Extent> {
        let Range { start, end } = self.unscanned;
        (start < end).then(|| Extent::from_range(start..end.min(start + MAX_CHECKSUM_BLOCKS)))
    }

    fn list_next_pages(&self) -> Vec<u64> {
        self.unread_pages.iterate_from(0).take(MAX_MESSAGE_BLOCKS as usize).collect()
    }

    fn list_next_blocks(&self) -> Vec<u64> {
        let [directory_block, copy_block] = self.area.get_directory_blocks();
        [vec![directory_block], self.list_next_pages(), vec![copy_block]].concat()
    }

    /// Within one generation, a later sequence continues the same history.
    fn check_position(&mut self, position: Position) -> Result<(), QueryError> {
        let is_continued = self.position.replace(position).is_none_or(|previous| {
            previous.generation == position.generation && previous.sequence <= position.sequence
        });
        if is_continued { Ok(()) } else { Err(QueryError::Interrupted) }
    }

    fn add_checksums(&mut self, extent: Extent, content: AdminReply) -> Result<(), QueryError> {
        let found = if self.layers.is_some() { &mut self.unread_pages } else { &mut self.result };
        self.unscanned.start = match content {
            AdminReply::Zeros { hole_block_count } => {
                extent.get_end().saturating_add(hole_block_count)
            }
            AdminReply::Checksums(entries) if entries.get_count() as u64 == extent.block_count => {
                let pairs = extent.to_range().zip(entries.iter());
                for (block, _) in pairs.filter(|&(_, checksum)| checksum != Checksum::ZERO) {
                    found.insert_range(block..block + 1);
                }
                extent.get_end()
            }
            _ => return Err(QueryError::InvalidReply),
        };
        Ok(())
    }

    fn select_layers(&self, directory: &Directory) -> Option<Vec<DirectoryEntry>> {
        let layers = directory.find_layers(self.snapshot)?;
        let excluded = self.end_snapshot.map_or(Some(&[][..]), |id| directory.find_layers(id))?;
        Some(layers[..layers.len().checked_sub(excluded.len())?].to_vec())
    }

    /// `present` are the layers in the directory of `sample`.
    fn add_pages(
        &mut self,
        sample: &Sample,
        present: Vec<DirectoryEntry>,
    ) -> Result<(), QueryError> {
        let map_blocks = self.list_next_pages();
        let pages = map_blocks.iter().map(|&block| sample.get_block(block));
        let pages: Vec<_> = pages.collect::<Result<_, _>>()?;
        let layers = self.layers.get_or_insert_with(|| {
            self.layer_index = present.len();
            present.clone()
        });
        // The slot of a layer that has left the directory may belong to another snapshot by now.
        if !present.starts_with(layers) {
            return Err(QueryError::Interrupted);
        }
        for (map_block, data) in map_blocks.into_iter().zip(pages) {
            self.unread_pages.remove_range(map_block..map_block + 1);
            let page_index = map_block - self.area.get_map(layers[self.layer_index].slot).start;
            let page = MapPage::from_block(data);
            for (block, entry) in page.iterate_entries(page_index) {
                let is_match = self.end_snapshot.is_some() || entry != SavedBlock::Zero;
                if is_match && self.blocks.contains(&block) {
                    self.result.insert_range(block..block + 1);
                }
            }
        }
        Ok(())
    }

    /// Continues with the next earlier map, if the present one is finished and there is one.
    fn advance_layer(&mut self) {
        if self.unscanned.is_empty()
            && self.unread_pages.is_empty()
            && let Some(layer) = self.layers.as_ref().and_then(|it| it[..self.layer_index].last())
        {
            let start = self.area.get_map(layer.slot).start;
            self.unscanned = start + self.blocks.start / MAP_PAGE_ENTRIES
                ..start + self.blocks.end.div_ceil(MAP_PAGE_ENTRIES);
            self.layer_index -= 1;
        }
    }
}

impl SnapshotQuery for SnapshotScan {
    type Output = BlockSet;

    fn needs_all_replicas(&self) -> bool {
        self.needs_all_replicas
    }

    fn restart_query(&mut self) {
        (self.position, self.layers, self.layer_index, self.unscanned) = (None, None, 0, 0..0);
        self.unread_pages = BlockSet::default();
        if !self.needs_all_replicas {
            self.result = BlockSet::default();
        }
    }

    fn get_next_read(&self) -> ReplicaRead {
        match self.find_table_extent() {
            Some(extent) => ReplicaRead::Checksums(extent),
            None => ReplicaRead::Blocks(self.list_next_blocks()),
        }
    }

    /// The last reply has the directory, which validates the checksums before it.
    fn handle_blocks(&mut self, sample: &Sample) -> Result<Option<BlockSet>, QueryError> {
        let directory = sample.read_directory(&self.area)?;
        let present = self.select_layers(&directory).ok_or(QueryError::NotFound)?;
        let is_first_reply = self.position.is_none();
        self.check_position(sample.position)?;
        if is_first_reply && self.end_snapshot.is_none() {
            // This replica may hold the old copy of a conflict as a hole.
            let untrusted = self.lost_blocks.collect_untrusted_blocks(sample.position.sequence);
            untrusted
                .iterate_ranges(self.blocks.clone())
                .for_each(|it| self.result.insert_range(it));
            self.unscanned = self.blocks.clone();
            return Ok(None);
        }
        self.add_pages(sample, present)?;
        if self.layer_index == 0 && self.unread_pages.is_empty() {
            return Ok(Some(self.result.clone()));
        }
        self.advance_layer();
        Ok(None)
    }

    fn handle_checksums(
        &mut self,
        position: Position,
        content: AdminReply,
    ) -> Result<(), QueryError> {
        self.check_position(position)?;
        self.add_checksums(self.find_table_extent().ok_or(QueryError::InvalidReply)?, content)?;
        self.advance_layer();
        Ok(())
    }
}
