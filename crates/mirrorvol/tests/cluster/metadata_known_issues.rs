//! Known bugs after a loss or a restore of etcd. Each test asserts the correct behavior, and is
//! expected to fail with the message of that assertion.

use crate::{
    harness::{
        Guest, TestCluster, Topology, VolumeState,
        scenario::{VOLUME, VOLUME_BYTES, get_region},
        wait_until,
    },
    metadata_loss::{DAEMONS, probe_first_byte, rebuild_metadata, replace_etcd},
};

#[test]
#[should_panic(expected = "the displaced guest is not fenced after the rebuild")]
fn fence_survives_a_loss_of_etcd_while_the_former_gateway_is_down() {
    let cluster = TestCluster::start_for_guests();
    let former = Guest::start(&cluster.get_uri("gateway-0", VOLUME));
    former.write_block(1);
    cluster.kill(&["gateway-0"]);
    former.start_write(2);
    cluster.run(&["volume", "takeover", VOLUME, "--gateway", "gateway-1"]);
    let successor =
        wait_until("gateway-1 serves the volume", || cluster.try_attach("gateway-1", VOLUME));
    successor.fill_range(get_region(0), 3);
    cluster.detach(VOLUME, successor);
    rebuild_metadata(&cluster, None);
    cluster.start_processes(&["gateway-0"]);

    let client = former.describe_client();
    let status = cluster.wait_for_status(VOLUME, "lists the displaced guest", |status| {
        status
            .attachments
            .iter()
            .chain(&status.fenced_clients)
            .any(|it| it.client.contains(&client))
    });
    let is_fenced = status.fenced_clients.iter().any(|it| it.client.contains(&client));
    if !is_fenced {
        former.finish_request();
    }
    assert!(is_fenced, "the displaced guest is not fenced after the rebuild: its write succeeded");
}

#[test]
#[should_panic(expected = "two stale replicas are served after the restore")]
fn stale_pair_is_not_served_after_a_restore() {
    let cluster = TestCluster::start(Topology { racks: 4, ..Topology::default() });
    cluster.create_volume(VOLUME, VOLUME_BYTES);
    let disk = cluster.attach(VOLUME);
    disk.fill_range(get_region(0), 1);
    let replicas = cluster.wait_for_state(VOLUME, VolumeState::Healthy).replicas;
    let stale_nodes = [0, 1].map(|index| replicas[index].node.as_str());
    cluster.pause(&["gateway"]);
    cluster.kill(&stale_nodes);
    let backup = cluster.snapshot_data_dir("etcd-0");
    cluster.resume(&["gateway"]);
    disk.fill_range(get_region(0), 2);
    cluster.kill(&DAEMONS);
    replace_etcd(&cluster, Some(&backup));
    cluster.start_processes(&[stale_nodes, ["controller", "gateway"]].concat());
    assert_ne!(
        probe_first_byte(&cluster),
        Some(1),
        "two stale replicas are served after the restore"
    );
}
