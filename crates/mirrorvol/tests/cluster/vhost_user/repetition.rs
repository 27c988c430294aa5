//! Which of a migration's two copies of a guest has its unanswered writes executed.

use mirrorvol_bench::client::NbdUri;
use mirrorvol_vhost::protocol::{VIRTIO_BLK_S_IOERR, VIRTIO_BLK_S_OK, VIRTIO_BLK_T_IN};

use super::{
    attach_guest,
    scripted_guest::{ScriptedGuest, locate_status},
};
use crate::harness::{MIB, NODES, TestCluster, Topology, wait_until};

/// Returns a paused source whose head 1 writes the byte 2, and its copy at the destination's URI.
fn copy_guest_with_write() -> (TestCluster, ScriptedGuest, ScriptedGuest, NbdUri) {
    let cluster = TestCluster::start(Topology { gateways: 2, ..Topology::default() });
    cluster.create_volume("vm", MIB);
    let mut source = ScriptedGuest::start(&attach_guest(&cluster, "vm", "gateway-0", &[]));
    let uri = attach_guest(&cluster, "vm", "gateway-1", &["--migrate"]);
    source.write_block(0, 1);
    source.stop_queues();
    source.start_write(1, 0, 2);
    let destination = source.copy_guest(&uri);
    (cluster, source, destination, uri)
}

/// The copy has a read as its `head`. That is answered, so the device has examined the write before it.
fn reconnect_paused_copy(
    cluster: &TestCluster,
    gateway: &str,
    copy: &mut ScriptedGuest,
    uri: &NbdUri,
    head: u16,
) {
    cluster.kill(&[gateway]);
    copy.send_buffers(head, &copy.prepare_request(head, VIRTIO_BLK_T_IN, 4096));
    cluster.start_processes(&[gateway]);
    copy.reconnect(uri);
    wait_until("the read is answered", || {
        let status = copy.driver.read_bytes(locate_status(head), 1)[0];
        (u32::from(status) == VIRTIO_BLK_S_OK).then_some(()).ok_or(status)
    });
}

#[test]
fn abandoned_destination_repeats_no_write_even_after_the_detach_of_the_source() {
    let (cluster, mut source, mut destination, uri) = copy_guest_with_write();
    source.start_queues();
    assert_eq!(source.wait_for_answer(), (1, VIRTIO_BLK_S_OK));
    source.write_block(0, 3);

    let mut reconnect_destination =
        |head| reconnect_paused_copy(&cluster, "gateway-1", &mut destination, &uri, head);
    reconnect_destination(2);
    source.verify_block(0, 3);
    let source_id = &cluster.get_status("vm").attachments[0].id;
    cluster.run(&["volume", "detach", "vm", "--attachment", source_id]);
    reconnect_destination(3);
    cluster.run(&["volume", "detach", "vm"]);
    ScriptedGuest::start(&attach_guest(&cluster, "vm", "gateway-0", &[])).verify_block(0, 3);
}

#[test]
fn abandoned_destination_on_the_gateway_of_its_source_repeats_no_write() {
    let cluster = TestCluster::start(Topology::default());
    cluster.create_volume("vm", MIB);
    cluster.run(&["volume", "share", "vm"]);
    let mut source = ScriptedGuest::start(&attach_guest(&cluster, "vm", "gateway-0", &[]));
    let uri = attach_guest(&cluster, "vm", "gateway-0", &["--migrate"]);
    source.stop_queues();
    source.start_write(1, 0, 2);
    let mut destination = source.copy_guest(&uri);
    source.start_queues();
    assert_eq!(source.wait_for_answer(), (1, VIRTIO_BLK_S_OK));
    source.write_block(0, 3);

    reconnect_paused_copy(&cluster, "gateway-0", &mut destination, &uri, 2);
    let source_id = &cluster.get_status("vm").attachments[0].id;
    cluster.run(&["volume", "detach", "vm", "--attachment", source_id]);
    reconnect_paused_copy(&cluster, "gateway-0", &mut destination, &uri, 3);
    cluster.run(&["volume", "detach", "vm"]);
    ScriptedGuest::start(&attach_guest(&cluster, "vm", "gateway-0", &[])).verify_block(0, 3);
}

/// Returns a paused guest whose write of 2 has taken effect, and another that has replaced it by 3.
fn pause_guest_with_replaced_write() -> (TestCluster, ScriptedGuest, ScriptedGuest) {
    let cluster = TestCluster::start(Topology::default());
    cluster.create_volume("vm", MIB);
    cluster.run(&["volume", "share", "vm"]);
    let [mut paused, mut other] =
        [(); 2].map(|()| ScriptedGuest::start(&attach_guest(&cluster, "vm", "gateway-0", &[])));
    paused.write_block(0, 1);
    cluster.pause(&NODES);
    paused.start_write(1, 0, 2);
    let record_address = paused.driver.get_layout(0).locate_available_event();
    wait_until("the device has taken the write", || {
        let event = paused.driver.read_bytes(record_address, 1)[0];
        (event == 2).then_some(()).ok_or(event)
    });
    paused.stop_queues();
    cluster.resume(&NODES);
    other.write_block(0, 3);
    (cluster, paused, other)
}

