//! Reads the pages of one group, and verifies each against the digest tree.
//!
//! Invariant: an entry from the table file is used only if its page has the expected digest. A lost,
//! misdirected or reverted write therefore gives `Checksum::LOST`, and never an old checksum.

use std::{ops::Range, sync::Arc};

use mirrorvol_core::{
    bitmap::REGION_BLOCKS,
    block::{BLOCK_BYTES, Checksum},
    digest::{DigestLevel, GROUP_BLOCKS, PAGE_ENTRIES, Page},
};

use super::{TableAccess, group::Group, repair::find_matching_page};
use crate::{
    buffer::PAGE_BYTES,
    disk::{FileId, Operation},
    format::stamp::locate_blocks,
};

/// The most table pages of one group that are read or written at once.
pub const MAX_BATCH_PAGES: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PageSource {
    /// The backlog alone determines the page.
    Blank,
    /// The stored page has its digest.
    Stored,
    /// The stored page is wrong, and the level below it gave a page that has the digest.
    Rebuilt,
    /// The entries outside the backlog are `Checksum::LOST`.
    Lost,
}

#[derive(Clone)]
pub struct LoadedPage {
    pub page: Arc<Page>,
    pub source: PageSource,
    /// For a rebuilt table page, the content with which the table file verifies again. It lacks the
    /// backlog's entries if the page has only the digest of the last merge.
    pub replacement: Option<Arc<Page>>,
}

impl LoadedPage {
    pub fn new(page: Page, source: PageSource) -> Self {
        Self { page: Arc::new(page), source, replacement: None }
    }
}

pub struct GroupReader<'a> {
    pub access: &'a TableAccess,
    pub index: u64,
    pub group: &'a Group,
}

