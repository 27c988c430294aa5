//! Bad input gets a clear error. The harness checks that no process panics.

use std::{fs, process::Command};

use mirrorvol_nbd::protocol::*;

use crate::{
    access::{exchange_bytes, load_tls_config},
    harness::{BINARY, MIB, NODES, TestCluster, Topology, VolumeState, VolumeStatus, run_program},
    raw_nbd::RawClient,
};

const SIZE_BYTES: u64 = 64 * MIB;

/// Runs `test` while the volume `vm` is attached, and checks that it was not disturbed.
fn run_with_attached_volume(test: impl FnOnce(&TestCluster)) {
    let cluster = TestCluster::start(Topology::default());
    cluster.create_volume("vm", SIZE_BYTES);
    let disk = cluster.attach("vm");
    disk.write(0..MIB);
    disk.write(SIZE_BYTES - MIB..SIZE_BYTES);
    test(&cluster);
    disk.write(MIB..2 * MIB);
    disk.verify_writes();
    let volumes: Vec<VolumeStatus> = cluster.query_json(&["volume", "list"]).unwrap();
    let volumes: Vec<_> = volumes.iter().map(|it| (it.name.as_str(), it.size_bytes)).collect();
    assert_eq!(volumes, [("vm", SIZE_BYTES)]);
    cluster.assert_images_converge(&["vm"]);
}

#[test]
fn malformed_nbd_messages_get_errors_and_change_nothing() {
    run_with_attached_volume(|cluster| {
        let mut client = RawClient::start_negotiation(cluster);
        assert_eq!(client.call_option(OPT_GO, &[0, 0, 1, 0, b'v']).0, REP_ERR_INVALID);
        for (name, expected) in
            [("other", "does not exist"), ("../vm", "invalid name"), ("", "by name")]
        {
            let (reply_type, message) = client.call_go(name);
            assert!(reply_type == REP_ERR_UNKNOWN && message.contains(expected), "{message}");
        }
        assert_eq!(client.call_go("vm").0, REP_ACK);
        let requests = [
            (CMD_WRITE, 0, SIZE_BYTES - 512, 1024, ENOSPC),
            (CMD_WRITE, 0, u64::MAX - 511, 1024, ENOSPC),
            (CMD_WRITE, 1 << 15, 0, 512, EINVAL),
            (CMD_WRITE, 0, 0, MAX_PAYLOAD_BYTES + 512, EINVAL),
            (CMD_WRITE_ZEROES, 0, 0, u32::MAX, ENOSPC),
            (CMD_TRIM, 0, SIZE_BYTES - 512, 1024, EINVAL),
            (CMD_READ, 0, SIZE_BYTES, 1, EINVAL),
            (CMD_BLOCK_STATUS, 0, 0, 512, EINVAL),
            (99, 0, 0, 512, EINVAL),
            (CMD_FLUSH, 0, 0, 0, 0),
        ];
        for request @ (command, flags, offset, length, expected) in requests {
            assert_eq!(
                client.call_command(command, flags, offset, length),
                expected,
                "{request:?}"
            );
        }

        let mut truncated_writer = RawClient::open_export(cluster, "vm");
        truncated_writer.send_request(CMD_WRITE, 0, 0, 8192);
        truncated_writer.send_bytes(&[0xee; 5000]);
        drop(truncated_writer);

        let clients = [RawClient::connect(cluster), RawClient::start_negotiation(cluster), client];
        for mut client in clients {
            client.send_bytes(&[0xff; 64]);
            client.assert_closed();
        }
        cluster.wait_for_log("gateway-0", "closed an NBD connection");
    });
}

#[test]
fn malformed_peer_messages_close_only_their_connection() {
    run_with_attached_volume(|cluster| {
        exchange_bytes(cluster, NODES[0], None, b"GET / HTTP/1.0\r\n\r\n");
        cluster.wait_for_log(NODES[0], "connection refused");
        let config = load_tls_config(&cluster.get_credentials_dir("gateway/gateway-0"));
        let frames: [(&[u8], _); 2] = [
            (b"\xff\xff\xff\xff", "exceeds the maximum"),
            (b"\x03\0\0\0\xc1\xc1\xc1", "malformed message"),
        ];
        for (frame, expected) in frames {
            assert_eq!(exchange_bytes(cluster, NODES[0], Some(config.clone()), frame), "");
            cluster.wait_for_log(NODES[0], expected);
        }
    });
}

