//! Which writers keep a volume after a revocation, if a connection, `state_dir` or etcd fails too.

use std::{fs, process::Command};

use mirrorvol_nbd::protocol::CMD_WRITE_ZEROES;
use rustix::fs::{CWD, FileType, Mode, mknodat};

use crate::{
    attachments_migration::{assert_ambiguous, revoke_keeping},
    attachments_rebuild::{format_tcp_uri, get_state_directory, start_tcp_cluster},
    harness::{Guest, TestCluster, VolumeState, scenario::VOLUME, wait_until},
    metadata_loss::rebuild_metadata,
    raw_nbd::RawClient,
};

pub const PERMIT_MIGRATION: [&str; 5] = ["volume", "migration", VOLUME, "--gateway", "gateway-1"];
pub const REVOKE_MIGRATION: [&str; 4] = ["volume", "migration", VOLUME, "--revoke"];

/// Returns a TCP guest that has written `byte`. Dropping it suspends its attachment.
pub fn start_writer(cluster: &TestCluster, gateway: &str, export: &str, byte: u8) -> Guest {
    let uri = format_tcp_uri(cluster, gateway, export);
    let guest = wait_until("the writer starts", || Guest::try_start(&uri, |it| it));
    guest.write_block(byte);
    guest
}

pub fn can_open_writable(cluster: &TestCluster, gateway: &str, export: &str) -> bool {
    Guest::try_start(&format_tcp_uri(cluster, gateway, export), |it| it).is_ok()
}

pub fn wait_for_release(cluster: &TestCluster) {
    cluster.wait_for_status(VOLUME, "is released", |status| {
        status.owner.is_none() && status.attachments.is_empty()
    });
}

/// Makes `gateway-0` read the record, and waits until its `state_dir` has the volume's epoch.
fn wait_for_saved_epoch(cluster: &TestCluster) {
    cluster.restart_gateway("gateway-0");
    let path = get_state_directory(cluster, "gateway-0").join("vm.clients");
    wait_until("the epoch is saved", || {
        let text: String = fs::read_to_string(&path).unwrap().split_whitespace().collect();
        text.contains(&format!(",{},", cluster.get_status(VOLUME).epoch)).then_some(()).ok_or(text)
    });
}

/// Makes every write to the `state_dir` of `gateway-0` fail.
fn disable_state_directory(cluster: &TestCluster) {
    let directory = get_state_directory(cluster, "gateway-0");
    fs::rename(directory, cluster.get_scratch_path("state")).unwrap();
}

fn restore_state_directory(cluster: &TestCluster) {
    let directory = get_state_directory(cluster, "gateway-0");
    fs::rename(cluster.get_scratch_path("state"), directory).unwrap();
}

fn check_fence_after_rebuild(cluster: &TestCluster) {
    rebuild_metadata(cluster, None);
    cluster.start_processes(&["gateway-0"]);
    let is_writable = can_open_writable(cluster, "gateway-0", "vm/former");
    assert!(!is_writable, "the rebuild reverted the fence of vm/former");
    let uri = format_tcp_uri(cluster, "gateway-0", "vm/former");
    Guest::assert_refused(&uri, "this client is fenced");
}

fn check_revoked_permit(permit_command: &[&str], successor_gateway: &str) {
    let cluster = start_tcp_cluster();
    let former = start_writer(&cluster, "gateway-0", "vm/former", 1);
    cluster.run(permit_command);
    drop(former);
    wait_for_release(&cluster);
    start_writer(&cluster, successor_gateway, "vm/successor", 3).disconnect();
    wait_for_release(&cluster);
    wait_for_saved_epoch(&cluster);
    cluster.stop(&["gateway-0"]);
    if permit_command == PERMIT_MIGRATION {
        assert_ambiguous(&cluster);
    } else {
        cluster.run(&["volume", "share", VOLUME, "--revoke"]);
    }
    check_fence_after_rebuild(&cluster);
}

#[test]
fn rebuild_fences_the_suspended_source_of_a_stopped_gateway() {
    check_revoked_permit(&PERMIT_MIGRATION, "gateway-1");
}

#[test]
fn rebuild_does_not_revert_the_end_of_sharing() {
    check_revoked_permit(&["volume", "share", VOLUME], "gateway-0");
}

