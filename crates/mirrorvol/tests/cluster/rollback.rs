//! Members lose their last writes in a crash of the whole cluster, and C still holds them.

use std::{fs, ops::Range, thread, time::Duration};

use crate::fleet::list_nodes;
use crate::harness::{
    BLOCK_BYTES, Guest, ReplicaState, TestCluster, Topology, VolumeState, get_replica,
    rollback::{ACKED_POSITION_HEADER_BYTES, NO_EJECTION},
    run_program,
    scenario::{
        NODE_A, NODE_B, NODE_C, VOLUME, VOLUME_BYTES, assert_contains, assert_same_content,
        build_content, get_region,
    },
    wait_until,
};
use crate::metadata_loss::{
    REBUILD, back_up_etcd, replace_etcd, wait_for_detection, wait_for_nodes,
};

/// At 1 MiB/s, a resync of this size outlasts the steps that must interrupt it.
const RESYNC_BYTES: u64 = 64 << 20;
const RECOVERY_ADVICE: &str = "`mirrorvol cluster recover --without gateway-0`";

/// Crashes the cluster after a write that `nodes` then lose, and starts those nodes. Returns the
/// content with that write.
fn start_with_rollback(nodes: &[&str]) -> (TestCluster, Vec<u8>) {
    start_with_lost_write(nodes, get_region(0))
}

fn start_with_lost_write(nodes: &[&str], written_bytes: Range<u64>) -> (TestCluster, Vec<u8>) {
    let cluster = TestCluster::start_without_ejections();
    let disk = cluster.attach(VOLUME);
    disk.fill_range(get_region(0), 1);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    let backups: Vec<_> = nodes.iter().map(|node| cluster.snapshot_data_dir(node)).collect();
    disk.fill_range(written_bytes.clone(), 2);
    cluster.crash_cluster();
    for (node, backup) in nodes.iter().zip(&backups) {
        cluster.restore_data_dir(node, backup);
    }
    cluster.start_processes(nodes);
    let mut content = build_content(&[(0, 1)]);
    content[written_bytes.start as usize..written_bytes.end as usize].fill(2);
    (cluster, content)
}

#[test]
fn writes_of_a_survivor_that_starts_seconds_later_are_served() {
    let (cluster, expected) = start_with_rollback(&[NODE_A, NODE_B]);
    thread::scope(|scope| {
        scope.spawn(|| cluster.assert_volume_content(&expected));
        thread::sleep(Duration::from_secs(3));
        cluster.start_processes(&[NODE_C]);
    });
    cluster.assert_images_converge(&[VOLUME]);
}

#[test]
fn rolled_back_members_are_refused_until_the_survivor_starts() {
    let (cluster, expected) = start_with_rollback(&[NODE_A, NODE_B]);
    cluster.assert_awaited(NODE_C);
    // Longer than any timeout of a takeover.
    thread::sleep(Duration::from_secs(8));
    cluster.assert_awaited(NODE_C);
    cluster.start_processes(&[NODE_C]);
    cluster.assert_volume_content(&expected);
    cluster.assert_images_converge(&[VOLUME]);
}

/// Crashes the cluster after a write that every disk then loses, and starts all but `gateway-0`.
fn start_with_rollback_of_every_disk(has_host_restarted: bool) -> TestCluster {
    let topology = Topology { gateways: 2, ..Topology::default() };
    let mut cluster = TestCluster::start_with_options(topology, &["--set", NO_EJECTION]);
    cluster.has_damaged_files = true;
    cluster.create_volume(VOLUME, VOLUME_BYTES);
    let (disk, nodes) = (cluster.attach(VOLUME), [NODE_A, NODE_B, NODE_C]);
    disk.fill_range(get_region(0), 1);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    let backups = nodes.map(|node| cluster.snapshot_data_dir(node));
    // Without etcd, the owner cannot publish an acked position that includes the next write.
    cluster.kill(&["etcd"]);
    disk.fill_range(get_region(0), 2);
    let [runtime_path, durable_path] = cluster.list_acked_position_files("gateway-0");
    wait_until("the durable file is current", || {
        let contents = [&runtime_path, &durable_path].map(|path| fs::read(path).unwrap());
        (!has_host_restarted || contents[0] == contents[1][ACKED_POSITION_HEADER_BYTES..])
            .then_some(())
            .ok_or(contents)
    });
    cluster.kill(&["gateway", "controller", "node"]);
    if has_host_restarted {
        fs::remove_file(runtime_path).unwrap();
    }
    nodes.iter().zip(&backups).for_each(|(node, it)| cluster.restore_data_dir(node, it));
    cluster.start_processes(&["etcd", "controller", "node", "gateway-1"]);
    cluster
}

