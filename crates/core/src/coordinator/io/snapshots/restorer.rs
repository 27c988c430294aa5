//! Restores the lost blocks of snapshots from an intact replica that is behind and holds them.
//!
//! That replica does not change before its resync, so its separate replies have one position. A
//! snapshot's content never changes, so what it supplies stays valid while the members' maps change.
//!
//! The blocks need a writable volume, space and a readable pool. If that takes this replica's resync, they
//! wait in memory, and a second pass over their pages writes them afterwards.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;

use super::{
    block_read::Contents,
    copier::{Copier, MAX_COPY_BLOCKS},
    operations::SnapshotIo,
    pool::Exhaustion,
};
use crate::{
    bitmap::BlockSet,
    block::ZERO_BLOCK,
    coordinator::{
        io::session_batch::SessionBatch,
        resync::{can_resync_provide_space, find_fastest_source, poll_other_join},
    },
    id::SnapshotId,
    message::{OwnerReply, SessionId},
    snapshot::{Directory, LayerPages, MAP_PAGE_ENTRIES, SnapshotRequest},
};

/// Follows each write, so that it is usually acknowledged before the next plan, and each failure.
const STEP_PAUSE: Duration = Duration::from_millis(20);
/// The pause doubles up to this while the same blocks remain lost, since each attempt writes to etcd.
const MAX_RETRY_PAUSE: Duration = Duration::from_secs(2);
/// Bounds `deferred_blocks` to 64 MiB.
const MAX_DEFERRED_COUNT: usize = 16_384;

/// What a restoration needs from the other parts of `Snapshots` in order to write.
pub struct WriteAccess<'a> {
    pub directory: &'a Directory,
    pub copier: &'a mut Copier,
    pub merged_page: Option<u64>,
}

/// Lost blocks of `snapshot`, all of one map page.
#[derive(Clone, PartialEq, Hash)]
struct Plan {
    snapshot: SnapshotId,
    blocks: Vec<u64>,
}

/// One attempt to write a plan's blocks.
#[derive(Clone, Hash)]
struct Attempt {
    plan: Plan,
    pause: Duration,
    /// The blocks may be skipped if it fails.
    may_skip: bool,
}

/// What the blocks of a read are.
#[derive(Clone, Hash)]
enum Subject {
    ReplicaDirectory,
    SourceDirectory,
    /// A source's page of each entry of its directory.
    SourcePages(Directory),
    /// The replica's page of each of the snapshot's layers.
    ReplicaPages(Plan),
    /// The replica's copies of the plan's blocks. The map has further blocks, which are zero.
    ReplicaBlocks(Plan, BTreeMap<u64, Bytes>),
}

#[derive(Clone, Hash)]
enum Step {
    Paused { resume_time: Duration },
    Reading(Subject, SessionBatch),
    Writing(SnapshotId, BTreeMap<u64, Bytes>),
}

const RESUME: Step = Step::Paused { resume_time: Duration::ZERO };

#[derive(Clone, Hash)]
pub struct Restorer {
    /// The first one is the present page.
    page_indexes: BlockSet,
    replica_directory: Option<Directory>,
    /// The blocks of the present page that are deferred, or that the replica cannot read either.
    skipped_blocks: BTreeMap<SnapshotId, BlockSet>,
    deferred_blocks: BTreeMap<(SnapshotId, u64), Bytes>,
    is_second_pass: bool,
    /// When it first waited for the resync of another replica.
    wait_start_time: Option<Duration>,
    last_attempt: Option<Attempt>,
    step: Step,
}

fn start_pause(io: &SnapshotIo) -> Step {
    Step::Paused { resume_time: io.volume.context.get_time() + STEP_PAUSE }
}

/// `index` is that of the session to read from, or `None` if there is none now.
fn start_read(io: &mut SnapshotIo, index: Option<usize>, subject: Subject, blocks: &[u64]) -> Step {
    match index {
        Some(index) => Step::Reading(subject, SessionBatch::start_read(io.volume, index, blocks)),
        None => start_pause(io),
    }
}

/// Returns whether no operator has requested the deletion of `snapshot`.
pub fn is_kept(io: &SnapshotIo, snapshot: SnapshotId) -> bool {
    !io.volume.record.get_stored().snapshots.requests.contains(&SnapshotRequest::Delete(snapshot))
}

impl Restorer {
    pub fn new(page_indexes: BlockSet) -> Self {
        Self {
            page_indexes,
            replica_directory: None,
            skipped_blocks: BTreeMap::new(),
            deferred_blocks: BTreeMap::new(),
            is_second_pass: false,
            wait_start_time: None,
            last_attempt: None,
            step: RESUME,
        }
    }

    pub fn needs_replica(&self) -> bool {
        !self.is_second_pass
    }

