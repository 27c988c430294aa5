use std::sync::Arc;

use mirrorvol_api::VolumeQuery;
use mirrorvol_core::{
    counter::Epoch,
    id::SnapshotId,
    lineage::WriteQuorum,
    record::{self, Branch, StoredRecord},
    snapshot::Snapshot,
    store::space::ReplicaUsage,
};

use super::*;
use crate::{
    fixture::Fleet,
    rebalance::count_planned_moves,
    resync_meter::ResyncRates,
    status::list_volumes,
    summary::{list_nodes, summarize_cluster},
};

#[path = "planner_tests/unreachable_nodes.rs"]
mod unreachable_nodes;

const SECOND: Duration = Duration::from_secs(1);
const MINUTE: Duration = Duration::from_secs(60);
const HOUR: Duration = Duration::from_secs(3600);

struct Scenario {
    fleet: Fleet,
    planner: Planner,
    /// The first volume's original nodes.
    nodes: Vec<String>,
}

impl Scenario {
    fn new(rack_count: usize, nodes_per_rack: usize, volume_count: usize) -> Self {
        let mut fleet = Fleet::new(rack_count, nodes_per_rack);
        fleet.create_volumes(volume_count);
        let planner = Planner::new(Policy::default(), 1, fleet.now);
        let mut scenario = Self { fleet, planner, nodes: Vec::new() };
        scenario.nodes = scenario.list_assigned();
        assert_eq!(scenario.advance_time(Duration::ZERO), 0);
        scenario
    }

    /// Returns the number of changes.
    fn advance_time(&mut self, elapsed: Duration) -> usize {
        self.fleet.run_planner(&mut self.planner, elapsed).len()
    }

    fn stop_nodes(&mut self, nodes: &[impl AsRef<str>]) {
        nodes.iter().for_each(|node| self.fleet.stop_node(node.as_ref()));
        self.fleet.settle_volumes();
        assert_eq!(self.advance_time(SECOND), 0);
    }

    fn stop_first_node(&mut self) {
        self.stop_nodes(&[self.nodes[0].clone()]);
    }

    /// Alternates between owners and planner until neither has work. Returns the number of changes.
    fn converge_fleet(&mut self) -> usize {
        let mut total_count = 0;
        for _ in 0..1000 {
            self.fleet.settle_volumes();
            self.fleet.finish_scrubs();
            match self.advance_time(SECOND) {
                0 => return total_count,
                change_count => total_count += change_count,
            }
        }
        panic!("the planner did not converge");
    }

    fn list_assigned(&self) -> Vec<String> {
        self.fleet
            .get_record()
            .membership
            .assignments
            .iter()
            .map(|entry| entry.node.to_string())
            .collect()
    }

    fn assert_three_racks_in_sync(&self) {
        let view = &self.fleet.view;
        for StoredRecord { record, .. } in view.volumes.values().map(Arc::as_ref) {
            assert_eq!(Assessment::new(view, record).replica_states, [ReplicaState::InSync; 3]);
            let racks =
                record.membership.assignments.iter().map(|entry| &view.nodes[&entry.node].rack);
            assert_eq!(racks.collect::<HashSet<_>>().len(), 3, "{record:?}");
        }
    }
}

#[test]
fn single_node_is_replaced_after_30_minutes() {
    let mut scenario = Scenario::new(3, 3, 1);
    scenario.stop_first_node();
    assert_eq!(scenario.advance_time(29 * MINUTE), 0);
    assert_eq!(scenario.advance_time(MINUTE), 1);
    assert_eq!(scenario.list_assigned().len(), 4);
    scenario.converge_fleet();
    scenario.assert_three_racks_in_sync();
}

#[test]
fn old_replica_is_kept_if_it_returns_first() {
    let mut scenario = Scenario::new(3, 3, 1);
    scenario.stop_first_node();
    assert_eq!(scenario.advance_time(30 * MINUTE), 1);
    scenario.fleet.start_node(&scenario.nodes[0]);
    scenario.converge_fleet();
    assert_eq!(scenario.list_assigned(), scenario.nodes);
}

