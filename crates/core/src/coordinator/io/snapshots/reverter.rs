//! One pass over the blocks that a snapshot's layers have saved. It compares each with the volume's,
//! and rewrites those that differ. Its time depends on those blocks, and not on the volume's size.
//!
//! Its writes wait for the copier like a client's, so later snapshots keep their content.
//! No merge may run meanwhile: a pass reads the layers at different times, and would miss an entry
//! that moves between them.

use std::ops::Range;

use bytes::Bytes;

use super::{
    block_read::{BlockRead, Contents},
    held_writes::HeldWrites,
    operations::{SnapshotIo, build_trim, build_write},
};
use crate::{
    bitmap::BlockSet,
    block::{Extent, ZERO_BLOCK},
    coordinator::{
        interface::{IoError, IoReply, IoRequest},
        window::Serial,
    },
    snapshot::{DirectoryEntry, LayerPages, MAP_PAGE_ENTRIES, RevertObstacle, SavedBlock},
};

const MAX_SEARCH_COUNT: usize = 8;
/// The pages that are handled concurrently. With `MAX_BATCH_BLOCKS`, it bounds the memory to 32 MiB.
const MAX_TASK_COUNT: usize = 32;
const MAX_BATCH_BLOCKS: usize = 128;

#[derive(Clone, Copy, PartialEq, Hash)]
pub enum PassMode {
    /// Changes nothing, and ends at the first block that differs.
    Compare,
    Rewrite {
        skips_lost_blocks: bool,
    },
}

#[derive(Clone, Default, Hash)]
pub struct PassResult {
    /// The pages that need another pass.
    pub failed_pages: BlockSet,
    pub obstacle: Option<RevertObstacle>,
    /// Set only by `PassMode::Compare`.
    pub changed_block: Option<u64>,
}

#[derive(Clone, Hash)]
struct Layer {
    slot: u16,
    unsearched: Range<u64>,
    search: Option<Serial>,
    /// The indexes of its pages that may have entries.
    pages: BlockSet,
}

#[derive(Clone, Hash)]
enum Stage {
    ReadingPages(BlockRead),
    Idle,
    /// `saved` reads the pool blocks of `batch`, and `current` the volume's blocks.
    ReadingBlocks {
        batch: Vec<(u64, Option<u64>)>,
        saved: BlockRead,
        saved_contents: Option<Result<Contents, IoError>>,
        current: BlockRead,
    },
    Writing(Vec<Serial>),
}

#[derive(Clone, Hash)]
struct PageTask {
    page_index: u64,
    /// The remaining blocks, each with its address in the pool, or `None` if it was zero.
    blocks: Vec<(u64, Option<u64>)>,
    stage: Stage,
}

#[derive(Clone, Hash)]
pub struct Reverter {
    mode: PassMode,
    /// The snapshot is zero from this block on.
    snapshot_block_count: u64,
    layers: Vec<Layer>,
    /// `None` until all layers are searched.
    unread_pages: Option<BlockSet>,
    /// An earlier pass has finished all other pages.
    selected_pages: Option<BlockSet>,
    page_count: u64,
    tasks: Vec<PageTask>,
    result: PassResult,
}

fn start_write(io: &mut SnapshotIo, held: &mut HeldWrites, request: IoRequest) -> Serial {
    let serial = io.requests.allocate_serial();
    io.requests.insert_request(serial, None, 1, IoReply::Written, io.volume.get_context());
    held.insert_write(serial, request);
    io.volume.get_context().request_io();
    serial
}

impl Reverter {
    pub fn new(
        io: &SnapshotIo,
        mode: PassMode,
        layers: &[DirectoryEntry],
        snapshot_block_count: u64,
        selected_pages: Option<BlockSet>,
    ) -> Self {
        let create_layer = |&DirectoryEntry { slot, .. }: &DirectoryEntry| Layer {
            slot,
            unsearched: io.area.get_map(slot),
            search: None,
            pages: BlockSet::default(),
        };
        Self {
            mode,
            snapshot_block_count,
            layers: layers.iter().map(create_layer).collect(),
            unread_pages: None,
            selected_pages,
            page_count: 0,
            tasks: Vec::new(),
            result: PassResult::default(),
        }
    }

    /// Returns the number of pages that remain or have failed, and of all that the snapshot's layers have.
    pub fn count_pages(&self) -> Option<(u64, u64)> {
        let running =
            self.tasks.iter().filter(|it| !self.result.failed_pages.contains(it.page_index));
        let unfinished_count = self.unread_pages.as_ref()?.get_count()
            + self.result.failed_pages.get_count()
            + running.count() as u64;
        Some((unfinished_count, self.page_count))
    }

