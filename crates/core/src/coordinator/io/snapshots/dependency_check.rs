//! The check that precedes the resync of an intact replica of a volume with snapshots.
//!
//! That replica holds some snapshots whole, and the resync overwrites blocks that they consist of.
//! It can do without those only if the sources can read what they have saved since. The blocks of
//! the snapshot area that have not changed need no check: the resync keeps the target's copies.

use std::{ops::Range, time::Duration};

use super::{
    directory_check::DirectoryCheck,
    operations::SnapshotIo,
    restorer::{Restorer, WriteAccess},
};
use crate::{
    bitmap::BlockSet,
    block::{BlockHasher, Checksum, Extent, MAX_MESSAGE_BLOCKS},
    coordinator::{
        dependencies::Dependencies,
        io::session_batch::{SessionBatch, SessionEnded},
    },
    message::{OwnerReply, OwnerRequest, SessionId},
    snapshot::{DirectoryEntry, SnapshotList},
};

/// The most inspections in one batch.
const MAX_INSPECTION_COUNT: usize = 8;
/// Follows the end of the source's session.
const RETRY_DELAY: Duration = Duration::from_millis(20);

#[derive(Clone, Hash)]
enum Stage {
    Paused { resume_time: Duration },
    ListingChanges(SessionBatch),
    Verifying(SessionBatch),
    CheckingDirectory(DirectoryCheck),
    Restoring(Box<Restorer>),
}

#[derive(Clone, Hash)]
pub struct DependencyCheck {
    target: SessionId,
    stage: Stage,
    /// The changed blocks that no inspection has covered, once a source has listed them.
    unverified_blocks: Option<BlockSet>,
    is_directory_changed: bool,
    /// The blocks that a source has listed as changed, or that were written during this check.
    changed_blocks: BlockSet,
    /// The index, within its map, of each verified page that is not known to be empty.
    page_indexes: BlockSet,
    /// An absent replica may have lost entries for these snapshots of the target. The stream would
    /// apply them, and the overwrites of their blocks, without a check.
    endangered_snapshots: Vec<DirectoryEntry>,
}

/// A source's answer for one extent.
struct Inspection {
    /// The extent and the hole that follows it.
    blocks: Range<u64>,
    data_blocks: Vec<u64>,
    corrupt_blocks: Vec<u64>,
}

fn parse_inspection(_: &BlockHasher, extent: Extent, reply: OwnerReply) -> Option<Inspection> {
    let OwnerReply::Inspected { checksums, corrupt_blocks, hole_block_count, .. } = reply else {
        return None;
    };
    let pairs = extent.to_range().zip(checksums.iter());
    corrupt_blocks.iter().all(|block| extent.to_range().contains(block)).then(|| Inspection {
        blocks: extent.first_block..extent.get_end().saturating_add(hole_block_count),
        data_blocks: pairs.filter(|it| it.1 != Checksum::ZERO).map(|it| it.0).collect(),
        corrupt_blocks,
    })
}

impl DependencyCheck {
    pub fn new(target: SessionId) -> Self {
        let stage = Stage::Paused { resume_time: Duration::ZERO };
        Self {
            target,
            stage,
            unverified_blocks: None,
            is_directory_changed: false,
            changed_blocks: BlockSet::default(),
            page_indexes: BlockSet::default(),
            endangered_snapshots: Vec::new(),
        }
    }

    pub fn handle_reply(&mut self, session: SessionId, id: u64, reply: &OwnerReply) {
        match &mut self.stage {
            Stage::Paused { .. } => {}
            Stage::ListingChanges(batch) | Stage::Verifying(batch) => {
                batch.handle_reply(session, id, reply)
            }
            Stage::CheckingDirectory(check) => check.handle_reply(session, id, reply),
            Stage::Restoring(restorer) => restorer.handle_reply(session, id, reply),
        }
    }

    pub fn note_write(&mut self, extent: Extent) {
        self.changed_blocks.insert_range(extent.to_range());
        match &mut self.stage {
            Stage::Paused { .. } | Stage::ListingChanges(_) | Stage::Verifying(_) => {}
            Stage::CheckingDirectory(check) => check.note_write(extent),
            Stage::Restoring(restorer) => restorer.note_write(extent),
        }
    }

    /// Returns whether the resync waits for a snapshot that the record does not list.
    pub fn is_blocked_by_unlisted_snapshot(&self, list: &SnapshotList) -> bool {
        let Stage::Restoring(restorer) = &self.stage else { return false };
        let mut ids = restorer.list_blocking_snapshots().iter();
        ids.any(|&id| list.published.iter().all(|snapshot| snapshot.id != id))
    }

    /// Returns false once it has no more work. `may_have_lost_entries` is about `SavedBlock::Lost`.
    pub fn advance_check(
        &mut self,
        io: &mut SnapshotIo,
        may_have_lost_entries: bool,
        access: &mut Option<WriteAccess>,
    ) -> bool {
        let target = io.volume.find_replica(self.target).filter(|it| it.is_open());
        let Some(index) = target.map(|it| it.get_index()) else {
            return false;
        };
        // Only the maps matter, and their size bounds the set.
        self.changed_blocks.remove_range(0..io.area.first_block);
        self.changed_blocks.remove_range(io.area.get_pool());
        while let Some(stage) = self.poll_next_stage(io, index, may_have_lost_entries) {
            self.stage = stage;
        }
        let state = match &mut self.stage {
            Stage::CheckingDirectory(check) => match check.list_blocking_snapshots() {
                [] => Dependencies::Checking,
                ids => Dependencies::OnlyDirectory(ids.into()),
            },
            Stage::Restoring(restorer) => {
                match restorer.poll_permission(io, index, &self.changed_blocks, access) {
                    Some(()) => (self.endangered_snapshots.iter())
                        .find(|entry| io.may_inherit_writes() && io.is_entry_kept(entry))
                        .map_or(Dependencies::Readable, |it| Dependencies::UnsettledLoss(it.id)),
                    None => match restorer.list_blocking_snapshots() {
                        [] => Dependencies::Checking,
                        ids => Dependencies::OnlyCopy(ids.into()),
                    },
                }
            }
            _ => Dependencies::Checking,
        };
        let has_work = state != Dependencies::Readable;
        if io.volume.set_dependencies(index, state) {
            io.volume.get_context().request_control();
        }
        has_work
    }

