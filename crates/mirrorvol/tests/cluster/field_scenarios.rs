//! Failures that other storage systems had in the field, on real processes.
//!
//! The simulator has the variants that need exact message timing or the loss of unsynced writes.
//! F6 and F12 need a faulty file system, and are in `disk_faults`.

use std::{thread, time::Duration};

use mirrorvol_bench::local_cluster::RESYNC_BYTES_METRIC;

use crate::harness::{
    BLOCK_BYTES, Disk, MIB, NODES, ReplicaState, TestCluster, Topology, VolumeState, get_replica,
    scenario::{
        NODE_A, NODE_B, NODE_C, VOLUME, VOLUME_BYTES, assert_same_content, build_content,
        get_region,
    },
};

const COMMIT_METRIC: &str = "mirrorvol_storage_commits_total";
const WRITE_METRIC: &str = "mirrorvol_node_writes_total";

#[test]
fn f1_replica_one_generation_behind_refuses_io_alone() {
    let cluster = TestCluster::start_with_volume(&[]);
    let disk = cluster.attach(VOLUME);
    disk.write(get_region(0));
    cluster.kill(&[NODE_C]);
    disk.write(0..2 * MIB);
    cluster.crash_cluster();
    cluster.start_processes(&[NODE_C]);
    cluster.assert_unavailable();
    cluster.start_processes(&[NODE_A, NODE_B]);
    cluster.assert_recovery();
}

#[test]
fn f1_generation_update_that_reached_one_replica_needs_no_operator() {
    let cluster = TestCluster::start_with_volume(&[]);
    let disk = cluster.attach(VOLUME);
    disk.write(get_region(0));
    let generation = cluster.wait_for_state(VOLUME, VolumeState::Healthy).generation;
    cluster.pause(&[NODE_B]);
    let commit_count = cluster.read_metric(NODE_A, COMMIT_METRIC);
    cluster.kill(&[NODE_C]);
    cluster.wait_for_metric(NODE_A, COMMIT_METRIC, commit_count + 1);
    assert_eq!(cluster.get_status(VOLUME).generation, generation);
    cluster.crash_cluster();
    cluster.start_processes(&["node"]);
    cluster.write_detached(get_region(1));
    cluster.assert_recovery();
}

#[test]
fn f2_diverged_replicas_with_equal_update_counts_stay_quarantined() {
    let cluster = TestCluster::start_with_single_writer_volume();
    let (content_a, content_c) = cluster.create_divergence();
    for _ in 0..2 {
        cluster.crash_cluster();
        cluster.start_processes(&["node"]);
        cluster.assert_volume_content(&content_c);
        cluster.wait_for_quarantine(&[NODE_A, NODE_B]);
    }
    let image_paths = NODES.map(|node| cluster.get_image_path(VOLUME, node));
    cluster.stop(&["node"]);
    for (path, expected) in image_paths.iter().zip([&content_a, &content_a, &content_c]) {
        assert_same_content(&std::fs::read(path).unwrap()[..expected.len()], expected);
    }
}

#[test]
fn f3_interrupted_resync_is_never_a_source_and_completes_later() {
    const RATE_KEY: &str = "resync_bytes_per_second";
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.write_detached(0..VOLUME_BYTES);
    cluster.kill(&[NODE_C]);
    cluster.wipe_data_dir(NODE_C);
    cluster.edit_config(NODE_C, |config| drop(config.insert(RATE_KEY.into(), (1 << 20).into())));
    cluster.start_processes(&[NODE_C]);
    cluster.wait_for_metric(NODE_C, "mirrorvol_resync_copied_bytes_total", 3 * MIB);
    cluster.kill(&[NODE_C]);
    cluster.stop(&[NODE_A, NODE_B]);
    cluster.edit_config(NODE_C, |config| drop(config.remove(RATE_KEY)));
    cluster.start_processes(&[NODE_C]);
    cluster.assert_unavailable();

    cluster.start_processes(&[NODE_A, NODE_B]);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    let copied_bytes = cluster.read_metric(NODE_C, "mirrorvol_resync_copied_bytes_total");
    assert!((1..VOLUME_BYTES).contains(&copied_bytes), "copied_bytes={copied_bytes}");
    cluster.assert_recovery();
}

