//! Growth, limits and deletion of volumes.

use std::{
    fs,
    ops::Range,
    os::unix::fs::{FileExt, MetadataExt},
    path::Path,
    time::{Duration, Instant},
};

use mirrorvol_bench::{client::Extent, images::find_first_difference};
use mirrorvol_core::block::MAX_VOLUME_BYTES;
use rustix::fs::{FallocateFlags, fallocate};

use crate::{
    harness::{Disk, MIB, NODES, ReplicaState, TestCluster, Topology, VolumeState, wait_until},
    metadata_loss::{REBUILD, replace_etcd, wait_for_detection, wait_for_nodes},
};

/// The last block is incomplete, so growth also exposes the rest of that block.
const OLD_BYTES: u64 = 4 * MIB + 1536;
const NEW_BYTES: u64 = 24 * MIB + 512;

fn resize_volume(cluster: &TestCluster, size_bytes: u64) {
    cluster.run(&["volume", "resize", "vm", "--size", &size_bytes.to_string()]);
}

fn restart_after_crash(cluster: &TestCluster) {
    cluster.kill(&["node", "gateway", "controller", "etcd"]);
    cluster.run_local_command("up", &[] as &[&str]).unwrap();
}

#[track_caller]
fn assert_zeros(disk: &Disk, range: Range<u64>) {
    assert!(disk.read_range(range.clone()).iter().all(|&byte| byte == 0), "{range:?} has data");
}

/// Checks the content and the size through a new connection, then in every image.
fn assert_grown(cluster: &TestCluster, size_bytes: u64) {
    let disk = cluster.attach("vm");
    assert_eq!(disk.volume.client.get_size_bytes(), size_bytes);
    disk.verify_range(0..size_bytes);
    cluster.detach("vm", disk);
    let image_paths = NODES.map(|node| cluster.get_image_path("vm", node));
    cluster.assert_images_converge(&["vm"]);
    for path in image_paths {
        assert!(path.metadata().unwrap().len() >= size_bytes, "{path:?} is too short");
    }
}

#[test]
fn online_growth_reaches_an_absent_replica() {
    let cluster = TestCluster::start(Topology::default());
    cluster.create_volume("vm", OLD_BYTES);
    let old_disk = cluster.attach("vm");
    old_disk.write(0..OLD_BYTES);
    cluster.kill(&[NODES[0]]);

    resize_volume(&cluster, NEW_BYTES);
    let new_disk = cluster.attach("vm");
    assert_zeros(&new_disk, OLD_BYTES..NEW_BYTES);
    new_disk.write(OLD_BYTES..8 * MIB);
    new_disk.write(NEW_BYTES - MIB..NEW_BYTES);
    old_disk.write(MIB..2 * MIB);
    old_disk.verify_range(0..OLD_BYTES);

    cluster.start_processes(&[NODES[0]]);
    cluster.wait_for_state("vm", VolumeState::Healthy);
    drop((old_disk, new_disk));
    assert_grown(&cluster, NEW_BYTES);
}

#[test]
fn growth_of_a_detached_volume_reaches_an_absent_replica() {
    let cluster = TestCluster::start(Topology::default());
    cluster.create_volume("vm", OLD_BYTES);
    let disk = cluster.attach("vm");
    disk.write(0..OLD_BYTES);
    cluster.detach("vm", disk);
    let image_path = cluster.get_image_path("vm", NODES[0]);
    cluster.stop(&[NODES[0]]);
    resize_volume(&cluster, NEW_BYTES);

    // No client attaches, so the controller alone has to bring the replica to the new size.
    cluster.start_processes(&[NODES[0]]);
    cluster.assert_images_converge(&["vm"]);
    assert!(image_path.metadata().unwrap().len() >= NEW_BYTES);
    cluster.start_processes(&["node"]);
    assert_grown(&cluster, NEW_BYTES);
}

#[test]
fn growth_survives_a_crash_before_and_after_the_replicas_learn_of_it() {
    let cluster = TestCluster::start(Topology::default());
    cluster.create_volume("vm", OLD_BYTES);
    let mut size_bytes = OLD_BYTES;
    for paused_count in [3, 1, 0] {
        let disk = cluster.attach("vm");
        assert_eq!(disk.volume.client.get_size_bytes(), size_bytes);
        cluster.wait_for_state("vm", VolumeState::Healthy);
        disk.write(size_bytes - MIB..size_bytes);
        cluster.pause(&NODES[..paused_count]);
        size_bytes += 5 * MIB + 512;
        if paused_count < 3 {
            resize_volume(&cluster, size_bytes);
            cluster.attach("vm").write(size_bytes - 3 * MIB..size_bytes);
        } else {
            assert_size_not_stored(&cluster, size_bytes);
        }
        restart_after_crash(&cluster);
    }
    assert_grown(&cluster, size_bytes);
}

