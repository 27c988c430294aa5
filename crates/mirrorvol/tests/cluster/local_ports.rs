//! What `local up` records is durable, and its addresses and URLs belong to its own listeners.

use std::{
    io::{Read, Write},
    net::TcpListener,
    thread,
};

use crate::harness::{
    BINARY, ClusterPermit, NODES, TestCluster, Topology, run_program, scenario::assert_contains,
};

#[test]
fn up_fails_while_another_process_reports_health_on_the_port_of_a_node() {
    let cluster = TestCluster::start(Topology::default());
    let url = cluster.read_manifest_field(NODES[0], "metrics_url");
    let address = url.trim_start_matches("http://").trim_end_matches("/metrics");
    let arguments = ["local", "up", "--dir", cluster.get_directory().to_str().unwrap()];
    cluster.stop(&[NODES[0]]);
    let listener = TcpListener::bind(address).unwrap();
    let server = thread::spawn(move || {
        let (mut stream, _) = listener.accept().unwrap();
        assert_ne!(stream.read(&mut [0; 1024]).unwrap(), 0);
        stream.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n").unwrap();
        listener
    });
    let expected =
        format!("{} cannot start, because another process listens on {address}", NODES[0]);
    assert_contains(&cluster.run_failing(&arguments), &expected);

    cluster.control_processes("kill", &[NODES[0]]).unwrap();
    drop(server.join().unwrap());
    cluster.run(&arguments);
}

#[test]
fn commands_reach_a_controller_that_was_created_with_loopback_https() {
    let settings = ["controller.loopback_https=true"];
    let cluster = TestCluster::start_with_settings(Topology::default(), &settings);
    assert_contains(&cluster.read_manifest_field("controller-0", "url"), "https://");
    assert_contains(&cluster.run(&["node", "list"]), NODES[0]);
}

#[test]
fn new_cluster_syncs_its_credentials_before_its_manifest() {
    let (_permit, directory) = (ClusterPermit::acquire(), tempfile::tempdir().unwrap());
    let [cluster, trace] = ["cluster", "trace"].map(|name| directory.path().join(name));
    let mut command = std::process::Command::new("strace");
    command.args(["-y", "-e", "trace=fsync,/^rename", "-o"]).arg(&trace);
    command.args([BINARY, "local", "up", "--nodes-per-rack=1", "--etcd-members=1", "--dir"]);
    let output = command.arg(&cluster).output().unwrap();
    run_program(BINARY, &["local", "down", "--dir", cluster.to_str().unwrap()]);
    assert!(output.status.success(), "{output:?}");
    let trace = std::fs::read_to_string(trace).unwrap();
    let (before_manifest, _) = trace.split_once("cluster.json").unwrap();
    for path in ["node/node-0-0/key.pem", "etcd/etcd-0", "authority", "cluster/credentials"] {
        assert!(before_manifest.contains(&format!("{path}>)")), "{path} is not synced");
    }
}
