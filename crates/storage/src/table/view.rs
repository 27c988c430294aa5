//! Queries of a table as of one instant.

use std::{ops::Range, sync::Arc};

use bytes::Buf;
use mirrorvol_core::{
    bitmap::REGION_BLOCKS,
    block::{Checksum, Checksums, Extent},
    digest::{DigestLevel, GROUP_BLOCKS, GROUP_REGIONS, to_comparable_digest},
};

use super::{
    TableAccess, get_group_blocks,
    group::Group,
    reader::MAX_BATCH_PAGES,
    update::{GroupEdits, PagePart, split_blocks},
};
use crate::{
    disk::{DiskError, FileId, Operation},
    format::stamp::locate_blocks,
    job::join_all,
    overlay::Overlay,
};

/// Some groups of a table. A running checkpoint may have updated any of them, so the caller applies
/// the frozen overlay on top.
pub struct TableView {
    pub access: TableAccess,
    /// Ascending by index.
    groups: Vec<(u64, Arc<Group>)>,
}

impl TableView {
    /// Returns the view for queries within the ascending `extents`.
    pub fn for_extents(access: TableAccess, extents: &[Extent]) -> Self {
        let mut groups: Vec<(u64, Arc<Group>)> = Vec::new();
        let state = access.table.state.lock();
        for extent in extents {
            for (&index, group) in state.groups.range(get_groups(&extent.to_range())) {
                if groups.last().is_none_or(|(last, _)| *last < index) {
                    groups.push((index, group.clone()));
                }
            }
        }
        drop(state);
        Self { access, groups }
    }

    /// Returns the view for `find_entry`. The first group may end in zeros, and the second cannot
    /// consist of them.
    pub fn for_search(access: TableAccess, first_block: u64) -> Self {
        let state = access.table.state.lock();
        let groups = state.groups.range(first_block / GROUP_BLOCKS..);
        let groups = groups.filter(|(_, group)| group.digest != Checksum::ZERO).take(2);
        let groups = groups.map(|(&index, group)| (index, group.clone())).collect();
        drop(state);
        Self { access, groups }
    }

    /// Returns the checksum of each block of `extents`.
    pub async fn read_entries(&self, extents: &[Extent], should_cache: bool) -> Vec<Checksum> {
        let parts: Vec<_> = extents.iter().flat_map(|it| split_blocks(it.to_range())).collect();
        let mut entries = Vec::with_capacity(parts.iter().map(|part| part.indexes.len()).sum());
        let mut remaining = &parts[..];
        while let Some(&PagePart { group: index, .. }) = remaining.first() {
            let parts;
            (parts, remaining) =
                remaining.split_at(remaining.partition_point(|it| it.group == index));
            let Some(group) = self.find_group(index) else {
                entries
                    .extend(parts.iter().flat_map(|it| it.indexes.clone()).map(|_| Checksum::ZERO));
                continue;
            };
            if let [part] = parts
                && let Some(found) = find_in_backlog(group, part)
            {
                entries.extend(found);
                continue;
            }
            let reader = self.access.build_reader(index, group);
            let mut regions: Vec<_> = parts.iter().map(|part| part.region).collect();
            regions.dedup();
            let merged = reader.load_merged_digests().await;
            let pages = reader.load_pages(&merged.page, &regions, should_cache).await;
            for part in parts {
                let page = &pages[regions.partition_point(|&region| region < part.region)].page;
                entries.extend(part.indexes.clone().map(|index| page.get_entry(index)));
            }
        }
        entries
    }

    /// Returns whether the table file has a valid page for each region of `extents` that needs one.
    pub async fn verify_stored_pages(&self, extents: &[Extent]) -> bool {
        let parts: Vec<_> = extents.iter().flat_map(|it| split_blocks(it.to_range())).collect();
        for parts in parts.chunk_by(|first, second| first.group == second.group) {
            let Some(group) = self.find_group(parts[0].group) else { continue };
            let reader = self.access.build_reader(parts[0].group, group);
            let mut regions: Vec<_> = parts.iter().map(|part| part.region).collect();
            regions.dedup();
            let merged = reader.load_merged_digests().await;
            if !reader.verify_stored_pages(&merged.page, &regions).await {
                return false;
            }
        }
        true
    }

    /// Returns the first block from `first_block` on whose region has an entry that is not zero.
    pub async fn find_entry(&self, first_block: u64) -> Option<u64> {
        for (index, group) in &self.groups {
            let merged = self.access.build_reader(*index, group).load_merged_digests().await;
            let digests = group.get_region_digests(&merged.page);
            let blocks = get_group_blocks(*index);
            let found = split_blocks(first_block.max(blocks.start)..blocks.end)
                .find(|part| digests.get_entry(part.region.into()) != Checksum::ZERO);
            if let Some(part) = found {
                return Some(
                    first_block.max(blocks.start + u64::from(part.region) * REGION_BLOCKS),
                );
            }
        }
        None
    }