#[test]
fn rebuild_does_not_revert_a_takeover_from_a_gateway_that_stops_afterwards() {
    let cluster = start_tcp_cluster();
    let former = start_writer(&cluster, "gateway-0", "vm/former", 1);
    cluster.run(&["volume", "takeover", VOLUME, "--gateway", "gateway-1"]);
    drop(former);
    wait_for_release(&cluster);
    wait_for_saved_epoch(&cluster);
    cluster.stop(&["gateway-0"]);
    check_fence_after_rebuild(&cluster);
}

#[test]
fn rebuild_does_not_restore_the_active_source_of_a_stopped_gateway() {
    let cluster = start_tcp_cluster();
    let source = Guest::start(&cluster.get_uri("gateway-0", VOLUME));
    source.write_block(1);
    cluster.run(&PERMIT_MIGRATION);
    let destination = Guest::start(&cluster.get_uri("gateway-1", VOLUME));
    destination.verify_block(1);
    wait_for_saved_epoch(&cluster);
    cluster.stop(&["gateway-0"]);
    revoke_keeping(&cluster, &destination.describe_client());
    destination.write_block(3);
    destination.disconnect();
    wait_for_release(&cluster);
    rebuild_metadata(&cluster, None);
    cluster.start_processes(&["gateway-0"]);
    let status = cluster.wait_for_status(VOLUME, "lists the source", |status| {
        status.attachments.len() + status.fenced_clients.len() > 0
    });
    assert_eq!(status.attachments, [], "the rebuild has restored the source");
}

/// Returns a detached Unix guest of `gateway-0` that the disabled `state_dir` lacks.
fn detach_unsaved_guest(cluster: &TestCluster) -> Guest {
    disable_state_directory(cluster);
    let guest = Guest::start(&cluster.get_uri("gateway-0", VOLUME));
    guest.write_block(1);
    cluster.run(&["volume", "detach", VOLUME]);
    guest
}

#[test]
fn successor_of_an_unsaved_unix_guest_is_refused_until_the_fence_is_saved() {
    let cluster = start_tcp_cluster();
    let _former = detach_unsaved_guest(&cluster);
    let uri = cluster.get_uri("gateway-0", VOLUME);
    Guest::assert_refused(&uri, "cannot save this client in its state_dir");
    restore_state_directory(&cluster);
    wait_until("the successor starts", || Guest::try_start(&uri, |it| it)).write_block(3);
}

#[test]
fn fence_of_an_unsaved_unix_guest_survives_a_rebuild() {
    let cluster = start_tcp_cluster();
    let former = detach_unsaved_guest(&cluster);
    start_writer(&cluster, "gateway-1", "vm/successor", 3).disconnect();
    wait_for_release(&cluster);
    cluster.kill(&["gateway-0"]);
    restore_state_directory(&cluster);
    rebuild_metadata(&cluster, None);
    cluster.start_processes(&["gateway-0"]);
    let uri = cluster.get_uri("gateway-0", VOLUME);
    wait_until("a reader starts", || Guest::try_start(&uri, |it| it.arg("--read-only")));
    let fenced_clients = cluster.get_status(VOLUME).fenced_clients;
    let is_fenced = fenced_clients.iter().any(|it| it.client == former.describe_client());
    assert!(is_fenced, "the detached Unix guest has no fence");
}

#[test]
fn unix_writer_is_refused_if_no_file_can_save_it() {
    let cluster = start_tcp_cluster();
    disable_state_directory(&cluster);
    let socket = cluster.get_process("gateway-0").nbd_socket.as_ref().unwrap();
    fs::create_dir(socket.with_added_extension("d").join("vm.clients.new")).unwrap();
    let uri = cluster.get_uri("gateway-0", VOLUME);
    Guest::assert_refused(&uri, "cannot save this client in its state_dir");
}

#[test]
fn unsaved_detach_beside_a_reader_survives_a_rebuild() {
    let cluster = start_tcp_cluster();
    let former = start_writer(&cluster, "gateway-0", "vm/former", 1);
    let status = cluster.wait_for_status(VOLUME, "is attached", |it| it.attachments.len() == 1);
    let reader = Guest::start_reader(&cluster.get_uri("gateway-0", VOLUME));
    disable_state_directory(&cluster);
    cluster.run(&["volume", "detach", VOLUME, "--attachment", &status.attachments[0].id]);
    cluster.kill(&["gateway-0"]);
    drop((former, reader));
    restore_state_directory(&cluster);
    check_fence_after_rebuild(&cluster);
}

