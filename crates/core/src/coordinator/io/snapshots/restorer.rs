//! Restores the lost blocks of snapshots from an intact replica that is behind and holds them.
//!
//! A snapshot's content never changes, so what the replica supplies stays valid while the members'
//! maps change. The restoration ends only when the sources' own durable state lacks nothing that the
//! replica alone can supply. It has three methods, in this order:
//!
//! 1. Ordinary writes. They need a writable volume, space and a readable pool.
//! 2. A `SourceRepair`. It needs the same content, and for a map page its checksum on the source.
//! 3. Another outdated replica has the blocks too, and its own check then keeps it.
//!
//! Ordinary writes replace a corrupt page, and the entries that they do not restore become lost. So
//! the `SourceRepair` of such a page comes first. If the source lacks its checksum and the bitmap shows
//! that it is unchanged, an ordinary write stores the replica's page.
//!
//! If none works, it repeats them, and the replica's resync waits.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::{
    block_read::Contents,
    copier::Copier,
    held_writes::MAX_COPY_BLOCKS,
    operations::SnapshotIo,
    replica_read::{BlockMap, ReplicaRead},
    source_read::SourceRead,
    source_repair::SourceRepair,
};
use crate::{
    bitmap::BlockSet,
    block::Extent,
    coordinator::io::session_batch::SessionBatch,
    id::SnapshotId,
    message::{OwnerReply, SessionId},
    snapshot::{Directory, LayerPages, SavedBlock},
};

/// Follows each attempt and each failed read.
const STEP_PAUSE: Duration = Duration::from_millis(20);
/// The pause doubles up to this while the same blocks remain lost, since each attempt writes to etcd.
const MAX_RETRY_PAUSE: Duration = Duration::from_secs(2);
/// Ordinary writes count as failing once they have left the same blocks lost this many times.
const MAX_WRITE_ATTEMPT_COUNT: u32 = 3;
/// Bounds the repairs of one page on a disk that cannot read it afterwards either.
const MAX_PAGE_REPAIR_COUNT: u32 = 3;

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
    /// Each has its address in the sources' pool, unless its entry or its page is lost.
    blocks: BTreeMap<u64, Option<u64>>,
    /// The addresses of the snapshot's pages that no source can read.
    corrupt_pages: Vec<u64>,
}

impl Plan {
    fn list_blocks(&self) -> Vec<u64> {
        self.blocks.keys().copied().collect()
    }
}

#[derive(Clone, Hash)]
enum Step {
    Paused {
        resume_time: Duration,
    },
    ReadingReplicaDirectory(SessionBatch),
    ReadingSourceDirectory(SourceRead),
    /// It reads the present page of each entry of the sources' directory.
    ReadingSourcePages(Directory, SourceRead),
    RepairingPages(Plan, SourceRepair),
    /// A block stays suspect after a repair or a transient error, until three members verify it.
    ReadingSourcePool(Plan, SourceRead),
    ReadingReplica(Plan, ReplicaRead),
    Writing(Plan, BlockMap),
    RepairingSource(Plan, SourceRepair),
    ReadingOtherReplica(Plan, ReplicaRead),
}

const RESUME: Step = Step::Paused { resume_time: Duration::ZERO };

#[derive(Clone, Hash)]
pub struct Restorer {
    page_indexes: BlockSet,
    /// The pages before it need no restoration.
    first_page_index: u64,
    /// The resync would not keep the replica's directory, so the `DirectoryCheck` decides on its loss.
    is_directory_changed: bool,
    replica_directory: Option<Directory>,
    /// `replica_directory` is empty because of a read error, so the replica may hold any snapshot.
    is_replica_directory_unknown: bool,
    /// The present plan uses `replica_directory`, because no source can read its own.
    is_source_directory_corrupt: bool,
    /// The blocks of the present page that the replica cannot read, or that another one can.
    skipped_blocks: BTreeMap<SnapshotId, BlockSet>,
    /// The outdated replicas on account of which blocks were skipped.
    other_holders: Vec<SessionId>,
    /// Each snapshot's last plan that reached `Step::Writing`, and how often it did so in sequence.
    last_attempts: BTreeMap<SnapshotId, (Plan, u32)>,
    /// The completed repairs at the present page index.
    page_repair_count: u32,
    /// The replica's copies of the pages that the last `SourceRepair` could not repair.
    replica_pages: BlockMap,
    /// The snapshot area, unless it was written or a source has lacked a write to it since the last pause.
    /// Every read of the sources since then has seen the same directory and maps.
    unchanged_area: Option<Extent>,
    /// No method could store their blocks of the present page, in this round or the last one.
    blocking_snapshots: Vec<SnapshotId>,
    /// Those of this round. It continues with the other snapshots, so that the status names all.
    postponed_snapshots: Vec<SnapshotId>,
    /// The addresses at which a source has a conflict mark.
    marked_blocks: BTreeSet<u64>,
    step: Step,
}

