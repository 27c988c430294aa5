//! `volume detach` succeeds only once its clients have stopped, and stops no other client.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    thread,
};

use crate::{
    attachments::start_with_etcd_proxy,
    attachments_explicit::get_socket,
    harness::{Guest, NODES, TestCluster, VolumeState, wait_until},
};

const UNCONFIRMED: &str = "may still use";
const UNCHANGED: &str = "are unchanged";
const FORCED_DELETION: [&str; 5] = ["volume", "delete", "vm", "--yes", "--force"];

/// Waits until `gateway-0` owns no volume, and checks that the request of `guest` gets no reply.
fn wait_until_fenced(cluster: &TestCluster, guest: &Guest) {
    wait_until("the gateway is fenced", || {
        guest.assert_request_waits();
        let count = cluster.read_metric("gateway-0", "mirrorvol_owned_volumes");
        (count == 0).then_some(()).ok_or(count)
    });
}

#[test]
fn detach_fails_until_a_node_has_stored_it() {
    let (cluster, is_reachable) = start_with_etcd_proxy();
    let (id, uri) = cluster.create_attachment("vm", "gateway-0", &[]);
    let (_, read_only_uri) = cluster.create_attachment("vm", "gateway-0", &["--read-only"]);
    let guest = Guest::start(&uri);
    guest.write_block(1);
    let detach = ["volume", "detach", "vm", "--attachment", &id];

    is_reachable.store(false, Ordering::SeqCst);
    let nodes = cluster.select_processes("node");
    nodes.iter().for_each(|node| cluster.pause_all_threads(node.name.as_str()));
    for _ in 0..2 {
        cluster.assert_refused(&detach, UNCONFIRMED);
    }
    cluster.kill(&["controller"]);
    cluster.resume(&["node"]);
    cluster.start_processes(&["controller"]);
    cluster.run(&detach);
    cluster.kill(&["controller"]);

    guest.start_write(2);
    wait_until_fenced(&cluster, &guest);
    is_reachable.store(true, Ordering::SeqCst);
    let start_reader = || Guest::try_start(&read_only_uri, |command| command.arg("--read-only"));
    wait_until("a reader starts", start_reader).verify_block(1);
    guest.assert_request_waits();
}

#[test]
fn readers_that_attach_and_detach_fail_no_request_of_the_writer() {
    let cluster = TestCluster::start_for_guests();
    let disk = cluster.attach("vm");
    disk.write_blocks(0..1);
    let is_finished = AtomicBool::new(false);
    let run_readers = || {
        for _ in 0..10 {
            let (id, uri) = cluster.create_attachment("vm", "gateway-0", &["--read-only"]);
            let reader = Guest::start_reader(&uri);
            cluster.run(&["volume", "detach", "vm", "--attachment", &id]);
            reader.start_read(0);
            reader.assert_request_waits();
        }
    };
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_finished.load(Ordering::SeqCst) {
                disk.write_blocks(0..16);
                disk.verify_writes();
            }
        });
        let results = [scope.spawn(run_readers), scope.spawn(run_readers)].map(|it| it.join());
        is_finished.store(true, Ordering::SeqCst);
        results.into_iter().for_each(Result::unwrap);
    });
    disk.verify_writes();
}

#[test]
fn detach_of_a_reader_fails_rather_than_stop_a_writer_whose_gateway_cannot_reach_etcd() {
    let (cluster, is_reachable) = start_with_etcd_proxy();
    let guest = Guest::start(&cluster.create_attachment("vm", "gateway-0", &[]).1);
    let (id, uri) = cluster.create_attachment("vm", "gateway-0", &["--read-only"]);
    let _reader = Guest::start_reader(&uri);
    guest.write_block(1);
    let detach = ["volume", "detach", "vm", "--attachment", &id];

    is_reachable.store(false, Ordering::SeqCst);
    cluster.assert_refused(&detach, UNCHANGED);
    guest.write_block(2);
}

#[test]
fn detach_of_a_stopped_gateways_reader_does_not_stop_a_writer_whose_gateway_cannot_reach_etcd() {
    let (cluster, is_reachable) = start_with_etcd_proxy();
    let (id, _) = cluster.create_attachment("vm", "gateway-1", &["--read-only"]);
    let guest = Guest::start(&cluster.create_attachment("vm", "gateway-0", &["--migrate"]).1);
    cluster.stop(&["gateway-1"]);
    let count_owned_volumes = || cluster.read_metric("gateway-0", "mirrorvol_owned_volumes");
    // A migration's idle gateway acquires the volume only for a request.
    guest.write_block(1);
    wait_until("gateway-0 is the owner", || (count_owned_volumes() == 1).then_some(()).ok_or(()));

    is_reachable.store(false, Ordering::SeqCst);
    // The writer must continue whether the detach succeeds or fails.
    cluster.run_command(&["volume", "detach", "vm", "--attachment", &id]).ok();
    guest.start_write(2);
    // A fenced gateway cannot acquire the volume without etcd, so its write can only time out.
    let is_written = wait_until("the write completes or gateway-0 is fenced", || {
        guest.poll_request().or_else(|| (count_owned_volumes() == 0).then_some(false)).ok_or(())
    });
    assert!(is_written, "the reader's detach stopped the writer");
}

