//! Hosts as targets, the list of gateways and controllers, and the filling of new nodes.

use mirrorvol_api::{ClusterStatus, NodeStatus, StopSafety};
use mirrorvol_core::id::join_names;
use mirrorvol_metadata::{ControllerRecord, GatewayRecord};

use crate::harness::{Disk, MIB, TestCluster, Topology, scenario::assert_contains, wait_until};

fn list_nodes(cluster: &TestCluster, target: &str) -> Vec<NodeStatus> {
    cluster.query_json(&["node", "list", target]).unwrap()
}

fn restart_on_host(cluster: &TestCluster, node: &str, host: &str) {
    cluster.stop(&[node]);
    cluster.edit_config(node, |config| drop(config.insert("host".into(), host.into())));
    cluster.start_processes(&[node]);
    wait_until("the node has registered its host", || {
        let status = list_nodes(cluster, node).remove(0);
        status.host.clone().filter(|name| name.as_str() == host).ok_or(format!("{status:?}"))
    });
}

#[test]
fn host_is_one_target_of_maintenance_drain_and_status() {
    let topology = Topology { nodes_per_rack: 3, etcd_members: 3, ..Topology::default() };
    let cluster = TestCluster::start(topology);
    ["node-0-0", "node-0-1"].iter().for_each(|node| restart_on_host(&cluster, node, "m5"));
    let names = |nodes: &[NodeStatus]| join_names(nodes.iter().map(|node| &node.name));
    assert_eq!(names(&list_nodes(&cluster, "m5")), "node-0-0, node-0-1");
    cluster.assert_refused(&["node", "list", "m6"], "there is no node, host or rack m6");

    // The stop of one machine ends at most one etcd member.
    cluster.run(&["node", "maintenance", "start", "node-0-0"]);
    cluster.run(&["node", "maintenance", "start", "node-0-1"]);
    cluster.assert_refused(&["node", "maintenance", "check", "node-0-2"], "etcd's quorum");
    cluster.run(&["node", "maintenance", "end", "node-0-0"]);
    cluster.run(&["node", "maintenance", "end", "node-0-1"]);

    cluster.run(&["volume", "create", "vm-1", "vm-2", "vm-3", "--size=1MiB"]);
    let safety: StopSafety =
        cluster.query_json(&["node", "maintenance", "start", "m5", "--wait"]).unwrap();
    assert_eq!(join_names(&safety.nodes), "node-0-0, node-0-1");
    restart_on_host(&cluster, "node-0-2", "m5");
    assert!(list_nodes(&cluster, "host.m5").iter().all(|node| node.is_in_maintenance));
    restart_on_host(&cluster, "node-0-2", "m6");
    cluster.run(&["node", "maintenance", "end", "m5"]);

    cluster.run(&["node", "drain", "m5", "--wait"]);
    let counts = list_nodes(&cluster, "rack-0").into_iter().map(|node| node.replica_count);
    assert_eq!(Vec::from_iter(counts), [0, 0, 3]);
}

#[test]
fn rack_that_is_down_with_its_etcd_member_is_safe_to_stop() {
    let cluster = TestCluster::start(Topology { etcd_members: 3, ..Topology::default() });
    // `localhost` is the machine of etcd-0 and node-0-0, and 127.0.0.1 that of the others.
    let rename_host = |address: &str| address.replace("127.0.0.1", "localhost");
    cluster.stop(&["node-0-0", "controller-0"]);
    cluster.edit_config("node-0-0", |config| {
        let address = rename_host(config["listen_address"].as_str().unwrap());
        config.insert("advertised_address".into(), address.into());
    });
    cluster.edit_config("controller-0", |config| {
        let endpoint = &mut config["etcd_endpoints"][0];
        *endpoint = rename_host(endpoint.as_str().unwrap()).into();
    });
    cluster.start_processes(&["node-0-0", "controller-0"]);
    let wait_for_approval = |action| {
        let arguments = ["node", "maintenance", action, "rack-0"];
        wait_until("the stop is approved", || cluster.run_command(&arguments));
    };
    wait_for_approval("check");
    cluster.kill(&["rack-0", "etcd-0"]);
    wait_until("the stop of another rack is refused", || {
        let message = cluster.run_failing(&["node", "maintenance", "check", "rack-1"]);
        message.contains("would end etcd's quorum").then_some(()).ok_or(message)
    });
    wait_for_approval("start");
}