fn start_pause(io: &SnapshotIo) -> Step {
    Step::Paused { resume_time: io.volume.get_time() + STEP_PAUSE }
}

fn start_source_read(
    io: &mut SnapshotIo,
    blocks: impl IntoIterator<Item = u64>,
    build_step: impl FnOnce(SourceRead) -> Step,
) -> Step {
    SourceRead::start(io, Vec::from_iter(blocks)).map_or_else(|| start_pause(io), build_step)
}

fn start_pool_read(io: &mut SnapshotIo, plan: Plan) -> Step {
    let addresses = Vec::from_iter(plan.blocks.values().flatten().copied());
    start_source_read(io, addresses, |read| Step::ReadingSourcePool(plan, read))
}

/// Returns whether each source has been sent every issued write to `extent`.
fn do_sources_have_all_writes(io: &SnapshotIo, extent: Extent) -> bool {
    let last_sequence = io.volume.get_window().list_overlapping(extent).map(|it| it.sequence).max();
    io.volume
        .list_sources()
        .all(|source| source.get_progress().map(|it| it.sent_sequence) >= last_sequence)
}

fn is_session_retained(io: &SnapshotIo, session: SessionId) -> bool {
    io.volume.find_replica(session).is_some_and(|replica| replica.is_retained())
}

impl Restorer {
    pub fn new(page_indexes: BlockSet, is_directory_changed: bool) -> Self {
        Self {
            page_indexes,
            first_page_index: 0,
            is_directory_changed,
            replica_directory: None,
            is_replica_directory_unknown: false,
            is_source_directory_corrupt: false,
            skipped_blocks: BTreeMap::new(),
            other_holders: Vec::new(),
            last_attempts: BTreeMap::new(),
            page_repair_count: 0,
            replica_pages: BlockMap::new(),
            unchanged_area: None,
            blocking_snapshots: Vec::new(),
            postponed_snapshots: Vec::new(),
            marked_blocks: BTreeSet::new(),
            step: RESUME,
        }
    }

    pub fn list_blocking_snapshots(&self) -> &[SnapshotId] {
        &self.blocking_snapshots
    }

    fn count_attempts(&self, snapshot: SnapshotId) -> u32 {
        self.last_attempts.get(&snapshot).map_or(1, |it| it.1)
    }

    pub fn handle_reply(&mut self, session: SessionId, id: u64, reply: &OwnerReply) {
        match &mut self.step {
            Step::Paused { .. } | Step::Writing(..) => {}
            Step::ReadingReplicaDirectory(batch) => batch.handle_reply(session, id, reply),
            Step::ReadingSourceDirectory(read)
            | Step::ReadingSourcePages(_, read)
            | Step::ReadingSourcePool(_, read) => {
                read.handle_reply(session, id, reply);
                self.marked_blocks.extend(read.get_marked_blocks());
            }
            Step::ReadingReplica(_, read) | Step::ReadingOtherReplica(_, read) => {
                read.handle_reply(session, id, reply)
            }
            Step::RepairingPages(_, repair) | Step::RepairingSource(_, repair) => {
                repair.handle_reply(session, id, reply)
            }
        }
    }

    pub fn note_write(&mut self, extent: Extent) {
        self.unchanged_area.take_if(|area| area.overlaps(extent));
        self.marked_blocks.retain(|block| !extent.to_range().contains(block));
        if let Step::RepairingPages(_, repair) | Step::RepairingSource(_, repair) = &mut self.step {
            repair.note_write(extent);
        }
    }

