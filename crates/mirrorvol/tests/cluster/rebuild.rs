//! What `cluster rebuild` takes from outdated metadata, and what it waits for.

use crate::{
    harness::{
        Disk, TestCluster, VolumeState,
        scenario::{NODE_A, NODE_B, NODE_C, VOLUME},
        wait_until,
    },
    metadata_loss::{
        DAEMONS, REBUILD_RESTORED, probe_first_byte, rebuild_metadata, replace_etcd,
        wait_for_live_nodes,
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
