//! Reads: the overlays as of the read's start, over what the image and the table hold.
//!
//! Both are stable under a read. The running checkpoint changes only blocks that the read took from
//! its overlay, and the next checkpoint waits for the read.

use std::{
    collections::{BTreeSet, VecDeque},
    ops::Range,
};

use bytes::{Buf, Bytes};
use mirrorvol_core::{
    block::{BLOCK_BYTES, Blocks, Checksum, Checksums, Extent, ZERO_BLOCK, iterate_blocks},
    digest::DigestLevel,
    store::ReadResult,
};

use crate::{
    disk::{FileId, Operation},
    format::stamp::locate_blocks,
    job::Job,
    replicas::ReplicaState,
    table::{TableAccess, TableView},
};

pub type ReadJob = Job<ReadResult>;

/// One block of a read. A field is `None` if no overlay has it, and stays so if its read fails.
struct Slot {
    block: u64,
    checksum: Option<Checksum>,
    data: Option<Bytes>,
}

/// Reads and verifies the blocks of `extents`. A block with a zero checksum is verified too, since
/// the image must be a correct raw image.
pub fn start_block_read(state: &ReplicaState, extents: &[Extent], uses_cache: bool) -> ReadJob {
    start_sample_read(state, extents, &[], uses_cache)
}

/// Like `start_block_read`, and also reads the checksums of `checksum_extents`.
pub fn start_sample_read(
    state: &ReplicaState,
    extents: &[Extent],
    checksum_extents: &[Extent],
    uses_cache: bool,
) -> ReadJob {
    let mut slots = copy_overlays(state, extents);
    let view = TableView::for_extents(TableAccess { uses_cache, ..state.access_table() }, extents);
    let other_read = (!checksum_extents.is_empty()).then(|| {
        let access = TableAccess { disk: view.access.disk.clone(), ..state.access_table() };
        (TableView::for_extents(access, checksum_extents), copy_overlays(state, checksum_extents))
    });
    Job::new(view.access.disk.clone(), async move {
        let (table, disk) = (&view.access.table, &view.access.disk);
        let file = FileId::Image(table.volume);
        let submit_read = |run: Extent| {
            let range = locate_blocks(file, run.to_range());
            (run, disk.submit_operation(Operation::Read { file, range }))
        };
        let runs = list_runs(&slots, |slot| slot.data.is_none());
        let mut reads = VecDeque::from_iter(runs.into_iter().map(submit_read));
        // Scattered extents come from a snapshot's reader, or from a resync, which reads each page once.
        let should_cache = uses_cache && (reads.len() == 1 || other_read.is_some());
        let checksums = read_missing_checksums(&view, &slots, should_cache).await;
        let other_checksums = match &other_read {
            Some((view, slots)) => read_missing_checksums(view, slots, should_cache).await,
            None => Checksums::default(),
        };
        let mut whole_read = None;
        while let Some((run, read)) = reads.pop_front() {
            let Ok(mut data) = read.await else {
                // One bad sector must not make the adjacent blocks unreadable.
                if run.block_count > 1 {
                    reads.extend(run.to_range().map(Extent::from_block).map(submit_read));
                }
                continue;
            };
            if run.block_count as usize == slots.len() {
                whole_read = Some(data.clone());
            }
            let index = slots.partition_point(|slot| slot.block < run.first_block);
            for slot in &mut slots[index..][..run.block_count as usize] {
                slot.data = Some(data.split_to(BLOCK_BYTES));
            }
        }

        let (mut corrupt_blocks, mut stored) = (Vec::new(), Vec::with_capacity(slots.len()));
        for (Slot { block, data, .. }, checksum) in slots.iter().zip(checksums.iter()) {
            if data
                .as_ref()
                .is_none_or(|data| table.hasher.compute_checksum(*block, data) != checksum)
            {
                corrupt_blocks.push(*block);
            }
            if checksum != Checksum::ZERO {
                stored.push(data.as_deref().unwrap_or(&ZERO_BLOCK));
            }
        }
        // Otherwise a copy, so that a slow peer's replies reference no chunk of the overlay.
        let data = whole_read.filter(|_| stored.len() == slots.len());
        let data = data.unwrap_or_else(|| stored.concat().into());
        let has_read_error = !corrupt_blocks.is_empty() && disk.has_error();
        let blocks = Blocks { checksums, data };
        ReadResult::Blocks { blocks, corrupt_blocks, has_read_error, other_checksums }
    })
}

pub fn start_checksum_read(state: &ReplicaState, extents: &[Extent]) -> ReadJob {
    let slots = copy_overlays(state, extents);
    let view = TableView::for_extents(state.access_table(), extents);
    Job::new(view.access.disk.clone(), async move {
        ReadResult::Checksums(read_missing_checksums(&view, &slots, false).await)
    })
}

