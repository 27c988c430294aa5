//! Frees the blocks of deleted snapshots, in short steps with pauses between them.
//!
//! A merge moves a deleted snapshot's entries to its predecessor, and trims the blocks of those that
//! the predecessor does not need. No data is copied. A sweep trims an area without snapshots, and so
//! also the blocks that an owner's crash left without an entry.

use std::{ops::Range, time::Duration};

use super::{
    block_read::{BlockRead, Contents},
    operations::{SnapshotIo, build_trim, build_write},
};
use crate::{
    bitmap::BlockSet,
    block::Extent,
    coordinator::{interface::IoRequest, window::Serial},
    snapshot::{Directory, MapPage, SavedBlock, SnapshotArea},
};

/// The most trims in one step. Client writes queue behind them.
const MAX_TRIM_COUNT: usize = 32;
const STEP_PAUSE: Duration = Duration::from_millis(2);
/// The steps for each change of `SnapshotList::reclaim_progress`, which writes to etcd.
const PROGRESS_STEP_COUNT: u64 = 32;
/// Precedes another pass over the pages that could not be merged.
const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Hash)]
pub enum Goal {
    Merge { slot: u16, predecessor: Option<u16> },
    Sweep,
}

impl Goal {
    /// The oldest deleted entry goes first, so that its predecessor is not deleted.
    fn from_directory(directory: &Directory) -> Option<Self> {
        if directory.0.is_empty() {
            return Some(Self::Sweep);
        }
        let index = directory.0.iter().position(|entry| entry.is_deleted)?;
        let predecessor = directory.0[..index].last().map(|entry| entry.slot);
        Some(Self::Merge { slot: directory.0[index].slot, predecessor })
    }

    fn get_blocks(self, area: &SnapshotArea) -> Range<u64> {
        match self {
            Self::Merge { slot, .. } => area.get_map(slot),
            Self::Sweep => area.get_header_block(0)..area.get_pool().end,
        }
    }
}

#[derive(Clone, Hash)]
enum Stage {
    Paused { resume_time: Duration },
    Searching(Serial),
    Reading { read: BlockRead, page_index: u64 },
    Writing { serial: Serial, page_index: Option<u64> },
    Finished,
}

/// Makes all blocks of its goal zero.
#[derive(Clone, Hash)]
pub struct Reclaimer {
    goal: Goal,
    /// The slots of the deleted entries that directly follow the merged one. An interrupted merge
    /// of theirs may have left an entry in both maps, whose block must be trimmed only once.
    successors: Vec<u16>,
    stage: Stage,
    unsearched: Range<u64>,
    /// The blocks of the map that were found and are not yet empty.
    unmerged_pages: BlockSet,
    /// A step of this pass failed. The pass continues, since later steps may free the space for it.
    has_failed: bool,
    is_retrying: bool,
    /// The operations that have ended before the first failure.
    step_count: u64,
}

impl Reclaimer {
    /// Returns `None` if there is nothing to free.
    pub fn new(area: &SnapshotArea, directory: &Directory) -> Option<Self> {
        let goal = Goal::from_directory(directory)?;
        let later = directory.0.iter().skip_while(|entry| !entry.is_deleted).skip(1);
        Some(Self {
            goal,
            successors: later.take_while(|entry| entry.is_deleted).map(|it| it.slot).collect(),
            stage: Stage::Paused { resume_time: Duration::ZERO },
            unsearched: goal.get_blocks(area),
            unmerged_pages: BlockSet::default(),
            has_failed: false,
            is_retrying: false,
            step_count: 0,
        })
    }

    pub fn get_goal(&self) -> Goal {
        self.goal
    }

    pub fn is_finished(&self) -> bool {
        matches!(self.stage, Stage::Finished)
    }

    pub fn is_retrying(&self) -> bool {
        self.is_retrying
    }

    pub fn get_progress(&self) -> u64 {
        self.step_count / PROGRESS_STEP_COUNT
    }

