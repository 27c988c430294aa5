//! The requests that wait for a link's next frame.

use mirrorvol_core::{counter::Sequence, message::OwnerRequest};
use mirrorvol_wire::{LinkConfig, Role};

use crate::fixture::{TestCluster, build_request, build_write};

#[tokio::test]
async fn each_advance_arrives_with_or_without_a_later_request() {
    let cluster = TestCluster::new();
    let mut server = cluster.start_server(Role::Node, "node");
    let client = cluster.start_client(Role::Gateway, server.address, LinkConfig::default());
    let build_advance = |sequence| {
        build_request(
            1,
            OwnerRequest::Advance { acked_sequence: Sequence(sequence), base_limit: None },
        )
    };
    let expected = [build_advance(1), build_write(2, 1, 1)];
    expected.iter().for_each(|request| client.send_request(request.clone()));
    let _connection = server.expect_opened().await;
    assert_eq!(server.expect_requests(2).await, expected);

    // The pool's timer stops after each of these, and must start again.
    for sequence in 2..5 {
        client.send_request(build_advance(sequence - 1));
        client.send_request(build_advance(sequence));
        assert_eq!(server.expect_requests(1).await, [build_advance(sequence)]);
    }
}
