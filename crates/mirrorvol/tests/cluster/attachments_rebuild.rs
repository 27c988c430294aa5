//! Clients and their fences across a loss or a restore of etcd.

use std::{
    fs,
    path::PathBuf,
    time::{Duration, Instant},
};

use mirrorvol_bench::client::NbdUri;
use mirrorvol_core::record::VolumeRecord;
use rustix::fs::{CWD, FileType, Mode, mknodat};

use crate::{
    attachments_explicit::get_socket,
    harness::{
        Disk, Guest, MIB, TestCluster, Topology, VolumeState,
        scenario::{NODE_A, NODE_B, NODE_C, VOLUME, get_region},
        wait_until,
    },
    metadata_loss::{REBUILD, rebuild_metadata, replace_etcd, wait_for_live_nodes, wait_for_nodes},
    raw_nbd::LOOPBACK_TCP_OPTION,
};

const REBUILD_RESTORED: [&str; 4] = ["cluster", "rebuild", "--yes", "--restored"];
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
}

fn check_displaced_guest(is_host_file_lost: bool) {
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
    if is_host_file_lost {
        let socket = cluster.get_process("gateway-0").nbd_socket.as_ref().unwrap();
        fs::remove_dir_all(socket.with_added_extension("d")).unwrap();
    }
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
fn fence_survives_a_loss_of_etcd_while_the_former_gateway_is_down() {
    check_displaced_guest(false);
}

/// A TCP guest outlives the restart of its gateway's host, which removes that directory.
#[test]
fn fence_survives_a_loss_of_etcd_and_of_the_former_gateways_files() {
    check_displaced_guest(true);
}

pub fn start_tcp_cluster() -> TestCluster {
    let topology = Topology { gateways: 2, ..Topology::default() };
    let cluster = TestCluster::start_with_options(topology, &[LOOPBACK_TCP_OPTION]);
    cluster.create_volume(VOLUME, 16 * MIB);
    let path = cluster.get_process(NODE_A).get_data_dir().join("known-gateways");
    wait_until("a node has saved both gateways' names", || {
        let text = fs::read_to_string(&path).unwrap_or_default();
        (text.lines().count() == 2).then_some(()).ok_or(text)
    });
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

/// Both hosts restart during the loss of etcd, and those of `blank_gateways` lose their disks.
fn check_displaced_tcp_guest(blank_gateways: &[&str]) {
    let cluster = start_tcp_cluster();
    let former = Guest::start(&format_tcp_uri(&cluster, "gateway-0", "vm/former"));
    former.write_block(1);
    cluster.kill(&["gateway-0"]);
    cluster.run(&["volume", "takeover", VOLUME, "--gateway", "gateway-1"]);
    let successor = Guest::start(&format_tcp_uri(&cluster, "gateway-1", "vm/successor"));
    successor.write_block(3);
    successor.disconnect();
    cluster.wait_for_status(VOLUME, "is released", |status| status.owner.is_none());
    cluster.stop(&["gateway-1"]);
    rebuild_metadata(&cluster, None);
    for gateway in blank_gateways {
        fs::remove_dir_all(get_state_directory(&cluster, gateway)).ok();
    }
    let mut gateways = ["gateway-0", "gateway-1"];
    gateways.sort_by_key(|gateway| blank_gateways.contains(gateway));
    for gateway in gateways {
        remove_runtime_files(&cluster, gateway);
        cluster.start_processes(&[gateway]);
        let result = Guest::try_start(&format_tcp_uri(&cluster, gateway, "vm/former"), |it| it);
        let output = result.err().expect("the displaced TCP guest got a writable export");
        let expected = match blank_gateways {
            [_, _] => "--lost-gateway",
            _ => "this client is fenced",
        };
        assert!(output.contains(expected), "{output}");
    }
}

#[test]
fn tcp_fence_survives_a_loss_of_etcd_and_of_either_gateways_disk() {
    check_displaced_tcp_guest(&["gateway-0"]);
    check_displaced_tcp_guest(&["gateway-1"]);
}

#[test]
fn tcp_fence_survives_a_loss_of_etcd_and_of_both_gateways_disks() {
    check_displaced_tcp_guest(&["gateway-0", "gateway-1"]);
}

#[test]
fn snapshot_binding_survives_a_loss_of_etcd_and_a_restart_of_the_gateways_host() {
    let cluster = start_tcp_cluster();
    cluster.run(&["snapshot", "create", "vm@daily"]);
    let format_uri = || format_tcp_uri(&cluster, "gateway-0", "vm@daily/backup");
    let reader = Guest::start_reader(&format_uri());
    reader.verify_block(0);
    cluster.kill(&["gateway-0"]);
    cluster.run(&["snapshot", "delete", "vm@daily", "--yes"]);
    cluster.run(&["snapshot", "create", "vm@daily"]);
    rebuild_metadata(&cluster, None);
    remove_runtime_files(&cluster, "gateway-0");
    cluster.start_processes(&["gateway-0"]);
    // The rebuilt record lists the snapshot only once an owner has read the replicas' directory.
    let other_uri = format_tcp_uri(&cluster, "gateway-0", "vm@daily/other");
    wait_until("a new reader starts", || Guest::try_start(&other_uri, |it| it.arg("--read-only")));
    Guest::assert_refused(&format_uri(), "has opened an earlier snapshot of that name");
}

#[test]
fn rebuild_does_not_revert_the_unfence_of_a_snapshot() {
    let cluster = start_tcp_cluster();
    let names = ["vm@daily", "vm@weekly", "vm@monthly"];
    let format_uri = |name| format_tcp_uri(&cluster, "gateway-0", name);
    for name in names {
        cluster.run(&["snapshot", "create", name]);
        Guest::start_reader(&format_uri(name)).verify_block(0);
        cluster.run(&["snapshot", "delete", name, "--yes"]);
        cluster.run(&["snapshot", "create", name]);
    }
    // A listing that follows a reader's hangup can show only the first unfence.
    let path = get_state_directory(&cluster, "gateway-0").join("snapshots.bindings");
    for name in names {
        let is_saved = || fs::read_to_string(&path).is_ok_and(|text| text.contains(&name[3..]));
        assert!(is_saved());
        cluster.run(&["snapshot", "unfence", name, "--yes"]);
        wait_until("the gateway forgets the binding", || (!is_saved()).then_some(()).ok_or(name));
    }
    rebuild_metadata(&cluster, None);
    for uri in names.map(format_uri) {
        wait_until("the reader starts", || Guest::try_start(&uri, |it| it.arg("--read-only")));
    }
}

#[test]
#[should_panic(expected = "the rebuild reverted the unfence")]
fn rebuild_does_not_revert_the_unfence_of_a_stopped_gateways_snapshot_reader() {
    let cluster = start_tcp_cluster();
    let format_uri = |export| format_tcp_uri(&cluster, "gateway-0", export);
    cluster.run(&["snapshot", "create", "vm@daily"]);
    Guest::start_reader(&format_uri("vm@daily/backup")).verify_block(0);
    cluster.stop(&["gateway-0"]);
    cluster.run(&["snapshot", "delete", "vm@daily", "--yes"]);
    cluster.run(&["snapshot", "create", "vm@daily"]);
    cluster.run(&["snapshot", "unfence", "vm@daily", "--yes"]);
    rebuild_metadata(&cluster, None);
    cluster.start_processes(&["gateway-0"]);
    let start_reader = |export| Guest::try_start(&format_uri(export), |it| it.arg("--read-only"));
    wait_until("a new reader starts", || start_reader("vm@daily/other"));
    let output = start_reader("vm@daily/backup").err().unwrap_or_default();
    assert!(!output.contains("an earlier snapshot"), "the rebuild reverted the unfence: {output}");
}

#[test]
fn failed_state_directory_refuses_a_successor_without_fencing_the_guest_and_is_written_later() {
    let cluster = start_tcp_cluster();
    let format_uri = |export| format_tcp_uri(&cluster, "gateway-0", export);
    let wait_for_suspension = || {
        cluster.wait_for_status(VOLUME, "has only the suspended guest", |status| {
            status.attachments.is_empty()
                && matches!(&status.fenced_clients[..], [it] if it.is_suspended && it.client.contains("guest"))
        })
    };
    Guest::start(&format_uri("vm/guest")).write_block(1);
    let (directory, moved) =
        (get_state_directory(&cluster, "gateway-0"), cluster.get_scratch_path("state"));
    fs::rename(&directory, &moved).unwrap();
    for uri in [format_uri("vm/successor"), cluster.get_uri("gateway-0", VOLUME)] {
        wait_for_suspension();
        Guest::assert_refused(&uri, "cannot save this client in its state_dir");
    }
    wait_for_suspension();
    cluster.run(&["volume", "detach", VOLUME]);
    cluster.wait_for_status(VOLUME, "is released", |status| status.owner.is_none());
    Guest::assert_refused(&format_uri("vm/guest"), "this client is fenced");
    fs::rename(&moved, &directory).unwrap();
    wait_until("the fence is saved", || {
        let text = fs::read_to_string(directory.join("vm.clients")).unwrap();
        text.contains("Fenced").then_some(()).ok_or(text)
    });
}

/// The gateway's open of a FIFO without a reader blocks, as it does on a hung disk.
#[test]
fn hung_state_directory_does_not_delay_a_unix_client_by_the_save_timeout() {
    const SAVE_TIMEOUT: Duration = Duration::from_secs(15);
    let (cluster, _guest) = start_cluster();
    let path = get_state_directory(&cluster, "gateway-0").join("vm.clients.new");
    wait_until("the FIFO is created", || mknodat(CWD, &path, FileType::Fifo, Mode::RWXU, 0));
    wait_until("a reader starts before the timeout", || {
        let start_time = Instant::now();
        Guest::start_reader(&cluster.get_uri("gateway-0", VOLUME)).verify_block(1);
        (start_time.elapsed() < SAVE_TIMEOUT).then_some(()).ok_or(start_time.elapsed())
    });
    cluster.kill(&["gateway-0"]);
}

#[test]
fn only_a_new_tcp_client_is_refused_while_the_state_directory_fails() {
    let cluster = start_tcp_cluster();
    cluster.run(&["snapshot", "create", "vm@daily"]);
    let format_uri = |export| format_tcp_uri(&cluster, "gateway-0", export);
    Guest::start(&format_uri("vm/guest")).write_block(1);
    let (directory, moved) =
        (get_state_directory(&cluster, "gateway-0"), cluster.get_scratch_path("state"));
    fs::rename(&directory, &moved).unwrap();
    let guest = Guest::start(&format_uri("vm/guest"));
    guest.write_block(2);
    Guest::start_reader(&cluster.get_uri("gateway-0", VOLUME)).verify_block(2);
    for export in ["vm/reader", "vm@daily/reader"] {
        Guest::assert_refused(&format_uri(export), "cannot save this client in its state_dir");
    }
    fs::rename(&moved, &directory).unwrap();
    Guest::start_reader(&format_uri("vm/reader")).verify_block(2);
}

#[test]
fn guest_of_a_stopped_gateway_is_attached_again_if_no_owner_came_between() {
    let (cluster, guest) = start_cluster();
    cluster.stop(&["gateway-0"]);
    rebuild_metadata(&cluster, None);
    cluster.assert_refused(&["volume", "delete", VOLUME, "--yes"], "may have clients");
    cluster.start_processes(&["gateway-0"]);
    cluster.wait_for_status(VOLUME, "is attached", |status| !status.attachments.is_empty());
    guest.write_block(2);
}

#[test]
fn rebuild_does_not_revert_the_detach_of_a_stopped_gateways_guest() {
    check_fence_of_stopped_gateway(&["volume", "detach", VOLUME]);
}

#[test]
fn rebuild_does_not_revert_a_takeover_from_a_stopped_gateway() {
    check_fence_of_stopped_gateway(&["volume", "takeover", VOLUME, "--gateway", "gateway-1"]);
}

fn check_fence_of_stopped_gateway(command: &[&str]) {
    let (cluster, _guest) = start_cluster();
    cluster.stop(&["gateway-0"]);
    cluster.run(command);
    rebuild_metadata(&cluster, None);
    cluster.start_processes(&["gateway-0"]);
    let status = cluster.wait_for_status(VOLUME, "lists the guest", |status| {
        status.attachments.len() + status.fenced_clients.len() > 0
    });
    assert_eq!(status.attachments, []);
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
    let status = cluster.wait_for_status(VOLUME, "lists the guest", |status| {
        status.attachments.len() + status.fenced_clients.len() > 0
    });
    if !status.attachments.is_empty() {
        guest.write_block(2);
        assert!(!is_detached, "the rebuild reverted a successful detach: the guest wrote again");
    }
}

#[test]
fn repeated_detach_fails_until_a_replica_or_the_gateway_has_stored_it() {
    for process in ["node", "gateway-0"] {
        let (cluster, _guest) = start_cluster();
        cluster.stop(&["gateway-0"]);
        cluster.wait_for_status(VOLUME, "is released", |status| status.owner.is_none());
        cluster.stop(&["node"]);
        for _ in 0..2 {
            cluster.assert_refused(&["volume", "detach", VOLUME], "repeat this command");
        }
        cluster.start_processes(&[process]);
        wait_until("the detach succeeds", || cluster.run_command(&["volume", "detach", VOLUME]));
    }
}

#[test]
fn failed_write_of_the_snapshot_bindings_is_repeated() {
    let cluster = start_tcp_cluster();
    cluster.run(&["snapshot", "create", "vm@daily"]);
    let path = get_state_directory(&cluster, "gateway-0").join("snapshots.bindings");
    let temporary_path = path.with_added_extension("new");
    fs::create_dir(&temporary_path).unwrap();
    let _reader = Guest::start_reader(&cluster.get_uri("gateway-0", "vm@daily"));
    assert!(!path.exists());
    fs::remove_dir(temporary_path).unwrap();
    wait_until("the binding is saved", || fs::metadata(&path));
}

#[test]
fn rebuilt_volume_inherits_the_restored_fences_of_its_name() {
    let (cluster, guest) = start_cluster();
    cluster.kill(&["gateway-0"]);
    cluster.run(&FORCED_DELETION);
    let backup = cluster.snapshot_data_dir("etcd-0");
    cluster.create_volume(VOLUME, MIB);
    Guest::start(&cluster.get_uri("gateway-1", VOLUME)).write_block(2);
    rebuild_metadata(&cluster, Some(&backup));
    let fenced_clients = cluster.get_status(VOLUME).fenced_clients;
    assert!(fenced_clients.iter().any(|it| it.client == guest.describe_client()));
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
    cluster.wait_for_status(VOLUME, "lists the guest", |status| {
        status.attachments.len() + status.fenced_clients.len() > 0
    });
    assert_eq!(cluster.get_status(VOLUME).fenced_clients, []);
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
        record.is_importing = true;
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