#[test]
fn f4_crash_just_after_a_generation_change_gets_a_dirty_region_resync() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.write_detached(0..VOLUME_BYTES);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    let disk = cluster.attach(VOLUME);
    disk.write_blocks([0]);
    cluster.kill(&[NODE_C]);
    disk.write(get_region(5));
    cluster.start_processes(&[NODE_C]);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    let moved_bytes = cluster.read_metric(NODE_C, RESYNC_BYTES_METRIC);
    assert!((MIB..2 * MIB).contains(&moved_bytes), "moved_bytes={moved_bytes}");
    cluster.detach(VOLUME, disk);
    cluster.assert_recovery();
}

#[test]
fn f5_overwrite_that_reached_some_replicas_reads_the_same_on_all() {
    let cluster = TestCluster::start_with_volume(&[]);
    for (index, node) in NODES.into_iter().enumerate() {
        let others: Vec<_> = NODES.into_iter().filter(|&other| other != node).collect();
        let range = get_region(index as u64);
        let disk = cluster.attach(VOLUME);
        disk.write(range.clone());
        cluster.wait_for_state(VOLUME, VolumeState::Healthy);
        cluster.pause(&others);
        let write_count = cluster.read_metric(node, WRITE_METRIC);
        let overwrite = disk.spawn_write(range.clone());
        cluster.wait_for_metric(node, WRITE_METRIC, write_count + 1);
        cluster.kill(&["gateway"]);
        cluster.kill(&others);
        assert!(Disk::block_on(overwrite).unwrap().is_err());
        cluster.start_processes(&["gateway", "node"]);

        let disk = cluster.attach(VOLUME);
        let expected = disk.read_range(range.clone());
        for stopped_node in NODES {
            cluster.wait_for_state(VOLUME, VolumeState::Healthy);
            cluster.stop(&[stopped_node]);
            assert_same_content(&disk.read_range(range.clone()), &expected);
            cluster.start_processes(&[stopped_node]);
        }
        cluster.detach(VOLUME, disk);
    }
    cluster.assert_recovery();
}

#[test]
fn f7_replica_that_rejoins_under_delayed_writes_holds_them_all_once_in_sync() {
    let cluster = TestCluster::start_with_volume(&[]);
    let load = cluster.start_load(&[VOLUME]);
    for delay_millis in [5, 20, 80] {
        cluster.kill(&[NODE_C]);
        cluster.start_processes(&[NODE_C]);
        for _ in 0..10 {
            cluster.pause(&[NODE_C]);
            thread::sleep(Duration::from_millis(delay_millis));
            cluster.resume(&[NODE_C]);
        }
        cluster.wait_for_replica_state(VOLUME, NODE_C, ReplicaState::InSync);
    }
    load.finish();
    cluster.wait_for_status(VOLUME, "is healthy and detached", |status| {
        status.state == VolumeState::Healthy && status.owner.is_none()
    });
    cluster.kill(&[NODE_A, NODE_B]);
    cluster.attach(VOLUME).verify_writes();
    cluster.start_processes(&[NODE_A, NODE_B]);
    cluster.assert_recovery();
}

#[test]
fn f8_resolving_an_old_divergence_copies_blocks_whose_bits_were_cleared() {
    let cluster = TestCluster::start_with_single_writer_volume();
    cluster.create_divergence();
    cluster.stop(&[NODE_C]);
    cluster.run(&["volume", "resolve", VOLUME, "--keep", NODE_A, "--yes"]);
    for (index, node) in [(10, NODE_A), (11, NODE_B), (12, NODE_A)] {
        for member in [NODE_A, NODE_B] {
            cluster.wait_for_replica_state(VOLUME, member, ReplicaState::InSync);
        }
        cluster.kill(&[node]);
        cluster.fill_regions(&[(index, 4)]);
        cluster.start_processes(&[node]);
    }
    cluster.start_processes(&[NODE_C]);
    cluster.wait_for_quarantine(&[NODE_C]);
    assert_same_content(&cluster.export_replica(NODE_C), &build_content(&[(0, 1), (1, 3), (8, 3)]));

    cluster.run(&["volume", "resolve", VOLUME, "--keep", NODE_A, "--yes"]);
    let regions = [(0, 1), (1, 2), (4, 2), (10, 4), (11, 4), (12, 4)];
    cluster.assert_volume_content(&build_content(&regions));
    cluster.assert_images_converge(&[VOLUME]);
}

