//! Finds the lost ranges of each snapshot, for the record. No read depends on the result.
//! It also shows the `Pool` which of its lost blocks are free.
//!
//! A block of a snapshot is lost if its first entry is `SavedBlock::Lost`, is on a lost page or names
//! a lost pool block, or if it has no entry and the volume's block is lost. So the scan starts with
//! the volume's lost blocks, and applies the maps from the newest to the oldest.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use super::{block_read::BlockRead, catalog::Catalog, operations::SnapshotIo, pool::Pool};
use crate::{
    bitmap::BlockSet,
    block::{BLOCK_LENGTH, Extent, MAX_MESSAGE_BLOCKS},
    coordinator::window::Serial,
    id::SnapshotId,
    lost_blocks::cover_runs,
    snapshot::{Directory, MAP_PAGE_ENTRIES, MapPage, SavedBlock, SnapshotList},
};

/// The most extents of all snapshots together, which bounds the size of the record.
const MAX_TOTAL_EXTENT_COUNT: usize = 512;
const STEP_PAUSE: Duration = Duration::from_millis(2);

type LostRanges = BTreeMap<SnapshotId, Vec<Extent>>;

#[derive(Clone, Hash)]
enum Step {
    Paused { resume_time: Duration },
    Searching(Serial),
    Reading { read: BlockRead, pages: Vec<u64> },
}

#[derive(Clone, Hash)]
struct Pass {
    directory: Directory,
    /// The index of the entry whose map is being applied.
    layer_index: usize,
    step: Step,
    unsearched: Range<u64>,
    unread_pages: BlockSet,
    /// The lost blocks as of the pages that were applied.
    lost_blocks: BlockSet,
    result: LostRanges,
}

#[derive(Clone, Default, Hash)]
pub struct LossScan {
    is_requested: bool,
    pass: Option<Pass>,
    result: Option<LostRanges>,
}

impl LossScan {
    /// A running pass ends first, so that continual requests do not prevent a result.
    pub fn request_scan(&mut self) {
        self.is_requested = true;
    }

    pub fn is_pending(&self) -> bool {
        self.is_requested || self.pass.is_some()
    }

    /// Returns whether a result that the record may not have yet can include a lost range.
    pub fn may_have_ranges(&self) -> bool {
        self.is_pending() || self.result.as_ref().is_some_and(|ranges| !ranges.is_empty())
    }

    pub fn publish_ranges(&self, list: &mut SnapshotList) {
        list.is_loss_scan_pending = self.is_pending();
        if let Some(result) = &self.result {
            list.lost_ranges.clone_from(result);
        }
    }

    pub fn advance_scan(
        &mut self,
        io: &mut SnapshotIo,
        catalog: &Catalog,
        pool: &mut Pool,
        may_start: bool,
    ) {
        if let Some(pass) = &mut self.pass {
            if pass.poll_step(io, pool).is_none() {
                return;
            }
            if pass.directory != catalog.directory {
                (self.pass, self.is_requested) = (None, true);
            }
        }
        if self.pass.is_none() && self.is_requested && !io.losses.is_check_pending() {
            (self.pass, self.is_requested) = (Some(Pass::new(io, catalog)), false);
            pool.start_scan(io);
        }
        if let Some(pass) = self.pass.take_if(|pass| may_start && !pass.start_step(io, catalog)) {
            // The pass skips the maps of damaged snapshots.
            if pass.layer_index == 0 {
                pool.finish_scan();
            }
            self.result = Some(pass.result);
            io.volume.get_context().request_control();
        }
    }
}

impl Pass {
    fn new(io: &SnapshotIo, catalog: &Catalog) -> Self {
        Self {
            directory: catalog.directory.clone(),
            layer_index: catalog.directory.0.len(),
            step: Step::Paused { resume_time: Duration::ZERO },
            unsearched: 0..0,
            unread_pages: BlockSet::default(),
            lost_blocks: io.losses.get_lost_blocks().clone(),
            result: LostRanges::new(),
        }
    }

