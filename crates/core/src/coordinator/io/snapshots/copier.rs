//! Saves a block for the newest snapshot, before the first write that changes it.
//!
//! Invariant: the saved block, its map entry and the client's write are sequenced in that order.
//! Every replica holds a prefix of the order, so they need no commit between them.
//! An unreadable block or page is given up only under an acknowledged `DirectoryEntry::has_loss_intent`.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use bytes::Bytes;

use super::{
    block_read::{BlockRead, Contents, ReadError},
    held_writes::HeldWrites,
    operations::{SnapshotIo, build_trim, build_write},
    pool::{Exhaustion, MIN_FREE_BLOCKS, Pool},
    restorer::is_kept,
};
use crate::{
    bitmap::BlockSet,
    block::{Extent, ZERO_BLOCK},
    coordinator::{interface::IoError, window::Serial},
    id::{Name, SnapshotId},
    snapshot::{DirectoryEntry, LayerPages, MAP_PAGE_ENTRIES, MapPage, SavedBlock},
};

/// The most blocks in one copy. A longer write of zeros first searches for holes.
pub const MAX_COPY_BLOCKS: u64 = 256;
const _: () = assert!(MAX_COPY_BLOCKS <= MIN_FREE_BLOCKS);
/// No copy starts while the running ones have this many blocks.
const MAX_RUNNING_BLOCKS: u64 = 2048;
/// The limit for a long write, which leaves the rest to short ones.
const MAX_LONG_WRITE_BLOCKS: u64 = 1024;
/// Bounds the searches for holes that precede a short write's requests on a node.
const MAX_QUERY_COUNT: usize = 8;
/// Precedes the next copy for a write that waits for a replica.
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// Bounds `saved_blocks` to 8 MiB of memory.
const MAX_CACHED_COUNT: u64 = 4 << 20;

/// The blocks of each held write that one copy handles.
type Claims = Vec<(Serial, Range<u64>)>;

#[derive(Clone, Hash)]
enum Stage {
    /// It reads the page of each layer, and then the claimed blocks. `is_partial` and
    /// `former_disk_node` are `has_unread_replica` and `find_former_disk_node` as of its start. For a
    /// retried write, the pages of `earlier_layers` come first. They show which other snapshots need
    /// its blocks.
    Reading {
        read: BlockRead,
        is_partial: bool,
        former_disk_node: Option<Name>,
        earlier_layers: Option<Vec<DirectoryEntry>>,
    },
    /// It reads `map_blocks`, which are the pages of a snapshot that has `contents`.
    /// `known_pages` has the present content of some of them.
    Restoring {
        read: BlockRead,
        map_blocks: Vec<u64>,
        known_pages: BTreeMap<u64, Bytes>,
        contents: BTreeMap<u64, Bytes>,
    },
    /// The content of a lost block is `None`.
    Allocating { map_block: u64, page: MapPage, old_blocks: BTreeMap<u64, Option<Bytes>> },
    /// `serial` completes as soon as it is sequenced. `map_blocks` are the pages that it writes.
    Writing {
        serial: Serial,
        map_blocks: Vec<u64>,
        blocks: Vec<u64>,
        addresses: Vec<u64>,
        has_lost_entries: bool,
    },
    /// The map was not written, so nothing else would free the blocks that reached the pool.
    Reverting { serial: Serial, error: IoError },
}

#[derive(Clone, Hash)]
struct PageCopy {
    claims: Claims,
    stage: Stage,
}

fn count_blocks(claims: &Claims) -> u64 {
    claims.iter().map(|(_, blocks)| blocks.end - blocks.start).sum()
}

fn list_pooled_blocks(
    old_blocks: &BTreeMap<u64, Option<Bytes>>,
) -> impl Iterator<Item = (u64, &[u8])> {
    let readable = old_blocks.iter().filter_map(|(&block, data)| Some((block, data.as_deref()?)));
    readable.filter(|(_, data)| **data != ZERO_BLOCK)
}

