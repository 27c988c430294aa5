//! Reads blocks of a snapshot from one replica, while the volume is being written.
//!
//! The result comes from a single reply, which has the directory, the map pages and the data as of
//! one position. The replies before it only show which blocks to request.

use bytes::Bytes;

use super::{
    MAP_PAGE_ENTRIES, MapPage, QueryError, SavedBlock, SnapshotQuery,
    query::{Sample, Source},
};
use crate::{
    block::{Extent, MAX_MESSAGE_BLOCKS, ZERO_BLOCK},
    id::SnapshotId,
    message::{AdminReply, AdminRequest},
    record::VolumeRecord,
};

#[derive(Clone, Hash)]
pub struct SnapshotRead {
    source: Source,
    snapshot: SnapshotId,
    extent: Extent,
    /// The replica's blocks for the next request, ascending.
    indexes: Vec<u64>,
}

impl SnapshotRead {
    /// `extent` must not cross a multiple of `MAX_MESSAGE_BLOCKS`.
    pub fn new(record: &VolumeRecord, snapshot: SnapshotId, extent: Extent) -> Self {
        let limit = (extent.first_block + 1).next_multiple_of(MAX_MESSAGE_BLOCKS);
        assert!(extent.get_end() <= limit, "{extent:?} crosses block {limit}");
        let source = Source::new(record);
        Self { indexes: vec![source.area.get_directory_block()], source, snapshot, extent }
    }

    fn is_requested(&self, block: &u64) -> bool {
        self.indexes.binary_search(block).is_ok()
    }

    /// Returns the replica's block for each block of `extent`, or `None` where that is zero.
    fn locate_blocks(
        &self,
        sample: &Sample,
        map_blocks: &[u64],
    ) -> Result<Vec<Option<u64>>, QueryError> {
        let mut addresses: Vec<_> = self.extent.to_range().map(Some).collect();
        for &map_block in map_blocks.iter().rev() {
            let page = MapPage::from_block(sample.get_block(map_block)?);
            for (block, address) in self.extent.to_range().zip(&mut addresses) {
                match page.get_entry(block) {
                    None => {}
                    Some(SavedBlock::Zero) => *address = None,
                    Some(SavedBlock::Pooled(it)) if self.source.area.get_pool().contains(&it) => {
                        *address = Some(it);
                    }
                    Some(_) => return Err(QueryError::Corrupt { block: map_block }),
                }
            }
        }
        Ok(addresses)
    }
}

impl SnapshotQuery for SnapshotRead {
    type Output = Bytes;

    fn build_request(&self) -> AdminRequest {
        self.source.build_block_request(&self.indexes)
    }

    fn handle_reply(&mut self, reply: AdminReply) -> Result<Option<Bytes>, QueryError> {
        let (area, sample) = (self.source.area, self.source.decode_sample(&self.indexes, reply)?);
        let layers = sample.directory.find_layers(self.snapshot).ok_or(QueryError::NotFound)?;
        let page_index = self.extent.first_block / MAP_PAGE_ENTRIES;
        let mut indexes: Vec<_> =
            layers.iter().map(|layer| area.get_map_block(layer.slot, page_index)).collect();
        if indexes.iter().all(|block| self.is_requested(block)) {
            let addresses = self.locate_blocks(&sample, &indexes)?;
            if addresses.iter().flatten().all(|block| self.is_requested(block)) {
                let get_data = |address: Option<u64>| match address {
                    Some(block) => sample.get_block(block).map(|data| &data[..]),
                    None => Ok(&ZERO_BLOCK[..]),
                };
                let parts: Result<Vec<_>, _> = addresses.into_iter().map(get_data).collect();
                return Ok(Some(parts?.concat().into()));
            }
            indexes.extend(addresses.into_iter().flatten());
        } else {
            indexes.extend(self.extent.to_range());
        }
        indexes.push(area.get_directory_block());
        indexes.sort_unstable();
        indexes.dedup();
        self.indexes = indexes;
        Ok(None)
    }
}
