//! New clients wait until the gateways have restored their own after a rebuild.

use std::fs;

use mirrorvol_bench::client::NbdUri;
use mirrorvol_core::id::{Name, VolumeId};
use mirrorvol_metadata::{AwaitedGateway, GatewayRegistration, KnownGateway};

use crate::{
    attachments_rebuild::{
        format_tcp_uri, get_state_directory, remove_runtime_files, start_tcp_cluster,
    },
    harness::{
        Disk, Guest, MIB, TestCluster, VolumeState,
        scenario::{NODE_A, NODE_B, NODE_C, VOLUME, assert_contains, get_region},
        wait_until,
    },
    metadata_loss::{
        DAEMONS, REBUILD, REBUILD_RESTORED, back_up_etcd, rebuild_metadata, replace_etcd,
        wait_for_live_nodes,
    },
};

const REBUILD_WITHOUT_GATEWAY: [&str; 5] =
    ["cluster", "rebuild", "--yes", "--lost-gateway", "gateway-0"];

fn wait_for_release(cluster: &TestCluster) {
    cluster.wait_for_status(VOLUME, "is released", |it| {
        it.owner.is_none() && it.attachments.is_empty()
    });
}

fn wait_for_restoration(cluster: &TestCluster) {
    let client = cluster.connect_etcd();
    wait_until("no gateway is awaited", || {
        match Disk::block_on(client.list_entries::<AwaitedGateway>()) {
            Ok(entries) if entries.is_empty() => Ok(()),
            result => Err(result),
        }
    });
}

/// Unlike `wait_for_restoration`, it accepts a gateway that reports a lost `state_dir`.
fn wait_for_reports(cluster: &TestCluster) {
    let client = cluster.connect_etcd();
    let has_reported = |entry: &AwaitedGateway| entry.pending_volumes == Some([].into());
    wait_until("every gateway has reported", || {
        match Disk::block_on(client.list_entries::<AwaitedGateway>()) {
            Ok(entries) if entries.iter().all(|it| has_reported(&it.value)) => Ok(()),
            result => Err(result),
        }
    });
}

fn try_start_reader(uri: &NbdUri) -> Result<Guest, String> {
    Guest::try_start(uri, |command| command.arg("--read-only"))
}

fn write_and_disconnect(cluster: &TestCluster, gateway: &str, export: &str) {
    let guest = Guest::start(&format_tcp_uri(cluster, gateway, export));
    guest.write_block(2);
    guest.disconnect();
    wait_for_release(cluster);
}

#[test]
fn new_client_does_not_displace_a_guest_whose_gateway_has_not_read_the_rebuild() {
    let cluster = start_tcp_cluster();
    let guest = Guest::start(&cluster.get_uri("gateway-0", VOLUME));
    guest.write_block(1);
    cluster.pause_all_threads("gateway-0");
    rebuild_metadata(&cluster, None);
    Guest::assert_refused(&format_tcp_uri(&cluster, "gateway-1", "vm/other"), "gateway-0");
    cluster.resume(&["gateway-0"]);
    wait_for_restoration(&cluster);
    guest.write_block(2);
}

#[test]
fn fence_of_a_stopped_gateway_holds_on_another_after_a_loss_of_etcd() {
    let cluster = start_tcp_cluster();
    Guest::start(&format_tcp_uri(&cluster, "gateway-0", "vm/former")).write_block(1);
    wait_for_release(&cluster);
    write_and_disconnect(&cluster, "gateway-0", "vm/successor");
    cluster.stop(&["gateway-0"]);
    rebuild_metadata(&cluster, None);
    let uri = format_tcp_uri(&cluster, "gateway-1", "vm/former");
    Guest::assert_refused(&uri, &REBUILD_WITHOUT_GATEWAY.join(" "));
    assert_contains(&cluster.run(&REBUILD), "without the fences of gateway-0.");
    Guest::start(&cluster.get_uri("gateway-1", VOLUME)).verify_block(2);

    cluster.start_processes(&["gateway-0"]);
    wait_for_restoration(&cluster);
    wait_for_release(&cluster);
    Guest::assert_refused(&uri, "this client is fenced");
    write_and_disconnect(&cluster, "gateway-1", "vm/successor");
}