fn assert_size_not_stored(cluster: &TestCluster, size_bytes: u64) {
    let resize = ["volume", "resize", "vm", "--size", &size_bytes.to_string()];
    cluster.assert_refused(&resize, "a loss of etcd could revert");
}

#[test]
fn growth_succeeds_only_once_it_survives_a_loss_of_etcd() {
    let cluster = TestCluster::start(Topology::default());
    cluster.create_volume("vm", OLD_BYTES);
    cluster.write_detached(0..MIB);
    cluster.stop(&NODES);
    assert_size_not_stored(&cluster, NEW_BYTES);
    cluster.start_processes(&NODES);
    wait_for_nodes(&cluster, 3);
    resize_volume(&cluster, NEW_BYTES);

    cluster.kill(&["node", "gateway", "controller"]);
    replace_etcd(&cluster, None);
    cluster.start_processes(&["controller", "node", "gateway"]);
    wait_for_detection(&cluster, 3);
    cluster.run(&REBUILD);
    assert_eq!(cluster.get_status("vm").size_bytes, NEW_BYTES);
}

#[test]
fn repeated_growth_under_load_fails_no_request() {
    let cluster = TestCluster::start(Topology::default());
    cluster.create_volume("vm", 16 * MIB);
    let load = cluster.start_load(&["vm"]);
    for size_bytes in [17 * MIB, 17 * MIB, 18 * MIB + 512, NEW_BYTES] {
        resize_volume(&cluster, size_bytes);
        load.wait_for_progress();
        cluster.run(&["volume", "resize", "vm", "--size", &size_bytes.to_string(), "--reconnect"]);
        load.wait_for_progress();
    }
    load.finish();
    assert_grown(&cluster, NEW_BYTES);
}

#[test]
fn growth_with_reconnect_closes_only_connections_that_have_an_old_size() {
    let cluster = TestCluster::start(Topology::default());
    cluster.create_volume("vm", OLD_BYTES);
    let old_disk = cluster.attach("vm");
    old_disk.write(0..MIB);
    resize_volume(&cluster, NEW_BYTES);
    let new_disk = cluster.attach("vm");
    cluster.run(&["volume", "resize", "vm", "--size", &NEW_BYTES.to_string(), "--reconnect"]);
    wait_until("the old connection is closed", || {
        Disk::block_on(old_disk.volume.client.read(0, 512)).err().ok_or(())
    });
    new_disk.verify_range(0..NEW_BYTES);
}

/// A limit sets a least duration, which holds on any machine.
#[test]
fn limits_cover_all_connections_and_change_while_they_are_open() {
    let cluster = TestCluster::start(Topology::default());
    cluster.create_volumes(&["vm", "other"], 16 * MIB).unwrap();
    let start_writes = |disks: &[Disk], count: u64, length_bytes: u64| -> Vec<_> {
        let starts = (0..count).map(|index| index * length_bytes);
        let writes = starts.zip(disks.iter().cycle());
        writes.map(|(start, disk)| disk.spawn_write(start..start + length_bytes)).collect()
    };
    let finish_writes = |writes: Vec<_>| {
        for write in writes {
            Result::unwrap(Disk::block_on::<Result<_, _>>(write).unwrap());
        }
    };
    let cases = [
        (["--iops=50", "--bandwidth=unlimited"], 4096),
        (["--iops=unlimited", "--bandwidth=3200KiB"], 65536),
    ];
    for (options, length_bytes) in cases {
        cluster.run(&[&["volume", "limits", "vm"], &options[..]].concat());
        let (disks, start_time) = ([cluster.attach("vm"), cluster.attach("vm")], Instant::now());
        finish_writes(start_writes(&disks, 60, length_bytes));
        // The burst covers 5 of the 60 writes, and the last one is charged after it has passed.
        assert!(start_time.elapsed() >= Duration::from_secs(1), "{options:?} was exceeded");
    }

    // At this limit the writes would take longer than the harness waits.
    cluster.run(&["volume", "limits", "vm", "--iops=1"]);
    let disks = [cluster.attach("vm")];
    let writes = start_writes(&disks, 1000, 4096);
    finish_writes(start_writes(&[cluster.attach("other")], 1000, 4096));
    assert!(!writes.iter().all(|write| write.is_finished()));
    cluster.run(&["volume", "limits", "vm", "--iops=unlimited"]);
    finish_writes(writes);
    disks[0].verify_writes();
}

/// Returns the allocated size of the files that belong to the volume with `id`.
fn measure_volume_files(directory: &Path, id: &str) -> u64 {
    let files = crate::inspection::list_tree(directory).into_iter();
    let files = files.filter(|path| path.to_str().unwrap().contains(id));
    files.filter_map(|path| path.metadata().ok()).map(|metadata| metadata.blocks() * 512).sum()
}

