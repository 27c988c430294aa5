//! The planner on nodes that are short of space.

use std::time::Duration;

use mirrorvol_api::VolumeState;
use mirrorvol_core::store::space::ReplicaUsage;

use crate::{
    assessment::Assessment,
    fixture::{CAPACITY_BYTES, Fleet},
    placement::{PlacementError, Placer},
    planner::Planner,
    settings::Policy,
};

const PERCENT_BYTES: u64 = CAPACITY_BYTES / 100;
const SECOND: Duration = Duration::from_secs(1);
const SPARE_NODE: &str = "node-0-1";

/// Returns three nodes with all volumes, which use `used_percent` of a node each, and a spare node.
fn build_fleet(volume_count: usize, used_percent: u64) -> (Fleet, Planner) {
    let mut fleet = Fleet::new(3, 1);
    fleet.create_volumes(volume_count);
    let usages = fleet.view.volumes.values().map(|stored| ReplicaUsage {
        volume: stored.record.volume.id,
        used_bytes: used_percent * PERCENT_BYTES,
        is_blank: false,
    });
    let usages: Vec<_> = usages.collect();
    fleet.view.nodes.values_mut().for_each(|node| node.space.replicas = usages.clone());
    fleet.add_node(0, 1);
    let policy = Policy { rebalance_delay: Duration::from_hours(99), ..Policy::default() };
    (fleet, Planner::new(policy, 1, Duration::ZERO))
}

impl Fleet {
    fn set_free_percent(&mut self, node: &str, percent: u64) {
        self.edit_node(node).space.free_bytes = percent * PERCENT_BYTES;
    }

    fn count_assignments(&self, node: &str) -> usize {
        let records = self.view.volumes.values().map(|stored| &stored.record);
        records.filter(|record| record.find_assignment(&node.parse().unwrap()).is_some()).count()
    }
}

#[test]
fn new_volumes_prefer_nodes_with_space_and_avoid_those_above_90_percent() {
    let mut fleet = Fleet::new(3, 2);
    fleet.set_free_percent("node-0-0", 15);
    fleet.create_volumes(4);
    assert_eq!(fleet.count_assignments("node-0-0"), 0);
    fleet.set_free_percent("node-0-1", 9);
    fleet.create_volumes(4);
    assert_eq!(fleet.count_assignments("node-0-0"), 4);
    fleet.set_free_percent("node-0-0", 9);
    assert_eq!(Placer::new(&fleet.view, 2.0, 0).place_volume(1), Err(PlacementError::NoSpace));
}

#[test]
fn running_copies_count_against_their_file_system() {
    for (is_shared, expected_count) in [(false, 4), (true, 2)] {
        let (mut fleet, mut planner) = build_fleet(6, 10);
        fleet.add_node(0, 2);
        for node in [SPARE_NODE, "node-0-2"] {
            fleet.set_free_percent(node, 35);
            if is_shared {
                fleet.edit_node(node).space.file_system_id = u64::MAX;
            }
        }
        fleet.edit_node("node-0-0").is_draining = true;
        for _ in 0..3 {
            fleet.run_planner(&mut planner, SECOND);
            let count = fleet.count_assignments(SPARE_NODE) + fleet.count_assignments("node-0-2");
            assert_eq!(count, expected_count, "is_shared={is_shared}");
        }
    }
}

#[test]
fn nearly_full_node_loses_one_replica_at_a_time_to_a_node_with_room() {
    let (mut fleet, mut planner) = build_fleet(6, 10);
    fleet.set_free_percent("node-0-0", 14);
    fleet.set_free_percent(SPARE_NODE, 29);
    assert_eq!(fleet.run_planner(&mut planner, SECOND), [""; 0]);
    fleet.set_free_percent(SPARE_NODE, 90);
    assert_eq!(
        fleet.run_planner(&mut planner, SECOND)[0],
        "assigned node-0-1: node-0-0 is nearly full"
    );
    assert_eq!(fleet.run_planner(&mut planner, SECOND), [""; 0]);
}