/// `addresses` has one item for each of `list_pooled_blocks`, or is empty if those become lost.
fn write_blocks(
    io: &mut SnapshotIo,
    map_block: u64,
    page: &mut MapPage,
    old_blocks: &BTreeMap<u64, Option<Bytes>>,
    addresses: Vec<u64>,
) -> Stage {
    for (&block, data) in old_blocks {
        let is_zero = data.as_deref() == Some(&ZERO_BLOCK);
        page.set_entry(block, Some(if is_zero { SavedBlock::Zero } else { SavedBlock::Lost }));
    }
    for ((block, _), &address) in list_pooled_blocks(old_blocks).zip(&addresses) {
        assert!(io.area.get_pool().contains(&address), "block {address} is outside the pool");
        page.set_entry(block, Some(SavedBlock::Pooled(address)));
    }
    let mut contents = list_pooled_blocks(old_blocks).map(|(_, data)| data);
    let writes = Extent::merge_blocks(addresses.iter().copied()).into_iter().map(|extent| {
        let parts: Vec<_> = contents.by_ref().take(extent.block_count as usize).collect();
        build_write(extent.first_block, parts.concat().into())
    });
    let serial = io.start_writes(writes.chain([build_write(map_block, page.to_block())]));
    let blocks = Vec::from_iter(old_blocks.keys().copied());
    let has_lost_entries = blocks.iter().any(|&it| page.get_entry(it) == Some(SavedBlock::Lost));
    Stage::Writing { serial, map_blocks: vec![map_block], blocks, addresses, has_lost_entries }
}

/// Rewrites the unreadable `map_blocks` that `known_pages` has, if any. `pages` has each one's content.
fn rewrite_lost_pages(
    io: &mut SnapshotIo,
    map_blocks: &[u64],
    pages: &Contents,
    known_pages: &BTreeMap<u64, Bytes>,
) -> Option<Stage> {
    let lost_blocks = map_blocks.iter().zip(pages).filter(|it| it.1.is_none()).map(|it| *it.0);
    let map_blocks = Vec::from_iter(lost_blocks.filter(|block| known_pages.contains_key(block)));
    (!map_blocks.is_empty()).then(|| Stage::Writing {
        serial: io
            .start_writes(map_blocks.iter().map(|it| build_write(*it, known_pages[it].clone()))),
        map_blocks,
        blocks: Vec::new(),
        addresses: Vec::new(),
        has_lost_entries: false,
    })
}

/// Rewrites the suspect pool blocks that `contents` covers or, if there are none, the lost entries of
/// one layer. The layers before it have no entry for those blocks, so it has the same content.
fn plan_restoration(
    io: &mut SnapshotIo,
    map_blocks: &[u64],
    mut pages: LayerPages,
    contents: &BTreeMap<u64, Bytes>,
) -> Stage {
    let (mut pool_writes, mut old_blocks, mut layer_index) = (Vec::new(), BTreeMap::new(), None);
    for (&block, data) in contents {
        match pages.find_entry(block) {
            Some((_, SavedBlock::Pooled(it))) if io.losses.has_suspect_block(it..it + 1) => {
                pool_writes.push(build_write(it, data.clone()))
            }
            Some((index, SavedBlock::Lost)) if *layer_index.get_or_insert(index) == index => {
                old_blocks.insert(block, Some(data.clone()));
            }
            _ => {}
        }
    }
    match layer_index.filter(|_| pool_writes.is_empty()) {
        Some(index) => Stage::Allocating {
            map_block: map_blocks[index],
            page: pages.0.swap_remove(index),
            old_blocks,
        },
        None => Stage::Writing {
            serial: io.start_writes(pool_writes),
            map_blocks: Vec::new(),
            blocks: Vec::new(),
            addresses: Vec::new(),
            has_lost_entries: false,
        },
    }
}

fn postpone_write(io: &SnapshotIo, held: &mut HeldWrites, serial: Serial) {
    if let Some(write) = held.find_write(serial) {
        (write.is_claimed, write.retry_time) = (false, io.volume.get_time() + RETRY_DELAY);
    }
}

