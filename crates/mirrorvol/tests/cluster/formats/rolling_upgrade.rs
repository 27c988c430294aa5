//! The procedure under "Rolling upgrade" in `docs/upgrades.md`, with one build in place of two.
//! `scripts/test-upgrade` runs it with two.

use std::{fs, sync::Arc, thread};

use super::negotiation::{FINALIZE, get_upgrade_status};
use crate::harness::{BLOCK_BYTES, Disk, MIB, NODES, TestCluster, Topology, VolumeState};

const VOLUMES: [&str; 3] = ["vm-0", "vm-1", "vm-2"];
const RESYNCED_VOLUME: &str = "resynced";
const RESYNC_BYTES: u64 = 4 * MIB;

/// Returns the highest version of the frames in the node's log and checkpoints.
fn read_frame_version(cluster: &TestCluster, node: &str) -> u32 {
    let data_dir = cluster.get_process(node).get_data_dir();
    let files = ["wal", "checkpoint-0", "checkpoint-1"]
        .map(|name| fs::read(data_dir.join(format!("mirrorvol.{name}"))).unwrap());
    let pages = files.iter().flat_map(|bytes| bytes.chunks_exact(BLOCK_BYTES as usize));
    let frames = pages.filter(|page| page[16..].starts_with(b"MVOL"));
    frames.map(|page| u32::from_le_bytes(page[24..28].try_into().unwrap())).max().unwrap()
}

/// Makes `node` copy blocks that it has never held, starting at `offset_bytes`.
fn resync_node(cluster: &TestCluster, disk: &Disk, node: &str, offset_bytes: u64) {
    cluster.stop(&[node]);
    disk.write(offset_bytes..offset_bytes + RESYNC_BYTES);
    cluster.start_processes(&[node]);
    wait_until_healthy(cluster);
}

fn wait_until_healthy(cluster: &TestCluster) {
    for volume in VOLUMES.into_iter().chain([RESYNCED_VOLUME]) {
        cluster.wait_for_state(volume, VolumeState::Healthy);
    }
}

/// A `Disk` never reconnects, so a closed connection fails its next request.
#[test]
fn restart_of_every_daemon_and_finalization_cause_no_error_or_reconnection() {
    let topology = Topology { gateways: 2, ..Topology::default() };
    let options = ["--cluster-format=5", "--controllers=2"];
    let cluster = TestCluster::start_with_options(topology, &options);
    cluster.create_volumes(&VOLUMES, 4 * MIB).unwrap();
    cluster.create_volume(RESYNCED_VOLUME, 2 * RESYNC_BYTES);
    let resynced_disk = cluster.attach(RESYNCED_VOLUME);
    let disks = Vec::from_iter(VOLUMES.iter().enumerate().map(|(index, volume)| {
        cluster.try_attach(&format!("gateway-{}", index % 2), volume).unwrap()
    }));
    let upgrade_cluster = || {
        for name in ["controller-0", NODES[0], "gateway-0", NODES[1], "controller-1", "gateway-1"] {
            cluster.control_processes("restart", &[name]).unwrap();
            wait_until_healthy(&cluster);
        }
        resync_node(&cluster, &resynced_disk, NODES[2], 0);
        assert_eq!(get_upgrade_status(&cluster).active_format, 5);
        assert_eq!(NODES.map(|node| read_frame_version(&cluster, node)), [4; 3]);

        cluster.run(&FINALIZE);
        assert_eq!(get_upgrade_status(&cluster).active_format, 7);
        resync_node(&cluster, &resynced_disk, NODES[2], RESYNC_BYTES);
        assert_eq!(read_frame_version(&cluster, NODES[2]), 5, "no install was unlogged");
    };
    thread::scope(|scope| {
        let upgrade = Arc::new(scope.spawn(upgrade_cluster));
        for disk in &disks {
            let upgrade = upgrade.clone();
            scope.spawn(move || {
                while !upgrade.is_finished() {
                    disk.write_blocks((0..4).map(|_| fastrand::u64(..64)));
                    disk.verify_writes();
                }
            });
        }
    });
    disks.iter().chain([&resynced_disk]).for_each(Disk::verify_writes);
    cluster.assert_images_converge(&[&VOLUMES[..], &[RESYNCED_VOLUME]].concat());
}