#[test]
fn reports_from_before_a_move_ended_cause_no_further_move() {
    // The first source is no longer short of space, and the second target has no more room.
    for (source_percent, target_percent) in [(14, 90), (1, 30)] {
        let (mut fleet, mut planner) = build_fleet(6, 10);
        fleet.set_free_percent("node-0-0", source_percent);
        fleet.set_free_percent(SPARE_NODE, target_percent);
        for _ in 0..6 {
            fleet.run_planner(&mut planner, SECOND);
            fleet.settle_volumes();
            fleet.finish_scrubs();
        }
        assert_eq!(fleet.count_assignments(SPARE_NODE), 1, "source_percent={source_percent}");
    }
}

#[test]
fn ejected_replica_that_its_node_has_not_reported_yet_stays_assigned() {
    let (mut fleet, mut planner) = build_fleet(1, 95);
    fleet.stop_node("node-0-0");
    fleet.settle_volumes();
    fleet.start_node("node-0-0");
    fleet.edit_node("node-0-0").space.replicas.clear();
    assert_eq!(fleet.run_planner(&mut planner, SECOND), [""; 0]);
}

#[test]
fn move_is_undone_when_its_target_loses_the_space() {
    let (mut fleet, mut planner) = build_fleet(1, 30);
    let assignments = fleet.get_record().membership.assignments.clone();
    fleet.set_free_percent("node-0-0", 14);
    fleet.run_planner(&mut planner, SECOND);
    assert_eq!(fleet.count_assignments(SPARE_NODE), 1);
    fleet.set_free_percent(SPARE_NODE, 39);
    let usage =
        ReplicaUsage { volume: fleet.get_record().volume.id, used_bytes: 0, is_blank: true };
    fleet.edit_node(SPARE_NODE).space.replicas.push(usage);
    (0..4).for_each(|_| drop(fleet.run_planner(&mut planner, SECOND)));
    assert_eq!(fleet.get_record().membership.assignments, assignments);
}

#[test]
fn blank_replica_without_space_stays_assigned_until_the_record_is_confirmed() {
    let (mut fleet, mut planner) = build_fleet(1, 30);
    fleet.set_free_percent("node-0-0", 14);
    fleet.run_planner(&mut planner, SECOND);
    fleet.set_free_percent(SPARE_NODE, 39);
    let usage =
        ReplicaUsage { volume: fleet.get_record().volume.id, used_bytes: 0, is_blank: true };
    fleet.edit_node(SPARE_NODE).space.replicas.push(usage);
    let terms = &mut fleet.view.continuity.terms;
    terms.last.raft_term += 1;
    terms.first = terms.last;
    let term = terms.last;
    (0..4).for_each(|_| drop(fleet.run_planner(&mut planner, SECOND)));
    assert_eq!(fleet.count_assignments(SPARE_NODE), 1);
    fleet.edit_record().membership.confirmed_term = term;
    (0..4).for_each(|_| drop(fleet.run_planner(&mut planner, SECOND)));
    assert_eq!(fleet.count_assignments(SPARE_NODE), 0);
}

#[test]
fn ejected_replica_on_a_full_node_is_replaced_within_seconds_and_kept_until_then() {
    let (mut fleet, mut planner) = build_fleet(1, 30);
    fleet.set_free_percent("node-0-0", 5);
    assert_eq!(Assessment::new(&fleet.view, fleet.get_record()).state, VolumeState::Degraded);
    fleet.stop_node("node-0-0");
    fleet.settle_volumes();
    fleet.start_node("node-0-0");
    assert_eq!(fleet.run_planner(&mut planner, SECOND), [""; 0]);
    fleet.run_planner(&mut planner, 10 * SECOND);
    assert_eq!(["node-0-0", SPARE_NODE].map(|node| fleet.count_assignments(node)), [1, 1]);
}