    pub fn is_idle(&self) -> bool {
        matches!(self.stage, Stage::Paused { .. } | Stage::Finished)
    }

    pub fn get_merged_page(&self) -> Option<u64> {
        match self.stage {
            Stage::Reading { page_index, .. } => Some(page_index),
            Stage::Writing { page_index, .. } => page_index,
            _ => None,
        }
    }

    /// Merges `map_block` again if it belongs to the merged map. The copier replaces and restores
    /// lost pages of deleted snapshots too, and client writes then rely on those entries.
    pub fn note_written_page(&mut self, area: &SnapshotArea, map_block: u64) {
        if matches!(self.goal, Goal::Merge { slot, .. } if area.get_map(slot).contains(&map_block))
        {
            self.unmerged_pages.insert_range(map_block..map_block + 1);
            if self.is_finished() {
                self.stage = Stage::Paused { resume_time: Duration::ZERO };
            }
        }
    }

    /// Handles the running operation's result.
    pub fn advance_step(&mut self, io: &mut SnapshotIo) {
        if let Some(stage) = self.poll_next_stage(io) {
            self.stage = stage;
            let progress = self.get_progress();
            self.step_count += u64::from(!self.has_failed && !self.is_retrying);
            if self.get_progress() > progress {
                io.volume.get_context().request_control();
            }
        }
    }

    fn poll_next_stage(&mut self, io: &mut SnapshotIo) -> Option<Stage> {
        match self.stage {
            Stage::Paused { .. } | Stage::Finished => return None,
            Stage::Searching(serial) => {
                let answer = io.poll_query(serial, self.unsearched.start)?;
                self.unsearched.start = answer.end_block;
                if self.goal != Goal::Sweep {
                    answer.data.into_iter().for_each(|run| self.unmerged_pages.insert_range(run));
                } else if let Some((first, last)) = answer.data.first().zip(answer.data.last()) {
                    let trim = build_trim(Extent::from_range(first.start..last.end));
                    return Some(Stage::Writing {
                        serial: io.start_writes([trim]),
                        page_index: None,
                    });
                }
                return Some(Stage::Paused { resume_time: Duration::ZERO });
            }
            Stage::Reading { ref mut read, page_index } => match read.poll_contents(io)? {
                Ok(_)
                    if read.get_read_error().is_some()
                        && matches!(self.goal, Goal::Merge { predecessor: Some(_), .. }) =>
                {
                    self.has_failed = true
                }
                // No client waits for a merge, so it gives up no page that an absent replica may have.
                Ok(pages)
                    if (self.list_pages(&io.area, page_index).into_iter().zip(&pages)).all(
                        |(block, page)| page.is_some() || io.is_lost_on_all_replicas(block),
                    ) =>
                {
                    let writes = self.merge_page(&io.area, page_index, pages);
                    let (serial, page_index) = (io.start_writes(writes), Some(page_index));
                    return Some(Stage::Writing { serial, page_index });
                }
                _ => self.has_failed = true,
            },
            Stage::Writing { serial, page_index } => {
                if io.poll_writes(serial)?.is_err() {
                    self.has_failed = true;
                    let first_block = self.goal.get_blocks(&io.area).start;
                    self.unmerged_pages
                        .remove_range(0..page_index.map_or(0, |it| first_block + it + 1));
                }
            }
        }
        Some(Stage::Paused { resume_time: io.volume.get_time() + STEP_PAUSE })
    }

    /// Returns the pages of the deleted snapshot, its predecessor and `successors`.
    fn list_pages(&self, area: &SnapshotArea, page_index: u64) -> Vec<u64> {
        let Goal::Merge { slot, predecessor } = self.goal else { return Vec::new() };
        let slots = [slot].into_iter().chain(predecessor).chain(self.successors.iter().copied());
        slots.map(|slot| area.get_map_block(slot, page_index)).collect()
    }