fn assert_promotion_ends_refusal(cluster: &TestCluster) {
    cluster.wait_for_status_text("its disk was rolled back");
    cluster.wait_for_status_text("force-promote");
    cluster.run(&["volume", "force-promote", VOLUME, "--node", NODE_A, "--accept-data-loss"]);
    cluster.assert_volume_content(&build_content(&[(0, 1)]));
}

#[test]
fn restarted_gateway_refuses_the_rollback_of_every_disk() {
    for has_host_restarted in [false, true] {
        let cluster = start_with_rollback_of_every_disk(has_host_restarted);
        cluster.start_processes(&["gateway-0"]);
        cluster.assert_unavailable();
        cluster.forget_clients(VOLUME);
        assert_promotion_ends_refusal(&cluster);
    }
}

fn assert_refused_by_other_gateway(cluster: &TestCluster) {
    wait_until("gateway-1 refuses the volume", || match cluster.try_attach("gateway-1", VOLUME) {
        Ok(_) => panic!("gateway-1 serves the rolled-back replicas"),
        Err(error) => error.to_string().contains("proven current").then_some(()).ok_or(error),
    });
}

fn continue_without_gateway(cluster: &TestCluster) {
    cluster.wait_for_status_text(RECOVERY_ADVICE);
    assert!(cluster.run_command(&["cluster", "recover", "--without=gateway-0"]).is_err());
    let report = cluster.run(&["cluster", "recover", "--without=gateway-0", "--yes"]);
    assert_contains(&report, "Served again: 1 volume");
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
}

#[test]
fn rollback_of_every_disk_is_refused_while_the_gateway_is_down_and_after_a_rebuild() {
    let cluster = start_with_rollback_of_every_disk(false);
    assert_refused_by_other_gateway(&cluster);
    cluster.wait_for_status_text(RECOVERY_ADVICE);
    cluster.assert_refused(&["cluster", "recover", "--without=gateway-1", "--yes"], "is running");

    replace_etcd(&cluster, None);
    wait_for_nodes(&cluster, 3);
    wait_until("the rebuild succeeds", || cluster.run_command(&REBUILD));
    // This process precedes the rebuild, so a fence or the wait for gateway-0 can refuse it first.
    let uri = cluster.get_uri("gateway-1", VOLUME);
    wait_until("gateway-1 refuses a new process", || {
        match Guest::try_start(&uri, |it| it.arg("--read-only")) {
            Ok(_) => panic!("gateway-1 serves the rolled-back replicas"),
            Err(output) => output.contains("proven current").then_some(()).ok_or(output),
        }
    });
    cluster.wait_for_status_text(RECOVERY_ADVICE);
    cluster.start_processes(&["gateway-0"]);
    cluster.wait_for_status_text("was acknowledged: its disk was rolled back");
}

/// Requires that both gateways refuse the volume after `gateway-0` has started without its acked
/// positions.
fn assert_acked_position_file_awaited(cluster: &TestCluster) {
    cluster.start_processes(&["gateway-0"]);
    wait_until("gateway-0 refuses the volume", || match cluster.try_attach("gateway-0", VOLUME) {
        Ok(_) => panic!("gateway-0 serves the rolled-back replicas"),
        Err(error) => error.to_string().contains("proven current").then_some(()).ok_or(error),
    });
    cluster.forget_clients(VOLUME);
    assert_refused_by_other_gateway(cluster);
    cluster.wait_for_status_text(RECOVERY_ADVICE);
}