#[test]
fn surplus_replica_stays_assigned_until_a_scrub_has_read_the_members() {
    let mut scenario = Scenario::new(3, 3, 1);
    scenario.stop_first_node();
    scenario.advance_time(30 * MINUTE);
    scenario.fleet.settle_volumes();
    for (replica_count, expected_assignment_count) in [(1, 4), (3, 3)] {
        scenario.advance_time(SECOND);
        assert!(is_scrub_pending(scenario.fleet.get_record()));
        assert_eq!(scenario.advance_time(HOUR), 0);
        scenario.fleet.finish_scrubs();
        scenario.fleet.edit_record().status.last_scrub.replica_count = replica_count;
        scenario.advance_time(SECOND);
        assert_eq!(scenario.list_assigned().len(), expected_assignment_count);
    }
}

#[test]
fn surplus_replica_stays_assigned_until_the_record_is_confirmed() {
    let mut scenario = Scenario::new(3, 3, 1);
    scenario.stop_first_node();
    scenario.advance_time(30 * MINUTE);
    scenario.fleet.settle_volumes();
    scenario.advance_time(SECOND);
    scenario.fleet.finish_scrubs();
    let terms = &mut scenario.fleet.view.continuity.terms;
    terms.last.raft_term += 1;
    terms.first = terms.last;
    let term = terms.last;
    scenario.advance_time(SECOND);
    assert_eq!(scenario.list_assigned().len(), 4);
    scenario.fleet.edit_record().membership.confirmed_term = term;
    scenario.advance_time(SECOND);
    assert_eq!(scenario.list_assigned().len(), 3);
}

#[test]
fn rack_is_awaited_for_12_hours() {
    let mut scenario = Scenario::new(4, 2, 16);
    scenario.stop_nodes(&["node-0-0", "node-0-1"]);
    assert_eq!(scenario.advance_time(12 * HOUR - SECOND), 0);
    assert_eq!(scenario.advance_time(SECOND), 12);
    scenario.converge_fleet();
    scenario.assert_three_racks_in_sync();
}

#[test]
fn last_nodes_of_a_returning_rack_get_the_node_delay() {
    let mut scenario = Scenario::new(4, 2, 16);
    scenario.stop_nodes(&["node-0-0", "node-0-1"]);
    assert_eq!(scenario.advance_time(3 * HOUR), 0);
    scenario.fleet.start_node("node-0-0");
    assert_eq!(scenario.converge_fleet(), 0);
    assert_eq!(scenario.advance_time(29 * MINUTE), 0);
    assert_eq!(scenario.advance_time(MINUTE), 6);
}

#[test]
fn volume_below_min_write_replicas_gets_one_replica_at_once() {
    let mut scenario = Scenario::new(5, 1, 1);
    let stopped = scenario.nodes[..2].to_vec();
    stopped.iter().for_each(|node| scenario.fleet.edit_node(node).is_in_maintenance = true);
    scenario.stop_nodes(&stopped);
    assert_eq!(scenario.advance_time(URGENT_DELAY), 1);
    assert_eq!(scenario.converge_fleet(), 0);
    let state = Assessment::new(&scenario.fleet.view, scenario.fleet.get_record()).state;
    assert_eq!(state, VolumeState::Degraded);
}

#[test]
fn replicas_that_share_a_rack_are_reported_until_a_third_rack_has_a_node() {
    let mut scenario = Scenario::new(3, 1, 1);
    scenario.fleet.add_node(1, 1);
    scenario.stop_nodes(&["node-1-0", "node-2-0"]);
    assert_eq!(scenario.advance_time(URGENT_DELAY), 1);
    scenario.converge_fleet();
    scenario.fleet.start_node("node-1-0");
    scenario.fleet.edit_node("node-2-0").is_removed = true;
    scenario.converge_fleet();
    assert_eq!(scenario.list_assigned(), ["node-0-0", "node-1-0", "node-1-1"]);

    let query = VolumeQuery { needs_attention: true, ..VolumeQuery::default() };
    let status = list_volumes(&scenario.fleet.view, &query).0.remove(0);
    assert_eq!(status.state, VolumeState::Healthy);
    assert_eq!(status.reason.unwrap(), "its replicas in sync are in fewer than 3 racks");
    let warnings = summarize_cluster(&scenario.fleet.view, ResyncRates::default()).warnings;
    assert_eq!(warnings[0], "Healthy volumes with two replicas in one rack: volume-0.");

    scenario.fleet.add_node(3, 0);
    scenario.converge_fleet();
    scenario.assert_three_racks_in_sync();
    assert!(list_volumes(&scenario.fleet.view, &query).0.is_empty());
}

