//! A node that returns with an old, empty or foreign data directory causes no wrong answer.

use std::{fs, path::Path};

use mirrorvol_api::{NodeState, NodeStatus, VolumeLineage};
use mirrorvol_bench::verified_volume::VerifiedIoError;

use crate::harness::{
    Disk, MIB, NODES, ReplicaState, TestCluster, Topology, VolumeState,
    rollback::NO_EJECTION,
    run_program,
    scenario::{
        NODE_A, NODE_B, NODE_C, VOLUME, VOLUME_BYTES, assert_contains, build_content, get_region,
    },
    wait_until,
};

/// Asserts that `node` alone either refuses the volume or returns every acknowledged write.
fn assert_no_stale_read(cluster: &TestCluster, node: &str) {
    cluster.start_processes(&[node]);
    if let Ok(disk) = cluster.try_attach("gateway-0", VOLUME) {
        let result = Disk::block_on(disk.volume.read_ranges([0..VOLUME_BYTES; 1]));
        assert!(!matches!(result, Err(VerifiedIoError::WrongAnswer(_))), "{result:?}");
        cluster.detach(VOLUME, disk);
    }
}

/// Copies the data directories of `nodes` between two writes of one generation. The volume is
/// detached if `is_clean_release`, and otherwise stays attached through the returned disk.
fn start_with_backups_inside_head<const COUNT: usize>(
    nodes: [&str; COUNT],
    is_clean_release: bool,
) -> (TestCluster, Option<Disk>, [String; COUNT]) {
    let cluster = TestCluster::start_without_ejections();
    let disk = cluster.attach(VOLUME);
    disk.write(0..4 * MIB);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    let backups = nodes.map(|node| cluster.snapshot_data_dir(node));
    disk.write(2 * MIB..6 * MIB);
    if !is_clean_release {
        return (cluster, Some(disk), backups);
    }
    cluster.detach(VOLUME, disk);
    (cluster, None, backups)
}

#[test]
fn old_copy_of_a_stopped_node_is_resynced() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.write_detached(0..4 * MIB);
    cluster.stop(&[NODE_C]);
    let backup = cluster.back_up_data_dir(NODE_C);
    cluster.start_processes(&[NODE_C]);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    cluster.write_detached(2 * MIB..6 * MIB);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    cluster.stop(&["node"]);
    cluster.restore_data_dir(NODE_C, &backup);
    cluster.start_processes(&[NODE_C]);
    cluster.assert_unavailable();
    cluster.start_processes(&[NODE_A, NODE_B]);
    cluster.assert_recovery();
}

/// Kills every process except etcd, and starts all but the nodes.
fn crash_all_except_etcd(cluster: &TestCluster) {
    cluster.kill(&["gateway", "controller", "node"]);
    cluster.start_processes(&["controller", "gateway"]);
}

/// Starts A, and C from `backup`, which lacks the last writes. B stays down.
fn start_with_old_copy(cluster: &TestCluster, backup: &str) {
    cluster.restore_data_dir(NODE_C, backup);
    cluster.start_processes(&[NODE_C]);
    cluster.assert_unavailable();
    cluster.start_processes(&[NODE_A]);
}

/// Status advises a removal of B only until A has shown that C was rolled back.
#[track_caller]
fn assert_waits_for_node_b(cluster: &TestCluster) {
    cluster.assert_unavailable();
    cluster.wait_for_status(VOLUME, "waits for B alone", |status| {
        status.waiting_for.iter().map(|node| node.as_str()).eq([NODE_B])
    });
}

