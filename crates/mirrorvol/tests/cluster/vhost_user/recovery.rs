//! Requests in flight through crashes, restarts, outages and migrations.

use std::{fs::File, os::unix::fs::FileExt, process::Output};

use mirrorvol_bench::client::{
    NbdUri,
    vhost_user::driver::{QUEUE_SIZE, create_shared_file},
};
use mirrorvol_vhost::protocol::*;
use vhost::VhostBackend;

use super::{
    attach_guest,
    dirty_logs::{LOG_BYTES, reconnect_with_log, start_logging},
    scripted_guest::{MEMORY_BYTES, ScriptedGuest, locate_data, locate_status},
};
use crate::harness::{Disk, MIB, NODES, TestCluster, Topology, VolumeState};

/// Runs a guest in another process, which writes to the whole volume.
fn run_other_guest(cluster: &TestCluster, uri: &NbdUri) -> Output {
    let arguments = ["bench", &uri.to_string(), "--duration=100ms", "--prefill", "--read-back"];
    cluster.build_command(&arguments).output().unwrap()
}

#[test]
fn verified_load_has_no_error_through_crashes_and_restarts_of_its_gateway() {
    let cluster = TestCluster::start(Topology::default());
    cluster.create_volume("vm", 16 * MIB);
    let load =
        cluster.start_load_on_uris(&[("vm", attach_guest(&cluster, "vm", "gateway-0", &[]))]);
    for command in ["kill", "restart", "stop", "restart", "kill"] {
        cluster.control_processes(command, &["gateway-0"]).unwrap();
        cluster.start_processes(&["gateway-0"]);
        load.wait_for_progress();
    }
    load.finish();
    cluster.assert_images_converge(&["vm"]);
}

#[test]
fn blocked_write_outlasts_its_timeout_and_moves_with_the_guest_from_a_dead_gateway() {
    let topology = Topology { gateways: 2, ..Topology::default() };
    let cluster = TestCluster::start_with_options(topology, &["--set=gateway.io_timeout=1s"]);
    cluster.create_volume("vm", MIB);
    let source = attach_guest(&cluster, "vm", "gateway-0", &[]);
    let source_id = cluster.get_status("vm").attachments[0].id.clone();
    let mut guest = ScriptedGuest::start(&source);
    guest.write_block(0, 1);
    cluster.kill(&NODES[1..]);
    cluster.wait_for_state("vm", VolumeState::ReadOnly);

    guest.start_write(1, 4096, 2);
    // These pass it, and overwrite its entry in the available ring.
    (0..=QUEUE_SIZE).for_each(|_| guest.verify_block(0, 1));
    // The first write has succeeded, and this one has timed out twice.
    let series = "mirrorvol_request_duration_seconds_count{operation=\"write\"}";
    cluster.wait_for_metric("gateway-0", series, 3);
    // The guest can be paused meanwhile.
    Disk::block_on(guest.channel.stop_queues()).unwrap();
    guest.start_queues();
    guest.verify_block(0, 1);

    cluster.kill(&["gateway-0"]);
    cluster.start_processes(&NODES[1..]);
    let destination = attach_guest(&cluster, "vm", "gateway-1", &["--migrate"]);
    cluster.run(&["volume", "detach", "vm", "--attachment", &source_id]);
    assert_eq!(guest.driver.take_answer(0), None);
    guest.reconnect(&destination);
    assert_eq!(guest.wait_for_answer(), (1, VIRTIO_BLK_S_OK));
    guest.verify_block(4096, 2);
}

#[test]
fn connection_outlasts_refusals_of_its_volume_and_a_restart_between_them() {
    let cluster = TestCluster::start(Topology::default());
    cluster.create_volume("vm", MIB);
    let uri = attach_guest(&cluster, "vm", "gateway-0", &[]);
    let mut guest = ScriptedGuest::start(&uri);
    guest.write_block(0, 1);
    cluster.kill(&["gateway-0"]);
    cluster.kill(&NODES);
    guest.start_write(1, 4096, 2);
    cluster.start_processes(&["gateway-0"]);
    guest.reconnect(&uri);
    cluster.wait_for_log("gateway-0", "refused a client");
    cluster.control_processes("restart", &["gateway-0"]).unwrap();
    cluster.start_processes(&NODES);
    assert_eq!(guest.wait_for_answer(), (1, VIRTIO_BLK_S_OK));
    guest.verify_block(0, 1);
    guest.verify_block(4096, 2);
}

#[test]
fn resent_write_never_follows_another_writer() {
    let cluster = TestCluster::start(Topology::default());
    cluster.create_volume("vm", MIB);
    let uri = attach_guest(&cluster, "vm", "gateway-0", &[]);
    let assert_other_guest_refused = || assert!(!run_other_guest(&cluster, &uri).status.success());
    let mut guest = ScriptedGuest::start(&uri);
    guest.write_block(0, 1);
    assert_other_guest_refused();

    // A guest whose queues were running may return with a request, whoever closed its connection.
    cluster.kill(&["gateway-0"]);
    guest.start_write(1, 0, 2);
    cluster.start_processes(&["gateway-0"]);
    guest.reconnect(&uri);
    assert_eq!(guest.wait_for_answer(), (1, VIRTIO_BLK_S_OK));
    drop(guest);
    cluster.wait_for_status("vm", "has no owner", |status| status.owner.is_none());
    assert_other_guest_refused();

    let mut guest = ScriptedGuest::start(&uri);
    guest.write_block(0, 3);
    Disk::block_on(guest.channel.disconnect()).unwrap();
    let output = run_other_guest(&cluster, &uri);
    assert!(output.status.success(), "{output:?}");

    let mut guest = ScriptedGuest::start(&uri);
    cluster.run(&["volume", "detach", "vm"]);
    let mut successor = ScriptedGuest::start(&attach_guest(&cluster, "vm", "gateway-0", &[]));
    successor.write_block(0, 4);
    guest.start_write(1, 0, 5);
    guest.wait_until_closed();
    successor.verify_block(0, 4);
    assert_eq!(guest.driver.take_answer(0), None);
}

