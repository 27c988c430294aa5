//! Saves a block for the newest snapshot, before the first write that changes it.
//!
//! Invariant: the saved block, its map entry and the client's write are sequenced in that order.
//! Every replica holds a prefix of the order, so they need no commit between them.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;

use super::{
    block_read::BlockRead,
    copy_obstacles::{Claims, CopyObstacles, OldContents, ReadCondition},
    copy_stage::{
        PageUpdate, Stage, list_pooled_blocks, plan_copy, plan_restoration, rewrite_lost_pages,
    },
    held_writes::{HeldWrites, MAX_COPY_BLOCKS},
    operations::{SnapshotIo, build_trim, build_write},
    pool::{Exhaustion, MIN_FREE_BLOCKS, Pool},
    saved_blocks::SavedBlocks,
};
use crate::{
    block::Extent,
    coordinator::{interface::IoError, window::Serial},
    snapshot::{DirectoryEntry, LayerPages, MAP_PAGE_ENTRIES, MapPage},
};

const _: () = assert!(MAX_COPY_BLOCKS <= MIN_FREE_BLOCKS);
/// No copy starts while the running ones have this many blocks.
const MAX_RUNNING_BLOCKS: u64 = 2048;
/// The limit for a long write, which leaves the rest to short ones.
const MAX_LONG_WRITE_BLOCKS: u64 = 1024;
/// Bounds the searches for holes that precede a short write's requests on a node.
const MAX_QUERY_COUNT: usize = 8;

#[derive(Clone, Hash)]
struct PageCopy {
    claims: Claims,
    stage: Stage,
}

fn count_blocks(claims: &Claims) -> u64 {
    claims.iter().map(|(_, blocks)| blocks.end - blocks.start).sum()
}

/// What the copies share during one pass.
#[derive(Default)]
struct PoolWrites {
    /// The requests of `Stage::Saving` that have ended.
    results: BTreeMap<Serial, Result<(), IoError>>,
    /// The content of each address for the next such request. Consecutive ones form one write.
    blocks: BTreeMap<u64, Bytes>,
}

impl PoolWrites {
    /// Each copy of the request calls this in the pass in which the request ends.
    fn poll_result(&mut self, io: &mut SnapshotIo, serial: Serial) -> Option<Result<(), IoError>> {
        self.results.extend(io.poll_writes(serial).map(|result| (serial, result)));
        self.results.get(&serial).cloned()
    }
}

/// The `layers` of its methods start with the newest snapshot. They change only while it is idle.
#[derive(Clone, Default, Hash)]
pub struct Copier {
    /// By the index of the map page, which one copy or merge changes at a time.
    copies: BTreeMap<u64, PageCopy>,
    /// The search for holes of each held write that has one.
    queries: BTreeMap<Serial, Serial>,
    /// Each `Stage::get_write_serial` of `copies`.
    write_serials: BTreeSet<Serial>,
    pub saved: SavedBlocks,
    pub obstacles: CopyObstacles,
    /// A `SavedBlock::Lost` was written or restored since the last `poll_changed_losses`.
    has_changed_losses: bool,
    /// The map blocks that were written since the last `take_written_pages`, or may have been.
    written_pages: Vec<u64>,
    pool: Pool,
    /// A write has just found no free block of the pool, and a lost page may name any.
    should_discard_pages: bool,
}

impl Copier {
    pub fn is_idle(&self) -> bool {
        self.copies.is_empty() && self.queries.is_empty()
    }

    pub fn is_using_page(&self, page_index: u64) -> bool {
        self.copies.contains_key(&page_index)
    }

    pub fn is_copy_write(&self, request: Serial) -> bool {
        self.write_serials.contains(&request)
    }

    pub fn get_pool_mut(&mut self) -> &mut Pool {
        &mut self.pool
    }

    /// Forgets what it has learned about the former layers.
    pub fn reset_layers(&mut self) {
        self.obstacles.reset_layers();
        self.saved = SavedBlocks::default();
    }

    pub fn poll_changed_losses(&mut self) -> bool {
        std::mem::take(&mut self.has_changed_losses)
    }

    pub fn take_written_pages(&mut self) -> Vec<u64> {
        std::mem::take(&mut self.written_pages)
    }