/// Waits until the record's acked position includes every write that a replica holds.
fn wait_for_published_acked_position(cluster: &TestCluster) {
    let client = cluster.connect_etcd();
    wait_until("the acked position includes the last write", || {
        let lineage: VolumeLineage = cluster.query_json(&["volume", "lineage", VOLUME]).unwrap();
        let stored = Disk::block_on(client.read_record(&VOLUME.parse().unwrap())).unwrap().unwrap();
        let acked_position = stored
            .record
            .get_head_acked_position()
            .map(|acked_position| acked_position.position.sequence);
        let is_published = lineage.replicas.iter().all(|replica| {
            replica
                .position
                .as_ref()
                .is_some_and(|position| Some(position.sequence) <= acked_position)
        });
        if is_published { Ok(()) } else { Err((acked_position, lineage.replicas)) }
    });
}

#[test]
fn old_copy_from_inside_the_head_generation_is_not_trusted() {
    for is_clean_release in [false, true] {
        let (cluster, _disk, [backup]) = start_with_backups_inside_head([NODE_C], is_clean_release);
        crash_all_except_etcd(&cluster);
        start_with_old_copy(&cluster, &backup);
        if is_clean_release {
            cluster.attach(VOLUME).verify_writes();
        } else {
            assert_waits_for_node_b(&cluster);
        }
        cluster.start_processes(&[NODE_B]);
        cluster.assert_recovery();
    }
}

#[test]
fn old_copy_that_reaches_the_acked_position_is_not_trusted_after_an_etcd_restart() {
    let cluster = TestCluster::start_without_ejections();
    let disk = cluster.attach(VOLUME);
    disk.write(0..4 * MIB);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    let backup = cluster.snapshot_data_dir(NODE_C);
    // Without etcd, the owner cannot publish an acked position that includes the next write.
    cluster.kill(&["etcd"]);
    disk.write(2 * MIB..6 * MIB);
    cluster.crash_cluster();
    start_with_old_copy(&cluster, &backup);
    assert_waits_for_node_b(&cluster);
    cluster.start_processes(&[NODE_B]);
    cluster.assert_recovery();
}

#[test]
fn old_copy_below_the_acked_position_does_not_confirm_the_record_after_an_etcd_restart() {
    for is_clean_release in [false, true] {
        let (cluster, _disk, [backup]) = start_with_backups_inside_head([NODE_C], is_clean_release);
        wait_for_published_acked_position(&cluster);
        cluster.crash_cluster();
        start_with_old_copy(&cluster, &backup);
        cluster.assert_unavailable();
        cluster.start_processes(&[NODE_B]);
        cluster.assert_recovery();
    }
}

/// A copy that begins before a replica's first checkpoint and ends after it lacks the image.
#[test]
fn torn_copy_from_inside_the_head_generation_proves_no_other_member() {
    let (cluster, _disk, []) = start_with_backups_inside_head([], false);
    let image_path = cluster.get_image_path(VOLUME, NODE_C);
    cluster.kill(&["gateway", "controller"]);
    cluster.stop(&[NODE_C]);
    cluster.crash_cluster();
    fs::remove_file(image_path).unwrap();
    cluster.start_processes(&[NODE_A, NODE_C]);
    cluster.assert_unavailable();
    cluster.start_processes(&[NODE_B]);
    cluster.assert_recovery();
}

#[test]
fn copy_taken_under_load_is_restored_under_load() {
    let mut cluster = TestCluster::start_with_volume(&[]);
    cluster.has_damaged_files = true;
    let load = cluster.start_load(&[VOLUME]);
    for node in NODES {
        let backup = cluster.back_up_data_dir(node);
        load.wait_for_progress();
        cluster.kill(&[node]);
        cluster.restore_data_dir(node, &backup);
        cluster.start_processes(&[node]);
        cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    }
    load.finish();
    cluster.assert_recovery();
}

