//! Reads that start from a `MapCache`, after each kind of change to the maps. The oracle checks the data.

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
    let is_write_to = move |message: &Message, is_selected: &dyn Fn(u64) -> bool| {
        matches!(message, Message::Request(Request::Owner { body: OwnerRequest::Write { write, .. }, .. })
            if is_selected(write.extent.first_block))
    };
    script.hold_messages(move |_, it| is_write_to(it, &|it| area.find_page_index(it).is_some()));
    script.attach_writer();
    script.run_for(SECOND / 10);
    script.read_with_cache(&cache, A).unwrap();
    script.abandon_writer();
    script.cut_power(&[A, B, C]);
    script.release_messages();

    let page = area.get_map_block(0, 0);
    script.corrupt_idle_copies(&[(A, page), (B, page), (C, page)], Corruption::DataBit);
    script.hold_messages(move |_, it| is_write_to(it, &|it| it == area.get_directory_block()));
    script.attach_writer();
    for _ in 0..100 {
        script.run_for(SECOND / 10);
        _ = script.read_with_cache(&cache, A);
    }
    assert!(script.read_with_cache(&cache, A).is_err());
}
