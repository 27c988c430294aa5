//! What `cluster rebuild` takes from outdated metadata, and what it waits for.

use std::{
    fs,
    time::{Duration, Instant},
};

use mirrorvol_api::{SnapshotStatus, VolumeStatus};
use mirrorvol_core::record::{OwnerReport, VolumeRecord};
use mirrorvol_metadata::{NodeRecord, get_unix_time_ms};

use crate::{
    harness::{
        Disk, Guest, ReplicaState, TestCluster, Topology, VolumeState,
        scenario::{NODE_A, NODE_B, NODE_C, VOLUME, VOLUME_BYTES, assert_contains, get_region},
        wait_until,
    },
    metadata_loss::{
        DAEMONS, REBUILD, REBUILD_RESTORED, clear_cluster_mark, probe_first_byte, read_first_byte,
        rebuild_metadata, replace_etcd, wait_for_detection, wait_for_live_nodes, wait_for_nodes,
    },
};

#[test]
fn rebuild_waits_for_members_that_rejoined_after_a_restored_removal() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.fill_regions(&[(0, 1)]);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    cluster.stop(&[NODE_B, NODE_C]);
    for node in [NODE_B, NODE_C] {
        cluster.wipe_data_dir(node);
        wait_until("the node is removed", || {
            cluster.run_command(&["node", "remove", node, "--yes"])
        });
    }
    let backup = cluster.snapshot_data_dir("etcd-0");
    cluster.start_processes(&[NODE_B, NODE_C]);
    cluster.wait_for_three_replicas(VOLUME, &[]);
    cluster.stop(&[NODE_A]);
    cluster.fill_regions(&[(0, 2)]);
    cluster.kill(&DAEMONS);

    replace_etcd(&cluster, Some(&backup));
    cluster.start_processes(&["controller", NODE_A]);
    wait_for_live_nodes(&cluster, &[NODE_A]);
    if cluster.run_command(&REBUILD_RESTORED).is_ok() {
        cluster.start_processes(&["gateway"]);
        assert_ne!(
            probe_first_byte(&cluster),
            Some(1),
            "the rebuilt volume serves a stale replica"
        );
    }
}

#[test]
fn restore_does_not_revert_the_write_quorum() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.run(&["volume", "quorum", VOLUME, "majority"]);
    cluster.fill_regions(&[(0, 1)]);
    let backup = cluster.snapshot_data_dir("etcd-0");
    cluster.run(&["volume", "quorum", VOLUME, "all"]);
    cluster.fill_regions(&[(0, 2)]);
    let expected = cluster.get_status(VOLUME).write_quorum;
    rebuild_metadata(&cluster, Some(&backup));
    let (client, name) = (cluster.connect_etcd(), VOLUME.parse().unwrap());
    let record = Disk::block_on(client.read_record(&name)).unwrap().unwrap().record;
    assert_eq!(record.specification.write_quorum, expected, "the rebuild reverted write_quorum");
}

#[test]
fn snapshot_list_is_not_empty_after_a_refused_rebuild() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.fill_regions(&[(0, 1)]);
    let backup = cluster.snapshot_data_dir("etcd-0");
    cluster.run(&["snapshot", "create", "vm@daily"]);
    cluster.stop(&["controller", NODE_A]);
    replace_etcd(&cluster, Some(&backup));
    cluster.start_processes(&["controller"]);
    wait_for_live_nodes(&cluster, &[NODE_B, NODE_C]);
    cluster.assert_refused(&REBUILD_RESTORED, "refused 1 volume");
    clear_cluster_mark(&cluster);
    let result = cluster.query_json::<Vec<SnapshotStatus>>(&["snapshot", "list", VOLUME]);
    let is_empty = result.is_ok_and(|snapshots| snapshots.is_empty());
    assert!(!is_empty, "`snapshot list` succeeded without the existing snapshot");
}

/// Replaces etcd by an empty one under a running writer, and returns the volume's last record.
fn lose_metadata(cluster: &TestCluster) -> VolumeRecord {
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    let stored = Disk::block_on(cluster.connect_etcd().read_record(&VOLUME.parse().unwrap()));
    replace_etcd(cluster, None);
    wait_for_nodes(cluster, 3);
    stored.unwrap().unwrap().record
}