/// Removes the claims that would make a loss permanent, and their blocks in `contents`. Those writes
/// are retried. `contents` starts with `page_count` pages. Returns each such block with its write.
fn defer_losses(
    io: &SnapshotIo,
    held: &mut HeldWrites,
    page_count: usize,
    claims: &mut Claims,
    contents: &mut Contents,
) -> Vec<(Serial, u64)> {
    let mut losses = Vec::new();
    let mut claimed_contents = contents.split_off(page_count).into_iter();
    let pages = Vec::from_iter(contents.iter().flatten().map(|data| MapPage::from_block(data)));
    claims.retain(|(serial, blocks)| {
        let own = Vec::from_iter(claimed_contents.by_ref().take(blocks.clone().count()));
        let lost_blocks = blocks.clone().zip(&own).filter(|&(block, content)| {
            !pages.iter().any(|page| page.get_entry(block).is_some())
                && (content.is_none() || pages.len() < page_count)
        });
        let lost_blocks = Vec::from_iter(lost_blocks.map(|(block, _)| (*serial, block)));
        let is_deferred = !lost_blocks.is_empty() && held.find_write(*serial).is_some();
        if is_deferred {
            losses.extend(lost_blocks);
            postpone_write(io, held, *serial);
        } else {
            contents.extend(own);
        }
        !is_deferred
    });
    losses
}

/// Yields the snapshots of `layers` that have not saved `block`. `pages` has the page of each layer.
fn list_dependent_snapshots(
    layers: &[DirectoryEntry],
    pages: &[Option<MapPage>],
    block: u64,
) -> impl Iterator<Item = SnapshotId> {
    (layers.iter().zip(pages).rev())
        .take_while(move |(_, page)| page.as_ref().is_none_or(|it| it.get_entry(block).is_none()))
        .filter(|(layer, _)| !layer.is_deleted && !layer.is_damaged)
        .map(|(layer, _)| layer.id)
}

/// The `layers` of its methods start with the newest snapshot. They change only while it is idle.
#[derive(Clone, Default, Hash)]
pub struct Copier {
    /// By the index of the map page, which one copy or merge changes at a time.
    copies: BTreeMap<u64, PageCopy>,
    /// The search for holes of each held write that has one.
    queries: BTreeMap<Serial, Serial>,
    /// A cache: these blocks have an entry in one of the layers.
    saved_blocks: BlockSet,
    /// The size of `saved_blocks`, which takes long to count.
    saved_count: u64,
    /// A `SavedBlock::Lost` was written or restored since the last `poll_changed_losses`.
    has_changed_losses: bool,
    /// A write has waited for a replica on their account, and some replica has been unread ever since.
    blocking_snapshots: BTreeSet<SnapshotId>,
    /// See `SnapshotList::is_pool_unreadable`.
    is_pool_unreadable: bool,
    /// The last one for which a write has waited, while its block is suspect.
    read_error: Option<ReadError>,
    /// The held writes that need `DirectoryEntry::has_loss_intent`.
    losing_writes: BTreeSet<Serial>,
    /// The map blocks that were written since the last `take_written_pages`, or may have been.
    written_pages: Vec<u64>,
    pool: Pool,
}

impl Copier {
    pub fn is_idle(&self) -> bool {
        self.copies.is_empty() && self.queries.is_empty()
    }

    pub fn is_using_page(&self, page_index: u64) -> bool {
        self.copies.contains_key(&page_index)
    }

    pub fn is_copy_write(&self, request: Serial) -> bool {
        let mut stages = self.copies.values().map(|copy| &copy.stage);
        stages.any(|stage| matches!(stage, Stage::Writing { serial, .. } if *serial == request))
    }

    pub fn list_blocking_snapshots(&self) -> Vec<SnapshotId> {
        self.blocking_snapshots.iter().copied().collect()
    }

    pub fn get_pool_mut(&mut self) -> &mut Pool {
        &mut self.pool
    }

    pub fn is_pool_unreadable(&self) -> bool {
        self.is_pool_unreadable
    }

