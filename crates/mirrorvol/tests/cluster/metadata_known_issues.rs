//! Known bugs after a loss or a restore of etcd. Each test asserts the correct behavior, and is
//! expected to fail with the message of that assertion.

use crate::{
    harness::{
        Guest, TestCluster,
        scenario::{VOLUME, get_region},
        wait_until,
    },
    metadata_loss::rebuild_metadata,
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