#[test]
fn daemon_that_is_down_is_listed_until_it_is_removed() {
    let topology = Topology { gateways: 2, ..Topology::default() };
    let cluster = TestCluster::start_with_options(topology, &["--controllers=2"]);
    let wait_for_daemons = |expected: &str| {
        wait_until(&format!("the daemons are {expected}"), || {
            let status = cluster.query_json::<ClusterStatus>(&["cluster", "status"]);
            let daemons = status.map(|status| status.daemons).unwrap_or_default();
            let actual =
                Vec::from_iter(daemons.iter().map(|it| format!("{}={}", it.name, it.is_up)));
            (actual.join(" ") == expected).then_some(()).ok_or(actual)
        })
    };
    let etcd = cluster.connect_etcd();
    wait_until("all daemons have a record", || {
        let gateways = Disk::block_on(etcd.list_names::<GatewayRecord>()).unwrap();
        let controllers = Disk::block_on(etcd.list_names::<ControllerRecord>()).unwrap();
        (gateways.len() + controllers.len() == 4).then_some(()).ok_or(())
    });
    cluster.create_volume("vm", MIB);
    cluster.run(&["volume", "attach", "vm", "--gateway=gateway-1"]);
    cluster.assert_refused(&["gateway", "remove", "gateway-0"], "is registered; stop it first");
    cluster.assert_refused(&["controller", "remove", "gateway-0"], "is not listed");

    cluster.stop(&["gateway", "controller-0"]);
    wait_for_daemons("controller-0=false gateway-0=false gateway-1=false controller-1=true");
    let text = cluster.run(&["cluster", "status"]);
    for expected in ["0 of 2 up", "1 of 2 up, elected: controller-1", "remove NAME`: controller-0."]
    {
        assert_contains(&text, expected);
    }
    cluster.assert_refused(&["gateway", "remove", "gateway-1"], "gateway evacuate gateway-1");
    cluster.run(&["gateway", "evacuate", "gateway-1", "--yes"]);
    cluster.run(&["gateway", "remove", "gateway-1"]);
    cluster.run(&["gateway", "remove", "gateway-0"]);
    cluster.run(&["controller", "remove", "controller-0"]);
    wait_for_daemons("controller-1=true");
    cluster.start_processes(&["gateway-0"]);
    wait_for_daemons("controller-1=true gateway-0=true");
}

#[test]
fn status_shows_the_overall_progress_of_rebalancing() {
    let cluster = TestCluster::start(Topology { racks: 4, ..Topology::default() });
    cluster.run(&["node", "drain", "rack-3"]);
    let names = Vec::from_iter((0..8).map(|index| format!("vm-{index}")));
    let names = Vec::from_iter(names.iter().map(String::as_str));
    cluster.run(&[&["volume", "create", "--size=1MiB"], &names[..]].concat());
    cluster.edit_config("controller-0", |config| {
        config["policy"].as_table_mut().unwrap().insert("rebalance_delay".into(), "1h".into());
    });
    let restart_controller = || {
        cluster.stop(&["controller-0"]);
        cluster.start_processes(&["controller-0"]);
    };
    restart_controller();
    cluster.run(&["node", "drain", "rack-3", "--cancel"]);
    assert_contains(&cluster.run(&["cluster", "status"]), "0 of 6 replicas moved, 0 moving");
    cluster.edit_config("controller-0", |config| config["policy"]["rebalance_delay"] = "0s".into());
    restart_controller();
    cluster.wait_for_cluster("has no move left", |status| status.moves == Default::default());
    assert_eq!(list_nodes(&cluster, "rack-3")[0].replica_count, 6);
}
