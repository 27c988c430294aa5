//! Records that no request waits for share a later commit.

use std::time::Duration;

use mirrorvol_core::{counter::Sequence, id::VolumeId, replica::ReplicaRecord, store::Store};
use mirrorvol_storage::SimulatedDisk;

use crate::model::{TestStore, build_default_config};

const VOLUME: VolumeId = VolumeId(0);

/// Returns a store whose only write is durable and not yet acknowledged.
fn start_store() -> TestStore {
    let mut store = TestStore::open(SimulatedDisk::new(1), build_default_config(8 << 20), 1);
    store.create_replica(VOLUME, 16);
    store.write_blocks(VOLUME, 0..1);
    store.run_checkpoint();
    store
}

fn append_advance(store: &mut TestStore, acked_sequence: Sequence) {
    let base_limit = Some(acked_sequence);
    store.append_record(VOLUME, ReplicaRecord::Advance { acked_sequence, base_limit });
    store.drive();
}

/// Returns how long the appended records take to become durable on a disk without latency.
fn measure_deferral(store: &mut TestStore) -> Duration {
    let start_time = store.now;
    store.complete_operations();
    while store.engine.get_durable_index() < store.engine.get_appended_index() {
        store.now = store.engine.get_deadline().expect("a deferred record has a deadline");
        store.complete_operations();
    }
    store.now - start_time
}

#[test]
fn only_an_advance_without_a_new_acknowledgement_waits_for_a_second() {
    let mut store = start_store();
    for expected_millis in [10, 1000] {
        append_advance(&mut store, Sequence(1));
        assert_eq!(measure_deferral(&mut store), Duration::from_millis(expected_millis));
    }
}

#[test]
fn request_shortens_the_deferral_of_an_earlier_advance() {
    let mut store = start_store();
    append_advance(&mut store, Sequence::ZERO);
    store.engine.request_commit();
    assert_eq!(measure_deferral(&mut store), Duration::from_millis(10));
}

#[test]
fn deferred_advance_shares_the_commit_of_the_next_write() {
    let mut store = start_store();
    let expected_count = store.engine.get_statistics().commit_count + 1;
    append_advance(&mut store, Sequence::ZERO);
    store.now += Duration::from_millis(400);
    store.complete_operations();
    store.write_blocks(VOLUME, 1..2);
    assert_eq!(measure_deferral(&mut store), Duration::ZERO);
    assert_eq!(store.engine.get_statistics().commit_count, expected_count);
}