/// Writes for longer than the 10 s after which the owner stores its acked position, and so reads
/// its record.
fn write_across_acked_position_update(disk: &Disk) {
    let start_time = Instant::now();
    while start_time.elapsed() < Duration::from_secs(13) {
        disk.write(0..4096);
        std::thread::sleep(Duration::from_millis(100));
    }
}

#[test]
fn record_of_an_unfinished_rebuild_does_not_stop_a_running_guest() {
    let cluster = TestCluster::start_with_volume(&[]);
    let disk = cluster.attach(VOLUME);
    disk.write(get_region(0));
    let lost = lose_metadata(&cluster);
    let (epoch, report) = (lost.membership.epoch.get_next(), OwnerReport::default());
    let mut rebuilt = lost;
    rebuilt.membership.epoch = epoch;
    rebuilt.membership.owner = None;
    rebuilt.status.report = report;
    Disk::block_on(cluster.connect_etcd().create_entry(&rebuilt)).unwrap();
    write_across_acked_position_update(&disk);
    cluster.run(&REBUILD);
    disk.write(get_region(1));
    cluster.detach(VOLUME, disk);
    cluster.assert_recovery();
}

#[test]
fn owner_of_a_refused_volume_does_not_mark_the_cluster_again() {
    let cluster = TestCluster::start_with_volume(&[]);
    let disk = cluster.attach(VOLUME);
    cluster.stop(&[NODE_C]);
    disk.write(get_region(0));
    cluster.pause(&["gateway"]);
    replace_etcd(&cluster, None);
    wait_for_nodes(&cluster, 2);
    cluster.assert_refused(&REBUILD, "refused 1 volume");
    clear_cluster_mark(&cluster);
    cluster.resume(&["gateway"]);
    write_across_acked_position_update(&disk);
    Disk::block_on(cluster.connect_etcd().check_cluster()).unwrap();
}

#[test]
fn guest_continues_after_a_rebuild_refuses_its_restored_record() {
    let cluster = TestCluster::start_with_volume(&[]);
    let disk = cluster.attach(VOLUME);
    cluster.stop(&[NODE_C]);
    disk.write(get_region(0));
    let backup = cluster.snapshot_data_dir("etcd-0");
    replace_etcd(&cluster, Some(&backup));
    wait_for_live_nodes(&cluster, &[NODE_A, NODE_B]);
    cluster.assert_refused(&REBUILD_RESTORED, "refused 1 volume");
    clear_cluster_mark(&cluster);
    write_across_acked_position_update(&disk);
    cluster.start_processes(&[NODE_C]);
    wait_for_live_nodes(&cluster, &[NODE_A, NODE_B, NODE_C]);
    cluster.run(&REBUILD);
    disk.write(get_region(1));
    disk.verify_writes();
}

#[test]
fn rebuild_supersedes_one_whose_clock_was_ahead() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.write_detached(get_region(0));
    cluster.stop(&DAEMONS);
    let future_ms = get_unix_time_ms() + 86_400_000;
    let path = cluster.get_process(NODE_A).get_data_dir().join("etcd-witness.json");
    let witness = format!(r#"{{"format_version":1,"rebuilt_at_ms":{future_ms},"counter":9}}"#);
    fs::write(path, witness).unwrap();
    replace_etcd(&cluster, None);
    cluster.start_processes(&DAEMONS);
    wait_for_detection(&cluster, 3);
    cluster.run(&REBUILD);

    // A node checks its witness file before it registers.
    cluster.stop(&[NODE_A]);
    wait_for_live_nodes(&cluster, &[NODE_B, NODE_C]);
    cluster.start_processes(&[NODE_A]);
    wait_for_live_nodes(&cluster, &[NODE_A, NODE_B, NODE_C]);
    let continuity = Disk::block_on(cluster.connect_etcd().check_cluster()).unwrap();
    assert!(continuity.terms.last.rebuilt_at_ms > future_ms, "{continuity:?}");
    cluster.assert_recovery();
}

