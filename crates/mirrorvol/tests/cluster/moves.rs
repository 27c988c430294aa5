//! Drains, rebalancing and maintenance never lower redundancy, whichever controller finishes them.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use mirrorvol_api::{NodeState, NodeStatus};

use crate::{
    fleet::{SLOW_RESYNC, VOLUME, list_nodes},
    formats::mixed_versions::read_key,
    harness::{
        MIB, ReplicaState, TestCluster, Topology, rollback::NO_EJECTION, scenario, wait_until,
    },
    metadata_loss::rebuild_metadata,
};

const TWO_PER_RACK: Topology =
    Topology { racks: 3, nodes_per_rack: 2, gateways: 1, etcd_members: 1 };

/// Asserts that no generation of `volume` has had fewer than three members.
#[track_caller]
fn assert_redundancy_was_kept(cluster: &TestCluster, volume: &str) {
    let log = std::fs::read_to_string(&cluster.get_process("gateway-0").log_file).unwrap();
    let lines = log.lines().filter(|line| line.contains(&format!("volume={volume} ")));
    let member_lists = lines.filter_map(|line| line.split_once("; members ")?.1.split_once(';'));
    let counts: Vec<_> = member_lists.map(|(members, _)| members.split(',').count()).collect();
    let first_full_index = counts.iter().position(|&count| count == 3).unwrap();
    assert!(counts[first_full_index..].iter().all(|&count| count >= 3), "{volume}: {counts:?}");
}

#[test]
fn drain_moves_attached_and_detached_volumes_and_frees_the_node() {
    let cluster = TestCluster::start_with_settings(TWO_PER_RACK, &[NO_EJECTION]);
    cluster.stop(&["node-0-1"]);
    cluster.create_filled_volume(4 * MIB);
    cluster.create_volume("attached", 16 * MIB);
    let load = cluster.start_load(&["attached"]);
    cluster.wait_for_three_replicas("attached", &[]);
    cluster.assert_refused(&["node", "drain", "node-0-0", "--wait"], "has no other node");

    cluster.start_processes(&["node-0-1"]);
    cluster.run(&["node", "drain", "node-0-0", "--wait"]);
    for volume in [VOLUME, "attached"] {
        assert!(list_nodes(&cluster.get_status(volume)).contains(&"node-0-1".into()));
    }
    cluster.wait_until_images_are_deleted("node-0-0");
    load.finish();
    assert_redundancy_was_kept(&cluster, "attached");
    cluster.verify_volume();
}

#[test]
fn added_nodes_receive_an_even_share_under_load() {
    let settings = [NO_EJECTION, "controller.policy.rebalance_delay=1s"];
    let cluster = TestCluster::start_with_settings(TWO_PER_RACK, &settings);
    let added_nodes = ["node-0-1", "node-1-1", "node-2-1"];
    let volumes = ["vm-0", "vm-1", "vm-2", "vm-3"];
    cluster.stop(&added_nodes);
    cluster.create_volumes(&volumes, 16 * MIB).unwrap();
    let load = cluster.start_load(&volumes);
    cluster.start_processes(&added_nodes);
    wait_until("each node holds two replicas", || {
        let nodes = cluster.list_node_statuses();
        let is_even = nodes.iter().all(|it| (it.replica_count, it.in_sync_replica_count) == (2, 2));
        if is_even { Ok(()) } else { Err(nodes) }
    });
    load.finish();
    volumes.iter().for_each(|volume| assert_redundancy_was_kept(&cluster, volume));
    cluster.assert_images_converge(&volumes);
}

