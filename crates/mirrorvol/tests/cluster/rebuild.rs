//! What `cluster rebuild` takes from outdated metadata, and what it waits for.

use std::time::{Duration, Instant};

use mirrorvol_api::SnapshotStatus;
use mirrorvol_core::record::{OwnerReport, VolumeRecord};

use crate::{
    harness::{
        Disk, TestCluster, VolumeState,
        scenario::{NODE_A, NODE_B, NODE_C, VOLUME, get_region},
        wait_until,
    },
    metadata_loss::{
        DAEMONS, REBUILD, REBUILD_RESTORED, probe_first_byte, rebuild_metadata, replace_etcd,
        wait_for_live_nodes, wait_for_nodes,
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
    assert_eq!(record.write_quorum, expected, "the rebuild reverted write_quorum");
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

/// Writes for longer than the 10 s after which the owner stores its floor, and so reads its record.
fn write_across_floor_update(disk: &Disk) {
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
    let (epoch, report) = (lost.epoch.get_next(), OwnerReport::default());
    let mut rebuilt = VolumeRecord { epoch, owner: None, report, ..lost };
    rebuilt.attachments.note_rebuild(epoch);
    Disk::block_on(cluster.connect_etcd().create_entry(&rebuilt)).unwrap();
    write_across_floor_update(&disk);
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
    cluster.resume(&["gateway"]);
    write_across_floor_update(&disk);
    Disk::block_on(cluster.connect_etcd().check_cluster()).unwrap();
}
