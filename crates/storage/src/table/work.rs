//! A checkpoint's work on one table, in parts that are paced like its other steps.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use mirrorvol_core::{
    bitmap::REGION_BLOCKS,
    digest::{GROUP_BLOCKS, GROUP_REGIONS},
};
use parking_lot::Mutex;

use super::{Table, TableAccess, get_group_blocks, reader::MAX_BATCH_PAGES, update::GroupEdits};
use crate::{
    buffer::PAGE_BYTES,
    disk::{DiskError, FileId, Operation, Segment},
    format::stamp::locate_blocks,
    job::{Job, join_all},
    overlay::Overlay,
};

/// How much of the node's backlog a checkpoint merges. Each table merges the same fraction.
#[derive(Clone, Copy)]
pub struct MergeQuota {
    pub backlog_bytes: u64,
    pub excess_bytes: u64,
    /// The merges must not be postponed, even for a full disk or a page that cannot be verified.
    pub is_forced: bool,
}

#[derive(Clone)]
enum Action {
    Merge {
        group: u64,
        is_forced: bool,
    },
    /// Each group has the regions to verify although `overlay` may not change them.
    Update {
        overlay: Arc<Overlay>,
        groups: Vec<(u64, Vec<u8>)>,
        /// Set once the groups are updated, so that a retry repeats only these writes. A second
        /// update could find the pages in a cache, and take them for stored.
        rebuilt_pages: Arc<Mutex<Option<Vec<Segment>>>>,
    },
    WriteJournal,
}

/// It can be repeated after a failure.
#[derive(Clone)]
pub struct TableWork {
    pub table: Arc<Table>,
    /// An estimate of the pages that it reads or writes.
    pub page_count: u64,
    block_count: u64,
    action: Action,
}

impl Table {
    /// Returns the merges of the groups that are due, and of the table's share of `quota`. The
    /// share is taken in cyclic order, so each group is merged when its backlog is largest.
    pub fn plan_merges(self: &Arc<Self>, block_count: u64, quota: MergeQuota) -> Vec<TableWork> {
        let state = &mut *self.state.lock();
        let mut indexes = std::mem::take(&mut state.due_groups);
        let mut remaining_bytes =
            (state.backlog_bytes * quota.excess_bytes).div_ceil(quota.backlog_bytes.max(1));
        let cursor = state.merge_cursor;
        for (&index, group) in state.groups.range(cursor..).chain(state.groups.range(..cursor)) {
            if remaining_bytes == 0 {
                break;
            }
            if !group.regions.is_empty() {
                remaining_bytes = remaining_bytes.saturating_sub(group.get_backlog_bytes());
                state.merge_cursor = index + 1;
                indexes.insert(index);
            }
        }
        let build_merge = |group| {
            let page_count = 2 * state.groups.get(&group)?.regions.len() as u64;
            let action = Action::Merge { group, is_forced: quota.is_forced };
            Some(TableWork { table: self.clone(), page_count, block_count, action })
        };
        indexes.into_iter().filter_map(build_merge).collect()
    }

    /// Returns the updates that apply `overlay`. They must run after the merges.
    pub fn plan_updates(
        self: &Arc<Self>,
        block_count: u64,
        overlay: &Arc<Overlay>,
    ) -> Vec<TableWork> {
        let state = &mut *self.state.lock();
        let mut plans: BTreeMap<u64, (u64, Vec<u8>)> = BTreeMap::new();
        let mut previous_region = None;
        for region in overlay.blocks.keys().map(|block| block / REGION_BLOCKS) {
            if previous_region.replace(region) != Some(region) {
                plans.entry(region / GROUP_REGIONS).or_default().0 += 1;
            }
        }
        for (blocks, _) in overlay.zero_ranges.iter() {
            let indexes = blocks.start / GROUP_BLOCKS..blocks.end.div_ceil(GROUP_BLOCKS);
            let region_count = (blocks.end - blocks.start).div_ceil(REGION_BLOCKS);
            for (&index, _) in state.groups.range(indexes) {
                plans.entry(index).or_default().0 += region_count.min(MAX_BATCH_PAGES as u64);
            }
        }
        for (index, region) in std::mem::take(&mut state.suspect_pages) {
            let (page_count, regions) = plans.entry(index).or_default();
            *page_count += REGION_BLOCKS;
            regions.push(region);
        }

        let (mut updates, mut plans) = (Vec::new(), plans.into_iter().peekable());
        while plans.peek().is_some() {
            let (mut page_count, mut groups) = (0, Vec::new());
            while page_count < MAX_BATCH_PAGES as u64
                && let Some((index, (count, suspect_regions))) = plans.next()
            {
                page_count += count;
                groups.push((index, suspect_regions));
            }
            let action =
                Action::Update { overlay: overlay.clone(), groups, rebuilt_pages: Arc::default() };
            updates.push(TableWork { table: self.clone(), page_count, block_count, action });
        }
        updates
    }

