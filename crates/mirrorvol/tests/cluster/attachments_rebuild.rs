//! Attachments survive a loss or a restore of etcd, because the replicas store them.

use std::{fs, path::PathBuf};

use mirrorvol_bench::client::NbdUri;
use mirrorvol_core::record::VolumeRecord;

use crate::{
    attachments_explicit::get_socket,
    attachments_revocation::{CLIENT_KINDS, ClientKind, FIRST_BYTE, SUCCESSOR_BYTE, Writer},
    harness::{
        Disk, Guest, MIB, TestCluster, Topology, VolumeState,
        scenario::{NODE_A, NODE_B, NODE_C, VOLUME},
        wait_until,
    },
    metadata_loss::{
        REBUILD, REBUILD_RESTORED, back_up_etcd, clear_cluster_mark, rebuild_metadata,
        replace_etcd, wait_for_live_nodes, wait_for_nodes,
    },
    raw_nbd::LOOPBACK_TCP_OPTION,
};

const FORCED_DELETION: [&str; 5] = ["volume", "delete", VOLUME, "--yes", "--force"];

/// Returns a guest on the shared socket of `gateway-0` that has written 1.
fn start_cluster() -> (TestCluster, Guest) {
    let cluster = TestCluster::start_for_guests();
    let guest = Guest::start(&cluster.get_uri("gateway-0", VOLUME));
    guest.write_block(1);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    (cluster, guest)
}

/// Replaces etcd's data while `NODE_C` is down, so that the rebuild refuses the volume.
fn refuse_volume(cluster: &TestCluster, backup: Option<&str>) {
    cluster.stop(&[NODE_C]);
    replace_etcd(cluster, backup);
    wait_for_live_nodes(cluster, &[NODE_A, NODE_B]);
    let command = if backup.is_some() { &REBUILD_RESTORED[..] } else { &REBUILD };
    cluster.assert_refused(command, "refused 1 volume");
    clear_cluster_mark(cluster);
}

/// Starts two gateways, which keep their TCP ports when they restart, and creates `VOLUME`.
pub fn start_tcp_cluster() -> TestCluster {
    let topology = Topology { gateways: 2, ..Topology::default() };
    let cluster = TestCluster::start_with_options(topology, &[LOOPBACK_TCP_OPTION]);
    cluster.create_volume(VOLUME, 16 * MIB);
    for gateway in ["gateway-0", "gateway-1"] {
        let address = cluster.get_tcp_address(gateway).to_string();
        cluster
            .edit_config(gateway, |it| _ = it.insert("nbd_address".into(), address.clone().into()));
    }
    cluster
}

pub fn format_tcp_uri(cluster: &TestCluster, gateway: &str, export: &str) -> NbdUri {
    format!("nbd://{}/{export}", cluster.get_tcp_address(gateway)).parse().unwrap()
}

/// Returns the default of `state_dir`.
pub fn get_state_directory(cluster: &TestCluster, gateway: &str) -> PathBuf {
    cluster.get_credentials_dir(&format!("gateway/{gateway}")).join("state")
}

/// Removes the files that a restart of the gateway's host removes.
pub fn remove_runtime_files(cluster: &TestCluster, gateway: &str) {
    let socket = cluster.get_process(gateway).nbd_socket.as_ref().unwrap();
    fs::remove_dir_all(socket.with_added_extension("d")).unwrap();
}

/// Removes all files of a stopped gateway.
pub fn erase_gateway_state(cluster: &TestCluster, gateway: &str) {
    fs::remove_dir_all(get_state_directory(cluster, gateway)).unwrap();
    remove_runtime_files(cluster, gateway);
}

