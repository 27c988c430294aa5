//! A replica's checksum table, and the digest tree that verifies it.
//!
//! The table's content is the table file, overridden by a backlog in memory. A checkpoint *updates*
//! the table: it adds its checksums to the backlog, recomputes the digests above them, and appends
//! both to a journal, whose addresses and digests it stores. A later checkpoint *merges* a group's
//! backlog into the table file, which does not change the table's content.
//!
//! Invariant: a merge writes only entries that the last durable checkpoint has in its backlog.

mod cache;
mod group;
mod journal;
mod merge;
mod open;
mod reader;
mod repair;
mod update;
mod view;
mod work;

use std::{
    collections::BTreeSet,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use mirrorvol_core::{
    bitmap::BlockSet,
    block::{BlockHasher, Checksum},
    digest::{GROUP_BLOCKS, Page},
    id::VolumeId,
    replica::VolumeDescriptor,
};
use parking_lot::Mutex;

use self::{
    cache::PageCache,
    group::{Group, GroupChange},
    journal::{GroupMap, Journal},
    reader::GroupReader,
};
pub use self::{
    view::TableView,
    work::{MergeQuota, TableWork},
};
use crate::{
    disk::{FileId, Operation},
    index::{BlobAddress, IndexFile},
    job::{JobDisk, OperationResult},
};

/// What all tables of a node share.
pub struct SharedTables {
    pub index_file: IndexFile,
    pub cache: PageCache,
    invalid_page_count: AtomicU64,
}

impl SharedTables {
    pub fn new(cache_bytes: u64) -> Self {
        let (index_file, invalid_page_count) = Default::default();
        Self { index_file, cache: PageCache::new(cache_bytes), invalid_page_count }
    }

    /// Returns how often a page was unreadable or did not have its digest.
    pub fn get_invalid_page_count(&self) -> u64 {
        self.invalid_page_count.load(Ordering::Relaxed)
    }

    fn count_invalid_page(&self) {
        self.invalid_page_count.fetch_add(1, Ordering::Relaxed);
    }
}

/// The jobs that use a table share it, also after its replica's deletion. All run on one thread.
pub struct Table {
    pub volume: VolumeId,
    pub hasher: BlockHasher,
    /// These blocks are zero, although the image may still hold their earlier bytes.
    pub unpunched_blocks: Mutex<BlockSet>,
    shared: Arc<SharedTables>,
    state: Mutex<TableState>,
}

#[derive(Default)]
struct TableState {
    /// A missing group is all zeros.
    groups: GroupMap,
    journal: Journal,
    backlog_bytes: u64,
    /// The groups that the next checkpoint merges, whatever the size of the backlog.
    due_groups: BTreeSet<u64>,
    /// The group at which the next merge of an oversized backlog starts.
    merge_cursor: u64,
    /// The pages, as (group, region), that the next update verifies and replaces if necessary.
    suspect_pages: BTreeSet<(u64, u8)>,
}

impl Table {
    /// Returns a table of zeros.
    pub fn new(volume: &VolumeDescriptor, shared: Arc<SharedTables>) -> Self {
        let hasher = BlockHasher::new(volume.checksum_key);
        let (unpunched_blocks, state) = Default::default();
        Self { volume: volume.id, hasher, unpunched_blocks, shared, state }
    }

    pub fn list_unpunched_runs(&self, blocks: Range<u64>) -> Vec<Range<u64>> {
        let unpunched = self.unpunched_blocks.lock();
        if unpunched.is_empty() { Vec::new() } else { unpunched.iterate_ranges(blocks).collect() }
    }

    pub fn get_backlog_bytes(&self) -> u64 {
        self.state.lock().backlog_bytes
    }

    /// Returns the root of the digest tree, as of the last write of the journal.
    pub fn list_segments(&self) -> Vec<BlobAddress> {
        self.state.lock().journal.list_segments()
    }

    fn request_repair(&self, group: u64, region: u8) {
        /// A replaced page takes 4.5 KiB of backlog.
        const MAX_SUSPECT_PAGES: usize = 1024;
        let pages = &mut self.state.lock().suspect_pages;
        if pages.len() < MAX_SUSPECT_PAGES {
            pages.insert((group, region));
        }
    }

    fn request_merge(&self, group: u64) {
        self.state.lock().due_groups.insert(group);
    }

    fn get_group(&self, index: u64) -> Arc<Group> {
        self.state.lock().groups.get(&index).cloned().unwrap_or_default()
    }
}

impl TableState {
    fn apply_change(&mut self, index: u64, change: &GroupChange) {
        match (self.groups.get(&index), change.digest) {
            (None, Checksum::ZERO) => {}
            (Some(_), Checksum::ZERO) => self.replace_group(index, Group::default()),
            (None, _) => self.replace_group(index, Group::default().apply_change(change)),
            (Some(group), _) => {
                self.insert_group(index, Arc::new(group.apply_change(change)));
                self.journal.record_change(index, change);
            }
        }
    }

    fn replace_group(&mut self, index: u64, group: Group) {
        self.journal.record_group(index, &group);
        self.insert_group(index, Arc::new(group));
    }

    fn insert_group(&mut self, index: u64, group: Arc<Group>) {
        if group.should_merge() {
            self.due_groups.insert(index);
        }
        self.backlog_bytes += group.get_backlog_bytes();
        if let Some(old) = self.groups.insert(index, group) {
            self.backlog_bytes -= old.get_backlog_bytes();
        }
    }
}

/// One job's access to a table.
pub struct TableAccess {
    pub table: Arc<Table>,
    pub disk: JobDisk,
    /// The size of the volume.
    pub block_count: u64,
    /// A scrub does not, because a cached page would hide the corruption of the stored one.
    pub uses_cache: bool,
}

impl TableAccess {
    pub fn new(table: Arc<Table>, block_count: u64) -> Self {
        Self { table, disk: JobDisk::default(), block_count, uses_cache: true }
    }

    /// Reads from a file that uses the page cache, unless `uses_cache` is false.
    pub fn submit_read(
        &self,
        file: FileId,
        range: Range<u64>,
    ) -> impl Future<Output = OperationResult> + '_ {
        self.disk.submit_operation(match self.uses_cache {
            true => Operation::Read { file, range },
            false => Operation::ReadUncached { file, range },
        })
    }

    fn find_cached_page(&self, digest: u128) -> Option<Arc<Page>> {
        self.uses_cache.then(|| self.table.shared.cache.find_page(digest))?
    }

    fn build_reader<'a>(&'a self, index: u64, group: &'a Group) -> GroupReader<'a> {
        GroupReader { access: self, index, group }
    }
}

fn get_group_blocks(index: u64) -> Range<u64> {
    index * GROUP_BLOCKS..(index + 1) * GROUP_BLOCKS
}
