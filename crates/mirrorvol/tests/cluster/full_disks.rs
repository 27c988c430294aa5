//! Full file systems: a request without space fails alone with ENOSPC, and repair fills no node.

mod file_size_limit;
mod file_systems;
mod small_cluster;
mod small_files;

use mirrorvol_api::NodeState;

use self::small_cluster::{FileSystem, SmallCluster, assert_no_space, fill_volume};
use crate::{
    fleet::{SLOW_RESYNC, list_nodes},
    harness::{
        BLOCK_BYTES, Disk, MIB, NODES, ReplicaState, Topology, VolumeState, get_replica,
        scenario::{NODE_A, NODE_C, VOLUME, assert_contains},
        wait_until,
    },
};

const DISK_BYTES: u64 = 100 * MIB;

fn start_three_nodes(file_system: FileSystem) -> SmallCluster {
    let cluster = SmallCluster::start(Topology::default(), file_system, DISK_BYTES, &[]);
    cluster.create_volume(VOLUME, 150 * MIB);
    cluster
}

fn start_with_spare_nodes(settings: &[&str]) -> SmallCluster {
    let topology = Topology { nodes_per_rack: 2, ..Topology::default() };
    SmallCluster::start(topology, FileSystem::Tmpfs, DISK_BYTES, settings)
}

fn trim_range(disk: &Disk, start_bytes: u64, end_bytes: u64) {
    Disk::block_on(disk.volume.client.trim(start_bytes, (end_bytes - start_bytes) as u32)).unwrap();
}

fn check_full_nodes_keep_working(file_system: FileSystem) {
    let cluster = start_three_nodes(file_system);
    let disk = cluster.attach(VOLUME);
    disk.write(0..16 * MIB);
    let end_bytes = fill_volume(&disk, 16 * MIB);
    cluster.wait_for_usage(NODE_A, 92..=96);

    // Another program takes the margin too. The overwrites wrap the log several times.
    NODES.into_iter().for_each(|node| cluster.set_available_bytes(node, 0));
    disk.write(0..16 * MIB);
    assert_no_space(&disk, end_bytes + MIB);
    cluster.kill(&[NODE_C]);
    disk.write(MIB + 512..3 * MIB);
    cluster.start_processes(&[NODE_C]);
    cluster.wait_for_replica_state(VOLUME, NODE_C, ReplicaState::InSync);
    cluster.kill(&["node"]);
    cluster.start_processes(&["node"]);
    disk.write(4 * MIB..5 * MIB);
    disk.verify_writes();

    trim_range(&disk, 16 * MIB + 512, 150 * MIB - 512);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    disk.write(140 * MIB..150 * MIB);
    cluster.detach(VOLUME, disk);
    cluster.assert_recovery();
}

#[test]
fn full_nodes_refuse_only_writes_that_allocate() {
    check_full_nodes_keep_working(FileSystem::Tmpfs);
}

#[test]
fn ext4_nodes_refuse_only_writes_that_allocate() {
    check_full_nodes_keep_working(FileSystem::Ext4);
}

#[test]
fn nodes_that_share_a_file_system_refuse_only_writes_that_allocate() {
    check_full_nodes_keep_working(FileSystem::SharedTmpfs);
}