#[test]
fn snapshot_binding_of_a_stopped_gateway_holds_on_another_until_that_gateway_is_given_up() {
    let cluster = start_tcp_cluster();
    cluster.run(&["snapshot", "create", "vm@daily"]);
    Guest::start_reader(&format_tcp_uri(&cluster, "gateway-0", "vm@daily/backup")).verify_block(0);
    cluster.stop(&["gateway-0"]);
    cluster.run(&["snapshot", "delete", "vm@daily", "--yes"]);
    cluster.run(&["snapshot", "create", "vm@daily"]);
    rebuild_metadata(&cluster, None);
    wait_until("a Unix reader starts", || {
        try_start_reader(&cluster.get_uri("gateway-1", "vm@daily"))
    });
    let uri = format_tcp_uri(&cluster, "gateway-1", "vm@daily/backup");
    let output = try_start_reader(&uri).err().expect("the reader reached a later snapshot");
    assert_contains(&output, &REBUILD_WITHOUT_GATEWAY.join(" "));
    cluster.run(&REBUILD_WITHOUT_GATEWAY);
    Guest::start_reader(&uri).verify_block(0);
}

#[test]
fn restored_attachment_of_a_client_that_has_disconnected_leaves_no_fence() {
    for is_gateway_restarted in [false, true] {
        let cluster = start_tcp_cluster();
        let guest = Guest::start(&format_tcp_uri(&cluster, "gateway-0", "vm/guest"));
        guest.write_block(1);
        let backup = back_up_etcd(&cluster, "etcd-0");
        guest.write_block(1);
        guest.disconnect();
        wait_for_release(&cluster);
        write_and_disconnect(&cluster, "gateway-1", "vm/guest");
        if is_gateway_restarted {
            cluster.stop(&["gateway-0"]);
        }
        rebuild_metadata(&cluster, Some(&backup));
        if is_gateway_restarted {
            cluster.start_processes(&["gateway-0"]);
        }
        wait_for_restoration(&cluster);
        cluster.wait_for_status(VOLUME, "has no fence", |status| status.fenced_clients.is_empty());
        write_and_disconnect(&cluster, "gateway-1", "vm/guest");
    }
}

#[test]
fn restored_attachment_stays_fenced_if_its_gateway_has_lost_its_state_directory() {
    let cluster = start_tcp_cluster();
    let format_uri = |export| format_tcp_uri(&cluster, "gateway-0", export);
    Guest::start(&format_uri("vm/former")).write_block(1);
    wait_for_release(&cluster);
    let backup = back_up_etcd(&cluster, "etcd-0");
    write_and_disconnect(&cluster, "gateway-0", "vm/successor");
    cluster.stop(&["gateway-0"]);
    fs::remove_dir_all(get_state_directory(&cluster, "gateway-0")).unwrap();
    remove_runtime_files(&cluster, "gateway-0");
    rebuild_metadata(&cluster, Some(&backup));
    cluster.start_processes(&["gateway-0"]);
    Guest::assert_refused(&format_uri("vm/successor"), "have both lost its fences");
    cluster.run(&REBUILD_WITHOUT_GATEWAY);
    write_and_disconnect(&cluster, "gateway-0", "vm/successor");
    Guest::assert_refused(&format_uri("vm/former"), "this client is fenced");
}

#[test]
fn interrupted_anonymous_reader_does_not_reach_a_later_volume_after_a_loss_of_etcd() {
    for is_gateway_restarted in [false, true] {
        let cluster = start_tcp_cluster();
        write_and_disconnect(&cluster, "gateway-0", "vm/guest");
        Guest::start_reader(&format_tcp_uri(&cluster, "gateway-0", VOLUME)).verify_block(2);
        wait_for_release(&cluster);
        if is_gateway_restarted {
            cluster.stop(&["gateway-0"]);
        }
        rebuild_metadata(&cluster, None);
        if is_gateway_restarted {
            cluster.start_processes(&["gateway-0"]);
        }
        wait_for_restoration(&cluster);
        cluster.run(&["volume", "delete", VOLUME, "--yes", "--force"]);
        cluster.create_volume(VOLUME, MIB);
        let result = try_start_reader(&format_tcp_uri(&cluster, "gateway-0", VOLUME));
        assert_contains(&result.err().expect("the reader reached a later volume"), "is fenced");
    }
}