#[test]
fn rollback_of_every_disk_is_refused_while_the_state_dir_is_not_mounted() {
    let cluster = start_with_rollback_of_every_disk(true);
    let [_, durable_path] = cluster.list_acked_position_files("gateway-0");
    let state_dir = durable_path.parent().unwrap();
    let unmounted_path = state_dir.with_extension("unmounted");
    fs::rename(state_dir, &unmounted_path).unwrap();
    assert_acked_position_file_awaited(&cluster);

    cluster.stop(&["gateway-0"]);
    fs::remove_dir_all(state_dir).unwrap();
    fs::rename(unmounted_path, state_dir).unwrap();
    cluster.start_processes(&["gateway-0"]);
    cluster.wait_for_status_text("was acknowledged: its disk was rolled back");
}

#[test]
fn removal_of_a_running_gateway_ends_the_wait_for_its_truncated_acked_position_file() {
    let cluster = start_with_rollback_of_every_disk(true);
    let [_, durable_path] = cluster.list_acked_position_files("gateway-0");
    fs::write(durable_path, []).unwrap();
    assert_acked_position_file_awaited(&cluster);
    cluster.create_volume("later", VOLUME_BYTES);
    let later_disk = cluster.attach("later");
    later_disk.fill_range(get_region(0), 3);
    continue_without_gateway(&cluster);
}

#[test]
fn clean_stop_copies_the_last_acked_position_to_the_state_dir() {
    let cluster = TestCluster::start_without_ejections();
    let disk = cluster.attach(VOLUME);
    disk.fill_range(get_region(0), 1);
    cluster.stop(&["gateway-0"]);
    let [runtime_content, durable_content] =
        cluster.list_acked_position_files("gateway-0").map(|path| fs::read(path).unwrap());
    assert!(
        runtime_content == durable_content[ACKED_POSITION_HEADER_BYTES..],
        "state_dir has an earlier acked position"
    );
}

/// Only the gateway, which has released the volume, has a trace of the last generation.
#[test]
fn acked_position_of_a_released_volume_shows_a_restore_of_etcd_and_of_every_node() {
    let cluster = TestCluster::start_without_ejections();
    let processes = ["etcd-0", NODE_A, NODE_B, NODE_C];
    cluster.fill_regions(&[(0, 1)]);
    cluster.pause(&processes);
    let backups = processes.map(|process| cluster.back_up_data_dir(process));
    cluster.resume(&processes);
    cluster.fill_regions(&[(0, 2)]);
    cluster.stop(&["gateway"]);
    cluster.kill(&["controller", "node", "etcd"]);
    processes.iter().zip(&backups).for_each(|(process, it)| cluster.restore_data_dir(process, it));
    cluster.start_processes(&["etcd", "gateway", "controller", "node"]);
    cluster.wait_for_status_text("acknowledged");
    cluster.assert_unavailable();
    cluster.forget_clients(VOLUME);
    cluster.run(&["volume", "force-promote", VOLUME, "--node", NODE_A, "--accept-data-loss"]);
    cluster.assert_volume_content(&build_content(&[(0, 1)]));
}

/// The rebuilt record has no clean release, and no process remembers the release.
#[test]
fn gateway_that_has_forgotten_a_volume_ends_the_wait_for_its_acked_position() {
    let cluster = TestCluster::start_without_ejections();
    cluster.fill_regions(&[(0, 1)]);
    cluster.kill(&["gateway", "controller", "node"]);
    cluster.clear_saved_acked_positions();
    replace_etcd(&cluster, None);
    cluster.start_processes(&["gateway", "controller", "node"]);
    wait_for_detection(&cluster, 3);
    cluster.run(&REBUILD);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
}

#[test]
fn acked_position_of_a_gateway_without_clients_makes_another_gateway_refuse_the_rollback() {
    let cluster = start_with_rollback_of_every_disk(false);
    continue_without_gateway(&cluster);
    cluster.start_processes(&["gateway-0"]);
    cluster.wait_for_state(VOLUME, VolumeState::Unavailable);
    cluster.forget_clients(VOLUME);
    assert_refused_by_other_gateway(&cluster);
    assert_promotion_ends_refusal(&cluster);
}

