//! What a node does about the kind and the size of its file system.

use std::fs;

use rustix::fs::{IFlags, ioctl_getflags};

use super::small_cluster::{FileSystem, SmallCluster};
use crate::harness::{
    MIB, Topology, run_program,
    scenario::{NODE_A, VOLUME},
    wait_until,
};

#[test]
fn btrfs_overwrites_every_file_in_place() {
    let cluster = SmallCluster::start(Topology::default(), FileSystem::Btrfs, 256 * MIB, &[]);
    cluster.create_volume(VOLUME, MIB);
    cluster.stop(&["node"]);
    let entries = fs::read_dir(cluster.get_data_dir(NODE_A)).unwrap();
    let mut paths = Vec::from_iter(entries.map(|entry| entry.unwrap().path()));
    paths.retain(|path| path.extension().is_some_and(|it| it == "img" || it == "wal"));
    assert_eq!(paths.len(), 2, "{paths:?}");
    for path in paths {
        let flags = ioctl_getflags(fs::File::open(&path).unwrap()).unwrap();
        assert!(flags.contains(IFlags::NOCOW), "{path:?} has {flags:?}");
    }
}

#[test]
fn capacity_follows_a_grown_file_system() {
    let cluster = SmallCluster::start(Topology::default(), FileSystem::Tmpfs, 100 * MIB, &[]);
    let data_dir = cluster.get_data_dir(NODE_A).to_str().unwrap();
    run_program("mount", &["-o", "remount,size=200M", data_dir]);
    wait_until("a node reports the new size", || {
        let nodes = cluster.list_node_statuses();
        nodes.iter().any(|node| node.capacity_bytes == 200 * MIB).then_some(()).ok_or(nodes)
    });
}
