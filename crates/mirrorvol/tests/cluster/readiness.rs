//! A daemon reports its readiness to systemd only once its sockets accept connections.

use std::{
    net::TcpStream,
    os::unix::net::{UnixDatagram, UnixStream},
    thread,
};

use serde_json::Value;

use crate::harness::{
    TIMEOUT, TestCluster,
    scenario::{NODE_A, VOLUME},
};

#[test]
fn sockets_exist_when_a_daemon_reports_readiness() {
    let cluster = TestCluster::start_with_volume(&[]);
    let attachment: Value =
        cluster.query_json(&["volume", "attach", VOLUME, "--gateway=gateway-0"]).unwrap();
    let (_, attachment_socket) = attachment["uri"].as_str().unwrap().split_once("socket=").unwrap();
    let path = cluster.get_scratch_path("notify.sock");
    let manager = UnixDatagram::bind(&path).unwrap();
    manager.set_read_timeout(Some(TIMEOUT)).unwrap();
    for process in ["gateway-0", "controller-0", NODE_A] {
        cluster.stop(&[process]);
        let mut command = cluster.build_command(&["local", "start", process, "--dir"]);
        command.arg(cluster.get_directory()).env("NOTIFY_SOCKET", &path);
        let start = thread::spawn(move || command.output().unwrap());
        let mut message = [0; 64];
        let length = manager.recv(&mut message).unwrap();
        assert_eq!(&message[..length], b"READY=1\n");
        if let Some(shared_socket) = &cluster.get_process(process).nbd_socket {
            UnixStream::connect(attachment_socket).unwrap();
            UnixStream::connect(shared_socket).unwrap();
        } else {
            TcpStream::connect(cluster.read_manifest_field(process, "address")).unwrap();
        }
        assert!(start.join().unwrap().status.success());
    }
}