    /// Returns `Some` once the replica, whose open session is at `index`, may be overwritten.
    /// `changed_blocks` has each map block that was written after the replica's common sequence.
    pub fn poll_permission(
        &mut self,
        io: &mut SnapshotIo,
        index: usize,
        changed_blocks: &BlockSet,
        access: &mut Option<WriteAccess>,
    ) -> Option<()> {
        loop {
            // Two replicas may each rely on the other. The one that finishes second starts again.
            let is_still_retained = |&session: &SessionId| is_session_retained(io, session);
            if !self.other_holders.iter().all(is_still_retained) {
                *self =
                    Self::new(std::mem::take(&mut self.page_indexes), self.is_directory_changed);
            }
            let Some(page_index) = self.page_indexes.iterate_from(self.first_page_index).next()
            else {
                return Some(());
            };
            self.step = self.poll_next_step(io, index, page_index, changed_blocks, access)?;
        }
    }

    fn poll_next_step(
        &mut self,
        io: &mut SnapshotIo,
        index: usize,
        page_index: u64,
        changed_blocks: &BlockSet,
        access: &mut Option<WriteAccess>,
    ) -> Option<Step> {
        let (area, pause) = (io.area, start_pause(io));
        self.unchanged_area.take_if(|it| !do_sources_have_all_writes(io, *it));
        Some(match &mut self.step {
            Step::Paused { resume_time } => {
                io.volume.get_context().poll_deadline(*resume_time).then_some(())?;
                self.unchanged_area = Some(Extent::from_range(area.first_block..area.end_block))
                    .filter(|&it| do_sources_have_all_writes(io, it));
                let blocks = area.get_directory_blocks();
                if self.replica_directory.is_some() {
                    start_source_read(io, blocks, Step::ReadingSourceDirectory)
                } else {
                    let batch = SessionBatch::start_read(io.volume, index, &blocks);
                    Step::ReadingReplicaDirectory(batch)
                }
            }
            Step::ReadingReplicaDirectory(batch) => {
                let Ok(contents) = batch.poll_contents(io.volume)? else { return Some(pause) };
                let directory = Directory::from_copies(&area, &contents);
                self.is_replica_directory_unknown = directory.is_none() && batch.has_read_error();
                self.replica_directory = Some(directory.unwrap_or_default());
                RESUME
            }
            Step::ReadingSourceDirectory(read) => {
                let Ok(contents) = read.poll_contents(io)? else { return Some(pause) };
                let directory = Directory::from_copies(&area, &contents);
                self.is_source_directory_corrupt =
                    directory.is_none() && contents[0].is_none() && !self.is_directory_changed;
                let fallback =
                    self.replica_directory.clone().filter(|_| self.is_source_directory_corrupt);
                let directory = directory.or(fallback).unwrap_or_default();
                let blocks = Vec::from_iter(area.list_map_blocks(&directory.0, page_index));
                start_source_read(io, blocks, |read| Step::ReadingSourcePages(directory, read))
            }
            Step::ReadingSourcePages(directory, read) => {
                let Ok(contents) = read.poll_contents(io)? else { return Some(pause) };
                let directory = std::mem::take(directory);
                let Some(plan) = self.plan_restoration(io, &directory, page_index, &contents)
                else {
                    self.blocking_snapshots = std::mem::take(&mut self.postponed_snapshots);
                    if self.blocking_snapshots.is_empty() {
                        self.first_page_index = page_index + 1;
                        self.skipped_blocks.clear();
                        self.page_repair_count = 0;
                        self.last_attempts.clear();
                    }
                    return Some(RESUME);
                };
                if plan.corrupt_pages.is_empty() || self.page_repair_count == MAX_PAGE_REPAIR_COUNT
                {
                    return Some(start_pool_read(io, plan));
                }
                let repair =
                    SourceRepair::start(io, index, plan.corrupt_pages.clone(), BlockMap::new());
                Step::RepairingPages(plan, repair)
            }
            Step::RepairingPages(plan, repair) => match repair.poll_result(io)? {
                Ok(true) => {
                    self.page_repair_count += 1;
                    RESUME
                }
                Ok(false) => {
                    self.replica_pages = repair.take_candidates();
                    start_pool_read(io, plan.clone())
                }
                Err(_) => pause,
            },
            Step::ReadingSourcePool(plan, read) => {
                let Ok(contents) = read.poll_contents(io)? else { return Some(pause) };
                let (plan, conflicts) = (plan.clone(), io.losses.get_conflicting_blocks());
                let pooled = plan.blocks.iter().filter_map(|(&block, &it)| Some((block, it?)));
                let readable = pooled.zip(contents).filter_map(|((block, address), content)| {
                    (content.is_some() && !conflicts.contains(address)).then_some(block)
                });
                if self.skip_blocks(plan.snapshot, readable) {
                    return Some(RESUME);
                }
                let read = ReplicaRead::start(io, index, plan.snapshot, plan.list_blocks());
                Step::ReadingReplica(plan, read)
            }
            Step::ReadingReplica(plan, read) => {
                let Ok(restored) = read.poll_blocks(io, &self.marked_blocks)? else {
                    return Some(pause);
                };
                let mut plan = plan.clone();
                // The replica may have the blocks that its disk has failed to read, so none is skipped.
                let has_read_error = read.has_read_error();
                if has_read_error && !restored.is_empty() {
                    plan.blocks.retain(|block, _| restored.contains_key(block));
                }
                let unreadable = plan.blocks.keys().filter(|it| !restored.contains_key(it));
                if !has_read_error && self.skip_blocks(plan.snapshot, unreadable.copied()) {
                    return Some(RESUME);
                }
                let previous = self.last_attempts.get(&plan.snapshot).filter(|it| it.0 == plan);
                let attempt = (plan.clone(), previous.map_or(0, |it| it.1) + 1);
                self.last_attempts.insert(plan.snapshot, attempt);
                match restored.is_empty() {
                    true => self.read_other_replica(io, index, 0, plan),
                    false => Step::Writing(plan, restored),
                }
            }
            Step::Writing(plan, _) if !io.is_snapshot_kept(plan.snapshot) => RESUME,
            Step::Writing(plan, restored) => {
                if let Some(WriteAccess { directory, copier, merged_page }) = access {
                    if copier.is_using_page(page_index) || *merged_page == Some(page_index) {
                        return None;
                    }
                    if let Some(layers) = directory.find_layers(plan.snapshot) {
                        let is_comparable = io.volume.get_replica(index).is_at_common_sequence();
                        let mut pages = std::mem::take(&mut self.replica_pages);
                        pages.retain(|&block, _| is_comparable && !changed_blocks.contains(block));
                        copier.start_restoration(io, layers, page_index, pages, restored.clone());
                    }
                    let snapshot = plan.snapshot;
                    if self.last_attempts[&snapshot].1 <= MAX_WRITE_ATTEMPT_COUNT {
                        return Some(self.start_backoff(io, snapshot));
                    }
                } else if io.volume.has_enough_followers() {
                    return None;
                }
                let get_candidate = |(it, &address)| Some((address?, restored[it].clone()));
                let candidates = plan.blocks.iter().filter_map(get_candidate).collect();
                // Ordinary writes need the sources' directory.
                let directory =
                    self.is_source_directory_corrupt.then(|| area.get_directory_block());
                let blocks = directory.into_iter().chain(plan.corrupt_pages.clone()).collect();
                let mut repair = SourceRepair::start(io, index, blocks, candidates);
                // The sources' own maps show that these addresses hold the snapshot's blocks.
                if self.unchanged_area.is_some() && !self.is_source_directory_corrupt {
                    let (addresses, conflicts) =
                        (plan.blocks.values().flatten(), io.losses.get_conflicting_blocks());
                    repair.proven_blocks.extend(addresses.filter(|&&it| !conflicts.contains(it)));
                }
                Step::RepairingSource(plan.clone(), repair)
            }
            Step::RepairingSource(plan, repair) => {
                // A disk that keeps failing to read a rewritten block needs the last method too.
                let is_repaired = repair.poll_result(io)?.unwrap_or(false);
                let plan = plan.clone();
                match is_repaired && self.count_attempts(plan.snapshot) == 1 {
                    true => RESUME,
                    false => self.read_other_replica(io, index, 0, plan),
                }
            }
            Step::ReadingOtherReplica(plan, read) => {
                // A replica whose resync has started answers no read.
                let session = read.get_session();
                let contents = match is_session_retained(io, session) {
                    true => read.poll_blocks(io, &self.marked_blocks)?.unwrap_or_default(),
                    false => BlockMap::new(),
                };
                let plan = plan.clone();
                if self.skip_blocks(plan.snapshot, contents.into_keys()) {
                    if !self.other_holders.contains(&session) {
                        self.other_holders.push(session);
                    }
                    return Some(RESUME);
                }
                let next_index =
                    io.volume.find_replica(session).map_or(usize::MAX, |it| it.get_index() + 1);
                self.read_other_replica(io, index, next_index, plan)
            }
        })
    }

