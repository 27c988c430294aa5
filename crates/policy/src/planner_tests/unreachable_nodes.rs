//! Nodes whose registration says little: they do not answer, keep failing, or return one by one.

use super::*;

impl Scenario {
    fn get_rack(&self, node: &str) -> String {
        self.fleet.view.nodes[&node.parse().unwrap()].rack.to_string()
    }

    /// A guest is attached to the one volume, which needs all three replicas.
    fn with_attached_volume(rack_count: usize, nodes_per_rack: usize) -> Self {
        let mut scenario = Self::new(rack_count, nodes_per_rack, 1);
        scenario.fleet.attach_gateway();
        scenario.fleet.edit_record().specification.min_write_replicas = REPLICA_COUNT;
        scenario
    }

    /// Runs the planner for a minute, in which the owner reaches no node of `rack`.
    fn run_with_unreachable_rack(&mut self, rack: &str) {
        for _ in 0..60 {
            for node in self.list_assigned() {
                if self.get_rack(&node) == rack {
                    report_unanswered_node(self, &node);
                }
            }
            self.advance_time(SECOND);
        }
    }

    fn mark_silent(&mut self, node: &str) {
        let (view, node) = (&mut self.fleet.view, node.parse().unwrap());
        let incarnation = view.find_live_process(&node).map(|process| process.incarnation);
        view.silent_nodes.insert(node, incarnation);
    }
}

#[test]
fn replacement_avoids_the_rack_of_an_unreachable_replica() {
    for seed in 0..20 {
        let mut scenario = Scenario::with_attached_volume(4, 6);
        scenario.planner = Planner::new(Policy::default(), seed, scenario.fleet.now);
        let rack = scenario.get_rack(&scenario.nodes[0]);
        scenario.run_with_unreachable_rack(&rack);
        let nodes = scenario.list_assigned();
        assert!(nodes.len() == 4 && scenario.get_rack(&nodes[3]) != rack, "{nodes:?}");
    }
}

#[test]
fn rack_that_answers_no_ping_gets_one_replacement_at_a_time() {
    let mut scenario = Scenario::with_attached_volume(3, 6);
    (0..6).for_each(|index| scenario.mark_silent(&format!("node-0-{index}")));
    scenario.run_with_unreachable_rack("rack-0");
    assert_eq!(scenario.list_assigned().len(), 4);
}

#[test]
fn failed_replacements_do_not_end_the_repair() {
    let mut scenario = Scenario::with_attached_volume(3, 12);
    scenario.run_with_unreachable_rack("rack-0");
    assert_eq!(scenario.list_assigned().len(), 8);
    scenario.fleet.stop_node(&scenario.nodes[1]);
    scenario.run_with_unreachable_rack("rack-0");
    let nodes = scenario.list_assigned();
    assert_eq!(nodes[..3], scenario.nodes);
    assert!(nodes[3..].iter().any(|node| scenario.get_rack(node) == "rack-1"), "{nodes:?}");
}

#[test]
fn silent_nodes_get_no_volume_and_no_move_until_they_restart() {
    let mut scenario = Scenario::new(3, 1, 8);
    let new_nodes = ["node-0-1", "node-1-1", "node-2-1"];
    (0..3).for_each(|rack| scenario.fleet.add_node(rack, 1));
    new_nodes.into_iter().for_each(|node| scenario.mark_silent(node));
    let place_volume = |fleet: &Fleet| Placer::new(&fleet.view, 1.0, 0).place_volume(1).unwrap();
    assert!(place_volume(&scenario.fleet).iter().all(|it| !new_nodes.contains(&it.as_str())));
    assert_eq!(scenario.advance_time(SECOND) + scenario.advance_time(HOUR), 0);
    let warnings = summarize_cluster(&scenario.fleet.view, ResyncRates::default()).warnings;
    assert!(warnings.iter().any(|text| text.contains("do not answer")), "{warnings:?}");

    new_nodes.into_iter().for_each(|node| scenario.fleet.start_node(node));
    assert!(place_volume(&scenario.fleet).iter().all(|it| new_nodes.contains(&it.as_str())));
    assert!(scenario.advance_time(SECOND) > 0);
}

#[test]
fn first_node_of_a_returning_rack_takes_few_replacements_at_a_time() {
    let mut scenario = Scenario::new(3, 4, 48);
    let nodes = Vec::from_iter((0..8).map(|index| format!("node-{}-{}", index / 4, index % 4)));
    scenario.stop_nodes(&nodes);
    assert_eq!(scenario.advance_time(MINUTE), 0);
    scenario.fleet.start_node(&nodes[0]);
    let change_counts = [SECOND, SECOND, 2 * SECOND].map(|it| scenario.advance_time(it));
    assert_eq!(change_counts, [4, 0, 4]);
}

#[test]
fn replica_that_keeps_failing_is_replaced_although_it_is_in_sync_in_between() {
    for (recovery_time, is_replaced) in [(5 * SECOND, true), (2 * MINUTE, false)] {
        let mut scenario = Scenario::new(3, 2, 1);
        let node = scenario.nodes[0].clone();
        while scenario.fleet.now < HOUR && scenario.list_assigned().contains(&node) {
            scenario.fleet.stop_node(&node);
            scenario.fleet.settle_volumes();
            scenario.advance_time(SECOND);
            scenario.fleet.start_node(&node);
            scenario.converge_fleet();
            scenario.advance_time(recovery_time);
        }
        assert_eq!(!scenario.list_assigned().contains(&node), is_replaced, "{recovery_time:?}");
        assert!(scenario.fleet.now >= Policy::default().node_replacement_delay);
        scenario.assert_three_racks_in_sync();
    }
}

/// The owner reaches the replica, but the replica does not reach its sources.
#[test]
fn read_only_volume_gets_a_replacement_beside_a_resync_without_progress() {
    let mut scenario = Scenario::with_attached_volume(4, 1);
    let report = &mut scenario.fleet.edit_record().status.report;
    report.availability = record::Availability::ReadOnly;
    report.replicas[0].state = record::ReplicaState::Resyncing;
    let change_counts = [SECOND, 10 * SECOND, 10 * SECOND].map(|it| scenario.advance_time(it));
    assert_eq!(change_counts, [0, 0, 1]);
}

#[test]
fn short_outages_around_a_long_one_do_not_shorten_the_rack_delay() {
    let mut scenario = Scenario::new(4, 1, 1);
    let node = scenario.nodes[0].clone();
    for outage_time in [SECOND, SECOND, 2 * HOUR, SECOND, SECOND] {
        scenario.stop_first_node();
        assert_eq!(scenario.advance_time(outage_time), 0, "outage_time={outage_time:?}");
        scenario.fleet.start_node(&node);
        assert_eq!(scenario.converge_fleet(), 0);
    }
}
