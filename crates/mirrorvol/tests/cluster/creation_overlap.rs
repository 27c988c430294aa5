//! Commands that overlap a creation report only a state that the creation cannot revert.

use std::{
    io::{BufRead, BufReader, Write},
    process::Stdio,
    sync::Arc,
    thread,
};

use mirrorvol_metadata::{Error, NodeRecord};

use crate::harness::{Disk, TestCluster, Topology, etcd::RequestCapture, wait_until};

#[test]
fn skip_existing_waits_for_an_unfinished_creation() {
    let cluster = TestCluster::start(Topology::default());
    let arguments = ["volume", "create", "kept", "deleted", "--size=1MiB", "--skip-existing"];
    let start_creation = || {
        let mut command = cluster.build_command(&arguments);
        command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap()
    };
    cluster.pause(&["rack-0", "rack-1"]);
    let mut interrupted = start_creation();
    cluster.wait_for_cluster("has records", |status| status.volumes.total == 2);
    interrupted.kill().unwrap();
    interrupted.wait().unwrap();

    let mut repeated = start_creation();
    let mut lines = BufReader::new(repeated.stderr.take().unwrap()).lines();
    let is_waiting = lines.any(|line| line.unwrap().starts_with("Waiting"));
    // The first request does this when it times out.
    cluster.run(&["volume", "delete", "deleted", "--yes", "--force"]);
    cluster.resume(&["node"]);
    let exit_status = repeated.wait().unwrap();
    assert!(is_waiting, "--skip-existing ended at generation 0 with {exit_status}");
    assert!(exit_status.success(), "{:?}", Vec::from_iter(lines));
    for volume in ["kept", "deleted"] {
        assert_ne!(cluster.get_status(volume).generation, 0, "{volume}");
    }
}

#[test]
fn delayed_creation_places_no_replica_on_a_drained_node() {
    let cluster = TestCluster::start_with_options(Topology::default(), &["--controllers=2"]);
    let capture = Arc::new(RequestCapture::default());
    cluster.redirect_etcd_endpoint("controller-1", &cluster.start_capturing_proxy(capture.clone()));
    cluster.stop(&["controller-0"]);
    cluster.wait_for_cluster("has one controller", |status| status.controllers.len() == 1);
    capture.arm_capture();
    thread::scope(|scope| {
        let mut command = cluster.build_command(&["volume", "create", "--size=1MiB"]);
        command.args((0..12).map(|index| format!("delayed-{index}")));
        scope.spawn(move || command.output().unwrap());
        wait_until("the records are sent", || capture.has_captured().then_some(()).ok_or(()));
        cluster.kill(&["controller-1"]);
    });
    cluster.start_processes(&["controller-0"]);
    cluster.run(&["node", "drain", "node-0-0", "--wait"]);

    let (mut etcd_connection, delayed_request) = capture.take_request();
    etcd_connection.write_all(&delayed_request).unwrap();
    for _ in 0..50 {
        let replica_count = cluster.list_node_statuses()[0].replica_count;
        assert_eq!(replica_count, 0, "the drained node received replicas");
    }
}

#[test]
fn delayed_move_places_no_replica_on_a_drained_node() {
    let topology = Topology { racks: 4, ..Topology::default() };
    let cluster = TestCluster::start_with_options(topology, &["--controllers=2"]);
    let capture = Arc::new(RequestCapture::default());
    cluster.redirect_etcd_endpoint("controller-1", &cluster.start_capturing_proxy(capture.clone()));
    cluster.stop(&["controller-0"]);
    cluster.wait_for_cluster("has one controller", |status| status.controllers.len() == 1);
    cluster.run(&["volume", "create", "vm", "--size=1MiB"]);
    cluster.wait_for_status("vm", "is released", |status| status.owner.is_none());
    let nodes = cluster.list_node_statuses();
    let [target_index, source_index] =
        [0, 1].map(|count| nodes.iter().position(|it| it.replica_count == count).unwrap());
    let client = cluster.connect_etcd();
    let set_source_drain = |is_draining| {
        let change = |record: &mut NodeRecord| {
            record.is_draining = is_draining;
            Ok::<_, Error>(())
        };
        Disk::block_on(client.update_entry(&nodes[source_index].name, change)).unwrap();
    };
    capture.arm_capture();
    set_source_drain(true);
    wait_until("the move is sent", || capture.has_captured().then_some(()).ok_or(()));
    cluster.kill(&["controller-1"]);
    set_source_drain(false);
    cluster.start_processes(&["controller-0"]);
    cluster.run(&["node", "drain", nodes[target_index].name.as_str(), "--wait"]);

    let (mut etcd_connection, delayed_request) = capture.take_request();
    etcd_connection.write_all(&delayed_request).unwrap();
    for _ in 0..50 {
        let replica_count = cluster.list_node_statuses()[target_index].replica_count;
        assert_eq!(replica_count, 0, "the drained node received a replica");
    }
}
