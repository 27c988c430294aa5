//! Scrubs yield to resyncs, and no amount of background work ejects a healthy replica.

use crate::harness::{
    MIB, TestCluster, Topology, VolumeState, VolumeStatus,
    scenario::{NODE_C, VOLUME},
};

/// At 1 MiB/s, the scrubs' first reads take longer than a resync waits for a source.
#[test]
fn many_scrubs_do_not_fail_a_resync() {
    let cluster = TestCluster::start_with_settings(
        Topology::default(),
        &["node.resync_bytes_per_second=1MiB"],
    );
    let names: Vec<_> = (0..40).map(|index| format!("scrubbed-{index}")).collect();
    cluster.create_volumes(&names, 4 * MIB).unwrap();
    // The rate does not apply to holes, so each first read must find data.
    for name in &names {
        let disk = cluster.attach(name);
        disk.write(0..MIB / 4);
        cluster.detach(name, disk);
    }
    cluster.create_volume(VOLUME, MIB);
    let disk = cluster.attach(VOLUME);
    cluster.kill(&[NODE_C]);
    disk.write(0..MIB);
    names.iter().for_each(|name| _ = cluster.run(&["volume", "scrub", name]));
    cluster.start_processes(&[NODE_C]);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);

    let volumes: Vec<VolumeStatus> = cluster.query_json(&["volume", "list"]).unwrap();
    assert!(
        volumes.iter().any(|volume| volume.is_scrub_pending),
        "the resync waited for every scrub"
    );
    assert!(!cluster.read_logs().contains("resync_failed"));
    disk.verify_writes();
}
