//! The meaning of `in_sync`, `offline`, `owner` and `image_path` in a volume's status.

use std::fs;

use crate::harness::{
    NODES, ReplicaState, TestCluster, VolumeState,
    data_directory::corrupt_block,
    get_replica,
    scenario::{
        NODE_A, NODE_B, NODE_C, VOLUME, assert_contains, assert_same_content, build_content,
        get_region,
    },
    wait_until,
};

#[test]
fn dead_and_paused_nodes_of_a_detached_volume_show_as_offline() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.write_detached(get_region(0));
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    cluster.kill(&[NODE_A]);
    let status = cluster.wait_for_replica_state(VOLUME, NODE_A, ReplicaState::Offline);
    assert_eq!((status.state, status.owner), (VolumeState::Degraded, None));
    cluster.pause(&[NODE_B]);
    let status = cluster.wait_for_replica_state(VOLUME, NODE_B, ReplicaState::Offline);
    assert_eq!(status.state, VolumeState::ReadOnly);
    cluster.kill(&[NODE_C]);
    let status = cluster.wait_for_replica_state(VOLUME, NODE_C, ReplicaState::Offline);
    assert_eq!(status.state, VolumeState::Unavailable);
    cluster.resume(&[NODE_B]);
    cluster.start_processes(&["node"]);
    cluster.assert_recovery();
}

#[test]
fn restarted_node_is_in_sync_only_in_a_later_generation() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.write_detached(get_region(0));
    for is_attached in [false, true] {
        let _disk = is_attached.then(|| cluster.attach(VOLUME));
        let generation = cluster.wait_for_state(VOLUME, VolumeState::Healthy).generation;
        cluster.kill(&[NODE_A]);
        cluster.start_processes(&[NODE_A]);
        let status = cluster.wait_for_replica_state(VOLUME, NODE_A, ReplicaState::InSync);
        assert!(status.generation > generation, "{status:#?}");
        assert_eq!(status.owner.is_some(), is_attached);
    }
}

#[test]
fn replicas_of_a_dead_owner_are_in_sync_only_after_a_takeover() {
    let cluster = TestCluster::start_with_volume(&[]);
    let disk = cluster.attach(VOLUME);
    disk.write(get_region(0));
    let attached = cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    assert_eq!(attached.owner.unwrap().as_str(), "gateway-0");
    cluster.kill(&["gateway"]);
    let status = cluster.wait_for_status(VOLUME, "is in sync without an owner", |status| {
        status.owner.is_none() && get_replica(status, NODE_A).state == ReplicaState::InSync
    });
    assert!(status.generation > attached.generation, "{status:#?}");
}

#[test]
fn image_path_holds_the_content_after_a_clean_stop() {
    let cluster = TestCluster::start_with_volume(&[]);
    let disk = cluster.attach(VOLUME);
    for regions in [&[][..], &[(0, 1), (15, 2)]] {
        regions.iter().for_each(|&(index, byte)| disk.fill_range(get_region(index), byte));
        cluster.wait_for_state(VOLUME, VolumeState::Healthy);
        cluster.stop(&["node"]);
        let expected = build_content(regions);
        for node in NODES {
            let path = cluster.get_image_path(VOLUME, node);
            assert!(path.starts_with(cluster.get_process(node).get_data_dir()));
            assert_same_content(&fs::read(path).unwrap()[..expected.len()], &expected);
        }
        cluster.start_processes(&["node"]);
    }
}

#[test]
fn volume_list_names_each_match_once_and_refuses_an_unknown_node() {
    let cluster = TestCluster::start_with_volume(&[]);
    // They fill more than one page, and sort before the exact match.
    let names: Vec<_> = (0..300).map(|index| format!("a{index}-{VOLUME}")).collect();
    let mut arguments = vec!["volume", "create", "--size=1MiB"];
    arguments.extend(names.iter().map(String::as_str));
    cluster.run(&arguments);
    let list = cluster.run(&["volume", "list", "--search", VOLUME, "--json"]);
    assert_eq!(serde_json::from_str::<Vec<serde_json::Value>>(&list).unwrap().len(), 301);
    let list = cluster.run(&["volume", "list", "--node", "rack-0", "--json"]);
    assert_eq!(serde_json::from_str::<Vec<serde_json::Value>>(&list).unwrap().len(), 301);
    cluster.assert_refused(&["volume", "list", "--node", "rack-9"], "rack-9");
}

#[test]
fn snapshot_attachment_is_counted_and_its_dead_gateway_is_named() {
    let cluster = TestCluster::start_with_volume(&[]);
    let snapshot = format!("{VOLUME}@daily");
    cluster.run(&["snapshot", "create", &snapshot]);
    cluster.run(&["volume", "attach", &snapshot, "--gateway", "gateway-0"]);
    assert_contains(&cluster.run(&["cluster", "status"]), "1 volume attached");
    cluster.kill(&["gateway-0"]);
    wait_until("a warning names gateway-0", || {
        let status = cluster.run(&["cluster", "status"]);
        status.contains("down or cut off from etcd: gateway-0").then_some(()).ok_or(status)
    });
}

#[test]
fn failed_read_of_a_snapshot_is_counted_as_a_request_error() {
    const METRIC: &str = "mirrorvol_request_errors_total{operation=\"read\"}";
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.write_detached(get_region(0));
    let snapshot = format!("{VOLUME}@daily");
    cluster.run(&["snapshot", "create", &snapshot]);
    cluster.stop(&["node"]);
    NODES.iter().for_each(|node| corrupt_block(&cluster.get_image_path(VOLUME, node), 0));
    cluster.start_processes(&["node"]);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    assert_eq!(cluster.read_metric("gateway-0", METRIC), 0);
    let path = cluster.get_scratch_path("daily.img");
    cluster.run_failing(&["volume", "export", &snapshot, "--output", &path]);
    assert_ne!(cluster.read_metric("gateway-0", METRIC), 0, "no read error is counted");
}
