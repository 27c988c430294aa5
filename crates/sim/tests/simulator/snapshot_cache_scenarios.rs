//! The caches of readers and owners, after each kind of change to the maps. The oracle checks the data.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use mirrorvol_core::{
    block::{Extent, iterate_blocks},
    message::{AdminRequest, OwnerRequest, Request},
};
use mirrorvol_sim::{
    cluster::Message,
    naming::NodeIndex,
    simulation::{Corruption, Query, QueryOutcome, SharedMapCache, SnapshotReader},
};

use crate::script::{A, B, C, SECOND, Script};

const FIRST_BLOCKS: Extent = Extent { first_block: 0, block_count: 4 };

impl Script {
    /// Each of the first two snapshots has saved one block.
    fn start_with_three_snapshots() -> Self {
        let mut script = Self::start_with_snapshot();
        for (block, name) in [(0, "second"), (1, "third")] {
            script.write_block(block);
            script.request_snapshot(name);
            script.wait_for_snapshot_count(block as usize + 2);
        }
        script
    }

    fn hold_writes_to(&mut self, is_selected: impl Fn(u64) -> bool + 'static) {
        self.hold_messages(move |_, message| {
            matches!(message, Message::Request(Request::Owner { body: OwnerRequest::Write { write, .. }, .. })
                if is_selected(write.extent.first_block))
        });
    }

    /// The deleted second snapshot has saved block 0, and the first one's page is empty.
    fn start_before_merge() -> Self {
        let mut script = Self::start_with_snapshot();
        script.request_snapshot("second");
        script.wait_for_snapshot_count(2);
        script.write_block(0);
        script.request_snapshot("third");
        script.wait_for_snapshot_count(3);
        let area = script.get_area();
        script.hold_writes_to(move |block| area.find_page_index(block).is_some());
        script.request_snapshot_deletion("second");
        script.run_for(SECOND / 50);
        script
    }

    /// Lets the merge move its entries, and keeps the directory as it is.
    fn move_entries(&mut self) {
        let directory_block = self.get_area().get_directory_block();
        self.hold_writes_to(move |block| block == directory_block);
        self.run_for(SECOND / 50);
    }

    fn read_with_cache(&mut self, cache: &SharedMapCache, node: NodeIndex) -> QueryOutcome {
        let query = Query::Read(self.get_snapshot(0), FIRST_BLOCKS);
        let cache = Some(cache.clone());
        let reader =
            SnapshotReader::with_cache(&mut self.simulation, (0, 5), query, Some(node), cache);
        reader.wait_for_outcome(&mut self.simulation).unwrap()
    }

    /// Returns the number of data blocks in each request of the read.
    fn count_read_blocks(&mut self, cache: &SharedMapCache, node: NodeIndex) -> Vec<usize> {
        let counts = Rc::new(RefCell::new(BTreeMap::new()));
        let recorded_counts = counts.clone();
        self.hold_messages(move |_, message| {
            if let Message::Request(Request::Admin { id, body }) = message
                && let AdminRequest::ReadIntact { extents, .. } = body
            {
                recorded_counts.borrow_mut().insert(*id, iterate_blocks(extents).count());
            }
            false
        });
        self.read_with_cache(cache, node).unwrap();
        counts.take().into_values().collect()
    }
}

#[test]
fn cached_read_of_the_oldest_snapshot_transfers_only_its_data_from_any_replica() {
    let (mut script, cache) = (Script::start_with_three_snapshots(), SharedMapCache::default());
    assert!(script.count_read_blocks(&cache, A).len() > 1);
    for node in [A, B, C] {
        assert_eq!(script.count_read_blocks(&cache, node), [4]);
    }
}

#[test]
fn cached_read_after_a_first_overwrite_reloads_only_the_newest_page() {
    let (mut script, cache) = (Script::start_with_three_snapshots(), SharedMapCache::default());
    script.read_with_cache(&cache, A).unwrap();
    script.write_block(2);
    assert_eq!(script.count_read_blocks(&cache, A), [4, 3, 2]);
    assert_eq!(script.count_read_blocks(&cache, A), [4]);
}

