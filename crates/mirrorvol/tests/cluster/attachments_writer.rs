//! One process writes through the socket of `volume attach`, whether or not it is connected.

use std::fs;

use crate::{
    attachments_explicit::get_socket,
    harness::{Guest, TestCluster, wait_until},
};

#[test]
fn idle_guest_stays_the_writer_of_its_socket_across_a_restart_or_crash_of_its_gateway() {
    let cluster = TestCluster::start_for_guests();
    let (_, uri) = cluster.create_attachment("vm", "gateway-0", &[]);
    let guest = Guest::start(&uri);
    let description = guest.describe_client();
    cluster.wait_for_status("vm", "names its writer", |status| {
        status.attachments[0].client.ends_with(&description)
    });
    for (byte, stop_gateway) in [(1, TestCluster::stop as fn(&_, &[&str])), (2, TestCluster::kill)]
    {
        guest.write_block(byte);
        stop_gateway(&cluster, &["gateway-0"]);
        fs::remove_dir_all(get_socket(&uri).parent().unwrap()).unwrap();
        cluster.start_processes(&["gateway-0"]);
        Guest::assert_read_only(&uri);
        guest.verify_block(byte);
    }
}

#[test]
fn reader_that_connects_before_the_guest_has_reconnected_leaves_it_writable() {
    let cluster = TestCluster::start_for_guests();
    let (_, uri) = cluster.create_attachment("vm", "gateway-0", &[]);
    let guest = Guest::start(&uri);
    guest.write_block(1);
    cluster.restart_gateway("gateway-0");
    let reader = Guest::start_reader(&uri);
    reader.verify_block(1);
    guest.write_block(2);
    reader.verify_block(2);
}

#[test]
fn guest_that_exited_without_a_connection_leaves_its_socket_to_the_next_process() {
    let cluster = TestCluster::start_for_guests();
    let (_, uri) = cluster.create_attachment("vm", "gateway-0", &[]);
    for byte in 1..=2 {
        let guest = Guest::start(&uri);
        guest.verify_block(byte - 1);
        guest.write_block(byte);
        cluster.restart_gateway("gateway-0");
    }
}

#[test]
fn guest_that_started_while_etcd_was_down_stays_the_writer_across_a_crash_of_its_gateway() {
    let cluster = TestCluster::start_for_guests();
    let (_, uri) = cluster.create_attachment("vm", "gateway-0", &[]);
    let former = Guest::start(&uri);
    former.write_block(1);
    cluster.kill(&["etcd"]);
    drop(former);
    let guest = Guest::start(&uri);
    guest.write_block(2);
    cluster.kill(&["gateway-0"]);
    cluster.start_processes(&["etcd", "gateway-0"]);
    wait_until("the socket exists", || fs::metadata(get_socket(&uri)));
    Guest::assert_read_only(&uri);
    guest.verify_block(2);
    guest.write_block(3);
}

#[test]
fn revoking_the_sharing_fences_the_second_writer_of_a_socket() {
    let cluster = TestCluster::start_for_guests();
    let (_, uri) = cluster.create_attachment("vm", "gateway-0", &[]);
    cluster.run(&["volume", "share", "vm"]);
    let (first, second) = (Guest::start(&uri), Guest::start(&uri));
    second.write_block(1);
    cluster.run(&["volume", "share", "vm", "--revoke"]);
    second.start_write(2);
    cluster.wait_for_refusal(&second);
    first.verify_block(1);
    first.write_block(3);
    drop(first);
    cluster.wait_for_refusal(&second);
    Guest::start(&uri).verify_block(3);
}
