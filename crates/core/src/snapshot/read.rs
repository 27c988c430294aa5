//! Reads blocks of a snapshot, while the volume is being written.
//!
//! Each block comes from a single reply, which has the data, the directory and the map page that
//! locates the block as of one position. If a `PageIndex` has the latter two, their checksums stand
//! in for them, and the read takes one request. The replies before the last only fill that index.
//! A snapshot's content never changes, so different blocks may come from different replies and replicas.

use std::sync::Arc;

use bytes::Bytes;

use super::{
    MAP_PAGE_ENTRIES, QueryError, SavedBlock, SnapshotArea, SnapshotQuery,
    map_index::{LayerList, PageEntries, PageIndex, PageSummary, SourcePage},
    query::{BlockSelection, ReplicaRead, Sample},
};
use crate::{
    block::{Extent, MAX_MESSAGE_BLOCKS, ZERO_BLOCK},
    id::SnapshotId,
    record::VolumeRecord,
};

/// One flag for each part of a `PageIndex` that a reply must confirm.
#[derive(Clone, Copy, Default)]
struct Parts {
    directory: bool,
    earlier: bool,
    newest: bool,
}

pub struct SnapshotRead {
    area: SnapshotArea,
    snapshot: SnapshotId,
    page_index: u64,
    blocks: Vec<u64>,
    /// One entry for each of `blocks`.
    contents: Vec<Option<Bytes>>,
    needs_all_replicas: bool,
    /// The indexes in `blocks` that the present replica has yet to supply.
    missing_indexes: Vec<usize>,
    index: PageIndex,
    uses_summaries: bool,
    /// These differed on the present replica. They may change again, so each request has their data.
    changing_parts: Parts,
    request: BlockSelection,
    is_summary_request: bool,
}

impl SnapshotRead {
    /// `extent` must not cross a multiple of `MAX_MESSAGE_BLOCKS`.
    pub fn new(record: &VolumeRecord, snapshot: SnapshotId, extent: Extent) -> Self {
        Self::for_blocks(record, snapshot, extent.to_range().collect())
    }

    /// `blocks` are ascending, belong to one map page, and number 1 to `MAX_MESSAGE_BLOCKS`.
    pub fn for_blocks(record: &VolumeRecord, snapshot: SnapshotId, blocks: Vec<u64>) -> Self {
        let page_index = blocks[0] / MAP_PAGE_ENTRIES;
        assert!(
            blocks.len() as u64 <= MAX_MESSAGE_BLOCKS
                && blocks[blocks.len() - 1] / MAP_PAGE_ENTRIES == page_index,
            "blocks {blocks:?} exceed one message or one map page"
        );
        Self {
            area: record.volume.snapshot_area.expect("a volume with a snapshot has an area"),
            snapshot,
            page_index,
            contents: vec![None; blocks.len()],
            // No earlier format has written a clone, and its replicas differ by the fills that they lack.
            needs_all_replicas: !record.membership.are_members_compared
                && record.clone_state.is_none(),
            missing_indexes: (0..blocks.len()).collect(),
            blocks,
            index: PageIndex::default(),
            uses_summaries: false,
            changing_parts: Parts::default(),
            request: BlockSelection::default(),
            is_summary_request: false,
        }
    }

    /// Starts from what earlier reads of this page have learned. `uses_summaries` requires a runner
    /// with `Feature::SnapshotIndexReads`.
    pub fn with_index(self, index: PageIndex, uses_summaries: bool) -> Self {
        Self { index, uses_summaries, ..self }
    }

    pub fn get_index(&self) -> &PageIndex {
        &self.index
    }

    /// Returns the pages from which `PageIndex::earlier` is built.
    fn list_earlier_pages(&self, layers: &LayerList) -> Vec<u64> {
        let get_page = |slot| self.area.get_map_block(slot, self.page_index);
        match &self.index.summary {
            Some(summary) => summary.list_slots(self.page_index).map(get_page).collect(),
            None => self.area.list_map_blocks(layers.list_earlier(), self.page_index).collect(),
        }
    }

    fn list_newest_pages(&self, layers: &LayerList) -> Vec<u64> {
        self.area.list_map_blocks(layers.list_newest(), self.page_index).collect()
    }

    fn find_earlier_entry(&self, block: u64) -> Option<(SourcePage, SavedBlock)> {
        self.index.earlier.as_ref()?.find_entry(block)
    }

    fn find_newest_entry(&self, block: u64) -> Option<(SourcePage, SavedBlock)> {
        self.index.newest.as_ref()?.find_entry(block)
    }