impl GroupReader<'_> {
    /// Returns the region digests as of the last merge. Those of the regions in the backlog may be
    /// `Checksum::LOST`.
    pub async fn load_merged_digests(&self) -> LoadedPage {
        let table = &self.access.table;
        let Some(blob) = &self.group.digest_page else {
            return LoadedPage::new(Page::ZERO, PageSource::Blank);
        };
        if let Some(page) = self.access.find_cached_page(blob.address.digest) {
            return LoadedPage { page, source: PageSource::Stored, replacement: None };
        }
        match blob.address.read_blob(self.access).await {
            Some(bytes) => {
                let loaded = LoadedPage::new(Page::from_bytes(&bytes), PageSource::Stored);
                if self.access.uses_cache {
                    table.shared.cache.insert_page(
                        blob.address.digest,
                        loaded.page.clone(),
                        DigestLevel::Group,
                    );
                }
                loaded
            }
            None => Box::pin(self.rebuild_digests()).await,
        }
    }

    /// Returns the current checksums of the ascending `regions`. With `should_cache`, pages that
    /// had to be read enter the cache.
    pub async fn load_pages(
        &self,
        merged_digests: &Page,
        regions: &[u8],
        should_cache: bool,
    ) -> Vec<LoadedPage> {
        let mut pages: Vec<_> =
            regions.iter().map(|&region| self.find_in_memory(merged_digests, region)).collect();
        let missing = regions.iter().zip(&pages).filter(|(_, page)| page.is_none());
        let missing: Vec<_> = missing.map(|(&region, _)| region).collect();
        let mut stored_pages = self.read_stored_pages(&missing).await.into_iter();
        for (&region, slot) in regions.iter().zip(&mut pages) {
            if slot.is_none() {
                let stored = stored_pages.next().expect("each missing page was read");
                let loaded = self.verify_page(merged_digests, region, stored).await;
                let digest = self.get_digest(merged_digests, region);
                if should_cache && loaded.source == PageSource::Stored && digest != Checksum::LOST {
                    let cache = &self.access.table.shared.cache;
                    cache.insert_page(digest.0, loaded.page.clone(), DigestLevel::Region);
                }
                *slot = Some(loaded);
            }
        }
        pages.into_iter().flatten().collect()
    }

    /// Returns whether each of the ascending `regions` is blank or has its digest in the table file.
    /// A cached page does not count, since it may be gone before the next update.
    pub async fn verify_stored_pages(&self, merged_digests: &Page, regions: &[u8]) -> bool {
        let is_stored = |region: &u8| !self.is_blank(merged_digests, *region);
        let regions = Vec::from_iter(regions.iter().copied().filter(is_stored));
        for (&region, stored) in regions.iter().zip(self.read_stored_pages(&regions).await) {
            if self.verify_page(merged_digests, region, stored).await.source != PageSource::Stored {
                return false;
            }
        }
        true
    }

    /// Returns the blocks of the consecutive `regions`, also those past the end of the volume.
    pub fn get_blocks(&self, regions: &[u8]) -> Range<u64> {
        let first_block = self.index * GROUP_BLOCKS + u64::from(regions[0]) * REGION_BLOCKS;
        first_block..first_block + regions.len() as u64 * REGION_BLOCKS
    }

    /// Returns the table file's pages without verification. An unreadable one is zeros.
    pub async fn read_stored_pages(&self, regions: &[u8]) -> Vec<Arc<Page>> {
        let file = FileId::Table(self.access.table.volume);
        let mut reads = Vec::new();
        for run in split_runs(regions) {
            let range = locate_blocks(file, self.get_blocks(run));
            reads.push((run, self.access.submit_read(file, range)));
        }
        let mut pages = Vec::with_capacity(regions.len());
        for (run, read) in reads {
            match read.await {
                Ok(bytes) => {
                    pages.extend(bytes.chunks(PAGE_BYTES).map(|it| Arc::new(Page::from_bytes(it))));
                }
                Err(_) if run.len() == 1 => pages.push(Arc::new(Page::ZERO)),
                // One bad sector must not cost the adjacent pages.
                Err(_) => {
                    for region in run.chunks(1) {
                        pages.extend(Box::pin(self.read_stored_pages(region)).await);
                    }
                }
            }
        }
        pages
    }

    fn get_digest(&self, merged_digests: &Page, region: u8) -> Checksum {
        let backlog = self.group.find_region(region);
        backlog.map_or_else(|| merged_digests.get_entry(region.into()), |found| found.get_digest())
    }

    /// Returns whether the backlog alone determines the page.
    fn is_blank(&self, merged_digests: &Page, region: u8) -> bool {
        let digests =
            [self.get_digest(merged_digests, region), merged_digests.get_entry(region.into())];
        digests.contains(&Checksum::ZERO)
            || self.group.find_region(region).is_some_and(|found| found.is_blank())
    }

    fn find_in_memory(&self, merged_digests: &Page, region: u8) -> Option<LoadedPage> {
        if self.is_blank(merged_digests, region) {
            let mut loaded = LoadedPage::new(Page::ZERO, PageSource::Blank);
            self.group.apply_backlog(region, Arc::make_mut(&mut loaded.page));
            return Some(loaded);
        }
        let page = self.access.find_cached_page(self.get_digest(merged_digests, region).0)?;
        Some(LoadedPage { page, source: PageSource::Stored, replacement: None })
    }

    /// A merge changes only entries that the backlog overrides, so its torn write verifies too.
    async fn verify_page(
        &self,
        merged_digests: &Page,
        region: u8,
        mut stored: Arc<Page>,
    ) -> LoadedPage {
        let (table, page) = (&self.access.table, Arc::make_mut(&mut stored));
        let current_digest = self.get_digest(merged_digests, region);
        // An update could not verify the page. If a transient read error was the cause, the page
        // still has the digest of the last merge.
        let expected = if current_digest == Checksum::LOST {
            merged_digests.get_entry(region.into())
        } else {
            self.group.apply_backlog(region, page);
            current_digest
        };
        let mut source = if page.compute_digest(&table.hasher, DigestLevel::Region) == expected {
            PageSource::Stored
        } else {
            Box::pin(self.rebuild_page(region, page, expected)).await
        };
        // The running checkpoint may have stored the rebuilt page and then overwritten its blocks.
        if source == PageSource::Lost && expected != Checksum::LOST {
            let mut reread = Page::clone(&self.read_stored_pages(&[region]).await[0]);
            if current_digest != Checksum::LOST {
                self.group.apply_backlog(region, &mut reread);
            }
            if reread.compute_digest(&table.hasher, DigestLevel::Region) == expected {
                (*page, source) = (reread, PageSource::Stored);
            }
        }
        let replacement = (source == PageSource::Rebuilt).then(|| Arc::new(page.clone()));
        self.group.apply_backlog(region, page);
        if source == PageSource::Rebuilt
            || source == PageSource::Stored && current_digest == Checksum::LOST
        {
            table.request_repair(self.index, region);
        }
        LoadedPage { page: stored, source, replacement }
    }

    /// Replaces wrong entries of `page` with the checksums of the image's blocks, if that gives the
    /// `expected` digest, and otherwise all entries with `Checksum::LOST`.
    async fn rebuild_page(&self, region: u8, page: &mut Page, expected: Checksum) -> PageSource {
        let TableAccess { table, disk, block_count, .. } = self.access;
        table.shared.count_invalid_page();
        let blocks = self.get_blocks(&[region]);
        let (file, blocks) =
            (FileId::Image(table.volume), blocks.start..blocks.end.min(*block_count));
        let read = Operation::Read { file, range: locate_blocks(file, blocks.clone()) };
        let unpunched_runs = table.list_unpunched_runs(blocks.clone());
        if expected != Checksum::LOST
            && let Ok(data) = disk.submit_operation(read).await
        {
            let mut computed = Page::ZERO;
            for (index, (block, data)) in blocks.clone().zip(data.chunks(BLOCK_BYTES)).enumerate() {
                computed.set_entry(index, table.hasher.compute_checksum(block, data));
            }
            for block in unpunched_runs.into_iter().flatten() {
                computed.set_entry((block - blocks.start) as usize, Checksum::ZERO);
            }
            let has_digest =
                |page: &Page| page.compute_digest(&table.hasher, DigestLevel::Region) == expected;
            if let Some(found) = find_matching_page(page, &computed, has_digest) {
                *page = found;
                return PageSource::Rebuilt;
            }
        }
        *page = Page::ZERO;
        (0..blocks.count()).for_each(|index| page.set_entry(index, Checksum::LOST));
        PageSource::Lost
    }

    /// Computes the region digests from the table file, and verifies them against the group digest.
    async fn rebuild_digests(&self) -> LoadedPage {
        let table = &self.access.table;
        table.shared.count_invalid_page();
        let regions = self.list_regions();
        let (mut lost_digests, mut digests) = (Page::ZERO, Page::ZERO);
        for batch in regions.chunks(MAX_BATCH_PAGES) {
            for (&region, page) in batch.iter().zip(self.read_stored_pages(batch).await) {
                let digest = match self.group.find_region(region) {
                    Some(_) => Checksum::LOST,
                    None => page.compute_digest(&table.hasher, DigestLevel::Region),
                };
                digests.set_entry(region.into(), digest);
                lost_digests.set_entry(region.into(), Checksum::LOST);
            }
        }
        let current_digests = self.group.get_region_digests(&digests);
        if current_digests.compute_digest(&table.hasher, DigestLevel::Group) != self.group.digest {
            return LoadedPage::new(lost_digests, PageSource::Lost);
        }
        table.request_merge(self.index);
        LoadedPage::new(digests, PageSource::Rebuilt)
    }

    /// Returns the regions of the group that start inside the volume.
    pub fn list_regions(&self) -> Vec<u8> {
        let block_count = self.access.block_count - self.index * GROUP_BLOCKS;
        (0..=u8::MAX).take(PAGE_ENTRIES.min(block_count.div_ceil(REGION_BLOCKS) as usize)).collect()
    }
}

/// Splits ascending `regions` into runs of consecutive ones.
pub fn split_runs(regions: &[u8]) -> impl Iterator<Item = &[u8]> {
    regions.chunk_by(|previous, next| next - previous == 1)
}