#[test]
fn maintenance_says_whether_a_rack_is_safe_to_stop() {
    let cluster = TestCluster::start(Topology::default());
    cluster.create_filled_volume(MIB);
    cluster.run(&["node", "maintenance", "start", "rack-0"]);
    cluster.stop(&["rack-0"]);
    cluster.wait_for_replica_state(VOLUME, "node-0-0", ReplicaState::Offline);
    cluster.assert_refused(&["node", "maintenance", "check", "rack-1"], "too few replicas");

    cluster.start_processes(&["rack-0"]);
    cluster.run(&["node", "maintenance", "end", "rack-0"]);
    cluster.run(&["node", "maintenance", "start", "rack-1", "--wait"]);
    cluster.stop(&["rack-1"]);
    let disk = cluster.attach(VOLUME);
    disk.write(0..MIB);
    disk.verify_writes();
}

/// Drains a node of a detached volume, so that the elected controller also owns the volume, and
/// calls `interrupt` with that controller's name during the copy. Returns the name.
fn interrupt_move(interrupt: impl FnOnce(&TestCluster, &str)) -> (TestCluster, String) {
    let options = ["--controllers", "2", "--set", SLOW_RESYNC];
    let cluster = TestCluster::start_with_options(TWO_PER_RACK, &options);
    let drained_node = &cluster.create_filled_volume(8 * MIB)[0];
    let status = cluster.wait_for_cluster("is led", |status| status.elected_controller.is_some());
    let leader = status.elected_controller.unwrap().to_string();
    cluster.run(&["node", "drain", drained_node]);
    cluster.wait_for_copy();
    interrupt(&cluster, &leader);
    cluster.wait_for_three_replicas(VOLUME, &[drained_node]);
    cluster.wait_until_images_are_deleted(drained_node);
    let status = cluster.wait_for_cluster("has one controller", |it| it.controllers.len() == 1);
    assert_ne!(status.elected_controller.unwrap().as_str(), leader);
    (cluster, leader)
}

#[test]
fn move_is_finished_by_the_successor_of_a_killed_controller() {
    let (cluster, _) = interrupt_move(|cluster, leader| cluster.kill(&[leader]));
    cluster.verify_volume();
}

#[test]
fn move_is_finished_by_the_successor_of_a_controller_that_lost_only_etcd() {
    let options = ["--controllers", "2", "--set", SLOW_RESYNC];
    let cluster = TestCluster::start_with_options(TWO_PER_RACK, &options);
    let is_reachable = Arc::new(AtomicBool::new(true));
    let endpoint = cluster.start_etcd_proxy({
        let is_reachable = is_reachable.clone();
        move || is_reachable.load(Ordering::SeqCst)
    });
    cluster.redirect_etcd_endpoint("controller-1", &endpoint);
    cluster.stop(&["controller-0"]);
    cluster.start_processes(&["controller-0"]);
    cluster.wait_for_cluster("is led by controller-1", |status| {
        status.elected_controller.as_ref().is_some_and(|name| name.as_str() == "controller-1")
    });
    let drained_node = &cluster.create_filled_volume(8 * MIB)[0];
    cluster.run(&["node", "drain", drained_node]);
    cluster.wait_for_copy();
    is_reachable.store(false, Ordering::SeqCst);
    cluster.wait_for_three_replicas(VOLUME, &[drained_node]);
    is_reachable.store(true, Ordering::SeqCst);
    cluster.verify_volume();
}

#[test]
fn drain_finishes_while_a_backup_reads_a_snapshot() {
    let cluster = TestCluster::start(TWO_PER_RACK);
    let drained_node = &cluster.create_filled_volume(8 * MIB)[0];
    let snapshot = format!("{VOLUME}@daily");
    cluster.run(&["snapshot", "create", &snapshot]);
    // Each reader prefers one replica at random.
    let readers: Vec<_> = (0..8).map(|_| cluster.attach(&snapshot)).collect();
    cluster.run(&["node", "drain", drained_node]);
    let is_done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Ordering::SeqCst) {
                readers.iter().for_each(|reader| drop(reader.read_range(0..MIB / 4)));
            }
        });
        let wait = || cluster.wait_for_three_replicas(VOLUME, &[drained_node]);
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(wait));
        is_done.store(true, Ordering::SeqCst);
        assert!(result.is_ok(), "the drain did not finish during the backup");
    });
}