#[test]
fn guest_of_a_current_replica_continues_after_the_lost_node_option_and_a_new_attach() {
    let cluster = TestCluster::start_with_volume(&[]);
    let (id, uri) = cluster.create_attachment(VOLUME, "gateway-0", &[]);
    let guest = Guest::start(&uri);
    guest.write_block(2);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    cluster.kill(&["etcd-0"]);
    cluster.kill(&[NODE_B, NODE_C]);
    replace_etcd(&cluster, None);
    wait_for_live_nodes(&cluster, &[NODE_A]);
    let report =
        cluster.run(&[&REBUILD[..], &["--lost-node", NODE_B, "--lost-node", NODE_C]].concat());
    assert_contains(&report, "writes that only its lost nodes hold are given up");
    let command = ["volume", "attach", VOLUME, "--gateway=gateway-0", "--id", &id];
    wait_until("the gateway has registered again", || cluster.run_command(&command));
    guest.verify_block(2);
}

#[test]
fn history_that_was_given_up_is_quarantined_when_it_returns() {
    let cluster = TestCluster::start_with_single_writer_volume();
    cluster.fill_regions(&[(0, 1)]);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    cluster.stop(&[NODE_A]);
    (0..12).for_each(|_| cluster.fill_regions(&[(0, 2)]));
    cluster.stop(&DAEMONS);
    replace_etcd(&cluster, None);
    cluster.start_processes(&["controller", NODE_A]);
    wait_for_live_nodes(&cluster, &[NODE_A]);
    cluster.run(&[&REBUILD[..], &["--lost-node", NODE_B, "--lost-node", NODE_C]].concat());
    cluster.start_processes(&["gateway"]);
    let disk = cluster.attach(VOLUME);
    disk.fill_range(get_region(0), 3);
    cluster.start_processes(&[NODE_B, NODE_C]);
    cluster.wait_for_status(VOLUME, "has two quarantined replicas", |status| {
        status.replicas.iter().filter(|it| it.state == ReplicaState::Quarantined).count() == 2
    });
    disk.fill_range(get_region(1), 3);
    assert_eq!((read_first_byte(&disk), cluster.export_replica(NODE_B)[0]), (Some(3), 2));
}

#[test]
fn lost_node_option_does_not_revert_a_volume_under_an_open_connection() {
    let cluster = TestCluster::start_with_volume(&[]);
    let disk = cluster.attach(VOLUME);
    disk.fill_range(get_region(0), 1);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    cluster.kill(&[NODE_A]);
    disk.fill_range(get_region(0), 2);
    cluster.kill(&[NODE_B, NODE_C]);
    replace_etcd(&cluster, None);
    cluster.start_processes(&[NODE_A]);
    wait_for_live_nodes(&cluster, &[NODE_A]);
    assert_no_revert_after_loss(&cluster, &disk);
}

/// The rebuild makes the whole replica suspect, and its snapshot area ends at 15 TiB.
#[test]
fn check_of_a_surplus_replica_skips_the_holes_of_a_snapshot_area() {
    let cluster = TestCluster::start_with_options(
        Topology { racks: 4, ..Topology::default() },
        &[
            "--set",
            "controller.policy.node_replacement_delay=1s",
            "--set",
            "controller.policy.rack_replacement_delay=1s",
        ],
    );
    cluster.create_volume(VOLUME, VOLUME_BYTES);
    cluster.write_detached(get_region(0));
    cluster.run(&["snapshot", "create", "vm@daily"]);
    let replaced_node = cluster.get_status(VOLUME).replicas[0].node.to_string();
    cluster.stop(&[&replaced_node]);
    cluster.wait_for_three_replicas(VOLUME, &[&replaced_node]);
    cluster.stop(&DAEMONS);
    replace_etcd(&cluster, None);
    cluster.start_processes(&DAEMONS);
    wait_for_nodes(&cluster, 4);
    cluster.run(&REBUILD);
    cluster.wait_for_three_replicas(VOLUME, &[]);
}

#[test]
fn rebuild_does_not_declare_an_etcd_trusted_that_was_replaced_after_its_survey() {
    let cluster = TestCluster::start(Topology::default());
    let client = cluster.connect_etcd();
    Disk::block_on(client.mark_outdated("a test reported a restore".into())).unwrap();
    let change_count = client.get_change_count();
    replace_etcd(&cluster, None);
    wait_for_nodes(&cluster, 3);
    wait_until("the client reconnects", || Disk::block_on(client.get_revision()));
    assert!(Disk::block_on(client.finish_rebuild(change_count)).is_err());
    assert!(Disk::block_on(client.check_cluster()).is_err());
}

