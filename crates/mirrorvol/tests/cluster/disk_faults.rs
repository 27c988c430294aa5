//! A full, failing or hung disk ejects its replica, and never causes a lost or wrong write.

use std::{fs, thread, time::Duration};

use mirrorvol_api::NodeState;
use mirrorvol_faults::disk::{DiskFault, FaultyDisk, PowerCut};
use rustix::process::Signal;

use crate::harness::{
    Disk, MIB, NODES, ReplicaState, TestCluster, Topology, VolumeState, get_replica,
    scenario::{NODE_A, NODE_B, NODE_C, VOLUME, VOLUME_BYTES, assert_contains, get_region},
    wait_until,
};

/// A cluster whose nodes each have a `FaultyDisk`, in the order of `NODES`.
struct FaultyCluster {
    disks: [FaultyDisk; 3],
    cluster: TestCluster,
}

impl FaultyCluster {
    /// The log is small, so that a few MiB of writes reach the images.
    fn start(options: &[&str]) -> Self {
        // On FUSE, io_uring blocks its caller, so a hung disk would stop the connections too.
        let settings = ["--set", "node.disk_backend=thread-pool", "--set", "node.log_bytes=4MiB"];
        let cluster =
            TestCluster::start_with_options(Topology::default(), &[&settings, options].concat());
        cluster.stop(&["node"]);
        let disks = NODES.map(|node| {
            let disk = FaultyDisk::mount(cluster.get_process(node).get_data_dir());
            disk.expect("these tests need FUSE: run them as root, or install fuse3")
        });
        let faulty = Self { cluster, disks };
        faulty.cluster.start_processes(&["node"]);
        wait_until("the volume is created", || {
            faulty.cluster.create_volumes(&[VOLUME], VOLUME_BYTES)
        });
        faulty
    }

    fn wait_for_reason(&self, node: &str, expected: &str) {
        self.cluster.wait_for_status(VOLUME, &format!("reports {expected:?}"), |status| {
            let replica = get_replica(status, node);
            replica.state != ReplicaState::InSync
                && replica.reason.as_ref().is_some_and(|reason| reason.contains(expected))
        });
    }
}

impl Drop for FaultyCluster {
    /// The nodes end before the disks are unmounted, and those before the directory is removed.
    fn drop(&mut self) {
        self.disks.iter().for_each(|disk| disk.set_fault(None));
        let _ = self.cluster.control_processes("kill", &["node"]);
    }
}

#[test]
fn f12_full_disks_refuse_writes_and_recover_without_a_restart() {
    let faulty = FaultyCluster::start(&[]);
    let FaultyCluster { cluster, disks } = &faulty;
    let disk = cluster.attach(VOLUME);
    disk.write(get_region(0));
    disks[2].set_fault(Some(DiskFault::Full));
    disk.write(MIB..9 * MIB);
    faulty.wait_for_reason(NODE_C, "full");
    assert_eq!(cluster.read_metric(NODE_C, "mirrorvol_node_disk_full"), 1);

    disks.iter().for_each(|disk| disk.set_fault(Some(DiskFault::Full)));
    let result = Disk::block_on(disk.spawn_write(9 * MIB..VOLUME_BYTES)).unwrap();
    assert_contains(&result.unwrap_err().to_string(), "No space left");
    cluster.wait_for_status(VOLUME, "is read-only for lack of space", |status| {
        status.state == VolumeState::ReadOnly
            && status.options.first().is_some_and(|option| option.starts_with("Free some space on"))
    });
    disk.verify_range(0..9 * MIB);
    disks.iter().for_each(|disk| disk.set_fault(None));
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    disk.write(9 * MIB..VOLUME_BYTES);
    cluster.detach(VOLUME, disk);
    cluster.assert_recovery();
}

#[test]
fn f12_nodes_restart_on_full_disks_and_keep_their_data() {
    let faulty = FaultyCluster::start(&[]);
    let FaultyCluster { cluster, disks } = &faulty;
    let disk = cluster.attach(VOLUME);
    disks.iter().for_each(|disk| disk.set_fault(Some(DiskFault::Full)));
    disk.write(0..MIB / 2);
    let result = Disk::block_on(disk.spawn_write(MIB..VOLUME_BYTES)).unwrap();
    assert_contains(&result.unwrap_err().to_string(), "No space left");
    cluster.crash_cluster();
    cluster.start_processes(&["node"]);
    let disk = cluster.attach(VOLUME);
    disk.verify_range(0..MIB);
    cluster.detach(VOLUME, disk);
    cluster.wait_for_status_text("the safest first:\n  - Free some space on");
    let disk = cluster.attach(VOLUME);
    disks.iter().for_each(|disk| disk.set_fault(None));
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    disk.write(MIB..VOLUME_BYTES);
    cluster.detach(VOLUME, disk);
    cluster.assert_recovery();
}

fn wait_until_disk_is_failed(cluster: &TestCluster, node: &str) {
    wait_until("the node reports its failed disk", || {
        let nodes = cluster.list_node_statuses();
        let state = nodes.iter().find(|it| it.name.as_str() == node).map(|it| it.state);
        if state == Some(NodeState::DiskFailed) { Ok(()) } else { Err(state) }
    });
    cluster.wait_for_status(VOLUME, "has lost the replica", |status| {
        get_replica(status, node).state != ReplicaState::InSync
    });
}

