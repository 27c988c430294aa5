//! Finds the blocks that changed between two snapshots, or those that a snapshot may have data in.
//!
//! The checksums of a map show its pages that are not zero, and holes are skipped. So the time of
//! a scan depends on what it finds, and not on the size of the volume.
//!
//! Writes move a block's content from the volume to a map, and merges move it to an earlier map.
//! The scan visits them in the same order, so it misses no block while the position advances.
//! That holds only after the snapshot's creation, so the scan begins with the directory.

use std::{collections::VecDeque, ops::Range};

use super::{
    Directory, DirectoryEntry, MAP_PAGE_ENTRIES, MapPage, QueryError, SavedBlock, SnapshotArea,
    SnapshotQuery,
    query::{BlockSelection, ReplicaRead, Sample},
};
use crate::{
    bitmap::BlockSet,
    block::{Checksum, Extent, MAX_CHECKSUM_BLOCKS, MAX_MESSAGE_BLOCKS, iterate_blocks},
    id::SnapshotId,
    lineage::{Lineage, Position},
    lost_blocks::LostBlocks,
    message::AdminReply,
    record::VolumeRecord,
};

/// What a scan finds.
#[derive(Clone, Copy, PartialEq)]
enum Subject {
    Data,
    Changes,
    PooledBlocks,
}

pub struct SnapshotScan {
    subject: Subject,
    area: SnapshotArea,
    snapshot: SnapshotId,
    /// The first later snapshot whose map is not scanned.
    end_snapshot: Option<SnapshotId>,
    blocks: Range<u64>,
    needs_all_replicas: bool,
    lost_blocks: LostBlocks,
    /// `None` until a reply has shown that the replica holds the snapshots.
    position: Option<Position>,
    /// The last position of an earlier generation, until the lineage shows that `position` continues it.
    former_position: Option<Position>,
    /// `None` until the volume's own blocks are scanned, and the directory has been read after them.
    layers: Option<Vec<DirectoryEntry>>,
    /// The index in `layers` of the oldest map that is being scanned.
    layer_index: usize,
    /// The replica's blocks whose checksums are yet to be read.
    unscanned: VecDeque<Range<u64>>,
    /// The replica's blocks that are unread pages of the present maps.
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
        Self::for_maps(record, Subject::Changes, old, Some(new), blocks)
    }

    /// Finds the blocks whose content the pool stores for `snapshot`, and not for the `next` one.
    pub fn for_pooled_blocks(
        record: &VolumeRecord,
        snapshot: SnapshotId,
        next: Option<SnapshotId>,
    ) -> Self {
        let blocks = 0..record.volume.get_client_block_count();
        Self::for_maps(record, Subject::PooledBlocks, snapshot, next, blocks)
    }

    fn for_maps(
        record: &VolumeRecord,
        subject: Subject,
        snapshot: SnapshotId,
        end_snapshot: Option<SnapshotId>,
        blocks: Range<u64>,
    ) -> Self {
        // Only maps are read, and disk format 1 had none.
        let needs_all_replicas = false;
        Self {
            subject,
            end_snapshot,
            needs_all_replicas,
            ..Self::for_data(record, snapshot, blocks)
        }
    }

    /// Finds a superset of those of `blocks` that are not zero in `snapshot`.
    pub fn for_data(record: &VolumeRecord, snapshot: SnapshotId, blocks: Range<u64>) -> Self {
        Self {
            subject: Subject::Data,
            area: record.volume.snapshot_area.expect("a volume with a snapshot has an area"),
            snapshot,
            end_snapshot: None,
            unscanned: VecDeque::new(),
            blocks,
            needs_all_replicas: !record.membership.are_members_compared,
            lost_blocks: record.status.lost_blocks.clone(),
            position: None,
            former_position: None,
            layers: None,
            layer_index: 0,
            unread_pages: BlockSet::default(),
            result: BlockSet::default(),
        }
    }

    fn list_table_extents(&self) -> Vec<Extent> {
        let mut room = MAX_CHECKSUM_BLOCKS;
        let extents = self.unscanned.iter().map_while(|&Range { start, end }| {
            let block_count = (end - start).min(room);
            room -= block_count;
            (block_count > 0).then_some(Extent { first_block: start, block_count })
        });
        extents.collect()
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
        match self.position.replace(position) {
            Some(previous) if previous.sequence > position.sequence => {
                return Err(QueryError::Interrupted);
            }
            Some(previous) if previous.generation != position.generation => {
                self.former_position.get_or_insert(previous);
            }
            _ => {}
        }
        Ok(())
    }

    fn add_checksums(&mut self, content: AdminReply) -> Result<(), QueryError> {
        let extents = self.list_table_extents();
        let (first, last) = extents.first().zip(extents.last()).ok_or(QueryError::InvalidReply)?;
        let found = if self.layers.is_some() { &mut self.unread_pages } else { &mut self.result };
        let end_block = match content {
            AdminReply::Zeros { hole_block_count } => {
                last.get_end().max(first.get_end().saturating_add(hole_block_count))
            }
            AdminReply::Checksums(entries)
                if entries.get_count() == iterate_blocks(&extents).count() =>
            {
                let pairs = iterate_blocks(&extents).zip(entries.iter());
                let blocks = pairs.filter(|it| it.1 != Checksum::ZERO).map(|it| it.0);
                Extent::merge_blocks(blocks)
                    .iter()
                    .for_each(|it| found.insert_range(it.to_range()));
                last.get_end()
            }
            _ => return Err(QueryError::InvalidReply),
        };
        self.unscanned.retain_mut(|blocks| {
            blocks.start = blocks.start.max(end_block);
            !Range::is_empty(blocks)
        });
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
            let page_index = self.area.find_page_index(map_block).expect("a page is in a map");
            let page = MapPage::from_block(data);
            let entries = page.iterate_entries(page_index).filter(|(block, entry)| {
                self.blocks.contains(block)
                    && match self.subject {
                        Subject::Data => *entry != SavedBlock::Zero,
                        Subject::Changes => true,
                        Subject::PooledBlocks => matches!(entry, SavedBlock::Pooled(_)),
                    }
            });
            for extent in Extent::merge_blocks(entries.map(|(block, _)| block)) {
                self.result.insert_range(extent.to_range());
            }
        }
        Ok(())
    }

    /// Continues with the next earlier maps, if the present ones are finished. Only a deleted layer
    /// loses entries, so any maps up to the next such layer can be scanned together.
    fn advance_layers(&mut self) {
        let Some(layers) = &self.layers else { return };
        if !self.unscanned.is_empty() || !self.unread_pages.is_empty() {
            return;
        }
        let unvisited = &layers[..self.layer_index];
        self.layer_index = unvisited.iter().rposition(|layer| layer.is_deleted).unwrap_or(0);
        let mut starts = Vec::from_iter(
            unvisited[self.layer_index..].iter().map(|it| self.area.get_map(it.slot).start),
        );
        starts.sort_unstable();
        let pages =
            self.blocks.start / MAP_PAGE_ENTRIES..self.blocks.end.div_ceil(MAP_PAGE_ENTRIES);
        let ranges = starts.into_iter().map(|start| start + pages.start..start + pages.end);
        self.unscanned = ranges.filter(|blocks| !blocks.is_empty()).collect();
    }
}