    /// `pages` has the contents of `list_pages`, or `None` for each that is lost. An entry is
    /// added before it is removed, and removed before its block is trimmed, so every prefix of the
    /// result is safe. The pool blocks that a lost page named stay allocated until the sweep.
    fn merge_page(
        &mut self,
        area: &SnapshotArea,
        page_index: u64,
        pages: Contents,
    ) -> Vec<IoRequest> {
        let Goal::Merge { slot, predecessor } = self.goal else {
            unreachable!("a sweep reads no page")
        };
        let source_block = area.get_map_block(slot, page_index);
        let mut pages = pages
            .iter()
            .map(|it| it.as_deref().map_or_else(MapPage::new_lost, MapPage::from_block));
        let mut source = pages.next().expect("the read starts with the merged page");
        let mut target = predecessor.and_then(|_| pages.next());
        let later_pages: Vec<_> = pages.collect();
        let entries: Vec<_> = source.iterate_entries(page_index).collect();
        if entries.is_empty() {
            return Vec::new();
        }
        let mut freed: Vec<Extent> = Vec::new();
        for (block, entry) in entries {
            if freed.len() == MAX_TRIM_COUNT {
                self.unmerged_pages.insert_range(source_block..source_block + 1);
                break;
            }
            source.set_entry(block, None);
            // The entries are equal if an interrupted merge has already moved this one.
            let needs_entry =
                |page: &&mut MapPage| page.get_entry(block).is_none_or(|it| it == entry);
            match (target.as_mut().filter(needs_entry), entry, freed.last_mut()) {
                (Some(page), ..) => page.set_entry(block, Some(entry)),
                (None, SavedBlock::Zero | SavedBlock::Lost, _) => {}
                _ if later_pages.iter().any(|page| page.get_entry(block) == Some(entry)) => {}
                (None, SavedBlock::Pooled(it), _) if !area.get_pool().contains(&it) => {}
                (None, SavedBlock::Pooled(it), Some(run)) if run.get_end() == it => {
                    run.block_count += 1
                }
                (None, SavedBlock::Pooled(it), _) => freed.push(Extent::from_block(it)),
            }
        }
        let target_write = predecessor
            .zip(target)
            .map(|(slot, page)| build_write(area.get_map_block(slot, page_index), page.to_block()));
        let page_writes =
            target_write.into_iter().chain([build_write(source_block, source.to_block())]);
        page_writes.chain(freed.into_iter().map(build_trim)).collect()
    }

    /// Starts the next operation if it is due, unless it needs a page for which `is_page_used` holds.
    pub fn start_step(&mut self, io: &mut SnapshotIo, is_page_used: impl Fn(u64) -> bool) {
        let Stage::Paused { resume_time } = self.stage else { return };
        if !io.volume.get_context().poll_deadline(resume_time) {
            return;
        }
        let (area, next_block) = (io.area, self.unmerged_pages.iterate_from(0).next());
        if let (Some(block), Goal::Merge { slot, .. }) = (next_block, self.goal) {
            let page_index = block - area.get_map(slot).start;
            if !is_page_used(page_index) {
                self.unmerged_pages.remove_range(block..block + 1);
                let read = BlockRead::start(io, self.list_pages(&area, page_index));
                self.stage = Stage::Reading { read, page_index };
            }
        } else if !self.unsearched.is_empty() {
            self.stage = Stage::Searching(io.start_query(self.unsearched.clone()));
        } else if self.has_failed {
            let resume_time = io.volume.get_time() + RETRY_DELAY;
            io.volume.get_context().schedule_control(resume_time);
            (self.stage, self.has_failed) = (Stage::Paused { resume_time }, false);
            (self.unsearched, self.is_retrying) = (self.goal.get_blocks(&area), true);
        } else {
            (self.stage, self.is_retrying) = (Stage::Finished, false);
            io.volume.get_context().request_control();
        }
    }
}