/// `stop_gateway` runs before etcd is replaced. A backup has none of the attachments.
fn check_surviving_attachments(kinds: &[ClientKind], stop_gateway: impl Fn(&TestCluster)) {
    for has_backup in [false, true] {
        let cluster = start_tcp_cluster();
        let volumes = Vec::from_iter(kinds.iter().map(|kind| format!("{kind:?}")));
        cluster.create_volumes(&volumes, MIB).unwrap();
        let backup = has_backup.then(|| back_up_etcd(&cluster, "etcd-0"));
        let (_, idle_uri) = cluster.create_attachment(VOLUME, "gateway-0", &[]);
        let (_, reader_uri) = cluster.create_attachment(VOLUME, "gateway-0", &["--read-only"]);
        let writers = Vec::from_iter(kinds.iter().zip(&volumes).map(|(&kind, volume)| {
            let writer = Writer::start(&cluster, volume, "gateway-0", kind, &[]);
            writer.guest.write_block(FIRST_BYTE);
            writer
        }));
        stop_gateway(&cluster);
        rebuild_metadata(&cluster, backup.as_deref());
        for Writer { id, volume, kind, .. } in &writers {
            cluster.assert_refused(&["volume", "delete", volume, "--yes"], id);
            if *kind != ClientKind::ByName {
                cluster.assert_refused(&["volume", "attach", volume, "--gateway=gateway-1"], id);
            }
        }
        cluster.start_processes(&["gateway-0"]);
        cluster.resume(&["gateway-0"]);
        for Writer { guest, .. } in &writers {
            guest.verify_block(FIRST_BYTE);
            guest.write_block(SUCCESSOR_BYTE);
        }
        wait_until("the idle socket is served", || Guest::try_start(&idle_uri, |it| it))
            .write_block(FIRST_BYTE);
        Guest::start_reader(&reader_uri).verify_block(FIRST_BYTE);
    }
}

#[test]
fn attachments_of_a_running_gateway_survive_a_rebuild() {
    check_surviving_attachments(&CLIENT_KINDS, |_| {});
}

#[test]
fn attachments_of_a_paused_gateway_survive_a_rebuild() {
    check_surviving_attachments(&CLIENT_KINDS, |cluster| cluster.pause_all_threads("gateway-0"));
}

#[test]
fn attachments_of_a_stopped_gateway_survive_a_scrub_and_a_rebuild() {
    check_surviving_attachments(&CLIENT_KINDS, |cluster| {
        cluster.stop(&["gateway-0"]);
        cluster.run(&["volume", "scrub", "ByName", "--wait"]);
    });
}

#[test]
fn explicit_attachments_survive_a_rebuild_and_the_loss_of_their_gateways_files() {
    check_surviving_attachments(&[ClientKind::Unix, ClientKind::Tcp], |cluster| {
        cluster.stop(&["gateway-0"]);
        erase_gateway_state(cluster, "gateway-0");
    });
}

#[test]
fn migration_and_sharing_survive_a_loss_of_etcd() {
    let cluster = start_tcp_cluster();
    cluster.run(&["volume", "share", VOLUME]);
    let sides: [(_, &[_]); 3] =
        [("gateway-0", &[]), ("gateway-0", &[]), ("gateway-1", &["--migrate"])];
    let writers = sides.map(|(gateway, options)| {
        Writer::start(&cluster, VOLUME, gateway, ClientKind::Tcp, options)
    });
    rebuild_metadata(&cluster, None);
    assert!(cluster.get_status(VOLUME).is_shared);
    for (byte, Writer { guest, .. }) in (1..).zip(&writers) {
        guest.verify_block(byte - 1);
        guest.write_block(byte);
    }
}

#[test]
fn rebuild_ends_the_attachments_of_snapshots_and_their_id_restores_them() {
    let cluster = start_tcp_cluster();
    cluster.run(&["snapshot", "create", "vm@daily"]);
    let (id, uri) = cluster.create_tcp_attachment("vm@daily", "gateway-0", &[]);
    let backup = back_up_etcd(&cluster, "etcd-0");
    cluster.run(&["volume", "detach", "vm@daily"]);
    cluster.stop(&["gateway-0"]);
    rebuild_metadata(&cluster, Some(&backup));
    cluster.start_processes(&["gateway-0"]);
    let result = Guest::try_start(&uri, |it| it.arg("--read-only"));
    assert!(result.is_err(), "the restore has reverted the detach");
    assert_eq!(cluster.create_tcp_attachment("vm@daily", "gateway-0", &["--id", &id]).1, uri);
    Guest::start_reader(&uri).verify_block(0);
}