#[test]
fn starting_cluster_causes_no_repairs() {
    let mut scenario = Scenario::new(5, 1, 1);
    scenario.planner = Planner::new(Policy::default(), 1, scenario.fleet.now + SECOND);
    let stopped = scenario.nodes[..2].to_vec();
    scenario.stop_nodes(&stopped);
    assert_eq!(scenario.advance_time(MINUTE), 0);
    assert_eq!(scenario.advance_time(MINUTE), 1);
}

#[test]
fn unavailable_volume_keeps_its_assignments() {
    let mut scenario = Scenario::new(6, 1, 1);
    scenario.stop_nodes(&scenario.nodes.clone());
    assert_eq!(scenario.advance_time(24 * HOUR), 0);
}

#[test]
fn maintenance_holds_off_replacement() {
    let mut scenario = Scenario::new(3, 3, 1);
    scenario.fleet.edit_node(&scenario.nodes[0]).is_in_maintenance = true;
    scenario.stop_first_node();
    assert_eq!(scenario.advance_time(24 * HOUR), 0);
}

#[test]
fn node_in_maintenance_takes_only_a_replica_that_writes_need() {
    let mut scenario = Scenario::new(3, 1, 1);
    let replaced_node = scenario.nodes[1].clone();
    scenario.fleet.edit_node(&replaced_node).is_removed = true;
    scenario.converge_fleet();
    let node = scenario.fleet.edit_node(&replaced_node);
    (node.is_removed, node.is_in_maintenance) = (false, true);
    assert_eq!(scenario.advance_time(HOUR), 0);

    scenario.stop_first_node();
    assert_eq!(scenario.advance_time(MINUTE), 1, "the volume stays below min_write_replicas");
    assert!(scenario.fleet.get_record().find_assignment(&replaced_node.parse().unwrap()).is_some());
}

#[test]
fn removed_node_is_replaced_at_once() {
    let mut scenario = Scenario::new(3, 2, 1);
    scenario.stop_first_node();
    scenario.fleet.edit_node(&scenario.nodes[0]).is_removed = true;
    assert_eq!(scenario.converge_fleet(), 2);
    scenario.assert_three_racks_in_sync();
}

#[test]
fn removed_nodes_are_replaced_before_the_first_generation() {
    let mut scenario = Scenario::new(3, 2, 1);
    let record = scenario.fleet.edit_record();
    *record = VolumeRecord::new(record.name.clone(), record.volume, 2, []);
    assert_eq!(scenario.advance_time(Duration::ZERO), 3);
}

#[test]
fn quarantined_replica_is_replaced_but_stays_assigned() {
    let mut scenario = Scenario::new(3, 2, 1);
    let branch = Branch::from_summary(scenario.nodes[0].parse().unwrap(), &Default::default());
    scenario.fleet.edit_record().membership.quarantined.push(branch);
    assert_eq!(scenario.converge_fleet(), 0);
    assert_eq!(scenario.advance_time(30 * MINUTE), 1);
    scenario.converge_fleet();
    let assessment = Assessment::new(&scenario.fleet.view, scenario.fleet.get_record());
    assert_eq!(assessment.state, VolumeState::Healthy);
    assert_eq!(assessment.replica_states[0], ReplicaState::Quarantined);
}

#[test]
fn drain_empties_the_node() {
    let mut scenario = Scenario::new(3, 3, 30);
    scenario.fleet.edit_node("node-0-0").is_draining = true;
    scenario.converge_fleet();
    scenario.assert_three_racks_in_sync();
    assert_eq!(list_nodes(&scenario.fleet.view, 1.0, Duration::ZERO)[0].replica_count, 0);
}