#[test]
fn repeated_detach_of_a_reader_succeeds_once_the_writers_gateway_reaches_etcd() {
    let (cluster, is_reachable) = start_with_etcd_proxy();
    let guest = Guest::start(&cluster.create_attachment("vm", "gateway-0", &[]).1);
    let (id, uri) = cluster.create_attachment("vm", "gateway-0", &["--read-only"]);
    let detach = ["volume", "detach", "vm", "--attachment", &id];

    is_reachable.store(false, Ordering::SeqCst);
    cluster.assert_refused(&detach, UNCHANGED);
    is_reachable.store(true, Ordering::SeqCst);
    for _ in 0..2 {
        cluster.run(&detach);
    }
    let socket = get_socket(&uri);
    wait_until("the socket is removed", || (!socket.exists()).then_some(()).ok_or(socket));
    guest.write_block(1);
}

#[test]
fn deletion_fails_until_a_node_has_stored_the_detach() {
    let (cluster, is_reachable) = start_with_etcd_proxy();
    let guest = Guest::start(&cluster.create_attachment("vm", "gateway-0", &[]).1);
    guest.write_block(1);

    is_reachable.store(false, Ordering::SeqCst);
    let nodes = cluster.select_processes("node");
    nodes.iter().for_each(|node| cluster.pause_all_threads(node.name.as_str()));
    cluster.assert_refused(&FORCED_DELETION, UNCONFIRMED);
    cluster.assert_refused(&["volume", "delete", "vm", "--yes"], UNCONFIRMED);
    cluster.resume(&["node"]);
    cluster.run(&FORCED_DELETION);
    cluster.kill(&["controller"]);

    guest.start_write(2);
    wait_until_fenced(&cluster, &guest);
}

#[test]
fn volume_whose_gateway_and_nodes_are_lost_is_deleted_after_the_removal_of_its_nodes() {
    let cluster = TestCluster::start_for_guests();
    let guest = Guest::start(&cluster.create_attachment("vm", "gateway-0", &[]).1);
    guest.write_block(1);
    let replicas = cluster.get_status("vm").replicas;
    cluster.kill(&["gateway-0", "node"]);
    cluster.assert_refused(&FORCED_DELETION, "mirrorvol node remove");
    for replica in replicas {
        cluster.run(&["node", "remove", replica.node.as_str(), "--yes"]);
    }
    cluster.run(&FORCED_DELETION);
}

#[test]
fn resize_fails_until_the_owners_gateway_confirms_it() {
    let (cluster, is_reachable) = start_with_etcd_proxy();
    let _disk = cluster.attach("vm");
    let resize = ["volume", "resize", "vm", "--size", "64MiB"];
    is_reachable.store(false, Ordering::SeqCst);
    cluster.assert_refused(&resize, "has not confirmed");
    is_reachable.store(true, Ordering::SeqCst);
    wait_until("the resize succeeds", || cluster.run_command(&resize));
    assert_eq!(cluster.attach("vm").volume.client.get_size_bytes(), 64 << 20);
}

#[test]
fn resize_fails_while_a_partitioned_former_owner_can_accept_connections() {
    let (cluster, is_reachable) = start_with_etcd_proxy();
    let partition_count = Arc::<AtomicUsize>::default();
    NODES.iter().for_each(|node| cluster.start_node_proxy(node, partition_count.clone()));
    let (_, source_uri) = cluster.create_attachment("vm", "gateway-0", &[]);
    let (_, target_uri) = cluster.create_attachment("vm", "gateway-1", &["--migrate"]);
    let source = cluster.try_attach_uri(&source_uri, "vm").unwrap();
    source.write(0..4096);
    cluster.stop(&["controller", "gateway-1"]);
    is_reachable.store(false, Ordering::SeqCst);
    partition_count.fetch_add(1, Ordering::SeqCst);
    cluster.start_processes(&["controller", "gateway-1"]);
    let target = wait_until("the target attaches", || cluster.try_attach_uri(&target_uri, "vm"));
    target.write(0..4096);

    let resize = ["volume", "resize", "vm", "--size", "64MiB"];
    let result = cluster.run_command(&resize);
    let disk = cluster.try_attach_uri(&source_uri, "vm");
    let size_bytes = disk.map(|disk| disk.volume.client.get_size_bytes());
    assert!(
        result.is_err_and(|error| error.to_string().contains("gateway-0 has not confirmed")),
        "a connection after the resize got {size_bytes:?}"
    );
    cluster.kill(&["gateway-0"]);
    is_reachable.store(true, Ordering::SeqCst);
    cluster.start_processes(&["gateway-0"]);
    wait_until("the resize succeeds", || cluster.run_command(&resize));
}