#[test]
fn gateway_whose_state_directory_returns_is_awaited_for_the_volumes_in_it() {
    let cluster = start_tcp_cluster();
    let format_uri = |gateway| format_tcp_uri(&cluster, gateway, "vm/former");
    Guest::start(&format_uri("gateway-0")).write_block(1);
    let images = [NODE_A, NODE_B, NODE_C].map(|node| cluster.get_image_path(VOLUME, node));
    // An image is created after its replica, so only its removal shows the replica's deletion.
    wait_until("the images exist", || images.iter().find(|it| !it.exists()).map_or(Ok(()), Err));
    cluster.run(&["volume", "delete", VOLUME, "--yes", "--force"]);
    for node in [NODE_A, NODE_B, NODE_C] {
        cluster.wait_until_images_are_deleted(node);
    }
    cluster.stop(&["gateway-0"]);
    let (directory, moved) =
        (get_state_directory(&cluster, "gateway-0"), cluster.get_scratch_path("state"));
    fs::rename(&directory, &moved).unwrap();
    remove_runtime_files(&cluster, "gateway-0");
    rebuild_metadata(&cluster, None);
    let (client, name) = (cluster.connect_etcd(), "gateway-0".parse().unwrap());
    let run_until_report = |is_state_missing: bool| {
        cluster.start_processes(&["gateway-0"]);
        wait_until("gateway-0 has reported", || {
            match Disk::block_on(client.get_entry::<AwaitedGateway>(&name)) {
                Ok(None) => Ok(()),
                Ok(Some(it))
                    if it.value.pending_volumes.is_some()
                        && it.value.is_state_missing == is_state_missing =>
                {
                    Ok(())
                }
                result => Err(result),
            }
        });
        cluster.stop(&["gateway-0"]);
    };
    run_until_report(true);
    fs::remove_dir_all(&directory).unwrap();
    fs::rename(&moved, &directory).unwrap();
    run_until_report(false);
    cluster.create_volume(VOLUME, MIB);
    Guest::assert_refused(&format_uri("gateway-1"), "gateway-0");
}

#[test]
fn unix_fence_of_a_stopped_gateway_holds_on_a_second_gateway_of_its_host() {
    let cluster = start_tcp_cluster();
    let disk = cluster.attach(VOLUME);
    disk.fill_range(get_region(0), 1);
    cluster.run(&["volume", "detach", VOLUME]);
    cluster.stop(&["gateway-0"]);
    rebuild_metadata(&cluster, None);
    wait_until("gateway-1 refuses the process", || match cluster.try_attach("gateway-1", VOLUME) {
        Ok(_) => panic!("the fenced process is served"),
        Err(error) => error.to_string().contains("fence").then_some(()).ok_or(error),
    });
}

#[test]
fn unix_fence_and_snapshot_binding_hold_after_a_loss_of_etcd_and_of_the_gateways_files() {
    let cluster = start_tcp_cluster();
    cluster.run(&["snapshot", "create", "vm@daily"]);
    let (disk, _reader) = (cluster.attach(VOLUME), cluster.attach("vm@daily"));
    disk.fill_range(get_region(0), 1);
    cluster.run(&["volume", "detach", VOLUME]);
    cluster.stop(&["gateway-0"]);
    cluster.run(&["snapshot", "delete", "vm@daily", "--yes"]);
    cluster.run(&["snapshot", "create", "vm@daily"]);
    fs::remove_dir_all(get_state_directory(&cluster, "gateway-0")).unwrap();
    remove_runtime_files(&cluster, "gateway-0");
    rebuild_metadata(&cluster, None);
    cluster.start_processes(&["gateway-0"]);
    wait_for_reports(&cluster);
    for export in ["vm@daily", VOLUME] {
        let uri = cluster.get_uri("gateway-0", export);
        wait_until("a new process is served", || try_start_reader(&uri));
        let error = cluster.try_attach("gateway-0", export).err();
        let error = error.unwrap_or_else(|| panic!("the former process has opened {export}"));
        assert_contains(&error.to_string(), "have both lost its fences");
    }
}