impl SnapshotQuery for SnapshotScan {
    type Output = BlockSet;

    fn needs_all_replicas(&self) -> bool {
        self.needs_all_replicas
    }

    fn restart_query(&mut self) {
        (self.position, self.layers, self.layer_index) = (None, None, 0);
        self.former_position = None;
        self.unscanned.clear();
        self.unread_pages = BlockSet::default();
        if !self.needs_all_replicas {
            self.result = BlockSet::default();
        }
    }

    fn get_next_read(&self) -> ReplicaRead {
        match self.unscanned.is_empty() {
            _ if self.former_position.is_some() => ReplicaRead::Lineage,
            false => ReplicaRead::Checksums(self.list_table_extents()),
            true => ReplicaRead::Blocks(BlockSelection::from_indexes(self.list_next_blocks())),
        }
    }

    /// The last reply has the directory, which validates the checksums before it.
    fn handle_blocks(&mut self, sample: &Sample) -> Result<Option<BlockSet>, QueryError> {
        let directory = sample.read_directory(&self.area)?;
        let present = self.select_layers(&directory).ok_or(QueryError::NotFound)?;
        let is_first_reply = self.position.is_none();
        self.check_position(sample.position)?;
        if is_first_reply && self.subject == Subject::Data {
            // This replica may hold the old copy of a conflict as a hole.
            let untrusted = self.lost_blocks.collect_untrusted_blocks(sample.position.sequence);
            untrusted
                .iterate_ranges(self.blocks.clone())
                .for_each(|it| self.result.insert_range(it));
            self.unscanned.extend(Some(self.blocks.clone()).filter(|it| !it.is_empty()));
            return Ok(None);
        }
        self.add_pages(sample, present)?;
        if self.layer_index == 0 && self.unread_pages.is_empty() && self.former_position.is_none() {
            return Ok(Some(self.result.clone()));
        }
        self.advance_layers();
        Ok(None)
    }

    fn handle_checksums(
        &mut self,
        position: Position,
        content: AdminReply,
    ) -> Result<(), QueryError> {
        self.check_position(position)?;
        self.add_checksums(content)?;
        self.advance_layers();
        Ok(())
    }

    /// A takeover may have discarded writes that the scan has seen, which moves blocks backwards.
    fn handle_lineage(&mut self, lineage: &Lineage) -> Result<(), QueryError> {
        let positions = self.former_position.take().zip(self.position);
        let (former, present) = positions.ok_or(QueryError::InvalidReply)?;
        let numbers = [former, present]
            .map(|it| lineage.find_since_promotion(it.generation).map(|entry| entry.number));
        let is_continued = matches!(numbers, [Some(first), Some(last)] if first < last
            && lineage.iter_from(first + 1).all(|entry| entry.start_sequence >= former.sequence));
        if is_continued { Ok(()) } else { Err(QueryError::Interrupted) }
    }
}