#[test]
fn writer_that_outlasts_sharing_reconnects_while_the_state_directory_fails() {
    let cluster = start_tcp_cluster();
    let guest = start_writer(&cluster, "gateway-0", "vm/guest", 1);
    cluster.run(&["volume", "share", VOLUME]);
    let _second = start_writer(&cluster, "gateway-0", "vm/former", 2);
    disable_state_directory(&cluster);
    cluster.run(&["volume", "share", VOLUME, "--revoke"]);
    drop(guest);
    wait_for_release(&cluster);
    Guest::start(&format_tcp_uri(&cluster, "gateway-0", "vm/guest")).write_block(3);
    cluster.kill(&["gateway-0"]);
    restore_state_directory(&cluster);
    check_fence_after_rebuild(&cluster);
}

#[test]
fn end_of_a_migration_fences_the_source_of_a_crashed_gateway() {
    let cluster = start_tcp_cluster();
    let source = start_writer(&cluster, "gateway-0", "vm/source", 1);
    cluster.run(&PERMIT_MIGRATION);
    cluster.kill(&["gateway-0"]);
    drop(source);
    start_writer(&cluster, "gateway-1", "vm/destination", 3).disconnect();
    cluster.wait_for_status(VOLUME, "has no owner", |status| status.owner.is_none());
    assert_ambiguous(&cluster);
    cluster.run(&["volume", "detach", VOLUME]);
    cluster.run(&REVOKE_MIGRATION);
    cluster.start_processes(&["gateway-0"]);
    let is_writable = can_open_writable(&cluster, "gateway-0", "vm/source");
    assert!(!is_writable, "the source can overwrite the destination's write");
}

#[test]
fn end_of_a_migration_keeps_a_suspended_destination() {
    let cluster = start_tcp_cluster();
    let source = start_writer(&cluster, "gateway-0", "vm/source", 1);
    cluster.run(&PERMIT_MIGRATION);
    let destination = start_writer(&cluster, "gateway-1", "vm/destination", 2);
    source.disconnect();
    destination.write_block(3);
    drop(destination);
    wait_for_release(&cluster);
    revoke_keeping(&cluster, "destination");
    let is_writable = can_open_writable(&cluster, "gateway-1", "vm/destination");
    assert!(is_writable, "the only writer cannot resume");
}

#[test]
fn end_of_a_migration_keeps_a_suspended_source_whose_destination_has_only_read() {
    let cluster = start_tcp_cluster();
    let source = start_writer(&cluster, "gateway-0", "vm/source", 1);
    cluster.run(&PERMIT_MIGRATION);
    let destination = Guest::start(&format_tcp_uri(&cluster, "gateway-1", "vm/destination"));
    destination.verify_block(1);
    drop((source, destination));
    wait_for_release(&cluster);
    revoke_keeping(&cluster, "source");
    assert!(!can_open_writable(&cluster, "gateway-1", "vm/destination"));
    assert!(can_open_writable(&cluster, "gateway-0", "vm/source"), "the source cannot resume");
}

#[test]
fn end_of_a_migration_fences_a_source_that_has_read_after_the_destinations_write() {
    let cluster = start_tcp_cluster();
    let source = start_writer(&cluster, "gateway-0", "vm/source", 1);
    cluster.run(&PERMIT_MIGRATION);
    let destination = Guest::start(&format_tcp_uri(&cluster, "gateway-1", "vm/destination"));
    destination.verify_block(1);
    destination.write_block(2);
    source.verify_block(2);
    revoke_keeping(&cluster, "destination");
    let status = cluster.wait_for_status(VOLUME, "has one client", |it| it.attachments.len() == 1);
    assert!(status.attachments[0].client.contains("destination"), "the source was kept");
    destination.write_block(3);
}