#[test]
fn drain_without_a_target_changes_nothing_and_says_why() {
    let mut scenario = Scenario::new(3, 1, 1);
    scenario.fleet.edit_node("node-0-0").is_draining = true;
    assert_eq!(scenario.converge_fleet(), 0);
    let reason = list_nodes(&scenario.fleet.view, 1.0, Duration::ZERO)
        .remove(0)
        .drain_blocked_reason
        .unwrap();
    assert!(reason.starts_with("volume volume-0 has no other node"), "{reason}");
}

#[test]
fn added_nodes_are_filled_with_few_moves_at_a_time() {
    let mut scenario = Scenario::new(5, 5, 200);
    (0..5).for_each(|index| scenario.fleet.add_node(5, index));
    assert_eq!(scenario.advance_time(SECOND), 0);
    // Each move is an assignment and a retirement, and later a scrub and an unassignment.
    assert_eq!(scenario.advance_time(MINUTE), 2 * 3);
    assert_eq!(scenario.advance_time(MINUTE), 0);
    let move_count = (scenario.converge_fleet() + 2 * 3) / 4;
    assert!(move_count <= 100, "move_count={move_count}");
    assert!(scenario.fleet.get_largest_deviation() < 0.1);
    scenario.assert_three_racks_in_sync();
}

fn report_usage(fleet: &mut Fleet, used_bytes: u64) {
    let volumes = fleet.view.volumes.values().map(|stored| stored.record.volume.id);
    let mut usages =
        Vec::from_iter(volumes.map(|volume| ReplicaUsage { volume, used_bytes, is_blank: false }));
    usages.sort_by_key(|usage| usage.volume);
    fleet.view.nodes.values_mut().for_each(|node| node.space.replicas = usages.clone());
}

#[test]
fn only_nearly_empty_replicas_share_a_slot_and_a_node() {
    for (used_bytes, expected_count) in [(16 << 20, 16), (17 << 20, 1)] {
        let mut scenario = Scenario::new(3, 3, 120);
        scenario.fleet.add_node(3, 0);
        report_usage(&mut scenario.fleet, used_bytes);
        scenario.advance_time(SECOND);
        assert_eq!(count_planned_moves(&scenario.fleet.view, 2.0), 36);
        assert_eq!(scenario.advance_time(MINUTE), 2 * expected_count);
        assert_eq!(scenario.advance_time(SECOND), 0);
        assert_eq!(count_planned_moves(&scenario.fleet.view, 2.0), 36 - expected_count);
        assert_eq!((scenario.converge_fleet() + 2 * expected_count) / 4, 36);
        assert_eq!(count_planned_moves(&scenario.fleet.view, 2.0), 0);
        scenario.assert_three_racks_in_sync();
    }
}

#[test]
fn repair_of_a_nearly_empty_replica_pauses_rebalancing() {
    let mut scenario = Scenario::new(3, 3, 120);
    scenario.fleet.add_node(3, 0);
    report_usage(&mut scenario.fleet, 0);
    scenario.advance_time(SECOND);
    scenario.fleet.edit_record().membership.head.as_mut().unwrap().members.pop();
    scenario.fleet.edit_record().status.report.replicas[2].state = record::ReplicaState::Behind;
    assert_eq!(scenario.advance_time(MINUTE), 0);
}

/// Each of three racks holds a third of the replicas, so the largest rack is below the cluster's mean.
#[test]
fn rebalancing_fills_a_rack_that_has_grown() {
    let mut scenario = Scenario::new(3, 1, 40);
    (1..4).for_each(|index| scenario.fleet.add_node(0, index));
    scenario.advance_time(SECOND);
    scenario.advance_time(MINUTE);
    scenario.converge_fleet();
    for index in 0..4 {
        let node = format!("node-0-{index}").parse().unwrap();
        let volumes = scenario.fleet.view.volumes.values();
        let replica_count = volumes.filter(|it| it.record.find_assignment(&node).is_some()).count();
        assert_eq!(replica_count, 10, "{node}");
    }
}