    /// Returns a query for the digests at `indexes` of `level`, with `overlays` applied in order.
    pub fn read_digests(
        access: TableAccess,
        overlays: &[&Overlay],
        level: DigestLevel,
        indexes: Range<u64>,
    ) -> impl Future<Output = Checksums> + use<> {
        let blocks = indexes.start * level.get_block_count()..indexes.end * level.get_block_count();
        let collect_edits = |index| {
            let (mut edits, group_blocks) = (GroupEdits::default(), get_group_blocks(index));
            let blocks = blocks.start.max(group_blocks.start)..blocks.end.min(group_blocks.end);
            overlays.iter().for_each(|overlay| edits.add_overlay(overlay, blocks.clone()));
            (index, access.table.get_group(index), edits)
        };
        let groups: Vec<_> = get_groups(&blocks).map(collect_edits).collect();
        async move {
            let (mut digests, mut groups) = (Vec::new(), groups.iter());
            while groups.len() > 0 {
                let (mut page_count, mut queries) = (0, Vec::new());
                while page_count < MAX_BATCH_PAGES
                    && let Some((index, group, edits)) = groups.next()
                {
                    page_count += edits.0.len();
                    queries.push(access.compute_digests(*index, group, edits, level));
                }
                digests.extend(join_all(queries).await.into_iter().flatten());
                if groups.len() > 0 {
                    access.disk.yield_thread().await;
                }
            }
            let skipped_count = blocks.start % GROUP_BLOCKS / level.get_block_count();
            let digests = digests.into_iter().skip(skipped_count as usize).take(indexes.count());
            digests.map(to_comparable_digest).collect()
        }
    }

    fn find_group(&self, index: u64) -> Option<&Group> {
        let position = self.groups.binary_search_by_key(&index, |(found, _)| *found).ok()?;
        Some(&self.groups[position].1)
    }
}

impl TableAccess {
    /// Returns the blocks of each region of group `index` whose digest is zero.
    pub async fn list_zero_regions(&self, index: u64) -> Vec<Range<u64>> {
        let group = self.table.get_group(index);
        let reader = self.build_reader(index, &group);
        let digests = group.get_region_digests(&reader.load_merged_digests().await.page);
        let regions = (0..=u8::MAX).filter(|&it| digests.get_entry(it.into()) == Checksum::ZERO);
        regions.map(|region| reader.get_blocks(&[region])).collect()
    }

    /// Returns the first block from `first_block` on that may not be in a hole of `file`.
    pub async fn find_allocated_block(&self, file: FileId, first_block: u64) -> u64 {
        let entry = locate_blocks(file, first_block..first_block + 1);
        let search = Operation::FindData { file, offset: entry.start };
        let offset = match self.disk.submit_operation(search).await {
            Ok(mut offset) => offset.get_u64_le(),
            Err(DiskError::NotFound) => u64::MAX,
            Err(_) => entry.start,
        };
        first_block + (offset - entry.start) / (entry.end - entry.start)
    }

    /// Returns the group's digest or all its region digests, after `edits`.
    async fn compute_digests(
        &self,
        index: u64,
        group: &Group,
        edits: &GroupEdits,
        level: DigestLevel,
    ) -> Vec<Checksum> {
        if level == DigestLevel::Group && edits.0.is_empty() {
            return vec![group.digest];
        }
        let update = self.build_reader(index, group).compute_update(edits).await;
        match level {
            DigestLevel::Group => vec![update.change.digest],
            DigestLevel::Region => {
                (0..GROUP_REGIONS as usize).map(|region| update.digests.get_entry(region)).collect()
            }
        }
    }
}

fn get_groups(blocks: &Range<u64>) -> Range<u64> {
    blocks.start / GROUP_BLOCKS..blocks.end.div_ceil(GROUP_BLOCKS)
}

/// Returns the entries of `part` if the backlog has them all.
fn find_in_backlog(group: &Group, part: &PagePart) -> Option<impl Iterator<Item = Checksum>> {
    let entries = group.get_entries(part.region);
    let start = entries.partition_point(|entry| usize::from(entry.block) < part.indexes.start);
    let entries = entries.get(start..start + part.indexes.len())?;
    (usize::from(entries.last()?.block) + 1 == part.indexes.end)
        .then(|| entries.iter().map(|entry| Checksum(entry.checksum.get())))
}
