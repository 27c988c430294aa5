//! Computes what the checksums in overlays change in a group. It reads pages and writes none.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use mirrorvol_core::{
    bitmap::REGION_BLOCKS,
    block::Checksum,
    digest::{DigestLevel, GROUP_BLOCKS, PAGE_ENTRIES, Page, to_comparable_digest},
};

use super::{
    group::{BacklogEntry, BacklogRegion, GroupChange},
    reader::{GroupReader, LoadedPage, MAX_BATCH_PAGES, PageSource},
};
use crate::overlay::Overlay;

/// Sets the entries at some indexes of a page.
type Edit = (Range<usize>, Checksum);

/// The edits of each region of one group, older ones first.
#[derive(Default)]
pub struct GroupEdits(pub BTreeMap<u8, Vec<Edit>>);

impl GroupEdits {
    /// Adds the changes of `overlay` within `blocks`, which are in one group.
    pub fn add_overlay(&mut self, overlay: &Overlay, blocks: Range<u64>) {
        overlay.visit_changes(blocks, |blocks, content| {
            let checksum = content.map_or(Checksum::ZERO, |content| content.checksum);
            for part in split_blocks(blocks) {
                self.0.entry(part.region).or_default().push((part.indexes, checksum));
            }
        });
    }
}

/// Consecutive entries of one page.
pub struct PagePart {
    pub group: u64,
    pub region: u8,
    pub indexes: Range<usize>,
}

pub fn split_blocks(blocks: Range<u64>) -> impl Iterator<Item = PagePart> {
    (blocks.start / REGION_BLOCKS..blocks.end.div_ceil(REGION_BLOCKS)).map(move |region| {
        let first_block = region * REGION_BLOCKS;
        let end_index = (blocks.end - first_block).min(REGION_BLOCKS) as usize;
        let indexes = blocks.start.saturating_sub(first_block) as usize..end_index;
        PagePart { group: first_block / GROUP_BLOCKS, region: region as u8, indexes }
    })
}

pub struct GroupUpdate {
    pub change: GroupChange,
    /// The region digests after the change.
    pub digests: Box<Page>,
    /// The regions whose stored page is wrong, each with its `LoadedPage::replacement`.
    pub rebuilt_pages: Vec<(u8, LoadedPage)>,
}

impl GroupReader<'_> {
    pub async fn compute_update(&self, edits: &GroupEdits) -> GroupUpdate {
        let hasher = &self.access.table.hasher;
        let merged = self.load_merged_digests().await;
        let mut digests = Box::new(self.group.get_region_digests(&merged.page));
        let (mut change, mut rebuilt_pages) = (GroupChange::default(), Vec::new());
        let is_cleared =
            |region: &u8| edits.0[region].iter().any(|(indexes, _)| indexes.len() == PAGE_ENTRIES);
        // A trim of the whole volume covers mostly regions that are zero already.
        let may_change = |&region: &u8| {
            digests.get_entry(region.into()) != Checksum::ZERO
                || edits.0[&region].iter().any(|&(_, checksum)| checksum != Checksum::ZERO)
        };
        let (regions, zero_regions): (Vec<_>, Vec<_>) =
            edits.0.keys().partition(|it| may_change(it));
        // The digests may be from the cache while the stored page is wrong. With an entry in the
        // backlog, such a region no longer depends on that page.
        if self.group.digest_page.is_some() {
            let unlisted =
                zero_regions.into_iter().filter(|&it| self.group.find_region(it).is_none());
            change.regions.extend(unlisted.map(|it| BacklogRegion::new(it, true, Checksum::ZERO)));
        }
        for batch in regions.chunks(MAX_BATCH_PAGES) {
            let kept: Vec<_> = batch.iter().copied().filter(|it| !is_cleared(it)).collect();
            let mut pages = self.load_pages(&merged.page, &kept, false).await.into_iter();
            for &region in batch {
                let old_page = if is_cleared(&region) { None } else { pages.next() };
                if let Some(LoadedPage { replacement: Some(page), .. }) = &old_page {
                    let page = LoadedPage::new(Page::clone(page), PageSource::Rebuilt);
                    rebuilt_pages.push((region, page));
                }
                let updated = self.update_region(region, old_page, &edits.0[&region], &mut change);
                let digest = updated.get_digest();
                if digest != Checksum::ZERO || digests.get_entry(region.into()) != digest {
                    change.regions.push(updated);
                    digests.set_entry(region.into(), digest);
                }
            }
        }
        change.regions.sort_unstable_by_key(|it| it.region);
        change.digest = digests.compute_digest(hasher, DigestLevel::Group);
        GroupUpdate { change, digests, rebuilt_pages }
    }

    /// Adds the region's new backlog entries to `change`. `old_page` is `None` if an edit zeroes the
    /// whole region.
    fn update_region(
        &self,
        region: u8,
        old_page: Option<LoadedPage>,
        edits: &[Edit],
        change: &mut GroupChange,
    ) -> BacklogRegion {
        let source = old_page.as_ref().map(|loaded| loaded.source);
        let mut page = old_page.map_or_else(|| Arc::new(Page::ZERO), |loaded| loaded.page);
        let page = Arc::make_mut(&mut page);
        let mut changed_indexes = Vec::new();
        // An equal entry enters the backlog too. `old_page` may be from the cache while the stored
        // page is wrong, and a repair writes exactly the cached checksums.
        for (indexes, checksum) in edits {
            indexes.clone().for_each(|index| page.set_entry(index, *checksum));
            changed_indexes.extend(indexes.clone());
        }
        let mut digest = page.compute_digest(&self.access.table.hasher, DigestLevel::Region);
        // The backlog takes the whole page if the stored one is wrong or no longer needed.
        let is_replaced = match source {
            Some(PageSource::Blank | PageSource::Stored) => digest == Checksum::ZERO,
            None | Some(PageSource::Rebuilt) => true,
            Some(PageSource::Lost) => {
                digest = to_comparable_digest(digest);
                digest != Checksum::LOST
            }
        };
        if is_replaced {
            change.cleared_regions.push(region);
            let is_stored = |&index: &usize| page.get_entry(index) != Checksum::ZERO;
            changed_indexes = (0..PAGE_ENTRIES).filter(is_stored).collect();
        }
        changed_indexes.sort_unstable();
        changed_indexes.dedup();
        change.entries.extend(changed_indexes.into_iter().map(|index| BacklogEntry {
            region,
            block: index as u8,
            checksum: page.get_entry(index).0.into(),
        }));
        BacklogRegion::new(region, is_replaced || source == Some(PageSource::Blank), digest)
    }
}