    fn has_earlier_entries(&self, layers: &LayerList) -> bool {
        self.index.earlier.is_some() || layers.list_earlier().is_empty()
    }

    /// Returns the replica's block that holds `block`, or `None` if that is zero. The error is the
    /// map page on which it is lost.
    fn locate_block(
        &self,
        block: u64,
        entry: Option<(SourcePage, SavedBlock)>,
    ) -> Result<Option<u64>, u64> {
        match entry {
            None => Ok(Some(block)),
            Some((_, SavedBlock::Zero)) => Ok(None),
            Some((_, SavedBlock::Pooled(it))) if self.area.get_pool().contains(&it) => Ok(Some(it)),
            Some((source, _)) => Err(source.block),
        }
    }

    fn plan_request(&mut self) {
        let (mut request, directory_blocks) =
            (BlockSelection::default(), self.area.get_directory_blocks());
        let layers = self.index.layers.clone();
        if self.changing_parts.directory
            || layers.as_ref().is_none_or(|it| it.directory_checksum.is_none())
        {
            request.indexes.extend(directory_blocks);
        } else {
            request.checksum_indexes.push(directory_blocks[0]);
        }
        self.is_summary_request = false;
        if let Some(layers) = layers {
            let needs_earlier_pages =
                self.changing_parts.earlier || !self.has_earlier_entries(&layers);
            self.is_summary_request = needs_earlier_pages
                && self.uses_summaries
                && layers.needs_summary()
                && self.index.summary.is_none();
            if self.is_summary_request {
                let pages = PageSummary::list_blocks(self.area, &layers, self.page_index);
                request.checksum_indexes.extend(pages);
            } else {
                self.select_blocks(&layers, needs_earlier_pages, &mut request);
            }
        }
        request.sort_indexes();
        self.request = request;
    }

    /// Adds the probable address of each missing block, and the pages that confirm it.
    fn select_blocks(
        &self,
        layers: &LayerList,
        mut needs_earlier_pages: bool,
        request: &mut BlockSelection,
    ) {
        let mut depends_on_newest = needs_earlier_pages;
        for block in self.missing_indexes.iter().map(|&index| self.blocks[index]) {
            let entry = self.find_earlier_entry(block);
            match entry {
                Some((SourcePage { checksum: None, .. }, _)) => needs_earlier_pages = true,
                Some((source, _)) => request.checksum_indexes.push(source.block),
                None => depends_on_newest = true,
            }
            let entry = entry.or_else(|| self.find_newest_entry(block));
            request.indexes.extend(self.locate_block(block, entry).ok().flatten());
        }
        if needs_earlier_pages {
            request.indexes.extend(self.list_earlier_pages(layers));
        }
        if depends_on_newest || needs_earlier_pages {
            let is_known = |it: &PageEntries| it.list_sources().all(|it| it.checksum.is_some());
            let is_known =
                !self.changing_parts.newest && self.index.newest.as_deref().is_some_and(is_known);
            let list = if is_known { &mut request.checksum_indexes } else { &mut request.indexes };
            list.extend(self.list_newest_pages(layers));
        }
    }

    /// Returns the snapshot's layers at the position of `sample`, or `None` if it does not show them.
    fn confirm_layers(&mut self, sample: &Sample) -> Result<Option<Arc<LayerList>>, QueryError> {
        let directory_block = self.area.get_directory_block();
        let checksum = sample.get_checksum(directory_block);
        let known = self.index.layers.clone();
        if checksum.is_some() && known.as_ref().is_some_and(|it| it.directory_checksum == checksum)
        {
            return Ok(known);
        }
        if !self.request.has_data(directory_block) {
            self.changing_parts.directory = true;
            return Ok(None);
        }
        let directory = sample.read_directory(&self.area)?;
        let entries = directory.find_layers(self.snapshot).ok_or(QueryError::NotFound)?;
        let layers = Arc::new(LayerList::new(entries, checksum));
        if known.is_none_or(|known| known.digest != layers.digest) {
            (self.index, self.is_summary_request) = Default::default();
        }
        self.index.layers = Some(layers.clone());
        Ok(Some(layers))
    }