/// Rebuilds from `NODE_A` alone, and asserts that `disk` does not read the byte 1 that it has overwritten.
#[track_caller]
fn assert_no_revert_after_loss(cluster: &TestCluster, disk: &Disk) {
    cluster.run(&[&REBUILD[..], &["--lost-node", NODE_B, "--lost-node", NODE_C]].concat());
    let byte = read_first_byte(disk);
    assert_ne!(byte, Some(1), "the open connection read data that it had overwritten");
}

#[test]
fn lost_node_option_does_not_serve_a_rolled_back_member_to_an_open_connection() {
    let cluster = TestCluster::start_with_volume(&[]);
    let disk = cluster.attach(VOLUME);
    disk.fill_range(get_region(0), 1);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    let backup = cluster.snapshot_data_dir(NODE_A);
    disk.fill_range(get_region(0), 2);
    cluster.kill(&["etcd-0"]);
    cluster.kill(&["node"]);
    cluster.restore_data_dir(NODE_A, &backup);
    replace_etcd(&cluster, None);
    cluster.start_processes(&[NODE_A]);
    wait_for_live_nodes(&cluster, &[NODE_A]);
    assert_no_revert_after_loss(&cluster, &disk);
}

#[test]
fn refused_rebuild_does_not_make_the_gateway_forget_its_head() {
    let cluster = TestCluster::start_with_volume(&[]);
    let disk = cluster.attach(VOLUME);
    disk.fill_range(get_region(0), 1);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    let backup = cluster.snapshot_data_dir("etcd-0");
    cluster.kill(&[NODE_A]);
    disk.fill_range(get_region(0), 2);
    cluster.kill(&[NODE_B, NODE_C]);
    replace_etcd(&cluster, Some(&backup));
    cluster.start_processes(&[NODE_A]);
    wait_for_live_nodes(&cluster, &[NODE_A]);
    cluster.assert_refused(&REBUILD_RESTORED, "refused 1 volume");
    assert!(cluster.try_attach("gateway-0", VOLUME).is_err());
    assert_no_revert_after_loss(&cluster, &disk);
}

#[test]
fn rebuild_waits_for_a_removed_node_whose_return_no_replica_has_seen() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.fill_regions(&[(0, 1)]);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    cluster.stop(&[NODE_B]);
    wait_until("the node is removed", || cluster.run_command(&["node", "remove", NODE_B, "--yes"]));
    let backup = cluster.snapshot_data_dir("etcd-0");
    cluster.stop(&[NODE_C]);
    replace_etcd(&cluster, Some(&backup));
    wait_for_live_nodes(&cluster, &[NODE_A]);
    let command = [&REBUILD_RESTORED[..], &["--lost-node", NODE_C]].concat();
    cluster.assert_refused(&command, "refused 1 volume");
    cluster.run(&[&command[..], &["--lost-node", NODE_B]].concat());
}

#[test]
fn rebuild_takes_the_disk_of_a_former_member_from_its_answer() {
    let cluster = TestCluster::start(Topology { nodes_per_rack: 2, ..Topology::default() });
    cluster.create_volume(VOLUME, VOLUME_BYTES);
    cluster.fill_regions(&[(0, 1)]);
    let node = cluster.wait_for_state(VOLUME, VolumeState::Healthy).replicas[0].node.clone();
    let client = cluster.connect_etcd();
    let backup = Disk::block_on(client.get_entry::<NodeRecord>(&node)).unwrap().unwrap().value;
    cluster.run(&["node", "drain", node.as_str(), "--wait"]);
    cluster.fill_regions(&[(0, 2)]);
    cluster.stop(&[node.as_str()]);
    cluster.wipe_data_dir(node.as_str());
    cluster.start_processes(&[node.as_str()]);
    // A restored etcd has this record until the node registers again.
    let restore_record = |record: &mut NodeRecord| {
        record.clone_from(&backup);
        Ok::<_, mirrorvol_metadata::Error>(())
    };
    Disk::block_on(client.update_entry(&node, restore_record)).unwrap();
    wait_for_nodes(&cluster, 6);
    let output = cluster.build_command(&REBUILD_RESTORED).output().unwrap();
    assert_contains(&String::from_utf8_lossy(&output.stdout), "had a replica on another disk");
}