    fn set_pool_unreadable(&mut self, io: &mut SnapshotIo, is_unreadable: bool) {
        if std::mem::replace(&mut self.is_pool_unreadable, is_unreadable) != is_unreadable {
            io.volume.get_context().request_control();
        }
    }

    pub fn get_read_error_node(&self) -> Option<&Name> {
        self.read_error.as_ref().map(|error| &error.node)
    }

    fn set_read_error(&mut self, io: &mut SnapshotIo, read_error: Option<ReadError>) {
        if self.read_error != read_error {
            self.read_error = read_error;
            io.volume.get_context().request_control();
        }
    }

    /// Returns whether a held write is about to give up a block or a page.
    pub fn poll_loss_intent(&mut self, held: &mut HeldWrites) -> bool {
        self.losing_writes.retain(|&serial| held.find_write(serial).is_some());
        !self.losing_writes.is_empty()
    }

    /// Forgets what it has learned about the former layers.
    pub fn reset_layers(&mut self) {
        self.blocking_snapshots.clear();
        (self.is_pool_unreadable, self.read_error) = (false, None);
        self.forget_saved_blocks();
    }

    fn forget_saved_blocks(&mut self) {
        (self.saved_blocks, self.saved_count) = Default::default();
    }

    pub fn poll_changed_losses(&mut self) -> bool {
        std::mem::take(&mut self.has_changed_losses)
    }

    pub fn take_written_pages(&mut self) -> Vec<u64> {
        std::mem::take(&mut self.written_pages)
    }

    fn cache_blocks(&mut self, blocks: impl IntoIterator<Item = u64>) {
        if self.saved_count > MAX_CACHED_COUNT {
            self.forget_saved_blocks();
        }
        for block in blocks {
            self.saved_count += u64::from(!self.saved_blocks.contains(block));
            self.saved_blocks.insert_range(block..block + 1);
        }
    }

    /// Handles the completed operations, and shortens `unsaved` in the held writes accordingly.
    pub fn advance_copies(
        &mut self,
        io: &mut SnapshotIo,
        layers: &[DirectoryEntry],
        held: &mut HeldWrites,
    ) {
        self.pool.finish_query(io);
        if self.is_pool_unreadable && !io.losses.has_suspect_block(io.area.get_pool()) {
            self.set_pool_unreadable(io, false);
        }
        if !self.blocking_snapshots.is_empty() && !io.has_unread_replica() {
            self.blocking_snapshots.clear();
            io.volume.get_context().request_control();
        }
        if self.read_error.as_ref().is_some_and(|ReadError { block, node }| {
            !io.losses.has_suspect_block(*block..block + 1)
                || io.volume.get_record().find_assignment(node).is_none()
        }) {
            self.set_read_error(io, None);
        }
        let mut has_long_write_advanced = self.finish_queries(io, held);
        for (page_index, mut copy) in std::mem::take(&mut self.copies) {
            let Some(result) = self.poll_copy(io, layers, held, page_index, &mut copy) else {
                self.copies.insert(page_index, copy);
                continue;
            };
            for (serial, blocks) in copy.claims {
                match (&result, held.find_write(serial)) {
                    (Err(error), _) => held.fail_write(io, serial, error),
                    (_, Some(write)) => {
                        write.finish_claim(blocks.end);
                        has_long_write_advanced |= write.is_long();
                    }
                    (_, None) => {}
                }
            }
        }
        if has_long_write_advanced {
            held.extend_deadlines(io);
        }
        if !self.copies.is_empty() && io.volume.can_acknowledge() {
            self.pool.refill_blocks(io);
        }
        for (_, write) in held.iterate_unclaimed() {
            let first_unsaved = write.unsaved.clone().find(|&it| !self.saved_blocks.contains(it));
            write.finish_claim(first_unsaved.unwrap_or(write.unsaved.end));
        }
    }