#[test]
fn guest_of_a_stopped_gateway_is_attached_again_if_only_the_controller_came_between() {
    let cluster = start_tcp_cluster();
    let guest = Guest::start(&cluster.get_uri("gateway-0", VOLUME));
    guest.write_block(1);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    cluster.stop(&["gateway-0"]);
    cluster.run(&["volume", "scrub", VOLUME, "--wait"]);
    rebuild_metadata(&cluster, None);
    cluster.start_processes(&["gateway-0"]);
    wait_for_restoration(&cluster);
    let status = cluster.wait_for_status(VOLUME, "lists the guest", |it| {
        it.attachments.len() + it.fenced_clients.len() > 0
    });
    assert_eq!(status.fenced_clients, [], "the only guest is fenced");
    guest.write_block(2);
}

#[test]
fn scrub_after_the_detach_of_a_stopped_gateways_guest_does_not_let_a_rebuild_revert_it() {
    let cluster = start_tcp_cluster();
    let guest = Guest::start(&cluster.get_uri("gateway-0", VOLUME));
    guest.write_block(1);
    let status = cluster.wait_for_status(VOLUME, "is attached", |it| it.attachments.len() == 1);
    let _reader = Guest::start_reader(&cluster.get_uri("gateway-0", VOLUME));
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    cluster.stop(&["gateway-0"]);
    cluster.run(&["volume", "detach", VOLUME, "--attachment", &status.attachments[0].id]);
    cluster.run(&["volume", "scrub", VOLUME, "--wait"]);
    rebuild_metadata(&cluster, None);
    cluster.start_processes(&["gateway-0"]);
    let status = cluster.wait_for_status(VOLUME, "lists both clients", |it| {
        it.attachments.len() + it.fenced_clients.len() == 2
    });
    assert!(
        status.fenced_clients.iter().any(|it| it.client == guest.describe_client()),
        "{status:?}"
    );
}

#[test]
fn damaged_file_of_clients_counts_as_a_lost_state_directory() {
    let cluster = start_tcp_cluster();
    let format_uri = || format_tcp_uri(&cluster, "gateway-0", "vm/former");
    Guest::start(&format_uri()).write_block(1);
    wait_for_release(&cluster);
    write_and_disconnect(&cluster, "gateway-0", "vm/successor");
    cluster.stop(&["gateway-0"]);
    fs::write(get_state_directory(&cluster, "gateway-0").join("vm.clients"), "{").unwrap();
    remove_runtime_files(&cluster, "gateway-0");
    rebuild_metadata(&cluster, None);
    for _ in 0..2 {
        cluster.start_processes(&["gateway-0"]);
        Guest::assert_refused(&format_uri(), "have both lost its fences");
        cluster.stop(&["gateway-0"]);
    }
}

/// Returns a cluster without running daemons, in which neither the restored etcd nor `gateway-0` has the
/// fence of `vm/former`.
/// With `keeps_floor_file_id`, an empty `floors` file remains, so the volume does not wait for it.
fn restore_etcd_with_blank_gateway(keeps_floor_file_id: bool) -> TestCluster {
    let cluster = start_tcp_cluster();
    let format_uri = || format_tcp_uri(&cluster, "gateway-0", "vm/former");
    let backup = back_up_etcd(&cluster, "etcd-0");
    wait_until("the guest starts", || Guest::try_start(&format_uri(), |it| it)).write_block(1);
    wait_for_release(&cluster);
    write_and_disconnect(&cluster, "gateway-0", "vm/successor");
    cluster.kill(&DAEMONS);
    let directory = get_state_directory(&cluster, "gateway-0");
    cluster.clear_saved_floors();
    let floors = keeps_floor_file_id.then(|| fs::read(directory.join("floors")).unwrap());
    fs::remove_dir_all(&directory).unwrap();
    if let Some(floors) = floors {
        fs::create_dir(&directory).unwrap();
        fs::write(directory.join("floors"), floors).unwrap();
    }
    remove_runtime_files(&cluster, "gateway-0");
    replace_etcd(&cluster, Some(&backup));
    cluster
}

#[test]
fn restored_etcd_does_not_complete_a_blank_state_directory() {
    let cluster = restore_etcd_with_blank_gateway(false);
    cluster.start_processes(&["gateway", "controller"]);
    // The command marks etcd as outdated before any node can confirm it.
    wait_until("the restore is reported", || {
        let output = format!("{:?}", cluster.run_command(&REBUILD_RESTORED));
        output.contains("no node answered").then_some(()).ok_or(output)
    });
    cluster.start_processes(&["node"]);
    wait_for_live_nodes(&cluster, &[NODE_A, NODE_B, NODE_C]);
    wait_until("the rebuild succeeds", || cluster.run_command(&REBUILD_RESTORED));
    Guest::assert_refused(&format_tcp_uri(&cluster, "gateway-0", "vm/former"), "--lost-gateway");
}