fn resume_guest_with_replaced_write(gateway_command: Option<&str>) {
    let (cluster, mut paused, mut other) = pause_guest_with_replaced_write();
    if let Some(command) = gateway_command {
        wait_until("the gateway restarts", || cluster.control_processes(command, &["gateway-0"]));
    }
    paused.start_queues();
    let answer = paused.wait_for_answer();
    assert_eq!(answer, (1, VIRTIO_BLK_S_IOERR), "the replaced write is repeated");
    other.verify_block(0, 3);
}

#[test]
fn resumed_guest_repeats_no_write_that_another_client_has_replaced() {
    resume_guest_with_replaced_write(None);
}

/// Known issue: only the process that has withdrawn a write knows what has replaced it.
#[test]
#[should_panic(expected = "the replaced write is repeated")]
fn resumed_guest_repeats_no_replaced_write_after_a_reload() {
    resume_guest_with_replaced_write(Some("restart"));
}

/// Known issue: the destination's device takes the withdrawn write for a new one.
#[test]
#[should_panic(expected = "the replaced write is repeated")]
fn migrated_guest_repeats_no_write_that_another_client_has_replaced() {
    let (cluster, source, mut other) = pause_guest_with_replaced_write();
    let uri = attach_guest(&cluster, "vm", "gateway-0", &["--migrate"]);
    let mut destination = source.copy_guest(&uri);
    destination.start_queues();
    let answer = destination.wait_for_answer();
    assert_ne!(answer, (1, VIRTIO_BLK_S_OK), "the replaced write is repeated");
    other.verify_block(0, 3);
}

fn create_snapshot_through_reader(has_idle_writer: bool) {
    let cluster = TestCluster::start(Topology { gateways: 2, ..Topology::default() });
    cluster.create_volume("vm", MIB);
    let mut reader =
        ScriptedGuest::start(&attach_guest(&cluster, "vm", "gateway-0", &["--read-only"]));
    if has_idle_writer {
        attach_guest(&cluster, "vm", "gateway-0", &[]);
    }
    let uri = attach_guest(&cluster, "vm", "gateway-1", &["--migrate"]);
    let mut guest = ScriptedGuest::start(&uri);
    guest.write_block(0, 1);
    cluster.kill(&["gateway-1"]);
    guest.start_write(1, 0, 2);
    reader.verify_block(0, 1);
    wait_until("the snapshot exists", || cluster.run_command(&["snapshot", "create", "vm@daily"]));
    cluster.start_processes(&["gateway-1"]);
    guest.reconnect(&uri);
    assert_eq!(guest.wait_for_answer(), (1, VIRTIO_BLK_S_OK), "the write has failed");
}

#[test]
fn snapshot_through_the_gateway_of_a_reader_fails_no_write() {
    create_snapshot_through_reader(false);
}

/// Known issue: the lineage does not show whether that gateway has written for its writer.
#[test]
#[should_panic(expected = "the write has failed")]
fn snapshot_through_the_gateway_of_an_idle_writer_fails_no_write() {
    create_snapshot_through_reader(true);
}

#[test]
fn destination_that_has_run_repeats_its_only_write_after_a_crash() {
    let (cluster, mut source, mut destination, uri) = copy_guest_with_write();
    source.start_queues();
    assert_eq!(source.wait_for_answer(), (1, VIRTIO_BLK_S_OK));
    source.stop_queues();
    destination.driver = source.driver.copy_driver().unwrap();
    destination.start_queues();

    cluster.kill(&["gateway-1"]);
    destination.start_write(1, 0, 3);
    cluster.start_processes(&["gateway-1"]);
    destination.reconnect(&uri);
    assert_eq!(destination.wait_for_answer(), (1, VIRTIO_BLK_S_OK));
}

#[test]
fn pause_fails_no_write_that_follows_the_other_gateways_last() {
    let (cluster, mut source, mut destination, _) = copy_guest_with_write();
    destination.start_queues();
    assert_eq!(destination.wait_for_answer(), (1, VIRTIO_BLK_S_OK));
    source.start_queues();
    assert_eq!(source.wait_for_answer(), (1, VIRTIO_BLK_S_OK));
    source.stop_queues();
    cluster.control_processes("restart", &["gateway-0"]).unwrap();
    source.start_write(1, 0, 3);
    source.start_queues();
    assert_eq!(source.wait_for_answer(), (1, VIRTIO_BLK_S_OK));
}
