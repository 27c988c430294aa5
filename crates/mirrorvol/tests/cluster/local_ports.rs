//! The addresses and URLs that `local up` records belong to its own listeners.

use std::{
    io::{Read, Write},
    net::TcpListener,
    thread,
};

use crate::harness::{NODES, TestCluster, Topology, scenario::assert_contains};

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