#[test]
fn periodic_scrubs_run_one_at_a_time_in_a_small_cluster() {
    let mut scenario = Scenario::new(3, 2, 4);
    assert_eq!(scenario.advance_time(Policy::default().scrub_interval + SECOND), 1);
    assert_eq!(scenario.advance_time(HOUR), 0);
    let record = scenario.fleet.edit_record();
    record.status.last_scrub.request = record.specification.scrub_request;
    assert_eq!(scenario.advance_time(SECOND), 1);
}

#[test]
fn replica_that_stays_slow_is_replaced_unless_many_nodes_are_slow() {
    for (slow_count, expected_change_count) in [(1, 1), (2, 0)] {
        let mut scenario = Scenario::new(3, 2, 1);
        scenario.fleet.attach_gateway();
        for report in &mut scenario.fleet.edit_record().status.report.replicas[..slow_count] {
            report.state = record::ReplicaState::Behind;
            report.slowness =
                Some(record::Slowness { latency_micros: 60_000, peer_latency_micros: 500 });
        }
        assert!((0..30).all(|_| scenario.advance_time(MINUTE) == 0));
        assert_eq!(scenario.advance_time(MINUTE), expected_change_count);
    }
}

/// Reports the first replica of each volume as resyncing with `finished_bytes`, or else as offline.
fn report_resyncs(scenario: &mut Scenario, finished_bytes: &[Option<u64>]) {
    for (stored, finished_bytes) in scenario.fleet.view.volumes.values_mut().zip(finished_bytes) {
        let reports = &mut Arc::make_mut(stored).record.status.report.replicas;
        let report = reports.iter_mut().find(|it| it.node.as_str() == scenario.nodes[0]).unwrap();
        report.state = finished_bytes
            .map_or(record::ReplicaState::Offline, |_| record::ReplicaState::Resyncing);
        report.progress = finished_bytes.map(|finished_bytes| record::ResyncProgress {
            total_bytes: 1 << 30,
            finished_bytes,
            copied_bytes: finished_bytes,
        });
    }
}

#[test]
fn replica_whose_resyncs_keep_failing_is_replaced() {
    for attempt in [[Some(0), Some(4096), None], [Some(0); 3]] {
        let mut scenario = Scenario::new(3, 2, 1);
        scenario.fleet.attach_gateway();
        let mut reasons = Vec::new();
        for (minute, finished_bytes) in (0..34).zip(attempt.into_iter().cycle()) {
            report_resyncs(&mut scenario, &[finished_bytes]);
            reasons.extend(scenario.fleet.run_planner(&mut scenario.planner, MINUTE));
            assert!(minute > 30 || reasons.is_empty(), "{reasons:?} in minute {minute}");
        }
        let [reason] = &reasons[..] else { panic!("reasons={reasons:?}, attempt={attempt:?}") };
        assert!(reason.ends_with("a replica whose resyncs make no progress"), "{reason}");
    }
}

#[test]
fn slow_resync_and_the_one_queued_behind_it_are_not_replaced() {
    let mut scenario = Scenario::new(3, 1, 2);
    scenario.fleet.add_node(3, 0);
    scenario.fleet.attach_gateway();
    let owner = scenario.fleet.get_record().membership.owner.clone();
    for stored in scenario.fleet.view.volumes.values_mut() {
        Arc::make_mut(stored).record.membership.owner = owner.clone();
    }
    for minute in 0..120 {
        report_resyncs(&mut scenario, &[Some(minute * 4096), Some(0)]);
        assert_eq!(scenario.advance_time(MINUTE), 0, "minute={minute}");
    }
    assert_eq!(scenario.advance_time(HOUR), 2);
}

#[test]
fn majority_ends_when_a_node_moves_into_the_rack_of_another_replica() {
    let mut fleet = Fleet::with_one_volume(3, 1);
    fleet.edit_record().specification.write_quorum = WriteQuorum::Majority;
    fleet.edit_node("node-1-0").rack = "rack-0".parse().unwrap();
    let mut planner = Planner::new(Policy::default(), 0, fleet.now);
    fleet.run_planner(&mut planner, Duration::ZERO);
    let quorum = fleet.get_record().select_quorum(3);
    assert_eq!(quorum, WriteQuorum::All, "majority is selected in two racks");
}

