//! Merges a group's backlog into the table file.

use std::sync::Arc;

use bytes::Bytes;
use mirrorvol_core::{
    block::Checksum,
    digest::{DigestLevel, Page},
};

use super::{
    TableAccess, get_group_blocks,
    group::Group,
    reader::{GroupReader, LoadedPage, MAX_BATCH_PAGES, PageSource, split_runs},
};
use crate::{
    disk::{DiskError, FileId, Operation, Segment},
    format::stamp::locate_blocks,
};

impl TableAccess {
    /// A page that cannot be verified may be readable later, so the group keeps its backlog. With
    /// `is_forced`, which bounds memory, that page is overwritten with lost entries instead. After a
    /// read error it may be intact, so the forced merge fails, and with it the disk.
    pub(super) async fn merge_group(&self, index: u64, is_forced: bool) -> Result<(), DiskError> {
        let (table, group) = (&self.table, self.table.get_group(index));
        if group.digest == Checksum::ZERO {
            self.disk.submit_operation(self.build_punch(get_group_blocks(index))).await?;
            let mut state = table.state.lock();
            state.groups.remove(&index);
            state.journal.forget_group(index);
            return Ok(());
        }
        // Without its current digest, a page could not be verified after a torn write.
        let unverified: Vec<_> =
            group.regions.iter().filter(|it| it.get_digest() == Checksum::LOST).collect();
        if !is_forced && !unverified.is_empty() {
            unverified.iter().for_each(|region| table.request_repair(index, region.region));
            return Ok(());
        }
        let reader = self.build_reader(index, &group);
        let are_usable = |pages: &[LoadedPage]| {
            if pages.iter().all(|loaded| loaded.source != PageSource::Lost) {
                Ok(true)
            } else if is_forced && self.disk.has_error() {
                Err(DiskError::Device)
            } else {
                Ok(is_forced)
            }
        };
        let merged = reader.load_merged_digests().await;
        if !are_usable(std::slice::from_ref(&merged))? {
            return Ok(());
        }
        let mut digests = Box::new(Page::clone(&merged.page));
        let regions: Vec<_> = group.regions.iter().map(|region| region.region).collect();
        for batch in regions.chunks(MAX_BATCH_PAGES) {
            let pages = reader.load_pages(&merged.page, batch, false).await;
            if !are_usable(&pages)? {
                return Ok(());
            }
            for (&region, loaded) in batch.iter().zip(&pages) {
                let digest = loaded.page.compute_digest(&table.hasher, DigestLevel::Region);
                digests.set_entry(region.into(), digest);
            }
            for operation in reader.build_page_writes(batch, &pages) {
                self.disk.submit_operation(operation).await?;
            }
        }
        let group = self.store_digests(&digests).await?;
        table.state.lock().replace_group(index, group);
        Ok(())
    }

    /// Returns a group without a backlog, whose table pages have `digests`.
    pub(super) async fn store_digests(&self, digests: &Page) -> Result<Group, DiskError> {
        let (hasher, data) = (&self.table.hasher, digests.as_bytes().to_vec());
        let blob = self.table.shared.index_file.write_blob(&self.disk, hasher, data).await?;
        let digest = digests.compute_digest(hasher, DigestLevel::Group);
        Ok(Group { digest, digest_page: Some(Arc::new(blob)), ..Group::default() })
    }

    fn build_punch(&self, blocks: std::ops::Range<u64>) -> Operation {
        let file = FileId::Table(self.table.volume);
        Operation::Zero { file, range: locate_blocks(file, blocks), keep_allocated: false }
    }
}

impl GroupReader<'_> {
    /// Returns the operations that store `pages`, one for each of `regions`. Zeros become holes.
    ///
    /// The checkpoint then overwrites the blocks from which a page was rebuilt, so such a page must be durable first.
    fn build_page_writes(&self, regions: &[u8], pages: &[LoadedPage]) -> Vec<Operation> {
        let file = FileId::Table(self.access.table.volume);
        let (mut zero_regions, mut segments) = (Vec::new(), Vec::new());
        for (&region, LoadedPage { page, .. }) in regions.iter().zip(pages) {
            if **page == Page::ZERO {
                zero_regions.push(region);
                continue;
            }
            let offset = locate_blocks(file, self.get_blocks(&[region])).start;
            Segment::append_buffer(&mut segments, offset, Bytes::copy_from_slice(page.as_bytes()));
        }
        let punches =
            split_runs(&zero_regions).map(|run| self.access.build_punch(self.get_blocks(run)));
        let has_data = !segments.is_empty();
        let is_durable = pages.iter().any(|loaded| loaded.source == PageSource::Rebuilt);
        punches.chain(has_data.then_some(Operation::Write { file, segments, is_durable })).collect()
    }
}