    /// Returns the write of the journal, which must run after the updates.
    pub fn plan_journal_write(self: &Arc<Self>, block_count: u64) -> TableWork {
        TableWork { table: self.clone(), page_count: 1, block_count, action: Action::WriteJournal }
    }
}

impl TableWork {
    /// Returns the space that a repetition after `DiskError::NoSpace` may allocate.
    pub fn estimate_allocation_bytes(&self) -> u64 {
        self.page_count * PAGE_BYTES as u64
            + 2 * self.table.state.lock().journal.get_unwritten_bytes()
    }

    pub fn start_job(&self) -> Job<Result<(), DiskError>> {
        let (mut access, action) =
            (TableAccess::new(self.table.clone(), self.block_count), self.action.clone());
        if let Action::Update { groups, .. } = &action {
            // A cached page would hide that the stored one is wrong.
            access.uses_cache =
                groups.iter().all(|(_, suspect_regions)| suspect_regions.is_empty());
        }
        Job::new(access.disk.clone(), async move {
            match action {
                Action::Merge { group, is_forced } => {
                    match access.merge_group(group, is_forced).await {
                        // The rest of the checkpoint may free space, and does not need the merge.
                        Err(DiskError::NoSpace) if !is_forced => Ok(()),
                        result => result,
                    }
                }
                Action::Update { overlay, groups, rebuilt_pages } => {
                    if rebuilt_pages.lock().is_none() {
                        let mut updates = Vec::new();
                        for (index, suspect_regions) in &groups {
                            updates.push(access.update_group(*index, &overlay, suspect_regions));
                        }
                        let segments = join_all(updates).await.concat();
                        *rebuilt_pages.lock() = Some(segments);
                    }
                    let segments = rebuilt_pages.lock().clone().unwrap_or_default();
                    access.write_rebuilt_pages(segments).await
                }
                Action::WriteJournal => access.write_journal().await,
            }
        })
    }
}

impl TableAccess {
    /// Returns the table pages that it rebuilt, as of before the update.
    async fn update_group(
        &self,
        index: u64,
        overlay: &Overlay,
        suspect_regions: &[u8],
    ) -> Vec<Segment> {
        let mut edits = GroupEdits(suspect_regions.iter().map(|&it| (it, Vec::new())).collect());
        edits.add_overlay(overlay, get_group_blocks(index));
        let group = self.table.get_group(index);
        let update = self.build_reader(index, &group).compute_update(&edits).await;
        self.table.state.lock().apply_change(index, &update.change);
        let (file, mut segments) = (FileId::Table(self.table.volume), Vec::new());
        for (region, loaded) in &update.rebuilt_pages {
            let first_block = index * GROUP_BLOCKS + u64::from(*region) * REGION_BLOCKS;
            let offset = locate_blocks(file, first_block..first_block + REGION_BLOCKS).start;
            let page = Bytes::copy_from_slice(loaded.page.as_bytes());
            Segment::append_buffer(&mut segments, offset, page);
        }
        segments
    }

    /// The checkpoint overwrites the blocks from which the pages in `segments` were rebuilt, so it
    /// must not continue until they are durable in the table file.
    async fn write_rebuilt_pages(&self, segments: Vec<Segment>) -> Result<(), DiskError> {
        if !segments.is_empty() {
            let file = FileId::Table(self.table.volume);
            self.disk
                .submit_operation(Operation::Write { file, segments, is_durable: true })
                .await?;
        }
        Ok(())
    }

    async fn write_journal(&self) -> Result<(), DiskError> {
        let Table { hasher, shared, state, .. } = &*self.table;
        let segment = {
            let state = &mut *state.lock();
            state.journal.build_segment(&state.groups)
        };
        if let Some(segment) = segment {
            let blob = shared.index_file.write_blob(&self.disk, hasher, segment).await?;
            state.lock().journal.append_segment(blob);
        }
        Ok(())
    }
}