    /// Returns whether `blocks` has any item.
    fn skip_blocks(&mut self, snapshot: SnapshotId, blocks: impl Iterator<Item = u64>) -> bool {
        let skipped_blocks = self.skipped_blocks.entry(snapshot).or_default();
        blocks.inspect(|&block| skipped_blocks.insert_range(block..block + 1)).count() > 0
    }

    fn start_backoff(&self, io: &SnapshotIo, snapshot: SnapshotId) -> Step {
        let attempt_count = self.count_attempts(snapshot);
        let pause = STEP_PAUSE.saturating_mul(2u32.saturating_pow(attempt_count - 1));
        Step::Paused { resume_time: io.volume.get_time() + pause.min(MAX_RETRY_PAUSE) }
    }

    /// Reads `plan` from the first retained replica from `first_index` on, except that at `index`.
    fn read_other_replica(
        &mut self,
        io: &mut SnapshotIo,
        index: usize,
        first_index: usize,
        plan: Plan,
    ) -> Step {
        let is_other = |&it: &usize| it != index && io.volume.get_replica(it).is_retained();
        let Some(other_index) = (first_index..io.volume.count_replicas()).find(is_other) else {
            self.postponed_snapshots.push(plan.snapshot);
            if !self.blocking_snapshots.contains(&plan.snapshot) {
                self.blocking_snapshots.push(plan.snapshot);
            }
            return self.start_backoff(io, plan.snapshot);
        };
        let read = ReplicaRead::start(io, other_index, plan.snapshot, plan.list_blocks());
        Step::ReadingOtherReplica(plan, read)
    }