#[test]
fn paused_controller_that_resumes_after_its_move_changes_nothing() {
    let (cluster, former_leader) = interrupt_move(|cluster, leader| cluster.pause(&[leader]));
    let expected_nodes = list_nodes(&cluster.get_status(VOLUME));
    let disk = cluster.attach(VOLUME);
    disk.write(0..MIB);
    cluster.resume(&[&former_leader]);
    let status = cluster.wait_for_cluster("has both controllers", |it| it.controllers.len() == 2);
    assert_ne!(status.elected_controller.unwrap().as_str(), former_leader);
    disk.write(MIB..2 * MIB);
    assert_eq!(list_nodes(&cluster.get_status(VOLUME)), expected_nodes);
    cluster.detach(VOLUME, disk);
    cluster.verify_volume();
}

#[test]
fn concurrent_maintenance_requests_are_approved_one_at_a_time() {
    let cluster = TestCluster::start_with_options(TWO_PER_RACK, &["--controllers=2"]);
    cluster.create_filled_volume(MIB);
    let mut requests = Vec::from(["rack-0", "rack-1", "rack-2"].map(|rack| {
        let mut command = cluster.build_command(&["node", "maintenance", "start", rack, "--wait"]);
        (rack, std::thread::spawn(move || command.output().unwrap()))
    }));
    wait_until("every node is in maintenance", || {
        let nodes = cluster.list_node_statuses();
        if nodes.iter().all(|node| node.is_in_maintenance) { Ok(()) } else { Err(nodes) }
    });
    while !requests.is_empty() {
        let index = wait_until("a rack is approved", || {
            requests.iter().position(|(_, request)| request.is_finished()).ok_or(())
        });
        let (rack, request) = requests.remove(index);
        assert!(request.join().unwrap().status.success());
        let expected = format!("until the maintenance of {}", rack.replace("rack", "node"));
        for (other_rack, other_request) in &requests {
            cluster.assert_refused(&["node", "maintenance", "start", other_rack], "too few");
            let error = cluster.run_failing(&["node", "maintenance", "check", other_rack]);
            assert!(requests.len() > 1 || error.contains(&expected), "{error}");
            assert!(!other_request.is_finished(), "{rack} and {other_rack} were approved");
        }
        cluster.run(&["node", "maintenance", "check", rack]);
        cluster.run(&["node", "maintenance", "end", rack]);
    }
}

#[test]
fn drain_of_a_rack_empties_all_its_nodes() {
    let cluster = TestCluster::start(Topology { racks: 4, ..TWO_PER_RACK });
    cluster.stop(&["rack-3"]);
    cluster.create_filled_volume(MIB);
    cluster.assert_refused(&["node", "drain", "rack-0", "--wait"], "drain rack-0 --cancel");
    cluster.start_processes(&["rack-3"]);
    let nodes: Vec<NodeStatus> =
        cluster.query_json(&["node", "drain", "rack-0", "--wait"]).unwrap();
    let nodes = nodes.iter().map(|node| (node.name.as_str(), node.is_draining, node.replica_count));
    assert_eq!(nodes.collect::<Vec<_>>(), [("node-0-0", true, 0), ("node-0-1", true, 0)]);
    cluster.run(&["node", "drain", "rack-0", "--cancel"]);
    assert!(cluster.list_node_statuses().iter().all(|node| !node.is_draining));
    cluster.verify_volume();
}

#[test]
fn drain_finishes_although_a_client_keeps_reconnecting() {
    drain_under_reconnecting_client(Duration::from_secs(3));
}

#[test]
fn drain_finishes_although_a_client_reconnects_every_second() {
    drain_under_reconnecting_client(Duration::from_secs(1));
}

