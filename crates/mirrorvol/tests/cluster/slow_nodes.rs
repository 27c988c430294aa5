//! A slow node is named, excluded, readmitted and replaced. `mirrorvol-faults latency` times that.

use std::time::Duration;

use mirrorvol_api::{NodeState, NodeStatus};
use mirrorvol_faults::network::Network;

use crate::harness::{
    ReplicaState, TestCluster, Topology, VolumeState,
    scenario::{NODE_A, NODE_B, NODE_C, VOLUME, VOLUME_BYTES, assert_contains},
    wait_until,
};

/// Far above the noise of a loaded test machine.
const DELAY: Duration = Duration::from_millis(120);

/// Starts a cluster with `VOLUME`, whose nodes are reached through proxies.
fn start_with_proxies(topology: Topology, options: &[&str]) -> (TestCluster, Network) {
    let cluster = TestCluster::start_with_options(topology, options);
    let network = Network::new(cluster.get_processes()).unwrap();
    cluster.stop(&["node"]);
    for node in cluster.select_processes("node") {
        let address = network.add_proxy(&node.name, node.address.unwrap()).unwrap().to_string();
        cluster.edit_config(&node.name, |config| {
            config.insert("advertised_address".into(), address.clone().into());
        });
    }
    cluster.start_processes(&["node"]);
    wait_until("the volume is created", || cluster.create_volumes(&[VOLUME], VOLUME_BYTES));
    (cluster, network)
}

fn wait_for_node_state(cluster: &TestCluster, name: &str, state: NodeState) -> NodeStatus {
    wait_until(&format!("{name} is {state:?}"), || {
        let nodes: Vec<NodeStatus> = cluster.query_json(&["node", "list"]).unwrap();
        let node = nodes.into_iter().find(|node| node.name.as_str() == name).unwrap();
        if node.state == state { Ok(node) } else { Err(Box::new(node)) }
    })
}

#[test]
fn slow_node_is_reported_and_excluded_until_it_is_needed_or_fast() {
    let (cluster, network) = start_with_proxies(Topology::default(), &[]);
    let load = cluster.start_load(&[VOLUME]);
    network.set_delay(NODE_C, DELAY);
    let slowness = wait_for_node_state(&cluster, NODE_C, NodeState::Slow).slowness.unwrap();
    assert!(slowness.latency_micros > slowness.peer_latency_micros, "{slowness:?}");
    assert_contains(&cluster.run(&["node", "list"]), "slow");
    assert_contains(&cluster.run(&["cluster", "status"]), &format!("{NODE_C} is slow"));
    cluster.wait_for_metric("controller-0", "mirrorvol_nodes{state=\"slow\"}", 1);
    cluster.wait_for_status_text("its node is slow");

    cluster.kill(&[NODE_A]);
    load.wait_for_progress();
    cluster.wait_for_replica_state(VOLUME, NODE_C, ReplicaState::InSync);
    cluster.start_processes(&[NODE_A]);
    network.set_delay(NODE_C, Duration::ZERO);
    wait_for_node_state(&cluster, NODE_C, NodeState::Up);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    load.finish();
    cluster.assert_recovery();
}

#[test]
fn node_that_stays_slow_is_replaced() {
    let topology = Topology { nodes_per_rack: 2, ..Topology::default() };
    let options = ["--set", "controller.policy.node_replacement_delay=2s"];
    let (cluster, network) = start_with_proxies(topology, &options);
    let load = cluster.start_load(&[VOLUME]);
    let node = cluster.get_status(VOLUME).replicas[0].node.clone();
    network.set_delay(node.as_str(), DELAY);
    cluster.wait_for_status(VOLUME, "is healthy without the slow node", |status| {
        status.state == VolumeState::Healthy && status.replicas.iter().all(|it| it.node != node)
    });
    load.finish();
    cluster.assert_recovery();
}

#[test]
fn paused_replica_rejoins_without_a_resync() {
    let cluster = TestCluster::start_with_volume(&[]);
    let disk = cluster.attach(VOLUME);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    cluster.pause(&[NODE_C]);
    disk.write_blocks(0..100);
    cluster.resume(&[NODE_C]);
    cluster.wait_for_metric(
        "gateway-0",
        "mirrorvol_volume_events_total{kind=\"replay_finished\"}",
        1,
    );
    assert_eq!(cluster.read_metric(NODE_C, "mirrorvol_resync_received_bytes_total"), 0);
    cluster.detach(VOLUME, disk);
    cluster.assert_recovery();
}

#[test]
fn majority_needs_no_third_member_and_trusts_no_lone_one() {
    let cluster = TestCluster::start_without_ejections();
    let disk = cluster.attach(VOLUME);
    cluster.run(&["volume", "quorum", VOLUME, "majority"]);
    let status = cluster.wait_for_status(VOLUME, "has the chosen quorum", |status| {
        status.active_write_quorum == status.write_quorum
    });
    cluster.pause(&[NODE_C]);
    disk.write_blocks(0..100);
    disk.verify_writes();
    assert_eq!(cluster.get_status(VOLUME).generation, status.generation);

    cluster.kill(&["gateway", NODE_A, NODE_B]);
    cluster.resume(&[NODE_C]);
    cluster.start_processes(&["gateway"]);
    cluster.assert_unavailable();
    cluster.start_processes(&[NODE_A, NODE_B]);
    cluster.assert_recovery();
}

#[test]
fn majority_is_refused_below_min_write_replicas() {
    let cluster = TestCluster::start(Topology::default());
    cluster.run(&["volume", "create", VOLUME, "--size=1MiB", "--min-write-replicas=3"]);
    assert_contains(
        &cluster.run_failing(&["volume", "quorum", VOLUME, "majority"]),
        "min_write_replicas 3",
    );
}