    /// Returns lost blocks that the replica may supply. `contents` has the sources' page for each
    /// entry of `directory`.
    fn plan_restoration(
        &self,
        io: &SnapshotIo,
        directory: &Directory,
        page_index: u64,
        contents: &Contents,
    ) -> Option<Plan> {
        let (pages, mut lost_blocks) = (LayerPages::from_blocks(contents), BlockSet::default());
        for (index, (entry, page)) in directory.0.iter().zip(&pages.0).enumerate().rev() {
            page.update_lost_blocks(page_index, &mut lost_blocks, |it| {
                io.losses.has_suspect_block(it..it + 1)
            });
            let is_needed = directory.find_layers(entry.id).is_some() && io.is_entry_kept(entry);
            let may_be_held = self.is_replica_directory_unknown
                || self.replica_directory.as_ref()?.find_layers(entry.id).is_some();
            if !is_needed || !may_be_held || self.postponed_snapshots.contains(&entry.id) {
                continue;
            }
            let is_available = |&block: &u64| {
                self.skipped_blocks.get(&entry.id).is_none_or(|it| !it.contains(block))
            };
            let find_address =
                |block| match pages.0[index..].iter().find_map(|it| it.get_entry(block)) {
                    Some(SavedBlock::Pooled(address)) => (block, Some(address)),
                    _ => (block, None),
                };
            let blocks = lost_blocks.iterate_ranges(0..io.area.first_block).flatten();
            let blocks = blocks.filter(is_available).take(MAX_COPY_BLOCKS as usize);
            let blocks = BTreeMap::from_iter(blocks.map(find_address));
            if !blocks.is_empty() {
                let layers = io.area.list_map_blocks(&directory.0, page_index).zip(contents);
                let corrupt_pages = layers.skip(index).filter(|it| it.1.is_none()).map(|it| it.0);
                let corrupt_pages = corrupt_pages.collect();
                return Some(Plan { snapshot: entry.id, blocks, corrupt_pages });
            }
        }
        None
    }
}
