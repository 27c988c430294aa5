//! Which of a migration's two copies of a guest has its unanswered writes executed.

use mirrorvol_bench::client::NbdUri;
use mirrorvol_vhost::protocol::{VIRTIO_BLK_S_OK, VIRTIO_BLK_T_IN};

use super::{attach_guest, scripted_guest::ScriptedGuest};
use crate::harness::{MIB, TestCluster, Topology, wait_until};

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

#[test]
fn abandoned_destination_repeats_no_write_even_after_the_detach_of_the_source() {
    let (cluster, mut source, mut destination, uri) = copy_guest_with_write();
    source.start_queues();
    assert_eq!(source.wait_for_answer(), (1, VIRTIO_BLK_S_OK));
    source.write_block(0, 3);

    // The read is answered, so the device has examined the write before it.
    let mut reconnect_destination = |head| {
        cluster.kill(&["gateway-1"]);
        destination.send_buffers(head, &destination.prepare_request(head, VIRTIO_BLK_T_IN, 4096));
        cluster.start_processes(&["gateway-1"]);
        destination.reconnect(&uri);
        let layout = destination.driver.get_layout(0);
        wait_until("the read is answered", || {
            let index = destination.driver.read_bytes(layout.locate_used_index(), 1)[0];
            (u16::from(index) >= head).then_some(()).ok_or(index)
        });
    };
    reconnect_destination(2);
    source.verify_block(0, 3);
    let source_id = &cluster.get_status("vm").attachments[0].id;
    cluster.run(&["volume", "detach", "vm", "--attachment", source_id]);
    reconnect_destination(3);
    cluster.run(&["volume", "detach", "vm"]);
    ScriptedGuest::start(&attach_guest(&cluster, "vm", "gateway-0", &[])).verify_block(0, 3);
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