/// Replaces each file of C in turn with the result of `damage(old_copy, path)`.
fn damage_each_file(is_running_copy: bool, damage: impl Fn(&Path, &Path)) {
    let mut cluster = TestCluster::start_with_volume(&["--set", "gateway.io_timeout=2s"]);
    cluster.has_damaged_files = true;
    cluster.write_detached(0..VOLUME_BYTES);
    cluster.stop(&[NODE_C]);
    let data_dir = cluster.get_process(NODE_C).get_data_dir();
    let entries = fs::read_dir(data_dir).unwrap();
    let file_names: Vec<_> = entries.map(|entry| entry.unwrap().file_name()).collect();
    assert!(file_names.len() >= 6, "{file_names:?}");
    for (index, file_name) in file_names.iter().enumerate() {
        println!("file_name={file_name:?}");
        let stopped_copy = (!is_running_copy).then(|| cluster.back_up_data_dir(NODE_C));
        cluster.start_processes(&[NODE_C]);
        cluster.wait_for_state(VOLUME, VolumeState::Healthy);
        let disk = cluster.attach(VOLUME);
        let backup = stopped_copy.unwrap_or_else(|| cluster.back_up_data_dir(NODE_C));
        disk.write(get_region(index as u64));
        cluster.detach(VOLUME, disk);
        cluster.wait_for_state(VOLUME, VolumeState::Healthy);
        cluster.stop(&["node"]);

        damage(&Path::new(&backup).join(file_name), &data_dir.join(file_name));
        assert_no_stale_read(&cluster, NODE_C);
        cluster.start_processes(&[NODE_A, NODE_B]);
        cluster.assert_recovery();
        cluster.start_processes(&[NODE_A, NODE_B]);
        fs::remove_dir_all(backup).unwrap();
    }
}

#[test]
fn old_copy_of_any_one_file_of_a_stopped_node_is_repaired() {
    damage_each_file(false, |old_copy, path| _ = fs::copy(old_copy, path).unwrap());
}

#[test]
fn old_copy_of_any_one_file_of_a_running_node_is_repaired() {
    damage_each_file(true, |old_copy, path| _ = fs::copy(old_copy, path).unwrap());
}

#[test]
fn loss_of_any_one_file_is_repaired() {
    damage_each_file(false, |_, path| fs::remove_file(path).unwrap());
}

#[test]
fn truncation_of_any_one_file_is_repaired() {
    damage_each_file(false, |_, path| {
        let file = fs::File::options().write(true).open(path).unwrap();
        file.set_len(file.metadata().unwrap().len() / 2).unwrap();
    });
}

/// Calls `crash`, wipes A and B, and starts C once the volume waits for it.
fn restart_with_two_wiped_replicas(crash: fn(&TestCluster)) -> TestCluster {
    let cluster = TestCluster::start_with_volume(&[]);
    let disk = cluster.attach(VOLUME);
    disk.write(0..VOLUME_BYTES);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    crash(&cluster);
    cluster.wipe_data_dir(NODE_A);
    cluster.wipe_data_dir(NODE_B);
    cluster.start_processes(&[NODE_A, NODE_B]);
    // C's replica is offline earlier, but only between takeovers, each of which resets the report.
    wait_until("the lease of C has expired", || {
        let nodes: Vec<NodeStatus> = cluster.query_json(&["node", "list"]).unwrap_or_default();
        let is_offline =
            |it: &NodeStatus| it.name.as_str() == NODE_C && it.state == NodeState::Down;
        if nodes.iter().any(is_offline) { Ok(()) } else { Err(nodes) }
    });
    let status = cluster.assert_unavailable();
    assert_eq!(status.waiting_for, [NODE_C, NODE_A, NODE_B].map(|node| node.parse().unwrap()));
    cluster.start_processes(&[NODE_C]);
    cluster
}

#[test]
fn two_wiped_replicas_are_rebuilt_from_the_third_once_their_former_disks_are_removed() {
    let cluster = restart_with_two_wiped_replicas(crash_all_except_etcd);
    let preview = cluster.run_failing(&["node", "remove", NODE_A, "--former-disk"]);
    assert_contains(&preview, &format!("1 volume ({VOLUME}) would continue without any write"));
    assert_contains(&preview, "Nothing was changed");
    assert_contains(
        &cluster.run(&["node", "remove", NODE_C, "--former-disk", "--yes"]),
        "0 volumes",
    );
    cluster.remove_awaited(&format!("{NODE_A} --former-disk"));
    cluster.remove_awaited(&format!("{NODE_B} --former-disk"));
    cluster.assert_recovery();
}