fn drain_under_reconnecting_client(connection_duration: Duration) {
    let cluster = TestCluster::start_with_settings(TWO_PER_RACK, &[SLOW_RESYNC]);
    let drained_node = &cluster.create_filled_volume(8 * MIB)[0];
    cluster.run(&["node", "drain", drained_node]);
    cluster.wait_for_status(VOLUME, "is being scrubbed", |status| status.is_scrub_pending);
    // Each ownership is much shorter than the 8 s that the whole scrub takes.
    wait_until("the drained replica is unassigned", || {
        let disk = cluster.attach(VOLUME);
        disk.write(0..4096);
        std::thread::sleep(connection_duration);
        cluster.detach(VOLUME, disk);
        let nodes = list_nodes(&cluster.get_status(VOLUME));
        (!nodes.contains(drained_node)).then_some(()).ok_or(nodes)
    });
    cluster.verify_volume();
}

#[test]
fn rack_stays_in_maintenance_after_a_disk_replacement() {
    let cluster = TestCluster::start(Topology::default());
    cluster.create_filled_volume(MIB);
    cluster.run(&["node", "maintenance", "start", "rack-0", "--wait"]);
    cluster.stop(&["node-0-0"]);
    cluster.run(&["node", "remove", "node-0-0", "--yes"]);
    cluster.wipe_data_dir("node-0-0");
    cluster.start_processes(&["node-0-0"]);
    assert_joins_maintenance(&cluster, "node-0-0", "rack-0");
    cluster.assert_refused(&["node", "maintenance", "check", "rack-1"], "too few replicas");

    cluster.run(&["node", "maintenance", "end", "rack-0"]);
    cluster.run(&["node", "maintenance", "start", "rack-1", "--wait"]);
    cluster.stop(&["node-1-0"]);
    cluster.run(&["node", "remove", "node-1-0", "--yes"]);
    cluster.run(&["node", "maintenance", "end", "rack-1"]);
    cluster.assert_refused(&["node", "maintenance", "end", "rack-1"], "no node, host or rack");
}

#[test]
fn maintenance_of_a_rack_covers_a_node_that_joins_it_later() {
    let cluster = TestCluster::start(TWO_PER_RACK);
    wait_until("all nodes are listed", || {
        (query_nodes(&cluster).len() == 6).then_some(()).ok_or(())
    });
    cluster.run(&["node", "maintenance", "start", "rack-0", "--wait"]);
    cluster.stop(&["node-2-1"]);
    cluster.edit_config("node-2-1", |config| drop(config.insert("rack".into(), "rack-0".into())));
    cluster.start_processes(&["node-2-1"]);
    assert_joins_maintenance(&cluster, "node-2-1", "rack-0");
    cluster.assert_refused(&["node", "maintenance", "end", "node-2-1"], "started for rack-0");
    cluster.run(&["node", "maintenance", "end", "rack-0"]);
    assert!(query_nodes(&cluster).iter().all(|node| !node.is_in_maintenance));
}

#[track_caller]
fn assert_joins_maintenance(cluster: &TestCluster, node: &str, rack: &str) {
    let status = wait_until(&format!("{node} runs in {rack}"), || {
        let has_joined = |it: &NodeStatus| {
            (it.name.as_str(), it.rack.as_str(), it.state) == (node, rack, NodeState::Up)
        };
        query_nodes(cluster).into_iter().find(has_joined).ok_or(())
    });
    assert!(status.is_in_maintenance, "the maintenance of {rack} does not cover {node}");
}

fn query_nodes(cluster: &TestCluster) -> Vec<NodeStatus> {
    wait_until("the nodes are listed", || cluster.query_json(&["node", "list"]))
}

fn move_node_to_rack(cluster: &TestCluster, node: &str, rack: &str) {
    cluster.stop(&[node]);
    cluster.edit_config(node, |config| drop(config.insert("rack".into(), rack.into())));
    cluster.start_processes(&[node]);
    wait_until(&format!("{node} is in {rack}"), || {
        let has_joined = |it: &NodeStatus| (it.name.as_str(), it.rack.as_str()) == (node, rack);
        query_nodes(cluster).into_iter().find(has_joined).ok_or(())
    });
}