#[test]
fn deletion_frees_the_space_everywhere_and_a_new_volume_shows_no_old_data() {
    const SIZE_BYTES: u64 = 16 * MIB;
    let cluster = TestCluster::start(Topology { racks: 4, ..Topology::default() });
    cluster.create_volume("vm", SIZE_BYTES);
    let disk = cluster.attach("vm");
    disk.fill_range(0..SIZE_BYTES, 0xdd);
    cluster.detach("vm", disk);
    let status = cluster.get_status("vm");
    let nodes: Vec<_> = status.replicas.iter().map(|replica| replica.node.as_str()).collect();
    let measure_files =
        |node| measure_volume_files(cluster.get_process(node).get_data_dir(), &status.id);
    let wait_until_freed = |node| {
        wait_until(&format!("{node} frees the space"), || match measure_files(node) {
            0 => Ok(()),
            allocated_bytes => Err(allocated_bytes),
        })
    };
    cluster.stop(&nodes);
    assert!(nodes.iter().all(|node| measure_files(node) >= SIZE_BYTES));
    cluster.start_processes(&nodes[1..]);
    cluster.wait_for_replica_state("vm", nodes[0], ReplicaState::Offline);

    cluster.run(&["volume", "delete", "vm", "--yes"]);
    assert!(cluster.try_attach("gateway-0", "vm").is_err());
    cluster.create_volume("vm", SIZE_BYTES);
    assert_zeros(&cluster.attach("vm"), 0..SIZE_BYTES);
    nodes[1..].iter().for_each(|node| wait_until_freed(node));

    restart_after_crash(&cluster);
    wait_until_freed(nodes[0]);
    assert_zeros(&cluster.attach("vm"), 0..SIZE_BYTES);
    let image_path = cluster.get_status("vm").replicas.remove(0).image_path.unwrap();
    cluster.assert_images_converge(&["vm"]);
    assert!(fs::read(image_path).unwrap()[..SIZE_BYTES as usize].iter().all(|&byte| byte == 0));
}

#[test]
fn recreated_volume_shows_no_data_that_was_still_in_the_log() {
    let cluster = TestCluster::start(Topology::default());
    for has_crash in [false, true, false] {
        cluster.create_volume("vm", MIB);
        if has_crash {
            restart_after_crash(&cluster);
        }
        let disk = cluster.attach("vm");
        assert_zeros(&disk, 0..MIB);
        disk.fill_range(0..MIB, 0xdd);
        drop(disk);
        cluster.run(&["volume", "delete", "vm", "--yes"]);
    }
}

/// Reading the holes of the largest volume would take far longer than the harness waits.
#[test]
fn scans_skip_holes_but_not_what_one_replica_has_inside_them() {
    let mut cluster = TestCluster::start(Topology::default());
    cluster.has_damaged_files = true;
    cluster.create_volume("vm", MAX_VOLUME_BYTES);
    let [corrupt_offset, lost_offset, logged_offset] = [3 << 40, 7 << 40, 9 << 40];
    let disk = cluster.attach("vm");
    disk.write(lost_offset..lost_offset + 4096);
    cluster.detach("vm", disk);
    let image_paths = NODES.map(|node| cluster.get_image_path("vm", node));
    cluster.stop(&["node"]);
    let open_image =
        |index: usize| fs::File::options().write(true).open(&image_paths[index]).unwrap();
    open_image(0).write_all_at(b"corrupt", corrupt_offset).unwrap();
    let punch_hole = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    fallocate(open_image(1), punch_hole, lost_offset, 4096).unwrap();
    cluster.start_processes(&["node"]);
    cluster.wait_for_state("vm", VolumeState::Healthy);

    let disk = cluster.attach("vm");
    disk.write(logged_offset..logged_offset + 4096);
    for offset_bytes in [lost_offset, logged_offset] {
        let extents =
            Disk::block_on(disk.volume.client.read_allocation(offset_bytes - (1 << 30), 2 << 30));
        assert_eq!(extents.unwrap()[0], Extent { length_bytes: 1 << 30, is_zero: true });
    }
    cluster.run(&["volume", "scrub", "vm"]);
    let status = cluster.wait_for_status("vm", "is scrubbed", |status| !status.is_scrub_pending);
    let scrub = status.last_scrub.unwrap();
    assert_eq!(
        (scrub.replica_count, scrub.repaired_block_count, scrub.lost_block_count),
        (3, 2, 0)
    );

    cluster.detach("vm", disk);
    let output = cluster.get_scratch_path("replica.raw");
    cluster.run(&["replica", "export", "vm", "--node", NODES[1], "--output", &output]);
    cluster.assert_images_converge(&["vm"]);
    let difference = find_first_difference([Path::new(&output), &image_paths[2]], MAX_VOLUME_BYTES);
    assert_eq!(difference.unwrap(), None);
}