#[test]
fn full_nodes_accept_an_overwrite_that_has_zeros_over_a_hole() {
    let cluster = start_three_nodes(FileSystem::Tmpfs);
    let disk = cluster.attach(VOLUME);
    // The zeros exceed the 1 MiB that `fill_volume` can leave free.
    let mut data = vec![0; 2 * MIB as usize];
    data[..BLOCK_BYTES as usize].fill(1);
    let write_data = || Disk::block_on(disk.volume.client.write(0, data.clone().into()));
    write_data().unwrap();
    let end_bytes = fill_volume(&disk, 2 * MIB);
    NODES.into_iter().for_each(|node| cluster.set_available_bytes(node, 0));
    assert_no_space(&disk, end_bytes + MIB);

    // An overwrite of the same length without zeros succeeds.
    disk.fill_range(2 * MIB..4 * MIB, 2);
    if let Err(error) = write_data() {
        assert_contains(&error.to_string(), "No space left");
        panic!("an overwrite with identical data got ENOSPC");
    }

    // These writes start within the allocated block, and end within a hole.
    let write_unaligned =
        |data: Vec<u8>| Disk::block_on(disk.volume.client.write(512, data.into()));
    let mut data = data[512..3 * BLOCK_BYTES as usize + 512].to_vec();
    write_unaligned(data.clone()).unwrap();
    for index in [BLOCK_BYTES as usize - 512, data.len() - 1] {
        data[index] = 1;
        assert_contains(&write_unaligned(data.clone()).unwrap_err().to_string(), "No space left");
        data[index] = 0;
    }
    cluster.stop(&["node"]);
    let logs = cluster.read_logs();
    assert!(!logs.contains("the final checkpoint failed"), "{logs}");
}

#[test]
fn acknowledged_writes_reach_the_images_after_another_program_fills_the_disks() {
    let cluster = start_three_nodes(FileSystem::SharedTmpfs);
    let disk = cluster.attach(VOLUME);
    disk.write(0..MIB);
    cluster.set_available_bytes(NODE_A, 0);
    let result = Disk::block_on(disk.spawn_write(MIB..64 * MIB)).unwrap();
    assert_contains(&result.unwrap_err().to_string(), "No space left");
    disk.write(0..MIB);
    disk.verify_writes();
    cluster.stop(&["node"]);
    let logs = cluster.read_logs();
    assert!(!logs.contains("the final checkpoint failed"), "{logs}");
}

#[test]
fn concurrent_writers_are_refused_only_when_the_nodes_are_full() {
    let settings = ["node.log_bytes=32MiB"];
    let cluster = SmallCluster::start(Topology::default(), FileSystem::Tmpfs, 200 * MIB, &settings);
    let names: Vec<_> = (0..4).map(|index| format!("tenant-{index}")).collect();
    names.iter().for_each(|name| cluster.create_volume(name, 100 * MIB));
    let disks: Vec<_> = names.iter().map(|name| cluster.attach(name)).collect();
    disks.iter().for_each(|disk| disk.write(0..24 * MIB));
    // The overwrites are charged as allocations until a checkpoint shows that they are none.
    std::thread::scope(|scope| {
        for disk in &disks[1..] {
            scope.spawn(|| (0..3).for_each(|_| disk.write(0..24 * MIB)));
        }
        disks[0].fill_range(24 * MIB..56 * MIB, 1);
        let write = disks[0].volume.client.write(56 * MIB, vec![1; 32 * MIB as usize].into());
        assert_contains(&Disk::block_on(write).unwrap_err().to_string(), "No space left");
    });
    cluster.stop(&["node"]);
    NODES.into_iter().for_each(|node| cluster.wait_for_usage(node, 90..=96));
}

#[test]
fn allocating_zero_write_is_acknowledged_only_with_its_space() {
    let cluster = start_three_nodes(FileSystem::Tmpfs);
    assert_contains(&cluster.run_qemu_io("write -z 0 140M").unwrap_err(), "No space left");
    // QEMU splits the command into requests of 32 MiB, of which the first two fit.
    cluster.wait_for_usage(NODE_A, 74..=77);
    cluster.run_qemu_io("discard 0 140M").unwrap();
    cluster.run_qemu_io("write -z 100M 40M").unwrap();

    let disk = cluster.attach(VOLUME);
    assert!(fill_volume(&disk, 0) < 50 * MIB, "the zeros occupy no space");
    disk.write(100 * MIB..140 * MIB);
    disk.verify_writes();
}

#[test]
fn allocating_zero_write_waits_for_the_volume_limit() {
    let cluster = start_three_nodes(FileSystem::Tmpfs);
    cluster.run(&["volume", "limits", VOLUME, "--bandwidth", "1MiB"]);
    cluster.run_qemu_io("write -z -u 0 150M").unwrap();
    let start_time = std::time::Instant::now();
    cluster.run_qemu_io("write -z 0 3M").unwrap();
    assert!(start_time.elapsed().as_secs() >= 2, "3 MiB took {:?}", start_time.elapsed());
}