#[test]
fn refused_unix_process_does_not_fence_the_suspended_guest() {
    let cluster = start_tcp_cluster();
    drop(start_writer(&cluster, "gateway-0", "vm/guest", 1));
    wait_for_release(&cluster);
    disable_state_directory(&cluster);
    assert!(cluster.try_attach("gateway-0", VOLUME).is_err());
    wait_for_release(&cluster);
    restore_state_directory(&cluster);
    let is_writable = can_open_writable(&cluster, "gateway-0", "vm/guest");
    assert!(is_writable, "the refused process has fenced vm/guest");
}

/// The gateway's open of a FIFO without a reader blocks, as it does on a hung disk.
#[test]
fn tcp_client_that_leaves_before_its_export_does_not_fence_the_suspended_guest() {
    let cluster = start_tcp_cluster();
    let path = get_state_directory(&cluster, "gateway-0").join("vm.clients.new");
    mknodat(CWD, &path, FileType::Fifo, Mode::RWXU, 0).unwrap();
    let mut guest = RawClient::open_export(&cluster, VOLUME);
    assert_eq!(guest.call_command(CMD_WRITE_ZEROES, 0, 0, 4096), 0);
    drop(guest);
    wait_for_release(&cluster);
    let uri = format!("nbd://{}/vm/probe", cluster.get_tcp_address("gateway-0"));
    let mut probe = Command::new("qemu-img").args(["info", &uri]).spawn().unwrap();
    cluster.wait_for_status(VOLUME, "has the probe", |status| !status.attachments.is_empty());
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    // The gateway accepts connections in order, so the probe then waits only for `state_dir`.
    Guest::start_reader(&cluster.get_uri("gateway-0", VOLUME)).disconnect();
    probe.kill().unwrap();
    probe.wait().unwrap();
    fs::read(path).unwrap();
    wait_for_release(&cluster);
    let clients = cluster.get_status(VOLUME).fenced_clients;
    let is_suspended =
        matches!(&clients[..], [it] if it.is_suspended && it.client.contains("process"));
    assert!(is_suspended, "the probe has fenced the guest: {clients:?}");
}

#[test]
fn disconnect_without_a_write_does_not_end_the_attachment_of_an_interrupted_writer() {
    let cluster = start_tcp_cluster();
    drop(start_writer(&cluster, "gateway-0", "vm/guest", 1));
    wait_for_release(&cluster);
    Guest::start_reader(&format_tcp_uri(&cluster, "gateway-0", "vm/guest")).disconnect();
    wait_for_release(&cluster);
    cluster.run(&["volume", "detach", VOLUME]);
    assert!(!can_open_writable(&cluster, "gateway-0", "vm/guest"), "the detached guest can write");
}

#[test]
fn source_that_fails_over_to_the_destinations_gateway_keeps_its_attachment() {
    let cluster = start_tcp_cluster();
    let source = start_writer(&cluster, "gateway-0", "vm/source", 1);
    cluster.run(&PERMIT_MIGRATION);
    let destination = start_writer(&cluster, "gateway-1", "vm/destination", 3);
    drop(source);
    cluster.wait_for_status(VOLUME, "has one client", |status| status.attachments.len() == 1);
    assert!(!can_open_writable(&cluster, "gateway-1", "vm/source"));
    cluster.run(&REVOKE_MIGRATION);
    destination.disconnect();
    wait_for_release(&cluster);
    assert!(!can_open_writable(&cluster, "gateway-1", "vm/source"), "the source has no fence");
}

#[test]
fn tcp_guest_that_a_takeover_displaced_is_refused_by_the_new_gateway_until_an_unfence() {
    let cluster = start_tcp_cluster();
    let _former = start_writer(&cluster, "gateway-0", "vm/former", 1);
    cluster.run(&["volume", "takeover", VOLUME, "--gateway", "gateway-1"]);
    assert!(
        !can_open_writable(&cluster, "gateway-1", "vm/former"),
        "the displaced guest can write"
    );
    cluster.run(&["volume", "unfence", VOLUME, "--yes"]);
    assert!(can_open_writable(&cluster, "gateway-1", "vm/former"));
}