fn add_damaged_snapshot(record: &mut VolumeRecord) {
    let (id, name, epoch) = (SnapshotId(1), "monday".parse().unwrap(), Epoch(1));
    record.snapshots.published.push(Snapshot {
        id,
        name,
        size_bytes: 4096,
        created_millis: 0,
        epoch,
        origin_id: None,
        group_id: None,
    });
    record.snapshots.damaged.push(id);
}

fn find_drain_reason(scenario: &Scenario) -> String {
    let nodes = list_nodes(&scenario.fleet.view, 1.0, Duration::ZERO).into_iter();
    nodes.filter_map(|node| node.drain_blocked_reason).collect()
}

#[test]
fn replica_that_may_hold_a_damaged_snapshot_is_kept_until_the_snapshot_is_deleted() {
    let mut scenario = Scenario::new(3, 2, 1);
    let holder = scenario.nodes[0].clone();
    add_damaged_snapshot(scenario.fleet.edit_record());
    scenario.stop_first_node();
    scenario.advance_time(HOUR);
    scenario.converge_fleet();
    let assigned = scenario.list_assigned();
    assert!(assigned.len() == 4 && assigned.contains(&holder), "{assigned:?}");
    let view = &scenario.fleet.view;
    assert!(Assessment::new(view, scenario.fleet.get_record()).needs_attention(view));

    scenario.fleet.edit_node(&holder).is_draining = true;
    assert!(find_drain_reason(&scenario).contains("damaged or incomplete snapshot"));
    scenario.fleet.edit_record().snapshots = Default::default();
    scenario.converge_fleet();
    assert!(!scenario.list_assigned().contains(&holder));
}

#[test]
fn drain_names_the_stopped_node_that_it_waits_for() {
    let mut scenario = Scenario::new(3, 2, 1);
    let drained = scenario.nodes.iter().find(|node| node.starts_with("node-0")).unwrap().clone();
    scenario.stop_nodes(&["node-1-0", "node-1-1"]);
    scenario.fleet.edit_node(&drained).is_draining = true;
    scenario.converge_fleet();
    let reason = find_drain_reason(&scenario);
    assert!(reason.contains("waits for node-1-"), "{reason}");
}

#[track_caller]
fn assert_periodic_scrub(scenario: &mut Scenario) {
    let previous_request = scenario.fleet.get_record().specification.scrub_request;
    scenario.advance_time(Policy::default().scrub_interval + HOUR);
    assert!(
        scenario.fleet.get_record().specification.scrub_request > previous_request,
        "no scrub was requested"
    );
    scenario.fleet.finish_scrubs();
    assert_eq!(scenario.advance_time(HOUR), 0);
}

#[test]
fn periodic_scrub_follows_one_with_a_future_time() {
    let mut scenario = Scenario::new(3, 1, 1);
    let interval_millis = Policy::default().scrub_interval.as_millis() as u64;
    scenario.fleet.edit_record().specification.scrub_request = 100 * interval_millis;
    scenario.fleet.finish_scrubs();
    assert_periodic_scrub(&mut scenario);
    assert_periodic_scrub(&mut scenario);
}

#[test]
fn periodic_scrubs_continue_beside_a_quarantined_replica() {
    let mut scenario = Scenario::new(3, 1, 1);
    scenario.fleet.add_node(3, 0);
    let (record, node) = (scenario.fleet.edit_record(), "node-3-0".parse::<Name>().unwrap());
    record.membership.assignments.push(record::Assignment::new(node.clone()));
    record.membership.quarantined.push(Branch::from_summary(node, &Default::default()));
    scenario.converge_fleet();
    assert_periodic_scrub(&mut scenario);
}

#[test]
fn periodic_scrubs_continue_beside_a_move_that_cannot_finish() {
    let mut scenario = Scenario::new(4, 1, 1);
    add_damaged_snapshot(scenario.fleet.edit_record());
    scenario.fleet.edit_node(&scenario.nodes[0]).is_draining = true;
    scenario.converge_fleet();
    assert!(
        scenario.fleet.get_record().membership.assignments.iter().any(|entry| entry.is_retiring)
    );
    assert_periodic_scrub(&mut scenario);
}

