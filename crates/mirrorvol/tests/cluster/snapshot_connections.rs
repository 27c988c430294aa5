//! What a snapshot's open connection and its attachment must outlast.

use std::{thread, time::Duration};

use mirrorvol_core::{attachment::AttachmentState, record::VolumeRecord};
use mirrorvol_nbd::protocol::*;

use crate::{
    harness::{Disk, TestCluster, VolumeState, scenario::VOLUME, wait_until},
    metadata_loss::{read_first_byte, rebuild_metadata},
    raw_nbd::RawClient,
};

const SNAPSHOT: &str = "vm@tuesday";

fn start_with_snapshots(options: &[&str]) -> TestCluster {
    let cluster = TestCluster::start_with_volume(options);
    cluster.run(&["snapshot", "create", "vm@monday"]);
    cluster.fill_regions(&[(0, 1)]);
    cluster.run(&["snapshot", "create", SNAPSHOT]);
    cluster
}

fn open_with_dirty_bitmap(cluster: &TestCluster) -> Result<RawClient, String> {
    let encode_text = |text: &str| [&(text.len() as u32).to_be_bytes(), text.as_bytes()].concat();
    let (context, context_count) = (encode_text("qemu:dirty-bitmap:monday"), 1_u32.to_be_bytes());
    let mut client = RawClient::start_negotiation(cluster);
    assert_eq!(client.call_option(OPT_STRUCTURED_REPLY, &[]).0, REP_ACK);
    let selection = [encode_text(SNAPSHOT), context_count.into(), context].concat();
    client.send_option(OPT_SET_META_CONTEXT, &selection);
    for expected in [REP_META_CONTEXT, REP_ACK] {
        let (reply_type, _) = client.read_option_reply(OPT_SET_META_CONTEXT);
        if reply_type != expected {
            return Err(format!("reply_type={reply_type}; expected {expected}"));
        }
    }
    match client.call_go(SNAPSHOT) {
        (REP_ACK, _) => Ok(client),
        (_, reason) => Err(reason),
    }
}

#[test]
fn reload_keeps_a_connection_whose_dirty_bitmap_has_lost_its_base() {
    let cluster = start_with_snapshots(&[]);
    let mut client = wait_until("the snapshot is open", || open_with_dirty_bitmap(&cluster));
    cluster.run(&["snapshot", "delete", "vm@monday", "--yes"]);
    wait_until("the reload succeeds", || cluster.control_processes("restart", &["gateway-0"]));
    assert!(client.is_read_answered(), "the reload has closed the connection");
}

#[test]
fn detach_closes_a_connection_that_a_reload_has_not_restored_yet() {
    let cluster = start_with_snapshots(&[]);
    let (_, uri) = cluster.create_attachment(SNAPSHOT, "gateway-0", &[]);
    let disk = wait_until("the socket serves", || cluster.try_attach_uri(&uri, SNAPSHOT));
    // The successor waits for a record that it can trust.
    cluster.kill(&["controller"]);
    let etcd = cluster.connect_etcd();
    let mark_record = |record: &mut VolumeRecord| {
        record.snapshots.is_unconfirmed = true;
        Ok::<_, anyhow::Error>(())
    };
    Disk::block_on(etcd.update_record(&VOLUME.parse().unwrap(), mark_record)).unwrap();
    wait_until("the reload succeeds", || cluster.control_processes("restart", &["gateway-0"]));

    let mut socket = Disk::block_on(etcd.list_snapshot_sockets(None)).unwrap().remove(0);
    socket.value.target.attachment.state = AttachmentState::Ended;
    Disk::block_on(etcd.swap_entry(socket.revision, &socket.value)).unwrap();
    assert_eq!(read_first_byte(&disk), None);
    wait_until("the reload succeeds", || cluster.control_processes("restart", &["gateway-0"]));
}

#[test]
fn connection_to_a_snapshot_outlasts_a_rename_of_its_volume() {
    let cluster = start_with_snapshots(&["--set=gateway.io_timeout=3s"]);
    let disk = cluster.attach(SNAPSHOT);
    cluster.run(&["volume", "rename", VOLUME, "renamed"]);
    cluster.attach("renamed@tuesday");
    // Nothing shows when the first reader has noticed the rename.
    for index in 0..100 {
        if index == 90 {
            wait_until("the reload succeeds", || {
                cluster.control_processes("restart", &["gateway-0"])
            });
        }
        let data = Disk::block_on(disk.volume.client.read(0, 4096));
        assert_eq!(data.expect("the rename has ended the reads"), [1; 4096][..]);
        thread::sleep(Duration::from_millis(100));
    }
}

/// Known issue: only a running gateway stores its snapshots' attachments again.
#[test]
#[should_panic(expected = "the rebuild has ended the attachment")]
fn attachment_of_a_stopped_gateway_survives_a_loss_of_etcd() {
    let cluster = start_with_snapshots(&[]);
    let (_, uri) = cluster.create_attachment(SNAPSHOT, "gateway-0", &[]);
    wait_until("the socket serves", || cluster.try_attach_uri(&uri, SNAPSHOT));
    cluster.stop(&["gateway-0"]);
    rebuild_metadata(&cluster, None);
    cluster.start_processes(&["gateway-0"]);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    // The gateway that serves a later attachment has reconciled all its sockets.
    let (_, later_uri) = cluster.create_attachment("vm@monday", "gateway-0", &[]);
    wait_until("the later socket serves", || cluster.try_attach_uri(&later_uri, SNAPSHOT));
    assert!(cluster.try_attach_uri(&uri, SNAPSHOT).is_ok(), "the rebuild has ended the attachment");
}