#[test]
fn restore_that_no_witness_shows_does_not_complete_a_blank_state_directory() {
    check_restore_without_witness(restore_etcd_with_blank_gateway(false));
}

/// Known issue: journal/restored-etcd-completed-blank-state.md.
#[test]
#[should_panic(expected = "the fenced guest is served")]
fn backup_from_before_a_gateways_first_start_does_not_complete_its_blank_state_directory() {
    let cluster = restore_etcd_with_blank_gateway(true);
    let (client, name) = (cluster.connect_etcd(), "gateway-0".parse().unwrap());
    // Such a backup lacks this entry.
    let stored =
        wait_until("etcd answers", || Disk::block_on(client.get_entry::<KnownGateway>(&name)));
    Disk::block_on(client.delete_entry::<KnownGateway>(&name, stored.unwrap().revision)).unwrap();
    check_restore_without_witness(cluster);
}

fn check_restore_without_witness(cluster: TestCluster) {
    for node in [NODE_A, NODE_B, NODE_C] {
        fs::remove_file(cluster.get_process(node).get_data_dir().join("etcd-witness.json")).ok();
    }
    cluster.start_processes(&["node", "gateway"]);
    let path = get_state_directory(&cluster, "gateway-0").join("state.marker");
    wait_until("gateway-0 trusts etcd", || fs::metadata(&path));
    cluster.start_processes(&["controller"]);
    wait_until("the rebuild succeeds", || cluster.run_command(&REBUILD_RESTORED));
    wait_for_reports(&cluster);
    let uri = format_tcp_uri(&cluster, "gateway-0", "vm/former");
    wait_until("the guest is refused", || match Guest::try_start(&uri, |it| it) {
        Ok(_) => panic!("the fenced guest is served"),
        Err(output) => output.contains("fence").then_some(()).ok_or(output),
    });

    cluster.run(&REBUILD_WITHOUT_GATEWAY);
    wait_until("gateway-0 trusts etcd again", || fs::metadata(&path));
    wait_until("the rebuild succeeds", || cluster.run_command(&REBUILD_RESTORED));
    wait_for_restoration(&cluster);
}

#[test]
fn attach_is_refused_until_a_running_gateway_has_restored_the_volume() {
    let cluster = start_tcp_cluster();
    let (client, name): (_, Name) = (cluster.connect_etcd(), "paused".parse().unwrap());
    // Unlike a paused process's registration, this one does not expire.
    let registration =
        Disk::block_on(client.list_entries::<GatewayRegistration>()).unwrap().remove(0).value;
    Disk::block_on(
        client.create_entry(&GatewayRegistration { name: name.clone(), ..registration }),
    )
    .unwrap();
    let pending_volumes = Some([VOLUME.parse().unwrap()].into());
    Disk::block_on(client.create_entry(&AwaitedGateway {
        name,
        is_state_missing: false,
        pending_volumes,
    }))
    .unwrap();
    cluster.assert_refused(
        &["volume", "attach", VOLUME, "--gateway", "gateway-1"],
        "gateway paused is still restoring",
    );
    cluster.create_volume("other", MIB);
    cluster.create_attachment("other", "gateway-1", &[]);
}

/// Returns a rebuilt cluster in which `gateway-0` is stopped.
fn restore_backup_of_reconnected_guest() -> (TestCluster, Guest) {
    let cluster = start_tcp_cluster();
    let guest = Guest::start(&cluster.get_uri("gateway-0", VOLUME));
    guest.write_block(1);
    let backup = back_up_etcd(&cluster, "etcd-0");
    cluster.restart_gateway("gateway-0");
    guest.write_block(2);
    cluster.stop(&["gateway-0"]);
    rebuild_metadata(&cluster, Some(&backup));
    (cluster, guest)
}