    /// Starts operations only if `may_start`. Returns the result once the pass has ended.
    pub fn poll_pass(
        &mut self,
        io: &mut SnapshotIo,
        held: &mut HeldWrites,
        may_start: bool,
    ) -> Option<PassResult> {
        if self.unread_pages.is_none() {
            self.unread_pages = self.poll_searches(io, may_start);
        }
        let mut tasks = std::mem::take(&mut self.tasks);
        tasks.retain_mut(|task| self.poll_task(io, held, task, may_start).is_none());
        self.tasks = tasks;
        let unread_pages = self.unread_pages.as_mut()?;
        if self.result.changed_block.is_some() {
            *unread_pages = BlockSet::default();
        }
        let free_count = if may_start { MAX_TASK_COUNT - self.tasks.len() } else { 0 };
        for page_index in unread_pages.pop_first(free_count as u64) {
            let layers = self.layers.iter().filter(|layer| layer.pages.contains(page_index));
            let map_blocks =
                Vec::from_iter(layers.map(|it| io.area.get_map_block(it.slot, page_index)));
            let stage = Stage::ReadingPages(BlockRead::start(io, map_blocks));
            self.tasks.push(PageTask { page_index, blocks: Vec::new(), stage });
        }
        (self.tasks.is_empty() && unread_pages.is_empty()).then(|| self.result.clone())
    }

    /// Returns the pages that this pass must read, once all layers are searched.
    fn poll_searches(&mut self, io: &mut SnapshotIo, may_start: bool) -> Option<BlockSet> {
        let mut search_count = 0;
        for layer in self.layers.iter_mut().filter(|layer| !layer.unsearched.is_empty()) {
            if let Some(answer) =
                layer.search.and_then(|it| io.poll_query(it, layer.unsearched.start))
            {
                let first_block = io.area.get_map(layer.slot).start;
                for run in answer.data {
                    layer.pages.insert_range(run.start - first_block..run.end - first_block);
                }
                (layer.unsearched.start, layer.search) = (answer.end_block, None);
            }
            if !layer.unsearched.is_empty() && search_count < MAX_SEARCH_COUNT {
                search_count += 1;
                if may_start && layer.search.is_none() {
                    layer.search = Some(io.start_query(layer.unsearched.clone()));
                }
            }
        }
        if search_count > 0 {
            return None;
        }
        let mut pages = BlockSet::default();
        self.layers.iter().for_each(|layer| pages.insert_all(&layer.pages));
        self.page_count = pages.get_count();
        self.selected_pages.iter().for_each(|selected| pages.retain_all(selected));
        Some(pages)
    }

    fn fail_page(&mut self, page_index: u64, obstacle: RevertObstacle) {
        self.result.failed_pages.insert_range(page_index..page_index + 1);
        self.result.obstacle.get_or_insert(obstacle);
    }

    /// Returns whether the volume gets zeros for `block`, which the snapshot has lost. A disk's read
    /// error may end, so it proves no loss.
    fn accept_loss(&mut self, block: u64, has_read_error: bool) -> bool {
        match self.mode {
            PassMode::Rewrite { skips_lost_blocks: true } if !has_read_error => return true,
            PassMode::Rewrite { .. } => {
                self.fail_page(block / MAP_PAGE_ENTRIES, RevertObstacle::LostBlock(block))
            }
            PassMode::Compare => _ = self.result.changed_block.get_or_insert(block),
        }
        false
    }

