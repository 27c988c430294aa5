//! An image that grows beside writes into its holes keeps its length and its blocks.

use std::thread;

use crate::harness::{MIB, NODES, TestCluster, Topology, scenario::VOLUME};

const INITIAL_BYTES: u64 = 1024 * MIB;
const WRITE_BYTES: u64 = 256 << 10;
const WRITER_COUNT: u64 = 4;

#[test]
fn growth_beside_writes_into_holes_loses_no_block() {
    let cluster = TestCluster::start(Topology::default());
    cluster.create_volume(VOLUME, INITIAL_BYTES);
    let disk = cluster.attach(VOLUME);
    thread::scope(|scope| {
        let write_holes = |index| {
            let offsets = (index * MIB..INITIAL_BYTES).step_by((WRITER_COUNT * MIB) as usize);
            offsets.for_each(|offset| disk.write(offset..offset + WRITE_BYTES));
        };
        let writers: Vec<_> =
            (0..WRITER_COUNT).map(|index| scope.spawn(move || write_holes(index))).collect();
        for size_bytes in (INITIAL_BYTES + MIB..).step_by(MIB as usize) {
            cluster.run(&["volume", "resize", VOLUME, "--size", &size_bytes.to_string()]);
            cluster.attach(VOLUME).write(size_bytes - MIB..size_bytes);
            if writers.iter().all(|writer| writer.is_finished()) {
                break;
            }
        }
    });
    cluster.detach(VOLUME, disk);
    // A read would repair a missing block, so the images are compared first.
    cluster.assert_images_converge(&[VOLUME]);
    cluster.start_processes(&["node"]);
    cluster.attach(VOLUME).verify_writes();
    for node in NODES {
        assert_eq!(cluster.read_metric(node, "mirrorvol_corrupt_blocks_total"), 0, "{node}");
    }
}