#[test]
fn end_of_a_migration_does_not_fence_the_source_in_favor_of_a_crashed_owner() {
    let cluster = start_tcp_cluster();
    let source = start_writer(&cluster, "gateway-0", "vm/source", 1);
    cluster.run(&PERMIT_MIGRATION);
    let destination = Guest::start(&format_tcp_uri(&cluster, "gateway-1", "vm/destination"));
    destination.verify_block(1);
    cluster.kill(&["gateway-1"]);
    source.start_write(2);
    revoke_keeping(&cluster, "source");
    let status = cluster.wait_for_status(VOLUME, "has one client", |it| it.attachments.len() == 1);
    assert!(status.attachments[0].client.contains("source"), "the running source was fenced");
    source.finish_request();
}

#[test]
fn named_reader_that_resumes_and_disconnects_is_detached() {
    let cluster = start_tcp_cluster();
    let uri = format_tcp_uri(&cluster, "gateway-0", "vm/backup");
    let guest = start_writer(&cluster, "gateway-0", "vm/guest", 1);
    Guest::start_reader(&uri).verify_block(1);
    cluster.wait_for_status(VOLUME, "has a suspended reader", |it| it.fenced_clients.len() == 1);
    Guest::start_reader(&uri).disconnect();
    guest.disconnect();
    wait_for_release(&cluster);
    assert_eq!(cluster.get_status(VOLUME).fenced_clients, []);
}

#[test]
fn sole_writer_under_a_permit_needs_no_etcd_for_its_first_write() {
    let cluster = start_tcp_cluster();
    let source = start_writer(&cluster, "gateway-0", "vm/source", 1);
    cluster.run(&PERMIT_MIGRATION);
    source.disconnect();
    wait_for_release(&cluster);
    let destination = Guest::start(&format_tcp_uri(&cluster, "gateway-1", "vm/destination"));
    destination.verify_block(1);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    cluster.kill(&["etcd-0"]);
    destination.write_block(2);
}

#[test]
fn second_writer_under_a_permit_needs_no_etcd_for_its_first_write() {
    let cluster = start_tcp_cluster();
    let source = start_writer(&cluster, "gateway-0", "vm/source", 1);
    cluster.run(&PERMIT_MIGRATION);
    source.write_block(2);
    let destination = Guest::start(&format_tcp_uri(&cluster, "gateway-1", "vm/destination"));
    // The read makes `gateway-1` the owner, so the write needs no handover.
    destination.verify_block(2);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    cluster.kill(&["etcd-0"]);
    destination.start_write(3);
    let is_written = wait_until("the write ends", || destination.poll_request().ok_or(()));
    assert!(is_written, "the destination's first write needs etcd");
}

#[test]
fn end_of_a_failed_migration_is_refused_until_the_resumed_source_has_written() {
    let cluster = start_tcp_cluster();
    let source = start_writer(&cluster, "gateway-0", "vm/source", 1);
    cluster.run(&PERMIT_MIGRATION);
    start_writer(&cluster, "gateway-1", "vm/destination", 2).disconnect();
    cluster.wait_for_status(VOLUME, "has one client", |status| status.attachments.len() == 1);
    source.verify_block(2);
    cluster.assert_refused(&REVOKE_MIGRATION, "--keep ID");
    source.write_block(3);
    cluster.run(&REVOKE_MIGRATION);
    source.write_block(4);
}

#[test]
fn migration_ends_although_the_crashed_source_gateway_has_a_reader() {
    let cluster = start_tcp_cluster();
    cluster.create_attachment(VOLUME, "gateway-0", &["--read-only"]);
    cluster.run(&PERMIT_MIGRATION);
    let destination = start_writer(&cluster, "gateway-1", "vm/destination", 1);
    cluster.kill(&["gateway-0"]);
    cluster.run(&REVOKE_MIGRATION);
    destination.write_block(2);
}

#[test]
#[should_panic(expected = "the guest stays suspended")]
fn interrupted_tcp_writer_that_disconnects_without_a_write_is_detached() {
    let cluster = start_tcp_cluster();
    let guest = start_writer(&cluster, "gateway-0", "vm/guest", 1);
    cluster.restart_tcp_gateway("gateway-0");
    guest.verify_block(1);
    guest.disconnect();
    wait_for_release(&cluster);
    assert_eq!(cluster.get_status(VOLUME).fenced_clients, [], "the guest stays suspended");
}