#[test]
fn acked_position_follows_a_rename_during_the_absence_of_its_gateway() {
    let cluster = start_with_rollback_of_every_disk(false);
    continue_without_gateway(&cluster);
    cluster.run(&["volume", "detach", VOLUME]);
    cluster.run(&["volume", "rename", VOLUME, "renamed"]);
    cluster.create_volume(VOLUME, VOLUME_BYTES);
    cluster.start_processes(&["gateway-0"]);
    cluster.wait_for_state("renamed", VolumeState::Unavailable);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
}

#[test]
fn saved_acked_position_outlasts_a_loss_of_etcd_and_a_rebuild() {
    let cluster = start_with_rollback_of_every_disk(false);
    continue_without_gateway(&cluster);
    cluster.start_processes(&["gateway-0"]);
    cluster.wait_for_state(VOLUME, VolumeState::Unavailable);
    // A rebuild can fence the former client, which is this process, and that refusal would come first.
    cluster.forget_clients(VOLUME);
    replace_etcd(&cluster, None);
    wait_for_detection(&cluster, 3);
    cluster.run(&REBUILD);
    cluster.wait_for_status_text("that a gateway acknowledged in an earlier generation");
    cluster.assert_unavailable();
}

/// Starts the stopped `node` on an empty disk, gives up its former one, and commits a generation without
/// it. The node is then stopped, and has its former disk again.
fn continue_without_disk(cluster: &TestCluster, node: &str, expected: &[u8]) {
    let disk = cluster.back_up_data_dir(node);
    cluster.wipe_data_dir(node);
    cluster.start_processes(&[node]);
    cluster.remove_awaited(&format!("{node} --former-disk"));
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    cluster.kill(&[node]);
    cluster.assert_volume_content(expected);
    cluster.restore_data_dir(node, &disk);
}

#[test]
fn node_that_returns_after_a_recovery_is_quarantined_with_its_acknowledged_writes() {
    let (cluster, expected) = start_with_rollback(&[NODE_A, NODE_B]);
    cluster.run(&["cluster", "recover", "--without", NODE_C, "--yes"]);
    cluster.start_processes(&[NODE_C]);
    cluster.wait_for_quarantine(&[NODE_C]);
    assert_same_content(&cluster.export_replica(NODE_C), &expected);
}

#[test]
fn disk_that_returns_after_its_removal_is_quarantined_with_its_writes() {
    let (cluster, expected) = start_with_rollback(&[NODE_A, NODE_B]);
    continue_without_disk(&cluster, NODE_C, &build_content(&[(0, 1)]));
    cluster.start_processes(&[NODE_C]);
    cluster.wait_for_quarantine(&[NODE_C]);
    assert_same_content(&cluster.export_replica(NODE_C), &expected);
}

/// One block is one log record, so no later record has announced its acknowledgement.
#[test]
fn quarantine_of_an_unannounced_write_is_resolved_under_a_running_guest() {
    let (cluster, expected) = start_with_lost_write(&[NODE_A, NODE_B], 0..BLOCK_BYTES);
    cluster.run(&["cluster", "recover", "--without", NODE_C, "--yes"]);
    let disk = cluster.attach(VOLUME);
    disk.fill_range(get_region(1), 3);
    cluster.start_processes(&[NODE_C]);
    let epoch = cluster.wait_for_quarantine(&[NODE_C]).epoch;
    assert_same_content(&cluster.export_replica(NODE_C), &expected);

    cluster
        .assert_refused(&["volume", "resolve", VOLUME, "--keep", NODE_C, "--yes"], "has a client");
    cluster.assert_refused(&["volume", "resolve", VOLUME, "--keep", NODE_A], "nothing was changed");
    cluster.run(&["volume", "resolve", VOLUME, "--keep", NODE_A, "--yes"]);
    disk.fill_range(get_region(2), 4);
    let status = cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    assert_eq!(status.epoch, epoch, "the guest's gateway was fenced");
    assert_same_content(&cluster.export_replica(NODE_C), &build_content(&[(0, 1), (1, 3), (2, 4)]));
}