#[test]
fn full_cluster_is_reported_and_recovers_when_a_volume_is_deleted() {
    let cluster = start_three_nodes(FileSystem::Tmpfs);
    cluster.create_volume("other", 16 * MIB);
    let (disk, other) = (cluster.attach(VOLUME), cluster.attach("other"));
    disk.write(0..77 * MIB);
    cluster.wait_for_warning("Nodes that are nearly full");
    assert!(cluster.list_node_statuses().iter().all(|node| node.state != NodeState::DiskFull));
    // On a loaded machine the write can eject a slow node, which must then rejoin.
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);

    let end_bytes = fill_volume(&disk, 77 * MIB);
    assert_no_space(&other, 0);
    let status = cluster.wait_for_status(VOLUME, "reports its space", |status| {
        status.state == VolumeState::Degraded && status.used_bytes.abs_diff(end_bytes) < 2 * MIB
    });
    assert_contains(&status.reason.unwrap(), "full");
    assert_contains(&status.options[0], "Free some space");
    wait_until("all nodes are full", || {
        let nodes = cluster.list_node_statuses();
        nodes.iter().all(|node| node.state == NodeState::DiskFull).then_some(()).ok_or(nodes)
    });
    let node = &cluster.list_node_statuses()[0];
    assert!(node.free_bytes.abs_diff(5 * MIB) <= MIB, "{node:?}");
    assert_eq!(node.used_bytes + node.free_bytes, DISK_BYTES);
    assert_contains(&cluster.run(&["node", "list"]), "FREE");
    assert_eq!(cluster.read_metric(NODE_A, "mirrorvol_node_disk_full"), 1);
    cluster.wait_for_warning("Nodes with a full file system");
    let error = cluster.run_failing(&["volume", "create", "third", "--size", "1MiB"]);
    assert_contains(&error, "enough free space");

    cluster.detach(VOLUME, disk);
    cluster.stop(&["node"]);
    cluster.control_processes("up", &[]).unwrap();
    cluster.run(&["volume", "delete", VOLUME, "--yes"]);
    cluster.wait_for_state("other", VolumeState::Healthy);
    other.write(0..16 * MIB);
    other.verify_writes();
}

#[test]
fn only_full_member_is_ejected_and_frees_trimmed_blocks_to_rejoin() {
    let cluster = start_three_nodes(FileSystem::Tmpfs);
    let disk = cluster.attach(VOLUME);
    disk.fill_range(100 * MIB..130 * MIB, 1);
    cluster.set_available_bytes(NODE_C, 8 * MIB);
    disk.write(0..16 * MIB);
    cluster.wait_for_status(VOLUME, "has ejected the full member", |status| {
        let replica = get_replica(status, NODE_C);
        replica.state != ReplicaState::InSync
            && replica.reason.as_ref().is_some_and(|reason| reason.contains("full"))
    });
    trim_range(&disk, 100 * MIB, 130 * MIB);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    cluster.detach(VOLUME, disk);
    cluster.assert_recovery();
}