#[test]
fn rebuilt_epoch_exceeds_that_of_a_rebuild_which_no_remaining_replica_has_seen() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.fill_regions(&[(0, 1)]);
    let rebuild_from = |nodes: &[&str], options: &[&str]| {
        cluster.stop(&["node"]);
        replace_etcd(&cluster, None);
        cluster.start_processes(nodes);
        wait_for_live_nodes(&cluster, nodes);
        cluster.run(&[&REBUILD[..], options].concat());
        cluster.get_status(VOLUME).epoch
    };
    let first_epoch = rebuild_from(&[NODE_B, NODE_C], &["--lost-node", NODE_A]);
    let second_epoch = rebuild_from(&[NODE_A], &["--lost-node", NODE_B, "--lost-node", NODE_C]);
    assert!(second_epoch > first_epoch + 100, "{second_epoch} follows {first_epoch}");
}

/// The old nodes return with copies from before the drains, so no replica names the new nodes.
#[test]
fn rebuild_waits_for_absent_nodes_that_only_the_lost_etcd_had_registered() {
    let cluster = TestCluster::start(Topology { nodes_per_rack: 2, ..Topology::default() });
    cluster.create_volume(VOLUME, VOLUME_BYTES);
    cluster.fill_regions(&[(0, 1)]);
    let list_nodes = || {
        let replicas = cluster.wait_for_state(VOLUME, VolumeState::Healthy).replicas;
        let mut nodes = [0, 1, 2].map(|index| replicas[index].node.to_string());
        nodes.sort();
        nodes
    };
    let old_nodes = list_nodes();
    let old_nodes = old_nodes.each_ref().map(String::as_str);
    let path = cluster.get_process(old_nodes[0]).get_data_dir().join("known-nodes");
    wait_until("a node has saved all names", || {
        let text = fs::read_to_string(&path).unwrap_or_default();
        if text.lines().count() == 6 { Ok(()) } else { Err(text) }
    });
    let backups = old_nodes.map(|node| cluster.snapshot_data_dir(node));
    for node in old_nodes {
        cluster.run(&["node", "drain", node, "--wait"]);
    }
    cluster.fill_regions(&[(0, 2)]);
    let new_nodes = list_nodes();
    cluster.kill(&DAEMONS);
    replace_etcd(&cluster, None);
    for (node, backup) in old_nodes.iter().zip(&backups) {
        cluster.restore_data_dir(node, backup);
    }
    cluster.start_processes(&[&old_nodes[..], &["controller"]].concat());
    wait_for_live_nodes(&cluster, &old_nodes);
    cluster.assert_refused(&REBUILD, "refused 1 volume");

    cluster.start_processes(&new_nodes.each_ref().map(String::as_str));
    wait_for_nodes(&cluster, 6);
    cluster.run(&REBUILD);
    cluster.start_processes(&["gateway"]);
    assert_eq!(probe_first_byte(&cluster), Some(2));
}

#[test]
fn second_loss_of_etcd_keeps_the_names_from_the_first_rebuild() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.fill_regions(&[(0, 1)]);
    cluster.wait_for_status(VOLUME, "is released", |status| status.owner.is_none());
    let (client, name) = (cluster.connect_etcd(), VOLUME.parse().unwrap());
    // Without a tombstone, the replicas of the first volume remain.
    while let Some(stored) = Disk::block_on(client.read_record(&name)).unwrap() {
        Disk::block_on(client.delete_entry::<VolumeRecord>(&name, stored.revision)).unwrap();
    }
    wait_until("the name is free", || {
        cluster.run_command(&["volume", "create", VOLUME, "--size", &VOLUME_BYTES.to_string()])
    });
    cluster.fill_regions(&[(0, 2)]);
    let list_names = || {
        wait_until("both volumes are healthy", || {
            let list: Vec<VolumeStatus> =
                cluster.query_json(&["volume", "list"]).map_err(|_| Vec::new())?;
            let healthy = list.into_iter().filter(|it| it.state == VolumeState::Healthy);
            let names = Vec::from_iter(healthy.map(|volume| volume.name));
            if names.len() == 2 { Ok(names) } else { Err(names) }
        })
    };
    cluster.run(&REBUILD);
    let expected = list_names();
    rebuild_metadata(&cluster, None);
    assert_eq!(list_names(), expected, "the second rebuild renamed a volume");
}