    /// Handles the completed operations, and shortens `unsaved` in the held writes accordingly.
    pub fn advance_copies(
        &mut self,
        io: &mut SnapshotIo,
        layers: &[DirectoryEntry],
        held: &mut HeldWrites,
    ) {
        self.pool.finish_query(io);
        self.obstacles.remove_ended(io);
        let mut has_long_write_advanced = self.finish_queries(io, held);
        let (mut copies, mut pool_writes) =
            (std::mem::take(&mut self.copies), PoolWrites::default());
        copies.retain(|&page_index, copy| {
            let Some(result) = self.poll_copy(io, layers, held, page_index, copy, &mut pool_writes)
            else {
                return true;
            };
            for (serial, blocks) in copy.claims.drain(..) {
                match (&result, held.find_write(serial)) {
                    (Err(error), _) => held.fail_write(io, serial, error),
                    (_, Some(write)) => {
                        write.finish_claim(blocks.end);
                        has_long_write_advanced |= write.is_long();
                    }
                    (_, None) => {}
                }
            }
            false
        });
        self.copies = copies;
        self.start_pool_writes(io, pool_writes.blocks);
        self.write_serials =
            self.copies.values().filter_map(|it| it.stage.get_write_serial()).collect();
        if has_long_write_advanced {
            held.extend_deadlines(io);
        }
        if !self.copies.is_empty() && io.volume.can_acknowledge() {
            self.pool.refill_blocks(io);
        }
        for (_, write) in held.iterate_unclaimed() {
            let first_unsaved = write.unsaved.clone().find(|&it| !self.saved.contains_block(it));
            write.finish_claim(first_unsaved.unwrap_or(write.unsaved.end));
        }
    }