#[test]
fn survivor_with_a_corrupt_watermark_is_not_overwritten_by_an_old_copy() {
    let (cluster, expected) = start_with_rollback(&[NODE_A]);
    cluster.wipe_data_dir(NODE_B);
    let watermark = cluster.get_process(NODE_C).get_data_dir().join("mirrorvol.watermark");
    fs::write(&watermark, vec![0xff; fs::read(&watermark).unwrap().len()]).unwrap();
    cluster.start_processes(&[NODE_B, NODE_C]);
    cluster.assert_unavailable();
    let status = cluster.wait_for_status_text("was rolled back");
    assert_contains(&status, "its files are damaged");
    assert_contains(&status, "lacks: at least 4.");
    assert_eq!(get_replica(&cluster.get_status(VOLUME), NODE_C).state, ReplicaState::Unproven);

    cluster.forget_clients(VOLUME);
    cluster.run(&["volume", "force-promote", VOLUME, "--node", NODE_C, "--accept-data-loss"]);
    cluster.wait_for_quarantine(&[NODE_A]);
    assert_same_content(&cluster.export_replica(NODE_A), &build_content(&[(0, 1)]));
    cluster.run(&["volume", "resolve", VOLUME, "--keep", NODE_C, "--yes"]);
    cluster.assert_volume_content(&expected);
    cluster.assert_images_converge(&[VOLUME]);
}

/// Lets the first two `nodes` continue without a write that only the stopped third one holds, as a part
/// of an unfinished resync, and returns its data. For that node, this is the same as a write that both
/// confirmed and lost.
fn fork_before_last_write(cluster: &TestCluster, [first, second, survivor]: [&str; 3]) -> Vec<u8> {
    const RATE_KEY: &str = "resync_bytes_per_second";
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    cluster.kill(&[survivor]);
    cluster.run(&["volume", "resize", VOLUME, "--size", &RESYNC_BYTES.to_string()]);
    let disk = cluster.attach(VOLUME);
    disk.write(2 * BLOCK_BYTES..RESYNC_BYTES);
    let content = disk.read_range(0..VOLUME_BYTES);
    cluster.edit_config(survivor, |config| drop(config.insert(RATE_KEY.into(), "1MiB".into())));
    cluster.start_processes(&[survivor]);
    cluster.wait_for_replica_state(VOLUME, survivor, ReplicaState::Resyncing);
    cluster.pause(&[first, second]);
    let _write = disk.spawn_write(BLOCK_BYTES..2 * BLOCK_BYTES);
    let block = wait_until("the survivor has the write", || {
        let image = cluster.export_replica(survivor);
        let block = image[BLOCK_BYTES as usize..][..BLOCK_BYTES as usize].to_vec();
        block.iter().any(|&byte| byte != 0).then_some(block).ok_or(())
    });
    cluster.crash_cluster();
    cluster.edit_config(survivor, |config| drop(config.remove(RATE_KEY)));
    cluster.start_processes(&[first, second]);
    cluster.wait_for_replica_state(VOLUME, survivor, ReplicaState::Offline);
    // After the restart of etcd, the volume would also wait for the stopped spare node.
    for node in cluster.select_processes("node").iter().map(|process| process.name.as_str()) {
        if ![first, second, survivor].contains(&node) {
            cluster.run(&["cluster", "recover", "--yes", "--without", node]);
        }
    }
    continue_without_disk(cluster, survivor, &content);
    block
}

#[test]
fn resync_target_with_later_writes_is_quarantined_and_they_are_saved_and_reported() {
    let cluster = TestCluster::start_without_ejections();
    let expected = fork_before_last_write(&cluster, [NODE_A, NODE_B, NODE_C]);
    cluster.start_processes(&[NODE_C]);
    discard_survivor(&cluster, NODE_C, NODE_A, &expected);
    assert_write_saved(&cluster, NODE_C, &expected);
}

#[test]
fn rebuild_reports_the_saved_writes_that_etcd_has_lost() {
    for has_backup in [false, true] {
        let cluster = TestCluster::start_without_ejections();
        let block = fork_before_last_write(&cluster, [NODE_A, NODE_B, NODE_C]);
        let backup = has_backup.then(|| back_up_etcd(&cluster, "etcd-0"));
        cluster.start_processes(&[NODE_C]);
        discard_survivor(&cluster, NODE_C, NODE_A, &block);
        let expected = cluster.wait_for_state(VOLUME, VolumeState::Healthy).discarded_writes;
        assert_eq!(expected.len(), 1);
        replace_etcd(&cluster, backup.as_deref());
        wait_for_detection(&cluster, 3);
        cluster.run(&REBUILD);
        assert_eq!(cluster.get_status(VOLUME).discarded_writes, expected, "backup={backup:?}");
    }
}