    /// Returns whether a search for holes has advanced.
    fn finish_queries(&mut self, io: &mut SnapshotIo, held: &mut HeldWrites) -> bool {
        let mut has_advanced = false;
        self.queries.retain(|&serial, &mut query| {
            let write = held.find_write(serial);
            let first_block = write.as_ref().map_or(0, |write| write.unsaved.start);
            let Some(answer) = io.poll_query(query, first_block) else { return true };
            if let Some(write) = write {
                has_advanced |= answer.end_block > first_block;
                write.finish_search(answer);
            }
            false
        });
        has_advanced
    }

    /// Returns the result once the copy has ended.
    fn poll_copy(
        &mut self,
        io: &mut SnapshotIo,
        layers: &[DirectoryEntry],
        held: &mut HeldWrites,
        page_index: u64,
        PageCopy { claims, stage }: &mut PageCopy,
    ) -> Option<Result<(), IoError>> {
        loop {
            *stage = match stage {
                Stage::Reading { read, is_partial, former_disk_node, earlier_layers } => {
                    let mut earlier_pages = match read.poll_contents(io)? {
                        Ok(contents) => contents,
                        Err(error) => return Some(Err(error)),
                    };
                    let mut contents =
                        earlier_pages.split_off(earlier_layers.as_ref().map_or(0, Vec::len));
                    let is_partial = *is_partial || io.has_unread_replica();
                    if is_partial || read.get_read_error().is_some() {
                        let losses = defer_losses(io, held, layers.len(), claims, &mut contents);
                        losses.iter().for_each(|(serial, _)| _ = self.losing_writes.remove(serial));
                        if !losses.is_empty() {
                            self.set_read_error(io, read.get_read_error().cloned());
                        }
                        if let Some(earlier_layers) = earlier_layers.as_ref().filter(|_| is_partial)
                        {
                            self.add_blocking_snapshots(
                                io,
                                layers[0].id,
                                earlier_layers,
                                &earlier_pages,
                                &losses,
                            );
                        }
                        if let Some(node) = former_disk_node
                            && earlier_layers.is_some()
                            && read.get_read_error().is_none()
                        {
                            self.refuse_writes(io, held, node, &losses);
                        }
                    } else if !layers[0].has_loss_intent {
                        let losses = defer_losses(io, held, layers.len(), claims, &mut contents);
                        self.losing_writes.extend(losses.into_iter().map(|(serial, _)| serial));
                    }
                    self.plan_copy(io, layers, held, page_index, claims, contents)
                }
                Stage::Restoring { read, map_blocks, known_pages, contents } => {
                    match read.poll_contents(io)? {
                        Ok(pages) => {
                            match rewrite_lost_pages(io, map_blocks, &pages, known_pages) {
                                Some(stage) => stage,
                                None if read.get_read_error().is_some() => return Some(Ok(())),
                                None => {
                                    let pages = LayerPages::from_blocks(&pages);
                                    plan_restoration(io, map_blocks, pages, contents)
                                }
                            }
                        }
                        Err(error) => return Some(Err(error)),
                    }
                }
                Stage::Allocating { old_blocks, .. } if old_blocks.is_empty() => {
                    return Some(Ok(()));
                }
                Stage::Allocating { map_block, page, old_blocks } => {
                    let count = list_pooled_blocks(old_blocks).count();
                    let addresses = match self.pool.poll_allocation(count as u64)? {
                        Ok(addresses) => {
                            self.set_pool_unreadable(io, self.is_pool_unreadable && count == 0);
                            addresses
                        }
                        Err(Exhaustion::Full) => return Some(Err(IoError::NoSpace)),
                        // The writes would destroy the last copy of their readable blocks.
                        Err(Exhaustion::Unreadable) if !claims.is_empty() => {
                            claims
                                .drain(..)
                                .for_each(|(serial, _)| postpone_write(io, held, serial));
                            self.set_pool_unreadable(io, true);
                            return Some(Ok(()));
                        }
                        // A restoration is repeated, and would rewrite the same lost entries each time.
                        Err(Exhaustion::Unreadable) if count == old_blocks.len() => {
                            return Some(Ok(()));
                        }
                        Err(Exhaustion::Unreadable) => Vec::new(),
                    };
                    write_blocks(io, *map_block, page, old_blocks, addresses)
                }
                Stage::Writing { serial, map_blocks, blocks, addresses, has_lost_entries } => {
                    let result = io.poll_writes(*serial)?;
                    self.written_pages.append(map_blocks);
                    self.has_changed_losses |= *has_lost_entries || claims.is_empty();
                    self.pool.finish_allocation(addresses);
                    let Err(error) = result else {
                        // A restoration has no claims, and may have written an older layer.
                        self.cache_blocks(blocks.drain(..).filter(|_| !claims.is_empty()));
                        return Some(Ok(()));
                    };
                    let extents = Extent::merge_blocks(addresses.drain(..));
                    let serial = io.start_writes(extents.into_iter().map(build_trim));
                    Stage::Reverting { serial, error }
                }
                Stage::Reverting { serial, error } => {
                    return io.poll_writes(*serial).map(|_| Err(error.clone()));
                }
            }
        }
    }