#[test]
fn idle_node_reports_its_failed_disk() {
    let faulty = FaultyCluster::start(&[]);
    let FaultyCluster { cluster, disks } = &faulty;
    // A clean stop applies the log, so no checkpoint follows the fault.
    cluster.stop(&["controller"]);
    cluster.stop(&["node"]);
    cluster.start_processes(&["node"]);
    disks[2].set_fault(Some(DiskFault::WriteErrors));
    cluster.wait_for_metric(NODE_C, "mirrorvol_node_disk_size_bytes", 1);
    wait_until("the probe has failed", || {
        let is_healthy = cluster.read_metric(NODE_C, "mirrorvol_node_disk_healthy");
        if is_healthy == 0 { Ok(()) } else { Err(is_healthy) }
    });
    cluster.start_processes(&["controller"]);
    wait_until_disk_is_failed(cluster, NODE_C);
}

#[test]
fn node_reports_its_deleted_data_directory() {
    let cluster = TestCluster::start(Topology::default());
    cluster.create_volume(VOLUME, VOLUME_BYTES);
    cluster.stop(&[NODE_C]);
    cluster.start_processes(&[NODE_C]);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    wait_until("the directory is deleted", || {
        fs::remove_dir_all(cluster.get_process(NODE_C).get_data_dir())
    });
    wait_until_disk_is_failed(&cluster, NODE_C);
    assert_contains(&cluster.read_logs(), "was deleted or replaced");
}

#[test]
fn failed_write_or_sync_fails_the_disk_until_its_node_restarts() {
    for fault in [DiskFault::WriteErrors, DiskFault::SyncErrors] {
        let faulty = FaultyCluster::start(&[]);
        let FaultyCluster { cluster, disks } = &faulty;
        let load = cluster.start_load(&[VOLUME]);
        disks[0].set_fault(Some(fault));
        faulty.wait_for_reason(NODE_A, "disk has failed");
        disks[0].set_fault(None);
        load.wait_for_progress();
        assert_eq!(cluster.read_metric(NODE_A, "mirrorvol_node_disk_healthy"), 0);
        assert_contains(&cluster.run(&["node", "list"]), "disk_failed");
        cluster.kill(&[NODE_A]);
        cluster.start_processes(&[NODE_A]);
        cluster.wait_for_state(VOLUME, VolumeState::Healthy);
        load.finish();
        cluster.assert_recovery();
    }
}

#[test]
fn reads_survive_read_errors_on_any_two_disks() {
    let faulty = FaultyCluster::start(&[]);
    let FaultyCluster { cluster, disks } = &faulty;
    let disk = cluster.attach(VOLUME);
    disk.write(0..VOLUME_BYTES);
    let mut read_error_count = 0;
    for working_index in 0..disks.len() {
        cluster.wait_for_state(VOLUME, VolumeState::Healthy);
        for (index, disk) in disks.iter().enumerate() {
            disk.set_fault((index != working_index).then_some(DiskFault::ReadErrors));
        }
        disk.verify_writes();
        disks.iter().for_each(|disk| disk.set_fault(None));
        for node in NODES {
            read_error_count += cluster.read_metric(node, "mirrorvol_storage_read_errors_total");
        }
    }
    assert!(read_error_count > 0);
    cluster.detach(VOLUME, disk);
    cluster.assert_recovery();
}

#[test]
fn hung_disk_behind_a_live_connection_is_ejected_and_rejoins() {
    let faulty = FaultyCluster::start(&[]);
    let FaultyCluster { cluster, disks } = &faulty;
    let load = cluster.start_load(&[VOLUME]);
    disks[1].set_fault(Some(DiskFault::Hang));
    load.wait_for_progress();
    faulty.wait_for_reason(NODE_B, "disk has failed");
    load.wait_for_progress();
    disks[1].set_fault(None);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);

    // A stall that all members share loses nothing either.
    disks.iter().for_each(|disk| disk.set_fault(Some(DiskFault::Hang)));
    thread::sleep(Duration::from_secs(2));
    disks.iter().for_each(|disk| disk.set_fault(None));
    load.wait_for_progress();
    load.finish();
    cluster.assert_recovery();
}

#[test]
fn f6_resync_skips_no_block_after_a_failed_or_lost_metadata_write() {
    let faulty = FaultyCluster::start(&[]);
    let FaultyCluster { cluster, disks } = &faulty;
    let seed = fastrand::u64(..);
    println!("seed={seed}");
    let mut random = fastrand::Rng::with_seed(seed);
    let disk = cluster.attach(VOLUME);
    let cuts = [
        None,
        Some(PowerCut::new(1, |name, _| name.contains("checkpoint"))),
        Some(PowerCut::new(2, |name, _| name.ends_with(".img"))),
        Some(PowerCut::new(3, |name, _| name.ends_with(".wal"))),
    ];
    for (index, cut) in (0..).zip(cuts) {
        cluster.wait_for_state(VOLUME, VolumeState::Healthy);
        cluster.kill(&[NODE_C]);
        disk.write_blocks([index * 1024]);
        match &cut {
            Some(cut) => disks[0].schedule_power_cut(cut.clone()),
            None => disks[0].set_fault(Some(DiskFault::SyncErrors)),
        }
        let write = disk.spawn_write(index * 4 * MIB + 4096..(index + 1) * 4 * MIB);
        match &cut {
            Some(cut) => wait_until("A loses power", || cut.has_occurred().then_some(()).ok_or(())),
            None => faulty.wait_for_reason(NODE_A, "disk has failed"),
        }
        cluster.get_process(NODE_A).send_signal(Signal::KILL).unwrap();
        disks[0].set_fault(None);
        disks[0].restore_power(&mut random).unwrap();
        cluster.start_processes(&[NODE_A, NODE_C]);
        Disk::block_on(write).unwrap().unwrap();
    }
    cluster.detach(VOLUME, disk);
    cluster.assert_recovery();
}