#[test]
fn guest_that_reconnected_since_the_backup_is_attached_again_by_its_stopped_gateway() {
    let (cluster, guest) = restore_backup_of_reconnected_guest();
    cluster.start_processes(&["gateway-0"]);
    wait_for_restoration(&cluster);
    assert_eq!(cluster.get_status(VOLUME).fenced_clients, [], "the only guest is fenced");
    guest.write_block(3);
}

#[test]
fn stopped_gateway_does_not_revert_the_detach_of_a_backups_fenced_entry() {
    let (cluster, _guest) = restore_backup_of_reconnected_guest();
    let id = cluster.get_status(VOLUME).fenced_clients[0].id.to_string();
    cluster.run(&["volume", "detach", VOLUME, "--attachment", &id]);
    cluster.start_processes(&["gateway-0"]);
    wait_for_restoration(&cluster);
    let status = cluster.get_status(VOLUME);
    assert_eq!((status.attachments.len(), status.fenced_clients.len()), (0, 1), "{status:?}");
}

#[test]
fn lost_gateway_that_returns_does_not_fence_the_name_of_a_restarted_guest() {
    let cluster = start_tcp_cluster();
    Guest::start(&format_tcp_uri(&cluster, "gateway-0", "vm/guest")).write_block(1);
    cluster.stop(&["gateway-0"]);
    rebuild_metadata(&cluster, None);
    cluster.run(&REBUILD_WITHOUT_GATEWAY);
    let guest = Guest::start(&format_tcp_uri(&cluster, "gateway-1", "vm/guest"));
    guest.write_block(2);
    cluster.start_processes(&["gateway-0"]);
    wait_for_restoration(&cluster);
    assert_eq!(cluster.get_status(VOLUME).fenced_clients, [], "the running guest's name is fenced");
}

/// Returns a rebuilt cluster that refuses new TCP clients because `gateway-0` is stopped.
fn rebuild_with_stopped_gateway() -> TestCluster {
    let cluster = start_tcp_cluster();
    write_and_disconnect(&cluster, "gateway-0", "vm/guest");
    cluster.stop(&["gateway-0"]);
    rebuild_metadata(&cluster, None);
    let uri = format_tcp_uri(&cluster, "gateway-1", "vm/other");
    Guest::assert_refused(&uri, &REBUILD_WITHOUT_GATEWAY.join(" "));
    cluster
}

#[test]
fn lost_gateway_option_rejects_an_unknown_name() {
    let cluster = rebuild_with_stopped_gateway();
    let result = cluster.run_command(&[&REBUILD[..], &["--lost-gateway", "gatewya-0"]].concat());
    assert!(result.is_err(), "--lost-gateway accepted the unknown name gatewya-0: {result:?}");
    cluster
        .assert_refused(&[&REBUILD[..], &["--lost-node", "ndoe-a"]].concat(), "--lost-node ndoe-a");
}

#[test]
fn cluster_status_warns_about_a_stopped_gateway_that_blocks_new_tcp_clients() {
    let cluster = rebuild_with_stopped_gateway();
    let output = cluster.run(&["cluster", "status"]);
    assert!(
        output.lines().any(|line| line.contains("Warning:") && line.contains("gateway-0")),
        "no warning names the awaited gateway-0: {output}"
    );
    cluster.start_processes(&["gateway-0"]);
    wait_until("the warning ends", || {
        let output = cluster.run(&["cluster", "status"]);
        if output.contains("--lost-gateway") { Err(output) } else { Ok(()) }
    });
}

/// Returns a cluster whose `gateway-0` is down and has lost the fence of `vm/source`, and a backup of
/// etcd in which that client is the writer.
fn lose_fence_of_backup_writer() -> (TestCluster, String) {
    let cluster = start_tcp_cluster();
    let format_uri = |export| format_tcp_uri(&cluster, "gateway-0", export);
    let try_start_writer = |export| Guest::try_start(&format_uri(export), |it| it);
    let source = Guest::start(&format_uri("vm/source"));
    source.write_block(1);
    // The reader's connection keeps the epoch unchanged.
    let reader = Guest::start_reader(&format_uri(VOLUME));
    reader.verify_block(1);
    let backup = back_up_etcd(&cluster, "etcd-0");
    drop(source);
    let successor = wait_until("the successor starts", || try_start_writer("vm/successor"));
    successor.write_block(2);
    cluster.wait_for_status(VOLUME, "has a fence", |it| !it.fenced_clients.is_empty());
    cluster.kill(&["gateway-0"]);
    drop((reader, successor));
    fs::write(get_state_directory(&cluster, "gateway-0").join("vm.clients"), "{").unwrap();
    remove_runtime_files(&cluster, "gateway-0");
    (cluster, backup)
}

