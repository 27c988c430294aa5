//! Expected failures: each test shows one of the README's known issues.

use mirrorvol_core::{counter::Epoch, id::SnapshotId, snapshot::Snapshot};

use crate::{assessment::Assessment, fixture::Fleet, planner::Planner, settings::Policy};

#[test]
#[should_panic(expected = "a damaged snapshot needs no attention")]
fn volume_with_a_damaged_snapshot_needs_attention() {
    let mut fleet = Fleet::with_one_volume(3, 1);
    let (id, name, epoch) = (SnapshotId(1), "monday".parse().unwrap(), Epoch(1));
    let list = &mut fleet.edit_record().snapshots;
    list.published.push(Snapshot { id, name, size_bytes: 4096, created_millis: 0, epoch });
    list.damaged.push(id);
    let assessment = Assessment::new(&fleet.view, fleet.get_record());
    assert!(assessment.needs_attention(&fleet.view), "a damaged snapshot needs no attention");
}

#[test]
#[should_panic(expected = "no scrub was requested in two intervals")]
fn periodic_scrub_follows_one_with_a_future_time() {
    let (mut fleet, interval) = (Fleet::with_one_volume(3, 1), Policy::default().scrub_interval);
    let future_millis = 100 * interval.as_millis() as u64;
    fleet.edit_record().scrub_request = future_millis;
    fleet.finish_scrubs();
    let mut planner = Planner::new(Policy::default(), 0, fleet.now);
    fleet.run_planner(&mut planner, 2 * interval);
    let request = fleet.get_record().scrub_request;
    assert_ne!(request, future_millis, "no scrub was requested in two intervals");
}