/// Deletes the volume while its nodes are down, revives and writes it, and restores the tombstone.
/// The revival starts from a backup of the record if `is_record_restored`, or else from an empty etcd.
fn assert_revived_volume_survives_tombstone(is_record_restored: bool) {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.fill_regions(&[(0, 1)]);
    cluster.wait_for_status(VOLUME, "is released", |status| status.owner.is_none());
    let record_backup = is_record_restored.then(|| cluster.snapshot_data_dir("etcd-0"));
    cluster.stop(&["node"]);
    cluster.run(&["volume", "delete", VOLUME, "--yes", "--force"]);
    let backup = cluster.snapshot_data_dir("etcd-0");
    cluster.stop(&["controller"]);
    replace_etcd(&cluster, record_backup.as_deref());
    cluster.start_processes(&["controller", "node"]);
    wait_for_nodes(&cluster, 3);
    let command: &[&str] = if is_record_restored { &REBUILD_RESTORED } else { &REBUILD };
    wait_until("the rebuild succeeds", || cluster.run_command(command));
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    cluster.fill_regions(&[(0, 2)]);

    rebuild_metadata(&cluster, Some(&backup));
    assert!(cluster.run(&["volume", "list", "--json"]).contains(VOLUME), "the volume is deleted");
    assert_eq!(cluster.export_replica(NODE_A)[0], 2);
}

#[test]
fn restored_tombstone_does_not_delete_a_volume_that_a_rebuild_has_revived() {
    assert_revived_volume_survives_tombstone(false);
}

#[test]
fn restored_tombstone_does_not_delete_a_volume_that_an_older_backup_has_revived() {
    assert_revived_volume_survives_tombstone(true);
}

/// A running owner does not follow a refused record.
#[test]
fn write_quorum_of_a_refused_volume_cannot_be_changed() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.stop(&[NODE_C]);
    cluster.assert_refused(&REBUILD_RESTORED, "refused 1 volume");
    clear_cluster_mark(&cluster);
    cluster.assert_refused(&["volume", "quorum", VOLUME, "all"], "cluster rebuild");
}

#[test]
fn refused_deletion_of_a_live_successor_advises_no_force() {
    const DELETION: [&str; 4] = ["volume", "delete", VOLUME, "--yes"];
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.run(&DELETION);
    cluster.run(&["volume", "create", VOLUME, "--size=1MiB"]);
    cluster.stop(&[NODE_C]);
    cluster.assert_refused(&REBUILD_RESTORED, "refused 1 volume");
    clear_cluster_mark(&cluster);
    let error = cluster.run_failing(&DELETION);
    assert!(error.contains("cluster rebuild"), "{error}");
    assert!(!error.contains("--force"), "the advice deletes a live volume: {error}");
}

#[test]
fn unused_reservation_survives_a_loss_of_etcd() {
    let cluster = TestCluster::start(Topology { gateways: 2, ..Topology::default() });
    cluster.create_volume(VOLUME, VOLUME_BYTES);
    cluster.run(&["volume", "takeover", VOLUME, "--gateway", "gateway-1"]);
    let expected = cluster.get_status(VOLUME).reserved_gateway.unwrap();
    rebuild_metadata(&cluster, None);
    let status = cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    assert_eq!(status.reserved_gateway, Some(expected), "the rebuild lost reserved_gateway");

    drop(wait_until("a client is served", || cluster.try_attach("gateway-1", VOLUME)));
    rebuild_metadata(&cluster, None);
    assert_eq!(
        cluster.get_status(VOLUME).reserved_gateway,
        None,
        "a used reservation has returned"
    );
}

/// These are a gateway's two reads, with a rebuild between them.
#[test]
fn record_that_was_missing_before_a_rebuild_does_not_count_as_deleted() {
    let cluster = TestCluster::start_with_volume(&[]);
    let name = VOLUME.parse().unwrap();
    let read_record =
        || wait_until("etcd answers", || Disk::block_on(cluster.connect_etcd().read_record(&name)));
    let id = read_record().unwrap().record.volume.id;
    replace_etcd(&cluster, None);
    assert!(read_record().is_none());
    wait_for_live_nodes(&cluster, &[NODE_A, NODE_B, NODE_C]);
    wait_until("the rebuild succeeds", || cluster.run_command(&REBUILD));
    let result = Disk::block_on(cluster.connect_etcd().check_deletion(&name, id));
    assert!(result.is_err(), "check_deletion accepts a volume that has a record");
}