    /// Returns `Some` once the task has ended.
    fn poll_task(
        &mut self,
        io: &mut SnapshotIo,
        held: &mut HeldWrites,
        PageTask { page_index, blocks, stage }: &mut PageTask,
        may_start: bool,
    ) -> Option<()> {
        loop {
            *stage = match stage {
                Stage::ReadingPages(read) => {
                    match read.poll_contents(io)? {
                        Ok(pages) => {
                            let (pages, has_error) =
                                (LayerPages::from_blocks(&pages), read.get_read_error().is_some());
                            *blocks = self.list_saved_blocks(io, *page_index, &pages, has_error);
                        }
                        Err(_) => self.fail_page(*page_index, RevertObstacle::FailedRequest),
                    }
                    Stage::Idle
                }
                Stage::Idle if blocks.is_empty() || self.result.changed_block.is_some() => {
                    return Some(());
                }
                Stage::Idle if !may_start => return None,
                Stage::Idle => self.start_batch(io, held, blocks),
                Stage::ReadingBlocks { batch, saved, saved_contents, current } => {
                    if saved_contents.is_none() {
                        *saved_contents = Some(saved.poll_contents(io)?);
                    }
                    match (current.poll_contents(io)?, saved_contents.take()?) {
                        (Ok(current), Ok(contents)) => {
                            let has_error = saved.get_read_error().is_some();
                            let writes = self.plan_writes(batch, contents, current, has_error);
                            let writes = writes.into_iter().map(|it| start_write(io, held, it));
                            Stage::Writing(writes.collect())
                        }
                        _ => {
                            self.fail_page(*page_index, RevertObstacle::FailedRequest);
                            Stage::Idle
                        }
                    }
                }
                Stage::Writing(serials) => {
                    while let Some(&serial) = serials.last() {
                        match io.poll_writes(serial)? {
                            Ok(()) => {}
                            Err(IoError::NoSpace) => {
                                self.fail_page(*page_index, RevertObstacle::NoSpace)
                            }
                            Err(_) => self.fail_page(*page_index, RevertObstacle::FailedRequest),
                        }
                        serials.pop();
                    }
                    Stage::Idle
                }
            }
        }
    }

    fn list_saved_blocks(
        &mut self,
        io: &SnapshotIo,
        page_index: u64,
        pages: &LayerPages,
        has_read_error: bool,
    ) -> Vec<(u64, Option<u64>)> {
        let first_block = page_index * MAP_PAGE_ENTRIES;
        let volume_block_count = io.volume.get_record().volume.get_client_block_count();
        let locate_block = |block| match pages.find_entry(block)?.1 {
            // An import's blocks past the volume's end are left to `TailSweep`.
            _ if block >= volume_block_count => None,
            SavedBlock::Zero => Some((block, None)),
            _ if block >= self.snapshot_block_count => Some((block, None)),
            SavedBlock::Pooled(it) if io.area.get_pool().contains(&it) => Some((block, Some(it))),
            _ => self.accept_loss(block, has_read_error).then_some((block, None)),
        };
        (first_block..first_block + MAP_PAGE_ENTRIES).filter_map(locate_block).collect()
    }

    /// The trims go first, since they may free the space for the others. They need no comparison,
    /// except in a clone: a lost map page also covers unset blocks, which no snapshot may save.
    fn start_batch(
        &mut self,
        io: &mut SnapshotIo,
        held: &mut HeldWrites,
        blocks: &mut Vec<(u64, Option<u64>)>,
    ) -> Stage {
        let may_trim = self.mode != PassMode::Compare && !io.volume.get_record().needs_parent();
        let is_trimmed = |it: &mut (u64, Option<u64>)| may_trim && it.1.is_none();
        let trims = Extent::merge_blocks(blocks.extract_if(.., is_trimmed).map(|it| it.0));
        if !trims.is_empty() {
            let writes = trims.into_iter().map(|it| start_write(io, held, build_trim(it)));
            return Stage::Writing(writes.collect());
        }
        let batch = Vec::from_iter(blocks.drain(..blocks.len().min(MAX_BATCH_BLOCKS)));
        Stage::ReadingBlocks {
            saved: BlockRead::start(io, batch.iter().filter_map(|it| it.1)),
            saved_contents: None,
            current: BlockRead::start(io, batch.iter().map(|it| it.0)),
            batch,
        }
    }

    /// Skips the blocks that are equal already, so that an interrupted revert advances when it resumes.
    fn plan_writes(
        &mut self,
        batch: &[(u64, Option<u64>)],
        saved: Contents,
        current: Contents,
        has_read_error: bool,
    ) -> Vec<IoRequest> {
        let (zeros, mut saved) = (Bytes::from_static(&ZERO_BLOCK), saved.into_iter());
        let mut changes = Vec::new();
        for (&(block, address), current) in batch.iter().zip(current) {
            let content = address.map_or(Some(zeros.clone()), |_| saved.next().flatten());
            let content =
                content.or_else(|| self.accept_loss(block, has_read_error).then(|| zeros.clone()));
            changes.extend(content.filter(|it| Some(it) != current.as_ref()).map(|it| (block, it)));
        }
        if self.mode == PassMode::Compare {
            self.result.changed_block =
                self.result.changed_block.or(changes.first().map(|it| it.0));
            return Vec::new();
        }
        let runs = changes.chunk_by(|first, second| first.0 + 1 == second.0);
        let join_run =
            |run: &[(u64, Bytes)]| Vec::from_iter(run.iter().map(|it| &it.1[..])).concat();
        runs.map(|run| build_write(run[0].0, join_run(run).into())).collect()
    }
}
