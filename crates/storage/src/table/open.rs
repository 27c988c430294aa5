//! Recovery of a table: from its journal, or from the table file if there is none.

use std::sync::Arc;

use bytes::Buf;
use mirrorvol_core::{
    block::{BLOCK_BYTES, Checksum, Extent},
    digest::{DigestLevel, GROUP_BLOCKS, PAGE_ENTRIES, Page},
};

use super::{
    TableAccess, get_group_blocks,
    group::{BacklogEntry, BacklogRegion, Group, GroupChange},
    journal::{GroupMap, JournalReplay},
};
use crate::{
    disk::{DiskError, FileId, Operation},
    format::{frame::FrameError, stamp::locate_blocks},
    index::BlobAddress,
};

impl TableAccess {
    /// Loads the empty table from the journal's `segments`. If one is invalid, or `is_trusted` is
    /// false, it instead returns what the valid ones say about the backlog.
    pub async fn load_journal(
        &self,
        segments: &[BlobAddress],
        mut is_trusted: bool,
    ) -> Result<Option<GroupMap>, FrameError> {
        let (index_file, mut replay) = (&self.table.shared.index_file, JournalReplay::default());
        for address in segments {
            // An invalid segment is evidence, which an equal blob in its space would erase.
            let segment = index_file.reserve_blob(*address);
            match address.read_blob(self).await {
                Some(records) => replay.apply_segment(segment, &records)?,
                None => is_trusted = false,
            }
        }
        if !is_trusted {
            return Ok(Some(replay.into_backlogs()));
        }
        let (journal, groups) = replay.finish_replay(index_file);
        let mut state = self.table.state.lock();
        state.journal = journal;
        groups.into_iter().for_each(|(index, group)| state.insert_group(index, group));
        Ok(None)
    }

    /// Builds the digest tree of the empty table over what the table file and `backlogs` hold.
    /// Once the backlog has `max_backlog_bytes`, a page that needs more of it is lost as a whole.
    pub async fn build_tree(
        &self,
        backlogs: &GroupMap,
        max_backlog_bytes: u64,
    ) -> Result<(), DiskError> {
        let mut first_block = 0;
        loop {
            let next_backlog = backlogs.range(first_block / GROUP_BLOCKS..).next();
            let mut data_block = next_backlog.map_or(u64::MAX, |(index, _)| index * GROUP_BLOCKS);
            for file in FileId::list_for_volume(self.table.volume) {
                data_block = data_block.min(self.find_allocated_block(file, first_block).await);
            }
            if data_block >= self.block_count {
                return Ok(());
            }
            let index = data_block / GROUP_BLOCKS;
            let backlog = backlogs.get(&index).cloned().unwrap_or_default();
            let has_room = self.table.get_backlog_bytes() < max_backlog_bytes;
            self.build_group(index, &backlog, has_room).await?;
            first_block = get_group_blocks(index).end;
        }
    }

    async fn build_group(
        &self,
        index: u64,
        backlog: &Group,
        has_room: bool,
    ) -> Result<(), DiskError> {
        let (hasher, reader) = (&self.table.hasher, self.build_reader(index, backlog));
        let regions = reader.list_regions();
        let stored_pages = reader.read_stored_pages(&regions).await;
        let mut pages = stored_pages.clone();
        for (&region, page) in regions.iter().zip(&mut pages) {
            backlog.apply_backlog(region, Arc::make_mut(page));
        }
        self.mark_missing_entries(index, &mut pages).await;

        let (mut stored_digests, mut change) = (Box::new(Page::ZERO), GroupChange::default());
        for ((&region, page), stored) in regions.iter().zip(&pages).zip(&stored_pages) {
            let mut stored_digest = stored.compute_digest(hasher, DigestLevel::Region);
            if page != stored && has_room {
                let digest = page.compute_digest(hasher, DigestLevel::Region);
                change.regions.push(BacklogRegion::new(region, false, digest));
                for block in 0..=u8::MAX {
                    let checksum = page.get_entry(block.into());
                    if checksum != stored.get_entry(block.into()) {
                        change.entries.push(BacklogEntry {
                            region,
                            block,
                            checksum: checksum.0.into(),
                        });
                    }
                }
            } else if page != stored {
                stored_digest = Checksum::LOST;
            }
            stored_digests.set_entry(region.into(), stored_digest);
        }
        let group = self.store_digests(&stored_digests).await?.apply_change(&change);
        let digest =
            group.get_region_digests(&stored_digests).compute_digest(hasher, DigestLevel::Group);
        if digest != Checksum::ZERO {
            self.table.state.lock().replace_group(index, Group { digest, ..group });
        }
        Ok(())
    }

    /// Replaces the zero entries whose blocks are not zero with `Checksum::LOST`. The tree would
    /// otherwise vouch for a zeroed sector of the table file as a hole.
    async fn mark_missing_entries(&self, index: u64, pages: &mut [Arc<Page>]) {
        let (file, blocks) = (FileId::Image(self.table.volume), get_group_blocks(index));
        let locate_entry = |block| {
            let offset = (block - blocks.start) as usize;
            (offset / PAGE_ENTRIES, offset % PAGE_ENTRIES)
        };
        let zero_blocks = (blocks.start..blocks.end.min(self.block_count)).filter(|&block| {
            let (region, index) = locate_entry(block);
            pages[region].get_entry(index) == Checksum::ZERO
        });
        let is_punched = |&block: &u64| !self.table.unpunched_blocks.lock().contains(block);
        let runs = Extent::merge_blocks(zero_blocks.filter(is_punched)).into_iter();
        let ranges = runs.map(|run| locate_blocks(file, run.to_range())).collect();
        let search = self.disk.submit_operation(Operation::FindNonZeroPages { file, ranges });
        // The search fails only for a missing image, whose replica is damaged.
        let mut offsets = search.await.unwrap_or_default();
        while let Ok(offset) = offsets.try_get_u64_le() {
            let (region, index) = locate_entry(offset / BLOCK_BYTES as u64);
            Arc::make_mut(&mut pages[region]).set_entry(index, Checksum::LOST);
        }
    }
}