    /// Fails the writes of `losses` if only an operator can end their wait for the former disk of
    /// `node`, once the record shows the cause.
    fn refuse_writes(
        &self,
        io: &mut SnapshotIo,
        held: &mut HeldWrites,
        node: &Name,
        losses: &[(Serial, u64)],
    ) {
        let listed_ids = &io.volume.get_record().snapshots.blocking_snapshots;
        if io.find_former_disk_node().as_ref() == Some(node)
            && self.blocking_snapshots.iter().eq(listed_ids)
            && listed_ids.iter().any(|&id| is_kept(io, id))
        {
            for &(serial, block) in losses {
                held.fail_write(
                    io,
                    serial,
                    &IoError::FormerDiskNeeded { block, node: node.clone() },
                );
            }
        }
    }

    fn add_blocking_snapshots(
        &mut self,
        io: &mut SnapshotIo,
        newest_id: SnapshotId,
        earlier_layers: &[DirectoryEntry],
        earlier_pages: &Contents,
        losses: &[(Serial, u64)],
    ) {
        let pages =
            Vec::from_iter(earlier_pages.iter().map(|it| it.as_deref().map(MapPage::from_block)));
        for &(_, block) in losses {
            for id in list_dependent_snapshots(earlier_layers, &pages, block).chain([newest_id]) {
                if self.blocking_snapshots.insert(id) {
                    io.volume.get_context().request_control();
                }
            }
        }
    }

    /// Selects the claimed blocks that change and have no entry. No write has changed those since
    /// the snapshot, so `contents` has the snapshot's content for them.
    fn plan_copy(
        &mut self,
        io: &mut SnapshotIo,
        layers: &[DirectoryEntry],
        held: &mut HeldWrites,
        page_index: u64,
        claims: &Claims,
        contents: Contents,
    ) -> Stage {
        let mut contents = contents.into_iter();
        let (mut pages, mut lost_pages) = (Vec::new(), Vec::new());
        for (layer, content) in layers.iter().zip(&mut contents) {
            let map_block = io.area.get_map_block(layer.slot, page_index);
            match content {
                Some(data) => pages.push(MapPage::from_block(&data)),
                None => lost_pages.push(map_block),
            }
        }
        for page in &pages {
            self.cache_blocks(page.iterate_entries(page_index).map(|(block, _)| block));
        }
        let mut old_blocks = BTreeMap::new();
        let claimed = claims.iter().flat_map(|(serial, it)| it.clone().map(|it| (*serial, it)));
        for ((serial, block), content) in claimed.zip(contents) {
            let is_unsaved = pages.iter().all(|page| page.get_entry(block).is_none());
            let Some(write) = held.find_write(serial).filter(|_| is_unsaved) else { continue };
            match content {
                Some(data) if !write.changes_block(block, &data) => {}
                // The write cannot succeed, so the block remains recoverable for the snapshots.
                None if !write.covers_block(block, io.volume.get_record().volume.size_bytes) => {
                    held.fail_write(io, serial, &IoError::Corrupt { block })
                }
                content => _ = old_blocks.insert(block, content),
            }
        }
        if lost_pages.is_empty() {
            let map_block = io.area.get_map_block(layers[0].slot, page_index);
            return Stage::Allocating { map_block, page: pages.swap_remove(0), old_blocks };
        }
        // Nothing shows whether the blocks are saved. A lost page that became readable again might
        // lack their entries, and the snapshots would then have the new content.
        lost_pages.retain(|_| !old_blocks.is_empty());
        let writes = lost_pages.iter().map(|&it| build_write(it, MapPage::new_lost().to_block()));
        Stage::Writing {
            has_lost_entries: !lost_pages.is_empty(),
            serial: io.start_writes(writes),
            map_blocks: lost_pages,
            blocks: old_blocks.into_keys().collect(),
            addresses: Vec::new(),
        }
    }