    fn poll_next_stage(
        &mut self,
        io: &mut SnapshotIo,
        target_index: usize,
        may_have_lost_entries: bool,
    ) -> Option<Stage> {
        let result = match &mut self.stage {
            Stage::Restoring(_) => return None,
            Stage::Paused { resume_time }
                if !io.volume.get_context().poll_deadline(*resume_time) =>
            {
                return None;
            }
            Stage::Paused { .. }
                if self.unverified_blocks.as_ref().is_some_and(BlockSet::is_empty) =>
            {
                return Some(Stage::CheckingDirectory(DirectoryCheck::new()));
            }
            Stage::CheckingDirectory(check) => {
                check.poll_permission(io, target_index)?;
                self.endangered_snapshots = check.take_endangered_snapshots();
                let has_loss = may_have_lost_entries
                    || io.losses.has_suspect_block(io.area.first_block..io.area.end_block);
                let page_indexes = if has_loss {
                    std::mem::take(&mut self.page_indexes)
                } else {
                    BlockSet::default()
                };
                let restorer = Restorer::new(page_indexes, self.is_directory_changed);
                return Some(Stage::Restoring(Box::new(restorer)));
            }
            Stage::Paused { .. } => return self.start_batch(io, target_index),
            Stage::ListingChanges(batch) => {
                let parse_reply = |_: &_, extent, reply| match reply {
                    OwnerReply::Changes { blocks, .. }
                        if blocks.count_in_range(Extent::to_range(extent))
                            == blocks.get_count() =>
                    {
                        Some(blocks)
                    }
                    _ => None,
                };
                let result = batch.poll_replies(io.volume, parse_reply)?;
                result.map(|replies| replies.into_iter().for_each(|it| self.note_changes(io, it)))
            }
            Stage::Verifying(batch) => (batch.poll_replies(io.volume, parse_inspection)?)
                .map(|replies| replies.into_iter().for_each(|it| self.note_inspection(io, it))),
        };
        let delay = result.map_or_else(|SessionEnded| RETRY_DELAY, |()| Duration::ZERO);
        Some(Stage::Paused { resume_time: io.volume.get_time() + delay })
    }

    /// Returns `None` while no replica is a source.
    fn start_batch(&mut self, io: &mut SnapshotIo, target_index: usize) -> Option<Stage> {
        let volume = &mut *io.volume;
        let index = volume.find_fastest_source()?;
        let (first_block, end_block) = (io.area.get_directory_block(), io.area.get_pool().end);
        let Some(unverified) = &mut self.unverified_blocks else {
            let target = Some(volume.get_replica(target_index)).filter(|it| it.is_open())?;
            let sequence = target.find_common_sequence();
            let extents = [Extent::from_range(first_block..end_block)];
            // The source may lack the unacknowledged writes.
            for write in volume.get_window().list_overlapping(extents[0]) {
                self.changed_blocks.insert_range(write.extent.to_range());
            }
            let build_request = |id, extent| OwnerRequest::ListChanges { id, extent, sequence };
            return Some(Stage::ListingChanges(SessionBatch::start(
                volume,
                index,
                extents,
                build_request,
            )));
        };
        let find_extent = |first_block: u64| {
            let first_block = unverified.iterate_from(first_block).next()?;
            let limit = end_block.min(first_block + MAX_MESSAGE_BLOCKS);
            Some(Extent::from_range(
                first_block..unverified.iterate_ranges(first_block..limit).last()?.end,
            ))
        };
        let extents =
            std::iter::successors(find_extent(first_block), |it| find_extent(it.get_end()));
        let extents = Vec::from_iter(extents.take(MAX_INSPECTION_COUNT));

        let verify = Some(volume.choose_resync_priority());
        let build_request = |id, extent| OwnerRequest::Inspect { id, extent, verify };
        Some(Stage::Verifying(SessionBatch::start(volume, index, extents, build_request)))
    }

    fn note_changes(&mut self, io: &SnapshotIo, mut changed_blocks: BlockSet) {
        self.is_directory_changed = changed_blocks.contains(io.area.get_directory_block());
        changed_blocks.remove_range(io.area.first_block..io.area.get_map(0).start);
        self.changed_blocks.insert_all(&changed_blocks);
        self.unverified_blocks = Some(changed_blocks);
    }

    fn note_inspection(&mut self, io: &mut SnapshotIo, inspection: Inspection) {
        let Inspection { blocks, data_blocks, corrupt_blocks } = inspection;
        self.unverified_blocks.iter_mut().for_each(|it| it.remove_range(blocks.clone()));
        let listed_blocks = data_blocks.iter().chain(&corrupt_blocks);
        for index in listed_blocks.filter_map(|&block| io.area.find_page_index(block)) {
            self.page_indexes.insert_range(index..index + 1);
        }
        for block in corrupt_blocks {
            io.losses.mark_suspect(Extent::from_block(block));
            io.volume.get_context().request_control();
        }
    }
}