    /// Returns `None` until the next step is due. That repeats a step that has failed.
    fn poll_step(&mut self, io: &mut SnapshotIo, pool: &mut Pool) -> Option<()> {
        match &mut self.step {
            Step::Paused { resume_time } => {
                return io.volume.get_context().poll_deadline(*resume_time).then_some(());
            }
            Step::Searching(serial) => {
                let answer = io.poll_query(*serial, self.unsearched.start)?;
                self.unsearched.start = answer.end_block;
                answer.data.into_iter().for_each(|run| self.unread_pages.insert_range(run));
            }
            Step::Reading { read, pages } => {
                let contents = read.poll_contents(io)?.unwrap_or_default();
                for (map_block, content) in std::mem::take(pages).into_iter().zip(contents) {
                    self.unread_pages.remove_range(map_block..map_block + 1);
                    if content.is_none() {
                        pool.mark_referenced(io.area.get_pool());
                    }
                    // A silent replica may have the page. If none does, another scan follows.
                    let lost_page = io.losses.is_lost(map_block).then(MapPage::new_lost);
                    if let Some(page) = content.as_deref().map(MapPage::from_block).or(lost_page) {
                        self.apply_page(io, pool, map_block, &page);
                    }
                }
            }
        }
        self.step = Step::Paused { resume_time: io.volume.get_time() + STEP_PAUSE };
        self.poll_step(io, pool)
    }

    fn apply_page(&mut self, io: &SnapshotIo, pool: &mut Pool, map_block: u64, page: &MapPage) {
        let map = io.area.get_map(self.directory.0[self.layer_index].slot);
        page.update_lost_blocks(map_block - map.start, &mut self.lost_blocks, |it| {
            io.losses.is_lost(it)
        });
        for (_, entry) in page.iterate_entries(map_block - map.start) {
            if let SavedBlock::Pooled(address) = entry {
                pool.mark_referenced(address..address + 1);
            }
        }
    }

    /// Returns false once every map is applied.
    fn start_step(&mut self, io: &mut SnapshotIo, catalog: &Catalog) -> bool {
        if self.unread_pages.is_empty() && self.unsearched.is_empty() {
            self.finish_layer(catalog);
            let next = self.directory.0[..self.layer_index].last();
            let Some(entry) = next.filter(|entry| !entry.is_damaged) else { return false };
            let block_count = io.volume.get_record().volume.get_client_block_count();
            let start = io.area.get_map(entry.slot).start;
            self.unsearched = start..start + block_count.div_ceil(MAP_PAGE_ENTRIES);
            // An empty page with corrupt data is a hole to the search.
            let lost_pages = io.losses.get_lost_blocks().iterate_ranges(self.unsearched.clone());
            lost_pages.for_each(|run| self.unread_pages.insert_range(run));
            self.layer_index -= 1;
        }
        let pages =
            Vec::from_iter(self.unread_pages.iterate_from(0).take(MAX_MESSAGE_BLOCKS as usize));
        self.step = if pages.is_empty() {
            Step::Searching(io.start_query(self.unsearched.clone()))
        } else {
            Step::Reading { read: BlockRead::start(io, pages.clone()), pages }
        };
        true
    }

    fn finish_layer(&mut self, catalog: &Catalog) {
        let snapshots = catalog.list_snapshots();
        let id = self.directory.0.get(self.layer_index).map(|entry| entry.id);
        let Some(snapshot) = snapshots.iter().find(|it| Some(it.id) == id) else { return };
        let blocks = 0..snapshot.size_bytes.div_ceil(BLOCK_LENGTH);
        let extents = cover_runs(&Vec::from_iter(self.lost_blocks.iterate_ranges(blocks)));
        if !extents.is_empty() {
            let groups =
                extents.chunks(extents.len().div_ceil(MAX_TOTAL_EXTENT_COUNT / snapshots.len()));
            let join_group =
                |it: &[Extent]| Extent::from_range(it[0].first_block..it[it.len() - 1].get_end());
            self.result.insert(snapshot.id, groups.map(join_group).collect());
        }
    }
}
