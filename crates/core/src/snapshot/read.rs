//! Reads blocks of a snapshot, while the volume is being written.
//!
//! Each block comes from a single reply, which has the directory, the map pages and the data as of
//! one position. The replies before it only show which blocks to request. A snapshot's content never
//! changes, so different blocks may come from different replies and replicas.

use bytes::Bytes;

use super::{
    LayerPages, MAP_PAGE_ENTRIES, QueryError, SnapshotArea, SnapshotQuery,
    query::{ReplicaRead, Sample},
};
use crate::{
    block::{Extent, MAX_MESSAGE_BLOCKS, ZERO_BLOCK},
    id::SnapshotId,
    record::VolumeRecord,
};

pub struct SnapshotRead {
    area: SnapshotArea,
    snapshot: SnapshotId,
    extent: Extent,
    /// One entry for each block of `extent`.
    contents: Vec<Option<Bytes>>,
    needs_all_replicas: bool,
    /// The blocks of `extent` that the present replica has yet to supply.
    missing_blocks: Vec<u64>,
    /// The replica's blocks for the next request, ascending.
    indexes: Vec<u64>,
}

impl SnapshotRead {
    /// `extent` must not cross a multiple of `MAX_MESSAGE_BLOCKS`.
    pub fn new(record: &VolumeRecord, snapshot: SnapshotId, extent: Extent) -> Self {
        let limit = (extent.first_block + 1).next_multiple_of(MAX_MESSAGE_BLOCKS);
        assert!(extent.get_end() <= limit, "{extent:?} crosses block {limit}");
        let area = record.volume.snapshot_area.expect("a volume with a snapshot has an area");
        Self {
            area,
            snapshot,
            extent,
            contents: vec![None; extent.block_count as usize],
            needs_all_replicas: !record.are_members_compared,
            missing_blocks: extent.to_range().collect(),
            indexes: area.get_directory_blocks().into(),
        }
    }

    fn is_requested(&self, block: &u64) -> bool {
        self.indexes.binary_search(block).is_ok()
    }

    fn store_block(&mut self, block: u64, content: Bytes) -> Result<(), QueryError> {
        self.missing_blocks.retain(|&missing| missing != block);
        let stored = &mut self.contents[(block - self.extent.first_block) as usize];
        if stored.as_ref().is_some_and(|stored| *stored != content) {
            return Err(QueryError::Conflict { block });
        }
        *stored = Some(content);
        Ok(())
    }

    /// Stores the blocks that `sample` supplies, and returns the addresses of the others. A corrupt
    /// block is an error only once all of those addresses have been requested.
    fn collect_blocks(
        &mut self,
        sample: &Sample,
        map_blocks: &[u64],
    ) -> Result<Vec<u64>, QueryError> {
        let read_page = |&block: &u64| sample.get_block(block).ok().cloned();
        let pages = LayerPages::from_blocks(&Vec::from_iter(map_blocks.iter().map(read_page)));
        let (mut addresses, mut first_error) = (Vec::new(), None);
        for block in self.missing_blocks.clone() {
            match pages.locate_block(&self.area, block) {
                // Another replica may lack the mark.
                Ok(Some(address)) if sample.has_mark(address) => {
                    return Err(QueryError::Conflict { block });
                }
                Ok(address) => {
                    let content = match address {
                        Some(address) => sample.get_block(address).cloned(),
                        None => Ok(Bytes::from_static(&ZERO_BLOCK)),
                    };
                    match content {
                        Ok(content) => self.store_block(block, content)?,
                        Err(error) => {
                            addresses.extend(address);
                            first_error.get_or_insert(error);
                        }
                    }
                }
                Err(index) => {
                    _ = first_error.get_or_insert(QueryError::Corrupt { block: map_blocks[index] })
                }
            }
        }
        let is_final = addresses.iter().all(|address| self.is_requested(address));
        match first_error.filter(|_| is_final) {
            None => Ok(addresses),
            // Earlier replicas have supplied the corrupt blocks, and a corrupt copy contradicts none.
            Some(_) if self.contents.iter().all(Option::is_some) => Ok(Vec::new()),
            Some(error) => Err(error),
        }
    }
}

impl SnapshotQuery for SnapshotRead {
    type Output = Bytes;

    fn needs_all_replicas(&self) -> bool {
        self.needs_all_replicas
    }

    fn restart_query(&mut self) {
        if self.needs_all_replicas {
            self.missing_blocks = self.extent.to_range().collect();
        }
        self.indexes = self.area.get_directory_blocks().into();
    }

    fn get_next_read(&self) -> ReplicaRead {
        ReplicaRead::Blocks(self.indexes.clone())
    }

    fn handle_blocks(&mut self, sample: &Sample) -> Result<Option<Bytes>, QueryError> {
        let directory = sample.read_directory(&self.area)?;
        let layers = directory.find_layers(self.snapshot).ok_or(QueryError::NotFound)?;
        let page_index = self.extent.first_block / MAP_PAGE_ENTRIES;
        let mut indexes: Vec<_> = self.area.list_map_blocks(layers, page_index).collect();
        if indexes.iter().all(|block| self.is_requested(block)) {
            let addresses = self.collect_blocks(sample, &indexes)?;
            if addresses.is_empty() {
                let parts: Vec<_> = self.contents.iter().flatten().map(|it| &it[..]).collect();
                return Ok(Some(parts.concat().into()));
            }
            indexes.extend(addresses);
        } else {
            indexes.extend(&self.missing_blocks);
        }
        indexes.extend(self.area.get_directory_blocks());
        indexes.sort_unstable();
        indexes.dedup();
        self.indexes = indexes;
        Ok(None)
    }
}