#[test]
fn cached_read_follows_a_new_snapshot_and_the_deletion_of_its_own() {
    let (mut script, cache) = (Script::start_with_snapshot(), SharedMapCache::default());
    script.read_with_cache(&cache, A).unwrap();
    script.request_snapshot("second");
    script.wait_for_snapshot_count(2);
    script.write_block(0);
    script.read_with_cache(&cache, A).unwrap();

    let query = Query::Read(script.get_snapshot(0), FIRST_BLOCKS);
    script.request_snapshot_deletion("first");
    script.wait_for_snapshot_count(1);
    let reader =
        SnapshotReader::with_cache(&mut script.simulation, (0, 5), query, Some(A), Some(cache));
    assert!(reader.wait_for_outcome(&mut script.simulation).unwrap().is_err());
}

#[test]
fn cached_reads_are_right_at_every_step_of_a_merge() {
    for step_count in (0..300).step_by(10) {
        let (mut script, cache) = (Script::start_with_three_snapshots(), SharedMapCache::default());
        script.read_with_cache(&cache, A).unwrap();
        script.request_snapshot_deletion("second");
        script.run_steps(step_count);
        for node in [A, B, C] {
            script.read_with_cache(&cache, node).unwrap();
        }
        script.wait_for_snapshot_count(2);
        script.write_block(2);
        script.read_with_cache(&cache, B).unwrap();
    }
}

/// The merge frees a block that the first snapshot needs, since that snapshot's page is lost. The
/// directory does not change until the merge ends.
#[test]
fn cached_address_is_not_read_after_a_merge_has_freed_its_block() {
    let (mut script, cache) = (Script::start_with_three_snapshots(), SharedMapCache::default());
    script.release_writer();
    script.request_snapshot_deletion("second");
    let area = script.get_area();
    script.hold_writes_to(move |block| area.find_page_index(block).is_some());
    script.attach_writer();
    script.run_for(SECOND / 10);
    script.read_with_cache(&cache, A).unwrap();
    script.abandon_writer();
    script.cut_power(&[A, B, C]);
    script.release_messages();

    let page = area.get_map_block(0, 0);
    script.corrupt_idle_copies(&[(A, page), (B, page), (C, page)], Corruption::DataBit);
    script.hold_writes_to(move |block| block == area.get_directory_block());
    script.attach_writer();
    for _ in 0..100 {
        script.run_for(SECOND / 10);
        _ = script.read_with_cache(&cache, A);
    }
    assert!(script.read_with_cache(&cache, A).is_err());
}

#[test]
fn cached_read_finds_an_entry_that_a_merge_has_moved_to_an_empty_page() {
    let (mut script, cache) = (Script::start_before_merge(), SharedMapCache::default());
    script.read_with_cache(&cache, A).unwrap();
    script.move_entries();
    script.read_with_cache(&cache, A).unwrap();
}

#[test]
fn scan_finds_an_entry_that_a_merge_moves_between_any_two_of_its_requests() {
    for reply_count in 0..4 {
        let mut script = Script::start_before_merge();
        let query = Query::FindChanges(script.get_snapshot(0), script.get_snapshot(1));
        let mut reader = script.start_query(query, Some(A));
        for _ in 0..reply_count {
            assert!(reader.poll_query(&mut script.simulation).unwrap().is_none());
            script.run_for(SECOND / 200);
        }
        script.move_entries();
        reader.wait_for_outcome(&mut script.simulation).unwrap().unwrap();
    }
}

#[test]
fn first_overwrite_reads_only_its_block_once_the_owner_has_the_map_page() {
    let mut script = Script::start_with_snapshot();
    script.write_block(0);
    let count_reads = |script: &Script| [A, B, C].map(|it| script.get_statistics(it).read_count);
    let previous_count: u64 = count_reads(&script).iter().sum();
    let id = script.submit_write(1);
    assert!(script.wait_for_acknowledgement(id));
    assert_eq!(count_reads(&script).iter().sum::<u64>(), previous_count + 1);
}