#[test]
fn writes_of_a_replaced_survivor_are_saved_before_its_deletion() {
    let cluster = TestCluster::start_with_settings(
        Topology { racks: 4, ..Topology::default() },
        &[NO_EJECTION],
    );
    cluster.create_volume(VOLUME, VOLUME_BYTES);
    let nodes = list_nodes(&cluster.get_status(VOLUME));
    let expected = fork_before_last_write(&cluster, [&nodes[0], &nodes[1], &nodes[2]]);
    let spare = [NODE_A, NODE_B, NODE_C, "node-3-0"]
        .into_iter()
        .find(|node| !nodes.iter().any(|other| other == node));
    cluster.start_processes(&[spare.unwrap()]);
    cluster.run(&["node", "drain", &nodes[2]]);
    cluster.wait_for_three_replicas(VOLUME, &[&nodes[2]]);
    cluster.start_processes(&[&nodes[2]]);
    discard_survivor(&cluster, &nodes[2], &nodes[0], &expected);
    wait_for_event(&cluster, "deleted the surplus replica");
    assert_write_saved(&cluster, &nodes[2], &expected);
}

/// Requires that `survivor` is quarantined with `block`, and then keeps the history of `kept_node`.
fn discard_survivor(cluster: &TestCluster, survivor: &str, kept_node: &str, block: &[u8]) {
    cluster.wait_for_quarantine(&[survivor]);
    cluster.wait_for_status_text(".jsonl");
    assert_same_content(
        &cluster.export_replica(survivor)[BLOCK_BYTES as usize..][..block.len()],
        block,
    );
    cluster.run(&["volume", "resolve", VOLUME, "--keep", kept_node, "--yes"]);
}

fn wait_for_event(cluster: &TestCluster, text: &str) {
    wait_until("the event is published", || {
        let events = cluster.run(&["volume", "events", VOLUME]);
        if events.contains(text) { Ok(()) } else { Err(events) }
    });
}

fn assert_write_saved(cluster: &TestCluster, node: &str, expected: &[u8]) {
    let entries = fs::read_dir(cluster.get_process(node).get_data_dir()).unwrap();
    let mut paths = entries.map(|entry| entry.unwrap().path().display().to_string());
    let path = paths.find(|path| path.ends_with(".jsonl")).expect("the node has saved the write");
    let saved: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    assert_eq!(saved["offset_bytes"], BLOCK_BYTES);
    let block_path = cluster.get_scratch_path("block");
    fs::write(&block_path, expected).unwrap();
    assert_eq!(saved["data_base64"], run_program("base64", &["--wrap=0", &block_path]).trim_end());
    wait_for_event(cluster, &path);
    assert_reported_until_acknowledged(cluster, &path);
    cluster.assert_images_converge(&[VOLUME]);
}

fn assert_reported_until_acknowledged(cluster: &TestCluster, path: &str) {
    const METRIC: &str = "mirrorvol_volumes_with_discarded_writes";
    cluster.kill(&["gateway", "controller"]);
    cluster.start_processes(&["gateway", "controller"]);
    let status = cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    assert_eq!(Vec::from_iter(status.discarded_writes.iter().map(|it| &it.path)), [path]);
    cluster.wait_for_status_text(path);
    let list_volumes = || cluster.run(&["volume", "list", "--needs-attention", "--json"]);
    assert!(list_volumes().contains("the guest may have flushed"));
    assert_eq!(cluster.read_metric("controller-0", METRIC), 1);

    assert!(cluster.run(&["volume", "acknowledge", VOLUME]).contains(path));
    wait_until("no volume needs attention", || {
        let volumes = list_volumes();
        (volumes.trim() == "[]").then_some(()).ok_or(volumes)
    });
    assert_eq!(cluster.read_metric("controller-0", METRIC), 0);
    assert!(fs::exists(path).unwrap());
}
