//! The order in which a listener delivers the requests of several connections.

use std::time::Duration;

use mirrorvol_wire::{LinkConfig, ListenerEvent, Role};
use tokio::time::{sleep, timeout};

use crate::fixture::{TestCluster, TestServer, build_write};

async fn wait_for_event_count(server: &TestServer, event_count: usize) {
    let wait = async {
        while server.events.len() < event_count {
            sleep(Duration::from_millis(1)).await;
        }
    };
    timeout(Duration::from_secs(60), wait).await.unwrap();
}

#[tokio::test]
async fn small_write_waits_for_two_batches_of_a_bulk_writer_at_most() {
    let cluster = TestCluster::new();
    let mut server = cluster.start_server_with_capacity(Role::Node, "node", 64);
    let [bulk_client, small_client] = [(); 2]
        .map(|()| cluster.start_client(Role::Gateway, server.address, LinkConfig::default()));
    (1..=32).for_each(|sequence| bulk_client.send_request(build_write(1, sequence, 64)));
    let (bulk_connection, _bulk_replies) = server.expect_opened().await;
    wait_for_event_count(&server, 2).await;
    small_client.send_request(build_write(2, 1, 1));
    // Two batches, and the second connection's `Opened` and batch.
    wait_for_event_count(&server, 4).await;
    let events: Vec<_> = (0..4).map(|_| server.events.try_recv().unwrap()).collect();
    assert!(
        matches!(events[3], ListenerEvent::Requests { connection, .. } if connection != bulk_connection)
    );
}