/// Does what the controller's attempt does to a detached volume whose `node` does not answer.
fn report_unanswered_node(scenario: &mut Scenario, node: &str) {
    let record = scenario.fleet.edit_record();
    let mut report = record.status.report.replicas[0].clone();
    (report.node, report.state) = (node.parse().unwrap(), record::ReplicaState::Offline);
    report.incarnation = None;
    record.status.report.replicas.retain(|other| other.node != report.node);
    record.status.report.replicas.push(report);
    record.membership.epoch += 1;
}

#[test]
fn detached_replica_on_a_registered_node_is_replaced_only_if_an_owner_cannot_reach_it() {
    let mut scenario = Scenario::new(3, 2, 1);
    let (node, delay) = (scenario.nodes[0].clone(), Policy::default().node_replacement_delay);
    scenario.stop_first_node();
    report_unanswered_node(&mut scenario, &node);
    scenario.fleet.start_node(&node);
    scenario.advance_time(SECOND);
    assert_eq!(scenario.advance_time(2 * delay), 0, "the report is about the former process");

    report_unanswered_node(&mut scenario, &node);
    assert_eq!(scenario.advance_time(SECOND), 0);
    let status = &list_volumes(&scenario.fleet.view, &VolumeQuery::default()).0[0];
    assert!(status.replicas[0].reason.as_ref().unwrap().contains("did not answer"), "{status:?}");
    let report = std::mem::take(&mut scenario.fleet.edit_record().status.report);
    assert_eq!(scenario.advance_time(delay / 2), 0);
    scenario.fleet.edit_record().status.report = report;
    assert_eq!(scenario.advance_time(delay / 2), 1, "the unreachable replica is not replaced");
    assert_eq!(scenario.list_assigned().len(), 4);
}

#[test]
fn record_has_the_racks_while_a_replica_is_retiring() {
    let mut scenario = Scenario::new(3, 2, 1);
    scenario.fleet.edit_node(&scenario.nodes[0]).is_draining = true;
    scenario.advance_time(SECOND);
    let count_racks = |record: &VolumeRecord| {
        (
            record.membership.assignments.len(),
            record.count_racks(record.membership.assignments.iter().map(|it| &it.node)),
        )
    };
    assert_eq!(count_racks(scenario.fleet.get_record()), (4, 3));
    scenario.converge_fleet();
    assert!(scenario.fleet.get_record().membership.racks.is_empty());
}

#[test]
fn unavailable_volume_gets_no_replica_while_a_takeover_waits_for_its_registered_nodes() {
    let mut scenario = Scenario::new(3, 2, 1);
    let nodes = scenario.nodes.clone();
    scenario.fleet.edit_record().membership.acked_position.is_clean_release = false;
    scenario.fleet.edit_record().status.report.replicas.truncate(1);
    scenario.advance_time(SECOND);
    nodes[1..].iter().for_each(|node| report_unanswered_node(&mut scenario, node));
    let availability = record::Availability::Unavailable { waiting_for: Vec::new() };
    scenario.fleet.edit_record().status.report.availability = availability;
    assert_eq!(scenario.advance_time(SECOND), 0);
    scenario.fleet.edit_record().status.report = Default::default();
    assert_eq!(scenario.advance_time(HOUR), 0, "a replica was added without a source");
}

/// A blank replacement would prevent the confirmation.
#[test]
fn unconfirmed_record_gets_no_replacement() {
    let mut fleet = Fleet::with_one_volume(3, 2);
    // Only a volume with fewer than three replicas in sync gets a replacement.
    fleet.edit_record().membership.head.as_mut().unwrap().members.truncate(2);
    for is_replaced in [true, false] {
        fleet.view.continuity.terms.first.raft_term += u64::from(!is_replaced);
        fleet.edit_record().status.report.availability = record::Availability::Writable;
        let assessment = Assessment::new(&fleet.view, fleet.get_record());
        let first_node = &fleet.get_record().membership.assignments[0].node;
        let get_outage = |node: &_| if node == first_node { Outage::None } else { Outage::Awaited };
        let mut placer = Placer::new(&fleet.view, 1.0, 0);
        let returning_nodes = &mut ReturningNodes::default();
        let rules = TargetRules { returning_nodes, accepts_unreachable_node: &|| true };
        let plan = plan_repair(&fleet.view, &assessment, get_outage, rules, &mut placer);
        assert_eq!(plan.is_some(), is_replaced, "{plan:?}");
    }
}

