//! Known bugs after a loss or a restore of etcd. Each test asserts the correct behavior, and is
//! expected to fail with the message of that assertion.

use crate::{
    attachments_explicit::get_socket,
    harness::{
        Guest, TestCluster, Topology, VolumeState,
        scenario::{VOLUME, VOLUME_BYTES, get_region},
        wait_until,
    },
    metadata_loss::{DAEMONS, probe_first_byte, rebuild_metadata, replace_etcd},
};

const SNAPSHOT: &str = "vm@daily";

#[test]
#[should_panic(expected = "the displaced guest is not fenced after the rebuild")]
fn fence_survives_a_loss_of_etcd_while_the_former_gateway_is_down() {
    let cluster = TestCluster::start_for_guests();
    let former = Guest::start(&cluster.get_uri("gateway-0", VOLUME));
    former.write_block(1);
    cluster.kill(&["gateway-0"]);
    former.start_write(2);
    cluster.run(&["volume", "takeover", VOLUME, "--gateway", "gateway-1"]);
    let successor =
        wait_until("gateway-1 serves the volume", || cluster.try_attach("gateway-1", VOLUME));
    successor.fill_range(get_region(0), 3);
    cluster.detach(VOLUME, successor);
    rebuild_metadata(&cluster, None);
    cluster.start_processes(&["gateway-0"]);

    let client = former.describe_client();
    let status = cluster.wait_for_status(VOLUME, "lists the displaced guest", |status| {
        status
            .attachments
            .iter()
            .chain(&status.fenced_clients)
            .any(|it| it.client.contains(&client))
    });
    let is_fenced = status.fenced_clients.iter().any(|it| it.client.contains(&client));
    if !is_fenced {
        former.finish_request();
    }
    assert!(is_fenced, "the displaced guest is not fenced after the rebuild: its write succeeded");
}

#[test]
#[should_panic(expected = "two stale replicas are served after the restore")]
fn stale_pair_is_not_served_after_a_restore() {
    let cluster = TestCluster::start(Topology { racks: 4, ..Topology::default() });
    cluster.create_volume(VOLUME, VOLUME_BYTES);
    let disk = cluster.attach(VOLUME);
    disk.fill_range(get_region(0), 1);
    let replicas = cluster.wait_for_state(VOLUME, VolumeState::Healthy).replicas;
    let stale_nodes = [0, 1].map(|index| replicas[index].node.as_str());
    cluster.pause(&["gateway"]);
    cluster.kill(&stale_nodes);
    let backup = cluster.snapshot_data_dir("etcd-0");
    cluster.resume(&["gateway"]);
    disk.fill_range(get_region(0), 2);
    cluster.kill(&DAEMONS);
    replace_etcd(&cluster, Some(&backup));
    cluster.start_processes(&[stale_nodes, ["controller", "gateway"]].concat());
    assert_ne!(
        probe_first_byte(&cluster),
        Some(1),
        "two stale replicas are served after the restore"
    );
}

#[test]
#[should_panic(expected = "the reader of the first snapshot read the second")]
fn reader_does_not_reach_a_recreated_snapshot_after_a_loss_of_etcd() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.fill_regions(&[(0, 1)]);
    cluster.run(&["snapshot", "create", SNAPSHOT]);
    let reader = Guest::start_reader(&cluster.get_uri("gateway-0", SNAPSHOT));
    reader.verify_block(1);
    rebuild_metadata(&cluster, None);
    wait_until("the snapshot is deleted", || {
        cluster.run_command(&["snapshot", "delete", SNAPSHOT, "--yes"])
    });
    cluster.fill_regions(&[(0, 2)]);
    cluster.run(&["snapshot", "create", SNAPSHOT]);
    cluster.restart_gateway("gateway-0");
    let verification = std::thread::spawn(move || reader.verify_block(2)).join();
    assert!(verification.is_err(), "the reader of the first snapshot read the second");
}

#[test]
#[should_panic(expected = "the detached socket serves the snapshot again")]
fn restore_does_not_reopen_a_detached_snapshot_socket() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.run(&["snapshot", "create", SNAPSHOT]);
    let (_, uri) = cluster.create_attachment(SNAPSHOT, "gateway-0", &[]);
    let backup = cluster.snapshot_data_dir("etcd-0");
    cluster.run(&["volume", "detach", SNAPSHOT]);
    wait_until("the socket is removed", || (!get_socket(&uri).exists()).then_some(()).ok_or(&uri));
    rebuild_metadata(&cluster, Some(&backup));
    synchronize_snapshot_sockets(&cluster);
    let reader = Guest::try_start(&uri, |command| command.arg("--read-only"));
    assert!(reader.is_err(), "the detached socket serves the snapshot again");
}

/// Attaches a new snapshot. The gateway applies all stored attachments before it binds that socket.
fn synchronize_snapshot_sockets(cluster: &TestCluster) {
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    wait_until("vm@barrier is created", || {
        cluster.run_command(&["snapshot", "create", "vm@barrier"])
    });
    wait_until("vm@barrier is attached", || {
        cluster.run_command(&["volume", "attach", "vm@barrier", "--gateway", "gateway-0"])
    });
}

#[test]
#[should_panic(expected = "the socket of the snapshot attachment was removed")]
fn snapshot_attachment_survives_a_loss_of_etcd() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.run(&["snapshot", "create", SNAPSHOT]);
    let (_, uri) = cluster.create_attachment(SNAPSHOT, "gateway-0", &[]);
    let reader = Guest::start_reader(&uri);
    reader.verify_block(0);
    rebuild_metadata(&cluster, None);
    synchronize_snapshot_sockets(&cluster);
    assert!(get_socket(&uri).exists(), "the socket of the snapshot attachment was removed");
    reader.verify_block(0);
}