#[test]
fn repeated_detach_and_evacuation_fail_until_the_end_is_as_durable_as_a_write() {
    let cluster = TestCluster::start_for_guests();
    cluster.create_attachment("vm", "gateway-0", &[]);
    cluster.stop(&["node"]);
    let commands =
        [&["gateway", "evacuate", "gateway-0", "--yes"][..], &["volume", "detach", "vm"]];
    for command in commands.repeat(2) {
        cluster.assert_refused(command, UNCONFIRMED);
    }
    cluster.start_processes(&NODES[..1]);
    cluster.assert_refused(commands[1], UNCONFIRMED);
    cluster.start_processes(&NODES[1..2]);
    for command in commands {
        wait_until("the command succeeds", || cluster.run_command(command));
    }
}

#[test]
fn detach_needs_no_operator_after_the_loss_of_a_rack_and_the_gateway() {
    let cluster = TestCluster::start_for_guests();
    let guest = Guest::start(&cluster.create_attachment("vm", "gateway-0", &[]).1);
    guest.write_block(1);
    cluster.wait_for_state("vm", VolumeState::Healthy);
    cluster.pause(&["gateway-0", NODES[0]]);
    cluster.run(&["volume", "detach", "vm"]);
    Guest::start(&cluster.create_attachment("vm", "gateway-1", &[]).1).verify_block(1);
}

#[test]
fn failed_detach_of_a_read_only_volume_fails_only_the_evacuation_of_its_own_gateway() {
    let cluster = TestCluster::start_for_guests();
    let guest = Guest::start(&cluster.create_attachment("vm", "gateway-0", &[]).1);
    guest.write_block(1);
    cluster.wait_for_state("vm", VolumeState::Healthy);
    cluster.kill(&["gateway-0", NODES[0], NODES[1]]);
    cluster.assert_refused(&["volume", "detach", "vm"], UNCONFIRMED);
    cluster.run(&["gateway", "evacuate", "gateway-1", "--yes"]);
    cluster.assert_refused(&["gateway", "evacuate", "gateway-0", "--yes"], UNCONFIRMED);
}

#[test]
fn failed_commands_do_not_prolong_the_outage_of_a_running_guest() {
    let cluster = TestCluster::start_for_guests();
    let (_, uri) = cluster.create_attachment("vm", "gateway-0", &[]);
    let (reader_id, _) = cluster.create_attachment("vm", "gateway-0", &["--read-only"]);
    let disk = cluster.try_attach_uri(&uri, "vm").unwrap();
    disk.write_blocks(0..1);
    cluster.kill(&["node"]);
    let attach = ["volume", "attach", "vm", "--gateway", "gateway-1", "--migrate"];
    cluster.assert_refused(&attach, UNCHANGED);
    cluster.start_processes(&NODES[..1]);
    cluster.assert_refused(&["volume", "detach", "vm", "--attachment", &reader_id], UNCHANGED);
    cluster.start_processes(&NODES[1..2]);
    disk.write_blocks(1..2);
    disk.verify_writes();
}

#[test]
fn changes_of_a_read_only_volumes_list_close_no_other_connection() {
    let cluster = TestCluster::start_for_guests();
    let (_, uri) = cluster.create_attachment("vm", "gateway-0", &[]);
    let disk = cluster.try_attach_uri(&uri, "vm").unwrap();
    cluster.wait_for_state("vm", VolumeState::Healthy);
    cluster.kill(&NODES[..2]);
    cluster.wait_for_state("vm", VolumeState::ReadOnly);
    for _ in 0..3 {
        cluster.create_attachment("vm", "gateway-0", &["--read-only"]);
        disk.verify_range(0..4096);
    }
}

/// The gateway cannot distinguish its partition from an outage of etcd, through which I/O continues.
#[test]
fn guest_of_a_failed_detach_is_served_until_its_successor_attaches() {
    let (cluster, is_reachable) = start_with_etcd_proxy();
    let guest = Guest::start(&cluster.create_attachment("vm", "gateway-0", &[]).1);
    guest.write_block(1);
    is_reachable.store(false, Ordering::SeqCst);
    cluster.pause(&["node"]);
    cluster.assert_refused(&["volume", "detach", "vm"], UNCONFIRMED);
    // The nodes would otherwise execute the controller's queued requests.
    cluster.kill(&["controller"]);
    cluster.resume(&["node"]);
    guest.start_write(2);

    let uri = cluster.get_uri("gateway-1", "vm");
    let successor = wait_until("the successor starts", || Guest::try_start(&uri, |it| it));
    successor.write_block(3);
    guest.poll_request();
    guest.start_write(4);
    wait_until_fenced(&cluster, &guest);
    successor.verify_block(3);
}

#[test]
fn detach_from_a_dead_gateway_ends_the_wait_for_its_saved_acked_position() {
    let cluster = TestCluster::start_for_guests();
    let guest = Guest::start(&cluster.create_attachment("vm", "gateway-0", &[]).1);
    guest.write_block(1);
    cluster.wait_for_state("vm", VolumeState::Healthy);
    cluster.kill(&["gateway-0", "node"]);
    cluster.start_processes(&["node"]);
    cluster.wait_for_status_text("cluster recover --without gateway-0");
    cluster.run(&["volume", "detach", "vm"]);
    Guest::start(&cluster.create_attachment("vm", "gateway-1", &[]).1).verify_block(1);
}