#[test]
fn invalid_commands_name_the_cause_and_change_nothing() {
    run_with_attached_volume(|cluster| {
        let long_name = format!("volume create {} --size 1M", "a".repeat(64));
        let cases = [
            ("volume create ../a --size 1M", "invalid name"),
            ("volume create a/b --size 1M", "invalid name"),
            ("volume create é --size 1M", "invalid name"),
            (&long_name, "1 to 63"),
            ("volume create a --size 0", "positive multiple of 512"),
            ("volume create a --size 1000", "positive multiple of 512"),
            ("volume create a --size 1EiB", "up to"),
            ("volume create a --size 1X", "such as 1GiB"),
            ("volume create a --size 1M --min-write-replicas 4", "choose 1 to 3"),
            ("volume create a a --size 1M", "named twice"),
            ("volume create a vm --size 1M", "vm already exists"),
            ("volume resize vm --size 1M", "can only grow"),
            ("volume resize vm --size 1EiB", "up to"),
            ("volume resize other --size 1G", "no volume other"),
            ("volume delete vm", "--yes"),
            ("volume delete vm --yes", "has a client on gateway-0"),
            ("volume limits vm --iops 0", "positive limit"),
            ("volume status other", "no volume other"),
            ("volume lineage other", "no volume other"),
            ("volume scrub other --wait", "no volume other"),
            ("volume takeover vm --gateway other", "other is not running"),
            ("volume attach vm --gateway gateway-0 --migrate", "already writes"),
            ("volume force-promote vm --node node-0-0 --accept-data-loss", "has a client"),
            ("volume resolve vm --keep other --yes", "not assigned"),
            ("node drain other --wait", "other"),
            ("node remove node-0-0 --yes", "node-0-0"),
            ("volume list --cluster /nonexistent", "cannot read the cluster file"),
        ];
        for (command, expected) in cases {
            cluster.assert_refused(&command.split(' ').collect::<Vec<_>>(), expected);
        }
    });
}

#[test]
fn second_daemon_on_one_directory_or_socket_is_refused() {
    run_with_attached_volume(|cluster| {
        let cases = [
            ("node", NODES[0], "--listen-address=127.0.0.1:0", "locked by another process"),
            ("gateway", "gateway-0", "--max-connections=1", "another process listens"),
        ];
        for (role, name, option, expected) in cases {
            let config = cluster.read_manifest_field(name, "config_file");
            let arguments =
                ["serve", role, "--config", &config, "--metrics-address=127.0.0.1:0", option];
            cluster.assert_refused(&arguments, expected);
        }
        cluster.wait_for_state("vm", VolumeState::Healthy);
    });
}

#[test]
fn volume_is_not_created_on_too_few_racks() {
    let cluster =
        TestCluster::start(Topology { racks: 2, nodes_per_rack: 2, ..Topology::default() });
    cluster.assert_refused(&["volume", "create", "vm", "--size=1M"], "3 racks");
    assert_eq!(cluster.run(&["volume", "list", "--json"]).trim(), "[]");
}

#[test]
fn missing_etcd_executable_is_explained() {
    let directory = tempfile::tempdir().unwrap();
    // The binary also searches the source checkout that contains it.
    let binary = directory.path().join("a/b/mirrorvol");
    fs::create_dir_all(binary.parent().unwrap()).unwrap();
    run_program("cp", &[BINARY, binary.to_str().unwrap()]);
    let cluster_directory = directory.path().join("cluster");
    let mut command = Command::new(&binary);
    command.args(["local", "up", "--dir"]).arg(&cluster_directory).env_clear();
    let output = command.env("PATH", directory.path()).output().unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(1) && stderr.contains("apt-get install"), "{stderr}");
    assert!(!cluster_directory.exists());
}

#[test]
fn requests_that_need_a_stopped_etcd_say_so() {
    run_with_attached_volume(|cluster| {
        cluster.stop(&["etcd"]);
        std::thread::scope(|scope| {
            scope.spawn(|| cluster.assert_refused(&["volume", "create", "a", "--size=1M"], "etcd"));
            let (reply_type, message) = RawClient::start_negotiation(cluster).call_go("other");
            assert!(reply_type == REP_ERR_POLICY && message.contains("etcd"), "{message}");
        });
        assert_eq!(RawClient::open_export(cluster, "vm").read_data(8 * MIB, 512), [0; 512]);
        cluster.start_processes(&["etcd"]);
        cluster.wait_for_state("vm", VolumeState::Healthy);
    });
}