    fn start_pool_writes(&mut self, io: &mut SnapshotIo, blocks: BTreeMap<u64, Bytes>) {
        if blocks.is_empty() {
            return;
        }
        let mut contents = blocks.values().map(|data| &data[..]);
        let writes = Extent::merge_blocks(blocks.keys().copied()).into_iter().map(|extent| {
            let parts = Vec::from_iter(contents.by_ref().take(extent.block_count as usize));
            build_write(extent.first_block, parts.concat().into())
        });
        let request = io.start_writes(writes);
        for copy in self.copies.values_mut() {
            if let Stage::Saving { serial, .. } = &mut copy.stage {
                serial.get_or_insert(request);
            }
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
        pool_writes: &mut PoolWrites,
    ) -> Option<Result<(), IoError>> {
        loop {
            *stage = match stage {
                Stage::Reading { read, cached_page, condition } => {
                    let mut contents = match read.poll_contents(io)? {
                        Ok(contents) => contents.into_iter(),
                        Err(error) => return Some(Err(error)),
                    };
                    let mut decode_pages = |count| {
                        let pages = contents.by_ref().take(count);
                        Vec::from_iter(pages.map(|it| it.as_deref().map(MapPage::from_block)))
                    };
                    let earlier_pages =
                        decode_pages(condition.earlier_layers.as_ref().map_or(0, Vec::len));
                    let pages =
                        cached_page.take().map(|page| vec![Some(page)]).unwrap_or_else(|| {
                            let pages = decode_pages(layers.len());
                            for page in pages.iter().flatten() {
                                self.saved
                                    .insert_blocks(page.iterate_entries(page_index).map(|it| it.0));
                            }
                            pages
                        });
                    let (blocks, read_error) = (contents.collect(), read.get_read_error().cloned());
                    let mut contents = OldContents { earlier_pages, pages, blocks, read_error };
                    self.obstacles.defer_writes(
                        io,
                        layers[0],
                        held,
                        condition,
                        claims,
                        &mut contents,
                    );
                    plan_copy(io, layers, held, page_index, claims, contents)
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
                Stage::Discarding { read, map_blocks } => {
                    let pages = read.poll_contents(io)?.ok();
                    let is_proven = read.get_read_error().is_none() && !io.has_unread_replica();
                    let lost_page = MapPage::new_lost().to_block();
                    let new_pages = map_blocks.iter().map(|&it| (it, lost_page.clone())).collect();
                    let pages = pages.filter(|_| is_proven).unwrap_or_default();
                    match rewrite_lost_pages(io, map_blocks, &pages, &new_pages) {
                        Some(stage) => stage,
                        None => return Some(Ok(())),
                    }
                }
                Stage::Allocating { map_block, page, old_blocks } if old_blocks.is_empty() => {
                    self.saved.insert_page(*map_block, std::mem::take(page));
                    return Some(Ok(()));
                }
                Stage::Allocating { map_block, page, old_blocks } => {
                    let count = list_pooled_blocks(old_blocks).count();
                    let addresses = match self.pool.poll_allocation(count as u64)? {
                        Ok(addresses) => {
                            let is_unreadable = self.obstacles.is_pool_unreadable() && count == 0;
                            self.obstacles.set_pool_unreadable(io, is_unreadable);
                            addresses
                        }
                        Err(Exhaustion::Full) => return Some(Err(IoError::NoSpace)),
                        // The writes would destroy the last copy of their readable blocks.
                        Err(Exhaustion::Unreadable) if !claims.is_empty() => {
                            let maps = io.area.get_map(0).start..io.area.get_pool().start;
                            if io.losses.get_lost_blocks().count_in_range(maps) > 0
                                && !io.has_unread_replica()
                            {
                                self.obstacles.request_loss_intent(claims);
                                self.should_discard_pages = true;
                            }
                            claims
                                .drain(..)
                                .for_each(|(serial, _)| held.postpone_write(io, serial));
                            self.obstacles.set_pool_unreadable(io, true);
                            return Some(Ok(()));
                        }
                        // A restoration is repeated, and would rewrite the same lost entries each time.
                        Err(Exhaustion::Unreadable) if count == old_blocks.len() => {
                            return Some(Ok(()));
                        }
                        Err(Exhaustion::Unreadable) => Vec::new(),
                    };
                    let contents = list_pooled_blocks(old_blocks).map(|(_, data)| data.clone());
                    pool_writes.blocks.extend(addresses.iter().copied().zip(contents));
                    let update = PageUpdate::new(
                        io,
                        *map_block,
                        std::mem::take(page),
                        old_blocks,
                        addresses,
                    );
                    Stage::Saving { serial: None, update }
                }
                Stage::Saving { serial, update } => {
                    let has_pool_writes = !update.addresses.is_empty();
                    if has_pool_writes
                        && let Err(error) = pool_writes.poll_result(io, (*serial)?)?
                    {
                        self.revert_update(io, update, error)
                    } else {
                        let write = build_write(update.map_block, update.page.to_block());
                        Stage::Writing {
                            serial: io.start_writes([write]),
                            update: std::mem::take(update),
                        }
                    }
                }
                Stage::Writing { serial, update } => {
                    let result = io.poll_writes(*serial)?;
                    self.written_pages.push(update.map_block);
                    self.has_changed_losses |= update.has_lost_entries() || claims.is_empty();
                    if let Err(error) = result {
                        self.revert_update(io, update, error)
                    } else {
                        let PageUpdate { map_block, page, blocks, addresses } =
                            std::mem::take(update);
                        self.pool.finish_allocation(&addresses);
                        // A restoration has no claims, and may have written an older layer.
                        self.saved.insert_blocks(blocks.into_iter().filter(|_| !claims.is_empty()));
                        self.saved.insert_page(map_block, page);
                        return Some(Ok(()));
                    }
                }
                Stage::Replacing { serial, map_blocks, blocks } => {
                    let result = io.poll_writes(*serial)?;
                    self.has_changed_losses |= !map_blocks.is_empty() || claims.is_empty();
                    self.written_pages.append(map_blocks);
                    self.saved.insert_blocks(blocks.drain(..).filter(|_| result.is_ok()));
                    return Some(result);
                }
                Stage::Reverting { serial, error } => {
                    return io.poll_writes(*serial).map(|_| Err(error.clone()));
                }
            }
        }
    }

    fn revert_update(&mut self, io: &mut SnapshotIo, update: &PageUpdate, error: IoError) -> Stage {
        self.pool.finish_allocation(&update.addresses);
        let extents = Extent::merge_blocks(update.addresses.iter().copied());
        Stage::Reverting { serial: io.start_writes(extents.into_iter().map(build_trim)), error }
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

    /// Gives up lost pages of `layers`, so that the next `LossScan` finds the pool's free blocks.
    fn discard_lost_pages(
        &mut self,
        io: &mut SnapshotIo,
        layers: &[DirectoryEntry],
        merged_page: Option<u64>,
    ) {
        let mut pages: BTreeMap<u64, Vec<u64>> = BTreeMap::new();
        for map in layers.iter().map(|layer| io.area.get_map(layer.slot)) {
            let lost_blocks = io.losses.get_lost_blocks().iterate_ranges(map.clone()).flatten();
            for block in lost_blocks.take(MAX_COPY_BLOCKS as usize) {
                pages.entry(block - map.start).or_default().push(block);
            }
        }
        for (page_index, map_blocks) in pages.into_iter().take(MAX_COPY_BLOCKS as usize) {
            if !self.is_using_page(page_index) && merged_page != Some(page_index) {
                let read = BlockRead::start(io, map_blocks.clone());
                let stage = Stage::Discarding { read, map_blocks };
                self.copies.insert(page_index, PageCopy { claims: Claims::new(), stage });
            }
        }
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
        if std::mem::take(&mut self.should_discard_pages)
            && layers[0].has_loss_intent
            && !io.has_unread_replica()
        {
            self.discard_lost_pages(io, &[earlier_layers, layers].concat(), merged_page);
        }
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
            // With deleted layers, a copy needs their pages too.
            let cached_page =
                self.saved.take_page(io.area.get_map_block(layers[0].slot, page_index));
            let cached_page = cached_page.filter(|_| layers.len() == 1);
            let unknown_layers = if cached_page.is_some() { &[] } else { layers };
            let pages = [earlier_layers.unwrap_or_default(), unknown_layers].concat();
            let pages = io.area.list_map_blocks(&pages, page_index);
            let blocks = claims.iter().flat_map(|(_, blocks)| blocks.clone());
            let read = BlockRead::start(io, pages.chain(blocks));
            let condition = ReadCondition::new(io, earlier_layers.map(Vec::from));
            let stage = Stage::Reading { read, cached_page, condition };
            self.copies.insert(page_index, PageCopy { claims, stage });
        }
    }
}