    /// Gives lost blocks of the snapshot with `layers` their `contents`, or some of them. The page must be unused.
    pub fn start_restoration(
        &mut self,
        io: &mut SnapshotIo,
        layers: &[DirectoryEntry],
        page_index: u64,
        known_pages: BTreeMap<u64, Bytes>,
        contents: BTreeMap<u64, Bytes>,
    ) {
        let map_blocks = Vec::from_iter(io.area.list_map_blocks(layers, page_index));
        let read = BlockRead::start(io, map_blocks.clone());
        let stage = Stage::Restoring { read, map_blocks, known_pages, contents };
        self.copies.insert(page_index, PageCopy { claims: Claims::new(), stage });
    }

    /// Starts one copy for the held writes of each map page, except `merged_page`. The directory
    /// consists of `earlier_layers` and `layers`.
    pub fn start_copies(
        &mut self,
        io: &mut SnapshotIo,
        earlier_layers: &[DirectoryEntry],
        layers: &[DirectoryEntry],
        held: &mut HeldWrites,
        merged_page: Option<u64>,
    ) {
        let mut running_count: u64 = self.copies.values().map(|it| count_blocks(&it.claims)).sum();
        let mut new_claims: BTreeMap<u64, Claims> = BTreeMap::new();
        for (serial, write) in held.iterate_unclaimed() {
            if !io.volume.get_context().poll_deadline(write.retry_time) {
                continue;
            }
            let start = write.unsaved.start;
            let page_index = start / MAP_PAGE_ENTRIES;
            let room = MAX_COPY_BLOCKS - new_claims.get(&page_index).map_or(0, count_blocks);
            let is_page_free = !self.is_using_page(page_index) && merged_page != Some(page_index);
            let max_count =
                if write.is_long() { MAX_LONG_WRITE_BLOCKS } else { MAX_RUNNING_BLOCKS };
            if write.needs_search() {
                if self.queries.len() < MAX_QUERY_COUNT {
                    self.queries.insert(serial, io.start_query(write.unsaved.clone()));
                    write.is_claimed = true;
                }
            } else if is_page_free && room > 0 && running_count < max_count {
                let blocks =
                    write.claim_blocks(((page_index + 1) * MAP_PAGE_ENTRIES).min(start + room));
                running_count += blocks.end - blocks.start;
                new_claims.entry(page_index).or_default().push((serial, blocks));
            }
        }
        for (page_index, claims) in new_claims {
            let is_retry = claims.iter().any(|(serial, _)| {
                held.find_write(*serial).is_some_and(|write| write.retry_time > Duration::ZERO)
            });
            let earlier_layers = (is_retry || earlier_layers.is_empty()).then_some(earlier_layers);
            let pages = [earlier_layers.unwrap_or_default(), layers].concat();
            let pages = io.area.list_map_blocks(&pages, page_index);
            let blocks = claims.iter().flat_map(|(_, blocks)| blocks.clone());
            let read = BlockRead::start(io, pages.chain(blocks));
            let earlier_layers = earlier_layers.map(Vec::from);
            let stage = Stage::Reading {
                read,
                is_partial: io.has_unread_replica(),
                former_disk_node: io.find_former_disk_node(),
                earlier_layers,
            };
            self.copies.insert(page_index, PageCopy { claims, stage });
        }
    }
}
