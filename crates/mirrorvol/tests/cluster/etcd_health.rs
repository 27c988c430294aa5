//! Maintenance is refused for faults of etcd members that still report their status.

use crate::harness::{TestCluster, Topology, wait_until};

const CHECK_COMMAND: [&str; 4] = ["node", "maintenance", "check", "rack-0"];

fn start_three_members() -> TestCluster {
    let cluster = TestCluster::start(Topology { etcd_members: 3, ..Topology::default() });
    cluster.move_etcd_leader("etcd-0");
    wait_for_approval(&cluster);
    cluster
}

fn wait_for_approval(cluster: &TestCluster) {
    wait_until("the stop is approved", || cluster.run_command(&CHECK_COMMAND));
}

/// Every check must fail. An election can delay the `expected` reason.
fn assert_fault_is_reported(cluster: &TestCluster, expected: &str) {
    wait_until("the check names the fault", || {
        let error = cluster.run_failing(&CHECK_COMMAND);
        if error.contains(expected) { Ok(()) } else { Err(error) }
    });
    cluster.wait_for_cluster("warns of the fault", |status| {
        status.warnings.iter().any(|warning| warning.contains(expected))
    });
}

#[test]
fn maintenance_is_refused_while_the_disk_of_a_follower_hangs() {
    let cluster = start_three_members();
    let tracer = cluster.block_syncs("etcd-2");
    let address = cluster.read_manifest_field("etcd-2", "address");
    // Depending on which sync hangs first, the member may also stop answering `Status`.
    assert_fault_is_reported(&cluster, &address);
    drop(tracer);
    wait_for_approval(&cluster);
}

#[test]
fn maintenance_is_refused_while_two_followers_have_no_link() {
    let cluster = start_three_members();
    // No peer can dial these members, and each can still dial etcd-0.
    let [first_follower, second_follower] = ["etcd-1", "etcd-2"].map(|member| {
        let process =
            cluster.restart_etcd_with_option(member, "--listen-peer-urls=https://127.0.0.1:0");
        cluster.run_etcdctl(member, &["endpoint", "health"]);
        cluster.move_etcd_leader("etcd-0");
        process
    });
    assert_fault_is_reported(&cluster, "are not connected to each other");
    drop(first_follower);
    cluster.start_processes(&["etcd-1"]);
    cluster.run_etcdctl("etcd-1", &["endpoint", "health"]);
    cluster.move_etcd_leader("etcd-0");
    wait_until("a link that only one side can dial is refused", || {
        match cluster.run_command(&CHECK_COMMAND) {
            Err(error) if error.to_string().contains("are not connected to each other") => Ok(()),
            result => Err(result),
        }
    });
    drop(second_follower);
    cluster.start_processes(&["etcd-2"]);
    wait_for_approval(&cluster);
    cluster.stop(&["etcd-0"]);
    cluster.run_etcdctl("etcd-2", &["del", "absent-key"]);
}