#[test]
fn snapshot_readers_do_not_reach_a_later_snapshot_after_a_loss_of_etcd_and_of_the_state_dir() {
    let cluster = start_tcp_cluster();
    cluster.run(&["snapshot", "create", "vm@daily"]);
    let (_, uri) = cluster.create_tcp_attachment("vm@daily", "gateway-0", &[]);
    let _reader = cluster.attach("vm@daily");
    cluster.stop(&["gateway-0"]);
    cluster.run(&["snapshot", "delete", "vm@daily", "--yes"]);
    cluster.run(&["snapshot", "create", "vm@daily"]);
    fs::remove_dir_all(get_state_directory(&cluster, "gateway-0")).unwrap();
    rebuild_metadata(&cluster, None);
    cluster.start_processes(&["gateway-0"]);
    let start_reader = |uri| Guest::try_start(uri, |it| it.arg("--read-only"));
    for gateway in ["gateway-0", "gateway-1"] {
        let uri = cluster.get_uri(gateway, "vm@daily");
        wait_until("a new process is served", || {
            Guest::try_start(&uri, |it| it.arg("--read-only"))
        });
        assert!(cluster.try_attach(gateway, "vm@daily").is_err(), "{gateway} serves this process");
    }
    assert!(start_reader(&uri).is_err(), "the attachment reaches a later snapshot");
}

#[test]
fn rebuild_does_not_revert_a_detach_that_reached_no_replica() {
    let (cluster, guest) = start_cluster();
    cluster.stop(&["gateway-0"]);
    cluster.wait_for_status(VOLUME, "is released", |status| status.owner.is_none());
    cluster.stop(&["node"]);
    let is_detached = cluster.run_command(&["volume", "detach", VOLUME]).is_ok();
    // A pending takeover of the controller could otherwise reach the restarted nodes.
    cluster.kill(&["controller"]);
    replace_etcd(&cluster, None);
    cluster.start_processes(&["controller", "node"]);
    wait_for_live_nodes(&cluster, &[NODE_A, NODE_B, NODE_C]);
    wait_until("the rebuild succeeds", || cluster.run_command(&REBUILD));

    cluster.start_processes(&["gateway-0"]);
    if !cluster.get_status(VOLUME).attachments.is_empty() {
        guest.write_block(2);
        assert!(!is_detached, "the rebuild reverted a successful detach: the guest wrote again");
    }
}

#[test]
fn guest_of_a_deleted_volume_does_not_reach_a_successor_that_a_restore_has_lost() {
    let (cluster, guest) = start_cluster();
    cluster.kill(&["gateway-0"]);
    cluster.run(&FORCED_DELETION);
    let backup = cluster.snapshot_data_dir("etcd-0");
    cluster.create_volume(VOLUME, MIB);
    Guest::start(&cluster.get_uri("gateway-1", VOLUME)).write_block(2);
    rebuild_metadata(&cluster, Some(&backup));
    cluster.start_processes(&["gateway-0"]);
    guest.start_write(3);
    cluster.wait_for_refusal(&guest);
}

#[test]
fn returning_gateway_does_not_revert_a_detach_after_the_rebuild() {
    let (cluster, guest) = start_cluster();
    cluster.pause_all_threads("gateway-0");
    rebuild_metadata(&cluster, None);
    cluster.run(&["volume", "detach", VOLUME]);
    guest.start_write(2);
    cluster.resume(&["gateway-0"]);
    cluster.wait_for_refusal(&guest);
    Guest::start(&cluster.get_uri("gateway-0", VOLUME)).verify_block(1);
}

#[test]
fn guest_of_a_refused_volume_cannot_be_detached_and_is_fenced_by_its_deletion() {
    let (cluster, guest) = start_cluster();
    refuse_volume(&cluster, None);
    cluster.assert_refused(&["volume", "detach", VOLUME], "are unknown");
    cluster.pause_all_threads("gateway-0");
    cluster.run(&FORCED_DELETION);
    guest.start_write(2);
    cluster.resume(&["gateway-0"]);
    guest.assert_request_waits();
    cluster.stop(&["gateway-0"]);
    cluster.start_processes(&[NODE_C]);
    wait_until("the name is reused", || {
        cluster.run_command(&["volume", "create", VOLUME, "--size", "1MiB"])
    });
    cluster.start_processes(&["gateway-0"]);
    cluster.wait_for_refusal(&guest);
}

#[test]
fn guest_survives_the_loss_of_etcd_together_with_a_node() {
    let (cluster, guest) = start_cluster();
    cluster.kill(&["etcd-0", NODE_A]);
    // The owner prepares a generation without the node, and cannot commit it.
    guest.start_write(2);
    guest.assert_request_waits();
    replace_etcd(&cluster, None);
    cluster.start_processes(&[NODE_A]);
    wait_for_live_nodes(&cluster, &[NODE_A, NODE_B, NODE_C]);
    wait_until("the rebuild succeeds", || cluster.run_command(&REBUILD));
    guest.finish_request();
}

