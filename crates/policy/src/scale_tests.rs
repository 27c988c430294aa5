//! The policies at fleet size. With `--nocapture` these print their time and memory.

use std::{
    collections::{HashMap, HashSet},
    time::{Duration, Instant},
};

use mirrorvol_api::VolumeQuery;
use mirrorvol_core::id::{Incarnation, Name};

use super::{
    fixture::Fleet,
    ownership::OwnershipScheduler,
    planner::Planner,
    resync_meter::ResyncRates,
    status::list_volumes,
    summary::{list_nodes, summarize_cluster},
};
use crate::settings::Policy;

const NODES_PER_RACK: usize = 30;
const VOLUMES_PER_RACK: usize = 200;

fn print_duration<T>(label: &str, operation: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = operation();
    println!("  {label}: {:.1?}", start.elapsed());
    result
}

fn print_resident_memory() {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    println!("  {}", status.lines().find(|line| line.starts_with("VmRSS")).unwrap());
}

fn build_fleet(rack_count: usize) -> Fleet {
    let mut fleet = Fleet::new(rack_count, NODES_PER_RACK);
    fleet.create_volumes(rack_count * VOLUMES_PER_RACK);
    fleet
}

#[test]
fn rack_outage_involves_only_its_own_volumes_at_each_size() {
    for rack_count in [10, 30, 90] {
        let volume_count = rack_count * VOLUMES_PER_RACK;
        println!("{} nodes, {volume_count} volumes", rack_count * NODES_PER_RACK);
        let mut fleet = print_duration("placement", || build_fleet(rack_count));
        print_resident_memory();
        println!("  largest deviation: {:.3}", fleet.get_largest_deviation());
        assert!(fleet.get_largest_deviation() < 0.1);
        let mut planner = Planner::new(Policy::default(), 1, fleet.now);
        let idle_pass = || fleet.run_planner(&mut planner, Duration::from_secs(600));
        assert_eq!(print_duration("idle planner pass", idle_pass), [""; 0]);

        let nodes = fleet.view.find_target_nodes(&"rack-0".parse().unwrap());
        nodes.iter().for_each(|node| fleet.start_node(node.as_str()));
        let view = &fleet.view;
        let statuses =
            print_duration("volume list", || list_volumes(view, &VolumeQuery::default()).0);
        assert_eq!(statuses.len(), volume_count);
        let cluster =
            print_duration("cluster status", || summarize_cluster(view, ResyncRates::default()));
        let affected_count = cluster.racks[0].replica_count;
        assert_eq!(cluster.volumes.degraded, affected_count);
        assert_eq!(
            print_duration("node list", || list_nodes(view, 1.0, fleet.now)).len(),
            view.nodes.len()
        );
        let mut scheduler = OwnershipScheduler::new(Incarnation(1));
        let select = || scheduler.select_volumes(view, &HashSet::new(), true, fleet.now);
        assert_eq!(print_duration("ownership pass", select).len(), affected_count);

        nodes.iter().for_each(|node| fleet.stop_node(node.as_str()));
        fleet.run_planner(&mut planner, Duration::from_secs(1));
        let replace = || fleet.run_planner(&mut planner, Policy::default().rack_replacement_delay);
        assert_eq!(print_duration("replacement of a rack", replace).len(), affected_count);
        assert!(fleet.get_largest_deviation() < 0.1);
    }
}

#[test]
fn resync_sources_of_a_rack_are_spread_over_the_fleet() {
    let view = build_fleet(30).view;
    let rack = view.find_target_nodes(&"rack-0".parse().unwrap());
    let mut shared_counts: HashMap<&Name, usize> = HashMap::new();
    for stored in view.volumes.values() {
        let nodes = stored.record.membership.assignments.iter().map(|assignment| &assignment.node);
        if nodes.clone().any(|node| rack.contains(node)) {
            nodes
                .filter(|node| !rack.contains(node))
                .for_each(|node| *shared_counts.entry(node).or_default() += 1);
        }
    }
    let largest_count = *shared_counts.values().max().unwrap();
    println!("{} source nodes, at most {largest_count} volumes each", shared_counts.len());
    // Independent draws of 1,200 sources from 870 nodes reach about 650 of them.
    assert!(shared_counts.len() > 600 && largest_count <= 8);
}