    /// Rebuilds each part of the index whose pages `sample` has, and returns those parts.
    fn update_index(&mut self, layers: &LayerList, sample: &Sample) -> Parts {
        if self.is_summary_request {
            let summary = PageSummary::from_sample(self.area, layers, self.page_index, sample);
            self.index.summary = Some(summary.into());
        }
        let mut updated = Parts::default();
        let has_pages =
            self.request.indexes.iter().any(|&it| self.area.find_page_index(it).is_some());
        if !has_pages && self.has_earlier_entries(layers) {
            return updated;
        }
        let build_entries = |pages: Vec<u64>| {
            let is_complete = pages.iter().all(|&block| self.request.has_data(block));
            is_complete.then(|| Arc::new(PageEntries::from_sample(&pages, sample)))
        };
        let earlier = build_entries(self.list_earlier_pages(layers));
        let newest = build_entries(self.list_newest_pages(layers));
        (updated.earlier, updated.newest) = (earlier.is_some(), newest.is_some());
        if updated.earlier && !layers.list_earlier().is_empty() {
            self.index.earlier = earlier;
        }
        if updated.newest {
            self.index.newest = newest;
        }
        updated
    }

    /// Returns the entry that defines `block` at the position of `sample`. The outer `None` means that
    /// `sample` does not confirm the index.
    fn confirm_entry(
        &mut self,
        block: u64,
        sample: &Sample,
        updated: Parts,
    ) -> Option<Option<(SourcePage, SavedBlock)>> {
        let is_unchanged = |source: SourcePage| {
            source.checksum.is_some() && sample.get_checksum(source.block) == source.checksum
        };
        if let Some((source, entry)) = self.find_earlier_entry(block) {
            let is_confirmed = updated.earlier || is_unchanged(source);
            self.changing_parts.earlier |= !is_confirmed && self.request.has_checksum(source.block);
            return is_confirmed.then_some(Some((source, entry)));
        }
        let newest = self.index.newest.as_ref()?;
        let is_confirmed = updated.newest || newest.list_sources().all(is_unchanged);
        self.changing_parts.newest |=
            !is_confirmed && newest.list_sources().all(|it| self.request.has_checksum(it.block));
        is_confirmed.then(|| newest.find_entry(block))
    }

    fn store_block(&mut self, index: usize, content: Bytes) -> Result<(), QueryError> {
        self.missing_indexes.retain(|&missing| missing != index);
        let stored = &mut self.contents[index];
        if stored.as_ref().is_some_and(|stored| *stored != content) {
            return Err(QueryError::Conflict { block: self.blocks[index] });
        }
        *stored = Some(content);
        Ok(())
    }

    /// Stores the blocks that `sample` supplies, and returns whether the read is complete. A corrupt
    /// block is an error only once no other request could supply more.
    fn collect_blocks(&mut self, sample: &Sample, updated: Parts) -> Result<bool, QueryError> {
        let (mut is_final, mut first_error) = (true, None);
        for index in self.missing_indexes.clone() {
            let block = self.blocks[index];
            let Some(entry) = self.confirm_entry(block, sample, updated) else {
                is_final = false;
                continue;
            };
            let content = match self.locate_block(block, entry) {
                // Another replica may lack the mark.
                Ok(Some(address)) if sample.has_mark(address) => {
                    return Err(QueryError::Conflict { block });
                }
                Ok(Some(address)) => {
                    is_final &= self.request.has_data(address);
                    sample.get_block(address).cloned()
                }
                Ok(None) => Ok(Bytes::from_static(&ZERO_BLOCK)),
                Err(map_block) => Err(QueryError::Corrupt { block: map_block }),
            };
            match content {
                Ok(content) => self.store_block(index, content)?,
                Err(error) => _ = first_error.get_or_insert(error),
            }
        }
        match first_error.filter(|_| is_final) {
            None => Ok(is_final),
            // Earlier replicas have supplied the corrupt blocks, and a corrupt copy contradicts none.
            Some(_) if self.contents.iter().all(Option::is_some) => Ok(true),
            Some(error) => Err(error),
        }
    }

    fn join_contents(&self) -> Bytes {
        match &self.contents[..] {
            [Some(content)] => content.clone(),
            contents => Vec::from_iter(contents.iter().flatten().map(|it| &it[..])).concat().into(),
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
            self.missing_indexes = (0..self.blocks.len()).collect();
        }
        self.changing_parts = Parts::default();
        self.plan_request();
    }

    fn get_next_read(&self) -> ReplicaRead {
        ReplicaRead::Blocks(self.request.clone())
    }

    fn handle_blocks(&mut self, sample: &Sample) -> Result<Option<Bytes>, QueryError> {
        if let Some(layers) = self.confirm_layers(sample)? {
            let updated = self.update_index(&layers, sample);
            if self.has_earlier_entries(&layers) && self.collect_blocks(sample, updated)? {
                return Ok(Some(self.join_contents()));
            }
        }
        self.plan_request();
        Ok(None)
    }
}