/// Verifies the stored table pages of `extents`. The result is one `Checksum::LOST` if any of them is
/// wrong or unreadable, and otherwise empty.
pub fn start_page_verification(state: &ReplicaState, extents: Vec<Extent>) -> ReadJob {
    let view = TableView::for_extents(state.access_table(), &extents);
    Job::new(view.access.disk.clone(), async move {
        let is_valid = view.verify_stored_pages(&extents).await;
        ReadResult::Checksums((!is_valid).then_some(Checksum::LOST).into_iter().collect())
    })
}

/// Like `start_checksum_read`, but gives `Checksum::ZERO` for each block that may be a hole. The
/// checksums of a damaged replica can outlast its image's blocks, so its image is searched too.
pub fn start_allocation_read(state: &ReplicaState, extents: &[Extent]) -> ReadJob {
    if !state.stored.replica.summary.is_damaged {
        return start_checksum_read(state, extents);
    }
    let slots = copy_overlays(state, extents);
    let view = TableView::for_extents(state.access_table(), extents);
    Job::new(view.access.disk.clone(), async move {
        let file = FileId::Image(view.access.table.volume);
        let runs = list_runs(&slots, |slot| slot.data.is_none());
        let ranges = runs.iter().map(|run| locate_blocks(file, run.to_range())).collect();
        let search =
            view.access.disk.submit_operation(Operation::FindNonZeroPages { file, ranges });
        // The search fails only for a missing image.
        let mut offsets = search.await.unwrap_or_default();
        let offsets = BTreeSet::from_iter(std::iter::from_fn(|| offsets.try_get_u64_le().ok()));
        let checksums = read_missing_checksums(&view, &slots, false).await;
        let checksums = slots.iter().zip(checksums.iter()).map(|(slot, checksum)| {
            let offset = locate_blocks(file, slot.block..slot.block + 1).start;
            if slot.data.is_some() || offsets.contains(&offset) { checksum } else { Checksum::ZERO }
        });
        ReadResult::Checksums(checksums.collect())
    })
}

pub fn start_digest_read(state: &ReplicaState, level: DigestLevel, indexes: Range<u64>) -> ReadJob {
    let (access, overlays) = (state.access_table(), state.iterate_overlays().collect::<Vec<_>>());
    let disk = access.disk.clone();
    let digests = TableView::read_digests(access, &overlays, level, indexes);
    Job::new(disk, async move { ReadResult::Checksums(digests.await) })
}

/// Searches for the first block from `first_block` on that is in an overlay, is allocated in the
/// image, or is in a region whose digest is not zero.
pub fn start_search(state: &ReplicaState, first_block: u64) -> ReadJob {
    let view = TableView::for_search(state.access_table(), first_block);
    let overlay_blocks = state
        .iterate_overlays()
        .filter_map(|overlay| Some(*overlay.blocks.range(first_block..).next()?.0));
    let mut end_block = overlay_blocks.fold(view.access.block_count, u64::min);
    let has_files = state.stored.files.is_some();
    Job::new(view.access.disk.clone(), async move {
        if has_files {
            let image = FileId::Image(view.access.table.volume);
            end_block = end_block.min(view.access.find_allocated_block(image, first_block).await);
        }
        let table_block = view.find_entry(first_block).await;
        ReadResult::NextData(table_block.into_iter().fold(end_block, u64::min))
    })
}

fn copy_overlays(state: &ReplicaState, extents: &[Extent]) -> Vec<Slot> {
    let zeros = Bytes::from_static(&ZERO_BLOCK);
    let data = state.stored.files.is_none().then(|| zeros.clone());
    let build_slot = |block| Slot { block, checksum: None, data: data.clone() };
    let mut slots: Vec<_> = iterate_blocks(extents).map(build_slot).collect();
    let mut first_index = 0;
    for extent in extents {
        let get_index = |block| first_index + (block - extent.first_block) as usize;
        for block in state.table.list_unpunched_runs(extent.to_range()).into_iter().flatten() {
            slots[get_index(block)].data = Some(zeros.clone());
        }
        for overlay in state.iterate_overlays() {
            overlay.visit_changes(extent.to_range(), |blocks, content| {
                for slot in &mut slots[get_index(blocks.start)..get_index(blocks.end)] {
                    slot.checksum = Some(content.map_or(Checksum::ZERO, |it| it.checksum));
                    let data = content.map_or(Some(&zeros), |content| content.data.as_ref());
                    slot.data = data.cloned().or(slot.data.take());
                }
            });
        }
        first_index += extent.block_count as usize;
    }
    slots
}

fn list_runs(slots: &[Slot], is_selected: impl Fn(&&Slot) -> bool) -> Vec<Extent> {
    Extent::merge_blocks(slots.iter().filter(is_selected).map(|slot| slot.block))
}

/// Returns the checksums of all `slots`.
async fn read_missing_checksums(view: &TableView, slots: &[Slot], should_cache: bool) -> Checksums {
    let runs = list_runs(slots, |slot| slot.checksum.is_none());
    let mut entries = view.read_entries(&runs, should_cache).await.into_iter();
    slots.iter().filter_map(|slot| slot.checksum.or_else(|| entries.next())).collect()
}
