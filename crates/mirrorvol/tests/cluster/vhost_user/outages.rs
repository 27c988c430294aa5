//! What a guest can still do while its requests wait, and how those are counted.

use std::{thread, time::Duration};

use futures_util::poll;
use mirrorvol_vhost::protocol::*;

use super::{
    attach_guest,
    scripted_guest::{MEMORY_BYTES, ScriptedGuest, connect_channel},
};
use crate::harness::{Disk, MIB, NODES, TestCluster, Topology, VolumeState};

#[test]
fn waiting_writes_block_no_read_pause_or_reload() {
    let cluster =
        TestCluster::start_with_options(Topology::default(), &["--set=gateway.io_timeout=1h"]);
    cluster.create_volume("vm", 64 * MIB);
    let mut guest = ScriptedGuest::start(&attach_guest(&cluster, "vm", "gateway-0", &[]));
    guest.write_block(0, 1);
    cluster.kill(&NODES[1..]);
    cluster.wait_for_state("vm", VolumeState::ReadOnly);

    // Together they exceed a window.
    let heads = 1..40;
    for head in heads.clone() {
        let mut buffers = guest.prepare_request(head, VIRTIO_BLK_T_OUT, u64::from(head) * MIB);
        buffers[1] = (MEMORY_BYTES / 2, (MEMORY_BYTES / 2) as u32, false);
        guest.send_buffers(head, &buffers);
    }
    guest.verify_block(0, 1);
    guest.stop_queues();
    guest.start_queues();
    guest.verify_block(0, 1);
    cluster.control_processes("restart", &["gateway-0"]).unwrap();
    guest.verify_block(0, 1);

    cluster.start_processes(&NODES[1..]);
    heads.for_each(|_| assert_eq!(guest.wait_for_answer().1, VIRTIO_BLK_S_OK));
}

#[test]
fn new_guest_waits_for_an_unavailable_volume() {
    let cluster = TestCluster::start(Topology::default());
    cluster.create_volume("vm", MIB);
    let uri = attach_guest(&cluster, "vm", "gateway-0", &[]);
    cluster.kill(&NODES);
    let channel = connect_channel(&uri);
    let mut reading = Box::pin(channel.read_config());
    assert!(Disk::block_on(async { poll!(&mut reading) }).is_pending());
    cluster.wait_for_log("gateway-0", "refused a client");
    cluster.start_processes(&NODES);
    assert_eq!(Disk::block_on(reading).unwrap().capacity.get(), MIB / SECTOR_BYTES);
}

#[test]
fn guest_starts_beside_another_one_without_etcd() {
    let cluster = TestCluster::start(Topology::default());
    cluster.create_volume("vm", MIB);
    cluster.run(&["volume", "share", "vm"]);
    let uris = [(); 2].map(|()| attach_guest(&cluster, "vm", "gateway-0", &[]));
    let mut first = ScriptedGuest::start(&uris[0]);
    first.write_block(0, 1);
    cluster.kill(&["etcd"]);
    ScriptedGuest::start(&uris[1]).verify_block(0, 1);
}

#[test]
fn write_that_outlasts_the_io_timeout_is_not_counted_as_an_error() {
    const IO_TIMEOUT: Duration = Duration::from_secs(2);
    let option = format!("--set=gateway.io_timeout={IO_TIMEOUT:?}");
    let cluster = TestCluster::start_with_options(Topology::default(), &[&option]);
    cluster.create_volume("vm", MIB);
    let mut guest = ScriptedGuest::start(&attach_guest(&cluster, "vm", "gateway-0", &[]));
    guest.write_block(0, 1);
    cluster.kill(&NODES[1..]);
    cluster.wait_for_state("vm", VolumeState::ReadOnly);
    guest.start_write(1, 4096, 2);
    // The first read shows that the write has started, and the second that its timeout was handled.
    guest.verify_block(0, 1);
    thread::sleep(2 * IO_TIMEOUT);
    guest.verify_block(0, 1);
    cluster.start_processes(&NODES[1..]);
    assert_eq!(guest.wait_for_answer(), (1, VIRTIO_BLK_S_OK));

    let series = "mirrorvol_request_errors_total{operation=\"write\"}";
    let error_count = cluster.read_metric("gateway-0", series);
    assert_eq!(error_count, 0, "the waiting write counts as an error");
}