#[test]
fn dirty_log_has_the_changed_pages_after_a_restart_and_all_pages_after_a_crash() {
    let cluster = TestCluster::start(Topology::default());
    cluster.create_volume("vm", MIB);
    let uri = attach_guest(&cluster, "vm", "gateway-0", &[]);
    let mut guest = ScriptedGuest::start(&uri);
    guest.write_block(0, 1);
    let log = create_shared_file(LOG_BYTES).unwrap();
    start_logging(&guest, &log);
    // The first answer follows the change of every used ring's marker.
    guest.verify_block(0, 1);
    guest.call_backend(|frontend| frontend.get_features().map(drop));
    log.write_all_at(&[0; LOG_BYTES as usize], 0).unwrap();
    let list_dirty_addresses = |log: &File| {
        let mut bits = [0; LOG_BYTES as usize];
        log.read_exact_at(&mut bits, 0).unwrap();
        let pages =
            (0..LOG_BYTES * 8).filter(|page| bits[*page as usize / 8] >> (page % 8) & 1 == 1);
        Vec::from_iter(pages.map(|page| page * 4096))
    };
    for _ in 0..2 {
        guest.verify_block(0, 1);
        let expected = [guest.driver.get_layout(0).used, locate_status(0), locate_data(0)];
        // The reply follows the device's last store to the ring.
        guest.call_backend(|frontend| frontend.get_features().map(drop));
        assert_eq!(list_dirty_addresses(&log), expected);
        log.write_all_at(&[0; LOG_BYTES as usize], 0).unwrap();
        cluster.control_processes("restart", &["gateway-0"]).unwrap();
    }

    cluster.kill(&["gateway-0"]);
    cluster.start_processes(&["gateway-0"]);
    reconnect_with_log(&mut guest, &uri, &log);
    assert_eq!(list_dirty_addresses(&log).len() as u64, MEMORY_BYTES / 4096);
    guest.verify_block(0, 1);
}

#[test]
fn source_that_reconnects_after_its_migration_repeats_no_write() {
    let cluster = TestCluster::start(Topology { gateways: 2, ..Topology::default() });
    cluster.create_volume("vm", MIB);
    let uri = attach_guest(&cluster, "vm", "gateway-0", &[]);
    let (mut source, log) = (ScriptedGuest::start(&uri), create_shared_file(LOG_BYTES).unwrap());
    let mut destination =
        ScriptedGuest::start(&attach_guest(&cluster, "vm", "gateway-1", &["--migrate"]));
    cluster.kill(&["gateway-0"]);
    source.start_write(1, 0, 1);
    cluster.start_processes(&["gateway-0"]);
    destination.write_block(0, 2);

    reconnect_with_log(&mut source, &uri, &log);
    cluster.control_processes("restart", &["gateway-0"]).unwrap();
    Disk::block_on(source.channel.read_config()).unwrap();
    // This waits for any request that has started.
    Disk::block_on(source.channel.stop_queues()).unwrap();
    assert_eq!(source.driver.take_answer(0), None);
    destination.verify_block(0, 2);

    // After a failed migration, QEMU stops logging when the guest continues.
    source.start_queues();
    assert_eq!(source.wait_for_answer(), (1, VIRTIO_BLK_S_OK));
}

#[test]
fn write_is_repeated_after_a_crash_unless_the_other_gateway_has_written() {
    let cluster = TestCluster::start(Topology { gateways: 2, ..Topology::default() });
    cluster.create_volume("vm", MIB);
    let uri = attach_guest(&cluster, "vm", "gateway-0", &[]);
    let mut source = ScriptedGuest::start(&uri);
    let mut destination =
        ScriptedGuest::start(&attach_guest(&cluster, "vm", "gateway-1", &["--migrate"]));
    source.write_block(0, 1);
    let crash_with_write = |source: &mut ScriptedGuest, byte| {
        cluster.kill(&["gateway-0"]);
        source.start_write(1, 0, byte);
        cluster.start_processes(&["gateway-0"]);
    };

    crash_with_write(&mut source, 2);
    destination.verify_block(0, 1);
    source.reconnect(&uri);
    assert_eq!(source.wait_for_answer(), (1, VIRTIO_BLK_S_OK));

    crash_with_write(&mut source, 3);
    destination.write_block(0, 4);
    source.reconnect(&uri);
    let answer = source.wait_for_answer();
    destination.verify_block(0, 4);
    assert_eq!(answer, (1, VIRTIO_BLK_S_IOERR));
    source.write_block(0, 5);
}
