//! A `LinkPool` against a `Listener`.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use mirrorvol_core::{
    block::{ChecksumKey, Extent},
    counter::{Epoch, Sequence},
    id::VolumeId,
    message::{
        AdminReply, AdminRequest, NodeError, OwnerReply, OwnerRequest, PeerRequest, Priority,
        Reply, Request, SessionId,
    },
    replica::{VolumeDescriptor, VolumeLabel},
};
use mirrorvol_wire::{
    AdminError, Authority, LinkConfig, LinkError, LinkEvent, ListenerEvent, Role,
    list_protocol_names,
};
use tokio::{
    io::AsyncWriteExt,
    net::{TcpSocket, TcpStream},
};
use tokio_rustls::{TlsConnector, client::TlsStream};

use crate::fixture::{
    TestClient, TestCluster, TestServer, build_blocks, build_request, build_write, parse_name,
};

fn start_pair(role: Role, config: LinkConfig) -> (TestCluster, TestServer, TestClient) {
    let cluster = TestCluster::new();
    let server = cluster.start_server(Role::Node, "node");
    let client = cluster.start_client(role, server.address, config);
    (cluster, server, client)
}

fn build_reply(body: OwnerReply) -> Reply {
    Reply::Owner { volume: VolumeId(1), session: SessionId::default(), body }
}

fn build_read_reply(id: u64) -> Reply {
    build_reply(OwnerReply::Read {
        id,
        blocks: build_blocks(64),
        corrupt_blocks: Vec::new(),
        has_read_error: false,
    })
}

