//! A crash keeps a prefix of the log that includes every durable entry, and marks no damage.

use mirrorvol_core::store::{Store, StoreHealth};
use mirrorvol_storage::{Engine, SimulatedDisk};

use crate::model::{ModelState, TestStore, build_identity, build_small_config};

#[test]
fn crash_at_every_disk_operation_keeps_a_durable_prefix() {
    for seed in 0..24 {
        let mut store = TestStore::format(seed);
        for _ in 0..700 {
            store.run_random_step();
            store.recover_copy();
        }
        let statistics = store.engine.get_statistics();
        assert!(statistics.checkpoint_count >= 5, "{statistics:?}");
        assert!(statistics.committed_bytes > 2 * statistics.log_bytes, "{statistics:?}");
    }
}

/// Also covers a power loss after a kill, which exposes state that recovery read but did not sync.
#[test]
fn repeated_crashes_leave_complete_images() {
    for seed in 0..200 {
        let mut store = TestStore::format(seed);
        for _ in 0..25 {
            let step_count = [0, 3, 30, 150][store.random.usize(0..4)];
            store.run_random_steps(step_count);
            store = store.recover_copy();
        }
        store.verify_shutdown();
        assert_eq!(store.recover_copy().report.faults, []);
    }
}

#[test]
fn file_system_that_reports_no_holes_loses_nothing() {
    for seed in 0..40 {
        let mut store = TestStore::format(seed);
        for index in 1..=10 {
            store.run_random_steps(150);
            let mut disk = store.crash_copy();
            disk.faults.reports_no_holes = true;
            store = TestStore::recover(
                disk,
                store.config.clone(),
                seed + index,
                store.get_candidates(),
            );
        }
        store.verify_shutdown();
    }
}

#[test]
fn crash_at_every_disk_operation_of_a_shutdown_loses_nothing() {
    for seed in 0..60 {
        let mut store = TestStore::format(seed);
        store.run_random_steps(300);
        store.engine.begin_shutdown();
        store.drive();
        while !store.engine.is_shut_down() {
            let mut recovered = store.recover_copy();
            recovered.run_random_steps(60);
            recovered.recover_copy();
            assert!(store.disk.complete_random_operation());
            store.drive();
        }
    }
}

#[test]
fn crash_at_every_disk_operation_of_a_format_gives_an_empty_store() {
    for seed in 0..20 {
        for operation_count in 0.. {
            let mut disk = SimulatedDisk::new(seed);
            disk.faults.remaining_operation_count = Some(operation_count);
            let result = Engine::open(&mut disk, build_small_config(), &build_identity(), 1);
            disk.faults.remaining_operation_count = None;
            disk.cut_power();
            let mut store =
                TestStore::recover(disk, build_small_config(), seed, &[ModelState::new()]);
            assert_eq!(store.report.faults, []);
            store.run_random_steps(100);
            store.recover_copy();
            if let Ok((engine, _)) = result {
                assert_eq!(store.engine.get_disk_id(), engine.get_disk_id());
                break;
            }
        }
    }
}

#[test]
fn failed_write_or_sync_stops_the_store_and_loses_nothing() {
    for seed in 0..600 {
        let mut store = TestStore::format(seed);
        store.run_random_steps(seed as usize / 2);
        store.disk.faults.fail_next_sync = seed % 2 == 0;
        store.disk.faults.fail_next_write = seed % 2 == 1;
        while store.disk.faults != Default::default() {
            store.run_random_step();
        }
        store.drive();
        assert!(matches!(store.engine.get_health(), StoreHealth::Failed(_)));
        assert!(!store.engine.has_capacity());

        let durable_index = store.engine.get_durable_index();
        store.disk.complete_all_operations();
        store.drive();
        assert_eq!(
            (store.engine.get_durable_index(), store.disk.get_pending_count()),
            (durable_index, 0)
        );

        let mut restarted = store.recover_copy();
        restarted.run_checkpoint();
        restarted.recover_copy().verify_shutdown();
    }
}