#[test]
fn f9_write_waits_until_the_exclusion_is_durable() {
    let cluster = TestCluster::start_with_volume(&[]);
    let disk = cluster.attach(VOLUME);
    disk.write_blocks([0]);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    cluster.pause(&["etcd", NODE_C]);
    let write = disk.spawn_write(0..BLOCK_BYTES);
    thread::sleep(Duration::from_secs(3));
    assert!(!write.is_finished(), "the write ended without C and without etcd");
    cluster.resume(&["etcd"]);
    Disk::block_on(write).unwrap().unwrap();

    cluster.kill(&["gateway", NODE_C]);
    cluster.pause(&[NODE_A, NODE_B]);
    cluster.start_processes(&["gateway", NODE_C]);
    cluster.assert_unavailable();
    cluster.resume(&[NODE_A, NODE_B]);
    cluster.assert_recovery();
}

#[test]
fn f10_volume_recovers_from_the_surviving_member_of_the_last_generation() {
    let cluster = TestCluster::start_with_volume(&[]);
    let disk = cluster.attach(VOLUME);
    disk.write(get_region(0));
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    cluster.kill(&[NODE_A]);
    disk.write(0..2 * MIB);
    cluster.kill(&[NODE_B]);
    cluster.crash_cluster();
    cluster.wipe_data_dir(NODE_C);
    cluster.start_processes(&[NODE_A, NODE_C]);
    cluster.assert_unavailable();
    cluster.start_processes(&[NODE_B]);
    cluster.remove_awaited(&format!("{NODE_C} --former-disk"));
    cluster.assert_recovery();
}

#[test]
fn f10_volume_waits_for_the_operator_if_the_erased_member_wrote_alone() {
    let cluster = TestCluster::start_with_single_writer_volume();
    let disk = cluster.attach(VOLUME);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    for (index, node) in [(1, NODE_A), (2, NODE_B)] {
        cluster.kill(&[node]);
        disk.fill_range(get_region(index), 7);
    }
    cluster.crash_cluster();
    cluster.wipe_data_dir(NODE_C);
    cluster.start_processes(&["node"]);
    cluster.assert_unavailable();
    cluster.forget_clients(VOLUME);
    let second_option = format!("loses no data.\n  - Give up the writes that {NODE_B}");
    let options = cluster.wait_for_status_text(&second_option);
    assert!(options.contains("the safest first:\n  - Mount the former disk"), "{options}");
    assert!(
        !options.contains(&format!("--node {NODE_C}")),
        "a blank replica is offered: {options}"
    );
    cluster.run_failing(&[
        "volume",
        "force-promote",
        VOLUME,
        "--node",
        NODE_C,
        "--accept-data-loss",
    ]);

    cluster.run(&["volume", "force-promote", VOLUME, "--node", NODE_B, "--accept-data-loss"]);
    cluster.assert_volume_content(&build_content(&[(1, 7)]));
    cluster.assert_images_converge(&[VOLUME]);
}

/// Its latency bound is a benchmark: `mirrorvol bench rack-outage`.
#[test]
fn f11_mass_resync_finishes_without_full_copies() {
    const VOLUME_COUNT: u64 = 16;
    const SIZE_BYTES: u64 = 8 * MIB;
    const DIRTY_BYTES: u64 = 6 * MIB;
    let cluster = TestCluster::start(Topology::default());
    let names: Vec<_> = (0..VOLUME_COUNT).map(|index| format!("vm-{index}")).collect();
    let mut names: Vec<_> = names.iter().map(String::as_str).collect();
    cluster.create_volumes(&names, SIZE_BYTES).unwrap();
    cluster.create_volume("foreground", MIB);
    let disks: Vec<_> = names.iter().map(|name| cluster.attach(name)).collect();
    disks.iter().for_each(|disk| disk.write(0..SIZE_BYTES));
    names.iter().for_each(|name| drop(cluster.wait_for_state(name, VolumeState::Healthy)));
    let load = cluster.start_load(&["foreground"]);
    cluster.kill(&["rack-2"]);
    disks.iter().for_each(|disk| disk.write(0..DIRTY_BYTES));

    cluster.start_processes(&["rack-2"]);
    names.push("foreground");
    for name in &names {
        let status = cluster.wait_for_state(name, VolumeState::Healthy);
        assert_eq!(get_replica(&status, NODE_C).state, ReplicaState::InSync);
    }
    let moved_bytes = cluster.read_metric(NODE_C, RESYNC_BYTES_METRIC);
    let expected_bytes = VOLUME_COUNT * DIRTY_BYTES..VOLUME_COUNT * DIRTY_BYTES * 11 / 10;
    assert!(expected_bytes.contains(&moved_bytes), "{moved_bytes} is not in {expected_bytes:?}");
    load.finish();
    disks.iter().for_each(Disk::verify_writes);
    cluster.assert_images_converge(&names);
}