#[test]
fn idle_attachment_survives_a_rebuild_that_first_refuses_its_volume() {
    let cluster = TestCluster::start_with_volume(&[]);
    let (_, uri) = cluster.create_attachment(VOLUME, "gateway-0", &[]);
    let backup = cluster.snapshot_data_dir("etcd-0");
    Guest::start(&uri).write_block(1);
    cluster.wait_for_status(VOLUME, "is released", |status| status.owner.is_none());
    refuse_volume(&cluster, Some(&backup));
    // The gateway reads the marked record for this connection.
    Guest::assert_refused(&uri, "cluster rebuild");
    cluster.start_processes(&[NODE_C]);
    wait_until("the rebuild succeeds", || cluster.run_command(&REBUILD));
    wait_until("the guest starts", || Guest::try_start(&uri, |command| command)).verify_block(1);
}

#[test]
fn guest_of_a_recreated_volume_survives_the_restore_of_its_predecessors_record() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.fill_regions(&[(0, 1)]);
    let images = [NODE_A, NODE_B, NODE_C].map(|node| cluster.get_image_path(VOLUME, node));
    // An image is created after its replica, so only its removal shows the replica's deletion.
    wait_until("the images exist", || images.iter().find(|it| !it.exists()).map_or(Ok(()), Err));
    let backup = cluster.snapshot_data_dir("etcd-0");
    cluster.run(&FORCED_DELETION);
    wait_until("the images are deleted", || {
        images.iter().find(|it| it.exists()).map_or(Ok(()), Err)
    });
    cluster.create_volume(VOLUME, MIB);
    let (_, uri) = cluster.create_attachment(VOLUME, "gateway-0", &[]);
    let guest = Guest::start(&uri);
    guest.write_block(2);

    replace_etcd(&cluster, Some(&backup));
    wait_for_live_nodes(&cluster, &[NODE_A, NODE_B, NODE_C]);
    cluster.assert_refused(&REBUILD_RESTORED, "refused 2 volumes");
    Guest::start_reader(&uri).verify_block(2);
    cluster.run(&FORCED_DELETION);
    Guest::start_reader(&uri).verify_block(2);
    wait_until("the rebuild succeeds", || cluster.run_command(&REBUILD));
    cluster.wait_for_status(VOLUME, "is attached", |status| !status.attachments.is_empty());
    guest.write_block(3);
    assert!(get_socket(&uri).exists());
}

#[test]
fn guest_of_a_recreated_volume_survives_the_deletion_of_a_predecessor_with_a_replica() {
    let cluster = TestCluster::start(Topology { racks: 4, ..Topology::default() });
    cluster.create_volume(VOLUME, MIB);
    cluster.fill_regions(&[(0, 1)]);
    let replicas = cluster.wait_for_state(VOLUME, VolumeState::Healthy).replicas;
    let nodes = [0, 1, 2].map(|index| replicas[index].node.as_str());
    let images = nodes.map(|node| cluster.get_image_path(VOLUME, node));
    wait_until("the images exist", || images.iter().find(|it| !it.exists()).map_or(Ok(()), Err));
    cluster.stop(&nodes[..1]);
    let backup = cluster.snapshot_data_dir("etcd-0");
    cluster.run(&FORCED_DELETION);
    nodes[1..].iter().for_each(|node| cluster.wait_until_images_are_deleted(node));
    cluster.create_volume(VOLUME, MIB);
    let (_, uri) = cluster.create_attachment(VOLUME, "gateway-0", &[]);
    let guest = Guest::start(&uri);
    guest.write_block(2);

    replace_etcd(&cluster, Some(&backup));
    cluster.start_processes(&nodes[..1]);
    wait_for_nodes(&cluster, 4);
    cluster.assert_refused(&REBUILD_RESTORED, "refused 2 volumes");
    cluster.run(&FORCED_DELETION);
    Guest::start_reader(&uri).verify_block(2);
    wait_until("the rebuild succeeds", || cluster.run_command(&REBUILD));
    cluster.wait_for_status(VOLUME, "is attached", |status| !status.attachments.is_empty());
    guest.write_block(3);
}