#[test]
fn replacement_is_assigned_with_the_disk_of_its_node() {
    let mut scenario = Scenario::new(3, 3, 1);
    scenario.stop_first_node();
    assert_eq!(scenario.advance_time(HOUR), 1);
    let (view, record) = (&scenario.fleet.view, scenario.fleet.get_record());
    let node = &record.membership.assignments[3].node;
    assert_eq!(
        record.find_expected_disk(node),
        Some(view.find_live_process(node).unwrap().disk_id)
    );
    assert!(
        record.awaits_witnesses(node)
            && !record.awaits_witnesses(&record.membership.assignments[0].node)
    );
}

#[test]
fn replaced_disk_of_a_rebuilt_volume_causes_one_scrub() {
    let mut scenario = Scenario::new(3, 1, 1);
    scenario.fleet.edit_record().specification.required_scrub_request = 1;
    assert_eq!(scenario.advance_time(SECOND), 0);
    scenario.fleet.edit_record().membership.assignments[0].has_replaced_disk = true;
    assert_eq!(scenario.advance_time(SECOND), 1);
    scenario.fleet.finish_scrubs();
    assert_eq!(scenario.advance_time(SECOND), 0);
}

#[test]
fn drain_of_the_target_of_a_move_is_not_blocked() {
    let mut scenario = Scenario::new(3, 2, 1);
    scenario.fleet.edit_node(&scenario.nodes[0]).is_draining = true;
    scenario.advance_time(SECOND);
    scenario.fleet.edit_node(&scenario.nodes[0]).is_draining = false;
    let target = scenario.list_assigned().remove(3);
    scenario.fleet.edit_node(&target).is_draining = true;
    assert_eq!(find_drain_reason(&scenario), "");
    scenario.converge_fleet();
    assert_eq!(scenario.list_assigned(), scenario.nodes);
}

#[test]
fn drain_names_a_stopped_node_in_maintenance() {
    let mut scenario = Scenario::new(3, 2, 1);
    scenario.fleet.edit_node(&scenario.nodes[0]).is_in_maintenance = true;
    scenario.stop_first_node();
    scenario.fleet.edit_node(&scenario.nodes[1]).is_draining = true;
    scenario.converge_fleet();
    let reason = find_drain_reason(&scenario);
    assert!(reason.contains(&format!("waits for {}", scenario.nodes[0])), "reason={reason:?}");
}

#[test]
fn drain_names_a_stopped_node_that_is_not_in_maintenance() {
    let mut scenario = Scenario::new(3, 2, 1);
    scenario.stop_first_node();
    scenario.fleet.edit_node(&scenario.nodes[1]).is_draining = true;
    scenario.converge_fleet();
    let is_drained = !scenario.list_assigned().contains(&scenario.nodes[1]);
    let find_delay_reason = |scenario: &Scenario| -> String {
        let nodes = list_nodes(&scenario.fleet.view, 1.0, Duration::ZERO).into_iter();
        nodes.filter_map(|node| node.drain_delay_reason).collect()
    };
    let reason = find_delay_reason(&scenario);
    assert!(!is_drained && reason.contains(&scenario.nodes[0]), "drain_delay_reason={reason:?}");
    assert_eq!(find_drain_reason(&scenario), "", "`node drain --wait` would fail");

    scenario.advance_time(Policy::default().rack_replacement_delay + HOUR);
    scenario.converge_fleet();
    assert!(!scenario.list_assigned().contains(&scenario.nodes[1]));
    assert_eq!(find_delay_reason(&scenario), "");
}