    pub fn is_finished(&self) -> bool {
        self.is_second_pass && self.page_indexes.is_empty()
    }

    pub fn has_deferred_blocks(&self) -> bool {
        !self.deferred_blocks.is_empty()
    }

    pub fn is_waiting_to_write(&self) -> bool {
        matches!(self.step, Step::Writing(..))
    }

    pub fn handle_reply(&mut self, session: SessionId, id: u64, reply: &OwnerReply) {
        if let Step::Reading(_, batch) = &mut self.step {
            batch.handle_reply(session, id, reply);
        }
    }

    /// `replica_index` is that of the replica's open session, if `needs_replica`.
    pub fn advance_restoration(
        &mut self,
        io: &mut SnapshotIo,
        replica_index: Option<usize>,
        access: &mut Option<WriteAccess>,
    ) {
        while !self.is_finished() {
            let Some(page_index) = self.page_indexes.iterate_from(0).next() else {
                // A draining owner ends before the resync, so the replica must keep its copies.
                if self.has_deferred_blocks() && io.volume.record.is_draining() {
                    break;
                }
                self.is_second_pass = true;
                for index in self.deferred_blocks.keys().map(|it| it.1 / MAP_PAGE_ENTRIES) {
                    self.page_indexes.insert_range(index..index + 1);
                }
                continue;
            };
            let Some(step) = self.poll_next_step(io, replica_index, page_index, access) else {
                break;
            };
            self.step = step;
        }
    }

    fn poll_next_step(
        &mut self,
        io: &mut SnapshotIo,
        replica_index: Option<usize>,
        page_index: u64,
        access: &mut Option<WriteAccess>,
    ) -> Option<Step> {
        Some(match &mut self.step {
            Step::Paused { resume_time } => {
                io.volume.context.poll_deadline(*resume_time).then_some(())?;
                let (index, subject) = match self.replica_directory {
                    None => (replica_index, Subject::ReplicaDirectory),
                    Some(_) => (find_fastest_source(io.volume), Subject::SourceDirectory),
                };
                start_read(io, index, subject, &io.area.get_directory_blocks())
            }
            Step::Reading(subject, batch) => {
                let Ok(contents) = batch.poll_contents(io.volume)? else {
                    return Some(start_pause(io));
                };
                let subject = std::mem::replace(subject, Subject::SourceDirectory);
                self.finish_read(io, replica_index, page_index, subject, contents)
            }
            Step::Writing(snapshot, restored) if restored.is_empty() || !is_kept(io, *snapshot) => {
                RESUME
            }
            Step::Writing(snapshot, restored) => {
                let plan = Plan { snapshot: *snapshot, blocks: restored.keys().copied().collect() };
                let previous = self.last_attempt.as_ref().filter(|it| it.plan == plan);
                if let Some(WriteAccess { directory, copier, merged_page }) = access {
                    if copier.is_using_page(page_index) || *merged_page == Some(page_index) {
                        return None;
                    }
                    // A skip in the second pass discards the only copy, so no resync or check may remain.
                    let may_skip = !self.is_second_pass
                        || (io.are_all_replicas_readable() && !io.losses.is_check_pending());
                    let is_futile = previous.is_some_and(|it| it.may_skip)
                        && match copier.get_restoration_failure() {
                            Some(Exhaustion::Unreadable) => true,
                            Some(Exhaustion::Full) => {
                                !self.is_second_pass
                                    && can_resync_provide_space(io.volume, replica_index?)
                            }
                            None => false,
                        };
                    let layers = directory.find_layers(*snapshot).filter(|_| !is_futile);
                    if layers.is_some() || !may_skip {
                        let pause =
                            previous.map_or(STEP_PAUSE, |it| MAX_RETRY_PAUSE.min(it.pause * 2));
                        self.last_attempt = Some(Attempt { plan, pause, may_skip });
                        if let Some(layers) = layers {
                            copier.start_restoration(
                                io,
                                layers,
                                page_index,
                                std::mem::take(restored),
                            );
                        }
                        return Some(Step::Paused {
                            resume_time: io.volume.context.get_time() + pause,
                        });
                    }
                } else if io.volume.count_writable_followers()
                    >= io.volume.record.get_stored().min_write_replicas
                    || poll_other_join(io.volume, replica_index?, &mut self.wait_start_time)
                    || self.is_second_pass
                {
                    return None;
                }
                if !self.is_second_pass && self.deferred_blocks.len() >= MAX_DEFERRED_COUNT {
                    return None;
                }
                let skipped_blocks = self.skipped_blocks.entry(*snapshot).or_default();
                for (block, data) in std::mem::take(restored) {
                    skipped_blocks.insert_range(block..block + 1);
                    self.deferred_blocks.insert((*snapshot, block), data);
                }
                RESUME
            }
        })
    }

