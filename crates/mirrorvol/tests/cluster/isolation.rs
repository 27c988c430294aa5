//! Throttled, paused and idle clients take nothing that another client needs.

use std::{fs, io::Write, net::TcpStream, thread};

use mirrorvol_nbd::protocol::*;
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};

use crate::{
    harness::{
        MIB, TestCluster, VolumeState,
        scenario::{NODE_A, VOLUME, VOLUME_BYTES, assert_contains},
        wait_until,
    },
    raw_nbd::RawClient,
};

fn read_pid(cluster: &TestCluster, process: &str) -> i32 {
    fs::read_to_string(&cluster.get_process(process).pid_file).unwrap().trim().parse().unwrap()
}

fn limit_descriptors(cluster: &TestCluster, process: &str, count: Option<u64>) {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let limit = Rlimit { current: count.or(maximum), maximum };
    prlimit(Pid::from_raw(read_pid(cluster, process)), Resource::Nofile, limit).unwrap();
}

/// Also raises this process's limit on file descriptors, for the test's connections.
fn start_cluster(options: &[&str]) -> TestCluster {
    let maximum = getrlimit(Resource::Nofile).maximum;
    prlimit(None, Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    TestCluster::start_with_volume(options)
}

#[test]
fn throttled_long_reads_do_not_block_another_volume() {
    let cluster = start_cluster(&[]);
    let names = ["a", "b", "c", "d", "e", "f"];
    cluster.create_volumes(&names, 32 * MIB).unwrap();
    let _clients = names.map(|name| {
        // The first read uses up the limit for days, so the second never starts.
        cluster.run(&["volume", "limits", name, "--bandwidth=1"]);
        let mut client = RawClient::open_export(&cluster, name);
        client.read_data(0, MIB as u32 / 4);
        client.send_request(CMD_READ, 0, 0, MAX_PAYLOAD_BYTES);
        client
    });
    let mut client = RawClient::open_export(&cluster, VOLUME);
    assert_eq!(client.call_command(CMD_WRITE, 0, 0, VOLUME_BYTES as u32), 0);
    assert!(client.read_data(0, VOLUME_BYTES as u32).iter().all(|&byte| byte == 0xee));
}

#[test]
fn one_volume_gets_a_bounded_share_of_connections_and_socket_buffers() {
    let cluster = start_cluster(&[]);
    cluster.create_volume("paused", 32 * MIB);
    let mut clients: Vec<_> =
        (0..128).map(|_| RawClient::open_export(&cluster, "paused")).collect();
    let (reply_type, message) = RawClient::start_negotiation(&cluster).call_go("paused");
    assert_eq!(reply_type, REP_ERR_POLICY);
    assert_contains(&message, "has 128 connections");
    clients.iter_mut().for_each(|client| client.send_request(CMD_READ, 0, 0, MAX_PAYLOAD_BYTES));
    wait_until("every client has unread data", || {
        clients.iter().all(|client| client.count_unread_bytes() > 0).then_some(()).ok_or(())
    });

    let disk = cluster.attach(VOLUME);
    disk.write(0..VOLUME_BYTES);
    disk.verify_writes();
    let unread_bytes: u64 = clients.iter().map(RawClient::count_unread_bytes).sum();
    assert!(unread_bytes < 32 * 5 * MIB + 96 * MIB / 2, "{unread_bytes} bytes are in sockets");
    clients.pop();
    wait_until("the closed connection's share is free", || {
        match RawClient::start_negotiation(&cluster).call_go("paused") {
            (REP_ACK, _) => Ok(()),
            refusal => Err(refusal),
        }
    });
}

#[test]
fn full_gateway_evicts_idle_handshakes_and_keeps_slots_for_other_volumes() {
    let cluster = start_cluster(&["--set=gateway.max_connections=16"]);
    cluster.create_volume("other", MIB);
    let mut clients: Vec<_> = (0..8).map(|_| RawClient::open_export(&cluster, "other")).collect();
    assert_eq!(RawClient::start_negotiation(&cluster).call_go("other").0, REP_ERR_POLICY);
    let mut idle_clients: Vec<_> = (0..40).map(|_| RawClient::connect(&cluster)).collect();
    clients.push(RawClient::open_export(&cluster, VOLUME));
    for client in &mut clients {
        assert_eq!(client.read_data(0, 512), [0; 512]);
    }
    idle_clients.drain(..33).for_each(RawClient::assert_closed);
}

#[test]
fn concurrent_export_lists_share_requests_to_etcd_and_are_current() {
    const CLIENT_COUNT: u64 = 100;
    let cluster = start_cluster(&[]);
    let count_requests =
        || cluster.read_metric("gateway-0", r#"mirrorvol_etcd_requests_total{method="Range"}"#);
    assert_eq!(RawClient::start_negotiation(&cluster).list_exports(), [VOLUME]);
    cluster.create_volume("new", MIB);
    let initial_count = count_requests();
    let clients: Vec<_> =
        (0..CLIENT_COUNT).map(|_| RawClient::start_negotiation(&cluster)).collect();
    thread::scope(|scope| {
        for mut client in clients {
            scope.spawn(move || assert_eq!(client.list_exports(), ["new", VOLUME]));
        }
    });
    let request_count = count_requests() - initial_count;
    assert!((1..CLIENT_COUNT / 4).contains(&request_count), "{request_count} requests");
}

#[test]
fn incomplete_requests_do_not_block_the_api() {
    let cluster = start_cluster(&[]);
    let token =
        fs::read_to_string(cluster.get_credentials_dir("operator/admin/api-token")).unwrap();
    let request = format!(
        "POST /v1/volumes HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {}\r\n\
         Content-Type: application/json\r\nContent-Length: 100\r\n\r\n{{",
        token.trim()
    );
    let address = cluster.read_manifest_field("controller-0", "address");
    let mut sockets = Vec::new();
    // The first count exceeds the limit on requests, and the second that on connections.
    for socket_count in [300, 600] {
        sockets.resize_with(socket_count, || {
            let mut socket = TcpStream::connect(&address).unwrap();
            socket.write_all(request.as_bytes()).unwrap();
            socket
        });
        assert_eq!(cluster.get_status(VOLUME).state, VolumeState::Healthy);
    }
}

#[test]
fn idle_connections_leave_a_node_its_file_descriptors() {
    let cluster = start_cluster(&[]);
    limit_descriptors(&cluster, NODE_A, Some(200));
    let url = cluster.read_manifest_field(NODE_A, "metrics_url");
    let address = url.trim_start_matches("http://").trim_end_matches("/metrics");
    let _sockets: Vec<_> = (0..250).map(|_| TcpStream::connect(address).unwrap()).collect();
    assert_eq!(cluster.read_metric(NODE_A, "mirrorvol_node_disk_healthy"), 1);
    let descriptors = fs::read_dir(format!("/proc/{}/fd", read_pid(&cluster, NODE_A))).unwrap();
    assert!(descriptors.count() < 150);
}

#[test]
fn node_without_free_file_descriptors_recovers_without_a_restart() {
    let cluster = start_cluster(&[]);
    // The gateway's connection to the node must exist before the limit applies.
    let first_disk = cluster.attach(VOLUME);
    limit_descriptors(&cluster, NODE_A, Some(3));
    cluster.create_volume("new", 32 * MIB);
    let disk = cluster.attach("new");
    disk.write(0..32 * MIB);
    assert!(!cluster.get_image_path("new", NODE_A).exists());

    limit_descriptors(&cluster, NODE_A, None);
    first_disk.write(0..MIB);
    disk.verify_writes();
    cluster.assert_images_converge(&[VOLUME, "new"]);
}