#[test]
fn volume_that_fits_on_no_node_fills_no_other_node() {
    let topology = Topology { nodes_per_rack: 3, ..Topology::default() };
    let settings = ["controller.policy.node_replacement_delay=1s"];
    // A node's log, reserve and checkpoints take 11 to 28 MiB, which must not decide whether a move fits.
    // Beside 3 tenants, a fourth leaves a node below 85%, and a fifth would fill it beyond 90%.
    let cluster = SmallCluster::start(topology, FileSystem::Tmpfs, 200 * MIB, &settings);
    let names: Vec<_> = (0..9).map(|index| format!("tenant-{index}")).collect();
    names.iter().for_each(|name| cluster.create_volume(name, 48 * MIB));
    // It precedes the writes, which can make a node slow, and so start moves that take its room.
    cluster.create_volume(VOLUME, 200 * MIB);
    let disks: Vec<_> = names.iter().map(|name| cluster.attach(name)).collect();
    disks.iter().for_each(|disk| disk.write(0..34 * MIB));

    // The volume takes the space that the moves of other volumes free on its nodes.
    // Without them it has at most 77 MiB, and each of the two other nodes of a rack can take 34.
    let greedy = cluster.attach(VOLUME);
    let mut end_bytes = fill_volume(&greedy, 0);
    wait_until("the volume exceeds the space that was free", || {
        end_bytes = fill_volume(&greedy, end_bytes);
        (end_bytes > 82 * MIB).then_some(()).ok_or(end_bytes)
    });
    cluster.wait_for_cluster("no volume moves", |status| status.volumes.moving == 0);
    let greedy_nodes = list_nodes(&cluster.get_status(VOLUME));
    assert_eq!(greedy_nodes.len(), 3, "{greedy_nodes:?}");
    for node in cluster.list_node_statuses().iter().map(|node| node.name.to_string()) {
        let max_percent = if greedy_nodes.contains(&node) { 96 } else { 90 };
        cluster.wait_for_usage(&node, 0..=max_percent);
    }
    for disk in &disks {
        disk.write(0..MIB);
        disk.verify_writes();
    }
}

#[test]
fn volume_moves_off_its_nodes_when_all_are_full_and_new_volumes_avoid_them() {
    let cluster = start_with_spare_nodes(&[]);
    let nodes = cluster.create_filled_volume(8 * MIB);
    let nodes: Vec<_> = nodes.iter().map(String::as_str).collect();
    nodes.iter().for_each(|node| cluster.set_available_bytes(node, 0));
    let spare_nodes = list_nodes(&cluster.wait_for_three_replicas(VOLUME, &nodes));
    nodes.iter().for_each(|node| cluster.wait_until_images_are_deleted(node));
    // Placement uses the nodes' reports, which follow each change of the free space after a delay.
    let wait_for_report = |node: &str, is_full: bool| {
        wait_until(&format!("{node} reports is_full={is_full}"), || {
            let mut statuses = cluster.list_node_statuses().into_iter();
            let status = statuses.find(|it| it.name.as_str() == node).unwrap();
            if (status.free_bytes < MIB) == is_full { Ok(()) } else { Err(Box::new(status)) }
        })
    };
    for node in &nodes {
        wait_for_report(node, false);
        cluster.set_available_bytes(node, 0);
        wait_for_report(node, true);
    }
    cluster.create_volume("other", MIB);
    assert!(list_nodes(&cluster.get_status("other")).iter().all(|it| spare_nodes.contains(it)));
    cluster.verify_volume();
}

#[test]
fn copy_that_cannot_finish_is_deleted_and_waits_for_space() {
    let cluster =
        SmallCluster::start(Topology::default(), FileSystem::Tmpfs, DISK_BYTES, &[SLOW_RESYNC]);
    cluster.create_filled_volume(40 * MIB);
    cluster.stop(&[NODE_C]);
    cluster.clear_data_dir(NODE_C);
    cluster.start_processes(&[NODE_C]);
    cluster.wait_for_metric(NODE_C, "mirrorvol_storage_applied_bytes_total", 1);
    cluster.set_available_bytes(NODE_C, 20 * MIB);
    cluster.wait_for_status(VOLUME, "has abandoned the copy", |status| status.replicas.len() == 2);
    cluster.wait_until_images_are_deleted(NODE_C);
    cluster.wait_for_status_text("free space");

    cluster.stop(&["node"]);
    cluster.edit_config("node", |config| drop(config.remove("resync_bytes_per_second")));
    cluster.set_available_bytes(NODE_C, DISK_BYTES);
    cluster.start_processes(&["node"]);
    cluster.wait_for_three_replicas(VOLUME, &[]);
    cluster.verify_volume();
}