#[test]
fn removal_of_two_former_disks_confirms_the_record_after_an_etcd_restart() {
    let cluster = restart_with_two_wiped_replicas(TestCluster::crash_cluster);
    cluster.remove_awaited(&format!("{NODE_A} --former-disk"));
    cluster.remove_awaited(&format!("{NODE_B} --former-disk"));
    cluster.assert_recovery();
}

#[test]
fn two_wiped_replicas_are_rebuilt_from_the_promoted_third_after_an_etcd_restart() {
    let cluster = restart_with_two_wiped_replicas(TestCluster::crash_cluster);
    cluster.assert_unavailable();
    cluster.wait_for_status_text("cluster recover --without");
    // The former disks may have a later generation, so no replica can show that the client has stopped.
    cluster.assert_refused(&["volume", "detach", VOLUME], "have not confirmed its record");
    cluster.run(&["volume", "force-promote", VOLUME, "--node", NODE_C, "--accept-data-loss"]);
    cluster.forget_bindings();
    cluster.assert_recovery();
}

#[test]
fn volume_whose_replicas_are_all_wiped_never_reads_as_zeros() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.write_detached(get_region(0));
    cluster.kill(&["node"]);
    NODES.iter().for_each(|node| cluster.wipe_data_dir(node));
    cluster.start_processes(&["node"]);
    cluster.assert_unavailable();
    cluster.wait_for_status_text("restore it from a backup");
    cluster.run(&["volume", "delete", VOLUME, "--yes"]);
}

#[test]
fn removal_of_two_lost_nodes_proves_the_third_and_replaces_them() {
    let cluster = TestCluster::start(Topology { nodes_per_rack: 2, ..Topology::default() });
    cluster.create_volume(VOLUME, VOLUME_BYTES);
    let disk = cluster.attach(VOLUME);
    disk.write(0..VOLUME_BYTES);
    let replicas = cluster.wait_for_state(VOLUME, VolumeState::Healthy).replicas;
    let lost_nodes = [0, 1].map(|index| replicas[index].node.as_str());
    cluster.crash_cluster();
    let nodes = cluster.select_processes("node").into_iter().map(|process| process.name.as_str());
    let remaining_nodes: Vec<_> = nodes.filter(|node| !lost_nodes.contains(node)).collect();
    cluster.start_processes(&remaining_nodes);
    cluster.assert_unavailable();
    cluster.wait_for_status_text("node remove");
    cluster.run(&["node", "remove", lost_nodes[0], "--yes"]);
    cluster.assert_unavailable();
    cluster.run(&["node", "remove", lost_nodes[1], "--yes"]);
    cluster.assert_recovery();
}

#[test]
fn dead_node_is_replaced_after_an_etcd_restart_only_once_it_is_removed() {
    let topology = Topology { nodes_per_rack: 2, ..Topology::default() };
    let settings = [
        NO_EJECTION,
        "controller.policy.node_replacement_delay=1s",
        "controller.policy.rack_replacement_delay=1s",
    ];
    let cluster = TestCluster::start_with_settings(topology, &settings);
    cluster.create_volume(VOLUME, VOLUME_BYTES);
    let disk = cluster.attach(VOLUME);
    disk.write(0..VOLUME_BYTES);
    let replicas = cluster.wait_for_state(VOLUME, VolumeState::Healthy).replicas;
    let dead_node = replicas[0].node.as_str();
    cluster.crash_cluster();
    cluster.wait_for_replica_state(VOLUME, dead_node, ReplicaState::Offline);
    let nodes = cluster.select_processes("node").into_iter().map(|process| process.name.as_str());
    cluster.start_processes(&nodes.filter(|node| *node != dead_node).collect::<Vec<_>>());
    cluster.remove_awaited(dead_node);
    cluster.wait_for_three_replicas(VOLUME, &[dead_node]);
    cluster.assert_recovery();
}