#[test]
fn restored_import_mark_does_not_end_the_attachment_of_a_guest() {
    let (cluster, guest) = start_cluster();
    cluster.stop(&["gateway-0"]);
    let (client, name) = (cluster.connect_etcd(), VOLUME.parse().unwrap());
    let mark = |record: &mut VolumeRecord| {
        record.specification.is_importing = true;
        Ok::<_, mirrorvol_metadata::Error>(())
    };
    Disk::block_on(client.update_record(&name, mark)).unwrap();
    cluster.start_processes(&["gateway-0"]);
    guest.start_write(2);
    wait_until("the guest is refused", || {
        cluster.read_logs().contains("its import has not finished").then_some(()).ok_or(())
    });
    cluster.run(&["volume", "detach", VOLUME]);
    cluster.run(&["volume", "confirm-import", VOLUME, "--yes"]);
    cluster.wait_for_refusal(&guest);
}

/// The lost nodes may have stored a later detach.
#[test]
fn lost_node_ends_the_attachments_of_a_volume_whose_writes_it_gives_up() {
    let cluster = start_tcp_cluster();
    let writer = Writer::start(&cluster, VOLUME, "gateway-0", ClientKind::Unix, &[]);
    writer.guest.write_block(FIRST_BYTE);
    cluster.stop(&["gateway-0"]);
    cluster.stop(&[NODE_B, NODE_C]);
    replace_etcd(&cluster, None);
    wait_for_live_nodes(&cluster, &[NODE_A]);
    cluster.assert_refused(&[&REBUILD[..], &["--lost-node=ndoe-a"]].concat(), "--lost-node ndoe-a");
    let options = ["--lost-node", NODE_B, "--lost-node", NODE_C];
    let report = cluster.run(&[&REBUILD[..], &options].concat());
    assert!(report.contains(&format!("its attachments have ended ({}", writer.id)), "{report}");
    assert_eq!(cluster.get_status(VOLUME).attachments, []);
}

/// Drains, removes and stops a node of the attached volume. Returns that node and an earlier backup.
fn start_with_retired_node() -> (TestCluster, String, String) {
    let cluster = TestCluster::start(Topology { racks: 4, ..Topology::default() });
    cluster.create_volume(VOLUME, MIB);
    cluster.create_attachment(VOLUME, "gateway-0", &[]);
    let node = cluster.wait_for_state(VOLUME, VolumeState::Healthy).replicas[0].node.to_string();
    let backup = back_up_etcd(&cluster, "etcd-0");
    cluster.run(&["node", "drain", &node, "--wait"]);
    cluster.stop(&[&node]);
    cluster.run(&["node", "remove", &node, "--yes"]);
    (cluster, node, backup)
}

/// Replaces etcd's data, and restarts the three members of the volume.
fn restart_with_replaced_etcd(cluster: &TestCluster, backup: Option<&str>) {
    let replicas = cluster.wait_for_state(VOLUME, VolumeState::Healthy).replicas;
    let mut members = Vec::from_iter(replicas.iter().map(|replica| replica.node.as_str()));
    members.sort();
    cluster.stop(&members);
    replace_etcd(cluster, backup);
    cluster.start_processes(&members);
    wait_for_live_nodes(cluster, &members);
}

#[test]
fn node_that_was_retired_after_the_backup_ends_no_attachment() {
    let (cluster, node, backup) = start_with_retired_node();
    restart_with_replaced_etcd(&cluster, Some(&backup));
    let command = [&REBUILD_RESTORED[..], &["--lost-node", &node]].concat();
    let report = wait_until("the rebuild succeeds", || cluster.run_command(&command));
    assert_eq!(cluster.get_status(VOLUME).attachments.len(), 1, "{report}");
}

/// Known issue: journal/bugs/rebuild-waits-for-retired-nodes.md.
#[test]
#[should_panic(expected = "the rebuild waits for a retired node")]
fn rebuild_needs_no_retired_node() {
    let (cluster, node, _) = start_with_retired_node();
    restart_with_replaced_etcd(&cluster, None);
    let review = [&REBUILD[..2], &["--lost-node", &node]].concat();
    wait_until("all other nodes answer", || {
        let output = cluster.build_command(&review).output().unwrap();
        String::from_utf8_lossy(&output.stdout).contains("0 refused").then_some(()).ok_or(output)
    });
    assert!(cluster.run_command(&REBUILD).is_ok(), "the rebuild waits for a retired node");
}