async fn connect_raw(
    cluster: &TestCluster,
    address: SocketAddr,
    protocol: &str,
) -> std::io::Result<TlsStream<TcpStream>> {
    let mut config = cluster.issue_credentials(Role::Gateway, "raw").build_client_config();
    config.alpn_protocols = vec![protocol.into()];
    let socket = TcpStream::connect(address).await?;
    TlsConnector::from(Arc::new(config)).connect(Role::Node.get_server_name(), socket).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bulk_traffic_arrives_in_order_in_both_directions() {
    let (_cluster, mut server, mut client) = start_pair(Role::Gateway, LinkConfig::default());
    let build_volume_writes = |volume| {
        (0..200).map(move |sequence| build_write(volume, sequence, (sequence * volume) % 65))
    };
    let mut expected: Vec<_> = (0..3).flat_map(build_volume_writes).collect();
    expected.iter().for_each(|request| client.send_request(request.clone()));
    let (_, replies) = server.expect_opened().await;

    // The server has not consumed a request yet, so these are sent under backpressure.
    let expected_replies: Vec<_> = (0..100).map(build_read_reply).collect();
    expected_replies.iter().for_each(|reply| replies.send(reply.clone()));
    let mut actual_replies = Vec::new();
    while actual_replies.len() < expected_replies.len() {
        let LinkEvent::Replies { replies, .. } = client.receive_event().await else { panic!() };
        actual_replies.extend(replies);
    }
    assert!(actual_replies == expected_replies);

    let mut actual = server.expect_requests(expected.len()).await;
    for requests in [&mut expected, &mut actual] {
        requests.sort_by_key(|request| match request {
            Request::Owner { volume, .. } => *volume,
            _ => panic!("unexpected request {request:?}"),
        });
    }
    assert!(actual == expected);
}

#[tokio::test]
async fn reloaded_authority_issues_accepted_certificates() {
    let mut cluster = TestCluster::new();
    let mut server = cluster.start_server(Role::Node, "node");
    cluster.authority.save(cluster.directory.path()).unwrap();
    cluster.authority = Authority::load(cluster.directory.path()).unwrap();
    let client = cluster.start_client(Role::Gateway, server.address, LinkConfig::default());
    client.send_request(build_write(1, 1, 1));
    let ListenerEvent::Opened { peer, .. } = server.receive_event().await else { panic!() };
    assert_eq!((peer.role, peer.name.as_str()), (Role::Gateway, "client"));
}

#[tokio::test]
async fn client_refuses_another_name_role_or_cluster() {
    let (cluster, other_cluster) = (TestCluster::new(), TestCluster::new());
    for (server, expected_error) in [
        (cluster.start_server(Role::Node, "Node"), "belongs to node Node"),
        (cluster.start_server(Role::Gateway, "node"), "not valid for name"),
        (other_cluster.start_server(Role::Node, "node"), "UnknownIssuer"),
    ] {
        let mut client = cluster.start_client(Role::Gateway, server.address, LinkConfig::default());
        client.send_request(build_write(1, 1, 1));
        let error = client.expect_failure().await.to_string();
        assert!(error.contains(expected_error), "{error}");
    }
}

#[tokio::test]
async fn server_refuses_client_of_another_cluster() {
    let (cluster, mut server, _) = start_pair(Role::Gateway, LinkConfig::default());
    let mut config = cluster.issue_credentials(Role::Gateway, "a").build_client_config();
    let foreign = TestCluster::new().issue_credentials(Role::Gateway, "a").build_client_config();
    config.client_auth_cert_resolver = foreign.client_auth_cert_resolver;
    config.alpn_protocols = list_protocol_names();
    let socket = TcpStream::connect(server.address).await.unwrap();
    let connector = TlsConnector::from(Arc::new(config));
    let mut stream = connector.connect(Role::Node.get_server_name(), socket).await.unwrap();
    let error = tokio::io::copy(&mut stream, &mut tokio::io::sink()).await.unwrap_err();
    assert!(error.to_string().contains("UnknownCA"), "{error}");
    assert!(server.events.try_recv().is_err());
}

#[tokio::test]
async fn each_role_sends_only_its_requests() {
    let (volume, session) = (VolumeId(1), SessionId::default());
    let peer = Request::Peer {
        volume,
        session,
        id: 1,
        min_sequence: Sequence::ZERO,
        priority: Priority::Normal,
        body: PeerRequest::Pull { extents: Vec::new() },
    };
    let admin = Request::Admin { id: 1, body: AdminRequest::ListReplicas };
    for (request, permitted_roles) in [
        (build_write(1, 1, 1), &[Role::Gateway, Role::Controller][..]),
        (peer, &[Role::Node]),
        (admin, &[Role::Controller]),
    ] {
        for role in Role::ALL {
            let (_cluster, mut server, mut client) = start_pair(role, LinkConfig::default());
            client.send_request(request.clone());
            if permitted_roles.contains(&role) {
                server.expect_opened().await;
                assert_eq!(server.expect_requests(1).await, std::slice::from_ref(&request));
                continue;
            }
            client.expect_failure().await;
            while let Ok(event) = server.events.try_recv() {
                assert!(!matches!(event, ListenerEvent::Requests { .. }), "{role}");
            }
        }
    }
}

#[tokio::test]
async fn unknown_version_is_refused_in_handshake() {
    let (cluster, server, _) = start_pair(Role::Gateway, LinkConfig::default());
    let error = connect_raw(&cluster, server.address, "mirrorvol/1").await.unwrap_err();
    assert!(error.to_string().contains("NoApplicationProtocol"), "{error}");
}

#[tokio::test]
async fn client_explains_a_server_of_another_version() {
    let cluster = TestCluster::new();
    let mut config = cluster.issue_credentials(Role::Node, "node").build_server_config();
    config.alpn_protocols = vec!["mirrorvol/1".into()];
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let mut client = cluster.start_client(Role::Gateway, address, LinkConfig::default());
    client.send_request(build_write(1, 1, 1));
    let (socket, _) = listener.accept().await.unwrap();
    tokio_rustls::TlsAcceptor::from(Arc::new(config)).accept(socket).await.unwrap_err();
    let error = client.expect_failure().await.to_string();
    assert!(error.contains("run the same or an adjacent mirrorvol release"), "{error}");
}

#[tokio::test]
async fn malformed_message_closes_only_its_connection() {
    let (cluster, mut server, client) = start_pair(Role::Gateway, LinkConfig::default());
    client.send_request(build_write(1, 1, 1));
    server.expect_opened().await;
    server.expect_requests(1).await;
    for malformed_frame in [&b"\x03\0\0\0abc"[..], b"\xff\xff\xff\xff"] {
        let mut stream = connect_raw(&cluster, server.address, "mirrorvol/5").await.unwrap();
        stream.write_all(malformed_frame).await.unwrap();
        let (connection, _) = server.expect_opened().await;
        assert_eq!(server.expect_closed().await, connection);
    }
    client.send_request(build_write(1, 2, 1));
    assert_eq!(server.expect_requests(1).await, [build_write(1, 2, 1)]);
}

#[tokio::test]
async fn link_follows_new_address_and_drops_failed_messages() {
    let (_cluster, mut server, mut client) = start_pair(Role::Gateway, LinkConfig::default());
    // A bound socket that does not listen refuses connections.
    let unused_socket = TcpSocket::new_v4().unwrap();
    unused_socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    *client.address.lock() = Some(unused_socket.local_addr().unwrap());
    client.send_request(build_write(1, 0, 1));
    assert!(matches!(*client.expect_failure().await, LinkError::Connect { .. }));

    *client.address.lock() = Some(server.address);
    for sequence in 1..1000 {
        client.send_request(build_write(1, sequence, 1));
        tokio::select! {
            _ = client.expect_failure() => continue,
            _ = server.expect_opened() => {}
        }
        assert_eq!(server.expect_requests(1).await, [build_write(1, sequence, 1)]);
        return;
    }
    panic!("the link never used the new address");
}

#[tokio::test]
async fn cached_address_works_without_resolver() {
    let (_cluster, mut server, mut client) = start_pair(Role::Gateway, LinkConfig::default());
    // Enough failures to span several address queries. A gateway may not send this request.
    for _ in 0..35 {
        client.send_request(Request::Admin { id: 1, body: AdminRequest::ListReplicas });
        server.expect_opened().await;
        *client.address.lock() = None;
        server.expect_closed().await;
        assert!(!matches!(*client.expect_failure().await, LinkError::UnknownAddress));
    }
}

#[tokio::test]
async fn link_fails_when_server_does_not_read() {
    let config = LinkConfig { queue_limit_bytes: 1 << 20, ..LinkConfig::default() };
    let (_cluster, mut server, mut client) = start_pair(Role::Gateway, config);
    let write = build_write(1, 1, 64);
    client.send_request(write.clone());
    server.expect_opened().await;
    (0..1000).for_each(|_| client.send_request(write.clone()));
    assert!(matches!(*client.expect_failure().await, LinkError::QueueFull { .. }));
}

#[tokio::test]
async fn connection_closes_when_client_does_not_read() {
    let (cluster, mut server, _) = start_pair(Role::Gateway, LinkConfig::default());
    let _stream = connect_raw(&cluster, server.address, "mirrorvol/5").await.unwrap();
    let (connection, replies) = server.expect_opened().await;
    let reply = build_read_reply(1);
    (0..2000).for_each(|_| replies.send(reply.clone()));
    assert_eq!(server.expect_closed().await, connection);
}

#[tokio::test]
async fn idle_link_closes_only_without_sessions() {
    let idle_timeout = Duration::from_millis(20);
    let (_cluster, mut server, mut client) =
        start_pair(Role::Gateway, LinkConfig { idle_timeout, ..LinkConfig::default() });
    let open = OwnerRequest::Open {
        intact_snapshots: None,
        volume: VolumeDescriptor::new(VolumeId(1), 512, ChecksumKey(1)),
        label: VolumeLabel::new(parse_name("volume"), 2),
        epoch: Epoch(1),
    };
    for is_closed_by_client in [true, false] {
        client.send_request(build_request(1, open.clone()));
        let (connection, replies) = server.expect_opened().await;
        server.expect_requests(1).await;
        tokio::time::sleep(idle_timeout * 10).await;
        client.send_request(build_request(1, OwnerRequest::Confirm { round: 1 }));
        server.expect_requests(1).await;
        if is_closed_by_client {
            client.send_request(build_request(1, OwnerRequest::Close));
            server.expect_requests(1).await;
        } else {
            replies.send(build_reply(OwnerReply::Closed(NodeError::DiskFull)));
            assert!(matches!(client.receive_event().await, LinkEvent::Replies { .. }));
        }
        assert_eq!(server.expect_closed().await, connection);
    }
    assert!(client.events.try_recv().is_err(), "closing an unused link is not a failure");
}

#[tokio::test]
async fn admin_calls_get_their_own_outcomes() {
    let (_cluster, mut server, client) = start_pair(Role::Controller, LinkConfig::default());
    let node = parse_name("node");
    let [first, second, third] = [1, 2, 3].map(|volume| {
        let (volume, extent) = (VolumeId(volume), Extent::from_block(0));
        client.pool.call_admin(&node, AdminRequest::ReadBlocks { volume, extent })
    });
    let (answered_sender, answered) = tokio::sync::oneshot::channel();
    let answer_calls = async move {
        let (_, replies) = server.expect_opened().await;
        for request in server.expect_requests(3).await.into_iter().rev() {
            let Request::Admin { id, body: AdminRequest::ReadBlocks { volume, .. } } = request
            else {
                panic!("unexpected request {request:?}");
            };
            match volume.0 {
                1 => replies.send(Reply::Admin { id, result: Ok(AdminReply::Deleted) }),
                2 => replies.send(Reply::Admin { id, result: Err(NodeError::NoSuchReplica) }),
                _ => {}
            }
        }
        answered.await.unwrap();
    };
    let first_two = async { (tokio::join!(first, second), answered_sender.send(())).0 };
    let ((first, second), third, ()) = tokio::join!(first_two, third, answer_calls);
    assert_eq!(first.unwrap(), AdminReply::Deleted);
    assert!(matches!(second, Err(AdminError::Refused { cause: NodeError::NoSuchReplica, .. })));
    assert!(matches!(third, Err(AdminError::Unreachable { .. })));
}

#[tokio::test]
async fn probe_follows_a_node_to_its_new_address_and_causes_no_event() {
    let cluster = TestCluster::new();
    let (former, server) =
        (cluster.start_server(Role::Node, "node"), cluster.start_server(Role::Node, "node"));
    let mut client = cluster.start_client(Role::Gateway, former.address, LinkConfig::default());
    let node = crate::fixture::parse_name("node");
    assert!(client.pool.probe_node(&node).await);
    drop(former);
    let wait_for_result = async |expected| {
        while client.pool.probe_node(&node).await != expected {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    wait_for_result(false).await;
    *client.address.lock() = Some(server.address);
    wait_for_result(true).await;
    assert!(client.events.try_recv().is_err());
}

#[tokio::test]
async fn ping_is_answered_by_a_node_that_reads_no_requests_and_not_by_a_paused_one() {
    let (cluster, node) = (TestCluster::new(), parse_name("node"));
    let server = cluster.start_server_with_capacity(Role::Node, "node", 1);
    let client = cluster.start_client(Role::Gateway, server.address, LinkConfig::default());
    (1..=64).for_each(|sequence| client.send_request(build_write(1, sequence, 64)));
    // A loaded machine can exceed the timeout of a ping.
    let pings = async { while !client.pool.ping_node(&node).await {} };
    tokio::time::timeout(Duration::from_secs(60), pings).await.unwrap();

    let paused = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = paused.local_addr().unwrap();
    let client = cluster.start_client(Role::Gateway, address, LinkConfig::default());
    assert!(!client.pool.ping_node(&node).await);
}