    fn finish_read(
        &mut self,
        io: &mut SnapshotIo,
        replica_index: Option<usize>,
        page_index: u64,
        subject: Subject,
        contents: Contents,
    ) -> Step {
        let area = io.area;
        let decode_directory = || Directory::from_copies(&area, &contents);
        match subject {
            Subject::ReplicaDirectory => {
                self.replica_directory = Some(decode_directory().unwrap_or_default());
                RESUME
            }
            Subject::SourceDirectory => {
                // The resync may keep the replica's directory, as the only valid copy.
                let fallback = self.replica_directory.clone().filter(|_| contents[0].is_none());
                let directory = decode_directory().or(fallback).unwrap_or_default();
                let blocks = Vec::from_iter(area.list_map_blocks(&directory.0, page_index));
                start_read(
                    io,
                    find_fastest_source(io.volume),
                    Subject::SourcePages(directory),
                    &blocks,
                )
            }
            Subject::SourcePages(directory) => {
                match self.plan_restoration(io, &directory, page_index, &contents) {
                    None => {
                        self.page_indexes.pop_first(1);
                        self.skipped_blocks.clear();
                        self.last_attempt = None;
                        RESUME
                    }
                    Some((Plan { snapshot, blocks }, _)) if self.is_second_pass => {
                        let get_entry =
                            |block| (block, self.deferred_blocks[&(snapshot, block)].clone());
                        Step::Writing(snapshot, blocks.into_iter().map(get_entry).collect())
                    }
                    Some((plan, map_blocks)) => {
                        start_read(io, replica_index, Subject::ReplicaPages(plan), &map_blocks)
                    }
                }
            }
            Subject::ReplicaPages(Plan { snapshot, blocks }) => {
                let (pages, skipped_blocks) = (
                    LayerPages::from_blocks(&contents),
                    self.skipped_blocks.entry(snapshot).or_default(),
                );
                let (mut zero_blocks, mut fetched) = (BTreeMap::new(), Vec::new());
                for block in blocks {
                    match pages.locate_block(&area, block) {
                        Ok(Some(address)) => fetched.push((block, address)),
                        Ok(None) => _ = zero_blocks.insert(block, Bytes::from_static(&ZERO_BLOCK)),
                        Err(_) => skipped_blocks.insert_range(block..block + 1),
                    }
                }
                let (blocks, addresses): (_, Vec<_>) = fetched.into_iter().unzip();
                start_read(
                    io,
                    replica_index,
                    Subject::ReplicaBlocks(Plan { snapshot, blocks }, zero_blocks),
                    &addresses,
                )
            }
            Subject::ReplicaBlocks(Plan { snapshot, blocks }, mut restored) => {
                let skipped_blocks = self.skipped_blocks.entry(snapshot).or_default();
                for (block, content) in blocks.into_iter().zip(contents) {
                    match content {
                        Some(data) => _ = restored.insert(block, data),
                        None => skipped_blocks.insert_range(block..block + 1),
                    }
                }
                Step::Writing(snapshot, restored)
            }
        }
    }

    /// Returns lost blocks that the replica may supply, and its pages that locate them. `pages` has
    /// a source's page for each entry of `directory`.
    fn plan_restoration(
        &self,
        io: &SnapshotIo,
        directory: &Directory,
        page_index: u64,
        pages: &Contents,
    ) -> Option<(Plan, Vec<u64>)> {
        let (pages, mut lost_blocks) = (LayerPages::from_blocks(pages), BlockSet::default());
        for (entry, page) in directory.0.iter().zip(&pages.0).rev() {
            page.update_lost_blocks(page_index, &mut lost_blocks, |it| {
                io.losses.has_suspect_block(it..it + 1)
            });
            let is_needed = directory.find_layers(entry.id).is_some() && is_kept(io, entry.id);
            let Some(layers) =
                self.replica_directory.as_ref()?.find_layers(entry.id).filter(|_| is_needed)
            else {
                continue;
            };
            let is_available = |&block: &u64| {
                self.skipped_blocks.get(&entry.id).is_none_or(|it| !it.contains(block))
                    && (!self.is_second_pass
                        || self.deferred_blocks.contains_key(&(entry.id, block)))
            };
            let blocks = lost_blocks.iterate_ranges(0..io.area.first_block).flatten();
            let blocks = Vec::from_iter(blocks.filter(is_available).take(MAX_COPY_BLOCKS as usize));
            if !blocks.is_empty() {
                let map_blocks = io.area.list_map_blocks(layers, page_index).collect();
                return Some((Plan { snapshot: entry.id, blocks }, map_blocks));
            }
        }
        None
    }
}