#[test]
fn node_refuses_the_directory_of_another_node() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.write_detached(get_region(0));
    cluster.stop(&[NODE_B, NODE_C]);
    let [backup_b, backup_c] = [NODE_B, NODE_C].map(|node| cluster.back_up_data_dir(node));
    cluster.start_processes(&[NODE_B]);
    cluster.write_detached(get_region(0));
    cluster.restore_data_dir(NODE_C, &backup_b);
    let error = cluster.control_processes("start", &[NODE_C]).unwrap_err().to_string();
    assert_contains(&error, NODE_B);
    cluster.wait_for_replica_state(VOLUME, NODE_C, ReplicaState::Offline);
    let data_dir = cluster.get_process(NODE_C).get_data_dir().to_str().unwrap();
    run_program("diff", &["-r", &backup_b, data_dir]);

    cluster.restore_data_dir(NODE_C, &backup_c);
    cluster.start_processes(&[NODE_C]);
    cluster.assert_recovery();
}

#[test]
fn node_at_the_address_of_another_is_not_taken_for_it() {
    let cluster = TestCluster::start_with_volume(&[]);
    let load = cluster.start_load(&[VOLUME]);
    let [address_b, address_c] =
        [NODE_B, NODE_C].map(|node| cluster.read_manifest_field(node, "address"));
    cluster.kill(&[NODE_B, NODE_C]);
    for (node, address) in [(NODE_B, address_c), (NODE_C, address_b)] {
        cluster.edit_config(node, |config| config["listen_address"] = address.clone().into());
        cluster.start_processes(&[node]);
        load.wait_for_progress();
    }
    load.finish();
    cluster.assert_recovery();
}

#[test]
fn two_old_copies_do_not_outvote_the_clean_release_or_a_live_owner() {
    for is_clean_release in [false, true] {
        let nodes = [NODE_A, NODE_B];
        let (cluster, _disk, backups) = start_with_backups_inside_head(nodes, is_clean_release);
        cluster.pause(&["gateway"]);
        cluster.kill(&["node"]);
        cluster.resume(&["gateway"]);
        for (node, backup) in nodes.into_iter().zip(&backups) {
            cluster.restore_data_dir(node, backup);
        }
        cluster.start_processes(&[NODE_A, NODE_B]);
        cluster.assert_unavailable();
        cluster.start_processes(&[NODE_C]);
        cluster.attach(VOLUME).verify_writes();
        cluster.assert_images_converge(&[VOLUME]);
    }
}

#[test]
fn replica_of_a_deleted_volume_is_not_taken_for_a_new_one_of_that_name() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.fill_regions(&[(0, 1), (1, 1)]);
    cluster.stop(&[NODE_C]);
    let backup = cluster.back_up_data_dir(NODE_C);
    cluster.start_processes(&[NODE_C]);
    cluster.run(&["volume", "delete", VOLUME, "--yes"]);
    cluster.create_volume(VOLUME, VOLUME_BYTES);
    cluster.fill_regions(&[(1, 2)]);
    cluster.stop(&["node"]);
    cluster.restore_data_dir(NODE_C, &backup);
    cluster.start_processes(&[NODE_C]);
    cluster.assert_unavailable();
    cluster.start_processes(&[NODE_A, NODE_B]);
    cluster.assert_volume_content(&build_content(&[(1, 2)]));
    cluster.assert_images_converge(&[VOLUME]);
}

#[test]
fn drained_and_removed_node_takes_replicas_again_on_an_empty_disk() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.write_detached(get_region(0));
    cluster.run(&["node", "drain", NODE_C]);
    cluster.stop(&[NODE_C]);
    cluster.run(&["node", "remove", NODE_C, "--yes"]);
    cluster.wipe_data_dir(NODE_C);
    cluster.start_processes(&[NODE_C]);
    cluster.assert_recovery();
}