fn assert_writer_is_refused(cluster: &TestCluster, export: &str) {
    let uri = format_tcp_uri(cluster, "gateway-0", export);
    wait_until("the writer is refused", || match Guest::try_start(&uri, |it| it) {
        Ok(_) => panic!("the fenced writer {export} is served"),
        Err(output) => output.contains("fence").then_some(()).ok_or(output),
    });
}

#[test]
fn fenced_writer_from_the_backup_is_refused_by_a_gateway_with_incomplete_state() {
    let (cluster, backup) = lose_fence_of_backup_writer();
    rebuild_metadata(&cluster, Some(&backup));
    cluster.start_processes(&["gateway-0"]);
    assert_writer_is_refused(&cluster, "vm/source");
}

#[test]
fn fenced_writer_from_the_backup_is_refused_by_a_gateway_that_saved_it_before_the_rebuild() {
    let (cluster, backup) = lose_fence_of_backup_writer();
    cluster.kill(&["gateway-1", "controller", "node"]);
    replace_etcd(&cluster, Some(&backup));
    cluster.start_processes(&["gateway-0"]);
    let path = get_state_directory(&cluster, "gateway-0").join("vm.clients");
    wait_until("gateway-0 has saved the backup's writer", || {
        let text = fs::read_to_string(&path).unwrap_or_default();
        text.contains("source").then_some(()).ok_or(text)
    });
    cluster.start_processes(&["gateway-1", "controller", "node"]);
    wait_for_live_nodes(&cluster, &[NODE_A, NODE_B, NODE_C]);
    wait_until("the rebuild succeeds", || cluster.run_command(&REBUILD_RESTORED));
    wait_for_reports(&cluster);
    assert_writer_is_refused(&cluster, "vm/source");
}

#[test]
fn gateway_that_starts_between_a_restore_and_its_rebuild_keeps_its_saved_fences() {
    let cluster = start_tcp_cluster();
    let backup = back_up_etcd(&cluster, "etcd-0");
    let start_writer = |export: &str| {
        let uri = format_tcp_uri(&cluster, "gateway-0", export);
        wait_until("the writer starts", || Guest::try_start(&uri, |it| it))
    };
    cluster.create_volume("later", MIB);
    for volume in [VOLUME, "later"] {
        start_writer(&format!("{volume}/former")).write_block(1);
        let successor = start_writer(&format!("{volume}/successor"));
        successor.write_block(2);
        successor.disconnect();
    }
    let format_snapshot_uri = |export| format_tcp_uri(&cluster, "gateway-0", export);
    cluster.run(&["snapshot", "create", "vm@daily"]);
    Guest::start_reader(&format_snapshot_uri("vm@daily/backup")).verify_block(2);
    cluster.run(&["snapshot", "delete", "vm@daily", "--yes"]);
    cluster.run(&["snapshot", "create", "vm@daily"]);
    cluster.kill(&DAEMONS);
    replace_etcd(&cluster, Some(&backup));
    cluster.start_processes(&["gateway-0"]);
    // Each refusal follows a read of the volume. No node runs, so nothing shows the restore.
    for volume in [VOLUME, "later"] {
        let export = format!("{}:{volume}", VolumeId(1));
        assert!(cluster.try_attach("gateway-0", &export).is_err());
    }
    cluster.stop(&["gateway-0"]);
    cluster.start_processes(&["gateway-1", "controller", "node"]);
    wait_for_live_nodes(&cluster, &[NODE_A, NODE_B, NODE_C]);
    wait_until("the rebuild succeeds", || cluster.run_command(&REBUILD_RESTORED));
    cluster.start_processes(&["gateway-0"]);
    wait_for_restoration(&cluster);
    assert_writer_is_refused(&cluster, "vm/former");
    assert_writer_is_refused(&cluster, "later/former");
    wait_until("a new reader starts", || try_start_reader(&format_snapshot_uri("vm@daily/other")));
    Guest::assert_refused(&format_snapshot_uri("vm@daily/backup"), "an earlier snapshot");
}