/// An owner may acquire the first version of the record, before any planner has seen it.
#[test]
fn rebuilt_record_has_the_racks_of_nodes_that_share_one() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.write_detached(0..MIB);
    move_node_to_rack(&cluster, "node-1-0", "rack-0");
    rebuild_metadata(&cluster, None);
    let key = "/mirrorvol/entries/volumes/".to_owned() + scenario::VOLUME;
    let revision = format!("--rev={}", read_key(&cluster, &key)["kvs"][0]["create_revision"]);
    let value = cluster.run_etcdctl("etcd-0", &["get", &key, &revision, "--hex"]);
    let expected = String::from_iter("rack-0".bytes().map(|byte| format!("\\x{byte:02x}")));
    scenario::assert_contains(&value, &expected);
}

#[test]
fn name_of_both_a_node_and_its_rack_covers_the_rack() {
    const TARGET: &str = "node-0-0";
    let cluster = TestCluster::start(TWO_PER_RACK);
    let rack_nodes = [TARGET, "node-0-1"];
    rack_nodes.iter().for_each(|node| move_node_to_rack(&cluster, node, TARGET));
    let select_nodes = |predicate: fn(&NodeStatus) -> bool| -> Vec<_> {
        query_nodes(&cluster).into_iter().filter(predicate).map(|it| it.name.to_string()).collect()
    };
    cluster.run(&["node", "maintenance", "start", TARGET, "--wait"]);
    assert_eq!(select_nodes(|node| node.is_in_maintenance), rack_nodes);
    cluster.run(&["node", "drain", TARGET, "--node-only", "--wait"]);
    assert_eq!(select_nodes(|node| node.is_draining), [TARGET]);
    cluster.run(&["node", "drain", TARGET, "--wait"]);
    assert_eq!(select_nodes(|node| node.is_draining), rack_nodes);

    cluster.stop(&[TARGET]);
    cluster.run(&["node", "remove", TARGET, "--yes"]);
    cluster.assert_refused(&["node", "maintenance", "end", "node-0-1"], "started for node-0-0");
    cluster.run(&["node", "maintenance", "end", TARGET]);
    assert!(select_nodes(|node| node.is_in_maintenance).is_empty());
}

#[test]
fn node_and_another_rack_of_its_name_have_separate_maintenance() {
    let cluster = TestCluster::start_with_volume(&[]);
    move_node_to_rack(&cluster, "node-1-0", "node-0-0");
    cluster.assert_refused(&["node", "maintenance", "start", "node-0-0"], "node.node-0-0");
    for (target, expected) in [("node.node-0-0", "node-0-0"), ("rack.node-0-0", "node-1-0")] {
        cluster.run(&["node", "maintenance", "start", target, "--wait"]);
        let nodes = query_nodes(&cluster).into_iter().filter(|node| node.is_in_maintenance);
        assert_eq!(Vec::from_iter(nodes.map(|node| node.name.to_string())), [expected]);
        cluster.run(&["node", "maintenance", "end", target]);
    }
}

#[test]
fn wait_for_the_drain_of_a_rack_names_a_node_that_joins_it() {
    let topology = Topology { racks: 5, ..Topology::default() };
    let cluster = TestCluster::start_with_settings(topology, &[SLOW_RESYNC]);
    cluster.stop(&["rack-3", "rack-4"]);
    cluster.create_filled_volume(64 * MIB);
    cluster.start_processes(&["rack-3"]);
    std::thread::scope(|scope| {
        scope
            .spawn(|| cluster.assert_refused(&["node", "drain", "rack-0", "--wait"], "has joined"));
        wait_until("the drain starts", || {
            query_nodes(&cluster)[0].is_draining.then_some(()).ok_or(())
        });
        move_node_to_rack(&cluster, "node-4-0", "rack-0");
    });
}
